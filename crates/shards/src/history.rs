//! Gives up the past states of tables: when they are old, too many or damaged, and when a disk needs their room.
//!
//! Each is dropped as any table is, so a statement that is reading one finishes.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    convert::Infallible,
    time::Duration,
};

use catalog::{Change, MemberState, Segment, Snapshot};
use memory::TheNode;
use model::{
    Error, Result, TableId,
    history::{Ending, PastState},
};
use tokio::time::{Instant, sleep};

use crate::Shards;

const LOOK_EVERY: Duration = Duration::from_secs(2);

/// A look reads all past states, and one at the disk may read all of the node's listings.
const REST_PER_STATE: Duration = Duration::from_millis(5);
const REST_AFTER_COUNTING: Duration = Duration::from_secs(8);

/// A search for lost files reads all listings of the cluster. A drain may be waiting for it.
const INSPECT_EVERY: Duration = Duration::from_secs(300);
const INSPECT_EVERY_WHILE_NODES_LEAVE: Duration = Duration::from_secs(10);

/// A statement that names a past state, or lists them, holds all in memory, at about 100 bytes each.
const MOST_STATES: u64 = 4096;

/// Their listings are on the disks of the voters, and take up to 2 KB each.
const MOST_LISTINGS: u64 = 1 << 20;

/// One commit drops so many states, or those with so many listings. All other commits wait meanwhile.
const DROPPED_AT_ONCE: usize = 64;
const LISTINGS_DROPPED_AT_ONCE: u64 = 4096;

impl Shards {
    /// `kept_for` counts only while this node leads.
    pub(crate) async fn trim_history(&self, kept_for: Duration) -> Infallible {
        let mut inspected = Instant::now();
        loop {
            sleep(LOOK_EVERY).await;
            let (latest, is_leader) = (self.0.catalog.latest(), self.0.catalog.is_leader());
            let states = if is_leader || self.is_half_full().await { latest.past_states() } else { Vec::new() };
            if states.is_empty() {
                continue;
            }
            let rest = REST_PER_STATE * states.len() as u32;
            let trim = async {
                if is_leader {
                    let lost = self.lost_tables(&latest, &mut inspected).await?;
                    self.drop_states(&latest, spent(&latest, &states, kept_for, &lost)).await?;
                }
                self.make_room().await
            };
            if let Err(error) = trim.await {
                tracing::debug!(%error, "past states stay for now");
            }
            drop((latest, states));
            sleep(rest).await;
        }
    }

    async fn lost_tables(&self, latest: &Snapshot, inspected: &mut Instant) -> Result<BTreeSet<TableId>> {
        let mut stand_ins = latest.shard_map().shards.iter().flat_map(|shard| latest.all_replicas(shard));
        let do_nodes_leave =
            stand_ins.any(|it| latest.member(it.node).is_some_and(|member| member.state != MemberState::Active));
        if inspected.elapsed() < if do_nodes_leave { INSPECT_EVERY_WHILE_NODES_LEAVE } else { INSPECT_EVERY } {
            return Ok(BTreeSet::new());
        }
        *inspected = Instant::now();
        let report = self.0.catalog.replication_of_all(self.0.catalog.pin().await?.down()).await?;
        Ok(report.tables.into_iter().filter(|(_, it)| it.lost > 0).map(|(table, _)| table).collect())
    }

    /// Until then, nothing on the disk can take more than is free.
    async fn is_half_full(&self) -> bool {
        self.disk_space().await.is_ok_and(|space| space.room_bytes() < space.total_bytes / 2)
    }

    async fn disk_space(&self) -> Result<memory::DiskSpace> {
        let disk = self.0.disk.clone();
        Ok(memory::spawn_blocking(TheNode, move || disk.space()).await.map_err(Error::internal)??)
    }

    /// Past states may take as much of a disk as is still free. So they have gone by the time that it is full.
    async fn make_room(&self) -> Result<()> {
        let (room_bytes, latest) = (self.disk_space().await?.room_bytes(), self.0.catalog.latest());
        let states = latest.past_states();
        if states.iter().map(|state| latest.bytes(state.id)).sum::<u64>() <= room_bytes {
            return Ok(());
        }
        let here = self.bytes_kept_for(&latest, &states).await;
        let mut given_up = Vec::new();
        if here.values().sum::<u64>() > room_bytes {
            // A file goes with the last state that has it, so the earlier ones of its table must go first.
            given_up = beyond(&states, room_bytes, |state| here.get(&state).copied().unwrap_or(0));
            tracing::warn!(states = given_up.len(), "past states are given up, since the disk needs their room");
        }
        self.drop_states(&latest, given_up).await?;
        drop(latest);
        sleep(REST_AFTER_COUNTING).await;
        Ok(())
    }

