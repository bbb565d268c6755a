//! A hash index of one column of one segment. It lives only in memory, and needs no upkeep since segments never change.

use std::ops::Range;

/// A bucket has two to four rows on average, which lie in one line of the processor's cache.
const ROWS_PER_BUCKET_LOG: u32 = 2;

const PROBED_AT_ONCE: usize = 32;

/// From a key hash to the rows that may have it.
///
/// An entry is some bits of the hash above the row's number. Each bucket is sorted, so the rows of one key are
/// neighbours and in order, and those of a hot key within some row groups are found without passing over the others.
pub(crate) struct KeyIndex {
    row_bits: u32,
    /// Where each bucket's entries start, and then where the last one's end.
    starts: Vec<u32>,
    entries: Vec<u32>,
}

impl KeyIndex {
    /// `hashes` has the low half of each row's key hash. The rows of one shard share the high bits.
    pub fn new(hashes: &[u32]) -> Self {
        let row_bits = (hashes.len() + 1).next_power_of_two().ilog2().max(ROWS_PER_BUCKET_LOG + 1);
        let mut index = Self { row_bits, starts: Vec::new(), entries: Vec::new() };
        let mut starts = vec![0; (1 << (row_bits - ROWS_PER_BUCKET_LOG)) + 1];
        hashes.iter().for_each(|&hash| starts[index.bucket(hash)] += 1);
        let mut sum = 0;
        for count in &mut starts {
            sum += *count;
            *count = sum;
        }
        // Each bucket is filled from its end, which leaves its start behind.
        let mut entries = vec![0; hashes.len()];
        for (row, &hash) in hashes.iter().enumerate().rev() {
            let at = &mut starts[index.bucket(hash)];
            *at -= 1;
            entries[*at as usize] = hash << row_bits | row as u32;
        }
        starts.windows(2).for_each(|ends: &[u32]| entries[ends[0] as usize..ends[1] as usize].sort_unstable());
        (index.starts, index.entries) = (starts, entries);
        index
    }

    /// At most.
    pub fn bytes_for(rows: usize) -> usize {
        6 * rows + size_of::<Self>()
    }

    pub fn may_have_any(&self, hashes: &[u64]) -> bool {
        hashes.iter().any(|&hash| self.rows(hash, &(0..self.entries.len() as u32)).len() > 0)
    }

    /// As `rows`, for all of these hashes, unless they have more than `most_rows`.
    pub fn rows_of_all(&self, hashes: &[u64], within: &Range<u32>, most_rows: usize) -> Option<Vec<u32>> {
        let mut rows = Vec::with_capacity(hashes.len().min(most_rows));
        for hashes in hashes.chunks(PROBED_AT_ONCE) {
            // These loads depend on no branch, so their misses of the cache overlap. Those of the searches would not.
            let first_entry = |&hash: &u64| self.entries.get(self.starts[self.bucket(hash as u32)] as usize).copied();
            std::hint::black_box(hashes.iter().filter_map(first_entry).fold(0, u32::wrapping_add));
            for more in hashes.iter().map(|&hash| self.rows(hash, within)) {
                (rows.len() + more.len() <= most_rows).then(|| rows.extend(more))?;
            }
        }
        rows.sort_unstable();
        rows.dedup();
        Some(rows)
    }

    /// In order, all rows of `within` that have the hash, and by rare chance others.
    fn rows(&self, hash: u64, within: &Range<u32>) -> impl ExactSizeIterator<Item = u32> {
        let (bucket, tag) = (self.bucket(hash as u32), (hash as u32) << self.row_bits);
        let entries = &self.entries[self.starts[bucket] as usize..self.starts[bucket + 1] as usize];
        let [from, to] = [within.start, within.end].map(|row| entries.partition_point(|&entry| entry < tag | row));
        entries[from..to].iter().map(move |entry| entry ^ tag)
    }

    fn bucket(&self, hash: u32) -> usize {
        (hash >> (u32::BITS + ROWS_PER_BUCKET_LOG - self.row_bits)) as usize
    }
}

#[cfg(test)]
mod tests {
    use model::hash::remix;

    use super::*;

    #[test]
    fn it_finds_the_rows_of_rare_and_of_hot_keys_within_any_range() {
        for rows in [0, 1, 7, 8, 9, 1024, 5000] {
            let key_of = |row: u32| if row.is_multiple_of(3) { 0 } else { u64::from(row / 2) };
            let index = KeyIndex::new(&Vec::from_iter((0..rows).map(|row| remix(key_of(row), 1) as u32)));
            assert!(4 * (index.starts.len() + index.entries.len()) <= KeyIndex::bytes_for(rows as usize));
            for (key, within) in itertools::iproduct!(0..600, [0..rows, rows / 3..rows / 2, rows..rows]) {
                let expected = Vec::from_iter(within.clone().filter(|&row| key_of(row) == key));
                assert_eq!(Vec::from_iter(index.rows(remix(key, 1), &within)), expected);
            }
        }
    }
}
