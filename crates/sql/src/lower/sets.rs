//! A lateral function that returns a set needs no join: each row is expanded where it is.

use model::{
    Expr,
    logical::{JoinKind, Logical},
};

use super::tree;

/// Whether `right` only computes, filters and expands one row, so that it can do the same to each row of a left side.
pub fn can_follow(kind: JoinKind, right: &Logical, on: &Expr) -> bool {
    let (mut base, mut unnests, mut filters) = (right, 0, 0);
    while let Logical::Filter { input, .. } | Logical::Map { input, .. } | Logical::Unnest { input, .. } = base {
        unnests += usize::from(matches!(base, Logical::Unnest { .. }));
        filters += usize::from(matches!(base, Logical::Filter { .. }));
        base = input;
    }
    // A left join must pad a row whose members all fail a condition, and what is computed from them.
    let pads_by_itself = matches!(right, Logical::Unnest { .. }) && (unnests, filters) == (1, 0) && *on == Expr::TRUE;
    tree::is_unit(base) && unnests > 0 && (kind == JoinKind::Inner || pads_by_itself && computes_only_sets(right))
}

fn computes_only_sets(plan: &Logical) -> bool {
    matches!(plan, Logical::Unnest { input, unnest }
        if !unnest.keeps_empty && input.columns().iter().all(|column| unnest.reads().contains(column)))
}

/// `right`, with the rows of `left` in place of its one row.
pub fn follow(kind: JoinKind, left: Logical, mut right: Logical) -> Logical {
    if let Logical::Unnest { unnest, .. } = &mut right {
        unnest.keeps_empty |= kind == JoinKind::Left;
    }
    let mut base = &mut right;
    while let Logical::Filter { input, .. } | Logical::Map { input, .. } | Logical::Unnest { input, .. } = base {
        base = input;
    }
    *base = left;
    right
}
