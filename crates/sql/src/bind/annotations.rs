//! Comments and index hints, which change definitions and no answer.

use std::{collections::BTreeSet, sync::Arc};

use itertools::Itertools;
use model::{FullName, IndexHint, Properties, Result, SqlState, Table, View, interrupt};

use super::{
    Binder, fail,
    formulas::free_name,
    relations::{Named, permission_denied},
    writes::no_such_column,
};
use crate::{
    Statement,
    parse::{Commented, IndexDefinition, Name},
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
        match (named, on) {
            (Named::System(_) | Named::Catalog(_), _) => permission_denied(&source.name.schema),
            (Named::Table(_), Commented::Relation { is_view: true, .. }) => {
                fail(SqlState::WRONG_OBJECT_TYPE, format!("\"{relation}\" is not a view"))
            }
            (Named::View(_), Commented::Relation { is_view: false, .. }) => {
                fail(SqlState::WRONG_OBJECT_TYPE, format!("\"{relation}\" is not a table"))
            }
            (Named::Table(old), _) => {
                let new = Table { properties, ..Table::clone(&old) };
                Ok(Statement::Annotate { tag: "COMMENT", tables: vec![(old, new)] })
            }
            (Named::View(old), _) => {
                Ok(Statement::CommentOnView { new: Arc::new(View { properties, ..View::clone(&old) }), old })
            }
        }
    }

    pub fn create_index(&self, definition: &IndexDefinition) -> Result<Statement> {
        let old = self.table(&definition.table)?;
        let key = |(name, order): &(String, _)| match old.position(name) {
            Some(at) => Ok((at, *order)),
            None => fail(SqlState::UNDEFINED_COLUMN, format!("column \"{name}\" does not exist")),
        };
        let index =
            IndexHint { method: definition.method.clone(), keys: definition.keys.iter().map(key).try_collect()? };
        let mut new = Table::clone(&old);
        let tables = match self.add_index(&mut new, definition.name.clone(), index) {
            Err(error) if definition.if_not_exists && error.state == SqlState::DUPLICATE_TABLE => Vec::new(),
            added => added.map(|()| vec![(old, new)])?,
        };
        Ok(Statement::Annotate { tag: "CREATE INDEX", tables })
    }

    pub fn add_index(&self, table: &mut Table, name: Option<String>, index: IndexHint) -> Result<()> {
        // A restore takes the names as they are. It would otherwise read every table for each hint.
        let is_new = !self.schema.is_being_restored();
        let others = is_new.then(|| self.tables_in(&table.schema)).into_iter().flatten();
        let mut taken: BTreeSet<_> =
            others.flat_map(|it| it.properties.indexes.keys().cloned().collect_vec()).collect();
        taken.extend(table.properties.indexes.keys().cloned());
        let is_taken =
            |name: &str| taken.contains(name) || is_new && self.find(&FullName::new(&table.schema, name)).is_some();
        let columns = index.keys.iter().map(|&(at, _)| &table.columns[at].name).join("_");
        let name = name.unwrap_or_else(|| free_name(&table.name, &columns, "idx", is_taken));
        if is_taken(&name) {
            return fail(SqlState::DUPLICATE_TABLE, format!("relation \"{name}\" already exists"));
        }
        table.properties.indexes.insert(name, index);
        Ok(())
    }

    pub fn drop_indexes(&self, names: &[Name], if_exists: bool) -> Result<Statement> {
        let mut tables: Vec<(Arc<Table>, Table)> = Vec::new();
        for name in names {
            self.check_database(name)?;
            let mut candidates = self.schemas_for(name).into_iter().flat_map(|schema| self.tables_in(schema));
            match candidates.find(|table| table.properties.indexes.contains_key(&name.name)) {
                Some(old) => {
                    let earlier = tables.iter().position(|(other, _)| other.id == old.id);
                    let mut new = earlier.map_or_else(|| Table::clone(&old), |at| tables.swap_remove(at).1);
                    new.properties.indexes.remove(&name.name);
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

    fn tables_in(&self, schema: &str) -> impl Iterator<Item = Arc<Table>> {
        self.schema.tables().inspect(|_| interrupt::poll()).filter(move |table| table.schema == schema)
    }
}
