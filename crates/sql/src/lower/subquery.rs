//! EXISTS, IN, ANY, scalar subqueries and LATERAL, as joins. `left` is always the rows for which they are evaluated.

use model::{
    Aggregate, AggregateCall, Column, Comparison, Expr, Function, Result, Type,
    logical::{JoinKind, Logical},
};

use super::{
    Builder, Columns, as_of, bigint, nulls,
    pull::{self, Pulled},
    tree,
};

#[derive(Clone)]
pub struct Subquery {
    pub plan: Logical,
    pub question: Question,
}

#[derive(Clone)]
pub enum Question {
    /// This column of the only row, or NULL if there is none.
    Value(Column),
    /// The OR of this condition over all rows. EXISTS asks it of TRUE, and ALL is the negation of an ANY.
    Any(Expr),
}

/// An ANY whose subquery no longer reads the outer row.
enum Probe {
    /// `left` has gained all that the answer needs.
    Answer(Expr),
    /// The OR of `test` over the rows of `plan` that meet `conditions`.
    Rows { plan: Logical, conditions: Vec<Expr>, test: Expr },
}

impl Builder {
    /// The only row's value. The error for two rows is raised by the expression, and so only where it is evaluated.
    pub fn scalar(&mut self, left: &mut Logical, plan: Logical, column: Column) -> Result<Expr> {
        if let Some(row) = self.attach_row(left, &plan)? {
            return Ok(tree::when(Expr::all(row.conditions.clone()), row.inline(&column.into())));
        }
        let needs_check = !as_of::picks_one_row(&plan);
        let (plan, value) = match plan {
            Logical::Map { input, exprs } if !exprs.iter().any(|(_, expr)| expression::is_volatile(expr)) => {
                (*input, Pulled { exprs, ..Pulled::plain(tree::unit()) }.inline(&column.into()))
            }
            plan => (plan, column.into()),
        };
        // Of a single row, the minimum of each column is the row itself.
        let inner = tree::delivered(&plan);
        let read = value.columns().into_iter().filter(|column| inner.contains(column));
        let mut calls: Vec<_> = read.map(|column| self.call(Aggregate::Min, vec![column], "min", column.ty)).collect();
        let value = tree::renamed(&value, &calls.iter().map(|call| (call.args[0], call.output)).collect());
        let count = self.call(Aggregate::Count, Vec::new(), "count", Type::BigInt);
        let rows = Expr::from(count.output);
        calls.push(count);
        let results = self.attach_aggregates(left, plan, calls)?;
        let rows = results.inline(&rows);
        let value = match results.inline(&value) {
            Expr::Column(minimum) if inner.contains(&column) => minimum.into(),
            computed => tree::when(rows.clone().compare(Comparison::Equal, bigint(1)), computed),
        };
        Ok(if needs_check { Expr::call(Function::OnlyRow, [value, rows], column.ty) } else { value })
    }

    /// The value of an ANY. With `null_is_false`, as in a WHERE, it may be false where it should be NULL.
    pub fn any(&mut self, left: &mut Logical, plan: Logical, test: Expr, null_is_false: bool) -> Result<Expr> {
        let (mut plan, conditions, test) = match self.probe(left, plan, test)? {
            Probe::Answer(answer) => return Ok(answer),
            Probe::Rows { plan, conditions, test } => (plan, conditions, test),
        };
        let possible = self.not_false(left, &plan, &conditions, &test);
        if null_is_false || possible == test {
            return Ok(self.mark(left, plan, [conditions, vec![test]].concat()));
        }
        let unknown = match self.unknown_by_counts(left, &mut plan, &conditions, &test)? {
            Some(unknown) => unknown,
            None => {
                let (copy, on) = self.unknown_pairs(&mut plan, &conditions, possible)?;
                self.mark(left, copy, on)
            }
        };
        let found = self.mark(left, plan, [conditions, vec![test]].concat());
        Ok(tree::any([found, null_or_false(unknown)]))
    }

    /// Keeps the rows for which an ANY is true or, if `negated`, false.
    pub fn require(&mut self, mut left: Logical, plan: Logical, test: Expr, negated: bool) -> Result<Logical> {
        let (mut plan, mut on, test) = match self.probe(&mut left, plan, test)? {
            Probe::Answer(answer) => return Ok(tree::filter(left, [if negated { tree::not(answer) } else { answer }])),
            Probe::Rows { plan, conditions, test } => (plan, conditions, test),
        };
        if !negated {
            on.push(test);
            return Ok(tree::join(JoinKind::Semi, left, plan, on));
        }
        let possible = self.not_false(&left, &plan, &on, &test);
        if possible != test
            && let Some(unknown) = self.unknown_by_counts(&mut left, &mut plan, &on, &test)?
        {
            return Ok(tree::join(JoinKind::Anti, tree::filter(left, [tree::not(unknown)]), plan, [test]));
        }
        let is_split = possible.clone().conjuncts().len() > 1 && !on.iter().any(expression::is_volatile);
        if is_split && has_a_null(&possible, &plan).is_some() {
            // Several columns have many patterns of NULLs. Rows without any, the usual ones, need only a hash join.
            let (copy, unknown) = self.unknown_pairs(&mut plan, &on, possible)?;
            on.push(test);
            return Ok(tree::join(JoinKind::Anti, tree::join(JoinKind::Anti, left, plan, on), copy, unknown));
        }
        on.push(possible);
        Ok(tree::join(JoinKind::Anti, left, plan, on))
    }

