//! What clients can make a node hold before the cluster has admitted them: syntax trees, the buffers of a COPY, and
//! the histories of other nodes.

use std::{
    collections::HashMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use memory::{Account, Governor, Reservation, TheNode};
use model::{Error, Result, SqlState};
use parking_lot::Mutex;
use sql::Parsed;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Grant, Quota, QuotaLimits,
    long_lines::{LineRoom, LongLines},
    statement_line::{Holder, LOOK_EVERY, Place, Standing, StatementLine},
};

/// A statement that needs no more than this never queues behind a larger one. The backstop counts what it holds.
const SMALL_STATEMENT_BYTES: usize = 400 << 10;

/// Large statements together may take this part of the pool, so that they can still be run.
const STATEMENTS_POOL_PERCENT: usize = 75;

/// One user's statements may hold all of that for ever. So after this long in line, a statement may use a spare part of the pool.
const SPARE_AFTER: Duration = Duration::from_secs(1);
const SPARE_POOL_DIVISOR: usize = 12;
const SPARE_PER_USER_POOL_DIVISOR: usize = 32;

/// One user's statements may also keep the node near its budget for ever. So after the same time, these few small ones of other
/// users go on all the same. The backstop still holds.
const PASSES: QuotaLimits = QuotaLimits { common: 0, spare: 6, spare_per_user: 2 };

/// Hundreds of small statements may be waiting, and to find who holds too much takes a look at all that run.
const LOOKS_PER_REVOCATION: u32 = 10;

/// One COPY may run for each this much of the pool. Its lines, batches and encoders come to about a third of it.
const POOL_BYTES_PER_COPY: usize = 12 << 20;

/// One of those places is spare, and so is one more, so that one user's endless COPYs cannot shut the others out.
const SPARE_COPIES: usize = 2;

/// A client that has waited this long is better off with an error, since another node may have room.
const PATIENCE: Duration = Duration::from_secs(60);

/// Statements that read the cluster's history at once. Each holds a few copies of up to 2 MiB, or a 64th of the pool.
const READERS_OF_HISTORY: QuotaLimits = QuotaLimits { common: 3, spare: 2, spare_per_user: 1 };

/// A reader that runs for longer no longer counts, or a few of them could hide every statement, themselves included.
const READER_COUNTS_FOR: Duration = Duration::from_secs(2);

pub struct RequestLimiter {
    /// One for all clients: with one each, a crowd of them would shrink every query's share to nothing.
    account: Account,
    line: StatementLine,
    spare: Quota,
    passes: Quota,
    /// Each is alive while its user has a statement on this node.
    users: Mutex<HashMap<Box<str>, Weak<()>>>,
    copies: Quota,
    long_lines: LongLines,
    readers: Quota,
}

/// For a statement's syntax tree and plan, until it is dropped.
pub struct StatementMemory {
    reservation: Reservation,
    place: Option<Place>,
    _spare: Option<Grant>,
    _user: Arc<()>,
}

impl StatementMemory {
    pub fn bytes(&self) -> usize {
        self.reservation.bytes()
    }
}

/// A place among the readers of the history, until it is dropped or has counted for long enough.
pub type Reading = AbortOnDropHandle<()>;

impl RequestLimiter {
    pub fn new(governor: &Arc<Governor>) -> Self {
        let common = (governor.pool_bytes().div_ceil(POOL_BYTES_PER_COPY) - 1).max(1);
        let copies = Quota::new(QuotaLimits { common, spare: SPARE_COPIES, spare_per_user: 1 });
        let spare = Quota::new(QuotaLimits {
            common: 0,
            spare: governor.pool_bytes() / SPARE_POOL_DIVISOR,
            spare_per_user: governor.pool_bytes() / SPARE_PER_USER_POOL_DIVISOR,
        });
        let readers = Quota::new(READERS_OF_HISTORY);
        let line = StatementLine::new(governor.pool_bytes() / 100 * STATEMENTS_POOL_PERCENT);
        let (passes, users) = (Quota::new(PASSES), Mutex::default());
        let long_lines = LongLines::new(governor.pool_bytes());
        Self { account: governor.account(), line, spare, passes, users, readers, copies, long_lines }
    }

