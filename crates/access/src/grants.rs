//! GRANT and REVOKE, default privileges, and new owners. They commit with their transaction, like any other change.

mod columns;

use std::sync::Arc;

use catalog::{Change, Snapshot};
use model::{
    Error, Result, Table, View,
    acl::{Acl, AclItem, DefaultGrants, Kind, Privileges},
    role::{RoleId, denied},
    temporary::is_temporary,
};
use sql::rights::{AclCommand, DATABASE, Granting, Identity, Newer, RoleName, Secured};

use crate::{
    check::acl_of,
    grant_list::GrantList,
    handover::{self, Handover},
};

/// Every use of a schema may read them all.
const MAX_DEFAULT_GRANTS: usize = 2000;

/// Each change, after the one that says what a table or a view was before it. Objects that are gone are passed over.
pub fn changes(
    command: &AclCommand,
    objects: &[Secured],
    identity: &Identity,
    snapshot: &Arc<Snapshot>,
    newer: &dyn Fn(&Secured) -> Option<Newer>,
) -> Result<Vec<(Option<Change>, Change)>> {
    if let AclCommand::Grant(granting) = command {
        granting.grantees.iter().try_for_each(|name| identity.grantee(name).map(drop))?;
    }
    let mut changes = Vec::new();
    for object in std::collections::BTreeSet::from_iter(objects) {
        model::interrupt::poll();
        let Some(old) = acl_of(snapshot, object) else { continue };
        let edit_of = |acl: &Acl| Edit { acl: acl.clone(), object, identity, snapshot, newer };
        // The newest catalog must allow it too.
        newer(object).map_or(Ok(()), |it| edit_of(&it.acl).apply(command))?;
        let mut edit = edit_of(&old);
        edit.apply(command)?;
        changes.extend((edit.acl != *old).then(|| edit.into_change(old)).flatten());
    }
    let kind = match command {
        AclCommand::SetOwner(_) => Some(Handover::Named),
        AclCommand::ReassignOwned { .. } => Some(Handover::All),
        _ => None,
    };
    // Nobody has read what a restore makes.
    if let Some(kind) = kind.filter(|_| !snapshot.is_staged()) {
        handover::check(kind, &Vec::from_iter(changes.iter().map(|it| it.1.clone())), snapshot, &identity.actor)?;
    }
    let (roles, heir) = match command {
        AclCommand::ReassignOwned { from, to } => (from, Some(identity.standing_for(std::slice::from_ref(to))?[0])),
        AclCommand::DropOwned { roles, .. } => (roles, None),
        _ => return Ok(changes),
    };
    // Only an admin can grant or revoke those.
    if heir.is_none() && identity.actor.is_admin() {
        changes.extend(crate::locations::revoking_all(snapshot, &identity.standing_for(roles)?).map(|it| (None, it)));
    }
    if snapshot.cluster_version() >= model::ClusterVersion::V8 && !snapshot.is_staged() {
        changes.extend(identity.standing_for(roles)?.into_iter().map(|role| (None, Change::Disown { role, heir })));
    }
    Ok(changes)
}

struct Edit<'a> {
    acl: Acl,
    object: &'a Secured,
    identity: &'a Identity,
    snapshot: &'a Snapshot,
    newer: &'a dyn Fn(&Secured) -> Option<Newer>,
}

impl<'a> Edit<'a> {
    fn apply(&mut self, command: &AclCommand) -> Result<()> {
        let identity = self.identity;
        match command {
            AclCommand::Grant(granting) => self.grant(granting),
            AclCommand::Defaults { creators, kind, granting } => {
                let creators = if creators.is_empty() { &[RoleName::Current][..] } else { creators };
                creators.iter().try_for_each(|creator| self.set_defaults(creator, *kind, granting))
            }
            AclCommand::SetOwner(owner) => self.set_owner(owner),
            AclCommand::ReassignOwned { from, to } => {
                let owner = identity.standing_for(std::slice::from_ref(to))?[0];
                match self.object {
                    _ if !identity.standing_for(from)?.contains(&self.acl.owner) => {}
                    Secured::Database => {}
                    Secured::Schema(_) => self.set_owner(to)?,
                    Secured::Table(_) | Secured::Sequence(_) | Secured::View(_) | Secured::Function(_) => {
                        self.acl.hand_to(owner)
                    }
                }
                Ok(())
            }
            AclCommand::DropOwned { roles, .. } => self.forget(roles),
        }
    }

