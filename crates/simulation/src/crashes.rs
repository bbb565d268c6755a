//! A statement that ends the nodes that run it.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use model::{SqlState, Value};

use crate::{
    cluster::{Cluster, PATIENCE},
    runner::Runner,
};

/// Each round reads every shard.
const ROUNDS: &str = "SET shardline.without = 'all'; SET shardline.keep_work = off; WITH RECURSIVE r(n) AS \
    (SELECT 1 UNION SELECT n + 1 FROM r JOIN t ON t.k + n > 0 WHERE n < 200) SELECT count(*) FROM r";

pub(crate) fn is_busy(cluster: &mut Cluster, machine: usize) -> bool {
    let answer = Arc::new(OnceLock::new());
    let given = answer.clone();
    cluster.spawn_on(machine, async move |node| given.set(node.is_busy()).unwrap());
    cluster.run_for(Duration::from_millis(1));
    answer.get() == Some(&true)
}

#[test]
fn a_statement_under_which_nodes_keep_dying_is_ended_after_a_few_deaths() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 6);
        cluster.execute(1, "CREATE TABLE t AS SELECT k FROM generate_series(1, 100) k").unwrap();
        cluster.network().late = Some((1, Duration::from_millis(50)));
        let (reply, mut deaths) = (cluster.submit(1, ROUNDS), 0);
        while reply.get().is_none() {
            cluster.run_for(Duration::from_millis([300, 2000][seed as usize % 2]));
            if let Some(victim) = (2..=6).find(|&machine| is_busy(&mut cluster, machine)) {
                deaths += 1;
                assert!(deaths <= 8, "it goes on ending nodes");
                cluster.kill(victim);
                cluster.start(victim);
                assert!(cluster.run_until(PATIENCE, |cluster| cluster.is_up(victim)));
            }
        }
        let error = cluster.await_reply(&reply).unwrap_err();
        assert!(error.state == SqlState::INSUFFICIENT_RESOURCES && error.message.contains("keep dying"), "{error:?}");
        assert_eq!(cluster.execute(1, "SELECT count(*) FROM t").unwrap(), [[Value::Int(100)]]);
    });
}

/// The nodes from the third on die together whenever one of them runs the statement. Gives the number of deaths.
fn deaths_together(seed: u64, root: &std::path::Path, machines: usize) -> usize {
    let mut cluster = Cluster::found(seed, root, machines);
    cluster.execute(1, "CREATE TABLE t AS SELECT k FROM generate_series(1, 100) k").unwrap();
    cluster.network().late = Some((1, Duration::from_millis(50)));
    let (reply, mut rounds) = (cluster.submit(1, ROUNDS), 0);
    cluster.run_for(Duration::from_millis(300));
    while reply.get().is_none() {
        cluster.run_for(Duration::from_millis(10));
        if (3..=machines).any(|machine| cluster.is_up(machine) && is_busy(&mut cluster, machine)) {
            rounds += 1;
            assert!(rounds <= 2, "it goes on ending nodes");
            (3..=machines).for_each(|victim| cluster.kill(victim));
            cluster.run_for(Duration::from_millis(400));
            (3..=machines).for_each(|victim| cluster.start(victim));
            cluster.run_for(Duration::from_secs(2));
        }
    }
    let error = cluster.await_reply(&reply).unwrap_err();
    assert!(error.state == SqlState::INSUFFICIENT_RESOURCES && error.message.contains("keep dying"), "{error:?}");
    rounds * (machines - 2)
}

#[test]
fn a_statement_that_ends_most_of_its_nodes_at_once_does_so_only_twice() {
    Runner::new(0..4).expect_no_failure(|seed, root| _ = deaths_together(seed, root, 6));
}

#[test]
fn a_statement_that_ends_five_nodes_at_once_causes_few_deaths() {
    Runner::new(0..1).expect_no_failure(|seed, root| {
        crate::known_bug::may_show("a statement ends at most eight nodes", deaths_together(seed, root, 7) <= 8);
    });
}
