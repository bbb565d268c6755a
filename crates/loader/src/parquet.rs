//! Parquet files, and our types in them.

use std::{collections::HashMap, ops::Range, sync::Arc};

use anyhow::{Context, Result, anyhow, bail, ensure};
use arrow::{
    array::{ArrayRef, AsArray, RecordBatch},
    datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit, TimestampMicrosecondType, TimestampNanosecondType},
};
use bytes::{Buf, Bytes};
use formats::columns::{self, TYPE_KEY};
use futures::{FutureExt, StreamExt, TryStreamExt, future::BoxFuture, stream};
use model::{BATCH_BYTES, Numeric, TableColumn, Type};
use parquet::{
    arrow::{
        ARROW_SCHEMA_META_KEY, ArrowSchemaConverter, ArrowWriter, ParquetRecordBatchStreamBuilder, ProjectionMask,
        arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions},
        arrow_writer::ArrowWriterOptions,
        async_reader::{AsyncFileReader, ParquetRecordBatchStream},
    },
    basic::{Compression, ConvertedType, LogicalType, Type as Physical},
    errors::{ParquetError, Result as ParquetResult},
    file::{
        metadata::{ParquetMetaData, ParquetMetaDataReader},
        properties::WriterProperties,
    },
    schema::types::{SchemaDescriptor, Type as Node},
};

use crate::{
    exact::guessed_numeric,
    names,
    spark::{self, Calendar},
    store::File,
};

/// A writer holds a row group in memory, and so does a reader.
const ROW_GROUP_BYTES: usize = 32 << 20;

/// Rows that compress well would otherwise make a row group of gigabytes.
const ROW_GROUP_PLAIN_BYTES: usize = 256 << 20;

/// Most footers are shorter, and so take one request.
const FOOTER_BYTES: usize = 64 << 10;

/// Few, since a row may be far larger than its footer says.
const BATCH_ROWS: usize = 1024;

/// What stands where one file ends and the next begins.
const SEAM: &[u8] = b"PAR1PAR1";

/// Some writers leave a little between their last column and their footer that the footer does not locate.
const UNLISTED_BYTES: u64 = 1 << 20;

const COLUMNS_FETCHED_AT_ONCE: usize = 8;

/// That of the schema in our files. The library's own is `arrow_schema`.
const ROOT_NAME: &str = "schema";

pub struct ParquetFile {
    pub file: File,
    /// As a table made for this file would have them.
    pub columns: Vec<TableColumn>,
    pub arrays: Vec<Stored>,
    metadata: ArrowReaderMetadata,
    /// The same file, with its INT96 columns counted in nanoseconds.
    in_nanoseconds: ArrowReaderMetadata,
}

/// What a column's arrays mean.
#[derive(Clone, Copy)]
pub struct Stored {
    /// Once `columns::convert` has had them.
    pub ty: Type,
    pub calendar: Calendar,
    pub is_int96: bool,
}

impl ParquetFile {
    pub async fn open(file: File) -> Result<Self> {
        let unread = format!("cannot read {}", file.location);
        Self::read_footer(file).await.context(unread)
    }

