//! What PostgreSQL calls a result column that has no alias.

use model::Expr;
use sqlparser::ast;

use super::{
    QueryBinder,
    expr::{trim_function, unnested},
};
use crate::parse::{Name, identifier, sql_type, type_name};

impl QueryBinder<'_> {
    pub fn output_name(&self, expr: &ast::Expr, bound: &Expr) -> String {
        match (unnested(expr), bound) {
            // Its column may come from a `*`, and so only binding has found the name.
            (ast::Expr::Subquery(_), Expr::Column(placeholder)) => self.builder.names.of(*placeholder).into(),
            _ => column_name(expr),
        }
    }
}

pub fn column_name(expr: &ast::Expr) -> String {
    use ast::Expr as E;
    own_name(expr).unwrap_or_else(|| match unnested(expr) {
        E::Cast { data_type, .. } | E::TypedString(ast::TypedString { data_type, .. }) => {
            match (sql_type(data_type), data_type) {
                (Err(_), ast::DataType::Custom(name, _)) if let Ok(name) = crate::parse::Name::new(name) => name.name,
                (ty, _) => ty.map_or("?column?", type_name).into(),
            }
        }
        E::Collate { expr, .. } | E::CompoundFieldAccess { root: expr, .. } => column_name(expr),
        E::Interval(_) => "interval".into(),
        E::Case { .. } => "case".into(),
        _ => "?column?".into(),
    })
}

/// A name that shows through a cast or the ELSE of a CASE.
fn own_name(expr: &ast::Expr) -> Option<String> {
    use ast::Expr as E;
    let fixed = match expr {
        E::Identifier(name) => return Some(identifier(name)),
        E::CompoundIdentifier(parts) => return parts.last().map(identifier),
        E::Function(function) => return Name::new(&function.name).ok().map(|name| name.name),
        E::Nested(expr) | E::Cast { expr, .. } | E::Collate { expr, .. } => return own_name(expr),
        E::Case { else_result, .. } => return own_name(else_result.as_ref()?),
        E::Subquery(query) => return first_output_name(&query.body),
        E::CompoundFieldAccess { root, access_chain } => {
            let field = access_chain.iter().rev().find_map(|access| match access {
                ast::AccessExpr::Dot(field) => Some(field),
                ast::AccessExpr::Subscript(_) => None,
            });
            return own_name(field.unwrap_or(root));
        }
        E::Array(_) => "array",
        E::Exists { negated: false, .. } => "exists",
        E::AtTimeZone { .. } => "timezone",
        E::Extract { .. } => "extract",
        E::Position { .. } => "position",
        E::Substring { .. } => "substring",
        E::Overlay { .. } => "overlay",
        E::Trim { trim_where, .. } => trim_function(trim_where),
        _ => return None,
    };
    Some(fixed.into())
}

fn first_output_name(body: &ast::SetExpr) -> Option<String> {
    match body {
        ast::SetExpr::Select(select) => match select.projection.first()? {
            ast::SelectItem::UnnamedExpr(expr) => Some(column_name(expr)),
            ast::SelectItem::ExprWithAlias { alias, .. } => Some(identifier(alias)),
            _ => None,
        },
        ast::SetExpr::Query(query) => first_output_name(&query.body),
        ast::SetExpr::SetOperation { left, .. } => first_output_name(left),
        _ => Some("column1".into()),
    }
}
