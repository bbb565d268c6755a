//! Ties work to the statement that it is done for, so that its allocations are charged and it can be stopped.
//!
//! Dropping a future stops work only where it waits. So whatever can grow or run long without waiting calls `check`.

use std::{
    cell::{Cell, RefCell},
    future::poll_fn,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::Poll,
};

use arrow::array::RecordBatch;
use futures::task::AtomicWaker;
use model::{Error, Result, SqlState, interrupt};
use parking_lot::Mutex;

use crate::{
    Account, batch_bytes,
    ceiling::{self, Asked},
    crowding, overstay, tenants,
};

/// For loops whose steps take a few nanoseconds each.
const STEPS_PER_CHECK: usize = 1024;

/// An alarm may take a lock and read the clock, which costs more than most steps of planning. But one such step may also
/// take a millisecond, if it compares thousands of columns with each other.
const POLLS_PER_CHECK: usize = 32;

/// A stack grows without a call of the allocator. So recursion asks for room each time that it is this much deeper.
const STACK_STEP_BYTES: usize = 128 << 10;

/// A step that allocates no more than this fits between the ceiling and even the smallest budget, and need not ask first.
const SMALL_STEP_BYTES: usize = 2 << 20;

/// An encoder, for one, sorts the rows into a copy, and compresses that into a buffer that doubles as it grows.
const COPIES_PER_STEP: usize = 3;

/// A step also makes hashes and positions for the rows, however narrow they are, and some arrays for each column.
const SCRATCH_BYTES_PER_ROW: usize = 16;
const SCRATCH_BYTES_PER_COLUMN: usize = 1 << 10;

/// A statement's work on one node, on however many threads.
#[derive(Clone)]
pub struct Watch(pub(crate) Arc<State>);

type Alarm = Box<dyn FnMut(usize) -> Result<()> + Send>;

pub(crate) struct State {
    pub account: Account,
    alarm: Option<Mutex<Alarm>>,
    held_bytes: AtomicUsize,
    reason: OnceLock<Error>,
    owner: AtomicWaker,
}

thread_local!(static CURRENT: RefCell<Option<Watch>> = const { RefCell::new(None) });

/// An observer reads the clock, which costs several times what a check does.
const CHECKS_PER_OBSERVATION: u32 = 8;

type Observer = Box<dyn FnMut()>;

thread_local! {
    static CHECKS_IN_TURN: Cell<u32> = const { Cell::new(0) };
    static NEW_OBSERVER: RefCell<Option<Box<dyn Fn() -> Observer>>> = const { RefCell::new(None) };
    static OBSERVER: RefCell<Option<Observer>> = const { RefCell::new(None) };
}

/// A *turn* is a thread's work for a statement between two waits. From now on, each turn of this thread that makes more
/// than a few checks gets an observer, which is called every few checks and dropped when the turn ends.
pub fn observe_turns(new_observer: impl Fn() -> Observer + 'static) {
    NEW_OBSERVER.set(Some(Box::new(new_observer)));
}

#[inline(never)]
fn observe() {
    NEW_OBSERVER.with_borrow(|new| {
        new.iter().for_each(|new| OBSERVER.with_borrow_mut(|observer| observer.get_or_insert_with(new)()));
    });
}

/// Fails if the statement that this thread works for must stop: it was canceled or timed out, its client has left, or
/// the node has no memory for it. It takes a few nanoseconds, and succeeds if the thread works for no statement.
///
/// Once it has failed it always will, so an error that is ignored only delays the stop.
#[inline]
pub fn check() -> Result<()> {
    CURRENT.with_borrow(|current| current.as_ref().map_or(Ok(()), Watch::check))
}

/// `check` for a loop whose steps are too short even for that. `step` counts them.
#[inline]
pub fn check_every(step: usize) -> Result<()> {
    if step % STEPS_PER_CHECK == STEPS_PER_CHECK - 1 { check() } else { Ok(()) }
}

/// A check before a step that may allocate `bytes` without another. It also fails if the node has no room for them.
#[inline]
pub fn check_room(bytes: usize) -> Result<()> {
    check()?;
    if bytes <= SMALL_STEP_BYTES {
        return Ok(());
    }
    current().inspect(|watch| _ = watch.0.account.governor().recall_loans(bytes));
    if ceiling::ask_ahead(bytes) { Ok(()) } else { check() }
}

/// `check_room` for whatever an operator, an encoder or a spill does with a batch. A row cannot be cut, so a batch of one
/// row may be of any size.
pub fn check_room_for(batch: &RecordBatch) -> Result<()> {
    let scratch_bytes = SCRATCH_BYTES_PER_ROW * batch.num_rows() + SCRATCH_BYTES_PER_COLUMN * batch.num_columns();
    check_room(COPIES_PER_STEP * batch_bytes(batch) + scratch_bytes)
}

/// `Watch::run` for the statement that this thread works for, if any. It is for long steps that poll but never check.
pub fn interruptible<T>(work: impl FnOnce() -> T) -> Result<T> {
    match current() {
        Some(watch) => watch.run(|| Ok(work())),
        None => Ok(work()),
    }
}

