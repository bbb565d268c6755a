//! What can be told of a condition from its text alone.

use expression::{can_fail, fold, is_strict, is_volatile};
use model::{Column, Comparison, Expr, Function, OnError, Type, Value};

/// An expression that would grow by more stays where it is, and reads the computed columns.
const MAX_SUBSTITUTED_PARTS: usize = 1000;

/// So does one that would become deeper. The rest of `Expr::MAX_DEPTH` is for the rewrites that cannot be left out.
const MAX_SUBSTITUTED_DEPTH: usize = Expr::MAX_DEPTH / 2;

/// Whether it may be tried on rows that the query would have dropped before reaching it.
///
/// `WHERE b.y <> 0` must keep guarding `a.x / a.y` across a join on `y`, so divisions and casts may not. Arithmetic
/// that can only overflow may, as in PostgreSQL: otherwise `WHERE price * 2 > 10` would never reach its scan. So may
/// what `failing` has marked for it.
pub fn is_movable(expr: &Expr) -> bool {
    !is_volatile(expr) && !can_fail(&without_overflow(expr))
}

/// A stand-in that can fail wherever `expr` can, except by overflow.
fn without_overflow(expr: &Expr) -> Expr {
    let Expr::Call { function, args, ty } = expr else { return expr.clone() };
    let function = match function {
        Function::Tried(OnError::Restart | OnError::Keep) => return Expr::Literal(Value::Null, *ty),
        Function::Tried(OnError::Raise) => Function::OnlyRow,
        Function::Add | Function::Subtract | Function::Multiply | Function::Negate => Function::Coalesce,
        Function::Cast if args[0].ty().widens_to(*ty) => Function::Coalesce,
        Function::Divide if ty.is_numeric() && is_nonzero_literal(&args[1]) => Function::Coalesce,
        other => *other,
    };
    Expr::call(function, args.iter().map(without_overflow).collect::<Vec<_>>(), *ty)
}

fn is_nonzero_literal(expr: &Expr) -> bool {
    matches!(expr, Expr::Literal(value, _) if number(value).is_some_and(|number| number != 0.0))
}

pub fn number(value: &Value) -> Option<f64> {
    match value {
        Value::Int(value) => Some(*value as f64),
        Value::Numeric(digits) => Some(*digits as f64),
        Value::LongNumeric(bytes) => Some(model::long_numeric::Parts::of(bytes).to_float()).filter(|it| it.is_finite()),
        Value::Float(float) => Some(float.0),
        _ => None,
    }
}

pub fn reads_only(expr: &Expr, columns: &[Column]) -> bool {
    let mut only = true;
    expr.walk(&mut |part| only &= !matches!(part, Expr::Column(column) if !columns.contains(column)));
    only
}

pub fn substitute(expr: &Expr, definitions: &[(Column, Expr)]) -> Expr {
    expr.replace(&mut |part| match part {
        Expr::Column(column) => definitions.iter().find(|(defined, _)| defined == column).map(|(_, by)| by.clone()),
        _ => None,
    })
}

/// Whether `expr` stays small with the definitions written into it. Through a chain of subqueries that each read a
/// column twice, it would double at every step. Through any chain, the depths of the definitions would add up.
pub fn is_worth_substituting(expr: &Expr, definitions: &[(Column, Expr)]) -> bool {
    let (mut added, mut deepest) = (0, 0);
    expr.walk(&mut |part| {
        if let Expr::Column(column) = part
            && added <= MAX_SUBSTITUTED_PARTS
            && let Some((_, by @ Expr::Call { .. })) = definitions.iter().find(|(defined, _)| defined == column)
        {
            by.walk(&mut |_| added += 1);
            deepest = deepest.max(by.depth());
        }
    });
    added <= MAX_SUBSTITUTED_PARTS && (deepest == 0 || expr.depth() + deepest <= MAX_SUBSTITUTED_DEPTH)
}

pub fn is_not_null(column: Column) -> Expr {
    Expr::call(Function::Not, [Expr::call(Function::IsNull, [column.into()], Type::Boolean)], Type::Boolean)
}

/// The column whose key hash `expr` has in every row, if there is one.
pub fn hashes_as(expr: &Expr) -> Option<Column> {
    expr.hashes_as()
}

/// The two sides of `=` or of IS NOT DISTINCT FROM, and whether NULLs match.
pub fn equality(condition: &Expr) -> Option<(&Expr, &Expr, bool)> {
    match condition {
        Expr::Call { function: Function::Compare(Comparison::Equal), args, .. } => Some((&args[0], &args[1], false)),
        Expr::Call { function: Function::Compare(Comparison::NotDistinct), args, .. } => {
            Some((&args[0], &args[1], true))
        }
        _ => None,
    }
}

/// One spelling for `a < b` and `b > a`, and for `a = b` and `b = a`.
pub fn canonical(condition: &Expr) -> Expr {
    let Expr::Call { function: Function::Compare(comparison), args, .. } = condition else { return condition.clone() };
    let first = |side: &Expr| side.columns().first().map(|column| column.id);
    let is_turned = match comparison {
        Comparison::Greater | Comparison::GreaterOrEqual => true,
        Comparison::Less | Comparison::LessOrEqual => false,
        _ => first(&args[0]) < first(&args[1]),
    };
    if is_turned { args[1].clone().compare(comparison.mirrored(), args[0].clone()) } else { condition.clone() }
}

