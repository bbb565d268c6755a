//! An aggregation that a query has several times, as through a view that it names twice, is computed once.
//!
//! Equal operators on one snapshot give the same rows unless something in them is volatile. One of the places must be
//! sure to need all groups. So computing them all raises no new error, and no join's keys could have spared the work.

use expression::is_volatile;
use itertools::Itertools;
use model::{
    AggregateCall, Column, Expr,
    logical::{JoinKind, Logical},
};

use crate::prepare::{conditions::substitute, stars::LEAST_SCANNED_ROWS, stored::same_rows, tree::Lowering};

/// Looking for equal ones is quadratic in their number.
const MOST_AGGREGATIONS: usize = 64;

/// For each column of one plan, that of another.
type Twins = Vec<(Column, Expr)>;

/// An aggregation with keys, by the input to take at each level from the root.
struct Place {
    path: Vec<usize>,
    is_read_whole: bool,
}

impl Lowering<'_> {
    /// Moves the aggregations that `root` has more than once to the end of `shared`, the outer ones first.
    pub fn share_equal_aggregations(&mut self, root: &mut Logical, shared: &mut Vec<Logical>) {
        let mut places = Vec::new();
        find(root, &mut Vec::new(), true, &mut places);
        if !(2..=MOST_AGGREGATIONS).contains(&places.len()) || !self.settings.is_free() {
            return;
        }
        while let Some(at) = places.iter().position(|place| place.is_read_whole) {
            let first = places.remove(at).path;
            let plan = follow(root, &first);
            let twin = |place: &Place| Some((place.path.clone(), same_plan(follow(root, &place.path), plan)?));
            let mut readers = places.iter().filter_map(twin).collect_vec();
            if readers.is_empty() || self.most_scanned(plan) < LEAST_SCANNED_ROWS * self.owners {
                continue;
            }
            // The first reader keeps its columns, so those of the shared result are new.
            let own = plan.columns();
            let columns = own.iter().map(|&it| self.names.column(self.names.of(it).to_owned(), it.ty)).collect_vec();
            let source = |twin: &Expr| columns[own.iter().position(|&it| *twin == it.into()).expect("it is delivered")];
            readers.push((first, own.iter().map(|&it| (it, it.into())).collect()));
            let (index, input) = (shared.len(), plan.clone());
            for (path, twins) in readers {
                places.retain(|place| !place.path.starts_with(&path));
                let reader = path.iter().fold(&mut *root, |node, &at| node.inputs_mut().swap_remove(at));
                let pairs = reader.columns().into_iter().map(|it| (source(&substitute(&it.into(), &twins)), it));
                *reader = Logical::Shared { index, columns: pairs.collect() };
            }
            self.counted_shared.insert(index);
            shared.push(Logical::Union { inputs: vec![(input, own)], columns });
        }
    }
}

fn follow<'a>(root: &'a Logical, path: &[usize]) -> &'a Logical {
    path.iter().fold(root, |node, &at| node.inputs()[at])
}

fn find(node: &Logical, path: &mut Vec<usize>, is_read_whole: bool, places: &mut Vec<Place>) {
    model::interrupt::poll();
    let below = match node {
        Logical::Aggregate { keys, .. } if keys.is_empty() => true,
        Logical::Aggregate { .. } => {
            places.push(Place { path: path.clone(), is_read_whole });
            is_read_whole
        }
        // Without an order, a limit may stop its input early.
        Logical::Limit { order, .. } if order.is_empty() => return,
        Logical::Join { .. } | Logical::Limit { .. } => false,
        _ => is_read_whole,
    };
    for (at, input) in node.inputs().into_iter().enumerate() {
        path.push(at);
        find(input, path, below, places);
        path.pop();
    }
}

/// As `same_rows`, also for joins, aggregations and unions.
fn same_plan(ours: &Logical, theirs: &Logical) -> Option<Twins> {
    model::interrupt::poll();
    let below =
        || ours.inputs().into_iter().zip(theirs.inputs()).map(|(a, b)| same_plan(a, b)).collect::<Option<Vec<_>>>();
    let is_same = |a: &Expr, b: &Expr, twins: &Twins| !is_volatile(a) && substitute(a, twins) == *b;
    let are_same = |a: &[Column], b: &[Column], twins: &Twins| {
        a.len() == b.len() && a.iter().zip(b).all(|(&a, &b)| is_same(&a.into(), &b.into(), twins))
    };
    match (ours, theirs) {
        (Logical::Scan { .. } | Logical::Shared { .. }, _) => same_rows(ours, theirs),
        (Logical::Filter { condition: a, .. }, Logical::Filter { condition: b, .. }) => {
            below()?.pop().filter(|twins| is_same(a, b, twins))
        }
        (Logical::Map { exprs: a, .. }, Logical::Map { exprs: b, .. }) => {
            let twins = below()?.pop()?;
            let twin =
                |(column, a): &(Column, Expr)| Some((*column, b.iter().find(|b| is_same(a, &b.1, &twins))?.0.into()));
            Some([a.iter().map(twin).collect::<Option<_>>()?, twins].concat())
        }
        (Logical::Join { kind, on: a, .. }, Logical::Join { kind: other, on: b, .. }) => {
            let mark = match (*kind, *other) {
                (JoinKind::Mark(a), JoinKind::Mark(b)) => Some((a, b.into())),
                _ => (kind == other).then_some(None)?,
            };
            Some(below()?.into_iter().flatten().chain(mark).collect()).filter(|twins| is_same(a, b, twins))
        }
        (Logical::Aggregate { keys, calls, .. }, Logical::Aggregate { keys: other_keys, calls: others, .. }) => {
            let twins = below()?.pop().filter(|twins| are_same(keys, other_keys, twins))?;
            let twin = |a: &AggregateCall| {
                let is_plain =
                    |b: &&AggregateCall| a.order.is_empty() && b.order.is_empty() && a.output.ty == b.output.ty;
                let found = others
                    .iter()
                    .filter(is_plain)
                    .find(|b| a.function == b.function && are_same(&a.args, &b.args, &twins));
                Some((a.output, found?.output.into()))
            };
            Some([calls.iter().map(twin).collect::<Option<_>>()?, twins].concat())
        }
        (Logical::Union { inputs: a, columns }, Logical::Union { inputs: b, columns: others })
            if a.len() == b.len() =>
        {
            itertools::izip!(a, b, below()?).all(|(a, b, twins)| are_same(&a.1, &b.1, &twins)).then_some(())?;
            Some(columns.iter().zip(others).map(|(&a, &b)| (a, b.into())).collect())
        }
        _ => None,
    }
}
