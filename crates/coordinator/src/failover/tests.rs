use health::{Condition, Resource};
use model::{Assignment, Replica, Shard, ShardId};

use super::*;

const BACK: Probe = Probe { is_fit: true, has_restarted: false };
const RESTARTED: Probe = Probe { is_fit: true, has_restarted: true };
const AWAY: Probe = Probe { is_fit: false, has_restarted: false };

/// Shard 0 is on nodes 1 to 3, and shard 1 on nodes 4 to 6.
fn map() -> ShardMap {
    let shard = |id: u32| Shard {
        id: ShardId(id),
        start: u64::from(id) << 63,
        replicas: (1..=3).map(|replica| Replica { node: NodeId(3 * id + replica), generation: 0 }).collect(),
    };
    ShardMap { shards: vec![shard(0), shard(1)] }
}

/// One character for each node. It is well (`-`), slow (`+`), stalled (`x`), hung for long (`X`), silent (`?`) or stopping (`s`).
fn news(nodes: &str) -> News {
    let mut news = News::default();
    for (node, state) in (1..).map(NodeId).zip(nodes.chars()).filter(|(_, state)| *state != '-') {
        let rank = match state {
            '+' => Rank::Unwell(Condition::Slow),
            'x' => Rank::Unwell(Condition::Stalled),
            's' => Rank::Stopping,
            _ => Rank::Out,
        };
        news.ranks.insert(node, rank);
        match state {
            '?' => news.silent.push(node),
            's' => news.leaving.push(node),
            _ => news.stalled.push((node, Ailment::Stalled(Resource::Disk), state == 'X')),
        }
    }
    news
}

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

fn running(age: u64) -> Running {
    let age = seconds(age);
    Running { age, at_stake: age, share_read: None, time_left: STALL_LIMIT, can_start_again: true }
}

fn failure(error: Error) -> Failure {
    let (ran_for, since_last, neighbours, has_hung_for_long) = Default::default();
    Failure { error, ran_for, since_last, neighbours, has_hung_for_long, time_left: STALL_LIMIT }
}

fn silent(node: NodeId) -> Error {
    Error::unreachable(node, "silent")
}

fn hung(node: u32) -> Failure {
    Failure { has_hung_for_long: true, ..failure(silent(NodeId(node))) }
}

/// A statement, with the time that its deadline has left.
struct Statement<'a> {
    map: &'a ShardMap,
    failover: Failover<'a>,
    time_left: Duration,
}

impl<'a> Statement<'a> {
    fn new(map: &'a ShardMap) -> Self {
        Self { map, failover: Failover::new(map, Ranks::new(), &[]), time_left: STALL_LIMIT }
    }

    /// Gives the whole seconds that are left before any pause, or the error.
    fn meets(&mut self, failure: Failure) -> String {
        match self.failover.after(Failure { time_left: self.time_left, ..failure }, &News::default()) {
            Ok(Retry { pause, time_left, .. }) => {
                self.time_left = time_left + pause;
                format!("{}{}", self.time_left.as_secs(), if pause.is_zero() { "" } else { " after a pause" })
            }
            Err(error) => error.message.clone(),
        }
    }

    fn loses(&mut self, node: u32, ran_for: u64) -> String {
        self.meets(Failure { ran_for: seconds(ran_for), ..failure(silent(NodeId(node))) })
    }

    /// Those of the attempt that begins now.
    fn owners(&mut self, nodes: &str) -> Vec<u32> {
        let assignment = Assignment::new(self.map, self.failover.begin(&news(nodes))).unwrap();
        assignment.owners().iter().map(|node| node.0).collect()
    }

    /// Whether the running attempt is dropped for this news, when it is so old. If so, the next one begins.
    fn moves(&mut self, nodes: &str, age: u64) -> bool {
        let Some(Setback::Moved(node)) = self.failover.tick(&news(nodes), running(age)) else { return false };
        self.time_left = self.failover.after_move(node, &news(nodes), seconds(age), self.time_left);
        self.failover.begin(&news(nodes));
        true
    }
}

