//! Says with plain joins and aggregates what SQL says with subqueries, DISTINCT and grouping sets.
//!
//! While a query is being built, an expression may read *outer* columns, which no operator below it produces.
//! Joining a subquery to the rows that do produce them removes those references. Nothing here sees SQL's syntax.

mod as_of;
mod distinct;
mod distinct_windows;
mod domain;
mod grouping;
mod letters;
mod nulls;
mod pull;
mod ranking;
mod rollup;
mod sets;
mod sharing;
mod subquery;
pub mod tree;

use std::collections::{HashMap, HashSet};

pub use self::ranking::{Candidates, Rankings, continuous_position};
pub use grouping::is_one_of;
use model::{
    Aggregate, AggregateCall, Column, Expr, Result, SortKey, Type, Value,
    logical::{Bound, Frame, Logical, Names, Window, WindowCall, WindowFunction},
};
pub use nulls::add_required;
pub use sharing::{correlated_recursion, passing};
pub use subquery::{Question, Subquery};

use crate::limits::{MAX_RELATIONS, too_complex};

/// EXPLAIN calls a computed column by its expression, cut short here so that names of names stay readable.
const MAX_NAME_CHARS: usize = 80;

pub type Columns = HashSet<Column>;

/// The parts of a query that belong to no single operator.
#[derive(Clone, Default)]
pub struct Builder {
    pub names: Names,
    shared: Vec<sharing::Shared>,
    recursions: Vec<model::logical::Recursion>,
    relations: usize,
    /// The shared results that were part of an earlier step, and could give other rows if they were computed again.
    spent: Vec<usize>,
    pub scales: HashMap<Column, Scale>,
    /// The texts whose collation is C.
    pub in_c: Columns,
}

/// What the user wrote of a numeric column's scale.
#[derive(Clone, Copy, PartialEq)]
pub enum Scale {
    /// `numeric(p, s)`
    Declared,
}

impl Builder {
    /// Views and subqueries can multiply, so the length of the text does not bound the size of the query.
    pub fn count_relation(&mut self) -> Result<()> {
        self.relations += 1;
        if self.relations > MAX_RELATIONS {
            return Err(too_complex(format!("It has more than {MAX_RELATIONS} tables and subqueries.")));
        }
        Ok(())
    }

    /// A new column with the same name and type.
    pub fn twin(&mut self, column: Column) -> Column {
        let twin = self.names.column(self.names.of(column).to_owned(), column.ty);
        self.note_scale(twin, self.scales.get(&column).copied());
        self.pass_on_collation(&[column.into()], twin);
        twin
    }

    /// Gives `column` the collation of the `values` that it is made from.
    pub fn pass_on_collation(&mut self, values: &[Expr], column: Column) {
        if expression::marks::is_in_c(values, &|read| self.in_c.contains(read)) {
            self.in_c.insert(column);
        }
    }

    pub fn note_scale(&mut self, column: Column, scale: Option<Scale>) {
        match scale {
            Some(scale) => self.scales.insert(column, scale),
            None => self.scales.remove(&column),
        };
    }

    pub fn describe(&self, expr: &Expr) -> String {
        let text = expression::display(expr, &self.names);
        match text.char_indices().nth(MAX_NAME_CHARS) {
            Some((end, _)) => format!("{}...", &text[..end]),
            None => text,
        }
    }

    /// Columns of `plan` that hold `exprs`, added to it where it lacks them.
    pub fn compute(&mut self, plan: &mut Logical, exprs: impl IntoIterator<Item = Expr>) -> Vec<Column> {
        let present = tree::delivered(plan);
        let mut added: Vec<(Column, Expr)> = Vec::new();
        let column_for = |expr: Expr| match (&expr, added.iter().find(|(_, earlier)| *earlier == expr)) {
            (Expr::Column(column), _) if present.contains(column) => *column,
            (_, Some((column, _))) if !expression::is_volatile(&expr) => *column,
            _ => {
                let column = self.names.column(self.describe(&expr), expr.ty());
                self.pass_on_collation(std::slice::from_ref(&expr), column);
                added.push((column, expr));
                column
            }
        };
        let columns = exprs.into_iter().map(column_for).collect();
        *plan = tree::map(tree::take(plan), added);
        columns
    }

    pub fn call(&mut self, function: Aggregate, args: Vec<Column>, name: &str, ty: Type) -> AggregateCall {
        let of = args.first().map_or("*", |arg| self.names.of(*arg));
        let output = self.names.column(format!("{name}({of})"), ty);
        AggregateCall { function, args, order: Vec::new(), output }
    }

    /// Adds a column that ranks or numbers the rows of each partition from one.
    pub fn number(
        &mut self,
        plan: &mut Logical,
        function: WindowFunction,
        partition: Vec<Column>,
        order: Vec<SortKey>,
    ) -> Column {
        let name = if function == WindowFunction::Rank { "rank()" } else { "row_number()" };
        let output = self.names.column(name, Type::BigInt);
        let frame = Frame { start: Bound::Unbounded, end: Bound::Groups(0) };
        let calls = vec![WindowCall { function, args: Vec::new(), frame, output }];
        let window = Window { partition: tree::unique(partition), peer_keys: order.len(), order, calls };
        *plan = Logical::Window { input: Box::new(tree::take(plan)), window };
        output
    }

    /// LIMIT and OFFSET within each group of rows with equal `keys`.
    pub fn limit_each(
        &mut self,
        mut plan: Logical,
        keys: Vec<Column>,
        order: Vec<SortKey>,
        offset: u64,
        count: Option<u64>,
    ) -> Logical {
        use model::Comparison::{Greater, LessOrEqual};
        if keys.is_empty() {
            return Logical::Limit { input: Box::new(plan), order, offset, count };
        }
        let number = Expr::from(self.number(&mut plan, WindowFunction::RowNumber, keys, order));
        let from = (offset > 0).then(|| number.clone().compare(Greater, bigint(offset)));
        let to = count.map(|count| number.compare(LessOrEqual, bigint(offset.saturating_add(count))));
        tree::filter(plan, from.into_iter().chain(to))
    }
}

pub fn bigint(value: u64) -> Expr {
    Expr::Literal(Value::Int(value.try_into().unwrap_or(i64::MAX)), Type::BigInt)
}
