//! Small writes while the cluster grows, so that each meets shards that are being split.

use std::{path::Path, time::Duration};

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
