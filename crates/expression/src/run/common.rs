//! Several expressions over one batch, in which a part that they have in common is computed once.
//!
//! The planner writes a subquery's computed column out wherever an aggregate or a branch reads it, and tools repeat
//! whole expressions. A part is computed ahead only if some expression computes it for every row anyway, so that raises
//! no new error. A volatile part is never shared, since each use has its own value.

use std::{cell::Cell, collections::HashMap};

use arrow::array::{ArrayRef, RecordBatch};
use model::{Column, ColumnId, Expr, Function, OnError, Result};

use super::{CompiledNode, Rows, spread};
use crate::{is_volatile, needs_guard, values_bytes, within_limit};

/// Each part is hashed with all that is in it, so very large expressions are left as they are.
const MOST_PARTS: usize = 20_000;

pub struct CompiledList {
    /// Each becomes one more column, for those after it.
    common: Vec<CompiledNode>,
    exprs: Vec<CompiledNode>,
}

#[derive(Default)]
struct Uses {
    count: usize,
    is_for_all_rows: bool,
    column: Option<Column>,
}

impl CompiledList {
    pub fn new(exprs: &[&Expr], input: &[Column]) -> Result<Self> {
        let (mut uses, mut parts) = (HashMap::new(), 0);
        exprs.iter().for_each(|expr| expr.walk(&mut |_| parts += 1));
        if parts <= MOST_PARTS {
            exprs.iter().for_each(|expr| count(expr, true, &mut uses));
        }
        uses.retain(|part, it| it.count > 1 && it.is_for_all_rows && !is_volatile(part));
        let (mut input, mut common) = (input.to_vec(), Vec::new());
        let exprs = Vec::from_iter(exprs.iter().map(|expr| shared(expr, &mut uses, &mut common)));
        input.extend(common.iter().map(|it| it.0));
        Ok(Self {
            common: common.iter().map(|it| CompiledNode::new(&it.1, &input)).collect::<Result<_>>()?,
            exprs: exprs.iter().map(|expr| CompiledNode::new(expr, &input)).collect::<Result<_>>()?,
        })
    }

    /// Gives `take` the value of each expression in turn. It need not be flat.
    pub fn evaluate(&self, batch: &RecordBatch, mut take: impl FnMut(ArrayRef) -> Result<()>) -> Result<()> {
        let evaluate = |node: &CompiledNode, columns: &[ArrayRef]| {
            spread(node.in_any_form(&Rows { columns, ..Rows::of(batch, &Cell::new(0)) })?, batch.num_rows())
        };
        let (mut columns, mut held_bytes) = (batch.columns().to_vec(), 0);
        for part in &self.common {
            columns.push(evaluate(part, &columns)?);
            held_bytes += values_bytes(&columns[columns.len() - 1]);
            // As within one expression.
            within_limit(held_bytes / 2)?;
        }
        self.exprs.iter().try_for_each(|expr| take(evaluate(expr, &columns)?))
    }
}

/// What lies within a repeated part is counted only once.
fn count<'a>(expr: &'a Expr, is_for_all_rows: bool, uses: &mut HashMap<&'a Expr, Uses>) {
    let Expr::Call { function, args, .. } = expr else { return };
    let own = uses.entry(expr).or_default();
    own.count += 1;
    own.is_for_all_rows |= is_for_all_rows;
    if own.count > 1 || matches!(function, Function::Later | Function::Tried(OnError::Keep | OnError::Restart)) {
        return;
    }
    for (at, arg) in args.iter().enumerate() {
        let is_guarded = match function {
            Function::Case | Function::Coalesce => at > 0,
            Function::And | Function::Or => needs_guard(arg),
            _ => false,
        };
        count(arg, is_for_all_rows && !is_guarded, uses);
    }
}

/// `expr`, with a column in place of each part in `uses`. Those that are new are added to `common`, inner ones first.
fn shared<'a>(expr: &'a Expr, uses: &mut HashMap<&'a Expr, Uses>, common: &mut Vec<(Column, Expr)>) -> Expr {
    let (Expr::Call { function, args, ty }, false) = (expr, uses.is_empty()) else { return expr.clone() };
    if let Some(column) = uses.get(expr).and_then(|it| it.column) {
        return column.into();
    }
    let args = args.iter().map(|arg| shared(arg, uses, common)).collect();
    let own = Expr::Call { function: *function, args, ty: *ty };
    let Some(uses) = uses.get_mut(expr) else { return own };
    // No query has so many columns.
    let column = *uses.column.insert(Column { id: ColumnId(u32::MAX - common.len() as u32), ty: *ty });
    common.push((column, own));
    column.into()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::Int32Array;
    use model::{Comparison, Type, Value};

    use super::*;

    #[test]
    fn a_part_is_shared_unless_all_its_uses_are_guarded() {
        let column = Column { id: ColumnId(0), ty: Type::Integer };
        let number = |value| Expr::Literal(Value::Int(value), Type::Integer);
        let binary = |function, a: &Expr, b: &Expr| Expr::call(function, [a.clone(), b.clone()], Type::Integer);
        let (x, batch) = (
            Expr::from(column),
            RecordBatch::try_from_iter([("x", Arc::new(Int32Array::from(vec![0, 3])) as _)]).unwrap(),
        );
        let (sum, quotient) = (binary(Function::Add, &x, &number(1)), binary(Function::Divide, &number(6), &x));
        let guarded = |otherwise| {
            let args = [x.clone().compare(Comparison::NotEqual, number(0)), quotient.clone(), otherwise];
            Expr::call(Function::Case, args, Type::Integer)
        };
        let exprs = [binary(Function::Multiply, &sum, &sum), guarded(sum.clone()), guarded(number(7))];
        let (list, mut values) = (CompiledList::new(&exprs.each_ref(), &[column]).unwrap(), Vec::new());
        let take = |array: ArrayRef| {
            values.push([0, 1].map(|row| Value::from_array(&array, row)));
            Ok(())
        };
        list.evaluate(&batch, take).unwrap();
        assert_eq!(values, [[1, 16], [1, 2], [7, 2]].map(|row| row.map(Value::Int)));
        // The sum, and the test for zero.
        assert_eq!(list.common.len(), 2);
    }
}
