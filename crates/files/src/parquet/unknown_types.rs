//! A column whose logical type is newer than our library is read as its physical type, as other readers do.

use std::sync::Arc;

use parquet::{
    basic::LogicalType,
    errors::Result,
    file::metadata::{ParquetMetaData, ParquetMetaDataOptions, ParquetMetaDataReader},
    schema::types::{SchemaDescriptor, Type, TypePtr},
};

/// Decodes a footer without such types. Their bounds go too, since only the type says in which order they are.
pub fn decode_footer(bytes: &[u8]) -> Result<ParquetMetaData> {
    let footer = ParquetMetaDataReader::decode_metadata(bytes)?;
    let written = footer.file_metadata().schema_descr_ptr();
    if !written.columns().iter().any(|column| is_unknown(column.self_type())) {
        return Ok(footer);
    }
    drop(footer);
    let known = SchemaDescriptor::new(without_unknown(&written.root_schema_ptr())?);
    let options = ParquetMetaDataOptions::new().with_schema(Arc::new(known));
    let leaves =
        Vec::from_iter((0..written.num_columns()).filter(|&leaf| is_unknown(written.column(leaf).self_type())));
    super::footer::without_statistics(
        ParquetMetaDataReader::decode_metadata_with_options(bytes, Some(&options))?,
        &leaves,
    )
}

fn is_unknown(node: &Type) -> bool {
    matches!(node.get_basic_info().logical_type_ref(), Some(LogicalType::_Unknown { .. }))
}

fn without_unknown(node: &TypePtr) -> Result<TypePtr> {
    Ok(Arc::new(match &**node {
        Type::GroupType { basic_info, fields } => {
            let fields = fields.iter().map(without_unknown).collect::<Result<_>>()?;
            Type::GroupType { basic_info: basic_info.clone(), fields }
        }
        Type::PrimitiveType { basic_info: info, physical_type, type_length, scale, precision } if is_unknown(node) => {
            Type::primitive_type_builder(info.name(), *physical_type)
                .with_repetition(info.repetition())
                .with_converted_type(info.converted_type())
                .with_id(info.has_id().then(|| info.id()))
                .with_length(*type_length)
                .with_scale(*scale)
                .with_precision(*precision)
                .build()?
        }
        Type::PrimitiveType { .. } => return Ok(node.clone()),
    }))
}
