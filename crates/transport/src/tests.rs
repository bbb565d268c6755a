//! Nodes talking over real sockets.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    task::{Context, Poll},
    time::Duration,
};

use bytes::Bytes;
use model::{Error, NodeId, Result, SqlState};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::mpsc,
    time::{sleep, timeout},
};

use crate::{
    Carrier, Channel, Delivery, Link, OneWayHandler, Pipe, Service, Transport, UNIDENTIFIED, channel::WINDOW_BYTES,
};

const A: NodeId = NodeId(1);
const B: NodeId = NodeId(2);

fn node(cluster: u128, id: NodeId) -> Transport {
    let transport = Transport::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
    transport.identify(cluster, id);
    transport.serve_calls(Service::Catalog, async |from, divisor: u32| {
        Ok((from, 100_u32.checked_div(divisor).ok_or(Error::new(SqlState::DIVISION_BY_ZERO, "no"))?))
    });
    transport
}

fn pair() -> (Transport, Transport) {
    let (a, b) = (node(7, A), node(7, B));
    a.set_address(B, b.local_address());
    (a, b)
}

async fn divide(from: &Transport, to: NodeId, divisor: u32) -> Result<(NodeId, u32)> {
    from.call(to, Service::Catalog, &divisor).await
}

fn accepted(transport: &Transport, service: Service) -> mpsc::Receiver<Channel> {
    let (channels, accepted) = mpsc::channel(1);
    transport.serve(service, move |_, channel| {
        let channels = channels.clone();
        async move { drop(channels.send(channel).await) }
    });
    accepted
}

#[tokio::test]
async fn calls_reach_a_peer_ourselves_and_a_bare_address() {
    let (a, b) = pair();
    assert_eq!(divide(&a, B, 4).await, Ok((A, 25)));
    assert_eq!(divide(&a, A, 5).await, Ok((A, 20)));
    assert_eq!(divide(&a, B, 0).await.unwrap_err().state, SqlState::DIVISION_BY_ZERO);
    // B knows no address, so this can only have taken A's connection.
    assert_eq!(divide(&b, A, 2).await, Ok((B, 50)));
    let stranger = Transport::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
    assert_eq!(stranger.call_address(b.local_address(), Service::Catalog, &1_u32).await, Ok((UNIDENTIFIED, 100_u32)));
    assert_eq!(a.call::<_, ()>(B, Service::Query, &()).await.unwrap_err().culprit, Some(B));
}

#[tokio::test]
async fn another_cluster_or_node_at_the_address_is_refused() {
    let a = node(7, A);
    for impostor in [node(8, B), node(7, NodeId(3))] {
        a.set_address(B, impostor.local_address());
        assert_eq!(divide(&a, B, 1).await.unwrap_err().culprit, Some(B));
    }
}

