use std::{collections::VecDeque, sync::Arc, time::Duration};

use model::{Error, Result, SqlState, Type, Value};
use pgwire::messages::{
    PgWireFrontendMessage as Request,
    response::{self, CommandComplete, EmptyQueryResponse, ReadyForQuery},
    startup::ParameterStatus,
};
use session::{Held, Outcome, Session, StatementMemory, TransactionStatus};
use sql::{Call, Parsed, SessionCommand};
use tokio::time::{Instant, sleep};

use super::{
    Admission, copy,
    extended::Prepared,
    interrupts::Interrupts,
    notices::Notices,
    rows::{Cursor, Formats},
    types,
    wire::Wire,
};

/// The settings that PostgreSQL tells its clients of, at the start and whenever they change.
const REPORTED: [&str; 9] = [
    "application_name",
    "client_encoding",
    "DateStyle",
    "integer_datetimes",
    "IntervalStyle",
    "server_encoding",
    "server_version",
    "standard_conforming_strings",
    "TimeZone",
];

/// The syntax tree takes about this part of what a statement needs up to its plan.
const SYNTAX_TREE_DIVISOR: usize = 3;

/// After a message that took this long, a session lets others have its thread. Then it is dropped, if its client has left.
const TURN: Duration = Duration::from_millis(1);

/// So many like statements run as one. Their keys are then still few enough to be looked up.
pub(super) const MOST_IN_BATCH: usize = 1000;

/// One client's conversation, after its opening.
pub struct Connection {
    pub(super) wire: Wire,
    pub(super) session: Session,
    pub(super) prepared: Prepared,
    admission: Admission,
    notices: Notices,
    /// What the client was last told of each of `REPORTED`.
    reported: [Option<String>; REPORTED.len()],
    /// After an error in the extended protocol, all that the client has sent ahead is void up to its next Sync.
    skipping: Option<SqlState>,
    /// Between transactions, where a node that is stopping ends the conversation.
    idle: bool,
    /// How long the client may take to send its next message, if that begins a request within a transaction.
    patience: Option<Duration>,
    /// The last statement's CommandComplete. Clients take it to mean "saved", so it waits for the next message to
    /// show whether the statement's transaction commits here.
    pub(super) completed: Option<String>,
}

/// A statement's rows, with their columns' names and types.
pub struct Answer {
    pub columns: Vec<(String, Type)>,
    pub cursor: Cursor,
}

impl Connection {
    pub(super) fn new(wire: Wire, mut session: Session, admission: Admission) -> Self {
        Self {
            notices: Notices::of(&mut session),
            wire,
            session,
            prepared: Prepared::default(),
            admission,
            reported: Default::default(),
            skipping: None,
            idle: false,
            patience: None,
            completed: None,
        }
    }

    pub(super) fn interrupts(&self) -> Arc<Interrupts> {
        self.admission.interrupts.clone()
    }

    pub async fn converse(mut self: Box<Self>) {
        if let Err(error) = self.answer_until_terminated().await {
            // The client may never read why, and must not keep its snapshot by that.
            drop((self.prepared, self.session));
            self.wire.close(&error).await;
        }
    }

