//! The retry loop: a statement makes attempts on one snapshot until one succeeds, or no other can.
//!
//! `approach` decides what follows a failure that another plan can cure, and `failover` what follows the failure of a node.

use std::{pin::pin, sync::atomic::Ordering::Relaxed};

use catalog::{Class, Segment, Snapshot, Ticket};
use executor::Finished;
use futures::FutureExt;
use health::Monitor;
use model::{Assignment, Error, NodeId, Result, SqlState, plan::Nodes};
use planner::{Settings, Technique};
use timeouts::{Deadline, LAST_TRY, STARVED_GIVES_UP_AFTER};
use tokio::time::timeout;

use crate::{
    Run,
    approach::{Approach, Cause, Evidence, Flaw},
    retry::{Retries, Setback, Work, is_gone, neighbours_of},
    stages::Planned,
};

impl Run {
    pub(crate) async fn persist(&mut self, work: Work) -> Result<Finished> {
        let _pins = if let Work::Query(query, _) | Work::Load(query, ..) = &work {
            self.pin_changes(query).await?
        } else {
            Vec::new()
        };
        self.keep_nothing();
        self.approach = self.approach.for_next_query();
        // Only a query is sure to be able to start again without them.
        if !matches!(work, Work::Query(..)) {
            self.derived.tables.clear();
        }
        let mut latest = self.scope.node.catalog.latest();
        self.use_later_replicas(&latest, &self.scope.node.catalog.silent());
        let (node, snapshot) = (self.scope.node.clone(), self.view.snapshot.clone());
        let mut retries = Retries::new(&snapshot, self, &work);
        let began_with = self.approach;
        loop {
            let (cost_before, mut was_in_group) = (self.totals.cost_seconds, false);
            self.derived.used = None;
            retries.hold_back_if_due().await;
            let outcome = tokio::select! {
                biased;
                outcome = Box::pin(self.try_once(&work, &mut retries, &mut was_in_group)) => outcome,
                error = node.until_unfit() => Err(error.into()),
            };
            let failure = match outcome {
                Ok(finished) => {
                    let lacks_replica = |segment: &Segment| {
                        snapshot.shard_at(segment.hashes.0).replicas.iter().any(|it| !segment.holders.contains(it))
                    };
                    if finished.written.segments.iter().any(lacks_replica) {
                        retries.failover.did_without_a_replica();
                    }
                    Deadline::current().set_left(retries.time_for_catalog(&work).max(LAST_TRY));
                    let has_point_plans = |approach: Approach| !approach.without.has(Technique::PointLookups);
                    if self.explain && has_point_plans(began_with) && !has_point_plans(self.approach) {
                        self.explanation
                            .insert(0, "Planned again: a point plan met too many rows, and was given up".into());
                    }
                    if let Work::Query(query, _) = &work {
                        self.tell_adviser(query, self.totals.cost_seconds - cost_before);
                    }
                    self.approach = self.approach.after_any(was_in_group);
                    return Ok(finished);
                }
                Err(Setback::Failed(error)) => Some((error, None)),
                Err(Setback::Flawed(error, flaw)) => Some((error, Some(flaw))),
                // It was preempted. That is no failure, so the time that it ran counts against nobody.
                Err(Setback::GaveWay) => {
                    self.ticket.give_way();
                    None
                }
                Err(Setback::Moved(node)) => {
                    retries.moved(node);
                    None
                }
                Err(Setback::NodesAreBack) => None,
            };
            let failure = failure.map(|(error, flaw)| (self.cause_of(&error, flaw, was_in_group, &work), error));
            self.approach = Box::pin(self.next_approach(failure.as_ref(), was_in_group, &work)).await?;

            // A replica that is made while the statement waits for a shard has had nobody to get the files from.
            if !retries.failover.hopes_for_a_return() {
                latest = node.catalog.latest();
            }
            let mut out = retries.failover.avoided().to_vec();
            out.extend(failure.as_ref().and_then(|it| if let Cause::Node(node, _) = it.0 { Some(node) } else { None }));
            if self.use_later_replicas(&latest, &out) {
                retries.failover.set_map(self.view.snapshot.shard_map().as_ref().clone());
            }
            match failure {
                // If a node is at fault, this attempt's time counts when the next one fails too.
                Some((Cause::DerivedTable, error)) => self.give_up_derived(&error),
                Some((cause, error)) => {
                    Box::pin(self.act_on(cause, error, &mut retries)).await?;
                    retries.attempt.restart();
                }
                None => retries.attempt.restart(),
            }
        }
    }

