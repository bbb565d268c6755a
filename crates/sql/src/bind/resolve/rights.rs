//! What a statement needs of its role. The session decides whether the needs are met.

use std::sync::Arc;

use model::{
    Result, SYSTEM_SCHEMAS, Table, View,
    acl::{Acl, Kind, Privileges},
    role::RoleId,
    temporary::is_temporary,
};

use super::{
    Resolver,
    relations::{Named, permission_denied},
};
use crate::{
    Schema,
    parse::Name,
    rights::{Extent, Need, Secured, Terms},
};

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

impl Resolver<'_> {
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
        self.needs.borrow_mut().push(self.new_need(object, name, acl, privileges));
    }

    fn new_need(&self, object: Secured, name: &str, acl: Arc<Acl>, privileges: Option<Privileges>) -> Need {
        let acting = match object {
            Secured::Function(_) => self.refreshed_view(),
            _ => self.acting_for(self.open_views.last()),
        };
        let (role, newest_role) = acting.map(|view| self.owners_of(view)).unzip();
        let newer_acl = self.schema.newer(&object).map(|it| it.acl).or((role != newest_role).then(|| acl.clone()));
        let newer_terms = newer_acl.map(|acl| Terms { role: newest_role, acl });
        let terms = Terms { role, acl };
        Need { privileges, object, extent: Extent::Whole, name: name.into(), terms, newer_terms, is_policed: false }
    }

    /// In the snapshot, and in the newest catalog.
    pub fn owners_of(&self, view: &View) -> (RoleId, RoleId) {
        let rows = view.properties.materialized.and_then(|_| self.schema.table(&view.name));
        let object = rows.map_or_else(|| Secured::of_view(view), |table| Secured::of(&table));
        let owner = view.properties.acl().owner;
        (owner, self.schema.newer(&object).map_or(owner, |it| it.acl.owner))
    }

    /// A name was found by the newest USAGE. The snapshot may have to allow that too.
    /// An object that has been moved since takes USAGE on its new schema as well.
    pub fn rely_on_usage(&self, object: &Secured, schema: &str) {
        // A function reaches nothing that its caller could not name.
        if self.open_views.last().is_some_and(|it| it.is_function()) && !is_temporary(schema) {
            return self.need_on_schema(schema, Some(Privileges::USAGE));
        }
        if !self.open_views.is_empty() || is_temporary(schema) || !may_use(self.schema, schema) {
            return;
        }
        let (acl, usage) = (self.schema.acl(Some(schema)), Some(Privileges::USAGE));
        let need = self.new_need(Secured::Schema(schema.into()), schema, acl, usage);
        let moved = self.schema.newer(object).and_then(|it| it.moved_to);
        let moved =
            moved.map(|(name, acl)| Need { name, newer_terms: Some(Terms { role: None, acl }), ..need.clone() });
        self.needs.borrow_mut().extend([need].into_iter().chain(moved));
    }

    pub fn need(&self, table: &Table, privileges: impl Into<Option<Privileges>>) {
        self.need_within(table, privileges, Extent::Whole);
    }

    pub fn need_on_columns(&self, table: &Table, privileges: Privileges, positions: &[usize]) {
        positions.iter().for_each(|&at| self.need_within(table, privileges, Extent::Column(at)));
    }

    pub fn need_within(&self, table: &Table, privileges: impl Into<Option<Privileges>>, extent: Extent) {
        let need = self.new_need(Secured::of(table), &table.name, table.properties.acl(), privileges.into());
        self.needs.borrow_mut().push(Need { is_policed: self.is_policed(table), extent, ..need });
        self.rely_on_usage(&Secured::of(table), &table.schema);
    }

    pub fn need_on_view(&self, view: &View, privileges: Option<Privileges>) {
        self.need_on(Secured::of_view(view), &view.name.name, view.properties.acl(), privileges);
        self.rely_on_usage(&Secured::of_view(view), &view.name.schema);
    }

    pub fn need_on_schema(&self, name: &str, privileges: Option<Privileges>) {
        self.need_on(Secured::Schema(name.into()), name, self.schema.acl(Some(name)), privileges);
    }

    pub fn need_on_database(&self, privileges: Privileges) {
        self.need_on(Secured::Database, &self.database, self.schema.acl(None), Some(privileges));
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

    pub fn need_to_create_in(&self, schema: &str) {
        match is_temporary(schema) {
            true => self.need_on_database(Privileges::TEMPORARY),
            false => self.need_on_schema(schema, Some(Privileges::CREATE)),
        }
    }
}
