//! Kept results: the rows between two steps of a long statement, which outlive the loss of a node.
//!
//! A kept result is divided into the same shards as a table. It is stored as frames of one shard's rows each, and every
//! frame is on two disks: that of its shard's owner, and one in another failure domain.

use serde::{Deserialize, Serialize};

use crate::{HeldId, NodeId, Type, plan::Hot};

/// A kept result, as a scan names it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Kept {
    /// Unique within the statement.
    pub id: u32,
    pub types: Vec<Type>,
    pub place: Place,
    /// If given, it may lack rows that a reader who takes no more than this many would not take.
    pub top: Option<u64>,
    /// Those that hold its rows. They are filled in just before the scan runs.
    pub layers: Vec<LayerId>,
}

/// Which shard a row is in. Columns go by their positions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Place {
    Anywhere,
    /// That of its key's hash. Each part of the key lists columns that hash alike, with whether their NULLs do too.
    /// The first of each part decides. If that is NULL, and its NULLs do not hash, the row may be anywhere.
    ByKey(Vec<Vec<(usize, bool)>>),
    /// The one that `Operator::ShardStamp` has put in this column.
    ByStamp(usize),
    /// As `ByKey`, but for the rows of hot keys. Those that stay may be anywhere. Those that are copied are in every shard,
    /// and a node that reads several shards at once gets them once.
    ByKeyUnlessHot(Vec<Vec<(usize, bool)>>, Hot),
}

/// Names the frames that one run has stored. Those of a run that did not finish are never read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LayerId {
    pub attempt: u32,
    pub number: u32,
}

impl LayerId {
    /// Under which a run's report counts the layer's rows. No stage both holds and keeps results.
    pub fn counted_as(self) -> HeldId {
        HeldId(self.number as u16)
    }
}

/// Adds frames to `layer` on this node, and delivers a row for each copy that another node is to store.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Frames {
    /// Makes them of its input's rows.
    Deal { layer: LayerId, place: Place },
    /// Takes them from `earlier` layers, which only `sources` still have. It sends only the copies that are missing.
    Mend { layer: LayerId, earlier: Vec<LayerId>, sources: Vec<NodeId> },
}
