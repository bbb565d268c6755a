//! The PostgreSQL port.

use rand::{Rng, seq::IndexedRandom};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use super::{Target, crowd, dice, garbage, mutate, say};
use crate::{
    gauge::open_files,
    harness::{Client, patiently, refusal},
    memory::list,
    raw_client::{RawClient, STARTUP, framed, scram_first},
    security::{ASK_FOR_TLS, client_config},
    users::log_in,
};

#[tokio::test]
async fn strangers_send_garbage_and_broken_logins() {
    let (target, mut dice) = (Target::start().await, dice());
    let last = format!("pc=biws,r=abc,p={}=", "A".repeat(43));
    let login = [STARTUP, &framed(&scram_first(b"n,,n=,r=abc")), &framed(last.as_bytes())].concat();
    let cancel = b"\0\0\0\x10\x04\xd2\x16\x2e\0\0\0\x01\0\0\0\x02";
    let (config, mut hello) = (client_config(&target.cluster), Vec::new());
    let tls = tokio_rustls::rustls::ClientConnection::new(config, "localhost".try_into().unwrap());
    tls.unwrap().write_tls(&mut hello).unwrap();

    for _ in 0..4000 {
        let mut stream = TcpStream::connect(target.cluster.node(1).sql).await.unwrap();
        let bytes = match dice.random_range(0..8) {
            0 => garbage(&mut dice, 20_000),
            1 => mutate(&mut dice, cancel),
            2 => mutate(&mut dice, &[ASK_FOR_TLS, STARTUP].concat()),
            3 => {
                stream.write_all(ASK_FOR_TLS).await.unwrap();
                assert_eq!(stream.read_u8().await.unwrap(), b'S');
                mutate(&mut dice, &hello)
            }
            _ => mutate(&mut dice, &login),
        };
        say(stream, &bytes).await;
    }
    target.assert_unharmed().await;
}

#[tokio::test]
async fn a_user_sends_broken_conversations() {
    let (target, mut dice) = (Target::start().await, dice());
    target.cluster.connect(1).await.run("CREATE TABLE u (a integer, b text)").await;
    let conversations: &[&[&[u8]]] = &[
        &[b"QBEGIN; SELECT k, count(*) FROM t WHERE s LIKE 'a%' GROUP BY 1 LIMIT 3\0", b"QCOMMIT\0", b"X"],
        &[
            b"Ps\0SELECT $1 + i, $2 FROM t\0\0\x02\0\0\0\x17\0\0\x06\xa4",
            b"DSs\0",
            b"Bp\0s\0\0\x01\0\x01\0\x02\0\0\0\x04\0\0\0\x07\0\0\0\x0a\0\x01\0\0\0\0\0\x02\0\x05\0\x01\0\x01",
            b"DPp\0",
            b"Ep\0\0\0\0\x02",
            b"H",
            b"CPp\0",
            b"S",
        ],
        &[b"QCOPY u FROM STDIN (FORMAT csv)\0", b"d1,\"a", b"d\"\n2,b\n", b"c"],
        &[
            b"QCOPY u FROM STDIN (FORMAT binary)\0",
            b"dPGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0\0\x02\0\0\0\x04\0\0\0\x01\0\0\0\x01a\xff\xff",
            b"c",
        ],
    ];
    for messages in conversations {
        let mut client = RawClient::connect(&target.cluster).await;
        assert!(!client.ask(messages).await.contains("E:"), "{}", messages[0].escape_ascii());
    }
    for _ in 0..1200 {
        let mut messages: Vec<_> = conversations.choose(&mut dice).unwrap().iter().map(|it| framed(it)).collect();
        let at = dice.random_range(0..messages.len());
        // A message whose length is still right gets further.
        messages[at] = match dice.random_range(0..4) {
            0 => mutate(&mut dice, &messages[at]),
            _ => framed(&[&messages[at][..1], &mutate(&mut dice, &messages[at][5..])].concat()),
        };
        // The node drops the work of a client that has left, so this one stays for its first answer.
        let (mut stream, whole) = (RawClient::connect(&target.cluster).await.0, messages.concat());
        stream.write_all(&whole).await.ok();
        tokio::time::timeout(std::time::Duration::from_millis(20), stream.read_u8()).await.ok();
        say(stream, &[]).await;
    }
    for kind in b"QPBDEdf" {
        let huge = [&[*kind, 0x7f, 0xff, 0xff, 0xff][..], &vec![b'x'; 150 << 20]].concat();
        say(RawClient::connect(&target.cluster).await.0, &huge).await;
    }
    target.assert_unharmed().await;
}

