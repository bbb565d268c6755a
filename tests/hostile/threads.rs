//! A statement that never lets go of its node's only session thread. No time is measured: a node that did not hear the
//! request to stop it would let it end with an answer.

use nix::sys::signal::Signal::SIGTERM;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_postgres::NoTls;

use crate::{
    harness::{Client, Cluster, eventually, patiently, refusal},
    memory::{list, numbers},
    monitoring::status,
    raw_client::{BIND, EXECUTE, RawClient, SYNC, framed},
};

/// Constants that take longer to fold than any test waits, in one synchronous call.
pub fn endless() -> String {
    let sum = |outer| list(50, " + ", |inner| format!("length(md5(repeat('x', {})))", 30_000_000 - 50 * outer - inner));
    format!("SELECT {}", list(120, ", ", sum))
}

async fn start() -> (Cluster, Client) {
    let cluster = Cluster::start_with(3, "--memory 2GiB --threads 1 --grace 1").await;
    numbers(&cluster, 1000).await;
    let observer = cluster.connect(2).await;
    (cluster, observer)
}

/// The states of the endless statements, as another node hears of them.
async fn states(observer: &Client) -> Vec<String> {
    observer.rows("SELECT state FROM shardline.queries WHERE query LIKE 'SELECT length%' ORDER BY started_at").await
}

async fn until_running(observer: &Client) {
    eventually("it runs", async || states(observer).await.contains(&"running".into())).await;
}

#[tokio::test]
async fn the_node_goes_on_serving_the_cluster_and_hears_cancel_requests() {
    let (cluster, observer) = start().await;
    let (first, mut second, sql) = (cluster.connect(1).await, RawClient::connect(&cluster).await, endless());
    let others = async {
        until_running(&observer).await;
        assert_eq!(observer.row("SELECT count(*) FROM t a JOIN t b ON a.s = b.s").await, "1000");
        assert_eq!(observer.row("SELECT max(attempts) FROM shardline.queries").await, "1");
        assert_ne!(status(&cluster.node(1).http, "GET /ready").await, 0);
        // No thread is free to read this one before it is canceled.
        second.0.write_all(&framed(b"QSELECT 1\0")).await.unwrap();
        second.cancel().await;
        first.cancel_token().cancel_query(NoTls).await.unwrap();
    };
    assert_eq!(refusal(tokio::join!(patiently(first.simple_query(&sql)), others).0).code().code(), "57014");
    assert_eq!(second.ask(&[]).await, "E:57014 Z:I");

    // A request that finds the session idle is forgotten.
    second.cancel().await;
    assert_eq!(second.ask(&[b"QSELECT 1\0"]).await, "T D:1 C:SELECT 1 Z:I");

    first.run("SET statement_timeout = 200").await;
    assert_eq!(first.state(&sql).await, "57014");
}

#[tokio::test]
async fn the_node_notices_that_the_client_has_left_and_that_it_is_to_stop() {
    let (cluster, observer) = start().await;
    let query = framed(format!("Q{}\0", endless()).as_bytes());
    let mut client = RawClient::connect(&cluster).await.0;
    client.write_all(&query).await.unwrap();
    until_running(&observer).await;
    drop(client);
    eventually("it ends", async || states(&observer).await != ["running"]).await;
    assert_ne!(states(&observer).await, ["done"]);

    let mut client = RawClient::connect(&cluster).await.0;
    client.write_all(&query).await.unwrap();
    until_running(&observer).await;
    cluster.signal(1, SIGTERM);
    assert_ne!(patiently(client.read_u8()).await.ok(), Some(b'T'));
    cluster.until_logged(1, "the grace is over").await;
}

#[tokio::test]
async fn the_node_notices_a_client_that_leaves_with_more_unsent_than_the_socket_holds() {
    let (cluster, observer) = start().await;
    // The first is stopped while it runs, and the second while its session's thread is busy with it.
    for (at, sql) in
        ["SELECT length(max(i::text)) FROM generate_series(1, 1000000000000) i", &endless()].iter().enumerate()
    {
        let mut client = RawClient::connect(&cluster).await.0;
        client.write_all(&framed(format!("Q{sql}\0").as_bytes())).await.unwrap();
        until_running(&observer).await;
        // With anything unread, closing would reset the connection at once.
        let (syncs, mut unread) = (framed(b"S").repeat(1 << 20), [0; 1000]);
        while client.try_write(&syncs).is_ok() {}
        while client.try_read(&mut unread).is_ok() {}
        drop(client);
        eventually("it ends", async || states(&observer).await == vec!["canceled"; at + 1]).await;
    }
}

