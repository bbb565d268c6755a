//! CREATE, ALTER and DROP ROLE, and grants of roles. They commit with their transaction, like any other change.

use std::{collections::BTreeSet, num::NonZeroU32, sync::Arc};

use catalog::{Change, Snapshot, User, UserChange, Verifier};
use model::{
    Error, Result, Right, SqlState,
    role::{Actor, Attribute, Role, RoleId, Roles},
    temporary::is_temporary,
};
use sql::rights::{AclCommand, Identity, Password, RoleName, RoleOptions, Secured, UserCommand, is_reserved};

use crate::{
    check::acl_of,
    grants,
    handover::{self, Handover},
    password::new_verifier,
};

/// Ids below this are the built-in roles'.
const FIRST_ID: RoleId = 1 << 32;

/// Anybody may change their own settings, and every node keeps them in memory.
const MAX_SETTING_BYTES: usize = 512;

/// PostgreSQL's name for the command, and what it changes.
pub fn changes(
    command: UserCommand,
    identity: &Identity,
    snapshot: &Arc<Snapshot>,
) -> Result<(&'static str, Vec<Change>)> {
    let mut edit = Edit {
        identity,
        actor: &identity.actor,
        snapshot: snapshot.clone(),
        changes: Vec::new(),
        relied_on: BTreeSet::new(),
    };
    let tag = match command {
        UserCommand::Create { name, options } => edit.create(&name, &options).map(|()| "CREATE ROLE")?,
        UserCommand::Alter { name, options } => edit.alter(&name, &options).map(|()| "ALTER ROLE")?,
        UserCommand::Set { name, setting, value } => edit.set(&name, setting, value).map(|()| "ALTER ROLE")?,
        UserCommand::Drop { names, if_exists, says_user } => {
            let mut names = names.into_iter().filter(|name| !if_exists || snapshot.roles().named(name).is_ok());
            names.try_for_each(|name| edit.drop(name, says_user)).map(|()| "DROP ROLE")?
        }
        UserCommand::Membership { revokes, roles, members, admin_option } => {
            for role in roles.iter().map(|name| identity.role(name)) {
                edit.check_may_grant(role.clone()?)?;
                for member in &members {
                    edit.change_membership(role.clone()?, identity.role(member)?.id, revokes, admin_option)?;
                }
            }
            if revokes { "REVOKE ROLE" } else { "GRANT ROLE" }
        }
    };
    Ok((tag, edit.changes))
}

struct Edit<'a> {
    identity: &'a Identity,
    actor: &'a Actor,
    /// With `changes`.
    snapshot: Arc<Snapshot>,
    changes: Vec<Change>,
    relied_on: BTreeSet<RoleId>,
}

