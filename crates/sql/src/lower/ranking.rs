//! Percentiles and `mode`, from the distinct values of each group and the number of rows that have each.
//!
//! A window adds up those numbers in the order of the values, and so gives each value the rank of its last row. Values
//! whose rank is too low are blanked. The answer is the first of the rest, which a plain minimum or maximum finds.

use std::collections::HashMap;

use itertools::Itertools;
use model::{
    Aggregate, AggregateCall, Column, Comparison, Expr, Function, SortKey, Type,
    logical::{Bound, Frame, Logical, Window, WindowCall, WindowFunction},
};

use super::{Builder, bigint, tree};

/// Which values a minimum sees, or a maximum if the order is descending. The expression is a percentile's fraction.
#[derive(Clone, PartialEq)]
pub enum Candidates {
    /// Those that the most rows have.
    Commonest,
    /// Those that end at or after this fraction of the rows.
    Reaching(Expr),
    /// Those from the row at or before `continuous_position` on.
    FromFloor(Expr),
    /// Those from the row at or after it on.
    FromCeiling(Expr),
}

impl Candidates {
    pub fn reads_columns(&self) -> bool {
        match self {
            Self::Commonest => false,
            Self::Reaching(at) | Self::FromFloor(at) | Self::FromCeiling(at) => !at.columns().is_empty(),
        }
    }
}

/// By the output of the call that they are for.
pub type Rankings = HashMap<Column, Candidates>;

/// Where a continuous percentile lies among so many `rows`, counted from zero.
pub fn continuous_position(fraction: &Expr, rows: Column) -> Expr {
    share(fraction, less_one(rows))
}

impl Builder {
    /// Leaves the calls that have a ranking only their candidates. Each value must occur once in its group, and
    /// `weights` has, for each column of values, the column that counts their rows.
    pub fn keep_candidates(
        &mut self,
        input: &mut Logical,
        keys: &[Column],
        calls: &mut [AggregateCall],
        rankings: &Rankings,
        weights: &HashMap<Column, Column>,
    ) {
        // Calls that rank the same values in the same order share a window. A mode needs no order.
        let need = |call: &AggregateCall| {
            let is_sorted = *rankings.get(&call.output)? != Candidates::Commonest;
            let key = SortKey { column: call.args[0], descending: call.function == Aggregate::Max, nulls_first: false };
            Some((weights[&key.column], is_sorted.then_some(key)))
        };
        let needs = calls.iter().map(need).collect_vec();
        for &(weight, key) in needs.iter().flatten().unique() {
            let mut measures = Vec::new();
            let mut measure = |function, name, end| {
                let (function, output) = (WindowFunction::Aggregate(function), self.names.column(name, Type::BigInt));
                let frame = Frame { start: Bound::Unbounded, end };
                measures.push(WindowCall { function, args: vec![weight], frame, output });
                output
            };
            let (own, whole) = match key {
                None => (weight, measure(Aggregate::Max, "most rows", Bound::Unbounded)),
                Some(_) => (
                    measure(Aggregate::SumCounts, "rows so far", Bound::Rows(0)),
                    measure(Aggregate::SumCounts, "all rows", Bound::Unbounded),
                ),
            };
            let (partition, order) = (tree::unique(keys.to_vec()), Vec::from_iter(key));
            let window = Window { partition, peer_keys: order.len(), order, calls: measures };
            *input = Logical::Window { input: Box::new(tree::take(input)), window };
            for (call, _) in calls.iter_mut().zip(&needs).filter(|(_, need)| **need == Some((weight, key))) {
                use Comparison::{Equal, Greater, GreaterOrEqual};
                let keep = match &rankings[&call.output] {
                    Candidates::Commonest => Expr::from(own).compare(Equal, whole.into()),
                    Candidates::Reaching(at) => double(own.into()).compare(GreaterOrEqual, share(at, whole.into())),
                    Candidates::FromFloor(at) => double(own.into()).compare(Greater, continuous_position(at, whole)),
                    Candidates::FromCeiling(at) => {
                        double(less_one(own)).compare(GreaterOrEqual, continuous_position(at, whole))
                    }
                };
                call.args = self.compute(input, [tree::when(keep, call.args[0].into())]);
            }
        }
    }

    /// Adds a column that counts the rows of each partition whose `value` is not NULL.
    pub fn count_each(&mut self, input: &mut Logical, partition: Vec<Column>, value: Column) -> Column {
        let (function, output) = (WindowFunction::Aggregate(Aggregate::Count), self.names.column("rows", Type::BigInt));
        let frame = Frame { start: Bound::Unbounded, end: Bound::Unbounded };
        let calls = vec![WindowCall { function, args: vec![value], frame, output }];
        let window = Window { partition: tree::unique(partition), peer_keys: 0, order: Vec::new(), calls };
        *input = Logical::Window { input: Box::new(tree::take(input)), window };
        output
    }
}

fn double(count: Expr) -> Expr {
    Expr::call(Function::Cast, [count], Type::Double)
}

fn less_one(count: Column) -> Expr {
    Expr::call(Function::Subtract, [count.into(), bigint(1)], Type::BigInt)
}

fn share(fraction: &Expr, count: Expr) -> Expr {
    Expr::call(Function::Multiply, [fraction.clone(), double(count)], Type::Double)
}
