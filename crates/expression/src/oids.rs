//! Our types under the names and numbers by which PostgreSQL's catalog and its clients know them.

use model::{Numeric, Temporal, Type};

/// Each with its OID, its length in bytes, which is -1 where it varies, and its name in `pg_type`.
const TYPES: &[(Type, u32, i16, &str)] = &[
    (Type::Boolean, 16, 1, "bool"),
    (Type::SmallInt, 21, 2, "int2"),
    (Type::Integer, 23, 4, "int4"),
    (Type::BigInt, 20, 8, "int8"),
    (Type::LongNumeric, 1700, -1, "numeric"),
    (Type::Real, 700, 4, "float4"),
    (Type::Double, 701, 8, "float8"),
    (Type::Text, 25, -1, "text"),
    (Type::Varchar(None), 1043, -1, "varchar"),
    (Type::Bpchar, 1042, -1, "bpchar"),
    (Type::Bytea, 17, -1, "bytea"),
    (Type::Date, 1082, 4, "date"),
    (Type::Time, 1083, 8, "time"),
    (Type::Timestamp, 1114, 8, "timestamp"),
    (Type::TimestampTz, 1184, 8, "timestamptz"),
    (Type::Interval, 1186, 16, "interval"),
    (Type::Uuid, 2950, 16, "uuid"),
];

/// PostgreSQL counts the header of a variable-length value in a type's modifier.
const MODIFIER_OFFSET: i32 = 4;

/// An interval's modifier also says which fields it has.
const ALL_INTERVAL_FIELDS: i32 = 0x7fff << 16;

/// None if it is none of ours. A negative modifier is none.
pub fn type_of(oid: u32, modifier: i32) -> Option<Type> {
    let &(ty, ..) = TYPES.iter().find(|(_, known, ..)| *known == oid)?;
    Some(match (ty, u32::try_from(modifier.saturating_sub(MODIFIER_OFFSET))) {
        (Type::Varchar(_) | Type::Bpchar, Ok(length)) => ty.modified(length)?,
        (Type::LongNumeric, Ok(digits)) => {
            Type::numeric((digits >> 16).try_into().ok()?, (digits as u16).try_into().ok()?)
        }
        _ if ty.is_string() => ty,
        _ => u32::try_from(modifier).ok().and_then(|modifier| ty.modified(modifier & 0xffff)).unwrap_or(ty),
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
        Type::Varchar(Some(length)) | Type::Char(length) => length as i32 + MODIFIER_OFFSET,
        Type::Numeric(Numeric { precision, scale }) => {
            (i32::from(precision) << 16 | i32::from(scale)) + MODIFIER_OFFSET
        }
        Type::Rounded(Temporal::Interval, digits) => ALL_INTERVAL_FIELDS | i32::from(digits),
        Type::Rounded(_, digits) => digits.into(),
        _ => -1,
    }
}

pub fn without_modifier(ty: Type) -> Type {
    if ty == Type::Unknown { Type::Text } else { ty.unmodified() }
}

/// PostgreSQL's own name for the type, which is also the name of a result column that is only a cast.
pub fn type_name(ty: Type) -> &'static str {
    entry(ty).3
}

pub fn type_named(name: &str) -> Option<Type> {
    TYPES.iter().find(|(.., known)| *known == name).map(|(ty, ..)| *ty)
}

fn entry(ty: Type) -> (Type, u32, i16, &'static str) {
    *TYPES.iter().find(|(listed, ..)| *listed == without_modifier(ty)).expect("every type is listed")
}
