//! Parts of an expression that need operators of their own, such as subqueries.
//!
//! While an expression is bound, nobody knows yet whether it runs before or after its block's aggregation. So such
//! a part is only a placeholder column, until `resolve` is told which rows it is evaluated for.

use expression::marks::without_bodies;
use model::{Column, Comparison, Expr, Function, Result, logical::Logical};

use super::{
    QueryBinder,
    guards::{Guarded, after, can_be_tried, null_where_it_fails},
};
use crate::{
    limits::MAX_INLINED_NODES,
    lower::{Question, Subquery, tree},
};

#[derive(Clone)]
pub struct Deferred {
    pub work: Work,
    /// What it became, and the columns that were added for that.
    resolved: Option<(Expr, Vec<Column>)>,
    /// What stands for it under some guards, so that mentions with the same guards are still evaluated once.
    pub guarded: Vec<Guarded>,
}

#[derive(Clone)]
pub enum Work {
    Subquery(Subquery),
    /// A function whose body is a query. That reads each of these columns as an outer one, in place of its expression.
    Call(Vec<(Column, Expr)>, Subquery),
    /// An expression that is mentioned several times and must be evaluated once.
    Once(Expr),
    /// A function in the select list that gives several rows.
    Set(expression::SetColumn),
}

impl QueryBinder<'_> {
    pub fn defer(&mut self, name: &str, mut work: Work) -> Expr {
        if let Work::Subquery(Subquery { plan, .. }) = &mut work
            && tree::outer_columns(plan).is_empty()
        {
            self.builder.draw_once(plan);
        }
        let ty = match &work {
            Work::Subquery(subquery) | Work::Call(_, subquery) => match &subquery.question {
                Question::Any(test) => test.ty(),
                Question::Value(column) => column.ty,
            },
            Work::Once(expr) => expr.ty(),
            Work::Set(column) => column.ty,
        };
        let placeholder = self.builder.names.column(name, ty);
        let source = match &work {
            Work::Once(expr) => Some(expr.clone()),
            Work::Subquery(Subquery { question: Question::Value(value), .. }) => Some((*value).into()),
            _ => None,
        };
        if let Some(source) = source {
            self.builder.pass_on_collation(&[source], placeholder);
        }
        self.deferred.insert(placeholder, Deferred { work, resolved: None, guarded: Vec::new() });
        placeholder.into()
    }

    /// An expression with the same value that is safe to write out several times.
    pub fn once(&mut self, expr: Expr) -> Expr {
        if expression::is_volatile(&expr) || tree::size(&expr) > MAX_INLINED_NODES {
            self.defer(&self.builder.describe(&expr), Work::Once(expr))
        } else {
            expr
        }
    }

    /// The expression that `expr` stands for, if it is such a placeholder, and else `expr`.
    pub fn original<'e>(&'e self, expr: &'e Expr) -> &'e Expr {
        match expr {
            Expr::Column(column) if let Some(Deferred { work: Work::Once(inner), .. }) = self.deferred.get(column) => {
                inner
            }
            _ => expr,
        }
    }

    /// The columns that `expr` reads, through its placeholders too.
    pub fn reads(&self, expr: &Expr) -> Vec<Column> {
        let through = |column: Column| match self.deferred.get(&column).map(|deferred| &deferred.work) {
            None => vec![column],
            Some(Work::Once(expr)) => self.reads(expr),
            Some(Work::Set(column)) => self.reads(&column.set),
            Some(Work::Call(arguments, body)) => {
                let mut read = tree::outer_columns(&body.plan);
                read.retain(|column| arguments.iter().all(|it| it.0 != *column));
                read.into_iter().chain(arguments.iter().flat_map(|it| self.reads(&it.1))).collect()
            }
            Some(Work::Subquery(Subquery { plan, question: Question::Value(_) })) => tree::outer_columns(plan),
            Some(Work::Subquery(Subquery { plan, question: Question::Any(test) })) => {
                let (own, mut read) = (tree::delivered(plan), self.reads(test));
                read.retain(|column| !own.contains(column));
                [read, tree::outer_columns(plan)].concat()
            }
        };
        expr.columns().into_iter().flat_map(through).collect()
    }

    /// Whether `expr` has a volatile operand that was set aside to be evaluated once.
    pub fn has_volatile_operand(&self, expr: &Expr) -> bool {
        self.placeholders(expr).iter().any(|placeholder| match &self.deferred[placeholder].work {
            Work::Once(inner) | Work::Subquery(Subquery { question: Question::Any(inner), .. }) => {
                expression::is_volatile(inner) || self.has_volatile_operand(inner)
            }
            _ => false,
        })
    }

    pub fn placeholders(&self, expr: &Expr) -> Vec<Column> {
        if self.deferred.is_empty() {
            return Vec::new();
        }
        expr.columns().into_iter().filter(|column| self.deferred.contains_key(column)).collect()
    }

    /// Adds to `plan` what the placeholders of `expr` need, and returns `expr` without them.
    pub fn resolve(&mut self, plan: &mut Logical, mut expr: Expr) -> Result<Expr> {
        self.attach_sets(plan, [&expr])?;
        self.guard_placeholders(plan, &mut expr)?;
        self.resolve_as_it_is(plan, expr)
    }

    /// For an expression whose placeholders have their guards.
    pub fn resolve_as_it_is(&mut self, plan: &mut Logical, mut expr: Expr) -> Result<Expr> {
        for placeholder in self.placeholders(&expr) {
            expr = self.resolve_one(plan, expr, placeholder, false)?;
        }
        Ok(expr)
    }

    pub fn is_resolved(&self, placeholder: Column, plan: &Logical) -> bool {
        let is_present = |added: &[Column]| tree::delivered(plan).is_superset(&added.iter().copied().collect());
        self.deferred[&placeholder].resolved.as_ref().is_some_and(|(_, added)| is_present(added))
    }

    pub fn note_resolved(&mut self, placeholder: Column, value: Column) {
        self.deferred.entry(placeholder).and_modify(|deferred| deferred.resolved = Some((value.into(), vec![value])));
    }

    pub fn resolve_one(
        &mut self,
        plan: &mut Logical,
        expr: Expr,
        placeholder: Column,
        in_filter: bool,
    ) -> Result<Expr> {
        let present = tree::delivered(plan);
        let value = match self.deferred[&placeholder].clone() {
            Deferred { resolved: Some((value, added)), .. } if added.iter().all(|column| present.contains(column)) => {
                value
            }
            Deferred { work, .. } => {
                let value = self.attach(plan, work, in_filter)?;
                let present = tree::delivered(plan);
                let added = value.columns().into_iter().filter(|column| present.contains(column)).collect();
                let resolved = Some((value.clone(), added)).filter(|_| !in_filter);
                self.deferred.entry(placeholder).and_modify(|deferred| deferred.resolved = resolved);
                value
            }
        };
        Ok(expr.replace(&mut |part| (*part == Expr::Column(placeholder)).then(|| value.clone())))
    }

    fn attach(&mut self, plan: &mut Logical, work: Work, in_filter: bool) -> Result<Expr> {
        let value = match work {
            Work::Once(expr) => return Ok(self.compute(plan, vec![expr])?[0].into()),
            Work::Set(_) => return Err(model::Error::unsupported("a set-returning function in this place")),
            Work::Call(arguments, body) => {
                let (subquery, failing) = self.with_arguments(plan, arguments, body)?;
                after(failing, self.attach(plan, Work::Subquery(subquery), in_filter)?)
            }
            Work::Subquery(subquery) => match self.instantiate(plan, &subquery)? {
                (inner, Question::Value(column)) => self.builder.scalar(plan, inner, column)?,
                (inner, Question::Any(test)) => self.builder.any(plan, inner, test, in_filter)?,
            },
        };
        // Lowering may write an operand out several times, and operands may be subqueries in turn.
        Ok(if tree::size(&value) > MAX_INLINED_NODES { self.builder.compute(plan, [value])[0].into() } else { value })
    }

    /// The body of a `Work::Call`, over new columns of `plan` that hold its arguments. An argument is NULL there for a row
    /// on which it fails. So those that can fail are given too, and the call's value must come `after` them.
    pub fn with_arguments(
        &mut self,
        plan: &mut Logical,
        arguments: Vec<(Column, Expr)>,
        mut body: Subquery,
    ) -> Result<(Subquery, Vec<Expr>)> {
        let (parameters, values): (Vec<_>, Vec<_>) = arguments.into_iter().unzip();
        let mut values = self.resolve_all(plan, values)?;
        let columns = self.builder.compute(plan, values.iter().cloned().map(null_where_it_fails));
        tree::rename(&mut body.plan, &parameters.into_iter().zip(columns).collect());
        values.retain(can_be_tried);
        Ok((body, values))
    }

    /// A copy of `subquery`, whose test no longer has placeholders.
    fn instantiate(&mut self, plan: &mut Logical, subquery: &Subquery) -> Result<(Logical, Question)> {
        let (inner, renaming) = self.builder.copy(&subquery.plan)?;
        let question = match &subquery.question {
            Question::Value(column) => Question::Value(renaming[column]),
            Question::Any(test) => Question::Any(self.resolve(plan, tree::renamed(test, &renaming))?),
        };
        Ok((inner, question))
    }

    /// Columns of `plan` that hold `exprs`.
    pub fn compute(&mut self, plan: &mut Logical, exprs: Vec<Expr>) -> Result<Vec<Column>> {
        let resolved = self.resolve_all(plan, exprs)?;
        Ok(self.builder.compute(plan, resolved))
    }

    fn resolve_all(&mut self, plan: &mut Logical, exprs: Vec<Expr>) -> Result<Vec<Expr>> {
        self.attach_sets(plan, &exprs)?;
        let resolved = exprs.into_iter().map(|expr| {
            let expr = self.typed(expr)?;
            self.resolve(plan, expr)
        });
        resolved.collect()
    }

    /// The rows of `plan` for which `condition` holds.
    pub fn filter(&mut self, plan: Logical, condition: Expr) -> Result<Logical> {
        let (with_subqueries, plain): (Vec<_>, Vec<_>) =
            without_bodies(condition).conjuncts().into_iter().partition(|part| !self.placeholders(part).is_empty());
        if with_subqueries.is_empty() {
            return Ok(tree::filter(plan, plain));
        }
        // Subqueries are evaluated for as few rows as may be. Conditions on outer columns come last, so that those
        // rows can be held and read twice.
        let own = tree::delivered(&plan);
        let (local, mut correlated): (Vec<_>, Vec<_>) =
            plain.into_iter().partition(|part| part.columns().iter().all(|column| own.contains(column)));
        let mut plan = tree::filter(plan, local);
        for mut part in with_subqueries {
            // A subquery that reads both these rows and outer ones would be computed for every pair of them, unless
            // the conditions that tie the two come first.
            let mut read = self.placeholders(&part).into_iter().flat_map(|placeholder| self.reads(&placeholder.into()));
            if !correlated.is_empty()
                && read.any(|column| !own.contains(&column))
                && !correlated.iter().any(expression::is_volatile)
            {
                if tree::outer_columns(&plan).is_empty() {
                    self.builder.make_rereadable(&mut plan)?;
                }
                plan = tree::filter(plan, std::mem::take(&mut correlated));
            }
            self.guard_placeholders(&mut plan, &mut part)?;
            plan = match self.as_any(&part) {
                Some((subquery, negated)) => match self.instantiate(&mut plan, &subquery)? {
                    (inner, Question::Any(test)) => self.builder.require(plan, inner, test, negated)?,
                    (_, Question::Value(_)) => unreachable!("a copy asks the same question"),
                },
                None if let Some(part) = self.as_join_key(&mut plan, &part)? => tree::filter(plan, [part]),
                None => {
                    let part = self.resolve_condition(&mut plan, part)?;
                    tree::filter(plan, [part])
                }
            };
        }
        Ok(tree::filter(plan, correlated))
    }

    /// `condition` without its subquery, if that can be computed first and then be the key of a join in `plan`.
    fn as_join_key(&mut self, plan: &mut Logical, condition: &Expr) -> Result<Option<Expr>> {
        let Expr::Call { function: Function::Compare(Comparison::Equal), args, .. } = condition else {
            return Ok(None);
        };
        let &[placeholder] = &self.placeholders(condition)[..] else { return Ok(None) };
        let partner = args.iter().find(|arg| self.placeholders(arg).is_empty());
        let subquery = match &self.deferred[&placeholder].work {
            Work::Subquery(subquery) => Some(subquery),
            Work::Call(arguments, body) => Some(body).filter(|_| arguments.is_empty()),
            _ => None,
        };
        let (Some(Subquery { plan: subquery, question: Question::Value(value) }), Some(partner)) = (subquery, partner)
        else {
            return Ok(None);
        };
        let value = self.builder.as_of_key(plan, subquery, *value, partner)?;
        Ok(value.map(|value| condition.replace(&mut |part| (*part == placeholder.into()).then(|| value.clone()))))
    }

    /// Under AND and OR alone, a filter cannot tell NULL from false, which spares an IN the search for NULLs.
    fn resolve_condition(&mut self, plan: &mut Logical, condition: Expr) -> Result<Expr> {
        match condition {
            Expr::Call { function: function @ (Function::And | Function::Or), args, ty } => {
                let args = args.into_iter().map(|arg| self.resolve_condition(plan, arg));
                Ok(Expr::Call { function, args: args.collect::<Result<_>>()?, ty })
            }
            Expr::Column(column) if self.deferred.contains_key(&column) => {
                self.resolve_one(plan, condition, column, true)
            }
            other => self.resolve(plan, other),
        }
    }

    /// The subquery, if `condition` is nothing but an ANY, and whether that is negated.
    fn as_any(&self, condition: &Expr) -> Option<(Subquery, bool)> {
        match condition {
            Expr::Call { function: Function::Not, args, .. } => self.as_any(&args[0]).map(|(any, not)| (any, !not)),
            Expr::Column(column) => match &self.deferred.get(column)?.work {
                Work::Subquery(any @ Subquery { question: Question::Any(_), .. }) => Some((any.clone(), false)),
                _ => None,
            },
            _ => None,
        }
    }
}