/// The statement that this thread works for.
pub(crate) fn current() -> Option<Watch> {
    CURRENT.with_borrow(Clone::clone)
}

impl Account {
    /// Near the budget, the backstop stops all watches of the account that holds most.
    pub fn watch(&self) -> Watch {
        Watch::new(self, None)
    }

    /// Every check also asks `alarm`, and tells it how many bytes the work holds.
    pub fn watch_with(&self, alarm: impl FnMut(usize) -> Result<()> + Send + 'static) -> Watch {
        Watch::new(self, Some(Box::new(alarm)))
    }
}

impl Watch {
    fn new(account: &Account, alarm: Option<Alarm>) -> Self {
        let state = Arc::new(State {
            account: account.clone(),
            alarm: alarm.map(Mutex::new),
            held_bytes: AtomicUsize::new(0),
            reason: OnceLock::new(),
            owner: AtomicWaker::new(),
        });
        account.add_watch(Arc::downgrade(&state));
        Self(state)
    }

    /// Runs work that never waits. Within it `model::interrupt::poll` is a check too, which stops it by unwinding.
    pub fn run<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let (mut polls, mut stack_bytes) = (0_usize, 0_usize);
        let poll = move || {
            polls += 1;
            // It follows the stack back too, since the next descent may be on a new one.
            let now_bytes = interrupt::stack_bytes();
            if now_bytes.abs_diff(stack_bytes) > STACK_STEP_BYTES {
                if now_bytes > stack_bytes {
                    ceiling::ask_ahead(STACK_STEP_BYTES);
                }
                stack_bytes = now_bytes;
            }
            if ceiling::has_asked() || polls.is_multiple_of(POLLS_PER_CHECK) { check() } else { Ok(()) }
        };
        let _turn = Turn::start(self);
        let outcome = self.check().and_then(|()| interrupt::watched(poll, work));
        self.check().and(outcome)
    }

    /// Runs `work` for this statement whenever it is polled. Work that was stopped never succeeds.
    pub fn over<T, F: Future<Output = Result<T>>>(&self, work: F) -> impl Future<Output = Result<T>> + use<T, F> {
        poll_for(Some(self.clone()), work)
    }

    /// The first reason stands. Work that is waiting is not woken: its owner hears `stopped`, and drops it.
    pub fn stop(&self, reason: Error) {
        self.0.reason.get_or_init(|| reason);
        self.0.owner.wake();
    }

    /// Only one task may wait for this.
    pub async fn stopped(&self) -> Error {
        poll_fn(|context| {
            self.0.owner.register(context.waker());
            self.0.reason.get().cloned().map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }

    /// For the owner of tasks, which go on to their next wait even when they are aborted.
    pub fn stop_on_drop(&self) -> StopOnDrop {
        StopOnDrop(self.clone())
    }

    /// What its threads have allocated and not freed, as of their last checks.
    pub fn held_bytes(&self) -> usize {
        self.0.held_bytes.load(Relaxed)
    }

    pub(crate) fn is_stopped(&self) -> bool {
        self.0.reason.get().is_some()
    }

    #[inline]
    fn check(&self) -> Result<()> {
        if ceiling::has_asked() || self.0.alarm.is_some() {
            self.look();
        }
        let checks = CHECKS_IN_TURN.get().wrapping_add(1);
        CHECKS_IN_TURN.set(checks);
        if checks.is_multiple_of(CHECKS_PER_OBSERVATION) {
            observe();
        }
        self.0.reason.get().map_or(Ok(()), |reason| Err(reason.clone()))
    }

    #[inline(never)]
    fn look(&self) {
        if self.charge() == Asked::Granted {
            self.0.account.governor().look();
        }
        if let Some(Err(reason)) = self.0.alarm.as_ref().map(|alarm| alarm.lock()(self.held_bytes())) {
            self.stop(reason);
        }
    }

    fn charge(&self) -> Asked {
        let (grown_bytes, asked) = ceiling::take_growth();
        if grown_bytes != 0 {
            // It may free what others allocated, which earns it no credit.
            self.0.held_bytes.update(Relaxed, Relaxed, |held| held.saturating_add_signed(grown_bytes));
        }
        if asked == Asked::Refused && !self.is_stopped() {
            let error = out_of_memory("A node had no room for what this statement needed next.");
            self.stop(crowding::marked(error, self.0.account.is_crowded(self.held_bytes())));
        }
        asked
    }
}

pub(crate) fn out_of_memory(detail: &str) -> Error {
    Error::new(SqlState::OUT_OF_MEMORY, "out of memory")
        .with_detail(detail)
        .with_hint("Simplify the statement, run it when the cluster is less busy, or give the nodes more memory.")
}

/// `poll_for` as a whole task, which also takes turns with other tenants' tasks.
pub(crate) fn task_for<T: Send + 'static>(
    watch: Option<Watch>,
    work: impl Future<Output = Result<T>> + Send + 'static,
) -> impl Future<Output = Result<T>> {
    let account = watch.as_ref().map(|watch| &watch.0.account);
    let tenancy = account.and_then(Account::tenancy);
    let allowance = account.filter(|_| tenancy.is_none()).and_then(Account::allowance);
    overstay::within(allowance, tenants::in_turns(tenancy, poll_for(watch, work)))
}

