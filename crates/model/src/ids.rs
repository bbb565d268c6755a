use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! ids {
    ($($(#[$doc:meta])* $name:ident($inner:ty);)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    )*};
}

ids! {
    /// Given by the catalog, and never given twice: a node that comes back with an empty disk is a new node.
    NodeId(u32);
    ShardId(u32);
    /// A part of a scan's source that one node reads. Unique within that source.
    SplitId(u32);
    /// Never reused, so a table that is dropped and made again is another table.
    TableId(u32);
    /// A state of the catalog. Every change that a query could see makes a later one.
    Version(u64);
    /// Unique in the cluster.
    QueryId(u64);
    /// One run of a stage. An attempt counts them from one, and a stage that runs again gets a new one.
    RunId(u32);
    /// Unique within a stage as it is planned. Each run numbers them anew, so that they are unique within an attempt.
    ExchangeId(u16);
    /// Unique within an attempt.
    HeldId(u16);
}

/// The splits of a table are its shards.
impl From<ShardId> for SplitId {
    fn from(shard: ShardId) -> Self {
        Self(shard.0)
    }
}

impl From<SplitId> for ShardId {
    fn from(split: SplitId) -> Self {
        Self(split.0)
    }
}

/// One run of a node's process. A later one takes the place of all earlier ones. The default is earlier than any.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incarnation {
    pub number: u64,
    /// Random. It decides between two processes that start at once from copies of one directory.
    pub draw: u64,
}

/// One try at running a query. Attempts share a snapshot and nothing else.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AttemptId {
    pub query: QueryId,
    pub number: u32,
}
