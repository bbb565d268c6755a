//! Counts what each thread allocates, and keeps statements from taking the process over its budget between two checks.
//!
//! The global allocator calls `allocating` and `freed`. Whenever a thread that works for a statement has grown by
//! `QUANTUM_BYTES`, it asks for room before it gets the memory. An allocation can neither fail nor unwind, so a thread
//! that finds no room gets its memory all the same, and its statement stops at the next check. Only one thread at a
//! time may do that, and the others wait for it. The process therefore passes the ceiling by at most what one thread
//! allocates between two checks, however many threads there are, as long as no such step outlasts `LONGEST_WAIT`.
//!
//! All of this runs inside the allocator, under whatever locks the caller holds. It takes no lock and allocates nothing.

use std::{
    cell::Cell,
    sync::{
        OnceLock,
        atomic::{AtomicIsize, AtomicU64, AtomicUsize, Ordering::SeqCst},
    },
    time::{Duration, Instant},
};

use crate::long_steps;

/// A thread may grow by this much without asking. Touching so much memory takes a hundred times as long as asking.
const QUANTUM_BYTES: isize = 256 << 10;

/// It also asks after allocating this much, whatever it has freed. Pages that were freed stay resident, and serve only
/// allocations of a similar size, so a thread that replaces many small blocks by large ones makes the process grow.
const TURNOVER_BYTES: isize = 1 << 20;

/// The kernel's figure is read again after this time, since threads that work for no statement allocate too.
const READING_LASTS: Duration = Duration::from_millis(1);

/// The thread that is waited for may need a lock that a waiting one holds. So after this time one of them goes on.
const LONGEST_WAIT: Duration = Duration::from_millis(500);

/// A statement that was refused takes about this long to drop its other tasks, and what they hold.
const STOPPING_TAKES: Duration = Duration::from_millis(20);

const RETRY_AFTER: Duration = Duration::from_micros(500);

/// There is one for the process, as there is one allocator. Without it, allocations are only counted.
static CEILING: OnceLock<Ceiling> = OnceLock::new();

pub(crate) struct Ceiling {
    most_bytes: usize,
    resident_bytes: Box<dyn Fn() -> usize + Send + Sync>,
    release_free_pages: fn(),
    /// Granted to threads that have not reached their next check. The kernel does not count it until it is touched.
    promised_bytes: AtomicUsize,
    /// What was free at the last reading, less all that was granted since.
    headroom_bytes: AtomicIsize,
    started: Instant,
    read_at_micros: AtomicU64,
    refused_at_micros: AtomicU64,
}

struct Thread {
    /// Allocated less freed, since `take_growth`.
    grown_bytes: Cell<isize>,
    /// It must ask before `grown_bytes` passes this.
    allowed_bytes: Cell<isize>,
    /// And before this falls below zero. Freeing adds nothing to it.
    turnover_left_bytes: Cell<isize>,
    is_watched: Cell<bool>,
    /// Its part of the ceiling's `promised_bytes`.
    promised_bytes: Cell<usize>,
    outcome: Cell<Asked>,
    /// The present step has been reported as long.
    is_traced: Cell<bool>,
}

/// What came of a thread's requests for room since its last check.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Asked {
    Never,
    Granted,
    Refused,
}

thread_local! {
    // It has no destructor, so it can be used at any point of a thread's life.
    static THREAD: Thread = const {
        Thread {
            grown_bytes: Cell::new(0),
            allowed_bytes: Cell::new(QUANTUM_BYTES),
            turnover_left_bytes: Cell::new(TURNOVER_BYTES),
            is_watched: Cell::new(false),
            promised_bytes: Cell::new(0),
            outcome: Cell::new(Asked::Never),
            is_traced: Cell::new(false),
        }
    };
}

/// For the global allocator, before it allocates.
#[inline]
pub fn allocating(bytes: usize) {
    THREAD.with(|thread| {
        let grown_bytes = thread.grown_bytes.get().wrapping_add_unsigned(bytes);
        thread.grown_bytes.set(grown_bytes);
        let turnover_left_bytes = thread.turnover_left_bytes.get().wrapping_sub_unsigned(bytes);
        thread.turnover_left_bytes.set(turnover_left_bytes);
        if grown_bytes > thread.allowed_bytes.get() || turnover_left_bytes < 0 {
            thread.ask(bytes);
        }
    });
}