    async fn answer_until_terminated(&mut self) -> Result<()> {
        self.ready().await?;
        // A statement's time runs from the end of the one before, except while the client has sent nothing more.
        let (mut arrived, mut last_took) = (Instant::now(), Duration::ZERO);
        loop {
            session::between_statements();
            let (silent_before, had_input) = (self.admission.interrupts.silent_for(), self.wire.has_input());
            let stop = &self.admission.frontend.stop;
            let stopped = if std::mem::take(&mut self.idle) { &stop.begun } else { &stop.grace_over };
            // A driver would take an error before its Sync was answered for that of the COMMIT.
            let has_committed = self.completed.as_deref() == Some("COMMIT");
            let (interrupts, patience) = (&self.admission.interrupts, self.patience.take());
            let (request, canceller) = tokio::select! {
                biased;
                () = stopped.cancelled(), if !has_committed => return Err(stopping()),
                () = interrupts.terminated.cancelled(), if !has_committed => return Err(terminated()),
                next = interrupts.next(self.wire.receive()) => next,
                () = async { sleep(patience.unwrap_or_default()).await }, if patience.is_some() => return Err(idle_for_too_long()),
            };
            let silence = self.admission.interrupts.silent_for() - silent_before;
            arrived += silence;
            if !(had_input && silence.is_zero()) {
                self.session.note_pause();
            }
            self.session.set_canceller(canceller);
            self.session.set_arrival(Some(arrived));
            // Not before the read, or the time until the session's next turn would count against an idle client.
            if std::mem::take(&mut last_took) >= TURN {
                tokio::task::yield_now().await;
            }
            // A read brings hundreds of short messages, and each may ask for much.
            tokio::task::consume_budget().await;
            let started = Instant::now();
            let ends_statement =
                matches!(request, Ok(Request::Query(_) | Request::Execute(_) | Request::Sync(_)) | Err(_));
            if self.must_run_before(&request) {
                if let Err(error) = Box::pin(self.run_deferred()).await {
                    self.report_and_skip(error).await?;
                }
                arrived = Instant::now();
                self.session.set_arrival(Some(arrived));
            }
            let mut outcome = match request {
                Ok(Request::Terminate(_)) => return Ok(()),
                Ok(Request::Sync(_)) => self.commit_and_ready().await,
                request if let Some(cause) = self.skipping.filter(|_| !self.wire.is_broken()) => {
                    self.skip(request.ok(), cause);
                    continue;
                }
                Ok(Request::Query(query)) => {
                    if let Err(error) = self.simple_query(query.query).await {
                        self.report(error)?;
                    }
                    self.commit_and_ready().await
                }
                // Boxed, so that an idle connection does not hold room for a running statement.
                Ok(request) => {
                    let begins = self.prepared.leads_to_begin(&request);
                    Box::pin(self.extended(request)).await.inspect_err(|error| self.refuse_begin(begins, error))
                }
                Err(error) if self.wire.last_was_simple_query() => {
                    self.report(error)?;
                    self.ready().await
                }
                Err(error) => Err(error),
            };
            if outcome.is_err() || self.must_run_now() {
                outcome = Box::pin(self.run_deferred()).await.and(outcome);
            }
            if let Err(error) = outcome {
                self.report_and_skip(error).await?;
            } else if self.wire.is_full() {
                self.flush_early().await?;
            }
            let now = Instant::now();
            last_took = now - started;
            if ends_statement {
                arrived = now;
            }
        }
    }

    async fn report_and_skip(&mut self, error: Error) -> Result<()> {
        self.skipping = Some(error.state);
        self.report(error)?;
        self.wire.flush().await
    }

    /// A BEGIN that is refused leaves a failed transaction, so that what the client sends next does not commit by itself.
    /// Only after a syntax error do clients know that nothing has run, as in PostgreSQL.
    fn refuse_begin(&mut self, begins: bool, error: &Error) {
        if begins && error.state != SqlState::SYNTAX_ERROR {
            self.session.open_block();
        }
    }

    /// Behind a message that the node could not read, a skipped BEGIN counts as refused, as it would in one text with it.
    fn skip(&mut self, request: Option<Request>, cause: SqlState) {
        let begins = self.wire.take_unread_begin() || request.is_some_and(|it| self.prepared.leads_to_begin(&it));
        // Not supported, short of resources, or beyond a limit.
        let is_refusal = ["0A", "53", "54"].iter().any(|class| cause.as_str().starts_with(class));
        if begins && (is_refusal || [SqlState::INVALID_ENCODING, SqlState::PROTOCOL_VIOLATION].contains(&cause)) {
            self.session.open_block();
            self.session.fail();
        }
    }

    /// Gives the error back if it ends the connection.
    fn report(&mut self, error: Error) -> Result<()> {
        if self.wire.is_broken() {
            return Err(error);
        }
        if [SqlState::QUERY_CANCELED, SqlState::ADMIN_SHUTDOWN].contains(&error.state)
            && self.admission.frontend.stop.grace_over.is_cancelled()
        {
            return Err(stopping());
        }
        if error.state == SqlState::QUERY_CANCELED && self.admission.interrupts.terminated.is_cancelled() {
            return Err(self.session.as_reported(terminated()));
        }
        if error.state == SqlState::INTERNAL_ERROR {
            tracing::error!(%error, detail = error.detail, "an internal error");
        }
        let error = self.session.as_reported(error);
        let begins = self.wire.take_unread_begin();
        self.refuse_begin(begins, &error);
        self.session.fail();
        self.send_completed()?;
        self.wire.send_error(&self.admission.frontend.engine.with_node_names(&error))
    }

    async fn commit_and_ready(&mut self) -> Result<()> {
        if let Err(error) = Box::pin(self.wire.while_connected(self.session.end_batch())).await {
            self.completed = None;
            self.report(error)?;
        }
        self.ready().await
    }

    pub(super) fn send_completed(&mut self) -> Result<()> {
        self.completed.take().map_or(Ok(()), |tag| self.wire.send(CommandComplete::new(tag)))
    }