    /// The bytes of this node's files that only past states list. Each file counts for the last of those.
    async fn bytes_kept_for(&self, latest: &Snapshot, states: &[PastState]) -> BTreeMap<TableId, u64> {
        let (past, mut bytes) = (BTreeSet::from_iter(states.iter().map(|state| state.id)), BTreeMap::new());
        for (shard, replica) in self.own_replicas(latest) {
            for segment in self.0.catalog.kept_segments(shard.id) {
                let is_earlier = |other: &Segment| other.table <= segment.table && past.contains(&other.table);
                if past.contains(&segment.table)
                    && segment.holders.contains(&replica)
                    && self.0.catalog.listings_of(&segment).iter().all(is_earlier)
                {
                    *bytes.entry(segment.table).or_default() += segment.bytes;
                }
                tokio::task::consume_budget().await;
            }
        }
        bytes
    }

    async fn drop_states(&self, latest: &Snapshot, mut states: Vec<TableId>) -> Result<()> {
        // The oldest go first, since the last state of a dropped table says who may read the others.
        states.sort_by_key(|&state| std::cmp::Reverse(state));
        while !states.is_empty() {
            let (mut changes, mut listings) = (Vec::new(), 0);
            while changes.len() < DROPPED_AT_ONCE
                && listings < LISTINGS_DROPPED_AT_ONCE
                && let Some(state) = states.pop()
            {
                listings += latest.size(state).segments;
                changes.push(Change::DropTable(state));
            }
            self.0.catalog.commit(&self.0.catalog.begin_write().await?, changes).await?;
        }
        Ok(())
    }

    /// The segment, and the listings of other tables that name its file, as a `Step` takes them.
    pub(crate) fn sharers_of(&self, segment: &Segment) -> Vec<(TableId, catalog::SegmentId)> {
        let others = self.0.catalog.listings_of(segment).into_iter().map(|it| it.table);
        let tables = BTreeSet::from_iter(others.chain([segment.table]));
        tables.into_iter().map(|table| (table, segment.id)).collect()
    }

    /// Whether an earlier table of its shard lists the file with the same holders. Who goes through all files has had it then.
    pub(crate) fn is_repeated(&self, segment: &Segment) -> bool {
        let listings = self.0.catalog.listings_of(segment);
        listings.iter().any(|other| other.table < segment.table && other.holders == segment.holders)
    }
}

/// The states that are too old or too many, have lost a file, or are of a table that cannot come back.
fn spent(latest: &Snapshot, states: &[PastState], kept_for: Duration, lost: &BTreeSet<TableId>) -> Vec<TableId> {
    let oldest = catalog::now_micros().saturating_sub(kept_for.as_micros().try_into().unwrap_or(i64::MAX));
    let dropped = BTreeSet::from_iter(states.iter().filter(|it| it.ended_by == Ending::Drop).map(|it| it.origin));
    let is_spent = |state: &PastState| {
        let has_table = dropped.contains(&state.origin) || latest.table_by_origin(state.origin).is_some();
        state.until < oldest || lost.contains(&state.id) || !has_table
    };
    let (spent, left): (Vec<_>, Vec<_>) = states.iter().cloned().partition(is_spent);
    let mut spent = BTreeSet::from_iter(spent.into_iter().map(|state| state.id));
    spent.extend(beyond(&left, MOST_STATES, |_| 1));
    spent.extend(beyond(&left, MOST_LISTINGS, |state| latest.size(state).segments));
    spent.into_iter().collect()
}

/// Those that must go for the others to weigh at most `limit`. Each is the oldest of the table whose states then weigh most,
/// so that one busy table does not push out the history of all others.
fn beyond(states: &[PastState], limit: u64, weight: impl Fn(TableId) -> u64) -> Vec<TableId> {
    let mut tables = BTreeMap::<_, VecDeque<_>>::new();
    states.iter().for_each(|state| tables.entry(state.origin).or_default().push_back((state.id, weight(state.id))));
    let rank = |states: &VecDeque<(TableId, u64)>| {
        Some((states.iter().map(|it| it.1).sum::<u64>(), std::cmp::Reverse(states.front()?.0)))
    };
    let mut heaviest = BTreeMap::from_iter(tables.into_values().filter_map(|states| Some((rank(&states)?, states))));
    let (mut total, mut gone) = (heaviest.keys().map(|rank| rank.0).sum::<u64>(), Vec::new());
    while total > limit
        && let Some((_, mut states)) = heaviest.pop_last()
        && let Some((state, weight)) = states.pop_front()
    {
        total -= weight;
        gone.push(state);
        heaviest.extend(rank(&states).map(|rank| (rank, states)));
    }
    gone
}

#[cfg(test)]
mod tests {
    use model::FullName;

    use super::*;

    #[test]
    fn the_table_with_most_history_gives_up_its_oldest_state() {
        let state = |(id, origin)| PastState {
            id: TableId(id),
            origin: TableId(origin),
            name: FullName::public("t"),
            from: 0,
            until: 1,
            ended_by: Ending::Write,
        };
        let states = [(10, 1), (11, 2), (12, 2), (13, 3), (14, 2)].map(state);
        let gone = |limit| Vec::from_iter(beyond(&states, limit, |_| 1).into_iter().map(|id| id.0));
        assert_eq!([gone(5), gone(3), gone(2), gone(0)], [&[][..], &[11, 12], &[11, 12, 10], &[11, 12, 10, 13, 14]]);
        assert_eq!(beyond(&states, 0, |id| (id.0 == 12).into()), [TableId(11), TableId(12)]);
    }
}
