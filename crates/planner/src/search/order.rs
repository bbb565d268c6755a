//! The pairs of sets that are worth joining: all connected ones (DPccp, Moerkotte and Neumann 2006), within a budget.

use std::collections::HashSet;

use crate::prepare::graph::{Graph, Set, members};

/// Every pair is costed with all of its exchanges, and again after each stage. This many take a few milliseconds.
const MAX_PAIRS: usize = 400;

/// The pairs of a wider join carry more columns and keys, so it gets fewer in proportion.
const FULL_BUDGET_RELATIONS: usize = 10;

/// The graph with some relations already joined into units, which are not taken apart again.
pub struct Units<'a> {
    graph: &'a Graph,
    sets: &'a [Set],
    /// For each unit, its neighbours, as bits of positions in `sets`.
    neighbours: Vec<Set>,
}

impl<'a> Units<'a> {
    pub fn new(graph: &'a Graph, relation_neighbours: &[Set], sets: &'a [Set]) -> Self {
        let of = |set: Set| {
            let around = members(set).fold(0, |around, at| around | relation_neighbours[at]) & !set;
            (0..sets.len()).filter(|&unit| sets[unit] & around != 0).fold(0, |units, unit| units | 1 << unit)
        };
        Self { graph, sets, neighbours: sets.iter().map(|&set| of(set)).collect() }
    }

    /// The legal joins of two units, as left and right side.
    pub fn adjacent(&self) -> impl Iterator<Item = (Set, Set)> {
        let later = |unit: usize| members(self.neighbours[unit] & !up_to(unit)).map(move |other| (unit, other));
        (0..self.sets.len()).flat_map(later).filter_map(|(a, b)| self.graph.orient(self.sets[a], self.sets[b]))
    }

    /// All legal joins, smaller results first, or `None` if they are too many.
    pub fn pairs(&self) -> Option<Vec<(Set, Set)>> {
        let budget = MAX_PAIRS * FULL_BUDGET_RELATIONS / self.graph.relations.len().max(FULL_BUDGET_RELATIONS);
        let mut pairs = vec![];
        for unit in 0..self.sets.len() {
            self.grow(1 << unit, up_to(unit), &mut |first| {
                let excluded = up_to(unit) | first;
                let around = self.around(first) & !excluded;
                members(around).try_for_each(|start| {
                    self.grow(1 << start, excluded | (around & up_to(start)), &mut |second| {
                        pairs.push((self.relations(first), self.relations(second)));
                        (pairs.len() <= budget).then_some(())
                    })
                })
            })?;
        }
        pairs.sort_by_key(|(a, b)| (a | b).count_ones());
        let mut made: HashSet<Set> = self.sets.iter().copied().collect();
        let legal = |(a, b): (Set, Set)| {
            let pair = self.graph.orient(a, b).filter(|_| made.contains(&a) && made.contains(&b))?;
            made.insert(a | b);
            Some(pair)
        };
        Some(pairs.into_iter().filter_map(legal).collect())
    }

    /// Visits `units` and each connected set that grows from it without touching `excluded`, once.
    fn grow(&self, units: Set, excluded: Set, visit: &mut dyn FnMut(Set) -> Option<()>) -> Option<()> {
        visit(units)?;
        let around = self.around(units) & !excluded;
        let mut more: Set = 0;
        loop {
            more = more.wrapping_sub(around) & around;
            if more == 0 {
                return Some(());
            }
            self.grow(units | more, excluded | around, visit)?;
        }
    }

    fn around(&self, units: Set) -> Set {
        members(units).fold(0, |around, unit| around | self.neighbours[unit]) & !units
    }

    fn relations(&self, units: Set) -> Set {
        members(units).fold(0, |set, unit| set | self.sets[unit])
    }
}

fn up_to(unit: usize) -> Set {
    (2 << unit) - 1
}