    async fn read_footer(mut file: File) -> Result<Self> {
        let found = ArrowReaderMetadata::load_async(&mut file, ArrowReaderOptions::new()).await?;
        check_single(&file, found.metadata()).await?;
        let (footer, mut fields, mut columns, mut arrays) = (found.metadata(), Vec::new(), Vec::new(), Vec::new());
        let writer = footer.file_metadata().created_by().unwrap_or_default();
        let is_export = writer.starts_with("parquet-rs") && found.parquet_schema().name() == ROOT_NAME;
        // INT96 does not say whether it is an instant or a clock's reading. Spark and Hive write instants.
        let has_instants = property(footer, ARROW_SCHEMA_META_KEY).is_none()
            && (writer.starts_with("parquet-mr version") || spark::version(footer).is_some());
        for (field, node) in found.schema().fields().iter().zip(found.parquet_schema().root_schema().get_fields()) {
            let (mut field, info) = (Field::clone(field), node.get_basic_info());
            let name = field.name().clone();
            if info.converted_type() == ConvertedType::INTERVAL {
                bail!("column {name} is a Parquet INTERVAL, whose months cannot be read. Write it as text");
            }
            field.set_data_type(read_as(field.data_type()));
            // Spark's old timestamps. Counted in nanoseconds, the year 9999 would wrap around.
            let is_int96 = node.is_primitive() && node.get_physical_type() == Physical::INT96;
            if is_int96 {
                let zone = if let DataType::Timestamp(_, zone) = field.data_type() { zone.clone() } else { None };
                field.set_data_type(DataType::Timestamp(
                    TimeUnit::Microsecond,
                    zone.or(has_instants.then(|| "UTC".into())),
                ));
            }
            let array_type = match (info.logical_type_ref(), info.converted_type()) {
                _ if field.data_type().is_nested() => {
                    bail!(
                        "column {name}: {}",
                        model::Error::unsupported(format!("the Arrow type {}", field.data_type()))
                    )
                }
                (Some(LogicalType::Uuid), _) => Type::Uuid,
                (Some(LogicalType::Enum), _) | (_, ConvertedType::ENUM) => Type::Text,
                _ => columns::sql_type(&field).map_err(|error| anyhow!("column {name}: {error}"))?,
            };
            let ty = match array_type {
                _ if let Some(ty) = field.metadata().get(TYPE_KEY).and_then(|text| declared(text)) => ty,
                // Other writers often take the digits from the values at hand, so those are a guess too.
                Type::Numeric(Numeric { precision, scale }) if !is_export => {
                    guessed_numeric((precision - scale).into(), scale.into()).unwrap_or(array_type)
                }
                _ => array_type,
            };
            columns.push(TableColumn { name, ty, not_null: false });
            arrays.push(Stored { ty: array_type, calendar: Calendar::of(footer, array_type, is_int96), is_int96 });
            fields.push(field);
        }
        if let Some(name) = range_index(found.metadata()).filter(|name| columns.iter().all(|it| it.name != *name)) {
            bail!(
                "pandas has stored its index \"{name}\" as a range, and not as a column. Write the file with \
                 index=True, or with index=False to do without it"
            );
        }
        let written: Vec<_> = columns.iter().map(|column| column.name.clone()).collect();
        columns.iter_mut().zip(names::distinct(&written)).for_each(|(column, name)| column.name = name);
        let options = ArrowReaderOptions::new().with_schema(Arc::new(Schema::new(fields)));
        let metadata = ArrowReaderMetadata::try_new(footer.clone(), options)?;
        let options = ArrowReaderOptions::new().with_skip_arrow_metadata(true);
        let in_nanoseconds = ArrowReaderMetadata::try_new(footer.clone(), options)?;
        Ok(Self { file, columns, arrays, metadata, in_nanoseconds })
    }

    /// An INT96 column of the row group that has fractions of a microsecond. The library drops those without a word, so
    /// the columns are read in both units. Nanoseconds wrap around, and so does the product that they are compared with.
    pub async fn column_with_nanoseconds(&self, group: usize) -> Result<Option<usize>> {
        let suspects: Vec<_> = (0..self.arrays.len()).filter(|&at| self.arrays[at].is_int96).collect();
        if suspects.is_empty() || spark::version(self.metadata.metadata()).is_some() {
            return Ok(None);
        }
        let read = |metadata: &ArrowReaderMetadata| {
            let only = ProjectionMask::roots(metadata.parquet_schema(), suspects.iter().copied());
            let builder = ParquetRecordBatchStreamBuilder::new_with_metadata(self.file.clone(), metadata.clone());
            builder.with_row_groups(vec![group]).with_projection(only).build()
        };
        let mut batches = read(&self.metadata)?.zip(read(&self.in_nanoseconds)?);
        while let Some((micros, nanos)) = batches.next().await {
            for ((micros, nanos), &at) in micros?.columns().iter().zip(nanos?.columns()).zip(&suspects) {
                let kept =
                    micros.as_primitive::<TimestampMicrosecondType>().iter().map(|it| Some(it?.wrapping_mul(1000)));
                if kept.ne(nanos.as_primitive::<TimestampNanosecondType>()) {
                    return Ok(Some(at));
                }
            }
        }
        Ok(None)
    }

    /// Whether it is written as the files of a table with a log are. Iceberg numbers its columns, as do DuckLake and
    /// Paimon, and Hudi adds some. Files of Protobuf or Thrift records have numbers too, as have those of old Arrow.
    pub fn may_belong_to_table(&self) -> bool {
        let (footer, nodes) = (self.metadata.metadata(), self.metadata.parquet_schema().root_schema().get_fields());
        let numbers_anyway = matches!(property(footer, "writer.model.name"), Some("protobuf" | "thrift"))
            || footer.file_metadata().created_by().is_some_and(|name| name.starts_with("parquet-cpp version"));
        !numbers_anyway && nodes.iter().any(|node| node.get_basic_info().has_id())
            || nodes.iter().any(|node| node.name() == "_hoodie_commit_time")
    }

