use serde::{Deserialize, Serialize};

/// Names a row for as long as it lives, whichever segment or shard it is in. An UPDATE makes a new row.
///
/// A scan delivers it as two bigints, at the two positions after the table's columns.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RowId {
    /// The intent that wrote the row.
    pub write: u64,
    /// Among the rows of that write, from zero.
    pub number: u64,
}

/// The least and the greatest of some rows' ids.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RowIds {
    pub first: RowId,
    pub last: RowId,
}

/// What a segment's file holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SegmentKind {
    /// Rows of one write. Their ids follow one another, and so are not stored.
    #[default]
    Loaded,
    /// Rows, with their ids in two more columns.
    Compacted,
    /// A deletion vector: the ids of rows that no longer count.
    Deletions,
}

impl RowIds {
    pub fn of(ids: impl IntoIterator<Item = RowId>) -> Option<Self> {
        ids.into_iter().map(|id| Self { first: id, last: id }).reduce(Self::with)
    }

    pub fn with(self, other: Self) -> Self {
        Self { first: self.first.min(other.first), last: self.last.max(other.last) }
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.first <= other.last && other.first <= self.last
    }
}
