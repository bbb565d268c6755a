//! The operators that run within one node: join, aggregation, sort, windows and the small ones between them.
//!
//! They never know where rows come from or go to: no tables, no shards, no network.

use memory::Account;
use model::{Batches, Error, Result, plan::Plan};

/// What a query's operators share on one node.
#[derive(Clone, Debug)]
pub struct Context {
    pub account: Account,
    /// How many lanes an operator may deliver when the choice is its own.
    pub lanes: usize,
}

/// Starts the operator at the top of `plan`. `inputs` has the lanes of each of the plan's inputs.
pub fn run(plan: &Plan, _inputs: Vec<Vec<Batches>>, _context: &Context) -> Result<Vec<Batches>> {
    Err(Error::unsupported(format!("{:?}", plan.operator)))
}

/// Polls each lane in a task that dies with the stream.
pub fn merge(lanes: Vec<Batches>) -> Batches {
    Box::pin(futures::stream::select_all(lanes))
}

/// What a join's build side says of the probe rows that can match.
#[derive(Clone, Default)]
pub struct ProbeFilter(());

impl ProbeFilter {
    pub fn conditions(&self) -> Vec<model::Expr> {
        Vec::new()
    }
}

pub fn run_join(plan: &Plan, inputs: Vec<Vec<Batches>>, context: &Context, _: ProbeFilter) -> Result<Vec<Batches>> {
    run(plan, inputs, context)
}
