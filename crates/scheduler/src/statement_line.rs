//! Shares the memory for large statements among users.
//!
//! Each user's statements wait in the order of their arrival, and only the first of them competes with other users'. A statement
//! may run for ever, so waiting alone is not enough: a user who keeps more than half of the memory from another loses a statement.
//! Short statements do not stand in line, but their plans count, since a crowd of them can fill a node as well.

use std::{
    collections::{BTreeMap, HashMap},
    ops::Range,
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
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

/// After losing a statement, a user's new ones wait for this long. Otherwise they would take what it has freed.
const HELD_BACK_FOR: Duration = Duration::from_secs(1);

/// Stops the statement that holds the memory.
pub type Revoke = Box<dyn Fn() + Send + Sync>;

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
    held_back: Option<(Arc<str>, Instant)>,
}

pub struct Holder {
    pub user: Arc<str>,
    /// As estimated from its text. Zero for a short one.
    pub bytes: usize,
    /// As measured once it has been planned. For a short one it is at least the estimate.
    pub plan_bytes: Arc<AtomicUsize>,
    pub revoke: Revoke,
}

/// Where a waiter stands.
#[derive(Clone, Copy)]
pub struct Standing {
    pub is_next: bool,
    /// It has waited for long, and its user holds nothing.
    pub is_overdue: bool,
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

    /// Waits until `try_reserve` succeeds.
    pub async fn wait(&self, holder: Holder, mut try_reserve: impl FnMut(Standing) -> bool) -> Place {
        let arrived = Instant::now();
        let (id, queue) = self.state.lock().arrive(&holder.user);
        let (place, _first) = (Place { id, state: self.state.clone() }, queue.lock().await);
        loop {
            let waited = arrived.elapsed();
            self.make_room(&holder.user, holder.bytes, waited);
            let standing = self.state.lock().look(id, &holder.user, holder.bytes, waited);
            if try_reserve(standing) {
                let mut state = self.state.lock();
                state.waiters.remove(&id);
                state.holders.insert(id, holder);
                drop(state);
                return place;
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// For a short statement.
    pub fn count(&self, holder: Holder) -> Place {
        let mut state = self.state.lock();
        state.last_id += 1;
        let id = state.last_id;
        state.holders.insert(id, holder);
        Place { id, state: self.state.clone() }
    }

    /// Stops one statement of a user who holds too much, if the wait of `user` for `bytes` has been long enough.
    pub fn make_room(&self, user: &str, bytes: usize, waited: Duration) {
        let revoked = self.state.lock().take_unfair(user, bytes, waited, self.limit_bytes);
        revoked.inspect(|holder| (holder.revoke)());
    }

    pub fn holds_back(&self, user: &str) -> bool {
        self.state.lock().holds_back(user)
    }
}

impl Holder {
    fn held_bytes(&self) -> usize {
        self.bytes.max(self.plan_bytes.load(Relaxed))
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

    fn look(&mut self, id: u64, user: &str, bytes: usize, waited: Duration) -> Standing {
        let own = self.holders.values().filter(|holder| *holder.user == *user);
        let own_bytes: usize = own.map(|holder| holder.bytes).sum();
        let rank = if own_bytes == 0 && GOES_FIRST.contains(&waited) { 0 } else { own_bytes + bytes };
        self.waiters.insert(id, (rank, Instant::now()));
        let mut present = self.waiters.iter().filter(|(_, (_, looked))| looked.elapsed() < ABSENT_AFTER);
        let is_next = present.all(|(other, (other_rank, _))| (rank, id) <= (*other_rank, *other));
        Standing { is_next, is_overdue: own_bytes == 0 && waited >= REVOKE_AFTER }
    }

    /// The holder that must make room.
    fn take_unfair(&mut self, user: &str, bytes: usize, waited: Duration, limit_bytes: usize) -> Option<Holder> {
        if waited < REVOKE_AFTER {
            return None;
        }
        let mut held = BTreeMap::<&str, usize>::new();
        self.holders.values().for_each(|holder| *held.entry(&holder.user).or_default() += holder.held_bytes());
        let fair_bytes = (limit_bytes / 2).max(held.get(user).unwrap_or(&0) + bytes);
        let unfair = self.holders.iter().filter(|(_, holder)| held[&*holder.user] > fair_bytes);
        let largest = *unfair.max_by_key(|(_, holder)| holder.held_bytes())?.0;
        self.holders.remove(&largest).inspect(|holder| self.held_back = Some((holder.user.clone(), Instant::now())))
    }

    fn holds_back(&self, user: &str) -> bool {
        self.held_back.as_ref().is_some_and(|(loser, since)| **loser == *user && since.elapsed() < HELD_BACK_FOR)
    }
}

impl Place {
    /// For a statement that took more than was estimated.
    pub fn resize(&self, bytes: usize) {
        self.state.lock().holders.entry(self.id).and_modify(|holder| holder.bytes = bytes.max(holder.bytes));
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
            // A long statement, and the plan of a short one.
            for (bytes, planned) in [(held, 0), (0, held)] {
                let (mut state, plan_bytes) = (State::default(), Arc::new(planned.into()));
                state.holders.insert(1, Holder { user: "hog".into(), bytes, plan_bytes, revoke: Box::new(|| ()) });
                assert!(state.take_unfair(user, wanted, REVOKE_AFTER / 2, 100).is_none());
                assert_eq!(state.take_unfair(user, wanted, REVOKE_AFTER, 100).is_some(), is_revoked);
                assert!(!state.holds_back("ann"));
            }
        }
    }

    /// The tests on real processes show that the wait ends, and this one when.
    #[test]
    fn ten_seconds_of_waiting_win_memory_from_small_plans_or_beside_a_smaller_statement() {
        let (mut state, waited) = (State::default(), Duration::from_secs(10));
        let holder = |bytes, planned: usize| Holder {
            user: "hog".into(),
            bytes,
            plan_bytes: Arc::new(planned.into()),
            revoke: Box::new(|| ()),
        };
        state.holders.extend((1..=100).map(|id| (id, holder(0, 1))));
        assert_eq!(std::iter::from_fn(|| state.take_unfair("ann", 20, waited, 100)).count(), 50);

        state.holders = [(1, holder(40, 0))].into();
        assert!(state.take_unfair("ann", 90, waited, 100).is_none());
        assert!(state.look(2, "ann", 90, waited).is_overdue);
        assert!(!state.look(3, "hog", 90, waited).is_overdue);
    }

    #[test]
    fn a_waiter_that_never_fits_or_gets_no_thread_holds_up_no_other_user() {
        let mut state = State::default();
        state.waiters.insert(1, (0, Instant::now() - ABSENT_AFTER));
        assert!(state.look(2, "hog", 100, GOES_FIRST.start).is_next);
        state.look(2, "hog", 100, GOES_FIRST.end);
        assert!(state.look(3, "ann", 10, Duration::ZERO).is_next);
    }
}