/// For the global allocator.
#[inline]
pub fn freed(bytes: usize) {
    THREAD.with(|thread| thread.grown_bytes.set(thread.grown_bytes.get().wrapping_sub_unsigned(bytes)));
}

/// Charges the running statement for memory that it takes over from elsewhere. Negative `bytes` are what it hands over.
pub fn transferred(bytes: isize) {
    THREAD.with(|thread| {
        thread.grown_bytes.update(|grown| grown.wrapping_add(bytes));
        thread.allowed_bytes.update(|allowed| allowed.saturating_add(bytes));
    });
}

/// Asks now for room that this thread is about to use, so that a refusal comes before the allocations and not after.
/// The promise lasts until the next check. False if there is no room.
pub(crate) fn ask_ahead(bytes: usize) -> bool {
    THREAD.with(|thread| {
        thread.ask(bytes);
        thread.allowed_bytes.update(|allowed| allowed.saturating_add_unsigned(bytes));
        thread.turnover_left_bytes.update(|left| left.saturating_add_unsigned(bytes));
        thread.outcome.get() != Asked::Refused
    })
}

impl Thread {
    #[cold]
    fn ask(&self, bytes: usize) {
        self.allowed_bytes.set(self.grown_bytes.get().saturating_add(QUANTUM_BYTES));
        self.turnover_left_bytes.set(TURNOVER_BYTES);
        if self.is_watched.get() && long_steps::is_traced(self.grown_bytes.get()) && !self.is_traced.replace(true) {
            // The report allocates too, and must neither ask nor be charged.
            let (grown_bytes, allowed_bytes) = (self.grown_bytes.get(), self.allowed_bytes.replace(isize::MAX));
            self.turnover_left_bytes.set(isize::MAX);
            long_steps::trace(grown_bytes);
            self.turnover_left_bytes.set(TURNOVER_BYTES);
            self.grown_bytes.set(grown_bytes);
            self.allowed_bytes.set(allowed_bytes);
        }
        if !self.is_watched.get() || self.outcome.get() == Asked::Refused {
            return;
        }
        self.outcome.set(Asked::Granted);
        if let Some(ceiling) = CEILING.get() {
            self.end_promise();
            let bytes = bytes.saturating_add_signed(QUANTUM_BYTES).min(ceiling.most_bytes + 1);
            self.outcome.set(ceiling.promise(bytes));
            self.promised_bytes.set(bytes);
        }
    }

    fn end_promise(&self) {
        if let (bytes @ 1.., Some(ceiling)) = (self.promised_bytes.take(), CEILING.get()) {
            ceiling.promised_bytes.fetch_sub(bytes, SeqCst);
        }
    }
}

#[inline]
pub(crate) fn has_asked() -> bool {
    THREAD.with(|thread| thread.outcome.get() != Asked::Never)
}

/// What this thread has allocated less what it has freed, since the last call. A thread that was refused keeps the
/// others waiting until `set_watched`, by when it has freed what it took.
pub(crate) fn take_growth() -> (isize, Asked) {
    THREAD.with(|thread| {
        let (grown_bytes, outcome) = (thread.grown_bytes.take(), thread.outcome.get());
        thread.allowed_bytes.set(thread.allowed_bytes.get().saturating_sub(grown_bytes).min(QUANTUM_BYTES));
        thread.is_traced.set(false);
        if outcome == Asked::Granted {
            thread.outcome.set(Asked::Never);
            thread.end_promise();
        }
        (grown_bytes, outcome)
    })
}

/// Says whether this thread works for a statement from now on.
pub(crate) fn set_watched(is_watched: bool) {
    THREAD.with(|thread| {
        thread.is_watched.set(is_watched);
        thread.outcome.set(Asked::Never);
        thread.end_promise();
    });
}

