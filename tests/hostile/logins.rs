//! Guessed passwords, crowds of logins, and floods of the log.

use std::{
    fs,
    time::{Duration, Instant},
};

use base64::{Engine, prelude::BASE64_STANDARD};
use futures::future::join_all;
use nix::sys::signal::Signal;
use tokio::io::AsyncWriteExt;

use crate::{
    harness::{Cluster, eventually, refusal},
    monitoring::ask,
    raw_client::{RawClient, framed},
    users::log_in,
};

fn log(cluster: &Cluster) -> String {
    fs::read_to_string(cluster.node(1).log).unwrap()
}

pub async fn console_login(cluster: &Cluster, user: &str, password: &str) -> (u16, String) {
    let credentials = BASE64_STANDARD.encode(format!("{user}:{password}"));
    ask(&cluster.node(1).http, "POST /api/login", &format!("authorization: Basic {credentials}\r\n")).await
}

/// Only a least time is asserted, which no busy machine can break.
#[tokio::test]
async fn guesses_are_logged_and_wait_for_one_another_across_listeners() {
    let cluster = Cluster::start(1).await;
    let began = Instant::now();
    let (by_sql, by_console) = tokio::join!(
        join_all((0..10).map(|_| log_in(&cluster, 1, "shardline", "guess"))),
        join_all((0..10).map(|_| console_login(&cluster, "shardline", "guess"))),
    );
    assert!(began.elapsed() >= Duration::from_millis(1900));
    assert!(by_sql.into_iter().all(|outcome| refusal(outcome).code().code() == "28P01"));
    assert!(by_console.iter().all(|(status, _)| *status == 401));
    assert_eq!(console_login(&cluster, "shardline", &cluster.password()).await.0, 200);
    // Lines are written in order.
    assert_eq!(cluster.connect(1).await.state("SELECT * FROM last_line").await, "42P01");
    cluster.until_logged(1, "last_line").await;
    assert_eq!(log(&cluster).matches("a login was refused from=127.0.0.1 user=\"shardline\"").count(), 20);
}

#[tokio::test]
async fn a_user_who_logs_in_again_and_again_logs_out_nobody_else() {
    let cluster = Cluster::start(1).await;
    cluster.connect(1).await.run("CREATE USER hog PASSWORD 'hog' RIGHTS read").await;
    let me = async |token: &str| {
        ask(&cluster.node(1).http, "GET /api/me", &format!("authorization: Bearer {}\r\n", token.trim_matches('"')))
            .await
            .0
    };
    let admin = console_login(&cluster, "shardline", &cluster.password()).await.1;
    let first = console_login(&cluster, "hog", "hog").await.1;
    for _ in 0..300 {
        assert_eq!(console_login(&cluster, "hog", "hog").await.0, 200);
    }
    assert_eq!([me(&admin).await, me(&first).await], [200, 401]);
}

#[tokio::test]
async fn a_token_shows_nothing_on_a_node_that_has_yet_to_hear_of_nologin() {
    let cluster = Cluster::start(3).await;
    let admin = cluster.connect(2).await;
    admin.run("CREATE USER ann PASSWORD 'pw' RIGHTS admin").await;
    let token = console_login(&cluster, "ann", "pw").await.1.replace('"', "");
    let (http, headers) = (cluster.node(1).http, format!("authorization: Bearer {token}\r\n"));
    assert_eq!(ask(&http, "GET /api/views/tables", &headers).await.0, 200);
    cluster.signal(1, Signal::SIGSTOP);
    admin.run("ALTER USER ann NOLOGIN").await;
    let resume = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        cluster.signal(1, Signal::SIGCONT);
    };
    let ((status, answer), ()) = tokio::join!(ask(&http, "GET /api/views/tables", &headers), resume);
    assert_ne!(status, 200, "{answer}");
}

#[tokio::test]
async fn a_flood_of_errors_is_counted_in_the_log_and_hides_no_other_line() {
    const ERRORS: usize = 20_000;
    let cluster = Cluster::start(1).await;
    let mut client = RawClient::connect(&cluster).await;
    for _ in 0..ERRORS / 200 {
        client.0.write_all(&framed(b"Qx\0").repeat(200)).await.unwrap();
        for _ in 0..200 {
            assert_eq!(client.ask(&[]).await, "E:42601 Z:I");
        }
    }
    client.ask(&[b"QSELECT * FROM nowhere\0"]).await;
    let written = || log(&cluster).matches("a statement was not understood").count();
    let number = |line: &str| line.split_once("lines=")?.1.split(' ').next()?.parse::<usize>().ok();
    let dropped = || log(&cluster).lines().filter_map(number).sum::<usize>();
    eventually("every line is written or counted", async || written() + dropped() == ERRORS).await;
    assert!(written() < ERRORS / 2);
    cluster.until_logged(1, "nowhere").await;
}

#[tokio::test]
async fn floods_of_several_kinds_write_little_more_than_one() {
    let cluster = Cluster::start(1).await;
    let (mut client, started) = (RawClient::connect(&cluster).await, std::time::Instant::now());
    let padding = "a".repeat(200);
    let kinds = ["x".into(), format!("SELECT * FROM {padding}")];
    let messages = kinds.map(|sql: String| framed(format!("Q{sql}\0").as_bytes())).concat();
    for _ in 0..2000 {
        client.0.write_all(&messages).await.unwrap();
        for _ in 0..2 {
            client.ask(&[]).await;
        }
    }
    let most_bytes = (192 << 10) + (6 << 10) * (started.elapsed().as_secs() as usize + 1);
    assert!(log(&cluster).len() < most_bytes, "{}", log(&cluster).len());
}
