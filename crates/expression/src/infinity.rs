//! `infinity` and `-infinity` as dates and timestamps.
//!
//! Each is one day beyond all others, or that day's midnight. So they sort, hash, prune and convert between the types as any
//! value does, and no value that was stored before has another meaning. Other systems use the ends of the integers instead.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use arrow::{
    array::{ArrayRef, AsArray},
    datatypes::{ArrowPrimitiveType, DataType, Date32Type, TimestampMicrosecondType},
};
use model::{ClusterVersion, Error, Result, SqlState, Type, Value};

use crate::calendar::{self, DAY_MICROS};

/// It is over four million days from every finite date, and its midnight still fits in 64 bits.
pub const DAYS: i32 = 100_000_000;
pub const MICROS: i64 = DAYS as i64 * DAY_MICROS;

static IS_ALLOWED: AtomicBool = AtomicBool::new(true);

/// An older build would take such a value for a time far away. So a node lets none in until all members have been upgraded.
pub fn allow_infinite_times(is_allowed: bool) {
    IS_ALLOWED.store(is_allowed, Relaxed);
}

/// The timestamp with this sign. Every infinite value that enters the cluster is made here.
#[cold]
pub fn timestamp(is_negative: bool) -> Result<i64> {
    if !IS_ALLOWED.load(Relaxed) {
        let message = format!("an infinite date or timestamp needs cluster version {}", ClusterVersion::V9);
        return Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message).with_hint("Upgrade all nodes first."));
    }
    Ok(if is_negative { -MICROS } else { MICROS })
}

pub fn date(is_negative: bool) -> Result<i32> {
    timestamp(is_negative).map(calendar::day_of)
}

#[inline]
pub fn is_infinite(timestamp: i64) -> bool {
    timestamp.unsigned_abs() == MICROS as u64
}

#[inline]
pub fn is_infinite_date(days: i32) -> bool {
    days.unsigned_abs() == DAYS as u32
}

/// Checks a date from Arrow or Parquet.
#[inline]
pub fn admitted_date(days: i32) -> Result<i32> {
    if days.unsigned_abs() >= i32::MAX as u32 { date(days < 0) } else { calendar::checked_date(days.into()) }
}

#[inline]
pub fn admitted_timestamp(micros: i64) -> Result<i64> {
    if micros.unsigned_abs() >= i64::MAX as u64 { timestamp(micros < 0) } else { calendar::checked_timestamp(micros) }
}

/// A flat column as DuckDB writes it to Arrow and Parquet. None unless it has an infinite date or timestamp.
pub fn with_foreign_infinities(array: &ArrayRef) -> Option<ArrayRef> {
    fn replaced<T: ArrowPrimitiveType>(
        array: &ArrayRef,
        foreign: fn(T::Native) -> Option<T::Native>,
    ) -> Option<ArrayRef> {
        let times = array.as_primitive::<T>();
        let may_have = times.values().iter().fold(false, |any, &time| any | foreign(time).is_some());
        (may_have && times.iter().flatten().any(|time| foreign(time).is_some())).then(|| {
            let times = times.unary::<_, T>(|time| foreign(time).unwrap_or(time));
            Arc::new(times.with_data_type(array.data_type().clone())) as ArrayRef
        })
    }
    match array.data_type() {
        DataType::Date32 => {
            replaced::<Date32Type>(array, |days| is_infinite_date(days).then(|| days.signum() * i32::MAX))
        }
        DataType::Timestamp(..) => {
            replaced::<TimestampMicrosecondType>(array, |time| is_infinite(time).then(|| time.signum() * i64::MAX))
        }
        _ => None,
    }
}

/// A bound from another system's metadata, as a bound of the values that we read.
pub fn own_bound(bound: Value, ty: Type) -> Value {
    match (bound, ty.unrounded()) {
        (Value::Int(days), Type::Date) => Value::Int(days.clamp((-DAYS).into(), DAYS.into())),
        (Value::Int(micros), Type::Timestamp | Type::TimestampTz) => Value::Int(micros.clamp(-MICROS, MICROS)),
        (other, _) => other,
    }
}
