//! What becomes of a step of a finished plan if its inputs have other sizes than it was made for.

use model::{
    logical::JoinKind,
    plan::{Operator, Route},
};

use crate::{
    costing::cost::Traffic,
    search::candidate::{Candidate, Step},
};

/// The rows of the top step of `plan`, given those of its inputs.
pub fn rows(plan: &Candidate, inputs: &[f64]) -> f64 {
    match &plan.step {
        Step::Source(..) => plan.rows(),
        Step::Exchange(..) | Step::Checkpoint(_) => inputs[0],
        Step::Join(join, ..) => {
            let [left, right] = [0, 1].map(|at| inputs[at] / plan.inputs[at].rows().max(1.0));
            match join.kind {
                JoinKind::Inner => plan.rows() * left * right,
                JoinKind::Semi => (plan.rows() * right).min(plan.inputs[0].rows()) * left,
                _ => plan.rows() * left,
            }
        }
        Step::Local(operator) => {
            let (expected, found) = (plan.inputs.iter().map(|it| it.rows()).sum::<f64>(), inputs.iter().sum::<f64>());
            let is_bounded = match **operator {
                Operator::Aggregate(_) => plan.rows() * 2.0 < expected,
                Operator::Sort { count, .. } | Operator::Limit { count, .. } => count.is_some(),
                _ => false,
            };
            if is_bounded { plan.rows().min(found) } else { plan.rows() * found / expected.max(1.0) }
        }
    }
}

/// The factors by which the bytes and the cost of an exchange to `receivers` nodes change if it carries `rows`.
pub fn traffic(exchange: &Candidate, rows: f64, receivers: f64) -> Traffic {
    let (input, senders) = (&exchange.inputs[0], exchange.inputs[0].nodes());
    let [old, new] = [input.rows(), rows].map(|rows| match exchange.step {
        Step::Exchange(Route::Broadcast, ..) => Traffic::broadcast(&input.estimate.resized(rows), senders, receivers),
        _ => Traffic::shuffle(&input.estimate.resized(rows), senders, receivers, senders * receivers, 0.0),
    });
    Traffic { wire_bytes: new.wire_bytes / old.wire_bytes.max(1.0), cost: new.cost / old.cost.max(1.0) }
}
