//! How far a stage that runs in steps has come. To the planner it looks like one run of the stage as it was given out.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use executor::{Finished, Judge, kept::OPERATORS_ABOVE};
use model::{
    Assignment, Error, Result, SplitId,
    alarm::{Alarm, Reading},
    finish::Finish,
    kept::LayerId,
    plan::{Hold, Job, Measurement, Nodes, OperatorProfile, Plan, Profile, Sink, Stage},
};
use planner::{
    Planner,
    steps::{End, Origin, Step},
};

use super::{
    add_overheads,
    results::Results,
    waves::{self, Wave},
};
use crate::Scope;

/// Rows take about this many times as much in memory as in frames.
const DECODED_BYTES_PER_BYTE: u64 = 4;

/// A wave is expected to take each worker over twenty times this. After one that took less, the rest of its step is not worth
/// dividing: each run waits for the slowest node, while the statement keeps others in the queue.
const CHEAP_WAVE: Duration = Duration::from_millis(5);

pub struct Steps {
    /// The first is under way.
    left: VecDeque<Step>,
    ended_steps: u32,
    /// The splits that its finished waves have read.
    done: BTreeSet<SplitId>,
    /// The CPU time of the last of those waves, on all nodes.
    last_wave_cpu: Option<Duration>,
    /// What the finished runs have made and used. Its profile has the stage's own operators.
    outcome: Finished,
    /// For each of those, whether its step has ended.
    is_complete: Vec<bool>,
    /// The planner has given the stage up, and will plan all of its work again.
    is_stopped: bool,
    done_rows: f64,
    all_rows: f64,
}

impl Steps {
    pub fn new(stage: &Stage, steps: Vec<Step>) -> Self {
        let operators = stage.operators().len();
        let profile = Profile { operators: vec![OperatorProfile::default(); operators], ..Profile::default() };
        Self {
            all_rows: steps.iter().map(|step| step.rows).sum(),
            left: steps.into(),
            ended_steps: 0,
            done: BTreeSet::new(),
            last_wave_cpu: None,
            outcome: Finished { profile, ..Finished::default() },
            is_complete: vec![false; operators],
            is_stopped: false,
            done_rows: 0.0,
        }
    }

    pub fn has_ended(&self) -> bool {
        self.left.is_empty() || self.is_stopped
    }

    /// With whether it was stopped. No commit may then list the segments of its finished waves.
    pub fn take_outcome(&mut self) -> (Finished, bool) {
        let mut outcome = std::mem::take(&mut self.outcome);
        if self.is_stopped {
            outcome = Finished { profile: outcome.profile, ..Finished::default() };
        }
        (outcome, self.is_stopped)
    }

    pub fn step(&self) -> &Step {
        &self.left[0]
    }

    pub fn done_rows(&self) -> f64 {
        self.done_rows
    }

    pub fn all_rows(&self) -> f64 {
        self.all_rows
    }

    /// Those die with their attempt.
    pub fn needs_held_results(&self) -> bool {
        self.left.iter().any(|step| matches!(step.end, End::Adopt(_)))
    }

    /// The kept results that the steps which are left read, or add to.
    pub fn reads(&self) -> impl Iterator<Item = u32> {
        self.left.iter().flat_map(Step::reads)
    }

    pub fn fit(&mut self, planner: &Planner, assignment: &Arc<Assignment>) -> Result<()> {
        self.left.iter_mut().try_for_each(|step| step.fit(planner, assignment))
    }

    /// None if the step needs no run. The next is then under way.
    pub fn next_wave(
        &mut self,
        assignment: &Assignment,
        (step_rows, workers): (f64, usize),
        lost: Duration,
        results: &Results,
    ) -> Option<Wave> {
        if let End::Measure(hold) = &self.step().end {
            let (rows, bytes) = results.rows_and_bytes(self.step().reads()[0]);
            let is_given_up = self.outcome.measurements.last().is_some_and(|it| it.id == hold.id);
            let is_known = hold.sketched.is_empty() && rows > hold.inline_rows.into();
            if is_known && !is_given_up {
                self.outcome.measurements.push(counted(hold, (rows, bytes), assignment.owners().len()));
            }
            if is_known || is_given_up {
                self.end_step();
                return None;
            }
        }
        let cheap = CHEAP_WAVE * (assignment.owners().len() * workers) as u32;
        let was_cheap = self.last_wave_cpu.is_some_and(|cpu| cpu < cheap);
        Some(waves::next(self.step(), &self.done, assignment, step_rows, !lost.is_zero(), was_cheap))
    }

