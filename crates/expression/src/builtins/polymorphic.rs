//! Functions that take arguments of any type, and those that only typing inserts.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, BooleanArray, Decimal128Array, Int64Array},
    compute::{self, kernels::zip::zip},
    datatypes::{Decimal128Type, Int64Type, TimestampMicrosecondType},
};
use model::{
    Comparison, Expr, Result, Type, Value,
    hash::{key_hashes, range_of, remix},
};

use super::{
    Builtin, CAST_IN_ZONE, SATURATE, fallible,
    format::format,
    kinds::{Bool, Bytea, Double, Input, Int, Numeric, Output, Push, Text, Zone, within_limit},
    total,
};
use crate::{
    CoMoments, ColumnWriter, LongPowerSums, Moments, PowerSums, TimeZone, calendar,
    comoments::STATISTICS,
    decimal::{self, Decimal, MAX_DIGITS},
    infinity::is_infinite,
    run::{self, Call},
    typing::is_text,
};

const BUCKET_SEED: u64 = 0xb0c7;

pub const ALL: &[Builtin] = &[
    Builtin::new("nullif", &[], null_if).seeing_nulls(),
    Builtin::new("greatest", &[], |call| extreme(call, Comparison::Greater)).seeing_nulls(),
    Builtin::new("least", &[], |call| extreme(call, Comparison::Less)).seeing_nulls(),
    Builtin::new("concat", &[], |call| printing(call, |parts| joined(parts, "").map(Some))).seeing_nulls(),
    Builtin::new("concat_ws", &[], |call| {
        printing(call, |parts| parts[0].map(|glue| joined(&parts[1..], glue)).transpose())
    })
    .seeing_nulls(),
    Builtin::new("format", &[], |call| printing(call, format)).seeing_nulls().failing(|_| true),
    Builtin::new(CAST_IN_ZONE, &[], cast_in_zone).failing(|args| is_text(args[0].ty())),
    Builtin::new(super::MARKED, &[], |call| Ok(call.args[0].clone())),
    Builtin::new(super::RETYPED, &[], |call| Ok(call.args[0].clone())),
    Builtin::new(super::PADDED, &[], |call| run::with_padding(&call.args[0], call.types[0])),
    Builtin::new(SATURATE, &[], saturate),
    total!("variance_from_moments", (moments: Bytea, of_sample: Bool) -> Double, Moments::from_bytes(moments).variance(of_sample)),
    fallible!("spread_from_power_sums", (sums: Bytea, of_sample: Bool, root: Bool, scale: Int) -> Numeric,
        PowerSums::from_bytes(sums).spread(scale as usize, of_sample, root)?),
    fallible!("spread_from_long_power_sums", (sums: Bytea, of_sample: Bool, root: Bool) -> Numeric,
        LongPowerSums::from_bytes(sums).spread(of_sample, root)?),
    super::constraints::CHECKED,
    super::constraints::CHECKED_NOT_NULL,
    super::constraints::CHECKED_ONCE,
    super::enums::ENUM_IN,
    super::constraints::CHECKED_SUPPORTED,
    super::constraints::CHECKED_POLICY,
    total!("pair", (y: Double, x: Double) -> Bytea, CoMoments::pair(y, x).as_flattened()),
    total!("statistic_from_comoments", (state: Bytea, which: Int) -> Double,
        STATISTICS[which as usize].1(&CoMoments::from_bytes(state))),
    total!("interpolate", (from: Double, to: Double, share: Double) -> Double, from + share * (to - from)),
    Builtin::new("key_bucket", &[], |call| ranges(call, |hash| remix(hash, BUCKET_SEED))).seeing_nulls(),
    Builtin::new("key_range", &[], |call| ranges(call, |hash| hash)).seeing_nulls(),
];

/// A call of `random()`.
pub fn random() -> Expr {
    let builtin = super::overloads("random").next().expect("it is one of the functions");
    Expr::call(model::Function::Builtin(builtin.id()), [], Type::Double)
}

/// Which of `count` buckets the key falls into, as a bigint. Equal keys share a bucket, whatever their shard.
pub fn key_bucket(key: impl IntoIterator<Item = Expr>, count: i64) -> Expr {
    let count = Expr::Literal(Value::Int(count), Type::BigInt);
    super::special("key_bucket", [count].into_iter().chain(key).collect(), Type::BigInt)
}

/// Which of `count` equal ranges of the hash space the key falls into, as a bigint. Shards are ranges of the same space.
pub fn key_range(key: impl IntoIterator<Item = Expr>, count: i64) -> Expr {
    let count = Expr::Literal(Value::Int(count), Type::BigInt);
    super::special("key_range", [count].into_iter().chain(key).collect(), Type::BigInt)
}

