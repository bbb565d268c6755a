use std::sync::Arc;

use catalog_state::state::{
    history,
    objects::{Kind, ObjectKey},
};
use model::{
    Table, TableId,
    history::{Ending, PastState},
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

    /// Whether the table holds a past state, or has done so since the GC watermark.
    pub fn was_past(&self, table: TableId) -> bool {
        self.read_rows(|rows| history::has_been_past(rows, table))
    }

    /// How the table was defined at the end of this state.
    pub fn past_definition(&self, state: TableId) -> Option<Arc<Table>> {
        self.read(|objects| objects.get(&ObjectKey::PastDefinition(state)))?.into_table()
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
