//! Disks and files that are lost or damaged, and files that only seem so because they have been collected.

use std::{fs, io::Write, time::Duration};

use model::{SqlState, Value};
use timeouts::{LEASE, PROMISED_DELAY};

use crate::{cluster::Cluster, runner::Runner};

/// Its own files have been collected by the time that its commit must cut them for a split.
#[test]
fn a_commit_whose_lease_has_run_out_does_not_say_that_its_table_has_lost_data() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 3);
        cluster.execute(1, "CREATE TABLE t AS SELECT n FROM generate_series(1, 2000) n").unwrap();
        cluster.holds_commits.send_replace(true);
        let reply = cluster.submit(1, "BEGIN; INSERT INTO t SELECT n FROM generate_series(1, 2000) n; COMMIT");
        cluster.run_for(Duration::from_secs(5));
        cluster.isolate(&[1]);
        cluster.run_for(3 * LEASE);
        cluster.heal();
        for _ in 0..2 {
            let machine = cluster.add_machine();
            cluster.start(machine);
        }
        cluster.run_for(2 * LEASE);
        cluster.holds_commits.send_replace(false);
        cluster.run_for(timeouts::PROMISED_ERROR);
        let (_, outcome) = reply.get().expect("it is answered");
        let error = outcome.as_ref().unwrap_err();
        assert!([SqlState::SNAPSHOT_TOO_OLD, SqlState::SERIALIZATION_FAILURE].contains(&error.state), "{error:?}");
        assert_eq!(cluster.execute(2, "SELECT count(*) FROM t").unwrap(), [[Value::Int(2000)]]);
    });
}

#[test]
fn a_lost_shard_fails_only_the_tables_that_had_rows_there_and_an_old_disk_brings_them_back() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 7);
        let create = |name| format!("CREATE TABLE {name} AS SELECT n FROM generate_series(1, 2000) n");
        let (sum, whole) = (|name| format!("SELECT sum(n)::bigint FROM {name}"), [[Value::Int(2_001_000)]]);
        cluster.execute(1, &create("old")).unwrap();
        // The voters must keep their majority.
        let holders = "SELECT substr(node, 2)::int FROM shardline.shards WHERE shard = (SELECT shard FROM shardline.shards \
            JOIN shardline.nodes USING (node) GROUP BY shard ORDER BY count(*) FILTER (WHERE is_voter), shard LIMIT 1)";
        let number = |value| if let Value::Int(number) = value { number as usize } else { panic!() };
        let holders: Vec<_> = cluster.execute(1, holders).unwrap().concat().into_iter().map(number).collect();
        let (client, old_disk) = (cluster.machines_but(&holders)[0], cluster.copy_disk(holders[0]));
        holders.iter().for_each(|&machine| cluster.cut_power(machine));
        for &machine in &holders {
            cluster.wipe(machine);
            cluster.start(machine);
        }
        cluster.await_all_up();
        cluster.run_for(Duration::from_secs(10));

        let sent = cluster.now();
        let error = cluster.execute(client, &sum("old")).unwrap_err();
        assert!(error.state == SqlState::DATA_CORRUPTED && error.message.contains("public.old"), "{error:?}");
        cluster.execute(client, &create("new")).unwrap();
        assert_eq!(cluster.execute(client, &sum("new")).unwrap(), whole);
        assert!(cluster.now() - sent < PROMISED_DELAY, "it took {:?}", cluster.now() - sent);
        let report = cluster.execute(client, "SELECT name FROM shardline.replication WHERE state = 'lost'");
        assert_eq!(report.unwrap(), [[Value::Text("old".into())]]);

        cluster.run_for(2 * LEASE);
        if seed % 2 == 0 {
            cluster.execute(client, "DROP TABLE old").unwrap();
        } else {
            let machine = cluster.add_machine();
            cluster.restore_disk(machine, &old_disk);
            cluster.start(machine);
            cluster.await_all_up();
            assert_eq!(cluster.execute(client, &sum("old")).unwrap(), whole);
        }
        cluster.run_for(LEASE);
        let left = "SELECT node FROM shardline.nodes WHERE state <> 'up' UNION SELECT name FROM shardline.replication";
        assert_eq!(cluster.execute(client, left).unwrap(), Vec::<Vec<Value>>::new());
        assert_eq!(cluster.execute(client, &sum("new")).unwrap(), whole);
    });
}

