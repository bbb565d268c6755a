//! A statement before and after its execution: from its arrival to its syntax tree, and the sending of its answer.
//!
//! `statement_timeout` counts all of that: the waits for a thread and for memory, the parsing and the sending. If it began later, each
//! statement of a crowd would get its whole time after those before it had used up theirs.

use model::{Result, SqlState};
use scheduler::StatementMemory;
use sql::Parsed;
use tokio::time::Instant;

use crate::{Session, turns::in_turn};

/// A text this short is parsed however late it is. It takes microseconds, and may be a ROLLBACK or a SET, which have no timeout.
const ALWAYS_PARSED_BYTES: usize = 1024;

/// Unless it has more spaces and signs than this. Each can open a level of a nest, and hundreds of levels take milliseconds.
const ALWAYS_PARSED_SEPARATORS: usize = 64;

impl Session {
    /// It applies to the next statement that is executed. Without it, a statement's time counts from its `parse`, or else
    /// from its start.
    pub fn set_arrival(&mut self, arrived: Option<Instant>) {
        self.arrived = arrived;
        self.requested_micros = coordinator::now_micros();
    }

    /// Waits until the node has memory for the statements. The reservation is for as long as they are kept.
    ///
    /// A text that `sql::controls_transaction` does not wait, and cannot be canceled.
    pub fn parse<'a>(
        &mut self,
        text: &'a str,
    ) -> impl Future<Output = Result<(Vec<Parsed>, StatementMemory)>> + use<'a> {
        self.arrived.get_or_insert_with(Instant::now);
        let separators = text.matches(|it: char| !it.is_alphanumeric() && it != '_');
        let is_short = text.len() <= ALWAYS_PARSED_BYTES && separators.count() <= ALWAYS_PARSED_SEPARATORS;
        let deadline = match is_short {
            true => self.settings.statement_timeout.map(|timeout| Instant::now() + timeout),
            false => self.times_out_at(),
        };
        self.set_canceller(self.canceller().revocable());
        let (engine, login, canceller) = (self.engine.clone(), self.login(), self.canceller());
        async move {
            if sql::controls_transaction(text) {
                return Ok((sql::parse(text)?, engine.limiter().nothing()));
            }
            canceller.check(deadline)?;
            let revoked = canceller.clone();
            let revoke = move |reason| revoked.revoke(reason);
            let memory = engine.limiter().for_statement(login.name(), text, canceller.plan_bytes(), revoke);
            let mut memory = match is_short {
                true => canceller.guard(deadline, memory).await?,
                false => canceller.guard(deadline, in_turn(memory)).await?,
            };
            let statements = engine.limiter().parse(text, &mut memory, move || canceller.check(deadline));
            if let Some(error) = statements.as_ref().err().filter(|error| error.state != SqlState::QUERY_CANCELED) {
                // The text is left out, since it could hold a password.
                tracing::warn!(state = ?error.state, "a statement was not understood");
            }
            Ok((statements?, memory))
        }
    }

    /// Runs the sending of an answer until it is canceled, or the deadline of its statement passes.
    pub fn while_answering<T, Sending: Future<Output = Result<T>>>(
        &self,
        deadline: Option<Instant>,
        sending: Sending,
    ) -> impl Future<Output = Result<T>> + use<T, Sending> {
        let (canceller, alarm) = (self.canceller(), self.canceller());
        let sending = self.memory().watch_with(move |_| alarm.check(deadline)).over(sending);
        async move { canceller.guard(deadline, in_turn(sending)).await }
    }

    /// Of the next statement.
    pub fn times_out_at(&self) -> Option<Instant> {
        self.settings.statement_timeout.map(|timeout| self.arrived.unwrap_or_else(Instant::now) + timeout)
    }
}
