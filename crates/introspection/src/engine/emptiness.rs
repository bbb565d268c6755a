//! Cuts out the parts of a query that can have no rows.
//!
//! We have no indexes, keys, triggers or policies, and it is about those that tools ask in the most exotic SQL. A SELECT
//! that needs a row of a relation that is empty has no rows, whatever else it says.

use std::ops::ControlFlow;

use sqlparser::ast::{
    BinaryOperator, Expr, FunctionArguments, GroupByExpr, JoinOperator, Query, Select, SelectItem, SetExpr,
    SetOperator, TableFactor, TableWithJoins, Value, VisitMut, VisitorMut,
};

use super::{
    directory::Directory,
    library::Library,
    relations,
    syntax::{self, call, last_part, null, parts, quoted, selects},
};

#[derive(Clone, Copy, PartialEq)]
pub enum Reach {
    /// Only subqueries that stand for a value, which would otherwise be run for every row.
    Expressions,
    Everywhere,
}

pub fn cut(query: &mut Query, reach: Reach, library: &Library, directory: &Directory) {
    let _ = query.visit(&mut Cutter { reach, library, directory, with_queries: Vec::new() });
}

struct Cutter<'a> {
    reach: Reach,
    library: &'a Library,
    directory: &'a Directory,
    /// Those that are visible, outermost first, and whether each is empty.
    with_queries: Vec<(String, bool)>,
}

impl VisitorMut for Cutter<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        for named in query.with.iter().flat_map(|with| &with.cte_tables) {
            // The queries of a WITH see only their elders, so one that hides another name is not judged at all.
            let name = sql::identifier(&named.alias.name);
            let hides = name.starts_with("pg_") || self.with_queries.iter().any(|(outer, _)| *outer == name);
            self.with_queries.push((name, !hides && self.query_is_empty(&named.query)));
        }
        if self.reach == Reach::Everywhere {
            if self.body_is_empty(&query.body) {
                query.order_by = None;
            }
            for select in selects(&mut query.body) {
                if self.select_is_empty(select) {
                    hollow_out(select);
                }
            }
        }
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        let own = query.with.as_ref().map_or(0, |with| with.cte_tables.len());
        self.with_queries.truncate(self.with_queries.len() - own);
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        *expr = match &*expr {
            Expr::Subquery(query) if self.query_is_empty(query) => null(),
            Expr::Exists { subquery, negated } | Expr::InSubquery { subquery, negated, .. }
                if self.query_is_empty(subquery) =>
            {
                Expr::value(Value::Boolean(*negated))
            }
            Expr::Function(function)
                if last_part(&function.name) == "array"
                    && matches!(&function.args, FunctionArguments::Subquery(query) if self.query_is_empty(query)) =>
            {
                call("make_array", [])
            }
            // `x = ANY (SELECT ..)` is false without rows, where a NULL in its place would make it NULL.
            Expr::AnyOp { right, .. } | Expr::AllOp { right, .. } if matches!(&**right, Expr::Subquery(query) if self.query_is_empty(query)) => {
                Expr::value(Value::Boolean(matches!(expr, Expr::AllOp { .. })))
            }
            _ => return ControlFlow::Continue(()),
        };
        ControlFlow::Continue(())
    }
}

