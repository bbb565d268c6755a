//! Arithmetic on single decimals. Rounding is half away from zero, and `None` means overflow.

use std::fmt;

use arrow::datatypes::i256;
use model::{Accuracy, Error, Numeric, Result, SqlState, Type};

use crate::{formats::digits::write_padded, typing::numeric::FLOATING_SCALE};

pub const MAX_DIGITS: u8 = 38;

/// Every number of this many digits fits in 64 bits.
pub const NARROW_DIGITS: u8 = 18;

/// A scale of our own choosing must leave a rounded result this many significant digits, as many as a `real` has.
/// PostgreSQL keeps 16 however small the result is. To ask for those would refuse ordinary ratios such as 1 / 3000.
const LEAST_SIGNIFICANT_DIGITS: u8 = 6;

/// Two rounded results that should be equal can each be off by a unit in the last place.
pub const RESIDUE_UNITS: u8 = 2;

const POWERS: [i128; MAX_DIGITS as usize + 1] = {
    let mut powers = [1; MAX_DIGITS as usize + 1];
    let mut at = 1;
    while at < powers.len() {
        powers[at] = powers[at - 1] * 10;
        at += 1;
    }
    powers
};

/// `digits` over ten to the power of `scale`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Decimal {
    pub digits: i128,
    pub scale: u8,
}

#[inline]
pub fn pow10(exponent: u8) -> i128 {
    POWERS[usize::from(exponent)]
}

#[inline]
pub fn fits(digits: i128, precision: u8) -> bool {
    digits.unsigned_abs() < pow10(precision) as u128
}

/// Whether a result with these digits is an error unless it is exact.
#[inline]
pub fn is_faint(digits: i128, of: Numeric) -> bool {
    of.is_floating() && fits(digits, LEAST_SIGNIFICANT_DIGITS - 1)
}

/// Whether the last place of this type can hold the errors of rounded terms that cancelled.
pub fn has_residues(of: Numeric) -> bool {
    of.accuracy == Accuracy::Cancelling && of.scale == FLOATING_SCALE
}

/// Whether a value is within the rounding error of its terms, so that not even its sign is known. It then counts as zero.
pub fn is_residue(digits: i128, of: Numeric) -> bool {
    has_residues(of) && digits.unsigned_abs() <= RESIDUE_UNITS.into()
}

pub fn underflow() -> Error {
    Error::new(SqlState::NUMERIC_OUT_OF_RANGE, "numeric value out of range: underflow")
        .with_detail(format!(
            "The result is so small that fewer than {LEAST_SIGNIFICANT_DIGITS} of its digits would be kept."
        ))
        .with_hint("Round it, or compute in double precision.")
}

/// For a value that would lose places in a type that does not round.
pub fn too_many_places(to: Numeric) -> Error {
    let message = format!("a numeric with no declared scale holds {} digits after the point", to.scale);
    Error::new(SqlState::NUMERIC_OUT_OF_RANGE, message).with_hint("Round the value, or declare numeric(p, s).")
}

pub fn overflow() -> Error {
    Error::new(SqlState::NUMERIC_OUT_OF_RANGE, "numeric field overflow")
        .with_detail("The value has more digits than its type holds. No numeric holds more than 38.")
}

/// The shape of a numeric, or the narrowest that holds every value of an integer type.
pub fn shape(ty: Type) -> Option<Numeric> {
    let precision = match ty {
        Type::Numeric(numeric) => return Some(numeric),
        Type::SmallInt => 5,
        Type::Integer => 10,
        Type::BigInt => 19,
        _ => return None,
    };
    Some(Numeric { precision, scale: 0, accuracy: Accuracy::Declared })
}

/// A checked 128-bit product costs several times as much as a widening one, and most values are small.
#[inline]
pub fn checked_mul(a: i128, b: i128) -> Option<i128> {
    match (i64::try_from(a), i64::try_from(b)) {
        (Ok(a), Ok(b)) => Some(i128::from(a) * i128::from(b)),
        _ => a.checked_mul(b),
    }
}

