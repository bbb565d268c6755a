//! Statements, prepared or not, and the transactions around them.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, RecordBatch},
    datatypes::Schema,
};
use arrow_flight::sql::{ActionCreatePreparedStatementRequest, ActionCreatePreparedStatementResult};
use bytes::Bytes;
use formats::columns;
use futures::{StreamExt, TryStreamExt};
use memory::Spool;
use model::{Batches, Error, Result, SqlState, Type, Value};
use parking_lot::Mutex;
use session::{Description, Held, Outcome, Retries, Session, StatementMemory, TransactionStatus};
use sql::{Parsed, SessionCommand};
use tokio::time::Instant;

use crate::{
    answer::{Answer, Offer, schema_bytes},
    clients::{Ending, Turn, ended, handle, handle_bytes, needs_token},
    grpc::violation,
    service::{Call, stopping},
    upload::Upload,
};

/// One session's prepared statements. Drivers keep one for each open cursor.
const PREPARED_PER_SESSION: usize = 256;

/// What a prepared statement is taken to hold beside its text.
const STATEMENT_BYTES: usize = 256;

/// A call keeps this much of its parameters, or else their one batch, in case it is an upsert that must run again.
const RETRIED_PARAMETER_BYTES: usize = 256 << 10;

type Row = Vec<(Value, Type)>;

/// It is kept as text, which is far smaller than its syntax tree, and bound anew at each execution's snapshot.
pub struct Prepared {
    pub text: String,
    /// The one that it was prepared in. Drivers go on using it in those that follow, but it must never commit by itself.
    transaction: Option<u64>,
    parameters: Mutex<Option<(Row, Held)>>,
    _memory: Held,
}

/// What the last of a call's statements gave.
pub enum Ran {
    Rows(Box<Offer>),
    /// The number of rows, or -1 for a statement that counts none.
    Changed(i64),
}

impl Ran {
    pub fn changed(self) -> i64 {
        match self {
            Self::Changed(rows) => rows,
            Self::Rows(_) => -1,
        }
    }

    async fn commit(mut self, turn: &mut Turn<'_>) -> Result<Self> {
        if let Self::Rows(offer) = &mut self {
            offer.follows_commit = turn.batch_writes();
        }
        turn.commit().await.map(|()| self)
    }
}

impl<'a> Call<'a> {
    /// The statements of one text are one transaction.
    pub async fn run(self, text: &str, transaction: Option<&[u8]>) -> Result<Ran> {
        let mut turn = self.turn(transaction).await?;
        self.run_and_commit(&mut turn, text, &[]).await
    }

    async fn run_and_commit(self, turn: &mut Turn<'_>, text: &str, parameters: &[(Value, Type)]) -> Result<Ran> {
        let mut retries = turn.retries();
        loop {
            match async { self.execute(turn, text, parameters).await?.commit(turn).await }.await {
                Err(error) => self.before_retry(turn, text, retries.as_mut(), error).await?,
                ran => return ran,
            }
        }
    }

    /// Gives the error back, unless the transaction was one statement that may run again.
    async fn before_retry(
        self,
        turn: &mut Turn<'_>,
        text: &str,
        retries: Option<&mut Retries>,
        error: Error,
    ) -> Result<()> {
        let Some(retries) = retries.filter(|_| error.state == SqlState::SERIALIZATION_FAILURE) else {
            return Err(error);
        };
        let may_repeat = matches!(&self.read(turn, text).await?.0[..], [only] if only.may_run_again());
        if may_repeat { turn.before_retry(retries, error).await } else { Err(error) }
    }

    pub async fn run_prepared(self, name: &[u8]) -> Result<Ran> {
        self.check_not_overtaken()?;
        // ADBC sends no parameters at all for an empty batch, and the last ones would be used again.
        let parameters = self.prepared(name)?.parameters.lock().take();
        let (prepared, mut turn) = self.turn_of(name).await?;
        self.run_and_commit(&mut turn, &prepared.text, parameters.as_ref().map_or(&[], |kept| &kept.0)).await
    }

