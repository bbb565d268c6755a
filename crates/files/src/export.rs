//! `COPY .. TO`. Each node writes its `Share` of the rows to files that no reader can see yet: hidden ones in a folder,
//! and incomplete uploads in S3. The coordinator's `Destination` names those of the one attempt that was proved complete.
//!
//! So a node that was given up, and goes on writing, never adds a file (journal 1422).

use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use arrow::array::{ArrayRef, RecordBatch};
use futures::{StreamExt, TryStreamExt, stream};
use memory::{Account, Reservation, TheNode};
use model::{
    Batches, ClusterVersion, Error, SqlState, TableColumn, Type,
    files::{DeclaredLocation, Export, FileOptions},
    form::flatten,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

use crate::{
    Append, Encoded, Encoding, FILE_BYTES, FileWriter, Location, Place, WriteOptions,
    blocking::{blocking_on, own_runtime, wait},
    errors::for_sql,
    local, mark_unfinished,
    new_file::{self, Handover, MayExist, NewFile},
    parquet::ParquetLayout,
    room::{ENCODERS_DIVISOR, Kind, Storing, Turns, on_spare_thread},
    table::{
        self,
        layout::{Conversion, Layout, Waiting, conversions},
    },
    writer::{Encoder, UNFINISHED_MARKER, withdraw},
};

/// With this option, an export fails with 55000 unless the node sees a file of this name in the location's own folder.
/// `shardline export` puts one there, since a path may mean another place to a node than to a client.
pub const PROBE: &str = "probe";

/// It lists the files of a folder, and is written last.
pub const MANIFEST: &str = "_manifest.json";

/// The encoders of one node aim at this part of the statement's memory.
const SHARE_DIVISOR: usize = 3;

/// One encoder's rows take at most this part of the node's memory for work, and so do its compressors.
const POOL_DIVISOR: usize = 16;

/// An encoder takes this much even if it is refused, since row groups of a few rows would slow every reader.
const LEAST_ENCODER_BYTES: usize = 4 << 20;

const FILES_NAMED_AT_ONCE: usize = 16;

/// Of one node. The coordinator holds a list of them all, and so many are mostly a mistake.
const MOST_PARTITION_FILES: usize = 10_000;

/// The coordinator's end of an export. Dropping it removes the hidden files that nodes have left.
pub struct Destination {
    pub export: Arc<Export>,
    place: Location,
    encoding: Arc<Encoding>,
    /// If the files are for an Iceberg table.
    append: Option<Append>,
}

/// A whole file that waits for its name.
#[derive(Serialize, Deserialize)]
pub struct Unnamed {
    /// Empty if the destination is the file itself.
    name: String,
    rows: u64,
    bytes: u64,
    checksum: String,
    handover: Handover,
}

impl Destination {
    /// Fails if anything but an Iceberg table is there already. A statement that is not `alone` in its transaction cannot write
    /// one, since that commit is not ours to roll back.
    pub async fn open(
        location: Arc<DeclaredLocation>,
        path: String,
        options: FileOptions,
        given: Vec<TableColumn>,
        (version, is_alone): (ClusterVersion, bool),
    ) -> model::Result<Self> {
        let typed = |it: &TableColumn| TableColumn {
            ty: if it.ty == Type::Unknown { Type::Text } else { it.ty },
            not_null: false,
            ..it.clone()
        };
        let columns = Vec::from_iter(given.iter().map(typed));
        let open = move || {
            ensure!(!Layout::is_in(&options), Error::new(SqlState::SYNTAX_ERROR, "an option is not recognized"));
            if let Some(format) = table::format_of(&path, &options) {
                table::check_version(version)?;
                ensure!(format == "iceberg", Error::unsupported("writing a Delta Lake table"));
                let message = "COPY to an Iceberg table cannot run inside a transaction block";
                ensure!(is_alone, Error::new(SqlState::ACTIVE_TRANSACTION, message));
                let append = Append::open(location.clone(), &path, &options, &columns)?;
                let (path, options, wanted) = append.for_nodes()?;
                table::layout::check_types(&given, &wanted)?;
                conversions(columns.iter().map(|it| it.ty), &wanted, false)?;
                let export = Export {
                    location: location.name.clone(),
                    path,
                    is_one_file: false,
                    options,
                    columns: wanted,
                    id: rand::random(),
                };
                let (place, encoding) = (locate(&location, &export)?, encoding(&export, 0)?);
                return Ok(Self { export: Arc::new(export), place, encoding, append: Some(append) });
            }
            let is_one_file = WriteOptions::is_one_file(&path)?;
            let export =
                Export { location: location.name.clone(), path, is_one_file, options, columns, id: rand::random() };
            if let Some(name) = export.options.get(PROBE) {
                let probe =
                    Location::declared(&location, 0).and_then(|it| it.named(&location, &format!("{it}/{name}")));
                if !probe.and_then(|probe| wait(probe.file())).is_ok_and(|found| found.is_some()) {
                    let message = "the node does not see the folder that the client does";
                    bail!(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message));
                }
            }
            let (place, encoding) = (locate(&location, &export)?, encoding(&export, 0)?);
            wait(place.check_unused())?;
            Ok(Self { export: Arc::new(export), place, encoding, append: None })
        };
        blocking_on(own_runtime()?, open).await.map_err(for_sql)
    }

    /// Gives the files their names, and counts their rows. After a failure, or if it is dropped, it removes them.
    /// Those of a table count only once the `Append` has committed.
    pub async fn finish(mut self, files: Vec<Unnamed>) -> model::Result<(u64, Option<Append>)> {
        let (rows, unwanted) = (files.iter().map(|file| file.rows).sum(), CancellationToken::new());
        let (_wanted, runtime) = (unwanted.clone().drop_guard(), own_runtime()?);
        if let Some(append) = self.append.take() {
            let append = blocking_on(runtime, move || self.add_to(append, files)).await.map_err(for_sql)?;
            return Ok((rows, Some(append)));
        }
        // The statement may be cancelled at any moment, and this must still tidy up.
        let name = move || runtime.block_on(self.name_all(files, unwanted));
        memory::spawn_blocking_on(runtime, TheNode, name).await.map_err(Error::internal)?.map_err(for_sql)?;
        Ok((rows, None))
    }

    /// No other file has one of their names, and no reader of the table looks for them yet.
    fn add_to(&self, mut append: Append, files: Vec<Unnamed>) -> Result<Append> {
        let names = Vec::from_iter(files.iter().map(|it| it.name.clone()));
        append.made.extend(names.iter().map(|name| self.place.join(name)).collect::<Result<Vec<_>>>()?);
        let name = async |it: Unnamed| {
            NewFile::take_over(self.place.join(&it.name)?, it.handover)?.finish(&mut Vec::new()).await
        };
        wait(stream::iter(files).map(name).buffer_unordered(FILES_NAMED_AT_ONCE).try_collect::<()>())?;
        append.list(&names).map(|()| append)
    }

    async fn name_all(&self, mut files: Vec<Unnamed>, unwanted: CancellationToken) -> Result<()> {
        // Even no rows make a file, which has the columns.
        if files.is_empty() {
            let name = file_name(&self.export, &self.encoding, "0-0", 1);
            files.push(close(begin(&self.place, &self.export, &self.encoding, &name).await?, name).await?);
        }
        files.sort_by(|one, other| one.name.cmp(&other.name));
        let entry = |it: &Unnamed| serde_json::json!({ "name": it.name, "rows": it.rows, "bytes": it.bytes, "checksum": it.checksum });
        let manifest =
            serde_json::to_vec_pretty(&serde_json::json!({ "files": Vec::from_iter(files.iter().map(entry)) }))?;
        let take_over = |it: Unnamed| NewFile::take_over(place_of(&self.place, &it.name)?, it.handover);
        let mut files = files.into_iter().map(take_over).collect::<Result<Vec<_>>>()?;
        if self.export.is_one_file {
            ensure!(files.len() == 1, Error::internal("several nodes have written one file"));
            files.remove(0).finish(&mut Vec::new()).await?;
            return if unwanted.is_cancelled() { new_file::delete(&self.place).await } else { Ok(()) };
        }

        let (marker, mut made) = (mark_unfinished(&self.place, &self.encoding).await?, Vec::new());
        let mut may_have_more = false;
        let named = async {
            // The marker keeps rivals out from now on. One may have come and gone since the start.
            let is_ours = |name: &str| name == format!("{UNFINISHED_MARKER}{}", self.encoding.extension());
            let is_rival = |name: String| std::future::ready(!is_ours(&name) && !local::is_unfinished(&name));
            ensure!(!self.place.file_names().try_any(is_rival).await?, self.place.not_empty());
            let name = async |file: NewFile| {
                let mut made = Vec::new();
                (file.finish(&mut made).await, made)
            };
            // Each is tried, so that no request is still under way when the others are removed.
            let outcomes: Vec<_> = stream::iter(files).map(name).buffer_unordered(FILES_NAMED_AT_ONCE).collect().await;
            made.extend(outcomes.iter().flat_map(|(_, own)| own.clone()));
            may_have_more = outcomes.iter().any(|(outcome, _)| outcome.as_ref().is_err_and(|it| it.is::<MayExist>()));
            outcomes.into_iter().try_for_each(|(outcome, _)| outcome)?;
            let mut file = NewFile::create(self.place.join(MANIFEST)?)?;
            file.write(manifest).await?;
            file.finish(&mut made).await?;
            ensure!(!unwanted.is_cancelled(), "the export was stopped");
            new_file::delete(&marker).await
        };
        let named = named.await;
        if named.is_err() {
            withdraw(&made, Some(&marker), may_have_more).await;
        }
        named
    }
}

