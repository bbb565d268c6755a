use bytes::Bytes;
use catalog_state::{
    Churn, DERIVED_SCHEMA, Freshness,
    state::objects::{Object, ObjectKey},
};
use model::{FullName, TableId};

use super::Snapshot;

impl Snapshot {
    /// In the order of their ids. Some may have outlived their base tables: see `churn_since`.
    pub fn derived_tables(&self) -> Vec<(TableId, Freshness)> {
        self.read(|objects| objects.derived_tables())
    }

    pub fn derived_named(&self, name: &str) -> Option<TableId> {
        self.read(|objects| objects.table_id(&ObjectKey::TableName(FullName::new(DERIVED_SCHEMA, name))))
    }

    pub fn freshness(&self, derived: TableId) -> Option<Freshness> {
        self.read(|objects| objects.freshness(derived))
    }

    pub fn derived_definition(&self, derived: TableId) -> Option<Bytes> {
        let found = self.read(|objects| objects.get(&ObjectKey::Definition(derived)));
        if let Some(Object::Definition(bytes)) = found { Some(bytes) } else { None }
    }

    pub fn recipe(&self, derived: TableId) -> Option<std::sync::Arc<model::View>> {
        self.read(|objects| objects.get(&ObjectKey::Recipe(derived)))?.into_view()
    }

    pub fn is_deriving_paused(&self) -> bool {
        self.read(|objects| objects.get(&ObjectKey::DerivingPaused)).is_some()
    }

    /// That of a derived table which is computed from this snapshot.
    pub fn freshness_over(&self, bases: impl IntoIterator<Item = TableId>) -> Freshness {
        Freshness { through: self.version, bases: bases.into_iter().map(|base| (base, self.churn(base))).collect() }
    }

    /// For each base table, at least the rows that it has gained and lost since. None if its log does not tell the whole
    /// difference to what this snapshot sees: it was dropped, rewritten or truncated, or the transaction has written to it.
    pub fn churn_since(&self, freshness: &Freshness) -> Option<Vec<(TableId, Churn)>> {
        let since = |&(base, then): &(TableId, Churn)| {
            let (size, churn) = (self.size(base), self.churn(base).since(then)?);
            let is_known = self.made(&ObjectKey::Table(base)).is_some()
                && !self.has_written(base)
                && size.truncated <= freshness.through;
            is_known.then_some((base, churn))
        };
        freshness.bases.iter().map(since).collect::<Option<_>>().filter(|_| freshness.through <= self.version)
    }

    /// Whether it is of a later version that has the same members, shards and locations. "No" is always safe.
    pub fn is_later_on_same_cluster(&self, earlier: &Self) -> bool {
        self.version > earlier.version && std::sync::Arc::ptr_eq(&self.cluster, &earlier.cluster)
    }

    /// Whether its transaction has created, emptied or written to the table.
    pub fn has_written(&self, table: TableId) -> bool {
        self.uncommitted.contains_key(&table)
    }

    /// Without what its transaction has written.
    fn churn(&self, table: TableId) -> Churn {
        self.read(|objects| objects.flushed_churn(table)) + self.unflushed(table).unwrap_or_default().tally.into()
    }
}
