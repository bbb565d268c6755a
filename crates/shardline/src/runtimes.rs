//! A node's threads, in five groups, between which the kernel chooses.
//!
//! A query passes dozens of messages up and down its trees, and each step is as slow as the slowest of all nodes. So
//! the threads that handle messages do not also work on rows, and heavy work gives way to everything else (journal/146).
//!
//! A client can keep the threads that work for it busy for as long as it likes. So those are not the threads that keep the
//! node in the cluster, nor those that must hear the request to stop that work (journal/325).

use std::{io, sync::Arc, time::Duration};

use server::{ClientThreads, LONG_SESSION_TURNS_PER_THREAD, ProbedThreads, SPARE_SESSION_THREADS, Workers};
use tokio::runtime::{Builder, Runtime};

use crate::{
    allocator::{recent_blocks, release_thread_memory},
    arenas::Arenas,
    giving_way::GivingWay,
    long_turns::{leave_pool, leave_session_pool},
};

/// Threads that wait for the disk, beyond one for each working thread. Each costs a stack and an allocator cache.
const SPARE_BLOCKING_THREADS: usize = 3;

/// Threads that have left a pool of workers in a long turn, for each that it has. A statement may take one for each.
/// So this is above the most admission tickets of a class, or one user's statements could stop the pool.
const LONG_TURNS_PER_THREAD: usize = 80;

/// An idle thread for disk work ends after this long, and its memory goes back.
const BLOCKING_THREAD_IDLE: Duration = Duration::from_secs(5);

/// Binding and planning recurse through a query. Only the part of a stack that is used takes memory.
const STACK_BYTES: usize = 16 << 20;

/// A listener's only bulk work is moving Flight's bytes, which costs a fraction of encoding them.
const THREADS_PER_LISTENER: usize = 4;

/// The sleeping threads of each group may keep about this part of the budget in their caches.
const IDLE_DIVISOR: usize = 64;

/// A session's task may plan for a second, and only after so many tasks does tokio fire timers and show the probes its
/// progress. It then also wakes a task that has yielded, ahead of its queue. So with 1, that task would never give way.
const SESSION_EVENT_INTERVAL: u32 = 2;

pub struct Runtimes {
    /// Other nodes' calls, the slow steps of the stages' trees, and signals.
    control: Runtime,
    /// Clients' sockets, logins, cancel requests and health checks.
    listener: Runtime,
    /// Parsing, binding, planning, and clients' rows in and out.
    session: Runtime,
    short: Runtime,
    /// Also loads, moves and compaction.
    heavy: Runtime,
    /// Only the probes of the disk and the CPU.
    probe: Runtime,
    giving_way: Arc<GivingWay>,
}

