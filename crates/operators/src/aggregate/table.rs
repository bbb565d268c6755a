//! One worker's groups, and each call's accumulator for every group.

use std::ops::Range;

use arrow::{
    array::{ArrayRef, RecordBatch, UInt32Array},
    datatypes::SchemaRef,
};
use model::{Error, Result, SqlState, form};

use super::{
    Call, Spec,
    accumulators::{Accumulators, new_accumulators},
    dense::DenseGroups,
    key_ranges::{Bounds, widen},
    keys::{Keys, as_key},
    runs::Runs,
};
use crate::{
    accumulator::{self, ALLOCATION_BYTES},
    batch::{fitting_rows, new_batch},
    buckets::{Buckets, has_none},
    cells::bounds_of,
    few_groups::FewGroups,
    limits::{Budget, Limits, is_ample},
};

/// A table is between half full and full.
pub const INDEX_BYTES_PER_GROUP: usize = 2 * Buckets::ENTRY_BYTES;

/// Groups are numbered by 32 bits.
pub const MOST_GROUPS: usize = 1 << 31;

/// A smaller table grows fourfold, so that its groups are moved less often.
const QUICK_GROWTH_GROUPS: usize = 1 << 18;

/// While a list is moved to a larger one both exist. No list takes more than this for each group.
pub const MOVING_BYTES_PER_GROUP: usize = 24;

/// Codes, words and group numbers of the rows that are being added.
pub const SCRATCH_BYTES_PER_ROW: usize = 48;

/// One group cannot be spilled in parts. It may always be this large, and may never be larger than PostgreSQL's values.
const ONE_GROUP_BYTES: Range<usize> = 4 << 20..1 << 30;

pub struct Table<'a> {
    spec: &'a Spec,
    limits: &'a Limits,
    keys: Keys,
    dense: DenseGroups,
    accumulators: Vec<Box<dyn Accumulators>>,
    budget: Budget,
    /// The groups for which every list has room.
    capacity: usize,
    rows: usize,
    /// The groups that `states_of_runs` would have made of those rows, or more.
    runs: usize,
}

impl<'a> Table<'a> {
    pub fn new(spec: &'a Spec, limits: &'a Limits, sharers: usize) -> Self {
        let (keys, accumulators) = (Keys::new(&spec.keys), spec.calls.iter().map(new_accumulators).collect());
        Self {
            spec,
            limits,
            keys,
            dense: DenseGroups::default(),
            accumulators,
            budget: limits.budget(sharers),
            capacity: 0,
            rows: 0,
            runs: 0,
        }
    }

    pub fn share_among(&mut self, tables: usize) {
        self.budget.share_among(tables);
    }

    /// See `DenseGroups::expecting`.
    pub fn expect(&mut self, bounds: &[(i64, i64)], rows: usize) {
        self.dense = DenseGroups::expecting(bounds, rows);
    }

    /// Of keys that are all integers.
    pub fn key_bounds(&self) -> Result<Bounds> {
        let mut bounds = vec![None; self.spec.keys.len()];
        for first in (0..self.groups()).step_by(self.limits.batch_rows) {
            memory::check()?;
            let keys = self.keys.arrays(first..self.groups().min(first + self.limits.batch_rows));
            widen(&mut bounds, keys.map(|key| Ok(bounds_of(&key?))).collect::<Result<Bounds>>()?);
        }
        Ok(bounds)
    }

    pub fn groups(&self) -> usize {
        self.keys.groups()
    }

    /// That were added.
    pub fn rows(&self) -> usize {
        self.rows
    }

    /// Whether it has reduced its rows hardly more than `states_of_runs` would.
    pub fn is_futile(&self) -> bool {
        self.groups() > self.runs / 10 * 9
    }

    /// Room is made for the worst case, in which every row starts a group. Rows are added this many at a time, so that
    /// even the floor holds a few such steps, or else so that one is a tiny part of what could be had.
    pub fn step_rows(&self) -> usize {
        let step_bytes = (self.limits.floor_bytes / 4).max(self.budget.most_bytes() / 16);
        match self.spec.keys.is_empty() {
            true => self.limits.batch_rows,
            false => (step_bytes / (self.group_bytes() + SCRATCH_BYTES_PER_ROW)).max(1),
        }
    }

    pub fn group_bytes(&self) -> usize {
        self.keys.group_bytes() + self.accumulators.iter().map(|accumulators| accumulators.group_bytes()).sum::<usize>()
    }

    pub fn held_bytes(&self) -> usize {
        self.keys.held_bytes()
            + self.dense.held_bytes()
            + self.accumulators.iter().map(|accumulators| accumulators.held_bytes()).sum::<usize>()
    }

