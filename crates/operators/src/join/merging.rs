//! An index for build rows that came in the order of their keys, as those of one shard often do (journal 2722).
//!
//! It is only the sorted codes. Probe rows that are in order too are merged with them. No order is trusted: that of the
//! build rows is checked, and probe rows that jump about have a hash table made for them.

use std::{
    ops::Range,
    sync::{
        OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use vectors::Pod;

use super::index::{Index, Pairs, in_batches};
use crate::{buckets::NONE, workers::yield_if_due};

/// The hash table of fewer rows costs next to nothing. That of more could not be made without a pause.
const ROWS: Range<usize> = 1024..1 << 19;

/// Each segment of a shard is a sorted run of its own. So many are merged sooner than a hash table is made.
const MOST_RUNS: usize = 32;

/// A binary search takes about as long as putting this many rows into a hash table, or looking twice as many up.
const ROWS_PER_SEARCH: usize = 8;

/// How nearly the codes of the build rows ascend.
#[derive(Clone, Copy, PartialEq)]
pub struct Order {
    runs: usize,
    has_repeats: bool,
}

impl Order {
    /// Each code is greater than the one before.
    pub const STRICT: Self = Self { runs: 1, has_repeats: false };

    /// None if the runs are short. That mostly shows in the first batch.
    pub async fn of(codes_of: impl Fn(Range<usize>) -> Vec<u64>, rows: usize) -> Option<Self> {
        let mut order = Self::STRICT;
        for range in in_batches(rows) {
            let codes = codes_of(range.start.saturating_sub(1)..range.end);
            let (earlier, later) = (&codes[..codes.len() - 1], &codes[1..]);
            let falls = vectors::bits_where(earlier, later, |earlier, later| earlier >= later);
            if vectors::count_ones(&falls) > 0 {
                let descents = vectors::count_ones(&vectors::bits_where(earlier, later, |a, b| a > b));
                order.runs += descents;
                order.has_repeats |= descents < vectors::count_ones(&falls);
            }
            if order.runs > MOST_RUNS || order != Self::STRICT && rows >= ROWS.end {
                return None;
            }
            yield_if_due().await;
        }
        Some(order)
    }
}

pub struct Sorted {
    codes: Vec<u32>,
    /// The row of each code. Empty if that is its position.
    rows: Vec<u32>,
    /// How many more binary searches cost less than the hash table would.
    searches: AtomicUsize,
    /// From a code to its first position.
    hashed: OnceLock<Box<Index>>,
}

impl Sorted {
    /// For so many rows, whose codes are all below `codes`.
    pub fn suits(rows: usize, codes: u64) -> bool {
        ROWS.contains(&rows) && codes < u32::MAX.into() && vectors::can_merge()
    }

    /// With the chains: for each row the next one with the same key, or nothing if all keys differ.
    pub fn new(codes_of: impl Fn(Range<usize>) -> Vec<u64>, count: usize, order: Order) -> (Self, Vec<u32>) {
        let (mut codes, mut rows) = (Vec::with_capacity(count), Vec::new());
        in_batches(count).for_each(|range| codes.extend(vectors::map(&codes_of(range), |code| code as u32)));
        if order.runs > 1 {
            let mut pairs = Vec::from_iter(codes.iter().zip(0..).map(|(&code, row)| u64::from(code) << 32 | row));
            // Unlike the unstable sort, this one merges runs.
            pairs.sort();
            (codes, rows) =
                (vectors::map(&pairs, |pair| (pair >> 32) as u32), vectors::map(&pairs, |pair| pair as u32));
        }
        let mut next = Vec::new();
        if order != Order::STRICT {
            let row = |at: u32| rows.get(at as usize).copied().unwrap_or(at);
            let repeated = vectors::positions(&vectors::bits_where(&codes[..count - 1], &codes[1..], |a, b| a == b));
            next.resize(if repeated.is_empty() { 0 } else { count }, NONE);
            repeated.into_iter().for_each(|at| next[row(at) as usize] = row(at + 1));
        }
        (Self { codes, rows, searches: (count / ROWS_PER_SEARCH).into(), hashed: OnceLock::new() }, next)
    }

    /// It counts the hash table too, since no memory can be asked for when that is made.
    pub fn held_bytes(&self) -> usize {
        size_of_val(&self.codes[..]) + size_of_val(&self.rows[..]) + self.codes.len() * Index::AT_ONCE_BYTES_PER_ROW
    }

    /// Each key's first position or `NONE`. Or else the hash table, which has those positions.
    #[inline]
    pub fn merge<K: Copy>(&self, keys: &[K], code: impl Fn(K) -> u64) -> Result<Vec<u32>, &Index> {
        if self.hashed.get().is_none() {
            let (codes, saved) =
                (vectors::map(keys, move |key| code(key).min(NONE.into()) as u32), self.searches.load(Relaxed));
            let mut searches = saved + keys.len() / (2 * ROWS_PER_SEARCH);
            if let Some(positions) = vectors::merge(&self.codes, &codes, &mut searches) {
                if searches < saved {
                    self.searches.fetch_min(searches, Relaxed);
                }
                return Ok(positions);
            }
        }
        Err(self.hashed.get_or_init(|| Index::at_once(&self.codes).into()))
    }

    /// As `Index::find`.
    pub fn find<K: Pod>(&self, keys: &[K], code: impl Fn(K) -> u64 + Copy, uses_filter: bool) -> Pairs {
        let mut found = match self.merge(keys, code) {
            Ok(build) => Pairs { probe: (0..keys.len() as u32).collect(), build },
            Err(hashed) => hashed.find(keys, code, uses_filter),
        };
        if !self.rows.is_empty() {
            found.drop_unmatched_of(keys.len());
            found.build = vectors::gather(&self.rows, &found.build);
        }
        found
    }
}

#[cfg(test)]
mod tests {
    use std::convert::identity;

    use model::hash::remix;

    use super::*;

    #[tokio::test]
    async fn every_row_is_chained_under_its_key_and_only_probes_that_jump_get_a_hash_table() {
        const COUNT: u64 = 20_000;
        // Distinct, repeated, three runs that share keys, and keys that crowd in a hash table which keeps their order.
        let shapes: [fn(u64) -> u64; 4] =
            [|row| row * 500, |row| row / 3 * 500, |row| row % 7000 / 2 * 500, |row| row + row / 100 * 1_000_000];
        for key_of in shapes {
            let codes_of = |rows: Range<usize>| Vec::from_iter(rows.map(|row| key_of(row as u64)));
            let order = Order::of(codes_of, COUNT as usize).await.unwrap();
            let (sorted, next) = Sorted::new(codes_of, COUNT as usize, order);
            let mut probes =
                Vec::from_iter((0..COUNT).flat_map(|row| [key_of(row), key_of(row) + 250]).chain([1 << 40]));
            probes.sort_unstable();
            probes.dedup();
            for jumps in [false, true] {
                let (mut found, mut chained) = (sorted.find(&probes, identity, jumps), Vec::new());
                found.drop_unmatched();
                for (at, first) in found.probe.into_iter().zip(found.build) {
                    let after = |&row: &u32| next.get(row as usize).copied().filter(|&it| it != NONE);
                    let chain = std::iter::successors(Some(first), after);
                    chained.extend(chain.inspect(|&row| assert_eq!(key_of(row.into()), probes[at as usize])));
                }
                chained.sort_unstable();
                assert!(chained.into_iter().eq(0..COUNT as u32));
                assert_eq!(sorted.hashed.get().is_some(), jumps || !vectors::can_merge());
                probes.sort_by_key(|&key| remix(key, 0));
            }
        }
    }

    #[tokio::test]
    async fn a_fall_between_two_batches_is_seen() {
        let order = async |fall: u64| {
            let code = |row: usize| 9 + row as u64 - if row >= model::BATCH_ROWS { fall } else { 0 };
            Order::of(|rows| rows.map(code).collect(), 9000).await.map(|it| (it.runs, it.has_repeats))
        };
        assert_eq!([order(0).await, order(1).await, order(2).await], [(1, false), (1, true), (2, false)].map(Some));
    }
}
