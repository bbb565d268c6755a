//! Trying a statement again on other copies when a node fails, and knowing when to give up.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use catalog::{Catalog, Snapshot};
use executor::Finished;
use health::{Ailment, Monitor, Resource};
use model::{Assignment, Error, NodeId, QueryId, Result, SqlState, TableId, logical::Query, plan::Stage};
use planner::Goal;
use tokio::time::Instant;

use crate::{
    query::Run,
    replay::Replay,
    tracker::{Tracker, Wait},
};

/// For this long after a failure we go on trying other copies. A node that restarts is back well within it, and
/// the client hears of a lasting failure in under 30 seconds.
const PATIENCE: Duration = Duration::from_secs(16);

/// When a shard has no copy left, the time that the statement waited to be let in counts too, but leaves it this much.
const LEAST_PATIENCE: Duration = Duration::from_secs(4);

/// An attempt that began within our patience may overrun it by this much while those that failed us stay silent.
const GRACE: Duration = Duration::from_secs(4);

/// When every copy of some shard has failed us, we wait this long before one of them gets another chance.
const PAUSE: Duration = Duration::from_millis(500);

/// An older attempt notices a silent node as soon as anybody, and has done too much to start again on hearsay.
const YOUNG_FOR: Duration = Duration::from_secs(4);
const DOUBTS_EVERY: Duration = Duration::from_millis(200);

/// When one more disk than this is full, it is the statement that is too large, and fewer nodes would not help it.
const FULL_DISKS_SPARED: usize = 2;

/// A statement that has moved off unwell nodes this often waits for one whose threads are stuck.
const MOVES_OFF_STUCK_THREADS: usize = 2;

