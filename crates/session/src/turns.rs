//! Shares the session threads among users.
//!
//! A session may compute for minutes without a wait, and nothing can take its thread from it. So it needs a *turn* for each
//! stretch of work between two waits, and no user gets as many turns at once as there are threads.
//!
//! Several users could still take them all. So when none is left, a thread that has computed for long leaves the pool, and a new
//! one serves the next user. Its turn then counts only against its own user.
//!
//! A statement must be able to end while its user's other sessions have all of those turns. So a session that is between statements,
//! or whose work is `in_turn`, also gets *brief* turns. In those it reads a message, notices that it is canceled and says so.

use std::{
    cell::{Cell, RefCell},
    collections::HashMap,
    future::poll_fn,
    pin::{Pin, pin},
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    task::Poll,
    time::Duration,
};

use access::Login;
use catalog::Catalog;
use model::Right;
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit},
    time::timeout,
};

use crate::Engine;

/// Beyond those that one user may take: one for the other users, one for admins, one for brief turns, and one that no session
/// gets. That one fires timers, keeps admission tickets and answers the probes, so no crowd of users makes the node seem stuck.
pub const SPARE_SESSION_THREADS: usize = 4;

/// Threads that may be outside the pool, for each that one user may take. So this many users and one more leave a turn for others.
pub const LONG_SESSION_TURNS_PER_THREAD: usize = 8;

/// A user none of whose sessions has got a turn for this long gives up their admission tickets until one does.
const HELD_UP_AFTER: Duration = Duration::from_secs(2);

/// What a session will do when it is next polled.
#[derive(Clone, Copy, PartialEq)]
enum Next {
    /// Anything, so it must have a turn.
    Work,
    /// Work that waits for a turn by itself, unless it has been stopped.
    WorkInTurn,
    Brief,
}

struct Polled {
    /// None in a brief turn.
    thread: Option<RefCell<Thread>>,
    next: Cell<Next>,
}

/// A turn's place in the pool, or outside it.
struct Thread {
    engine: Arc<Engine>,
    place: OwnedSemaphorePermit,
    is_outside: bool,
}

tokio::task_local!(static POLLED: Polled);

/// Polls `work` only in a full turn. Put it inside whatever stops the work, which then needs only a brief one.
pub fn in_turn<F: Future>(work: F) -> impl Future<Output = F::Output> {
    let mut work = Box::pin(work);
    poll_fn(move |context| {
        let has_turn = POLLED.try_with(|polled| polled.thread.is_some()).unwrap_or(true);
        let outcome = if has_turn { work.as_mut().poll(context) } else { Poll::Pending };
        expect(if outcome.is_ready() { Next::Work } else { Next::WorkInTurn });
        outcome
    })
}

/// A frontend says with this that the session does nothing long before it next calls a `Session`.
pub fn between_statements() {
    expect(Next::Brief);
}

/// For a session thread that has computed for long. If this is true, the caller must let a new thread take its place in the pool.
pub fn give_up_session_thread() -> bool {
    let give_up = |thread: &RefCell<Thread>| {
        let Thread { engine, place, is_outside } = &mut *thread.borrow_mut();
        if !*is_outside
            && engine.turns.common.available_permits() == 0
            && let Ok(outside) = engine.turns.outside.clone().try_acquire_owned()
        {
            (*place, *is_outside) = (outside, true);
        }
        *is_outside
    };
    POLLED.try_with(|polled| polled.thread.as_ref().is_some_and(give_up)).unwrap_or(false)
}

fn expect(next: Next) {
    POLLED.try_with(|polled| polled.next.set(next)).ok();
}

pub struct Turns {
    per_user: usize,
    /// In the order of asking. Only those ask who are within their user's share, so users take turns.
    common: Arc<Semaphore>,
    for_admins: Arc<Semaphore>,
    outside: Arc<Semaphore>,
    brief: Semaphore,
    shares: Mutex<HashMap<String, Weak<Share>>>,
}

struct Share {
    user: String,
    catalog: Catalog,
    turns: Semaphore,
    brief: Semaphore,
    begun: AtomicU64,
    is_held_up: AtomicBool,
}

impl Turns {
    pub fn new(per_user: usize) -> Self {
        let places = [per_user + 1, 1, LONG_SESSION_TURNS_PER_THREAD * per_user];
        let [common, for_admins, outside] = places.map(|places| Arc::new(Semaphore::new(places)));
        Self { per_user, common, for_admins, outside, brief: Semaphore::new(1), shares: Mutex::default() }
    }

