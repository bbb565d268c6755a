//! How many of a node's readers and writers of files work at once.
//!
//! A reader's pages and an encoder's row group cannot spill. So when many statements use files, they take turns, each for
//! one row group or block of lines (journal 1425).

use std::{path::Path, sync::OnceLock, time::Duration};

use tokio::sync::{Semaphore, SemaphorePermit};

use crate::{blocking::blocking, errors::for_sql, fence};

/// The parts of the node's memory for work that all readers, and all encoders, aim at.
const READERS_DIVISOR: usize = 3;
const ENCODERS_DIVISOR: usize = 6;

/// Whoever has a turn may be waiting for rows from somebody who wants one. So after this long, work goes on without turns.
const PATIENCE: Duration = Duration::from_secs(5);

/// For each of the node's threads. A folder that hangs keeps these for good, and the node's own disk needs the others.
const BLOCKED_THREADS: usize = 16;

static ROOM: OnceLock<Room> = OnceLock::new();

struct Room {
    /// For readers and for encoders: the kibibytes that are free, and how many there are.
    kib: [(Semaphore, usize); 2],
    threads: Semaphore,
}

/// A node calls this before it reads or writes any file.
pub fn prepare_node(data_directory: &Path, pool_bytes: usize, threads: usize) {
    fence::keep_out_of(data_directory);
    let kib =
        [READERS_DIVISOR, ENCODERS_DIVISOR].map(|it| (pool_bytes / it) >> 10).map(|kib| (Semaphore::new(kib), kib));
    ROOM.get_or_init(|| Room { kib, threads: Semaphore::new(BLOCKED_THREADS * threads) });
}

#[derive(Clone, Copy)]
pub enum Kind {
    Reader,
    Encoder,
}

/// Those of one reader or encoder.
pub struct Turns {
    /// None once it has waited in vain.
    kind: Option<Kind>,
    held: Option<SemaphorePermit<'static>>,
}

impl Turns {
    pub fn of(kind: Kind) -> Self {
        Self { kind: Some(kind), held: None }
    }

    /// Ends any turn that it has, and waits for one with this much memory.
    pub async fn next(&mut self, bytes: usize) {
        self.end();
        let Some((free, all_kib)) = ROOM.get().zip(self.kind).map(|(room, kind)| &room.kib[kind as usize]) else {
            return;
        };
        let turn = tokio::time::timeout(PATIENCE, free.acquire_many((bytes >> 10).min(*all_kib) as u32)).await;
        self.held = turn.ok().and_then(Result::ok);
        self.kind.take_if(|_| self.held.is_none());
    }

    pub fn end(&mut self) {
        self.held = None;
    }
}

/// As `blocking`, for a worker of a statement.
pub async fn on_spare_thread<T: Send + 'static>(
    work: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
) -> model::Result<T> {
    let thread = if let Some(room) = ROOM.get() { room.threads.acquire().await.ok() } else { None };
    let work = move || {
        let _thread = thread;
        work()
    };
    blocking(work).await.map_err(for_sql)
}
