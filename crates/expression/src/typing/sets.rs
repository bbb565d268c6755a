//! The functions that return sets. Each is a plain expression for every column of its result, which `Members` can read.

use model::{Expr, Result, Type};

use super::{
    arrays::unknown_type, call, case, common_type, common_type_of, implicit, integer, overload, undefined, zone_for,
};
use crate::{Environment, builtins::special};

#[rustfmt::skip]
const NAMES: &[&str] = &[
    "generate_series", "generate_subscripts", "json_array_elements", "json_array_elements_text", "json_each",
    "json_each_text", "json_object_keys", "regexp_matches", "regexp_split_to_table", "string_to_table", "unnest",
];

#[derive(Clone, PartialEq)]
pub struct SetColumn {
    /// Its name, unless that is the function's own or the alias.
    pub name: Option<&'static str>,
    pub set: Expr,
    /// The type of the members.
    pub ty: Type,
}

pub fn is_set_function(name: &str) -> bool {
    NAMES.contains(&name) || name.strip_prefix("jsonb").is_some_and(|rest| NAMES.contains(&&*format!("json{rest}")))
}

pub fn set_call(name: &str, args: Vec<Expr>, environment: &Environment) -> Result<Vec<SetColumn>> {
    let types: Vec<_> = args.iter().map(Expr::ty).collect();
    let column = |name, set: Expr| SetColumn { name, ty: set.ty().scalar(), set };
    let set_of = |function: &str| {
        let set = overload::resolve(&format!("{function}_set"), args.clone(), environment);
        set.map_err(|error| if error.state.as_str().starts_with("42") { undefined(name, &types) } else { error })
    };
    Ok(match (name, &args[..]) {
        ("unnest", _) if types.contains(&Type::Unknown) => return Err(overload::ambiguous(name, &types)),
        ("unnest", [_, ..]) if types.iter().all(|ty| ty.is_array()) => {
            // A numeric keeps its scale, which is faster, and which is declared only where the text says so.
            let ty = |array: &Expr| Some(array.ty().scalar()).filter(|ty| ty.is_numeric());
            let ty = |array: &Expr| ty(array).unwrap_or(array.ty().scalar().unmodified());
            args.iter().map(|array| SetColumn { name: None, ty: ty(array), set: array.clone() }).collect()
        }
        ("generate_series", _) => vec![series(args, environment)?],
        ("generate_subscripts", [array, _, rest @ ..]) if rest.len() <= 1 => {
            if array.ty() == Type::Unknown {
                return Err(unknown_type());
            }
            let bound = |end| call(end, args[..2].to_vec(), environment).map_err(|_| undefined(name, &types));
            let (first, last) = (bound("array_lower")?, bound("array_upper")?);
            let ends = [(first.clone(), last.clone()), (last, first), (integer(1), integer(-1))];
            let end = |(rising, falling)| match rest {
                [reverse] => {
                    let forward = call("not", vec![reverse.clone()], environment)?;
                    case(vec![(reverse.clone(), falling), (forward, rising)], None, environment)
                }
                _ => Ok(rising),
            };
            vec![series(ends.into_iter().map(end).collect::<Result<_>>()?, environment)?]
        }
        ("unnest" | "generate_subscripts", _) => return Err(undefined(name, &types)),
        ("regexp_matches", _) => vec![SetColumn { name: None, set: set_of(name)?, ty: Type::TEXTS }],
        _ if let Some((family, _)) = name.split_once("_each") => {
            vec![column(Some("key"), set_of(&format!("{family}_object_keys"))?), column(Some("value"), set_of(name)?)]
        }
        _ => vec![column(name.contains("_elements").then_some("value"), set_of(name)?)],
    })
}

/// The type of the members of a `generate_series` with these arguments, and that of its step.
fn series_types(args: &[Expr], environment: &Environment) -> Result<(Type, Type)> {
    use Type::*;
    let types: Vec<_> = args.iter().map(|arg| arg.ty().unrounded()).collect();
    Ok(match (common_type(types.get(..2).unwrap_or_default()), common_type_of(args, environment), &types[..]) {
        (_, Ok(SmallInt | Integer), [_, _] | [_, _, _]) => (Integer, Integer),
        (_, Ok(BigInt), [_, _] | [_, _, _]) => (BigInt, BigInt),
        (_, Ok(ty @ (Numeric(_) | LongNumeric)), [_, _] | [_, _, _]) => (ty, LongNumeric),
        (Ok(Timestamp), _, [_, _, Interval | Unknown]) => (Timestamp, Interval),
        (Ok(Date | TimestampTz), _, [_, _, Interval | Unknown]) | (_, _, [Unknown, Unknown, Interval]) => {
            (TimestampTz, Interval)
        }
        _ => return Err(undefined("generate_series", &types)),
    })
}

fn series(mut args: Vec<Expr>, environment: &Environment) -> Result<SetColumn> {
    let (ty, step) = series_types(&args, environment)?;
    args.resize(3, integer(1));
    let args =
        args.into_iter().zip([ty.unmodified(), ty.unmodified(), step]).map(|(arg, ty)| implicit(arg, ty, environment));
    let (mut args, array) = (args.collect::<Result<Vec<_>>>()?, ty.unmodified().array().expect("it is a scalar"));
    let set = match step {
        Type::LongNumeric => special("numeric_series", args, array),
        Type::Interval => {
            args.push(zone_for([ty], environment));
            special("time_series", args, array)
        }
        _ => {
            let args = args.into_iter().map(|arg| implicit(arg, Type::BigInt, environment));
            special("integer_series", args.collect::<Result<_>>()?, Type::Bytea)
        }
    };
    Ok(SetColumn { name: None, set, ty })
}
