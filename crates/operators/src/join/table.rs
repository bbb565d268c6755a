//! The build rows in memory, with their index and what has become of them.

use std::{
    collections::BTreeSet,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use arrow::{
    array::{Array, ArrayRef, AsArray, RecordBatch, UInt32Array},
    buffer::BooleanBuffer,
    datatypes::{Int32Type, Int64Type},
};
use model::{Error, Result, form};
use parking_lot::Mutex;

use super::{
    codes::{Coder, KeyRanges, forget_unequal},
    columns::{as_entries, put_together},
    index::{Index, Keys, Pairs, in_batches},
    packed::{Packed, are_scattered},
    probe::{alone, most_alone},
    search::Indexes,
    shape::{Shape, Source},
};
use crate::{
    batch::{Widths, canonical_columns, fitting_rows, is_copied},
    buckets::NONE,
    cells::offset_bytes,
    limits::{Budget, Limits},
    workers::yield_if_due,
};

/// Two of a billion keys share a hash for one seed in twenty.
const MOST_SEEDS: usize = 16;

pub struct Table {
    /// Its keys are flat. The other columns may have any form.
    pub batch: RecordBatch,
    /// For each column that is delivered as a dictionary over the rows of the table.
    entries: Vec<Option<ArrayRef>>,
    /// For each column that has room to be packed. That is done when rows from all over it are first picked.
    packed: Vec<Option<OnceLock<Option<Packed>>>>,
    /// Of the columns that are gathered.
    pub widths: Widths,
    coder: Coder,
    /// Canonical, and only if the coder hashes.
    hashed_keys: Vec<ArrayRef>,
    index: Index,
    /// For each row, the next one with the same key. Empty if all keys differ.
    pub next: Vec<u32>,
    /// Only if the condition has access paths, and some key repeats.
    pub indexes: Option<Indexes>,
    /// Which rows have had a match. Empty if that does not matter.
    matched: Vec<AtomicBool>,
    /// Rows before this one have been handed out by `next_leftovers`.
    leftovers_from: Mutex<usize>,
    _budget: Arc<Budget>,
}

impl Table {
    /// `budget` must cover the batches, `index_bytes`, `copied_bytes` and `search_bytes`.
    pub async fn new(
        shape: &Shape,
        batches: Vec<RecordBatch>,
        ranges: &KeyRanges,
        search_bytes: usize,
        workers: usize,
        mut budget: Budget,
    ) -> Result<Self> {
        let batch = put_together(shape, batches, budget.account(), workers).await?;
        let (rows, rows_bytes) = (batch.num_rows(), memory::held_bytes(&batch));
        let keys = canonical_columns(&batch, &shape.build.keys);
        let all = Keys { columns: &keys, rows, workers };
        let (coder, index, next) = match ranges.packed() {
            Some((coder, codes)) => {
                let (index, next) = Index::packed(&coder, codes, all, ranges).await?;
                (coder, index, next)
            }
            None => hash_without_collisions(shape, all).await?,
        };
        let hashed_keys = if matches!(coder, Coder::Hashed { .. }) { keys } else { Vec::new() };
        let tracked_rows = if shape.build.role.tracks_matches() { rows } else { 0 };
        let copies_bytes = if hashed_keys.is_empty() { 0 } else { copied_bytes(&shape.build.keys, &batch) };
        let indexes = shape.paths().filter(|_| !next.is_empty()).map(Indexes::new);
        let rows_bytes = rows_bytes + if indexes.is_some() { search_bytes } else { 0 };
        let mut bytes = rows_bytes + copies_bytes + index.held_bytes() + size_of_val(next.as_slice()) + tracked_rows;
        budget.resize(bytes);
        let room_to_pack = |(at, column): (usize, &ArrayRef)| {
            let packed_bytes = Some(Packed::most_bytes(column)).filter(|&bytes| bytes > 0)?;
            let is_picked = shape.gathered().any(|source| source == Source::Build(at));
            let fits =
                is_picked && bytes + packed_bytes <= budget.most_bytes() && budget.try_resize(bytes + packed_bytes);
            bytes += if fits { packed_bytes } else { 0 };
            fits.then(OnceLock::new)
        };
        let packed = batch.columns().iter().enumerate().map(room_to_pack).collect();

        let gathered = shape.gathered().filter_map(|source| match source {
            Source::Build(at) => Some(batch.column(at)),
            _ => None,
        });
        let budget = Arc::new(budget);
        Ok(Self {
            entries: batch.columns().iter().map(|column| as_entries(column, &budget)).collect(),
            packed,
            widths: Widths::new(gathered),
            batch,
            coder,
            hashed_keys,
            index,
            next,
            indexes,
            matched: (0..tracked_rows).map(|_| AtomicBool::new(false)).collect(),
            leftovers_from: Mutex::new(0),
            _budget: budget,
        })
    }

    pub fn rows(&self) -> usize {
        self.batch.num_rows()
    }

    /// These rows of the column at `at`, in any form.
    pub fn pick(&self, at: usize, rows: &UInt32Array) -> Result<ArrayRef> {
        let column = self.batch.column(at);
        if let Some(packed) = self.packed[at].as_ref().filter(|_| are_scattered(rows.values()))
            && let Some(packed) = packed.get_or_init(|| Packed::new(column))
        {
            return Ok(packed.pick(column, rows));
        }
        match &self.entries[at] {
            Some(entries) => Ok(form::dictionary(rows.clone(), entries.clone())),
            None => expression::take(column, rows),
        }
    }

    /// The rows of these canonical keys that have a match, in order, each with its first. If only keys matter, any row
    /// stands for that.
    ///
    /// `selective` remembers between batches whether many keys are absent. Only then does the Bloom filter pay.
    pub fn find(&self, keys: &[ArrayRef], rows: usize, selective: &mut bool) -> Pairs {
        let (index, plain) = (&self.index, keys.first().filter(|key| key.null_count() == 0));
        let mut found = match self.coder.only_offset().zip(plain) {
            Some((least, key)) if let Some(key) = key.as_primitive_opt::<Int32Type>() => {
                index.find(key.values(), move |it| i64::from(it).wrapping_sub(least) as u64, *selective)
            }
            Some((least, key)) if let Some(key) = key.as_primitive_opt::<Int64Type>() => {
                index.find(key.values(), move |it| it.wrapping_sub(least) as u64, *selective)
            }
            _ => index.find(&self.coder.codes(keys, rows), std::convert::identity, *selective),
        };
        forget_unequal(keys, &self.hashed_keys, &mut found);
        found.drop_unmatched_of(rows);
        *selective = found.probe.len() < rows / 2;
        found
    }

    /// The rows of these canonical keys that may have a match.
    pub fn possible_matches(&self, keys: &[ArrayRef]) -> BooleanBuffer {
        let (key, index) = (&keys[0], &self.index);
        let passed = match (
            self.coder.only_offset(),
            key.as_primitive_opt::<Int32Type>(),
            key.as_primitive_opt::<Int64Type>(),
        ) {
            (Some(least), Some(key), _) => {
                index.possible_matches(key.values(), move |it| (i64::from(it) - least) as u64)
            }
            (Some(least), _, Some(key)) => {
                index.possible_matches(key.values(), move |it| it.wrapping_sub(least) as u64)
            }
            _ => return index.possible_matches(&self.coder.codes(keys, key.len()), std::convert::identity),
        };
        key.nulls().map_or(passed.clone(), |valid| &passed & valid.inner())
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
        // Reading first keeps the cache line shared among the workers.
        if !self.is_matched(row) {
            self.matched[row as usize].store(true, Relaxed);
        }
    }

    /// Once all probing is over: some of the build rows that are delivered by themselves. Workers share the work.
    pub fn next_leftovers(&self, shape: &Shape, limits: &Limits) -> Result<Option<RecordBatch>> {
        let rows = {
            let mut from = self.leftovers_from.lock();
            let start = *from;
            let end = self.matched.len().min(start + most_alone(shape, Source::Build, limits));
            *from += fitting_rows(start..end, self.widths.most_bytes, |row| self.widths.of(row), limits);
            start..*from
        };
        let matched: Vec<_> = rows.clone().map(|row| self.is_matched(row as u32)).collect();
        let leftovers = || alone(shape, Source::Build, &self.batch.slice(rows.start, rows.len()), &matched);
        (!rows.is_empty()).then(leftovers).transpose()
    }
}

/// The most that the canonical copies of the keys of these build rows take.
pub fn copied_bytes(keys: &[usize], batch: &RecordBatch) -> usize {
    let copied =
        BTreeSet::from_iter(keys).into_iter().map(|&at| batch.column(at)).filter(|it| is_copied(it.data_type()));
    let offsets_bytes =
        |array: &ArrayRef| if array.data_type().is_primitive() { 0 } else { array.len() * offset_bytes(array) };
    copied.map(|array| expression::values_bytes(array) + offsets_bytes(array)).sum()
}

/// Tries seeds until no two different keys share a hash. Then a probe need only compare the first row of a chain.
async fn hash_without_collisions(shape: &Shape, keys: Keys<'_>) -> Result<(Coder, Index, Vec<u32>)> {
    'seeds: for _ in 0..MOST_SEEDS {
        let coder = Coder::hashed(shape);
        let (index, next) = Index::scattered(&coder, keys).await?;
        for range in in_batches(next.len()) {
            let mut equal =
                Pairs { probe: range.clone().map(|row| row as u32).collect(), build: next[range.clone()].to_vec() };
            forget_unequal(keys.columns, keys.columns, &mut equal);
            if equal.build != next[range] {
                continue 'seeds;
            }
            yield_if_due().await;
        }
        return Ok((coder, index, next));
    }
    Err(Error::internal("the keys of a join collide under every seed"))
}
