//! What each kind of statement does.

pub(crate) mod decimals;

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use catalog::{Change, FollowRename, Member, MemberState, TextDigest};
use futures::{FutureExt, StreamExt};
use model::{Batches, Column, Error, NodeId, Result, SqlState, Type, logical::Query, temporary};
use planner::Goal;
use sql::Statement;

use crate::{Outcome, Run, Transaction, dependents, materialized, run, tables, text_columns, text_rows, writes};

const PLAN_COLUMN: &str = "QUERY PLAN";

const CONCEALED_PLAN: &str = "The plan is not shown, because it would tell of rows that you may not read. It takes SELECT on the tables behind each view.";

/// Does any statement but a COPY, which `CopyIn` does, and those that depend on who is asking.
pub async fn execute(run: &mut Run, transaction: &mut Transaction, statement: Statement) -> Result<Outcome> {
    // During an outage, the views in `shardline` must still be answered.
    if matches!(&statement, Statement::Query { query, .. } if !run::reads_any_source(query)) {
        run.ticket.needs = None;
    }
    if transaction.keeps_much(&run.scope.node) {
        let read = crate::long_commits::tables_read_by(&statement);
        if transaction.spill_to_read(&run.scope.node, &read).boxed().await? {
            run.view = transaction.peek(&run.scope.node).await?;
        }
    }
    // It runs a query for each partition, but nothing that follows can depend on the rows.
    let only_truncates = matches!(statement, Statement::Steps { tag: "TRUNCATE TABLE", .. });
    let outcome = match statement {
        Statement::Explain { analyze, statement } => explain(run, transaction, *statement, analyze).await,
        statement => perform(run, transaction, statement).await,
    };
    transaction.note_read(&run.tables);
    transaction.is_interactive |= run.totals.attempts > 0 && !only_truncates;
    transaction.check_one_snapshot().and(outcome)
}

/// Those of the statement's answer, if it has one.
pub fn columns_of(statement: Statement) -> Option<Vec<(String, Type)>> {
    match statement {
        Statement::Query { columns, .. } | Statement::Drawing { columns, .. } => Some(columns),
        Statement::Write(write) if !write.returning.is_empty() => {
            Some(write.returning.into_iter().map(|it| it.0).collect())
        }
        Statement::Chain(mut parts) => columns_of(parts.pop()?.0),
        Statement::Explain { .. } => Some(text_columns(&[PLAN_COLUMN])),
        _ => None,
    }
}

async fn explain(run: &mut Run, transaction: &mut Transaction, statement: Statement, analyze: bool) -> Result<Outcome> {
    if analyze {
        run.explain = true;
        perform(run, transaction, statement).await?;
    } else {
        run.plan_only(query_of(statement)?).await?;
    }
    // Not only the figures: the order of the joins and the way in which rows move follow from them too.
    if run.conceals_plan {
        run.explanation = vec![CONCEALED_PLAN.into()];
    }
    text_rows(&[PLAN_COLUMN], run.explanation.drain(..).map(|line| vec![line]))
}

/// What a statement plans.
pub fn query_of(statement: Statement) -> Result<(Query, Goal)> {
    match statement {
        Statement::Query { query, .. } => Ok((query, Goal::Answer)),
        Statement::Drawing { step, .. } => Ok((step.query, Goal::Answer)),
        // Of a write in several steps, the first that reads a table.
        Statement::Write(mut write) => {
            Ok(match write.steps.iter().position(|step| run::reads_any_source(&step.query)) {
                Some(at) => (write.steps.swap_remove(at).query, Goal::Answer),
                None => (write.query, Goal::Write(write.table)),
            })
        }
        Statement::CreateTable { table, query: Some(query), .. } => Ok((query, Goal::Write(Arc::new(table)))),
        Statement::Explain { statement, .. } => query_of(*statement),
        _ => Err(Error::unsupported("EXPLAIN of this statement")),
    }
}

