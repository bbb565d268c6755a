//! The last committed definitions of objects that an older snapshot still has.

use std::sync::Arc;

use catalog_state::state::last_seen;
use model::{FullName, Table, TableId, Version, View, acl::Acl};

use super::Snapshot;

impl Snapshot {
    pub fn last_seen_table(&self, origin: TableId, since: Version) -> Option<(Arc<Table>, Version)> {
        self.read_rows(|rows| last_seen::table(rows, origin, since, self.version))
    }

    pub fn last_seen_view(&self, name: &FullName, since: Version) -> Option<(Arc<View>, Version)> {
        self.read_rows(|rows| last_seen::view(rows, name, since, self.version))
    }

    /// See `last_seen::successor`.
    pub fn successor(
        &self,
        (origin, name, since): (Option<TableId>, FullName, Version),
    ) -> Option<Option<model::Properties>> {
        let relation = || last_seen::Relation { origin, last_name: name.clone(), since };
        self.read_rows(|rows| last_seen::successor(rows, relation(), self.version))
    }

    pub fn last_seen_schema_acl(&self, name: &str, since: Version) -> Option<Arc<Acl>> {
        self.read_rows(|rows| last_seen::schema_acl(rows, name, since, self.version))
    }
}