    /// A copy of `plan`, and conditions that a pair with it meets if its test is NULL, and does not if that is false.
    fn unknown_pairs(&mut self, plan: &mut Logical, on: &[Expr], possible: Expr) -> Result<(Logical, Vec<Expr>)> {
        self.make_rereadable(plan)?;
        let (copy, renaming) = self.copy(plan)?;
        let on = on.iter().cloned().chain(has_a_null(&possible, plan)).chain([possible]);
        Ok((copy, on.map(|part| tree::renamed(&part, &renaming)).collect()))
    }

    /// An inner or left join whose right side may read the columns of its left.
    pub fn lateral(&mut self, kind: JoinKind, mut left: Logical, right: Logical, on: Expr) -> Result<Logical> {
        let outer = outer_columns(&left, &right);
        if outer.is_empty() {
            return Ok(tree::join(kind, left, right, [on]));
        }
        // The WHERE that turns a FROM list into joins comes later: its cross product must not become the domain.
        if let (JoinKind::Inner, Some(side)) = (kind, crossed_side(&mut left, &outer)) {
            *side = self.lateral(kind, tree::take(side), right, Expr::TRUE)?;
            return Ok(tree::filter(left, [on]));
        }
        if super::sets::can_follow(kind, &right, &on) {
            return Ok(tree::filter(super::sets::follow(kind, left, right), [on]));
        }
        let mut pulled = match self.attach_row(&mut left, &right)? {
            Some(row) => row,
            None => self.unnest(&mut left, right)?,
        };
        let on = Expr::all(pulled.conditions.iter().cloned().chain([pulled.inline(&on)]));
        if kind == JoinKind::Inner {
            return Ok(tree::map(tree::join(kind, left, pulled.plan, [on]), pulled.exprs));
        }
        // Expressions that were lifted above a left join must be NULL for the rows that it pads.
        let (plan, matched) = if tree::is_unit(&pulled.plan) {
            (left, on)
        } else if pulled.exprs.is_empty() {
            return Ok(tree::join(kind, left, pulled.plan, [on]));
        } else {
            let matched = self.compute(&mut pulled.plan, [Expr::TRUE])[0];
            (tree::join(kind, left, pulled.plan, [on]), matched.into())
        };
        let exprs = pulled.exprs.into_iter().map(|(column, expr)| (column, tree::when(matched.clone(), expr)));
        Ok(tree::map(plan, exprs.collect()))
    }

    fn unnest(&mut self, left: &mut Logical, plan: Logical) -> Result<Pulled> {
        let outer = outer_columns(left, &plan);
        if outer.is_empty() {
            return Ok(Pulled::plain(plan));
        }
        let read = outer.iter().copied().collect();
        if !tree::is_volatile(&plan)
            && let Some(pulled) = self.pull(plan.clone(), &read)
        {
            return Ok(pulled.with_implied_equalities(&read));
        }
        Ok(self.over_domain(left, plan, outer)?.0)
    }

    /// If `plan` is filters and maps over something that always has one row, joins that row to `left`.
    fn attach_row(&mut self, left: &mut Logical, plan: &Logical) -> Result<Option<Pulled>> {
        let (mut base, mut above) = (plan, Vec::new());
        while let Logical::Filter { input, .. } | Logical::Map { input, .. } = base {
            above.push(base);
            base = input;
        }
        let one_row = tree::is_unit(base) || matches!(base, Logical::Aggregate { keys, .. } if keys.is_empty());
        if !one_row || above.iter().flat_map(|operator| tree::exprs(operator)).any(expression::is_volatile) {
            return Ok(None);
        }
        let mut row = Pulled::plain(tree::unit());
        for operator in above.into_iter().rev() {
            let inlined = tree::exprs(operator).into_iter().map(|expr| row.inline_if_small(expr));
            let Some(inlined) = inlined.collect::<Option<Vec<_>>>() else { return Ok(None) };
            match operator {
                Logical::Map { exprs, .. } => row.exprs.extend(exprs.iter().map(|(column, _)| *column).zip(inlined)),
                _ => row.conditions.extend(inlined),
            }
        }
        if let Logical::Aggregate { input, calls, .. } = base {
            let results = self.attach_aggregates(left, (**input).clone(), calls.clone())?;
            for expr in row.conditions.iter_mut().chain(row.exprs.iter_mut().map(|(_, expr)| expr)) {
                *expr = results.inline(expr);
            }
            row.exprs.extend(results.exprs);
        }
        Ok(Some(row))
    }

