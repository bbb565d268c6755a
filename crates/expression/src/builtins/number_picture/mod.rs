//! Templates for numbers, as `to_char` and `to_number` take them.

mod read;
mod write;

use model::{Error, Result, SqlState};
pub use write::{roman, write_exact};

use super::{Builtin, fallible, kinds::*};

#[rustfmt::skip]
pub const ALL: &[Builtin] = &[
    fallible!("to_char", (number: Real, template: Text) -> Text, write::write_float(number.into(), f32::DIGITS, template)?),
    fallible!("to_char", (number: Double, template: Text) -> Text, write::write_float(number, f64::DIGITS, template)?),
    fallible!("to_number", (text: Text, template: Text) -> Numeric, read::read_number(text, template)?),
];

/// Its parts take several times the memory of its text, and no number has more digits.
const MOST_TEMPLATE_BYTES: usize = 1 << 18;

#[derive(Clone, Copy, PartialEq)]
enum Part {
    /// `0` is always shown, and `9` only if it is significant.
    Digit {
        is_forced: bool,
    },
    Point,
    Comma,
    Currency,
    Minus,
    Plus,
    Sign,
    Ordinal {
        is_upper: bool,
    },
    Roman {
        is_upper: bool,
    },
    Literal(char),
    /// It only changes how the others are read.
    Mode,
}

/// Where the sign goes, unless `Part::Minus` or the like say that.
#[derive(Clone, Copy, Default, PartialEq)]
enum Anchor {
    #[default]
    Plain,
    /// `S` that comes before some digit of the whole part.
    Before,
    After,
    /// `PR`.
    Brackets,
}

#[derive(Default)]
struct Template {
    parts: Vec<Part>,
    /// The digits before the point, after it, and after `V`.
    whole: usize,
    places: usize,
    shift: usize,
    /// The first `0` before the point, and how many digits there are up to the last `0` of all.
    first_zero: Option<usize>,
    forced: usize,
    anchor: Anchor,
    /// How many digits come before an `S` that is before the point.
    before_sign: usize,
    has_point: bool,
    has_shift: bool,
    has_minus: bool,
    has_plus: bool,
    is_trimmed: bool,
    is_roman: bool,
    is_scientific: bool,
}

/// A longer one comes before its prefixes. Each is written in capitals or in small letters.
const PATTERNS: &[&str] =
    &["9", "0", ".", ",", "B", "C", "D", "EEEE", "FM", "G", "L", "MI", "PL", "PR", "RN", "SG", "SP", "S", "TH", "V"];

impl Template {
    fn new(text: &str) -> Result<Self> {
        if text.len() > MOST_TEMPLATE_BYTES {
            return Err(Error::unsupported(format!("a template for numbers of more than {MOST_TEMPLATE_BYTES} bytes")));
        }
        memory::check()?;
        let (mut template, mut rest, mut in_quotes) = (Self::default(), text, false);
        while let Some(first) = rest.chars().next() {
            let is_lower = first.is_ascii_lowercase();
            let begins = |name: &&&str| {
                let is_alike =
                    |(own, written): (u8, u8)| written == if is_lower { own.to_ascii_lowercase() } else { own };
                !in_quotes && rest.len() >= name.len() && name.bytes().zip(rest.bytes()).all(is_alike)
            };
            if let Some(name) = PATTERNS.iter().find(begins) {
                let part = template.note(name, !is_lower).map_err(|why| Error::new(SqlState::SYNTAX_ERROR, why))?;
                template.parts.push(part);
                rest = &rest[name.len()..];
                continue;
            }
            rest = &rest[first.len_utf8()..];
            match (first, rest.chars().next()) {
                ('"', _) => in_quotes = !in_quotes,
                ('\\', Some(next)) if in_quotes || next == '"' => {
                    template.parts.push(Part::Literal(next));
                    rest = &rest[next.len_utf8()..];
                }
                _ => template.parts.push(Part::Literal(first)),
            }
        }
        Ok(template)
    }

    fn note(&mut self, name: &str, is_upper: bool) -> Result<Part, String> {
        let has_s = matches!(self.anchor, Anchor::Before | Anchor::After);
        let has_other_sign = self.has_minus || self.has_plus || self.anchor == Anchor::Brackets;
        let clash = |other: &str| Err(format!("cannot use \"{name}\" and {other} together"));
        match name {
            _ if self.is_scientific => return Err("\"EEEE\" must be the last pattern used".into()),
            "9" | "0" if self.anchor == Anchor::Brackets => return Err(format!("\"{name}\" must be ahead of \"PR\"")),
            "9" if self.has_shift => self.shift += 1,
            "9" | "0" => {
                *(if self.has_point { &mut self.places } else { &mut self.whole }) += 1;
                if name == "0" {
                    self.forced = self.whole + self.places;
                    self.first_zero = self.first_zero.or((!self.has_point).then(|| self.whole - 1));
                }
            }
            "." | "D" if self.has_point => return Err("multiple decimal points".into()),
            "." | "D" if self.has_shift => return clash("\"V\""),
            "." | "D" => self.has_point = true,
            "V" if self.has_point => return clash("a decimal point"),
            "V" => self.has_shift = true,
            "S" | "MI" | "PL" | "SG" | "PR" if has_s => return clash("\"S\""),
            "S" if has_other_sign => return clash("another sign"),
            "PR" if self.has_minus || self.has_plus => return clash("another sign"),
            "S" if self.has_point => self.anchor = Anchor::After,
            "S" => (self.anchor, self.before_sign) = (Anchor::Before, self.whole),
            "PR" => self.anchor = Anchor::Brackets,
            "MI" => self.has_minus = true,
            "PL" => self.has_plus = true,
            "SG" => (self.has_minus, self.has_plus) = (true, true),
            "FM" => self.is_trimmed = true,
            "RN" => self.is_roman = true,
            "EEEE" if has_s || has_other_sign || self.is_trimmed || self.is_roman || self.has_shift => {
                return Err("\"EEEE\" is incompatible with other formats".into());
            }
            "EEEE" => self.is_scientific = true,
            _ => {}
        }
        Ok(match name {
            "9" | "0" => Part::Digit { is_forced: name == "0" },
            "." | "D" => Part::Point,
            "," | "G" => Part::Comma,
            "L" => Part::Currency,
            "MI" => Part::Minus,
            "PL" => Part::Plus,
            "SG" => Part::Sign,
            "TH" => Part::Ordinal { is_upper },
            "RN" => Part::Roman { is_upper },
            _ => Part::Mode,
        })
    }
}