    fn needed_capacity(&self, new_groups: usize) -> usize {
        if self.spec.keys.is_empty() { 1 } else { self.groups() + new_groups }
    }

    fn key_columns(&self, batch: &RecordBatch) -> Vec<ArrayRef> {
        self.spec.keys.iter().map(|&(at, _)| batch.column(at).clone()).collect()
    }

    /// Reserves all that adding `batch` can take at its peak, if that is granted.
    pub fn try_make_room(&mut self, batch: &RecordBatch) -> Result<bool> {
        let keys = self.key_columns(batch);
        let has_room = self.try_make_room_for(batch, &keys, batch.num_rows())?;
        if has_room || self.dense.held_bytes() == 0 {
            return Ok(has_room);
        }
        self.dense = DenseGroups::default();
        self.try_make_room_for(batch, &keys, batch.num_rows())
    }

    /// Only the `new_groups` rows of `new_keys` can start a group.
    fn try_make_room_for(&mut self, batch: &RecordBatch, new_keys: &[ArrayRef], new_groups: usize) -> Result<bool> {
        let heap_args =
            self.spec.calls.iter().zip(&self.accumulators).filter(|(_, accumulators)| accumulators.uses_heap());
        let heap_bytes = |at| 2 * form::varying_bytes(batch.column(at)) + batch.num_rows() * ALLOCATION_BYTES;
        let bytes = self.held_bytes()
            + self.keys.next_allocations_bytes(new_keys)
            + heap_args.filter_map(|(call, _)| call.arg).map(heap_bytes).sum::<usize>()
            + scratch_bytes(batch, new_groups);
        let needed = self.needed_capacity(new_groups);
        if needed <= self.capacity {
            return Ok(self.budget.try_resize(bytes));
        }
        let factor = if self.capacity < QUICK_GROWTH_GROUPS && is_ample(&self.limits.account) { 4 } else { 2 };
        for capacity in [self.capacity * factor, self.capacity / 4 * 5].map(|capacity| capacity.max(needed)) {
            let more_bytes = (capacity - self.capacity) * self.group_bytes() + self.capacity * MOVING_BYTES_PER_GROUP;
            if capacity <= MOST_GROUPS && self.budget.try_resize(bytes + more_bytes) {
                self.grow(capacity)?;
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// On a large node this takes seconds.
    fn grow(&mut self, capacity: usize) -> Result<()> {
        model::interrupt::watched(memory::check, || {
            self.keys.grow(capacity);
            Ok(())
        })?;
        for accumulators in &mut self.accumulators {
            memory::check()?;
            accumulators.grow(capacity);
        }
        self.capacity = capacity;
        Ok(())
    }

    /// Adds a whole batch if `DenseGroups` suits its keys and there is room. Only rows that it has not seen are hashed.
    pub fn try_add_dense(&mut self, batch: &RecordBatch) -> Result<bool> {
        let (keys, other_bytes) = (self.key_columns(batch), self.held_bytes() - self.dense.held_bytes());
        // Asking for more than is spare would make other queries spill.
        let has_room =
            |bytes| other_bytes + 2 * bytes <= self.budget.most_bytes() && self.budget.try_resize(other_bytes + bytes);
        let Some(slots) = self.dense.slots_of(&keys, has_room) else { return Ok(false) };
        if self.dense.wants_groups(self.groups()) {
            for first in (0..self.groups()).step_by(self.limits.batch_rows) {
                memory::check()?;
                let older = self.keys.arrays(first..self.groups().min(first + self.limits.batch_rows));
                self.dense.learn(&older.collect::<Result<Vec<_>>>()?, first);
            }
        }
        let (mut groups, are_new) = (self.dense.groups_of(&slots), self.dense.knows_all(self.groups()));
        let new_rows =
            UInt32Array::from(if has_none(&groups) { self.dense.first_rows(&slots, &groups) } else { Vec::new() });
        self.dense.charge(if are_new { 0 } else { new_rows.len() });
        let new_keys = keys
            .iter()
            .filter(|_| !new_rows.is_empty())
            .map(|key| Ok(form::flatten(&expression::take(key, &new_rows)?)));
        let new_keys = new_keys.collect::<Result<Vec<_>>>()?;
        if !self.try_make_room_for(batch, &new_keys, new_rows.len())? {
            return Ok(false);
        }
        if !new_rows.is_empty() {
            let new_groups = self.groups_of(&new_keys, new_rows.len(), are_new)?;
            self.dense.remember(&slots, new_rows.values(), &new_groups);
            groups = self.dense.groups_of(&slots);
        }
        // An array finds a run's group for less than passing the run on would cost.
        self.runs += groups.len();
        self.accumulate(batch, &groups, scratch_bytes(batch, new_rows.len())).map(|()| true)
    }

    /// Takes the memory even if no room was made.
    pub fn add(&mut self, batch: &RecordBatch) -> Result<()> {
        let rows = batch.num_rows();
        if self.needed_capacity(rows) > self.capacity {
            self.grow(self.needed_capacity(rows))?;
        }
        let groups = self.groups_of(&self.key_columns(batch), rows, false)?;
        self.runs += if self.spec.has_integer_keys() { Runs::count(&groups) } else { rows };
        self.accumulate(batch, &groups, scratch_bytes(batch, rows))
    }

    fn groups_of(&mut self, keys: &[ArrayRef], rows: usize, are_new: bool) -> Result<Vec<u32>> {
        model::interrupt::watched(memory::check, || Ok(self.keys.groups_of(keys, rows, are_new)))
    }

    fn accumulate(&mut self, batch: &RecordBatch, groups: &[u32], scratch_bytes: usize) -> Result<()> {
        let few = FewGroups::new(groups, self.groups());
        for (call, accumulators) in self.spec.calls.iter().zip(&mut self.accumulators) {
            memory::check()?;
            accumulators.add(self.keys.groups(), groups, few.as_ref(), &argument(call, batch));
        }
        self.rows += batch.num_rows();
        let held_bytes = self.held_bytes();
        self.budget.resize(held_bytes + scratch_bytes);
        if self.groups() == 1 && held_bytes > ONE_GROUP_BYTES.start {
            let room_bytes = self.limits.account.share_bytes() / 2;
            if self.accumulators.iter().map(|accumulators| accumulators.heap_bytes(0)).sum::<usize>()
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
        self.accumulators.iter_mut().for_each(|accumulators| accumulators.resize(1));
    }

    pub fn into_states(mut self) -> impl Iterator<Item = Result<RecordBatch>> + Send {
        self.keys.free_index();
        self.dense = DenseGroups::default();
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
        let most = start..self.groups().min(start + self.limits.batch_rows);
        if !self.accumulators.iter().any(|accumulators| accumulators.uses_heap()) {
            let fits = |&count: &usize| {
                count * fixed_bytes + self.keys.varying_bytes(start..start + count) <= self.limits.batch_bytes
            };
            let counts = std::iter::successors(Some(most.len()), |&count| (count > 1).then_some(count / 2));
            return counts.into_iter().find(fits).unwrap_or(1);
        }
        let bytes_of = |group| {
            let heap_bytes = self.accumulators.iter().map(|accumulators| accumulators.heap_bytes(group));
            fixed_bytes + self.keys.varying_bytes(group..group + 1) + heap_bytes.sum::<usize>()
        };
        fitting_rows(most, usize::MAX, bytes_of, self.limits)
    }

    fn states(&self, schema: &SchemaRef, groups: Range<usize>) -> Result<RecordBatch> {
        let calls = self.spec.calls.iter().zip(&self.accumulators);
        let results =
            calls.map(|(call, accumulators)| memory::check().and(accumulators.finish(groups.clone(), call.ty)));
        new_batch(schema, self.keys.arrays(groups.clone()).chain(results).collect::<Result<_>>()?, groups.len())
    }
}

/// A row that is not hashed has only its slot and its group.
fn scratch_bytes(batch: &RecordBatch, hashed_rows: usize) -> usize {
    hashed_rows * SCRATCH_BYTES_PER_ROW + (batch.num_rows() - hashed_rows) * 2 * size_of::<u32>()
}

/// Each run of rows with equal integer keys as a group of its own, or else each row. Nothing is hashed.
pub fn states_of_runs(spec: &Spec, batch: &RecordBatch) -> Result<RecordBatch> {
    let mut keys = Vec::from_iter(spec.keys.iter().map(|&(at, _)| batch.column(at).clone()));
    let (groups, count) = match spec.has_integer_keys().then(|| Runs::of(&keys)).flatten() {
        Some(Runs { starts, groups }) => {
            keys = keys.iter().map(|key| expression::take(key, &starts)).collect::<Result<_>>()?;
            (groups, starts.len())
        }
        None => ((0..batch.num_rows() as u32).collect(), batch.num_rows()),
    };
    let results = spec.calls.iter().map(|call| {
        memory::check()?;
        let mut accumulators = new_accumulators(call);
        accumulators.add(count, &groups, None, &argument(call, batch));
        accumulators.finish(0..count, call.ty)
    });
    let keys = keys.iter().map(|key| Ok(as_key(key)));
    new_batch(&spec.states_schema(), keys.chain(results).collect::<Result<_>>()?, count)
}

fn argument(call: &Call, batch: &RecordBatch) -> ArrayRef {
    call.arg.map_or_else(|| accumulator::no_argument(batch.num_rows()), |at| batch.column(at).clone())
}
