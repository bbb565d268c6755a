//! `format()`, whose specifiers are `%[position$][-][width]type`.

use std::{borrow::Cow, collections::HashSet, iter::repeat_n, sync::LazyLock};

use model::{Error, Expr, Function, Result, SqlState, Type, Value};

use super::{
    kinds::{invalid, within_limit},
    text::quote_literal,
};
use crate::{evaluate_constant, typing};

/// The keywords that PostgreSQL 15 does not take for a name everywhere.
static KEYWORDS: LazyLock<HashSet<&str>> = LazyLock::new(|| include_str!("keywords.txt").split_whitespace().collect());

/// The first of `parts` is the template, and the others are the arguments as text.
pub fn format(parts: &[Option<&str>]) -> Result<Option<String>> {
    let Some(mut rest) = parts[0] else { return Ok(None) };
    let mut last = 0;
    let mut argument = |position: Option<usize>| {
        last = position.unwrap_or(last + 1);
        parts.get(last).copied().ok_or_else(|| invalid("too few arguments for format()"))
    };
    let mut text = String::with_capacity(parts.iter().flatten().map(|part| part.len()).sum());
    while let Some((before, after)) = rest.split_once('%') {
        memory::check()?;
        text.push_str(before);
        rest = after;
        if skip(&mut rest, '%') {
            text.push('%');
            continue;
        }
        let Specifier { position, aligns_left, width, kind } = Specifier::read(&mut rest)?;
        let width = match width {
            Width::Written(width) => width,
            Width::Argument(position) => argument(position)?.map_or(Ok(0), read_width)?,
        };
        let value: Cow<str> = match (kind, argument(position)?) {
            ('I', Some(name)) => quote_ident(name),
            ('I', None) => {
                let message = "null values cannot be formatted as an SQL identifier";
                return Err(Error::new(SqlState::NULL_VALUE_NOT_ALLOWED, message));
            }
            ('L', value) => value.map_or("NULL".into(), |value| quote_literal(value).into()),
            (_, value) => value.unwrap_or_default().into(),
        };
        let padding = match width.checked_abs().ok_or_else(out_of_range)? {
            0 => 0,
            least => (least as usize).saturating_sub(value.chars().count()),
        };
        within_limit(text.len() + value.len() + padding)?;
        let leading = if aligns_left || width < 0 { 0 } else { padding };
        text.extend(repeat_n(' ', leading));
        text.push_str(&value);
        text.extend(repeat_n(' ', padding - leading));
    }
    Ok(Some(text + rest))
}

/// In double quotes, unless PostgreSQL reads it the same without.
pub fn quote_ident(name: &str) -> Cow<'_, str> {
    let is_plain = name.starts_with(|first: char| !first.is_ascii_digit())
        && name.bytes().all(|letter| matches!(letter, b'a'..=b'z' | b'0'..=b'9' | b'_'));
    if is_plain && !KEYWORDS.contains(name) { name.into() } else { format!("\"{}\"", name.replace('"', "\"\"")).into() }
}

struct Specifier {
    /// Without one, it takes the argument after the one that was taken last.
    position: Option<usize>,
    aligns_left: bool,
    width: Width,
    kind: char,
}

enum Width {
    Written(i32),
    /// `*`, or `*position$`.
    Argument(Option<usize>),
}

impl Specifier {
    /// `rest` starts after the percent sign.
    fn read(rest: &mut &str) -> Result<Self> {
        let position = read_position(rest)?;
        let aligns_left = rest.starts_with('-');
        *rest = rest.trim_start_matches('-');
        let width = match skip(rest, '*') {
            true => Width::Argument(read_position(rest)?),
            false => Width::Written(read_number(rest)?.unwrap_or(0)),
        };
        let message = match rest.chars().next() {
            Some(kind @ ('s' | 'I' | 'L')) => {
                *rest = &rest[1..];
                return Ok(Self { position, aligns_left, width, kind });
            }
            Some(other) => format!("unrecognized format() type specifier \"{other}\""),
            None => "unterminated format() type specifier".into(),
        };
        Err(invalid(message).with_hint("Write %% for a percent sign."))
    }
}

fn skip(rest: &mut &str, sign: char) -> bool {
    rest.strip_prefix(sign).inspect(|after| *rest = after).is_some()
}

fn read_number(rest: &mut &str) -> Result<Option<i32>> {
    let digits;
    (digits, *rest) = rest.split_at(rest.bytes().take_while(u8::is_ascii_digit).count());
    (!digits.is_empty()).then(|| digits.parse().map_err(|_| out_of_range())).transpose()
}

/// Digits that no dollar sign follows are left unread, since they may be a width.
fn read_position(rest: &mut &str) -> Result<Option<usize>> {
    let mut after = *rest;
    match read_number(&mut after)?.filter(|_| skip(&mut after, '$')) {
        None => Ok(None),
        Some(0) => Err(invalid("format specifies argument 0, but arguments are numbered from 1")),
        Some(position) => {
            *rest = after;
            Ok(Some(position as usize))
        }
    }
}

fn read_width(text: &str) -> Result<i32> {
    // The cast is slow, but it knows the rarer spellings and the errors.
    text.parse().or_else(|_| {
        match evaluate_constant(&Expr::call(Function::Cast, [typing::text(text)], Type::Integer))? {
            Value::Int(width) => Ok(width as i32),
            _ => Err(Error::internal("a cast to integer gave no integer")),
        }
    })
}

fn out_of_range() -> Error {
    Error::new(SqlState::NUMERIC_OUT_OF_RANGE, "number is out of range")
}
