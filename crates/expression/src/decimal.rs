//! Arithmetic on single decimals of 128 bits. Rounding is half away from zero, and `None` means overflow.

use std::fmt;

use arrow::datatypes::i256;
use model::{Error, Numeric, SqlState, Type, scaled::POWERS};

use crate::{
    formats::digits::write_padded,
    long::{GROUP_DIGITS, SIGNIFICANT_DIGITS},
};

pub const MAX_DIGITS: u8 = 38;

/// Every number of this many digits fits in 64 bits.
pub const NARROW_DIGITS: u8 = 18;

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

pub fn overflow() -> Error {
    Error::new(SqlState::NUMERIC_OUT_OF_RANGE, "numeric field overflow")
        .with_detail("The value has more digits than its type holds. Declared numerics, their sums and their products hold at most 38.")
        .with_hint("For more digits, cast to numeric with no precision.")
}

/// The shape of a numeric with a fixed scale, or the narrowest that holds every value of an integer type.
pub fn shape(ty: Type) -> Option<Numeric> {
    let precision = match ty {
        Type::Numeric(numeric) => return Some(numeric),
        Type::SmallInt => 5,
        Type::Integer => 10,
        Type::BigInt => 19,
        _ => return None,
    };
    Some(Numeric { precision, scale: 0 })
}

/// A checked 128-bit product costs several times as much as a widening one, and most values are small.
#[inline]
pub fn checked_mul(a: i128, b: i128) -> Option<i128> {
    match (i64::try_from(a), i64::try_from(b)) {
        (Ok(a), Ok(b)) => Some(i128::from(a) * i128::from(b)),
        _ if a.unsigned_abs().leading_zeros() + b.unsigned_abs().leading_zeros() > i128::BITS => {
            Some(a.wrapping_mul(b))
        }
        _ => a.checked_mul(b),
    }
}

#[inline]
fn divide_rounding(dividend: i128, divisor: i128) -> i128 {
    let (top, bottom) = (dividend.unsigned_abs(), divisor.unsigned_abs());
    let quotient = ((top + bottom / 2) / bottom) as i128;
    if (dividend < 0) == (divisor < 0) { quotient } else { quotient.wrapping_neg() }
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

    /// `at_scale` for a scale that is no less than its own. A small value takes no branch on whether the two are equal.
    #[inline(always)]
    pub fn raised_to(self, scale: u8) -> Option<i128> {
        match i64::try_from(self.digits) {
            Ok(_) => checked_mul(self.digits, pow10(scale - self.scale)),
            Err(_) => self.at_scale(scale),
        }
    }

    #[inline]
    pub fn rounded_to(self, to: Numeric) -> Option<i128> {
        self.at_scale(to.scale).filter(|&digits| fits(digits, to.precision))
    }

    pub fn exactly_as(self, to: Numeric) -> Option<i128> {
        self.rounded_to(to).filter(|_| self.digits % pow10(self.scale.saturating_sub(to.scale)) == 0)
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

    /// `scale` is the greater of the two.
    #[inline]
    pub fn plus(self, other: Self, scale: u8) -> Option<i128> {
        match (self.at_scale(scale), other.at_scale(scale)) {
            (Some(a), Some(b)) => a.checked_add(b),
            _ => self.wide_at(scale)?.checked_add(other.wide_at(scale)?)?.to_i128(),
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

    /// As `Long::over`. None if the divisor is zero, or 128 bits are too few.
    #[inline(always)]
    pub fn over(self, divisor: Self) -> Option<Self> {
        let ((weight, first), (its_weight, its_first)) = (self.first_group(), divisor.first_group());
        let exponent = (weight - its_weight - i64::from(first <= its_first)) * GROUP_DIGITS;
        let scale = (SIGNIFICANT_DIGITS - exponent).max(self.scale.max(divisor.scale).into()) as usize;
        let unit = POWERS.get(scale + usize::from(divisor.scale) - usize::from(self.scale))?;
        let dividend = checked_mul(self.digits, *unit).filter(|&it| fits(it, MAX_DIGITS) && divisor.digits != 0)?;
        Some(Self::new(divide_rounding(dividend, divisor.digits), scale as u8))
    }

    /// The power of 10,000 of its first group of digits, and that group.
    #[inline(always)]
    fn first_group(self) -> (i64, u64) {
        let (size, scale) = (self.digits.unsigned_abs(), i64::from(self.scale));
        // With whole groups after the point, the first group is a quotient by a power of 10,000.
        if size < 1 << 53 {
            let padding = -scale & (GROUP_DIGITS - 1);
            let padded = size as u64 * POWERS[padding as usize] as u64;
            let groups = [
                padded,
                padded / 10_u64.pow(4),
                padded / 10_u64.pow(8),
                padded / 10_u64.pow(12),
                padded / 10_u64.pow(16),
            ];
            let first = groups[1..].iter().map(|&group| usize::from(group > 0)).sum::<usize>();
            return (if size == 0 { 0 } else { first as i64 - (scale + padding) / GROUP_DIGITS }, groups[first]);
        }
        let weight = (i64::from(size.ilog10()) - scale).div_euclid(GROUP_DIGITS);
        (weight, (size / POWERS[(scale + weight * GROUP_DIGITS) as usize] as u128) as u64)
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
