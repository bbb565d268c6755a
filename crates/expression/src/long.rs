//! Arithmetic on numerics that carry their own scales. Each result has the scale that PostgreSQL gives it, and rounding
//! is half away from zero.

use std::{borrow::Cow, cmp::Ordering, fmt, sync::OnceLock};

use model::{
    Error, Result, SqlState, Type, Value,
    long_numeric::{self, Parts},
};
use num_bigint::{BigInt, BigUint, Sign};

use crate::{
    decimal::{self, Decimal, MAX_DIGITS},
    run::Fault,
};

/// Before the point. One step of arithmetic cannot be interrupted, and with these limits it takes a few milliseconds at most.
pub const MAX_WHOLE_DIGITS: usize = 4096;

/// As in PostgreSQL, where a product is rounded to this. So a column can be multiplied by a quotient any number of times.
pub const MAX_SCALE: usize = 16_383;

/// A result that has to be rounded keeps about this many significant digits.
pub const SIGNIFICANT_DIGITS: i64 = 16;

/// But it has no more places than this.
pub const MAX_ROUNDED_SCALE: i64 = 1000;

/// PostgreSQL counts in groups of this many digits, which shows in the scales of its results.
pub const GROUP_DIGITS: i64 = 4;

/// `digits` over ten to the power of `scale`. Its size is checked when it is written.
#[derive(Clone, Debug, Default)]
pub struct Long {
    pub(crate) digits: BigInt,
    pub(crate) scale: usize,
}

impl From<Decimal> for Long {
    fn from(value: Decimal) -> Self {
        Self::new(value.digits, value.scale.into())
    }
}

impl fmt::Display for Long {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (mut bytes, mut text) = (Vec::new(), Vec::new());
        self.write_unchecked(&mut bytes);
        Parts::of(&bytes).write_text(&mut text);
        f.write_str(&String::from_utf8_lossy(&text))
    }
}

pub fn too_long() -> Error {
    Error::new(SqlState::NUMERIC_OUT_OF_RANGE, "value overflows numeric format")
        .with_detail(format!("A numeric holds {MAX_WHOLE_DIGITS} digits before the point, and {MAX_SCALE} after it."))
}

pub fn power_of_ten(exponent: usize) -> BigInt {
    // Once a sum has a term of many places, it needs such a power for each of its other terms. All of these take 1 MB.
    const STEP: usize = 256;
    static LARGE: [OnceLock<BigInt>; 2 * MAX_SCALE / STEP + 1] = [const { OnceLock::new() }; _];
    let compute = |exponent: usize| BigInt::from(10).pow(exponent as u32);
    match (u8::try_from(exponent), LARGE.get(exponent / STEP)) {
        (Ok(small @ ..=MAX_DIGITS), _) => decimal::pow10(small).into(),
        (_, Some(large)) => large.get_or_init(|| compute(exponent - exponent % STEP)) * compute(exponent % STEP),
        _ => compute(exponent),
    }
}

/// The divisor is not zero.
pub fn divide_rounding(dividend: &BigInt, divisor: &BigInt) -> BigInt {
    let size = (dividend.magnitude() + (divisor.magnitude() >> 1_u8)) / divisor.magnitude();
    BigInt::from_biguint(dividend.sign() * divisor.sign(), size)
}

/// The scale of a rounded result whose first digit stands about `exponent` places before the point.
pub fn rounded_scale(exponent: i64, operands: &[&Long]) -> usize {
    let least = operands.iter().map(|operand| operand.scale as i64).fold(0, i64::max);
    (SIGNIFICANT_DIGITS - exponent).max(least).min(MAX_ROUNDED_SCALE) as usize
}

impl Long {
    pub fn new(digits: impl Into<BigInt>, scale: usize) -> Self {
        Self { digits: digits.into(), scale }
    }

    pub fn read(bytes: &[u8]) -> Self {
        let parts = Parts::of(bytes);
        let (digits, places) = match parts.unscaled() {
            Some(digits) => (digits.into(), parts.places()),
            None => {
                let size = BigUint::from_radix_be(&parts.digits().collect::<Vec<_>>(), 100).unwrap_or_default();
                let sign = if parts.is_negative() { Sign::Minus } else { Sign::Plus };
                (BigInt::from_biguint(sign, size), parts.stored_places())
            }
        };
        Self { digits, scale: places }.into_scale(parts.scale())
    }

