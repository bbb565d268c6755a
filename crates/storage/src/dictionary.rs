//! The different strings of one column chunk, while it is being written.

use std::{hash::BuildHasher, ops::Range};

use hashbrown::{DefaultHashBuilder, HashTable, hash_table};
use model::hash::{range_of, remix};
use statistics::Prefix;

/// A dictionary stops growing here, since every read of its chunk decodes all of it.
const DICTIONARY_BYTES: usize = 64 << 10;

/// From this many strings on, a sample says whether they repeat, before all of them are hashed.
const LEAST_SAMPLED_ROWS: usize = 1024;

/// If just half of the strings differ, the sample has at least 16 repeats on average. It then has fewer than these about
/// once in 700 times.
const SAMPLED_SQUARED_PER_ROW: usize = 32;
const LEAST_SAMPLED_REPEATS: usize = 6;

const LENGTH_BYTES: usize = size_of::<u32>();

#[derive(Default)]
pub(crate) struct Dictionary {
    entries: HashTable<Entry>,
    hasher: DefaultHashBuilder,
    /// Each string behind its length, in the order of the keys.
    page: Vec<u8>,
    count: usize,
    /// It did not pay for one page, so it is not tried for the chunk's later ones.
    is_closed: bool,
}

struct Entry {
    prefix: Prefix,
    hash: u64,
    key: u32,
    /// Where its bytes are in the page.
    start: u16,
    bytes: u16,
}

/// Strings without NULLs, as an array has them.
#[derive(Clone, Copy)]
pub(crate) struct Strings<'a> {
    pub offsets: &'a [i32],
    pub bytes: &'a [u8],
}

impl Strings<'_> {
    fn rows(self) -> usize {
        self.offsets.len() - 1
    }

    #[inline]
    fn span(self, row: usize) -> Range<usize> {
        self.offsets[row] as usize..self.offsets[row + 1] as usize
    }
}

impl Dictionary {
    /// The key of each string, and the rows whose strings are new. None if too many differ for the `values` that they
    /// stand for, which are more than they if they are the entries of a dictionary.
    pub fn keys_of(&mut self, strings: Strings, values: usize) -> Option<(Vec<u32>, Vec<u32>)> {
        if self.is_closed || strings.rows() == 0 {
            return None;
        }
        let (count, bytes) = (self.count, self.page.len());
        let keys = (count > 0 || values > strings.rows() || self.may_repeat(strings))
            .then(|| self.add(strings, values))
            .flatten();
        if keys.is_none() {
            self.page.truncate(bytes);
            self.page.shrink_to_fit();
            (self.entries, self.count, self.is_closed) = (HashTable::new(), count, true);
        }
        keys
    }

    pub fn memory_bytes(&self) -> usize {
        self.entries.allocation_size() + self.page.capacity()
    }

    /// The number of strings, and their page.
    pub fn finish(self) -> (usize, Vec<u8>) {
        (self.count, self.page)
    }

    fn add(&mut self, strings: Strings, values: usize) -> Option<(Vec<u32>, Vec<u32>)> {
        let (mut keys, mut new_rows) = (Vec::with_capacity(strings.rows()), Vec::new());
        for row in 0..strings.rows() {
            let (prefix, hash) = self.identify(strings, row);
            let (page, string) = (&mut self.page, &strings.bytes[strings.span(row)]);
            let is_same = |entry: &Entry| {
                entry.prefix == prefix
                    && (prefix.is_whole() || page[entry.start.into()..][..entry.bytes.into()] == *string)
            };
            if let Some(entry) = self.entries.find(hash, is_same) {
                keys.push(entry.key);
                continue;
            }
            let (key, start) = (self.count as u32, page.len() + LENGTH_BYTES);
            if new_rows.len() > values / 2 || start + string.len() >= DICTIONARY_BYTES {
                return None;
            }
            page.extend_from_slice(&(string.len() as u32).to_le_bytes());
            page.extend_from_slice(string);
            let entry = Entry { prefix, hash, key, start: start as u16, bytes: string.len() as u16 };
            self.entries.insert_unique(hash, entry, |entry| entry.hash);
            self.count += 1;
            new_rows.push(row as u32);
            keys.push(key);
        }
        Some((keys, new_rows))
    }

    /// The sample is the same on every node, since the holders of a segment must cut it into the same bytes.
    ///
    /// The sooner it finds its repeats, the fewer strings differ. So it also tells how much room they need.
    fn may_repeat(&mut self, strings: Strings) -> bool {
        if strings.rows() < LEAST_SAMPLED_ROWS {
            return true;
        }
        let draws = (SAMPLED_SQUARED_PER_ROW * strings.rows()).isqrt();
        let (mut drawn, mut repeats) = (HashTable::<(u64, usize)>::with_capacity(draws), 0);
        let last_draw = (0..draws as u64).map(|draw| range_of(remix(draw, 0), strings.rows())).position(|row| {
            let (_, hash) = self.identify(strings, row);
            match drawn.entry(hash, |&(other, _)| other == hash, |&(hash, _)| hash) {
                hash_table::Entry::Occupied(first) => repeats += usize::from(first.get().1 != row),
                hash_table::Entry::Vacant(place) => drop(place.insert((hash, row))),
            }
            repeats == LEAST_SAMPLED_REPEATS
        });
        let Some(last_draw) = last_draw else { return false };
        let most_entries = DICTIONARY_BYTES / (LENGTH_BYTES + strings.span(0).len());
        let entries = (last_draw * last_draw / (2 * LEAST_SAMPLED_REPEATS)).min(strings.rows() / 2).min(most_entries);
        self.entries.reserve(entries, |entry| entry.hash);
        true
    }

    #[inline]
    fn identify(&self, strings: Strings, row: usize) -> (Prefix, u64) {
        let prefix = Prefix::of(strings.bytes, strings.span(row));
        match prefix.is_whole() {
            true => (prefix, self.hasher.hash_one(prefix)),
            false => (prefix, self.hasher.hash_one(&strings.bytes[strings.span(row)])),
        }
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{Array, StringArray};

    use super::*;

    fn keys_of(dictionary: &mut Dictionary, strings: impl Iterator<Item = String>) -> Option<Vec<u32>> {
        let array = StringArray::from_iter_values(strings);
        Some(dictionary.keys_of(Strings { offsets: array.value_offsets(), bytes: array.value_data() }, array.len())?.0)
    }

    #[test]
    fn strings_that_repeat_get_keys_in_whichever_order_they_come() {
        for (rows, start) in [(600, "a long start that all of them share "), (1024, ""), (8192, "")] {
            let orders: [&dyn Fn(u32) -> u32; 3] = [&|row| row / 2, &|row| row % (rows / 2), &|_| 0];
            for key in orders {
                let keys = keys_of(&mut Dictionary::default(), (0..rows).map(|row| format!("{start}{}", key(row))));
                assert_eq!(keys, Some((0..rows).map(key).collect()));
            }
        }
    }

    #[test]
    fn a_page_whose_strings_differ_leaves_the_dictionary_as_it_was() {
        let mut dictionary = Dictionary::default();
        assert!(keys_of(&mut dictionary, ["a", "a", "a"].map(String::from).into_iter()).is_some());
        assert!(keys_of(&mut dictionary, (0..2000).map(|row| row.to_string())).is_none());
        assert!(keys_of(&mut dictionary, ["a", "a", "a"].map(String::from).into_iter()).is_none());
        assert_eq!(dictionary.finish(), (1, b"\x01\0\0\0a".to_vec()));
    }
}
