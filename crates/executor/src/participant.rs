use std::{collections::HashMap, sync::Arc, time::Duration};

use catalog::Snapshot;
use memory::{Account, Spooled};
use model::{
    Assignment, Batches, HeldId, NodeId, Result, ShardId, SqlState,
    plan::{Nodes, Scan},
};
use parking_lot::Mutex;
use timeouts::{Deadline, STAGE_CATCH_UP};

use crate::{Answer, ExecutorState, Progress, Terms};

/// What one node keeps for an attempt from one stage to the next. Dropping it frees all of it.
pub struct Participant {
    pub node: Arc<ExecutorState>,
    pub terms: Terms,
    pub snapshot: Arc<Snapshot>,
    pub assignment: Arc<Assignment>,
    pub account: Account,
    pub exchanges: exchange::Attempt,
    pub progress: Progress,
    pub held: Mutex<HashMap<HeldId, Arc<Spooled>>>,
    /// Only on the coordinator: the rows from the client, and those for it.
    pub input: Mutex<Option<Batches>>,
    pub answer: Mutex<Option<Answer>>,
}

impl Participant {
    /// The one that an earlier stage made, or else a new one.
    pub async fn join(node: &Arc<ExecutorState>, terms: &Terms) -> Result<Arc<Self>> {
        if let Some(known) = node.participants.lock().get(&terms.id).and_then(|known| known.upgrade()) {
            return Ok(known);
        }
        // The coordinator has this version, so a node that cannot get it is at fault, and other replicas will do better.
        let deadline = Deadline::with_left(STAGE_CATCH_UP.min(Duration::from_secs(terms.seconds_left.into())));
        let snapshot = deadline.within(node.catalog.at_in_history(terms.version, terms.history)).await.map_err(
            |error| match error.state {
                SqlState::NODE_UNAVAILABLE => error.blaming(node.catalog.me()),
                _ => error,
            },
        )?;
        let snapshot = snapshot.with_uncommitted(&terms.uncommitted)?;
        Self::new(node, terms.clone(), snapshot, node.governor.account_within(terms.memory_kib))
    }

    pub fn new(
        node: &Arc<ExecutorState>,
        terms: Terms,
        snapshot: Arc<Snapshot>,
        account: Account,
    ) -> Result<Arc<Self>> {
        let assignment = Arc::new(Assignment::new(snapshot.shard_map(), &terms.avoided)?);
        node.shards.suspect(&terms.avoided);
        let participant = Arc::new(Self {
            node: node.clone(),
            exchanges: node.exchanges.attempt(terms.id, account.clone(), assignment.clone()),
            terms,
            snapshot,
            assignment,
            account,
            progress: Progress::default(),
            held: Mutex::default(),
            input: Mutex::default(),
            answer: Mutex::default(),
        });
        node.participants.lock().insert(participant.terms.id, Arc::downgrade(&participant));
        Ok(participant)
    }

    pub fn me(&self) -> NodeId {
        self.node.catalog.me()
    }

    pub fn is_among(&self, nodes: &Nodes) -> bool {
        nodes.resolve(&self.assignment).binary_search(&self.me()).is_ok()
    }

    /// The shards that `nodes`, which are in order, read for a scan.
    pub fn shards_of(&self, scan: &Scan, nodes: &[NodeId]) -> Vec<ShardId> {
        let owned = self.assignment.shards().iter().filter(|(_, owner)| nodes.binary_search(owner).is_ok());
        owned
            .map(|&(shard, _)| shard)
            .filter(|shard| scan.shards.as_ref().is_none_or(|only| only.contains(shard)))
            .collect()
    }
}

impl Drop for Participant {
    fn drop(&mut self) {
        self.node.participants.lock().remove(&self.terms.id);
    }
}
