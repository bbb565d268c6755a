//! The statements that have ended on this node, kept on its disk: its part of `shardline.history`.
//!
//! They are lines of JSON, so that any later build can read them. Nothing is synced, and no statement waits for a write.

use std::{
    collections::VecDeque,
    fs::{self, File},
    io::{self, BufRead, BufReader, Write},
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    time::Duration,
};

use arrow::array::{RecordBatch, RecordBatchOptions};
use catalog::Catalog;
use expression::Compiled;
use memory::{Governor, TheNode};
use model::{Error, Expr, Result, Value, schema_of};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use crate::{Viewer, ended::Ended, entry::Entry};

/// Each folder has this many files of about this size. One more ends the oldest.
const FILES: usize = 16;
const FILE_BYTES: u64 = 1 << 20;

/// Statements that were slow or failed have a folder of their own, so that a flood of quick ones does not displace them.
const FOLDERS: [(&str, bool); 2] = [("notable", true), ("quick", false)];

/// Statements are written together. This is less than a node waits before it stops.
const GATHER_FOR: Duration = Duration::from_millis(200);

/// While the disk hangs, this much waits, and further statements are not kept.
const WAITING_BYTES: usize = 512 << 10;

/// A search tests its condition on this much at a time.
const BATCH_BYTES: usize = 128 << 10;

#[derive(Default)]
pub struct Archive {
    dir: OnceLock<PathBuf>,
    waiting: Mutex<(Vec<Entry>, usize)>,
    arrived: Notify,
    searching: Arc<tokio::sync::Mutex<()>>,
}

/// Which of a node's ended statements are wanted. It gives the newest that fit.
#[derive(Clone, Serialize, Deserialize)]
pub struct Search {
    pub viewer: Viewer,
    /// The ids of its columns are their positions in the view.
    pub condition: Expr,
    pub with_profiles: bool,
    pub limit_bytes: usize,
}

impl Archive {
    /// Until then it keeps nothing.
    pub fn start(self: &Arc<Self>, dir: &Path, catalog: Catalog) {
        // Users' ids mean something only within one cluster, and a directory may have served another.
        let dir = dir.join(format!("{:08x}", catalog.cluster() as u32));
        let (this, dir) = (self.clone(), self.dir.get_or_init(|| dir).clone());
        memory::spawn(TheNode, async move {
            loop {
                this.arrived.notified().await;
                tokio::time::sleep(GATHER_FOR).await;
                let ((entries, _), latest) = (std::mem::take(&mut *this.waiting.lock()), catalog.latest());
                // The reserve of a full disk is for the catalog.
                let Some(me) = latest.member(catalog.me()).filter(|me| !me.is_full) else { continue };
                // Not on the thread that writes, which would keep the small blocks that it frees in its cache.
                let (dir, texts) = (dir.clone(), lines(entries.into_iter().map(|entry| Ended::new(entry, &me.name))));
                drop(latest);
                if let Ok(Err(error)) = memory::spawn_blocking(TheNode, move || append(&dir, texts)).await {
                    tracing::debug!(%error, "statements are missing from the history");
                }
            }
        });
    }

    pub fn add(&self, entry: Entry) {
        let entry = if entry.is_notable() { entry } else { Entry { profile: None, ..entry } };
        let (entries, bytes) = &mut *self.waiting.lock();
        if self.dir.get().is_some() && *bytes < WAITING_BYTES {
            *bytes += entry.kept_bytes();
            entries.push(entry);
            self.arrived.notify_one();
        }
    }

    /// One at a time, so that a disk which hangs takes one thread.
    pub async fn search(&self, search: Search, governor: &Arc<Governor>) -> Result<Vec<Ended>> {
        let Some(dir) = self.dir.get().cloned() else { return Ok(Vec::new()) };
        let (turn, watch) = (self.searching.clone().lock_owned().await, governor.account().watch());
        let _stop = watch.stop_on_drop();
        let read = move || {
            let _turn = turn;
            search.run(&dir)
        };
        memory::spawn_blocking(watch, read).await.map_err(Error::internal)?
    }
}

/// Those of the quick statements, and those of the notable ones.
fn lines(statements: impl Iterator<Item = Ended>) -> [Vec<u8>; 2] {
    let mut texts = [(); 2].map(|()| Vec::with_capacity(BATCH_BYTES));
    for statement in statements {
        let text = &mut texts[usize::from(statement.is_notable)];
        // The break comes first, so that a line which a crash has cut short spoils no other.
        text.push(b'\n');
        serde_json::to_writer(text, &statement).expect("it has only numbers and texts");
    }
    texts
}

fn append(dir: &Path, texts: [Vec<u8>; 2]) -> io::Result<()> {
    for (folder, is_notable) in FOLDERS {
        let (folder, text) = (dir.join(folder), &texts[usize::from(is_notable)]);
        if text.is_empty() {
            continue;
        }
        let numbers = newest_first(&folder);
        let mut number = numbers.first().copied().unwrap_or(0);
        if !fs::metadata(file(&folder, number)).is_ok_and(|found| found.len() < FILE_BYTES) {
            number += 1;
            fs::create_dir_all(&folder)?;
            numbers.iter().skip(FILES - 1).try_for_each(|&old| fs::remove_file(file(&folder, old)))?;
        }
        File::options().append(true).create(true).open(file(&folder, number))?.write_all(text)?;
    }
    Ok(())
}

