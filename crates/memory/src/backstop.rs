//! What keeps the process within its budget when it holds more than was reserved.
//!
//! It has no thread and no timer. Whoever is about to use memory looks at the kernel's figure if nobody has just done
//! so. An idle node then pays nothing, and on a crowded machine the looking cannot fall behind the work.

use std::{
    fs::File,
    os::unix::fs::FileExt,
    sync::Arc,
    time::{Duration, Instant},
};

use crate::ceiling::Ceiling;

/// A look takes a few microseconds, and many more on a node whose caches are cold.
const LOOK_EVERY: Duration = Duration::from_millis(1);

/// What one thread can touch in `LOOK_EVERY`.
const BYTES_PER_THREAD: usize = 2 << 20;

/// A process that could not reach `SPILL_PERCENT` before some looks skips them, but waits no more periods than this (journal 3242).
const MOST_PERIODS: usize = 8;

/// A canceled query has this long to give its memory back before the next one is canceled.
const CANCEL_EVERY: Duration = Duration::from_millis(100);

/// The pool shrinks so that it and all that nobody reserved stay within this part of the budget.
const SPILL_PERCENT: usize = 80;

/// Above this part of the budget, spilling has not helped.
const CANCEL_PERCENT: usize = 85;

/// No statement may take the process above this part. The rest is for what one thread allocates between two checks.
const CEILING_PERCENT: usize = 88;

/// So much more is withheld than is needed, or every small rise would make the allocator give up its free pages.
const MARGIN_PERCENT: usize = 5;

/// Up to this part of the budget, the allocator keeps its free pages. Faulting them in again took a twentieth of all
/// CPU time on small nodes (journal 2842).
const FREE_PAGES_PERCENT: usize = 70;

/// Counting free pages takes tens of microseconds, so the count stands for this long.
const COUNT_LASTS: Duration = Duration::from_millis(20);

/// What the backstop needs of the process's allocator.
#[derive(Clone, Copy)]
pub struct Allocator {
    /// How many of so many resident bytes are free pages that it keeps. It may say fewer.
    pub free_bytes: fn(usize) -> usize,
    pub release_free_pages: fn(),
}

pub struct Backstop {
    pub(crate) budget_bytes: usize,
    pub(crate) resident_bytes: Box<dyn FnMut() -> usize + Send>,
    release_free_pages: fn(),
    count_free_bytes: fn(usize) -> usize,
    /// The last count, and when it was made.
    free_bytes: Option<(usize, Instant)>,
    /// By how much the process can grow in `LOOK_EVERY`.
    growth_bytes: usize,
    due_at: Instant,
    canceled_at: Option<Instant>,
    withheld_bytes: usize,
}

/// The three steps, in the order in which they come.
#[derive(Debug, PartialEq)]
pub(crate) struct Verdict {
    /// Taken out of the pool. Shares shrink, and so operators spill.
    pub withheld_bytes: usize,
    pub stop_admitting: bool,
    pub cancel_largest: bool,
}

impl Backstop {
    /// Watches this process's anonymous resident memory, and sets the ceiling for it. Only Linux reports it.
    pub fn for_process(budget_bytes: usize, page_bytes: usize, allocator: Allocator) -> Option<Self> {
        let Allocator { free_bytes: count_free_bytes, release_free_pages } = allocator;
        let file = File::open("/proc/self/statm").ok()?;
        let pages = move || {
            let mut line = [0; 128];
            let length = file.read_at(&mut line, 0).ok()?;
            let mut fields = str::from_utf8(&line[..length]).ok()?.split(' ').skip(1).map(str::parse::<usize>);
            let (resident, from_files) = (fields.next()?.ok()?, fields.next()?.ok()?);
            resident.checked_sub(from_files)
        };
        let resident = Arc::new(move || pages().unwrap_or(0) * page_bytes);
        let own = resident.clone();
        let backstop = Self::new(budget_bytes, move || own(), release_free_pages);
        Ceiling::new(budget_bytes / 100 * CEILING_PERCENT, move || resident(), release_free_pages).install();
        Some(Self { count_free_bytes, ..backstop })
    }

    pub(crate) fn new(
        budget_bytes: usize,
        resident_bytes: impl FnMut() -> usize + Send + 'static,
        release_free_pages: fn(),
    ) -> Self {
        Self {
            budget_bytes,
            resident_bytes: Box::new(resident_bytes),
            release_free_pages,
            count_free_bytes: |_| 0,
            free_bytes: None,
            growth_bytes: usize::MAX,
            due_at: Instant::now(),
            canceled_at: None,
            withheld_bytes: 0,
        }
    }

    /// For a node that works on rows with so many threads. One more reads its sockets.
    pub fn for_threads(self, threads: usize) -> Self {
        Self { growth_bytes: (threads + 1) * BYTES_PER_THREAD, ..self }
    }

    pub(crate) fn is_due(&self) -> bool {
        Instant::now() >= self.due_at
    }

