//! The writes that are running on this node, which upkeep and the disk adapt to.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use catalog::IntentId;
use model::TableId;
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep_until, timeout_at},
};

/// So many loads at once are a *parallel load*. Each leaves a segment in every shard, so the segments are many and small.
const PARALLEL_LOADS: usize = 4;

/// Small nodes admit only two loads at a time. So it is enough that the loads have each begun beside another, within this time.
const PARALLEL_WITHIN: Duration = Duration::from_secs(60);

/// Compaction looks this long after one of those loads has ended here, and then at intervals that double. By then the load
/// has usually committed, and the next one into its table has been admitted.
const FIRST_LOOK_AFTER: Duration = Duration::from_millis(500);

/// A load that has not shown up in the catalog after so long has failed, or is part of a longer transaction.
const COMMITS_WITHIN: Duration = Duration::from_secs(if cfg!(test) { 3600 } else { 10 });

/// If a table has been merged amid a parallel load and then loaded again, its loads come with gaps, as when each client goes
/// through all tables at its own pace. While other loads run, it is merged again only after a gap of this length.
const LONG_GAP: Duration = Duration::from_secs(if cfg!(test) { 3600 } else { 15 });

/// All clients may be between two loads, or wait for their commits. So a parallel load counts as running for this much longer.
const GOES_ON_FOR: Duration = Duration::from_secs(if cfg!(test) { 0 } else { 2 });

/// The segments of any earlier loads are merged in the ordinary rounds.
const REMEMBERED_LOADS: usize = 256;

/// Where the rows of a write come from.
#[derive(Clone, Copy, PartialEq)]
pub enum Origin {
    Query,
    /// One node deals a client's rows out to all. It draws their sample for the statistics, so the writers do not.
    Client,
}

#[derive(Clone, Default)]
pub(crate) struct Running {
    state: Arc<Mutex<State>>,
    load_ended: Arc<Notify>,
}

#[derive(Default)]
struct State {
    writes: Vec<(TableId, Origin)>,
    /// When the last few loads began that found another running.
    overlaps: VecDeque<Instant>,
    /// The last loads that were part of a parallel one, the latest first, and when their rows had all come.
    ended: VecDeque<(TableId, IntentId, Instant)>,
    /// When each of their tables was last merged.
    merged: HashMap<TableId, Instant>,
}

/// Its write is listed until it is dropped.
pub(crate) struct Listed {
    running: Running,
    write: (TableId, Origin),
    intent: Option<IntentId>,
    began_in_parallel: bool,
}

impl Listed {
    /// If it is part of a parallel load, that load's merge will wait for the commit of this intent.
    pub fn of_intent(mut self, intent: IntentId) -> Self {
        self.intent = Some(intent);
        self
    }
}

impl Running {
    pub fn list(&self, table: TableId, origin: Origin) -> Listed {
        let mut state = self.state.lock();
        if origin == Origin::Client && state.loads() > 0 {
            state.overlaps.push_front(Instant::now());
            state.overlaps.truncate(PARALLEL_LOADS - 1);
        }
        state.writes.push((table, origin));
        Listed {
            running: self.clone(),
            write: (table, origin),
            intent: None,
            began_in_parallel: state.has_parallel_load(),
        }
    }

    pub fn has_any(&self) -> bool {
        !self.state.lock().writes.is_empty()
    }

    /// How many writes take a client's rows.
    pub fn loads(&self) -> usize {
        self.state.lock().loads()
    }

    pub fn has_parallel_load(&self) -> bool {
        self.state.lock().has_parallel_load()
    }

    /// Whether a parallel load is writing to the table, or is likely to come back to it.
    pub fn expects_more_of(&self, table: TableId) -> bool {
        let state = self.state.lock();
        let goes_on = state.loads() > 0 || state.ended.front().is_some_and(|last| last.2.elapsed() < GOES_ON_FOR);
        let last = state.ended.iter().find(|ended| ended.0 == table).map(|ended| ended.2);
        let is_in_gap = last
            .zip(state.merged.get(&table))
            .is_some_and(|(last, &merged)| goes_on && merged <= last && last.elapsed() < LONG_GAP);
        state.has_parallel_load() && (is_in_gap || state.writes.contains(&(table, Origin::Client)))
    }

    pub fn note_merge(&self, table: TableId) {
        let State { ended, merged, .. } = &mut *self.state.lock();
        merged.insert(table, Instant::now());
        merged.retain(|table, _| ended.iter().any(|it| it.0 == *table && it.2.elapsed() < PARALLEL_WITHIN));
    }

    /// Whether a parallel load has written to the table within the last minute.
    pub fn has_just_loaded(&self, table: TableId) -> bool {
        self.state.lock().ended.iter().any(|&(into, _, at)| into == table && at.elapsed() < PARALLEL_WITHIN)
    }

    /// The intents of the table's loads that may have yet to commit.
    pub fn about_to_commit(&self, table: TableId) -> Vec<IntentId> {
        let state = self.state.lock();
        let recent = state.ended.iter().filter(|&&(into, _, at)| into == table && at.elapsed() < COMMITS_WITHIN);
        // A merge leaves no trace of the intents that it has taken in.
        let unmerged = recent.filter(|&(.., at)| state.merged.get(&table).is_none_or(|merged| merged <= at));
        unmerged.map(|&(_, intent, _)| intent).collect()
    }

    /// Sleeps for this long, but for less around the end of a parallel load.
    pub async fn rest(&self, longest: Duration) {
        let now = Instant::now();
        let ends = now + self.state.lock().next_rest(now).min(longest);
        if timeout_at(ends, self.load_ended.notified()).await.is_ok() {
            sleep_until(ends.min(Instant::now() + FIRST_LOOK_AFTER)).await;
        }
    }
}

impl State {
    fn next_rest(&self, now: Instant) -> Duration {
        self.ended.front().map_or(Duration::MAX, |&(.., at)| (now - at).max(FIRST_LOOK_AFTER))
    }

    fn has_parallel_load(&self) -> bool {
        self.loads() >= PARALLEL_LOADS
            || self.overlaps.get(PARALLEL_LOADS - 2).is_some_and(|at| at.elapsed() < PARALLEL_WITHIN)
    }

    fn loads(&self) -> usize {
        self.writes.iter().filter(|(_, origin)| *origin == Origin::Client).count()
    }
}

impl Drop for Listed {
    fn drop(&mut self) {
        let mut state = self.running.state.lock();
        if let ((table, Origin::Client), Some(intent)) = (self.write, self.intent)
            && (self.began_in_parallel || state.has_parallel_load())
        {
            state.ended.push_front((table, intent, Instant::now()));
            state.ended.truncate(REMEMBERED_LOADS);
            self.running.load_ended.notify_one();
        }
        if let Some(at) = state.writes.iter().position(|write| *write == self.write) {
            state.writes.swap_remove(at);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_end_of_a_parallel_load_shortens_the_rests_and_they_double_again() {
        let running = Running::default();
        let load = |intent| running.list(TableId(1), Origin::Client).of_intent(IntentId(intent));
        drop(load(9));
        assert_eq!(running.state.lock().next_rest(Instant::now()), Duration::MAX);

        drop([1, 2, 3, 4].map(load));
        let state = running.state.lock();
        assert!(state.ended.iter().map(|(_, intent, _)| intent.0).eq([4, 3, 2, 1]));
        let mut now = state.ended[0].2;
        let millis = [(); 6].map(|()| {
            let rest = state.next_rest(now);
            now += rest;
            rest.as_millis()
        });
        assert_eq!(millis, [500, 500, 1000, 2000, 4000, 8000]);
    }
}
