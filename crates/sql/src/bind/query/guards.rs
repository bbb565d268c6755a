//! Keeps what is computed ahead of an expression from failing for the rows that do not reach it.
//!
//! In `CASE WHEN n <> 0 THEN (SELECT sum(x / n) ..) END`, the subquery becomes a join that all rows go through. So it
//! is shown NULL in place of `n` wherever its value will not be looked at. The same goes for the arguments of a function
//! in SQL, and for an operand that is evaluated once.

use expression::{is_volatile, needs_guard};
use itertools::Itertools;
use model::{Column, Expr, Function, OnError, Result, Type, logical::Logical};

use super::{QueryBinder, deferred::Work};
use crate::lower::{Question, Subquery, tree};

/// What stands for a placeholder under some guards. It reads the `masked` columns, which are NULL where one does not hold.
#[derive(Clone)]
pub struct Guarded {
    guards: Vec<Expr>,
    masked: Vec<Column>,
    placeholder: Expr,
}

/// Conditions that every row meets which reaches some part of an expression. None of them can fail.
#[derive(Clone)]
struct Guards {
    conditions: Vec<Expr>,
    /// Every row that meets them does reach the part, so computing it for those raises no new error.
    are_exact: bool,
    /// The plan is one side of a join, for whose pairs the expression is evaluated.
    is_on_side: bool,
}

