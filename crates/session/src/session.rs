mod activity;
mod batches;
mod commands;
mod dumps;
mod upserts;

use std::{mem, sync::Arc};

use access::Login;
use catalog::Snapshot;
use coordinator::{Canceller, CopyIn, Outcome, Scope, TemporarySchema, text_columns};
use expression::Environment;
use model::{Error, Result, Right, SqlState, Type, Value, temporary};
use scheduler::{ClientMemory, Held};
use sql::{Parameters, Parsed, PreparedAt, SessionCommand};
use system::Caller;
use timeouts::Deadline;
use tokio::time::Instant;
pub use upserts::Retries;

use crate::{
    Description, Engine, cursors::Cursors, panics::catch_panic, savepoints::Savepoints, settings::Settings,
    statement::Request, transaction::UserTransaction, turns::in_turn,
};

const ISOLATION: &str = "transaction_isolation";

/// One client connection: its settings and its transaction. Dropping it, or a call in progress, undoes its work.
pub struct Session {
    pub(crate) engine: Arc<Engine>,
    login: Login,
    database: String,
    pub(crate) settings: Settings,
    /// As they were given at connection time, which is what RESET goes back to.
    startup: Settings,
    block: Block,
    /// From the transaction's first change of a setting on.
    settings_at_end: Option<Box<SettingsAtEnd>>,
    transaction: UserTransaction,
    /// As the last commit left it. DISCARD gives the transaction another.
    temporary: TemporarySchema,
    cursors: Cursors,
    canceller: Canceller,
    /// When the next statement arrived, if its frontend has said so.
    pub(crate) arrived: Option<Instant>,
    /// When the frontend took up the last request, which may have several statements.
    pub(crate) requested_micros: i64,
    /// The deadline of the latest statement, and when that began. A client hears of it only after the commit that follows.
    latest: (Deadline, Instant),
    memory: ClientMemory,
    settings_memory: Held,
    is_hidden: bool,
    /// As `Run::fits_decimals`.
    fits_decimals: bool,
    /// The latest statement has committed, although its client has yet to get all of its answer.
    has_committed_early: bool,
    /// As `Transaction::contested_table`, for the latest commit, with whether that truncated a partition.
    contested_table: Option<(model::TableId, bool)>,
    /// As `Transaction::table_of_small_write`, for the latest commit.
    table_of_small_write: Option<model::TableId>,
    is_in_script: bool,
    last_values: expression::LastValues,
    /// What `pg_backend_pid()` gives: the number by which a PostgreSQL client cancels.
    backend_pid: i32,
    /// Its row in `pg_stat_activity`.
    activity: Option<system::Activity>,
    /// Gets the warnings of its statements, if its frontend can pass them on.
    pub warn: Option<system::Warn>,
}

/// What ends the transaction.
enum Block {
    /// The end of the statement.
    Statement,
    /// The end of the batch of statements.
    Batch,
    /// COMMIT or ROLLBACK.
    Explicit { failed: bool, savepoints: Savepoints },
}

/// What each end of the transaction leaves in force.
struct SettingsAtEnd {
    on_commit: Settings,
    on_rollback: Settings,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionStatus {
    Idle,
    Open,
    Failed,
}

impl Session {
    pub(crate) fn new(engine: Arc<Engine>, login: Login, database: &str) -> Self {
        let (memory, temporary) = (engine.client_memory(login.name()), TemporarySchema::default());
        Self {
            settings_memory: memory.nothing(),
            memory,
            engine,
            login,
            database: database.into(),
            settings: Settings::default(),
            startup: Settings::default(),
            block: Block::Statement,
            settings_at_end: None,
            transaction: UserTransaction::new(&temporary),
            temporary,
            cursors: Cursors::default(),
            canceller: Canceller::default(),
            arrived: None,
            requested_micros: 0,
            latest: (Deadline::default(), Instant::now()),
            is_hidden: false,
            fits_decimals: false,
            has_committed_early: false,
            contested_table: None,
            table_of_small_write: None,
            is_in_script: false,
            last_values: Default::default(),
            backend_pid: 0,
            activity: None,
            warn: None,
        }
    }

