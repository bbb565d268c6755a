//! What each derived table has saved and cost, and so when it is refreshed or dropped. It knows no clock and does no I/O.
//!
//! A table of the adviser's has a balance, in core-seconds. Its readers' savings add to that, up to a limit, and upkeep and
//! a rent take from it. It is dropped when nothing is left.

use std::{collections::BTreeMap, time::Duration};

use coordinator::{Reason, Use};
use model::{Result, SqlState, TableId};
use system::Savings;

use crate::{
    jobs::{Done, Job, is_passing},
    pace::Pace,
};

/// The adviser builds no more. Each one that fits a query adds to its planning.
pub const MOST_TABLES: usize = 48;

/// A balance starts at so many times the price of building, and never exceeds the second.
const FIRST_BALANCE_BUILDS: f64 = 2.0;
const MOST_BALANCE_BUILDS: f64 = 4.0;

/// The rent takes the price of building in this time.
const RENT_PERIOD: Duration = Duration::from_secs(12 * 3600);

/// What a refresh costs beside its stages: planning, syncs and a commit that every node hears of.
const COMMIT_SECONDS: f64 = 0.05;

/// A table is computed anew instead of refreshed once its difference has cost so many times as much, since that moves more bytes.
/// Each time, the difference is believed to cost this much less, so that it is tried again now and then.
const WHOLE_TIMES: f64 = 1.5;
const DIFFERENCE_FADES_TO: f64 = 0.95;

/// No estimate is believed to save more of a statement than this.
const MOST_ESTIMATED_SHARE: f64 = 0.75;

/// A table that nobody has asked for since its last refresh may lag for this long.
const UNWANTED_LAG: Duration = Duration::from_secs(150);

/// From then on its refresh is urgent.
const LONGEST_LAG: Duration = Duration::from_secs(180);

/// Both of these, while a node is being drained.
const LAG_DURING_A_DRAIN: Duration = Duration::from_secs(10);

/// After a refresh a table rests. While commits keep coming during its rests, each is twice as long as the last, up to
/// so many times what the refresh took. So a load is followed at once, and a stream of small commits in batches.
const FIRST_REST: Duration = Duration::from_millis(200);
const LONGEST_REST_REFRESHES: u32 = 20;
const LONGEST_REST: (Duration, Duration) = (Duration::from_secs(3), Duration::from_secs(30));

/// A job that has failed is tried again after this long, times the failures in a row.
const RETRY_AFTER: Duration = Duration::from_secs(2);

/// The class of the errors that the values of a row cause.
const DATA_EXCEPTIONS: &str = "22";

/// How often the versions of tables without changes are moved on.
const ADVANCE_EVERY: Duration = Duration::from_secs(10);

/// In choosing which table makes room for another, savings count half after this long.
const WORTH_HALF_LIFE: Duration = Duration::from_secs(600);

