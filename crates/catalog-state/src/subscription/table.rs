//! A table that a subscription follows, and what it knows of the source's definition.

use model::{FullName, TableId};
use serde::{Deserialize, Serialize};

use super::Lsn;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "StoredSubscribedTable", into = "StoredSubscribedTable")]
pub struct SubscribedTable {
    /// These three are the source's.
    pub oid: u32,
    pub name: FullName,
    pub columns: Vec<SourceColumn>,
    pub is_copied: bool,
    /// A table that has one and is not copied has been followed before, so ours must be emptied for the copy.
    pub baseline: Option<Box<Baseline>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SourceColumn {
    pub name: String,
    pub type_oid: u32,
    pub type_modifier: i32,
}

/// The source's catalog, as of the last time that it showed no change of rows that the stream leaves out.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Baseline {
    /// The origin of our table, or the id of our partition, that has the rows.
    pub local: Option<TableId>,
    pub columns: Vec<SeenColumn>,
    /// The table itself, and all of its partitions.
    pub parts: Vec<SeenPart>,
    /// The end of the source's log when the rows were copied, or last accepted as they are.
    pub since: Lsn,
    /// Why our rows can no longer be trusted to be the source's.
    pub divergence: Option<String>,
    pub truncation: Option<Truncation>,
}

/// The catalog shows a TRUNCATE of a partitioned table just as one that names all of its partitions. Only the first is sent,
/// so each must be matched with the stream. This is one that only the catalog or only the stream has shown so far.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Truncation {
    /// The stream has brought it in this transaction.
    Sent(u32),
    /// This transaction has given all partitions new files. If it is sent, then before that place in the log.
    Awaited(u32, Lsn),
}

/// A row of `pg_attribute`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SeenColumn {
    pub column: SourceColumn,
    pub number: u16,
    /// The transaction that last changed its definition.
    pub xid: u32,
    /// It was added with a constant default, which the older rows do not hold yet.
    pub has_missing: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SeenPart {
    pub oid: u32,
    /// The transaction that made it a partition.
    pub xid: u32,
    /// Its `relfilenode`, which a rewrite changes.
    pub file: u32,
    /// The oid of its table of large values, or 0. A rewrite by ALTER TABLE changes it, but TRUNCATE and VACUUM FULL do not.
    pub toast: u32,
}

#[derive(Serialize, Deserialize)]
struct StoredSubscribedTable {
    oid: u32,
    name: FullName,
    columns: Vec<SourceColumn>,
    copy_state: CopyState,
}

/// The first two variants were a `bool`.
#[derive(Serialize, Deserialize)]
enum CopyState {
    Due,
    Copied,
    WithBaseline(bool, Box<Baseline>),
}

impl From<SubscribedTable> for StoredSubscribedTable {
    fn from(SubscribedTable { oid, name, columns, is_copied, baseline }: SubscribedTable) -> Self {
        let copy_state = match baseline {
            Some(baseline) => CopyState::WithBaseline(is_copied, baseline),
            None if is_copied => CopyState::Copied,
            None => CopyState::Due,
        };
        Self { oid, name, columns, copy_state }
    }
}

impl From<StoredSubscribedTable> for SubscribedTable {
    fn from(StoredSubscribedTable { oid, name, columns, copy_state }: StoredSubscribedTable) -> Self {
        let (is_copied, baseline) = match copy_state {
            CopyState::Due => (false, None),
            CopyState::Copied => (true, None),
            CopyState::WithBaseline(is_copied, baseline) => (is_copied, Some(baseline)),
        };
        Self { oid, name, columns, is_copied, baseline }
    }
}
