//! The functions and operators that take arrays of any type.

use model::{ClusterVersion, Comparison, Error, Expr, Function, Result, SqlState, Type, Value};

use super::{
    Coercion, coerce::operand_type, common_type, comparison_named, implicit, integer, is_text, require_order, retyped,
    sortable_letter, undefined, zone_for,
};
use crate::{
    Environment,
    array::to_elements,
    builtins::{CAST_ELEMENTS, special},
    fold::fold_call,
};

#[derive(Clone, Copy, PartialEq)]
enum Parameter {
    Array,
    /// It and the arrays are brought to one type.
    Element,
    Plain(Type),
}

pub fn several_dimensions() -> Error {
    Error::unsupported("an array of more than one dimension")
}

/// None if this is no call on arrays.
pub fn call(name: &str, args: &[Expr], environment: &Environment) -> Option<Result<Expr>> {
    use Parameter::{Array, Element, Plain};
    use Type::{Boolean, Integer, Text, Unknown};
    let is_array = |arg: &Expr| arg.ty().is_array();
    let may_be_array = |arg: &Expr| is_array(arg) || arg.ty() == Unknown;
    // Older builds lack the functions that came with arrays that start at zero.
    let heeds_bounds = environment.cluster_version >= ClusterVersion::V6;
    let prepend = if heeds_bounds { "array_prepend" } else { "array_cat" };
    // With the type of the result, unless that is the array's.
    let (builtin, parameters, result): (_, &[_], _) = match (name, args) {
        ("||" | "@>" | "<@" | "&&", _) if !args.iter().any(is_array) => return None,
        ("||", [first, _]) if !may_be_array(first) => (prepend, &[Element, Array], None),
        ("||", [_, second]) if !may_be_array(second) => ("array_cat", &[Array, Element], None),
        ("||" | "array_cat", _) => ("array_cat", &[Array, Array], None),
        ("array_append", _) => ("array_cat", &[Array, Element], None),
        ("array_prepend", _) => (prepend, &[Element, Array], None),
        ("@>" | "<@" | "&&", [left, right]) if operand_type(left.ty(), right.ty()).is_none() => return None,
        ("<@", [inner, outer]) => return call("@>", &[outer.clone(), inner.clone()], environment),
        ("@>" | "&&", _) => (name, &[Array, Array], Some(Boolean)),
        ("cardinality" | "array_ndims", _) => (name, &[Array], Some(Integer)),
        ("array_dims", _) => (name, &[Array], Some(Text)),
        ("array_upper", _) if !heeds_bounds => {
            let (lower, length) = (call("array_lower", args, environment)?, call("array_length", args, environment)?);
            let end = || {
                super::call("-", vec![super::call("+", vec![lower?, length?], environment)?, integer(1)], environment)
            };
            return Some(end());
        }
        ("array_length" | "array_lower" | "array_upper", _) => (name, &[Array, Plain(Integer)], Some(Integer)),
        ("trim_array", _) => (name, &[Array, Plain(Integer)], None),
        ("array_position", [_, _]) => (name, &[Array, Element], Some(Integer)),
        ("array_position", _) => ("array_position_from", &[Array, Element, Plain(Integer)], Some(Integer)),
        ("array_positions", _) => (name, &[Array, Element], Integer.array()),
        ("width_bucket", [_, _]) => ("bucket_among", &[Element, Array], Some(Integer)),
        ("array_remove", _) => (name, &[Array, Element], None),
        ("array_replace", _) => (name, &[Array, Element, Element], None),
        ("array_fill", _) => (name, &[Element, Plain(Type::Array(model::Element::Integer))], None),
        ("array_to_string", [_, _]) => {
            return call(name, &[args, &[Expr::Literal(Value::Null, Text)]].concat(), environment);
        }
        ("array_to_string", _) => (name, &[Array, Plain(Text), Plain(Text)], Some(Text)),
        _ => return None,
    };
    let pairs = || args.iter().zip(parameters.iter().copied());
    let suits = |(arg, parameter): (&Expr, _)| match parameter {
        Array => may_be_array(arg),
        Element => !is_array(arg),
        Plain(ty) => super::coerce::least_coercion(arg.ty(), ty) == Some(Coercion::Implicit),
    };
    if args.len() != parameters.len() || !pairs().all(suits) {
        return (name == "||").then(|| Err(undefined(name, &Vec::from_iter(args.iter().map(Expr::ty)))));
    }
    let elements: Vec<_> = pairs().filter(|it| !matches!(it.1, Plain(_))).map(|(arg, _)| arg.ty().scalar()).collect();
    let bind = || {
        if elements == [Unknown] {
            return Err(unknown_type());
        }
        let undefined = |_| undefined(name, &Vec::from_iter(args.iter().map(Expr::ty)));
        let element = common_type(&elements).map_err(undefined)?.unmodified();
        let array = element.array().ok_or_else(several_dimensions)?;
        let searches = parameters.starts_with(&[Array, Element]) && builtin != "array_cat";
        if result == Some(Boolean) || searches || name == "width_bucket" {
            require_order(element)?;
        }
        let pass = |(arg, parameter): (&Expr, _)| match parameter {
            Array => implicit(arg.clone(), array, environment),
            Element => array_of(vec![implicit(arg.clone(), element, environment)?], element),
            Plain(ty) => implicit(arg.clone(), ty, environment),
        };
        let mut passed = pairs().map(pass).collect::<Result<Vec<_>>>()?;
        if name == "width_bucket" {
            passed = passed.into_iter().map(sortable_letter).collect::<Result<_>>()?;
        }
        passed.extend((name == "array_to_string").then(|| zone_for([array], environment)));
        Ok(special(builtin, passed, result.unwrap_or(array)))
    };
    Some(bind())
}