    /// The rows of each row group, its stored bytes, and the most that reading it holds: a column may be a single page.
    pub fn groups(&self) -> Vec<(u64, u64, u64)> {
        let groups = self.metadata.metadata().row_groups().iter();
        let sizes = groups.map(|group| (group.num_rows(), group.compressed_size(), group.total_byte_size()));
        sizes.map(|(rows, stored, plain)| (rows as u64, stored as u64, stored.saturating_add(plain) as u64)).collect()
    }

    pub fn read(&self, group: usize) -> Result<ParquetRecordBatchStream<File>> {
        let sizes = self.metadata.metadata().row_group(group);
        let row_bytes = sizes.total_byte_size() / sizes.num_rows().max(1);
        let batch_rows = (BATCH_BYTES / row_bytes.max(1) as usize).clamp(1, BATCH_ROWS);
        let builder = ParquetRecordBatchStreamBuilder::new_with_metadata(self.file.clone(), self.metadata.clone());
        Ok(builder.with_row_groups(vec![group]).with_batch_size(batch_rows).build()?)
    }
}

/// The texts of one batch may take more than 2 GiB, which needs wide offsets. And the library misreads a column that
/// was once an Arrow dictionary of fixed-width bytes, if it is asked for one again.
fn read_as(written: &DataType) -> DataType {
    match written {
        DataType::Dictionary(_, values) => read_as(values),
        DataType::Utf8 => DataType::LargeUtf8,
        DataType::Binary => DataType::LargeBinary,
        other => other.clone(),
    }
}

/// Cuts a batch that is far larger than its footer suggested into some of the usual size.
pub fn slices(batch: RecordBatch) -> Vec<RecordBatch> {
    if batch.get_array_memory_size() <= 16 * BATCH_BYTES {
        return vec![batch];
    }
    let (mut row_bytes, mut slices, mut start, mut bytes) = (vec![0; batch.num_rows()], Vec::new(), 0, 0);
    batch.columns().iter().for_each(|array| columns::add_sizes(array, &mut row_bytes));
    for (row, own) in row_bytes.into_iter().enumerate() {
        bytes += own;
        if bytes >= BATCH_BYTES || row + 1 == batch.num_rows() {
            slices.push(batch.slice(start, row + 1 - start));
            (start, bytes) = (row + 1, 0);
        }
    }
    slices
}

/// Refuses files that were joined end to end. The last one's footer would be taken to describe the first one's bytes.
/// Its columns then seem to end early, by as many bytes as come before its own start.
async fn check_single(file: &File, footer: &ParquetMetaData) -> Result<()> {
    let end = |start: Option<i64>, bytes: Option<i32>| start.unwrap_or(0).saturating_add(bytes.unwrap_or(0).into());
    let ends = footer.row_groups().iter().flat_map(|group| group.columns()).flat_map(|column| {
        let start = column.dictionary_page_offset().filter(|&start| start > 0).unwrap_or(column.data_page_offset());
        [
            start.saturating_add(column.compressed_size()),
            end(column.bloom_filter_offset(), column.bloom_filter_length()),
            end(column.column_index_offset(), column.column_index_length()),
            end(column.offset_index_offset(), column.offset_index_length()),
        ]
    });
    let listed_bytes = ends.fold(4, i64::max) as u64;
    let footer_bytes = 8 + u64::from(file.range(file.bytes - 8..file.bytes - 4).await?.try_get_u32_le()?);
    let gap_bytes = file.bytes.saturating_sub(listed_bytes + footer_bytes);
    if gap_bytes > 0 {
        let around = file.range(gap_bytes.saturating_sub(UNLISTED_BYTES)..gap_bytes + 4).await?;
        let is_single = !around.windows(SEAM.len()).any(|bytes| bytes == SEAM);
        ensure!(is_single, "it is several Parquet files that were joined end to end. Load them as they were");
    }
    Ok(())
}

pub fn property<'a>(footer: &'a ParquetMetaData, key: &str) -> Option<&'a str> {
    footer.file_metadata().key_value_metadata()?.iter().find(|it| it.key == key)?.value.as_deref()
}

/// The name of an index of evenly spaced numbers, of which pandas stores only the ends. A file without rows loses nothing by that.
fn range_index(footer: &ParquetMetaData) -> Option<String> {
    let text = property(footer, "pandas").filter(|_| footer.file_metadata().num_rows() > 0)?;
    let frame: serde_json::Value = serde_json::from_str(text).ok()?;
    frame["index_columns"].as_array()?.iter().find_map(|index| index["name"].as_str()).map(String::from)
}

