//! `to_char` of a number.

use model::{Error, Result};

use super::{Anchor, Part, Template};
use crate::{Long, builtins::picture::ordinal_suffix, long::power_of_ten};

/// The widest Roman numeral, that of 3888.
const ROMAN_WIDTH: usize = 15;

pub fn write_exact(number: Long, template: &str) -> Result<String> {
    let template = Template::new(template)?;
    if template.is_scientific {
        return Ok(scientific(&number, template.places));
    } else if template.is_roman {
        return template.fill(&roman(number.into_scale(0).to_float()), false);
    }
    let shifted = number.product(&Long::new(power_of_ten(template.shift), 0)).into_scale(template.places);
    template.fill(&shifted.abs().to_string(), shifted.is_negative())
}

/// No more than `digits` are shown, unless they are before the point.
pub fn write_float(number: f64, digits: u32, template: &str) -> Result<String> {
    let mut template = Template::new(template)?;
    if template.is_scientific && !number.is_finite() {
        return Ok(format!(" {}.{}", "#".repeat(template.whole), "#".repeat(template.places + 4)));
    } else if template.is_scientific {
        let written = format!("{:.*e}", template.places.min(u16::MAX as usize - 1), number.abs());
        let (mantissa, exponent) = written.split_once('e').unwrap_or_default();
        return Ok(with_exponent(number.is_sign_negative(), mantissa, exponent.parse().unwrap_or(0)));
    } else if template.is_roman {
        return template.fill(&roman(number.round_ties_even()), false);
    }
    let shifted = number * 10_f64.powi(template.shift as i32);
    let shifted = if digits == f32::DIGITS { f64::from(shifted as f32) } else { shifted };
    let written = |places: usize| match shifted.is_infinite() {
        true => "Infinity".into(),
        false => format!("{:.places$}", shifted.abs()),
    };
    template.places = template.places.min((digits as usize).saturating_sub(written(0).len()));
    template.fill(&written(template.places), shifted.is_sign_negative() && !shifted.is_nan())
}

fn scientific(number: &Long, places: usize) -> String {
    let exponent =
        if number.is_zero() { 0 } else { number.abs().digits.to_string().len() as i64 - 1 - number.scale as i64 };
    let mantissa = Long::new(number.abs().digits, (number.scale as i64 + exponent) as usize);
    let mantissa = if number.is_zero() { Long::new(0, 0) } else { mantissa };
    with_exponent(number.is_negative(), &mantissa.into_scale(places).to_string(), exponent)
}

fn with_exponent(is_negative: bool, mantissa: &str, exponent: i64) -> String {
    format!("{}{mantissa}e{exponent:+03}", if is_negative { '-' } else { ' ' })
}

pub fn roman(number: f64) -> String {
    if !(1.0..4000.0).contains(&number) {
        return "#".repeat(ROMAN_WIDTH);
    }
    let (mut rest, mut out) = (number as usize, String::new());
    let values = [1000, 900, 500, 400, 100, 90, 50, 40, 10, 9, 5, 4, 1];
    for (value, letters) in values.into_iter().zip("M CM D CD C XC L XL X IX V IV I".split(' ')) {
        out += &letters.repeat(rest / value);
        rest %= value;
    }
    out
}

impl Template {
    /// `number` has no sign, and as many places as the template.
    fn fill(&self, number: &str, is_negative: bool) -> Result<String> {
        let (whole, own_whole) = (self.whole + self.shift, number.find('.').unwrap_or(number.len()));
        let overflow =
            (own_whole > whole && !self.is_roman).then(|| "#".repeat(whole) + "." + &"#".repeat(self.places));
        let number = overflow.as_deref().unwrap_or(number);
        let mut digits = Digits::new(self, number.as_bytes(), whole.saturating_sub(own_whole), is_negative);
        let (mut out, blank) = (String::new(), if self.is_trimmed { "" } else { " " });
        for &part in &self.parts {
            match part {
                Part::Digit { .. } | Part::Point if self.is_roman => {}
                Part::Digit { .. } | Part::Point => {
                    if !digits.write(part == Part::Digit { is_forced: true }, &mut out) {
                        break;
                    }
                }
                Part::Comma => out += if digits.has_shown { "," } else { blank },
                Part::Currency => out.push(' '),
                Part::Minus => out += if is_negative { "-" } else { blank },
                Part::Sign if self.is_roman => return Err(Error::unsupported("\"SG\" together with \"RN\"")),
                Part::Plus if self.is_roman => out += blank,
                Part::Plus => out += if is_negative { blank } else { "+" },
                Part::Sign => out += digits.sign(),
                Part::Ordinal { .. } if self.is_roman || self.has_point || is_negative || number.starts_with('#') => {}
                Part::Ordinal { is_upper } => out += &ordinal_suffix(number, is_upper)?,
                Part::Roman { is_upper } => {
                    let letters = if is_upper { number.into() } else { number.to_ascii_lowercase() };
                    out += &format!("{letters:>0$}", if self.is_trimmed { 0 } else { ROMAN_WIDTH });
                }
                Part::Literal(c) => out.push(c),
                Part::Mode => {}
            }
        }
        Ok(out)
    }
}

