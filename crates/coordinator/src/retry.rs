//! What is tried again when a node fails, and the news for which an attempt is dropped early.

use std::time::Duration;

use catalog::{Catalog, MemberState, Snapshot};
use futures::future::join_all;
use health::{Ailment, Condition, Monitor, Resource, Verdict};
use model::{Assignment, Error, NodeId, Result, TableId, logical::Query, plan::Stage};
use planner::Goal;
use timeouts::{Deadline, NOTICE_LASTS, RETRY_PAUSE, STALL_LIMIT};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    View,
    failover::{Conditions, Failover, Failure},
    replay::Replay,
};

/// What each attempt is to do.
pub enum Work {
    /// Waits for a ticket that suits its plan. The others have theirs already.
    Query(Query, Goal),
    /// A query that reads the client's rows, or those of a write's earlier step.
    Load(Query, Goal, Replay),
    Analyze(Stage, TableId),
}

impl Work {
    pub fn writes(&self) -> bool {
        matches!(self, Self::Query(_, Goal::Write(_)) | Self::Load(_, Goal::Write(_), _))
    }

    pub fn can_start_again(&self) -> bool {
        !matches!(self, Self::Load(.., rows) if !rows.is_whole())
    }
}

/// What an attempt needs to know of the failures around it.
pub struct Retries<'a> {
    pub failover: Failover<'a>,
    pub catalog: Catalog,
    /// For a write that is tried again: what the failures have left it to wait for the catalog.
    pub time_for_catalog: Option<Duration>,
    /// The nodes that the leader could not reach when the snapshot was taken.
    down: Vec<NodeId>,
}

/// Why an attempt has not finished.
pub enum Setback {
    Failed(Error),
    /// It was dropped to go around a node that is unwell.
    Moved,
    /// The statement was asked to give up its ticket.
    GaveWay,
}

impl From<Error> for Setback {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

impl<'a> Retries<'a> {
    /// `snapshot` is that of the view.
    pub fn new(snapshot: &'a Snapshot, view: &View, work: &Work, catalog: Catalog) -> Self {
        let latest = catalog.latest();
        // An owner makes a shard's new segments on its own disk.
        let full = Vec::from_iter(latest.members().iter().filter(|it| it.is_full && work.writes()).map(|it| it.id));
        let gone = Vec::from_iter(snapshot.members().iter().map(|it| it.id).filter(|&node| is_gone(&latest, node)));
        let suspected = catalog.suspected();
        let neighbours: Vec<_> = suspected.iter().flat_map(|&node| neighbours_of(snapshot, node)).collect();
        let failover = Failover::new(
            snapshot.shard_map(),
            [view.slow(), &neighbours, &full, &suspected, view.down(), &gone].concat(),
        );
        let (unwell, down): (Vec<_>, _) =
            view.down().iter().partition(|&&it| matches!(view.verdict(it), Some(Verdict::Unwell(_))));
        let mut retries = Self { failover, catalog, time_for_catalog: None, down };
        // The snapshot may have brought a verdict before the bulletin has.
        let mut conditions = Conditions::from_iter(unwell.into_iter().map(|node| (node, Condition::Slow)));
        conditions.extend(retries.conditions());
        retries.failover.heed(&conditions);
        retries
    }

    pub fn conditions(&self) -> Conditions {
        self.catalog.health().read(|monitor| self.conditions_by(monitor))
    }

    fn conditions_by(&self, monitor: &Monitor) -> Conditions {
        let mut conditions = monitor.conditions();
        conditions.extend(self.down.iter().chain(&monitor.silent()).map(|&node| (node, Condition::Stopped)));
        conditions
    }

    /// The nodes that are suspected, but for those that have only a verdict against them.
    pub fn suspected(&self) -> Vec<NodeId> {
        let (conditions, mut suspected) = (self.conditions(), self.catalog.suspected());
        suspected.retain(|node| conditions.get(node).is_none_or(|&condition| condition == Condition::Stopped));
        suspected
    }

    /// Takes back the replicas that have returned, if this failure makes them necessary. `age` is the statement's.
    ///
    /// No probe shows whether a node that was reached, and failed at its work, would do so again. It must have restarted.
    pub async fn recall_replicas(&mut self, failure: &Failure, age: Duration) {
        let (catalog, failover) = (&self.catalog, &self.failover);
        let is_back = async |node| {
            let is_fresh = !failover.has_failed_at_work(node) || catalog.has_restarted(node, age + NOTICE_LASTS);
            (is_fresh && catalog.is_fit(node).await).then_some(node)
        };
        for node in join_all(failover.wanted_back(failure).into_iter().map(is_back)).await.into_iter().flatten() {
            self.down.retain(|&other| other != node);
            self.failover.take_back(node);
        }
    }

    pub fn avoided(&self) -> &[NodeId] {
        self.failover.avoided()
    }

    /// A reason to drop the attempt that begins now, without waiting for it to fail by itself. There may never be one.
    pub async fn bad_news(&self, work: &Work) -> Setback {
        let suspect = async { self.new_suspect().await.filter(|_| work.can_start_again()) };
        tokio::select! {
            Some(node) = suspect => Error::unreachable(node, "it has stopped answering").into(),
            Some(outage) = self.overdue() => outage.into(),
            Some(error) = self.lost_catalog() => error.into(),
            Some(error) = self.own_disk_failure(work) => error.into(),
            error = self.stopped_node() => error.into(),
            () = self.way_around(work) => Setback::Moved,
        }
    }