fn poll_for<T>(watch: Option<Watch>, work: impl Future<Output = Result<T>>) -> impl Future<Output = Result<T>> + Unpin {
    let mut work = Some(Box::pin(work));
    poll_fn(move |context| {
        let running = work.as_mut().expect("it is not polled after it has failed").as_mut();
        let Some(watch) = &watch else { return running.poll(context) };
        let _turn = Turn::start(watch);
        let polled = watch.check().and_then(|()| interrupt::caught(|| running.poll(context)));
        watch.check().and(polled).unwrap_or_else(|reason| {
            // Other threads may be waiting for this memory until the turn ends.
            work = None;
            Poll::Ready(Err(reason))
        })
    })
}

/// While it lives, the thread works for one statement.
struct Turn {
    outer: Option<Watch>,
}

impl Turn {
    fn start(watch: &Watch) -> Self {
        Self { outer: switch_to(Some(watch.clone())) }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        switch_to(self.outer.take());
    }
}

fn switch_to(next: Option<Watch>) -> Option<Watch> {
    let is_watched = next.is_some();
    let last = CURRENT.replace(next);
    match &last {
        Some(last) => _ = last.charge(),
        None => _ = ceiling::take_growth(),
    }
    ceiling::set_watched(is_watched);
    if !is_watched && CHECKS_IN_TURN.take() >= CHECKS_PER_OBSERVATION {
        OBSERVER.take();
    }
    last
}

pub struct StopOnDrop(Watch);

impl Drop for StopOnDrop {
    fn drop(&mut self) {
        self.0.stop(Error::new(SqlState::QUERY_CANCELED, "the statement has ended"));
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, executor::block_on};

    use super::*;
    use crate::{Governor, allocating, freed};

    fn account() -> Account {
        Governor::new(1 << 20, std::env::temp_dir()).unwrap().account()
    }

    #[test]
    fn each_statement_is_charged_for_its_own_turns_on_any_thread() {
        let (outer, inner) = (account().watch(), account().watch());
        let grow = |bytes| {
            allocating(bytes);
            Ok(())
        };
        grow(1).unwrap();
        let spawned = outer.run(|| {
            grow(1000)?;
            inner.run(|| grow(50))?;
            freed(300);
            Ok(poll_for(current(), async move { grow(20) }))
        });
        std::thread::spawn(|| block_on(spawned.unwrap())).join().unwrap().unwrap();
        assert_eq!((outer.held_bytes(), inner.held_bytes()), (720, 50));
    }

    #[test]
    fn a_loop_that_never_waits_ends_when_its_owner_goes() {
        let (watch, (started, has_started)) = (account().watch(), std::sync::mpsc::sync_channel(0));
        let owner = watch.stop_on_drop();
        let work = watch.over(async move {
            started.send(()).unwrap();
            std::iter::repeat_with(check).collect::<Result<()>>()
        });
        let worker = std::thread::spawn(|| block_on(work));
        has_started.recv().unwrap();
        drop(owner);
        assert_eq!(worker.join().unwrap().unwrap_err().state, SqlState::QUERY_CANCELED);
        assert!(check().is_ok());
    }

    #[test]
    fn work_that_ignores_a_failed_check_fails_all_the_same() {
        let watch = account().watch_with(|held_bytes| if held_bytes > 10 { Err(out_of_memory("")) } else { Ok(()) });
        let careless = async {
            allocating(11);
            let seen = check().is_err();
            freed(11);
            Ok(seen)
        };
        assert_eq!(block_on(watch.over(careless)).unwrap_err().state, SqlState::OUT_OF_MEMORY);
        assert!(watch.stopped().now_or_never().is_some());
    }

    #[test]
    fn recursion_that_allocates_nothing_asks_for_room_all_the_same() {
        const FRAME_BYTES: usize = 200 << 10;
        fn descend(levels: usize) {
            let frame = std::hint::black_box([0_u8; FRAME_BYTES]);
            interrupt::poll();
            if levels > 1 {
                descend(levels - 1);
            }
            std::hint::black_box(&frame);
        }
        let checks_in = |levels| {
            let checks = Arc::new(AtomicUsize::new(0));
            let counted = checks.clone();
            let watch = account().watch_with(move |_| {
                counted.fetch_add(1, Relaxed);
                Ok(())
            });
            let work = move || {
                watch.run(|| {
                    descend(levels);
                    Ok(())
                })
            };
            std::thread::Builder::new().stack_size(16 << 20).spawn(work).unwrap().join().unwrap().unwrap();
            checks.load(Relaxed)
        };
        assert!(checks_in(12) > checks_in(1) + 4);
    }
}
