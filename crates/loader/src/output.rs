//! Writes rows to files, for an export or a backup.

use std::{collections::VecDeque, sync::Arc};

use anyhow::{Context, Result, ensure};
use arrow::array::RecordBatch;
use files::{
    Encoded, Encoding, FileWriter, Location, WriteOptions,
    new_file::{self, MayExist, NewFile},
};
use futures::TryStreamExt;
use indicatif::ProgressBar;
use model::TableColumn;
use serde::{Deserialize, Serialize};

use crate::{connection::Connection, default_jobs, rows::Rows};

/// What the compressors and dictionaries of each thread may take.
const ENCODER_BYTES: usize = 128 << 20;

/// One file, or a folder of them. None has its name until all are written.
pub struct Output {
    pub location: Location,
    encoding: Arc<Encoding>,
    /// Only for a folder.
    file_bytes: Option<u64>,
    open: Option<FileWriter>,
    unnamed: Vec<NewFile>,
    /// The file that says that only some have their names, while it exists.
    marker: Option<Location>,
    /// A request that was interrupted, or got no answer, may yet name its file.
    is_naming: bool,
    made: Vec<Location>,
    pub saved: Vec<SavedFile>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct SavedFile {
    pub name: String,
    pub bytes: u64,
    /// XXH3, of 64 bits.
    pub checksum: String,
}

impl Output {
    pub fn new(
        location: Location,
        columns: &[TableColumn],
        options: &WriteOptions,
        file_bytes: Option<u64>,
    ) -> Result<Self> {
        let encoding = Encoding::new(columns, &location.to_string(), options, ENCODER_BYTES)?;
        let (open, unnamed, marker, is_naming, made, saved) = Default::default();
        Ok(Self { location, encoding, file_bytes, open, unnamed, marker, is_naming, made, saved })
    }

    /// Even no rows make a file, which has the columns.
    pub async fn write(&mut self, connection: &Connection, rows: &Rows, progress: &ProgressBar) -> Result<()> {
        self.begin_file().await?;
        self.write_some(connection, rows, progress, Ok).await
    }

    /// Writes those rows of each batch that `choose` gives, and no file if there are none.
    pub async fn write_some(
        &mut self,
        connection: &Connection,
        rows: &Rows,
        progress: &ProgressBar,
        mut choose: impl FnMut(RecordBatch) -> Result<RecordBatch>,
    ) -> Result<()> {
        let (mut count, mut encoding) = (0, VecDeque::new());
        let (mut group, mut group_rows, mut group_bytes) = (Vec::new(), 0, 0);
        let jobs = usize::from(default_jobs());
        let take = async |batch: RecordBatch| {
            let all_rows = batch.num_rows() as u64;
            let batch = choose(batch)?;
            count += all_rows;
            progress.inc(all_rows - batch.num_rows() as u64);
            if batch.num_rows() == 0 {
                return Ok(());
            }
            group_rows += batch.num_rows() as u64;
            group_bytes += batch.get_array_memory_size();
            group.push(batch);
            let fills_file = self.file_bytes.is_some_and(|limit| group_bytes as u64 >= limit);
            if group_rows > 0 && (fills_file || Encoding::is_full(group_rows, group_bytes)) {
                encoding.push_back(encode(self.encoding.clone(), std::mem::take(&mut group)));
                (group_rows, group_bytes) = (0, 0);
            }
            let is_busy = encoding.len() > jobs;
            match encoding.pop_front_if(|_| is_busy) {
                Some(oldest) => self.add(oldest.await?, progress).await,
                None => Ok(()),
            }
        };
        rows.read(connection, take).await?;
        let expected = rows.expected.unwrap_or(count);
        ensure!(count == expected, "{count} rows came, but the catalog counts {expected}");
        encoding.extend((group_rows > 0).then(|| encode(self.encoding.clone(), group)));
        for encoded in encoding {
            self.add(encoded.await?, progress).await?;
        }
        self.end_file().await
    }

    /// Takes over the files that the nodes have written to its folder, and lists them.
    pub async fn adopt(&mut self) -> Result<Vec<SavedFile>> {
        // They must be removed even if their list cannot be read.
        let names: Vec<_> = self.location.file_names().try_collect().await.unwrap_or_default();
        self.made = names.iter().map(|name| self.location.join(name)).collect::<Result<_>>()?;
        let location = self.location.join(files::MANIFEST)?;
        let file = location.file().await?.with_context(|| format!("{location} is missing"))?;
        let listing: serde_json::Value = serde_json::from_slice(&file.range(0..file.bytes).await?)?;
        let files = Vec::<SavedFile>::deserialize(&listing["files"])?;
        self.made =
            files.iter().map(|file| self.location.join(&file.name)).chain([Ok(location)]).collect::<Result<_>>()?;
        Ok(files)
    }

    /// Several files have a marker among them until `unmark`.
    pub async fn name_files(&mut self) -> Result<()> {
        if self.unnamed.len() > 1 {
            self.marker = Some(files::mark_unfinished(&self.location, &self.encoding).await?);
        }
        self.unnamed.reverse();
        while let Some(file) = self.unnamed.pop() {
            self.is_naming = true;
            let named = file.finish(&mut self.made).await;
            self.is_naming = named.as_ref().is_err_and(|error| error.is::<MayExist>());
            named?;
        }
        Ok(())
    }

    /// To be called once `name_files` has succeeded.
    pub async fn unmark(&mut self) -> Result<()> {
        if let Some(marker) = &self.marker {
            new_file::delete(marker).await?;
        }
        self.marker = None;
        Ok(())
    }

    /// Removes what it has written, as far as that is possible.
    pub async fn remove(self) {
        for file in self.unnamed.into_iter().chain(self.open.map(|open| open.file)) {
            file.abandon().await;
        }
        files::withdraw(&self.made, self.marker.as_ref(), self.is_naming).await;
    }

    async fn add(&mut self, encoded: Encoded, progress: &ProgressBar) -> Result<()> {
        if self.open.is_none() {
            self.begin_file().await?;
        }
        let open = self.open.as_mut().expect("it was just opened");
        progress.inc(encoded.rows);
        open.append(encoded).await?;
        if self.file_bytes.is_some_and(|limit| open.file.bytes >= limit) { self.end_file().await } else { Ok(()) }
    }

    async fn begin_file(&mut self) -> Result<()> {
        let location =
            if self.file_bytes.is_some() { self.location.join(&self.next_name())? } else { self.location.clone() };
        self.open = Some(FileWriter::begin(NewFile::create(location)?, &self.encoding).await?);
        Ok(())
    }

    async fn end_file(&mut self) -> Result<()> {
        let name = self.next_name();
        let Some(open) = &mut self.open else { return Ok(()) };
        open.close().await?;
        self.saved.push(SavedFile { name, bytes: open.file.bytes, checksum: open.file.checksum() });
        self.unnamed.extend(self.open.take().map(|open| open.file));
        Ok(())
    }

    fn next_name(&self) -> String {
        format!("part-{:05}.{}", self.saved.len() + 1, self.encoding.extension())
    }
}

/// Starts at once, on a thread of its own.
fn encode(encoding: Arc<Encoding>, batches: Vec<RecordBatch>) -> impl Future<Output = Result<Encoded>> {
    files::blocking(move || {
        let mut encoder = encoding.encoder()?;
        batches.into_iter().try_for_each(|batch| encoder.push(&batch))?;
        encoder.finish()
    })
}
