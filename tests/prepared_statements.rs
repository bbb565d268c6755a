//! A prepared statement keeps the meaning and the columns that it was prepared with, as in PostgreSQL.

use crate::harness::{Client, Cluster};

async fn state_of(client: &Client, sql: &str) -> String {
    client.simple_query(sql).await.expect_err(sql).code().unwrap().code().into()
}

#[tokio::test]
async fn quoted_times_are_read_as_of_the_preparation() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    let query =
        "SELECT concat_ws('|', '2020-01-01'::timestamptz, '2020-01-01'::date::timestamptz, $1::text::timestamptz)";
    client.run(&format!("PREPARE z AS {query}")).await;
    client.run("CREATE TABLE t (a timestamptz, b timestamptz)").await;
    client.run("PREPARE i AS INSERT INTO t VALUES ('2020-01-01', $1) RETURNING *").await;
    client.run("PREPARE n AS SELECT 'now'::timestamptz < now()").await;
    let prepared = client.prepare(query).await.unwrap();
    let view = client.prepare("CREATE VIEW v AS SELECT '2020-01-01'::timestamptz").await.unwrap();
    client.run("SET TIME ZONE 'Asia/Tokyo'").await;

    let expected = "2020-01-01 09:00:00+09|2020-01-01 00:00:00+09|2020-01-01 00:00:00+09";
    assert_eq!(client.row("EXECUTE z ('2020-01-01')").await, expected);
    assert_eq!(client.query_one(&prepared, &[&"2020-01-01"]).await.unwrap().get::<_, &str>(0), expected);
    assert_eq!(client.row("EXECUTE i ('2020-01-01')").await, "2020-01-01 09:00:00+09|2020-01-01 00:00:00+09");
    assert_eq!(client.row("EXECUTE n").await, "t");
    client.execute(&view, &[]).await.unwrap();
    assert_eq!(client.row("TABLE v").await, "2020-01-01 00:00:00+09");
    // This one is parsed and run in one transaction.
    let rows = client.query_typed("SELECT 'now'::timestamptz = now()", &[]).await.unwrap();
    assert!(rows[0].get::<_, bool>(0));
}

#[tokio::test]
async fn a_statement_whose_columns_have_changed_fails_and_writes_nothing() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    let upsert = "INSERT INTO t VALUES (3) ON CONFLICT DO NOTHING RETURNING *";
    client.run("CREATE TABLE t (a int PRIMARY KEY, n numeric(5, 2)); INSERT INTO t VALUES (1, 1)").await;
    client.run("PREPARE s AS TABLE t; PREPARE w AS INSERT INTO t VALUES (2) RETURNING *").await;
    client.run(&format!("PREPARE u AS {upsert}; PREPARE named AS SELECT a, n * $1 FROM t")).await;
    let prepared = client.prepare(upsert).await.unwrap();
    client.run("ALTER TABLE t ADD b int").await;
    for name in ["s", "w", "u"] {
        assert_eq!(state_of(&client, &format!("EXECUTE {name}")).await, "0A000", "{name}");
    }
    assert_eq!(client.query(&prepared, &[]).await.unwrap_err().code().unwrap().code(), "0A000");
    assert_eq!(client.row("EXECUTE named (1.5)").await, "1|1.500");
    client.run("ALTER TABLE t DROP b").await;
    assert_eq!(client.row("EXECUTE s").await, "1|1.00");
}

#[tokio::test]
async fn discard_all_is_refused_in_a_transaction() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    client.run("PREPARE p AS SELECT 1").await;
    for sql in ["BEGIN; DISCARD ALL", "SELECT 1; DISCARD ALL", "DISCARD ALL; SELECT 1"] {
        assert_eq!(state_of(&client, sql).await, "25001", "{sql}");
        client.run("ROLLBACK").await;
    }
    client.run("BEGIN").await;
    assert_eq!(state_of(&client, "DISCARD ALL").await, "25001");
    client.run("ROLLBACK").await;
    assert_eq!(client.row("EXECUTE p").await, "1");
    client.run("DISCARD ALL").await;
    assert_eq!(state_of(&client, "EXECUTE p").await, "26000");
}
