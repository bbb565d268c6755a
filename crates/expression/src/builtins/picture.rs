//! `to_char`, `to_date` and `to_timestamp` with the common template patterns. Any other pattern is refused.

use chrono::Datelike;
use model::{Error, Result};

use super::{Builtin, fallible, kinds::*, read_time::read_time};
use crate::{
    Long,
    calendar::{self, DAY_MICROS, HOUR_MICROS, MINUTE_MICROS, MONTHS, Offset, SECOND_MICROS, WEEKDAYS},
};

#[rustfmt::skip]
pub const ALL: &[Builtin] = &[
    fallible!("to_char", (time: Timestamp, template: Text) -> Text, write_time(time, 0, template)?),
    fallible!("to_char", (time: Instant, template: Text, zone: Zone) -> Text,
        write_time(zone.to_local(time), zone.east_seconds(time), template)?),
    fallible!("to_char", (time: Time, template: Text) -> Text, write_time_of_day(time, template)?),
    fallible!("to_char", (number: Int, template: Text) -> Text, write_number(Long::new(number, 0), template)?),
    fallible!("to_char", (number: Big, template: Text) -> Text, write_number(Long::new(number, 0), template)?),
    fallible!("to_char", (number: Numeric, template: Text) -> Text, write_number(Long::read(number), template)?),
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

pub enum Token<'a> {
    /// A space or a punctuation mark outside quotes.
    Separator(char),
    /// Any other character that stands for itself.
    Literal(char),
    /// `written` has the case that a name should take. `fill` is turned off by the prefix FM.
    Pattern { name: &'static str, written: &'a str, fill: bool },
}

/// The parts of a template for times.
#[derive(Clone)]
pub struct Tokens<'a> {
    rest: &'a str,
    in_quotes: bool,
}

impl<'a> Tokens<'a> {
    pub fn new(template: &'a str) -> Self {
        Self { rest: template, in_quotes: false }
    }

    pub fn read(&mut self) -> Result<Option<Token<'a>>> {
        let mut fill = true;
        loop {
            memory::check()?;
            if !self.in_quotes {
                if fill && let Some(rest) = self.rest.strip_prefix("FM").or(self.rest.strip_prefix("fm")) {
                    (self.rest, fill) = (rest, false);
                }
                if let Some((name, written)) = self.pattern()? {
                    return Ok(Some(Token::Pattern { name, written, fill }));
                }
            }
            let c = match self.character() {
                None => return Ok(None),
                Some('"') => {
                    (self.in_quotes, fill) = (!self.in_quotes, true);
                    continue;
                }
                Some('\\') if self.in_quotes || self.rest.starts_with('"') => self.character().unwrap_or('\\'),
                Some(c) => c,
            };
            return Ok(Some(if !self.in_quotes && is_separator(c) { Token::Separator(c) } else { Token::Literal(c) }));
        }
    }

    fn character(&mut self) -> Option<char> {
        self.rest.chars().next().inspect(|first| self.rest = &self.rest[first.len_utf8()..])
    }

    /// A pattern is in capitals or in small letters. One for a name may also have only its first letter in capitals.
    fn pattern(&mut self) -> Result<Option<(&'static str, &'a str)>> {
        let starts = |name: &str| {
            let is_word = matches!(name, "DAY" | "DY" | "MONTH" | "MON");
            self.rest.get(..name.len()).is_some_and(|start| {
                let is_lower = |text: &str| !text.bytes().any(|byte| byte.is_ascii_uppercase());
                start == name || start.eq_ignore_ascii_case(name) && is_lower(&start[usize::from(is_word)..])
            })
        };
        let is_letter = self.rest.starts_with(|c: char| c.is_ascii_alphabetic());
        let Some(&name) = is_letter.then(|| PATTERNS.iter().find(|name| starts(name))).flatten() else {
            return Ok(None);
        };
        let (written, after) = self.rest.split_at(name.len());
        self.rest = after;
        match ["TH", "th", "SP"].into_iter().find(|suffix| after.starts_with(suffix)) {
            Some(suffix) => Err(lacking(suffix)),
            None => Ok(Some((name, written))),
        }
    }
}

pub fn is_separator(c: char) -> bool {
    c.is_ascii_punctuation() || is_space(c)
}