/// A derived table as the catalog shows it.
#[derive(Clone, Copy, Debug)]
pub struct Seen {
    pub table: TableId,
    pub reason: Option<Reason>,
    pub state: State,
    pub is_copy: bool,
    pub rows: u64,
    pub bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum State {
    Fresh,
    /// Only other tables have changed since its version.
    Behind,
    Stale,
    /// No statement can read it any more.
    Ended,
    /// An admin's, whose definition is of another build.
    Outdated,
}

#[derive(Clone, Copy, Debug)]
pub struct Conditions {
    pub is_paused: bool,
    /// A table that lags keeps old versions, and a drain waits for those. So it overrides a pause, and the lack of readers.
    pub has_drain: bool,
    /// For all of the adviser's tables together.
    pub room_bytes: u64,
    pub is_background_free: bool,
}

#[derive(Default)]
pub struct Ledger {
    entries: BTreeMap<TableId, Entry>,
    ticked: Duration,
    advanced: Duration,
}

struct Entry {
    seen: Seen,
    savings: Savings,
    balance_seconds: f64,
    /// Its recent savings, less its recent upkeep.
    worth_seconds: f64,
    /// The shape that it was built for.
    shape: Option<u64>,
    /// Its rows when it was last written whole.
    whole_rows: u64,
    /// What its build cost, its latest difference, and its latest reader while it was up to date.
    whole_seconds: Option<f64>,
    difference_seconds: Option<f64>,
    reader_seconds: f64,
    /// What statements have cost beyond that, since it fell behind.
    lost_seconds: f64,
    is_wanted: bool,
    is_doomed: bool,
    stale_since: Option<Duration>,
    busy_since: Option<Duration>,
    rest: Duration,
    rests_until: Duration,
    failures: u32,
    /// Its refreshes keep failing on the values of some row.
    is_stuck: bool,
}

/// A rollup is written anew once the differences that were appended to it have outgrown it.
pub fn consolidates_over(whole_rows: u64) -> u64 {
    2 * whole_rows + 1024
}

impl Ledger {
    /// Takes in what the catalog shows. Gives the shapes whose tables have gone without having paid for themselves.
    pub fn see(&mut self, now: Duration, tables: &[Seen]) -> Vec<u64> {
        let gone = self.entries.extract_if(.., |id, _| tables.iter().all(|seen| seen.table != *id));
        let unpaid = gone.filter(|(_, it)| it.savings.saved_seconds < it.savings.upkeep_seconds);
        let unpaid = unpaid.filter_map(|(_, entry)| entry.shape).collect();
        let elapsed = now - std::mem::replace(&mut self.ticked, now);
        for &seen in tables {
            let entry = self.entries.entry(seen.table).or_insert_with(|| Entry::new(seen));
            entry.seen = seen;
            entry.balance_seconds -= entry.build_seconds() * elapsed.div_duration_f64(RENT_PERIOD);
            entry.worth_seconds *= 0.5_f64.powf(elapsed.div_duration_f64(WORTH_HALF_LIFE));
            entry.stale_since = (seen.state == State::Stale).then(|| entry.stale_since.unwrap_or(now));
            if seen.state != State::Stale {
                entry.lost_seconds = 0.0;
            }
            // A second without a commit is no stream of them.
            if entry.busy_since.is_none()
                && seen.state != State::Stale
                && now + entry.rest >= entry.rests_until + Duration::from_secs(1)
            {
                (entry.rest, entry.rests_until) = (Duration::ZERO, entry.rests_until - entry.rest);
            }
        }
        unpaid
    }

    pub fn used(&mut self, Use { table, seconds, one_of, saved_share }: Use) {
        let Some(entry) = self.entries.get_mut(&table) else { return };
        // A copy's readers have all kinds of shapes, so what earlier statements cost says little about this one.
        let estimated = seconds / (1.0 - saved_share.min(MOST_ESTIMATED_SHARE));
        let without = |reason: Reason| if entry.seen.is_copy { estimated } else { reason.seconds_each };
        let saved = entry.seen.reason.map_or(0.0, |it| (without(it) - seconds).max(0.0) / one_of as f64);
        (entry.is_wanted, entry.savings.uses) = (true, entry.savings.uses + 1);
        entry.savings.saved_seconds += saved;
        entry.book(saved);
        if entry.seen.state != State::Stale && !entry.seen.is_copy {
            entry.reader_seconds = seconds;
        }
    }

    /// It could serve a statement that has cost so much, with or without it.
    pub fn wanted(&mut self, table: TableId, seconds: f64) {
        let Some(entry) = self.entries.get_mut(&table) else { return };
        entry.is_wanted = true;
        entry.lost_seconds += (seconds - entry.reader_seconds).max(0.0);
    }

    /// What its lag has cost, as `Pace` takes it.
    pub fn loss(&self, now: Duration, table: TableId) -> f64 {
        self.entries.get(&table).map_or(0.0, |entry| entry.loss(now))
    }

    pub fn doom(&mut self, table: TableId) {
        self.entries.entry(table).and_modify(|entry| entry.is_doomed = true);
    }

    /// For a table that `see` has shown.
    pub fn built(&mut self, table: TableId, shape: u64, seconds: f64) {
        let Some(entry) = self.entries.get_mut(&table) else { return };
        (entry.shape, entry.whole_seconds, entry.savings.upkeep_seconds) = (Some(shape), Some(seconds), seconds);
    }

