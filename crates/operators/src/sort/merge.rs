//! Several sorted runs as one.
//!
//! The runs are cut into *slabs*: pieces of all of them, whose rows come before those of the next slab. Cutting looks at
//! only a few keys of each batch. The slabs are then sorted side by side, and delivered in their order.

use std::{cmp::Reverse, collections::BinaryHeap, sync::Arc};

use arrow::{array::RecordBatch, row::OwnedRow};
use async_stream::try_stream;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesOrdered};
use model::{Batches, Place, Result};

use super::{
    buffer::{gather, interleave_rows},
    order::Order,
    ordinals::sorted_places,
};
use crate::{
    limits::{Budget, Limits},
    workers::{in_task, yield_if_due},
};

/// At least the first `count` rows. `run_limits` are those by which the runs' batches were made.
pub fn merge(
    mut runs: Vec<Batches>,
    order: Arc<Order>,
    count: Option<u64>,
    run_limits: &Limits,
    limits: Limits,
) -> Batches {
    if runs.len() == 1 {
        return runs.remove(0);
    }
    let slab_bytes = runs.len() * run_limits.batch_bytes;
    Box::pin(try_stream! {
        let mut cutter = Cutter::new(runs, order.clone(), slab_bytes, limits.budget(1)).await?;
        let mut sorting = FuturesOrdered::<BoxFuture<Result<(Vec<RecordBatch>, Budget)>>>::new();
        let mut wanted_rows = count.unwrap_or(u64::MAX);
        loop {
            let pieces = if wanted_rows > 0 { cutter.next_slab().await? } else { Vec::new() };
            let (rows, mut budget): (usize, _) = (pieces.iter().map(RecordBatch::num_rows).sum(), limits.budget(2));
            wanted_rows = wanted_rows.saturating_sub(rows as u64);
            let bytes = 2 * pieces.iter().map(memory::batch_bytes).sum::<usize>() + rows * size_of::<Place>();
            // Slabs of very long rows are left to this task, so that few such rows are in memory at once.
            let is_shared = limits.workers > 1 && rows >= limits.batch_rows / 2 && bytes <= 8 * slab_bytes;
            let mut may_start = |started| {
                is_shared && started < limits.workers && bytes <= budget.most_bytes() && budget.try_resize(bytes)
            };
            let mut starts = may_start(sorting.len());
            while !starts && let Some(sorted) = sorting.next().await {
                let (batches, _budget) = sorted?;
                for batch in batches {
                    yield batch;
                }
                starts = may_start(sorting.len());
            }
            if pieces.is_empty() {
                break;
            }
            if starts {
                let (order, limits) = (order.clone(), limits.clone());
                let work = move || Ok((sort(pieces, &order, &limits)?.collect::<Result<_>>()?, budget));
                sorting.push_back(in_task(work).boxed());
                continue;
            }
            budget.resize(bytes);
            for batch in sort(pieces, &order, &limits)? {
                yield batch?;
                yield_if_due().await;
            }
        }
    })
}

fn sort(
    pieces: Vec<RecordBatch>,
    order: &Order,
    limits: &Limits,
) -> Result<impl Iterator<Item = Result<RecordBatch>> + use<>> {
    let places = match &pieces[..] {
        [sorted] => (0..sorted.num_rows() as u32).map(|row| Place { batch: 0, row }).collect(),
        _ => sorted_places(order, &pieces)?,
    };
    Ok(gather(pieces, places, limits.clone()))
}

struct Cutter {
    order: Arc<Order>,
    /// Each with what is left of its latest batch, which is at least a row, until the run has ended.
    runs: Vec<(Batches, Option<RecordBatch>)>,
    /// The last key of each such batch, with its run.
    last_keys: BinaryHeap<Reverse<(OwnedRow, usize)>>,
    slab_bytes: usize,
    budget: Budget,
}

impl Cutter {
    async fn new(runs: Vec<Batches>, order: Arc<Order>, slab_bytes: usize, budget: Budget) -> Result<Self> {
        let runs = runs.into_iter().map(|run| (run, None)).collect();
        let mut cutter = Self { order, runs, last_keys: BinaryHeap::new(), slab_bytes, budget };
        for run in 0..cutter.runs.len() {
            cutter.read(run).await?;
        }
        Ok(cutter)
    }

    async fn read(&mut self, run: usize) -> Result<()> {
        let (batches, latest) = &mut self.runs[run];
        *latest = batches.next().await.transpose()?;
        match latest {
            Some(batch) => {
                let last = self.order.keys(&batch.slice(batch.num_rows() - 1, 1))?;
                self.last_keys.push(Reverse((last.row(0).owned(), run)));
            }
            None => *batches = crate::workers::empty(),
        }
        Ok(())
    }

    /// Takes the batches that end first, and of the others all rows before the last of those ends. No unread row can
    /// come before that. The slab is empty only when all runs have ended.
    async fn next_slab(&mut self) -> Result<Vec<RecordBatch>> {
        let (mut pieces, mut bytes, mut bound) = (Vec::new(), 0, None);
        while pieces.len() < self.runs.len()
            && bytes <= self.slab_bytes / 2
            && let Some(Reverse((key, run))) = self.last_keys.pop()
        {
            let piece = self.runs[run].1.take().expect("a run has a last key only while it has a batch");
            bytes += memory::batch_bytes(&piece);
            pieces.push(piece);
            bound = Some(key);
            self.read(run).await?;
        }
        if let Some(bound) = bound {
            pieces.extend(self.cut_before(&bound)?);
        }
        let batches_bytes = self.runs.iter().filter_map(|(_, latest)| latest.as_ref()).map(memory::batch_bytes);
        let keys_bytes = self.last_keys.iter().map(|Reverse((key, _))| key.as_ref().len());
        self.budget.resize(batches_bytes.chain(keys_bytes).sum());
        Ok(pieces)
    }

    /// One binary search in each batch. They go in step, since making keys costs more for the call than for the row.
    fn cut_before(&mut self, bound: &OwnedRow) -> Result<Vec<RecordBatch>> {
        let batches: Vec<_> = self.runs.iter().filter_map(|(_, latest)| latest.clone()).collect();
        let mut cuts: Vec<_> = batches.iter().map(|batch| 0..batch.num_rows() - 1).collect();
        loop {
            let open = cuts.iter().enumerate().filter(|(_, cut)| !cut.is_empty());
            let middles: Vec<_> = open
                .map(|(batch, cut)| Place { batch: batch as u32, row: cut.start.midpoint(cut.end) as u32 })
                .collect();
            if middles.is_empty() {
                break;
            }
            for (middle, key) in middles.iter().zip(&self.order.keys(&interleave_rows(&batches, &middles)?)?) {
                let (batch, row) = (middle.batch as usize, middle.row as usize);
                cuts[batch] = if key < bound.row() { row + 1..cuts[batch].end } else { cuts[batch].start..row };
            }
        }
        let latest = self.runs.iter_mut().filter_map(|(_, latest)| latest.as_mut());
        let split = |(batch, rows): (&mut RecordBatch, usize)| {
            std::mem::replace(batch, batch.slice(rows, batch.num_rows() - rows)).slice(0, rows)
        };
        Ok(latest.zip(cuts.iter().map(|cut| cut.start)).filter(|&(_, rows)| rows > 0).map(split).collect())
    }
}
