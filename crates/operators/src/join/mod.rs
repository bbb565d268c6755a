//! The hash join, for every kind of join and with either side in the table.
//!
//! The build side is read first. What fits goes into one table that all workers probe. What does not is spilled by
//! partitions, with the probe rows that belong to it, and each pair of partitions is joined later in the same way.
//! A pair that partitioning cannot make smaller, because it has one key or no keys, is joined block by block.

mod blocks;
mod build;
mod codes;
mod columns;
mod filter;
mod index;
mod linking;
mod merging;
mod packed;
mod probe;
mod ranks;
mod search;
mod shape;
mod spiller;
mod table;

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use arrow::array::RecordBatch;
use async_stream::try_stream;
pub use filter::{Keys, ProbeFilter, RuntimeFilter};
use futures::{FutureExt, StreamExt};
use model::{
    Batches, Result, Type,
    form::flatten_batch,
    plan::{Join, Plan, Side},
};

use self::{
    build::Built,
    probe::Probe,
    shape::{Input, Shape},
    spiller::Spiller,
};
use crate::{
    batch::even_out,
    cells::{each_integer, is_integer, nulls_of},
    limits::Limits,
    partitions::{Level, MOST_LEVELS, Partition},
    workers::{self, Ticket, spread, yield_if_due},
};

pub fn run(
    plan: &Plan,
    join: &Join,
    [left, right]: [Vec<Batches>; 2],
    limits: &Limits,
    filter: ProbeFilter,
) -> Result<Vec<Batches>> {
    let (build, probe) = if join.build == Side::Left { (left, right) } else { (right, left) };
    let probe = spread(probe, limits.workers);
    let shape = Shape::new(plan, join)?;
    let level = Level::first_of_join(limits, shape.build.columns.len().max(shape.probe.columns.len()));
    let task = Task { shape, limits: limits.clone(), level, sharers: 1 };
    let build = build.into_iter().map(|stream| even_out(stream, limits)).collect();
    Ok(task.start(build, probe, filter).into_iter().map(|stream| even_out(stream, limits)).collect())
}

/// The whole join, or the join of one pair of partitions.
struct Task {
    shape: Shape,
    limits: Limits,
    level: Level,
    /// How many tasks run side by side.
    sharers: usize,
}

/// The partitions that did not fit: the same ones of each side.
struct Spilled {
    build: Arc<Spiller>,
    probe: Arc<Spiller>,
    /// The rows of the build side, spilled or not.
    build_rows: usize,
    next_to_join: AtomicUsize,
}

impl Task {
    fn start(self, build: Vec<Batches>, probe: Vec<Batches>, filter: ProbeFilter) -> Vec<Batches> {
        let (task, workers) = (Arc::new(self), probe.len());
        let built = build::read(task.clone(), build, filter).boxed().shared();
        let tickets = Ticket::for_workers(workers).into_iter().zip(Ticket::for_workers(workers));
        let worker = |(input, (probed, table_freed)): (Batches, (Ticket, Ticket))| -> Batches {
            let (task, built) = (task.clone(), built.clone());
            Box::pin(try_stream! {
                let Built { table, spilled } = built.await?;
                let Task { shape, limits, .. } = &*task;
                if table.rows() == 0 && spilled.is_none() && !shape.probe.role.delivers_unmatched() {
                    return;
                }

                let (mut input, mut in_flight) = (even_out(input, limits), limits.account.reservation());
                if let Some(spilled) = &spilled {
                    let task = task.clone();
                    input = spilled.probe.clone().split(input, move |batch| task.assign_probe_rows(batch));
                }
                let mut selective = true;
                while let Some(batch) = input.next().await {
                    let batch = batch?;
                    in_flight.resize(Probe::working_bytes(&batch));
                    if let Some(output) = probe::semi_join(&table, shape, &batch, &mut selective)? {
                        yield output;
                        continue;
                    }
                    let mut probe = Probe::new(&table, shape, limits, batch, &mut selective).with_last_table();
                    while let Some(output) = probe.next()? {
                        // A dictionary would keep the table's memory from the partitions that come after it.
                        yield if spilled.is_some() { flatten_batch(output) } else { output };
                    }
                }
                drop((input, in_flight));

                if !probed.all_arrive().await {
                    return;
                }
                while let Some(output) = table.next_leftovers(shape, limits)? {
                    yield output;
                    yield_if_due().await;
                }
                drop(table);

                let Some(spilled) = spilled else { return };
                if !table_freed.all_arrive().await {
                    return;
                }
                while let Some(mut outputs) = task.next_pair(&spilled, workers) {
                    while let Some(output) = outputs.next().await {
                        yield flatten_batch(output?);
                    }
                }
            })
        };
        probe.into_iter().zip(tickets).map(worker).collect()
    }

