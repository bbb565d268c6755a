//! What is tried again when a node fails, and the news for which an attempt is dropped early.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use catalog::{Catalog, Snapshot};
use health::{Ailment, Resource};
use model::{Assignment, Error, NodeId, Result, TableId, logical::Query, plan::Stage};
use planner::Goal;
use timeouts::{Deadline, RETRY_PAUSE, STALL_LIMIT};
use tokio::time::{sleep, timeout};

use crate::{failover::Failover, replay::Replay};

/// A statement that has moved off unwell nodes this often waits for one whose threads are stuck.
const MOVES_OFF_STUCK_THREADS: usize = 2;

/// What each attempt is to do.
pub enum Work {
    /// Waits for a ticket that suits its plan. The others have theirs already.
    Query(Query, Goal),
    /// A write of the client's rows.
    Load(Query, Goal, Replay),
    Analyze(Stage, TableId),
}

impl Work {
    pub fn writes(&self) -> bool {
        matches!(self, Self::Query(_, Goal::Write(_)) | Self::Load(..))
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
    /// Attempts that were dropped because a node was unwell.
    moves: AtomicUsize,
}

impl<'a> Retries<'a> {
    pub fn new(failover: Failover<'a>, catalog: Catalog) -> Self {
        Self { failover, catalog, time_for_catalog: None, moves: AtomicUsize::new(0) }
    }

    pub fn avoided(&self) -> &[NodeId] {
        self.failover.avoided()
    }

    /// A reason to drop the attempt that begins now, without waiting for it to fail by itself. There may never be one.
    pub async fn bad_news(&self, work: &Work) -> Error {
        let suspect = async { self.new_suspect().await.filter(|_| work.can_start_again()) };
        tokio::select! {
            Some(node) = suspect => Error::unreachable(node, "it has stopped answering"),
            Some(outage) = self.overdue() => outage,
            Some(error) = self.lost_catalog() => error,
            error = self.stalled_node(work) => error,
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
            Ailment::Stalled(Resource::Disk | Resource::Files | Resource::Syncs) => true,
            Ailment::Stalled(Resource::Link) => *node != self.catalog.me(),
            Ailment::Stalled(Resource::Cpu | Resource::Threads(_)) => *node != self.catalog.me() && may_move(),
            Ailment::Failing(_) => false,
        };
        sleep(timeouts::UNWELL_WAIT).await;
        let error = self.catalog.health().until_unwell(matters).await;
        self.moves.fetch_add(1, Relaxed);
        error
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
        self.failover.overdue(&self.catalog.suspected())
    }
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

/// Each call has all of `patience`. The statement is at work meanwhile, so answers that are merely slow must not add up.
async fn first_failure<T, Call: Future<Output = Result<T>>>(
    patience: Duration,
    call: impl Fn() -> Call,
) -> Option<Error> {
    for _ in 0..timeouts::ticks(STALL_LIMIT, RETRY_PAUSE) {
        sleep(RETRY_PAUSE).await;
        if let Err(error) = Deadline::with_left(patience).within(call()).await {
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
