//! What a query means, with no word on where it runs. The binder writes it, and the planner reads it.
//!
//! There are no subqueries here, no grouping sets, no DISTINCT and no set operations but UNION ALL: the binder
//! says all of those with joins and aggregates. Each column is produced by exactly one operator.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Aggregate, AggregateCall, Column, ColumnId, Expr, SortKey, Table, Type, Value};

#[derive(Clone, Debug)]
pub struct Query {
    /// Results that are read more than once and computed once. Each may read earlier ones.
    pub shared: Vec<Logical>,
    /// In the order of their shared results. None lies within another.
    pub recursions: Vec<Recursion>,
    pub root: Logical,
    /// The columns of `root` that make the answer. One may appear twice.
    pub output: Vec<Column>,
    /// The order of the answer. Its columns need not be in `output`.
    pub order: Vec<SortKey>,
    pub names: Names,
}

impl Query {
    pub fn has_barrier(&self) -> bool {
        fn has(node: &Logical) -> bool {
            node.is_barrier() || node.inputs().into_iter().any(has)
        }
        self.shared.iter().chain([&self.root]).any(has)
    }
}

/// Two of `Query::shared` that are computed in rounds, until a round gives no row. Those between them belong to a round.
///
/// Both have columns of the same types. The last is a bigint, which the planner sets to the number of the round.
#[derive(Clone, Debug)]
pub struct Recursion {
    pub name: String,
    /// Its plan is the first round. Its readers get the rows of the latest round.
    pub latest: usize,
    /// Its plan is each further round. Its readers, of which that plan may be one, get the rows of all rounds so far.
    pub all: usize,
    /// The positions of the keys by which outer rows choose where it starts. Each row hands them on to those that follow.
    pub starts: std::ops::Range<usize>,
}

#[derive(Debug, PartialEq)]
pub enum Logical {
    /// `columns` pairs a position in the source with the column that it becomes.
    Scan {
        source: Source,
        alias: String,
        columns: Vec<(usize, Column)>,
    },
    /// Reads `Query::shared[index]`. `columns` pairs a column of that result with the column that it becomes.
    Shared {
        index: usize,
        columns: Vec<(Column, Column)>,
    },
    Values {
        columns: Vec<Column>,
        rows: Vec<Vec<Value>>,
    },
    Series(Series),
    /// The rows that the client sends for a COPY.
    Input {
        columns: Vec<Column>,
    },
    Filter {
        input: Box<Logical>,
        condition: Expr,
    },
    /// Adds columns to those of its input. The expressions read the input only, and not one another.
    Map {
        input: Box<Logical>,
        exprs: Vec<(Column, Expr)>,
    },
    Join {
        kind: JoinKind,
        left: Box<Logical>,
        right: Box<Logical>,
        on: Expr,
    },
    /// Gives the keys, which keep their ids, and the calls' outputs. With no keys it gives exactly one row.
    Aggregate {
        input: Box<Logical>,
        keys: Vec<Column>,
        calls: Vec<AggregateCall>,
    },
    /// Adds the calls' outputs to the columns of its input.
    Window {
        input: Box<Logical>,
        window: Window,
    },
    /// Chooses rows by `order`. It does not promise to deliver them in that order.
    Limit {
        input: Box<Logical>,
        order: Vec<SortKey>,
        offset: u64,
        count: Option<u64>,
    },
    /// UNION ALL. Each input comes with those of its columns that become `columns`, which have the same types.
    Union {
        inputs: Vec<(Logical, Vec<Column>)>,
        columns: Vec<Column>,
    },
    Unnest {
        input: Box<Logical>,
        unnest: Unnest,
    },
}

/// What a scan reads, with all that binding and planning need to know of it. Nodes are sent a `plan::Source`.
#[derive(Clone, Debug, PartialEq)]
pub enum Source {
    Table(Arc<Table>),
    Files(Arc<crate::files::FoundFiles>),
    Changes(Arc<Table>, crate::plan::Changes),
}

impl Source {
    /// What EXPLAIN calls it.
    pub fn name(&self) -> &str {
        match self {
            Self::Table(table) | Self::Changes(table, _) => &table.name,
            Self::Files(files) => &files.name,
        }
    }

    /// Whether the column at this position is known to hold no NULL. "No" is always safe.
    pub fn is_never_null(&self, position: usize) -> bool {
        match self {
            // A row's id comes after the table's own columns.
            Self::Table(table) => table.columns.get(position).is_none_or(|column| column.not_null),
            // Rows of an earlier version may be older than the constraint.
            Self::Changes(table, _) => position >= table.columns.len(),
            Self::Files(_) => false,
        }
    }
}

