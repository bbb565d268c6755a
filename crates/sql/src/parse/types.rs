//! The names of types.

pub use expression::oids::{type_name, type_named};
use model::{Error, Result, SqlState, Type};
use sqlparser::ast::{ArrayElemTypeDef, CharacterLength, DataType, ExactNumberInfo, TimezoneInfo};

use super::Name;

/// PostgreSQL's limit.
const MAX_VARCHAR_CHARS: u64 = 10 << 20;

/// No limit on a row counts the padding, which is added only when a value is printed. This keeps it to a few megabytes.
const MAX_CHAR_CHARS: u64 = 4096;

/// Types that PostgreSQL has and `sqlparser` does not know: they are refused, where any other name is undefined.
#[rustfmt::skip]
const OTHER_TYPES: &[&str] = &[
    "bigserial", "box", "cidr", "circle", "daterange", "inet", "int4range", "int8range", "line",
    "macaddr", "money", "numrange", "point", "polygon", "jsonpath", "serial", "serial4",
    "serial8", "smallserial", "timetz", "tsrange", "tstzrange", "xml",
];

/// The type that a text such as `numeric(12,2)[]` declares.
pub fn declared_type(text: &str) -> Result<Type> {
    sql_type(&super::reader::read_all(text, |reader| reader.data_type())?)
}

pub fn sql_type(data_type: &DataType) -> Result<Type> {
    use DataType::*;
    let invalid = |message: &str| Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message));
    let unsupported = || Error::unsupported(format!("the type {}", data_type.to_string().to_lowercase()));
    let rounded =
        |ty: Type, digits: &Option<u64>| digits.and_then(|digits| ty.modified(digits.min(6) as u32)).unwrap_or(ty);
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
        Char(length) | Character(length) => match *length {
            None => Type::Char(1),
            Some(CharacterLength::IntegerLength { length: length @ 1..=MAX_CHAR_CHARS, unit: None }) => {
                Type::Char(length as u32)
            }
            Some(CharacterLength::IntegerLength { length: 1..=MAX_VARCHAR_CHARS, unit: None }) => {
                return Err(
                    unsupported().with_hint(format!("A char has at most {MAX_CHAR_CHARS} characters. Use varchar."))
                );
            }
            _ => return invalid(&format!("length for type char must be between 1 and {MAX_CHAR_CHARS}")),
        },
        Bytea => Type::Bytea,
        Date => Type::Date,
        Time(digits, TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => rounded(Type::Time, digits),
        Timestamp(digits, TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => rounded(Type::Timestamp, digits),
        Timestamp(digits, _) => rounded(Type::TimestampTz, digits),
        Interval { fields: None, precision } => rounded(Type::Interval, precision),
        Uuid => Type::Uuid,
        JSON => Type::Json,
        JSONB => Type::Jsonb,
        Regclass => Type::Reg(model::Registry::Class),
        // As in PostgreSQL, declared lengths and dimensions mean nothing.
        Array(ArrayElemTypeDef::SquareBracket(element, _)) => {
            sql_type(element)?.scalar().array().ok_or_else(unsupported)?
        }
        Custom(name, modifiers) => {
            let name = Name::new(name)?;
            let built_in = name.schema.as_ref().is_none_or(|schema| schema == "pg_catalog");
            match type_named(&name.name) {
                Some(ty) if built_in && modifiers.is_empty() => ty,
                None if built_in
                    && let Some(array) = name.name.strip_prefix('_').and_then(type_named).and_then(Type::array) =>
                {
                    array
                }
                Some(Type::Bpchar)
                    if built_in
                        && let [length] = &modifiers[..]
                        && let Ok(length) = length.parse() =>
                {
                    sql_type(&Char(Some(CharacterLength::IntegerLength { length, unit: None })))?
                }
                found if built_in && (found.is_some() || OTHER_TYPES.contains(&name.name.as_str())) => {
                    return Err(unsupported());
                }
                _ => return Err(Error::new(SqlState::UNDEFINED_OBJECT, format!("type \"{name}\" does not exist"))),
            }
        }
        _ => return Err(unsupported()),
    })
}
