//! One node's tasks, which run only when they are told to.

use std::{
    mem::ManuallyDrop,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
        mpsc::{Receiver, SyncSender, sync_channel},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    runtime::{Builder, Runtime},
    sync::Notify,
};

use crate::system;

/// Dropping it is `kill -9`: no destructor runs, and no task is ever polled again.
pub struct Process {
    pub runtime: ManuallyDrop<Runtime>,
    idle: Arc<Notify>,
    has_disk_work: Arc<AtomicBool>,
    start_disk_work: SyncSender<()>,
    disk_work_done: Receiver<()>,
}

impl Process {
    /// Work for the disk still gets a thread from tokio. But that thread waits for its turn, and meanwhile all else
    /// waits for it, so that no two threads ever run at once.
    pub fn new() -> Self {
        let (idle, has_disk_work) = (Arc::new(Notify::new()), Arc::new(AtomicBool::new(false)));
        let ((start_disk_work, turn), (done, disk_work_done)) = (sync_channel(1), sync_channel(1));
        let (parked, spawned, turn) = (idle.clone(), has_disk_work.clone(), Mutex::new(turn));
        let runtime = Builder::new_current_thread()
            .enable_time()
            .on_thread_park(move || parked.notify_waiters())
            .max_blocking_threads(1)
            .thread_keep_alive(Duration::ZERO)
            .thread_name_fn(move || {
                spawned.store(true, SeqCst);
                "disk".into()
            })
            .on_thread_start(move || {
                while turn.lock().recv().is_err() {
                    std::thread::park();
                }
            })
            .on_thread_stop(move || done.send(()).unwrap())
            .build();
        Self { runtime: ManuallyDrop::new(runtime.unwrap()), idle, has_disk_work, start_disk_work, disk_work_done }
    }

    /// Fires the timers that are due, and runs until every task waits.
    pub fn run(&self) {
        self.runtime.block_on(async {
            tokio::task::yield_now().await;
            self.idle.notified().await;
        });
    }

    pub fn has_disk_work(&self) -> bool {
        self.has_disk_work.load(SeqCst)
    }

    /// The clocks must be set again afterwards.
    pub fn do_disk_work(&self) {
        self.has_disk_work.store(false, SeqCst);
        // Before it ends, the thread sleeps until "now". That must be long past by the kernel's clock too.
        self.runtime.spawn_blocking(|| system::set_clocks(Duration::ZERO, Duration::ZERO));
        self.start_disk_work.send(()).unwrap();
        self.disk_work_done.recv().unwrap();
    }
}
