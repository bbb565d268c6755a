//! Booleans, integers, floats and numerics.

use std::{fmt, str::FromStr};

use model::{
    Error, Numeric, Result, SqlState, Type,
    long_numeric::{self, Parts},
};

use super::{invalid, invalid_binary, put};
use crate::{
    decimal::{self, MAX_DIGITS, NARROW_DIGITS},
    long::{MAX_SCALE, MAX_WHOLE_DIGITS, too_long},
};

/// The binary format's signs. Any other stands for NaN or an infinity.
const POSITIVE: u16 = 0;
const NEGATIVE: u16 = 0x4000;

pub fn read_boolean(field: &[u8]) -> Result<bool> {
    let text = field.trim_ascii();
    let begins = |word: &str, least: usize| {
        text.len() >= least && word.as_bytes().get(..text.len()).is_some_and(|start| start.eq_ignore_ascii_case(text))
    };
    if begins("true", 1) || begins("yes", 1) || begins("on", 2) || text == b"1" {
        Ok(true)
    } else if begins("false", 1) || begins("no", 1) || begins("off", 2) || text == b"0" {
        Ok(false)
    } else {
        Err(invalid(field, Type::Boolean))
    }
}

#[inline]
fn split_sign(text: &[u8]) -> (bool, &[u8]) {
    match text {
        [b'-', rest @ ..] => (true, rest),
        [b'+', rest @ ..] => (false, rest),
        _ => (false, text),
    }
}

#[inline]
pub fn read_integer<T: TryFrom<i128>>(field: &[u8], ty: Type) -> Result<T> {
    let (negative, digits) = split_sign(field.trim_ascii());
    if digits.is_empty() || !digits.iter().all(u8::is_ascii_digit) {
        return Err(invalid(field, ty));
    }
    let size = digits.iter().try_fold(0_u64, |size, digit| size.checked_mul(10)?.checked_add((digit - b'0').into()));
    let value = size.map(i128::from).and_then(|size| T::try_from(if negative { -size } else { size }).ok());
    value.ok_or_else(|| out_of_range(field, ty))
}

pub fn read_float<T: FromStr + Into<f64> + Copy>(field: &[u8], ty: Type) -> Result<T> {
    let text = field.trim_ascii();
    if let [b'0', b'x' | b'X', digit, ..] | [b'+' | b'-', b'0', b'x' | b'X', digit, ..] = text
        && digit.is_ascii_hexdigit()
    {
        return Err(Error::unsupported("a float in hexadecimal"));
    }
    let value: T = str::from_utf8(text).ok().and_then(|text| text.parse().ok()).ok_or_else(|| invalid(field, ty))?;
    let has_size =
        || text.iter().take_while(|byte| !matches!(byte, b'e' | b'E')).any(|byte| matches!(byte, b'1'..=b'9'));
    let wide: f64 = value.into();
    if (wide.is_infinite() || wide == 0.0) && has_size() { Err(out_of_range(field, ty)) } else { Ok(value) }
}

fn out_of_range(field: &[u8], ty: Type) -> Error {
    let message = format!("value \"{}\" is out of range for type {ty}", String::from_utf8_lossy(field));
    Error::new(SqlState::NUMERIC_OUT_OF_RANGE, message)
}

/// The fewest digits that read back as the same value, with an exponent from `plain_below` up.
pub fn write_float<T>(value: T, plain_below: T, out: &mut Vec<u8>)
where
    T: fmt::Display + fmt::LowerExp + std::str::FromStr + Into<f64> + Copy,
{
    let wide: f64 = value.into();
    if wide.is_nan() {
        return out.extend_from_slice(b"NaN");
    } else if wide.is_infinite() {
        return put!(out, "{}Infinity", if wide < 0.0 { "-" } else { "" });
    } else if wide == 0.0 || (1e-4..plain_below.into()).contains(&wide.abs()) {
        let start = out.len();
        put!(out, "{value}");
        let places = out[start..].iter().rev().position(|&byte| byte == b'.').unwrap_or(0);
        if let Some(even) = even_neighbour(value, places as i32, || format!("{value:.places$}")) {
            out.truncate(start);
            out.extend_from_slice(even.as_bytes());
        }
        return;
    }
    let mut text = format!("{value:e}");
    if let Ok(Written { fraction, exponent, .. }) = Written::parse(text.as_bytes()) {
        let (digits, places) = (fraction.len(), (fraction.len() as i64 - exponent) as i32);
        text = even_neighbour(value, places, || format!("{value:.digits$e}")).unwrap_or(text);
    }
    let significand_bits = if size_of::<T>() == size_of::<f32>() { f32::MANTISSA_DIGITS } else { f64::MANTISSA_DIGITS };
    // A number halfway to the next float reads back only by the rule for ties. PostgreSQL prints more digits instead.
    for places in text.bytes().take_while(|&byte| byte != b'e').filter(u8::is_ascii_digit).count()..17 {
        if !is_halfway(&text, significand_bits) {
            break;
        }
        text = format!("{value:.places$e}");
    }
    let (digits, exponent) = text.split_once('e').expect("it was printed with an exponent");
    match exponent.parse::<i32>().expect("an exponent is an integer") {
        // The real nearest to 0.0001 lies just below it.
        -4 => put!(out, "{value}"),
        exponent => put!(out, "{digits}e{exponent:+03}"),
    }
}

