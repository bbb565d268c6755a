//! This node's replicas of shards: reading a shard at a version, and writing to all of its replicas.
//!
//! A write makes its segments durable on the replicas (`write`), and then one record in the catalog makes them count
//! (`commit`). A scan reads exactly the segments that the catalog lists: one that is missing or damaged is fetched
//! from another holder (`transfer`), and is never taken for empty.
//!
//! A DELETE writes deletion vectors in the same way, and `compact` later drops their rows and merges small segments.
//! A write that is too small for files is `inlined` in its commit's record instead. A small table's segments are `narrow`.
//!
//! The `rebalancer`, on the catalog's leader, says where replicas should be. On each node, `repair` fetches
//! what its replicas lack, `cut` divides the segments of shards that are to be split, and `scrub` finds what the disk
//! has lost, which `damage` reports. A `stand_in` keeps what a replica cannot take, and `release` gives up copies once the
//! others have been read.
//!
//! It must never know what a query does with the rows, or how a segment is laid out.

mod behind;
mod changes;
mod commit;
mod compact;
mod cut;
mod damage;
mod duty;
mod encoders;
mod errand;
mod gate;
mod giving_way;
mod history;
mod inlined;
#[cfg(test)]
#[allow(dead_code)]
#[path = "../../../tests/known_bug.rs"]
mod known_bug;
mod listings;
mod load;
mod log_pages;
mod narrow;
mod node;
mod order;
mod pacing;
mod piece;
mod place;
mod readiness;
mod rebalancer;
mod release;
mod repair;
mod replicate;
mod rewritten;
mod room;
mod running;
mod runs;
mod scrub;
mod stand_in;
mod stats;
#[cfg(test)]
mod tests;
mod throttle;
mod transfer;
mod uncommitted;
mod upkeep;
mod windows;
mod without_disk;
mod write;
mod writers;

pub use changes::only_own_rows;
pub use commit::KeyChecker;
pub use gate::{hold_steps, pass as pass_gate};
pub use inlined::{Allowance, Kept, gather, keep};
pub use node::Shards;
pub use running::Origin;
pub use storage::{Groups, ScanRequest, without_bounds};
pub use upkeep::Policy;
pub use write::Written;
