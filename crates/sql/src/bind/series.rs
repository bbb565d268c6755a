//! `generate_series`, whose arguments must be constants.

use expression::Coercion;
use itertools::Itertools;
use model::{
    Column, Error, Expr, Result, SqlState, Type, Value,
    logical::{Logical, Series, WindowFunction},
    long_numeric,
};
use sqlparser::ast;

use super::{
    Binder, RowOrder,
    deferred::Work,
    expr::{quoted, unnested},
    fail,
    function::{no_such_function, plain_call},
    query::Order,
    refuse,
    scope::Clause,
};
use crate::{
    limits::MAX_LISTED_SERIES_ROWS,
    lower::{Question, Subquery, tree},
    parse::{BETWEEN_SYMMETRIC, NOT_BETWEEN_SYMMETRIC},
};

const UNUSED: &str = "a generate_series whose values are not used";

impl Binder<'_> {
    pub fn series_in_select_list(&mut self, args: Vec<Expr>) -> Result<Expr> {
        let block = self.block();
        refuse(&[
            (block.clause != Clause::Output, "generate_series outside FROM and the select list"),
            (std::mem::replace(&mut block.has_series, true), "more than one generate_series in a select list"),
        ])?;
        let (plan, column, falling) = self.series("generate_series", args)?;
        Ok(self.defer("generate_series", Work::Series { plan, column, falling }))
    }

    pub fn has_series(&self, expr: &Expr) -> bool {
        self.placeholders(expr).iter().any(|placeholder| match &self.deferred[placeholder].work {
            Work::Series { .. } => true,
            Work::Once(inner) | Work::Subquery(Subquery { question: Question::Any(inner), .. }) => {
                self.has_series(inner)
            }
            Work::Subquery(_) => false,
        })
    }

    /// Prepares `plan` for the series of its select list, if it has one, and gives columns that tell its rows apart.
    /// Those that the list shows are enough, unless rows `may_look_alike`.
    pub fn repeated_by_series(
        &mut self,
        plan: &mut Logical,
        outputs: &[(String, Expr)],
        order: &[Order],
        may_look_alike: bool,
    ) -> Result<Vec<Column>> {
        if !self.block().has_series {
            return Ok(Vec::new());
        }
        // PostgreSQL simplifies `generate_series(1, 3) + NULL` to one NULL, but not every expression that we simplify.
        let is_lost = |expr: &Expr| self.has_series(expr) && !self.has_series(&expression::fold(expr.clone()));
        let mut exprs = outputs.iter().map(|(_, expr)| expr).chain(order.iter().map(|key| &key.expr));
        refuse(&[(exprs.any(is_lost), UNUSED)])?;
        let is_pending = self.block().series_order.is_none();
        let present = tree::delivered(plan);
        let read = outputs.iter().flat_map(|(_, output)| self.reads(output));
        let mut shown = read.filter(|it| present.contains(it)).unique().collect_vec();
        if may_look_alike && is_pending {
            // The planner drops this number unless something depends on the order.
            shown.push(self.builder.number(plan, WindowFunction::RowNumber, shown.clone(), Vec::new()));
        }
        Ok(shown)
    }

    /// The order of a SELECT's rows, and then that in which the series of its select list repeats each of them.
    /// Rows that `order` leaves tied are told apart by the `repeated` columns, so that the copies of each stay together.
    pub fn with_series_order(&mut self, plan: &Logical, order: RowOrder, repeated: Vec<Column>) -> Result<RowOrder> {
        let present = tree::delivered(plan);
        let repeated = repeated.into_iter().filter(|column| present.contains(column));
        let rows =
            repeated.fold(RowOrder::default(), |rows, column| rows.joined(RowOrder::as_generated(column, false)));
        let block = self.block();
        refuse(&[(block.has_series && block.series_order.is_none(), UNUSED)])?;
        Ok(match block.series_order.take() {
            Some(series) if series.columns().all(|it| present.contains(&it) && !order.columns().contains(&it)) => {
                order.repeated(rows.joined(series))
            }
            _ => order,
        })
    }

    /// The rows, their column, and whether its values fall.
    pub fn series(&mut self, name: &str, mut args: Vec<Expr>) -> Result<(Logical, Column, bool)> {
        use Type::*;
        let types = args.iter().map(|arg| arg.ty().unrounded()).collect_vec();
        let ends = expression::common_type(types.get(..2).unwrap_or_default());
        let (ty, step_type) = match (ends, expression::common_type_of(&args, &self.environment), &types[..]) {
            (_, Ok(SmallInt | Integer), [_, _] | [_, _, _]) => (Integer, Integer),
            (_, Ok(BigInt), [_, _] | [_, _, _]) => (BigInt, BigInt),
            (_, Ok(ty @ (Numeric(_) | LongNumeric)), [_, _] | [_, _, _]) => (ty, LongNumeric),
            (Ok(Timestamp), _, [_, _, Interval | Unknown]) => (Timestamp, Interval),
            (Ok(Date | TimestampTz), _, [_, _, Interval | Unknown]) | (_, _, [Unknown, Unknown, Interval]) => {
                (TimestampTz, Interval)
            }
            _ => return no_such_function("generate_series", &args),
        };
        if args.len() == 2 {
            args.push(quoted("1"));
        }
        let mut values = Vec::new();
        for (arg, ty) in args.into_iter().zip([ty, ty, step_type]) {
            let arg = self.cast(arg, ty, Coercion::Implicit)?;
            values.push(self.constant(arg, "an argument of generate_series")?);
        }
        let column = self.builder.names.column(name, ty);
        if values.contains(&Value::Null) {
            return Ok((Logical::Values { columns: vec![column], rows: Vec::new() }, column, false));
        }
        let (step, zero) =
            (Expr::Literal(values[2].clone(), step_type), self.cast(quoted("0"), step_type, Coercion::Implicit)?);
        let mut step_is = |operator| {
            Ok::<_, Error>(self.evaluate(operator, step.clone(), zero.clone(), Boolean)? == Value::Boolean(true))
        };
        let (rising, falling) = (step_is(">")?, step_is("<")?);
        if !rising && !falling {
            return fail(SqlState::INVALID_PARAMETER_VALUE, "step size cannot equal zero");
        }
        if let (Integer | BigInt, &[Value::Int(start), Value::Int(stop), Value::Int(step)]) = (ty, &values[..]) {
            return Ok((Logical::Series(Series { column, start, stop, step }), column, falling));
        }
        // Each value comes from the one before, since a month is not always as long.
        let (mut rows, mut next, stop) = (Vec::new(), values[0].clone(), &values[1]);
        let order = |next: &Value| match (next, stop) {
            (Value::LongNumeric(next), Value::LongNumeric(stop)) => {
                long_numeric::key(next).cmp(long_numeric::key(stop))
            }
            _ => next.cmp(stop),
        };
        while if rising { order(&next).is_le() } else { order(&next).is_ge() } {
            self.series_rows += 1;
            let too_long = self.series_rows > MAX_LISTED_SERIES_ROWS;
            refuse(&[(too_long, "so long a series of anything but integers")])?;
            self.write_out(expression::text_bytes(&next))?;
            rows.push(vec![next.clone()]);
            next = self.evaluate("+", Expr::Literal(next, ty), step.clone(), ty)?;
        }
        Ok((Logical::Values { columns: vec![column], rows }, column, falling))
    }

    fn evaluate(&mut self, operator: &str, left: Expr, right: Expr, ty: Type) -> Result<Value> {
        let result = self.call(operator, vec![left, right])?;
        // The step past the end of a series may have one digit more than the series' type.
        let ty = if let Type::Numeric(numeric) = ty { Type::numeric(38, numeric.scale) } else { ty };
        expression::evaluate_constant(&self.cast(result, ty, Coercion::Assignment)?)
    }
}

