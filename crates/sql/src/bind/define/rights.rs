//! What a definition needs of its role, and who owns what it creates.

use std::sync::Arc;

use model::{
    FullName, Result, Table,
    acl::{Acl, Kind, Privileges},
    role::{RoleId, denied},
};

use super::DefinitionBinder;
use crate::{
    Statement,
    rights::{RoleName, Secured},
};

impl DefinitionBinder<'_, '_> {
    /// The owner of a schema may drop what is in it. Says whether the statement relies on that.
    fn drops_as_owner_of(&self, schema: &str) -> bool {
        let is_owner = self.schema.identity().is_some_and(|it| it.actor.owns(&self.schema.acl(Some(schema))));
        is_owner.then(|| self.resolver().need_on_schema(schema, None)).is_some()
    }

    fn need_to_drop(&self, tables: &[Arc<Table>], views: &[FullName]) {
        tables
            .iter()
            .filter(|table| !self.drops_as_owner_of(&table.schema))
            .for_each(|table| self.resolver().need(table, None));
        let views = views.iter().filter(|name| !self.drops_as_owner_of(&name.schema));
        views.filter_map(|name| self.schema.view(name)).for_each(|view| self.resolver().need_on_view(&view, None));
    }

    /// Without an owner, it is the statement's role.
    pub fn acl_of_new(&self, kind: Kind, schema: Option<&str>, owner: Option<RoleId>) -> Option<Arc<Acl>> {
        let owner =
            owner.or(self.schema.identity().filter(|_| self.schema.records_owners()).map(|it| it.actor.role.id))?;
        Acl::of_new(kind, owner, &self.schema.acl(None), schema.map(|name| self.schema.acl(Some(name))).as_deref())
    }

    pub fn create_schema(&self, name: &str, if_not_exists: bool, owner: &Option<RoleName>) -> Result<Statement> {
        let owner = self.schema.identity().zip(owner.as_ref()).map(|(identity, name)| {
            identity.role(name).and_then(|role| identity.actor.check_member_of(role).map(|()| role.id))
        });
        let acl = self.acl_of_new(Kind::Schema, None, owner.transpose()?);
        Ok(Statement::CreateSchema { name: name.into(), if_not_exists, acl })
    }

    /// Adds the needs of what the statement defines, and gives what it creates an owner.
    pub fn needs_of(&self, statement: &mut Statement) -> Result<()> {
        match statement {
            Statement::Truncate { tables, restarts } => {
                let emptied = tables.iter().filter(|table| !table.properties.is_sequence);
                emptied.for_each(|table| self.resolver().need(table, Privileges::TRUNCATE));
                let restarted = tables.iter().filter(|table| *restarts && !table.properties.sequences.is_empty());
                restarted.for_each(|table| self.resolver().need(table, None));
            }
            Statement::CreateTable { table, .. } => {
                self.resolver().need_to_create_in(&table.schema);
                table.properties.acl = self.acl_of_new(Secured::of(table).kind(), Some(&table.schema), None);
                if !table.properties.sequences.is_empty() {
                    self.grant_by_default_on_sequences(table);
                }
            }
            Statement::CreateView { view, or_replace } => {
                self.resolver().need_to_create_in(&view.name.schema);
                let old = self
                    .schema
                    .view(&view.name)
                    .filter(|_| *or_replace)
                    .inspect(|old| self.resolver().need_on_view(old, None));
                let new = || self.acl_of_new(Secured::of_view(view).kind(), Some(&view.name.schema), None);
                let acl = old.map_or_else(new, |old| old.properties.acl.clone());
                Arc::make_mut(view).properties.acl = acl;
            }
            Statement::CreateSchema { .. } => self.resolver().need_on_database(Privileges::CREATE),
            Statement::AlterTable(Some(alteration)) => {
                self.resolver().need(&alteration.old, None);
                if alteration.old.properties.sequences.is_empty() && !alteration.new.properties.sequences.is_empty() {
                    self.grant_by_default_on_sequences(&mut alteration.new);
                }
                if !alteration.new.is_called(&alteration.old.full_name()) {
                    self.resolver().need_to_create_in(&alteration.new.schema);
                }
            }
            Statement::RenameView { old, new, .. } => {
                self.resolver().need_on_view(old, None);
                self.resolver().need_to_create_in(&new.name.schema);
            }
            Statement::Annotate { tag, tables } => {
                tables.iter().for_each(|(old, _)| self.resolver().need(old, None));
                tables
                    .iter()
                    .filter(|_| *tag == "CREATE INDEX")
                    .for_each(|(old, _)| self.resolver().need_to_create_in(&old.schema));
            }
            Statement::AnnotateView { old, .. } => self.resolver().need_on_view(old, None),
            Statement::CommentOnSchema { name, .. } => self.resolver().need_on_schema(name, None),
            Statement::Drop { views, tables, schemas, .. } if schemas.is_empty() => self.need_to_drop(tables, views),
            Statement::Drop { schemas, .. } => {
                schemas.iter().for_each(|name| self.resolver().need_on_schema(name, None))
            }
            Statement::Analyze { tables } => {
                self.keep_analysis_to_own(tables)?;
                tables.iter().for_each(|table| self.resolver().need(table, None));
            }
            // These are no definitions, or take `Parsed::right`, or check for themselves.
            Statement::Explain { .. }
            | Statement::Load(_)
            | Statement::Copy { .. }
            | Statement::Write(_)
            | Statement::Chain(_)
            | Statement::Query { .. }
            | Statement::Drawing { .. }
            | Statement::Export { .. }
            | Statement::AlterTable(None)
            | Statement::DrainNode { .. }
            | Statement::Derived(_)
            | Statement::CancelQuery(_)
            | Statement::Bookmark { .. }
            | Statement::Clone(_)
            | Statement::Purge(_)
            | Statement::Session(_)
            | Statement::Steps { .. }
            | Statement::User(_)
            | Statement::Location(_)
            | Statement::Subscription(_)
            | Statement::ResourceGroup(_)
            | Statement::Acl { .. } => {}
        }
        Ok(())
    }

    /// An ANALYZE that names no table means those that its role owns.
    fn keep_analysis_to_own(&self, tables: &mut Vec<Arc<Table>>) -> Result<()> {
        let actor = self.schema.identity().map(|it| &it.actor).filter(|actor| actor.role.right < model::Right::Write);
        let Some(actor) = actor.filter(|_| tables.is_empty()) else { return Ok(()) };
        let all = self.schema.tables().inspect(|_| model::interrupt::poll());
        tables.extend(all.filter(|table| actor.owns(&table.properties.acl())));
        if tables.is_empty() { Err(denied("must be owner of a table to analyze it")) } else { Ok(()) }
    }
}
