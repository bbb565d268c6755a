//! Finds out whether this node is slow at a statement's work.
//!
//! It compares how long the work's turns took with the CPU time that they got. Waits for other nodes fall between turns, and
//! more rows add to both figures alike. So neither those nor skew in the data look like slowness.
//!
//! Nor does the time that the work gives to short statements. Those crowd now one machine and now another, and a new attempt
//! would only add to the crowd (journal 3082).

use std::{
    cell::Cell,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::sync::Notify;

/// Reading a node's shards elsewhere costs a new attempt, and makes a few others a quarter slower. That surely pays from here on.
const LEAST_SLOWDOWN: f32 = 3.0;

/// A shorter stretch of turns says little, since a thread often loses its core for some milliseconds.
const SHORTEST_STRETCH: Duration = Duration::from_millis(250);

/// Slowness is told once it has lasted this long, and also this part of the attempt's age. So the work that a new attempt
/// throws away is in proportion to the time that has been lost already.
const TOLD_AFTER: Duration = Duration::from_secs(1);
const AGE_DIVISOR: u32 = 4;

/// Turns that add up to less give no figure.
const LEAST_MEASURED: Duration = Duration::from_millis(50);

/// For so long after a short statement has begun on a node, others like it are taken to run on its machine.
const SHORT_STATEMENTS_LINGER: Duration = Duration::from_secs(5);

/// A heavy thread waits this many times as long for a core as it would if it did not give way.
const WAIT_FOR_GIVING_WAY: u32 = 9;

/// Asking the kernel why a turn was delayed takes about a hundredth of this.
const LEAST_EXPLAINED_DELAY: Duration = Duration::from_millis(1);

// How long this thread had waited for a core in all, when that was last read.
thread_local!(static WAITED: Cell<Duration> = const { Cell::new(Duration::ZERO) });

/// When a short statement last began on this node.
#[derive(Debug, Default)]
pub(crate) struct ShortStatements(Mutex<Option<Instant>>);

impl ShortStatements {
    pub fn note(&self) {
        *self.0.lock() = Some(Instant::now());
    }

    /// What the turn that has just ended on this thread would have taken, had it not given way to them.
    pub fn without_them(&self, cpu: Duration, took: Duration) -> Duration {
        let are_running = || self.0.lock().is_some_and(|at| at.elapsed() < SHORT_STATEMENTS_LINGER);
        if took < cpu + LEAST_EXPLAINED_DELAY || !are_running() {
            return took;
        }
        let waited = waited_for_a_core().map(|all| all.saturating_sub(WAITED.replace(all)));
        at_equal_turns(cpu, took, waited.unwrap_or_default())
    }
}

/// A turn may also have been delayed by a disk, a pause of the process or a hypervisor. All of that counts.
fn at_equal_turns(cpu: Duration, took: Duration, waited_for_a_core: Duration) -> Duration {
    let waited = waited_for_a_core.min(took.saturating_sub(cpu));
    took - waited + waited / WAIT_FOR_GIVING_WAY
}

/// Only Linux tells, and only there do heavy threads give way.
pub(crate) fn waited_for_a_core() -> Option<Duration> {
    let figures = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    Some(Duration::from_nanos(figures.split(' ').nth(1)?.parse().ok()?))
}

#[derive(Debug)]
pub struct PaceMeter {
    started: Instant,
    stretches: Mutex<Stretches>,
    bell: Notify,
}

#[derive(Debug, Default)]
struct Stretches {
    ended: Option<Stretch>,
    current: Stretch,
    /// The attempt's age at the end of the last turn.
    last_turn: Duration,
}

/// Successive turns.
#[derive(Clone, Copy, Debug, Default)]
struct Stretch {
    cpu: Duration,
    took: Duration,
    longest_delay: Duration,
}

impl Default for PaceMeter {
    fn default() -> Self {
        Self { started: Instant::now(), stretches: Mutex::default(), bell: Notify::new() }
    }
}

impl PaceMeter {
    pub fn add_turn(&self, cpu: Duration, took: Duration) {
        if self.stretches.lock().add(cpu, took, self.started.elapsed()) {
            self.bell.notify_waiters();
        }
    }

    /// How many times longer the latest work took than it would have with a core to itself. None if that work is older than
    /// another node's slowness would have to be, since the whole machine may have become busy meanwhile.
    pub fn slowdown(&self) -> Option<f32> {
        self.stretches.lock().slowdown(self.started.elapsed())
    }

    pub async fn until_slow(&self) {
        self.bell.notified().await
    }
}

/// For how long a node must have been slow, in an attempt of this age.
fn slow_for(age: Duration) -> Duration {
    TOLD_AFTER.max(age / AGE_DIVISOR)
}

impl Stretches {
    fn slowdown(&self, age: Duration) -> Option<f32> {
        // The worse of the two, so that a node is not taken for fast when an overload has only just begun.
        let current = (self.current.length() >= LEAST_MEASURED).then_some(self.current);
        self.ended.into_iter().chain(current).map(Stretch::slowdown).reduce(f32::max).filter(|_| !self.are_stale(age))
    }

    fn are_stale(&self, age: Duration) -> bool {
        age.saturating_sub(self.last_turn) > slow_for(age)
    }

    /// Says whether a slow stretch has now lasted long enough to be told.
    fn add(&mut self, cpu: Duration, took: Duration, age: Duration) -> bool {
        if self.are_stale(age.saturating_sub(took)) {
            *self = Self::default();
        }
        self.last_turn = age;
        let current = &mut self.current;
        (current.cpu, current.took) = (current.cpu + cpu, current.took + took);
        current.longest_delay = current.longest_delay.max(took.saturating_sub(cpu));
        if current.length() < SHORTEST_STRETCH {
            return false;
        }
        let is_slow = current.slowdown() >= LEAST_SLOWDOWN;
        let is_told = is_slow && current.length() >= slow_for(age);
        if is_told || !is_slow {
            self.ended = Some(std::mem::take(current));
        }
        is_told
    }
}

impl Stretch {
    /// A process that is paused once will run again, so the longest delay is left out.
    fn length(self) -> Duration {
        self.took - self.longest_delay
    }

    fn slowdown(self) -> f32 {
        self.length().div_duration_f32(self.cpu.max(Duration::from_micros(1)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each turn is its CPU time and its length, in milliseconds. Gives the times at which slowness is told.
    fn told(turns: &[(u64, u64)]) -> Vec<u128> {
        let (mut stretches, mut age) = (Stretches::default(), Duration::ZERO);
        let add = |&(cpu, took)| {
            let [cpu, took] = [cpu, took].map(Duration::from_millis);
            age += took;
            stretches.add(cpu, took, age).then_some(age.as_millis())
        };
        turns.iter().filter_map(add).collect()
    }

    #[test]
    fn neither_much_work_nor_one_pause_is_slowness() {
        assert!(told(&[(1, 1); 20_000]).is_empty() && told(&[(900, 1000); 20]).is_empty());
        assert!(told(&[&[(1, 1); 100][..], &[(1, 30_000)], &[(1, 2); 2000]].concat()).is_empty());
    }

    #[test]
    fn giving_way_is_no_slowness_but_a_pause_or_a_far_longer_wait_for_a_core_is() {
        let is_told = |took, waited| {
            let [cpu, took, waited] = [1, took, waited].map(Duration::from_millis);
            !told(&[(1, at_equal_turns(cpu, took, waited).as_millis() as u64); 2000]).is_empty()
        };
        assert_eq!([is_told(10, 9), is_told(10, 0), is_told(100, 99)], [false, true, true]);
    }

    #[test]
    fn only_work_that_was_done_while_a_suspect_was_slow_gives_a_pace() {
        let (mut stretches, millis) = (Stretches::default(), Duration::from_millis);
        (1..=900).for_each(|age| _ = stretches.add(millis(1), millis(1), millis(age)));
        assert_eq!([1800, 2000].map(|age| stretches.slowdown(millis(age))), [Some(1.0), None]);
        stretches.add(millis(1), millis(1), millis(30_000));
        assert_eq!(stretches.slowdown(millis(30_000)), None, "one new turn does not freshen old ones");
        (1..=900).for_each(|age| _ = stretches.add(millis(1), millis(1), millis(30_000 + age)));
        assert_eq!([40_000, 42_000].map(|age| stretches.slowdown(millis(age))), [Some(1.0), None]);
    }

    #[test]
    fn slowness_is_told_later_in_an_older_attempt() {
        assert_eq!(told(&[(1, 10); 150]), [1010]);
        let late = told(&[&[(10, 10); 3000][..], &[(1, 10); 1500]].concat());
        assert!(late.len() == 1 && (39_900..40_100).contains(&late[0]), "{late:?}");
    }
}