#[tokio::test]
async fn a_long_pipeline_of_quick_statements_ends_with_its_client() {
    let (cluster, observer) = start().await;
    observer.run("CREATE TABLE u (a integer)").await;
    let mut client = RawClient::connect(&cluster).await.0;
    // Their replies are too few to fill the node's buffer soon, and without a Sync nothing else sends them.
    let parse = framed(b"P\0INSERT INTO u SELECT count(*) FROM generate_series(1, 3000000)\0\0\0");
    client.write_all(&parse).await.unwrap();
    let inserts = [framed(BIND), framed(EXECUTE)].concat().repeat(1 << 19);
    let mut sent = 0;
    while let Ok(bytes @ 1..) = client.try_write(&inserts[sent..]) {
        sent += bytes;
    }
    while client.try_read(&mut [0; 1000]).is_ok() {}
    drop(client);
    let count = async || observer.row("SELECT count(*) FROM shardline.queries WHERE query LIKE 'INSERT%'").await;
    let is_over = async || {
        let before = count().await;
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        count().await == before
    };
    eventually("no more of them start", is_over).await;
    // One read brings about 180 of them.
    assert!(count().await.parse::<u32>().unwrap() < 150);
}

#[tokio::test]
async fn a_timeout_counts_the_wait_for_a_thread_and_not_the_wait_for_the_client() {
    const TIMEOUT: &[u8] = b"QSET statement_timeout = 1500\0";
    let longer_than_timeout = || tokio::time::sleep(std::time::Duration::from_secs(2));
    let (cluster, observer) = start().await;
    let (mut early, mut late) = (RawClient::connect(&cluster).await, RawClient::connect(&cluster).await);
    let mut in_transaction = RawClient::connect(&cluster).await;
    for client in [&mut early, &mut late, &mut in_transaction] {
        client.ask(&[TIMEOUT]).await;
    }
    in_transaction.ask(&[b"QBEGIN\0"]).await;
    // It must be parsed before the thread is taken. A Flush, unlike a Sync, does not start its time anew.
    late.0.write_all(&[framed(b"P\0SELECT 1\0\0\0"), framed(b"H")].concat()).await.unwrap();
    while late.reply().await.unwrap().0 != b'1' {}
    let (hog, sql) = (cluster.connect(1).await, endless());
    let others = async {
        until_running(&observer).await;
        early.0.write_all(&framed(b"QSELECT 1\0")).await.unwrap();
        in_transaction.0.write_all(&framed(b"QROLLBACK\0")).await.unwrap();
        longer_than_timeout().await;
        hog.cancel_token().cancel_query(NoTls).await.unwrap();
    };
    assert_eq!(refusal(tokio::join!(patiently(hog.simple_query(&sql)), others).0).code().code(), "57014");
    assert_eq!(early.ask(&[]).await, "E:57014 Z:I");
    assert_eq!(early.ask(&[b"QSELECT 1\0"]).await, "T D:1 C:SELECT 1 Z:I");
    assert_eq!(in_transaction.ask(&[]).await, "C:ROLLBACK Z:I");
    assert_eq!(late.ask(&[BIND, EXECUTE, SYNC]).await, "2 D:1 C:SELECT 1 Z:I");
}

#[tokio::test]
async fn statements_behind_the_busy_thread_do_not_keep_the_cluster_s_tickets() {
    let (cluster, observer) = start().await;
    let (mut hog, mut crowd) = (RawClient::connect(&cluster).await, Vec::new());
    for _ in 0..150 {
        crowd.push(RawClient::connect(&cluster).await);
    }
    for client in &mut crowd {
        client.0.write_all(&framed(b"QSELECT sum(length(md5(repeat('x', 20000 + i)))) FROM t\0")).await.unwrap();
    }
    // By the first answer the others have their tickets, or wait for them.
    futures::future::select_all(crowd.iter().map(|client| Box::pin(async { client.0.peek(&mut [0]).await })))
        .await
        .0
        .unwrap();
    hog.0.write_all(&framed(format!("Q{}\0", endless()).as_bytes())).await.unwrap();
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    assert_eq!(observer.row("SELECT count(*) FROM t").await, "1000");
    assert!(!hog.has_reply(), "the thread was not busy for long enough");
    drop(hog);
    for client in &mut crowd {
        assert_eq!(client.ask(&[]).await, "T D:32000 C:SELECT 1 Z:I");
    }
}

#[tokio::test]
async fn a_timeout_ends_the_sending_of_an_answer() {
    let cluster = Cluster::start_with(1, "--memory 128MiB").await;
    let mut client = RawClient::connect(&cluster).await;
    client.ask(&[b"QSET statement_timeout = 1000\0"]).await;
    // A small result that is written out to 300 MB.
    let (nulls, null) = (list(100, ",", |_| "NULL::int".into()), "x".repeat(1000));
    let sql = format!("QCOPY (SELECT {nulls} FROM generate_series(1, 3000)) TO STDOUT (NULL '{null}')\0");
    client.0.write_all(&framed(sql.as_bytes())).await.unwrap();
    assert_eq!(client.reply().await.unwrap().0, b'H');
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    let mut last = b'd';
    while last == b'd' {
        last = client.reply().await.unwrap().0;
    }
    assert_eq!(last, b'E');
    assert_eq!(client.ask(&[]).await, "Z:I");
}