    pub fn engine(&self) -> &Arc<Engine> {
        &self.engine
    }

    pub fn login(&self) -> Login {
        self.login.clone()
    }

    /// For what a frontend shows or does without a statement. Statements check for themselves.
    pub fn require(&self, right: Right) -> Result<()> {
        self.login.require(self.engine.authenticator(), right)
    }

    /// Keeps its statements out of `shardline.queries`, where a console's would push out all others.
    pub fn hidden(self) -> Self {
        Self { is_hidden: true, ..self }
    }

    /// For a frontend that has no numerics but those of one scale.
    pub fn with_decimals(mut self) -> Self {
        self.fits_decimals = true;
        for settings in [&mut self.settings, &mut self.startup] {
            settings.set("shardline.decimals", "on").expect("it is a switch");
        }
        self
    }

    /// A setting that arrives with the connection.
    pub fn set(&mut self, name: &str, value: &str) -> Result<()> {
        let latest = self.engine.catalog().latest();
        let id_of = |name: &str| Some(latest.roles().named(name).ok()?.id);
        let change = |settings: &mut Settings| settings.set(name, value).map(|()| settings.identify_roles(id_of));
        self.change_settings(false, change)?;
        change(&mut self.startup)
    }

    /// Whatever a listener keeps for this session is counted here too.
    pub fn memory(&self) -> &ClientMemory {
        &self.memory
    }

    pub fn show(&self, name: &str) -> Result<&str> {
        Ok(self.settings.show(name)?.1)
    }

    pub fn canceller(&self) -> Canceller {
        self.canceller.clone()
    }

    /// It applies to the statements that follow.
    pub fn set_canceller(&mut self, canceller: Canceller) {
        self.canceller = canceller;
    }

    pub fn environment(&self) -> Environment {
        let now = self.transaction.work.now();
        let resolve = |name: &String| temporary::resolve(name, self.transaction.work.temporary.name()).to_owned();
        let role = self.settings.role.as_ref().or(self.settings.session_user.as_ref());
        Environment {
            now,
            statement_start: self.requested_micros.max(now),
            literal_clock: None,
            described_as_of: None,
            decimals: self.settings.decimals,
            last_values: self.last_values.clone(),
            enums: Default::default(),
            cluster_version: model::ClusterVersion::NEWEST,
            time_zone: self.settings.time_zone,
            zone_was_used: Arc::default(),
            user: self.login.name().into(),
            session_user: self.settings.session_user.clone(),
            role: self.settings.role.clone(),
            refuses_policies: self.settings.refuses_policies,
            database: self.database.clone(),
            backend_pid: self.backend_pid,
            search_path: self
                .settings
                .search_path(role.map_or(self.login.name(), String::as_str))
                .iter()
                .map(resolve)
                .collect(),
        }
    }

    /// For a statement that is being prepared. That begins the transaction, as in PostgreSQL, so `'now'` agrees with `now()`.
    pub fn prepared_at(&mut self) -> PreparedAt {
        PreparedAt { now: self.transaction.work.fix_now(), time_zone: self.settings.time_zone }
    }

    pub fn transaction_status(&self) -> TransactionStatus {
        match self.block {
            Block::Statement | Block::Batch => TransactionStatus::Idle,
            Block::Explicit { failed: false, .. } => TransactionStatus::Open,
            Block::Explicit { failed: true, .. } => TransactionStatus::Failed,
        }
    }

    /// Of a cursor that is open.
    pub fn cursor_columns(&self, name: &str) -> Option<&[(String, Type)]> {
        self.cursors.columns(name)
    }

    /// A frontend keeps its own portals. They are numbered with the cursors, since savepoints end both alike.
    pub fn number_portal(&mut self) -> u64 {
        self.cursors.next_number()
    }

