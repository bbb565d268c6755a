//! What a statement can ask of the cluster. `attempts` has the loop over failures, and `stages` the loop within an attempt.

use std::sync::Arc;

use catalog::{Class, Ticket};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use memory::Account;
use model::{
    Batches, Distribution, Error, Expr, QueryId, Result, SqlState, Table, TableId,
    files::{DeclaredLocation, FileOptions},
    logical::{self, Logical, Names, Query},
    plan::{Job, Nodes, Operator, Plan, Scan, Sink, Source, Stage},
};
use planner::Goal;
use scheduler::AdmissionTicket;
use shards::Written;

use crate::{Coordinator, Scope, Totals, View, Wait, part, replay::Replay, retry::Work};

/// Runs one statement's plans on the cluster, and runs them again on other replicas when a node fails.
pub struct Run {
    pub scope: Scope,
    pub view: View,
    /// Whether to profile every operator and fill in `explanation`.
    pub(crate) explain: bool,
    pub(crate) explanation: Vec<String>,
    /// It reads rows that its user may not see, so EXPLAIN shows no plan.
    pub conceals_plan: bool,
    /// The only rows that it is to read.
    pub part: Option<sql::Part>,
    /// Whether its client takes the columns' types from the answer, so that they may depend on its values.
    pub fits_decimals: bool,
    pub totals: Totals,
    /// Those that its latest attempt at a query read.
    pub tables: Vec<TableId>,
    pub(crate) ticket: AdmissionTicket,
    pub id: QueryId,
    pub(crate) account: Account,
    pub(crate) approach: crate::approach::Approach,
    pub(crate) derived: crate::reuse::Offered,
    /// Of the snapshot in `view`, if the query has moved to a later one than its transaction's.
    pub(crate) later_pin: Option<catalog::Pin>,
    pub(crate) narrow: crate::narrow::Narrow,
    pub(crate) long_write: Option<crate::long_commits::LongWrite>,
    pub(crate) keeper: crate::kept::Keeper,
}

impl Run {
    pub fn new(scope: Scope, view: View, lent: Option<Ticket>, id: QueryId) -> Self {
        let account = scope.node.governor.account_within(scope.memory_kib);
        let ticket = AdmissionTicket::new(
            scope.node.catalog.clone(),
            scope.user.clone(),
            scope.node.workers,
            lent,
            &view.snapshot,
            view.intent.is_some(),
        );
        account.spill_for(&ticket.tenant());
        Self {
            scope,
            view,
            explain: false,
            explanation: Vec::new(),
            conceals_plan: false,
            part: None,
            fits_decimals: false,
            totals: Totals::default(),
            tables: Vec::new(),
            ticket,
            id,
            account,
            approach: Default::default(),
            derived: Default::default(),
            later_pin: None,
            narrow: Default::default(),
            long_write: None,
            keeper: Default::default(),
        }
    }

    /// For a statement that runs no plan, and may wait for long.
    pub fn release_ticket(&mut self) {
        self.ticket.release();
    }

    pub(crate) async fn answer(&mut self, query: Query) -> Result<Batches> {
        self.spool(query).await.map(|spooled| self.read(spooled))
    }

    pub(crate) async fn spool(&mut self, mut query: Query) -> Result<executor::Answer> {
        if let Some(part) = self.part {
            part::filter(&mut query, part)?;
        }
        self.spool_work(Work::Query(query, Goal::Answer)).await
    }

    pub(crate) async fn spool_work(&mut self, work: Work) -> Result<executor::Answer> {
        if let Work::Query(query, _) | Work::Load(query, ..) = &work {
            self.fetch_statistics(query).await;
        }
        let answer = self.persist(work).await?.answer;
        answer.ok_or_else(|| Error::internal("the last stage gave no answer"))
    }

    pub(crate) fn read(&self, spooled: executor::Answer) -> Batches {
        // The threads that decode them may all be waiting for the disk.
        let next = |(node, mut batches): (Arc<Coordinator>, Batches)| async move {
            Ok(node.unless_unfit(batches.try_next()).await?.map(|batch| (batch, (node, batches))))
        };
        stream::try_unfold((self.scope.node.clone(), spooled.read()), next).boxed()
    }

