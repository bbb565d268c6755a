//! What earlier stages have computed and measured, and which results the next one should hold.

use std::{collections::HashMap, sync::Arc};

use itertools::Itertools;
use model::{
    Expr, HeldId,
    plan::{Hold, Measurement, Operator},
};

use crate::{
    Context, Technique,
    costing::{
        common::CommonValues,
        corrections::Corrections,
        cost::encoded_row_bytes,
        estimate::{ColumnEstimate, Estimate},
    },
    prepare::{
        graph::{Set, includes},
        tree::{Kind, LogicalNode},
    },
    search::{
        Search,
        candidate::{Candidate, Checkpoint, Origin, Sides, Step},
        found_orders::FoundOrders,
        readers::ReaderKeys,
        values,
    },
    stages::sample::Sampled,
};

/// Of one held result. A sketch takes up to about 12 KB in each report, and a node merges its children's reports on
/// threads that no statement's memory limit stops.
pub const MOST_SKETCHED_COLUMNS: usize = 64;

/// A result this small comes back with its measurement, and goes out again within the plans.
pub const INLINE_ROWS: f64 = 128.0;
const INLINE_BYTES: f64 = 4096.0;

/// After this many held results, only those that a broadcast must wait for are added.
const MAX_OPTIONAL_HOLDS: usize = 16;

/// A node stops holding at half of its memory, or at this many times its expected share if that is more.
const CAP_FACTOR: f64 = 4.0;

/// A result that reached its cap, and that nothing else bounds, is taken to be this many times what was seen of it.
const BEYOND_CAP_FACTOR: f64 = 8.0;

/// A measurement within this factor of its estimate gives no reason to join in another order.
const CONFIRMED: f64 = 1.3;

/// The size on the wire is measured on frames of this many rows.
const MEASURED_FRAME_ROWS: f64 = 512.0;

#[derive(Clone)]
pub struct Knowledge {
    held: Vec<(Origin, Held)>,
    /// Results that reached their cap, and trials that found too few, with the rows that were seen.
    given_up: Vec<(Origin, f64)>,
    /// Of held results, whatever `size_scale` says.
    pub true_rows: HashMap<Origin, u64>,
    pub sampled: Vec<Sampled>,
    pub common: CommonValues,
    pub corrections: Corrections,
    /// The joins of the last plan, if its stage found what it expected. Their order is not searched for again.
    pub order: Vec<Sides>,
    /// The joins of the last plan in any case.
    pub last_order: Vec<Sides>,
    pub found_orders: FoundOrders,
    pub reader_keys: ReaderKeys,
    /// The filters of scans that have been held or sampled, each with the rows that pass it.
    pub passing: Vec<(Expr, f64)>,
    /// How many ids have been given out.
    pub holds: u16,
}

#[derive(Clone)]
pub struct Held {
    /// Reads it.
    pub candidate: Arc<Candidate>,
    /// As in `Checkpoint`, but corrected by the measurement.
    pub full_rows: f64,
    pub reduced: bool,
    pub id: HeldId,
    made_by: Arc<Candidate>,
}

/// A result that a stage is to hold.
#[derive(Clone)]
pub struct Pending {
    pub checkpoint: Checkpoint,
    pub candidate: Arc<Candidate>,
    pub hold: Hold,
}

impl Pending {
    pub fn is_confirmed_by(&self, measurement: &Measurement) -> bool {
        let error = (measurement.rows as f64 / self.candidate.rows()).ln().abs();
        let is_whole = matches!(self.checkpoint.origin, Origin::Twin(_));
        is_whole
            || measurement.complete
                && measurement.inline.is_none()
                && self.hold.sketched.is_empty()
                && error < CONFIRMED.ln()
    }
}

impl Knowledge {
    pub fn new(common: CommonValues) -> Self {
        Self {
            held: vec![],
            given_up: vec![],
            true_rows: HashMap::new(),
            sampled: vec![],
            common,
            corrections: Corrections::default(),
            order: vec![],
            last_order: vec![],
            found_orders: FoundOrders::default(),
            reader_keys: ReaderKeys::default(),
            passing: vec![],
            holds: 0,
        }
    }

    pub fn held(&self, origin: Origin) -> Option<&Held> {
        self.held.iter().rev().find(|it| it.0 == origin).map(|it| &it.1)
    }

    /// The results that are read from the nodes that hold them.
    pub fn readable(&self) -> impl Iterator<Item = HeldId> {
        let is_held =
            |it: &&Held| matches!(&it.candidate.step, Step::Source(it, _) if matches!(**it, Operator::Held { .. }));
        self.held.iter().map(|it| &it.1).filter(is_held).map(|it| it.id)
    }

    /// Takes a shared result over from the planner that has held it.
    pub fn inherit(&mut self, index: usize, held: Held) {
        self.held.push((Origin::Shared(index), held));
    }

