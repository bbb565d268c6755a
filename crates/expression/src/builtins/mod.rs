//! The list of functions. A plan names one by a hash of its signature, so their order means nothing.
//!
//! Most are one line: `total!` or `fallible!` with names, the kinds of the arguments and of the result, and what to
//! do for one row. A row with a NULL argument gives NULL.

mod alphabet;
mod arrays;
mod bytes;
mod case;
mod catalog;
mod constraints;
pub mod enums;
mod fields;
mod format;
mod groups;
mod json;
mod json_builders;
mod kinds;
mod like;
mod lookaround;
mod match_length;
mod matcher;
mod math;
mod number_picture;
mod numerics;
mod pattern;
mod periods;
mod picture;
mod polymorphic;
mod reach;
mod read_time;
mod regex;
mod sets;
mod similarity;
mod since;
mod summaries;
mod text;
mod time;
mod try_cast;

use std::{collections::HashMap, sync::LazyLock};

use arrow::array::ArrayRef;
use model::{Error, Expr, Function, FunctionId, Result, SqlState, Type};

pub use self::{
    constraints::{Constraint, checked},
    fields::refuses_infinity,
    format::quote_ident,
    pattern::IN_C_LOCALE,
    polymorphic::{key_bucket, key_range, random},
    regex::Regexes,
    since::{call_since, function_since, spelling_since},
};
use crate::run::Call;

/// Names that no SQL can call, for the functions that only typing inserts.
pub const CAST_IN_ZONE: &str = "cast_in_zone";
pub const MARKED: &str = "marked";
pub const PADDED: &str = "with_padding";
/// Its argument, under another type that has the same bytes.
pub const RETYPED: &str = "retyped";
pub const CAST_ELEMENTS: &str = "cast_elements";
pub const SATURATE: &str = "saturate";
pub const VARIANCE: &str = "variance_from_moments";
pub const PAIR: &str = "pair";
pub const PAIRED_STATISTIC: &str = "statistic_from_comoments";
pub const INTERPOLATE: &str = "interpolate";
pub const EXACT_SPREAD: &str = "spread_from_power_sums";
pub const LONG_SPREAD: &str = "spread_from_long_power_sums";

/// The lists from `FIRST_SPECIAL` on hold the functions that typing chooses itself, and that `special` finds.
const LISTS: [&[Builtin]; 23] = [
    text::ALL,
    case::ALL,
    pattern::ALL,
    bytes::ALL,
    math::ALL,
    numerics::ALL,
    time::ALL,
    fields::ALL,
    picture::ALL,
    json::ALL,
    sets::SPLITTING,
    periods::ALL,
    number_picture::ALL,
    numerics::SCALES,
    picture::OF_INTERVALS,
    similarity::ALL,
    polymorphic::ALL,
    arrays::ALL,
    json_builders::ALL,
    sets::SPECIAL,
    catalog::ALL,
    summaries::ALL,
    try_cast::ALL,
];
const FIRST_SPECIAL: usize = 16;

pub struct Builtin {
    /// Its name, and any other names, with spaces between them.
    names: &'static str,
    /// A `Type::Numeric` stands for any with a fixed scale. A last `Type::Unknown` is the connection's time zone, which typing adds.
    pub params: &'static [Type],
    pub returns: fn(&[Expr]) -> Type,
    pub kernel: fn(&Call) -> Result<ArrayRef>,
    pub can_fail: fn(&[Expr]) -> bool,
    pub strict: bool,
    pub volatile: bool,
}

