//! Trying a statement again on other replicas when a node fails. `failover` decides, and this acts on it.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use catalog::{Catalog, Snapshot};
use executor::Finished;
use health::{Ailment, Monitor, Resource};
use model::{Assignment, Error, NodeId, Result, SqlState, TableId, logical::Query, plan::Stage};
use planner::Goal;
use timeouts::Deadline;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    failover::{Failover, Failure},
    query::Run,
    replay::Replay,
    tracker::Wait,
};

/// A statement that has moved off unwell nodes this often waits for one whose threads are stuck.
const MOVES_OFF_STUCK_THREADS: usize = 2;

impl Run {
    /// Makes attempts until one succeeds, or no other can.
    pub(crate) async fn persist(&mut self, work: Work) -> Result<Finished> {
        let (snapshot, catalog) = (self.view.snapshot.clone(), self.scope.node.catalog.clone());
        let (tracker, deadline, suspected) = (self.scope.tracker.clone(), Deadline::current(), catalog.suspected());
        let neighbours: Vec<_> = suspected.iter().flat_map(|&node| neighbours_of(&snapshot, node)).collect();
        let unwell = [self.view.slow(), &neighbours, &suspected, self.view.down()].concat();
        let mut retries =
            Retries { failover: Failover::new(snapshot.shard_map(), unwell), catalog, moves: AtomicUsize::new(0) };
        // The time in the queue is left out here, because the queue counts it, and only during an outage.
        let (mut began, mut queued_before) = (Instant::now(), tracker.queued());
        loop {
            let error = match self.try_once(&work, &retries).await {
                Ok(Some(finished)) => {
                    deadline.progress();
                    return Ok(finished);
                }
                Ok(None) => {
                    self.turn.give_way();
                    (began, queued_before) = (Instant::now(), tracker.queued());
                    continue;
                }
                Err(error) => error,
            };
            let Some(culprit) = error.culprit.filter(|_| work.can_start_again()) else { return Err(error) };
            tracing::warn!(query = %self.id, %error, "an attempt failed");
            let ran_for = began.elapsed().saturating_sub(tracker.queued().saturating_sub(queued_before));
            (began, queued_before) = (Instant::now(), tracker.queued());

            let (neighbours, suspected) = (neighbours_of(&snapshot, culprit), retries.catalog.suspected());
            let accused = [&neighbours[..], &[culprit]].concat();
            let failure = Failure { error, ran_for, neighbours, suspected, time_left: deadline.left() };
            let retry = retries.failover.after(failure)?;
            deadline.set_left(retry.time_left);
            if retry.is_news {
                retries.catalog.suspect(accused);
            }
            if !retry.pause.is_zero() {
                tracker.waiting(Wait::Copies, sleep(retry.pause)).await;
            }
        }
    }
}

/// What each attempt is to do.
pub enum Work {
    /// Waits for a turn that suits its plan. The others have theirs already.
    Query(Query, Goal),
    /// A write of the client's rows.
    Load(Query, Goal, Replay),
    Analyze(Stage, TableId),
}

impl Work {
    fn can_start_again(&self) -> bool {
        !matches!(self, Self::Load(.., rows) if !rows.is_whole())
    }
}

/// What an attempt needs to know of the failures around it.
pub struct Retries<'a> {
    failover: Failover<'a>,
    catalog: Catalog,
    /// Attempts that were dropped because a node was unwell.
    moves: AtomicUsize,
}

impl Retries<'_> {
    pub fn avoided(&self) -> &[NodeId] {
        self.failover.avoided()
    }

    /// A reason to drop the attempt that begins now, without waiting for it to fail by itself. There may never be one.
    pub async fn bad_news(&self, work: &Work) -> Error {
        let suspect = async { self.new_suspect().await.filter(|_| work.can_start_again()) };
        tokio::select! {
            Some(node) = suspect => Error::unreachable(node, "it has stopped answering"),
            Some(outage) = self.overdue() => outage,
            error = self.stalled_node(work) => error,
            error = self.own_disk_hangs() => error,
        }
    }

    /// A node that somebody finds silent while an attempt is young. The attempt would need seconds more to find out itself.
    async fn new_suspect(&self) -> Option<NodeId> {
        let watch = async {
            loop {
                sleep(timeouts::SUSPECTS_READ_EVERY).await;
                let is_new = |node: &NodeId| !self.failover.has_considered(*node);
                if let Some(node) = self.catalog.suspected().into_iter().find(is_new) {
                    return node;
                }
            }
        };
        timeout(timeouts::FAILURE_NOTICED_WITHIN, watch).await.ok()
    }

    /// A node that the attempt may depend on, and that makes no progress. Its connections stay alive, so nothing else
    /// would end the attempt. But stuck threads may be the statement's own doing, and then moving it does not help.
    async fn stalled_node(&self, work: &Work) -> Error {
        let may_move = || work.can_start_again() && self.moves.load(Relaxed) < MOVES_OFF_STUCK_THREADS;
        let matters = |node: &NodeId, ailment: &Ailment| match ailment {
            _ if self.avoided().contains(node) => false,
            Ailment::Stalled(Resource::Disk) => true,
            Ailment::Stalled(Resource::Threads(_)) => *node != self.catalog.me() && may_move(),
            Ailment::Failing(_) => false,
        };
        sleep(timeouts::UNWELL_WAIT).await;
        let error = self.catalog.health().until_unwell(matters).await;
        self.moves.fetch_add(1, Relaxed);
        error
    }

    /// No attempt can avoid the coordinator's own disk, which takes the answer and a load's rows if they are large.
    /// Its clients are better off with an error, and another node.
    async fn own_disk_hangs(&self) -> Error {
        let (me, health, hangs) = (self.catalog.me(), self.catalog.health(), Ailment::Stalled(Resource::Disk));
        let is_hung = |monitor: &Monitor| monitor.unwell().get(&me) == Some(&hangs);
        loop {
            health.until(|monitor| is_hung(monitor).then_some(())).await;
            let recovers = health.until(|monitor| monitor.symptom().is_none().then_some(()));
            if timeout(timeouts::UNWELL_WAIT, recovers).await.is_err() {
                let error = Error::new(SqlState::NODE_UNAVAILABLE, format!("this node is unwell: {hangs}"));
                return error.with_hint("Connect to another node.");
            }
            sleep(timeouts::VITALS_EVERY).await;
        }
    }

    /// An attempt can take many seconds to fail by itself, and the client is promised its error in time.
    async fn overdue(&self) -> Option<Error> {
        sleep(Deadline::current().left().max(timeouts::RETRY_PAUSE)).await;
        self.failover.overdue(&self.catalog.suspected())
    }
}

/// The other nodes of `node`'s failure domain, if the cluster can do without that domain. A machine takes all of its
/// nodes with it, and finding that out for each in turn would cost an attempt for each.
fn neighbours_of(snapshot: &Snapshot, node: NodeId) -> Vec<NodeId> {
    let domain = snapshot.member(node).map(|member| &member.domain);
    let mut nodes: Vec<_> =
        snapshot.members().iter().filter(|other| Some(&other.domain) == domain).map(|other| other.id).collect();
    let can_be_spared = Assignment::new(snapshot.shard_map(), &nodes).is_ok();
    nodes.retain(|&other| can_be_spared && other != node);
    nodes
}
