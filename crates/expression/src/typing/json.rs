//! The functions that build JSON from values of any type, and the aggregates that gather values.
//!
//! Each `jsonb_` builder is its `json_` twin and a cast, except for an object with constant keys.

use std::collections::BTreeMap;

use model::{Error, Expr, Result, SqlState, Type, Value};

use super::{Coercion, array_of, arrays::unknown_type, implicit, retyped, text, undefined, zone_for};
use crate::{Environment, builtins::special, json::binary::key_order};

/// None if this is no call that `overload` needs help with.
pub fn call(name: &str, args: &[Expr], environment: &Environment) -> Option<Result<Expr>> {
    if !name.contains("json") {
        return None;
    }
    let ty = if name.contains("jsonb") { Type::Jsonb } else { Type::Json };
    let undefined = |error: Error| match error.state {
        SqlState::DATATYPE_MISMATCH => undefined(name, &Vec::from_iter(args.iter().map(Expr::ty))),
        _ => error,
    };
    let all_as = |args: &[Expr], ty| -> Result<Vec<_>> {
        args.iter().map(|arg| implicit(arg.clone(), ty, environment).map_err(undefined)).collect()
    };
    let twin = name.replace("jsonb", "json");
    let json = match (twin.as_str(), args) {
        ("json_set" | "json_insert", [_, _, _]) if ty == Type::Jsonb => {
            let last = Expr::Literal(Value::Boolean(name == "jsonb_set"), Type::Boolean);
            return Some(super::call(name, [args, &[last]].concat(), environment));
        }
        ("json_extract_path" | "json_extract_path_text", [_, _, ..]) => {
            let operator = if twin.ends_with("text") { "#>>" } else { "#>" };
            let operands =
                || Ok([all_as(&args[..1], ty)?, vec![array_of(all_as(&args[1..], Type::Text)?, Type::Text)?]]);
            return Some(operands().and_then(|operands| super::call(operator, operands.concat(), environment)));
        }
        ("to_json" | "array_to_json", [value]) if value.ty() == Type::Unknown => Err(unknown_type()),
        ("to_json", [value]) if value.ty() == ty => return Some(Ok(value.clone())),
        ("to_json", [_]) => builder("to_json", args.to_vec(), environment),
        ("array_to_json", [array]) if array.ty().is_array() && ty == Type::Json => {
            builder("to_json", args.to_vec(), environment)
        }
        ("array_to_json" | "row_to_json", [_, _]) => Err(Error::unsupported(format!("{name} with line feeds"))),
        ("json_build_array", _) => builder(&twin, args.to_vec(), environment),
        ("json_build_object", _) if args.len() % 2 == 1 => {
            Err(invalid("argument list must have even number of elements"))
        }
        ("json_build_object", _)
            if ty == Type::Jsonb
                && let Some(sorted) = sorted_pairs(args) =>
        {
            return Some(builder_of(ty, name, sorted, environment));
        }
        ("json_build_object", _) => {
            args.iter().step_by(2).try_for_each(check_key).and_then(|()| builder(&twin, args.to_vec(), environment))
        }
        ("json_object", [_] | [_, _]) => {
            let name = if args.len() == 1 { "json_object" } else { "json_object_of_two" };
            all_as(args, Type::TEXTS).map(|args| special(name, args, Type::Json))
        }
        _ => return None,
    };
    Some(json.and_then(|json| super::cast(json, ty, Coercion::Explicit, environment)))
}

/// Keys and values in the order of a `jsonb`, if the keys are distinct constants.
fn sorted_pairs(args: &[Expr]) -> Option<Vec<Expr>> {
    let mut pairs = BTreeMap::new();
    for pair in args.chunks(2) {
        let Expr::Literal(Value::Text(key), Type::Unknown | Type::Text) = &pair[0] else { return None };
        pairs.insert(key_order(key.as_bytes()), pair);
    }
    (2 * pairs.len() == args.len()).then(|| pairs.into_values().flatten().cloned().collect())
}

fn builder(name: &str, args: Vec<Expr>, environment: &Environment) -> Result<Expr> {
    builder_of(Type::Json, name, args, environment)
}

fn builder_of(ty: Type, name: &str, args: Vec<Expr>, environment: &Environment) -> Result<Expr> {
    let zone = zone_for(args.iter().map(Expr::ty), environment);
    let typed = |arg: Expr| if arg.ty() == Type::Unknown { implicit(arg, Type::Text, environment) } else { Ok(arg) };
    Ok(special(name, args.into_iter().chain([zone]).map(typed).collect::<Result<_>>()?, ty))
}

fn check_key(key: &Expr) -> Result<()> {
    match key.ty() {
        Type::Array(_) | Type::Json | Type::Jsonb => {
            Err(invalid("key value must be scalar, not array, composite, or json"))
        }
        _ => Ok(()),
    }
}

fn invalid(message: &str) -> Error {
    Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
}

/// `row_to_json`, of a row with these fields.
pub fn json_object_of_row(fields: Vec<(String, Expr)>, environment: &Environment) -> Result<Expr> {
    builder("row_to_json", fields.into_iter().flat_map(|(name, value)| [text(name), value]).collect(), environment)
}