/// Each failure is a culprit and the seconds that its attempt ran.
fn transcript(error: fn(NodeId) -> Error, failures: &[(u32, u64)]) -> Vec<String> {
    let map = map();
    let mut statement = Statement::new(&map);
    let step =
        |&(node, ran_for)| statement.meets(Failure { ran_for: seconds(ran_for), ..failure(error(NodeId(node))) });
    failures.iter().map(step).collect()
}

#[test]
fn an_attempt_that_has_waited_out_the_statements_time_is_the_last() {
    assert_eq!(transcript(|node| silent(node).overdue(), &[(1, 20)]), ["node 1 is unreachable: silent"]);
}

#[test]
fn a_node_that_fails_again_while_it_is_avoided_ends_the_statement() {
    assert_eq!(transcript(silent, &[(4, 600), (4, 600)]), ["16", "node 4 is unreachable: silent"]);
}

#[test]
fn a_statement_never_gives_up_while_untried_replicas_remain() {
    assert_eq!(transcript(silent, &[(1, 8), (4, 8), (2, 8), (5, 8)]), ["12", "6", "6", "6"]);
}

#[test]
fn a_shard_whose_replicas_have_all_failed_is_waited_for_until_the_deadline() {
    assert_eq!(
        transcript(silent, &[(1, 4), (2, 4), (3, 4), (1, 4), (4, 4)]),
        ["16", "12", "8 after a pause", "4 after a pause", "shard 0 has no reachable replica"]
    );
}

#[test]
fn replicas_that_restart_in_turn_are_no_outage_however_often_they_do() {
    let map = map();
    for ran_for in [1, 5, 15, 600] {
        let mut statement = Statement::new(&map);
        for (turn, node) in [1, 2, 3].into_iter().cycle().take(10_000).enumerate() {
            statement.loses(node, ran_for);
            assert!(statement.time_left >= LAST_TRY && !statement.failover.hopes_for_a_return());
            statement.failover.probed(NodeId(node), RESTARTED);
            statement.owners("");
            if turn % 50 == 0 {
                statement.failover.pass_milestone();
            }
        }
    }
}

#[test]
fn a_statement_that_crashes_each_node_that_it_uses_does_not_do_so_for_ever() {
    let map = map();
    let mut statement = Statement::new(&map);
    let survives = |_: &usize| {
        let owner = statement.owners("")[0];
        let outcome = statement.loses(owner, 15);
        statement.failover.absent().into_iter().for_each(|node| statement.failover.probed(node, RESTARTED));
        outcome != "shard 0 has no reachable replica"
    };
    assert_eq!((0..1000).take_while(survives).count(), 97);
}

#[test]
fn a_node_that_is_back_is_used_again_unless_it_keeps_failing() {
    let map = map();
    let mut statement = Statement::new(&map);
    let mut owners = Vec::new();
    for _ in 0..2 {
        statement.loses(1, 1);
        owners.push(statement.owners("")[0]);
        statement.failover.probed(NodeId(1), RESTARTED);
        owners.push(statement.owners("")[0]);
    }
    statement.failover.pass_milestone();
    owners.push(statement.owners("")[0]);
    assert_eq!(owners, [2, 1, 2, 2, 1]);
}

#[test]
fn only_a_node_that_was_away_comes_back() {
    let at_work = |node| Error::new(SqlState::NODE_UNAVAILABLE, "no version").blaming(node);
    let lost = |node| Error::new(SqlState::DATA_CORRUPTED, "lost").blaming_replica_on(node);
    let is_back = |error: fn(NodeId) -> Error, probes: &[Probe]| {
        let map = map();
        let mut statement = Statement::new(&map);
        for _ in 0..2 {
            statement.meets(failure(error(NodeId(1))));
            probes.iter().for_each(|&probe| statement.failover.probed(NodeId(1), probe));
        }
        !statement.failover.roster.has_failed(NodeId(1))
    };
    let errors: [fn(NodeId) -> Error; 3] = [silent, at_work, lost];
    assert_eq!(
        errors.map(|error| [&[BACK][..], &[AWAY, BACK], &[RESTARTED]].map(|probes| is_back(error, probes))),
        [[false, true, true], [false, false, true], [false; 3]]
    );
}

