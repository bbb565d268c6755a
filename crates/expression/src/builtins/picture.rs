//! Templates for times, and `to_char` with them. A pattern that we lack is refused.

use chrono::Datelike;
use model::{Error, Result, SqlState};

use super::{
    Builtin, fallible,
    kinds::*,
    number_picture::{roman, write_exact},
    read_time::read_time,
};
use crate::{
    Long, TimeZone,
    calendar::{self, DAY_MICROS, HOUR_MICROS, MINUTE_MICROS, MONTHS, Offset, SECOND_MICROS, WEEKDAYS},
    infinity::is_infinite,
};

#[rustfmt::skip]
pub const ALL: &[Builtin] = &[
    fallible!("to_char", (time: Timestamp, template: Text) -> Text, write_time(time, None, template)?),
    fallible!("to_char", (time: Instant, template: Text, zone: Zone) -> Text,
        write_time(time, Some(zone), template)?),
    fallible!("to_char", (time: Time, template: Text) -> Text, write_time_of_day(time, template)?),
    fallible!("to_char", (number: Int, template: Text) -> Text, write_exact(Long::new(number, 0), template)?),
    fallible!("to_char", (number: Big, template: Text) -> Text, write_exact(Long::new(number, 0), template)?),
    fallible!("to_char", (number: Numeric, template: Text) -> Text, write_exact(Long::read(number), template)?),
    fallible!("to_date", (text: Text, template: Text) -> Date, calendar::day_of(read_time(text, template)?)),
    fallible!("to_timestamp", (text: Text, template: Text, zone: Zone) -> Instant, zone.to_instant(read_time(text, template)?)),
];

pub const OF_INTERVALS: &[Builtin] =
    &[fallible!("to_char", (span: Interval, template: Text) -> Text, write_interval(span, template)?)];

/// All of PostgreSQL's patterns, so that none is mistaken for plain text. A longer one comes before its prefixes.
#[rustfmt::skip]
const PATTERNS: &[&str] = &[
    "A.D.", "A.M.", "AD", "AM", "B.C.", "BC", "CC", "DAY", "DDD", "DD", "DY", "D", "FF1", "FF2", "FF3", "FF4", "FF5",
    "FF6", "FM", "FX", "HH24", "HH12", "HH", "IDDD", "ID", "IW", "IYYY", "IYY", "IY", "I", "J", "MI", "MM", "MONTH",
    "MON", "MS", "OF", "P.M.", "PM", "Q", "RM", "SSSSS", "SSSS", "SS", "TZH", "TZM", "TZ", "US", "WW", "W",
    "Y,YYY", "YYYY", "YYY", "YY", "Y",
];

