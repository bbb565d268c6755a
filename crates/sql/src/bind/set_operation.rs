//! UNION, INTERSECT and EXCEPT.

use expression::Coercion;
use itertools::{Itertools, izip};
use model::{
    Column, Error, Result, SqlState, Type,
    logical::{JoinKind, Logical, WindowFunction},
};
use sqlparser::ast::{self, SetOperator, SetQuantifier};

use super::{Binder, Rows, fail};
use crate::lower::tree;

type Input = (Logical, Vec<Column>);

impl Binder<'_> {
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
                let (left, right) = (self.set_expr(left)?, self.set_expr(right)?);
                self.set_operation(*op, all, left, right)
            }
            ast::SetExpr::Table(_) => fail(SqlState::SYNTAX_ERROR, "syntax error at or near \"TABLE\""),
            _ => Err(Error::unsupported("a write inside a query")),
        }
    }

    fn set_operation(&mut self, op: SetOperator, all: bool, left: Rows, right: Rows) -> Result<Rows> {
        if left.outputs.len() != right.outputs.len() {
            return fail(SqlState::SYNTAX_ERROR, format!("each {op} query must have the same number of columns"));
        }
        let names = left.outputs.iter().map(|(name, _)| name.clone()).collect_vec();
        let types =
            izip!(&left.outputs, &right.outputs).map(|((_, a), (_, b))| expression::common_type(&[a.ty(), b.ty()]));
        let types = types.collect::<Result<Vec<_>>>()?;
        let (left, right) = (self.with_types(left, &types)?, self.with_types(right, &types)?);
        let (plan, columns) = match op {
            SetOperator::Union => {
                let columns = izip!(&names, types).map(|(name, ty)| self.builder.names.column(name, ty)).collect_vec();
                let inputs = [left, right].into_iter().flat_map(|input| branches(input, all)).collect();
                (Logical::Union { inputs, columns: columns.clone() }, columns)
            }
            SetOperator::Intersect => self.matching(JoinKind::Semi, all, left, right),
            SetOperator::Except | SetOperator::Minus => self.matching(JoinKind::Anti, all, left, right),
        };
        let plan = if all { plan } else { tree::distinct(plan, columns.clone()) };
        Ok(Rows { plan, outputs: izip!(names, columns.into_iter().map(Into::into)).collect(), order: Vec::new() })
    }

    fn with_types(&mut self, Rows { mut plan, outputs, .. }: Rows, types: &[Type]) -> Result<Input> {
        let exprs = izip!(outputs, types).map(|((_, expr), ty)| self.cast(expr, *ty, Coercion::Implicit));
        let exprs = exprs.collect::<Result<_>>()?;
        let columns = self.compute(&mut plan, exprs)?;
        Ok((plan, columns))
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

/// A chain of unions is one union, and under one that removes duplicates no input needs to.
fn branches((plan, wanted): Input, all: bool) -> Vec<Input> {
    match plan {
        Logical::Union { inputs, columns } if columns == wanted => inputs,
        Logical::Aggregate { input, keys, calls } if !all && calls.is_empty() && keys == wanted && !keys.is_empty() => {
            branches((*input, wanted), all)
        }
        plan => vec![(plan, wanted)],
    }
}
