//! One SELECT. All its expressions are bound first, over the FROM, since any of them may add an aggregate. Then its
//! operators are stacked in SQL's order: WHERE, GROUP BY, HAVING, windows, QUALIFY, the select list, DISTINCT.

use itertools::Itertools;
use model::{Expr, Result, SqlState, Type, logical::Logical};
use sqlparser::ast;

use super::{
    QueryBinder, Rows,
    aliases::Alias,
    clauses::{Order, sort_keys},
    expr::{signed_number, unnested},
    fail,
    from::Relation,
    group_by::has_sets,
    refuse,
    row_order::RowOrder,
    scope::Clause,
};
use crate::{
    limits::MAX_COLUMNS,
    lower::{Scale, tree},
    parse::identifier,
};

type Outputs = Vec<(String, Expr)>;

impl QueryBinder<'_> {
    pub fn select(&mut self, select: &ast::Select, order_by: &[ast::OrderByExpr]) -> Result<Rows> {
        refuse_other_dialects(select)?;
        self.check_qualify_is_no_alias(select)?;
        self.builder.count_relation()?;
        let is_of_exists = std::mem::take(&mut self.next_select_is_of_exists);
        let outer = std::mem::replace(&mut self.catalog.wanted, super::one_relation::wanted_in(select));
        let tables = self.tables(&select.from);
        self.catalog.wanted = outer;
        let Relation { mut plan, scope, order } = tables?;
        // PostgreSQL joins these tables with the outer ones. Any other subquery it runs again for each outer row.
        if is_of_exists {
            self.builder.draw_once(&mut plan);
        }
        self.within(scope, Clause::Output, |binder| binder.select_from(plan, order, select, order_by))
    }

    fn select_from(
        &mut self,
        mut plan: Logical,
        mut arrival: RowOrder,
        select: &ast::Select,
        order_by: &[ast::OrderByExpr],
    ) -> Result<Rows> {
        let written =
            if let ast::GroupByExpr::Expressions(keys, _) = &select.group_by { Some(&keys[..]) } else { None };
        if written.is_none() {
            self.require_version_9("GROUP BY ALL")?;
        }
        self.block().origins = written.is_some_and(has_sets).then(Default::default);
        // The clauses are bound in PostgreSQL's order, because the first use of a parameter gives it its type.
        self.name_windows(&select.named_window)?;
        let (mut outputs, scales) = self.select_list(&select.projection)?;
        let mut qualify = select.qualify.as_ref().map(|condition| self.qualify(condition)).transpose()?;
        self.end_aliases(&mut outputs)?;
        let implied = if written.is_none() { self.keys_of_all(&outputs) } else { Vec::new() };
        let group_by = written.unwrap_or(&implied);
        if let Some(condition) = &select.selection {
            let subqueries = std::mem::take(&mut self.block().subqueries);
            let condition = self.in_clause(Clause::Plain("WHERE"), |binder| {
                binder.without_origins(|binder| binder.condition(condition, "WHERE"))
            })?;
            plan = self.filter(plan, condition)?;
            self.block().subqueries = subqueries;
        }
        let told_apart = self.tell_outputs_apart(group_by, &mut outputs)?;
        let having = |having| self.in_clause(Clause::Grouped("HAVING"), |binder| binder.condition(having, "HAVING"));
        let mut having = select.having.as_ref().map(having).transpose()?;
        let mut order = self.order_by(order_by, &outputs)?;
        let distinct = select.distinct == Some(ast::Distinct::Distinct);
        if distinct {
            for key in &mut order {
                if let Some(output) = self.constant_output(&key.expr, &outputs) {
                    key.expr = output;
                }
            }
        }
        let mut distinct_on = self.distinct(&select.distinct, &outputs, order_by, &order)?;
        refuse(&[(
            !self.block().sets.calls.is_empty() && !distinct_on.is_empty(),
            "a set-returning function in a select list with DISTINCT ON",
        )])?;
        let mut compared = outputs.iter().map(|(_, expr)| expr).filter(|_| distinct).chain(&distinct_on);
        compared.try_for_each(|expr| expression::require_order(expr.ty()))?;
        let mut keys = self.group_by(group_by, &outputs)?;
        self.check_origins(&keys)?;
        if group_by.is_empty() {
            self.reuse_window_keys(&mut outputs, &mut order, &mut distinct_on);
        }
        let exprs = outputs.iter_mut().map(|(_, expr)| expr).chain(order.iter_mut().map(|key| &mut key.expr));
        self.restore_volatile(&told_apart, &keys, exprs.chain(&mut distinct_on));

        let block = self.block();
        let grouped =
            !group_by.is_empty() || having.is_some() || !block.aggregates.is_empty() || !block.groupings.is_empty();
        let mut windows = std::mem::take(&mut block.windows);
        if grouped {
            let (selected, of_windows) =
                (outputs.iter().map(|(_, expr)| expr), windows.iter().flat_map(|it| it.keys()));
            let compared = distinct_on.iter().chain(of_windows.clone());
            let sorted = compared.clone().chain(order.iter().map(|key| &key.expr)).collect_vec();
            let others = having.iter().chain(&qualify).chain(windows.iter().flat_map(|it| it.args())).collect_vec();
            self.check_subquery_keys(
                &keys,
                &selected.clone().collect_vec(),
                &sorted,
                &others,
                &of_windows.clone().collect_vec(),
            )?;
            self.check_folded_keys(&keys, &selected.clone().chain(sorted).chain(others).collect_vec())?;
            let compared = compared.chain(selected.clone().filter(|_| distinct)).collect_vec();
            let computed = selected.chain(&having).chain(of_windows).chain(windows.iter().flat_map(|it| it.args()));
            let computed = computed.chain(&qualify).collect_vec();
            self.check_constant_keys(select, &keys, &order, &compared, &computed)?;
            self.add_determined_keys(
                &mut keys,
                computed.into_iter().chain(&distinct_on).chain(order.iter().map(|key| &key.expr)),
            );
            let mut grouped = self.group(&mut plan, keys, &arrival)?;
            arrival = arrival.through(&plan);
            let exprs = outputs.iter_mut().map(|(_, expr)| expr).chain(order.iter_mut().map(|key| &mut key.expr));
            let in_windows = windows.iter_mut().flat_map(|part| part.exprs_mut());
            for expr in exprs.chain(&mut having).chain(&mut qualify).chain(&mut distinct_on).chain(in_windows) {
                *expr = self.regroup(expr, &mut grouped)?;
            }
        }
        plan = self.filter(plan, having.unwrap_or(Expr::TRUE))?;
        self.add_windows(&mut plan, windows, &arrival)?;
        plan = self.qualified(plan, qualify.unwrap_or(Expr::TRUE))?;

        let written_on = if let Some(ast::Distinct::On(items)) = &select.distinct { &items[..] } else { &[] };
        let shares = !distinct && !order_by.is_empty();
        let keys = order_by.iter().map(|item| &item.expr).zip(order.iter_mut().map(|key| &mut key.expr));
        self.draw_keys(&mut plan, &mut outputs, keys.chain(written_on.iter().zip(&mut distinct_on)), shares)?;
        let repeated = self.repeated_by_series(&mut plan, &outputs, &order, !distinct && !select.from.is_empty())?;
        self.project(&mut plan, &mut outputs, &mut order, &mut distinct_on, distinct)?;
        let order = sort_keys(&order, order.iter().flat_map(|key| key.expr.columns()));
        let order = if distinct {
            plan = tree::distinct(plan, outputs.iter().flat_map(|(_, expr)| expr.columns()).collect());
            arrival.through(&plan).sorted_by(order)
        } else if !distinct_on.is_empty() {
            let keys = distinct_on.iter().flat_map(Expr::columns).collect_vec();
            let within = arrival.breaking_ties_of(&order).into_iter().filter(|key| !keys.contains(&key.column));
            plan = self.builder.limit_each(plan, keys.clone(), within.collect(), 0, Some(1));
            RowOrder::distinct_on(order, &keys)
        } else {
            arrival.sorted_by(order)
        };
        let order = self.with_series_order(&plan, order, repeated)?;
        self.note_scales(&mut plan, &mut outputs, scales);
        Ok(Rows { plan, outputs, order })
    }

    /// Makes a column of each volatile key, given with its text, before any series repeats the rows. It stands for the
    /// output that the key names, or else for the first that repeats it. Under an ORDER BY with no plain DISTINCT,
    /// PostgreSQL also `shares` a key's value with every other place in the select list that repeats it.
    fn draw_keys<'k>(
        &mut self,
        plan: &mut Logical,
        outputs: &mut [(String, Expr)],
        keys: impl Iterator<Item = (&'k ast::Expr, &'k mut Expr)>,
        shares: bool,
    ) -> Result<()> {
        let keys = keys.collect_vec();
        // But a series that is itself sorted or made distinct comes first, so that each copy of a row draws anew.
        if keys.iter().any(|(_, key)| expression::is_volatile(key) && !self.has_series(key)) {
            let (keys, outputs) = (keys.iter().map(|(_, key)| &**key), outputs.iter().map(|(_, output)| output));
            if keys.clone().chain(outputs.clone().filter(|_| !shares)).any(|compared| self.has_series(compared)) {
                self.attach_sets(plan, outputs.chain(keys))?;
            }
        }
        // Each with the position of its output, or one past the last.
        let mut drawn: Vec<(usize, Expr, Expr)> = Vec::new();
        for (written, key) in keys {
            if !expression::is_volatile(key) || self.has_series(key) {
                continue;
            }
            let at = output_of(written, key, outputs);
            *key = match drawn.iter().find(|(earlier, expr, _)| *earlier == at && expr == key) {
                Some((.., column)) => column.clone(),
                None => {
                    let column = Expr::from(self.compute(plan, vec![key.clone()])?[0]);
                    drawn.push((at, key.clone(), column.clone()));
                    column
                }
            };
        }
        drawn.sort_by_key(|(at, ..)| *at);
        for (at, (_, output)) in outputs.iter_mut().enumerate() {
            if let Some((.., column)) = drawn.iter().find(|(own, ..)| *own == at) {
                *output = column.clone();
            } else if shares && !drawn.is_empty() {
                let value_of = |part: &Expr| drawn.iter().find(|it| it.1 == *part).map(|it| it.2.clone());
                *output = expression::marks::replace_outside_bodies(output, &value_of);
            }
        }
        Ok(())
    }

    /// Turns all these expressions into columns. A key that repeats an output becomes the same column.
    fn project(
        &mut self,
        plan: &mut Logical,
        outputs: &mut [(String, Expr)],
        order: &mut [Order],
        distinct_on: &mut [Expr],
        distinct: bool,
    ) -> Result<()> {
        let mut outputs = outputs.iter_mut().filter(|(_, expr)| distinct || expr.ty() != Type::Unknown).collect_vec();
        let mut exprs = outputs.iter().map(|(_, expr)| expr.clone()).collect_vec();
        let mut keys = order.iter_mut().map(|key| &mut key.expr).chain(distinct_on).collect_vec();
        let place = |key: &&mut Expr| {
            exprs.iter().position(|expr| expr == *key).unwrap_or_else(|| {
                exprs.push((*key).clone());
                exprs.len() - 1
            })
        };
        let places = keys.iter().map(place).collect_vec();
        let columns = self.compute(plan, exprs)?;
        outputs.iter_mut().zip(&columns).for_each(|((_, expr), column)| *expr = (*column).into());
        keys.iter_mut().zip(places).for_each(|(key, at)| **key = columns[at].into());
        Ok(())
    }

    pub fn select_list(&mut self, items: &[ast::SelectItem]) -> Result<(Outputs, Vec<Option<Scale>>)> {
        use ast::{SelectItem::*, SelectItemQualifiedWildcardKind::ObjectName};
        let (mut outputs, mut scales) = (Vec::new(), Vec::new());
        for item in items {
            match item {
                UnnamedExpr(expr) => {
                    let bound = self.expr(expr)?;
                    outputs.push((self.output_name(expr, &bound), bound));
                }
                ExprWithAlias { expr, alias } if alias.quote_style != Some('\'') => {
                    let (name, position, value) = (identifier(alias), outputs.len(), self.expr(expr)?);
                    outputs.push((name.clone(), value.clone()));
                    self.block().aliases.push(Alias { name, position, value });
                }
                Wildcard(options) => {
                    let scope = &self.block().scope;
                    if scope.tables.is_empty() {
                        return fail(SqlState::SYNTAX_ERROR, "SELECT * with no tables specified is not valid");
                    }
                    let fields = scope.fields.clone();
                    outputs.extend(self.star(fields, options)?);
                }
                QualifiedWildcard(ObjectName(table), options) => {
                    let parts = table.0.iter().filter_map(|part| part.as_ident()).map(identifier).collect_vec();
                    let fields = self.table_fields(&parts)?.to_vec();
                    self.mentions.extend(fields.first().map(|field| field.column));
                    outputs.extend(self.star(fields, options)?);
                }
                other => return fail(SqlState::SYNTAX_ERROR, format!("syntax error in \"{other}\"")),
            }
            if matches!(item, Wildcard(_) | QualifiedWildcard(..)) {
                self.respell_star(item, &outputs[scales.len()..]);
            }
            self.note_use(outputs[scales.len()..].iter().flat_map(|(_, bound)| bound.columns()));
            scales.extend(outputs[scales.len()..].iter().map(|(_, bound)| match item {
                UnnamedExpr(expr) | ExprWithAlias { expr, .. } => self.written_scale(expr, bound),
                _ => self.scale_of(bound),
            }));
            if outputs.len() > MAX_COLUMNS {
                return fail(
                    SqlState::TOO_MANY_COLUMNS,
                    format!("a select list can have at most {MAX_COLUMNS} entries"),
                );
            }
        }
        Ok((outputs, scales))
    }

    /// Checks that DISTINCT and ORDER BY agree, and gives the keys of a DISTINCT ON.
    fn distinct(
        &mut self,
        distinct: &Option<ast::Distinct>,
        outputs: &[(String, Expr)],
        order_by: &[ast::OrderByExpr],
        order: &[Order],
    ) -> Result<Vec<Expr>> {
        match distinct {
            Some(ast::Distinct::Distinct)
                if !order.iter().all(|key| outputs.iter().any(|(_, expr)| *expr == key.expr)) =>
            {
                let message = "for SELECT DISTINCT, ORDER BY expressions must appear in select list";
                fail(SqlState::INVALID_COLUMN_REFERENCE, message)
            }
            Some(ast::Distinct::On(items)) => {
                let keys = items.iter().map(|item| self.output_or_expr(item, outputs, "DISTINCT ON"));
                let keys = keys.collect::<Result<Vec<_>>>()?;
                // Two outputs of one volatile expression are two values.
                let is_new = !self.is_in_stored_text();
                let value = |written, key| {
                    (key, (is_new && expression::is_volatile(key)).then(|| output_of(written, key, outputs)))
                };
                let on = items.iter().zip(&keys).map(|(item, key)| value(item, key)).collect_vec();
                let sorted = order_by.iter().zip(order).map(|(item, key)| value(&item.expr, &key.expr));
                let leading = sorted.take_while(|key| on.contains(key)).collect_vec();
                if leading.len() < order.len() && !on.iter().all(|key| leading.contains(key)) {
                    let message = "SELECT DISTINCT ON expressions must match initial ORDER BY expressions";
                    return fail(SqlState::INVALID_COLUMN_REFERENCE, message);
                }
                Ok(keys)
            }
            _ => Ok(Vec::new()),
        }
    }
}

