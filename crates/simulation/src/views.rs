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
