//! Functions of integers and floats.

use std::f64::consts::PI;

use model::{Error, Result, SqlState, Type};

use super::{Builtin, fallible, kinds::*, total};
use crate::{
    run::Fault,
    transcendental::{check_logarithm, check_power, negative_root},
};

#[rustfmt::skip]
pub const ALL: &[Builtin] = &[
    fallible!("abs @", (x: Small) -> Small, fitting(x.checked_abs(), Type::SmallInt)?),
    fallible!("abs @", (x: Int) -> Int, fitting(x.checked_abs(), Type::Integer)?),
    fallible!("abs @", (x: Big) -> Big, fitting(x.checked_abs(), Type::BigInt)?),
    total!("abs @", (x: Real) -> Real, x.abs()),
    total!("&", (a: Small, b: Small) -> Small, a & b),
    total!("&", (a: Int, b: Int) -> Int, a & b),
    total!("&", (a: Big, b: Big) -> Big, a & b),
    total!("|", (a: Small, b: Small) -> Small, a | b),
    total!("|", (a: Int, b: Int) -> Int, a | b),
    total!("|", (a: Big, b: Big) -> Big, a | b),
    total!("#", (a: Small, b: Small) -> Small, a ^ b),
    total!("#", (a: Int, b: Int) -> Int, a ^ b),
    total!("#", (a: Big, b: Big) -> Big, a ^ b),
    total!("~", (x: Small) -> Small, !x),
    total!("~", (x: Int) -> Int, !x),
    total!("~", (x: Big) -> Big, !x),
    total!("<<", (x: Small, by: Int) -> Small, i32::from(x).wrapping_shl(by as u32) as i16),
    total!("<<", (x: Int, by: Int) -> Int, x.wrapping_shl(by as u32)),
    total!("<<", (x: Big, by: Int) -> Big, x.wrapping_shl(by as u32)),
    total!(">>", (x: Small, by: Int) -> Small, i32::from(x).wrapping_shr(by as u32) as i16),
    total!(">>", (x: Int, by: Int) -> Int, x.wrapping_shr(by as u32)),
    total!(">>", (x: Big, by: Int) -> Big, x.wrapping_shr(by as u32)),

    total!("abs @", (x: Double) -> Double, x.abs()),
    total!("round", (x: Double) -> Double, x.round_ties_even()),
    total!("trunc", (x: Double) -> Double, x.trunc()),
    total!("ceil ceiling", (x: Double) -> Double, x.ceil()),
    total!("floor", (x: Double) -> Double, x.floor()),
    total!("sign", (x: Double) -> Double, f64::from(x > 0.0) - f64::from(x < 0.0)),
    fallible!("sqrt |/", (x: Double) -> Double, if x < 0.0 { return Err(negative_root()) } else { x.sqrt() }),
    total!("cbrt ||/", (x: Double) -> Double, x.cbrt()),
    fallible!("^ power pow", (x: Double, y: Double) -> Double, power(x, y)?),
    fallible!("exp", (x: Double) -> Double, in_range(x.exp(), x.is_finite())?),
    fallible!("ln", (x: Double) -> Double, positive(x)?.ln()),
    fallible!("log log10", (x: Double) -> Double, positive(x)?.log10()),
    total!("pi", () -> Double, PI),
    fallible!("degrees", (x: Double) -> Double, in_range(x / (PI / 180.0), x.is_normal())?),
    fallible!("radians", (x: Double) -> Double, in_range(x * (PI / 180.0), x.is_finite() && x != 0.0)?),
    fallible!("sin", (x: Double) -> Double, defined(x, f64::sin)?),
    fallible!("cos", (x: Double) -> Double, defined(x, f64::cos)?),
    fallible!("tan", (x: Double) -> Double, defined(x, f64::tan)?),
    fallible!("cot", (x: Double) -> Double, 1.0 / defined(x, f64::tan)?),
    fallible!("asin", (x: Double) -> Double, defined(x, f64::asin)?),
    fallible!("acos", (x: Double) -> Double, defined(x, f64::acos)?),
    total!("atan", (x: Double) -> Double, x.atan()),
    total!("atan2", (y: Double, x: Double) -> Double, y.atan2(x)),
    total!("sinh", (x: Double) -> Double, x.sinh()),
    total!("cosh", (x: Double) -> Double, x.cosh()),
    total!("tanh", (x: Double) -> Double, x.tanh()),
    total!("random", () -> Double, rand::random::<f64>()).volatile(),
    fallible!("width_bucket", (x: Double, low: Double, high: Double, count: Int) -> Int, float_bucket(x, low, high, count)?),
];

fn fitting<T>(value: Option<T>, ty: Type) -> Result<T> {
    value.ok_or_else(|| Fault::Overflow.error(ty))
}

fn positive(x: f64) -> Result<f64> {
    check_logarithm(x).map(|()| x)
}

fn defined(x: f64, function: fn(f64) -> f64) -> Result<f64> {
    match function(x) {
        y if y.is_nan() && !x.is_nan() => Err(Error::new(SqlState::NUMERIC_OUT_OF_RANGE, "input is out of range")),
        y => Ok(y),
    }
}

/// Ordinary operands must not give infinity or zero.
fn in_range(result: f64, ordinary_operands: bool) -> Result<f64> {
    match result {
        _ if ordinary_operands && result.is_infinite() => Err(Fault::Overflow.error(Type::Double)),
        0.0 if ordinary_operands => Err(Fault::Underflow.error(Type::Double)),
        _ => Ok(result),
    }
}

fn power(x: f64, y: f64) -> Result<f64> {
    check_power(x, y)?;
    in_range(x.powf(y), x.is_finite() && y.is_finite() && x != 0.0)
}

fn bucket_error(message: &str) -> Error {
    Error::new(SqlState::INVALID_WIDTH_BUCKET, message)
}

/// `inside` is the number of whole buckets between the lower bound and the operand.
pub fn bucket_number(inside: Option<i128>, count: i32) -> Result<i32> {
    let inside = inside.ok_or_else(|| bucket_error("the bounds must be finite and must differ"))?;
    if count <= 0 {
        return Err(bucket_error("count must be greater than zero"));
    }
    fitting((inside.clamp(-1, count.into()) + 1).try_into().ok(), Type::Integer)
}

fn float_bucket(x: f64, low: f64, high: f64, count: i32) -> Result<i32> {
    let valid = !x.is_nan() && low.is_finite() && high.is_finite() && low != high;
    let (scaled, width) = (f64::from(count) * (x - low), high - low);
    if valid && (low.min(high)..low.max(high)).contains(&x) && !(scaled.is_finite() && width.is_finite()) {
        return Err(Fault::Overflow.error(Type::Double));
    }
    // Rounding must not move a value that is outside the bounds into a bucket.
    let (is_before, is_after) = if low < high { (x < low, x >= high) } else { (x > low, x <= high) };
    let inside = match (is_before, is_after) {
        (true, _) => -1,
        (_, true) => count.into(),
        _ => (scaled / width).floor() as i128,
    };
    bucket_number(valid.then_some(inside), count)
}