/// The position of the output that a key names, or else of the first that repeats it, or else one past the last.
fn output_of(written: &ast::Expr, key: &Expr, outputs: &[(String, Expr)]) -> usize {
    let name = if let ast::Expr::Identifier(name) = unnested(written) { Some(identifier(name)) } else { None };
    let position = signed_number(written).and_then(|digits| digits.parse::<usize>().ok());
    let is_named = |&at: &usize| position == Some(at + 1) || name.as_ref() == Some(&outputs[at].0);
    let mut alike = outputs.iter().positions(|(_, output)| output == key);
    alike.clone().find(is_named).or_else(|| alike.next()).unwrap_or(outputs.len())
}

/// Names every field, so that a clause which a later `sqlparser` adds cannot be ignored unnoticed.
fn refuse_other_dialects(select: &ast::Select) -> Result<()> {
    let ast::Select {
        select_token: _,
        optimizer_hints: _,
        distinct: _,
        select_modifiers,
        top,
        top_before_distinct: _,
        projection: _,
        exclude,
        into,
        from: _,
        lateral_views,
        prewhere,
        selection: _,
        connect_by,
        group_by,
        cluster_by,
        distribute_by,
        sort_by,
        having: _,
        named_window: _,
        qualify: _,
        window_before_qualify: _,
        value_table_mode,
        flavor,
    } = select;
    refuse(&[
        (into.is_some(), "INTO anywhere but in the first SELECT of a statement"),
        (select_modifiers.is_some() || value_table_mode.is_some(), "a modifier of SELECT"),
        (top.is_some(), "TOP"),
        (exclude.is_some(), "EXCLUDE"),
        (!lateral_views.is_empty(), "LATERAL VIEW"),
        (prewhere.is_some(), "PREWHERE"),
        (!connect_by.is_empty(), "CONNECT BY"),
        (matches!(group_by, ast::GroupByExpr::Expressions(_, with) if !with.is_empty()), "GROUP BY .. WITH"),
        (!cluster_by.is_empty() || !distribute_by.is_empty() || !sort_by.is_empty(), "CLUSTER, DISTRIBUTE or SORT BY"),
        (*flavor != ast::SelectFlavor::Standard, "FROM before SELECT"),
    ])
}
