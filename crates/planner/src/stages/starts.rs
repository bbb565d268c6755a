//! A recursion in a correlated subquery starts only from the keys that outer rows ask for.
//!
//! The binder lets it start from all keys, and joins the outer rows to its result. A key that nobody asks for could then
//! lead into a cycle, or to an error. So its first round is semi-joined with those outer rows, as in the "magic sets" of
//! Datalog. That is legal since each row hands its keys on, and any more keys than are asked for would do as well.

use itertools::{Itertools, izip};
use model::{
    Aggregate::{Count, Max, Min, Sum},
    Column, Comparison, Expr,
    logical::{JoinKind, Logical, Query, Recursion},
};

use crate::prepare::{
    conditions::{is_movable, is_not_null, join_key, substitute},
    late::is_repeatable,
    normalize::normalize,
};

/// Outer rows, and the value that they ask for of each key.
type Asked = (Logical, Vec<Expr>);

pub fn restrict_starts(query: &mut Query) {
    for recursion in query.recursions.clone().iter().filter(|it| !it.starts.is_empty()) {
        let Some(asked) = (Readers { query, recursion }).asked() else { continue };
        let first = &mut query.shared[recursion.latest];
        let keys = first.columns()[recursion.starts.clone()].to_vec();
        let mut fresh = || keys.iter().map(|key| query.names.column("asked", key.ty)).collect_vec();
        let computed = |(rows, values): Asked| {
            let own = fresh();
            (Logical::Map { input: Box::new(rows), exprs: izip!(own.clone(), values).collect() }, own)
        };
        let (inputs, columns) = (asked.into_iter().map(computed).collect(), fresh());
        let same = |(&key, &asked): (&Column, &Column)| Expr::from(key).compare(Comparison::NotDistinct, asked.into());
        let on = Expr::all(izip!(&keys, &columns).map(same));
        let right = Box::new(Logical::Union { inputs, columns });
        *first = Logical::Join { kind: JoinKind::Semi, left: Box::new(first.clone()), right, on };
    }
}

struct Readers<'a> {
    query: &'a Query,
    recursion: &'a Recursion,
}

