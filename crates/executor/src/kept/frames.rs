//! `Operator::Frames`: which two nodes hold each frame, and the copies that must travel to them.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, BinaryArray, Int64Array, RecordBatch},
    datatypes::Int64Type,
};
use async_stream::try_stream;
use exchange::{Dealer, Dealt};
use futures::{StreamExt, TryStreamExt};
use model::{
    Batches, Error, NodeId, Result, Type, form,
    hash::{key_hashes, remix},
    kept::{Frames, Place},
    plan::Hot,
    schema_of,
};

use super::{
    index::Label,
    store::{self, Layer},
};
use crate::{participant::Participant, pipeline::Pipelines};

/// The buffers of all workers take this part of the account's share. A shuffle's takes half as much, but has fewer groups.
const SHARE_DIVISOR: usize = 5;

/// A row of `Operator::Frames`.
pub struct Copy<'a> {
    pub label: Label,
    pub frame: &'a [u8],
}

impl<'a> Copy<'a> {
    /// The receiver, the four fields of the label, and the frame.
    pub const TYPES: [Type; 6] = [Type::BigInt, Type::BigInt, Type::BigInt, Type::BigInt, Type::BigInt, Type::Bytea];

    pub fn all_in(batch: &'a RecordBatch) -> impl Iterator<Item = Self> {
        (0..batch.num_rows()).map(|row| {
            let number = |at: usize| batch.column(at).as_primitive::<Int64Type>().value(row) as u32;
            let label =
                Label { shard: number(1), second: NodeId(number(2)), rows: number(3), is_copied: number(4) == 1 };
            Self { label, frame: batch.column(5).as_binary::<i32>().value(row) }
        })
    }

    fn to(&self, receiver: NodeId) -> Result<RecordBatch> {
        let Label { shard, second, rows, is_copied } = self.label;
        let number = |number: u32| Arc::new(Int64Array::from(vec![i64::from(number)])) as ArrayRef;
        let mut columns = [receiver.0, shard, second.0, rows, is_copied.into()].map(number).to_vec();
        columns.push(Arc::new(BinaryArray::from_iter_values([self.frame])));
        Ok(RecordBatch::try_new(schema_of(Self::TYPES), columns)?)
    }
}

impl Pipelines<'_> {
    /// `input` is in any form.
    pub fn frames(&self, frames: &Frames, input: Vec<Batches>) -> Result<Vec<Batches>> {
        let (Frames::Deal { layer, .. } | Frames::Mend { layer, .. }) = frames;
        let participant = self.participant.clone();
        let writer = Arc::new(Writer::new(store::of(&participant)?.open(*layer, &participant), participant));
        Ok(match frames {
            Frames::Deal { place, .. } => {
                let limit_bytes = self.participant.account.share_bytes() / SHARE_DIVISOR / input.len().max(1);
                input.into_iter().map(|rows| writer.clone().deal(rows, place.clone(), limit_bytes)).collect()
            }
            Frames::Mend { earlier, sources, .. } => {
                vec![writer.mend(store::layers(self.participant, earlier)?, sources.clone())]
            }
        })
    }
}

struct Writer {
    participant: Arc<Participant>,
    layer: Arc<Layer>,
    /// The shards for rows that may be anywhere: this node's own, if it has any.
    near: Vec<u32>,
}

impl Writer {
    fn new(layer: Arc<Layer>, participant: Arc<Participant>) -> Self {
        let all = 0..participant.assignment.shards().len() as u32;
        let own = Vec::from_iter(all.clone().filter(|&shard| layer.owner_of(shard) == participant.me()));
        Self { near: if own.is_empty() { all.collect() } else { own }, participant, layer }
    }

    fn deal(self: Arc<Self>, mut rows: Batches, place: Place, limit_bytes: usize) -> Batches {
        let (me, shards) = (self.participant.me(), self.participant.assignment.shards().len());
        let version = self.participant.snapshot.cluster_version();
        let mut dealer = Dealer::new(&self.participant.account, shards + 1, limit_bytes);
        let copies = try_stream! {
            let (mut seconds, mut batches, mut has_ended) = (vec![None; shards], me.0 as usize, false);
            while !has_ended {
                let next = rows.try_next().await?;
                has_ended = next.is_none();
                let is_full = match next.filter(|batch| batch.num_rows() > 0) {
                    Some(batch) => {
                        batches += 1;
                        dealer.add(&batch, self.shards_of(&batch, &place, self.near[batches % self.near.len()])?)
                    }
                    None => has_ended,
                };
                for dealt in is_full.then(|| dealer.take(version)).transpose()?.into_iter().flatten() {
                    let Dealt { group, rows, frame } = dealt?;
                    let is_copied = group == shards;
                    for shard in if is_copied { 0..shards as u32 } else { group as u32..group as u32 + 1 } {
                        let second = *seconds[shard as usize].get_or_insert_with(|| self.second(shard, &[me]));
                        let copy = Copy { label: Label { shard, second, rows: rows as u32, is_copied }, frame: &frame };
                        for holder in self.holders(copy.label) {
                            if holder == me {
                                self.layer.append(copy.label, &frame)?;
                            } else {
                                yield copy.to(holder)?;
                            }
                        }
                    }
                }
                memory::yield_if_due().await;
            }
        };
        copies.boxed()
    }

