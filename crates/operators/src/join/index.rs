//! From the code of a key to the first build row that has it.

use std::{borrow::Cow, ops::Range, sync::Arc};

use arrow::{array::ArrayRef, buffer::BooleanBuffer};
use model::{BATCH_ROWS, Error, Result, form::positions, interrupt::watched};
use vectors::{Clamped, Pod};

use super::{
    codes::{Coder, KeyRanges},
    linking::{self, Layout, Linked},
    merging::{Order, Sorted},
    ranks::Ranks,
};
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

/// So is a bit for every code, with their ranks.
const SPARSEST_RANKED: usize = 80;
const MOST_RANKED_CODES: usize = 1 << 30;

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
    /// The same, by the code's rank in the filter, which has a bit for every code. Empty if the rank is the row.
    Ranked(Ranks, Vec<u32>),
    /// Each row is an entry.
    Buckets(Buckets),
    /// Each of so many codes is its own row, as in a dimension that came in order. It has no filter.
    Identity(u64),
    /// It has no filter either.
    Sorted(Sorted),
}

/// The `Firsts` that are to be made, with their sizes.
#[derive(Clone, Copy)]
enum Kind {
    Unneeded,
    Array(usize),
    Buckets((Spread, usize)),
}

/// The build rows' canonical keys, and how many workers may index them.
#[derive(Clone, Copy)]
pub struct Keys<'a> {
    pub columns: &'a [ArrayRef],
    pub rows: usize,
    pub workers: usize,
}

