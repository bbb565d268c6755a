//! The objects whose owners or grants a statement changes.

use std::sync::Arc;

use itertools::Itertools;
use model::{
    Error, FullName, Result, SqlState,
    acl::{Acl, Kind},
    interrupt,
    role::RoleId,
    temporary::is_temporary,
};

use super::{DefinitionBinder, cascade::depended_on, fail};
use crate::{
    Statement,
    bind::resolve::{Named, permission_denied},
    parse::{Name, RelationKind, Targets},
    rights::{AclCommand, DATABASE, Secured},
};

impl DefinitionBinder<'_, '_> {
    pub fn acl_command(&mut self, tag: &'static str, command: &AclCommand, targets: &Targets) -> Result<Statement> {
        let mut dropped = None;
        let mut objects: Vec<_> = match targets {
            Targets::Relations(names) => names.iter().map(|name| self.secured(name)).try_collect()?,
            Targets::Altered { name, if_exists: true } if self.resolver().look_up(name).is_none() => {
                self.resolver().check_database(name).map(|()| Vec::new())?
            }
            Targets::Altered { name, .. } => {
                let said =
                    RelationKind::ALL[1..].iter().find(|kind| tag["ALTER ".len()..].eq_ignore_ascii_case(kind.name()));
                said.zip(self.resolver().look_up(name))
                    .iter()
                    .try_for_each(|(kind, (_, named))| named.check_kind(name, **kind))?;
                vec![self.secured(name)?]
            }
            Targets::Sequences(names) => names.iter().map(|name| self.secured_sequence(name)).try_collect()?,
            Targets::Functions(names) => {
                names.iter().map(|name| self.function_named(name).map(|it| Secured::of_view(&it))).try_collect()?
            }
            Targets::AllIn(kind, schemas) => self.all_in(*kind, schemas)?,
            Targets::Schemas(names) => {
                names
                    .iter()
                    .try_for_each(|name| self.resolver().check_permanent_schema(name, "changing the privileges of"))?;
                names.iter().cloned().map(Secured::Schema).collect()
            }
            Targets::Database(names) => {
                match names.iter().find(|it| !self.resolver().is_our_database(it) && *it != DATABASE) {
                    Some(name) => {
                        return fail(SqlState::INVALID_CATALOG_NAME, format!("database \"{name}\" does not exist"));
                    }
                    None => vec![Secured::Database],
                }
            }
            Targets::OfRoles => {
                let identity = self.schema.identity().ok_or_else(|| Error::unsupported(format!("{tag} here")))?;
                let (AclCommand::DropOwned { roles, .. } | AclCommand::ReassignOwned { from: roles, .. }) = command
                else {
                    return Err(Error::internal("the statement names no roles"));
                };
                let roles = identity.standing_for(roles)?;
                if let AclCommand::DropOwned { cascade, .. } = command {
                    let is_built_in = |&id: &RoleId| identity.actor.roles.get(id).is_some_and(|it| it.is_built_in());
                    super::refuse(&[(roles.iter().any(is_built_in), "DROP OWNED BY a built-in role")])?;
                    dropped = Some(Box::new(self.drop_owned(&roles, *cascade)?));
                }
                let naming = self.all_secured().filter(|(.., acl)| acl.roles().any(|id| roles.contains(&id)));
                naming.map(|(object, ..)| object).collect()
            }
        };
        // The sequences that belong to a table's columns follow it to its new owner. A backup gives each its own.
        if let (AclCommand::SetOwner(_), &[Secured::Table(origin)]) = (command, &objects[..])
            && !self.schema.is_being_restored()
        {
            let mut tables = Vec::from_iter(self.schema.table_by_origin(origin));
            self.add_owned_sequences(&mut tables);
            objects = tables.iter().map(|table| Secured::of(table)).collect();
        }
        Ok(Statement::Acl { tag, command: Box::new(command.clone()), objects, dropped })
    }

    /// A backup names that of a column by the column.
    fn secured_sequence(&mut self, name: &Name) -> Result<Secured> {
        match self.resolver().sequence_by_column(name) {
            Some(found) => Ok(Secured::Sequence(found.table.origin)),
            None => self.resolver().sequence(name).and_then(|_| self.secured(name)),
        }
    }

