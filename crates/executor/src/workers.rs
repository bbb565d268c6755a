use std::{future::poll_fn, pin::pin, sync::Arc};

use catalog::Class;
use memory::{Account, Allowance, Priority};
use tokio::runtime::Handle;

/// The threads that work on rows. A stage's tree is served elsewhere, so its messages never queue behind them.
#[derive(Clone)]
pub struct Workers {
    pub short: Handle,
    /// These are to give way to those of short statements.
    pub heavy: Handle,
}

impl Workers {
    /// No threads of their own: everything runs on the caller's runtime.
    pub fn current() -> Self {
        Self { short: Handle::current(), heavy: Handle::current() }
    }

    /// While this lives, a short statement that runs long moves to the heavy threads, if those are other ones.
    pub(crate) fn allowance(&self, class: Class, account: &Account, priority: Priority) -> Option<Arc<Allowance>> {
        (class == Class::Short && self.short.id() != self.heavy.id())
            .then(|| account.allow_as_short((&self.short, &self.heavy), priority))
    }

    pub(crate) fn of(&self, class: Class) -> &Handle {
        match class {
            Class::Short => &self.short,
            Class::Heavy => &self.heavy,
        }
    }
}

/// For the whole of a task, which then begins a time slice whenever it is woken. Otherwise a lookup would inherit the
/// rest of its predecessor's slice, yield at once, and wait for a turn of every long scan on the thread.
pub(crate) async fn in_own_slices<T>(task: impl Future<Output = T>) -> T {
    let mut task = pin!(task);
    poll_fn(|context| {
        memory::start_time_slice();
        task.as_mut().poll(context)
    })
    .await
}
