//! `pg_cancel_backend` and `pg_terminate_backend`. They act on other nodes' sessions, which no expression can.
//!
//! So each must be a whole column of the outermost SELECT. The query computes the process ids in its place, and the session
//! then sends the signals. That is also when PostgreSQL calls them: after the sorting and the limit.

use sqlparser::ast::{
    CastKind, DataType, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, SelectItem, SetExpr,
};

use super::{Syntax, identifier};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Signal {
    Cancel,
    Terminate,
}

/// Any other call of these functions stays as it is, and is refused by the binder.
pub fn with_signals(mut syntax: Syntax) -> Syntax {
    let mut calls = Vec::new();
    if let Syntax::Query(query) = &mut syntax
        && let SetExpr::Select(select) = &mut *query.body
        && select.distinct.is_none()
    {
        // Behind a star, the position of a column is not known yet.
        for (at, item) in select.projection.iter_mut().enumerate() {
            let (expr, alias) = match &*item {
                SelectItem::UnnamedExpr(expr) => (expr, None),
                SelectItem::ExprWithAlias { expr, alias } => (expr, Some(alias)),
                _ => break,
            };
            let Some((signal, name, pid)) = call_in(expr) else { continue };
            let (expr, data_type) = (Box::new(pid.clone()), DataType::Integer(None));
            let expr = Expr::Cast { kind: CastKind::Cast, expr, data_type, array: false, format: None };
            *item = SelectItem::ExprWithAlias { expr, alias: alias.unwrap_or(name).clone() };
            calls.push((at, signal));
        }
    }
    if calls.is_empty() { syntax } else { Syntax::Signal { query: Box::new(syntax), calls } }
}

/// With the function's name and its argument.
fn call_in(expr: &Expr) -> Option<(Signal, &Ident, &Expr)> {
    let Expr::Function(function) = expr else { return None };
    let (name, schemas) = function.name.0.split_last()?;
    let signal = match identifier(name.as_ident()?).as_str() {
        "pg_cancel_backend" => Signal::Cancel,
        "pg_terminate_backend" => Signal::Terminate,
        _ => return None,
    };
    let FunctionArguments::List(list) = &function.args else { return None };
    let [FunctionArg::Unnamed(FunctionArgExpr::Expr(pid))] = &list.args[..] else { return None };
    let is_ours =
        schemas.len() <= 1 && schemas.iter().all(|it| it.as_ident().is_some_and(|it| identifier(it) == "pg_catalog"));
    let is_plain = function.filter.is_none() && function.over.is_none() && function.within_group.is_empty();
    (is_ours && is_plain && list.clauses.is_empty()).then_some((signal, name.as_ident()?, pid))
}