    /// As one transaction. A statement that is given no parameters runs once.
    pub async fn run_for_each_row(self, name: &[u8], upload: &mut Upload<'_>) -> Result<i64> {
        let (prepared, mut turn) = self.turn_of(name).await?;
        // Each row's statement arrives with that row.
        turn.set_arrival(None);
        if upload.columns.is_empty() {
            self.client.unless_abandoned(upload.no_rows()).await?;
            return self.run_and_commit(&mut turn, &prepared.text, &[]).await.map(Ran::changed);
        }
        let (mut retries, mut kept, mut kept_bytes) = (turn.retries(), Vec::new(), 0);
        let mut changed = 0;
        while let Some(batch) = self.client.unless_abandoned(upload.next()).await? {
            let bytes = memory::batch_bytes(&batch);
            kept_bytes += bytes;
            if kept_bytes > RETRIED_PARAMETER_BYTES && !kept.is_empty() {
                (retries, kept) = (None, Vec::new());
            }
            let memory = self.client.memory.hold(bytes, "these parameters")?;
            self.execute_for_each(&mut turn, &prepared.text, (upload, &batch), &mut changed).await?;
            kept.push((batch, memory));
        }
        while let Err(error) = turn.commit().await {
            self.before_retry(&mut turn, &prepared.text, retries.as_mut(), error).await?;
            changed = 0;
            for (batch, _) in &kept {
                self.execute_for_each(&mut turn, &prepared.text, (upload, batch), &mut changed).await?;
            }
        }
        Ok(changed)
    }