#[tokio::test]
async fn the_console_does_not_wait_for_a_client_that_sends_far_more_than_a_request() {
    let (cluster, observer) = start().await;
    let (address, mut hog) = (cluster.node(1).http, RawClient::connect(&cluster).await.0);
    let token = super::logins::console_login(&cluster, "shardline", &cluster.password()).await.1.replace('"', "");
    hog.write_all(&framed(format!("Q{}\0", endless()).as_bytes())).await.unwrap();
    until_running(&observer).await;
    let request = format!("GET /api/views/advice HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}\r\n\r\n");
    let mut client = tokio::net::TcpStream::connect(&address).await.unwrap();
    client.write_all(request.repeat(400).as_bytes()).await.unwrap();
    // It would otherwise be told, ten seconds later, that there is no answer.
    assert!(patiently(client.read_u8()).await.is_err());
}

#[tokio::test]
async fn a_long_line_of_statements_that_are_slow_to_bind_does_not_make_the_node_unwell() {
    let (cluster, observer) = start().await;
    let mut crowd = Vec::new();
    for _ in 0..150 {
        crowd.push(RawClient::connect(&cluster).await);
    }
    let sql = framed(b"QSELECT generate_series(timestamp '2000-01-01', '2001-01-01', '1 microsecond')\0");
    for client in &mut crowd {
        client.0.write_all(&sql).await.unwrap();
    }
    for _ in 0..12 {
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        assert_eq!(observer.row("SELECT count(*) FROM shardline.nodes WHERE state = 'up'").await, "3");
    }
}

/// The probe is what ends the flood of a client that has left. A socket with a small window is empty most of the time.
#[tokio::test]
async fn a_client_that_sends_much_and_asks_for_no_reply_is_probed_though_its_socket_is_empty() {
    let cluster = Cluster::start(1).await;
    let mut client = RawClient::connect(&cluster).await;
    for message in [b"H", b"d"] {
        client.0.write_all(&framed(message).repeat(150)).await.unwrap();
        assert_eq!(client.reply().await.unwrap().0, b'S');
    }
    assert_eq!(client.ask(&[b"QSELECT 1\0"]).await, "T D:1 C:SELECT 1 Z:I");
}

/// It takes a ParameterStatus during a COPY for a broken connection.
#[tokio::test]
async fn gos_lib_pq_is_probed_with_a_notice() {
    let cluster = Cluster::start(1).await;
    let mut client = RawClient::connect_with(&cluster, "datestyle\0ISO, MDY\0").await;
    client.ask(&[b"QCREATE TABLE t (k int)\0"]).await;
    client.0.write_all(&framed(b"QCOPY t FROM STDIN\0")).await.unwrap();
    assert_eq!(client.reply().await.unwrap().0, b'G');
    client.0.write_all(&framed(b"d1\n").repeat(150)).await.unwrap();
    assert_eq!(client.reply().await.unwrap().0, b'N');
    assert_eq!(client.ask(&[b"c"]).await.trim_start_matches("N "), "C:COPY 150 Z:I");
}

/// Or the message of a client that has left would keep its place in the line, and then be carried out.
#[tokio::test]
async fn a_client_whose_long_message_waits_for_room_is_probed() {
    let cluster = Cluster::start_with(1, "--memory 128MiB").await;
    // The node has room for about eight of these, and none of them ever ends.
    let begun = [&b"Q"[..], &1_000_000_u32.to_be_bytes(), &[b' '; 16 << 10]].concat();
    let mut clients = Vec::new();
    for _ in 0..12 {
        let mut client = RawClient::connect(&cluster).await;
        client.0.write_all(&begun).await.unwrap();
        clients.push(client);
    }
    let replies = clients.iter_mut().map(|client| Box::pin(patiently(client.0.read_u8())));
    assert_eq!(futures::future::select_all(replies).await.0.unwrap(), b'S');
}

#[tokio::test]
async fn a_statement_that_is_stopped_in_the_middle_of_a_long_row_sends_its_error_after_that_row() {
    let cluster = Cluster::start_with(1, "--memory 2GiB").await;
    let mut client = RawClient::connect(&cluster).await;
    let sql = b"QCOPY (SELECT repeat('x', 15000000 + i) FROM generate_series(1, 3) i) TO STDOUT\0";
    for _ in 0..5 {
        client.0.write_all(&framed(sql)).await.unwrap();
        assert_eq!(client.reply().await.unwrap().0, b'H');
        // The socket has taken the start of a row, and the node is putting the rest on disk.
        client.cancel().await;
        let replies = client.ask(&[]).await;
        assert!(replies.ends_with("d E:57014 Z:I"), "{replies}");
    }
}
