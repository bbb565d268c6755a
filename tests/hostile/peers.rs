//! The port on which nodes reach each other. The handshake and the frames are spelled out here a second time.

use std::{fs, time::Duration};

use rand::{Rng, rngs::StdRng, seq::IndexedRandom};
use ring::hmac;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use super::{Target, crowd, dice, garbage, mutate, say};
use crate::harness::{Cluster, patiently};

/// From a node that has no id, to whoever listens.
const HELLO: &[u8] = &hello(transport::WIRE.oldest);
const NONCE: &[u8] = b"sixteen  letters";

const OPEN: u64 = 0;
const PART: u64 = 2;
const LAST_MESSAGE: u64 = 4;
const ONE_WAY: u64 = 9;
const PING: u64 = 11;

/// The kind and channel of the frame that goes before a node's first.
const LINEAGE: u8 = 2 << 4 | 13;

/// Raft, the catalog, joining and heartbeats are left out: there, garbage that happens to parse is a member's order.
const SERVICES: [u8; 4] = [3, 4, 6, 7];

const fn hello(version: u16) -> [u8; 19] {
    let [low, high] = version.to_le_bytes();
    [0xd5, low, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, high << 1]
}

fn opening(wishes_tls: bool) -> Vec<u8> {
    [&[0xd6 | u8::from(wishes_tls)], NONCE, HELLO].concat()
}

async fn proven(cluster: &Cluster, wishes_tls: bool) -> TcpStream {
    proven_after(cluster, &opening(wishes_tls)).await
}

async fn proven_after(cluster: &Cluster, opening: &[u8]) -> TcpStream {
    let (address, mut answer) = (cluster.node(1).listen, [0; 33]);
    let mut stream = TcpStream::connect(&address).await.unwrap();
    stream.set_nodelay(true).unwrap();
    stream.write_all(opening).await.unwrap();
    patiently(stream.read_exact(&mut answer)).await.unwrap();
    let sign = |key: &[u8], text: &[u8]| hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), text);
    let key = sign(fs::read(cluster.dir().join("secret")).unwrap().trim_ascii(), b"shardline tags");
    let said = [b"dialer", opening, &answer[..17], address.replace(':', " ").as_bytes()].concat();
    stream.write_all(&sign(key.as_ref(), &said).as_ref()[..16]).await.unwrap();
    stream
}

fn frame(kind: u64, channel: u64, payload: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    for mut number in [channel << 4 | kind, payload.len() as u64] {
        while number >= 0x80 {
            bytes.push(number as u8 | 0x80);
            number >>= 7;
        }
        bytes.push(number as u8);
    }
    bytes.push(crc32fast::hash(&bytes) as u8);
    bytes.extend(payload);
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes
}

/// The checksum of each tells how many frames went before it on its connection.
fn numbered(before: u32, frames: impl IntoIterator<Item = Vec<u8>>) -> Vec<u8> {
    let mut bytes = Vec::new();
    for (number, frame) in (before..).zip(frames) {
        let (rest, checksum) = frame.split_last_chunk().unwrap();
        bytes.extend_from_slice(rest);
        bytes.extend((u32::from_le_bytes(*checksum) ^ number).to_le_bytes());
    }
    bytes
}

async fn skip_lineage(stream: &mut TcpStream) -> std::io::Result<usize> {
    let mut header = [0; 3];
    stream.read_exact(&mut header).await?;
    assert_eq!(header[0], LINEAGE);
    stream.read_exact(&mut vec![0; usize::from(header[1]) + size_of::<u32>()]).await
}

fn call(channel: u64, service: u8, message: &[u8]) -> Vec<Vec<u8>> {
    let parts = message.chunks(32 << 10).map(|part| frame(PART, channel, part)).collect();
    [vec![frame(OPEN, channel, &[service])], parts, vec![frame(LAST_MESSAGE, channel, &[])]].concat()
}

/// A few bytes that come again and again are how a decoder is led ever deeper.
fn message(dice: &mut StdRng) -> Vec<u8> {
    let rounds = *[0, 0, 0, 60_000].choose(dice).unwrap();
    [garbage(dice, 60), garbage(dice, 3).repeat(rounds)].concat()
}

