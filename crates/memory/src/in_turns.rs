//! Workers that wake one another must still run side by side.

use std::sync::Arc;

use tokio::sync::{Mutex, MutexGuard};

/// Tokio keeps the task that was woken last for the waker's own thread, where no idle thread can steal it. If the waker
/// went on with its batch, workers that wake one another would all run on that thread, in turn (journal 1561).
pub async fn let_woken_task_run() {
    tokio::task::yield_now().await;
}

/// A lock that workers take for a moment between their batches.
pub struct InTurns<T> {
    value: Mutex<T>,
    askers: Arc<()>,
}

impl<T> InTurns<T> {
    pub fn new(value: T) -> Self {
        Self { value: Mutex::new(value), askers: Arc::default() }
    }

    pub fn into_inner(self) -> T {
        self.value.into_inner()
    }

    pub async fn take(&self) -> MutexGuard<'_, T> {
        let _asking = self.askers.clone();
        self.value.lock().await
    }

    /// Whoever waits has the lock from now on, and so must get to run.
    pub async fn pass_on(&self, turn: MutexGuard<'_, T>) {
        let is_awaited = Arc::strong_count(&self.askers) > 1;
        drop(turn);
        if is_awaited {
            let_woken_task_run().await;
        }
    }
}
