//! Whatever arrives at a node's ports, it lives, keeps to its budget and goes on serving.

mod clients;
mod depth;
mod expressions;
mod fairness;
mod hoarding;
mod keys;
mod logins;
mod peers;
mod stops;
mod strangers;
mod threads;
mod widths;

use std::fs;

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt},
    net::TcpStream,
};

use crate::{
    gauge::Gauge,
    harness::{Cluster, Joins, allow_many_files, patiently},
    memory::{REFERENCE, numbers},
    security::certificate,
};

/// Two nodes with a table, a certificate, and a watch on their memory.
struct Target {
    cluster: Cluster,
    gauge: Gauge,
}

impl Target {
    async fn start() -> Self {
        allow_many_files();
        let cluster = Cluster::unstarted();
        let tls = certificate(cluster.dir());
        cluster.launcher(&format!("up --port 0 --nodes 2 {REFERENCE} {tls}")).await;
        numbers(&cluster, 1000).await;
        Self { gauge: Gauge::start(&cluster), cluster }
    }

    async fn assert_serves(&self) {
        for (node, way) in
            [1, 2].into_iter().flat_map(|node| [(node, Joins::SendRows), (node, Joins::ReadLocalReplicas)])
        {
            let client = patiently(self.cluster.connect(node)).await.joining(way).await;
            assert_eq!(client.row("SELECT count(*) FROM t a JOIN t b ON a.s = b.s").await, "1000");
        }
    }

    /// A panic is caught, but it is a bug, and it lets an attacker fill the log.
    async fn assert_unharmed(self) {
        self.assert_serves().await;
        self.gauge.assert_within(128);
        for node in self.cluster.nodes() {
            assert!(!fs::read_to_string(node.log).unwrap().contains("panicked"));
        }
    }
}

/// `FUZZ_SEED=n` tries other inputs.
fn dice() -> StdRng {
    StdRng::seed_from_u64(std::env::var("FUZZ_SEED").map_or(1, |seed| seed.parse().unwrap()))
}

/// Mostly small numbers, which get further into a decoder than any others.
fn garbage(dice: &mut StdRng, most_bytes: usize) -> Vec<u8> {
    let highest = *[1, 3, 12, 255].choose(dice).unwrap();
    (0..dice.random_range(0..=most_bytes)).map(|_| dice.random_range(0..=highest)).collect()
}

fn mutate(dice: &mut StdRng, bytes: &[u8]) -> Vec<u8> {
    const LENGTHS: [u32; 8] = [0, 3, 4, 0xffff, 0x0010_0000, 0x7fff_ffff, 0x8000_0000, 0xffff_ffff];
    let mut bytes = bytes.to_vec();
    for _ in 0..dice.random_range(1..=3) {
        let at = dice.random_range(0..=bytes.len());
        let until = |count: usize| bytes.len().min(at + count);
        let (end, new) = match dice.random_range(0..6) {
            0 => (until(1), vec![dice.random()]),
            1 => (until(1), vec![dice.random_range(0..3)]),
            2 => (until(4), LENGTHS.choose(dice).unwrap().to_be_bytes().into()),
            3 => (until(dice.random_range(1..20)), Vec::new()),
            4 => (at, bytes[at..until(dice.random_range(1..40))].into()),
            _ => (at, garbage(dice, 20)),
        };
        bytes.splice(at..end, new);
    }
    bytes
}

/// Sends the bytes and the end of the stream, and waits until the node, too, is done with the connection.
async fn say(stream: impl AsyncRead + AsyncWrite, bytes: &[u8]) {
    let ((mut reader, mut writer), mut nowhere) = (tokio::io::split(stream), tokio::io::sink());
    let send = async {
        writer.write_all(bytes).await.ok();
        writer.shutdown().await.ok()
    };
    patiently(futures::future::join(send, tokio::io::copy(&mut reader, &mut nowhere))).await.1.ok();
}

/// Connections that each say one of `openings`, and then nothing.
async fn crowd(address: &str, count: usize, openings: &[&[u8]]) -> Vec<TcpStream> {
    let mut crowd = Vec::new();
    for opening in openings.iter().cycle().take(count) {
        let mut stream = patiently(TcpStream::connect(address)).await.unwrap();
        stream.write_all(opening).await.ok();
        crowd.push(stream);
    }
    crowd
}
