//! One attempt at a query: plan a stage, run it, and plan the rest again.

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
    time::Duration,
};

use catalog::Class;
use executor::{Assignments, Attempt, Ended, Finished, Judge, Owners, Terms};
use model::{
    Assignment, AttemptId, Distribution, Error, NodeId, Result, Table, TableId,
    alarm::{Alarm, Reading},
    logical::Query,
    plan::{Measurement, Operator, Plan, Profile, Stage},
};
use planner::{Context, Goal, Planner};
use timeouts::Deadline;
use tokio::time::Instant;

use crate::{Run, Scope, approach::Flaw, part, replay::Replay, retry::Setback, tables_read};

/// An attempt that is ready to run.
pub struct Planned {
    pub planner: Planner,
    pub(crate) first_stage: Option<Stage>,
    /// How the other nodes learn of the planner's assignment.
    pub(crate) owners: Owners,
    /// The replica group that it runs within, and that group's part of all nodes.
    pub(crate) group: Option<Arc<u8>>,
    pub(crate) share_of_nodes: f64,
    /// Those that the query reads.
    tables: Vec<TableId>,
    /// The one that it writes.
    target: Option<Arc<Table>>,
}

impl Planned {
    pub(crate) fn replica_group(&self) -> Option<u8> {
        self.group.as_deref().copied()
    }

    /// Whether it is a point plan that takes less of any node than a place in the cluster's queue does of the leader.
    pub fn is_light(&self) -> bool {
        let fetch = |plan: &Plan| if let Operator::Fetch(fetch) = &plan.operator { Some(fetch.is_light) } else { None };
        self.first_stage.iter().flat_map(Stage::operators).filter_map(fetch).min().unwrap_or(false)
    }
}

pub(crate) fn setback_of(error: Error, planner: &Planner) -> Setback {
    if planner.may_be_early_overflow(&error) { Setback::Flawed(error, Flaw::EarlyOverflow) } else { error.into() }
}

/// The planner as the judge of the stage that it has given out.
struct Watching<'a>(&'a mut Planner, &'a Scope);

impl Judge for Watching<'_> {
    fn alarms(&self) -> Vec<Alarm> {
        self.0.alarms()
    }

    fn wants_stop(&mut self, readings: &[Reading]) -> Result<bool> {
        self.1.watched(|| Ok(self.0.wants_stop(readings)))
    }
}

impl Run {
    pub(crate) fn plan(&self, query: &Query, goal: &Goal, avoided: &[NodeId]) -> Result<Planned> {
        let all = self.scope.node.executor.assignments(&self.view.snapshot, avoided)?;
        self.plan_for_few_nodes(query, goal, &all)?.map_or_else(|| self.plan_on_all_nodes(query, goal, &all), Ok)
    }

    /// Only a query leaves full machines. A write may last for longer than their loads do, and reaches all replicas anyway.
    pub(crate) fn assign(&self, goal: &Goal, all: &Assignments, group: Option<u8>) -> Result<Arc<Assignment>> {
        let loads = self.scope.node.catalog.machine_loads().filter(|_| matches!(goal, Goal::Answer));
        all.choose(group, &self.view.snapshot, loads.as_deref(), self.id.0)
    }

    /// `owners` names the assignment.
    pub(crate) fn plan_on(
        &self,
        query: &Query,
        goal: &Goal,
        assignment: Arc<Assignment>,
        owners: Owners,
    ) -> Result<Planned> {
        self.scope.watched(|| {
            let mut planner = self.planner(query.clone(), goal.clone(), assignment)?;
            let target = if let Goal::Write(table) = goal { Some(table.clone()) } else { None };
            Ok(Planned {
                first_stage: planner.next_stage()?,
                planner,
                owners,
                group: None,
                share_of_nodes: 1.0,
                tables: tables_read(query),
                target,
            })
        })
    }

