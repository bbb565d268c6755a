//! The types of parameters and columns, as the protocol says them.

use expression::oids;
use model::{Error, Result, Type};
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
        Some(Pg::NAME | Pg::CHAR) => Ok(Some(Type::Text)),
        Some(Pg::OID) => Ok(Some(Type::Integer)),
        Some(other) => oids::type_of(oid, -1)
            .map(Some)
            .ok_or_else(|| Error::unsupported(format_args!("a parameter of type {}", other.name()))),
    }
}

pub fn row_description(columns: &[(String, Type)], formats: &Formats) -> RowDescription {
    let field = |(at, (name, ty)): (usize, &(String, Type))| {
        let (oid, size, modifier) = (oids::oid(*ty), oids::length(*ty), oids::modifier(*ty));
        FieldDescription::new(name.clone(), 0, 0, oid, size, modifier, formats.is_binary(at).into())
    };
    RowDescription::new(columns.iter().enumerate().map(field).collect())
}