/// Of two shortest forms that are equally near, Rust takes the larger, and PostgreSQL the even one, as `rounded` does.
fn even_neighbour<T>(value: T, places: i32, rounded: impl FnOnce() -> String) -> Option<String>
where
    T: std::str::FromStr + Into<f64> + Copy,
{
    let is_tie = places > 0 && (value.into() * 2_f64.powi(places)).fract().abs() == 0.5;
    is_tie.then(rounded).filter(|text| text.parse::<T>().is_ok_and(|read| read.into() == value.into()))
}

/// Whether a number such as `3e10` is whole, and has just one significant bit more than a float holds.
fn is_halfway(text: &str, significand_bits: u32) -> bool {
    let Ok(Written { whole, fraction, exponent, .. }) = Written::parse(text.as_bytes()) else { return false };
    let digits = whole.iter().chain(fraction).fold(0, |number, digit| number * 10 + u64::from(digit - b'0'));
    let fives = u32::try_from(exponent - fraction.len() as i64).ok().and_then(|tens| 5_u64.checked_pow(tens));
    let odd = fives.and_then(|fives| fives.checked_mul(digits >> digits.trailing_zeros()));
    odd.is_some_and(|odd| odd.ilog2() == significand_bits)
}

/// A decimal as it was written, of any length.
pub struct Written<'a> {
    negative: bool,
    whole: &'a [u8],
    fraction: &'a [u8],
    exponent: i64,
}

impl<'a> Written<'a> {
    #[inline]
    pub fn parse(field: &'a [u8]) -> Result<Self> {
        let digits = |text: &'a [u8]| text.split_at(text.iter().take_while(|byte| byte.is_ascii_digit()).count());
        let (negative, unsigned) = split_sign(field.trim_ascii());
        let (whole, rest) = digits(unsigned);
        let (fraction, rest) = rest.strip_prefix(b".").map_or((&[][..], rest), digits);
        let exponent = match rest {
            _ if whole.is_empty() && fraction.is_empty() => None,
            [] => Some(0),
            [b'e' | b'E', exponent @ ..] => read_integer::<i32>(exponent, Type::Integer).ok(),
            _ => None,
        };
        match exponent {
            Some(exponent) => Ok(Self { negative, whole, fraction, exponent: exponent.into() }),
            None if ["nan", "inf", "infinity"].iter().any(|word| unsigned.eq_ignore_ascii_case(word.as_bytes())) => {
                Err(not_finite())
            }
            None => Err(invalid(field, Type::LongNumeric)),
        }
    }

    /// Appends it as a `Type::LongNumeric`, with the scale that it was written with.
    pub fn write_long(&self, out: &mut Vec<u8>) -> Result<()> {
        let decimals = self.whole.iter().chain(self.fraction).map(|digit| digit - b'0').skip_while(|&digit| digit == 0);
        let (count, places) = (decimals.clone().count(), self.fraction.len() as i64 - self.exponent);
        let whole_digits = if count == 0 { 0 } else { count as i64 - places };
        if whole_digits > MAX_WHOLE_DIGITS as i64 || places > MAX_SCALE as i64 {
            return Err(too_long());
        }
        // An exponent makes a long value of a short text.
        memory::check()?;
        let scale = places.max(0) as usize;
        let zeros = if count == 0 { 0 } else { (-places).max(0) as usize + scale % 2 };
        let mut digits = vec![0; (count + zeros).div_ceil(2)];
        for (at, decimal) in ((count + zeros) % 2..).zip(decimals) {
            digits[at / 2] += if at % 2 == 0 { 10 * decimal } else { decimal };
        }
        long_numeric::write(self.negative, &digits, scale, out);
        Ok(())
    }

