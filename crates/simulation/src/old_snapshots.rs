//! Which files are kept for a transaction that stays open, and where.

use std::{sync::Arc, time::Duration};

use model::{SqlState, Value};
use timeouts::LEASE;

use crate::{cluster::Cluster, known_bug, runner::Runner};

/// Ample for a split, a move, or the deletion of files that nobody needs.
const SETTLED: Duration = LEASE.saturating_mul(4);

#[test]
fn an_open_transaction_reads_replicas_that_were_made_after_a_split() {
    Runner::new(0..1).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 4);
        cluster.execute(1, "CREATE TABLE t AS SELECT n FROM generate_series(1, 1000) n").unwrap();
        let shards = "SELECT count(DISTINCT shard) FROM shardline.shards";
        let before = cluster.execute(1, shards).unwrap();
        let (go_on, outcome) = (Arc::new(tokio::sync::Notify::new()), Arc::new(std::sync::OnceLock::new()));
        let (may_go_on, ended) = (go_on.clone(), outcome.clone());
        cluster.spawn_on(1, async move |engine| {
            let mut session = engine.session("simulation", "simulation");
            let statements = sql::parse("BEGIN; SELECT sum(n) FROM t").unwrap();
            for statement in &statements {
                session.execute(statement, &[]).await.map(drop).unwrap();
            }
            may_go_on.notified().await;
            let read = session.execute(&statements[1], &[]).await.map(drop);
            ended.get_or_init(|| read);
        });
        cluster.run_for(Duration::from_secs(1));
        for _ in 0..3 {
            let machine = cluster.add_machine();
            cluster.start(machine);
        }
        cluster.run_for(LEASE);
        assert_ne!(cluster.execute(1, shards).unwrap(), before);
        for machine in 2..=4 {
            cluster.kill(machine);
            cluster.wipe(machine);
            cluster.start(machine);
            cluster.run_for(LEASE);
        }
        assert_eq!(cluster.execute(1, "SELECT count(*) FROM t WHERE n % 2 = 0").unwrap(), [[Value::Int(500)]]);
        go_on.notify_one();
        assert!(cluster.run_until(SETTLED, |_| outcome.get().is_some()));
        let error = outcome.get().unwrap().clone().err();
        assert!(error.iter().all(|it| it.state == SqlState::NODE_UNAVAILABLE), "{error:?}");
        known_bug::shows("an open transaction reads replicas that were made after a split", error.is_none());
    });
}

/// The first half of the seeds run without history. The others run with it, and PURGE ends each past state.
fn with_or_without_history(seed: u64, of: u64, root: &std::path::Path) -> (Cluster, bool) {
    match seed.checked_sub(of / 2) {
        None => (Cluster::found_without_history(seed, root, 3), false),
        Some(seed) => (Cluster::found(seed, root, 3), true),
    }
}

#[test]
fn an_open_transaction_keeps_no_file_that_it_cannot_see() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let (mut cluster, has_history) = with_or_without_history(seed, 2, root);
        cluster.execute(1, "CREATE TABLE seen (n int)").unwrap();
        cluster.holds_commits.send_replace(true);
        cluster.submit(1, "BEGIN; SELECT * FROM seen; COMMIT");
        cluster.run_for(Duration::from_secs(1));
        cluster.execute(1, "CREATE TABLE unseen AS SELECT n FROM generate_series(1, 1000) n").unwrap();
        assert!(cluster.segment_files(1) > 0);
        cluster.execute(1, "DROP TABLE unseen").unwrap();
        if has_history {
            cluster.execute(1, "PURGE TABLE unseen").unwrap();
        }
        cluster.run_for(SETTLED);
        assert_eq!(cluster.segment_files(1), 0);
        cluster.holds_commits.send_replace(false);
        cluster.run_for(SETTLED);
        assert_eq!(cluster.segment_files(1), 0);
    });
}

#[test]
fn each_open_transaction_reads_its_rows_after_the_files_between_them_have_gone() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        let (mut cluster, has_history) = with_or_without_history(seed, 4, root);
        cluster.execute(1, "CREATE TABLE t (n int)").unwrap();
        let (go_on, outcomes) = (tokio::sync::watch::Sender::new(false), Arc::new(std::sync::Mutex::new(Vec::new())));
        let mut files_each = 0;
        for round in 1..=5 {
            let rows = 1000 * round;
            cluster.execute(1, &format!("TRUNCATE t; INSERT INTO t SELECT generate_series(1, {rows})")).unwrap();
            if has_history {
                cluster.execute(1, "PURGE TABLE t").unwrap();
            }
            files_each = cluster.segment_files(1) / round;
            let (mut may_go_on, outcomes) = (go_on.subscribe(), outcomes.clone());
            if round % 2 == 0 {
                cluster.spawn_on(round / 2, async move |engine| {
                    let mut session = engine.session("simulation", "simulation");
                    // It divides by zero unless it finds the rows of its snapshot.
                    let text = format!("BEGIN; SELECT 1 / (count(DISTINCT n) = {rows})::int FROM t");
                    let statements = sql::parse(&text).unwrap();
                    for statement in &statements {
                        session.execute(statement, &[]).await.map(drop).unwrap();
                    }
                    may_go_on.wait_for(|&may| may).await.unwrap();
                    let read = session.execute(&statements[1], &[]).await.map(drop);
                    outcomes.lock().unwrap().push(read);
                });
            }
            cluster.run_for(Duration::from_secs(1));
        }
        cluster.run_for(SETTLED);
        assert!(files_each > 0);
        assert_eq!(cluster.segment_files(1), 3 * files_each);
        go_on.send_replace(true);
        assert!(cluster.run_until(SETTLED, |_| outcomes.lock().unwrap().len() == 2));
        assert_eq!(*outcomes.lock().unwrap(), [Ok(()), Ok(())]);
    });
}
