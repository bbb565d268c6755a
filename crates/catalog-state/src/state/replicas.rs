use std::{collections::BTreeMap, io};

use itertools::Itertools;
use model::{Error, NodeId, Replica, Result, Shard, ShardId, SqlState, TableId};

use super::{
    Fault, State,
    draft::Draft,
    manifests::{self, Edit},
    members::no_such_node,
    objects::{NEWEST, Object, ObjectKey},
    rows::Rows,
};
use crate::{
    MemberState, Segment, SegmentId, Step,
    records::{Key, Placed, Record},
    segment::{Listing, ManifestId},
    wanted_copies,
};

impl State {
    /// All the steps or none.
    pub(super) fn take_steps(&mut self, rows: &mut Rows, steps: Vec<Step>) -> Result<(), Fault> {
        let next_shard = self.ledger.next_shard;
        let mut moving = Moving { state: self, rows, draft: Draft::default(), rewritten: BTreeMap::new(), next_shard };
        if steps.len() > 1 && steps.iter().any(|step| matches!(step, Step::Split(_))) {
            // Other steps would not see the listings that it moves.
            return Err(Error::internal("a split must be taken on its own").into());
        }
        steps.into_iter().try_for_each(|step| moving.take(step))?;
        let Moving { mut draft, rewritten, next_shard, .. } = moving;
        self.ledger.next_shard = next_shard;
        // They come first, or they would bring back a holder that a later step has released.
        draft.edits.splice(..0, rewritten.into_values().map(|(manifest, listing)| Edit::Rewrite(manifest, listing)));
        Ok(self.publish(rows, draft)?)
    }
}

/// Steps being checked.
struct Moving<'a, 'transaction> {
    state: &'a State,
    rows: &'a Rows<'transaction>,
    draft: Draft,
    /// The listings whose holders the earlier steps changed.
    rewritten: BTreeMap<(ShardId, TableId, SegmentId), (ManifestId, Listing)>,
    next_shard: ShardId,
}

impl Moving<'_, '_> {
    fn take(&mut self, step: Step) -> Result<(), Fault> {
        match step {
            Step::Begin { shard, node } => {
                self.draft.member(&self.state.records, node).ok_or_else(|| no_such_node(node))?;
                let mut placed = self.shard(shard)?;
                placed.incoming.extend(placed.stand_ins.extract_if(.., |replica| replica.node == node));
                placed.incoming.extend(self.new_replica(&placed, node));
                self.put(placed);
            }
            Step::StandIn { shard, node } => {
                self.draft.member(&self.state.records, node).ok_or_else(|| no_such_node(node))?;
                let mut placed = self.shard(shard)?;
                placed.stand_ins.extend(self.new_replica(&placed, node));
                self.put(placed);
            }
            Step::Hold { shard, replica, segments, confirmed } => {
                if !self.draft.upholds(&self.state.records, replica.node, confirmed) {
                    let message = format!("node {} has restarted since it looked at its files", replica.node);
                    return Err(Error::new(SqlState::STALE_HOLDERS, message).into());
                }
                self.set_holder(shard, replica, segments, true)?
            }
            Step::Lose { shard, replica, segments } => self.set_holder(shard, replica, segments, false)?,
            Step::Complete { shard, replica } => self.complete(shard, replica)?,
            Step::MakeFirst { shard, replica } => {
                let mut placed = self.shard(shard)?;
                let place = placed
                    .shard
                    .replicas
                    .iter()
                    .position(|&other| other == replica)
                    .ok_or_else(|| no_such_replica(shard, replica))?;
                placed.shard.replicas[..=place].rotate_right(1);
                self.put(placed);
            }
            Step::Retire { shard, replica } => self.retire(shard, replica)?,
            Step::Drop { shard, replica } => {
                let is_draining = self.state_of(replica.node) == Some(MemberState::Draining);
                let counts = |it: &Segment| it.holders.contains(&replica) || it.holders.is_empty() && !is_draining;
                self.drop_replica(shard, replica, counts)?
            }
            Step::Release { shard, replica } => self.drop_replica(shard, replica, |_| true)?,
            Step::Cut { shard, at } => self.cut(shard, at)?,
            Step::Uncut(shard) => self.put(Placed { cuts: Vec::new(), ..self.shard(shard)? }),
            Step::SetFull(node, is_full) => self.state.set_full(&mut self.draft, node, is_full),
            Step::Split(shard) => self.split(shard)?,
            Step::GiveUp(node) => self.state.turn_member(&mut self.draft, node, MemberState::Active, MemberState::Lost),
            Step::TakeBack(node) => {
                self.state.turn_member(&mut self.draft, node, MemberState::Lost, MemberState::Active)
            }
            Step::Drain(node) => self.state.drain(&mut self.draft, node)?,
            Step::Remove(node) => self.state.remove_member(&mut self.draft, node)?,
        }
        Ok(())
    }

