//! Two workers that fill one table.
//!
//! Merging two tables of many groups hashes every key a second time, and copies it three more times. For texts and UUIDs that
//! is half of the work, so two workers with a table each are no faster than one (journal 3061). Instead the *helper* hands
//! its batches to the *keeper*, and later takes some of the groups. Each still does the work below and above.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use arrow::array::RecordBatch;
use futures::{
    StreamExt,
    stream::{self, PollNext},
};
use model::{Batches, hash::key_hashes};
use tokio::sync::mpsc::{Receiver, Sender, channel};

use super::Spec;

/// So many rows of the helper's first batch tell whether keys are many. With fewer than the least, merging costs nothing.
const TRIAL_ROWS: usize = 1024;
const LEAST_TRIAL_KEYS: usize = 128;

/// Keys are many if more than one in this many of those rows has a new one.
const ROWS_PER_KEY: usize = 3;

/// One worker's ends of the two channels.
#[derive(Default)]
pub struct Funnel {
    to_keeper: Option<Sender<RecordBatch>>,
    from_helper: Option<Receiver<RecordBatch>>,
    to_helper: Option<Sender<RecordBatch>>,
    from_keeper: Option<Receiver<RecordBatch>>,
    is_in_use: bool,
}

impl Funnel {
    /// More workers than two gain from their own tables. Integers are merged by ranges, which costs little.
    pub fn for_workers(spec: &Spec, count: usize) -> Vec<Self> {
        let mut all = Vec::from_iter(std::iter::repeat_with(Self::default).take(count));
        if let ([keeper, helper], false) = (&mut all[..], spec.has_integer_keys()) {
            (helper.to_keeper, keeper.from_helper) = Some(channel(1)).unzip();
            (keeper.to_helper, helper.from_keeper) = Some(channel(1)).unzip();
        }
        all
    }

    /// The worker's own rows, and for the keeper also the helper's. Those come first, so that the helper seldom waits.
    pub fn with_handed_rows(&mut self, own: Batches) -> Batches {
        let Some(mut handed) = self.from_helper.take() else { return own };
        let handed = stream::poll_fn(move |context| handed.poll_recv(context)).map(Ok);
        stream::select_with_strategy(handed, own, |(): &mut ()| PollNext::Left).boxed()
    }

    /// Gives the batch back unless the keeper takes it. Call it for each batch. It counts the `tables` that are filled.
    pub async fn hand_over(&mut self, spec: &Spec, batch: RecordBatch, tables: &AtomicUsize) -> Option<RecordBatch> {
        if !self.is_in_use {
            self.to_keeper.take_if(|_| !has_many_keys(spec, &batch));
        }
        let Some(keeper) = &self.to_keeper else { return Some(batch) };
        self.is_in_use = true;
        tables.store(1, Relaxed);
        // If the keeper has failed, the barrier tells.
        keeper.send(batch).await.ok();
        memory::let_woken_task_run().await;
        None
    }

    pub fn end_rows(&mut self) {
        self.to_keeper = None;
    }

    /// Gives finished groups back unless the helper is waiting for some.
    pub fn share(&self, states: RecordBatch) -> Option<RecordBatch> {
        match &self.to_helper {
            Some(helper) => helper.try_send(states).err().map(|refused| refused.into_inner()),
            None => Some(states),
        }
    }

    /// The groups that the keeper has left to this worker. It shares no more itself.
    pub async fn next_shared(&mut self) -> Option<RecordBatch> {
        self.to_helper = None;
        self.from_keeper.as_mut()?.recv().await
    }
}

fn has_many_keys(spec: &Spec, batch: &RecordBatch) -> bool {
    let rows = batch.num_rows().min(TRIAL_ROWS);
    let mut hashes = key_hashes(&Vec::from_iter(spec.keys.iter().map(|key| batch.column(key.0).slice(0, rows))), rows);
    hashes.sort_unstable();
    hashes.dedup();
    hashes.len() >= LEAST_TRIAL_KEYS.max(rows / ROWS_PER_KEY)
}
