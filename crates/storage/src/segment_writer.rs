use std::{
    io::{self, Write},
    ops::Range,
    sync::Arc,
};

use arrow::array::RecordBatch;
use bytes::Bytes;
use model::{BATCH_BYTES, BATCH_ROWS, Error, Result, Table, format::SEGMENT};
use parquet::{
    basic::{Compression, Encoding as ParquetEncoding},
    column::{
        page::{CompressedPage, Page as ParquetPage, PageWriter},
        writer::ColumnCloseResult,
    },
    errors::ParquetError,
    file::{
        metadata::{ColumnChunkMetaData, KeyValue},
        properties::{WriterProperties, WriterVersion},
        writer::{SerializedFileWriter, SerializedPageWriter, TrackedWrite},
    },
    schema::types::{ColumnDescPtr, Type as ParquetType},
};

use crate::{
    Disk, NewFile,
    chunk_writer::{ChunkWriter, FinishedChunk},
    index::{Bounds, Chunk, Encoding, Extent, Group, Index, Page, SUMMARIZED_COLUMNS, Summary},
    page::{decoded_bytes, parquet_type},
    storable,
};

/// A row group is what a scan prunes, decodes and hands to a worker at once, so it is one batch.
pub const GROUP_ROWS: usize = BATCH_ROWS;

/// A merge keeps the rows of one write in a row group of their own only if there are this many.
pub const LEAST_GROUP_ROWS: usize = 1024;

/// A row group also ends when its rows take this much once decoded, in all columns together. So that bounds what its writer
/// holds, and what a reader does who wants every column, whatever the shape of the table and however well it compresses.
pub const GROUP_BYTES: usize = 4 << 20;

/// Rows are taken this much at a time, or one at a time if they are longer. It is the most by which a limit is passed.
const SLICE_BYTES: usize = 2 * BATCH_BYTES;

/// A segment is copied and repaired whole, which should take a second or two.
const SEGMENT_BYTES: usize = 64 << 20;

/// The writer holds a description of each column chunk until the end, and a scan loads them all at once.
const SEGMENT_CHUNKS: usize = 1024;

/// This bounds the pages in the index, which rows that compress very well would otherwise fill.
const SEGMENT_DECODED_BYTES: u64 = 1 << 30;

/// A segment that has come to this part of `SEGMENT_CHUNKS` full row groups, or of `SEGMENT_DECODED_BYTES`, is large.
const LARGE_ONE_IN: u64 = 8;

/// Arrays that wait to become pages, in all columns together. Each costs some hundred bytes however few its rows.
const PENDING_ARRAYS: usize = 4096;

/// Enough to hide the cost of a call, and of the check that the disk has room.
const WRITTEN_AT_ONCE_BYTES: usize = 120 << 10;

/// The most that Parquet puts before a page.
const PAGE_HEADER_BYTES: usize = 64;

/// What Parquet's writer and our index keep for each chunk.
const CHUNK_MEMORY_BYTES: usize = 800;

/// Writes one segment, keeping the order of the rows. It holds no more than one row group, and no file until that is full.
pub struct SegmentWriter {
    disk: Disk,
    table: Arc<Table>,
    file: Option<SerializedFileWriter<Sink>>,
    index: Index,
    rows: u64,
    group: GroupWriter,
    /// Of the row groups in the file.
    decoded_bytes: u64,
}

/// Encodes one row group. It needs no file, so several tasks can each encode one for the same segment.
#[derive(Default)]
pub struct GroupWriter {
    chunks: Vec<ChunkWriter>,
    rows: usize,
    decoded_bytes: usize,
}

pub struct EncodedGroup {
    pub(crate) chunks: Vec<FinishedChunk>,
    pub(crate) rows: usize,
    pub(crate) decoded_bytes: usize,
}

/// A whole segment, which is not yet durable and has no name.
pub struct FinishedSegment {
    pub file: NewFile,
    pub rows: u64,
    /// For the manifest. A scan needs it back.
    pub summary: Bytes,
}

/// Parquet's writer turns some I/O errors into text, and a full disk would lose its SQLSTATE. So it is told of none: the
/// first is kept here, and nothing is written after it.
struct Sink {
    file: NewFile,
    /// Parquet's writer hands over 8 KiB at a time. It is empty between row groups.
    unwritten: Vec<u8>,
    outcome: Result<()>,
}

