//! Our types as `pg_type` and `pg_attribute` know them.

use expression::oids;
use model::{Error, Result, Type};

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

pub fn alignment(ty: Type) -> &'static str {
    match oids::length(ty) {
        _ if ty == Type::Uuid => "c",
        1 => "c",
        2 => "s",
        8.. => "d",
        _ => "i",
    }
}

/// What follows the type's name, such as `(12,2)`.
pub fn modifier_text(oid: i32, modifier: i32) -> Result<String> {
    match oids::type_of(oid as u32, modifier) {
        _ if modifier < 0 => Ok(String::new()),
        Some(ty) if ty != ty.unmodified() => Ok(ty.modifier_text()),
        _ => Err(Error::unsupported("format_type of a modifier that no column can have")),
    }
}
