//! Gives up the past states of tables: when they are old, too many or damaged, and when a disk needs their room.
//!
//! Each is dropped as any table is. Only a disk that is over half full does not wait for the snapshots that still see it,
//! since one of those may be that of the very write which needs the room.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    convert::Infallible,
    time::Duration,
};

use catalog::{Change, MemberState, Segment, Snapshot};
use memory::TheNode;
use model::{
    Result, TableId, Version,
    history::{Ending, PastState},
};
use tokio::time::{Instant, sleep};

use crate::Shards;

const LOOK_EVERY: Duration = Duration::from_secs(2);

/// A write must not be able to fill the rest of the disk between two looks at it.
const LOOK_AT_DISK_EVERY: Duration = Duration::from_millis(200);

/// A look reads all past states.
const REST_PER_STATE: Duration = Duration::from_millis(2);

/// Counting their bytes reads all of the node's listings, and may take this part of the time.
const COUNTING_ONE_IN: u32 = 100;

/// A search for lost files reads all listings of the cluster. A drain may be waiting for it, and so may an operator
/// who has dropped or emptied a table because it had lost a file.
const INSPECT_EVERY: Duration = Duration::from_secs(300);
const INSPECT_EVERY_WHILE_AWAITED: Duration = Duration::from_secs(10);

/// A statement that names a past state, or lists them, holds all in memory, at about 100 bytes each.
const MOST_STATES: u64 = 4096;

/// Their listings are on the disks of the voters, and take up to 2 KB each.
const MOST_LISTINGS: u64 = 1 << 20;

/// One commit drops so many states, or those with so many listings. All other commits wait meanwhile.
const DROPPED_AT_ONCE: usize = 64;
const LISTINGS_DROPPED_AT_ONCE: u64 = 4096;

/// What the past states take of this node's disk.
struct Counted {
    version: Version,
    states: Vec<PastState>,
    bytes: BTreeMap<TableId, u64>,
    /// The bytes are of an earlier version, since it is too early to count again.
    is_stale: bool,
    not_before: Instant,
}

impl Shards {
    /// It does nothing unless this node leads.
    pub(crate) async fn trim_history(&self, kept_for: Duration) -> Infallible {
        let (mut inspected, mut rest) = ((Instant::now(), None), Duration::ZERO);
        loop {
            sleep(LOOK_EVERY + rest).await;
            let latest = self.0.catalog.latest();
            let states = if self.0.catalog.is_leader() { latest.past_states() } else { Vec::new() };
            rest = REST_PER_STATE * states.len() as u32;
            if !states.is_empty() {
                let lost = self.lost_tables(&latest, &states, &mut inspected).await.unwrap_or_default();
                self.drop_states(&latest, spent(&latest, &states, kept_for, &lost)).await;
            }
        }
    }

    /// `inspected` is when it last looked, and the newest state that a drop or a truncation had ended by then.
    async fn lost_tables(
        &self,
        latest: &Snapshot,
        states: &[PastState],
        inspected: &mut (Instant, Option<TableId>),
    ) -> Result<BTreeSet<TableId>> {
        let given_up = states.iter().filter(|state| matches!(state.ended_by, Ending::Drop | Ending::Truncate));
        let newest = given_up.map(|state| state.id).max();
        let mut stand_ins = latest.shard_map().shards.iter().flat_map(|shard| latest.all_replicas(shard));
        let do_nodes_leave =
            stand_ins.any(|it| latest.member(it.node).is_some_and(|member| member.state != MemberState::Active));
        let is_awaited = do_nodes_leave || newest > inspected.1;
        if inspected.0.elapsed() < if is_awaited { INSPECT_EVERY_WHILE_AWAITED } else { INSPECT_EVERY } {
            return Ok(BTreeSet::new());
        }
        *inspected = (Instant::now(), newest);
        let report = self.0.catalog.replication_of_all(self.0.catalog.pin().await?.down()).await?;
        Ok(report.tables.into_iter().filter(|(_, it)| it.lost > 0).map(|(table, _)| table).collect())
    }

    /// Past states may take as much of a disk as is still free. So they have gone by the time that it is full.
    pub(crate) async fn keep_room(&self) -> Infallible {
        let (mut counted, mut has_had_history) = (None::<Counted>, false);
        loop {
            let has_history = self.0.catalog.latest().has_past_states();
            sleep(if has_history { LOOK_AT_DISK_EVERY } else { LOOK_EVERY }).await;
            has_had_history |= has_history;
            if !has_had_history {
                continue;
            }
            let disk = self.0.disk.clone();
            let Ok(Ok(space)) = memory::spawn_blocking(TheNode, move || disk.space()).await else { continue };
            // A quota does not show in the free space.
            let room_bytes = if self.0.room.is_refusing() { 0 } else { space.room_bytes() };
            // Until then, nothing on the disk can take more than is free.
            if room_bytes >= space.total_bytes / 2 {
                continue;
            }
            self.0.catalog.let_go_of_dropped_states();
            let (latest, earlier) = (self.0.catalog.latest(), counted.take());
            let is_gone = |(&state, &bytes): (_, &u64)| bytes > 0 && !latest.is_past(state);
            if earlier.as_ref().is_some_and(|it| it.version != latest.version() && it.bytes.iter().any(is_gone)) {
                let _ = self.sweep().await;
            }
            let now = counted.insert(self.count(&latest, earlier).await);
            let bytes = |state| now.bytes.get(&state).copied().unwrap_or(0);
            let given_up = beyond(&now.states, room_bytes, bytes);
            if !given_up.is_empty() {
                tracing::warn!(states = given_up.len(), "past states are given up, since the disk needs their room");
                self.drop_states(&latest, given_up).await;
            }
            sleep(REST_PER_STATE * now.states.len() as u32 / 10).await;
        }
    }

    async fn count(&self, latest: &Snapshot, earlier: Option<Counted>) -> Counted {
        let (version, began) = (latest.version(), Instant::now());
        let mut counted = match earlier {
            Some(earlier) if earlier.version == version && !earlier.is_stale => return earlier,
            Some(earlier) => earlier,
            None => Counted { version, states: Vec::new(), bytes: BTreeMap::new(), is_stale: true, not_before: began },
        };
        (counted.version, counted.states, counted.is_stale) = (version, latest.past_states(), true);
        counted.bytes.retain(|state, _| counted.states.binary_search_by_key(state, |it| it.id).is_ok());
        if began >= counted.not_before {
            counted.bytes = self.bytes_kept_for(latest, &counted.states).await;
            (counted.is_stale, counted.not_before) = (false, began + began.elapsed() * COUNTING_ONE_IN);
        }
        counted
    }

    /// The bytes of this node's files that only past states list. Each file counts for the last of those, with which it goes.
    async fn bytes_kept_for(&self, latest: &Snapshot, states: &[PastState]) -> BTreeMap<TableId, u64> {
        let (past, mut bytes) = (BTreeSet::from_iter(states.iter().map(|state| state.id)), BTreeMap::new());
        for (shard, replica) in self.own_replicas(latest).into_iter().filter(|_| !past.is_empty()) {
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

    async fn drop_states(&self, latest: &Snapshot, mut states: Vec<TableId>) {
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
            let commit = async { self.0.catalog.commit(&self.0.catalog.begin_write().await?, changes).await };
            if let Err(error) = commit.await {
                return tracing::debug!(%error, "past states stay for now");
            }
        }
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
        let has_table = dropped.contains(&state.origin)
            || latest.table_by_origin(state.origin).is_some()
            || latest.view_by_id(state.origin).is_some();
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
