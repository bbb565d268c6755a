//! What each kind of statement does.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StringArray};
use catalog::{Change, Step};
use expression::Environment;
use futures::{StreamExt, stream};
use model::{
    Distribution, Error, FullName, QueryId, Result, Right, SqlState, Table, TableColumn, Type, logical::Query,
    schema_of,
};
use planner::Goal;
use sql::{Alteration, Parameters, Parsed, Statement};
use tokio::time::Instant;
use tracing::Instrument;

use crate::{
    Canceller, Coordinator, CopyIn, Description, Login, Outcome, browsing,
    history::{coordinator_of, not_running},
    inquiry::Question,
    query::{Run, tables_read},
    settings::Settings,
    system,
    tracker::{Tracker, Wait},
    transaction::Transaction,
    users,
};

const PLAN_COLUMN: &str = "QUERY PLAN";

/// Binding, and the planning of each stage, may each keep this part of the pool. A plan is copied to be sent and run.
const PLANNING_POOL_PERCENT: usize = 50;

/// What a statement takes from its session.
#[derive(Clone)]
pub struct Scope {
    pub node: Arc<Coordinator>,
    pub login: Login,
    pub environment: Environment,
    pub settings: planner::Settings,
    /// What `pg_settings` and `pg_cursors` list.
    pub shown: Settings,
    pub cursors: Vec<(String, bool)>,
    pub memory_kib: Option<u32>,
    pub canceller: Canceller,
    pub deadline: Option<Instant>,
    pub is_hidden: bool,
    pub tracker: Tracker,
}

impl Scope {
    /// Runs a statement until it ends, it is canceled, its deadline passes or the node has no memory for it.
    pub async fn guard<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let mut client = self.canceller.watch(self.deadline);
        let watch = self.node.governor.account().watch_with(move |_| client());
        let watched = async {
            tokio::select! {
                biased;
                outcome = watch.over(work) => outcome,
                reason = watch.stopped() => Err(reason),
            }
        };
        self.canceller.guard(self.deadline, watched).await
    }

    /// Binds or plans, unless that takes too much memory, the client cancels it or the deadline passes.
    pub fn watched<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let most_bytes = self.node.governor.pool_bytes() / 100 * PLANNING_POOL_PERCENT;
        let mut client = self.canceller.watch(self.deadline);
        let alarm = move |held_bytes| if held_bytes > most_bytes { Err(too_complex(most_bytes)) } else { client() };
        self.node.governor.account().watch_with(alarm).run(work)
    }
}

fn too_complex(most_bytes: usize) -> Error {
    Error::new(SqlState::STATEMENT_TOO_COMPLEX, "statement is too complex")
        .with_detail(format!("With this node's memory, a plan may take {most_bytes} bytes."))
        .with_hint("Put long values, lists or intermediate results into tables, or give the nodes more memory.")
}

pub async fn describe(
    scope: &Scope,
    transaction: &Transaction,
    parsed: &Parsed,
    declared: &[Option<Type>],
) -> Result<Description> {
    let view = transaction.peek(&scope.node).await?;
    scope.login.require(&scope.node, Right::Read)?;
    let parameters = Parameters::Declared(declared);
    let bound = match system::bind(scope, &view, parsed, parameters, &mut None).await {
        Ok((bound, _)) => bound,
        Err(refusal) => {
            let answer = browsing::answer(scope, &view, parsed, parameters, refusal).await?;
            return Ok(Description { parameters: answer.parameters, columns: Some(answer.columns) });
        }
    };
    let columns = match bound.statement {
        Statement::Query { query, names } => Some(answer_columns(&query, names)),
        Statement::Explain { .. } => Some(text_columns(&[PLAN_COLUMN])),
        _ => None,
    };
    Ok(Description { parameters: bound.parameter_types, columns })
}

pub async fn execute(
    scope: &Scope,
    transaction: &mut Transaction,
    parsed: &Parsed,
    parameters: Parameters<'_>,
) -> Result<Outcome> {
    let mut record = scope.node.history.begin(scope, parsed.text());
    let bound = async {
        let (view, mut slot) = scope.tracker.waiting(Wait::Snapshot, transaction.view(scope, parsed.writes())).await?;
        transaction.require(scope, parsed.right())?;
        Ok((system::bind(scope, &view, parsed, parameters, &mut slot).await, view, slot))
    };
    let (bound, view, slot) = bound.await.inspect_err(|error| record.end(Some(error)))?;
    let (statement, _reading) = match bound {
        Ok((bound, reading)) => (bound.statement, reading),
        Err(refusal) => {
            drop(slot);
            let answer = browsing::answer(scope, &view, parsed, parameters, refusal).await;
            record.end(answer.as_ref().err());
            return answer.map(|answer| Outcome::Rows { columns: answer.columns, batches: answer.batches });
        }
    };
    let mut run = Run::new(scope.clone(), view, slot, record.id());
    run.part = parsed.part();
    let is_habit = !matches!(statement, Statement::AlterTable(_)) && run.part.is_none();
    let span = tracing::warn_span!("statement", query = %record.id());
    if let Statement::Copy { table, columns, options, query } = statement {
        return Ok(Outcome::CopyIn(CopyIn::start(run, record, table, columns, options, query)));
    }
    // During an outage, the views in `shardline` must still be answered.
    if matches!(&statement, Statement::Query { query, .. } if tables_read(query).is_empty()) {
        run.turn.needs = None;
    }
    let work = Box::pin(async {
        match statement {
            Statement::Explain { analyze, statement } => explain(&mut run, transaction, *statement, analyze).await,
            statement => perform(&mut run, transaction, statement).await,
        }
    })
    .instrument(span);
    let outcome = work.await;
    record.end(outcome.as_ref().err());
    if let (Ok(_), Parameters::Values(values), true) = (&outcome, parameters, is_habit) {
        scope.node.history.habits.note(scope, parsed.text(), values, run.tables, run.totals.wire_bytes);
    }
    outcome
}