fn ranges(call: &Call, mix: impl Fn(u64) -> u64) -> Result<ArrayRef> {
    let count = call.args[0].as_primitive::<Int64Type>().values().first().map_or(1, |&count| count as usize);
    let key = call.args[1..].iter().map(|part| run::spread(part.clone(), call.rows)).collect::<Result<Vec<_>>>()?;
    let buckets = vectors::map(&key_hashes(&key, call.rows), mix).into_iter().map(|hash| range_of(hash, count) as i64);
    Ok(Arc::new(Int64Array::from(Vec::from_iter(buckets))))
}

/// A third argument is the zone in which the first, a local time, is compared with the second, an instant.
fn null_if(call: &Call) -> Result<ArrayRef> {
    let value = run::spread(call.args[0].clone(), call.rows)?;
    let compared = match call.args.get(2) {
        Some(zone) => cast_in_zone(&Call { args: &[value.clone(), zone.clone()], ty: Type::TimestampTz, ..*call })?,
        None => value.clone(),
    };
    Ok(compute::nullif(&value, &run::compare(Comparison::Equal, &compared, &call.args[1])?)?)
}

/// NULLs are passed over.
fn extreme(call: &Call, beats: Comparison) -> Result<ArrayRef> {
    let mut best = run::spread(call.args[0].clone(), call.rows)?;
    for next in &call.args[1..] {
        memory::check()?;
        let wins = compute::or_kleene(&run::compare(beats, next, &best)?, &compute::is_null(&best)?)?;
        let wins =
            BooleanArray::new(wins.nulls().map_or(wins.values().clone(), |known| wins.values() & known.inner()), None);
        best = zip(&wins, &run::spread(next.clone(), call.rows)?, &best)?;
    }
    Ok(best)
}

/// Gives `combine` each row's arguments in their text format.
fn printing(call: &Call, combine: fn(&[Option<&str>]) -> Result<Option<String>>) -> Result<ArrayRef> {
    let writer = |(arg, &ty): (&ArrayRef, &Type)| (ColumnWriter::new(arg, ty, TimeZone::default()), arg.len() - 1);
    let writers: Vec<_> = call.args.iter().zip(call.types).map(writer).collect();
    let mut fields = vec![Vec::new(); writers.len()];
    // One column may be an argument many times over.
    within_limit(call.args.iter().map(|arg| crate::values_bytes(arg)).sum())?;
    let mut out = Output::<Text>::new(call);
    for row in 0..call.rows {
        memory::check()?;
        let parts = writers.iter().zip(&mut fields).map(|((writer, last), field)| {
            let row = row.min(*last);
            field.clear();
            (!writer.is_null(row)).then(|| writer.write_text(row, field))?;
            str::from_utf8(field).ok()
        });
        out.push(combine(&parts.collect::<Vec<_>>())?)?;
    }
    Ok(out.finish())
}

fn joined(parts: &[Option<&str>], glue: &str) -> Result<String> {
    within_limit(glue.len() * parts.len().saturating_sub(1))?;
    Ok(parts.iter().flatten().copied().collect::<Vec<_>>().join(glue))
}

/// To or from a timestamp with time zone.
fn cast_in_zone(call: &Call) -> Result<ArrayRef> {
    let (array, from, zone) = (&call.args[0], call.types[0], Input::<Zone>::new(&call.args[1]).get(0));
    let shifted = |array: &ArrayRef, ty: Type, shift: fn(TimeZone, i64) -> i64| -> ArrayRef {
        let times = array.as_primitive::<TimestampMicrosecondType>();
        let shift = |time| if is_infinite(time) { time } else { calendar::clamped_timestamp(shift(zone, time)) };
        Arc::new(times.unary::<_, TimestampMicrosecondType>(shift).with_data_type(ty.arrow()))
    };
    match call.ty {
        _ if is_text(from) => run::from_text(array, call.ty, zone),
        Type::TimestampTz => Ok(shifted(&run::cast(array, from, Type::Timestamp)?, call.ty, TimeZone::to_instant)),
        Type::Text => Ok(run::to_text(array, from, zone)),
        to => run::cast(&shifted(array, Type::Timestamp, TimeZone::to_local), Type::Timestamp, to),
    }
}

/// Raises a numeric's scale for a comparison. A value that does not fit becomes ±10^38, beyond every true one.
fn saturate(call: &Call) -> Result<ArrayRef> {
    let array = call.args[0].as_primitive::<Decimal128Type>();
    let (from, to) = (array.scale() as u8, decimal::shape(call.ty).ok_or_else(decimal::overflow)?);
    let beyond = decimal::pow10(MAX_DIGITS);
    let raised: Decimal128Array =
        array.unary(|digits| Decimal::new(digits, from).rounded_to(to).unwrap_or(digits.signum() * beyond));
    Ok(Arc::new(raised.with_data_type(call.ty.arrow())))
}
