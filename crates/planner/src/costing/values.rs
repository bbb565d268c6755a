//! How many values an expression has, where it keeps only a part of what it reads.
//!
//! Charts group by months, by hours of the day and by the labels of a `CASE`. Taken for as many as their sources' values,
//! those would keep the rows from being aggregated before they move.

use expression::{TimeGrain, keeps_values_apart, time_grain};
use model::{Expr, Function, Physical, Type};

use crate::costing::estimate::Estimate;

const DAY_MICROS: f64 = 86_400e6;

/// How far times are taken to reach when no statistics tell.
const USUAL_DAYS: f64 = 3653.0;

impl Estimate {
    /// None if its text does not tell.
    pub fn most_values(&self, expr: &Expr) -> Option<f64> {
        let Expr::Call { function, args, .. } = expr else { return matches!(expr, Expr::Literal(..)).then_some(1.0) };
        let periods = |time: &Expr, days: f64| (self.days_of(time).unwrap_or(USUAL_DAYS) / days).ceil() + 1.0;
        match (time_grain(expr), function) {
            (Some((TimeGrain::Days(days), time)), _) => Some(periods(time, days)),
            (Some((TimeGrain::OneOf(count), _)), _) => Some(count),
            (_, Function::Case) => {
                args.iter().skip(1).step_by(2).chain(args.last()).map(|result| self.most_values(result)).sum()
            }
            _ if expression::is_volatile(expr) => None,
            _ => args.iter().map(|arg| self.most_values(arg)).product(),
        }
        .into_iter()
        .chain(time_grain(expr).and_then(|(_, time)| self.most_values(time)))
        .reduce(f64::min)
    }

    /// From the first to the last of these dates or timestamps.
    fn days_of(&self, time: &Expr) -> Option<f64> {
        let [column] = time.columns()[..] else { return None };
        let width = Some(self.of(column).span.width()).filter(|width| width.is_finite())?;
        match column.ty.physical() {
            Physical::Days => Some(width),
            Physical::Timestamp { .. } => Some(width / DAY_MICROS),
            _ => None,
        }
    }
}

/// Whether a text or a number is cut or classified, so that it may have far fewer values than what it is made from.
pub fn may_merge_values(expr: &Expr) -> bool {
    let mut merges = false;
    expr.walk(&mut |part| {
        merges |= match part {
            Expr::Call { function: Function::Builtin(id), .. } => !keeps_values_apart(*id),
            Expr::Call { function: Function::Case, .. } => true,
            Expr::Call { function: Function::Divide, ty, .. } => matches!(ty, Type::Integer | Type::BigInt),
            _ => false,
        }
    });
    merges
}
