//! Gives up the past states of tables when they are old, too many or damaged. Each is dropped as any table is.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    convert::Infallible,
    time::Duration,
};

use catalog::{Change, MemberState, Segment, Snapshot};
use model::{
    Result, TableId,
    history::{Ending, PastState},
};
use tokio::time::{Instant, sleep};

use crate::Shards;

pub(crate) const LOOK_EVERY: Duration = Duration::from_secs(2);

/// A look reads all past states.
pub(crate) const REST_PER_STATE: Duration = Duration::from_millis(2);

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

/// How long this leader has known each state. No clock can shorten that.
#[derive(Default)]
struct Ages {
    states: BTreeMap<TableId, Age>,
    has_looked: bool,
}

#[derive(Clone, Copy)]
struct Age {
    /// The sum of the rests between the looks, which no leap of the steady clock lengthens.
    known_for: Duration,
    /// When it ended, by the catalog's time. For a state that is new, the clocks may have been behind, so the first time
    /// that is certain counts.
    ended: Option<i64>,
}

impl Ages {
    /// The states that have been kept for long enough. `now` is the catalog's time, if that is certain.
    fn expired(
        &mut self,
        states: &[PastState],
        rested: Duration,
        now: Option<i64>,
        kept_for: Duration,
    ) -> BTreeSet<TableId> {
        let (earlier, are_new) = (std::mem::take(&mut self.states), std::mem::replace(&mut self.has_looked, true));
        let age = |state: &PastState| {
            let new = Age { known_for: Duration::ZERO, ended: (!are_new).then_some(state.until) };
            let age = earlier.get(&state.id).map_or(new, |&age| Age { known_for: age.known_for + rested, ..age });
            (state.id, Age { ended: age.ended.or(now), ..age })
        };
        self.states = states.iter().map(age).collect();
        let oldest = now.map(|now| now.saturating_sub(kept_for.as_micros().try_into().unwrap_or(i64::MAX)));
        let is_old = |age: &Age| age.known_for >= kept_for || age.ended.is_some() && age.ended < oldest;
        self.states.iter().filter(|(_, age)| is_old(age)).map(|(&state, _)| state).collect()
    }
}

impl Shards {
    /// It does nothing unless this node leads.
    pub(crate) async fn trim_history(&self, kept_for: Duration) -> Infallible {
        let (mut inspected, mut rest, mut ages) = ((Instant::now(), None), Duration::ZERO, Ages::default());
        loop {
            sleep(LOOK_EVERY + rest).await;
            if !self.0.catalog.is_leader() {
                (rest, ages.has_looked) = (Duration::ZERO, false);
                continue;
            }
            let latest = self.0.catalog.latest();
            let states = latest.past_states();
            let mut ended = ages.expired(&states, LOOK_EVERY + rest, self.0.catalog.certain_time(), kept_for);
            rest = REST_PER_STATE * states.len() as u32;
            if !states.is_empty() {
                ended.extend(self.lost_tables(&latest, &states, &mut inspected).await.unwrap_or_default());
                self.drop_states(&latest, spent(&latest, &states, &ended)).await;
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

    pub(crate) async fn drop_states(&self, latest: &Snapshot, mut states: Vec<TableId>) {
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

/// The states that have `ended` by their age or a lost file, are too many, or are of a table that cannot come back.
fn spent(latest: &Snapshot, states: &[PastState], ended: &BTreeSet<TableId>) -> Vec<TableId> {
    let dropped = BTreeSet::from_iter(states.iter().filter(|it| it.ended_by == Ending::Drop).map(|it| it.origin));
    let is_spent = |state: &PastState| {
        let has_table = dropped.contains(&state.origin)
            || latest.table_by_origin(state.origin).is_some()
            || latest.view_by_id(state.origin).is_some();
        ended.contains(&state.id) || !has_table
    };
    let (spent, left): (Vec<_>, Vec<_>) = states.iter().cloned().partition(is_spent);
    let mut spent = BTreeSet::from_iter(spent.into_iter().map(|state| state.id));
    spent.extend(beyond(&left, MOST_STATES, |_| 1));
    spent.extend(beyond(&left, MOST_LISTINGS, |state| latest.size(state).segments));
    spent.into_iter().collect()
}

/// Those that must go for the others to weigh at most `limit`. Each is the oldest of the table whose states then weigh most,
/// so that one busy table does not push out the history of all others.
pub(crate) fn beyond(states: &[PastState], limit: u64, weight: impl Fn(TableId) -> u64) -> Vec<TableId> {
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
