//! Functions of numerics.

use model::{Expr, Result, Type, Value};

use super::{Builtin, fallible, kinds::*, math::bucket_number, total};
use crate::{
    Long,
    decimal::{self, Decimal, MAX_DIGITS},
    transcendental::{exp, ln, log, power, sqrt},
    typing::numeric::whole,
};

#[rustfmt::skip]
pub const ALL: &[Builtin] = &[
    total!("abs @", (x: Numeric) -> Numeric, read(x).abs()),
    total!("sign", (x: Numeric) -> Fixed, Decimal::new(read(x).signum(), 0)).returning(|_| Type::numeric(1, 0)),
    total!("round", (x: Numeric) -> Numeric, read(x).cut(0, true)),
    total!("trunc", (x: Numeric) -> Numeric, read(x).cut(0, false)),
    total!("floor", (x: Numeric) -> Numeric, read(x).floor()),
    total!("ceil ceiling", (x: Numeric) -> Numeric, read(x).negated().floor().negated()),
    fallible!("round", (x: Numeric, places: Int) -> Numeric, read(x).cut(places, true)),
    fallible!("trunc", (x: Numeric, places: Int) -> Numeric, read(x).cut(places, false)),
    fallible!("div", (x: Numeric, y: Numeric) -> Numeric, read(x).whole_quotient(&read(y))?),
    fallible!("sqrt", (x: Numeric) -> Numeric, sqrt(&read(x))?),
    fallible!("^ power pow", (x: Numeric, y: Numeric) -> Numeric, power(&read(x), &read(y))?),
    fallible!("exp", (x: Numeric) -> Numeric, exp(&read(x))?),
    fallible!("ln", (x: Numeric) -> Numeric, ln(&read(x))?),
    fallible!("log log10", (x: Numeric) -> Numeric, log(&Long::new(10, 0), &read(x))?),
    fallible!("log", (base: Numeric, x: Numeric) -> Numeric, log(&read(base), &read(x))?),
    fallible!("width_bucket", (x: Numeric, low: Numeric, high: Numeric, count: Int) -> Int, bucket([x, low, high].map(read), count)?),
    total!("pg_size_pretty", (bytes: Big) -> Text, pretty_size(&Long::new(bytes, 0))),
    total!("pg_size_pretty", (bytes: Numeric) -> Text, pretty_size(&read(bytes))),

    total!("abs @", (x: Fixed) -> Fixed, Decimal::new(x.digits.abs(), x.scale)).returning(|args| args[0].ty()),
    total!("sign", (x: Fixed) -> Fixed, Decimal::new(x.digits.signum(), 0)).returning(|_| Type::numeric(1, 0)),
    total!("round", (x: Fixed) -> Fixed, exact(x.cut(0, true))?).returning(cut_type),
    total!("trunc", (x: Fixed) -> Fixed, exact(x.cut(0, false))?).returning(cut_type),
    total!("floor", (x: Fixed) -> Fixed, Decimal::new(floor(x.digits, x.scale), 0)).returning(cut_type),
    total!("ceil ceiling", (x: Fixed) -> Fixed, Decimal::new(-floor(-x.digits, x.scale), 0)).returning(cut_type),
    fallible!("round", (x: Fixed, places: Int) -> Fixed, exact(x.cut(places, true))?).returning(cut_type),
    fallible!("trunc", (x: Fixed, places: Int) -> Fixed, exact(x.cut(places, false))?).returning(cut_type),
];

pub const SCALES: &[Builtin] = &[
    total!("scale", (x: Numeric) -> Int, read(x).scale as i32),
    total!("min_scale", (x: Numeric) -> Int, trimmed(read(x)).scale as i32),
    total!("trim_scale", (x: Numeric) -> Numeric, trimmed(read(x))),
];

/// Without the zeros at the end of its fraction.
fn trimmed(x: Long) -> Long {
    let text = x.to_string();
    let zeros = text.bytes().rev().take(x.scale).take_while(|&digit| digit == b'0').count();
    let scale = x.scale - zeros;
    x.into_scale(scale)
}

fn read(bytes: &[u8]) -> Long {
    Long::read(bytes)
}

fn exact<T>(value: Option<T>) -> Result<T> {
    value.ok_or_else(decimal::overflow)
}

fn floor(digits: i128, scale: u8) -> i128 {
    digits.div_euclid(decimal::pow10(scale))
}

/// Only a constant number of places can become the type's scale. Dropping digits may carry into one more before the point.
fn cut_type(args: &[Expr]) -> Type {
    let (from, places) = match (args[0].ty(), args.get(1)) {
        (Type::Numeric(from), None) => (from, 0),
        (Type::Numeric(from), Some(&Expr::Literal(Value::Int(places), _))) => (from, places),
        _ => return Type::LongNumeric,
    };
    let (whole_digits, scale) = (i64::from(whole(from)) + i64::from(places < from.scale.into()), places.max(0));
    match u8::try_from(whole_digits + scale) {
        Ok(precision @ ..=MAX_DIGITS) => Type::numeric(precision.max(1), scale as u8),
        _ => Type::LongNumeric,
    }
}

fn bucket([x, low, high]: [Long; 3], count: i32) -> Result<i32> {
    let (distance, width) = (x.minus(&low), high.minus(&low));
    let inside = match distance.times(&Long::new(count, 0)).whole_quotient(&width) {
        Ok(_) if distance.signum() == -width.signum() => Some(-1),
        Ok(buckets) => Some(buckets.to_decimal().map_or(count.into(), |buckets| buckets.digits)),
        Err(_) => None,
    };
    bucket_number(inside, count)
}

/// In the first unit that needs no more than about four digits.
fn pretty_size(bytes: &Long) -> String {
    let whole = bytes.abs().floor().digits;
    if whole < 10_240.into() {
        return format!("{bytes} bytes");
    }
    // Half units, so that only the last step rounds.
    let (mut halves, mut units) = (whole >> 9_u8, ["kB", "MB", "GB", "TB", "PB"].as_slice());
    while halves >= (2 * 10_240 - 1).into() && units.len() > 1 {
        (halves, units) = (halves >> 10_u8, &units[1..]);
    }
    format!("{} {}", (halves + 1) / 2 * bytes.signum(), units[0])
}