async fn explain(run: &mut Run, transaction: &mut Transaction, statement: Statement, analyze: bool) -> Result<Outcome> {
    if analyze {
        run.explain = true;
        perform(run, transaction, statement).await?;
    } else {
        run.plan_only(query_of(statement)?).await?;
    }
    text_rows(&[PLAN_COLUMN], run.explanation.drain(..).map(|line| vec![line]))
}

/// What a statement plans.
pub fn query_of(statement: Statement) -> Result<(Query, Goal)> {
    match statement {
        Statement::Query { query, .. } => Ok((query, Goal::Answer)),
        Statement::Insert { table, query } | Statement::Modify { table, query, .. } => Ok((query, Goal::Write(table))),
        Statement::CreateTable { name, columns, distribution, query: Some(query), .. } => {
            Ok((query, Goal::Write(Arc::new(Table::new(Default::default(), name, columns, distribution)))))
        }
        Statement::Explain { statement, .. } => query_of(*statement),
        _ => Err(Error::unsupported("EXPLAIN of this statement")),
    }
}

async fn perform(run: &mut Run, transaction: &mut Transaction, statement: Statement) -> Result<Outcome> {
    let mut change_all = |changes: Vec<Change>, tag| {
        run.view.snapshot.with_uncommitted(&changes)?;
        changes.into_iter().for_each(|change| transaction.change(change));
        Ok(Outcome::done(tag))
    };
    match statement {
        Statement::Query { query, names } => {
            let columns = answer_columns(&query, names);
            Ok(Outcome::Rows { columns, batches: run.answer(query).await? })
        }
        Statement::Insert { table, query } => {
            let written = run.write(query, table.clone(), None).await?;
            Ok(Outcome::Done { tag: "INSERT", rows: Some(transaction.add_rows(&run.scope.node, table, written)?) })
        }
        Statement::Modify { tag, table, query } => {
            let written = run.write(query, table.clone(), None).await?;
            let rows = Some(written.deleted_rows());
            transaction.add_rows(&run.scope.node, table, written)?;
            Ok(Outcome::Done { tag, rows })
        }
        Statement::CreateTable { name, if_not_exists: true, .. }
            if run.view.snapshot.table(&name).is_some() || run.view.snapshot.view(&name).is_some() =>
        {
            Ok(Outcome::done("CREATE TABLE"))
        }
        Statement::CreateTable { name, columns, distribution, query, .. } => {
            create_table(run, transaction, name, columns, distribution, query).await
        }
        Statement::AlterTable(None) => Ok(Outcome::done("ALTER TABLE")),
        Statement::AlterTable(Some(alteration)) => {
            alter_table(run, transaction, alteration).await.map(|()| Outcome::done("ALTER TABLE"))
        }
        Statement::CreateSchema { name, if_not_exists: true } if run.view.snapshot.has_schema(&name) => {
            Ok(Outcome::done("CREATE SCHEMA"))
        }
        Statement::CreateSchema { name, .. } => change_all(vec![Change::CreateSchema(name)], "CREATE SCHEMA"),
        // A table that has been renamed meanwhile is no longer the one that the client means to empty.
        Statement::Drop { tag, views, tables, schemas } => {
            let tables = tables.into_iter().flat_map(|it| [Change::ExpectToDrop(it.clone()), Change::DropTable(it.id)]);
            let views = views.into_iter().map(Change::DropView);
            change_all(views.chain(tables).chain(schemas.into_iter().map(Change::DropSchema)).collect(), tag)
        }
        Statement::Truncate { tables } => {
            let changes = tables.into_iter().flat_map(|it| [Change::Expect(it.clone()), Change::Truncate(it.id)]);
            change_all(changes.collect(), "TRUNCATE TABLE")
        }
        Statement::CreateView { view, or_replace } => {
            change_all(vec![Change::CreateView { view, replace: or_replace }], "CREATE VIEW")
        }
        Statement::RenameView { old, new } => {
            let (drop, create) = (Change::DropView(old.name.clone()), Change::CreateView { view: new, replace: false });
            change_all(vec![Change::ExpectView(old), create, drop], "ALTER VIEW")
        }
        Statement::User(command) => users::perform(run, transaction, command).await,
        Statement::DrainNode { name } => {
            // A node that came back with an empty disk has its predecessor's name.
            let member = run.view.snapshot.members().iter().rfind(|member| member.name == name);
            let unknown = || Error::new(SqlState::UNDEFINED_OBJECT, format!("node \"{name}\" does not exist"));
            let drained = run.scope.node.catalog.take_steps(vec![Step::Drain(member.ok_or_else(unknown)?.id)]).await;
            drained.map_err(|error| match error.state {
                SqlState::NODE_UNAVAILABLE => {
                    Error::new(SqlState::COMPLETION_UNKNOWN, "the drain may or may not have begun")
                        .with_detail("No majority of the catalog's voters answered.")
                        .with_hint("It is safe to repeat.")
                }
                _ => error,
            })?;
            Ok(Outcome::done("DRAIN NODE"))
        }
        Statement::CancelQuery(id) => cancel(run, id).await.map(|()| Outcome::done("CANCEL QUERY")),
        Statement::Analyze { tables } => {
            let snapshot = run.view.snapshot.clone();
            let all = tables.is_empty().then(|| snapshot.tables());
            for table in tables.into_iter().chain(all.into_iter().flatten()) {
                run.analyze(&table).await?;
            }
            Ok(Outcome::done("ANALYZE"))
        }
        Statement::Copy { .. } | Statement::Explain { .. } | Statement::Session(_) => {
            Err(Error::unsupported("EXPLAIN of this statement"))
        }
    }
}

