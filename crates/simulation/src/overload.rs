//! An overload that reaches some nodes long before the others. The judge cannot tell them from sick nodes, and calls them
//! unwell. That may cost time, but no statement.

use std::{path::Path, time::Duration};

use model::Value;
use rand::seq::IndexedRandom;
use timeouts::PROMISED_ERROR;

use crate::{cluster::Cluster, hung_disks::troubles, known_bug, runner::Runner, scenarios::Scene};

const STALL_SECONDS: usize = 12;

/// Each leaves 200 rows. They reach every shard, or the one of a replicated table.
const WRITES: [&str; 3] = [
    "INSERT INTO spread SELECT * FROM generate_series(1, 200)",
    "SELECT i::bigint FROM generate_series(1, 200) i; COPY spread FROM STDIN",
    "INSERT INTO copied SELECT * FROM generate_series(1, 200)",
];

const COUNT: &str = "SELECT (SELECT count(k) FROM spread) + (SELECT count(k) FROM copied)";

/// The disks of the nodes that `choose` gives stand still again and again, and work for a second in between.
/// Half of the statements are sent to those nodes.
fn fails_no_statement(seed: u64, root: &Path, machines: usize, waves: usize, choose: fn(&mut Cluster) -> Vec<usize>) {
    let Scene { mut cluster, mut history } = Scene::new(seed, root, machines);
    cluster
        .execute(1, "CREATE TABLE spread (k bigint); CREATE TABLE copied (k bigint) DISTRIBUTED REPLICATED")
        .unwrap();
    let (stalled, mut sent, mut most_blamed) = (choose(&mut cluster), Vec::new(), 0);
    let sides = [stalled.clone(), cluster.machines_but(&stalled)];
    let voters =
        cluster.execute(1, "SELECT substr(node, 2)::int FROM shardline.nodes WHERE is_voter").unwrap().concat();
    let stalled_voters = voters.iter().filter(|&it| stalled.contains(&crate::hung_disks::number(it.clone()))).count();
    for _ in 0..waves {
        stalled.iter().for_each(|&machine| cluster.set_disk_hung(machine, true));
        for turn in 0..STALL_SECONDS {
            let machine = *sides[turn % 2].choose(&mut cluster.random).unwrap();
            let [write, count] = [WRITES[turn % 3], COUNT].map(|text| cluster.submit(machine, text));
            let replies = [write, count, history.write(&mut cluster, machine), history.read(&mut cluster, machine)];
            sent.extend(replies.map(|reply| (machine, cluster.now(), reply)));
            cluster.run_for(Duration::from_secs(1));
            let blamed = cluster.transport(sides[1][0]).health().read(|monitor| monitor.unwell().len());
            most_blamed = most_blamed.max(blamed);
        }
        stalled.iter().for_each(|&machine| cluster.set_disk_hung(machine, false));
        cluster.run_for(Duration::from_secs(1));
    }
    // If the first leader stalls too, or most voters do, there may be none to give verdicts.
    let may_lack_a_judge = stalled.contains(&1) || stalled_voters > voters.len() / 2;
    assert!(most_blamed > 0 || may_lack_a_judge, "none of {stalled:?} was called unwell");
    cluster.run_for(PROMISED_ERROR);
    history.check();
    for (machine, sent, reply) in sent {
        assert!(matches!(reply.get(), Some((_, Ok(_)))), "sent to n{machine} at {sent:?}: {:?}", reply.get());
    }
    assert_eq!(cluster.execute(1, COUNT).unwrap(), [[Value::Int((200 * waves * STALL_SECONDS) as i64)]]);
    assert_eq!(troubles(&mut cluster, 1), [""; 0]);
    let short = cluster.execute(1, "SELECT name, state FROM shardline.replication").unwrap();
    assert!(short.is_empty(), "{short:?}");
}

/// As on a machine whose file system serves some of its nodes long before the others.
#[test]
fn an_overload_that_stalls_two_fifths_of_the_nodes_fails_no_statement() {
    fn two_fifths(cluster: &mut Cluster) -> Vec<usize> {
        cluster.machines().choose_multiple(&mut cluster.random, 8).copied().collect()
    }
    Runner::new(0..4).expect_no_failure(|seed, root| fails_no_statement(seed, root, 20, 1, two_fifths));
}

/// Their verdicts last throughout, and so grow much older than any of their stalls.
#[test]
fn waves_that_stall_all_replicas_of_a_shard_fail_no_statement() {
    fn replicas(cluster: &mut Cluster) -> Vec<usize> {
        let text = "SELECT substr(node, 2)::int FROM shardline.shards \
            WHERE shard = (SELECT min(shard) FROM shardline.shards WHERE node = 'n8')";
        cluster.execute(1, text).unwrap().concat().into_iter().map(crate::hung_disks::number).collect()
    }
    Runner::new(0..4).expect_no_failure(|seed, root| fails_no_statement(seed, root, 8, 3, replicas));
}

/// Five disks of eight stall, so the write cannot go around them. They work again before it has spent 20 seconds without
/// progress. The stall is longer than 14 seconds, since a node counts only from the first call that it sees waiting.
#[test]
fn a_long_stall_of_the_coordinators_disk_fails_no_statement() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let Scene { mut cluster, .. } = Scene::new(seed, root, 8);
        cluster.execute(1, "CREATE TABLE spread (k bigint)").unwrap();
        (4..=8).for_each(|machine| cluster.set_disk_hung(machine, true));
        let write = cluster.submit(8, WRITES[0]);
        cluster.run_for(Duration::from_secs(19));
        (4..=8).for_each(|machine| cluster.set_disk_hung(machine, false));
        cluster.run_for(PROMISED_ERROR);
        let error = write.get().expect("it still waits").1.clone().err();
        assert!(error.iter().all(|error| error.message == "this node is unwell: its disk hangs"), "{error:?}");
        let rows = if error.is_some() { 0 } else { 200 };
        assert_eq!(cluster.execute(8, "SELECT count(k) FROM spread").unwrap(), [[Value::Int(rows)]]);
        known_bug::shows("a write outlasts a stall of 19 seconds on its coordinator's disk", error.is_none());
    });
}
