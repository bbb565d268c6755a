//! A large side is never held for measuring. Where an expensive join depends on its size or keys, its scan is first
//! run on a few shards, which tells how many rows its filter keeps and which keys are hot.
//!
//! So is a scan whose filter seems to drop nothing. The search would join it last, and learn the truth too late.

use std::sync::Arc;

use itertools::Itertools;
use model::{
    Column, Comparison, Expr, HeldId, NodeId, ShardId,
    plan::{Hold, Measurement, Operator, Route, Scan},
};

use crate::{
    Context,
    costing::{cost::STAGE_BYTES, estimate::Estimate},
    prepare::conditions::{is_movable, restriction},
    search::candidate::{Candidate, Step},
    stages::held::Knowledge,
    technique::shrink::{LATER_SHUFFLE_STAGES, SHUFFLE_STAGES},
};

/// A node has four to eight shards, so reading one on each of a few nodes takes a fraction of the scan's time.
const SHARDS: usize = 4;

/// Fewer rows than this are better measured in full, and cannot overload a node.
const MIN_ROWS: f64 = 1000.0;

/// A node stops at this part of the query's memory. The keys seen until then still count.
const CAP_DIVISOR: u64 = 8;

/// An estimate stands unless the sample differs from it by this factor, since shards differ too.
const REFUTED: f64 = 2.0;

/// Nobody asks for a value or a range in the belief that more than this share of the rows have it.
const IDLE_FILTER_SHARE: f64 = 0.98;

/// Of a small table, as many shards are read as have about this many rows.
const TELLING_ROWS: f64 = 1000.0;

/// A scan, with the keys that are computed from it, that a stage runs on a few shards.
pub struct Sample {
    pub candidate: Arc<Candidate>,
    pub shards: Vec<(ShardId, NodeId)>,
    /// Those that were read are one in this many.
    pub one_in: f64,
    pub hold: Hold,
    /// Its filter seems to drop nothing. If it does drop rows, any join may come in another order.
    is_doubted: bool,
}

/// What a sample has shown.
#[derive(Clone)]
pub struct Sampled {
    scan: Scan,
    rows: Option<f64>,
    /// For each key, the share of its commonest value and of NULL.
    shares: Vec<(Column, f64, f64)>,
}

impl Sample {
    /// The rows of the whole scan, if they are not what was expected.
    pub fn refuted_by(&self, measurement: &Measurement) -> Option<f64> {
        let (found, expected) = ((measurement.rows as f64).max(0.5) * self.one_in, self.candidate.rows());
        (found > expected * REFUTED || measurement.complete && found * REFUTED < expected).then_some(found)
    }

    /// Whether `plan` reads the scan, and so had better wait for what the sample shows.
    pub fn bears_on(&self, plan: &Candidate) -> bool {
        self.is_doubted || plan.any(&|it| it.inputs.is_empty() && scan_below(it) == scan_below(&self.candidate))
    }
}

impl Knowledge {
    /// The samples that may change `plan`. In a stage that runs anyway, they cost next to nothing.
    pub fn next_samples(&mut self, plan: &Candidate, runs_anyway: bool, context: &Context) -> Vec<Sample> {
        let stages = if runs_anyway { SHUFFLE_STAGES } else { LATER_SHUFFLE_STAGES };
        let expensive_bytes = stages * STAGE_BYTES * context.assignment.owners().len() as f64;
        let (mut scans, mut keys) = (vec![], vec![]);
        plan.walk(&mut |join| {
            for input in
                join.inputs.iter().filter(|_| matches!(join.step, Step::Join(..))).filter_map(|it| it.arrival())
            {
                let Step::Exchange(route, _, bytes) = &input.step else { continue };
                if *bytes > expensive_bytes {
                    streamed_scans(join, &mut scans);
                    if let Route::ToShards(key) | Route::Spread(key) = route {
                        keys.extend(key.iter().filter(|_| !input.inputs[0].any(&Candidate::is_aggregate)));
                    }
                }
            }
        });
        let all = context.assignment.shards();
        let shards = all.iter().copied().unique_by(|it| it.1).take(SHARDS).collect_vec();
        let mut samples = vec![];
        for (plan, scan) in scans.into_iter().unique_by(|it| it.1.columns.first()) {
            let own = keys.iter().copied().filter(|&key| plan.estimate.has(key)).unique();
            let own = own.take(super::held::MOST_SKETCHED_COLUMNS).collect_vec();
            let is_news =
                scan.filter != Expr::TRUE || own.iter().any(|&key| self.common.of(&plan.estimate.of(key)).is_none());
            if is_news && !self.sampled.iter().any(|it| it.scan.columns == scan.columns) {
                let (id, cap_bytes) = (self.next_id(), Some(context.memory_bytes / CAP_DIVISOR));
                samples.push(Sample {
                    candidate: plan.project(&own, vec![]),
                    shards: shards.clone(),
                    one_in: all.len() as f64 / shards.len() as f64,
                    hold: Hold { id, sketched: own, inline_rows: 0, cap_bytes, is_sample: true },
                    is_doubted: false,
                });
            }
        }
        self.doubt_idle_filters(plan, &mut samples, context);
        samples
    }

