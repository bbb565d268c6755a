//! Functions of numbers.

use std::f64::consts::PI;

use model::{Accuracy, Error, Expr, Result, SqlState, Type, Value};

use super::{Builtin, fallible, kinds::*, total};
use crate::{
    decimal::{self, Decimal, MAX_DIGITS},
    fraction::Fraction,
    run::Fault,
    typing::numeric::{sized, whole},
};

/// The scale of numeric results that have no exact value.
const INEXACT: model::Numeric = model::Numeric { precision: MAX_DIGITS, scale: 18, accuracy: Accuracy::Rounded };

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

    total!("abs @", (x: Numeric) -> Numeric, Decimal::new(x.digits.abs(), x.scale)).returning(|args| args[0].ty()),
    total!("pg_size_pretty", (bytes: Big) -> Text, pretty_size(Decimal::new(bytes, 0))),
    total!("pg_size_pretty", (bytes: Numeric) -> Text, pretty_size(bytes)),
    total!("pg_size_pretty_trimmed", (bytes: Numeric) -> Text, pretty_size(bytes.trimmed())),
    total!("sign", (x: Numeric) -> Numeric, Decimal::new(x.digits.signum(), 0)).returning(|_| Type::numeric(1, 0)),
    total!("round", (x: Numeric) -> Numeric, exact(x.cut(0, true))?).returning(cut_type),
    total!("trunc", (x: Numeric) -> Numeric, exact(x.cut(0, false))?).returning(cut_type),
    total!("floor", (x: Numeric) -> Numeric, Decimal::new(floor(x.digits, x.scale), 0)).returning(cut_type),
    total!("ceil ceiling", (x: Numeric) -> Numeric, Decimal::new(-floor(-x.digits, x.scale), 0)).returning(cut_type),
    fallible!("round", (x: Numeric, places: Int) -> Numeric, exact(x.cut(places, true))?).returning(cut_type),
    fallible!("trunc", (x: Numeric, places: Int) -> Numeric, exact(x.cut(places, false))?).returning(cut_type),
    fallible!("div", (x: Numeric, y: Numeric) -> Numeric, Decimal::new(exact(x.whole_quotient(divisor(y)?))?, 0))
        .returning(|_| Type::numeric(MAX_DIGITS, 0)),
    fallible!("sqrt", (x: Numeric) -> Numeric, square_root(x)?).returning(root_type),
    fallible!("^ power pow", (x: Numeric, y: Numeric) -> Numeric, decimal_power(x, y)?).returning(inexact),
    fallible!("exp", (x: Numeric) -> Numeric, Fraction::exp(x)).returning(inexact),
    fallible!("ln", (x: Numeric) -> Numeric, Fraction::ln(positive_decimal(x)?)).returning(inexact),
    fallible!("log log10", (x: Numeric) -> Numeric, Fraction::log10(positive_decimal(x)?)).returning(inexact),
    fallible!("log", (base: Numeric, x: Numeric) -> Numeric, logarithm(base, x)?).returning(inexact),
    fallible!("width_bucket", (x: Numeric, low: Numeric, high: Numeric, count: Int) -> Int, bucket(x, low, high, count)?),
];

fn fitting<T>(value: Option<T>, ty: Type) -> Result<T> {
    value.ok_or_else(|| Fault::Overflow.error(ty))
}

fn exact<T>(value: Option<T>) -> Result<T> {
    value.ok_or_else(decimal::overflow)
}

fn divisor(value: Decimal) -> Result<Decimal> {
    if value.digits == 0 { Err(Fault::DivisionByZero.error(value.ty())) } else { Ok(value) }
}

fn negative_root() -> Error {
    Error::new(SqlState::INVALID_POWER, "cannot take square root of a negative number")
}

