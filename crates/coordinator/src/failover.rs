//! Which nodes a statement's next attempt avoids, and when the statement gives up.
//!
//! This is a state machine without clocks or I/O: failed attempts go in, and decisions come out. `Run` drives it.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use health::Condition;
use model::{Assignment, Error, NodeId, Result, ShardMap, SqlState};
use timeouts::{
    DISK_HANGS_AFTER, ERROR_DUE, FAILURE_NOTICED_WITHIN, LEAST_TIME_AFTER_A_HANG, LEAST_TIME_FOR_OTHER_REPLICAS,
    LONG_ATTEMPT, PROMISED_ERROR, RETRY_PAUSE, STALL_LIMIT,
};

/// When one more node than this is out of disk space or of file descriptors, it is the statement that is too large, and
/// fewer nodes would not help it.
const EXHAUSTED_NODES_SPARED: usize = 2;

/// In an overload the verdicts keep coming, and each new start adds to it. So a statement throws its work away only this
/// often for nodes that are unwell, and then stays with them for as long as they make progress.
const COSTLY_MOVES: usize = 2;

/// An overload's verdicts come close together, and lapse. So while verdicts are far apart, or all still stand, a statement
/// goes around this many nodes, each once.
const SICK_NODES: usize = 5;

/// A statement takes a node back only this often, so that it ends even if it is what makes the node crash.
const RETURNS_PER_NODE: usize = 2;

/// Of the nodes that are not well. One that is out of reach has stopped.
pub type Conditions = BTreeMap<NodeId, Condition>;

pub struct Failover<'a> {
    map: Cow<'a, ShardMap>,
    /// The latest to fail is last.
    avoided: Vec<NodeId>,
    /// Those that have only a verdict against them. To need one of them is no outage.
    unwell: BTreeSet<NodeId>,
    /// Attempts that were dropped to go around such nodes. Those that follow each other closely count as one.
    costly_moves: usize,
    /// The nodes that were unwell at any of its moves.
    left: BTreeSet<NodeId>,
    /// How long the attempts ran that were dropped since the last one that counted. None before the first move.
    dropped_work: Option<Duration>,
    /// All that were ever avoided, even if we could not do without them.
    considered: BTreeSet<NodeId>,
    /// Those that have failed an attempt, or were suspected when one failed, since the statement last made progress.
    failed: BTreeSet<NodeId>,
    /// Those that have failed an attempt. Each can extend the deadline only once for each return, so every statement ends.
    culprits: BTreeSet<NodeId>,
    /// Those of them that were not merely unreachable.
    failed_at_work: BTreeSet<NodeId>,
    /// How often each has been taken back. One that failed for its files or its room has no return left.
    returns: BTreeMap<NodeId, usize>,
    /// Some node has been taken back since the latest `Retry`.
    has_regained: bool,
    exhausted_nodes: usize,
    /// Some attempt has failed for a disk that had hung for long.
    has_met_a_hang: bool,
    /// A write has succeeded without some replica, for which it may have waited.
    lacked_a_replica: bool,
    /// What the latest `Retry` was given.
    granted: Duration,
    /// Names a shard whose replicas have all failed.
    outage: Option<Error>,
}

/// How an attempt ended, and what was known by then.
pub struct Failure {
    pub error: Error,
    /// Since the failure before it, without the time in the queue.
    pub ran_for: Duration,
    /// The same, with that time.
    pub since_last: Duration,
    /// The rest of the culprit's failure domain.
    pub neighbours: Vec<NodeId>,
    /// Without those that have only a verdict against them.
    pub suspected: Vec<NodeId>,
    /// The culprit has made no progress for nearly as long as a statement may wait.
    pub has_hung_for_long: bool,
    /// What the statement's deadline had left when the attempt began.
    pub time_left: Duration,
}

/// The decision to make another attempt.
#[derive(Debug, PartialEq)]
pub struct Retry {
    pub pause: Duration,
    pub time_left: Duration,
    /// Whether the culprit may be unwell, so that others should hear of it.
    pub is_news: bool,
}