    /// The session's, less what the statement has had to give up.
    pub(crate) fn settings(&self) -> Settings {
        let without = self.scope.settings.without.iter().chain(self.approach.without.iter()).collect();
        Settings { without, ..self.scope.settings }
    }

    fn cause_of(&mut self, error: &Error, flaw: Option<Flaw>, was_in_group: bool, work: &Work) -> Cause {
        let has_barrier = matches!(work, Work::Query(query, _) if query.has_barrier());
        let evidence = Evidence {
            flaw,
            was_in_group,
            saw_hidden_rows: has_barrier && !self.settings().without.has(Technique::EarlyFilters),
            doubts_derived: self.doubts_derived(error),
            could_run_alone: self.ticket.could_run_alone(error, self.scope.canceller.plan_bytes().load(Relaxed)),
            is_stopped: memory::check().is_err(),
        };
        Cause::of(error, evidence, self.scope.node.catalog.me())
    }

    /// The error for the client, if there can be no other attempt. Without a `failure`, the last one was dropped on purpose.
    async fn next_approach(
        &mut self,
        failure: Option<&(Cause, Error)>,
        was_in_group: bool,
        work: &Work,
    ) -> Result<Approach> {
        // Files that are gone because the transaction's lease ran out are no lost data.
        if let Some((Cause::Node(..) | Cause::Statement, error)) = failure
            && error.state == SqlState::DATA_CORRUPTED
        {
            self.scope.node.catalog.check_leases(self.view.snapshot.version(), self.view.intent).await?;
        }
        match (failure, work.loss_of_input()) {
            (Some((cause, error)), Some(_)) if !cause.is_internal() => Err(error.clone()),
            (_, Some(loss)) => Err(loss.clone()),
            (Some((cause, error)), None) => self.approach.after(*cause, was_in_group).ok_or_else(|| error.clone()),
            (None, None) => Ok(self.approach.after_any(was_in_group)),
        }
    }

    /// Tells those who must know of the cause, and waits for whatever the next attempt needs.
    async fn act_on(&mut self, cause: Cause, error: Error, retries: &mut Retries<'_>) -> Result<()> {
        let catalog = self.scope.node.catalog.clone();
        match cause {
            Cause::Straggler(slow) => {
                tracing::warn!(query = %self.id, node = %slow, "a statement starts again without a slow node");
                retries.failover.doubt(slow);
                catalog.name_straggler(slow);
            }
            Cause::Crowded => {
                tracing::warn!(query = %self.id, %error, "a statement waits for more room, and starts again");
                self.ticket.run_alone();
                // Before the next plan is made, since planning may be what lacked the memory.
                self.wait_for_ticket(f64::INFINITY, false).await?;
            }
            Cause::Node(culprit, _) => {
                tracing::warn!(query = %self.id, %error, "an attempt failed");
                // Such a node needs seconds for each step, so the deadline would pass unnoticed.
                if retries.idle() >= STARVED_GIVES_UP_AFTER && catalog.health().read(Monitor::is_badly_starved) {
                    return Err(error.with_hint("This node is starved of CPU. Connect to another."));
                }
                retries.failed(error, culprit, neighbours_of(&self.view.snapshot, culprit)).boxed().await?;
            }
            _ => {}
        }
        Ok(())
    }

    /// Gives the shards whose replicas are all gone or `out` those that were made since the snapshot. Says whether there are any.
    fn use_later_replicas(&mut self, latest: &Snapshot, out: &[NodeId]) -> bool {
        let replicas = self.view.snapshot.replacements(latest, |node| out.contains(&node) || is_gone(latest, node));
        self.view.snapshot = self.view.snapshot.with_later_replicas(&replicas);
        !replicas.is_empty()
    }

