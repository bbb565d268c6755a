//! Reads a time by a template, for `to_date` and `to_timestamp`. It is exactly as lenient as PostgreSQL.

use model::{Error, Result, SqlState};

use super::picture::{Token, Tokens, is_separator, is_space, lacking};
use crate::calendar::{self, HOUR_MICROS, MINUTE_MICROS, MONTHS, SECOND_MICROS};

/// The patterns that stand for letters. A number before any other has a fixed width.
const WORDS: &[&str] = &["MON", "MONTH", "AM", "PM"];

/// Zero stands for a field that the text or the template leaves out.
#[derive(Default)]
struct Fields {
    year: i64,
    month: i64,
    day: i64,
    hour: i64,
    minute: i64,
    second: i64,
    millis: i64,
    micros: i64,
    afternoon: i64,
    twelve_hours: bool,
}

/// Fields that are left out are those of the first instant of 1 BC.
pub fn read_time(text: &str, template: &str) -> Result<i64> {
    let (mut fields, mut tokens, mut rest) = (Fields::default(), Tokens::new(template), text);
    // How many more characters were passed over since the last field than the template had separators for. A literal
    // counts as matched by one of those. So `"T"` takes the space in `18 21:11`, and not the digit after it.
    let (mut surplus, mut is_first) = (0, true);
    while !rest.is_empty() {
        let Some(token) = tokens.read()? else { break };
        if std::mem::take(&mut is_first) {
            surplus = skip_spaces(&mut rest);
        }
        match token {
            Token::Separator(_) => match rest.strip_prefix(is_separator) {
                Some(after) => rest = after,
                None => surplus -= 1,
            },
            Token::Literal(_) if surplus > 0 => surplus -= 1,
            Token::Literal(_) => rest = super::text::split(rest, 1).1,
            Token::Pattern { suffix, .. } if !suffix.is_empty() => return Err(lacking(suffix)),
            Token::Pattern { name, fill, .. } => {
                let is_crowded = match tokens.clone().read()? {
                    Some(Token::Pattern { name: next, .. }) => !WORDS.contains(&next),
                    Some(Token::Literal(next)) => next.is_ascii_digit(),
                    _ => false,
                };
                skip_spaces(&mut rest);
                fields.read(name, &mut rest, fill && is_crowded)?;
                surplus = skip_spaces(&mut rest);
            }
        }
    }
    fields.time()
}

fn skip_spaces(text: &mut &str) -> i64 {
    let before = std::mem::replace(text, text.trim_start_matches(is_space));
    (before.len() - text.len()) as i64
}

impl Fields {
    fn read(&mut self, name: &str, text: &mut &str, fixed_width: bool) -> Result<()> {
        let width = |digits| fixed_width.then_some(digits);
        let (field, read) = match name {
            "MONTH" => (&mut self.month, word(text, &MONTHS)),
            "MON" => (&mut self.month, word(text, &MONTHS.map(|month| &month[..3]))),
            "AM" | "PM" => (&mut self.afternoon, word(text, &["AM", "PM"]).map(|(nth, used)| (nth - 1, used))),
            "YYYY" => (&mut self.year, number(text, width(4))),
            "YY" => (&mut self.year, number(text, width(2))),
            "MM" => (&mut self.month, number(text, width(2))),
            "DD" => (&mut self.day, number(text, width(2))),
            "HH24" | "HH12" | "HH" => (&mut self.hour, number(text, width(2))),
            "MI" => (&mut self.minute, number(text, width(2))),
            "SS" => (&mut self.second, number(text, width(2))),
            "MS" => (&mut self.millis, number(text, width(3))),
            "US" => (&mut self.micros, number(text, width(6))),
            _ => return Err(lacking(name)),
        };
        let (value, used) = read.ok_or_else(|| malformed(format!("invalid value \"{text}\" for \"{name}\"")))?;
        if i32::try_from(value).is_err() {
            return Err(calendar::out_of_range(&format!("value for \"{name}\" in source string is")));
        }
        if *field != 0 && *field != value {
            return Err(malformed(format!("conflicting values for \"{name}\" field in formatting string")));
        }
        let filled_to = |digits: usize| value * 10_i64.pow(digits.saturating_sub(used) as u32);
        *field = match (name, value) {
            // The nearest such year to 2020.
            ("YY", ..70 | 100..520) if used < 4 => value + 2000,
            ("YY", ..100) if used < 4 => value + 1900,
            ("YY", _) if used < 4 => value + 1000,
            ("MS", _) => filled_to(3),
            ("US", _) => filled_to(6),
            _ => value,
        };
        self.twelve_hours |= matches!(name, "HH12" | "HH" | "AM" | "PM");
        *text = &text[used..];
        Ok(())
    }

    fn time(self) -> Result<i64> {
        let Self { year, month, day, mut hour, minute, second, .. } = self;
        if self.twelve_hours {
            if !(1..=12).contains(&hour) {
                return Err(malformed(format!("hour \"{hour}\" is invalid for the 12-hour clock")));
            }
            hour = hour % 12 + 12 * self.afternoon;
        }
        let micros = self.millis * 1000 + self.micros;
        let ranges = [(month, 13), (day, 32), (hour, 24), (minute, 60), (second, 60), (micros, SECOND_MICROS)];
        let on_day =
            |day: i64| calendar::days_from_parts((year + i64::from(year < 0)) as i32, month.max(1) as u32, day as u32);
        let days = match day {
            _ if !ranges.iter().all(|(value, limit)| (0..*limit).contains(value)) => None,
            0 => on_day(1),
            // With no year, the length of the month is not checked.
            _ if year == 0 => on_day(1).map(|first| first + day as i32 - 1),
            _ => on_day(day),
        };
        let days = days.ok_or_else(|| calendar::out_of_range("date/time field value"))?;
        Ok(calendar::midnight(days) + hour * HOUR_MICROS + minute * MINUTE_MICROS + second * SECOND_MICROS + micros)
    }
}

/// Which of `words` the text starts with, counted from one, and its length.
fn word(text: &str, words: &[&str]) -> Option<(i64, usize)> {
    let begins = |word: &&str| text.get(..word.len()).is_some_and(|start| start.eq_ignore_ascii_case(word));
    words.iter().position(begins).map(|at| (at as i64 + 1, words[at].len()))
}

/// The number that the text starts with, and its length, which counts a sign and must be `width` if that is given.
fn number(text: &str, width: Option<usize>) -> Option<(i64, usize)> {
    let sign = usize::from(text.starts_with(['+', '-']));
    let digits = text.bytes().take(width.unwrap_or(usize::MAX)).skip(sign).take_while(u8::is_ascii_digit).count();
    let used = sign + digits;
    (digits > 0 && width.is_none_or(|width| width == used)).then(|| (text[..used].parse().unwrap_or(i64::MAX), used))
}

fn malformed(message: String) -> Error {
    Error::new(SqlState::INVALID_DATETIME_FORMAT, message)
}
