//! `to_number`. As in PostgreSQL, each part of the template takes about one character, whatever that is.

use model::{Error, Result, SqlState, Type};

use super::{Anchor, Part, Template};
use crate::{Long, decimal, long::power_of_ten};

/// PostgreSQL divides by a power of ten that has this many places.
const SHIFT_PLACES: usize = 16;

pub fn read_number(text: &str, template: &str) -> Result<Option<Long>> {
    if template.is_empty() {
        return Ok(None);
    }
    let template = Template::new(template)?;
    if template.is_roman || template.is_scientific {
        return Err(Error::unsupported(format!("\"{}\" in to_number", if template.is_roman { "RN" } else { "EEEE" })));
    } else if template.shift > SHIFT_PLACES {
        return Err(Error::unsupported(format!("more than {SHIFT_PLACES} digits after \"V\" in to_number")));
    }
    let mut reader =
        Reader { template: &template, rest: text.as_bytes(), sign: None, digits: Vec::new(), places: None };
    template.parts.iter().for_each(|&part| reader.read(part));
    let Some(digits) = num_bigint::BigInt::parse_bytes(&reader.digits, 10) else {
        let message = format!(
            "invalid input syntax for type {}: \"{}\"",
            Type::LongNumeric,
            char::from(reader.sign.unwrap_or(b' '))
        );
        return Err(Error::new(SqlState::INVALID_TEXT, message));
    };
    let places = reader.places.unwrap_or(0);
    if digits >= power_of_ten(template.whole + template.shift + places) {
        return Err(decimal::overflow());
    }
    let number = Long::new(if reader.sign == Some(b'-') { -digits } else { digits }, places + template.shift);
    Ok(Some(if template.has_shift { number.into_scale(SHIFT_PLACES) } else { number }))
}

struct Reader<'a> {
    template: &'a Template,
    rest: &'a [u8],
    sign: Option<u8>,
    digits: Vec<u8>,
    /// None before the point.
    places: Option<usize>,
}

impl Reader<'_> {
    fn read(&mut self, part: Part) {
        match (part, self.rest.first()) {
            (_, None) | (Part::Mode | Part::Roman { .. }, _) => {}
            (Part::Digit { .. } | Part::Point, _) => self.read_digit(part),
            (Part::Comma, _) => _ = !self.template.is_trimmed && self.take(b",").is_some(),
            (Part::Minus | Part::Sign, Some(b'-')) | (Part::Plus | Part::Sign, Some(b'+')) => {
                self.sign = self.take(b"+-")
            }
            (Part::Minus | Part::Plus | Part::Sign | Part::Currency, _) => self.skip_words(1),
            (Part::Ordinal { .. }, _) => self.skip_words(if self.template.has_point { 0 } else { 2 }),
            (Part::Literal(_), _) => self.skip_character(),
        }
    }

    fn read_digit(&mut self, part: Part) {
        let Template { anchor, has_point, has_minus, has_plus, places: most_places, .. } = *self.template;
        self.take(b" ");
        if self.sign.is_none() && self.digits.is_empty() && part != Part::Point {
            let signs: &[u8] = if anchor == Anchor::Brackets { b"+-<" } else { b"+-" };
            self.sign = self.take(signs).map(|sign| if sign == b'<' { b'-' } else { sign });
        }
        let Some(&next) = self.rest.split_off_first() else { return };
        let is_read = match next {
            b'0'..=b'9' if self.places == Some(most_places) => return,
            b'0'..=b'9' => {
                self.digits.push(next);
                self.places = self.places.map(|places| places + 1);
                true
            }
            b'.' if has_point && self.places.is_none() => self.places.replace(0).is_none(),
            _ => false,
        };
        if self.sign.is_none() && !self.digits.is_empty() {
            self.sign = match anchor {
                Anchor::Before | Anchor::After if is_read => self.take(b"+-"),
                _ => Some(next).filter(|next| (has_minus || has_plus) && b"+-".contains(next)),
            };
        }
    }

    fn take(&mut self, wanted: &[u8]) -> Option<u8> {
        self.rest.first().filter(|next| wanted.contains(next))?;
        self.rest.split_off_first().copied()
    }

    /// Passes over at most so many characters, none of which may belong to a number.
    fn skip_words(&mut self, characters: usize) {
        for _ in 0..characters {
            if self.rest.first().is_some_and(|next| !b"0123456789.,+-".contains(next)) {
                self.skip_character();
            }
        }
    }

    /// A digit takes one byte, so this may begin within a character.
    fn skip_character(&mut self) {
        let bytes = self.rest.first().map_or(0, |first| first.leading_ones().max(1) as usize);
        self.rest = self.rest.get(bytes..).unwrap_or_default();
    }
}
