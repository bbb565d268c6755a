use std::{cmp::Ordering, io};

use model::{ClusterVersion, Error, Incarnation, NodeId, Result, ShardId, SqlState, Version, hash::remix};

use super::{
    Fault, State,
    draft::Draft,
    rows::{ReadRows, Rows, Space},
};
use crate::{
    Member, MemberState,
    member::{Profile, Started, fenced},
    records::{Key, Layout, Placed, Record},
};

impl State {
    pub(super) fn join(&mut self, rows: &mut Rows, token: u128, profile: Profile) -> Result<NodeId, Fault> {
        let (draw, token) = (remix(token as u64, (token >> 64) as u64), token_key(token));
        if let Some(node) = rows.read(&token)? {
            // Once it has run, it tells of itself only under an incarnation. This is a late duplicate, or a clone's.
            if self.incarnation(node) == Incarnation::default() {
                self.readmit(rows, node, Incarnation::default(), profile)?;
            }
            return Ok(node);
        }
        self.ledger.last_node += 1;
        let node = NodeId(self.ledger.last_node);
        rows.write(&token, &node)?;
        let mut draft = Draft::default();
        // So few may come back on disks from before this join, go on by themselves, and give this id to another node.
        let active = draft.members(&self.records).filter(|member| member.state == MemberState::Active).count();
        if (1..=placement::MAX_VOTERS / 2).contains(&active) {
            let mut lineage = draft.lineage(&self.records).cloned().unwrap_or_default();
            lineage.add(node, draw);
            draft.put(Key::Lineage, Record::Lineage(lineage));
        }
        let replaced: Vec<_> =
            draft.members(&self.records).filter(|old| old.address == profile.address).cloned().collect();
        for old in replaced {
            // A drain that began in cluster version 1 has no row yet.
            let is_leaving = matches!(old.state, MemberState::Draining | MemberState::Drained);
            if is_leaving && self.cluster_version() >= ClusterVersion::V2 {
                rows.write(&drain_key(old.id), &())?;
            }
            self.put_member(&mut draft, Member { state: MemberState::Superseded, ..old });
        }
        self.put_member(&mut draft, Member::new(node, profile, MemberState::Active));
        self.publish(rows, draft)?;
        Ok(node)
    }

    pub(super) fn readmit(
        &mut self,
        rows: &mut Rows,
        node: NodeId,
        incarnation: Incarnation,
        profile: Profile,
    ) -> Result<(), Fault> {
        let mut draft = Draft::default();
        let old = draft.member(&self.records, node).ok_or_else(|| removed(node))?;
        let state = match old.state {
            state @ (MemberState::Draining | MemberState::Drained) => state,
            MemberState::Superseded if rows.contains(&drain_key(node))? => MemberState::Draining,
            MemberState::Active | MemberState::Lost | MemberState::Superseded => MemberState::Active,
        };
        match incarnation.cmp(&self.incarnation(node)) {
            Ordering::Less => return Err(fenced(node).into()),
            Ordering::Equal => {}
            Ordering::Greater => {
                draft.put(Key::Started(node), Record::Started(Started { incarnation, version: self.next_version() }))
            }
        }
        self.put_member(&mut draft, Member::new(node, profile, state));
        Ok(self.publish(rows, draft)?)
    }

    /// A node that was given a missed voter's id has also asked for a new one, and that request may commit before or after
    /// this. Either way it must leave no second member at the node's address.
    pub(super) fn bind_token(&mut self, rows: &mut Rows, token: u128, node: NodeId) -> io::Result<()> {
        let (token, mut draft) = (token_key(token), Draft::default());
        if let Some(given) = rows.read::<NodeId>(&token)? {
            if given == node || self.incarnation(given) != Incarnation::default() {
                return Ok(());
            }
            if let Some(unused) = draft.member(&self.records, given).cloned() {
                self.put_member(&mut draft, Member { state: MemberState::Superseded, ..unused });
            }
        }
        rows.write(&token, &node)?;
        self.publish(rows, draft)
    }

    /// Any higher id was given after this state.
    pub fn last_node(&self) -> NodeId {
        NodeId(self.ledger.last_node)
    }

    pub fn incarnation(&self, node: NodeId) -> Incarnation {
        Draft::default().started(&self.records, node).map(|started| started.incarnation).unwrap_or_default()
    }

    /// What a starting process must pass. That of a removed member is forgotten, so its process is turned away instead.
    pub fn incarnation_to_pass(&self, node: NodeId) -> Result<Incarnation> {
        let is_removed = node.0 <= self.ledger.last_node && Draft::default().member(&self.records, node).is_none();
        if is_removed { Err(removed(node)) } else { Ok(self.incarnation(node)) }
    }

    /// The member's state alone would not do, since a join at its address overwrites that with `Superseded`.
    pub(super) fn drain_for_good(&mut self, rows: &mut Rows, node: NodeId) -> Result<(), Fault> {
        let mut draft = Draft::default();
        self.drain(&mut draft, node)?;
        rows.write(&drain_key(node), &())?;
        Ok(self.publish(rows, draft)?)
    }

