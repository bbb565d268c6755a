//! INSERT, UPDATE, DELETE and MERGE: their steps through the coordinator, the write itself, and RETURNING.

use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::{StreamExt, stream};
use model::{
    Batches, Column, Error, Result, SqlState, Table, Value,
    logical::{Logical, Query},
};
use planner::Goal;
use shards::Written;
use sql::{Statement, Step, Write};

use crate::{
    Outcome, Run, Transaction, keys,
    replay::Replay,
    retry::Work,
    sequences::Drawer,
    statement::described,
    tables::{self, Early},
    tables_read,
};

/// As `shards::gather` counts it, this much of a step's rows is written into the next query as a list of values.
const LISTED_BYTES: usize = 32 << 10;

/// The answer of a step, which can be read any number of times.
#[derive(Clone)]
pub enum StepRows {
    Computed(Vec<RecordBatch>),
    Spooled(executor::Answer),
}

pub async fn execute(run: &mut Run, transaction: &mut Transaction, statement: Write) -> Result<Outcome> {
    execute_on(run, transaction, statement, None).await
}

/// The types of the rows that `execute_on` takes.
pub fn input_types(statement: &Write) -> Vec<model::Type> {
    let query = statement.steps.first().map_or(&statement.query, |step| &step.query);
    let columns = query.shared.iter().chain([&query.root]).find_map(input_of);
    columns.into_iter().flatten().map(|column| column.ty).collect()
}

/// `given` is the `Logical::Input` of its first query.
pub async fn execute_on(
    run: &mut Run,
    transaction: &mut Transaction,
    statement: Write,
    given: Option<Batches>,
) -> Result<Outcome> {
    let (tag, columns) = (statement.tag, Vec::from_iter(statement.returning.iter().map(|it| it.0.clone())));
    let computed = statement.steps.last().map_or(&[][..], |step| &step.query.output);
    let output = Vec::from_iter(statement.returning.iter().map(|&(_, at)| computed[at]));
    match change_rows(run, transaction, statement, given).await? {
        (_, Some(returned)) => {
            // If their spill space was taken back during the write, the statement can still start again.
            if let StepRows::Spooled(_) = returned.0 {
                returned.read(run).next().await.transpose()?;
            }
            described(run, || returned.read(run), &output, columns).await
        }
        (rows, None) => Ok(Outcome::Done { tag, rows: Some(rows) }),
    }
}

/// The rows of a RETURNING: the answer of a write's last step, and the places of the columns in that.
struct Returned(StepRows, Vec<usize>);

impl Returned {
    fn read(&self, run: &Run) -> Batches {
        let places = self.1.clone();
        self.0.clone().read(run).map(move |batch| Ok(batch?.project(&places)?)).boxed()
    }
}

/// Gives their number.
async fn change_rows(
    run: &mut Run,
    transaction: &mut Transaction,
    Write { table, steps, query, keys, returning, if_several_rows, .. }: Write,
    given: Option<Batches>,
) -> Result<(u64, Option<Returned>)> {
    let (written, last_step) = write_given(run, transaction, &table, (given, steps), query).await?;
    let (rows, places) = (written.rows + written.dropped_rows, Vec::from_iter(returning.iter().map(|it| it.1)));
    if_several_rows.filter(|_| rows > 1).map_or(Ok(()), Err)?;
    keys::add_rows(run, transaction, table, written, keys).await?;
    Ok((rows, last_step.filter(|_| !places.is_empty()).map(|answer| Returned(answer, places))))
}

/// For `Statement::Chain`. The rows that its parts return, like those of a write's steps, wait in spill space. If that is
/// taken back for another user, no attempt of the query that reads them can succeed, so all parts start again.
pub async fn execute_chain(
    run: &mut Run,
    transaction: &mut Transaction,
    parts: Vec<(Statement, Option<usize>)>,
) -> Result<Outcome> {
    let (view, mark) = (run.view.clone(), transaction.mark());
    loop {
        match execute_parts(run, transaction, parts.clone()).await {
            Err(error) if error.state == SqlState::DISK_FULL && run.ticket.could_run_alone(&error, 0) => {
                tracing::warn!(query = %run.id, %error, "a statement waits for more room, and starts again");
                run.ticket.run_alone();
                transaction.go_back(mark.clone());
                run.view = view.clone();
                run.wait_for_ticket(f64::INFINITY, false).await?;
            }
            outcome => return outcome,
        }
    }
}

