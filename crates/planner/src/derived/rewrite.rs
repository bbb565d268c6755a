//! The query that gives a block's result from a rollup that matches it.
//!
//! Filters, joins, counts and sums are linear, so a rollup's rows pass through them as they are, the negative ones too. The
//! block's own aggregation then adds them up, and drops the groups whose count is zero.

use itertools::Itertools;
use model::{
    Aggregate, AggregateCall, Column, Expr, Function, Type, Value,
    derived::{Available, Definition, Measure},
    logical::{Logical, Names},
};

use super::{
    algebra::{Algebra, Binding, bigint, cast, filter, is_not_zero, join, map},
    block::Block,
    rollup::{Match, Partial, bases},
};
use crate::prepare::conditions::{is_movable, reads_only, substitute};

impl Match {
    /// The block's result. `None` if the rollup's difference cannot be had.
    pub fn rewrite(&self, block: &Block, available: &Available, names: &mut Names) -> Option<Logical> {
        let mut algebra = Algebra { definition: &available.definition, bases: &bases(block), names };
        let (keys, measures) = self.columns.split_at(available.definition.keys.len());
        let partial = |(partial, (_, call)): (&Partial, &(Column, Measure))| partial.expr(call, measures);
        let partials = self.partials.iter().zip(&block.calls).map(partial).collect_vec();
        let (early, late): (Vec<_>, Vec<_>) =
            self.conditions.iter().cloned().partition(|it| is_movable(it) && reads_only(it, keys));
        let counts = self.partials.iter().map(|it| it.counting().expr(&Measure::ROWS, measures)).collect_vec();
        let above = late.iter().chain(self.others.iter().flat_map(|it| &it.1)).chain(&self.keys).chain(&partials);
        // Rows that have been deleted must not raise an error, be an extreme, or lend a group their spelling of its key.
        let sees_rows = |(partial, call): (&Partial, &(Column, Measure))| {
            !call.1.is_subtractable() && !matches!(partial, Partial::Stored { .. })
        };
        let nets_first = !above.clone().all(is_movable)
            || self.partials.iter().zip(&block.calls).any(sees_rows)
            || self.keys.iter().any(|key| key.ty().has_equal_spellings());
        let read = above.chain(&counts).flat_map(Expr::columns).chain([measures[0]]).collect_vec();

        let mut rows = self.groups(&mut algebra, available, &read, early, nets_first)?;
        for (at, on) in self.others.iter().sorted_by_key(|it| block.leaves[it.0].attachment.is_some()) {
            rows = join(block.leaves[*at].kind(), rows, block.leaves[*at].node.clone(), on.clone());
        }
        let (delivered, made) = (rows.columns(), block.keys.iter().map(|it| it.0).zip(self.keys.iter().cloned()));
        let rows = map(filter(rows, late), made.filter(|it| !delivered.contains(&it.0)).collect());

        let mut merged: Vec<(Aggregate, Expr, Column)> = vec![];
        let mut merge = |function, partial: Expr| match merged.iter().find(|it| it.0 == function && it.1 == partial) {
            Some(known) => known.2,
            None => {
                let output = algebra.names.column(expression::display(&partial, algebra.names), partial.ty());
                merged.push((function, partial, output));
                output
            }
        };
        let (rows_in_group, mut results) = (merge(Aggregate::SumCounts, measures[0].into()), vec![]);
        for ((output, call), partial, count) in itertools::izip!(&block.calls, partials, counts) {
            let mut result = Expr::from(merge(call.function.merge()?, partial));
            if call.function == Aggregate::Sum && call.is_subtractable() {
                let has_values = is_not_zero(merge(Aggregate::SumCounts, count));
                result = Expr::call(Function::Case, [has_values, result, Expr::Literal(Value::Null, call.ty)], call.ty);
            }
            results.push((*output, result));
        }
        let (input, arguments) = algebra.computed(rows, merged.iter().map(|it| it.1.clone()).collect());
        let call =
            |((function, _, output), argument)| AggregateCall { function, args: vec![argument], order: vec![], output };
        let (keys, calls) =
            (block.keys.iter().map(|it| it.0).collect_vec(), merged.into_iter().zip(arguments).map(call).collect());
        let exists = Vec::from_iter((!keys.is_empty()).then(|| is_not_zero(rows_in_group)));
        Some(map(filter(Logical::Aggregate { input: Box::new(input), keys, calls }, exists), results))
    }

