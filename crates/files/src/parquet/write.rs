//! Our types in Parquet files that other programs read.

use std::{collections::HashMap, sync::Arc};

use anyhow::Result;
use arrow::{
    array::RecordBatch,
    datatypes::{DataType, Field, Schema, SchemaRef},
};
use expression::array::to_elements;
use formats::columns::{self, TYPE_KEY};
use model::{TableColumn, Type};
use parquet::{
    arrow::{
        ArrowSchemaConverter, ArrowWriter, PARQUET_FIELD_ID_META_KEY,
        arrow_writer::{
            ArrowColumnChunk, ArrowColumnWriter, ArrowRowGroupWriterFactory, ArrowWriterOptions, compute_leaves,
        },
    },
    basic::{Compression, LogicalType, Type as Physical},
    file::{properties::WriterProperties, writer::SerializedFileWriter},
    schema::types::{SchemaDescriptor, Type as Node},
};

use super::{ROOT_NAME, declared};

/// A reader holds a page and a dictionary of each column. A column with more distinct values is written plainly, which
/// is also faster.
const PAGE_BYTES: usize = 256 << 10;

/// What the footer and the index of pages take for each column of each row group, until the file ends.
const CHUNK_BYTES: usize = 1 << 10;

/// What the library's writer of one column takes: with Zstandard, with Snappy, and with Snappy and no dictionary. The first
/// that there is room for is used.
const COLUMN_BYTES: [usize; 3] = [768 << 10, 128 << 10, 8 << 10];

pub struct ParquetLayout {
    schema: SchemaRef,
    root: Arc<Node>,
    pub types: Vec<Type>,
    /// One of `COLUMN_BYTES`.
    column_bytes: usize,
    /// Its files are an Iceberg table's.
    is_of_table: bool,
}

/// Makes one row group.
pub struct GroupEncoder {
    layout: Arc<ParquetLayout>,
    leaves: Vec<ArrowColumnWriter>,
}

pub struct EncodedGroup(Vec<ArrowColumnChunk>);

/// Makes the bytes of one file.
pub struct ParquetWriter(SerializedFileWriter<Vec<u8>>);

impl ParquetLayout {
    pub fn new(columns: &[TableColumn], room_bytes: usize) -> Result<Self> {
        let schema = Arc::new(Schema::new(columns.iter().map(field).collect::<Vec<_>>()));
        let plain = ArrowSchemaConverter::new().convert(&schema)?;
        let node = |(node, column): (&Arc<Node>, &TableColumn)| match column.ty {
            Type::Uuid => {
                let uuid = Node::primitive_type_builder(&column.name, Physical::FIXED_LEN_BYTE_ARRAY).with_length(16);
                uuid.with_logical_type(Some(LogicalType::Uuid)).build().map(Arc::new)
            }
            _ => Ok(node.clone()),
        };
        let nodes = plain.root_schema().get_fields().iter().zip(columns).map(node).collect::<Result<_, _>>()?;
        let root = Node::group_type_builder(ROOT_NAME).with_fields(nodes).build()?.into();
        let column_bytes =
            COLUMN_BYTES.into_iter().find(|it| it * columns.len() <= room_bytes).unwrap_or(COLUMN_BYTES[2]);
        Ok(Self {
            schema,
            root,
            types: columns.iter().map(|column| column.ty).collect(),
            column_bytes,
            is_of_table: false,
        })
    }

    /// For the data files of an Iceberg table. `ids` has each column's field id, and that of a list's items.
    pub fn of_table(columns: &[TableColumn], ids: &[(i32, Option<i32>)], room_bytes: usize) -> Result<Self> {
        let numbered = |name: &str, ty: DataType, is_nullable, id: i32| {
            Field::new(name, ty, is_nullable)
                .with_metadata(HashMap::from([(PARQUET_FIELD_ID_META_KEY.into(), id.to_string())]))
        };
        let field = |(column, &(id, item_id)): (&TableColumn, &(i32, Option<i32>))| {
            let plain = columns::field(String::new(), column.ty.scalar()).data_type().clone();
            let ty = item_id.map_or(plain.clone(), |id| DataType::List(numbered("element", plain, true, id).into()));
            numbered(&column.name, ty, !column.not_null, id)
        };
        let schema = Arc::new(Schema::new(Vec::from_iter(columns.iter().zip(ids).map(field))));
        let plain = ArrowSchemaConverter::new().convert(&schema)?;
        let nodes =
            plain.root_schema().get_fields().iter().zip(columns).map(|(node, it)| as_iceberg(node, it.ty.scalar()));
        let root = Node::group_type_builder(ROOT_NAME).with_fields(nodes.collect::<Result<_>>()?).build()?.into();
        Ok(Self { schema, root, is_of_table: true, ..Self::new(columns, room_bytes)? })
    }

    pub fn encoder_bytes(&self) -> usize {
        self.column_bytes * self.types.len()
    }