/// A movable condition that follows from one that reads scalar subqueries.
///
/// Their check for a second row can fail, so the condition itself must wait for the joins. This one has no check. Where
/// there is a second row it is true, so the error is still raised by exactly the rows that would have raised it.
pub fn without_row_checks(condition: &Expr) -> Option<Expr> {
    let mut alternatives = Vec::new();
    let unchecked = condition.replace(&mut |part| {
        let Expr::Call { function: Function::OnlyRow, args, .. } = part else { return None };
        let few = [0, 1].map(|rows| Expr::Literal(Value::Int(rows), args[1].ty()));
        let is_few = Expr::call(Function::In, [&args[1..], &few].concat(), Type::Boolean);
        alternatives.push(Expr::call(Function::Not, [is_few], Type::Boolean));
        Some(args[0].clone())
    });
    (!alternatives.is_empty() && !can_fail(&unchecked) && !is_volatile(condition)).then_some(())?;
    alternatives.push(unchecked);
    Some(any(alternatives))
}

/// An equality that a hash join can use, with the side that reads `left` first.
///
/// Keys are computed for every row of their side, matched or not, as in every hash join. A scalar subquery's check
/// for a second row must not be: it may fail only for the rows that ask.
pub fn join_key<'a>(condition: &'a Expr, left: &[Column], right: &[Column]) -> Option<(&'a Expr, &'a Expr, bool)> {
    let (a, b, nulls_match) = equality(condition)?;
    if checks_rows(condition) || is_volatile(condition) || a.columns().is_empty() || b.columns().is_empty() {
        return None;
    }
    let (a, b) = [(a, b), (b, a)].into_iter().find(|(a, b)| reads_only(a, left) && reads_only(b, right))?;
    Some((a, b, nulls_match))
}

/// Whether it has a scalar subquery's check for a second row.
pub fn checks_rows(condition: &Expr) -> bool {
    let mut found = false;
    condition.walk(&mut |part| found |= matches!(part, Expr::Call { function: Function::OnlyRow, .. }));
    found
}

/// A comparison of something with literals.
pub struct Restriction<'a> {
    pub subject: &'a Expr,
    /// `Equal` also stands for IN.
    pub comparison: Comparison,
    pub values: Vec<&'a Value>,
}

pub fn restriction(condition: &Expr) -> Option<Restriction<'_>> {
    let Expr::Call { function, args, .. } = condition else { return None };
    let (subject, comparison, literals) = match (function, &args[..]) {
        (Function::In, [subject, list @ ..]) => (subject, Comparison::Equal, list),
        (Function::Compare(comparison), [subject, Expr::Literal(..)]) => (subject, *comparison, &args[1..]),
        (Function::Compare(comparison), [Expr::Literal(..), subject]) => (subject, comparison.mirrored(), &args[..1]),
        _ => return None,
    };
    let values = literals.iter().map(|literal| if let Expr::Literal(value, _) = literal { Some(value) } else { None });
    Some(Restriction { subject, comparison, values: values.collect::<Option<_>>()? })
}

impl Restriction<'_> {
    /// The same restriction on `to`, given that `from = to` and that `from` is the subject or a widening of it.
    pub fn transfer(&self, from: &Expr, to: &Expr) -> Option<Expr> {
        let widened = matches!(self.subject, Expr::Column(column) if hashes_as(from) == Some(*column));
        if !(from == self.subject || widened) || hashes_as(to).is_none() {
            return None;
        }
        let mut args = vec![to.clone()];
        for &value in &self.values {
            let mut literal = Expr::Literal(value.clone(), self.subject.ty());
            if from != self.subject {
                literal = fold(Expr::call(Function::Cast, [literal], from.ty()));
            }
            args.push(matches!(literal, Expr::Literal(..)).then_some(literal)?);
        }
        let function = if args.len() == 2 { Function::Compare(self.comparison) } else { Function::In };
        Some(Expr::call(function, args, Type::Boolean))
    }
}

/// Whether it cannot be true of a row in which all of `columns` are NULL.
pub fn rejects_nulls(condition: &Expr, columns: &[Column]) -> bool {
    match condition {
        Expr::Call { function: Function::And, args, .. } => args.iter().any(|arg| rejects_nulls(arg, columns)),
        Expr::Call { function: Function::Or, args, .. } => args.iter().all(|arg| rejects_nulls(arg, columns)),
        Expr::Call { function: Function::Not, args, .. } => match &args[0] {
            Expr::Call { function: Function::IsNull, args, .. } => becomes_null(&args[0], columns),
            other => becomes_null(other, columns),
        },
        other => becomes_null(other, columns),
    }
}

