//! Which row policies hold for a table, and for whom.

use std::{borrow::Cow, sync::Arc};

use model::{
    Error, Result, Table, View,
    policy::RowSecurity,
    role::{Actor, RoleId},
};

use super::Resolver;
use crate::rights::Secured;

impl Resolver<'_> {
    /// The definitions of the table whose policies hold here, each with the role that reads or changes it. Those are the
    /// newest one and, if that is another, the snapshot's with the snapshot's memberships: see `access::check`.
    pub fn policing<'t>(&self, table: &'t Table) -> Vec<(Cow<'t, Table>, Actor)> {
        let Some((own, roles)) = self.schema.identity().map(|it| &it.actor).zip(self.schema.roles()) else {
            return Vec::new();
        };
        let newer = self.schema.newer(&Secured::of(table)).and_then(|it| it.table);
        let is_restoring = self.schema.is_being_restored() && own.owns(&table.properties.acl());
        if is_restoring || self.moves_rows || newer.is_none() && table.properties.row_security.is_none() {
            return Vec::new();
        }
        // A partition is only another name for its parent's rows.
        let view = self.open_views.iter().rfind(|view| view.properties.partition_bound.is_none());
        let (owner, newest_owner) = self.acting_for(view).map(|view| self.owners_of(view)).unzip();
        let acting = |owner: Option<RoleId>| owner.map_or_else(|| own.clone(), |id| own.other(id));
        let seen =
            (newer.is_some() || owner != newest_owner).then(|| (Cow::Borrowed(table), acting(owner).among(roles)));
        let newest = (newer.map_or(Cow::Borrowed(table), |it| Cow::Owned(Table::clone(&it))), acting(newest_owner));
        seen.into_iter().chain([newest]).filter(|(table, actor)| table.restricts(actor)).collect()
    }

    pub fn is_policed(&self, table: &Table) -> bool {
        !self.policing(table).is_empty()
    }

    /// For what would reach the table's rows past its policies.
    pub fn check_unrestricted(&self, table: &Table, action: &str) -> Result<()> {
        match self.is_policed(table) {
            false => Ok(()),
            true => Err(Error::unsupported(format!("{action} table \"{}\" under its row policies", table.name))),
        }
    }
}

/// A partition, as the table that its own policies are about.
pub fn as_table(partition: &View) -> Table {
    let (name, columns) = (partition.name.clone(), partition.columns.clone());
    let table = Table::new(Default::default(), name, columns, model::Distribution::Replicated);
    Table { properties: partition.properties.clone(), ..table }
}

/// The policies of `parent`, for a table with its columns in other places.
pub fn policies_for(table: &Table, parent: &Table) -> Option<Arc<RowSecurity>> {
    let mut security = parent.properties.row_security.as_deref()?.clone();
    for condition in security.policies.values_mut().flat_map(|it| it.using.iter_mut().chain(&mut it.with_check)) {
        condition.columns =
            condition.columns.iter().filter_map(|&at| table.position(&parent.columns[at].name)).collect();
    }
    Some(Arc::new(security))
}

/// Whether `parent` has the policies of its `partition`, for the same roles, and none that show more.
pub fn hides_as_much(parent: &Table, partition: &Table) -> bool {
    partition.properties.row_security.as_ref().zip(policies_for(partition, parent)).is_some_and(|(own, theirs)| {
        theirs.is_enabled
            && (theirs.is_forced || !own.is_forced && partition.properties.acl().owner == parent.properties.acl().owner)
            && theirs.policies.iter().all(|(name, it)| !it.is_permissive || own.policies.contains_key(name))
            && own.policies.iter().all(|(name, it)| theirs.policies.get(name) == Some(it))
    })
}

pub fn is_changed(column: usize, old: &Table, new: &Table) -> bool {
    let [old, new] = [old, new].map(|table| table.columns.get(column).map(|it| (&it.name, it.ty)));
    old != new
}