    /// Portals with a lower number than this outlive a rollback to the latest savepoint.
    pub fn portals_before_savepoint(&self) -> u64 {
        match &self.block {
            Block::Explicit { savepoints, .. } => savepoints.latest().map_or(0, |savepoint| savepoint.cursors),
            Block::Statement | Block::Batch => 0,
        }
    }

    /// The tables and views that the next statement would see.
    pub async fn snapshot(&mut self) -> Result<Arc<Snapshot>> {
        let view = self.transaction.work.peek(&self.engine.coordinator).await?;
        self.require(Right::None).map(|()| view.snapshot)
    }

    pub async fn describe(&mut self, parsed: &Parsed, declared: &[Option<Type>]) -> Result<Description> {
        self.inspect(parsed, declared).await.inspect_err(|_| self.fail())
    }

    /// The columns of a query that `is_dated_by_parameter`, which depend on the values.
    pub async fn describe_with(&mut self, parsed: &Parsed, values: &[(Value, Type)]) -> Result<Description> {
        self.describe_as(parsed, Parameters::Values(values)).await.inspect_err(|_| self.fail())
    }

    /// As `describe`, but an error leaves the transaction as it is.
    pub async fn inspect(&mut self, parsed: &Parsed, declared: &[Option<Type>]) -> Result<Description> {
        if let Some(command) = parsed.session_command() {
            let columns = match command {
                SessionCommand::Show { name: Some(name) } => Some(text_columns(&[self.shown(name)?.0])),
                SessionCommand::SetConfig { .. } => Some(text_columns(&["set_config"])),
                SessionCommand::Show { name: None } => Some(text_columns(&["name", "setting"])),
                SessionCommand::Fetch { name, gives_rows: true, .. } => self.cursors.columns(name).map(Vec::from),
                _ => None,
            };
            return Ok(Description {
                parameters: declared.iter().map(|ty| ty.unwrap_or(Type::Text)).collect(),
                columns,
            });
        }
        self.describe_as(parsed, Parameters::Declared(declared)).await
    }

    async fn describe_as(&mut self, parsed: &Parsed, parameters: Parameters<'_>) -> Result<Description> {
        self.check_not_failed()?;
        let request = self.request();
        let work = request.describe(&self.transaction, parsed, parameters);
        let described = request.caller.scope.guard(in_turn(catch_panic(work))).await;
        let described = described.inspect_err(|error| self.transaction.work.serial.note_unbound(error))?;
        Ok(Description { columns: described.columns.filter(|_| parsed.declares().is_none()), ..described })
    }

    pub async fn execute(&mut self, parsed: &Parsed, parameters: &[(Value, Type)]) -> Result<Outcome> {
        self.try_to_execute(parsed, Parameters::Values(parameters)).await.inspect_err(|_| self.fail())
    }

    /// After an error, the caller must undo what it has done.
    async fn try_to_execute(&mut self, parsed: &Parsed, parameters: Parameters<'_>) -> Result<Outcome> {
        self.latest = (Deadline::default(), Instant::now());
        self.activity.iter().for_each(|activity| activity.statement_starts(parsed.text()));
        let outcome = self.latest.0.clone().within(self.run(parsed, parameters)).await;
        self.arrived = None;
        outcome.and_then(|outcome| outcome.counted(&self.memory))
    }

    /// Saves the rows of a COPY, and gives their number. To undo it instead, drop it and call `fail`.
    pub async fn finish_copy(&mut self, copy: CopyIn) -> Result<u64> {
        let finish = Box::pin(copy.finish(&mut self.transaction.work));
        let rows = self.latest.0.clone().within(finish).await.inspect_err(|_| self.fail())?;
        self.end_latest_statement().await?;
        Ok(rows)
    }

    /// Makes the statements up to `end_batch` one transaction, unless they say otherwise.
    pub fn start_batch(&mut self) {
        if let Block::Statement = self.block {
            self.block = Block::Batch;
        }
    }

    /// The statements up to `end_batch` come from one text. If they are several, they may declare cursors without a BEGIN,
    /// and none may commit by itself.
    pub fn start_text(&mut self, statements: usize) {
        self.is_in_script = statements > 1;
    }

