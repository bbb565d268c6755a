use std::{
    collections::{BTreeSet, HashMap},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use catalog::{Class, Ticket};
use executor::{Attempt, Finished, Terms};
use futures::{StreamExt, TryStreamExt, stream};
use health::Monitor;
use memory::Account;
use model::{
    Assignment, AttemptId, Batches, Distribution, Error, Expr, NodeId, QueryId, Result, SqlState, Table, TableId,
    logical::{Logical, Names, Query},
    plan::{Job, Nodes, Operator, Plan, Scan, Sink, Stage},
};
use planner::{Context, Goal, Planner};
use scheduler::AdmissionTicket;
use shards::Written;
use timeouts::{Deadline, LEAST_TIME_FOR_COMMIT, STARVED_GIVES_UP_AFTER};
use tokio::time::{Instant, sleep};

use crate::{
    Coordinator, Scope, Totals, View, Wait,
    failover::{Failover, Failure},
    part,
    replay::Replay,
    retry::{Retries, Work, neighbours_of},
};

/// A statement that waits longer for its ticket lets go of its plan, since hundreds may be waiting.
const PLAN_KEPT: Duration = Duration::from_millis(20);

/// Runs one statement's plans on the cluster, and runs them again on other replicas when a node fails.
pub struct Run {
    pub scope: Scope,
    pub view: View,
    /// Whether to profile every operator and fill in `explanation`.
    pub(crate) explain: bool,
    pub(crate) explanation: Vec<String>,
    /// The only rows that it is to read.
    pub part: Option<sql::Part>,
    pub totals: Totals,
    /// Those that its latest attempt at a query read.
    pub tables: Vec<TableId>,
    pub(crate) ticket: AdmissionTicket,
    pub id: QueryId,
    account: Account,
    /// This node has failed an attempt, because it could not get a file that it lacks.
    lacks_files: bool,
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
        );
        Self {
            scope,
            view,
            explain: false,
            explanation: Vec::new(),
            part: None,
            totals: Totals::default(),
            tables: Vec::new(),
            ticket,
            id,
            account,
            lacks_files: false,
        }
    }

    pub(crate) async fn answer(&mut self, mut query: Query) -> Result<Batches> {
        if let Some(part) = self.part {
            part::filter(&mut query, part)?;
        }
        self.fetch_statistics(&query).await;
        let answer = self.persist(Work::Query(query, Goal::Answer)).await?.answer;
        let batches = answer.ok_or_else(|| Error::internal("the last stage gave no answer"))?.read();
        // The threads that decode them may all be waiting for the disk.
        let next = |(node, mut batches): (Arc<Coordinator>, Batches)| async move {
            Ok(node.unless_unfit(batches.try_next()).await?.map(|batch| (batch, (node, batches))))
        };
        Ok(stream::try_unfold((self.scope.node.clone(), batches), next).boxed())
    }

    /// Makes the rows durable. Nobody sees them before the transaction commits.
    pub(crate) async fn write(&mut self, query: Query, table: Arc<Table>, input: Option<Batches>) -> Result<Written> {
        // Until a cluster has rows, its shards are laid out over the active nodes, and the last of those may be lost.
        if self.view.snapshot.shard_map().shards.is_empty() {
            return Err(Error::new(SqlState::NODE_UNAVAILABLE, "no node can take rows: all are lost or being drained")
                .with_hint("Start a node that is lost, or add one."));
        }
        self.fetch_statistics(&query).await;
        let work = match input {
            Some(input) => Work::Load(query, Goal::Write(table), Replay::new(input, &self.account)),
            None => Work::Query(query, Goal::Write(table)),
        };
        Ok(self.persist(work).await?.written)
    }

    pub(crate) async fn plan_only(&mut self, (query, goal): (Query, Goal)) -> Result<()> {
        self.fetch_statistics(&query).await;
        let assignment = Assignment::new(self.view.snapshot.shard_map(), self.view.down())?;
        self.explanation =
            self.scope.watched(|| Ok(self.explained(&self.planner(query, goal, Arc::new(assignment))?)))?;
        Ok(())
    }

    pub(crate) async fn analyze(&mut self, table: &Table) -> Result<()> {
        let mut names = Names::default();
        let columns: Vec<_> = table.columns.iter().map(|column| names.column(&column.name, column.ty)).collect();
        let scan = Scan {
            table: table.id,
            columns: columns.iter().copied().enumerate().collect(),
            filter: Expr::TRUE,
            shards: None,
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

    /// Makes attempts until one succeeds, or no other can.
    async fn persist(&mut self, work: Work) -> Result<Finished> {
        let (snapshot, catalog) = (self.view.snapshot.clone(), self.scope.node.catalog.clone());
        let (tracker, deadline, suspected) = (self.scope.tracker.clone(), Deadline::current(), catalog.suspected());
        let neighbours: Vec<_> = suspected.iter().flat_map(|&node| neighbours_of(&snapshot, node)).collect();
        let unwell = [self.view.slow(), &neighbours, &suspected, self.view.down()].concat();
        let mut retries = Retries::new(Failover::new(snapshot.shard_map(), unwell), catalog);
        // The time in the queue is left out here, because the queue counts it, and only during an outage.
        let (mut began, mut queued_before) = (Instant::now(), tracker.queued());
        let (first_began, first_queued, mut last_failed) = (began, queued_before, began);
        let time_for_catalog = |retries: &Retries| {
            let age = first_began.elapsed().saturating_sub(tracker.queued().saturating_sub(first_queued));
            let waited_for_a_disk = retries.catalog.health().read(|monitor| monitor.has_met_a_hang(age));
            retries.failover.time_for_catalog(age, retries.catalog.leaderless_for(), waited_for_a_disk)
        };
        loop {
            let node = self.scope.node.clone();
            retries.time_for_catalog =
                (work.writes() && retries.failover.has_failed()).then(|| time_for_catalog(&retries));
            let error = match node.unless_unfit(Box::pin(self.try_once(&work, &retries))).await {
                Ok(Some(finished)) => {
                    deadline.set_left(time_for_catalog(&retries).max(LEAST_TIME_FOR_COMMIT));
                    return Ok(finished);
                }
                Ok(None) => {
                    self.ticket.give_way();
                    (began, queued_before) = (Instant::now(), tracker.queued());
                    continue;
                }
                Err(error) => error,
            };
            // Files that are gone because the transaction's lease ran out are no lost data.
            if error.state == SqlState::DATA_CORRUPTED
                && let Err(lapsed) = retries.catalog.check_leases(snapshot.version(), self.view.intent).await
            {
                return Err(lapsed);
            }
            let Some(culprit) = error.culprit.filter(|_| work.can_start_again()) else { return Err(error) };
            tracing::warn!(query = %self.id, %error, "an attempt failed");
            // Such a node needs seconds for each step, so the deadline would pass unnoticed.
            if first_began.elapsed() >= STARVED_GIVES_UP_AFTER
                && retries.catalog.health().read(Monitor::is_badly_starved)
            {
                return Err(error.with_hint("This node is starved of CPU. Connect to another."));
            }
            self.lacks_files |= error.is_bad_replica && culprit == retries.catalog.me();
            let ran_for = began.elapsed().saturating_sub(tracker.queued().saturating_sub(queued_before));
            (began, queued_before) = (Instant::now(), tracker.queued());

            let (neighbours, suspected) = (neighbours_of(&snapshot, culprit), retries.catalog.suspected());
            let accused = [&neighbours[..], &[culprit]].concat();
            let has_hung_for_long = retries.catalog.health().read(|monitor| monitor.has_hung_for_long(culprit));
            let since_last = std::mem::replace(&mut last_failed, began).elapsed();
            let failure = Failure {
                error,
                ran_for,
                since_last,
                neighbours,
                suspected,
                has_hung_for_long,
                time_left: deadline.left(),
            };
            let retry = retries.failover.after(failure)?;
            deadline.set_left(retry.time_left);
            if retry.is_news {
                retries.catalog.suspect(accused);
            }
            if !retry.pause.is_zero() {
                tracker.waiting(Wait::Replicas, sleep(retry.pause)).await;
            }
        }
    }

    /// One attempt. None if the statement was asked to give up its ticket.
    async fn try_once(&mut self, work: &Work, retries: &Retries<'_>) -> Result<Option<Finished>> {
        let avoided = retries.avoided();
        match work {
            Work::Query(query, goal) => {
                let planned = self.plan(query, goal, avoided)?;
                let (wanted_back, planned) = {
                    let mut admitted = pin!(self.wait_for_ticket(planned.0.rows_per_node(), false));
                    match tokio::time::timeout(PLAN_KEPT, &mut admitted).await {
                        Ok(ticket) => (ticket?.wanted_back(), Some(planned)),
                        Err(_) => {
                            drop(planned);
                            (admitted.await?.wanted_back(), None)
                        }
                    }
                };
                let (planner, stage) = planned.map_or_else(|| self.plan(query, goal, avoided), Ok)?;
                tokio::select! {
                    finished = self.attempt(planner, stage, query, goal, None, avoided) => finished.map(Some),
                    () = wanted_back => Ok(None),
                    error = retries.bad_news(work) => Err(error),
                }
            }
            Work::Load(query, goal, rows) => {
                let (planner, stage) = self.plan(query, goal, avoided)?;
                tokio::select! {
                    finished = self.attempt(planner, stage, query, goal, Some(rows.read()), avoided) => finished.map(Some),
                    error = retries.bad_news(work) => Err(error),
                }
            }
            Work::Analyze(stage, table) => {
                let mut attempt = self.start_attempt(Class::Heavy, avoided, None, &[*table])?;
                tokio::select! {
                    finished = attempt.run(stage) => finished.map(Some),
                    error = retries.bad_news(work) => Err(error),
                }
            }
        }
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

    async fn fetch_statistics(&mut self, query: &Query) {
        self.scope.node.shards.fetch_statistics(&self.view.snapshot, tables_read(query)).await
    }

    /// With the first stage.
    fn plan(&self, query: &Query, goal: &Goal, avoided: &[NodeId]) -> Result<(Planner, Option<Stage>)> {
        let assignment = Assignment::new(self.view.snapshot.shard_map(), avoided)?;
        self.scope.watched(|| {
            let mut planner = self.planner(query.clone(), goal.clone(), Arc::new(assignment))?;
            let stage = planner.next_stage()?;
            Ok((planner, stage))
        })
    }

    /// Measure, then move: after every stage the planner hears what it found, and plans the rest again.
    async fn attempt(
        &mut self,
        mut planner: Planner,
        mut next: Option<Stage>,
        query: &Query,
        goal: &Goal,
        input: Option<Batches>,
        avoided: &[NodeId],
    ) -> Result<Finished> {
        let target = if let Goal::Write(table) = goal { Some(&**table) } else { None };
        let tables = tables_read(query);
        // A load's first ticket is a short one, however many rows may follow.
        let class = if self.ticket.holds(Class::Short) && input.is_none() { Class::Short } else { Class::Heavy };
        let mut attempt = self.start_attempt(class, avoided, target, &tables)?;
        self.tables = tables;
        attempt.set_input(input);
        let (mut last, mut late, started) = (None, BTreeSet::new(), Instant::now());
        while let Some(mut stage) = next {
            if let Some(part) = self.part {
                part::restrict(&mut stage, part, self.view.snapshot.shard_map());
            }
            self.scope.tracker.stage_starts(memory::interruptible(|| planner.outline())?);
            let mut finished = attempt.run(&stage).await?;
            self.totals.nodes = self.totals.nodes.max(finished.nodes);
            self.totals.wire_bytes += finished.wire_bytes;
            self.totals.spilled_bytes += finished.profile.spilled_bytes;
            self.scope.tracker.stage_ends(self.totals, &finished, self.explain);
            late.append(&mut finished.late);
            planner.ran(std::mem::take(&mut finished.measurements), std::mem::take(&mut finished.profile));
            attempt.free(planner.superseded());
            (last, next) = (Some(finished), self.scope.watched(|| planner.next_stage())?);
        }
        // A write goes at the pace of its client and of other nodes' disks.
        if !late.is_empty() && target.is_none() {
            self.scope.node.catalog.complain_of(late.into_iter().collect(), started.elapsed());
        }
        if self.explain {
            self.explanation = self.explained(&planner);
        }
        last.ok_or_else(|| Error::internal("a plan has no stage"))
    }

    fn explained(&self, planner: &Planner) -> Vec<String> {
        planner.explain(&|node| self.view.snapshot.member(node).map_or(node.to_string(), |it| it.name.clone()))
    }

    fn start_attempt(
        &mut self,
        class: Class,
        avoided: &[NodeId],
        target: Option<&Table>,
        read: &[TableId],
    ) -> Result<Attempt> {
        self.totals.attempts += 1;
        let terms = Terms {
            id: AttemptId { query: self.id, number: self.totals.attempts },
            version: self.view.snapshot.version(),
            history: self.scope.node.catalog.history(),
            uncommitted: self.view.uncommitted_in(read),
            avoided: avoided.to_vec(),
            class,
            write: target.cloned().zip(self.view.intent),
            profile: self.explain,
            memory_kib: self.scope.memory_kib,
            seconds_left: Deadline::current().left().max(2 * timeouts::VOTER_CATCH_UP).as_secs() as u8,
        };
        let attempt = self.scope.node.executor.attempt(terms, self.view.snapshot.clone(), self.account.clone())?;
        self.scope.tracker.attempt_starts(self.totals, attempt.progress());
        Ok(attempt)
    }

    fn planner(&self, query: Query, goal: Goal, assignment: Arc<Assignment>) -> Result<Planner> {
        let node = &self.scope.node;
        let stats = |table| (table, node.shards.table_stats(&self.view.snapshot, table));
        let me = node.catalog.me();
        let context = Context {
            replicated_from: assignment.owners().iter().copied().find(|&owner| owner != me && self.lacks_files),
            assignment,
            coordinator: me,
            stats: tables_read(&query).into_iter().map(stats).collect::<HashMap<_, _>>(),
            settings: self.scope.settings,
            memory_bytes: self.account.share_bytes() as u64,
            seed: self.id.0,
        };
        Planner::new(query, goal, context)
    }
}

pub fn tables_read(query: &Query) -> Vec<TableId> {
    let mut tables = Vec::new();
    let mut unvisited: Vec<_> = query.shared.iter().chain([&query.root]).collect();
    while let Some(logical) = unvisited.pop() {
        match logical {
            Logical::Scan { table, .. } if !tables.contains(&table.id) => tables.push(table.id),
            _ => unvisited.extend(logical.inputs()),
        }
    }
    tables
}