/// A column of `json_to_record`.
pub fn json_record_field(object: Expr, name: &str, ty: Type, environment: &Environment) -> Result<Expr> {
    let cast = |expr, ty, coercion| super::cast(expr, ty, coercion, environment);
    let object = special("json_record", vec![cast(object, Type::Json, Coercion::Explicit)?], Type::Json);
    let field = |operator| super::call(operator, vec![object.clone(), text(name)], environment);
    let value = match ty {
        Type::Json | Type::Jsonb => {
            let call = |name, args| super::call(name, args, environment);
            // As in PostgreSQL, a string is decoded and written anew.
            let is_string = call("=", vec![call("json_typeof", vec![field("->")?])?, text("string")])?;
            let string = (is_string, call("to_json", vec![field("->>")?])?);
            super::case(vec![string, (call("is not null", vec![field("->>")?])?, field("->")?)], None, environment)?
        }
        Type::Array(_) if matches!(ty.scalar(), Type::Json | Type::Jsonb) => {
            return Err(Error::unsupported(format!("a column of type {ty} in a record")));
        }
        Type::Array(_) => special("json_record_array", vec![field("->")?], Type::TEXTS),
        _ => field("->>")?,
    };
    cast(cast(value, ty.unmodified(), Coercion::Explicit)?, ty, Coercion::Assignment)
}

/// From a `json` or a `jsonb` to anything but a string.
pub fn cast(document: Expr, to: Type, environment: &Environment) -> Result<Expr> {
    let cast = |expr, to| super::cast(expr, to, Coercion::Explicit, environment);
    match to {
        Type::Jsonb => cast(retyped(document, Type::Text), to),
        Type::Json => Ok(retyped(cast(document, Type::Text)?, to)),
        Type::Boolean => Ok(special("boolean_of_jsonb", vec![document], to)),
        _ => cast(special("numeric_of_jsonb", vec![document], Type::LongNumeric), to),
    }
}

/// `array_agg`, `json_agg`, `json_object_agg` or their `jsonb` twins; or `bit_and`, `bit_or` or `bit_xor`.
///
/// Each row gives a small array. `Aggregate::StringAgg` puts their bytes one after another, in order, and `finish` makes
/// the result of that. So these aggregates need no operator of their own.
pub struct Gathering {
    /// The type of each row's array.
    part: Type,
    /// The function that makes one value of all elements, and the type that the aggregate gives.
    last_step: Option<(&'static str, Type)>,
}

impl Gathering {
    pub const NAMES: [&str; 8] =
        ["array_agg", "json_agg", "jsonb_agg", "json_object_agg", "jsonb_object_agg", "bit_and", "bit_or", "bit_xor"];

    /// Also gives a row's array. With `is_of_rows`, the value is a `json` that stands for a row.
    pub fn new(name: &str, args: &[Expr], is_of_rows: bool, environment: &Environment) -> Result<(Self, Expr)> {
        let mut result = if name.starts_with("jsonb") { Type::Jsonb } else { Type::Json };
        let of_bits = ["bit_and_of", "bit_or_of", "bit_xor_of"].into_iter().find(|step| step.starts_with(name));
        let json = |name, value: &Expr| builder(name, vec![value.clone()], environment);
        let (elements, finish) = match args {
            [value] if of_bits.is_some() && matches!(value.ty(), Type::SmallInt | Type::Integer | Type::BigInt) => {
                result = value.ty();
                (args.to_vec(), of_bits)
            }
            [key, value] if name.contains("object") => {
                check_key(key)?;
                (vec![json("to_json_key", key)?, json("to_json", value)?], Some("json_of_pairs"))
            }
            [value] if !name.contains("object") && of_bits.is_none() => match value.ty() {
                Type::Unknown if name == "array_agg" => return Err(super::overload::ambiguous(name, &[Type::Unknown])),
                Type::Unknown => return Err(unknown_type()),
                _ if name == "array_agg" => (args.to_vec(), None),
                Type::Array(_) => (vec![json("to_json", value)?], Some("json_of_rows")),
                _ => (args.to_vec(), Some(if is_of_rows { "json_of_rows" } else { "json_of_values" })),
            },
            _ => return Err(undefined(name, &Vec::from_iter(args.iter().map(Expr::ty)))),
        };
        let ty = elements[0].ty().unmodified();
        let part = array_of(elements, ty)?;
        Ok((Self { part: part.ty(), last_step: finish.map(|finish| (finish, result)) }, part))
    }

    /// `parts` is the bytea of all rows' arrays.
    pub fn finish(&self, parts: Expr, environment: &Environment) -> Result<Expr> {
        let all = special("array_of_parts", vec![parts], self.part);
        let Some((finish, result)) = self.last_step else { return Ok(all) };
        let value = match finish {
            "json_of_pairs" => special(finish, vec![all], Type::Json),
            _ if finish.starts_with("bit") => special(finish, vec![all], Type::BigInt),
            _ => builder(finish, vec![all], environment)?,
        };
        super::cast(value, result, Coercion::Explicit, environment)
    }
}
