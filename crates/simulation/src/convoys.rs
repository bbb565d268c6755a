//! Statements that are planned for far more data than they read do not wait for each other's room (journal 3260).

use std::time::Duration;

use model::Value;

use crate::{cluster::Cluster, runner::Runner};

const TABLE: &str = "CREATE TABLE t AS SELECT n, n * 7 % 9973 AS m FROM generate_series(1, 9000) n; ANALYZE";
const AS_IF_LARGE: &str =
    "SET shardline.size_scale = 1000000; SET shardline.reuse = off; SET shardline.keep_work = off";
const JOIN: &str = "SELECT count(*) FROM t a WHERE NOT EXISTS (SELECT FROM t b WHERE b.m = a.n AND b.n > 0)";

/// A late node stands for a crowded machine, on which each run of a stage takes long however little it does.
#[test]
fn statements_that_are_large_only_in_their_plans_run_side_by_side() {
    Runner::new(0..1).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 4);
        cluster.execute(1, TABLE).unwrap();
        cluster.network().late = Some((4, Duration::from_millis(100)));
        let (sent, text) = (cluster.now(), format!("{AS_IF_LARGE}; {JOIN}"));
        let expected = cluster.execute(1, &text).unwrap();
        let alone = cluster.now() - sent;
        let replies = [1, 2, 3, 1].map(|machine| cluster.submit(machine, &text));
        replies.iter().for_each(|reply| assert_eq!(cluster.await_reply(reply).unwrap(), expected));
        let half = alone.as_secs_f64() / 2.0;
        let waited =
            cluster.execute(1, &format!("SELECT count(*) FROM shardline.queries WHERE queued_seconds > {half}"));
        assert_eq!(waited.unwrap(), [[Value::Int(0)]], "one takes {alone:?}");
    });
}