#[test]
fn a_replica_that_is_back_does_not_end_the_outage_of_another_shard() {
    let map = map();
    let mut statement = Statement::new(&map);
    (1..=6).for_each(|node| _ = statement.loses(node, 0));
    statement.failover.probed(NodeId(1), RESTARTED);
    assert_eq!(statement.loses(4, 20), "shard 1 has no reachable replica");
    assert!(statement.failover.hopes_for_a_return());
    statement.failover.probed(NodeId(5), RESTARTED);
    assert!(!statement.failover.hopes_for_a_return());
}

#[test]
fn a_wait_in_the_queue_does_not_start_an_outage_afresh() {
    let map = map();
    let mut failover = Failover::new(&map, Ranks::new(), &[]);
    let mut after = |node, waited| {
        failover.after(Failure { since_last: seconds(waited), ..failure(silent(NodeId(node))) }, &News::default())
    };
    assert!([1, 2, 3].into_iter().all(|node| after(node, 0).is_ok()));
    assert_eq!(after(1, 14).unwrap().time_left + RETRY_PAUSE, seconds(6));
    assert_eq!(after(2, 6).unwrap_err().message, "shard 0 has no reachable replica");
}

#[test]
fn a_long_attempt_was_progress_unless_its_culprit_has_never_come_back() {
    assert_eq!(
        transcript(silent, &[(1, 600), (2, 9), (3, 600), (3, 600)]),
        ["16", "16", "16 after a pause", "shard 0 has no reachable replica"]
    );
}

#[test]
fn a_file_that_no_replica_has_is_not_waited_for() {
    let lost = |node| Error::new(SqlState::DATA_CORRUPTED, "lost").blaming_replica_on(node);
    assert_eq!(transcript(lost, &[(1, 0), (2, 0), (3, 0)]), ["20", "20", "lost"]);
}

#[test]
fn a_statement_does_without_two_nodes_that_have_no_room_but_not_three() {
    let full = |node| Error::new(SqlState::DISK_FULL, "full").blaming(node);
    assert_eq!(transcript(full, &[(1, 0), (4, 0), (2, 0)]), ["20", "20", "full"]);
    assert_eq!(transcript(full, &[(1, 0), (1, 0)]), ["20", "full"]);
}

#[test]
fn disks_that_have_hung_for_long_are_not_waited_for() {
    for nodes in ["", "xxx"] {
        let map = map();
        let mut failover = Failover::new(&map, Ranks::new(), &[]);
        failover.begin(&news(nodes));
        let mut after = |node| failover.after(hung(node), &news(nodes));
        assert!(after(1).is_ok() && after(2).is_ok());
        assert_eq!(after(3).unwrap_err().message, "shard 0 has no reachable replica");
        assert!(!failover.hopes_for_a_return());
    }
}

#[test]
fn the_wait_for_a_disk_that_has_hung_for_long_was_no_progress() {
    let map = map();
    for ran_for in [18, 20, 600] {
        assert_eq!(Statement::new(&map).meets(Failure { ran_for: seconds(ran_for), ..hung(1) }), "4");
    }
}

#[test]
fn a_commit_gets_less_time_only_where_failures_have_brought_the_promise_near() {
    let map = map();
    let mut statement = Statement::new(&map);
    let times = |failover: &Failover, waited_for_a_disk| {
        [1, 10, 19, 600].map(|age| failover.time_for_catalog(seconds(age), Duration::ZERO, waited_for_a_disk).as_secs())
    };
    assert_eq!((times(&statement.failover, false), times(&statement.failover, true)), ([20; 4], [20, 14, 5, 20]));
    statement.loses(1, 0);
    assert_eq!(times(&statement.failover, false), [20, 14, 6, 20]);
}

#[test]
fn an_attempt_on_a_replica_that_has_come_back_may_run_past_the_deadline() {
    let map = map();
    let mut statement = Statement::new(&map);
    (1..=3).for_each(|node| _ = statement.loses(node, 0));
    assert_eq!(statement.owners(""), [1, 4]);
    assert_eq!(statement.failover.tick(&news("-??"), running(20)), None);
    assert_eq!(statement.failover.tick(&news("?"), running(19)), None);
    assert!(statement.failover.tick(&news("?"), running(20)).is_some());
}