#[tokio::test]
async fn strangers_are_never_answered_and_keep_no_node_out() {
    let (target, mut dice) = (Target::start().await, dice());
    let (address, ping) = (target.cluster.node(1).listen, frame(PING, 0, &[]));
    let mut stream = proven(&target.cluster, false).await;
    stream.write_all(&ping).await.unwrap();
    skip_lineage(&mut stream).await.unwrap();
    assert_eq!(stream.read_u8().await.unwrap(), PING as u8 + 1);

    let attempts =
        [[HELLO, &ping].concat(), [&opening(false), NONCE, &ping].concat(), [&opening(true), NONCE].concat()];
    for round in 0..4000 {
        let bytes = match attempts.get(round % 4) {
            Some(attempt) if round < 4 => attempt.clone(),
            Some(attempt) => mutate(&mut dice, attempt),
            None => garbage(&mut dice, 20_000),
        };
        let (mut stream, mut answer) = (TcpStream::connect(&address).await.unwrap(), Vec::new());
        stream.write_all(&bytes).await.ok();
        stream.shutdown().await.ok();
        patiently(stream.read_to_end(&mut answer)).await.ok();
        assert!([0, 33].contains(&answer.len()), "{}", bytes.escape_ascii());
    }

    let _strangers = crowd(&address, 5000, &[b"", &opening(false)[..9], &opening(true)]).await;
    target.cluster.launcher("restart --node n2").await;
    target.assert_unharmed().await;
}

#[tokio::test]
async fn a_member_that_has_gone_mad_harms_no_other() {
    let (target, mut dice) = (Target::start().await, dice());
    let cluster = &target.cluster;
    let _idle = futures::future::join_all((0..2000).map(|_| proven(cluster, false))).await;
    for round in 0..3000 {
        let service = *SERVICES.choose(&mut dice).unwrap();
        let calls = numbered(0, (0..8).flat_map(|at| call(2 * at, service, &message(&mut dice))));
        let bytes = match round % 6 {
            0 => garbage(&mut dice, 2000),
            1 => {
                let others = [frame(PING, 0, &[]), frame(ONE_WAY, 0, &[1; 30])];
                mutate(&mut dice, &numbered(0, call(0, 6, &[]).into_iter().chain(others)))
            }
            2 => numbered(0, (0..20).map(|_| frame(ONE_WAY, 0, &garbage(&mut dice, 60)))),
            3 => numbered(0, (0..20).map(|_| frame(dice.random_range(1..13), 0, &garbage(&mut dice, 6)))),
            _ => calls,
        };
        say(proven(cluster, round % 60 == 0).await, &bytes).await;
    }

    // Messages that never end, slowly enough to stay within the window, and pings whose answers are never read.
    for service in 0..8 {
        let mut stream = proven(cluster, false).await;
        stream.write_all(&frame(OPEN, 0, &[service])).await.unwrap();
        let (parts, mut window) = (vec![frame(PART, 0, &[1; 32 << 10]); 4], [0; 11]);
        for round in 0..1600 {
            stream.write_all(&numbered(1 + 4 * round, parts.clone())).await.ok();
            let answer = async {
                if round == 0 {
                    skip_lineage(&mut stream).await?;
                }
                stream.read_exact(&mut window).await
            };
            if !matches!(tokio::time::timeout(Duration::from_secs(1), answer).await, Ok(Ok(_))) {
                break;
            }
        }
    }
    let mut stream = proven(cluster, false).await;
    let mut pings = (0..).map(|round| numbered(round << 20, std::iter::repeat_n(frame(PING, 0, &[]), 1 << 20)));
    patiently(async { while stream.write_all(&pings.next().unwrap()).await.is_ok() {} }).await;
    target.assert_unharmed().await;
}

#[tokio::test]
async fn a_member_of_another_version_is_told_ours_and_nothing_else() {
    let (cluster, ours) = (Cluster::start(1).await, transport::WIRE.oldest);
    for version in [ours + 256, ours + 1, ours - 1] {
        let mut stream = proven_after(&cluster, &[&[0xd6], NONCE, &hello(version)].concat()).await;
        stream.write_all(&frame(PING, 0, &[])).await.unwrap();
        stream.shutdown().await.unwrap();
        let mut answer = Vec::new();
        patiently(stream.read_to_end(&mut answer)).await.unwrap();
        assert_eq!(answer, [[15, 2], ours.to_be_bytes()].concat());
    }
    let complaint = format!("version {} of the wire format, and this one speaks version {ours}", ours + 256);
    cluster.until_logged(1, &complaint).await;
}
