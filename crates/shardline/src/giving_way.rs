//! Heavy work gives way to everything else on the machine, but only for seconds at a time.
//!
//! Niceness alone has no floor: beside ten busy threads for each core, a nice one gets a hundredth of a core. So threads
//! that have been starved for a while get equal turns for a moment.

use std::{
    collections::BTreeMap,
    fs, io,
    sync::{Arc, Mutex, Weak},
    thread,
    time::Duration,
};

use memory::TheNode;

/// Added to the process's own niceness, this leaves heavy work a tenth of a core that a short statement wants too.
/// More gained nothing.
const NICENESS: i32 = 10;

/// For a process that may not lower a thread's niceness again. It leaves a third of such a core.
const LASTING_NICENESS: i32 = 3;

const PERIOD: Duration = Duration::from_secs(2);

/// So many in a row earn one of equal turns. They outlast most bursts of short statements.
const STARVED_PERIODS: usize = 2;

/// The kernel's id of a thread.
type Thread = u32;

pub struct GivingWay {
    /// The process's own niceness.
    usual: i32,
    nicer: i32,
    threads: Mutex<Threads>,
}

struct Threads {
    niceness: i32,
    starved_periods: usize,
    /// How long each had waited for a core when the period began.
    waited: BTreeMap<Thread, Duration>,
}

impl GivingWay {
    pub fn start() -> io::Result<Arc<Self>> {
        let usual = niceness_of(0);
        let trial =
            memory::spawn_thread("giving way", TheNode, move || set_niceness(0, usual + 1) && set_niceness(0, usual))?;
        let can_undo = trial.join().is_ok_and(|has_worked| has_worked);
        let giving_way = Arc::new(Self::new(usual, if can_undo { NICENESS } else { LASTING_NICENESS }));
        if can_undo {
            let watched = Arc::downgrade(&giving_way);
            memory::spawn_thread("giving way", TheNode, move || watch(&watched))?;
        }
        Ok(giving_way)
    }

    fn new(usual: i32, steps: i32) -> Self {
        let nicer = usual + steps;
        Self {
            usual,
            nicer,
            threads: Mutex::new(Threads { niceness: nicer, starved_periods: 0, waited: BTreeMap::new() }),
        }
    }

    pub fn add_this_thread(&self) {
        let Some(thread) = this_thread() else { return };
        let mut threads = self.threads.lock().unwrap();
        threads.waited.insert(thread, Duration::ZERO);
        let niceness = threads.niceness;
        // It may lose its core for long now, so it must not hold the lock.
        drop(threads);
        set_niceness(thread, niceness);
    }

    pub fn remove_this_thread(&self) {
        if let Some(thread) = this_thread() {
            self.threads.lock().unwrap().waited.remove(&thread);
        }
    }

    /// A process ends only when each of its threads has had a core, and the last of them frees all of its memory.
    pub fn end(&self) {
        for thread in std::mem::take(&mut self.threads.lock().unwrap().waited).into_keys() {
            set_niceness(thread, self.usual);
        }
    }

    fn end_period(&self, waited_by: impl Fn(Thread) -> Option<Duration>) {
        let (mut threads, mut longest) = (self.threads.lock().unwrap(), Duration::ZERO);
        for (&thread, before) in &mut threads.waited {
            let now = waited_by(thread).unwrap_or(*before);
            longest = longest.max(now.saturating_sub(*before));
            *before = now;
        }
        let was_starved = threads.niceness == self.nicer && longest > PERIOD * 2 / 3;
        threads.starved_periods = if was_starved { threads.starved_periods + 1 } else { 0 };
        threads.niceness = if threads.starved_periods == STARVED_PERIODS { self.usual } else { self.nicer };
        for &thread in threads.waited.keys() {
            set_niceness(thread, threads.niceness);
        }
    }
}

fn watch(giving_way: &Weak<GivingWay>) {
    loop {
        thread::sleep(PERIOD);
        let Some(giving_way) = giving_way.upgrade() else { return };
        giving_way.end_period(waited_for_a_core);
    }
}

/// Only on Linux has each thread a niceness of its own. Elsewhere all take equal turns, which costs time and nothing else.
fn this_thread() -> Option<Thread> {
    #[cfg(target_os = "linux")]
    return nix::unistd::gettid().as_raw().try_into().ok();
    #[cfg(not(target_os = "linux"))]
    None
}

fn waited_for_a_core(thread: Thread) -> Option<Duration> {
    let figures = fs::read_to_string(format!("/proc/self/task/{thread}/schedstat")).ok()?;
    Some(Duration::from_nanos(figures.split(' ').nth(1)?.parse().ok()?))
}

/// Thread 0 is the caller.
#[expect(unsafe_code, reason = "nix has no wrapper for it")]
fn niceness_of(thread: Thread) -> i32 {
    // SAFETY: the call does not touch our memory.
    unsafe { libc::getpriority(libc::PRIO_PROCESS, thread) }
}

#[expect(unsafe_code, reason = "nix has no wrapper for it")]
fn set_niceness(thread: Thread, niceness: i32) -> bool {
    // SAFETY: the call does not touch our memory.
    unsafe { libc::setpriority(libc::PRIO_PROCESS, thread, niceness) == 0 }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_starved_thread_gets_equal_turns_in_every_third_period() {
        let usual = niceness_of(0);
        let steps = GivingWay::start().unwrap().nicer - usual;
        let giving_way = GivingWay::new(usual, steps);
        let follow = move || {
            giving_way.add_this_thread();
            let nicer = niceness_of(0);
            assert_eq!(nicer, (usual + steps).min(19));
            if steps == LASTING_NICENESS {
                return assert!(!set_niceness(0, usual));
            }
            let mut waited = Duration::ZERO;
            for (tenths, expected) in
                [(9, nicer), (5, nicer), (9, nicer), (9, usual), (9, nicer), (9, nicer), (9, usual), (1, nicer)]
            {
                waited += PERIOD * tenths / 10;
                giving_way.end_period(|_| Some(waited));
                assert_eq!(niceness_of(0), expected);
            }
            giving_way.end();
            giving_way.end_period(|_| Some(waited));
            assert_eq!(niceness_of(0), usual);
        };
        thread::spawn(follow).join().unwrap();
    }
}
