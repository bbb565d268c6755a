//! Rare queries and messages, with PostgreSQL's answers.

use tokio_postgres::SimpleQueryMessage;

use crate::{
    harness::{Client, Cluster, patiently},
    known_bug,
    raw_client::{BIND, RawClient},
};

/// Each statement, with the first value or the error that PostgreSQL 15 gives.
const ODDITIES: &[(&str, &str)] = &[
    ("SELECT DISTINCT ON (a) 1, random() a, random() b ORDER BY b", "42P10"),
    ("SELECT DISTINCT ON (a) 1, random() a, random() b ORDER BY random(), b", "1"),
    ("SELECT count(*) FROM generate_series(1, 3) k GROUP BY k > (SELECT 2) HAVING k > (SELECT 2)", "1"),
    ("DECLARE c CURSOR FOR SELECT 1; FETCH c", "1"),
    ("FETCH c", "34000"),
    ("DECLARE c CURSOR FOR SELECT 1", "25P01"),
    ("SET LOCAL TIME ZONE 'utc+3'; SHOW timezone", "UTC+3"),
    (r#"SELECT 'a' COLLATE "C" < 'b' COLLATE "default""#, "42P21"),
    ("PREPARE p (int) AS SELECT $1; EXECUTE p (true)", "42804"),
    ("EXECUTE p ('1' || '2')", "42804"),
    ("EXECUTE p (('12'))", "12"),
    ("EXECUTE p (1.5)", "2"),
    (
        "SELECT sum(x) OVER (ORDER BY n ROWS BETWEEN 1 PRECEDING AND 2 FOLLOWING EXCLUDE CURRENT ROW)
        FROM unnest(ARRAY[0.1, 9, 0.2, 0.3]::float8[]) WITH ORDINALITY v (x, n) ORDER BY n OFFSET 1",
        "0.6000000000000001",
    ),
    (
        "SELECT count(m) FROM generate_series(0, 1) n LEFT JOIN generate_series(1, 2) m
        ON m = CASE WHEN abs(n) > 0 THEN (SELECT sum(k / n) FROM generate_series(1, 1) k) END",
        "1",
    ),
    ("CREATE FUNCTION int8(t text) RETURNS bigint RETURN 7; SELECT int8('1'::text)", "7"),
    (r#"CREATE FUNCTION "substring"(a int, b int) RETURNS int RETURN a + b; SELECT substring(3, 4)"#, "7"),
    ("SELECT int8('1') + int8('2'::varchar) + pg_catalog.int8('4'::text)", "7"),
    ("CREATE FUNCTION float8(n int) RETURNS float8 RETURN 7; SELECT float8(1)", "1"),
    (
        "CREATE FUNCTION text(n int) RETURNS text RETURN 'own'; SELECT text(1) || text(2::int2) || text(true)",
        "own2true",
    ),
    ("SELECT substring('abcd', 2, 2) || substring(substring('abcd' FROM 2), 3) || substring('abcd' FOR 1)", "bcda"),
    ("SELECT substring(3, CASE WHEN 1 IS DISTINCT FROM 2 THEN 4 END)", "7"),
    ("CREATE VIEW sums AS SELECT substring(3, 4); SELECT substring FROM sums", "7"),
    // It is how asyncpg sends `date.max`.
    ("SELECT 'infinity'::date", "infinity"),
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
    for (sql, expected) in ODDITIES {
        let answer = first_value(&client, sql).await;
        assert_eq!(answer.as_deref(), Some(*expected), "{sql}");
    }
}

/// As `ODDITIES`, for those in which we still differ.
const OPEN: &[(&str, &str)] = &[
    (
        "SELECT CASE WHEN n = 1 THEN (WITH RECURSIVE r (k) AS (
            SELECT k FROM generate_series(1, 2) k WHERE k = n UNION ALL SELECT k * k FROM r WHERE k > 1) SELECT count(*) FROM r) END
        FROM generate_series(1, 2) n ORDER BY n",
        "1",
    ),
    ("SELECT CASE WHEN n = 0 THEN (SELECT 1 / floor(random())::int) ELSE 7 END FROM generate_series(1, 2) n", "7"),
    (
        "CREATE SEQUENCE s; SELECT CASE WHEN nextval('s') * n > 0 THEN (SELECT sum(k / n) FROM generate_series(1, 1) k) ELSE 7 END
        FROM generate_series(0, 0) n",
        "7",
    ),
    (
        "WITH RECURSIVE r (n) AS (SELECT 1::int2 UNION ALL SELECT n * 9::int2 FROM r)
        SELECT n FROM r WHERE n > (SELECT random()) LIMIT 1",
        "1",
    ),
    (
        "SELECT extract(year FROM t) FROM unnest(ARRAY[date 'infinity']) t",
        "Infinity",
    ),
    (
        "CREATE TABLE texts AS VALUES (1, '2'), (2, 'x'); CREATE TABLE wanted AS VALUES (1);
        CREATE FUNCTION part(n int) RETURNS bigint STABLE RETURN (SELECT sum(6 * column1 / n) FROM wanted);
        SELECT a + b FROM (SELECT column1, part(column2::int) a, part(column2::int + 1) b FROM texts) t JOIN wanted USING (column1)",
        "5",
    ),
];

