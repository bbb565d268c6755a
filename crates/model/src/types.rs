use std::{cell::RefCell, fmt, sync::Arc};

use arrow::datatypes::{DataType, Field, FieldRef, Fields, Schema, SchemaRef};
use serde::{Deserialize, Serialize};

use crate::{Element, Physical};

/// A SQL type: what values mean, and how they are read and printed. `physical` says how they are held.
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
    /// Such as `timestamp(3)`: its seconds are rounded to this many digits, which are fewer than six.
    Rounded(Temporal, u8),
    /// Microseconds since midnight, up to 24:00.
    Time,
    /// `char(n)`. Values are held without their trailing spaces, which mean nothing, and are padded when they are printed.
    Char(u32),
    /// A `char` whose values each have their own length, as where two lengths meet. See `padded_text`.
    Bpchar,
    /// Of one dimension, numbered from one. The `expression` crate describes its bytes, and those of a `Jsonb`.
    Array(Element),
    /// Valid JSON, as it was written.
    Json,
    Jsonb,
    /// The number of an object in `pg_catalog`: 32 bits without a sign.
    Oid,
    /// A text of at most 63 bytes.
    Name,
    /// `"char"`: one byte, held as the text that it prints as.
    Letter,
    /// Such as `regclass`: an OID that prints as a name. It is held as the OID in four bytes, and then the name.
    Reg(Registry),
    Enum(crate::enums::EnumId),
}

/// What the OID of a `Type::Reg` stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Registry {
    Class,
    Type,
    Namespace,
    Role,
    Proc,
}

/// The types that count microseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Temporal {
    Timestamp,
    TimestampTz,
    Interval,
    Time,
}

/// A decimal of at most 38 digits, held as a 128-bit integer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Numeric {
    pub precision: u8,
    pub scale: u8,
}

impl Type {
    pub const TEXTS: Self = Self::Array(Element::Text);
    pub const VECTOR: Self = Self::Array(Element::OfVector);

    pub const fn numeric(precision: u8, scale: u8) -> Self {
        Self::Numeric(Numeric { precision, scale })
    }

    pub fn is_numeric(self) -> bool {
        matches!(self, Self::Numeric(_) | Self::LongNumeric)
    }

    /// Whether `other` is a number of more digits, as which this type's stored values can be read. They hash alike.
    pub fn is_narrower_than(self, other: Self) -> bool {
        match (self, other) {
            (Self::SmallInt, Self::Integer | Self::BigInt) | (Self::Integer, Self::BigInt) => true,
            (Self::Numeric(old), Self::Numeric(new)) => old.scale == new.scale && old.precision < new.precision,
            _ => false,
        }
    }

    pub fn is_padded(self) -> bool {
        matches!(self, Self::Char(_) | Self::Bpchar)
    }

    pub fn is_string(self) -> bool {
        matches!(self, Self::Text | Self::Varchar(_) | Self::Name) || self.is_padded()
    }

    pub fn physical(self) -> Physical {
        match self {
            Self::Boolean => Physical::Boolean,
            Self::SmallInt => Physical::Int16,
            Self::Integer => Physical::Int32,
            Self::BigInt | Self::Time | Self::Oid => Physical::Int64,
            Self::Numeric(numeric) => Physical::Decimal(numeric),
            Self::LongNumeric | Self::Bpchar | Self::Array(_) | Self::Jsonb => Physical::KeyedBytes,
            Self::Real => Physical::Float32,
            Self::Double => Physical::Float64,
            Self::Text | Self::Varchar(_) | Self::Char(_) | Self::Unknown => Physical::Utf8,
            Self::Json | Self::Name | Self::Letter | Self::Enum(_) => Physical::Utf8,
            Self::Bytea | Self::Reg(_) => Physical::Bytes,
            Self::Date => Physical::Days,
            Self::Timestamp => Physical::Timestamp { is_utc: false },
            Self::TimestampTz => Physical::Timestamp { is_utc: true },
            Self::Interval => Physical::Interval,
            Self::Uuid => Physical::Bytes16,
            Self::Rounded(..) => self.unrounded().physical(),
        }
    }

    /// The type of a flat array of its values.
    pub fn arrow(self) -> DataType {
        self.physical().arrow()
    }

    pub fn has_equal_spellings(self) -> bool {
        // Within an array, a `char(n)` keeps its spaces, but all have the same length.
        self.scalar().physical().has_equal_spellings()
    }

    /// Without its length, precision or scale.
    pub fn unmodified(self) -> Self {
        match self {
            Self::Numeric(_) => Self::LongNumeric,
            Self::Varchar(_) => Self::Varchar(None),
            Self::Char(_) => Self::Bpchar,
            Self::Array(element) => element.ty().unmodified().array().unwrap_or(self),
            _ => self.unrounded(),
        }
    }

