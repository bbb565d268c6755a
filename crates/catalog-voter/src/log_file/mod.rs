//! The file with Raft's log and vote. Each change is one `frame`, added by one contiguous write and one sync.
//!
//! Nothing that the log needs is ever overwritten. The room of purged frames is used again, so in a steady state a sync
//! changes neither the file's length nor its blocks, and does not wait for the file system's journal.

mod recovery;

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    ops::{Bound, Range, RangeBounds},
    path::Path,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    time::{Duration, Instant},
};

use bytes::Bytes;
use catalog_copy::page_sums::PAGE_BYTES;
use parking_lot::Mutex;
pub use recovery::read_label;

use crate::{
    file::{BeforeSync, WatchedFile, damage},
    frame::{Checksum, Head, Label, Marks, record},
};

/// A file that has no room for a frame grows by a quarter, within these bounds, and is filled with zeros.
const GROWTH_BYTES: Range<u64> = 64 << 10..1 << 20;

/// The file is cut once it is this many times as long as the part that is in use, and longer than `KEPT_FILE_BYTES`.
const SHRINK_FACTOR: u64 = 4;
const KEPT_FILE_BYTES: u64 = 16 << 20;

/// A write and its sync are logged if they take this long.
const SLOW_WRITE: Duration = Duration::from_secs(1);

/// So is one that takes this long, if none has taken longer.
const NOTABLE_WRITE: Duration = Duration::from_millis(50);

pub struct LogFile {
    file: WatchedFile,
    pub label: Label,
    longest_write: Mutex<Duration>,
    /// Held for a whole write. It is true after a failure, when nobody knows what the disk has.
    is_broken: Mutex<bool>,
    /// What the disk has. This lock is never held for a call on the file.
    contents: Mutex<Contents>,
    /// For the next frame.
    noted: Mutex<Marks>,
    /// Whether a commit may be on this disk alone.
    pub is_alone: AtomicBool,
    has_failed: AtomicBool,
}

#[derive(Default)]
struct Contents {
    marks: Marks,
    /// The number of the first of `frames`, and the offset of each.
    oldest: u64,
    frames: VecDeque<u64>,
    /// The start and the end of each of them.
    used: BTreeMap<u64, u64>,
    /// The search for room starts here.
    cursor: u64,
    file_bytes: u64,
    first_index: u64,
    entries: VecDeque<Place>,
}

#[derive(Clone, Copy)]
struct Place {
    frame: u64,
    offset: u64,
    checksum: Checksum,
}

impl LogFile {
    /// The file has no log until its first write.
    pub fn create(path: &Path, label: Label, before_sync: BeforeSync) -> io::Result<Self> {
        let file = WatchedFile::open(path, before_sync)?;
        let mut page = record(&label);
        page.resize(PAGE_BYTES, 0);
        file.write(0, &page)?;
        Ok(Self::new(file, label, Contents::default()))
    }

    fn new(file: WatchedFile, label: Label, contents: Contents) -> Self {
        let (longest_write, is_broken, is_alone, has_failed) = Default::default();
        let noted = Mutex::new(contents.marks.clone());
        Self { file, label, longest_write, is_broken, contents: Mutex::new(contents), noted, is_alone, has_failed }
    }

    /// Those that are on the disk.
    pub fn marks(&self) -> Marks {
        self.contents.lock().marks.clone()
    }

    /// The change goes to the disk with the next write.
    pub fn note(&self, change: impl FnOnce(&mut Marks)) {
        change(&mut self.noted.lock());
    }

    pub fn indexes(&self) -> Range<u64> {
        self.contents.lock().indexes()
    }

    /// The log's id, and how many frames it has ever had.
    pub fn position(&self) -> (u128, u64) {
        (self.label.id, self.contents.lock().next_number())
    }

    /// Whether a read has failed, or has found damage. The file must then be opened again.
    pub fn has_failed(&self) -> bool {
        self.has_failed.load(SeqCst)
    }