/// The types that Parquet has no word for, by their declarations.
fn declared(text: &str) -> Option<Type> {
    match text.strip_suffix(')').and_then(|text| text.split_once('(')) {
        _ if let Some(ty) = sql::declared_type(text).ok().filter(|ty| ty.since() > model::ClusterVersion::V2) => {
            Some(ty)
        }
        Some((name, number)) => expression::oids::type_named(name)?.modified(number.parse().ok()?),
        None => [Type::Varchar(None), Type::Bpchar, Type::Interval, Type::LongNumeric]
            .into_iter()
            .find(|ty| sql::declaration(*ty) == text),
    }
}

impl AsyncFileReader for File {
    fn get_bytes(&mut self, range: Range<u64>) -> BoxFuture<'_, ParquetResult<Bytes>> {
        self.range(range).map(|bytes| bytes.map_err(external)).boxed()
    }

    fn get_byte_ranges(&mut self, ranges: Vec<Range<u64>>) -> BoxFuture<'_, ParquetResult<Vec<Bytes>>> {
        let file = &*self;
        stream::iter(ranges)
            .map(|range| file.range(range))
            .buffered(COLUMNS_FETCHED_AT_ONCE)
            .map_err(external)
            .try_collect()
            .boxed()
    }

    fn get_metadata<'a>(
        &'a mut self,
        _: Option<&'a ArrowReaderOptions>,
    ) -> BoxFuture<'a, ParquetResult<Arc<ParquetMetaData>>> {
        let (reader, bytes) = (ParquetMetaDataReader::new().with_prefetch_hint(Some(FOOTER_BYTES)), self.bytes);
        async move { reader.load_and_finish(self, bytes).await.map(Arc::new) }.boxed()
    }
}

fn external(error: std::io::Error) -> ParquetError {
    ParquetError::External(error.into())
}

/// Makes the bytes of one file.
pub struct ParquetWriter {
    writer: ArrowWriter<Vec<u8>>,
    schema: SchemaRef,
    types: Vec<Type>,
    /// Of the rows in the row group that is being made, before they are encoded.
    plain_bytes: usize,
}

impl ParquetWriter {
    pub fn new(columns: &[TableColumn]) -> Result<Self> {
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
        let root = Node::group_type_builder(ROOT_NAME).with_fields(nodes).build()?;
        let properties = WriterProperties::builder()
            .set_compression(Compression::ZSTD(Default::default()))
            .set_max_row_group_bytes(Some(ROW_GROUP_BYTES));
        let options = ArrowWriterOptions::new()
            .with_properties(properties.build())
            .with_parquet_schema(SchemaDescriptor::new(root.into()));
        let writer = ArrowWriter::try_new_with_options(Vec::new(), schema.clone(), options)?;
        Ok(Self { writer, schema, types: columns.iter().map(|column| column.ty).collect(), plain_bytes: 0 })
    }

    /// Gives the bytes that are ready.
    pub fn write(&mut self, batch: &RecordBatch) -> Result<Vec<u8>> {
        let stored = |((array, &ty), field): ((&ArrayRef, &Type), &Arc<Field>)| match ty {
            _ if ty.unrounded() == Type::Interval || ty.is_array() || columns::is_sent_as_text(ty) => {
                Ok(columns::as_text(array, ty))
            }
            _ => arrow::compute::cast(array, field.data_type()),
        };
        let arrays = batch.columns().iter().zip(&self.types).zip(self.schema.fields()).map(stored);
        let batch = RecordBatch::try_new(self.schema.clone(), arrays.collect::<Result<_, _>>()?)?;
        if self.writer.in_progress_rows() == 0 {
            self.plain_bytes = 0;
        }
        let groups = self.writer.flushed_row_groups().len();
        self.writer.write(&batch)?;
        let earlier_bytes = if self.writer.flushed_row_groups().len() == groups { self.plain_bytes } else { 0 };
        let sizes = batch.columns().iter().map(|array| array.to_data().get_slice_memory_size());
        self.plain_bytes = earlier_bytes + sizes.sum::<Result<usize, _>>()?;
        if self.plain_bytes >= ROW_GROUP_PLAIN_BYTES {
            self.writer.flush()?;
        }
        Ok(std::mem::take(self.writer.inner_mut()))
    }

    /// Those of the row group that is still being made.
    pub fn held_bytes(&self) -> u64 {
        self.writer.in_progress_size() as u64
    }

    pub fn finish(self) -> Result<Vec<u8>> {
        Ok(self.writer.into_inner()?)
    }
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
