//! The cheap way to unnest: lift whatever reads outer columns to the top of the subquery, where it joins.
//!
//! It gives the plans that one would write by hand, but cannot pass every operator. `domain` does the rest.

use model::{
    Column, Comparison, Expr, Function,
    logical::{JoinKind, Logical},
};

use super::{Builder, Columns, tree};
use crate::limits::MAX_INLINED_NODES;

/// For one outer row, a subquery's rows are those of `plan` that meet `conditions`, extended by `exprs`.
pub struct Pulled {
    /// It reads no outer column.
    pub plan: Logical,
    pub conditions: Vec<Expr>,
    /// They read `plan` and outer columns, and not one another.
    pub exprs: Vec<(Column, Expr)>,
}

impl Pulled {
    pub fn plain(plan: Logical) -> Self {
        Self { plan, conditions: Vec::new(), exprs: Vec::new() }
    }

    /// `expr` in terms of `plan` and outer columns.
    pub fn inline(&self, expr: &Expr) -> Expr {
        expr.replace(&mut |part| match part {
            Expr::Column(column) => self.exprs.iter().find(|(own, _)| own == column).map(|(_, expr)| expr.clone()),
            _ => None,
        })
    }

    /// Inlining can double an expression at every level.
    pub fn inline_if_small(&self, expr: &Expr) -> Option<Expr> {
        Some(self.inline(expr)).filter(|inlined| tree::size(inlined) <= tree::size(expr) + MAX_INLINED_NODES)
    }

    /// Two values that must each equal the same outer one equal each other. Without knowing that, `plan` would join
    /// its tables on fewer keys than each outer row does, and could make far more rows.
    pub fn with_implied_equalities(mut self, outer: &Columns) -> Self {
        let inner = tree::delivered(&self.plan);
        let (mut firsts, mut implied) = (Vec::<(Comparison, Expr, Expr)>::new(), Vec::new());
        for (comparison, outside, inside) in self.conditions.iter().filter_map(|part| sides(part, outer, &inner)) {
            let is_local = tree::reads(&inside, &inner) && inside.columns().iter().all(|it| inner.contains(it));
            let is_equality = matches!(comparison, Comparison::Equal | Comparison::NotDistinct);
            if !is_local || !is_equality || expression::can_fail(&inside) {
                continue;
            }
            match firsts.iter().find(|(_, other, first)| *other == outside && first.ty() == inside.ty()) {
                Some((_, _, first)) if *first == inside => {}
                Some((Comparison::Equal, _, first)) => implied.push(first.clone().compare(Comparison::Equal, inside)),
                Some((_, _, first)) => implied.push(first.clone().compare(comparison, inside)),
                None => firsts.push((comparison, outside, inside)),
            }
        }
        self.plan = tree::filter(self.plan, implied);
        self
    }

    fn filter(mut self, condition: &Expr, outer: &Columns) -> Option<Self> {
        let conjuncts = self.inline_if_small(condition)?.conjuncts();
        let (lifted, staying): (Vec<_>, _) = conjuncts.into_iter().partition(|part| tree::reads(part, outer));
        self.plan = tree::filter(self.plan, staying);
        self.conditions.extend(lifted);
        Some(self)
    }
}