#[tokio::test]
async fn a_peer_whose_link_refuses_is_reached_through_another_node() {
    let (a, b, relay) = (node(7, A), node(7, B), node(7, NodeId(3)));
    b.serve_calls(Service::Shards, async |from, bytes: Bytes| Ok((from, bytes)));
    // To A, this is a firewall that rejects whatever it sends to B.
    a.set_address(B, ([127, 0, 0, 1], 1).into());
    a.set_address(relay.me(), relay.local_address());
    relay.set_address(B, b.local_address());
    let is_reached = async {
        while divide(&a, B, 4).await != Ok((A, 25)) {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(Duration::from_secs(60), is_reached).await.unwrap();
    // Several windows, both ways at once.
    let large = Bytes::from_iter((0..5 * WINDOW_BYTES).map(|at| (at % 251) as u8));
    let echo = async || a.call::<_, (NodeId, Bytes)>(B, Service::Shards, &large).await == Ok((A, large.clone()));
    assert_eq!(tokio::join!(echo(), echo(), echo()), (true, true, true));
    relay.close();
    assert_eq!(divide(&a, B, 4).await.unwrap_err().culprit, Some(B));
}

#[tokio::test]
async fn messages_of_any_size_arrive_in_order_and_then_end() {
    let (a, b) = pair();
    for (service, to) in [(Service::Query, &b), (Service::Shards, &b), (Service::Raft, &b), (Service::Shards, &a)] {
        let mut accepted = accepted(to, service);
        let sizes = [0, 1, 32 << 10, (32 << 10) + 1, 5 << 20, 0, 9];
        let messages = sizes.map(|size: usize| (0..size).map(|at| (at % 251) as u8).collect::<Bytes>());
        let (mut channel, sent) = (a.open(to.me(), service), messages.clone());
        tokio::spawn(async move {
            for message in sent {
                channel.send(message).await.unwrap();
            }
        });
        let mut channel = accepted.recv().await.unwrap();
        for message in messages {
            assert_eq!(channel.recv().await, Ok(Some(message)));
        }
        assert_eq!(channel.recv().await, Ok(None));
    }
}

#[tokio::test]
async fn an_unread_channel_stops_only_its_own_sender_and_outlives_the_timeout() {
    let (a, b) = pair();
    let mut accepted = accepted(&b, Service::Shards);
    let (mut channel, sent_bytes) = (a.open(B, Service::Shards), Arc::new(AtomicUsize::new(0)));
    let counter = sent_bytes.clone();
    let sending = tokio::spawn(async move {
        while channel.send(vec![0; 1000].into()).await.is_ok() {
            counter.fetch_add(1000, SeqCst);
        }
    });
    let unread = accepted.recv().await.unwrap();
    sleep(Duration::from_secs(5)).await;
    assert_eq!(divide(&a, B, 4).await, Ok((A, 25)));
    assert!(sent_bytes.load(SeqCst) <= WINDOW_BYTES && !sending.is_finished());
    drop(unread);
    sending.await.unwrap();
}

#[tokio::test]
async fn a_dead_peer_is_an_error_and_a_restarted_one_answers() {
    let (a, b) = pair();
    let mut accepted = accepted(&b, Service::Query);
    let mut channel = a.open(B, Service::Query);
    channel.send(Bytes::new()).await.unwrap();
    let _open = accepted.recv().await;
    b.close();
    assert_eq!(channel.recv().await.unwrap_err().culprit, Some(B));
    let b = node(7, B);
    a.set_address(B, b.local_address());
    assert_eq!(divide(&a, B, 4).await, Ok((A, 25)));
}

#[tokio::test]
async fn a_first_call_takes_a_few_bytes_and_a_silent_peer_fails_it() {
    let (a, paused) = (node(7, A), TcpListener::bind("127.0.0.1:0").await.unwrap());
    a.set_address(B, paused.local_addr().unwrap());
    assert_eq!(divide(&a, B, 4).await.unwrap_err().culprit, Some(B));
    let mut bytes = Vec::new();
    paused.accept().await.unwrap().0.read_to_end(&mut bytes).await.unwrap();
    let (hello, open, request, ping, checks) = (19 + 4, 3, 3, 2, 5);
    assert_eq!(bytes.len(), hello + open + request + ping + 3 * checks);
}

#[tokio::test]
async fn a_hello_that_is_damaged_on_its_way_is_not_believed() {
    let (a, b, switch) = (node(7, A), node(7, B), TcpListener::bind("127.0.0.1:0").await.unwrap());
    a.set_address(B, switch.local_addr().unwrap());
    let carry = async {
        loop {
            let (mut near, mut hello) = (switch.accept().await.unwrap().0, [0; 19]);
            let mut far = tokio::net::TcpStream::connect(b.local_address()).await.unwrap();
            near.read_exact(&mut hello).await.unwrap();
            // The last byte of the dialer's id.
            hello[13] ^= 0x40;
            tokio::io::AsyncWriteExt::write_all(&mut far, &hello).await.unwrap();
            tokio::io::copy_bidirectional(&mut near, &mut far).await.ok();
        }
    };
    tokio::select! {
        answer = divide(&a, B, 4) => assert_eq!(answer.unwrap_err().culprit, Some(B)),
        () = carry => {}
    }
}

#[tokio::test]
async fn a_node_that_was_stalled_itself_blames_nobody() {
    let (a, b) = pair();
    let mut accepted = accepted(&b, Service::Query);
    let mut channel = a.open(B, Service::Query);
    channel.send(Bytes::new()).await.unwrap();
    let mut other_end = accepted.recv().await.unwrap();
    let stalls = [&a, &b].map(|node| node.io_runtime().spawn(async { std::thread::sleep(Duration::from_secs(5)) }));
    for stall in stalls {
        stall.await.unwrap();
    }
    sleep(Duration::from_secs(1)).await;
    other_end.send("here".into()).await.unwrap();
    assert_eq!(channel.recv().await, Ok(Some("here".into())));
}

struct Lengths(mpsc::Sender<usize>);

impl OneWayHandler for Lengths {
    fn receive(&self, _: NodeId, message: Bytes) {
        self.0.try_send(message.len()).unwrap();
    }

    fn lost(&self, _: NodeId, _: &Error) {}
}

#[tokio::test]
async fn unsent_one_way_messages_are_capped_and_a_note_passes_them() {
    const MESSAGE_BYTES: usize = 100 << 10;
    let (a, b) = pair();
    let (lengths, mut received) = mpsc::channel(8);
    let handler: Arc<dyn OneWayHandler> = Arc::new(Lengths(lengths));
    b.serve_one_way(Arc::downgrade(&handler));
    let (resume, resumed) = std::sync::mpsc::sync_channel::<()>(0);
    a.io_runtime().spawn(async move { resumed.recv() });

    let link = a.link(B);
    let send = || timeout(Duration::ZERO, link.send_one_way(b"head", vec![0; MESSAGE_BYTES - 4].into()));
    assert_eq!([send().await.is_ok(), send().await.is_ok(), send().await.is_ok()], [true, true, false]);
    link.note("note".into()).unwrap();
    drop(resume);
    for length in [4, MESSAGE_BYTES, MESSAGE_BYTES] {
        assert_eq!(received.recv().await, Some(length));
    }
}

struct Losses(mpsc::Sender<NodeId>);

impl OneWayHandler for Losses {
    fn receive(&self, _: NodeId, _: Bytes) {}

    fn lost(&self, peer: NodeId, _: &Error) {
        self.0.try_send(peer).unwrap();
    }
}

#[tokio::test]
async fn a_connection_on_which_a_process_only_listened_ends_when_that_is_replaced() {
    let (a, b) = pair();
    let ((lengths, mut received), (losses, mut lost)) = (mpsc::channel(8), mpsc::channel(8));
    let handlers: [Arc<dyn OneWayHandler>; 2] = [Arc::new(Losses(losses)), Arc::new(Lengths(lengths))];
    a.serve_one_way(Arc::downgrade(&handlers[0]));
    b.serve_one_way(Arc::downgrade(&handlers[1]));
    a.incarnate();
    let first = b.incarnate();
    a.fence(B, first);
    a.link(B).note("note".into()).unwrap();
    assert_eq!(received.recv().await, Some(4));

    a.fence(B, model::Incarnation { number: first.number + 1, ..first });
    assert_eq!(timeout(Duration::from_secs(20), lost.recv()).await, Ok(Some(B)));
}

/// As on a crowded link, where TCP backs off: one connection carries nothing for longer than a dead peer is given.
#[tokio::test]
async fn a_stalled_connection_to_a_living_peer_is_waited_for() {
    let (a, b) = pair();
    let (proxy, peer) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), b.local_address());
    a.set_address(B, proxy.local_addr().unwrap());
    tokio::spawn(async move {
        let mut stall = Duration::from_secs(6);
        while let Ok((mut near, _)) = proxy.accept().await {
            let stall = std::mem::take(&mut stall);
            tokio::spawn(async move {
                sleep(stall).await;
                tokio::io::copy_bidirectional(&mut near, &mut TcpStream::connect(peer).await?).await
            });
        }
    });
    assert!(divide(&a, B, 1).await.is_ok());
}

