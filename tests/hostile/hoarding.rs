//! Many sessions at once make one node hold something for as long as they like.

use std::time::Duration;

use futures::future::join_all;
use tokio::io::AsyncWriteExt;

use super::Target;
use crate::{
    gauge::Gauge,
    harness::{Cluster, patiently, refusal},
    memory::list,
    raw_client::{BIND, EXECUTE, RawClient, SYNC, framed},
    users::log_in,
};

async fn raw_clients(cluster: &Cluster, count: usize) -> Vec<RawClient> {
    let mut clients = Vec::new();
    for _ in 0..count {
        clients.push(RawClient::connect(cluster).await);
    }
    clients
}

/// Another user is served as ever, and can keep something too.
async fn assert_serves_others(target: &Target) {
    target.cluster.connect(2).await.run("CREATE USER ann PASSWORD 'a' RIGHTS read").await;
    let ann = log_in(&target.cluster, 1, "ann", "a").await.unwrap();
    let sql = format!("SELECT count(*) FROM t WHERE s <> '{}'", "x".repeat(100_000));
    let statement = patiently(ann.prepare(&sql)).await.unwrap();
    assert_eq!(patiently(ann.query_one(&statement, &[])).await.unwrap().get::<_, i64>(0), 1000);
}

#[tokio::test]
async fn readers_that_stall_all_at_once_get_their_rows_in_the_end() {
    let target = Target::start().await;
    let mut clients = raw_clients(&target.cluster, 120).await;
    // Long rows alone, and one before many short ones.
    let queries = [
        ("SELECT repeat('x', 1900000) FROM t WHERE i <= 5", 5, 5 * 1_900_000),
        ("SELECT repeat('x', CASE i % 300 WHEN 1 THEN 1900000 ELSE 1 END) FROM t", 1000, 4 * 1_900_000 + 996),
    ];
    for (client, (sql, ..)) in clients.iter_mut().zip(queries.iter().cycle()) {
        client.0.write_all(&framed(format!("Q{sql}\0").as_bytes())).await.unwrap();
    }
    for client in &clients {
        patiently(client.0.peek(&mut [0])).await.unwrap();
    }
    assert_serves_others(&target).await;
    for (client, (_, rows, bytes)) in clients.iter_mut().zip(queries.iter().cycle()) {
        let mut got = (0, 0);
        while let (kind @ (b'T' | b'D'), body) = client.reply().await.unwrap() {
            if kind == b'D' {
                assert!(body[6..].iter().all(|&byte| byte == b'x'));
                got = (got.0 + 1, got.1 + body.len() - 6);
            }
        }
        assert_eq!(got, (*rows, *bytes));
    }
    target.assert_unharmed().await;
}

#[tokio::test]
async fn readers_that_stall_in_long_rows_keep_their_connections_when_the_spill_quota_is_used_up() {
    let cluster = Cluster::start_with(1, "--memory 128MiB --threads 1 --spill 1MiB").await;
    let (gauge, mut clients) = (Gauge::start(&cluster), raw_clients(&cluster, 40).await);
    for client in &mut clients {
        // Each quote is doubled, and no socket holds three such rows.
        let copy =
            b"QCOPY (SELECT repeat('\"', 1900000 - n::int) FROM generate_series(1, 3) n) TO STDOUT (FORMAT csv)\0";
        client.0.write_all(&framed(copy)).await.unwrap();
        patiently(client.0.peek(&mut [0])).await.unwrap();
    }
    for client in &mut clients {
        let replies = client.ask(&[]).await;
        assert!(replies.ends_with(" Z:I"), "{replies}");
    }
    gauge.assert_within(128);
}

#[tokio::test]
async fn parameters_that_are_null_take_memory_too() {
    let target = Target::start().await;
    let count = 16_000_u16.to_be_bytes();
    let parse = [&b"Ps\0SHOW timezone\0"[..], &count, &23_u32.to_be_bytes().repeat(16_000)].concat();
    let bind = [&b"B\0s\0\0\0"[..], &count, &[0xff; 4 * 16_000], b"\0\0"].concat();
    let (mut clients, mut replies) = (raw_clients(&target.cluster, 300).await, Vec::new());
    for client in &mut clients {
        client.ask(&[b"QBEGIN\0"]).await;
        replies.push(client.ask(&[&parse, &bind, SYNC]).await);
    }
    assert_eq!(replies[0], "1 2 Z:T");
    assert!(replies[299].ends_with("E:53200 Z:E"), "{}", replies[299]);
    assert_serves_others(&target).await;
    target.assert_unharmed().await;
}

