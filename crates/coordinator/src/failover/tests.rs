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
fn replicas_that_restart_in_turn_are_no_outage_but_cannot_do_so_for_ever() {
    let (map, mut time_left) = (map(), STALL_LIMIT);
    let mut failover = Failover::new(&map, []);
    let survives = |node: &u32| {
        let failure = Failure { ran_for: Duration::from_secs(15), time_left, ..failure(silent(NodeId(*node))) };
        failover.wanted_back(&failure).into_iter().for_each(|node| failover.take_back(node));
        let retry = failover.after(failure);
        retry.map(|retry| time_left = retry.time_left).is_ok()
    };
    assert_eq!([1, 2, 3].into_iter().cycle().take(100).take_while(survives).count(), 8);
}

#[test]
fn no_replica_is_wanted_back_during_an_outage_or_after_it_has_lacked_a_file() {
    let map = map();
    let mut failover = Failover::new(&map, []);
    failover.after(failure(Error::new(SqlState::DATA_CORRUPTED, "lost").blaming_replica_on(NodeId(1)))).unwrap();
    assert!(failover.wanted_back(&failure(silent(NodeId(2)))).is_empty());
    failover.after(failure(silent(NodeId(2)))).unwrap();
    assert_eq!(failover.wanted_back(&failure(silent(NodeId(3)))), [NodeId(2)].into());
    failover.after(failure(silent(NodeId(3)))).unwrap();
    assert!(failover.wanted_back(&failure(silent(NodeId(3)))).is_empty());
}

#[test]
fn a_replica_that_is_back_does_not_lengthen_the_outage_of_another_shard() {
    let map = map();
    let mut failover = Failover::new(&map, []);
    (1..=6).for_each(|node| _ = failover.after(failure(silent(NodeId(node)))).unwrap());
    let last = Failure { ran_for: STALL_LIMIT, ..failure(silent(NodeId(4))) };
    assert_eq!(failover.wanted_back(&last), [1, 2, 3, 5, 6].map(NodeId).into());
    failover.take_back(NodeId(1));
    assert_eq!(failover.after(last).unwrap_err().message, "shard 1 has no reachable replica");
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
        [1, 10, 19, 600]
            .map(|age| failover.time_for_catalog(Duration::from_secs(age), Duration::ZERO, waited_for_a_disk).as_secs())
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

/// One character for each node: it is well (`-`), slow (`+`), stalled (`x`) or stopped (`X`).
fn conditions(nodes: &str) -> Conditions {
    let condition = |it| "+xX".find(it).map(|at| [Condition::Slow, Condition::Stalled, Condition::Stopped][at]);
    (1..).zip(nodes.chars()).filter_map(|(node, it)| Some((NodeId(node), condition(it)?))).collect()
}

#[test]
fn a_shard_whose_replicas_are_all_unwell_is_read_from_the_best() {
    let map = map();
    for (nodes, owners) in [("x+x+--", [2, 5]), ("XXxx+X", [3, 5])] {
        let mut failover = Failover::new(&map, []);
        failover.heed(&conditions(nodes));
        assert_eq!(Assignment::new(&map, failover.avoided()).unwrap().owners(), owners.map(NodeId));
    }
}

#[test]
fn an_attempt_is_dropped_only_for_a_better_replica() {
    let map = map();
    let moves = |nodes| Failover::new(&map, []).should_move_off(NodeId(1), &conditions(nodes), LONG_ATTEMPT);
    assert_eq!(["x--", "xx+", "+-X", "xxx", "++x", "xXX"].map(moves), [true, true, true, false, false, false]);
}

#[test]
fn verdicts_end_no_statement_and_cost_it_its_work_only_twice() {
    let map = map();
    let mut failover = Failover::new(&map, []);
    for nodes in ["x", "-x"] {
        let left = failover.after_move(&conditions(nodes), LONG_ATTEMPT - RETRY_PAUSE, RETRY_PAUSE);
        assert_eq!(left, LEAST_TIME_FOR_OTHER_REPLICAS);
    }
    assert_eq!(failover.avoided(), [NodeId(2)]);
    let moves = |seconds| failover.should_move_off(NodeId(4), &conditions("-x-x"), Duration::from_secs(seconds));
    assert_eq!([1, 10].map(moves), [true, false]);
}

#[test]
fn a_replica_that_has_stopped_is_left_for_those_that_are_only_unwell() {
    let map = map();
    let mut failover = Failover::new(&map, []);
    failover.heed(&conditions("xxx"));
    let mut after = |node| failover.after(Failure { has_hung_for_long: true, ..failure(silent(NodeId(node))) });
    assert!(after(1).is_ok() && after(2).is_ok());
    assert_eq!(after(3).unwrap_err().message, "shard 0 has no reachable replica");
}

/// Both other replicas of the third node's shard are well. If the attempt is not dropped, it waits until the node has stopped.
#[test]
fn a_third_node_that_turns_unwell_under_a_long_statement_is_left() {
    let map = map();
    let mut failover = Failover::new(&map, []);
    for (node, nodes) in [(1, "x-----"), (2, "xx----")] {
        assert!(failover.should_move_off(NodeId(node), &conditions(nodes), LONG_ATTEMPT));
        failover.after_move(&conditions(nodes), LONG_ATTEMPT, STALL_LIMIT);
    }
    let when_due = LONG_ATTEMPT + timeouts::PROMISED_AVOIDANCE;
    let is_left = failover.should_move_off(NodeId(4), &conditions("xx-x--"), when_due);
    assert!(is_left);
    assert!(failover.should_move_off(NodeId(4), &conditions("xx-x--"), LONG_ATTEMPT / 2));
    assert!(failover.should_move_off(NodeId(4), &conditions("---x--"), when_due));
}

#[test]
fn a_node_that_is_unwell_again_and_again_cannot_keep_a_long_statement_from_ending() {
    let map = map();
    let mut failover = Failover::new(&map, []);
    for nodes in ["x-----", "---x--"] {
        failover.after_move(&conditions(nodes), LONG_ATTEMPT, STALL_LIMIT);
    }
    assert!(!failover.should_move_off(NodeId(1), &conditions("x-----"), LONG_ATTEMPT));
}

#[test]
fn a_sixth_node_that_turns_unwell_under_a_long_statement_is_left() {
    let map = map();
    let mut failover = Failover::new(&map, []);
    for nodes in ["x", "-x", "--x", "---x", "----x"] {
        failover.after_move(&conditions(nodes), LONG_ATTEMPT, STALL_LIMIT);
    }
    let is_left = failover.should_move_off(NodeId(6), &conditions("-----x"), LONG_ATTEMPT);
    crate::known_bug::shows("a statement goes around a sixth unwell node as soon as around the first", is_left);
}
