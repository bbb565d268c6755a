//! Fields in, a column out.

use arrow::array::*;
use model::{Error, Numeric, Result, SqlState, Type};

use super::{
    DAYS_FROM_1970_TO_2000, Written, bytes, catalog,
    interval::read_interval,
    invalid_binary, number, read_utf8,
    time::{Moment, read_time},
};
use crate::{
    TimeZone,
    array::ArrayReader,
    calendar::{self, Interval},
    json,
};

/// Builds a column from fields in PostgreSQL's text or binary format. A failed append adds nothing.
pub struct ColumnBuilder {
    values: Values,
    ty: Type,
}

enum Values {
    Boolean(BooleanBuilder),
    SmallInt(Int16Builder),
    Integer(Int32Builder),
    BigInt(Int64Builder),
    Numeric(Decimal128Builder, Numeric),
    LongNumeric(LargeBinaryBuilder),
    Real(Float32Builder),
    Double(Float64Builder),
    Text(StringBuilder, Option<u32>),
    Char(StringBuilder, u32),
    Bpchar(LargeBinaryBuilder, Vec<u8>),
    Bytea(BinaryBuilder),
    Date(Date32Builder),
    Time(Int64Builder),
    Timestamp(TimestampMicrosecondBuilder),
    TimestampTz(TimestampMicrosecondBuilder, TimeZone),
    Interval(IntervalMonthDayNanoBuilder),
    Uuid(FixedSizeBinaryBuilder),
    Array(Box<ArrayReader>),
    Json(StringBuilder),
    Jsonb(LargeBinaryBuilder, json::Parser),
    Oid(Int64Builder),
    Name(StringBuilder),
    Letter(StringBuilder),
    Reg(BinaryBuilder),
    Enum(StringBuilder),
}

macro_rules! with_builder {
    ($values:expr, $builder:ident => $body:expr, $of_arrays:ident) => {
        with_builder!($values, $builder => $body, $of_arrays; Boolean SmallInt Integer BigInt Numeric LongNumeric Real Double Text Bytea Date
            Char Bpchar Time Timestamp TimestampTz Interval Uuid Json Jsonb Oid Name Letter Reg Enum)
    };
    ($values:expr, $builder:ident => $body:expr, $of_arrays:ident; $($variant:ident)*) => {
        match $values {
            $(Values::$variant($builder, ..) => $body,)*
            Values::Array(reader) => reader.$of_arrays(),
        }
    };
}

impl ColumnBuilder {
    pub fn new(ty: Type, time_zone: TimeZone) -> Self {
        fn empty<T: ArrowPrimitiveType>(ty: Type) -> PrimitiveBuilder<T> {
            PrimitiveBuilder::with_capacity(0).with_data_type(ty.arrow())
        }
        let values = match ty {
            Type::Boolean => Values::Boolean(BooleanBuilder::with_capacity(0)),
            Type::SmallInt => Values::SmallInt(empty(ty)),
            Type::Integer => Values::Integer(empty(ty)),
            Type::BigInt => Values::BigInt(empty(ty)),
            Type::Numeric(numeric) => Values::Numeric(empty(ty), numeric),
            Type::LongNumeric => Values::LongNumeric(LargeBinaryBuilder::with_capacity(0, 0)),
            Type::Real => Values::Real(empty(ty)),
            Type::Double => Values::Double(empty(ty)),
            Type::Text | Type::Unknown => Values::Text(StringBuilder::with_capacity(0, 0), None),
            Type::Varchar(limit) => Values::Text(StringBuilder::with_capacity(0, 0), limit),
            Type::Char(length) => Values::Char(StringBuilder::with_capacity(0, 0), length),
            Type::Bpchar => Values::Bpchar(LargeBinaryBuilder::with_capacity(0, 0), Vec::new()),
            Type::Bytea => Values::Bytea(BinaryBuilder::with_capacity(0, 0)),
            Type::Time => Values::Time(empty(ty)),
            Type::Date => Values::Date(empty(ty)),
            Type::Timestamp => Values::Timestamp(empty(ty)),
            Type::TimestampTz => Values::TimestampTz(empty(ty), time_zone),
            Type::Interval => Values::Interval(empty(ty)),
            Type::Uuid => Values::Uuid(FixedSizeBinaryBuilder::with_capacity(0, 16)),
            Type::Array(element) => Values::Array(Box::new(ArrayReader::new(element.ty(), time_zone))),
            Type::Json => Values::Json(StringBuilder::with_capacity(0, 0)),
            Type::Jsonb => Values::Jsonb(LargeBinaryBuilder::with_capacity(0, 0), json::Parser::default()),
            Type::Oid => Values::Oid(empty(ty)),
            Type::Name => Values::Name(StringBuilder::with_capacity(0, 0)),
            Type::Letter => Values::Letter(StringBuilder::with_capacity(0, 0)),
            Type::Reg(_) => Values::Reg(BinaryBuilder::with_capacity(0, 0)),
            Type::Enum(_) => Values::Enum(StringBuilder::with_capacity(0, 0)),
            Type::Rounded(..) => Self::new(ty.unrounded(), time_zone).values,
        };
        Self { values, ty }
    }

