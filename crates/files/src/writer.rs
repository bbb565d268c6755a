//! Rows into a file. Any number of threads encode rows, each into a row group or a run of lines, and one appends those.

use std::sync::Arc;

use anyhow::Result;
use arrow::array::RecordBatch;
use expression::{ColumnWriter, TimeZone};
use model::{TableColumn, Type};
use sql::CopyOptions;

use crate::{
    Format, Location, WriteOptions,
    csv::{BYTE_ORDER_MARK, totals},
    new_file::{self, NewFile},
    parquet::{EncodedGroup, GroupEncoder, ParquetLayout, ParquetWriter},
};

/// A file in a folder ends after about this much.
pub const FILE_BYTES: u64 = 128 << 20;

/// With an extension, the name of a file that lies in an export's folder while only some of its files are there.
pub const UNFINISHED_MARKER: &str = "export-is-unfinished.";

/// How all files of one export are written.
pub enum Encoding {
    Parquet(Arc<ParquetLayout>),
    Csv { options: CopyOptions, columns: Vec<(String, Type)>, has_header: bool },
}

/// Rows on their way into a file.
pub struct Encoder {
    encoding: Arc<Encoding>,
    group: Option<GroupEncoder>,
    lines: Vec<u8>,
    pub rows: u64,
    /// What the rows took as batches.
    pub plain_bytes: usize,
}

pub struct Encoded {
    group: Option<EncodedGroup>,
    lines: Vec<u8>,
    pub rows: u64,
}

pub struct FileWriter {
    pub file: NewFile,
    pub rows: u64,
    parquet: Option<ParquetWriter>,
}

impl Encoding {
    /// An encoder aims at `room_bytes` for what it needs apart from its rows.
    pub fn new(
        columns: &[TableColumn],
        destination: &str,
        options: &WriteOptions,
        room_bytes: usize,
    ) -> Result<Arc<Self>> {
        Ok(Arc::new(match options.format_of(destination) {
            Format::Parquet => Self::Parquet(Arc::new(ParquetLayout::new(columns, room_bytes)?)),
            Format::Json => return Err(model::Error::unsupported("writing JSON").into()),
            Format::Csv => Self::Csv {
                options: options.dialect.for_writing(destination)?,
                columns: columns.iter().map(|column| (column.name.clone(), column.ty)).collect(),
                has_header: !options.dialect.no_header,
            },
        }))
    }

    pub fn extension(&self) -> &'static str {
        if matches!(self, Self::Csv { .. }) { "csv" } else { "parquet" }
    }

    /// What an encoder takes apart from its rows.
    pub(crate) fn encoder_bytes(&self) -> usize {
        if let Self::Parquet(layout) = self { layout.encoder_bytes() } else { 0 }
    }

    /// Padding, or a long text for NULL, can make the rows of a batch far larger in a file.
    pub(crate) fn slices(&self, batch: &RecordBatch) -> Vec<RecordBatch> {
        let padding = |ty: &Type| if let Type::Char(length) = ty { *length as usize } else { 0 };
        let row_bytes: usize = match self {
            Self::Parquet(layout) => layout.types.iter().map(padding).sum(),
            Self::Csv { options, columns, .. } => columns.iter().map(|(_, ty)| padding(ty) + options.null.len()).sum(),
        };
        let (rows, step) = (batch.num_rows(), (model::BATCH_BYTES / row_bytes.max(1)).max(1));
        (0..rows).step_by(step).map(|first| batch.slice(first, step.min(rows - first))).collect()
    }

    pub fn encoder(self: &Arc<Self>) -> Result<Encoder> {
        memory::check_room(self.encoder_bytes())?;
        let group = if let Self::Parquet(layout) = &**self { Some(GroupEncoder::new(layout.clone())?) } else { None };
        Ok(Encoder { encoding: self.clone(), group, lines: Vec::new(), rows: 0, plain_bytes: 0 })
    }

    /// Whether so many rows are enough for one row group. Readers divide a file by those, and some hold one whole.
    pub fn is_full(rows: u64, plain_bytes: usize) -> bool {
        rows >= 1 << 17 || plain_bytes >= 32 << 20
    }
}