    /// The job for `End::Measure`. It reads only what it must, and holds nothing.
    pub fn measuring(&self, hold: &Hold, mut plan: Plan, results: &Results) -> Job {
        let mut hold = Hold { is_sample: true, cap_bytes: None, ..hold.clone() };
        if results.rows_and_bytes(self.step().reads()[0]).0 > hold.inline_rows.into() {
            (plan.columns, hold.inline_rows) = (hold.sketched.clone(), 0);
        }
        Job { plan, nodes: Nodes::Owners, sink: Sink::Hold(hold) }
    }

    /// Takes what a wave has made. `layer` is the one that it was given, if it keeps its rows.
    pub fn record(
        &mut self,
        wave: &Wave,
        layer: LayerId,
        mut finished: Finished,
        results: &mut Results,
        owners: usize,
    ) -> Result<()> {
        let splits = wave.splits.iter().flatten();
        if wave.splits.is_none() && !self.done.is_empty() || splits.clone().any(|split| self.done.contains(split)) {
            return Err(Error::internal("two waves have read the same split"));
        }
        self.done.extend(splits);
        self.last_wave_cpu =
            Some(finished.profile.operators.iter().map(|it| it.cpu).sum::<Duration>() + finished.profile.sink_cpu);
        self.add_profile(&finished.profile);
        let (step, outcome, mut is_last) = (&self.left[0], &mut self.outcome, wave.is_last);
        let mut measured = || finished.measurements.pop().ok_or_else(|| Error::internal("a step was not measured"));
        match &step.end {
            End::Keep(kept, None) | End::Adopt(kept) => results.add(kept, layer, &measured()?),
            End::Keep(kept, Some(hold)) => {
                results.add(kept, layer, &measured()?);
                let so_far = counted(hold, results.rows_and_bytes(kept.id), owners);
                if !is_last && hold.cap_bytes.is_some_and(|cap| so_far.memory_bytes > cap * owners as u64) {
                    outcome.measurements.push(Measurement { complete: false, ..so_far });
                    is_last = true;
                }
            }
            End::Measure(hold) => {
                let (_, wire_bytes) = results.rows_and_bytes(step.reads()[0]);
                outcome.measurements.push(Measurement { id: hold.id, wire_bytes, ..measured()? });
            }
            End::Sink(_) => {
                outcome.measurements.append(&mut finished.measurements);
                outcome.written.merge(finished.written);
                (outcome.answer, outcome.exported) = (finished.answer, finished.exported);
            }
        }
        self.done_rows += wave.rows;
        if is_last {
            self.end_step();
        }
        Ok(())
    }

    fn end_step(&mut self) {
        let origins = self.left.pop_front().into_iter().flat_map(|step| step.origins);
        origins.filter(|it| it.is_counted).for_each(|it| self.is_complete[it.operator] = true);
        self.done.clear();
        self.last_wave_cpu = None;
        self.ended_steps += 1;
    }

    /// For each operator of the job that runs the step under way.
    fn origins(&self) -> impl Iterator<Item = Origin> {
        let step = self.step();
        let added = if matches!(step.end, End::Keep(..) | End::Adopt(_)) { OPERATORS_ABOVE } else { 0 };
        let keeping = Origin { operator: step.payer, is_counted: false, is_repeated: false };
        std::iter::repeat_n(keeping, added).chain(step.origins.iter().copied())
    }

