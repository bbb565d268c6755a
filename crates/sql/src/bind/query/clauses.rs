//! What surrounds a SELECT or a set operation: WITH, ORDER BY, LIMIT, OFFSET and FETCH.

use itertools::Itertools;
use model::{
    Column, Comparison, Error, Expr, Result, SortKey, SqlState,
    logical::{Logical, WindowFunction},
};
use sqlparser::ast;

use super::{
    QueryBinder, Rows,
    draws::misplaced,
    expr::{is_call, unnested},
    fail,
    recursion::mentions,
    refuse,
    row_order::RowOrder,
    scope::{Clause, Field, Scope},
    values::is_listed,
};
use crate::{
    lower::{bigint, tree},
    parse::identifier,
};

/// Beyond this, reading as many rows of every side of a UNION ALL and sorting them costs more than a stage does.
const MOST_SORTED_ROWS: u64 = 1000;

/// A sort key that is not yet a column.
#[derive(Clone, PartialEq)]
pub struct Order {
    pub expr: Expr,
    pub descending: bool,
    pub nulls_first: bool,
}

impl Order {
    pub fn new(expr: Expr, item: &ast::OrderByExpr) -> Result<Self> {
        let ast::OrderByExpr { expr: _, options: ast::OrderByOptions { asc, nulls_first }, with_fill } = item;
        refuse(&[(with_fill.is_some(), "WITH FILL")])?;
        expression::require_order(expr.ty())?;
        let descending = *asc == Some(false);
        Ok(Self { expr, descending, nulls_first: nulls_first.unwrap_or(descending) })
    }

    pub fn on(&self, column: Column) -> SortKey {
        SortKey { column, descending: self.descending, nulls_first: self.nulls_first }
    }
}

/// The clauses at the end of a query.
#[derive(Clone, Copy, Default)]
struct Ending<'q> {
    order: Option<&'q [ast::OrderByExpr]>,
    limit: Option<&'q ast::Expr>,
    offset: Option<&'q ast::Expr>,
    fetch: Option<&'q ast::Fetch>,
}

impl<'q> Ending<'q> {
    /// With the clauses of `query` too. `(SELECT .. LIMIT 2) OFFSET 1` is `SELECT .. LIMIT 2 OFFSET 1`, so each may
    /// stand inside or outside of any parentheses, but only once.
    fn with_those_of(self, query: &'q ast::Query) -> Result<Self> {
        fn either<T>(outer: Option<T>, own: Option<T>, clause: &str) -> Result<Option<T>> {
            if outer.is_some() && own.is_some() {
                return fail(SqlState::SYNTAX_ERROR, format!("multiple {clause} clauses not allowed"));
            }
            Ok(outer.or(own))
        }
        let order = match &query.order_by {
            None => None,
            Some(ast::OrderBy { kind: ast::OrderByKind::Expressions(order), interpolate: None }) => Some(&order[..]),
            Some(other) => return Err(Error::unsupported(other)),
        };
        let (limit, offset) = match &query.limit_clause {
            None => (None, None),
            Some(ast::LimitClause::LimitOffset { limit, offset, limit_by }) if limit_by.is_empty() => {
                (limit.as_ref(), offset.as_ref().map(|offset| &offset.value))
            }
            Some(other) => return Err(Error::unsupported(other)),
        };
        Ok(Self {
            order: either(self.order, order, "ORDER BY")?,
            limit: either(self.limit, limit, "LIMIT")?,
            offset: either(self.offset, offset, "OFFSET")?,
            fetch: either(self.fetch, query.fetch.as_ref(), "LIMIT")?,
        })
    }
}

