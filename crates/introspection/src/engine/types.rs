//! Our types as `pg_type` and `pg_attribute` know them.

use model::Type;

/// PostgreSQL counts the header of a variable-length value in a type's modifier.
const MODIFIER_OFFSET: i32 = 4;

const VARCHAR: i32 = 1043;
const NUMERIC: i32 = 1700;

/// The types whose name in SQL is not their name in `pg_type`.
pub const SQL_NAMES: [(&str, &str); 14] = [
    ("bool", "boolean"),
    ("bpchar", "character"),
    ("char", "\"char\""),
    ("float4", "real"),
    ("float8", "double precision"),
    ("int2", "smallint"),
    ("int4", "integer"),
    ("int8", "bigint"),
    ("time", "time without time zone"),
    ("timestamp", "timestamp without time zone"),
    ("timestamptz", "timestamp with time zone"),
    ("timetz", "time with time zone"),
    ("varbit", "bit varying"),
    ("varchar", "character varying"),
];

/// The OID, the length in bytes or -1 if it varies, and the alignment.
pub fn storage(ty: Type) -> (i32, i16, &'static str) {
    match ty {
        Type::Boolean => (16, 1, "c"),
        Type::SmallInt => (21, 2, "s"),
        Type::Integer => (23, 4, "i"),
        Type::BigInt => (20, 8, "d"),
        Type::Numeric(_) => (NUMERIC, -1, "i"),
        Type::Real => (700, 4, "i"),
        Type::Double => (701, 8, "d"),
        Type::Text | Type::Unknown => (25, -1, "i"),
        Type::Varchar(_) => (VARCHAR, -1, "i"),
        Type::Bytea => (17, -1, "i"),
        Type::Date => (1082, 4, "i"),
        Type::Timestamp => (1114, 8, "d"),
        Type::TimestampTz => (1184, 8, "d"),
        Type::Interval => (1186, 16, "d"),
        Type::Uuid => (2950, 16, "c"),
    }
}

pub fn modifier(ty: Type) -> i32 {
    match ty {
        Type::Varchar(Some(length)) => length as i32 + MODIFIER_OFFSET,
        Type::Numeric(numeric) if !numeric.floating => {
            (i32::from(numeric.precision) << 16 | i32::from(numeric.scale)) + MODIFIER_OFFSET
        }
        _ => -1,
    }
}

/// What follows the type's name, such as `(12,2)`.
pub fn modifier_text(oid: i32, modifier: i32) -> String {
    match (oid, modifier.saturating_sub(MODIFIER_OFFSET)) {
        (VARCHAR, length @ 0..) => format!("({length})"),
        (NUMERIC, both @ 0..) => format!("({},{})", both >> 16, both & 0xffff),
        _ => String::new(),
    }
}
