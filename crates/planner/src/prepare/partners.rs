//! Joins that need one partner for each row, and so need not make all pairs.
//!
//! Pairs grow with the square of a key's rows. Both rewrites here first reduce the right side to one row for each key.

use std::collections::HashSet;

use expression::is_volatile;
use itertools::Itertools;
use model::{
    Aggregate, AggregateCall, Column, Comparison, Expr, Function, Type, Value,
    logical::{Bound, Frame, JoinKind, Logical, Source, Window, WindowCall, WindowFunction},
};

use crate::prepare::{
    conditions::{any, hashes_as, is_movable, join_key, reads_only},
    nearest::Firsts,
    repeats::has_cross_product,
    stored::Stored,
    tree::Lowering,
};

/// Trying this many partners costs about what an aggregation costs for a row.
const FEW_PARTNERS: f64 = 16.0;

/// Fewer pairs than this are not worth another operator, which might stand in the way of a point plan.
const FEW_PAIRS: f64 = 50_000.0;

impl Lowering<'_> {
    /// EXISTS with keys and one other comparison needs only the extremes of each key: some `r` is above `l` exactly if the
    /// greatest is, and some differs from `l` exactly if the least or the greatest does. Neither form counts a NULL.
    ///
    /// This is not so for two comparisons, since the extremes of two columns may come from different rows.
    pub fn compare_with_extremes(&mut self, join: &mut Logical) -> Option<()> {
        let Logical::Join { kind: JoinKind::Semi | JoinKind::Anti | JoinKind::Mark(_), left, right, on } = &*join
        else {
            return None;
        };
        let (lefts, rights, conditions) = (left.columns(), right.columns(), on.clone().conjuncts());
        let (mut kept, linking): (Vec<_>, Vec<_>) = conditions.into_iter().partition(|it| reads_only(it, &lefts));
        let keys = linking.iter().filter_map(|it| join_key(it, &lefts, &rights)).collect_vec();
        let other = linking.iter().filter(|it| join_key(it, &lefts, &rights).is_none()).exactly_one().ok()?;
        let Expr::Call { function: Function::Compare(comparison), args, .. } = other else { return None };
        let (ours, comparison, theirs) =
            [(&args[0], *comparison, &args[1]), (&args[1], comparison.mirrored(), &args[0])]
                .into_iter()
                .find(|(ours, _, theirs)| reads_only(ours, &lefts) && reads_only(theirs, &rights))?;
        let extremes: &[Aggregate] = match comparison {
            Comparison::Less | Comparison::LessOrEqual => &[Aggregate::Max],
            Comparison::Greater | Comparison::GreaterOrEqual => &[Aggregate::Min],
            Comparison::NotEqual => &[Aggregate::Min, Aggregate::Max],
            Comparison::Equal | Comparison::NotDistinct => return None,
        };
        // A "char" is not stored in its order.
        (is_movable(other) && !is_volatile(on) && theirs.ty() != Type::Letter).then_some(())?;
        let [left_rows, right_rows] = [left, right].map(|side| self.most_scanned(side));
        let pays = |partners: f64| {
            partners > FEW_PARTNERS
                && (left_rows == 0.0 || left_rows * partners > FEW_PAIRS.max(FEW_PARTNERS * right_rows))
        };
        let partners = self.partners(right, keys.iter().map(|key| key.1));
        (partners.is_none_or(pays) && Firsts::of_anti_join(join).is_none()).then_some(())?;

        let mut named =
            |expr: &Expr| (self.names.column(expression::display(expr, self.names), expr.ty()), expr.clone());
        let exprs = keys.iter().map(|key| key.1).chain([theirs]).map(&mut named).collect_vec();
        let (value, grouped) = (exprs[keys.len()].0, exprs[..keys.len()].iter().map(|it| it.0).collect_vec());
        let call = |&function| {
            let name = format!("{}({})", if function == Aggregate::Min { "min" } else { "max" }, self.names.of(value));
            AggregateCall { function, args: vec![value], order: vec![], output: self.names.column(name, value.ty) }
        };
        let calls = extremes.iter().map(call).collect_vec();
        for (&(ours, _, nulls_match), &key) in keys.iter().zip(&grouped) {
            kept.push(
                ours.clone().compare(if nulls_match { Comparison::NotDistinct } else { Comparison::Equal }, key.into()),
            );
        }
        kept.push(any(calls.iter().map(|call| ours.clone().compare(comparison, call.output.into())).collect()));
        let Logical::Join { right, on, .. } = join else { return None };
        let input = Box::new(Logical::Map { input: Box::new(take(right)), exprs });
        (**right, *on) = (Logical::Aggregate { input, keys: grouped, calls }, Expr::all(kept));
        Some(())
    }

    /// `DELETE .. USING` and `UPDATE .. FROM` keep any one of each row's pairs, by `row_number() <= 1` without an order.
    /// If the joins below can be made to give just one, that window goes. `read` are the columns that are read above.
    pub fn choose_any_partner(&mut self, node: &mut Logical, read: &HashSet<Column>) -> Option<()> {
        let Logical::Filter { input, condition } = node else { return None };
        let Logical::Window { input, window: Window { partition, order, calls, .. } } = &mut **input else {
            return None;
        };
        let [WindowCall { function: WindowFunction::RowNumber, output, .. }] = calls[..] else { return None };
        (order.is_empty() && *condition == is_first(output) && !read.contains(&output)).then_some(())?;
        let mut uses = Uses { ids: partition, deciding: partition.iter().copied().collect(), read: read.clone() };
        self.keep_one_pair(input, &mut uses).then(|| take(input)).map(|input| *node = input)
    }

    /// Drops pairs for which another can stand in. Says whether no row of a table with its id in `uses.ids` then comes twice.
    fn keep_one_pair(&mut self, node: &mut Logical, uses: &mut Uses) -> bool {
        model::interrupt::poll();
        join_in_turn(node);
        match node {
            Logical::Scan { source: Source::Table(table), columns, .. } => {
                columns.iter().filter(|(at, column)| *at >= table.columns.len() && uses.ids.contains(column)).count()
                    == 2
            }
            Logical::Filter { input, condition } if !is_volatile(condition) => {
                uses.deciding.extend(condition.columns());
                self.keep_one_pair(input, uses)
            }
            Logical::Map { input, exprs } if !exprs.iter().any(|it| is_volatile(&it.1)) => {
                for set in [&mut uses.deciding, &mut uses.read] {
                    set.extend(
                        exprs.iter().filter(|it| set.contains(&it.0)).flat_map(|it| it.1.columns()).collect_vec(),
                    );
                }
                self.keep_one_pair(input, uses)
            }
            Logical::Join { kind, left, right, on } if !is_volatile(on) && *kind != JoinKind::Full => {
                let is_in = |set: &HashSet<Column>| right.columns().iter().any(|column| set.contains(column));
                let (decides, is_read) = (is_in(&uses.deciding), is_in(&uses.read));
                uses.deciding.extend(on.columns());
                let has_one = match *kind {
                    JoinKind::Semi | JoinKind::Anti | JoinKind::Mark(_) => true,
                    _ if decides || has_cross_product(right) => false,
                    JoinKind::Inner if !is_read => {
                        *kind = JoinKind::Semi;
                        true
                    }
                    _ => self.keep_one_of_each_key(left, right, on).is_some(),
                };
                self.keep_one_pair(left, uses) && has_one
            }
            _ => false,
        }
    }

    /// If the join has nothing but keys, then a row's partners are all the rows of one key, and any of those will do.
    fn keep_one_of_each_key(&mut self, left: &Logical, right: &mut Logical, on: &Expr) -> Option<()> {
        let (lefts, rights, conditions) = (left.columns(), right.columns(), on.clone().conjuncts());
        let keys = conditions.iter().map(|it| join_key(it, &lefts, &rights)).collect::<Option<Vec<_>>>()?;
        let [left_rows, right_rows] = [left, right].map(|side| self.most_scanned(side));
        let matched = left_rows.min(right_rows * self.partners(left, keys.iter().map(|key| key.0)).unwrap_or(1.0));
        // An expression such as `id % 5` can make many rows of each value of a unique column.
        let least = if keys.iter().all(|key| hashes_as(key.1).is_some()) { 1.0 } else { FEW_PARTNERS };
        let pairs = matched * self.partners(right, keys.iter().map(|key| key.1)).unwrap_or(1.0).max(least);
        // The pairs have the whole rows of the table, and the right side only what is assigned.
        (!keys.is_empty() && pairs > FEW_PAIRS.max(right_rows / 2.0)).then_some(())?;
        let mut exprs = Vec::new();
        let column = |key: &Expr| {
            hashes_as(key).unwrap_or_else(|| {
                exprs.push((self.names.column(expression::display(key, self.names), key.ty()), key.clone()));
                exprs[exprs.len() - 1].0
            })
        };
        let partition = keys.iter().map(|key| key.1).map(column).unique().collect();
        let input = Box::new(Logical::Map { input: Box::new(take(right)), exprs });
        let (output, frame) =
            (self.names.column("row_number", Type::BigInt), Frame { start: Bound::Unbounded, end: Bound::Groups(0) });
        let calls = vec![WindowCall { function: WindowFunction::RowNumber, args: vec![], frame, output }];
        let window = Window { partition, order: vec![], peer_keys: 0, calls };
        let input = Box::new(Logical::Window { input, window });
        *right = Logical::Filter { input, condition: is_first(output) };
        Some(())
    }

    /// How many rows of `side` share the `keys` of one that is picked at random. None if no statistics tell.
    fn partners<'e>(&self, side: &Logical, keys: impl Iterator<Item = &'e Expr>) -> Option<f64> {
        let chance_to_agree = |column: Column| {
            let stored = Stored::of(side, column)?;
            let position = stored.columns.iter().find(|it| it.1 == column)?.0;
            let stats = self.stats.get(&stored.table.id)?.columns.get(position)?;
            Some(stats.frequent.iter().map(|it| it.1 * it.1).sum::<f64>().max(1.0 / stats.distinct.max(1.0)))
        };
        let chance: f64 = keys.flat_map(Expr::columns).unique().map(chance_to_agree).product::<Option<_>>()?;
        Some(self.most_scanned(side)).filter(|&rows| rows > 0.0).map(|rows| (rows * chance).max(1.0))
    }
}

