//! A column in, fields out.

use arrow::{array::*, buffer::NullBuffer};
use model::{
    Numeric, Type,
    long_numeric::{self, Parts},
};

use super::{DAYS_FROM_1970_TO_2000, bytes, catalog, digits::write_integer, interval::write_interval, number, time};
use crate::{
    TimeZone,
    array::ArrayWriter,
    calendar::{self, Interval},
    decimal::Decimal,
    infinity,
    json::{
        self,
        binary::{Binary, open},
    },
};

/// Appends a column's values to a buffer in PostgreSQL's text or binary format, with no length and no escaping.
pub struct ColumnWriter {
    values: Values,
    nulls: Option<NullBuffer>,
}

enum Values {
    Boolean(BooleanArray),
    SmallInt(Int16Array),
    Integer(Int32Array),
    BigInt(Int64Array),
    Numeric(Decimal128Array, Numeric),
    LongNumeric(LargeBinaryArray),
    Real(Float32Array),
    Double(Float64Array),
    Text(StringArray),
    Char(StringArray, u32),
    Bpchar(LargeBinaryArray),
    Bytea(BinaryArray),
    Date(Date32Array),
    Time(Int64Array),
    Timestamp(TimestampMicrosecondArray, Option<TimeZone>),
    Interval(IntervalMonthDayNanoArray),
    Uuid(FixedSizeBinaryArray),
    Array(Box<ArrayWriter>),
    Jsonb(LargeBinaryArray),
    Oid(Int64Array),
    Letter(StringArray),
    Reg(BinaryArray),
}

impl ColumnWriter {
    /// Panics if the array is not of type `ty`.
    pub fn new(array: &ArrayRef, ty: Type, time_zone: TimeZone) -> Self {
        let array = model::form::flatten(array);
        let values = match ty {
            Type::Boolean => Values::Boolean(array.as_boolean().clone()),
            Type::SmallInt => Values::SmallInt(array.as_primitive().clone()),
            Type::Integer => Values::Integer(array.as_primitive().clone()),
            Type::BigInt => Values::BigInt(array.as_primitive().clone()),
            Type::Numeric(numeric) => Values::Numeric(array.as_primitive().clone(), numeric),
            Type::LongNumeric => Values::LongNumeric(array.as_binary().clone()),
            Type::Real => Values::Real(array.as_primitive().clone()),
            Type::Double => Values::Double(array.as_primitive().clone()),
            Type::Text | Type::Varchar(_) | Type::Unknown | Type::Json | Type::Name => {
                Values::Text(array.as_string().clone())
            }
            Type::Char(length) => Values::Char(array.as_string().clone(), length),
            Type::Bpchar => Values::Bpchar(array.as_binary().clone()),
            Type::Bytea => Values::Bytea(array.as_binary().clone()),
            Type::Time => Values::Time(array.as_primitive().clone()),
            Type::Date => Values::Date(array.as_primitive().clone()),
            Type::Timestamp => Values::Timestamp(array.as_primitive().clone(), None),
            Type::TimestampTz => Values::Timestamp(array.as_primitive().clone(), Some(time_zone)),
            Type::Interval => Values::Interval(array.as_primitive().clone()),
            Type::Array(element) => Values::Array(Box::new(ArrayWriter::of(&array, element, time_zone))),
            Type::Jsonb => Values::Jsonb(array.as_binary().clone()),
            Type::Oid => Values::Oid(array.as_primitive().clone()),
            Type::Letter => Values::Letter(array.as_string().clone()),
            Type::Enum(_) => {
                let labels = array.as_string::<i32>().iter().map(|value| value.map(model::enums::label_of));
                return Self::new(
                    &(std::sync::Arc::new(StringArray::from_iter(labels)) as ArrayRef),
                    Type::Text,
                    time_zone,
                );
            }
            Type::Reg(_) => Values::Reg(array.as_binary().clone()),
            Type::Rounded(..) => return Self::new(&array, ty.unrounded(), time_zone),
            Type::Uuid => Values::Uuid(array.as_fixed_size_binary().clone()),
        };
        Self { values, nulls: array.nulls().cloned() }
    }

    pub(crate) fn arrays(&self) -> Option<&ArrayWriter> {
        if let Values::Array(arrays) = &self.values { Some(arrays) } else { None }
    }

    #[inline]
    pub fn is_null(&self, row: usize) -> bool {
        self.nulls.as_ref().is_some_and(|nulls| nulls.is_null(row))
    }

