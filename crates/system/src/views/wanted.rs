//! Which rows of `shardline.queries` or `shardline.history` a statement can use, so that nodes send no others.

use model::{
    Column, ColumnId, Comparison, Expr, Function, QueryId, Type, Value,
    logical::{Logical, Query},
};
use sql::SystemTable;

use crate::listing::{OrderKey, Wanted};

/// A longer condition or order is not sent to the nodes.
const EXPR_BYTES: usize = 4 << 10;

/// The view's columns, if `operator` lists its rows. The views are bound as lists of values, which are told apart by their types.
pub fn columns_of<'a>(operator: &'a Logical, view: &SystemTable) -> Option<&'a [Column]> {
    let Logical::Values { columns, .. } = operator else { return None };
    columns.iter().map(|it| it.ty).eq(view.columns.iter().map(|it| it.ty)).then_some(columns)
}

/// Every operator of the query, with the place in this list of the one that reads it.
pub fn operators(query: &Query) -> Vec<(&Logical, Option<usize>)> {
    let (mut all, mut visited) = (Vec::from_iter(query.shared.iter().chain([&query.root]).map(|it| (it, None))), 0);
    while let Some(&(operator, _)) = all.get(visited) {
        all.extend(operator.inputs().into_iter().map(|input| (input, Some(visited))));
        visited += 1;
    }
    all
}

/// What the filters and the LIMIT directly above the view leave of it. One that is read twice is wanted whole.
pub fn wanted_of(operators: &[(&Logical, Option<usize>)], view: &SystemTable) -> Wanted {
    let mut lists = operators.iter().filter_map(|&(operator, reader)| Some((columns_of(operator, view)?, reader)));
    let (Some((columns, mut reader)), None) = (lists.next(), lists.next()) else { return Wanted::all() };
    let by_position =
        |(at, &column): (usize, &Column)| (column, Column { id: ColumnId(at as u32), ty: column.ty }.into());
    let mut meanings: Vec<(Column, Expr)> = columns.iter().enumerate().map(by_position).collect();
    let (mut wanted, mut conditions, mut has_all_conditions) = (Wanted::all(), Vec::new(), true);
    while let Some((operator, above)) = reader.map(|at| operators[at]) {
        match operator {
            Logical::Map { exprs, .. } => {
                let known = exprs.iter().filter_map(|(column, expr)| Some((*column, for_nodes(expr, &meanings)?)));
                meanings.extend(Vec::from_iter(known));
            }
            Logical::Filter { condition, .. } => {
                for condition in condition.clone().conjuncts() {
                    let condition =
                        for_nodes(&condition, &meanings).filter(|_| model::encoded_len(&conditions) <= EXPR_BYTES);
                    has_all_conditions &= condition.is_some();
                    conditions.extend(condition);
                }
            }
            Logical::Limit { order, offset, count: Some(count), .. } if has_all_conditions => {
                let keys = order.iter().map(|key| {
                    let expr = for_nodes(&key.column.into(), &meanings).filter(|it| sorts_as_value(it.ty()))?;
                    Some(OrderKey { expr, descending: key.descending, nulls_first: key.nulls_first })
                });
                if let Some(order) = keys.collect::<Option<Vec<_>>>().filter(|it| model::encoded_len(it) <= EXPR_BYTES)
                {
                    (wanted.order, wanted.count) = (order, Some(offset.saturating_add(*count).max(1) as usize));
                }
                break;
            }
            _ => break,
        }
        reader = above;
    }
    Wanted { condition: Expr::all(conditions), ..wanted }
}

/// `expr` in terms of the view's columns, unless it must be left to the statement.
fn for_nodes(expr: &Expr, meanings: &[(Column, Expr)]) -> Option<Expr> {
    let (mut is_known, mut bytes) = (true, model::encoded_len(expr));
    let expr = expr.replace(&mut |part| {
        let Expr::Column(column) = part else { return None };
        let meaning = meanings.iter().find(|it| it.0 == *column && bytes <= EXPR_BYTES).map(|it| &it.1);
        bytes += meaning.map_or(0, model::encoded_len);
        is_known &= meaning.is_some();
        meaning.cloned()
    });
    (is_known && bytes <= EXPR_BYTES && expr.depth() <= Expr::MAX_DEPTH / 2 && !expression::is_volatile(&expr))
        .then_some(expr)
}

fn sorts_as_value(ty: Type) -> bool {
    matches!(ty, Type::Boolean | Type::Integer | Type::BigInt | Type::Double | Type::TimestampTz | Type::Text)
}

/// The one statement that is wanted, if the condition names one.
pub fn only_query(wanted: &Wanted) -> Option<QueryId> {
    wanted.condition.clone().conjuncts().iter().find_map(|condition| match condition {
        Expr::Call { function: Function::Compare(Comparison::Equal), args, .. } => match &args[..] {
            [Expr::Column(left), Expr::Literal(Value::Int(id), _)] if left.id.0 == 0 => Some(QueryId(*id as u64)),
            _ => None,
        },
        _ => None,
    })
}
