//! Splitting one side's rows into those that go to disk and those that are joined now.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use arrow::{array::RecordBatch, compute::concat_batches};
use async_stream::try_stream;
use futures::StreamExt;
use model::{Batches, Result};

use super::{Task, shape::Input};
use crate::{limits::Limits, partitions::Partitions, workers::yield_if_due};

/// Rows wait for at most this many later batches, so that a LIMIT above does not wait for the whole input.
const MOST_GATHERED_BATCHES: usize = 64;

/// Its partition, and its place in that partition's list.
const SCRATCH_BYTES_PER_ROW: usize = 5;

/// One side's partitions, of which the first so many are on disk. All workers share it.
pub struct Spiller {
    pub partitions: Partitions,
    /// It only grows, and not at all once the table is made.
    spilled: AtomicUsize,
    limits: Limits,
}

impl Spiller {
    pub fn new(task: &Task, side: &Input, spilled: usize) -> Arc<Self> {
        let partitions = Partitions::new(side.schema.clone(), task.level, &task.limits);
        Arc::new(Self { partitions, spilled: spilled.into(), limits: task.limits.clone() })
    }

    pub fn spilled(&self) -> usize {
        self.spilled.load(Relaxed)
    }

    /// Rows that were kept in memory so far must go through `split` again.
    pub fn set_spilled(&self, count: usize) {
        self.spilled.store(count, Relaxed);
    }

    /// The rows that stay in memory. `assign` gives each row's partition, and sees every row that may be spilled.
    ///
    /// A record costs the same calls however few rows it has, so many batches are gathered before they are cut up.
    pub fn split(
        self: Arc<Self>,
        mut input: Batches,
        assign: impl Fn(&RecordBatch) -> Vec<u8> + Send + 'static,
    ) -> Batches {
        Box::pin(try_stream! {
            let (mut batches, mut assigned, mut bytes) = (Vec::new(), Vec::new(), 0);
            let mut memory = self.limits.account.reservation();
            while let Some(batch) = input.next().await {
                let batch = batch?;
                if self.spilled() == 0 {
                    yield batch;
                    continue;
                }
                let batch = model::form::flatten_batch(batch);
                assigned.extend(assign(&batch));
                // Rows of no columns take no bytes, but their hashes do.
                bytes += memory::held_bytes(&batch).max(batch.num_rows() * size_of::<u64>());
                batches.push(batch);
                // The rows and their copy, or that copy and the records.
                memory.resize(memory.bytes().max(2 * bytes + assigned.len() * SCRATCH_BYTES_PER_ROW));
                if bytes >= self.limits.gathered_bytes || batches.len() >= MOST_GATHERED_BATCHES {
                    bytes = 0;
                    yield self.spill(std::mem::take(&mut batches), std::mem::take(&mut assigned))?;
                    yield_if_due().await;
                }
            }
            drop(input);
            if !batches.is_empty() {
                yield self.spill(batches, assigned)?;
            }
        })
    }

    fn spill(&self, batches: Vec<RecordBatch>, assigned: Vec<u8>) -> Result<RecordBatch> {
        let batch = concat_batches(batches[0].schema_ref(), &batches)?;
        drop(batches);
        self.partitions.spill(&batch, &assigned, self.spilled())
    }
}
