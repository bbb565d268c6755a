use std::{
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use arrow::buffer::{Buffer, MutableBuffer};
use model::{Error, Result, SqlState};

use crate::{
    FileDescriptor, crowding,
    file_calls::{TemporaryFile, disk_space},
};

/// Others are in a statement's way if they keep this part of the quota from it.
const CROWD_DIVISOR: u64 = 32;

/// A file with no name, which goes away when it is dropped, even by a crash. It counts against the spill quota.
#[derive(Debug)]
pub struct SpillFile {
    file: TemporaryFile,
    _descriptor: FileDescriptor,
    bytes: u64,
    disk: Arc<Disk>,
    account: Arc<Spilled>,
}

/// What one account has written to spill files.
#[derive(Debug, Default)]
pub(crate) struct Spilled {
    pub ever_bytes: AtomicU64,
    open_bytes: AtomicU64,
    /// It was short of memory while another statement held some, so it may have spilled more than it would alone.
    pub was_squeezed: AtomicBool,
}

/// Where one piece lies in a spill file, and what it must be found to hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Extent {
    pub offset: u64,
    pub bytes: u32,
    pub checksum: u32,
}

impl Extent {
    pub fn of(piece: &[u8], offset: u64) -> Result<Self> {
        let bytes = piece.len().try_into().map_err(|_| Error::internal("a piece of a spill file is too long"))?;
        Ok(Self { offset, bytes, checksum: crc32fast::hash(piece) })
    }
}

#[derive(Debug)]
pub(crate) struct Disk {
    dir: PathBuf,
    pub quota_bytes: AtomicU64,
    pub follows_free_space: AtomicBool,
    pub used_bytes: AtomicU64,
}

impl Disk {
    pub fn new(dir: PathBuf) -> Self {
        Self { dir, quota_bytes: u64::MAX.into(), follows_free_space: false.into(), used_bytes: 0.into() }
    }

    /// Before each write, since other nodes may be spilling to the same disk. Fails if the bytes would eat into its reserve.
    fn look_for_room(&self, bytes: u64) -> Result<()> {
        let space = disk_space(&self.dir)?;
        if self.follows_free_space.load(Relaxed) {
            self.quota_bytes.store((space.free_bytes + self.used_bytes.load(Relaxed)) / 2, Relaxed);
        }
        Ok(space.check_for_spill(bytes)?)
    }

    pub fn is_full(&self) -> bool {
        disk_space(&self.dir).is_ok_and(|space| space.check_for_segment(0).is_err())
    }

    /// Counts the bytes as used, if the quota allows.
    fn try_use(&self, bytes: u64) -> bool {
        let grown = |used: u64| Some(used + bytes).filter(|&used| used <= self.quota_bytes.load(Relaxed));
        self.used_bytes.fetch_update(Relaxed, Relaxed, grown).is_ok()
    }
}

impl SpillFile {
    pub(crate) fn new(disk: Arc<Disk>, account: Arc<Spilled>, _descriptor: FileDescriptor) -> Result<Self> {
        Ok(Self { file: TemporaryFile::new_in(&disk.dir)?, _descriptor, bytes: 0, disk, account })
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn append(&mut self, piece: &[u8]) -> Result<Extent> {
        self.use_quota(piece.len() as u64)?;
        self.write(piece)
    }

    /// For the rest of a row that a client has begun to receive, in whose middle no error can be sent.
    pub fn append_beyond_quota(&mut self, piece: &[u8]) -> Result<Extent> {
        disk_space(&self.disk.dir)?.check_for_unsent_row(piece.len() as u64)?;
        self.disk.used_bytes.fetch_add(piece.len() as u64, Relaxed);
        self.write(piece)
    }

    /// Fails if the quota has been passed.
    pub fn check_quota(&self) -> Result<()> {
        self.use_quota(0)
    }

    fn use_quota(&self, bytes: u64) -> Result<()> {
        self.disk.look_for_room(bytes)?;
        if !self.disk.try_use(bytes) {
            let quota_bytes = self.disk.quota_bytes.load(Relaxed);
            let error = Error::new(SqlState::DISK_FULL, format!("spill files exceed the quota of {quota_bytes} bytes"))
                .with_hint("Make the query's joins, groups or sorts smaller, run it later, or add nodes.");
            let own_bytes = self.account.open_bytes.load(Relaxed) + bytes;
            let is_crowded = own_bytes < quota_bytes - quota_bytes / CROWD_DIVISOR;
            return Err(crowding::marked(error, is_crowded || self.account.was_squeezed.load(Relaxed)));
        }
        Ok(())
    }

    fn write(&mut self, piece: &[u8]) -> Result<Extent> {
        let extent = Extent::of(piece, self.bytes)?;
        self.bytes += piece.len() as u64;
        self.account.ever_bytes.fetch_add(piece.len() as u64, Relaxed);
        self.account.open_bytes.fetch_add(piece.len() as u64, Relaxed);
        self.file.write_all_at(piece, extent.offset)?;
        Ok(extent)
    }

    /// The buffer is aligned for any Arrow array.
    pub fn read(&self, extent: Extent) -> Result<Buffer> {
        crate::check_room(extent.bytes as usize)?;
        self.read_even_if_stopped(extent)
    }

    /// For a small piece that must be read although its statement has been stopped.
    pub fn read_even_if_stopped(&self, extent: Extent) -> Result<Buffer> {
        let mut piece = MutableBuffer::from_len_zeroed(extent.bytes as usize);
        self.file.read_exact_at(&mut piece, extent.offset)?;
        if crc32fast::hash(&piece) != extent.checksum {
            return Err(Error::new(SqlState::IO_ERROR, "a spill file is damaged: wrong checksum")
                .with_hint("Run the statement again, and check the node's disk."));
        }
        Ok(piece.into())
    }
}

impl Drop for SpillFile {
    fn drop(&mut self) {
        self.disk.used_bytes.fetch_sub(self.bytes, Relaxed);
        self.account.open_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Governor;

    #[test]
    fn a_piece_that_the_disk_has_changed_or_lost_is_an_error() {
        let mut spill = Governor::new(0, std::env::temp_dir()).unwrap().account().spill_file().unwrap();
        let [flipped, sound, lost] = [[1; 100], [2; 100], [3; 100]].map(|piece| spill.append(&piece).unwrap());
        spill.file.write_all_at(&[0], flipped.offset + 99).unwrap();
        spill.file.write_all_at(&[0; 100], lost.offset).unwrap();
        assert_eq!(spill.read(sound).unwrap().as_slice(), [2; 100]);
        for damaged in [flipped, lost] {
            assert_eq!(spill.read(damaged).unwrap_err().state, SqlState::IO_ERROR);
        }
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn the_rest_of_a_row_leaves_the_reserve_too() {
        let mut spill = Governor::new(0, std::env::temp_dir()).unwrap().account().spill_file().unwrap();
        // This file system has no free blocks.
        spill.disk = Arc::new(Disk::new("/proc".into()));
        assert_eq!(spill.append_beyond_quota(&[1; 100]).unwrap_err().state, SqlState::DISK_FULL);
    }
}
