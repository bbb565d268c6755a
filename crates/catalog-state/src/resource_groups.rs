use std::collections::BTreeMap;

use model::{Error, ResourceLimits, Result, SqlState, Tenant, TenantId};
use serde::{Deserialize, Serialize};

/// Every node keeps them all in memory.
const MAX_GROUPS: usize = 100;
const MAX_MEMBERS: usize = 2000;

/// All resource groups, and who is in them. It is one record, since only admins change it, and seldom.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ResourceGroups {
    pub groups: BTreeMap<String, ResourceLimits>,
    /// By the user's id. It may still list users who have been dropped.
    pub members: BTreeMap<u64, String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum GroupChange {
    Create(String, Vec<model::GroupSetting>),
    Alter(String, Vec<model::GroupSetting>),
    Drop(String),
    Assign { user: u64, group: Option<String> },
}

impl ResourceGroups {
    pub fn tenant_of(&self, user: u64) -> Option<Tenant> {
        let name = self.members.get(&user)?;
        Some(Tenant { id: TenantId::Group(name.clone()), limits: *self.groups.get(name)? })
    }

    /// `users` has the ids of all who exist.
    pub fn changed(&self, change: &GroupChange, users: impl Iterator<Item = u64>) -> Result<Self> {
        let mut groups = self.groups.clone();
        let mut members = BTreeMap::from_iter(users.filter_map(|id| Some((id, self.members.get(&id)?.clone()))));
        let error = |state, name: &str, what| Error::new(state, format!("resource group \"{name}\" {what}"));
        let missing = |name| error(SqlState::UNDEFINED_OBJECT, name, "does not exist");
        match change {
            GroupChange::Create(name, _) if groups.contains_key(name) => {
                return Err(error(SqlState::DUPLICATE_OBJECT, name, "already exists"));
            }
            GroupChange::Create(name, settings) => groups.entry(name.clone()).or_default().set(settings),
            GroupChange::Alter(name, settings) => groups.get_mut(name).ok_or_else(|| missing(name))?.set(settings),
            GroupChange::Drop(name) if members.values().any(|group| group == name) => {
                return Err(error(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, name, "is used by at least one role")
                    .with_hint("Take them out with ALTER ROLE name RESOURCE GROUP NONE."));
            }
            GroupChange::Drop(name) => _ = groups.remove(name).ok_or_else(|| missing(name))?,
            GroupChange::Assign { user, group: None } => drop(members.remove(user)),
            GroupChange::Assign { user, group: Some(name) } => {
                groups.get(name).ok_or_else(|| missing(name))?;
                members.insert(*user, name.clone());
            }
        }
        if groups.len() > MAX_GROUPS || members.len() > MAX_MEMBERS {
            let message = format!("a cluster can have {MAX_GROUPS} resource groups, with {MAX_MEMBERS} roles in all");
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        Ok(Self { groups, members })
    }
}
