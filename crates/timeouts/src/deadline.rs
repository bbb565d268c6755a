//! The one deadline of a statement, which bounds the time that it spends without progress.

use std::{pin::pin, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::{DEADLINE_TICK, JUDGE_TICK, LONGEST_DEADLINE_TICK, STALL_LIMIT};

tokio::task_local! {
    static CURRENT: Deadline;
}

/// What is left of `STALL_LIMIT`. Clones share it.
///
/// Only time that is lost counts: waits for the catalog, attempts that failed, and queueing while a shard has no replica.
/// So work may take as long as it needs, and several waits cannot add up to more than the limit. Progress restores it.
///
/// A statement runs `within` its deadline, and every call that it makes finds that as `current`, however deep it is.
#[derive(Clone, Default)]
pub struct Deadline(Arc<Mutex<Lost>>);

#[derive(Default)]
struct Lost {
    time: Duration,
    /// Waits that overlap count once.
    counted_until: Option<Instant>,
    advanced: Option<Instant>,
    milestone: Option<Instant>,
}

impl Deadline {
    /// That of the statement which this task runs. Outside a statement, each call has a deadline of its own.
    pub fn current() -> Self {
        CURRENT.try_with(Self::clone).unwrap_or_default()
    }

    /// Continues a statement's deadline on another node.
    pub fn with_left(left: Duration) -> Self {
        Self(Arc::new(Mutex::new(Lost { time: STALL_LIMIT.saturating_sub(left), ..Lost::default() })))
    }

    /// Makes this the `current` deadline of `work`, but not of tasks that it spawns.
    pub fn within<F: Future>(self, work: F) -> impl Future<Output = F::Output> {
        CURRENT.scope(self, work)
    }

    pub fn left(&self) -> Duration {
        STALL_LIMIT.saturating_sub(self.0.lock().time)
    }

    /// Waits for something that a sound cluster gives at once. None if the deadline passes first.
    ///
    /// The wait is counted in whole ticks, so a prompt answer costs nothing, and a pause of this process costs one tick.
    pub async fn wait_for<T>(&self, answer: impl Future<Output = T>) -> Option<T> {
        let mut answer = pin!(answer);
        loop {
            let (began, tick) = (Instant::now(), DEADLINE_TICK.min(self.left()));
            match timeout(tick, &mut answer).await {
                Ok(answer) => return Some(answer),
                Err(_) => self.lose(began.elapsed().clamp(tick, LONGEST_DEADLINE_TICK)),
            }
            if self.left().is_zero() {
                return None;
            }
        }
    }

    /// Loses all of `time`, or what is left if that is less.
    pub async fn sleep(&self, time: Duration) {
        self.wait_for(sleep(time)).await;
        self.lose(DEADLINE_TICK.min(time));
    }

    /// Counts the `time` before now, which has turned out to be wasted.
    pub fn lose(&self, time: Duration) {
        self.0.lock().add(time, Instant::now());
    }

    /// The statement has come further than it ever was, and gets the whole limit again.
    pub fn progress(&self) {
        self.set_left(STALL_LIMIT);
        self.advance();
    }

    /// The statement has finished work that no later attempt will do again.
    pub fn milestone(&self) {
        self.progress();
        self.0.lock().milestone = Some(Instant::now());
    }

    pub fn last_milestone(&self) -> Option<Instant> {
        self.0.lock().milestone
    }

    /// The statement has moved on, as by taking more of its client's rows. That gives it back no time that it has lost.
    pub fn advance(&self) {
        self.0.lock().advanced = Some(Instant::now());
    }

    /// Counts all the time since the statement last advanced as lost, but leaves it `least` of what it has.
    pub fn lose_since_advance(&self, least: Duration) {
        let Some(advanced) = self.0.lock().advanced else { return };
        self.lose(advanced.elapsed().min(self.left().saturating_sub(least)));
    }

    /// For how long work that `began` then has not advanced.
    pub fn idle_since(&self, began: Instant) -> Duration {
        self.0.lock().advanced.map_or(began, |advanced| advanced.max(began)).elapsed()
    }

    pub fn set_left(&self, left: Duration) {
        let mut lost = self.0.lock();
        (lost.time, lost.counted_until) = (STALL_LIMIT.saturating_sub(left), Some(Instant::now()));
    }
}

impl Lost {
    fn add(&mut self, time: Duration, now: Instant) {
        self.time += self.counted_until.replace(now).map_or(time, |until| time.min(now - until));
    }
}

/// A timeout that counts `JUDGE_TICK`s, however late each comes. So it does not end merely because this process is slow.
pub async fn timeout_in_ticks<T>(limit: Duration, answer: impl Future<Output = T>) -> Option<T> {
    let mut answer = pin!(answer);
    for _ in 0..limit.as_millis().div_ceil(JUDGE_TICK.as_millis()) {
        if let Ok(answer) = timeout(JUDGE_TICK, &mut answer).await {
            return Some(answer);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use tokio::task::yield_now;

    use super::*;

    #[tokio::test]
    async fn the_calls_of_a_statement_share_one_limit_and_its_work_is_free() {
        let (left, call) = (Duration::from_millis(50), async || Deadline::current().wait_for(yield_now()).await);
        let statement = async {
            sleep(2 * left).await;
            assert_eq!(Deadline::current().left(), left);
            assert_eq!(Deadline::current().wait_for(pending::<()>()).await, None);
            assert_eq!(Deadline::current().wait_for(sleep(left)).await, None);
            Deadline::current().progress();
            assert_eq!((call().await, Deadline::current().left()), (Some(()), STALL_LIMIT));
        };
        Deadline::with_left(left).within(statement).await;
        assert_eq!(Deadline::current().left(), STALL_LIMIT);
    }

    #[test]
    fn waits_side_by_side_count_once() {
        let (mut lost, start, second) = (Lost::default(), Instant::now(), Duration::from_secs(1));
        [2, 2, 3, 10].into_iter().for_each(|end| lost.add(2 * second, start + end * second));
        assert_eq!(lost.time, 5 * second);
    }
}