    /// Without a precision of seconds, which only casts and stores heed.
    pub fn unrounded(self) -> Self {
        let Self::Rounded(temporal, _) = self else { return self };
        match temporal {
            Temporal::Timestamp => Self::Timestamp,
            Temporal::TimestampTz => Self::TimestampTz,
            Temporal::Interval => Self::Interval,
            Temporal::Time => Self::Time,
        }
    }

    /// With a length, or a precision of seconds. `None` if it can have neither.
    pub fn modified(self, number: u32) -> Option<Self> {
        let rounded = |temporal| if number < 6 { Self::Rounded(temporal, number as u8) } else { self };
        Some(match self {
            Self::Varchar(_) => Self::Varchar(Some(number)),
            Self::Bpchar => Self::Char(number),
            Self::Timestamp => rounded(Temporal::Timestamp),
            Self::TimestampTz => rounded(Temporal::TimestampTz),
            Self::Interval => rounded(Temporal::Interval),
            Self::Time => rounded(Temporal::Time),
            _ => return None,
        })
    }

    /// What follows its name, such as `(12,2)`, or nothing.
    pub fn modifier_text(self) -> String {
        match self {
            Self::Numeric(Numeric { precision, scale }) => format!("({precision},{scale})"),
            Self::Varchar(Some(length)) | Self::Char(length) => format!("({length})"),
            Self::Rounded(_, digits) => format!("({digits})"),
            Self::Array(element) => element.ty().modifier_text(),
            _ => String::new(),
        }
    }

    /// Whether a cast to `wider` changes neither a value nor its key hash, so that partitioning survives it.
    pub fn widens_to(self, wider: Self) -> bool {
        match (self, wider) {
            (Self::Real, Self::Double) | (Self::Date, Self::Timestamp) => true,
            (Self::Text | Self::Varchar(_) | Self::Char(_), Self::Text | Self::Varchar(None)) => true,
            (Self::SmallInt, Self::Integer | Self::BigInt) | (Self::Integer, Self::BigInt) => true,
            // A value with too many leading digits is an error, not another value.
            (Self::SmallInt | Self::Integer | Self::BigInt, Self::Numeric(_)) => true,
            (Self::Numeric(from), Self::Numeric(to)) => to.scale >= from.scale,
            (Self::SmallInt | Self::Integer | Self::BigInt | Self::Numeric(_), Self::LongNumeric) => true,
            _ => self == wider || self.unrounded() == wider,
        }
    }
}

/// The schema of every flat batch whose columns have these types.
pub fn schema_of(types: impl IntoIterator<Item = Type>) -> SchemaRef {
    Arc::new(Schema::new(types.into_iter().enumerate().map(|(at, ty)| field(at, ty)).collect::<Fields>()))
}

/// Every operator of every query makes schemas, so a thread keeps the fields that it made last.
fn field(position: usize, ty: Type) -> FieldRef {
    const KEPT_POSITIONS: usize = 24;
    const KEPT_TYPES: usize = 12;
    thread_local!(static KEPT: RefCell<[Vec<(Type, FieldRef)>; KEPT_POSITIONS]> = RefCell::default());
    let make = || Arc::new(Field::new(format!("c{position}"), ty.arrow(), true));
    KEPT.with_borrow_mut(|kept| {
        let Some(kept) = kept.get_mut(position) else { return make() };
        if let Some((_, field)) = kept.iter().find(|(known, _)| *known == ty) {
            return field.clone();
        }
        kept.truncate(KEPT_TYPES - 1);
        kept.insert(0, (ty, make()));
        kept[0].1.clone()
    })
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
            Self::Char(_) | Self::Bpchar => "character",
            Self::Bytea => "bytea",
            Self::Date => "date",
            Self::Timestamp => "timestamp without time zone",
            Self::TimestampTz => "timestamp with time zone",
            Self::Interval => "interval",
            Self::Time => "time without time zone",
            Self::Uuid => "uuid",
            Self::Unknown => "unknown",
            Self::Json => "json",
            Self::Jsonb => "jsonb",
            Self::Oid => "oid",
            Self::Name => "name",
            Self::Enum(_) => "enum",
            Self::Letter => "\"char\"",
            Self::Reg(Registry::Class) => "regclass",
            Self::Reg(Registry::Type) => "regtype",
            Self::Reg(Registry::Namespace) => "regnamespace",
            Self::Reg(Registry::Role) => "regrole",
            Self::Reg(Registry::Proc) => "regproc",
            Self::Array(element) => return write!(f, "{}[]", element.ty()),
            Self::Rounded(..) => return self.unrounded().fmt(f),
        })
    }
}
