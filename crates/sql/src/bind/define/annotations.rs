//! Comments and index hints, which change definitions and no answer.

use std::sync::Arc;

use itertools::Itertools;
use model::{Error, FullName, IndexHint, KeyKind, Properties, Result, SqlState, Table, View};

use super::{DefinitionBinder, cascade::Removal, fail};
use crate::{
    Dependents, Statement,
    bind::resolve::{Named, no_such_column, permission_denied},
    parse::{Action, Commented, Constraint, IndexDefinition, Name},
};

impl DefinitionBinder<'_, '_> {
    pub fn comment(&mut self, on: &Commented, text: &Option<String>) -> Result<Statement> {
        let (relation, column) = match on {
            Commented::Schema(name) => {
                self.resolver().check_permanent_schema(name, "a comment on")?;
                return Ok(Statement::CommentOnSchema { name: name.clone(), text: text.clone() });
            }
            Commented::Relation { name, .. } => (name, None),
            Commented::Column { relation, name } => (relation, Some(name)),
        };
        relation.schema.iter().try_for_each(|schema| self.resolver().check_schema(schema))?;
        let (source, named) = self.queries.resolver.source(relation)?;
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
                Ok(Statement::AnnotateView { new: Arc::new(View { properties, ..View::clone(&old) }), old })
            }
        }
    }

    pub fn create_index(&mut self, definition: &IndexDefinition) -> Result<Statement> {
        let key = definition.unique.clone().map(|key| Action::AddConstraint(Constraint::Key(key)));
        if let Some(partition) =
            self.resolver().partition_named(&definition.table).filter(|it| key.iter().all(|key| it.has_already(key)))
        {
            self.resolver().need_on_view(&partition.view, None);
            self.resolver().need_to_create_in(&partition.view.name.schema);
            return Ok(Statement::Annotate { tag: "CREATE INDEX", tables: Vec::new() });
        }
        let (tag, old) = ("CREATE INDEX", self.resolver().stored_relation(&definition.table)?);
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

    pub fn drop_indexes(&self, names: &[Name], if_exists: bool, cascades: bool) -> Result<Statement> {
        let mut removal =
            Removal { what: format!("index {}", names.iter().join(", ")), cascades, ..Removal::default() };
        for name in names {
            match self.table_of_index(name)? {
                Some(table) if table.properties.keys.get(&name.name).is_some_and(|key| key.kind != KeyKind::Index) => {
                    let message =
                        format!("cannot drop index {name} because a constraint on table {} requires it", table.name);
                    let error = Error::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message);
                    return Err(error.with_hint("Use ALTER TABLE .. DROP CONSTRAINT."));
                }
                Some(old) => {
                    self.resolver().need(&old, None);
                    let (old, left) = removal.tables.entry(old.origin).or_insert((old, None));
                    let properties = &mut left.get_or_insert_with(|| Table::clone(old)).properties;
                    properties.indexes.remove(&name.name);
                    properties.keys.remove(&name.name);
                }
                None if if_exists => {}
                None => return fail(SqlState::UNDEFINED_OBJECT, format!("index \"{}\" does not exist", name.name)),
            }
        }
        let mut dependents = Dependents::default();
        self.cascade(&mut removal, &mut dependents)?;
        let named = removal.tables.into_values().filter_map(|(old, left)| Some((old, left?)));
        // As a step, it takes no rights on the tables that only lose a foreign key.
        let step = Statement::Annotate { tag: "", tables: named.chain(dependents.tables.into_values()).collect() };
        Ok(Statement::Steps { tag: "DROP INDEX", steps: vec![step] })
    }

    fn table_of_index(&self, name: &Name) -> Result<Option<Arc<Table>>> {
        self.resolver().check_database(name)?;
        let has_it = |it: &Properties| it.indexes.contains_key(&name.name) || it.keys.contains_key(&name.name);
        for full in self.resolver().schemas_for(name).into_iter().map(|schema| FullName::new(schema, &name.name)) {
            if let Some(table) = self.resolver().tables_with_part(&full).find(|table| has_it(&table.properties)) {
                return Ok(Some(table));
            } else if self.resolver().find(&full).is_some() || self.resolver().names_a_part(&full) {
                return fail(SqlState::WRONG_OBJECT_TYPE, format!("\"{name}\" is not an index"));
            }
        }
        Ok(None)
    }
}
