//! A disk that neither works nor fails. Its node answers every ping, so only the probes of its progress find it out.

use std::{path::Path, time::Duration};

use model::{SqlState, Value};
use rand::Rng;
use timeouts::PROMISED_AVOIDANCE;

use crate::{cluster::Cluster, history::History, runner::Runner, scenarios::Scene};

/// A statement that takes this long has waited for the disk.
const PROMPT: Duration = Duration::from_secs(1);

/// What a real machine may add to the time of an error.
const SPARE: Duration = Duration::from_secs(3);

/// Node 1 leads the catalog, and every shard has rows.
fn start(seed: u64, root: &Path, machines: usize) -> (Cluster, History) {
    let mut cluster = Cluster::found(seed, root, machines);
    let mut history = History::start(&mut cluster);
    for _ in 0..12 {
        let reply = history.write(&mut cluster, 1);
        cluster.await_reply(&reply).unwrap();
    }
    let phase = cluster.random.random_range(Duration::from_secs(2)..Duration::from_secs(4));
    cluster.run_for(phase);
    (cluster, history)
}

/// The seeds go through the leader, another voter, and (of six) a node that may not vote.
fn start_with_victim(seed: u64, root: &Path) -> (Cluster, History, usize) {
    let (machines, victim) = [(3, 1), (6, 1), (3, 2), (6, 6)][seed as usize % 4];
    let (cluster, history) = start(seed, root, machines);
    (cluster, history, victim)
}

pub fn number(value: Value) -> usize {
    if let Value::Int(number) = value { number as usize } else { panic!() }
}

/// Each node that is not up, with its state and the reason.
pub fn troubles(cluster: &mut Cluster, asked: usize) -> Vec<String> {
    let text = "SELECT concat_ws(': ', node, state, reason) FROM shardline.nodes WHERE state <> 'up'";
    let text_of = |mut row: Vec<Value>| if let Value::Text(text) = row.remove(0) { text } else { panic!() };
    cluster.execute(asked, text).unwrap().into_iter().map(text_of).collect()
}

#[test]
fn a_hung_disk_holds_no_statement_beyond_the_promise_and_its_node_returns_by_itself() {
    Runner::new(0..8).expect_no_failure(|seed, root| {
        let (mut cluster, mut history, victim) = start_with_victim(seed, root);
        let (healthy, first) = (cluster.machines_but(&[victim]), history.operations.len());
        let mut struck = Duration::ZERO;
        for turn in 0..90 {
            let send = if cluster.random.random_bool(0.3) { History::write } else { History::read };
            send(&mut history, &mut cluster, healthy[turn % healthy.len()]);
            if turn == 0 {
                let head_start = cluster.random.random_range(Duration::ZERO..Duration::from_millis(20));
                cluster.run_for(head_start);
                cluster.set_disk_hung(victim, true);
                struck = cluster.now();
            }
            if turn == 60 {
                assert_eq!(troubles(&mut cluster, healthy[0]), [format!("n{victim}: unwell: its disk hangs")]);
            }
            // The later ones see the node given up for lost, and its replicas made again.
            cluster.run_for(Duration::from_millis(if turn < 60 { 200 } else { 1100 }));
        }
        history.check();
        let mut last_held_up = Duration::ZERO;
        for operation in &history.operations[first..] {
            let Some((ended, Ok(_))) = operation.reply.get() else {
                panic!("{operation}: {:?}", operation.reply.get())
            };
            if *ended - operation.sent >= PROMPT {
                last_held_up = last_held_up.max(*ended - struck);
            }
        }
        assert!(last_held_up <= PROMISED_AVOIDANCE, "a statement was held up until {last_held_up:?} after the hang");

        cluster.set_disk_hung(victim, false);
        cluster.run_for(Duration::from_secs(20));
        assert_eq!(troubles(&mut cluster, victim), [""; 0]);
        for send in [History::write, History::read] {
            let reply = send(&mut history, &mut cluster, victim);
            cluster.await_reply(&reply).unwrap();
        }
        history.check();
        cluster.note(format_args!("statements were held up until {last_held_up:.2?} after the hang"));
    });
}

