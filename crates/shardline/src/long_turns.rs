//! Keeps a pool serving while some of its tasks compute for minutes without a wait, as a pattern on a long text can.
//!
//! Such a task cannot yield, but its thread can leave the pool: a new thread takes over its queue, and from then on the
//! kernel shares the cores between the two. Without this, two such tasks would stop all other queries on a small node.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use tokio::{sync::Semaphore, task::block_in_place};

use crate::allocator::{recent_blocks, release_thread_memory};

/// A hundred times an ordinary turn. It is CPU time, since a turn on a crowded machine may last this long doing little.
const LONG_TURN: Duration = Duration::from_millis(100);

/// If no thread has taken over the queue by then, this one keeps it and tries again later.
const HAND_OVER: Duration = Duration::from_millis(1);

/// A session thread is counted as free from its first try, and tries only when others may be waiting. So it is more patient.
const SESSION_HAND_OVER: Duration = Duration::from_millis(10);

/// Gives a function for each of a pool's threads to call when it starts. At most `most` are outside the pool at once.
pub fn leave_pool(most: usize) -> impl Fn() {
    let places = Arc::new(Semaphore::new(most));
    move || {
        let places = places.clone();
        memory::observe_turns(move || {
            let (places, mut place) = (places.clone(), None);
            Box::new(follow_turn(move || {
                place = place.take().or_else(|| places.clone().try_acquire_owned().ok());
                if place.is_some() {
                    recent_blocks::keep_at_most(0);
                    block_in_place(|| std::thread::sleep(HAND_OVER));
                }
            }))
        });
    }
}

/// For each session thread to call when it starts.
pub fn leave_session_pool() {
    memory::observe_turns(|| {
        let mut may_have_left = None;
        Box::new(follow_turn(move || {
            if server::give_up_session_thread() {
                block_in_place(|| std::thread::sleep(SESSION_HAND_OVER));
            } else if may_have_left.is_none() {
                // No other thread can take the task that this one has last woken, or one that has yielded here, until this frees them.
                block_in_place(|| ());
            }
            may_have_left.get_or_insert_with(|| ReleaseAtDrop);
        }))
    });
}

/// A thread outside its pool does not give its stack back when it goes to sleep.
struct ReleaseAtDrop;

impl Drop for ReleaseAtDrop {
    fn drop(&mut self) {
        release_thread_memory(0);
    }
}

fn follow_turn(mut when_long: impl FnMut()) -> impl FnMut() {
    let (mut due, mut first_cpu_time) = (Instant::now() + LONG_TURN, None);
    move || {
        if Instant::now() < due {
            return;
        }
        // Reading the CPU time is a system call, which ordinary turns are spared.
        let cpu_time = memory::thread_cpu_time();
        if cpu_time >= *first_cpu_time.get_or_insert(cpu_time) + LONG_TURN {
            when_long();
        }
        due = Instant::now() + LONG_TURN;
    }
}
