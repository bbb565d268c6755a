//! `to_char`, `to_date` and `to_timestamp` with the common template patterns. Any other pattern is refused.

use chrono::Datelike;
use model::{Error, Result, SqlState};

use super::{Builtin, fallible, kinds::*};
use crate::{
    calendar::{self, DAY_MICROS, HOUR_MICROS, MINUTE_MICROS, MONTHS, Offset, SECOND_MICROS, WEEKDAYS},
    decimal::{self, Decimal},
};

#[rustfmt::skip]
pub const ALL: &[Builtin] = &[
    fallible!("to_char", (time: Timestamp, template: Text) -> Text, write_time(time, 0, template)?),
    fallible!("to_char", (time: Instant, template: Text, zone: Zone) -> Text,
        write_time(zone.to_local(time), zone.east_seconds(time), template)?),
    fallible!("to_char", (number: Int, template: Text) -> Text, write_number(Decimal::new(number, 0), template)?),
    fallible!("to_char", (number: Big, template: Text) -> Text, write_number(Decimal::new(number, 0), template)?),
    fallible!("to_char", (number: Numeric, template: Text) -> Text, write_number(number, template)?),
    fallible!("to_date", (text: Text, template: Text) -> Date, calendar::day_of(read_time(text, template)?)),
    fallible!("to_timestamp", (text: Text, template: Text, zone: Zone) -> Instant, zone.to_instant(read_time(text, template)?)),
];

/// All of PostgreSQL's patterns, so that none is mistaken for plain text. A longer one comes before its prefixes.
#[rustfmt::skip]
const PATTERNS: &[&str] = &[
    "A.D.", "A.M.", "AD", "AM", "B.C.", "BC", "CC", "DAY", "DDD", "DD", "DY", "D", "FF1", "FF2", "FF3", "FF4", "FF5",
    "FF6", "FM", "FX", "HH24", "HH12", "HH", "IDDD", "ID", "IW", "IYYY", "IYY", "IY", "I", "J", "MI", "MM", "MONTH",
    "MON", "MS", "OF", "P.M.", "PM", "Q", "RM", "SSSSS", "SSSS", "SS", "TM", "TZH", "TZM", "TZ", "US", "WW", "W",
    "Y,YYY", "YYYY", "YYY", "YY", "Y",
];

enum Token<'a> {
    Plain(&'a str),
    /// `written` has the case that a name should take. `fill` is turned off by the prefix FM.
    Pattern {
        name: &'static str,
        written: &'a str,
        fill: bool,
    },
}

fn next_token<'a>(template: &mut &'a str) -> Result<Option<Token<'a>>> {
    let rest = *template;
    let starts = |name: &str| {
        let is_word = matches!(name, "DAY" | "DY" | "MONTH" | "MON");
        rest.get(..name.len()).is_some_and(|start| {
            let is_lower = |text: &str| !text.bytes().any(|byte| byte.is_ascii_uppercase());
            start == name || start.eq_ignore_ascii_case(name) && is_lower(&start[usize::from(is_word)..])
        })
    };
    let Some(first) = rest.chars().next() else { return Ok(None) };
    if first == '"' {
        let (quoted, after) = rest[1..].split_once('"').unwrap_or((&rest[1..], ""));
        *template = after;
        return Ok(Some(Token::Plain(quoted)));
    }
    let pattern = first.is_ascii_alphabetic().then(|| PATTERNS.iter().find(|name| starts(name))).flatten();
    let (written, after) = rest.split_at(pattern.map_or(first.len_utf8(), |name| name.len()));
    *template = after;
    Ok(match pattern {
        None if first == '\\' => return Err(lacking("\\")),
        None => Some(Token::Plain(written)),
        Some(&"FM") if after.starts_with(['F', 'f']) => return Err(lacking(rest)),
        Some(&"FM") => match next_token(template)? {
            Some(Token::Pattern { name, written, .. }) => Some(Token::Pattern { name, written, fill: false }),
            other => other,
        },
        Some(_) if ["TH", "th", "SP"].iter().any(|suffix| after.starts_with(suffix)) => {
            return Err(lacking(&after[..2]));
        }
        Some(name) => Some(Token::Pattern { name, written, fill: true }),
    })
}

fn lacking(pattern: &str) -> Error {
    Error::unsupported(format_args!("the template pattern \"{pattern}\""))
}

