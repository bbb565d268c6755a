//! `shardline.past_states`: the times at which tables can be read.

use std::collections::BTreeMap;

use model::{
    FullName, Properties, Right, Type, Value,
    history::{Ending, PastState},
};
use sql::SystemTable;

use super::{
    Facts,
    facts::{table, text},
};

impl Facts<'_> {
    /// Each row has the name by which its table is known now, or was at its drop. A role sees those of the tables that it
    /// may read in full, and of the dropped and the attached ones that it owns.
    pub fn past_states(&self) -> SystemTable {
        let snapshot = &self.view.snapshot;
        let states = snapshot.past_states();
        let drops = states.iter().filter(|it| it.ended_by == Ending::Drop);
        let last_states = BTreeMap::from_iter(drops.map(|it| (it.origin, it.id)));
        let owns = |it: &Properties| self.actor.role.right >= Right::Write || self.actor.owns(&it.acl());
        let values = |state: &PastState, name: FullName, is_dropped| {
            [
                text(&name.schema),
                text(&name.name),
                Value::Int(state.from),
                Value::Int(state.until),
                text(state.ended_by.name()),
                Value::Boolean(is_dropped),
                Value::Int(snapshot.rows(state.id) as i64),
                Value::Int(snapshot.bytes(state.id) as i64),
            ]
        };
        let row = |state: &PastState| {
            let present = snapshot.table_by_origin(state.origin);
            if let Some(partition) = present.is_none().then(|| snapshot.view_by_id(state.origin)).flatten() {
                return owns(&partition.properties).then(|| values(state, partition.name.clone(), false));
            }
            let is_dropped = present.is_none();
            let today = present.or_else(|| snapshot.past_definition(*last_states.get(&state.origin)?))?;
            let reads_all = self.actor.role.right >= Right::Read && !today.restricts(self.actor);
            let is_shown = owns(&today.properties) || !is_dropped && (reads_all || self.may_read(&today));
            is_shown.then(|| values(state, today.full_name(), is_dropped))
        };
        let columns = [
            ("schema", Type::Text),
            ("name", Type::Text),
            ("valid_from", Type::TimestampTz),
            ("valid_until", Type::TimestampTz),
            ("ended_by", Type::Text),
            ("is_dropped", Type::Boolean),
            ("rows", Type::BigInt),
            ("bytes", Type::BigInt),
        ];
        table(columns, states.iter().filter_map(row))
    }
}
