//! What connections can take on which nobody has logged in.
#![cfg(target_os = "linux")]

use base64::{Engine, prelude::BASE64_STANDARD};
use futures::future::join_all;
use nix::sys::{
    resource::{Resource, getrlimit, setrlimit},
    signal::Signal,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
    process::Command,
};

use crate::{
    gauge::Gauge,
    harness::{Cluster, patiently, shardline},
    memory::REFERENCE,
};

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const UNKNOWN: u8 = 99;
const END_HEADERS: u8 = 4;

fn frame(kind: u8, flags: u8, stream: u32, body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), body].concat()
}

fn call(stream: u32, authorization: &str) -> Vec<u8> {
    let fields = [(":method", "POST"), (":scheme", "http"), (":path", "/a/b"), ("authorization", authorization)];
    let literal = |(name, value): (&str, &str)| {
        [&[0, name.len() as u8], name.as_bytes(), &[value.len() as u8], value.as_bytes()].concat()
    };
    frame(HEADERS, END_HEADERS, stream, &fields.map(literal).concat())
}

/// Silent connections from another address than that of the honest clients.
pub async fn silent_crowd(address: &str, count: usize) -> Vec<TcpStream> {
    let most_files = getrlimit(Resource::RLIMIT_NOFILE).unwrap().1;
    setrlimit(Resource::RLIMIT_NOFILE, most_files.min(1 << 16), most_files).unwrap();
    let mut crowd = Vec::new();
    for _ in 0..count {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 9], 0).into()).unwrap();
        crowd.push(patiently(socket.connect(address.parse().unwrap())).await.unwrap());
    }
    crowd
}

#[tokio::test]
async fn tiny_frames_of_a_call_that_waits_for_its_login_keep_no_buffers_alive() {
    let cluster = Cluster::start_with(1, REFERENCE).await;
    let (gauge, guess) = (Gauge::start(&cluster), format!("Basic {}", BASE64_STANDARD.encode("nobody:wrong")));
    // The first call is refused at once, and the others wait for each other's wrong passwords.
    let calls: Vec<_> = (1..16).map(|at| call(2 * at + 1, &guess)).collect();
    let opening = [PREFACE, &call(1, "none"), &calls.concat()].concat();
    let tiny = [frame(DATA, 0, 31, b"x"), frame(UNKNOWN, 0, 0, &[0; 16 << 10])].concat();
    let round = [tiny.repeat(8), frame(DATA, 0, 1, &[0; 4096])].concat();
    let flood = async |_| {
        let mut stream = TcpStream::connect(cluster.node(1).flight).await?;
        stream.write_all(&opening).await?;
        for _ in 0..400 {
            stream.write_all(&round).await?;
        }
        std::io::Result::Ok(stream)
    };
    // A node that is well stops reading.
    tokio::time::timeout(std::time::Duration::from_secs(8), join_all((0..8).map(flood))).await.ok();
    gauge.assert_within(128);
}

#[tokio::test]
async fn a_flight_client_does_not_wait_behind_the_silent_connections_of_another_address() {
    let cluster = Cluster::start_with(1, REFERENCE).await;
    let crowd = silent_crowd(&cluster.node(1).flight, 600).await;
    // A connection that gets its place is sent the node's settings.
    let mut client = TcpStream::connect(cluster.node(1).flight).await.unwrap();
    patiently(client.read_u8()).await.unwrap();
    let greeted = crowd.iter().filter(|stranger| stranger.try_read(&mut [0]).is_ok_and(|bytes| bytes > 0)).count();
    assert!(greeted < 500, "{greeted} strangers came first");
}

#[tokio::test]
async fn silent_connections_of_another_address_do_not_end_one_to_the_console() {
    let cluster = Cluster::start(1).await;
    let mut client = TcpStream::connect(cluster.node(1).http).await.unwrap();
    let mut crowd = silent_crowd(&cluster.node(1).http, 70).await;
    assert!(patiently(crowd[0].read_u8()).await.is_err());
    client.write_all(b"GET /health HTTP/1.1\r\nhost: localhost\r\n\r\n").await.unwrap();
    assert_eq!(patiently(client.read_u8()).await.unwrap(), b'H');
}

#[tokio::test]
async fn a_burst_from_its_own_address_does_not_end_a_health_check() {
    let cluster = Cluster::start(1).await;
    let address = cluster.node(1).http;
    // The node finds all of them in its backlog at once.
    cluster.signal(1, Signal::SIGSTOP);
    let (mut client, mut burst) = (TcpStream::connect(&address).await.unwrap(), Vec::new());
    client.write_all(b"GET /health HTTP/1.1\r\nhost: localhost\r\n\r\n").await.unwrap();
    for _ in 0..100 {
        burst.push(TcpStream::connect(&address).await.unwrap());
    }
    cluster.signal(1, Signal::SIGCONT);
    assert_eq!(patiently(client.read_u8()).await.unwrap(), b'H');
}

pub async fn node_with_descriptors(limit: usize, memory: &str) -> Cluster {
    let (cluster, mut up) = (Cluster::unstarted(), Command::new("sh"));
    up.args(["-c", &format!("ulimit -n {limit} && exec \"$0\" \"$@\"")]).arg(shardline().as_std().get_program());
    let arguments = format!("up --port 0 --nodes 1 --memory {memory} --threads 1");
    cluster.wait_for_room(&arguments);
    up.arg("cluster").args(arguments.split(' ')).arg("--dir").arg(cluster.dir());
    assert!(up.output().await.unwrap().status.success());
    cluster
}

#[tokio::test]
async fn three_hundred_slow_logins_do_not_turn_one_another_out_at_a_common_limit_on_open_files() {
    let cluster = node_with_descriptors(4096, "1GiB").await;
    let team = silent_crowd(&cluster.node(1).sql, 300).await;
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    assert_eq!(team.iter().filter(|client| client.try_read(&mut [0]).is_ok()).count(), 0);
}

#[tokio::test]
async fn strangers_leave_descriptors_for_sessions_and_files() {
    let cluster = node_with_descriptors(512, "1GiB").await;
    let (node, mut crowds) = (cluster.node(1), Vec::new());
    for address in [&node.sql, &node.flight, &node.listen] {
        crowds.push(silent_crowd(address, 600).await);
    }
    let client = patiently(cluster.connect(1)).await;
    client.run("CREATE TABLE t AS SELECT 1 AS x").await;
    assert_eq!(client.row("SELECT x FROM t").await, "1");
    assert!(!std::fs::read_to_string(node.log).unwrap().contains("cannot accept"));
}