    /// A hash would leave gaps in each partition's keys, and then its table could be no array. Remainders do not.
    /// Should they part the keys badly, the levels below hash them.
    fn divides_keys(&self) -> bool {
        let Shape { build, probe, .. } = &self.shape;
        let (&[ours], &[theirs]) = (&build.keys[..], &probe.keys[..]) else { return false };
        let ty = build.columns[ours].ty;
        self.level.depth == 0 && is_integer(ty) && ty != Type::Boolean && ty == probe.columns[theirs].ty
    }

    /// Each row's partition.
    fn assign(&self, batch: &RecordBatch, side: &Input) -> Vec<u8> {
        if !self.divides_keys() {
            return self.level.assign(batch, &side.keys);
        }
        let (key, mut assigned) = (batch.column(side.keys[0]), vec![0; batch.num_rows()]);
        let divisor = self.level.partitions as i64;
        each_integer(key, assigned.iter_mut(), |partition, value| *partition = value.rem_euclid(divisor) as u8);
        if let Some(nulls) = nulls_of(key) {
            (!nulls.inner()).set_indices().for_each(|row| assigned[row] = 0);
        }
        assigned
    }

    fn assign_probe_rows(&self, batch: &RecordBatch) -> Vec<u8> {
        let mut assigned = self.assign(batch, &self.shape.probe);
        // A row that can match nothing need not wait for anything.
        for nulls in self.shape.strict_keys(&self.shape.probe).filter_map(|at| nulls_of(batch.column(at))) {
            (!nulls.inner()).set_indices().for_each(|row| assigned[row] = u8::MAX);
        }
        assigned
    }

    /// Starts the join of a pair of partitions that no other worker has taken.
    fn next_pair(&self, spilled: &Spilled, workers: usize) -> Option<Batches> {
        let partition = Some(spilled.next_to_join.fetch_add(1, Relaxed)).filter(|&at| at < spilled.build.spilled())?;
        let (mut build, mut probe) =
            (spilled.build.partitions.take(partition), spilled.probe.partitions.take(partition));
        let (mut shape, sharers) = (self.shape.clone(), self.sharers * workers);
        if self.divides_keys() {
            shape.key_step = self.level.partitions as u64;
        }
        let shrank = build.rows() < spilled.build_rows / 4 * 3;

        // Now that both sizes are known, the smaller side goes into the table.
        let needed_bytes = |side: &Partition| side.bytes() + index::most_index_bytes(side.rows());
        if needed_bytes(&probe) < needed_bytes(&build) && !shape.wants_nearest() {
            (build, probe, shape) = (probe, build, shape.flipped());
        }
        if build.rows() == 0 && !shape.probe.role.delivers_unmatched() {
            return Some(workers::empty());
        }
        let room_bytes = self.limits.budget(sharers).most_bytes();
        let level = self.level.below(needed_bytes(&build), room_bytes);
        let task = Self { shape, limits: self.limits.clone(), level, sharers };
        // A hot key may be one of many, so it gets one more level to shed the others.
        let worth_partitioning = shrank || self.level.depth == 0;
        match worth_partitioning && !task.shape.build.keys.is_empty() && level.depth < MOST_LEVELS {
            true => task.start(vec![build.read()], vec![probe.read()], ProbeFilter::default()).pop(),
            false => Some(blocks::join(task, build, probe)),
        }
    }
}
