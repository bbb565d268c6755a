//! Stopping a statement from another thread, whether it is waiting or computing.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use model::{Error, Result, SqlState};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// Once it is canceled it stays so, and stops statements that have yet to start too. So each covers one thing: a
/// connection, a request on that connection, or a statement of that request. Each is a `child` of the one before.
#[derive(Clone, Default)]
pub struct Canceller(CancellationToken, Option<Arc<Revocable>>);

#[derive(Default)]
struct Revocable {
    reason: OnceLock<Error>,
    plan_bytes: Arc<AtomicUsize>,
}

impl Canceller {
    /// One that is canceled with `token`.
    pub fn under(token: &CancellationToken) -> Self {
        Self(token.child_token(), None)
    }

    /// One that is canceled with this one, and can also be canceled alone.
    pub fn child(&self) -> Self {
        Self(self.0.child_token(), self.1.clone())
    }

    /// A child that can also be revoked.
    pub fn revocable(&self) -> Self {
        Self(self.0.child_token(), Some(Arc::default()))
    }

    /// Cancels on the node's own behalf. This one and its children then give `reason`.
    pub fn revoke(&self, reason: Error) {
        self.1.as_ref().map(|revocable| revocable.reason.set(reason));
        self.cancel();
    }

    /// What a revocation would free: the most that binding or planning has left behind, for this one and its children.
    pub fn plan_bytes(&self) -> Arc<AtomicUsize> {
        self.1.as_ref().map(|revocable| revocable.plan_bytes.clone()).unwrap_or_default()
    }

    pub(crate) fn note_plan(&self, bytes: usize) {
        self.1.as_ref().map(|revocable| revocable.plan_bytes.fetch_max(bytes, Relaxed));
    }

    fn revocation(&self) -> Option<Error> {
        self.1.as_ref()?.reason.get().cloned()
    }

    /// For a wait on the client, which a cancel request does not end.
    pub async fn unless_revoked<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            biased;
            result = work => result,
            Some(reason) = async {
                self.0.cancelled().await;
                self.revocation()
            } => Err(reason),
        }
    }

    pub fn cancel(&self) {
        self.0.cancel();
    }

    /// Runs `work` until it ends, it is canceled or the deadline passes.
    pub async fn guard<T>(&self, deadline: Option<Instant>, work: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            biased;
            reason = self.stopped(deadline) => Err(reason),
            result = work => result,
        }
    }

    /// Waits until it is canceled or the deadline passes.
    pub(crate) async fn stopped(&self, deadline: Option<Instant>) -> Error {
        let reason = tokio::select! {
            biased;
            () = self.0.cancelled() => BY_REQUEST,
            () = tokio::time::sleep_until(deadline.unwrap_or_else(Instant::now)), if deadline.is_some() => BY_TIMEOUT,
        };
        self.revocation().unwrap_or_else(|| canceled(reason))
    }

    /// As `guard`, for work that never waits and asks now and then. It reads the clock, since no timer fires while all
    /// threads are busy.
    pub fn check(&self, deadline: Option<Instant>) -> Result<()> {
        match self.0.is_cancelled() {
            true => Err(self.revocation().unwrap_or_else(|| canceled(BY_REQUEST))),
            false if deadline.is_some_and(|at| at <= Instant::now()) => Err(canceled(BY_TIMEOUT)),
            false => Ok(()),
        }
    }

    pub(crate) fn watch(&self, deadline: Option<Instant>) -> impl FnMut() -> Result<()> + Send + use<> {
        let canceller = self.clone();
        move || canceller.check(deadline)
    }
}

const BY_REQUEST: &str = "user request";
const BY_TIMEOUT: &str = "statement timeout";

fn canceled(reason: &str) -> Error {
    Error::new(SqlState::QUERY_CANCELED, format!("canceling statement due to {reason}"))
}
