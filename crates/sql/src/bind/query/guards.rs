//! Keeps a subquery from failing for the rows that do not reach it.
//!
//! In `CASE WHEN n <> 0 THEN (SELECT sum(x / n) ..) END`, the subquery becomes a join that all rows go through. So it
//! is shown NULL in place of `n` wherever its value will not be looked at.

use itertools::Itertools;
use model::{Column, Expr, Function, logical::Logical};

use super::{QueryBinder, deferred::Work};
use crate::lower::{Question, Subquery, tree};

/// A subquery that reads `masked` columns, which are NULL where one of `guards` does not hold.
#[derive(Clone)]
pub struct Guarded {
    guards: Vec<Expr>,
    masked: Vec<Column>,
    placeholder: Expr,
}

impl QueryBinder<'_> {
    /// `expr` matters only for the rows of `plan` that meet all of `guards`.
    pub fn guard_subqueries(&mut self, plan: &mut Logical, expr: &mut Expr, guards: &[Expr]) {
        if self.placeholders(expr).is_empty() {
            return;
        }
        let (function, args) = match expr {
            Expr::Call { function, args, .. } => (*function, args),
            &mut Expr::Column(placeholder) => {
                *expr = self.guarded(plan, placeholder, guards).unwrap_or(placeholder.into());
                return;
            }
            Expr::Literal(..) => return,
        };
        let is_not_true = |condition: &Expr| tree::not(tree::or_else(condition.clone(), Expr::FALSE));
        for at in (0..args.len()).filter(|&at| !self.placeholders(&args[at]).is_empty()).collect_vec() {
            let others = args[..at].iter().chain(&args[at + 1..]);
            let mut all = match function {
                Function::And => others.map(|other| tree::or_else(other.clone(), Expr::TRUE)).collect(),
                Function::Or => others.map(is_not_true).collect(),
                Function::Case => {
                    let earlier = args[..at - at % 2].iter().step_by(2).map(is_not_true);
                    earlier.chain((at % 2 == 1).then(|| args[at - 1].clone())).collect()
                }
                _ => Vec::new(),
            };
            // To leave a guard out is always safe.
            all.retain(|it| {
                self.placeholders(it).is_empty() && !expression::can_fail(it) && !expression::is_volatile(it)
            });
            all.extend_from_slice(guards);
            self.guard_subqueries(plan, &mut args[at], &all);
        }
    }

    /// A new placeholder, if this one is of a subquery that a column of `plan` can make fail.
    fn guarded(&mut self, plan: &mut Logical, placeholder: Column, guards: &[Expr]) -> Option<Expr> {
        let Work::Subquery(subquery) = &self.deferred[&placeholder].work else { return None };
        let (present, mut hazards) = (tree::delivered(plan), Vec::new());
        tree::walk(&subquery.plan, &mut |operator| {
            hazards.extend(tree::exprs(operator).into_iter().flat_map(tree::hazards));
            // What a template does with its arguments cannot be seen from here.
            hazards.extend(self.builder.as_call(operator).into_iter().flat_map(|call| call.arguments));
        });
        if let Question::Any(test) = &subquery.question {
            hazards.extend(tree::hazards(test));
        }
        let guards = guards.iter().filter(|guard| guard.columns().iter().all(|it| present.contains(it))).collect_vec();
        let hazards = hazards.into_iter().filter(|column| present.contains(column)).unique().collect_vec();
        if guards.is_empty() || hazards.is_empty() {
            return None;
        }
        let guards = guards.into_iter().cloned().collect_vec();
        let serves = |it: &&Guarded| it.guards == guards && it.masked.iter().all(|column| present.contains(column));
        if let Some(earlier) = self.deferred[&placeholder].guarded.iter().find(serves) {
            return Some(earlier.placeholder.clone());
        }
        let Subquery { plan: mut inner, mut question } = subquery.clone();
        let masked = hazards.iter().map(|&column| tree::when(Expr::all(guards.clone()), column.into()));
        let masked = self.builder.compute(plan, masked.collect_vec());
        let renaming = hazards.into_iter().zip(masked.clone()).collect();
        tree::rename(&mut inner, &renaming);
        if let Question::Any(test) = &mut question {
            *test = tree::renamed(test, &renaming);
        }
        let name = self.builder.names.of(placeholder).to_owned();
        let new = self.defer(&name, Work::Subquery(Subquery { plan: inner, question }));
        self.deferred.get_mut(&placeholder)?.guarded.push(Guarded { guards, masked, placeholder: new.clone() });
        Some(new)
    }
}
