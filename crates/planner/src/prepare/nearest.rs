//! As-of lookups: joins of which only each row's first few matches, in some order, can reach the answer.
//!
//! SQL has no word for them. `LATERAL .. ORDER BY t DESC LIMIT 1`, `DISTINCT ON` and `row_number() = 1` all become a
//! rank over the join, and `(SELECT max(t) ..)` an aggregate over it. Those stay as they are. The join is only told
//! which matches it *may* leave out, so it is right however it is distributed and however it spills.

use expression::{access_paths, is_volatile};
use itertools::Itertools;
use model::{
    Aggregate, AggregateCall, Column, Comparison, Expr, Function, SortKey, Value,
    logical::{JoinKind, Logical, Window, WindowFunction},
    plan::{Nearest, TopOfEach},
};

use crate::prepare::{
    conditions::{canonical, equality, rejects_nulls, restriction, substitute},
    stored::same_rows,
    tree::{Kind, LogicalNode, Lowering},
};

/// Of the rows that agree in `partition`, only the first `count` in `order` are wanted, with their ties if `with_ties`.
#[derive(Clone)]
pub struct Firsts {
    partition: Vec<Column>,
    order: Vec<SortKey>,
    count: u64,
    with_ties: bool,
}

impl Firsts {
    /// A rank depends only on the rows before it. So if `conditions` drop the rows beyond some rank, those rows may as
    /// well be missing. This is not so beside any other window function.
    pub fn of_ranks(window: &Window, conditions: &[Expr]) -> Option<Self> {
        use WindowFunction::{DenseRank, Rank, RowNumber};
        window.calls.iter().all(|call| matches!(call.function, RowNumber | Rank | DenseRank)).then_some(())?;
        let limit = |condition| {
            let it = restriction(condition)?;
            let call = window.calls.iter().find(|call| *it.subject == call.output.into())?;
            let &Value::Int(value) = it.values.into_iter().max()? else { return None };
            let count = match it.comparison {
                Comparison::Equal | Comparison::LessOrEqual => value,
                Comparison::Less => value.saturating_sub(1),
                _ => return None,
            };
            (call.function != DenseRank || count <= 1).then_some((count.max(1) as u64, call.function != RowNumber))
        };
        let (count, with_ties) = conditions.iter().filter_map(limit).min()?;
        // The keys after the peers' only choose among ties, which a rank takes together.
        let order = window.order[..if with_ties { window.peer_keys } else { window.order.len() }].to_vec();
        Some(Self { partition: window.partition.clone(), order, count, with_ties })
    }

    /// A group's maximum is that of its first row in descending order.
    pub fn of_extreme(keys: &[Column], calls: &[AggregateCall]) -> Option<Self> {
        let (function, args) = calls.iter().map(|call| (call.function, &call.args)).all_equal_value().ok()?;
        let (Aggregate::Min | Aggregate::Max, &[column]) = (function, &args[..]) else { return None };
        let order = vec![SortKey { column, descending: function == Aggregate::Max, nulls_first: false }];
        Some(Self { partition: keys.to_vec(), order, count: 1, with_ties: false })
    }

