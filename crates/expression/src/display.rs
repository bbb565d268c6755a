//! Expressions as an analyst reads them in EXPLAIN.

use model::{Comparison, Expr, Function, Type, Value, logical::Names};

use crate::{ColumnWriter, TimeZone, builtins, typing::is_exact};

/// A list of thousands of keys would bury the plan.
const SHOWN_LIST_VALUES: usize = 8;

/// How tightly each form binds, from loose to tight.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Binding {
    Or,
    And,
    Not,
    Comparison,
    Other,
    Sum,
    Product,
    Atom,
}

/// Casts that keep the value are left out.
pub fn display(expr: &Expr, names: &Names) -> String {
    show(expr, names).0
}

fn show(expr: &Expr, names: &Names) -> (String, Binding) {
    let (function, args, ty) = match expr {
        Expr::Column(column) => return (names.of(*column).into(), Binding::Atom),
        Expr::Literal(value, ty) => return (literal(value, *ty), Binding::Atom),
        Expr::Call { function, args, ty } => (*function, &args[..], *ty),
    };
    let inside = |arg: &Expr, outer: Binding, ties: bool| match show(arg, names) {
        (text, binding) if binding > outer || ties && binding == outer => text,
        (text, _) => format!("({text})"),
    };
    let list = |args: &[Expr]| args.iter().map(|arg| display(arg, names)).collect::<Vec<_>>().join(", ");
    let infix = |operator: &str, binding: Binding| {
        let operands =
            args.iter().enumerate().map(|(at, arg)| inside(arg, binding, at == 0 && binding != Binding::Comparison));
        (operands.collect::<Vec<_>>().join(&format!(" {operator} ")), binding)
    };
    let postfix =
        |arg: &Expr, rest: &str| (format!("{} {rest}", inside(arg, Binding::Comparison, false)), Binding::Comparison);
    let prefix = |operator: &str| (format!("{operator}{}", inside(&args[0], Binding::Atom, true)), Binding::Product);
    let cast = || (format!("{}::{}", inside(&args[0], Binding::Atom, true), type_name(ty)), Binding::Atom);
    match function {
        _ if crate::marks::is_mark(function) => show(&args[0], names),
        Function::And => infix("AND", Binding::And),
        Function::Or => infix("OR", Binding::Or),
        Function::Not => match &args[0] {
            Expr::Call { function: Function::IsNull, args, .. } => postfix(&args[0], "IS NOT NULL"),
            arg => (format!("NOT {}", inside(arg, Binding::Not, true)), Binding::Not),
        },
        Function::Compare(comparison) => infix(symbol(comparison), Binding::Comparison),
        Function::IsNull => postfix(&args[0], "IS NULL"),
        Function::In => match args[1..].split_at_checked(SHOWN_LIST_VALUES) {
            Some((shown, rest @ [_, ..])) => {
                postfix(&args[0], &format!("IN ({}, and {} more)", list(shown), rest.len()))
            }
            _ => postfix(&args[0], &format!("IN ({})", list(&args[1..]))),
        },
        Function::Case => {
            let branch = |branch: &[Expr]| match branch {
                [when, then] => format!(" WHEN {} THEN {}", display(when, names), display(then, names)),
                [Expr::Literal(Value::Null, _)] => String::new(),
                _ => format!(" ELSE {}", list(branch)),
            };
            (format!("CASE{} END", args.chunks(2).map(branch).collect::<String>()), Binding::Atom)
        }
        Function::Coalesce => (format!("coalesce({})", list(args)), Binding::Atom),
        Function::Cast if args[0].ty().widens_to(ty) => show(&args[0], names),
        Function::Cast => cast(),
        Function::Add => infix("+", Binding::Sum),
        Function::Subtract => infix("-", Binding::Sum),
        Function::Multiply => infix("*", Binding::Product),
        Function::Divide => infix("/", Binding::Product),
        Function::Modulo => infix("%", Binding::Product),
        Function::Negate => prefix("-"),
        Function::Later => (format!("later({})", list(args)), Binding::Atom),
        Function::Tried(model::OnError::Keep) => (format!("holds_or_fails({})", list(args)), Binding::Atom),
        Function::Tried(_) => show(&args[0], names),
        Function::OnlyRow => (format!("only_row({})", list(&args[..1])), Binding::Atom),
        Function::Builtin(id) => {
            let builtin = builtins::get(id);
            let shown = &args[..args.len() - usize::from(builtin.takes_zone())];
            match (builtin.name(), shown) {
                (builtins::SATURATE | builtins::RETYPED, _) => show(&args[0], names),
                (builtins::CAST_IN_ZONE | builtins::CAST_ELEMENTS, _) => cast(),
                ("look_up", _) => (format!("look_up({})", list(&args[..2])), Binding::Atom),
                ("array", _) => (format!("ARRAY[{}]", list(args)), Binding::Atom),
                ("subscript", _) => {
                    (format!("{}[{}]", inside(&args[0], Binding::Atom, true), list(&args[1..])), Binding::Atom)
                }
                (name, [_]) if builtins::is_operator(name) => prefix(name),
                (name, [left, right]) if builtins::is_operator(name) => {
                    let word = [("~~", "LIKE"), ("~~*", "ILIKE")].into_iter().find(|&(symbol, _)| symbol == name);
                    let [left, right] = [left, right].map(|arg| inside(arg, Binding::Product, false));
                    (format!("{left} {} {right}", word.map_or(name, |(_, word)| word)), Binding::Other)
                }
                (name, _) => (format!("{name}({})", list(shown)), Binding::Atom),
            }
        }
    }
}

fn symbol(comparison: Comparison) -> &'static str {
    match comparison {
        Comparison::Equal => "=",
        Comparison::NotEqual => "<>",
        Comparison::Less => "<",
        Comparison::LessOrEqual => "<=",
        Comparison::Greater => ">",
        Comparison::GreaterOrEqual => ">=",
        Comparison::NotDistinct => "IS NOT DISTINCT FROM",
    }
}

fn type_name(ty: Type) -> String {
    match ty {
        Type::Numeric(numeric) => {
            format!("numeric({}, {})", numeric.precision, numeric.scale)
        }
        Type::Varchar(Some(limit)) => format!("varchar({limit})"),
        Type::Char(length) => format!("char({length})"),
        Type::Bpchar => "bpchar".into(),
        Type::Array(element) => type_name(element.ty()) + "[]",
        Type::Time => "time".into(),
        Type::Timestamp => "timestamp".into(),
        Type::TimestampTz => "timestamptz".into(),
        Type::Rounded(..) => type_name(ty.unrounded()) + &ty.modifier_text(),
        _ => ty.to_string(),
    }
}

fn literal(value: &Value, ty: Type) -> String {
    match value {
        Value::Null => return "NULL".into(),
        Value::Boolean(value) => return value.to_string(),
        _ => {}
    }
    let mut bytes = Vec::new();
    ColumnWriter::new(&Value::to_array(ty, [value]), ty, TimeZone::default()).write_text(0, &mut bytes);
    let text = String::from_utf8_lossy(&bytes);
    if is_exact(ty) || matches!(value, Value::Float(float) if float.0.is_finite()) {
        text.into()
    } else {
        format!("'{}'", text.replace('\'', "''"))
    }
}