/// Each part starts from the view that the statement began with.
async fn execute_parts(
    run: &mut Run,
    transaction: &mut Transaction,
    parts: Vec<(Statement, Option<usize>)>,
) -> Result<Outcome> {
    let (view, count, mut returned) = (run.view.clone(), parts.len(), Vec::<Option<Returned>>::new());
    for (part, input) in parts {
        run.view = view.clone();
        let given = input.and_then(|at| Some(returned[at].as_ref()?.read(run)));
        match part {
            Statement::Write(write) if returned.len() + 1 < count => {
                returned.push(Box::pin(change_rows(run, transaction, *write, given)).await?.1);
                // Whatever is written from here on may follow from the rows of these tables.
                transaction.note_read(&run.tables);
            }
            Statement::Write(write) => return Box::pin(execute_on(run, transaction, *write, given)).await,
            Statement::Query { query, columns } => {
                let output = query.output.clone();
                let rows = Box::pin(StepRows::of(run, query, given)).await?;
                return described(run, || rows.clone().read(run), &output, columns).await;
            }
            Statement::CreateTable { table, query: Some(mut query), on_commit, .. } => {
                let input = feed(&mut query, given).await?;
                let early = Some(Early { input, drop: None });
                return Box::pin(tables::create(run, transaction, table, Some(query), on_commit, early)).await;
            }
            _ => break,
        }
    }
    Err(Error::internal("a WITH belongs to a statement that cannot have writes in it"))
}

/// Also gives the answer of the last step.
pub async fn write(
    run: &mut Run,
    transaction: &mut Transaction,
    table: &Arc<Table>,
    steps: Vec<Step>,
    query: Query,
) -> Result<(Written, Option<StepRows>)> {
    write_given(run, transaction, table, (None, steps), query).await
}

async fn write_given(
    run: &mut Run,
    transaction: &mut Transaction,
    table: &Arc<Table>,
    (mut given, steps): (Option<Batches>, Vec<Step>),
    mut query: Query,
) -> Result<(Written, Option<StepRows>)> {
    let (input, last) = run_steps(run, transaction, table, (&mut given, steps)).await?.unzip();
    let mut input = input.or(given);
    let explained = std::mem::take(&mut run.explanation);
    if !only_computes_columns(&query.root) {
        input = feed(&mut query, input).await?;
    }
    transaction.note_read(&tables_read(&query));
    let written = run.write(query, table.clone(), input).await?;
    run.explanation.splice(..0, explained);
    Ok((written, last))
}

/// Gives the input of the query that follows them, and the answer of the last.
pub(crate) async fn run_steps(
    run: &mut Run,
    transaction: &mut Transaction,
    table: &Arc<Table>,
    (given, steps): (&mut Option<Batches>, Vec<Step>),
) -> Result<Option<(Batches, StepRows)>> {
    let (mut last, mut explained) = (None, Vec::new());
    for Step { query, draws } in steps {
        transaction.note_read(&tables_read(&query));
        let rows = Box::pin(StepRows::of(run, query, last.map(|(input, _)| input).or(given.take()))).await?;
        explained.append(&mut run.explanation);
        let drawer = transaction.counters.drawer(&run.scope.node, table, draws);
        last = Some((rows.numbered(run, drawer).await?, rows));
    }
    run.explanation.append(&mut explained);
    Ok(last)
}

/// For `Statement::Drawing`.
pub async fn answer_after(run: &mut Run, transaction: &mut Transaction, step: Step, query: Query) -> Result<StepRows> {
    if transaction.read_only == Some(true) {
        return Err(Error::new(SqlState::READ_ONLY_TRANSACTION, "cannot change a sequence in a read-only transaction"));
    }
    let owner = step.draws.iter().find_map(|draw| draw.owner.clone());
    let owner = owner.ok_or_else(|| Error::internal("a query draws from no sequence"))?;
    transaction.note_read(&tables_read(&step.query));
    let drawer = transaction.counters.drawer(&run.scope.node, &owner, step.draws);
    let input = StepRows::of(run, step.query, None).await?.numbered(run, drawer).await?;
    StepRows::of(run, query, Some(input)).await
}

