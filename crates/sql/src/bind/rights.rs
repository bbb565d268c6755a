//! What a statement needs of its role, and who owns what it creates. The session decides whether the needs are met.

use std::{cell::RefCell, sync::Arc};

use model::{
    Column, FullName, Result, SYSTEM_SCHEMAS, Table, View,
    acl::{Acl, Kind, Privileges},
    role::{RoleId, denied},
    temporary::is_temporary,
};

use super::{
    Binder,
    relations::{Named, permission_denied},
};
use crate::{
    Schema, Statement,
    parse::Name,
    rights::{Need, RoleName, Secured, Terms},
};

#[derive(Default)]
pub struct State {
    pub needs: RefCell<Vec<Need>>,
    /// Tables that are being changed, with the columns that it takes SELECT to name.
    pub unread: Vec<(Arc<Table>, Vec<Column>)>,
    pub names_written_column: bool,
}

/// Whether the statement's role may look names up in the schema, by the newest catalog.
pub fn may_use(schema: &dyn Schema, name: &str) -> bool {
    let acl = || schema.newer(&Secured::Schema(name.into())).map_or_else(|| schema.acl(Some(name)), |it| it.acl);
    schema.identity().is_none_or(|it| {
        it.actor.on_everything().contains(Privileges::USAGE)
            || SYSTEM_SCHEMAS.contains(&name)
            || is_temporary(name)
            || it.actor.privileges(Kind::Schema, &acl()).contains(Privileges::USAGE)
    })
}

