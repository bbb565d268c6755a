//! The build rows in memory, and the index that finds the rows with a key.

use std::{
    ops::Range,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use arrow::{
    array::{Array, ArrayRef, RecordBatch, new_empty_array},
    compute::concat,
};
use model::{BATCH_ROWS, Error, Result, hash::range_of};
use parking_lot::Mutex;

use super::{
    codes::{Coder, KeyRanges, NO_CODE, forget_unequal},
    probe::alone,
    shape::{Shape, Source},
};
use crate::{
    batch::{Widths, canonical_columns, fitting_rows, new_batch},
    lanes::breathe,
    limits::{Budget, Limits},
    slots::{NONE, Slots, Spread},
};

/// With one bit set for each key, this lets 6% of absent keys through.
const SIEVE_BITS_PER_ROW: usize = 16;

/// If memory allows, an array is preferred to a hash table even when only one code in this many is used.
const SPARSEST_ARRAY: usize = 32;

/// Such an array is a luxury, and takes at most this part of what the join could have.
const SPARSE_ARRAY_DIVISOR: usize = 4;

/// An array this small is preferred however few of its codes are used.
const SMALL_ARRAY_CODES: usize = 1 << 16;

/// Evenly spread codes end half a slot from their homes on average. Beyond this many they are hashed instead.
const MOST_MEAN_STEPS: usize = 2;

/// Two of a billion keys share a hash for one seed in twenty.
const MOST_SEEDS: usize = 16;

pub struct Table {
    pub batch: RecordBatch,
    /// Of the columns that are gathered.
    pub widths: Widths,
    coder: Coder,
    /// Canonical, and only if the coder hashes.
    hashed_keys: Vec<ArrayRef>,
    index: Index,
    /// For each row, the next one with the same key. Empty if all keys differ.
    pub next: Vec<u32>,
    /// Which rows have had a match. Empty if that does not matter.
    matched: Vec<AtomicBool>,
    /// Rows before this one have been handed out by `next_leftovers`.
    leftovers_from: Mutex<usize>,
    _budget: Budget,
}

/// From a code to the first row that has it.
enum Index {
    /// By position. One more element, which is `NONE`, answers for all other codes.
    Array(Vec<u32>),
    /// Only whether a code is there, which is all that a semi join on keys alone asks. The last bit is never set.
    Bits(Vec<u64>),
    /// The sieve is a twelfth of the size of the slots, and stays in the cache when they do not.
    Hashed { slots: Slots, sieve: Vec<u64> },
}

/// What a table takes beside its rows, whatever its keys are.
pub fn most_index_bytes(rows: usize) -> usize {
    hashed_bytes(rows) + chain_bytes(rows)
}

pub fn index_bytes(rows: usize, ranges: &KeyRanges) -> usize {
    let Some((_, codes)) = ranges.packed() else { return most_index_bytes(rows) };
    match bit_words(rows, codes, ranges) {
        Some(words) => words * size_of::<u64>(),
        None => array_bytes(codes).min(hashed_bytes(rows)) + chain_bytes(rows),
    }
}

/// The length of an `Index::Bits`, if that will do and is no larger than a hash table.
fn bit_words(rows: usize, codes: u64, ranges: &KeyRanges) -> Option<usize> {
    let words = (codes / 64) as usize + 1;
    (ranges.only_keys_matter && words <= hashed_bytes(rows) / size_of::<u64>()).then_some(words)
}

fn array_bytes(codes: u64) -> usize {
    (codes as usize).saturating_mul(size_of::<u32>())
}

fn hashed_bytes(rows: usize) -> usize {
    rows * (Slots::ENTRY_BYTES + SIEVE_BITS_PER_ROW / 8)
}

fn chain_bytes(rows: usize) -> usize {
    rows * (size_of::<u32>() + size_of::<AtomicBool>())
}

impl Table {
    /// `budget` must cover the batches and `index_bytes`.
    pub async fn new(shape: &Shape, batches: Vec<RecordBatch>, ranges: &KeyRanges, mut budget: Budget) -> Result<Self> {
        let batch = put_together(shape, batches).await?;
        let (rows, rows_bytes) = (batch.num_rows(), memory::held_bytes(&batch));
        let keys = canonical_columns(&batch, &shape.build.keys);
        let (coder, index, next) = match ranges.packed() {
            Some((coder, codes)) if let Some(words) = bit_words(rows, codes, ranges) => {
                let filled = Index::Bits(vec![0; words]).filled(&coder, &keys, rows).await;
                let (index, next) = filled.expect("bits cannot crowd");
                (coder, index, next)
            }
            Some((coder, codes)) => {
                let as_array = array_bytes(codes) <= hashed_bytes(rows)
                    || codes as usize <= SMALL_ARRAY_CODES.max(rows * SPARSEST_ARRAY)
                        && array_bytes(codes) <= budget.most_bytes() / SPARSE_ARRAY_DIVISOR
                        && budget.try_resize(rows_bytes + array_bytes(codes) + chain_bytes(rows));
                let first_try = match as_array {
                    true => Index::Array(vec![NONE; codes as usize + 1]),
                    false => Index::hashed(rows, Spread::InOrder(u64::MAX / codes)),
                };
                let (index, next) = match first_try.filled(&coder, &keys, rows).await {
                    Some(filled) => filled,
                    None => Index::scattered(&coder, &keys, rows).await,
                };
                (coder, index, next)
            }
            None => hash_without_collisions(shape, &keys, rows).await?,
        };
        let hashed_keys = if matches!(coder, Coder::Hashed { .. }) { keys } else { Vec::new() };
        let tracked_rows = if shape.build.role.tracks_matches() { rows } else { 0 };
        let copies = hashed_keys.iter().filter(|key| key.data_type().is_floating() || key.data_type().is_temporal());
        let copies_bytes: usize = copies.map(|key| key.get_buffer_memory_size()).sum();
        budget.resize(rows_bytes + copies_bytes + index.held_bytes() + size_of_val(next.as_slice()) + tracked_rows);

        let gathered = shape.gathered().filter_map(|source| match source {
            Source::Build(at) => Some(batch.column(at)),
            _ => None,
        });
        Ok(Self {
            widths: Widths::new(gathered),
            batch,
            coder,
            hashed_keys,
            index,
            next,
            matched: (0..tracked_rows).map(|_| AtomicBool::new(false)).collect(),
            leftovers_from: Mutex::new(0),
            _budget: budget,
        })
    }

    pub fn rows(&self) -> usize {
        self.batch.num_rows()
    }

    /// The first row with each of these canonical keys, or `NONE`. If only keys matter, any row stands for it.
    ///
    /// `selective` carries over from batch to batch whether most keys are absent, which is when the sieve pays.
    pub fn find(&self, keys: &[ArrayRef], rows: usize, selective: &mut bool) -> Vec<u32> {
        let mut found = self.index.find(&self.coder.codes(keys, rows), selective);
        forget_unequal(keys, &self.hashed_keys, &mut found);
        found
    }

    /// The row after `row` that has the same key, or `NONE`.
    #[inline(always)]
    pub fn after(&self, row: u32) -> u32 {
        self.next.get(row as usize).copied().unwrap_or(NONE)
    }

    #[inline(always)]
    pub fn is_matched(&self, row: u32) -> bool {
        self.matched[row as usize].load(Relaxed)
    }

    #[inline(always)]
    pub fn set_matched(&self, row: u32) {
        // Reading first keeps the cache line shared among the lanes.
        if !self.is_matched(row) {
            self.matched[row as usize].store(true, Relaxed);
        }
    }

    /// Once all probing is over: some of the build rows that are delivered by themselves. Lanes share the work.
    pub fn next_leftovers(&self, shape: &Shape, limits: &Limits) -> Result<Option<RecordBatch>> {
        let rows = {
            let mut from = self.leftovers_from.lock();
            let start = *from;
            *from += fitting_rows(start..self.matched.len(), self.widths.most_bytes, |row| self.widths.of(row), limits);
            start..*from
        };
        let matched: Vec<_> = rows.clone().map(|row| self.is_matched(row as u32)).collect();
        let leftovers = || alone(shape, Source::Build, &self.batch.slice(rows.start, rows.len()), &matched);
        (!rows.is_empty()).then(leftovers).transpose()
    }
}

/// One batch of all rows. Each column's pieces are freed before the next column is copied.
async fn put_together(shape: &Shape, batches: Vec<RecordBatch>) -> Result<RecordBatch> {
    let rows = batches.iter().map(RecordBatch::num_rows).sum();
    let mut pieces = vec![Vec::new(); shape.build.columns.len()];
    for batch in batches {
        pieces.iter_mut().zip(batch.columns()).for_each(|(pieces, array)| pieces.push(array.clone()));
    }
    let mut arrays = Vec::new();
    for (pieces, column) in pieces.into_iter().zip(&shape.build.columns) {
        arrays.push(match pieces.is_empty() {
            true => new_empty_array(&column.ty.arrow()),
            false => concat(&pieces.iter().map(AsRef::as_ref).collect::<Vec<_>>())?,
        });
        breathe().await;
    }
    new_batch(&shape.build.schema, arrays, rows)
}

/// Tries seeds until no two different keys share a hash. Then a probe need only compare the first row of a chain.
async fn hash_without_collisions(shape: &Shape, keys: &[ArrayRef], rows: usize) -> Result<(Coder, Index, Vec<u32>)> {
    'seeds: for _ in 0..MOST_SEEDS {
        let coder = Coder::hashed(shape);
        let (index, next) = Index::scattered(&coder, keys, rows).await;
        for range in in_batches(next.len()) {
            let mut equal_next = next[range.clone()].to_vec();
            forget_unequal(&sliced(keys, &range), keys, &mut equal_next);
            if equal_next != next[range] {
                continue 'seeds;
            }
            breathe().await;
        }
        return Ok((coder, index, next));
    }
    Err(Error::internal("the keys of a join collide under every seed"))
}

