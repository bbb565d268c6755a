//! Where a column of a query is stored.

use std::collections::HashSet;

use model::{
    Column, Expr, Table,
    logical::{JoinKind, Logical, Source},
};

use crate::prepare::conditions::{canonical, substitute};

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

/// If both are the same table or shared result under the same conditions: `theirs` for each of `ours`' columns.
pub fn same_rows(ours: &Logical, theirs: &Logical) -> Option<Vec<(Column, Expr)>> {
    fn paired<T: PartialEq>(ours: &[(T, Column)], theirs: &[(T, Column)]) -> Vec<(Column, Expr)> {
        let twin = |(at, column): &(T, Column)| Some((*column, theirs.iter().find(|it| it.0 == *at)?.1.into()));
        ours.iter().filter_map(twin).collect()
    }
    match (ours, theirs) {
        (
            Logical::Scan { source: Source::Table(a), columns, .. },
            Logical::Scan { source: Source::Table(b), columns: others, .. },
        ) => (a.id == b.id).then(|| paired(columns, others)),
        (Logical::Shared { index: a, columns }, Logical::Shared { index: b, columns: others }) => {
            (a == b).then(|| paired(columns, others))
        }
        (Logical::Filter { input: a, condition }, Logical::Filter { input: b, condition: other }) => {
            let twins = same_rows(a, b).filter(|_| !expression::is_volatile(condition))?;
            let parts = |it: Expr| it.conjuncts().iter().map(canonical).collect::<HashSet<_>>();
            (parts(substitute(condition, &twins)) == parts(other.clone())).then_some(twins)
        }
        _ => None,
    }
}