    pub(super) fn drain(&self, draft: &mut Draft, node: NodeId) -> Result<()> {
        let member = draft.member(&self.records, node).ok_or_else(|| no_such_node(node))?.clone();
        if !matches!(member.state, MemberState::Active | MemberState::Lost) {
            return Ok(());
        }
        if !draft.members(&self.records).any(|other| other.id != node && other.state == MemberState::Active) {
            return Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, "the last active node cannot be drained"));
        }
        self.put_member(draft, Member { state: MemberState::Draining, ..member });
        Ok(())
    }

    /// Does nothing to a member in another state than `from`.
    pub(super) fn turn_member(&self, draft: &mut Draft, node: NodeId, from: MemberState, to: MemberState) {
        if let Some(member) = draft.member(&self.records, node).filter(|member| member.state == from).cloned() {
            self.put_member(draft, Member { state: to, ..member });
        }
    }

    pub(super) fn set_full(&self, draft: &mut Draft, node: NodeId, is_full: bool) {
        if let Some(member) = draft.member(&self.records, node).cloned() {
            self.put_member(draft, Member { is_full, ..member });
        }
    }

    /// A drain ends only when no snapshot from `oldest` on has a replica on the node, so that stopping it fails no query.
    pub(super) fn end_drains(&mut self, rows: &mut Rows, oldest: Version) -> io::Result<()> {
        let (base, mut draft) = (&self.records, Draft::default());
        let is_idle = |member: &&Member| {
            member.state == MemberState::Draining
                && draft.voters(base).is_none_or(|voters| !voters.contains(&member.id))
                && base.replicas_on(member.id).next().is_none()
        };
        for member in draft.members(base).filter(is_idle).cloned().collect::<Vec<_>>() {
            if super::ended::had_replicas_until(rows, member.id)? <= oldest {
                draft.put(Key::Member(member.id), Record::Member(Member { state: MemberState::Drained, ..member }));
            }
        }
        self.publish(rows, draft)
    }

    pub(super) fn remove_member(&self, draft: &mut Draft, node: NodeId) -> Result<()> {
        let base = &self.records;
        let in_use = draft.member(base, node).is_some_and(|member| member.state == MemberState::Active)
            || draft.voters(base).is_some_and(|voters| voters.contains(&node))
            || draft.shards(base).flat_map(Placed::all_replicas).any(|replica| replica.node == node);
        if in_use {
            let message = format!("node {node} is still active, votes or has replicas");
            return Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message).with_hint("Drain it, and wait."));
        }
        draft.remove(base, Key::Member(node));
        draft.remove(base, Key::Started(node));
        draft.remove(base, Key::Build(node));
        Ok(())
    }

    /// While there is nothing to move and no write under way, a change of members simply lays the shards out afresh.
    fn put_member(&self, draft: &mut Draft, member: Member) {
        let base = &self.records;
        let moved =
            draft.member(base, member.id).is_none_or(|old| (old.state, &old.domain) != (member.state, &member.domain));
        draft.put_if_new(base, Key::Member(member.id), Record::Member(member));
        if moved && self.ledger.listings == 0 && self.ledger.intents.open.is_empty() {
            let shards: Vec<_> = draft.shards(base).map(|placed| placed.shard.id).collect();
            shards.into_iter().for_each(|shard| draft.remove(base, Key::Shard(shard)));
            let layout = Layout { first_shard: self.ledger.next_shard, generation: self.next_version().0 };
            draft.put(Key::Layout, Record::Layout(layout));
        }
    }

    /// Writes down the map that the members imply, so that it stays as it is when they change.
    pub(super) fn settle(&mut self, rows: &mut Rows) -> io::Result<()> {
        let mut draft = Draft::default();
        if draft.shards(&self.records).next().is_some() {
            return Ok(());
        }
        let layout = draft.layout(&self.records).copied().unwrap_or_default();
        let voters = draft.voters(&self.records).cloned().unwrap_or_default();
        let map = layout.shard_map(draft.members(&self.records), &voters, self.cluster_version());
        let lasts = map.shards.iter().skip(1).map(|next| next.start - 1).chain([u64::MAX]);
        for (shard, last) in map.shards.iter().zip(lasts) {
            self.ledger.next_shard = ShardId(shard.id.0 + 1);
            draft.put(
                Key::Shard(shard.id),
                Record::Shard(Placed {
                    shard: shard.clone(),
                    last,
                    incoming: Vec::new(),
                    stand_ins: Vec::new(),
                    cuts: Vec::new(),
                }),
            );
        }
        self.publish(rows, draft)
    }
}

fn drain_key(node: NodeId) -> Vec<u8> {
    Space::Drain.key([node.0.into()])
}

fn token_key(token: u128) -> Vec<u8> {
    Space::Token.key([(token >> 64) as u64, token as u64])
}

pub(super) fn no_such_node(node: NodeId) -> Error {
    Error::new(SqlState::UNDEFINED_OBJECT, format!("node {node} is not a member of the cluster"))
}

fn removed(node: NodeId) -> Error {
    Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, format!("node {node} was removed from the cluster"))
        .with_hint("Start it with an empty directory to add it as a new node.")
}
