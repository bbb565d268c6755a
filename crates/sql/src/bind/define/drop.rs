//! DROP of tables, views and schemas.

use std::sync::Arc;

use itertools::Itertools;
use model::{Error, FullName, PUBLIC, Result, SqlState, Table, interrupt};

use super::{
    DefinitionBinder,
    cascade::{Removal, depended_on},
    fail,
};
use crate::{
    Dependents, Statement,
    bind::resolve::{Named, permission_denied},
    parse::{Name, RelationKind},
};

impl DefinitionBinder<'_, '_> {
    pub fn drop(&self, wanted: RelationKind, names: &[Name], if_exists: bool, cascade: bool) -> Result<Statement> {
        let (kind, tag) = (wanted.name(), ["DROP TABLE", "DROP VIEW", "DROP MATERIALIZED VIEW"][wanted as usize]);
        let (mut views, mut tables) = (Vec::new(), Vec::new());
        for name in names {
            self.resolver().check_database(name)?;
            match self.resolver().look_up(name) {
                None if if_exists => {}
                None => {
                    name.schema.iter().try_for_each(|schema| self.resolver().check_schema(schema))?;
                    return fail(SqlState::UNDEFINED_TABLE, format!("{kind} \"{name}\" does not exist"));
                }
                Some((full, Named::System(_) | Named::Catalog(_))) => return permission_denied(&full.schema),
                Some((full, named)) => match named.check_kind(name, wanted).map(|()| named)? {
                    Named::Table(table) => tables.push(table),
                    _ => views.push(full),
                },
            }
        }
        let what = format!("{kind} {}", names.iter().join(", "));
        self.dropping((tag, what), tables, views, Vec::new(), cascade)
    }

    /// Makes a CREATE TABLE drop the table that has its name, as a DROP TABLE without CASCADE would.
    pub fn in_place_of_namesake(&self, mut create: Statement) -> Result<Statement> {
        let Statement::CreateTable { table, replaced, .. } = &mut create else { return Ok(create) };
        let name = Name { database: None, schema: Some(table.schema.clone()), name: table.name.clone() };
        let Some(old) = self.resolver().find(&table.full_name()) else { return Ok(create) };
        old.check_kind(&name, RelationKind::Table)?;
        let Named::Table(old) = old else { return Err(Error::unsupported("CREATE OR REPLACE of a partition")) };
        let goes = |origin| origin == old.origin || old.properties.owned_sequences.contains_key(&origin);
        let needs_old = table.needs().any(|needed| goes(needed.origin()));
        super::refuse(&[(needs_old, "a definition that needs the table which it replaces")])?;
        let what = ("", format!("table {}", old.full_name()));
        let mut drop = self.dropping(what, vec![old], Vec::new(), Vec::new(), false).map_err(|error| {
            error.with_hint("Drop those first, or TRUNCATE the table and INSERT in one transaction.")
        })?;
        self.needs_of(&mut drop)?;
        *replaced = Some(Box::new(drop));
        Ok(create)
    }

    /// For an ATTACH or a DETACH, which puts another relation of that name in its place.
    pub fn replacing(&self, tables: Vec<Arc<Table>>, views: Vec<FullName>, cascade: bool) -> Result<Statement> {
        let mut removal = Removal { keeps_names: true, ..Removal::of(String::new(), cascade, &tables, views) };
        let mut dependents = Dependents::default();
        self.cascade(&mut removal, &mut dependents)?;
        Ok(Statement::Drop { tag: "", views: removal.views, tables, dependents, schemas: Vec::new() })
    }

    pub fn drop_schemas(&self, names: &[String], if_exists: bool, cascade: bool) -> Result<Statement> {
        let mut schemas = Vec::new();
        for name in names.iter().unique() {
            match self.resolver().check_permanent_schema(name, "dropping") {
                Ok(()) if name == PUBLIC => return Err(Error::unsupported("dropping the schema public")),
                Ok(()) => schemas.push(name.clone()),
                Err(error) if if_exists && error.state == SqlState::INVALID_SCHEMA_NAME => {}
                Err(error) => return Err(error),
            }
        }
        let tables = self.schema.tables().filter(|table| schemas.contains(&table.schema));
        let tables = tables.inspect(|_| interrupt::poll()).collect_vec();
        let views = self.schema.views().filter(|view| view.is_plain()).map(|view| view.name.clone());
        let views = views.filter(|view| schemas.contains(&view.schema)).collect_vec();
        if let (Some(name), false) = (tables.first().map(|it| it.full_name()).or(views.first().cloned()), cascade) {
            return Err(depended_on(&format!("schema {}", name.schema), name));
        }
        self.dropping(("DROP SCHEMA", format!("schema {}", schemas.join(", "))), tables, views, schemas, cascade)
    }

    /// Every statement that drops relations or types ends here. `what` is how an error names them.
    pub fn dropping(
        &self,
        (tag, what): (&'static str, String),
        tables: Vec<Arc<Table>>,
        views: Vec<FullName>,
        schemas: Vec<String>,
        cascade: bool,
    ) -> Result<Statement> {
        let tables = tables.into_iter().unique_by(|table| table.id).collect_vec();
        let partitions =
            tables.iter().flat_map(|table| self.resolver().partitions_of(table)).map(|view| view.name.clone());
        let mut removal = Removal::of(what, cascade, &tables, views.into_iter().chain(partitions).unique().collect());
        let mut dependents = Dependents::default();
        self.cascade(&mut removal, &mut dependents)?;
        Ok(Statement::Drop { tag, views: removal.views, tables, dependents, schemas })
    }
}
