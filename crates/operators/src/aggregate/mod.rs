//! Hash aggregation.
//!
//! Each worker fills a table of its own. What comes out of a table is a batch of *states*: the keys, and each call's
//! result so far, which is an ordinary value. So merging the workers' tables or spilled partitions is just another
//! aggregation, of states.

mod accumulators;
mod dense;
mod funnel;
mod key_ranges;
mod keys;
mod narrow_sums;
mod packed_extremes;
mod runs;
mod string_agg;
mod table;

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use arrow::{array::RecordBatch, datatypes::SchemaRef};
use async_stream::try_stream;
use futures::StreamExt;
use model::{
    Aggregate, Batches, Column, Error, Result, Type,
    plan::{Aggregation, Plan},
    schema_of,
};
use parking_lot::Mutex;

use self::{
    funnel::Funnel,
    key_ranges::{Bounds, KeyRanges, widen},
    string_agg::Entries,
    table::Table,
};
pub use self::{
    keys::Keys,
    table::{MOST_GROUPS, MOVING_BYTES_PER_GROUP, SCRATCH_BYTES_PER_ROW},
};
use crate::{
    batch::{Projection, even_out, new_batch, part, position, positions},
    cells::is_integer,
    limits::{Limits, is_ample},
    partitions::{Level, MOST_LEVELS, Partitions},
    streaming::each_batch,
    workers::{Ticket, yield_if_due},
};

/// A partial aggregation gives up on a table with this many groups if it has hardly reduced its rows. It waits this
/// long because rows that it passes on cross the network.
const TRIAL_GROUPS: usize = 1 << 21;

/// It also gives up once such tables hold this part of the query's share. They keep all of it while they deliver their
/// groups, and just then the exchange above and the final aggregation need room on the same node.
const FUTILE_SHARE_DIVISOR: usize = 3;

/// Workers' own tables are only a first step, whose groups are all hashed again when they are merged. When one has the
/// groups of this many batches, and whenever they have doubled, its worker asks whether it pays.
const OWN_TRIAL_BATCHES: usize = 2;

/// After a table that hardly reduced its rows, this many times as many are set aside unhashed. Then it tries again.
const PASSED_PER_TRIED_ROW: usize = 8;

/// Under a tiny `query_memory` even a few groups are added row by row, and spilled every few rows.
/// After so many spills, a small table takes whole batches and is kept.
const THRASHING_SPILLS: usize = 4096;
const THRASHING_TABLE_BYTES: usize = 16 << 10;

pub fn run(plan: &Plan, aggregation: &Aggregation, mut input: Vec<Batches>, limits: &Limits) -> Result<Vec<Batches>> {
    let Aggregation { keys, calls, partial } = aggregation;
    let columns = &plan.inputs[0].columns;
    let mut spec = Spec::new(positions(columns, keys)?.into_iter().zip(keys.iter().map(|key| key.ty)).collect());
    let (mut entries, mut strings) = (Vec::new(), Vec::new());
    for (at, call) in calls.iter().enumerate() {
        if call.function != Aggregate::StringAgg {
            let arg = call.args.first().map(|&arg| position(columns, arg)).transpose()?;
            spec.calls.push(Call { function: call.function, arg, ty: call.output.ty });
        } else if *partial {
            return Err(Error::internal("string_agg has no partial result"));
        } else {
            spec.calls.push(Call {
                function: call.function,
                arg: Some(columns.len() + entries.len()),
                ty: Type::Bytea,
            });
            entries.push(Entries::new(call, columns)?);
            strings.push((keys.len() + at, call.output.ty, entries[strings.len()].are_bare));
        }
    }
    if !entries.is_empty() {
        let schema = schema_of(columns.iter().map(|column| column.ty).chain(entries.iter().map(|_| Type::Bytea)));
        input = each_batch(input, move |batch| {
            let batch = &model::form::flatten_batch(batch.clone());
            let made = entries.iter().map(|entries| entries.encode(batch));
            let arrays = batch.columns().iter().cloned().map(Ok).chain(made).collect::<Result<_>>()?;
            new_batch(&schema, arrays, batch.num_rows())
        });
    }

    let made: Vec<Column> = keys.iter().copied().chain(calls.iter().map(|call| call.output)).collect();
    let projection = Projection::new(&made, &plan.columns)?;
    let states = Task::new(spec, *partial, limits, Level::FIRST, input.len()).start(input);
    let finished = each_batch(states, move |states| {
        let mut arrays = states.columns().to_vec();
        for &(at, ty, are_bare) in &strings {
            arrays[at] =
                if are_bare { string_agg::finish_bare(&arrays[at]) } else { string_agg::finish(&arrays[at], ty)? };
        }
        projection.pick(&arrays, states.num_rows())
    });
    Ok(finished.into_iter().map(|stream| even_out(stream, limits)).collect())
}