    #[inline]
    pub fn write_text(&self, row: usize, out: &mut Vec<u8>) {
        match &self.values {
            Values::SmallInt(column) => write_integer(column.value(row).into(), out),
            Values::Integer(column) => write_integer(column.value(row).into(), out),
            Values::BigInt(column) | Values::Oid(column) => write_integer(column.value(row), out),
            Values::Boolean(column) => out.push(if column.value(row) { b't' } else { b'f' }),
            Values::Numeric(column, numeric) => Decimal::new(column.value(row), numeric.scale).write(out),
            Values::LongNumeric(column) => Parts::of(column.value(row)).write_text(out),
            Values::Real(column) => number::write_float(column.value(row), 1e6, out),
            Values::Double(column) => number::write_float(column.value(row), 1e15, out),
            Values::Text(column) | Values::Letter(column) => out.extend_from_slice(column.value(row).as_bytes()),
            Values::Char(column, length) => {
                let text = column.value(row);
                write_padded((text.as_bytes(), (*length as usize).saturating_sub(text.chars().count())), out);
            }
            Values::Bpchar(column) => write_padded(model::padded_text::read(column.value(row)), out),
            Values::Bytea(column) => {
                out.extend_from_slice(b"\\x");
                bytes::write_hex(column.value(row), out);
            }
            Values::Time(column) => time::write_clock(column.value(row), out),
            Values::Date(column) => time::write_date(column.value(row), out),
            Values::Timestamp(column, zone) => time::write_timestamp(column.value(row), *zone, out),
            Values::Interval(column) => write_interval(column.value(row).into(), out),
            Values::Uuid(column) => bytes::write_uuid(column.value(row), out),
            Values::Array(arrays) => arrays.write_text(row, out),
            Values::Jsonb(column) => Binary(&open(column.value(row))).write_text(out),
            Values::Reg(column) => catalog::write_named_oid(column.value(row), out),
        }
    }

    pub fn write_binary(&self, row: usize, out: &mut Vec<u8>) {
        match &self.values {
            Values::Boolean(column) => out.push(column.value(row).into()),
            Values::SmallInt(column) => out.extend(column.value(row).to_be_bytes()),
            Values::Integer(column) => out.extend(column.value(row).to_be_bytes()),
            Values::BigInt(column) | Values::Time(column) => out.extend(column.value(row).to_be_bytes()),
            Values::Numeric(column, numeric) => {
                let mut bytes = Vec::new();
                long_numeric::write_fixed(column.value(row), numeric.scale.into(), &mut bytes);
                number::write_numeric_binary(Parts::of(&bytes), out);
            }
            Values::LongNumeric(column) => number::write_numeric_binary(Parts::of(column.value(row)), out),
            Values::Real(column) => out.extend(column.value(row).to_be_bytes()),
            Values::Double(column) => out.extend(column.value(row).to_be_bytes()),
            Values::Text(column) => out.extend_from_slice(column.value(row).as_bytes()),
            Values::Char(..) | Values::Bpchar(_) => self.write_text(row, out),
            Values::Bytea(column) => out.extend_from_slice(column.value(row)),
            Values::Date(column) => out.extend(i32::to_be_bytes(match column.value(row) {
                infinity::DAYS => i32::MAX,
                days if days == -infinity::DAYS => i32::MIN,
                days => days - DAYS_FROM_1970_TO_2000,
            })),
            Values::Timestamp(column, _) => out.extend(i64::to_be_bytes(match column.value(row) {
                infinity::MICROS => i64::MAX,
                micros if micros == -infinity::MICROS => i64::MIN,
                micros => micros - calendar::YEAR_2000_MICROS,
            })),
            Values::Interval(column) => {
                let Interval { months, days, micros } = column.value(row).into();
                out.extend(micros.to_be_bytes().into_iter().chain(days.to_be_bytes()).chain(months.to_be_bytes()));
            }
            Values::Uuid(column) => out.extend_from_slice(column.value(row)),
            Values::Array(arrays) => arrays.write_binary(row, out),
            Values::Jsonb(_) => {
                out.push(json::FORMAT_VERSION);
                self.write_text(row, out);
            }
            Values::Oid(column) => out.extend((column.value(row) as u32).to_be_bytes()),
            Values::Letter(column) => out.push(catalog::read_letter(column.value(row).as_bytes())),
            Values::Reg(column) => out.extend(catalog::oid_and_name(column.value(row)).0.to_be_bytes()),
        }
    }
}

fn write_padded((text, spaces): (&[u8], usize), out: &mut Vec<u8>) {
    out.extend_from_slice(text);
    out.resize(out.len() + spaces, b' ');
}
