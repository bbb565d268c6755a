//! A long statement keeps its finished work, so that the next attempt goes on where a failed one has stopped.
//!
//! Its stages run as steps, and those in waves (`planner::steps`). Each wave is an ordinary run with its own proof. What it
//! has made counts only once it has finished, and is then recorded here at once. So an attempt may be dropped at any moment.
//!
//! This file has the loop and its I/O. `stage` is the record of one stage, and `waves` divides a step's splits.

mod results;
mod stage;
mod waves;

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use executor::{Attempt, Ended, Finished};
use futures::future::BoxFuture;
use model::{
    Error, NodeId, Result, SqlState,
    plan::{Job, Nodes, Profile, Stage},
};
use planner::{
    Planner, Settings,
    steps::{Cutter, End, Keeping, Step},
};
use timeouts::Deadline;
use tokio::{
    sync::{Mutex, OwnedMutexGuard},
    time::Instant,
};

use self::{
    results::Results,
    stage::{Steps, Watching},
};
use crate::{Run, approach::Flaw, retry::Setback, stages::setback_of};

/// A statement is long if each worker of a node is to handle this many rows, which takes a core about two seconds.
const LONG_ROWS: f64 = 16e6;

/// The least that a worker handles in a step or a wave. Beside that, the messages that start and end a run cost little.
const STEP_ROWS: f64 = 1e6;

/// A statement that has lost the first of these times to failures is long if it has work for several steps. After the second
/// it is long whatever was expected of it. A short one loses the first merely by waiting for a silent node.
const MUCH_LOST: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(30)];

/// One result may be expected to take this part of a node's spill space. It has two copies, and another is read meanwhile.
const SPILL_SPACE_DIVISOR: f64 = 8.0;

/// A change of owners copies kept rows. So nodes that are back are taken only if the rest would take this long without them,
/// and so many times as long as the last change did (journal 4253).
const LEAST_LEFT_TO_REGAIN: Duration = Duration::from_secs(5);
const LEFT_PER_MENDING: u32 = 4;

/// A node that keeps coming and going would cost a wave and two changes each time.
const MOST_REGAINS: u32 = 3;

/// What a statement has kept, from one attempt to the next.
#[derive(Default)]
pub(crate) struct Keeper {
    /// The attempt that is running has the lock.
    work: Option<Arc<Mutex<LongQuery>>>,
    /// The next attempt would have more nodes than the running one. `Retries` keeps this up to date.
    pub could_regain_nodes: Arc<AtomicBool>,
}

pub(crate) struct LongQuery {
    /// It plans for the nodes of the attempt that made it. Its stages are cut into steps that run on any.
    pub planner: Planner,
    settings: Settings,
    cutter: Cutter,
    step_rows: f64,
    results: Results,
    stage: Steps,
    /// As in `Step::rows`: of the stages before this one, and of this one and all later.
    earlier_rows: f64,
    later_rows: f64,
    /// How often it has ended an attempt for the sake of nodes that are back.
    regains: u32,
}

impl LongQuery {
    fn done_rows(&self) -> f64 {
        self.earlier_rows + self.stage.done_rows()
    }

    fn all_rows(&self) -> f64 {
        (self.earlier_rows + self.later_rows.max(self.stage.all_rows())).max(1.0)
    }

    /// Whether enough is left to pay for another attempt, at the pace of this one's waves so far.
    fn gains_by_more_nodes(&self, rows_before: f64, waves_took: Duration, mending_took: Duration) -> bool {
        let (done_rows, left_rows) = (self.done_rows() - rows_before, self.all_rows() - self.done_rows());
        let least_left = LEAST_LEFT_TO_REGAIN.max(mending_took * LEFT_PER_MENDING);
        self.regains < MOST_REGAINS
            && !self.stage.has_ended()
            && !self.stage.needs_held_results()
            && done_rows > 0.0
            && waves_took.as_secs_f64() * left_rows / done_rows >= least_left.as_secs_f64()
    }
}

/// An internal error only says that the kept work is of no use. Any other is the statement's.
fn in_vain(error: Error, flaw: Flaw) -> Setback {
    if error.state == SqlState::INTERNAL_ERROR { Setback::Flawed(error, flaw) } else { error.into() }
}

impl Run {
    /// Before and after each of a statement's queries, since nothing is kept from one for the next.
    pub(crate) fn keep_nothing(&mut self) {
        self.keeper = Keeper::default();
        self.scope.tracker.nothing_is_at_stake();
    }

    /// What earlier attempts have kept, unless the query is now to be run in another way.
    pub(crate) fn kept_work(&mut self) -> Option<OwnedMutexGuard<LongQuery>> {
        let work = self.keeper.work.clone()?.try_lock_owned().ok().filter(|work| {
            work.settings == self.settings()
                && !self.approach.lacks_files
                && (work.planner.derived_used().is_empty() || self.approach.uses_derived)
                && !work.stage.needs_held_results()
        });
        if work.is_none() {
            self.forget_kept_work();
        }
        work
    }