    /// Replaces the entries from `start` on, or adds them at the end, and saves what was noted.
    pub fn write(&self, start: Option<u64>, entries: &[Bytes]) -> io::Result<()> {
        let mut is_broken = self.is_broken.lock();
        if std::mem::replace(&mut *is_broken, true) {
            return Err(io::Error::other("an earlier write to the catalog's log failed"));
        }
        self.write_frame(start, entries)?;
        // Damage in the last frame looks like a torn write. Other voters make up for that, as for any old disk. Without
        // them, the frame that matters must not be the last.
        if self.is_alone.load(SeqCst) {
            self.write_frame(None, &[])?;
        }
        *is_broken = false;
        Ok(())
    }

    fn write_frame(&self, start: Option<u64>, entries: &[Bytes]) -> io::Result<()> {
        let (marks, checksums) = (self.noted.lock().clone(), entries.iter().map(|entry| Checksum::of(entry)).collect());
        let (head, offset, file_bytes) = {
            let contents = self.contents.lock();
            let head = contents.next_head(marks, start, checksums)?;
            let offset = contents.find_room(head.frame_bytes());
            (head, offset, contents.file_bytes)
        };
        let (end, growth) = (offset + head.frame_bytes(), (file_bytes / 4).clamp(GROWTH_BYTES.start, GROWTH_BYTES.end));
        let written_end = if end > file_bytes { (end + growth).next_multiple_of(PAGE_BYTES as u64) } else { end };
        let (frame, began) = (head.frame(self.label.id, entries, written_end - offset), Instant::now());
        self.file.write(offset, &frame)?;
        self.file.sync()?;
        self.note_write(began.elapsed(), frame.len());
        let new_file_bytes = head.least_file_bytes.max(written_end);
        if new_file_bytes < file_bytes {
            self.file.set_len(new_file_bytes)?;
        }
        let mut contents = self.contents.lock();
        contents.file_bytes = new_file_bytes;
        contents.add(head, offset);
        Ok(())
    }

    fn note_write(&self, took: Duration, bytes: usize) {
        let (mut longest, took_ms) = (self.longest_write.lock(), took.as_millis());
        let is_longest = took > *longest;
        *longest = took.max(*longest);
        drop(longest);
        if took >= SLOW_WRITE {
            tracing::warn!(took_ms, bytes, "a sync of the catalog's log was slow");
        } else if is_longest && took >= NOTABLE_WRITE {
            tracing::info!(took_ms, bytes, "a sync of the catalog's log was the longest so far");
        }
    }

    /// With its sync, since the file was opened.
    pub fn longest_write(&self) -> Duration {
        *self.longest_write.lock()
    }

    /// The size of the entries that the log has within the range.
    pub fn bytes_in(&self, range: impl RangeBounds<u64>) -> usize {
        self.contents.lock().places(range).map(|place| place.checksum.bytes as usize).sum()
    }

    /// The entries that the log has within the range. Stops after the one that passes `limit_bytes`.
    pub fn read(&self, range: (Bound<u64>, Bound<u64>), limit_bytes: usize) -> io::Result<Vec<Bytes>> {
        loop {
            let mut bytes = 0;
            let fits = |place: &Place| {
                let before = bytes;
                bytes += place.checksum.bytes as usize;
                before <= limit_bytes
            };
            let places = Vec::from_iter(self.contents.lock().places(range).take_while(fits));
            match places.iter().map(|place| read_entry(&self.file, place.offset, place.checksum)).collect() {
                // They were purged meanwhile, and the room has been used again.
                Err(_) if places[0].frame < self.contents.lock().oldest => {}
                read => return Result::inspect_err(read, |_| self.has_failed.store(true, SeqCst)),
            }
        }
    }

