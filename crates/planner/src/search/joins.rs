//! The search for a join order: dynamic programming over the sets of a graph, with the exchanges chosen as it goes.

use std::collections::HashMap;

use itertools::Itertools;

use crate::{
    Technique,
    costing::cost::Traffic,
    prepare::graph::{Graph, Set, members},
    search::{
        Search,
        candidate::{Candidate, Choices, Origin, Sides},
        found_orders::Given,
        order::Units,
        strategy::Pair,
    },
    stages::{held::Held, learned::Learned},
};

/// Searching the orders of this many units takes milliseconds, as does work on rows that costs this much. If the last plan's
/// order now costs less, no other can save what finding it would take.
const MANY_UNITS: usize = 5;
const SEARCH_COST: f64 = 30_000.0;

/// All that the search knows of the join of one set of relations.
pub struct Group {
    pub set: Set,
    /// Its rows when neither summarized nor reduced. All of its plans are priced by this one figure, so that none
    /// wins by being underestimated.
    pub rows: f64,
    pub choices: Choices,
}

impl Search<'_> {
    pub fn joins(&self, graph: &Graph, from_above: &Learned) -> Choices {
        if self.point.is_some() {
            return self.point_joins(graph, &self.units(graph, from_above));
        }
        let mut groups: HashMap<Set, Group> =
            self.units(graph, from_above).into_iter().map(|group| (group.set, group)).collect();
        let mut sets = groups.keys().copied().sorted().collect_vec();
        let units = sets.iter().map(|set| (*set, groups[set].rows)).collect();
        let given =
            Given { graph: graph.id, units, samples: self.knowledge.sampled.len(), settings: self.context.settings };
        let (found, rows) = self.knowledge.found_orders.get(&given);
        let of_graph = |joins: &mut dyn Iterator<Item = &Sides>| {
            let own = joins.filter(|it| it.graph == graph.id).unique().map(|it| (it.left, it.right));
            own.sorted_by_key(|(left, right)| (left | right).count_ones()).collect_vec()
        };
        let follow = |groups: &mut HashMap<Set, Group>, order: &[(Set, Set)]| {
            for &(left, right) in order {
                if groups.contains_key(&left) && groups.contains_key(&right) {
                    self.join_sets(graph, groups, left, right, rows.get(&(left | right)).copied());
                }
            }
            groups.remove(&graph.all()).map(|all| all.choices)
        };
        let kept = of_graph(&mut self.knowledge.order.iter().chain(&found));
        let kept = if self.context.settings.keeps_join_order { &graph.written } else { &kept };
        if let Some(choices) = follow(&mut groups, kept) {
            return choices;
        }
        if sets.len() >= MANY_UNITS {
            let last = follow(&mut groups, &of_graph(&mut self.knowledge.last_order.iter()));
            if let Some(choices) = last.filter(|it| it.least_cost() < SEARCH_COST) {
                return choices;
            }
            groups.retain(|set, _| sets.contains(set));
        }
        let (neighbours, mut estimates) = (graph.neighbours(), HashMap::new());
        loop {
            let units = Units::new(graph, &neighbours, &sets);
            if let Some(mut pairs) = units.pairs() {
                // A set takes its estimate from its first pair, and small sides have had the least room for error.
                for level in pairs.chunk_by_mut(|a, b| (a.0 | a.1).count_ones() == (b.0 | b.1).count_ones()) {
                    level.sort_by_cached_key(|(left, right)| (groups[left].rows + groups[right].rows) as u64);
                    level.iter().for_each(|&(left, right)| self.join_sets(graph, &mut groups, left, right, None));
                }
                let choices = groups.get(&graph.all()).expect("every graph has a legal order").choices.clone();
                self.knowledge.found_orders.note(given, &choices, |set| groups[&set].rows);
                return choices;
            }
            // Too many orders: settle the join with the fewest rows, and try again with one unit fewer.
            let mut rows = |&(left, right): &(Set, Set)| {
                let estimate = || Pair::new(self, graph, &groups[&left], &groups[&right], None).rows;
                *estimates.entry(left | right).or_insert_with(estimate)
            };
            let smallest = units.adjacent().map(|pair| (pair, rows(&pair))).min_by(|a, b| a.1.total_cmp(&b.1));
            let ((left, right), _) = smallest.expect("there are many");
            self.join_sets(graph, &mut groups, left, right, None);
            sets.retain(|&set| set != left && set != right);
            sets.push(left | right);
        }
    }

    fn join_sets(&self, graph: &Graph, groups: &mut HashMap<Set, Group>, left: Set, right: Set, rows: Option<f64>) {
        let set = left | right;
        // A partitioning is worth no more than the shuffle that would bring it about.
        let owners = self.owners.len() as f64;
        let slack =
            |best: &Candidate| 2.0 * Traffic::shuffle(&best.estimate, owners, owners, owners * owners, 0.0).cost;
        let inputs_cost = groups[&left].choices.least_cost() + groups[&right].choices.least_cost();
        if groups.get(&set).is_some_and(|known| known.choices.iter().all(|it| it.score() + slack(it) < inputs_cost)) {
            return;
        }
        let known = groups.remove(&set);
        let pair =
            Pair::new(self, graph, &groups[&left], &groups[&right], known.as_ref().map(|group| group.rows).or(rows));
        let mut choices = known.map(|group| group.choices).unwrap_or_default();
        pair.plan(&mut choices);
        let (rows, left, right) = (pair.rows, &groups[&left], &groups[&right]);
        if let Some((right, left)) = self.passing_keys(graph, right, left, pair.key_matching.right) {
            Pair::new(self, graph, &left, &right, Some(rows)).plan(&mut choices);
        }
        if let Some((left, right)) = self.passing_keys(graph, left, right, pair.key_matching.left) {
            Pair::new(self, graph, &left, &right, Some(rows)).plan(&mut choices);
        }
        choices.trim(slack);
        groups.insert(set, Group { set, rows, choices });
    }

    /// What the search starts from: the largest held results, and the relations that are in none.
    fn units(&self, graph: &Graph, from_above: &Learned) -> Vec<Group> {
        let held = self.knowledge.units(graph.id);
        let rest = held.iter().fold(graph.all(), |rest, (set, _)| rest & !set);
        let fresh = members(rest).map(|at| {
            let (node, mut learned) = (&graph.relations[at].node, Learned::new(graph, at, &held));
            learned.conditions.extend(from_above.of_relation(graph, at));
            let mut choices = self.plan(node, &Learned { keys: vec![], ..learned.clone() });
            let estimate = choices.best().estimate.clone();
            let rows = self.knowledge.corrected(Origin::Relations { graph: graph.id, set: 1 << at }, &estimate);
            if rows != estimate.rows {
                choices = choices.iter().map(|it| it.with_rows(rows)).collect();
            } else if !learned.keys.is_empty() && node.takes_keys() && self.uses(Technique::PassedKeys) {
                choices = self.plan_reduced(node, &learned, &estimate);
            }
            Group { set: 1 << at, rows, choices }
        });
        let unit = |&(set, held): &(Set, &Held)| Group {
            set,
            rows: held.full_rows,
            choices: [held.candidate.clone()].into_iter().collect(),
        };
        held.iter().map(unit).chain(fresh).collect()
    }
}