fn in_batches(rows: usize) -> impl DoubleEndedIterator<Item = Range<usize>> {
    (0..rows).step_by(BATCH_ROWS).map(move |start| start..rows.min(start + BATCH_ROWS))
}

fn sliced(arrays: &[ArrayRef], range: &Range<usize>) -> Vec<ArrayRef> {
    arrays.iter().map(|array| array.slice(range.start, range.len())).collect()
}

impl Index {
    fn hashed(rows: usize, spread: Spread) -> Self {
        let mut slots = Slots::new(rows);
        slots.spread = spread;
        Self::Hashed { slots, sieve: vec![0; rows * SIEVE_BITS_PER_ROW / 64 + 1] }
    }

    async fn scattered(coder: &Coder, keys: &[ArrayRef], rows: usize) -> (Self, Vec<u32>) {
        Self::hashed(rows, Spread::Scattered).filled(coder, keys, rows).await.expect("only codes in order can crowd")
    }

    fn held_bytes(&self) -> usize {
        match self {
            Self::Array(firsts) => size_of_val(firsts.as_slice()),
            Self::Bits(words) => size_of_val(words.as_slice()),
            Self::Hashed { slots, sieve } => slots.held_bytes() + size_of_val(sieve.as_slice()),
        }
    }

    /// With the chains. Rows go in from the last, so that a chain leads forward through memory.
    ///
    /// None if codes that were to keep their order are too crowded for that.
    async fn filled(mut self, coder: &Coder, keys: &[ArrayRef], rows: usize) -> Option<(Self, Vec<u32>)> {
        let is_in_order = matches!(&self, Self::Hashed { slots, .. } if slots.spread != Spread::Scattered);
        let (mut next, mut patience) = (Vec::new(), if is_in_order { 0 } else { usize::MAX });
        for range in in_batches(rows).rev() {
            let codes = coder.codes(&sliced(keys, &range), range.len());
            let coded_rows = range.zip(&codes).rev().filter(|(_, code)| **code != NO_CODE);
            let mut link = |row: usize, old_first: u32| {
                if old_first != NONE {
                    next.resize(rows, NONE);
                    next[row] = old_first;
                }
            };
            match &mut self {
                Self::Array(firsts) => coded_rows
                    .for_each(|(row, &code)| link(row, std::mem::replace(&mut firsts[code as usize], row as u32))),
                Self::Bits(words) => coded_rows.for_each(|(_, &code)| words[code as usize / 64] |= 1 << (code % 64)),
                Self::Hashed { slots, sieve } => {
                    slots.warm(&codes);
                    patience = patience.saturating_add(codes.len() * MOST_MEAN_STEPS);
                    for (row, &code) in coded_rows {
                        let (word, bit) = sieve_place(sieve, slots.spread.of(code));
                        sieve[word] |= bit;
                        link(row, slots.try_replace(code, row as u32, &mut patience)?);
                    }
                }
            }
            breathe().await;
        }
        let is_crowded = is_in_order && matches!(&self, Self::Hashed { slots, .. } if slots.has_long_runs());
        (!is_crowded).then_some((self, next))
    }

