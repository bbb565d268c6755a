//! Row policies: which of a table's rows a role can see.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    CheckConstraint, Table,
    acl::{Acl, Privileges},
    role::{Actor, Attribute, EVERYBODY, RoleId},
};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowSecurity {
    /// Until then, the policies have no effect.
    pub is_enabled: bool,
    /// They hold for the owner too.
    pub is_forced: bool,
    pub policies: BTreeMap<String, Policy>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    /// A row must pass one permissive policy, and all others.
    pub is_permissive: bool,
    /// The one kind of statement that it is for, or None for all.
    pub command: Option<Privileges>,
    pub roles: Vec<RoleId>,
    pub using: Option<CheckConstraint>,
    pub with_check: Option<CheckConstraint>,
}

impl RowSecurity {
    /// Whether the actor sees only the rows that the policies allow. `acl` is that of their table.
    pub fn restricts(&self, actor: &Actor, acl: &Acl) -> bool {
        let is_exempt = actor.is_admin() || actor.role.has(Attribute::BypassRls);
        self.is_enabled && !is_exempt && (self.is_forced || !actor.owns(acl))
    }
}

impl Policy {
    pub fn governs(&self, actor: &Actor, command: Privileges) -> bool {
        self.command.is_none_or(|own| own == command)
            && self.roles.iter().any(|role| *role == EVERYBODY || actor.inherited.contains(role))
    }

    pub fn command_name(&self) -> &'static str {
        self.command.and_then(|command| command.each().next()).map_or("ALL", |(name, ..)| name)
    }

    pub fn conditions(&self) -> impl Iterator<Item = &CheckConstraint> {
        self.using.iter().chain(&self.with_check)
    }
}

impl Table {
    pub fn policies(&self) -> impl Iterator<Item = (&String, &Policy)> {
        self.properties.row_security.iter().flat_map(|security| &security.policies)
    }

    pub fn restricts(&self, actor: &Actor) -> bool {
        self.properties.row_security.as_ref().is_some_and(|it| it.restricts(actor, &self.properties.acl()))
    }
}