/// An aggregation in terms of positions in its input.
struct Spec {
    keys: Vec<(usize, Type)>,
    calls: Vec<Call>,
}

struct Call {
    function: Aggregate,
    arg: Option<usize>,
    /// Of its state.
    ty: Type,
}

impl Spec {
    fn new(keys: Vec<(usize, Type)>) -> Self {
        Self { keys, calls: Vec::new() }
    }

    fn has_integer_keys(&self) -> bool {
        self.keys.iter().all(|&(_, ty)| is_integer(ty))
    }

    fn states_schema(&self) -> SchemaRef {
        schema_of(self.keys.iter().map(|&(_, ty)| ty).chain(self.calls.iter().map(|call| call.ty)))
    }

    /// The aggregation that merges this one's states.
    fn merging(&self) -> Self {
        let call = |(at, call): (usize, &Call)| Call {
            function: call.function.merge().unwrap_or(call.function),
            arg: Some(self.keys.len() + at),
            ty: call.ty,
        };
        let keys = self.keys.iter().enumerate().map(|(at, &(_, ty))| (at, ty)).collect();
        Self { keys, calls: self.calls.iter().enumerate().map(call).collect() }
    }
}

/// The whole aggregation, or the merge of one partition.
struct Task {
    spec: Spec,
    partial: bool,
    limits: Limits,
    level: Level,
    /// How many tables grow side by side.
    sharers: usize,
    /// The same, without those that stay empty because their worker hands its rows over.
    tables: AtomicUsize,
    /// States that wait to be merged: spilled ones, and those that the workers hand in at the end.
    partitions: Partitions,
    spills: AtomicUsize,
    /// Of the tables that the workers end with, and the rows that they have kept for the merge.
    final_groups: AtomicUsize,
    next_to_merge: AtomicUsize,
    /// Of the keys that the workers end with. None if they cannot be merged by ranges, as after any was assigned by its hash.
    bounds: Mutex<Option<Bounds>>,
    /// It is decided once all workers have read their rows.
    ranges: OnceLock<Option<KeyRanges>>,
    /// For the merge of one range: the bounds of its keys, and its rows.
    expected: Option<(Vec<(i64, i64)>, usize)>,
}

impl Task {
    fn new(spec: Spec, partial: bool, limits: &Limits, level: Level, sharers: usize) -> Self {
        let partitions = Partitions::new(spec.states_schema(), level, limits);
        let [spills, final_groups, next_to_merge] = Default::default();
        let may_use_ranges = level.depth == 0 && sharers > 1 && spec.has_integer_keys();
        let bounds = Mutex::new(may_use_ranges.then(|| vec![None; spec.keys.len()]));
        Self {
            spec,
            partial,
            limits: limits.clone(),
            level,
            sharers,
            tables: sharers.into(),
            partitions,
            spills,
            final_groups,
            next_to_merge,
            bounds,
            ranges: OnceLock::new(),
            expected: None,
        }
    }

