//! The replicated record of what counts: tables, segments, the shard map and the members.
//!
//! It must never know what is in a row.
//!
//! Up to five nodes vote in a Raft group (`catalog-voter`), which runs the state machine (`catalog-state`). Every node, voters
//! too, keeps a copy of the part that it needs (`catalog-copy`). This crate puts the three together, and is the only one
//! that the rest of Shardline sees: a `host` has a node's copy and its voter, `admission` and `startup` bring it into the
//! cluster, and `Catalog` is the handle on it.

#![cfg_attr(test, allow(clippy::disallowed_methods, reason = "tests spawn as they like"))]

mod admission;
mod backlog;
mod catalog;
mod commits;
mod config;
mod counters;
mod founding;
mod history;
mod holdings;
mod host;
mod recovered;
mod request_limiter;
mod spare_intents;
mod startup;
#[cfg(test)]
mod tests;
mod ticket;
mod wellness;

pub use admission::{appoint, voters_known_at, write_off};
pub use catalog::{Catalog, unknown_outcome};
pub use catalog_copy::{
    Class, HistoryMark, Needed, Snapshot, TicketLimits,
    claim::{Claim, Room},
    node::CoreGauge,
    owner_of,
};
pub use catalog_state::Limits;
pub use catalog_state::state::holds::is_held;
pub use catalog_state::state::room::definitions_bytes;
pub use catalog_state::subscription;
pub use catalog_state::{
    Change, Deleted, Deletions, FollowRename, Inlined, IntentId, KeyClaim, KeyDigest, KeyHash, KeyRows,
    LocationAlteration, LocationChange, LogEntry, Logged, Member, MemberState, NewKeys, Overlaps, Page, Premise,
    Progress, Replication, Segment, SegmentId, Shortfall, Size, Step, Tally, Task, TextDigest, Unflushed, User,
    UserChange, Verifier, Wanted, concurrent_update, no_such_user, wanted_copies,
};
pub use catalog_state::{Churn, DERIVED_SCHEMA, DerivedChange, Freshness, GroupChange};
pub use catalog_voter::{Replayed, standbys};
pub use config::{Config, Start};
pub use holdings::{Intent, Pin};
pub use ticket::Ticket;
