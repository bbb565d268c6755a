//! Aggregates that PostgreSQL 15 lacks: `any_value`, `max_by`, `median` and the approximate ones.

use expression::Coercion;
use model::{Aggregate, Error, Expr, Float, Result, Type, Value};

use super::{
    QueryBinder,
    aggregate::{Finish, Recipe, is_number},
    clauses::Order,
    function::{Call, no_such_function},
    refuse,
    stored_types::declared_type,
};
use crate::lower::tree;

#[rustfmt::skip]
const NAMES: &[&str] = &[
    "any_value", "approx_count_distinct", "approx_quantile", "arg_max", "arg_min", "max_by", "median", "min_by",
];

pub fn is_summary(name: &str) -> bool {
    NAMES.contains(&name)
}

impl QueryBinder<'_> {
    /// None of them depends on the order of the rows: `any_value` is a minimum, and ties of `max_by` go to the greatest value.
    pub fn summary(&mut self, call: &Call, args: Vec<Expr>) -> Result<Recipe> {
        let name = call.name.as_str();
        self.require_version_9(name)?;
        refuse(&[(!call.order.is_empty(), &format!("ORDER BY in {name}"))])?;
        let recipe =
            |arg, function, name, ty, finish| Ok(Recipe { args: vec![arg], parts: vec![(function, name, ty)], finish });
        match (name, &args[..]) {
            ("any_value", [value]) => {
                let value = self.without_length(value.clone())?;
                recipe(value.clone(), Aggregate::Min, "any_value", value.ty(), Finish::AsItIs)
            }
            ("max_by" | "arg_max" | "min_by" | "arg_min", [value, key]) => {
                let (value, key) = (self.without_length(value.clone())?, self.typed(key.clone())?);
                let (function, name) =
                    if name.contains("max") { (Aggregate::Max, "max_by") } else { (Aggregate::Min, "min_by") };
                let finish = Finish::ValueOfKeyed(value.ty());
                recipe(expression::keyed_value(key, value)?, function, name, Type::Bytea, finish)
            }
            ("approx_count_distinct", [value]) => {
                let value = self.typed(value.clone())?;
                expression::require_order(value.ty())?;
                // Every row of a frame would need a sketch of its own. The exact count needs none.
                if call.over.is_some() {
                    return recipe(value, Aggregate::Count, "count", Type::BigInt, Finish::AsItIs);
                }
                let hash = expression::value_hash(value);
                recipe(hash, Aggregate::DistinctSketch, "distinct sketch", Type::Bytea, Finish::DistinctCount)
            }
            ("approx_quantile" | "median", _) if call.over.is_some() => {
                Err(Error::unsupported(format!("OVER with {name}")))
            }
            ("approx_quantile", [value, fractions]) if is_number(fractions.ty().scalar()) => {
                let ty = if value.ty() == Type::Unknown { Type::Double } else { value.ty() };
                refuse(&[(!is_number(ty), &format!("approx_quantile of type {ty}"))])?;
                let each = match fractions.ty() {
                    ty @ Type::Array(_) => expression::elements_of(
                        &self.constant(fractions.clone(), "the fractions of approx_quantile")?,
                        ty,
                    )?,
                    _ => vec![fractions.clone()],
                };
                let each = each.into_iter().map(|fraction| self.fraction(name, fraction)).collect::<Result<_>>()?;
                let finish = Finish::Quantiles { fractions: each, is_array: fractions.ty().is_array(), ty };
                let value = self.cast(value.clone(), Type::Double, Coercion::Implicit)?;
                recipe(value, Aggregate::QuantileSketch, "quantile sketch", Type::Bytea, finish)
            }
            _ => no_such_function(name, &args),
        }
    }

    /// A function's result has no declared length.
    fn without_length(&mut self, value: Expr) -> Result<Expr> {
        let value = self.typed(value)?;
        let ty = if value.ty().is_numeric() { value.ty() } else { value.ty().unmodified() };
        self.cast(value, ty, Coercion::Implicit)
    }

    /// As in DuckDB, it lies halfway between the two middle values where the type allows that, and is else the lower one.
    pub fn median(&mut self, call: &Call, level: usize, mut args: Vec<Expr>, filter: Option<Expr>) -> Result<Expr> {
        use Type::*;
        self.require_version_9("median")?;
        refuse(&[(call.distinct || !call.order.is_empty(), "DISTINCT or ORDER BY in median")])?;
        if args.len() != 1 {
            return no_such_function("median", &args);
        }
        let value = self.typed(args.remove(0))?;
        let ty = declared_type(value.ty().unrounded(), self.written_scale(call.args[0], &value));
        expression::require_order(ty)?;
        let expr = self.once(tree::when(filter.unwrap_or(Expr::TRUE), value));
        let half = Expr::Literal(Value::Float(Float(0.5)), Double);
        let order = Order { expr, descending: false, nulls_first: false };
        let name = match ty {
            SmallInt | Integer | BigInt | Interval | Time => "percentile_cont",
            Real | Double | Numeric(_) | LongNumeric | Date | Timestamp | TimestampTz => {
                let [low, high] = self.ends_of_percentile("median", level, order.expr, &half);
                let [low, high] = [low, high].map(|end| self.cast(end, ty, Coercion::Implicit));
                return expression::midpoint(low?, high?);
            }
            _ => "percentile_disc",
        };
        let median = self.ordered_set(name, level, vec![half], vec![order], None)?;
        if ty == Time { self.cast(median, ty, Coercion::Explicit) } else { Ok(median) }
    }
}
