//! This node's copies of shards: reading a shard at a version, and writing to all of its copies.
//!
//! A write makes its segments durable on the copies (`write`), and then one record in the catalog makes them count
//! (`commit`). A scan reads exactly the segments that the catalog lists: one that is missing or damaged is fetched
//! from another holder (`transfer`), and is never taken for empty.
//!
//! It must never know what a query does with the rows, or how a segment is laid out.

mod commit;
mod node;
mod place;
mod stats;
#[cfg(test)]
mod tests;
mod transfer;
mod upkeep;
mod write;

pub use node::Shards;
pub use write::Written;
