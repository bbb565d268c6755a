//! The build rows of one access path: in buckets by the hash of their keys, and sorted within each.
//!
//! Binary search answers the bounds on the sorted value. An interval has a second value, its other end. For that, each
//! bucket has a Fenwick tree of maximums, which passes over any run of intervals that end too early in a few steps.

use std::{
    ops::Range,
    sync::atomic::{AtomicI64, Ordering::Relaxed},
};

use arrow::array::{Array, ArrayRef};
use model::{
    BATCH_ROWS, Comparison, Result,
    hash::{key_hashes, range_of, remix},
};

use super::{
    paths::{Axis, Path},
    scale::{Scale, sort_in_steps},
};
use crate::join::index::in_batches;

/// The rows of one node, and of one spilled partition, share parts of their key hashes. Under this seed they do not.
const SEED: u64 = 0x5ea2_c4ed;

/// About as many loads as a core can have under way.
const SEARCHES_IN_STEP: usize = 16;

pub struct PathIndex {
    /// Where each bucket's entries start, and where the last one's end.
    starts: Vec<u32>,
    pub entries: Vec<Entry>,
    /// One for each entry, or none.
    tree: Vec<Node>,
    /// Of the sorted value and of the second.
    pub scales: [Option<Scale>; 2],
    /// Whether a value has the ordinal of NULL, so that equal ordinals are not always ties.
    pub has_false_ties: bool,
    pub least_ordinal: i64,
}

#[derive(Clone, Copy, Default)]
pub struct Entry {
    pub ordinal: i64,
    pub row: u32,
    /// A part of the hash that does not choose the bucket.
    pub tag: u32,
}

/// Its numbers only fall, and one that is too high costs only time. So workers lower them without a lock.
struct Node {
    own: AtomicI64,
    /// Of the `span` nodes that end with this one.
    greatest: AtomicI64,
    /// Of all its bucket's nodes up to this one. It ends most searches right after their last match.
    greatest_so_far: i64,
}

/// The entries of one bucket that a probe row has yet to look at, from the last to the first.
#[derive(Clone, Copy)]
pub struct Stretch {
    bucket_start: u32,
    start: u32,
    end: u32,
}

pub fn bytes_per_row(path: &Path) -> usize {
    let scales = usize::from(path.sorted.is_some()) + usize::from(path.second.is_some());
    size_of::<Entry>() + (1 + scales) * size_of::<u32>() + if has_tree(path) { size_of::<Node>() } else { 0 }
}

fn has_tree(path: &Path) -> bool {
    path.second.is_some() || path.drops_matched
}

/// Of these rows of those `values` that are at `keys`.
pub fn hashes(keys: &[usize], values: &[ArrayRef], rows: Range<usize>) -> Vec<u64> {
    let keys: Vec<_> = keys.iter().map(|&at| values[at].slice(rows.start, rows.len())).collect();
    match keys.is_empty() {
        true => vec![0; rows.len()],
        false => key_hashes(&keys, rows.len()).into_iter().map(|hash| remix(hash, SEED)).collect(),
    }
}

impl PathIndex {
    pub fn new(path: &Path, values: &[ArrayRef], all_rows: usize) -> Result<Self> {
        let passing = path.build.passing(values, all_rows);
        let scale = |axis: &Axis| Scale::new(axis, &values[axis.value], passing.set_indices());
        let scales = [path.sorted.as_ref().map(scale).transpose()?, path.second.as_ref().map(scale).transpose()?];
        let count = passing.count_set_bits();
        let buckets = if path.build.keys.is_empty() { 1 } else { count.max(1) };

        // A counting sort: each bucket's position starts at its end, and falls to its start as it is filled.
        let mut starts = vec![0_u32; buckets + 1];
        for rows in in_batches(all_rows).filter(|_| count > 0) {
            memory::check()?;
            let hashes = hashes(&path.build.keys, values, rows.clone());
            passing
                .slice(rows.start, rows.len())
                .set_indices()
                .for_each(|at| starts[range_of(hashes[at], buckets)] += 1);
        }
        (0..buckets).for_each(|bucket| starts[bucket + 1] += starts[bucket]);
        let (mut entries, mut has_false_ties) = (vec![Entry::default(); count], false);
        for rows in in_batches(all_rows).filter(|_| count > 0) {
            memory::check()?;
            let (hashes, mut ordinals) = (hashes(&path.build.keys, values, rows.clone()), vec![0; rows.len()]);
            if let (Some(axis), Some(scale)) = (&path.sorted, &scales[0]) {
                let array = values[axis.value].slice(rows.start, rows.len());
                ordinals = scale.ordinals(&array)?;
                has_false_ties |= ordinals.iter().filter(|&&it| it == scale.of_null).count() > array.null_count();
            }
            for at in passing.slice(rows.start, rows.len()).set_indices() {
                let position = &mut starts[range_of(hashes[at], buckets)];
                *position -= 1;
                let row = (rows.start + at) as u32;
                entries[*position as usize] = Entry { ordinal: ordinals[at], row, tag: hashes[at] as u32 };
            }
        }
        let least_ordinal = entries.iter().map(|it| it.ordinal).min().unwrap_or(0);
        let mut index = Self { starts, entries, tree: Vec::new(), scales, has_false_ties, least_ordinal };
        if path.sorted.is_some() {
            index.sort_buckets()?;
        }
        if has_tree(path) {
            index.plant_trees(path.second.as_ref().map(|axis| &values[axis.value]))?;
        }
        Ok(index)
    }

