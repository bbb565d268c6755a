//! Functions of text. Positions count characters from one.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int32Array};
use hashbrown::HashMap;
use model::{Error, Expr, Result, SqlState, Type, Value};

use super::{Builtin, fallible, kinds::*, total};
use crate::run::Call;

/// A list of characters up to this length is searched for each character of a text. A longer one is made a table first.
const SHORT_LIST_BYTES: usize = 64;

/// So much of a text is translated between two checks.
const PIECE_BYTES: usize = 16 << 10;

#[rustfmt::skip]
pub const ALL: &[Builtin] = &[
    Builtin::new("|| textcat", &[Type::Text, Type::Text], joined).returning(|_| Type::Text),
    Builtin::new("length char_length character_length", &[Type::Text], length).returning(|_| Type::Integer),
    total!("octet_length", (text: Text) -> Int, text.len() as i32),
    total!("bit_length", (text: Text) -> Int, (text.len() as i32).saturating_mul(8)),
    total!("reverse", (text: Text) -> Text, text.chars().rev().collect::<String>()),
    total!("ascii", (text: Text) -> Int, text.chars().next().map_or(0, |first| first as i32)),
    fallible!("chr", (code: Int) -> Text, character(code)?.to_string()),
    total!("substring substr", (text: Text, from: Int) -> Text, split(text, i64::from(from) - 1).1),
    fallible!("substring substr", (text: Text, from: Int, count: Int) -> Text, substring(text, from, count)?)
        .failing(|args| !matches!(args[2], Expr::Literal(Value::Int(0..), _))),
    total!("left", (text: Text, count: Int) -> Text, split(text, from_either_end(text, count.into(), count < 0)).0),
    total!("right", (text: Text, count: Int) -> Text, split(text, from_either_end(text, -i64::from(count), count >= 0)).1),
    fallible!("overlay", (text: Text, new: Text, from: Int) -> Text, overlay(text, new, from, new.chars().count() as i32)?),
    fallible!("overlay", (text: Text, new: Text, from: Int, count: Int) -> Text, overlay(text, new, from, count)?),
    total!("strpos", (text: Text, needle: Text) -> Int, position(text, needle)),
    total!("position", (text: Text, needle: Text) -> Int, position(text, needle)),
    total!("starts_with ^@", (text: Text, start: Text) -> Bool, text.starts_with(start)),
    total!("btrim trim", (text: Text) -> Text, text.trim_matches(' ')),
    total!("ltrim", (text: Text) -> Text, text.trim_start_matches(' ')),
    total!("rtrim", (text: Text) -> Text, text.trim_end_matches(' ')),
    total!("btrim trim", (text: Text, set: Text) -> Text, text.trim_matches(is_among(set))),
    total!("ltrim", (text: Text, set: Text) -> Text, text.trim_start_matches(is_among(set))),
    total!("rtrim", (text: Text, set: Text) -> Text, text.trim_end_matches(is_among(set))),
    fallible!("lpad", (text: Text, width: Int) -> Text, pad(text, width, " ", true)?).failing(may_be_too_wide),
    fallible!("rpad", (text: Text, width: Int) -> Text, pad(text, width, " ", false)?).failing(may_be_too_wide),
    fallible!("lpad", (text: Text, width: Int, fill: Text) -> Text, pad(text, width, fill, true)?).failing(may_be_too_wide),
    fallible!("rpad", (text: Text, width: Int, fill: Text) -> Text, pad(text, width, fill, false)?).failing(may_be_too_wide),
    fallible!("repeat", (text: Text, times: Int) -> Text, repeat(text, times.max(0) as usize)?),
    total!("replace", (text: Text, old: Text, new: Text) -> Text, replace(text, old, new)?),
    total!("translate", (text: Text, old: Text, new: Text) -> Text, translate(text, old, new)?),
    fallible!("split_part", (text: Text, separator: Text, nth: Int) -> Text, split_part(text, separator, nth)?)
        .failing(|args| !matches!(args[2], Expr::Literal(Value::Int(nth), _) if nth != 0)),
    total!("quote_ident", (name: Text) -> Text, super::quote_ident(name)),
    total!("quote_literal", (text: Text) -> Text, quote_literal(text)),
    total!("to_hex", (number: Int) -> Text, format!("{number:x}")),
    total!("to_hex", (number: Big) -> Text, format!("{number:x}")),
];

fn joined(call: &Call) -> Result<ArrayRef> {
    let [first, second] = [0, 1].map(|at| Input::<Text>::new(&call.args[at]));
    written(call, |row, out| {
        let (Some(first), Some(second)) = (first.optional(row), second.optional(row)) else { return Ok(false) };
        within_limit(out.len() + first.len() + second.len())?;
        out.extend_from_slice(first.as_bytes());
        out.extend_from_slice(second.as_bytes());
        Ok(true)
    })
}

fn length(call: &Call) -> Result<ArrayRef> {
    let texts = call.args[0].as_string::<i32>();
    let lengths = match texts.is_ascii() {
        true => texts.value_offsets().windows(2).map(|ends| ends[1] - ends[0]).collect(),
        false => (0..texts.len()).map(|row| texts.value(row).chars().count() as i32).collect(),
    };
    Ok(Arc::new(Int32Array::new(lengths, texts.nulls().cloned())))
}