impl io::Write for Sink {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.unwritten.extend_from_slice(bytes);
        if self.unwritten.len() >= WRITTEN_AT_ONCE_BYTES {
            self.write_out();
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.write_out();
        self.unwritten = Vec::new();
        Ok(())
    }
}

impl Sink {
    fn write_out(&mut self) {
        if self.outcome.is_ok() {
            self.outcome = self.file.write_all(&self.unwritten).map_err(Error::from);
        }
        self.unwritten.clear();
    }
}

impl SegmentWriter {
    pub fn new(disk: Disk, table: Arc<Table>) -> Self {
        let (file, index, rows, group, decoded_bytes) = Default::default();
        Self { disk, table, file, index, rows, group, decoded_bytes }
    }

    /// `batch` has all of the table's columns, in order. Push one of its `slices` at a time, and ask `is_full` after each.
    pub fn push(&mut self, batch: &RecordBatch) -> Result<()> {
        let batch = &storable(batch);
        let mut start = 0;
        while start < batch.num_rows() {
            let rows = (GROUP_ROWS - self.group.rows).min(batch.num_rows() - start);
            self.group.push(&self.table, &batch.slice(start, rows))?;
            start += rows;
            if self.group.is_full() {
                self.flush()?;
            }
        }
        Ok(())
    }

    /// Adds a row group that was encoded elsewhere, after all rows so far. Ask `is_full` after each.
    pub fn append(&mut self, group: EncodedGroup) -> Result<()> {
        self.flush()?;
        self.write(group)
    }

    /// The memory that `flush` would free.
    pub fn buffered_bytes(&self) -> usize {
        self.group.chunks.iter().map(|chunk| size_of::<ChunkWriter>() + chunk.memory_bytes()).sum()
    }

    /// The memory that `finish` would free.
    pub fn memory_bytes(&self) -> usize {
        self.buffered_bytes() + self.written_chunks() * CHUNK_MEMORY_BYTES
    }

    pub fn has_file(&self) -> bool {
        self.file.is_some()
    }

    pub fn is_full(&self) -> bool {
        let written_bytes = self.file.as_ref().map_or(0, SerializedFileWriter::bytes_written);
        let decoded_bytes = self.decoded_bytes + self.group.decoded_bytes as u64;
        !fits_one_segment(self.written_chunks(), (written_bytes + self.buffered_bytes()) as u64, decoded_bytes)
    }

    /// Takes this as a good place to end a row group. Short ones may use half of the chunks, so that a full segment is
    /// still too large to be merged again.
    pub fn offer_to_end_group(&mut self) -> Result<()> {
        if self.written_chunks() < SEGMENT_CHUNKS / 2 { self.flush() } else { Ok(()) }
    }

    /// Ends the row group, full or not.
    pub fn flush(&mut self) -> Result<()> {
        let group = std::mem::take(&mut self.group).finish()?;
        self.write(group)
    }

