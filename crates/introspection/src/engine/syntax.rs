//! Small tools for reading and making syntax trees.

use sqlparser::{
    ast::{
        CastKind, DataType, Expr, Function, FunctionArg, FunctionArgumentList, FunctionArguments, Ident, ObjectName,
        Query, Select, SetExpr, Value,
    },
    dialect::PostgreSqlDialect,
    parser::Parser,
};

/// DataFusion wants the names of a SELECT's columns to differ. What follows this mark is not shown to the client.
pub const UNIQUE_MARK: char = '\0';

/// The types whose values are OIDs that read and print as names.
const NAME_TYPES: [&str; 5] = ["regclass", "regnamespace", "regproc", "regrole", "regtype"];

pub fn parts(name: &ObjectName) -> Vec<String> {
    name.0.iter().filter_map(|part| part.as_ident()).map(sql::identifier).collect()
}

/// Without its schema.
pub fn last_part(name: &ObjectName) -> String {
    parts(name).pop().unwrap_or_default()
}

pub fn type_name(data_type: &DataType) -> String {
    match data_type {
        DataType::Custom(name, _) => last_part(name),
        other => other.to_string().to_lowercase(),
    }
}

pub fn is_name_type(data_type: &DataType) -> bool {
    NAME_TYPES.contains(&type_name(data_type).as_str())
}

pub fn unnested(expr: &Expr) -> &Expr {
    match expr {
        Expr::Nested(inner) => unnested(inner),
        _ => expr,
    }
}

/// Only for our own text.
pub fn query(text: &str) -> Query {
    let parsed = Parser::new(&PostgreSqlDialect {}).try_with_sql(text).and_then(|mut parser| parser.parse_query());
    *parsed.expect("our own SQL is valid")
}

pub fn null() -> Expr {
    Expr::value(Value::Null)
}

pub fn text(text: impl Into<String>) -> Expr {
    Expr::value(Value::SingleQuotedString(text.into()))
}

pub fn quoted(name: impl Into<String>) -> Ident {
    Ident::with_quote('"', name)
}

pub fn cast(expr: Expr, data_type: DataType) -> Expr {
    Expr::Cast { kind: CastKind::Cast, expr: Box::new(expr), data_type, array: false, format: None }
}

pub fn call(name: &str, args: impl IntoIterator<Item = Expr>) -> Expr {
    let args = args.into_iter().map(|arg| FunctionArg::Unnamed(arg.into())).collect();
    Expr::Function(Function {
        name: quoted(name).into(),
        args: FunctionArguments::List(FunctionArgumentList { args, duplicate_treatment: None, clauses: Vec::new() }),
        uses_odbc_syntax: false,
        parameters: FunctionArguments::None,
        filter: None,
        null_treatment: None,
        over: None,
        within_group: Vec::new(),
    })
}

/// The SELECTs whose rows are the body's own.
pub fn selects(body: &mut SetExpr) -> Vec<&mut Select> {
    match body {
        SetExpr::Select(select) => vec![select],
        SetExpr::Query(query) => selects(&mut query.body),
        SetExpr::SetOperation { left, right, .. } => selects(left).into_iter().chain(selects(right)).collect(),
        _ => Vec::new(),
    }
}
