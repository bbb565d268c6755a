//! Shares the session threads among users.
//!
//! A session may compute for minutes without a wait, and nothing can take its thread from it. So it needs a *turn* for each
//! stretch of work between two waits, and no user gets as many turns at once as there are threads.

use std::{
    collections::HashMap,
    future::poll_fn,
    pin::pin,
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
    sync::{Semaphore, SemaphorePermit},
    time::timeout,
};

use crate::Engine;

/// Beyond those that one user may take: one for the other users, one for admins, and one that no session gets. That one
/// fires timers, keeps admission tickets and answers the probes, so no crowd of users makes the node seem stuck.
pub const SPARE_SESSION_THREADS: usize = 3;

/// A user none of whose sessions has got a turn for this long gives up their admission tickets until one does.
const HELD_UP_AFTER: Duration = Duration::from_secs(2);

pub struct Turns {
    per_user: usize,
    /// In the order of asking. Only those ask who are within their user's share, so users take turns.
    common: Semaphore,
    for_admins: Semaphore,
    shares: Mutex<HashMap<String, Weak<Share>>>,
}

struct Share {
    user: String,
    catalog: Catalog,
    turns: Semaphore,
    begun: AtomicU64,
    is_held_up: AtomicBool,
}

impl Turns {
    pub fn new(per_user: usize) -> Self {
        Self { per_user, common: Semaphore::new(per_user + 1), for_admins: Semaphore::new(1), shares: Mutex::default() }
    }

    fn share_of(&self, user: &str, catalog: &Catalog) -> Arc<Share> {
        let mut shares = self.shares.lock();
        shares.get(user).and_then(Weak::upgrade).unwrap_or_else(|| {
            let (turns, (begun, is_held_up)) = (Semaphore::new(self.per_user), Default::default());
            let share = Arc::new(Share { user: user.into(), catalog: catalog.clone(), turns, begun, is_held_up });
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
            loop {
                let own = share.turns.try_acquire().ok();
                let turn = match own.and_then(|own| Some((own, engine.turns.common.try_acquire().ok()?))) {
                    Some(turn) => turn,
                    None => Box::pin(engine.wait_for_turn(&login, &share)).await,
                };
                share.begun.fetch_add(1, SeqCst);
                share.go_on();
                if let Poll::Ready(outcome) = poll_fn(|context| Poll::Ready(work.as_mut().poll(context))).await {
                    return outcome;
                }
                drop(turn);
                // `work` has this task's waker.
                futures::pending!();
            }
        }
    }

    async fn wait_for_turn<'a>(
        &'a self,
        login: &Login,
        share: &'a Share,
    ) -> (SemaphorePermit<'a>, SemaphorePermit<'a>) {
        let mut turn = pin!(async {
            let own = share.turns.acquire().await;
            let thread = tokio::select! {
                biased;
                thread = self.turns.common.acquire() => thread,
                Some(thread) = async {
                    login.require(self.authenticator(), Right::Admin).ok()?;
                    Some(self.turns.for_admins.acquire().await)
                } => thread,
            };
            own.ok().zip(thread.ok()).expect("they are never closed")
        });
        loop {
            let begun = share.begun.load(SeqCst);
            if let Ok(turn) = timeout(HELD_UP_AFTER, &mut turn).await {
                return turn;
            }
            if share.begun.load(SeqCst) == begun {
                // In this order, the turn that this waiter gets in the end undoes both.
                share.catalog.set_held_up(&share.user, true);
                share.is_held_up.store(true, SeqCst);
            }
        }
    }
}

impl Share {
    fn go_on(&self) {
        if self.is_held_up.swap(false, SeqCst) {
            self.catalog.set_held_up(&self.user, false);
        }
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.go_on();
    }
}