impl StepRows {
    async fn of(run: &mut Run, mut query: Query, input: Option<Batches>) -> Result<Self> {
        Ok(match feed(&mut query, input).await? {
            Some(many) => {
                Self::Spooled(run.spool_work(Work::Load(query, Goal::Answer, Replay::new(many, &run.account))).await?)
            }
            None if let Some(rows) = run.values_here(&query)? => Self::Computed(rows),
            None => Self::Spooled(run.spool(query).await?),
        })
    }

    async fn numbered(&self, run: &mut Run, mut drawer: Drawer) -> Result<Batches> {
        drawer.draw_ahead(self.clone().read(run)).await?;
        Ok(Arc::new(drawer).number(self.clone().read(run)))
    }

    pub(crate) fn read(self, run: &Run) -> Batches {
        match self {
            Self::Computed(batches) => stream::iter(batches).map(Ok).boxed(),
            Self::Spooled(answer) => run.read(answer),
        }
    }
}

/// Few rows become part of the query, so that the planner knows them and can look their keys up. Many are given back, to be
/// its input.
async fn feed(query: &mut Query, input: Option<Batches>) -> Result<Option<Batches>> {
    let Some(input) = input else { return Ok(None) };
    match shards::gather(input, LISTED_BYTES).await? {
        Ok(few) => {
            list_input(query, &Vec::from_iter(few.iter().flat_map(rows_of)));
            Ok(None)
        }
        Err(many) => {
            if !only_computes_columns(&query.root) {
                hold_input(query);
            }
            Ok(Some(many))
        }
    }
}

pub(crate) fn rows_of(batch: &RecordBatch) -> impl Iterator<Item = Vec<Value>> {
    (0..batch.num_rows()).map(|at| batch.columns().iter().map(|array| Value::from_array(array, at)).collect())
}

pub(crate) fn list_input(query: &mut Query, rows: &[Vec<Value>]) {
    each_leaf(query, &|leaf| {
        if let Logical::Input { columns } = leaf {
            *leaf = Logical::Values { columns: std::mem::take(columns), rows: rows.to_vec() };
        }
    });
}

/// A plan with joins may read a relation more than once, and the input comes only once. So it becomes a shared result.
fn hold_input(query: &mut Query) {
    let Some(columns) = query.shared.iter().chain([&query.root]).find_map(input_of) else { return };
    let twin = |&column: &Column| query.names.column(query.names.of(column).to_owned(), column.ty);
    let held = Vec::from_iter(columns.iter().map(twin));
    each_leaf(query, &|leaf| match leaf {
        Logical::Input { columns } => {
            *leaf = Logical::Shared { index: 0, columns: held.iter().copied().zip(std::mem::take(columns)).collect() }
        }
        Logical::Shared { index, .. } => *index += 1,
        _ => {}
    });
    query.recursions.iter_mut().for_each(|it| (it.latest, it.all) = (it.latest + 1, it.all + 1));
    query.shared.insert(0, Logical::Input { columns: held });
}

fn input_of(plan: &Logical) -> Option<&[Column]> {
    if let Logical::Input { columns } = plan { Some(columns) } else { plan.inputs().into_iter().find_map(input_of) }
}

pub(crate) fn each_leaf(query: &mut Query, change: &impl Fn(&mut Logical)) {
    let mut unvisited = Vec::from_iter(query.shared.iter_mut().chain([&mut query.root]));
    while let Some(plan) = unvisited.pop() {
        if plan.inputs().is_empty() { change(plan) } else { unvisited.extend(plan.inputs_mut()) }
    }
}

fn only_computes_columns(plan: &Logical) -> bool {
    if let Logical::Map { input, .. } = plan {
        only_computes_columns(input)
    } else {
        matches!(plan, Logical::Input { .. })
    }
}
