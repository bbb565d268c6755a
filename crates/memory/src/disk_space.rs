//! The part of every disk that is kept for the catalog.
//!
//! Only an entry in the catalog's log can drop a table or end a write, and so free a disk. So segments and spill files
//! leave a reserve. They look at the free space before each write, since other nodes may share the disk.

use std::{io, path::Path};

/// The reserve is this share of the disk, up to `MOST_RESERVE_BYTES`.
const RESERVE_ONE_IN: u64 = 16;
const MOST_RESERVE_BYTES: u64 = 1 << 30;

/// What a file system has left.
#[derive(Clone, Copy, Debug)]
pub struct DiskSpace {
    pub free_bytes: u64,
    pub total_bytes: u64,
    reserve_bytes: u64,
}

impl DiskSpace {
    pub fn of(dir: &Path) -> io::Result<Self> {
        let disk = nix::sys::statvfs::statvfs(dir)?;
        let bytes = |blocks: u64| blocks * disk.fragment_size() as u64;
        let total_bytes = bytes(disk.blocks() as u64);
        let reserve_bytes = (total_bytes / RESERVE_ONE_IN).min(MOST_RESERVE_BYTES);
        Ok(Self { free_bytes: bytes(disk.blocks_available() as u64), total_bytes, reserve_bytes })
    }

    /// What new segments may take.
    pub fn room_bytes(self) -> u64 {
        self.free_bytes.saturating_sub(self.reserve_bytes)
    }

    /// What the catalog may take for new tables and for history. Half of the reserve stays for commits that make room.
    pub fn catalog_growth_bytes(self) -> u64 {
        self.free_bytes.saturating_sub(self.reserve_bytes / 2)
    }

    /// As it would be if so many bytes were deleted.
    pub fn without(self, bytes: u64) -> Self {
        Self { free_bytes: self.free_bytes + bytes, ..self }
    }

    /// Fails as a full disk does, unless the catalog's reserve would be left.
    pub fn check_for_segment(self, bytes: u64) -> io::Result<()> {
        self.check(bytes, self.reserve_bytes)
    }

    /// Spill files leave as much again, so that other clients' writes still find room.
    pub fn check_for_spill(self, bytes: u64) -> io::Result<()> {
        self.check(bytes, 2 * self.reserve_bytes)
    }

    /// The rest of a row that a client has begun to receive may take half of that, since its only other place is memory.
    pub fn check_for_unsent_row(self, bytes: u64) -> io::Result<()> {
        self.check(bytes, self.reserve_bytes + self.reserve_bytes / 2)
    }

    fn check(self, bytes: u64, kept_bytes: u64) -> io::Result<()> {
        if self.free_bytes >= kept_bytes + bytes {
            return Ok(());
        }
        let message = format!("the disk is full, but for a reserve of {} MiB", kept_bytes >> 20);
        Err(io::Error::new(io::ErrorKind::StorageFull, message))
    }
}
