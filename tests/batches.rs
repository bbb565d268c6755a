//! Like statements that a client sends ahead run as one, and nothing but the time shows it.

use fuzzer::PrivatePostgres;
use itertools::Itertools;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::UnixStream,
};

use crate::{
    harness::{Cluster, patiently},
    raw_client::{EXECUTE, RawClient, SYNC, framed},
};

const KEYED: &str = "id int PRIMARY KEY, n int CHECK (n < 5000), note varchar(4) NOT NULL";
const UNCHECKED: &str = "id int PRIMARY KEY, n int, note varchar(4) NOT NULL, number serial";
const TWO_KEYS: &str = "id int PRIMARY KEY, n int UNIQUE, note varchar(4)";
const NULLABLE_KEY: &str = "id int, n int, note varchar(4), UNIQUE (id, note)";
const NUMBERED: &str = "id int UNIQUE, n int, note varchar(4), number serial";

/// The columns of a table, and what follows the values in each INSERT.
const SHAPES: [(&str, &str); 19] = [
    (UNCHECKED, "ON CONFLICT (id) DO UPDATE SET n = $2, note = $3"),
    (KEYED, "ON CONFLICT (id) DO UPDATE SET n = $1"),
    (UNCHECKED, "ON CONFLICT (id) DO UPDATE SET id = excluded.id, n = excluded.n, note = excluded.note"),
    (UNCHECKED, "ON CONFLICT (id) DO UPDATE SET n = excluded.n, note = 'set'"),
    (NULLABLE_KEY, "ON CONFLICT (id, note) DO UPDATE SET n = excluded.n"),
    ("id int, n int CHECK (n < 5000), note varchar(4) NOT NULL, number serial", ""),
    (KEYED, ""),
    (KEYED, "ON CONFLICT DO NOTHING"),
    (KEYED, "ON CONFLICT (id) DO UPDATE SET id = excluded.id, n = excluded.n, note = excluded.note"),
    (KEYED, "ON CONFLICT (id) DO UPDATE SET n = (3 * t.n + excluded.n) % 5010"),
    (KEYED, "ON CONFLICT (id) DO UPDATE SET n = excluded.n, note = excluded.note WHERE excluded.n > t.n"),
    (KEYED, "ON CONFLICT (id) DO UPDATE SET id = t.id + 1, n = excluded.n"),
    (KEYED, "ON CONFLICT (id) DO UPDATE SET n = t.n + $2"),
    (TWO_KEYS, "ON CONFLICT DO NOTHING"),
    (TWO_KEYS, "ON CONFLICT (id) DO UPDATE SET n = excluded.n"),
    (TWO_KEYS, "ON CONFLICT (id) DO UPDATE SET note = excluded.note"),
    (NULLABLE_KEY, "ON CONFLICT (id, note) DO UPDATE SET n = t.n - excluded.n"),
    (NUMBERED, "ON CONFLICT (id) DO UPDATE SET n = excluded.number"),
    (NUMBERED, "ON CONFLICT (id) DO UPDATE SET number = DEFAULT"),
];

type Row = [Option<String>; 3];

/// How drivers send a batch.
#[derive(Clone, Copy, Debug)]
enum Way {
    PreparedOnce,
    ParsedEachTime,
    OneText,
}

fn query(sql: &str) -> Vec<u8> {
    framed(format!("Q{sql}\0").as_bytes())
}

fn parse(name: &str, sql: &str) -> Vec<u8> {
    framed(format!("P{name}\0{sql}\0\0\0").as_bytes())
}

/// Bind, Describe and Execute.
fn execute(name: &str, row: &Row) -> Vec<u8> {
    let value = |text: &Option<String>| match text {
        Some(text) => [&(text.len() as i32).to_be_bytes(), text.as_bytes()].concat(),
        None => (-1_i32).to_be_bytes().into(),
    };
    let bind = [format!("B\0{name}\0\0\0\0\x03").into_bytes(), row.iter().flat_map(value).collect(), vec![0, 0]];
    [&bind.concat()[..], b"DP\0", EXECUTE].map(framed).concat()
}

