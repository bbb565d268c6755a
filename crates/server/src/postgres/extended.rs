//! The extended protocol: prepared statements, and portals that are bound to them and fetched in parts.

mod by_name;
mod named_portals;
mod pipelines;

use std::{collections::HashMap, sync::Arc};

use bytes::Bytes;
use expression::oids;
use model::{Error, Result, SqlState, Type, Value};
use pgwire::messages::{
    PgWireFrontendMessage as Request,
    data::{NoData, ParameterDescription},
    extendedquery::{
        Bind, BindComplete, Close, CloseComplete, Describe, Execute, Parse, ParseComplete, TARGET_TYPE_BYTE_STATEMENT,
    },
    response::EmptyQueryResponse,
    simplequery::Query,
};
use session::{Held, Session};
use sql::{Parsed, PreparedAt, SessionCommand};

use super::{
    connection::{Answer, Connection},
    rows::{Cursor, Formats},
    types,
    wire::RESULT_CHANGED,
};

/// Each open portal may hold a spooled result. Drivers use a handful.
const PORTAL_LIMIT: usize = 128;

/// What a prepared statement or a portal is taken to hold beside its texts and its lists.
const ENTRY_BYTES: usize = 256;

/// Reading a value can take many times its bytes. Beyond this, that is worth the cost of a watch.
const UNWATCHED_BYTES: usize = 16 << 10;

/// A connection's statements and portals, by name. The unnamed ones have the empty name.
#[derive(Default)]
pub struct Prepared {
    statements: HashMap<String, Arc<Statement>>,
    portals: HashMap<String, Portal>,
    deferred: Option<pipelines::Deferred>,
}

/// It is kept as text, which is far smaller than its syntax tree, and bound anew at each execution's snapshot.
struct Statement {
    text: String,
    prepared_at: PreparedAt,
    /// Each with the OID under which the client knows it.
    parameters: Vec<(u32, Type)>,
    /// Whether the client gave each one's type. `columns` were described from those that it did.
    is_declared: Vec<bool>,
    columns: Option<Vec<(String, Type)>>,
    /// It gives rows, and changes nothing.
    is_query: bool,
    /// See `changes_answers`.
    changes_answers: bool,
    is_begin: bool,
    may_be_in_batch: bool,
    quotes_relative_time: bool,
    /// A query whose columns may depend on the time in a parameter. `columns` are those that the client was last told.
    is_dated: bool,
    _memory: Held,
}

struct Portal {
    number: u64,
    statement: Arc<Statement>,
    parameters: Vec<(Value, Type)>,
    formats: Formats,
    progress: Progress,
    _memory: Vec<Held>,
}

enum Progress {
    NotRun,
    Rows(Cursor),
    Done,
}

impl Prepared {
    /// All that the end of the transaction, or a rollback to its latest savepoint, leaves no use for.
    pub fn close_portals(&mut self, session: &Session) {
        self.portals.retain(|_, portal| portal.number < session.portals_before_savepoint());
    }

    /// In PostgreSQL each statement of a simple query takes its place.
    pub fn close_unnamed_portal(&mut self) {
        self.portals.remove("");
    }

    /// In PostgreSQL a simple query takes its place.
    pub fn close_unnamed_statement(&mut self) {
        self.statements.remove("");
    }

    /// No name means all named statements.
    pub fn deallocate(&mut self, name: Option<&str>) -> Result<()> {
        match name {
            Some(name) => drop(self.statements.remove(name).ok_or_else(|| no_statement(name))?),
            None => self.statements.retain(|name, _| name.is_empty()),
        }
        Ok(())
    }

    /// Whether `request` is a step on the way to running a BEGIN.
    pub fn leads_to_begin(&self, request: &Request) -> bool {
        let statement = |name: &Option<String>| self.statements.get(name.as_deref().unwrap_or(""));
        let portal = |name: &Option<String>| self.portals.get(name.as_deref().unwrap_or(""));
        match request {
            Request::Query(Query { query, .. }) | Request::Parse(Parse { query, .. }) => sql::has_begin(query),
            Request::Bind(bind) => statement(&bind.statement_name).is_some_and(|it| it.is_begin),
            Request::Execute(execute) => portal(&execute.name).is_some_and(|it| it.statement.is_begin),
            _ => false,
        }
    }

    fn statement(&self, name: &str) -> Result<&Arc<Statement>> {
        self.statements.get(name).ok_or_else(|| no_statement(name))
    }
}

