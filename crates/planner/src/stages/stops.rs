//! No estimate is trusted for long: a stage that is far over one is stopped, if another plan then costs much less than
//! finishing it.

use std::{mem::discriminant, sync::Arc};

use expression::is_volatile;
use model::{
    alarm::{Alarm, Reading},
    hash::remix,
    plan::{Measurement, Operator, Profile},
};

use crate::{
    Goal, Planner,
    costing::cost::{STAGE_BYTES, encoded_row_bytes},
    search::candidate::{Candidate, Step},
    stages::{
        Round,
        held::{Knowledge, Pending},
        projection::{Projection, full_cost, is_on_every_node},
    },
};

/// Of one attempt. After that its stages run to their ends.
pub const MAX_STOPS: usize = 3;

/// An alarm rings at about this many times a node's share of the estimate.
const ALARM_FACTOR: f64 = 4.0;

/// But not below this many rows on a node, which it handles in about the time that a poll takes.
const LEAST_ALARM_ROWS: f64 = 65_536.0;

/// A stage whose rest costs less than this many stages is not worth a search.
const STAKE_STAGES: f64 = 30.0;

/// The new plan rests on estimates too, so it must cost less than this share of going on.
const WORTH_STOPPING: f64 = 0.6;

/// Why a stage was stopped.
pub struct Stop {
    /// The step that was furthest off, with the rows that it was heading for. None if the stop was forced.
    pub cause: Option<(Arc<Candidate>, f64)>,
}

impl Planner {
    /// The alarms of the stage last given out. It has none if it must not be stopped.
    pub fn alarms(&self) -> Vec<Alarm> {
        let (mut alarms, mut operators) = (vec![], 0);
        if let Some(round) = self.rounds.last().filter(|round| self.may_stop(round)) {
            round.results().for_each(|plan| self.add_alarms(plan, plan.nodes(), &mut operators, &mut alarms));
        }
        alarms
    }

    /// Hears how far the stage last given out has come, and says whether to stop it. If so, call `stopped` and not `ran`.
    pub fn wants_stop(&mut self, readings: &[Reading]) -> bool {
        let Some(round) = self.rounds.last().filter(|round| self.may_stop(round)) else { return false };
        let (settings, owners) = (self.context.settings, self.context.assignment.owners().len() as f64);
        let mut projection = Projection::new(readings, settings.size_scale, owners, self.knowledge.corrections.clone());
        let sizes = Vec::from_iter(round.results().map(|plan| projection.of(plan, plan.nodes()).rows));
        let Projection { corrections, worst, cost_left, .. } = projection;
        let cause = worst.map(|(_, step, rows)| (Arc::new(step.clone()), rows));
        if !settings.stops_at_random && (cause.is_none() || cost_left < STAKE_STAGES * STAGE_BYTES * owners) {
            return false;
        }

        let mut if_stopped = self.knowledge.clone();
        if_stopped.corrections = corrections;
        (if_stopped.order, if_stopped.last_order, if_stopped.found_orders) = Default::default();
        if !settings.stops_at_random {
            let (old, holds) = (round.plan.clone(), round.holds.clone());
            let new = self.search_with(&mut if_stopped);
            let mut if_finished = if_stopped.clone();
            holds.iter().zip(sizes).for_each(|(it, rows)| if_finished.learn(it, &supposed(it, rows), ""));
            let mut afterwards = || if holds.is_empty() { 0.0 } else { full_cost(&self.search_with(&mut if_finished)) };
            if shape(&new) == shape(&old) || full_cost(&new) > WORTH_STOPPING * cost_left + afterwards() {
                return false;
            }
        }
        self.knowledge = if_stopped;
        self.rounds.last_mut().expect("it is running").stop = Some(Stop { cause });
        true
    }

    /// Reports that the stage last given out was stopped. Nothing that it was to hold exists.
    pub fn stopped(&mut self, profile: Profile) {
        self.rounds.last_mut().expect("a stage has been given out").profile = profile;
    }

    fn search_with(&mut self, knowledge: &mut Knowledge) -> Arc<Candidate> {
        std::mem::swap(&mut self.knowledge, knowledge);
        let plan = self.search();
        std::mem::swap(&mut self.knowledge, knowledge);
        plan
    }