    /// The columns that are `read` of the rollup and of its difference. `conditions` may read any key.
    fn groups(
        &self,
        whole: &mut Algebra,
        Available { definition, table, lag }: &Available,
        read: &[Column],
        conditions: Vec<Expr>,
        nets: bool,
    ) -> Option<Logical> {
        let under = |binding: Binding| conditions.iter().map(|it| substitute(it, &binding)).collect_vec();
        let scanned = self.columns.iter().map(|&it| whole.twin(it)).collect_vec();
        let stored = whole.stored(table, scanned.iter().copied().enumerate().collect());
        let stored =
            filter(stored, under(self.columns.iter().copied().zip(scanned.iter().map(|&it| it.into())).collect()));

        let wanted = self.columns.iter().positions(|it| read.contains(it)).collect_vec();
        let (keys, measures) = wanted.split_at(wanted.partition_point(|&at| at < definition.keys.len()));
        let on_bases = under(self.columns.iter().copied().zip(definition.keys.iter().cloned()).collect());
        let narrowed = Definition {
            conditions: [definition.conditions.clone(), on_bases].concat(),
            keys: keys.iter().map(|&at| definition.keys[at].clone()).collect(),
            measures: measures.iter().map(|&at| definition.measures[at - definition.keys.len()].clone()).collect(),
            ..Definition::clone(definition)
        };
        let mut algebra = Algebra { definition: &narrowed, bases: whole.bases, names: whole.names };
        let mut inputs = vec![(stored, wanted.iter().map(|&at| scanned[at]).collect())];
        if definition.relations.iter().any(|it| lag.of(it.table).rows() > 0) {
            inputs.push(algebra.difference(lag)?);
        }
        let (all, mut columns) = algebra.union(inputs);
        let all = if nets {
            let (parts, sums) = (columns.clone(), &mut columns[keys.len()..]);
            sums.iter_mut().for_each(|it| *it = algebra.twin(*it));
            filter(algebra.added_up((all, parts), sums), vec![is_not_zero(sums[0])])
        } else {
            all
        };
        Some(Logical::Union {
            inputs: vec![(all, columns)],
            columns: wanted.iter().map(|&at| self.columns[at]).collect(),
        })
    }
}

impl Partial {
    /// For the count of a sum's values.
    fn counting(&self) -> Self {
        match self {
            &Self::Stored { counted_by, .. } => Self::Stored { measure: counted_by, counted_by: 0 },
            Self::Constant(_) => self.clone(),
            Self::Case(arms, otherwise) => {
                Self::Case(arms.iter().map(|it| (it.0.clone(), it.1.counting())).collect(), otherwise.counting().into())
            }
        }
    }

    fn expr(&self, call: &Measure, measures: &[Column]) -> Expr {
        let case = |args: Vec<Expr>| Expr::call(Function::Case, args, call.ty);
        let rows = Expr::from(measures[0]);
        match self {
            &Self::Stored { measure, .. } => measures[measure].into(),
            Self::Constant(value) if call.function == Aggregate::Count => {
                case(vec![Expr::call(Function::IsNull, [value.clone()], Type::Boolean), bigint(0), rows])
            }
            Self::Constant(value) if call.function == Aggregate::Sum => {
                let rows = if call.ty == Type::BigInt { rows } else { cast(rows, Type::numeric(19, 0)) };
                Expr::call(Function::Multiply, [cast(value.clone(), call.ty), rows], call.ty)
            }
            Self::Constant(value) => cast(value.clone(), call.ty),
            Self::Case(arms, otherwise) => {
                let arms = arms.iter().flat_map(|(condition, result)| [condition.clone(), result.expr(call, measures)]);
                case(arms.chain([otherwise.expr(call, measures)]).collect())
            }
        }
    }
}