impl Builtin {
    pub fn name(&self) -> &'static str {
        self.names.split(' ').next().unwrap_or_default()
    }

    /// Such as `lpad(text, integer)`.
    fn signature(&self) -> String {
        let name = |ty: &Type| if let Type::Numeric(_) = ty { "numeric(p, s)".into() } else { ty.to_string() };
        format!("{}({})", self.name(), self.params.iter().map(name).collect::<Vec<_>>().join(", "))
    }

    /// The same function for a first argument that has a fixed scale. SQL cannot tell the two apart.
    pub fn fixed_form(&self) -> Option<&'static Self> {
        let [Type::LongNumeric, others @ ..] = self.params else { return None };
        numerics::ALL.iter().find(|it| it.is_fixed_form() && it.names == self.names && it.params[1..] == *others)
    }

    fn is_fixed_form(&self) -> bool {
        matches!(self.params, [Type::Numeric(_), ..])
    }

    pub fn id(&self) -> FunctionId {
        FunctionId::of(&self.signature())
    }

    pub fn takes_zone(&self) -> bool {
        self.params.last() == Some(&Type::Unknown)
    }

    pub fn visible_params(&self) -> &'static [Type] {
        &self.params[..self.params.len() - usize::from(self.takes_zone())]
    }

    /// One that works on whole arrays.
    const fn new(names: &'static str, params: &'static [Type], kernel: fn(&Call) -> Result<ArrayRef>) -> Self {
        Self { names, params, returns: |args| args[0].ty(), kernel, can_fail: |_| false, strict: true, volatile: false }
    }

    const fn returning(self, returns: fn(&[Expr]) -> Type) -> Self {
        Self { returns, ..self }
    }

    const fn failing(self, can_fail: fn(&[Expr]) -> bool) -> Self {
        Self { can_fail, ..self }
    }

    const fn seeing_nulls(self) -> Self {
        Self { strict: false, ..self }
    }

    const fn volatile(self) -> Self {
        Self { volatile: true, ..self }
    }
}

static BY_ID: LazyLock<HashMap<FunctionId, &Builtin>> = LazyLock::new(|| {
    let mut by_id = HashMap::new();
    for builtin in LISTS.into_iter().flatten() {
        if let Some(other) = by_id.insert(builtin.id(), builtin) {
            panic!("{} and {} have the same id: give one another first name", builtin.signature(), other.signature());
        }
    }
    by_id
});

/// Stands for a function in a plan from a build that has more of them.
static UNKNOWN: Builtin = Builtin::new("unknown", &[], |_| {
    Err(Error::new(SqlState::UNDEFINED_FUNCTION, "the query calls a function that a node's build lacks")
        .with_hint("Run the same build on all nodes."))
})
.failing(|_| true)
.seeing_nulls()
.volatile();

pub fn get(id: FunctionId) -> &'static Builtin {
    BY_ID.get(&id).copied().unwrap_or(&UNKNOWN)
}

/// Of every function that a plan can name.
pub fn function_signatures() -> impl Iterator<Item = String> {
    BY_ID.values().map(|builtin| builtin.signature())
}

fn named_in(list: usize, name: &str) -> impl Iterator<Item = &'static Builtin> {
    LISTS[list].iter().filter(move |builtin| builtin.names.split(' ').any(|known| known == name))
}

pub fn overloads(name: &str) -> impl Iterator<Item = &'static Builtin> {
    (0..FIRST_SPECIAL).flat_map(|list| named_in(list, name)).filter(|builtin| !builtin.is_fixed_form())
}

/// A call of a function whose arguments the caller has typed itself.
pub fn special(name: &str, args: Vec<Expr>, ty: Type) -> Expr {
    let builtin = (FIRST_SPECIAL..LISTS.len())
        .find_map(|list| named_in(list, name).next())
        .expect("typing asks only for functions that exist");
    Expr::call(Function::Builtin(builtin.id()), args, ty)
}

/// Every function and operator, by its first name. One that takes arguments of any type lists no parameters.
pub fn signatures() -> impl Iterator<Item = (&'static str, &'static [Type])> {
    LISTS
        .into_iter()
        .flatten()
        .filter(|builtin| !builtin.is_fixed_form())
        .map(|builtin| (builtin.name(), builtin.visible_params()))
}

pub fn catalog_helper(name: &str) -> Option<&'static Builtin> {
    catalog::ALL.iter().find(|builtin| builtin.name() == name)
}

/// The functions that SQL can call with fixed types. Each has its name, its parameters, its result, and whether it is strict
/// and volatile.
pub fn plain_functions() -> impl Iterator<Item = (&'static str, &'static [Type], Type, bool, bool)> {
    LISTS[..FIRST_SPECIAL].iter().copied().flatten().filter(|builtin| !builtin.is_fixed_form()).flat_map(|builtin| {
        let nulls: Vec<_> = builtin.params.iter().map(|&ty| Expr::Literal(model::Value::Null, ty)).collect();
        let result = (builtin.returns)(&nulls);
        let is_set = |name: &str| name.strip_suffix("_set").is_some_and(crate::is_set_function);
        let names = builtin.names.split(' ').filter(move |name| !is_operator(name) && !is_set(name));
        names.map(move |name| (name, builtin.visible_params(), result, builtin.strict, builtin.volatile))
    })
}