#[inline]
fn divide_rounding(dividend: i128, divisor: i128) -> i128 {
    let (top, bottom) = (dividend.unsigned_abs(), divisor.unsigned_abs());
    let quotient = ((top + bottom / 2) / bottom) as i128;
    if (dividend < 0) == (divisor < 0) { quotient } else { quotient.wrapping_neg() }
}

fn divide_rounding_wide(dividend: i256, divisor: i256) -> Option<i128> {
    let (top, bottom) = (dividend.checked_abs()?, divisor.checked_abs()?);
    let quotient = top.checked_add(bottom >> 1_u8)?.checked_div(bottom)?.to_i128()?;
    Some(if dividend.is_negative() == divisor.is_negative() { quotient } else { -quotient })
}

fn shifted_wide(digits: i128, places: u8) -> Option<i256> {
    let first = places.min(MAX_DIGITS);
    let product = i256::from_i128(digits).wrapping_mul(i256::from_i128(pow10(first)));
    product.checked_mul(i256::from_i128(pow10(places - first)))
}

impl Decimal {
    #[inline]
    pub fn new(digits: impl Into<i128>, scale: u8) -> Self {
        Self { digits: digits.into(), scale }
    }

    /// The narrowest type that holds it.
    pub fn ty(self) -> Type {
        let digits = self.digits.unsigned_abs().checked_ilog10().unwrap_or(0) as u8 + 1;
        Type::numeric(digits.max(self.scale), self.scale)
    }

    #[inline]
    pub fn at_scale(self, scale: u8) -> Option<i128> {
        match scale.checked_sub(self.scale) {
            Some(0) => Some(self.digits),
            Some(more) => checked_mul(self.digits, pow10(more)),
            None => Some(divide_rounding(self.digits, pow10(self.scale - scale))),
        }
    }

    #[inline]
    pub fn rounded_to(self, to: Numeric) -> Option<i128> {
        self.at_scale(to.scale).filter(|&digits| fits(digits, to.precision))
    }

    pub fn exactly_as(self, to: Numeric) -> Option<i128> {
        self.rounded_to(to).filter(|_| self.digits % pow10(self.scale.saturating_sub(to.scale)) == 0)
    }

    /// A declared scale rounds, as in PostgreSQL. A scale of our own choosing must not.
    #[inline]
    pub fn assigned_to(self, to: Numeric) -> Option<i128> {
        if to.rounds() { self.rounded_to(to) } else { self.exactly_as(to) }
    }

    pub fn trimmed(mut self) -> Self {
        while self.scale > 0 && self.digits % 10 == 0 {
            self = Self::new(self.digits / 10, self.scale - 1);
        }
        self
    }

    /// Rounds or truncates to `places` after the point, which may be negative.
    pub fn cut(self, places: i32, round: bool) -> Option<Self> {
        let dropped = i64::from(self.scale) - i64::from(places);
        if dropped <= 0 {
            return Some(self);
        }
        let Some(&unit) = POWERS.get(dropped as usize) else { return Some(Self::new(0, 0)) };
        let kept = if round { divide_rounding(self.digits, unit) } else { self.digits / unit };
        Some(Self::new(kept.checked_mul(pow10((-places).max(0) as u8))?, places.max(0) as u8))
    }

    /// Each of these gives digits at `scale`.
    #[inline]
    pub fn plus(self, other: Self, scale: u8) -> Option<i128> {
        match (self.at_scale(scale), other.at_scale(scale)) {
            (Some(a), Some(b)) => a.checked_add(b),
            _ => self.wide_at(scale)?.checked_add(other.wide_at(scale)?)?.to_i128(),
        }
    }

    #[inline]
    pub fn times(self, other: Self, scale: u8) -> Option<i128> {
        let dropped = (self.scale + other.scale).checked_sub(scale)?;
        match checked_mul(self.digits, other.digits) {
            product if dropped == 0 => product,
            Some(product) if dropped <= MAX_DIGITS => Some(divide_rounding(product, pow10(dropped))),
            _ => {
                let product = i256::from_i128(self.digits).wrapping_mul(i256::from_i128(other.digits));
                divide_rounding_wide(product, shifted_wide(1, dropped)?)
            }
        }
    }

