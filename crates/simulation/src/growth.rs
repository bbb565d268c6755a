//! A cluster that grows or shrinks: what its writes meet, and when new nodes begin to be read.

use std::{collections::BTreeSet, path::Path, time::Duration};

use model::Value;
use timeouts::PROMISED_DELAY;

use crate::{cluster::Cluster, runner::Runner};

fn grow_under_writes(seed: u64, root: &Path, pauses_a_node: bool) {
    const MACHINES: usize = 10;
    let mut cluster = Cluster::found(seed, root, MACHINES);
    cluster.execute(1, "CREATE TABLE t AS SELECT n FROM generate_series(1, 2000) n").unwrap();
    let shards =
        |cluster: &mut Cluster| cluster.execute(1, "SELECT count(DISTINCT shard) FROM shardline.shards").unwrap();
    let before = shards(&mut cluster);
    if pauses_a_node {
        cluster.set_paused(MACHINES, true);
        cluster.execute(1, "INSERT INTO t SELECT 0 FROM generate_series(1, 0)").unwrap();
        cluster.run_for(PROMISED_DELAY);
    }
    for _ in 0..4 {
        let machine = cluster.add_machine();
        cluster.start(machine);
    }
    let mut writes = Vec::new();
    for turn in 0..40 {
        writes.push((
            cluster.now(),
            cluster.submit(1 + turn % 4, "INSERT INTO t SELECT n FROM generate_series(1, 200) n"),
        ));
        cluster.run_for(Duration::from_millis(150));
    }
    for (sent, reply) in &writes {
        cluster.await_reply(reply).unwrap();
        let took = reply.get().unwrap().0 - *sent;
        assert!(took < PROMISED_DELAY, "a write took {took:?}");
    }
    assert_ne!(shards(&mut cluster), before);
    assert_eq!(cluster.execute(1, "SELECT count(*) FROM t WHERE n % 7 < 9").unwrap(), [[Value::Int(10_000)]]);
}

#[test]
fn a_split_fails_no_commit_and_holds_none_up_even_while_a_node_is_paused() {
    Runner::new(0..2).expect_no_failure(|seed, root| grow_under_writes(seed, root, seed == 0));
}

fn count(cluster: &mut Cluster, query: &str) -> i64 {
    let Value::Int(count) = cluster.execute(1, query).unwrap()[0][0] else { panic!("{query} gives no count") };
    count
}

/// Fourteen nodes of one machine with a table, and two more that have just been started. They are too few for a split.
fn just_grown(seed: u64, root: &Path) -> Cluster {
    let mut cluster = Cluster::found_with(seed, root, 14, 0, 1);
    cluster.execute(1, "CREATE TABLE t AS SELECT n, md5(n::text) FROM generate_series(1, 200000) n").unwrap();
    for _ in 0..2 {
        let machine = cluster.add_machine();
        cluster.start(machine);
    }
    cluster
}

#[test]
fn a_machine_is_read_only_once_all_of_its_nodes_have_their_files() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let (mut cluster, mut seen) = (just_grown(seed, root), BTreeSet::new());
        let reads = "SELECT count(*) FROM shardline.shards WHERE is_owner AND node IN ('n15', 'n16')";
        let ends = cluster.now() + Duration::from_secs(15);
        while cluster.now() < ends {
            seen.insert(count(&mut cluster, reads));
            cluster.run_for(Duration::from_millis(50));
        }
        assert_eq!(seen, [0, 6].into());
        assert_eq!(count(&mut cluster, "SELECT count(*) FROM t WHERE n % 7 < 9"), 200_000);
    });
}

#[test]
fn a_new_node_that_hangs_keeps_no_other_from_being_read() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let mut cluster = just_grown(seed, root);
        while cluster.segment_files(16) == 0 {
            cluster.run_for(Duration::from_millis(10));
        }
        if seed == 0 {
            cluster.set_paused(16, true)
        } else {
            cluster.set_disk_hung(16, true)
        }
        // That is too early for it to be taken for lost.
        cluster.run_for(Duration::from_secs(18));
        assert!(count(&mut cluster, "SELECT count(*) FROM shardline.shards WHERE is_owner AND node = 'n15'") > 0);
        assert_eq!(count(&mut cluster, "SELECT count(*) FROM t WHERE n % 7 < 9"), 200_000);
    });
}

#[test]
fn a_drain_splits_nothing_where_nodes_share_machines() {
    Runner::new(0..1).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found_with(seed, root, 26, 0, 13);
        cluster.execute(1, "CREATE TABLE t AS SELECT n FROM generate_series(1, 20000) n").unwrap();
        cluster.execute(1, "DRAIN NODE n26").unwrap();
        cluster.run_for(Duration::from_secs(10));
        assert_eq!(count(&mut cluster, "SELECT count(*) FROM shardline.shards WHERE node = 'n26'"), 0);
        assert_eq!(count(&mut cluster, "SELECT count(DISTINCT shard) FROM shardline.shards"), 104);
        assert_eq!(count(&mut cluster, "SELECT count(*) FROM t WHERE n % 7 < 9"), 20_000);
    });
}
