//! Marks keep what a query's text said of a value, where that matters to binding and the value does not show it.
//!
//! A mark is a call that gives its first argument. `fold` removes it, so it hides nothing from the planner.

use model::{Column, Error, Expr, Function, Result, SqlState, Type, Value};

use crate::{
    Coercion, Environment,
    builtins::{self, IN_C_LOCALE, MARKED},
    call, cast, common_type, fold,
    typing::{text, with_padding},
};

fn marked(value: Expr, notes: impl IntoIterator<Item = Expr>) -> Expr {
    let ty = value.ty();
    builtins::special(MARKED, [value].into_iter().chain(notes).collect(), ty)
}

pub(crate) fn is_mark(function: Function) -> bool {
    is_named(function, MARKED)
}

fn is_named(function: Function, name: &str) -> bool {
    matches!(function, Function::Builtin(id) if builtins::get(id).name() == name)
}

/// `value COLLATE "C"`, or else `value COLLATE "default"`. Both sort by bytes, but in C only ASCII has cases and classes.
pub fn collated(value: Expr, is_c: bool) -> Expr {
    marked(value, [note_of((true, is_c))])
}

/// What the second argument of a mark says of the collation of its value: whether it is stated, and whether it is C.
const COLLATIONS: [(&str, (bool, bool)); 4] = [
    ("C", (true, true)),
    ("default", (true, false)),
    ("derived C", (false, true)),
    ("derived default", (false, false)),
];

/// The third argument of the marks at which the body of a function in SQL begins, and at which it ends.
const CALL: &str = "call";
const ARGUMENT: &str = "argument";

fn note_of(collation: (bool, bool)) -> Expr {
    text(COLLATIONS.iter().find(|it| it.1 == collation).expect("all are listed").0)
}

/// `value` in a collation that it has as a column would, whatever it is made from.
pub fn in_collation(value: Expr, is_c: bool, column_is_in_c: &impl Fn(&Column) -> bool) -> Expr {
    let is_so = collation(std::slice::from_ref(&value), column_is_in_c) == (false, is_c);
    if is_so || !value.ty().scalar().is_string() { value } else { marked(value, [note_of((false, is_c))]) }
}

/// The `body` of a function in SQL, written out for a call with these `arguments`. It has their collation.
pub fn called(body: Expr, function: &str, arguments: &[Expr], column_is_in_c: &impl Fn(&Column) -> bool) -> Expr {
    let wanted = collation(arguments, column_is_in_c);
    let is_constant = body.columns().is_empty() && !crate::is_volatile(&body);
    if is_constant
        && (!body.ty().scalar().is_string() || collation(std::slice::from_ref(&body), column_is_in_c) == wanted)
    {
        return body;
    }
    marked(body, [note_of(wanted), text(CALL), text(function)])
}

/// An expression of the caller, where a body names the parameter at `position`.
pub fn argument(value: Expr, position: usize, is_c: bool) -> Expr {
    marked(value, [note_of((false, is_c)), text(ARGUMENT), text(position)])
}

/// By how many bodies of functions the arguments of this call lie deeper than the call itself.
pub fn bodies_entered(function: Function, args: &[Expr]) -> isize {
    match args {
        [_, _, Expr::Literal(Value::Text(kind), _), _] if is_mark(function) => {
            isize::from(kind == CALL) - isize::from(kind == ARGUMENT)
        }
        _ => 0,
    }
}

/// As `Expr::replace`, for the parts that the query's own text has. Those of a function's body are passed over.
pub fn replace_outside_bodies(expr: &Expr, replacement: &impl Fn(&Expr) -> Option<Expr>) -> Expr {
    fn at_depth(expr: &Expr, depth: isize, replacement: &impl Fn(&Expr) -> Option<Expr>) -> Expr {
        (depth == 0).then(|| replacement(expr)).flatten().unwrap_or_else(|| match expr {
            Expr::Call { function, args, ty } => {
                let depth = depth + bodies_entered(*function, args);
                Expr::call(*function, Vec::from_iter(args.iter().map(|arg| at_depth(arg, depth, replacement))), *ty)
            }
            leaf => leaf.clone(),
        })
    }
    at_depth(expr, 0, replacement)
}

/// For a condition that is matched with no key, and whose parts a subquery or a join should see.
pub fn without_bodies(expr: Expr) -> Expr {
    match expr {
        Expr::Call { function, mut args, .. } if bodies_entered(function, &args) != 0 => {
            without_bodies(args.swap_remove(0))
        }
        Expr::Call { function, args, ty } => {
            model::interrupt::poll();
            Expr::Call { function, args: args.into_iter().map(without_bodies).collect(), ty }
        }
        leaf => leaf,
    }
}

