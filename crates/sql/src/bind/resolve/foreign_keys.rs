//! What a foreign key references.

use std::sync::Arc;

use model::{
    Table,
    foreign_keys::{ForeignKey, KeyAction},
};

use super::Resolver;
use crate::Schema;

impl Resolver<'_> {
    pub fn refers(&self, owner: &Table, key: &ForeignKey, table: &Table) -> bool {
        key.table.unwrap_or(owner.origin) == table.origin && referenced_by(owner, key, self.schema).is_some()
    }
}

/// None if the key is gone.
pub fn referenced_by(owner: &Table, key: &ForeignKey, schema: &dyn Schema) -> Option<Arc<Table>> {
    let table = key.table.map_or_else(|| Some(Arc::new(owner.clone())), |origin| schema.table_by_origin(origin))?;
    key.referenced.iter().all(|at| !table.properties.hidden.contains(at)).then_some(table)
}

pub fn action_text(event: &str, action: KeyAction) -> String {
    format!("ON {event} {}", action.name().to_uppercase())
}
