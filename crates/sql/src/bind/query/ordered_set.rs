//! The aggregates that take WITHIN GROUP: `percentile_cont`, `percentile_disc` and `mode`.

use expression::Coercion;
use model::{Aggregate, Expr, Float, Result, SqlState, Type, Value};

use super::{
    QueryBinder,
    aggregate::{Request, is_number},
    clauses::Order,
    fail,
    function::{Call, no_such_function},
    refuse,
};
use crate::lower::{Candidates, continuous_position, tree};

const NAMES: &[&str] = &["mode", "percentile_cont", "percentile_disc"];

/// Checks that a call has WITHIN GROUP if, and only if, it may.
pub fn check_syntax(call: &Call) -> Result<()> {
    let name = call.name.as_str();
    let message = match (NAMES.contains(&name), call.within_group) {
        (false, false) => return Ok(()),
        (true, true) => return refuse(&[(call.over.is_some(), &format!("OVER with {name}"))]),
        (true, false) => format!("WITHIN GROUP is required for ordered-set aggregate {name}"),
        (false, true) => {
            let is_hypothetical = matches!(name, "rank" | "dense_rank" | "percent_rank" | "cume_dist");
            refuse(&[(is_hypothetical, &format!("{name} with WITHIN GROUP"))])?;
            format!("{name} is not an ordered-set aggregate, so it cannot have WITHIN GROUP")
        }
    };
    fail(SqlState::WRONG_OBJECT_TYPE, message)
}

impl QueryBinder<'_> {
    /// `level` is that of the block which the aggregate belongs to.
    pub fn ordered_set(
        &mut self,
        name: &str,
        level: usize,
        args: Vec<Expr>,
        order: Vec<Order>,
        filter: Option<Expr>,
    ) -> Result<Expr> {
        if let ([fractions], [_]) = (&args[..], &order[..])
            && fractions.ty().element().is_some_and(is_number)
        {
            return self.percentiles(name, level, fractions.clone(), order, filter);
        }
        let ty = match &order[..] {
            [key] if args.len() == usize::from(name != "mode") && args.iter().all(|arg| is_number(arg.ty())) => {
                result_type(name, key.expr.ty())
            }
            _ => None,
        };
        let Some(ty) = ty else {
            return no_such_function(
                name,
                &Vec::from_iter(args.into_iter().chain(order.into_iter().map(|it| it.expr))),
            );
        };
        // Exact numbers keep their order as doubles, so only the two that are found are cast. All percentiles of one column
        // then rank the same values.
        let own = order[0].expr.ty();
        let is_exact = matches!(own, Type::SmallInt | Type::Integer | Type::BigInt | Type::Numeric(_));
        let (result, ty) = (ty, if is_exact { own } else { ty });
        let value = self.cast(order[0].expr.clone(), ty, Coercion::Implicit)?;
        let value = tree::when(filter.unwrap_or(Expr::TRUE), value);
        let value = vec![if expression::is_volatile(&value) { self.once(value) } else { value }];
        let fraction = args.into_iter().next().map(|arg| self.fraction(name, arg)).transpose()?;
        let function = if order[0].descending { Aggregate::Max } else { Aggregate::Min };
        let mut first_of = |candidates| {
            let request = Request { distinct: true, candidates: Some(candidates), ..Request::new(function, &value) };
            Expr::from(self.part(level, request, name, ty))
        };
        match fraction {
            None => Ok(first_of(Candidates::Commonest)),
            Some(fraction) if name == "percentile_disc" => Ok(first_of(Candidates::Reaching(fraction))),
            Some(fraction) => {
                let ends = [Candidates::FromFloor, Candidates::FromCeiling].map(|end| first_of(end(fraction.clone())));
                let [floor, ceiling] = ends.map(|end| self.cast(end, result, Coercion::Implicit));
                let ends = [floor?, ceiling?];
                let rows = self.part(level, Request::new(Aggregate::Count, &value), "count", Type::BigInt);
                expression::interpolate(ends, continuous_position(&fraction, rows))
            }
        }
    }

    /// An array with the percentile of each fraction, or NULL if there are no rows.
    fn percentiles(
        &mut self,
        name: &str,
        level: usize,
        fractions: Expr,
        mut order: Vec<Order>,
        filter: Option<Expr>,
    ) -> Result<Expr> {
        let (ty, constant) = (fractions.ty(), self.constant(fractions, &format!("the fractions of {name}"))?);
        order[0].expr = self.once(tree::when(filter.unwrap_or(Expr::TRUE), order[0].expr.clone()));
        let mut one = |fraction| self.ordered_set(name, level, vec![fraction], order.clone(), None);
        let least = one(Expr::Literal(Value::Float(Float(0.0)), Type::Double))?;
        let each = expression::elements_of(&constant, ty)?.into_iter().map(one).collect::<Result<_>>()?;
        let array = expression::array_of(each, least.ty().unmodified())?;
        let is_given = if constant == Value::Null { Expr::FALSE } else { tree::not(tree::is_null(least)) };
        Ok(tree::when(is_given, array))
    }

    /// The values of the rows on either side of a continuous percentile.
    pub fn ends_of_percentile(&mut self, name: &str, level: usize, value: Expr, fraction: &Expr) -> [Expr; 2] {
        [Candidates::FromFloor, Candidates::FromCeiling].map(|end| {
            let (candidates, least) =
                (Some(end(fraction.clone())), Request::new(Aggregate::Min, std::slice::from_ref(&value)));
            self.part(level, Request { distinct: true, candidates, ..least }, name, value.ty()).into()
        })
    }

    pub fn fraction(&mut self, name: &str, arg: Expr) -> Result<Expr> {
        let arg = self.cast(arg, Type::Double, Coercion::Implicit)?;
        match self.constant(arg, &format!("the fraction of {name}"))? {
            Value::Float(Float(fraction)) if !(0.0..=1.0).contains(&fraction) => {
                fail(SqlState::NUMERIC_OUT_OF_RANGE, format!("percentile value {fraction} is not between 0 and 1"))
            }
            fraction => Ok(Expr::Literal(fraction, Type::Double)),
        }
    }
}

fn result_type(name: &str, sorted: Type) -> Option<Type> {
    match (name, sorted.unrounded()) {
        ("percentile_cont", Type::Interval | Type::Time) => Some(Type::Interval),
        ("percentile_cont", ty) => is_number(ty).then_some(Type::Double),
        (_, Type::Unknown) => None,
        (_, ty) => Some(if ty.is_numeric() { ty } else { ty.unmodified() }),
    }
}