#[tokio::test]
async fn a_portal_is_refused_before_its_parameters_are_made_on_each_of_many_threads() {
    let cluster = Cluster::start_with(1, "--memory 128MiB --threads 16").await;
    let (gauge, count, most) = (Gauge::start(&cluster), u16::MAX.to_be_bytes(), usize::from(u16::MAX));
    let parse = [&b"Ps\0SHOW timezone\0"[..], &count, &25_u32.to_be_bytes().repeat(most)].concat();
    let bind = |at| [format!("Bp{at}\0s\0\0\0").as_bytes(), &count, &[0xff; 4].repeat(most), b"\0\0"].concat();
    let mut clients = raw_clients(&cluster, 16).await;
    for client in &mut clients {
        client.ask(&[b"QBEGIN\0"]).await;
        assert_eq!(client.ask(&[&parse, SYNC]).await, "1 Z:T");
    }
    let messages: Vec<_> = (0..30).flat_map(|at| [framed(&bind(at)), framed(SYNC)].concat()).collect();
    let send = async |mut client: RawClient| {
        patiently(client.0.write_all(&messages)).await.unwrap();
        for _ in 0..30 {
            let replies = client.ask(&[]).await;
            assert!(replies.starts_with("2 Z:") || replies == "E:53200 Z:E", "{replies}");
        }
        client
    };
    join_all(clients.into_iter().map(send)).await;
    // The two quotas come to 34 MiB.
    gauge.assert_within(70);
}

#[tokio::test]
async fn a_long_parameter_is_not_cut_into_the_words_of_a_date() {
    let cluster = Cluster::start_with(1, "--memory 128MiB --threads 8").await;
    let (gauge, words) = (Gauge::start(&cluster), "1 ".repeat(1_000_000));
    let bind = [&b"B\0\0\0\0\0\x01"[..], &(words.len() as u32).to_be_bytes(), words.as_bytes(), b"\0\0"].concat();
    let send = async |(mut client, ty): (RawClient, &str)| {
        let parse = format!("P\0SELECT $1::{ty}\0\0\0");
        assert_eq!(client.ask(&[parse.as_bytes(), &bind, SYNC]).await, "1 E:22007 Z:I");
    };
    let types = ["timestamptz", "date", "interval"].into_iter().cycle();
    join_all(raw_clients(&cluster, 24).await.into_iter().zip(types).map(send)).await;
    gauge.assert_within(70);
}

#[tokio::test]
async fn long_lists_of_parameters_are_counted_while_they_wait() {
    let target = Target::start().await;
    let (count, most) = (u16::MAX.to_be_bytes(), usize::from(u16::MAX));
    let parse = [&b"P\0SELECT $1\0"[..], &count, &25_u32.to_be_bytes().repeat(most)].concat();
    let bind = [&b"B\0\0\0\0"[..], &count, &b"\0\0\0\x011".repeat(most), b"\0\0"].concat();
    let messages = [&parse, &bind, SYNC].map(framed).concat().repeat(3);
    let send = async |mut client: RawClient| {
        patiently(client.0.write_all(&messages)).await.unwrap();
        for _ in 0..3 {
            let replies = client.ask(&[]).await;
            assert!(replies == "1 2 Z:I" || replies.ends_with("E:53200 Z:I"), "{replies}");
        }
    };
    join_all(raw_clients(&target.cluster, 300).await.into_iter().map(send)).await;
    target.assert_serves().await;
    // Uncounted, they take the node to the backstop, and sometimes over its budget.
    target.gauge.assert_within(96);
}

