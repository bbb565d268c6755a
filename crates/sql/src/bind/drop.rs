//! DROP, and what goes with what is dropped.

use std::sync::Arc;

use itertools::Itertools;
use model::{Error, FullName, PUBLIC, Result, SqlState, Table, View, ViewSource, interrupt};

use super::{
    Binder, fail,
    relations::{Named, permission_denied},
};
use crate::{
    Statement,
    parse::{Name, RelationKind},
};

impl Binder<'_> {
    pub fn drop(&self, wanted: RelationKind, names: &[Name], if_exists: bool, cascade: bool) -> Result<Statement> {
        let (kind, tag) = (wanted.name(), ["DROP TABLE", "DROP VIEW", "DROP MATERIALIZED VIEW"][wanted as usize]);
        let (mut views, mut tables) = (Vec::new(), Vec::new());
        for name in names {
            self.check_database(name)?;
            match self.look_up(name) {
                None if if_exists => {}
                None => {
                    name.schema.iter().try_for_each(|schema| self.check_schema(schema))?;
                    return fail(SqlState::UNDEFINED_TABLE, format!("{kind} \"{name}\" does not exist"));
                }
                Some((full, Named::System(_) | Named::Catalog(_))) => return permission_denied(&full.schema),
                Some((full, named)) => match named.check_kind(name, wanted).map(|()| named)? {
                    Named::Table(table) => tables.push(table),
                    _ => views.push(full),
                },
            }
        }
        let mut tables = tables.into_iter().unique_by(|table| table.id).collect_vec();
        self.add_owned_sequences(&mut tables);
        if !cascade {
            self.check_no_default_draws(kind, &tables, |_| true)?;
        }
        views.extend(tables.iter().flat_map(|table| self.partitions_of(table)).map(|view| view.name.clone()));
        let mut views = views.into_iter().unique().collect_vec();
        let named = views.len();
        self.add_dependents(&tables, &mut views);
        if let (Some(view), false) = (views.get(named), cascade) {
            return Err(depended_on(kind, &names.iter().join(", "), view));
        }
        Ok(Statement::Drop { tag, dependents: views.split_off(named), views, tables, schemas: Vec::new() })
    }

    pub fn drop_schemas(&self, names: &[String], if_exists: bool, cascade: bool) -> Result<Statement> {
        let mut schemas = Vec::new();
        for name in names.iter().unique() {
            match self.check_permanent_schema(name, "dropping") {
                Ok(()) if name == PUBLIC => return Err(Error::unsupported("dropping the schema public")),
                Ok(()) => schemas.push(name.clone()),
                Err(error) if if_exists && error.state == SqlState::INVALID_SCHEMA_NAME => {}
                Err(error) => return Err(error),
            }
        }
        let tables = self.schema.tables().filter(|table| schemas.contains(&table.schema));
        let tables = tables.inspect(|_| interrupt::poll()).collect_vec();
        let views = self.schema.views().filter(|view| view.is_plain()).map(|view| view.name.clone());
        let mut views = views.filter(|view| schemas.contains(&view.schema)).collect_vec();
        if let (Some(name), false) = (tables.first().map(|it| it.full_name()).or(views.first().cloned()), cascade) {
            return Err(depended_on("schema", &name.schema, &name));
        }
        let within = views.len();
        self.add_dependents(&tables, &mut views);
        self.check_types_unused(&tables, &views, cascade)?;
        Ok(Statement::Drop { tag: "DROP SCHEMA", dependents: views.split_off(within), views, tables, schemas })
    }

    /// Adds the views, materialized or not, that read any of these, directly or not.
    pub fn add_dependents(&self, tables: &[Arc<Table>], views: &mut Vec<FullName>) {
        loop {
            let materialized =
                views.iter().filter_map(|name| self.schema.table(name)).map(|it| it.origin).collect_vec();
            let goes = |source: &ViewSource| match source.table {
                Some(origin) => tables.iter().any(|table| table.origin == origin) || materialized.contains(&origin),
                None => views.contains(&source.name),
            };
            // A materialized view may be among the tables already.
            let is_listed = |name: &FullName| views.contains(name) || tables.iter().any(|table| table.is_called(name));
            let depends = |view: &Arc<View>| view.sources.iter().any(goes) && !is_listed(&view.name);
            let more = self.schema.views().filter(depends).map(|view| view.name.clone()).collect_vec();
            if more.is_empty() {
                return;
            }
            views.extend(more);
        }
    }
}

pub fn depended_on(kind: &str, names: &str, dependent: &FullName) -> Error {
    let message = format!("cannot drop {kind} {names} because other objects depend on it");
    Error::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
        .with_detail(format!("{dependent} depends on it."))
        .with_hint("Use DROP ... CASCADE to drop the dependent objects too.")
}
