//! `unnest` in FROM of a column of the table before it, which is how drivers list a constraint's columns.

use std::mem;

use sqlparser::ast::{Expr, JoinOperator, Select, SelectItem, TableAlias, TableFactor, TableWithJoins};

use super::syntax::{self, call, last_part, quoted, selects};

/// DataFusion has no lateral join, so `t CROSS JOIN unnest(a) AS x` becomes `(SELECT *, unnest(a) AS x FROM t) AS t`.
pub fn unnest_in_place(select: &mut Select) {
    // `t.*` would gain the new column.
    if !select.projection.iter().any(|item| matches!(item, SelectItem::QualifiedWildcard(..))) {
        select.from.iter_mut().for_each(merge_first_join);
    }
}

fn merge_first_join(TableWithJoins { relation, joins }: &mut TableWithJoins) {
    let joined = joins.first().filter(|join| matches!(join.join_operator, JoinOperator::CrossJoin(_)));
    if let TableFactor::Table { name, alias, args: None, .. } = &*relation
        && let Some(TableFactor::UNNEST { array_exprs, alias: Some(item), with_ordinality: false, .. }) =
            joined.map(|join| &join.relation)
        && let [array @ (Expr::Identifier(_) | Expr::CompoundIdentifier(_))] = &array_exprs[..]
        && item.columns.is_empty()
    {
        let name = alias.as_ref().map_or_else(|| quoted(last_part(name)), |alias| alias.name.clone());
        let mut subquery = Box::new(syntax::query("SELECT * FROM t"));
        let inner = selects(&mut subquery.body).remove(0);
        inner
            .projection
            .push(SelectItem::ExprWithAlias { expr: call("unnest", [array.clone()]), alias: item.name.clone() });
        mem::swap(&mut inner.from[0].relation, relation);
        let alias = Some(TableAlias { explicit: true, name, columns: Vec::new(), at: None });
        *relation = TableFactor::Derived { lateral: false, subquery, alias, sample: None };
        joins.remove(0);
    }
}
