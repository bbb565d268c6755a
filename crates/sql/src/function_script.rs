//! A function, written back as SQL: for a backup, and for `pg_catalog`, which spells names and types in its own way.

use itertools::Itertools;
use model::{TableColumn, Type, View, functions::Returns};

type Quote<'a> = &'a dyn Fn(&str) -> String;
type TypeText<'a> = &'a dyn Fn(Type) -> String;

/// `name`, `result` and `clauses` are SQL already.
pub fn create_function(
    function: &View,
    (name, result, clauses, body): (&str, &str, &str, &str),
    quote: Quote,
    ty: TypeText,
) -> String {
    let Some(signature) = &function.properties.signature else { return String::new() };
    let parameters = typed_names(&signature.parameters, quote, ty);
    let (volatility, strict) = (signature.volatility.name(), if signature.is_strict { " STRICT" } else { "" });
    let body = body.replace('\'', "''");
    format!(
        "CREATE FUNCTION {name}({parameters}) RETURNS {result} LANGUAGE sql {volatility}{strict}{clauses} AS '{body}'"
    )
}

pub fn typed_names(all: &[TableColumn], quote: Quote, ty: TypeText) -> String {
    let one =
        |it: &TableColumn| if it.name.is_empty() { ty(it.ty) } else { format!("{} {}", quote(&it.name), ty(it.ty)) };
    all.iter().map(one).join(", ")
}

/// What follows RETURNS. `source` names the relation whose rows the function returns, if it does.
pub fn result(function: &View, source: Option<String>, quote: Quote, ty: TypeText) -> String {
    if let Some(source) = source {
        return format!("SETOF {source}");
    }
    match function.properties.signature.as_ref().map(|signature| signature.returns) {
        Some(Returns::Value) => ty(function.columns[0].ty),
        Some(Returns::SetOfValues) => format!("SETOF {}", ty(function.columns[0].ty)),
        _ => format!("TABLE({})", typed_names(&function.columns, quote, ty)),
    }
}