    /// Both holders of a frame come to the same decisions, since they go only by its label and the plan.
    fn mend(self: Arc<Self>, earlier: Vec<Arc<Layer>>, sources: Vec<NodeId>) -> Batches {
        let me = self.participant.me();
        let copies = try_stream! {
            for layer in earlier {
                for stored in layer.frames() {
                    let stored = stored?;
                    let mut left = vec![layer.owner_of(stored.label.shard), stored.label.second];
                    left.retain(|holder| sources.binary_search(holder).is_ok());
                    let label = Label { second: self.second(stored.label.shard, &left), ..stored.label };
                    for holder in self.holders(label) {
                        if holder == me {
                            self.layer.take_over(label, &stored)?;
                        } else if left.first() == Some(&me) && !left.contains(&holder) {
                            let frame = &stored.read()?;
                            let copy = Copy { label, frame };
                            yield copy.to(holder)?;
                        }
                    }
                    memory::yield_if_due().await;
                }
            }
        };
        copies.boxed()
    }

    /// Rows that go to every shard get the position after the last.
    fn shards_of(&self, batch: &RecordBatch, place: &Place, near: u32) -> Result<Vec<u32>> {
        let assignment = &self.participant.assignment;
        match place {
            Place::Anywhere => Ok(vec![near; batch.num_rows()]),
            Place::ByKey(parts) | Place::ByKeyUnlessHot(parts, _) => {
                let key = Vec::from_iter(parts.iter().map(|part| form::flatten(batch.column(part[0].0))));
                let hashes = key_hashes(&key, batch.num_rows());
                let mut shards = Vec::from_iter(hashes.iter().map(|&hash| assignment.position_of(hash) as u32));
                if let Place::ByKeyUnlessHot(_, how @ (Hot::Stay(hot) | Hot::Copied(hot))) = place {
                    let shard = if let Hot::Stay(_) = how { near } else { assignment.shards().len() as u32 };
                    exchange::hot_rows(&hashes, hot).for_each(|(row, _)| shards[row] = shard);
                }
                for nulls in key.iter().zip(parts).filter(|(_, part)| !part[0].1).filter_map(|it| it.0.nulls()) {
                    (!nulls.inner()).set_indices().for_each(|row| shards[row] = near);
                }
                Ok(shards)
            }
            Place::ByStamp(at) => {
                let stamps = form::flatten(batch.column(*at));
                let shards = Vec::from_iter(stamps.as_primitive::<Int64Type>().values().iter().map(|&it| it as u32));
                let is_sound = shards.iter().all(|&it| (it as usize) < assignment.shards().len());
                is_sound.then_some(shards).ok_or_else(|| Error::internal("a stamp names no shard"))
            }
        }
    }

    /// They are one node only if there is no other.
    fn holders(&self, label: Label) -> impl Iterator<Item = NodeId> + use<> {
        let owner = self.layer.owner_of(label.shard);
        [owner].into_iter().chain((label.second != owner).then_some(label.second))
    }

    /// The node for a frame's second copy: one of those that `have` it if that will do, which saves sending it.
    fn second(&self, shard: u32, have: &[NodeId]) -> NodeId {
        let Participant { snapshot, assignment, .. } = &*self.participant;
        let (owner, owners) = (self.layer.owner_of(shard), assignment.owners());
        let domain = |node| snapshot.member(node).map(|member| &member.domain);
        let start = remix(shard.into(), have.first().map_or(0, |node| node.0.into())) as usize % owners.len();
        let have = have.iter().filter(|node| owners.binary_search(node).is_ok());
        let mut all = have.chain(&owners[start..]).chain(&owners[..start]).copied().filter(|&node| node != owner);
        let owners_domain = domain(owner);
        all.clone().find(|&node| domain(node) != owners_domain).or_else(|| all.next()).unwrap_or(owner)
    }
}