    pub fn made_by(&self, id: HeldId) -> Option<&Arc<Candidate>> {
        self.held.iter().find(|it| it.1.id == id).map(|it| &it.1.made_by)
    }

    /// Whether `plan` reads a held result whose rows are groups already.
    pub fn is_held_grouping(&self, plan: &Candidate) -> bool {
        let Step::Source(operator, _) = &plan.step else { return false };
        matches!(**operator, Operator::Held { id, .. } if self.made_by(id).is_some_and(|it| it.is_aggregate()))
    }

    /// The held results of a graph that are in no later one.
    pub fn units(&self, of: usize) -> Vec<(Set, &Held)> {
        let mut units: Vec<(Set, &Held)> = vec![];
        for (origin, held) in self.held.iter().rev() {
            match *origin {
                Origin::Relations { graph, set } if graph == of && !units.iter().any(|it| includes(it.0, set)) => {
                    units.push((set, held));
                }
                _ => {}
            }
        }
        units
    }

    /// The held results that are in a later one. No search starts from them again.
    pub fn superseded(&self) -> Vec<HeldId> {
        let id_if_superseded = |(origin, held): &(Origin, Held)| {
            let (&Origin::Relations { graph, .. }, Step::Source(operator, _)) = (origin, &held.candidate.step) else {
                return None;
            };
            let Operator::Held { id, .. } = **operator else { return None };
            (!self.units(graph).iter().any(|unit| std::ptr::eq(unit.1, held))).then_some(id)
        };
        self.held.iter().filter_map(id_if_superseded).collect()
    }

    /// Whether a stage has computed some of its joins' sides.
    pub fn has_begun(&self, node: &LogicalNode) -> bool {
        matches!(&node.kind, Kind::Joins(graph) if !self.units(graph.id).is_empty())
            || node.inputs().into_iter().any(|input| self.has_begun(input))
    }

    pub fn has_given_up(&self, origin: Origin) -> bool {
        self.given_up.iter().any(|it| it.0 == origin)
    }

    pub fn has_stages_left(&self) -> bool {
        self.held.len() + self.given_up.len() < MAX_OPTIONAL_HOLDS
    }

    /// The rows to plan with. An estimate that a capped hold has refuted gives way to the worst case.
    pub fn corrected(&self, origin: Origin, estimate: &Estimate) -> f64 {
        match self.given_up.iter().find(|it| it.0 == origin) {
            // A sample has put it right since.
            Some(&(_, seen)) if estimate.rows > seen * CONFIRMED => estimate.rows,
            Some(&(_, seen)) if estimate.most_rows.is_finite() => estimate.most_rows.max(seen),
            Some(&(_, seen)) => estimate.rows.max(seen * BEYOND_CAP_FACTOR),
            None => estimate.rows,
        }
    }

    /// The checkpoints of `plan` that wait for no other, which can all be held in one stage.
    pub fn next_holds(&mut self, plan: &Candidate, context: &Context) -> Vec<Pending> {
        let mut ready: Vec<(Checkpoint, &Arc<Candidate>)> = vec![];
        plan.walk(&mut |candidate| {
            let Step::Checkpoint(checkpoint) = candidate.step else { return };
            let input = &candidate.inputs[0];
            let is_taken = ready.iter().any(|it| overlap(it.0.origin, checkpoint.origin));
            if !is_taken && !input.any(&|it| matches!(it.step, Step::Checkpoint(_))) {
                ready.push((checkpoint, input));
            }
        });
        // A subquery whose groups must move waits for the results that are free, since their keys may spare it most.
        if context.settings.uses(Technique::PassedKeys) && ready.iter().any(|it| !it.1.any(&Candidate::is_exchange)) {
            let moves_groups = |it: &Candidate| it.is_aggregate() && it.inputs[0].is_exchange();
            ready.retain(|(checkpoint, input)| {
                !(matches!(checkpoint.origin, Origin::Relations { .. }) && input.any(&moves_groups))
            });
        }
        let pending = |(checkpoint, input): (Checkpoint, &Arc<Candidate>)| Pending {
            checkpoint,
            candidate: input.clone(),
            hold: self.hold(checkpoint, input, context),
        };
        ready.into_iter().map(pending).collect()
    }

    fn hold(&mut self, checkpoint: Checkpoint, input: &Candidate, context: &Context) -> Hold {
        // Giving up must waste no bytes on the wire, and must not happen twice.
        let may_give_up = !matches!(checkpoint.origin, Origin::Shared(_) | Origin::Ranged(_) | Origin::Bounds(_))
            && !self.has_given_up(checkpoint.origin)
            && !input.any(&Candidate::is_exchange);
        let expected_bytes = input.rows() * input.estimate.row_bytes() / input.nodes();
        let cap_bytes = (context.memory_bytes / 2).max((expected_bytes * CAP_FACTOR) as u64);
        let inlines = context.settings.is_free()
            && !input.partitioning.is_replicated()
            && !matches!(checkpoint.origin, Origin::Pieces(_));
        Hold {
            id: self.next_id(),
            is_sample: false,
            // A sketch costs bytes in every node's report, so it is asked for only where statistics are silent.
            sketched: input
                .estimate
                .columns
                .iter()
                .filter(|it| it.guessed)
                .map(|it| it.column)
                .take(MOST_SKETCHED_COLUMNS)
                .collect(),
            inline_rows: if inlines { INLINE_ROWS.min(INLINE_BYTES / input.estimate.row_bytes()) as u32 } else { 0 },
            cap_bytes: may_give_up.then_some(cap_bytes),
        }
    }

