//! Carries a connection through a third node, for two nodes whose own link is lost. `detour` decides when.
//!
//! ```text
//! dialer --Forward(peer)--> relay --Accept--> peer
//! ```
//!
//! A relay whose own link to the peer is lost passes `Forward` on to its relay.
//!
//! Each leg is a channel on an anonymous connection of its own, which is always direct, so tunnels never nest and never
//! hold up other traffic. The relay copies the bytes unread. They are what a socket would carry: a hello, then frames.

use std::{
    convert::Infallible,
    io,
    net::SocketAddr,
    sync::{Arc, Weak},
};

use bytes::Bytes;
use memory::{Account, Reservation};
use model::{Error, NodeId, Result};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{
    Channel, Receiver, Sender, Service,
    channel::WINDOW_BYTES,
    connection::{Connection, Output},
    detour,
    frame::Hello,
    node::TransportNode,
};

/// Tunnels that a node carries for others even when its pool is full. A lost link needs up to four.
const ASSURED_TUNNELS: usize = 16;

/// Further ones need free memory, and all together leave the rest of the pool to statements.
const TUNNELS_POOL_PERCENT: usize = 66;

/// The most nodes that a request passes on its way to the peer, its sender included.
const LONGEST_PATH: usize = 8;

/// Each direction of a tunnel holds two windows of a channel when it stalls.
const TUNNEL_BYTES: usize = 4 * WINDOW_BYTES;

/// A probe and its answer are each longer than an Ethernet packet, so that a link which loses only large packets fails it.
static PROBE_PADDING: Bytes = Bytes::from_static(&[0; 1600]);

/// The first message of a channel to `Service::Relay`.
#[derive(Serialize, Deserialize)]
enum Request {
    /// Answer with any message if you are this node, or could open a tunnel to it.
    Probe { peer: NodeId, reach: Reach },
    /// Pass what follows to this node, and its answers back.
    Forward { peer: NodeId, path: Vec<NodeId> },
    /// What follows is a connection that was dialed to you.
    Accept,
    /// `from` has lost its link to `to`, and goes through `relay`, which names itself when it passes this on.
    Announce { from: NodeId, to: NodeId, relay: Option<NodeId> },
    /// Answer with an empty message if you are this node. Unlike a probe, this takes only small packets.
    Echo(NodeId),
}

/// How far a probe may go.
#[derive(Serialize, Deserialize)]
pub enum Reach {
    /// No further than the address that it is sent to.
    Direct,
    /// On to the peer, but through none of the nodes in `path`, which it has passed. If it `insists`, a receiver that has
    /// no way there looks for one, for the next probe.
    Onward { path: Vec<NodeId>, insists: bool },
}

pub async fn echo(node: &Weak<TransportNode>, peer: NodeId, address: SocketAddr) -> bool {
    let Ok(mut channel) = open(node, address, Request::Echo(peer)).await else { return false };
    matches!(channel.recv().await, Ok(Some(_)))
}

/// Whether `peer` answers, at `address` or through the node there.
pub async fn probe(node: &Weak<TransportNode>, address: SocketAddr, peer: NodeId, reach: Reach) -> bool {
    let Ok(mut channel) = open(node, address, Request::Probe { peer, reach }).await else { return false };
    matches!(channel.recv().await, Ok(Some(_)))
}

/// Tells `peer` to come through the node at `relay` too. If this is lost, it finds that out by itself.
pub async fn announce(node: Weak<TransportNode>, relay: SocketAddr, peer: NodeId) -> Option<()> {
    let from = node.upgrade()?.me();
    tell(&node, relay, Request::Announce { from, to: peer, relay: None }).await
}

/// Keeps the channel until the other end has read it.
async fn tell(node: &Weak<TransportNode>, address: SocketAddr, request: Request) -> Option<()> {
    open(node, address, request).await.ok()?.recv().await.ok().map(drop)
}