impl Encoder {
    pub fn push(&mut self, batch: &RecordBatch) -> Result<()> {
        self.rows += batch.num_rows() as u64;
        self.plain_bytes += memory::batch_bytes(batch);
        if let Encoding::Csv { options, columns, .. } = &*self.encoding {
            let mut encoder = formats::Encoder::new(options, columns)?;
            // The quotes tell a load that the row is data.
            encoder.also_quoted = Some(|value| totals::as_label(value).is_some());
            let writer = |(array, &(_, ty)): (_, &(String, Type))| ColumnWriter::new(array, ty, TimeZone::default());
            let writers: Vec<_> = batch.columns().iter().zip(columns).map(writer).collect();
            for row in 0..batch.num_rows() {
                memory::check()?;
                encoder.line(&writers, row, &mut self.lines);
            }
        }
        self.group.iter_mut().try_for_each(|group| group.push(batch))
    }

    pub fn memory_bytes(&self) -> usize {
        self.lines.capacity() + self.group.as_ref().map_or(0, GroupEncoder::memory_bytes)
    }

    pub fn finish(self) -> Result<Encoded> {
        Ok(Encoded { group: self.group.map(GroupEncoder::finish).transpose()?, lines: self.lines, rows: self.rows })
    }
}

impl FileWriter {
    pub async fn begin(mut file: NewFile, encoding: &Encoding) -> Result<Self> {
        if let Encoding::Csv { options, columns, has_header: true } = encoding {
            let mut header = Vec::new();
            let mut encoder = formats::Encoder::new(options, columns)?;
            // A load would take any of these for the delimiter.
            encoder.also_quoted = Some(|name| name.iter().any(|byte| crate::csv::DELIMITERS.contains(byte)));
            encoder.names(columns, &mut header);
            file.write(header).await?;
        }
        let parquet = if let Encoding::Parquet(layout) = encoding { Some(ParquetWriter::new(layout)?) } else { None };
        Ok(Self { file, rows: 0, parquet })
    }

    pub async fn append(&mut self, Encoded { group, lines, rows }: Encoded) -> Result<()> {
        self.rows += rows;
        if let Some((parquet, group)) = self.parquet.as_mut().zip(group) {
            return self.file.write(parquet.append(group)?).await;
        }
        // Readers drop a mark at the start of a file, so a value that begins with one needs another before it.
        if self.file.bytes == 0 && lines.starts_with(BYTE_ORDER_MARK) {
            self.file.write(BYTE_ORDER_MARK.to_vec()).await?;
        }
        self.file.write(lines).await
    }

    /// The footer that is still to be written, and the parts that are still to be sent.
    pub fn memory_bytes(&self) -> usize {
        self.file.memory_bytes() + self.parquet.as_ref().map_or(0, ParquetWriter::memory_bytes)
    }

    /// As `NewFile::close`.
    pub async fn close(&mut self) -> Result<()> {
        if let Some(parquet) = self.parquet.take() {
            self.file.write(parquet.finish()?).await?;
        }
        self.file.close().await
    }
}

/// Several files cannot get their names at one instant, so a marker lies among them meanwhile. It is named like data and
/// is none, so that other programs stumble over it too. It fails if the folder has one already.
pub async fn mark_unfinished(folder: &Location, encoding: &Encoding) -> Result<Location> {
    let location = folder.join(&format!("{UNFINISHED_MARKER}{}", encoding.extension()))?;
    let mut marker = NewFile::create(location.clone())?;
    marker.write(b"Some files of this folder are missing since their export has not finished\n".into()).await?;
    marker.finish(&mut Vec::new()).await.map(|()| location)
}

/// Removes the files of an export that has failed, as far as it can. It never leaves some of them without their `marker`.
pub async fn withdraw(made: &[Location], marker: Option<&Location>, may_have_more: bool) {
    // A request to delete the marker can fail and yet take effect. The folder is whole then, and is better left so.
    if let Some(marker) = marker
        && !matches!(marker.file().await, Ok(Some(_)))
    {
        return;
    }
    if new_file::delete_all(made).await
        && !may_have_more
        && let Some(marker) = marker
    {
        new_file::delete(marker).await.ok();
    }
}
