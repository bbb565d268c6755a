//! The only way in which a node starts a task or a thread. Each call names the `Owner` of the work, so that none of a
//! statement's work runs uncharged by oversight. `clippy.toml` forbids the other ways.

#![expect(clippy::disallowed_methods, clippy::disallowed_types, reason = "this is what the others must go through")]

use std::{
    io,
    ops::{Deref, DerefMut},
    thread,
};

use model::Result;
use tokio::{
    runtime::Handle,
    task::{JoinHandle, JoinSet},
};

use crate::{
    Watch, cpu,
    watch::{current, task_for},
};

/// Whom some work with an outcome of type `T` is done for: a `Watch`, the `Caller` or `TheNode`.
///
/// A statement's work can be stopped, so its outcome must be a `Result`.
pub trait Owner<T>: 'static {
    fn own(self, work: impl Future<Output = T> + Send + 'static) -> impl Future<Output = T> + Send + 'static;

    fn own_blocking(self, work: impl FnOnce() -> T + Send + 'static) -> impl FnOnce() -> T + Send + 'static;
}

/// The node's own work. It is charged to nobody, never waits for memory and cannot be stopped. So no client may decide
/// how much it allocates or how long it computes, except in parts that it runs under a watch of their own.
pub struct TheNode;

/// The statement that the spawning thread works for. If there is none, the work is the node's own, as its caller's is.
/// Its CPU time goes to the caller's `CpuMeter`.
pub struct Caller;

impl<T> Owner<T> for TheNode {
    fn own(self, work: impl Future<Output = T> + Send + 'static) -> impl Future<Output = T> + Send + 'static {
        work
    }

    fn own_blocking(self, work: impl FnOnce() -> T + Send + 'static) -> impl FnOnce() -> T + Send + 'static {
        work
    }
}

impl<T: Send + 'static> Owner<Result<T>> for Watch {
    fn own(
        self,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> impl Future<Output = Result<T>> + Send + 'static {
        task_for(Some(self), work)
    }

    fn own_blocking(
        self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> impl FnOnce() -> Result<T> + Send + 'static {
        move || self.run(work)
    }
}

impl<T: Send + 'static> Owner<Result<T>> for Caller {
    fn own(
        self,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> impl Future<Output = Result<T>> + Send + 'static {
        task_for(current(), cpu::inherited(work))
    }

    fn own_blocking(
        self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> impl FnOnce() -> Result<T> + Send + 'static {
        let (watch, work) = (current(), cpu::inherited_blocking(work));
        move || match watch {
            Some(watch) => watch.run(work),
            None => work(),
        }
    }
}

/// Starts a task on the caller's runtime.
pub fn spawn<T: Send + 'static>(owner: impl Owner<T>, work: impl Future<Output = T> + Send + 'static) -> JoinHandle<T> {
    tokio::spawn(owner.own(work))
}

pub fn spawn_on<T: Send + 'static>(
    runtime: &Handle,
    owner: impl Owner<T>,
    work: impl Future<Output = T> + Send + 'static,
) -> JoinHandle<T> {
    runtime.spawn(owner.own(work))
}

/// Runs work that may block on one of the spare threads of the caller's runtime.
pub fn spawn_blocking<T: Send + 'static>(
    owner: impl Owner<T>,
    work: impl FnOnce() -> T + Send + 'static,
) -> JoinHandle<T> {
    tokio::task::spawn_blocking(owner.own_blocking(work))
}

pub fn spawn_blocking_on<T: Send + 'static>(
    runtime: &Handle,
    owner: impl Owner<T>,
    work: impl FnOnce() -> T + Send + 'static,
) -> JoinHandle<T> {
    runtime.spawn_blocking(owner.own_blocking(work))
}

pub fn spawn_thread<T: Send + 'static>(
    name: &str,
    owner: impl Owner<T>,
    work: impl FnOnce() -> T + Send + 'static,
) -> io::Result<thread::JoinHandle<T>> {
    thread::Builder::new().name(name.into()).spawn(owner.own_blocking(work))
}

/// Tasks that are aborted when this is dropped. They are awaited as those of a `JoinSet` are.
pub struct Tasks<T>(JoinSet<T>);

impl<T: Send + 'static> Tasks<T> {
    pub fn spawn(&mut self, owner: impl Owner<T>, work: impl Future<Output = T> + Send + 'static) {
        self.0.spawn(owner.own(work));
    }

    pub fn spawn_on(&mut self, runtime: &Handle, owner: impl Owner<T>, work: impl Future<Output = T> + Send + 'static) {
        self.0.spawn_on(owner.own(work), runtime);
    }
}

impl<T> Default for Tasks<T> {
    fn default() -> Self {
        Self(JoinSet::new())
    }
}

impl<T> Deref for Tasks<T> {
    type Target = JoinSet<T>;

    fn deref(&self) -> &JoinSet<T> {
        &self.0
    }
}

impl<T> DerefMut for Tasks<T> {
    fn deref_mut(&mut self) -> &mut JoinSet<T> {
        &mut self.0
    }
}

#[cfg(test)]
mod tests {
    use model::{Error, SqlState};

    use super::*;
    use crate::{Governor, allocating, check};

    fn grow(bytes: usize) -> Result<()> {
        allocating(bytes);
        check()
    }

    #[tokio::test]
    async fn work_is_charged_to_its_owner_and_stops_with_it() {
        let watch = Governor::new(1 << 20, std::env::temp_dir()).unwrap().account().watch();
        let start = || {
            let mut tasks = Tasks::default();
            tasks.spawn(Caller, async { grow(1) });
            let others = [spawn_blocking(Caller, || grow(10)), spawn(TheNode, async { grow(100) })];
            Ok((tasks, others, spawn_thread("test", Caller, || grow(1000)).unwrap()))
        };
        let (mut tasks, others, thread) = watch.run(start).unwrap();
        tasks.join_next().await.unwrap().unwrap().unwrap();
        assert!(futures::future::try_join_all(others).await.unwrap().iter().all(Result::is_ok));
        thread.join().unwrap().unwrap();
        assert_eq!(watch.held_bytes(), 1011);

        watch.stop(Error::new(SqlState::QUERY_CANCELED, "canceled"));
        assert!(spawn(watch.clone(), async { Ok(()) }).await.unwrap().is_err());
        assert!(spawn_blocking(watch, || Ok(())).await.unwrap().is_err());
    }
}
