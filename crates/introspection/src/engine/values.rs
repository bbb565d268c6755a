//! DataFusion's values as ours. It has two kinds that we lack: arrays, and the OIDs that print as names.

use std::sync::Arc;

use datafusion::{
    arrow::{
        array::{Array, ArrayRef, AsArray, Int32Array, StringArray, StructArray},
        compute::{CastOptions, cast_with_options},
        datatypes::{DataType, Field, Fields},
    },
    common::ScalarValue,
};
use expression::{ColumnWriter, TimeZone};
use model::{Error, Result, Type};

use super::arrays;

/// What is wanted of an array or a named OID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Form {
    /// A named OID is its number, and an array has no type.
    Value,
    /// Both are the text that a client would see.
    Printed,
}

/// None if we have no type for it.
pub fn our_type(data_type: &DataType, form: Form) -> Option<Type> {
    Some(match *data_type {
        DataType::Null => Type::Unknown,
        DataType::Boolean => Type::Boolean,
        DataType::Int8 | DataType::Int16 => Type::SmallInt,
        DataType::Int32 => Type::Integer,
        DataType::Int64 | DataType::UInt32 | DataType::UInt64 => Type::BigInt,
        DataType::Float32 => Type::Real,
        DataType::Float64 => Type::Double,
        DataType::Decimal128(precision, scale @ 0..) => Type::numeric(precision, scale as u8),
        DataType::LargeBinary => Type::LongNumeric,
        DataType::Utf8 | DataType::LargeUtf8 | DataType::Utf8View => Type::Text,
        DataType::List(_) | DataType::Struct(_) if form == Form::Printed => Type::Text,
        DataType::Struct(_) => Type::Integer,
        DataType::Timestamp(_, None) => Type::Timestamp,
        DataType::Timestamp(_, Some(_)) => Type::TimestampTz,
        _ => [Type::Bytea, Type::Date, Type::Interval, Type::Uuid].into_iter().find(|ty| ty.arrow() == *data_type)?,
    })
}

/// `ty` is what `our_type` gave for it.
pub fn convert(array: &ArrayRef, ty: Type) -> Result<ArrayRef> {
    if let Some(lists) = array.as_list_opt::<i32>() {
        let texts = lists.iter().map(|list| list.map(|list| Ok(arrays::print(&printed(&list)?))).transpose());
        return Ok(Arc::new(texts.collect::<Result<StringArray>>()?));
    }
    match array.as_struct_opt() {
        Some(named) => {
            let part = named.column(usize::from(ty == Type::Text));
            Ok(datafusion::arrow::compute::nullif(part, &datafusion::arrow::compute::is_null(named)?)?)
        }
        None => Ok(cast_with_options(array, &ty.arrow(), &CastOptions { safe: false, ..Default::default() })?),
    }
}

/// The text of each value.
pub fn printed(array: &ArrayRef) -> Result<Vec<Option<String>>> {
    let ty = our_type(array.data_type(), Form::Printed).filter(|_| array.as_list_opt::<i32>().is_none());
    let ty = ty.ok_or_else(|| Error::unsupported("an array of arrays"))?;
    let ty = if ty == Type::Unknown { Type::Text } else { ty };
    let writer = ColumnWriter::new(&convert(array, ty)?, ty, TimeZone::default());
    let text = |row| {
        let mut text = Vec::new();
        writer.write_text(row, &mut text);
        String::from_utf8_lossy(&text).into_owned()
    };
    Ok((0..array.len()).map(|row| (!writer.is_null(row)).then(|| text(row))).collect())
}

/// The type of a `regclass` and its kin. The OID comes first, so that they sort by it.
pub fn named_oid_fields() -> Fields {
    vec![Field::new("oid", DataType::Int32, true), Field::new("name", DataType::Utf8, true)].into()
}

pub fn named_oid(oid: i32, name: String) -> ScalarValue {
    let parts: Vec<ArrayRef> = vec![Arc::new(Int32Array::from(vec![oid])), Arc::new(StringArray::from(vec![name]))];
    ScalarValue::Struct(Arc::new(StructArray::new(named_oid_fields(), parts, None)))
}
