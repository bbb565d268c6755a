//! psql goes on with a dump after an error. If that was the ATTACH of a partition, the rows go to a table of their own or
//! nowhere, and the parent would answer without them. So the parent remembers the refusal, and cannot be read until the
//! user has dealt with it. A table that inherits from another counts as its partition here.

use std::sync::Arc;

use model::{FullName, Table};

use super::DefinitionBinder;
use crate::{Statement, parse::Name};

impl DefinitionBinder<'_, '_> {
    pub fn miss_partition(&self, name: &Name, parent: Arc<Table>) -> Vec<Statement> {
        // A dump may be loaded twice.
        let is_attached = self.resolver().partition_named(name).is_some_and(|it| it.parent.origin == parent.origin);
        let Some(schema) = name.schema.as_ref().filter(|_| !is_attached) else {
            return Vec::new();
        };
        let mut new = Table::clone(&parent);
        new.properties.missing_partitions.insert(FullName::new(schema, &name.name));
        self.resolver().need(&parent, None);
        vec![Statement::Annotate { tag: "", tables: vec![(parent, new)] }]
    }

    /// For DETACH. None unless the parent misses a partition of this name.
    pub fn do_without_partition(&self, name: &Name, parent: &Arc<Table>) -> Option<Vec<Statement>> {
        let (mut new, schemas) = (Table::clone(parent), self.resolver().schemas_for(name));
        schemas.iter().find(|schema| new.properties.missing_partitions.remove(&FullName::new(schema, &name.name)))?;
        self.resolver().need(parent, None);
        Some(vec![Statement::Annotate { tag: "", tables: vec![(parent.clone(), new)] }])
    }
}