    /// None if the node has one already.
    fn new_replica(&self, placed: &Placed, node: NodeId) -> Option<Replica> {
        let is_new = placed.all_replicas().all(|replica| replica.node != node);
        is_new.then(|| Replica { node, generation: self.state.next_version().0 })
    }

    fn set_holder(
        &mut self,
        shard: ShardId,
        replica: Replica,
        segments: Vec<(TableId, SegmentId)>,
        holds: bool,
    ) -> Result<(), Fault> {
        if self.shard(shard)?.all_replicas().all(|&other| other != replica) {
            return Err(no_such_replica(shard, replica).into());
        }
        for (table, id) in segments {
            for manifest in ManifestId::holding(shard) {
                let found = manifests::find(self.rows, manifest, table, id)?;
                if let Some(listing) = found.filter(|it| it.segment.shard == shard && it.removed.is_none()) {
                    self.rewrite(manifest, self.as_rewritten(listing), replica, holds);
                }
            }
        }
        Ok(())
    }

    fn complete(&mut self, shard: ShardId, replica: Replica) -> Result<(), Fault> {
        let mut placed = self.shard(shard)?;
        if placed.shard.replicas.contains(&replica) {
            return Ok(());
        }
        let place = placed
            .incoming
            .iter()
            .position(|&other| other == replica)
            .ok_or_else(|| no_such_replica(shard, replica))?;
        // A segment that is lost must not keep the shard from serving all others. It stays listed, so reading it fails, and
        // the old replicas cannot be dropped, so a disk that returns brings it back.
        let is_owed = |segment: &Segment| !segment.holders.contains(&replica) && self.can_be_fetched(segment);
        if self.any_segment(shard, is_owed)? {
            let message = format!("the replica of shard {shard} on node {} lacks segments", replica.node);
            return Err(Error::new(SqlState::STALE_HOLDERS, message).into());
        }
        placed.shard.replicas.push(placed.incoming.remove(place));
        self.put(placed);
        Ok(())
    }

    fn retire(&mut self, shard: ShardId, replica: Replica) -> Result<(), Fault> {
        let mut placed = self.shard(shard)?;
        let was_complete = placed.shard.replicas.contains(&replica);
        for replicas in [&mut placed.shard.replicas, &mut placed.incoming] {
            placed.stand_ins.extend(replicas.extract_if(.., |other| *other == replica));
        }
        let (staying, wanted) = (self.on_active_nodes(&placed.shard.replicas), self.wanted_copies());
        let is_full = |node| self.draft.member(&self.state.records, node).is_some_and(|member| member.is_full);
        let is_awaited = |segment: &Segment| {
            let done = staying.iter().filter(|other| segment.holders.contains(other) || is_full(other.node));
            done.count() < wanted && self.can_be_fetched(segment)
        };
        if was_complete && (staying.len() < wanted || self.any_segment(shard, is_awaited)?) {
            return Err(cannot_spare(shard, replica).into());
        }
        self.put(placed);
        Ok(())
    }

    /// A replica that is not complete is kept only for the sake of a segment that `counts`.
    fn drop_replica(
        &mut self,
        shard: ShardId,
        replica: Replica,
        counts: impl Fn(&Segment) -> bool,
    ) -> Result<(), Fault> {
        let mut placed = self.shard(shard)?;
        if placed.all_replicas().all(|&other| other != replica) {
            return Ok(());
        }
        let was_complete = placed.shard.replicas.contains(&replica);
        for replicas in [&mut placed.shard.replicas, &mut placed.incoming, &mut placed.stand_ins] {
            replicas.retain(|&other| other != replica);
        }
        let (complete, wanted) = (self.on_active_nodes(&placed.shard.replicas), self.wanted_copies());
        let is_needed = if was_complete {
            complete.len() < wanted || self.any_segment(shard, |segment| segment.copies_on(&complete) < wanted)?
        } else {
            let staying = [complete, self.on_active_nodes(&placed.stand_ins)].concat();
            self.any_segment(shard, |segment| counts(segment) && segment.needs(replica, &staying, wanted))?
        };
        if is_needed {
            return Err(cannot_spare(shard, replica).into());
        }
        if self.any_segment(shard, |segment| segment.holders.contains(&replica))? {
            self.draft.edits.push(Edit::Release(shard, replica));
        }
        self.put(placed);
        Ok(())
    }

