//! How nodes reach each other: channels, calls and one-way messages over TCP.
//!
//! A pair of nodes shares one connection, opened on demand, and has a second one for Raft. If both dial at the same
//! moment they keep both connections, because agreeing on one would cost a round trip. All sockets are served by one
//! thread that does nothing else, so that a heartbeat never waits behind a join. When only the link between two
//! nodes is lost, their connections go through a third.
//!
//! It never knows what a message means.

#![cfg_attr(test, allow(clippy::disallowed_methods, reason = "tests spawn as they like"))]

mod call;
mod carrier;
mod channel;
mod client_tls;
mod connection;
mod detour;
mod frame;
mod health;
mod incarnation;
mod lineage;
mod link_probe;
mod liveness;
mod lobby;
mod node;
mod one_way;
mod pipe;
mod proof;
#[cfg(test)]
mod proof_tests;
mod relay;
mod round_trips;
mod socket;
#[cfg(test)]
mod tests;
mod ticks;
mod tls;
mod version;
mod writer;

pub use carrier::{Carrier, Delivery};
pub use channel::{Channel, Receiver, Sender};
pub use client_tls::{SELF_SIGNED_NAME, client_tls};
pub use frame::sample_frames;
pub use lobby::{Lobby, Place, accept, host_of, share_of_descriptors};
pub use node::Transport;
pub use one_way::{Link, MAX_ONE_WAY_BYTES, OneWayHandler, Watch};
pub use pipe::Pipe;
pub use proof::Secret;
pub use tls::crypto_provider;
pub use version::WIRE;
pub use writer::{never_write_on_this_thread, writing_here};

use model::NodeId;

pub use self::health::Health;

/// Stands for a node that has no id yet, or of which we know only the address.
pub const UNIDENTIFIED: NodeId = NodeId(u32::MAX);

/// Who answers a channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[repr(u8)]
pub enum Service {
    /// Has its own connection, so that no data is ever queued in front of it.
    Raft,
    Catalog,
    Join,
    /// Carries data in bulk: the other services' messages pass it.
    Shards,
    Query,
    /// Catalog traffic that must not wait behind data, such as leases. It shares Raft's connection.
    Heartbeat,
    History,
    /// Statements' claims to admission tickets. It shares Raft's connection too.
    Tickets,
    /// The transport's own: it carries connections between two other nodes whose link is lost.
    Relay,
    /// The calls by which a selective query fetches its rows.
    Fetch,
    /// What nodes tell the adviser, and the jobs on derived tables that it gives them.
    Derived,
    /// A busy node tells a coordinator how busy it is. Since `ClusterVersion::V7`.
    Load,
    /// The leases under which a node stores a long statement's kept results.
    Kept,
}

impl Service {
    const ALL: [Self; 13] = [
        Self::Raft,
        Self::Catalog,
        Self::Join,
        Self::Shards,
        Self::Query,
        Self::Heartbeat,
        Self::History,
        Self::Tickets,
        Self::Relay,
        Self::Fetch,
        Self::Derived,
        Self::Load,
        Self::Kept,
    ];

    fn is_urgent(self) -> bool {
        matches!(self, Self::Raft | Self::Heartbeat | Self::Tickets)
    }

    fn is_bulk(self) -> bool {
        self == Self::Shards
    }
}
