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

/// Each call to the leader has one round trip among the voters in it, so that makes four.
#[test]
fn an_insert_of_one_row_waits_for_two_calls_after_a_pause_and_in_a_stream() {
    const DELAY: Duration = Duration::from_millis(150);
    Runner::new(0..3).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found_inlining(seed, root, 6, 256 << 10);
        cluster
            .execute(1, "CREATE TABLE t AS SELECT k, k AS v FROM generate_series(1, 5000) k DISTRIBUTED BY (k)")
            .unwrap();
        cluster.execute(1, "ANALYZE t").unwrap();
        cluster.run_for(Duration::from_secs(10));
        let voters = cluster.voters_known_to(1);
        let far = (1..=6).find(|&machine| !voters.contains(&cluster.transport(machine).me())).unwrap();
        cluster.execute(far, "INSERT INTO t VALUES (0, 0)").unwrap();
        cluster.run_for(Duration::from_secs(2));
        cluster.network().late = Some((far, DELAY));
        let mut rows = 5001;
        for turn in 0..6 {
            let (sent, reply) = (cluster.now(), cluster.submit(far, "INSERT INTO t VALUES (0, 0)"));
            rows += 1;
            while reply.get().is_none() {
                if turn > 0 {
                    cluster.execute(1, "INSERT INTO t VALUES (0, 0)").unwrap();
                    rows += 1;
                }
                cluster.run_for(DELAY / 5);
            }
            let (ended, outcome) = reply.get().unwrap();
            assert!(outcome.is_ok() && *ended - sent < DELAY * 5 / 2, "{turn}: {:?}, {outcome:?}", *ended - sent);
        }
        assert_eq!(cluster.execute(far, "SELECT count(*) FROM t").unwrap(), [[Value::Int(rows)]]);
    });
}
