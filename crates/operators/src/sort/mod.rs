//! Sorting, and keeping only the first rows of an order.
//!
//! Each worker sorts as many rows as it may hold into a *run*, which stays in memory or goes to disk. Runs are merged a
//! few at a time, and the last few as the output is read.

mod buffer;
pub mod firsts;
mod leaders;
mod merge;
mod order;
mod ordinals;
mod packed;
pub mod ranges;

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use async_stream::try_stream;
use futures::StreamExt;
use memory::Spool;
use model::{Batches, Column, Result, SortKey, plan::Plan};
pub use order::Order;
use parking_lot::Mutex;

use self::{buffer::Buffer, order::Threshold};
use crate::{
    batch::{Projection, Widths, even_out},
    limits::Limits,
    streaming::cut,
    workers::{self, yield_if_due},
};

/// A merge holds one batch of each of its runs. Runs come in small batches, so that this many are little together.
const MOST_FAN_IN: usize = 16;

/// Runs that are all in memory need no files, and their batches are held anyway. A slab of this many has no more rows
/// than a run.
const MOST_FAN_IN_IN_MEMORY: usize = 128;

/// A batch has at least one row. If rows are long, fewer runs are merged at once, to keep within this part of the pool.
const MERGE_POOL_DIVISOR: usize = 4;

/// A run's batches are this many times smaller than others.
const RUN_BATCH_DIVISOR: usize = 8;
const RUN_BATCH_ROWS_DIVISOR: usize = 4;

/// Sorting a run cannot be interrupted. This many rows take some tens of milliseconds, and so many bytes of keys that
/// differ only at their ends take some hundreds.
const MOST_RUN_ROWS: usize = 1 << 19;
const MOST_RUN_KEY_BYTES: usize = 128 << 20;

pub fn run(
    plan: &Plan,
    order: &[SortKey],
    count: Option<u64>,
    input: Vec<Batches>,
    limits: &Limits,
) -> Result<Batches> {
    let columns = &plan.inputs[0].columns;
    Ok(Projection::new(columns, &plan.columns)?.stream(sorted(columns, order, count, input, limits)?))
}

/// All columns of the first `count` rows.
pub fn sorted(
    columns: &[Column],
    order: &[SortKey],
    count: Option<u64>,
    input: Vec<Batches>,
    limits: &Limits,
) -> Result<Batches> {
    if order.is_empty() || count == Some(0) {
        return Ok(cut(workers::merge(input), 0, count));
    }
    let run_limits = Limits {
        batch_rows: limits.batch_rows.div_ceil(RUN_BATCH_ROWS_DIVISOR),
        batch_bytes: limits.batch_bytes / RUN_BATCH_DIVISOR,
        ..limits.clone()
    };
    let order = Arc::new(Order::new(order, columns)?);
    let (workers, widest_bytes) = (input.len(), AtomicUsize::new(0));
    let sorter = Arc::new(Sorter { order, count, workers, limits: limits.clone(), run_limits, widest_bytes });
    Ok(Box::pin(try_stream! {
        let runs = Arc::new(Mutex::new(Vec::new()));
        let worker = |input| {
            let (sorter, runs) = (sorter.clone(), runs.clone());
            let work = async move { sorter.make_runs(input).await.map(|made| runs.lock().extend(made)) };
            futures::stream::once(work).filter_map(async |done| done.err().map(Err)).boxed()
        };
        workers::merge(input.into_iter().map(worker).collect()).next().await.transpose()?;
        let mut runs: Vec<Batches> = std::mem::take(&mut runs.lock());
        let fan_in = sorter.fan_in(1);
        while runs.len() > fan_in {
            let some = runs.drain(..fan_in.min(runs.len() - fan_in + 1)).collect();
            runs.push(sorter.store(sorter.merge(some, &sorter.run_limits), false).await?.finish().read());
        }
        let mut output = even_out(sorter.merge(runs, &sorter.limits), &sorter.limits);
        while let Some(batch) = output.next().await {
            yield batch?;
        }
    }))
}