impl Run {
    /// Makes attempts until one succeeds, or no other can.
    pub(crate) async fn persist(&mut self, work: Work) -> Result<Finished> {
        let mut retries = Retries::new(self);
        loop {
            let (began, held_up) = (Instant::now(), self.scope.tracker.held_up());
            match self.try_once(&work, &retries).await {
                Ok(Some(finished)) => return Ok(finished),
                Ok(None) => self.turn.give_way(),
                Err(error) if work.can_start_again() => {
                    let queued = self.scope.tracker.held_up().saturating_sub(held_up);
                    retries.prepare(error, began.elapsed().saturating_sub(queued)).await?;
                }
                Err(error) => return Err(error),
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

/// The nodes that attempts avoid, and when to give up.
pub struct Retries {
    query: QueryId,
    tracker: Tracker,
    catalog: Catalog,
    snapshot: Arc<Snapshot>,
    /// The latest to fail is last.
    avoided: Vec<NodeId>,
    /// All that were ever avoided for their silence, even if we could not do without them.
    considered: Vec<NodeId>,
    /// Those that have failed an attempt, or were silent when one failed.
    failed: BTreeSet<NodeId>,
    full_disks: usize,
    /// Attempts that were dropped because a node was unwell.
    moves: AtomicUsize,
    first_failure: Option<Instant>,
    /// Names a shard whose copies have all failed.
    no_copy: Option<Error>,
}

impl Retries {
    fn new(run: &Run) -> Self {
        let mut retries = Self {
            query: run.id,
            tracker: run.scope.tracker.clone(),
            catalog: run.scope.node.catalog.clone(),
            snapshot: run.view.snapshot.clone(),
            avoided: Vec::new(),
            considered: Vec::new(),
            failed: BTreeSet::new(),
            full_disks: 0,
            moves: AtomicUsize::new(0),
            first_failure: None,
            no_copy: None,
        };
        let doubted = retries.catalog.suspected();
        let neighbours: Vec<_> = doubted.iter().flat_map(|&node| retries.neighbours(node)).collect();
        [run.view.slow(), &neighbours, &doubted, run.view.down()].concat().into_iter().for_each(|it| retries.avoid(it));
        retries.make_do();
        retries
    }

    pub fn avoided(&self) -> &[NodeId] {
        &self.avoided
    }

    /// A reason to drop the attempt that begins now, without waiting for it to fail by itself. There may never be one.
    pub async fn bad_news(&self, work: &Work) -> Error {
        let doubt = async { self.new_doubt().await.filter(|_| work.can_start_again()) };
        tokio::select! {
            Some(node) = doubt => Error::unreachable(node, "it has stopped answering"),
            error = self.stalled_node(work) => error,
            error = self.own_disk_hangs() => error,
            Some(node) = self.hopeless() => Error::unreachable(node, "it still does not answer"),
        }
    }

    /// A node that somebody finds silent while an attempt is young. The attempt would need seconds more to find out itself.
    async fn new_doubt(&self) -> Option<NodeId> {
        let watch = async {
            loop {
                tokio::time::sleep(DOUBTS_EVERY).await;
                if let Some(node) = self.catalog.suspected().into_iter().find(|node| !self.considered.contains(node)) {
                    return node;
                }
            }
        };
        tokio::time::timeout(YOUNG_FOR, watch).await.ok()
    }

    /// A node that the attempt may depend on, and that makes no progress. Its connections stay alive, so nothing else
    /// would end the attempt. But stuck threads may be the statement's own doing, and then moving it does not help.
    async fn stalled_node(&self, work: &Work) -> Error {
        let may_move = || work.can_start_again() && self.moves.load(Relaxed) < MOVES_OFF_STUCK_THREADS;
        let matters = |node: &NodeId, ailment: &Ailment| match ailment {
            _ if self.avoided.contains(node) => false,
            Ailment::Stalled(Resource::Disk) => true,
            Ailment::Stalled(Resource::Threads(_)) => *node != self.catalog.me() && may_move(),
            Ailment::Failing(_) => false,
        };
        tokio::time::sleep(timeouts::UNWELL_WAIT).await;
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
            if tokio::time::timeout(timeouts::UNWELL_WAIT, recovers).await.is_err() {
                let error = Error::new(SqlState::NODE_UNAVAILABLE, format!("this node is unwell: {hangs}"));
                return error.with_hint("Connect to another node.");
            }
            tokio::time::sleep(timeouts::VITALS_EVERY).await;
        }
    }

    /// A node that is still silent when our patience is long over, if a shard had no copy left. An attempt can take many
    /// seconds to fail by itself, and the client is promised its error in time.
    async fn hopeless(&self) -> Option<NodeId> {
        tokio::time::sleep_until(self.first_failure.filter(|_| self.no_copy.is_some())? + self.patience() + GRACE)
            .await;
        self.catalog.suspected().into_iter().find(|node| self.considered.contains(node))
    }

    fn patience(&self) -> Duration {
        let held_up = if self.no_copy.is_some() { self.tracker.held_up() } else { Duration::ZERO };
        PATIENCE.saturating_sub(held_up).max(LEAST_PATIENCE)
    }

    /// Gives the error back, unless another attempt may do better. `ran_for` leaves out the wait for a turn.
    async fn prepare(&mut self, error: Error, ran_for: Duration) -> Result<()> {
        let Some(culprit) = error.culprit else { return Err(error) };
        // A long statement had got over its last failure, and this is a new one. Each node can be that only once.
        if self.no_copy.is_none() && ran_for >= PATIENCE && !self.failed.contains(&culprit) {
            self.first_failure = None;
        }
        tracing::warn!(query = %self.query, %error, "an attempt failed");
        // A disk that has no room for a segment that it lacks would fail any statement, however small.
        if error.state == SqlState::DISK_FULL && !error.is_bad_copy {
            return if self.spare_full_disk(culprit) { Ok(()) } else { Err(error) };
        }
        let neighbours = self.neighbours(culprit);
        self.catalog.suspect([&neighbours[..], &[culprit]].concat());
        let failed_before = self.avoided.contains(&culprit);
        if failed_before {
            self.avoided.clear();
        }
        self.avoid(culprit);
        let no_copy = self.make_do();
        let with_neighbours = [&self.avoided[..], &neighbours].concat();
        if Assignment::new(self.snapshot.shard_map(), &with_neighbours).is_ok() {
            // They are not yet known to have failed, so they are the first to get another chance.
            self.considered.extend(&neighbours);
            self.avoided.splice(..0, neighbours);
        }
        let pauses = failed_before || no_copy.is_some();
        // A write fails on two silent copies already, so the third may never be avoided together with them.
        self.failed.extend(self.catalog.suspected().into_iter().chain([culprit]));
        let failed = Vec::from_iter(self.failed.iter().copied());
        let no_copy = no_copy.or_else(|| Assignment::new(self.snapshot.shard_map(), &failed).err());
        // A copy that answers, but has no sound file, is another matter than one that cannot be reached.
        self.no_copy = no_copy.or(self.no_copy.take()).filter(|_| error.state == SqlState::NODE_UNAVAILABLE);
        if self.first_failure.get_or_insert_with(Instant::now).elapsed() >= self.patience() {
            return Err(self.no_copy.take().map_or(error.clone(), |no_copy| no_copy.with_detail(&error.message)));
        }
        if pauses {
            self.tracker.waiting(Wait::Copies, tokio::time::sleep(PAUSE)).await;
        }
        Ok(())
    }

    /// The other nodes of `node`'s failure domain, if the cluster can do without that domain. A machine takes all of its
    /// nodes with it, and finding that out for each in turn would cost an attempt for each.
    fn neighbours(&self, node: NodeId) -> Vec<NodeId> {
        let snapshot = &self.snapshot;
        let domain = snapshot.member(node).map(|member| &member.domain);
        let mut nodes: Vec<_> =
            snapshot.members().iter().filter(|other| Some(&other.domain) == domain).map(|other| other.id).collect();
        let can_be_spared = Assignment::new(snapshot.shard_map(), &nodes).is_ok();
        nodes.retain(|&other| can_be_spared && other != node);
        nodes
    }

    /// Nodes that were down may be back. If we cannot do without them all, those that failed longest ago get another
    /// chance, and the error names the shard that needs them.
    fn make_do(&mut self) -> Option<Error> {
        let (avoided, mut no_copy) = (&mut self.avoided, None);
        while !avoided.is_empty()
            && let Err(error) = Assignment::new(self.snapshot.shard_map(), avoided)
        {
            no_copy.get_or_insert(error);
            let shards = &self.snapshot.shard_map().shards;
            let cut_off = shards.iter().find(|shard| shard.copies.iter().all(|copy| avoided.contains(&copy.node)));
            let helps = |node: &NodeId| cut_off.is_some_and(|shard| shard.copies.iter().any(|copy| copy.node == *node));
            avoided.remove(avoided.iter().position(helps).unwrap_or(0));
        }
        no_copy
    }

    /// Whether the next attempt can do without `node`. Nobody else hears of it: the node is well, and serves all that fits.
    fn spare_full_disk(&mut self, node: NodeId) -> bool {
        let is_new = !self.avoided.contains(&node);
        self.full_disks += 1;
        self.avoided.push(node);
        self.make_do();
        is_new && self.full_disks <= FULL_DISKS_SPARED && self.avoided.contains(&node)
    }

    fn avoid(&mut self, node: NodeId) {
        self.avoided.retain(|&other| other != node);
        self.avoided.push(node);
        self.considered.push(node);
    }
}