    /// Waits until there is memory to parse and plan `text`. `revoke` must stop its statements with the error that it is given.
    /// The caller keeps `plan_bytes` up to date.
    pub async fn for_statement(
        &self,
        user: &str,
        text: &str,
        plan_bytes: Arc<AtomicUsize>,
        revoke: impl Fn(Error) + Send + Sync + 'static,
    ) -> Result<StatementMemory> {
        let (governor, mut reservation) = (self.account.governor(), self.account.reservation());
        let (bytes, most_bytes) = (sql::memory_needed(text), self.most_statement_bytes());
        if bytes > most_bytes {
            return Err(too_long());
        }
        let wait = async {
            let revoke = Box::new(move || revoke(revoked()));
            let (holder, mut _spare) = (Holder { user: user.into(), bytes, plan_bytes, revoke }, None);
            let place = if bytes > SMALL_STATEMENT_BYTES {
                let fits = |Standing { is_next, is_overdue }| {
                    let left_bytes = most_bytes.saturating_sub(self.account.used_bytes());
                    if !self.admits(user) {
                        return false;
                    } else if is_next && bytes <= left_bytes && reservation.try_grow(bytes) {
                        return true;
                    }
                    // Others' statements may never end, and they mostly hold far less than was reserved for them.
                    let overdraws = is_overdue && self.others_are_busy(user) && governor.has_headroom(bytes);
                    if overdraws {
                        reservation.resize(bytes.min(left_bytes));
                    }
                    overdraws
                };
                self.line.wait(holder, fits).await
            } else {
                _spare = self.admitted_or_passed(user, true).await;
                holder.plan_bytes.fetch_max(bytes, Relaxed);
                self.line.count(Holder { bytes: 0, ..holder })
            };
            StatementMemory { reservation, place: Some(place), _spare, _user: self.count_in(user) }
        };
        tokio::select! {
            biased;
            memory = timeout(PATIENCE, wait) => {
                memory.map_err(|_| busy("this node has no memory for another statement just now"))
            }
            memory = self.out_of_line(user, bytes) => Ok(memory),
        }
    }

    /// For a text that is too small to count, and must not wait.
    pub fn nothing(&self) -> StatementMemory {
        StatementMemory { reservation: self.account.reservation(), place: None, _spare: None, _user: Arc::default() }
    }

    /// Waits while the node is close to its budget. Whoever gets a pass may go on until that is dropped.
    pub async fn until_admitted(&self, user: &str) -> Result<Option<Grant>> {
        timeout(PATIENCE, self.admitted_or_passed(user, true)).await.map_err(|_| no_memory())
    }

    /// The same for what is too large for a pass.
    pub(crate) async fn until_admitted_in_full(&self, user: &str) -> Result<()> {
        timeout(PATIENCE, self.admitted_or_passed(user, false)).await.map(drop).map_err(|_| no_memory())
    }

    async fn admitted_or_passed(&self, user: &str, may_pass: bool) -> Option<Grant> {
        let (arrived, mut looks) = (Instant::now(), 0_u32);
        while !self.admits(user) {
            if arrived.elapsed() >= SPARE_AFTER && self.others_are_busy(user) {
                if may_pass && let Some(pass) = self.passes.try_take(user, 1) {
                    return Some(pass);
                }
                looks += 1;
                if looks.is_multiple_of(LOOKS_PER_REVOCATION) {
                    self.line.make_room(user, 0, arrived.elapsed());
                }
            }
            sleep(LOOK_EVERY).await;
        }
        None
    }

    fn admits(&self, user: &str) -> bool {
        self.account.governor().admits() && !self.line.holds_back(user)
    }

    fn others_are_busy(&self, user: &str) -> bool {
        self.users.lock().iter().any(|(other, alive)| **other != *user && alive.strong_count() > 0)
    }

    fn count_in(&self, user: &str) -> Arc<()> {
        let mut users = self.users.lock();
        users.get(user).and_then(Weak::upgrade).unwrap_or_else(|| {
            let alive = Arc::new(());
            users.retain(|_, alive| alive.strong_count() > 0);
            users.insert(user.into(), Arc::downgrade(&alive));
            alive
        })
    }

