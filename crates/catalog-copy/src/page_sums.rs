//! redb verifies its own checksums only when it opens a file. These are for every page that is read after that.

use std::io;

use parking_lot::Mutex;

pub const PAGE_BYTES: usize = 4096;

/// For a page that was never written whole, like redb's header, which it reads only when it opens the file.
const UNKNOWN: u32 = 0;

/// The checksum of each page of a file, in memory: a megabyte for each gigabyte.
#[derive(Debug, Default)]
pub struct PageSums(Mutex<Vec<u32>>);

impl PageSums {
    /// The file now has `data` at `offset`.
    pub fn record(&self, offset: u64, data: &[u8]) {
        let whole: Vec<_> = whole_pages(offset, data).collect();
        let (first, end) = (offset as usize / PAGE_BYTES, (offset as usize + data.len()).div_ceil(PAGE_BYTES));
        let mut sums = self.0.lock();
        if sums.len() < end {
            sums.resize(end, UNKNOWN);
        }
        sums[first..end].fill(UNKNOWN);
        whole.into_iter().for_each(|(page, sum)| sums[page] = sum);
    }

    pub fn truncate(&self, len: u64) {
        self.0.lock().truncate(len as usize / PAGE_BYTES);
    }

    /// Fails with `InvalidData` unless `data` is what was recorded at `offset`.
    pub fn check(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        let differs =
            |(page, sum): &(usize, u32)| self.0.lock().get(*page).is_some_and(|known| ![UNKNOWN, *sum].contains(known));
        match whole_pages(offset, data).find(differs) {
            Some((page, _)) => Err(io::Error::new(io::ErrorKind::InvalidData, format!("page {page} is damaged"))),
            None => Ok(()),
        }
    }
}

/// Their numbers and checksums.
fn whole_pages(offset: u64, data: &[u8]) -> impl Iterator<Item = (usize, u32)> {
    let first = (offset as usize).div_ceil(PAGE_BYTES);
    let aligned = data.get(first * PAGE_BYTES - offset as usize..).unwrap_or_default();
    (first..).zip(aligned.chunks_exact(PAGE_BYTES).map(|page| crc32fast::hash(page).max(UNKNOWN + 1)))
}
