//! A task that runs on the threads that wake it, since waking others costs more than its steps do (journal 1360).
//!
//! A node's place in a stage's tree hears messages on the I/O thread, and the end of its fragments on a worker.

use std::{
    future::poll_fn,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    task::{Context, Poll, Wake, Waker},
};

use futures::{FutureExt, future::BoxFuture, task::AtomicWaker};
use memory::TheNode;
use parking_lot::Mutex;
use tokio::runtime::{Handle, Id};

/// Runs `work` in the caller's task. But when a thread of one of the `hosts` wakes it, it is polled on that runtime.
/// A host that is busy delays only those steps, since whatever else it waits for still wakes it at home.
pub async fn roam(hosts: [Id; 2], work: impl Future<Output = ()> + Send + 'static) {
    let work = Arc::new(Mutex::new(Work::Waiting(work.boxed())));
    let task =
        Arc::new(Task { work: Arc::downgrade(&work), hosts, is_queued: Default::default(), home: AtomicWaker::new() });
    poll_fn(|context| {
        task.home.register(context.waker());
        task.poll();
        if matches!(*work.lock(), Work::Ended) { Poll::Ready(()) } else { Poll::Pending }
    })
    .await
}

/// Within `roam`: goes on on this host, until the next wait.
pub async fn move_to(host: &Handle) {
    poll_fn(|context| {
        if Handle::current().id() == host.id() {
            return Poll::Ready(());
        }
        let waker = context.waker().clone();
        memory::spawn_on(host, TheNode, async { waker.wake() });
        Poll::Pending
    })
    .await
}

enum Work {
    Waiting(BoxFuture<'static, ()>),
    Polled { is_woken: bool },
    Ended,
}

struct Task {
    /// Weak, since the work holds its own wakers.
    work: Weak<Mutex<Work>>,
    hosts: [Id; 2],
    is_queued: [AtomicBool; 2],
    home: AtomicWaker,
}

impl Task {
    fn poll(self: &Arc<Self>) {
        let Some(work) = self.work.upgrade() else { return };
        let mut state = work.lock();
        if matches!(*state, Work::Ended) {
            return;
        }
        let is_woken = matches!(*state, Work::Polled { .. });
        let Work::Waiting(mut future) = std::mem::replace(&mut *state, Work::Polled { is_woken }) else { return };
        drop(state);
        // After a panic the work has ended too.
        let mut outcome = PutBack { task: self, work: &work, state: Work::Ended };
        if future.poll_unpin(&mut Context::from_waker(&Waker::from(self.clone()))).is_pending() {
            outcome.state = Work::Waiting(future);
        }
    }
}

struct PutBack<'a> {
    task: &'a Task,
    work: &'a Mutex<Work>,
    state: Work,
}

impl Drop for PutBack<'_> {
    fn drop(&mut self) {
        let has_ended = matches!(self.state, Work::Ended);
        std::mem::swap(&mut *self.work.lock(), &mut self.state);
        if has_ended || matches!(self.state, Work::Polled { is_woken: true }) {
            self.task.home.wake();
        }
    }
}

impl Wake for Task {
    fn wake(self: Arc<Self>) {
        let host = |here: Handle| Some((self.hosts.iter().position(|&host| host == here.id())?, here));
        let Some((at, here)) = Handle::try_current().ok().and_then(host) else { return self.home.wake() };
        if !self.is_queued[at].swap(true, SeqCst) {
            memory::spawn_on(&here, TheNode, async move {
                self.is_queued[at].store(false, SeqCst);
                self.poll();
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use tokio::{
        runtime::{Builder, Runtime},
        sync::{mpsc, oneshot},
    };

    use super::*;

    fn runtime(name: &str) -> Runtime {
        Builder::new_multi_thread().worker_threads(1).thread_name(name).build().unwrap()
    }

    fn here() -> String {
        thread::current().name().unwrap().into()
    }

    #[test]
    fn it_moves_to_a_host_and_is_not_held_by_one_that_is_stuck() {
        let [home, first, second] = ["home", "first", "second"].map(runtime);
        let ((tell, mut told), (report, mut seen)) = (mpsc::channel(2), mpsc::channel(4));
        let (host, (end, ended)) = (second.handle().clone(), oneshot::channel::<()>());
        let work = async move {
            move_to(&host).await;
            report.try_send(here()).unwrap();
            tokio::select! {
                () = async { while told.recv().await.is_some() {} } => {}
                _ = ended => {}
            }
            report.try_send(here()).unwrap();
        };
        let task = memory::spawn_on(home.handle(), TheNode, roam([first.handle().id(), second.handle().id()], work));
        assert_eq!(seen.blocking_recv().unwrap(), "second");
        // That runtime has one thread, so after another task has run there, the work is waiting.
        home.block_on(memory::spawn_on(second.handle(), TheNode, async {})).unwrap();
        let ((free, is_free), (hand_back, handed_back)) = (std::sync::mpsc::sync_channel::<()>(0), oneshot::channel());
        memory::spawn_on(first.handle(), TheNode, async move {
            tell.try_send(()).unwrap();
            hand_back.send(end).unwrap();
            is_free.recv().unwrap_err();
        });
        drop(handed_back.blocking_recv());
        assert_eq!(seen.blocking_recv().unwrap(), "home");
        home.block_on(task).unwrap();
        drop(free);
    }

    #[test]
    fn no_wake_is_lost_among_three_runtimes_and_a_panic_ends_it() {
        const EACH: usize = 20_000;
        let runtimes = ["home", "first", "second"].map(runtime);
        let (tell, mut told) = mpsc::channel(1);
        for runtime in &runtimes {
            let tell = tell.clone();
            memory::spawn_on(runtime.handle(), TheNode, async move {
                for _ in 0..EACH {
                    tell.send(()).await.unwrap();
                }
            });
        }
        let host = runtimes[1].handle().clone();
        let work = async move {
            for _ in 0..3 * EACH {
                told.recv().await.unwrap();
            }
            move_to(&host).await;
            std::panic::resume_unwind(Box::new(()))
        };
        let task = roam([1, 2].map(|at| runtimes[at].handle().id()), work);
        runtimes[0].block_on(memory::spawn_on(runtimes[0].handle(), TheNode, task)).unwrap();
        assert!(tell.is_closed());
    }
}