    fn forget_kept_work(&mut self) {
        self.keeper.work = None;
        self.scope.tracker.kept_work_is_lost();
    }

    /// If the statement is long: the steps of the stage that `planner` has last given out. `kept_from` takes them.
    pub(crate) fn cut_if_long(&mut self, planner: &Planner, stage: &Stage) -> Result<Option<(Cutter, Vec<Step>)>> {
        let Some(least_rows) = self.least_rows_to_keep() else { return Ok(None) };
        let rows = self.scope.watched(|| Ok(planner.keepable_rows(stage)))?;
        let Some(rows) = rows.filter(|&rows| rows >= least_rows) else { return Ok(None) };
        let has_lost_much = self.scope.tracker.repeated() >= MUCH_LOST[0];
        if self.scope.settings.keeping == Keeping::Auto
            && !has_lost_much
            && self.scope.watched(|| Ok(planner.is_dear_to_keep(rows)))?
        {
            return Ok(None);
        }
        let room_bytes = self.scope.node.governor.spill_quota_bytes() as f64 / SPILL_SPACE_DIVISOR;
        let mut cutter = Cutter::new(self.step_rows(rows), room_bytes);
        match self.scope.watched(|| cutter.cut(planner, stage)) {
            Err(error) if error.state == SqlState::INTERNAL_ERROR => {
                tracing::info!(query = %self.id, ?error.detail, "a stage cannot be cut into steps");
                Ok(None)
            }
            steps => Ok(Some((cutter, steps?))),
        }
    }

    /// On one node. None if the query is to keep nothing.
    fn least_rows_to_keep(&self) -> Option<f64> {
        let (lost, workers) = (self.scope.tracker.repeated(), self.scope.node.workers as f64);
        match self.scope.settings.keeping {
            _ if !self.approach.keeps_work || self.approach.lacks_files || self.part.is_some() => None,
            Keeping::Always => Some(0.0),
            Keeping::Never => None,
            // A smaller cluster does not outlive a node.
            Keeping::Auto if self.view.snapshot.members().len() < 3 => None,
            Keeping::Auto if lost >= MUCH_LOST[1] => Some(0.0),
            Keeping::Auto if self.ticket.holds(catalog::Class::Short) => None,
            Keeping::Auto if lost >= MUCH_LOST[0] => Some(2.0 * STEP_ROWS * workers),
            Keeping::Auto => Some(LONG_ROWS * workers),
        }
    }

    /// Of a statement that is expected to handle so many `rows` on each node.
    fn step_rows(&self, rows: f64) -> f64 {
        match self.scope.settings.keeping {
            Keeping::Always => 0.0,
            _ => (STEP_ROWS * self.scope.node.workers as f64).min(rows * STEP_ROWS / LONG_ROWS),
        }
    }

    pub(crate) fn kept_from(
        &mut self,
        planner: Planner,
        stage: &Stage,
        (cutter, steps): (Cutter, Vec<Step>),
    ) -> Result<OwnedMutexGuard<LongQuery>> {
        let later_rows = planner.keepable_rows(stage).unwrap_or(0.0);
        let work = LongQuery {
            planner,
            settings: self.settings(),
            cutter,
            step_rows: self.step_rows(later_rows),
            results: Results::new(self.scope.node.executor.leases(self.id)),
            stage: Steps::new(stage, steps),
            earlier_rows: 0.0,
            later_rows,
            regains: 0,
        };
        self.keeper.work.insert(Arc::new(Mutex::new(work))).clone().try_lock_owned().map_err(Error::internal)
    }

