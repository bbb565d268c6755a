//! The types of sums, and the last step of the aggregates that are made from simpler ones.

use model::{Expr, Function, Numeric, Result, Type, Value};

use super::{ANY_NUMERIC, call, numeric, undefined};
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

/// A variance is a square, and is computed in doubles: it needs more digits before the point, and has fewer after it.
const VARIANCE: Type = Type::Numeric(Numeric { precision: MAX_DIGITS, scale: 14, floating: true });

/// The output type of `Aggregate::Sum` over a column of this type.
pub fn sum_type(input: Type) -> Result<Type> {
    match input {
        Type::SmallInt | Type::Integer => Ok(Type::BigInt),
        Type::BigInt => Ok(Type::numeric(MAX_DIGITS, 0)),
        Type::Numeric(numeric) => Ok(Type::Numeric(Numeric { precision: MAX_DIGITS, ..numeric })),
        Type::Real | Type::Double | Type::Interval => Ok(input),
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

/// Finishes a variance or a standard deviation from `Aggregate::Moments`. `input` is the type of the user's argument.
pub fn spread(kind: Spread, moments: Expr, input: Type) -> Result<Expr> {
    let environment = &Environment::default();
    let of_sample = matches!(kind, Spread::VarianceOfSample | Spread::DeviationOfSample);
    let args = vec![moments, Expr::Literal(Value::Boolean(of_sample), Type::Boolean)];
    let variance = builtins::special(builtins::VARIANCE, args, Type::Double);
    let (result, exact_type) = match kind {
        Spread::VarianceOfSample | Spread::VarianceOfPopulation => (variance, VARIANCE),
        _ => (call("sqrt", vec![variance], environment)?, ANY_NUMERIC),
    };
    match decimal::shape(input) {
        Some(_) => Ok(Expr::call(Function::Cast, [result], exact_type)),
        None => Ok(result),
    }
}
