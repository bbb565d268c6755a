//! Tells the time that a session waits for its client from the time that it waits for a thread.

use std::{
    sync::Arc,
    task::{Context, Poll, Wake, Waker},
    time::{Duration, Instant},
};

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::task::coop::has_budget_remaining;

/// A stopwatch that runs while a socket is empty. It stands in for the reader's waker, so the listener's thread stops it
/// when bytes arrive, however much later the reader gets to run.
#[derive(Default)]
pub struct Silence {
    times: Mutex<Times>,
    reader: AtomicWaker,
}

#[derive(Default)]
struct Times {
    ended: Duration,
    running_since: Option<Instant>,
}

impl Silence {
    /// Runs from when `poll` is pending until it wakes its task.
    pub fn measure<T>(self: &Arc<Self>, context: &mut Context, poll: impl FnOnce(&mut Context) -> Poll<T>) -> Poll<T> {
        // A task that has used up its budget is made to wait whatever the socket holds.
        if !has_budget_remaining() {
            return poll(context);
        }
        self.reader.register(context.waker());
        // The wake may come before `poll` returns.
        self.times.lock().running_since.get_or_insert_with(Instant::now);
        let polled = poll(&mut Context::from_waker(&Waker::from(self.clone())));
        if polled.is_ready() {
            self.stop();
        }
        polled
    }

    pub fn total(&self) -> Duration {
        let times = self.times.lock();
        times.ended + times.running_since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    fn stop(&self) {
        let times = &mut *self.times.lock();
        times.ended += times.running_since.take().map_or(Duration::ZERO, |since| since.elapsed());
    }
}

impl Wake for Silence {
    fn wake(self: Arc<Self>) {
        self.stop();
        self.reader.wake();
    }
}