    fn start(self, inputs: Vec<Batches>) -> Vec<Batches> {
        let task = Arc::new(self);
        let tickets = Ticket::for_workers(inputs.len()).into_iter().zip(Ticket::for_workers(inputs.len()));
        let funnels = Funnel::for_workers(&task.spec, inputs.len());
        let workers = inputs.into_iter().zip(tickets).zip(funnels);
        workers.map(|((input, tickets), funnel)| task.clone().worker(input, tickets, funnel)).collect()
    }

    fn worker(
        self: Arc<Self>,
        input: Batches,
        (all_read, all_handed_in): (Ticket, Ticket),
        mut funnel: Funnel,
    ) -> Batches {
        Box::pin(try_stream! {
            let Self { spec, limits, level, partitions, .. } = &*self;
            let new_table = || Table::new(spec, limits, self.sharers);
            let mut input = funnel.with_handed_rows(even_out(input, limits));
            let (mut table, mut rows_to_pass) = (new_table(), 0_usize);
            let is_first_step = || !self.partial && level.depth == 0 && self.tables.load(Relaxed) > 1;
            let (mut next_trial_groups, mut rows_to_keep) = (OWN_TRIAL_BATCHES * limits.batch_rows, 0_usize);
            if let Some((bounds, rows)) = &self.expected {
                table.expect(bounds, *rows);
            }
            while let Some(batch) = input.next().await {
                let Some(batch) = funnel.hand_over(spec, batch?, &self.tables).await else { continue };
                table.share_among(self.tables.load(Relaxed));
                if is_first_step() && table.groups() >= next_trial_groups {
                    next_trial_groups = 2 * table.groups();
                    rows_to_keep = if table.is_futile() { table.rows() * PASSED_PER_TRIED_ROW } else { 0 };
                }
                if rows_to_keep > 0 && self.try_keep_for_merge(&batch, table.group_bytes())? {
                    rows_to_keep = rows_to_keep.saturating_sub(batch.num_rows());
                    continue;
                }
                if rows_to_pass > 0 {
                    rows_to_pass = rows_to_pass.saturating_sub(batch.num_rows());
                    // A row's states may be far wider than the row.
                    let step_rows = (2 * limits.batch_bytes / table.group_bytes()).max(1);
                    for start in (0..batch.num_rows()).step_by(step_rows) {
                        let rows = batch.slice(start, step_rows.min(batch.num_rows() - start));
                        if let Some(states) = self.set_aside(table::states_of_runs(spec, &rows)?)? {
                            yield states;
                        }
                    }
                    continue;
                }
                if !self.has_tried_enough(&table) && table.try_add_dense(&batch)? {
                    continue;
                }
                let thrashes = limits.floor_bytes < THRASHING_TABLE_BYTES
                    && table.held_bytes() < THRASHING_TABLE_BYTES
                    && self.spills.load(Relaxed) > THRASHING_SPILLS;
                let step_rows = if thrashes { limits.batch_rows } else { table.step_rows() };
                for start in (0..batch.num_rows()).step_by(step_rows) {
                    let rows = part(&batch, start, step_rows.min(batch.num_rows() - start));
                    let full = self.has_tried_enough(&table) || !table.try_make_room(&rows)?;
                    if full && !thrashes && table.groups() > 1 && level.depth < MOST_LEVELS {
                        rows_to_pass = if table.is_futile() { table.rows() * PASSED_PER_TRIED_ROW } else { 0 };
                        for states in std::mem::replace(&mut table, new_table()).into_states() {
                            if let Some(states) = self.set_aside(states?)? {
                                yield states;
                            }
                            yield_if_due().await;
                        }
                    }
                    table.add(&rows)?;
                }
            }
            drop(input);
            funnel.end_rows();
            if spec.keys.is_empty() && !self.partial {
                table.ensure_one_group();
            }

            self.final_groups.fetch_add(table.groups(), Relaxed);
            if table.groups() > 0 && self.bounds.lock().is_some() {
                let own = table.key_bounds()?;
                self.bounds.lock().iter_mut().for_each(|all| widen(all, own.iter().copied()));
            }
            if !all_read.all_arrive().await {
                return;
            }
            let (spilled, final_groups) = (self.spills.load(Relaxed) > 0, self.final_groups.load(Relaxed));
            let complete = !spilled && table.groups() == final_groups;
            self.ranges.get_or_init(|| {
                let bounds = self.bounds.lock().take().filter(|_| final_groups > limits.batch_rows)?;
                KeyRanges::new(&bounds, final_groups, level.partitions)
            });
            for states in table.into_states() {
                let states = states?;
                if complete {
                    match funnel.share(states) {
                        Some(states) => yield states,
                        None => memory::let_woken_task_run().await,
                    }
                    continue;
                }
                // A few groups are merged by one worker, and many by all.
                let assigned = match !spilled && final_groups <= limits.batch_rows {
                    true => vec![0; states.num_rows()],
                    false => self.assign(&states),
                };
                if spilled || !partitions.try_keep(&states, &assigned)? {
                    if self.partial {
                        yield states;
                    } else {
                        partitions.spill(&states, &assigned, level.partitions)?;
                    }
                }
                yield_if_due().await;
            }

            while let Some(states) = funnel.next_shared().await {
                yield states;
            }
            if !all_handed_in.all_arrive().await {
                return;
            }
            while let Some(mut merged) = self.next_merge() {
                while let Some(states) = merged.next().await {
                    yield states?;
                }
            }
        })
    }

