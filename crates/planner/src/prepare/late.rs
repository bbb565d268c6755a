//! Wide columns last: a top-N over joins can find its sort keys first, and then fetch only the rows that have them.

use expression::is_volatile;
use itertools::Itertools;
use model::{
    Column, Comparison, Expr, SortKey,
    logical::{JoinKind, Logical, Names},
};

use crate::prepare::stored::Stored;

/// Beyond this many rows, finding them twice is unlikely to pay for planning the joins three times.
const MAX_ROWS: u64 = 100_000;

/// Another input for a LIMIT that keeps the first `count` rows of `input`: those rows of `input` whose sort key is
/// among the first `count`. Keys need not be unique, since the LIMIT still chooses among the ties.
///
/// The joins run twice: on all rows, with nothing but their keys, and with all columns, on few rows. The search
/// decides whether that is cheaper.
pub fn keys_first(input: &Logical, order: &[SortKey], count: u64, names: &mut Names) -> Option<Logical> {
    let keys = order.iter().map(|key| key.column).unique().collect_vec();
    match input {
        Logical::Map { input, exprs } if !exprs.iter().any(|(column, _)| keys.contains(column)) => {
            Some(Logical::Map { input: Box::new(keys_first(input, order, count, names)?), exprs: exprs.clone() })
        }
        Logical::Join { .. } if !keys.is_empty() && count <= MAX_ROWS && gives_the_same_rows_twice(input) => {
            let first =
                Logical::Limit { input: Box::new(input.clone()), order: order.to_vec(), offset: 0, count: Some(count) };
            let found = keys.iter().map(|&key| names.column(format!("top {}", names.of(key)), key.ty)).collect_vec();
            // Only a plain equality lets the join tell the scan which rows it wants.
            let same = |(&key, &found): (&Column, &Column)| {
                let is_plain = Stored::of(input, key).is_some_and(|it| !it.may_be_null);
                Expr::from(key)
                    .compare(if is_plain { Comparison::Equal } else { Comparison::NotDistinct }, found.into())
            };
            let on = Expr::all(keys.iter().zip(&found).map(same));
            // A union of one input hides the copy's columns, which have the ids of the original's.
            let right = Box::new(Logical::Union { inputs: vec![(first, keys)], columns: found });
            Some(Logical::Join { kind: JoinKind::Semi, left: Box::new(input.clone()), right, on })
        }
        _ => None,
    }
}

pub fn gives_the_same_rows_twice(node: &Logical) -> bool {
    is_repeatable(node) && node.inputs().into_iter().all(gives_the_same_rows_twice)
}

/// Whether it gives the same rows twice if its inputs do.
pub fn is_repeatable(node: &Logical) -> bool {
    match node {
        Logical::Filter { condition, .. } | Logical::Join { on: condition, .. } => !is_volatile(condition),
        Logical::Map { exprs, .. } => !exprs.iter().any(|(_, expr)| is_volatile(expr)),
        Logical::Scan { .. } | Logical::Shared { .. } | Logical::Values { .. } | Logical::Series(_) => true,
        _ => false,
    }
}