    /// Waits until the node is far enough from its budget to let a small statement in without a pass.
    pub async fn until_admitting(&self) {
        while !self.account.governor().admits() {
            sleep(LOOK_EVERY).await;
        }
    }

    async fn out_of_line(&self, user: &str, bytes: usize) -> StatementMemory {
        loop {
            sleep(SPARE_AFTER).await;
            let mut reservation = self.account.reservation();
            if self.account.governor().admits()
                && let Some(spare) = self.spare.try_take(user, bytes)
                && reservation.try_grow(bytes)
            {
                return StatementMemory { reservation, place: None, _spare: Some(spare), _user: self.count_in(user) };
            }
        }
    }

    /// Parses until `check` fails. `for_statement` only estimates. So the syntax trees are
    /// charged as they are allocated, and the reservation grows to what they took.
    pub fn parse(
        &self,
        text: &str,
        StatementMemory { reservation, place, .. }: &mut StatementMemory,
        check: impl Fn() -> Result<()> + Send + 'static,
    ) -> Result<Vec<Parsed>> {
        let most_bytes = self.most_statement_bytes();
        let alarm = move |held_bytes| if held_bytes > most_bytes { Err(too_long()) } else { check() };
        let watch = self.account.governor().account().watch_with(alarm);
        let statements = watch.run(|| sql::parse(text))?;
        if watch.held_bytes() > reservation.bytes().max(SMALL_STATEMENT_BYTES) {
            reservation.resize(watch.held_bytes());
            place.iter().for_each(|place| place.resize(watch.held_bytes()));
        }
        Ok(statements)
    }

    pub fn most_statement_bytes(&self) -> usize {
        self.account.governor().pool_bytes() / 100 * STATEMENTS_POOL_PERCENT
    }

    /// Runs `gather` once there is a place.
    pub async fn for_history(&self, user: &str, gather: impl Future<Output = Result<()>>) -> Result<Reading> {
        let place = timeout(PATIENCE, self.readers.take(user, 1)).await;
        let place = place.map_err(|_| busy("too many statements read the history"))?;
        gather.await?;
        let keep = async move {
            sleep(READER_COUNTS_FOR).await;
            drop(place);
        };
        Ok(AbortOnDropHandle::new(memory::spawn(TheNode, keep)))
    }

    pub fn is_full_of_copies(&self) -> bool {
        self.copies.is_full()
    }

    pub fn for_long_lines<'a>(&'a self, user: &'a str) -> LineRoom<'a> {
        self.long_lines.room(user)
    }

    pub async fn for_copy(&self, user: &str) -> Result<Grant> {
        let place = timeout(PATIENCE, self.copies.take(user, 1)).await;
        place.map_err(|_| busy("this node is receiving too many COPY statements"))
    }
}

fn revoked() -> Error {
    Error::new(SqlState::OUT_OF_MEMORY, "canceling statement, because another user's is waiting for its memory")
        .with_detail("One user's statements held more than half of this node's memory for parsing and planning.")
        .with_hint("Load many rows or keys into a table with COPY, or connect to another node.")
}

fn too_long() -> Error {
    Error::new(SqlState::STATEMENT_TOO_COMPLEX, "statement is too long for this node's memory")
        .with_hint("Load many rows or keys into a table with COPY, or give the nodes more memory.")
}

fn no_memory() -> Error {
    busy("this node has no memory just now")
}

fn busy(message: &str) -> Error {
    Error::new(SqlState::OUT_OF_MEMORY, message).with_hint("Try again later, or connect to another node.")
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_user_whose_copies_never_end_leaves_a_place_for_another_s() {
        let limiter = RequestLimiter::new(&Governor::new(64 << 20, std::env::temp_dir()).unwrap());
        let hog = Vec::from_iter(std::iter::from_fn(|| limiter.for_copy("hog").now_or_never()));
        assert!(hog.len() == 6 && limiter.is_full_of_copies());
        assert!(limiter.for_copy("ann").now_or_never().is_some_and(|place| place.is_ok()));
    }
}
