//! Rare queries whose answers are documented in docs/sql.md to differ from PostgreSQL's.

use tokio_postgres::SimpleQueryMessage;

use crate::{
    harness::{Client, Cluster, patiently},
    raw_client::{BIND, RawClient},
};

/// Each statement, with the first value or the error that PostgreSQL 15 gives, and then ours.
const ODDITIES: &[(&str, &str, &str)] = &[
    ("SELECT variance(1 / n::float8) FROM generate_series(1, 3) n", "0.12037037037037035", "0.12037037037037038"),
    (
        "SELECT variance(x) FROM (SELECT 1 / n::float8 AS x FROM generate_series(1, 3) n ORDER BY n) q",
        "0.12037037037037035",
        "0.12037037037037038",
    ),
    ("SELECT DISTINCT ON (a) 1, random() a, random() b ORDER BY b", "42P10", "1"),
    ("SELECT count(*) FROM generate_series(1, 3) k GROUP BY k > (SELECT 2) HAVING k > (SELECT 2)", "1", "42803"),
    ("DECLARE c CURSOR FOR SELECT 1; FETCH c", "1", "25P01"),
    ("SET LOCAL TIME ZONE 'utc+3'; SHOW timezone", "UTC+3", "<-03>+03"),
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
async fn rare_queries_give_the_documented_answers() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    for (sql, theirs, ours) in ODDITIES {
        let answer = first_value(&client, sql).await;
        assert_eq!(answer.as_deref(), Some(*ours), "{sql}, for which PostgreSQL gives {theirs}");
    }
}

#[tokio::test]
async fn a_simple_query_leaves_the_unnamed_statement() {
    let cluster = Cluster::start(1).await;
    let mut client = RawClient::connect(&cluster).await;
    client.ask(&[b"P\0SELECT 1\0\0\0", b"S"]).await;
    client.ask(&[b"QSELECT 2\0"]).await;
    assert_eq!(client.ask(&[BIND, b"S"]).await, "2 Z:I");
}

#[tokio::test]
async fn a_portal_that_ends_its_transaction_is_closed_at_the_sync() {
    let cluster = Cluster::start(1).await;
    let mut client = RawClient::connect(&cluster).await;
    let bind: &[u8] = b"Bp\0\0\0\0\0\0\0\0";
    for end in ["COMMIT", "ROLLBACK"] {
        client.ask(&[b"QBEGIN\0"]).await;
        let replies = client.ask(&[format!("P\0{end}\0\0\0").as_bytes(), bind, b"Ep\0\0\0\0\0", bind, b"S"]).await;
        assert_eq!(replies, format!("1 2 C:{end} E:42P03 Z:I"));
        assert_eq!(client.ask(&[bind, b"S"]).await, "2 Z:I");
    }
}
