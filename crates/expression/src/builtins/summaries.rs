//! The first and the last steps of `max_by`, of `median` and of the approximate aggregates. Only typing inserts these.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array};
use model::{Result, hash::key_hashes};

use super::{Builtin, kinds::*, seeing_nulls, total};
use crate::{
    DistinctSketch, QuantileSketch, Sketch,
    array::{Decoder, Draft, Encoder, Item, items},
    infinity::is_infinite,
    run::{self, Call},
};

pub const ALL: &[Builtin] = &[
    Builtin::new("keyed_value", &[], keyed_value),
    Builtin::new("value_of_keyed", &[], value_of_keyed),
    Builtin::new("value_hash", &[], |call| {
        let hashes = key_hashes(call.args, call.rows).into_iter().map(|hash| hash as i64);
        Ok(Arc::new(Int64Array::new(hashes.collect(), call.args[0].nulls().cloned())))
    }),
    // A subquery that finds no rows leaves the sketch NULL.
    seeing_nulls!("count_from_sketch", (sketch: Bytea) -> Big, DistinctSketch::from_bytes(sketch.unwrap_or_default()).estimate()),
    total!("quantile_from_sketch", (sketch: Bytea, fraction: Double) -> Double,
        QuantileSketch::from_bytes(sketch).quantile(fraction)),
    total!("time_midpoint", (low: Timestamp, high: Timestamp) -> Timestamp,
        [low, high].into_iter().find(|&end| is_infinite(end)).unwrap_or(low.midpoint(high))),
    // The greatest bigints are rounded to a double that is beyond them, which a cast would refuse.
    total!("nearest_bigint", (value: Double) -> Big, value.round() as i64),
];

/// A key and a value as the two items of an array, whose bytes sort by the key first.
fn keyed_value(call: &Call) -> Result<ArrayRef> {
    let args = [run::spread(call.args[0].clone(), call.rows)?, run::spread(call.args[1].clone(), call.rows)?];
    let mut encoders = [0, 1].map(|at| Encoder::new(&args[at], call.types[at]));
    let (mut draft, mut out) = (Draft::default(), Output::<Bytea>::new(call));
    for row in 0..call.rows {
        if args.iter().any(|arg| arg.is_null(row)) {
            out.push_null();
        } else {
            encoders.iter_mut().for_each(|encoder| encoder.push(row, &mut draft));
            draft.finish(|pair| out.push(pair))?;
        }
    }
    Ok(out.finish())
}

fn value_of_keyed(call: &Call) -> Result<ArrayRef> {
    let mut values = Decoder::new(call.ty);
    for pair in call.args[0].as_binary::<i32>() {
        values.push(pair.and_then(|pair| items(pair).nth(1)).unwrap_or(Item::NULL));
    }
    Ok(values.finish())
}
