//! Short statements that make a node keep many copies of little data.

use futures::future::join_all;

use crate::{
    gauge::{Gauge, MIB, anonymous_bytes},
    harness::{Client, Cluster, eventually, patiently, refusal},
    memory::{REFERENCE, list, numbers},
};

/// The statement may be refused for want of memory, but any answer must be this one.
async fn assert_right_or_refused(client: &Client, sql: &str, answer: i64) {
    match patiently(client.query_one(sql, &[])).await {
        Ok(row) => assert_eq!(row.get::<_, i64>(0), answer),
        failed => assert_eq!(refusal(failed).code().code(), "53200"),
    }
}

#[tokio::test]
async fn a_join_copies_a_float_once_however_many_keys_name_it() {
    let cluster = Cluster::start_with(1, REFERENCE).await;
    let (gauge, client) = (Gauge::start(&cluster), cluster.connect(1).await);
    client.run("CREATE TABLE t AS SELECT i::float8 AS x FROM generate_series(1, 200000) i").await;
    let keys = list(300, " AND ", |_| "a.x = b.x".into());
    assert_eq!(client.row(&format!("SELECT count(*) FROM t a FULL JOIN t b ON {keys}")).await, "200000");
    gauge.assert_within(128);
}

#[tokio::test]
async fn a_few_long_keys_of_a_join_are_not_listed_for_its_scan() {
    let cluster = Cluster::start_with(3, REFERENCE).await;
    let (client, gauge) = (numbers(&cluster, 4_000_000).await, Gauge::start(&cluster));
    client.run("CREATE TABLE pages AS SELECT i, i || repeat('x', 768000) AS s FROM generate_series(1, 64) i").await;
    for keys in 20..32 {
        let sql = format!("SELECT count(*) FROM t JOIN (SELECT s FROM pages WHERE i <= {keys}) p USING (s)");
        assert_right_or_refused(&client, &sql, 0).await;
    }
    gauge.assert_within(128);
}

#[tokio::test]
async fn a_window_sorts_by_a_column_once_however_often_it_is_named() {
    let cluster = Cluster::start_with(1, REFERENCE).await;
    let (gauge, client) = (Gauge::start(&cluster), numbers(&cluster, 20_000).await);
    let order = list(1500, ",", |at| ["s", "s DESC"][at % 2].into());
    let sql = format!("SELECT s FROM (SELECT s, rank() OVER (ORDER BY {order}) AS r FROM t) ranked WHERE r = 1");
    assert_eq!(client.row(&sql).await, client.row("SELECT min(s) FROM t").await);
    gauge.assert_within(128);
}

#[tokio::test]
async fn empty_fields_of_a_copy_count_with_the_width_of_their_types() {
    let cluster = Cluster::start_with(1, "--memory 128MiB --threads 4").await;
    let (gauge, client) = (Gauge::start(&cluster), cluster.connect(1).await);
    client.run(&format!("CREATE TABLE t ({})", list(100, ",", |at| format!("c{at} numeric(12, 2)")))).await;
    let lines = format!("7{}\n", ",".repeat(99)).repeat(40_000);
    let copy = async |_| cluster.connect(1).await.copy("COPY t FROM STDIN (FORMAT csv)", lines.clone()).await;
    let mut saved_rows = 0;
    for outcome in join_all((0..6).map(copy)).await {
        match outcome {
            Ok(rows) => saved_rows += rows,
            failed => assert_eq!(refusal(failed).code().code(), "53200"),
        }
    }
    assert_eq!(client.row("SELECT count(c0) FROM t").await, saved_rows.to_string());
    gauge.assert_within(128);
}

#[tokio::test]
async fn the_threads_of_an_idle_node_give_back_what_they_have_cached() {
    let cluster = Cluster::start_with(1, "--memory 64MiB --threads 192").await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t AS SELECT i, i * 7919 % 30000 AS length FROM generate_series(1, 100000) i").await;
    for (scale, step) in [1, 1000].into_iter().flat_map(|scale| [100, 90, 80, 70, 60, 50].map(|step| (scale, step))) {
        // The scale chooses between the threads for short and for heavy statements.
        client.run(&format!("SET shardline.size_scale = {scale}")).await;
        let longest = format!("SELECT max(repeat('x', length)) AS m FROM t WHERE i % {step} = 1 GROUP BY i");
        assert_right_or_refused(&client, &format!("SELECT count(m) FROM ({longest}) g"), 99_999 / step + 1).await;
    }
    eventually("the node holds little", async || anonymous_bytes(&cluster.node(1)) < 24 * MIB).await;
}
