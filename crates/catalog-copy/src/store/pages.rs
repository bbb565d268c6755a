//! Where a follower's database keeps its pages: the first few megabytes in memory, and the rest in a nameless file.
//!
//! So a node with an ordinary catalog follows it without touching its disk, even if that is full or hangs.

use std::{
    collections::BTreeMap,
    fs::File,
    io,
    ops::Range,
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use parking_lot::RwLock;
use redb::{BackendError, StorageBackend};

use crate::page_sums::{PAGE_BYTES, PageSums};

/// Pages that the disk refuses stay in memory too, up to this much in all. After that, writing waits for the disk.
const MOST_RESIDENT_BYTES: usize = 12 << 20;
const RETRY_AFTER: Duration = Duration::from_secs(2);

/// Nothing is ever synced: a node that starts asks for the catalog afresh, so an old disk cannot make it wrong.
#[derive(Clone, Debug)]
pub struct Pages(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    dir: PathBuf,
    len: AtomicU64,
    /// By their offsets. The lock is never held while the file is used.
    resident: RwLock<BTreeMap<u64, Box<[u8]>>>,
    uses_disk: AtomicBool,
    file: OnceLock<Arc<File>>,
    /// Of the pages in the file. They also show a write that the kernel took, and later failed to carry out.
    sums: PageSums,
}

impl Pages {
    pub fn new(dir: PathBuf) -> Self {
        Self(Arc::new(Shared { dir, ..Shared::default() }))
    }

    /// Until this is true, no read or write waits for the disk.
    pub fn uses_disk(&self) -> bool {
        self.0.uses_disk.load(SeqCst)
    }

    /// Called between transactions, so that each knows beforehand whether it may wait for the disk.
    pub fn use_disk_if_full(&self, limit_bytes: usize) {
        if self.resident_bytes() >= limit_bytes {
            self.0.uses_disk.store(true, SeqCst);
        }
    }

    /// Closing a database writes a few pages, and may happen on any thread.
    pub fn stop_using_disk(&self) {
        self.0.uses_disk.store(false, SeqCst);
    }

    pub fn resident_bytes(&self) -> usize {
        self.0.resident.read().len() * PAGE_BYTES
    }

    /// Returns the stretches of the `len` bytes from `offset` that are not resident, after calling `visit` for each
    /// resident page with its offset, the range within it, and the range within the bytes.
    fn split(
        &self,
        offset: u64,
        len: usize,
        mut visit: impl FnMut(u64, Range<usize>, Range<usize>) -> bool,
    ) -> Vec<Range<usize>> {
        let (mut absent, mut done) = (Vec::<Range<usize>>::new(), 0);
        while done < len {
            let within = (offset as usize + done) % PAGE_BYTES;
            let part = done..len.min(done + PAGE_BYTES - within);
            if !visit(offset + done as u64 - within as u64, within..within + part.len(), part.clone()) {
                match absent.last_mut() {
                    Some(last) if last.end == part.start => last.end = part.end,
                    _ => absent.push(part.clone()),
                }
            }
            done = part.end;
        }
        absent
    }

    /// Patches the pages that are resident, or if it `may_add`, makes them all so. Returns the stretches that are left.
    fn write_resident(&self, offset: u64, data: &[u8], may_add: bool) -> Vec<Range<usize>> {
        let mut resident = self.0.resident.write();
        self.split(offset, data.len(), |page, within, part| {
            // redb writes whole pages, but for its header, whose page is resident from the start.
            if may_add {
                resident.entry(page).or_insert_with(|| vec![0; PAGE_BYTES].into());
            }
            resident.get_mut(&page).map(|page| page[within].copy_from_slice(&data[part])).is_some()
        })
    }

    fn write_file(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        if self.0.file.get().is_none() {
            let _ = self.0.file.set(tempfile::tempfile_in(&self.0.dir)?.into());
        }
        self.0.sums.record(offset, data);
        self.0.file.wait().write_all_at(data, offset)
    }

    /// What was never written reads as zeros.
    ///
    /// After an error redb reads nothing more, so a statement that stops waiting for the disk unwinds instead. It is in a
    /// read transaction, which changes nothing and holds no lock that can be poisoned. A store that is closing does write.
    fn read_file(&self, mut offset: u64, mut out: &mut [u8]) -> io::Result<()> {
        while let Some(file) = self.0.file.get().filter(|_| !out.is_empty()) {
            let read = match self.uses_disk() {
                true => memory::read_at_or_stop(file, out, offset),
                false => memory::file_call(|| file.read_at(out, offset)),
            };
            match read {
                Ok(0) => break,
                Ok(read) => (offset, out) = (offset + read as u64, &mut out[read..]),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        out.fill(0);
        Ok(())
    }
}

impl StorageBackend for Pages {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.0.len.load(SeqCst))
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let resident = self.0.resident.read();
        let absent = self.split(offset, out.len(), |page, within, part| {
            resident.get(&page).map(|page| out[part].copy_from_slice(&page[within])).is_some()
        });
        drop(resident);
        for part in absent {
            let (offset, out) = (offset + part.start as u64, &mut out[part]);
            self.read_file(offset, out)?;
            self.0.sums.check(offset, out)?;
        }
        Ok(())
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        if len < self.0.len.swap(len, SeqCst) {
            self.0.resident.write().split_off(&len);
            self.0.sums.truncate(len);
            if let Some(file) = self.0.file.get().filter(|_| self.uses_disk()) {
                file.set_len(len.min(file.metadata()?.len()))?;
            }
        }
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(())
    }

    /// It never fails, since after that the database could not be read either.
    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        for part in self.write_resident(offset, data, !self.uses_disk()) {
            let (offset, data) = (offset + part.start as u64, &data[part]);
            while let Err(error) = self.write_file(offset, data) {
                if self.resident_bytes() < MOST_RESIDENT_BYTES {
                    self.write_resident(offset, data, true);
                    break;
                }
                tracing::error!(
                    "this node cannot follow the catalog until it can write to {}: {error}",
                    self.0.dir.display()
                );
                std::thread::sleep(RETRY_AFTER);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_that_has_changed_in_the_file_is_an_error() {
        let dir = tempfile::tempdir().unwrap();
        let (pages, mut page) = (Pages::new(dir.path().into()), [7; PAGE_BYTES]);
        pages.0.uses_disk.store(true, SeqCst);
        pages.write(PAGE_BYTES as u64, &page).unwrap();
        pages.read(PAGE_BYTES as u64, &mut page).unwrap();
        pages.0.file.wait().write_all_at(&[6], PAGE_BYTES as u64 + 100).unwrap();
        assert!(pages.read(PAGE_BYTES as u64, &mut page).is_err());
    }
}