/// `expr` contains a series. PostgreSQL allows that only where every operand is always evaluated, and evaluated once.
pub fn check_takes_series(expr: &ast::Expr) -> Result<()> {
    use ast::{BinaryOperator as Op, Expr as E};
    let is_row = |side| matches!(unnested(side), E::Tuple(_)) || plain_call(unnested(side), "row").is_some();
    let is_conditional = matches!(expr, E::Case { .. }) || plain_call(expr, "coalesce").is_some();
    refuse(&[(is_conditional, "generate_series inside CASE or coalesce")])?;
    let is_condition = match expr {
        E::BinaryOp { op: Op::And | Op::Or, .. } => true,
        E::BinaryOp { op: Op::Custom(name), .. } => name == BETWEEN_SYMMETRIC || name == NOT_BETWEEN_SYMMETRIC,
        E::UnaryOp { op: ast::UnaryOperator::Not, .. } | E::Between { .. } | E::InSubquery { .. } => true,
        E::IsTrue(_) | E::IsNotTrue(_) | E::IsFalse(_) | E::IsNotFalse(_) | E::IsUnknown(_) | E::IsNotUnknown(_) => {
            true
        }
        E::AnyOp { right, .. } | E::AllOp { right, .. } => matches!(unnested(right), E::Subquery(_)),
        E::BinaryOp { left, .. } | E::IsDistinctFrom(left, _) | E::IsNotDistinctFrom(left, _) => is_row(left),
        E::InList { expr, list, .. } => {
            // A list of constants is one operation. PostgreSQL's answer for any other depends on what it reads.
            let is_listed = !is_row(expr) && list.iter().all(|item| matches!(item, E::Value(_))) && list.len() > 1;
            return refuse(&[(!is_listed, "generate_series with IN, unless the list has several constants,")]);
        }
        _ => false,
    };
    match is_condition {
        true => fail(SqlState::DATATYPE_MISMATCH, "the argument of a condition must not return a set"),
        false => Ok(()),
    }
}