/// The old machine is switched off, so it neither answers nor refuses. The new one answers every probe.
#[tokio::test]
async fn a_connection_to_where_a_peer_was_is_given_up_and_the_peer_is_not_blamed() {
    let (a, b) = (node(7, A), node(7, B));
    let switched_off = TcpListener::bind("127.0.0.1:0").await.unwrap();
    a.set_address(B, switched_off.local_addr().unwrap());
    let mut channel = a.open(B, Service::Query);
    channel.send(Bytes::new()).await.unwrap();
    a.set_address(B, b.local_address());
    let error = timeout(timeouts::PROMISED_DELAY, channel.recv()).await.expect("it still waits").unwrap_err();
    assert!(error.message.contains("moved"), "{error}");
    assert!(!a.health().is_suspected(B));
    assert_eq!(divide(&a, B, 4).await, Ok((A, 25)));
}

/// A listener whose backlog is full drops the first packet of each dial, as a cut does.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_dial_ends_when_nobody_waits_for_it_any_longer() {
    let (a, socket) = (node(7, A), tokio::net::TcpSocket::new_v4().unwrap());
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let listener = socket.listen(0).unwrap();
    let _queued = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let channel = a.open_address(listener.local_addr().unwrap(), Service::Catalog);
    let connection = a.0.connections(|_| true).remove(0);
    drop(channel);
    while connection.state.lock().failure.is_none() {
        sleep(Duration::from_millis(10)).await;
    }
    let failure = connection.state.lock().failure.clone().unwrap();
    assert!(!failure.message.contains("timed out") && !failure.message.contains("not answer"), "{failure}");
}

