//! Dates, times and timestamps as text, in the style `ISO, MDY`.

use chrono::Datelike;
use model::{Error, Result, SqlState, Type};

use super::{
    digits::{two_digits, write_padded},
    invalid, put,
};
use crate::{
    TimeZone,
    calendar::{self, DAY_MICROS, HOUR_MICROS, MINUTE_MICROS, MONTHS, Offset, SECOND_MICROS, WEEKDAYS},
    infinity::{self, is_infinite, is_infinite_date},
};

/// What a text says. Each type takes the parts that it needs.
#[derive(Default)]
pub struct Moment {
    pub days: i32,
    micros: i64,
    zone: Option<TimeZone>,
    convention: Option<Convention>,
}

/// A rule by which SQL reads a text that its writer may have meant otherwise.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Convention {
    /// `201101` is the first of November 2020.
    SixDigits,
    /// `65` is 2065.
    ShortYear,
    /// `CET+1` is an hour west of Greenwich.
    WestwardOffset,
}

/// None also for a text that is no date or timestamp.
pub fn convention_of(text: &[u8]) -> Option<Convention> {
    Moment::parse(text, Type::TimestampTz).ok()?.convention
}

enum Flaw {
    Syntax,
    Range,
    Zone,
}

impl Moment {
    #[inline]
    pub fn parse(field: &[u8], ty: Type) -> Result<Self> {
        plain(field).map_or_else(|| Self::parse_slowly(field, ty), Ok)
    }

    pub fn local(&self) -> Result<i64> {
        calendar::checked_or_infinite(calendar::midnight(self.days) + self.micros)
    }

    pub fn instant(&self, default_zone: TimeZone) -> Result<i64> {
        calendar::checked_or_infinite(self.zone.unwrap_or(default_zone).to_instant(self.local()?))
    }

    fn parse_slowly(field: &[u8], ty: Type) -> Result<Self> {
        super::check_length(field, ty)?;
        let text = String::from_utf8_lossy(field.trim_ascii());
        match text.trim().to_ascii_lowercase().as_str() {
            "allballs" if ty == Type::Time => Ok(Self::default()),
            "epoch" | "infinity" | "-infinity" | "today" | "tomorrow" | "yesterday" if ty == Type::Time => {
                Err(invalid(field, ty))
            }
            "epoch" => Ok(Self { zone: Some(TimeZone::default()), ..Self::default() }),
            word @ ("infinity" | "-infinity") => {
                Ok(Self { days: infinity::date(word != "infinity")?, ..Self::default() })
            }
            word @ ("now" | "today" | "tomorrow" | "yesterday") => {
                Err(Error::unsupported(format_args!("\"{word}\" as a value of type {ty}")))
            }
            lower => free_form(lower, ty == Type::Time).map_err(|flaw| match flaw {
                Flaw::Syntax => invalid(field, ty),
                Flaw::Range => {
                    Error::new(SqlState::DATETIME_OVERFLOW, format!("date/time field value out of range: \"{text}\""))
                }
                Flaw::Zone => {
                    Error::new(SqlState::INVALID_PARAMETER_VALUE, format!("time zone not recognized in \"{text}\""))
                }
            }),
        }
    }
}

/// Microseconds since midnight.
pub fn read_time(field: &[u8]) -> Result<i64> {
    Ok(plain_time(0, field).map_or_else(|| Moment::parse_slowly(field, Type::Time), Ok)?.micros)
}

/// `2024-03-09` and `2024-03-09 17:05:00.25`, which are nearly all that loads contain.
#[inline]
fn plain(field: &[u8]) -> Option<Moment> {
    let (date @ [_, _, _, _, b'-', _, _, b'-', _, _], rest) = field.split_first_chunk::<10>()? else { return None };
    let year = number(&date[..4]).filter(|&year| year > 0)?;
    let days = calendar::days_from_parts(year as i32, number(&date[5..7])?, number(&date[8..])?)?;
    if rest.is_empty() {
        return Some(Moment { days, ..Moment::default() });
    }
    let [b' ' | b'T', time @ ..] = rest else { return None };
    plain_time(days, time)
}

