//! Gives up past states when this node's disk needs their room (journal 3402).
//!
//! They may take as much of a disk as is still free. But nothing brings them back, so they go only for a shortage that has
//! lasted, or that the node's own writes are about to run into, and only if their room is of any use.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    convert::Infallible,
    time::Duration,
};

use catalog::{Segment, Snapshot};
use memory::TheNode;
use model::{TableId, Version, history::PastState};
use tokio::time::{Instant, sleep};

use crate::{
    Shards,
    history::{LOOK_EVERY, REST_PER_STATE, beyond},
};

/// A write must not be able to fill the rest of the disk between two looks at it.
const LOOK_AT_DISK_EVERY: Duration = Duration::from_millis(200);

/// Counting their bytes reads all of the node's listings, and may take this part of the time.
const COUNTING_ONE_IN: u32 = 100;

/// Room that the disk has had within this time may come back.
const SHORTAGE_LASTS: Duration = Duration::from_secs(30);

/// There is no time to wait if the node's writes would use up the room within this long.
const WRITES_FORESEEN: Duration = Duration::from_secs(5);

/// They must also amount to this part of the history, and of the room that has gone meanwhile. Otherwise it is somebody else
/// who fills the disk, perhaps only for a moment. Several nodes may share it.
const WRITES_ONE_IN: u64 = 12;

/// A disk with less room than this part of it is short, whatever history takes.
const NEARLY_FULL_ONE_IN: u64 = 16;

/// Less than this is no relief.
const LEAST_RELIEF_BYTES: u64 = 1 << 20;

/// The latest looks at the disk, the oldest first.
struct Looks(VecDeque<Look>);

#[derive(Clone, Copy)]
struct Look {
    at: Instant,
    room_bytes: u64,
    /// As `Disk::wanted_bytes`.
    wanted_bytes: u64,
}

impl Looks {
    /// Nothing is known of the time before.
    fn new(at: Instant, wanted_bytes: u64) -> Self {
        Self([Look { at, room_bytes: u64::MAX, wanted_bytes }].into())
    }

    fn add(&mut self, look: Look) {
        // The last look before that time stays, so that a pause of this process does not pass for a shortage.
        while self.0.get(1).is_some_and(|next| look.at - next.at >= SHORTAGE_LASTS) {
            self.0.pop_front();
        }
        self.0.push_back(look);
    }

    /// What history may go on taking, if it takes so much now.
    fn limit_bytes(&self, history_bytes: u64) -> u64 {
        let now = self.0.back().expect("there is always one");
        let earlier = self.0.iter().find(|it| now.at - it.at <= WRITES_FORESEEN).unwrap_or(now);
        let gone_bytes = earlier.room_bytes.saturating_sub(now.room_bytes);
        let least_bytes = now.room_bytes.max(history_bytes.max(gone_bytes) / WRITES_ONE_IN);
        let is_writing = self.0.iter().rev().nth(1).is_some_and(|last| last.wanted_bytes < now.wanted_bytes);
        let is_urgent = is_writing && now.wanted_bytes - earlier.wanted_bytes > least_bytes;
        let lasting_bytes = self.0.iter().map(|look| look.room_bytes).fold(0, u64::max);
        LEAST_RELIEF_BYTES.max(if is_urgent { now.room_bytes } else { lasting_bytes })
    }
}

/// What the past states take of this node's disk.
struct Counted {
    version: Version,
    states: Vec<PastState>,
    bytes: BTreeMap<TableId, u64>,
    /// What they take in the catalog. That hardly changes, and reading their definitions takes long.
    catalog_bytes: BTreeMap<TableId, u64>,
    /// The bytes are of an earlier version, since it is too early to count again.
    is_stale: bool,
    not_before: Instant,
}

