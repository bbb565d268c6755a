//! The last committed definitions of objects that an older snapshot still has.

use std::sync::Arc;

use catalog_state::state::last_seen;
use model::{FullName, Table, TableId, View, acl::Acl};

use super::Snapshot;

impl Snapshot {
    pub fn last_seen_table(&self, origin: TableId) -> Option<Arc<Table>> {
        self.read_rows(|rows| last_seen::table(rows, origin, self.version))
    }

    pub fn last_seen_view(&self, name: &FullName) -> Option<Arc<View>> {
        self.read_rows(|rows| last_seen::view(rows, name, self.version))
    }

    pub fn last_seen_schema_acl(&self, name: &str) -> Option<Arc<Acl>> {
        self.read_rows(|rows| last_seen::schema_acl(rows, name, self.version))
    }
}
