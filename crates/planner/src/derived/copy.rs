//! A copy in the place of a scan.

use std::collections::HashSet;

use itertools::Itertools;
use model::{
    Column, Expr,
    derived::{Available, Definition, Layout, Relation},
    logical::{Logical, Names, Query},
};

use super::{
    algebra::{Algebra, Binding, filter},
    block::table_scan,
};
use crate::prepare::{
    conditions::{canonical, is_movable, substitute},
    tree::window_reads,
};

/// A scan of a table, with the filter above it if there is one.
pub struct Selection<'a> {
    pub table: &'a std::sync::Arc<model::Table>,
    /// Each of the scan's columns, and what a definition calls it.
    columns: Vec<(Column, Column)>,
    conditions: Vec<Expr>,
    /// What the rest of the query reads of it.
    delivered: Vec<Column>,
}

impl<'a> Selection<'a> {
    /// `node` is a part of `query`.
    pub fn of(node: &'a Logical, query: &Query) -> Option<Self> {
        let ((table, columns), conditions) = match node {
            Logical::Filter { input, condition } => (table_scan(input)?, condition.clone().conjuncts()),
            _ => (table_scan(node)?, vec![]),
        };
        let mut read = query.output.iter().copied().chain(query.order.iter().map(|key| key.column)).collect();
        query.shared.iter().chain([&query.root]).for_each(|tree| note_reads(tree, node, &mut read));
        Some(Self {
            table,
            columns: columns.iter().map(|&(at, column)| (column, Definition::column(0, at, column.ty))).collect(),
            delivered: columns.iter().map(|it| it.1).filter(|column| read.contains(column)).collect(),
            conditions,
        })
    }

    /// The copy that holds no more than it needs.
    pub fn definition(&self) -> Definition {
        let (stored, rest): (Vec<_>, Vec<_>) = self.conditions.iter().partition(|it| is_movable(it));
        let needed = self.delivered.iter().copied().chain(rest.into_iter().flat_map(Expr::columns)).unique();
        Definition {
            relations: vec![Relation { table: self.table.id, attachment: None }],
            conditions: stored.into_iter().map(|it| self.defined(it)).sorted_by_cached_key(model::encode).collect(),
            keys: needed.map(|it| self.defined(&it.into())).collect(),
            measures: vec![],
            layout: Layout::Replicated,
            order: vec![],
            narrow: vec![],
        }
    }

    /// The same rows from a copy, if it has them all and every column that is needed.
    pub fn rewrite(&self, Available { definition, table, lag }: &Available, names: &mut Names) -> Option<Logical> {
        (definition.is_copy() && definition.bases() == [self.table.id]).then_some(())?;
        let asked = self.conditions.iter().map(|it| self.defined(it)).collect_vec();
        definition.conditions.iter().all(|it| asked.contains(it)).then_some(())?;
        let rest = self.conditions.iter().zip(&asked).filter(|it| !definition.conditions.contains(it.1));
        let rest = rest.map(|it| it.0.clone()).collect_vec();
        let mut algebra = Algebra { definition, bases: std::slice::from_ref(self.table), names };
        let mut columns = algebra.columns();
        for needed in self.delivered.iter().copied().chain(rest.iter().flat_map(Expr::columns)) {
            let defined = self.defined(&needed.into());
            columns[definition.keys.iter().position(|key| *key == defined)?] = needed;
        }
        Some(filter(algebra.current_copy(table, lag, columns), rest))
    }

    pub fn defined(&self, expr: &Expr) -> Expr {
        let renames: Binding = self.columns.iter().map(|&(own, defined)| (own, defined.into())).collect();
        canonical(&substitute(expr, &renames))
    }
}

/// Each column has one producer, so it is needed if any operator but `skipped` reads it.
fn note_reads(node: &Logical, skipped: &Logical, read: &mut HashSet<Column>) {
    match node {
        _ if std::ptr::eq(node, skipped) => return,
        Logical::Filter { condition, .. } | Logical::Join { on: condition, .. } => read.extend(condition.columns()),
        Logical::Map { exprs, .. } => read.extend(exprs.iter().flat_map(|it| it.1.columns())),
        Logical::Aggregate { keys, calls, .. } => {
            read.extend(keys.iter().chain(calls.iter().flat_map(|call| &call.args)));
            read.extend(calls.iter().flat_map(|call| &call.order).map(|key| key.column));
        }
        Logical::Window { window, .. } => read.extend(window_reads(window)),
        Logical::Unnest { unnest, .. } => read.extend(unnest.reads()),
        Logical::Limit { order, .. } => read.extend(order.iter().map(|key| key.column)),
        Logical::Union { inputs, .. } => read.extend(inputs.iter().flat_map(|it| &it.1)),
        Logical::Shared { columns, .. } => read.extend(columns.iter().map(|it| it.0)),
        Logical::Scan { .. } | Logical::Values { .. } | Logical::Series(_) | Logical::Input { .. } => {}
    }
    node.inputs().into_iter().for_each(|input| note_reads(input, skipped, read));
}