impl Readers<'_> {
    /// None if some reader may need all keys.
    fn asked(&self) -> Option<Vec<Asked>> {
        let mut asked = Vec::new();
        for plan in self.query.shared[self.recursion.all + 1..].iter().chain([&self.query.root]) {
            // Only once conditions have moved down do the outer rows show a WHERE that follows the subquery.
            self.unjoined(&normalize(plan.clone()), &mut asked)?.is_empty().then_some(())?;
        }
        Some(asked).filter(|asked| !asked.is_empty())
    }

    /// The keys of each reader in `plan` that has not met its outer rows yet. The others add to `asked`.
    fn unjoined(&self, plan: &Logical, asked: &mut Vec<Asked>) -> Option<Vec<Vec<Column>>> {
        if let Logical::Shared { index, columns } = plan
            && *index == self.recursion.all
        {
            let keys = &self.query.shared[*index].columns()[self.recursion.starts.clone()];
            let own = keys.iter().map(|key| Some(columns.iter().find(|it| it.0 == *key)?.1));
            return Some(vec![own.collect::<Option<_>>()?]);
        }
        let mut unjoined = Vec::new();
        for (side, input) in plan.inputs().into_iter().enumerate() {
            for keys in self.unjoined(input, asked)? {
                match self.asked_by(plan, side, &keys) {
                    Some(rows) => asked.push(rows),
                    None => unjoined.push(keeps_apart(plan, side, &keys).then_some(keys)?),
                }
            }
        }
        Some(unjoined)
    }

    /// If `plan` is a join in which a row of this side counts only if its keys equal those of a row of the other.
    fn asked_by(&self, plan: &Logical, side: usize, keys: &[Column]) -> Option<Asked> {
        let Logical::Join { kind, on, .. } = plan else { return None };
        (*kind == JoinKind::Inner || side == 1 && *kind != JoinKind::Full).then_some(())?;
        let (other, conditions) = (plan.inputs()[1 - side], on.clone().conjuncts());
        let (theirs, mut values, mut needed) = (other.columns(), Vec::new(), Vec::new());
        for &key in keys {
            let mut equalities = conditions.iter().filter_map(|condition| join_key(condition, &[key], &theirs));
            let (_, value, nulls_match) = equalities.find(|it| *it.0 == key.into() && is_movable(it.1))?;
            if let (&Expr::Column(column), false) = (value, nulls_match) {
                needed.push(is_not_null(column));
            }
            values.push(expression::retyped(value.clone(), key.ty));
        }
        let rows = self.at_least(other, &values.iter().flat_map(Expr::columns).collect_vec())?;
        Some((Logical::Filter { input: Box::new(rows), condition: Expr::all(needed) }, values))
    }

    /// A plan that can run before the recursion, and has all values that these columns have in `plan`.
    fn at_least(&self, plan: &Logical, columns: &[Column]) -> Option<Logical> {
        self.ahead(plan).or_else(|| match plan {
            Logical::Shared { index, columns: pairs } if self.is_plain(*index) => {
                let (sources, columns): (Vec<_>, _) =
                    pairs.iter().copied().filter(|it| columns.contains(&it.1)).unzip();
                let inputs = vec![(self.at_least(&normalize(self.query.shared[*index].clone()), &sources)?, sources)];
                Some(Logical::Union { inputs, columns })
            }
            Logical::Filter { input, condition }
                if let condition = Expr::all(condition.clone().conjuncts().into_iter().filter(is_movable))
                    && let Some(input) = self.at_least(input, &[columns, &condition.columns()].concat()) =>
            {
                Some(Logical::Filter { input: Box::new(input), condition })
            }
            Logical::Map { input, exprs } => {
                let exprs = exprs.iter().filter(|it| columns.contains(&it.0)).cloned().collect_vec();
                let read = columns.iter().flat_map(|&it| substitute(&it.into(), &exprs).columns()).collect_vec();
                exprs.iter().all(|it| is_movable(&it.1)).then_some(())?;
                Some(Logical::Map { input: Box::new(self.at_least(input, &read)?), exprs })
            }
            // Any other input may have no end.
            Logical::Limit { .. } if !reads_only_tables(plan) => None,
            // The conditions above it would be tested on rows that it hides.
            Logical::Limit { .. } if plan.is_barrier() => None,
            // However it breaks ties, it keeps the same values of the keys that it sorts by.
            Logical::Limit { input, order, .. }
                if columns
                    .iter()
                    .all(|it| order.iter().any(|key| key.column == *it && !it.ty.has_equal_spellings()))
                    && self.ahead(input).is_some() =>
            {
                Some(plan.clone())
            }
            _ => {
                // A side that a join pads lacks those NULLs.
                let unpadded = match plan {
                    Logical::Join { kind: JoinKind::Inner, .. } => 2,
                    Logical::Join { kind: JoinKind::Full, .. } | Logical::Union { .. } => 0,
                    _ => 1,
                };
                let has_them = |input: &&Logical| columns.iter().all(|column| input.columns().contains(column));
                self.at_least(plan.inputs().into_iter().take(unpadded).find(has_them)?, columns)
            }
        })
    }

    /// A copy of `plan`, if that can run before the recursion and gives the same rows twice.
    fn ahead(&self, plan: &Logical) -> Option<Logical> {
        fn can(plan: &Logical, first_unknown: usize) -> bool {
            let itself = match plan {
                Logical::Shared { index, .. } => *index < first_unknown,
                Logical::Union { .. } | Logical::Unnest { .. } => true,
                Logical::Aggregate { keys, calls, .. } => {
                    let mut read = keys.iter().chain(calls.iter().flat_map(|call| &call.args));
                    calls.iter().all(|call| matches!(call.function, Count | Sum | Min | Max))
                        && !read.any(|column| column.ty.has_equal_spellings())
                }
                _ => is_repeatable(plan),
            };
            itself && plan.inputs().into_iter().all(|input| can(input, first_unknown))
        }
        can(plan, self.recursion.latest).then(|| plan.clone())
    }

    fn is_plain(&self, shared: usize) -> bool {
        self.query.recursions.iter().all(|it| !(it.latest..=it.all).contains(&shared))
    }
}

fn reads_only_tables(plan: &Logical) -> bool {
    !matches!(plan, Logical::Shared { .. } | Logical::Series(_) | Logical::Unnest { .. })
        && plan.inputs().into_iter().all(reads_only_tables)
}

/// Whether dropping all rows with some keys from this input only drops the operator's rows with those keys.
fn keeps_apart(plan: &Logical, side: usize, keys: &[Column]) -> bool {
    match plan {
        Logical::Filter { .. } | Logical::Map { .. } | Logical::Unnest { .. } => true,
        Logical::Aggregate { keys: own, .. } => keys.iter().all(|key| own.contains(key)),
        Logical::Window { window, .. } => keys.iter().all(|key| window.partition.contains(key)),
        Logical::Join { kind, .. } => *kind == JoinKind::Inner || side == 0 && *kind != JoinKind::Full,
        _ => false,
    }
}
