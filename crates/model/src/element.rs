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
    Varchar(Option<u32>),
    Bytea,
    Date,
    Timestamp,
    TimestampTz,
    Interval,
    Uuid,
    LongNumeric,
    Rounded(Temporal, u8),
    Time,
    Char(u32),
    Bpchar,
    Json,
    Jsonb,
    Oid,
    Name,
    Letter,
    Reg(Registry),
}

macro_rules! twins {
    ($($name:ident $(($($field:ident),*))?),*) => {
        impl Element {
            pub fn ty(self) -> Type {
                match self {
                    $(Self::$name $(($($field),*))? => Type::$name $(($($field),*))?,)*
                }
            }
        }

        impl Type {
            /// The type of an array of such values, if there is one.
            pub fn array(self) -> Option<Self> {
                Some(Self::Array(match self {
                    $(Self::$name $(($($field),*))? => Element::$name $(($($field),*))?,)*
                    Self::Array(_) | Self::Unknown => return None,
                }))
            }
        }
    };
}

twins! {
    Boolean, SmallInt, Integer, BigInt, Numeric(digits), Real, Double, Text, Varchar(limit), Bytea, Date, Timestamp,
    TimestampTz, Interval, Uuid, LongNumeric, Rounded(temporal, digits), Time, Char(length), Bpchar, Json, Jsonb, Oid,
    Name, Letter, Reg(registry)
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
