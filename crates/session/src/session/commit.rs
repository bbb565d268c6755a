//! The commit of a session's transaction.

use std::mem;

use coordinator::Scope;
use model::{Result, SqlState};
use sql::Parameters;

use super::Session;
use crate::{panics::catch_panic, transaction::UserTransaction, turns::in_turn};

/// Each conflict means that a rival has committed, so this allows for as many tools' threads at once.
const DROP_RETRIES: usize = 32;

impl Session {
    /// Where PostgreSQL would make the second of two overlapping DROPs wait, ours has a conflict. If it is all that its
    /// transaction does, and its client has not heard of it yet, it is run again as if it had arrived later.
    pub(super) async fn commit(&mut self, scope: &Scope) -> Result<()> {
        let mut retries = 0..DROP_RETRIES;
        loop {
            let transaction = mem::replace(&mut self.transaction, UserTransaction::new(&self.temporary));
            let temporary = transaction.work.temporary.clone();
            let repeatable = transaction.lone_drop.clone().filter(|_| !transaction.work.is_interactive);
            let Err(error) = transaction.commit(&self.engine, &self.login, scope).await else {
                self.temporary = temporary;
                return Ok(());
            };
            let may_retry = error.state == SqlState::SERIALIZATION_FAILURE && retries.next().is_some();
            let parsed = repeatable.filter(|_| may_retry).ok_or(error)?;
            self.transaction = UserTransaction::new(&temporary);
            self.transaction.lone_drop = Some(parsed.clone());
            let request = self.request();
            let work = request.execute(&mut self.transaction, &parsed, Parameters::NONE);
            Box::pin(scope.guard(in_turn(catch_panic(work)))).await?;
            self.transaction.work.count_changes(&self.memory)?;
        }
    }
}