/// A right join is a left join with its sides exchanged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum JoinKind {
    Inner,
    Left,
    Full,
    /// The left rows that have a match.
    Semi,
    /// The left rows that have none.
    Anti,
    /// Every left row, with this column saying whether it has a match. It is never NULL.
    Mark(Column),
}

/// The integers from `start` to `stop`, both included.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Series {
    pub column: Column,
    pub start: i64,
    pub stop: i64,
    pub step: i64,
}

/// Repeats each row for the members of its sets, which are read side by side. One that ends early gives NULLs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Unnest {
    /// Each pairs a column of the input, which `expression::Members` can read, with the column for its members.
    pub sets: Vec<(Column, Column)>,
    /// Numbers the copies of each row from one.
    pub ordinality: Column,
    /// Whether a row without members is delivered once all the same, with NULL in every new column.
    pub keeps_empty: bool,
    /// A guess at how often a row is repeated.
    pub rows_each: u64,
    /// Whether each row's sets are equally long, and no longer than `rows_each`. Those that nobody reads can then be dropped.
    pub is_regular: bool,
}

impl Unnest {
    pub fn reads(&self) -> Vec<Column> {
        self.sets.iter().map(|&(set, _)| set).collect()
    }

    pub fn outputs(&self) -> Vec<Column> {
        self.sets.iter().map(|&(_, member)| member).chain([self.ordinality]).collect()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Window {
    pub partition: Vec<Column>,
    pub order: Vec<SortKey>,
    /// Rows are peers if they agree in this many of the keys of `order`. The others say which of two peers comes first.
    pub peer_keys: usize,
    pub calls: Vec<WindowCall>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WindowCall {
    pub function: WindowFunction,
    pub args: Vec<Column>,
    pub frame: Frame,
    pub output: Column,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum WindowFunction {
    Aggregate(Aggregate),
    RowNumber,
    Rank,
    DenseRank,
    PercentRank,
    CumeDist,
    Ntile(u64),
    /// The first argument this many rows later (`lead`) or, if negative, earlier (`lag`). Where there is no such
    /// row: the second argument, or else NULL.
    Shift(i64),
    /// The argument in this row of the frame, counted from one.
    NthValue(u64),
    LastValue,
    /// An aggregate over what is left of the frame. This and those below came with `ClusterVersion::V9`.
    Excluding(Aggregate, Exclusion),
    /// The first argument in one of the rows that count. Where there is no such row: the second argument, or else NULL.
    Picking {
        pick: Pick,
        exclusion: Exclusion,
        ignores_nulls: bool,
    },
    /// The different values in the frame. The arguments are the row numbers of the previous and of the next row with the
    /// same value, or zero where there is none. Both are NULL in a row without a value.
    CountDistinct,
}

/// The rows that EXCLUDE takes out of a frame.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Exclusion {
    NoOthers,
    CurrentRow,
    Group,
    Ties,
}

/// As `WindowFunction::Shift`, `NthValue` and `LastValue`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Pick {
    Shift(i64),
    Nth(u64),
    Last,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Frame {
    pub start: Bound,
    pub end: Bound,
}

/// One end of a frame. Distances are negative for PRECEDING.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Bound {
    Unbounded,
    Rows(i64),
    /// Counts groups of peers. `Groups(0)` is also RANGE's CURRENT ROW.
    Groups(i64),
    /// RANGE with a distance: the frame starts at the first row, or ends at the last, whose `key` is not beyond the
    /// current row's `limit`. `key` is the ordering column in the type of `limit`.
    Range {
        key: Column,
        limit: Column,
    },
}

/// Makes a query's columns, and remembers what EXPLAIN calls them.
#[derive(Debug, Default)]
pub struct Names(Vec<String>);

impl Clone for Names {
    fn clone(&self) -> Self {
        Self(crate::interrupt::cloned(&self.0))
    }
}

impl Names {
    pub fn column(&mut self, name: impl Into<String>, ty: Type) -> Column {
        crate::interrupt::poll();
        self.0.push(name.into());
        Column { id: ColumnId(self.0.len() as u32 - 1), ty }
    }

    pub fn rename(&mut self, column: Column, name: String) {
        self.0[column.id.0 as usize] = name;
    }

    pub fn of(&self, column: Column) -> &str {
        &self.0[column.id.0 as usize]
    }
}

impl Clone for Logical {
    fn clone(&self) -> Self {
        let copy = match self {
            Self::Scan { source, alias, columns } => {
                Self::Scan { source: source.clone(), alias: alias.clone(), columns: columns.clone() }
            }
            Self::Shared { index, columns } => Self::Shared { index: *index, columns: columns.clone() },
            Self::Values { columns, rows } => {
                Self::Values { columns: columns.clone(), rows: crate::interrupt::cloned(rows) }
            }
            Self::Series(series) => Self::Series(*series),
            Self::Input { columns } => Self::Input { columns: columns.clone() },
            Self::Filter { input, condition } => Self::Filter { input: input.clone(), condition: condition.clone() },
            Self::Map { input, exprs } => Self::Map { input: input.clone(), exprs: exprs.clone() },
            Self::Join { kind, left, right, on } => {
                Self::Join { kind: *kind, left: left.clone(), right: right.clone(), on: on.clone() }
            }
            Self::Aggregate { input, keys, calls } => {
                Self::Aggregate { input: input.clone(), keys: keys.clone(), calls: calls.clone() }
            }
            Self::Window { input, window } => Self::Window { input: input.clone(), window: window.clone() },
            Self::Limit { input, order, offset, count } => {
                Self::Limit { input: input.clone(), order: order.clone(), offset: *offset, count: *count }
            }
            Self::Unnest { input, unnest } => Self::Unnest { input: input.clone(), unnest: unnest.clone() },
            Self::Union { inputs, columns } => Self::Union { inputs: inputs.clone(), columns: columns.clone() },
        };
        crate::interrupt::poll();
        copy
    }
}

impl Logical {
    /// The same rows, marked as all that a view or a row policy shows. No error may come of computing what is above it for
    /// any other row. It is a limit that leaves out nothing, so whatever does not know of barriers moves nothing across it.
    pub fn behind_barrier(self) -> Self {
        Self::Limit { input: Box::new(self), order: Vec::new(), offset: 0, count: None }
    }

    pub fn is_barrier(&self) -> bool {
        matches!(self, Self::Limit { order, offset: 0, count: None, .. } if order.is_empty())
    }

    /// The columns that it delivers.
    pub fn columns(&self) -> Vec<Column> {
        fn with(mut columns: Vec<Column>, more: impl IntoIterator<Item = Column>) -> Vec<Column> {
            columns.extend(more);
            columns
        }
        crate::interrupt::poll();
        match self {
            Self::Scan { columns, .. } => columns.iter().map(|&(_, column)| column).collect(),
            Self::Shared { columns, .. } => columns.iter().map(|&(_, column)| column).collect(),
            Self::Values { columns, .. } | Self::Input { columns } | Self::Union { columns, .. } => columns.clone(),
            Self::Series(series) => vec![series.column],
            Self::Unnest { input, unnest } => with(input.columns(), unnest.outputs()),
            Self::Filter { input, .. } | Self::Limit { input, .. } => input.columns(),
            Self::Map { input, exprs } => with(input.columns(), exprs.iter().map(|&(column, _)| column)),
            Self::Join { kind: JoinKind::Semi | JoinKind::Anti, left, .. } => left.columns(),
            Self::Join { kind: JoinKind::Mark(mark), left, .. } => with(left.columns(), [*mark]),
            Self::Join { left, right, .. } => with(left.columns(), right.columns()),
            Self::Aggregate { keys, calls, .. } => with(keys.clone(), calls.iter().map(|call| call.output)),
            Self::Window { input, window } => with(input.columns(), window.calls.iter().map(|call| call.output)),
        }
    }

    pub fn inputs_mut(&mut self) -> Vec<&mut Logical> {
        crate::interrupt::poll();
        match self {
            Self::Scan { .. } | Self::Shared { .. } | Self::Values { .. } | Self::Series(_) | Self::Input { .. } => {
                vec![]
            }
            Self::Filter { input, .. }
            | Self::Map { input, .. }
            | Self::Aggregate { input, .. }
            | Self::Window { input, .. }
            | Self::Unnest { input, .. }
            | Self::Limit { input, .. } => vec![input],
            Self::Join { left, right, .. } => vec![left, right],
            Self::Union { inputs, .. } => inputs.iter_mut().map(|(input, _)| input).collect(),
        }
    }

    pub fn inputs(&self) -> Vec<&Logical> {
        crate::interrupt::poll();
        match self {
            Self::Scan { .. } | Self::Shared { .. } | Self::Values { .. } | Self::Series(_) | Self::Input { .. } => {
                vec![]
            }
            Self::Filter { input, .. }
            | Self::Map { input, .. }
            | Self::Aggregate { input, .. }
            | Self::Window { input, .. }
            | Self::Unnest { input, .. }
            | Self::Limit { input, .. } => vec![input],
            Self::Join { left, right, .. } => vec![left, right],
            Self::Union { inputs, .. } => inputs.iter().map(|(input, _)| input).collect(),
        }
    }
}
