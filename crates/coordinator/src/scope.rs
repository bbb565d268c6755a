use std::sync::Arc;

use health::{Ailment, Resource};
use model::{Error, Result, SqlState};
use timeouts::{STARVED_GIVES_UP_AFTER, UNWELL_WAIT};
use tokio::time::{Instant, sleep_until};

use crate::{Canceller, Coordinator, Tracker};

/// Binding, and the planning of each stage, may each keep this part of the pool. A plan is copied to be sent and run.
const PLANNING_POOL_PERCENT: usize = 50;

/// The settings and limits under which one statement runs, and where it reports its progress.
#[derive(Clone)]
pub struct Scope {
    pub node: Arc<Coordinator>,
    /// In whose turn it runs.
    pub user: Arc<str>,
    pub settings: planner::Settings,
    pub memory_kib: Option<u32>,
    /// Whether a small write may do without files.
    pub may_inline: bool,
    pub canceller: Canceller,
    pub began: Instant,
    pub deadline: Option<Instant>,
    pub tracker: Tracker,
}

impl Scope {
    /// For work that no client has asked for.
    pub fn of_upkeep(node: Arc<Coordinator>, user: &str, deadline: Instant) -> Self {
        let (settings, canceller, tracker) = Default::default();
        let (user, began, deadline) = (user.into(), Instant::now(), Some(deadline));
        Self { node, user, settings, memory_kib: None, may_inline: true, canceller, began, deadline, tracker }
    }

    /// As `watched`, for planning that no answer needs. A bug in it is an error like any other.
    pub fn watched_aside<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let caught = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| self.watched(work)));
        caught.unwrap_or_else(|_| Err(Error::internal("the planner panicked")))
    }

    /// Runs a statement until it ends, it is canceled, its deadline passes, or the node is unfit or has no memory for it.
    pub async fn guard<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let mut client = self.canceller.watch(self.deadline);
        let watch = self.node.governor.account().watch_with(move |_| client());
        let watched = async {
            tokio::select! {
                biased;
                outcome = watch.over(work) => outcome,
                reason = watch.stopped() => Err(reason),
                reason = self.until_starved() => Err(reason),
                reason = self.node.until_unfit() => Err(reason),
            }
        };
        self.canceller.guard(self.deadline, watched).await
    }

    /// Ends once the statement is old, on a node that hardly runs. There each step of giving up would take seconds, and
    /// the leader's verdict may never arrive. So this takes one step, and goes by the clock.
    pub(crate) async fn until_starved(&self) -> Error {
        let is_old = self.began + STARVED_GIVES_UP_AFTER;
        // A node that hardly runs may have left the statement unread for long, and cannot tell for how long.
        let is_read_late = self.node.catalog.health().read(|monitor| monitor.hardly_runs());
        sleep_until(if is_read_late { is_old.min(Instant::now() + UNWELL_WAIT) } else { is_old }).await;
        self.node.catalog.health().until(|monitor| monitor.hardly_runs().then_some(())).await;
        let message = format!("this node is unwell: {}", Ailment::Stalled(Resource::Cpu));
        Error::new(SqlState::NODE_UNAVAILABLE, message).with_hint("Connect to another node.")
    }

    /// Binds or plans, unless that takes too much memory, the client cancels it or the deadline passes.
    pub fn watched<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let most_bytes = self.node.governor.pool_bytes() / 100 * PLANNING_POOL_PERCENT;
        let mut client = self.canceller.watch(self.deadline);
        let alarm = move |held_bytes| if held_bytes > most_bytes { Err(too_complex(most_bytes)) } else { client() };
        let watch = self.node.governor.account().watch_with(alarm);
        watch.run(work).inspect(|_| self.canceller.note_plan(watch.held_bytes()))
    }
}

fn too_complex(most_bytes: usize) -> Error {
    Error::new(SqlState::STATEMENT_TOO_COMPLEX, "statement is too complex")
        .with_detail(format!("With this node's memory, a plan may take {most_bytes} bytes."))
        .with_hint("Put long values, lists or intermediate results into tables, or give the nodes more memory.")
}