/// What the operators above do with columns.
struct Uses<'a> {
    ids: &'a [Column],
    /// They decide whether a pair is kept, or in which partition.
    deciding: HashSet<Column>,
    read: HashSet<Column>,
}

/// Turns `t JOIN (a CROSS JOIN b)` into `t JOIN a JOIN b`.
fn join_in_turn(join: &mut Logical) -> Option<()> {
    let Logical::Join { kind: JoinKind::Inner, left, right, on } = join else { return None };
    let Logical::Join { kind: JoinKind::Inner, left: first, right: second, on: between } = &mut **right else {
        return None;
    };
    let both = [left.columns(), first.columns()].concat();
    let (now, later): (Vec<_>, Vec<_>) = on.clone().conjuncts().into_iter().partition(|it| reads_only(it, &both));
    // Otherwise `a` would be joined to all of `t`, or could not become a semi join.
    let reads_first = later.iter().flat_map(Expr::columns).any(|column| first.columns().contains(&column));
    (*between == Expr::TRUE && is_movable(on) && !now.is_empty() && !later.is_empty() && !reads_first).then_some(())?;
    let (outer, inner, second) = (Box::new(take(left)), Box::new(take(first)), take(second));
    **left = Logical::Join { kind: JoinKind::Inner, left: outer, right: inner, on: Expr::all(now) };
    (**right, *on) = (second, Expr::all(later));
    Some(())
}

fn is_first(number: Column) -> Expr {
    Expr::from(number).compare(Comparison::LessOrEqual, Expr::Literal(Value::Int(1), Type::BigInt))
}

fn take(node: &mut Logical) -> Logical {
    std::mem::replace(node, Logical::Input { columns: vec![] })
}