impl Shards {
    pub(crate) async fn keep_room(&self) -> Infallible {
        let (mut counted, mut looks) = (None::<Counted>, Looks::new(Instant::now(), self.0.disk.wanted_bytes()));
        let (mut has_had_history, mut was_short_at) = (false, None::<Instant>);
        loop {
            let has_history = self.0.catalog.latest().has_past_states();
            sleep(if has_history { LOOK_AT_DISK_EVERY } else { LOOK_EVERY }).await;
            has_had_history |= has_history;
            // Spill files and kept work end with their statements. They may come or go during the look.
            let (disk, governor) = (self.0.disk.clone(), self.0.account.governor());
            let spill_bytes = governor.spill_bytes();
            let Ok(Ok(space)) = memory::spawn_blocking(TheNode, move || disk.space()).await else { continue };
            let space = space.without(spill_bytes.max(governor.spill_bytes()));
            // A quota does not show in the free space.
            let room_bytes = if self.0.room.is_refusing() { 0 } else { space.room_bytes() };
            looks.add(Look { at: Instant::now(), room_bytes, wanted_bytes: self.0.disk.wanted_bytes() });
            // Until then, nothing on the disk can take more than is free.
            if !has_had_history || room_bytes >= space.total_bytes / 2 {
                continue;
            }
            let (latest, earlier) = (self.0.catalog.latest(), counted.take());
            // A disk that is short does not wait for the snapshots that still see a state, since one of those may be that of
            // the very write which needs the room.
            let is_short = room_bytes < space.total_bytes / NEARLY_FULL_ONE_IN
                || was_short_at.is_some_and(|at| at.elapsed() < SHORTAGE_LASTS);
            if is_short {
                self.0.catalog.let_go_of_dropped_states();
            }
            let is_gone = |(&state, &bytes): (_, &u64)| bytes > 0 && !latest.is_past(state);
            if is_short
                && earlier.as_ref().is_some_and(|it| it.version != latest.version() && it.bytes.iter().any(is_gone))
            {
                let _ = self.sweep().await;
                counted = Some(self.count(&latest, earlier).await);
                continue;
            }
            let now = counted.insert(self.count(&latest, earlier).await);
            let bytes = |state| [&now.bytes, &now.catalog_bytes].into_iter().filter_map(|it| it.get(&state)).sum();
            let history_bytes: u64 = now.states.iter().map(|state| -> u64 { bytes(state.id) }).sum();
            if history_bytes > room_bytes {
                was_short_at = Some(Instant::now());
            }
            let is_relief = space.without(history_bytes).room_bytes() >= LEAST_RELIEF_BYTES;
            let given_up = beyond(&now.states, looks.limit_bytes(history_bytes), bytes);
            if is_relief && !given_up.is_empty() {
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
            None => Counted {
                version,
                states: Vec::new(),
                bytes: BTreeMap::new(),
                catalog_bytes: BTreeMap::new(),
                is_stale: true,
                not_before: began,
            },
        };
        (counted.version, counted.states, counted.is_stale) = (version, latest.past_states(), true);
        counted.bytes.retain(|state, _| counted.states.binary_search_by_key(state, |it| it.id).is_ok());
        let known = std::mem::take(&mut counted.catalog_bytes);
        for &PastState { id, .. } in &counted.states {
            let weigh = || latest.past_definition(id).map_or(0, |table| catalog::definitions_bytes(&table));
            counted.catalog_bytes.insert(id, known.get(&id).copied().unwrap_or_else(weigh));
            tokio::task::consume_budget().await;
        }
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
}

#[cfg(test)]
mod tests {
    use super::*;

    const HISTORY_MIB: u64 = 160;

    /// The limit in MiB after a minute with 200 MiB of room, and then a second with each room and amount written.
    fn limit_after(seconds: &[(u64, u64)]) -> u64 {
        let (mut at, mut wanted_bytes) = (Instant::now(), 0);
        let mut looks = Looks::new(at, 0);
        for &(room_mib, written_mib) in [(200, 0); 60].iter().chain(seconds) {
            at += Duration::from_secs(1);
            wanted_bytes += written_mib << 20;
            looks.add(Look { at, room_bytes: room_mib << 20, wanted_bytes });
        }
        looks.limit_bytes(HISTORY_MIB << 20) >> 20
    }

    #[test]
    fn only_a_shortage_that_lasts_or_that_writes_run_into_lowers_the_limit() {
        assert_eq!(limit_after(&[(0, 1); 29]), 200);
        assert_eq!(limit_after(&[(170, 30), (0, 0)]), 200);
        assert_eq!(limit_after(&[(20, 0); 31]), 20);
        assert_eq!(limit_after(&[(170, 30), (140, 30)]), 200);
        assert_eq!(limit_after(&[(170, 30), (140, 30), (110, 30), (80, 30)]), 80);
    }
}