impl Drop for Destination {
    fn drop(&mut self) {
        if let (Place::Local(path), Ok(runtime)) = (&self.place.place, own_runtime()) {
            let folder = if self.export.is_one_file { path.parent().unwrap_or(path) } else { path };
            let (folder, id) = (folder.to_owned(), self.export.id);
            memory::spawn_blocking_on(runtime, TheNode, move || local::remove_unfinished(&folder, id));
        }
    }
}

/// One node's end of one attempt at an export. Its workers encode side by side, and fill one file after the other.
pub struct Share {
    export: Arc<Export>,
    location: Arc<DeclaredLocation>,
    encoding: Arc<Encoding>,
    /// No other node or attempt has this in the names of its files.
    label: String,
    /// Those of the rows as they come.
    types: Vec<Type>,
    /// For an Iceberg table, with the conversion of each column.
    table: Option<(Layout, Vec<Conversion>)>,
    account: Account,
    most_encoder_bytes: usize,
    files: Mutex<Files>,
}

struct Files {
    open: Option<FileWriter>,
    closed: Vec<Unnamed>,
    memory: Reservation,
}

impl Share {
    pub fn new(
        export: Arc<Export>,
        location: Arc<DeclaredLocation>,
        label: String,
        types: Vec<Type>,
        account: Account,
    ) -> model::Result<Arc<Self>> {
        let files = Mutex::new(Files { open: None, closed: Vec::new(), memory: account.reservation() });
        let most_encoder_bytes = LEAST_ENCODER_BYTES.max(account.governor().pool_bytes() / POOL_DIVISOR);
        let encoding = encoding(&export, most_encoder_bytes).map_err(for_sql)?;
        let table = match Layout::of(&export.options).map_err(for_sql)? {
            Some(layout) => {
                conversions(types.iter().copied(), &export.columns, layout.is_new).map(|all| Some((layout, all)))?
            }
            None => None,
        };
        Ok(Arc::new(Self { export, location, encoding, label, types, table, account, most_encoder_bytes, files }))
    }

