//! WITH RECURSIVE.

use std::ops::ControlFlow;

use expression::Coercion;
use itertools::{Itertools, izip};
use model::{
    Column, Error, Expr, Result, SortKey, SqlState, Type,
    logical::{JoinKind, Logical, Recursion},
};
use sqlparser::ast::{self, SetExpr, SetOperator, SetQuantifier};

use super::{QueryBinder, Rows, fail, refuse, row_order::RowOrder};
use crate::{
    lower::{bigint, correlated_recursion, tree},
    parse::identifier,
};

impl QueryBinder<'_> {
    /// A WITH query that mentions its own name.
    pub fn recursion(&mut self, query: &ast::Query, alias: &ast::TableAlias) -> Result<Rows> {
        refuse(&[
            (query.order_by.is_some(), "ORDER BY in a recursive query"),
            (query.limit_clause.is_some() || query.fetch.is_some(), "LIMIT or OFFSET in a recursive query"),
            (!query.locks.is_empty(), "FOR UPDATE or FOR SHARE"),
        ])?;
        let (name, visible) = (identifier(&alias.name), self.ctes.len());
        query.with.iter().try_for_each(|with| self.with(with))?;
        let rows = match &*query.body {
            SetExpr::Query(inner) => self.recursion(inner, alias),
            SetExpr::SetOperation { left, op: SetOperator::Union, set_quantifier, right } => {
                let [in_first, in_further] = [left, right].map(|term| mentions(term, std::slice::from_ref(&name)));
                match set_quantifier {
                    _ if in_first > 0 => misplaced(&name, "within its non-recursive term"),
                    _ if in_further > 1 => misplaced(&name, "more than once"),
                    SetQuantifier::All => self.rounds(left, right, false, alias),
                    SetQuantifier::Distinct | SetQuantifier::None => self.rounds(left, right, true, alias),
                    other => Err(Error::unsupported(format!("UNION {other}"))),
                }
            }
            _ => {
                let form = "non-recursive-term UNION [ALL] recursive-term";
                fail(SqlState::INVALID_RECURSION, format!("recursive query \"{name}\" does not have the form {form}"))
            }
        };
        self.ctes.truncate(visible);
        rows
    }

    fn rounds(
        &mut self,
        first: &SetExpr,
        further: &SetExpr,
        is_distinct: bool,
        alias: &ast::TableAlias,
    ) -> Result<Rows> {
        let (name, first) = (identifier(&alias.name), self.set_expr(first)?);
        let (mut plan, mut fields) = self.fields(first)?;
        self.apply_column_aliases(&mut fields, alias)?;
        let names = fields.iter().map(|field| field.name.clone()).collect_vec();
        let types = fields.iter().map(|field| field.column.ty.unmodified()).collect_vec();
        types.iter().filter(|_| is_distinct).try_for_each(|&ty| expression::require_order(ty))?;
        let columns = fields.iter().map(|field| field.column).collect_vec();
        let (conditions, keys) = self.builder.lift_from_first_round(&mut plan, &columns)?;
        let mut is_volatile = tree::is_volatile(&plan);
        let [latest_columns, all_columns] = [(); 2].map(|()| {
            let own = izip!(&names, &types).map(|(name, &ty)| (name.as_str(), ty));
            let own = own.chain(keys.iter().map(|key| ("start", key.ty))).chain([("round", Type::BigInt)]);
            let own = own.map(|(name, ty)| self.builder.names.column(name, ty)).collect_vec();
            izip!(&columns, &own).for_each(|(&first, &own)| self.builder.pass_on_collation(&[first.into()], own));
            own
        });

        let (plan, own) =
            self.round(plan, columns.into_iter().map(Expr::from).collect(), &types, &keys, is_distinct)?;
        let latest = self.builder.next_shared();
        self.builder.share_round(plan, own, latest_columns.clone())?;
        let reader = self.reader(latest, &latest_columns, &names);
        self.ctes.push((name.clone(), Rows { order: RowOrder::default(), ..reader }, None));

        let Rows { plan, outputs, .. } = self.set_expr(further)?;
        refuse(&[(!self.builder.reads_shared(&plan, latest), "a recursive term that hides or ignores its own query")])?;
        self.check_recursive_term(&plan, latest, &name)?;
        let outputs = outputs.into_iter().map(|(_, expr)| expr).collect_vec();
        if outputs.len() != types.len() {
            return fail(SqlState::SYNTAX_ERROR, "each UNION query must have the same number of columns");
        }
        for (number, &first, further) in izip!(1.., &latest_columns, &outputs) {
            let (ty, overall) = (first.ty, expression::common_type_of([&first.into(), further], &self.environment)?);
            if overall.unmodified() != ty {
                let clash = format!("has type {ty} in non-recursive term but type {} overall", overall.unmodified());
                return fail(
                    SqlState::DATATYPE_MISMATCH,
                    format!("recursive query \"{name}\" column {number} {clash}"),
                );
            }
        }
        is_volatile |= tree::is_volatile(&plan);
        let of_keys = names.len()..names.len() + keys.len();
        let passed: Option<Vec<_>> = latest_columns[of_keys.clone()].iter().map(|&key| handed_on(&plan, key)).collect();
        let passed = passed.filter(|_| conditions.is_empty() || !is_volatile).ok_or_else(correlated_recursion)?;
        let (mut plan, own) = self.round(plan, outputs, &types, &passed, is_distinct)?;
        let all = self.builder.next_shared();
        if is_distinct {
            let seen = self.reader(all, &all_columns[..of_keys.end], &names).plan;
            let on = izip!(&own, seen.columns()).map(|(&new, old)| tree::same(new, old, false)).collect_vec();
            plan = tree::join(JoinKind::Anti, plan, seen, on);
        }
        self.builder.share_round(plan, own, all_columns.clone())?;
        self.builder.add_recursion(Recursion { name, latest, all, starts: of_keys.clone() })?;
        let rows = self.reader(all, &all_columns, &names);
        let read = izip!(keys, rows.plan.columns().drain(of_keys)).collect();
        Ok(Rows { plan: tree::filter(rows.plan, conditions.iter().map(|it| tree::renamed(it, &read))), ..rows })
    }

    /// The plan of a round with its columns, of which the last stands in for the round's number.
    fn round(
        &mut self,
        mut plan: Logical,
        outputs: Vec<Expr>,
        types: &[Type],
        keys: &[Column],
        is_distinct: bool,
    ) -> Result<(Logical, Vec<Column>)> {
        let exprs = izip!(outputs, types).map(|(expr, &ty)| self.cast(expr, ty, Coercion::Implicit)).try_collect()?;
        let mut columns = self.compute(&mut plan, exprs)?;
        columns.extend(keys);
        if is_distinct {
            plan = tree::distinct(plan, columns.clone());
        }
        let number = self.builder.names.column("round", Type::BigInt);
        columns.push(number);
        Ok((tree::map(plan, vec![(number, bigint(0))]), columns))
    }

    /// The rows of a shared result, round after round.
    fn reader(&mut self, index: usize, sources: &[Column], names: &[String]) -> Rows {
        let columns = sources.iter().map(|&source| (source, self.builder.twin(source))).collect_vec();
        let outputs = izip!(names, &columns).map(|(name, &(_, own))| (name.clone(), own.into())).collect();
        let ascending = |&(_, column): &(Column, Column)| SortKey { column, descending: false, nulls_first: false };
        let order = RowOrder::stated(columns.last().into_iter().map(ascending).collect());
        Rows { plan: Logical::Shared { index, columns }, outputs, order }
    }

    /// Follows the way down to where the latest round is read. A correlated subquery reads it again, further right.
    fn check_recursive_term(&self, plan: &Logical, latest: usize, name: &str) -> Result<()> {
        let found = plan.inputs().into_iter().find_position(|input| self.builder.reads_shared(input, latest));
        let Some((side, input)) = found else { return Ok(()) };
        match (plan, side) {
            (Logical::Join { kind: JoinKind::Full, .. }, _) | (Logical::Join { kind: JoinKind::Left, .. }, 1) => {
                misplaced(name, "within an outer join")
            }
            (Logical::Join { kind: JoinKind::Semi | JoinKind::Anti | JoinKind::Mark(_), .. }, 1) => {
                misplaced(name, "within a subquery, INTERSECT or EXCEPT")
            }
            (Logical::Aggregate { calls, .. }, _) if !calls.is_empty() => {
                let message = "aggregate functions are not allowed in a recursive query's recursive term";
                fail(SqlState::INVALID_RECURSION, message)
            }
            _ => self.check_recursive_term(input, latest, name),
        }
    }
}