    /// Whether an active node holds it. One that is being drained may never return, and is never taken for lost.
    fn can_be_fetched(&self, segment: &Segment) -> bool {
        !self.on_active_nodes(&segment.holders).is_empty()
    }

    fn state_of(&self, node: NodeId) -> Option<MemberState> {
        self.draft.member(&self.state.records, node).map(|member| member.state)
    }

    fn on_active_nodes(&self, replicas: &[Replica]) -> Vec<Replica> {
        replicas.iter().copied().filter(|replica| self.state_of(replica.node) == Some(MemberState::Active)).collect()
    }

    fn wanted_copies(&self) -> usize {
        wanted_copies(self.draft.members(&self.state.records))
    }

    fn cut(&mut self, shard: ShardId, cuts: Vec<u64>) -> Result<()> {
        let placed = self.shard(shard)?;
        let rises = [&[placed.shard.start][..], &cuts].concat().is_sorted_by(|one, next| one < next);
        if !rises || cuts.last().is_none_or(|&cut| cut > placed.last) {
            return Err(Error::internal(format!("shard {shard} cannot be cut at {cuts:?}")));
        }
        if placed.cuts.is_empty() {
            self.put(Placed { cuts, ..placed });
        }
        Ok(())
    }

    fn split(&mut self, shard: ShardId) -> Result<(), Fault> {
        let parent = self.shard(shard)?;
        if self.any_segment(shard, |segment| segment.straddles(&parent.cuts) && self.can_be_fetched(segment))? {
            return Err(Error::new(SqlState::STALE_HOLDERS, format!("shard {shard} has segments left to cut")).into());
        }
        for listing in manifests::present(self.rows, shard)? {
            let segment = listing?.1.segment;
            if segment.straddles(&parent.cuts) {
                let mut size = self.draft.objects.over(self.rows, NEWEST).size(segment.table)?.unwrap_or_default();
                size.segments += segment.parts(&parent.cuts).len() as u64 - 1;
                self.draft.objects.put(ObjectKey::Size(segment.table), Object::Size(size));
            }
        }
        let first = self.next_shard;
        let lasts = parent.cuts.iter().map(|cut| cut - 1).chain([parent.last]);
        for (&start, last) in [parent.shard.start].iter().chain(&parent.cuts).zip(lasts) {
            let child = Shard { id: self.next_shard, start, replicas: parent.shard.replicas.clone() };
            self.next_shard.0 += 1;
            self.put(Placed { shard: child, last, cuts: Vec::new(), ..parent.clone() });
        }
        self.draft.remove(&self.state.records, Key::Shard(shard));
        self.draft.edits.push(Edit::Split { shard, cuts: parent.cuts, first });
        Ok(())
    }

    /// Among the shard's present segments, of hashed and of replicated tables.
    fn any_segment(&self, shard: ShardId, test: impl Fn(&Segment) -> bool) -> io::Result<bool> {
        let listings = manifests::present(self.rows, shard)?;
        listings.process_results(|mut listings| listings.any(|(_, listing)| test(&self.as_rewritten(listing).segment)))
    }

    fn as_rewritten(&self, listing: Listing) -> Listing {
        let Segment { shard, table, id, .. } = listing.segment;
        self.rewritten.get(&(shard, table, id)).map_or(listing, |(_, rewritten)| rewritten.clone())
    }

    fn rewrite(&mut self, manifest: ManifestId, mut listing: Listing, replica: Replica, holds: bool) {
        let segment = &mut listing.segment;
        if segment.holders.contains(&replica) != holds {
            segment.holders.retain(|&holder| holder != replica);
            segment.holders.extend(holds.then_some(replica));
            self.rewritten.insert((segment.shard, segment.table, segment.id), (manifest, listing));
        }
    }

    fn shard(&self, id: ShardId) -> Result<Placed> {
        let gone =
            || Error::new(SqlState::SERIALIZATION_FAILURE, format!("shard {id} is gone, or has never been written to"));
        self.draft.shard(&self.state.records, id).cloned().ok_or_else(gone)
    }

    fn put(&mut self, placed: Placed) {
        self.draft.put_if_new(&self.state.records, Key::Shard(placed.shard.id), Record::Shard(placed));
    }
}

fn cannot_spare(shard: ShardId, replica: Replica) -> Error {
    Error::new(SqlState::STALE_HOLDERS, format!("shard {shard} cannot spare its replica on node {}", replica.node))
}

fn no_such_replica(shard: ShardId, replica: Replica) -> Error {
    let message =
        format!("shard {shard} has no such replica on node {} (generation {})", replica.node, replica.generation);
    Error::new(SqlState::SERIALIZATION_FAILURE, message)
}
