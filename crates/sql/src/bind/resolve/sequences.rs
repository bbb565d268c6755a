//! The names of sequences.
//!
//! A named sequence is stored as a table without rows whose one column has a sequence. So it has a name, an owner and grants,
//! and takes part in transactions and restores, as a table does.

use std::sync::Arc;

use model::{
    CounterId, Error, FullName, Result, Sequence, SequenceId, SqlState, Table, TableColumn, Type, Value, ViewSource,
    acl::Privileges,
};

use super::{Resolver, fail, refuse, relations::Named};
use crate::{Schema, SystemTable, parse::Name};

/// A named sequence, or that of a column.
#[derive(Clone)]
pub struct Found {
    pub table: Arc<Table>,
    pub position: usize,
}

impl Found {
    /// None if it has been dropped.
    pub fn by_id(schema: &dyn Schema, SequenceId { origin, position }: SequenceId) -> Option<Self> {
        let table =
            schema.table_by_origin(origin).filter(|table| table.properties.sequences.contains_key(&position))?;
        Some(Self { table, position })
    }

    fn sequence(&self) -> &Sequence {
        &self.table.properties.sequences[&self.position]
    }

    /// Its last value and true, or else the next one and false.
    pub fn state(&self, schema: &dyn Schema) -> (i64, bool) {
        let counter = self.sequence().counter.map(|id| schema.drawn_by_now(id)).unwrap_or_default();
        let (sequence, drawn) = (counter.applied_to(self.sequence()), counter.drawn);
        let (min, max) = sequence.limits(self.table.columns[self.position].ty);
        let valid = |drawn| i64::try_from(sequence.value(drawn)).ok().filter(|value| (min..=max).contains(value));
        match (valid(drawn.wrapping_sub(1)), valid(drawn)) {
            (Some(last), next) if counter.is_called || next.is_none() => (last, true),
            (_, Some(next)) => (next, false),
            // Draws that failed have counted on beyond its end.
            (_, None) => {
                let end = i128::from(if sequence.increment > 0 { max } else { min });
                ((end - (end - sequence.first) % i128::from(sequence.increment)) as i64, true)
            }
        }
    }

    /// What `SELECT * FROM` its name gives.
    pub fn as_relation(&self, schema: &dyn Schema) -> SystemTable {
        let (value, is_called) = self.state(schema);
        let columns = [("last_value", Type::BigInt), ("log_cnt", Type::BigInt), ("is_called", Type::Boolean)];
        let columns = columns.map(|(name, ty)| TableColumn { name: name.into(), ty, not_null: true }).into();
        SystemTable { columns, rows: vec![vec![Value::Int(value), Value::Int(0), Value::Boolean(is_called)]] }
    }
}

impl Resolver<'_> {
    pub fn sequence(&self, name: &Name) -> Result<Found> {
        if let Some(found) = self.sequence_by_column(name) {
            return Ok(found);
        }
        self.check_database(name)?;
        let has_part = |schema| self.names_a_part(&FullName::new(schema, &name.name));
        match self.find_sequence(name) {
            Some(found) => Ok(found),
            None if self.new_sequences.iter().any(|new| new.name == name.name) => {
                Err(Error::unsupported("drawing from a sequence that the same statement makes")
                    .with_hint("Set that default afterwards, with ALTER TABLE."))
            }
            None if self.look_up(name).is_some() || self.schemas_for(name).into_iter().any(has_part) => {
                fail(SqlState::WRONG_OBJECT_TYPE, format!("\"{name}\" is not a sequence"))
            }
            None => fail(SqlState::UNDEFINED_TABLE, format!("relation \"{name}\" does not exist")),
        }
    }

    /// A backup says `schema.table.column`, since earlier releases let a column's sequence share its name.
    pub fn sequence_by_column(&self, Name { database, schema, name }: &Name) -> Option<Found> {
        let table = Name { database: None, schema: Some(database.clone()?), name: schema.clone()? };
        let (_, Named::Table(table)) = self.look_up(&table)? else { return None };
        let position = table.position(name).filter(|at| table.properties.sequences.contains_key(at))?;
        Some(Found { table, position })
    }

    /// As `source`, but a sequence reads as one row.
    pub fn source_or_sequence(&mut self, name: &Name) -> Result<(ViewSource, Named)> {
        let source = self.source(name);
        if source.as_ref().is_ok_and(|(_, named)| named.properties().labels.is_some()) {
            return fail(SqlState::UNDEFINED_TABLE, format!("relation \"{name}\" does not exist"));
        }
        let is_other = source.as_ref().is_ok_and(|(_, named)| !named.properties().is_sequence);
        let Some(found) = (!is_other && self.open_views.is_empty()).then(|| self.find_sequence(name)).flatten() else {
            return source;
        };
        refuse(&[(self.defined_view.is_some(), "a view that reads a sequence")])?;
        self.need(&found.table, Privileges::SELECT);
        let (relation, name) = (found.as_relation(self.schema), FullName::new(&found.table.schema, &name.name));
        let columns = relation.columns.iter().map(|column| column.name.clone()).collect();
        Ok((ViewSource { name, is_qualified: true, table: None, columns }, Named::System(relation)))
    }

    /// The first schema of the path in which anything but a type has the name decides.
    pub fn find_sequence(&self, name: &Name) -> Option<Found> {
        self.check_database(name).ok()?;
        let within = |table: Arc<Table>| {
            let position = *table.properties.sequences.keys().find(|&&at| table.sequence_name(at) == name.name)?;
            Some(Found { table, position })
        };
        for full in self.schemas_for(name).into_iter().map(|schema| FullName::new(schema, &name.name)) {
            match self.find(&full).filter(|named| named.properties().labels.is_none()) {
                Some(Named::Table(table)) => return within(table),
                None if self.names_a_part(&full) => return self.tables_with_part(&full).find_map(within),
                None if !self.new_sequences.contains(&full) => {}
                _ => break,
            }
        }
        None
    }

    /// The present id of a sequence that the session drew from. A restart gives it another counter, and a release another id.
    pub fn present_id(&self, (id, counter): (SequenceId, CounterId)) -> SequenceId {
        let owned = self.schema.table_by_origin(id.origin).map(|it| it.properties.owned_sequences.clone());
        let later = owned.into_iter().flatten().filter(|&(origin, at)| at == id.position && origin > counter.heir());
        let mut later = later.filter_map(|(origin, _)| self.schema.table_by_origin(origin));
        let released_after_restart = || later.find(|it| it.properties.counters().any(|own| own.heir() == it.origin));
        let released = self.schema.table_by_origin(counter.heir()).or_else(released_after_restart);
        released.map_or(id, |it| SequenceId { origin: it.origin, position: 0 })
    }
}
