use serde::{Deserialize, Serialize};

/// The name under which the cluster runs statements of its own. No user can have it.
pub const UPKEEP_USER: &str = "";

/// Whose share of the cluster a statement uses, and how large that is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tenant {
    pub id: TenantId,
    pub limits: ResourceLimits,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum TenantId {
    /// One who is in no resource group.
    User(String),
    Group(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ResourceLimits {
    /// Tenants who want more than there is get CPU time, memory and tickets in proportion to this.
    pub weight: u16,
    /// The most heavy statements that run at once.
    pub concurrency: Option<u16>,
    /// What those may reserve together on each node, before they spill.
    pub memory_mib: Option<u32>,
}

impl Default for ResourceLimits {
    fn default() -> Self {
        Self { weight: 100, concurrency: None, memory_mib: None }
    }
}

impl Tenant {
    pub fn ungrouped(user: &str) -> Self {
        let limits = match user {
            UPKEEP_USER => ResourceLimits { weight: 10, concurrency: Some(1), memory_mib: None },
            _ => ResourceLimits::default(),
        };
        Self { id: TenantId::User(user.into()), limits }
    }
}

/// A new value for one of a resource group's limits.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum GroupSetting {
    Weight(u16),
    Concurrency(Option<u16>),
    MemoryMib(Option<u32>),
}

impl ResourceLimits {
    pub fn set(&mut self, settings: &[GroupSetting]) {
        for &setting in settings {
            match setting {
                GroupSetting::Weight(weight) => self.weight = weight,
                GroupSetting::Concurrency(concurrency) => self.concurrency = concurrency,
                GroupSetting::MemoryMib(mib) => self.memory_mib = mib,
            }
        }
    }
}
