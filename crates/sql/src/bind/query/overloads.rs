//! Which function a call means. Users' functions and built-in ones compete, by chapter 10 of PostgreSQL's manual.

use std::sync::Arc;

use expression::Fit;
use itertools::Itertools;
use model::{Error, Expr, Result, SqlState, Type, View};
use sqlparser::ast;

use super::{QueryBinder, function::no_such_function, summaries::is_summary};
use crate::parse::{Name, stored_name, type_named};

/// PostgreSQL 15 lacks these, and the summaries. So a schema that has one of its own means that.
const BEYOND_POSTGRES: &[&str] =
    &["date_diff", "datediff", "levenshtein", "read_csv", "read_json", "read_parquet", "read_iceberg", "read_delta"];

/// These are syntax, and no functions.
const SYNTAX: &[&str] = &["coalesce", "greatest", "grouping", "least", "nullif", "row"];

/// They take arguments of any type. So do those whose arguments are arrays.
#[rustfmt::skip]
const POLYMORPHIC: &[&str] = &[
    "array_agg", "array_fill", "concat", "concat_ws", "count", "format", "json_agg", "json_build_array", "json_build_object",
    "json_object_agg", "jsonb_agg", "jsonb_build_array", "jsonb_build_object", "jsonb_object_agg", "num_nonnulls", "num_nulls",
    "pg_typeof", "to_json", "to_jsonb",
];

/// These aggregates take one argument.
#[rustfmt::skip]
const UNARY: &[&str] = &[
    "array_agg", "avg", "bit_and", "bit_or", "bit_xor", "bool_and", "bool_or", "count", "every", "json_agg", "jsonb_agg", "max",
    "min", "stddev", "stddev_pop", "stddev_samp", "sum", "var_pop", "var_samp", "variance",
];

impl QueryBinder<'_> {
    /// Whether a user's function may take a call with this name, although a built-in one could.
    pub fn has_namesake(&self, written: &ast::ObjectName) -> bool {
        let Ok(name) = Name::new(written) else { return false };
        // What is stored goes on meaning what it did, and our own texts never mean a user's function.
        let is_fixed = self.is_in_formula
            && (!self.draws.is_defining || self.draws.is_copy || self.schema.is_being_restored())
            || self.resolver.moves_rows
            || !self.catalog.arguments.is_empty();
        !is_fixed
            && name.schema.is_none()
            && !SYNTAX.contains(&name.name.as_str())
            && self.resolver.may_hide_built_in(&stored_name(name))
    }

    /// For a name that `has_namesake`.
    pub fn prefers_namesake(&self, written: &ast::ObjectName, args: &[Expr]) -> Result<bool> {
        let (name, types) = (Name::new(written)?, args.iter().map(Expr::ty).collect_vec());
        let functions = self.resolver.functions_called(&stored_name(name.clone()));
        let Some(own) = functions.iter().filter_map(|function| fit(function, &types)).max() else { return Ok(false) };
        let name = name.name.as_str();
        if is_summary(name) || BEYOND_POSTGRES.contains(&name) || UNARY.contains(&name) && args.len() != 1 {
            return Ok(true);
        }
        // A call is taken for a cast only if no function has just the type of its argument.
        if let (Some(target), &[given]) = (type_named(name), &types[..]) {
            return Ok(given != Type::Unknown && own.exact_arguments() == 1 && !has_cast_function(target, given));
        }
        let typed = types.iter().filter(|&&ty| ty != Type::Unknown).count();
        Ok(match Fit::of_built_in(name, &types) {
            Some(built_in) => own > built_in,
            None if POLYMORPHIC.contains(&name) && functions.iter().any(|it| takes_as_preferred(it, &types)) => true,
            None => {
                (typed > 0 || POLYMORPHIC.contains(&name))
                    && own.exact_arguments() == typed
                    && !has_exact_form(name, &types)
            }
        })
    }

    /// The user's function that takes the arguments best. None if no function has the name.
    pub fn best_function(&self, name: &Name, args: &[Expr]) -> Result<Option<Arc<View>>> {
        self.resolver.check_database(name)?;
        let functions = self.resolver.functions_called(&stored_name(name.clone()));
        if functions.is_empty() {
            return Ok(None);
        }
        let types = args.iter().map(Expr::ty).collect_vec();
        // Of two with the same parameters, the first on the search path hides the other.
        let fitting =
            functions.into_iter().unique_by(|it| parameters(it)).filter_map(|it| Some((fit(&it, &types)?, it)));
        match &fitting.max_set_by_key(|it| it.0)[..] {
            [] => no_such_function(&name.to_string(), args),
            [(_, best)] => Ok(Some(best.clone())),
            _ => {
                let message = format!("function {name}({}) is not unique", types.iter().join(", "));
                Err(Error::new(SqlState::AMBIGUOUS_FUNCTION, message).with_hint("Add casts, or name its schema."))
            }
        }
    }
}