    pub fn write(&self, out: &mut Vec<u8>) -> Result<()> {
        // No digit takes four bits, so most values need not have theirs counted.
        let may_be_long = self.digits.bits() > 3 * MAX_WHOLE_DIGITS as u64;
        if self.scale > MAX_SCALE || may_be_long && self.exponent() >= MAX_WHOLE_DIGITS as i64 {
            return Err(too_long());
        }
        self.write_unchecked(out);
        Ok(())
    }

    /// For the steps of a computation, which may be a few times as long as a value.
    pub(crate) fn write_unchecked(&self, out: &mut Vec<u8>) {
        match i128::try_from(&self.digits) {
            Ok(digits) => long_numeric::write_fixed(digits, self.scale, out),
            Err(_) => {
                let size = self.digits.magnitude() * if self.scale % 2 == 1 { 10_u8 } else { 1 };
                long_numeric::write(self.is_negative(), &size.to_radix_be(100), self.scale, out);
            }
        }
    }

    pub fn to_value(&self) -> Result<Value> {
        let mut bytes = Vec::new();
        self.write(&mut bytes).map(|()| Value::LongNumeric(bytes))
    }

    /// With the same scale, if it has at most 38 digits.
    pub fn to_decimal(&self) -> Option<Decimal> {
        let digits = i128::try_from(&self.digits).ok().filter(|&digits| decimal::fits(digits, MAX_DIGITS))?;
        (self.scale <= MAX_DIGITS.into()).then(|| Decimal::new(digits, self.scale as u8))
    }

    /// The nearest double, which may be infinite.
    pub fn to_float(&self) -> f64 {
        let parsed = || format!("{}e-{}", self.digits, self.scale).parse().expect("a decimal reads as a float");
        self.to_decimal().map_or_else(parsed, Decimal::to_float)
    }

    /// Every place counts. The leading zeros of `1e-16000` take no room here, but they do once it is written, or 1 is added to it.
    pub fn heap_bytes(&self) -> usize {
        const PLACES_PER_WORD: usize = 19;
        let words = (self.digits.bits().div_ceil(64) as usize).max(self.scale / PLACES_PER_WORD);
        // A growing vector may have twice the room that it needs.
        2 * words * size_of::<u64>()
    }

    pub fn is_zero(&self) -> bool {
        self.digits.sign() == Sign::NoSign
    }

    pub fn is_negative(&self) -> bool {
        self.digits.sign() == Sign::Minus
    }

    pub fn abs(&self) -> Self {
        Self::new(self.digits.magnitude().clone(), self.scale)
    }

    pub fn negated(self) -> Self {
        Self::new(-self.digits, self.scale)
    }

    pub fn signum(&self) -> i32 {
        i32::from(!self.is_zero()) - 2 * i32::from(self.is_negative())
    }

    /// The power of ten of its first digit, or zero if it has none.
    pub fn exponent(&self) -> i64 {
        let size = self.digits.magnitude();
        let last = match u128::try_from(size) {
            Ok(0) => return 0,
            Ok(small) => small.ilog10() as usize,
            Err(_) => {
                // Its bits leave two possibilities.
                let most = (size.bits() as f64 * std::f64::consts::LOG10_2) as usize;
                most - usize::from(size < power_of_ten(most).magnitude())
            }
        };
        last as i64 - self.scale as i64
    }

    /// The power of 10,000 of its first group of digits.
    pub fn weight(&self) -> i64 {
        self.exponent().div_euclid(GROUP_DIGITS)
    }

    /// Its groups of digits down to that of this weight, as one number without a sign. They must be few.
    pub fn groups_to(&self, weight: i64) -> u64 {
        let dropped = self.scale as i64 + weight * GROUP_DIGITS;
        let (size, unit) = (self.digits.magnitude(), power_of_ten(dropped.unsigned_abs() as usize));
        let groups = if dropped < 0 { size * unit.magnitude() } else { size / unit.magnitude() };
        groups.try_into().unwrap_or(u64::MAX)
    }

