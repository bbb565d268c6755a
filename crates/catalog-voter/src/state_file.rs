//! The file under the state's database. It checks each page that it reads, and lets no writer wait for a sync.
//!
//! redb syncs inside a durable commit, while it holds its only writer's lock. Here that sync returns at once, and the
//! commit is *published* afterwards, in steps:
//!
//! 1. The commit's pages are written back, a few at a time, and synced.
//! 2. Its header, which was held back, is written and synced. Only now does the file lead to the new pages.
//! 3. redb takes the pages of the commit before for free as soon as its sync returns. So all later writes have gone to a
//!    nameless side file, and are now copied to their places.
//!
//! A crash at any point leaves the last published commit whole. So does closing the file, which publishes nothing.

use std::{
    collections::BTreeSet,
    fs::File,
    io,
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt},
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use catalog_copy::page_sums::{PAGE_BYTES, PageSums};
use memory::sync_call;
use parking_lot::RwLock;
use redb::{BackendError, StorageBackend};

use crate::file::{BeforeSync, WatchedFile};

/// What is read at a time when all of the file is.
const STRETCH_BYTES: usize = 64 * PAGE_BYTES;

/// A step writes back at most so many separate runs of pages. On a busy disk each waits its turn, for some 25 ms.
const STEP_RUNS: usize = 16;

/// And at most so many pages.
const STEP_PAGES: usize = 512;

/// Pages that a step copies from the side file. Readers and the writer wait for that, but it needs only the kernel's cache.
const COPIED_PAGES: usize = 32;

#[derive(Clone, Debug)]
pub struct StateFile(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    file: WatchedFile,
    sums: PageSums,
    /// Held for writing while the contents change. The scrub reads pages that redb may be writing.
    backlog: RwLock<Backlog>,
    has_failed: AtomicBool,
}

/// What redb has written, and the disk does not have yet.
#[derive(Debug, Default)]
struct Backlog {
    /// A page is at the same offset there as in the file. While the database is being opened there is none, and syncs wait.
    side_file: Option<Arc<File>>,
    /// As redb sees it. The file shrinks only once no published commit needs its end.
    len: u64,
    /// The header of the commit that is being made.
    header: Option<Vec<u8>>,
    /// The header of the commit that is being published.
    unpublished: Option<Vec<u8>>,
    /// Pages of the file that have not been written back.
    dirty: BTreeSet<u32>,
    /// Pages whose latest contents are in the side file.
    diverted: BTreeSet<u32>,
}

impl StateFile {
    /// After a failed sync, Linux keeps the pages in its cache and never tries to write them again. They read well until
    /// the cache is dropped, also in a later process. So all that the file has is written again, and synced.
    ///
    /// The checksums are those of the pages as they are found. redb then verifies the ones that are in use.
    pub fn open(path: &Path, before_sync: BeforeSync) -> io::Result<Self> {
        let (file, sums) = (WatchedFile::open(path, before_sync)?, PageSums::default());
        file.file.try_lock()?;
        // A growth that was not synced may be there in part. redb takes any length that is a number of whole pages.
        let (len, mut stretch) = (file.len()?, Vec::new());
        let len = if len > PAGE_BYTES as u64 { len - len % PAGE_BYTES as u64 } else { len };
        for mut offset in (0..len).step_by(STRETCH_BYTES) {
            stretch.resize(STRETCH_BYTES.min((len - offset) as usize), 0);
            file.read(offset, &mut stretch)?;
            sums.record(offset, &stretch);
            for page in stretch.chunks(PAGE_BYTES) {
                // Holes stay holes, so this needs no room.
                if page != [0; PAGE_BYTES] {
                    file.file.write_all_at(page, offset)?;
                }
                offset += page.len() as u64;
            }
        }
        file.file.sync_data()?;
        let backlog = RwLock::new(Backlog { len, ..Backlog::default() });
        Ok(Self(Arc::new(Shared { file, sums, backlog, has_failed: AtomicBool::new(false) })))
    }

    /// From now on a durable commit is durable only once `publish_step` has returned true, and the next must wait for that.
    pub fn defer_syncs(&self) -> io::Result<()> {
        let side_file = tempfile::tempfile_in(self.0.file.path.parent().unwrap_or(Path::new(".")))?;
        self.0.backlog.write().side_file = Some(Arc::new(side_file));
        Ok(())
    }

    /// Syncs wait for the disk while `work` runs, so it may make any number of durable commits. The last must have been published.
    pub fn with_plain_syncs<T>(&self, work: impl FnOnce() -> T) -> io::Result<T> {
        let side_file = {
            let backlog = &mut *self.0.backlog.write();
            if backlog.unpublished.is_some() || !backlog.diverted.is_empty() {
                return Err(io::Error::other("a checkpoint has not ended"));
            }
            backlog.header = None;
            backlog.side_file.take()
        };
        let outcome = work();
        self.0.backlog.write().side_file = side_file;
        Ok(outcome)
    }

    /// What it takes of the disk.
    pub fn allocated_bytes(&self) -> io::Result<u64> {
        Ok(self.0.file.file.metadata()?.blocks() * 512)
    }

    /// Says whether nothing is left to do. Only one caller may be taking steps.
    pub fn publish_step(&self) -> io::Result<bool> {
        if self.has_failed() {
            return Err(io::Error::other("an earlier call on the state's file has failed"));
        }
        self.step().inspect_err(|_| self.0.has_failed.store(true, SeqCst))
    }