    pub fn append_null(&mut self) {
        with_builder!(&mut self.values, builder => builder.append_null(), append_null);
    }

    /// Checks UTF-8 itself.
    pub fn append_text(&mut self, field: &[u8]) -> Result<()> {
        match &mut self.values {
            Values::Boolean(column) => column.append_value(number::read_boolean(field)?),
            Values::SmallInt(column) => column.append_value(number::read_integer(field, Type::SmallInt)?),
            Values::Integer(column) => column.append_value(number::read_integer(field, Type::Integer)?),
            Values::BigInt(column) => column.append_value(number::read_integer(field, Type::BigInt)?),
            Values::Numeric(column, numeric) => column.append_value(Written::parse(field)?.rounded_to(*numeric)?),
            Values::LongNumeric(column) => {
                let mut bytes = Vec::new();
                Written::parse(field)?.write_long(&mut bytes)?;
                column.append_value(bytes);
            }
            Values::Real(column) => column.append_value(number::read_float(field, Type::Real)?),
            Values::Double(column) => column.append_value(number::read_float(field, Type::Double)?),
            Values::Text(column, limit) => column.append_value(within(read_utf8(field)?, *limit, self.ty)?),
            Values::Char(column, length) => {
                column.append_value(within(read_utf8(field)?.trim_end_matches(' '), Some(*length), self.ty)?)
            }
            Values::Bpchar(column, bytes) => {
                bytes.clear();
                model::padded_text::write(read_utf8(field)?, bytes);
                column.append_value(bytes);
            }
            Values::Bytea(column) => column.append_value(bytes::read_bytea(field)?),
            Values::Time(column) => column.append_value(read_time(field)?),
            Values::Date(column) => column.append_value(Moment::parse(field, Type::Date)?.days),
            Values::Timestamp(column) => column.append_value(Moment::parse(field, Type::Timestamp)?.local()?),
            Values::TimestampTz(column, zone) => {
                column.append_value(Moment::parse(field, Type::TimestampTz)?.instant(*zone)?);
            }
            Values::Interval(column) => column.append_value(read_interval(field)?.into()),
            Values::Uuid(column) => column.append_value(bytes::read_uuid(field)?)?,
            Values::Array(reader) => reader.append_text(field)?,
            Values::Json(column) => {
                let text = read_utf8(field)?;
                json::validate(text)?;
                column.append_value(text);
            }
            Values::Jsonb(column, parser) => column.append_value(parser.parse(read_utf8(field)?)?),
            Values::Oid(column) => column.append_value(catalog::read_oid(field)?.into()),
            Values::Name(column) => {
                let text = read_utf8(field)?;
                column.append_value(&text[..text.floor_char_boundary(catalog::MAX_NAME_BYTES)]);
            }
            Values::Letter(column) => {
                column.append_value(catalog::letter_text(catalog::read_letter(read_utf8(field)?.as_bytes())))
            }
            Values::Enum(_) => return Err(Error::unsupported("reading a value of an enum type in this place")),
            Values::Reg(column) => column.append_value(catalog::read_named_oid(read_utf8(field)?)?),
        }
        Ok(())
    }