    #[inline]
    pub fn rounded_to(&self, to: Numeric) -> Result<i128> {
        let written = self.whole.len() + self.fraction.len();
        let wanted = self.whole.len() as i64 + self.exponent + i64::from(to.scale);
        let kept = wanted.clamp(0, written as i64) as usize;
        let mut digits = self.whole.iter().chain(self.fraction).map(|digit| digit - b'0');
        let mut size = if kept <= NARROW_DIGITS.into() {
            i128::from(digits.by_ref().take(kept).fold(0, |size, digit| size * 10 + u64::from(digit)))
        } else {
            let push = |size: i128, digit| size.checked_mul(10)?.checked_add(i128::from(digit));
            digits.by_ref().take(kept).try_fold(0, push).ok_or_else(decimal::overflow)?
        };
        if wanted >= 0 && digits.next().is_some_and(|digit| digit >= 5) {
            size = size.saturating_add(1);
        }
        if wanted > written as i64 {
            let zeros = (wanted - written as i64).min(MAX_DIGITS.into()) as u8;
            size = decimal::checked_mul(size, decimal::pow10(zeros)).ok_or_else(decimal::overflow)?;
        }
        if decimal::fits(size, to.precision) {
            Ok(if self.negative { -size } else { size })
        } else {
            Err(decimal::overflow())
        }
    }
}

/// The bytes that its exponent adds to a text, should that be read as a numeric of no declared scale.
pub fn exponent_bytes(text: &str) -> usize {
    let exponent = text.trim_ascii_end().rsplit_once(['e', 'E']).and_then(|(_, exponent)| exponent.parse::<i32>().ok());
    let digits = exponent.map_or(0, |exponent| exponent.unsigned_abs() as usize);
    let is_long = (usize::from(MAX_DIGITS)..=MAX_SCALE + text.len()).contains(&digits);
    if is_long && Written::parse(text.as_bytes()).is_ok() { digits / 2 } else { 0 }
}

fn not_finite() -> Error {
    Error::unsupported("a numeric that is NaN or infinite")
}

/// The binary format is a count, a weight, a sign and a scale, then digits in base 10,000.
pub fn numeric_binary_to_text(field: &[u8]) -> Result<Vec<u8>> {
    let (words, []) = field.as_chunks::<2>() else { return Err(invalid_binary()) };
    let words: Vec<_> = words.iter().copied().map(u16::from_be_bytes).collect();
    let [count, weight, sign, scale, ref groups @ ..] = words[..] else { return Err(invalid_binary()) };
    if groups.len() != usize::from(count) || groups.iter().any(|&group| group > 9999) {
        return Err(invalid_binary());
    }
    let mut text = match sign {
        POSITIVE => b"+0".to_vec(),
        NEGATIVE => b"-0".to_vec(),
        _ => return Err(not_finite()),
    };
    // A weight or a scale makes a long text of a few bytes.
    memory::check()?;
    groups.iter().for_each(|group| put!(&mut text, "{group:04}"));
    // Pads or cuts the digits so that exactly `scale` of them stand after the point.
    let length = 2 + 4 * (i64::from(weight as i16) + 1) + i64::from(scale);
    text.resize(length.max(2) as usize, b'0');
    put!(&mut text, "e-{scale}");
    Ok(text)
}

pub fn write_numeric_binary(value: Parts, out: &mut Vec<u8>) {
    // Two of our digits make a group, counted from the point.
    let mut digits = std::iter::repeat_n(0, value.whole % 2).chain(value.digits()).map(u16::from);
    let groups: Vec<_> = std::iter::from_fn(|| Some(digits.next()? * 100 + digits.next().unwrap_or(0))).collect();
    let first = groups.iter().take_while(|&&group| group == 0).count();
    let groups = &groups[first..groups.iter().rposition(|&group| group != 0).map_or(first, |last| last + 1)];
    let weight = if groups.is_empty() { 0 } else { value.whole.div_ceil(2) as i16 - 1 - first as i16 };
    let sign = if value.is_negative() { NEGATIVE } else { POSITIVE };
    let head = [groups.len() as u16, weight as u16, sign, value.scale() as u16];
    out.extend(head.iter().chain(groups).flat_map(|word| word.to_be_bytes()));
}
