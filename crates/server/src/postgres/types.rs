//! The types of parameters and columns, as the protocol says them.

use expression::{Environment, oids};
use model::{Error, Result, SqlState, Type, Value};
use pgwire::{
    api::Type as Pg,
    messages::data::{FieldDescription, RowDescription},
};
use sql::MAX_NAME_BYTES;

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

/// A `name` and a `"char"` become text, but only after they have been cut to their lengths.
pub fn parameter(bytes: &[u8], is_binary: bool, (oid, ty): (u32, Type), environment: &Environment) -> Result<Value> {
    let (is_name, is_char) = (oid == Pg::NAME.oid(), oid == Pg::CHAR.oid());
    let mut value = match (is_binary, bytes) {
        (true, &[byte]) if is_char => return Ok(char_text(byte)),
        (true, _) if is_char => return Err(Error::new(SqlState::INVALID_BINARY, "incorrect binary data format")),
        (true, _) if is_name && bytes.len() > MAX_NAME_BYTES => {
            return Err(Error::new(SqlState::NAME_TOO_LONG, "identifier too long"));
        }
        (true, _) => expression::parse_binary(bytes, ty)?,
        (false, _) => expression::parse_text(bytes, ty, environment)?,
    };
    if is_char {
        return Ok(char_text(match *bytes {
            [b'\\', a @ b'0'..=b'7', b @ b'0'..=b'7', c @ b'0'..=b'7'] => (a & 3) << 6 | (b & 7) << 3 | c & 7,
            _ => bytes.first().copied().unwrap_or(0),
        }));
    }
    if is_name && let Value::Text(name) = &mut value {
        name.truncate(name.floor_char_boundary(MAX_NAME_BYTES));
    }
    Ok(value)
}

fn char_text(byte: u8) -> Value {
    Value::Text(match byte {
        0 => String::new(),
        1..=127 => char::from(byte).into(),
        _ => format!("\\{byte:o}"),
    })
}

pub fn row_description(columns: &[(String, Type)], formats: &Formats) -> RowDescription {
    let field = |(at, (name, ty)): (usize, &(String, Type))| {
        let (oid, size, modifier) = (oids::oid(*ty), oids::length(*ty), oids::modifier(*ty));
        FieldDescription::new(name.clone(), 0, 0, oid, size, modifier, formats.is_binary(at).into())
    };
    RowDescription::new(columns.iter().enumerate().map(field).collect())
}
