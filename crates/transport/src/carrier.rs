//! Which peers our packets do not get through to, as the kernel sees it.
//!
//! A link that is much slower than the others drops most of a wide shuffle's packets, long before any ping goes
//! unanswered. TCP knows that already, so asking it costs no packet. One stalled connection does not say which end is at
//! fault: that takes the word of many nodes.

use std::{sync::Arc, time::Duration};

use model::NodeId;

use crate::{UNIDENTIFIED, connection::Connection};

/// Connections that are looked at in one tick. A sample will do, since every other node takes one too.
const LOOKS_PER_TICK: usize = 16;

/// What has become of the bytes that were written to a connection.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Delivery {
    Acknowledged,
    OnTheirWay,
    /// They had to be sent again after a timeout, and are still not acknowledged.
    Stalled,
}

/// Whatever carries a connection's bytes.
pub trait Carrier: Send + Sync {
    fn delivery(&self) -> Delivery;

    /// The shortest round trip that it has seen lately, if it keeps track.
    fn least_round_trip(&self) -> Option<Duration> {
        None
    }
}

/// The peers to which packets are being lost, among a sample of these connections. Another `turn` takes another sample.
pub(crate) fn lossy_peers(connections: &[Arc<Connection>], turn: u64) -> Vec<NodeId> {
    let is_open = |it: &&Arc<Connection>| it.peer != UNIDENTIFIED && it.state.lock().may_be_undelivered;
    let mut sample: Vec<_> = connections.iter().filter(is_open).collect();
    sample.sort_by_cached_key(|connection| model::hash::remix(connection.peer.0.into(), turn));
    sample.truncate(LOOKS_PER_TICK);
    sample.into_iter().filter(|it| it.delivery() == Delivery::Stalled).map(|connection| connection.peer).collect()
}

#[cfg(target_os = "linux")]
impl Carrier for tokio::net::TcpStream {
    fn delivery(&self) -> Delivery {
        let info = tcp_info(self);
        match (info.tcpi_unacked, info.tcpi_retransmits) {
            (0, _) => Delivery::Acknowledged,
            (_, 0) => Delivery::OnTheirWay,
            _ => Delivery::Stalled,
        }
    }

    fn least_round_trip(&self) -> Option<Duration> {
        Some(Duration::from_micros(tcp_info(self).tcpi_min_rtt.into())).filter(|least| !least.is_zero())
    }
}

#[cfg(not(target_os = "linux"))]
impl Carrier for tokio::net::TcpStream {
    fn delivery(&self) -> Delivery {
        Delivery::Acknowledged
    }
}

#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "neither socket2 nor nix offers TCP_INFO")]
fn tcp_info(stream: &tokio::net::TcpStream) -> libc::tcp_info {
    use std::os::fd::AsRawFd;
    // SAFETY: the struct is plain integers, and the kernel writes no more than `length` bytes of it. If the call
    // fails it stays zero, which reads as nothing to wait for.
    unsafe {
        let (mut info, mut length) = (std::mem::zeroed::<libc::tcp_info>(), size_of::<libc::tcp_info>() as _);
        libc::getsockopt(stream.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut length);
        info
    }
}
