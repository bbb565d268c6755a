//! A statement's way through the parts of a node: its rights, its names, its place in the history, and its work.

mod rights;
mod signals;

use std::{sync::Arc, time::Duration};

use access::{Login, locations};
use catalog::Change;
use coordinator::{CopyIn, Outcome, Run, Wait};
use model::{Error, Result, Right, SqlState, Type, files::Access, temporary::is_temporary};
use sql::{Parameters, Parsed, Statement};
use system::Caller;
use tracing::Instrument;

use crate::{Engine, transaction::UserTransaction};

/// A query that reads only `pg_catalog` or `information_schema` ends within this time.
const LONGEST_BROWSING: Duration = Duration::from_secs(20);

/// What a statement takes and gives.
#[derive(Clone, Debug, PartialEq)]
pub struct Description {
    pub parameters: Vec<Type>,
    pub columns: Option<Vec<(String, Type)>>,
}

/// What a statement takes from its session.
pub struct Request {
    pub engine: Arc<Engine>,
    pub login: Login,
    pub caller: Caller,
    /// As in `Settings`.
    pub role_ids: [Option<model::role::RoleId>; 2],
    pub allows_reuse: bool,
    pub fits_decimals: bool,
}

impl Request {
    pub async fn describe(
        &self,
        transaction: &UserTransaction,
        parsed: &Parsed,
        parameters: Parameters<'_>,
    ) -> Result<Description> {
        // A statement that is refused here is never executed.
        let note = |error: &Error| self.engine.system.history.note_refusal(&self.caller, parsed, error);
        self.description(transaction, parsed, parameters).await.inspect_err(note)
    }

    async fn description(
        &self,
        transaction: &UserTransaction,
        parsed: &Parsed,
        parameters: Parameters<'_>,
    ) -> Result<Description> {
        let Self { engine, caller, .. } = self;
        let view = transaction.work.peek(&engine.coordinator).await?;
        let authority = self.authority(transaction, &view)?;
        let (bound, _) = system::bind(
            &engine.system,
            caller,
            (&authority, &|paths| self.locate(&view, paths, Access::Read)),
            &view,
            parsed,
            parameters,
            &mut None,
        )
        .await?;
        let mut columns = coordinator::columns_of(bound.statement);
        columns.iter_mut().for_each(|columns| signals::describe(parsed.signals(), columns));
        Ok(Description { parameters: bound.parameter_types, columns })
    }

    pub async fn execute(
        &self,
        transaction: &mut UserTransaction,
        parsed: &Parsed,
        parameters: Parameters<'_>,
    ) -> Result<Outcome> {
        let Self { engine, login, caller, .. } = self;
        let (scope, history) = (&caller.scope, &engine.system.history);
        let mut record = history.begin(caller, parsed.text());
        record.audit(parsed);
        let bound = async {
            if let Some(kind) = parsed.audited_as() {
                transaction.changes_rights |= kind == system::AUDITED_RIGHTS;
                history.make_room_in_audit(kind).await?;
            }
            let takes_snapshot = transaction.work.pinned().is_none();
            let view = transaction.view(engine, caller, parsed.writes());
            let (view, mut ticket) = scope.tracker.waiting(Wait::Snapshot, view).await?;
            // The snapshot is older than this statement, and so may this node's copy of the rights be.
            if !takes_snapshot && self.has_role() {
                drop(ticket);
                ticket = scope.tracker.waiting(Wait::Snapshot, engine.coordinator.catch_up(&scope.user)).await?;
            }
            let authority = match transaction.work.pinned().filter(|_| takes_snapshot) {
                Some(snapshot) => self.authority_at(snapshot.clone(), &view)?,
                None => self.authority(transaction, &view)?,
            };
            authority.identity.actor.require(parsed.right())?;
            let (bound, reading) = system::bind(
                &engine.system,
                caller,
                (&authority, &|paths| self.locate(&view, paths, Access::Read)),
                &view,
                parsed,
                parameters,
                &mut ticket,
            )
            .await?;
            self.authorize(transaction, (&authority.identity, &view), parsed, &bound)?;
            let snapshots = [&*view.snapshot, &authority.latest];
            let is_concealed =
                scope.watched(|| Ok(access::reads_hidden_rows(&bound.needs, &authority.identity.actor, snapshots)))?;
            transaction.note_reads(bound.premises)?;
            transaction.work.note_partition_uses(bound.partition_uses);
            Ok((bound.statement, bound.reads_catalog, is_concealed, reading, view, ticket))
        };
        let (statement, reads_catalog, is_concealed, reading, view, mut ticket) =
            bound.await.inspect_err(|error| record.end(Some(error)))?;
        // An admin must be able to see which statements have taken the tickets.
        if reading.is_some() && login.require(engine.authenticator(), Right::Admin).is_ok() {
            ticket = Some(engine.catalog().ticket_out_of_turn(login.name()));
        }
        let mut run = Run::new(scope.clone(), view, ticket, record.id());
        (run.part, run.fits_decimals) = (parsed.part(), self.fits_decimals);
        if is_concealed {
            run.conceals_plan = true;
            record.conceal();
        }
        let is_fingerprinted =
            !matches!(statement, Statement::AlterTable(_)) && run.part.is_none() && self.allows_reuse;
        let span = tracing::warn_span!("statement", query = %record.id());
        if let Statement::Copy { table, columns, options, query, draws } = statement {
            let drawer = transaction.work.counters.drawer(&scope.node, &table, draws);
            let on_end = move |error: Option<&Error>| record.end(error);
            return Ok(Outcome::CopyIn(CopyIn::start(run, on_end, drawer, columns, options, query)));
        }
        let outcome = match &statement {
            Statement::Query { query, .. } if reads_catalog && !coordinator::reads_any_source(query) => {
                Box::pin(browse(&mut run, transaction, statement)).instrument(span).await
            }
            _ => Box::pin(self.perform(&mut run, transaction, statement)).instrument(span).await,
        };
        let outcome = match outcome {
            Ok(pids) if !parsed.signals().is_empty() => {
                Box::pin(self.send_signals(parsed.signals(), &run.view, pids)).await
            }
            outcome => outcome.map_err(transaction.teller()),
        };
        record.end(outcome.as_ref().err());
        // The adviser binds the text again in another session, where a temporary table's name means another table, or none.
        let is_temporary = |&id| run.view.snapshot.table_by_id(id).is_some_and(|it| is_temporary(&it.schema));
        if let (Ok(_), Parameters::Values(values), true) = (&outcome, parameters, is_fingerprinted)
            && !(run.view.snapshot.temporary_schema().is_some() && run.tables.iter().any(is_temporary))
        {
            history.fingerprints.note((caller, is_concealed), parsed.text(), values, run.tables, run.totals.wire_bytes);
        }
        outcome
    }