    /// Makes the rows durable, or keeps them if they are few. Nobody sees them before the transaction commits.
    pub async fn write(&mut self, mut query: Query, table: Arc<Table>, mut input: Option<Batches>) -> Result<Written> {
        // Until a cluster has rows, its shards are laid out over the active nodes, and the last of those may be lost.
        if self.view.snapshot.shard_map().shards.is_empty() {
            return Err(Error::new(SqlState::NODE_UNAVAILABLE, "no node can take rows: all are lost or being drained")
                .with_hint("Start a node that is lost, or add one."));
        }
        self.allow_narrow_write(&table).await?;
        self.long_write = None;
        self.long_write = self.allow_long_write(&table);
        let mut written = self.write_here(&query, &table, &mut input).await?;
        if written.is_some() {
            self.count_attempt_here();
        } else if input.is_none() && self.makes_few_rows_alone(&query, &table)? {
            input = Some(self.turn_into_input(&mut query).boxed().await?);
            written = self.write_here(&query, &table, &mut input).await?;
        }
        let written = match written {
            Some(written) => written,
            None => Box::pin(self.write_by_plan(query, table.clone(), input)).await?,
        };
        self.long_write = None;
        self.end_narrow_write(table, written).await
    }

    async fn write_by_plan(&mut self, query: Query, table: Arc<Table>, input: Option<Batches>) -> Result<Written> {
        self.fetch_statistics(&query).await;
        let work = match input {
            Some(input) => Work::Load(query, Goal::Write(table), Replay::new(input, &self.account)),
            None => Work::Query(query, Goal::Write(table)),
        };
        Ok(self.persist(work).await?.written)
    }

    /// Writes the query's rows to files in `location`, and counts them. No transaction can take those back. Those for an
    /// Iceberg table come with the append that is yet to commit them, and only if the statement `is_alone` in its transaction.
    pub async fn export(
        &mut self,
        query: Query,
        columns: Vec<model::TableColumn>,
        location: Arc<DeclaredLocation>,
        path: String,
        options: FileOptions,
        is_alone: bool,
    ) -> Result<(u64, Option<files::Append>)> {
        let terms = (self.view.snapshot.cluster_version(), is_alone);
        let open = |columns| files::Destination::open(location.clone(), path.clone(), options.clone(), columns, terms);
        let work = |to: &files::Destination| Work::Query(query.clone(), Goal::Export(to.export.clone()));
        let mut destination = open(columns.clone()).await?;
        self.fetch_statistics(&query).await;
        let finished = match self.persist(work(&destination)).await {
            Err(error) if error.message.starts_with(expression::UNFIT_DECIMAL) => {
                let (rows, mut fitted) = (Box::pin(self.spool(query.clone())).await?, columns.clone());
                crate::statement::decimals::fit(
                    || self.read(rows),
                    &query.output,
                    fitted.iter_mut().map(|it| &mut it.ty).collect(),
                )
                .await?;
                destination = open(Some(fitted).filter(|fitted| *fitted != columns).ok_or(error)?).await?;
                Box::pin(self.persist(work(&destination))).await?
            }
            outcome => outcome?,
        };
        self.ticket.release();
        destination.finish(finished.exported).await
    }

    pub(crate) async fn plan_only(&mut self, (query, goal): (Query, Goal)) -> Result<()> {
        self.fetch_statistics(&query).await;
        let all = self.scope.node.executor.assignments(&self.view.snapshot, self.view.down())?;
        let explain = |run: &Self| {
            let group = run.plan_for_few_nodes(&query, &goal, &all)?.and_then(|planned| planned.group);
            run.scope.watched(|| {
                let mut planner =
                    run.planner(query.clone(), goal.clone(), run.assign(&goal, &all, group.as_deref().copied())?)?;
                group.inspect(|_| planner.note(planner::Technique::ReplicaGroups));
                Ok(run.explained(&planner))
            })
        };
        self.explanation = match explain(self) {
            Err(error) if self.doubts_derived(&error) => {
                self.give_up_derived(&error);
                explain(self)?
            }
            explained => explained?,
        };
        Ok(())
    }