impl Builder {
    pub(super) fn pull(&mut self, mut plan: Logical, outer: &Columns) -> Option<Pulled> {
        if !tree::any_expr(&plan, &|expr| tree::reads(expr, outer)) {
            return Some(Pulled::plain(plan));
        }
        if self.as_call(&plan).is_some() {
            return None;
        }
        let needed = tree::mentioned(&mut plan);
        match plan {
            Logical::Filter { input, condition } => self.pull(*input, outer)?.filter(&condition, outer),
            Logical::Map { input, exprs } => {
                let mut pulled = self.pull(*input, outer)?;
                let exprs = exprs.iter().map(|(column, expr)| Some((*column, pulled.inline_if_small(expr)?)));
                // Left below a lifted condition, an expression could fail on a row that no outer row asks for.
                let (lifted, staying): (Vec<_>, _) =
                    exprs.collect::<Option<Vec<_>>>()?.into_iter().partition(|(_, expr)| {
                        tree::reads(expr, outer) || (!pulled.conditions.is_empty() && expression::can_fail(expr))
                    });
                pulled.plan = tree::map(pulled.plan, staying);
                pulled.exprs.extend(lifted);
                Some(pulled)
            }
            Logical::Join { kind: JoinKind::Inner, left, right, on } => {
                let (mut pulled, right) = (self.pull(*left, outer)?, self.pull(*right, outer)?);
                pulled.conditions.extend(right.conditions);
                pulled.exprs.extend(right.exprs);
                let conjuncts = pulled.inline_if_small(&on)?.conjuncts();
                let (lifted, on): (Vec<_>, _) = conjuncts.into_iter().partition(|part| tree::reads(part, outer));
                pulled.plan = tree::join(JoinKind::Inner, pulled.plan, right.plan, on);
                pulled.conditions.extend(lifted);
                Some(pulled)
            }
            // Only the preserved side: a condition lifted from the other would drop rows that it should pad.
            Logical::Join { kind, left, right, on } if kind != JoinKind::Full => {
                let mut pulled = self.pull(*left, outer)?;
                let on = pulled.inline_if_small(&on)?;
                if tree::reads(&on, outer) || tree::any_expr(&right, &|expr| tree::reads(expr, outer)) {
                    return None;
                }
                pulled.plan = tree::join(kind, pulled.plan, *right, [on]);
                Some(pulled)
            }
            // With no keys there is a row even where nothing matches, which a condition above would lose.
            Logical::Aggregate { input, keys, calls } if !keys.is_empty() => {
                let (pulled, more) = self.pull_partitioned(*input, &needed, outer)?;
                let plan = tree::aggregate(pulled.plan, [more, keys].concat(), calls);
                Some(Pulled { plan, conditions: pulled.conditions, exprs: Vec::new() })
            }
            Logical::Window { input, mut window } => {
                let (pulled, more) = self.pull_partitioned(*input, &needed, outer)?;
                window.partition = tree::unique([more, window.partition].concat());
                Some(Pulled { plan: Logical::Window { input: Box::new(pulled.plan), window }, ..pulled })
            }
            Logical::Limit { input, order, offset, count } => {
                let (pulled, keys) = self.pull_partitioned(*input, &needed, outer)?;
                Some(Pulled { plan: self.limit_each(pulled.plan, keys, order, offset, count), ..pulled })
            }
            _ => None,
        }
    }

    /// For an operator that looks at many rows together, and needs these columns of them: also gives keys such that
    /// each outer row asks for one whole group of rows with equal keys. So `b.k = a.k` passes, and `b.k < a.k` not.
    pub(super) fn pull_partitioned(
        &mut self,
        plan: Logical,
        needed: &Columns,
        outer: &Columns,
    ) -> Option<(Pulled, Vec<Column>)> {
        let Pulled { plan, conditions, exprs } = self.pull(plan, outer)?.with_implied_equalities(outer);
        let (wanted, exprs): (Vec<_>, _) = exprs.into_iter().partition(|(column, _)| needed.contains(column));
        // These are computed for all groups, also for those that no outer row asks for.
        if wanted.iter().any(|(_, expr)| tree::reads(expr, outer) || !tree::hazards(expr).is_empty()) {
            return None;
        }
        let inner = tree::delivered(&plan);
        let mut pulled = Pulled { plan: tree::map(plan, wanted), conditions: Vec::new(), exprs };
        let mut keys = Vec::new();
        for condition in conditions {
            if !tree::reads(&condition, &inner) {
                pulled.conditions.push(condition);
                continue;
            }
            let (comparison, outside, inside) = sides(&condition, outer, &inner)?;
            if !matches!(comparison, Comparison::Equal | Comparison::NotDistinct) {
                return None;
            }
            let key = self.compute(&mut pulled.plan, [inside])[0];
            pulled.conditions.push(outside.compare(comparison, key.into()));
            keys.push(key);
        }
        Some((pulled, keys))
    }
}

/// Reads `condition` as a comparison of something that ignores `inner` with something that ignores `outer`.
pub fn sides(condition: &Expr, outer: &Columns, inner: &Columns) -> Option<(Comparison, Expr, Expr)> {
    let Expr::Call { function: Function::Compare(comparison), args, .. } = condition else { return None };
    [(*comparison, &args[0], &args[1]), (comparison.mirrored(), &args[1], &args[0])]
        .into_iter()
        .find(|(_, outside, inside)| !tree::reads(outside, inner) && !tree::reads(inside, outer))
        .map(|(comparison, outside, inside)| (comparison, outside.clone(), inside.clone()))
}
