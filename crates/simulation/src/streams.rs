//! Faults beside a steady stream of small commits and lookups, which must cost those far less than they may cost others.

use std::{path::Path, time::Duration};

use model::Value;

use crate::{cluster::Cluster, history::History, runner::Runner, scenarios::PROMPT};

/// They lie in many shards.
const LOOKUP: &str =
    "SELECT count(*), sum(v)::bigint FROM t WHERE k IN (1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16)";

/// Node 1 leads the catalog.
fn stays_prompt(seed: u64, root: &Path, victim: usize, fault: fn(&mut Cluster, usize)) {
    let mut cluster = Cluster::found_inlining(seed, root, 6, 256 << 10);
    let (mut history, healthy, mut lookups) =
        (History::start(&mut cluster), cluster.machines_but(&[victim]), Vec::new());
    cluster
        .execute(1, "CREATE TABLE t AS SELECT k, k AS v FROM generate_series(1, 2000) k DISTRIBUTED BY (k)")
        .unwrap();
    cluster.execute(1, "ANALYZE t").unwrap();
    cluster.run_for(Duration::from_secs(4));
    for turn in 0..100 {
        history.write(&mut cluster, healthy[turn % healthy.len()]);
        lookups.push((cluster.now(), cluster.submit(healthy[(turn + 1) % healthy.len()], LOOKUP)));
        cluster.run_for(Duration::from_millis(seed % 7));
        if turn == 20 {
            fault(&mut cluster, victim);
        }
        cluster.run_for(Duration::from_millis(60));
    }
    cluster.run_for(PROMPT);
    for (sent, reply) in history.operations.iter().map(|it| (it.sent, it.reply.clone())).chain(lookups.clone()) {
        let Some((ended, Ok(_))) = reply.get() else { panic!("sent at {sent:.2?}: {:?}", reply.get()) };
        assert!(*ended - sent < PROMPT, "sent at {sent:.2?}, and answered at {ended:.2?}: {:?}", reply.get());
    }
    for (_, reply) in lookups {
        assert_eq!(cluster.await_reply(&reply).unwrap(), [[16, 136].map(Value::Int)]);
    }
    let read = history.read(&mut cluster, healthy[0]);
    cluster.await_reply(&read).unwrap();
    history.check();
}

#[test]
fn a_killed_leader_is_replaced_within_a_second() {
    Runner::new(0..4).expect_no_failure(|seed, root| stays_prompt(seed, root, 1, Cluster::kill));
}

#[test]
fn lookups_and_small_commits_do_not_wait_for_a_node_that_is_cut_off() {
    Runner::new(0..5).expect_no_failure(|seed, root| {
        stays_prompt(seed, root, 2 + seed as usize % 5, |cluster, node| cluster.isolate(&[node]))
    });
}
