//! The retry loop: a statement makes attempts on one snapshot until one succeeds, or no other can.
//!
//! This file reads the clocks and does the I/O. `failover` decides what follows a failure, and `retry` says when an
//! attempt is not worth waiting for.

use std::{pin::pin, sync::atomic::Ordering::Relaxed, time::Duration};

use catalog::{Class, Segment, Snapshot, Ticket};
use executor::Finished;
use futures::FutureExt;
use health::Monitor;
use model::{Assignment, Error, NodeId, Result, SqlState, plan::Nodes};
use planner::Technique;
use timeouts::{Deadline, LEAST_TIME_FOR_COMMIT, STARVED_GIVES_UP_AFTER};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Run, Tracker, Wait,
    failover::Failure,
    retry::{Retries, Setback, Work, is_gone, neighbours_of},
    stages::Planned,
};

/// A statement that waits longer for its ticket lets go of its plan, since hundreds may be waiting.
const PLAN_KEPT: Duration = Duration::from_millis(20);

impl Run {
    pub(crate) async fn persist(&mut self, work: Work) -> Result<Finished> {
        let _pins = if let Work::Query(query, _) | Work::Load(query, ..) = &work {
            self.pin_changes(query).await?
        } else {
            Vec::new()
        };
        self.keep_nothing();
        // Only a query is sure to be able to start again without them.
        if !matches!(work, Work::Query(..)) {
            self.derived.tables.clear();
        }
        // A replica that is made while the statement waits for a shard has had nobody to get the files from.
        let latest = self.scope.node.catalog.latest();
        self.use_later_replicas(&latest, &self.scope.node.catalog.silent());
        let (node, snapshot) = (self.scope.node.clone(), self.view.snapshot.clone());
        let mut retries = Retries::new(&snapshot, &self.view, &work, node.catalog.clone());
        let mut has_left_point_plan = false;
        let mut clocks = Clocks::start(&self.scope.tracker);
        loop {
            let is_retried_write = work.writes() && retries.failover.has_failed();
            retries.time_for_catalog = is_retried_write.then(|| clocks.time_for_catalog(&work, &retries));
            let cost_before = self.totals.cost_seconds;
            self.derived.used = None;
            let had_tried_a_group = self.has_tried_a_group;
            let outcome = tokio::select! {
                biased;
                outcome = Box::pin(self.try_once(&work, &retries)) => outcome,
                error = node.until_unfit() => Err(error.into()),
            };
            match outcome {
                Ok(finished) => {
                    let lacks_replica = |segment: &Segment| {
                        snapshot.shard_at(segment.hashes.0).replicas.iter().any(|it| !segment.holders.contains(it))
                    };
                    if finished.written.segments.iter().any(lacks_replica) {
                        retries.failover.did_without_a_replica();
                    }
                    Deadline::current().set_left(clocks.time_for_catalog(&work, &retries).max(LEAST_TIME_FOR_COMMIT));
                    if has_left_point_plan && self.explain {
                        self.explanation
                            .insert(0, "Planned again: a point plan met too many rows, and was given up".into());
                    }
                    if let Work::Query(query, _) = &work {
                        self.tell_adviser(query, self.totals.cost_seconds - cost_before);
                    }
                    return Ok(finished);
                }
                // It was preempted. That is no failure, so the time that it ran counts against nobody.
                Err(Setback::GaveWay) => {
                    self.ticket.give_way();
                    clocks.attempt.restart();
                }
                Err(Setback::Moved) => {
                    let (conditions, ran_for, deadline) =
                        (retries.conditions(), clocks.attempt.outside_queue(), Deadline::current());
                    deadline.set_left(retries.failover.after_move(&conditions, ran_for, deadline.left()));
                    clocks.attempt.restart();
                }
                Err(Setback::Failed(_)) if self.gives_up_kept_work() => clocks.attempt.restart(),
                Err(Setback::Failed(error)) if error.state == SqlState::TOO_MUCH_TO_FETCH => {
                    // No node has failed, so the ordinary plan may still use a replica group.
                    (has_left_point_plan, self.has_tried_a_group) = (true, had_tried_a_group);
                    self.scope.settings.without = self.scope.settings.without.with(Technique::PointLookups);
                }
                // If the row counts, it overflows again after the joins.
                Err(Setback::Failed(_)) if std::mem::take(&mut self.doubts_overflow) && work.can_start_again() => {
                    let without = self.scope.settings.without.with(Technique::EarlyAggregation);
                    self.scope.settings.without = without.with(Technique::EarlyFilters);
                    clocks.attempt.restart();
                }
                // If the row counts, it fails again where the query has the condition.
                Err(Setback::Failed(error)) if error.state == SqlState::FAILED_EARLY => {
                    self.has_tried_a_group = had_tried_a_group;
                    self.scope.settings.without = self.scope.settings.without.with(Technique::EarlyFilters);
                    clocks.attempt.restart();
                }
                // All nodes together have three times the room of a replica group.
                Err(Setback::Failed(error))
                    if self.has_tried_a_group != had_tried_a_group
                        && matches!(error.state, SqlState::OUT_OF_MEMORY | SqlState::DISK_FULL)
                        && memory::check().is_ok() =>
                {
                    clocks.attempt.restart();
                }
                Err(Setback::Failed(error)) if let (SqlState::STRAGGLER, Some(slow)) = (error.state, error.culprit) => {
                    tracing::warn!(query = %self.id, node = %slow, "a statement starts again without a slow node");
                    self.stragglers_avoided += 1;
                    retries.failover.avoid_if_spare(vec![slow]);
                    node.catalog.name_straggler(slow);
                    clocks.attempt.restart();
                }
                Err(Setback::Failed(error))
                    if work.can_start_again()
                        && memory::check().is_ok()
                        && self.ticket.ask_to_run_alone(&error, self.scope.canceller.plan_bytes().load(Relaxed)) =>
                {
                    tracing::warn!(query = %self.id, %error, "a statement waits for more room, and starts again");
                    // Before the next plan is made, since planning may be what lacked the memory.
                    Box::pin(self.wait_for_ticket(f64::INFINITY, false)).await?;
                    clocks.attempt.restart();
                }
                Err(Setback::Failed(error)) if self.gives_up_derived(&error) => {}
                Err(Setback::Failed(error)) => {
                    let culprit = self.culprit_of(&error, &work, &clocks).await?;
                    if self.use_later_replicas(&latest, &[retries.avoided(), &[culprit]].concat()) {
                        retries.failover.set_map(self.view.snapshot.shard_map().as_ref().clone());
                    }
                    self.fail_over(error, culprit, &mut retries, &mut clocks).await?;
                }
            }
        }
    }