pub(crate) async fn perform(run: &mut Run, transaction: &mut Transaction, statement: Statement) -> Result<Outcome> {
    let mut change_all = |changes: Vec<Change>, tag| {
        run.view.snapshot.with_uncommitted(&changes)?;
        changes.into_iter().for_each(|change| transaction.change(change));
        Ok(Outcome::done(tag))
    };
    match statement {
        Statement::Query { query, columns } => {
            let output = query.output.clone();
            let rows = run.spool(query).await?;
            described(run, || run.read(rows.clone()), &output, columns).await
        }
        Statement::Drawing { step, query, columns } => {
            let output = query.output.clone();
            let rows = Box::pin(writes::answer_after(run, transaction, *step, query)).await?;
            described(run, || rows.clone().read(run), &output, columns).await
        }
        Statement::Write(write) if write.rounds.is_some() => {
            Box::pin(crate::batch::execute(run, transaction, *write)).await
        }
        // The rows of its steps may be many, and then wait in spill space as those of a chain's parts do.
        Statement::Write(write) if write.steps.iter().any(|step| run::reads_any_source(&step.query)) => {
            Box::pin(writes::execute_chain(run, transaction, vec![(Statement::Write(write), None)])).await
        }
        Statement::Write(write) => writes::execute(run, transaction, *write).await,
        Statement::Chain(parts) => Box::pin(writes::execute_chain(run, transaction, parts)).await,
        Statement::Load(insert) => Ok(match Box::pin(perform(run, transaction, *insert)).await? {
            Outcome::Done { rows, .. } => Outcome::Done { tag: "COPY", rows },
            other => other,
        }),
        Statement::CreateTable { table, if_not_exists, query, on_commit, replaced } => {
            let early = replaced.map(|drop| tables::Early { input: None, drop: Some(drop) });
            let (snapshot, name) = (&run.view.snapshot, table.full_name());
            match if_not_exists && (snapshot.table(&name).is_some() || snapshot.view(&name).is_some()) {
                true => Ok(Outcome::done("CREATE TABLE")),
                false => tables::create(run, transaction, table, query, on_commit, early).await,
            }
        }
        Statement::Annotate { tag, tables } => {
            for (old, new) in tables {
                transaction.annotate(Change::Expect(old), Change::AlterTable(Arc::new(new)));
            }
            Ok(Outcome::done(tag))
        }
        Statement::Steps { tag, steps } => {
            let mut outcome = Outcome::done(tag);
            for step in steps {
                run.view = transaction.peek(&run.scope.node).await?;
                if let made @ Outcome::Done { tag: "SELECT", .. } = Box::pin(perform(run, transaction, step)).await?
                    && tag.starts_with("CREATE")
                {
                    outcome = made;
                }
            }
            Ok(outcome)
        }
        Statement::AnnotateView { old, new } => {
            transaction.annotate(Change::ExpectView(old), Change::CreateView { view: new, replace: true });
            Ok(Outcome::done("COMMENT"))
        }
        Statement::CommentOnSchema { name, text } => {
            change_all(vec![Change::CommentOnSchema { name, text }], "COMMENT")
        }
        Statement::Bookmark { name, is_dropped } => {
            let (old, new) = (run.view.snapshot.bookmark(&name), (!is_dropped).then(|| run.view.snapshot.version()));
            let tag = if is_dropped { "DROP BOOKMARK" } else { "CREATE BOOKMARK" };
            change_all(vec![Change::Bookmark { name, old, new }], tag)
        }
        Statement::Clone(cloning) => Box::pin(crate::clones::create(run, transaction, *cloning)).await,
        Statement::Purge(origins) => Ok(crate::clones::purge(run, transaction, origins)),
        Statement::AlterTable(None) => Ok(Outcome::done("ALTER TABLE")),
        Statement::AlterTable(Some(alteration)) => {
            let tag = alteration.tag;
            tables::alter(run, transaction, *alteration).await.map(|()| Outcome::done(tag))
        }
        Statement::CreateSchema { name, if_not_exists: true, .. } if run.view.snapshot.has_schema(&name) => {
            Ok(Outcome::done("CREATE SCHEMA"))
        }
        Statement::CreateSchema { name, acl, .. } => {
            let owner = acl.map(|new| Change::SetAcl { schema: Some(name.clone()), old: Arc::default(), new });
            change_all([Change::CreateSchema(name)].into_iter().chain(owner).collect(), "CREATE SCHEMA")
        }
        // A table that has been renamed meanwhile is no longer the one that the client means to drop.
        Statement::Drop { tag, views, tables, dependents, schemas } => {
            let snapshot = &run.view.snapshot;
            let loses_sources = tables.iter().all(|table| table.properties.labels.is_none());
            let named =
                views.into_iter().map(Change::DropView).chain(tables.into_iter().flat_map(dependents::dropping));
            let mut changes = Vec::from_iter(named.flat_map(|drop| materialized::with_other_half(snapshot, drop)));
            changes.extend(dependents::changes(snapshot, dependents, loses_sources));
            changes.extend(schemas.into_iter().map(Change::DropSchema));
            change_all(changes, tag)
        }
        Statement::Truncate { tables, restarts } => {
            tables::truncate(run, transaction, tables, restarts).await.map(|()| Outcome::done("TRUNCATE TABLE"))
        }
        Statement::CreateView { view, or_replace } => {
            let mut view = Box::pin(tables::identified(run, view)).await?;
            // ATTACH PARTITION also saves other sessions' temporary views anew, which stay where they are.
            if [Some(temporary::ALIAS), transaction.temporary.name()].contains(&Some(&view.name.schema)) {
                Arc::make_mut(&mut view).name.schema = Box::pin(tables::temporary_schema(run, transaction)).await?;
            }
            let tag = if view.is_function() { "CREATE FUNCTION" } else { "CREATE VIEW" };
            let change = Change::CreateView { view, replace: or_replace };
            run.view.snapshot.with_uncommitted(std::slice::from_ref(&change))?;
            transaction.change(change);
            Ok(Outcome::done(tag))
        }
        Statement::RenameView { tag, old, new, readers } => {
            let follow = |reader| {
                let text = TextDigest::of(&*run.view.snapshot.view(&reader)?);
                let (old, new) = (old.name.clone(), new.name.clone());
                Some(Change::FollowRename(Box::new(FollowRename { reader, text, old, new })))
            };
            let follow: Vec<_> = readers.into_iter().filter_map(follow).collect();
            let (drop, create) = (Change::DropView(old.name.clone()), Change::CreateView { view: new, replace: false });
            change_all([Change::ExpectView(old), create, drop].into_iter().chain(follow).collect(), tag)
        }
        Statement::DrainNode { name, id } => {
            let node = node_named(run.view.snapshot.members(), &name, id)?;
            let drained = run.scope.node.catalog.drain(node).await;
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
        Statement::Analyze { tables } => {
            let snapshot = run.view.snapshot.clone();
            let all = tables.is_empty().then(|| snapshot.tables());
            for table in tables.into_iter().chain(all.into_iter().flatten()) {
                run.analyze(&table).await?;
            }
            Ok(Outcome::done("ANALYZE"))
        }
        Statement::Copy { .. }
        | Statement::Explain { .. }
        | Statement::Session(_)
        | Statement::User(_)
        | Statement::Acl { .. }
        | Statement::Location(_)
        | Statement::Subscription(_)
        | Statement::Derived(_)
        | Statement::ResourceGroup(_)
        | Statement::Export { .. }
        | Statement::CancelQuery(_) => Err(Error::unsupported("EXPLAIN of this statement")),
    }
}

/// Names need not be unique, and a drain cannot be undone. So nothing is guessed.
fn node_named(members: &[Member], name: &str, id: Option<NodeId>) -> Result<NodeId> {
    let named = || members.iter().filter(|member| member.name == name && id.is_none_or(|id| id == member.id));
    // A node that came back with an empty disk has its predecessor's name, and that one leaves by itself.
    let present: Vec<_> = named().filter(|member| member.state != MemberState::Superseded).collect();
    if present.len() > 1 {
        let all: Vec<_> = present.iter().map(|member| format!("id {} at {}", member.id.0, member.address)).collect();
        return Err(Error::new(SqlState::AMBIGUOUS_ALIAS, format!("more than one node is named \"{name}\""))
            .with_detail(format!("They are {}.", all.join(" and ")))
            .with_hint(format!("Look at their states in shardline.nodes, and say DRAIN NODE '{name}' ID number.")));
    }
    let member = present.first().copied().or_else(|| named().next_back());
    member.map(|member| member.id).ok_or_else(|| {
        let with_id = id.map(|id| format!(" with id {}", id.0)).unwrap_or_default();
        Error::new(SqlState::UNDEFINED_OBJECT, format!("node \"{name}\"{with_id} does not exist"))
    })
}

/// An answer with these columns of a query, in the types that the client is told of.
pub(crate) async fn described(
    run: &Run,
    read: impl Fn() -> Batches,
    output: &[Column],
    mut columns: Vec<(String, Type)>,
) -> Result<Outcome> {
    if run.fits_decimals {
        decimals::fit(&read, output, columns.iter_mut().map(|it| &mut it.1).collect()).await?;
    }
    let changes = Vec::from_iter(output.iter().zip(&columns).map(|(own, &(_, ty))| (own.ty != ty).then_some(ty)));
    Ok(Outcome::Rows { columns, batches: read().map(move |batch| as_described(batch?, &changes)).boxed() })
}

/// `changes` has a type for each column that the client gets as the other kind of numeric.
fn as_described(batch: RecordBatch, changes: &[Option<Type>]) -> Result<RecordBatch> {
    if changes.iter().all(Option::is_none) {
        return Ok(batch);
    }
    let column = |(array, to): (&ArrayRef, &Option<Type>)| {
        Ok((
            "",
            to.map_or_else(|| Ok(array.clone()), |to| expression::as_numeric(&model::form::flatten(array), to))?,
            true,
        ))
    };
    let columns = batch.columns().iter().zip(changes).map(column).collect::<Result<Vec<_>>>()?;
    Ok(RecordBatch::try_from_iter_with_nullable(columns)?)
}
