//! UNION, INTERSECT and EXCEPT.

use expression::Coercion;
use itertools::{Itertools, izip};
use model::{
    Column, Error, Expr, Result, SortKey, SqlState, Type,
    logical::{JoinKind, Logical, WindowFunction},
};
use sqlparser::ast::{self, SetOperator, SetQuantifier};

use super::{QueryBinder, Rows, fail, row_order::RowOrder};
use crate::lower::{bigint, tree};

type Input = (Logical, Vec<Column>);

impl QueryBinder<'_> {
    pub fn set_expr(&mut self, body: &ast::SetExpr) -> Result<Rows> {
        match body {
            ast::SetExpr::Select(select) => self.select(select, &[]),
            ast::SetExpr::Query(query) => self.query(query),
            ast::SetExpr::Values(values) => self.values(values),
            ast::SetExpr::SetOperation { left, op, set_quantifier, right } => {
                let all = match set_quantifier {
                    SetQuantifier::All => true,
                    SetQuantifier::Distinct | SetQuantifier::None => false,
                    other => return Err(Error::unsupported(format!("{op} {other}"))),
                };
                let is_chain = matches!(**left, ast::SetExpr::SetOperation { .. });
                let (left, right) = (self.set_expr(left)?, self.set_expr(right)?);
                self.set_operation(*op, all, is_chain, left, right)
            }
            ast::SetExpr::Table(_) => fail(SqlState::SYNTAX_ERROR, "syntax error at or near \"TABLE\""),
            _ => Err(Error::unsupported("a write inside a query")),
        }
    }

    /// `is_chain` says that `left` is itself a set operation, with no clauses of its own.
    fn set_operation(&mut self, op: SetOperator, all: bool, is_chain: bool, left: Rows, right: Rows) -> Result<Rows> {
        if left.outputs.len() != right.outputs.len() {
            return fail(SqlState::SYNTAX_ERROR, format!("each {op} query must have the same number of columns"));
        }
        let names = left.outputs.iter().map(|(name, _)| name.clone()).collect_vec();
        let types = izip!(&left.outputs, &right.outputs)
            .map(|((_, a), (_, b))| expression::common_type_of([a, b], &self.environment));
        let types = types.collect::<Result<Vec<_>>>()?;
        types.iter().filter(|_| !all || op != SetOperator::Union).try_for_each(|&ty| expression::require_order(ty))?;
        let scale = |((_, a), (_, b)): (&(String, Expr), &(String, Expr))| {
            self.scale_of(a).filter(|&own| Some(own) == self.scale_of(b) && a.ty() == b.ty())
        };
        let scales = izip!(&left.outputs, &right.outputs).map(scale).collect();
        let orders = [left.order.clone(), right.order.clone()];
        let (left, right) = (self.with_types(left, &types)?, self.with_types(right, &types)?);
        let sources = izip!(&left.1, &right.1).map(|(&a, &b)| [a.into(), b.into()]).collect_vec();
        let mut order = RowOrder::default();
        let (plan, columns) = match op {
            SetOperator::Union => {
                let columns = izip!(&names, types).map(|(name, ty)| self.builder.names.column(name, ty)).collect_vec();
                let inputs;
                (inputs, order) = match all {
                    true => self.one_after_the_other(is_chain, left, right, orders),
                    false => ([left, right].into_iter().flat_map(branches).collect(), order),
                };
                (Logical::Union { inputs, columns: columns.iter().copied().chain(order.columns()).collect() }, columns)
            }
            SetOperator::Intersect => self.matching(JoinKind::Semi, all, left, right),
            SetOperator::Except | SetOperator::Minus => self.matching(JoinKind::Anti, all, left, right),
        };
        izip!(sources, &columns).for_each(|(sides, column)| self.builder.pass_on_collation(&sides, *column));
        let mut plan = if all { plan } else { tree::distinct(plan, columns.clone()) };
        let mut outputs = izip!(names, columns.into_iter().map(Into::into)).collect_vec();
        self.note_scales(&mut plan, &mut outputs, scales);
        Ok(Rows { plan, outputs, order })
    }

    fn with_types(&mut self, Rows { mut plan, outputs, .. }: Rows, types: &[Type]) -> Result<Input> {
        let exprs = izip!(outputs, types).map(|((_, expr), ty)| self.cast(expr, *ty, Coercion::Implicit));
        let exprs = exprs.collect::<Result<_>>()?;
        let columns = self.compute(&mut plan, exprs)?;
        Ok((plan, columns))
    }

    /// The inputs of a UNION ALL, with more columns that sort them one after the other, and each in its own order.
    ///
    /// The first is the number of the input. So the others only ever compare rows of one input, and inputs can share them.
    fn one_after_the_other(
        &mut self,
        is_chain: bool,
        left: Input,
        right: Input,
        orders: [RowOrder; 2],
    ) -> (Vec<Input>, RowOrder) {
        let [left_order, right_order] = orders.each_ref().map(|order| order.breaking_ties_of(&[]));
        let left_keys = left_order.iter().map(|key| key.column).collect_vec();
        let (mut inputs, mut keys) = (Vec::new(), Vec::new());
        match left {
            // A chain of them stays one union.
            (Logical::Union { inputs: earlier, columns }, wanted)
                if is_chain && !left_keys.is_empty() && columns == [wanted.as_slice(), &left_keys].concat() =>
            {
                (inputs, keys) = (earlier, left_order);
            }
            left => {
                let column = self.builder.names.column("input", Type::BigInt);
                keys.push(SortKey { column, descending: false, nulls_first: false });
                self.append_sorted(&mut inputs, &mut keys, left, &left_order);
            }
        }
        self.append_sorted(&mut inputs, &mut keys, right, &right_order);
        (inputs, RowOrder::of_union(keys, &orders))
    }

    /// Puts each key of `order` into the next of the union's `keys` that is like it. The others are NULL for this input.
    fn append_sorted(&mut self, inputs: &mut Vec<Input>, keys: &mut Vec<SortKey>, input: Input, order: &[SortKey]) {
        let kind = |key: &SortKey| (key.column.ty, key.descending, key.nulls_first);
        let (mut values, mut order) = (vec![bigint(inputs.len() as u64)], order.iter().peekable());
        for key in &keys[1..] {
            let own = order.next_if(|own| kind(own) == kind(key));
            values.push(own.map_or(tree::null(key.column.ty), |own| own.column.into()));
        }
        let padding = order.clone().map(|own| tree::null(own.column.ty)).collect_vec();
        for (plan, columns) in inputs.iter_mut().filter(|_| !padding.is_empty()) {
            columns.extend(self.builder.compute(plan, padding.clone()));
        }
        for own in order {
            keys.push(SortKey { column: self.builder.twin(own.column), ..*own });
            values.push(own.column.into());
        }
        let (mut plan, mut columns) = input;
        columns.extend(self.builder.compute(&mut plan, values));
        inputs.push((plan, columns));
    }

    /// With ALL, the copies of each row are numbered on both sides. Of m copies on the left and n on the right,
    /// min(m, n) then have a match and m - n have none, which is what INTERSECT ALL and EXCEPT ALL ask for.
    fn matching(&mut self, kind: JoinKind, all: bool, (mut left, columns): Input, (mut right, others): Input) -> Input {
        let mut known = self.builder.never_null(&left);
        known.extend(self.builder.never_null(&right));
        let same = |(a, b): (&Column, &Column)| tree::same(*a, *b, known.contains(a) || known.contains(b));
        let mut on = izip!(&columns, &others).map(same).collect_vec();
        if all {
            let own = self.builder.number(&mut left, WindowFunction::RowNumber, columns.clone(), Vec::new());
            let other = self.builder.number(&mut right, WindowFunction::RowNumber, others, Vec::new());
            on.push(tree::same(own, other, true));
        }
        (tree::join(kind, left, right, on), columns)
    }
}

/// The inputs of a union that removes duplicates. A chain of unions is one, and no input needs to remove its own.
fn branches((plan, wanted): Input) -> Vec<Input> {
    match plan {
        Logical::Union { inputs, columns } if columns.starts_with(&wanted) => {
            inputs.into_iter().map(|(input, own)| (input, own[..wanted.len()].to_vec())).collect()
        }
        Logical::Aggregate { input, keys, calls } if calls.is_empty() && keys == wanted && !keys.is_empty() => {
            branches((*input, wanted))
        }
        plan => vec![(plan, wanted)],
    }
}
