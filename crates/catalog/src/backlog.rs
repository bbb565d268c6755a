//! Short statements that wait on their own node for a place in the leader's queue.
//!
//! The leader's queue is bounded, and each claim in it costs the leader memory and time. A statement that waits here
//! costs only what its session holds anyway. So a burst of any size is served in order, and none of it is refused.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
};

use catalog_copy::claim::{Claim, Class, Room};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// One user's queries fill at most this much of the leader's queue from all nodes together, and so do their writers.
const CLAIMS_IN_CLUSTER: usize = 400;

/// A node gets at most this many tickets for one user in each round trip to the leader.
const MOST_CLAIMS_PER_NODE: usize = 16;

/// A line for each user's queries, and one for their writers.
#[derive(Default)]
pub(crate) struct Backlog(Mutex<HashMap<(String, bool), Weak<Semaphore>>>);

impl Backlog {
    /// Waits until the claim may go to the leader. Keep the result until the leader has answered.
    pub async fn pass(&self, claim: &Claim, nodes: usize) -> Option<OwnedSemaphorePermit> {
        // The leader must see all heavy ones, since it lets small ones pass large ones.
        if claim.class == Class::Heavy {
            return None;
        }
        self.line((claim.user.clone(), claim.room == Room::Writer), nodes).acquire_owned().await.ok()
    }

    fn line(&self, key: (String, bool), nodes: usize) -> Arc<Semaphore> {
        let mut lines = self.0.lock();
        lines.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let line = Arc::new(Semaphore::new((CLAIMS_IN_CLUSTER / nodes.max(1)).clamp(1, MOST_CLAIMS_PER_NODE)));
            lines.retain(|_, line| line.strong_count() > 0);
            lines.insert(key, Arc::downgrade(&line));
            line
        })
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_user_s_backlog_holds_up_neither_their_writers_nor_another_user() {
        let (backlog, query) = (Backlog::default(), |user| Claim::new(user, Class::Short, true));
        let pass = |claim: Claim| backlog.pass(&claim, 100).now_or_never();
        let mut passed = Vec::from_iter(std::iter::from_fn(|| pass(query("ann"))));
        assert_eq!(passed.len(), 4);
        assert!(pass(query("bob")).is_some() && pass(Claim { room: Room::Writer, ..query("ann") }).is_some());
        assert!(pass(Claim::new("ann", Class::Heavy, false)).is_some());
        passed.pop();
        assert!(pass(query("ann")).is_some());
    }
}
