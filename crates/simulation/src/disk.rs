//! Nodes use real files, in memory. This keeps track of what they have synced, to take the rest when the power fails.

use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::OsString,
    fs::{self, File},
    os::{
        fd::AsRawFd,
        unix::fs::{DirEntryExt, FileExt, MetadataExt},
    },
    path::Path,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
};

use parking_lot::Mutex;
use rand::{Rng, rngs::StdRng};

/// A planted bug: every sync returns at once and saves nothing.
/// It shows that the simulation notices lost writes, which is no measured gain. Off because it loses data. Only the
/// test of the simulation itself turns it on (journal 130).
pub static SYNCS_ARE_IGNORED: AtomicBool = AtomicBool::new(false);

/// By inode, which a file system in memory never uses twice.
static DURABLE: Mutex<BTreeMap<u64, Durable>> = Mutex::new(BTreeMap::new());

/// A file or a directory as of its last sync.
#[derive(Clone, Default)]
struct Durable {
    bytes: usize,
    /// What each write in place has replaced since, and where.
    overwritten: Vec<(usize, Vec<u8>)>,
    names: BTreeSet<(OsString, u64)>,
}

/// More than any transaction of the catalog writes that has only small rows.
pub const LARGE_SYNC_BYTES: usize = 192 << 10;

/// Files whose next large sync fails.
static FAILING: Mutex<BTreeSet<u64>> = Mutex::new(BTreeSet::new());

/// What the disk has where a sync has failed, by inode and offset. As in Linux, no later sync writes those bytes.
static UNWRITTEN: Mutex<BTreeMap<(u64, usize), u8>> = Mutex::new(BTreeMap::new());

/// Says whether it succeeded.
pub fn sync(file: &File) -> bool {
    let inode = file.metadata().unwrap().ino();
    let unsynced = DURABLE.lock().get(&inode).map_or(0, |it| it.overwritten.iter().map(|(_, old)| old.len()).sum());
    let fails = unsynced >= LARGE_SYNC_BYTES && FAILING.lock().remove(&inode);
    if fails {
        for (offset, old) in DURABLE.lock()[&inode].overwritten.iter().rev() {
            UNWRITTEN.lock().extend((*offset..).zip(old).map(|(at, byte)| ((inode, at), *byte)));
        }
    }
    if !SYNCS_ARE_IGNORED.load(SeqCst) {
        record(file);
    }
    !fails
}

pub fn fail_next_large_sync(path: &Path) {
    FAILING.lock().insert(path.metadata().unwrap().ino());
}

/// As when the cache is dropped.
pub fn forget_failed_writes(path: &Path) {
    let (inode, mut bytes) = (path.metadata().unwrap().ino(), fs::read(path).unwrap());
    for (&(_, at), &old) in UNWRITTEN.lock().range((inode, 0)..(inode, bytes.len())) {
        bytes[at] = old;
    }
    fs::write(path, bytes).unwrap();
}

fn record(file: &File) {
    let metadata = file.metadata().unwrap();
    let mut durable = Durable { bytes: metadata.len() as usize, ..Durable::default() };
    if metadata.is_dir() {
        let entries = fs::read_dir(format!("/proc/self/fd/{}", file.as_raw_fd())).unwrap().map(Result::unwrap);
        durable.names = entries.map(|entry| (entry.file_name(), entry.ino())).collect();
    }
    DURABLE.lock().insert(metadata.ino(), durable);
}

pub fn overwriting(file: &File, offset: u64, length: usize) {
    // What lies beyond the end of the file reads as zeros.
    let mut old = vec![0; length];
    let _ = file.read_at(&mut old, offset);
    let (inode, start) = (file.metadata().unwrap().ino(), offset as usize);
    UNWRITTEN.lock().extract_if((inode, start)..(inode, start + length), |_, _| true).for_each(drop);
    DURABLE.lock().entry(inode).or_default().overwritten.push((offset as usize, old));
}

/// Copies a directory. With `power_loss`, each write and each new name that was not synced may be missing.
pub fn copy(from: &Path, to: &Path, mut power_loss: Option<&mut StdRng>) {
    let durable = |inode| DURABLE.lock().get(&inode).cloned().unwrap_or_default();
    let names = durable(from.metadata().unwrap().ino()).names;
    let mut entries: Vec<_> = fs::read_dir(from).unwrap().map(Result::unwrap).collect();
    entries.sort_by_key(fs::DirEntry::file_name);
    fs::create_dir(to).unwrap();
    for entry in entries {
        let target = to.join(entry.file_name());
        let is_named = names.contains(&(entry.file_name(), entry.ino()));
        if !is_named && power_loss.as_mut().is_some_and(|random| random.random_bool(0.5)) {
            continue;
        }
        if entry.file_type().unwrap().is_dir() {
            copy(&entry.path(), &target, power_loss.as_deref_mut());
            continue;
        }
        let mut bytes = fs::read(entry.path()).unwrap();
        if let Some(random) = &mut power_loss {
            durable(entry.ino()).lose_the_rest(&mut bytes, random);
        }
        fs::write(&target, bytes).unwrap();
        record(&File::open(target).unwrap());
    }
    record(&File::open(to).unwrap());
}

/// Replaces one file with a copy of another, durably.
pub fn put_back(copy: &Path, file: &Path) {
    let _ = fs::remove_file(file);
    fs::write(file, fs::read(copy).unwrap()).unwrap();
    [file, file.parent().unwrap()].into_iter().for_each(|path| record(&File::open(path).unwrap()));
}

impl Durable {
    fn lose_the_rest(self, bytes: &mut Vec<u8>, random: &mut StdRng) {
        if self.overwritten.is_empty() && bytes.len() > self.bytes {
            bytes.truncate(random.random_range(self.bytes..=bytes.len()));
        }
        let lost_share = [0.1, 0.5, 1.0][random.random_range(0..3)];
        for (offset, old) in self.overwritten.into_iter().rev() {
            if let Some(place) = bytes.get_mut(offset..offset + old.len())
                && random.random_bool(lost_share)
            {
                place.copy_from_slice(&old);
            }
        }
    }
}
