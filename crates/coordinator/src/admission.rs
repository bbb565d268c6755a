use std::sync::Arc;

use catalog::{Catalog, Class, Slot, Snapshot};
use model::{Assignment, Error, Result};
use timeouts::{Deadline, QUEUE_CHECK_EVERY, RETRY_PAUSE};

use crate::{statement::Scope, tracker::Wait};

/// A statement is short if no thread is expected to handle more rows than this, which takes some tens of milliseconds.
const SHORT_ROWS_PER_LANE: f64 = 1_000_000.0;

/// One statement's turn to run. It waits before its first stage, and so while it holds nothing on any other node.
pub struct Turn {
    slot: Option<Slot>,
    /// Whatever its plan says, it has shown that it is not short.
    overstayed: bool,
    /// The statement waits in vain while a shard of this snapshot has no replica. None if it reads no table.
    pub needs: Option<Arc<Snapshot>>,
}

impl Turn {
    pub fn new(lent: Option<Slot>, snapshot: &Arc<Snapshot>) -> Self {
        Self { slot: lent, overstayed: false, needs: Some(snapshot.clone()) }
    }

    /// A short statement gives way when it is asked to, and a heavy one only if it `can_pause`.
    pub async fn wait(&mut self, scope: &Scope, rows_per_node: f64, can_pause: bool) -> Result<&Slot> {
        let node = &scope.node;
        let is_short = !self.overstayed && rows_per_node <= SHORT_ROWS_PER_LANE * node.lanes as f64;
        let (class, wait) = if is_short { (Class::Short, Wait::ShortTurn) } else { (Class::Heavy, Wait::HeavyTurn) };
        tracing::debug!(rows_per_node, ?class, "a statement wants its turn");
        let slot = match self.slot.take().filter(|slot| slot.class() == class) {
            Some(slot) => slot,
            None => {
                let queued = async {
                    tokio::select! {
                        biased;
                        slot = node.catalog.slot(class, is_short || can_pause) => slot,
                        error = Box::pin(stalled_in_queue(&node.catalog, self.needs.as_deref())) => Err(error),
                    }
                };
                scope.tracker.waiting(wait, queued).await?
            }
        };
        Ok(self.slot.insert(slot))
    }

    pub fn is_short(&self) -> bool {
        self.slot.as_ref().is_some_and(|slot| slot.class() == Class::Short)
    }

    /// Its next turn will be among the heavy statements.
    pub fn give_way(&mut self) {
        (self.slot, self.overstayed) = (None, true);
    }
}

/// Returns when the statement's deadline passes in the queue. Waiting there is progress for as long as the cluster can
/// serve the statement. During an outage it is not: those ahead keep their slots until their own deadlines, and those
/// behind would hear of it one batch after the other.
async fn stalled_in_queue(catalog: &Catalog, needs: Option<&Snapshot>) -> Error {
    let (deadline, mut outage) = (Deadline::current(), None);
    loop {
        // The last checks come ever sooner, so that a node which is back just in time fails nobody.
        deadline.sleep((deadline.left() / 2).clamp(RETRY_PAUSE, QUEUE_CHECK_EVERY)).await;
        if deadline.left().is_zero()
            && let Some(outage) = outage
        {
            return outage;
        }
        outage = match catalog.pin().await {
            Ok(pin) => needs.and_then(|snapshot| Assignment::new(snapshot.shard_map(), pin.down()).err()),
            Err(error) => return outage.unwrap_or(error),
        };
        if outage.is_none() {
            deadline.progress();
        }
    }
}