pub enum Token<'a> {
    /// A space or a punctuation mark outside quotes.
    Separator(char),
    /// Any other character that stands for itself.
    Literal(char),
    /// `written` has the case that a name should take. `fill` is turned off by the prefix FM, and for a name by
    /// TM. `suffix` is `TH`, `th`, `SP` or empty.
    Pattern { name: &'static str, written: &'a str, fill: bool, suffix: &'static str },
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
                let translated = self.rest.strip_prefix("TM").or(self.rest.strip_prefix("tm")).filter(|_| fill);
                self.rest = translated.unwrap_or(self.rest);
                if let Some((name, written, suffix)) = self.pattern() {
                    let fill = fill && !(translated.is_some() && matches!(name, "DAY" | "MONTH"));
                    return Ok(Some(Token::Pattern { name, written, fill, suffix }));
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
    fn pattern(&mut self) -> Option<(&'static str, &'a str, &'static str)> {
        let starts = |name: &str| {
            let is_word = matches!(name, "DAY" | "DY" | "MONTH" | "MON");
            self.rest.get(..name.len()).is_some_and(|start| {
                let is_lower = |text: &str| !text.bytes().any(|byte| byte.is_ascii_uppercase());
                start == name || start.eq_ignore_ascii_case(name) && is_lower(&start[usize::from(is_word)..])
            })
        };
        let is_letter = self.rest.starts_with(|c: char| c.is_ascii_alphabetic());
        let &name = is_letter.then(|| PATTERNS.iter().find(|name| starts(name)))??;
        let (written, after) = self.rest.split_at(name.len());
        let suffix = ["TH", "th", "SP"].into_iter().find(|suffix| after.starts_with(suffix)).unwrap_or("");
        self.rest = &after[suffix.len()..];
        Some((name, written, suffix))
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
            && !["HH", "MI", "SS", "MS", "US", "FF", "FX", "AM", "PM", "A.M.", "P.M."]
                .iter()
                .any(|start| name.starts_with(start))
        {
            return Err(lacking(written).with_detail("A time of day has no date."));
        }
    }
    write_fields(0, micros, None, template)
}

/// With a zone, `time` is an instant.
fn write_time(time: i64, zone: Option<TimeZone>, template: &str) -> Result<Option<String>> {
    if is_infinite(time) {
        return Ok(None);
    }
    let local = zone.unwrap_or_default().to_local(time);
    write_fields(calendar::day_of(local), local.rem_euclid(DAY_MICROS), zone.map(|zone| (zone, time)), template)
}

/// `micros` count from midnight, and for a time of day may be 24 hours.
fn write_fields(days: i32, micros: i64, instant: Option<(TimeZone, i64)>, template: &str) -> Result<Option<String>> {
    let east_seconds = instant.map_or(0, |(zone, instant)| zone.east_seconds(instant));
    let date = calendar::date(days);
    let year = i64::from(calendar::named_year(date.year()).abs());
    let (month, weekday) = (MONTHS[date.month0() as usize], WEEKDAYS[date.weekday().num_days_from_sunday() as usize]);
    let iso_year = || i64::from(calendar::named_year(date.iso_week().year()).abs());
    write_each(template, |name, written, fill| {
        let number = |value: i64, width: usize| format!("{value:00$}", if fill { width } else { 0 });
        let word = |word: &str, width: usize| {
            let padded = format!("{word:0$}", if fill { width } else { 0 });
            match written {
                _ if written == name => padded.to_ascii_uppercase(),
                _ if written.starts_with(|c: char| c.is_ascii_lowercase()) => padded.to_ascii_lowercase(),
                _ => padded,
            }
        };
        Ok(match name {
            "YYYY" => number(year, 4),
            "YYY" | "YY" | "Y" => number(year % 10_i64.pow(name.len() as u32), name.len()),
            "IYYY" => number(iso_year(), 4),
            "IYY" | "IY" | "I" => number(iso_year() % 10_i64.pow(name.len() as u32), name.len()),
            "Y,YYY" => format!("{},{:03}", year / 1000, year % 1000),
            "CC" if date.year() > 0 => number((year + 99) / 100, 2),
            "CC" => number(-((year + 99) / 100), 3),
            "J" => (i64::from(days) + super::fields::JULIAN_DAY_OF_1970).to_string(),
            "RM" => word(&roman(date.month().into()), 4),
            "IDDD" => number((date.iso_week().week0() * 7 + date.weekday().number_from_monday()).into(), 3),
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
            "AM" | "PM" => word(if micros % DAY_MICROS < 12 * HOUR_MICROS { "AM" } else { "PM" }, 2),
            "AD" | "BC" => word(if date.year() > 0 { "AD" } else { "BC" }, 2),
            "A.M." | "P.M." => word(if micros % DAY_MICROS < 12 * HOUR_MICROS { "A.M." } else { "P.M." }, 4),
            "A.D." | "B.C." => word(if date.year() > 0 { "A.D." } else { "B.C." }, 4),
            "OF" if fill => Offset(east_seconds / 60 * 60).to_string(),
            "TZH" => format!("{}{:02}", if east_seconds < 0 { '-' } else { '+' }, east_seconds.abs() / 3600),
            "TZM" => format!("{:02}", east_seconds.abs() / 60 % 60),
            "TZ" => match instant.map_or(Some(String::new()), |(zone, instant)| zone.abbreviation(instant)) {
                Some(abbreviation) if written == name => abbreviation,
                Some(abbreviation) => abbreviation.to_ascii_lowercase(),
                None => return Err(lacking(written).with_detail("The time zone is a fixed offset.")),
            },
            "FX" => String::new(),
            _ => fraction(name, micros).ok_or_else(|| lacking(written))?,
        })
    })
}

/// The fields that a span of time has. A negative one has its sign before its digits.
fn write_interval(span: calendar::Interval, template: &str) -> Result<Option<String>> {
    let (months, days, micros) = span.parts();
    let hours = micros / HOUR_MICROS;
    write_each(template, |name, written, fill| {
        let number = |value: i64, width| format!("{value:00$}", if fill { width + usize::from(value < 0) } else { 0 });
        Ok(match name {
            "YYYY" => number(months / 12, 4),
            "MM" => number(months % 12, 2),
            "DD" => format!("{days:00$}", if fill { 2 } else { 0 }),
            "HH24" => number(hours, 2),
            "HH12" | "HH" if hours >= 0 => number((hours + 11) % 12 + 1, 2),
            "MI" => number(micros / MINUTE_MICROS % 60, 2),
            "SS" => number(micros / SECOND_MICROS % 60, 2),
            "SSSS" | "SSSSS" => (micros / SECOND_MICROS).to_string(),
            _ => fraction(name, micros).ok_or_else(|| lacking(written).with_detail("The value is an interval."))?,
        })
    })
}

/// The digits of the second's fraction, if `name` asks for some.
fn fraction(name: &str, micros: i64) -> Option<String> {
    let digits: usize = match name {
        "MS" => 3,
        "US" => 6,
        _ => name.strip_prefix("FF")?.parse().ok()?,
    };
    Some(format!("{:0digits$}", micros % SECOND_MICROS / 10_i64.pow(6 - digits as u32)))
}

/// `write` is given each pattern's name, how it is written, and whether it is padded.
fn write_each(template: &str, write: impl Fn(&str, &str, bool) -> Result<String>) -> Result<Option<String>> {
    let (mut out, mut tokens) = (String::new(), Tokens::new(template));
    while let Some(token) = tokens.read()? {
        match token {
            Token::Separator(c) | Token::Literal(c) => out.push(c),
            Token::Pattern { name, written, fill, suffix } => {
                let field = write(name, written, fill)?;
                out += &field;
                let is_number = field.ends_with(|c: char| c.is_ascii_digit()) && !name.starts_with(['O', 'T']);
                if is_number && suffix.eq_ignore_ascii_case("th") {
                    out += &ordinal_suffix(&field, suffix == "TH")?;
                }
            }
        }
    }
    Ok((!template.is_empty()).then_some(out))
}

/// What follows `number` to make it an ordinal in English.
pub fn ordinal_suffix(number: &str, is_upper: bool) -> Result<String> {
    let suffix = match number.as_bytes() {
        [.., b'1', b'0'..=b'9'] => "th",
        [.., b'1'] => "st",
        [.., b'2'] => "nd",
        [.., b'3'] => "rd",
        [.., b'0'..=b'9'] => "th",
        _ => return Err(Error::new(SqlState::INVALID_TEXT, format!("\"{number}\" is not a number"))),
    };
    Ok(if is_upper { suffix.to_ascii_uppercase() } else { suffix.into() })
}
