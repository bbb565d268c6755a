//! A join tells the scan under its probe side the least and the greatest of its keys. If they lie close together, as
//! the ids of last month's orders do, most of that scan is skipped. This file weighs that, so that a join builds
//! on the side that can tell.

use model::{
    Column, Value,
    logical::JoinKind,
    plan::{Join, Operator, Side},
};

use crate::search::{
    candidate::{Candidate, Step},
    partitioning::{column_of, may_reduce, opposite},
};

/// About the least and the greatest value of a column of integers, dates or timestamps.
#[derive(Clone, Copy, Debug)]
pub struct Span(f64, f64);

impl Span {
    pub const UNKNOWN: Self = Self(f64::NEG_INFINITY, f64::INFINITY);

    pub fn between(least: &Value, greatest: &Value) -> Self {
        match (least, greatest) {
            (&Value::Int(least), &Value::Int(greatest)) => Self(least as f64, greatest as f64),
            _ => Self::UNKNOWN,
        }
    }

    /// The span of all values, if this is that of `count` which were drawn from them.
    pub fn widened(self, count: f64) -> Self {
        let gap = (self.1 - self.0) / (count - 1.0);
        Self(self.0 - gap, self.1 + gap)
    }

    pub fn within(self, other: Self) -> Self {
        Self(self.0.max(other.0), self.1.min(other.1))
    }

    /// The most integers that it has room for.
    pub fn width(self) -> f64 {
        (self.1 - self.0 + 1.0).max(0.0)
    }

    pub fn share_within(self, other: Self) -> f64 {
        if self.width().is_normal() { self.within(other).width() / self.width() } else { 1.0 }
    }
}

/// The part of the cost of `probe` that is saved if `join` builds on the other `side`.
pub fn saved(join: &Join, side: Side, build: &Candidate, probe: &Candidate) -> f64 {
    if !may_reduce(join.kind, opposite(side)) || probe.partitioning.is_replicated() {
        return 0.0;
    }
    let by_key = join.keys.iter().filter(|key| !key.nulls_match).filter_map(|key| {
        let column = column_of(key, opposite(side));
        let skipped = 1.0 - probe.estimate.of(column).span.share_within(build.estimate.of(column_of(key, side)).span);
        (skipped > 0.0).then_some(())?;
        Some(skipped * streaming_cost(probe, column)?)
    });
    by_key.fold(0.0, f64::max)
}

/// What it costs to scan the rows that have `column` and to take them through `plan`, if a condition on it would reach
/// that scan in time. The executor passes one only along probe sides.
fn streaming_cost(plan: &Candidate, column: Column) -> Option<f64> {
    let input = match &plan.step {
        Step::Source(operator, _) => {
            return (matches!(**operator, Operator::Scan(_)) && plan.estimate.has(column)).then_some(plan.cost);
        }
        Step::Local(operator) if matches!(**operator, Operator::Filter(_) | Operator::Map(_)) => &plan.inputs[0],
        Step::Join(join, Side::Right, _) if join.kind != JoinKind::Full => &plan.inputs[0],
        Step::Join(join, Side::Left, _) if join.kind == JoinKind::Inner => &plan.inputs[1],
        _ => return None,
    };
    Some(streaming_cost(input, column)? + crate::costing::cost::work(input.rows(), input.nodes()))
}
