//! Finds the log in its file, and tells a torn write from damage.
//!
//! A frame is written only once the one before it is synced. So only the frame with the highest number can be torn, and
//! nobody was told of it. Any other that is missing or unreadable was damaged.

use std::{io, ops::Range, path::Path};

use catalog_copy::page_sums::PAGE_BYTES;

use super::{Contents, LogFile, read_entry};
use crate::{
    file::{BeforeSync, WatchedFile, damage},
    frame::{Checksum, Head, ID_BYTES, Label, RECORD_PREFIX_BYTES, from_record},
};

/// What is read at a time when much of the file is.
const STRETCH_BYTES: u64 = 64 * PAGE_BYTES as u64;

/// None if the file is missing, or its first page is damaged.
pub fn read_label(path: &Path, before_sync: BeforeSync) -> io::Result<Option<Label>> {
    if !path.try_exists()? || path.metadata()?.len() < PAGE_BYTES as u64 {
        return Ok(None);
    }
    let mut page = [0; PAGE_BYTES];
    WatchedFile::open(path, before_sync)?.read(0, &mut page)?;
    Ok(from_record(&page))
}

impl LogFile {
    /// Fails with `InvalidData` if the file is damaged.
    pub fn open(path: &Path, label: Label, before_sync: BeforeSync) -> io::Result<Self> {
        let (file, id) = (WatchedFile::open(path, before_sync)?, label.id);
        let file_bytes = file.len()? / PAGE_BYTES as u64 * PAGE_BYTES as u64;
        let found = find_heads(&file, id, file_bytes)?;
        // A torn frame may still lie beside the one that was written in its stead.
        let whole = |number: u64| {
            let from = found.partition_point(|&(other, _)| other < number);
            let candidates = found[from..].iter().take_while(|(other, _)| *other == number);
            let read = |&(_, offset)| read_frame(&file, id, offset).transpose().map(|head| Ok((head?, offset)));
            let mut frames = candidates.filter_map(read).collect::<io::Result<Vec<_>>>()?;
            io::Result::Ok(frames.pop().filter(|_| frames.is_empty()))
        };
        let needed = |number: u64| {
            whole(number)?.ok_or_else(|| damage(format_args!("write {number} of its log is missing or damaged")))
        };
        let highest = found.last().map_or(0, |&(number, _)| number);
        let (last, last_offset) = whole(highest)?.map_or_else(|| needed(highest.saturating_sub(1)), Ok)?;
        if file_bytes < last.least_file_bytes {
            return Err(damage("its log has been cut short"));
        }
        let mut contents = Contents { oldest: last.oldest, file_bytes, ..Contents::default() };
        for number in last.oldest..=last.number {
            let (head, offset) = needed(number)?;
            contents.add(head, offset);
        }
        if contents.first_index != contents.marks.first_index() {
            return Err(damage("its log has a gap"));
        }
        // If the last sync failed, only the kernel's cache has that frame and the zeros behind it. No later sync would write them.
        rewrite(&file, last_offset..last_offset + last.frame_bytes())?;
        rewrite(&file, last.least_file_bytes..file_bytes)?;
        file.sync()?;
        Ok(Self::new(file, label, contents))
    }
}

fn rewrite(file: &WatchedFile, range: Range<u64>) -> io::Result<()> {
    visit_stretches(file, range, |start, stretch| file.write(start, stretch))
}

fn visit_stretches(
    file: &WatchedFile,
    range: Range<u64>,
    mut visit: impl FnMut(u64, &[u8]) -> io::Result<()>,
) -> io::Result<()> {
    let mut stretch = Vec::new();
    for start in range.clone().step_by(STRETCH_BYTES as usize) {
        stretch.resize(STRETCH_BYTES.min(range.end - start) as usize, 0);
        file.read(start, &mut stretch)?;
        visit(start, &stretch)?;
    }
    Ok(())
}

/// The number and the offset of each frame whose head is sound, in the order of their numbers.
fn find_heads(file: &WatchedFile, id: u128, file_bytes: u64) -> io::Result<Vec<(u64, u64)>> {
    let mut found = Vec::new();
    visit_stretches(file, 0..file_bytes, |start, stretch| {
        for (offset, page) in (start..).step_by(PAGE_BYTES).zip(stretch.chunks(PAGE_BYTES)) {
            if page.starts_with(&id.to_le_bytes()) {
                found.extend(read_head(file, id, offset)?.map(|head| (head.number, offset)));
            }
        }
        Ok(())
    })?;
    found.sort_unstable();
    Ok(found)
}

fn read_head(file: &WatchedFile, id: u128, offset: u64) -> io::Result<Option<Head>> {
    /// A head has ten bytes for each entry. A damaged length must not exhaust the node's memory.
    const LONGEST_HEAD_BYTES: u64 = 4 << 20;
    let mut start = [0; ID_BYTES + RECORD_PREFIX_BYTES];
    file.read(offset, &mut start)?;
    let Some(prefix) = start.strip_prefix(&id.to_le_bytes()).and_then(<[u8]>::first_chunk) else { return Ok(None) };
    let (offset, bytes) = (offset + ID_BYTES as u64, u64::from(Checksum::from_prefix(prefix).bytes));
    let bytes = (RECORD_PREFIX_BYTES as u64 + bytes).min(LONGEST_HEAD_BYTES).min(file.len()?.saturating_sub(offset));
    let mut record = vec![0; bytes as usize];
    file.read(offset, &mut record)?;
    Ok(from_record(&record))
}

/// The head of the frame at this offset, if all of the frame is sound.
pub fn read_frame(file: &WatchedFile, id: u128, offset: u64) -> io::Result<Option<Head>> {
    let file_bytes = file.len()?;
    let Some(head) = read_head(file, id, offset)?.filter(|head| offset + head.frame_bytes() <= file_bytes) else {
        return Ok(None);
    };
    let mut next = offset + head.bytes();
    for &checksum in &head.entries {
        match read_entry(file, next, checksum) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => return Ok(None),
            read => next += read?.len() as u64,
        }
    }
    Ok(Some(head))
}
