//! Charges a thread's CPU time to whichever piece of work it is doing, such as one operator of a plan.

use std::{
    cell::{Cell, RefCell},
    future::poll_fn,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use nix::libc;

/// Reading a thread's CPU time is a system call. Reading the wall clock is not, but it also counts the time for which
/// the thread was off its core. So the wall clock stands in only for steps shorter than this (journal 1121).
const LONGEST_ESTIMATED_STEP: Duration = Duration::from_micros(200);

/// And for no more than this much of them in a row (journal 3242).
const TRUE_READING_EVERY: Duration = Duration::from_millis(2);

/// The CPU time of one piece of work, on however many threads. Tasks that the work spawns for its `Caller` count too.
///
/// Meters nest, and time goes only to the innermost. So an operator is not charged for polling its inputs.
#[derive(Clone, Default)]
pub struct CpuMeter(Arc<AtomicU64>);

thread_local! {
    static CURRENT: RefCell<Option<CpuMeter>> = const { RefCell::new(None) };
    /// When the thread's CPU time was last read, and what it was.
    static TRUE_READING: Cell<(Instant, Duration)> = Cell::new((Instant::now(), thread_cpu_time()));
    static ESTIMATED_AT: Cell<Instant> = Cell::new(Instant::now());
    static CHARGED_UNTIL: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

impl CpuMeter {
    /// A step that is under way is not counted until it ends, or enters another meter.
    pub fn used(&self) -> Duration {
        Duration::from_nanos(self.0.load(Relaxed))
    }

    pub fn run<T>(&self, work: impl FnOnce() -> T) -> T {
        let _outer = Outer(switch_to(Some(self.clone())));
        work()
    }

    /// Charges every poll of `work`.
    pub fn over<F: Future>(&self, work: F) -> impl Future<Output = F::Output> + use<F> {
        poll_under(Some(self.clone()), work)
    }
}

/// Charges `work` to the meter that this thread is under now, if any, wherever it is polled later.
pub(crate) fn inherited<F: Future>(work: F) -> impl Future<Output = F::Output> {
    poll_under(current(), work)
}

pub(crate) fn inherited_blocking<T>(work: impl FnOnce() -> T) -> impl FnOnce() -> T {
    let meter = current();
    move || run_under(meter.as_ref(), work)
}

fn current() -> Option<CpuMeter> {
    CURRENT.with_borrow(Clone::clone)
}

fn poll_under<F: Future>(meter: Option<CpuMeter>, work: F) -> impl Future<Output = F::Output> {
    let mut work = Box::pin(work);
    poll_fn(move |context| run_under(meter.as_ref(), || work.as_mut().poll(context)))
}

fn run_under<T>(meter: Option<&CpuMeter>, work: impl FnOnce() -> T) -> T {
    match meter {
        Some(meter) => meter.run(work),
        None => work(),
    }
}

/// The meter to go back to, also when the work unwinds.
struct Outer(Option<CpuMeter>);

impl Drop for Outer {
    fn drop(&mut self) {
        switch_to(self.0.take());
    }
}

fn switch_to(next: Option<CpuMeter>) -> Option<CpuMeter> {
    let (last, now) = (CURRENT.replace(next), estimated_cpu_time());
    // A true reading may be below the estimate before it.
    let used = now.saturating_sub(CHARGED_UNTIL.replace(now));
    last.inspect(|meter| _ = meter.0.fetch_add(used.as_nanos() as u64, Relaxed))
}

pub(crate) fn estimated_cpu_time() -> Duration {
    let ((read_at, reading), now) = (TRUE_READING.get(), Instant::now());
    if now - ESTIMATED_AT.replace(now) < LONGEST_ESTIMATED_STEP && now - read_at < TRUE_READING_EVERY {
        return reading + (now - read_at);
    }
    let reading = thread_cpu_time();
    TRUE_READING.set((now, reading));
    reading
}

/// All that this thread has used. It takes a system call.
#[expect(unsafe_code, reason = "the standard library has no such clock")]
pub fn thread_cpu_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: it writes only to `time`, and leaves that as it is if it fails.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &raw mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Caller, TheNode, spawn, spawn_blocking};

    const STEP: Duration = Duration::from_millis(20);

    /// Returns what it took, which is a little more than a step.
    fn compute() -> Duration {
        let before = thread_cpu_time();
        std::iter::repeat_with(|| thread_cpu_time() - before).find(|&took| took >= STEP).unwrap()
    }

    #[track_caller]
    fn assert_used(meter: &CpuMeter, expected: Duration) {
        assert!(meter.used().abs_diff(expected) < STEP / 2, "{:?}, and not {expected:?}", meter.used());
    }

    #[test]
    fn a_meter_counts_neither_a_sleep_nor_the_work_of_a_meter_within_it() {
        let (outer, inner) = (CpuMeter::default(), CpuMeter::default());
        let (own, within) = outer.run(|| {
            std::thread::sleep(STEP);
            (compute(), inner.run(|| compute() + compute()))
        });
        compute();
        assert_used(&outer, own);
        assert_used(&inner, within);
    }

    #[tokio::test]
    async fn a_meter_counts_the_tasks_that_are_spawned_for_the_caller() {
        let meter = CpuMeter::default();
        let work = async {
            spawn(TheNode, async { compute() }).await.unwrap();
            let task = spawn(Caller, async { Ok(compute()) }).await.unwrap().unwrap();
            task + spawn_blocking(Caller, || Ok(compute())).await.unwrap().unwrap()
        };
        assert_used(&meter, meter.over(work).await);
    }
}