    /// Joins to `left` an aggregation with no keys. The result's expressions give the calls' outputs.
    fn attach_aggregates(
        &mut self,
        left: &mut Logical,
        input: Logical,
        mut calls: Vec<AggregateCall>,
    ) -> Result<Pulled> {
        let outer = outer_columns(left, &input);
        let needed = calls.iter_mut().flat_map(tree::call_columns_mut).map(|column| *column).collect();
        let pulled = (outer.is_empty() || !tree::is_volatile(&input))
            .then(|| self.pull_partitioned(input.clone(), &needed, &outer.iter().copied().collect()));
        let (pulled, keys) = match pulled.flatten() {
            Some(found) => found,
            None => self.over_domain(left, input, outer)?,
        };
        let kind = if pulled.conditions.is_empty() { JoinKind::Inner } else { JoinKind::Left };
        let mut exprs = Vec::new();
        for call in &mut calls {
            let joined = self.twin(call.output);
            let zero = kind == JoinKind::Left && nulls::is_count(call.function);
            let value = if zero { tree::or_else(joined.into(), bigint(0)) } else { joined.into() };
            exprs.push((std::mem::replace(&mut call.output, joined), value));
        }
        if !calls.is_empty() {
            *left = tree::join(kind, tree::take(left), tree::aggregate(pulled.plan, keys, calls), pulled.conditions);
        }
        Ok(Pulled { exprs, ..Pulled::plain(tree::unit()) })
    }

    fn probe(&mut self, left: &mut Logical, plan: Logical, test: Expr) -> Result<Probe> {
        let plan = without_needless_top(plan, &test);
        if let Some(row) = self.attach_row(left, &plan)? {
            return Ok(Probe::Answer(tree::choose(Expr::all(row.conditions.clone()), row.inline(&test), Expr::FALSE)));
        }
        let pulled = self.unnest(left, plan)?;
        let test = pulled.inline(&test);
        let Pulled { mut plan, conditions, .. } = pulled;
        let inner = tree::delivered(&plan);
        if !conditions.iter().chain([&test]).any(|part| tree::reads(part, &inner)) {
            plan = tree::first_row(plan);
        } else if conditions.is_empty()
            && let Some((comparison, value, member)) = pull::sides(&test, &tree::delivered(left), &inner)
            && !matches!(comparison, Comparison::Equal | Comparison::NotDistinct)
        {
            return Ok(Probe::Answer(self.any_by_extremes(left, plan, comparison, value, member)));
        }
        Ok(Probe::Rows { plan, conditions, test })
    }

    /// `x < ANY (s)` is `x < max(s)`, which spares comparing every row with every other.
    fn any_by_extremes(
        &mut self,
        left: &mut Logical,
        mut plan: Logical,
        comparison: Comparison,
        value: Expr,
        member: Expr,
    ) -> Expr {
        let member = self.compute(&mut plan, [member])[0];
        let extremes = match comparison {
            Comparison::Less | Comparison::LessOrEqual => &[(Aggregate::Max, "max")][..],
            Comparison::Greater | Comparison::GreaterOrEqual => &[(Aggregate::Min, "min")],
            _ => &[(Aggregate::Min, "min"), (Aggregate::Max, "max")],
        };
        let mut calls: Vec<_> =
            extremes.iter().map(|(function, name)| self.call(*function, vec![member], name, member.ty)).collect();
        let mut answers: Vec<_> =
            calls.iter().map(|call| value.clone().compare(comparison, call.output.into())).collect();
        let (has_rows, has_null) = self.count_nulls(member, &mut calls);
        answers.push(null_or_false(has_null));
        *left = tree::join(JoinKind::Inner, tree::take(left), tree::aggregate(plan, Vec::new(), calls), []);
        tree::choose(has_rows, tree::any(answers), Expr::FALSE)
    }

    /// For an uncorrelated `x IN (s)` that finds no match: the condition under which it is NULL rather than false.
    /// Two counts settle that for all rows, and so the search for a match can stay a hash join.
    fn unknown_by_counts(
        &mut self,
        left: &mut Logical,
        plan: &mut Logical,
        conditions: &[Expr],
        test: &Expr,
    ) -> Result<Option<Expr>> {
        let sides = pull::sides(test, &tree::delivered(left), &tree::delivered(plan));
        let (Some((Comparison::Equal, value, member)), []) = (sides, conditions) else { return Ok(None) };
        self.make_rereadable(plan)?;
        let (mut copy, renaming) = self.copy(plan)?;
        let member = self.compute(&mut copy, [tree::renamed(&member, &renaming)])[0];
        let mut calls = Vec::new();
        let (has_rows, has_null) = self.count_nulls(member, &mut calls);
        *left = tree::join(JoinKind::Inner, tree::take(left), tree::aggregate(copy, Vec::new(), calls), []);
        Ok(Some(tree::any([has_null, Expr::all([has_rows, tree::is_null(value)])])))
    }

