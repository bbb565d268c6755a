use std::{
    path::PathBuf,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use arrow::buffer::{Buffer, MutableBuffer};
use model::{Error, Result, SqlState, Tenant};
use parking_lot::Mutex;

use crate::{
    FileDescriptor, crowding,
    file_calls::{TemporaryFile, disk_space},
    spill_shares,
};

/// Others are in a statement's way if they keep this part of the quota from it.
const CROWD_DIVISOR: u64 = 32;

/// Few pieces of a spill file are larger.
const LARGE_PIECE_BYTES: u64 = 16 << 20;

/// A file with no name, which goes away when it is dropped, even by a crash. It counts against the spill quota.
#[derive(Debug)]
pub struct SpillFile {
    blocks: Arc<Blocks>,
    _descriptor: FileDescriptor,
    bytes: u64,
    disk: Arc<Disk>,
    account: Arc<Spilled>,
}

/// The part of a file that another tenant's statement can take away. Every later read and write of it fails.
#[derive(Debug)]
struct Blocks {
    file: TemporaryFile,
    /// What counts against the quota. None once it has been taken.
    counted_bytes: Mutex<Option<u64>>,
}

/// What one account has written to spill files.
#[derive(Debug, Default)]
pub(crate) struct Spilled {
    pub ever_bytes: AtomicU64,
    open_bytes: AtomicU64,
    /// It was short of memory while another statement held some, so it may have spilled more than it would alone.
    pub was_squeezed: AtomicBool,
    /// Without one, it neither takes room from others nor loses its own.
    pub tenant: OnceLock<Tenant>,
    files: Mutex<Vec<Weak<Blocks>>>,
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
    /// The accounts that have had a file.
    accounts: Mutex<Vec<Weak<Spilled>>>,
}

impl Disk {
    pub fn new(dir: PathBuf) -> Self {
        let (quota_bytes, accounts) = (u64::MAX.into(), Mutex::default());
        Self { dir, quota_bytes, follows_free_space: false.into(), used_bytes: 0.into(), accounts }
    }

    /// Before each write, since other nodes may be spilling to the same disk. Fails if the bytes would eat into its reserve.
    fn look_for_room(&self, bytes: u64) -> Result<()> {
        let space = disk_space(&self.dir)?;
        if self.follows_free_space.load(Relaxed) {
            self.quota_bytes.store((space.free_bytes + self.used_bytes.load(Relaxed)) / 2, Relaxed);
        }
        Ok(space.check_for_spill(bytes)?)
    }

    pub fn is_filling(&self) -> bool {
        disk_space(&self.dir).is_ok_and(|space| space.check_for_spill(LARGE_PIECE_BYTES).is_err())
    }

    /// Counts the bytes as used, if the quota allows.
    fn try_use(&self, bytes: u64) -> bool {
        let grown = |used: u64| Some(used + bytes).filter(|&used| used <= self.quota_bytes.load(Relaxed));
        self.used_bytes.fetch_update(Relaxed, Relaxed, grown).is_ok()
    }

    /// Empties the files of the statement or cursor that must make room for `asker`. Says whether to ask again.
    fn take_back(&self, asker: &Spilled, bytes: u64) -> Result<bool> {
        let Some(tenant) = asker.tenant.get() else { return Ok(false) };
        // It is held until the room is free, or several threads would each find a loser for one shortage.
        let accounts = self.accounts.lock();
        if self.used_bytes.load(Relaxed) + bytes <= self.quota_bytes.load(Relaxed) {
            return Ok(true);
        }
        let known = Vec::from_iter(accounts.iter().filter_map(Weak::upgrade).filter(|it| it.tenant.get().is_some()));
        let holders =
            Vec::from_iter(known.iter().filter_map(|it| Some((it.tenant.get()?, it.open_bytes.load(Relaxed)))));
        let Some(loser) = spill_shares::loser(tenant, bytes, &holders).map(|at| &known[at]) else { return Ok(false) };
        let files = Vec::from_iter(loser.files.lock().iter().filter_map(Weak::upgrade));
        let freed_bytes: u64 = files.iter().map(|blocks| self.release(blocks, loser)).sum();
        drop(accounts);
        files.iter().try_for_each(|blocks| blocks.file.truncate())?;
        Ok(freed_bytes > 0)
    }

    fn release(&self, blocks: &Blocks, account: &Spilled) -> u64 {
        let bytes = blocks.counted_bytes.lock().take().unwrap_or(0);
        self.used_bytes.fetch_sub(bytes, Relaxed);
        account.open_bytes.fetch_sub(bytes, Relaxed);
        bytes
    }
}

impl SpillFile {
    pub(crate) fn new(disk: Arc<Disk>, account: Arc<Spilled>, _descriptor: FileDescriptor) -> Result<Self> {
        let blocks = Arc::new(Blocks { file: TemporaryFile::new_in(&disk.dir)?, counted_bytes: Some(0).into() });
        if enlist(&account.files, &blocks) {
            enlist(&disk.accounts, &account);
        }
        Ok(Self { blocks, _descriptor, bytes: 0, disk, account })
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
        self.check_not_taken()?;
        while !self.disk.try_use(bytes) {
            if self.disk.take_back(&self.account, bytes)? {
                continue;
            }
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
        let bytes = piece.len() as u64;
        if let Some(counted_bytes) = &mut *self.blocks.counted_bytes.lock() {
            *counted_bytes += bytes;
            self.account.open_bytes.fetch_add(bytes, Relaxed);
        } else {
            self.disk.used_bytes.fetch_sub(bytes, Relaxed);
            return Err(taken());
        }
        let extent = Extent::of(piece, self.bytes)?;
        self.bytes += bytes;
        self.account.ever_bytes.fetch_add(bytes, Relaxed);
        self.blocks.file.write_all_at(piece, extent.offset)?;
        Ok(extent)
    }

    fn check_not_taken(&self) -> Result<()> {
        self.blocks.counted_bytes.lock().map(drop).ok_or_else(taken)
    }

    /// The buffer is aligned for any Arrow array.
    pub fn read(&self, extent: Extent) -> Result<Buffer> {
        crate::check_room(extent.bytes as usize)?;
        self.read_even_if_stopped(extent)
    }

    /// For a small piece that must be read although its statement has been stopped.
    pub fn read_even_if_stopped(&self, extent: Extent) -> Result<Buffer> {
        let mut piece = MutableBuffer::from_len_zeroed(extent.bytes as usize);
        let read = self.blocks.file.read_exact_at(&mut piece, extent.offset);
        self.check_not_taken().and(read)?;
        if crc32fast::hash(&piece) != extent.checksum {
            return Err(Error::new(SqlState::IO_ERROR, "a spill file is damaged: wrong checksum")
                .with_hint("Run the statement again, and check the node's disk."));
        }
        Ok(piece.into())
    }
}

impl Drop for SpillFile {
    fn drop(&mut self) {
        self.disk.release(&self.blocks, &self.account);
    }
}

/// Lists it once, and says whether it is the only one.
fn enlist<T>(list: &Mutex<Vec<Weak<T>>>, item: &Arc<T>) -> bool {
    let mut list = list.lock();
    list.retain(|other| other.strong_count() > 0 && other.as_ptr() != Arc::as_ptr(item));
    list.push(Arc::downgrade(item));
    list.len() == 1
}

fn taken() -> Error {
    let error = Error::new(SqlState::DISK_FULL, "its spill space was taken back for another user").with_detail(
        "The quota was full, and this was the largest statement or cursor of the user who held most of it.",
    );
    crowding::marked(error, true)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Governor;

    #[test]
    fn a_piece_that_the_disk_has_changed_or_lost_is_an_error() {
        let mut spill = Governor::new(0, std::env::temp_dir()).unwrap().account().spill_file().unwrap();
        let [flipped, sound, lost] = [[1; 100], [2; 100], [3; 100]].map(|piece| spill.append(&piece).unwrap());
        spill.blocks.file.write_all_at(&[0], flipped.offset + 99).unwrap();
        spill.blocks.file.write_all_at(&[0; 100], lost.offset).unwrap();
        assert_eq!(spill.read(sound).unwrap().as_slice(), [2; 100]);
        for damaged in [flipped, lost] {
            assert_eq!(spill.read(damaged).unwrap_err().state, SqlState::IO_ERROR);
        }
    }

    #[test]
    fn a_file_that_was_taken_back_gives_errors_and_its_account_can_start_again() {
        let governor = Governor::new(0, std::env::temp_dir()).unwrap();
        governor.set_spill_quota(1000);
        let [hog, ann] = ["hog", "ann"].map(|user| {
            let account = governor.account();
            account.spill_for(&Tenant::ungrouped(user));
            account
        });
        let (mut large, mut small) = (hog.spill_file().unwrap(), ann.spill_file().unwrap());
        let (lost, kept) = (large.append(&[1; 700]).unwrap(), small.append(&[2; 200]).unwrap());
        assert!(large.append(&[1; 200]).is_err() && large.read(lost).is_ok());
        assert!(governor.account().spill_file().unwrap().append(&[3; 200]).is_err());

        small.append(&[2; 200]).unwrap();
        assert_eq!((governor.spill_bytes(), small.read(kept).unwrap().as_slice()), (400, &[2; 200][..]));
        for error in [large.read(lost).unwrap_err(), large.append(&[1]).unwrap_err()] {
            assert!(error.state == SqlState::DISK_FULL && crate::is_from_crowding(&error));
        }
        hog.spill_file().unwrap().append(&[1; 600]).unwrap();
        drop((large, small));
        assert_eq!(governor.spill_bytes(), 0);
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