impl Ceiling {
    /// Neither function may allocate or take a lock.
    pub fn new(
        most_bytes: usize,
        resident_bytes: impl Fn() -> usize + Send + Sync + 'static,
        release_free_pages: fn(),
    ) -> Self {
        Self {
            most_bytes,
            resident_bytes: Box::new(resident_bytes),
            release_free_pages,
            promised_bytes: AtomicUsize::new(0),
            headroom_bytes: AtomicIsize::new(0),
            started: Instant::now(),
            read_at_micros: AtomicU64::new(0),
            refused_at_micros: AtomicU64::new(0),
        }
    }

    /// Only the first call in a process has an effect.
    pub fn install(self) {
        CEILING.get_or_init(|| self);
    }

    /// Adds `bytes` to what is promised, whether or not there is room for them.
    fn promise(&self, bytes: usize) -> Asked {
        let asked_at = self.started.elapsed();
        let is_fresh = asked_at < Duration::from_micros(self.read_at_micros.load(SeqCst)) + READING_LASTS;
        if is_fresh && self.headroom_bytes.fetch_sub(bytes as isize, SeqCst) >= bytes as isize {
            self.promised_bytes.fetch_add(bytes, SeqCst);
            return Asked::Granted;
        }
        loop {
            // In this order, memory that another thread touches meanwhile is counted twice rather than not at all.
            let others_bytes = self.promised_bytes.load(SeqCst);
            let headroom = || self.most_bytes as isize - ((self.resident_bytes)() + others_bytes + bytes) as isize;
            let mut headroom_bytes = headroom();
            if headroom_bytes < 0 {
                (self.release_free_pages)();
                headroom_bytes = headroom();
            }
            let now = self.started.elapsed();
            self.headroom_bytes.store(headroom_bytes, SeqCst);
            self.read_at_micros.store(now.as_micros() as u64, SeqCst);
            if headroom_bytes < 0 {
                let patience = match others_bytes {
                    0 if headroom_bytes + bytes as isize >= 0 => Duration::ZERO,
                    0 => STOPPING_TAKES,
                    _ => LONGEST_WAIT,
                };
                if now < asked_at.max(Duration::from_micros(self.refused_at_micros.load(SeqCst))) + patience {
                    std::thread::sleep(RETRY_AFTER);
                    continue;
                }
            }
            if self.promised_bytes.fetch_update(SeqCst, SeqCst, grown_from(others_bytes, bytes)).is_ok() {
                if headroom_bytes >= 0 {
                    return Asked::Granted;
                }
                self.refused_at_micros.store(now.as_micros() as u64, SeqCst);
                return Asked::Refused;
            }
        }
    }
}

/// Fails if another thread was promised more in the meantime.
fn grown_from(seen_bytes: usize, bytes: usize) -> impl Fn(usize) -> Option<usize> {
    move |promised_bytes| (promised_bytes <= seen_bytes).then_some(promised_bytes + bytes)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    #[test]
    fn a_thread_that_frees_as_much_as_it_allocates_asks_all_the_same() {
        set_watched(true);
        freed(50 << 20);
        let steps_to_ask = std::iter::repeat_with(|| allocating(1 << 10)).take(50 << 10).position(|()| has_asked());
        assert_eq!(steps_to_ask, Some(1 << 10));
    }

    #[test]
    fn what_is_promised_counts_until_it_is_resident_and_threads_pass_the_ceiling_one_at_a_time() {
        let (resident, peak) = (Arc::new(AtomicUsize::new(55)), AtomicUsize::new(0));
        let kernel = resident.clone();
        let ceiling = Ceiling::new(100, move || kernel.load(SeqCst), || {});
        let step = |bytes: usize| {
            let outcome = ceiling.promise(bytes);
            std::thread::sleep(Duration::from_millis(1));
            peak.fetch_max(resident.fetch_add(bytes, SeqCst) + bytes, SeqCst);
            std::thread::sleep(Duration::from_millis(1));
            resident.fetch_sub(bytes, SeqCst);
            ceiling.promised_bytes.fetch_sub(bytes, SeqCst);
            outcome
        };
        for (bytes, outcome, most_bytes) in [(20, Asked::Granted, 100), (50, Asked::Refused, 105)] {
            std::thread::scope(|scope| {
                for _ in 0..6 {
                    scope.spawn(|| assert_eq!(step(bytes), outcome));
                }
            });
            assert!(peak.load(SeqCst) <= most_bytes, "{peak:?}");
        }
    }
}