fn batch(way: Way, sql: &str, rows: &[Row]) -> Vec<u8> {
    let written_out = |row: &Row| {
        let literal = |text: &Option<String>| text.as_ref().map_or("NULL".into(), |text| format!("'{text}'"));
        (1..).zip(row).fold(sql.to_owned(), |sql, (number, text)| sql.replace(&format!("${number}"), &literal(text)))
    };
    let messages = match way {
        Way::PreparedOnce => [parse("", sql), rows.iter().flat_map(|row| execute("", row)).collect()].concat(),
        Way::ParsedEachTime => rows.iter().flat_map(|row| [parse("", sql), execute("", row)].concat()).collect(),
        Way::OneText => return query(&rows.iter().map(written_out).join(";")),
    };
    [messages, framed(SYNC)].concat()
}

/// Sends all messages at once. Gives the replies up to ReadyForQuery: each one's type, with its values, tag or SQLSTATE.
async fn converse(socket: &mut (impl AsyncRead + AsyncWrite + Unpin), messages: &[u8]) -> Vec<String> {
    socket.write_all(messages).await.unwrap();
    let mut replies = Vec::new();
    loop {
        let kind = patiently(socket.read_u8()).await.unwrap();
        let mut body = vec![0; socket.read_u32().await.unwrap() as usize - 4];
        socket.read_exact(&mut body).await.unwrap();
        let shown = match kind {
            b'S' | b'N' => continue,
            b'D' | b'Z' => &body[..],
            b'C' => &body[..body.len() - 1],
            b'E' => body.split(|&byte| byte == 0).find_map(|field| field.strip_prefix(b"C")).unwrap(),
            _ => b"",
        };
        // PostgreSQL casts a statement's parameters for its Bind, and so may fail before it has confirmed that.
        if kind == b'E' && replies.ends_with(&["2".into(), "n".into()]) {
            replies.truncate(replies.len() - 2);
        }
        replies.push(format!("{}{}", kind as char, shown.escape_ascii()));
        if kind == b'Z' {
            return replies;
        }
    }
}