    /// Lets the client see the replies so far, although their transaction may still be open.
    pub(super) async fn flush_early(&mut self) -> Result<()> {
        self.session.note_flushed();
        self.wire.flush().await
    }

    async fn ready(&mut self) -> Result<()> {
        self.skipping = None;
        // No cancel request stops these, and one that has come is meant for the statement that a driver sent behind them.
        let is_prelude = matches!(self.completed.as_deref(), Some("BEGIN" | "SAVEPOINT" | "RELEASE"));
        if !(is_prelude && (self.wire.has_input() || self.admission.interrupts.has_unread_bytes())) {
            self.admission.interrupts.end_request();
        }
        self.send_completed()?;
        for (name, reported) in REPORTED.into_iter().zip(&mut self.reported) {
            if let Ok(value) = self.session.show(name)
                && reported.as_deref() != Some(value)
            {
                self.wire.send(ParameterStatus::new(name.into(), value.into()))?;
                *reported = Some(value.into());
            }
        }
        let status = match self.session.transaction_status() {
            TransactionStatus::Idle => response::TransactionStatus::Idle,
            TransactionStatus::Open => response::TransactionStatus::Transaction,
            TransactionStatus::Failed => response::TransactionStatus::Error,
        };
        self.idle = status != response::TransactionStatus::Transaction;
        if status != response::TransactionStatus::Transaction {
            self.prepared.close_portals(&self.session);
        }
        self.patience = self.session.wait_for_client();
        self.wire.send(ReadyForQuery::new(status))?;
        self.wire.flush().await
    }

    /// The statements are one transaction, unless they say otherwise.
    async fn simple_query(&mut self, text: String) -> Result<()> {
        self.send_completed()?;
        self.prepared.close_unnamed_statement();
        let read = self.read(&text).await;
        let (statements, memory) = read.inspect_err(|error| self.refuse_begin(sql::has_begin(&text), error))?;
        drop(text);
        let (mut statements, mut memory) = (VecDeque::from(statements), Some(memory));
        if statements.is_empty() {
            self.wire.send(EmptyQueryResponse::new())?;
        }
        self.session.start_text(statements.len());
        while let Some(statement) = statements.pop_front() {
            self.send_completed()?;
            self.prepared.close_unnamed_portal();
            let deadline = self.session.times_out_at();
            if super::extended::changes_answers(&statement) {
                Box::pin(self.run_bound_queries()).await?;
            }
            let followers = self.followers(&statement, &statements);
            if followers > 0 {
                let batch = [statement].into_iter().chain(statements.drain(..followers));
                Box::pin(self.execute_together(batch.map(|parsed| (parsed, Vec::new())).collect())).await?;
            } else if let Some(mut answer) =
                Box::pin(self.execute(&statement, &[], Formats::TEXT, statements.is_empty())).await?
            {
                // The client may take its time over the rows.
                drop(statement);
                if statements.is_empty() {
                    drop(memory.take());
                }
                self.wire.send(types::row_description(&std::mem::take(&mut answer.columns), &Formats::TEXT))?;
                self.send_rows(&mut answer.cursor, None, deadline).await?;
                continue;
            }
            if self.wire.is_full() {
                self.session.canceller().unless_revoked(self.flush_early()).await?;
            }
        }
        Ok(())
    }

    /// How many of the `next` statements of a text can run as one with the `first`.
    fn followers(&self, first: &Parsed, next: &VecDeque<Parsed>) -> usize {
        let may_begin = !next.is_empty() && first.may_be_in_batch() && self.session.can_execute_together();
        next.iter().take(MOST_IN_BATCH - 1).take_while(|it| may_begin && it.may_join(first)).count()
    }

    async fn execute_together(&mut self, calls: Vec<Call>) -> Result<()> {
        let mut counts = Vec::new();
        let outcome = self.wire.while_connected(self.session.execute_together(&calls, &mut counts)).await;
        for count in counts {
            self.send_completed()?;
            self.completed = Some(super::rows::counted_tag("INSERT", count));
        }
        outcome
    }

    /// The memory is for as long as the statements are kept.
    pub(super) async fn read(&mut self, text: &str) -> Result<(Vec<Parsed>, (StatementMemory, Held))> {
        let (statements, memory) = Box::pin(self.wire.while_connected(self.session.parse(text))).await?;
        self.wire.release_message();
        // A short text has reserved nothing. But these are kept while the client reads, or does not.
        let lingers = memory.bytes() == 0
            && (statements.len() > 1 || statements.iter().any(|it| it.copy_to().is_some()))
            && !sql::controls_transaction(text);
        let bytes = if lingers { sql::memory_needed(text) / SYNTAX_TREE_DIVISOR } else { 0 };
        Ok((statements, (memory, self.session.memory().hold(bytes, "these statements")?)))
    }