    /// Checks the frame with this number or the oldest after it, and gives the number of the next, if any.
    pub fn scrub(&self, number: u64) -> io::Result<Option<u64>> {
        let (number, offset) = {
            let contents = self.contents.lock();
            let number = number.max(contents.oldest);
            let Some(&offset) = contents.frames.get((number - contents.oldest) as usize) else { return Ok(None) };
            (number, offset)
        };
        let checked = match recovery::read_frame(&self.file, self.label.id, offset) {
            Ok(Some(head)) if head.number == number => Ok(()),
            _ if number < self.contents.lock().oldest => Ok(()),
            Ok(_) => Err(damage(format_args!("write {number} of the catalog's log is damaged"))),
            Err(error) => Err(error),
        };
        checked.inspect_err(|_| self.has_failed.store(true, SeqCst)).map(|()| Some(number + 1))
    }
}

fn read_entry(file: &WatchedFile, offset: u64, checksum: Checksum) -> io::Result<Bytes> {
    let mut entry = vec![0; checksum.bytes as usize];
    file.read(offset, &mut entry)?;
    match Checksum::of(&entry) == checksum {
        true => Ok(entry.into()),
        false => Err(damage(format_args!("the entry at byte {offset} of the catalog's log is damaged"))),
    }
}

impl Marks {
    fn first_index(&self) -> u64 {
        self.purged.map_or(0, |purged| purged.index + 1)
    }
}

impl Contents {
    fn indexes(&self) -> Range<u64> {
        self.first_index..self.first_index + self.entries.len() as u64
    }

    fn next_number(&self) -> u64 {
        self.oldest + self.frames.len() as u64
    }

    fn places(&self, range: impl RangeBounds<u64>) -> impl Iterator<Item = Place> {
        let start = match range.start_bound() {
            Bound::Included(&start) => start,
            Bound::Excluded(&before) => before + 1,
            Bound::Unbounded => 0,
        };
        let all = self.indexes();
        let indexes = (start.max(all.start)..all.end).take_while(move |index| range.contains(index));
        indexes.map(move |index| self.entries[(index - all.start) as usize])
    }

    fn next_head(&self, marks: Marks, start: Option<u64>, entries: Vec<Checksum>) -> io::Result<Head> {
        let (number, end) = (self.next_number(), self.indexes().end.max(marks.first_index()));
        let start = start.filter(|&start| start < end || !entries.is_empty()).unwrap_or(end);
        if start > end {
            return Err(io::Error::other(format!("entry {start} would leave a gap in the log, which ends at {end}")));
        }
        let oldest = self.places(marks.first_index()..start).next().map_or(number, |place| place.frame);
        let used_bytes = self.used.last_key_value().map_or(0, |(_, &end)| end);
        let least_file_bytes = match self.file_bytes > KEPT_FILE_BYTES.max(SHRINK_FACTOR * used_bytes) {
            true => 2 * used_bytes,
            false => self.file_bytes,
        };
        Ok(Head { number, oldest, least_file_bytes, marks, start, entries })
    }

    /// The first gap from the cursor on that is large enough. It may end beyond the file.
    fn find_room(&self, bytes: u64) -> u64 {
        let mut offset = self.cursor.max(PAGE_BYTES as u64);
        for (&start, &end) in self.used.range(offset..) {
            if offset + bytes <= start {
                break;
            }
            offset = end;
        }
        offset
    }

    fn add(&mut self, head: Head, offset: u64) {
        if !self.indexes().contains(&head.start) && head.start != self.indexes().end {
            self.first_index = head.start;
        }
        self.entries.truncate((head.start - self.first_index) as usize);
        let mut next = offset + head.bytes();
        for &checksum in &head.entries {
            self.entries.push_back(Place { frame: head.number, offset: next, checksum });
            next += u64::from(checksum.bytes);
        }
        let purged = head.marks.first_index().saturating_sub(self.first_index);
        self.entries.drain(..self.entries.len().min(purged as usize));
        self.first_index += purged;

        self.cursor = offset + head.frame_bytes();
        self.used.insert(offset, self.cursor);
        self.frames.push_back(offset);
        for freed in self.frames.drain(..head.oldest.saturating_sub(self.oldest) as usize) {
            self.used.remove(&freed);
            (self.oldest, self.cursor) = (self.oldest + 1, 0);
        }
        self.marks = head.marks;
    }
}
