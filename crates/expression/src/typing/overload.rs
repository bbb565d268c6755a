//! Chooses among the functions of one name, by the rules of chapter 10 of PostgreSQL's manual.

use model::{Error, Expr, Function, Result, SqlState, Type};

use super::{Coercion, coerce::least_coercion, implicit, is_text, numeric, signature, text, undefined};
use crate::{
    Environment,
    builtins::{self, Builtin},
    decimal,
};

/// Names of PostgreSQL's functions and operators that we lack, in all their forms or in some. A name that ends in `*`
/// stands for all that begin so.
const LACKING: &str = include_str!("lacking.txt");

/// The functions behind PostgreSQL's operators and formats are named for a type and a task, as `int4pl` is.
const INTERNAL_STARTS: &str =
    "bool bpchar bytea date_ float4 float8 int2 int4 int8 interval_ numeric_ text time_ timestamp uuid_";
const INTERNAL_ENDS: &str =
    "abs and cat cmp div eq ge gt in larger le like lt mi mod mul ne not or out pl send shl shr smaller um up";

/// How well a function takes some arguments, so that users' functions and built-in ones can be compared. Greater is better.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Fit {
    /// The arguments that have the very types of their parameters.
    exact: usize,
    fitness: [usize; 6],
    /// Of the strings, `text` is preferred.
    texts: usize,
}

impl Fit {
    /// None if the arguments cannot be passed.
    pub fn of(params: &[Type], args: &[Type]) -> Option<Self> {
        let args = Vec::from_iter(args.iter().map(|arg| arg.unrounded()));
        let exact = args.iter().zip(params).filter(|(arg, param)| arg.unmodified() == param.unmodified()).count();
        let texts = params.iter().filter(|&&param| param == Type::Text).count();
        Some(Self { exact, fitness: fitness("", params, &args)?, texts })
    }

    /// The best among the built-in functions of this name whose parameters have fixed types.
    pub fn of_built_in(name: &str, args: &[Type]) -> Option<Self> {
        builtins::overloads(name).filter_map(|builtin| Self::of(builtin.visible_params(), args)).max()
    }

    pub fn exact_arguments(self) -> usize {
        self.exact
    }
}

pub fn resolve(name: &str, args: Vec<Expr>, environment: &Environment) -> Result<Expr> {
    let types: Vec<_> = args.iter().map(|arg| arg.ty().unrounded()).collect();
    let mut candidates: Vec<_> = builtins::overloads(name)
        .filter_map(|builtin| Some((fitness(name, builtin.visible_params(), &types)?, builtin)))
        .collect();
    candidates.sort_by_key(|&(fitness, ..)| fitness);
    match candidates[..] {
        [.., (second, ..), (best, ..)] if second == best => Err(ambiguous(name, &types)),
        [.., (_, builtin)] => {
            // A numeric with a fixed scale stays in 128 bits, if the function has a form for that and its result fits.
            let fixed = builtin.fixed_form().filter(|_| decimal::shape(types[0]).is_some());
            match fixed.map(|fixed| bind(fixed, args.clone(), environment)).transpose()? {
                Some(call) if call.ty() != Type::LongNumeric => Ok(call),
                _ => bind(builtin, args, environment),
            }
        }
        [] if is_lacking(name) => Err(Error::unsupported(signature(name, &types))),
        [] if name == "timezone" && types.contains(&Type::Time) => Err(Error::unsupported("time with time zone")),
        [] if name == "~~" && types.contains(&Type::Bytea) => Err(Error::unsupported("LIKE on bytea")),
        [] => Err(undefined(name, &types)),
    }
}

pub fn ambiguous(name: &str, types: &[Type]) -> Error {
    let kind = if builtins::is_operator(name) { "operator" } else { "function" };
    Error::new(SqlState::AMBIGUOUS_FUNCTION, format!("{kind} {} is not unique", signature(name, types)))
        .with_hint("You might need to add explicit type casts.")
}

fn is_lacking(name: &str) -> bool {
    let covers = |entry: &str| entry == name || entry.strip_suffix('*').is_some_and(|start| name.starts_with(start));
    let is_internal = INTERNAL_STARTS.split(' ').any(|start| name.starts_with(start))
        && INTERNAL_ENDS.split(' ').any(|end| name.ends_with(end))
        && builtins::overloads(name).next().is_none();
    is_internal || LACKING.split_whitespace().any(covers)
}

/// Greater is better, and an earlier count outweighs all later ones. `None` if the arguments cannot be passed.
fn fitness(name: &str, params: &[Type], args: &[Type]) -> Option<[usize; 6]> {
    let pairs = || args.iter().copied().zip(params.iter().copied());
    if params.len() != args.len() || pairs().any(|(arg, param)| least_coercion(arg, param) != Some(Coercion::Implicit))
    {
        return None;
    }
    let same = |arg: Type, param: Type| {
        arg == param || is_text(arg) && is_text(param) || arg.is_numeric() && param.is_numeric()
    };
    let preferred = |param| matches!(param, Type::Double | Type::TimestampTz);
    let known = || pairs().filter(|&(arg, _)| arg != Type::Unknown);
    let unknown = || pairs().filter(|&(arg, _)| arg == Type::Unknown).map(|(_, param)| param);
    let is_infix = builtins::is_operator(name) && args.len() == 2;
    Some([
        known().filter(|&(arg, param)| same(arg, param)).count(),
        known().filter(|&(arg, param)| !same(arg, param) && preferred(param)).count(),
        unknown().filter(|&param| is_infix && known().any(|(arg, _)| same(arg, param))).count(),
        unknown().filter(|&param| is_text(param)).count(),
        unknown().filter(|&param| preferred(param)).count(),
        unknown().filter(|&param| param == Type::Interval && args.contains(&Type::Time)).count(),
    ])
}

fn bind(builtin: &Builtin, args: Vec<Expr>, environment: &Environment) -> Result<Expr> {
    let pass = |(arg, &param): (Expr, &Type)| match param {
        Type::Numeric(_) => numeric::own(arg, environment),
        Type::Text if is_text(arg.ty()) => Ok(arg),
        _ => implicit(arg, param, environment),
    };
    let mut args = args.into_iter().zip(builtin.params).map(pass).collect::<Result<Vec<_>>>()?;
    if args.len() < builtin.params.len() {
        args.push(text(environment.use_zone()));
    }
    let ty = (builtin.returns)(&args);
    Ok(Expr::call(Function::Builtin(builtin.id()), args, ty))
}