#[inline]
fn plain_time(days: i32, field: &[u8]) -> Option<Moment> {
    let (time @ [_, _, b':', _, _, b':', _, _], rest) = field.split_first_chunk::<8>()? else { return None };
    let (rest, zone) = match rest {
        [rest @ .., b'+', b'0', b'0'] | [rest @ .., b'Z'] => (rest, Some(TimeZone::default())),
        _ => (rest, None),
    };
    let fraction = match rest {
        [] => 0,
        [b'.', digits @ ..] if digits.len() <= 6 => number(digits)? * 10_u32.pow(6 - digits.len() as u32),
        _ => return None,
    };
    let (hour, minute, second) = (number(&time[..2])?, number(&time[3..5])?, number(&time[6..])?);
    let micros = i64::from(hour * 3600 + minute * 60 + second) * SECOND_MICROS + i64::from(fraction);
    (hour < 24 && minute < 60 && second < 60).then_some(Moment { days, micros, zone, convention: None })
}

#[inline]
fn number(digits: &[u8]) -> Option<u32> {
    digits.iter().try_fold(0, |number, digit| digit.is_ascii_digit().then(|| number * 10 + u32::from(digit - b'0')))
}

/// A time of day may come with a date and a zone, which are checked and then left aside.
fn free_form(text: &str, is_time: bool) -> Result<Moment, Flaw> {
    let names = |word: &str, name: &str| name.eq_ignore_ascii_case(word) || name[..3].eq_ignore_ascii_case(word);
    let month_named = |word: &str| MONTHS.iter().position(|month| names(word, month)).map(|at| at as u32 + 1);
    let is_number = |word: &str| !word.is_empty() && word.bytes().all(|byte| byte.is_ascii_digit());
    let (mut numbers, mut month, mut micros, mut zone, mut before_christ) = (Vec::new(), None, None, None, false);
    let mut convention = None;
    let mut words: Vec<_> = text.split([' ', '\t', '\n', ',']).rev().collect();
    while let Some(word) = words.pop() {
        let starts_with_digit = word.starts_with(|c: char| c.is_ascii_digit());
        let date_parts = || word.split(['-', '/', '.']);
        if word.is_empty() || word == "ad" || WEEKDAYS.iter().any(|day| names(word, day)) {
            continue;
        } else if word == "bc" && !before_christ {
            before_christ = true;
        } else if let ("am" | "pm", Some(time)) = (word, micros) {
            if time >= 13 * HOUR_MICROS {
                return Err(Flaw::Range);
            }
            micros = Some(time % (12 * HOUR_MICROS) + if word == "pm" { 12 * HOUR_MICROS } else { 0 });
        } else if is_time
            && micros.is_none()
            && let Some((time, rest)) = packed_time(word)
        {
            micros = Some(time_of_day(&time)?);
            words.push(rest);
        } else if is_time
            && let Some(time) = word.strip_prefix('t').filter(|time| time.starts_with(|c: char| c.is_ascii_digit()))
        {
            words.push(time);
        } else if date_parts().all(|part| is_number(part) || month_named(part).is_some()) {
            let whole_date = ['-', '/', '.'].iter().any(|&mark| word.matches(mark).count() == 2);
            if date_parts().count() > 1 && !whole_date {
                return Err(Flaw::Syntax);
            }
            for (at, part) in date_parts().enumerate() {
                // Of two numbers before a month's name, the first must be the year.
                let is_late = at > 1 || matches!(numbers[..], [first, _] if str::len(first) <= 2);
                match month_named(part) {
                    Some(named) if is_late || month.replace(named).is_some() => return Err(Flaw::Syntax),
                    Some(_) => {}
                    None => numbers.push(part),
                }
            }
        } else if let Some((date, time)) = word
            .split_once('t')
            .filter(|(date, _)| starts_with_digit && numbers.is_empty() && !date.contains(char::is_alphabetic))
        {
            words.extend([time, date]);
        } else if starts_with_digit && word.contains(':') && micros.is_none() {
            let (time, rest) =
                word.split_at(word.find(|c: char| !matches!(c, '0'..='9' | ':' | '.')).unwrap_or(word.len()));
            micros = Some(time_of_day(time)?);
            words.push(rest);
        } else if zone.is_some() || starts_with_digit {
            return Err(Flaw::Syntax);
        } else if word.starts_with(['+', '-']) {
            zone = Some(iso_offset(word).ok_or(Flaw::Syntax)?);
        } else {
            zone = Some(TimeZone::in_value(word).ok_or(if word.contains('/') { Flaw::Zone } else { Flaw::Syntax })?);
            let is_posix = word.ends_with(|c: char| c.is_ascii_digit()) && !word.contains('/');
            convention = (is_posix && zone != Some(TimeZone::default())).then_some(Convention::WestwardOffset);
        }
    }
    match micros {
        None if is_time => return Err(Flaw::Syntax),
        Some(micros) if is_time && numbers.is_empty() && month.is_none() => {
            return Ok(Moment { days: 0, micros, zone, convention });
        }
        _ => {}
    }
    let convention = convention.or(match numbers[..] {
        [all] if all.len() == 6 => Some(Convention::SixDigits),
        _ => (!before_christ && numbers.iter().all(|it| it.len() <= 2)).then_some(Convention::ShortYear),
    });
    Ok(Moment { days: date_from(&numbers, month, before_christ)?, micros: micros.unwrap_or(0), zone, convention })
}