impl<'a> Failover<'a> {
    /// `doubtful` are avoided as far as can be. The last of them are the least likely to work.
    pub fn new(map: &'a ShardMap, doubtful: impl IntoIterator<Item = NodeId>) -> Self {
        let (avoided, considered, failed, culprits, exhausted_nodes, has_met_a_hang, granted) = Default::default();
        let mut failover = Self {
            map: Cow::Borrowed(map),
            avoided,
            unwell: BTreeSet::new(),
            costly_moves: 0,
            left: BTreeSet::new(),
            dropped_work: None,
            considered,
            failed,
            culprits,
            failed_at_work: BTreeSet::new(),
            returns: BTreeMap::new(),
            has_regained: false,
            exhausted_nodes,
            has_met_a_hang,
            lacked_a_replica: false,
            granted,
            outage: None,
        };
        doubtful.into_iter().for_each(|node| failover.avoid(node));
        failover.make_do();
        failover
    }

    /// The same shards have gained replicas.
    pub fn set_map(&mut self, map: ShardMap) {
        (self.map, self.outage) = (Cow::Owned(map), None);
    }

    /// Goes around all of these nodes that it can. Of a shard's replicas that are all among them, it uses the best.
    pub fn heed(&mut self, conditions: &Conditions) {
        self.avoided.retain(|node| !self.unwell.contains(node));
        self.avoided.extend(Vec::from_iter(conditions.keys().filter(|node| !self.avoided.contains(node))));
        self.considered.extend(conditions.keys());
        let mut avoided = self.avoided.clone();
        avoided.sort_by_key(|&node| (self.condition(node, conditions), conditions.get(&node).copied()));
        self.avoided = avoided;
        self.unwell =
            conditions.keys().copied().filter(|&it| self.condition(it, conditions) < Condition::Stopped).collect();
        self.make_do();
    }

    /// Whether an attempt that has run for so long should be dropped to go around `node`. That is of no use unless each
    /// of the node's shards has a better replica.
    pub fn should_move_off(&self, node: NodeId, conditions: &Conditions, ran_for: Duration) -> bool {
        let is_cheap = self.dropped_work.unwrap_or_default() + ran_for < FAILURE_NOTICED_WITHIN;
        let is_better = |other| self.condition(other, conditions) < self.condition(node, conditions);
        let mut shards = self.map.shards.iter().filter(|shard| shard.replicas.iter().any(|it| it.node == node));
        let is_no_overload = ran_for >= LONG_ATTEMPT || self.left.iter().all(|it| conditions.contains_key(it));
        let is_another_fault = is_no_overload && self.left.len() < SICK_NODES && !self.left.contains(&node);
        (is_cheap || self.costly_moves < COSTLY_MOVES || is_another_fault)
            && !self.avoided.contains(&node)
            && shards.all(|shard| shard.replicas.iter().any(|replica| is_better(replica.node)))
    }

    /// An attempt was dropped for that reason, which never ends a statement. Gives the time that it then has left.
    pub fn after_move(&mut self, conditions: &Conditions, ran_for: Duration, time_left: Duration) -> Duration {
        let dropped = self.dropped_work.unwrap_or_default() + ran_for;
        let is_costly = dropped >= FAILURE_NOTICED_WITHIN;
        self.costly_moves += usize::from(is_costly);
        self.dropped_work = Some(if is_costly { Duration::ZERO } else { dropped });
        self.heed(conditions);
        self.left.extend(&self.unwell);
        if ran_for >= LONG_ATTEMPT {
            return STALL_LIMIT - FAILURE_NOTICED_WITHIN;
        }
        let is_error_near = self.outage.is_some() || self.has_met_a_hang;
        time_left.saturating_sub(ran_for).max(if is_error_near { RETRY_PAUSE } else { LEAST_TIME_FOR_OTHER_REPLICAS })
    }

    /// A node that is left out because it has failed the statement is of no use either.
    fn condition(&self, node: NodeId, conditions: &Conditions) -> Condition {
        match self.culprits.contains(&node) && self.avoided.contains(&node) {
            true => Condition::Stopped,
            false => conditions.get(&node).copied().unwrap_or(Condition::Well),
        }
    }

    pub fn avoided(&self) -> &[NodeId] {
        &self.avoided
    }

    /// Whether attempts use the node, and the next could do without it for its lack of room.
    pub fn could_spare(&self, node: NodeId) -> bool {
        !self.avoided.contains(&node)
            && self.exhausted_nodes < EXHAUSTED_NODES_SPARED
            && Assignment::new(&self.map, &[&self.avoided[..], &[node]].concat()).is_ok()
    }

    pub fn has_considered(&self, node: NodeId) -> bool {
        self.considered.contains(&node)
    }

    /// The error for an attempt that is still running at the deadline, if it waits for a replica that has not come
    /// back.
    pub fn overdue(&self, suspected: &[NodeId]) -> Option<Error> {
        let is_awaited = |node| self.failed.contains(node) && !self.avoided.contains(node);
        self.outage.clone().filter(|_| suspected.iter().any(is_awaited))
    }