    pub fn learn(&mut self, pending: &Pending, measurement: &Measurement, name: &str) {
        let Pending { checkpoint, candidate, hold } = pending;
        let rows = measurement.rows as f64;
        // A summarized or reduced result tells of the whole in proportion.
        let full_rows = checkpoint.full_rows * rows / candidate.rows().max(f64::MIN_POSITIVE);
        let full_rows = if full_rows.is_finite() { full_rows.max(rows) } else { rows };
        for (&column, stats) in hold.sketched.iter().zip(&measurement.sketched) {
            self.common.note(column, stats);
        }
        if !measurement.complete {
            return self.given_up.push((checkpoint.origin, full_rows));
        }
        self.note_passing(candidate, rows);
        let columns = candidate.estimate.delivered();
        let mut leaf = match &measurement.inline {
            Some(inline) if hold.inline_rows > 0 => values(inline.clone(), &columns, name),
            _ => {
                let operator = Operator::Held { id: hold.id, positions: (0..columns.len()).collect() };
                Candidate::source(operator, name, measured(pending, measurement), candidate.partitioning.clone())
            }
        };
        leaf.summarized = candidate.summarized;
        let full_rows =
            if leaf.partitioning.is_replicated() { rows / leaf.summarized.unwrap_or(1.0).max(1e-9) } else { full_rows };
        self.held.push((
            checkpoint.origin,
            Held {
                candidate: Arc::new(leaf),
                full_rows,
                reduced: checkpoint.reduced,
                id: hold.id,
                made_by: candidate.clone(),
            },
        ));
    }
}

fn measured(pending: &Pending, measurement: &Measurement) -> Estimate {
    let (expected, rows) = (&pending.candidate.estimate, measurement.rows as f64);
    let sketches = pending.hold.sketched.iter().zip(&measurement.sketched).collect_vec();
    let column = |&it: &ColumnEstimate| match sketches.iter().find(|sketch| *sketch.0 == it.column) {
        Some((_, stats)) => {
            let sketched = ColumnEstimate::from_stats(it.column, stats, rows);
            // If its values hardly repeat, the rows that were filtered out had others.
            let domain =
                if sketched.distinct * 2.0 > rows { it.domain.max(sketched.distinct) } else { sketched.distinct };
            ColumnEstimate { domain, source: it.source, source_rows: it.source_rows.max(domain), ..sketched }
        }
        // More rows than expected bring more values, as far as the domain has them.
        None => {
            let growth = (rows / expected.rows.max(1.0)).max(1.0);
            let distinct = (it.distinct * growth).min(it.domain).min(rows).max(1.0);
            ColumnEstimate { distinct, carriers: (it.carriers * growth).min(it.source_rows), ..it }
        }
    };
    let mut estimate = Estimate { rows, most_rows: rows, columns: expected.columns.iter().map(column).collect() };

    // The texts account for whatever the size on the wire differs from the expected one.
    let frame_rows = (rows / pending.candidate.nodes()).min(MEASURED_FRAME_ROWS);
    let with_share = |share: f64| {
        let columns = estimate.columns.iter().map(|&it| ColumnEstimate { compressed_share: share, ..it }).collect();
        encoded_row_bytes(&Estimate { columns, ..estimate }, frame_rows)
    };
    let (without_texts, uncompressed) = (with_share(0.0), with_share(1.0));
    if frame_rows > 1.0 && uncompressed > 2.0 * without_texts {
        let share = (measurement.wire_bytes as f64 / rows - without_texts) / (uncompressed - without_texts);
        Arc::make_mut(&mut estimate.columns).iter_mut().for_each(|it| it.compressed_share = share.max(0.01));
    }
    estimate
}

fn overlap(a: Origin, b: Origin) -> bool {
    match (a, b) {
        (Origin::Relations { graph, set }, Origin::Relations { graph: other, set: theirs }) => {
            graph == other && set & theirs != 0
        }
        _ => a == b,
    }
}

impl Search<'_> {
    pub fn checkpoint(
        &self,
        input: &Arc<Candidate>,
        origin: Origin,
        full_rows: f64,
        reduced: bool,
        cost: f64,
    ) -> Arc<Candidate> {
        Arc::new(input.wrapped(Step::Checkpoint(Checkpoint { origin, full_rows, reduced }), cost))
    }
}