/// A first number of three digits or more is the year. Otherwise the year comes last.
fn date_from(numbers: &[&str], month: Option<u32>, before_christ: bool) -> Result<i32, Flaw> {
    let read = |digits: &str| digits.parse::<u32>().map_err(|_| Flaw::Range);
    let (year, month, day) = match (numbers, month) {
        (&[all], None) if all.len() == 8 || all.len() == 6 => {
            let (year, rest) = all.split_at(all.len() - 4);
            (year, read(&rest[..2])?, &rest[2..])
        }
        (&[year, month, day], None) if year.len() > 2 && month.len() <= 2 && day.len() <= 2 => {
            (year, read(month)?, day)
        }
        (&[month, day, year], None) if month.len() <= 2 => (year, read(month)?, day),
        (&[year, day], Some(month)) if year.len() > 2 && day.len() <= 2 => (year, month, day),
        (&[day, year], Some(month)) if day.len() <= 2 => (year, month, day),
        _ => return Err(Flaw::Syntax),
    };
    let year = match i32::try_from(read(year)?).map_err(|_| Flaw::Range)? {
        short if year.len() <= 2 && !before_christ => short + if short < 70 { 2000 } else { 1900 },
        0 => return Err(Flaw::Range),
        year if before_christ => 1 - year,
        year => year,
    };
    calendar::days_from_parts(year, month, read(day)?).ok_or(Flaw::Range)
}

/// `0405` or `040506.7` with its colons, and what follows it.
fn packed_time(word: &str) -> Option<(String, &str)> {
    let (time, rest) = word.split_at(word.find(|c: char| !matches!(c, '0'..='9' | '.')).unwrap_or(word.len()));
    let seconds = match (time.len(), time.find('.')) {
        _ if rest.matches(['-', '/']).count() > 1 => return None,
        (4, None) => "0",
        (6, None) | (_, Some(6)) => &time[4..],
        _ => return None,
    };
    Some((format!("{}:{}:{seconds}", &time[..2], &time[2..4]), rest))
}

