//! `shardline.transactions`: who keeps a snapshot, and what has to wait for that.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use catalog::{Catalog, MemberState, Snapshot};
use expression::Environment;
use model::{NodeId, Version};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// What an entry takes once it is a row of the view.
pub const ENTRY_BYTES: usize = 384;

/// This node's transactions that have a snapshot, the oldest first.
#[derive(Default)]
pub struct OpenTransactions {
    open: Mutex<BTreeMap<u64, Open>>,
    counter: AtomicU64,
}

struct Open {
    session: i32,
    user: String,
    started_micros: i64,
    since: Instant,
    snapshot: Arc<Snapshot>,
}

/// Keeps a transaction listed until it is dropped.
pub struct Listing(Arc<OpenTransactions>, u64);

#[derive(Serialize, Deserialize)]
pub struct Entry {
    pub node: NodeId,
    pub session: i32,
    pub user: String,
    pub started_micros: i64,
    pub age: Duration,
    pub version: Version,
    pub holds_files: bool,
    pub holds_drains: Vec<NodeId>,
}

impl OpenTransactions {
    pub fn list(self: &Arc<Self>, environment: &Environment, snapshot: Arc<Snapshot>) -> Listing {
        let number = self.counter.fetch_add(1, Relaxed);
        let (session, user, started_micros) = (environment.backend_pid, environment.user.clone(), environment.now);
        self.open.lock().insert(number, Open { session, user, started_micros, since: Instant::now(), snapshot });
        Listing(self.clone(), number)
    }

    pub fn oldest_age(&self) -> Duration {
        self.open.lock().values().next().map_or(Duration::ZERO, |open| open.since.elapsed())
    }

    pub fn entries(&self, catalog: &Catalog, limit_bytes: usize) -> Vec<Entry> {
        let latest = catalog.latest();
        let draining = latest.members().iter().filter(|member| member.state == MemberState::Draining);
        let draining: Vec<_> = draining.map(|member| member.id).collect();
        let entry = |open: &Open| {
            // Every snapshot's files are kept for one lease, whether or not anybody reads them.
            let holds_files = open.snapshot.version() < latest.version() && open.since.elapsed() > timeouts::LEASE;
            Entry {
                node: catalog.me(),
                session: open.session,
                user: open.user.clone(),
                started_micros: open.started_micros,
                age: open.since.elapsed(),
                version: open.snapshot.version(),
                holds_files,
                holds_drains: draining.iter().copied().filter(|&node| may_read_from(&open.snapshot, node)).collect(),
            }
        };
        self.open.lock().values().take(limit_bytes / ENTRY_BYTES).map(entry).collect()
    }
}

impl Drop for Listing {
    fn drop(&mut self) {
        self.0.open.lock().remove(&self.1);
    }
}

/// A drain ends once every snapshot is from after the node's last replica was dropped.
fn may_read_from(snapshot: &Snapshot, node: NodeId) -> bool {
    let shards = snapshot.shard_map().shards.iter();
    let mut replicas = shards.flat_map(|shard| snapshot.all_replicas(shard));
    snapshot.member(node).is_none_or(|member| member.state != MemberState::Draining)
        || replicas.any(|replica| replica.node == node)
}
