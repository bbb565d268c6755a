//! Replaces a leader whose process has ended, without waiting for Raft's timers.
//!
//! Those take three seconds, since silence may be a pause, and no statement can begin meanwhile. But the kernel closes a
//! dead process's connections and refuses new ones. A voter that sees both gives up the leader's lease, and stands for
//! election in its turn. Its pre-vote passes only if a majority has seen the same. No read relies on that lease, so a
//! mistake costs an election at worst.

use std::{convert::Infallible, time::Duration};

use catalog_copy::node::CatalogNode;
use model::NodeId;
use openraft::{async_runtime::WatchReceiver, raft::TransferLeaderRequest};
use parking_lot::Mutex;
use timeouts::{ELECTION_TIMEOUT_MAX, ELECTION_TIMEOUT_MIN};
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use crate::{raft::Vote, voter::Voter};

/// A call that has not failed by then was not refused.
const REFUSED_WITHIN: Duration = Duration::from_millis(300);

/// The first call may fail only because its connection has just ended.
const REFUSALS: usize = 2;

/// Each voter has this long to stand before the next does. One whose log is behind loses its pre-vote.
const TURN: Duration = Duration::from_millis(60);

#[derive(Default)]
pub struct Succession {
    hung_up: Notify,
    /// The leader whose lease was given up, and when it has last called since.
    given_up: Mutex<Option<(Vote, Option<Instant>)>>,
}

impl Succession {
    pub fn note_call(&self, vote: Vote) {
        if let Some((_, called)) = self.given_up.lock().as_mut().filter(|(leader, _)| *leader == vote) {
            *called = Some(Instant::now());
        }
    }

    /// Raft never renews a lease that was given up. So this stands in for it, if the leader turns out to be there.
    pub fn has_living_leader(&self) -> bool {
        self.given_up.lock().and_then(|(_, called)| called).is_some_and(|at| at.elapsed() < ELECTION_TIMEOUT_MAX)
    }
}

impl Voter {
    pub(crate) fn note_hang_up(&self, voter: NodeId) {
        if self.raft.metrics().borrow_watched().current_leader == Some(voter) {
            self.succession.hung_up.notify_one();
        }
    }

    pub(crate) async fn succeed_dead_leaders(&self, node: &CatalogNode) -> Infallible {
        let vote = || self.raft.metrics().borrow_watched().vote;
        loop {
            self.succession.hung_up.notified().await;
            let (term, leader) = (vote(), self.raft.metrics().borrow_watched().current_leader);
            let Some(leader) = leader.filter(|&leader| leader != node.id) else { continue };
            if timeout(REFUSED_WITHIN, refuses_calls(node, leader)).await != Ok(true) {
                continue;
            }
            tracing::info!(%leader, "the catalog's leader has hung up, and refuses calls");
            *self.succession.given_up.lock() = Some((term, None));
            // To all but the heir that it names, a transfer only ends the lease.
            let _ = self.raft.handle_transfer_leader(TransferLeaderRequest::new(term, leader, None)).await;
            let (others, began) = (Vec::from_iter(self.raft.voter_ids().filter(|&it| it != leader)), Instant::now());
            sleep(TURN / 2 + TURN * others.iter().filter(|&&other| other < node.id).count() as u32).await;
            while vote() == term && began.elapsed() < ELECTION_TIMEOUT_MIN && !self.succession.has_living_leader() {
                if self.raft.data_metrics().borrow_watched().last_log >= self.vote_fence.lock().last_log {
                    let _ = self.raft.trigger().elect(true).await;
                }
                sleep(TURN * others.len().max(1) as u32).await;
            }
        }
    }
}

async fn refuses_calls(node: &CatalogNode, other: NodeId) -> bool {
    for _ in 0..REFUSALS {
        if node.compare_with(other).await {
            return false;
        }
    }
    true
}