    pub(crate) async fn analyze(&mut self, table: &Table) -> Result<()> {
        let mut names = Names::default();
        let columns: Vec<_> = table.columns.iter().map(|column| names.column(&column.name, column.ty)).collect();
        let scan = Scan {
            source: Source::Table(table.id),
            columns: columns.iter().copied().enumerate().collect(),
            filter: Expr::TRUE,
            splits: None,
        };
        let nodes = match table.distribution {
            Distribution::Hashed(_) => Nodes::Owners,
            Distribution::Replicated => Nodes::Listed(vec![self.scope.node.catalog.me()]),
        };
        let plan = Plan { operator: Operator::Scan(scan), inputs: Vec::new(), columns };
        let stage = Stage { jobs: vec![Job { plan, nodes, sink: Sink::Analyze }] };

        self.wait_for_ticket(f64::INFINITY, false).await?;
        let statistics = self.persist(Work::Analyze(stage, table.id)).await?.statistics;
        let statistics = statistics.ok_or_else(|| Error::internal("no node reported statistics"))?;
        self.scope.node.shards.publish_statistics(table.id, statistics).await
    }

    /// Waits in the cluster's queue, unless the statement has a ticket of the class that so many rows need.
    pub(crate) async fn wait_for_ticket(&mut self, rows_per_node: f64, can_pause: bool) -> Result<&Ticket> {
        let class = self.ticket.class_for(rows_per_node);
        tracing::debug!(rows_per_node, ?class, "a statement wants its ticket");
        if self.ticket.holds(class) {
            return self.ticket.wait(class, can_pause).await;
        }
        let wait = if class == Class::Short { Wait::ShortQueue } else { Wait::HeavyQueue };
        self.scope.tracker.waiting(wait, self.ticket.wait(class, can_pause)).await
    }

    /// Keeps the versions between which are the changes that the query reads.
    pub(crate) async fn pin_changes(&mut self, query: &Query) -> Result<Vec<catalog::Pin>> {
        let (mut unvisited, mut pins) = (Vec::from_iter(query.shared.iter().chain([&query.root])), Vec::new());
        while let Some(logical) = unvisited.pop() {
            if let Logical::Scan { source: logical::Source::Changes(table, changes), .. } = logical
                && !matches!(changes.rows, model::plan::ChangedRows::Own(_))
            {
                let snapshot = &self.view.snapshot;
                let is_by_bookmark =
                    changes.after < snapshot.version() && snapshot.bookmarks().any(|(_, mark)| mark == changes.after);
                pins.push(Box::pin(self.scope.node.shards.pin_changes(table, *changes, is_by_bookmark)).await?);
                pins.push(Box::pin(self.scope.node.catalog.hold_earlier(changes.through)).await?);
            }
            unvisited.extend(logical.inputs());
        }
        Ok(pins)
    }

    async fn fetch_statistics(&mut self, query: &Query) {
        let mut tables = tables_read(query);
        self.offer_derived(&tables);
        tables.extend(self.derived.tables.iter().map(|derived| derived.table.id));
        self.find_narrow_tables(&tables).await;
        self.scope.node.shards.fetch_statistics(&self.view.snapshot, tables).await
    }
}

pub fn reads_any_source(query: &Query) -> bool {
    let mut unvisited: Vec<_> = query.shared.iter().chain([&query.root]).collect();
    while let Some(logical) = unvisited.pop_if(|logical| !matches!(logical, Logical::Scan { .. })) {
        unvisited.extend(logical.inputs());
    }
    !unvisited.is_empty()
}

pub fn tables_read(query: &Query) -> Vec<TableId> {
    let mut tables = Vec::new();
    let mut unvisited: Vec<_> = query.shared.iter().chain([&query.root]).collect();
    while let Some(logical) = unvisited.pop() {
        match logical {
            Logical::Scan { source: logical::Source::Table(table) | logical::Source::Changes(table, _), .. }
                if !tables.contains(&table.id) =>
            {
                tables.push(table.id)
            }
            _ => unvisited.extend(logical.inputs()),
        }
    }
    tables
}

/// In such a stage nodes have unequal shares, and wait for machines outside the cluster. So none is to blame for being late.
pub(crate) fn uses_files(stage: &Stage) -> bool {
    let reads = |plan: &Plan| matches!(plan.operator, Operator::Scan(Scan { source: Source::Files(_), .. }));
    stage.operators().into_iter().any(reads) || stage.jobs.iter().any(|job| matches!(job.sink, Sink::Files(_)))
}