impl QueryBinder<'_> {
    /// `expr` is evaluated for each row of `plan`.
    pub fn guard_placeholders(&mut self, plan: &mut Logical, expr: &mut Expr) -> Result<()> {
        self.guard(plan, expr, &Guards { conditions: Vec::new(), are_exact: true, is_on_side: false })
    }

    /// `condition` is evaluated for pairs of rows, of which `side` has one half. It matters only where all `others` hold.
    pub fn guard_on_side(&mut self, side: &mut Logical, condition: &mut Expr, others: &[Expr]) -> Result<()> {
        let present = tree::delivered(side);
        let is_own = |it: &&Expr| !it.columns().is_empty() && it.columns().iter().all(|it| present.contains(it));
        let own = others.iter().filter(is_own).filter(|it| !is_volatile(it) && !self.draws_for(it));
        let conditions = own.cloned().map(null_where_it_fails).collect();
        self.guard(side, condition, &Guards { conditions, are_exact: true, is_on_side: true })
    }

    fn guard(&mut self, plan: &mut Logical, expr: &mut Expr, guards: &Guards) -> Result<()> {
        if !self.has_hazard(plan, expr) {
            return Ok(());
        }
        let (function, args) = match expr {
            Expr::Call { function, args, .. } => (*function, args),
            &mut Expr::Column(placeholder) => return self.guarded(plan, placeholder, guards).map(|new| *expr = new),
            Expr::Literal(..) => return Ok(()),
        };
        if guards.are_exact && !guards.is_on_side {
            self.compute_common_operands(plan, args, guards)?;
        }
        let is_not_true = |condition: Expr| tree::not(tree::or_else(condition, Expr::FALSE));
        let goes_on = |operand: Expr| match function {
            Function::And => tree::or_else(operand, Expr::TRUE),
            Function::Coalesce => tree::is_null(operand),
            _ => is_not_true(operand),
        };
        let (mut rest, last) = (guards.clone(), args.iter().rposition(|arg| self.has_hazard(plan, arg)));
        let is_connective = matches!(function, Function::And | Function::Or);
        let mut pending = Vec::from_iter(0..last.map_or(0, |last| last + 1));
        // AND and OR test those of their operands first that cannot fail.
        for at in (0..args.len()).filter(|&at| is_connective && self.is_harmless(&args[at])) {
            rest.conditions.push(goes_on(args[at].clone()));
            pending.retain(|&other| other != at);
        }
        // The condition of the CASE's branch that comes next, if that can serve as a guard.
        let mut branch = None;
        for at in pending {
            if function == Function::Case && at % 2 == 1 {
                let mut own = rest.clone();
                own.conditions.extend(branch.clone());
                self.guard(plan, &mut args[at], &own)?;
                rest.conditions.extend(branch.take().map(is_not_true));
                continue;
            }
            self.guard(plan, &mut args[at], &rest)?;
            if Some(at) == last || !is_connective && !matches!(function, Function::Case | Function::Coalesce) {
                continue;
            }
            // To leave a guard out is always safe.
            match self.as_guard(plan, &mut args[at], &rest)? {
                None => rest.are_exact = false,
                Some(condition) if function == Function::Case => branch = Some(condition),
                Some(operand) => rest.conditions.push(goes_on(operand)),
            }
        }
        Ok(())
    }

    fn is_harmless(&self, expr: &Expr) -> bool {
        self.placeholders(expr).is_empty() && !needs_guard(expr) && !is_volatile(expr) && !self.draws_for(expr)
    }

    /// An operand that decides whether others are reached, in a form that cannot fail. That may be a new column.
    fn as_guard(&mut self, plan: &mut Logical, operand: &mut Expr, guards: &Guards) -> Result<Option<Expr>> {
        if !self.is_harmless(operand) {
            let present = tree::delivered(plan);
            let is_elsewhere = |expr: &Expr| self.reads(expr).iter().any(|it| !present.contains(it));
            let needs_pair = guards.is_on_side && (is_elsewhere(operand) || guards.conditions.iter().any(is_elsewhere));
            if !guards.are_exact || needs_pair || self.draws_for(operand) {
                return Ok(None);
            }
            *operand = self.resolve_as_it_is(plan, operand.clone())?;
            let value = tree::when(Expr::all(guards.conditions.clone()), null_where_it_fails(operand.clone()));
            let known = self.computed_guards.get(&value).filter(|&it| plan.columns().contains(it)).copied();
            let column = known.unwrap_or_else(|| self.builder.compute(plan, [value.clone()])[0]);
            if is_volatile(&value) {
                *operand = column.into();
            } else {
                self.computed_guards.insert(value, column);
            }
            return Ok(Some(column.into()));
        }
        Ok(Some(operand.clone()))
    }

    /// One that several of the `args` mention is computed for the rows that reach their call, and not again for each.
    fn compute_common_operands(&mut self, plan: &mut Logical, args: &mut [Expr], guards: &Guards) -> Result<()> {
        for placeholder in args.iter().flat_map(|arg| self.placeholders(arg)).duplicates().collect_vec() {
            let operand = Expr::from(placeholder);
            let is_evaluated_once = match &self.deferred[&placeholder].work {
                Work::Subquery(subquery) => self.builder.draws(&subquery.plan),
                other => matches!(other, Work::Once(_)),
            };
            if is_evaluated_once && self.has_hazard(plan, &operand) {
                let value = self.guarded(plan, placeholder, guards)?;
                let value = self.resolve_as_it_is(plan, value)?;
                args.iter_mut().for_each(|arg| *arg = arg.replace(&mut |it| (*it == operand).then(|| value.clone())));
            }
        }
        Ok(())
    }

    /// Whether a row of `plan` can make one of the placeholders of `expr` fail.
    fn has_hazard(&self, plan: &Logical, expr: &Expr) -> bool {
        let may_fail = |operand: &Expr| needs_guard(operand) || self.has_hazard(plan, operand);
        let is_exposed = |subquery: &Subquery| !self.hazards(subquery).is_empty() || self.fails_despite_nulls(subquery);
        self.placeholders(expr).into_iter().any(|placeholder| match &self.deferred[&placeholder].work {
            Work::Set(_) => false,
            _ if self.is_resolved(placeholder, plan) => false,
            Work::Once(operand) => may_fail(operand),
            Work::Subquery(subquery) => is_exposed(subquery),
            Work::Call(arguments, body) => arguments.iter().any(|it| may_fail(&it.1)) || is_exposed(body),
        })
    }

    /// The outer columns that can make the subquery fail.
    fn hazards(&self, subquery: &Subquery) -> Vec<Column> {
        let mut hazards = Vec::new();
        tree::walk(&subquery.plan, &mut |operator| {
            hazards.extend(tree::exprs(operator).into_iter().flat_map(tree::hazards));
            // What a template does with its arguments cannot be seen from here.
            hazards.extend(self.builder.as_call(operator).into_iter().flat_map(|call| call.arguments));
        });
        if let Question::Any(test) = &subquery.question {
            hazards.extend(tree::hazards(test));
        }
        let own = if hazards.is_empty() { Vec::new() } else { tree::produced(&subquery.plan) };
        let is_outer =
            |it: &Column| !own.contains(it) && !self.deferred.contains_key(it) && !self.draws_for(&(*it).into());
        hazards.into_iter().unique().filter(is_outer).collect()
    }

    /// Whether it has a divisor that may be zero although all outer columns are NULL. To be told where it is reached, it
    /// must be computed for distinct outer values, which would cost a subquery that is joined by a key its join.
    fn fails_despite_nulls(&self, subquery: &Subquery) -> bool {
        let mut divisors = Vec::new();
        tree::walk(below_value(subquery), &mut |operator| {
            tree::exprs(operator).into_iter().for_each(|expr| expr.walk(&mut |part| divisors.extend(divisor_of(part))));
        });
        if divisors.is_empty() || self.builder.draws(&subquery.plan) {
            return false;
        }
        let outer = tree::outer_columns(&subquery.plan);
        divisors.into_iter().any(|divisor| {
            let as_null = &mut |part: &Expr| {
                matches!(part, Expr::Column(it) if outer.contains(it)).then(|| tree::null(part.ty()))
            };
            let rest = expression::fold(divisor.replace(as_null));
            let is_chosen_outside = rest.columns().is_empty() || divisor.columns().iter().any(|it| outer.contains(it));
            may_be_zero(&rest) && (is_chosen_outside || outer.is_empty())
        })
    }

    /// What stands for a placeholder that can fail.
    fn guarded(&mut self, plan: &mut Logical, placeholder: Column, guards: &Guards) -> Result<Expr> {
        let (present, work) = (tree::delivered(plan), self.deferred[&placeholder].work.clone());
        let is_present = |columns: &[Column]| columns.iter().all(|it| present.contains(it));
        // A column that one side of a join lacks may be of the other side, and not an outer one.
        let is_at_hand = |columns: &[Column]| !guards.is_on_side || is_present(columns);
        let conditions = guards.conditions.iter().filter(|guard| is_at_hand(&guard.columns())).cloned().collect_vec();
        if conditions.is_empty() {
            return Ok(placeholder.into());
        }
        let serves = |it: &&Guarded| it.guards.iter().all(|guard| conditions.contains(guard)) && is_present(&it.masked);
        if let Some(earlier) = self.deferred[&placeholder].guarded.iter().find(serves) {
            return Ok(earlier.placeholder.clone());
        }
        let (is_reached, is_all_at_hand) =
            (Expr::all(conditions.clone()), is_at_hand(&self.reads(&placeholder.into())));
        let mut failing = Vec::new();
        let work = match work {
            Work::Once(operand) if !guards.is_on_side => {
                let operand = self.with_draws_apart(&operand);
                self.deferred.entry(placeholder).and_modify(|it| it.work = Work::Once(operand.clone()));
                Work::Once(tree::when(is_reached, operand))
            }
            Work::Call(mut arguments, body) if is_all_at_hand => {
                let mut hazards = self.hazards(&body);
                hazards.retain(|column| arguments.iter().all(|it| it.0 != *column));
                arguments.iter_mut().for_each(|(_, value)| *value = tree::when(is_reached.clone(), value.clone()));
                let subquery;
                (subquery, failing) = self.with_arguments(plan, arguments, body)?;
                Work::Subquery(self.masking(plan, subquery, hazards, (is_reached, true)))
            }
            Work::Subquery(subquery) => {
                let mut hazards = self.hazards(&subquery);
                hazards.retain(|&column| is_at_hand(&[column]));
                Work::Subquery(self.masking(plan, subquery, hazards, (is_reached, is_all_at_hand)))
            }
            Work::Once(_) | Work::Call(..) | Work::Set(_) => return Ok(placeholder.into()),
        };
        let name = self.builder.names.of(placeholder).to_owned();
        let new = self.defer(&name, work);
        let added = tree::delivered(plan);
        let masked = self.reads(&new).into_iter().filter(|it| added.contains(it)).collect();
        let new = after(failing, new);
        let guarded = Guarded { guards: conditions, masked, placeholder: new.clone() };
        self.deferred.entry(placeholder).and_modify(|it| it.guarded.push(guarded));
        Ok(new)
    }

    /// The subquery, over columns that are NULL in place of the `hazards` where it is not reached. If that is not enough,
    /// and it `may_read_more` of `plan`, its quotients are NULL there too.
    fn masking(
        &mut self,
        plan: &mut Logical,
        mut subquery: Subquery,
        hazards: Vec<Column>,
        (is_reached, may_read_more): (Expr, bool),
    ) -> Subquery {
        if may_read_more && self.fails_despite_nulls(&subquery) {
            let is_reached =
                Expr::from(self.builder.compute(plan, [tree::or_else(is_reached.clone(), Expr::FALSE)])[0]);
            tree::walk_mut(&mut subquery.plan, &mut |operator| {
                tree::exprs_mut(operator).into_iter().for_each(|expr| guard_quotients(expr, &is_reached));
            });
        }
        let masked = hazards.iter().map(|&column| tree::when(is_reached.clone(), column.into())).collect_vec();
        let renaming = hazards.into_iter().zip(self.builder.compute(plan, masked)).collect();
        tree::rename(&mut subquery.plan, &renaming);
        if let Question::Any(test) = &mut subquery.question {
            *test = tree::renamed(test, &renaming);
        }
        subquery
    }

    /// With a placeholder for each volatile call. The rest has one value then, under however many guards it is computed.
    fn with_draws_apart(&mut self, operand: &Expr) -> Expr {
        operand.replace(&mut |part| {
            let Expr::Call { args, .. } = part else { return None };
            (is_volatile(part) && !args.iter().any(is_volatile)).then(|| self.once(part.clone()))
        })
    }
}