/// As TCP does when a packet is too large for the path: nothing arrives from that packet on.
async fn copy_until_longer(limit: usize, mut from: impl AsyncRead + Unpin, mut to: impl AsyncWrite + Unpin) {
    let mut packet = vec![0; 64 << 10];
    while let Ok(length @ 1..) = from.read(&mut packet).await {
        if length > limit {
            return drop(tokio::io::copy(&mut from, &mut tokio::io::sink()).await);
        }
        drop(to.write_all(&packet[..length]).await);
    }
}

#[tokio::test]
async fn a_link_that_loses_only_large_packets_in_either_direction_is_gone_around() {
    for (limit_out, limit_back) in [(1000, usize::MAX), (usize::MAX, 1000)] {
        let (a, b, relay) = (node(7, A), node(7, B), node(7, NodeId(3)));
        b.serve_calls(Service::Shards, async |_, bytes: Bytes| Ok(bytes));
        let (link, peer) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), b.local_address());
        a.set_address(B, link.local_addr().unwrap());
        a.set_address(relay.me(), relay.local_address());
        relay.set_address(B, peer);
        tokio::spawn(async move {
            while let (Ok((near, _)), Ok(far)) = (link.accept().await, TcpStream::connect(peer).await) {
                let ((from_near, to_near), (from_far, to_far)) = (near.into_split(), far.into_split());
                tokio::spawn(copy_until_longer(limit_out, from_near, to_far));
                tokio::spawn(copy_until_longer(limit_back, from_far, to_near));
            }
        });
        let large = Bytes::from(vec![1; 5000]);
        let is_echoed = async { while a.call(B, Service::Shards, &large).await != Ok(large.clone()) {} };
        timeout(timeouts::STALL_LIMIT, is_echoed).await.expect("no detour was taken");
    }
}

