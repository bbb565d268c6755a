//! Whether a column's type would change a value.
//!
//! SQL rounds a value to its column's type, which is right for a type that somebody chose. `load --create` chooses from
//! the files that it has seen, and the catalog does not record who chose. So a load refuses to change a value for any
//! type that `--create` can give (journal 1060).

use std::{fmt::LowerExp, str::FromStr};

use expression::{Environment, TimeZone};
use model::{Error, Numeric, Result, SqlState, Type};

use crate::spelling::DateOrder;

/// The precisions of the numerics that `--create` gives. Any other was declared, and is rounded to.
const GUESSED_PRECISIONS: [u8; 2] = [18, 38];

const LOST_NANOSECONDS: &str = "would be rounded to microseconds";
const ROUNDED: &str = "would be rounded";
const LOST_START: &str = "would lose its leading 0 or +";
const CUT: &str = "would be cut";

const MICROSECOND_PLACES: u8 = 6;

/// How values become those of their columns.
#[derive(Clone, Copy, Default)]
pub struct Conversion {
    pub time_zone: TimeZone,
    /// Values may be changed, as by an INSERT.
    pub coerces: bool,
    /// The types are those of some other files, so no precision or length is the user's choice.
    pub types_are_guessed: bool,
    pub date_order: Option<DateOrder>,
    pub decimal_comma: bool,
}

/// The numeric that `--create` gives to so many digits. None if they are too many.
pub fn guessed_numeric(whole: usize, places: usize) -> Option<Type> {
    let precision = GUESSED_PRECISIONS.into_iter().find(|&precision| whole + places <= precision.into())?;
    Some(Type::numeric(precision, places as u8))
}

impl Conversion {
    /// Whether `check` can fail for the type.
    pub fn checks(self, ty: Type) -> bool {
        match ty {
            _ if self.coerces => false,
            Type::Varchar(Some(_)) | Type::Char(_) | Type::Name | Type::LongNumeric | Type::Boolean => {
                self.types_are_guessed
            }
            Type::Numeric(numeric) => self.types_are_guessed || GUESSED_PRECISIONS.contains(&numeric.precision),
            Type::SmallInt | Type::Integer | Type::BigInt | Type::Real | Type::Double => true,
            Type::Date | Type::Timestamp | Type::TimestampTz | Type::Time | Type::Interval | Type::Rounded(..) => true,
            _ => false,
        }
    }

    /// Fails if the type would not keep what the text says. A text that it cannot read at all may pass.
    #[inline]
    pub fn check(self, text: &[u8], ty: Type) -> Result<()> {
        let loss = self.loss(text, ty);
        loss.map_or(Ok(()), |loss| Err(changed(&String::from_utf8_lossy(text.trim_ascii()), loss, ty)))
    }

