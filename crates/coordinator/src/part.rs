//! `COPY t TO STDOUT (PART '2/8')`, which lets a client read a table that no single node's spill space could hold.

use model::{
    Distribution, Error, Result, ShardMap,
    logical::{Logical, Query},
    plan::{Operator, Plan, Stage},
};
use sql::Part;

/// Only of a plain scan do the answers for some shards add up to the whole.
pub fn check(query: &Query) -> Result<()> {
    let mut logical = &query.root;
    while let Logical::Map { input, .. } = logical {
        logical = input;
    }
    match logical {
        Logical::Scan { table, .. } if table.distribution != Distribution::Replicated => Ok(()),
        _ => Err(refusal()),
    }
}

pub fn refusal() -> Error {
    Error::unsupported("PART of anything but a table that has a distribution key")
}

/// Shards are dealt out in turn, so that every part keeps many nodes busy.
pub fn restrict(stage: &mut Stage, part: Part, map: &ShardMap) {
    let shards: Vec<_> = map.shards.iter().skip(part.number - 1).step_by(part.count).map(|shard| shard.id).collect();
    let mut unvisited: Vec<&mut Plan> = stage.jobs.iter_mut().map(|job| &mut job.plan).collect();
    while let Some(plan) = unvisited.pop() {
        if let Operator::Scan(scan) = &mut plan.operator {
            scan.shards = Some(shards.clone());
        }
        unvisited.extend(&mut plan.inputs);
    }
}