#[tokio::test]
async fn whatever_sessions_keep_is_refused_in_time_and_comes_back() {
    let target = Target::start().await;
    let (long, wide) = ("x".repeat(100_000), list(1000, ", ", |at| format!("column_number_{at} int")));
    let schemas = list(600, ",", |_| "a".into());
    let ways: [&dyn Fn(usize) -> String; 5] = [
        &|at| format!("CREATE TABLE t{at} ({wide})"),
        &|at| format!("CREATE VIEW v{at} AS SELECT i FROM t WHERE s <> '{long}'"),
        &|at| format!("DECLARE c{at} CURSOR FOR SELECT {}", list(400, ",", |_| "1".into())),
        &|at| format!("SET search_path = {schemas}; SAVEPOINT s{at}"),
        &|_| String::new(),
    ];
    for way in ways {
        let hoard = async |_| {
            let (client, mut prepared) = (target.cluster.connect(1).await, Vec::new());
            client.run("BEGIN; SAVEPOINT first").await;
            for at in 0.. {
                let outcome = match way(at).as_str() {
                    "" => patiently(client.prepare(&format!("SELECT '{long}'"))).await.map(|it| prepared.push(it)),
                    sql => patiently(client.simple_query(sql)).await.map(drop),
                };
                if outcome.is_err() {
                    let error = refusal(outcome);
                    assert!(error.message().contains("no room to keep"), "{error:?}");
                    return (client, prepared, at);
                }
            }
            unreachable!()
        };
        let hoards = join_all((0..40).map(hoard)).await;
        assert!(hoards.iter().map(|(.., kept)| kept).sum::<usize>() >= 40, "{:.40}", way(0));
        target.assert_serves().await;
        for (client, prepared, _) in hoards {
            drop(prepared);
            client.run("ROLLBACK").await;
        }
    }
    target.assert_unharmed().await;
}

#[tokio::test]
async fn savepoints_of_one_name_stay_within_the_budget() {
    let target = Target::start().await;
    let hoard = async |_| {
        let client = target.cluster.connect(1).await;
        client.run(&format!("SET search_path = {}", list(600, ",", |_| "a".into()))).await;
        client
    };
    // If all were kept, they would take over 200 MiB.
    let clients = join_all((0..20).map(hoard)).await;
    join_all(clients.iter().map(async |client| {
        client.run("BEGIN").await;
        for _ in 0..300 {
            client.run("SAVEPOINT s").await;
        }
    }))
    .await;
    target.assert_unharmed().await;
}

/// As pgJDBC does with `autosave=always`.
#[tokio::test]
async fn a_full_quota_refuses_no_step_of_going_back_to_a_savepoint() {
    let cluster = Cluster::start_with(1, "--memory 128MiB --threads 1").await;
    let mut client = RawClient::connect(&cluster).await;
    client.ask(&[b"QCREATE TABLE t (a int)\0"]).await;
    let mut names = 0..;
    let mut prepare = async |client: &mut RawClient, sql: &str| {
        let parse = format!("Ps{}\0{sql}\0\0\0", names.next().unwrap());
        client.ask(&[parse.as_bytes(), SYNC]).await.starts_with('1')
    };
    for bytes in [50_000, 2000, 0] {
        while prepare(&mut client, &format!("SHOW timezone -- {}", "x".repeat(bytes))).await {}
    }
    let run = async |client: &mut RawClient, sql: &str| {
        let replies = client.ask(&[format!("P\0{sql}\0\0\0").as_bytes(), BIND, b"DP\0", EXECUTE, SYNC]).await;
        assert!(replies.starts_with("1 2 n C:") && replies.ends_with("Z:T"), "{sql}: {replies}");
    };
    run(&mut client, "BEGIN").await;
    run(&mut client, "SAVEPOINT own").await;
    for _ in 0..50 {
        run(&mut client, "SAVEPOINT PGJDBC_AUTOSAVE").await;
        assert_eq!(client.ask(&[b"QINSERT INTO t VALUES (1)\0"]).await, "C:INSERT 0 1 Z:T");
        run(&mut client, "SAVEPOINT PGJDBC_AUTOSAVE").await;
        assert!(!prepare(&mut client, &format!("SHOW timezone -- {}", "x".repeat(2000))).await);
        run(&mut client, "ROLLBACK TO SAVEPOINT PGJDBC_AUTOSAVE").await;
    }
    run(&mut client, "RELEASE own").await;
    assert_eq!(client.ask(&[b"QCOMMIT\0"]).await, "C:COMMIT Z:I");
    assert_eq!(cluster.connect(1).await.row("SELECT count(*) FROM t").await, "50");

    // The program's own statements cannot take all of it.
    run(&mut client, "BEGIN").await;
    run(&mut client, "SAVEPOINT PGJDBC_AUTOSAVE").await;
    let mut kept = 0;
    while prepare(&mut client, "SAVEPOINT own").await {
        kept += 1;
        assert!(kept < 40);
    }
    run(&mut client, "ROLLBACK TO SAVEPOINT PGJDBC_AUTOSAVE").await;
    assert_eq!(client.ask(&[b"QCOMMIT\0"]).await, "C:COMMIT Z:I");

    // The allowance is small.
    while prepare(&mut client, "ROLLBACK").await {
        kept += 1;
        assert!(kept < 40);
    }
}