    /// Says whether a new table fits. For that it may doom those that are worth less than half as much for each byte.
    pub fn make_room(&mut self, room_bytes: u64, bytes: u64, worth_seconds: f64) -> bool {
        let Some(left_bytes) = room_bytes.checked_sub(bytes) else { return false };
        let (victims, density) = (self.beyond(left_bytes, MOST_TABLES - 1), worth_seconds / bytes.max(1) as f64);
        let fits = victims.iter().all(|table| 2.0 * self.entries[table].density() < density);
        victims.into_iter().filter(|_| fits).for_each(|table| self.doom(table));
        fits
    }

    /// The most urgent job. Its tables are left alone until it is `done`.
    pub fn next_job(&mut self, now: Duration, conditions: Conditions) -> Option<(Job, Vec<TableId>, Pace)> {
        self.beyond(conditions.room_bytes, usize::MAX).into_iter().for_each(|table| self.doom(table));
        let ready = || self.entries.values().filter(|entry| entry.busy_since.is_none() && now >= entry.rests_until);
        let is_due = |it: &&Entry| {
            it.stale_since.is_some_and(|since| it.is_wanted || it.seen.reason.is_none() || now >= since + UNWANTED_LAG)
        };
        let delays_drain =
            |it: &Entry| conditions.has_drain && it.stale_since.is_some_and(|since| now >= since + LAG_DURING_A_DRAIN);
        let loss = |it: &Entry| if delays_drain(it) { f64::INFINITY } else { it.loss(now) };
        let due = ready().filter(|it| is_due(it) || delays_drain(it));
        let due = due.filter_map(|it| Some((it, Pace::to_start(loss(it), conditions.is_background_free)?)));
        let gain = |entry: &Entry| entry.worth_seconds / entry.refresh_seconds();
        let due = due.max_by(|one, other| gain(one.0).total_cmp(&gain(other.0)));
        // It would be dropped once it had lagged for an hour, and the drain would wait for that.
        let blocks_drain = |it: &Entry| {
            conditions.has_drain && it.is_stuck && it.stale_since.is_some_and(|since| now >= since + LONGEST_LAG)
        };
        let mut pace = Pace::Urgent;
        let behind = Vec::from_iter(ready().filter(|it| it.seen.state == State::Behind).map(|it| it.seen.table));
        let (job, tables) =
            if let Some(Entry { seen, .. }) = ready().find(|entry| entry.is_over() || blocks_drain(entry)) {
                (Job::Drop(seen.table), vec![seen.table])
            } else if conditions.is_paused && !conditions.has_drain {
                return None;
            } else if let Some((entry, its_pace)) = due {
                let (table, most_rows) = (entry.seen.table, consolidates_over(entry.whole_rows));
                let job = Job::Refresh { table, most_rows, is_whole: entry.cheaper_whole().is_some() };
                self.entries.entry(table).and_modify(|entry| entry.is_wanted = false);
                pace = its_pace;
                (job, vec![table])
            } else if let Some(Entry { seen, .. }) = ready().find(|entry| entry.seen.state == State::Outdated) {
                (Job::Rebuild(seen.table), vec![seen.table])
            } else if !behind.is_empty() && now >= self.advanced + ADVANCE_EVERY {
                self.advanced = now;
                (Job::Advance(behind.clone()), behind)
            } else {
                return None;
            };
        tables.iter().for_each(|&table| _ = self.entries.entry(table).and_modify(|it| it.busy_since = Some(now)));
        Some((job, tables, pace))
    }

