//! The retry loop: a statement makes attempts on one snapshot until one succeeds, or no other can.
//!
//! A failure that another plan can cure is handled here. What follows the failure of a node is up to `failover`.

use std::{pin::pin, sync::atomic::Ordering::Relaxed, time::Duration};

use catalog::{Class, Segment, Snapshot, Ticket};
use executor::Finished;
use futures::FutureExt;
use health::Monitor;
use model::{Assignment, Error, NodeId, Result, SqlState, plan::Nodes};
use planner::Technique;
use timeouts::{Deadline, LAST_TRY, STARVED_GIVES_UP_AFTER};
use tokio::time::timeout;

use crate::{
    Run,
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
        // Only a query is sure to be able to start again without them.
        if !matches!(work, Work::Query(..)) {
            self.derived.tables.clear();
        }
        let mut latest = self.scope.node.catalog.latest();
        self.use_later_replicas(&latest, &self.scope.node.catalog.silent());
        let (node, snapshot) = (self.scope.node.clone(), self.view.snapshot.clone());
        let mut retries = Retries::new(&snapshot, self, &work);
        let mut has_left_point_plan = false;
        loop {
            let cost_before = self.totals.cost_seconds;
            self.derived.used = None;
            let had_tried_a_group = self.has_tried_a_group;
            let outcome = tokio::select! {
                biased;
                outcome = Box::pin(self.try_once(&work, &mut retries)) => outcome,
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
                    Deadline::current().set_left(retries.time_for_catalog(&work).max(LAST_TRY));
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
                }
                Err(Setback::Moved(node)) => retries.moved(node),
                Err(Setback::Failed(_)) if self.gives_up_kept_work() => {}
                Err(Setback::Failed(error)) if error.state == SqlState::TOO_MUCH_TO_FETCH => {
                    // No node has failed, so the ordinary plan may still use a replica group.
                    (has_left_point_plan, self.has_tried_a_group) = (true, had_tried_a_group);
                    self.scope.settings.without = self.scope.settings.without.with(Technique::PointLookups);
                }
                // If the row counts, it overflows again after the joins.
                Err(Setback::Failed(_)) if std::mem::take(&mut self.doubts_overflow) && work.can_start_again() => {
                    let without = self.scope.settings.without.with(Technique::EarlyAggregation);
                    self.scope.settings.without = without.with(Technique::EarlyFilters);
                }
                // If the row counts, it fails again where the query has the condition.
                Err(Setback::Failed(error)) if error.state == SqlState::FAILED_EARLY => {
                    self.has_tried_a_group = had_tried_a_group;
                    self.scope.settings.without = self.scope.settings.without.with(Technique::EarlyFilters);
                }
                // All nodes together have three times the room of a replica group.
                Err(Setback::Failed(error))
                    if self.has_tried_a_group != had_tried_a_group
                        && matches!(error.state, SqlState::OUT_OF_MEMORY | SqlState::DISK_FULL)
                        && memory::check().is_ok() => {}
                Err(Setback::Failed(error)) if let (SqlState::STRAGGLER, Some(slow)) = (error.state, error.culprit) => {
                    tracing::warn!(query = %self.id, node = %slow, "a statement starts again without a slow node");
                    self.stragglers_avoided += 1;
                    retries.failover.doubt(slow);
                    node.catalog.name_straggler(slow);
                }
                Err(Setback::Failed(error))
                    if work.can_start_again()
                        && memory::check().is_ok()
                        && self.ticket.ask_to_run_alone(&error, self.scope.canceller.plan_bytes().load(Relaxed)) =>
                {
                    tracing::warn!(query = %self.id, %error, "a statement waits for more room, and starts again");
                    // Before the next plan is made, since planning may be what lacked the memory.
                    Box::pin(self.wait_for_ticket(f64::INFINITY, false)).await?;
                }
                // If a node is at fault, this attempt's time counts when the next one fails too.
                Err(Setback::Failed(error)) if self.gives_up_derived(&error) => continue,
                // If the row is one that the reader may see, it fails again above the barrier.
                Err(Setback::Failed(error)) if self.may_be_of_hidden_row(&error, &work) => {
                    self.has_tried_a_group = had_tried_a_group;
                    self.scope.settings.without = self.scope.settings.without.with(Technique::EarlyFilters);
                }
                Err(Setback::Failed(error)) => {
                    let culprit = self.culprit_of(&error, &work, retries.idle()).await?;
                    // A replica that is made while the statement waits for a shard has had nobody to get the files from.
                    if !retries.failover.hopes_for_a_return() {
                        latest = node.catalog.latest();
                    }
                    if self.use_later_replicas(&latest, &[retries.failover.avoided(), &[culprit]].concat()) {
                        retries.failover.set_map(self.view.snapshot.shard_map().as_ref().clone());
                    }
                    self.lacks_files |=
                        (error.is_bad_replica || error.is_local_to_files()) && culprit == node.catalog.me();
                    retries.failed(error, culprit, neighbours_of(&self.view.snapshot, culprit)).boxed().await?;
                }
            }
            work.loss_of_input().cloned().map_or(Ok(()), Err)?;
            retries.attempt.restart();
        }
    }

    /// Whether the attempt was planned without the query's barriers, and anything but a node, a constraint, a rival or a stop
    /// has ended it. What an expression can raise is not listed, so that no new function can be forgotten.
    fn may_be_of_hidden_row(&self, error: &Error, work: &Work) -> bool {
        matches!(work, Work::Query(query, _) if query.has_barrier())
            && !self.scope.settings.without.has(Technique::EarlyFilters)
            && error.culprit.is_none()
            && !matches!(&error.state.as_str()[..2], "23" | "40" | "57" | "58")
            && memory::check().is_ok()
    }

    /// Gives the shards whose replicas are all gone or `out` those that were made since the snapshot. Says whether there are any.
    fn use_later_replicas(&mut self, latest: &Snapshot, out: &[NodeId]) -> bool {
        let replicas = self.view.snapshot.replacements(latest, |node| out.contains(&node) || is_gone(latest, node));
        self.view.snapshot = self.view.snapshot.with_later_replicas(&replicas);
        !replicas.is_empty()
    }

    async fn try_once(&mut self, work: &Work, retries: &mut Retries<'_>) -> Result<Finished, Setback> {
        let avoided = &retries.begin()[..];
        match work {
            Work::Query(query, goal) => {
                let (ticket, kept) = self.admit(self.plan(query, goal, avoided)?).await?;
                let wanted_back = ticket.wanted_back();
                let anew = retries.begin_anew(self, work).boxed().await.filter(|anew| anew != avoided);
                let (kept, avoided) = (kept.filter(|_| anew.is_none()), anew.as_deref().unwrap_or(avoided));
                if kept.is_none() && self.totals.attempts == 0 && !self.derived.are_given_up {
                    self.catch_up_with_derived(query);
                }
                let planned = kept.map_or_else(|| self.plan(query, goal, avoided), Ok)?;
                tokio::select! {
                    finished = self.run_stages(planned, None, avoided) => Ok(finished?),
                    () = wanted_back => Err(Setback::GaveWay),
                    setback = retries.bad_news(work).boxed() => Err(setback),
                }
            }
            Work::Load(query, goal, rows) => {
                let planned = self.plan(query, goal, avoided)?;
                tokio::select! {
                    finished = self.run_stages(planned, Some(rows), avoided) => Ok(finished?),
                    setback = retries.bad_news(work).boxed() => Err(setback),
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

    /// The node that an attempt's failure is blamed on. If no other attempt could help, the error for the client.
    async fn culprit_of(&mut self, error: &Error, work: &Work, idle: Duration) -> Result<NodeId> {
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
        if idle >= STARVED_GIVES_UP_AFTER && catalog.health().read(Monitor::is_badly_starved) {
            return Err(error.clone().with_hint("This node is starved of CPU. Connect to another."));
        }
        Ok(culprit)
    }
}
