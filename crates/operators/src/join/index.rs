//! From the code of a key to the first build row that has it.

use std::ops::Range;

use arrow::{array::ArrayRef, buffer::BooleanBuffer};
use model::{BATCH_ROWS, Result, form::positions, interrupt::watched};
use vectors::Clamped;

use super::codes::{Coder, KeyRanges};
use crate::{
    buckets::{Buckets, NO_CODE, NONE, Spread, has_none, repeated, with_spread},
    workers::yield_if_due,
};

/// This lets 3 to 6% of absent keys through, and none if the keys are at least so dense.
const MOST_FILTER_BITS_PER_ROW: usize = 32;

/// Codes that keep their order get between half as many buckets and this many.
const MOST_BUCKETS_PER_ROW: usize = 3;

/// No kind of index takes more.
const MOST_BYTES_PER_ROW: usize =
    (MOST_BUCKETS_PER_ROW + 1) * size_of::<u32>() + size_of::<u64>() + MOST_FILTER_BITS_PER_ROW / 8;

/// An array is used if it is no larger than buckets would be.
const SPARSEST_ARRAY: usize = 6;

/// An evenly spread code finds a third of a code in its bucket before it, and never this many. Codes that crowd more,
/// on average or in one bucket, are hashed instead.
const MOST_MEAN_PASSED: usize = 2;
const MOST_PASSED: usize = 24;

pub struct Index {
    /// Small enough to stay in the cache when the rest does not.
    filter: BloomFilter,
    firsts: Firsts,
}

/// A Bloom filter with one hash function: each code sets one bit, which other codes may share.
struct BloomFilter {
    spread: Spread,
    words: Vec<u64>,
}

enum Firsts {
    /// Whether a code is there is all that a semi join on keys alone asks, and the filter has a bit for every code.
    Unneeded,
    /// By position. One more element, which is `NONE`, answers for all other codes.
    Array(Vec<u32>),
    /// Each row is an entry.
    Buckets(Buckets),
}

/// Probe rows, each with a build row or `NONE`.
#[derive(Clone, Default)]
pub struct Pairs {
    pub probe: Vec<u32>,
    pub build: Vec<u32>,
}

/// What a table takes beside its rows, whatever its keys are.
pub fn most_index_bytes(rows: usize) -> usize {
    rows * MOST_BYTES_PER_ROW + chain_bytes(rows)
}

pub fn index_bytes(rows: usize, ranges: &KeyRanges) -> usize {
    match ranges.packed().map(|(_, codes)| codes as usize) {
        Some(codes) if bits_will_do(rows, codes, ranges) => codes / 8,
        Some(codes) if codes <= rows * SPARSEST_ARRAY => codes * size_of::<u32>() + codes / 8 + chain_bytes(rows),
        _ => most_index_bytes(rows),
    }
}

/// The next row with the same key, and whether it has had a match.
fn chain_bytes(rows: usize) -> usize {
    rows * (size_of::<u32>() + size_of::<bool>())
}

fn bits_will_do(rows: usize, codes: usize, ranges: &KeyRanges) -> bool {
    ranges.only_keys_matter && codes / 8 <= rows * MOST_BYTES_PER_ROW
}

impl Index {
    /// For keys that `coder` packs into fewer than `codes`. With the chains: for each row the next one with the same
    /// key, or nothing if all keys differ.
    pub async fn packed(
        coder: &Coder,
        codes: u64,
        keys: &[ArrayRef],
        rows: usize,
        ranges: &KeyRanges,
    ) -> Result<(Self, Vec<u32>)> {
        let empty = || match codes as usize {
            codes if bits_will_do(rows, codes, ranges) => (codes, Firsts::Unneeded),
            codes if codes <= rows * SPARSEST_ARRAY => (codes, Firsts::Array(repeated(NONE, codes + 1))),
            _ => {
                let buckets = Buckets::unlinked(rows, Spread::in_order(codes, rows * MOST_BUCKETS_PER_ROW));
                (rows * MOST_FILTER_BITS_PER_ROW, Firsts::Buckets(buckets))
            }
        };
        let (filter_bits, firsts) = watched(memory::check, || Ok(empty()))?;
        let in_order = Self { filter: BloomFilter::new(Spread::in_order(codes, filter_bits)), firsts };
        match in_order.filled(coder, keys, rows).await {
            Some(filled) => Ok(filled),
            None => Self::scattered(coder, keys, rows).await,
        }
    }

