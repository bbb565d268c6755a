//! Physical types: what a column is to code that only moves, hashes, compares, spills, encodes or stores its values.
//!
//! Several SQL types share one, so such code never hears of a new SQL type. Each has exactly one Arrow type when it is
//! flat, and no two have the same. So to match on a flat array's `DataType` is to match on its physical type.

use arrow::datatypes::{DataType, IntervalUnit, TimeUnit};

use crate::Numeric;

/// It decides how values are laid out, which are equal, how they sort, and their key hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Physical {
    Boolean,
    Int16,
    Int32,
    Int64,
    /// 32 bits, which hash as the timestamp of their midnight.
    Days,
    /// 64 bits. Segments record `is_utc` for other readers of Parquet.
    Timestamp {
        is_utc: bool,
    },
    /// 128 bits, which hash alike at every scale.
    Decimal(Numeric),
    Float32,
    Float64,
    /// Months, days and nanoseconds, which compare by their sum.
    Interval,
    Utf8,
    Bytes,
    Bytes16,
    /// Bytes that compare and hash by their *key*, which leaves out the ones and twos at their end. Those say how the
    /// value is spelled, as the trailing zeros of a `long_numeric` do.
    KeyedBytes,
}

impl Physical {
    /// The type of a flat array.
    pub fn arrow(self) -> DataType {
        match self {
            Self::Boolean => DataType::Boolean,
            Self::Int16 => DataType::Int16,
            Self::Int32 => DataType::Int32,
            Self::Int64 => DataType::Int64,
            Self::Days => DataType::Date32,
            Self::Timestamp { is_utc } => DataType::Timestamp(TimeUnit::Microsecond, is_utc.then(|| "+00:00".into())),
            Self::Decimal(numeric) => DataType::Decimal128(numeric.precision, numeric.scale as i8),
            Self::Float32 => DataType::Float32,
            Self::Float64 => DataType::Float64,
            Self::Interval => DataType::Interval(IntervalUnit::MonthDayNano),
            Self::Utf8 => DataType::Utf8,
            Self::Bytes => DataType::Binary,
            Self::Bytes16 => DataType::FixedSizeBinary(16),
            // Not `Binary`, so that an array tells by itself how its values compare and hash.
            Self::KeyedBytes => DataType::LargeBinary,
        }
    }

    /// Panics unless it is the type of a flat array of ours.
    pub fn of(flat: &DataType) -> Self {
        match flat {
            DataType::Boolean => Self::Boolean,
            DataType::Int16 => Self::Int16,
            DataType::Int32 => Self::Int32,
            DataType::Int64 => Self::Int64,
            DataType::Date32 => Self::Days,
            DataType::Timestamp(_, zone) => Self::Timestamp { is_utc: zone.is_some() },
            &DataType::Decimal128(precision, scale) => Self::Decimal(Numeric { precision, scale: scale as u8 }),
            DataType::Float32 => Self::Float32,
            DataType::Float64 => Self::Float64,
            DataType::Interval(_) => Self::Interval,
            DataType::Utf8 => Self::Utf8,
            DataType::Binary => Self::Bytes,
            DataType::FixedSizeBinary(_) => Self::Bytes16,
            DataType::LargeBinary => Self::KeyedBytes,
            other => panic!("{other} is not the flat form of any physical type"),
        }
    }

    /// Whether its values fit in an `i64`, and compare as that does.
    pub fn is_integer(self) -> bool {
        matches!(self, Self::Boolean | Self::Int16 | Self::Int32 | Self::Int64 | Self::Days | Self::Timestamp { .. })
    }

    pub fn varies_in_length(self) -> bool {
        matches!(self, Self::Utf8 | Self::Bytes | Self::KeyedBytes)
    }

    /// Whether two values can be equal and yet be told apart, as 1.5 and 1.50 can, 0.0 and -0.0, or '1 day' and '24 hours'.
    pub fn has_equal_spellings(self) -> bool {
        matches!(self, Self::KeyedBytes | Self::Float32 | Self::Float64 | Self::Interval)
    }
}