    pub async fn end_batch(&mut self) -> Result<()> {
        (self.has_committed_early, self.is_in_script) = (false, false);
        if let Block::Batch = self.block {
            self.block = Block::Statement;
        }
        self.end_latest_statement().await
    }

    async fn end_latest_statement(&mut self) -> Result<()> {
        let (deadline, scope) = (self.latest.0.clone(), Scope { began: self.latest.1, ..self.scope() });
        deadline.set_left(deadline.left().max(timeouts::LAST_TRY));
        deadline.within(self.end_statement(&scope)).await
    }

    /// Undoes the transaction after an error. An explicit one then waits for its ROLLBACK.
    pub fn fail(&mut self) {
        self.close_interrupted_cursors();
        // Nothing but a ROLLBACK can follow, and that may be one to a savepoint.
        if let Block::Explicit { failed, savepoints, .. } = &mut self.block
            && !savepoints.is_empty()
        {
            *failed = true;
            return;
        }
        self.end_transaction(false);
        match &mut self.block {
            Block::Explicit { failed, .. } => *failed = true,
            block => *block = Block::Statement,
        }
    }

    /// Closes the cursors whose last FETCH was dropped before all of its rows were read. Going on would skip those.
    pub fn close_interrupted_cursors(&mut self) {
        self.cursors.close_interrupted();
    }

    /// For a frontend that lets its client see replies before the commit.
    pub fn note_acknowledged(&mut self) {
        self.transaction.work.is_interactive |= self.transaction.work.is_writing();
    }

    /// As `note_acknowledged`, if the client has yet to ask for the commit.
    pub fn note_flushed(&mut self) {
        self.note_acknowledged();
        self.note_pause();
    }

    /// The client's next request has not come with the last one. If it asks for the commit, rights may have changed in between.
    pub fn note_pause(&mut self) {
        self.transaction.commits_later |= self.transaction.work.is_writing();
    }

    /// Whether `end_batch` would commit a write.
    pub fn batch_writes(&self) -> bool {
        matches!(self.block, Block::Batch) && self.transaction.work.is_writing()
    }

    /// Undoes whatever is left of the transaction.
    fn end_transaction(&mut self, committed: bool) {
        self.transaction = UserTransaction::new(&self.temporary);
        self.activity.iter().for_each(system::Activity::transaction_ends);
        self.cursors.end_transaction(committed, self.settings.time_zone);
        if let Some(at_end) = self.settings_at_end.take() {
            self.settings = if committed { at_end.on_commit } else { at_end.on_rollback };
        }
    }

    async fn run(&mut self, parsed: &Parsed, parameters: Parameters<'_>) -> Result<Outcome> {
        if self.transaction.append.is_some() {
            let message = "no statement can follow a COPY to an Iceberg table within its transaction or pipeline";
            return Err(Error::new(SqlState::ACTIVE_TRANSACTION, message));
        } else if let Some(command) = parsed.session_command() {
            return Box::pin(self.command(command)).await;
        }
        self.check_not_failed()?;
        if let Some(command) = parsed.commits_by_itself()
            && (self.is_in_script || self.batch_writes() || self.transaction_status() != TransactionStatus::Idle)
        {
            let message = format!("{command} cannot run inside a transaction block");
            return Err(Error::new(SqlState::ACTIVE_TRANSACTION, message));
        }
        if let Some(cursor) = parsed.declares() {
            if !cursor.with_hold && !self.is_in_script && self.transaction_status() == TransactionStatus::Idle {
                return Err(needs_block("DECLARE CURSOR"));
            }
            self.cursors.check_room(&cursor.name)?;
        }
        self.transaction.work.start(self.settings.read_only, self.settings.is_serializable);
        self.transaction.is_one_statement =
            !self.is_in_script && !matches!(self.block, Block::Explicit { .. }) && !self.batch_writes();
        let request = self.request();
        let work = request.execute(&mut self.transaction, parsed, parameters);
        let outcome = request.caller.scope.guard(in_turn(catch_panic(work))).await;
        let outcome = outcome.inspect_err(|error| self.transaction.work.serial.note_unbound(error));
        let (append, mut outcome) = (self.transaction.append.take(), outcome?);
        self.transaction.work.count_changes(&self.memory)?;
        outcome = self.engine.while_allowed(&self.login, outcome);
        if let Some(cursor) = parsed.declares() {
            let answer = mem::replace(&mut outcome, Outcome::done("DECLARE CURSOR"));
            self.cursors.declare(cursor, answer.counted(&self.memory)?, &request.caller.environment, &self.memory)?;
        }
        self.transaction.work.is_interactive |= !matches!(outcome, Outcome::Done { .. });
        if append.is_some() && self.transaction.work.read_only == Some(true) {
            return Err(Error::new(SqlState::READ_ONLY_TRANSACTION, "cannot write in a read-only transaction"));
        }
        self.transaction.append = append;
        // The commit is outside the guard: a client that is told "canceled" must find nothing changed.
        if !matches!(outcome, Outcome::CopyIn(_)) {
            self.end_statement(&request.caller.scope).await?;
            self.has_committed_early = parsed.may_run_again() && self.is_between_batches();
        }
        Ok(outcome)
    }