    fn step(&self) -> io::Result<bool> {
        let (file, mut backlog) = (&self.0.file, self.0.backlog.write());
        let Some(header) = backlog.unpublished.clone() else {
            for _ in 0..COPIED_PAGES {
                let Some(&page) = backlog.diverted.first() else { break };
                let mut contents = [0; PAGE_BYTES];
                self.read_from(&backlog, offset_of(page), &mut contents)?;
                file.write(offset_of(page), &contents)?;
                backlog.diverted.remove(&page);
                backlog.dirty.insert(page);
            }
            if !backlog.diverted.is_empty() {
                return Ok(false);
            }
            if backlog.len < file.len()? {
                file.set_len(backlog.len)?;
            }
            let side_file = backlog.side_file.clone();
            drop(backlog);
            return side_file.map_or(Ok(()), |it| sync_call(|| it.set_len(0))).map(|()| true);
        };
        let range = backlog.take_dirty_range();
        drop(backlog);
        match range {
            Some(range) => file.write_back(range)?,
            None => {
                file.sync()?;
                file.write(0, &header)?;
                file.sync()?;
                self.0.backlog.write().unpublished = None;
            }
        }
        Ok(false)
    }

    /// Whether a read or a sync has failed, or damage was found. The file must then be opened again.
    pub fn has_failed(&self) -> bool {
        self.0.has_failed.load(SeqCst)
    }

    /// Checks a stretch of the file, and gives the start of the next, if any.
    pub fn scrub(&self, offset: u64) -> io::Result<Option<u64>> {
        let backlog = self.0.backlog.read();
        let mut stretch = vec![0; STRETCH_BYTES.min(backlog.len.saturating_sub(offset) as usize)];
        self.read_from(&backlog, offset, &mut stretch)?;
        Ok((stretch.len() == STRETCH_BYTES).then_some(offset + STRETCH_BYTES as u64))
    }

    fn read_from(&self, backlog: &Backlog, offset: u64, out: &mut [u8]) -> io::Result<()> {
        let mut read = || {
            self.0.file.read(offset, out)?;
            for &page in backlog.diverted.range(pages_of(offset, out.len())) {
                let (start, end) = (offset_of(page).max(offset), offset_of(page + 1).min(offset + out.len() as u64));
                let part = &mut out[(start - offset) as usize..(end - offset) as usize];
                sync_call(|| backlog.side_file.as_ref().expect("it has the page").read_exact_at(part, start))?;
            }
            self.0.sums.check(offset, out)
        };
        read().inspect_err(|_| self.0.has_failed.store(true, SeqCst))
    }
}

impl Backlog {
    fn take_dirty_range(&mut self) -> Option<Range<u64>> {
        let first = self.dirty.pop_first()?;
        let (mut last, mut runs) = (first, 1);
        for _ in 1..STEP_PAGES {
            let Some(&next) = self.dirty.first() else { break };
            runs += usize::from(next != last + 1);
            if runs > STEP_RUNS {
                break;
            }
            last = next;
            self.dirty.remove(&next);
        }
        Some(offset_of(first)..offset_of(last + 1))
    }
}

impl StorageBackend for StateFile {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.0.backlog.read().len)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        Ok(self.read_from(&self.0.backlog.read(), offset, out)?)
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        let mut backlog = self.0.backlog.write();
        if backlog.side_file.is_none() || len > self.0.file.len()? {
            self.0.file.set_len(len)?;
        }
        self.0.sums.truncate(len);
        backlog.diverted.split_off(&pages_of(len, 0).end);
        backlog.len = len;
        Ok(())
    }

    /// redb also syncs after it has grown the file, so that no header can get ahead of the length. Here none does anyway.
    fn sync_data(&self) -> Result<(), BackendError> {
        let mut backlog = self.0.backlog.write();
        if backlog.side_file.is_none() {
            backlog.dirty.clear();
            return Ok(self.0.file.sync()?);
        }
        // A second commit comes only when the database closes.
        backlog.unpublished = backlog.unpublished.take().or(backlog.header.take());
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let Backlog { side_file, header, unpublished, dirty, diverted, .. } = &mut *self.0.backlog.write();
        self.0.sums.record(offset, data);
        match side_file {
            Some(_) if offset == 0 => *header = Some(data.to_vec()),
            Some(_) if !(offset as usize | data.len()).is_multiple_of(PAGE_BYTES) => {
                return Err(io::Error::other("the database has written a part of a page").into());
            }
            Some(side_file) if unpublished.is_some() => {
                sync_call(|| side_file.write_all_at(data, offset))?;
                diverted.extend(pages_of(offset, data.len()));
            }
            _ => {
                self.0.file.write(offset, data)?;
                for page in pages_of(offset, data.len()) {
                    diverted.remove(&page);
                    dirty.insert(page);
                }
            }
        }
        Ok(())
    }

    fn close(&self) -> Result<(), BackendError> {
        Ok(self.0.file.file.unlock()?)
    }
}

fn offset_of(page: u32) -> u64 {
    u64::from(page) * PAGE_BYTES as u64
}

fn pages_of(offset: u64, bytes: usize) -> Range<u32> {
    (offset / PAGE_BYTES as u64) as u32..(offset + bytes as u64).div_ceil(PAGE_BYTES as u64) as u32
}
