//! How busy the nodes are, so that a coordinator can choose among a shard's replicas (journal 2921).
//!
//! A node's *load* is the share of the time for which its workers have lately been busy. A busy node tells it to the
//! coordinators whose statements it works for. Any other says nothing, so a quiet cluster pays nothing for this.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use memory::TheNode;
use model::{ClusterVersion, NodeId, hash::remix};
use parking_lot::Mutex;
use tokio::runtime::{Handle, RuntimeFlavor};
use transport::{Channel, Service};

use crate::{ExecutorState, Workers, participant::Participant};

/// A scan of up to this many shards can make a few nodes busy while the others are idle.
pub const MOST_HOT_SHARDS: usize = 4;

/// Below this load a node's work hardly waits. Its shards stay with it then, so that only one replica caches them.
const BUSY: f32 = 0.5;

/// What is assumed of a node that has said nothing.
const QUIET: f32 = 0.35;

/// A lookup costs least on a node that is called anyway. So it leaves only one whose load is this much above another's.
const MUCH_BUSIER: f32 = 0.35;

/// How often at most a node measures its load, and tells one coordinator.
const MEASURED_EVERY: Duration = Duration::from_millis(50);
const TOLD_EVERY: Duration = Duration::from_millis(200);

/// The load is an average over about this time. It is longer than `TOLD_EVERY`, or coordinators would swing between replicas.
const AVERAGED_OVER: Duration = Duration::from_millis(500);

/// A node that has not repeated its load for this long counts as quiet again.
const BELIEVED_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct LoadBook(Mutex<State>);

#[derive(Default)]
struct State {
    own: Average,
    /// The busy nodes, this one too, with when each said so.
    heard: BTreeMap<NodeId, (f32, Instant)>,
    told: BTreeMap<NodeId, Instant>,
}

#[derive(Default)]
struct Average {
    load: f32,
    /// When it was last measured, and the time for which a worker had been busy until then.
    measured: Option<(Instant, Duration)>,
}

/// The loads of the busy nodes, as one node knows them.
#[derive(Default)]
pub struct Loads(BTreeMap<NodeId, f32>);

impl LoadBook {
    pub fn loads(&self) -> Loads {
        let mut state = self.0.lock();
        state.heard.retain(|_, (_, at)| at.elapsed() < BELIEVED_FOR);
        Loads(state.heard.iter().map(|(&node, &(load, _))| (node, load)).collect())
    }

    /// This node's load, if it is busy and the coordinator is due to hear of that.
    fn news_for(&self, coordinator: NodeId, workers: &Workers) -> Option<f32> {
        let (mut state, now) = (self.0.lock(), Instant::now());
        let load = state.own.update(now, || busy_time(&workers.short) + busy_time(&workers.heavy));
        state.told.retain(|_, at| now - *at < TOLD_EVERY);
        let is_due = load >= BUSY && !state.told.contains_key(&coordinator);
        is_due.then(|| state.told.insert(coordinator, now)).map(|_| load)
    }

    fn hear(&self, node: NodeId, load: f32) {
        self.0.lock().heard.insert(node, (load, Instant::now()));
    }
}

impl Average {
    fn update(&mut self, now: Instant, busy_time: impl FnOnce() -> Duration) -> f32 {
        if self.measured.is_none_or(|(at, _)| now - at >= MEASURED_EVERY) {
            let busy = busy_time();
            if let Some((at, busy_before)) = self.measured.replace((now, busy)) {
                let load = busy.saturating_sub(busy_before).div_duration_f32(now - at);
                self.load += (load - self.load) * (now - at).div_duration_f32(AVERAGED_OVER).min(1.0);
            }
        }
        self.load
    }
}

/// Of an average thread. A node that has no threads of its own, as in the simulation, is never busy.
fn busy_time(threads: &Handle) -> Duration {
    if threads.runtime_flavor() != RuntimeFlavor::MultiThread {
        return Duration::ZERO;
    }
    let metrics = threads.metrics();
    let all: Duration = (0..metrics.num_workers()).map(|worker| metrics.worker_total_busy_duration(worker)).sum();
    all / metrics.num_workers() as u32
}

