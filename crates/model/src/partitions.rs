//! Declared partitions. The partitioned table has all rows, and each partition is a view of those within its bound.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionScheme {
    pub strategy: PartitionStrategy,
    pub columns: Vec<usize>,
    /// One for each partition. No two overlap, so a bound also identifies its partition.
    pub bounds: Vec<PartitionBound>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PartitionStrategy {
    Range,
    List,
}

/// Values are SQL. Once bound, each is `NULL` or a quoted literal that means the same in every session.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PartitionBound {
    Default,
    List(Vec<String>),
    Range { from: Vec<PartitionEnd>, to: Vec<PartitionEnd> },
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum PartitionEnd {
    Min,
    Value(String),
    Max,
}

/// What a statement meant to do with a partition. Its changes are all the parent's, and no longer show that.
#[derive(Clone, Debug, PartialEq)]
pub enum PartitionUse {
    /// It named the partition as its target.
    Names(PartitionBound),
    Causes(PartitionEvent),
}

/// What a commit does to a partition that concurrent writers of the parent must hear of.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum PartitionEvent {
    Truncated(PartitionBound),
    /// A new partition has taken this bound from the default one.
    SplitOff(PartitionBound),
    Renamed(PartitionBound),
    /// One was dropped or detached, which conflicts with all else.
    Removed,
}

impl PartitionEnd {
    pub fn literal(&self) -> Option<&str> {
        if let Self::Value(literal) = self { Some(literal) } else { None }
    }
}

impl PartitionScheme {
    pub fn has_default(&self) -> bool {
        self.bounds.contains(&PartitionBound::Default)
    }

    /// Whether it has every partition of `earlier`. Bounds are only added at the end.
    pub fn covers(&self, earlier: &Self) -> bool {
        self.bounds.starts_with(&earlier.bounds)
    }
}