    /// Gives the shards whose replicas are all gone or `out` those that were made since the snapshot. Says whether there are any.
    fn use_later_replicas(&mut self, latest: &Snapshot, out: &[NodeId]) -> bool {
        let replicas = self.view.snapshot.replacements(latest, |node| out.contains(&node) || is_gone(latest, node));
        self.view.snapshot = self.view.snapshot.with_later_replicas(&replicas);
        !replicas.is_empty()
    }

    async fn try_once(&mut self, work: &Work, retries: &Retries<'_>) -> Result<Finished, Setback> {
        let avoided = retries.avoided();
        match work {
            Work::Query(query, goal) => {
                let (ticket, kept) = self.admit(self.plan(query, goal, avoided)?).await?;
                let wanted_back = ticket.wanted_back();
                if kept.is_none() && self.totals.attempts == 0 && !self.derived.are_given_up {
                    self.catch_up_with_derived(query);
                }
                let planned = kept.map_or_else(|| self.plan(query, goal, avoided), Ok)?;
                tokio::select! {
                    finished = self.run_stages(planned, None, avoided) => Ok(finished?),
                    () = wanted_back => Err(Setback::GaveWay),
                    setback = retries.bad_news(work) => Err(setback),
                }
            }
            Work::Load(query, goal, rows) => {
                let planned = self.plan(query, goal, avoided)?;
                tokio::select! {
                    finished = self.run_stages(planned, Some(rows.read()), avoided) => Ok(finished?),
                    setback = retries.bad_news(work) => Err(setback),
                }
            }
            Work::Analyze(stage, table) => {
                let stage = &mut stage.clone();
                // A replicated table is read here, unless this node cannot get its files.
                if self.lacks_files
                    && let Nodes::Listed(readers) = &mut stage.jobs[0].nodes
                {
                    let assignment = Assignment::new(self.view.snapshot.shard_map(), avoided)?;
                    readers[0] = assignment.owners().iter().copied().find(|&it| it != readers[0]).unwrap_or(readers[0]);
                }
                let mut attempt = self.start_attempt(Class::Heavy, avoided, None, None, &[*table])?;
                tokio::select! {
                    finished = attempt.run(stage) => Ok(finished?),
                    setback = retries.bad_news(work) => Err(setback),
                }
            }
        }
    }

    /// Waits for a ticket that suits the plan, and gives the plan back if the wait was short.
    async fn admit(&mut self, planned: Planned) -> Result<(&Ticket, Option<Planned>)> {
        if planned.is_light() {
            self.ticket.take_on_credit(self.view.intent.is_some());
        }
        // A query within a replica group takes no more of the cluster than it would have on all nodes.
        let rows_per_node =
            (planned.planner.rows_per_node() - planned.planner.dropped_rows_per_node()) * planned.share_of_nodes;
        if self.ticket.class_for(rows_per_node) == Class::Heavy {
            let needs = planned.planner.needs();
            self.ticket.expect(needs.memory_bytes, needs.spill_bytes, &self.scope.node.governor);
        }
        let mut admitted = pin!(self.wait_for_ticket(rows_per_node, false));
        if let Ok(ticket) = timeout(PLAN_KEPT, &mut admitted).await {
            return Ok((ticket?, Some(planned)));
        }
        drop(planned);
        Ok((admitted.await?, None))
    }