impl Connection {
    pub(super) async fn extended(&mut self, request: Request) -> Result<()> {
        self.send_completed()?;
        match request {
            Request::Parse(parse) => self.parse(parse).await,
            Request::Bind(bind) => self.bind(bind),
            Request::Describe(describe) => self.describe(describe).await,
            Request::Execute(execute) => self.fetch(execute).await,
            Request::Close(close) => self.close(close),
            Request::Flush(_) => self.flush_early().await,
            // The rest of a COPY that has already failed.
            Request::CopyData(_) | Request::CopyDone(_) | Request::CopyFail(_) => Ok(()),
            _ => Err(self.wire.violation("unexpected message type")),
        }
    }

    async fn parse(&mut self, parse: Parse) -> Result<()> {
        let Parse { name, query: text, type_oids, .. } = parse;
        self.note_replacement(name.as_deref().unwrap_or(""));
        self.prepare(name.unwrap_or_default(), text, type_oids).await?;
        self.wire.send(ParseComplete::new())
    }

    async fn prepare(&mut self, name: String, text: String, type_oids: Vec<u32>) -> Result<()> {
        if name.is_empty() {
            self.prepared.statements.remove("");
        } else if self.prepared.statements.contains_key(&name) {
            let message = format!("prepared statement \"{name}\" already exists");
            return Err(Error::new(SqlState::DUPLICATE_PREPARED_STATEMENT, message));
        }

        // These wait with the statement, long after the message's own room has been given back.
        let waiting_bytes = name.len() + type_oids.len() * (size_of::<u32>() + size_of::<Option<Type>>());
        let waiting = self.hold(&text, waiting_bytes, "another prepared statement")?;
        let declared = type_oids.iter().map(|&oid| types::declared(oid)).collect::<Result<Vec<_>>>()?;
        let (statements, _memory) = self.read(&text).await?;
        let (types, columns) = match &statements[..] {
            [] => (declared.iter().map(|ty| ty.unwrap_or(Type::Text)).collect(), None),
            [statement] if let Some(SessionCommand::Execute { name, .. }) = statement.session_command() => {
                (Vec::new(), self.prepared.statements.get(name).and_then(|named| named.columns.clone()))
            }
            [statement] => {
                // Its error fails the transaction only when it is reported, after the statements that were put off have run.
                let described = self.wire.while_connected(self.session.inspect(statement, &declared)).await?;
                (described.parameters, described.columns.filter(|_| statement.copy_to().is_none()))
            }
            _ => {
                let message = "cannot insert multiple commands into a prepared statement";
                return Err(Error::new(SqlState::SYNTAX_ERROR, message));
            }
        };
        let with_oid = |(at, ty): (usize, Type)| match declared.get(at) {
            Some(Some(declared)) => (type_oids[at], *declared),
            // Labels are read like a quoted literal, which only binding can turn into values of their enum type.
            _ if matches!(ty.scalar(), Type::Enum(_)) => (oids::oid(ty), Type::Unknown),
            // A parameter has no length or scale: `price = $1` must not round `$1` to the price's cents.
            _ => (oids::oid(ty), oids::without_modifier(ty)),
        };
        let parameters: Vec<_> = types.into_iter().enumerate().map(with_oid).collect();

        let columns_bytes: usize = columns.iter().flatten().map(|column| size_of_val(column) + column.0.len()).sum();
        let is_declared = Vec::from_iter(declared.iter().map(Option::is_some));
        let types_bytes = size_of_val(&parameters[..]) + size_of_val(&is_declared[..]);
        let bytes = ENTRY_BYTES + name.len() + text.len() + types_bytes + columns_bytes;
        drop(waiting);
        let _memory = self.hold(&text, bytes, "another prepared statement")?;
        let is_query = columns.is_some() && statements.iter().all(|it| it.session_command().is_none() && !it.writes());
        let changes_answers = statements.iter().any(changes_answers);
        let is_begin = sql::has_begin(&text);
        let may_be_in_batch = statements.first().is_some_and(Parsed::may_be_in_batch);
        let prepared_at = self.session.prepared_at();
        let statement = Statement {
            text,
            prepared_at,
            parameters,
            is_declared,
            columns,
            is_query,
            is_dated: is_query && statements.iter().any(Parsed::is_dated_by_parameter),
            changes_answers,
            is_begin,
            may_be_in_batch,
            quotes_relative_time: may_be_in_batch && statements[0].may_quote_a_relative_time(),
            _memory,
        };
        self.prepared.statements.insert(name, Arc::new(statement));
        Ok(())
    }

