//! One lane's groups, and each call's fold for every group.

use std::ops::Range;

use arrow::{
    array::{ArrayRef, RecordBatch},
    datatypes::SchemaRef,
};
use model::{Error, Result, SqlState, Type};

use super::{Call, Spec, keys::Keys};
use crate::{
    batch::{fitting_rows, new_batch},
    buckets::Buckets,
    cells::Cells,
    fold::{self, ALLOCATION_BYTES, Fold, WithFold},
    limits::{Budget, Limits},
};

/// A table is between half full and full.
pub const INDEX_BYTES_PER_GROUP: usize = 2 * Buckets::ENTRY_BYTES;

/// Groups are numbered by 32 bits.
const MOST_GROUPS: usize = 1 << 31;

/// While a list is moved to a larger one both exist. No list takes more than this for each group.
const MOVING_BYTES_PER_GROUP: usize = 24;

/// Codes, words and group numbers of the rows that are being added.
const SCRATCH_BYTES_PER_ROW: usize = 48;

/// One group cannot be spilled in parts. It may always be this large, and may never be larger than PostgreSQL's values.
const ONE_GROUP_BYTES: Range<usize> = 4 << 20..1 << 30;

pub struct Table<'a> {
    spec: &'a Spec,
    limits: &'a Limits,
    keys: Keys,
    folds: Vec<Box<dyn Folds>>,
    budget: Budget,
    /// The groups for which every list has room.
    capacity: usize,
    rows: usize,
}

impl<'a> Table<'a> {
    pub fn new(spec: &'a Spec, limits: &'a Limits, sharers: usize) -> Self {
        let (keys, folds) = (Keys::new(&spec.keys), spec.calls.iter().map(new_folds).collect());
        Self { spec, limits, keys, folds, budget: limits.budget(sharers), capacity: 0, rows: 0 }
    }

    pub fn groups(&self) -> usize {
        self.keys.groups()
    }

    /// That were added.
    pub fn rows(&self) -> usize {
        self.rows
    }

    /// Room is made for the worst case, in which every row starts a group. Rows are added this many at a time, so that
    /// even the floor holds a few such steps.
    pub fn step_rows(&self) -> usize {
        match self.spec.keys.is_empty() {
            true => self.limits.batch_rows,
            false => (self.limits.floor_bytes / 4 / (self.group_bytes() + SCRATCH_BYTES_PER_ROW)).max(1),
        }
    }

    pub fn group_bytes(&self) -> usize {
        self.keys.group_bytes() + self.folds.iter().map(|folds| folds.group_bytes()).sum::<usize>()
    }

    fn held_bytes(&self) -> usize {
        self.keys.held_bytes() + self.folds.iter().map(|folds| folds.held_bytes()).sum::<usize>()
    }

    fn needed_capacity(&self, batch: &RecordBatch) -> usize {
        if self.spec.keys.is_empty() { 1 } else { self.groups() + batch.num_rows() }
    }

    /// Reserves all that adding `batch` can take at its peak, if that is granted.
    pub fn try_make_room(&mut self, batch: &RecordBatch) -> bool {
        let heap_args = self.spec.calls.iter().zip(&self.folds).filter(|(_, folds)| folds.uses_heap());
        let heap_bytes = |at| 2 * Cells::new(batch.column(at)).varying_bytes() + batch.num_rows() * ALLOCATION_BYTES;
        let bytes = self.held_bytes()
            + self.keys.next_allocations_bytes(batch)
            + heap_args.filter_map(|(call, _)| call.arg).map(heap_bytes).sum::<usize>()
            + batch.num_rows() * SCRATCH_BYTES_PER_ROW;
        let needed = self.needed_capacity(batch);
        if needed <= self.capacity {
            return self.budget.try_resize(bytes);
        }
        for capacity in [self.capacity * 2, self.capacity / 4 * 5].map(|capacity| capacity.max(needed)) {
            let more_bytes = (capacity - self.capacity) * self.group_bytes() + self.capacity * MOVING_BYTES_PER_GROUP;
            if capacity <= MOST_GROUPS && self.budget.try_resize(bytes + more_bytes) {
                self.grow(capacity);
                return true;
            }
        }
        false
    }

    fn grow(&mut self, capacity: usize) {
        self.keys.grow(capacity);
        self.folds.iter_mut().for_each(|folds| folds.grow(capacity));
        self.capacity = capacity;
    }

    /// Takes the memory even if no room was made.
    pub fn add(&mut self, batch: &RecordBatch) -> Result<()> {
        if self.needed_capacity(batch) > self.capacity {
            self.grow(self.needed_capacity(batch));
        }
        let groups = self.keys.groups_of(batch);
        for (call, folds) in self.spec.calls.iter().zip(&mut self.folds) {
            memory::check()?;
            folds.add(self.keys.groups(), &groups, &argument(call, batch));
        }
        self.rows += batch.num_rows();
        let held_bytes = self.held_bytes();
        self.budget.resize(held_bytes + batch.num_rows() * SCRATCH_BYTES_PER_ROW);
        if self.groups() == 1 && held_bytes > ONE_GROUP_BYTES.start {
            let room_bytes = self.limits.account.share_bytes() / 2;
            if self.folds.iter().map(|folds| folds.heap_bytes(0)).sum::<usize>()
                > room_bytes.clamp(ONE_GROUP_BYTES.start, ONE_GROUP_BYTES.end)
            {
                return Err(Error::new(SqlState::OUT_OF_MEMORY, "the result for one group does not fit into memory")
                    .with_hint("Aggregate fewer or shorter strings in each group, or give the nodes more memory."));
            }
        }
        Ok(())
    }

