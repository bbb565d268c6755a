//! Runs stages: sends each down a tree of nodes, runs this node's fragments, and brings the reports back up.
//!
//! It never knows how a plan was chosen.

mod alarm;
mod answer;
mod attempt;
mod branch;
mod child;
mod client_rows;
mod fetch;
mod fragments;
mod heirs;
mod hold;
pub mod kept;
mod laps;
mod load;
mod local_replicas;
mod local_run;
mod message;
mod meter;
mod owners;
mod packing;
mod padding;
mod participant;
mod partition_wise;
mod pipeline;
mod progress;
mod replica_groups;
mod report;
mod roaming;
mod sink;
mod source;
mod straggler;
#[cfg(test)]
mod tests;
mod tree;
mod workers;

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
};

pub use alarm::Judge;
pub use answer::Answer;
pub use attempt::{Attempt, Ended, Finished};
use catalog::{Catalog, Snapshot};
use exchange::Exchanges;
pub use load::{Loads, MOST_HOT_SHARDS};
use memory::{Account, Governor};
pub use message::Terms;
use model::{AttemptId, NodeId, Result};
pub use owners::{Owners, usable_replicas};
use parking_lot::Mutex;
use participant::Participant;
pub use progress::Progress;
pub use replica_groups::{Assignments, REPLICA_GROUPS};
use shards::Shards;
use tokio::runtime::Handle;
use transport::{Service, Transport};
pub use workers::Workers;

/// One for the node. It serves other nodes' queries, and starts this node's own.
#[derive(Clone)]
pub struct Executor(Arc<ExecutorState>);

struct ExecutorState {
    transport: Transport,
    catalog: Catalog,
    shards: Shards,
    exchanges: Exchanges,
    governor: Arc<Governor>,
    workers: Workers,
    /// For what a stage's tree cannot do on the I/O thread.
    control: Handle,
    /// Most attempts have the same as the one before, and making one takes a pass over all shards.
    last_assignments: Mutex<Option<Arc<Assignments>>>,
    /// For what all answers have decoded ahead of their clients.
    whole_frames: Account,
    /// How many tasks run one operator side by side.
    workers_per_operator: usize,
    late: fetch::LateNodes,
    loads: load::LoadBook,
    kept: kept::Stores,
    participants: Mutex<HashMap<AttemptId, Weak<Participant>>>,
}

impl ExecutorState {
    fn assignments(&self, snapshot: &Snapshot, avoided: &[NodeId]) -> Result<Arc<Assignments>> {
        let (map, version) = (snapshot.shard_map(), snapshot.cluster_version());
        let last = self.last_assignments.lock().clone().filter(|last| last.follow_from(map, version));
        let assignments = match last {
            Some(last) if last.avoided() == avoided => return Ok(last),
            Some(last) => Arc::new(last.avoiding(avoided)?),
            None => Arc::new(Assignments::new(map, avoided, version)?),
        };
        *self.last_assignments.lock() = Some(assignments.clone());
        Ok(assignments)
    }
}

impl Executor {
    /// Call it on the runtime that serves other nodes' calls.
    pub fn start(
        transport: Transport,
        catalog: Catalog,
        shards: Shards,
        exchanges: Exchanges,
        governor: Arc<Governor>,
        workers: Workers,
        workers_per_operator: usize,
    ) -> Self {
        let node = Arc::new(ExecutorState {
            transport,
            whole_frames: governor.account(),
            catalog,
            shards,
            exchanges,
            governor,
            workers,
            control: Handle::current(),
            last_assignments: Mutex::default(),
            workers_per_operator,
            late: Default::default(),
            loads: Default::default(),
            kept: Default::default(),
            participants: Mutex::default(),
        });
        let served = node.clone();
        node.transport.serve(Service::Kept, move |_, channel| kept::serve(served.clone(), channel));
        let (served, io) = (node.clone(), node.transport.io_runtime());
        let _entered = io.enter();
        node.transport.serve(Service::Query, move |_, channel| child::serve(served.clone(), channel));
        let served = node.clone();
        node.transport.serve(Service::Load, move |from, channel| load::serve(served.clone(), from, channel));
        let (served, _on_these_threads) = (node.clone(), node.workers.short.enter());
        node.transport.serve(Service::Fetch, move |_, channel| {
            workers::in_own_slices(Box::pin(fetch::serve(served.clone(), channel)))
        });
        Self(node.clone())
    }

    pub fn assignments(&self, snapshot: &Snapshot, avoided: &[NodeId]) -> Result<Arc<Assignments>> {
        self.0.assignments(snapshot, avoided)
    }

    pub fn loads(&self) -> Loads {
        self.0.loads.loads()
    }

    /// The attempts that this node takes part in, whoever coordinates them.
    pub fn attempts(&self) -> usize {
        self.0.participants.lock().len()
    }

    /// The statements of those attempts.
    pub fn queries(&self) -> Vec<model::QueryId> {
        self.0.participants.lock().keys().map(|attempt| attempt.query).collect()
    }
}
