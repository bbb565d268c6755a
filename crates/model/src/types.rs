use std::{fmt, sync::Arc};

use arrow::datatypes::{DataType, Field, IntervalUnit, Schema, SchemaRef, TimeUnit};
use serde::{Deserialize, Serialize};

/// A SQL type. Each has exactly one Arrow form.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Type {
    Boolean,
    SmallInt,
    Integer,
    BigInt,
    /// A numeric whose values all have one scale.
    Numeric(Numeric),
    Real,
    Double,
    Text,
    /// With the most characters that it may hold.
    Varchar(Option<u32>),
    Bytea,
    /// Days since 1970.
    Date,
    /// Microseconds since 1970.
    Timestamp,
    /// Microseconds since 1970, UTC.
    TimestampTz,
    Interval,
    Uuid,
    /// A quoted literal, NULL or parameter whose context has not yet given it a type. No plan contains it.
    Unknown,
    /// A numeric whose values each have their own scale. See `long_numeric`.
    LongNumeric,
}

/// A decimal of at most 38 digits, held as a 128-bit integer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Numeric {
    pub precision: u8,
    pub scale: u8,
}

impl Type {
    pub const fn numeric(precision: u8, scale: u8) -> Self {
        Self::Numeric(Numeric { precision, scale })
    }

    pub fn is_numeric(self) -> bool {
        matches!(self, Self::Numeric(_) | Self::LongNumeric)
    }

    pub fn arrow(self) -> DataType {
        match self {
            Self::Boolean => DataType::Boolean,
            Self::SmallInt => DataType::Int16,
            Self::Integer => DataType::Int32,
            Self::BigInt => DataType::Int64,
            Self::Numeric(numeric) => DataType::Decimal128(numeric.precision, numeric.scale as i8),
            // Not `Binary`, so that an array tells by itself how its values compare and hash.
            Self::LongNumeric => DataType::LargeBinary,
            Self::Real => DataType::Float32,
            Self::Double => DataType::Float64,
            Self::Text | Self::Varchar(_) | Self::Unknown => DataType::Utf8,
            Self::Bytea => DataType::Binary,
            Self::Date => DataType::Date32,
            Self::Timestamp => DataType::Timestamp(TimeUnit::Microsecond, None),
            Self::TimestampTz => DataType::Timestamp(TimeUnit::Microsecond, Some("+00:00".into())),
            Self::Interval => DataType::Interval(IntervalUnit::MonthDayNano),
            Self::Uuid => DataType::FixedSizeBinary(16),
        }
    }

    /// Whether two of its values can be equal and yet be told apart, as 1.5 and 1.50 can, 0.0 and -0.0, or '1 day' and '24 hours'.
    pub fn has_equal_spellings(self) -> bool {
        matches!(self, Self::LongNumeric | Self::Real | Self::Double | Self::Interval)
    }

    /// Whether a cast to `wider` changes neither a value nor its key hash, so that partitioning survives it.
    pub fn widens_to(self, wider: Self) -> bool {
        match (self, wider) {
            (Self::Real, Self::Double) | (Self::Date, Self::Timestamp) => true,
            (Self::Text | Self::Varchar(_), Self::Text | Self::Varchar(None)) => true,
            (Self::SmallInt, Self::Integer | Self::BigInt) | (Self::Integer, Self::BigInt) => true,
            // A value with too many leading digits is an error, not another value.
            (Self::SmallInt | Self::Integer | Self::BigInt, Self::Numeric(_)) => true,
            (Self::Numeric(from), Self::Numeric(to)) => to.scale >= from.scale,
            (Self::SmallInt | Self::Integer | Self::BigInt | Self::Numeric(_), Self::LongNumeric) => true,
            _ => self == wider,
        }
    }
}

/// The schema of every batch whose columns have these types.
pub fn schema_of(types: impl IntoIterator<Item = Type>) -> SchemaRef {
    let fields = types.into_iter().enumerate().map(|(at, ty)| Field::new(format!("c{at}"), ty.arrow(), true));
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}

impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Boolean => "boolean",
            Self::SmallInt => "smallint",
            Self::Integer => "integer",
            Self::BigInt => "bigint",
            Self::Numeric(_) | Self::LongNumeric => "numeric",
            Self::Real => "real",
            Self::Double => "double precision",
            Self::Text => "text",
            Self::Varchar(_) => "character varying",
            Self::Bytea => "bytea",
            Self::Date => "date",
            Self::Timestamp => "timestamp without time zone",
            Self::TimestampTz => "timestamp with time zone",
            Self::Interval => "interval",
            Self::Uuid => "uuid",
            Self::Unknown => "unknown",
        })
    }
}
