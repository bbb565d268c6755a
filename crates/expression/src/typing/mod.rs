//! From names and arguments to expressions in which every cast is explicit.

mod aggregate;
mod arrays;
mod catalog;
mod coerce;
mod compare;
mod conditional;
mod json;
mod letters;
pub mod numeric;
mod overload;
mod padded;
mod sets;

pub use aggregate::{
    Spread, average, count_from_sketch, interpolate, is_paired_statistic, keyed_value, midpoint, pair,
    paired_statistic, quantile_from_sketch, spread, sum_type, summand_type, value_hash, value_of_keyed,
};
pub use arrays::{array_of, compare_with_elements, elements_of, several_dimensions, slice, subscript};
pub use catalog::catalog_call;
pub use coerce::{Coercion, cast, common_type, common_type_of, least_coercion, try_cast};
use coerce::{implicit, unify};
pub use compare::{in_list, require_order};
pub use conditional::{case, coalesce};
pub use json::{Gathering, json_object_of_row, json_record_field};
pub use letters::{sortable_letter, sorted_letter};
use model::{Comparison, Error, Expr, Function, Result, SqlState, Type, Value};
pub use numeric::number_literal;
pub use overload::Fit;
pub use padded::with_padding;
pub use sets::{SetColumn, is_set_function, set_call};

use crate::{Environment, builtins, calendar, decimal};

/// Drivers read the version out of this, to learn what they may send.
const VERSION: &str = concat!("PostgreSQL 15.0 (Shardline ", env!("CARGO_PKG_VERSION"), ")");

/// Calls a function or an operator by PostgreSQL's own name for it, in lower case.
///
/// Operators: `+ - * / % ^ || = <> != < <= > >= ~ ~* !~ !~* ~~ ~~* !~~ !~~* & | # << >> @ |/ ||/ ^@`, and the words
/// `and`, `or`, `not`, `is null`, `is not null`, `is distinct from`, `is not distinct from`.
///
/// Special syntax: `extract(field_as_text, x)`, `position(text, needle)`, `substring(text, from [, count])`,
/// `btrim`/`ltrim`/`rtrim(text [, characters])`, `overlay(text, new, from [, count])`, `timezone(zone, x)` for AT TIME
/// ZONE, `x ~~ like_escape(pattern, escape)`, `x ~ similar_to_escape(pattern [, escape])`, and `current_date` and its
/// kin with no arguments. `coalesce`, `nullif`, `greatest` and `least` go through here too.
pub fn call(name: &str, mut args: Vec<Expr>, environment: &Environment) -> Result<Expr> {
    let negated = |name, args| Ok(Expr::call(Function::Not, [call(name, args, environment)?], Type::Boolean));
    if let Some(comparison) = comparison_named(name).filter(|_| args.len() == 2) {
        let (right, left) = (args.remove(1), args.remove(0));
        let [left, right] = compare::comparable(name, left, right, environment)?;
        return Ok(left.compare(comparison, right));
    }
    if let Some(constant) = connection_value(name, environment).filter(|_| args.is_empty()) {
        return Ok(constant);
    }
    if let Some(typed) = arrays::call(name, &args, environment).or_else(|| json::call(name, &args, environment)) {
        return typed;
    }
    match (name, args.len()) {
        ("and", _) => conditional::logical(Function::And, "AND", args, environment),
        ("or", _) => conditional::logical(Function::Or, "OR", args, environment),
        ("not", 1) => conditional::logical(Function::Not, "NOT", args, environment),
        ("is null", 1) => Ok(Expr::call(Function::IsNull, unify(args, environment)?, Type::Boolean)),
        ("is not null", 1) => negated("is null", args),
        ("is distinct from", 2) => negated("is not distinct from", args),
        ("!~" | "!~*" | "!~~" | "!~~*", 2) => negated(&name[1..], args),
        ("~~" | "~~*" | "~" | "~*" | "octet_length", 1..) if args[0].ty().is_padded() => {
            args[0] = with_padding(args[0].clone());
            call(name, args, environment)
        }
        ("coalesce", 1..) => coalesce(args, environment),
        ("num_nulls" | "num_nonnulls", 1..) => args.into_iter().try_fold(integer(0), |sum, arg| {
            let counts = call(if name == "num_nulls" { "is null" } else { "is not null" }, vec![arg], environment)?;
            call("+", vec![sum, cast(counts, Type::Integer, Coercion::Explicit, environment)?], environment)
        }),
        ("nullif", 2) => conditional::null_if(args, environment),
        ("greatest" | "least", 1..) => {
            let args = unify(args, environment)?;
            let ty = args[0].ty();
            require_order(ty)?;
            let args = args.into_iter().map(sortable_letter).collect::<Result<Vec<_>>>()?;
            let sortable = args[0].ty();
            sorted_letter(builtins::special(name, args, sortable), ty)
        }
        ("concat" | "concat_ws" | "format", 1..) => printing(name, args, environment),
        ("||", 2) => overload::resolve(name, concatenated(args, environment)?, environment),
        // PostgreSQL takes these for a SIMILAR pattern and its escape.
        ("substring", 3) if args[0].ty() != Type::Bytea && args[1..].iter().all(|arg| arg.ty() == Type::Unknown) => {
            Err(Error::unsupported("substring(text, text, text)").with_hint("Cast the position to integer."))
        }
        ("pg_typeof", 1) => Ok(match args[0].ty() {
            ty if let Type::Enum(id) = ty.scalar()
                && let Some(definition) = environment.enums.get(id) =>
            {
                text(definition.name.clone() + if ty.is_array() { "[]" } else { "" })
            }
            ty => text(ty),
        }),
        ("+" | "-" | "*" | "/" | "%" | "mod", 1 | 2) if args.iter().all(|arg| arg.ty() == Type::Unknown) => {
            Err(overload::ambiguous(name, &vec![Type::Unknown; args.len()]))
        }
        ("+" | "-", 1) if is_number(args[0].ty()) => {
            let ty = args[0].ty();
            Ok(if name == "+" { args.remove(0) } else { Expr::call(Function::Negate, args, ty) })
        }
        ("current_timestamp" | "localtimestamp" | "localtime", 1)
            if let Expr::Literal(Value::Int(digits @ 0..), Type::Integer) = args[0] =>
        {
            let now = call(name, Vec::new(), environment)?;
            let ty = now.ty().modified(digits as u32).expect("a time can have a precision");
            implicit(now, ty, environment)
        }
        ("age", 1) => {
            let today = call("current_date", Vec::new(), environment)?;
            overload::resolve(name, vec![today, args.remove(0)], environment)
        }
        _ => match arithmetic_named(name, &args) {
            Some((function, ty)) => arithmetic(function, args, ty, environment),
            None => overload::resolve(name, args, environment),
        },
    }
}