fn write_time(local: i64, east_seconds: i32, mut template: &str) -> Result<Option<String>> {
    if template.is_empty() {
        return Ok(None);
    }
    let (date, micros) = (calendar::date(calendar::day_of(local)), local.rem_euclid(DAY_MICROS));
    let year = i64::from(calendar::named_year(date.year()).abs());
    let (month, weekday) = (MONTHS[date.month0() as usize], WEEKDAYS[date.weekday().num_days_from_sunday() as usize]);
    let mut out = String::new();
    while let Some(token) = next_token(&mut template)? {
        let (name, written, fill) = match token {
            Token::Plain(text) => {
                out.push_str(text);
                continue;
            }
            Token::Pattern { name, written, fill } => (name, written, fill),
        };
        let number = |value: i64, width: usize| format!("{value:00$}", if fill { width } else { 0 });
        let word = |word: &str, width: usize| {
            let padded = format!("{word:0$}", if fill { width } else { 0 });
            match written {
                _ if written == name => padded.to_ascii_uppercase(),
                _ if written.starts_with(|c: char| c.is_ascii_lowercase()) => padded.to_ascii_lowercase(),
                _ => padded,
            }
        };
        out += &match name {
            "YYYY" => number(year, 4),
            "YYY" | "YY" | "Y" => number(year % 10_i64.pow(name.len() as u32), name.len()),
            "IYYY" => number(calendar::named_year(date.iso_week().year()).abs().into(), 4),
            "Q" => number(date.quarter().into(), 1),
            "MM" => number(date.month().into(), 2),
            "MONTH" => word(month, 9),
            "MON" => word(&month[..3], 3),
            "IW" => number(date.iso_week().week().into(), 2),
            "WW" => number((date.ordinal0() / 7 + 1).into(), 2),
            "W" => number((date.day0() / 7 + 1).into(), 1),
            "DDD" => number(date.ordinal().into(), 3),
            "DD" => number(date.day().into(), 2),
            "D" => number(date.weekday().number_from_sunday().into(), 1),
            "ID" => number(date.weekday().number_from_monday().into(), 1),
            "DAY" => word(weekday, 9),
            "DY" => word(&weekday[..3], 3),
            "HH24" => number(micros / HOUR_MICROS, 2),
            "HH12" | "HH" => number((micros / HOUR_MICROS + 11) % 12 + 1, 2),
            "MI" => number(micros / MINUTE_MICROS % 60, 2),
            "SS" => number(micros / SECOND_MICROS % 60, 2),
            "SSSS" | "SSSSS" => number(micros / SECOND_MICROS, 1),
            "MS" => format!("{:03}", micros % SECOND_MICROS / 1000),
            "US" => format!("{:06}", micros % SECOND_MICROS),
            "AM" | "PM" => word(if micros < 12 * HOUR_MICROS { "AM" } else { "PM" }, 2),
            "AD" | "BC" => word(if date.year() > 0 { "AD" } else { "BC" }, 2),
            "OF" if fill => Offset(east_seconds / 60 * 60).to_string(),
            _ => return Err(lacking(written)),
        };
    }
    Ok(Some(out))
}