impl QueryBinder<'_> {
    pub fn query(&mut self, query: &ast::Query) -> Result<Rows> {
        self.query_with_ending(query, Ending::default())
    }

    fn query_with_ending<'q>(&mut self, query: &'q ast::Query, outer: Ending<'q>) -> Result<Rows> {
        let ast::Query {
            with,
            body,
            order_by: _,
            limit_clause: _,
            fetch: _,
            locks,
            for_clause,
            settings,
            format_clause,
            pipe_operators,
        } = query;
        let inherited = std::mem::take(&mut self.locks.inherited);
        let locked = self.with_locks(inherited, locks)?;
        refuse(&[
            (for_clause.is_some(), "FOR XML, JSON or BROWSE"),
            (settings.is_some() || format_clause.is_some() || !pipe_operators.is_empty(), "another dialect's clause"),
        ])?;
        let ending = outer.with_those_of(query)?;
        let (order, visible) = (ending.order.unwrap_or_default(), self.ctes.len());
        with.iter().try_for_each(|with| self.with(with))?;
        let enclosing = std::mem::replace(&mut self.locks.current, locked);
        let rows = match &**body {
            ast::SetExpr::Query(inner) => {
                self.locks.inherited = self.locks.current.clone();
                self.query_with_ending(inner, ending)
            }
            ast::SetExpr::Select(select) => self.select(select, order).and_then(|rows| self.limit(rows, ending)),
            other => {
                let rows = self.set_expr(other).and_then(|rows| self.order_outputs(rows, order, other));
                rows.and_then(|rows| self.limit(rows, ending))
            }
        };
        self.locks.current = enclosing;
        let rows = rows?;
        self.ctes.truncate(visible);
        Ok(rows)
    }

    pub fn with(&mut self, with: &ast::With) -> Result<()> {
        let ast::With { with_token: _, recursive, cte_tables } = with;
        let calls_before = self.draws.pending.len();
        let names = cte_tables.iter().map(|cte| identifier(&cte.alias.name)).collect_vec();
        if let Some(name) = names.iter().duplicates().next() {
            return fail(SqlState::DUPLICATE_ALIAS, format!("WITH query name \"{name}\" specified more than once"));
        }
        for (at, ast::Cte { alias, query, from, materialized, closing_paren_token: _ }) in cte_tables.iter().enumerate()
        {
            refuse(&[
                (from.is_some(), "FROM after a WITH query"),
                (*recursive && mentions(query, &names[at + 1..]) > 0, "a WITH query that reads a later one"),
            ])?;
            if *recursive && mentions(query, &names[at..=at]) > 0 {
                let (rows, number) = self.holding_needs_back(|binder| binder.recursion(query, alias))?;
                self.ctes.push((names[at].clone(), rows, Some(number)));
                continue;
            }
            let (rows, number) = self.holding_needs_back(|binder| binder.query(query))?;
            if self.draws.pending.len() > calls_before {
                return Err(misplaced());
            }
            let order = rows.order.clone();
            let (plan, mut fields) = self.fields(rows)?;
            self.apply_column_aliases(&mut fields, alias)?;
            let columns = fields.iter().map(|field| field.column).chain(order.columns()).collect();
            let plan =
                self.builder.share(plan, columns, *materialized == Some(ast::CteAsMaterialized::Materialized))?;
            let outputs = fields.into_iter().map(|field| (field.name, field.column.into())).collect();
            self.ctes.push((names[at].clone(), Rows { plan, outputs, order }, Some(number)));
        }
        Ok(())
    }

    /// A query's outputs as columns, each its own and each with a type.
    pub fn fields(&mut self, Rows { mut plan, outputs, .. }: Rows) -> Result<(Logical, Vec<Field>)> {
        let (names, exprs): (Vec<_>, _) = outputs.into_iter().unzip();
        let (mut fields, mut copies) = (Vec::<Field>::new(), Vec::new());
        for (name, mut column) in names.into_iter().zip(self.compute(&mut plan, exprs)?) {
            if fields.iter().any(|field| field.column == column) {
                let copy = self.builder.twin(column);
                copies.push((copy, std::mem::replace(&mut column, copy).into()));
            }
            fields.push(Field { name, column });
        }
        Ok((tree::map(plan, copies), fields))
    }

    pub fn orders(&mut self, items: &[ast::OrderByExpr]) -> Result<Vec<Order>> {
        items.iter().map(|item| Order::new(self.expr(&item.expr)?, item)).collect()
    }

    /// An item of ORDER BY, GROUP BY or DISTINCT ON: an output's name, an output's position, or an expression.
    pub fn output_or_expr(&mut self, item: &ast::Expr, outputs: &[(String, Expr)], clause: &str) -> Result<Expr> {
        let constant = match unnested(item) {
            ast::Expr::Identifier(name) if !is_call(name) => {
                let name = identifier(name);
                let named = outputs.iter().filter(|(own, _)| *own == name).map(|(_, expr)| expr).collect_vec();
                return match named.first() {
                    None => self.expr(item),
                    Some(&first) if named.iter().map(|expr| self.original(expr)).all_equal() => Ok(first.clone()),
                    Some(_) => fail(SqlState::AMBIGUOUS_COLUMN, format!("{clause} \"{name}\" is ambiguous")),
                };
            }
            ast::Expr::Value(value) if !matches!(value.value, ast::Value::Placeholder(_)) => value.to_string(),
            _ if let Some(digits) = super::signed_number(item) => digits,
            _ => return self.expr(item),
        };
        let Ok(position) = constant.parse::<i32>() else {
            return fail(SqlState::SYNTAX_ERROR, format!("non-integer constant in {clause}"));
        };
        match usize::try_from(i64::from(position) - 1).ok().and_then(|at| outputs.get(at)) {
            Some((_, expr)) => Ok(expr.clone()),
            None => {
                fail(SqlState::INVALID_COLUMN_REFERENCE, format!("{clause} position {position} is not in select list"))
            }
        }
    }

    /// ORDER BY over VALUES or a set operation, which sees only the outputs.
    fn order_outputs(&mut self, rows: Rows, items: &[ast::OrderByExpr], body: &ast::SetExpr) -> Result<Rows> {
        if items.is_empty() {
            return Ok(rows);
        }
        let (mut plan, fields) = self.fields(rows)?;
        let outputs = fields.iter().map(|field| (field.name.clone(), field.column.into())).collect_vec();
        let order = self.within(Scope { fields, tables: Vec::new() }, Clause::Plain("ORDER BY"), |binder| {
            binder.order_by(items, &outputs)
        })?;
        let computed = order.iter().any(|key| outputs.iter().all(|(_, output)| *output != key.expr));
        refuse(&[(
            computed && !matches!(body, ast::SetExpr::Values(_)),
            "an expression in a set operation's ORDER BY",
        )])?;
        let columns = self.compute(&mut plan, order.iter().map(|key| key.expr.clone()).collect())?;
        Ok(Rows { plan, outputs, order: RowOrder::stated(sort_keys(&order, columns)) })
    }

    pub fn order_by(&mut self, items: &[ast::OrderByExpr], outputs: &[(String, Expr)]) -> Result<Vec<Order>> {
        items.iter().map(|item| Order::new(self.output_or_expr(&item.expr, outputs, "ORDER BY")?, item)).collect()
    }

    fn limit(&mut self, mut rows: Rows, Ending { limit, offset, fetch, .. }: Ending) -> Result<Rows> {
        let offset = self.row_count(offset, "OFFSET", SqlState::INVALID_OFFSET)?.unwrap_or(0);
        let mut count = match fetch {
            None => self.row_count(limit, "LIMIT", SqlState::INVALID_LIMIT)?,
            Some(_) if limit.is_some() => return fail(SqlState::SYNTAX_ERROR, "multiple LIMIT clauses not allowed"),
            Some(ast::Fetch { percent: true, .. }) => return Err(Error::unsupported("FETCH with PERCENT")),
            Some(ast::Fetch { quantity: None, .. }) => Some(1),
            Some(ast::Fetch { quantity, .. }) => self.row_count(quantity.as_ref(), "LIMIT", SqlState::INVALID_LIMIT)?,
        };
        if fetch.is_some_and(|fetch| fetch.with_ties) {
            let stated = rows.order.stated_keys();
            if stated.is_empty() {
                return fail(SqlState::SYNTAX_ERROR, "WITH TIES cannot be specified without ORDER BY clause");
            }
            if let Some(count) = count.take_if(|count| *count > 0) {
                let rank = self.builder.number(&mut rows.plan, WindowFunction::Rank, Vec::new(), stated);
                let last = bigint(offset.saturating_add(count));
                rows.plan = tree::filter(rows.plan, [Expr::from(rank).compare(Comparison::LessOrEqual, last)]);
            }
        }
        if offset > 0 || count.is_some() {
            let mut order = rows.order.shown_keys();
            if let (Some(first), true) = (rows.order.columns().next(), order.is_empty())
                && self.sorts_cheaply(&mut rows.plan, first, count.map(|count| count.saturating_add(offset)))
            {
                order = rows.order.breaking_ties_of(&[]);
            }
            rows.plan = Logical::Limit { input: Box::new(rows.plan), order, offset, count };
        }
        Ok(rows)
    }

    /// Whether a LIMIT can afford to sort by an order that no ORDER BY asks for, and whose first key is `first`.
    ///
    /// If not, it takes rows as they come, and the planner takes the sides of a UNION ALL in turn.
    fn sorts_cheaply(&self, plan: &mut Logical, first: Column, count: Option<u64>) -> bool {
        let is_drawn_later = |column: &Column| self.draws.pending.iter().any(|it| it.0 == *column);
        // A correlated subquery never stops early, and ranks the rows of each outer one anyway.
        count.is_some_and(|count| count <= MOST_SORTED_ROWS && limit_each_side(plan, first, count))
            || !tree::outer_columns(plan).iter().all(is_drawn_later)
    }

    fn row_count(&mut self, count: Option<&ast::Expr>, clause: &'static str, state: SqlState) -> Result<Option<u64>> {
        let Some(count) = count else { return Ok(None) };
        let count = self.within(Scope::default(), Clause::Plain(clause), |binder| binder.expr(count))?;
        let count = self.constant_integer(count, clause)?.map(u64::try_from).transpose();
        count.or_else(|_| fail(state, format!("{clause} must not be negative")))
    }
}

