//! What a stranger on the network can and cannot do.

use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
};

use bytes::Bytes;
use model::{NodeId, Result};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    task::JoinHandle,
};

use crate::{
    Secret, Service, Transport, UNIDENTIFIED,
    frame::{Frame, Hello, Kind},
};

const HELLO: Hello =
    Hello { version: crate::WIRE.oldest, cluster: 0, from: UNIDENTIFIED, to: UNIDENTIFIED, urgent: false };

/// A node that echoes calls, and counts them.
struct Echo {
    transport: Transport,
    address: SocketAddr,
    calls: Arc<AtomicUsize>,
}

fn secret(letter: u8, encrypt: bool) -> Arc<Secret> {
    Arc::new(Secret::new(&[letter; 32], encrypt).unwrap())
}

impl Echo {
    fn new(secret: Option<Arc<Secret>>) -> Self {
        let transport = Transport::bind(([127, 0, 0, 1], 0).into(), secret).unwrap();
        let calls = Arc::new(AtomicUsize::new(0));
        let counted = calls.clone();
        transport.serve_calls(Service::Join, move |_: NodeId, text: Bytes| {
            counted.fetch_add(1, SeqCst);
            async { Ok(text) }
        });
        Self { address: transport.local_address(), transport, calls }
    }

    async fn call(&self, address: SocketAddr, text: &Bytes) -> Result<Bytes> {
        self.transport.call_address(address, Service::Join, text).await
    }
}

/// Passes one connection on to `to`, and gives what its dialer sent.
async fn tap(to: SocketAddr) -> (SocketAddr, JoinHandle<Vec<u8>>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let tapping = async move {
        let (mut near, mut back) = listener.accept().await.unwrap().0.into_split();
        let (mut far, mut forth) = TcpStream::connect(to).await.unwrap().into_split();
        tokio::spawn(async move { tokio::io::copy(&mut far, &mut back).await });
        let mut heard = Vec::new();
        while let Ok(count @ 1..) = near.read_buf(&mut heard).await {
            let _ = forth.write_all(&heard[heard.len() - count..]).await;
        }
        heard
    };
    (address, tokio::spawn(tapping))
}

fn call_frames() -> Vec<u8> {
    let mut bytes = Vec::new();
    Frame::new(Kind::Open, 0, vec![Service::Join as u8].into()).write(&mut 0, &mut bytes);
    Frame::new(Kind::LastMessage, 0, model::encode("the plans")).write(&mut 1, &mut bytes);
    bytes
}

/// All that a true node sends for one call, as somebody on the path would see it.
async fn overhear(dialer: &Secret, node: &Echo) -> Vec<u8> {
    let (address, heard) = tap(node.address).await;
    let mut proven = dialer.dial(TcpStream::connect(address).await.unwrap(), node.address, HELLO).await.unwrap();
    proven.unsent.extend(call_frames());
    proven.seal.iter_mut().for_each(|seal| seal.encrypt(&mut proven.unsent).unwrap());
    proven.stream.write_all(&proven.unsent).await.unwrap();
    proven.stream.read_u8().await.unwrap();
    drop(proven);
    heard.await.unwrap()
}

async fn is_hung_up_on(mut stream: TcpStream, bytes: &[u8]) {
    stream.write_all(bytes).await.unwrap();
    let _ = stream.read_to_end(&mut Vec::new()).await;
}

#[tokio::test]
async fn only_those_with_the_same_secret_are_heard_or_believed() {
    let text: Bytes = (0..3_000_000).map(|at| (at % 251) as u8).collect();
    let ours = [false, true].map(|encrypt| Echo::new(Some(secret(b'a', encrypt))));
    for stranger in [Echo::new(None), Echo::new(Some(secret(b'b', false))), Echo::new(Some(secret(b'b', true)))] {
        for node in &ours {
            assert!(
                stranger.call(node.address, &text).await.is_err() && node.call(stranger.address, &text).await.is_err()
            );
            assert_eq!(node.calls.load(SeqCst) + stranger.calls.load(SeqCst), 0);
        }
    }
    for (from, to) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        assert!(ours[from].call(ours[to].address, &text).await.unwrap() == text);
    }
}

#[tokio::test]
async fn a_proof_cannot_be_replayed_echoed_or_passed_on() {
    let (node, other) = (Echo::new(Some(secret(b'a', false))), Echo::new(Some(secret(b'a', false))));
    let heard = overhear(&secret(b'a', false), &node).await;
    is_hung_up_on(TcpStream::connect(node.address).await.unwrap(), &heard).await;

    let (mut stream, mut answer) = (TcpStream::connect(node.address).await.unwrap(), [0; 33]);
    stream.write_all(&heard[..17 + Hello::BYTES]).await.unwrap();
    stream.read_exact(&mut answer).await.unwrap();
    is_hung_up_on(stream, &[&answer[17..], &call_frames()].concat()).await;

    for dialer in [&node, &other] {
        assert!(dialer.call(tap(node.address).await.0, &Bytes::new()).await.is_err());
    }
    assert_eq!(node.calls.load(SeqCst), 1);
}

