//! The types of sums, and the last step of the aggregates that are made from simpler ones.

use model::{Expr, Result, Type, Value};

use super::{call, numeric, undefined};
use crate::{
    Environment, builtins,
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