/// Whether it can fail, and gives the same outcome when it is computed again.
pub fn can_be_tried(value: &Expr) -> bool {
    needs_guard(value) && !is_volatile(value)
}

/// For a value that is computed ahead of its expression, and so also for rows that an outer query drops. The expression
/// must still raise the error.
pub fn null_where_it_fails(value: Expr) -> Expr {
    if !can_be_tried(&value) {
        return value;
    }
    let fails = Expr::call(Function::Tried(OnError::Keep), [false_or_error(value.clone())], Type::Boolean);
    tree::when(tree::not(fails), value)
}

/// `value`, unless one of the `operands` raises an error.
pub fn after(operands: Vec<Expr>, value: Expr) -> Expr {
    tree::when(Expr::all(operands.into_iter().map(|it| tree::not(false_or_error(it))).collect_vec()), value)
}

fn false_or_error(value: Expr) -> Expr {
    tree::is_null(tree::is_null(value))
}

/// Without the computation of a scalar subquery's value, which becomes part of the expression that reads it.
fn below_value(Subquery { plan, question }: &Subquery) -> &Logical {
    match (plan, question) {
        (Logical::Map { input, .. }, Question::Value(_)) => input,
        _ => plan,
    }
}

fn divisor_of(expr: &Expr) -> Option<&Expr> {
    let Expr::Call { function: Function::Divide | Function::Modulo, args, .. } = expr else { return None };
    Some(&args[1]).filter(|divisor| may_be_zero(divisor))
}

/// "Yes" is always safe.
fn may_be_zero(divisor: &Expr) -> bool {
    !expression::is_never_zero(&expression::fold(divisor.clone()))
}

fn guard_quotients(expr: &mut Expr, is_reached: &Expr) {
    model::interrupt::poll();
    let may_fail = divisor_of(expr).is_some();
    let Expr::Call { args, .. } = expr else { return };
    args.iter_mut().for_each(|arg| guard_quotients(arg, is_reached));
    if may_fail {
        *expr = tree::when(is_reached.clone(), expr.clone());
    }
}
