//! Joining lanes, splitting them, and making them wait for one another.

use std::{
    cell::Cell,
    panic::AssertUnwindSafe,
    sync::Arc,
    time::{Duration, Instant},
};

use async_stream::stream;
use futures::{StreamExt, stream};
use model::{Batches, Error};
use tokio::{
    sync::{Mutex, mpsc, watch},
    task::JoinSet,
};

/// A thread works this long before other tasks get their turn. It bounds the wait for a cancel, and what a heavy query
/// adds to each step of a short one.
const TURN: Duration = Duration::from_millis(1);

/// One stream of all the lanes' rows, which ends at the first error. Several lanes are each polled in a task that dies
/// with the stream. A panic becomes an error.
pub fn merge(lanes: Vec<Batches>) -> Batches {
    let mut lanes: Vec<_> = lanes.into_iter().map(catch_panics).collect();
    if lanes.len() == 1 {
        return lanes.remove(0);
    }
    Box::pin(stream! {
        // Each lane also holds the batch that it waits to send.
        let (sender, mut receiver) = mpsc::channel(1);
        let mut tasks = JoinSet::new();
        for mut lane in lanes {
            let sender = sender.clone();
            let forward = async move {
                while let Some(batch) = lane.next().await {
                    if sender.send(batch).await.is_err() {
                        break;
                    }
                }
                Ok(())
            };
            tasks.spawn(tracing::Instrument::in_current_span(memory::inherit(forward)));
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

fn catch_panics(lane: Batches) -> Batches {
    let caught = AssertUnwindSafe(lane).catch_unwind().map(|item| {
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

/// Deals the batches of a single lane out to `count` lanes, each batch to whichever asks first.
pub fn spread(mut lanes: Vec<Batches>, count: usize) -> Vec<Batches> {
    if lanes.len() != 1 || count <= 1 {
        return lanes;
    }
    let shared = Arc::new(Mutex::new(lanes.remove(0).fuse()));
    let lane = |_| {
        let next = |shared: Arc<Mutex<stream::Fuse<Batches>>>| async move {
            let batch = shared.lock().await.next().await?;
            Some((batch, shared))
        };
        stream::unfold(shared.clone(), next).boxed()
    };
    (0..count).map(lane).collect()
}

/// Lets other tasks run if this thread's turn is over. Every loop over batches calls it.
pub async fn breathe() {
    thread_local!(static TURN_STARTED: Cell<Instant> = Cell::new(Instant::now()));
    if TURN_STARTED.get().elapsed() >= TURN {
        TURN_STARTED.set(Instant::now());
        tokio::task::yield_now().await;
    }
}

/// One lane's place at a barrier. Dropping it unused breaks the barrier.
pub struct Ticket {
    barrier: watch::Sender<Barrier>,
    used: bool,
}

struct Barrier {
    missing: usize,
    broken: bool,
}

impl Ticket {
    pub fn for_lanes(count: usize) -> Vec<Self> {
        let barrier = watch::Sender::new(Barrier { missing: count, broken: false });
        (0..count).map(|_| Self { barrier: barrier.clone(), used: false }).collect()
    }

    /// Waits for the other lanes. False if one has failed: that lane reports the error, and the others must deliver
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
