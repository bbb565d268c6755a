//! Roots, powers and logarithms of numerics.
//!
//! PostgreSQL chooses the scale of each result from a rough estimate of its size, and so must we, by the same estimate.
//! The result is then computed with far more digits than that, and rounded once.

use std::f64::consts::{LN_10, LOG2_10};

use model::{Error, Result, SqlState};
use num_bigint::{BigInt, Sign};

use crate::long::{
    GROUP_DIGITS, Long, MAX_ROUNDED_SCALE, MAX_WHOLE_DIGITS, SIGNIFICANT_DIGITS, power_of_ten, rounded_scale, too_long,
};

/// Binary places beyond those that a result needs. The series and the squarings below lose fewer than 50.
const GUARD_BITS: usize = 128;

/// `exp` of this much is an error, and `exp` of its negative is zero.
const MAX_EXPONENT: f64 = 6000.0;

/// A whole power of up to this many bits is computed exactly, so that it is rounded rightly even halfway between two results.
const EXACT_POWER_BITS: u64 = 40_000;

/// Which side of a whole number an estimate falls on depends on this being cut to 15 digits.
#[expect(clippy::approx_constant)]
const DIGITS_PER_NAT: f64 = 0.434294481903252;

/// The significant digits of the logarithm from which the size of a power is estimated.
const ESTIMATE_DIGITS: i64 = 8;

pub fn negative_root() -> Error {
    Error::new(SqlState::INVALID_POWER, "cannot take square root of a negative number")
}

/// Only the sign of `x` matters.
pub fn check_logarithm(x: f64) -> Result<()> {
    let what = if x == 0.0 { "zero" } else { "a negative number" };
    match x <= 0.0 {
        true => Err(Error::new(SqlState::INVALID_LOGARITHM, format!("cannot take logarithm of {what}"))),
        false => Ok(()),
    }
}

/// Only the signs matter, and whether `y` is whole.
pub fn check_power(x: f64, y: f64) -> Result<()> {
    let undefined = |message| Err(Error::new(SqlState::INVALID_POWER, message));
    match x {
        0.0 if y < 0.0 => undefined("zero raised to a negative power is undefined"),
        ..0.0 if y.floor() < y => undefined("a negative number raised to a non-integer power yields a complex result"),
        _ => Ok(()),
    }
}

pub fn sqrt(x: &Long) -> Result<Long> {
    if x.is_negative() {
        return Err(negative_root());
    }
    Ok(sqrt_at(x, rounded_scale((x.weight() + 1) * GROUP_DIGITS / 2 - 1, &[x])))
}

/// `x` is not negative. A root that is cut off after more places than are kept rounds as the true one does.
pub fn sqrt_at(x: &Long, scale: usize) -> Long {
    let places = (scale + 1).max(x.scale.div_ceil(2));
    Long::new(x.clone().into_scale(2 * places).digits.sqrt(), places).into_scale(scale)
}

pub fn exp(x: &Long) -> Result<Long> {
    let estimate = x.to_float();
    let scale = rounded_scale((estimate.clamp(-MAX_EXPONENT, MAX_EXPONENT) * DIGITS_PER_NAT) as i64, &[x]);
    if estimate.abs() >= MAX_EXPONENT {
        return if estimate > 0.0 { Err(too_long()) } else { Ok(Long::new(0, scale)) };
    }
    let bits = bits_for(scale as f64 + (estimate * DIGITS_PER_NAT).max(0.0));
    rounded(exponential((&x.digits << bits) / power_of_ten(x.scale), bits)?, scale)
}

pub fn ln(x: &Long) -> Result<Long> {
    check_logarithm(x.signum().into())?;
    ln_at(x, rounded_scale(exponent_of_ln(x), &[x]))
}

fn ln_at(x: &Long, scale: usize) -> Result<Long> {
    let bits = bits_for(scale as f64);
    rounded([logarithm(x, bits)?, BigInt::from(1) << bits], scale)
}

pub fn log(base: &Long, x: &Long) -> Result<Long> {
    [base, x].into_iter().try_for_each(|it| check_logarithm(it.signum().into()))?;
    let (below, above) = (exponent_of_ln(base), exponent_of_ln(x));
    let scale = rounded_scale(above - below, &[base, x]);
    // A small divisor magnifies the error of the dividend, and its own by the quotient as well.
    let bits = bits_for((scale as i64 + (-below).max(0) + (above - below).max(0)) as f64);
    rounded([logarithm(x, bits)?, logarithm(base, bits)?], scale)
}

pub fn power(x: &Long, y: &Long) -> Result<Long> {
    let whole = y.to_integer();
    check_power(x.signum().into(), f64::from(y.signum()) * if whole.is_some() { 1.0 } else { 0.5 })?;
    let size = match whole.as_ref().and_then(|times| i32::try_from(times).ok()) {
        Some(times) => whole_power(&x.abs(), times)?,
        None if x.is_zero() => Long::new(0, SIGNIFICANT_DIGITS as usize),
        None => real_power(&x.abs(), y)?,
    };
    Ok(if x.is_negative() && whole.is_some_and(|times| times.bit(0)) { size.negated() } else { size })
}