#[tokio::test]
async fn a_user_sends_deeply_nested_sql() {
    let target = Target::start().await;
    let client = target.cluster.connect(1).await;
    let shapes = [
        ("SELECT ", "(", "1", ")"),
        ("SELECT ", "NOT ", "true", ""),
        ("SELECT ", "- ", "i FROM t", ""),
        ("SELECT ", "", "1", "+1"),
        ("SELECT ", "", "1", "::int"),
        ("SELECT ", "", "1", " IS NULL"),
        ("SELECT ", "", "'a'", "[1]"),
        ("SELECT 1::", "", "int", "[]"),
        ("SELECT ", "abs(", "1", ")"),
        ("SELECT ", "ARRAY[", "1", "]"),
        ("SELECT ", "CASE WHEN true THEN ", "1", " END"),
        ("SELECT ", "(SELECT ", "1", ")"),
        ("SELECT 1 FROM ", "(", "t", ")"),
        ("", "SELECT * FROM (", "SELECT 1", ") x"),
        ("", "WITH x AS (", "SELECT 1", ") SELECT * FROM x"),
        ("SELECT 1", "", "", " UNION SELECT 1"),
        ("", "EXPLAIN ", "SELECT 1", ""),
        ("", "COPY (", "SELECT 1", ") TO STDOUT"),
        ("SELECT 1 ", "/*", "", "*/"),
        ("SELECT 'a' ~ '", "(", "a", ")"),
        // These go to another planner.
        ("SELECT count(*) FROM pg_class WHERE ", "(", "true", ")"),
        ("SELECT count(*) FROM pg_class WHERE relpages = ", "", "1", "+relpages"),
        ("SELECT count(*) FROM pg_class WHERE ", "", "true", " OR relpages = 1"),
        ("", "SELECT * FROM (", "SELECT relname FROM pg_class", ") x"),
        ("SELECT 1 FROM pg_am", "", "", " UNION SELECT 1 FROM pg_am"),
    ];
    for (start, open, core, close) in shapes {
        for depth in [40, 290, 1400, 10_000, 200_000] {
            let end = if start.ends_with('\'') { "'" } else { "" };
            let sql = format!("{start}{}{core}{}{end}", open.repeat(depth), close.repeat(depth));
            if let Err(error) = patiently(client.simple_query(&sql)).await {
                let state = error.code().map(|state| state.code());
                assert!(state.is_some_and(|state| state != "XX000"), "{start}{open}{core}{close} {depth}: {error:?}");
            }
        }
    }
    target.assert_unharmed().await;
}

#[tokio::test]
async fn thousands_of_idle_connections_keep_nobody_out() {
    let target = Target::start().await;
    let (cluster, node) = (&target.cluster, target.cluster.node(1));
    cluster.connect(1).await.run("CREATE USER hog PASSWORD 'hog' RIGHTS read").await;
    let mut hogs: Vec<Client> = Vec::new();
    let turned_away = loop {
        match log_in(cluster, 1, "hog", "hog").await {
            Ok(client) => hogs.push(client),
            refused => break refusal(refused),
        }
    };
    assert!(turned_away.code().code() == "53300" && hogs.len() >= 300);

    let parameters = format!("user\0hog\0{}\0", list(50, "", |at| format!("p{at}\0{}\0", "x".repeat(190))));
    let large = [&(parameters.len() as u32 + 8).to_be_bytes(), &STARTUP[4..8], parameters.as_bytes()].concat();
    let strangers = crowd(&node.sql, 3000, &[b"", STARTUP, &large, &large[..9000], ASK_FOR_TLS]).await;
    target.assert_serves().await;
    assert!(open_files(&node).len() < strangers.len() / 2);
    assert_eq!(hogs[0].row("SELECT count(*) FROM t").await, "1000");
    target.assert_unharmed().await;
}

#[tokio::test]
async fn readers_that_stall_in_huge_rows_keep_nobody_out() {
    let (target, mut stalled) = (Target::start().await, Vec::new());
    for _ in 0..70 {
        let mut stream = RawClient::connect(&target.cluster).await.0;
        let query = framed(b"QSELECT repeat(md5(i::text), 60000) FROM generate_series(1, 8) i\0");
        stream.write_all(&query).await.unwrap();
        assert_eq!(patiently(stream.read_u8()).await.unwrap(), b'T');
        stalled.push(stream);
    }
    target.assert_unharmed().await;
}
