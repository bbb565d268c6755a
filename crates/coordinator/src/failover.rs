//! Which nodes a statement's next attempt avoids, and when the statement gives up.
//!
//! This is a state machine without clocks or I/O: failed attempts go in, and decisions come out. `Run` drives it.

use std::{collections::BTreeSet, time::Duration};

use model::{Assignment, Error, NodeId, Result, ShardMap, SqlState};
use timeouts::{
    DISK_HANGS_AFTER, ERROR_DUE, FAILURE_NOTICED_WITHIN, LEAST_TIME_AFTER_A_HANG, LEAST_TIME_FOR_OTHER_REPLICAS,
    LONG_ATTEMPT, PROMISED_ERROR, RETRY_PAUSE, STALL_LIMIT,
};

/// When one more node than this is out of disk space or of file descriptors, it is the statement that is too large, and
/// fewer nodes would not help it.
const EXHAUSTED_NODES_SPARED: usize = 2;

pub struct Failover<'a> {
    map: &'a ShardMap,
    /// The latest to fail is last.
    avoided: Vec<NodeId>,
    /// All that were ever avoided, even if we could not do without them.
    considered: BTreeSet<NodeId>,
    /// Those that have failed an attempt, or were suspected when one failed, since the statement last made progress.
    failed: BTreeSet<NodeId>,
    /// All that have ever failed an attempt. Each can extend the deadline only once, so every statement ends.
    culprits: BTreeSet<NodeId>,
    exhausted_nodes: usize,
    /// Some attempt has failed for a disk that had hung for long.
    has_met_a_hang: bool,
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
    pub suspected: Vec<NodeId>,
    /// The culprit's disk has hung for nearly as long as a statement may wait.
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
    /// `unwell` are avoided as far as can be. The last of them are the least likely to work.
    pub fn new(map: &'a ShardMap, unwell: impl IntoIterator<Item = NodeId>) -> Self {
        let (avoided, considered, failed, culprits, exhausted_nodes, has_met_a_hang, granted) = Default::default();
        let mut failover =
            Self { map, avoided, considered, failed, culprits, exhausted_nodes, has_met_a_hang, granted, outage: None };
        unwell.into_iter().for_each(|node| failover.avoid(node));
        failover.make_do();
        failover
    }

    pub fn avoided(&self) -> &[NodeId] {
        &self.avoided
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

    pub fn has_failed(&self) -> bool {
        !self.culprits.is_empty()
    }

    /// How long a write may wait for the catalog, in its commit or before. `age` leaves out the time in the queue.
    ///
    /// It need not wait out an outage that is old already. Nor may its error be late because it
    /// has spent its time on failures, or `waited_for_a_disk` that hung.
    pub fn time_for_catalog(&self, age: Duration, leaderless_for: Duration, waited_for_a_disk: bool) -> Duration {
        let mut left = STALL_LIMIT.saturating_sub(leaderless_for);
        if (waited_for_a_disk || self.has_failed()) && age < PROMISED_ERROR {
            left = left.min(ERROR_DUE.saturating_sub(age));
        }
        left.max(least_time(waited_for_a_disk || self.has_met_a_hang))
    }

    /// Gives the error for the client, unless another attempt may do better.
    pub fn after(&mut self, failure: Failure) -> Result<Retry> {
        let Failure { error, ran_for, since_last, neighbours, suspected, has_hung_for_long, time_left } = failure;
        let Some(culprit) = error.culprit.filter(|_| !error.is_overdue) else { return Err(error) };
        // A disk that has no room for a segment that it lacks would fail any statement, however small.
        if matches!(error.state, SqlState::DISK_FULL | SqlState::INSUFFICIENT_RESOURCES) && !error.is_bad_replica {
            let retry = Retry { pause: Duration::ZERO, time_left, is_news: false };
            return if self.spare_exhausted(culprit) { Ok(retry) } else { Err(error) };
        }

        let is_new = self.culprits.insert(culprit);
        let is_another_hang = has_hung_for_long && std::mem::replace(&mut self.has_met_a_hang, true);
        let mut time_left = time_left.saturating_sub(ran_for);
        if !is_new && self.outage.is_some() {
            // It is the same outage, so a wait in the queue meanwhile was no progress, whatever the leader knew then.
            time_left = time_left.min(self.granted.saturating_sub(since_last));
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
        let outage = self.make_do();
        self.avoid_if_spare(neighbours);
        let is_exhausted = failed_though_avoided || outage.is_some();
        // A write fails on two silent replicas already, so the third may never be avoided together with them.
        self.failed.extend(suspected.into_iter().chain([culprit]));
        let outage = outage.or_else(|| Assignment::new(self.map, &Vec::from_iter(self.failed.iter().copied())).err());
        // A replica that answers, but has no sound file, is another matter than one that cannot be reached.
        self.outage = outage.or(self.outage.take()).filter(|_| error.state == SqlState::NODE_UNAVAILABLE);

        // Disks that hang together are noticed together, so they share one such time.
        if is_new && !is_exhausted && self.outage.is_none() && !is_another_hang {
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

    /// They are not yet known to have failed, so they are the first to get another chance.
    fn avoid_if_spare(&mut self, nodes: Vec<NodeId>) {
        if Assignment::new(self.map, &[&self.avoided[..], &nodes].concat()).is_ok() {
            self.considered.extend(&nodes);
            self.avoided.splice(..0, nodes);
        }
    }

    /// Nodes that were down may be back. If we cannot do without them all, those that failed longest ago get another
    /// chance, and the error names the shard that needs them.
    fn make_do(&mut self) -> Option<Error> {
        let (avoided, mut outage) = (&mut self.avoided, None);
        while !avoided.is_empty()
            && let Err(error) = Assignment::new(self.map, avoided)
        {
            outage.get_or_insert(error);
            let shards = &self.map.shards;
            let cut_off =
                shards.iter().find(|shard| shard.replicas.iter().all(|replica| avoided.contains(&replica.node)));
            let helps =
                |node: &NodeId| cut_off.is_some_and(|shard| shard.replicas.iter().any(|replica| replica.node == *node));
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
mod tests {
    use model::{Replica, Shard, ShardId};

    use super::*;

    /// Shard 0 is on nodes 1 to 3, and shard 1 on nodes 4 to 6.
    fn map() -> ShardMap {
        let shard = |id: u32| Shard {
            id: ShardId(id),
            start: u64::from(id) << 63,
            replicas: (1..=3).map(|replica| Replica { node: NodeId(3 * id + replica), generation: 0 }).collect(),
        };
        ShardMap { shards: vec![shard(0), shard(1)] }
    }

    /// Each failure is a culprit and the seconds that its attempt ran. Gives the seconds left after each, or the error.
    fn transcript(error: fn(NodeId) -> Error, failures: &[(u32, u64)]) -> Vec<String> {
        let (map, mut time_left) = (map(), STALL_LIMIT);
        let mut failover = Failover::new(&map, []);
        let step = |&(culprit, seconds)| {
            let (error, ran_for) = (error(NodeId(culprit)), Duration::from_secs(seconds));
            match failover.after(Failure { ran_for, time_left, ..failure(error) }) {
                Ok(retry) => {
                    time_left = retry.time_left;
                    format!("{}{}", time_left.as_secs(), if retry.pause.is_zero() { "" } else { " after a pause" })
                }
                Err(error) => error.message.clone(),
            }
        };
        failures.iter().map(step).collect()
    }

    fn failure(error: Error) -> Failure {
        let (ran_for, since_last, neighbours, suspected, has_hung_for_long) = Default::default();
        Failure { error, ran_for, since_last, neighbours, suspected, has_hung_for_long, time_left: STALL_LIMIT }
    }

    fn silent(node: NodeId) -> Error {
        Error::unreachable(node, "silent")
    }

    #[test]
    fn an_attempt_that_has_waited_out_the_statements_time_is_the_last() {
        assert_eq!(transcript(|node| silent(node).overdue(), &[(1, 20)]), ["node 1 is unreachable: silent"]);
    }

    #[test]
    fn a_statement_never_gives_up_while_untried_replicas_remain() {
        assert_eq!(transcript(silent, &[(1, 9), (4, 9), (2, 9), (5, 9)]), ["11", "8", "8", "8"]);
    }

    #[test]
    fn a_shard_whose_replicas_have_all_failed_is_waited_for_until_the_deadline() {
        assert_eq!(
            transcript(silent, &[(1, 4), (2, 4), (3, 4), (1, 4), (4, 4)]),
            ["16", "12", "8 after a pause", "4 after a pause", "shard 0 has no reachable replica"]
        );
    }

    #[test]
    fn a_wait_in_the_queue_does_not_start_an_outage_afresh() {
        let map = map();
        let mut failover = Failover::new(&map, []);
        let mut after = |node, seconds| {
            failover.after(Failure { since_last: Duration::from_secs(seconds), ..failure(silent(NodeId(node))) })
        };
        assert!([1, 2, 3].into_iter().all(|node| after(node, 0).is_ok()));
        assert_eq!(after(1, 14).unwrap().time_left.as_secs(), 6);
        assert_eq!(after(2, 6).unwrap_err().message, "shard 0 has no reachable replica");
    }

    #[test]
    fn a_long_attempt_was_progress_but_each_node_can_interrupt_one_only_once() {
        assert_eq!(
            transcript(silent, &[(1, 600), (2, 600), (3, 600), (4, 600), (4, 600)]),
            ["16", "16", "16 after a pause", "16", "node 4 is unreachable: silent"]
        );
    }

    #[test]
    fn a_file_that_no_replica_has_is_not_waited_for() {
        let lost = |node| Error::new(SqlState::DATA_CORRUPTED, "lost").blaming_replica_on(node);
        assert_eq!(transcript(lost, &[(1, 0), (2, 0), (3, 0)]), ["20", "20", "lost"]);
    }

    #[test]
    fn disks_that_have_hung_for_long_are_not_waited_for() {
        let map = map();
        let mut failover = Failover::new(&map, []);
        let mut after = |node| failover.after(Failure { has_hung_for_long: true, ..failure(silent(NodeId(node))) });
        assert!(after(1).is_ok() && after(2).is_ok());
        assert_eq!(after(3).unwrap_err().message, "shard 0 has no reachable replica");
    }

    #[test]
    fn the_wait_for_a_disk_that_has_hung_for_long_was_no_progress() {
        let map = map();
        let failure = Failure { has_hung_for_long: true, ran_for: LONG_ATTEMPT, ..failure(silent(NodeId(1))) };
        let retry = Failover::new(&map, []).after(failure).unwrap();
        assert!(LONG_ATTEMPT + retry.time_left <= ERROR_DUE);
    }

    #[test]
    fn a_commit_gets_less_time_only_where_failures_have_brought_the_promise_near() {
        let map = map();
        let mut failover = Failover::new(&map, []);
        let seconds = |failover: &Failover, waited_for_a_disk| {
            [1, 10, 19, 600].map(|age| {
                failover.time_for_catalog(Duration::from_secs(age), Duration::ZERO, waited_for_a_disk).as_secs()
            })
        };
        assert_eq!((seconds(&failover, false), seconds(&failover, true)), ([20; 4], [20, 14, 5, 20]));
        failover.after(failure(silent(NodeId(1)))).unwrap();
        assert_eq!(seconds(&failover, false), [20, 14, 8, 20]);
    }

    #[test]
    fn an_attempt_on_a_replica_that_has_come_back_may_run_past_the_deadline() {
        let map = map();
        let mut failover = Failover::new(&map, []);
        for node in [1, 2, 3].map(NodeId) {
            failover.after(failure(silent(node))).unwrap();
        }
        assert_eq!(failover.avoided(), [2, 3].map(NodeId));
        assert_eq!(failover.overdue(&[2, 3].map(NodeId)), None);
        assert!(failover.overdue(&[NodeId(1)]).is_some());
    }
}