    /// An aggregation without keys has its one group even if it had no rows.
    pub fn ensure_one_group(&mut self) {
        self.keys.ensure_one_group();
        self.folds.iter_mut().for_each(|folds| folds.resize(1));
    }

    pub fn into_states(mut self) -> impl Iterator<Item = Result<RecordBatch>> + Send {
        self.keys.free_index();
        self.budget.resize(self.held_bytes());
        let (schema, mut start) = (self.spec.states_schema(), 0);
        std::iter::from_fn(move || {
            let groups = start..start + self.fitting_groups(start);
            start = groups.end;
            (!groups.is_empty()).then(|| self.states(&schema, groups))
        })
    }

    fn fitting_groups(&self, start: usize) -> usize {
        let fixed_bytes = self.group_bytes() - Buckets::ENTRY_BYTES;
        let varies = self.keys.varies() || self.folds.iter().any(|folds| folds.uses_heap());
        let bytes_of = |group| {
            let heap_bytes = self.folds.iter().map(|folds| folds.heap_bytes(group));
            fixed_bytes + self.keys.varying_bytes(group) + heap_bytes.sum::<usize>()
        };
        fitting_rows(start..self.groups(), if varies { usize::MAX } else { fixed_bytes }, bytes_of, self.limits)
    }

    fn states(&self, schema: &SchemaRef, groups: Range<usize>) -> Result<RecordBatch> {
        let calls = self.spec.calls.iter().zip(&self.folds);
        let results = calls.map(|(call, folds)| memory::check().and(folds.finish(groups.clone(), call.ty)));
        new_batch(schema, self.keys.arrays(groups.clone()).chain(results).collect::<Result<_>>()?, groups.len())
    }
}

/// Each row as a group of its own, with no hashing.
pub fn states_of_single_rows(spec: &Spec, batch: &RecordBatch) -> Result<RecordBatch> {
    let rows = batch.num_rows();
    let groups: Vec<_> = (0..rows as u32).collect();
    let results = spec.calls.iter().map(|call| {
        memory::check()?;
        let mut folds = new_folds(call);
        folds.add(rows, &groups, &argument(call, batch));
        folds.finish(0..rows, call.ty)
    });
    let keys = spec.keys.iter().map(|&(at, _)| Ok(batch.column(at).clone()));
    new_batch(&spec.states_schema(), keys.chain(results).collect::<Result<_>>()?, rows)
}

fn argument(call: &Call, batch: &RecordBatch) -> ArrayRef {
    call.arg.map_or_else(|| fold::no_argument(batch.num_rows()), |at| batch.column(at).clone())
}

/// One call's fold for every group, whatever the type of the fold.
trait Folds: Send + Sync {
    fn group_bytes(&self) -> usize;
    fn uses_heap(&self) -> bool;
    fn heap_bytes(&self, group: usize) -> usize;
    fn held_bytes(&self) -> usize;
    fn grow(&mut self, capacity: usize);
    fn resize(&mut self, group_count: usize);
    fn add(&mut self, group_count: usize, groups: &[u32], arg: &ArrayRef);
    fn finish(&self, groups: Range<usize>, ty: Type) -> Result<ArrayRef>;
}

fn new_folds(call: &Call) -> Box<dyn Folds> {
    struct Maker;
    impl WithFold for Maker {
        type Made = Box<dyn Folds>;

        fn with<F: Fold>(self) -> Self::Made {
            Box::new(FoldList::<F> { folds: Vec::new(), heap_bytes: 0 })
        }
    }
    fold::choose(call.function, call.ty, Maker)
}

struct FoldList<F> {
    folds: Vec<F>,
    heap_bytes: usize,
}

impl<F: Fold> Folds for FoldList<F> {
    fn group_bytes(&self) -> usize {
        size_of::<F>()
    }

    fn uses_heap(&self) -> bool {
        F::USES_HEAP
    }

    fn heap_bytes(&self, group: usize) -> usize {
        self.folds[group].heap_bytes()
    }

    fn held_bytes(&self) -> usize {
        self.folds.capacity() * size_of::<F>() + self.heap_bytes
    }

    fn grow(&mut self, capacity: usize) {
        self.folds.reserve_exact(capacity - self.folds.len());
    }

    fn resize(&mut self, group_count: usize) {
        self.folds.resize_with(group_count, F::default);
    }

    fn add(&mut self, group_count: usize, groups: &[u32], arg: &ArrayRef) {
        self.resize(group_count);
        self.heap_bytes = self.heap_bytes.saturating_add_signed(F::add(&mut self.folds, groups, arg));
    }

    fn finish(&self, groups: Range<usize>, ty: Type) -> Result<ArrayRef> {
        F::finish(&self.folds[groups], ty)
    }
}
