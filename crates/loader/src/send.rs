//! Files into a table. Several threads read ahead, others convert, and one COPY takes the rows in the files' order.
//! So rows that lay together stay together, and the first bad row is the one that is named.

use std::{ops::Range, pin::pin, sync::Arc};

use anyhow::{Context, Result, ensure};
use arrow::{
    array::{BooleanArray, RecordBatch},
    compute::filter,
};
use bytes::Bytes;
use expression::{ColumnWriter, TimeZone};
use files::{File, Format, OpenFile, Piece, ReadOptions, Rows, Span};
use formats::{BINARY_HEADER, blocks_of, write_block, write_tuple};
use futures::{SinkExt, Stream, StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use model::files::{OtherColumns, Shape};
use sql::CopyFormat;
use tokio::{
    sync::{Semaphore, mpsc},
    task::{JoinHandle, spawn_blocking},
};

use crate::connection::{Connection, Relation, refusal};

/// For so many threads that convert, one reads a file or a row group ahead. It may have a whole group of the usual size ready.
const JOBS_PER_READER: usize = 3;
const BATCHES_AHEAD: usize = 48;

/// A column of a row group may be one page. Together the groups may take this much when decompressed, and a larger one is
/// read alone.
const ROW_GROUPS_MIB: u32 = 256;

/// A row group is fetched about this much at a time.
const BUFFER_BYTES: usize = 32 << 20;

/// Their footers, or their first lines, are read early.
const FILES_AHEAD: usize = 4;

/// Every COPY leaves a segment in every shard, so one takes many files. But its refusal is only heard at its end, and a
/// node starts new segments after about this much anyway.
const COPY_BYTES: usize = 4 << 30;

/// A node holds a whole message in memory.
const MESSAGE_BYTES: usize = 64 << 10;

/// Some rows of a file, and the work of converting them, which is yet to be done.
type Conversion = Box<dyn FnOnce() -> Result<Converted> + Send>;

struct Converted {
    /// The positions of the table's columns that the rows have.
    columns: Arc<[usize]>,
    tuples: Vec<u8>,
    place: Place,
}

/// Where some tuples came from.
struct Place {
    span: Span,
    /// The first row of each, if they are blocks.
    firsts: Option<Vec<u64>>,
}

/// Which of the table's columns are sent for a file, and how.
type Sent = (Arc<[usize]>, CopyFormat);

#[derive(Clone)]
pub struct Sender {
    pub table: Arc<Relation>,
    pub options: ReadOptions,
    pub jobs: usize,
    pub progress: ProgressBar,
    /// The positions of the rows to leave out, in order. They are counted through all files, which must be Parquet.
    pub skipped: Arc<[u64]>,
}

impl Sender {
    /// Gives the number of rows. They are part of the connection's open transaction.
    pub async fn send(self, connection: &Connection, files: Vec<(File, Format)>) -> Result<u64> {
        let (table, (format, format_name)) = (self.table.clone(), connection.format_for(&self.table.columns));
        let (pieces, starting) = self.convert(files, format);
        let mut pieces = pin!(pieces.peekable());

        let mut rows = 0;
        while let Some(first) = pieces.try_next().await? {
            let columns = first.columns.clone();
            let names: Vec<_> = columns.iter().map(|&at| sql::quote(&table.columns[at].name)).collect();
            let sql = format!(
                "COPY {} ({}) FROM STDIN (FORMAT {format_name})",
                sql::quote_full_name(&table.name),
                names.join(", ")
            );
            let mut copy = pin!(connection.client.copy_in(&sql).await.map_err(refusal)?);
            copy.feed(Bytes::from_static(BINARY_HEADER)).await?;
            let (mut next, mut places, mut bytes) = (Some(first), Vec::new(), 0);
            while let Some(Converted { tuples, place, .. }) = next {
                let mut tuples = Bytes::from(tuples);
                bytes += tuples.len();
                places.push(place);
                while !tuples.is_empty() {
                    let message = tuples.split_to(tuples.len().min(MESSAGE_BYTES));
                    copy.feed(message).await.context("the connection to the cluster was lost")?;
                }
                let fits = |piece: &Converted| bytes < COPY_BYTES && piece.columns == columns;
                next = pieces.as_mut().next_if(|piece| piece.as_ref().map_or(true, fits)).await.transpose()?;
            }
            let taken = copy.finish().await.map_err(|error| placed(error, &places))?;
            let sent: u64 = places.iter().map(|place| place.span.rows as u64).sum();
            ensure!(taken == sent, "{sent} rows were sent, but the cluster counted {taken}");
            rows += sent;
        }
        starting.await?.map(|()| rows)
    }

    /// Does all that `send` does but send.
    pub async fn count(self, files: Vec<(File, Format)>) -> Result<u64> {
        let (pieces, starting) = self.convert(files, CopyFormat::Binary);
        let rows = pieces.try_fold(0, async |rows, piece| Ok(rows + piece.place.span.rows as u64)).await?;
        starting.await?.map(|()| rows)
    }

    /// Shows `visit` each row in COPY's binary format, in order.
    pub async fn each_tuple(self, files: Vec<(File, Format)>, mut visit: impl FnMut(&[u8])) -> Result<()> {
        let (pieces, starting) = self.convert(files, CopyFormat::Binary);
        let mut pieces = pin!(pieces);
        while let Some(Converted { columns, tuples, .. }) = pieces.try_next().await? {
            let mut rest = &tuples[..];
            while !rest.is_empty() {
                // The number of its fields, and then each with its length, which is -1 for NULL.
                let length =
                    |at: usize| rest[at..].first_chunk().map_or(0, |&it| i32::from_be_bytes(it).max(0) as usize);
                let (tuple, later) = rest.split_at(columns.iter().fold(2, |at, _| at + 4 + length(at)));
                visit(tuple);
                rest = later;
            }
        }
        starting.await?
    }

    /// The pieces end early if the task fails.
    fn convert(
        self,
        files: Vec<(File, Format)>,
        format: CopyFormat,
    ) -> (impl Stream<Item = Result<Converted>>, JoinHandle<Result<()>>) {
        let (jobs, (readers, started)) = (self.jobs, mpsc::channel(self.jobs.div_ceil(JOBS_PER_READER)));
        let starting = tokio::spawn(self.start_readers(files, format, readers));
        let convert = |piece: Result<Conversion>| async { spawn_blocking(piece?).await? };
        (received(started).flat_map(received).map(convert).buffered(jobs), starting)
    }

    async fn start_readers(self, files: Vec<(File, Format)>, format: CopyFormat, readers: Readers) -> Result<()> {
        let Relation { name, columns, defaulted } = &*self.table;
        let others = OtherColumns::NotInTable(name.to_string());
        let shape = Arc::new(Shape {
            columns: columns.clone(),
            defaulted: defaulted.clone(),
            from_folders: Vec::new(),
            others,
        });
        let open = |file: (File, Format)| {
            let (shape, options, progress) = (shape.clone(), self.options.clone(), self.progress.clone());
            files::blocking(move || {
                OpenFile::open(&file, shape.clone(), (0..shape.columns.len()).collect(), &options, progress)
            })
        };
        let (mut files, room) =
            (stream::iter(files).map(open).buffered(FILES_AHEAD), Semaphore::new(ROW_GROUPS_MIB as usize));
        let (room, mut rows_before) = (Arc::new(room), 0);
        while let Some(opened) = files.try_next().await? {
            let Some((file, pieces)) = opened else { continue };
            // A column that the file lacks is left out if it has a default. Else it is NULL, so that files with different
            // columns can share a COPY.
            let sent: Sent =
                ((0..columns.len()).filter(|at| !(file.lacks(*at) && defaulted.contains(at))).collect(), format);
            if file.has_lines() {
                start(&readers, move |work| read_lines(file, pieces, sent, work)).await?;
                continue;
            }
            for piece in pieces {
                let Piece::Group(group) = piece? else { continue };
                let mib = group.bytes.saturating_add(group.plain_bytes).div_ceil(1 << 20).min(ROW_GROUPS_MIB.into());
                let held = room.clone().acquire_many_owned(mib as u32).await?;
                let (file, sent, progress) = (file.clone(), sent.clone(), self.progress.clone());
                let (skipped, mut position) = (self.skipped.clone(), rows_before);
                rows_before += group.rows;
                let read = move |work: &Work| {
                    let (_held, bytes, all_rows) = (held, group.bytes, group.rows.max(1));
                    file.decode(Piece::Group(group), BUFFER_BYTES)?.try_for_each(|rows| {
                        let (rows, sent) = (rows?, sent.clone());
                        progress.inc(bytes * rows.span.rows as u64 / all_rows);
                        let kept = unless_skipped(position..position + rows.span.rows as u64, &skipped);
                        position += rows.span.rows as u64;
                        hand_on(work, move || convert(rows, sent, kept))
                    })
                };
                start(&readers, read).await?;
            }
        }
        Ok(())
    }
}

/// This thread only cuts the file. Splitting its lines is left to those that convert.
fn read_lines(
    file: Arc<OpenFile>,
    mut blocks: impl Iterator<Item = Result<Piece>>,
    sent: Sent,
    work: &Work,
) -> Result<()> {
    blocks.try_for_each(|block| {
        let (block, file, sent) = (block?, file.clone(), sent.clone());
        hand_on(work, move || {
            convert(file.decode(block, BUFFER_BYTES)?.next().context("a block is one batch")??, sent, None)
        })
    })
}

/// None if all are kept.
fn unless_skipped(positions: Range<u64>, skipped: &[u64]) -> Option<BooleanArray> {
    let [first, end] = [positions.start, positions.end].map(|bound| skipped.partition_point(|&it| it < bound));
    let is_kept = |position| Some(skipped[first..end].binary_search(&position).is_err());
    (first < end).then(|| positions.map(is_kept).collect())
}

fn convert(mut rows: Rows, (columns, format): Sent, kept: Option<BooleanArray>) -> Result<Converted> {
    let (mut arrays, mut tuples, mut firsts) = (rows.columns()?, Vec::new(), None);
    if let Some(kept) = kept {
        arrays = arrays.iter().map(|array| filter(array, &kept)).collect::<Result<_, _>>()?;
        rows.span.rows = kept.true_count();
    }
    if format == CopyFormat::Columns {
        let types: Vec<_> = columns.iter().map(|&at| rows.type_of(at)).collect();
        let batch = RecordBatch::try_from_iter(columns.iter().map(|&at| ("", arrays[at].clone())))?;
        let (firsts, mut first) = (firsts.insert(Vec::new()), 0);
        tuples.reserve(batch.get_array_memory_size());
        for block in blocks_of(&batch, &types) {
            write_block(&block, &types, &mut tuples);
            firsts.push(first);
            first += block.num_rows() as u64;
        }
    } else {
        let writer = |&at: &usize| ColumnWriter::new(&arrays[at], rows.type_of(at), TimeZone::default());
        let writers: Vec<_> = columns.iter().map(writer).collect();
        (0..rows.span.rows).for_each(|row| write_tuple(&writers, row, &mut tuples));
    }
    Ok(Converted { columns, tuples, place: Place { span: rows.span, firsts } })
}

/// A node may refuse a row that we took, such as one that is too long for its budget. It counts from the COPY's start.
fn placed(error: tokio_postgres::Error, places: &[Place]) -> anyhow::Error {
    let row = |context: &str| context.rsplit_once(", line ")?.1.split(',').next()?.parse::<u64>().ok()?.checked_sub(1);
    let Some(mut row) = error.as_db_error().and_then(|error| row(error.where_()?)) else { return refusal(error) };
    for Place { span, firsts } in places {
        let tuples = firsts.as_ref().map_or(span.rows, Vec::len) as u64;
        if row < tuples {
            return refusal(error).context(span.of_row(firsts.as_ref().map_or(row, |firsts| firsts[row as usize])));
        }
        row -= tuples;
    }
    refusal(error)
}

type Work = mpsc::Sender<Result<Conversion>>;
type Readers = mpsc::Sender<mpsc::Receiver<Result<Conversion>>>;

/// Runs `read` on a thread, once there is room for another reader.
async fn start(readers: &Readers, read: impl FnOnce(&Work) -> Result<()> + Send + 'static) -> Result<()> {
    let (pieces, received) = mpsc::channel(BATCHES_AHEAD);
    readers.send(received).await.ok().context("the load has ended")?;
    let failures = pieces.clone();
    // Even a panic must be heard of, or it would pass for the end of the file.
    tokio::spawn(async move {
        if let Err(error) = spawn_blocking(move || read(&pieces)).await.map_err(Into::into).flatten() {
            failures.send(Err(error)).await.ok();
        }
    });
    Ok(())
}

fn hand_on(pieces: &Work, convert: impl FnOnce() -> Result<Converted> + Send + 'static) -> Result<()> {
    pieces.blocking_send(Ok(Box::new(convert))).ok().context("the load has ended")
}

fn received<T>(mut receiver: mpsc::Receiver<T>) -> impl Stream<Item = T> {
    stream::poll_fn(move |context| receiver.poll_recv(context))
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, DictionaryArray, Int32Array, RecordBatch, StringArray};
    use files::Location;
    use model::{FullName, TableColumn, Type};
    use parquet::{
        arrow::{ArrowWriter, arrow_writer::ArrowWriterOptions},
        file::properties::WriterProperties,
    };

    use super::*;

    /// The footer gives the size of the long text only once, so the library is asked for hundreds of rows at a time.
    #[tokio::test(flavor = "multi_thread")]
    async fn the_texts_of_one_batch_may_take_more_than_two_gib() {
        let (dir, rows) = (tempfile::tempdir().unwrap(), 20_000);
        let (path, values) =
            (dir.path().join("a.parquet"), StringArray::from(vec!["x".repeat(4 << 20), String::new()]));
        let keys = Int32Array::from_iter_values((0..rows).map(|row| i32::from(row > 512)));
        let array: ArrayRef = Arc::new(DictionaryArray::new(keys, Arc::new(values)));
        let batch = RecordBatch::try_from_iter([("a", array)]).unwrap();
        let properties = WriterProperties::builder().set_dictionary_page_size_limit(usize::MAX).build();
        let options = ArrowWriterOptions::new().with_properties(properties).with_skip_arrow_metadata(true);
        let file = std::fs::File::create(&path).unwrap();
        let mut writer = ArrowWriter::try_new_with_options(file, batch.schema(), options).unwrap();
        writer.write(&batch).unwrap();
        writer.close().unwrap();

        let columns = vec![TableColumn { name: "a".into(), ty: Type::Text, not_null: false }];
        let table = Arc::new(Relation { name: FullName::public("t"), columns, defaulted: Vec::new() });
        let sender = Sender {
            table,
            options: ReadOptions::default(),
            jobs: 2,
            progress: ProgressBar::hidden(),
            skipped: Arc::default(),
        };
        let file = Location::parse(path.to_str().unwrap()).unwrap().file().await.unwrap().unwrap();
        assert_eq!(sender.count(vec![(file, Format::Parquet)]).await.unwrap(), rows as u64);
    }
}