struct Sorter {
    order: Arc<Order>,
    count: Option<u64>,
    workers: usize,
    limits: Limits,
    run_limits: Limits,
    /// Of any row so far.
    widest_bytes: AtomicUsize,
}

impl Sorter {
    async fn make_runs(&self, input: Batches) -> Result<Vec<Batches>> {
        let new_buffer = || Buffer::new(self.order.clone(), self.limits.budget(self.workers));
        let (mut input, mut buffer) = (even_out(input, &self.limits), new_buffer());
        // Each run with the number of merges that made it. The numbers never rise along the list.
        let mut runs: Vec<(u32, Spool)> = Vec::new();
        let mut threshold: Option<Threshold> = None;
        while let Some(batch) = input.next().await {
            let batch = match &threshold {
                Some(threshold) => threshold.rows_before(&self.order, &batch?)?,
                None => model::form::flatten_batch(batch?),
            };
            self.widest_bytes.fetch_max(Widths::new(batch.columns()).most_bytes, Relaxed);
            let mut fits = buffer.push(batch)?;
            if let Some(count) = self.count.filter(|&count| buffer.rows() as u64 / 2 >= count) {
                let raised = buffer.try_keep_first(count as usize, &self.run_limits)?;
                fits = raised.is_some() && buffer.fits();
                threshold = raised.or(threshold);
            }
            if fits && buffer.rows() < MOST_RUN_ROWS && buffer.key_bytes() < MOST_RUN_KEY_BYTES {
                continue;
            }

            if !fits {
                runs.iter_mut().try_for_each(|(_, run)| run.spill())?;
            }
            let sorted = std::mem::replace(&mut buffer, new_buffer()).into_sorted(&self.run_limits)?;
            runs.push((0, self.store(cut(sorted, 0, self.count), !fits).await?));
            // Runs of one size are merged as soon as there are enough, which bounds the open files.
            let fan_in = self.fan_in(self.workers);
            while let Some(first) = runs.len().checked_sub(fan_in).filter(|&at| runs[at].0 == runs[runs.len() - 1].0) {
                let merges = runs[first].0 + 1;
                let alike = runs.drain(first..).map(|(_, run)| run.finish().read()).collect();
                runs.push((merges, self.store(self.merge(alike, &self.run_limits), !fits).await?));
            }
        }
        drop(input);
        let mut runs: Vec<_> = runs.into_iter().rev().map(|(_, run)| run.finish().read()).collect();
        if buffer.rows() > 0 {
            // Rows that are not copied now are copied by the one task that cuts all runs.
            let is_copied =
                self.workers > 1 && buffer.rows() > self.limits.batch_rows && buffer.has_room_for_copy(self.workers);
            let sorted = cut(buffer.into_sorted(&self.run_limits)?, 0, self.count);
            runs.push(if is_copied { self.store(sorted, false).await?.finish().read() } else { sorted });
        }
        Ok(runs)
    }

    /// For one of `sharers` merges side by side. A merge holds each run's rows and their keys.
    fn fan_in(&self, sharers: usize) -> usize {
        let room_bytes = self.limits.account.governor().pool_bytes() / MERGE_POOL_DIVISOR / sharers.max(1);
        let most = match self.limits.account.spilled_bytes() > 0 {
            true => MOST_FAN_IN,
            false => (room_bytes / self.limits.batch_bytes).clamp(MOST_FAN_IN, MOST_FAN_IN_IN_MEMORY),
        };
        (room_bytes / (2 * self.widest_bytes.load(Relaxed)).max(1)).clamp(2, most)
    }

    fn merge(&self, runs: Vec<Batches>, limits: &Limits) -> Batches {
        cut(merge::merge(runs, self.order.clone(), self.count, &self.run_limits, limits.clone()), 0, self.count)
    }

    async fn store(&self, mut sorted: Batches, on_disk: bool) -> Result<Spool> {
        let mut run = Spool::new(&self.limits.account);
        if on_disk {
            run.spill()?;
        }
        while let Some(batch) = sorted.next().await {
            run.push(batch?)?;
            yield_if_due().await;
        }
        Ok(run)
    }
}
