use std::{cmp::Ordering, hash, sync::Arc};

use arrow::{array::*, datatypes::*};
use serde::{Deserialize, Serialize};

use crate::{
    Physical, Type,
    form::{Form, flatten},
    hash::canonical_float,
};

/// One value. Its `Type` is kept beside it, and only values of one type may be compared.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Value {
    Null,
    Boolean(bool),
    /// An integer of any width, a date or a timestamp.
    Int(i64),
    /// The digits, without the decimal point.
    Numeric(i128),
    Float(Float),
    Text(String),
    /// A bytea or a uuid.
    Bytes(Vec<u8>),
    Interval {
        months: i32,
        days: i32,
        nanos: i64,
    },
    /// See `long_numeric` and `padded_text`. Values that differ only in their scales are neighbours in this order, but not equal.
    LongNumeric(Vec<u8>),
}

impl Value {
    pub fn from_array(array: &dyn Array, row: usize) -> Self {
        if Form::of(array) != Form::Flat {
            return Self::from_array(&flatten(&array.slice(row, 1)), 0);
        }
        if array.is_null(row) {
            return Self::Null;
        }
        match Physical::of(array.data_type()) {
            Physical::Boolean => Self::Boolean(array.as_boolean().value(row)),
            Physical::Int16 => Self::Int(array.as_primitive::<Int16Type>().value(row).into()),
            Physical::Int32 => Self::Int(array.as_primitive::<Int32Type>().value(row).into()),
            Physical::Int64 => Self::Int(array.as_primitive::<Int64Type>().value(row)),
            Physical::Days => Self::Int(array.as_primitive::<Date32Type>().value(row).into()),
            Physical::Timestamp { .. } => Self::Int(array.as_primitive::<TimestampMicrosecondType>().value(row)),
            Physical::Decimal(_) => Self::Numeric(array.as_primitive::<Decimal128Type>().value(row)),
            Physical::Float32 => Self::Float(Float(array.as_primitive::<Float32Type>().value(row).into())),
            Physical::Float64 => Self::Float(Float(array.as_primitive::<Float64Type>().value(row))),
            Physical::Utf8 => Self::Text(array.as_string::<i32>().value(row).into()),
            Physical::Bytes => Self::Bytes(array.as_binary::<i32>().value(row).into()),
            Physical::KeyedBytes => Self::LongNumeric(array.as_binary::<i64>().value(row).into()),
            Physical::Bytes16 => Self::Bytes(array.as_fixed_size_binary().value(row).into()),
            Physical::Interval => {
                let interval = array.as_primitive::<IntervalMonthDayNanoType>().value(row);
                Self::Interval { months: interval.months, days: interval.days, nanos: interval.nanoseconds }
            }
        }
    }

    /// Panics if a value is not of type `ty`.
    pub fn to_array<'a>(ty: Type, values: impl IntoIterator<Item = &'a Value>) -> ArrayRef {
        macro_rules! each {
            ($variant:pat => $native:expr) => {
                values.into_iter().map(|value| match value {
                    $variant => Some($native),
                    Self::Null => None,
                    other => panic!("{other:?} is not of type {ty}"),
                })
            };
        }
        match ty.physical() {
            Physical::Boolean => Arc::new(BooleanArray::from_iter(each!(Self::Boolean(v) => *v))),
            Physical::Int16 => Arc::new(Int16Array::from_iter(each!(Self::Int(v) => *v as i16))),
            Physical::Int32 => Arc::new(Int32Array::from_iter(each!(Self::Int(v) => *v as i32))),
            Physical::Int64 => Arc::new(Int64Array::from_iter(each!(Self::Int(v) => *v))),
            Physical::Days => Arc::new(Date32Array::from_iter(each!(Self::Int(v) => *v as i32))),
            Physical::Timestamp { .. } => {
                Arc::new(TimestampMicrosecondArray::from_iter(each!(Self::Int(v) => *v)).with_data_type(ty.arrow()))
            }
            Physical::Decimal(_) => {
                Arc::new(Decimal128Array::from_iter(each!(Self::Numeric(v) => *v)).with_data_type(ty.arrow()))
            }
            Physical::KeyedBytes => Arc::new(LargeBinaryArray::from_iter(each!(Self::LongNumeric(v) => v))),
            Physical::Float32 => Arc::new(Float32Array::from_iter(each!(Self::Float(v) => v.0 as f32))),
            Physical::Float64 => Arc::new(Float64Array::from_iter(each!(Self::Float(v) => v.0))),
            Physical::Utf8 => Arc::new(StringArray::from_iter(each!(Self::Text(v) => v))),
            Physical::Bytes => Arc::new(BinaryArray::from_iter(each!(Self::Bytes(v) => v))),
            Physical::Bytes16 => Arc::new(
                FixedSizeBinaryArray::try_from_sparse_iter_with_size(each!(Self::Bytes(v) => v), 16)
                    .expect("a uuid has 16 bytes"),
            ),
            Physical::Interval => Arc::new(IntervalMonthDayNanoArray::from_iter(
                each!(Self::Interval { months, days, nanos } => IntervalMonthDayNano::new(*months, *days, *nanos)),
            )),
        }
    }
}

/// Compares as in PostgreSQL: -0.0 equals 0.0, and NaN equals itself and exceeds all else.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Float(pub f64);

impl Ord for Float {
    fn cmp(&self, other: &Self) -> Ordering {
        canonical_float(self.0).total_cmp(&canonical_float(other.0))
    }
}

impl PartialOrd for Float {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Float {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Float {}

impl hash::Hash for Float {
    fn hash<H: hash::Hasher>(&self, state: &mut H) {
        canonical_float(self.0).to_bits().hash(state);
    }
}