    fn may_stop(&self, round: &Round) -> bool {
        let settings = &self.context.settings;
        let has_choices = |it: &Candidate| match &it.step {
            Step::Local(operator) => matches!(&**operator, Operator::Aggregate(it) if !it.keys.is_empty()),
            step => matches!(step, Step::Join(..)),
        };
        (settings.stops_at_random || settings.adaptive && round.plan.any(&has_choices))
            && (!round.is_last() || matches!(self.goal, Goal::Answer | Goal::Write(_)))
            && self.rounds.iter().filter(|it| it.stop.is_some()).count() < MAX_STOPS
            // A point plan has limits of its own.
            && !round.plan.any(&Candidate::is_fetch)
            && !round.results().any(|plan| plan.any(&runs_only_once))
    }

    /// Numbers the operators of `plan`, whose fragment runs on `nodes` nodes, as `Stage::operators` does.
    fn add_alarms(&self, plan: &Candidate, nodes: f64, operators: &mut u32, alarms: &mut Vec<Alarm>) {
        let (settings, operator) = (&self.context.settings, *operators);
        *operators += 1;
        let share = plan.rows() / if is_on_every_node(plan) { 1.0 } else { nodes };
        let limit = (ALARM_FACTOR * share).max(LEAST_ALARM_ROWS);
        if settings.stops_at_random {
            let chance = remix(self.context.seed ^ u64::from(operator), self.rounds.len() as u64);
            alarms.push(Alarm { operator, rows_log2: (chance % 12) as u8 });
        } else if can_surprise(plan) && plan.estimate.most_rows > limit {
            alarms.push(Alarm { operator, rows_log2: (limit / settings.size_scale).log2().round() as u8 });
        }
        for input in &plan.inputs {
            self.add_alarms(input, if plan.is_exchange() { input.nodes() } else { nodes }, operators, alarms);
        }
    }
}

impl Round {
    /// The plans of the stage's jobs, without the samples, which come last and have a cap of their own.
    fn results(&self) -> impl Iterator<Item = &Candidate> {
        self.holds.iter().map(|it| &*it.candidate).chain(self.is_last().then_some(&*self.plan))
    }
}

/// A client's rows cannot be read again, and a volatile expression must not be evaluated twice for one row.
fn runs_only_once(plan: &Candidate) -> bool {
    match &plan.step {
        Step::Join(join, ..) => is_volatile(&join.residual),
        Step::Source(operator, _) | Step::Local(operator) => match &**operator {
            Operator::Input => true,
            Operator::Scan(scan) => is_volatile(&scan.filter),
            Operator::Filter(condition) => is_volatile(condition),
            Operator::Map(exprs) => exprs.iter().any(|(_, expr)| is_volatile(expr)),
            _ => false,
        },
        Step::Exchange(..) | Step::Checkpoint(_) => false,
    }
}

/// Whether it may be over its limit while its inputs are within theirs. An exchange may, if it has few receivers.
fn can_surprise(plan: &Candidate) -> bool {
    match &plan.step {
        Step::Source(operator, _) | Step::Local(operator) => match &**operator {
            Operator::Scan(_) | Operator::Filter(_) => plan.estimate.most_rows > ALARM_FACTOR * plan.rows(),
            Operator::Aggregate(it) => !it.keys.is_empty(),
            _ => false,
        },
        Step::Exchange(..) => plan.nodes() < plan.inputs[0].nodes() || is_on_every_node(plan),
        Step::Join(..) | Step::Checkpoint(_) => true,
    }
}

/// What a held result would be measured as if it had this many rows.
fn supposed(pending: &Pending, rows: f64) -> Measurement {
    let (estimate, each) = (&pending.candidate.estimate, rows / pending.candidate.nodes());
    Measurement {
        id: pending.hold.id,
        complete: true,
        rows: rows as u64,
        memory_bytes: (rows * estimate.row_bytes()) as u64,
        wire_bytes: (rows * encoded_row_bytes(estimate, each)) as u64,
        busiest_node_rows: each as u64,
        sketched: vec![],
        inline: None,
    }
}

/// Equal for two plans that do the same, whatever they expect of it.
fn shape(plan: &Candidate) -> impl PartialEq + use<> {
    let mut steps = vec![];
    plan.walk(&mut |it| {
        let join = if let Step::Join(_, build, sides) = it.step { Some((build, sides)) } else { None };
        let route = if let Step::Exchange(route, ..) = &it.step { Some(route.clone()) } else { None };
        steps.push((discriminant(&it.step), it.partitioning.nodes().len(), join, route));
    });
    steps
}