    fn find(&self, codes: &[u64], selective: &mut bool) -> Vec<u32> {
        let (slots, sieve) = match self {
            Self::Array(firsts) => {
                return codes.iter().map(|&code| firsts[(code as usize).min(firsts.len() - 1)]).collect();
            }
            Self::Bits(words) => {
                let is_set = |code: usize| words[code / 64] >> (code % 64) & 1 == 1;
                let row = |&code: &u64| if is_set((code as usize).min(words.len() * 64 - 1)) { 0 } else { NONE };
                return codes.iter().map(row).collect();
            }
            Self::Hashed { slots, sieve } => (slots, sieve),
        };
        let found = if *selective {
            let (mut rows, mut count) = (vec![0; codes.len()], 0);
            for (row, &code) in codes.iter().enumerate() {
                let (word, bit) = sieve_place(sieve, slots.spread.of(code));
                rows[count] = row as u32;
                count += usize::from(sieve[word] & bit != 0);
            }
            let passed: Vec<_> = rows[..count].iter().map(|&row| codes[row as usize]).collect();
            let mut found = vec![NONE; codes.len()];
            rows.iter().zip(slots.find(&passed)).for_each(|(&row, first)| found[row as usize] = first);
            found
        } else {
            slots.find(codes)
        };
        *selective = found.iter().filter(|&&first| first != NONE).count() < codes.len() / 3 * 2;
        found
    }
}