#[test]
fn an_idle_cluster_finds_a_hung_disk_before_any_statement_does() {
    Runner::new(0..8).expect_no_failure(|seed, root| {
        let (mut cluster, mut history, victim) = start_with_victim(seed, root);
        cluster.run_for(Duration::from_secs(60));
        cluster.set_disk_hung(victim, true);
        cluster.run_for(PROMISED_AVOIDANCE);
        let (client, sent) = (cluster.machines_but(&[victim])[0], cluster.now());
        let reply = history.write(&mut cluster, client);
        cluster.await_reply(&reply).unwrap();
        assert_eq!(troubles(&mut cluster, client), [format!("n{victim}: unwell: its disk hangs")]);
        assert!(cluster.now() - sent < PROMPT, "it took {:?}", cluster.now() - sent);
    });
}

#[test]
fn when_all_disks_stall_no_node_is_blamed() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        let (mut cluster, _) = start(seed, root, [3, 6][seed as usize % 2]);
        cluster.machines().into_iter().for_each(|machine| cluster.set_disk_hung(machine, true));
        for _ in 0..15 {
            cluster.run_for(Duration::from_secs(1));
            assert!(cluster.machines().into_iter().all(|machine| cluster.suspected_by(machine).is_empty()));
        }
    });
}

/// The old leader's Raft waits for its disk, so it never learns that it has a successor.
#[test]
fn a_deposed_leader_whose_disk_hangs_erases_no_verdict_of_its_successor() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        let (mut cluster, mut history) = start(seed, root, 5);
        [1, 5].into_iter().for_each(|machine| cluster.set_disk_hung(machine, true));
        history.write(&mut cluster, 1);
        cluster.run_for(2 * PROMISED_AVOIDANCE);
        let unwell = |cluster: &Cluster| cluster.transport(2).health().read(|monitor| monitor.unwell().clone());
        let has_forgotten = cluster.run_until(3 * PROMISED_AVOIDANCE, |cluster| unwell(cluster).len() < 2);
        assert!(!has_forgotten, "only {:?} are unwell", unwell(&cluster));
    });
}

/// Of five nodes, some shard has both. The voters keep their majority. Gives the nodes that have no replica of it.
fn hang_two_replicas(cluster: &mut Cluster) -> Vec<usize> {
    let replicas = "SELECT substr(node, 2)::int FROM shardline.shards \
        WHERE shard = (SELECT min(shard) FROM shardline.shards WHERE node = 'n1') AND node <> 'n1'";
    let hung: Vec<_> = cluster.execute(1, replicas).unwrap().concat().into_iter().map(number).collect();
    hung.iter().for_each(|&machine| cluster.set_disk_hung(machine, true));
    cluster.machines_but(&[&hung[..], &[1]].concat())
}

#[test]
fn a_write_is_acknowledged_on_three_other_disks_while_two_of_its_three_replicas_hang() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let (mut cluster, _) = start(seed, root, 5);
        hang_two_replicas(&mut cluster);
        cluster.run_for(PROMISED_AVOIDANCE * seed as u32);
        let sent = cluster.now();
        cluster.execute(1, "CREATE TABLE fresh AS SELECT i FROM generate_series(1, 1000) i").unwrap();
        assert!(cluster.now() - sent <= timeouts::PROMISED_ERROR, "it took {:?}", cluster.now() - sent);
        let short = cluster.execute(1, "SELECT state FROM shardline.replication WHERE name = 'fresh'").unwrap();
        assert!(short.is_empty(), "{short:?}");
        assert_eq!(cluster.execute(1, "SELECT sum(i)::bigint FROM fresh").unwrap(), [[Value::Int(500_500)]]);
    });
}

