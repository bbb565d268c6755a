//! The types of parameters and columns, as the protocol says them.

use expression::{Environment, oids};
use model::{Error, Result, Type, Value};
use pgwire::{
    api::Type as Pg,
    messages::data::{FieldDescription, RowDescription},
};

use super::rows::Formats;

/// The type of a parameter that the client declared by this OID, or None if it left the type open.
pub fn declared(oid: u32) -> Result<Option<Type>> {
    match Pg::from_oid(oid) {
        None if oid == 0 => Ok(None),
        None => Err(Error::unsupported(format_args!("a parameter of the type with OID {oid}"))),
        Some(Pg::UNKNOWN) => Ok(None),
        Some(other) => oids::type_of(oid, -1)
            .map(Some)
            .ok_or_else(|| Error::unsupported(format_args!("a parameter of type {}", other.name()))),
    }
}

/// The client knows its type by `oid`.
pub fn parameter(bytes: &[u8], is_binary: bool, (oid, ty): (u32, Type), environment: &Environment) -> Result<Value> {
    if is_binary && (oid, ty) == (oids::oid(Type::TEXTS), Type::Unknown) {
        let labels = Value::to_array(Type::TEXTS, [&expression::parse_binary(bytes, Type::TEXTS)?]);
        return Ok(Value::from_array(&expression::to_text(&labels, Type::TEXTS, environment.time_zone), 0));
    }
    if is_binary { expression::parse_binary(bytes, ty) } else { expression::parse_text(bytes, ty, environment) }
}

pub fn row_description(columns: &[(String, Type)], formats: &Formats) -> RowDescription {
    let field = |(at, (name, ty)): (usize, &(String, Type))| {
        let (oid, size, modifier) = (oids::oid(*ty), oids::length(*ty), oids::modifier(*ty));
        FieldDescription::new(name.clone(), 0, 0, oid, size, modifier, formats.is_binary(at).into())
    };
    RowDescription::new(columns.iter().enumerate().map(field).collect())
}
