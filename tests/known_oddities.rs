//! Rare queries whose answers are known to differ from PostgreSQL's.

use tokio_postgres::{SimpleQueryMessage, types::Type};

use crate::{
    harness::{Client, Cluster, patiently},
    known_bug,
    raw_client::{BIND, RawClient, SYNC},
};

/// Each statement, with the first value that PostgreSQL 15 gives, or its error.
const ODDITIES: &[(&str, &str)] = &[
    ("SELECT variance(1 / n::float8) FROM generate_series(1, 3) n", "0.12037037037037035"),
    (
        "SELECT variance(x) FROM (SELECT 1 / n::float8 AS x FROM generate_series(1, 3) n ORDER BY n) q",
        "0.12037037037037035",
    ),
    ("SELECT a = b FROM (SELECT random() a, random() b ORDER BY random()) q", "t"),
    (
        "BEGIN; SET LOCAL TIME ZONE 'UTC'; DECLARE c CURSOR FOR SELECT moment::text FROM t;
         SET LOCAL TIME ZONE 'Asia/Tokyo'; FETCH c; COMMIT",
        "2024-01-01 09:00:00+09",
    ),
    ("SELECT 1::text ARRAY", "42846"),
    ("SELECT -(-2147483648)", "2147483648"),
    (r"SELECT E'\xc3\xa9'", "é"),
    ("SELECT count(*) FROM t GROUP BY ALL moment", "1"),
    ("TRUNCATE ONLY lines; SELECT 1", "1"),
    ("SELECT relname FROM pg_class ORDER BY -1", "42P10"),
    ("SELECT count(DISTINCT relkind) OVER () FROM pg_class", "0A000"),
    ("SELECT n FROM (SELECT relkind, count(*) n FROM pg_class GROUP BY relkind) q GROUP BY relkind", "42803"),
];

async fn first_value(client: &Client, sql: &str) -> Option<String> {
    match patiently(client.simple_query(sql)).await {
        Ok(messages) => messages.iter().find_map(|message| match message {
            SimpleQueryMessage::Row(row) => row.get(0).map(String::from),
            _ => None,
        }),
        Err(error) => Some(error.code().unwrap().code().into()),
    }
}

#[tokio::test]
async fn rare_queries_give_postgresql_s_answers() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t AS SELECT timestamptz '2024-01-01 00:00+00' AS moment").await;
    client.run("CREATE TABLE lines (line text)").await;
    for (sql, expected) in ODDITIES {
        let answer = first_value(&client, sql).await;
        known_bug::shows(&format!("{sql} gives {expected}"), answer.as_deref() == Some(expected));
    }

    // Ours may be sorted by chance.
    let items = "SELECT array_agg(DISTINCT attnum) FROM pg_attribute WHERE attrelid = 't'::regclass";
    let is_sorted = client.row(items).await == "{-6,-5,-4,-3,-2,-1,1}";
    known_bug::may_show("the catalog's array_agg(DISTINCT ..) is sorted", is_sorted);

    let statement = patiently(client.prepare_typed("SELECT length($1)", &[Type::NAME])).await.unwrap();
    let length = patiently(client.query_one(&statement, &[&"x".repeat(70)])).await.map(|row| row.get::<_, i32>(0));
    known_bug::shows("a parameter of type name has at most 63 bytes", !matches!(length, Ok(64..)));

    let copied = client.copy("COPY lines FROM STDIN", "a\r\nb\nc\r\n").await;
    known_bug::shows("COPY refuses mixed line ends", copied.is_err());

    let mut raw = RawClient::connect(&cluster).await;
    raw.ask(&[b"QBEGIN; CREATE TABLE zero AS SELECT 0 AS a\0"]).await;
    assert_eq!(raw.ask(&[b"P\0SELECT 1 / a FROM zero\0\0\0", BIND, SYNC]).await, "1 2 Z:T");
    let replies = raw.ask(&[b"QDELETE FROM zero\0"]).await;
    known_bug::shows("a simple query closes the unnamed portal without running it", replies == "C:DELETE 1 Z:T");
}