impl Keys<'_> {
    /// From some rows to their codes.
    fn codes(&self, coder: &Coder) -> impl Fn(Range<usize>) -> Vec<u64> + use<> {
        let (coder, columns) = (coder.clone(), self.columns.to_vec());
        move |rows| coder.codes(&sliced(&columns, &rows), rows.len())
    }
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
    pub const AT_ONCE_BYTES_PER_ROW: usize = Buckets::ENTRY_BYTES + MOST_FILTER_BITS_PER_ROW / 8;

    /// For keys that `coder` packs into fewer than `codes`. With the chains: for each row the next one with the same
    /// key, or nothing if all keys differ.
    pub async fn packed(coder: &Coder, codes: u64, keys: Keys<'_>, ranges: &KeyRanges) -> Result<(Self, Vec<u32>)> {
        let rows = keys.rows;
        let has_no_nulls = keys.columns.iter().all(|column| column.null_count() == 0);
        let order = async || if has_no_nulls { Order::of(keys.codes(coder), rows).await } else { None };
        let without_filter = |firsts| Self { filter: BloomFilter::new(Spread::in_order(1, 1)), firsts };
        if codes == rows as u64 && order().await == Some(Order::STRICT) {
            return Ok((without_filter(Firsts::Identity(codes)), Vec::new()));
        }
        let (filter_bits, kind) = match codes as usize {
            codes if bits_will_do(rows, codes, ranges) => (codes, Kind::Unneeded),
            codes if codes <= rows * SPARSEST_ARRAY => (codes, Kind::Array(codes + 1)),
            _ if codes <= (rows * SPARSEST_RANKED).min(MOST_RANKED_CODES) as u64 => {
                return Self::ranked(coder, codes, keys, order().await == Some(Order::STRICT)).await;
            }
            _ if Sorted::suits(rows, codes)
                && let Some(order) = order().await =>
            {
                let (sorted, next) = Sorted::new(keys.codes(coder), rows, order);
                return Ok((without_filter(Firsts::Sorted(sorted)), next));
            }
            _ => (rows * MOST_FILTER_BITS_PER_ROW, Kind::Buckets(Spread::in_order(codes, rows * MOST_BUCKETS_PER_ROW))),
        };
        let Some((mut index, next)) =
            Self::new(Spread::in_order(codes, filter_bits), kind, keys.codes(coder), keys).await?
        else {
            return Self::scattered(coder, keys).await;
        };
        if let Firsts::Array(firsts) = &index.firsts {
            index.filter.words = vectors::bits_where(firsts, firsts, |first, _| first != NONE);
        }
        Ok((index, next))
    }

    /// One pass sets the bits, and a second makes an array as if the ranks were the codes. If the codes `ascend`, their
    /// ranks are their rows.
    async fn ranked(coder: &Coder, codes: u64, keys: Keys<'_>, ascend: bool) -> Result<(Self, Vec<u32>)> {
        let broken = || Error::internal("a join's ranks could not be made");
        let bits = Self::new(Spread::in_order(codes, codes as usize), Kind::Unneeded, keys.codes(coder), keys).await?;
        let filter = bits.ok_or_else(broken)?.0.filter;
        if ascend {
            return Ok((Self { firsts: Firsts::Ranked(Ranks::new(&filter.words), Vec::new()), filter }, Vec::new()));
        }
        let shared = Arc::new((Ranks::new(&filter.words), filter));
        let (own, codes_of) = (shared.clone(), keys.codes(coder));
        let ranks_of = move |rows| {
            let ranks = own.0.of(&own.1.words, &codes_of(rows), |code| code);
            vectors::map(&ranks, |rank| if rank == NONE { NO_CODE } else { rank.into() })
        };
        let array = Self::new(Spread::in_order(1, 1), Kind::Array(shared.0.count + 1), ranks_of, keys).await?;
        match array.zip(Arc::into_inner(shared)) {
            Some(((Self { firsts: Firsts::Array(firsts), .. }, next), (ranks, filter))) => {
                Ok((Self { filter, firsts: Firsts::Ranked(ranks, firsts) }, next))
            }
            _ => Err(broken()),
        }
    }

    /// For any keys, with the chains.
    pub async fn scattered(coder: &Coder, keys: Keys<'_>) -> Result<(Self, Vec<u32>)> {
        let filter = (Spread::Scattered, keys.rows * MOST_FILTER_BITS_PER_ROW);
        let filled =
            Self::new(filter, Kind::Buckets(Buckets::scattered_over(keys.rows)), keys.codes(coder), keys).await?;
        Ok(filled.expect("only codes in order can crowd"))
    }

    /// From each of these codes, which are in order, to its first position. It is made without a pause.
    pub fn at_once(sorted: &[u32]) -> Self {
        let (rows, codes) = (sorted.len(), sorted.last().map_or(0, |&last| u64::from(last) + 1));
        let (bits, (_, buckets)) = (rows * MOST_FILTER_BITS_PER_ROW, Buckets::scattered_over(rows));
        let fill = |filter, buckets| {
            let firsts = Firsts::Buckets(Buckets::unlinked(rows, buckets));
            let (mut index, mut passed) = (Self { filter: BloomFilter::new(filter), firsts }, 0);
            let add = |range: Range<usize>| {
                index.add(range.start, &vectors::map(&sorted[range], u64::from), rows, &mut passed).is_some()
            };
            in_batches(rows).rev().all(add).then_some(index)
        };
        fill(Spread::in_order(codes, bits), Spread::in_order(codes, buckets))
            .or_else(|| fill((Spread::Scattered, bits), (Spread::Scattered, buckets)))
            .expect("only codes in order can crowd")
    }

    /// None if codes in order are too crowded. An array's filter is left to the caller.
    async fn new(
        filter: (Spread, usize),
        kind: Kind,
        codes_of: impl Fn(Range<usize>) -> Vec<u64> + Send + Sync + 'static,
        keys: Keys<'_>,
    ) -> Result<Option<(Self, Vec<u32>)>> {
        Ok(if keys.workers > 1 {
            Self::filled_by_all(filter, kind, codes_of, keys).await?
        } else {
            let empty = || match kind {
                Kind::Unneeded => Firsts::Unneeded,
                Kind::Array(places) => Firsts::Array(repeated(NONE, places)),
                Kind::Buckets(buckets) => Firsts::Buckets(Buckets::unlinked(keys.rows, buckets)),
            };
            let firsts = watched(memory::check, || Ok(empty()))?;
            Self { filter: BloomFilter::new(filter), firsts }.filled(codes_of, keys.rows).await
        })
    }

    async fn filled_by_all(
        (spread, bits): (Spread, usize),
        kind: Kind,
        codes_of: impl Fn(Range<usize>) -> Vec<u64> + Send + Sync + 'static,
        keys: Keys<'_>,
    ) -> Result<Option<(Self, Vec<u32>)>> {
        let can_crowd = spread != Spread::Scattered;
        let layout = Layout {
            rows: keys.rows,
            lists: match kind {
                Kind::Unneeded => None,
                Kind::Array(places) => Some((Spread::InOrder { shift_bits: 0 }, places)),
                Kind::Buckets(buckets) => Some(buckets),
            },
            has_entries: matches!(kind, Kind::Buckets(_)),
            filter: (!matches!(kind, Kind::Array(_))).then_some((spread, bits / 64 + 1)),
            most_codes_per_list: if can_crowd { MOST_PASSED + 1 } else { usize::MAX },
        };
        let Linked { heads, entries, words, next, passed } = linking::link(layout, keys.workers, codes_of).await?;
        let firsts = match kind {
            _ if can_crowd && passed > keys.rows * MOST_MEAN_PASSED => return Ok(None),
            Kind::Unneeded => Firsts::Unneeded,
            Kind::Array(_) => Firsts::Array(heads),
            Kind::Buckets((spread, _)) => Firsts::Buckets(Buckets::linked(spread, heads, entries)),
        };
        Ok(Some((Self { filter: BloomFilter { spread, words }, firsts }, next)))
    }

    pub fn held_bytes(&self) -> usize {
        size_of_val(self.filter.words.as_slice())
            + match &self.firsts {
                Firsts::Unneeded | Firsts::Identity(_) => 0,
                Firsts::Sorted(sorted) => sorted.held_bytes(),
                Firsts::Array(firsts) => size_of_val(firsts.as_slice()),
                Firsts::Ranked(ranks, firsts) => ranks.held_bytes() + size_of_val(firsts.as_slice()),
                Firsts::Buckets(buckets) => buckets.held_bytes(),
            }
    }

    /// Rows go in from the last, so that a chain leads forward through memory. None if codes in order are too crowded.
    async fn filled(mut self, codes_of: impl Fn(Range<usize>) -> Vec<u64>, rows: usize) -> Option<(Self, Vec<u32>)> {
        let (mut next, mut all_passed) = (Vec::new(), 0);
        for range in in_batches(rows).rev() {
            let replaced = self.add(range.start, &codes_of(range.clone()), rows, &mut all_passed)?;
            if replaced.iter().fold(NONE, |all, row| all & row) != NONE {
                next.resize(rows, NONE);
                next[range].copy_from_slice(&replaced);
            }
            yield_if_due().await;
        }
        Some((self, next))
    }

    /// Adds the rows from `first` on, after all later `rows`. For each it gives the row that had its code, or `NONE`.
    fn add(&mut self, first: usize, codes: &[u64], rows: usize, all_passed: &mut usize) -> Option<Vec<u32>> {
        let (can_crowd, most_passed) = (self.filter.spread != Spread::Scattered, (rows - first) * MOST_MEAN_PASSED);
        if !matches!(self.firsts, Firsts::Array(_)) {
            self.filter.add(codes);
        }
        match &mut self.firsts {
            Firsts::Unneeded | Firsts::Ranked(..) | Firsts::Identity(_) | Firsts::Sorted(_) => Some(Vec::new()),
            Firsts::Array(firsts) => {
                let mut replaced = vec![NONE; codes.len()];
                for ((row, &code), replaced) in (first..first + codes.len()).zip(codes).zip(&mut replaced).rev() {
                    if code != NO_CODE {
                        *replaced = std::mem::replace(&mut firsts[code as usize], row as u32);
                    }
                }
                Some(replaced)
            }
            Firsts::Buckets(buckets) => buckets.link(first, codes, |passed| {
                *all_passed += passed;
                can_crowd && (passed > MOST_PASSED || *all_passed > most_passed)
            }),
        }
    }

    /// Which keys may be there.
    #[inline]
    pub fn possible_matches<K: Copy>(&self, keys: &[K], code: impl Fn(K) -> u64 + Copy) -> BooleanBuffer {
        let passed = match &self.firsts {
            &Firsts::Identity(codes) => vectors::bits_where(keys, keys, move |key, _| code(key) < codes),
            Firsts::Sorted(sorted) => match sorted.merge(keys, code) {
                Ok(found) => vectors::bits_where(&found, &found, |at, _| at != NONE),
                Err(hashed) => hashed.filter.test(keys, code),
            },
            _ => self.filter.test(keys, code),
        };
        BooleanBuffer::new(passed.into(), 0, keys.len())
    }

    /// Codes in order, each with its first row. If only keys matter, any row stands for it. With `uses_filter`, most
    /// codes that are absent are left out.
    pub fn find<K: Pod>(&self, keys: &[K], code: impl Fn(K) -> u64 + Copy, uses_filter: bool) -> Pairs {
        let passed = || positions(&self.possible_matches(keys, code));
        let (probe, keys) = match &self.firsts {
            Firsts::Sorted(sorted) => return sorted.find(keys, code, uses_filter),
            Firsts::Unneeded => (passed(), Cow::from(&[])),
            firsts if uses_filter && !matches!(firsts, Firsts::Identity(_)) => {
                let probe = passed();
                let keys = vectors::gather(keys, &probe);
                (probe, keys.into())
            }
            _ => ((0..keys.len() as u32).collect(), keys.into()),
        };
        let build = match &self.firsts {
            Firsts::Unneeded | Firsts::Sorted(_) => vec![0; probe.len()],
            &Firsts::Identity(codes) => {
                vectors::map(&keys, move |key| if code(key) < codes { code(key) as u32 } else { NONE })
            }
            Firsts::Ranked(ranks, firsts) if firsts.is_empty() => ranks.of(&self.filter.words, &keys, code),
            Firsts::Array(firsts) => {
                let firsts = Clamped::new(firsts);
                vectors::map(&keys, move |key| firsts.at_wide(code(key)))
            }
            Firsts::Ranked(ranks, firsts) => vectors::gather(firsts, &ranks.of(&self.filter.words, &keys, code)),
            Firsts::Buckets(buckets) => buckets.find(&vectors::map(&keys, code)),
        };
        Pairs { probe, build }
    }
}