#[test]
fn a_write_is_not_acknowledged_while_two_of_its_three_replicas_hang_and_too_few_can_stand_in() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let (mut cluster, _) = start(seed, root, 5);
        let others = hang_two_replicas(&mut cluster);
        cluster.refuse_new_files(others[0]);
        cluster.run_for(PROMISED_AVOIDANCE * seed as u32);
        let sent = cluster.now();
        let error = cluster.execute(1, "INSERT INTO a SELECT -1, i FROM generate_series(1, 1000) i").unwrap_err();
        assert_eq!(error.state, SqlState::NODE_UNAVAILABLE, "{error:?}");
        assert!(cluster.now() - sent <= timeouts::PROMISED_ERROR, "the error took {:?}", cluster.now() - sent);
        assert_eq!(cluster.execute(1, "SELECT count(*) FROM a WHERE w < 0").unwrap(), [[Value::Int(0)]]);
    });
}

/// The coordinator writes a replicated table's segments itself, so no other attempt can do better.
#[test]
fn a_client_of_the_node_whose_disk_hangs_is_answered_in_time() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        let (mut cluster, _, victim) = start_with_victim(seed, root);
        cluster.execute(1, "CREATE TABLE r (k bigint) DISTRIBUTED REPLICATED").unwrap();
        cluster.set_disk_hung(victim, true);
        let texts = ["INSERT INTO r VALUES (1)", "INSERT INTO a VALUES (-1, 1), (-1, 2)", "SELECT count(*) FROM a"];
        let replies = texts.map(|text| cluster.submit(victim, text));
        cluster.run_for(timeouts::PROMISED_ERROR);
        for (text, reply) in texts.iter().zip(replies) {
            let (_, outcome) = reply.get().unwrap_or_else(|| panic!("{text} still waits"));
            cluster.note(format_args!("{text}: {outcome:?}"));
            assert!(outcome.as_ref().err().is_none_or(|error| error.message.contains("its disk hangs")), "{outcome:?}");
        }
    });
}

/// It is the only node, so it gets no verdict. The seeds go through the moments between two probes.
#[test]
fn a_client_of_a_lone_node_whose_disk_hangs_is_answered_within_twenty_seconds() {
    Runner::new(0..12).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(0, root, 1);
        cluster.execute(1, "CREATE TABLE t (k bigint)").unwrap();
        cluster.run_for(Duration::from_millis(5000 + 500 * seed));
        cluster.set_disk_hung(1, true);
        let write = cluster.submit(1, "INSERT INTO t VALUES (1)");
        cluster.run_for(Duration::from_secs(19));
        assert_eq!(write.get().expect("it still waits").1.as_ref().unwrap_err().state, SqlState::NODE_UNAVAILABLE);
    });
}

/// There is no leader to give a verdict, or if the hung nodes are not the voters, no sound majority to compare with.
#[test]
fn when_most_disks_hang_every_statement_is_answered_in_time() {
    Runner::new(0..6).expect_no_failure(|seed, root| {
        let (machines, hung) = [(5, 3..=5), (5, 1..=3), (9, 4..=9)][seed as usize % 3].clone();
        let (mut cluster, history) = start(seed, root, machines);
        cluster.execute(1, "CREATE TABLE t (k bigint) DISTRIBUTED BY (k)").unwrap();
        let mut sent = Vec::new();
        for turn in 0..40 {
            // A write of one row may have a majority of sound replicas. A write to all shards has not.
            let text = format!("INSERT INTO t SELECT * FROM generate_series({turn}, {})", [turn, 1000][turn % 2]);
            sent.push((cluster.now(), cluster.submit(1 + turn % machines, &text)));
            // The first are in their stages already, and so past the catalog.
            if turn == 19 {
                hung.clone().for_each(|machine| cluster.set_disk_hung(machine, true));
            }
            cluster.run_for(Duration::from_millis(if turn < 19 { 2 } else { 1000 }));
        }
        cluster.run_for(timeouts::PROMISED_ERROR);
        for (sent, reply) in sent {
            let (ended, outcome) = reply.get().unwrap_or_else(|| panic!("a statement has waited since {sent:?}"));
            assert!(*ended - sent <= timeouts::PROMISED_ERROR, "from {sent:?} to {ended:?} for {outcome:?}");
        }
        hung.for_each(|machine| cluster.set_disk_hung(machine, false));
        cluster.run_for(Duration::from_secs(15));
        Scene { cluster, history }.all_serve();
    });
}

