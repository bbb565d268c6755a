//! Whose work goes first when several queries want the same thread.
//!
//! Equal turns make every query wait for all the others. Here the oldest goes first, but work done counts against age:
//! a newcomer passes those that have already had much, and needs no estimate of its own size for that.

use std::{
    cell::Cell,
    pin::pin,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::Poll,
    time::Instant,
};

use futures::{StreamExt, stream};
use model::Batches;
use parking_lot::Mutex;

/// A second of work on all threads puts an attempt behind those that started this many seconds after it.
const SETBACK: u64 = 5;

/// A lane lets at most this many turns pass in a row. So nobody starves, and no wait for another query can deadlock.
const MOST_PASSED_TURNS: u32 = 32;

/// The attempts on one node.
pub struct Precedence {
    ranks: Mutex<Vec<Weak<Rank>>>,
    /// Counts the turns that any of them has taken.
    turns: AtomicU64,
    since: Instant,
    threads: u64,
}

/// One attempt's place.
pub struct Rank {
    among: Arc<Precedence>,
    /// Its start and its setback together. The lowest goes first.
    place_micros: AtomicU64,
    last_turn: AtomicU64,
}

thread_local!(static IS_IN_TURN: Cell<bool> = const { Cell::new(false) });

impl Precedence {
    pub fn new(threads: usize) -> Arc<Self> {
        Arc::new(Self { ranks: Mutex::default(), turns: 0.into(), since: Instant::now(), threads: threads as u64 })
    }

    pub fn enter(self: &Arc<Self>) -> Arc<Rank> {
        let place_micros = (self.since.elapsed().as_micros() as u64).into();
        let rank = Arc::new(Rank { among: self.clone(), place_micros, last_turn: 0.into() });
        let mut ranks = self.ranks.lock();
        ranks.retain(|rank| rank.strong_count() > 0);
        ranks.push(Arc::downgrade(&rank));
        rank
    }
}

impl Rank {
    /// The lane lets its turn pass for as long as an attempt with a better place makes use of that.
    pub fn pace(self: Arc<Self>, mut lane: Batches) -> Batches {
        let (mut seen_turn, mut passed) = (0, 0);
        let paced = stream::poll_fn(move |context| {
            // Only the outermost of the lanes that a task polls takes turns.
            if IS_IN_TURN.get() {
                return lane.poll_next_unpin(context);
            }
            let earlier_turn = std::mem::replace(&mut seen_turn, self.among.turns.load(Relaxed));
            if passed < MOST_PASSED_TURNS && self.was_passed_since(earlier_turn) {
                passed += 1;
                // Its first poll has the task woken once all others have run.
                let _ = pin!(tokio::task::yield_now()).poll(context);
                return Poll::Pending;
            }
            passed = 0;
            let _turn = Turn::take(&self);
            lane.poll_next_unpin(context)
        });
        paced.boxed()
    }

    fn was_passed_since(&self, turn: u64) -> bool {
        let place = self.place_micros.load(Relaxed);
        let is_ahead =
            |other: Arc<Self>| other.last_turn.load(Relaxed) > turn && other.place_micros.load(Relaxed) < place;
        self.among.ranks.lock().iter().filter_map(Weak::upgrade).any(is_ahead)
    }
}

/// It is counted when it is dropped, also by a panic.
struct Turn<'a>(&'a Rank, Instant);

impl<'a> Turn<'a> {
    fn take(rank: &'a Rank) -> Self {
        IS_IN_TURN.set(true);
        Self(rank, Instant::now())
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let Self(Rank { among, place_micros, last_turn }, started) = self;
        IS_IN_TURN.set(false);
        place_micros.fetch_add(started.elapsed().as_micros() as u64 * SETBACK / among.threads, Relaxed);
        last_turn.store(among.turns.fetch_add(1, Relaxed) + 1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::RecordBatch;
    use model::schema_of;

    use super::*;

    /// Works in `turns` turns, and counts them.
    fn lane(rank: &Arc<Rank>, turns: usize, taken: Arc<AtomicU64>) -> tokio::task::JoinHandle<usize> {
        let work = stream::iter(0..turns).then(move |_| {
            taken.fetch_add(1, Relaxed);
            async {
                tokio::task::yield_now().await;
                Ok(RecordBatch::new_empty(schema_of([])))
            }
        });
        tokio::spawn(rank.clone().pace(rank.clone().pace(work.boxed())).count())
    }

    #[tokio::test]
    async fn the_better_place_gets_most_turns_and_the_other_never_starves() {
        let (node, taken) = (Precedence::new(1), Arc::new(AtomicU64::new(0)));
        let (long, newcomer) = (node.enter(), node.enter());
        long.place_micros.fetch_add(3_600_000_000, Relaxed);
        let long = lane(&long, 1000, taken.clone());
        assert_eq!(lane(&newcomer, 500, Arc::default()).await.unwrap(), 500);
        assert!((5..100).contains(&taken.load(Relaxed)), "{taken:?}");
        assert_eq!(long.await.unwrap(), 1000);
    }
}
