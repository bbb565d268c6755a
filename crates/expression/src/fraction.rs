//! Numeric results that have no exact decimal value: roots, powers, logarithms and variances. They are computed with
//! far more digits than a numeric holds, and rounded once.

use std::sync::LazyLock;

use model::{Numeric, Result};
use num_bigint::{BigInt, Sign};

use crate::decimal::{self, Decimal};

/// Binary places of the intermediate results. A power multiplies the error of a logarithm by an exponent of 38 digits,
/// and must still have 38 right digits. Each of the two takes 127 bits.
const PLACES: usize = 320;

/// A result that agrees with a decimal to so many bits beyond that decimal's last digit is taken to be that decimal.
const EXACT_BITS: usize = 64;

/// `exp` of more than this overflows every numeric, and `exp` of its negative underflows.
const MAX_EXPONENT: i32 = 100;

static LN_10: LazyLock<BigInt> = LazyLock::new(|| logarithm(Decimal::new(10, 0)));

#[derive(Clone)]
pub struct Fraction {
    numerator: BigInt,
    /// Never zero.
    denominator: BigInt,
}

impl From<Decimal> for Fraction {
    fn from(value: Decimal) -> Self {
        Self::new(value.digits.into(), decimal::pow10(value.scale).into())
    }
}

impl Fraction {
    pub fn new(numerator: BigInt, denominator: BigInt) -> Self {
        Self { numerator, denominator }
    }

    fn from_places(value: BigInt) -> Self {
        Self::new(value, one())
    }

    fn in_places(&self) -> BigInt {
        (&self.numerator << PLACES) / &self.denominator
    }

    /// It is not zero.
    pub fn reciprocal(self) -> Self {
        Self::new(self.denominator, self.numerator)
    }

    pub fn negated(self) -> Self {
        Self::new(-self.numerator, self.denominator)
    }

    /// It is not negative.
    pub fn sqrt(self) -> Self {
        Self::from_places(((self.numerator << (2 * PLACES)) / self.denominator).sqrt())
    }

    pub fn exp(x: Decimal) -> Self {
        exponential(Self::from(x).in_places())
    }

    /// Of a positive number, as are the next three.
    pub fn ln(x: Decimal) -> Self {
        Self::from_places(logarithm(x))
    }

    pub fn log10(x: Decimal) -> Self {
        Self::new(logarithm(x), LN_10.clone())
    }

    /// There is none to the base one.
    pub fn log(base: Decimal, x: Decimal) -> Option<Self> {
        Some(Self::new(logarithm(x), logarithm(base))).filter(|log| log.denominator.sign() != Sign::NoSign)
    }

    pub fn power(x: Decimal, y: Decimal) -> Self {
        exponential(logarithm(x) * y.digits / decimal::pow10(y.scale))
    }

    /// Rounds half away from zero. It is an error if a scale of our own choosing leaves too few digits.
    pub fn rounded_to(&self, to: Numeric) -> Result<i128> {
        let (top, bottom) =
            (self.numerator.magnitude() * decimal::pow10(to.scale) as u128, self.denominator.magnitude());
        let size = (&top + (bottom >> 1_u8)) / bottom;
        let is_exact = || {
            let error = BigInt::from(&size * bottom) - BigInt::from(top.clone());
            error.magnitude() << EXACT_BITS <= *bottom.min(&top)
        };
        let digits = i128::try_from(&size).ok().filter(|&digits| decimal::fits(digits, to.precision));
        match digits.ok_or_else(decimal::overflow)? {
            digits if decimal::is_faint(digits, to) && !is_exact() => Err(decimal::underflow()),
            digits => Ok(if self.numerator.sign() == self.denominator.sign() { digits } else { -digits }),
        }
    }
}

fn one() -> BigInt {
    BigInt::from(1) << PLACES
}

/// Taylor's series, on an argument that was halved until the series is short. Squaring undoes each halving.
fn exponential(x: BigInt) -> Fraction {
    const SMALL_BITS: u64 = 16;
    let size = BigInt::from(x.magnitude().clone()).min(one() * MAX_EXPONENT);
    let halvings = (size.bits() + SMALL_BITS).saturating_sub(PLACES as u64);
    let (mut sum, mut term) = (one(), one());
    for nth in 1_u32.. {
        term = ((term * &size) >> (PLACES as u64 + halvings)) / nth;
        if term.sign() == Sign::NoSign {
            break;
        }
        sum += &term;
    }
    let result = Fraction::from_places((0..halvings).fold(sum, |value, _| (&value * &value) >> PLACES));
    if x.sign() == Sign::Minus { result.reciprocal() } else { result }
}

/// Doubles give a guess `g`. What is left is `ln(r) = 2 atanh((r - 1) / (r + 1))`, for `r = x / exp(g)` close to one.
fn logarithm(x: Decimal) -> BigInt {
    const GUESS_BITS: usize = 52;
    let guess = BigInt::from((x.to_float().ln() * (1_u64 << GUESS_BITS) as f64) as i64) << (PLACES - GUESS_BITS);
    let guessed = exponential(guess.clone());
    let (above, below) = (guessed.denominator * x.digits, guessed.numerator * decimal::pow10(x.scale));
    let mut power = ((&above - &below) << PLACES) / (above + below);
    let (square, mut sum) = ((&power * &power) >> PLACES, guess);
    for odd in (1_u32..).step_by(2) {
        // A shift rounds downwards, so a negative term never reaches zero.
        if power.bits() <= 1 {
            break;
        }
        sum += &power * 2 / odd;
        power = (power * &square) >> PLACES;
    }
    sum
}
