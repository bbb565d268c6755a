//! Comments and index hints, which change definitions and no answer.

use std::{collections::BTreeSet, sync::Arc};

use itertools::Itertools;
use model::{Error, FullName, IndexHint, KeyKind, Properties, Result, SqlState, Table, View, interrupt};

use super::{
    Binder, fail,
    formulas::free_name,
    relations::{Named, permission_denied},
    writes::no_such_column,
};
use crate::{
    Statement,
    parse::{Action, Commented, Constraint, IndexDefinition, Name},
};

impl Binder<'_> {
    pub fn comment(&mut self, on: &Commented, text: &Option<String>) -> Result<Statement> {
        let (relation, column) = match on {
            Commented::Schema(name) => {
                self.check_permanent_schema(name, "a comment on")?;
                return Ok(Statement::CommentOnSchema { name: name.clone(), text: text.clone() });
            }
            Commented::Relation { name, .. } => (name, None),
            Commented::Column { relation, name } => (relation, Some(name)),
        };
        relation.schema.iter().try_for_each(|schema| self.check_schema(schema))?;
        let (source, named) = self.source(relation)?;
        let position = |name: &String| match named.visible_columns().iter().find(|(_, own)| own.name == *name) {
            Some((at, _)) => Ok(*at),
            None => no_such_column(name, &relation.name),
        };
        let (column, mut properties) = (column.map(position).transpose()?, Properties::clone(&named.properties()));
        properties.comments.remove(&column);
        properties.comments.extend(text.clone().map(|text| (column, text)));
        if let (Commented::Relation { kind, .. }, false) = (on, source.name.is_system()) {
            named.check_kind(relation, *kind)?;
        }
        match named {
            Named::System(_) | Named::Catalog(_) => permission_denied(&source.name.schema),
            Named::Table(old) => {
                let new = Table { properties, ..Table::clone(&old) };
                Ok(Statement::Annotate { tag: "COMMENT", tables: vec![(old, new)] })
            }
            Named::View(old) => {
                Ok(Statement::CommentOnView { new: Arc::new(View { properties, ..View::clone(&old) }), old })
            }
        }
    }

    pub fn create_index(&mut self, definition: &IndexDefinition) -> Result<Statement> {
        let key = definition.unique.clone().map(|key| Action::AddConstraint(Constraint::Key(key)));
        if let Some(partition) =
            self.partition_named(&definition.table).filter(|it| key.iter().all(|key| it.has_already(key)))
        {
            self.need_on_view(&partition.view, None);
            self.need_to_create_in(&partition.view.name.schema);
            return Ok(Statement::Annotate { tag: "CREATE INDEX", tables: Vec::new() });
        }
        let (tag, old) = ("CREATE INDEX", self.stored_relation(&definition.table)?);
        let created = match key {
            Some(key) => self.alteration(tag, old, &[key]),
            None => self.with_hint(&old, definition).map(|new| Statement::Annotate { tag, tables: vec![(old, new)] }),
        };
        match created {
            Err(error) if definition.if_not_exists && error.state == SqlState::DUPLICATE_TABLE => {
                Ok(Statement::Annotate { tag, tables: Vec::new() })
            }
            created => created,
        }
    }

    fn with_hint(&self, old: &Table, definition: &IndexDefinition) -> Result<Table> {
        let key = |(name, order): &(String, _)| match old.position(name) {
            Some(at) => Ok((at, *order)),
            None => fail(SqlState::UNDEFINED_COLUMN, format!("column \"{name}\" does not exist")),
        };
        let index =
            IndexHint { method: definition.method.clone(), keys: definition.keys.iter().map(key).try_collect()? };
        let mut new = old.clone();
        self.add_index(&mut new, definition.name.clone(), index).map(|()| new)
    }

    pub fn add_index(&self, table: &mut Table, name: Option<String>, index: IndexHint) -> Result<()> {
        let name = self.index_name(table, name, &index.keys.iter().map(|&(at, _)| at).collect_vec(), "idx")?;
        table.properties.indexes.insert(name, index);
        Ok(())
    }

    /// For a new hint, key or sequence: the name that was `given`, if it is free, or else one that is made of its columns.
    pub fn index_name(&self, table: &Table, given: Option<String>, columns: &[usize], label: &str) -> Result<String> {
        // A restore takes the names as they are. It would otherwise read every table for each hint.
        let is_new = !self.schema.is_being_restored();
        let others = is_new.then(|| self.tables_in(&table.schema)).into_iter().flatten();
        let names = |table: &Table| {
            let Properties { indexes, keys, sequences, .. } = &table.properties;
            indexes
                .keys()
                .chain(keys.keys())
                .cloned()
                .chain(sequences.keys().map(|&at| table.sequence_name(at)))
                .collect_vec()
        };
        let others = others.filter(|other| other.name != table.name);
        let taken: BTreeSet<_> = others.flat_map(|other| names(&other)).chain(names(table)).collect();
        let is_taken =
            |name: &str| taken.contains(name) || is_new && self.find(&FullName::new(&table.schema, name)).is_some();
        let columns = columns.iter().map(|&at| &table.columns[at].name).join("_");
        let name = given.unwrap_or_else(|| free_name(&table.name, &columns, label, is_taken));
        if is_taken(&name) {
            return fail(SqlState::DUPLICATE_TABLE, format!("relation \"{name}\" already exists"));
        }
        Ok(name)
    }

    pub fn drop_indexes(&self, names: &[Name], if_exists: bool) -> Result<Statement> {
        let mut tables: Vec<(Arc<Table>, Table)> = Vec::new();
        for name in names {
            self.check_database(name)?;
            let mut candidates = self.schemas_for(name).into_iter().flat_map(|schema| self.tables_in(schema));
            let key = |table: &Table| table.properties.keys.get(&name.name).map(|key| key.kind);
            match candidates.find(|table| table.properties.indexes.contains_key(&name.name) || key(table).is_some()) {
                Some(table) if key(&table).is_some_and(|kind| kind != KeyKind::Index) => {
                    let message =
                        format!("cannot drop index {name} because a constraint on table {} requires it", table.name);
                    let error = Error::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message);
                    return Err(error.with_hint("Use ALTER TABLE .. DROP CONSTRAINT."));
                }
                Some(old) => {
                    let earlier = tables.iter().position(|(other, _)| other.id == old.id);
                    let mut new = earlier.map_or_else(|| Table::clone(&old), |at| tables.swap_remove(at).1);
                    new.properties.indexes.remove(&name.name);
                    new.properties.keys.remove(&name.name);
                    tables.push((old, new));
                }
                None if self.look_up(name).is_some() => {
                    return fail(SqlState::WRONG_OBJECT_TYPE, format!("\"{name}\" is not an index"));
                }
                None if if_exists => {}
                None => return fail(SqlState::UNDEFINED_OBJECT, format!("index \"{}\" does not exist", name.name)),
            }
        }
        Ok(Statement::Annotate { tag: "DROP INDEX", tables })
    }

    pub fn tables_in(&self, schema: &str) -> impl Iterator<Item = Arc<Table>> {
        self.schema.tables().inspect(|_| interrupt::poll()).filter(move |table| table.schema == schema)
    }
}