/// Whether the collation of these operands is C. A text passes its own on to the texts that are made from it, and one
/// that is stated wins over a column's.
pub fn is_in_c(operands: &[Expr], column_is_in_c: &impl Fn(&Column) -> bool) -> bool {
    collation(operands, column_is_in_c).1
}

/// Whether it is stated, and whether it is C.
fn collation(operands: &[Expr], of_column: &impl Fn(&Column) -> bool) -> (bool, bool) {
    let own = |operand: &Expr| match operand {
        Expr::Call { function, args, .. } if is_mark(*function) => {
            COLLATIONS.iter().find(|it| args[1] == text(it.0)).map_or((true, false), |it| it.1)
        }
        // The bytea in which `array_agg` gathers its elements has their collation.
        Expr::Call { function, args, .. } if is_named(*function, "array_of_parts") => {
            (false, args[0].columns().into_iter().any(|column| of_column(&column)))
        }
        Expr::Call { args, .. } => collation(args, of_column),
        Expr::Column(column) => (false, of_column(column)),
        // C is the collation of the type `name`.
        Expr::Literal(_, ty) => (false, ty.scalar() == Type::Name),
    };
    operands.iter().filter(|operand| operand.ty().scalar().is_string()).map(own).max().unwrap_or_default()
}

/// Fails if one operand states C, and another a collation that is not.
pub fn check_collations(operands: &[Expr]) -> Result<()> {
    let states = |is_c| operands.chunks(1).any(|operand| collation(operand, &|_| false) == (true, is_c));
    if operands.len() > 1 && states(true) && states(false) {
        let message = "collation mismatch between explicit collations \"C\" and \"default\"";
        return Err(Error::new(SqlState::COLLATION_MISMATCH, message));
    }
    Ok(())
}

/// As `call`, in the collation of the arguments.
pub fn collated_call(
    name: &str,
    mut args: Vec<Expr>,
    column_is_in_c: &impl Fn(&Column) -> bool,
    environment: &Environment,
) -> Result<Expr> {
    let in_c = || is_in_c(&args, column_is_in_c);
    let is_textual = |arg: &Expr| arg.ty().is_string() || arg.ty() == Type::Unknown;
    match (name.trim_start_matches('!'), &args[..]) {
        ("lower" | "upper" | "initcap", [_]) if in_c() => return call(&format!("{name}_in_c"), args, environment),
        ("~~*", [_, _]) if args.iter().all(is_textual) && in_c() => {
            args[0] = with_padding(args[0].clone());
            let lower = args.into_iter().map(|arg| call("lower_in_c", vec![arg], environment));
            return call(name.trim_end_matches('*'), lower.collect::<Result<_>>()?, environment);
        }
        (name, [_, pattern, ..])
            if (matches!(name, "~" | "~*" | "substring") || name.starts_with("regexp_"))
                && is_textual(pattern)
                && in_c() =>
        {
            args[1] = call("||", vec![text(IN_C_LOCALE), pattern.clone()], environment)?;
        }
        _ => {}
    }
    call(name, args, environment)
}

/// Marks `value` with the `constants` that `operator` combines it with, as PostgreSQL would hold them.
///
/// Typing gives a constant the type of the other side where it can, so `k > 1` and `k > 1.0` become one expression.
/// To PostgreSQL they are two, and a grouping set may leave out one of them.
pub fn beside_constants(value: Expr, operator: &str, constants: &[Expr], environment: &Environment) -> Expr {
    let compares = matches!(operator, "=" | "<>" | "!=" | "<" | "<=" | ">" | ">=" | "nullif")
        || operator.ends_with("distinct from");
    if !compares && !matches!(operator, "+" | "-" | "*" | "/") {
        return value;
    }
    let own = value.ty().unrounded();
    let Ok(common) = common_type(&constants.iter().map(Expr::ty).chain([own]).collect::<Vec<_>>()) else {
        return value;
    };
    let note = |constant: &Expr| {
        // PostgreSQL has operators for each pair of integers, of floats and of times. Otherwise it casts, and a list always.
        let ty = if constants.len() > 1 || constant.ty() == Type::Unknown { common } else { constant.ty().unrounded() };
        let held = match (own, ty) {
            _ if common.is_numeric() => Some(Type::LongNumeric).filter(|_| compares),
            _ if own == ty => None,
            (Type::Double, Type::Real) => Some(ty),
            _ if matches!(common, Type::Integer | Type::BigInt) => Some(ty),
            _ => Some(ty).filter(|_| compares && matches!(common, Type::Timestamp | Type::TimestampTz)),
        };
        let constant = fold(cast(constant.clone(), held?, Coercion::Explicit, environment).ok()?);
        matches!(&constant, Expr::Literal(known, _) if *known != Value::Null).then_some(constant)
    };
    match constants.iter().filter_map(note).collect::<Vec<_>>() {
        notes if notes.is_empty() => value,
        notes => marked(value, notes),
    }
}