    /// For any keys, with the chains.
    pub async fn scattered(coder: &Coder, keys: &[ArrayRef], rows: usize) -> Result<(Self, Vec<u32>)> {
        let filter = BloomFilter::new((Spread::Scattered, rows * MOST_FILTER_BITS_PER_ROW));
        let buckets = watched(memory::check, || Ok(Buckets::unlinked(rows, Buckets::scattered_over(rows))))?;
        let filled = Self { filter, firsts: Firsts::Buckets(buckets) }.filled(coder, keys, rows).await;
        Ok(filled.expect("only codes in order can crowd"))
    }

    pub fn held_bytes(&self) -> usize {
        size_of_val(self.filter.words.as_slice())
            + match &self.firsts {
                Firsts::Unneeded => 0,
                Firsts::Array(firsts) => size_of_val(firsts.as_slice()),
                Firsts::Buckets(buckets) => buckets.held_bytes(),
            }
    }

    /// Rows go in from the last, so that a chain leads forward through memory. None if codes in order are too crowded.
    async fn filled(mut self, coder: &Coder, keys: &[ArrayRef], rows: usize) -> Option<(Self, Vec<u32>)> {
        let (mut next, mut all_passed) = (Vec::new(), 0);
        let can_crowd = self.filter.spread != Spread::Scattered;
        for range in in_batches(rows).rev() {
            let codes = coder.codes(&sliced(keys, &range), range.len());
            self.filter.add(&codes);
            let most_passed = (rows - range.start) * MOST_MEAN_PASSED;
            let replaced = match &mut self.firsts {
                Firsts::Unneeded => Vec::new(),
                Firsts::Array(firsts) => {
                    let mut replaced = vec![NONE; codes.len()];
                    for ((row, &code), replaced) in range.clone().zip(&codes).zip(&mut replaced).rev() {
                        if code != NO_CODE {
                            *replaced = std::mem::replace(&mut firsts[code as usize], row as u32);
                        }
                    }
                    replaced
                }
                Firsts::Buckets(buckets) => buckets.link(range.start, &codes, |passed| {
                    all_passed += passed;
                    can_crowd && (passed > MOST_PASSED || all_passed > most_passed)
                })?,
            };
            if replaced.iter().fold(NONE, |all, row| all & row) != NONE {
                next.resize(rows, NONE);
                next[range].copy_from_slice(&replaced);
            }
            yield_if_due().await;
        }
        Some((self, next))
    }

    /// Which codes may be there.
    pub fn possible_matches(&self, codes: &[u64]) -> BooleanBuffer {
        let (words, bits) = (Clamped::new(&self.filter.words), self.filter.words.len() * 64);
        let is_set = move |bit: usize| words.at_wide(bit as u64 / 64) >> (bit % 64) & 1 == 1;
        let passed = with_spread!(self.filter.spread, |place| {
            vectors::bits_where(codes, codes, move |code, _| is_set(place(code, bits)))
        });
        BooleanBuffer::new(passed.into(), 0, codes.len())
    }

    /// Codes in order, each with its first row. If only keys matter, any row stands for it. With `uses_filter`, most
    /// codes that are absent are left out.
    pub fn find(&self, codes: Vec<u64>, uses_filter: bool) -> Pairs {
        let filtered = |codes: Vec<u64>| match uses_filter {
            true => {
                let probe = positions(&self.possible_matches(&codes));
                (vectors::gather(&codes, &probe), probe)
            }
            false => {
                let probe = (0..codes.len() as u32).collect();
                (codes, probe)
            }
        };
        match &self.firsts {
            Firsts::Unneeded => {
                let probe = positions(&self.possible_matches(&codes));
                Pairs { build: vec![0; probe.len()], probe }
            }
            Firsts::Array(firsts) => {
                let ((codes, probe), firsts) = (filtered(codes), Clamped::new(firsts));
                Pairs { probe, build: vectors::map(&codes, move |code| firsts.at_wide(code)) }
            }
            Firsts::Buckets(buckets) => {
                let (codes, probe) = filtered(codes);
                Pairs { probe, build: buckets.find(&codes) }
            }
        }
    }
}

