//! The earlier states of tables that the cluster keeps.

use serde::{Deserialize, Serialize};

use crate::{FullName, TableId};

/// The rows that a table had for a while. They are a clone that no statement can name, and that nothing writes to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PastState {
    /// That of the clone. A later state has a higher one.
    pub id: TableId,
    pub origin: TableId,
    /// What the table was called at the end.
    pub name: FullName,
    /// It held from this time until before that one, in microseconds since 1970.
    pub from: i64,
    pub until: i64,
    pub ended_by: Ending,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    Drop,
    Truncate,
    Alter,
    Write,
}

impl PastState {
    pub fn held_at(&self, micros: i64) -> bool {
        (self.from..self.until).contains(&micros)
    }
}

impl Ending {
    pub fn name(self) -> &'static str {
        match self {
            Self::Drop => "drop",
            Self::Truncate => "truncate",
            Self::Alter => "alter",
            Self::Write => "write",
        }
    }
}
