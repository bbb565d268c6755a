use std::sync::Arc;

use catalog::Snapshot;
use model::{Counter, CounterId, FullName, Table, TableId};
use sql::{Schema, SystemTable};

/// A snapshot's names, without the schema `shardline`.
pub struct UserTables<'a>(pub &'a Snapshot);

impl Schema for UserTables<'_> {
    fn has_schema(&self, name: &str) -> bool {
        self.0.has_schema(name)
    }

    fn schema_comment(&self, name: &str) -> Option<String> {
        self.0.schema_comment(name)
    }

    fn drawn(&self, counter: CounterId) -> Counter {
        self.0.drawn(counter)
    }

    fn tables(&self) -> Box<dyn Iterator<Item = Arc<Table>> + '_> {
        Box::new(self.0.tables())
    }

    fn views(&self) -> Box<dyn Iterator<Item = Arc<model::View>> + '_> {
        Box::new(self.0.views())
    }

    fn table(&self, name: &FullName) -> Option<Arc<Table>> {
        self.0.table(name)
    }

    fn table_by_origin(&self, origin: TableId) -> Option<Arc<Table>> {
        self.0.table_by_origin(origin)
    }

    fn view(&self, name: &FullName) -> Option<Arc<model::View>> {
        self.0.view(name)
    }

    fn view_by_id(&self, id: TableId) -> Option<Arc<model::View>> {
        self.0.view_by_id(id)
    }

    fn system_table(&self, _: &FullName) -> Option<SystemTable> {
        None
    }
}
