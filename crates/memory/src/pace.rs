//! Finds out whether this node is slow at a statement's work.
//!
//! It compares how long the work's turns took with the CPU time that they got. Waits for other nodes fall between turns, and
//! more rows add to both figures alike. So neither those nor skew in the data look like slowness.

use std::time::{Duration, Instant};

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
        if self.stretches.lock().add(cpu, took, || self.started.elapsed()) {
            self.bell.notify_waiters();
        }
    }

    /// How many times longer the latest work took than it would have with a core to itself.
    pub fn slowdown(&self) -> Option<f32> {
        let Stretches { ended, current } = *self.stretches.lock();
        // The worse of the two, so that a node is not taken for fast when an overload has only just begun.
        let current = (current.length() >= LEAST_MEASURED).then_some(current);
        ended.into_iter().chain(current).map(Stretch::slowdown).reduce(f32::max)
    }

    pub async fn until_slow(&self) {
        self.bell.notified().await
    }
}

impl Stretches {
    /// Says whether a slow stretch has now lasted long enough to be told.
    fn add(&mut self, cpu: Duration, took: Duration, age: impl FnOnce() -> Duration) -> bool {
        let current = &mut self.current;
        (current.cpu, current.took) = (current.cpu + cpu, current.took + took);
        current.longest_delay = current.longest_delay.max(took.saturating_sub(cpu));
        if current.length() < SHORTEST_STRETCH {
            return false;
        }
        let is_slow = current.slowdown() >= LEAST_SLOWDOWN;
        let is_told = is_slow && current.length() >= TOLD_AFTER.max(age() / AGE_DIVISOR);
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
            stretches.add(cpu, took, || age).then_some(age.as_millis())
        };
        turns.iter().filter_map(add).collect()
    }

    #[test]
    fn neither_much_work_nor_one_pause_is_slowness() {
        assert!(told(&[(1, 1); 20_000]).is_empty() && told(&[(900, 1000); 20]).is_empty());
        assert!(told(&[&[(1, 1); 100][..], &[(1, 30_000)], &[(1, 2); 2000]].concat()).is_empty());
    }

    #[test]
    fn slowness_is_told_later_in_an_older_attempt() {
        assert_eq!(told(&[(1, 10); 150]), [1010]);
        let late = told(&[&[(10, 10); 3000][..], &[(1, 10); 1500]].concat());
        assert!(late.len() == 1 && (39_900..40_100).contains(&late[0]), "{late:?}");
    }
}
