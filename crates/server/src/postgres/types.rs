//! Our types under the numbers by which PostgreSQL's clients know them.

use expression::ANY_NUMERIC;
use model::{Error, Result, Type};
use pgwire::{
    api::Type as Pg,
    messages::data::{FieldDescription, RowDescription},
};

use super::rows::Formats;

/// Each type with its size in bytes, which is -1 where it varies.
const TYPES: [(Type, Pg, i16); 15] = [
    (Type::Boolean, Pg::BOOL, 1),
    (Type::SmallInt, Pg::INT2, 2),
    (Type::Integer, Pg::INT4, 4),
    (Type::BigInt, Pg::INT8, 8),
    (ANY_NUMERIC, Pg::NUMERIC, -1),
    (Type::Real, Pg::FLOAT4, 4),
    (Type::Double, Pg::FLOAT8, 8),
    (Type::Text, Pg::TEXT, -1),
    (Type::Varchar(None), Pg::VARCHAR, -1),
    (Type::Bytea, Pg::BYTEA, -1),
    (Type::Date, Pg::DATE, 4),
    (Type::Timestamp, Pg::TIMESTAMP, 8),
    (Type::TimestampTz, Pg::TIMESTAMPTZ, 8),
    (Type::Interval, Pg::INTERVAL, 16),
    (Type::Uuid, Pg::UUID, 16),
];

/// PostgreSQL counts the header of a variable-length value in a type's modifier.
const MODIFIER_OFFSET: i32 = 4;

/// The type of a parameter that the client declared by this OID, or None if it left the type open.
pub fn declared(oid: u32) -> Result<Option<Type>> {
    match Pg::from_oid(oid) {
        None if oid == 0 => Ok(None),
        None => Err(Error::unsupported(format_args!("a parameter of the type with OID {oid}"))),
        Some(Pg::UNKNOWN) => Ok(None),
        Some(Pg::NAME | Pg::CHAR) => Ok(Some(Type::Text)),
        Some(Pg::OID) => Ok(Some(Type::Integer)),
        Some(wanted) => match TYPES.iter().find(|(_, pg, _)| *pg == wanted) {
            Some((ty, ..)) => Ok(Some(*ty)),
            None => Err(Error::unsupported(format_args!("a parameter of type {}", wanted.name()))),
        },
    }
}

/// A parameter has a type but no length or scale: `price = $1` must not round `$1` to the price's cents.
pub fn without_modifier(ty: Type) -> Type {
    match ty {
        Type::Numeric(_) => ANY_NUMERIC,
        Type::Varchar(_) => Type::Varchar(None),
        Type::Unknown => Type::Text,
        _ => ty,
    }
}

pub fn oid(ty: Type) -> u32 {
    oid_and_size(ty).0
}

fn oid_and_size(ty: Type) -> (u32, i16) {
    let found = TYPES.into_iter().find(|(ours, ..)| *ours == without_modifier(ty));
    found.map(|(_, pg, size)| (pg.oid(), size)).expect("every type is listed")
}

pub fn row_description(columns: &[(String, Type)], formats: &Formats) -> RowDescription {
    let field = |(at, (name, ty)): (usize, &(String, Type))| {
        let (oid, size) = oid_and_size(*ty);
        let modifier = match *ty {
            Type::Varchar(Some(length)) => length as i32 + MODIFIER_OFFSET,
            Type::Numeric(numeric) if !numeric.floating => {
                (i32::from(numeric.precision) << 16 | i32::from(numeric.scale)) + MODIFIER_OFFSET
            }
            _ => -1,
        };
        FieldDescription::new(name.clone(), 0, 0, oid, size, modifier, formats.is_binary(at).into())
    };
    RowDescription::new(columns.iter().enumerate().map(field).collect())
}