#[test]
fn a_transaction_whose_files_were_collected_while_its_node_was_paused_reports_no_lost_data() {
    Runner::new(0..1).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 3);
        let (steps, mut step) = tokio::sync::watch::channel(0);
        let (outcomes, heard) = std::sync::mpsc::sync_channel(3);
        cluster.spawn_on(2, async move |engine| {
            let mut session = engine.session("simulation", "simulation");
            let text = "BEGIN; CREATE TABLE t AS SELECT n FROM generate_series(1, 2000) n; SELECT sum(n) FROM t";
            for (at, statement) in sql::parse(text).unwrap().iter().enumerate() {
                step.wait_for(|step| *step > 0 || at < 2).await.unwrap();
                outcomes.send(session.execute(statement, &[]).await.err().map(|error| error.state)).unwrap();
            }
        });
        cluster.run_for(Duration::from_secs(5));
        cluster.set_paused(2, true);
        cluster.run_for(2 * LEASE);
        cluster.set_paused(2, false);
        cluster.run_for(4 * LEASE);
        steps.send_replace(1);
        cluster.run_for(PROMISED_DELAY);
        assert_eq!(Vec::from_iter(heard.try_iter()), [None, None, Some(SqlState::SNAPSHOT_TOO_OLD)]);
    });
}

#[test]
fn damage_that_a_node_finds_while_it_is_cut_off_is_repaired_although_it_loses_power() {
    Runner::new(0..3).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 3);
        cluster
            .execute(2, "CREATE TABLE t AS SELECT n FROM generate_series(1, 2000) n DISTRIBUTED REPLICATED")
            .unwrap();
        let file = |cluster: &Cluster| {
            let list = |dir| fs::read_dir(dir).into_iter().flatten().map(|entry| entry.unwrap().path());
            let mut files = list(cluster.voter_file(2).ancestors().nth(2).unwrap().join("shards")).flat_map(list);
            files.find(|file| file.extension().is_some_and(|it| it == "parquet")).unwrap()
        };
        let sound = fs::read(file(&cluster)).unwrap();
        let mut damaged = fs::File::create(file(&cluster)).unwrap();
        damaged.write_all(&vec![0; sound.len()]).and_then(|()| damaged.sync_all()).unwrap();
        // The disk holds the query up between its admission, which needs the catalog, and its look at the file.
        cluster.set_disk_hung(2, true);
        let reply = cluster.submit(2, "SELECT sum(n) FROM t");
        cluster.run_for(Duration::from_millis(500));
        cluster.isolate(&[2]);
        cluster.set_disk_hung(2, false);
        cluster.run_for(Duration::from_secs(1 + seed % 3 * 5));
        assert!(reply.get().is_none_or(|(_, outcome)| outcome.is_err()));

        cluster.cut_power(2);
        cluster.heal();
        cluster.start(2);
        cluster.await_all_up();
        cluster.run_for(PROMISED_DELAY);
        assert!(fs::read(file(&cluster)).unwrap() == sound);
    });
}

#[test]
fn a_draining_node_that_starts_once_without_its_disk_goes_on_draining() {
    Runner::new(0..3).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 5);
        cluster.execute(1, "CREATE TABLE t AS SELECT n FROM generate_series(1, 2000) n; DRAIN NODE 'n5'").unwrap();
        cluster.kill(5);
        let disk = cluster.copy_disk(5);
        cluster.wipe(5);
        cluster.start(5);
        cluster.await_all_up();
        let state =
            "SELECT state || ' ' || (replicas > 0)::text FROM shardline.nodes WHERE node = 'n5' ORDER BY id LIMIT 1";
        assert_eq!(cluster.execute(1, state).unwrap(), [[Value::Text("replaced true".into())]]);

        cluster.kill(5);
        cluster.restore_disk(5, &disk);
        cluster.start(5);
        cluster.run_for(4 * LEASE);
        assert_eq!(cluster.execute(1, state).unwrap(), [[Value::Text("drained false".into())]]);
        assert_eq!(cluster.execute(1, "SELECT sum(n)::bigint FROM t").unwrap(), [[Value::Int(2_001_000)]]);
    });
}