async fn create_table(
    run: &mut Run,
    transaction: &mut Transaction,
    name: FullName,
    columns: Vec<TableColumn>,
    distribution: Distribution,
    query: Option<Query>,
) -> Result<Outcome> {
    let id = run.scope.node.catalog.reserve_table_id().await?;
    let table = Arc::new(Table::new(id, name, columns, distribution));
    transaction.change(Change::CreateTable(Table::clone(&table)));
    // Fails if the name is taken, before any row is computed.
    run.view = transaction.peek(&run.scope.node).await?;
    let Some(query) = query else { return Ok(Outcome::done("CREATE TABLE")) };
    let written = run.write(query, table.clone(), None).await?;
    Ok(Outcome::Done { tag: "SELECT", rows: Some(transaction.add_rows(&run.scope.node, table, written)?) })
}

/// A table whose distribution changes is written anew, beside the old one, which older snapshots go on reading.
async fn alter_table(run: &mut Run, transaction: &mut Transaction, alteration: Alteration) -> Result<()> {
    let Alteration { old, new, rows } = alteration;
    transaction.change(Change::Expect(old.clone()));
    let Some(rows) = rows else {
        transaction.change(Change::AlterTable(Arc::new(new)));
        return transaction.peek(&run.scope.node).await.map(drop);
    };
    let new = Arc::new(Table { id: run.scope.node.catalog.reserve_table_id().await?, ..new });
    let written = run.write(rows, new.clone(), None).await?;
    transaction.change(Change::ReplaceTable { old: old.id, new: new.clone(), read: run.view.snapshot.version() });
    transaction.add_rows(&run.scope.node, new, written)?;
    Ok(())
}

/// Anybody may cancel their own statements, and an administrator anybody's.
async fn cancel(run: &Run, id: QueryId) -> Result<()> {
    let Scope { node, login, .. } = &run.scope;
    let only_of = login.require(node, Right::Admin).is_err().then(|| login.name().into());
    let coordinator = run.view.snapshot.member(coordinator_of(id)).ok_or_else(|| not_running(id))?;
    node.ask(coordinator.id, Question::Cancel { id, only_of }).await
}

fn answer_columns(query: &Query, names: Vec<String>) -> Vec<(String, Type)> {
    names.into_iter().zip(query.output.iter().map(|column| column.ty)).collect()
}

pub fn text_columns(names: &[&str]) -> Vec<(String, Type)> {
    names.iter().map(|name| (name.to_string(), Type::Text)).collect()
}

pub fn text_rows(names: &[&str], rows: impl IntoIterator<Item = Vec<String>>) -> Result<Outcome> {
    let rows: Vec<_> = rows.into_iter().collect();
    let column = |at: usize| Arc::new(StringArray::from_iter_values(rows.iter().map(|row| &row[at]))) as ArrayRef;
    let batch = RecordBatch::try_new(schema_of(vec![Type::Text; names.len()]), (0..names.len()).map(column).collect())?;
    Ok(Outcome::Rows { columns: text_columns(names), batches: stream::iter([Ok(batch)]).boxed() })
}
