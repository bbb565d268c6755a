use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    sync::atomic::Ordering::Relaxed,
};

use memory::{file_call, sync_call};
use model::Result;
use xxhash_rust::xxh3::Xxh3Default;

use crate::{Disk, Fingerprint, StoredFile, sync_queue::SyncQueue};

/// A file of this size costs about as much to make and delete as to fill.
const MOST_HELD_BYTES: usize = 192 << 10;

/// For all of a disk's files together. Hundreds may be waiting for one sync, and the rest of those are on the disk.
const ALL_HELD_BYTES: usize = 1 << 20;

/// A file that is being written. Unless it is given its name, it goes away when dropped.
pub struct NewFile {
    /// None while its bytes are `held`.
    partial: Option<(File, PathBuf)>,
    held: Vec<u8>,
    hasher: Box<Xxh3Default>,
    bytes: u64,
    disk: Disk,
}

impl NewFile {
    pub(crate) fn new(disk: Disk, partial: Option<(File, PathBuf)>) -> Self {
        Self { partial, held: Vec::new(), hasher: Box::default(), bytes: 0, disk }
    }

    pub fn fingerprint(&self) -> Fingerprint {
        Fingerprint { bytes: self.bytes, checksum: self.hasher.digest() }
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.bytes
    }

    pub(crate) fn held_bytes(&self) -> usize {
        self.held.len()
    }

    /// Opens what has been written so far. The handle stays good when the file gets its name.
    pub fn reader(&self) -> Result<StoredFile> {
        Ok(match &self.partial {
            Some((_, path)) => StoredFile::whole(File::open(path)?),
            None => StoredFile::in_memory(self.held.clone()),
        })
    }

    /// Gives the file its name, a `Disk::path`. Once this returns, it survives a loss of power.
    pub async fn persist(self, path: PathBuf) -> Result<()> {
        self.disk.clone().persist(SyncQueue::push, self, path).await
    }

    /// As `persist`, but a small file is copied into a pack, and shares its sync with the others that wait.
    pub async fn persist_in_pack(self, path: PathBuf) -> Result<()> {
        self.disk.clone().persist(SyncQueue::push_to_pack, self, path).await
    }

    /// Gives the file its name without waiting for the disk. It is for files that can be fetched again.
    pub fn rename(mut self, path: &Path) -> Result<()> {
        let disk = self.disk.clone();
        Ok(disk.link(&self.on_disk()?.1, path)?)
    }

    pub(crate) fn sync(&mut self) -> io::Result<()> {
        let (file, _) = self.on_disk()?;
        sync_call(|| file.sync_all())
    }

    /// Writes out the bytes that it holds. After an error the file must be dropped.
    fn on_disk(&mut self) -> io::Result<&mut (File, PathBuf)> {
        let partial = self.partial.take().map_or_else(|| self.disk.create_partial(), Ok)?;
        let held = self.release();
        let partial = self.partial.insert(partial);
        if !held.is_empty() {
            self.disk.check_space(held.len() as u64)?;
            file_call(|| partial.0.write_all(&held))?;
        }
        Ok(partial)
    }

    /// Another thread may free them, so they are not charged to the statement that wrote them.
    fn try_hold(&mut self, bytes: &[u8]) -> bool {
        let add = |all: usize| Some(all + bytes.len()).filter(|&all| all <= ALL_HELD_BYTES);
        let is_held = self.partial.is_none()
            && self.held.len() + bytes.len() <= MOST_HELD_BYTES
            && self.disk.held_bytes.fetch_update(Relaxed, Relaxed, add).is_ok();
        if is_held {
            self.held.reserve_exact(bytes.len());
            self.held.extend_from_slice(bytes);
            memory::transferred(-(bytes.len() as isize));
        }
        is_held
    }

    fn release(&mut self) -> Vec<u8> {
        self.disk.held_bytes.fetch_sub(self.held.len(), Relaxed);
        memory::transferred(self.held.len() as isize);
        std::mem::take(&mut self.held)
    }
}

impl Write for NewFile {
    fn write(&mut self, mut bytes: &[u8]) -> io::Result<usize> {
        #[cfg(test)]
        if self.bytes + bytes.len() as u64 > self.disk.full_at_bytes {
            return Err(io::ErrorKind::StorageFull.into());
        }
        if !self.try_hold(bytes) {
            self.disk.check_space(bytes.len() as u64)?;
            let (file, _) = self.on_disk()?;
            bytes = &bytes[..file_call(|| file.write(bytes))?];
        }
        self.hasher.update(bytes);
        self.bytes += bytes.len() as u64;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for NewFile {
    fn drop(&mut self) {
        self.release();
        // Whatever stays behind goes at the next start.
        let _ = self.partial.as_ref().map(|(_, path)| fs::remove_file(path));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_file_for_a_pack_is_durable_whether_or_not_memory_held_it() {
        let dir = tempfile::tempdir().unwrap();
        let disk = Disk::open(dir.path().into()).unwrap().for_packs();
        let contents = |number: usize| vec![number as u8; if number == 0 { 2 * MOST_HELD_BYTES } else { 100_000 }];
        let new = |number| {
            let mut file = disk.create().unwrap();
            contents(number).chunks(30_000).for_each(|chunk| file.write_all(chunk).unwrap());
            file
        };
        let (files, partial) = (Vec::from_iter((0..16).map(new)), || dir.path().join("partial").read_dir().unwrap());
        assert_eq!(partial().count(), 16 - ALL_HELD_BYTES / 100_000);
        let (mut fingerprints, path) = (Vec::new(), |number: usize| disk.path("7", &number.to_string()));
        for (number, file) in files.into_iter().enumerate() {
            assert_eq!(file.reader().unwrap().fingerprint().unwrap(), file.fingerprint());
            fingerprints.push(file.fingerprint());
            match number % 3 {
                0 => file.persist_in_pack(path(number)).await.unwrap(),
                1 => file.persist(path(number)).await.unwrap(),
                _ => file.rename(&path(number)).unwrap(),
            }
        }
        assert_eq!((partial().count(), disk.held_bytes.load(Relaxed)), (0, 0));
        let reopened = Disk::open(dir.path().into()).unwrap();
        let stored = (0..16).map(|number| reopened.open_segment(&path(number)).unwrap().fingerprint().unwrap());
        assert_eq!(Vec::from_iter(stored), fingerprints);
    }
}
