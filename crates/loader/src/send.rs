//! Files into a table. Several threads read ahead, others convert, and one COPY takes the rows in the files' order.
//! So rows that lay together stay together, and the first bad row is the one that is named.

use std::{pin::pin, sync::Arc};

use anyhow::{Context, Result, anyhow, bail, ensure};
use arrow::array::{ArrayRef, RecordBatch, new_null_array};
use bytes::Bytes;
use expression::{ColumnWriter, TimeZone};
use formats::{BINARY_HEADER, in_column, write_tuple};
use futures::{SinkExt, Stream, StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use model::TableColumn;
use tokio::{
    runtime::Handle,
    sync::{Semaphore, mpsc},
    task::{JoinHandle, spawn_blocking},
};

use crate::{
    connection::{Connection, Relation, refusal},
    csv::{CsvFile, Reading, convert::CsvConverter},
    exact::{self, Conversion},
    explained,
    parquet::{ParquetFile, slices},
    parquet_column::ParquetColumn,
    store::{File, Format},
    table_formats,
};

/// Files or row groups that are open beside the one that is being sent, and the pieces that each may have ready.
const READERS_AHEAD: usize = 3;
const PIECES_AHEAD: usize = 16;

/// A footer may not tell how large rows are once their dictionaries are undone, so a reader's batches are weighed too.
const BATCHES_AHEAD_KIB: usize = 8 << 10;

/// A row group is fetched whole. Together they may take this much when decompressed, and a larger one is read alone.
const ROW_GROUPS_MIB: u32 = 256;

pub const FOOTERS_AHEAD: usize = 8;

/// Every COPY leaves a segment in every shard, so one takes many files. But its refusal is only heard at its end, and a
/// node starts new segments after about this much anyway.
const COPY_BYTES: usize = 4 << 30;

/// A node holds a whole message in memory.
const MESSAGE_BYTES: usize = 64 << 10;

/// Some rows of a file, and the work of converting them, which is yet to be done.
type Piece = Box<dyn FnOnce() -> Result<Converted> + Send>;

struct Converted {
    tuples: Tuples,
    place: Place,
}

/// Rows in COPY's binary format.
struct Tuples {
    /// The positions of the table's columns that they have.
    columns: Vec<usize>,
    bytes: Vec<u8>,
}

/// Where some rows came from.
struct Place {
    file: Arc<str>,
    /// A line of CSV or a row of Parquet, and the number of the first.
    unit: &'static str,
    first: u64,
    rows: u64,
    /// Not if a value spans lines.
    is_exact: bool,
}

#[derive(Clone)]
pub struct Sender {
    pub table: Arc<Relation>,
    pub reading: Reading,
    pub conversion: Conversion,
    pub jobs: usize,
    /// The files are known to belong to no table with a log.
    pub are_plain: bool,
    pub progress: ProgressBar,
}

impl Sender {
    /// Gives the number of rows. They are part of the connection's open transaction.
    pub async fn send(self, connection: &Connection, files: Vec<(File, Format)>) -> Result<u64> {
        let table = self.table.clone();
        let (pieces, starting) = self.convert(files);
        let mut pieces = pin!(pieces.peekable());

        let mut rows = 0;
        while let Some(first) = pieces.try_next().await? {
            let columns = first.tuples.columns.clone();
            let names: Vec<_> = columns.iter().map(|&at| sql::quote(&table.columns[at].name)).collect();
            let sql =
                format!("COPY {} ({}) FROM STDIN (FORMAT binary)", sql::quote_full_name(&table.name), names.join(", "));
            let mut copy = pin!(connection.client.copy_in(&sql).await.map_err(refusal)?);
            copy.feed(Bytes::from_static(BINARY_HEADER)).await?;
            let (mut next, mut places, mut bytes) = (Some(first), Vec::new(), 0);
            while let Some(Converted { tuples, place }) = next {
                let mut tuples = Bytes::from(tuples.bytes);
                bytes += tuples.len();
                places.push(place);
                while !tuples.is_empty() {
                    let message = tuples.split_to(tuples.len().min(MESSAGE_BYTES));
                    copy.feed(message).await.context("the connection to the cluster was lost")?;
                }
                let fits = |piece: &Converted| bytes < COPY_BYTES && piece.tuples.columns == columns;
                next = pieces.as_mut().next_if(|piece| piece.as_ref().map_or(true, fits)).await.transpose()?;
            }
            let taken = copy.finish().await.map_err(|error| placed(error, &places))?;
            let sent: u64 = places.iter().map(|place| place.rows).sum();
            ensure!(taken == sent, "{sent} rows were sent, but the cluster counted {taken}");
            rows += sent;
        }
        starting.await?.map(|()| rows)
    }

    /// Does all that `send` does but send.
    pub async fn count(self, files: Vec<(File, Format)>) -> Result<u64> {
        let (pieces, starting) = self.convert(files);
        let rows = pieces.try_fold(0, async |rows, piece| Ok(rows + piece.place.rows)).await?;
        starting.await?.map(|()| rows)
    }

    /// The pieces end early if the task fails.
    fn convert(self, files: Vec<(File, Format)>) -> (impl Stream<Item = Result<Converted>>, JoinHandle<Result<()>>) {
        let (jobs, (readers, started)) = (self.jobs, mpsc::channel(READERS_AHEAD));
        let starting = tokio::spawn(self.start_readers(files, readers));
        let convert = |piece: Result<Piece>| async { spawn_blocking(piece?).await? };
        (received(started).flat_map(received).map(convert).buffered(jobs), starting)
    }

    async fn start_readers(self, files: Vec<(File, Format)>, readers: Readers) -> Result<()> {
        let open = |(file, format): (File, Format)| async move {
            let footer = (format == Format::Parquet).then(|| tokio::spawn(ParquetFile::open(file.clone())));
            anyhow::Ok((file, if let Some(footer) = footer { Some(footer.await??) } else { None }))
        };
        let (mut files, room) =
            (stream::iter(files).map(open).buffered(FOOTERS_AHEAD), Semaphore::new(ROW_GROUPS_MIB as usize));
        let room = Arc::new(room);
        while let Some((file, parquet)) = files.try_next().await? {
            let Some(parquet) = parquet else {
                let sender = self.clone();
                start(&readers, move |pieces| sender.read_csv(&file, pieces)).await?;
                continue;
            };
            let (parquet, mut first) = (Arc::new(self.converter(parquet)?), 1);
            for (group, (rows, bytes, held_bytes)) in parquet.file.groups().into_iter().enumerate() {
                let held = room
                    .clone()
                    .acquire_many_owned(held_bytes.div_ceil(1 << 20).min(ROW_GROUPS_MIB.into()) as u32)
                    .await?;
                let (parquet, progress) = (parquet.clone(), self.progress.clone());
                let read = move |pieces: &Pieces| {
                    let _held = held;
                    parquet.read(group, first, rows, pieces, |done| progress.inc(bytes * done / rows.max(1)))
                };
                start(&readers, read).await?;
                first += rows;
            }
        }
        Ok(())
    }

    fn read_csv(&self, file: &File, pieces: &Pieces) -> Result<()> {
        let Some(CsvFile { mut layout, blocks }) = CsvFile::open(file, &self.reading, self.progress.clone())? else {
            return Ok(());
        };
        let ours: Vec<_> = self.table.columns.iter().map(|column| column.name.clone()).collect();
        let (width, targets) = if self.reading.dialect.no_header {
            check_folders(file, &ours, &[])?;
            (ours.len(), (0..ours.len()).collect())
        } else {
            let width = layout.names.len();
            while layout.names.len() > layout.named && layout.names.pop_if(|last| !ours.contains(last)).is_some() {}
            let doubted = |error| if let Some(doubt) = &layout.doubt { anyhow!("{error}: {doubt}") } else { error };
            (width, self.targets(file, &layout.names).map_err(doubted)?)
        };
        let columns = targets.iter().map(|&at| self.table.columns[at].clone()).collect();
        let converter = CsvConverter::new(file.clone(), self.reading.clone(), self.conversion, columns, width);
        let shared = Arc::new((converter, targets, self.table.clone(), Arc::<str>::from(file.location.to_string())));
        for block in blocks {
            let (block, shared) = (block?, shared.clone());
            hand_on(pieces, move || {
                let (converter, targets, table, file) = &*shared;
                let (arrays, lines) = converter.convert(block)?;
                let (first, rows) = (lines.first().copied().unwrap_or(0), lines.len() as u64);
                let is_exact = lines.last().is_none_or(|last| last + 1 == first + rows);
                let place = Place { file: file.clone(), unit: "line", first, rows, is_exact };
                Ok(Converted { tuples: tuples(table, targets, &arrays), place })
            })?;
        }
        Ok(())
    }

    fn converter(&self, file: ParquetFile) -> Result<Converter> {
        if !self.are_plain && file.may_belong_to_table() {
            return table_formats::refuse_by_footer(&file.file.location);
        }
        let names: Vec<_> = file.columns.iter().map(|column| column.name.clone()).collect();
        let (targets, name) = (self.targets(&file.file, &names)?, file.file.location.to_string());
        let column = |(at, &target): (usize, &usize)| {
            ParquetColumn::new(file.arrays[at], file.columns[at].ty, &self.table.columns[target], self.conversion)
        };
        let columns = targets.iter().enumerate().map(column).collect::<Result<_, _>>();
        let columns = columns.map_err(|error| anyhow!("{name}, {}", explained(error)))?;
        Ok(Converter {
            file,
            name: name.into(),
            table: self.table.clone(),
            targets,
            columns,
            coerces: self.conversion.coerces,
        })
    }

    /// The table's column for each of a file's: the one of that name, or else of that name in any case.
    fn targets(&self, file: &File, names: &[String]) -> Result<Vec<usize>> {
        let (Relation { name: table, columns, defaulted }, place) = (&*self.table, &file.location);
        let mut targets = Vec::new();
        for name in names {
            let alike = || columns.iter().position(|column| column.name.to_lowercase() == name.to_lowercase());
            let Some(at) = columns.iter().position(|column| column.name == *name).or_else(alike) else {
                bail!("{place} has a column \"{name}\", and the table {table} has not");
            };
            ensure!(!targets.contains(&at), "{place} has the column \"{name}\" twice");
            targets.push(at);
        }
        let absent: Vec<_> =
            columns.iter().enumerate().filter(|(at, _)| !targets.contains(at)).map(|(_, it)| it).collect();
        check_folders(file, names, &absent)?;
        for (_, absent) in columns.iter().enumerate().filter(|(at, _)| !targets.contains(at) && !defaulted.contains(at))
        {
            ensure!(!absent.not_null, "{place} has no column \"{}\", which is NOT NULL", absent.name);
        }
        Ok(targets)
    }
}

/// Hive and Spark keep a column's values in the names of folders, as in `year=2024/`. Loading the rest would lose them.
///
/// That holds for the folder that was named, and for those below it. Any other on the way to the file may have such a
/// name by chance, and counts only if it is that of a column in `absent`, which the table has and the file lacks.
pub fn check_folders(file: &File, names: &[String], absent: &[&TableColumn]) -> Result<()> {
    let key = |folder: &str| folder.split_once('=').map(|(key, _)| key.to_lowercase());
    let keys = |path: &str, folders| Vec::from_iter(path.rsplit('/').skip(1).take(folders).filter_map(key));
    let (written, depth) = (file.location.to_string(), file.below.split_terminator('/').count());
    let mut lost = keys(&written, depth);
    if !absent.is_empty() {
        let paths = file.location.stations().into_iter().map(|station| station.to_string()).chain([written]);
        let others = paths.flat_map(|path| keys(&path, usize::MAX));
        lost.extend(others.filter(|key| absent.iter().any(|column| column.name.to_lowercase() == *key)));
    }
    let Some(key) = lost.iter().find(|key| !names.iter().any(|name| name.to_lowercase() == **key)) else {
        return Ok(());
    };
    bail!(
        "{} has the column \"{key}\" only in its folder's name, which is not supported. To do without it, name the files, \
         and load them into a table that lacks it",
        file.location
    )
}

/// For the rows of one Parquet file.
struct Converter {
    file: ParquetFile,
    name: Arc<str>,
    table: Arc<Relation>,
    targets: Vec<usize>,
    columns: Vec<ParquetColumn>,
    coerces: bool,
}

impl Converter {
    fn read(
        self: Arc<Self>,
        group: usize,
        mut first: u64,
        listed_rows: u64,
        pieces: &Pieces,
        done: impl Fn(u64),
    ) -> Result<()> {
        let (mut batches, unread) = (self.file.read(group)?, || format!("cannot read {}", self.name));
        if !self.coerces
            && let Some(at) =
                Handle::current().block_on(self.file.column_with_nanoseconds(group)).with_context(unread)?
        {
            let TableColumn { name, ty, .. } = &self.file.columns[at];
            bail!("{}, {}", self.name, explained(in_column(exact::lost_nanoseconds(*ty), name)));
        }
        let room = Arc::new(Semaphore::new(BATCHES_AHEAD_KIB));
        let end = first + listed_rows;
        while let Some(batch) = Handle::current().block_on(batches.try_next()).with_context(unread)? {
            for batch in slices(batch) {
                let (converter, rows) = (self.clone(), batch.num_rows() as u64);
                let kib = (batch.get_array_memory_size() >> 10).min(BATCHES_AHEAD_KIB) as u32;
                let held = Handle::current().block_on(room.clone().acquire_many_owned(kib))?;
                hand_on(pieces, move || {
                    let _held = held;
                    converter.convert(&batch, first)
                })?;
                first += rows;
                done(rows);
            }
        }
        ensure!(first == end, "{} is damaged: a row group has not the {listed_rows} rows that it should", self.name);
        Ok(())
    }

    fn convert(&self, batch: &RecordBatch, first: u64) -> Result<Converted> {
        let arrays = self.arrays(batch).map_err(|error| {
            let alone = |row| Some((row, self.arrays(&batch.slice(row, 1)).err()?));
            let (row, error) = (0..batch.num_rows()).find_map(alone).unwrap_or((0, error));
            anyhow!("{}, row {}, {}", self.name, first + row as u64, explained(error))
        })?;
        let place =
            Place { file: self.name.clone(), unit: "row", first, rows: batch.num_rows() as u64, is_exact: true };
        Ok(Converted { tuples: tuples(&self.table, &self.targets, &arrays), place })
    }

    fn arrays(&self, batch: &RecordBatch) -> model::Result<Vec<ArrayRef>> {
        let arrays = self.columns.iter().zip(batch.columns()).map(|(column, array)| column.convert(array));
        let arrays: Vec<_> = arrays.collect::<Result<_, _>>()?;
        expression::check_row_lengths(&arrays).map(|()| arrays)
    }
}

/// `arrays` are the columns at `targets`. Another is left out if it has a default. Else it is NULL, so that files with
/// different columns can share a COPY.
fn tuples(table: &Relation, targets: &[usize], arrays: &[ArrayRef]) -> Tuples {
    let columns =
        Vec::from_iter((0..table.columns.len()).filter(|at| targets.contains(at) || !table.defaulted.contains(at)));
    let rows = arrays.first().map_or(0, |array| array.len());
    let writer = |&at: &usize| {
        let column = &table.columns[at];
        let array = targets.iter().position(|&target| target == at).map(|found| arrays[found].clone());
        let array = array.unwrap_or_else(|| new_null_array(&column.ty.arrow(), rows));
        ColumnWriter::new(&array, column.ty, TimeZone::default())
    };
    let (writers, mut out): (Vec<_>, _) = (columns.iter().map(writer).collect(), Vec::new());
    (0..rows).for_each(|row| write_tuple(&writers, row, &mut out));
    Tuples { columns, bytes: out }
}

/// A node may refuse a row that we took, such as one that is too long for its budget. It counts from the COPY's start.
fn placed(error: tokio_postgres::Error, places: &[Place]) -> anyhow::Error {
    let row = |context: &str| context.rsplit_once(", line ")?.1.split(',').next()?.parse::<u64>().ok()?.checked_sub(1);
    let Some(mut row) = error.as_db_error().and_then(|error| row(error.where_()?)) else { return refusal(error) };
    for Place { file, unit, first, rows, is_exact } in places {
        if row < *rows {
            let later = if *is_exact { "" } else { " or a little later" };
            return refusal(error).context(format!("{file}, {unit} {}{later}", first + row));
        }
        row -= rows;
    }
    refusal(error)
}

type Pieces = mpsc::Sender<Result<Piece>>;
type Readers = mpsc::Sender<mpsc::Receiver<Result<Piece>>>;

/// Runs `read` on a thread, once there is room for another reader.
async fn start(readers: &Readers, read: impl FnOnce(&Pieces) -> Result<()> + Send + 'static) -> Result<()> {
    let (pieces, received) = mpsc::channel(PIECES_AHEAD);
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

fn hand_on(pieces: &Pieces, convert: impl FnOnce() -> Result<Converted> + Send + 'static) -> Result<()> {
    pieces.blocking_send(Ok(Box::new(convert))).ok().context("the load has ended")
}

fn received<T>(mut receiver: mpsc::Receiver<T>) -> impl Stream<Item = T> {
    stream::poll_fn(move |context| receiver.poll_recv(context))
}

#[cfg(test)]
mod tests {
    use arrow::array::{DictionaryArray, Int32Array, StringArray};
    use model::{FullName, Type};
    use parquet::{
        arrow::{ArrowWriter, arrow_writer::ArrowWriterOptions},
        file::properties::WriterProperties,
    };

    use super::*;
    use crate::store::Location;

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
        let (table, (reading, conversion)) =
            (Arc::new(Relation { name: FullName::public("t"), columns, defaulted: Vec::new() }), Default::default());
        let sender = Sender { table, reading, conversion, jobs: 2, are_plain: false, progress: ProgressBar::hidden() };
        let file = Location::parse(path.to_str().unwrap()).unwrap().file().await.unwrap().unwrap();
        assert_eq!(sender.count(vec![(file, Format::Parquet)]).await.unwrap(), rows as u64);
    }
}