fn file(folder: &Path, number: u64) -> PathBuf {
    folder.join(format!("{number}.jsonl"))
}

fn newest_first(folder: &Path) -> Vec<u64> {
    let number = |entry: io::Result<fs::DirEntry>| entry.ok()?.path().file_stem()?.to_str()?.parse().ok();
    let mut numbers: Vec<u64> = fs::read_dir(folder).into_iter().flatten().filter_map(number).collect();
    numbers.sort_unstable_by(|one, other| other.cmp(one));
    numbers
}

impl Search {
    fn run(&self, dir: &Path) -> Result<Vec<Ended>> {
        let (condition, mut found) = (Compiled::new(&self.condition, &self.condition.columns())?, Vec::new());
        for (folder, _) in FOLDERS {
            let (folder, mut bytes) = (dir.join(folder), 0);
            for number in newest_first(&folder) {
                // It may have been the oldest, and deleted since.
                if bytes <= self.limit_bytes
                    && let Ok(file) = File::open(file(&folder, number))
                {
                    let matches = self.last_matches(file, &condition)?;
                    bytes += matches.iter().map(Ended::bytes).sum::<usize>();
                    found.extend(matches);
                }
            }
        }
        found.sort_by_key(|statement| std::cmp::Reverse(statement.ended_micros()));
        let mut bytes = 0;
        found.retain(|statement| {
            bytes += statement.bytes();
            bytes <= self.limit_bytes
        });
        Ok(found)
    }

    /// As many as it takes to pass the limit.
    fn last_matches(&self, file: File, condition: &Compiled) -> Result<VecDeque<Ended>> {
        let lines = BufReader::new(file).split(b'\n').map_while(io::Result::ok);
        let mut statements = lines.filter_map(|line| serde_json::from_slice::<Ended>(&line).ok()).peekable();
        let (mut matches, mut matched_bytes) = (VecDeque::<Ended>::new(), 0);
        while statements.peek().is_some() {
            memory::check()?;
            let (mut batch, mut bytes) = (Vec::new(), 0);
            while bytes < BATCH_BYTES
                && let Some(statement) = statements.next()
            {
                bytes += statement.bytes();
                // Before the condition, which could otherwise test a text that its user may not see.
                batch.push(statement.shown_to(self.viewer, self.with_profiles));
            }
            let holds = condition.select(&self.columns_of(&batch)?)?;
            for (statement, _) in batch.into_iter().zip(&holds).filter(|(_, holds)| *holds == Some(true)) {
                matched_bytes += statement.bytes();
                matches.push_back(statement);
                while matched_bytes - matches[0].bytes() > self.limit_bytes {
                    matched_bytes -= matches.pop_front().map_or(0, |oldest| oldest.bytes());
                }
            }
        }
        Ok(matches)
    }

    fn columns_of(&self, statements: &[Ended]) -> Result<RecordBatch> {
        let (columns, rows) = (self.condition.columns(), Vec::from_iter(statements.iter().map(Ended::row)));
        let arrays = columns.iter().map(|it| Value::to_array(it.ty, rows.iter().map(|row| &row[it.id.0 as usize])));
        let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
        Ok(RecordBatch::try_new_with_options(schema_of(columns.iter().map(|it| it.ty)), arrays.collect(), &options)?)
    }
}

#[cfg(test)]
mod tests {
    use model::{Column, ColumnId, Comparison, Type};

    use super::*;

    fn ids(dir: &Path, below: i64, limit_bytes: usize) -> Vec<u64> {
        let id = Expr::from(Column { id: ColumnId(0), ty: Type::BigInt });
        let condition = id.compare(Comparison::Less, Expr::Literal(Value::Int(below), Type::BigInt));
        let search =
            Search { viewer: Viewer { user_id: None, is_admin: true }, condition, with_profiles: false, limit_bytes };
        search.run(dir).unwrap().iter().map(|statement| statement.id).collect()
    }

    fn statement(id: u64) -> Ended {
        Ended { id, started_micros: id as i64, is_notable: id == 0, text: "x".repeat(1000), ..Ended::default() }
    }

    #[test]
    fn a_flood_of_quick_statements_stays_within_the_bound_and_displaces_no_slow_one() {
        let dir = tempfile::tempdir().unwrap();
        (0..200).for_each(|round| append(dir.path(), lines((100 * round..100 * (round + 1)).map(statement))).unwrap());
        assert_eq!(newest_first(&dir.path().join("quick")).len(), FILES);
        assert_eq!(ids(dir.path(), 1000, 1 << 20), [0]);
        assert_eq!(ids(dir.path(), 15_000, 3 * statement(1).bytes()), [14_999, 14_998, 14_997]);
    }

    #[test]
    fn a_line_that_was_cut_short_spoils_no_other() {
        let dir = tempfile::tempdir().unwrap();
        append(dir.path(), lines((1..3).map(statement))).unwrap();
        let written = File::options().write(true).open(file(&dir.path().join("quick"), 1)).unwrap();
        written.set_len(written.metadata().unwrap().len() - 9).unwrap();
        append(dir.path(), lines((3..4).map(statement))).unwrap();
        assert_eq!(ids(dir.path(), 9, 1 << 20), [3, 1]);
    }
}