pub fn is_space(c: char) -> bool {
    matches!(c, ' ' | '\t'..='\r')
}

pub fn lacking(pattern: &str) -> Error {
    Error::unsupported(format_args!("the template pattern \"{pattern}\""))
}

fn write_time_of_day(micros: i64, template: &str) -> Result<Option<String>> {
    let mut tokens = Tokens::new(template);
    while let Some(token) = tokens.read()? {
        if let Token::Pattern { name, written, .. } = token
            && !["HH", "MI", "SS", "MS", "US", "AM", "PM"].iter().any(|start| name.starts_with(start))
        {
            return Err(lacking(written).with_detail("A time of day has no date."));
        }
    }
    write_fields(0, micros, 0, template)
}

fn write_time(local: i64, east_seconds: i32, template: &str) -> Result<Option<String>> {
    write_fields(calendar::day_of(local), local.rem_euclid(DAY_MICROS), east_seconds, template)
}

/// `micros` count from midnight, and for a time of day may be 24 hours.
fn write_fields(days: i32, micros: i64, east_seconds: i32, template: &str) -> Result<Option<String>> {
    if template.is_empty() {
        return Ok(None);
    }
    let date = calendar::date(days);
    let year = i64::from(calendar::named_year(date.year()).abs());
    let (month, weekday) = (MONTHS[date.month0() as usize], WEEKDAYS[date.weekday().num_days_from_sunday() as usize]);
    let (mut out, mut tokens) = (String::new(), Tokens::new(template));
    while let Some(token) = tokens.read()? {
        let (name, written, fill) = match token {
            Token::Separator(c) | Token::Literal(c) => {
                out.push(c);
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
            "AM" | "PM" => word(if micros % DAY_MICROS < 12 * HOUR_MICROS { "AM" } else { "PM" }, 2),
            "AD" | "BC" => word(if date.year() > 0 { "AD" } else { "BC" }, 2),
            "OF" if fill => Offset(east_seconds / 60 * 60).to_string(),
            _ => return Err(lacking(written)),
        };
    }
    Ok(Some(out))
}

/// Digits (`9`, `0`), a point (`.`, `D`) and group separators (`,`, `G`), after an optional `FM`.
fn write_number(number: Long, template: &str) -> Result<String> {
    let (body, fill) = template.strip_prefix("FM").map_or((template, true), |body| (body, false));
    let (whole, fraction) = body.split_once(['.', 'D']).map_or((body, None), |(whole, rest)| (whole, Some(rest)));
    let places = fraction.unwrap_or_default();
    if !whole.starts_with(['9', '0'])
        || !whole.ends_with(['9', '0'])
        || whole.contains(|c| !"90,G".contains(c))
        || places.contains(|c| !"90".contains(c))
    {
        return Err(lacking(template));
    }
    let rounded = if places.len() < number.scale { number.into_scale(places.len()) } else { number };
    let text = rounded.abs().to_string();
    let (digits, decimals) = text.split_once('.').unwrap_or((&text, ""));
    let sign = if rounded.is_negative() {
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
    let mut decimals = [decimals, &"0".repeat(places.len() - decimals.len())].concat();
    let least_places = if fill { places.len() } else { places.rfind('0').map_or(0, |at| at + 1) };
    decimals.truncate(decimals.trim_end_matches('0').len().max(least_places));
    // A lone zero before the point is left out, if any digit follows the point.
    let digits = if digits == "0" && !decimals.is_empty() { "" } else { digits };
    let least_digits = whole.find('0').map_or(0, |at| whole[at..].matches(['9', '0']).count());
    let digits = "0".repeat(least_digits.saturating_sub(digits.len())) + digits;
    let (mut remaining, mut shown) = (digits.chars().rev().peekable(), Vec::new());
    for slot in whole.chars().rev() {
        if remaining.peek().is_some() {
            shown.extend(if slot.is_ascii_digit() { remaining.next() } else { Some(',') });
        }
    }
    let signed: String = sign.chars().chain(shown.into_iter().rev()).collect();
    let point = if fraction.is_some_and(|places| !places.is_empty()) { "." } else { "" };
    let padding = " ".repeat(if fill { whole.len() + 1 - signed.len() } else { 0 });
    Ok([&padding, &signed, point, &decimals].concat())
}
