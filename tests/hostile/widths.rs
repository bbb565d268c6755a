//! Tables and joins with very many columns, which take little text to ask for.

use futures::future::join_all;

use crate::{
    gauge::Gauge,
    harness::{Cluster, eventually, patiently, refusal},
    memory::{REFERENCE, list, numbers},
};

#[tokio::test]
async fn a_compaction_stores_nothing_for_added_columns_until_they_have_values() {
    let cluster = Cluster::on_files_with(2, REFERENCE).await;
    let client = cluster.connect(1).await;
    let compacted = async || {
        let deleted = "SELECT deleted_rows FROM shardline.tables WHERE name = 'w'";
        eventually("the deleted rows are dropped", async || client.row(deleted).await == "0").await;
    };
    client.run("CREATE TABLE w AS SELECT x FROM generate_series(1, 60000) x").await;
    client.run(&format!("ALTER TABLE w {}", list(1500, ",", |at| format!("ADD c{at} bigint")))).await;
    client.run("DELETE FROM w WHERE x % 2 = 0").await;
    compacted().await;
    // A bit for each NULL alone would be 5.6 MB.
    let stored_bytes: usize = cluster.segments(1).values().map(Vec::len).sum();
    assert!(stored_bytes < 2 << 20, "{stored_bytes}");

    client.run("UPDATE w SET c7 = x WHERE x IN (1, 3, 7); UPDATE w SET c1499 = x WHERE x = 9").await;
    client.run("DELETE FROM w WHERE x % 4 = 3 AND x > 3 OR x = 1").await;
    let totals = "SELECT count(*), sum(c7), sum(c1499), count(c8) FROM w";
    assert_eq!(client.row(totals).await, "15000|3|9|0");
    compacted().await;
    assert_eq!(client.row(totals).await, "15000|3|9|0");
}

#[tokio::test]
async fn joins_on_thousands_of_computed_keys_are_answered() {
    let cluster = Cluster::start_with(2, REFERENCE).await;
    let gauge = Gauge::start(&cluster);
    numbers(&cluster, 100).await;
    let keys = list(2000, " AND ", |at| format!("a.i + {at} = b.i + {at}"));
    let sql = format!("SELECT count(b.i) FROM t a LEFT JOIN t b ON {keys}");
    join_all((0..4).map(async |_| assert_eq!(cluster.connect(1).await.row(&sql).await, "100"))).await;
    gauge.assert_within(128);
}

#[tokio::test]
async fn a_crowd_of_plans_with_hundreds_of_operators_stops_at_the_ceiling() {
    let cluster = Cluster::start_with(2, "--memory 128MiB --threads 4").await;
    let gauge = Gauge::start(&cluster);
    numbers(&cluster, 3).await;
    let ranks = list(268, ",", |at| format!("rank() OVER (PARTITION BY i % {} ORDER BY i)", at + 1));
    let sql = format!("SELECT {ranks} FROM t ORDER BY 1 LIMIT 1");
    let ask = async |_| match patiently(cluster.connect(1).await.simple_query(&sql)).await {
        Ok(_) => {}
        failed => assert_eq!(refusal(failed).code().code(), "53200"),
    };
    join_all((0..32).map(ask)).await;
    // The ceiling is at 113.
    gauge.assert_within(116);
}

/// A long step breaks the budget only if it begins at the ceiling, so this looks at the steps and not at the peak.
#[tokio::test]
async fn no_step_between_two_checks_is_longer_than_the_room_above_a_small_node_s_ceiling() {
    let mut cluster = Cluster::unstarted();
    cluster.variables.push(("SHARDLINE_TRACE_STEPS", "15MiB"));
    // The budget is larger, so that none of them is refused before it gets that far.
    cluster.launcher("up --port 0 --nodes 3 --memory 256MiB --threads 2").await;
    let client = numbers(&cluster, 300_000).await;
    client.run("SET statement_timeout = 3000").await;
    for sql in [
        format!(
            "SELECT count(*) FROM t a FULL JOIN t b ON {}",
            list(3987, " AND ", |at| format!("a.i + {at} = b.i + {at}"))
        ),
        format!("SELECT count(*) FROM t GROUP BY ROLLUP ({})", list(4000, ",", |at| format!("i + {at}"))),
        format!("SELECT count(*) FROM {}", list(8, ",", |at| format!("generate_series(1, 1000000) g{at}"))),
        format!("SELECT {} FROM generate_series(1, 2000) i", list(1600, ",", |at| format!("i + {at}"))),
        format!("WITH {} SELECT 1", list(2000, ",", |at| format!("t{at} AS (SELECT * FROM t)"))),
        format!("SELECT 1{}+ 1", " ".repeat(250_000)),
    ] {
        if let Err(error) = patiently(client.simple_query(&sql)).await {
            assert!(["57014", "54001", "53200"].contains(&error.code().unwrap().code()), "{error:?}");
        }
        for log in cluster.nodes().iter().map(|node| std::fs::read_to_string(&node.log).unwrap()) {
            assert_eq!(log.lines().find(|line| line.starts_with("a long step")), None, "{sql:.60}");
        }
    }
}

