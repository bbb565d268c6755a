//! What a plan would have moved, had it been kept although its stage found other sizes than it expected.
//!
//! This is only for EXPLAIN ANALYZE. A measurement's error is carried up the plan, and each exchange is priced again.

use std::collections::HashMap;

use crate::{
    costing::resize,
    search::candidate::{Candidate, Origin, Step},
    stages::Round,
};

/// The bytes that the rest of `round`'s plan would have moved, on what the round measured. Zero if it was stopped.
pub fn bytes_if_kept(round: &Round) -> f64 {
    if round.stop.is_some() {
        return 0.0;
    }
    let rows = |id| round.measurements.iter().find(|it| it.id == id).map_or(0.0, |it| it.rows as f64);
    let measured = round.holds.iter().map(|it| (it.checkpoint.origin, rows(it.hold.id))).collect();
    let sampled = round.samples.iter().map(|it| (lowest(&it.candidate), rows(it.hold.id) * it.one_in)).collect();
    Pricing { measured, sampled, ..Pricing::default() }.bytes_of(&round.plan)
}

pub fn expected_bytes(plan: &Candidate) -> f64 {
    Pricing::default().bytes_of(plan)
}

#[derive(Default)]
struct Pricing<'a> {
    measured: HashMap<Origin, f64>,
    sampled: Vec<(&'a Candidate, f64)>,
    /// The rows of the checkpoints that have been priced. One that is read twice moves its rows once.
    priced: HashMap<Origin, f64>,
    bytes: f64,
}

impl Pricing<'_> {
    fn bytes_of(mut self, plan: &Candidate) -> f64 {
        self.rows(plan, plan.nodes());
        self.bytes
    }

    /// The rows of a plan whose fragment runs on `nodes` nodes.
    fn rows(&mut self, plan: &Candidate, nodes: f64) -> f64 {
        match &plan.step {
            Step::Checkpoint(it) if let Some(&rows) = self.measured.get(&it.origin).or(self.priced.get(&it.origin)) => {
                if matches!(it.origin, Origin::Twin(_)) {
                    plan.rows()
                } else {
                    rows
                }
            }
            Step::Checkpoint(it) => {
                let input = &plan.inputs[0];
                let rows = self.rows(input, if input.partitioning.is_replicated() { nodes } else { input.nodes() });
                *self.priced.entry(it.origin).or_insert(rows)
            }
            Step::Source(..) => self.sampled.iter().find(|it| std::ptr::eq(it.0, plan)).map_or(plan.rows(), |it| it.1),
            Step::Exchange(.., expected) => {
                let rows = self.rows(&plan.inputs[0], plan.inputs[0].nodes());
                self.bytes += expected * resize::traffic(plan, rows, nodes).wire_bytes;
                rows
            }
            Step::Join(..) | Step::Local(_) => {
                resize::rows(plan, &Vec::from_iter(plan.inputs.iter().map(|input| self.rows(input, nodes))))
            }
        }
    }
}

fn lowest(plan: &Candidate) -> &Candidate {
    plan.inputs.first().map_or(plan, |input| lowest(input))
}
