//! The names of types.

pub use expression::oids::{type_name, type_named};
use model::{Error, Result, SqlState, Type};
use sqlparser::ast::{CharacterLength, DataType, ExactNumberInfo, TimezoneInfo};

use super::Name;

/// PostgreSQL's limit.
const MAX_VARCHAR_CHARS: u64 = 10 << 20;

/// Types that PostgreSQL has and `sqlparser` does not know: they are refused, where any other name is undefined.
#[rustfmt::skip]
const OTHER_TYPES: &[&str] = &[
    "bigserial", "box", "bpchar", "char", "cidr", "circle", "daterange", "inet", "int4range", "int8range", "line",
    "macaddr", "money", "name", "numrange", "oid", "point", "polygon", "regproc", "regtype", "serial", "serial4",
    "serial8", "smallserial", "timetz", "tsrange", "tstzrange", "xml",
];

pub fn sql_type(data_type: &DataType) -> Result<Type> {
    use DataType::*;
    let invalid = |message: &str| Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message));
    let unsupported = || Error::unsupported(format!("the type {}", data_type.to_string().to_lowercase()));
    Ok(match data_type {
        Bool | Boolean => Type::Boolean,
        SmallInt(None) | Int2(None) => Type::SmallInt,
        Int(None) | Integer(None) | Int4(None) => Type::Integer,
        BigInt(None) | Int8(None) => Type::BigInt,
        Real | Float4 | Float(ExactNumberInfo::Precision(1..=24)) => Type::Real,
        DoublePrecision | Float8 | Float(ExactNumberInfo::None | ExactNumberInfo::Precision(25..=53)) => Type::Double,
        Numeric(digits) | Decimal(digits) | Dec(digits) => match *digits {
            ExactNumberInfo::None => Type::LongNumeric,
            ExactNumberInfo::Precision(0 | 1001..) | ExactNumberInfo::PrecisionAndScale(0 | 1001.., _) => {
                return invalid("NUMERIC precision must be between 1 and 1000");
            }
            ExactNumberInfo::Precision(precision @ ..=38) => Type::numeric(precision as u8, 0),
            ExactNumberInfo::PrecisionAndScale(precision @ ..=38, scale) if (0..=precision as i64).contains(&scale) => {
                Type::numeric(precision as u8, scale as u8)
            }
            _ => return Err(unsupported().with_hint(
                "A declared numeric has at most 38 digits, its scale included. One with no precision has thousands.",
            )),
        },
        Text => Type::Text,
        Varchar(length) | CharacterVarying(length) | CharVarying(length) => match *length {
            None => Type::Varchar(None),
            Some(CharacterLength::IntegerLength { length: length @ 1..=MAX_VARCHAR_CHARS, unit: None }) => {
                Type::Varchar(Some(length as u32))
            }
            _ => return invalid(&format!("length for type varchar must be between 1 and {MAX_VARCHAR_CHARS}")),
        },
        Char(_) | Character(_) => return Err(unsupported().with_hint("Use text or varchar.")),
        Bytea => Type::Bytea,
        Date => Type::Date,
        Timestamp(None | Some(6), TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => Type::Timestamp,
        Timestamp(None | Some(6), _) => Type::TimestampTz,
        Interval { fields: None, precision: None | Some(6) } => Type::Interval,
        Uuid => Type::Uuid,
        Custom(name, modifiers) => {
            let name = Name::new(name)?;
            let built_in = name.schema.as_ref().is_none_or(|schema| schema == "pg_catalog");
            match type_named(&name.name) {
                Some(ty) if built_in && modifiers.is_empty() => ty,
                found if built_in && (found.is_some() || OTHER_TYPES.contains(&name.name.as_str())) => {
                    return Err(unsupported());
                }
                _ => return Err(Error::new(SqlState::UNDEFINED_OBJECT, format!("type \"{name}\" does not exist"))),
            }
        }
        _ => return Err(unsupported()),
    })
}

/// The type that a cast gives, and to how many digits it rounds the seconds. A column cannot have such a precision.
pub fn cast_type(data_type: &DataType) -> Result<(Type, Option<u64>)> {
    match *data_type {
        DataType::Timestamp(digits, zone) => Ok((sql_type(&DataType::Timestamp(None, zone))?, digits)),
        DataType::Interval { fields: None, precision } => Ok((Type::Interval, precision)),
        _ => Ok((sql_type(data_type)?, None)),
    }
}
