//! The rows that scans never deliver, because a join above has told them its keys.
//!
//! A plan's estimates have a scan deliver all that passes its own filter. By those, a join of a few weeks' orders with
//! their lines handles every line of the table, and would wait and run among the heavy statements (journal 1760).

use model::{
    Column, Expr,
    plan::{Operator, Side},
};

use super::Planner;
use crate::search::{
    candidate::{Candidate, Step},
    partitioning::{column_of, may_reduce, opposite},
};

/// A scan does without a runtime filter that keeps more.
const MOST_KEPT_SHARE: f64 = 1.0 / 3.0;

impl Planner {
    /// Those that `rows_per_node` counts, and that a runtime filter will drop.
    pub fn dropped_rows_per_node(&self) -> f64 {
        let mut rows = 0.0;
        if let Some(round) = self.rounds.last().filter(|round| !round.plan.any(&Candidate::is_fetch)) {
            round.plan.walk(&mut |candidate| rows += dropped_below(candidate).unwrap_or(0.0));
        }
        rows
    }

    /// To encode and compress a value takes at least as long as an operator takes for a row.
    pub fn written_values_per_node(&self) -> f64 {
        let round = self.rounds.last().filter(|round| self.writes() && !round.plan.any(&Candidate::is_fetch));
        round.map_or(0.0, |round| self.output.len() as f64 * round.plan.rows() / round.plan.nodes())
    }

    /// The shards of the scans that read at most so many. A point plan has none, since it names no node.
    pub fn shards_singled_out(&self, most: usize) -> Vec<model::SplitId> {
        let mut shards = Vec::new();
        if let Some(round) = self.rounds.last().filter(|round| !round.plan.any(&Candidate::is_fetch)) {
            round.plan.walk(&mut |candidate| {
                if let Step::Source(operator, _) = &candidate.step
                    && let Operator::Scan(scan) = &**operator
                    && let model::plan::Source::Table(_) = scan.source
                {
                    shards.extend(scan.splits.iter().filter(|only| only.len() <= most).flatten());
                }
            });
        }
        shards
    }
}

/// Only the lowest join above a scan counts, so no row is dropped twice.
fn dropped_below(plan: &Candidate) -> Option<f64> {
    let Step::Join(join, build, _) = &plan.step else { return None };
    let side = opposite(*build);
    let mut probe = &plan.inputs[usize::from(side == Side::Right)];
    // Then each row that passes the filter gives at least one of the join's.
    let delivers_matches = join.residual == Expr::TRUE && join.passes_keys_to(usize::from(side == Side::Right));
    let kept_share = plan.rows() / probe.rows();
    if join.keys.is_empty() || !may_reduce(join.kind, side) || !delivers_matches {
        return None;
    }
    let (mut keys, mut rows) = (Vec::from_iter(join.keys.iter().map(|key| column_of(key, side))), 0.0);
    loop {
        rows += probe.rows() / probe.nodes();
        match &probe.step {
            Step::Source(operator, _) if matches!(**operator, Operator::Scan(_)) => {
                return (kept_share <= MOST_KEPT_SHARE).then_some(rows * (1.0 - kept_share));
            }
            Step::Local(operator) if matches!(**operator, Operator::Map(_) | Operator::Filter(_)) => {
                keys = keys.into_iter().map(|key| operator.source_of_key(0, key)).collect::<Option<Vec<Column>>>()?;
                probe = &probe.inputs[0];
            }
            _ => return None,
        }
    }
}