    /// Of a run of the step under way.
    pub fn add_profile(&mut self, run: &Profile) {
        let (origins, profile) = (Vec::from_iter(self.origins()), &mut self.outcome.profile);
        for (origin, own) in origins.into_iter().zip(&run.operators) {
            let total = &mut profile.operators[origin.operator];
            total.cpu += own.cpu;
            total.wire_bytes += own.wire_bytes;
            if let Some((node, cpu)) = own.slowest {
                total.slowest = Some((node, cpu + total.slowest.map_or(Duration::ZERO, |it| it.1)));
            }
            if origin.is_counted {
                let (rows, busiest) = if origin.is_repeated { (0, 0) } else { (total.rows, total.busiest.1) };
                (total.rows, total.busiest) = (rows + own.rows, (own.busiest.0, busiest + own.busiest.1));
                total.micros = profile.elapsed.as_micros() as u64 + own.micros;
            }
        }
        let step = self.ended_steps + 1;
        run.finishes.iter().for_each(|&finish| Finish { step, ..finish }.add_to(&mut profile.finishes));
        add_overheads(profile, run);
    }

    /// Of a run that is no part of any step.
    pub fn charge(&mut self, run: &Profile) {
        self.outcome.profile.operators[0].wire_bytes += run.wire_bytes() - run.control_bytes;
        add_overheads(&mut self.outcome.profile, run);
    }
}

/// What is known of a held result without reading it.
fn counted(hold: &Hold, (rows, bytes): (u64, u64), owners: usize) -> Measurement {
    Measurement {
        id: hold.id,
        complete: true,
        rows,
        memory_bytes: bytes * DECODED_BYTES_PER_BYTE,
        wire_bytes: bytes,
        busiest_node_rows: rows.div_ceil(owners as u64),
        sketched: Vec::new(),
        inline: None,
    }
}

/// The planner as the judge of one wave. It hears of the whole stage.
pub struct Watching<'a> {
    pub planner: &'a mut Planner,
    pub scope: &'a Scope,
    pub stage: &'a mut Steps,
    pub wave: &'a Wave,
    pub owners: usize,
}

impl Judge for Watching<'_> {
    fn alarms(&self) -> Vec<Alarm> {
        let (of_stage, waves_log2) = (self.planner.alarms(), -self.wave.share.log2().round() as u8);
        let own = |(operator, origin): (u32, Origin)| {
            let alarm = of_stage.iter().find(|it| origin.is_counted && it.operator as usize == origin.operator)?;
            let rows_log2 = alarm.rows_log2.saturating_sub(if origin.is_repeated { 0 } else { waves_log2 });
            Some(Alarm { operator, rows_log2 })
        };
        (0..).zip(self.stage.origins()).filter_map(own).collect()
    }

    fn wants_stop(&mut self, own: &[Reading]) -> Result<bool> {
        let (nodes, Wave { done_share, share, is_last, .. }) = (self.owners as u32, self.wave);
        let earlier = |(it, &is_complete): (&OperatorProfile, &bool)| match is_complete {
            true => Reading { rows: it.rows, nodes, ended_nodes: nodes, scanned_permille: 1000 * nodes },
            false => Reading { rows: it.rows, ..Reading::default() },
        };
        let Steps { outcome, is_complete, .. } = &*self.stage;
        let mut readings = Vec::from_iter(outcome.profile.operators.iter().zip(is_complete).map(earlier));
        for (origin, &own) in self.stage.origins().zip(own).filter(|it| it.0.is_counted) {
            let scanned = done_share * f64::from(1000 * own.nodes) + share * f64::from(own.scanned_permille);
            let with_earlier_waves = Reading {
                rows: readings[origin.operator].rows + own.rows,
                ended_nodes: if *is_last { own.ended_nodes } else { 0 },
                scanned_permille: scanned as u32,
                ..own
            };
            readings[origin.operator] = if origin.is_repeated { own } else { with_earlier_waves };
        }
        self.stage.is_stopped = self.scope.watched(|| Ok(self.planner.wants_stop(&readings)))?;
        Ok(self.stage.is_stopped)
    }
}
