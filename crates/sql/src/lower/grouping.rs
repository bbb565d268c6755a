//! DISTINCT aggregates and grouping sets. Both rest on one fact: an aggregate passes over NULL arguments.

use std::collections::HashMap;

use itertools::Itertools;
use model::{
    Aggregate, AggregateCall, Column, Comparison, Expr, Function, SortKey, Type, Value,
    logical::{Bound, Frame, JoinKind, Logical, Window, WindowCall, WindowFunction},
};

use super::{Builder, Rankings, bigint, tree};

impl Builder {
    /// An aggregation in which the calls of `distinct` see each of their arguments' values once in a group. Those that
    /// have `rankings` see only their candidates.
    pub fn aggregate(
        &mut self,
        mut input: Logical,
        keys: Vec<Column>,
        mut plain: Vec<AggregateCall>,
        mut distinct: Vec<AggregateCall>,
        rankings: &Rankings,
    ) -> Logical {
        if distinct.is_empty() {
            return tree::aggregate(input, keys, plain);
        }
        let arguments: Vec<_> = distinct.iter().map(|call| call.args.clone()).unique().collect();
        let is_ranked = |call: &AggregateCall| rankings.contains_key(&call.output);
        let mut weights = HashMap::new();
        if plain.iter().any(|call| call.function.merge().is_none()) {
            // A call that cannot be computed in parts needs all rows, so repeated values are blanked instead.
            for args in arguments {
                let partition = [&keys[..], &args].concat();
                let number = self.number(&mut input, WindowFunction::RowNumber, partition.clone(), Vec::new());
                let ranked = distinct.iter().position(|call| call.args == args && is_ranked(call));
                let first = Expr::from(number).compare(Comparison::Equal, bigint(1));
                self.blank(&mut input, distinct.iter_mut().filter(|call| call.args == args), &first);
                if let Some(at) = ranked {
                    let rows = self.count_each(&mut input, partition, args[0]);
                    weights.insert(distinct[at].args[0], self.compute(&mut input, [tree::when(first, rows.into())])[0]);
                }
            }
            self.keep_candidates(&mut input, &keys, &mut distinct, rankings, &weights);
            return tree::aggregate(input, keys, [plain, without_fields(distinct)].concat());
        }
        self.separate_arguments(&mut input, &mut plain, &mut distinct);
        let fine_keys = keys.iter().chain(distinct.iter().flat_map(|call| &call.args)).copied().collect();
        distinct.extend(self.split_calls(&mut plain));
        for value in distinct.iter().filter(|call| is_ranked(call)).map(|call| call.args[0]).unique() {
            let counted = plain.iter().position(|call| call.function == Aggregate::Count && call.args == [value]);
            let at = counted.unwrap_or_else(|| {
                plain.push(self.call(Aggregate::Count, vec![value], "count", Type::BigInt));
                plain.len() - 1
            });
            weights.insert(value, plain[at].output);
        }
        let mut values = tree::aggregate(input, fine_keys, plain);
        self.keep_candidates(&mut values, &keys, &mut distinct, rankings, &weights);
        tree::aggregate(values, keys, without_fields(distinct))
    }

    /// Each row is repeated for each list of arguments, with the other lists blanked. Grouping by all of them
    /// then leaves each list's distinct values, and not the distinct combinations of the lists.
    fn separate_arguments(&mut self, input: &mut Logical, plain: &mut [AggregateCall], distinct: &mut [AggregateCall]) {
        let arguments: Vec<_> = distinct.iter().map(|call| call.args.clone()).unique().collect();
        if arguments.len() > 1 {
            let copy = self.repeat(input, "distinct argument", arguments.len());
            self.blank(input, plain.iter_mut(), &is_one_of(copy, [0]));
            for (number, args) in arguments.iter().enumerate() {
                let only = is_one_of(copy, [number]);
                let blanked = self.compute(input, args.iter().map(|&arg| tree::when(only.clone(), arg.into())));
                let renaming: tree::Renaming = args.iter().copied().zip(blanked).collect();
                for call in distinct.iter_mut().filter(|call| call.args == *args) {
                    tree::call_columns_mut(call).for_each(|column| *column = renaming[column]);
                }
            }
        }
    }

