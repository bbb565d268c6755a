//! Sorts byte keys by sorting integers.
//!
//! Most bits of a key are the same in all rows: marks of NULL, the high bytes of numbers, common beginnings. The first
//! bits that do vary are packed into one word with the row's place, and those words are sorted. Rows that tie are then
//! sorted in the same way, by the bits that vary among them.

use arrow::row::Rows;
use model::{Place, Result};

/// One pass looks at this many words of each key.
const WORDS: usize = 4;
const WORD_BYTES: usize = size_of::<u64>();

/// So few rows are sorted sooner by comparing their keys.
const MOST_COMPARED_ROWS: usize = 12;

/// How the lowest bits of a word tell the place of its row.
#[derive(Clone, Copy)]
pub struct Layout {
    row_bits: u32,
    pub place_bits: u32,
}

impl Layout {
    /// For batches with so many rows.
    pub fn new(rows: impl ExactSizeIterator<Item = usize>) -> Self {
        let bits_for = |count: usize| count.next_power_of_two().ilog2();
        let (batch_bits, row_bits) = (bits_for(rows.len()), bits_for(rows.max().unwrap_or(0)));
        Self { row_bits, place_bits: row_bits + batch_bits }
    }

    /// A word for each row, with only its place.
    pub fn entries(self, rows: impl Iterator<Item = usize> + Clone) -> Vec<u64> {
        let mut all = Vec::with_capacity(rows.clone().sum());
        for (batch, rows) in (0_u64..).zip(rows) {
            all.extend((0..rows as u64).map(|row| batch << self.row_bits | row));
        }
        all
    }

    #[inline(always)]
    pub fn place(self, entry: u64) -> Place {
        let low_bits = |count: u32| entry & ((1 << count) - 1);
        Place { batch: (low_bits(self.place_bits) >> self.row_bits) as u32, row: low_bits(self.row_bits) as u32 }
    }
}

/// The places of all rows, in the order of their keys. `keys` has those of each batch.
pub fn sorted_places(keys: &[Rows]) -> Result<Vec<Place>> {
    let layout = Layout::new(keys.iter().map(Rows::num_rows));
    let (place_bits, place_mask) = (layout.place_bits, (1 << layout.place_bits) - 1);
    let place = |entry: u64| layout.place(entry);
    let key = |entry: u64| keys[place(entry).batch as usize].row(place(entry).row as usize).data();

    let mut all = layout.entries(keys.iter().map(Rows::num_rows));
    // Ranges that are not sorted yet, each with how many bytes its keys are known to share.
    let mut unsorted = vec![(0..all.len(), 0)];
    while let Some((range, offset)) = unsorted.pop() {
        let (mut start, entries) = (range.start, &mut all[range]);
        if entries.len() <= MOST_COMPARED_ROWS {
            entries.sort_unstable_by_key(|&entry| key(entry));
            continue;
        }
        memory::check()?;
        let (first, mut varying, mut longest) = (words(key(entries[0]), offset), [0; WORDS], 0);
        for key in entries.iter().map(|&entry| key(entry)) {
            let words = words(key, offset);
            (0..WORDS).for_each(|at| varying[at] |= words[at] ^ first[at]);
            longest = key.len().max(longest);
        }
        let (fields, decided_words) = fields(varying, u64::BITS - place_bits);
        if !fields.is_empty() {
            for entry in entries.iter_mut() {
                let words = words(key(*entry), offset);
                let packed = fields.iter().fold(0, |packed, field| packed | field.of(&words));
                *entry = packed | *entry & place_mask;
            }
            entries.sort_unstable();
        }
        let offset = offset + decided_words * WORD_BYTES;
        if offset >= longest {
            continue;
        }
        for ties in entries.chunk_by_mut(|a, b| a ^ b <= place_mask) {
            match ties.len() {
                1 => {}
                ..=MOST_COMPARED_ROWS => ties.sort_unstable_by_key(|&entry| key(entry)),
                rows => unsorted.push((start..start + rows, offset)),
            }
            start += ties.len();
        }
    }
    Ok(all.into_iter().map(place).collect())
}

/// Zeros follow the key's end. They decide nothing, since no key is the beginning of another.
#[inline(always)]
fn words(key: &[u8], offset: usize) -> [u64; WORDS] {
    let last = match key.last_chunk() {
        Some(&last) => u64::from_be_bytes(last),
        None => key.iter().fold(0, |word, &byte| word << 8 | u64::from(byte)),
    };
    let mut words = [0; WORDS];
    for (at, word) in words.iter_mut().enumerate() {
        let rest = key.get(offset + at * WORD_BYTES..).unwrap_or_default();
        *word = match rest.first_chunk() {
            Some(&whole) => u64::from_be_bytes(whole),
            None => last.unbounded_shl(8 * (WORD_BYTES - rest.len()) as u32),
        };
    }
    words
}

/// Adjacent bits of a key, and where they go in the packed word.
struct Field {
    word: usize,
    mask: u64,
    rotation: u32,
}

impl Field {
    #[inline(always)]
    fn of(&self, words: &[u64; WORDS]) -> u64 {
        (words[self.word % WORDS] & self.mask).rotate_left(self.rotation)
    }
}

/// Packs the first `room_bits` of the `varying` bits from the top down. Also says how many words that covers whole.
fn fields(varying: [u64; WORDS], room_bits: u32) -> (Vec<Field>, usize) {
    let (mut fields, mut used_bits) = (Vec::new(), 0);
    for (word, mut left) in varying.into_iter().enumerate() {
        while left != 0 {
            if used_bits == room_bits {
                return (fields, word);
            }
            let above = left.leading_zeros();
            let bits = (left << above).leading_ones().min(room_bits - used_bits);
            let mask = u64::MAX << (u64::BITS - bits) >> above;
            fields.push(Field { word, mask, rotation: above.wrapping_sub(used_bits) });
            (left, used_bits) = (left & !mask, used_bits + bits);
        }
    }
    (fields, WORDS)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::{
        array::{ArrayRef, Int64Array, StringArray},
        datatypes::DataType,
        row::{RowConverter, SortField},
    };
    use rand::prelude::*;

    use super::*;

    #[test]
    fn it_agrees_with_comparing_the_keys() {
        let converter = RowConverter::new([DataType::Utf8, DataType::Int64].map(SortField::new).into()).unwrap();
        for seed in 0..300 {
            let mut rng = StdRng::seed_from_u64(seed);
            let (longest, shift) = (*[0, 3, 150].choose(&mut rng).unwrap(), rng.random_range(0..64));
            let batch = |_| {
                let rows = rng.random_range(0..400);
                let text =
                    |_| Some("x".repeat(rng.random_range(0..=longest)) + ["", "\0", "é"][rng.random_range(0..3)]);
                let texts: StringArray = (0..rows).map(text).collect();
                let number = |_| rng.random_bool(0.9).then(|| rng.random::<i64>() >> shift);
                let numbers: Int64Array = (0..rows).map(number).collect();
                converter.convert_columns(&[Arc::new(texts) as ArrayRef, Arc::new(numbers)]).unwrap()
            };
            let keys: Vec<_> = (0..seed % 6).map(batch).collect();
            let mut expected: Vec<_> = keys.iter().flatten().collect();
            expected.sort();
            let places = sorted_places(&keys).unwrap();
            assert!(places.iter().map(|place| keys[place.batch as usize].row(place.row as usize)).eq(expected));
        }
    }
}