fn positive(x: f64) -> Result<f64> {
    let what = if x == 0.0 { "zero" } else { "a negative number" };
    if x <= 0.0 {
        Err(Error::new(SqlState::INVALID_LOGARITHM, format!("cannot take logarithm of {what}")))
    } else {
        Ok(x)
    }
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

fn real_power(x: f64, y: f64) -> Result<f64> {
    let undefined = |message| Err(Error::new(SqlState::INVALID_POWER, message));
    match x {
        0.0 if y < 0.0 => undefined("zero raised to a negative power is undefined"),
        ..0.0 if y.floor() < y => undefined("a negative number raised to a non-integer power yields a complex result"),
        _ => Ok(x.powf(y)),
    }
}

fn power(x: f64, y: f64) -> Result<f64> {
    in_range(real_power(x, y)?, x.is_finite() && y.is_finite() && x != 0.0)
}

fn floor(digits: i128, scale: u8) -> i128 {
    digits.div_euclid(decimal::pow10(scale))
}

fn shape(expr: &Expr) -> model::Numeric {
    decimal::shape(expr.ty()).unwrap_or(INEXACT)
}

fn inexact(_: &[Expr]) -> Type {
    Type::Numeric(INEXACT)
}

/// Rounding may carry into one more digit. Only a constant number of places can become the type's scale.
fn cut_type(args: &[Expr]) -> Type {
    let from = shape(&args[0]);
    Type::Numeric(match args.get(1) {
        None => sized(whole(from) + 1, 0, Accuracy::Declared),
        Some(&Expr::Literal(Value::Int(places @ ..=38), _)) => {
            sized(whole(from) + 1, places.max(0) as u8, Accuracy::Declared)
        }
        Some(_) => sized(whole(from) + 1, from.scale, Accuracy::Exact),
    })
}

fn root_scale(scale: u8) -> u8 {
    INEXACT.scale.max(scale.div_ceil(2))
}

fn root_type(args: &[Expr]) -> Type {
    Type::Numeric(sized(whole(shape(&args[0])) / 2 + 1, root_scale(shape(&args[0]).scale), Accuracy::Rounded))
}

fn square_root(x: Decimal) -> Result<Fraction> {
    if x.digits < 0 { Err(negative_root()) } else { Ok(Fraction::from(x).sqrt()) }
}

fn positive_decimal(x: Decimal) -> Result<Decimal> {
    positive(x.digits as f64).map(|_| x)
}

/// A whole exponent gives the exact power where that fits in 38 digits.
fn decimal_power(x: Decimal, y: Decimal) -> Result<Fraction> {
    let (x, y) = (x.trimmed(), y.trimmed());
    // Only its errors count, which depend on the signs and on whether the exponent is whole.
    real_power(x.digits.signum() as f64, y.digits.signum() as f64 * if y.scale == 0 { 1.0 } else { 0.5 })?;
    if x.digits == 0 {
        return Ok(Decimal::new(y.digits == 0, 0).into());
    }
    let whole_power = || {
        let times = u32::try_from(y.digits.unsigned_abs()).ok().filter(|_| y.scale == 0)?;
        let scale = u8::try_from(times.checked_mul(x.scale.into())?).ok().filter(|&scale| scale <= MAX_DIGITS)?;
        let power = Fraction::from(Decimal::new(x.digits.checked_pow(times)?, scale));
        Some(if y.digits >= 0 { power } else { power.reciprocal() })
    };
    Ok(whole_power().unwrap_or_else(|| {
        let size = Fraction::power(Decimal::new(x.digits.abs(), x.scale), y);
        if x.digits < 0 && y.digits % 2 != 0 { size.negated() } else { size }
    }))
}

fn logarithm(base: Decimal, x: Decimal) -> Result<Fraction> {
    Fraction::log(positive_decimal(base)?, positive_decimal(x)?)
        .ok_or_else(|| Fault::DivisionByZero.error(Type::Double))
}

fn bucket_error(message: &str) -> Error {
    Error::new(SqlState::INVALID_WIDTH_BUCKET, message)
}

/// `inside` is the number of whole buckets between the lower bound and the operand.
fn bucket_number(inside: Option<i128>, count: i32) -> Result<i32> {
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

fn bucket(x: Decimal, low: Decimal, high: Decimal, count: i32) -> Result<i32> {
    let scale = x.scale.max(low.scale).max(high.scale);
    let above_low = |value: Decimal| exact(value.plus(Decimal::new(-low.digits, low.scale), scale));
    let (distance, width) = (above_low(x)?, above_low(high)?);
    let scaled = exact((distance * width.signum()).checked_mul(count.into()))?;
    bucket_number(scaled.checked_div_euclid(width.abs()), count)
}

/// In the first unit that needs no more than about four digits.
fn pretty_size(bytes: Decimal) -> String {
    let whole = bytes.digits / decimal::pow10(bytes.scale);
    if whole.abs() < 10_240 {
        return format!("{bytes} bytes");
    }
    // Half units, so that only the last step rounds.
    let (mut halves, mut units) = (whole / 512, ["kB", "MB", "GB", "TB", "PB"].as_slice());
    while halves.abs() >= 2 * 10_240 - 1 && units.len() > 1 {
        (halves, units) = (halves / 1024, &units[1..]);
    }
    format!("{} {}", (halves + halves.signum()) / 2, units[0])
}