    /// Makes `calls` give partial results, and returns the calls that merge those.
    fn split_calls(&mut self, calls: &mut [AggregateCall]) -> Vec<AggregateCall> {
        let split = |call: &mut AggregateCall| {
            let (function, part) = (call.function.merge().expect("the caller has checked"), self.twin(call.output));
            AggregateCall {
                function,
                args: vec![part],
                order: Vec::new(),
                output: std::mem::replace(&mut call.output, part),
            }
        };
        calls.iter_mut().map(split).collect()
    }

    /// As `roll_up`, for DISTINCT calls: the rows are repeated for each set only after their repeated values are gone.
    ///
    /// A coarser group's distinct values are those of its finest groups. Their counts do not add up, so each set drops
    /// repeated values once more. With one argument, the rows are already partitioned for that.
    pub fn roll_up_distinct(
        &mut self,
        plan: &mut Logical,
        keys: &mut Vec<Column>,
        sets: &[Vec<usize>],
        (plain, distinct): (&[AggregateCall], &[AggregateCall]),
    ) -> Option<Column> {
        can_roll_up_distinct(keys, sets, plain, distinct).then_some(())?;
        let (mut parts, mut distinct) = (plain.to_vec(), distinct.to_vec());
        let with_arguments = |keys: &[Column], calls: &[AggregateCall]| {
            keys.iter().chain(calls.iter().flat_map(|call| &call.args)).copied().collect_vec()
        };
        self.separate_arguments(plan, &mut parts, &mut distinct);
        let mut merges = self.split_calls(&mut parts);
        let mut values = tree::aggregate(tree::take(plan), with_arguments(keys, &distinct), parts);
        let set = self.expand_sets(&mut values, keys, sets, &mut merges.iter_mut().chain(&mut distinct).collect_vec());
        let (all_keys, totals) = ([&[set], &keys[..]].concat(), self.split_calls(&mut merges));
        let values = tree::aggregate(values, with_arguments(&all_keys, &distinct), merges);
        *plan = tree::aggregate(values, all_keys, [without_fields(distinct), totals].concat());
        Some(set)
    }

    /// A sum of floats depends on the order of its terms. An aggregation has no order, but a window adds in its own. So
    /// each sum among `calls` that has an order is computed by one, and the aggregation only picks the group's result.
    pub fn add_floats_in_order(&mut self, input: &mut Logical, keys: &[Column], calls: &mut [AggregateCall]) {
        let (mut order, mut sums) = (Vec::new(), Vec::new());
        for call in calls.iter_mut().filter(|call| call.function == Aggregate::Sum && !call.order.is_empty()) {
            let (output, frame) = (self.twin(call.output), Frame { start: Bound::Unbounded, end: Bound::Unbounded });
            let args = std::mem::replace(&mut call.args, vec![output]);
            sums.push(WindowCall { function: WindowFunction::Aggregate(Aggregate::Sum), args, frame, output });
            (call.function, order) = (Aggregate::Min, std::mem::take(&mut call.order));
        }
        if !sums.is_empty() {
            order.retain(|key| !keys.contains(&key.column));
            let window = Window { partition: tree::unique(keys.to_vec()), peer_keys: order.len(), order, calls: sums };
            *input = Logical::Window { input: Box::new(tree::take(input)), window };
        }
    }

    /// PostgreSQL finds distinct values by sorting them, and so adds them from the least to the greatest.
    pub fn add_distinct_floats(&mut self, input: &mut Logical, keys: &[Column], calls: &mut [AggregateCall]) {
        let is_float = |call: &AggregateCall| matches!(call.output.ty, Type::Real | Type::Double);
        for call in calls.iter_mut().filter(|call| call.function == Aggregate::Sum && is_float(call)) {
            let number = self.number(input, WindowFunction::RowNumber, [keys, &call.args].concat(), Vec::new());
            self.blank(input, [&mut *call].into_iter(), &Expr::from(number).compare(Comparison::Equal, bigint(1)));
            call.order = vec![SortKey { column: call.args[0], descending: false, nulls_first: false }];
            self.add_floats_in_order(input, keys, std::slice::from_mut(call));
        }
    }