/// A lone write meets the hung disks of most voters. Nothing else asks the catalog, so its node still takes the leader for
/// sound. The seeds go through sizes of the cluster and kinds of writes. In the later ones all timers are late.
#[test]
fn when_most_disks_hang_under_a_lone_write_its_error_comes_with_time_to_spare() {
    Runner::new(0..24).expect_no_failure(|seed, root| {
        let (mut cluster, _) = start(seed, root, 5 + seed as usize % 4);
        let (distribution, last) = [("REPLICATED", seed), ("BY (k)", seed), ("BY (k)", 1000)][seed as usize % 3];
        cluster.execute(1, &format!("CREATE TABLE t (k bigint) DISTRIBUTED {distribution}")).unwrap();
        let voters = "SELECT substr(node, 2)::int FROM shardline.nodes WHERE is_voter AND node <> 'n1' ORDER BY 1";
        let voters: Vec<_> = cluster.execute(1, voters).unwrap().concat().into_iter().map(number).collect();
        // The write gets its intent and its snapshot from the last majority.
        let struck = cluster.now();
        voters[..2].iter().for_each(|&machine| cluster.set_disk_hung(machine, true));
        let write = cluster.submit(1, &format!("INSERT INTO t SELECT * FROM generate_series({seed}, {last})"));
        cluster.run_for(Duration::from_millis(100));
        cluster.set_disk_hung(voters[2], true);
        while write.get().is_none() && cluster.now() < struck + 2 * timeouts::PROMISED_ERROR {
            for (is_paused, millis) in [(false, 20), (seed % 24 >= 12, 290)] {
                cluster.machines().into_iter().for_each(|machine| cluster.set_paused(machine, is_paused));
                cluster.run_for(Duration::from_millis(millis));
            }
        }
        let (ended, outcome) = write.get().expect("it still waits");
        let took = ended.saturating_sub(struck);
        cluster.note(format_args!("it took {took:.2?} for {outcome:?}"));
        assert!(took + SPARE <= timeouts::PROMISED_ERROR, "it took {took:?} for {outcome:?}");
    });
}

/// Its shards have moved to a new node, so it must copy its files there. That node's disk hangs, and so do those of most
/// voters, whom it then asks for a stand-in. The seeds go through the nodes that may commit.
#[test]
fn when_most_disks_hang_under_a_commit_that_follows_moves_its_error_comes_with_time_to_spare() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        let (mut cluster, _) = start(seed, root, 5);
        cluster.holds_commits.send_replace(true);
        let text = "BEGIN; INSERT INTO a SELECT -1, i FROM generate_series(1, 1000) i; COMMIT";
        let commit = cluster.submit(1 + seed as usize, text);
        cluster.run_for(PROMPT);
        let new = cluster.add_machine();
        cluster.join(new, [1]);
        cluster.run_for(2 * PROMISED_AVOIDANCE);

        let sent = cluster.now();
        (3..=new).for_each(|machine| cluster.set_disk_hung(machine, true));
        cluster.holds_commits.send_replace(false);
        cluster.run_for(2 * timeouts::PROMISED_ERROR);
        let (ended, outcome) = commit.get().expect("it still waits");
        let took = *ended - sent;
        cluster.note(format_args!("it took {took:.2?} for {outcome:?}"));
        assert!(outcome.is_err() && took + SPARE <= timeouts::PROMISED_ERROR, "it took {took:?} for {outcome:?}");
    });
}