    pub fn append_binary(&mut self, field: &[u8]) -> Result<()> {
        match &mut self.values {
            Values::Boolean(column) => column.append_value(exactly(field)? != [0]),
            Values::SmallInt(column) => column.append_value(i16::from_be_bytes(exactly(field)?)),
            Values::Integer(column) => column.append_value(i32::from_be_bytes(exactly(field)?)),
            Values::BigInt(column) => column.append_value(i64::from_be_bytes(exactly(field)?)),
            Values::Numeric(..) | Values::LongNumeric(_) => {
                self.append_text(&number::numeric_binary_to_text(field)?)?
            }
            Values::Real(column) => column.append_value(f32::from_be_bytes(exactly(field)?)),
            Values::Double(column) => column.append_value(f64::from_be_bytes(exactly(field)?)),
            Values::Text(..) | Values::Char(..) | Values::Bpchar(..) => self.append_text(field)?,
            Values::Bytea(column) => column.append_value(field),
            Values::Time(column) => column.append_value(calendar::checked_time(i64::from_be_bytes(exactly(field)?))?),
            Values::Date(column) => column.append_value(match i32::from_be_bytes(exactly(field)?) {
                end @ (i32::MIN | i32::MAX) => crate::infinity::date(end < 0)?,
                days => calendar::checked_date(i64::from(days) + i64::from(DAYS_FROM_1970_TO_2000))?,
            }),
            Values::Timestamp(column) | Values::TimestampTz(column, _) => {
                column.append_value(match i64::from_be_bytes(exactly(field)?) {
                    end @ (i64::MIN | i64::MAX) => crate::infinity::timestamp(end < 0)?,
                    micros => calendar::checked_timestamp(micros.saturating_add(calendar::YEAR_2000_MICROS))?,
                });
            }
            Values::Interval(column) => {
                let bits = i128::from_be_bytes(exactly(field)?);
                let (micros, days, months) = ((bits >> 64) as i64, (bits >> 32) as i32, bits as i32);
                column.append_value(Interval::new(months.into(), days.into(), micros)?.into());
            }
            Values::Uuid(column) => column.append_value(exactly::<16>(field)?)?,
            Values::Array(reader) => reader.append_binary(field)?,
            Values::Name(_) if field.len() > catalog::MAX_NAME_BYTES => {
                return Err(Error::new(SqlState::NAME_TOO_LONG, "identifier too long"));
            }
            Values::Json(_) | Values::Name(_) => self.append_text(field)?,
            Values::Jsonb(..) => {
                self.append_text(field.strip_prefix(&[json::FORMAT_VERSION]).ok_or_else(invalid_binary)?)?
            }
            Values::Oid(column) => column.append_value(u32::from_be_bytes(exactly(field)?).into()),
            Values::Letter(column) => column.append_value(catalog::letter_text(exactly::<1>(field)?[0])),
            Values::Enum(_) => return Err(Error::unsupported("reading a value of an enum type in this place")),
            Values::Reg(column) => column.append_value(exactly::<4>(field)?),
        }
        Ok(())
    }

    /// Those of its values that can be much larger than their fields, as a numeric with an exponent is.
    pub fn swollen_bytes(&self) -> usize {
        match &self.values {
            Values::LongNumeric(column) | Values::Jsonb(column, _) => column.values_slice().len(),
            Values::Array(reader) => reader.swollen_bytes(),
            _ => 0,
        }
    }

    /// Leaves the builder empty and ready for more.
    pub fn finish(&mut self) -> ArrayRef {
        let array = with_builder!(&mut self.values, builder => ArrayBuilder::finish(builder), finish);
        crate::run::round_seconds(array, self.ty)
    }
}

fn exactly<const BYTES: usize>(field: &[u8]) -> Result<[u8; BYTES]> {
    field.try_into().map_err(|_| invalid_binary())
}

/// Spaces beyond a varchar's limit are dropped. Anything else there is an error.
fn within(text: &str, limit: Option<u32>, ty: Type) -> Result<&str> {
    let Some(limit) = limit.filter(|&limit| text.len() > limit as usize) else { return Ok(text) };
    let (kept, excess) = text.split_at(text.char_indices().nth(limit as usize).map_or(text.len(), |(at, _)| at));
    if excess.bytes().all(|byte| byte == b' ') {
        Ok(kept)
    } else {
        Err(Error::new(SqlState::STRING_TOO_LONG, format!("value too long for type {ty}({limit})")))
    }
}