    fn partitioned(&self) -> Option<&Layout> {
        self.table.as_ref().map(|it| &it.0).filter(|it| !it.partitions.is_empty())
    }

    pub fn most_workers(&self) -> usize {
        // Each would make its own file for a partition.
        if self.partitioned().is_some() {
            return 1;
        }
        let all_bytes = self.account.governor().pool_bytes() / ENCODERS_DIVISOR;
        (self.account.share_bytes() / SHARE_DIVISOR).min(all_bytes) / (2 * LEAST_ENCODER_BYTES)
    }

    /// It must be had before any row is asked for. An export that waited later would keep its scan's turn meanwhile, which
    /// the export before it may need.
    pub async fn turn(&self) -> impl Send + use<> {
        let mut turns = Turns::of(Kind::Encoder);
        turns.next(self.encoding.encoder_bytes() + 2 * LEAST_ENCODER_BYTES).await;
        turns
    }

    /// Takes the rows of one worker.
    pub async fn write(self: &Arc<Self>, mut rows: Batches) -> model::Result<()> {
        if let Some(layout) = self.partitioned() {
            return self.write_by_partition(layout, rows).await;
        }
        let (mut memory, mut open) = (self.account.reservation(), None);
        let fixed_bytes = self.encoding.encoder_bytes();
        while let Some(batch) = rows.try_next().await? {
            for batch in self.encoding.slices(&self.as_declared(&batch)?) {
                let mut encoder = open.take().map_or_else(|| self.encoding.encoder(), Ok).map_err(for_sql)?;
                encoder.push(&batch).map_err(for_sql)?;
                // Appending it makes a copy.
                let bytes = encoder.memory_bytes();
                let has_room = memory.try_resize(fixed_bytes + 2 * bytes) || bytes < LEAST_ENCODER_BYTES;
                memory.resize(fixed_bytes + 2 * bytes);
                if has_room && bytes < self.most_encoder_bytes && !Encoding::is_full(encoder.rows, encoder.plain_bytes)
                {
                    open = Some(encoder);
                } else {
                    self.put(encoder).await?;
                    memory.resize(0);
                }
                tokio::task::yield_now().await;
            }
        }
        if let Some(encoder) = open { self.put(encoder).await } else { Ok(()) }
    }