/// For each run that this node takes part in.
pub(crate) fn tell(participant: &Participant, coordinator: NodeId) {
    let node = &participant.node;
    let Some(load) = node.loads.news_for(coordinator, &node.workers) else { return };
    if coordinator == participant.me() {
        node.loads.hear(coordinator, load);
    } else if participant.snapshot.cluster_version() >= ClusterVersion::V7 {
        let transport = node.transport.clone();
        memory::spawn_on(&transport.io_runtime(), TheNode, async move {
            let (sender, _receiver) = transport.open(coordinator, Service::Load).split();
            // It is only advice, and will be repeated.
            let _ = sender.send_last(model::encode(&load)).await;
        });
    }
}

pub(crate) async fn serve(node: Arc<ExecutorState>, from: NodeId, mut channel: Channel) {
    if let Ok(Some(message)) = channel.recv().await
        && let Ok(load) = model::decode(&message)
    {
        node.loads.hear(from, load);
    }
}

impl Loads {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn of(&self, node: NodeId) -> f32 {
        self.0.get(&node).copied().unwrap_or(QUIET)
    }

    /// The one of a shard's `replicas` that is to read much of it: the `usual` one, unless that is busy. Then the `seed` draws
    /// one, and the less busy ones more often. If the least busy always won, all coordinators would turn to it at once.
    pub fn choose(&self, usual: NodeId, replicas: impl Iterator<Item = NodeId>, seed: u64) -> NodeId {
        // The least of exponentially distributed numbers falls to each in proportion to its rate.
        let draw = |node: &NodeId| {
            let uniform = (remix(node.0.into(), seed) as f64 + 1.0) / u64::MAX as f64;
            -uniform.ln() * f64::from(self.of(*node)).powi(3)
        };
        replicas.filter(|_| self.0.contains_key(&usual)).min_by(|a, b| draw(a).total_cmp(&draw(b))).unwrap_or(usual)
    }

    /// Whether a lookup should leave the node for another of these replicas.
    pub fn is_much_busier(&self, node: NodeId, mut replicas: impl Iterator<Item = NodeId>) -> bool {
        self.0.get(&node).is_some_and(|load| replicas.any(|other| self.of(other) + MUCH_BUSIER <= *load))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn replicas() -> impl Iterator<Item = NodeId> {
        (0..3).map(NodeId)
    }

    /// The percentage of a shard's reads that each replica gets.
    fn shares(loads: &[(u32, f32)]) -> [usize; 3] {
        let loads = Loads(loads.iter().map(|&(node, load)| (NodeId(node), load)).collect());
        let chosen = Vec::from_iter((0..10_000).map(|seed| loads.choose(NodeId(0), replicas(), seed)));
        [0, 1, 2].map(|node| chosen.iter().filter(|it| it.0 == node).count() / 100)
    }

    #[test]
    fn a_shard_stays_with_a_quiet_owner_and_is_otherwise_shared_by_load() {
        assert_eq!(shares(&[(1, 0.9)]), [100, 0, 0]);
        assert!(matches!(shares(&[(0, 1.0), (1, 1.0), (2, 1.0)]), [31..36, 31..36, 31..36]));
        assert!(matches!(shares(&[(0, 1.0)]), [1..4, 46..52, 46..52]));
        assert!(matches!(shares(&[(0, 0.5), (1, 1.0), (2, 0.5)]), [44..50, 4..8, 44..50]));
    }

    #[test]
    fn a_lookup_leaves_only_a_node_that_is_much_busier_than_another_replica() {
        let loads = Loads([(NodeId(0), 1.0), (NodeId(1), 0.6), (NodeId(2), 0.8)].into());
        assert!(replicas().map(|node| loads.is_much_busier(node, replicas())).eq([true, false, false]));
    }

    #[test]
    fn one_short_statement_does_not_make_a_node_busy_but_a_second_of_them_does() {
        let (mut average, start, step) = (Average::default(), Instant::now(), MEASURED_EVERY);
        let loads = Vec::from_iter((0..=20).map(|steps| average.update(start + step * steps, || step * steps)));
        assert!(loads[2] < BUSY && loads[20] > 0.8);
        assert!(average.update(start + step * 40, || step * 20) < 0.01);
    }
}