    /// The node that an attempt's failure is blamed on. If no other attempt could help, the error for the client.
    async fn culprit_of(&mut self, error: &Error, work: &Work, clocks: &Clocks) -> Result<NodeId> {
        let catalog = &self.scope.node.catalog;
        // Files that are gone because the transaction's lease ran out are no lost data.
        if error.state == SqlState::DATA_CORRUPTED
            && let Err(lapsed) = catalog.check_leases(self.view.snapshot.version(), self.view.intent).await
        {
            return Err(lapsed);
        }
        let culprit = error.culprit.filter(|_| work.can_start_again()).ok_or_else(|| error.clone())?;
        tracing::warn!(query = %self.id, %error, "an attempt failed");
        // Such a node needs seconds for each step, so the deadline would pass unnoticed.
        if clocks.idle() >= STARVED_GIVES_UP_AFTER && catalog.health().read(Monitor::is_badly_starved) {
            return Err(error.clone().with_hint("This node is starved of CPU. Connect to another."));
        }
        Ok(culprit)
    }

    /// Tells `failover` of a failure, and does what it decides. It returns when the next attempt may begin.
    async fn fail_over(
        &mut self,
        error: Error,
        culprit: NodeId,
        retries: &mut Retries<'_>,
        clocks: &mut Clocks,
    ) -> Result<()> {
        let (catalog, deadline) = (&self.scope.node.catalog, Deadline::current());
        self.lacks_files |= (error.is_bad_replica || error.is_local_to_files()) && culprit == catalog.me();
        let neighbours = neighbours_of(&self.view.snapshot, culprit);
        let accused = [&neighbours[..], &[culprit]].concat();
        let has_hung_for_long = catalog.health().read(|monitor| monitor.has_hung_for_long(culprit));
        let mut failure = Failure {
            error,
            ran_for: clocks.attempt.outside_queue(),
            since_last: clocks.failure.elapsed(),
            neighbours,
            suspected: retries.suspected(),
            has_hung_for_long,
            time_left: deadline.left(),
        };
        retries.recall_replicas(&failure, clocks.statement.elapsed()).boxed().await;
        (failure.ran_for, failure.since_last) = (clocks.attempt.outside_queue(), clocks.failure.elapsed());
        failure.suspected = retries.suspected();
        clocks.attempt.restart();
        clocks.failure.restart();

        let retry = retries.failover.after(failure)?;
        deadline.set_left(retry.time_left);
        if retry.is_news {
            catalog.suspect(accused);
        }
        if !retry.pause.is_zero() {
            self.scope.tracker.waiting(Wait::Replicas, sleep(retry.pause)).await;
        }
        Ok(())
    }
}

struct Clocks {
    /// Since the first attempt began.
    statement: Stopwatch,
    /// Since the attempt before this one ended. So a pause counts as a part of the attempt that follows it.
    attempt: Stopwatch,
    /// Since the latest failure.
    failure: Stopwatch,
}

impl Clocks {
    fn start(tracker: &Tracker) -> Self {
        let now = Stopwatch { tracker: tracker.clone(), started: Instant::now(), queued_before: tracker.queued() };
        Self { statement: now.clone(), attempt: now.clone(), failure: now }
    }

    /// Since the statement last advanced.
    fn idle(&self) -> Duration {
        Deadline::current().idle_since(self.statement.started)
    }

    fn time_for_catalog(&self, work: &Work, retries: &Retries) -> Duration {
        let age = self.statement.outside_queue();
        // A load that was still taking rows was not waiting for a fault to be noticed.
        let age = if matches!(work, Work::Load(..)) { age.min(self.idle()) } else { age };
        let waited_for_a_disk = retries.catalog.health().read(|monitor| monitor.has_met_a_hang(age));
        retries.failover.time_for_catalog(age, retries.catalog.leaderless_for(), waited_for_a_disk)
    }
}

#[derive(Clone)]
struct Stopwatch {
    tracker: Tracker,
    started: Instant,
    queued_before: Duration,
}

impl Stopwatch {
    fn restart(&mut self) {
        (self.started, self.queued_before) = (Instant::now(), self.tracker.queued());
    }

    fn elapsed(&self) -> Duration {
        self.started.elapsed()
    }

    /// Without the wait for a ticket. The queue itself counts that against the deadline, and only during an outage.
    fn outside_queue(&self) -> Duration {
        self.elapsed().saturating_sub(self.tracker.queued().saturating_sub(self.queued_before))
    }
}
