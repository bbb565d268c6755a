//! What a plan is expected to keep on each node, which admission counts.

use model::plan::{Operator, Route, Side};

use super::Planner;
use crate::{
    costing::cost::ENTRY_BYTES,
    search::candidate::{Candidate, Step},
};

/// Of the memory that the statement can hope for.
const SMALL_TABLE_DIVISOR: f64 = 4.0;

/// Bytes on one node.
#[derive(Clone, Copy, Debug, Default)]
pub struct Needs {
    /// To spill nothing: joins' tables, groups, and rows that are sorted or held.
    pub memory_bytes: f64,
    /// If none of that fits. A join then spills both of its sides.
    pub spill_bytes: f64,
}

impl Planner {
    /// What the latest plan's shuffles put on the link of one of the owners, on average.
    pub fn shuffled_bytes_per_node(&self) -> f64 {
        let mut bytes = 0.0;
        let mut add = |it: &Candidate| {
            if let Step::Exchange(
                Route::Spread(_) | Route::ToShards(_) | Route::ToNode(_) | Route::ToRange(_),
                _,
                more,
            ) = it.step
            {
                bytes += more;
            }
        };
        self.rounds.last().inspect(|round| round.plan.walk(&mut add));
        bytes / self.context.assignment.owners().len().max(1) as f64
    }

    /// Of the latest plan. Operators are added up, although some may end before others begin.
    pub fn needs(&self) -> Needs {
        let bytes = |it: &Candidate| it.rows() * it.estimate.row_bytes() / it.nodes();
        let mut needs = Needs::default();
        let mut add = |it: &Candidate| {
            let (kept, passing_bytes) = match &it.step {
                Step::Join(_, built, _) => {
                    let built = usize::from(*built == Side::Right);
                    (&*it.inputs[built], bytes(&it.inputs[1 - built]))
                }
                Step::Local(operator) => match **operator {
                    Operator::Sort { count: None, .. } | Operator::Window(_) | Operator::Aggregate(_) => (it, 0.0),
                    Operator::FirstOfEach(_) => (it, 0.0),
                    _ => return,
                },
                Step::Checkpoint(_) => (it, 0.0),
                _ => return,
            };
            needs.memory_bytes += bytes(kept) + ENTRY_BYTES * kept.rows() / kept.nodes();
            // A small table stays in memory however many rows probe it.
            let may_spill = bytes(kept) > self.context.memory_bytes as f64 / SMALL_TABLE_DIVISOR;
            needs.spill_bytes += bytes(kept) + if may_spill { passing_bytes } else { 0.0 };
        };
        self.rounds.last().inspect(|round| round.plan.walk(&mut add));
        needs
    }
}
