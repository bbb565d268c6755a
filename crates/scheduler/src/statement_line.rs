//! Shares the memory for large statements among users.
//!
//! Each user's statements wait in the order of their arrival, and only the first of them competes with other users'. A statement
//! may run for ever, so waiting alone is not enough: a user who keeps more than half of the memory from another loses a statement.

use std::{
    collections::{BTreeMap, HashMap},
    ops::Range,
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// Memory comes back from running queries batch by batch, and nobody announces it.
pub const LOOK_EVERY: Duration = Duration::from_millis(5);

/// A waiter that has not looked for this long gets no thread, and holds up nobody.
const ABSENT_AFTER: Duration = Duration::from_secs(1);

/// During this part of its wait, the statement of a user who holds nothing goes first, however large it is. Otherwise smaller
/// ones could pass it for ever. It ends, since the statement may never fit.
const GOES_FIRST: Range<Duration> = Duration::from_secs(2)..Duration::from_secs(7);

/// Long enough for an ordinary large statement to end by itself.
const REVOKE_AFTER: Duration = Duration::from_secs(10);

/// Stops the statement that holds the memory.
pub type Revoke = Arc<dyn Fn() + Send + Sync>;

pub struct StatementLine {
    limit_bytes: usize,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    last_id: u64,
    queues: HashMap<Arc<str>, Weak<tokio::sync::Mutex<()>>>,
    /// The first waiter of each user, with when it last looked. The least rank goes first.
    waiters: BTreeMap<u64, (usize, Instant)>,
    /// All but those that have been revoked.
    holders: BTreeMap<u64, Holder>,
}

struct Holder {
    user: Arc<str>,
    bytes: usize,
    revoke: Revoke,
}

/// A statement that waits for its memory, and then holds it until this is dropped.
pub struct Place {
    id: u64,
    state: Arc<Mutex<State>>,
}

impl StatementLine {
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, state: Arc::default() }
    }

    /// Waits until it is the statement's turn, and `try_reserve` succeeds.
    pub async fn wait(&self, user: &str, bytes: usize, revoke: Revoke, mut try_reserve: impl FnMut() -> bool) -> Place {
        let (user, arrived) = (Arc::<str>::from(user), Instant::now());
        let (id, queue) = self.state.lock().arrive(&user);
        let (place, _first) = (Place { id, state: self.state.clone() }, queue.lock().await);
        loop {
            let (is_next, revoked) = self.state.lock().look(id, &user, bytes, arrived.elapsed(), self.limit_bytes);
            revoked.inspect(|holder| (holder.revoke)());
            if is_next && try_reserve() {
                let mut state = self.state.lock();
                state.waiters.remove(&id);
                state.holders.insert(id, Holder { user, bytes, revoke });
                drop(state);
                return place;
            }
            sleep(LOOK_EVERY).await;
        }
    }
}

impl State {
    fn arrive(&mut self, user: &Arc<str>) -> (u64, Arc<tokio::sync::Mutex<()>>) {
        self.queues.retain(|_, queue| queue.strong_count() > 0);
        let queue = self.queues.get(user).and_then(Weak::upgrade).unwrap_or_default();
        self.queues.insert(user.clone(), Arc::downgrade(&queue));
        self.last_id += 1;
        (self.last_id, queue)
    }

    /// Says whether no other waiter goes before this one, and which holder must make room for it.
    fn look(
        &mut self,
        id: u64,
        user: &str,
        bytes: usize,
        waited: Duration,
        limit_bytes: usize,
    ) -> (bool, Option<Holder>) {
        let mut held = BTreeMap::<&str, usize>::new();
        self.holders.values().for_each(|holder| *held.entry(&holder.user).or_default() += holder.bytes);
        let own_bytes = held.get(user).copied().unwrap_or(0);
        let rank = if own_bytes == 0 && GOES_FIRST.contains(&waited) { 0 } else { own_bytes + bytes };
        self.waiters.insert(id, (rank, Instant::now()));
        let mut present = self.waiters.iter().filter(|(_, (_, looked))| looked.elapsed() < ABSENT_AFTER);
        let is_next = present.all(|(other, (other_rank, _))| (rank, id) <= (*other_rank, *other));

        let is_unfair = |holder: &Holder| held[&*holder.user] > (limit_bytes / 2).max(own_bytes + bytes);
        let unfair = self.holders.iter().filter(|(_, holder)| waited >= REVOKE_AFTER && is_unfair(holder));
        let largest = unfair.max_by_key(|(_, holder)| holder.bytes).map(|(id, _)| *id);
        (is_next, largest.and_then(|id| self.holders.remove(&id)))
    }
}

impl Place {
    /// For a statement that took more than was estimated.
    pub fn resize(&self, bytes: usize) {
        self.state.lock().holders.entry(self.id).and_modify(|holder| holder.bytes = bytes);
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut state = self.state.lock();
        state.waiters.remove(&self.id);
        state.holders.remove(&self.id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_user_with_more_than_half_and_more_than_the_waiter_loses_a_statement() {
        for (held, user, wanted, is_revoked) in
            [(90, "ann", 20, true), (90, "hog", 20, false), (50, "ann", 20, false), (60, "ann", 70, false)]
        {
            let mut state = State::default();
            state.holders.insert(1, Holder { user: "hog".into(), bytes: held, revoke: Arc::new(|| ()) });
            assert!(state.look(2, user, wanted, REVOKE_AFTER / 2, 100).1.is_none());
            assert_eq!(state.look(2, user, wanted, REVOKE_AFTER, 100).1.is_some(), is_revoked);
        }
    }

    #[test]
    fn a_waiter_that_never_fits_or_gets_no_thread_holds_up_no_other_user() {
        let mut state = State::default();
        state.waiters.insert(1, (0, Instant::now() - ABSENT_AFTER));
        assert!(state.look(2, "hog", 100, GOES_FIRST.start, 100).0);
        state.look(2, "hog", 100, GOES_FIRST.end, 100);
        assert!(state.look(3, "ann", 10, Duration::ZERO, 100).0);
    }
}
