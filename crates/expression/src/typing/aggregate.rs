//! The types of sums, and the last step of the aggregates that are made from simpler ones.

use model::{Expr, Result, Type, Value};

use super::{Coercion, call, case, cast, integer, numeric, require_order, sortable_letter, undefined};
use crate::{
    Environment, builtins,
    comoments::STATISTICS,
    decimal::{self, MAX_DIGITS},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Spread {
    VarianceOfSample,
    VarianceOfPopulation,
    DeviationOfSample,
    DeviationOfPopulation,
}

/// The type in which `sum` and `avg` take a column of this type. Many places leave 128 bits little room for a sum.
pub fn summand_type(input: Type) -> Type {
    match input {
        Type::Numeric(terms) if numeric::result_type(MAX_DIGITS, terms.scale) == Type::LongNumeric => Type::LongNumeric,
        _ => input,
    }
}

/// The output type of `Aggregate::Sum` over a column of this type.
pub fn sum_type(input: Type) -> Result<Type> {
    match input {
        Type::SmallInt | Type::Integer => Ok(Type::BigInt),
        Type::BigInt => Ok(Type::numeric(MAX_DIGITS, 0)),
        Type::Numeric(numeric) => Ok(Type::numeric(MAX_DIGITS, numeric.scale)),
        Type::LongNumeric | Type::Real | Type::Double | Type::Interval => Ok(input),
        _ => Err(undefined("sum", &[input])),
    }
}

/// Finishes `avg` from a sum and a count. The average of reals is taken over doubles: cast them before the sum.
pub fn average(sum: Expr, count: Expr) -> Result<Expr> {
    let environment = &Environment::default();
    let count = call("nullif", vec![count, Expr::Literal(Value::Int(0), Type::BigInt)], environment)?;
    let sum = if decimal::shape(sum.ty()).is_some() { numeric::own(sum, environment)? } else { sum };
    call("/", vec![sum, count], environment)
}

/// Finishes a variance or a standard deviation. `input` is the type of the user's argument. If that is a float, `state`
/// comes from `Aggregate::Moments`, and else from `Aggregate::PowerSums` or `LongPowerSums`.
pub fn spread(kind: Spread, state: Expr, input: Type) -> Result<Expr> {
    let of_sample = matches!(kind, Spread::VarianceOfSample | Spread::DeviationOfSample);
    let is_variance = matches!(kind, Spread::VarianceOfSample | Spread::VarianceOfPopulation);
    let mut args = vec![state, Expr::Literal(Value::Boolean(of_sample), Type::Boolean)];
    if matches!(input, Type::Real | Type::Double) {
        let variance = builtins::special(builtins::VARIANCE, args, Type::Double);
        return if is_variance { Ok(variance) } else { call("sqrt", vec![variance], &Environment::default()) };
    }
    args.push(Expr::Literal(Value::Boolean(!is_variance), Type::Boolean));
    args.extend(decimal::shape(input).map(|values| Expr::Literal(Value::Int(values.scale.into()), Type::Integer)));
    let name = if input == Type::LongNumeric { builtins::LONG_SPREAD } else { builtins::EXACT_SPREAD };
    Ok(builtins::special(name, args, Type::LongNumeric))
}

/// Whether `paired_statistic` knows this aggregate.
pub fn is_paired_statistic(name: &str) -> bool {
    STATISTICS.iter().any(|(known, _)| *known == name)
}

/// The argument of `Aggregate::CoMoments`, from two doubles. It is NULL if either is.
pub fn pair(doubles: Vec<Expr>) -> Expr {
    builtins::special(builtins::PAIR, doubles, Type::Bytea)
}

/// Finishes `corr` or one of its family, from the result of `Aggregate::CoMoments`.
pub fn paired_statistic(name: &str, state: Expr) -> Result<Expr> {
    let which = STATISTICS.iter().position(|(known, _)| *known == name);
    let which = which.ok_or_else(|| undefined(name, &[Type::Double; 2]))?;
    let args = vec![state, Expr::Literal(Value::Int(which as i64), Type::Integer)];
    Ok(builtins::special(builtins::PAIRED_STATISTIC, args, Type::Double))
}

/// Finishes `percentile_cont`, from the doubles or intervals of the rows on either side of `position`.
pub fn interpolate([from, to]: [Expr; 2], position: Expr) -> Result<Expr> {
    let environment = &Environment::default();
    let apply = |operator, left, right| call(operator, vec![left, right], environment);
    let floor = call("floor", vec![position.clone()], environment)?;
    let share = apply("-", position.clone(), floor.clone())?;
    let between = match from.ty() {
        // Unlike the operators, PostgreSQL's percentile raises no overflow or underflow.
        Type::Double => builtins::special(builtins::INTERPOLATE, vec![from.clone(), to, share], Type::Double),
        _ => apply("+", apply("*", apply("-", to, from.clone())?, share)?, from.clone())?,
    };
    case(vec![(apply("=", position, floor)?, from)], Some(between), environment)
}

/// The argument of `max_by`: bytes that sort by `key`, and then by `value`. It is NULL if either is.
pub fn keyed_value(key: Expr, value: Expr) -> Result<Expr> {
    require_order(key.ty())?;
    Ok(builtins::special("keyed_value", vec![sortable_letter(key)?, value], Type::Bytea))
}

pub fn value_of_keyed(keyed: Expr, ty: Type) -> Expr {
    builtins::special("value_of_keyed", vec![keyed], ty)
}

/// The argument of `Aggregate::DistinctSketch`.
pub fn value_hash(value: Expr) -> Expr {
    builtins::special("value_hash", vec![value], Type::BigInt)
}

pub fn count_from_sketch(sketch: Expr) -> Expr {
    builtins::special("count_from_sketch", vec![sketch], Type::BigInt)
}

/// Finishes `approx_quantile` of numbers of the type `ty`.
pub fn quantile_from_sketch(sketch: Expr, fraction: Expr, ty: Type) -> Result<Expr> {
    let environment = &Environment::default();
    let double = builtins::special("quantile_from_sketch", vec![sketch, fraction], Type::Double);
    match ty {
        Type::BigInt => Ok(builtins::special("nearest_bigint", vec![double], ty)),
        // A cast to numeric keeps only 15 digits, where the text has all. A double may round to one more digit than the type has.
        Type::Numeric(_) | Type::LongNumeric => {
            let digits = cast(double, Type::Text, Coercion::Explicit, environment)?;
            let long = cast(digits, Type::LongNumeric, Coercion::Explicit, environment)?;
            let Type::Numeric(numeric) = ty else { return Ok(long) };
            call("round", vec![long, integer(numeric.scale.into())], environment)
        }
        _ => cast(double, ty, Coercion::Explicit, environment),
    }
}

/// Finishes `median` of floats, numerics, dates or timestamps. A numeric with a declared scale is cut to that.
pub fn midpoint(low: Expr, high: Expr) -> Result<Expr> {
    let (environment, ty) = (&Environment::default(), low.ty().unrounded());
    let to = |expr, ty| cast(expr, ty, Coercion::Explicit, environment);
    if matches!(ty, Type::Real | Type::Double) {
        return to(float_midpoint([to(low, Type::Double)?, to(high, Type::Double)?])?, ty);
    } else if !ty.is_numeric() {
        let ty = if ty == Type::Date { Type::Timestamp } else { ty };
        return Ok(builtins::special("time_midpoint", vec![to(low, ty)?, to(high, ty)?], ty));
    }
    let (low, high) = (to(low, Type::LongNumeric)?, to(high, Type::LongNumeric)?);
    let sum = call("+", vec![low.clone(), high.clone()], environment)?;
    let middle = call("*", vec![sum, super::number_literal("0.5")?], environment)?;
    match ty {
        Type::Numeric(numeric) => to(call("trunc", vec![middle, integer(numeric.scale.into())], environment)?, ty),
        _ => case(vec![(call("=", vec![low.clone(), high], environment)?, low)], Some(middle), environment),
    }
}

/// The distance between the two is of no use if it is infinite.
fn float_midpoint([low, high]: [Expr; 2]) -> Result<Expr> {
    let environment = &Environment::default();
    let apply = |name, args: &[&Expr]| call(name, args.iter().copied().cloned().collect(), environment);
    let double = |value| Expr::Literal(Value::Float(model::Float(value)), Type::Double);
    let halfway =
        |from, to: &Expr| builtins::special(builtins::INTERPOLATE, vec![from, to.clone(), double(0.5)], Type::Double);
    let is_huge = |end| apply(">", &[&apply("abs", &[end])?, &double(f64::MAX / 2.0)]);
    let sum_of_halves = apply("+", &[&halfway(double(0.0), &low), &halfway(double(0.0), &high)])?;
    let branches = vec![
        (apply("=", &[&low, &high])?, low.clone()),
        (apply("or", &[&is_huge(&low)?, &is_huge(&high)?])?, sum_of_halves),
    ];
    case(branches, Some(halfway(low, &high)), environment)
}