#[tokio::test]
async fn more_rare_statements_give_postgresql_s_answers() {
    let cluster = Cluster::start(1).await;
    for (sql, expected) in OPEN {
        known_bug::shows(sql, first_value(&cluster.connect(1).await, sql).await.as_deref() == Some(*expected));
    }
}

#[tokio::test]
async fn a_variance_of_floats_has_postgresql_s_last_digits() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    for order in ["", "ORDER BY n"] {
        let sql = format!("SELECT variance(x) FROM (SELECT 1 / n::float8 AS x FROM generate_series(1, 3) n {order}) q");
        let (ours, theirs) = (client.row(&sql).await.parse::<f64>().unwrap(), 0.120_370_370_370_370_35);
        assert!((ours - theirs).abs() < 3e-17, "{ours}");
        known_bug::shows("a variance has PostgreSQL's last digits", ours == theirs);
    }
}

#[tokio::test]
async fn a_parameter_for_a_date_and_a_timestamp_keeps_its_time() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE calls (day date, at timestamp)").await;
    for write in ["INSERT INTO calls VALUES ($1, coalesce($1, localtimestamp))", "UPDATE calls SET day = $1, at = $1"] {
        let sql = format!("DEALLOCATE ALL; PREPARE p AS {write} RETURNING *; EXECUTE p ('2020-03-04 10:30')");
        assert_eq!(client.row(&sql).await, "2020-03-04|2020-03-04 10:30:00");
    }
}

#[tokio::test]
async fn a_simple_query_ends_the_unnamed_statement() {
    let cluster = Cluster::start(1).await;
    let mut client = RawClient::connect(&cluster).await;
    client.ask(&[b"P\0SELECT 1\0\0\0", b"S"]).await;
    client.ask(&[b"QSELECT 2\0"]).await;
    assert_eq!(client.ask(&[BIND, b"S"]).await, "E:26000 Z:I");
}

#[tokio::test]
async fn a_portal_that_ends_its_transaction_is_closed_at_once() {
    let cluster = Cluster::start(1).await;
    let mut client = RawClient::connect(&cluster).await;
    let bind: &[u8] = b"Bp\0\0\0\0\0\0\0\0";
    for end in ["COMMIT", "ROLLBACK"] {
        client.ask(&[b"QBEGIN\0"]).await;
        let replies = client.ask(&[format!("P\0{end}\0\0\0").as_bytes(), bind, b"Ep\0\0\0\0\0", bind, b"S"]).await;
        assert_eq!(replies, format!("1 2 C:{end} 2 Z:I"));
        assert_eq!(client.ask(&[bind, b"S"]).await, "2 Z:I");
    }
}
