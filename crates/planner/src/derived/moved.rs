//! The copies that would have spared a plan its exchanges, or a search of every shard.

use std::collections::HashMap;

use itertools::Itertools;
use model::{
    Column, Comparison, Expr,
    derived::{Definition, Demand, Layout, Relation},
    plan::{Operator, Route, Scan, Source},
};

use crate::{
    Planner,
    prepare::conditions::{hashes_as, restriction},
    search::candidate::{Candidate, Step},
};

/// Every node filters all of a replicated copy for each query. With more rows, that costs more than a broadcast saves.
const MOST_REPLICATED_ROWS: f64 = 65_536.0;

/// A scan that keeps less than this share of its rows by one value is a lookup.
const LOOKUP_SHARE: f64 = 0.001;

/// A smaller part of a statement's cost is not worth telling the adviser of.
const LEAST_SHARE: f64 = 0.1;

impl Planner {
    /// By the plan of its first stage. Each has all columns that its scan reads, and no condition.
    pub fn wanted_copies(&self) -> Vec<Demand> {
        let Some(plan) = self.first_plan() else { return vec![] };
        let mut costs = HashMap::<_, f64>::new();
        plan.walk(&mut |step| {
            let saved = step.cost - step.inputs.iter().map(|it| it.cost).sum::<f64>();
            self.copy_for(step).into_iter().for_each(|copy| *costs.entry(copy).or_default() += saved);
        });
        let all = super::choose::whole_cost(plan);
        let demands =
            costs.into_iter().map(|(definition, cost)| Demand { definition, joined_by: vec![], share: cost / all });
        demands.filter(|it| it.share >= LEAST_SHARE).sorted_by_key(Demand::shape).collect()
    }

    fn copy_for(&self, step: &Candidate) -> Option<Definition> {
        let (scan, key) = match &step.step {
            Step::Exchange(Route::ToShards(key) | Route::Spread(key), ..) => origin(&step.inputs[0], key.clone())?,
            Step::Exchange(Route::Broadcast, ..) => {
                let is_small = |scan: &Scan| self.rows_in(scan).is_some_and(|rows| rows <= MOST_REPLICATED_ROWS);
                origin(&step.inputs[0], vec![]).filter(|it| is_small(it.0))?
            }
            Step::Source(..) if step.nodes() > 1.0 => {
                let (scan, _) = origin(step, vec![])?;
                let conditions = scan.filter.clone().conjuncts();
                let lists = conditions.iter().filter_map(restriction).filter(|it| it.comparison == Comparison::Equal);
                let is_rare =
                    |column: &Column| self.distinct_in(scan, *column).is_some_and(|it| it * LOOKUP_SHARE > 1.0);
                let key = lists.filter_map(|it| hashes_as(it.subject)).find(is_rare);
                (scan, vec![key.filter(|_| scan.splits.is_none())?])
            }
            _ => return None,
        };
        let Source::Table(table) = scan.source else { return None };
        self.derived_used().iter().all(|it| it.table.id != table).then_some(())?;
        let position = |column: &Column| scan.columns.iter().position(|it| it.1 == *column);
        let key = key.iter().map(position).collect::<Option<Vec<_>>>()?;
        Some(Definition {
            relations: vec![Relation { table, attachment: None }],
            conditions: vec![],
            keys: scan.columns.iter().map(|&(at, column)| Expr::from(Definition::column(0, at, column.ty))).collect(),
            measures: vec![],
            narrow: vec![],
            order: if step.is_exchange() { vec![] } else { key.clone() },
            layout: if key.is_empty() { Layout::Replicated } else { Layout::Hashed(key) },
        })
    }

    fn rows_in(&self, scan: &Scan) -> Option<f64> {
        self.context.rows_in(&scan.source)
    }

    fn distinct_in(&self, scan: &Scan, column: Column) -> Option<f64> {
        let Source::Table(table) = &scan.source else { return None };
        let (position, _) = scan.columns.iter().find(|it| it.1 == column)?;
        Some(self.context.stats.get(table)?.columns.get(*position)?.distinct)
    }
}

/// The scan that alone decides where the rows of `plan` are, and which of its columns hash as `key` does.
fn origin(plan: &Candidate, mut key: Vec<Column>) -> Option<(&Scan, Vec<Column>)> {
    match &plan.step {
        Step::Source(operator, _) if let Operator::Scan(scan) = &**operator => return Some((scan, key)),
        Step::Local(operator) if let Operator::Map(exprs) = &**operator => {
            for part in &mut key {
                *part = exprs.iter().find(|it| it.0 == *part).map_or(Some(*part), |it| hashes_as(&it.1))?;
            }
        }
        _ => {}
    }
    origin(plan.inputs.iter().filter(|it| !it.partitioning.is_replicated()).exactly_one().ok()?, key)
}