    /// `scale` is no less than its own.
    fn digits_at(&self, scale: usize) -> Cow<'_, BigInt> {
        match scale - self.scale {
            0 => Cow::Borrowed(&self.digits),
            _ if self.is_zero() => Cow::Borrowed(&self.digits),
            more => Cow::Owned(&self.digits * power_of_ten(more)),
        }
    }

    /// Rounds it, or adds zeros.
    pub fn into_scale(self, scale: usize) -> Self {
        match scale.cmp(&self.scale) {
            Ordering::Equal => self,
            Ordering::Greater => Self::new(self.digits_at(scale).into_owned(), scale),
            Ordering::Less => Self::new(divide_rounding(&self.digits, &power_of_ten(self.scale - scale)), scale),
        }
    }

    /// Rounds or truncates to `places` after the point, which may be negative.
    pub fn cut(self, places: i32, round: bool) -> Self {
        let places = i64::from(places).clamp(-(MAX_WHOLE_DIGITS as i64) - 1, MAX_SCALE as i64);
        let Ok(dropped @ 1..) = usize::try_from(self.scale as i64 - places) else {
            return self.into_scale(places as usize);
        };
        let unit = power_of_ten(dropped);
        let kept = if round { divide_rounding(&self.digits, &unit) } else { self.digits / unit };
        match usize::try_from(places) {
            Ok(scale) => Self::new(kept, scale),
            Err(_) => Self::new(kept * power_of_ten(places.unsigned_abs() as usize), 0),
        }
    }

    pub fn floor(&self) -> Self {
        let unit = power_of_ten(self.scale);
        let lowered = if self.is_negative() { &self.digits - &unit + 1 } else { self.digits.clone() };
        Self::new(lowered / unit, 0)
    }

    /// None if it has a fraction.
    pub fn to_integer(&self) -> Option<BigInt> {
        let floor = self.floor();
        floor.compare(self).is_eq().then_some(floor.digits)
    }

    pub fn compare(&self, other: &Self) -> Ordering {
        let scale = self.scale.max(other.scale);
        self.digits_at(scale).cmp(&other.digits_at(scale))
    }

    pub fn add(&mut self, other: &Self) {
        if other.scale > self.scale {
            *self = std::mem::take(self).into_scale(other.scale);
        }
        self.digits += &*other.digits_at(self.scale);
    }

    pub fn plus(mut self, other: &Self) -> Self {
        self.add(other);
        self
    }

    pub fn minus(self, other: &Self) -> Self {
        self.negated().plus(other).negated()
    }

    /// Rounded if it has more places than a value may.
    pub fn product(&self, other: &Self) -> Self {
        self.times(other).into_scale(MAX_SCALE.min(self.scale + other.scale))
    }

    pub fn times(&self, other: &Self) -> Self {
        Self::new(&self.digits * &other.digits, self.scale + other.scale)
    }

    /// The scale comes from the first groups of both, which tell roughly how large the quotient is.
    pub fn over(&self, divisor: &Self) -> Result<Self> {
        let (weight, its_weight) = (self.weight(), divisor.weight());
        let starts_lower = self.groups_to(weight) <= divisor.groups_to(its_weight);
        let exponent = (weight - its_weight - i64::from(starts_lower)) * GROUP_DIGITS;
        self.over_at(divisor, rounded_scale(exponent, &[self, divisor]))
    }

    pub fn over_at(&self, divisor: &Self, scale: usize) -> Result<Self> {
        let common = (divisor.nonzero()?.scale + scale).max(self.scale);
        Ok(Self::new(divide_rounding(&self.digits_at(common), &divisor.digits_at(common - scale)), scale))
    }

    /// The quotient with its fraction dropped.
    pub fn whole_quotient(&self, divisor: &Self) -> Result<Self> {
        let scale = self.scale.max(divisor.nonzero()?.scale);
        Ok(Self::new(&*self.digits_at(scale) / &*divisor.digits_at(scale), 0))
    }

    pub fn remainder(&self, divisor: &Self) -> Result<Self> {
        let scale = self.scale.max(divisor.nonzero()?.scale);
        Ok(Self::new(&*self.digits_at(scale) % &*divisor.digits_at(scale), scale))
    }

    fn nonzero(&self) -> Result<&Self> {
        if self.is_zero() { Err(Fault::DivisionByZero.error(Type::LongNumeric)) } else { Ok(self) }
    }
}