#[inline(always)]
fn sieve_place(sieve: &[u64], spread_code: u64) -> (usize, u64) {
    let place = range_of(spread_code, sieve.len() * 64);
    (place / 64, 1 << (place % 64))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::Int64Array;
    use model::hash::remix;

    use super::{super::codes::Digit, *};

    async fn keeps_order(keys: Vec<i64>) -> bool {
        let (rows, values) = (keys.len(), *keys.iter().max().unwrap() as u64 + 1);
        let coder = Coder::Packed(vec![Digit::from_zero(values)]);
        let index = Index::hashed(rows, Spread::InOrder(u64::MAX / values));
        index.filled(&coder, &[Arc::new(Int64Array::from(keys))], rows).await.is_some()
    }

    #[tokio::test]
    async fn only_evenly_spread_keys_keep_their_order() {
        let of_one_node = (0..4_000_000).filter(|&key| remix(key as u64, 0).is_multiple_of(100));
        assert!(keeps_order(of_one_node.clone().collect()).await);
        assert!(!keeps_order(of_one_node.chain([1 << 40]).collect()).await);
        // Each has a home of its own, but in the first half of the table no slot is left free.
        assert!(!keeps_order((0..40_000).map(|key| key * 100).chain([8_000_300]).collect()).await);
    }
}
