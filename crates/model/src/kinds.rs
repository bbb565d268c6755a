//! The kinds of relation. Those with rows or a counter are stored as a `Table`, and those that are read through a query as a `View`.

use crate::{Table, View};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RelationKind {
    Table,
    /// It has the rows of all of its partitions.
    Partitioned,
    Partition,
    View,
    /// Its rows are a `Table`, and its query a `View` of the same name.
    Materialized,
    Sequence,
    /// An enum type. It shares the names of relations.
    Type,
    /// A function in SQL. It is a `View` with a signature.
    Function,
}

impl Table {
    pub fn kind(&self) -> RelationKind {
        match &self.properties {
            it if it.labels.is_some() => RelationKind::Type,
            it if it.is_sequence => RelationKind::Sequence,
            it if it.materialized.is_some() => RelationKind::Materialized,
            it if it.partitioned.is_some() => RelationKind::Partitioned,
            _ => RelationKind::Table,
        }
    }
}

impl View {
    pub fn kind(&self) -> RelationKind {
        match &self.properties {
            it if it.materialized.is_some() => RelationKind::Materialized,
            it if it.partition_bound.is_some() => RelationKind::Partition,
            it if it.signature.is_some() => RelationKind::Function,
            _ => RelationKind::View,
        }
    }
}