    fn writers(&self) -> Result<(SerializedFileWriter<Vec<u8>>, ArrowRowGroupWriterFactory)> {
        let properties = WriterProperties::builder()
            .set_compression(if self.column_bytes == COLUMN_BYTES[0] {
                Compression::ZSTD(Default::default())
            } else {
                Compression::SNAPPY
            })
            .set_dictionary_enabled(self.column_bytes >= COLUMN_BYTES[1])
            .set_data_page_size_limit(PAGE_BYTES)
            .set_dictionary_page_size_limit(PAGE_BYTES);
        let options = ArrowWriterOptions::new()
            .with_properties(properties.build())
            .with_skip_arrow_metadata(self.is_of_table)
            .with_parquet_schema(SchemaDescriptor::new(self.root.clone()));
        Ok(ArrowWriter::try_new_with_options(Vec::new(), self.schema.clone(), options)?.into_serialized_writer()?)
    }
}

impl GroupEncoder {
    pub fn new(layout: Arc<ParquetLayout>) -> Result<Self> {
        // Only encryption needs to know the place of a row group in its file.
        Ok(Self { leaves: layout.writers()?.1.create_column_writers(0)?, layout })
    }

    pub fn push(&mut self, batch: &RecordBatch) -> Result<()> {
        if !self.layout.is_of_table {
            return self.encode(batch);
        }
        let is_infinite = |(array, ty): (_, &Type)| {
            let values = || ty.element().map_or_else(|| model::form::flatten(array), |it| to_elements(array, it).0);
            matches!(ty.scalar().unrounded(), Type::Date | Type::Timestamp | Type::TimestampTz)
                && expression::with_foreign_infinities(&values()).is_some()
        };
        if batch.columns().iter().zip(&self.layout.types).any(is_infinite) {
            return Err(model::Error::unsupported("an infinite date or timestamp in an Iceberg table").into());
        }
        columns::for_client(batch.clone(), self.layout.types.as_slice().into())
            .try_for_each(|lists| self.encode(&lists?))
    }

    fn encode(&mut self, batch: &RecordBatch) -> Result<()> {
        let (ParquetLayout { schema, types, is_of_table, .. }, mut writers) = (&*self.layout, self.leaves.iter_mut());
        for ((array, &ty), field) in batch.columns().iter().zip(types).zip(schema.fields()) {
            memory::check()?;
            let stored = match ty.unrounded() == Type::Interval || ty.is_array() || columns::is_sent_as_text(ty) {
                _ if *is_of_table => arrow::compute::cast(array, field.data_type())?,
                true => columns::as_text(array, ty),
                false => arrow::compute::cast(&columns::with_foreign_infinities(array), field.data_type())?,
            };
            compute_leaves(field, &stored)?.iter().zip(&mut writers).try_for_each(|(leaf, to)| to.write(leaf))?;
        }
        Ok(())
    }

    pub fn memory_bytes(&self) -> usize {
        self.leaves.iter().map(ArrowColumnWriter::memory_size).sum()
    }

    pub fn finish(self) -> Result<EncodedGroup> {
        Ok(EncodedGroup(self.leaves.into_iter().map(ArrowColumnWriter::close).collect::<Result<_, _>>()?))
    }
}

impl ParquetWriter {
    pub fn new(layout: &ParquetLayout) -> Result<Self> {
        Ok(Self(layout.writers()?.0))
    }

    /// Gives the bytes that are ready.
    pub fn append(&mut self, EncodedGroup(chunks): EncodedGroup) -> Result<Vec<u8>> {
        self.0.inner_mut().reserve(chunks.iter().map(|chunk| chunk.close().bytes_written as usize + CHUNK_BYTES).sum());
        let mut group = self.0.next_row_group()?;
        chunks.into_iter().try_for_each(|chunk| chunk.append_to_row_group(&mut group))?;
        group.close()?;
        self.0.flush()?;
        Ok(std::mem::take(self.0.inner_mut()))
    }

    pub fn memory_bytes(&self) -> usize {
        self.0.flushed_row_groups().len() * self.0.schema_descr().num_columns() * CHUNK_BYTES
    }

    pub fn finish(self) -> Result<Vec<u8>> {
        Ok(self.0.into_inner()?)
    }
}

/// The node with the marks that Iceberg asks of values of this type, and that the library does not give them.
fn as_iceberg(node: &Arc<Node>, ty: Type) -> Result<Arc<Node>> {
    let info = node.get_basic_info();
    let id = info.has_id().then(|| info.id());
    if node.is_group() {
        let fields = node.get_fields().iter().map(|node| as_iceberg(node, ty)).collect::<Result<_>>()?;
        let group = Node::group_type_builder(info.name()).with_repetition(info.repetition()).with_id(id);
        return Ok(group.with_logical_type(info.logical_type_ref().cloned()).with_fields(fields).build()?.into());
    }
    let plain =
        |physical| Node::primitive_type_builder(info.name(), physical).with_repetition(info.repetition()).with_id(id);
    Ok(match ty {
        Type::Uuid => plain(Physical::FIXED_LEN_BYTE_ARRAY)
            .with_length(16)
            .with_logical_type(Some(LogicalType::Uuid))
            .build()?
            .into(),
        _ => node.clone(),
    })
}

/// Parquet's own INTERVAL has neither a sign nor microseconds, so ours are text.
fn field(column: &TableColumn) -> Field {
    let stored = if column.ty.unrounded() == Type::Interval || column.ty.is_array() { Type::Text } else { column.ty };
    let (field, declaration) = (columns::field(column.name.clone(), stored), sql::declaration(column.ty));
    match declared(&declaration) {
        Some(_) => field.with_metadata(HashMap::from([(TYPE_KEY.into(), declaration)])),
        None => field,
    }
}