/// Hands a number's characters to the digits and the point of a template, with the sign that clings to them.
struct Digits<'a> {
    template: &'a Template,
    number: &'a [u8],
    is_negative: bool,
    anchor: Anchor,
    /// How many of the template's digits the number leaves empty on the left.
    padding: usize,
    /// With `FM`: the position in `number` of the last character that is shown.
    last_shown: Option<usize>,
    slot: usize,
    /// The sign that follows the number comes after this many slots.
    slots: usize,
    owes_sign: bool,
    /// Whether the last slot has a digit, so that a separator may follow.
    has_shown: bool,
}

impl<'a> Digits<'a> {
    fn new(template: &'a Template, number: &'a [u8], padding: usize, is_negative: bool) -> Self {
        let Template { is_trimmed, has_minus, has_plus, .. } = *template;
        let (whole, has_own_sign) = (template.whole + template.shift, has_minus || has_plus);
        let anchor = match template.anchor {
            Anchor::Before if template.before_sign == whole => Anchor::After,
            Anchor::Brackets if is_trimmed && !is_negative && !has_own_sign => Anchor::Plain,
            anchor => anchor,
        };
        let owes_sign = if has_own_sign { !has_minus } else { is_negative || !is_trimmed || anchor != Anchor::Plain };
        let point = number.iter().position(|&c| c == b'.').filter(|_| is_trimmed && template.has_point);
        let last_shown = point.and(number.iter().rposition(|&c| c != b'0'));
        let last_forced = template.forced.saturating_sub(padding).min(number.len() - 1);
        let slots = whole + template.places + usize::from(template.has_point) + usize::from(owes_sign || padding > 0);
        let (last_shown, slots) = (last_shown.map(|last| last.max(last_forced)), slots.saturating_sub(1));
        Self { template, number, is_negative, anchor, padding, last_shown, slot: 0, slots, owes_sign, has_shown: false }
    }

    fn sign(&self) -> &'static str {
        if self.is_negative { "-" } else { "+" }
    }

    /// False if the number has run out, which ends the text.
    fn write(&mut self, is_forced: bool, out: &mut String) -> bool {
        let (template, at) = (self.template, self.slot.checked_sub(self.padding));
        let blank = if template.is_trimmed { "" } else { " " };
        let ends_at_point = self.last_shown.is_some_and(|last| self.number[last] == b'.');
        // The zero before the point is left out, unless nothing else would be shown.
        let is_lone_zero =
            template.first_zero.is_none() && at.unwrap_or(0) == 0 && self.number[0] == b'0' && template.places > 0;
        let has_begun = at.is_some() || template.first_zero.is_some_and(|first| first <= self.slot);
        if self.owes_sign && has_begun && (!is_lone_zero || ends_at_point) && self.anchor != Anchor::After {
            self.owes_sign = false;
            *out += match (self.anchor, self.is_negative) {
                (Anchor::Brackets, true) => "<",
                (Anchor::Brackets, false) => " ",
                (Anchor::Plain, false) => blank,
                _ => self.sign(),
            };
        }
        self.has_shown = false;
        match at.map(|at| (at, self.number.get(at))) {
            None if has_begun => self.show(b'0', out),
            None => *out += blank,
            Some((_, Some(b'.'))) => out.push('.'),
            Some((at, _)) if self.last_shown.is_some_and(|last| at > last) && !is_forced => {}
            Some((_, None)) => return false,
            Some(_) if is_lone_zero => *out += if ends_at_point { "0" } else { blank },
            Some((_, Some(&digit))) => self.show(digit, out),
        }
        self.slot += 1;
        if self.slot == self.slots && self.last_shown != Some(self.slot.saturating_sub(self.padding)) {
            *out += match self.anchor {
                Anchor::Brackets if !self.owes_sign && self.is_negative => ">",
                Anchor::Brackets if !self.owes_sign => " ",
                Anchor::After => self.sign(),
                _ => "",
            };
        }
        true
    }

    fn show(&mut self, digit: u8, out: &mut String) {
        out.push(digit.into());
        self.has_shown = true;
    }
}
