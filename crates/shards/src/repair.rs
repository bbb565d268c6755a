//! Repair fetches the segments that this node's replicas lack. A replica may be new, have missed writes or have lost
//! files. All three look the same: the catalog lists segments that it is not known to hold.

use std::{convert::Infallible, time::Duration};

use catalog::{MemberState, Segment, Snapshot, Step};
use futures::{StreamExt, stream};
use model::{Replica, Result, Shard, ShardId, SqlState};
use placement::REPLICAS;
use tokio::time::sleep;

use crate::{Shards, gate, place::FileId, readiness::Readiness, stand_in, throttle::Pace};

/// A look goes through the whole shard map, so a stream of commits must not cause one each.
const REST: Duration = Duration::from_millis(200);

pub(crate) const RETRY_AFTER: Duration = Duration::from_secs(2);

/// Enough to hide round trips and fsyncs when segments are small.
const FETCHES_AT_ONCE: usize = 4;

/// Segments that are dealt with between two words to the catalog: what a crash costs, and how often progress shows.
const BATCH_SEGMENTS: usize = 64;
const BATCH_BYTES: u64 = 256 << 20;

impl Shards {
    pub(crate) async fn repair_replicas(&self, pace: Pace) -> Infallible {
        self.on_every_change("a replica still lacks segments", || async {
            let latest = self.0.catalog.latest();
            // The shards that are closest to being lost go first.
            let mut replicas = self.own_replicas(&latest);
            replicas.sort_by_key(|(shard, _)| replicas_left(&latest, shard));
            let mut outcome = Ok(());
            for (shard, replica) in replicas {
                outcome = self.repair_replica(shard.id, replica, pace).await.and(outcome);
            }
            outcome
        })
        .await
    }

    async fn repair_replica(&self, shard: ShardId, replica: Replica, pace: Pace) -> Result<()> {
        let catalog = &self.0.catalog;
        let (mut outcome, confirmed) = (Ok(()), *catalog.changes().borrow());
        let latest = catalog.latest();
        let is_stand_in = latest.stand_ins(shard).contains(&replica);
        let is_wanted = |segment: &Segment| !is_stand_in || stand_in::is_short(&latest, segment);
        let mut lacks_only_lost = true;
        for batch in batches(catalog.unheld_segments(shard).filter(is_wanted)) {
            gate::pass("fetch").await;
            let fetch = |segment: Segment| async move {
                let repaired = self.repair(FileId::in_replica(&segment, replica), &segment, pace).await;
                (segment, repaired)
            };
            let mut segments = Vec::new();
            let mut lacks_room_for = None;
            for (segment, fetched) in
                stream::iter(batch).map(fetch).buffer_unordered(FETCHES_AT_ONCE).collect::<Vec<_>>().await
            {
                let failure = fetched.as_ref().err().map(|error| error.state);
                let is_out_of_reach =
                    failure == Some(SqlState::NODE_UNAVAILABLE) && !has_active_holder(&latest, &segment);
                lacks_only_lost &= is_out_of_reach
                    || is_lost(&latest, &segment)
                    || failure.is_none_or(|state| state == SqlState::DATA_CORRUPTED);
                if failure == Some(SqlState::DISK_FULL) {
                    lacks_room_for = lacks_room_for.max(Some(segment.bytes));
                }
                outcome = fetched.map(|()| segments.extend(self.sharers_of(&segment))).and(outcome);
            }
            if !segments.is_empty() {
                gate::pass("hold").await;
                catalog.take_steps(vec![Step::Hold { shard, replica, segments, confirmed }]).await?;
            }
            match lacks_room_for {
                Some(_) if latest.incoming(shard).contains(&replica) => self.lacks_room_for_shard(shard),
                Some(bytes) => self.0.room.lacks(bytes),
                None => {}
            }
        }
        if catalog.latest().incoming(shard).contains(&replica) {
            self.offer_replica(shard, replica, lacks_only_lost, pace).await?;
        }
        outcome
    }

    async fn offer_replica(&self, shard: ShardId, replica: Replica, is_filled: bool, pace: Pace) -> Result<()> {
        if !is_filled {
            return self.be_ready(shard, Readiness::Stuck(replica), false).await;
        }
        // Once it is ready, the next replica may go, and open transactions and bookmarks need it too.
        self.mend(self.0.catalog.replaced_segments_for(shard, replica), false, pace).await;
        gate::pass("complete").await;
        let latest = self.0.catalog.latest();
        let is_short = latest.shard(shard).is_some_and(|shard| replicas_left(&latest, shard) < REPLICAS);
        self.be_ready(shard, Readiness::Filled(replica), is_short).await
    }

    /// Complete or not, stand-ins too.
    pub(crate) fn own_replicas<'a>(&self, snapshot: &'a Snapshot) -> Vec<(&'a Shard, Replica)> {
        // Without data the map may be only implied, and working it out after every join would be a waste.
        if !snapshot.has_stored_map() {
            return Vec::new();
        }
        let own = |shard: &'a Shard| Some((shard, *snapshot.all_replicas(shard).find(|it| it.node == self.0.me)?));
        snapshot.shard_map().shards.iter().filter_map(own).collect()
    }

    /// Does `work` now, whenever the catalog has changed, and again after it has failed.
    pub(crate) async fn on_every_change<F>(&self, failure: &str, work: impl Fn() -> F) -> Infallible
    where
        F: Future<Output = Result<()>>,
    {
        let mut changes = self.0.catalog.changes();
        loop {
            changes.mark_unchanged();
            if let Err(error) = work().await {
                tracing::debug!(%error, "{failure}");
                sleep(RETRY_AFTER).await;
            } else {
                sleep(REST).await;
                let _ = changes.changed().await;
            }
        }
    }
}

/// Whether only lost or replaced nodes have it, or none.
pub(crate) fn is_lost(snapshot: &Snapshot, segment: &Segment) -> bool {
    segment.holders.iter().all(|holder| !is_there(snapshot, holder))
}

/// If not, and its holders are down, nothing waits for it: a node that is being drained is never taken for lost.
pub(crate) fn has_active_holder(snapshot: &Snapshot, segment: &Segment) -> bool {
    let mut members = segment.holders.iter().filter_map(|holder| snapshot.member(holder.node));
    members.any(|member| member.state == MemberState::Active)
}

fn replicas_left(snapshot: &Snapshot, shard: &Shard) -> usize {
    shard.replicas.iter().filter(|replica| is_there(snapshot, replica)).count()
}

fn is_there(snapshot: &Snapshot, replica: &Replica) -> bool {
    let state = snapshot.member(replica.node).map(|member| member.state);
    !matches!(state, Some(MemberState::Lost | MemberState::Superseded))
}

pub(crate) fn batches(segments: impl Iterator<Item = Segment>) -> impl Iterator<Item = Vec<Segment>> {
    let mut segments = segments.peekable();
    std::iter::from_fn(move || {
        let first = segments.next()?;
        let (mut bytes, mut batch) = (first.bytes, vec![first]);
        while batch.len() < BATCH_SEGMENTS
            && let Some(next) = segments.next_if(|next| bytes + next.bytes <= BATCH_BYTES)
        {
            bytes += next.bytes;
            batch.push(next);
        }
        Some(batch)
    })
}
