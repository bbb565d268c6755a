//! Parquet files, and our types in them.

mod batches;
mod checked;
mod codecs;
mod column;
mod footer;
mod nested;
mod numbers;
mod pages;
mod spark;
mod statistics;
mod unknown_types;
mod write;

use std::{
    ops::Range,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use arrow::{
    array::{ArrayRef, AsArray},
    datatypes::{DataType, Field, Fields, Schema, TimeUnit, TimestampMicrosecondType, TimestampNanosecondType},
};
pub use batches::GroupReader;
use checked::CheckedGroup;
pub use column::ParquetColumn;
use formats::columns::{self, TYPE_KEY};
use model::{BATCH_BYTES, BATCH_ROWS, Numeric, TableColumn, Type};
pub use nested::each_as_json;
use pages::Pages;
use parquet::{
    arrow::{
        ARROW_SCHEMA_META_KEY, ProjectionMask,
        arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReader, RowGroups},
        parquet_to_arrow_field_levels,
    },
    basic::{ConvertedType, Encoding, LogicalType, Type as Physical},
    file::metadata::{ColumnChunkMetaData, ParquetMetaData},
    schema::types::ColumnDescriptor,
};
use spark::Calendar;
pub use statistics::{Estimator, possible_values};
pub use write::{EncodedGroup, GroupEncoder, ParquetLayout, ParquetWriter};

use crate::{File, exact::guessed_numeric, names};

/// A filter is tried on the entries of a dictionary for each batch, which pays only while they are few.
const SMALL_DICTIONARY_BYTES: i64 = 8 << 10;

/// What stands where one file ends and the next begins.
const SEAM: &[u8] = b"PAR1PAR1";

/// Some writers leave a little between their last column and their footer that the footer does not locate.
const UNLISTED_BYTES: u64 = 1 << 20;

/// That of the schema in our files. The library's own is `arrow_schema`.
const ROOT_NAME: &str = "schema";

pub struct ParquetFile {
    pub file: File,
    /// As a table made for this file would have them.
    pub columns: Vec<TableColumn>,
    /// For each of them, what it holds or why it cannot be read, and which columns of a row group it takes.
    arrays: Vec<Result<Stored, String>>,
    leaves: Vec<Range<usize>>,
    metadata: ArrowReaderMetadata,
    /// The same file, with its INT96 columns counted in nanoseconds.
    in_nanoseconds: ArrowReaderMetadata,
}

/// A row group.
pub struct Group {
    pub(crate) index: usize,
    /// How many the file has.
    pub(crate) of: usize,
    /// Counted from zero.
    pub(crate) first_row: u64,
    pub rows: u64,
    /// As it is stored, and once it is decompressed.
    pub bytes: u64,
    pub plain_bytes: u64,
}

/// What a column's arrays mean.
#[derive(Clone, Copy)]
pub struct Stored {
    /// Once `columns::convert` has had them.
    pub ty: Type,
    pub calendar: Calendar,
    pub is_int96: bool,
    /// By the footer. The type of such a column means little: pandas calls it a double.
    pub seems_all_null: bool,
    /// Its lists are empty, or have only NULLs, so their writer knew no type for the items.
    pub is_list_of_nothing: bool,
}

impl Stored {
    /// For values that are in no file.
    pub fn plain(ty: Type) -> Self {
        Self { ty, calendar: Calendar::Gregorian, is_int96: false, seems_all_null: false, is_list_of_nothing: false }
    }
}

impl ParquetFile {
    /// This blocks, as all reading does.
    pub fn open(file: File) -> Result<Self> {
        let file = Self::of_table(file)?;
        let is_lost = |name: &String| file.fields().iter().all(|it| it.name() != name);
        if let Some(name) = range_index(file.footer()).filter(is_lost) {
            bail!(
                "cannot read {}: pandas has stored its index \"{name}\" as a range, and not as a column. Write the file \
                 with index=True, or with index=False to do without it",
                file.file.location
            );
        }
        Ok(file)
    }

    /// As `open`, where a log says which columns there are.
    pub fn of_table(file: File) -> Result<Self> {
        let unread = format!("cannot read {}", file.location);
        Self::describe(file).context(unread)
    }

    /// Its columns as Parquet's own schema has them, with their field ids.
    pub fn fields(&self) -> &Fields {
        self.in_nanoseconds.schema().fields()
    }