    /// Runs what is left of the query. It is boxed, so that the futures of short statements stay small.
    pub(crate) fn run_kept(
        &mut self,
        mut work: OwnedMutexGuard<LongQuery>,
        attempt: Attempt,
    ) -> BoxFuture<'_, Result<Finished, Setback>> {
        Box::pin(async move { self.run_steps(&mut work, attempt).await.map_err(|setback| self.failed(&work, setback)) })
    }

    fn failed(&mut self, work: &LongQuery, setback: Setback) -> Setback {
        let lacks_room = |error: &Error| matches!(error.state, SqlState::DISK_FULL | SqlState::INSUFFICIENT_RESOURCES);
        let (error, flaw) = match setback {
            Setback::Flawed(error, flaw) => (error, flaw),
            Setback::Failed(error) if lacks_room(&error) && !error.is_bad_replica && work.results.take_room() => {
                (error, Flaw::CannotKeep)
            }
            Setback::Failed(error) => return setback_of(error, &work.planner),
            other => return other,
        };
        tracing::warn!(query = %self.id, %error, ?error.detail, "a statement gives up its kept work");
        self.forget_kept_work();
        Setback::Flawed(error, flaw)
    }

    async fn run_steps(&mut self, work: &mut LongQuery, mut attempt: Attempt) -> Result<Finished, Setback> {
        let (mut late, started) = (BTreeSet::new(), Instant::now());
        // Each wave would keep all of a long commit's allowance.
        attempt.inline_bytes = attempt.inline_bytes.min(self.inline_bytes().max(self.narrow.write_bytes));
        self.take_over(work, &mut attempt).await?;
        let (mending_took, rows_before) = (started.elapsed(), work.done_rows());
        loop {
            // The planner goes on planning for the nodes of the attempt that made it, so this holds for later stages too.
            let fitted = self.scope.watched(|| work.stage.fit(&work.planner, &attempt.assignment()));
            fitted.map_err(|error| in_vain(error, Flaw::KeptWorkLost))?;
            self.scope.tracker.stage_starts(memory::interruptible(|| work.planner.outline())?);
            while !work.stage.has_ended() {
                late.extend(self.run_wave(work, &mut attempt).await?);
                work.results.retain(work.cutter.held_results().chain(work.stage.reads()), self.totals.attempts);
                if self.keeper.could_regain_nodes.load(Relaxed)
                    && work.gains_by_more_nodes(rows_before, started.elapsed() - mending_took, mending_took)
                {
                    tracing::info!(query = %self.id, "a statement goes on with the nodes that are back");
                    work.regains += 1;
                    return Err(Setback::NodesAreBack);
                }
            }
            let (mut finished, is_stopped) = work.stage.take_outcome();
            self.stage_ends(&finished.measurements, &finished.profile, is_stopped);
            let (measurements, profile) = (std::mem::take(&mut finished.measurements), finished.profile.clone());
            if is_stopped {
                work.planner.stopped(profile)
            } else {
                work.planner.ran(measurements, profile)
            }
            let Some(stage) = self.scope.watched(|| work.planner.next_stage())? else {
                self.query_ends(&work.planner, late, started.elapsed());
                return Ok(finished);
            };
            let steps = self.scope.watched(|| work.cutter.cut(&work.planner, &stage));
            work.earlier_rows += work.stage.done_rows();
            work.later_rows = work.planner.keepable_rows(&stage).unwrap_or(0.0);
            work.stage = Steps::new(&stage, steps.map_err(|error| in_vain(error, Flaw::CannotKeep))?);
        }
    }

    /// Brings what earlier attempts have kept to the nodes of this one.
    async fn take_over(&mut self, work: &mut LongQuery, attempt: &mut Attempt) -> Result<(), Setback> {
        let snapshot = self.view.snapshot.clone();
        let domain = |node: NodeId| snapshot.member(node).map(|member| member.domain.clone());
        let mended = work.results.mend(attempt, self.totals.attempts, domain).await?;
        let lost = || Setback::Flawed(Error::internal("both copies of a kept result are lost"), Flaw::KeptWorkLost);
        work.stage.charge(&mended.ok_or_else(lost)?);
        Ok(())
    }

    /// Runs the next wave of the stage's next step, and records it. Gives the nodes that were late for no reason.
    async fn run_wave(&mut self, work: &mut LongQuery, attempt: &mut Attempt) -> Result<BTreeSet<NodeId>> {
        let (done_rows, all_rows) = (work.done_rows(), work.all_rows());
        let LongQuery { planner, results, stage, .. } = work;
        let assignment = attempt.assignment();
        let sizes = (work.step_rows, self.scope.node.workers);
        let Some(wave) = stage.next_wave(&assignment, sizes, self.scope.tracker.repeated(), results) else {
            return Ok(BTreeSet::new());
        };
        self.scope.tracker.wave_starts(done_rows / all_rows, wave.rows / all_rows);

        let (step, layer) = (stage.step(), results.next_layer(self.totals.attempts));
        let plan = memory::interruptible(|| results.plan_of(step, wave.splits.as_deref()))??;
        let job = match &step.end {
            End::Keep(kept, _) | End::Adopt(kept) => {
                executor::kept::keeping(plan, step.nodes.clone(), layer, kept.place.clone())
            }
            End::Measure(hold) => stage.measuring(hold, plan, results),
            End::Sink(sink) => Job { plan, nodes: step.nodes.clone(), sink: sink.clone() },
        };
        let is_even = wave.is_even && job.nodes == Nodes::Owners;
        let run = Stage { jobs: vec![job] };
        let mut judge = Watching { planner, scope: &self.scope, stage, wave: &wave, owners: assignment.owners().len() };
        match attempt.run_judged(&run, &mut judge).await? {
            Ended::Finished(mut finished) => {
                let late = std::mem::take(&mut finished.late);
                stage.record(&wave, layer, *finished, results, assignment.owners().len())?;
                self.scope.tracker.wave_is_kept();
                Deadline::current().milestone();
                Ok(if is_even && !crate::run::uses_files(&run) { late } else { BTreeSet::new() })
            }
            Ended::Stopped((), profile) => {
                stage.add_profile(&profile);
                Ok(BTreeSet::new())
            }
        }
    }
}

/// All of a run's costs but for those of its operators' own work.
fn add_overheads(total: &mut Profile, run: &Profile) {
    total.run = run.run;
    total.nodes = total.nodes.max(run.nodes);
    total.sink_cpu += run.sink_cpu;
    total.control_bytes += run.control_bytes;
    total.spilled_bytes += run.spilled_bytes;
    total.elapsed += run.elapsed;
}
