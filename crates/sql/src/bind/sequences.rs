//! Sequences by name: CREATE, ALTER and DROP SEQUENCE, and what depends on one.
//!
//! A named sequence is stored as a table without rows whose one column has a sequence. So it has a name, an owner and grants,
//! and takes part in transactions and restores, as a table does.

use std::sync::Arc;

use itertools::Itertools;
use model::{
    Distribution, Error, FullName, Generated, Result, Sequence, SequenceId, SqlState, Table, TableColumn, Type, Value,
    ViewSource, acl::Privileges, dependencies::Mention, temporary::is_temporary,
};

use super::{Binder, fail, refuse, relations::Named, writes::position};
use crate::{
    Alteration, OldRows, Schema, Statement, SystemTable,
    parse::{Lifetime, Name, SequenceAction, SequenceCommand, SequenceDefinition, SequenceOptions},
};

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

impl Binder<'_> {
    pub fn sequence_command(
        &mut self,
        SequenceCommand { names, is_lenient, action }: &SequenceCommand,
    ) -> Result<Statement> {
        let (tag, name) = ("ALTER SEQUENCE", &names[0]);
        let Found { table: old, position } = match action {
            SequenceAction::Create { is_temporary, options } => {
                return self.create_sequence(name, *is_lenient, *is_temporary, options);
            }
            SequenceAction::Drop { cascade } => return self.drop_sequences(names, *is_lenient, *cascade),
            _ => match self.sequence_if_any(name, *is_lenient)? {
                Some(found) => found,
                None => return Ok(Statement::Annotate { tag, tables: Vec::new() }),
            },
        };
        let mut new = Table::clone(&old);
        match action {
            SequenceAction::Rename(name) if old.properties.is_sequence => {
                new.name = self.index_name(&old, Some(name.clone()), &[], "")?
            }
            SequenceAction::Rename(name) => self.name_sequence(&mut new, position, Some(name.clone()))?,
            SequenceAction::SetSchema(schema) => {
                self.refuse_sequence_of_column(name, "moving")?;
                self.check_permanent_schema(&old.schema, "moving a sequence out of")?;
                self.check_permanent_schema(schema, "moving a sequence into")?;
                new.schema.clone_from(schema);
                self.check_new_place(&old, &new)?;
            }
            SequenceAction::Alter(options) => {
                let before = &old.properties.sequences[&position];
                // Others may be drawing meanwhile, and the catalog counts only how many values they take.
                let changes_step = options.increment.is_some_and(|increment| increment != before.increment);
                refuse(&[(changes_step && options.restart.is_none(), "a new INCREMENT without a RESTART")])?;
                if let Some(ty) = options.ty.filter(|&ty| ty != old.columns[position].ty) {
                    self.refuse_sequence_of_column(name, "a type of its own for")?;
                    new.columns[position].ty = ty;
                }
                self.set_sequence(&mut new, position, options.applied_to(before.clone()))?;
                if let Some(owner) = &options.owned_by {
                    self.refuse_sequence_of_column(name, "OWNED BY for")?;
                    refuse(&[(new != *old, "OWNED BY together with other options")])?;
                    return self.set_owning_column(&old, owner).map(|tables| Statement::Annotate { tag, tables });
                }
            }
            SequenceAction::Create { .. } | SequenceAction::Drop { .. } => unreachable!("they have returned"),
        }
        Ok(Statement::AlterTable(Some(Box::new(Alteration {
            tag,
            old,
            new,
            rows: OldRows::Keep,
            dependents: Default::default(),
        }))))
    }

    fn create_sequence(
        &mut self,
        name: &Name,
        if_not_exists: bool,
        is_temporary: bool,
        options: &SequenceOptions,
    ) -> Result<Statement> {
        if let Some(Some(_)) = options.owned_by {
            return Err(Error::unsupported("OWNED BY in CREATE SEQUENCE").with_hint("Say it with ALTER SEQUENCE."));
        }
        let name = self.new_table_name(name, Lifetime { is_temporary, ..Lifetime::default() })?;
        let mut table = named_sequence(name, options.ty.unwrap_or(Type::BigInt));
        if let Err(taken) = self.index_name(&table, Some(table.name.clone()), &[], "") {
            return if if_not_exists {
                Ok(Statement::Annotate { tag: "CREATE SEQUENCE", tables: Vec::new() })
            } else {
                Err(taken)
            };
        }
        self.set_sequence(&mut table, 0, options.new_sequence(Generated::Serial))?;
        Ok(Statement::CreateTable { table, if_not_exists, query: None, on_commit: None })
    }

    fn drop_sequences(&self, names: &[Name], if_exists: bool, cascade: bool) -> Result<Statement> {
        let mut tables = Vec::new();
        for name in names {
            self.refuse_sequence_of_column(name, "dropping")?;
            tables.extend(self.sequence_if_any(name, if_exists)?.map(|found| found.table));
        }
        let what = format!("sequence {}", names.iter().join(", "));
        self.dropping(("DROP SEQUENCE", what), tables, Vec::new(), Vec::new(), cascade)
    }

    /// Gives the tables that change.
    fn set_owning_column(&self, sequence: &Table, owner: &Option<(Name, String)>) -> Result<Vec<(Arc<Table>, Table)>> {
        self.need(sequence, None);
        let owner = owner.as_ref().map(|(name, column)| {
            let table = self.table(name)?;
            // Either may have been moved since, which a restore must repeat.
            match table.schema == sequence.schema || self.schema.is_being_restored() {
                true => Ok((position(&table, column)?, table)),
                false => fail(
                    SqlState::NOT_IN_PREREQUISITE_STATE,
                    "sequence must be in same schema as table it is linked to",
                ),
            }
        });
        let (at, owner) = owner.transpose()?.unzip();
        let former = self.schema.tables_mentioning(Mention::Other(sequence.origin));
        let former = former.filter(|table| table.properties.owned_sequences.contains_key(&sequence.origin));
        let changed = |old: Arc<Table>| {
            let mut new = Table::clone(&old);
            new.properties.owned_sequences.remove(&sequence.origin);
            new.properties
                .owned_sequences
                .extend(at.filter(|_| Some(&old) == owner.as_ref()).map(|at| (sequence.origin, at)));
            (old, new)
        };
        Ok(former.chain(owner.clone()).unique_by(|table| table.id).map(changed).collect())
    }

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

    fn sequence_if_any(&self, name: &Name, may_be_missing: bool) -> Result<Option<Found>> {
        match self.sequence(name) {
            Err(error) if may_be_missing && error.state == SqlState::UNDEFINED_TABLE => Ok(None),
            found => found.map(Some),
        }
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

    pub fn refuse_sequence_of_column(&self, name: &Name, what: &str) -> Result<()> {
        match self.find_sequence(name).filter(|found| !found.table.properties.is_sequence) {
            Some(Found { table, .. }) => Err(Error::unsupported(format!(
                "{what} the sequence of a serial or identity column"
            ))
            .with_detail(format!("It is a part of table {}, and has that table's owner and privileges.", table.name))),
            None => Ok(()),
        }
    }

    pub fn add_sequence(&mut self, table: &mut Table, position: usize, definition: &SequenceDefinition) -> Result<()> {
        self.name_sequence(table, position, definition.name.clone())?;
        self.new_sequences.push(FullName::new(&table.schema, &table.sequence_name(position)));
        self.set_sequence(table, position, definition.sequence.clone())
    }

    /// An older cluster cannot store a name, and keeps to the usual one.
    fn name_sequence(&self, table: &mut Table, position: usize, given: Option<String>) -> Result<()> {
        if given.is_some() || self.schema.records_owners() {
            let name = self.index_name(table, given, &[position], "seq")?;
            set_sequence_name(table, position, name);
        }
        Ok(())
    }

    /// A column's sequence keeps its name when the table or the column gets another.
    pub fn keep_sequence_names(&self, old: &Table, new: &mut Table) {
        for &at in old.properties.sequences.keys().filter(|_| self.schema.records_owners()) {
            if new.properties.sequences.contains_key(&at) && old.usual_sequence_name(at) != new.usual_sequence_name(at)
            {
                set_sequence_name(new, at, old.sequence_name(at));
            }
        }
    }

    /// For a default of `table`. A restore makes named sequences first, and then tables by their age.
    pub fn check_may_draw(&self, table: &Table, Found { table: owner, .. }: &Found) -> Result<()> {
        let is_newer = self.schema.table_by_origin(table.origin).is_some_and(|it| it.is_called(&table.full_name()))
            && owner.origin > table.origin;
        refuse(&[
            (
                is_temporary(&owner.schema) && !is_temporary(&table.schema),
                "a temporary sequence in a permanent default",
            ),
            (is_newer && !owner.properties.is_sequence, "a default that draws from a column of a newer table"),
        ])
    }

    /// Adds the named sequences that these tables own.
    pub fn add_owned_sequences(&self, tables: &mut Vec<Arc<Table>>) {
        let owned = tables.iter().flat_map(|table| table.properties.owned_sequences.keys()).unique();
        let owned = owned.filter_map(|&origin| self.schema.table_by_origin(origin)).filter(|it| !tables.contains(it));
        tables.extend(owned.collect_vec());
    }
}

/// Its id and its `Sequence` are left to the caller.
pub fn named_sequence(name: FullName, ty: Type) -> Table {
    let column = TableColumn { name: "last_value".into(), ty, not_null: true };
    let mut table = Table::new(Default::default(), name, vec![column], Distribution::Hashed(vec![0]));
    table.properties.is_sequence = true;
    table
}

fn set_sequence_name(table: &mut Table, position: usize, name: String) {
    table.properties.sequence_names.remove(&position);
    if name != table.usual_sequence_name(position) {
        table.properties.sequence_names.insert(position, name);
    }
}