    fn sort_buckets(&mut self) -> Result<()> {
        for ends in self.starts.windows(2) {
            let (start, end) = (ends[0] as usize, ends[1] as usize);
            if start / BATCH_ROWS != end / BATCH_ROWS {
                memory::check()?;
            }
            sort_in_steps(&mut self.entries[start..end], &|a, b| a.ordinal.cmp(&b.ordinal))?;
        }
        Ok(())
    }

    fn plant_trees(&mut self, second: Option<&ArrayRef>) -> Result<()> {
        self.tree.reserve_exact(self.entries.len());
        let mut bucket = 0;
        for entries in self.entries.chunks(BATCH_ROWS) {
            memory::check()?;
            let ordinals = match second.zip(self.scales[1].as_ref()) {
                Some((values, scale)) => {
                    scale.ordinals(&expression::take(values, &entries.iter().map(|it| it.row).collect())?)?
                }
                None => vec![0; entries.len()],
            };
            for ordinal in ordinals {
                let at = self.tree.len() as u32;
                bucket += self.starts[bucket + 1..].iter().take_while(|&&end| end <= at).count();
                let before = self.tree.last().filter(|_| at > self.starts[bucket]);
                let greatest_so_far = before.map_or(ordinal, |it| it.greatest_so_far.max(ordinal));
                self.tree.push(Node { own: ordinal.into(), greatest: ordinal.into(), greatest_so_far });
                self.refresh(self.starts[bucket], at);
            }
        }
        Ok(())
    }

    /// Computes a node's maximum anew from its children's.
    fn refresh(&self, bucket_start: u32, at: u32) {
        let node = &self.tree[at as usize];
        let children = (0..span(bucket_start, at).ilog2()).map(|level| &self.tree[(at - (1 << level)) as usize]);
        let greatest = children.map(|child| child.greatest.load(Relaxed)).fold(node.own.load(Relaxed), i64::max);
        node.greatest.store(greatest, Relaxed);
    }

    /// All entries of this hash's bucket.
    #[inline]
    pub fn bucket(&self, hash: u64) -> Stretch {
        let bucket = range_of(hash, self.starts.len() - 1);
        Stretch { bucket_start: self.starts[bucket], start: self.starts[bucket], end: self.starts[bucket + 1] }
    }

    /// False if the stretch is empty, or has only an entry of another key. It has no branch, as either is a coin toss.
    #[inline]
    pub fn may_hold(&self, stretch: &Stretch, tag: u32) -> bool {
        let last = self.entries[stretch.end.saturating_sub(1) as usize];
        (stretch.end > stretch.start + 1) | (stretch.end > stretch.start) & (last.tag == tag)
    }

    /// Leaves in each stretch the entries whose ordinals compare so with its limit.
    ///
    /// Several binary searches go in step, so that their loads wait for memory together (journal 1320).
    pub fn narrow(&self, stretches: &mut [Stretch], comparison: Comparison, limits: &[i64]) {
        let equal_is_before = matches!(comparison, Comparison::LessOrEqual | Comparison::Greater);
        let is_before = |at: u32, limit: i64| {
            let ordinal = self.entries[(at as usize).min(self.entries.len() - 1)].ordinal;
            (ordinal < limit) | (ordinal == limit) & equal_is_before
        };
        for (stretches, limits) in stretches.chunks_mut(SEARCHES_IN_STEP).zip(limits.chunks(SEARCHES_IN_STEP)) {
            // The first entry that is not before the limit is at `first`, or at most `length` after it.
            let mut searches = [(0, 0); SEARCHES_IN_STEP];
            searches.iter_mut().zip(&*stretches).for_each(|(search, it)| *search = (it.start, it.end - it.start));
            while searches.iter().any(|&(_, length)| length > 0) {
                for ((first, length), &limit) in searches.iter_mut().zip(limits) {
                    let half = *length / 2;
                    *first += std::hint::select_unpredictable(is_before(*first + half, limit), *length - half, 0);
                    *length = half;
                }
            }
            for (stretch, (first, _)) in stretches.iter_mut().zip(searches) {
                match comparison {
                    Comparison::Greater | Comparison::GreaterOrEqual => stretch.start = first,
                    _ => stretch.end = first,
                }
            }
        }
    }

    /// Takes from `stretch` its last entry whose second value is at least `least`, and all after that.
    ///
    /// Entries for which `is_spent` holds are passed over, and from then on cost nothing.
    #[inline]
    pub fn pop(&self, stretch: &mut Stretch, least: i64, is_spent: Option<impl Fn(u32) -> bool>) -> Option<Entry> {
        while !stretch.is_empty() {
            let at = stretch.end - 1;
            let Some(node) = self.tree.get(at as usize) else {
                stretch.end = at;
                return Some(self.entries[at as usize]);
            };
            if node.greatest_so_far < least {
                stretch.clear();
                break;
            }
            if node.greatest.load(Relaxed) < least {
                stretch.end -= span(stretch.bucket_start, at);
                continue;
            }
            stretch.end = at;
            if node.own.load(Relaxed) >= least {
                let entry = self.entries[at as usize];
                if !is_spent.as_ref().is_some_and(|is_spent| is_spent(entry.row)) {
                    return Some(entry);
                }
                node.own.store(i64::MIN, Relaxed);
            }
            if is_spent.is_some() {
                self.refresh(stretch.bucket_start, at);
            }
        }
        None
    }
}

impl Stretch {
    pub fn is_empty(&self) -> bool {
        self.end <= self.start
    }

    pub fn clear(&mut self) {
        self.end = self.start;
    }
}

/// How many nodes the one at `at` stands for: the lowest set bit of its number within its bucket, counted from one.
#[inline]
fn span(bucket_start: u32, at: u32) -> u32 {
    1 << (at - bucket_start + 1).trailing_zeros()
}
