//! The statements that have ended on this node, kept on its disk: its part of `shardline.history`, and of `shardline.audit`.
//!
//! They are lines of JSON, so that any later build can read them. The history is not synced, and no statement waits for it.

mod audit_log;

use std::{
    fs::{self, File},
    io::{self, BufRead, BufReader, Write},
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    time::Duration,
};

use catalog::Catalog;
use memory::{Governor, TheNode};
use model::{Error, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::sync::Notify;

use crate::{
    audit::Event,
    ended::Ended,
    entry::Entry,
    listing::{Chooser, Listed, Part},
    peers::Request,
};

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
    pub audit: Arc<audit_log::AuditLog>,
    arrived: Notify,
    searching: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Serialize, Deserialize)]
struct Line {
    #[serde(flatten)]
    statement: Ended,
    #[serde(default)]
    is_concealed: bool,
}

impl Archive {
    /// Until then it keeps nothing.
    pub fn start(self: &Arc<Self>, dir: &Path, catalog: Catalog) {
        // Users' ids mean something only within one cluster, and a directory may have served another.
        let dir = dir.join(format!("{:08x}", catalog.cluster() as u32));
        let (this, dir) = (self.clone(), self.dir.get_or_init(|| dir).clone());
        self.audit.start(dir.clone(), catalog.clone());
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
                let write = move || append(&dir, texts);
                if let Ok(Err(error)) = memory::spawn_blocking(TheNode, write).await {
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

    pub async fn search(&self, request: Request, governor: &Arc<Governor>) -> Result<Part<Ended>> {
        self.read(governor, move |dir| search(&request, dir)).await
    }

    /// Only admins get any. `node` is this node's name.
    pub async fn search_events(&self, request: Request, node: String, governor: &Arc<Governor>) -> Result<Part<Event>> {
        let unwritten = self.audit.write_all().await.map_or_else(|_| self.audit.unwritten(), |()| Vec::new());
        let search = move |dir: &Path| {
            let events = unwritten.into_iter().chain(read_lines(dir, Event::FOLDERS.into_iter()));
            let events = events.take_while(|_| request.viewer.is_admin);
            choose(&request, events.map(|event| Event { node: node.clone(), ..event }))
        };
        self.read(governor, search).await
    }

    /// One at a time, so that a disk which hangs takes one thread.
    async fn read<Item: Send + 'static>(
        &self,
        governor: &Arc<Governor>,
        read: impl FnOnce(&Path) -> Result<Part<Item>> + Send + 'static,
    ) -> Result<Part<Item>> {
        let Some(dir) = self.dir.get().cloned() else { return Ok(Part::default()) };
        let (turn, watch) = (self.searching.clone().lock_owned().await, governor.account().watch());
        let _stop = watch.stop_on_drop();
        let read = move || {
            let _turn = turn;
            read(&dir)
        };
        memory::spawn_blocking(watch, read).await.map_err(Error::internal)?
    }
}

/// Those of the quick statements, and those of the notable ones.
fn lines(statements: impl Iterator<Item = Ended>) -> [Vec<u8>; 2] {
    let mut texts = [(); 2].map(|()| Vec::with_capacity(BATCH_BYTES));
    for statement in statements {
        let text = &mut texts[usize::from(statement.is_notable)];
        add_line(text, &Line { is_concealed: statement.is_concealed, statement });
    }
    texts
}

fn add_line(text: &mut Vec<u8>, line: &impl Serialize) {
    // The break comes first, so that a line which a crash has cut short spoils no other.
    text.push(b'\n');
    serde_json::to_writer(text, line).expect("it has only numbers and texts");
}

fn append(dir: &Path, texts: [Vec<u8>; 2]) -> io::Result<()> {
    let texts = FOLDERS.iter().map(|&(folder, is_notable)| (folder, &texts[usize::from(is_notable)]));
    texts.filter(|it| !it.1.is_empty()).try_for_each(|(folder, text)| newest_file(&dir.join(folder))?.write_all(text))
}

/// The file to append to, which is a new one if the last is full.
fn newest_file(folder: &Path) -> io::Result<File> {
    let numbers = newest_first(folder);
    let mut number = numbers.first().copied().unwrap_or(0);
    if !fs::metadata(file(folder, number)).is_ok_and(|found| found.len() < FILE_BYTES) {
        number += 1;
        fs::create_dir_all(folder)?;
        numbers.iter().skip(FILES - 1).try_for_each(|&old| fs::remove_file(file(folder, old)))?;
    }
    File::options().append(true).create(true).open(file(folder, number))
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

fn search(request: &Request, dir: &Path) -> Result<Part<Ended>> {
    // Before the condition, which could otherwise test a text that its user may not see.
    let shown = |Line { statement, is_concealed }| {
        Ended { is_concealed, ..statement }.shown_to(request.viewer, request.with_profiles)
    };
    choose(request, read_lines(dir, FOLDERS.into_iter().map(|it| it.0)).map(shown))
}

fn read_lines<Item: DeserializeOwned>(
    dir: &Path,
    folders: impl Iterator<Item = &'static str>,
) -> impl Iterator<Item = Item> {
    let files = folders.flat_map(|folder| {
        let folder = dir.join(folder);
        // One may have been the oldest, and deleted since.
        newest_first(&folder).into_iter().filter_map(move |number| File::open(file(&folder, number)).ok())
    });
    let lines = files.flat_map(|file| BufReader::new(file).split(b'\n').map_while(io::Result::ok));
    lines.filter_map(|line| serde_json::from_slice(&line).ok())
}

fn choose<Item: Listed>(request: &Request, items: impl Iterator<Item = Item>) -> Result<Part<Item>> {
    let (mut items, mut chooser) = (items.peekable(), Chooser::new(&request.wanted, request.limit_bytes));
    while !chooser.is_done() && items.peek().is_some() {
        memory::check()?;
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while bytes < BATCH_BYTES
            && let Some(item) = items.next()
        {
            bytes += item.bytes();
            batch.push(item);
        }
        chooser.offer(batch)?;
    }
    Ok(chooser.finish())
}

#[cfg(test)]
mod tests {
    use model::{Column, ColumnId, Comparison, Expr, Type, Value};

    use super::*;
    use crate::{
        Viewer,
        listing::{OrderKey, Wanted},
    };

    fn ids(dir: &Path, below: i64, count: usize) -> Vec<u64> {
        let id = Expr::from(Column { id: ColumnId(0), ty: Type::BigInt });
        let condition = id.clone().compare(Comparison::Less, Expr::Literal(Value::Int(below), Type::BigInt));
        let order = vec![OrderKey { expr: id, descending: true, nulls_first: false }];
        let (viewer, wanted) =
            (Viewer { user_id: None, is_admin: true }, Wanted { condition, order, count: Some(count) });
        let found = search(&Request { viewer, wanted, with_profiles: false, limit_bytes: 1 << 20 }, dir).unwrap();
        found.into_items().iter().map(|statement| statement.id).collect()
    }

    fn statement(id: u64) -> Ended {
        Ended { id, started_micros: id as i64, is_notable: id == 0, text: "x".repeat(1000), ..Ended::default() }
    }

    #[test]
    fn a_flood_of_quick_statements_stays_within_the_bound_and_displaces_no_slow_one() {
        let dir = tempfile::tempdir().unwrap();
        (0..200).for_each(|round| append(dir.path(), lines((100 * round..100 * (round + 1)).map(statement))).unwrap());
        assert_eq!(newest_first(&dir.path().join("quick")).len(), FILES);
        assert_eq!(ids(dir.path(), 1000, 100), [0]);
        assert_eq!(ids(dir.path(), 15_000, 3), [14_999, 14_998, 14_997]);
    }

    #[test]
    fn a_line_that_was_cut_short_spoils_no_other() {
        let dir = tempfile::tempdir().unwrap();
        append(dir.path(), lines((1..3).map(statement))).unwrap();
        let written = File::options().write(true).open(file(&dir.path().join("quick"), 1)).unwrap();
        written.set_len(written.metadata().unwrap().len() - 9).unwrap();
        append(dir.path(), lines((3..4).map(statement))).unwrap();
        assert_eq!(ids(dir.path(), 9, 100), [3, 1]);
    }
}
