//! Gives a query its parameters, and its columns their names.

use std::{collections::HashSet, mem, ops::ControlFlow};

use model::{Error, Result, SqlState, Type, Value};
use sqlparser::ast::{
    self, DataType, Expr, OrderByKind, Query, Select, SelectItem, VisitMut, VisitorMut, visit_expressions_mut,
};

use super::syntax::{UNIQUE_MARK, cast, null, quoted, selects, text, unnested};
use crate::message::Parameters;

/// The protocol counts parameters in 16 bits.
const MAX_PARAMETERS: usize = u16::MAX as usize;

/// Writes the parameters into the query, as NULLs if it is only described, and gives their types. One whose type was
/// left open is text, and becomes a quoted literal, which takes its type from where it stands.
pub fn with_parameters(mut query: Query, parameters: &Parameters) -> Result<(Query, Vec<Type>)> {
    let mut given: Vec<_> = match parameters {
        Parameters::Declared(types) => types.iter().map(|ty| (Value::Null, ty.unwrap_or(Type::Text))).collect(),
        Parameters::Values(values) => values.clone(),
    };
    let mut replace = |name: &str| {
        let number = name[1..].parse().ok().filter(|number| (1..=MAX_PARAMETERS).contains(number));
        if let (Parameters::Declared(_), Some(number)) = (parameters, number) {
            given.resize(given.len().max(number), (Value::Null, Type::Text));
        }
        let missing = || Error::new(SqlState::UNDEFINED_PARAMETER, format!("there is no parameter {name}"));
        number.and_then(|number| given.get(number - 1)).ok_or_else(missing).and_then(|(value, ty)| literal(value, *ty))
    };
    let visit = visit_expressions_mut(&mut query, |expr| {
        if let Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. }) = expr {
            *expr = replace(name).map_or_else(ControlFlow::Break, ControlFlow::Continue)?;
        }
        ControlFlow::Continue(())
    });
    visit.break_value().map_or(Ok((query, given.into_iter().map(|(_, ty)| ty).collect())), Err)
}

fn literal(value: &Value, ty: Type) -> Result<Expr> {
    let data_type = match ty {
        Type::Text | Type::Varchar(_) | Type::Unknown => None,
        Type::Boolean => Some(DataType::Boolean),
        Type::SmallInt => Some(DataType::SmallInt(None)),
        Type::Integer => Some(DataType::Integer(None)),
        Type::BigInt => Some(DataType::BigInt(None)),
        Type::Real | Type::Double => Some(DataType::DoublePrecision),
        _ => return Err(Error::unsupported(format_args!("a parameter of type {ty} in a query on the catalog"))),
    };
    let written = match value {
        Value::Boolean(value) => text(value.to_string()),
        Value::Int(value) => text(value.to_string()),
        Value::Float(value) => text(value.0.to_string()),
        Value::Text(value) => text(value),
        _ => null(),
    };
    Ok(data_type.into_iter().fold(written, cast))
}

/// Gives every column the name that PostgreSQL would, before other rules change what it is named after.
pub fn name_columns(query: &mut Query) {
    let _ = query.visit(&mut Naming);
}

struct Naming;

impl VisitorMut for Naming {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        // Brackets around a position or a name change nothing. DataFusion would take it for an expression.
        if let Some(OrderByKind::Expressions(keys)) = query.order_by.as_mut().map(|order| &mut order.kind) {
            keys.iter_mut().for_each(|key| key.expr = unnested(&key.expr).clone());
        }
        for select in selects(&mut query.body) {
            if let ast::GroupByExpr::Expressions(keys, _) = &mut select.group_by {
                keys.iter_mut().for_each(|key| *key = unnested(key).clone());
            }
        }
        let sorted_by_names = query.order_by.as_ref().map(|order| match &order.kind {
            OrderByKind::Expressions(keys) => keys
                .iter()
                .filter(|key| matches!(key.expr, Expr::Identifier(_)))
                .map(|key| sql::column_name(&key.expr))
                .collect(),
            OrderByKind::All(_) => Vec::new(),
        });
        for select in selects(&mut query.body) {
            name_items(select, sorted_by_names.as_deref());
        }
        ControlFlow::Continue(())
    }
}

/// `sorted_by_names` is there if the rows are sorted at all.
fn name_items(select: &mut Select, sorted_by_names: Option<&[String]>) {
    let is_star = |item: &SelectItem| matches!(item, SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..));
    let (has_star, mut taken) = (select.projection.iter().any(is_star), HashSet::new());
    for (at, item) in select.projection.iter_mut().enumerate() {
        // A name must not clash with a column that a star or the sorting brings in.
        let (expr, name, may_clash) = match item {
            SelectItem::UnnamedExpr(expr @ (Expr::Identifier(_) | Expr::CompoundIdentifier(_))) => {
                let name = sql::column_name(expr);
                if !has_star && !taken.contains(&name) {
                    taken.insert(name);
                    continue;
                }
                (expr, name, true)
            }
            SelectItem::UnnamedExpr(expr) => {
                let name = sql::column_name(expr);
                let may_clash = has_star || sorted_by_names.is_some_and(|names| !names.contains(&name));
                (expr, name, may_clash)
            }
            SelectItem::ExprWithAlias { expr, alias } => (expr, sql::identifier(alias), false),
            _ => continue,
        };
        let name = if may_clash || !taken.insert(name.clone()) { format!("{name}{UNIQUE_MARK}{at}") } else { name };
        *item = SelectItem::ExprWithAlias { expr: mem::replace(expr, null()), alias: quoted(name) };
    }
}
