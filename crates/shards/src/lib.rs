//! This node's copies of shards: reading a shard at a version, and writing to all of its copies.
//!
//! A write makes its segments durable on the copies (`write`), and then one record in the catalog makes them count
//! (`commit`). A scan reads exactly the segments that the catalog lists: one that is missing or damaged is fetched
//! from another holder (`transfer`), and is never taken for empty.
//!
//! A DELETE writes deletion vectors in the same way, and `compact` later drops their rows and merges small segments.
//!
//! The `mover`, on the catalog's leader, says where copies should be. Each node's `filler` fetches what its own copies
//! lack and `cut`s the segments of shards that are to be split, and its `scrub` finds what its disk has lost.
//!
//! It must never know what a query does with the rows, or how a segment is laid out.

mod commit;
mod compact;
mod cut;
mod filler;
mod gate;
mod load;
mod mover;
mod node;
mod piece;
mod place;
mod runs;
mod scrub;
mod stats;
#[cfg(test)]
mod tests;
mod throttle;
mod transfer;
mod upkeep;
mod write;

pub use node::Shards;
pub use storage::{Groups, ScanRequest};
pub use upkeep::Policy;
pub use write::Written;