    /// Whether some attempt was lost to a node, be it only by a move.
    pub fn has_failed(&self) -> bool {
        !self.culprits.is_empty() || self.dropped_work.is_some()
    }

    pub fn did_without_a_replica(&mut self) {
        self.lacked_a_replica = true;
    }

    /// How long a write may wait for the catalog, in its commit or before. `age` leaves out the time in the queue.
    ///
    /// It need not wait out an outage that is old already. Nor may its error be late because it
    /// has spent its time on failures, or `waited_for_a_disk` that hung.
    pub fn time_for_catalog(&self, age: Duration, leaderless_for: Duration, waited_for_a_disk: bool) -> Duration {
        let mut left = STALL_LIMIT.saturating_sub(leaderless_for);
        if (waited_for_a_disk || self.lacked_a_replica || self.has_failed()) && age < PROMISED_ERROR {
            left = left.min(ERROR_DUE.saturating_sub(age));
        }
        left.max(least_time(waited_for_a_disk || self.has_met_a_hang))
    }

    /// The nodes that were given up earlier, and without which this failure would leave a shard with no replica. If they
    /// are back, there is no outage: the replicas have only failed in turn, as in a rolling restart.
    ///
    /// An outage's own retries go through them one by one. So they are only called once more, before the statement gives up.
    pub fn wanted_back(&self, failure: &Failure) -> BTreeSet<NodeId> {
        let Failure { error, suspected, has_hung_for_long, .. } = failure;
        let is_due = self.outage.is_none() || self.time_after(failure).is_zero();
        let may_help =
            error.state == SqlState::NODE_UNAVAILABLE && is_due && !has_hung_for_long && !self.has_met_a_hang;
        let Some(culprit) = error.culprit.filter(|_| may_help && !error.is_overdue) else { return BTreeSet::new() };
        let is_out = |node| {
            node == culprit || self.avoided.contains(&node) || self.failed.contains(&node) || suspected.contains(&node)
        };
        let cut_off = self.map.shards.iter().filter(|shard| shard.replicas.iter().all(|it| is_out(it.node)));
        let may_return = |node: &NodeId| *node != culprit && self.returns.get(node) < Some(&RETURNS_PER_NODE);
        cut_off.flat_map(|shard| &shard.replicas).map(|it| it.node).filter(may_return).collect()
    }

    pub fn has_failed_at_work(&self, node: NodeId) -> bool {
        self.failed_at_work.contains(&node)
    }

    /// Treats the node as one that has not been tried yet.
    pub fn take_back(&mut self, node: NodeId) {
        *self.returns.entry(node).or_default() += 1;
        self.avoided.retain(|&other| other != node);
        self.has_regained = true;
        self.failed_at_work.remove(&node);
        for nodes in [&mut self.culprits, &mut self.failed, &mut self.considered, &mut self.unwell] {
            nodes.remove(&node);
        }
    }

