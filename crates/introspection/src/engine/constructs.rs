//! Says each of SQL's expressions as a call for `scalars`. Only what is listed here reaches DataFusion.

use std::{mem, ops::ControlFlow};

use datafusion::{common::DataFusionError, error::Result};
use model::Type;
use sqlparser::ast::{
    AccessExpr, ArrayElemTypeDef, BinaryOperator, CastKind, CeilFloorKind, DataType, DateTimeField, DuplicateTreatment,
    Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, LimitClause, Query, Select, SelectItem,
    SetExpr, Subscript, TableAlias, TableFactor, TrimWhereField, UnaryOperator, Value, ValueWithSpan, VisitMut,
    VisitorMut,
};

use super::{
    arrays, lateral,
    scalars::{ALL, ANY, AVERAGE, CASE, CAST, IN_LIST, SUMMAND, operator_name, type_argument},
    subqueries::ARRAY_MARKER,
    syntax::{self, call, is_name_type, last_part, null, quoted, selects, text, type_name, unnested},
};

/// The library holds these columns of type `regproc` as names, with a dash for the OID zero.
const PROCEDURE_COLUMNS: [&str; 7] =
    ["typanalyze", "typinput", "typmodin", "typmodout", "typoutput", "typreceive", "typsend"];

const MAKE_ARRAY: &str = "make_array";
/// DataFusion's `array_sort`, which PostgreSQL 15 does not have.
pub const SORTED: &str = "sorted items of";
const JSON: &str = "json_build_object";

pub fn translate(query: &mut Query) -> Result<()> {
    query.visit(&mut Translator).break_value().map_or(Ok(()), |what| Err(DataFusionError::NotImplemented(what)))
}

struct Translator;

impl VisitorMut for Translator {
    type Break = String;

