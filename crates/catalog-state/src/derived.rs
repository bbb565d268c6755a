//! What the catalog keeps of derived tables. It never looks inside their definitions.
//!
//! No client's commit looks at any of them, so none can make it wait or fail. Whoever reads or refreshes a derived table
//! checks that its base tables are still those that it was made from.

use std::{ops::Add, sync::Arc};

use bytes::Bytes;
use model::{Table, TableId, Version};
use serde::{Deserialize, Serialize};

use crate::Tally;

/// Derived tables are in this schema, where no statement can create or find a table.
pub const DERIVED_SCHEMA: &str = "shardline";

/// A derived table is dropped and emptied as any other is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DerivedChange {
    Create {
        table: Arc<Table>,
        definition: Bytes,
        freshness: Freshness,
        /// If an admin has asked for it, the statement. Unlike `definition`, every later build can read this.
        recipe: Option<Arc<model::View>>,
    },
    /// Belongs in the commit that writes the difference. It fails with 40001 unless the table is still complete through
    /// exactly `from`, so no difference is added twice.
    Advance { table: TableId, from: Version, to: Freshness },
    /// Stops or resumes all building and upkeep that nobody has asked for.
    Pause(bool),
}

/// Which state of its base tables a derived table holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Freshness {
    pub through: Version,
    /// With what each had at that version.
    pub bases: Vec<(TableId, Churn)>,
}

/// The rows that clients have ever added to a table and deleted from it, counted from cluster version 3 on. Unlike a table's
/// size it only grows, so two readings give the size of the difference between their versions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Churn {
    pub added: u64,
    pub deleted: u64,
}

impl Churn {
    pub fn since(self, earlier: Self) -> Option<Self> {
        Some(Self {
            added: self.added.checked_sub(earlier.added)?,
            deleted: self.deleted.checked_sub(earlier.deleted)?,
        })
    }
}

impl Add for Churn {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { added: self.added + other.added, deleted: self.deleted + other.deleted }
    }
}

impl From<Tally> for Churn {
    fn from(tally: Tally) -> Self {
        Self { added: tally.rows, deleted: tally.deleted }
    }
}
