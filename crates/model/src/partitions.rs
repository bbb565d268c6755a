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

impl PartitionScheme {
    pub fn has_default(&self) -> bool {
        self.bounds.contains(&PartitionBound::Default)
    }

    /// Whether it has every partition of `earlier`. Bounds are only added at the end.
    pub fn covers(&self, earlier: &Self) -> bool {
        self.bounds.starts_with(&earlier.bounds)
    }
}
