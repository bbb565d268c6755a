//! Packs: files that hold many small segments, so that those share one file and one sync.
//!
//! A segment in a pack keeps the path that its own file would have had. Each is a *record*: a header with that name and
//! the length, and then the bytes. Records start at whole blocks, which has three uses. An append never rewrites a block
//! that is durable. After a damaged header the next is found again. A deleted record becomes a hole in the file.
//!
//! A pack is only appended to by the process that began it, and only while no append has failed.

use std::{
    collections::HashMap,
    fs::{self, File},
    hash::{BuildHasher, RandomState},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use memory::{file_call, sync_call};
use model::Result;
use parking_lot::{Mutex, RwLock};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{StoredFile, open_file, stored_file::InMemory};

pub(crate) const PACKS_FOLDER: &str = "packs";

/// Beyond this size, writing a segment twice costs more than a file of its own does.
const MOST_SEGMENT_BYTES: u64 = 1 << 20;

/// A pack that is lost is fetched again, which should take a second or two.
const PACK_BYTES: u64 = 64 << 20;

/// Each takes about 200 bytes of memory. Further segments get files of their own.
const MOST_RECORDS: usize = 8192;

/// So many packs stay open for scans. A small node has no more, and a large one has segments that are worth an opening.
const OPEN_PACKS: usize = 4;

const BLOCK_BYTES: u64 = 4096;

/// A checksum of the rest, the segment's length, and its name followed by zeros. Numbers have 8 bytes, lowest first.
const HEADER_BYTES: usize = 128;
const NAME_START: usize = 16;

/// Bytes that are copied at a time.
const COPY_BYTES: usize = 128 << 10;

#[derive(Default)]
pub(crate) struct Packs {
    /// That of the `Disk`.
    dir: PathBuf,
    state: RwLock<State>,
    /// It gives each new pack its salt, by which this process knows its own.
    salts: RandomState,
    /// The length of each pack at the last look into the folder.
    seen: Mutex<HashMap<Arc<Path>, u64>>,
}

#[derive(Default)]
struct State {
    /// All are durable.
    records: HashMap<PathBuf, Record>,
    /// How many records each pack has. An append that is under way counts as one.
    uses: HashMap<Arc<Path>, usize>,
    /// The pack for the next append.
    last: Option<Pack>,
    next_number: u64,
    /// The packs that scans have opened last, the latest first.
    scanned: Vec<(Arc<Path>, Arc<StoredFile>)>,
    /// Segments that the disk had no room for.
    in_memory: HashMap<PathBuf, std::sync::Weak<InMemory>>,
}

#[derive(Clone)]
struct Pack {
    path: Arc<Path>,
    /// It seeds the headers' checksums, so that no user's text can pass for a header.
    salt: u64,
    bytes: u64,
}

#[derive(Clone)]
struct Record {
    pack: Arc<Path>,
    start: u64,
    /// Of the segment.
    bytes: u64,
}

impl Record {
    fn segment_start(&self) -> u64 {
        self.start + HEADER_BYTES as u64
    }

    fn end(&self) -> u64 {
        self.segment_start() + self.bytes
    }
}

impl State {
    /// Returns the files that are to be closed. A deleted pack is never kept, since its room would not come back.
    fn keep_open(&mut self, pack: &Arc<Path>, file: StoredFile) -> Vec<(Arc<Path>, Arc<StoredFile>)> {
        if self.uses.contains_key(pack) {
            self.scanned.insert(0, (pack.clone(), file.into()));
        }
        self.scanned.split_off(self.scanned.len().min(OPEN_PACKS))
    }

    fn stop_scanning(&mut self, pack: &Path) -> Vec<(Arc<Path>, Arc<StoredFile>)> {
        self.scanned.extract_if(.., |(open, _)| **open == *pack).collect()
    }
}

impl Packs {
    pub fn open(dir: &Path) -> Self {
        let packs = Self { dir: dir.into(), ..Self::default() };
        packs.look(true);
        packs
    }

    /// For packs that an operator has put back.
    pub fn look_again(&self) {
        self.look(false)
    }

    /// Finds the records of the packs that it does not know. What cannot be read is left out, and so counts as missing.
    fn look(&self, is_start: bool) {
        let (folder, mut seen) = (self.dir.join(PACKS_FOLDER), self.seen.lock());
        let parse = |entry: fs::DirEntry| {
            let name = entry.file_name().into_string().ok()?;
            let (number, salt) = name.strip_suffix(".pack")?.split_once('-')?;
            Some((number.parse::<u64>().ok()?, u64::from_str_radix(salt, 16).ok()?, Arc::from(entry.path())))
        };
        let mut found =
            Vec::from_iter(fs::read_dir(&folder).into_iter().flatten().map_while(Result::ok).filter_map(parse));
        found.sort();
        // One that is still being copied in is read again once it has grown.
        let length = |path: &Path| path.metadata().map_or(0, |it| it.len());
        let earlier =
            std::mem::replace(&mut *seen, found.iter().map(|(.., it)| (Arc::clone(it), length(it))).collect());
        found
            .retain(|(number, salt, path)| earlier.get(path) != seen.get(path) && *salt != self.salts.hash_one(number));
        if found.is_empty() {
            return;
        }
        // An earlier process may have ended before its syncs.
        let are_named = File::open(&folder).and_then(|folder| folder.sync_all()).is_ok();
        for (number, salt, path) in found {
            {
                let state = &mut *self.state.write();
                state.next_number = state.next_number.max(number.saturating_add(1));
            }
            self.hold(&path);
            // Only the next start deletes a pack that has come later and seems empty.
            if are_named
                && self.take_over(&path, salt, is_start).is_ok()
                && (is_start || self.state.read().uses[&path] > 1)
            {
                self.release(&path);
            }
        }
    }

    /// Fails if any of the pack could not be read.
    fn take_over(&self, pack: &Arc<Path>, salt: u64, is_start: bool) -> io::Result<()> {
        let file = File::open(pack)?;
        file.sync_data()?;
        let (pack_bytes, mut start, mut outcome) = (file.metadata()?.len(), 0, Ok(()));
        while start + HEADER_BYTES as u64 <= pack_bytes {
            let mut header = [0; HEADER_BYTES];
            outcome = file.read_exact_at(&mut header, start).and(outcome);
            let Some((name, bytes)) = parse_header(&header, salt) else {
                start += BLOCK_BYTES;
                continue;
            };
            let (path, record) = (self.dir.join(name), Record { pack: pack.clone(), start, bytes });
            start = record.end().next_multiple_of(BLOCK_BYTES);
            // What this process has stored or found already stays as it is.
            if !is_start {
                if !self.has(&path) && !path.exists() && record.end() <= pack_bytes {
                    self.add(path, record);
                }
                continue;
            }
            // A segment is stored again only after its record has failed or been deleted, so the later copy counts.
            self.remove(&path);
            if path.exists() {
                make_hole(&record);
            } else {
                self.add(path, record);
            }
        }
        outcome
    }

    /// Whether such a segment should go into a pack. One that replaces another never does.
    pub fn takes(&self, path: &Path, bytes: u64) -> bool {
        let has_room = |state: &State| state.records.len() < MOST_RECORDS && !state.records.contains_key(path);
        bytes <= MOST_SEGMENT_BYTES
            && self.header(path, bytes, 0).is_some()
            && has_room(&self.state.read())
            && !path.exists()
    }

    /// Copies the segments into a pack and syncs that. If it fails, none of them is there. One thread calls it at a time.
    ///
    /// `make_durable` is told whether the pack is new, and so needs a sync of its folder. The folder must exist.
    pub fn append(
        &self,
        segments: impl Iterator<Item = Result<(PathBuf, StoredFile, u64)>>,
        make_durable: impl FnOnce(bool) -> Result<()>,
    ) -> Result<()> {
        let (mut pack, file) = self.pack_to_fill()?;
        let (durable_bytes, mut records) = (pack.bytes, Vec::new());
        let write = || {
            let mut buffer = Vec::new();
            for segment in segments {
                let (path, source, bytes) = segment?;
                let start = pack.bytes.next_multiple_of(BLOCK_BYTES);
                let record = Record { pack: pack.path.clone(), start, bytes };
                buffer.clear();
                buffer
                    .extend(self.header(&path, bytes, pack.salt).ok_or(io::Error::from(io::ErrorKind::InvalidInput))?);
                pack.bytes = start;
                for offset in (0..bytes).step_by(COPY_BYTES) {
                    let filled = buffer.len();
                    buffer.resize(filled + COPY_BYTES.min((bytes - offset) as usize), 0);
                    file_call(|| source.read_exact_at(&mut buffer[filled..], offset))?;
                    file_call(|| file.write_all_at(&buffer, pack.bytes))?;
                    pack.bytes += buffer.len() as u64;
                    buffer.clear();
                }
                records.push((path, record));
            }
            sync_call(|| file.sync_data())?;
            make_durable(durable_bytes == 0)?;
            Ok(file_call(|| memory::check_in_place(&file, &pack.path))?)
        };
        let outcome: Result<()> = write();
        if outcome.is_ok() {
            records.into_iter().for_each(|(path, record)| self.add(path, record));
            self.state.write().last = Some(pack.clone()).filter(|pack| pack.bytes < PACK_BYTES);
        } else {
            let _ = file_call(|| file.set_len(durable_bytes));
        }
        self.release(&pack.path);
        outcome
    }

    /// The last pack if it is as it was left, or else a new one. The caller must `release` it.
    fn pack_to_fill(&self) -> io::Result<(Pack, File)> {
        let last = {
            let state = &mut *self.state.write();
            state.last.take().inspect(|pack| *state.uses.entry(pack.path.clone()).or_default() += 1)
        };
        if let Some(pack) = last {
            match file_call(|| File::options().write(true).open(&pack.path)) {
                Ok(file) if file.metadata().is_ok_and(|found| found.len() == pack.bytes) => return Ok((pack, file)),
                _ => self.release(&pack.path),
            }
        }
        let number = {
            let state = &mut *self.state.write();
            state.next_number = state.next_number.saturating_add(1);
            state.next_number - 1
        };
        let salt = self.salts.hash_one(number);
        let path: Arc<Path> = self.dir.join(PACKS_FOLDER).join(format!("{number}-{salt:x}.pack")).into();
        let file = file_call(|| File::create_new(&path))?;
        self.hold(&path);
        Ok((Pack { path, salt, bytes: 0 }, file))
    }

    /// Opens the segment, whether it is in a pack or in a file of its own.
    pub fn open_segment(&self, path: &Path) -> Result<StoredFile> {
        match self.record(path) {
            Some(record) => Ok(open_file(&record.pack)?.part(record.segment_start(), record.bytes)),
            None => open_file(path).or_else(|missing| {
                self.state
                    .read()
                    .in_memory
                    .get(path)
                    .and_then(|it| it.upgrade())
                    .map(StoredFile::sharing)
                    .ok_or(missing)
            }),
        }
    }

    pub fn keep_in_memory(&self, path: PathBuf, segment: &Arc<InMemory>) {
        let in_memory = &mut self.state.write().in_memory;
        in_memory.retain(|_, it| it.strong_count() > 0);
        in_memory.insert(path, Arc::downgrade(segment));
    }

    /// As `open_segment`, but a pack stays open for the next scans. Walking its path takes longer than reading a small
    /// segment from the column cache (journal 3021).
    pub fn open_for_scan(&self, path: &Path) -> Result<StoredFile> {
        let Some(record) = self.record(path) else { return self.open_segment(path) };
        let is_its_pack = |(pack, _): &&(Arc<Path>, _)| Arc::ptr_eq(pack, &record.pack) || *pack == record.pack;
        let open = self.state.read().scanned.iter().find(is_its_pack).map(|(_, file)| file.clone());
        let file = match open.and_then(|open| open.shared()) {
            Some(file) => file,
            None => {
                let _closed_without_the_lock = self.state.write().stop_scanning(&record.pack);
                let file = open_file(&record.pack)?;
                let _closed_without_the_lock = file.shared().map(|it| self.state.write().keep_open(&record.pack, it));
                file
            }
        };
        Ok(file.part(record.segment_start(), record.bytes))
    }

    /// The segment's length, if the disk has it.
    pub fn stored_bytes(&self, path: &Path) -> Option<u64> {
        match self.record(path) {
            Some(record) => (record.pack.metadata().ok()?.len() >= record.end()).then_some(record.bytes),
            None => Some(path.metadata().ok()?.len()),
        }
    }

    pub fn has(&self, path: &Path) -> bool {
        self.state.read().records.contains_key(path)
    }

    /// The folder and name of every segment.
    pub fn names(&self) -> Vec<(String, String)> {
        let names = |path: &PathBuf| {
            let (folder, name) = self.name_of(path)?.split_once('/')?;
            Some((folder.into(), name.into()))
        };
        self.state.read().records.keys().filter_map(names).collect()
    }

    /// Says whether a pack had it.
    pub fn remove(&self, path: &Path) -> bool {
        let Some(record) = self.state.write().records.remove(path) else { return false };
        make_hole(&record);
        self.release(&record.pack);
        true
    }

    fn record(&self, path: &Path) -> Option<Record> {
        self.state.read().records.get(path).cloned()
    }

    fn add(&self, path: PathBuf, record: Record) {
        self.hold(&record.pack);
        self.state.write().records.insert(path, record);
    }

    fn hold(&self, pack: &Arc<Path>) {
        *self.state.write().uses.entry(pack.clone()).or_default() += 1;
    }

    /// A pack is deleted with its last use. If that fails, the next start tries again.
    fn release(&self, pack: &Arc<Path>) {
        let mut state = self.state.write();
        let Some(uses) = state.uses.get_mut(pack) else { return };
        *uses -= 1;
        if *uses == 0 {
            state.uses.remove(pack);
            state.last.take_if(|last| last.path == *pack);
            let open = state.stop_scanning(pack);
            drop(state);
            drop(open);
            let _ = file_call(|| fs::remove_file(pack));
        }
    }

    fn name_of<'a>(&self, path: &'a Path) -> Option<&'a str> {
        path.strip_prefix(&self.dir).ok()?.to_str()
    }

    /// None if the name is too long.
    fn header(&self, path: &Path, bytes: u64, salt: u64) -> Option<[u8; HEADER_BYTES]> {
        let (name, mut header) = (self.name_of(path)?.as_bytes(), [0; HEADER_BYTES]);
        header.get_mut(NAME_START..NAME_START + name.len())?.copy_from_slice(name);
        header[8..NAME_START].copy_from_slice(&bytes.to_le_bytes());
        let checksum = xxh3_64_with_seed(&header[8..], salt);
        header[..8].copy_from_slice(&checksum.to_le_bytes());
        Some(header)
    }
}

/// The segment's name and length.
fn parse_header(header: &[u8; HEADER_BYTES], salt: u64) -> Option<(&str, u64)> {
    let (checksum, rest) = header.split_first_chunk()?;
    let (bytes, name) =
        rest.split_first_chunk().filter(|_| u64::from_le_bytes(*checksum) == xxh3_64_with_seed(rest, salt))?;
    Some((str::from_utf8(name).ok()?.trim_end_matches('\0'), u64::from_le_bytes(*bytes)))
}

/// Gives the record's blocks back. On a file system without holes, they come back with the rest of their pack.
fn make_hole(record: &Record) {
    #[cfg(target_os = "linux")]
    let _ = file_call(|| {
        use nix::fcntl::{FallocateFlags, fallocate};
        let file = File::options().write(true).open(&record.pack)?;
        let mode = FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_KEEP_SIZE;
        let bytes = record.end().next_multiple_of(BLOCK_BYTES) - record.start;
        Ok(fallocate(&file, mode, record.start as i64, bytes as i64)?)
    });
}

#[cfg(test)]
mod tests;