impl Edit<'_> {
    fn change(&mut self, change: Change) -> Result<()> {
        model::interrupt::poll();
        self.snapshot = self.snapshot.with_uncommitted(std::slice::from_ref(&change))?;
        self.changes.push(change);
        Ok(())
    }

    fn changeable(&self, id: RoleId) -> Result<Arc<Role>> {
        match self.snapshot.roles().get(id) {
            Some(role) if role.is_built_in() => Err(reserved(&role.name)),
            Some(role) => Ok(role.clone()),
            None => Err(Error::new(SqlState::UNDEFINED_OBJECT, "the role has been dropped")),
        }
    }

    /// CREATEROLE must not lead to more than it is, so it does not reach roles with rights in the whole cluster. That
    /// must hold in the snapshot, in the newest catalog and at the commit.
    fn check_may_manage(&mut self, role: &Role) -> Result<()> {
        let is_plain = |role: &Role| role.right == Right::None && !role.has(Attribute::BypassRls);
        let reaches_plain =
            |roles: &Roles| roles.containing(role.id).into_iter().filter_map(|id| roles.get(id)).all(|it| is_plain(it));
        let is_in_reach = is_plain(role) && reaches_plain(self.snapshot.roles()) && reaches_plain(&self.actor.roles);
        if !(self.actor.role.has(Attribute::CreateRole) && is_in_reach) {
            self.actor.require(Right::Admin)?;
        }
        self.rely_on_right_over(role)
    }

    fn check_may_grant(&mut self, role: &Role) -> Result<()> {
        let has_option = role.right != Right::Admin && self.actor.administered().contains(&role.id);
        if has_option { self.rely_on_right_over(role) } else { self.check_may_manage(role) }
    }

    /// Makes the commit fail if a role that the check has looked at changes first. The session sees to it that an
    /// admin is still one.
    fn rely_on_right_over(&mut self, role: &Role) -> Result<()> {
        if self.identity.session.right == Right::Admin && self.actor.is_admin() {
            return Ok(());
        }
        let (seen, newest) = (self.snapshot.roles().clone(), &self.actor.roles);
        for id in
            [role.id, self.actor.role.id, self.identity.session.id].into_iter().flat_map(|id| newest.containing(id))
        {
            if let Some(old) = seen.get(id).filter(|it| !it.is_built_in() && self.relied_on.insert(id)) {
                self.change(Change::User(UserChange::Redefine { old: old.clone(), new: old.clone(), verifier: None }))?;
            }
        }
        Ok(())
    }

    fn create(&mut self, name: &str, options: &RoleOptions) -> Result<()> {
        let role = Arc::new(with_options(Role::new(rand::random::<u64>().max(FIRST_ID), name), options));
        self.check_may_manage(&role)?;
        // A backup may have a user from before these names meant anything.
        if is_reserved(name) && !self.snapshot.is_staged() {
            return Err(reserved(name));
        }
        let none =
            || Verifier { iterations: NonZeroU32::MIN, salt: Vec::new(), stored_key: [0; 32], server_key: [0; 32] };
        let user = User { role: role.clone(), verifier: verifier_of(options)?.unwrap_or_else(none) };
        self.change(Change::User(UserChange::Create(user)))?;
        for granted in options.member_of.iter().map(|name| self.identity.role(name)) {
            self.check_may_grant(granted.clone()?)?;
            self.change_membership(granted?, role.id, false, false)?;
        }
        let members = options.members.iter().map(|it| (it, false)).chain(options.admins.iter().map(|it| (it, true)));
        { members }
            .try_for_each(|(name, option)| self.change_membership(&role, self.identity.role(name)?.id, false, option))
    }

    fn alter(&mut self, name: &RoleName, options: &RoleOptions) -> Result<()> {
        let old = self.changeable(self.identity.role(name)?.id)?;
        let new = with_options(Role::clone(&old), options);
        let only_password = (options.right, options.is_superuser) == (None, None)
            && options.attributes.iter().all(|it| it.0 == Attribute::NoPassword || old.has(it.0.clone()) == it.1);
        if !(only_password && options.password.is_some() && old.id == self.actor.role.id) {
            self.check_may_manage(&old).and_then(|()| self.check_may_manage(&new))?;
        }
        let verifier = verifier_of(options)?;
        self.change(Change::User(match old.attributes == new.attributes {
            // This form needs no new cluster version, and does not conflict with another.
            true => {
                let right = (options.right.is_some() || old.right != new.right).then_some(new.right);
                UserChange::Alter { name: new.name, id: new.id, right, verifier }
            }
            false => UserChange::Redefine { old, new: Arc::new(new), verifier },
        }))
    }

    fn redefine(&mut self, old: Arc<Role>, new: Role) -> Result<()> {
        if *old == new {
            return Ok(());
        }
        self.change(Change::User(UserChange::Redefine { old, new: Arc::new(new), verifier: None }))
    }

    fn set(&mut self, name: &RoleName, setting: Option<String>, value: Option<String>) -> Result<()> {
        let old = self.changeable(self.identity.role(name)?.id)?;
        if old.id != self.actor.role.id {
            self.check_may_manage(&old)?;
        }
        // An older build would run the role at a weaker level without a word.
        if let (Some("default_transaction_isolation"), Some(level)) = (setting.as_deref(), &value)
            && level.eq_ignore_ascii_case("serializable")
        {
            self.snapshot.cluster_version().require(model::ClusterVersion::V9, "SERIALIZABLE")?;
        }
        let mut new = Role::clone(&old);
        new.attributes
            .retain(|it| !matches!(it, Attribute::Setting(own, _) if setting.as_ref().is_none_or(|it| it == own)));
        new.attributes.extend(setting.zip(value).map(|(setting, value)| Attribute::Setting(setting, value)));
        if new.settings().map(|(name, value)| name.len() + value.len()).sum::<usize>() > MAX_SETTING_BYTES {
            let message = format!("the settings of a role may take {MAX_SETTING_BYTES} bytes");
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        self.redefine(old, new)
    }

    fn change_membership(&mut self, role: &Role, member: RoleId, revokes: bool, admin_option: bool) -> Result<()> {
        let (old, roles) = (self.changeable(member)?, self.snapshot.roles());
        if !revokes && roles.containing(role.id).contains(&member) {
            let message = format!("role \"{}\" is a member of role \"{}\"", role.name, old.name);
            return Err(Error::new(SqlState::INVALID_GRANT_OPERATION, message));
        }
        let before = old.memberships().find(|it| it.0 == role.id).map(|it| it.1);
        let after = match revokes {
            true => before.filter(|_| admin_option).map(|_| false),
            false => Some(admin_option || before == Some(true)),
        };
        let mut new = Role::clone(&old);
        let is_void = |id| id == role.id || roles.get(id).is_none();
        new.attributes.retain(|it| !matches!(*it, Attribute::MemberOf { role, .. } if is_void(role)));
        new.attributes.extend(after.map(|with_admin_option| Attribute::MemberOf { role: role.id, with_admin_option }));
        self.redefine(old, new)
    }

    fn drop(&mut self, name: String, says_user: bool) -> Result<()> {
        let role = self.changeable(self.snapshot.roles().named(&name)?.id)?;
        self.check_may_manage(&role)?;
        // DROP USER has always left the tables of a user with rights in the whole cluster, who may also be its sender.
        // They pass to the role `cluster`.
        if says_user && role.right != Right::None {
            let actor = Actor::trusted("", self.actor.roles.clone());
            let heir = Identity { actor, session: role.clone(), is_restoring: false };
            let command = AclCommand::ReassignOwned { from: vec![RoleName::Session], to: RoleName::Current };
            let changes =
                grants::changes(&command, &Vec::from_iter(self.naming(role.id)), &heir, &self.snapshot, &|_| None)?;
            let changes =
                Vec::from_iter(changes.into_iter().flat_map(|(expected, it)| expected.into_iter().chain([it])));
            self.changes.extend(handover::check(Handover::Implied, &changes, &self.snapshot, self.actor)?);
            self.snapshot = self.snapshot.with_uncommitted(&changes)?;
            self.changes.extend(changes);
        } else if [self.actor.role.id, self.identity.session.id].contains(&role.id) {
            return Err(Error::new(SqlState::OBJECT_IN_USE, "current user cannot be dropped"));
        }
        if let Some(object) = self.naming(role.id).next() {
            let message = format!("role \"{name}\" cannot be dropped because some objects depend on it");
            return Err(Error::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
                .with_detail(format!("It owns or has privileges on {}.", grants::described(&self.snapshot, &object)))
                .with_hint("Run REASSIGN OWNED and then DROP OWNED."));
        }
        let names_it = |table: &Arc<model::Table>| table.policies().any(|(_, policy)| policy.roles.contains(&role.id));
        if let Some(table) = self.snapshot.tables().inspect(|_| model::interrupt::poll()).find(names_it) {
            let message =
                format!("role \"{name}\" cannot be dropped because a policy on table {} names it", table.full_name());
            return Err(Error::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message));
        }
        self.change(Change::User(UserChange::Drop { name: role.name.clone(), id: role.id }))
    }

    /// The objects whose owner or grants name the role.
    fn naming(&self, role: RoleId) -> impl Iterator<Item = Secured> {
        let snapshot = &self.snapshot;
        let tables = snapshot.tables().filter(|it| !is_temporary(&it.schema)).map(|it| Secured::of(&it));
        let relations = tables.chain(snapshot.views().map(|view| Secured::of_view(&view)));
        let all = relations.chain(snapshot.schemas().map(Secured::Schema)).chain([Secured::Database]);
        let all = all.inspect(|_| model::interrupt::poll());
        all.filter(move |object| acl_of(snapshot, object).is_some_and(|acl| acl.roles().any(|id| id == role)))
    }
}

fn with_options(mut role: Role, options: &RoleOptions) -> Role {
    options.attributes.iter().for_each(|(attribute, holds)| role.set(attribute.clone(), *holds));
    role.right = match options.is_superuser {
        Some(true) => Right::Admin,
        Some(false) if role.right == Right::Admin => Right::None,
        _ => options.right.unwrap_or(role.right),
    };
    role
}

fn verifier_of(options: &RoleOptions) -> Result<Option<Verifier>> {
    options.password.as_ref().map(|Password(text)| new_verifier(text)).transpose()
}

fn reserved(name: &str) -> Error {
    Error::new(SqlState::RESERVED_NAME, format!("role name \"{name}\" is reserved"))
}