    /// From the inside out, so that nothing is translated twice.
    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<String> {
        match construct(mem::replace(expr, null())) {
            Ok(translated) => *expr = translated,
            Err(what) => return ControlFlow::Break(what),
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<String> {
        selects(&mut query.body).into_iter().for_each(lateral::unnest_in_place);
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<String> {
        query.with.iter_mut().flat_map(|with| &mut with.cte_tables).for_each(|named| keep_order(&mut named.query));
        // To DataFusion every whole number is a bigint. As an argument it is typed by `scalars`, and here as a column.
        let narrow = |expr: &mut Expr| {
            if expr.to_string().parse::<i32>().is_ok() {
                *expr = cast(mem::replace(expr, null()), Type::Integer);
            }
        };
        if let SetExpr::Values(values) = &mut *query.body {
            values.rows.iter_mut().flat_map(|row| row.iter_mut()).for_each(narrow);
        }
        for item in selects(&mut query.body).into_iter().flat_map(|select: &mut Select| &mut select.projection) {
            if let SelectItem::ExprWithAlias { expr: expr @ (Expr::Value(_) | Expr::UnaryOp { .. }), .. } = item {
                narrow(expr);
            }
        }
        ControlFlow::Continue(())
    }

    /// `f(..) AS x` in FROM becomes `(SELECT f(..) AS x) AS x`, whose arguments need not be constants.
    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<String> {
        let (name, args, alias) = match factor {
            TableFactor::Table { name, args: Some(_), .. } if last_part(name) == "pg_get_keywords" => {
                *name = Ident::new(last_part(name)).into();
                return ControlFlow::Continue(());
            }
            TableFactor::Table { name, args: Some(args), alias, with_ordinality: false, .. } => {
                let Some(args) = plain_arguments(&mut args.args) else { return ControlFlow::Continue(()) };
                (last_part(name), args.into_iter().map(|arg| arg.clone()).collect(), alias)
            }
            TableFactor::Derived { subquery, .. } => {
                keep_order(subquery);
                return ControlFlow::Continue(());
            }
            TableFactor::UNNEST { array_exprs, alias, with_ordinality: false, .. } => {
                ("unnest".into(), array_exprs.clone(), alias)
            }
            _ => return ControlFlow::Continue(()),
        };
        let expr = call(&name, args);
        let alias =
            alias.take().unwrap_or(TableAlias { explicit: true, name: quoted(name), columns: vec![], at: None });
        let mut subquery = Box::new(syntax::query("SELECT 1"));
        selects(&mut subquery.body)[0].projection = vec![SelectItem::ExprWithAlias { expr, alias: alias.name.clone() }];
        *factor = TableFactor::Derived { lateral: false, subquery, alias: Some(alias), sample: None };
        ControlFlow::Continue(())
    }
}

/// People sort a subquery for the sake of a `string_agg` around it. DataFusion drops such a sort, unless it has a limit.
fn keep_order(query: &mut Query) {
    if query.order_by.is_some() {
        let all = LimitClause::LimitOffset { limit: Some(number(i32::MAX)), offset: None, limit_by: Vec::new() };
        query.limit_clause.get_or_insert(all);
    }
}

/// The error says what is not supported.
fn construct(expr: Expr) -> Result<Expr, String> {
    use Expr as E;
    let plain_rounding = CeilFloorKind::DateTimeField(DateTimeField::NoDateTime);
    let not_if = |negated: bool, expr| if negated { call("not", [expr]) } else { expr };
    let both = |left, op, right| E::BinaryOp { left: Box::new(left), op, right: Box::new(right) };
    Ok(match expr {
        E::Identifier(name) if name.quote_style.is_none() && sql::identifier(&name) == "current_schema" => {
            call("current_schema", [])
        }
        E::BinaryOp { left, op: op @ (BinaryOperator::Eq | BinaryOperator::NotEq), right }
            if matches!(*left, E::Identifier(_) | E::CompoundIdentifier(_))
                && PROCEDURE_COLUMNS.contains(&sql::column_name(&left).as_str())
                && right.to_string() == "0" =>
        {
            both(*left, op, text("-"))
        }
        E::Value(ValueWithSpan { value: Value::Number(digits, _), .. }) if digits.parse::<i64>().is_err() => {
            let ty = expression::number_literal(&digits).map_or(Type::LongNumeric, |literal| literal.ty());
            cast(text(digits), ty)
        }
        E::Identifier(_) | E::CompoundIdentifier(_) | E::Value(_) | E::Nested(_) | E::BinaryOp { .. } => expr,
        E::IsNull(_) | E::IsNotNull(_) | E::IsUnknown(_) | E::IsNotUnknown(_) => expr,
        E::IsTrue(_) | E::IsNotTrue(_) | E::IsFalse(_) | E::IsNotFalse(_) => expr,
        E::Subquery(_) | E::Exists { .. } | E::GroupingSets(_) | E::Cube(_) | E::Rollup(_) => expr,
        // DataFusion's own would plan its items without the outer queries in sight.
        E::Array(array) => call(MAKE_ARRAY, array.elem),
        // The sign is part of a literal.
        E::UnaryOp { op: UnaryOperator::Minus, expr: ref inner } if matches!(**inner, E::Value(_)) => expr,
        E::UnaryOp { op, .. } if let Some(signed) = sql::signed_number(&expr) => match signed.strip_prefix('-') {
            Some(digits) => E::UnaryOp { op, expr: Box::new(E::value(Value::Number(digits.into(), false))) },
            None => E::value(Value::Number(signed, false)),
        },
        E::UnaryOp { op, expr } => call(&op.to_string().to_lowercase(), [*expr]),
        E::IsDistinctFrom(left, right) => call("is distinct from", [*left, *right]),
        E::IsNotDistinctFrom(left, right) => call("is not distinct from", [*left, *right]),
        E::InList { expr, list, negated } => not_if(negated, call(IN_LIST, [*expr].into_iter().chain(list))),
        E::InSubquery { expr, subquery, negated } => {
            not_if(negated, quantified(ANY, *expr, "=", E::Subquery(subquery)))
        }
        E::AnyOp { left, compare_op, right, .. } => quantified(ANY, *left, &operator_name(&compare_op), *right),
        E::AllOp { left, compare_op, right } => quantified(ALL, *left, &operator_name(&compare_op), *right),
        E::Between { expr, negated, low, high } => {
            let (above, below) = (call(">=", [*expr.clone(), *low]), call("<=", [*expr, *high]));
            not_if(negated, both(above, BinaryOperator::And, below))
        }
        E::Like { negated, any, expr, pattern, escape_char } => like("~~", negated, any, *expr, *pattern, escape_char),
        E::ILike { negated, any, expr, pattern, escape_char } => {
            like("~~*", negated, any, *expr, *pattern, escape_char)
        }
        E::SimilarTo { negated, expr, pattern, escape_char } => {
            let pattern = call("similar_to_escape", [*pattern].into_iter().chain(escape_char.map(E::Value)));
            not_if(negated, call("~", [*expr, pattern]))
        }
        E::Case { operand, conditions, else_result, .. } => {
            let condition = |when: Expr| match &operand {
                Some(operand) => call("=", [*operand.clone(), when]),
                None => when,
            };
            let branches = conditions.into_iter().flat_map(|branch| [condition(branch.condition), branch.result]);
            call(CASE, branches.chain([else_result.map_or_else(null, |result| *result)]))
        }
        E::Cast { kind: CastKind::Cast | CastKind::DoubleColon, expr, data_type, array: false, format: None } => {
            cast_as_written(*expr, data_type)?
        }
        E::TypedString(typed) => cast_as_written(E::Value(typed.value), typed.data_type)?,
        E::Interval(interval) if interval.leading_field.is_none() => cast(*interval.value, Type::Interval),
        E::Collate { expr, collation } if ["C", "POSIX", "default"].contains(&&*last_part(&collation)) => *expr,
        E::AtTimeZone { timestamp, time_zone } => call("timezone", [*time_zone, *timestamp]),
        E::Extract { field, expr, .. } => {
            call("extract", [text(field.to_string().trim_matches(['\'', '"']).to_lowercase()), *expr])
        }
        E::Ceil { expr, field } if field == plain_rounding => call("ceil", [*expr]),
        E::Floor { expr, field } if field == plain_rounding => call("floor", [*expr]),
        E::Position { expr, r#in } => call("position", [*r#in, *expr]),
        E::Substring { expr, substring_from, substring_for, .. } => {
            let from = substring_from.map_or_else(|| number(1), |from| *from);
            call("substring", [*expr, from].into_iter().chain(substring_for.map(|count| *count)))
        }
        E::Overlay { expr, overlay_what, overlay_from, overlay_for } => {
            call("overlay", [expr, overlay_what, overlay_from].into_iter().chain(overlay_for).map(|arg| *arg))
        }
        E::Trim { expr, trim_where, trim_what, trim_characters } => {
            let name = match trim_where {
                Some(TrimWhereField::Leading) => "ltrim",
                Some(TrimWhereField::Trailing) => "rtrim",
                _ => "btrim",
            };
            let characters = trim_what.map(|what| *what).into_iter().chain(trim_characters.into_iter().flatten());
            call(name, [*expr].into_iter().chain(characters))
        }
        E::CompoundFieldAccess { root, access_chain } => subscript(*root, access_chain)?,
        // The inner one would be taken for a text.
        E::Function(function) if last_part(&function.name) == JSON && function.args.to_string().contains(JSON) => {
            return Err("JSON within JSON".into());
        }
        E::Function(function) => self::function(function),
        other => return Err(format!("the expression {other}")),
    })
}

fn function(mut function: Function) -> Expr {
    let name = last_part(&function.name);
    function.name = quoted(if name == "every" { "bool_and" } else { &name }).into();
    let with = |name: &str, argument: fn(Expr) -> Expr| {
        let mut function = Function { name: quoted(name).into(), ..function.clone() };
        if let FunctionArguments::List(list) = &mut function.args {
            plain_arguments(&mut list.args).into_iter().flatten().for_each(|arg| *arg = argument(arg.clone()));
        }
        Expr::Function(function)
    };
    let sum = || with("sum", |value| call(SUMMAND, [value]));
    match (name.as_str(), &function.args) {
        ("array", FunctionArguments::Subquery(query)) => call(ARRAY_MARKER, [Expr::Subquery(query.clone())]),
        ("array_agg" | "string_agg", FunctionArguments::List(list))
            if list.duplicate_treatment == Some(DuplicateTreatment::Distinct) && list.clauses.is_empty() =>
        {
            in_order(function)
        }
        ("sum", _) => sum(),
        ("avg", _) => call(AVERAGE, [sum(), with("count", |value| value)]),
        // DataFusion's gives an array.
        ("generate_series", _) => call("unnest", [Expr::Function(function)]),
        _ => Expr::Function(function),
    }
}

/// PostgreSQL finds an aggregate's distinct values by sorting them, and people rely on that order. They are sorted
/// afterwards, since an ORDER BY within the aggregate would be refused beside another.
fn in_order(aggregate: Function) -> Expr {
    let mut items = Function { name: quoted("array_agg").into(), ..aggregate.clone() };
    let separator = match &mut items.args {
        FunctionArguments::List(list) if list.args.len() == 2 && last_part(&aggregate.name) == "string_agg" => {
            plain_arguments(&mut list.args.split_off(1)).map(|args| args[0].clone())
        }
        _ if last_part(&aggregate.name) == "array_agg" => None,
        _ => return Expr::Function(aggregate),
    };
    let sorted = call(SORTED, [Expr::Function(items), text("ASC"), text("NULLS LAST")]);
    let Some(separator) = separator else { return sorted };
    let joined = call("array_to_string", [sorted, call("coalesce", [separator, text("")])]);
    // The aggregate itself checks its arguments, and knows whether there was any value.
    call(CASE, [Expr::IsNotNull(Box::new(Expr::Function(aggregate))), joined, null()])
}

fn plain_arguments(args: &mut [FunctionArg]) -> Option<Vec<&mut Expr>> {
    fn plain(arg: &mut FunctionArg) -> Option<&mut Expr> {
        if let FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) = arg { Some(expr) } else { None }
    }
    args.iter_mut().map(plain).collect()
}

fn quantified(quantifier: &str, value: Expr, operator: &str, items: Expr) -> Expr {
    let array = if let Expr::Subquery(_) = items { call(ARRAY_MARKER, [items]) } else { items };
    call(quantifier, [value, array, text(operator)])
}

fn like(operator: &str, negated: bool, any: bool, value: Expr, pattern: Expr, escape: Option<ValueWithSpan>) -> Expr {
    let operator = format!("{}{operator}", if negated { "!" } else { "" });
    let pattern =
        escape.into_iter().fold(pattern, |pattern, escape| call("like_escape", [pattern, Expr::Value(escape)]));
    if any { quantified(ANY, value, &operator, pattern) } else { call(&operator, [value, pattern]) }
}

/// `a.b[i]`. DataFusion would count a negative index from the end.
fn subscript(root: Expr, mut chain: Vec<AccessExpr>) -> Result<Expr, String> {
    let refusal = || "a slice of an array, or a field of a row".to_owned();
    let Some(AccessExpr::Subscript(Subscript::Index { index })) = chain.pop() else { return Err(refusal()) };
    let array = match (root, &chain[..]) {
        (root, []) => root,
        (Expr::Identifier(table), [AccessExpr::Dot(Expr::Identifier(column))]) => {
            Expr::CompoundIdentifier(vec![table, column.clone()])
        }
        _ => return Err(refusal()),
    };
    Ok(call("array_element", [array, call("greatest", [index, number(0)])]))
}

fn cast_as_written(value: Expr, data_type: DataType) -> Result<Expr, String> {
    if is_name_type(&data_type) {
        return Ok(call(&type_name(&data_type), [value]));
    }
    if let DataType::Array(ArrayElemTypeDef::SquareBracket(item_type, None)) = &data_type {
        let items: Vec<_> = match unnested(&value) {
            Expr::Value(literal) if let Some(written) = literal.value.clone().into_string() => {
                let items = arrays::read(&written).map_err(|error| error.message.clone())?;
                items.into_iter().map(|item| item.map_or_else(null, text)).collect()
            }
            Expr::Function(Function { name, args: FunctionArguments::List(list), .. })
                if last_part(name) == MAKE_ARRAY =>
            {
                plain_arguments(&mut list.args.clone()).into_iter().flatten().map(|item| item.clone()).collect()
            }
            _ => return Ok(syntax::cast(value, data_type)),
        };
        let items = items.into_iter().map(|item| cast_as_written(item, *item_type.clone()));
        return Ok(call(MAKE_ARRAY, items.collect::<Result<Vec<_>, _>>()?));
    }
    let ty = match type_name(&data_type).as_str() {
        "oid" => Type::Integer,
        "name" | "bpchar" => Type::Text,
        "char" => Type::Varchar(Some(1)),
        _ => sql::sql_type(&data_type).map_err(|_| format!("a cast to {data_type}"))?,
    };
    Ok(cast(value, ty))
}

fn cast(value: Expr, ty: Type) -> Expr {
    call(CAST, [value, text(type_argument(ty))])
}

fn number(number: i32) -> Expr {
    Expr::value(Value::Number(number.to_string(), false))
}
