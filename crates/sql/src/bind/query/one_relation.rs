//! Tools ask the catalog about one relation at a time, as in `FROM pg_class c WHERE c.oid = 16390`. Only that relation's rows are
//! then written into the plan. The condition still runs, and also drops the rows that an outer join makes for lack of the others.

use expression::Coercion;
use model::{Expr, Type, Value};
use sqlparser::ast;

use super::{Clause, QueryBinder, Scope, unnested};
use crate::{
    parse::{Name, identifier},
    pg_catalog,
};

/// The label of an item of FROM, and the constant that its `pg_catalog::relation_column` must equal.
pub type Wanted = (String, ast::Expr);

pub fn wanted_in(select: &ast::Select) -> Vec<Wanted> {
    let items = select.from.iter().flat_map(|item| item.joins.iter().map(|it| &it.relation).chain([&item.relation]));
    let wanted = |item: &ast::TableFactor| {
        let ast::TableFactor::Table { name: written, alias, args: None, .. } = item else { return None };
        let name = Name::new(written).ok()?.name;
        let column = pg_catalog::relation_column(&name).filter(|_| alias.iter().all(|it| it.columns.is_empty()))?;
        let label = alias.as_ref().map_or(name, |alias| identifier(&alias.name));
        let is_column = |side: &ast::Expr| match unnested(side) {
            ast::Expr::Identifier(own) => identifier(own) == column && items.clone().count() == 1,
            ast::Expr::CompoundIdentifier(parts) => parts.iter().map(identifier).eq([&*label, column]),
            _ => false,
        };
        let constant = equal_constant(select.selection.as_ref()?, &is_column)?.clone();
        Some((label, constant))
    };
    // One of those could hide another item of the same label.
    let has_nested_join = items.clone().any(|item| matches!(item, ast::TableFactor::NestedJoin { .. }));
    items.clone().filter(|_| !has_nested_join).filter_map(wanted).collect()
}

fn equal_constant<'e>(condition: &'e ast::Expr, is_column: &dyn Fn(&ast::Expr) -> bool) -> Option<&'e ast::Expr> {
    model::interrupt::poll();
    let ast::Expr::BinaryOp { left, op, right } = unnested(condition) else { return None };
    let sides = [(&**left, &**right), (&**right, &**left)];
    match op {
        ast::BinaryOperator::And => equal_constant(left, is_column).or_else(|| equal_constant(right, is_column)),
        ast::BinaryOperator::Eq => sides.into_iter().find(|it| is_column(it.0) && is_constant(it.1)).map(|it| it.1),
        _ => None,
    }
}

fn is_constant(expr: &ast::Expr) -> bool {
    match unnested(expr) {
        ast::Expr::Cast { expr, .. } => is_constant(expr),
        other => matches!(other, ast::Expr::Value(_)),
    }
}

impl QueryBinder<'_> {
    /// For the item of FROM with this label. A constant that fails here does so again in the WHERE.
    pub fn wanted_relation(&mut self, label: &str) -> Option<u32> {
        let (_, constant) = self.catalog.wanted.iter().find(|it| it.0 == label && self.parameters.will_run())?.clone();
        let value = self.within(Scope::default(), Clause::Plain("WHERE"), |binder| binder.expr(&constant)).ok()?;
        match expression::fold(self.cast(value, Type::Oid, Coercion::Implicit).ok()?) {
            Expr::Literal(Value::Int(oid), _) => oid.try_into().ok(),
            _ => None,
        }
    }
}