fn time_of_day(text: &str) -> Result<i64, Flaw> {
    let mut parts = text.splitn(3, ':');
    let mut whole = || parts.next().and_then(|part| part.parse::<u16>().ok()).map(i64::from).ok_or(Flaw::Syntax);
    let (hour, minute) = (whole()?, whole()?);
    let digits = parts.next().unwrap_or("0");
    let second: f64 = digits.parse().map_err(|_| Flaw::Syntax)?;
    // The fraction is a double of its own, as in PostgreSQL. With the whole seconds, a half would round otherwise.
    let (whole, fraction) = digits.split_at(digits.find('.').unwrap_or(digits.len()));
    let [whole, fraction] = [whole, fraction].map(|part| part.parse::<f64>().unwrap_or_default().min(61.0) * 1e6);
    let micros = hour * HOUR_MICROS + minute * MINUTE_MICROS + (whole + fraction.round_ties_even()) as i64;
    if minute < 60 && second < 61.0 && micros <= DAY_MICROS { Ok(micros) } else { Err(Flaw::Range) }
}

/// `+02`, `-0330` or `+05:45`, counted eastwards.
pub fn iso_offset(word: &str) -> Option<TimeZone> {
    let (sign, digits) = word.split_at_checked(1).filter(|(sign, _)| ["+", "-"].contains(sign))?;
    let parts: Vec<_> = match digits.len() {
        3 | 4 if !digits.contains(':') => vec![digits.get(..digits.len() - 2)?, digits.get(digits.len() - 2..)?],
        _ => digits.splitn(3, ':').collect(),
    };
    let mut seconds = 0;
    for (part, (unit, limit)) in parts.iter().zip([(3600, 16), (60, 60), (1, 60)]) {
        seconds += i32::from(part.parse::<u8>().ok().filter(|&number| number < limit)?) * unit;
    }
    Some(TimeZone::fixed(if sign == "-" { -seconds } else { seconds }))
}

pub fn write_date(days: i32, out: &mut Vec<u8>) {
    if is_infinite_date(days) {
        return out.extend_from_slice(if days < 0 { b"-infinity" } else { b"infinity" });
    }
    let era = write_day(days, out);
    out.extend_from_slice(era);
}

/// With a zone, it is an instant, which is shown on that zone's clock.
pub fn write_timestamp(timestamp: i64, zone: Option<TimeZone>, out: &mut Vec<u8>) {
    if is_infinite(timestamp) {
        return write_date(calendar::day_of(timestamp), out);
    }
    let local = zone.map_or(timestamp, |zone| zone.to_local(timestamp));
    let era = write_day(calendar::day_of(local), out);
    out.push(b' ');
    write_clock(local.rem_euclid(DAY_MICROS), out);
    if let Some(zone) = zone {
        put!(out, "{}", Offset(zone.east_seconds(timestamp)));
    }
    out.extend_from_slice(era);
}

/// Returns the era, which goes after all else.
fn write_day(days: i32, out: &mut Vec<u8>) -> &'static [u8] {
    let date = calendar::date(days);
    write_padded(calendar::named_year(date.year()).unsigned_abs().into(), 4, out);
    let (month, day) = (two_digits(date.month()), two_digits(date.day()));
    out.extend_from_slice(&[b'-', month[0], month[1], b'-', day[0], day[1]]);
    if date.year() > 0 { b"" } else { b" BC" }
}

pub fn write_clock(micros: i64, out: &mut Vec<u8>) {
    write_padded((micros / HOUR_MICROS) as u64, 2, out);
    let [minute, second] = [MINUTE_MICROS, SECOND_MICROS].map(|unit| two_digits((micros / unit % 60) as u32));
    out.extend_from_slice(&[b':', minute[0], minute[1], b':', second[0], second[1]]);
    if micros % SECOND_MICROS != 0 {
        out.push(b'.');
        write_padded((micros % SECOND_MICROS) as u64, 6, out);
        while out.pop_if(|digit| *digit == b'0').is_some() {}
    }
}