#[tokio::test]
async fn the_nulls_of_an_outer_join_count_with_the_width_of_their_types() {
    let cluster = Cluster::start_with(1, REFERENCE).await;
    let (gauge, client) = (Gauge::start(&cluster), numbers(&cluster, 40_000).await);
    let columns = list(1000, ",", |at| format!("1::numeric(12, 2) AS c{at}"));
    client.run(&format!("CREATE TABLE wide AS SELECT 1 AS i, {columns}")).await;
    let last = format!("SELECT count(*), sum(coalesce({}))", list(1000, ",", |at| format!("c{at}")));
    for join in ["LEFT JOIN wide w ON t.i = w.i", "FULL JOIN wide w ON t.i = w.i AND t.k <= w.i"] {
        assert_eq!(client.row(&format!("{last} FROM t {join}")).await, "40000|1.00");
    }
    gauge.assert_within(128);
}

#[tokio::test]
async fn few_columns_can_be_written_to_a_wide_table_of_any_type() {
    let cluster = Cluster::start_with(1, REFERENCE).await;
    let (gauge, client) = (Gauge::start(&cluster), numbers(&cluster, 10_000).await);
    for ty in ["text", "uuid"] {
        client.run(&format!("CREATE TABLE w (i bigint, {})", list(1500, ",", |at| format!("c{at} {ty}")))).await;
        client.run("INSERT INTO w (i) SELECT i FROM t").await;
        assert_eq!(client.copy("COPY w (i) FROM STDIN", "1\n".repeat(10_000)).await.unwrap(), 10_000);
        assert_eq!(client.row("SELECT count(i), count(c9) FROM w").await, "20000|0");
        client.run("DROP TABLE w").await;
    }
    gauge.assert_within(128);
}

#[tokio::test]
async fn batches_of_booleans_are_cut_by_what_their_sort_keys_take() {
    let mut cluster = Cluster::unstarted();
    cluster.variables.push(("SHARDLINE_TRACE_STEPS", "7MiB"));
    cluster.launcher("up --port 0 --nodes 1 --memory 256MiB --threads 2").await;
    let client = numbers(&cluster, 8_000).await;
    let keys = list(1500, ",", |at| format!("i > {at}"));
    assert_eq!(client.row(&format!("SELECT i FROM t ORDER BY {keys}, i OFFSET 7999")).await, "8000");
    let log = std::fs::read_to_string(cluster.node(1).log).unwrap();
    assert_eq!(log.lines().find(|line| line.starts_with("a long step")), None);
}

#[tokio::test]
async fn sums_of_numerics_that_are_mostly_leading_zeros_are_counted_at_their_full_length() {
    let cluster = Cluster::start_with(1, "--memory 64MiB --threads 1").await;
    let (gauge, client) = (Gauge::start(&cluster), cluster.connect(1).await);
    client.run("CREATE TABLE t (i int, n numeric)").await;
    client.run("INSERT INTO t SELECT i, '1e-16383'::numeric FROM generate_series(1, 10000) i").await;
    for total in ["sum(n)", "sum(n * 0)"] {
        let totals = format!("SELECT count(total) FROM (SELECT {total} AS total FROM t GROUP BY i) x");
        assert_eq!(client.row(&totals).await, "10000");
    }
    gauge.assert_within(64);
}