    /// Prepares `input` so that one aggregation computes all `sets`, each of which lists positions in `keys`.
    /// Changes `keys` and `calls` to suit, and returns one more key: the number of the set.
    pub fn expand_sets(
        &mut self,
        input: &mut Logical,
        keys: &mut Vec<Column>,
        sets: &[Vec<usize>],
        calls: &mut [&mut AggregateCall],
    ) -> Column {
        let mut set = self.repeat(input, "grouping set", sets.len());
        let blanked = keys.iter().enumerate().map(|(at, &key)| {
            let within: Vec<_> = sets.iter().positions(|set| set.contains(&at)).collect();
            if within.len() == sets.len() { key.into() } else { tree::when(is_one_of(set, within), key.into()) }
        });
        *keys = self.compute(input, blanked.collect::<Vec<_>>());
        if !sets.iter().any(Vec::is_empty) {
            return set;
        }
        // The empty set has a group even when there are no rows. A row of NULLs makes it, and adds nothing to it.
        self.blank(input, calls.iter_mut().filter(|call| call.args.is_empty()).map(|call| &mut **call), &Expr::TRUE);
        let read = calls.iter_mut().flat_map(|call| tree::call_columns_mut(call));
        let mentions: Vec<_> = [&mut set].into_iter().chain(keys.iter_mut()).chain(read).collect();
        let from = tree::unique(mentions.iter().map(|column| **column).collect());
        let [columns, padding]: [Vec<_>; 2] = [(); 2].map(|()| from.iter().map(|column| self.twin(*column)).collect());
        let renaming: tree::Renaming = from.iter().copied().zip(columns.iter().copied()).collect();
        mentions.into_iter().for_each(|column| *column = renaming[column]);
        let row = |number: usize| [vec![Value::Int(number as i64)], vec![Value::Null; from.len() - 1]].concat();
        let rows = sets.iter().positions(Vec::is_empty).map(row).collect();
        let inputs = vec![(tree::take(input), from), (Logical::Values { columns: padding.clone(), rows }, padding)];
        *input = Logical::Union { inputs, columns };
        set
    }

    /// Repeats every row, and returns the column that numbers its copies from zero.
    fn repeat(&mut self, input: &mut Logical, name: &str, copies: usize) -> Column {
        let column = self.names.column(name, Type::Integer);
        let rows = (0..copies).map(|number| vec![Value::Int(number as i64)]).collect();
        *input = tree::join(JoinKind::Inner, tree::take(input), Logical::Values { columns: vec![column], rows }, []);
        column
    }

    /// Makes `calls` pass over the rows for which `keep` does not hold.
    fn blank<'a>(&mut self, input: &mut Logical, calls: impl Iterator<Item = &'a mut AggregateCall>, keep: &Expr) {
        let calls: Vec<_> = calls.collect();
        let firsts = calls.iter().map(|call| call.args.first().map_or(Expr::TRUE, |&arg| arg.into()));
        let blanked = self.compute(input, firsts.map(|first| tree::when(keep.clone(), first)));
        for (call, first) in calls.into_iter().zip(blanked) {
            call.args.splice(..call.args.len().min(1), [first]);
        }
    }
}

pub fn can_roll_up_distinct(
    keys: &[Column],
    sets: &[Vec<usize>],
    plain: &[AggregateCall],
    distinct: &[AggregateCall],
) -> bool {
    // PostgreSQL adds distinct floats in their order.
    let is_orderless = |call: &AggregateCall| {
        call.order.is_empty()
            && !(call.function == Aggregate::Sum && matches!(call.output.ty, Type::Real | Type::Double))
    };
    let can_merge = |call: &AggregateCall| call.function.merge().is_some() && call.order.is_empty();
    let has_finest = sets.iter().any(|set| (0..keys.len()).all(|key| set.contains(&key)));
    has_finest && plain.iter().all(can_merge) && distinct.iter().all(is_orderless)
}

/// A count of distinct rows has their fields as further arguments, which it needs only until repeated rows are gone.
fn without_fields(mut calls: Vec<AggregateCall>) -> Vec<AggregateCall> {
    calls.iter_mut().filter(|call| call.function == Aggregate::Count).for_each(|call| call.args.truncate(1));
    calls
}

pub fn is_one_of(column: Column, numbers: impl IntoIterator<Item = usize>) -> Expr {
    let numbers = numbers.into_iter().map(|number| Expr::Literal(Value::Int(number as i64), Type::Integer));
    match [column.into()].into_iter().chain(numbers).collect::<Vec<_>>() {
        args if args.len() == 2 => Expr::call(Function::Compare(Comparison::Equal), args, Type::Boolean),
        args => Expr::call(Function::In, args, Type::Boolean),
    }
}
