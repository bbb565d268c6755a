//! A recursion may end early if every reader of it is under a LIMIT that has its rows.
//!
//! Between the two may stand only operators that treat each row by itself, or UNION ALL, and the LIMIT must take earlier rounds first,
//! or any rows at all. So each round adds to its input, and no later round could change what it keeps.

use std::ops::RangeInclusive;

use model::{
    Column, Expr, SortKey,
    logical::{JoinKind, Logical, Query, Recursion, Window, WindowFunction},
};

use crate::prepare::late::is_repeatable;

/// What one LIMIT still lacks.
pub struct Lack {
    pub rows: u64,
    /// What the latest round adds to its input, with the column of the round's number. None if it keeps each row.
    pub added: Option<(Logical, Column)>,
}

/// One for each reader. None if some reader needs all rows.
pub fn lacks(query: &Query, recursion: &Recursion) -> Option<Vec<Lack>> {
    let mut unvisited = Vec::from_iter(query.shared[recursion.all + 1..].iter().chain([&query.root]));
    let mut lacks = Vec::new();
    while let Some(plan) = unvisited.pop() {
        match plan {
            Logical::Shared { index, .. } if *index == recursion.all => return None,
            _ if let Some(lack) = lack(plan, query, recursion) => lacks.push(lack),
            _ => unvisited.extend(plan.inputs()),
        }
    }
    Some(lacks)
}

fn lack(limit: &Logical, query: &Query, recursion: &Recursion) -> Option<Lack> {
    let Logical::Limit { input, order, offset, count: Some(count) } = limit else { return None };
    if let Logical::Limit { input, order: inner, offset: skipped, count: None } = below_maps(input)
        && inner.starts_with(order)
    {
        let (input, order, count) = (input.clone(), inner.clone(), Some(count.saturating_add(*offset)));
        return lack(&Logical::Limit { input, order, offset: *skipped, count }, query, recursion);
    }
    (reads(input, &(recursion.latest..=recursion.all)) == 1).then_some(())?;
    // A LIMIT of a UNION ALL takes no more from an input than it would from that alone.
    if let Logical::Union { inputs, columns } = below_maps(input) {
        let (side, own) = inputs.iter().find(|(side, _)| reads(side, &(recursion.all..=recursion.all)) == 1)?;
        let in_side =
            |key: &SortKey| Some(SortKey { column: own[columns.iter().position(|&it| it == key.column)?], ..*key });
        let mut order = order.iter().map(in_side).collect::<Option<Vec<_>>>()?;
        order.retain(|key| !is_literal(side, key.column));
        let limit = Logical::Limit { input: Box::new(side.clone()), order, offset: *offset, count: Some(*count) };
        return lack(&limit, query, recursion);
    }
    let mut added = Logical::clone(input);
    let Logical::Shared { index, columns } = reader(&mut added, recursion.all)? else { return None };
    let [all, latest] = [recursion.all, recursion.latest].map(|index| query.shared[index].columns());
    let round = columns.iter().find(|it| Some(&it.0) == all.last())?.1;
    *index = recursion.latest;
    for (source, _) in columns {
        *source = latest[all.iter().position(|it| it == source)?];
    }
    let added = (!keeps_each_row(&added, round)).then_some((added, round));
    // Shared results that come after the recursion are not there yet.
    let is_foreseeable = added.as_ref().is_none_or(|(added, _)| {
        reads(added, &(recursion.all + 1..=usize::MAX)) == 0 && can_be_counted_ahead(added, round, vec![])
    });
    (is_foreseeable && order.first().is_none_or(|key| key.column == round))
        .then_some(Lack { rows: count.saturating_add(*offset), added })
}

fn below_maps(plan: &Logical) -> &Logical {
    if let Logical::Map { input, .. } = plan { below_maps(input) } else { plan }
}

/// `deciding` are the columns on which the number of rows above it depends.
fn can_be_counted_ahead(plan: &Logical, round: Column, mut deciding: Vec<Column>) -> bool {
    let (itself, more) = match plan {
        Logical::Unnest { unnest, .. } => (true, unnest.reads()),
        // One round alone gets other numbers than it does among all.
        Logical::Window { window, .. } => {
            (only_numbers(window, round) && window.calls.iter().all(|it| !deciding.contains(&it.output)), vec![])
        }
        Logical::Filter { condition, .. } | Logical::Join { on: condition, .. } => {
            (is_repeatable(plan), condition.columns())
        }
        Logical::Map { exprs, .. } => {
            let read = exprs.iter().filter(|it| deciding.contains(&it.0)).flat_map(|it| it.1.columns());
            (is_repeatable(plan), read.collect())
        }
        _ => (is_repeatable(plan), vec![]),
    };
    deciding.extend(more);
    itself && plan.inputs().into_iter().all(|input| can_be_counted_ahead(input, round, deciding.clone()))
}

/// Whether it only numbers rows, and no later round could change a row's number.
fn only_numbers(window: &Window, round: Column) -> bool {
    window.calls.iter().all(|call| call.function == WindowFunction::RowNumber)
        && window.order.first().is_none_or(|key| key.column == round)
}

/// How often it reads one of these shared results.
fn reads(plan: &Logical, shared: &RangeInclusive<usize>) -> usize {
    match plan {
        Logical::Shared { index, .. } => usize::from(shared.contains(index)),
        _ => plan.inputs().into_iter().map(|input| reads(input, shared)).sum(),
    }
}

fn is_literal(plan: &Logical, column: Column) -> bool {
    let Logical::Map { input, exprs } = plan else { return false };
    exprs.iter().any(|it| it.0 == column && matches!(it.1, Expr::Literal(..))) || is_literal(input, column)
}

fn reader(plan: &mut Logical, all: usize) -> Option<&mut Logical> {
    let sides = match plan {
        Logical::Shared { index, .. } if *index == all => return Some(plan),
        Logical::Join { kind: JoinKind::Inner, .. } => 2,
        Logical::Join { kind: JoinKind::Full, .. } => 0,
        Logical::Join { .. } | Logical::Filter { .. } | Logical::Map { .. } | Logical::Window { .. } => 1,
        Logical::Unnest { .. } => 1,
        _ => 0,
    };
    plan.inputs_mut().into_iter().take(sides).find_map(|input| reader(input, all))
}

/// Whether each row of the recursion gives at least one, whatever later rounds have.
fn keeps_each_row(plan: &Logical, round: Column) -> bool {
    match plan {
        Logical::Map { input, .. } | Logical::Join { kind: JoinKind::Left | JoinKind::Mark(_), left: input, .. } => {
            keeps_each_row(input, round)
        }
        // A scalar subquery.
        Logical::Join { kind: JoinKind::Inner, left, right, on } if *on == Expr::TRUE => {
            matches!(&**right, Logical::Aggregate { keys, .. } if keys.is_empty()) && keeps_each_row(left, round)
        }
        Logical::Window { input, window } => only_numbers(window, round) && keeps_each_row(input, round),
        Logical::Unnest { input, unnest } => unnest.is_regular && unnest.rows_each > 0 && keeps_each_row(input, round),
        _ => plan.inputs().is_empty(),
    }
}