/// What a column of a shared result is in `plan`, if each row of that follows from one row of the result alone.
fn handed_on(plan: &Logical, source: Column) -> Option<Column> {
    match plan {
        Logical::Shared { columns, .. } => columns.iter().find(|it| it.0 == source).map(|it| it.1),
        Logical::Filter { input, .. } | Logical::Map { input, .. } | Logical::Unnest { input, .. } => {
            handed_on(input, source)
        }
        Logical::Join { kind: JoinKind::Inner, left, right, .. } => {
            handed_on(left, source).or_else(|| handed_on(right, source))
        }
        Logical::Join { left, .. } => handed_on(left, source),
        _ => None,
    }
}

fn misplaced<T>(name: &str, place: &str) -> Result<T> {
    fail(SqlState::INVALID_RECURSION, format!("recursive reference to query \"{name}\" must not appear {place}"))
}

/// How often `part` reads a table with one of these names.
pub fn mentions(part: &impl ast::Visit, names: &[String]) -> usize {
    let mut count = 0;
    let _: ControlFlow<()> = ast::visit_relations(part, |relation| {
        if let [ast::ObjectNamePart::Identifier(name)] = &relation.0[..] {
            count += usize::from(names.contains(&identifier(name)));
        }
        ControlFlow::Continue(())
    });
    count
}
