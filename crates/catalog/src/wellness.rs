//! What a node knows of its own health and its peers', and what it tells the leader about them.

use std::{convert::Infallible, time::Duration};

use catalog_copy::protocol::{Answer, Request};
use futures::{StreamExt, stream};
use health::{Evidence, Monitor, Reading, Resource};
use memory::TheNode;
use model::{ClusterVersion, Error, Incarnation, NodeId, QueryId};
use timeouts::{LEAVING_EVERY, NOTICE_EVERY, NOTICE_TIMEOUT, RETURN_PROBE};
use tokio::time::{Instant, sleep, timeout};
use transport::Health;

use crate::Catalog;

/// Nodes that are told at once that this one is stopping.
const CONCURRENT_NOTICES: usize = 64;

impl Catalog {
    /// What this node knows of its own health and its peers', which may be later than a pin's verdicts.
    pub fn health(&self) -> &Health {
        self.node.transport.health()
    }

    /// Ends once this node is able to follow the catalog: the write to its mirror is done, as it is not while the disk is
    /// full, and a thread is free for the next. Says whether those threads still run.
    pub async fn probe(&self) -> bool {
        self.node.follower.await_write().await;
        memory::spawn_blocking_on(&self.node.transport.io_runtime(), TheNode, || ()).await.is_ok()
    }

    /// Gives the error for this node's clients, once a resource that their work `needs` has been found stalled here,
    /// and has finished nothing for as long as the work's `patience`.
    pub async fn until_unfit(&self, patience: Duration, needs: impl Fn(&Resource) -> bool) -> Error {
        self.node.until_unfit(patience, needs).await
    }

    /// Lets the leader ask how busy this node's cores are. Only the first call counts.
    pub fn gauge_cores_with(&self, gauge: crate::CoreGauge) {
        self.node.core_gauge.get_or_init(|| gauge);
    }

    /// They come with each statement's snapshot. None unless some machine is too busy.
    pub fn machine_loads(&self) -> Option<std::sync::Arc<[health::MachineLoad]>> {
        self.node.machine_loads()
    }

    /// The node that last answered as the leader.
    pub fn leader(&self) -> Option<NodeId> {
        self.node.client.leader()
    }

    /// For how long this node's calls have found no leader. A statement that is running renews its lease, and so calls.
    pub fn leaderless_for(&self) -> Duration {
        self.node.client.leaderless_for()
    }

    /// Nodes that are unwell, or have kept some node waiting in the last seconds. A pin's `down` may not list them yet.
    pub fn suspected(&self) -> Vec<NodeId> {
        self.health().read(Monitor::suspected)
    }

    /// Whether the node is unwell, but makes progress.
    pub fn is_only_slow(&self, node: NodeId) -> bool {
        self.health().read(|monitor| monitor.condition(node) == health::Condition::Slow)
    }

    /// Those of `suspected` that have not answered.
    pub fn silent(&self) -> Vec<NodeId> {
        self.health().read(Monitor::silent)
    }

    /// Whether the node has been started again within this time.
    pub fn has_restarted(&self, node: NodeId, within: Duration) -> bool {
        self.node.transport.since_restart_of(node).is_some_and(|since| since <= within)
    }

    /// The node's process, if it answers now.
    pub async fn process_of(&self, node: NodeId) -> Option<Incarnation> {
        let transport = &self.node.transport;
        let call = transport.call::<_, Answer>(node, Request::Vitals.service(), &Request::Vitals);
        timeout(RETURN_PROBE, call).await.ok()?.ok().map(|_| transport.latest_incarnation(node))
    }

    /// Whether the node can be reached now, and nothing is held against it. One whose disk hangs, or whose link loses
    /// large packets, answers a small call too, so it takes more than that.
    pub async fn is_fit(&self, node: NodeId) -> bool {
        let transport = &self.node.transport;
        let vitals = timeout(RETURN_PROBE, transport.call(node, Request::Vitals.service(), &Request::Vitals));
        let Ok(Ok(Answer::Done(vitals))) = vitals.await else { return false };
        let are_sound =
            |vitals: Vec<Reading>| vitals.iter().all(|it| it.resource == Resource::Cpu || it.symptom().is_none());
        // The last test takes connections of its own, and every waiting statement asks about every node that it lacks.
        model::decode(&vitals).is_ok_and(are_sound)
            && !self.health().is_suspected(node)
            && !transport.loses_large_packets_to(node, RETURN_PROBE).await
    }

    /// For a node that is stopping. It tells the other nodes for which of their statements it still works, so that those
    /// can leave it. The leader's verdict reaches only new statements.
    pub async fn hand_work_back(&self, running: impl Fn() -> Vec<QueryId>) -> Infallible {
        let (transport, mut told, mut told_at) = (&self.node.transport, Vec::new(), Instant::now());
        loop {
            let (queries, latest) = (running(), self.latest());
            let is_due = |query| !told.contains(query) || told_at.elapsed() >= LEAVING_EVERY;
            if queries.iter().any(is_due) && latest.cluster_version() >= ClusterVersion::V7 {
                let others = Vec::from_iter(latest.members().iter().map(|it| it.id).filter(|&it| it != self.me()));
                let request = &Request::Leaving(queries.clone());
                let tell = |node| async move {
                    let _: Result<model::Result<Answer>, _> =
                        timeout(NOTICE_TIMEOUT, transport.call(node, request.service(), request)).await;
                };
                (told, told_at) = (queries, Instant::now());
                stream::iter(others).for_each_concurrent(CONCURRENT_NOTICES, tell).await;
            }
            drop(latest);
            sleep(NOTICE_EVERY).await;
        }
    }

    /// Asks the leader to check on nodes that may not answer, so that later pins list those that do not as down.
    pub fn suspect(&self, nodes: Vec<NodeId>) {
        self.node.tell(Request::Evidence(vec![Evidence::Failed(nodes)]));
    }

    /// Tells the leader that a query waited long for these nodes. If others say so too, later pins list them as slow.
    pub fn complain_of(&self, nodes: Vec<NodeId>, took: Duration) {
        self.node.tell(Request::Evidence(vec![Evidence::Late { nodes, took }]));
    }

    /// A query has measured this node as far slower than the others, so if another does too, later ones avoid it.
    pub fn name_straggler(&self, node: NodeId) {
        self.node.tell(Request::Evidence(vec![Evidence::Outrun(node)]));
    }
}
