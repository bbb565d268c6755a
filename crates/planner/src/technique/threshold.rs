//! A top-N needs only the rows at the start of its order, and a table's sample tells about where those end.
//!
//! So the query is first tried on the rows up to such a *threshold*, which its scan applies before any join. They are a
//! prefix of the order whatever the threshold is: if the LIMIT finds all of its rows among them, it has the right ones.
//! If it finds fewer, the result is given up, and the query runs as it was written.

use std::cell::LazyCell;

use itertools::Itertools;
use model::{Column, Comparison, Expr, Function, SortKey, Type, Value, logical::Logical};

use crate::{
    Technique,
    costing::{cost::STAGE_BYTES, selectivity},
    prepare::{
        conditions::{any, is_movable},
        stored::Stored,
        tree::{Kind, Limit, LogicalNode, Lowering},
    },
    search::{
        Search,
        candidate::{Choices, Origin},
    },
    technique::shrink::SHUFFLE_STAGES,
};

/// The threshold lets about this many times the wanted rows through at least, since joins may drop most of them.
const SLACK: f64 = 16.0;

/// A threshold that keeps more than this share of the scan's rows saves too little.
const MOST_KEPT_SHARE: f64 = 0.25;

/// It is taken to succeed if the LIMIT is expected to have this many times its rows to choose from. With fewer, it may still
/// be worth what is left of its cost.
const EXPECTED_SURPLUS: f64 = 3.0;

/// Joins and conditions that the sample has not seen may leave too few all the same. So a trial of more than a scan must
/// cost less than this share of the sure plan.
const RISKED_SHARE: f64 = 0.5;

impl Lowering<'_> {
    /// A condition that holds for the first rows of `input` by `key`, and probably for at least `count`. With it comes the
    /// share of its scan's rows that it keeps.
    pub fn threshold(&self, input: &Logical, key: SortKey, count: u64) -> Option<(Expr, f64)> {
        let Stored { table, columns, filter, may_be_null } = Stored::of(input, key.column)?;
        let stats = self.stats.get(&table.id)?;
        let filter = filter.into_iter().filter(is_movable).collect_vec();
        let read: Vec<Column> = filter.iter().flat_map(Expr::columns).chain([key.column]).collect();
        let columns = columns.iter().copied().filter(|it| read.contains(&it.1)).collect_vec();
        let (sample, passed) = selectivity::try_on_sample(stats, &columns, &filter)?;
        let keys = sample.column(columns.iter().position(|it| it.1 == key.column)?);

        let all = passed.iter().map(|&row| Value::from_array(keys, row));
        let (nulls, mut values): (Vec<_>, Vec<_>) = all.partition(|value| *value == Value::Null);
        values.sort_by(|a, b| if key.descending { b.cmp(a) } else { a.cmp(b) });
        let rank = (SLACK * count as f64 * sample.num_rows() as f64 / stats.rows as f64).round() as usize;
        let threshold = values.get(rank)?;
        let ahead =
            values.iter().rposition(|value| value == threshold)? + if key.nulls_first { nulls.len() } else { 0 };
        if (ahead + 1) as f64 > MOST_KEPT_SHARE * passed.len() as f64 {
            return None;
        }
        let comparison = if key.descending { Comparison::GreaterOrEqual } else { Comparison::LessOrEqual };
        let is_early = Expr::from(key.column).compare(comparison, Expr::Literal(threshold.clone(), key.column.ty));
        let is_null = Expr::call(Function::IsNull, [key.column.into()], Type::Boolean);
        let condition = if key.nulls_first && may_be_null { any(vec![is_null, is_early]) } else { is_early };
        Some((condition, (ahead + 1) as f64 / passed.len() as f64))
    }
}

impl Search<'_> {
    /// The plans of a LIMIT: what its trial has found, or else a trial if that is worth its risk, or else the sure ones.
    pub fn limit_or_trial(&self, limit: &Limit, columns: &[Column]) -> Choices {
        let sure = || self.limit_of(&limit.inputs, limit, columns).0;
        let (Some((id, inputs)), Some(rows)) = (&limit.trial, limit.count.filter(|_| self.point.is_none())) else {
            return sure();
        };
        let origin = Origin::Trial { id: *id, rows };
        if let Some(held) = self.knowledge.held(origin) {
            return [held.candidate.clone()].into_iter().collect();
        }
        let (sure, stage) = (LazyCell::new(sure), STAGE_BYTES * self.owners.len() as f64);
        let has_begun = |inputs: &[LogicalNode]| inputs.iter().any(|input| self.knowledge.has_begun(input));
        let is_under_way = has_begun(inputs) && !has_begun(&limit.inputs);
        if self.knowledge.has_given_up(origin) || !is_under_way && sure.least_cost() < SHUFFLE_STAGES * stage {
            return sure.clone();
        }
        let (trials, found) = self.limit_of(inputs, limit, columns);
        let trial = self.checkpoint(&self.pinned(trials.best()), origin, rows as f64, false, STAGE_BYTES);
        let chance = (found / (EXPECTED_SURPLUS * rows.saturating_add(limit.offset) as f64)).min(1.0).powi(2);
        let share = if is_scan(&inputs[0]) || is_under_way { 1.0 } else { RISKED_SHARE };
        // The sure plan has all of a trial's work in it, so one that is going well needs no comparing.
        match is_under_way && chance == 1.0 || trial.cost < chance * share * sure.least_cost() {
            true => [trial.using(Technique::Thresholds)].into_iter().collect(),
            false => sure.clone(),
        }
    }
}

fn is_scan(node: &LogicalNode) -> bool {
    match &node.kind {
        Kind::Map(input, _) => is_scan(input),
        kind => matches!(kind, Kind::Scan(_)),
    }
}
