//! The types of the elements of arrays.

use serde::{Deserialize, Serialize};

use crate::{Numeric, Registry, Temporal, Type};

/// Any `Type` but an array and the unknown one. It is an enum of its own so that a `Type` needs no box and stays `Copy`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Element {
    Boolean,
    SmallInt,
    Integer,
    BigInt,
    Numeric(Numeric),
    Real,
    Double,
    Text,
    Varchar(Limit),
    Bytea,
    Date,
    Timestamp,
    TimestampTz,
    Interval,
    Uuid,
    LongNumeric,
    Rounded(Temporal, u8),
    Time,
    Char(Length),
    Bpchar,
    Json,
    Jsonb,
    Oid,
    Name,
    Letter,
    Reg(Registry),
    /// A smallint of the catalog's `int2vector`, which is written without braces and counts its elements from zero.
    OfVector,
    Enum(crate::enums::EnumId),
}

// Every column, expression and parameter has a type, and limits on their numbers are set by their bytes.
const _: () = assert!(size_of::<Type>() == 8);

/// A number of characters, which is at most 10,485,760. In three bytes, it lets an `Element` fit into four.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "u32", into = "u32")]
pub struct Length([u8; 3]);

impl From<u32> for Length {
    fn from(length: u32) -> Self {
        let [low @ .., _] = length.to_le_bytes();
        Self(low)
    }
}

impl From<Length> for u32 {
    fn from(Length([a, b, c]): Length) -> Self {
        Self::from_le_bytes([a, b, c, 0])
    }
}

/// A `Length`, or none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Option<u32>", into = "Option<u32>")]
pub struct Limit(Length);

const NO_LIMIT: Limit = Limit(Length([u8::MAX; 3]));

impl From<Option<u32>> for Limit {
    fn from(limit: Option<u32>) -> Self {
        limit.map_or(NO_LIMIT, |length| Self(length.into()))
    }
}

impl From<Limit> for Option<u32> {
    fn from(limit: Limit) -> Self {
        (limit != NO_LIMIT).then(|| limit.0.into())
    }
}

macro_rules! twins {
    ($($name:ident $(($($field:ident),*))?),*) => {
        impl Element {
            pub fn ty(self) -> Type {
                match self {
                    $(Self::$name $(($($field),*))? => Type::$name $(($($field.into()),*))?,)*
                    Self::OfVector => Type::SmallInt,
                }
            }
        }

        impl Type {
            /// The type of an array of such values, if there is one.
            pub fn array(self) -> Option<Self> {
                Some(Self::Array(match self {
                    $(Self::$name $(($($field),*))? => Element::$name $(($($field.into()),*))?,)*
                    Self::Array(_) | Self::Unknown => return None,
                }))
            }
        }
    };
}

twins! {
    Boolean, SmallInt, Integer, BigInt, Numeric(digits), Real, Double, Text, Varchar(limit), Bytea, Date, Timestamp,
    TimestampTz, Interval, Uuid, LongNumeric, Rounded(temporal, digits), Time, Char(length), Bpchar, Json, Jsonb, Oid,
    Name, Letter, Reg(registry), Enum(id)
}

impl Type {
    /// The type of its elements, if it is an array.
    pub fn element(self) -> Option<Self> {
        if let Self::Array(element) = self { Some(element.ty()) } else { None }
    }

    /// The type of its elements, or itself if it is no array.
    pub fn scalar(self) -> Self {
        self.element().unwrap_or(self)
    }

    pub fn is_array(self) -> bool {
        matches!(self, Self::Array(_))
    }
}
