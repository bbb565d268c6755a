//! For how long a statement keeps its plan while it waits for its ticket.
//!
//! Hundreds may be waiting, and their plans could fill a small node. But one that lets go of its plan must make it again,
//! and then an overload makes each statement cost more.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use catalog::Class;
use memory::Governor;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::Run;

const ANY_KEPT_FOR: Duration = Duration::from_millis(20);

/// After a longer wait there may be a better plan, such as with a new derived table.
const SMALL_KEPT_FOR: Duration = Duration::from_secs(2);

const SMALL_PLAN_BYTES: usize = 256 << 10;

/// Small plans that wait may take this part of the pool.
const POOL_ONE_IN: usize = 32;

pub(crate) fn places(governor: &Governor) -> Arc<Semaphore> {
    Arc::new(Semaphore::new(governor.pool_bytes() / POOL_ONE_IN / SMALL_PLAN_BYTES))
}

impl Run {
    /// Keep the place for as long as the plan.
    pub(crate) fn place_for_plan(&self, rows_per_node: f64) -> (Option<OwnedSemaphorePermit>, Duration) {
        let is_small = self.ticket.class_for(rows_per_node) == Class::Short
            && self.scope.canceller.plan_bytes().load(Relaxed) <= SMALL_PLAN_BYTES;
        match is_small.then(|| self.scope.node.waiting_plans.clone().try_acquire_owned()) {
            Some(Ok(place)) => (Some(place), SMALL_KEPT_FOR),
            _ => (None, ANY_KEPT_FOR),
        }
    }
}
