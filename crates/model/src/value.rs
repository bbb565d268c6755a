use std::{cmp::Ordering, hash, sync::Arc};

use arrow::{array::*, datatypes::*};
use serde::{Deserialize, Serialize};

use crate::{Type, hash::canonical_float};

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
    /// See `long_numeric`. Values that differ only in their scales are neighbours in this order, but not equal.
    LongNumeric(Vec<u8>),
}

impl Value {
    pub fn from_array(array: &dyn Array, row: usize) -> Self {
        if array.is_null(row) {
            return Self::Null;
        }
        match array.data_type() {
            DataType::Boolean => Self::Boolean(array.as_boolean().value(row)),
            DataType::Int16 => Self::Int(array.as_primitive::<Int16Type>().value(row).into()),
            DataType::Int32 => Self::Int(array.as_primitive::<Int32Type>().value(row).into()),
            DataType::Int64 => Self::Int(array.as_primitive::<Int64Type>().value(row)),
            DataType::Date32 => Self::Int(array.as_primitive::<Date32Type>().value(row).into()),
            DataType::Timestamp(..) => Self::Int(array.as_primitive::<TimestampMicrosecondType>().value(row)),
            DataType::Decimal128(..) => Self::Numeric(array.as_primitive::<Decimal128Type>().value(row)),
            DataType::Float32 => Self::Float(Float(array.as_primitive::<Float32Type>().value(row).into())),
            DataType::Float64 => Self::Float(Float(array.as_primitive::<Float64Type>().value(row))),
            DataType::Utf8 => Self::Text(array.as_string::<i32>().value(row).into()),
            DataType::Binary => Self::Bytes(array.as_binary::<i32>().value(row).into()),
            DataType::LargeBinary => Self::LongNumeric(array.as_binary::<i64>().value(row).into()),
            DataType::FixedSizeBinary(_) => Self::Bytes(array.as_fixed_size_binary().value(row).into()),
            DataType::Interval(_) => {
                let interval = array.as_primitive::<IntervalMonthDayNanoType>().value(row);
                Self::Interval { months: interval.months, days: interval.days, nanos: interval.nanoseconds }
            }
            other => panic!("{other} is not the Arrow form of any SQL type"),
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
        match ty {
            Type::Boolean => Arc::new(BooleanArray::from_iter(each!(Self::Boolean(v) => *v))),
            Type::SmallInt => Arc::new(Int16Array::from_iter(each!(Self::Int(v) => *v as i16))),
            Type::Integer => Arc::new(Int32Array::from_iter(each!(Self::Int(v) => *v as i32))),
            Type::BigInt => Arc::new(Int64Array::from_iter(each!(Self::Int(v) => *v))),
            Type::Date => Arc::new(Date32Array::from_iter(each!(Self::Int(v) => *v as i32))),
            Type::Timestamp | Type::TimestampTz => {
                Arc::new(TimestampMicrosecondArray::from_iter(each!(Self::Int(v) => *v)).with_data_type(ty.arrow()))
            }
            Type::Numeric(_) => {
                Arc::new(Decimal128Array::from_iter(each!(Self::Numeric(v) => *v)).with_data_type(ty.arrow()))
            }
            Type::LongNumeric => Arc::new(LargeBinaryArray::from_iter(each!(Self::LongNumeric(v) => v))),
            Type::Real => Arc::new(Float32Array::from_iter(each!(Self::Float(v) => v.0 as f32))),
            Type::Double => Arc::new(Float64Array::from_iter(each!(Self::Float(v) => v.0))),
            Type::Text | Type::Varchar(_) | Type::Unknown => {
                Arc::new(StringArray::from_iter(each!(Self::Text(v) => v)))
            }
            Type::Bytea => Arc::new(BinaryArray::from_iter(each!(Self::Bytes(v) => v))),
            Type::Uuid => Arc::new(
                FixedSizeBinaryArray::try_from_sparse_iter_with_size(each!(Self::Bytes(v) => v), 16)
                    .expect("a uuid has 16 bytes"),
            ),
            Type::Interval => Arc::new(IntervalMonthDayNanoArray::from_iter(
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
