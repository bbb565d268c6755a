//! The types of sums, and the last step of the aggregates that are made from simpler ones.

use model::{Accuracy, Expr, Numeric, Result, Type, Value};

use super::{call, conditional, numeric, undefined};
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

/// Beyond the places of a square, so that the variance of values that differ in their last place has digits left.
const VARIANCE_EXTRA_PLACES: u8 = 10;

/// The errors of so many terms stay below the smallest rounded value that is no error, so one such among zeros is never lost.
const MOST_ERRING_TERMS: i64 = 40_000;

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
    let quotient = call("/", vec![sum.clone(), count.clone()], environment)?;
    let Some(terms) = decimal::shape(sum.ty()).filter(|&terms| decimal::has_residues(terms)) else {
        return Ok(quotient);
    };
    // Each term may bring a rounding error, so their mean is known no better than one of them.
    let error = Expr::Literal(Value::Numeric(decimal::RESIDUE_UNITS.into()), Type::numeric(terms.scale, terms.scale));
    let count = call("least", vec![count, Expr::Literal(Value::Int(MOST_ERRING_TERMS), Type::BigInt)], environment)?;
    let bounds = vec![call("abs", vec![sum], environment)?, call("*", vec![error, count], environment)?];
    let zero = Expr::Literal(Value::Numeric(0), quotient.ty());
    conditional::case(vec![(call("<=", bounds, environment)?, zero)], Some(quotient), environment)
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
        // That of quotients must fit in a `numeric`, as they do.
        let wanted = if values.is_exact() { 2 * values.scale + VARIANCE_EXTRA_PLACES } else { 0 };
        let scale = scale.min(numeric::FLOATING_SCALE.max(wanted));
        (builtins::EXACT_VARIANCE, numeric::sized(2 * whole_digits, scale, Accuracy::Rounded))
    } else {
        (builtins::EXACT_DEVIATION, numeric::quotient(whole_digits, [values; 2]))
    };
    Ok(builtins::special(name, args, Type::Numeric(result)))
}