fn comparison_named(name: &str) -> Option<Comparison> {
    Some(match name {
        "=" => Comparison::Equal,
        "<>" | "!=" => Comparison::NotEqual,
        "<" => Comparison::Less,
        "<=" => Comparison::LessOrEqual,
        ">" => Comparison::Greater,
        ">=" => Comparison::GreaterOrEqual,
        "is not distinct from" => Comparison::NotDistinct,
        _ => return None,
    })
}

/// These become literals, so every node and every stage of a statement sees the same value.
fn connection_value(name: &str, environment: &Environment) -> Option<Expr> {
    let local = || environment.use_zone().to_local(environment.now);
    let time = |value, ty| {
        environment.note_clock_read();
        Expr::Literal(Value::Int(value), ty)
    };
    Some(match name {
        "now" | "current_timestamp" | "transaction_timestamp" => time(environment.now, Type::TimestampTz),
        "statement_timestamp" => time(environment.statement_start, Type::TimestampTz),
        "localtimestamp" => time(local(), Type::Timestamp),
        "localtime" => time(local().rem_euclid(calendar::DAY_MICROS), Type::Time),
        "current_date" => time(calendar::day_of(local()).into(), Type::Date),
        "current_user" | "current_role" | "user" => text(environment.current_user()),
        "session_user" => text(environment.session_user()),
        "current_database" | "current_catalog" => text(&environment.database),
        "current_schema" => environment.search_path.first().map_or(Expr::Literal(Value::Null, Type::Text), text),
        "pg_backend_pid" => Expr::Literal(Value::Int(environment.backend_pid.into()), Type::Integer),
        "version" => text(VERSION),
        _ => return None,
    })
}

