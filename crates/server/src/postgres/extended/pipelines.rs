//! Executions of one INSERT that a client has sent ahead are put off, and run as one (journal 2922).
//!
//! Meanwhile the messages between them are handled as ever, and their replies stay in the output. Any other message, a pause
//! in the input or a full output first has the statements run. Nothing ever waits for more of them.

use std::sync::Arc;

use model::{Result, Type, Value};
use pgwire::messages::PgWireFrontendMessage as Request;
use session::Held;

use super::{Connection, ENTRY_BYTES, Portal, Progress, Statement};
use crate::postgres::{connection::MOST_IN_BATCH, rows::counted_tag};

/// A batch is run once its values take this much, so that its rows can mostly be inlined.
const MOST_VALUE_BYTES: usize = 128 << 10;

pub struct Deferred {
    statement: Arc<Statement>,
    /// The parameters of each execution, and the place in the output where its reply belongs.
    executions: Vec<(Vec<(Value, Type)>, usize)>,
    /// For each Parse: the executions before it, its name, and what had that name. After an error it must not have happened.
    replaced: Vec<(usize, String, Option<Arc<Statement>>)>,
    value_bytes: usize,
    memory: Held,
    is_full: bool,
}

impl Statement {
    fn may_join(&self, first: &Self) -> bool {
        let (own, other) = (self.prepared_at, first.prepared_at);
        self.text == first.text && own.time_zone == other.time_zone && (own == other || !self.quotes_relative_time)
    }
}

impl Connection {
    /// Puts the portal's execution off, if like ones come before it or may follow. Says whether it did.
    pub(super) fn defer(&mut self, portal: &mut Portal) -> bool {
        let may_begin = portal.statement.may_be_in_batch && self.session.can_execute_together();
        if self.prepared.deferred.is_none() && !(may_begin && self.wire.is_statement_next()) {
            return false;
        }
        // That begins the transaction, whose time the next parameters may need.
        self.session.start_batch();
        self.session.prepared_at();
        let deferred = self.prepared.deferred.get_or_insert_with(|| Deferred {
            statement: portal.statement.clone(),
            executions: Vec::new(),
            replaced: Vec::new(),
            value_bytes: 0,
            memory: self.session.memory().nothing(),
            is_full: false,
        });
        let parameters = std::mem::take(&mut portal.parameters);
        let value_bytes: usize = parameters.iter().map(|(value, _)| expression::text_bytes(value)).sum();
        let bytes = deferred.memory.bytes() + ENTRY_BYTES + size_of_val(&parameters[..]) + value_bytes;
        deferred.value_bytes += value_bytes;
        deferred.executions.push((parameters, self.wire.output.buffer.len()));
        deferred.is_full = deferred.memory.resize(bytes, "a batch").is_err()
            || deferred.memory.is_in_the_way()
            || deferred.executions.len() >= MOST_IN_BATCH
            || deferred.value_bytes >= MOST_VALUE_BYTES;
        portal.progress = Progress::Done;
        true
    }

    /// Before a Parse.
    pub(super) fn note_replacement(&mut self, name: &str) {
        if let Some(Deferred { executions, replaced, .. }) = &mut self.prepared.deferred {
            replaced.push((executions.len(), name.into(), self.prepared.statements.get(name).cloned()));
        }
    }

    /// Whether there are deferred statements that must run before this request.
    pub(in crate::postgres) fn must_run_before(&self, request: &Result<Request>) -> bool {
        let Some(deferred) = &self.prepared.deferred else { return false };
        let joins = |statement: &Arc<Statement>| statement.may_join(&deferred.statement);
        !match request {
            Ok(Request::Parse(parse)) => parse.query == deferred.statement.text && self.session.has_snapshot(),
            Ok(Request::Bind(bind)) => {
                self.prepared.statement(bind.statement_name.as_deref().unwrap_or("")).is_ok_and(joins)
            }
            Ok(Request::Execute(execute)) => {
                let portal = self.prepared.portals.get(execute.name.as_deref().unwrap_or(""));
                portal.is_some_and(|it| matches!(it.progress, Progress::NotRun) && joins(&it.statement))
            }
            Ok(Request::Describe(_) | Request::Terminate(_)) => true,
            _ => false,
        }
    }

    /// Whether there are deferred statements that must run before the next request is read.
    pub(in crate::postgres) fn must_run_now(&self) -> bool {
        let has_input = || self.wire.has_input() || self.interrupts().has_unread_bytes();
        self.prepared.deferred.as_ref().is_some_and(|it| it.is_full || self.wire.is_full() || !has_input())
    }

    /// Runs the deferred statements, if any. After an error, all is as if the messages behind that statement had been skipped.
    pub(in crate::postgres) async fn run_deferred(&mut self) -> Result<()> {
        let Some(Deferred { statement, executions, replaced, memory: _memory, .. }) = self.prepared.deferred.take()
        else {
            return Ok(());
        };
        let (parameters, places): (Vec<_>, Vec<_>) = executions.into_iter().unzip();
        let (replies, mut counts) = (self.wire.output.buffer.split_off(places[0]), Vec::new());
        let outcome = async {
            let (statements, _memory) = self.read(&statement.text).await?;
            let parsed = statements[0].clone().prepared(statement.prepared_at);
            let calls = Vec::from_iter(parameters.into_iter().map(|values| (parsed.clone(), values)));
            self.wire.while_connected(self.session.execute_together(&calls, &mut counts)).await
        };
        let outcome = outcome.await;
        for (at, &count) in counts.iter().enumerate() {
            self.send_completed()?;
            self.completed = Some(counted_tag("INSERT", count));
            let end = places.get(at + 1).map_or(replies.len(), |next| next - places[0]);
            let following = &replies[places[at] - places[0]..end];
            if !following.is_empty() {
                self.send_completed()?;
                self.wire.output.buffer.extend(following);
            }
        }
        for (_, name, earlier) in replaced.into_iter().rev().take_while(|it| it.0 > counts.len()) {
            self.prepared.statements.remove(&name);
            self.prepared.statements.extend(earlier.map(|statement| (name, statement)));
        }
        outcome
    }
}
