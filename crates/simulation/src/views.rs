//! What the `shardline` views tell an operator, where that takes minutes to come about.

use std::time::Duration;

use model::Value;

use crate::{cluster::Cluster, runner::Runner, scenarios::Scene};

#[test]
fn the_transaction_that_holds_up_a_drain_and_the_collection_of_files_is_named() {
    Runner::new(0..1).expect_no_failure(|seed, root| {
        let mut cluster = Scene::new(seed, root, 4).cluster;
        let text = |cluster: &mut Cluster, sql| match &cluster.execute(1, sql).unwrap()[..] {
            [] => String::new(),
            [row] if let [Value::Text(text)] = &row[..] => text.clone(),
            rows => panic!("{rows:?}"),
        };
        let holders = "SELECT concat_ws(' ', node, username, holds_drain_of) FROM shardline.transactions \
            WHERE holds_files AND seconds > 60";
        let drain = "SELECT state || ' ' || replicas::text FROM shardline.nodes WHERE node = 'n4'";
        cluster.holds_commits.send_replace(true);
        let reader = cluster.submit(2, "BEGIN; SELECT count(*) FROM a; COMMIT");
        cluster.run_for(Duration::from_secs(1));
        cluster.execute(1, "DRAIN NODE 'n4'").unwrap();
        cluster.run_for(3 * timeouts::LEASE);
        assert_eq!([text(&mut cluster, drain), text(&mut cluster, holders)], ["draining 0", "n2 simulation n4"]);

        // One that begins now holds up nothing of it.
        cluster.submit(3, "BEGIN; SELECT count(*) FROM a; COMMIT");
        cluster.run_for(Duration::from_secs(1));
        let drain_holders = "SELECT node FROM shardline.transactions WHERE holds_drain_of IS NOT NULL";
        assert_eq!(text(&mut cluster, drain_holders), "n2");

        cluster.holds_commits.send_replace(false);
        cluster.await_reply(&reader).unwrap();
        cluster.run_for(2 * timeouts::LEASE);
        assert_eq!([text(&mut cluster, drain), text(&mut cluster, holders)], ["drained 0", ""]);
    });
}

/// In the second run every node that had the bookmark's files goes.
#[test]
fn a_bookmark_holds_up_no_drain_and_outlasts_it() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let (mut cluster, drained) =
            (Cluster::found_inlining(seed, root, 6, 0), [&[6][..], &[4, 5, 6]][seed as usize % 2]);
        let changes = [
            "CREATE TABLE t AS SELECT n FROM generate_series(1, 3000) n",
            "CREATE BOOKMARK seen",
            "DELETE FROM t WHERE n <= 2000",
            "INSERT INTO t SELECT n FROM generate_series(3001, 3500) n",
        ];
        changes.into_iter().for_each(|change| drop(cluster.execute(1, change).unwrap()));
        cluster.run_for(timeouts::LEASE);
        drained.iter().for_each(|machine| drop(cluster.execute(1, &format!("DRAIN NODE 'n{machine}'")).unwrap()));
        cluster.run_for(3 * timeouts::LEASE);
        let count = |cluster: &mut Cluster, of: &str| cluster.execute(1, &format!("SELECT count(*) FROM {of}"));
        let ended = count(&mut cluster, "shardline.nodes WHERE state = 'drained'").unwrap();
        assert_eq!(ended, [[Value::Int(drained.len() as i64)]]);

        drained.iter().for_each(|&machine| cluster.kill(machine));
        cluster.run_for(timeouts::LEASE);
        assert_eq!(count(&mut cluster, "shardline.added_rows('t', 'seen')").unwrap(), [[Value::Int(500)]]);
        assert_eq!(count(&mut cluster, "shardline.deleted_rows('t', 'seen')").unwrap(), [[Value::Int(2000)]]);
    });
}

/// The deleted rows are only in files that have been merged away, which no move copies.
#[test]
fn a_bookmark_whose_nodes_have_all_been_drained_gives_its_changes_or_an_error() {
    Runner::new(0..1).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found_inlining(seed, root, 3, 0);
        let changes = [
            "CREATE TABLE t AS SELECT n FROM generate_series(1, 30000) n",
            "CREATE BOOKMARK seen",
            "DELETE FROM t WHERE n <= 29000",
        ];
        changes.into_iter().for_each(|change| drop(cluster.execute(1, change).unwrap()));
        cluster.run_for(2 * timeouts::LEASE);
        for _ in 0..3 {
            let machine = cluster.add_machine();
            cluster.join(machine, [1]);
        }
        cluster.await_all_up();
        (1..=3).for_each(|machine| drop(cluster.execute(4, &format!("DRAIN NODE 'n{machine}'")).unwrap()));
        cluster.run_for(3 * timeouts::LEASE);
        let drained = cluster.execute(4, "SELECT count(*) FROM shardline.nodes WHERE state = 'drained'");
        assert_eq!(drained.unwrap(), [[Value::Int(3)]]);
        (1..=3).for_each(|machine| cluster.kill(machine));
        cluster.run_for(timeouts::LEASE);
        match cluster.execute(4, "SELECT sum(n)::bigint FROM shardline.deleted_rows('t', 'seen')") {
            Ok(sum) => assert_eq!(sum, [[Value::Int(420_514_500)]]),
            Err(error) => assert_eq!(error.state.as_str(), "72000", "{error:?}"),
        }
        assert_eq!(cluster.execute(4, "SELECT count(*) FROM t").unwrap(), [[Value::Int(1000)]]);
    });
}
