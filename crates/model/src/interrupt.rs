//! Stops binding and planning in the middle. They never wait, so dropping a future cannot stop them.
//!
//! A short text can be written out to any size, in more ways than can be listed, but each way makes expressions,
//! columns or plans. Whatever makes, compares or traverses them calls `poll`. The stop unwinds, which spares every
//! rewrite a `Result`: the work holds no lock, and what it has half made is thrown away.

use std::{
    cell::RefCell,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
};

use serde::{Deserialize, Deserializer};

use crate::{Error, Result};

type Watcher = Box<dyn FnMut() -> Result<()>>;

thread_local! {
    static WATCHER: RefCell<Option<Watcher>> = const { RefCell::new(None) };
}

/// Runs `work`, unless `watcher` fails at one of its polls. Whatever `work` was changing must then not be used again.
pub fn watched<T>(watcher: impl FnMut() -> Result<()> + 'static, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let outer = WATCHER.replace(Some(Box::new(watcher)));
    let outcome = catch_unwind(AssertUnwindSafe(work));
    WATCHER.set(outer);
    outcome.unwrap_or_else(|cause| Err(*cause.downcast::<Error>().unwrap_or_else(|panic| resume_unwind(panic))))
}

/// Does nothing outside of `watched`.
pub fn poll() {
    if let Some(Err(error)) = WATCHER.with_borrow_mut(|watcher| watcher.as_mut().map(|watcher| watcher())) {
        resume_unwind(Box::new(error));
    }
}

/// A copy that polls for each item.
pub(crate) fn cloned<T: Clone>(items: &[T]) -> Vec<T> {
    items.iter().inspect(|_| poll()).cloned().collect()
}

/// For a field of a plan's recursive types, so that decoding a plan polls as making it does.
pub(crate) fn decoded<'de, D: Deserializer<'de>, T: Deserialize<'de>>(deserializer: D) -> Result<T, D::Error> {
    poll();
    T::deserialize(deserializer)
}