    fn describe(file: File) -> Result<Self> {
        let (footer, footer_bytes) = footer::read(&file)?;
        check_single(&file, &footer, footer_bytes)?;
        // Arrow panics on a type that it does not know, such as the Int128 of Polars.
        let found = catch_unwind(AssertUnwindSafe(|| {
            ArrowReaderMetadata::try_new(Arc::new(footer), ArrowReaderOptions::new())
        }));
        let found = found
            .ok()
            .context("its Arrow schema has an unknown type, such as an integer of 128 bits. Cast that column")??;
        let footer = &statistics::without_false_statistics(&found)?;
        let (mut fields, mut columns, mut arrays) = (Vec::new(), Vec::new(), Vec::new());
        let mut descriptions = found.parquet_schema().columns().iter();
        let writer = footer.file_metadata().created_by().unwrap_or_default();
        let is_export = writer.starts_with("parquet-rs") && found.parquet_schema().name() == ROOT_NAME;
        // INT96 does not say whether it is an instant or a clock's reading. Spark and Hive write instants.
        let has_instants = property(footer, ARROW_SCHEMA_META_KEY).is_none()
            && (writer.starts_with("parquet-mr version") || spark::version(footer).is_some());
        for field in found.schema().fields() {
            let (name, mut own) = (field.name().clone(), Vec::new());
            let field = nested::map_leaves(field, &mut |leaf| {
                own.extend(descriptions.next());
                own.last().map_or(leaf.clone(), |description| read_as(&leaf, description, has_instants))
            });
            let is_int96 = own.iter().any(|it| it.physical_type() == Physical::INT96);
            let array_type = match own.iter().any(|it| it.converted_type() == ConvertedType::INTERVAL) {
                true => {
                    Err(format!("column {name} is a Parquet INTERVAL, whose months cannot be read. Write it as text"))
                }
                false => nested::sql_type(&field).map_err(|error| format!("column {name}: {error}")),
            };
            let is_list_of_nothing = matches!(field.data_type(), DataType::List(item) if item.data_type().is_null());
            let stored = |ty| Stored {
                ty,
                calendar: Calendar::of(footer, ty, is_int96, field.data_type().is_nested()),
                is_int96,
                seems_all_null: false,
                is_list_of_nothing,
            };
            arrays.push(array_type.clone().map(stored));
            let array_type = array_type.unwrap_or(Type::Unknown);
            let ty = match array_type {
                _ if let Some(ty) = field.metadata().get(TYPE_KEY).and_then(|text| declared(text)) => ty,
                // Other writers often take the digits from the values at hand, so those are a guess too.
                Type::Numeric(Numeric { precision, scale }) if !is_export => {
                    guessed_numeric((precision - scale).into(), scale.into()).unwrap_or(array_type)
                }
                _ => array_type,
            };
            columns.push(TableColumn { name, ty, not_null: false });
            fields.push(field);
        }
        let written: Vec<_> = columns.iter().map(|column| column.name.clone()).collect();
        columns.iter_mut().zip(names::distinct(&written)).for_each(|(column, name)| column.name = name);
        let schema = found.parquet_schema();
        let roots: Vec<_> = (0..schema.num_columns()).map(|leaf| schema.get_column_root_idx(leaf)).collect();
        let first_leaf = |own| roots.partition_point(|&root| root < own);
        let leaves: Vec<_> = (0..columns.len()).map(|own| first_leaf(own)..first_leaf(own + 1)).collect();
        for (field, leaves) in fields.iter_mut().zip(&leaves) {
            field.set_data_type(smallest_form(field.data_type(), footer, leaves.start));
        }
        let options = ArrowReaderOptions::new().with_schema(Arc::new(Schema::new(fields)));
        let metadata = ArrowReaderMetadata::try_new(footer.clone(), options)?;
        let options = ArrowReaderOptions::new().with_skip_arrow_metadata(true);
        let in_nanoseconds = ArrowReaderMetadata::try_new(footer.clone(), options)?;
        Ok(Self { file, columns, arrays, leaves, metadata, in_nanoseconds })
    }

