//! The list of functions. A plan names one by its place in the list.
//!
//! Most are one line: `total!` or `fallible!` with names, the kinds of the arguments and of the result, and what to
//! do for one row. A row with a NULL argument gives NULL.

mod bytes;
mod fields;
mod kinds;
mod math;
mod pattern;
mod picture;
mod polymorphic;
mod text;
mod time;

use arrow::array::ArrayRef;
use model::{Expr, Function, Result, Type};

pub use self::polymorphic::key_bucket;
use crate::run::Call;

/// Names that no SQL can call, for the functions that only typing inserts.
pub const CAST_IN_ZONE: &str = "cast_in_zone";
pub const SATURATE: &str = "saturate";
pub const VARIANCE: &str = "variance_from_moments";

/// The last list holds the functions that take any type, and that `special` finds.
const LISTS: [&[Builtin]; 8] =
    [text::ALL, pattern::ALL, bytes::ALL, math::ALL, time::ALL, fields::ALL, picture::ALL, polymorphic::ALL];

pub struct Builtin {
    /// Its name, and any other names, with spaces between them.
    names: &'static str,
    /// A numeric stands for any numeric. A last `Type::Unknown` is the connection's time zone, which typing adds.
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

/// The high byte of an id says which list, and the low byte where in it.
pub fn get(id: u16) -> &'static Builtin {
    &LISTS[usize::from(id >> 8)][usize::from(id & 255)]
}

fn named_in(list: usize, name: &str) -> impl Iterator<Item = (u16, &'static Builtin)> {
    let named = move |(_, builtin): &(u16, &Builtin)| builtin.names.split(' ').any(|known| known == name);
    ((list as u16) << 8..).zip(LISTS[list]).filter(named)
}

pub fn overloads(name: &str) -> impl Iterator<Item = (u16, &'static Builtin)> {
    (0..LISTS.len() - 1).flat_map(|list| named_in(list, name))
}

/// A call of a function whose arguments the caller has typed itself.
pub fn special(name: &str, args: Vec<Expr>, ty: Type) -> Expr {
    let (id, _) = named_in(LISTS.len() - 1, name).next().expect("typing asks only for functions that exist");
    Expr::call(Function::Builtin(id), args, ty)
}

pub fn is_operator(name: &str) -> bool {
    name.starts_with(|c: char| c.is_ascii_punctuation() && c != '_')
}

/// A function of one row, which may return early with an error.
macro_rules! fallible {
    ($names:literal, ($($arg:ident: $kind:ident),*) -> $out:ident, $body:expr) => {{
        use $crate::builtins::kinds::{Kind, Output, Push};
        $crate::builtins::Builtin::new($names, &[$(<$kind as Kind>::TYPE),*], |call| {
            let [$($arg),*] = call.args else { return Err(model::Error::internal("wrong number of arguments")) };
            $(let $arg = $crate::builtins::kinds::Input::<$kind>::new($arg);)*
            let mut out = Output::<$out>::new(call);
            for _row in 0..call.rows {
                if false $(|| $arg.is_null(_row))* {
                    out.push_null();
                    continue;
                }
                $(let $arg = $arg.get(_row);)*
                out.push($body)?;
            }
            Ok(out.finish())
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

use {fallible, total};
