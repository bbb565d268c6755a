//! The types of sums, and the last step of the aggregates that are made from simpler ones.

use model::{Accuracy, Expr, Numeric, Result, Type, Value};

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

/// A variance is a square, so it needs more digits before the point than a quotient does. This leaves it 24.
const LEAST_VARIANCE_SCALE: u8 = 14;

/// The output type of `Aggregate::Sum` over a column of this type.
pub fn sum_type(input: Type) -> Result<Type> {
    match input {
        Type::SmallInt | Type::Integer => Ok(Type::BigInt),
        Type::BigInt => Ok(Type::numeric(MAX_DIGITS, 0)),
        Type::Numeric(numeric) => {
            Ok(Type::Numeric(Numeric { precision: MAX_DIGITS, accuracy: numeric.accuracy.of_sum(), ..numeric }))
        }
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

/// Finishes a variance or a standard deviation. `input` is the type of the user's argument. If that is a float, `state`
/// comes from `Aggregate::Moments`, and else from `Aggregate::PowerSums`.
pub fn spread(kind: Spread, state: Expr, input: Type) -> Result<Expr> {
    let of_sample = matches!(kind, Spread::VarianceOfSample | Spread::DeviationOfSample);
    let is_variance = matches!(kind, Spread::VarianceOfSample | Spread::VarianceOfPopulation);
    let mut args = vec![state, Expr::Literal(Value::Boolean(of_sample), Type::Boolean)];
    let Some(values) = decimal::shape(input) else {
        let variance = builtins::special(builtins::VARIANCE, args, Type::Double);
        return if is_variance { Ok(variance) } else { call("sqrt", vec![variance], &Environment::default()) };
    };
    args.push(Expr::Literal(Value::Int(values.scale.into()), Type::Integer));
    // Two values can lie twice as far apart as either lies from zero.
    let whole_digits = numeric::whole(values) + 1;
    let (name, result) = if is_variance {
        let scale = MAX_DIGITS.saturating_sub(2 * whole_digits).max(LEAST_VARIANCE_SCALE);
        (
            builtins::EXACT_VARIANCE,
            numeric::sized(
                2 * whole_digits,
                scale.min(numeric::MOST_FLOATING_SCALE + 2 * values.scale),
                Accuracy::Rounded,
            ),
        )
    } else {
        (builtins::EXACT_DEVIATION, numeric::quotient(whole_digits, [values; 2]))
    };
    Ok(builtins::special(name, args, Type::Numeric(result)))
}