    async fn try_once(
        &mut self,
        work: &Work,
        retries: &mut Retries<'_>,
        is_in_group: &mut bool,
    ) -> Result<Finished, Setback> {
        let avoided = &retries.begin()[..];
        match work {
            Work::Query(query, goal) => {
                let (ticket, kept) = self.admit(self.plan(query, goal, avoided)?).await?;
                let wanted_back = ticket.wanted_back();
                let anew = retries.begin_anew(self, work).boxed().await.filter(|anew| anew != avoided);
                let (kept, avoided) = (kept.filter(|_| anew.is_none()), anew.as_deref().unwrap_or(avoided));
                if kept.is_none() && self.totals.attempts == 0 && self.approach.uses_derived {
                    self.catch_up_with_derived(query);
                }
                let planned = kept.map_or_else(|| self.plan(query, goal, avoided), Ok)?;
                *is_in_group = planned.group.is_some();
                tokio::select! {
                    finished = self.run_stages(planned, None, avoided) => finished,
                    () = wanted_back => Err(Setback::GaveWay),
                    setback = retries.bad_news(work).boxed() => Err(setback),
                }
            }
            Work::Load(query, goal, rows) => {
                let planned = self.plan(query, goal, avoided)?;
                *is_in_group = planned.group.is_some();
                tokio::select! {
                    finished = self.run_stages(planned, Some(rows), avoided) => finished,
                    setback = retries.bad_news(work).boxed() => Err(setback),
                }
            }
            Work::Analyze(stage, table) => {
                let stage = &mut stage.clone();
                // A replicated table is read here, unless this node cannot get its files.
                if self.approach.lacks_files
                    && let Nodes::Listed(readers) = &mut stage.jobs[0].nodes
                {
                    let assignment = Assignment::new(self.view.snapshot.shard_map(), avoided)?;
                    readers[0] = assignment.owners().iter().copied().find(|&it| it != readers[0]).unwrap_or(readers[0]);
                }
                let mut attempt = self.start_attempt(Class::Heavy, avoided, None, None, &[*table])?;
                tokio::select! {
                    finished = attempt.run(stage) => Ok(finished?),
                    setback = retries.bad_news(work).boxed() => Err(setback),
                }
            }
        }
    }

    /// Waits for a ticket that suits the plan, and gives the plan back if the wait was short and its replica group stands.
    async fn admit(&mut self, planned: Planned) -> Result<(&Ticket, Option<Planned>)> {
        // A group's ticket stands for no memory on the other nodes.
        if self.ticket.group().is_some() && planned.replica_group().is_none() {
            self.ticket.release();
        }
        if planned.is_light() {
            self.ticket.take_on_credit();
        }
        // A query within a replica group takes no more of the cluster than it would have on all nodes.
        let handled_rows = planned.planner.rows_per_node() - planned.planner.dropped_rows_per_node();
        let rows_per_node = (handled_rows + planned.planner.written_values_per_node()) * planned.share_of_nodes;
        if self.ticket.class_for(rows_per_node) == Class::Heavy {
            // Data that is only planned for takes no room (journal 3260).
            let (needs, scale) = (planned.planner.needs(), self.scope.settings.size_scale);
            self.ticket.expect(
                needs.memory_bytes / scale,
                needs.spill_bytes / scale,
                &self.scope.node.governor,
                planned.planner.writes(),
            );
        }
        self.ticket.expect_in_group(planned.replica_group());
        let (place, kept_for) = self.place_for_plan(rows_per_node);
        let mut admitted = pin!(self.wait_for_ticket(rows_per_node, false));
        if let Ok(ticket) = timeout(kept_for, &mut admitted).await {
            let ticket = ticket?;
            let has_moved = ticket.group().zip(planned.replica_group()).is_some_and(|(given, own)| given != own);
            return Ok((ticket, (!has_moved).then_some(planned)));
        }
        drop((planned, place));
        Ok((admitted.await?, None))
    }
}
