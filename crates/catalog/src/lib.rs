//! The replicated record of what counts: tables, segments, the shard map and the members.
//!
//! It must never know what is in a row.
//!
//! Up to five nodes vote in a Raft group (`voter`), which runs the state machine (`state`). Every node, voters too,
//! keeps a `mirror` of the part that it needs, which its `follower` pulls from a voter, and reaches the leader through
//! its `client`. Both keep what grows with the tables on disk, in the same layout (`state::rows`).
//! `node` puts these together, and `Catalog` is the handle on it.

#![cfg_attr(test, allow(clippy::disallowed_methods, reason = "tests spawn as they like"))]

mod admission;
mod catalog;
mod change;
mod client;
mod directory;
mod follower;
mod history;
mod holdings;
mod identity;
mod incarnation;
mod member;
mod memo;
mod mirror;
mod node;
mod overlaps;
mod page_sums;
mod protocol;
mod quorum;
mod records;
mod request_limiter;
mod segment;
mod since;
mod snapshot;
mod state;
#[cfg(test)]
mod tests;
mod ticket;
mod user;
mod voter;
mod watch;

pub use admission::{appoint, write_off};
pub use catalog::{Catalog, Config, Start, unknown_outcome};
pub use change::{Change, Premise, Step, concurrent_update};
pub use history::HistoryMark;
pub use holdings::{Intent, Pin};
pub use identity::owner_of;
pub use member::{Member, MemberState};
pub use mirror::Needed;
pub use overlaps::Overlaps;
pub use quorum::wanted_copies;
pub use records::Size;
pub use segment::{IntentId, Segment, SegmentId};
pub use snapshot::Snapshot;
pub use state::{
    progress::{Progress, Task},
    removals::Deletions,
    replication::{Replication, Shortfall},
};
pub use ticket::{Class, Ticket, TicketLimits};
pub use user::{User, UserChange, Verifier, no_such_user};