    async fn execute_for_each(
        self,
        turn: &mut Turn<'_>,
        text: &str,
        (upload, batch): (&mut Upload<'_>, &RecordBatch),
        changed: &mut i64,
    ) -> Result<()> {
        for at in 0..batch.num_rows() {
            let rows = self.execute(turn, text, &row(upload, batch, at)).await?.changed();
            *changed = if rows < 0 { rows } else { *changed + rows };
        }
        Ok(())
    }

    /// Keeps the parameters for the next execution.
    pub async fn bind(self, name: &[u8], upload: &mut Upload<'_>) -> Result<()> {
        self.check_not_overtaken()?;
        let (prepared, mut bound) = (self.prepared(name)?, None);
        *prepared.parameters.lock() = None;
        while let Some(batch) = upload.next().await? {
            if bound.is_some() || batch.num_rows() > 1 {
                return Err(Error::unsupported("a query with several rows of parameters"));
            }
            let row = row(upload, &batch, 0);
            let memory =
                self.client.memory.hold(size_of_val(&row[..]) + memory::batch_bytes(&batch), "these parameters")?;
            bound = Some((row, memory));
        }
        self.check_not_overtaken()?;
        *prepared.parameters.lock() = bound;
        Ok(())
    }

    pub async fn prepare(
        self,
        request: ActionCreatePreparedStatementRequest,
    ) -> Result<ActionCreatePreparedStatementResult> {
        let mut result = ActionCreatePreparedStatementResult::default();
        let mut turn = self.turn(request.transaction_id.as_deref()).await?;
        match self.describe(&mut turn, &request.query).await {
            Ok(Some(Description { parameters, columns })) => {
                let parameters = parameters.into_iter().enumerate().map(|(at, ty)| (format!("${}", at + 1), ty));
                result.parameter_schema = schema_bytes(&columns::schema(parameters))?;
                result.dataset_schema = schema_bytes(&columns::schema(columns.into_iter().flatten()))?;
            }
            // Flight SQL cannot declare the types of parameters. They come with the values, and may settle it.
            Err(error) if request.query.contains('$') && depends_on_types(&error) => {}
            other => drop(other?),
        }
        turn.commit().await?;

        let _memory = self.client.memory.hold(STATEMENT_BYTES + request.query.len(), "another statement")?;
        let mut state = self.client.state.lock();
        if state.prepared.len() >= PREPARED_PER_SESSION {
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "too many prepared statements")
                .with_hint("Close those that are no longer needed."));
        }
        let (name, transaction) = (state.new_handle(), request.transaction_id.as_deref().map(handle));
        let prepared = Prepared { text: request.query, transaction, parameters: Mutex::default(), _memory };
        state.prepared.insert(name, Arc::new(prepared));
        Ok(ActionCreatePreparedStatementResult { prepared_statement_handle: handle_bytes(name), ..result })
    }

    pub fn prepared(self, name: &[u8]) -> Result<Arc<Prepared>> {
        let gone = || {
            Error::new(SqlState::UNDEFINED_PREPARED_STATEMENT, "the prepared statement does not exist")
                .with_hint("It ended with its connection. Prepare it again, or open another cursor.")
        };
        self.client.state.lock().prepared.get(&handle(name)).cloned().ok_or_else(gone)
    }

    pub async fn schema(self, text: &str) -> Result<Schema> {
        let mut turn = self.turn(None).await?;
        let described =
            self.describe(&mut turn, text).await?.ok_or_else(|| Error::unsupported("describing a script"))?;
        turn.commit().await.map(|()| columns::schema(described.columns.into_iter().flatten()))
    }

    /// A driver's commit ends with this call, and reports its error as the commit's. So a node that is stopping lets such
    /// a transaction begin, and refuses its statements. Gives its name, and the new epoch.
    pub async fn begin(self) -> Result<(Bytes, u64)> {
        let mut turn = self.client.wait_for_turn().await;
        let is_late = self.frontend.stopping.is_cancelled();
        if turn.transaction_status() != TransactionStatus::Idle {
            turn.pass();
            return Err(Error::unsupported("a second transaction in one session"));
        } else if is_late && self.client.state.lock().ending == Ending::No {
            return Err(stopping());
        }
        {
            let mut state = self.client.state.lock();
            if self.offered_token.is_some() && state.is_claimed {
                return Err(needs_token("a transaction"));
            }
            state.token_of_transaction = self.offered_token.map(Into::into);
            // This stays if it fails.
            state.doubt_ending();
        }
        own_statement(&mut turn, "BEGIN").await?;
        let mut state = self.client.state.lock();
        let name = state.new_handle();
        (state.transaction, state.is_transaction_late, state.ending) = (Some(name), is_late, Ending::No);
        state.epochs.advance(self);
        turn.only_begins = true;
        turn.pass();
        Ok((handle_bytes(name), state.epochs.current()))
    }

    /// A transaction that cannot commit is undone, but stays until it is rolled back. The client still
    /// has autocommit off, so what it sends next must not commit by itself. A commit that is repeated gets its first outcome.
    ///
    /// Gives the epoch that follows the transaction, unless that is over too.
    pub async fn end(self, name: &[u8], commit: bool) -> Result<Option<u64>> {
        let (mut turn, name) = (self.client.wait_for_turn().await, handle(name));
        // The session still has that of the call before, which was canceled when that call ended.
        turn.set_canceller(self.canceller.clone());
        turn.set_arrival(Some(self.arrived));
        let status = turn.transaction_status();
        {
            let mut state = self.client.state.lock();
            let is_open = status != TransactionStatus::Idle && state.transaction == Some(name);
            let settled = match state.last_commit.clone().filter(|(last, _)| *last == name) {
                Some((_, outcome)) if commit => Some(outcome),
                Some((_, Ok(()))) => Some(Err(ended().with_detail("It was committed."))),
                Some((_, Err(error))) if !is_open && error.state == SqlState::COMPLETION_UNKNOWN => Some(Err(error)),
                // It may be older than the last commit, or be of a session that ended, as in a restart.
                None if commit && !is_open && !state.is_known_uncommitted(name) => {
                    Some(Err(crate::status::commit_forgotten(&ended())))
                }
                _ => (!is_open).then(|| Err(ended())),
            };
            if let Some(outcome) = settled {
                turn.pass();
                return outcome.map(|()| (state.transaction == Some(name)).then(|| state.epochs.current()));
            } else if commit && status == TransactionStatus::Failed {
                let message = "the transaction has failed, and was not committed";
                return Err(Error::new(SqlState::IN_FAILED_TRANSACTION, message));
            } else if commit {
                // This stays if the call is dropped during the commit.
                let cut_off = Error::new(SqlState::COMPLETION_UNKNOWN, "the commit may or may not have taken effect");
                state.last_commit = Some((name, Err(cut_off.with_detail("Its call was canceled."))));
            }
            state.ending = Ending::PerhapsUnheard;
            state.epochs.advance(self);
        }
        let outcome = own_statement(&mut turn, if commit { "COMMIT" } else { "ROLLBACK" }).await;
        if commit {
            self.client.state.lock().last_commit = Some((name, outcome.clone()));
        }
        if let Err(error) = outcome {
            own_statement(&mut turn, "BEGIN").await?;
            return Err(error);
        }
        let doubtful_from = self.doubtful_from();
        let mut state = self.client.state.lock();
        (state.ending, state.token_of_transaction) = (Ending::Answered { at: Instant::now(), doubtful_from }, None);
        turn.pass();
        Ok(Some(state.epochs.current()))
    }

    async fn turn_of(self, name: &[u8]) -> Result<(Arc<Prepared>, Turn<'a>)> {
        let prepared = self.prepared(name)?;
        // The handle of a statement that was prepared in a transaction is as good as that transaction's.
        let offered_token = self.offered_token.filter(|_| prepared.transaction.is_none());
        let named = prepared.transaction.filter(|&its| self.client.state.lock().transaction == Some(its));
        let turn = Self { offered_token, ..self }.turn(named.map(handle_bytes).as_deref()).await?;
        if prepared.transaction.is_some() && turn.transaction_status() == TransactionStatus::Idle {
            return Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, "the statement's transaction has ended"));
        }
        Ok((prepared, turn))
    }

    /// A script cannot be described: its later statements may need what the earlier ones make.
    pub async fn describe(self, session: &mut Session, text: &str) -> Result<Option<Description>> {
        match &self.read(session, text).await? {
            (statements, _memory) if statements.len() == 1 => session.inspect(&statements[0], &[]).await.map(Some),
            _ => Ok(None),
        }
    }

    async fn execute(self, session: &mut Turn<'_>, text: &str, parameters: &[(Value, Type)]) -> Result<Ran> {
        let (statements, _memory) = self.read(session, text).await?;
        let mut ran = Ran::Changed(-1);
        self.check_transaction(session, statements.iter().any(Parsed::writes))?;
        session.start_text(statements.len());
        for statement in statements {
            session.start_batch();
            ran = match session.execute(&statement, parameters).await? {
                Outcome::Done { rows, .. } => Ran::Changed(rows.map_or(-1, |rows| rows as i64)),
                Outcome::Rows { columns, mut batches } if statement.copy_to().is_none() => {
                    let types: Arc<[_]> = columns.iter().map(|&(_, ty)| ty).collect();
                    if (session.batch_writes() || statement.writes()) && types.iter().copied().any(columns::may_not_fit)
                    {
                        batches = self.checked(batches, &types).await?;
                    }
                    let pieces = move |batch| futures::stream::iter(columns::for_client(batch, types.clone()));
                    let batches = batches.map_ok(pieces).try_flatten().boxed();
                    let answer = Answer { schema: columns::schema(columns).into(), batches, own_bytes: 0 };
                    Ran::Rows(answer.make_room(self.client)?)
                }
                _ => return Err(Error::unsupported("COPY over Flight").with_hint("Use a query, or bulk ingest.")),
            };
        }
        Ok(ran)
    }

    /// A value that Arrow cannot hold must fail a write before its commit, and not when the client fetches the rows.
    async fn checked(self, mut batches: Batches, types: &Arc<[Type]>) -> Result<Batches> {
        let account = self.client.memory.account();
        let fill = async {
            let mut spool = Spool::new(account);
            while let Some(batch) = batches.try_next().await? {
                columns::for_client(batch.clone(), types.clone()).try_for_each(|piece| piece.map(drop))?;
                spool.push(batch)?;
                tokio::task::consume_budget().await;
            }
            Ok(spool.finish().read())
        };
        self.client.unless_abandoned(account.governor().account().watch().over(fill)).await
    }

    /// The reservation is for as long as the statements are kept.
    pub async fn read(self, session: &mut Session, text: &str) -> Result<(Vec<Parsed>, StatementMemory)> {
        if text.contains('\0') {
            return Err(violation("a statement holds a zero byte"));
        }
        let (statements, memory) = session.parse(text).await?;
        // A transaction that had no name could be lost with its connection, and what followed would commit by itself.
        let mut commands = statements.iter().filter_map(Parsed::session_command);
        if commands.any(|it| {
            matches!(
                it,
                SessionCommand::Begin(_)
                    | SessionCommand::BeginStaged
                    | SessionCommand::Commit
                    | SessionCommand::Rollback
            )
        }) {
            return Err(Error::unsupported("BEGIN, COMMIT or ROLLBACK as a statement over Flight")
                .with_hint("Turn autocommit off, and use the driver's commit and rollback."));
        }
        // Another client might get the setting, and this one would lose it with its connection, without a word.
        let lasts = |it: &SessionCommand| {
            matches!(it, SessionCommand::Set { local: false, .. } | SessionCommand::SetConfig { local: false, .. })
        };
        if self.offered_token.is_some() && statements.iter().filter_map(Parsed::session_command).any(lasts) {
            return Err(needs_token("SET"));
        }
        // These would keep a snapshot or an answer after the connection has ended, for a token that may never return.
        let lingers = |it: &Parsed| {
            matches!(it.session_command(), Some(SessionCommand::Savepoint(_)))
                || it.declares().is_some_and(|cursor| cursor.with_hold)
        };
        if statements.iter().any(lingers) {
            return Err(Error::unsupported("a savepoint or a cursor WITH HOLD over Flight"));
        }
        Ok((statements, memory))
    }
}

async fn own_statement(session: &mut Session, text: &str) -> Result<()> {
    session.execute(&sql::parse(text)?[0], &[]).await.map(drop)
}

fn depends_on_types(error: &Error) -> bool {
    use SqlState as S;
    [S::AMBIGUOUS_FUNCTION, S::UNDEFINED_FUNCTION, S::INDETERMINATE_DATATYPE, S::DATATYPE_MISMATCH]
        .contains(&error.state)
}

/// A text is like a quoted literal, so that it can stand for a date or a uuid too. So is a list whose items have no type.
fn row(upload: &Upload, batch: &RecordBatch, at: usize) -> Row {
    let value = |(position, array): (usize, &ArrayRef)| match upload.columns[position].1 {
        ty if upload.is_untyped_list(position) => {
            (Value::from_array(&columns::as_text(&array.slice(at, 1), ty), 0), Type::Unknown)
        }
        Type::Text => (Value::from_array(array, at), Type::Unknown),
        ty => (Value::from_array(array, at), ty),
    };
    batch.columns().iter().enumerate().map(value).collect()
}
