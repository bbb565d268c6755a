//! A node's copy of the catalog, and its dealings with the voters. Every node has one, voters too.
//!
//! It must never know how the voters agree, or whether this node is running one.
//!
//! From the bottom up: the `store` keeps rows in memory and then in a file. A `snapshot` reads one version from it, and the
//! `mirror` writes the feed into it. The `client` finds a voter to answer a request of the `protocol`, at an address from the
//! `directory`. The `follower` pulls the feed through the client into the mirror.
//! `node` holds all of these, and `greetings`, `incarnation` and `watch` are what it does among its peers.

#![cfg_attr(test, allow(clippy::disallowed_methods, reason = "tests spawn as they like"))]

pub mod claim;
pub mod client;
mod directory;
pub mod expiry;
mod follower;
pub mod greetings;
pub mod history;
pub mod identity;
mod incarnation;
mod leases;
pub mod memo;
mod mirror;
pub mod node;
pub mod offer;
pub mod page_sums;
pub mod protocol;
pub mod rounds;
mod snapshot;
mod store;
#[cfg(test)]
mod tests;
pub mod watch;

pub use claim::{Class, TicketLimits};
pub use history::HistoryMark;
pub use identity::owner_of;
pub use mirror::Needed;
pub use snapshot::Snapshot;

/// By this node's wall clock, since 1970.
pub fn now_micros() -> i64 {
    std::time::SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_micros() as i64)
}