    /// An answer is complete before its first row is sent, but the client may still decide that it has seen enough.
    pub(super) async fn send_rows(
        &mut self,
        cursor: &mut Cursor,
        limit: Option<u64>,
        deadline: Option<Instant>,
    ) -> Result<()> {
        self.session.note_acknowledged();
        self.session.while_answering(deadline, cursor.send(&mut self.wire, limit)).await
    }

    /// Runs a statement. One that has no rows is left in `completed`.
    pub(super) async fn execute(
        &mut self,
        statement: &Parsed,
        parameters: &[(Value, Type)],
        formats: Formats,
        ends_batch: bool,
    ) -> Result<Option<Answer>> {
        if !ends_batch {
            self.session.start_batch();
        }
        match statement.session_command() {
            Some(SessionCommand::Prepare { name, types, text }) => {
                return Box::pin(self.prepare_by_statement(name, types, text)).await.map(|()| None);
            }
            Some(SessionCommand::Execute { name, arguments }) => {
                return self.execute_by_name(name, arguments, formats, ends_batch).await;
            }
            Some(command) if let Some(name) = self.prepared.portal_in(command) => {
                return self.command_portal(name, command).await.map(|()| None);
            }
            _ => {}
        }
        let deadline = self.session.times_out_at();
        self.notices.clear();
        let outcome = self.wire.while_connected(self.session.execute_in_batch(statement, parameters)).await?;
        self.notices.send(statement, &self.session, &mut self.wire)?;
        let time_zone = self.session.environment().time_zone;
        let tag = match outcome {
            Outcome::Rows { columns, batches } if let Some(options) = statement.copy_to() => {
                let send = copy::send(&mut self.wire, options, &columns, batches, time_zone);
                format!("COPY {}", self.session.while_answering(deadline, send).await?)
            }
            Outcome::Rows { columns, batches } => {
                let tag = rows_tag(statement);
                let types = columns.iter().map(|(_, ty)| *ty).collect();
                return Ok(Some(Answer { cursor: Cursor::new(tag, batches, types, formats, time_zone), columns }));
            }
            Outcome::Done { tag, rows: None } => tag.to_string(),
            Outcome::Done { tag, rows: Some(rows) } => super::rows::counted_tag(tag, rows),
            Outcome::CopyIn(mut copy) => {
                let frontend = &self.admission.frontend;
                let (login, canceller, ended) = (self.session.login(), self.session.canceller(), copy.ended());
                let rows = copy::receive(&mut self.wire, &mut copy, time_zone, frontend, login.name());
                let _place = tokio::select! {
                    biased;
                    place = canceller.unless_revoked(session::in_turn(rows)) => Some(place?),
                    () = ended => None,
                };
                format!("COPY {}", self.wire.while_connected(self.session.finish_copy(copy)).await?)
            }
        };
        match statement.session_command() {
            Some(SessionCommand::Deallocate { name }) => self.prepared.deallocate(name.as_deref())?,
            Some(SessionCommand::DiscardAll) => self.prepared.deallocate(None)?,
            Some(SessionCommand::Commit | SessionCommand::Rollback | SessionCommand::RollbackTo(_)) => {
                self.prepared.close_portals(&self.session)
            }
            _ => {}
        }
        self.completed = Some(tag);
        Ok(None)
    }
}

fn stopping() -> Error {
    Error::new(SqlState::ADMIN_SHUTDOWN, "terminating connection because this node is stopping")
        .with_hint("Connect to another node: any of them runs any query.")
}

fn terminated() -> Error {
    Error::new(SqlState::ADMIN_SHUTDOWN, "terminating connection due to administrator command")
}

fn idle_for_too_long() -> Error {
    Error::new(SqlState::IDLE_IN_TRANSACTION_TIMEOUT, "terminating connection due to idle-in-transaction timeout")
}

fn rows_tag(statement: &Parsed) -> &'static str {
    match statement.session_command() {
        Some(SessionCommand::Fetch { .. }) => "FETCH",
        Some(SessionCommand::SetConfig { .. }) => "SELECT",
        Some(_) => "SHOW",
        None if statement.text().get(..7).is_some_and(|word| word.eq_ignore_ascii_case("explain")) => "EXPLAIN",
        None => statement.write_tag().unwrap_or("SELECT"),
    }
}