#[tokio::test]
async fn frames_are_hidden_if_either_end_wishes_it() {
    for (dialer, acceptor) in [(false, false), (false, true), (true, false), (true, true)] {
        let node = Echo::new(Some(secret(b'a', acceptor)));
        let heard = overhear(&secret(b'a', dialer), &node).await;
        assert_eq!(heard.windows(9).any(|bytes| bytes == b"the plans"), !dialer && !acceptor);
        assert_eq!(node.calls.load(SeqCst), 1);
    }
}

#[tokio::test]
async fn whole_frames_that_are_repeated_left_out_or_swapped_end_their_connection() {
    let (node, message, mut written) = (Echo::new(None), model::encode("abc"), 0);
    let mut encode = |kind, payload: &[u8]| {
        let mut bytes = Vec::new();
        Frame::new(kind, 0, Bytes::copy_from_slice(payload)).write(&mut written, &mut bytes);
        bytes
    };
    let mut frames = vec![encode(Kind::Open, &[Service::Join as u8])];
    frames.extend(message.chunks(1).map(|part| encode(Kind::Part, part)));
    frames.push(encode(Kind::LastMessage, b""));
    for (order, calls) in
        [(&[0, 1, 2, 2, 3, 4, 5][..], 0), (&[0, 1, 3, 4, 5], 0), (&[0, 1, 3, 2, 4, 5], 0), (&[0, 1, 2, 3, 4, 5], 1)]
    {
        let (mut stream, mut bytes) = (TcpStream::connect(node.address).await.unwrap(), Vec::new());
        HELLO.write(&mut bytes);
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        bytes.extend(order.iter().flat_map(|&at| &frames[at]));
        stream.write_all(&bytes).await.unwrap();
        let is_answered = stream.read_u8().await.is_ok();
        assert_eq!((is_answered, node.calls.load(SeqCst)), (calls == 1, calls), "{order:?}");
    }
}

#[tokio::test]
async fn a_message_beyond_the_limit_ends_its_connection() {
    let (node, caller) = (Echo::new(None), Echo::new(None));
    node.transport.limit_messages(1 << 20);
    for (bytes, fits) in [(900_000, true), (1_100_000, false), (900_000, true)] {
        assert_eq!(caller.call(node.address, &vec![0; bytes].into()).await.is_ok(), fits);
    }
}

/// Run it with no `MODE`, `MODE=proof` and `MODE=tls`, alone in a network namespace,
/// so that the kernel's counters are its own. Both ends are in this process.
#[tokio::test]
#[ignore = "measures, and asserts nothing"]
async fn what_a_connection_costs() {
    const CONNECTIONS: usize = 800;
    let numbers = || {
        let field = |file: &str, line: &str, at: usize| -> f64 {
            let text = std::fs::read_to_string(file).unwrap();
            text.lines().find(|it| it.contains(line)).unwrap().split_whitespace().nth(at).unwrap().parse().unwrap()
        };
        let threads = std::fs::read_dir("/proc/self/task").unwrap().map(|task| task.unwrap().path().join("schedstat"));
        let cpu_micros = threads.map(|file| field(file.to_str().unwrap(), "", 0) / 1e3).sum::<f64>();
        let traffic = |at| field("/proc/self/net/dev", "lo:", at);
        [traffic(1), traffic(2), cpu_micros, field("/proc/self/status", "RssAnon", 1) * 1024.0]
    };
    let mode = std::env::var("MODE").unwrap_or_default();
    let secret = (!mode.is_empty()).then(|| secret(b'a', mode == "tls"));
    let (node, caller) = (Echo::new(secret.clone()), Echo::new(secret));
    node.transport.serve(Service::Query, async |_, mut channel| {
        while let Ok(Some(_)) = channel.recv().await {
            channel.send(Bytes::new()).await.unwrap();
        }
    });
    let open = || caller.transport.open_address(node.address, Service::Query);
    let mut channels = Vec::new();
    for (what, bytes) in [("first call", 10), ("small call", 10), ("1 MB", 1_000_000)] {
        let (before, message) = (numbers(), Bytes::from(vec![7; bytes]));
        for at in 0..CONNECTIONS {
            channels.extend((at == channels.len()).then(open));
            channels[at].send(message.clone()).await.unwrap();
            channels[at].recv().await.unwrap();
        }
        let each = numbers().into_iter().zip(before).map(|(after, before)| (after - before) / CONNECTIONS as f64);
        println!("{what}: bytes, packets, CPU µs, memory: {:.1?}", each.collect::<Vec<_>>());
    }
}