    fn has_tried_enough(&self, table: &Table) -> bool {
        let most_bytes = || self.limits.account.share_bytes() / FUTILE_SHARE_DIVISOR / self.tables.load(Relaxed);
        let is_large = || table.held_bytes() > self.limits.floor_bytes && table.held_bytes() > most_bytes();
        self.partial && table.is_futile() && (table.groups() >= TRIAL_GROUPS || is_large())
    }

    /// Hands rows straight to the merge, each run as a group of its own, if there is ample memory for them.
    fn try_keep_for_merge(&self, batch: &RecordBatch, group_bytes: usize) -> Result<bool> {
        // A row's states may be far wider than the row.
        if !is_ample(&self.limits.account) || batch.num_rows() * group_bytes > 4 * self.limits.batch_bytes {
            return Ok(false);
        }
        let states = table::states_of_runs(&self.spec, batch)?;
        let is_kept = self.partitions.try_keep(&states, &self.assign(&states))?;
        self.final_groups.fetch_add(if is_kept { states.num_rows() } else { 0 }, Relaxed);
        Ok(is_kept)
    }

    /// Gets states out of memory: by spilling them, or in a partial aggregation by returning them for delivery.
    fn set_aside(&self, states: RecordBatch) -> Result<Option<RecordBatch>> {
        if self.partial {
            return Ok(Some(states));
        }
        self.spills.fetch_add(1, Relaxed);
        self.partitions.spill(&states, &self.assign(&states), self.level.partitions)?;
        Ok(None)
    }

    fn assign(&self, states: &RecordBatch) -> Vec<u8> {
        if let Some(Some(ranges)) = self.ranges.get() {
            return ranges.assign(states);
        }
        *self.bounds.lock() = None;
        self.level.assign(states, &(0..self.spec.keys.len()).collect::<Vec<_>>())
    }

    /// Starts the merge of a partition that no other worker has taken.
    fn next_merge(&self) -> Option<Batches> {
        let untaken = || Some(self.next_to_merge.fetch_add(1, Relaxed)).filter(|&at| at < self.level.partitions);
        let (at, partition) =
            std::iter::from_fn(untaken).map(|at| (at, self.partitions.take(at))).find(|(_, taken)| taken.rows() > 0)?;
        let expected = self.ranges.get().and_then(Option::as_ref).map(|it| (it.bounds_of(at), partition.rows()));
        let needed_bytes = 2 * partition.bytes() + partition.rows() * table::INDEX_BYTES_PER_GROUP;
        let level = self.level.below(needed_bytes, self.limits.budget(self.sharers).most_bytes());
        Self { expected, ..Self::new(self.spec.merging(), self.partial, &self.limits, level, self.sharers) }
            .start(vec![partition.read()])
            .pop()
    }
}
