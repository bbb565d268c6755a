//! How many of a node's readers and writers of files work at once.
//!
//! A reader's pages and an encoder's row group cannot spill. So when many statements use files, they take turns: a reader for
//! one row group or block of lines, and an export for all of its rows (journal 1425). So do statements that look into
//! their files before they are planned, and decoders with a large window (journal 2203).

use std::{
    path::Path,
    pin::pin,
    sync::{
        OnceLock,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use tokio::sync::{Semaphore, SemaphorePermit};

use crate::{blocking::blocking, errors::for_sql, fence};

/// The parts of the node's memory for work that all of one `Kind` aim at.
const READERS_DIVISOR: usize = 3;
pub const ENCODERS_DIVISOR: usize = 6;
const LOOKS_DIVISOR: usize = 4;
const WINDOWS_DIVISOR: usize = 3;

/// Whoever has a turn may be waiting for rows from somebody who wants one. So when none has been given for this
/// long, one waiter goes on without turns.
const PATIENCE: Duration = Duration::from_secs(5);

/// None does while those that wait for a store hold this many times the line's memory. They wait for no other statement,
/// and more of them would use the memory up.
const MOST_STORING_TIMES: usize = 2;

/// For each of the node's threads. A folder that hangs keeps these for good, and the node's own disk needs the others.
const BLOCKED_THREADS: usize = 16;

static ROOM: OnceLock<Room> = OnceLock::new();

struct Room {
    /// One for each `Kind`.
    lines: [Line; 4],
    threads: Semaphore,
}

struct Line {
    free_kib: Semaphore,
    all_kib: usize,
    /// How many have left it, with a turn or without.
    departures: AtomicU64,
    /// What those hold that wait for a folder or a store, with a turn or without.
    storing_kib: AtomicUsize,
}

/// A node calls this before it reads or writes any file.
pub fn prepare_node(data_directory: &Path, secret: Option<&transport::Secret>, pool_bytes: usize, threads: usize) {
    fence::keep_out_of(data_directory);
    lake::iceberg::limit_blocks(pool_bytes / crate::table::LISTING_DIVISOR);
    secret.into_iter().for_each(crate::sealed::use_secret);
    let lines = [READERS_DIVISOR, ENCODERS_DIVISOR, LOOKS_DIVISOR, WINDOWS_DIVISOR]
        .map(|divisor| Line::new(pool_bytes / divisor));
    ROOM.get_or_init(|| Room { lines, threads: Semaphore::new(BLOCKED_THREADS * threads) });
}

impl Line {
    fn new(bytes: usize) -> Self {
        Self {
            free_kib: Semaphore::new(bytes >> 10),
            all_kib: bytes >> 10,
            departures: AtomicU64::default(),
            storing_kib: AtomicUsize::default(),
        }
    }

    /// None if the line has stood still. Only one waiter leaves for that, and the others wait as long again.
    async fn wait(&self, bytes: usize) -> Option<SemaphorePermit<'_>> {
        let mut turn = pin!(self.free_kib.acquire_many((bytes >> 10).min(self.all_kib) as u32));
        loop {
            let seen = self.departures.load(Relaxed);
            if let Ok(turn) = tokio::time::timeout(PATIENCE, &mut turn).await {
                self.departures.fetch_add(1, Relaxed);
                return turn.ok();
            } else if self.storing_kib.load(Relaxed) < MOST_STORING_TIMES * self.all_kib
                && self.departures.compare_exchange(seen, seen + 1, Relaxed, Relaxed).is_ok()
            {
                return None;
            }
        }
    }
}

#[derive(Clone, Copy)]
pub enum Kind {
    Reader,
    Encoder,
    /// At the start or the footer of a file.
    Look,
    /// That of a decoder, which lasts from one block of lines to the next.
    Window,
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
        self.held = None;
        let Some(line) = ROOM.get().zip(self.kind).map(|(room, kind)| &room.lines[kind as usize]) else { return };
        self.held = line.wait(bytes).await;
        self.kind.take_if(|_| self.held.is_none());
    }
}

/// An encoder's wait for its folder or its store.
pub struct Storing<'a>(&'a Line, usize);

impl<'a> Storing<'a> {
    pub fn of(bytes: usize) -> Option<Self> {
        ROOM.get().map(|room| Self::in_line(&room.lines[Kind::Encoder as usize], bytes))
    }

    fn in_line(line: &'a Line, bytes: usize) -> Self {
        line.storing_kib.fetch_add(bytes >> 10, Relaxed);
        Self(line, bytes >> 10)
    }
}

impl Drop for Storing<'_> {
    fn drop(&mut self) {
        self.0.storing_kib.fetch_sub(self.1, Relaxed);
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

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future::join};

    use super::*;

    #[tokio::test]
    async fn no_waiter_leaves_a_line_that_waits_for_a_store() {
        let line = Line::new(1 << 10);
        let (stuck, _storing) = (line.wait(1 << 10).await, Storing::in_line(&line, 2 << 10));
        let mut next = pin!(line.wait(1 << 10));
        assert!(tokio::time::timeout(PATIENCE * 6 / 5, &mut next).await.is_err());
        drop(stuck);
        assert!(next.await.is_some());
    }

    #[tokio::test]
    async fn only_one_waiter_leaves_a_line_that_stands_still() {
        let line = Line::new(1 << 10);
        let stuck = line.wait(1 << 10).await;
        let (mut first, mut second) = (pin!(line.wait(1 << 20)), pin!(line.wait(1 << 20)));
        assert!(join(&mut first, &mut second).now_or_never().is_none());
        assert!(first.await.is_none());
        tokio::time::sleep(PATIENCE / 10).await;
        assert!((&mut second).now_or_never().is_none());
        drop(stuck);
        assert!(second.await.is_some());
    }
}
