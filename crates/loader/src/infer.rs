//! The narrowest type that keeps every value of a CSV column as it is.
//!
//! It is told all values, and not a sample: a scale that is guessed too small would round later ones without a word.

use expression::{ColumnBuilder, TimeZone};
use formats::{Chunk, Field, Fields};
use model::Type;
use sql::CopyOptions;

/// Numbers with more places than this were printed from floats, if they can have been.
const MOST_MONEY_PLACES: usize = 9;

/// A numeric gets 18 digits if that leaves room for values a thousand times as large, and otherwise all 38.
const SPARE_DIGITS: usize = 3;

/// What the values so far have in common.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Guess {
    #[default]
    OnlyNulls,
    Boolean,
    Number(Digits),
    Date,
    Timestamp,
    TimestampTz,
    Uuid,
    Text,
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
pub fn guesses(chunk: &Chunk, options: &CopyOptions, columns: usize) -> Vec<Guess> {
    let (mut guesses, mut fields) = (vec![Guess::default(); columns], Fields::new(options));
    let mut judge = Judge::default();
    for line in &chunk.lines {
        fields.start(&chunk.bytes[line.clone()]);
        for guess in &mut guesses {
            match fields.take() {
                Ok(Some(Field::Text(value))) if *guess != Guess::Text => *guess = guess.and(judge.guess(value)),
                Ok(Some(_)) => {}
                Ok(None) | Err(_) => break,
            }
        }
    }
    guesses
}

impl Guess {
    pub fn and(self, other: Self) -> Self {
        match (self, other) {
            (Self::OnlyNulls, guess) | (guess, Self::OnlyNulls) => guess,
            (Self::Number(a), Self::Number(b)) => Self::Number(Digits {
                whole: a.whole.max(b.whole),
                places: a.places.max(b.places),
                are_bigints: a.are_bigints && b.are_bigints,
                are_decimals: a.are_decimals && b.are_decimals,
                are_doubles: a.are_doubles && b.are_doubles,
            }),
            (Self::Date, Self::Timestamp) | (Self::Timestamp, Self::Date) => Self::Timestamp,
            _ if self == other => self,
            _ => Self::Text,
        }
    }

    pub fn ty(self) -> Type {
        match self {
            Self::Boolean => Type::Boolean,
            Self::Number(Digits { are_bigints: true, .. }) => Type::BigInt,
            Self::Number(Digits { whole, places, are_decimals, are_doubles, .. }) => match whole + places {
                _ if are_doubles && (!are_decimals || places > MOST_MONEY_PLACES) => Type::Double,
                digits if are_decimals && digits + SPARE_DIGITS <= 18 => Type::numeric(18, places as u8),
                ..=38 if are_decimals => Type::numeric(38, places as u8),
                _ => Type::Text,
            },
            Self::Date => Type::Date,
            Self::Timestamp => Type::Timestamp,
            Self::TimestampTz => Type::TimestampTz,
            Self::Uuid => Type::Uuid,
            Self::OnlyNulls | Self::Text => Type::Text,
        }
    }
}

/// Has the last word on a value that looks like a time or a uuid, from the code that will read it.
struct Judge {
    times: ColumnBuilder,
    uuids: ColumnBuilder,
}

impl Default for Judge {
    fn default() -> Self {
        let [times, uuids] = [Type::TimestampTz, Type::Uuid].map(|ty| ColumnBuilder::new(ty, TimeZone::default()));
        Self { times, uuids }
    }
}

impl Judge {
    fn guess(&mut self, value: &[u8]) -> Guess {
        if let Some(digits) = digits(value) {
            return Guess::Number(digits);
        }
        match value {
            b"t" | b"f" | b"true" | b"false" | b"True" | b"False" | b"TRUE" | b"FALSE" => Guess::Boolean,
            // Only ISO 8601, since 01/02/2024 is two different days.
            [_, _, _, _, b'-', _, _, b'-', _, _, time @ ..] if self.times.append_text(value).is_ok() => {
                let is_clock = |byte: &&u8| byte.is_ascii_digit() || b":.".contains(byte);
                let clock = time.iter().skip(1).take_while(is_clock).count();
                match time.get(1 + clock..) {
                    None => Guess::Date,
                    Some(_) if !(5..="00:00:00.000000000".len()).contains(&clock) => Guess::Text,
                    Some([]) => Guess::Timestamp,
                    Some([b'Z' | b'+' | b'-', ..] | b" UTC") => Guess::TimestampTz,
                    Some(_) => Guess::Text,
                }
            }
            _ if value.len() == 36 && value[8] == b'-' && self.uuids.append_text(value).is_ok() => Guess::Uuid,
            _ => Guess::Text,
        }
    }
}

/// None unless it is a number that loses nothing by being stored as one, as a postal code or a telephone number would.
fn digits(value: &[u8]) -> Option<Digits> {
    let float = Digits { whole: 0, places: 0, are_bigints: false, are_decimals: false, are_doubles: true };
    let unsigned = value.strip_prefix(b"-").unwrap_or(value);
    if matches!(unsigned, b"NaN" | b"nan" | b"Infinity" | b"inf") {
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
            (is_zero || double().is_some()).then_some(float)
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
            ("01/02/2024", "text"),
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
                ColumnBuilder::new(ty, TimeZone::default()).append_text(value.as_bytes()).unwrap();
            }
        }
    }
}
