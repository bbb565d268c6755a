//! The narrowest type that keeps every value of a CSV column as it is.
//!
//! It is told all values, and not a sample: a type that is guessed too narrow would fail the load at a later one.

use expression::{ColumnBuilder, TimeZone};
use model::Type;

use super::{Reading, records::Records};
use crate::{
    exact::{self, Conversion},
    spelling::{Date, with_decimal_point},
};

/// After this many texts in a block, the rest of a column is taken for text unseen.
const MOST_TEXTS_JUDGED: u64 = 16;

/// Numbers with more places than this were printed from floats, if they can have been.
const MOST_MONEY_PLACES: usize = 9;

/// A numeric gets 18 digits if that leaves room for values a thousand times as large, and otherwise all 38.
const SPARE_DIGITS: usize = 3;

/// What is known of a column.
#[derive(Clone, Default)]
pub struct Survey {
    pub guess: Guess,
    /// How many values only text can hold, and how many others there are.
    pub texts: u64,
    pub others: u64,
    /// With its line, and cut short.
    pub first_text: Option<(u64, String)>,
}

/// What the values so far have in common.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Guess {
    #[default]
    OnlyNulls,
    Boolean,
    /// `T` or `F`, which alone is as likely a code.
    Capital(u8),
    /// Numbers, if a comma is their decimal mark.
    CommaNumber,
    Number(Digits),
    Date,
    Timestamp,
    TimestampTz,
    Uuid,
    Text,
    /// Objects or lists, which only JSON has.
    Json,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Digits {
    whole: usize,
    places: usize,
    are_bigints: bool,
    /// None has an exponent, or is NaN or infinite.
    are_decimals: bool,
    /// A double would print each with the same digits.
    are_doubles: bool,
}

/// A line that is malformed counts as far as it goes. The load will name it.
pub fn survey(records: &Records, columns: usize, reading: &Reading, conversion: Conversion) -> Vec<Survey> {
    let mut surveys = vec![Survey::default(); columns];
    let mut judge = Judge { has_decimal_commas: reading.decimal_comma, conversion, ..Judge::default() };
    for row in records.rows().filter(|row| !row.is_empty()) {
        for (survey, field) in surveys.iter_mut().zip(row.fields()) {
            let Some(value) = field.value(reading) else { continue };
            let is_settled = survey.texts >= MOST_TEXTS_JUDGED && survey.guess == Guess::Text;
            let guess = if is_settled { Guess::Text } else { judge.guess(value) };
            survey.guess = survey.guess.and(guess);
            if let Guess::Text | Guess::CommaNumber | Guess::Capital(_) = guess {
                survey.texts += 1;
                survey.first_text.get_or_insert_with(|| (row.line, format!("{:.100}", String::from_utf8_lossy(value))));
            } else {
                survey.others += 1;
            }
        }
    }
    surveys
}

pub fn guess(value: &[u8]) -> Guess {
    Judge::default().guess(value)
}

pub fn is_text(value: &[u8]) -> bool {
    guess(value).ty() == Type::Text
}

/// Whether people write it where a value is missing.
pub fn is_placeholder(value: &[u8]) -> bool {
    const WORDS: [&str; 13] =
        ["-", "--", "?", "\\N", "NA", "N/A", "#N/A", "n.a.", "null", "none", "unknown", "missing", "TBD"];
    WORDS.iter().any(|word| value.eq_ignore_ascii_case(word.as_bytes()))
}

impl Survey {
    pub fn add(&mut self, later: Self) {
        self.guess = self.guess.and(later.guess);
        self.texts += later.texts;
        self.others += later.others;
        self.first_text = self.first_text.take().or(later.first_text);
    }
}

impl Guess {
    pub fn and(self, other: Self) -> Self {
        match (self, other) {
            (Self::OnlyNulls, guess) | (guess, Self::OnlyNulls) => guess,
            (Self::Json, _) | (_, Self::Json) => Self::Json,
            (Self::Number(a), Self::Number(b)) => Self::Number(Digits {
                whole: a.whole.max(b.whole),
                places: a.places.max(b.places),
                are_bigints: a.are_bigints && b.are_bigints,
                are_decimals: a.are_decimals && b.are_decimals,
                are_doubles: a.are_doubles && b.are_doubles,
            }),
            (Self::Date, Self::Timestamp) | (Self::Timestamp, Self::Date) => Self::Timestamp,
            (Self::Number(_), Self::CommaNumber) | (Self::CommaNumber, Self::Number(_)) => Self::CommaNumber,
            _ if self == other => self,
            (Self::Boolean | Self::Capital(_), Self::Boolean | Self::Capital(_)) => Self::Boolean,
            _ => Self::Text,
        }
    }