    /// A driver that is refused its own ROLLBACK TO tells nobody, and the COMMIT then undoes all.
    ///
    /// A program may prepare any number of texts for its own savepoints. The driver's are few, and must still find room.
    fn hold(&self, text: &str, bytes: usize, what: &str) -> Result<Held> {
        if !sql::controls_transaction(text) {
            return self.session.memory().hold(bytes, what);
        }
        let is_drivers = text.ends_with("PGJDBC_AUTOSAVE") || !text.contains(' ');
        self.session.memory().hold_urgently(bytes, is_drivers, what)
    }

    fn bind(&mut self, bind: Bind) -> Result<()> {
        let statement = self.prepared.statement(bind.statement_name.as_deref().unwrap_or(""))?.clone();
        let name = bind.portal_name.unwrap_or_default();
        let portals = &mut self.prepared.portals;
        if name.is_empty() {
            portals.remove("");
        } else {
            if portals.contains_key(&name) || self.session.cursor_columns(&name).is_some() {
                return Err(Error::new(SqlState::DUPLICATE_CURSOR, format!("portal \"{name}\" already exists")));
            }
            if portals.len() >= PORTAL_LIMIT {
                return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "too many open portals"));
            }
        }
        let (supplied, required) = (bind.parameters.len(), statement.parameters.len());
        if supplied != required {
            let message = format!("bind message supplies {supplied} parameters, but the statement requires {required}");
            return Err(Error::new(SqlState::PROTOCOL_VIOLATION, message));
        }

        let given = Formats::new(bind.parameter_format_codes, supplied)?;
        let formats = match &statement.columns {
            Some(columns) => Formats::new(bind.result_column_format_codes, columns.len())?,
            None => Formats::TEXT,
        };
        // The room is granted before the values are made, since each session thread may be making megabytes of them.
        let values_bytes: usize = bind.parameters.iter().flatten().map(|bytes| bytes.len()).sum();
        let columns_bytes = statement.columns.as_ref().map_or(0, |columns| columns.len() * size_of::<i16>());
        let bytes = ENTRY_BYTES + name.len() + supplied * size_of::<(Value, Type)>() + values_bytes + columns_bytes;
        let mut memory = vec![self.hold(&statement.text, bytes, "another portal")?];

        let (environment, mut parameters) = (self.session.environment(), Vec::with_capacity(supplied));
        let mut parse = |(at, (bytes, &(oid, ty))): (usize, (&Option<Bytes>, &(u32, Type)))| {
            memory::check()?;
            let value = match bytes {
                None => Ok(Value::Null),
                Some(bytes) => types::parameter(bytes, given.is_binary(at), (oid, ty), &environment),
            };
            let value = value.map_err(|error| error.with_context(format!("parameter ${}", at + 1)))?;
            // An exponent makes kilobytes of a numeric of a few characters.
            if ty.physical() == Type::LongNumeric.physical() && expression::text_bytes(&value) > size_of::<Value>() {
                memory
                    .push(self.session.memory().hold(expression::text_bytes(&value) + ENTRY_BYTES, "another portal")?);
            }
            parameters.push((value, ty));
            Ok(())
        };
        let mut parse_all = || bind.parameters.iter().zip(&statement.parameters).enumerate().try_for_each(&mut parse);
        match bytes > UNWATCHED_BYTES {
            true => self.session.memory().watch_with(|_| Ok(())).run(parse_all)?,
            false => parse_all()?,
        }
        let number = self.session.number_portal();
        let portal = Portal { number, statement, parameters, formats, progress: Progress::NotRun, _memory: memory };
        self.prepared.portals.insert(name, portal);
        self.wire.send(BindComplete::new())
    }

    async fn describe(&mut self, describe: Describe) -> Result<()> {
        let name = describe.name.unwrap_or_default();
        let is_dated = |portal: &mut Portal| portal.statement.is_dated && matches!(portal.progress, Progress::NotRun);
        if describe.target_type != TARGET_TYPE_BYTE_STATEMENT
            && self.prepared.portals.get_mut(&name).is_some_and(is_dated)
        {
            Box::pin(self.describe_at_its_time(&name)).await?;
        }
        let (statement, formats) = if describe.target_type == TARGET_TYPE_BYTE_STATEMENT {
            let statement = self.prepared.statement(&name)?;
            self.wire.send(ParameterDescription::new(statement.parameters.iter().map(|(oid, _)| *oid).collect()))?;
            (statement, &Formats::TEXT)
        } else if let Some(columns) = self.session.cursor_columns(&name) {
            return self.wire.send(types::row_description(columns, &Formats::TEXT));
        } else {
            let portal = self.prepared.portals.get(&name).ok_or_else(|| no_portal(&name))?;
            (&portal.statement, &portal.formats)
        };
        match &statement.columns {
            Some(columns) => self.wire.send(types::row_description(columns, formats)),
            None => self.wire.send(NoData::new()),
        }
    }

    /// Gives the portal the columns of the time that it was bound to. A client may rely on those for the statement's next one.
    async fn describe_at_its_time(&mut self, name: &str) -> Result<()> {
        let mut portal = self.prepared.portals.remove(name).ok_or_else(|| no_portal(name))?;
        let old = portal.statement.clone();
        let (mut parsed, _memory) = self.read(&old.text).await?;
        let parsed = parsed.swap_remove(0).prepared(old.prepared_at);
        let columns = self.wire.while_connected(self.session.describe_with(&parsed, &portal.parameters)).await?.columns;
        let [new_columns, old_columns] = [&columns, &old.columns].map(|it| it.as_deref().unwrap_or_default());
        if !looks_alike(new_columns, old_columns, oids::modifier) {
            let columns_bytes: usize = new_columns.iter().map(|column| size_of_val(column) + column.0.len()).sum();
            let bytes = ENTRY_BYTES + old.text.len() + 2 * size_of_val(&old.parameters[..]) + columns_bytes;
            let _memory = self.hold(&old.text, bytes, "another prepared statement")?;
            let (text, parameters, is_declared) = (old.text.clone(), old.parameters.clone(), old.is_declared.clone());
            portal.statement = Arc::new(Statement { text, parameters, is_declared, columns, _memory, ..*old });
            let named = self.prepared.statements.values_mut().find(|it| Arc::ptr_eq(it, &old));
            named.into_iter().for_each(|it| *it = portal.statement.clone());
        }
        self.prepared.portals.insert(name.into(), portal);
        Ok(())
    }

    /// A portal that fails is gone: fetching from it again could only skip rows.
    async fn fetch(&mut self, execute: Execute) -> Result<()> {
        let name = execute.name.unwrap_or_default();
        if self.prepared.portals.get(&name).is_some_and(|portal| matches!(portal.progress, Progress::Rows(_))) {
            self.session.check_not_failed()?;
            self.session.require(session::Right::None)?;
        }
        let mut portal = self.prepared.portals.remove(&name).ok_or_else(|| no_portal(&name))?;
        let deadline = self.session.times_out_at();
        match portal.progress {
            Progress::NotRun => {
                if portal.statement.changes_answers {
                    Box::pin(self.run_bound_queries()).await?;
                }
                if !self.defer(&mut portal) {
                    portal.progress = self.run(&portal.statement, &portal.parameters, portal.formats.clone()).await?
                }
            }
            Progress::Rows(_) => {}
            Progress::Done => {
                return Err(Error::new(
                    SqlState::NOT_IN_PREREQUISITE_STATE,
                    format!("portal \"{name}\" cannot be run"),
                ));
            }
        }
        if let Progress::Rows(cursor) = &mut portal.progress {
            self.send_rows(cursor, u64::try_from(execute.max_rows).ok().filter(|&rows| rows > 0), deadline).await?;
        }
        // It ends with the transaction that it has ended.
        if !matches!(self.completed.as_deref(), Some("COMMIT" | "ROLLBACK")) {
            self.prepared.portals.insert(name, portal);
        }
        Ok(())
    }

    /// A query reads the tables as they were at its Bind. So those that wait for their first Execute are run before
    /// any statement that `changes_answers`, and keep their rows.
    pub(super) async fn run_bound_queries(&mut self) -> Result<()> {
        let waits = |portal: &Portal| portal.statement.is_query && matches!(portal.progress, Progress::NotRun);
        // In a failed transaction that statement fails too, and older portals outlive a rollback to a savepoint.
        while self.session.check_not_failed().is_ok() {
            let Some((name, mut portal)) = self.prepared.portals.extract_if(|_, portal| waits(portal)).next() else {
                break;
            };
            portal.progress = self.run(&portal.statement, &portal.parameters, portal.formats.clone()).await?;
            self.prepared.portals.insert(name, portal);
        }
        Ok(())
    }

    async fn run(&mut self, statement: &Statement, parameters: &[(Value, Type)], formats: Formats) -> Result<Progress> {
        let (mut statements, _memory) = self.read(&statement.text).await?;
        let Some(parsed) = statements.pop() else {
            self.wire.send(EmptyQueryResponse::new())?;
            return Ok(Progress::NotRun);
        };
        let may_repeat =
            parsed.may_run_again() || matches!(parsed.session_command(), Some(sql::SessionCommand::Execute { .. }));
        // A client that wants a reply must send something more, so this does not wait for long.
        let is_alone = may_repeat && self.session.is_between_batches() && self.wire.is_sync_next().await?;
        let answer = self.execute_prepared(statement, parsed, parameters, formats, is_alone).await?;
        Ok(answer.map_or(Progress::Done, |answer| Progress::Rows(answer.cursor)))
    }

    /// The client will read the rows by the description that it was given, so it fails if the tables no longer fit that.
    async fn execute_prepared(
        &mut self,
        statement: &Statement,
        parsed: Parsed,
        parameters: &[(Value, Type)],
        formats: Formats,
        ends_batch: bool,
    ) -> Result<Option<Answer>> {
        let parsed = parsed.prepared(statement.prepared_at);
        // An upsert may have committed by the time that its columns are seen.
        if parsed.may_run_again() && statement.columns.is_some() && !statement.is_dated {
            self.check_description(statement, &parsed).await?;
        }
        let Some(answer) = self.execute(&parsed, parameters, formats, ends_batch).await? else { return Ok(None) };
        let described = statement.columns.as_deref().unwrap_or_default();
        if statement.is_dated {
            return looks_alike(&answer.columns, described, |_| 0)
                .then_some(Some(answer))
                .ok_or_else(other_columns_then);
        }
        if !looks_alike(&answer.columns, described, oids::modifier) {
            if parameters.is_empty() || !looks_alike(&answer.columns, described, |_| 0) {
                return Err(result_changed());
            }
            // A result's scale can follow from a parameter's value, so only a new description shows whether it has changed.
            self.check_description(statement, &parsed).await?;
        }
        Ok(Some(answer))
    }

    async fn check_description(&mut self, statement: &Statement, parsed: &Parsed) -> Result<()> {
        let types = statement.parameters.iter().zip(&statement.is_declared);
        let declared = Vec::from_iter(types.map(|(&(_, ty), is_declared)| is_declared.then_some(ty)));
        let now = self.wire.while_connected(self.session.describe(parsed, &declared)).await?;
        let described = statement.columns.as_deref().unwrap_or_default();
        looks_alike(&now.columns.unwrap_or_default(), described, oids::modifier)
            .then_some(())
            .ok_or_else(result_changed)
    }

    fn close(&mut self, close: Close) -> Result<()> {
        let name = close.name.unwrap_or_default();
        if close.target_type == TARGET_TYPE_BYTE_STATEMENT {
            self.prepared.statements.remove(&name);
        } else {
            self.prepared.portals.remove(&name);
        }
        self.wire.send(CloseComplete::new())
    }
}