impl Cutter<'_> {
    fn query_is_empty(&self, query: &Query) -> bool {
        query.with.is_none() && self.body_is_empty(&query.body)
    }

    fn body_is_empty(&self, body: &SetExpr) -> bool {
        match body {
            SetExpr::Select(select) => self.select_is_empty(select),
            SetExpr::Query(query) => self.query_is_empty(query),
            SetExpr::SetOperation { left, right, op, .. } => {
                self.body_is_empty(left) && (*op != SetOperator::Union || self.body_is_empty(right))
            }
            _ => false,
        }
    }

    fn select_is_empty(&self, select: &Select) -> bool {
        let is_false = |condition: &Expr| matches!(condition, Expr::Value(v) if v.value == Value::Boolean(false));
        let reads_nothing = select.from.iter().any(|from| self.join_is_empty(from))
            || select.selection.iter().any(is_false)
            || self.wants_only_keys(select);
        reads_nothing && !self.makes_a_row_of_nothing(select)
    }

    /// Whether its WHERE asks for a row of `pg_constraint` that is not a CHECK.
    fn wants_only_keys(&self, select: &Select) -> bool {
        let joined = select.from.iter().flat_map(|from| from.joins.iter().map(|join| &join.relation));
        let label = |factor: &TableFactor| match factor {
            TableFactor::Table { name, alias, .. } if last_part(name) == "pg_constraint" => match alias {
                Some(alias) => alias.columns.is_empty().then(|| sql::identifier(&alias.name)),
                None => Some(last_part(name)),
            },
            _ => None,
        };
        let mut labels = select.from.iter().map(|from| &from.relation).chain(joined).filter_map(label);
        self.with_queries.iter().all(|(name, _)| name != "pg_constraint")
            && labels.any(|label| select.selection.iter().any(|condition| excludes_checks(condition, &label)))
    }

    /// `SELECT count(*)` does, and so may grouping sets.
    fn makes_a_row_of_nothing(&self, select: &Select) -> bool {
        let GroupByExpr::Expressions(keys, _) = &select.group_by else { return true };
        if !keys.is_empty() {
            let is_set =
                |key: &Expr| matches!(key, Expr::Rollup(_) | Expr::Cube(_) | Expr::GroupingSets(_) | Expr::Tuple(_));
            return keys.iter().any(is_set);
        }
        let mut finder = Aggregates { library: self.library, depth: 0 };
        select.having.is_some() || sqlparser::ast::Visit::visit(&select.projection, &mut finder).is_break()
    }

    fn join_is_empty(&self, from: &TableWithJoins) -> bool {
        from.joins.iter().fold(self.factor_is_empty(&from.relation), |left, join| {
            let right = self.factor_is_empty(&join.relation);
            match join.join_operator {
                JoinOperator::Join(_) | JoinOperator::Inner(_) | JoinOperator::CrossJoin(_) => left || right,
                JoinOperator::Left(_) | JoinOperator::LeftOuter(_) => left,
                JoinOperator::Right(_) | JoinOperator::RightOuter(_) => right,
                _ => left && right,
            }
        })
    }

    fn factor_is_empty(&self, factor: &TableFactor) -> bool {
        match factor {
            TableFactor::Table { name, args: None, .. } => {
                let name = parts(name);
                let with_query = self.with_queries.iter().rfind(|(named, _)| std::slice::from_ref(named) == name);
                with_query
                    .map_or_else(|| relations::is_empty(&name, self.library, self.directory), |(_, is_empty)| *is_empty)
            }
            TableFactor::Derived { subquery, .. } => self.query_is_empty(subquery),
            TableFactor::NestedJoin { table_with_joins, .. } => self.join_is_empty(table_with_joins),
            _ => false,
        }
    }
}

/// `label` is what the query calls `pg_constraint`.
fn excludes_checks(condition: &Expr, label: &str) -> bool {
    let is_kind = |expr: &Expr| match expr {
        Expr::Identifier(name) => sql::identifier(name) == "contype",
        Expr::CompoundIdentifier(parts) => parts.iter().map(sql::identifier).eq([label, "contype"]),
        _ => false,
    };
    let is_other = |expr: &Expr| matches!(expr, Expr::Value(it) if matches!(&it.value, Value::SingleQuotedString(kind) if !kind.starts_with('c')));
    match condition {
        Expr::Nested(inner) => excludes_checks(inner, label),
        Expr::BinaryOp { left, op: BinaryOperator::And, right } => {
            excludes_checks(left, label) || excludes_checks(right, label)
        }
        Expr::BinaryOp { left, op: BinaryOperator::Eq, right } => is_kind(left) && is_other(right),
        Expr::InList { expr, list, negated: false } => is_kind(expr) && list.iter().all(is_other),
        _ => false,
    }
}

/// Stops at an aggregate that is not in a subquery.
struct Aggregates<'a> {
    library: &'a Library,
    depth: usize,
}

impl sqlparser::ast::Visitor for Aggregates<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        match expr {
            Expr::Function(function) if self.depth == 0 && function.over.is_none() => {
                let name = last_part(&function.name);
                let is_aggregate = self.library.state.aggregate_functions().contains_key(&name)
                    || name.ends_with("_agg")
                    || ["every", "variance"].contains(&name.as_str());
                if is_aggregate { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            }
            _ => ControlFlow::Continue(()),
        }
    }
}

/// Leaves only the columns' names, if it can tell them.
fn hollow_out(select: &mut Select) {
    let named = |item: &SelectItem| match item {
        SelectItem::UnnamedExpr(expr) => Some(quoted(sql::column_name(expr))),
        SelectItem::ExprWithAlias { alias, .. } => Some(alias.clone()),
        _ => None,
    };
    let items =
        select.projection.iter().map(|item| Some(SelectItem::ExprWithAlias { expr: null(), alias: named(item)? }));
    if let Some(projection) = items.collect() {
        *select = Select { projection, ..selects(&mut syntax::query("SELECT 1 WHERE false").body)[0].clone() };
    }
}