    fn time_to_next_look(&self, resident_bytes: usize) -> Duration {
        let headroom_bytes = (self.budget_bytes / 100 * SPILL_PERCENT).saturating_sub(resident_bytes);
        LOOK_EVERY * (headroom_bytes / self.growth_bytes).clamp(1, MOST_PERIODS) as u32
    }

    /// Whether the process could grow by this much before a query would be canceled.
    pub(crate) fn has_headroom(&mut self, bytes: usize) -> bool {
        let mut fits = || (self.resident_bytes)() + bytes <= self.budget_bytes / 100 * CANCEL_PERCENT;
        fits() || {
            (self.release_free_pages)();
            fits()
        }
    }

    fn free_bytes(&mut self, resident_bytes: usize) -> usize {
        self.free_bytes.take_if(|(_, counted_at)| counted_at.elapsed() >= COUNT_LASTS);
        self.free_bytes.get_or_insert_with(|| ((self.count_free_bytes)(resident_bytes), Instant::now())).0
    }

    pub(crate) fn look(&mut self, pool_bytes: usize, reserved_bytes: usize) -> Verdict {
        let budget_bytes = self.budget_bytes;
        let part = |percent| budget_bytes / 100 * percent;
        let (spill_bytes, cancel_bytes, margin_bytes) =
            (part(SPILL_PERCENT), part(CANCEL_PERCENT), part(MARGIN_PERCENT));
        // What the process would hold if the whole pool were reserved.
        let at_worst = |resident: usize| resident.saturating_sub(reserved_bytes) + pool_bytes;
        let mut resident_bytes = (self.resident_bytes)();
        let pause = self.time_to_next_look(resident_bytes);
        // Free pages that the allocator keeps are no reason to spill.
        let most_bytes = spill_bytes + self.withheld_bytes;
        if at_worst(resident_bytes) > most_bytes && resident_bytes <= part(FREE_PAGES_PERCENT) {
            resident_bytes = resident_bytes.saturating_sub(self.free_bytes(resident_bytes));
        }
        let has_risen = at_worst(resident_bytes) > most_bytes || resident_bytes > cancel_bytes;
        if has_risen {
            (self.release_free_pages)();
            self.free_bytes = None;
            resident_bytes = (self.resident_bytes)();
        }
        let excess_bytes = (at_worst(resident_bytes) + margin_bytes).saturating_sub(spill_bytes);
        self.withheld_bytes = if has_risen { excess_bytes } else { excess_bytes.min(self.withheld_bytes) };
        let now = Instant::now();
        self.due_at = now + pause;

        let cancel_largest =
            resident_bytes > cancel_bytes && self.canceled_at.is_none_or(|at| at.elapsed() >= CANCEL_EVERY);
        if cancel_largest {
            self.canceled_at = Some(now);
        }
        Verdict { withheld_bytes: self.withheld_bytes, stop_admitting: resident_bytes > spill_bytes, cancel_largest }
    }
}

impl std::fmt::Debug for Backstop {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Backstop({} bytes)", self.budget_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A budget of 100, of which the pool is 50 and 20 are reserved. `resident` is what the kernel says, in turn.
    fn look(resident: &'static [usize]) -> (usize, bool, bool) {
        let mut resident = resident.iter();
        let verdict = Backstop::new(100, move || *resident.next().unwrap(), || {}).look(50, 20);
        (verdict.withheld_bytes, verdict.stop_admitting, verdict.cancel_largest)
    }

    #[test]
    fn the_steps_come_in_order_and_free_pages_set_off_none() {
        assert_eq!(look(&[50]), (0, false, false));
        assert_eq!(look(&[99, 40]), (0, false, false));
        assert_eq!(look(&[60, 60]), (15, false, false));
        assert_eq!(look(&[85, 85]), (40, true, false));
        assert_eq!(look(&[95, 95]), (50, true, true));
    }

    #[test]
    fn looks_are_rare_only_while_the_threads_could_not_fill_the_budget_between_two() {
        let millis = |threads, resident_mib: usize| {
            let backstop = Backstop::new(128 << 20, || 0, || {}).for_threads(threads);
            backstop.time_to_next_look(resident_mib << 20).as_millis()
        };
        assert_eq!([20, 45, 90, 100, 120].map(|resident| millis(1, resident)), [8, 8, 3, 1, 1]);
        assert_eq!([4, 32].map(|threads| millis(threads, 45)), [5, 1]);
    }

    #[test]
    fn free_pages_stay_until_the_process_nears_its_budget() {
        let is_released = |resident: usize, count_free_bytes| {
            thread_local!(static IS_RELEASED: std::cell::Cell<bool> = const { std::cell::Cell::new(false) });
            Backstop { count_free_bytes, ..Backstop::new(100, move || resident, || IS_RELEASED.set(true)) }
                .look(50, 20);
            IS_RELEASED.take()
        };
        assert_eq!([is_released(70, |_| 25), is_released(70, |_| 15), is_released(71, |_| 25)], [false, true, true]);
    }
}