    /// `.. AND d.t <= e.t WHERE NOT EXISTS (.. x.t <= e.t AND x.t > d.t)`, where `x` has the same rows as `d`. If every
    /// match of a row `e` passes as an `x` for it, then its last match rules out all earlier ones.
    pub fn of_anti_join(join: &Logical) -> Option<Self> {
        let Logical::Join { kind: JoinKind::Anti, left: pairs, right: rivals, on } = join else { return None };
        let Logical::Join { left, right, on: matches, .. } = &**pairs else { return None };
        let matches = matches.clone().conjuncts().iter().map(canonical).collect_vec();
        let of_side = |searched: &Logical, other: &Logical| {
            let (twins, own) = (same_rows(rivals, searched)?, searched.columns());
            let is_key = |value: &Expr| {
                let is_outer = |it: &Expr| !it.columns().iter().any(|column| own.contains(column));
                let mut equalities = matches.iter().filter_map(equality).filter(|it| !it.2);
                equalities.any(|(a, b, _)| a == value && is_outer(b) || b == value && is_outer(a))
            };
            let mut order = Vec::new();
            for condition in on.clone().conjuncts().iter().map(canonical) {
                let as_match = canonical(&substitute(&condition, &twins));
                if !condition.columns().iter().any(|column| own.contains(column)) {
                    matches.contains(&as_match).then_some(())?;
                    continue;
                }
                // What else it reads of the match must be compared with the same of the rival.
                let Expr::Call { function: Function::Compare(comparison), args, .. } = &as_match else { return None };
                let (&Expr::Column(column), true) = (&args[0], args[0] == args[1]) else { return None };
                let descending = condition.columns().into_iter().collect_array::<2>()?[0] == column;
                match comparison {
                    Comparison::Equal if is_key(&args[0]) => {}
                    Comparison::Less => order.push(SortKey { column, descending, nulls_first: false }),
                    _ => return None,
                }
            }
            // Nothing rules out a match whose value is NULL.
            let is_known = matches!(order[..], [key] if matches.iter().any(|it| rejects_nulls(it, &[key.column])));
            let firsts = Self { partition: other.columns(), order, count: 1, with_ties: true };
            (is_known && firsts.search(pairs, &[]).is_some()).then_some(firsts)
        };
        of_side(right, left).or_else(|| of_side(left, right))
    }

    pub fn top_of_each(&self) -> TopOfEach {
        let Self { partition, order, count, .. } = self.clone();
        TopOfEach { partition, order, count }
    }

    /// The same in terms of the columns that `exprs` are computed from.
    pub fn below(&self, exprs: &[(Column, Expr)]) -> Option<Self> {
        // A volatile expression would be computed for fewer rows.
        (!exprs.iter().any(|(_, expr)| is_volatile(expr))).then_some(())?;
        let source = |column: Column| substitute(&column.into(), exprs);
        let plain = |key: &SortKey| match source(key.column) {
            Expr::Column(column) => Some(SortKey { column, ..*key }),
            _ => None,
        };
        let order = self.order.iter().map_while(plain).collect_vec();
        Some(Self {
            partition: self.partition.iter().flat_map(|&column| source(column).columns()).collect(),
            with_ties: self.with_ties || order.len() < self.order.len(),
            order,
            count: self.count,
        })
    }

    /// `read` are columns by which joins on the way down have dropped or repeated rows.
    fn search(&self, input: &Logical, read: &[Column]) -> Option<Found> {
        match input {
            Logical::Map { input, exprs } if read.is_empty() => self.below(exprs)?.search(input, read),
            Logical::Join { kind: kind @ (JoinKind::Inner | JoinKind::Left), left, right, on } => {
                self.search_join(*kind, [left, right], on, read)
            }
            // A condition that can fail is tested on the same pairs at the end of the join's own.
            Logical::Filter { input, condition }
                if let Logical::Join { kind: JoinKind::Inner, left, right, on } = &**input =>
            {
                self.search_join(JoinKind::Inner, [left, right], &Expr::all([on.clone(), condition.clone()]), read)
            }
            _ => None,
        }
    }

    fn search_join(&self, kind: JoinKind, [left, right]: [&Logical; 2], on: &Expr, read: &[Column]) -> Option<Found> {
        (!is_volatile(on)).then_some(())?;
        let here = |searched: &Logical| self.nearest(&searched.columns(), on, read);
        let read = [read, &on.columns()].concat();
        let is_inner = kind == JoinKind::Inner;
        (here(right).map(|it| Found::Here(it, false)))
            .or_else(|| here(left).filter(|_| is_inner).map(|it| Found::Here(it, true)))
            .or_else(|| self.search(left, &read).map(|_| Found::Below(false)))
            .or_else(|| self.search(right, &read).filter(|_| is_inner).map(|_| Found::Below(true)))
    }