#[tokio::test]
async fn a_witness_of_another_nodes_link_does_not_doubt_its_own() {
    let (a, b) = pair();
    // Each tick clears the flag, so one look could miss it.
    for _ in 0..5 {
        assert!(crate::relay::probe(&Arc::downgrade(&a.0), b.local_address(), B, crate::relay::Reach::Direct).await);
        assert!(!b.0.was_probed.load(SeqCst));
    }
}

/// Nothing ever comes back on it.
struct Mute(Delivery);

impl Carrier for Mute {
    fn delivery(&self) -> Delivery {
        self.0
    }
}

impl Pipe for Mute {
    fn write(&self, _: Vec<u8>) {}

    fn poll_read(&self, _: &mut Context) -> Poll<std::io::Result<Vec<u8>>> {
        Poll::Pending
    }
}

#[tokio::test]
async fn a_one_way_message_that_stalls_is_found_lost_though_nobody_watches() {
    let [acknowledged, on_its_way, stalled] =
        [Delivery::Acknowledged, Delivery::OnTheirWay, Delivery::Stalled].map(|delivery| {
            let a = Transport::over_pipes(([10, 0, 0, 1], 1).into(), move |_| Mute(delivery));
            a.identify(7, A);
            a.set_address(B, ([10, 0, 0, 2], 1).into());
            let link = a.link(B);
            link.note("rows".into()).unwrap();
            (link, a)
        });
    let is_lost = |(link, _): &(Link, Transport)| link.0.state.lock().failure.is_some();
    let found_lost = async {
        while !is_lost(&stalled) {
            sleep(timeouts::CONNECTION_TICK).await;
        }
    };
    timeout(timeouts::UNACKNOWLEDGED_LIMIT, found_lost).await.unwrap();
    sleep(timeouts::CONNECTION_TICK).await;
    assert!(!is_lost(&acknowledged) && !is_lost(&on_its_way));
}

#[tokio::test]
async fn an_unhurried_close_arrives_with_the_next_message_or_by_itself() {
    let (a, b) = pair();
    let mut accepted = accepted(&b, Service::Query);
    for is_followed in [true, false] {
        let (mut sender, receiver) = a.open(B, Service::Query).split();
        sender.send(Bytes::new()).await.unwrap();
        let mut other_end = accepted.recv().await.unwrap();
        assert_eq!(other_end.recv().await, Ok(Some(Bytes::new())));
        sender.close_without_hurry();
        drop((sender, receiver));
        let mut patience = timeouts::SILENCE_LIMIT;
        if is_followed {
            divide(&a, B, 1).await.unwrap();
            patience = Duration::ZERO;
        }
        assert_eq!(timeout(patience, other_end.recv()).await, Ok(Ok(None)));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn threads_that_write_for_themselves_share_a_socket_with_those_that_do_not() {
    let (a, b) = pair();
    b.serve(Service::Query, async |_, mut channel| {
        while let Ok(Some(message)) = channel.recv().await {
            crate::writing_here(channel.send(message)).await.unwrap();
        }
    });
    let talk = async |mut channel: Channel| {
        for round in 0..2000_usize {
            // Some are too long for one write.
            let message = Bytes::from(vec![round as u8; if round % 100 == 0 { 200_000 } else { round }]);
            channel.send(message.clone()).await.unwrap();
            assert_eq!(channel.recv().await, Ok(Some(message)));
        }
    };
    let start = |task| match talk(a.open(B, Service::Query)) {
        talk if task % 3 == 0 => tokio::spawn(talk),
        talk => tokio::spawn(crate::writing_here(talk)),
    };
    for task in (0..8).map(start).collect::<Vec<_>>() {
        task.await.unwrap();
    }
    // Nor is a connection at rest ticked.
    while !a.0.active.lock().is_empty() {
        sleep(Duration::from_millis(50)).await;
    }
}