fn arithmetic_named(name: &str, args: &[Expr]) -> Option<(Function, Type)> {
    let function = match name {
        "+" => Function::Add,
        "-" => Function::Subtract,
        "*" => Function::Multiply,
        "/" => Function::Divide,
        "%" | "mod" => Function::Modulo,
        _ => return None,
    };
    let [left, right] = args else { return None };
    let ty = coerce::operand_type(left.ty(), right.ty())?;
    let defined = if function == Function::Modulo { is_exact(ty) } else { is_number(ty) };
    defined.then_some((function, ty))
}

fn arithmetic(function: Function, args: Vec<Expr>, ty: Type, environment: &Environment) -> Result<Expr> {
    if ty.is_numeric() {
        let args = args.into_iter().map(|arg| numeric::own(arg, environment)).collect::<Result<Vec<_>>>()?;
        return Ok(numeric::arithmetic(function, args));
    }
    let args = args.into_iter().map(|arg| implicit(arg, ty, environment)).collect::<Result<Vec<_>>>()?;
    Ok(Expr::call(function, args, ty))
}

/// Beside a text, `||` takes a value of any type as text.
fn concatenated(args: Vec<Expr>, environment: &Environment) -> Result<Vec<Expr>> {
    let has = |wanted: fn(Type) -> bool| args.iter().any(|arg| wanted(arg.ty()));
    if has(Type::is_string) || has(|ty| ty == Type::Unknown) && !has(|ty| matches!(ty, Type::Bytea | Type::Jsonb)) {
        return args.into_iter().map(|arg| cast(arg, Type::Text, Coercion::Explicit, environment)).collect();
    }
    Ok(args)
}

/// The functions that print arguments of any type.
fn printing(name: &str, args: Vec<Expr>, environment: &Environment) -> Result<Expr> {
    let printable = |(at, arg): (usize, Expr)| match arg.ty().scalar().unrounded() {
        _ if at == 0 && name != "concat" => implicit(arg, Type::Text, environment),
        Type::Unknown | Type::TimestampTz => cast(arg, Type::Text, Coercion::Explicit, environment),
        _ => Ok(arg),
    };
    Ok(builtins::special(name, args.into_iter().enumerate().map(printable).collect::<Result<_>>()?, Type::Text))
}

pub fn text(value: impl ToString) -> Expr {
    Expr::Literal(Value::Text(value.to_string()), Type::Text)
}

fn integer(value: i32) -> Expr {
    Expr::Literal(Value::Int(value.into()), Type::Integer)
}

/// `expr` under another type that has the same bytes.
pub fn retyped(expr: Expr, ty: Type) -> Expr {
    crate::fold::fold_call(builtins::special(builtins::RETYPED, vec![expr], ty))
}

/// Whether its text depends on the time zone.
fn is_zoned(ty: Type) -> bool {
    ty.scalar().unrounded() == Type::TimestampTz
}

/// The argument that tells a function the time zone, which is looked at only if one of these types needs it.
fn zone_for(types: impl IntoIterator<Item = Type>, environment: &Environment) -> Expr {
    text(if types.into_iter().any(is_zoned) { environment.use_zone() } else { Default::default() })
}

/// An integer or a numeric.
pub fn is_exact(ty: Type) -> bool {
    decimal::shape(ty).is_some() || ty == Type::LongNumeric
}

fn is_number(ty: Type) -> bool {
    is_exact(ty) || matches!(ty, Type::Real | Type::Double)
}

pub fn is_text(ty: Type) -> bool {
    matches!(ty, Type::Text | Type::Varchar(_) | Type::Name)
}

/// Describes a call as PostgreSQL's errors do.
fn undefined(name: &str, types: &[Type]) -> Error {
    let (message, kind) = match signature(name, types) {
        operator if builtins::is_operator(name) => (format!("operator does not exist: {operator}"), "operator"),
        function => (format!("function {function} does not exist"), "function"),
    };
    let hint =
        format!("No {kind} matches the given name and argument types. You might need to add explicit type casts.");
    Error::new(SqlState::UNDEFINED_FUNCTION, message).with_hint(hint)
}

fn signature(name: &str, types: &[Type]) -> String {
    match types {
        [left, right] if builtins::is_operator(name) => format!("{left} {name} {right}"),
        [operand] if builtins::is_operator(name) => format!("{name} {operand}"),
        _ => format!("{name}({})", types.iter().map(Type::to_string).collect::<Vec<_>>().join(", ")),
    }
}
