//! Writes the events of `shardline.audit`. All are synced, and a change of rights before its transaction commits.

use std::{
    collections::VecDeque,
    fs::File,
    io::{self, Write},
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
};

use catalog::Catalog;
use memory::TheNode;
use model::{Error, Result, SqlState};
use parking_lot::Mutex;
use timeouts::Deadline;
use tokio::sync::Notify;

use super::{GATHER_FOR, add_line, newest_file};
use crate::audit::{Event, REST_OF_RIGHTS, RIGHTS};

/// With this much unwritten in its folder, a statement waits for the disk. Logins and refusals cannot, and are dropped.
const WAITING_BYTES: usize = 256 << 10;

/// Lines are gathered into writes of about this size, so that no file grows far beyond its limit.
const WRITE_BYTES: usize = 64 << 10;

/// The reserve of a full disk is for the catalog. Logins and refusals, which anybody can cause, take only this much of it.
const FULL_DISK_BYTES: usize = 2 << 20;

#[derive(Default)]
pub struct AuditLog {
    place: OnceLock<(PathBuf, Catalog)>,
    /// For each folder. A text leaves only once it has been synced.
    waiting: Mutex<[Queue; Event::FOLDERS.len()]>,
    arrived: Notify,
    /// One writes at a time, so that a disk which hangs takes one thread.
    turn: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Default)]
struct Queue {
    /// They are being written, or that has failed.
    sealed: VecDeque<Arc<Vec<u8>>>,
    open: Vec<u8>,
    /// Since the disk became full.
    added_bytes: usize,
}

impl Queue {
    fn bytes(&self) -> usize {
        self.open.len() + self.sealed.iter().map(|it| it.len()).sum::<usize>()
    }

    fn seal(&mut self) {
        self.sealed.extend(Some(std::mem::take(&mut self.open)).filter(|it| !it.is_empty()).map(Arc::new));
    }
}

impl AuditLog {
    /// Until then it keeps nothing.
    pub fn start(self: &Arc<Self>, dir: PathBuf, catalog: Catalog) {
        let log = Arc::downgrade(self);
        catalog.witness_appointments(Box::new(move |name| {
            let log = log.upgrade();
            Box::pin(async move {
                let Some(log) = log else { return Ok(()) };
                log.add([Event::of_appointment(&name)]);
                log.save_rights().await
            })
        }));
        self.place.get_or_init(|| (dir, catalog));
        let this = self.clone();
        memory::spawn(TheNode, async move {
            loop {
                this.arrived.notified().await;
                tokio::time::sleep(GATHER_FOR).await;
                if let Err(error) = this.write_all().await {
                    tracing::debug!(%error, "the audit record waits for the disk");
                    this.arrived.notify_one();
                }
            }
        });
    }

    pub fn add(&self, events: impl IntoIterator<Item = Event>) {
        let Some((_, catalog)) = self.place.get() else { return };
        let is_disk_full = catalog.latest().member(catalog.me()).is_some_and(|me| me.is_full);
        for event in events {
            let queue = &mut self.waiting.lock()[event.folder()];
            queue.added_bytes *= usize::from(is_disk_full);
            // A statement that has succeeded was made room for.
            let is_change = event.text.is_some() && event.error.is_none();
            if is_change && event.kind == RIGHTS
                || queue.bytes() < WAITING_BYTES * (1 + usize::from(is_change))
                    && (is_change || queue.added_bytes < FULL_DISK_BYTES)
            {
                let before = queue.open.len();
                add_line(&mut queue.open, &event);
                queue.added_bytes += queue.open.len() - before;
            }
            if queue.open.len() >= WRITE_BYTES {
                queue.seal();
            }
        }
        self.arrived.notify_one();
    }

    /// Only a change of rights fails for want of the record. A table must be droppable on a disk that has no room.
    pub async fn make_room(self: &Arc<Self>, kind: &str) -> Result<()> {
        let own =
            Event::FOLDERS.iter().enumerate().filter(|&(_, &it)| it == kind || (kind, it) == (RIGHTS, REST_OF_RIGHTS));
        if own.map(|(at, _)| self.waiting.lock()[at].bytes()).sum::<usize>() < WAITING_BYTES {
            return Ok(());
        }
        if kind == RIGHTS {
            return self.save_rights().await;
        }
        let _ = tokio::time::timeout(timeouts::LAST_TRY, self.write(|_| true)).await;
        Ok(())
    }

    pub async fn save_rights(self: &Arc<Self>) -> Result<()> {
        let late = || Error::new(SqlState::IO_ERROR, "this node's disk does not answer");
        let written = self.write(|folder| [RIGHTS, REST_OF_RIGHTS].contains(&folder));
        // As long as any other statement waits for this node's own disk.
        let written = timeouts::timeout_in_ticks(timeouts::UNWELL_GIVES_UP_AFTER, written);
        let saved = Deadline::current().wait_for(written).await.flatten();
        saved.ok_or_else(late).flatten().map_err(|error| {
            Error::new(error.state, "rights cannot be changed, because the audit record cannot be written")
                .with_detail(error.message.clone())
                .with_hint("Connect to another node.")
        })
    }

    pub async fn write_all(self: &Arc<Self>) -> Result<()> {
        self.write(|_| true).await
    }

    pub fn unwritten(&self) -> Vec<Event> {
        let waiting = self.waiting.lock();
        let texts = waiting.iter().flat_map(|queue| queue.sealed.iter().map(|it| &**it).chain([&queue.open]));
        let lines = texts.flat_map(|text| text.split(|&byte| byte == b'\n'));
        lines.filter_map(|line| serde_json::from_slice(line).ok()).collect()
    }

    /// Once it has begun, it goes on without its caller.
    async fn write(self: &Arc<Self>, is_chosen: fn(&str) -> bool) -> Result<()> {
        let chosen = move || Event::FOLDERS.into_iter().enumerate().filter(move |it| is_chosen(it.1));
        let Some((dir, _)) = self.place.get().cloned() else { return Ok(()) };
        if chosen().all(|(at, _)| self.waiting.lock()[at].bytes() == 0) {
            return Ok(());
        }
        let (turn, this) = (self.turn.clone().lock_owned().await, self.clone());
        let write = move || {
            let _turn = turn;
            chosen().map(|(at, folder)| this.write_folder(at, &dir.join(folder))).fold(Ok(()), io::Result::and)
        };
        Ok(memory::spawn_blocking(TheNode, write).await.map_err(Error::internal)??)
    }

    fn write_folder(&self, at: usize, folder: &Path) -> io::Result<()> {
        let texts = {
            let queue = &mut self.waiting.lock()[at];
            queue.seal();
            queue.sealed.clone()
        };
        for text in texts {
            append_durably(folder, &text)?;
            self.waiting.lock()[at].sealed.pop_front();
        }
        Ok(())
    }
}

fn append_durably(folder: &Path, text: &[u8]) -> io::Result<()> {
    let mut file = newest_file(folder)?;
    let length = file.metadata()?.len();
    // A new file's folder may be new too, and so may the two above that.
    let mut names = folder.ancestors().take(if length == 0 { 4 } else { 0 });
    let written = names.try_for_each(|dir| File::open(dir)?.sync_all());
    written.and_then(|()| file.write_all(text)).and_then(|()| file.sync_data()).inspect_err(|_| {
        // The next try writes it all again.
        let _ = file.set_len(length);
    })
}