    /// An INT96 column of the row group that has fractions of a microsecond. The library drops those without a word, so
    /// the columns are read in both units. Nanoseconds wrap around, and so does the product that they are compared with.
    pub fn column_with_nanoseconds(&self, group: usize, own: &[usize], buffer_bytes: usize) -> Result<Option<usize>> {
        let suspects: Vec<_> = own.iter().copied().filter(|&at| self.stored(at).is_ok_and(|it| it.is_int96)).collect();
        if suspects.is_empty() || spark::version(self.footer()).is_some() {
            return Ok(None);
        }
        let read = |metadata| {
            self.decoder(metadata, group, &suspects, (BATCH_ROWS, buffer_bytes / 2), false).map(|it| it.batches)
        };
        for (micros, nanos) in read(&self.metadata)?.zip(read(&self.in_nanoseconds)?) {
            for ((micros, nanos), &at) in micros?.columns().iter().zip(nanos?.columns()).zip(&suspects) {
                let differs = |(micros, nanos): (ArrayRef, ArrayRef)| {
                    let both = micros
                        .as_primitive_opt::<TimestampMicrosecondType>()
                        .zip(nanos.as_primitive_opt::<TimestampNanosecondType>());
                    both.is_some_and(|(micros, nanos)| micros.iter().map(|it| Some(it?.wrapping_mul(1000))).ne(nanos))
                };
                if nested::leaves(micros).into_iter().zip(nested::leaves(nanos)).any(differs) {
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

    /// Fails for a column that cannot be read. The file's others still can.
    pub fn stored(&self, own: usize) -> Result<Stored> {
        let stored = self.arrays[own].clone().map_err(|why| anyhow!("cannot read {}: {why}", self.file.location))?;
        let seems_all_null = (0..self.footer().num_row_groups()).all(|group| !self.may_have_values(group, own));
        Ok(Stored { seems_all_null, ..stored })
    }

    pub fn memory_bytes(&self) -> usize {
        self.footer().memory_size()
    }

    pub fn groups(&self) -> Vec<Group> {
        let (all, mut next_row) = (self.footer().row_groups(), 0_u64);
        let group = |(index, group): (usize, &parquet::file::metadata::RowGroupMetaData)| {
            let (first_row, rows) = (next_row, group.num_rows() as u64);
            next_row = next_row.saturating_add(rows);
            Group {
                index,
                of: all.len(),
                first_row,
                rows,
                bytes: group.compressed_size() as u64,
                plain_bytes: group.total_byte_size() as u64,
            }
        };
        all.iter().enumerate().map(group).collect()
    }

    fn has_json(&self, own: usize) -> bool {
        let leaves = &self.metadata.parquet_schema().columns()[self.leaves[own].clone()];
        leaves.iter().any(|leaf| leaf.converted_type() == ConvertedType::JSON)
    }

    fn decoder(
        &self,
        metadata: &ArrowReaderMetadata,
        group: usize,
        own: &[usize],
        (most_rows, buffer_bytes): (usize, usize),
        takes_numbers: bool,
    ) -> Result<Decoder> {
        let sizes = self.footer().row_group(group);
        let chunks: Vec<_> = own.iter().flat_map(|&own| &sizes.columns()[self.leaves[own].clone()]).collect();
        let value_bytes = |chunk: &&ColumnChunkMetaData| {
            let least_bytes = i64::from(chunk.column_descr().type_length().max(8));
            chunk.uncompressed_size().max(chunk.num_values().max(sizes.num_rows()).max(1).saturating_mul(least_bytes))
                / sizes.num_rows().max(1)
        };
        let row_bytes = chunks.iter().map(value_bytes).fold(1, i64::saturating_add);
        memory::check_room(4 * row_bytes.min(1 << 40) as usize)?;
        let pages = Pages::new(&self.file, &chunks, buffer_bytes)?;
        let (schema, fields) = (metadata.parquet_schema(), metadata.schema().fields());
        let coded = own.iter().filter(|&&own| matches!(fields[own].data_type(), DataType::Dictionary(..)));
        let checked = CheckedGroup {
            pages,
            footer: metadata.metadata().clone(),
            group,
            batch_rows: (BATCH_BYTES / row_bytes as usize).clamp(1, most_rows),
            coded_leaves: coded.map(|&own| self.leaves[own].start).collect(),
        };
        let (mut numbers, mut others) = (Vec::new(), Vec::new());
        for (at, &own) in own.iter().enumerate() {
            let chunk = self.chunk(group, own).filter(|_| takes_numbers);
            match chunk.and_then(|chunk| numbers::decoder(chunk, fields[own].data_type())) {
                Some(begin) => {
                    let pages =
                        checked.column_chunks(self.leaves[own].start)?.next().context("a column has no chunk")?;
                    numbers.push((at, begin(pages?)));
                }
                None => others.push(own),
            }
        }
        let levels = parquet_to_arrow_field_levels(schema, ProjectionMask::roots(schema, others), Some(fields))?;
        let batches = ParquetRecordBatchReader::try_new_with_row_groups(&levels, &checked, checked.batch_rows, None)?;
        Ok(Decoder { batches, numbers, pages: checked.pages, batch_rows: checked.batch_rows })
    }

    fn footer(&self) -> &ParquetMetaData {
        self.metadata.metadata()
    }
}

struct Decoder {
    /// It has all columns but the `numbers`, which are in order and come with their places among all.
    batches: ParquetRecordBatchReader,
    numbers: Vec<(usize, Box<dyn numbers::Numbers>)>,
    pages: Pages,
    batch_rows: usize,
}

/// A plain column, or a plain value within a nested one, with all that Parquet says of it and Arrow's type does not.
fn read_as(written: &Field, description: &ColumnDescriptor, has_instants: bool) -> Field {
    let ty = match written.data_type() {
        // Spark's old timestamps. Counted in nanoseconds, the year 9999 would wrap around.
        ty if description.physical_type() == Physical::INT96 => {
            let zone = if let DataType::Timestamp(_, zone) = ty { zone.clone() } else { None };
            DataType::Timestamp(TimeUnit::Microsecond, zone.or(has_instants.then(|| "UTC".into())))
        }
        // Strings are views into their pages, so a long one that a dictionary repeats takes no room until the batch has
        // been cut and filtered.
        DataType::Utf8 | DataType::LargeUtf8 => DataType::Utf8View,
        DataType::Binary | DataType::LargeBinary => DataType::BinaryView,
        other => other.clone(),
    };
    let field = written.clone().with_data_type(ty);
    match (description.logical_type_ref(), description.converted_type()) {
        (Some(LogicalType::Uuid), _) => columns::meaning(field, Type::Uuid),
        (Some(LogicalType::Enum), _) | (_, ConvertedType::ENUM) => columns::meaning(field, Type::Text),
        _ => field,
    }
}

/// The form in which a column is cheapest to decode and to filter.
fn smallest_form(read_as: &DataType, footer: &ParquetMetaData, leaf: usize) -> DataType {
    let has_few_values = |chunk: &ColumnChunkMetaData| {
        // The library would build a dictionary anew for each batch of a chunk that also has plain pages.
        let mut encodings = chunk.page_encoding_stats_mask().unwrap_or(chunk.encodings_mask()).encodings();
        encodings.all(|it| matches!(it, Encoding::RLE | Encoding::PLAIN_DICTIONARY | Encoding::RLE_DICTIONARY))
            && chunk
                .dictionary_page_offset()
                .is_some_and(|start| chunk.data_page_offset() - start <= SMALL_DICTIONARY_BYTES)
    };
    let column = footer.file_metadata().schema_descr().column(leaf);
    match *read_as {
        DataType::Decimal128(precision @ ..=18, scale)
            if matches!(column.physical_type(), Physical::INT32 | Physical::INT64) =>
        {
            DataType::Decimal64(precision, scale)
        }
        // The library would give the entries of any other dictionary, such as one of JSON, as bytes.
        DataType::Utf8View
            if column.converted_type() == ConvertedType::UTF8
                && footer.row_groups().iter().all(|group| has_few_values(group.column(leaf))) =>
        {
            DataType::Dictionary(DataType::UInt32.into(), DataType::Utf8.into())
        }
        _ => read_as.clone(),
    }
}

/// Refuses files that were joined end to end. The last one's footer would be taken to describe the first one's bytes.
/// Its columns then seem to end early, by as many bytes as come before its own start.
fn check_single(file: &File, footer: &ParquetMetaData, footer_bytes: u64) -> Result<()> {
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
    let gap_bytes = file.bytes.saturating_sub(listed_bytes + footer_bytes);
    if gap_bytes > 0 {
        let around = file.read(gap_bytes.saturating_sub(UNLISTED_BYTES)..gap_bytes + 4)?;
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
