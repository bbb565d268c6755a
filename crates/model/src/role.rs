//! Roles, and whose privileges each has. A user is a role that can log in.

use std::{
    collections::BTreeSet,
    sync::{Arc, LazyLock},
};

use serde::{Deserialize, Serialize};

use crate::{
    Error, Result, Right, SqlState,
    acl::{Acl, Kind, Privileges},
};

/// Random, so that nothing passes from a dropped role to a new one of that name.
pub type RoleId = u64;

/// `PUBLIC`, as a grantee.
pub const EVERYBODY: RoleId = 0;

/// The role `cluster` owns what was made before there were owners, or by a client that was taken on trust.
pub const CLUSTER: RoleId = 10;
pub const DATABASE_OWNER: RoleId = 6171;
const READ_ALL_DATA: RoleId = 6181;
const WRITE_ALL_DATA: RoleId = 6182;

/// These are in no catalog, and cannot be changed. Their ids are their OIDs.
static BUILT_IN: LazyLock<[Arc<Role>; 4]> = LazyLock::new(|| {
    [
        (CLUSTER, "cluster", Right::Write),
        (DATABASE_OWNER, "pg_database_owner", Right::None),
        (READ_ALL_DATA, "pg_read_all_data", Right::None),
        (WRITE_ALL_DATA, "pg_write_all_data", Right::None),
    ]
    .map(|(id, name, right)| Arc::new(Role { right, ..Role::new(id, name) }))
});

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Role {
    pub id: RoleId,
    pub name: String,
    /// As with PostgreSQL's SUPERUSER, its members do not inherit this.
    pub right: Right,
    /// A user from before there were roles has none.
    pub attributes: BTreeSet<Attribute>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Attribute {
    NoLogin,
    NoPassword,
    NoInherit,
    CreateRole,
    CreateDb,
    BypassRls,
    /// It means nothing once `role` has been dropped.
    MemberOf {
        role: RoleId,
        with_admin_option: bool,
    },
    /// The value that a setting has when the role logs in.
    Setting(String, String),
}

impl Role {
    /// As CREATE ROLE makes it.
    pub fn new(id: RoleId, name: &str) -> Self {
        Self {
            id,
            name: name.into(),
            right: Right::None,
            attributes: [Attribute::NoLogin, Attribute::NoPassword].into(),
        }
    }

    pub fn has(&self, attribute: Attribute) -> bool {
        self.attributes.contains(&attribute)
    }

    pub fn set(&mut self, attribute: Attribute, is_on: bool) {
        self.attributes.remove(&attribute);
        self.attributes.extend(is_on.then_some(attribute));
    }

    pub fn logs_in_with_password(&self) -> bool {
        !self.has(Attribute::NoLogin) && !self.has(Attribute::NoPassword)
    }

    pub fn is_built_in(&self) -> bool {
        BUILT_IN.iter().any(|role| role.id == self.id)
    }

    /// The roles that were granted to it, each with whether it may grant that to others.
    pub fn memberships(&self) -> impl Iterator<Item = (RoleId, bool)> {
        self.attributes.iter().filter_map(|attribute| match *attribute {
            Attribute::MemberOf { role, with_admin_option } => Some((role, with_admin_option)),
            _ => None,
        })
    }

    pub fn settings(&self) -> impl Iterator<Item = (&str, &str)> {
        self.attributes.iter().filter_map(|attribute| match attribute {
            Attribute::Setting(name, value) => Some((name.as_str(), value.as_str())),
            _ => None,
        })
    }
}

/// All of a cluster's, in the order of their ids.
#[derive(Debug)]
pub struct Roles(Vec<Arc<Role>>);

impl Roles {
    pub fn new(created: impl IntoIterator<Item = Arc<Role>>) -> Self {
        let mut all = Vec::from_iter(created.into_iter().chain(BUILT_IN.iter().cloned()));
        all.sort_unstable_by_key(|role| role.id);
        Self(all)
    }

    pub fn all(&self) -> &[Arc<Role>] {
        &self.0
    }

    pub fn get(&self, id: RoleId) -> Option<&Arc<Role>> {
        self.0.binary_search_by_key(&id, |role| role.id).ok().map(|at| &self.0[at])
    }

    /// A user may be older than the built-in role of that name, and then hides it. One may also be older than the limit on
    /// names, and then goes by as much of its name as SQL keeps.
    pub fn named(&self, name: &str) -> Result<&Arc<Role>> {
        let unknown = || Error::new(SqlState::UNDEFINED_OBJECT, format!("role \"{name}\" does not exist"));
        let cut = || self.0.iter().find(|role| &role.name[..role.name.floor_char_boundary(MAX_NAME_BYTES)] == name);
        self.0.iter().rfind(|role| role.name == name).or_else(cut).ok_or_else(unknown)
    }

    /// The role, and those whose privileges it has without SET ROLE. The nearest come first.
    pub fn inherited_by(&self, id: RoleId) -> Vec<RoleId> {
        self.reached_from(id, |role| !role.has(Attribute::NoInherit))
    }

    /// The role, and those that it is a member of, directly or not.
    pub fn containing(&self, id: RoleId) -> Vec<RoleId> {
        self.reached_from(id, |_| true)
    }

    fn reached_from(&self, id: RoleId, goes_on: impl Fn(&Role) -> bool) -> Vec<RoleId> {
        let (mut reached, mut seen, mut visited) = (vec![id], BTreeSet::new(), 0);
        while let Some(&next) = reached.get(visited) {
            let granted = self.get(next).filter(|role| goes_on(role)).into_iter().flat_map(|role| role.memberships());
            reached.extend(granted.map(|it| it.0).filter(|&it| it != id && self.get(it).is_some() && seen.insert(it)));
            visited += 1;
        }
        reached
    }
}

/// A role as it acts, with what it inherits.
#[derive(Clone, Debug)]
pub struct Actor {
    pub role: Arc<Role>,
    pub roles: Arc<Roles>,
    pub inherited: Vec<RoleId>,
}

impl Actor {
    pub fn new(role: Arc<Role>, roles: Arc<Roles>) -> Self {
        Self { inherited: roles.inherited_by(role.id), role, roles }
    }

    /// Anybody, on a cluster that needs no password.
    pub fn trusted(name: &str, roles: Arc<Roles>) -> Self {
        Self::new(Arc::new(Role { id: CLUSTER, name: name.into(), right: Right::Admin, attributes: [].into() }), roles)
    }

    /// One that has been dropped may do what everybody may.
    pub fn other(&self, id: RoleId) -> Self {
        Self::new(self.roles.get(id).cloned().unwrap_or_else(|| Arc::new(Role::new(EVERYBODY, ""))), self.roles.clone())
    }

    /// The same role in another state of the catalog.
    pub fn among(&self, roles: &Arc<Roles>) -> Self {
        let moved = Self { roles: roles.clone(), ..self.clone() };
        if self.role.is_built_in() { moved } else { moved.other(self.role.id) }
    }

    pub fn is_admin(&self) -> bool {
        self.role.right == Right::Admin
    }

    pub fn has_privileges_of(&self, id: RoleId) -> bool {
        self.is_admin() || self.inherited.contains(&id)
    }

    pub fn is_member_of(&self, id: RoleId) -> bool {
        self.has_privileges_of(id) || self.roles.containing(self.role.id).contains(&id)
    }

    pub fn check_member_of(&self, role: &Role) -> Result<()> {
        self.is_member_of(role.id)
            .then_some(())
            .ok_or_else(|| denied(format!("must be member of role \"{}\"", role.name)))
    }

    /// The roles that it was granted WITH ADMIN OPTION, directly or not.
    pub fn administered(&self) -> Vec<RoleId> {
        let containing = self.roles.containing(self.role.id).into_iter().filter_map(|id| self.roles.get(id));
        containing.flat_map(|role| role.memberships()).filter_map(|(id, is_admin)| is_admin.then_some(id)).collect()
    }

    pub fn owns(&self, acl: &Acl) -> bool {
        self.role.right >= Right::Write || self.inherited.contains(&acl.owner)
    }

    pub fn privileges(&self, kind: Kind, acl: &Acl) -> Privileges {
        // One who may use every schema may not therefore draw from every sequence.
        let blanket =
            self.on_everything() - Privileges::USAGE.only_if(kind == Kind::Sequence && self.role.right < Right::Write);
        let own = self.inherited.iter().fold(blanket, |all, &id| all | acl.held_by(kind, id));
        (own | acl.held_by(kind, EVERYBODY) & self.through_public()) & kind.privileges().with_options()
    }

    /// What it holds on every object, with no grant.
    pub fn on_everything(&self) -> Privileges {
        let reads = self.role.right == Right::Read || self.inherited.contains(&READ_ALL_DATA);
        let changes = Privileges::INSERT | Privileges::UPDATE | Privileges::DELETE;
        Privileges::EVERY.only_if(self.role.right >= Right::Write)
            | (Privileges::SELECT | Privileges::USAGE).only_if(reads)
            | (changes | Privileges::USAGE).only_if(self.inherited.contains(&WRITE_ALL_DATA))
    }

    /// What a grant to PUBLIC can give it. RIGHTS read has always meant a user who cannot fill the disks.
    pub fn through_public(&self) -> Privileges {
        Privileges::EVERY - Privileges::TEMPORARY.only_if(self.role.right == Right::Read)
    }

    pub fn require(&self, needed: Right) -> Result<()> {
        self.role.right.check_covers(needed, &self.role.name)
    }
}

/// SQL cuts any name here.
pub const MAX_NAME_BYTES: usize = 63;

pub fn denied(message: impl Into<String>) -> Error {
    Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message)
}
