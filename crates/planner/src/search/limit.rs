//! The plans of a LIMIT. `late` and `threshold` give it cheaper inputs to choose from.

use std::sync::Arc;

use itertools::Itertools;
use model::{Column, plan::Operator};

use crate::{
    Technique,
    costing::estimate::Estimate,
    prepare::tree::{Limit, LogicalNode},
    search::{
        Search,
        candidate::{Candidate, Choices},
    },
    stages::learned::Learned,
};

impl Search<'_> {
    /// The plans of `limit` over any one of `inputs`, and the rows that it has to choose from.
    pub fn limit_of(&self, inputs: &[LogicalNode], limit: &Limit, columns: &[Column]) -> (Choices, f64) {
        let inputs = if self.point.is_some() { &inputs[..1] } else { inputs };
        let inputs = inputs.iter().map(|input| self.plan(input, &Learned::default())).collect_vec();
        let plain = inputs[0].iter().map(|input| self.limit(input, limit, columns));
        let late = inputs[1..].iter().flat_map(Choices::iter).map(|input| self.limit(input, limit, columns));
        (plain.chain(late.map(|it| it.using(Technique::LateColumns))).collect(), inputs[0].best().rows())
    }

    /// Each node keeps its own first rows, and one node chooses among those.
    fn limit(&self, input: &Arc<Candidate>, limit: &Limit, columns: &[Column]) -> Arc<Candidate> {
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