    /// Adds the calls that tell whether there are rows, and whether `member` is NULL in any.
    fn count_nulls(&mut self, member: Column, calls: &mut Vec<AggregateCall>) -> (Expr, Expr) {
        let counts = [Vec::new(), vec![member]].map(|args| self.call(Aggregate::Count, args, "count", Type::BigInt));
        let [rows, values] = [&counts[0], &counts[1]].map(|call| Expr::from(call.output));
        calls.extend(counts);
        (rows.clone().compare(Comparison::Greater, bigint(0)), rows.compare(Comparison::Greater, values))
    }

    /// `test IS NOT FALSE`. Those of its equalities that cannot be NULL stay as they are, fit to be join keys.
    fn not_false(&self, left: &Logical, plan: &Logical, conditions: &[Expr], test: &Expr) -> Expr {
        let mut known: Columns = self.never_null(left);
        known.extend(self.never_null(plan));
        conditions.iter().for_each(|condition| nulls::add_required(condition, &mut known));
        let loosen = |part| if nulls::is_never_null(&part, &known) { part } else { tree::or_else(part, Expr::TRUE) };
        Expr::all(test.clone().conjuncts().into_iter().map(loosen))
    }

    fn mark(&mut self, left: &mut Logical, plan: Logical, on: Vec<Expr>) -> Expr {
        let mark = self.names.column("matched", Type::Boolean);
        *left = tree::join(JoinKind::Mark(mark), tree::take(left), plan, on);
        mark.into()
    }
}

/// Whether an operand is NULL in any of the comparisons that `not_false` has loosened. None if it has loosened something
/// else, or if computing the operands apart could fail or give other values.
fn has_a_null(possible: &Expr, plan: &Logical) -> Option<Expr> {
    let mut operands = Vec::new();
    for part in possible.clone().conjuncts() {
        let Expr::Call { function: Function::Coalesce, args, .. } = part else { continue };
        let Expr::Call { function: Function::Compare(_), args, .. } = &args[0] else { return None };
        operands.extend(args.iter().cloned().map(tree::is_null));
    }
    let is_safe = !operands.is_empty() && !expression::is_volatile(possible) && !expression::can_fail(possible);
    // IS TRUE keeps each side's part in one piece, which the join then computes once for each row.
    let inner = tree::delivered(plan);
    let sides: [Vec<_>; 2] = operands.into_iter().partition::<Vec<_>, _>(|it| tree::reads(it, &inner)).into();
    let sides =
        sides.into_iter().filter(|side| !side.is_empty()).map(|side| tree::or_else(tree::any(side), Expr::FALSE));
    is_safe.then(|| tree::any(sides))
}

/// The columns of `left` that `plan` reads.
fn outer_columns(left: &Logical, plan: &Logical) -> Vec<Column> {
    let delivered = tree::delivered(left);
    tree::outer_columns(plan).into_iter().filter(|column| delivered.contains(column)).collect()
}

/// If `plan` is a cross product, the side that has all of `columns`.
fn crossed_side<'p>(plan: &'p mut Logical, columns: &[Column]) -> Option<&'p mut Logical> {
    let Logical::Join { kind: JoinKind::Inner, left, right, on: Expr::Literal(..) } = plan else { return None };
    [&mut **left, right].into_iter().find(|side| columns.iter().all(|column| side.columns().contains(column)))
}

fn null_or_false(is_null: Expr) -> Expr {
    tree::choose(is_null, tree::null(Type::Boolean), Expr::FALSE)
}

/// Removes what cannot change whether some row passes `test`, such as the `SELECT DISTINCT 1 .. LIMIT 1` of an EXISTS.
fn without_needless_top(plan: Logical, test: &Expr) -> Logical {
    let read = test.columns();
    let ignores_rows = !tree::reads(test, &tree::delivered(&plan));
    match plan {
        Logical::Map { input, exprs } if exprs.iter().all(|(column, _)| !read.contains(column)) => {
            without_needless_top(*input, test)
        }
        Logical::Aggregate { input, keys, calls }
            if !keys.is_empty() && calls.iter().all(|call| !read.contains(&call.output)) =>
        {
            without_needless_top(*input, test)
        }
        Logical::Limit { input, offset: 0, count, .. } if ignores_rows && count != Some(0) => {
            without_needless_top(*input, test)
        }
        plan => plan,
    }
}