impl Runtimes {
    pub fn start(threads: usize, memory_bytes: usize) -> io::Result<Self> {
        let kept_bytes = memory_bytes / IDLE_DIVISOR / threads;
        let builder = |name| {
            let mut builder = Builder::new_multi_thread();
            builder
                .worker_threads(threads)
                .max_blocking_threads(threads + SPARE_BLOCKING_THREADS)
                .thread_keep_alive(BLOCKING_THREAD_IDLE)
                .thread_stack_size(STACK_BYTES)
                .thread_name(name)
                .on_thread_park(move || release_thread_memory(kept_bytes))
                .on_thread_unpark(memory::start_time_slice)
                .enable_time();
            builder
        };
        let arenas = Arenas::new(threads, memory_bytes);
        let workers = |name, giving_way: Option<Arc<GivingWay>>| {
            let (mut builder, long_turns) = (builder(name), LONG_TURNS_PER_THREAD * threads);
            let (at_stop, leave_pool) = (giving_way.clone(), leave_pool(long_turns));
            let take_arena = arenas.dealer();
            let on_start = move || {
                take_arena();
                if let Some(giving_way) = &giving_way {
                    giving_way.add_this_thread();
                    server::never_write_on_this_thread();
                }
                leave_pool();
            };
            builder
                .max_blocking_threads(threads + SPARE_BLOCKING_THREADS + long_turns)
                .on_thread_start(on_start)
                .on_thread_unpark(move || {
                    memory::start_time_slice();
                    recent_blocks::keep_at_most(kept_bytes / 2);
                })
                .on_thread_park(move || {
                    recent_blocks::keep_at_most(0);
                    release_thread_memory(kept_bytes);
                })
                .on_thread_stop(move || {
                    recent_blocks::keep_at_most(0);
                    at_stop.iter().for_each(|giving_way| giving_way.remove_this_thread());
                })
                .build()
        };
        let session_turns = threads + SPARE_SESSION_THREADS + LONG_SESSION_TURNS_PER_THREAD * threads;
        let giving_way = GivingWay::start()?;
        Ok(Self {
            control: builder("control").enable_io().build()?,
            listener: builder("listener")
                .worker_threads(threads.div_ceil(THREADS_PER_LISTENER))
                .on_thread_start(memory::use_helper_for_files)
                .enable_io()
                .build()?,
            session: builder("session")
                .worker_threads(threads + SPARE_SESSION_THREADS)
                .max_blocking_threads(threads + SPARE_BLOCKING_THREADS + session_turns)
                .on_thread_start(|| {
                    memory::use_helper_for_files();
                    leave_session_pool();
                })
                // On a smaller one, each statement maps a stack of its own to be parsed on, and another to be bound on.
                .thread_stack_size(sql::STACK_BYTES)
                .event_interval(SESSION_EVENT_INTERVAL)
                .enable_io()
                .build()?,
            short: workers("short", None)?,
            heavy: workers("heavy", Some(giving_way.clone()))?,
            probe: builder("probe").worker_threads(1).build()?,
            giving_way,
        })
    }

    pub fn workers(&self) -> Workers {
        Workers { short: self.short.handle().clone(), heavy: self.heavy.handle().clone() }
    }

    pub fn for_clients(&self) -> ClientThreads {
        ClientThreads { listener: self.listener.handle().clone(), session: self.session.handle().clone() }
    }

    pub fn probed(&self) -> ProbedThreads {
        let Self { control, listener, session, short, heavy, probe, .. } = self;
        let pools =
            [("control", control), ("listener", listener), ("session", session), ("short", short), ("heavy", heavy)];
        let pools = pools.map(|(name, runtime)| (name, runtime.handle().clone())).into();
        ProbedThreads { pools, idle: probe.handle().clone(), cores: Some(Box::new(crate::machine::core_times)) }
    }

    pub fn run<T>(self, node: impl Future<Output = T>) -> T {
        let outcome = self.control.block_on(node);
        self.giving_way.end();
        // Whatever was acknowledged is on disk already, so there is nothing to wait for.
        [self.listener, self.session, self.control, self.short, self.heavy, self.probe]
            .into_iter()
            .for_each(Runtime::shutdown_background);
        outcome
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{
        Arc, Barrier,
        atomic::{AtomicU64, Ordering::Relaxed},
    };

    use super::*;

    #[test]
    fn sessions_that_yield_take_turns() {
        const SESSIONS: usize = 8;
        let runtimes = Runtimes::start(1, 128 << 20).unwrap();
        // With one thread left, the order of turns is the runtime's alone, and not the kernel's.
        let others = Arc::new(Barrier::new(SPARE_SESSION_THREADS + 1));
        for others in std::iter::repeat_n(others.clone(), SPARE_SESSION_THREADS) {
            let (started, has_started) = std::sync::mpsc::sync_channel(1);
            runtimes.session.spawn(async move { started.send(()).map(|()| others.wait()) });
            has_started.recv().unwrap();
        }
        let turns = Arc::new([const { AtomicU64::new(0) }; SESSIONS]);
        let session = |own: usize, turns: Arc<[AtomicU64; SESSIONS]>| async move {
            while turns[own].fetch_add(1, Relaxed) < 1000 {
                tokio::task::yield_now().await;
            }
            turns.iter().all(|turns| turns.load(Relaxed) > 1)
        };
        let all = async move {
            let sessions = (0..SESSIONS).map(|own| tokio::spawn(session(own, turns.clone())));
            futures::future::try_join_all(sessions).await.unwrap()
        };
        let had_turns = runtimes.session.block_on(runtimes.session.spawn(all)).unwrap();
        others.wait();
        assert_eq!(had_turns, [true; SESSIONS]);
    }
}