    fn write(&mut self, EncodedGroup { chunks, rows, decoded_bytes }: EncodedGroup) -> Result<()> {
        if rows > 0 {
            let file = match &mut self.file {
                Some(file) => file,
                none => none.insert(start_file(self.disk.create()?, &self.table).map_err(Error::internal)?),
            };
            let chunks = write_group(file, chunks, rows).map_err(Error::internal)?;
            file.flush()?;
            file.inner().outcome.clone()?;
            self.index.groups.push(Group { first_row: self.rows, rows, chunks });
            self.rows += rows as u64;
            self.decoded_bytes += decoded_bytes as u64;
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<FinishedSegment> {
        self.flush()?;
        let mut file = self.file.ok_or_else(|| Error::internal("a segment has no rows"))?;
        let encoded = model::encode(&self.index);
        let index = Extent::of(&encoded, file.bytes_written() as u64);
        file.write_all(&encoded)?;
        let mut sink = file.into_inner().map_err(Error::internal)?;
        sink.flush()?;
        let Sink { file, outcome, .. } = sink;
        outcome?;

        let mut columns = vec![Bounds::default(); self.table.columns.len().min(SUMMARIZED_COLUMNS)];
        let groups = self.index.groups.len();
        for group in self.index.groups {
            columns.iter_mut().zip(group.chunks).for_each(|(bounds, chunk)| bounds.widen(chunk.bounds));
        }
        let chunk_bytes = self.decoded_bytes * self.table.columns.len() as u64;
        let is_large = chunk_bytes * LARGE_ONE_IN >= (SEGMENT_CHUNKS * GROUP_BYTES) as u64
            || self.decoded_bytes * LARGE_ONE_IN >= SEGMENT_DECODED_BYTES;
        let summary = Summary { index, groups, is_large, columns }.encode();
        Ok(FinishedSegment { file, rows: self.rows, summary })
    }

    fn written_chunks(&self) -> usize {
        self.index.groups.len() * self.table.columns.len()
    }
}

impl GroupWriter {
    /// `batch` is `storable`, and must not take the group past `GROUP_ROWS`.
    pub fn push(&mut self, table: &Table, batch: &RecordBatch) -> Result<()> {
        let types = batch.columns().iter().map(|column| match model::form::as_dictionary(column) {
            Some((_, entries)) => entries.data_type().clone(),
            None => column.data_type().clone(),
        });
        if !types.eq(table.columns.iter().map(|column| column.ty.arrow())) {
            return Err(Error::internal(format!("rows for table {} have the wrong types", table.name)));
        }
        if self.rows + batch.num_rows() > GROUP_ROWS {
            return Err(Error::internal("a row group was given too many rows"));
        }
        let most_pending = (PENDING_ARRAYS / batch.num_columns().max(1)).clamp(4, 32);
        self.chunks.resize_with(batch.num_columns(), ChunkWriter::default);
        for (chunk, column) in self.chunks.iter_mut().zip(batch.columns()) {
            memory::check()?;
            chunk.push(column, most_pending)?;
        }
        self.rows += batch.num_rows();
        self.decoded_bytes += rows_bytes(batch, 0..batch.num_rows());
        Ok(())
    }

    pub fn is_full(&self) -> bool {
        self.rows == GROUP_ROWS || self.decoded_bytes >= GROUP_BYTES
    }

    pub fn finish(self) -> Result<EncodedGroup> {
        let finish = |chunk: ChunkWriter| memory::check().and_then(|()| chunk.finish());
        let chunks = self.chunks.into_iter().map(finish).collect::<Result<_>>()?;
        Ok(EncodedGroup { chunks, rows: self.rows, decoded_bytes: self.decoded_bytes })
    }
}

impl EncodedGroup {
    pub fn memory_bytes(&self) -> usize {
        let pages = self.chunks.iter().flat_map(|chunk| chunk.dictionary.iter().chain(&chunk.pages));
        pages.map(|(_, body)| body.len()).sum::<usize>() + self.chunks.len() * CHUNK_MEMORY_BYTES
    }
}

pub(crate) fn fits_one_segment(chunks: usize, bytes: u64, decoded_bytes: u64) -> bool {
    chunks < SEGMENT_CHUNKS && bytes < SEGMENT_BYTES as u64 && decoded_bytes < SEGMENT_DECODED_BYTES
}

/// Consecutive parts of the batch, none of which takes a writer far past its limits.
pub fn slices(batch: &RecordBatch) -> impl Iterator<Item = RecordBatch> {
    let (batch, mut start) = (storable(batch), 0);
    std::iter::from_fn(move || {
        let mut rows = Some(batch.num_rows() - start).filter(|&rows| rows > 0)?;
        while rows > 1 && rows_bytes(&batch, start..start + rows) > SLICE_BYTES {
            rows = rows.div_ceil(2);
        }
        start += rows;
        Some(batch.slice(start - rows, rows))
    })
}

fn rows_bytes(batch: &RecordBatch, rows: Range<usize>) -> usize {
    batch.columns().iter().map(|column| decoded_bytes(column, rows.clone())).sum()
}

fn start_file(file: NewFile, table: &Table) -> Result<SerializedFileWriter<Sink>, ParquetError> {
    let fields = table.columns.iter().map(|column| parquet_type(&column.name, column.ty).map(Arc::new));
    let schema = ParquetType::group_type_builder("segment").with_fields(fields.collect::<Result<_, _>>()?).build()?;
    let version = KeyValue::new("shardline.format".into(), SEGMENT.version.to_string());
    let properties = WriterProperties::builder().set_writer_version(WriterVersion::PARQUET_2_0);
    let properties = properties.set_key_value_metadata(Some(vec![version])).build();
    SerializedFileWriter::new(
        Sink { file, unwritten: Vec::new(), outcome: Ok(()) },
        Arc::new(schema),
        Arc::new(properties),
    )
}

fn write_group(
    file: &mut SerializedFileWriter<Sink>,
    finished: Vec<FinishedChunk>,
    rows: usize,
) -> Result<Vec<Chunk>, ParquetError> {
    let columns = file.schema_descr().columns().to_vec();
    let mut offset = file.bytes_written() as u64;
    let mut group = file.next_row_group()?;
    let mut chunks = Vec::with_capacity(columns.len());
    for (finished, column) in finished.into_iter().zip(columns) {
        let (chunk, bytes, description) = lay_out(finished, column, rows, offset)?;
        group.append_column(&bytes, description)?;
        offset += bytes.len() as u64;
        chunks.push(chunk);
    }
    group.close()?;
    Ok(chunks)
}

/// Puts Parquet's headers before the pages of a chunk that will start at `offset`, and describes it both ways.
fn lay_out(
    finished: FinishedChunk,
    column: ColumnDescPtr,
    rows: usize,
    offset: u64,
) -> Result<(Chunk, Bytes, ColumnCloseResult), ParquetError> {
    let most_bytes = finished.dictionary.iter().chain(&finished.pages).map(|(_, body)| PAGE_HEADER_BYTES + body.len());
    let mut sink = TrackedWrite::new(Vec::with_capacity(most_bytes.sum()));
    let mut writer = SerializedPageWriter::new(&mut sink);
    let (mut uncompressed_bytes, mut encodings) = (0, vec![ParquetEncoding::RLE]);
    let mut write = |(page, body): (Page, Bytes), is_dictionary: bool| {
        let page_bytes = page.uncompressed_bytes.map_or(body.len(), |bytes| (page.levels_bytes + bytes) as usize);
        let parquet_page = parquet_page(&page, body.clone(), is_dictionary);
        encodings.push(parquet_page.encoding());
        let written = writer.write_page(CompressedPage::new(parquet_page, page_bytes))?;
        uncompressed_bytes += written.uncompressed_size;
        let body_offset = offset + written.offset + written.bytes_written - body.len() as u64;
        Ok::<_, ParquetError>(Page { body: Extent::of(&body, body_offset), ..page })
    };
    let dictionary = finished.dictionary.map(|page| write(page, true)).transpose()?;
    let pages = finished.pages.into_iter().map(|page| write(page, false)).collect::<Result<Vec<_>, _>>()?;
    let bytes = Bytes::from(sink.into_inner()?);

    let compressed = pages.iter().any(|page| page.uncompressed_bytes.is_some());
    let metadata =
        ColumnChunkMetaData::builder(column)
            .set_compression(if compressed { Compression::ZSTD(Default::default()) } else { Compression::UNCOMPRESSED })
            .set_encodings(encodings)
            .set_num_values(rows as i64)
            .set_total_compressed_size(bytes.len() as i64)
            .set_total_uncompressed_size(uncompressed_bytes as i64)
            .set_dictionary_page_offset(dictionary.map(|_| 0))
            .set_data_page_offset(
                dictionary.map_or(0, |page| page.body.offset + u64::from(page.body.bytes) - offset) as i64
            )
            .build()?;
    let description = ColumnCloseResult {
        bytes_written: bytes.len() as u64,
        rows_written: rows as u64,
        metadata,
        bloom_filter: None,
        column_index: None,
        offset_index: None,
    };
    Ok((Chunk { bounds: finished.bounds, dictionary, pages }, bytes, description))
}

fn parquet_page(page: &Page, buf: Bytes, is_dictionary: bool) -> ParquetPage {
    let encoding = match page.encoding {
        Encoding::Plain => ParquetEncoding::PLAIN,
        Encoding::Deltas => ParquetEncoding::DELTA_BINARY_PACKED,
        Encoding::Lengths => ParquetEncoding::DELTA_LENGTH_BYTE_ARRAY,
        Encoding::Keys => ParquetEncoding::RLE_DICTIONARY,
    };
    if is_dictionary {
        return ParquetPage::DictionaryPage { buf, num_values: page.rows, encoding, is_sorted: false };
    }
    ParquetPage::DataPageV2 {
        buf,
        num_values: page.rows,
        encoding,
        num_nulls: page.nulls,
        num_rows: page.rows,
        def_levels_byte_len: page.levels_bytes,
        rep_levels_byte_len: 0,
        is_compressed: page.uncompressed_bytes.is_some(),
        statistics: None,
    }
}