    pub fn ty(self) -> Type {
        match self {
            Self::Boolean => Type::Boolean,
            Self::Number(Digits { are_bigints: true, .. }) => Type::BigInt,
            Self::Number(Digits { places, are_decimals, are_doubles: true, .. })
                if !are_decimals || places > MOST_MONEY_PLACES =>
            {
                Type::Double
            }
            Self::Number(Digits { whole, places, are_decimals: true, .. }) => {
                let roomy = exact::guessed_numeric(whole + SPARE_DIGITS, places);
                roomy.or(exact::guessed_numeric(whole, places)).unwrap_or(Type::Text)
            }
            Self::Date => Type::Date,
            Self::Timestamp => Type::Timestamp,
            Self::TimestampTz => Type::TimestampTz,
            Self::Uuid => Type::Uuid,
            Self::Json => Type::Jsonb,
            Self::OnlyNulls | Self::Number(_) | Self::Capital(_) | Self::CommaNumber | Self::Text => Type::Text,
        }
    }
}

/// Has the last word on a value that looks like a time or a uuid, from the code that will read it.
pub struct Judge {
    times: ColumnBuilder,
    uuids: ColumnBuilder,
    has_decimal_commas: bool,
    conversion: Conversion,
    respelled: Vec<u8>,
}

impl Default for Judge {
    fn default() -> Self {
        let [times, uuids] = [Type::TimestampTz, Type::Uuid].map(|ty| ColumnBuilder::new(ty, TimeZone::default()));
        Self { times, uuids, has_decimal_commas: false, conversion: Conversion::default(), respelled: Vec::new() }
    }
}

impl Judge {
    pub fn guess(&mut self, value: &[u8]) -> Guess {
        if !self.has_decimal_commas
            && let Some(digits) = digits(value)
        {
            return Guess::Number(digits);
        }
        match value {
            b"t" | b"f" => Guess::Boolean,
            [letter @ (b'T' | b'F')] => Guess::Capital(*letter),
            _ if value.eq_ignore_ascii_case(b"true") || value.eq_ignore_ascii_case(b"false") => Guess::Boolean,
            _ if value.len() == 36 && value[8] == b'-' && self.uuids.append_text(value).is_ok() => Guess::Uuid,
            _ if let Some(guess) = self.time(value) => guess,
            _ => match with_decimal_point(value, &mut self.respelled).and_then(digits) {
                Some(digits) if self.has_decimal_commas => Guess::Number(digits),
                Some(_) if value.contains(&b',') => Guess::CommaNumber,
                _ => Guess::Text,
            },
        }
    }

    /// A date counts if it is one in either order of day and month. The load finds the order, or asks for it.
    fn time(&mut self, value: &[u8]) -> Option<Guess> {
        let time = match value {
            [b'0'..=b'9', _, _, _, b'-', _, _, b'-', _, b'0'..=b'9', time @ ..] => time,
            _ => Date::split(value).filter(Date::is_customary)?.rest,
        };
        let colons = |clock: &[u8]| clock.iter().filter(|&&byte| byte == b':').count();
        let guess = match time.get(1..).map(|time| exact::split_clock(time.trim_ascii_start())) {
            None => Guess::Date,
            Some((clock, _)) if !clock.contains(&b':') => return None,
            Some((_, b"" | b" AM" | b" PM" | b" am" | b" pm")) => Guess::Timestamp,
            // `14:30-15:30` is more likely from and to than a time with an offset.
            Some((clock, [b'-', end @ ..] | [b' ', b'-', end @ ..]))
                if time[0] != b'T' && colons(clock) == colons(end) =>
            {
                return None;
            }
            Some((_, [b'Z' | b'z'] | [b'+' | b'-', ..] | [b' ', b'+' | b'-', ..] | b" UTC")) => Guess::TimestampTz,
            Some(_) => return None,
        };
        let value = match Date::needing_order(value) {
            Some(date) => date.respell(date.possible_order(), &mut self.respelled),
            None => value,
        };
        let is_kept =
            time.is_empty() || self.conversion.coerces || self.conversion.check(value, Type::TimestampTz).is_ok();
        (is_kept && self.times.append_text(value).is_ok()).then_some(guess)
    }
}

