//! While a shard has no reachable copy, each statement that has a slot keeps it until its patience ends. Those behind
//! it in the queue would hear of the outage one batch after the other, so they ask the leader instead.

use std::time::Duration;

use model::{Assignment, Error, Result};
use tokio::time::sleep;

use crate::statement::Scope;

/// Two looks in a row must find the outage, so that a quick restart fails nobody.
const LOOK_EVERY: Duration = Duration::from_secs(4);

/// The leader knows of a failure only after about this long, and few statements wait as long without one.
const QUEUED_SECONDS: f64 = 7.0;

/// Runs a statement that needs shards, unless it is waiting for its turn in vain.
pub async fn unless_queued_in_vain<T>(scope: &Scope, work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::select! {
        biased;
        outcome = work => outcome,
        error = queued_in_vain(scope) => Err(error),
    }
}

async fn queued_in_vain(scope: &Scope) -> Error {
    let mut was_found = false;
    loop {
        sleep(LOOK_EVERY).await;
        match Box::pin(look(scope)).await {
            Some(no_copy) if was_found => return no_copy,
            found => was_found = found.is_some(),
        }
    }
}

async fn look(scope: &Scope) -> Option<Error> {
    let status = scope.tracker.status();
    if !status.waiting?.is_queue() || status.queued_seconds < QUEUED_SECONDS {
        return None;
    }
    let pin = scope.node.catalog.pin().await.ok()?;
    Assignment::new(pin.snapshot().shard_map(), pin.down()).err()
}
