//! A condition on the ids of rows. It is exact, unlike a runtime filter.
//!
//! Inlined deletions change with every commit, so a bit for each row of each segment, as vectors get, would be out of date
//! before it was used again. A scan instead tests the rows that its cheap conditions have left. Where it has tested all
//! rows of a group, it notes which it dropped, for as long as the same ids lie within the group's bounds.

use std::{
    ops,
    sync::{Arc, OnceLock},
};

use arrow::{
    array::{AsArray, BooleanBufferBuilder, RecordBatch},
    buffer::BooleanBuffer,
    datatypes::Int64Type,
};
use model::{RowId, RowIds, SegmentKind, Type, Value, Version, form::flatten, schema_of};
use statistics::Range;
use xxhash_rust::xxh3::Xxh3Default;

use crate::{
    Fingerprint, ScanRequest, SegmentFile,
    index::Group,
    prune::{Holds, Test},
    request::{Check, Condition},
};

/// The sieve has this many bits for each id, so that few rows need a search.
const SIEVE_BITS_PER_ID: usize = 64;

/// Ids in their order, each with the version that deleted its row.
pub type DeletedIds = Arc<Vec<(RowId, Version)>>;

/// With more ids than one for so many rows, their digest costs about as much as a test of the rows.
const DIGESTED_ONE_IN: usize = 4;

/// The positions of the rows that a filter has dropped from a run of a segment's rows.
pub(crate) type DroppedRows = memory::Cache<Question, Arc<[u32]>>;

/// A run of rows in a file that stores their ids, and a digest of the deleted ids that may be among those.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct Question {
    file: Fingerprint,
    rows: ops::Range<u64>,
    ids: u128,
}

impl Question {
    /// Keeps the answer, and gives it.
    pub fn note(self, passed: &BooleanBuffer, known: &DroppedRows) -> Arc<[u32]> {
        let dropped = Arc::<[u32]>::from(model::form::positions(&!passed));
        known.replace(self, dropped.clone(), 2 * size_of::<(Self, Arc<[u32]>)>() + size_of_val(&dropped[..]));
        dropped
    }
}

pub struct IdFilter {
    /// In order, and without overlaps. They are made from `deleted` once there are many rows to test.
    ranges: OnceLock<Vec<RowIds>>,
    deleted: Vec<DeletedIds>,
    /// Later deletions do not count.
    seen_at: Version,
    /// Whether it passes the rows within them, or all others.
    passes_named: bool,
    /// A Bloom filter of one hash. It is made for the first batch that is worth it, if each range is one id.
    sieve: OnceLock<Option<Vec<u64>>>,
}

impl IdFilter {
    pub fn without(deleted: Vec<DeletedIds>, seen_at: Version) -> Self {
        Self { ranges: OnceLock::new(), deleted, seen_at, passes_named: false, sieve: OnceLock::new() }
    }

    /// The ranges must not overlap.
    pub fn only(mut ranges: Vec<RowIds>) -> Self {
        ranges.sort_by_key(|range| range.first);
        Self { ranges: ranges.into(), passes_named: true, ..Self::without(Vec::new(), Version::default()) }
    }

    pub fn memory_bytes(&self) -> usize {
        self.most_ranges() * (size_of::<RowIds>() + size_of::<(RowId, Version)>() + SIEVE_BITS_PER_ID / 4)
    }

    fn most_ranges(&self) -> usize {
        self.ranges.get().map_or_else(|| self.deleted.iter().map(|ids| ids.len()).sum(), Vec::len)
    }

    fn ranges(&self) -> &[RowIds] {
        self.ranges.get_or_init(|| {
            let seen = self.deleted.iter().flat_map(|ids| ids.iter()).filter(|(_, version)| *version <= self.seen_at);
            let mut ranges = Vec::with_capacity(self.most_ranges());
            ranges.extend(seen.map(|&(id, _)| RowIds { first: id, last: id }));
            // They come in a few sorted runs, which this sort only merges.
            ranges.sort_by_key(|range| range.first);
            ranges
        })
    }

    fn is_deleted(&self, id: RowId) -> bool {
        let has = |ids: &DeletedIds| ids.binary_search_by_key(&id, |it| it.0).is_ok_and(|at| ids[at].1 <= self.seen_at);
        self.deleted.iter().any(has)
    }

    /// `ids` has the two halves of each row's id.
    pub(crate) fn passes(&self, ids: &RecordBatch) -> BooleanBuffer {
        let halves = [0, 1].map(|half| flatten(ids.column(half)));
        let [writes, numbers] = halves.each_ref().map(|half| &half.as_primitive::<Int64Type>().values()[..]);
        let id_of = |row: usize| RowId { write: writes[row] as u64, number: numbers[row] as u64 };
        if self.ranges.get().is_none() && writes.len() * self.deleted.len() <= self.most_ranges() / 2 {
            return BooleanBuffer::collect_bool(writes.len(), |row| !self.is_deleted(id_of(row)));
        }
        let is_worth_a_sieve = 8 * writes.len() > self.ranges().len();
        let sieve = if is_worth_a_sieve { Some(self.sieve.get_or_init(|| self.sieve())) } else { self.sieve.get() };
        let sieve = sieve.and_then(Option::as_deref).unwrap_or(&[u64::MAX]);
        BooleanBuffer::collect_bool(writes.len(), |row| {
            let id = id_of(row);
            let (word, bit) = place_in_sieve(id, sieve.len());
            (sieve[word] & bit != 0 && !self.within(RowIds { first: id, last: id }).is_empty()) == self.passes_named
        })
    }

