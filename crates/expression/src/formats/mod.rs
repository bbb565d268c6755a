//! PostgreSQL's text and binary formats, in and out.

mod builder;
mod bytes;
pub(crate) mod catalog;
pub(crate) mod digits;
mod foreign;
mod interval;
mod number;
mod time;
mod writer;

use std::sync::atomic::Ordering::Relaxed;

pub use builder::ColumnBuilder;
pub use bytes::{hex_of_16, read_bytea, read_hex, write_hex};
pub use foreign::admit;
use model::{Error, Result, SqlState, Type, Value};
pub use number::{Written, exponent_bytes};
pub use time::{Convention, convention_of, iso_offset};
pub use writer::ColumnWriter;

use crate::{
    Environment, TimeZone,
    calendar::{self, DAY_MICROS},
};

/// The binary formats count from the year 2000.
const DAYS_FROM_1970_TO_2000: i32 = 10_957;

/// A literal or a parameter in text format.
pub fn parse_text(field: &[u8], ty: Type, environment: &Environment) -> Result<Value> {
    let clock = environment.literal_clock.as_ref();
    let (now, time_zone) = clock.map_or((environment.now, environment.time_zone), |it| (it.now, it.time_zone));
    let relative = relative_time(field, ty, now, time_zone);
    if let Some(clock) = clock.filter(|_| relative.is_some() || ty.scalar() == Type::TimestampTz) {
        clock.was_read.store(true, Relaxed);
        clock.quoted.lock().expect("nothing panics under it").push((String::from_utf8_lossy(field).into(), ty));
    }
    if let Some(value) = relative {
        return Ok(Value::Int(value));
    }
    let mut builder = ColumnBuilder::new(ty, time_zone);
    builder.append_text(field)?;
    Ok(Value::from_array(&builder.finish(), 0))
}

/// A parameter in binary format.
pub fn parse_binary(field: &[u8], ty: Type) -> Result<Value> {
    let mut builder = ColumnBuilder::new(ty, TimeZone::default());
    builder.append_binary(field)?;
    Ok(Value::from_array(&builder.finish(), 0))
}

/// The words that stand for a time near the statement's own.
fn relative_time(field: &[u8], ty: Type, instant: i64, time_zone: TimeZone) -> Option<i64> {
    let now = time_zone.to_local(instant);
    let today = calendar::midnight(calendar::day_of(now));
    let words = [("now", now), ("today", today), ("yesterday", today - DAY_MICROS), ("tomorrow", today + DAY_MICROS)];
    let (word, local) = words.into_iter().find(|(word, _)| field.trim_ascii().eq_ignore_ascii_case(word.as_bytes()))?;
    match ty {
        Type::Date => Some(calendar::day_of(local).into()),
        Type::Time if word == "now" => Some(now - today),
        Type::Timestamp => Some(local),
        Type::TimestampTz if word == "now" => Some(instant),
        Type::TimestampTz => Some(time_zone.to_instant(local)),
        _ => None,
    }
}

/// A free-form date or interval is cut into words, which take many times their text. PostgreSQL reads 256 bytes at most.
fn check_length(field: &[u8], ty: Type) -> Result<()> {
    const MOST_BYTES: usize = 1024;
    if field.trim_ascii().len() <= MOST_BYTES { Ok(()) } else { Err(invalid(field, ty)) }
}

fn invalid(field: &[u8], ty: Type) -> Error {
    let state = match ty {
        Type::Date | Type::Time | Type::Timestamp | Type::TimestampTz | Type::Interval => {
            SqlState::INVALID_DATETIME_FORMAT
        }
        _ => SqlState::INVALID_TEXT,
    };
    Error::new(state, format!("invalid input syntax for type {ty}: \"{}\"", String::from_utf8_lossy(field)))
}

pub fn invalid_binary() -> Error {
    Error::new(SqlState::INVALID_BINARY, "incorrect binary data format")
}

/// PostgreSQL's text holds no zero bytes.
#[inline]
pub fn read_utf8(field: &[u8]) -> Result<&str> {
    if !is_ascii_without_zero(field) {
        return read_any_utf8(field);
    }
    // SAFETY: ASCII is UTF-8.
    #[expect(unsafe_code, reason = "the full check was a tenth of the parsing of a COPY")]
    Ok(unsafe { str::from_utf8_unchecked(field) })
}

#[inline]
fn is_ascii_without_zero(field: &[u8]) -> bool {
    const ONES: u64 = u64::MAX / 0xff;
    // A zero borrows, and so gets its high bit.
    let high_bits = |word: &[u8; 8]| u64::from_le_bytes(*word) | u64::from_le_bytes(*word).wrapping_sub(ONES);
    match field.last_chunk() {
        Some(last) => {
            field.as_chunks().0.iter().fold(high_bits(last), |all, it| all | high_bits(it)) & (ONES << 7) == 0
        }
        None => field.iter().all(|byte| (1..0x80).contains(byte)),
    }
}

fn read_any_utf8(field: &[u8]) -> Result<&str> {
    let at = match str::from_utf8(field) {
        Ok(text) if !field.contains(&0) => return Ok(text),
        Ok(text) => text.find('\0').unwrap_or(0),
        Err(error) => error.valid_up_to(),
    };
    let message = format!("invalid byte sequence for encoding \"UTF8\": 0x{:02x}", field[at]);
    Err(Error::new(SqlState::INVALID_ENCODING, message))
}

/// Appends formatted text to a `Vec<u8>`, which cannot fail.
macro_rules! put {
    ($out:expr, $($format:tt)*) => {
        std::io::Write::write_fmt($out, format_args!($($format)*)).expect("a vector takes any bytes")
    };
}
use put;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_zero_or_a_broken_character_is_found_at_any_place_of_a_field() {
        for (length, at) in (1..26).flat_map(|length| (0..length).map(move |at| (length, at))) {
            for (filler, byte) in [1, b'a', 0x7f].into_iter().flat_map(|it| (0..=u8::MAX).map(move |byte| (it, byte))) {
                let mut field = vec![filler; length];
                field[at] = byte;
                assert_eq!(read_utf8(&field).is_ok(), (1..0x80).contains(&byte), "{field:?}");
            }
        }
    }
}