    /// If nothing of the `searched` side decides a pair's partition, then all pairs of one row of the other side are in
    /// the same partitions. A pair that is not among the first of those is not among the first of its partition.
    fn nearest(&self, searched: &[Column], on: &Expr, read: &[Column]) -> Option<Nearest> {
        (!self.partition.iter().chain(read).any(|column| searched.contains(column))).then_some(())?;
        // Keys of the other side are the same in all of these pairs.
        let mut keys = self.order.iter().filter(|key| searched.contains(&key.column));
        let paths = access_paths(on, &|column| searched.contains(&column));
        // Where any match will do, so will the first in the order that the join searches by.
        let any_order = || match &paths.first().filter(|_| self.order.is_empty() && !self.with_ties)?.bounds[..] {
            [bound @ expression::Link { build: Expr::Column(column), .. }] => {
                Some(SortKey { column: *column, descending: !bound.is_lower_bound(), nulls_first: false })
            }
            _ => None,
        };
        let (order, with_ties) = (keys.next().copied().or_else(any_order)?, self.with_ties || keys.next().is_some());
        // The join loses its freedom to be reordered, which pays only where it would find very many matches.
        let is_open = |path: &expression::AccessPath| {
            let reads_order = |bound: &expression::Link| bound.build.columns() == [order.column];
            path.bounds.len() == 1 || path.bounds.iter().any(reads_order)
        };
        paths.iter().any(is_open).then_some(Nearest { order, count: self.count, with_ties })
    }
}

/// Where the as-of join is. The flag says that this join's sides must be exchanged first, after which the searched side
/// is its right one, or the as-of join is in its left one.
enum Found {
    Here(Nearest, bool),
    Below(bool),
}

impl Lowering<'_> {
    /// As `lower`, for an input of which only `firsts` are wanted.
    pub fn lower_firsts(&mut self, input: Logical, wanted: &[Column], firsts: Option<Firsts>) -> LogicalNode {
        match firsts {
            Some(firsts) => self.lower_towards_join(input, wanted, &firsts, &[]),
            None => self.lower(input, wanted),
        }
    }

    fn lower_towards_join(
        &mut self,
        input: Logical,
        wanted: &[Column],
        firsts: &Firsts,
        read: &[Column],
    ) -> LogicalNode {
        let mut columns = input.columns();
        columns.retain(|column| wanted.contains(column));
        let kind = match (firsts.search(&input, read), input) {
            (Some(_), Logical::Map { input, mut exprs }) => {
                let firsts = firsts.below(&exprs);
                exprs.retain(|(column, _)| columns.contains(column));
                let wanted = columns.iter().copied().chain(exprs.iter().flat_map(|it| it.1.columns())).collect_vec();
                Kind::Map(Box::new(self.lower_firsts(*input, &wanted, firsts)), exprs)
            }
            (Some(found), Logical::Join { kind, mut left, mut right, on }) => {
                if let Found::Here(_, true) | Found::Below(true) = found {
                    std::mem::swap(&mut left, &mut right);
                }
                let (read, join) = ([read, &on.columns()].concat(), Logical::Join { kind, left, right, on });
                Kind::Joins(match found {
                    Found::Here(nearest, _) => self.pair(join, &columns, Some(nearest), &mut Self::lower),
                    Found::Below(_) => self.pair(join, &columns, None, &mut |this, left, wanted| {
                        this.lower_towards_join(left, wanted, firsts, &read)
                    }),
                })
            }
            (Some(_), Logical::Filter { mut input, condition }) => {
                if let Logical::Join { on, .. } = &mut *input {
                    *on = Expr::all([on.clone(), condition]);
                }
                return self.lower_towards_join(*input, wanted, firsts, read);
            }
            (_, other) => return self.lower(other, wanted),
        };
        LogicalNode { kind, columns }
    }
}
