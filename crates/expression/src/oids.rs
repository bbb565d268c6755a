//! Our types under the numbers by which PostgreSQL's catalog and its clients know them.

use model::{Numeric, Type};

/// Each with its OID, and its length in bytes, which is -1 where it varies.
const TYPES: [(Type, u32, i16); 15] = [
    (Type::Boolean, 16, 1),
    (Type::SmallInt, 21, 2),
    (Type::Integer, 23, 4),
    (Type::BigInt, 20, 8),
    (Type::LongNumeric, 1700, -1),
    (Type::Real, 700, 4),
    (Type::Double, 701, 8),
    (Type::Text, 25, -1),
    (Type::Varchar(None), 1043, -1),
    (Type::Bytea, 17, -1),
    (Type::Date, 1082, 4),
    (Type::Timestamp, 1114, 8),
    (Type::TimestampTz, 1184, 8),
    (Type::Interval, 1186, 16),
    (Type::Uuid, 2950, 16),
];

/// PostgreSQL counts the header of a variable-length value in a type's modifier.
const MODIFIER_OFFSET: i32 = 4;

/// None if it is none of ours. A negative modifier is none.
pub fn type_of(oid: u32, modifier: i32) -> Option<Type> {
    let (ty, ..) = TYPES.into_iter().find(|(_, known, _)| *known == oid)?;
    Some(match (ty, u32::try_from(modifier.saturating_sub(MODIFIER_OFFSET))) {
        (Type::Varchar(_), Ok(length)) => Type::Varchar(Some(length)),
        (Type::LongNumeric, Ok(digits)) => {
            Type::numeric((digits >> 16).try_into().ok()?, (digits as u16).try_into().ok()?)
        }
        _ => ty,
    })
}

pub fn oid(ty: Type) -> u32 {
    entry(ty).1
}

pub fn length(ty: Type) -> i16 {
    entry(ty).2
}

/// Its length, or its precision and scale, in one number. It is -1 if there is none.
pub fn modifier(ty: Type) -> i32 {
    match ty {
        Type::Varchar(Some(length)) => length as i32 + MODIFIER_OFFSET,
        Type::Numeric(Numeric { precision, scale }) => {
            (i32::from(precision) << 16 | i32::from(scale)) + MODIFIER_OFFSET
        }
        _ => -1,
    }
}

pub fn without_modifier(ty: Type) -> Type {
    match ty {
        Type::Numeric(_) => Type::LongNumeric,
        Type::Varchar(_) => Type::Varchar(None),
        Type::Unknown => Type::Text,
        _ => ty,
    }
}

fn entry(ty: Type) -> (Type, u32, i16) {
    TYPES.into_iter().find(|(listed, ..)| *listed == without_modifier(ty)).expect("every type is listed")
}
