//! The plans of a LIMIT. `late` and `threshold` give it cheaper inputs to choose from.

use std::sync::Arc;

use model::{Column, plan::Operator};

use crate::{
    Technique,
    costing::{cost::STAGE_BYTES, estimate::Estimate},
    prepare::tree::{Limit, LogicalNode},
    search::{
        Search,
        candidate::{Candidate, Choices},
    },
    stages::learned::Learned,
};

/// The inputs of a LIMIT are copies of its joins, and share nothing that they have computed. A copy also tends to look
/// cheaper for not having been measured. So the plain one, or the one that has begun, is left only for this share of its cost.
const SWITCHING_SHARE: f64 = 0.7;

impl Search<'_> {
    /// The plans of `limit` over any one of `inputs`, and the rows that it has to choose from.
    pub fn limit_of(&self, inputs: &[LogicalNode], limit: &Limit, columns: &[Column]) -> (Choices, f64) {
        let plain = self.plan(&inputs[0], &Learned::default());
        let mut plans: Choices = plain.iter().map(|input| self.limit(input, limit, columns)).collect();
        for late in inputs[1..].iter().filter(|_| self.point.is_none()) {
            let has_begun = self.knowledge.has_begun(late) && !self.knowledge.has_begun(&inputs[0]);
            let bound = plans.least_cost() * if has_begun { 1.0 / SWITCHING_SHARE } else { SWITCHING_SHARE };
            if has_begun || bound > STAGE_BYTES * self.owners.len() as f64 {
                let limited = |input: &Arc<Candidate>| self.limit(input, limit, columns).using(Technique::LateColumns);
                let rivals: Choices = self.plan(late, &Learned::default()).iter().map(limited).collect();
                plans = if rivals.least_cost() < bound { rivals } else { plans };
            }
        }
        (plans, plain.best().rows())
    }

    /// Each node keeps its own first rows, and one node chooses among those.
    pub fn limit(&self, input: &Arc<Candidate>, limit: &Limit, columns: &[Column]) -> Arc<Candidate> {
        let &Limit { ref order, offset, count, .. } = limit;
        let at_most = |input: &Candidate, rows: f64, columns: &[Column]| {
            let Estimate { rows: before, most_rows, columns } = input.estimate.project(columns, &[]);
            Estimate { rows: before.min(rows), most_rows: most_rows.min(rows), columns }
        };
        let (first, all) = (count.map(|count| count.saturating_add(offset)), input.estimate.delivered());
        let rows = |count: Option<u64>| count.map_or(f64::INFINITY, |count| count as f64);
        let sort = Operator::Sort { order: order.to_vec(), count: first };
        let mut input = input.clone();
        if first.is_some() && input.nodes() > 1.0 {
            let trim = if order.is_empty() { Operator::Limit { offset: 0, count: first } } else { sort.clone() };
            input = Arc::new(input.then(trim, at_most(&input, rows(first) * input.nodes(), &all)));
        }
        input = self.collect(&input);
        if !order.is_empty() {
            input = Arc::new(input.then(sort, at_most(&input, rows(first), if offset == 0 { columns } else { &all })));
        }
        if order.is_empty() || offset > 0 {
            input = Arc::new(input.then(Operator::Limit { offset, count }, at_most(&input, rows(count), columns)));
        }
        input
    }
}
