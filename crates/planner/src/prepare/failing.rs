//! Conditions that can fail, such as casts and divisions, run before rows move, and still raise no new error.
//!
//! Such a condition must not raise an error for a row that a join, a grouping or a view would have dropped first. There
//! are two ways to try it early all the same, and journal 2683 compares them.
//!
//! - Mostly no row fails. So the first attempt moves it like any other condition, with its failing parts marked
//!   `OnError::Restart`. If none of those fails, every plan gives the same rows. If one does, the error says nothing of
//!   its row, and the statement starts again in the second way.
//! - A copy marked `OnError::Keep` is moved, which is true for a row that fails. It drops only rows that the condition
//!   would drop. The condition stays where it was written, and raises the error for a row that gets there.
//!
//! Either way fewer rows reach the operators in between. So a condition stays above any that are volatile.

use expression::{can_fail, can_outgrow, is_volatile};
use model::{
    ClusterVersion, Expr, Function, OnError,
    logical::{Logical, Query},
};

use crate::{
    Context, Technique,
    prepare::{
        conditions::{checks_rows, is_movable, join_key, reads_only},
        normalize::{drops_whole_groups, normalize},
    },
};

/// How the conditions of one query are tried early.
pub struct EarlyFilters {
    /// None while some node could not run either way.
    on_error: Option<OnError>,
    /// Within a scan, a condition is estimated from the table's sample. Only a join has use for that.
    has_joins: bool,
    /// Whether a condition could move below something that drops rows.
    drops_rows: bool,
    has_volatile_shared: bool,
    /// Whether a condition has been moved with its overflow unmarked, as `is_movable` allows.
    pub moves_overflow: bool,
    /// Whether a value might pass the node's limit in a row that the query drops.
    pub moves_growth: bool,
    /// Whether one has been marked to restart the statement.
    pub is_used: bool,
}

impl EarlyFilters {
    pub fn new(query: &Query, context: &Context) -> Self {
        let has = |test: &dyn Fn(&Logical) -> bool| query.shared.iter().chain([&query.root]).any(|it| any(it, test));
        let on_error = (context.cluster_version >= ClusterVersion::V6).then_some(if may_restart(query, context) {
            OnError::Restart
        } else {
            OnError::Keep
        });
        let drops_rows = has(&|it| match it {
            Logical::Filter { input, .. } => {
                any(input, &|it| matches!(it, Logical::Filter { .. } | Logical::Shared { .. }))
            }
            _ => matches!(it, Logical::Join { .. } | Logical::Aggregate { .. } | Logical::Window { .. }),
        });
        Self {
            on_error,
            has_joins: has(&|it| matches!(it, Logical::Join { .. })),
            drops_rows,
            has_volatile_shared: query.shared.iter().any(|it| any(it, &|it| has_expr(it, is_volatile))),
            moves_overflow: false,
            moves_growth: drops_rows && on_error == Some(OnError::Restart) && has(&|it| has_expr(it, has_growth)),
            is_used: false,
        }
    }

    /// As `normalize`, and the conditions that can fail move too.
    pub fn normalize(&mut self, node: Logical) -> Logical {
        let mut node = normalize(node);
        let mut has_marked = false;
        if let Some(on_error) = self.on_error {
            self.mark(&mut node, on_error, &mut has_marked);
        }
        if !has_marked {
            return node;
        }
        self.is_used = self.on_error == Some(OnError::Restart);
        drop_hints(&mut node);
        normalize(node)
    }

    /// Says whether `node` has a volatile expression.
    fn mark(&mut self, node: &mut Logical, on_error: OnError, has_marked: &mut bool) -> bool {
        model::interrupt::poll();
        let mut is_below_volatile = matches!(node, Logical::Shared { .. }) && self.has_volatile_shared;
        for input in node.inputs_mut() {
            is_below_volatile |= self.mark(input, on_error, has_marked);
        }
        if let Logical::Filter { condition, .. } | Logical::Join { on: condition, .. } = &*node
            && can_fail(condition)
        {
            let (mut follows_volatile, mut marked) = (is_below_volatile, Vec::new());
            for condition in condition.clone().conjuncts() {
                follows_volatile |= is_volatile(&condition);
                self.moves_overflow |= self.drops_rows && can_fail(&condition) && is_movable(&condition);
                // A subquery's check for a second row has its own early form: `without_row_checks`.
                if follows_volatile
                    || is_movable(&condition)
                    || checks_rows(&condition)
                    || !self.gains(node, &condition, on_error)
                {
                    marked.push(condition);
                    continue;
                }
                *has_marked = true;
                match on_error {
                    OnError::Restart => marked.push(restarting(&condition)),
                    _ => marked.extend([OnError::Keep, OnError::Raise].map(|it| tried(condition.clone(), it))),
                }
            }
            if let Logical::Filter { condition, .. } | Logical::Join { on: condition, .. } = node {
                *condition = Expr::all(marked);
            }
        }
        is_below_volatile || has_expr(node, is_volatile)
    }

