//! Semi joins in place of inner joins, where it does not matter how often a row comes.
//!
//! That is so under IN, EXISTS and DISTINCT, and for minimums and maximums. If such a result reads only one side of a
//! join, the other side can only drop that side's rows or repeat them. A semi join drops the same rows. It tests no
//! pair that the inner join would not, so it raises no new error.

use std::collections::HashSet;

use expression::is_volatile;
use itertools::Itertools;
use model::{
    Aggregate, Column, Expr,
    logical::{JoinKind, Logical},
};

use crate::prepare::{
    conditions::{hashes_as, join_key},
    stored::Stored,
    tree::{Lowering, window_reads},
    unread::drop_unread_join,
};

/// Counts of distinct values are estimates. A column with more than this share of its table's rows may well be a key.
const UNIQUE_SHARE: f64 = 0.9;

impl Lowering<'_> {
    /// `wanted` are the columns that are read above, and `counted` says whether repeated rows matter there.
    pub fn drop_repeats(&mut self, node: &mut Logical, wanted: &[Column], counted: bool) {
        self.visit(node, &mut wanted.iter().copied().collect(), counted);
    }

    /// Each column has one producer, so what one input adds to `read` says nothing of another's columns.
    fn visit(&mut self, node: &mut Logical, read: &mut HashSet<Column>, counted: bool) {
        model::interrupt::poll();
        drop_unread_join(node, read, counted);
        self.count_flags(node);
        self.choose_any_partner(node, read);
        self.compare_with_extremes(node);
        self.send_keys_first(node, read);
        // Each copy of a row draws its own value of a volatile expression.
        match node {
            Logical::Shared { index, .. } => self.counted_shared.extend(counted.then_some(*index)),
            Logical::Filter { input, condition } => {
                read.extend(condition.columns());
                self.visit(input, read, counted || is_volatile(condition));
            }
            Logical::Map { input, exprs } => {
                let used = exprs.iter().filter(|(column, _)| read.contains(column)).map(|it| &it.1).collect_vec();
                read.extend(used.iter().flat_map(|expr| expr.columns()));
                self.visit(input, read, counted || used.into_iter().any(is_volatile));
            }
            Logical::Join { kind, left, right, on } => {
                let is_unread = |side: &Logical| !side.columns().iter().any(|column| read.contains(column));
                let (counted, draws) = (counted || is_volatile(on), is_volatile(on));
                if !counted && *kind == JoinKind::Inner && self.repeats_both_sides(left, right, on) {
                    if is_unread(left) && !is_unread(right) {
                        std::mem::swap(left, right);
                    }
                    if is_unread(right) {
                        *kind = JoinKind::Semi;
                    }
                }
                read.extend(on.columns());
                let only_asks = matches!(kind, JoinKind::Semi | JoinKind::Anti | JoinKind::Mark(_));
                self.visit(left, read, counted);
                self.visit(right, read, if only_asks { draws } else { counted });
            }
            Logical::Aggregate { input, keys, calls } => {
                let used = calls.iter().filter(|call| read.contains(&call.output)).collect_vec();
                read.extend(keys.iter().chain(used.iter().flat_map(|call| &call.args)));
                read.extend(used.iter().flat_map(|call| &call.order).map(|key| key.column));
                self.visit(input, read, used.iter().any(|it| !matches!(it.function, Aggregate::Min | Aggregate::Max)));
            }
            Logical::Window { input, window } => {
                read.extend(window_reads(window));
                self.visit(input, read, true);
            }
            Logical::Unnest { input, unnest } => {
                read.extend(unnest.reads());
                self.visit(input, read, counted);
            }
            Logical::Limit { input, order, .. } => {
                read.extend(order.iter().map(|key| key.column));
                self.visit(input, read, true);
            }
            Logical::Union { inputs, .. } => {
                // An input may be a copy of another part of the query, with the same columns.
                for (input, own) in inputs {
                    self.visit(input, &mut own.iter().copied().collect(), counted);
                }
            }
            Logical::Scan { .. } | Logical::Values { .. } | Logical::Series(_) | Logical::Input { .. } => {}
        }
    }

    /// A semi join is less free to move. That is worth it only for a join that has many rows with one key on each side.
    fn repeats_both_sides(&self, left: &Logical, right: &Logical, on: &Expr) -> bool {
        let is_unique = |side: &Logical, key: &Expr| {
            let column = hashes_as(key)?;
            let stored = Stored::of(side, column)?;
            let (stats, position) =
                (self.stats.get(&stored.table.id)?, stored.columns.iter().find(|it| it.1 == column)?.0);
            (stats.columns.get(position)?.distinct > UNIQUE_SHARE * stats.rows as f64).then_some(())
        };
        let (lefts, rights, conditions) = (left.columns(), right.columns(), on.clone().conjuncts());
        let mut keys = conditions.iter().filter_map(|condition| join_key(condition, &lefts, &rights));
        !conditions.is_empty()
            && ![left, right].into_iter().any(has_cross_product)
            && keys.all(|(a, b, _)| is_unique(left, a).or(is_unique(right, b)).is_none())
    }
}

/// A FROM list may be written in an order that the search must be free to undo.
pub fn has_cross_product(node: &Logical) -> bool {
    matches!(node, Logical::Join { on, .. } if *on == Expr::TRUE || node.inputs().into_iter().any(has_cross_product))
}