    /// For so many rows of a loaded segment, from the one at `position` on.
    pub(crate) fn passes_run(&self, file: &SegmentFile, position: u64, rows: usize) -> BooleanBuffer {
        let first = RowId { number: file.ids.first.number + position, ..file.ids.first };
        let last = RowId { number: first.number + rows as u64 - 1, ..first };
        let mut passed = BooleanBufferBuilder::new(rows);
        passed.append_n(rows, !self.passes_named);
        for range in self.within(RowIds { first, last }) {
            for number in range.first.max(first).number..=range.last.min(last).number {
                passed.set_bit((number - first.number) as usize, self.passes_named);
            }
        }
        passed.finish()
    }

    /// What decides which of these rows of the group pass. None if the answer is not worth keeping.
    pub(crate) fn question(&self, file: &SegmentFile, group: &Group, rows: ops::Range<usize>) -> Option<Question> {
        let named = self.within(ids_of(file, group).unwrap_or(file.ids));
        if self.passes_named || file.kind != SegmentKind::Compacted || named.len() * DIGESTED_ONE_IN > rows.len() {
            return None;
        }
        let mut digest = Xxh3Default::new();
        for RowIds { first, .. } in named {
            digest.update(&(u128::from(first.write) << 64 | u128::from(first.number)).to_le_bytes());
        }
        let rows = group.first_row + rows.start as u64..group.first_row + rows.end as u64;
        Some(Question { file: file.fingerprint, rows, ids: digest.digest128() })
    }

    pub(crate) fn holds(&self, file: &SegmentFile, group: &Group) -> Holds {
        let is_named = !self.within(ids_of(file, group).unwrap_or(file.ids)).is_empty();
        match (is_named, self.passes_named) {
            (true, _) => Holds::Perhaps,
            (false, true) => Holds::Never,
            (false, false) => Holds::Always,
        }
    }

    /// The ranges that overlap these ids.
    fn within(&self, ids: RowIds) -> &[RowIds] {
        let later = &self.ranges()[self.ranges().partition_point(|range| range.last < ids.first)..];
        &later[..later.partition_point(|range| range.first <= ids.last)]
    }

    fn sieve(&self) -> Option<Vec<u64>> {
        let mut words = vec![0; (self.ranges().len() * SIEVE_BITS_PER_ID / 64).next_power_of_two()];
        for range in self.ranges() {
            let (word, bit) = place_in_sieve(Some(range.first).filter(|&id| id == range.last)?, words.len());
            words[word] |= bit;
        }
        Some(words)
    }
}

impl ScanRequest {
    /// Adds a condition. It comes before any that can fail, since a row that it drops must not raise an error.
    pub fn with_ids(mut self, table_columns: usize, filter: Arc<IdFilter>) -> Self {
        let mut index_of = |position| {
            self.columns.iter().position(|&(listed, _)| listed == position).unwrap_or_else(|| {
                self.columns.push((position, Type::BigInt));
                self.columns.len() - 1
            })
        };
        let condition = Condition {
            stored_range: None,
            check: Check::Ids(filter),
            selectivity: Default::default(),
            test: Test::Constant(Holds::Perhaps),
            inputs: vec![index_of(table_columns), index_of(table_columns + 1)],
            schema: schema_of([Type::BigInt; 2]),
            guarded: false,
            reads_strings: false,
        };
        self.conditions.insert(self.conditions.partition_point(|other| !other.guarded), condition);
        self
    }
}

/// Bounds for the ids in a row group.
fn ids_of(file: &SegmentFile, group: &Group) -> Option<RowIds> {
    if file.kind == SegmentKind::Loaded {
        let id = |position| RowId { number: file.ids.first.number + position, ..file.ids.first };
        return Some(RowIds { first: id(group.first_row), last: id(group.first_row + group.rows as u64 - 1) });
    }
    let [writes, numbers] = group.chunks.last_chunk()?.each_ref().map(|chunk| match chunk.bounds.range {
        Some(Range { min: Value::Int(min), max: Value::Int(max) }) => Some((min as u64, max as u64)),
        _ => None,
    });
    let (writes, numbers) = writes.zip(numbers)?;
    Some(RowIds {
        first: RowId { write: writes.0, number: numbers.0 },
        last: RowId { write: writes.1, number: numbers.1 },
    })
}

/// `words` is a power of two.
fn place_in_sieve(id: RowId, words: usize) -> (usize, u64) {
    let hash = (id.number ^ id.write << 24).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    ((hash >> 34) as usize & (words - 1), 1 << (hash >> 58))
}