    /// Whether it is exactly `a` times `b`.
    pub fn is_product_of(self, a: Self, b: Self) -> bool {
        let product = i256::from_i128(a.digits).wrapping_mul(i256::from_i128(b.digits));
        let (scale, own) = (a.scale + b.scale, self.scale);
        let raised = shifted_wide(1, own.saturating_sub(scale)).and_then(|factor| product.checked_mul(factor));
        raised.is_some() && raised == shifted_wide(self.digits, scale.saturating_sub(own))
    }

    /// The divisor is not zero.
    #[inline]
    pub fn over(self, divisor: Self, scale: u8) -> Option<i128> {
        let up = (scale + divisor.scale).saturating_sub(self.scale);
        let down = self.scale.saturating_sub(scale + divisor.scale);
        match POWERS.get(usize::from(up)).and_then(|&power| checked_mul(self.digits, power)) {
            Some(dividend) if down == 0 => Some(divide_rounding(dividend, divisor.digits)),
            _ => divide_rounding_wide(shifted_wide(self.digits, up)?, shifted_wide(divisor.digits, down)?),
        }
    }

    /// The divisor is not zero, and `scale` is the greater of the two.
    #[inline]
    pub fn remainder(self, divisor: Self, scale: u8) -> Option<i128> {
        match (self.at_scale(scale), divisor.at_scale(scale)) {
            (Some(a), Some(b)) => a.checked_rem(b),
            _ => self.wide_at(scale)?.checked_rem(divisor.wide_at(scale)?)?.to_i128(),
        }
    }

    /// The quotient with its fraction dropped.
    pub fn whole_quotient(self, divisor: Self) -> Option<i128> {
        shifted_wide(self.digits, divisor.scale)?.checked_div(shifted_wide(divisor.digits, self.scale)?)?.to_i128()
    }

    fn wide_at(self, scale: u8) -> Option<i256> {
        match scale.checked_sub(self.scale) {
            Some(more) => shifted_wide(self.digits, more),
            None => self.at_scale(scale).map(i256::from_i128),
        }
    }

    /// The nearest double. One division gives it when both of its operands are exact as doubles.
    #[inline]
    pub fn to_float(self) -> f64 {
        if self.digits.unsigned_abs() < 1 << 53 && self.scale <= 22 {
            return self.digits as i64 as f64 / pow10(self.scale) as f64;
        }
        self.to_string().parse().expect("a decimal reads as a float")
    }

    pub fn write(self, out: &mut Vec<u8>) {
        /// As many digits as always fit 64 bits.
        const NARROW_DIGITS: u8 = 19;
        let (magnitude, scale) = (self.digits.unsigned_abs(), usize::from(self.scale));
        if self.digits < 0 {
            out.push(b'-');
        }
        let Some(narrow) = u64::try_from(magnitude).ok().filter(|_| self.scale <= NARROW_DIGITS) else {
            out.extend_from_slice(format!("{magnitude:0width$}", width = scale + 1).as_bytes());
            return if scale > 0 {
                out.insert(out.len() - scale, b'.')
            };
        };
        let one = pow10(self.scale) as u64;
        write_padded(narrow / one, 1, out);
        if scale > 0 {
            out.push(b'.');
            write_padded(narrow % one, scale, out);
        }
    }
}

impl fmt::Display for Decimal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut text = Vec::new();
        self.write(&mut text);
        f.write_str(&String::from_utf8_lossy(&text))
    }
}

/// A float's first `significant` digits, which is all that PostgreSQL trusts, rounded to fit `to`.
pub fn from_float(value: f64, significant: usize, to: Numeric) -> Result<i128> {
    let text = format!("{value:.*e}", significant - 1);
    let written = crate::formats::Written::parse(text.as_bytes())?;
    match written.assigned_to(Numeric { accuracy: Accuracy::Declared, ..to })? {
        digits if is_faint(digits, to) && written.assigned_to(to).is_err() => Err(underflow()),
        _ if to.accuracy == Accuracy::Unrounded => written.assigned_to(to),
        digits => Ok(digits),
    }
}
