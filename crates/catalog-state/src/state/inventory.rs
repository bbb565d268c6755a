use std::collections::BTreeSet;

use model::NodeId;

use super::{State, draft::Draft};
use crate::{MemberState, records::Placed};

/// What a report on all segments needs to know beside their listings. It is a copy, so the state can move on meanwhile.
pub struct Inventory {
    pub(super) shards: Vec<Placed>,
    /// The members that no other node has replaced.
    pub(super) nodes_with_disks: BTreeSet<NodeId>,
    pub(super) active_nodes: BTreeSet<NodeId>,
    pub(super) draining_nodes: BTreeSet<NodeId>,
}

impl State {
    pub fn inventory(&self) -> Inventory {
        let latest = Draft::default();
        let members = latest.members(&self.records).filter(|member| member.state != MemberState::Superseded);
        let those = |state| latest.members(&self.records).filter(|it| it.state == state).map(|it| it.id).collect();
        Inventory {
            active_nodes: those(MemberState::Active),
            draining_nodes: those(MemberState::Draining),
            shards: latest.shards(&self.records).cloned().collect(),
            nodes_with_disks: members.map(|member| member.id).collect(),
        }
    }
}
