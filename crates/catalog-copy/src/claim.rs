//! What a node and the leader say to each other about an admission ticket.

use model::Tenant;
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub struct Claim {
    pub user: String,
    pub class: Class,
    pub gives_way: bool,
    /// The statement is running already, on a loan or by leave of an earlier leader.
    pub held: bool,
    pub tenant: Tenant,
    pub room: Room,
}

/// What a heavy statement needs of each node, beside its ticket.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Room {
    /// Of the memory or of the spill quota, whichever is more.
    Percent(u8),
    /// It has run out of one of them beside other statements. Only other tenants' small ones may start beside it.
    Alone,
    /// Even those left it too little, so they wait too, for a while. It also waits for earlier short statements.
    Exclusive,
    /// Nothing: it is a short statement of a transaction that writes, and goes before its tenant's queries.
    /// Since `ClusterVersion::V7`.
    Writer,
    /// As `Percent`, for a heavy statement that writes a table. Such statements leave tickets and room to queries.
    /// Since `ClusterVersion::V8`.
    Background(u8),
    /// As `Percent`, for a query that runs within one replica group. The leader may choose another than it was planned for.
    /// Since `ClusterVersion::V9`.
    InGroup { group: u8, percent: u8 },
}

impl Room {
    pub fn is_alone(self) -> bool {
        matches!(self, Self::Alone | Self::Exclusive)
    }

    pub fn group(self) -> Option<u8> {
        if let Self::InGroup { group, .. } = self { Some(group) } else { None }
    }

    /// Moves a query that runs within a group to this one.
    pub fn in_group(self, group: u8) -> Self {
        if let Self::InGroup { percent, .. } = self { Self::InGroup { group, percent } } else { self }
    }

    pub fn is_background(self) -> bool {
        matches!(self, Self::Background(_))
    }
}

impl Claim {
    /// For a user in no resource group, and a statement that needs little.
    pub fn new(user: &str, class: Class, gives_way: bool) -> Self {
        Self {
            user: user.into(),
            class,
            gives_way,
            held: false,
            tenant: Tenant::ungrouped(user),
            room: Room::Percent(0),
        }
    }
}

/// What the leader says to a claim.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Word {
    Wait,
    Granted,
    GiveWay,
    Full,
    /// In place of `Granted`, to a claim with `Room::InGroup`.
    GrantedIn(u8),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Class {
    Short,
    Heavy,
}

/// How many statements may run at once in the whole cluster.
#[derive(Clone, Copy, Debug)]
pub struct TicketLimits {
    pub short: usize,
    pub heavy: usize,
}