fn parameters(function: &View) -> Vec<Type> {
    function.properties.signature.iter().flat_map(|it| &it.parameters).map(|it| it.ty).collect()
}

fn fit(function: &View, args: &[Type]) -> Option<Fit> {
    Fit::of(&parameters(function), args)
}

/// Whether it takes each argument as it is, or as the preferred type of its kind. That beats a parameter of any type.
fn takes_as_preferred(function: &View, args: &[Type]) -> bool {
    let is_preferred = |(parameter, arg): (Type, &Type)| match parameter {
        Type::Text => arg.is_string(),
        Type::Double => *arg != Type::Unknown,
        _ => parameter.unmodified() == arg.unmodified(),
    };
    fit(function, args).is_some() && parameters(function).into_iter().zip(args).all(is_preferred)
}

/// For the built-in functions that have no list of parameters here: if PostgreSQL's takes these types at all, whether it
/// declares just them.
fn has_exact_form(name: &str, types: &[Type]) -> bool {
    let is_declared = |ty: &Type| match ty.unmodified() {
        Type::Date | Type::Bpchar => matches!(name, "min" | "max"),
        Type::SmallInt => name != "generate_series",
        Type::Array(_) => *ty == Type::TEXTS && name.starts_with("json"),
        Type::Varchar(_) | Type::Enum(_) => false,
        _ => true,
    };
    let is_mixed = matches!((name, types), ("mod" | "generate_series", [a, b, ..]) if a.unmodified() != b.unmodified());
    !POLYMORPHIC.contains(&name) && !is_mixed && types.iter().all(is_declared)
}

/// Whether PostgreSQL has a function that is named like `target`, and whose one parameter has the type `given`.
fn has_cast_function(target: Type, given: Type) -> bool {
    use Type::*;
    let (target, given) = (target.unmodified(), given.unmodified());
    let is_number = |ty| matches!(ty, SmallInt | Integer | BigInt | Real | Double | Numeric(_) | LongNumeric);
    let is_numeric = |ty| matches!(ty, Numeric(_) | LongNumeric);
    match (target, given) {
        _ if target == given || is_numeric(target) && is_numeric(given) => false,
        _ if is_number(target) && (is_number(given) || given == Jsonb) => true,
        (Integer, Boolean | Letter) | (BigInt, Oid) | (Oid, BigInt) | (Boolean, Integer | Jsonb) => true,
        (Text, Boolean | Bpchar | Name | Letter) | (Name, Text | Varchar(_) | Bpchar) => true,
        (Varchar(_), Name) | (Bpchar, Name | Letter) | (Letter, Text | Integer) => true,
        (Date | Time | Timestamp | TimestampTz, Timestamp | TimestampTz) | (Timestamp | TimestampTz, Date) => true,
        (Time, Interval) | (Interval, Time) | (Reg(_), Text) => true,
        _ => false,
    }
}
