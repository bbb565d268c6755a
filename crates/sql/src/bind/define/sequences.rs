//! CREATE, ALTER and DROP SEQUENCE, and the sequences of columns.

use std::sync::Arc;

use itertools::Itertools;
use model::{
    Distribution, Error, FullName, Generated, Result, SqlState, Table, TableColumn, Type, dependencies::Mention,
    temporary::is_temporary,
};

use super::{DefinitionBinder, fail, refuse};
use crate::{
    Alteration, OldRows, Statement,
    bind::resolve::{Found, position},
    parse::{Lifetime, Name, SequenceAction, SequenceCommand, SequenceDefinition, SequenceOptions},
};

impl DefinitionBinder<'_, '_> {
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
                self.resolver().check_permanent_schema(&old.schema, "moving a sequence out of")?;
                self.resolver().check_permanent_schema(schema, "moving a sequence into")?;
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
        let name = self.resolver().new_table_name(name, Lifetime { is_temporary, ..Lifetime::default() })?;
        let mut table = named_sequence(name, options.ty.unwrap_or(Type::BigInt));
        if let Err(taken) = self.index_name(&table, Some(table.name.clone()), &[], "") {
            return if if_not_exists {
                Ok(Statement::Annotate { tag: "CREATE SEQUENCE", tables: Vec::new() })
            } else {
                Err(taken)
            };
        }
        self.set_sequence(&mut table, 0, options.new_sequence(Generated::Serial))?;
        Ok(Statement::CreateTable { table, if_not_exists, query: None, on_commit: None, replaced: None })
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
        self.resolver().need(sequence, None);
        let owner = owner.as_ref().map(|(name, column)| {
            let table = self.resolver().table(name)?;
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

    fn sequence_if_any(&self, name: &Name, may_be_missing: bool) -> Result<Option<Found>> {
        match self.resolver().sequence(name) {
            Err(error) if may_be_missing && error.state == SqlState::UNDEFINED_TABLE => Ok(None),
            found => found.map(Some),
        }
    }

    pub fn refuse_sequence_of_column(&self, name: &Name, what: &str) -> Result<()> {
        match self.resolver().find_sequence(name).filter(|found| !found.table.properties.is_sequence) {
            Some(Found { table, .. }) => Err(Error::unsupported(format!(
                "{what} the sequence of a serial or identity column"
            ))
            .with_detail(format!("It is a part of table {}, and has that table's owner and privileges.", table.name))),
            None => Ok(()),
        }
    }

    pub fn add_sequence(&mut self, table: &mut Table, position: usize, definition: &SequenceDefinition) -> Result<()> {
        self.name_sequence(table, position, definition.name.clone())?;
        self.queries.resolver.new_sequences.push(FullName::new(&table.schema, &table.sequence_name(position)));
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
