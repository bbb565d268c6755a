//! The PostgreSQL protocol, as a driver uses it.

use futures::{StreamExt, TryStreamExt, future};
use tokio_postgres::{NoTls, types::Type};

use crate::harness::{Client, Cluster, eventually, patiently, refusal};

const NUMBERS: &str = "CREATE TABLE t AS SELECT g AS id FROM generate_series(1, 20000) g DISTRIBUTED BY (id)";

/// Eight million million rows: it ends only by being cancelled.
const ENDLESS: &str = "SELECT count(*) FROM t a, t b, t c WHERE (a.id + b.id + c.id) % 7 = 0";

async fn endless_queries(client: &Client, state: &str) -> String {
    client.row(&format!("SELECT count(*) FROM shardline.queries WHERE query = '{ENDLESS}' AND state = '{state}'")).await
}

#[tokio::test]
async fn a_prepared_statement_is_described_and_sees_each_new_snapshot() {
    let cluster = Cluster::start(3).await;
    let client = cluster.connect(2).await;
    client.run("CREATE TABLE t (id bigint, name varchar(9)) DISTRIBUTED BY (id)").await;
    let insert = client.prepare("INSERT INTO t VALUES ($1, $2)").await.unwrap();
    let select = client.prepare("SELECT name, id AS key FROM t WHERE id >= $1 ORDER BY id LIMIT $2").await.unwrap();
    assert_eq!((insert.params(), insert.columns().len()), (&[Type::INT8, Type::VARCHAR][..], 0));
    let columns: Vec<_> = select.columns().iter().map(|column| (column.name(), column.type_())).collect();
    assert_eq!(columns, [("name", &Type::VARCHAR), ("key", &Type::INT8)]);

    for (id, name) in [(1_i64, Some("O'Hara")), (2, None)] {
        assert_eq!(client.execute(&insert, &[&id, &name]).await.unwrap(), 1);
        let row = client.query_one(&select, &[&id, &5_i64]).await.unwrap();
        assert_eq!((row.get(0), row.get(1)), (name, id));
    }

    client.run("DROP TABLE t; CREATE TABLE t (id bigint, name date) DISTRIBUTED BY (id)").await;
    let error = refusal(client.query(&select, &[&1_i64, &5_i64]).await);
    // pgJDBC prepares a statement again only for an error from this routine.
    assert_eq!((error.code().code(), error.routine()), ("0A000", Some("RevalidateCachedQuery")));
}

#[tokio::test]
async fn a_prepared_statement_fails_once_its_columns_have_other_names_or_sizes() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    let rebuild = async |columns| client.run(&format!("DROP TABLE IF EXISTS t; CREATE TABLE t ({columns})")).await;
    rebuild("a numeric(5,2), b numeric(5,2)").await;
    let plain = client.prepare("SELECT * FROM t").await.unwrap();
    // The scale of its last column depends on the parameter's value, which is no change.
    let rounding = client.prepare("SELECT *, round(a, $1) FROM t").await.unwrap();
    for (columns, is_same) in [
        ("a numeric(5,2), b numeric(5,2)", true),
        ("b numeric(5,2), a numeric(5,2)", false),
        ("a numeric(5,2), b numeric(7,4)", false),
    ] {
        rebuild(columns).await;
        for outcome in [client.query(&plain, &[]).await, client.query(&rounding, &[&1]).await] {
            match is_same {
                true => assert!(outcome.unwrap().is_empty()),
                false => assert_eq!(refusal(outcome).code().code(), "0A000", "{columns}"),
            }
        }
    }
}

#[tokio::test]
async fn a_parameter_is_not_taken_for_a_date_where_postgres_keeps_its_time() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t (day date, at timestamp)").await;
    for (sql, expected) in [
        ("SELECT 1 FROM t WHERE day < $1", Type::DATE),
        ("SELECT $1::timestamp FROM t WHERE day < $1", Type::TIMESTAMP),
        ("SELECT 1 FROM t WHERE day IN ($1, timestamp '2024-01-01')", Type::TIMESTAMP),
        ("SELECT 1 FROM t WHERE $1 - interval '1 hour' IN (SELECT at FROM t WHERE at < $1)", Type::TIMESTAMP),
        ("SELECT 1 FROM t WHERE day = date($1) AND at < $1", Type::TIMESTAMPTZ),
    ] {
        assert_eq!(client.prepare(sql).await.unwrap().params(), [expected], "{sql}");
    }
}

