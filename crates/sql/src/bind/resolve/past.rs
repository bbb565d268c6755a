//! What a table's name meant at an earlier time, and what it takes to read that.

use std::sync::Arc;

use itertools::Itertools;
use model::{
    Error, FullName, Properties, Result, SqlState, Table,
    acl::Privileges,
    history::{Ending, PastState},
};

use super::{Named, Resolver, fail, is_changed, relations::no_such_relation};
use crate::parse::Name;

/// A table as it was.
pub struct Then {
    /// The table of the catalog that has the rows: a hidden clone, or the table itself if it has not changed since.
    pub stored: Arc<Table>,
    pub definition: Arc<Table>,
    /// Its definition now, or its last. The rights and policies of this hold for all of its past.
    pub today: Arc<Table>,
}

impl Then {
    fn present(table: Arc<Table>) -> Self {
        Self { stored: table.clone(), definition: table.clone(), today: table }
    }

    /// The rows and columns of then, under the name, the rights and the policies of today.
    pub fn as_read(&self) -> Table {
        let Properties { hidden, missing_values, in_c, .. } = self.definition.properties.clone();
        let (acl, row_security) = (self.today.properties.acl.clone(), self.today.properties.row_security.clone());
        let Table { id, columns, distribution, .. } = Table::clone(&self.stored);
        let properties = Properties { hidden, missing_values, in_c, acl, row_security, ..Properties::default() };
        Table { origin: self.today.origin, properties, ..Table::new(id, self.today.full_name(), columns, distribution) }
    }
}

