use std::net::SocketAddr;

use model::{Error, Incarnation, NodeId, SqlState, Version};
use serde::{Deserialize, Serialize};

/// A node of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub id: NodeId,
    pub name: String,
    /// Where other nodes reach it.
    pub address: SocketAddr,
    /// Where clients reach it.
    pub sql_address: SocketAddr,
    /// Nodes of one failure domain may all be lost at once.
    pub domain: String,
    pub state: MemberState,
    /// By its own word, its disk has no room for more segments.
    pub is_full: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MemberState {
    Active,
    /// It still serves, and its replicas are moving away.
    Draining,
    /// It has no vote, and no snapshot reads its replicas any more. It may be stopped, and is then forgotten.
    Drained,
    /// It has been down for too long, so its replicas are made again elsewhere. It is active again if it returns.
    Lost,
    /// Another node has taken its address, so its disk is taken for lost. If it ever returns it is active again, or
    /// draining if it was told to drain.
    Superseded,
}

/// A member's latest process, and the version that recorded it. It is apart from `Member`, so that a restart costs every
/// other node only these few bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Started {
    pub incarnation: Incarnation,
    pub version: Version,
}

impl Started {
    /// Whether the member still has the files that it confirmed to a node which had reached version `confirmed`.
    ///
    /// Such a node listens to no incarnation before the one that the version lists, and a later one confirms nothing
    /// before it is listed. So without a start since, the confirmation was the present process's. Any other may have come
    /// back on an old disk. One that starts after the commit looks for the files itself.
    pub fn upholds(self, member: Option<&Member>, confirmed: Version) -> bool {
        self.version <= confirmed && member.is_some_and(|member| member.state != MemberState::Superseded)
    }
}

/// What a node says about itself whenever it starts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    pub name: String,
    pub address: SocketAddr,
    pub sql_address: SocketAddr,
    pub domain: String,
}

impl Member {
    pub(crate) fn new(id: NodeId, profile: Profile, state: MemberState) -> Self {
        let Profile { name, address, sql_address, domain } = profile;
        Self { id, name, address, sql_address, domain, state, is_full: false }
    }

    /// The member as placement sees it, unless it should be given nothing.
    pub fn placeable(&self) -> Option<placement::EligibleNode<'_>> {
        (self.state == MemberState::Active).then_some(placement::EligibleNode { id: self.id, domain: &self.domain })
    }
}

pub fn fenced(node: NodeId) -> Error {
    let message = format!("this process is fenced: node {node} has been started again from a copy of its directory");
    Error::new(SqlState::OBJECT_IN_USE, message)
        .with_detail("The other process took this one's place while the cluster could not reach it.")
        .with_hint(CLONE_HINT)
}

pub const CLONE_HINT: &str = "Never run two copies of one directory. To move a node, stop it first. To add a node, give it an \
                    empty directory. This directory is left as it is.";
