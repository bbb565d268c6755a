//! A LIMIT with no order takes the sides of a UNION ALL in turn, as PostgreSQL does.
//!
//! A stage holds the first rows of one side, and the next side is planned only if those were too few. So no later side
//! takes the place of an earlier one, and one that is not needed can neither fail nor take time.

use std::sync::Arc;

use expression::{can_fail, is_volatile};
use itertools::Itertools;
use model::{Column, Expr, SortKey, Type, Value, logical::Logical};

use crate::{
    costing::cost::STAGE_BYTES,
    prepare::tree::{Limit, Lowering, Turn, Turns},
    search::{
        Search,
        candidate::{Candidate, Choices, Origin},
    },
    stages::learned::Learned,
};

/// The rows of sides that share a turn are sorted by their side. For more than these, a stage costs less than that sort.
const MOST_SORTED_ROWS: f64 = 10_000.0;

/// How many sides `input` has. Operators that treat each row by itself may stand above their union.
pub fn count_sides(input: &Logical) -> usize {
    match input {
        Logical::Filter { .. } | Logical::Map { .. } | Logical::Unnest { .. } | Logical::Union { .. } => {
            input.inputs().into_iter().map(count_sides).sum()
        }
        _ => 1,
    }
}

/// Each has the columns of `input`.
fn sides(mut input: Logical) -> Vec<Logical> {
    match &mut input {
        Logical::Union { inputs, columns } => {
            let columns = &*columns;
            let of = |(input, own): (Logical, Vec<Column>)| {
                let alone = move |side| Logical::Union { inputs: vec![(side, own.clone())], columns: columns.clone() };
                sides(input).into_iter().map(alone)
            };
            inputs.drain(..).flat_map(of).collect()
        }
        Logical::Filter { input: below, .. }
        | Logical::Map { input: below, .. }
        | Logical::Unnest { input: below, .. } => {
            let below = std::mem::replace(&mut **below, Logical::Input { columns: vec![] });
            let over = |side| {
                let mut copy = input.clone();
                *copy.inputs_mut()[0] = side;
                copy
            };
            sides(below).into_iter().map(over).collect()
        }
        _ => vec![input],
    }
}

impl Lowering<'_> {
    /// Scans that will probably all be needed share a turn, so that a lookup in a view of many tables takes one stage.
    pub fn turns(&mut self, input: Logical, offset: u64, count: Option<u64>, columns: &[Column]) -> Turns {
        let first = count.map(|count| count.saturating_add(offset));
        let wanted = first.map_or(f64::INFINITY, |first| first as f64);
        let (mut groups, mut rows_of_last) = (Vec::<Vec<Logical>>::new(), None);
        for side in sides(input) {
            match (groups.last_mut(), rows_of_last, self.rows_if_harmless(&side)) {
                (Some(last), Some(before), Some(rows))
                    if before <= wanted && before + rows.min(wanted) <= MOST_SORTED_ROWS =>
                {
                    last.push(side);
                    rows_of_last = Some(before + rows);
                }
                (.., rows) => {
                    groups.push(vec![side]);
                    rows_of_last = rows;
                }
            }
        }
        let turns = groups.into_iter().map(|sides| self.turn(sides, first, columns)).collect();
        self.numbered += 1;
        Turns { id: self.numbered, turns, offset, count }
    }

    /// Its expected rows, if it cannot fail, costs one scan at most, and has no order of its own.
    fn rows_if_harmless(&self, side: &Logical) -> Option<f64> {
        let is_harmless = |expr| !can_fail(expr) && !is_volatile(expr);
        match side {
            Logical::Union { inputs, .. } => self.rows_if_harmless(&inputs.iter().exactly_one().ok()?.0),
            Logical::Map { input, exprs } if exprs.iter().all(|it| is_harmless(&it.1)) => self.rows_if_harmless(input),
            Logical::Filter { condition, .. } if !is_harmless(condition) => None,
            Logical::Values { rows, .. } if rows.len() <= 1 => Some(rows.len() as f64),
            _ => Some(self.estimate_scan(side)?.rows),
        }
    }

    fn turn(&mut self, mut sides: Vec<Logical>, first: Option<u64>, columns: &[Column]) -> Turn {
        if sides.len() == 1 {
            return Turn { node: self.lower(sides.remove(0), columns), order: vec![] };
        }
        let number = self.names.column("input", Type::BigInt);
        let columns = [columns, &[number]].concat();
        let numbered = |(at, side)| {
            let input = Box::new(Logical::Limit { input: Box::new(side), order: vec![], offset: 0, count: first });
            let exprs = vec![(number, Expr::Literal(Value::Int(at), Type::BigInt))];
            (Logical::Map { input, exprs }, columns.clone())
        };
        let union = Logical::Union { inputs: (0..).zip(sides).map(numbered).collect(), columns: columns.clone() };
        let order = vec![SortKey { column: number, descending: false, nulls_first: false }];
        Turn { node: self.lower(union, &columns), order }
    }
}

impl Search<'_> {
    /// The plan ends with the first turn that has not run. Nothing of a later one may start before that has been counted.
    pub fn limit_in_turns(
        &self,
        &Turns { id, ref turns, mut offset, mut count }: &Turns,
        columns: &[Column],
    ) -> Choices {
        let mut parts = Vec::new();
        for (at, Turn { node, order }) in turns.iter().enumerate() {
            let limited = |input: &Arc<Candidate>, offset, count, columns| {
                self.limit(input, &Limit { inputs: vec![], trial: None, order: order.clone(), offset, count }, columns)
            };
            let best = |offset, count, columns| {
                let inputs = self.plan(node, &Learned::default());
                inputs.iter().map(|input| limited(input, offset, count, columns)).collect::<Choices>().best().clone()
            };
            let origin = Origin::Turn { id, at };
            let Some((held, &rows)) = self.knowledge.held(origin).zip(self.knowledge.true_rows.get(&origin)) else {
                let part = if at + 1 == turns.len() {
                    best(offset, count, columns)
                } else {
                    let first = self.pinned(&best(0, count.map(|count| count.saturating_add(offset)), &node.columns));
                    self.checkpoint(&first, origin, first.rows(), false, STAGE_BYTES)
                };
                parts.push(part.project(columns, vec![]));
                break;
            };
            parts.push(limited(&held.candidate, offset, count, columns).project(columns, vec![]));
            count = count.map(|count| count - rows.saturating_sub(offset));
            offset = offset.saturating_sub(rows);
            if count == Some(0) {
                break;
            }
        }
        let all = if parts.len() == 1 { parts.remove(0) } else { Arc::new(self.union(parts, columns)) };
        [all].into_iter().collect()
    }
}