impl BloomFilter {
    fn new((spread, bits): (Spread, usize)) -> Self {
        Self { spread, words: vec![0; bits / 64 + 1] }
    }

    /// A bit for each key, set if it may be there.
    #[inline]
    fn test<K: Copy>(&self, keys: &[K], code: impl Fn(K) -> u64) -> Vec<u64> {
        let (words, bits) = (Clamped::new(&self.words), self.words.len() * 64);
        let is_set = move |bit: usize| words.at_wide(bit as u64 / 64) >> (bit % 64) & 1 == 1;
        with_spread!(self.spread, |place| vectors::bits_where(keys, keys, move |key, _| is_set(place(code(key), bits))))
    }

    fn add(&mut self, codes: &[u64]) {
        let (spread, words) = (self.spread, self.words.as_mut_slice());
        let bits = words.len() * 64;
        let places = with_spread!(spread, |place| vectors::map(codes, move |code| place(code, bits)));
        let mut set = |at: usize| words[places[at] / 64] |= u64::from(codes[at] != NO_CODE) << (places[at] % 64);
        // Neighbours often share a word, and each would wait for the store of the last.
        let quarter = codes.len() / 4;
        (0..quarter).for_each(|at| (0..4).for_each(|part| set(part * quarter + at)));
        (4 * quarter..codes.len()).for_each(set);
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

    /// As `drop_unmatched`, where none of a batch's `rows` has two pairs.
    pub fn drop_unmatched_of(&mut self, rows: usize) {
        if self.probe.len() < rows {
            self.drop_unmatched();
        } else if has_none(&self.build) {
            self.probe = self.matched();
            self.build = vectors::gather(&self.build, &self.probe);
        }
    }

    fn matched(&self) -> Vec<u32> {
        vectors::positions(&vectors::bits_where(&self.build, &self.build, |row, _| row != NONE))
    }

    pub fn drop_unmatched(&mut self) {
        if has_none(&self.build) {
            self.keep(&self.matched());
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
    use std::{collections::BTreeSet, convert::identity, sync::Arc};

    use arrow::array::Int64Array;
    use model::hash::remix;

    use super::*;

    /// Whether one worker and several agree that the keys keep their order.
    async fn keeps_order(keys: impl Iterator<Item = u64> + Clone) -> bool {
        let alone = keeps_order_with(1, keys.clone()).await;
        assert_eq!(keeps_order_with(4, keys).await, alone);
        alone
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
    async fn several_workers_chain_every_row_once_under_its_key() {
        let (rows, hot) = (300_000, |row: u64| if row.is_multiple_of(3) { 5 } else { remix(row, 1) % 100_000 });
        for key_of in [|row| row, |row| row / 4, hot] {
            // An array, ranks, buckets in order, and hashed buckets.
            for change in [|key: u64| key, |key| key * 31, |key| key * 500, |key| key + (key % 2) * (1 << 50)] {
                let keys: Int64Array =
                    (0..rows).map(|row| (row % 11 > 0).then(|| change(key_of(row)) as i64)).collect();
                let ranges = KeyRanges::from_zero(keys.iter().flatten().max().unwrap());
                let ((coder, codes), columns) = (ranges.packed().unwrap(), &[Arc::new(keys.clone()) as _]);
                let all = Keys { columns, rows: rows as usize, workers: 4 };
                let (index, next) = Index::packed(&coder, codes, all, &ranges).await.unwrap();
                let distinct = Vec::from_iter(BTreeSet::from_iter(keys.iter().flatten().map(|key| key as u64)));
                let (found, mut chained) = (index.find(&distinct, identity, true), Vec::new());
                for (at, first) in found.probe.into_iter().zip(found.build) {
                    let chain = std::iter::successors(Some(first), |&row| {
                        next.get(row as usize).copied().filter(|&it| it != NONE)
                    });
                    chained.extend(
                        chain.inspect(|&row| assert_eq!(keys.value(row as usize) as u64, distinct[at as usize])),
                    );
                }
                chained.sort_unstable();
                assert!(chained.into_iter().eq((0..rows as u32).filter(|row| row % 11 > 0)));
            }
        }
    }

    /// Also checks that every key is found, and none beside it.
    async fn keeps_order_with(workers: usize, keys: impl Iterator<Item = u64>) -> bool {
        let mut keys: Vec<_> = keys.map(|key| key * 2).collect();
        // Keys that ascend would need no hash table.
        keys.reverse();
        let ranges = KeyRanges::from_zero(*keys.iter().max().unwrap() as i64);
        let array = Arc::new(Int64Array::from_iter_values(keys.iter().map(|&key| key as i64)));
        let (coder, codes) = ranges.packed().unwrap();
        let (index, _) =
            Index::packed(&coder, codes, Keys { columns: &[array], rows: keys.len(), workers }, &ranges).await.unwrap();
        for uses_filter in [false, true] {
            let mut found = index.find(
                &Vec::from_iter(keys.iter().flat_map(|&key| [key, key + 1]).chain([1 << 60, NO_CODE])),
                identity,
                uses_filter,
            );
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
        // Ranks cannot crowd.
        assert!(keeps_order((0..40_000).map(|key| key / 100 * 1024 + key % 100)).await);
        // One crowded bucket, and then many buckets that are each a little crowded.
        assert!(!keeps_order(of_one_node.chain(4_000_000..4_000_100)).await);
        assert!(!keeps_order((0..40_000).map(|key| key / 10 * 1024 + key % 10)).await);
    }
}
