use std::{collections::BTreeMap, io};

use model::{Error, Result, ShardCopy, ShardId, SqlState, TableId};
use placement::COPIES;

use super::{
    Fault, State,
    draft::Draft,
    manifests::{self, Edit},
    members::no_such_node,
    rows::Rows,
};
use crate::{
    MemberState, SegmentId, Step,
    records::{Key, Placed, Record},
    segment::{Listing, ManifestId},
};

impl State {
    /// All the steps or none.
    pub(super) fn take_steps(&mut self, rows: &mut Rows, steps: Vec<Step>) -> Result<(), Fault> {
        let mut moving = Moving { state: self, rows, draft: Draft::default(), rewritten: BTreeMap::new() };
        steps.into_iter().try_for_each(|step| moving.take(step))?;
        let Moving { mut draft, rewritten, .. } = moving;
        draft.edits.extend(rewritten.into_values().map(|(manifest, listing)| Edit::Rewrite(manifest, listing)));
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
}

impl Moving<'_, '_> {
    fn take(&mut self, step: Step) -> Result<(), Fault> {
        match step {
            Step::Begin { shard, node } => {
                self.draft.member(&self.state.records, node).ok_or_else(|| no_such_node(node))?;
                let mut placed = self.shard(shard)?;
                if placed.all_copies().all(|copy| copy.node != node) {
                    placed.incoming.push(ShardCopy { node, generation: self.state.next_version().0 });
                    self.put(placed);
                }
            }
            Step::Hold { shard, copy, segments } => self.set_holder(shard, copy, segments, true)?,
            Step::Lose { shard, copy, segments } => self.set_holder(shard, copy, segments, false)?,
            Step::Complete { shard, copy } => self.complete(shard, copy)?,
            Step::MakeFirst { shard, copy } => {
                let mut placed = self.shard(shard)?;
                let place = placed
                    .shard
                    .copies
                    .iter()
                    .position(|&other| other == copy)
                    .ok_or_else(|| no_such_copy(shard, copy))?;
                placed.shard.copies[..=place].rotate_right(1);
                self.put(placed);
            }
            Step::Drop { shard, copy } => self.drop_copy(shard, copy)?,
            Step::Drain(node) => self.state.drain(&mut self.draft, node)?,
            Step::Remove(node) => self.state.remove_member(&mut self.draft, node)?,
        }
        Ok(())
    }

    fn set_holder(
        &mut self,
        shard: ShardId,
        copy: ShardCopy,
        mut segments: Vec<(TableId, SegmentId)>,
        holds: bool,
    ) -> Result<(), Fault> {
        if self.shard(shard)?.all_copies().all(|&other| other != copy) {
            return Err(no_such_copy(shard, copy).into());
        }
        segments.sort_unstable();
        for (manifest, listing) in self.listings(shard)? {
            if segments.binary_search(&(listing.segment.table, listing.segment.id)).is_ok() {
                self.rewrite(manifest, listing, copy, holds);
            }
        }
        Ok(())
    }

    fn complete(&mut self, shard: ShardId, copy: ShardCopy) -> Result<(), Fault> {
        let mut placed = self.shard(shard)?;
        if placed.shard.copies.contains(&copy) {
            return Ok(());
        }
        let place = placed.incoming.iter().position(|&other| other == copy).ok_or_else(|| no_such_copy(shard, copy))?;
        if self.listings(shard)?.iter().any(|(_, listing)| !listing.segment.holders.contains(&copy)) {
            let message = format!("the copy of shard {shard} on node {} lacks segments", copy.node);
            return Err(Error::new(SqlState::STALE_HOLDERS, message).into());
        }
        placed.shard.copies.push(placed.incoming.remove(place));
        self.put(placed);
        Ok(())
    }

    fn drop_copy(&mut self, shard: ShardId, copy: ShardCopy) -> Result<(), Fault> {
        let mut placed = self.shard(shard)?;
        let was_complete = placed.shard.copies.contains(&copy);
        placed.shard.copies.retain(|&other| other != copy);
        placed.incoming.retain(|&other| other != copy);
        let listings = self.listings(shard)?;
        if was_complete {
            let members = self.draft.members(&self.state.records).filter(|member| member.state == MemberState::Active);
            let active: Vec<_> = members.map(|member| member.id).collect();
            let staying: Vec<_> = placed.shard.copies.iter().filter(|other| active.contains(&other.node)).collect();
            let enough = |holders: &[ShardCopy]| {
                staying.iter().filter(|other| holders.contains(other)).count() >= COPIES.min(active.len())
            };
            if !enough(&placed.shard.copies) || !listings.iter().all(|(_, listing)| enough(&listing.segment.holders)) {
                let message = format!("shard {shard} cannot spare its copy on node {}", copy.node);
                return Err(Error::new(SqlState::STALE_HOLDERS, message).into());
            }
        }
        listings.into_iter().for_each(|(manifest, listing)| self.rewrite(manifest, listing, copy, false));
        self.put(placed);
        Ok(())
    }

    /// The shard's present segments, of hashed and of replicated tables.
    fn listings(&self, shard: ShardId) -> io::Result<Vec<(ManifestId, Listing)>> {
        let mut listings = Vec::new();
        for manifest in [ManifestId::Shard(shard), ManifestId::Replicated] {
            for listing in manifests::whole(self.rows, manifest)? {
                if listing.segment.shard == shard && listing.removed.is_none() {
                    let rewritten = self.rewritten.get(&(shard, listing.segment.table, listing.segment.id));
                    listings.push(rewritten.cloned().unwrap_or((manifest, listing)));
                }
            }
        }
        Ok(listings)
    }

    fn rewrite(&mut self, manifest: ManifestId, mut listing: Listing, copy: ShardCopy, holds: bool) {
        let segment = &mut listing.segment;
        if segment.holders.contains(&copy) != holds {
            segment.holders.retain(|&holder| holder != copy);
            segment.holders.extend(holds.then_some(copy));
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

fn no_such_copy(shard: ShardId, copy: ShardCopy) -> Error {
    let message = format!("shard {shard} has no such copy on node {} (generation {})", copy.node, copy.generation);
    Error::new(SqlState::SERIALIZATION_FAILURE, message)
}