    #[inline]
    fn loss(self, written: &[u8], ty: Type) -> Option<&'static str> {
        let (text, letters) = (written.trim_ascii(), || String::from_utf8_lossy(written).chars().count());
        let is_code =
            || matches!(text, [b'0' | b'+', rest @ ..] if !rest.is_empty() && rest.iter().all(u8::is_ascii_digit));
        match ty {
            Type::BigInt | Type::Numeric(_) | Type::Double if is_code() => Some(LOST_START),
            Type::SmallInt | Type::Integer | Type::LongNumeric | Type::Real if self.types_are_guessed && is_code() => {
                Some(LOST_START)
            }
            Type::SmallInt | Type::Integer | Type::BigInt => has_more_places(text, 0).then_some(ROUNDED),
            Type::Numeric(Numeric { scale, .. }) => has_more_places(text, scale).then_some(ROUNDED),
            Type::Real => (!float_keeps::<f32>(text, f32::DIGITS)).then_some(ROUNDED),
            Type::Double => (!float_keeps::<f64>(text, f64::DIGITS)).then_some(ROUNDED),
            // Nearly all values have one of these two forms.
            Type::Date if matches!(text, [_, _, _, _, b'-', _, _, b'-', _, _]) => None,
            Type::Timestamp | Type::TimestampTz
                if matches!(
                    text,
                    [_, _, _, _, b'-', _, _, b'-', _, _, b' ' | b'T', _, _, b':', _, _, b':', b'0'..=b'5', _]
                ) =>
            {
                None
            }
            Type::Date | Type::Timestamp | Type::TimestampTz => self.loss_of_time(text, ty),
            Type::Time => match split_clock(text) {
                (_, after) if !matches!(after.trim_ascii(), [] | [b'a' | b'A' | b'p' | b'P', b'm' | b'M']) => {
                    Some("would lose its date or time zone")
                }
                _ => self.loss_of_time(text, ty),
            },
            Type::Interval => has_finer_seconds(seconds_in(text)?, MICROSECOND_PLACES).then_some(LOST_NANOSECONDS),
            Type::Rounded(_, places) if self.types_are_guessed && has_finer_seconds(seconds_in(text)?, places) => {
                Some(ROUNDED)
            }
            Type::Rounded(..) => self.loss(text, ty.unrounded()).filter(|&loss| loss != LOST_NANOSECONDS),
            Type::Varchar(Some(most)) => (letters() > most as usize).then_some(CUT),
            Type::Boolean => {
                let is_spelled_out =
                    ["t", "f", "true", "false"].iter().any(|it| text.eq_ignore_ascii_case(it.as_bytes()));
                (!is_spelled_out).then_some("would become true or false")
            }
            Type::Name => (written.len() > sql::MAX_NAME_BYTES).then_some(CUT),
            Type::Char(length) => (letters() != length as usize).then_some("would get another length"),
            _ => None,
        }
    }

    fn loss_of_time(self, text: &[u8], ty: Type) -> Option<&'static str> {
        let (clock, after) = clock_in(text)?;
        if clock.get(3..6) == Some(b":60") {
            return Some("would lose its leap second");
        }
        let nanoseconds = has_finer_seconds(clock, MICROSECOND_PLACES).then_some(LOST_NANOSECONDS);
        self.loss_of_zone_or_clock(text, after, ty).or(nanoseconds)
    }

    /// `after` is what follows the text's time of day.
    fn loss_of_zone_or_clock(self, text: &[u8], after: &[u8], ty: Type) -> Option<&'static str> {
        let is_utc = self.time_zone == TimeZone::default();
        let is_local = after.is_empty() || is_utc && matches!(after, b"Z" | b"+00" | b"+00:00");
        // A zone may also be a word of its own before the time.
        let is_plain = text.split(|byte| b" ,".contains(byte)).count() + usize::from(text.contains(&b'T')) <= 2;
        if ty == Type::TimestampTz || ty == Type::Timestamp && is_local && is_plain {
            return None;
        }
        let read =
            |ty, time_zone| match expression::parse_text(text, ty, &Environment { time_zone, ..Default::default() }) {
                Ok(model::Value::Int(micros)) => Some(micros),
                _ => None,
            };
        let (local, instant) = (read(Type::Timestamp, self.time_zone)?, read(Type::TimestampTz, TimeZone::default())?);
        // A text names its zone if it is the same instant wherever it is read.
        if instant != local || !is_utc && read(Type::TimestampTz, TimeZone::parse("1").ok()?)? == instant {
            return Some("would lose its time zone");
        }
        (ty == Type::Date && local % DAY_MICROS != 0).then_some("would lose its time of day")
    }
}

pub const DAY_MICROS: i64 = arrow::temporal_conversions::MICROSECONDS_IN_DAY;

pub fn lost_nanoseconds(ty: Type) -> Error {
    changed("a value with nanoseconds", LOST_NANOSECONDS, ty)
}

pub fn unexpected_null() -> Error {
    Error::new(SqlState::NOT_NULL_VIOLATION, "null value violates not-null constraint")
}

#[cold]
fn changed(value: &str, loss: &str, ty: Type) -> Error {
    Error::new(
        SqlState::INVALID_PARAMETER_VALUE,
        format!("{value:.100} {loss} in a column of {}", sql::declaration(ty)),
    )
    .with_hint("Load into a column of a type that holds it, or say --coerce to change it as an INSERT would.")
}

/// The time of day at the start of the text, and what follows it.
pub fn split_clock(text: &[u8]) -> (&[u8], &[u8]) {
    text.split_at(text.iter().take_while(|byte| matches!(byte, b'0'..=b'9' | b':' | b'.')).count())
}

/// As `split_clock`, from the text's first colon on.
fn clock_in(text: &[u8]) -> Option<(&[u8], &[u8])> {
    Some(split_clock(&text[text.iter().position(|&byte| byte == b':')?..]))
}

