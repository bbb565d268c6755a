//! Rounding to a precision of seconds.

use std::sync::Arc;

use arrow::{array::*, datatypes::*};
use model::{Temporal, Type};

use crate::{
    calendar::{self, YEAR_2000_MICROS},
    infinity::is_infinite,
};

/// Rounds values of `ty`, if it has a precision. One at the very end of its type's range is cut instead, to stay within it.
pub fn round_seconds(array: ArrayRef, ty: Type) -> ArrayRef {
    let Type::Rounded(temporal, digits) = ty else { return array };
    let unit = 10_i64.pow(6 - u32::from(digits));
    let round =
        |micros: i64, clamp: fn(i64) -> i64| clamp(micros.saturating_add(micros.signum() * (unit / 2))) / unit * unit;
    match temporal {
        Temporal::Timestamp | Temporal::TimestampTz => {
            let clamp =
                |since: i64| calendar::clamped_timestamp(since.saturating_add(YEAR_2000_MICROS)) - YEAR_2000_MICROS;
            each::<TimestampMicrosecondType>(&array, |time| match is_infinite(time) {
                true => time,
                false => YEAR_2000_MICROS + round(time.saturating_sub(YEAR_2000_MICROS), clamp),
            })
        }
        Temporal::Time => each::<Int64Type>(&array, |time| round(time, |micros| micros)),
        Temporal::Interval => each::<IntervalMonthDayNanoType>(&array, |span| {
            let micros = round(span.nanoseconds / 1000, |micros| micros.clamp(i64::MIN / 1000, i64::MAX / 1000));
            IntervalMonthDayNano { nanoseconds: micros * 1000, ..span }
        }),
    }
}

fn each<T: ArrowPrimitiveType>(array: &ArrayRef, change: impl Fn(T::Native) -> T::Native) -> ArrayRef {
    Arc::new(array.as_primitive::<T>().unary::<_, T>(change).with_data_type(array.data_type().clone()))
}
