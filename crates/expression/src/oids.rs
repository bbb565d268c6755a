//! Our types under the names and numbers by which PostgreSQL's catalog and its clients know them.

use model::{Numeric, Registry, Temporal, Type};

/// A type with its OID, its length in bytes, which is -1 where it varies, its name in `pg_type`, and the OID of its arrays.
type Entry = (Type, u32, i16, &'static str, u32);

const TYPES: &[Entry] = &[
    (Type::Boolean, 16, 1, "bool", 1000),
    (Type::SmallInt, 21, 2, "int2", 1005),
    (Type::Integer, 23, 4, "int4", 1007),
    (Type::BigInt, 20, 8, "int8", 1016),
    (Type::LongNumeric, 1700, -1, "numeric", 1231),
    (Type::Real, 700, 4, "float4", 1021),
    (Type::Double, 701, 8, "float8", 1022),
    (Type::Text, 25, -1, "text", 1009),
    (Type::Varchar(None), 1043, -1, "varchar", 1015),
    (Type::Bpchar, 1042, -1, "bpchar", 1014),
    (Type::Bytea, 17, -1, "bytea", 1001),
    (Type::Date, 1082, 4, "date", 1182),
    (Type::Time, 1083, 8, "time", 1183),
    (Type::Timestamp, 1114, 8, "timestamp", 1115),
    (Type::TimestampTz, 1184, 8, "timestamptz", 1185),
    (Type::Interval, 1186, 16, "interval", 1187),
    (Type::Uuid, 2950, 16, "uuid", 2951),
    (Type::Json, 114, -1, "json", 199),
    (Type::Jsonb, 3802, -1, "jsonb", 3807),
    (Type::Oid, 26, 4, "oid", 1028),
    (Type::Name, 19, 64, "name", 1003),
    (Type::Letter, 18, 1, "char", 1002),
    (Type::Reg(Registry::Class), 2205, 4, "regclass", 2210),
    (Type::Reg(Registry::Type), 2206, 4, "regtype", 2211),
    (Type::Reg(Registry::Namespace), 4089, 4, "regnamespace", 4090),
    (Type::Reg(Registry::Role), 4096, 4, "regrole", 4097),
    (Type::Reg(Registry::Proc), 24, 4, "regproc", 1008),
];

/// PostgreSQL counts the header of a variable-length value in a type's modifier.
const MODIFIER_OFFSET: i32 = 4;

/// An interval's modifier also says which fields it has.
const ALL_INTERVAL_FIELDS: i32 = 0x7fff << 16;

/// None if it is none of ours. A negative modifier is none.
pub fn type_of(oid: u32, modifier: i32) -> Option<Type> {
    if let Some(&(_, element, ..)) = TYPES.iter().find(|(.., array)| *array == oid) {
        return type_of(element, modifier)?.array();
    }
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

/// All types but arrays, without modifiers.
pub fn scalar_types() -> impl Iterator<Item = Type> {
    TYPES.iter().map(|entry| entry.0)
}

pub fn oid(ty: Type) -> u32 {
    match ty {
        Type::VECTOR => 22,
        Type::Array(_) => entry(ty).4,
        _ => entry(ty).1,
    }
}

pub fn length(ty: Type) -> i16 {
    if ty.is_array() { -1 } else { entry(ty).2 }
}

/// Its length, or its precision and scale, in one number. It is -1 if there is none.
pub fn modifier(ty: Type) -> i32 {
    match ty.scalar() {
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
/// For an array, that of its elements.
pub fn type_name(ty: Type) -> &'static str {
    entry(ty).3
}

pub fn type_named(name: &str) -> Option<Type> {
    TYPES.iter().find(|(.., known, _)| *known == name).map(|(ty, ..)| *ty)
}

/// To clients, the values of an enum type are texts.
fn entry(ty: Type) -> Entry {
    let ty = if let Type::Enum(_) = ty.scalar() { Type::Text } else { ty };
    *TYPES.iter().find(|(listed, ..)| *listed == without_modifier(ty.scalar())).expect("every type is listed")
}
