//! How many decimal places a numeric has, where each value carries its own scale.
//!
//! Arrow and Parquet have only decimals of one scale. This chooses it before any value is known. No answer depends on the
//! choice being right, because `as_numeric` refuses a value that does not fit.

use model::{Column, Expr, Function, Type, Value};

use crate::{Long, builtins, decimal};

/// What PostgreSQL gives a quotient between 1e-4 and 1. A larger one has fewer.
const QUOTIENT_PLACES: usize = 20;

/// The scale of a decimal for quotients. It holds those between 1e-8 and 1e14.
const MOST_PLACES: usize = 24;

/// A quotient's factors may add only this many places, or too many of the products would not fit.
const FACTOR_PLACES: usize = 2;

#[derive(Clone, Copy, Default)]
pub struct Places {
    count: usize,
    /// The count is only the usual one, since something was rounded to 16 significant digits.
    is_estimate: bool,
}

impl Places {
    const QUOTIENT: Self = Self { count: QUOTIENT_PLACES, is_estimate: true };

    /// None if nothing is known. `of_column` is asked about columns of `Type::LongNumeric`.
    pub fn of(expr: &Expr, of_column: &impl Fn(Column) -> Option<Self>) -> Option<Self> {
        if let Some(fixed) = decimal::shape(expr.ty()) {
            return Some(Self::exactly(fixed.scale.into()));
        }
        let (function, args) = match expr {
            _ if expr.ty() != Type::LongNumeric => return None,
            Expr::Column(column) => return of_column(*column),
            Expr::Literal(value, _) => return Self::of_value(value),
            Expr::Call { function, args, .. } => (*function, &args[..]),
        };
        let of = |arg| Self::of(arg, of_column);
        let rounded = || Self::most(args.iter().map(of).chain([Some(Self::QUOTIENT)]));
        match function {
            Function::Case => Self::most(args.chunks(2).filter_map(<[_]>::last).map(of)),
            Function::OnlyRow => of(&args[0]),
            Function::Multiply => {
                let (a, b) = (of(&args[0])?, of(&args[1])?);
                Some(Self { count: a.count.checked_add(b.count)?, is_estimate: a.is_estimate || b.is_estimate })
            }
            Function::Divide => rounded(),
            Function::Builtin(id) => match (builtins::get(id).name(), args) {
                ("round" | "trunc" | "floor" | "ceil", [_]) | ("div", _) => Some(Self::exactly(0)),
                ("round" | "trunc", &[_, Expr::Literal(Value::Int(places), _)]) => {
                    Some(Self::exactly(places.try_into().unwrap_or(0)))
                }
                ("abs" | "nullif", _) => of(&args[0]),
                ("greatest" | "least", _) => Self::most(args.iter().map(of)),
                ("sqrt" | "ln" | "log", _) => rounded(),
                // A standard deviation. Variances are too often too large.
                (builtins::EXACT_SPREAD, [_, _, Expr::Literal(Value::Boolean(true), _), _]) => Some(Self::QUOTIENT),
                _ => None,
            },
            _ => Self::most(args.iter().map(of)),
        }
    }

    pub fn of_value(value: &Value) -> Option<Self> {
        match value {
            Value::LongNumeric(bytes) => Long::read(bytes).to_decimal().map(|it| Self::exactly(it.scale.into())),
            _ => Some(Self::default()),
        }
    }

    /// Those of a value that may be any of these, or their sum.
    pub fn most(all: impl IntoIterator<Item = Option<Self>>) -> Option<Self> {
        all.into_iter().try_fold(Self::default(), |a, b| {
            b.map(|b| Self { count: a.count.max(b.count), is_estimate: a.is_estimate || b.is_estimate })
        })
    }

    /// A decimal for such values, if ordinary ones fit in any.
    pub fn decimal(self) -> Option<Type> {
        let scale = match self.is_estimate {
            true => (self.count <= QUOTIENT_PLACES + FACTOR_PLACES).then_some(MOST_PLACES)?,
            false => (self.count <= MOST_PLACES).then_some(self.count)?,
        };
        Some(Type::numeric(decimal::MAX_DIGITS, scale as u8))
    }

    fn exactly(count: usize) -> Self {
        Self { count, is_estimate: false }
    }
}