    async fn end_statement(&mut self, scope: &Scope) -> Result<()> {
        match self.block {
            Block::Statement => {
                let transaction = mem::replace(&mut self.transaction, UserTransaction::new(&self.temporary));
                let temporary = transaction.work.temporary.clone();
                self.contested_table =
                    transaction.work.contested_table().zip(Some(transaction.work.truncates_partition()));
                self.table_of_small_write = transaction.work.table_of_small_write();
                let committed = Box::pin(transaction.commit(&self.engine, &self.login, scope)).await;
                if committed.is_ok() {
                    self.temporary = temporary;
                }
                self.end_transaction(committed.is_ok());
                committed
            }
            Block::Batch => Ok(()),
            Block::Explicit { .. } => {
                Box::pin(self.transaction.commit_piece_if_full(scope)).await.inspect_err(|_| self.fail())
            }
        }
    }

    pub fn check_not_failed(&self) -> Result<()> {
        if self.transaction_status() == TransactionStatus::Failed {
            let message = "current transaction is aborted, commands ignored until end of transaction block";
            return Err(Error::new(SqlState::IN_FAILED_TRANSACTION, message));
        }
        Ok(())
    }

    fn scope(&self) -> Scope {
        Scope {
            node: self.engine.coordinator.clone(),
            user: self.login.name().into(),
            settings: self.settings.planner,
            memory_kib: self.settings.query_memory_kib,
            may_inline: !self.settings.always_writes_files,
            canceller: self.canceller.child(),
            tracker: Default::default(),
            began: Instant::now(),
            deadline: self.times_out_at(),
        }
    }

    fn is_serializable(&self) -> bool {
        self.transaction.work.serial.is_asked_for.unwrap_or(self.settings.is_serializable)
    }

    fn request(&self) -> Request {
        let (settings, is_serializable) = (self.settings.clone(), self.is_serializable());
        Request {
            role_ids: self.settings.role_ids,
            fits_decimals: self.fits_decimals,
            allows_reuse: !self.settings.forbids_reuse,
            engine: self.engine.clone(),
            login: self.login(),
            caller: Caller {
                scope: self.scope(),
                environment: self.environment(),
                user_id: self.login.user_id(),
                is_hidden: self.is_hidden,
                settings: Box::new(move || {
                    let shown = |name, value| if is_serializable && name == ISOLATION { "serializable" } else { value };
                    settings.all().map(|(name, value)| (name.into(), shown(name, value).into())).collect()
                }),
                cursors: self.cursors.list(),
                warn: self.warn.clone(),
            },
        }
    }
}

fn needs_block(command: &str) -> Error {
    Error::new(SqlState::NO_ACTIVE_TRANSACTION, format!("{command} can only be used in transaction blocks"))
}