    /// Measure, then move: after every stage the planner hears what it found, and plans the rest again.
    pub(crate) async fn run_stages(
        &mut self,
        planned: Planned,
        input: Option<&Replay>,
        avoided: &[NodeId],
    ) -> Result<Finished, Setback> {
        let Planned { mut planner, first_stage: mut next, owners, group: _in_use, tables, target, .. } = planned;
        let kept = self.kept_work();
        let in_charge = kept.as_ref().map_or(&planner, |kept| &kept.planner);
        self.derived.saved_share = in_charge.saved_share();
        let _pins = self.hold_derived(in_charge.derived_used().to_vec()).await?;
        // A load's first ticket is a short one, however many rows may follow.
        let class = if self.ticket.holds(Class::Short) && input.is_none() { Class::Short } else { Class::Heavy };
        let mut attempt = self.start_attempt(class, avoided, Some(owners), target.as_deref(), &tables)?;
        self.tables = tables;
        attempt.leaves_stragglers = input.is_none() && self.approach.stragglers_left > 0;
        attempt.set_input(input.map(Replay::read));
        if let Some(kept) = kept {
            drop((planner, next));
            return self.run_kept(kept, attempt).await;
        }
        let (mut last, mut late, started) = (None, BTreeSet::new(), Instant::now());
        while let Some(mut stage) = next {
            if let Some(part) = self.part {
                part::restrict(&mut stage, part, self.view.snapshot.shard_map());
            }
            // Kept work is only for a later attempt, and takes room.
            if input.is_none_or(Replay::is_whole)
                && let Some(steps) = self.cut_if_long(&planner, &stage)?
            {
                let kept = self.kept_from(planner, &stage, steps)?;
                return self.run_kept(kept, attempt).await;
            }
            self.scope.tracker.stage_starts(memory::interruptible(|| planner.outline())?);
            let ended = attempt.run_judged(&stage, &mut Watching(&mut planner, &self.scope)).await;
            let mut finished = match ended.map_err(|error| setback_of(error, &planner))? {
                Ended::Finished(finished) => *finished,
                Ended::Stopped((), profile) => {
                    self.stage_ends(&[], &profile, true);
                    planner.stopped(profile);
                    next = self.scope.watched(|| planner.next_stage())?;
                    continue;
                }
            };
            self.stage_ends(&finished.measurements, &finished.profile, false);
            late.extend(finished.late.iter().filter(|_| !crate::run::uses_files(&stage)));
            planner.ran(std::mem::take(&mut finished.measurements), std::mem::take(&mut finished.profile));
            attempt.free(planner.superseded());
            (last, next) = (Some(finished), self.scope.watched(|| planner.next_stage())?);
        }
        self.query_ends(&planner, late, started.elapsed());
        Ok(last.ok_or_else(|| Error::internal("a plan has no stage"))?)
    }

    pub(crate) fn query_ends(&mut self, planner: &Planner, late: BTreeSet<NodeId>, took: Duration) {
        // A write goes at the pace of its client and of other nodes' disks.
        if !late.is_empty() && !planner.writes() {
            self.scope.node.catalog.complain_of(late.into_iter().collect(), took);
        }
        if self.explain {
            self.explanation = self.explained(planner);
            self.explanation.extend(self.scope.tracker.kept().line());
        }
        self.note_wanted_copies(planner);
        self.keep_nothing();
    }

    pub(crate) fn stage_ends(&mut self, measurements: &[Measurement], profile: &Profile, is_stopped: bool) {
        self.totals.nodes = self.totals.nodes.max(profile.nodes);
        self.totals.wire_bytes += profile.wire_bytes();
        self.totals.cost_seconds += crate::reuse::cost_seconds(profile);
        self.totals.spilled_bytes += profile.spilled_bytes;
        self.scope
            .tracker
            .stage_ends(self.totals, |it| it.ran(measurements, profile, is_stopped, &|node| self.name_of(node)));
    }

    fn name_of(&self, node: NodeId) -> String {
        self.view.snapshot.member(node).map_or(node.to_string(), |it| it.name.clone())
    }

    pub(crate) fn explained(&self, planner: &Planner) -> Vec<String> {
        planner.explain(&|node| self.name_of(node))
    }

    pub(crate) fn start_attempt(
        &mut self,
        class: Class,
        avoided: &[NodeId],
        owners: Option<Owners>,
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
            owners: owners.unwrap_or_default(),
            later_replicas: self.view.snapshot.later_replicas().to_vec(),
            class,
            write: target.cloned().zip(self.view.intent),
            inline_bytes: target.map_or(0, |_| self.keepable_bytes()),
            explain: self.explain,
            memory_kib: self.scope.memory_kib,
            tenant: (class == Class::Heavy).then(|| self.ticket.tenant()),
            seconds_left: Deadline::current().left().max(2 * timeouts::VOTER_CATCH_UP).as_secs() as u8,
        };
        let attempt = self.scope.node.executor.attempt(terms, self.view.snapshot.clone(), self.account.clone())?;
        self.scope.tracker.attempt_starts(self.totals, attempt.progress());
        Ok(attempt)
    }

    pub(crate) fn planner(&self, query: Query, goal: Goal, assignment: Arc<Assignment>) -> Result<Planner> {
        let node = &self.scope.node;
        let stats = |table| (table, node.shards.table_stats(&self.view.snapshot, table));
        let me = node.catalog.me();
        let writes_replicated = matches!(&goal, Goal::Write(table) if table.distribution == Distribution::Replicated);
        let spares_disk = self.approach.lacks_files || writes_replicated && !assignment.owners().contains(&me);
        let context = Context {
            replicated_from: assignment.owners().iter().copied().find(|&owner| owner != me && spares_disk),
            may_inline: self.inline_bytes() > 0,
            narrow: self.tables_to_read_whole(),
            assignment,
            coordinator: me,
            cluster_version: self.view.snapshot.cluster_version(),
            stats: tables_read(&query)
                .into_iter()
                .chain(self.derived.tables.iter().map(|it| it.table.id))
                .map(stats)
                .collect::<HashMap<_, _>>(),
            derived: self.derived.tables.clone(),
            settings: self.settings(),
            memory_bytes: self.account.share_bytes() as u64,
            seed: self.id.0,
        };
        Planner::new(query, goal, context)
    }
}