/// Whether a query may give other rows after `statement` than before it.
pub(super) fn changes_answers(statement: &Parsed) -> bool {
    match statement.session_command() {
        Some(
            SessionCommand::Set { name, .. }
            | SessionCommand::SetConfig { name, .. }
            | SessionCommand::Reset { name: Some(name) },
        ) => ["search_path", "role", "session_authorization", "row_security"]
            .iter()
            .any(|it| name.eq_ignore_ascii_case(it)),
        Some(SessionCommand::Reset { name: None } | SessionCommand::Execute { .. }) => true,
        _ => statement.writes(),
    }
}

/// Whether two results have the same names and types, and the same `modifier` of each type.
fn looks_alike(one: &[(String, Type)], other: &[(String, Type)], modifier: fn(Type) -> i32) -> bool {
    let look = |ty: Type| (oids::oid(ty), modifier(ty));
    one.len() == other.len() && one.iter().zip(other).all(|(a, b)| a.0 == b.0 && look(a.1) == look(b.1))
}

fn result_changed() -> Error {
    Error::new(SqlState::FEATURE_NOT_SUPPORTED, RESULT_CHANGED)
}

fn other_columns_then() -> Error {
    let message = "at that time the query has other columns than the client was told when it was prepared";
    Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message)
        .with_hint("Name the columns, or give the time as a literal.")
}

fn no_statement(name: &str) -> Error {
    Error::new(SqlState::UNDEFINED_PREPARED_STATEMENT, format!("prepared statement \"{name}\" does not exist"))
}

fn no_portal(name: &str) -> Error {
    Error::new(SqlState::UNDEFINED_CURSOR, format!("portal \"{name}\" does not exist"))
}