pub fn is_operator(name: &str) -> bool {
    name.starts_with(|c: char| c.is_ascii_punctuation() && c != '_')
}

/// A function of one row, which may return early with an error. A name in brackets is given its compiled pattern.
macro_rules! fallible {
    ($names:literal, $([$regex:ident])? ($($arg:ident: $kind:ident),*) -> $out:ident, $body:expr) => {{
        use $crate::builtins::kinds::{Kind, Output, Push};
        $crate::builtins::Builtin::new($names, &[$(<$kind as Kind>::TYPE),*], |call| {
            let [$($arg),*] = call.args else { return Err(model::Error::internal("wrong number of arguments")) };
            $(let $arg = $crate::builtins::kinds::Input::<$kind>::new($arg);)*
            let mut out = Output::<$out>::new(call);
            $(let $regex = &mut call.regexes.borrow();)?
            let is_long = (false $(|| <$kind as Kind>::TYPE.physical().varies_in_length())*)
                && call.has_long_values()
                $(|| matches!(<$kind as Kind>::TYPE, model::Type::LongNumeric))*;
            let (mut blanks, mut failure) = (0, None);
            for _row in 0..call.rows {
                if is_long {
                    memory::check()?;
                }
                if false $(|| $arg.is_null(_row))* {
                    out.push_null();
                    blanks += 1;
                    continue;
                }
                $(let $arg = $arg.get(_row);)*
                #[allow(clippy::redundant_closure_call, reason = "the body may return early")]
                if let Err(error) = (|| out.push($body))() {
                    failure.get_or_insert_with(|| model::Error::clone(&error));
                    $crate::run::unless_lenient(error)?;
                    out.push_null();
                    blanks += 1;
                }
            }
            // A lenient caller would take the function's own NULLs for failures too.
            let result = out.finish();
            failure.filter(|_| arrow::array::Array::logical_null_count(&result) > blanks).map_or(Ok(result), Err)
        })
        .returning(|_| <$out as Kind>::TYPE)
        .failing(|_| true)
    }};
}

/// A function of one row that has an answer for all arguments.
macro_rules! total {
    ($($definition:tt)*) => {
        $crate::builtins::fallible!($($definition)*).failing(|_| false)
    };
}

/// As `total!`, for a function that is given each argument as an `Option`.
macro_rules! seeing_nulls {
    ($names:literal, ($($arg:ident: $kind:ident),*) -> $out:ident, $body:expr) => {{
        use $crate::builtins::kinds::{Input, Kind, Output, Push};
        $crate::builtins::Builtin::new($names, &[$(<$kind as Kind>::TYPE),*], |call| {
            let [$($arg),*] = call.args else { return Err(model::Error::internal("wrong number of arguments")) };
            $(let $arg = Input::<$kind>::new($arg);)*
            let (mut out, is_long) = (Output::<$out>::new(call), call.has_long_values());
            for row in 0..call.rows {
                if is_long {
                    memory::check()?;
                }
                $(let $arg = $arg.optional(row);)*
                out.push($body)?;
            }
            Ok(out.finish())
        })
        .returning(|_| <$out as Kind>::TYPE)
        .seeing_nulls()
    }};
}

use {fallible, seeing_nulls, total};

#[cfg(test)]
mod tests {
    use super::*;
    use crate::evaluate_constant;

    fn call(signature: &str) -> Result<model::Value> {
        let text = Expr::Literal(model::Value::Text("Ab".into()), Type::Text);
        evaluate_constant(&Expr::call(Function::Builtin(FunctionId::of(signature)), [text], Type::Text))
    }

    #[test]
    fn a_function_is_found_by_its_signature_alone_and_an_unknown_one_is_an_error() {
        assert_eq!(call("upper(text)"), Ok(model::Value::Text("AB".into())));
        assert_eq!(call("lower(text)"), Ok(model::Value::Text("ab".into())));
        assert_eq!(call("of_a_later_build(text)").unwrap_err().state, SqlState::UNDEFINED_FUNCTION);
    }
}