/// Carries a new connection's bytes through the node at `relay`, until it ends.
pub async fn dial(node: Weak<TransportNode>, relay: SocketAddr, hello: Hello, connection: Arc<Connection>) {
    let dialing = async {
        let forward = Request::Forward { peer: hello.to, path: vec![hello.from] };
        let (mut channel, mut greeting) = (open(&node, relay, forward).await?, Vec::new());
        hello.write(&mut greeting);
        channel.send(greeting.into()).await?;
        pump(channel, &connection).await
    };
    let Err(error) = dialing.await;
    connection.break_off(io::Error::other(error.message.clone()));
}

/// Any failure just closes the channel, which is all that the other end needs to know.
pub async fn serve(node: Weak<TransportNode>, mut channel: Channel) -> Option<()> {
    match model::decode(&channel.recv().await.ok()??).ok()? {
        Request::Probe { peer, reach } => {
            if peer != node.upgrade()?.me() {
                let Reach::Onward { path, insists } = reach else { return None };
                has_room(&*node.upgrade()?).then_some(())?;
                let hop = next_hop(&*node.upgrade()?, peer, path);
                let onward = async {
                    let Some((address, path)) = hop else { return false };
                    let reach = path.map_or(Reach::Direct, |path| Reach::Onward { path, insists: false });
                    timeout(timeouts::RELAYED_PROBE, probe(&node, address, peer, reach)).await == Ok(true)
                };
                if !onward.await {
                    drop(channel);
                    node.upgrade().filter(|_| insists).inspect(|node| node.look_for_way_to(peer));
                    return detour::recheck(&node, peer).await;
                }
            }
            channel.split().0.send_last(PROBE_PADDING.clone()).await.ok()
        }
        Request::Echo(peer) => {
            (peer == node.upgrade()?.me()).then_some(())?;
            channel.split().0.send_last(Bytes::new()).await.ok()
        }
        Request::Forward { peer, path } => {
            let _room = take_room(&*node.upgrade()?)?;
            let (address, path) = next_hop(&*node.upgrade()?, peer, path)?;
            let request = path.map_or(Request::Accept, |path| Request::Forward { peer, path });
            let (to_peer, from_peer) = open(&node, address, request).await.ok()?.split();
            let (to_dialer, from_dialer) = channel.split();
            tokio::select! {
                ended = copy(from_dialer, to_peer) => ended.ok(),
                ended = copy(from_peer, to_dialer) => ended.ok(),
            }
        }
        Request::Announce { from, to, relay: None } => {
            let (address, me) = (node.upgrade()?.address_of(to)?, node.upgrade()?.me());
            tell(&node, address, Request::Announce { from, to, relay: Some(me) }).await
        }
        Request::Announce { from, to, relay: Some(relay) } => {
            node.upgrade().filter(|node| node.me() == to).map(|node| node.adopt_relay(from, relay))
        }
        Request::Accept => {
            let hello = Hello::read(channel.recv().await.ok()??[..].try_into().ok()?)?;
            let connection = node.upgrade()?.admit(hello)?;
            connection.state.lock().is_relayed = true;
            // What this node dials itself will need a relay too.
            node.upgrade()?.check_link(&connection);
            let Err(error) = pump(channel, &connection).await;
            connection.break_off(io::Error::other(error.message.clone()));
            None
        }
    }
}

/// Where to pass a request for `peer`, with its longer path unless that is the peer itself. None if it would go in a circle.
fn next_hop(node: &TransportNode, peer: NodeId, mut path: Vec<NodeId>) -> Option<(SocketAddr, Option<Vec<NodeId>>)> {
    let Some((relay, address)) = node.detours.relay_to(peer) else { return Some((node.address_of(peer)?, None)) };
    path.push(node.me());
    (!path.contains(&relay) && path.len() < LONGEST_PATH).then_some((address, Some(path)))
}

fn tunnel_count(node: &TransportNode) -> usize {
    Arc::strong_count(&node.tunnels) - 1
}