/// Some batches have few keys and some many. In half of them, one row in some is refused.
fn random_rows(random: &mut StdRng) -> Vec<Row> {
    let (count, keys) = (*[2, 3, 8, 40, 150].choose(random).unwrap(), *[3, 30, 4000].choose(random).unwrap());
    let faults = if random.random() { 0.0 } else { 0.5 / f64::from(count) };
    let mut row = |_| {
        let mut row = [random.random_range(0..keys), random.random_range(0..keys), random.random_range(0..3)]
            .map(|number: u32| Some(number.to_string()));
        if random.random_bool(faults) {
            let (at, value) = [(0, None), (2, None), (1, Some("5000")), (1, Some("x")), (2, Some("too long"))]
                [random.random_range(0..5)];
            row[at] = value.map(String::from);
        }
        row
    };
    (0..count).map(&mut row).collect()
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn random_batches_get_the_replies_and_leave_the_rows_that_they_do_in_postgres() {
    let (server, cluster) = (PrivatePostgres::start().unwrap(), Cluster::start(4).await);
    let (mut postgres, mut ours) =
        (UnixStream::connect(server.socket()).await.unwrap(), RawClient::connect(&cluster).await.0);
    converse(&mut postgres, b"\0\0\0\x17\0\x03\0\0user\0postgres\0\0").await;
    let mut compare = async |what: &str, messages: Vec<u8>| {
        let (expected, found) = tokio::join!(converse(&mut postgres, &messages), converse(&mut ours, &messages));
        assert_eq!(found, expected, "{what}: {}", messages.escape_ascii());
        found.iter().any(|reply| reply.starts_with('E'))
    };
    let (random, mut failures) = (&mut StdRng::seed_from_u64(1), 0);
    for (columns, clause) in SHAPES {
        let sql = format!("INSERT INTO t (id, n, note) VALUES ($1, $2, $3) {clause}");
        let sorted_rows =
            format!("SELECT * FROM t ORDER BY 1, 2, 3{}", if columns.contains("serial") { ", 4" } else { "" });
        assert!(!compare(columns, query(&format!("DROP TABLE IF EXISTS t; CREATE TABLE t ({columns})"))).await);
        for way in [Way::PreparedOnce, Way::ParsedEachTime, Way::OneText].repeat(6) {
            let is_in_block = random.random();
            if is_in_block {
                compare("the start", query("BEGIN")).await;
                compare("the savepoint", query("SAVEPOINT s")).await;
            }
            for _ in 0..random.random_range(1..3) {
                let has_failed = compare(&sql, batch(way, &sql, &random_rows(random))).await;
                failures += u32::from(has_failed);
                if is_in_block {
                    compare("after a batch", query(if has_failed { "ROLLBACK TO s" } else { "SAVEPOINT s" })).await;
                }
                // A batch that fails may have drawn numbers for the statements behind its error.
                if has_failed && columns.contains("serial") {
                    compare("the sequence", query(&format!("SELECT setval('t_number_seq', {failures}000)"))).await;
                }
            }
            if is_in_block {
                compare("the end", query("COMMIT")).await;
            }
            compare(&sql, query(&sorted_rows)).await;
            if random.random_bool(0.3) {
                compare("emptying", query("DELETE FROM t")).await;
            }
        }
    }
    assert!((100..400).contains(&failures), "{failures} batches failed");
}

const UPSERT: &str = "INSERT INTO t VALUES ($1, $2, $3) ON CONFLICT (id) DO UPDATE SET n = t.n + excluded.n";

fn row(id: u32, n: u32) -> Row {
    [id, n, 0].map(|number| Some(number.to_string()))
}

#[tokio::test]
async fn upserts_that_are_sent_together_are_few_statements() {
    let cluster = Cluster::start(3).await;
    let (client, mut raw) = (cluster.connect(1).await, RawClient::connect(&cluster).await.0);
    client.run(&format!("CREATE TABLE t ({KEYED})")).await;
    let rows = Vec::from_iter((0..60).map(|at| row(at % 20, at)));
    for way in [Way::PreparedOnce, Way::ParsedEachTime, Way::OneText] {
        let replies = converse(&mut raw, &batch(way, UPSERT, &rows)).await;
        assert_eq!(replies.iter().filter(|reply| *reply == "CINSERT 0 1").count(), 60, "{way:?}");
    }
    assert_eq!(client.row("SELECT sum(n) FROM t").await, (3 * 59 * 30).to_string());
    let statements = client.row("SELECT count(*) FROM shardline.queries WHERE query LIKE 'INSERT%'").await;
    assert!(statements.parse::<u32>().unwrap() <= 12, "{statements}");
}

#[tokio::test]
async fn what_was_prepared_behind_an_error_in_a_batch_does_not_exist() {
    let cluster = Cluster::start(1).await;
    let mut raw = RawClient::connect(&cluster).await.0;
    converse(&mut raw, &query(&format!("BEGIN; CREATE TABLE t ({KEYED}); SAVEPOINT s"))).await;
    let statement = |name, n| [parse(name, UPSERT), execute(name, &row(1, n))].concat();
    let messages = [statement("first", 4000), statement("second", 4000), statement("third", 1), framed(SYNC)].concat();
    assert_eq!(converse(&mut raw, &messages).await.join(" "), "1 2 n CINSERT 0 1 1 E23514 ZE");
    converse(&mut raw, &query("ROLLBACK TO s")).await;
    let messages = [execute("second", &row(1, 1)), execute("third", &row(1, 1)), framed(SYNC)].concat();
    assert_eq!(converse(&mut raw, &messages).await.join(" "), "2 n CINSERT 0 1 E26000 ZE");
}

#[tokio::test]
async fn a_parse_that_fails_does_not_fail_the_statements_before_it() {
    let cluster = Cluster::start(1).await;
    let mut client = RawClient::connect(&cluster).await;
    client.ask(&[b"QBEGIN; CREATE TABLE t (n int)\0"]).await;
    // The second has a parameter of the type date.
    let [as_integer, as_date]: [&[u8]; 2] =
        [b"P\0INSERT INTO t VALUES ($1)\0\0\0", b"P\0INSERT INTO t VALUES ($1)\0\0\x01\0\0\x04\x3a"];
    let bind: &[u8] = b"B\0\0\0\0\0\x01\0\0\0\x017\0\0";
    client.send_together(&[as_integer, bind, EXECUTE, bind, EXECUTE, as_date, bind, EXECUTE, SYNC]).await;
    assert_eq!(client.ask(&[]).await, "1 2 C:INSERT 0 1 2 C:INSERT 0 1 E:42804 Z:E");
}