    async fn perform(&self, run: &mut Run, transaction: &mut UserTransaction, statement: Statement) -> Result<Outcome> {
        let engine = &self.engine;
        // A restore takes what older builds have accepted.
        if !transaction.work.is_staged() {
            sql::check_restorable(&statement, engine.limiter().most_statement_bytes())?;
        }
        match statement {
            Statement::User(command) => self.change_users(&run.view, transaction, command),
            Statement::Acl { tag, command, objects, dropped } => {
                if let Some(dropped) = dropped {
                    Box::pin(coordinator::execute(run, &mut transaction.work, *dropped)).await?;
                    run.view = transaction.work.peek(&engine.coordinator).await?;
                }
                self.change_grants(&run.view, transaction, &command, &objects).map(|()| Outcome::done(tag))
            }
            Statement::Location(command) => {
                let (tag, change) = locations::change(command, &run.view.snapshot)?;
                change.into_iter().for_each(|change| transaction.work.change(Change::Location(Box::new(change))));
                // Fails here as the commit would.
                transaction.work.peek(&engine.coordinator).await.map(|_| Outcome::done(tag))
            }
            Statement::Subscription(command) => {
                Box::pin(subscriptions::perform(run, &mut transaction.work, command)).await
            }
            Statement::ResourceGroup(command) => {
                let (tag, change) = scheduler::change_of_groups(command, &run.view.snapshot)?;
                change.into_iter().for_each(|change| transaction.work.change(Change::ResourceGroup(Box::new(change))));
                transaction.work.peek(&engine.coordinator).await.map(|_| Outcome::done(tag))
            }
            Statement::Export { query, columns, path, options } => {
                let location = self.locate(&run.view, std::slice::from_ref(&path), Access::Write)?;
                let written = run.export(query, columns, location, path, options, transaction.is_one_statement).await;
                transaction.work.note_read(&run.tables);
                transaction.work.check_one_snapshot()?;
                transaction.work.is_interactive = true;
                let (rows, append) = written?;
                transaction.append = append.map(Box::new);
                Ok(Outcome::Done { tag: "COPY", rows: Some(rows) })
            }
            Statement::Derived(command) => Box::pin(derived::perform(run, &mut transaction.work, command)).await,
            // Anybody may cancel their own statements, and an administrator anybody's.
            Statement::CancelQuery(id) => engine
                .system
                .cancel(&run.view.snapshot, id, self.caller.viewer(&self.identity(&run.view)?))
                .await
                .map(|()| Outcome::done("CANCEL QUERY")),
            statement => coordinator::execute(run, &mut transaction.work, statement).await,
        }
    }
}

/// Runs a query that reads only the catalog. Tools send those unasked and set no timeout, so it has a limit of its own.
async fn browse(run: &mut Run, transaction: &mut UserTransaction, query: Statement) -> Result<Outcome> {
    let (own, limit) = (run.scope.deadline, run.scope.began + LONGEST_BROWSING);
    run.scope.deadline = Some(own.map_or(limit, |own| own.min(limit)));
    let canceller = run.scope.canceller.clone();
    match canceller.guard(run.scope.deadline, coordinator::execute(run, &mut transaction.work, query)).await {
        Err(error) if error.state == SqlState::QUERY_CANCELED && canceller.check(own).is_ok() => {
            let message = format!("a query on the catalog may take {} seconds", LONGEST_BROWSING.as_secs());
            Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
                .with_hint("CREATE TEMP TABLE .. AS has no such limit."))
        }
        outcome => outcome,
    }
}
