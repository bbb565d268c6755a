//! How the leader makes sure that it still leads, before it hands out a snapshot.
//!
//! Raft's own way sends a heartbeat to every follower, through tasks that also wait for the log's syncs. It was most of
//! the messages of a short query. Less will do: a commit is acknowledged only once its leader has applied it. So the
//! leader's state has all that any client knows of, if it has applied an entry of its own term and no later leader has
//! been elected. And none has, if a majority says that it has cast no later vote. They can say so from memory.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use model::NodeId;
use openraft::{ReadPolicy, ServerState, async_runtime::WatchReceiver};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::{
    disk::Disk,
    network::{Message, Network, Peer},
    raft::Vote,
    voter::Raft,
};

/// The followers that answered first last time have this long, before the others are asked too.
const ASK_ALL_AFTER: Duration = Duration::from_millis(5);

/// After this long it is left to Raft, which also finds out who leads instead.
const ASK_RAFT_AFTER: Duration = Duration::from_millis(200);

/// A write that gets no snapshot knows that it cannot commit, and so fails in time. Voters whose disks
/// hang would go on answering from memory, so Raft's own heartbeats must have reached a majority this recently.
const HEARD_WITHIN: Duration = timeouts::RAFT_HEARTBEAT.saturating_mul(2);

#[derive(Clone)]
pub struct Confirmer {
    raft: Raft,
    network: Network,
    disk: Disk,
    /// The open channels to the followers that made the last majority.
    quickest: Arc<Mutex<Vec<Peer>>>,
}

impl Confirmer {
    pub fn new(raft: Raft, network: Network, disk: Disk) -> Self {
        Self { raft, network, disk, quickest: Arc::default() }
    }

    /// Whether the applied state now has every commit that was acknowledged before this call.
    pub async fn is_current(&self) -> bool {
        timeout(ASK_RAFT_AFTER, self.ask_majority()).await == Ok(Some(()))
            || self.raft.ensure_linearizable(ReadPolicy::ReadIndex).await.is_ok()
    }

    async fn ask_majority(&self) -> Option<()> {
        let (vote, mut unasked) = self.settled_term()?;
        let (followers, needed) = (unasked.clone(), unasked.len().div_ceil(2));
        let ask =
            |mut peer: Peer| async move { matches!(peer.call(Message::Follows(vote)).await, Ok(true)).then_some(peer) };
        let quickest = std::mem::take(&mut *self.quickest.lock());
        let mut asked: FuturesUnordered<_> =
            quickest.into_iter().filter(|it| unasked.remove(&it.node)).map(ask).collect();
        let mut loyal = Vec::new();
        while loyal.len() < needed {
            let answer = tokio::select! {
                biased;
                answer = asked.next() => answer,
                () = sleep(ASK_ALL_AFTER), if !unasked.is_empty() => None,
            };
            match answer {
                Some(Some(peer)) => loyal.push(peer),
                None if unasked.is_empty() => return None,
                _ => asked.extend(std::mem::take(&mut unasked).into_iter().map(|it| ask(self.network.peer(it)))),
            }
        }
        *self.quickest.lock() = loyal;
        (self.settled_term()? == (vote, followers)).then_some(())
    }

    /// This voter's vote and the other voters, if it leads, has applied an entry of its term, and changes no voters.
    fn settled_term(&self) -> Option<(Vote, BTreeSet<NodeId>)> {
        let metrics = self.raft.metrics();
        let metrics = metrics.borrow_watched();
        let (vote, voters) = (metrics.vote, &metrics.membership_config);
        let is_heard = metrics.last_quorum_acked.is_some_and(|at| openraft::Instant::elapsed(&*at) < HEARD_WITHIN);
        let is_settled = metrics.state == ServerState::Leader
            && (is_heard || voters.voter_ids().count() == 1)
            && metrics.running_state.is_ok()
            && self.disk.follows(vote)
            && metrics.last_applied.is_some_and(|applied| applied.leader_id == vote.leader_id)
            && *voters.log_id() <= metrics.last_applied
            && voters.membership().get_joint_config().len() == 1;
        let mut followers = BTreeSet::from_iter(voters.voter_ids());
        (is_settled && followers.remove(&metrics.id)).then_some((vote, followers))
    }
}
