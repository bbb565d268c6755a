//! Merging the streams of several workers, spreading one among them, and making workers wait for one another.

use std::{panic::AssertUnwindSafe, sync::Arc};

use async_stream::stream;
use futures::{StreamExt, stream};
pub use memory::yield_if_due;
use memory::{Caller, InTurns, Tasks, let_woken_task_run};
use model::{Batches, Error};
use tokio::sync::{mpsc, watch};

/// One stream of all the rows, which ends at the first error. Several streams are each polled in a task that dies with
/// the merged one. A panic becomes an error.
pub fn merge(streams: Vec<Batches>) -> Batches {
    let mut streams: Vec<_> = streams.into_iter().map(catch_panics).collect();
    if streams.len() == 1 {
        return streams.remove(0);
    }
    Box::pin(stream! {
        // Each worker also holds the batch that it waits to send.
        let (sender, mut receiver) = mpsc::channel((streams.len() / 2).max(1));
        let mut tasks = Tasks::default();
        for mut stream in streams {
            let sender = sender.clone();
            let forward = async move {
                while let Some(batch) = stream.next().await {
                    if sender.send(batch).await.is_err() {
                        break;
                    }
                    let_woken_task_run().await;
                }
                Ok(())
            };
            tasks.spawn(Caller, tracing::Instrument::in_current_span(forward));
        }
        drop(sender);
        while let Some(batch) = receiver.recv().await {
            let batch = batch.and_then(|batch| memory::check_room_for(&batch).map(|()| batch));
            let failed = batch.is_err();
            yield batch;
            if failed {
                return;
            }
        }
        // A task that was stopped has closed its sender too, and that is not the end of its rows.
        while let Some(ended) = tasks.join_next().await {
            if let Err(error) = ended.map_err(Error::internal).flatten() {
                yield Err(error);
                return;
            }
        }
    })
}

fn catch_panics(stream: Batches) -> Batches {
    let caught = AssertUnwindSafe(stream).catch_unwind().map(|item| {
        item.unwrap_or_else(|panic| {
            let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
            Err(Error::internal(format!("an operator panicked: {}", text.unwrap_or("no message"))))
        })
    });
    caught.boxed()
}

pub fn empty() -> Batches {
    stream::empty().boxed()
}

/// Deals the batches of a single stream out to `count` workers, each batch to whichever asks first.
pub fn spread(mut streams: Vec<Batches>, count: usize) -> Vec<Batches> {
    if streams.len() != 1 || count <= 1 {
        return streams;
    }
    let shared = Arc::new(InTurns::new(streams.remove(0).fuse()));
    let worker = |_| {
        let next = |shared: Arc<InTurns<stream::Fuse<Batches>>>| async move {
            let mut batches = shared.take().await;
            let batch = batches.next().await;
            shared.pass_on(batches).await;
            Some((batch?, shared))
        };
        stream::unfold(shared.clone(), next).boxed()
    };
    (0..count).map(worker).collect()
}

/// Calls `work` with each item, in up to `workers` tasks that die with the future. The results are in the items' order.
pub async fn side_by_side<I: Send + 'static, T: Send + 'static>(
    workers: usize,
    items: Vec<I>,
    work: impl Fn(I) -> Result<T, Error> + Send + Sync + 'static,
) -> Result<Vec<T>, Error> {
    let (workers, mut tasks) = (workers.min(items.len()), Tasks::default());
    let shared = Arc::new((parking_lot::Mutex::new(items.into_iter().enumerate()), work));
    for shared in std::iter::repeat_n(shared, workers) {
        tasks.spawn(Caller, async move {
            let (next, mut results) = (|| shared.0.lock().next(), Vec::new());
            while let Some((at, item)) = next() {
                memory::check()?;
                results.push((at, shared.1(item)?));
                yield_if_due().await;
            }
            Ok(results)
        });
    }
    let mut results = Vec::new();
    while let Some(ended) = tasks.join_next().await {
        results.extend(ended.map_err(Error::internal)??);
    }
    results.sort_unstable_by_key(|&(at, _)| at);
    Ok(results.into_iter().map(|(_, result)| result).collect())
}

/// Starts `work` now, in a task that dies with the future.
pub fn in_task<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Error> + Send + 'static,
) -> impl Future<Output = Result<T, Error>> {
    let mut task = Tasks::default();
    task.spawn(Caller, async move { work() });
    // The task that was started last stays on this thread, and would hold the caller up when it next yields.
    memory::spawn(Caller, async { Ok::<_, Error>(()) });
    async move { task.join_next().await.expect("it has one task").map_err(Error::internal)? }
}

/// One worker's place at a barrier. Dropping it unused breaks the barrier.
pub struct Ticket {
    barrier: watch::Sender<Barrier>,
    used: bool,
}

struct Barrier {
    missing: usize,
    broken: bool,
}

impl Ticket {
    pub fn for_workers(count: usize) -> Vec<Self> {
        let barrier = watch::Sender::new(Barrier { missing: count, broken: false });
        (0..count).map(|_| Self { barrier: barrier.clone(), used: false }).collect()
    }

    /// Waits for the other workers. False if one has failed: that worker reports the error, and the others must deliver
    /// nothing that depends on having seen all rows.
    #[must_use]
    pub async fn all_arrive(mut self) -> bool {
        self.used = true;
        self.barrier.send_modify(|barrier| barrier.missing -= 1);
        let mut changes = self.barrier.subscribe();
        changes.wait_for(|barrier| barrier.missing == 0 || barrier.broken).await.is_ok_and(|barrier| !barrier.broken)
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        if !self.used {
            self.barrier.send_modify(|barrier| barrier.broken = true);
        }
    }
}
