//! Where a column of a query is stored.

use model::{
    Column, Expr, Table,
    logical::{JoinKind, Logical, Source},
};

/// The scan of a table from which a column comes unchanged.
pub struct Stored<'a> {
    pub table: &'a Table,
    pub columns: &'a [(usize, Column)],
    /// The conditions right above the scan.
    pub filter: Vec<Expr>,
    /// The table allows it, or an outer join may pad the column on its way.
    pub may_be_null: bool,
}

impl<'a> Stored<'a> {
    pub fn of(node: &'a Logical, column: Column) -> Option<Self> {
        let padded = |source: Self, pads: bool| Self { may_be_null: source.may_be_null || pads, ..source };
        match node {
            Logical::Scan { source: Source::Table(table), columns, .. } => {
                let &(position, _) = columns.iter().find(|it| it.1 == column)?;
                let may_be_null = !table.columns.get(position)?.not_null;
                Some(Self { table, columns, filter: vec![], may_be_null })
            }
            Logical::Filter { input, condition } if matches!(**input, Logical::Scan { .. }) => {
                Some(Self { filter: condition.clone().conjuncts(), ..Self::of(input, column)? })
            }
            Logical::Join { kind, left, right, .. } => match Self::of(left, column) {
                Some(source) => Some(padded(source, *kind == JoinKind::Full)),
                None => Some(padded(Self::of(right, column)?, *kind != JoinKind::Inner)),
            },
            Logical::Filter { input, .. }
            | Logical::Map { input, .. }
            | Logical::Aggregate { input, .. }
            | Logical::Window { input, .. }
            | Logical::Limit { input, .. } => Self::of(input, column),
            _ => None,
        }
    }
}
