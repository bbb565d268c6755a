//! A node is not sent the rows of a shard that it has a replica of: it reads them itself.
//!
//! That needs a result that any holder can compute from a shard, and it gives up the broadcast's tree, so it pays only
//! where three replicas are a large part of the nodes.

use std::sync::Arc;

use expression::is_volatile;
use model::plan::{Exceptions, Operator, Scan, Source};

use crate::{
    JoinStrategy, Technique,
    costing::cost::{self, Traffic},
    search::{
        Search,
        candidate::{Candidate, Step},
    },
    technique::shrink::WORTH_SHARE,
};

impl Search<'_> {
    /// `moved` is a broadcast or a gather to this many nodes. Gives the same rows, from replicas if that is cheaper.
    pub fn sparing_holders(&self, moved: Arc<Candidate>, receivers: f64) -> Arc<Candidate> {
        let Step::Exchange(route, ..) = &moved.step else { return moved };
        let owners = self.owners.len() as f64;
        let held_share = (self.context.assignment.mean_replicas() / owners).min(1.0);
        let is_allowed =
            self.uses(Technique::LocalReplicas) && self.context.settings.join_strategy == JoinStrategy::Auto;
        if !is_allowed || held_share - 1.0 / owners < 1.0 - WORTH_SHARE {
            return moved;
        }
        let Some((input, table_rows)) = self.read_again(&moved.inputs[0]) else { return moved };
        let traffic = Traffic::to_those_without_replicas(&input.estimate, input.nodes(), receivers, held_share);
        let cost = traffic.cost + cost::work(table_rows * input.nodes() / owners * held_share * receivers, receivers);
        if cost >= (moved.cost - moved.inputs[0].cost) * WORTH_SHARE {
            return moved;
        }
        let exceptions = Exceptions { holders_read: true, ..Exceptions::default() };
        let spared = input.wrapped(Step::Exchange(route.clone(), exceptions, traffic.wire_bytes), cost);
        Arc::new(Candidate {
            partitioning: moved.partitioning.clone(),
            technique: Some(Technique::LocalReplicas),
            ..spared
        })
    }

    /// The same rows straight from their table, if they can be had so, and the rows of that table. A held result has
    /// then served only to measure them.
    fn read_again(&self, plan: &Arc<Candidate>) -> Option<(Arc<Candidate>, f64)> {
        let operator = match &plan.step {
            Step::Checkpoint(_) => return Some((plan.clone(), self.read_again(&plan.inputs[0])?.1)),
            Step::Source(operator, _) | Step::Local(operator) => &**operator,
            Step::Join(..) | Step::Exchange(..) => return None,
        };
        let (again, table_rows) = match operator {
            Operator::Scan(scan @ Scan { source: Source::Table(_), .. })
                if !is_volatile(&scan.filter) && !plan.partitioning.is_replicated() =>
            {
                let table_rows = self.context.rows_in(&scan.source).unwrap_or(plan.rows());
                return Some((plan.clone(), table_rows));
            }
            &Operator::Held { id, .. } => {
                let made_by =
                    self.knowledge.made_by(id).filter(|it| it.estimate.delivered() == plan.estimate.delivered())?;
                let (again, table_rows) = self.read_again(made_by)?;
                (Candidate { estimate: plan.estimate.clone(), ..Arc::unwrap_or_clone(again) }, table_rows)
            }
            Operator::Filter(condition) if is_volatile(condition) => return None,
            Operator::Map(exprs) if exprs.iter().any(|(_, expr)| is_volatile(expr)) => return None,
            Operator::Filter(_) | Operator::Map(_) => {
                let (input, table_rows) = self.read_again(&plan.inputs[0])?;
                (Candidate { inputs: vec![input], ..Candidate::clone(plan) }, table_rows)
            }
            _ => return None,
        };
        Some((Arc::new(again), table_rows))
    }
}