    fn secured(&mut self, name: &Name) -> Result<Secured> {
        name.schema.iter().try_for_each(|schema| self.resolver().check_schema(schema))?;
        self.refuse_sequence_of_column(name, "an owner or a privilege for")?;
        match self.queries.resolver.source(name)? {
            (_, Named::Table(table)) => Ok(Secured::of(&table)),
            (source, Named::View(_)) => Ok(Secured::View(source.name)),
            (source, Named::System(_) | Named::Catalog(_)) => permission_denied(&source.name.schema),
        }
    }

    fn all_in(&self, kind: Kind, schemas: &[String]) -> Result<Vec<Secured>> {
        for schema in schemas {
            self.resolver().check_permanent_schema(schema, "changing the privileges of")?;
            self.resolver().check_usage(&Name { database: None, schema: Some(schema.clone()), name: String::new() })?;
        }
        let found =
            self.all_relations().filter(|(object, name, _)| object.kind() == kind && schemas.contains(&name.schema));
        let has_own_sequence = |table: &Arc<model::Table>| {
            let is_owner = self.schema.identity().is_some_and(|it| it.actor.owns(&table.properties.acl()));
            is_owner && !table.properties.sequences.is_empty() && schemas.contains(&table.schema)
        };
        let tables = (kind == Kind::Sequence).then(|| self.schema.tables()).into_iter().flatten();
        let of_columns =
            tables.inspect(|_| interrupt::poll()).filter(has_own_sequence).map(|it| Secured::Sequence(it.origin));
        Ok(found.map(|(object, ..)| object).chain(of_columns).collect())
    }

    fn all_relations(&self) -> impl Iterator<Item = (Secured, FullName, Arc<Acl>)> {
        let tables = self.schema.tables().map(|it| (Secured::of(&it), it.full_name(), it.properties.acl()));
        let views = self
            .schema
            .views()
            .filter(|view| view.is_plain())
            .map(|it| (Secured::of_view(&it), it.name.clone(), it.properties.acl()));
        tables.chain(views).inspect(|_| interrupt::poll())
    }

    fn permanent_schemas(&self) -> impl Iterator<Item = String> {
        self.schema.surroundings().schemas.into_iter().filter(|name| !is_temporary(name))
    }

    fn all_secured(&self) -> impl Iterator<Item = (Secured, Arc<Acl>)> {
        let schemas =
            self.permanent_schemas().map(|name| (Secured::Schema(name.clone()), self.schema.acl(Some(&name))));
        let relations = self.all_relations().map(|(object, _, acl)| (object, acl));
        relations.chain(schemas).chain([(Secured::Database, self.schema.acl(None))])
    }

    fn drop_owned(&self, roles: &[RoleId], cascade: bool) -> Result<Statement> {
        let schemas =
            self.permanent_schemas().filter(|it| roles.contains(&self.schema.acl(Some(it)).owner)).collect_vec();
        super::refuse(&[(schemas.iter().any(|name| name == model::PUBLIC), "dropping the schema public")])?;
        let (mut tables, mut views, mut foreign) = (Vec::new(), Vec::new(), None);
        for (object, name, acl) in self.all_relations() {
            match (roles.contains(&acl.owner), schemas.contains(&name.schema)) {
                (false, false) => continue,
                (false, true) => foreign = Some(name.clone()),
                (true, _) => {}
            }
            match object {
                Secured::Table(origin) | Secured::Sequence(origin) => {
                    tables.extend(self.schema.table_by_origin(origin))
                }
                _ => views.push(name),
            }
        }
        let what = "what the role owns";
        if let (Some(name), false) = (foreign, cascade) {
            return Err(depended_on(what, name));
        }
        let (tag, mut steps) = ("DROP OWNED", self.before_dropping(&views, &tables)?);
        let mut drop = self.dropping((tag, what.into()), tables, views, schemas, cascade)?;
        if let Statement::Drop { tables, dependents, .. } = &mut drop {
            self.take_from_policies(roles, tables, dependents);
        }
        steps.push(drop);
        Ok(Statement::Steps { tag, steps })
    }
}