/// Another transaction has deleted rows near its own, so it must read both deletion vectors. The seeds go through the
/// nodes that do not lead. One at least has no replica of the rows, and must fetch the files to its disk.
#[test]
fn a_commit_that_compares_deletions_does_not_wait_for_its_own_hung_disk() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        let (mut cluster, victim) = (Cluster::found(0, root, 5), 2 + seed as usize % 4);
        cluster.execute(1, "CREATE TABLE t AS SELECT 1 AS k, n FROM generate_series(1, 1000) n").unwrap();
        cluster.holds_commits.send_replace(true);
        let commit = cluster.submit(victim, "BEGIN; DELETE FROM t WHERE n IN (1, 900); COMMIT");
        cluster.run_for(Duration::from_secs(2));
        cluster.execute(1, "DELETE FROM t WHERE n = 500").unwrap();

        cluster.set_disk_hung(victim, true);
        cluster.holds_commits.send_replace(false);
        cluster.run_for(PROMISED_AVOIDANCE);
        let error = commit.get().expect("it still waits").1.clone().err();
        cluster.note(format_args!("the commit gave {error:?}"));
        assert!(error.iter().all(|error| error.message == "this node is unwell: its disk hangs"));
        let rows = if error.is_some() { 999 } else { 997 };
        assert_eq!(cluster.execute(1, "SELECT count(*) FROM t").unwrap(), [[Value::Int(rows)]]);
    });
}

#[test]
fn statement_timeout_ends_a_commit_that_compares_deletions_on_a_hung_disk() {
    Runner::new(0..1).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 5);
        cluster.execute(1, "CREATE TABLE t AS SELECT 1 AS k, n FROM generate_series(1, 1000) n").unwrap();
        cluster.holds_commits.send_replace(true);
        let sql = "SET statement_timeout = 1500; BEGIN; DELETE FROM t WHERE n IN (1, 900); COMMIT";
        let commit = cluster.submit(2, sql);
        cluster.run_for(Duration::from_millis(500));
        cluster.execute(1, "DELETE FROM t WHERE n = 500").unwrap();

        cluster.set_disk_hung(2, true);
        cluster.holds_commits.send_replace(false);
        cluster.run_for(Duration::from_millis(2500));
        let error = commit.get().expect("it still waits").1.clone().unwrap_err();
        assert_eq!(error.state, SqlState::QUERY_CANCELED, "{error:?}");
        cluster.set_disk_hung(2, false);
        cluster.run_for(PROMISED_AVOIDANCE);
        assert_eq!(cluster.execute(1, "SELECT count(*) FROM t").unwrap(), [[Value::Int(999)]]);
    });
}

/// The disk of the leader, or of another voter, works for a moment every three seconds, so no probe waits for four.
#[test]
fn a_disk_that_hangs_again_and_again_is_left_out() {
    Runner::new(0..6).expect_no_failure(|seed, root| {
        let (mut cluster, mut history) = start(seed, root, 5);
        let (struck, victim, mut sent) = (cluster.now(), 1 + seed as usize % 2, Vec::new());
        let thaw = Duration::from_millis([20, 100, 300][seed as usize % 3]);
        while cluster.now() < struck + 4 * PROMISED_AVOIDANCE {
            cluster.set_disk_hung(victim, true);
            for turn in 0..6 {
                sent.push((
                    cluster.now(),
                    [History::read, History::write][turn % 2](&mut history, &mut cluster, 3 + turn % 3),
                ));
                cluster.run_for(Duration::from_millis(500));
            }
            cluster.set_disk_hung(victim, false);
            cluster.run_for(thaw);
        }
        cluster.run_for(timeouts::PROMISED_ERROR);
        history.check();
        for (sent, reply) in sent {
            let (ended, outcome) = reply.get().unwrap();
            let story = format!("from {sent:?} to {ended:?}, after a fault at {struck:?}: {outcome:?}");
            assert!(outcome.is_ok() && *ended <= (struck + PROMISED_AVOIDANCE).max(sent + PROMPT), "{story}");
        }
    });
}