/// None unless it is a number that loses nothing by being stored as one, as a postal code or a telephone number would.
fn digits(value: &[u8]) -> Option<Digits> {
    let float = Digits { whole: 0, places: 0, are_bigints: false, are_decimals: false, are_doubles: true };
    let unsigned = value.strip_prefix(b"-").unwrap_or(value);
    if matches!(unsigned, b"NaN" | b"nan" | b"Infinity" | b"Inf" | b"inf") {
        return Some(float);
    }
    let count = |bytes: &[u8]| bytes.iter().take_while(|byte| byte.is_ascii_digit()).count();
    let (whole, rest) = unsigned.split_at(count(unsigned));
    let (places, rest) = rest.strip_prefix(b".").map_or((&[][..], rest), |rest| rest.split_at(count(rest)));
    if matches!(whole, [b'0', _, ..]) || whole.len() + places.len() == 0 {
        return None;
    }
    let text = || str::from_utf8(value).unwrap_or_default();
    let double = || text().parse::<f64>().ok().filter(|double| double.is_normal());
    match rest {
        [] => Some(Digits {
            whole: whole.len(),
            places: places.len(),
            are_bigints: whole.len() == unsigned.len() && (whole.len() < 19 || text().parse::<i64>().is_ok()),
            are_decimals: true,
            are_doubles: whole.len() + places.len() <= 15 || double().is_some_and(|it| it.to_string() == text()),
        }),
        // Programs print one digit before the point. 1234e56 is more likely a code.
        [b'e' | b'E', ..] if whole.len() == 1 => {
            let is_zero = whole.iter().chain(places).all(|&digit| digit == b'0') && text().parse::<f64>().is_ok();
            (is_zero || double().is_some() && exact::float_keeps::<f64>(value, f64::DIGITS)).then_some(float)
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_type_keeps_every_value() {
        let cases = [
            ("1|-20|0", "bigint"),
            ("9223372036854775807", "bigint"),
            ("9223372036854775808", "numeric(38,0)"),
            ("1|007", "text"),
            ("+4412345", "text"),
            ("1 ", "text"),
            ("-", "text"),
            ("1.5|20|0.125|.5", "numeric(18,3)"),
            ("12345678901234.50", "numeric(38,2)"),
            ("0.30000000000000004|1.5", "double precision"),
            ("0.30000000000000005", "numeric(38,17)"),
            ("1.5|2e-7|NaN|-Infinity|0.0e0", "double precision"),
            ("12345678901234567891|1e5", "text"),
            ("1e999", "text"),
            ("1234e56", "text"),
            ("123456789012345678901234567890123456789", "text"),
            ("t|FALSE", "boolean"),
            ("true|1", "text"),
            ("2024-02-29", "date"),
            ("2023-02-29", "text"),
            ("01/02/2024|31.12.2024|2024/1/2|3 Feb 2024|February 3, 2024|03-FEB-24|31/12/24", "date"),
            ("1/31/2024 1:05 PM", "timestamp without time zone"),
            ("31/31/2024", "text"),
            ("1.2.10", "text"),
            ("2024-03-01 14:30-15:30", "text"),
            ("2024-03-01 14:30:00-05:00|2024-03-01T14:30-05:00", "timestamp with time zone"),
            ("12-10-11", "text"),
            ("2024-03-01 10:00:00.123456789", "text"),
            ("1.00000000000000000001e5", "text"),
            ("T|F|tRUE", "boolean"),
            ("F|F", "text"),
            ("2024-02-29 BC", "text"),
            ("2024-02-29|2024-03-01T10:00:00.5", "timestamp without time zone"),
            ("2024-03-01T10:00:00Z|2024-03-01 10:00:00+02", "timestamp with time zone"),
            ("2024-03-01 10:00:00|2024-03-01 10:00:00+02", "text"),
            ("a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11", "uuid"),
        ];
        for (values, expected) in cases {
            let guesses = values.split('|').map(|value| Judge::default().guess(value.as_bytes()));
            let ty = guesses.fold(Guess::default(), Guess::and).ty();
            assert_eq!(sql::declaration(ty), expected, "{values}");
            for value in values.split('|') {
                let (date, mut out) = (Date::needing_order(value.as_bytes()), Vec::new());
                let value = date.map_or(value.as_bytes(), |date| date.respell(date.possible_order(), &mut out));
                ColumnBuilder::new(ty, TimeZone::default()).append_text(value).unwrap();
                Conversion::default().check(value, ty).unwrap();
            }
        }
    }
}
