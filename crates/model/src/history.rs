//! The earlier states of tables that the cluster keeps.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Counter, FullName, Properties, Table, TableId, acl::Acl};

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

/// What is known of a past state beside its rows and its definition. Most have none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PastNotes {
    /// A drop has ended it, but a later drop of its table or of its name is not kept. So no UNDROP may give it.
    pub is_superseded: bool,
    /// Its table has become a partition since, and a DETACH numbers the columns anew.
    pub is_before_attach: bool,
    /// These two went with the table at its drop. The sequences are the named ones that it owned or drew from.
    pub partitions: Vec<KeptPartition>,
    pub sequences: Vec<(Table, Counter)>,
}

/// What a partition does not have from its parent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeptPartition {
    pub name: FullName,
    /// Empty if it has them in its parent's order.
    pub columns: Vec<String>,
    pub properties: Properties,
}

impl PastNotes {
    pub fn acls_mut(&mut self) -> impl Iterator<Item = &mut Option<Arc<Acl>>> {
        let of_sequences = self.sequences.iter_mut().map(|(sequence, _)| &mut sequence.properties.acl);
        self.partitions.iter_mut().map(|it| &mut it.properties.acl).chain(of_sequences)
    }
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
