//! Nodes say what they are ready for, and the catalog's leader then changes the shard map for all of them at once.
//!
//! Every node of a query pays milliseconds for each shard map that it has not seen. If each node took its own steps, nearly
//! every query would have a map of its own, and a new machine would be read while it is still busy receiving (journal 4050).

use std::{collections::BTreeMap, time::Duration};

use catalog::{Snapshot, Step};
use futures::future::join_all;
use model::{ClusterVersion, NodeId, Replica, Result, ShardId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};
use transport::Service;

use crate::{Shards, transfer::Request};

/// After so long a node takes its step by itself, so that no other node's slow copies put it off for ever.
const PATIENCE: Duration = Duration::from_secs(300);

/// A node that has not answered by then is asked again in the next round.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);

/// How far a node has got with a shard. It is only advice: the catalog checks each step.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Readiness {
    /// This incoming replica has its segments.
    Filled(Replica),
    /// This one cannot get them just now, so nothing should wait for it.
    Stuck(Replica),
    /// No segment straddles the shard's cuts.
    Cut,
}

impl Readiness {
    pub fn step(self, shard: ShardId) -> Option<Step> {
        match self {
            Self::Filled(replica) => Some(Step::Complete { shard, replica }),
            Self::Stuck(_) => None,
            Self::Cut => Some(Step::Split(shard)),
        }
    }

    fn matters(self, shard: ShardId, snapshot: &Snapshot) -> bool {
        match self {
            Self::Filled(replica) | Self::Stuck(replica) => snapshot.incoming(shard).contains(&replica),
            Self::Cut => !snapshot.cuts(shard).is_empty(),
        }
    }
}

/// What this node would answer, and since when.
#[derive(Default)]
pub(crate) struct Ready(Mutex<BTreeMap<ShardId, (Readiness, Instant)>>);

impl Ready {
    /// Gives the time since the node first got anywhere with the shard.
    pub fn note(&self, shard: ShardId, readiness: Readiness, latest: &Snapshot) -> Duration {
        let mut noted = self.0.lock();
        noted.retain(|&shard, (readiness, _)| readiness.matters(shard, latest));
        let (last, since) = noted.entry(shard).or_insert((readiness, Instant::now()));
        *last = readiness;
        since.elapsed()
    }

    pub fn forget(&self, shard: ShardId) {
        self.0.lock().remove(&shard);
    }

    pub fn all(&self) -> Vec<(ShardId, Readiness)> {
        self.0.lock().iter().map(|(&shard, &(readiness, _))| (shard, readiness)).collect()
    }
}

impl Shards {
    /// Leaves the step that follows to the leader, unless it `is_urgent`.
    pub(crate) async fn be_ready(&self, shard: ShardId, readiness: Readiness, is_urgent: bool) -> Result<()> {
        let latest = self.0.catalog.latest();
        let waited = self.0.ready.note(shard, readiness, &latest);
        let is_ours = is_urgent || waited >= PATIENCE || latest.cluster_version() < ClusterVersion::V10;
        match readiness.step(shard).filter(|_| is_ours) {
            Some(step) => self.0.catalog.take_steps(vec![step]).await.map(drop),
            None => Ok(()),
        }
    }

    /// What those of the nodes that answer are ready for.
    pub(crate) async fn ask_readiness(
        &self,
        nodes: impl IntoIterator<Item = NodeId>,
        snapshot: &Snapshot,
    ) -> Vec<(ShardId, Readiness)> {
        if snapshot.cluster_version() < ClusterVersion::V10 {
            return Vec::new();
        }
        let ask = async |node| -> Vec<(ShardId, Readiness)> {
            let call = self.0.transport.call(node, Service::Shards, &Request::Readiness);
            timeout(ANSWER_TIMEOUT, call).await.ok().and_then(Result::ok).unwrap_or_default()
        };
        let answers = join_all(nodes.into_iter().map(ask)).await.into_iter().flatten();
        answers.filter(|&(shard, readiness)| readiness.matters(shard, snapshot)).collect()
    }
}
