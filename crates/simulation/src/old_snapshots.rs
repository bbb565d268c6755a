//! Which files are kept for a transaction that stays open, and where.

use std::{sync::Arc, time::Duration};

use model::{SqlState, Value};
use timeouts::LEASE;

use crate::{
    cluster::{Cluster, PAUSE},
    known_bug,
    runner::Runner,
    scenarios::holders_of_a_shard,
};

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

#[test]
fn a_replica_that_is_ready_has_the_files_of_an_open_transaction() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found_without_history(seed, root, 9);
        cluster.execute(1, "CREATE TABLE t AS SELECT n FROM generate_series(1, 1000) n").unwrap();
        let (holders, sum) = (holders_of_a_shard(&mut cluster), "SELECT sum(n) FROM t");
        assert_eq!(holders.len(), 3);
        let client = *cluster.machines_but(&holders).last().unwrap();
        cluster.holds_commits.send_replace(true);
        let reply = cluster.submit(client, &format!("BEGIN; {sum}; {PAUSE}; {sum}"));
        cluster.run_for(Duration::from_secs(1));
        cluster.execute(client, "TRUNCATE t; INSERT INTO t SELECT generate_series(1, 2000)").unwrap();
        for holder in holders {
            cluster.kill(holder);
            cluster.wipe(holder);
            cluster.start(holder);
            cluster.await_all_up();
            let unready = "SELECT shard FROM shardline.shards WHERE state <> 'ready'";
            while !cluster.execute(client, unready).unwrap().is_empty() {
                cluster.run_for(Duration::from_millis(200));
            }
        }
        cluster.holds_commits.send_replace(false);
        assert_eq!(cluster.await_reply(&reply).unwrap().pop().unwrap(), [Value::Int(500_500)]);
    });
}

fn as_root(cluster: &mut Cluster, text: &str) -> model::Result<Vec<Vec<Value>>> {
    let reply = cluster.submit_as(1, Some(["root", "secret"]), text);
    cluster.await_reply(&reply)
}

/// The query has moved to a later snapshot than its transaction's, whose files are replaced while it runs.
#[test]
fn a_query_that_has_caught_up_in_the_queue_keeps_its_files() {
    Runner::new(0..1).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found_without_history(seed, root, 4);
        cluster.execute(1, "BEGIN; CREATE USER root PASSWORD 'secret' RIGHTS admin; COMMIT").unwrap();
        let setup = "CREATE USER ann PASSWORD 'secret' RIGHTS read;
            CREATE RESOURCE GROUP one WITH (CONCURRENCY = 1);
            ALTER ROLE ann RESOURCE GROUP one; CREATE TABLE t AS SELECT n, 0 AS g FROM generate_series(1, 3000) n;
            CREATE TABLE other AS SELECT n FROM generate_series(1, 100) n";
        as_root(&mut cluster, setup).unwrap();
        cluster.network().late = Some((4, Duration::from_millis(200)));
        let start = |cluster: &mut Cluster, table: &str, rounds: usize| {
            let text = format!(
                "SET shardline.without = 'all'; SET shardline.size_scale = 100000; SET shardline.keep_work = off;
                WITH RECURSIVE r(k) AS (SELECT 1 UNION SELECT k + 1 FROM r JOIN {table} ON n + k > 0 WHERE k < {rounds})
                SELECT count(*) FROM r, (SELECT 1 FROM {table} WHERE n = 2) one WHERE EXISTS (SELECT FROM {table} WHERE n = k)"
            );
            cluster.submit_as(4, Some(["ann", "secret"]), &text)
        };
        let blocker = start(&mut cluster, "other", 100_000);
        cluster.run_for(Duration::from_secs(10));
        as_root(&mut cluster, "UPDATE t SET g = 1 WHERE n % 3 = 0").unwrap();
        let reply = start(&mut cluster, "t", 300);
        let deleted = |cluster: &mut Cluster| {
            as_root(cluster, "SELECT deleted_rows > 0 FROM shardline.tables WHERE name = 't'").unwrap()
                == [[Value::Boolean(true)]]
        };
        let of_ann = "FROM shardline.queries WHERE username = 'ann' AND state";
        while as_root(&mut cluster, &format!("SELECT id {of_ann} = 'queued'")).unwrap().is_empty() {}
        assert!(deleted(&mut cluster), "it was compacted too early");
        cluster.run_for(LEASE);
        assert!(!deleted(&mut cluster), "it was not compacted");
        as_root(&mut cluster, "CREATE DERIVED TABLE by_g AS SELECT g, count(*) FROM t GROUP BY 1").unwrap();
        let running = as_root(&mut cluster, &format!("SELECT id {of_ann} = 'running'")).unwrap();
        let [Value::Int(id)] = running[0][..] else { panic!("{running:?}") };
        as_root(&mut cluster, &format!("CANCEL QUERY {id}")).unwrap();
        cluster.await_reply(&blocker).unwrap_err();
        cluster.run_for(Duration::from_secs(5));
        as_root(&mut cluster, "DROP DERIVED TABLE by_g; TRUNCATE t").unwrap();
        cluster.run_for(2 * LEASE);
        assert!(reply.get().is_none(), "it has ended already: {:?}", reply.get());
        assert!(cluster.run_until(20 * LEASE, |_| reply.get().is_some()));
        assert_eq!(cluster.await_reply(&reply).unwrap(), [[Value::Int(300)]]);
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