    /// Samples the scans whose filters seem to drop nothing, if `plan` moves enough to be worth a stage.
    fn doubt_idle_filters(&mut self, plan: &Candidate, samples: &mut Vec<Sample>, context: &Context) {
        let (mut moved_bytes, mut doubted) = (0.0, vec![]);
        plan.walk(&mut |it| {
            moved_bytes += if let Step::Exchange(.., bytes) = it.step { bytes } else { 0.0 };
            doubted.extend(it.inputs.iter().filter_map(|input| Some((input, with_idle_filter(input)?))));
        });
        if moved_bytes < SHUFFLE_STAGES * STAGE_BYTES * context.assignment.owners().len() as f64 {
            return;
        }
        let all = context.assignment.shards();
        for (plan, scan) in doubted {
            let is_same = |other: &Scan| other.columns == scan.columns;
            if let Some(sample) = samples.iter_mut().find(|it| scan_below(&it.candidate).is_some_and(is_same)) {
                sample.is_doubted = true;
            } else if !self.sampled.iter().any(|it| is_same(&it.scan)) && self.passing_rows(&scan.filter).is_none() {
                let splits = if plan.partitioning.is_replicated() { 1 } else { all.len() };
                let read = ((splits as f64 * TELLING_ROWS / plan.rows()) as usize).max(SHARDS).min(splits);
                let (id, cap_bytes) = (self.next_id(), Some(context.memory_bytes / CAP_DIVISOR));
                samples.push(Sample {
                    candidate: plan.project(&[], vec![]),
                    shards: all[..read].to_vec(),
                    one_in: splits as f64 / read as f64,
                    hold: Hold { id, sketched: vec![], inline_rows: 0, cap_bytes, is_sample: true },
                    is_doubted: true,
                });
            }
        }
    }

    pub fn learn_sample(&mut self, sample: &Sample, measurement: &Measurement) {
        let scan = scan_below(&sample.candidate).expect("only scans are sampled").clone();
        let mut shares = vec![];
        for (&key, stats) in sample.hold.sketched.iter().zip(&measurement.sketched) {
            self.common.note(key, stats);
            shares.push((key, stats.frequent.first().map_or(0.0, |it| it.1), stats.null_share));
        }
        sample.refuted_by(measurement).inspect(|&rows| self.note_passing(&sample.candidate, rows));
        self.sampled.push(Sampled { scan, rows: sample.refuted_by(measurement), shares });
    }

    pub fn sampled_rows(&self, scan: &Scan) -> Option<f64> {
        let sampled = self.sampled.iter().find(|it| it.scan == *scan).and_then(|it| it.rows);
        sampled.into_iter().chain(self.corrections.scan_rows(scan)).reduce(f64::max)
    }

    /// If `plan` is a filtered scan, its size also counts for the copies of that scan in a top-N's other plans.
    pub fn note_passing(&mut self, plan: &Candidate, rows: f64) {
        self.passing.extend(scan_below(plan).filter(|it| it.filter != Expr::TRUE).map(|it| (it.filter.clone(), rows)));
    }

    pub fn passing_rows(&self, filter: &Expr) -> Option<f64> {
        self.passing.iter().rev().find(|it| it.0 == *filter).map(|it| it.1)
    }

    /// With what samples have shown of its columns.
    pub fn with_sampled_keys(&self, mut estimate: Estimate) -> Estimate {
        for &(key, hot_share, null_share) in self.sampled.iter().flat_map(|it| &it.shares) {
            if let Some(at) = estimate.columns.iter().position(|it| it.column == key) {
                let it = &mut Arc::make_mut(&mut estimate.columns)[at];
                (it.values_of, it.hot_share, it.null_share) = (key.id, hot_share, null_share);
            }
        }
        estimate
    }

    pub fn next_id(&mut self) -> HeldId {
        self.holds += 1;
        HeldId(self.holds)
    }
}

/// The large scans below `plan` that no checkpoint is about to measure, each with the last map above it.
fn streamed_scans<'a>(plan: &'a Candidate, found: &mut Vec<(&'a Arc<Candidate>, &'a Scan)>) {
    for input in &plan.inputs {
        match scan_below(input) {
            Some(scan) if scan.splits.is_none() && input.nodes() > 1.0 && input.rows() > MIN_ROWS => {
                found.push((input, scan));
            }
            _ if matches!(input.step, Step::Checkpoint(_)) => {}
            _ => streamed_scans(input, found),
        }
    }
}

fn with_idle_filter(plan: &Candidate) -> Option<&Scan> {
    let is_whole = plan.inputs.is_empty() && (plan.nodes() > 1.0 || plan.partitioning.is_replicated());
    (is_whole && plan.rows() > IDLE_FILTER_SHARE * plan.estimate.most_rows).then_some(())?;
    let selects = |condition: &Expr| restriction(condition).is_some_and(|it| it.comparison != Comparison::NotEqual);
    scan_below(plan).filter(|scan| scan.splits.is_none() && scan.filter.clone().conjuncts().iter().any(selects))
}

fn scan_below(plan: &Candidate) -> Option<&Scan> {
    let (Step::Source(operator, _) | Step::Local(operator)) = &plan.step else { return None };
    match &**operator {
        Operator::Scan(scan @ Scan { source: model::plan::Source::Table(_), .. }) => Some(scan),
        Operator::Map(exprs) if exprs.iter().all(|it| is_movable(&it.1)) => scan_below(&plan.inputs[0]),
        _ => None,
    }
}