    /// A node that somebody finds silent while an attempt is young. The attempt would need seconds more to find out itself.
    async fn new_suspect(&self) -> Option<NodeId> {
        let watch = async {
            loop {
                sleep(timeouts::SUSPECTS_READ_EVERY).await;
                let is_new = |node: &NodeId| !self.failover.has_considered(*node);
                if let Some(node) = self.suspected().into_iter().find(is_new) {
                    return node;
                }
            }
        };
        timeout(timeouts::FAILURE_NOTICED_WITHIN, watch).await.ok()
    }

    /// Ends once the attempt may depend on a node that is unwell, and another would do better.
    async fn way_around(&self, work: &Work) {
        let (health, began, mut conditions) = (self.catalog.health(), Instant::now(), Conditions::new());
        sleep(timeouts::SUSPECTS_READ_EVERY).await;
        loop {
            conditions =
                health.until(|monitor| Some(self.conditions_by(monitor)).filter(|now| *now != conditions)).await;
            for (node, ailment) in health.read(|monitor| monitor.unwell().clone()) {
                if work.can_start_again()
                    && self.may_wait_for(node, &ailment)
                    && self.failover.should_move_off(node, &conditions, began.elapsed())
                {
                    return tracing::warn!(%node, "a statement starts again without a node that is unwell: {ailment}");
                }
            }
        }
    }

    async fn own_disk_failure(&self, work: &Work) -> Option<Error> {
        let (Work::Load(_, Goal::Write(_), rows), me) = (work, self.catalog.me()) else { return None };
        let error = rows.disk_failure().await?;
        self.failover.could_spare(me).then(|| error.blaming(me))
    }

    /// A node whose progress has stopped. Its connections stay alive, so nothing else would end the attempt.
    async fn stopped_node(&self) -> Error {
        let stopped = |monitor: &Monitor| {
            let mut awaited = monitor.unwell().iter().filter(|(node, ailment)| self.may_wait_for(**node, ailment));
            let (node, ailment) = awaited.find(|(node, _)| monitor.has_hung_for_long(**node))?;
            Some(Error::unreachable(*node, ailment))
        };
        sleep(timeouts::UNWELL_WAIT).await;
        self.catalog.health().until(stopped).await
    }

    /// No other attempt could do without this node's own CPU or link.
    fn may_wait_for(&self, node: NodeId, ailment: &Ailment) -> bool {
        let can_be_left =
            |resource: &Resource| !matches!(resource, Resource::Cpu | Resource::Link) || node != self.catalog.me();
        matches!(ailment, Ailment::Stalled(resource) if can_be_left(resource)) && !self.avoided().contains(&node)
    }

    /// The nodes that write may need the catalog for a stand-in, and would wait for it with a whole deadline of their own.
    /// So the coordinator looks for it meanwhile, for as long as one such wait lasts.
    async fn lost_catalog(&self) -> Option<Error> {
        let patience = self.time_for_catalog.filter(|left| *left < STALL_LIMIT)?;
        first_failure(patience, || self.catalog.pin()).await
    }

    /// An attempt can take many seconds to fail by itself, and the client is promised its error in time.
    async fn overdue(&self) -> Option<Error> {
        sleep(Deadline::current().left().max(RETRY_PAUSE)).await;
        self.failover.overdue(&self.suspected())
    }
}

/// Whether the node has been given up, replaced or removed, which an older snapshot does not show.
pub fn is_gone(latest: &Snapshot, node: NodeId) -> bool {
    latest.member(node).is_none_or(|member| matches!(member.state, MemberState::Lost | MemberState::Superseded))
}

/// The other nodes of `node`'s failure domain, if the cluster can do without that domain. A machine takes all of its
/// nodes with it, and finding that out for each in turn would cost an attempt for each.
pub fn neighbours_of(snapshot: &Snapshot, node: NodeId) -> Vec<NodeId> {
    let domain = snapshot.member(node).map(|member| &member.domain);
    let mut nodes: Vec<_> =
        snapshot.members().iter().filter(|other| Some(&other.domain) == domain).map(|other| other.id).collect();
    let can_be_spared = Assignment::new(snapshot.shard_map(), &nodes).is_ok();
    nodes.retain(|&other| can_be_spared && other != node);
    nodes
}

/// A call has what is left of `patience`, but never too little for a sound catalog. The statement is at work meanwhile,
/// so answers that are merely slow must not add up.
async fn first_failure<T, Call: Future<Output = Result<T>>>(
    patience: Duration,
    call: impl Fn() -> Call,
) -> Option<Error> {
    let (began, least) = (Instant::now(), patience.min(timeouts::LEAST_TIME_FOR_OTHER_REPLICAS));
    for _ in 0..timeouts::ticks(STALL_LIMIT, RETRY_PAUSE) {
        sleep(RETRY_PAUSE).await;
        let left = patience.saturating_sub(began.elapsed()).max(least);
        if let Err(error) = Deadline::with_left(left).within(call()).await {
            return Some(error);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    #[tokio::test]
    async fn slow_answers_of_the_catalog_do_not_use_up_the_time_of_a_write_that_is_tried_again() {
        let (patience, given) = (Duration::from_secs(8), RefCell::new(Vec::new()));
        let slow_call = || async {
            given.borrow_mut().push(Deadline::current().left());
            Deadline::current().lose(Duration::from_secs(1));
            if given.borrow().len() < 3 { Ok(()) } else { Err(Error::internal("it is gone")) }
        };
        assert!(first_failure(patience, slow_call).await.is_some());
        assert_eq!(*given.borrow(), [patience; 3]);
    }
}