#[tokio::test]
async fn messages_and_lines_that_never_end() {
    let target = Target::start().await;
    target.cluster.connect(1).await.run("CREATE TABLE u (a text)").await;
    let (mut clients, line) = (raw_clients(&target.cluster, 280).await, [&b"d"[..], &[b'x'; 1_900_000]].concat());
    let (loaders, others) = clients.split_at_mut(80);
    let stall = async |client: &mut RawClient, bytes: &[u8]| {
        tokio::time::timeout(Duration::from_secs(16), client.0.write_all(bytes)).await.ok();
    };
    let (copy, query) = ([framed(b"QCOPY u FROM STDIN\0"), framed(&line)].concat(), framed(&[b'Q'; 1_000_000]));
    let refused = join_all(loaders.iter_mut().map(async |client| {
        stall(client, &copy).await;
        while client.reply().await.unwrap().0 != b'E' {}
    }));
    // The first few are kept, and nothing more is heard of them.
    let refused = tokio::time::timeout(Duration::from_secs(16), refused);
    tokio::join!(refused, join_all(others.iter_mut().map(|client| stall(client, &query[..999_000])))).0.ok();
    assert_serves_others(&target).await;
    drop(clients);
    target.assert_unharmed().await;
}

#[tokio::test]
async fn short_texts_that_stand_for_much() {
    let cluster = Cluster::start_with(1, "--memory 128MiB --threads 8").await;
    let gauge = Gauge::start(&cluster);
    let clients = join_all((0..16).map(|_| cluster.connect(1))).await;
    let blanks = format!("SELECT 1{}+ 1", " ".repeat(260_000));
    assert_eq!(join_all(clients.iter().map(|client| client.row(&blanks))).await, ["2"; 16]);
    let signs = format!("SELECT 1{}+ 1", "\u{a0}".repeat(130_000));
    join_all(clients.iter().map(|client| patiently(client.simple_query(&signs)))).await;

    let nulls = |bytes| {
        format!("COPY (SELECT {}) TO STDOUT (NULL '{}')", list(1600, ",", |_| "NULL::int".into()), "x".repeat(bytes))
    };
    assert_eq!(clients[0].state(&nulls(200_000)).await, "54000");
    let query = format!("Q{}\0", nulls(1000));
    assert_eq!(RawClient::connect(&cluster).await.ask(&[query.as_bytes()]).await, "H d c C:COPY 1 Z:I");
    gauge.assert_within(128);
}

#[tokio::test]
async fn a_long_column_that_is_selected_hundreds_of_times() {
    let target = Target::start().await;
    let client = target.cluster.connect(1).await;
    client.run("CREATE TABLE long AS SELECT i, repeat(s, 30000) AS v FROM t WHERE i <= 20 DISTRIBUTED BY (i)").await;
    for key in 1..=6 {
        let sql = format!("SELECT {} FROM long WHERE i = {key}", list(800, ",", |_| "v".into()));
        assert!(["53200", "54000"].contains(&client.state(&sql).await.as_str()));
    }
    target.assert_unharmed().await;
}

#[tokio::test]
async fn syntax_trees_that_are_far_larger_than_their_text() {
    let target = Target::start().await;
    let client = target.cluster.connect(1).await;
    // The first is refused by its estimate, and the second by what it takes.
    for script in ["SELECT 1;".repeat(9000), format!("{}TABLE t{};", "(".repeat(9), ")".repeat(9)).repeat(2000)] {
        let state = client.state(&script).await;
        assert!(state == "54001" || state == "53200", "{state} for {script:.30}");
    }
    client.run(&"SELECT 1;".repeat(1000)).await;
    target.assert_unharmed().await;
}