#[test]
fn only_a_young_attempt_is_dropped_on_the_word_that_a_node_is_silent() {
    let map = map();
    let mut statement = Statement::new(&map);
    statement.owners("-?");
    let mut fails = |nodes, age| statement.failover.tick(&news(nodes), running(age)).is_some();
    assert_eq!([fails("-?", 1), fails("??", 1), fails("??", 5)], [false, true, false]);
    assert_eq!(statement.owners("?"), [3, 4], "the suspicion of node 2 has lapsed, but it has not come back");
}

#[test]
fn a_shard_whose_replicas_are_all_unwell_is_read_from_the_best() {
    let map = map();
    for (nodes, owners) in [("x+x+--", [2, 5]), ("XXxx+X", [3, 5]), ("xs+?s?", [2, 5])] {
        assert_eq!(Statement::new(&map).owners(nodes), owners);
    }
}

#[test]
fn an_attempt_is_dropped_only_for_a_better_replica() {
    let map = map();
    let moves = |nodes| Statement::new(&map).failover.roster.has_better_than(NodeId(1), &news(nodes));
    assert_eq!(["x--", "xx+", "+-X", "xxx", "++x", "xXX"].map(moves), [true, true, true, false, false, false]);
}

#[test]
fn verdicts_end_no_statement_and_those_of_an_overload_cost_it_its_work_only_twice() {
    let map = map();
    let mut statement = Statement::new(&map);
    statement.time_left = RETRY_PAUSE;
    assert!(statement.moves("x", 14) && statement.moves("-x", 14));
    assert_eq!((statement.time_left, statement.failover.avoided()), (LAST_TRY, &[NodeId(2)][..]));
    assert!(statement.moves("-x-x", 1));
    assert!([10, 25, 40, 55].into_iter().all(|age| !statement.moves("-x--x", age)));
}

#[test]
fn nodes_whose_verdicts_all_stand_are_all_left() {
    let map = map();
    let mut statement = Statement::new(&map);
    assert!(["x", "xx", "xx-x", "xx-xx"].into_iter().all(|nodes| statement.moves(nodes, 10)));
}

#[test]
fn a_sixth_node_that_turns_unwell_under_a_long_statement_is_left() {
    let map = map();
    let mut statement = Statement::new(&map);
    assert!(["x", "-x", "--x", "---x", "----x", "-----x"].into_iter().all(|nodes| statement.moves(nodes, 20)));
}

#[test]
fn a_node_that_is_unwell_again_and_again_cannot_keep_a_long_statement_from_ending() {
    let map = map();
    let mut statement = Statement::new(&map);
    let moves = ["x", "---x"].repeat(3).into_iter().map(|nodes| statement.moves(nodes, 20)).collect::<Vec<_>>();
    assert_eq!(moves, [true, true, true, true, false, false]);
    assert_eq!(statement.owners(""), [2, 5]);
}

#[test]
fn a_stopping_node_is_left_at_once_unless_the_attempt_is_short_or_nearly_done() {
    let map = map();
    let ticks = |nodes, ticks: &[Running]| {
        let mut failover = Failover::new(&map, Ranks::new(), &[]);
        Vec::from_iter(ticks.iter().map(|&tick| failover.tick(&news(nodes), tick).is_some()))
    };
    let read = |share, age| Running { share_read: Some(share), ..running(age) };
    assert_eq!(ticks("s", &[running(0), running(1)]), [false, true]);
    assert_eq!(ticks("s", &[read(0.5, 60)]), [true]);
    assert_eq!(ticks("s", &[read(0.9, 60), read(0.99, 64), read(0.99, 65)]), [false, false, true]);
    assert_eq!(ticks("s", &[read(0.9, 60), Running { at_stake: Duration::ZERO, ..read(0.9, 61) }]), [false, true]);
    assert_eq!(ticks("s", &[Running { can_start_again: false, ..running(60) }]), [false]);
    assert_eq!(ticks("s??", &[running(60)]), [false]);
}

#[test]
fn a_node_that_was_left_for_its_stop_is_used_again_once_it_has_restarted() {
    let map = map();
    let mut statement = Statement::new(&map);
    assert!(statement.moves("s", 60));
    let owner_after = |probe| {
        statement.failover.probed(NodeId(1), probe);
        statement.owners("")[0]
    };
    assert_eq!([BACK, AWAY, RESTARTED].map(owner_after), [2, 2, 1]);
    assert_eq!(statement.time_left, STALL_LIMIT);
}
