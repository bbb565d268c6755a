use std::sync::Arc;

use catalog_state::state::objects::{Kind, ObjectKey};
use model::{
    FullName, Table, TableId,
    history::{Ending, PastNotes, PastState},
};

use super::Snapshot;

impl Snapshot {
    /// The oldest first.
    pub fn past_states(&self) -> Vec<PastState> {
        self.read(|objects| objects.past_states())
    }

    /// Whether the table holds a past state of another.
    pub fn is_past(&self, table: TableId) -> bool {
        self.read(|objects| objects.is_past(table))
    }

    pub fn has_past_states(&self) -> bool {
        self.all(Kind::Past).next().is_some()
    }

    /// How the table was defined at the end of this state.
    pub fn past_definition(&self, state: TableId) -> Option<Arc<Table>> {
        self.read(|objects| objects.get(&ObjectKey::PastDefinition(state)))?.into_table()
    }

    pub fn past_notes(&self, state: TableId) -> Option<Arc<PastNotes>> {
        self.read(|objects| objects.past_notes(state))
    }

    /// Whether its transaction has dropped a table or a partition under this name.
    pub fn has_dropped(&self, name: &FullName) -> bool {
        self.drops.has(name, &self.overlay)
    }

    /// Whether a reader who asks for `table` by its name now could have got its rows, and no other table's, at this version.
    pub fn is_start_for(&self, table: &Table) -> bool {
        let name = table.full_name();
        let named = self.read(|objects| objects.table_id(&ObjectKey::TableName(name.clone())));
        named.map_or_else(|| self.view(&name).is_none(), |id| id == table.id)
            && self
                .table_by_id(table.id)
                .is_some_and(|it| !self.is_hidden(&ObjectKey::staged_relation(&it.full_name())))
    }

    /// The last definition of a dropped table that is kept. `REASSIGN OWNED` and `DROP OWNED` still change its rights.
    pub fn dropped_definition(&self, origin: TableId) -> Option<Arc<Table>> {
        let last = self.past_states().into_iter().rfind(|it| it.origin == origin && it.ended_by == Ending::Drop)?;
        self.past_definition(last.id)
    }

    /// The table under which the committed rows of this one are listed. It is another if its transaction has cloned that.
    pub fn listed_under(&self, table: TableId) -> TableId {
        self.uncommitted.get(&table).and_then(|it| it.source).unwrap_or(table)
    }
}
