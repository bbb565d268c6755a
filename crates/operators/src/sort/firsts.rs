//! Dropping the rows that cannot be among the first few of their partition, before a window moves and sorts them.
//!
//! Each worker remembers the best keys that it has seen of each partition, and holds the rows that are no worse. It
//! may deliver too many, so it never spills: when memory is refused, it delivers what it holds and starts anew.

use std::{collections::BinaryHeap, sync::Arc};

use arrow::{
    array::{BooleanArray, RecordBatch},
    buffer::BooleanBuffer,
    compute::filter_record_batch,
};
use async_stream::try_stream;
use futures::StreamExt;
use hashbrown::HashMap;
use model::{
    Batches, Result, SortKey,
    plan::{Plan, TopOfEach},
};

use super::Order;
use crate::{
    batch::{Projection, compact, even_out},
    limits::Limits,
    workers::yield_if_due,
};

/// What a key takes beside its bytes: its allocation, and its place in a heap or in the table.
const KEY_OVERHEAD_BYTES: usize = 96;

/// If more than half of this many rows are among the first of their partitions, looking at more is a waste.
const TRIAL_ROWS: usize = 1 << 16;

pub fn run(plan: &Plan, top: &TopOfEach, input: Vec<Batches>, limits: &Limits) -> Result<Vec<Batches>> {
    let (columns, sharers) = (&plan.inputs[0].columns, input.len());
    let partition =
        Vec::from_iter(top.partition.iter().map(|&column| SortKey { column, descending: false, nulls_first: false }));
    let keys = Arc::new(Keys {
        partition: (!partition.is_empty()).then(|| Order::new(&partition, columns)).transpose()?,
        order: Order::new(&top.order, columns)?,
        count: top.count.try_into().unwrap_or(usize::MAX),
    });
    let projection = Projection::new(columns, &plan.columns)?;
    let worker = |mut input: Batches| {
        let (keys, mut budget) = (keys.clone(), limits.budget(sharers));
        let kept = Box::pin(try_stream! {
            let (mut held, mut seen_rows, mut delivered_rows) = (Held::default(), 0, 0);
            let mut has_ended = false;
            while !has_ended && (seen_rows < TRIAL_ROWS || delivered_rows + held.best_keys <= seen_rows / 2) {
                let batch = input.next().await.transpose()?;
                has_ended = batch.is_none();
                if let Some(batch) = batch {
                    seen_rows += batch.num_rows();
                    held.push(&keys, &batch)?;
                }
                if !budget.try_resize(held.keys_bytes + held.rows_bytes) {
                    for batch in std::mem::take(&mut held).finish(&keys)? {
                        delivered_rows += batch.num_rows();
                        yield batch;
                    }
                }
                yield_if_due().await;
            }
            for batch in held.finish(&keys)? {
                yield batch;
            }
            drop(budget);
            if !has_ended {
                while let Some(batch) = input.next().await {
                    yield batch?;
                }
            }
        });
        even_out(projection.clone().stream(kept), limits)
    };
    Ok(input.into_iter().map(worker).collect())
}

struct Keys {
    partition: Option<Order>,
    order: Order,
    count: usize,
}

#[derive(Default)]
struct Held {
    /// For each partition, with the worst of them on top.
    best: HashMap<Vec<u8>, BinaryHeap<Vec<u8>>>,
    best_keys: usize,
    keys_bytes: usize,
    batches: Vec<RecordBatch>,
    rows_bytes: usize,
    /// What the rows took when they were last all checked.
    checked_bytes: usize,
}

impl Held {
    fn push(&mut self, keys: &Keys, batch: &RecordBatch) -> Result<()> {
        self.keep(keys, batch, true)?;
        // Better rows have come since the earlier ones were kept.
        if self.rows_bytes > 2 * self.checked_bytes.max(model::BATCH_BYTES) {
            self.check_again(keys)?;
        }
        Ok(())
    }

    fn finish(mut self, keys: &Keys) -> Result<Vec<RecordBatch>> {
        self.check_again(keys).map(|()| self.batches)
    }

    fn check_again(&mut self, keys: &Keys) -> Result<()> {
        self.rows_bytes = 0;
        std::mem::take(&mut self.batches).into_iter().try_for_each(|batch| self.keep(keys, &batch, false))?;
        self.checked_bytes = self.rows_bytes;
        Ok(())
    }

    /// A row is dropped only if `count` others of its partition come strictly before it. So all ties are kept.
    fn keep(&mut self, keys: &Keys, batch: &RecordBatch, is_new: bool) -> Result<()> {
        let (partitions, places) =
            (keys.partition.as_ref().map(|it| it.keys(batch)).transpose()?, keys.order.keys(batch)?);
        let is_kept = |row| {
            let partition = partitions.as_ref().map_or(&[][..], |it| it.row(row).data());
            let (best, key) = (self.best.entry_ref(partition).or_default(), places.row(row).data());
            if best.len() < keys.count {
                if is_new {
                    let partition_bytes = if best.is_empty() { partition.len() + 2 * KEY_OVERHEAD_BYTES } else { 0 };
                    self.keys_bytes += partition_bytes + key.len() + KEY_OVERHEAD_BYTES;
                    self.best_keys += 1;
                    best.push(key.to_vec());
                }
                return true;
            }
            let Some(mut worst) = best.peek_mut() else { return false };
            let ordering = key.cmp(&worst[..]);
            if is_new && ordering.is_lt() {
                self.keys_bytes -= worst.capacity();
                key.clone_into(&mut worst);
                self.keys_bytes += worst.capacity();
            }
            ordering.is_le()
        };
        let kept = BooleanArray::new(BooleanBuffer::collect_bool(batch.num_rows(), is_kept), None);
        if kept.true_count() > 0 {
            let batch = compact(filter_record_batch(batch, &kept)?)?;
            self.rows_bytes += memory::held_bytes(&batch);
            self.batches.push(batch);
        }
        Ok(())
    }
}
