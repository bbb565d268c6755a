//! A large write, on several of a node's cores.
//!
//! Each range of hashes belongs to one task, so it gets as few and as large segments as from a single writer, and its rows
//! keep their order. Only hashing the keys is left to the task that deals the rows out. A node often has more cores than
//! ranges, so a range's task in turn leaves whole row groups to the write's `Encoders`.

use std::{collections::HashMap, sync::Arc, task::Poll};

use catalog::{IntentId, Snapshot};
use futures::{StreamExt, TryStreamExt, stream};
use memory::{Account, Caller, Tasks};
use model::{Batches, Distribution, Error, Result, SegmentKind, Table};
use statistics::Collector;
use tokio::sync::mpsc;

use crate::{
    Origin, Shards, Written,
    encoders::{Dealt, Encoders, Groups},
    gate,
    load::Load,
    order::in_order,
    piece::{Part, divide, starts},
};

/// A write has one task for each so much of its share of memory: each takes a few megabytes even when it is refused.
const SHARE_BYTES_PER_TASK: usize = 24 << 20;

/// Tasks end their row groups at different moments, and these keep the others busy meanwhile.
const QUEUED_BATCHES: usize = 8;

type Parts = (Arc<Dealt>, Vec<Part<Vec<u32>>>);

impl Shards {
    /// As `write`, with up to `workers` tasks if there is more than one batch of new rows.
    pub async fn write_side_by_side(
        &self,
        snapshot: &Arc<Snapshot>,
        table: &Table,
        intent: IntentId,
        (input, origin): (Batches, Origin),
        account: &Account,
        workers: usize,
    ) -> Result<Written> {
        let input = input.map_ok(|batch| storage::storable(&batch)).boxed();
        let alone = |input| {
            let load = Load::new(self, snapshot, table, intent, account).with_origin(origin);
            self.fill_alone(load, in_order(table, input, account))
        };
        let most_tasks = workers.min(account.share_bytes() / SHARE_BYTES_PER_TASK);
        if most_tasks <= 1 || table.distribution == Distribution::Replicated {
            return alone(input).await;
        }
        let mut input = input.fuse();
        let first: Vec<_> = (&mut input).take(2).try_collect().await?;
        let is_large_load = first.len() > 1 && first[0].num_columns() == table.columns.len();
        let input = stream::iter(first).map(Ok).chain(input).boxed();
        if !is_large_load {
            return alone(input).await;
        }

        let mut input = in_order(table, input, account);
        let (starts, _listed) = (starts(snapshot), self.0.running.list(table.id, origin).of_intent(intent));
        let encoders = Arc::new(Encoders::new(table, origin, account, most_tasks));
        let (mut tasks, mut queues, mut task_of) = (Tasks::default(), Vec::new(), HashMap::new());
        // A sample costs the same for a part of the rows as for all, so it is drawn here and not by each task.
        let mut sample = Collector::new(table.columns.iter().map(|column| column.ty), rand::random());
        let mut sample_memory = account.reservation();
        loop {
            let batch = tokio::select! {
                biased;
                // While its queue is open, a task ends only by failing.
                Some(failed) = tasks.join_next() => return Err(failure(failed)),
                batch = input.try_next() => batch?,
            };
            let Some(batch) = batch else { break };
            if origin == Origin::Query {
                sample.add_to_sample(&batch);
                sample_memory.resize(sample.sample_bytes());
            }
            let mut shares = Vec::from_iter(std::iter::repeat_with(Vec::new).take(most_tasks));
            for part in divide(table, SegmentKind::Loaded, &batch, &starts) {
                let next = task_of.len() % most_tasks;
                shares[*task_of.entry(part.range).or_insert(next)].push(part);
            }
            let batch = Arc::new(Dealt::new(batch, account));
            for (task, parts) in shares.into_iter().enumerate().filter(|(_, parts)| !parts.is_empty()) {
                if task == queues.len() {
                    let (queue, received) = mpsc::channel(QUEUED_BATCHES);
                    queues.push(queue);
                    tasks.spawn(Caller, self.clone().fill(snapshot.clone(), intent, received, encoders.clone()));
                }
                // If it has failed, its outcome tells.
                queues[task].send((batch.clone(), parts)).await.ok();
            }
            move_to_idle_thread().await;
        }
        gate::pass("write").await;
        drop(queues);
        let mut written = Written::default();
        while let Some(part) = tasks.join_next().await {
            written.merge(part.map_err(Error::internal)??);
        }
        written.merge(encoders.finish());
        written.merge(Written { statistics: Some(sample).filter(|it| it.rows() > 0), ..Written::default() });
        Ok(written)
    }

    async fn fill(
        self,
        snapshot: Arc<Snapshot>,
        intent: IntentId,
        mut received: mpsc::Receiver<Parts>,
        encoders: Arc<Encoders>,
    ) -> Result<Written> {
        let load = Load::new(&self, &snapshot, &encoders.table, intent, &encoders.account).with_origin(encoders.origin);
        let mut groups = Groups::new(load.without_sample(), encoders);
        loop {
            tokio::select! {
                biased;
                Some(encoded) = groups.next_encoded() => groups.append(encoded?).await?,
                next = received.recv() => {
                    let Some((batch, parts)) = next else { break };
                    for part in parts {
                        groups.push(&batch, part).await?;
                    }
                }
            }
            move_to_idle_thread().await;
        }
        groups.finish().await
    }
}

/// Leaves this thread to the task that the caller has just woken, which no other thread can take. After `yield_now` no other
/// could take the caller either, so a task that feeds others would wait until one of them had done all of its work.
async fn move_to_idle_thread() {
    let mut is_queued = false;
    std::future::poll_fn(|context| {
        if std::mem::replace(&mut is_queued, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
    // Others have had their turn, so the caller's input need not yield again.
    memory::start_time_slice();
}

fn failure(ended: Result<Result<Written>, tokio::task::JoinError>) -> Error {
    ended.map_err(Error::internal).flatten().err().unwrap_or_else(|| Error::internal("a writer ended before its rows"))
}