    /// Gathers as many rows as there is room for, and then writes a file for each of their partitions.
    async fn write_by_partition(self: &Arc<Self>, layout: &Layout, mut rows: Batches) -> model::Result<()> {
        let (mut memory, mut waiting) = (self.account.reservation(), Waiting::default());
        let fixed_bytes = self.encoding.encoder_bytes() + 2 * LEAST_ENCODER_BYTES;
        loop {
            let batch = rows.try_next().await?;
            if let Some(batch) = &batch {
                waiting.add(&self.as_declared(batch)?, layout, &self.export.columns).map_err(for_sql)?;
            }
            let has_room = waiting.bytes < self.account.share_bytes() / SHARE_DIVISOR
                && memory.try_resize(fixed_bytes + waiting.bytes);
            memory.resize(fixed_bytes + waiting.bytes);
            if batch.is_none() || !has_room && waiting.bytes >= LEAST_ENCODER_BYTES {
                let (share, full, _storing) =
                    (self.clone(), std::mem::take(&mut waiting), Storing::of(2 * LEAST_ENCODER_BYTES));
                on_spare_thread(move || full.partitions().try_for_each(|batches| share.write_partition(batches)))
                    .await?;
            }
            if batch.is_none() {
                return Ok(());
            }
        }
    }

    fn write_partition(&self, batches: impl Iterator<Item = Result<RecordBatch>>) -> Result<()> {
        let mut batches = batches.peekable();
        while batches.peek().is_some() {
            let mut encoder = self.encoding.encoder()?;
            while encoder.memory_bytes() < self.most_encoder_bytes
                && !Encoding::is_full(encoder.rows, encoder.plain_bytes)
                && let Some(batch) = batches.next()
            {
                encoder.push(&batch?)?;
            }
            self.append(encoder.finish()?)?;
        }
        let files = &mut *self.files.lock();
        let message = format!(
            "a node would write more than {MOST_PARTITION_FILES} files\nSort the rows by their partitions, or write fewer partitions at a time."
        );
        ensure!(files.closed.len() < MOST_PARTITION_FILES, Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        self.end_file(files)
    }

    async fn put(self: &Arc<Self>, encoder: Encoder) -> model::Result<()> {
        let (share, encoded) = (self.clone(), encoder.finish().map_err(for_sql)?);
        let _storing = Storing::of(2 * LEAST_ENCODER_BYTES);
        on_spare_thread(move || share.append(encoded)).await
    }

    /// To be called once every `write` has succeeded.
    pub async fn close(self: Arc<Self>) -> model::Result<Vec<Unnamed>> {
        let finish = move || {
            let mut files = self.files.lock();
            self.end_file(&mut files).map(|()| std::mem::take(&mut files.closed))
        };
        let _storing = Storing::of(2 * LEAST_ENCODER_BYTES);
        on_spare_thread(finish).await
    }

    fn append(&self, encoded: Encoded) -> Result<()> {
        let files = &mut *self.files.lock();
        let name = self.next_name(files);
        let open = match &mut files.open {
            Some(open) => open,
            none => {
                none.insert(wait(begin(&locate(&self.location, &self.export)?, &self.export, &self.encoding, &name))?)
            }
        };
        wait(open.append(encoded))?;
        files.memory.resize(open.memory_bytes());
        if !self.export.is_one_file && open.file.bytes >= FILE_BYTES { self.end_file(files) } else { Ok(()) }
    }

    fn end_file(&self, files: &mut Files) -> Result<()> {
        let name = self.next_name(files);
        files.closed.extend(files.open.take().map(|open| wait(close(open, name))).transpose()?);
        Ok(())
    }

    fn next_name(&self, files: &Files) -> String {
        file_name(&self.export, &self.encoding, &self.label, files.closed.len() + 1)
    }

    /// A numeric may be declared as the other kind.
    fn as_declared(&self, batch: &RecordBatch) -> model::Result<RecordBatch> {
        if let Some((_, conversions)) = &self.table {
            let columns = batch.columns().iter().zip(conversions).map(|(array, it)| Ok(("", it.apply(array)?, true)));
            return Ok(RecordBatch::try_from_iter_with_nullable(columns.collect::<model::Result<Vec<_>>>()?)?);
        }
        let column = |((array, &ty), to): ((&ArrayRef, &Type), &TableColumn)| match ty == to.ty {
            true => Ok(("", flatten(array), true)),
            false => Ok(("", expression::as_numeric(&flatten(array), to.ty)?, true)),
        };
        let columns = batch.columns().iter().zip(&self.types).zip(&self.export.columns).map(column);
        Ok(RecordBatch::try_from_iter_with_nullable(columns.collect::<model::Result<Vec<_>>>()?)?)
    }
}

fn locate(location: &DeclaredLocation, export: &Export) -> Result<Location> {
    // Its hidden name would lie beside the location.
    ensure!(!export.is_one_file || export.path != location.url, "{} is a folder", export.path);
    Location::declared(location, 0)?.named(location, &export.path)
}

fn encoding(export: &Export, room_bytes: usize) -> Result<Arc<Encoding>> {
    if let Some(Layout { ids, .. }) = Layout::of(&export.options)? {
        return Ok(Arc::new(Encoding::Parquet(Arc::new(ParquetLayout::of_table(&export.columns, &ids, room_bytes)?))));
    }
    Encoding::new(&export.columns, &export.path, &WriteOptions::parse(&export.options)?, room_bytes)
}

fn file_name(export: &Export, encoding: &Encoding, label: &str, number: usize) -> String {
    // A table's folder has the files of many exports.
    let own = if Layout::is_in(&export.options) { format!("{:016x}", export.id) } else { "part".into() };
    if export.is_one_file { String::new() } else { format!("{own}-{label}-{number:05}.{}", encoding.extension()) }
}

fn place_of(destination: &Location, name: &str) -> Result<Location> {
    if name.is_empty() { Ok(destination.clone()) } else { destination.join(name) }
}

async fn begin(destination: &Location, export: &Export, encoding: &Encoding, name: &str) -> Result<FileWriter> {
    FileWriter::begin(NewFile::of_export(place_of(destination, name)?, export.id)?, encoding).await
}

async fn close(mut writer: FileWriter, name: String) -> Result<Unnamed> {
    writer.close().await?;
    let FileWriter { file, rows, .. } = writer;
    Ok(Unnamed { name, rows, bytes: file.bytes, checksum: file.checksum(), handover: file.hand_over().await? })
}