/// Splits after this many characters, or at the nearer end.
#[inline]
pub fn split(text: &str, characters: i64) -> (&str, &str) {
    let at = characters.clamp(0, text.len() as i64) as usize;
    if text.as_bytes()[..at].is_ascii() {
        return text.split_at(at);
    }
    text.split_at(text.char_indices().nth(at).map_or(text.len(), |(at, _)| at))
}

fn from_either_end(text: &str, offset: i64, from_end: bool) -> i64 {
    if from_end { text.chars().count() as i64 + offset } else { offset }
}

pub fn negative_length() -> Error {
    Error::new(SqlState::SUBSTRING_ERROR, "negative substring length not allowed")
}

fn substring(text: &str, from: i32, count: i32) -> Result<&str> {
    let start = i64::from(from) - 1;
    if count < 0 { Err(negative_length()) } else { Ok(split(split(text, start + i64::from(count)).0, start).1) }
}

fn overlay(text: &str, new: &str, from: i32, count: i32) -> Result<String> {
    let start = i64::from(from) - 1;
    if from < 1 {
        Err(negative_length())
    } else if from.checked_add(count).is_none() {
        Err(crate::run::Fault::Overflow.error(Type::Integer))
    } else {
        Ok([split(text, start).0, new, split(text, start + i64::from(count)).1].concat())
    }
}

fn position(text: &str, needle: &str) -> i32 {
    text.find(needle).map_or(0, |at| text[..at].chars().count() as i32 + 1)
}

fn character(code: i32) -> Result<char> {
    let code = u32::try_from(code).map_err(|_| invalid("character number must be positive"))?;
    let message = || format!("requested character not valid for encoding: {code}");
    char::from_u32(code).filter(|_| code != 0).ok_or_else(|| Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message()))
}

/// A short, constant width fits the limit on a value on every node.
fn may_be_too_wide(args: &[Expr]) -> bool {
    !matches!(args[1], Expr::Literal(Value::Int(..=4096), _))
}

fn pad(text: &str, width: i32, fill: &str, on_left: bool) -> Result<String> {
    let width = width.max(0) as usize;
    within_limit(width)?;
    let kept = split(text, width as i64).0;
    let (missing, fill_length) = (width - kept.chars().count(), fill.chars().count().max(1));
    let padding = repeat(fill, missing / fill_length)? + split(fill, (missing % fill_length) as i64).0;
    Ok(if on_left { padding + kept } else { [kept, &padding].concat() })
}

fn repeat(text: &str, times: usize) -> Result<String> {
    within_limit(text.len() * times).map(|()| text.repeat(times))
}

fn replace(text: &str, old: &str, new: &str) -> Result<String> {
    if old.is_empty() {
        return Ok(text.into());
    }
    if text.len() * new.len() > crate::value_limit_bytes() {
        within_limit(text.matches(old).count() * new.len())?;
    }
    Ok(text.replace(old, new))
}

fn is_among(set: &str) -> impl Fn(char) -> bool {
    let mut bits = Vec::<u64>::new();
    for code in set.chars().map(|c| c as usize).take_while(|_| set.len() > SHORT_LIST_BYTES) {
        bits.resize(bits.len().max(code / 64 + 1), 0);
        bits[code / 64] |= 1 << (code % 64);
    }
    move |c| match bits.get(c as usize / 64) {
        Some(word) => word >> (c as usize % 64) & 1 == 1,
        None => bits.is_empty() && set.contains(c),
    }
}

fn translate(text: &str, old: &str, new: &str) -> Result<String> {
    let pairs = || old.chars().zip(new.chars().map(Some).chain(std::iter::repeat(None)));
    let mut table = HashMap::new();
    for (at, (from, to)) in pairs().take_while(|_| old.len() > SHORT_LIST_BYTES).enumerate() {
        memory::check_every(at)?;
        table.entry(from).or_insert(to);
    }
    let (mut out, mut rest) = (String::with_capacity(text.len()), text);
    while !rest.is_empty() {
        let piece;
        (piece, rest) = rest.split_at(rest.floor_char_boundary(PIECE_BYTES));
        if table.is_empty() {
            let changed = |c| old.chars().position(|known| known == c).map_or(Some(c), |at| new.chars().nth(at));
            out.extend(piece.chars().filter_map(changed));
        } else {
            out.extend(piece.chars().filter_map(|c| table.get(&c).copied().unwrap_or(Some(c))));
        }
        memory::check()?;
        within_limit(out.len())?;
    }
    Ok(out)
}

/// A negative `nth` counts from the end.
fn split_part<'a>(text: &'a str, separator: &str, nth: i32) -> Result<&'a str> {
    let skipped = nth.unsigned_abs().checked_sub(1).ok_or_else(|| invalid("field position must not be zero"))? as usize;
    let part = match nth {
        _ if separator.is_empty() => (skipped == 0).then_some(text),
        // Preparing a search for a text takes longer than finding one character.
        1.. if let &[byte] = separator.as_bytes() => text.split(|it| it == char::from(byte)).nth(skipped),
        1.. => text.split(separator).nth(skipped),
        // Separators that overlap are found from the left, even so.
        _ => text.matches(separator).count().checked_sub(skipped).and_then(|before| text.split(separator).nth(before)),
    };
    Ok(part.unwrap_or_default())
}

pub fn quote_literal(text: &str) -> String {
    format!("{}'{}'", if text.contains('\\') { "E" } else { "" }, text.replace('\\', "\\\\").replace('\'', "''"))
}
