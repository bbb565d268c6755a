//! Keeps what is computed ahead of an expression from failing for the rows that do not reach it.
//!
//! In `CASE WHEN n <> 0 THEN (SELECT sum(x / n) ..) END`, the subquery becomes a join that all rows go through. So it
//! is shown NULL in place of `n` wherever its value will not be looked at. The same goes for the arguments of a function
//! in SQL, and for an operand that is evaluated once.

use expression::{is_volatile, needs_guard};
use itertools::Itertools;
use model::{Column, Expr, Function, Result, logical::Logical};

use super::{QueryBinder, deferred::Work};
use crate::lower::{Columns, Question, Subquery, tree};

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
}

impl QueryBinder<'_> {
    /// `expr` is evaluated for each row of `plan`.
    pub fn guard_placeholders(&mut self, plan: &mut Logical, expr: &mut Expr) -> Result<()> {
        self.guard(plan, expr, &Guards { conditions: Vec::new(), are_exact: true })
    }

    /// `condition` is evaluated for pairs of rows, of which `side` has one half.
    pub fn guard_on_side(&mut self, side: &mut Logical, condition: &mut Expr) -> Result<()> {
        self.guard(side, condition, &Guards { conditions: Vec::new(), are_exact: false })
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
        if guards.are_exact {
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

    /// An operand that decides whether others are reached, in a form that cannot fail. It may become a column for that.
    fn as_guard(&mut self, plan: &mut Logical, operand: &mut Expr, guards: &Guards) -> Result<Option<Expr>> {
        if !self.is_harmless(operand) {
            if !guards.are_exact || self.draws_for(operand) {
                return Ok(None);
            }
            let value = self.resolve_as_it_is(plan, operand.clone())?;
            let value = tree::when(Expr::all(guards.conditions.clone()), value);
            let known = self.computed_guards.get(&value).filter(|&it| plan.columns().contains(it)).copied();
            let column = known.unwrap_or_else(|| self.builder.compute(plan, [value.clone()])[0]);
            if !is_volatile(&value) {
                self.computed_guards.insert(value, column);
            }
            *operand = column.into();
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
        self.placeholders(expr).into_iter().any(|placeholder| match &self.deferred[&placeholder].work {
            Work::Set(_) => false,
            _ if self.is_resolved(placeholder, plan) => false,
            Work::Once(operand) => may_fail(operand),
            Work::Subquery(subquery) => !self.hazards(subquery, &tree::delivered(plan)).is_empty(),
            Work::Call(arguments, body) => {
                let outer = plan.columns().into_iter().chain(arguments.iter().map(|it| it.0)).collect();
                arguments.iter().any(|it| may_fail(&it.1)) || !self.hazards(body, &outer).is_empty()
            }
        })
    }

    /// Those of the `outer` columns that can make the subquery fail.
    fn hazards(&self, subquery: &Subquery, outer: &Columns) -> Vec<Column> {
        let mut hazards = Vec::new();
        tree::walk(&subquery.plan, &mut |operator| {
            hazards.extend(tree::exprs(operator).into_iter().flat_map(tree::hazards));
            // What a template does with its arguments cannot be seen from here.
            hazards.extend(self.builder.as_call(operator).into_iter().flat_map(|call| call.arguments));
        });
        if let Question::Any(test) = &subquery.question {
            hazards.extend(tree::hazards(test));
        }
        hazards.into_iter().filter(|column| outer.contains(column)).unique().collect()
    }

    /// What stands for a placeholder that can fail.
    fn guarded(&mut self, plan: &mut Logical, placeholder: Column, guards: &Guards) -> Result<Expr> {
        let (present, work) = (tree::delivered(plan), self.deferred[&placeholder].work.clone());
        let is_present = |columns: Vec<Column>| columns.iter().all(|it| present.contains(it));
        let of_plan = guards.conditions.iter().filter(|guard| is_present(guard.columns())).cloned().collect_vec();
        let takes_any = guards.are_exact && !matches!(work, Work::Subquery(_));
        let conditions = if takes_any { guards.conditions.clone() } else { of_plan.clone() };
        let is_elsewhere =
            !takes_any && !matches!(work, Work::Subquery(_)) && !is_present(self.reads(&placeholder.into()));
        if conditions.is_empty() || is_elsewhere {
            return Ok(placeholder.into());
        }
        let serves =
            |it: &&Guarded| it.guards.iter().all(|guard| conditions.contains(guard)) && is_present(it.masked.clone());
        if let Some(earlier) = self.deferred[&placeholder].guarded.iter().find(serves) {
            return Ok(earlier.placeholder.clone());
        }
        let is_reached = Expr::all(conditions.clone());
        let work = match work {
            Work::Once(operand) if guards.are_exact => {
                let operand = self.with_draws_apart(&operand);
                self.deferred.entry(placeholder).and_modify(|it| it.work = Work::Once(operand.clone()));
                Work::Once(tree::when(is_reached, operand))
            }
            Work::Once(_) | Work::Set(_) => return Ok(placeholder.into()),
            Work::Call(mut arguments, body) => {
                arguments.iter_mut().for_each(|(_, value)| *value = tree::when(is_reached.clone(), value.clone()));
                let hazards = self.hazards(&body, &present);
                let subquery = self.with_arguments(plan, arguments, body)?;
                Work::Subquery(self.masking(plan, subquery, hazards, Expr::all(of_plan)))
            }
            Work::Subquery(subquery) => {
                let hazards = self.hazards(&subquery, &present);
                Work::Subquery(self.masking(plan, subquery, hazards, is_reached))
            }
        };
        let name = self.builder.names.of(placeholder).to_owned();
        let new = self.defer(&name, work);
        let added = tree::delivered(plan);
        let masked = self.reads(&new).into_iter().filter(|it| added.contains(it)).collect();
        let guarded = Guarded { guards: conditions, masked, placeholder: new.clone() };
        self.deferred.entry(placeholder).and_modify(|it| it.guarded.push(guarded));
        Ok(new)
    }

    /// The subquery, over columns that are NULL in place of the `hazards` where it is not reached.
    fn masking(
        &mut self,
        plan: &mut Logical,
        mut subquery: Subquery,
        hazards: Vec<Column>,
        is_reached: Expr,
    ) -> Subquery {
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
