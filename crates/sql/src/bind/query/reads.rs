//! Relations that a view may name, but that a statement cannot always read.

use std::sync::Arc;

use itertools::Itertools;
use model::{Error, Materialized, Result, SqlState, Table};

use super::QueryBinder;
use crate::{Premises, bind::resolve::Named, quote_full_name};

#[derive(Default)]
pub struct Reads {
    /// A table that the statement reads, although it misses a partition.
    incomplete_parent: Option<Arc<Table>>,
    /// A materialized view that it reads, and that has no rows yet.
    unpopulated: Option<String>,
    /// Whether the statement reads files or a view in `shardline`.
    pub reads_as_caller: bool,
    /// Whether it calls a function whose body is a query.
    pub calls_query: bool,
    pub premises: Premises,
}

impl QueryBinder<'_> {
    pub fn note_source(&mut self, named: &Named) {
        if let Named::Table(table) = named {
            self.reads.premises.tables.push(table.id);
        }
        match named {
            Named::System(_) => self.note_read_as_caller(),
            Named::Table(table)
                if table.properties.materialized == Some(Materialized::Rows { is_populated: false }) =>
            {
                self.reads.unpopulated = Some(table.name.clone())
            }
            _ => {}
        }
    }

    pub fn note_read_as_caller(&mut self) {
        self.reads.reads_as_caller = true;
    }

    /// For the statement itself. A view may be defined on one that has no rows yet.
    pub fn check_populated(&self) -> Result<()> {
        match self.reads.unpopulated.as_ref().filter(|_| self.parameters.will_run()) {
            None => Ok(()),
            Some(name) => Err(Error::new(
                SqlState::NOT_IN_PREREQUISITE_STATE,
                format!("materialized view \"{name}\" has not been populated"),
            )
            .with_hint("Use the REFRESH MATERIALIZED VIEW command.")),
        }
    }

    /// For a scan of the table. Those of its partitions are whole.
    pub fn note_if_incomplete(&mut self, table: &Arc<Table>) {
        let is_of_partition =
            self.resolver.open_views.last().is_some_and(|view| view.properties.partition_bound.is_some());
        if !is_of_partition && !table.properties.missing_partitions.is_empty() {
            self.reads.incomplete_parent = Some(table.clone());
        }
    }

    /// For the statement itself. A view may be defined on such a table.
    pub fn check_complete(&self) -> Result<()> {
        let Some(table) = self.reads.incomplete_parent.as_ref().filter(|_| self.parameters.will_run()) else {
            return Ok(());
        };
        let message = format!("table \"{}\" lacks the rows of a partition that its dump had", table.name);
        let (missing, name) =
            (table.properties.missing_partitions.iter().join(", "), quote_full_name(&table.full_name()));
        let remedy = if table.properties.partitioned.is_some() {
            "Give it a partition of each name, or do"
        } else {
            "Load their rows into it, and then do"
        };
        Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message)
            .with_detail(format!("These could not be attached: {missing}."))
            .with_hint(format!("{remedy} without one by ALTER TABLE {name} DETACH PARTITION.")))
    }
}

impl Reads {
    /// For a query that will not run after all.
    pub fn forget_rows(&mut self) {
        (self.unpopulated, self.reads_as_caller) = (None, false);
    }
}