/// Whether to wait for `count` rows of a later side, which PostgreSQL may never start. It must not fail, nor cost more than a scan.
fn is_harmless(side: &Logical, count: u64) -> bool {
    let itself = match side {
        Logical::Map { exprs, .. } => !exprs.iter().any(|(_, it)| expression::can_fail(&expression::fold(it.clone()))),
        // It may read the whole table, which only a fallback for one missing row is worth.
        Logical::Filter { condition, .. } => count == 1 && !expression::can_fail(&expression::fold(condition.clone())),
        Logical::Union { .. } | Logical::Scan { .. } | Logical::Values { .. } | Logical::Series(_) => true,
        Logical::Unnest { unnest, .. } => unnest.is_regular,
        _ => side.is_barrier(),
    };
    itself && side.inputs().into_iter().all(|input| is_harmless(input, count))
}

/// If `plan` is a UNION ALL whose sides `number` tells apart, lets each stop after `count` rows. A LIMIT can then afford to
/// prefer the earlier sides, as `.. UNION ALL SELECT 'default' LIMIT 1` expects.
fn limit_each_side(plan: &mut Logical, number: Column, count: u64) -> bool {
    match plan {
        Logical::Map { input, .. } => limit_each_side(input, number, count),
        Logical::Union { inputs, columns }
            if columns.contains(&number) && inputs.iter().skip(1).all(|(side, _)| is_harmless(side, count)) =>
        {
            for (side, _) in
                inputs.iter_mut().filter(|(side, _)| !is_listed(side) && tree::outer_columns(side).is_empty())
            {
                *side = Logical::Limit {
                    input: Box::new(tree::take(side)),
                    order: Vec::new(),
                    offset: 0,
                    count: Some(count),
                };
            }
            true
        }
        _ => false,
    }
}

/// A second key on the same column could never decide anything.
pub fn sort_keys(order: &[Order], columns: impl IntoIterator<Item = Column>) -> Vec<SortKey> {
    order.iter().zip(columns).map(|(key, column)| key.on(column)).unique_by(|key| key.column).collect()
}