fn has_room(node: &TransportNode) -> bool {
    let (count, governor) = (tunnel_count(node), node.tunnel_account.get().map(Account::governor));
    count < ASSURED_TUNNELS
        || governor.is_some_and(|governor| {
            let is_free = governor.used_bytes() + TUNNEL_BYTES <= governor.pool_bytes();
            is_free && (count + 1) * TUNNEL_BYTES <= governor.pool_bytes() / 100 * TUNNELS_POOL_PERCENT
        })
}

fn take_room(node: &TransportNode) -> Option<(Arc<()>, Option<Reservation>)> {
    has_room(node).then_some(())?;
    // It is taken even from a full pool: statements can spill, but the two nodes may have no other way.
    let mut buffers = node.tunnel_account.get().map(Account::reservation);
    buffers.iter_mut().for_each(|buffers| buffers.resize(TUNNEL_BYTES));
    Some((node.tunnels.clone(), buffers))
}

async fn open(node: &Weak<TransportNode>, address: SocketAddr, request: Request) -> Result<Channel> {
    let mut channel = node.upgrade().ok_or_else(closed)?.open_address(address, Service::Relay);
    if matches!(request, Request::Probe { .. }) {
        channel.pad(PROBE_PADDING.clone());
    }
    channel.send(model::encode(&request)).await?;
    Ok(channel)
}

async fn copy(mut from: Receiver, mut to: Sender) -> Result<()> {
    while let Some(bytes) = from.recv().await? {
        to.send(bytes).await?;
    }
    Ok(())
}

/// Reads and writes until the connection or its tunnel ends. Reading never waits for writing.
async fn pump(tunnel: Channel, connection: &Arc<Connection>) -> Result<Infallible> {
    let (mut sender, mut receiver) = tunnel.split();
    let read = async {
        // Each message is one write of the other end's, and so holds whole frames.
        while let Some(frames) = receiver.recv().await? {
            if !connection.receive(&frames).map_err(Error::internal)?.is_empty() {
                return Err(Error::internal("it sent a part of a frame through a relay"));
            }
            tokio::task::coop::consume_budget().await;
        }
        Err(closed())
    };
    let write = async {
        loop {
            let mut output = Output::default();
            if !connection.fill(&mut output) {
                return Err(closed());
            }
            if output.bytes.is_empty() {
                connection.changed.notified().await;
                continue;
            }
            let failed = async {
                while connection.state.lock().failure.is_none() {
                    connection.changed.notified().await;
                }
            };
            tokio::select! {
                sent = sender.send(std::mem::take(&mut output.bytes).into()) => sent?,
                () = failed => return Err(closed()),
            }
        }
    };
    tokio::select! {
        ended = read => ended,
        ended = write => ended,
    }
}

fn closed() -> Error {
    Error::internal("the connection through a relay is closed")
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use memory::Governor;
    use tokio::{net::TcpListener, time::sleep};

    use super::*;
    use crate::Transport;

    #[tokio::test]
    async fn a_tunnel_is_counted_in_the_memory_of_its_relay_while_it_lasts() {
        let [dialer, relay] = [(); 2].map(|()| Transport::bind(([127, 0, 0, 1], 0).into(), None).unwrap());
        let (dir, peer) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let governor = Governor::new(8 << 20, dir.path().join("spill")).unwrap();
        relay.count_tunnels_in(governor.account());
        relay.set_address(NodeId(3), peer.local_addr().unwrap());
        let tunnel = open(
            &Arc::downgrade(&dialer.0),
            relay.local_address(),
            Request::Forward { peer: NodeId(3), path: Vec::new() },
        )
        .await;
        let _leg = peer.accept().await.unwrap();
        assert_eq!(governor.used_bytes(), TUNNEL_BYTES);
        drop(tunnel);
        let released = async {
            while governor.used_bytes() > 0 {
                sleep(Duration::from_millis(10)).await;
            }
        };
        timeout(Duration::from_secs(30), released).await.unwrap();
    }
}