impl Binder<'_> {
    /// The names in a view were looked up when it was created.
    pub fn check_usage(&self, name: &Name) -> Result<()> {
        match name.schema.as_ref().filter(|_| self.open_views.is_empty()) {
            Some(schema) if !may_use(self.schema, schema) && self.schema.has_schema(schema) => {
                permission_denied(schema)
            }
            _ => Ok(()),
        }
    }

    /// None asks for ownership, here and below.
    fn need_on(&self, object: Secured, name: &str, acl: Arc<Acl>, privileges: Option<Privileges>) {
        self.rights.needs.borrow_mut().push(self.new_need(object, name, acl, privileges));
    }

    fn new_need(&self, object: Secured, name: &str, acl: Arc<Acl>, privileges: Option<Privileges>) -> Need {
        let (role, newest_role) = self.open_views.last().map(|view| self.owners_of(view)).unzip();
        let newer_acl = self.schema.newer(&object).map(|it| it.acl).or((role != newest_role).then(|| acl.clone()));
        let newer_terms = newer_acl.map(|acl| Terms { role: newest_role, acl });
        Need { privileges, object, name: name.into(), terms: Terms { role, acl }, newer_terms, is_policed: false }
    }

    /// In the snapshot, and in the newest catalog.
    pub fn owners_of(&self, view: &View) -> (RoleId, RoleId) {
        let rows = view.properties.materialized.and_then(|_| self.schema.table(&view.name));
        let object = rows.map_or_else(|| Secured::View(view.name.clone()), |table| Secured::of(&table));
        let owner = view.properties.acl().owner;
        (owner, self.schema.newer(&object).map_or(owner, |it| it.acl.owner))
    }

    /// A name was found by the newest USAGE. The snapshot may have to allow that too.
    /// An object that has been moved since takes USAGE on its new schema as well.
    pub fn rely_on_usage(&self, object: &Secured, schema: &str) {
        if !self.open_views.is_empty() || is_temporary(schema) || !may_use(self.schema, schema) {
            return;
        }
        let (acl, usage) = (self.schema.acl(Some(schema)), Some(Privileges::USAGE));
        let need = self.new_need(Secured::Schema(schema.into()), schema, acl, usage);
        let moved = self.schema.newer(object).and_then(|it| it.moved_to);
        let moved =
            moved.map(|(name, acl)| Need { name, newer_terms: Some(Terms { role: None, acl }), ..need.clone() });
        self.rights.needs.borrow_mut().extend([need].into_iter().chain(moved));
    }

    pub fn need(&self, table: &Table, privileges: impl Into<Option<Privileges>>) {
        let need = self.new_need(Secured::of(table), &table.name, table.properties.acl(), privileges.into());
        self.rights.needs.borrow_mut().push(Need { is_policed: self.is_policed(table), ..need });
        self.rely_on_usage(&Secured::of(table), &table.schema);
    }

    pub fn need_on_view(&self, view: &View, privileges: Option<Privileges>) {
        self.need_on(Secured::View(view.name.clone()), &view.name.name, view.properties.acl(), privileges);
        self.rely_on_usage(&Secured::View(view.name.clone()), &view.name.schema);
    }

    fn need_on_schema(&self, name: &str, privileges: Option<Privileges>) {
        self.need_on(Secured::Schema(name.into()), name, self.schema.acl(Some(name)), privileges);
    }

    fn need_on_database(&self, privileges: Privileges) {
        self.need_on(Secured::Database, &self.environment.database, self.schema.acl(None), Some(privileges));
    }

    pub fn need_to_read(&self, named: &Named) {
        match named {
            // A partition's rows are its own, whoever owns the parent.
            Named::Table(_) if self.open_views.last().is_some_and(|it| it.properties.partition_bound.is_some()) => {}
            Named::Table(table) => self.need(table, Privileges::SELECT),
            Named::View(view) => self.need_on_view(view, Some(Privileges::SELECT)),
            Named::System(_) | Named::Catalog(_) => {}
        }
    }

    /// A change of the table takes SELECT too if, from now on, the text names one of these columns of its rows.
    pub fn need_select_to_name(&mut self, table: &Arc<Table>, columns: &[Column]) {
        self.rights.unread.push((table.clone(), columns.into()));
    }

    pub fn note_named(&mut self, column: Column) {
        if let Some(at) = self.rights.unread.iter().position(|(_, columns)| columns.contains(&column)) {
            let (table, _) = self.rights.unread.swap_remove(at);
            self.rights.names_written_column = true;
            self.need(&table, Privileges::SELECT);
        }
    }

    pub fn need_to_create_in(&self, schema: &str) {
        match is_temporary(schema) {
            true => self.need_on_database(Privileges::TEMPORARY),
            false => self.need_on_schema(schema, Some(Privileges::CREATE)),
        }
    }

    /// The owner of a schema may drop what is in it. Says whether the statement relies on that.
    fn drops_as_owner_of(&self, schema: &str) -> bool {
        let is_owner = self.schema.identity().is_some_and(|it| it.actor.owns(&self.schema.acl(Some(schema))));
        is_owner.then(|| self.need_on_schema(schema, None)).is_some()
    }

    fn need_to_drop(&self, tables: &[Arc<Table>], views: &[FullName]) {
        tables.iter().filter(|table| !self.drops_as_owner_of(&table.schema)).for_each(|table| self.need(table, None));
        let views = views.iter().filter(|name| !self.drops_as_owner_of(&name.schema));
        views.filter_map(|name| self.schema.view(name)).for_each(|view| self.need_on_view(&view, None));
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

    /// Adds the needs of what the statement changes to those of what it reads, and gives what it creates an owner.
    pub fn needs_of(&self, statement: &mut Statement) -> Result<()> {
        self.check_policies(statement)?;
        match statement {
            // One who may read every table learns nothing from a plan, and has always been able to ask for any.
            Statement::Explain { analyze: false, .. }
                if self.schema.identity().is_some_and(|it| it.actor.role.right >= model::Right::Read) =>
            {
                self.rights.needs.borrow_mut().retain(|need| need.terms.role.is_some());
            }
            Statement::Explain { statement, .. } | Statement::Load(statement) => self.needs_of(statement)?,
            Statement::Copy { table, .. } => self.need(table, Privileges::INSERT),
            // Each clause of a MERGE or an ON CONFLICT has added its own.
            Statement::Write(write) => {
                Privileges::named(write.tag).into_iter().for_each(|it| self.need(&write.table, it))
            }
            Statement::Truncate { tables, restarts } => {
                let emptied = tables.iter().filter(|table| !table.properties.is_sequence);
                emptied.for_each(|table| self.need(table, Privileges::TRUNCATE));
                let restarted = tables.iter().filter(|table| *restarts && !table.properties.sequences.is_empty());
                restarted.for_each(|table| self.need(table, None));
            }
            Statement::CreateTable { table, .. } => {
                self.need_to_create_in(&table.schema);
                table.properties.acl = self.acl_of_new(Secured::of(table).kind(), Some(&table.schema), None);
                if !table.properties.sequences.is_empty() {
                    self.grant_by_default_on_sequences(table);
                }
            }
            Statement::CreateView { view, or_replace } => {
                self.need_to_create_in(&view.name.schema);
                let old =
                    self.schema.view(&view.name).filter(|_| *or_replace).inspect(|old| self.need_on_view(old, None));
                let new = || self.acl_of_new(Kind::Table, Some(&view.name.schema), None);
                Arc::make_mut(view).properties.acl = old.map_or_else(new, |old| old.properties.acl.clone());
            }
            Statement::CreateSchema { .. } => self.need_on_database(Privileges::CREATE),
            Statement::AlterTable(Some(alteration)) => {
                self.need(&alteration.old, None);
                if alteration.old.properties.sequences.is_empty() && !alteration.new.properties.sequences.is_empty() {
                    self.grant_by_default_on_sequences(&mut alteration.new);
                }
                if !alteration.new.is_called(&alteration.old.full_name()) {
                    self.need_to_create_in(&alteration.new.schema);
                }
            }
            Statement::RenameView { old, new, .. } => {
                self.need_on_view(old, None);
                self.need_to_create_in(&new.name.schema);
            }
            Statement::Annotate { tag, tables } => {
                tables.iter().for_each(|(old, _)| self.need(old, None));
                tables
                    .iter()
                    .filter(|_| *tag == "CREATE INDEX")
                    .for_each(|(old, _)| self.need_to_create_in(&old.schema));
            }
            Statement::AnnotateView { old, .. } => self.need_on_view(old, None),
            Statement::CommentOnSchema { name, .. } => self.need_on_schema(name, None),
            Statement::Drop { views, tables, schemas, .. } if schemas.is_empty() => self.need_to_drop(tables, views),
            Statement::Drop { schemas, .. } => schemas.iter().for_each(|name| self.need_on_schema(name, None)),
            Statement::Analyze { tables } => {
                self.keep_analysis_to_own(tables)?;
                tables.iter().for_each(|table| self.need(table, None));
            }
            // These only read, or take `Parsed::right`, or check for themselves.
            Statement::Query { .. }
            | Statement::Drawing { .. }
            | Statement::Export { .. }
            | Statement::AlterTable(None)
            | Statement::DrainNode { .. }
            | Statement::Derived(_)
            | Statement::CancelQuery(_)
            | Statement::Bookmark { .. }
            | Statement::Session(_)
            | Statement::Steps { .. }
            | Statement::User(_)
            | Statement::Location(_)
            | Statement::ResourceGroup(_)
            | Statement::Acl { .. } => {}
        }
        Ok(())
    }

    fn check_policies(&self, statement: &Statement) -> Result<()> {
        match statement {
            Statement::Explain { statement, .. } => self.check_policies(statement),
            Statement::Write(write) if self.policed.is_none() => {
                self.check_unrestricted(&write.table, "this way of changing")
            }
            Statement::Copy { table, .. } => self.check_unrestricted(table, "COPY into"),
            Statement::AlterTable(Some(alteration)) => {
                super::policies::check_columns_kept(&alteration.old, &alteration.new)
            }
            _ => Ok(()),
        }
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