/// The part of a time or an interval that has the fraction of its seconds, as in `10:00:01.5` or `1.5 seconds`.
fn seconds_in(text: &[u8]) -> Option<&[u8]> {
    let named = || {
        let (fraction, unit) = split_clock(&text[text.iter().rposition(|&byte| byte == b'.')?..]);
        matches!(unit.trim_ascii_start(), [] | [b's' | b'S', ..]).then_some(fraction)
    };
    clock_in(text).map(|(clock, _)| clock).or_else(named)
}

fn has_finer_seconds(clock: &[u8], places: u8) -> bool {
    clock.iter().skip_while(|&&byte| byte != b'.').skip(1 + usize::from(places)).any(|&digit| digit != b'0')
}

#[inline]
fn has_more_places(number: &[u8], scale: u8) -> bool {
    let last_digits = number.iter().rev().take_while(|byte| byte.is_ascii_digit()).count();
    match number[..number.len() - last_digits] {
        [] | [b'-'] => false,
        [.., b'.'] if last_digits <= scale.into() => false,
        _ => significant(number).is_some_and(|(_, exponent)| exponent < -i64::from(scale)),
    }
}

/// Whether the number is what some float prints as, with as few digits as possible or with as many as it has. The type
/// keeps any number of `sure_digits`.
pub fn float_keeps<T: FromStr + LowerExp>(number: &[u8], sure_digits: u32) -> bool {
    let compare = || {
        let written = significant(number).filter(|(digits, _)| digits.len() > sure_digits as usize)?;
        let float: T = str::from_utf8(number).ok()?.parse().ok()?;
        let is_written = |printed: String| significant(printed.as_bytes()).as_ref() == Some(&written);
        let places = (written.0.len() - 1).min(u8::MAX.into());
        Some(is_written(format!("{float:e}")) || is_written(format!("{float:.places$e}")))
    };
    number.len() <= sure_digits as usize || compare().unwrap_or(true)
}

/// A number's digits without the zeros at either end, and the power of ten of the last.
fn significant(number: &[u8]) -> Option<(String, i64)> {
    let number = str::from_utf8(number).ok()?.trim_start_matches(['+', '-']);
    let (mantissa, exponent) = number.split_once(['e', 'E']).unwrap_or((number, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let all = Some([whole, fraction].concat()).filter(|all| all.bytes().all(|byte| byte.is_ascii_digit()))?;
    let digits = all.trim_end_matches('0');
    let exponent = i64::from(exponent.parse::<i32>().ok()?) + whole.len() as i64 - digits.len() as i64;
    Some((digits.trim_start_matches('0').into(), if digits.is_empty() { 0 } else { exponent }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_values_that_a_type_keeps_pass() {
        let cases = [
            (Type::numeric(18, 1), "1|-0.5|19.900|1234e-1|1.25e1|0.00|0|+1.5", "19.99|1e-2|.05|007|+4412|1.255E1"),
            (Type::Integer, "007|3.0|1e+15", "2.5"),
            (
                Type::Double,
                "0.1|0.10000000000000001|1.000000000000000056e-01|1e23|NaN",
                "9007199254740993|0.30000000000000005",
            ),
            (Type::Real, "0.1|16777216|-Infinity", "16777217|0.123456789"),
            (Type::Date, "2024-03-01|2024-03-01 00:00:00|3/1/2024 12:00 AM", "2024-03-01 10:00|2024-03-01 00:00+02"),
            (
                Type::Timestamp,
                "2024-03-01|2024-03-01T10:00:00.123456000Z|2024-03-01 1:00 PM|2024-03-01 10:00 UTC",
                "2024-03-01 10:00+02|2024-03-01 10:00 Europe/Oslo|2024-03-01 10:00:00.1234567|2016-12-31 23:59:60",
            ),
            (Type::TimestampTz, "2024-03-01 10:00+02", "2024-03-01 10:00:00.000000001Z"),
        ];
        let conversion = Conversion { time_zone: TimeZone::parse("UTC").unwrap(), ..Default::default() };
        for (ty, kept, changed) in cases {
            for (values, is_kept) in [(kept, true), (changed, false)] {
                for value in values.split('|') {
                    assert_eq!(conversion.check(value.as_bytes(), ty).is_ok(), is_kept, "{value} as {ty}");
                }
            }
        }
        let oslo = Conversion { time_zone: TimeZone::parse("Europe/Oslo").unwrap(), ..Default::default() };
        oslo.check(b"2024-03-01 1:00 PM", Type::Timestamp).unwrap();
        oslo.check(b"2024-03-01 10:00Z", Type::Timestamp).unwrap_err();
    }
}