impl Resolver<'_> {
    /// The last states of the dropped tables that the name can mean, the latest first.
    pub fn dropped_tables(&self, name: &Name, states: &[PastState]) -> Result<Vec<PastState>> {
        self.check_database(name)?;
        let is_gone =
            |origin| self.schema.table_by_origin(origin).is_none() && self.schema.view_by_id(origin).is_none();
        let drops = states.iter().rev().filter(|it| it.ended_by == Ending::Drop).unique_by(|it| it.origin);
        let drops = Vec::from_iter(drops.filter(|it| it.name.name == name.name && is_gone(it.origin)));
        for schema in self.schemas_for(name) {
            let full = FullName::new(schema, &name.name);
            let found = Vec::from_iter(drops.iter().filter(|it| it.name == full).map(|&it| it.clone()));
            if !found.is_empty() || self.find(&full).is_some() {
                return Ok(found);
            }
        }
        Ok(Vec::new())
    }

    /// The state that an UNDROP brings back. It is never an earlier one in the place of one that is not kept.
    pub fn last_dropped(&self, name: &Name) -> Result<PastState> {
        let dropped = self.dropped_tables(name, &self.schema.past_states())?;
        let searched = self.schemas_for(name).into_iter();
        let mut searched =
            searched.take_while_inclusive(|it| dropped.first().is_none_or(|found| found.name.schema != *it));
        if searched.any(|schema| self.schema.has_dropped(&FullName::new(schema, &name.name))) {
            return Err(Error::unsupported("bringing back a table that the same transaction has dropped")
                .with_hint("Roll back, or commit first."));
        }
        let is_superseded = |state: &PastState| self.schema.past_notes(state.id).is_some_and(|it| it.is_superseded);
        let message = match dropped.is_empty() {
            true => format!("no dropped table \"{name}\" is kept"),
            false => format!("the table that was last dropped as \"{name}\" is not kept"),
        };
        dropped.into_iter().find(|state| !is_superseded(state)).ok_or_else(|| {
            Error::new(SqlState::UNDEFINED_TABLE, message).with_hint(
                "shardline.past_states lists what can still be read. A partition's rows are in its parent's states.",
            )
        })
    }

    /// `last` is the state that its drop has ended.
    pub fn state_of_dropped(&self, state: &PastState, last: &PastState) -> Result<Then> {
        let then = self.kept(state, self.kept_tables(last)?.1)?;
        // Nobody can revoke what was granted on it.
        self.need(&then.today, None);
        Ok(then)
    }

    /// Without a time, it is the table's newest state, by which a statement is described.
    pub fn table_at(&self, name: &Name, micros: Option<i64>) -> Result<Then> {
        let states = self.schema.past_states();
        let dropped = self.dropped_tables(name, &states)?;
        let (today, is_other) = match self.look_up(name) {
            Some((_, Named::Table(table))) if table.properties.is_of_table() => (Some(table), false),
            other => (None, other.is_some()),
        };
        if today.is_none() && dropped.is_empty() {
            return match is_other {
                true => fail(SqlState::WRONG_OBJECT_TYPE, format!("\"{name}\" has no history: only a table has")),
                false => Err(no_such_relation(name)),
            };
        }
        let Some(micros) = micros else {
            return today.map_or_else(|| self.state_of_dropped(&dropped[0], &dropped[0]), |it| Ok(Then::present(it)));
        };
        // After a clock was set back, two states may claim one time.
        let state_of = |origin| states.iter().filter(move |it| it.origin == origin && it.held_at(micros)).at_most_one();
        if let Some(today) = today {
            let is_present = self.schema.unchanged_since(&today)?.is_some_and(|since| since <= micros);
            let mut has_same_positions = true;
            let then = match (state_of(today.origin), is_present) {
                (Ok(None), false) => None,
                (Ok(None), true) => Some(Then::present(today)),
                (Ok(Some(state)), false) => {
                    has_same_positions = self.schema.past_notes(state.id).is_none_or(|it| !it.is_before_attach);
                    Some(self.kept(state, today)?)
                }
                _ => return Err(not_kept(name)),
            };
            if let Some(then) = then {
                // Dropping a column is the way to take it from those who may read the table.
                let shows_no_more = has_same_positions && then.today.keeps_columns_of(&then.definition);
                self.need(&then.today, shows_no_more.then_some(Privileges::SELECT));
                return Ok(then);
            }
        }
        for last in &dropped {
            // A later state is of a time after an UNDROP, and the rights of its last drop are not kept.
            if let Some(state) = state_of(last.origin).map_err(|_| not_kept(name))?.filter(|it| it.id <= last.id) {
                return self.state_of_dropped(state, last);
            }
        }
        Err(not_kept(name))
    }

    /// For a description only. It is the first state of the table, or of one that had its name, that lasted beyond that time.
    pub fn with_columns_of(&self, micros: i64, newest: Then) -> Result<Then> {
        let is_of_it = |it: &PastState| it.origin == newest.today.origin || newest.today.is_called(&it.name);
        match self.schema.past_states().iter().find(|it| it.until > micros && is_of_it(it)) {
            Some(state) => self.state_of_dropped(state, state),
            None => Ok(newest),
        }
    }

    fn kept_tables(&self, state: &PastState) -> Result<(Arc<Table>, Arc<Table>)> {
        self.schema.past_tables(state.id).ok_or_else(|| Error::internal(format!("past state {} is gone", state.id)))
    }

    fn kept(&self, state: &PastState, today: Arc<Table>) -> Result<Then> {
        let (stored, definition) = self.kept_tables(state)?;
        let has_lost_type = |origin| self.schema.table_by_origin(origin).is_none();
        if let Some((_, column)) = definition.visible().find(|(_, it)| it.enum_origin().is_some_and(has_lost_type)) {
            let message = format!("the type of column \"{}\" of table \"{}\" was dropped", column.name, today.name);
            return fail(SqlState::UNDEFINED_OBJECT, message);
        }
        self.note_enums(&definition.columns);
        Ok(Then { stored, definition, today })
    }

    /// Today's policies go by today's columns.
    pub fn check_policies_apply(&self, then: &Then) -> Result<()> {
        let mut columns = then.today.policies().flat_map(|(_, it)| it.conditions()).flat_map(|it| &it.columns);
        if self.is_policed(&then.today) && columns.any(|&at| is_changed(at, &then.definition, &then.today)) {
            let message = format!("a policy of table \"{}\" names a column that was different then", then.today.name);
            return fail(SqlState::INSUFFICIENT_PRIVILEGE, message);
        }
        Ok(())
    }
}

fn not_kept(name: &Name) -> Error {
    Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, format!("the state of table \"{name}\" at that time is not kept"))
        .with_hint("shardline.past_states lists the times that can be read.")
}