pub fn unknown_type() -> Error {
    Error::new(SqlState::DATATYPE_MISMATCH, "could not determine polymorphic type because input has type unknown")
}

/// `ARRAY[..]` of values that have the type `ty`, with or without a modifier.
pub fn array_of(elements: Vec<Expr>, ty: Type) -> Result<Expr> {
    Ok(fold_call(special("array", elements, ty.array().ok_or_else(several_dimensions)?)))
}

/// The elements of an array that is not NULL, as literals.
pub fn elements_of(array: &Value, ty: Type) -> Result<Vec<Expr>> {
    let (elements, _) = to_elements(&Value::to_array(ty, [array]), ty.scalar());
    memory::check_room(elements.len() * size_of::<Expr>())?;
    Ok((0..elements.len()).map(|at| Expr::Literal(Value::from_array(&elements, at), ty.scalar())).collect())
}

/// From one type of array to another.
pub fn cast(array: Expr, to: Type, coercion: Coercion, environment: &Environment) -> Expr {
    use Type::{BigInt, Integer, SmallInt, Text, Varchar};
    let array = without_vector(array);
    let from = array.ty();
    let has_same_items = match (from.scalar(), to.scalar()) {
        (SmallInt, Integer) | (SmallInt | Integer, BigInt) => true,
        (from, Text | Varchar(None)) => is_text(from),
        (from, to) => from.unmodified() == to,
    };
    if has_same_items {
        return retyped(array, to);
    }
    let is_explicit = Expr::Literal(Value::Boolean(coercion == Coercion::Explicit), Type::Boolean);
    special(CAST_ELEMENTS, vec![array, is_explicit, zone_for([from, to], environment)], to)
}

/// `value[a][b]..`, of an array or a `jsonb`.
pub fn subscript(value: Expr, mut positions: Vec<Expr>, environment: &Environment) -> Result<Expr> {
    match value.ty() {
        Type::Jsonb => {
            let step = |step: Expr| match step.ty() {
                ty if ty.is_string() || matches!(ty, Type::Unknown | Type::SmallInt | Type::Integer) => {
                    super::cast(step, Type::Text, Coercion::Explicit, environment)
                }
                ty => Err(Error::new(SqlState::DATATYPE_MISMATCH, format!("subscript type {ty} is not supported"))),
            };
            let path = array_of(positions.into_iter().map(step).collect::<Result<_>>()?, Type::Text)?;
            super::call("#>", vec![value, path], environment)
        }
        // No array has so many dimensions.
        Type::Array(element) if positions.len() > 1 => Ok(Expr::Literal(Value::Null, element.ty())),
        Type::Array(element) => {
            let at = position(positions.remove(0), environment)?;
            Ok(special("subscript", vec![without_vector(value), at], element.ty()))
        }
        ty => Err(no_subscripts(ty)),
    }
}

/// `array[from:to]`.
pub fn slice(array: Expr, from: Option<Expr>, to: Option<Expr>, environment: &Environment) -> Result<Expr> {
    let array = without_vector(array);
    let ty = Some(array.ty()).filter(|ty| ty.is_array()).ok_or_else(|| no_subscripts(array.ty()))?;
    let end = |(end, open): (Option<Expr>, _)| end.map_or(Ok(integer(open)), |end| position(end, environment));
    let [from, to] = [(from, 0), (to, i32::MAX)].map(end);
    Ok(special("slice", vec![array, from?, to?], ty))
}

fn no_subscripts(ty: Type) -> Error {
    Error::new(SqlState::DATATYPE_MISMATCH, format!("cannot subscript type {ty} in this way"))
}

fn position(subscript: Expr, environment: &Environment) -> Result<Expr> {
    super::cast(subscript, Type::Integer, Coercion::Assignment, environment)
}

/// The catalog's `int2vector` as a `smallint[]`, or any other value as it is. A vector's subscripts start at zero,
/// but only its type says so.
pub fn without_vector(value: Expr) -> Expr {
    if value.ty() == Type::VECTOR {
        fold_call(special("from_zero", vec![value], Type::VECTOR.unmodified()))
    } else {
        value
    }
}

/// `value operator ANY (array)`, or else `ALL`. None if the operator is no comparison.
pub fn compare_with_elements(
    value: Expr,
    operator: &str,
    array: Expr,
    is_all: bool,
    environment: &Environment,
) -> Option<Result<Expr>> {
    let orders = match comparison_named(operator)? {
        Comparison::Less => 0b100,
        Comparison::LessOrEqual => 0b110,
        Comparison::Equal => 0b010,
        Comparison::NotEqual => 0b101,
        Comparison::GreaterOrEqual => 0b011,
        Comparison::Greater => 0b001,
        Comparison::NotDistinct => return None,
    };
    let bind = || {
        let types = [value.ty(), array.ty().scalar()];
        let ty = operand_type(types[0], types[1]).filter(|&ty| require_order(ty).is_ok());
        let ty = ty.ok_or_else(|| undefined(operator, &types))?.unmodified();
        let one = array_of(vec![implicit(value, ty, environment)?], ty)?;
        let array = implicit(array, one.ty(), environment)?;
        let is_ordering = !matches!(orders, 0b010 | 0b101);
        let [one, array] = if is_ordering { [sortable_letter(one)?, sortable_letter(array)?] } else { [one, array] };
        // ALL holds unless the opposite holds for some element.
        let any = special(
            "any_element",
            vec![one, array, integer(if is_all { !orders & 0b111 } else { orders })],
            Type::Boolean,
        );
        Ok(if is_all { Expr::call(Function::Not, [any], Type::Boolean) } else { any })
    };
    Some(bind())
}