#[tokio::test]
async fn portals_fetched_in_parts_lose_no_rows() {
    let cluster = Cluster::start(3).await;
    let mut client = cluster.connect(1).await;
    client.run(NUMBERS).await;
    let transaction = client.postgres.transaction().await.unwrap();
    let mut portals = Vec::new();
    for part in [777, 8192, 10_000] {
        portals.push((part, transaction.bind("SELECT id FROM t ORDER BY id", &[]).await.unwrap(), Vec::<i32>::new()));
    }
    for _ in 0..30 {
        for (part, portal, fetched) in &mut portals {
            let rows = transaction.query_portal(portal, *part).await.unwrap();
            assert_eq!(rows.len(), (20_000 - fetched.len()).min(*part as usize));
            fetched.extend(rows.iter().map(|row| row.get::<_, i32>(0)));
        }
    }
    assert!(portals.into_iter().all(|(.., fetched)| fetched.into_iter().eq(1..=20_000)));
}

#[tokio::test]
async fn the_statements_of_one_string_stand_or_fall_together() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t (a integer) DISTRIBUTED BY (a)").await;
    assert_eq!(client.rows("INSERT INTO t VALUES (1); SELECT ';'; SELECT a FROM t;").await, [";", "1"]);
    assert_eq!(client.state("INSERT INTO t VALUES (2); SELECT 1 / 0; INSERT INTO t VALUES (3)").await, "22012");
    assert_eq!(client.rows("SELECT a FROM t").await, ["1"]);
}

#[tokio::test]
async fn settings_arrive_with_the_connection() {
    let cluster = Cluster::start(1).await;
    let dsn = |options: &str| format!("{}?options={}", cluster.node(1).dsn, options.replace('=', "%3D"));
    let client = Client::connect(&dsn("-c%20shardline.adaptive=off%20--TimeZone=Asia/Tokyo")).await.unwrap();
    assert_eq!(client.row("SHOW shardline.adaptive").await, "off");
    assert_eq!(client.row("SELECT timestamptz '2024-01-01 00:00+00'").await, "2024-01-01 09:00:00+09");

    let error = refusal(Client::connect(&dsn("-cshardline.join_strategy=luck")).await);
    assert_eq!((error.severity(), error.code().code()), ("FATAL", "22023"));
    assert!(error.hint().unwrap().contains("broadcast"));
}

#[tokio::test]
async fn a_cancel_request_stops_the_query_and_keeps_the_session() {
    let cluster = Cluster::start(3).await;
    let (client, observer) = (cluster.connect(1).await, cluster.connect(2).await);
    client.run(NUMBERS).await;
    let cancel = async {
        eventually("the query runs", async || endless_queries(&observer, "running").await == "1").await;
        client.cancel_token().cancel_query(NoTls).await.unwrap();
    };
    assert_eq!(tokio::join!(client.state(ENDLESS), cancel).0, "57014");
    assert_eq!(client.row("SELECT count(*) FROM t").await, "20000");
}

#[tokio::test]
async fn a_cancel_request_stops_rows_that_are_being_sent() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    // Far more than the sockets hold, so the node is still sending when the request comes.
    let sql = "SELECT g, repeat('x', 100) FROM generate_series(1, 1000000) g";
    let mut rows = Box::pin(client.query_raw(sql, [0; 0]).await.unwrap());
    rows.next().await.unwrap().unwrap();
    client.cancel_token().cancel_query(NoTls).await.unwrap();
    assert_eq!(refusal(rows.try_for_each(|_| future::ok(())).await).code().code(), "57014");
    assert_eq!(client.row("SELECT 1").await, "1");
}

#[tokio::test]
async fn a_client_that_leaves_takes_its_query_along() {
    let cluster = Cluster::start(3).await;
    let (client, observer) = (cluster.connect(1).await, cluster.connect(2).await);
    client.run(NUMBERS).await;
    tokio::select! {
        outcome = patiently(client.simple_query(ENDLESS)) => panic!("{outcome:?}"),
        () = eventually("the query runs", async || endless_queries(&observer, "running").await == "1") => {}
    }
    drop(client);
    eventually("the query is cancelled", async || endless_queries(&observer, "canceled").await == "1").await;
}
