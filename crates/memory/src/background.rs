//! Long work lets other heavy statements go first, and makes up for it when they have ended (journal 3080).
//!
//! Equal turns would make a query beside two rebuilds wait three times as long, although the rebuilds end no sooner for it.
//! Strict priority would let a stream of queries stop them. So the node counts the *lead* that queries have been given, and
//! long work pays that back with its own turns. While the lead is at its limit, each turn of a query must be matched by one.
//!
//! All times here are CPU time for each thread of the pool.

use std::{
    sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    time::{Duration, Instant},
};

/// A query that has had this much is long work from then on. It is also the most lead, since no query needs more.
const LONG_AFTER: Duration = Duration::from_secs(10);

/// A statement waits for a lead of this much, and of as much again as it has worked. So a small write is hardly delayed.
const LEAST_PATIENCE: Duration = Duration::from_secs(1);

/// A write is not throttled before it has worked or lasted this long.
const SMALL_WRITE_WORKS: Duration = Duration::from_millis(30);
const SMALL_WRITE_LASTS: Duration = Duration::from_secs(2);

/// What a heavy statement is from its start.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Priority {
    /// Somebody is waiting for its answer.
    Foreground,
    /// It writes a table.
    Background,
}

/// One for the node.
#[derive(Debug, Default)]
pub(crate) struct Lead {
    nanos: AtomicU64,
    /// The tasks that are ready to run, by `Priority`.
    pub ready_tasks: [AtomicUsize; 2],
}

/// One for each heavy statement.
#[derive(Debug)]
pub(crate) struct Age {
    first: Priority,
    began: Instant,
    worked_nanos: AtomicU64,
}

impl Age {
    pub fn new(first: Priority) -> Self {
        Self { first, began: Instant::now(), worked_nanos: AtomicU64::new(0) }
    }

    pub fn priority(&self) -> Priority {
        if self.worked() < LONG_AFTER { self.first } else { Priority::Background }
    }

    /// A write that is as small as a correction is waited for too, and would gain nobody anything by resting.
    pub fn is_throttled(&self) -> bool {
        self.priority() == Priority::Background
            && (self.worked() >= SMALL_WRITE_WORKS || self.began.elapsed() >= SMALL_WRITE_LASTS)
    }

    fn worked(&self) -> Duration {
        Duration::from_nanos(self.worked_nanos.load(Relaxed))
    }
}

impl Lead {
    /// Whether a task of this statement is to let others go first.
    pub fn holds_back(&self, age: &Age) -> bool {
        age.priority() == Priority::Background
            && self.has_ready(Priority::Foreground)
            && Duration::from_nanos(self.nanos.load(Relaxed)) < LONG_AFTER.min(LEAST_PATIENCE + age.worked())
    }

    /// `weighted` is `cpu` as it counts for the statement's tenant.
    pub fn add_turn(&self, age: &Age, cpu: Duration, weighted: Duration) {
        let (weighted, most) = (weighted.as_nanos() as u64, LONG_AFTER.as_nanos() as u64);
        match age.priority() {
            Priority::Background => _ = self.nanos.update(Relaxed, Relaxed, |lead| lead.saturating_sub(weighted)),
            Priority::Foreground if self.has_ready(Priority::Background) => {
                self.nanos.update(Relaxed, Relaxed, |lead| most.min(lead + weighted));
            }
            Priority::Foreground => {}
        }
        age.worked_nanos.fetch_add(cpu.as_nanos() as u64, Relaxed);
    }

    fn has_ready(&self, priority: Priority) -> bool {
        self.ready_tasks[priority as usize].load(Relaxed) > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TURN: Duration = Duration::from_millis(1);

    /// One thread, on which two rebuilds are always ready. Each query is its length and the pause after it, in turns. Gives
    /// the turns that each query has waited from its start to its end, and the rebuilds' share of all turns.
    fn beside_rebuilds(queries: &[(u32, u32)]) -> (Vec<u32>, f64) {
        let (lead, rebuilds) = (Lead::default(), [Priority::Background; 2].map(Age::new));
        let (mut all_turns, mut waits) = (0, Vec::new());
        lead.ready_tasks[Priority::Background as usize].store(2, Relaxed);
        let rebuild = |age: &Age| (!lead.holds_back(age)).then(|| lead.add_turn(age, TURN, TURN)).is_some();
        for &(length, pause) in queries {
            let (query, mut wait) = (Age::new(Priority::Foreground), 0);
            for _ in 0..length {
                let is_foreground = query.priority() == Priority::Foreground;
                lead.ready_tasks[Priority::Foreground as usize].store(is_foreground.into(), Relaxed);
                wait += 1 + rebuilds.iter().filter(|age| rebuild(age)).count() as u32;
                lead.add_turn(&query, TURN, TURN);
            }
            lead.ready_tasks[Priority::Foreground as usize].store(0, Relaxed);
            assert!(rebuilds.iter().cycle().take(pause as usize).all(rebuild));
            all_turns += wait + pause;
            waits.push(wait);
        }
        (waits, rebuilds.iter().map(Age::worked).sum::<Duration>().div_duration_f64(TURN * all_turns))
    }

    #[test]
    fn queries_that_leave_half_of_the_time_wait_as_long_as_alone() {
        assert_eq!(beside_rebuilds(&[(900, 20_000), (9000, 9000), (9000, 9000), (50, 50)]).0, [900, 9000, 9000, 50]);
    }

    #[test]
    fn queries_without_a_pause_and_long_work_each_keep_half_of_their_speed() {
        let (waits, share) = beside_rebuilds(&[(1000, 0); 300]);
        assert!(waits.iter().all(|&wait| wait <= 2002), "{waits:?}");
        assert!((0.49..=0.5).contains(&share), "{share}");
    }

    #[test]
    fn a_write_is_throttled_once_it_is_not_small() {
        let aged = |first, turns| {
            let age = Age { began: Instant::now() + Duration::from_secs(3600), ..Age::new(first) };
            Lead::default().add_turn(&age, TURN * turns, TURN * turns);
            age.is_throttled()
        };
        assert_eq!([10, 100].map(|turns| aged(Priority::Background, turns)), [false, true]);
        assert_eq!([100, 10_000].map(|turns| aged(Priority::Foreground, turns)), [false, true]);
    }

    #[test]
    fn a_query_that_goes_on_becomes_long_work() {
        assert_eq!(beside_rebuilds(&[(0, 20_000), (11_000, 0)]).0, [0, 10_000 + 3 * 1000]);
    }
}