impl BloomFilter {
    fn new((spread, bits): (Spread, usize)) -> Self {
        Self { spread, words: vec![0; bits / 64 + 1] }
    }

    fn add(&mut self, codes: &[u64]) {
        let (spread, words) = (self.spread, self.words.as_mut_slice());
        for &code in codes {
            let bit = spread.place(code, words.len() * 64);
            words[bit / 64] |= u64::from(code != NO_CODE) << (bit % 64);
        }
    }
}

impl Pairs {
    /// Has no branch on `keep`, which is often a coin toss.
    #[inline(always)]
    pub fn retain(&mut self, keep: impl Fn(usize, u32, u32) -> bool) {
        let (probes, mut kept) = (self.probe.as_mut_slice(), 0);
        let builds = &mut self.build[..probes.len()];
        for at in 0..probes.len() {
            let (probe, build) = (probes[at], builds[at]);
            (probes[kept], builds[kept]) = (probe, build);
            kept += usize::from(keep(at, probe, build));
        }
        self.probe.truncate(kept);
        self.build.truncate(kept);
    }

    pub fn keep(&mut self, positions: &[u32]) {
        *self = Self { probe: vectors::gather(&self.probe, positions), build: vectors::gather(&self.build, positions) };
    }

    pub fn drop_unmatched(&mut self) {
        if has_none(&self.build) {
            self.keep(&vectors::positions(&vectors::bits_where(&self.build, &self.build, |row, _| row != NONE)));
        }
    }
}

pub fn in_batches(rows: usize) -> impl DoubleEndedIterator<Item = Range<usize>> {
    (0..rows).step_by(BATCH_ROWS).map(move |start| start..rows.min(start + BATCH_ROWS))
}

fn sliced(arrays: &[ArrayRef], range: &Range<usize>) -> Vec<ArrayRef> {
    arrays.iter().map(|array| array.slice(range.start, range.len())).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::Int64Array;
    use model::hash::remix;

    use super::*;

    /// Also checks that every key is found, and none beside it.
    async fn keeps_order(keys: impl Iterator<Item = u64>) -> bool {
        let keys: Vec<_> = keys.map(|key| key * 2).collect();
        let ranges = KeyRanges::from_zero(*keys.iter().max().unwrap() as i64);
        let array = Arc::new(Int64Array::from_iter_values(keys.iter().map(|&key| key as i64)));
        let (coder, codes) = ranges.packed().unwrap();
        let (index, _) = Index::packed(&coder, codes, &[array], keys.len(), &ranges).await.unwrap();
        for uses_filter in [false, true] {
            let mut found = index.find(keys.iter().flat_map(|&key| [key, key + 1]).collect(), uses_filter);
            found.drop_unmatched();
            let rows = 0..keys.len() as u32;
            assert!(found.build.into_iter().eq(rows.clone()) && found.probe.into_iter().eq(rows.map(|row| 2 * row)));
        }
        index.filter.spread != Spread::Scattered
    }

    #[tokio::test]
    async fn only_evenly_spread_keys_keep_their_order() {
        let of_one_node = (0..4_000_000).filter(|&key| remix(key, 0).is_multiple_of(100));
        assert!(keeps_order(of_one_node.clone()).await);
        assert!(!keeps_order(of_one_node.clone().chain([1 << 40])).await);
        // One crowded bucket, and then many buckets that are each a little crowded.
        assert!(!keeps_order(of_one_node.chain(4_000_000..4_000_100)).await);
        assert!(!keeps_order((0..40_000).map(|key| key / 10 * 1024 + key % 10)).await);
    }
}