    fn list(&self, owner: RoleId, items: Vec<AclItem>) -> GrantList<'a> {
        GrantList { items, owner, actor: &self.identity.actor }
    }

    fn grant(&mut self, granting: &Granting) -> Result<()> {
        if let Secured::Sequence(origin) = self.object
            && self.snapshot.table_by_origin(*origin).is_some_and(|it| it.properties.is_of_table())
        {
            return self.grant_on_columns_sequences(granting);
        }
        // A statement on tables may name sequences too. As in PostgreSQL, those get the privileges that they can have.
        let kind = self.object.kind();
        let named = granting.privileges.map(|it| if kind == Kind::Sequence { it & kind.privileges() } else { it });
        if named != Some(Privileges::NONE) {
            let mut list = self.list(self.acl.owner, self.acl.items(kind).into());
            let (grantor, privileges) = self.grantor(granting, &list, named, kind.privileges())?;
            self.change_list(&mut list, granting, grantor, privileges)?;
            self.acl.grants = Some(list.items);
        }
        self.grant_on_columns(granting)
    }

    /// In whose name the actor grants, and what. `named` is None for ALL.
    fn grantor(
        &self,
        granting: &Granting,
        list: &GrantList,
        named: Option<Privileges>,
        all: Privileges,
    ) -> Result<(RoleId, Privileges)> {
        let (wanted, actor) = (named.unwrap_or(all), &self.identity.actor);
        let (grantor, privileges) = match granting.grantor.as_ref().map(|it| self.identity.role(it)).transpose()? {
            Some(named) if self.is_restoring() => (named.id, wanted),
            Some(named) if named.id != actor.role.id => return Err(Error::unsupported("GRANTED BY another role")),
            _ => list.best_grantor(wanted),
        };
        // PostgreSQL only warns, and a script then goes on as if the privilege had been revoked.
        if privileges.is_empty() || named.is_some_and(|named| named != privileges) {
            return Err(self.refusal("permission denied for").with_detail("It takes the owner, or the grant option."));
        }
        Ok((grantor, privileges))
    }

    /// Only UPDATE is recorded, without a grant option. The privileges on the table stand for the others.
    fn grant_on_columns_sequences(&mut self, granting: &Granting) -> Result<()> {
        if !self.identity.actor.owns(&self.acl) {
            return Err(self.refusal("must be owner of"));
        }
        let (owner, before) = (self.acl.owner, self.acl.items(Kind::Table).into_owned());
        let mut list = self.list(owner, before.clone());
        let is_of_option = granting.revokes && granting.grant_option;
        if granting.privileges.is_none_or(|it| it.contains(Privileges::UPDATE)) && !is_of_option {
            let plain = Granting { grant_option: false, ..granting.clone() };
            self.change_list(&mut list, &plain, owner, Privileges::SET_SEQUENCES)?;
        }
        if list.items != before {
            self.acl.grants = Some(list.items);
        }
        Ok(())
    }

    /// A backup lists each grant with its grantor, in an order in which they could not always be made.
    fn is_restoring(&self) -> bool {
        self.snapshot.is_staged() && self.identity.actor.is_admin()
    }

    fn change_list(&self, list: &mut GrantList, granting: &Granting, grantor: RoleId, named: Privileges) -> Result<()> {
        granting.grantees.iter().try_for_each(|name| {
            let grantee = self.identity.grantee(name)?;
            let item = |privileges| AclItem { grantee, grantor, privileges };
            let granted = item(named | named.options().only_if(granting.grant_option));
            match granting.revokes {
                true => list.revoke(item(named.options() | named.only_if(!granting.grant_option)), granting.cascade),
                false if self.is_restoring() => list.add(granted),
                false => list.grant(granted),
            }
        })
    }

    fn set_defaults(&mut self, creator: &RoleName, kind: Kind, granting: &Granting) -> Result<()> {
        let role = self.identity.role(creator)?;
        self.identity.actor.check_member_of(role)?;
        self.change_defaults(role.id, kind, granting)
    }

    fn change_defaults(&mut self, creator: RoleId, kind: Kind, granting: &Granting) -> Result<()> {
        let unsaid = if *self.object == Secured::Database { kind.first_grants(creator) } else { Vec::new() };
        let mut list = self.list(creator, self.acl.defaults_for(kind, creator).unwrap_or(&unsaid).clone());
        self.change_list(&mut list, granting, creator, granting.privileges.unwrap_or(kind.privileges()))?;
        self.acl.defaults.retain(|it| (it.kind, it.creator) != (kind, creator));
        if list.items.len() != unsaid.len() || !unsaid.iter().all(|item| list.items.contains(item)) {
            self.acl.defaults.push(DefaultGrants { creator, kind, grants: list.items });
        }
        if self.acl.defaults.iter().map(|it| it.grants.len() + 1).sum::<usize>() > MAX_DEFAULT_GRANTS
            && !granting.revokes
        {
            let message = format!("a schema or the database can have at most {MAX_DEFAULT_GRANTS} default grants");
            return Err(Error::new(model::SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        Ok(())
    }

    /// What DROP OWNED does to the objects that stay.
    fn forget(&mut self, roles: &[RoleName]) -> Result<()> {
        let (ids, grantees) = (self.identity.standing_for(roles)?, roles.to_vec());
        let (privileges, columns) = (None, Vec::new());
        let all = Granting {
            revokes: true,
            privileges,
            columns,
            grantees,
            grant_option: false,
            grantor: None,
            cascade: true,
        };
        self.acl.defaults.retain(|it| !ids.contains(&it.creator));
        self.acl.defaults.clone().iter().try_for_each(|it| self.change_defaults(it.creator, it.kind, &all))?;
        if matches!(self.object, Secured::Table(_)) && self.identity.actor.owns(&self.acl) {
            self.grant_on_columns_sequences(&all)?;
        }
        let names_one = |item: &AclItem| ids.contains(&item.grantee) || ids.contains(&item.grantor);
        if self.acl.recorded().any(names_one) { self.grant(&all) } else { Ok(()) }
    }

    /// Nobody can give an object to a role that they could not have become, and created it as.
    fn set_owner(&mut self, name: &RoleName) -> Result<()> {
        let (actor, owner) = (&self.identity.actor, self.identity.role(name)?);
        let is_same = owner.id == self.acl.owner;
        if !(actor.owns(&self.acl) || is_same && self.object.kind() == Kind::Schema) {
            return Err(self.refusal("must be owner of"));
        }
        if !is_same && !actor.is_admin() {
            actor.check_member_of(owner)?;
            let (creator, kind, place) = match relation_name(self.snapshot, self.object) {
                Some(name) => (actor.other(owner.id), Kind::Schema, Some(name.schema)),
                None => (actor.clone(), Kind::Database, None),
            };
            let newer = (self.newer)(&place.clone().map_or(Secured::Database, Secured::Schema));
            let acl = newer.map_or_else(|| self.snapshot.acl(place.as_deref()), |it| it.acl);
            let may_create = creator.privileges(kind, &acl).contains(Privileges::CREATE);
            if !may_create && !place.as_deref().is_some_and(is_temporary) {
                return Err(denied(format!(
                    "permission denied for {} {}",
                    kind.name(),
                    place.as_deref().unwrap_or(DATABASE)
                )));
            }
        }
        // A backup's grants follow its owner. They replace what this cluster's default privileges gave the new object.
        let was_there = matches!(self.object, Secured::Schema(name) if !self.snapshot.has_staged_schema(name));
        if self.is_restoring() && !was_there {
            self.acl.grants = None;
        }
        self.acl.hand_to(owner.id);
        Ok(())
    }

    fn refusal(&self, start: &str) -> Error {
        denied(format!("{start} {}", described(self.snapshot, self.object)))
    }

    fn into_change(self, old: Arc<Acl>) -> Option<(Option<Change>, Change)> {
        let new = Arc::new(self.acl);
        Some(match self.object {
            Secured::Table(origin) | Secured::Sequence(origin) => {
                let old = self.snapshot.table_by_origin(*origin)?;
                let mut table = Table::clone(&old);
                table.properties.acl = Some(new);
                (Some(Change::Expect(old)), Change::AlterTable(Arc::new(table)))
            }
            Secured::View(name) | Secured::Function(name) => {
                let old = self.snapshot.view(name)?;
                let mut view = View::clone(&old);
                view.properties.acl = Some(new);
                (Some(Change::ExpectView(old)), Change::CreateView { view: Arc::new(view), replace: true })
            }
            Secured::Schema(name) => (None, Change::SetAcl { schema: Some(name.clone()), old, new }),
            Secured::Database => (None, Change::SetAcl { schema: None, old, new }),
        })
    }
}

fn relation_name(snapshot: &Snapshot, object: &Secured) -> Option<model::FullName> {
    match object {
        Secured::Table(origin) | Secured::Sequence(origin) => {
            snapshot.table_by_origin(*origin).map(|table| table.full_name())
        }
        Secured::View(name) | Secured::Function(name) => Some(name.clone()),
        Secured::Schema(_) | Secured::Database => None,
    }
}

/// Its kind and its name.
pub(crate) fn described(snapshot: &Snapshot, object: &Secured) -> String {
    let name = match object {
        Secured::Schema(name) => name.clone(),
        _ => relation_name(snapshot, object).map_or(DATABASE.into(), |name| name.to_string()),
    };
    format!("{} {name}", object.kind_name())
}