    fn share_of(&self, user: &str, catalog: &Catalog) -> Arc<Share> {
        let mut shares = self.shares.lock();
        shares.get(user).and_then(Weak::upgrade).unwrap_or_else(|| {
            let ([turns, brief], (begun, is_held_up)) = ([self.per_user, 1].map(Semaphore::new), Default::default());
            let share =
                Arc::new(Share { user: user.into(), catalog: catalog.clone(), turns, brief, begun, is_held_up });
            shares.retain(|_, share| share.strong_count() > 0);
            shares.insert(user.into(), Arc::downgrade(&share));
            share
        })
    }
}

impl Engine {
    /// Runs `work` only in its user's turns. All that a frontend gives to the session threads goes through here.
    pub fn in_turns<T, F: Future<Output = T>>(
        self: &Arc<Self>,
        login: Login,
        work: F,
    ) -> impl Future<Output = T> + use<T, F> {
        let (engine, mut work) = (self.clone(), Box::pin(work));
        async move {
            let share = engine.turns.share_of(login.name(), engine.catalog());
            let mut next = Next::Work;
            loop {
                let own = share.turns.try_acquire().ok();
                let turn = match own.and_then(|own| Some((own, engine.turns.common.clone().try_acquire_owned().ok()?)))
                {
                    Some(turn) => Ok(turn),
                    None => {
                        let either = async {
                            tokio::select! {
                                biased;
                                turn = engine.wait_for_turn(&login, &share) => Ok(turn),
                                outcome = engine.take_brief_turns(&share, work.as_mut(), &mut next) => Err(outcome),
                            }
                        };
                        Box::pin(either).await
                    }
                };
                let outcome = match turn {
                    Ok((_own, place)) => {
                        share.begun.fetch_add(1, SeqCst);
                        share.go_on();
                        let thread = Thread { engine: engine.clone(), place, is_outside: false };
                        poll_once(work.as_mut(), Some(thread), &mut next).await
                    }
                    Err(outcome) => outcome,
                };
                if let Poll::Ready(outcome) = outcome {
                    return outcome;
                }
                // `work` has this task's waker.
                futures::pending!();
            }
        }
    }

    /// Polls `work` whenever it is woken, until it has no use for a full turn.
    async fn take_brief_turns<F: Future>(
        &self,
        share: &Share,
        mut work: Pin<&mut F>,
        next: &mut Next,
    ) -> Poll<F::Output> {
        while *next != Next::Work {
            let turn = (share.brief.acquire().await, self.turns.brief.acquire().await);
            let outcome = poll_once(work.as_mut(), None, next).await;
            drop(turn);
            if outcome.is_ready() || *next == Next::Brief {
                return outcome;
            }
            futures::pending!();
        }
        std::future::pending().await
    }

    async fn wait_for_turn<'a>(
        &'a self,
        login: &Login,
        share: &'a Share,
    ) -> (SemaphorePermit<'a>, OwnedSemaphorePermit) {
        let mut turn = pin!(async {
            let own = share.turns.acquire().await;
            let thread = tokio::select! {
                biased;
                thread = self.turns.common.clone().acquire_owned() => thread,
                Some(thread) = async {
                    login.require(self.authenticator(), Right::Admin).ok()?;
                    Some(self.turns.for_admins.clone().acquire_owned().await)
                } => thread,
            };
            own.ok().zip(thread.ok()).expect("they are never closed")
        });
        let mut held_up = None;
        loop {
            let begun = share.begun.load(SeqCst);
            if let Ok(turn) = timeout(HELD_UP_AFTER, &mut turn).await {
                return turn;
            }
            if share.begun.load(SeqCst) == begun {
                held_up.get_or_insert_with(|| GoOnAtDrop(share));
                share.catalog.set_held_up(&share.user, true);
                share.is_held_up.store(true, SeqCst);
            }
        }
    }
}

async fn poll_once<F: Future>(mut work: Pin<&mut F>, mut thread: Option<Thread>, next: &mut Next) -> Poll<F::Output> {
    // `in_turn` says so again, unless it has been dropped because the statement was stopped.
    let unless_told = if *next == Next::Work { Next::Work } else { Next::Brief };
    poll_fn(|context| {
        POLLED.sync_scope(Polled { thread: thread.take().map(RefCell::new), next: unless_told.into() }, || {
            let outcome = work.as_mut().poll(context);
            *next = POLLED.with(|polled| polled.next.get());
            Poll::Ready(outcome)
        })
    })
    .await
}

/// A waiter may leave without a turn. Its user's other sessions may then be waiting for nothing but their tickets.
struct GoOnAtDrop<'a>(&'a Share);

impl Drop for GoOnAtDrop<'_> {
    fn drop(&mut self) {
        self.0.go_on();
    }
}

impl Share {
    fn go_on(&self) {
        if self.is_held_up.swap(false, SeqCst) {
            self.catalog.set_held_up(&self.user, false);
        }
    }
}