    pub fn done(&mut self, now: Duration, job: &Job, table: TableId, outcome: &Result<Done>) {
        let Some(entry) = self.entries.get_mut(&table) else { return };
        let took = now - entry.busy_since.take().unwrap_or(now);
        entry.is_stuck = entry.failures > 1
            && outcome.as_ref().is_err_and(|error| error.state.as_str().starts_with(DATA_EXCEPTIONS));
        match (job, outcome) {
            (Job::Refresh { is_whole, .. }, Ok(Done { seconds, whole })) => {
                (entry.whole_seconds, entry.difference_seconds) = match is_whole {
                    true => (Some(*seconds), entry.difference_seconds.map(|it| it * DIFFERENCE_FADES_TO)),
                    false => (entry.whole_seconds, Some(*seconds)),
                };
                entry.lost_seconds = 0.0;
                entry.savings.upkeep_seconds += seconds + COMMIT_SECONDS;
                entry.book(-seconds - COMMIT_SECONDS);
                entry.whole_rows = whole.map_or(entry.whole_rows, |(_, rows)| rows);
                let longest = (took * LONGEST_REST_REFRESHES).clamp(LONGEST_REST.0, LONGEST_REST.1);
                entry.rest = (2 * entry.rest).clamp(FIRST_REST, longest);
                (entry.rests_until, entry.stale_since, entry.failures) = (now + entry.rest, None, 0);
            }
            (_, Ok(_)) => {}
            (_, Err(error)) => {
                entry.failures += 1;
                (entry.rest, entry.rests_until) = (Duration::ZERO, now + RETRY_AFTER * entry.failures);
                entry.is_wanted = true;
                let lacks_source = [SqlState::UNDEFINED_TABLE, SqlState::UNDEFINED_COLUMN].contains(&error.state);
                entry.is_doomed |= matches!(job, Job::Rebuild(_)) && lacks_source;
                entry.is_doomed |= entry.seen.reason.is_some() && entry.failures > 1 && !is_passing(error);
            }
        }
    }

    pub fn savings(&self) -> Vec<Savings> {
        self.entries.values().map(|entry| entry.savings).collect()
    }

    /// The adviser's tables that are left over when those that are worth most for each byte have been given room.
    fn beyond(&self, mut room_bytes: u64, mut places: usize) -> Vec<TableId> {
        let mut advised = Vec::from_iter(self.entries.values().filter(|it| it.seen.reason.is_some() && !it.is_over()));
        advised.sort_by(|one, other| other.density().total_cmp(&one.density()));
        advised.retain(|entry| {
            let left = room_bytes.checked_sub(entry.seen.bytes).zip(places.checked_sub(1));
            left.inspect(|&left| (room_bytes, places) = left).is_none()
        });
        advised.into_iter().map(|entry| entry.seen.table).collect()
    }
}

impl Entry {
    fn new(seen: Seen) -> Self {
        let build_seconds = seen.reason.map_or(0.0, |reason| reason.build_seconds);
        Self {
            seen,
            savings: Savings { table: seen.table, ..Savings::default() },
            balance_seconds: FIRST_BALANCE_BUILDS * build_seconds,
            worth_seconds: build_seconds,
            shape: None,
            whole_rows: seen.rows,
            whole_seconds: None,
            difference_seconds: None,
            reader_seconds: 0.0,
            lost_seconds: 0.0,
            is_wanted: true,
            is_doomed: false,
            stale_since: None,
            busy_since: None,
            rest: Duration::ZERO,
            rests_until: Duration::ZERO,
            failures: 0,
            is_stuck: false,
        }
    }

    fn build_seconds(&self) -> f64 {
        self.seen.reason.map_or(0.0, |reason| reason.build_seconds)
    }

    fn cheaper_whole(&self) -> Option<f64> {
        self.whole_seconds.filter(|whole| self.difference_seconds.is_some_and(|it| it > WHOLE_TIMES * whole))
    }

    /// Until one has been measured, it is taken to cost what a statement does without the table.
    fn refresh_seconds(&self) -> f64 {
        let guess = self.seen.reason.map_or(0.0, |reason| reason.seconds_each);
        self.cheaper_whole().or(self.difference_seconds).unwrap_or(guess) + COMMIT_SECONDS
    }

    /// Nobody knows what an admin's table is worth, and one that lags for long keeps old files on all disks.
    fn loss(&self, now: Duration) -> f64 {
        let cannot_wait =
            self.seen.reason.is_none() || self.stale_since.is_some_and(|since| now >= since + LONGEST_LAG);
        if cannot_wait { f64::INFINITY } else { self.lost_seconds / self.refresh_seconds() }
    }

    fn book(&mut self, seconds: f64) {
        self.balance_seconds = (self.balance_seconds + seconds).min(MOST_BALANCE_BUILDS * self.build_seconds());
        self.worth_seconds += seconds;
    }

    fn density(&self) -> f64 {
        self.worth_seconds / self.seen.bytes.max(1) as f64
    }

    fn is_over(&self) -> bool {
        self.is_doomed || self.seen.state == State::Ended || self.seen.reason.is_some() && self.balance_seconds < 0.0
    }
}

#[cfg(test)]
mod tests;
