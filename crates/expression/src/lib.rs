//! Everything about values, with PostgreSQL 15's meaning under the C collation.
#![allow(unused_variables, dead_code, clippy::ptr_arg)]

use arrow::array::{ArrayRef, BooleanArray, RecordBatch};
use model::{Column, Expr, Function, Numeric, Result, Type, Value, logical::Names};

/// `numeric` with no precision. An explicit cast of an integer or a numeric to it keeps the value's own scale.
pub const ANY_NUMERIC: Type = Type::Numeric(Numeric { precision: 38, scale: 18, floating: true });

/// What a statement's expressions may know of their connection.
#[derive(Clone, Debug, Default)]
pub struct Environment {
    /// Microseconds since 1970, UTC.
    pub now: i64,
    pub time_zone: TimeZone,
    pub user: String,
    pub database: String,
}

/// The default is UTC.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct TimeZone(());

impl TimeZone {
    pub fn parse(name: &str) -> Result<Self> {
        todo!()
    }
}

impl std::fmt::Display for TimeZone {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("UTC")
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Coercion {
    Implicit,
    Assignment,
    Explicit,
}

/// Calls a function or an operator by PostgreSQL's own name for it, in lower case.
///
/// Operators: `+ - * / % ^ || = <> != < <= > >= ~ ~* !~ !~* ~~ ~~* !~~ !~~* & | # << >> @ |/ ||/ ^@`, and the words
/// `and`, `or`, `not`, `is null`, `is not null`, `is distinct from`, `is not distinct from`.
/// Special syntax: `extract(field_as_text, x)`, `position(needle, text)`, `substring(text, from [, count])`,
/// `btrim`/`ltrim`/`rtrim(text [, characters])`, `overlay(text, new, from [, count])`, `timezone(zone, x)` for AT TIME ZONE,
/// `x ~~ like_escape(pattern, escape)`, `x ~ similar_to_escape(pattern [, escape])`, and `current_date` and its kin with no
/// arguments. `coalesce`, `nullif`, `greatest` and `least` go through here too.
pub fn call(name: &str, args: Vec<Expr>, environment: &Environment) -> Result<Expr> {
    todo!()
}

/// A quoted literal is `Literal(Text, Unknown)` and is parsed here. Any other expression of type `Unknown`, such as a
/// stand-in for a parameter, is wrapped in a `Function::Cast` to the type that its context wants.
pub fn cast(expr: Expr, to: Type, coercion: Coercion, environment: &Environment) -> Result<Expr> {
    todo!()
}

/// The type of a UNION, CASE or VALUES column. Text if all are unknown.
pub fn common_type(types: &[Type]) -> Result<Type> {
    todo!()
}

/// An integer, bigint or numeric. It may have a sign.
pub fn number_literal(text: &str) -> Result<Expr> {
    todo!()
}

pub fn case(branches: Vec<(Expr, Expr)>, otherwise: Option<Expr>, environment: &Environment) -> Result<Expr> {
    todo!()
}

/// The list may hold any expressions.
pub fn in_list(value: Expr, list: Vec<Expr>, environment: &Environment) -> Result<Expr> {
    todo!()
}

pub fn coalesce(args: Vec<Expr>, environment: &Environment) -> Result<Expr> {
    todo!()
}

/// The output type of `Aggregate::Sum` over a column of this type.
pub fn sum_type(input: Type) -> Result<Type> {
    todo!()
}

/// Finishes `avg` from a sum and a count. The average of reals is taken over doubles: cast them before the sum.
pub fn average(sum: Expr, count: Expr) -> Result<Expr> {
    todo!()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Spread {
    VarianceOfSample,
    VarianceOfPopulation,
    DeviationOfSample,
    DeviationOfPopulation,
}

/// Finishes a variance or a standard deviation from `Aggregate::Moments`. `input` is the type of the user's argument.
pub fn spread(kind: Spread, moments: Expr, input: Type) -> Result<Expr> {
    todo!()
}

pub fn is_volatile(expr: &Expr) -> bool {
    false
}

/// Whether some row could make it raise an error.
pub fn can_fail(expr: &Expr) -> bool {
    true
}

/// Whether a NULL in any argument makes the result NULL.
pub fn is_strict(function: Function) -> bool {
    false
}

/// Computes the constant parts and applies simple identities. A part that would raise an error is left alone.
pub fn fold(expr: Expr) -> Expr {
    expr
}

pub fn display(expr: &Expr, names: &Names) -> String {
    format!("{expr:?}")
}

/// The value of an expression that reads no column.
pub fn evaluate_constant(expr: &Expr) -> Result<Value> {
    todo!()
}

/// An expression that is ready to run. It is `Send + Sync`.
#[derive(Clone)]
pub struct Compiled(());

impl Compiled {
    pub fn new(expr: &Expr, input: &[Column]) -> Result<Self> {
        todo!()
    }
    pub fn evaluate(&self, batch: &RecordBatch) -> Result<ArrayRef> {
        todo!()
    }
    /// The rows for which the condition is true. The result has no nulls.
    pub fn select(&self, batch: &RecordBatch) -> Result<BooleanArray> {
        todo!()
    }
}

/// One representation for equal values, in the same Arrow type, which Arrow orders as PostgreSQL does.
pub fn canonical(array: &ArrayRef) -> ArrayRef {
    array.clone()
}

/// Builds a column from fields in PostgreSQL's text or binary format. A failed append adds nothing.
pub struct ColumnBuilder(());

impl ColumnBuilder {
    pub fn new(ty: Type, time_zone: TimeZone) -> Self {
        todo!()
    }
    pub fn append_null(&mut self) {
        todo!()
    }
    /// Checks UTF-8 itself.
    pub fn append_text(&mut self, field: &[u8]) -> Result<()> {
        todo!()
    }
    pub fn append_binary(&mut self, field: &[u8]) -> Result<()> {
        todo!()
    }
    /// Leaves the builder empty and ready for more.
    pub fn finish(&mut self) -> ArrayRef {
        todo!()
    }
}

/// Appends a column's values to a buffer in PostgreSQL's text or binary format, with no length and no escaping.
pub struct ColumnWriter(());

impl ColumnWriter {
    pub fn new(array: &ArrayRef, ty: Type, time_zone: TimeZone) -> Self {
        todo!()
    }
    pub fn is_null(&self, row: usize) -> bool {
        todo!()
    }
    pub fn write_text(&self, row: usize, out: &mut Vec<u8>) {
        todo!()
    }
    pub fn write_binary(&self, row: usize, out: &mut Vec<u8>) {
        todo!()
    }
}

/// A parameter in text format. A numeric comes back with the precision and scale of its own digits.
pub fn parse_text(field: &[u8], ty: Type, environment: &Environment) -> Result<(Value, Type)> {
    todo!()
}

/// A parameter in binary format. A numeric comes back with the precision and scale of its own digits.
pub fn parse_binary(field: &[u8], ty: Type) -> Result<(Value, Type)> {
    todo!()
}
