//! PostgreSQL's SQL to DataFusion's. Every rule is about a construct, and none about a particular client's query.

use std::{collections::HashSet, mem, ops::ControlFlow};

use datafusion_pg_catalog::sql::rules::{
    RewriteArrayAnyAllOperation, RewritePgCatalogOperator, SqlStatementRewriteRule, StripCallableQualifier,
    StripCollate,
};
use model::{Error, Result, SqlState, Type, Value};
use sqlparser::ast::{
    self, BinaryOperator, DataType, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, OrderByKind, Query, Select,
    SelectItem, Statement, TableAlias, TableFactor, VisitMut, VisitorMut, visit_expressions_mut,
};

use super::{
    arrays::{in_literal, items},
    subqueries::ARRAY_MARKER,
    syntax::{
        self, UNIQUE_MARK, call, cast, is_name_type, last_part, null, quoted, selects, text, type_name, unnested,
    },
};
use crate::message::Parameters;

/// The library holds these columns of type `regproc` as names, with a dash for the OID zero.
const PROCEDURE_COLUMNS: [&str; 7] =
    ["typanalyze", "typinput", "typmodin", "typmodout", "typoutput", "typreceive", "typsend"];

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
    // Only what the client sees is printed as a name. Further in, it may still be compared with an OID.
    for item in selects(&mut query.body).into_iter().flat_map(|select| &mut select.projection) {
        if let SelectItem::ExprWithAlias { expr, .. } = item
            && matches!(unnested(expr), Expr::Cast { data_type, .. } if is_name_type(data_type))
        {
            *expr = cast(mem::replace(expr, null()), DataType::Text);
        }
    }
}

struct Naming;

impl VisitorMut for Naming {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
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

pub fn for_datafusion(mut statement: Statement) -> Statement {
    let _ = statement.visit(&mut Constructs);
    // The library's other rules are left out. One of them turns a correlated subquery into NULL.
    let rules: [&dyn SqlStatementRewriteRule; 4] =
        [&StripCollate, &RewritePgCatalogOperator, &RewriteArrayAnyAllOperation, &StripCallableQualifier];
    rules.iter().fold(statement, |statement, rule| rule.rewrite(statement))
}

struct Constructs;

impl VisitorMut for Constructs {
    type Break = ();

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        // DataFusion knows only the backslash.
        if let Expr::Like { pattern, escape_char, .. } | Expr::ILike { pattern, escape_char, .. } = expr
            && let Some(escape) = escape_char.take()
        {
            **pattern = call("like_escape", [mem::replace(&mut **pattern, null()), Expr::value(escape)]);
        }
        if let Some(rewritten) = construct(expr) {
            *expr = rewritten;
        }
        ControlFlow::Continue(())
    }

    /// `f(..) AS x` in FROM becomes `(SELECT unnest(f(..)) AS x) AS x`, whose arguments need not be constants.
    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<()> {
        let (name, args, alias) = match factor {
            TableFactor::Table { name, args: Some(args), alias, with_ordinality: false, .. } => {
                let plain = |arg: &FunctionArg| match arg {
                    FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some(expr.clone()),
                    _ => None,
                };
                let Some(args) = args.args.iter().map(plain).collect() else { return ControlFlow::Continue(()) };
                (last_part(name), args, alias)
            }
            TableFactor::UNNEST { array_exprs, alias, with_ordinality: false, .. } => {
                ("unnest".into(), array_exprs.clone(), alias)
            }
            _ => return ControlFlow::Continue(()),
        };
        let expr = match name.as_str() {
            "pg_get_keywords" => return ControlFlow::Continue(()),
            "generate_series" => call("unnest", [call(&name, args)]),
            _ => call(&name, args),
        };
        let alias =
            alias.take().unwrap_or(TableAlias { explicit: true, name: quoted(name), columns: vec![], at: None });
        let mut subquery = Box::new(syntax::query("SELECT 1"));
        selects(&mut subquery.body)[0].projection = vec![SelectItem::ExprWithAlias { expr, alias: alias.name.clone() }];
        *factor = TableFactor::Derived { lateral: false, subquery, alias: Some(alias), sample: None };
        ControlFlow::Continue(())
    }
}

fn construct(expr: &Expr) -> Option<Expr> {
    let oid_of = |expr: &Expr, data_type| call(&type_name(data_type), [expr.clone()]);
    let is_in = |expr: &Expr, right: &Expr, negated| match right {
        Expr::Subquery(query) => {
            Some(Expr::InSubquery { expr: Box::new(expr.clone()), subquery: query.clone(), negated })
        }
        _ => in_literal(expr, right, negated),
    };
    match expr {
        Expr::Cast { expr, data_type: data_type @ DataType::Array(_), .. } => {
            Some(cast(call("make_array", items(expr)?), data_type.clone()))
        }
        Expr::Cast { expr, data_type, .. } if is_name_type(data_type) => Some(oid_of(expr, data_type)),
        Expr::Cast { expr, data_type, .. } => {
            let textual = ["text", "varchar", "character varying", "name", "char", "bpchar"];
            textual.contains(&type_name(data_type).as_str()).then(|| match unnested(expr) {
                Expr::Cast { expr, data_type, .. } if is_name_type(data_type) => {
                    call(&format!("{}out", type_name(data_type)), [oid_of(expr, data_type)])
                }
                other => cast(other.clone(), DataType::Text),
            })
        }
        Expr::Identifier(name) if name.quote_style.is_none() && sql::identifier(name) == "current_schema" => {
            Some(call("current_schema", []))
        }
        Expr::Function(function) => match &function.args {
            FunctionArguments::Subquery(query) if last_part(&function.name) == "array" => {
                Some(call(ARRAY_MARKER, [Expr::Subquery(query.clone())]))
            }
            _ => None,
        },
        Expr::AnyOp { left, compare_op: BinaryOperator::Eq, right, .. } => is_in(left, right, false),
        Expr::AllOp { left, compare_op: BinaryOperator::NotEq, right } => is_in(left, right, true),
        Expr::BinaryOp { left, op: op @ (BinaryOperator::Eq | BinaryOperator::NotEq), right }
            if matches!(**left, Expr::Identifier(_) | Expr::CompoundIdentifier(_))
                && PROCEDURE_COLUMNS.contains(&sql::column_name(left).as_str())
                && right.to_string() == "0" =>
        {
            Some(Expr::BinaryOp { left: left.clone(), op: op.clone(), right: Box::new(text("-")) })
        }
        _ => None,
    }
}