/// Fields that the text or the template leaves out are those of the first instant of 1 BC.
fn read_time(text: &str, mut template: &str) -> Result<i64> {
    let is_separator = |c: char| !c.is_alphanumeric();
    let (mut year, mut month, mut day, mut hour, mut minute, mut second, mut micros) = (0, 1, 1, 0, 0, 0, 0);
    let (mut twelve_hours, mut afternoon, mut rest) = (false, false, text.trim_start());
    while let Some(token) = next_token(&mut template)?.filter(|_| !rest.is_empty()) {
        let name = match token {
            Token::Plain(plain) if plain.starts_with(is_separator) && plain.len() == 1 => {
                rest = rest.strip_prefix(is_separator).unwrap_or(rest).trim_start();
                continue;
            }
            Token::Plain(plain) => {
                rest = super::text::split(rest, plain.chars().count() as i64).1;
                continue;
            }
            Token::Pattern { name, .. } => name,
        };
        let bad = || Error::new(SqlState::INVALID_DATETIME_FORMAT, format!("invalid value \"{rest}\" for \"{name}\""));
        let word = |words: &[&str]| {
            let begins = |word: &&str| rest.get(..word.len()).is_some_and(|start| start.eq_ignore_ascii_case(word));
            words.iter().position(begins).map(|at| (at as i64 + 1, words[at].len())).ok_or_else(bad)
        };
        // Only a number that another follows directly has a fixed width.
        let width = match next_token(&mut &*template)? {
            Some(Token::Pattern { name: next, .. }) if !matches!(next, "MON" | "MONTH" | "AM" | "PM") => {
                [("YYYY", 4), ("MS", 3), ("US", 6)].iter().find(|known| known.0 == name).map_or(2, |known| known.1)
            }
            _ => usize::MAX,
        };
        let (value, used) = match name {
            "MONTH" => word(&MONTHS)?,
            "MON" => word(&MONTHS.map(|month| &month[..3]))?,
            "AM" | "PM" => word(&["AM", "PM"])?,
            "YYYY" | "YY" | "MM" | "DD" | "HH24" | "HH12" | "HH" | "MI" | "SS" | "MS" | "US" => {
                let digits = rest.bytes().take(width).take_while(u8::is_ascii_digit).count();
                (rest[..digits].parse::<i32>().map_err(|_| bad())?.into(), digits)
            }
            _ => return Err(lacking(name)),
        };
        match name {
            "YY" if used < 4 && value < 100 => year = value + if value < 70 { 2000 } else { 1900 },
            "YYYY" | "YY" => year = value,
            "MM" | "MON" | "MONTH" => month = value.max(1),
            "DD" => day = value.max(1),
            "HH24" => hour = value,
            "HH12" | "HH" => (hour, twelve_hours) = (value, true),
            "AM" | "PM" => (afternoon, twelve_hours) = (value == 2, true),
            "MI" => minute = value,
            "SS" => second = value,
            _ if used > if name == "MS" { 3 } else { 6 } => return Err(bad()),
            _ => micros += value * 10_i64.pow(6 - used as u32),
        }
        rest = rest[used..].trim_start();
    }
    if twelve_hours && !(1..=12).contains(&hour) {
        return Err(Error::new(
            SqlState::INVALID_DATETIME_FORMAT,
            format!("hour \"{hour}\" is invalid for the 12-hour clock"),
        ));
    } else if twelve_hours {
        hour = hour % 12 + if afternoon { 12 } else { 0 };
    }
    let days = calendar::days_from_parts(year as i32, month as u32, day as u32);
    let days = days
        .filter(|_| hour < 24 && minute < 60 && second < 60)
        .ok_or_else(|| calendar::out_of_range("date/time field value"))?;
    Ok(calendar::midnight(days) + hour * HOUR_MICROS + minute * MINUTE_MICROS + second * SECOND_MICROS + micros)
}

/// Digits (`9`, `0`), a point (`.`, `D`) and group separators (`,`, `G`), after an optional `FM`.
fn write_number(number: Decimal, template: &str) -> Result<String> {
    let (body, fill) = template.strip_prefix("FM").map_or((template, true), |body| (body, false));
    let (whole, fraction) = body.split_once(['.', 'D']).map_or((body, None), |(whole, rest)| (whole, Some(rest)));
    let places = fraction.unwrap_or_default();
    if !whole.starts_with(['9', '0'])
        || whole.contains(|c| !"90,G".contains(c))
        || places.contains(|c| !"90".contains(c))
    {
        return Err(lacking(template));
    }
    let rounded = number.cut(places.len() as i32, true).ok_or_else(decimal::overflow)?;
    let text = Decimal::new(rounded.digits.abs(), rounded.scale).to_string();
    let (digits, decimals) = text.split_once('.').unwrap_or((&text, ""));
    let sign = if rounded.digits < 0 {
        "-"
    } else if fill {
        " "
    } else {
        ""
    };
    let slots = whole.matches(['9', '0']).count();
    if digits.len() > slots {
        return Ok(format!("{sign}{}", body.replace(['9', '0'], "#").replace('D', ".").replace('G', ",")));
    }
    let mut decimals = format!("{decimals:0<0$}", places.len());
    let least_places = if fill { places.len() } else { places.rfind('0').map_or(0, |at| at + 1) };
    decimals.truncate(decimals.trim_end_matches('0').len().max(least_places));
    // A lone zero before the point is left out, if any digit follows the point.
    let digits = if digits == "0" && !decimals.is_empty() { "" } else { digits };
    let least_digits = whole.find('0').map_or(0, |at| whole[at..].matches(['9', '0']).count());
    let digits = format!("{digits:0>least_digits$}");
    let (mut remaining, mut shown) = (digits.chars().rev().peekable(), Vec::new());
    for slot in whole.chars().rev() {
        if remaining.peek().is_some() {
            shown.extend(if slot.is_ascii_digit() { remaining.next() } else { Some(',') });
        }
    }
    let signed: String = sign.chars().chain(shown.into_iter().rev()).collect();
    let point = if fraction.is_some_and(|places| !places.is_empty()) { "." } else { "" };
    Ok(format!("{signed:>0$}{point}{decimals}", if fill { whole.len() + 1 } else { 0 }))
}