pub fn becomes_null(expr: &Expr, columns: &[Column]) -> bool {
    match expr {
        Expr::Column(column) => columns.contains(column),
        Expr::Literal(..) => false,
        Expr::Call { function: Function::In, args, .. } => becomes_null(&args[0], columns),
        Expr::Call { function, args, .. } => is_strict(*function) && args.iter().any(|arg| becomes_null(arg, columns)),
    }
}

/// The conjuncts of a condition, folded, with `(a AND b) OR (a AND c)` written as `a AND (b OR c)`.
pub fn split(condition: Expr) -> Vec<Expr> {
    with_inner_negations(fold(condition)).conjuncts().into_iter().flat_map(factor).map(null_safe).collect()
}

/// `NOT (a OR b)` as `NOT a AND NOT b`, and `NOT (a AND b)` likewise, so that keys and ranges show.
///
/// De Morgan's laws hold with NULLs too. But a conjunct is not computed after a NULL, so what is volatile stays as it is.
fn with_inner_negations(condition: Expr) -> Expr {
    condition.replace(&mut |part| match part {
        Expr::Call { function: Function::And | Function::Or, .. } => None,
        Expr::Call { function: Function::Not, args, .. }
            if let Expr::Call { function: inner @ (Function::And | Function::Or), args, .. } = &args[0]
                && !is_volatile(part) =>
        {
            let negated =
                |arg: &Expr| with_inner_negations(fold(Expr::call(Function::Not, [arg.clone()], Type::Boolean)));
            let opposite = if *inner == Function::And { Function::Or } else { Function::And };
            Some(Expr::call(opposite, args.iter().map(negated).collect::<Vec<_>>(), Type::Boolean))
        }
        _ => Some(part.clone()),
    })
}

/// `a = b OR (a IS NULL AND b IS NULL)` is true exactly where `a IS NOT DISTINCT FROM b` is, which can be a join's key.
/// Elsewhere the first may be NULL and the second false, so this is only for a condition that must hold.
fn null_safe(condition: Expr) -> Expr {
    // A cast that widens or prints is NULL just where its argument is. The time of day of an infinite timestamp is NULL too.
    fn uncast(expr: &Expr) -> &Expr {
        match expr {
            Expr::Call { function: Function::Cast, args, ty }
                if ty.is_string()
                    || expression::least_coercion(args[0].ty(), *ty) == Some(expression::Coercion::Implicit) =>
            {
                uncast(&args[0])
            }
            _ => expr,
        }
    }
    let merged = |equal: &[Expr], nulls: &[Expr]| {
        let ([equal], [first, second]) = (equal, nulls) else { return None };
        let (a, b, _) = equality(equal).filter(|_| is_movable(equal))?;
        let tests = |test: &Expr, value| matches!(test, Expr::Call { function: Function::IsNull, args, .. } if uncast(&args[0]) == uncast(value));
        let is_pair = tests(first, a) && tests(second, b) || tests(first, b) && tests(second, a);
        is_pair.then(|| a.clone().compare(Comparison::NotDistinct, b.clone()))
    };
    match arms(&condition).as_deref() {
        Some([first, second]) => merged(first, second).or_else(|| merged(second, first)).unwrap_or(condition),
        _ => condition,
    }
}

fn factor(condition: Expr) -> Vec<Expr> {
    let Some(arms) = arms(&condition) else { return vec![condition] };
    let shared = |part: &&Expr| is_movable(part) && arms.iter().all(|arm| arm.contains(part));
    let mut common: Vec<_> = arms[0].iter().filter(shared).cloned().collect();
    if common.is_empty() {
        return vec![condition];
    }
    let rest = arms.iter().map(|arm| Expr::all(arm.iter().filter(|part| !common.contains(part)).cloned()));
    let rest = any(rest.collect());
    common.extend(rest.conjuncts());
    common
}

/// What a disjunction demands of `columns` alone: `(a.x = 1 AND b.y = 2) OR (a.x = 3 AND b.y = 4)` implies
/// `a.x = 1 OR a.x = 3`. It is weaker than the disjunction, which must still be applied.
pub fn implied(condition: &Expr, columns: &[Column]) -> Option<Expr> {
    let narrow = |arm: Vec<Expr>| {
        Expr::all(arm.into_iter().filter(|part| reads_only(part, columns) && !can_fail(part) && !is_volatile(part)))
    };
    Some(any(arms(condition)?.into_iter().map(narrow).collect())).filter(|implied| *implied != Expr::TRUE)
}

/// The conjuncts of each alternative of a disjunction.
pub fn arms(condition: &Expr) -> Option<Vec<Vec<Expr>>> {
    let Expr::Call { function: Function::Or, args, .. } = condition else { return None };
    let of = |arg: &Expr| arms(arg).unwrap_or_else(|| vec![arg.clone().conjuncts()]);
    Some(args.iter().flat_map(of).collect::<Vec<_>>()).filter(|arms| !arms.is_empty())
}

pub fn any(mut alternatives: Vec<Expr>) -> Expr {
    match alternatives.len() {
        _ if alternatives.contains(&Expr::TRUE) => Expr::TRUE,
        1 => alternatives.remove(0),
        _ => Expr::call(Function::Or, alternatives, Type::Boolean),
    }
}