    /// Whether a condition of `node` would be better off if it could move.
    fn gains(&self, node: &Logical, condition: &Expr, on_error: OnError) -> bool {
        let restarts = on_error == OnError::Restart;
        let mut input = if let Logical::Filter { input, .. } = node { input } else { node };
        while let Logical::Filter { input: below, .. } = input {
            input = below;
        }
        match input {
            // Even one that stays in its join lets that join be reordered with others.
            Logical::Join { .. } if restarts => true,
            Logical::Join { left, right, .. } => {
                let (lefts, rights) = (left.columns(), right.columns());
                join_key(condition, &lefts, &rights).is_none()
                    && [lefts, rights].iter().any(|it| reads_only(condition, it))
            }
            Logical::Aggregate { keys, .. }
            | Logical::Window { window: model::logical::Window { partition: keys, .. }, .. } => {
                drops_whole_groups(&tried(condition.clone(), OnError::Keep), keys)
            }
            Logical::Shared { .. } => true,
            Logical::Scan { .. } => restarts && self.has_joins,
            _ => false,
        }
    }
}

/// Whether the statement can start again after an error that came too early. A client's rows may be gone by then.
pub fn may_restart(query: &Query, context: &Context) -> bool {
    let reads_client = |plan| any(plan, &|it| matches!(it, Logical::Input { .. }));
    context.settings.uses(Technique::EarlyFilters) && !query.shared.iter().chain([&query.root]).any(reads_client)
}

/// Keeps all that can overflow where it was written, for a statement that is started again after an early error.
///
/// Otherwise a product or a text could grow too large in a row that a join drops.
pub fn pin_overflows(node: &mut Logical) {
    use Function::{Add, Cast, Divide, Multiply, Negate, Subtract};
    let pinned = |expr: &Expr| {
        expr.replace(&mut |part| match part {
            Expr::Call { function: Function::Tried(_), .. } => Some(part.clone()),
            Expr::Call { function: Add | Subtract | Multiply | Divide | Negate | Cast, .. }
                if can_fail(part) && is_movable(part) =>
            {
                Some(tried(part.clone(), OnError::Raise))
            }
            _ if can_outgrow(part) && is_movable(part) => Some(tried(part.clone(), OnError::Raise)),
            _ => None,
        })
    };
    match node {
        Logical::Filter { condition, .. } | Logical::Join { on: condition, .. } => *condition = pinned(condition),
        Logical::Map { exprs, .. } => exprs.iter_mut().for_each(|(_, expr)| *expr = pinned(expr)),
        _ => {}
    }
    node.inputs_mut().into_iter().for_each(pin_overflows);
}

/// Only the operands are marked, so that keys, ranges and alternatives are still seen.
fn restarting(condition: &Expr) -> Expr {
    use Function::{And, Compare, In, IsNull, Not, Or};
    condition.replace(&mut |part| match part {
        Expr::Call { function: And | Or | Not | Compare(_) | In | IsNull, .. } => None,
        _ if is_movable(part) => Some(part.clone()),
        _ => Some(tried(part.clone(), OnError::Restart)),
    })
}

fn tried(expr: Expr, on_error: OnError) -> Expr {
    let ty = expr.ty();
    Expr::call(Function::Tried(on_error), [expr], ty)
}

/// Normalizing adds again those that are still needed.
fn drop_hints(node: &mut Logical) {
    if let Logical::Filter { condition, .. } | Logical::Join { on: condition, .. } = node {
        let conditions = std::mem::replace(condition, Expr::TRUE).conjuncts().into_iter();
        *condition = Expr::all(conditions.filter(|it| !matches!(it, Expr::Call { function: Function::Later, .. })));
    }
    node.inputs_mut().into_iter().for_each(drop_hints);
}

fn any(node: &Logical, test: &dyn Fn(&Logical) -> bool) -> bool {
    test(node) || node.inputs().into_iter().any(|input| any(input, test))
}

fn has_expr(node: &Logical, test: fn(&Expr) -> bool) -> bool {
    match node {
        Logical::Filter { condition, .. } | Logical::Join { on: condition, .. } => test(condition),
        Logical::Map { exprs, .. } => exprs.iter().any(|(_, expr)| test(expr)),
        _ => false,
    }
}

fn has_growth(expr: &Expr) -> bool {
    can_outgrow(expr) || matches!(expr, Expr::Call { args, .. } if args.iter().any(has_growth))
}
