//! A short statement that has used up its time on a node goes on among the heavy ones (journal 3261).
//!
//! Being short is only an estimate, and the short threads go before all heavy work. So their turns are counted, and each of
//! the statement's tasks moves at its next turn once they add up to too much. No work is lost by that.

use std::{
    future::poll_fn,
    pin::Pin,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::Poll,
    time::Duration,
};

use model::{Error, Result, Tenant};
use tokio::runtime::{Handle, Id};

use crate::{
    Priority, Tasks, Tenancy, TheNode,
    cpu::estimated_cpu_time,
    tenants::{Tenants, in_turns},
};

/// Of each thread. It is ten times what the largest short query is expected to take, since somebody waits for its answer.
const QUERY_ALLOWANCE: Duration = Duration::from_secs(1);

/// A write gains nothing by going before queries, unless it is as small as a transaction's usual ones.
const WRITE_ALLOWANCE: Duration = Duration::from_millis(50);

/// The CPU time that a short statement has left on the short threads of one node.
#[derive(Debug)]
pub struct Allowance {
    left_nanos: AtomicU64,
    short: Id,
    heavy: Handle,
    priority: Priority,
    tenants: Arc<Tenants>,
    tenant: Option<Tenant>,
    tenancy: OnceLock<Arc<Tenancy>>,
}

impl Allowance {
    pub(crate) fn new(
        (short, heavy): (&Handle, &Handle),
        priority: Priority,
        tenants: Arc<Tenants>,
        tenant: Option<Tenant>,
    ) -> Self {
        let each = if priority == Priority::Background { WRITE_ALLOWANCE } else { QUERY_ALLOWANCE };
        let left_nanos = AtomicU64::new(each.as_nanos() as u64 * short.metrics().num_workers() as u64);
        Self {
            left_nanos,
            short: short.id(),
            heavy: heavy.clone(),
            priority,
            tenants,
            tenant,
            tenancy: OnceLock::new(),
        }
    }

    fn take_turn<T>(&self, turn: impl FnOnce() -> T) -> T {
        let (before, outcome) = (estimated_cpu_time(), turn());
        let used = estimated_cpu_time().saturating_sub(before).as_nanos() as u64;
        self.left_nanos.update(Relaxed, Relaxed, |left| left.saturating_sub(used));
        outcome
    }

    /// Its place among the heavy statements, once it has overstayed.
    pub(crate) fn overstayed(&self) -> Option<Arc<Tenancy>> {
        self.tenancy.get().cloned()
    }

    /// Only its own node knows whose a short statement is. On the others, all that have overstayed are one tenant.
    fn tenancy(&self) -> Arc<Tenancy> {
        let join = || self.tenants.join(&self.tenant.clone().unwrap_or_else(|| Tenant::ungrouped("")), self.priority);
        self.tenancy.get_or_init(join).clone()
    }
}

/// Runs a whole task where it was spawned, until the allowance is used up.
pub(crate) async fn within<T: Send + 'static>(
    allowance: Option<Arc<Allowance>>,
    mut work: impl Future<Output = Result<T>> + Send + Unpin + 'static,
) -> Result<T> {
    let ended = poll_fn(|context| match &allowance {
        None => Pin::new(&mut work).poll(context).map(Ok),
        Some(allowance) if allowance.left_nanos.load(Relaxed) == 0 => Poll::Ready(Err(allowance)),
        Some(allowance) => allowance.take_turn(|| Pin::new(&mut work).poll(context)).map(Ok),
    });
    match ended.await {
        Ok(outcome) => outcome,
        Err(allowance) => Box::pin(as_heavy(allowance, work)).await,
    }
}

async fn as_heavy<T: Send + 'static>(
    allowance: &Allowance,
    work: impl Future<Output = Result<T>> + Send + Unpin + 'static,
) -> Result<T> {
    let work = in_turns(Some(allowance.tenancy()), work);
    if Handle::current().id() != allowance.short {
        return work.await;
    }
    // The work brings its own watch, and is dropped with this task.
    let mut moved = Tasks::default();
    moved.spawn_on(&allowance.heavy, TheNode, work);
    moved.join_next().await.expect("it has a task").map_err(Error::internal)?
}

#[cfg(test)]
mod tests {
    use std::thread;

    use tokio::{runtime::Builder, sync::oneshot};

    use super::*;
    use crate::{Caller, Governor, spawn, spawn_on, thread_cpu_time};

    fn here() -> String {
        thread::current().name().unwrap().into()
    }

    async fn compute_for(time: Duration) {
        let before = thread_cpu_time();
        while thread_cpu_time() - before < time {}
        tokio::task::yield_now().await;
    }

    #[test]
    fn a_write_moves_with_all_of_its_tasks_and_can_still_be_dropped() {
        let pool = |name| Builder::new_multi_thread().worker_threads(1).thread_name(name).build().unwrap();
        let [short, heavy] = ["short", "heavy"].map(pool);
        let account = Governor::new(1 << 20, std::env::temp_dir()).unwrap().account();
        let allowance = account.allow_as_short((short.handle(), heavy.handle()), Priority::Background);
        let ((tell, told), (alive, has_ended)) = (oneshot::channel(), oneshot::channel::<()>());
        let task = spawn_on(short.handle(), account.watch(), async move {
            let (first, (wake, woken), _alive) = (here(), oneshot::channel(), alive);
            let earlier = spawn(Caller, async { woken.await.map(|()| here()).map_err(Error::internal) });
            compute_for(2 * WRITE_ALLOWANCE).await;
            wake.send(()).unwrap();
            let later = spawn(Caller, async { Ok(here()) });
            tell.send([first, here(), earlier.await.unwrap()?, later.await.unwrap()?]).unwrap();
            std::future::pending::<Result<()>>().await
        });
        assert_eq!(told.blocking_recv().unwrap(), ["short", "heavy", "heavy", "heavy"]);
        assert!(allowance.tenancy.get().is_some());
        task.abort();
        has_ended.blocking_recv().unwrap_err();

        let other = account.governor().account();
        let _allowance = other.allow_as_short((short.handle(), heavy.handle()), Priority::Foreground);
        let stays = spawn_on(short.handle(), other.watch(), async { Ok(here()) });
        assert_eq!(short.block_on(stays).unwrap().unwrap(), "short");
    }
}
