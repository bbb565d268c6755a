//! What a frontend tells of a session for `pg_stat_activity`, and how long the session may be idle.

use std::time::Duration;

use sql::Signal;
use system::SessionState;

use super::Block;
use crate::{Session, TransactionStatus};

impl Session {
    /// Lists the session under a process id. `signal` is called on any thread, and must not wait.
    pub fn list_as(&mut self, backend_pid: i32, signal: impl Fn(Signal) + Send + Sync + 'static) {
        let user = (self.login.name(), self.login.user_id());
        self.activity = Some(self.engine.system.sessions.list(backend_pid, user, &self.database, signal));
        self.backend_pid = backend_pid;
    }

    pub fn is_listed(&self) -> bool {
        self.activity.is_some()
    }

    /// For a session that outlives its client. It is no longer listed, and its transaction fails beyond any savepoint.
    pub fn abandon(&mut self) {
        if let Block::Explicit { savepoints, .. } = &mut self.block {
            *savepoints = Default::default();
        }
        self.fail();
        self.temporary.give_up();
        self.activity = None;
    }

    /// The client is told that it may send the next request. Gives how long it has for that, if there is a limit.
    pub fn wait_for_client(&self) -> Option<Duration> {
        let state = match self.transaction_status() {
            TransactionStatus::Idle => SessionState::Idle,
            TransactionStatus::Open => SessionState::IdleInTransaction,
            TransactionStatus::Failed => SessionState::IdleInFailedTransaction,
        };
        let application = self.show("application_name").unwrap_or_default();
        self.activity.iter().for_each(|activity| activity.waits_for_client(state, application));
        self.settings.idle_in_transaction_timeout.filter(|_| state != SessionState::Idle)
    }
}
