//! Tells the rows that a backup has already from new ones, by digests of their values (journal 3121).
//!
//! So it asks nothing of the cluster: the table may have been rewritten, made anew or restored elsewhere since.

use std::sync::Arc;

use anyhow::{Context, Result};
use arrow::{
    array::{BooleanArray, RecordBatch},
    compute::filter_record_batch,
};
use expression::{ColumnWriter, TimeZone};
use files::{Location, new_file::NewFile};
use indicatif::ProgressBar;
use model::TableColumn;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::{
    manifest::SavedTable,
    output::SavedFile,
    restore::{checked_files_of, sender},
};

/// Each takes 16 bytes of this command's memory. A table that had more is saved whole.
const MOST_ROWS: u64 = 1 << 27;

/// What an increment takes over from earlier snapshots. The names of its files are paths below the backup's root.
#[derive(Serialize, Deserialize)]
pub struct Earlier {
    pub files: Vec<SavedFile>,
    /// Lists the rows of `files` that the table no longer has. They are counted through all files, from zero, and each is
    /// given as its distance from the one before.
    pub gone: Option<SavedFile>,
    pub gone_rows: u64,
}

impl Earlier {
    /// Their positions, in order.
    pub async fn read_gone(&self, root: &Location) -> Result<Arc<[u64]>> {
        let Some(saved) = &self.gone else { return Ok(Arc::default()) };
        let location = root.join(&saved.name)?;
        let file = location.file().await?.with_context(|| format!("{location} is missing"))?;
        saved.check(&file, &ProgressBar::hidden()).await?;
        let distances: Vec<u64> = model::decode(&file.range(0..file.bytes).await?)?;
        let position = |last: &mut u64, distance| {
            *last += distance;
            Some(*last)
        };
        Ok(distances.into_iter().scan(0, position).collect())
    }
}

/// 96 bits, so that among `MOST_ROWS` two different rows agree with a chance below one in 10^12.
type Digest = [u32; 3];

/// The position of a saved row that a row of the table has matched.
const MATCHED: u32 = u32::MAX;

pub struct SavedRows {
    files: Vec<SavedFile>,
    /// In the order of their digests. Among equal ones, those that are matched come first.
    rows: Vec<(Digest, u32)>,
    columns: Vec<TableColumn>,
}

impl SavedRows {
    /// Reads the table's files, which must have these columns. None if it is better saved whole: it is too large, or most
    /// rows in its files are gone.
    pub async fn read(root: &Location, table: &SavedTable, columns: &[TableColumn]) -> Result<Option<Self>> {
        let gone_rows = table.earlier.as_ref().map_or(0, |earlier| earlier.gone_rows);
        if table.rows == 0 || gone_rows > table.rows || table.rows + gone_rows > MOST_ROWS {
            return Ok(None);
        }
        let files = checked_files_of(root, table, &ProgressBar::hidden()).await?;
        let mut rows = Vec::with_capacity((table.rows + gone_rows) as usize);
        let sender = sender(table.full_name(), columns.into(), &ProgressBar::hidden());
        sender.each_tuple(files, |tuple| rows.push((digest(tuple), rows.len() as u32))).await?;
        rows.sort_unstable();
        Ok(Some(Self { files: table.all_files().collect(), rows, columns: columns.into() }))
    }

    /// Those of the table's rows that no saved row is left for.
    pub fn new_among(&mut self, batch: RecordBatch) -> Result<RecordBatch> {
        let writer = |(array, column): (_, &TableColumn)| ColumnWriter::new(array, column.ty, TimeZone::default());
        let (writers, mut tuple) = (Vec::from_iter(batch.columns().iter().zip(&self.columns).map(writer)), Vec::new());
        let is_new = |row| {
            tuple.clear();
            formats::write_tuple(&writers, row, &mut tuple);
            let own = digest(&tuple);
            let at = self.rows.partition_point(|&(saved, position)| saved < own || saved == own && position == MATCHED);
            let saved = self.rows.get_mut(at).filter(|(saved, _)| *saved == own);
            Some(saved.map(|(_, position)| *position = MATCHED).is_none())
        };
        Ok(filter_record_batch(&batch, &BooleanArray::from_iter((0..batch.num_rows()).map(is_new)))?)
    }

    /// After all of the table's rows. It writes the list of those that are gone to `path`, and adds that to `made`.
    pub async fn finish(self, root: &Location, path: String, made: &mut Vec<Location>) -> Result<Option<Earlier>> {
        let mut gone = Vec::from_iter(self.rows.iter().map(|row| row.1).filter(|&position| position != MATCHED));
        let (files, gone_rows) = (self.files, gone.len() as u64);
        if gone.is_empty() || gone.len() == self.rows.len() {
            return Ok(gone.is_empty().then_some(Earlier { files, gone: None, gone_rows }));
        }
        gone.sort_unstable();
        let distances = gone.iter().zip([0].iter().chain(&gone)).map(|(next, last)| u64::from(next - last));
        let mut file = NewFile::create(root.join(&path)?)?;
        file.write(model::encode(&Vec::from_iter(distances)).into()).await?;
        let gone = Some(SavedFile { name: path, bytes: file.bytes, checksum: file.checksum() });
        file.finish(made).await.map(|()| Some(Earlier { files, gone, gone_rows }))
    }
}

/// Of a row in COPY's binary format, which tells all values apart: 1.0 from 1.00, and the two zeros.
fn digest(tuple: &[u8]) -> Digest {
    let hash = xxh3_128(tuple);
    [0, 32, 64].map(|shift| (hash >> shift) as u32)
}