/// Its scale takes no account of its size. `x` is not negative.
fn whole_power(x: &Long, times: i32) -> Result<Long> {
    let (scale, count) = (rounded_scale(0, &[x]), times.unsigned_abs());
    if x.is_zero() {
        return Ok(Long::new(u8::from(times == 0), 0).into_scale(scale));
    }
    let unit = power_of_ten(x.scale);
    if x.digits.bits().max(unit.bits()) * u64::from(count) <= EXACT_POWER_BITS {
        let (above, below) = (x.digits.pow(count), unit.pow(count));
        return rounded(if times < 0 { [below, above] } else { [above, below] }, scale);
    }
    match rough_ln(x) * f64::from(times) * DIGITS_PER_NAT {
        exponent if exponent > MAX_WHOLE_DIGITS as f64 + 1.0 => Err(too_long()),
        exponent if exponent < -(scale as f64) - 2.0 => Ok(Long::new(0, scale)),
        exponent => power_at(x, &Long::new(times, 0), exponent, scale),
    }
}

/// `x` is positive.
fn real_power(x: &Long, y: &Long) -> Result<Long> {
    /// Beyond `MAX_EXPONENT`, for the error of the estimate.
    const SLACK: f64 = 20.0;
    let places = (ESTIMATE_DIGITS - exponent_of_ln(x)).max(0) as usize;
    let estimate = ln_at(x, places)?.times(y).into_scale(places).to_float();
    if estimate >= MAX_EXPONENT {
        return Err(too_long());
    } else if estimate < -MAX_EXPONENT - SLACK {
        return Ok(Long::new(0, MAX_ROUNDED_SCALE as usize));
    }
    let exponent = estimate * DIGITS_PER_NAT;
    power_at(x, y, exponent, rounded_scale(exponent as i64, &[x, y]))
}

/// The result is about ten to the power of `exponent`.
fn power_at(x: &Long, y: &Long, exponent: f64, scale: usize) -> Result<Long> {
    let bits = bits_for(scale as f64 + exponent.max(0.0) + y.exponent().max(0) as f64);
    rounded(exponential(logarithm(x, bits)? * &y.digits / power_of_ten(y.scale), bits)?, scale)
}

/// About the power of ten of the first digit of `ln(x)`, for a positive `x`.
fn exponent_of_ln(x: &Long) -> i64 {
    let distance = x.clone().minus(&Long::new(1, 0));
    if distance.abs().compare(&Long::new(1, 1)).is_le() {
        return distance.exponent();
    }
    let second = x.weight() - 1;
    ((x.groups_to(second) as f64).ln() + (second * GROUP_DIGITS) as f64 * LN_10).abs().log10() as i64
}

/// Of a positive number, to about eleven places.
fn rough_ln(x: &Long) -> f64 {
    let last = x.weight() - 3;
    (x.groups_to(last) as f64).ln() + (last * GROUP_DIGITS) as f64 * LN_10
}

fn bits_for(digits: f64) -> usize {
    (digits * LOG2_10) as usize + GUARD_BITS
}

/// A numerator and a denominator.
type Fraction = [BigInt; 2];

fn rounded([above, below]: Fraction, scale: usize) -> Result<Long> {
    Long::new(above, 0).over_at(&Long::new(below, 0), scale)
}

/// Of `x` over two to the power of `bits`. Taylor's series, on an argument that was halved until the series is short.
/// Squaring undoes each halving.
fn exponential(x: BigInt, bits: usize) -> Result<Fraction> {
    const SMALL_BITS: u64 = 16;
    let (one, size) = (BigInt::from(1) << bits, BigInt::from(x.magnitude().clone()));
    let halvings = (size.bits() + SMALL_BITS).saturating_sub(bits as u64);
    let (mut sum, mut term) = (one.clone(), one.clone());
    for nth in 1_u32.. {
        memory::check()?;
        term = ((term * &size) >> (bits as u64 + halvings)) / nth;
        if term.sign() == Sign::NoSign {
            break;
        }
        sum += &term;
    }
    let result = (0..halvings).fold(sum, |value, _| (&value * &value) >> bits);
    Ok(if x.sign() == Sign::Minus { [one, result] } else { [result, one] })
}

/// Times two to the power of `bits`. Doubles give a guess `g`. What is left is `ln(r) = 2 atanh((r - 1) / (r + 1))`, for
/// `r = x / exp(g)` close to one.
fn logarithm(x: &Long, bits: usize) -> Result<BigInt> {
    const GUESS_BITS: usize = 40;
    let guess = BigInt::from((rough_ln(x) * (1_u64 << GUESS_BITS) as f64) as i64) << (bits - GUESS_BITS);
    let [numerator, denominator] = exponential(guess.clone(), bits)?;
    let (above, below) = (denominator * &x.digits, numerator * power_of_ten(x.scale));
    let mut power = ((&above - &below) << bits) / (above + below);
    let (square, mut sum) = ((&power * &power) >> bits, guess);
    for odd in (1_u32..).step_by(2) {
        memory::check()?;
        // A shift rounds downwards, so a negative term never reaches zero.
        if power.bits() <= 1 {
            break;
        }
        sum += &power * 2 / odd;
        power = (power * &square) >> bits;
    }
    // That of one must be exactly zero, since nothing may be divided by it.
    Ok(if x.compare(&Long::new(1, 0)).is_eq() { BigInt::ZERO } else { sum })
}
