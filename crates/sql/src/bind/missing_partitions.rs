//! psql goes on with a dump after an error. If that was the ATTACH of a partition, the rows go to a table of their own or
//! nowhere, and the parent would answer without them. So the parent remembers the refusal, and cannot be read until the
//! user has dealt with it. A table that inherits from another counts as its partition here.

use std::sync::Arc;

use itertools::Itertools;
use model::{Error, FullName, Result, SqlState, Table};

use super::Binder;
use crate::{Statement, parse::Name, quote_full_name};

impl Binder<'_> {
    pub fn miss_partition(&self, name: &Name, parent: Arc<Table>) -> Vec<Statement> {
        // A dump may be loaded twice.
        let is_attached = self.partition_named(name).is_some_and(|it| it.parent.origin == parent.origin);
        let Some(schema) = name.schema.as_ref().filter(|_| !is_attached) else {
            return Vec::new();
        };
        let mut new = Table::clone(&parent);
        new.properties.missing_partitions.insert(FullName::new(schema, &name.name));
        self.need(&parent, None);
        vec![Statement::Annotate { tag: "", tables: vec![(parent, new)] }]
    }

    /// For DETACH. None unless the parent misses a partition of this name.
    pub fn do_without_partition(&self, name: &Name, parent: &Arc<Table>) -> Option<Vec<Statement>> {
        let (mut new, schemas) = (Table::clone(parent), self.schemas_for(name));
        schemas.iter().find(|schema| new.properties.missing_partitions.remove(&FullName::new(schema, &name.name)))?;
        self.need(parent, None);
        Some(vec![Statement::Annotate { tag: "", tables: vec![(parent.clone(), new)] }])
    }

    /// For a scan of the table. Those of its partitions are whole.
    pub fn note_if_incomplete(&mut self, table: &Arc<Table>) {
        let is_of_partition = self.open_views.last().is_some_and(|view| view.properties.partition_bound.is_some());
        if !is_of_partition && !table.properties.missing_partitions.is_empty() {
            self.incomplete_parent = Some(table.clone());
        }
    }

    /// For the statement itself. A view may be defined on such a table.
    pub fn check_complete(&self) -> Result<()> {
        let Some(table) = self.incomplete_parent.as_ref().filter(|_| self.parameters.will_run()) else { return Ok(()) };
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