    /// Gives the error for the client, unless another attempt may do better.
    pub fn after(&mut self, failure: Failure) -> Result<Retry> {
        let (mut time_left, has_regained) = (self.time_after(&failure), std::mem::take(&mut self.has_regained));
        let Failure { error, ran_for, neighbours, suspected, has_hung_for_long, .. } = failure;
        let Some(culprit) = error.culprit.filter(|_| !error.is_overdue) else { return Err(error) };
        if error.state != SqlState::NODE_UNAVAILABLE || error.is_bad_replica {
            self.returns.insert(culprit, RETURNS_PER_NODE);
        }
        // A disk that has no room for a segment that it lacks would fail any statement, however small.
        if matches!(error.state, SqlState::DISK_FULL | SqlState::INSUFFICIENT_RESOURCES) && !error.is_bad_replica {
            let retry = Retry { pause: Duration::ZERO, time_left: failure.time_left, is_news: false };
            return if self.spare_exhausted(culprit) { Ok(retry) } else { Err(error) };
        }

        let is_new = self.culprits.insert(culprit);
        let is_another_hang = has_hung_for_long && std::mem::replace(&mut self.has_met_a_hang, true);
        if !error.is_unreachable() {
            self.failed_at_work.insert(culprit);
        }
        if is_new && ran_for >= LONG_ATTEMPT {
            // The statement had got over its earlier failures, and was working until shortly before this one.
            let unnoticed = if has_hung_for_long { DISK_HANGS_AFTER } else { FAILURE_NOTICED_WITHIN };
            (self.outage, time_left) = (None, STALL_LIMIT - unnoticed);
            self.failed.clear();
        }

        let failed_though_avoided = self.avoided.contains(&culprit);
        if failed_though_avoided {
            self.avoided.clear();
        }
        self.avoid(culprit);
        self.unwell.remove(&culprit);
        let outage = self.make_do();
        self.avoid_if_spare(neighbours);
        let is_exhausted = failed_though_avoided || outage.is_some();
        // A write fails on two silent replicas already, so the third may never be avoided together with them.
        self.failed.extend(suspected.into_iter().chain([culprit]));
        let outage = outage.or_else(|| Assignment::new(&self.map, &Vec::from_iter(self.failed.iter().copied())).err());
        // A replica that answers, but has no sound file, is another matter than one that cannot be reached.
        self.outage = outage
            .or(self.outage.take().filter(|_| !has_regained))
            .filter(|_| error.state == SqlState::NODE_UNAVAILABLE);

        // Disks that hang together are noticed together, so they share one such time.
        if (is_new && !is_exhausted || has_regained) && self.outage.is_none() && !is_another_hang {
            time_left = time_left.max(least_time(has_hung_for_long));
        }
        // A node says this only after every holder has told it that it lacks the file, so waiting would not help.
        let is_lost = error.state == SqlState::DATA_CORRUPTED && error.is_bad_replica;
        // Nor is such a disk waited for, or the statements in the queue would hear of it one batch after the other.
        if (is_lost || has_hung_for_long) && (is_exhausted || !is_new) || time_left.is_zero() {
            return Err(self.outage.take().map_or(error.clone(), |outage| outage.with_detail(&error.message)));
        }
        let pause = if is_exhausted { RETRY_PAUSE } else { Duration::ZERO };
        self.granted = time_left;
        Ok(Retry { pause, time_left, is_news: true })
    }

    /// What the statement's deadline has left, unless the failure is a reason to extend it.
    fn time_after(&self, failure: &Failure) -> Duration {
        let time_left = failure.time_left.saturating_sub(failure.ran_for);
        match self.outage.is_some() && failure.error.culprit.is_some_and(|it| self.culprits.contains(&it)) {
            // It is the same outage, so a wait in the queue meanwhile was no progress, whatever the leader knew then.
            true => time_left.min(self.granted.saturating_sub(failure.since_last)),
            false => time_left,
        }
    }

    /// They are not yet known to have failed, so they are the first to get another chance.
    pub fn avoid_if_spare(&mut self, nodes: Vec<NodeId>) {
        if Assignment::new(&self.map, &[&self.avoided[..], &nodes].concat()).is_ok() {
            self.considered.extend(&nodes);
            self.avoided.splice(..0, nodes);
        }
    }

    /// Nodes that were down may be back. If we cannot do without them all, those that failed longest ago get another
    /// chance, and the error names the shard that needs them.
    fn make_do(&mut self) -> Option<Error> {
        let (avoided, mut outage) = (&mut self.avoided, None);
        while !avoided.is_empty()
            && let Err(error) = Assignment::new(&self.map, avoided)
        {
            let shards = &self.map.shards;
            let cut_off =
                shards.iter().find(|shard| shard.replicas.iter().all(|replica| avoided.contains(&replica.node)));
            let helps =
                |node: &NodeId| cut_off.is_some_and(|shard| shard.replicas.iter().any(|replica| replica.node == *node));
            if !self.unwell.iter().any(helps) {
                outage.get_or_insert(error);
            }
            avoided.remove(avoided.iter().position(helps).unwrap_or(0));
        }
        outage
    }

    /// Whether the next attempt can do without `node`. Nobody else hears of it: the node is well, and serves all that fits.
    fn spare_exhausted(&mut self, node: NodeId) -> bool {
        let is_new = !self.avoided.contains(&node);
        self.exhausted_nodes += 1;
        self.avoided.push(node);
        self.make_do();
        is_new && self.exhausted_nodes <= EXHAUSTED_NODES_SPARED && self.avoided.contains(&node)
    }

    fn avoid(&mut self, node: NodeId) {
        self.avoided.retain(|&other| other != node);
        self.avoided.push(node);
        self.considered.insert(node);
    }
}

fn least_time(after_a_hang: bool) -> Duration {
    if after_a_hang { LEAST_TIME_AFTER_A_HANG } else { LEAST_TIME_FOR_OTHER_REPLICAS }
}

#[cfg(test)]
mod tests;
