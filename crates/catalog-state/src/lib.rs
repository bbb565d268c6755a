//! The catalog's state machine, and the types that it is made of. The same commands in the same order give the same state.
//!
//! It knows no clock, no network and no Raft. Its caller gives it the ordered table of bytes that it keeps its rows in.
//!
//! The files beside this one are the vocabulary: `segment`, `member`, `user` and `records` say what is stored, and `change`
//! what a commit or a move may ask for. `state` checks and applies that, and cuts the feed from the result.
//!
//! Most of its tests are in `catalog-copy`, since they look at the state as a node that follows it would.

pub mod change;
pub mod decision;
mod derived;
pub mod inlined;
pub mod key_claim;
mod limits;
mod location;
pub mod member;
mod overlaps;
pub mod quorum;
pub mod records;
mod resource_groups;
pub mod samples;
pub mod segment;
mod since;
pub mod state;
pub mod subscription;
pub mod user;

pub use change::{Change, FollowRename, Premise, Step, TextDigest, concurrent_update};
pub use decision::{Decision, Stamp, VoterRoom};
pub use derived::{Churn, DERIVED_SCHEMA, DerivedChange, Freshness};
pub use inlined::{Deleted, Inlined, KeyHash, KeyRows, Page, Tally, Unflushed};
pub use key_claim::{KeyClaim, KeyDigest, NewKeys};
pub use limits::Limits;
pub use location::{LocationAlteration, LocationChange, no_such_location};
pub use member::{Member, MemberState};
pub use overlaps::Overlaps;
pub use quorum::wanted_copies;
pub use records::Size;
pub use resource_groups::{GroupChange, ResourceGroups};
pub use segment::{IntentId, Segment, SegmentId};
pub use state::{
    history::Began,
    inlined::Wanted,
    log::{LogEntry, Logged},
    progress::{Progress, Task},
    removals::Deletions,
    replication::{Replication, Shortfall},
};
pub use user::{User, UserChange, Verifier, no_such_user};
