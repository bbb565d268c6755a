//! The ways to join two sets: in place, or after a broadcast, a shuffle of one side or a shuffle of both. Before a
//! side moves, `shrink` offers smaller forms of it.

use std::{cell::OnceCell, sync::Arc};

use expression::is_volatile;
use itertools::Itertools;
use model::{
    Column, Expr,
    logical::JoinKind,
    plan::{Hot, Join, Operator, Route, Side},
};

use crate::{
    JoinStrategy, Technique,
    costing::{
        cost,
        estimate::{ColumnEstimate, Estimate, Matching},
        searched, selectivity, span,
    },
    prepare::graph::Graph,
    search::{
        MAX_SINGLE_KEYS, Search,
        candidate::{Candidate, Choices, Origin, Sides, Step},
        joins::Group,
        partitioning::{Partitioning, Place, column_of, may_replicate, opposite},
    },
    technique::{shrink::Mover, skew::Shuffled},
};

/// A bitmap that is sparser than this is larger than a hash table, and is not made.
const MOST_BITS_PER_KEY: f64 = 100.0;

/// The same for an array with a place for every integer in the keys' range.
const MOST_PLACES_PER_KEY: f64 = 6.0;

/// Distinct values are only estimated, so a column with this many for each row may well be a key.
const DISTINCT_SHARE: f64 = 0.9;

pub struct Pair<'a> {
    pub search: &'a Search<'a>,
    pub graph: &'a Graph,
    left: &'a Group,
    right: &'a Group,
    pub join: Arc<Join>,
    pub matching: Matching,
    /// The same by its keys alone, which is all that a reduction can go by.
    pub key_matching: Matching,
    /// The condition on the result of an outer join, and the share that it keeps.
    after: Option<(Expr, f64)>,
    /// As `Group::rows`.
    pub rows: f64,
    /// What the join delivers when it is not summarized, and when it is.
    columns: [OnceCell<Arc<[ColumnEstimate]>>; 2],
}

impl<'a> Pair<'a> {
    pub fn new(search: &'a Search, graph: &'a Graph, left: &'a Group, right: &'a Group, rows: Option<f64>) -> Self {
        let edge = graph.edge(left.set, right.set);
        let [a, b] = [left, right].map(|side| search.whole(graph, side, side.choices.best()));
        let share = |conditions: &[Expr], matched_share: f64| {
            if conditions.is_empty() {
                return 1.0;
            }
            let padded = b.columns.iter().map(|it| it.padded(matched_share));
            let columns = a.columns.iter().copied().chain(padded).collect();
            selectivity::share(&Estimate { rows: a.rows.max(b.rows), most_rows: f64::INFINITY, columns }, conditions)
        };
        let residual = Expr::all(edge.residual.clone());
        let passing = share(&edge.residual, 1.0).min(searched::share(&a, &b, &edge.keys, &residual).unwrap_or(1.0));
        let mut matching = Matching::new(&a, &b, &edge.keys, passing, &search.knowledge.common);
        if let Some(nearest) = graph.nearest {
            matching.pairs = matching.pairs.min(nearest.count as f64 / b.rows.max(1.0));
        }
        let after_share = share(&edge.after, matching.left).max(0.01);
        let correction = search.knowledge.corrections.of_join(graph, left.set, right.set);
        let by_keys =
            if passing < 1.0 { Matching::new(&a, &b, &edge.keys, 1.0, &search.knowledge.common) } else { matching };
        let [matching, key_matching] = [matching, by_keys].map(|it| it.raised(edge.kind, correction));
        let rows = rows.unwrap_or_else(|| {
            let rows = (matching.rows(edge.kind, a.rows, b.rows) * after_share).max(1.0);
            let origin = Origin::Relations { graph: graph.id, set: left.set | right.set };
            search.knowledge.corrected(origin, &Estimate::guess(&[], rows, f64::INFINITY))
        });
        let join = Join { kind: edge.kind, build: Side::Right, keys: edge.keys, residual, nearest: graph.nearest };
        let after = (!edge.after.is_empty()).then(|| (Expr::all(edge.after), after_share));
        Self {
            search,
            graph,
            left,
            right,
            join: Arc::new(join),
            matching,
            key_matching,
            after,
            rows,
            columns: Default::default(),
        }
    }

    pub fn group(&self, side: Side) -> &Group {
        if side == Side::Left { self.left } else { self.right }
    }

    pub fn key_columns(&self, side: Side) -> Vec<Column> {
        self.join.keys.iter().map(|key| column_of(key, side)).collect()
    }

    pub fn plan(&self, choices: &mut Choices) {
        let mut moves_nothing = false;
        let [lefts, rights] = [Side::Left, Side::Right].map(|side| self.stayers(side));
        for (left, right) in lefts.iter().cartesian_product(&rights) {
            let done = self.offer(choices, Side::Left, left, right);
            moves_nothing |=
                done && Arc::ptr_eq(left, self.left.choices.best()) && Arc::ptr_eq(right, self.right.choices.best());
        }
        // An exchange that a later operator wants can as well come then.
        if moves_nothing && !self.is_crowded() {
            return;
        }
        let (kind, has_keys) = (self.join.kind, !self.join.keys.is_empty());
        let (broadcasts, shuffles) = match self.search.context.settings.join_strategy {
            JoinStrategy::Broadcast if kind != JoinKind::Full => (true, false),
            JoinStrategy::Shuffle if has_keys => (false, true),
            _ => (true, true),
        };
        let movers = [Side::Left, Side::Right].map(|side| self.movers(side));
        for (side, movers) in [Side::Left, Side::Right].into_iter().zip(&movers) {
            for stays in if side == Side::Left { &rights } else { &lefts } {
                if broadcasts && may_replicate(kind, side) {
                    self.broadcast(choices, side, movers, stays);
                }
                if shuffles {
                    self.shuffle_one(choices, side, movers, stays);
                }
            }
            let settings = &self.search.context.settings;
            if has_keys && may_replicate(kind, side) && settings.is_free() && settings.uses(Technique::LookupJoin) {
                self.lookup_join(choices, side, movers);
            }
        }
        if shuffles {
            let pairs = movers[0].iter().cartesian_product(&movers[1]).filter(|(left, right)| left.goes_with(right));
            let owners = self.search.owners.len() as f64;
            let price = |(left, right): &(&Mover, &Mover)| left.shuffle_price(owners) + right.shuffle_price(owners);
            let form =
                |(left, right): &(&Mover, &Mover)| left.candidate.summarized.or(right.candidate.summarized).is_some();
            cheapest(pairs, form, price).for_each(|(left, right)| self.shuffle_both(choices, left, right));
        }
    }

    /// Whether the join would be long work for the few nodes that its sides are on.
    fn is_crowded(&self) -> bool {
        let nodes = self.left.choices.best().nodes().max(self.right.choices.best().nodes());
        cost::crowding(self.rows, 1.0 / nodes, self.search.owners.len() as f64) > 0.0
    }

    fn broadcast(&self, choices: &mut Choices, side: Side, movers: &[Mover], stays: &Arc<Candidate>) {
        let partners = partners(movers, stays, |mover| mover.broadcast_price(stays.nodes()));
        let stays = &self.search.pinned(stays);
        for mover in partners.into_iter().filter(|it| !it.plan.partitioning.is_replicated()) {
            let moved = match stays.partitioning.only_node() {
                Some(node) => self.search.gather(&self.measured(side, mover, 1.0), node),
                None => self.search.broadcast_once(&self.measured(side, mover, stays.nodes()), stays.nodes()),
            };
            self.offer(choices, side, &self.search.sparing_holders(moved, stays.nodes()), stays);
        }
    }

    /// Moves one side to where its matches are.
    fn shuffle_one(&self, choices: &mut Choices, side: Side, movers: &[Mover], stays: &Arc<Candidate>) {
        let keys = stays.partitioning.meeting_keys(&self.join.keys, opposite(side));
        let (keys, place) = match (keys, stays.partitioning.only_node()) {
            (Some(keys), _) => (keys, stays.partitioning.place.clone()),
            (None, Some(node)) => (vec![], Partitioning::single(node).place),
            (None, None) => return,
        };
        let [key, own_key] =
            [side, opposite(side)].map(|side| keys.iter().map(|key| column_of(key, side)).collect_vec());
        for mover in partners(movers, stays, |mover| mover.shuffle_price(self.search.owners.len() as f64)) {
            // If the rows that come are sure to be the fewer, no measurement could make the others move instead.
            let (moves, stays) = match mover.candidate.estimate.most_rows <= stays.rows() {
                true => (self.before_shuffle(side, mover, &Mover::plain(stays)).0, stays.clone()),
                false => self.before_shuffle(side, mover, &Mover::plain(stays)),
            };
            let moves = Shuffled { plan: &moves, key: &key, in_place: false };
            self.meet(choices, side, moves, Shuffled { plan: &stays, key: &own_key, in_place: true }, &place);
        }
    }

    /// Shuffles by all keys, which spreads best, or by one, which a later operator may share.
    fn shuffle_both(&self, choices: &mut Choices, left: &Mover, right: &Mover) {
        let search = self.search;
        let (left, right) = self.before_shuffle(Side::Left, left, right);
        let (lefts, rights) = (self.key_columns(Side::Left), self.key_columns(Side::Right));
        let mut shuffle = |a: &[Column], b: &[Column], place: &Place| {
            let [left, right] = [(&left, a), (&right, b)].map(|(plan, key)| Shuffled { plan, key, in_place: false });
            self.meet(choices, Side::Left, left, right, place);
        };
        let everywhere = Place::Owners(search.owners.clone());
        if lefts.is_empty() {
            return shuffle(&[], &[], &Partitioning::single(search.context.coordinator).place);
        }
        if search.context.settings.join_strategy == JoinStrategy::Shuffle {
            return shuffle(&lefts, &rights, &everywhere);
        }
        for place in search.destinations(&[(&left, &lefts), (&right, &rights)]) {
            shuffle(&lefts, &rights, &place);
        }
        if lefts.len() > 1 {
            lefts.iter().zip(&rights).take(MAX_SINGLE_KEYS).for_each(|(&a, &b)| shuffle(&[a], &[b], &everywhere));
        }
    }

    /// Adds the join of `ours`, on `side`, with `theirs` as they stand, if that is legal.
    pub fn offer(&self, choices: &mut Choices, side: Side, ours: &Arc<Candidate>, theirs: &Arc<Candidate>) -> bool {
        self.offer_as(choices, &self.join, side, ours, theirs)
    }

    /// `join` gives the same rows as the pair's own.
    pub fn offer_as(
        &self,
        choices: &mut Choices,
        join: &Arc<Join>,
        side: Side,
        ours: &Arc<Candidate>,
        theirs: &Arc<Candidate>,
    ) -> bool {
        // Two partial results would have to be multiplied by each other's counts.
        if ours.summarized.is_some() && theirs.summarized.is_some() {
            return false;
        }
        let (left, right) = if side == Side::Left { (ours, theirs) } else { (theirs, ours) };
        let left = if right.partitioning.is_replicated() && is_volatile(&self.join.residual) {
            &self.search.pinned(left)
        } else {
            left
        };
        let summarized = left.summarized.or(right.summarized);
        let columns = self.columns[usize::from(summarized.is_some())].get_or_init(|| self.delivered(left, right));
        let most_rows = match self.join.kind {
            JoinKind::Semi | JoinKind::Anti | JoinKind::Mark(_) => left.estimate.most_rows,
            JoinKind::Inner | JoinKind::Left if is_lookup(right, &self.key_columns(Side::Right)) => {
                left.estimate.most_rows
            }
            JoinKind::Inner if is_lookup(left, &self.key_columns(Side::Left)) => right.estimate.most_rows,
            _ => (left.estimate.most_rows + 1.0) * (right.estimate.most_rows + 1.0),
        };
        let mut rows = self.rows * summarized.unwrap_or(1.0);
        if self.join.kind == JoinKind::Left && right.summarized.is_some() {
            rows = rows.max(self.left.rows).min(self.rows);
        }
        let estimate =
            Estimate { rows: rows / self.after.as_ref().map_or(1.0, |it| it.1), most_rows, columns: columns.clone() };
        let Some(mut joined) = self.search.join(join, left, right, estimate) else { return false };
        if let Step::Join(_, _, sides) = &mut joined.step {
            *sides = Some(Sides { graph: self.graph.id, left: self.left.set, right: self.right.set });
        }
        let mut joined = Arc::new(joined);
        if let Some((condition, _)) = &self.after {
            let set = self.left.set | self.right.set;
            let columns = columns.iter().filter(|it| self.graph.keeps(set, summarized.is_some(), it.column));
            let estimate = Estimate { rows, most_rows, columns: columns.copied().collect() };
            joined = Arc::new(joined.then(Operator::Filter(condition.clone()), estimate));
        }
        choices.add(joined);
        true
    }

    fn delivered(&self, left: &Candidate, right: &Candidate) -> Arc<[ColumnEstimate]> {
        let (set, summarized) = (self.left.set | self.right.set, left.summarized.or(right.summarized).is_some());
        let [a, b] =
            [(left, self.left), (right, self.right)].map(|(it, group)| self.search.whole(self.graph, group, it));
        let read_after = self.after.as_ref().map(|(condition, _)| condition.columns()).unwrap_or_default();
        let all = self.matching.columns(self.join.kind, &self.join.keys, &a, &b).into_iter();
        all.filter(|it| self.graph.keeps(set, summarized, it.column) || read_after.contains(&it.column)).collect()
    }
}

/// Whether `plan` reads a replicated table whose statistics show no value twice in a part of `key`. A join with it adds
/// no rows, and so is no reason to measure.
fn is_lookup(plan: &Candidate, key: &[Column]) -> bool {
    let is_unique = |it: ColumnEstimate| {
        !it.guessed && it.domain >= it.source_rows && it.null_share == 0.0 && it.hot_share * it.source_rows < 2.0
    };
    matches!(&plan.step, Step::Source(source, _) if matches!(**source, Operator::Scan(_)))
        && plan.partitioning.is_replicated()
        && key.iter().any(|&column| is_unique(plan.estimate.of(column)))
}

/// Whether each node's rows of `side` have distinct integers that lie close together as their key, as a whole dimension has.
fn has_dense_key(join: &Join, side: Side, plan: &Candidate) -> bool {
    let [key] = &join.keys[..] else { return false };
    let key = plan.estimate.of(column_of(key, side));
    let is_whole = plan.nodes() <= 1.0 && !matches!(plan.step, Step::Exchange(Route::ToNode(_), ..));
    is_whole
        && key.distinct >= DISTINCT_SHARE * plan.rows()
        && key.range_bits.is_some_and(|bits| bits.exp2() < MOST_PLACES_PER_KEY * plan.rows())
}

/// The forms of a side that are cheapest to send to a plan of the other side.
fn partners<'a>(movers: &'a [Mover], stays: &Arc<Candidate>, price: impl Fn(&Mover) -> f64) -> Vec<&'a Mover> {
    let stays = Mover::plain(stays);
    let movers = movers.iter().filter(|mover| mover.goes_with(&stays));
    cheapest(movers, |mover| mover.candidate.summarized.is_some(), |mover| price(mover)).collect()
}

/// The cheapest that is not summarized, and the cheapest that is.
fn cheapest<T>(
    all: impl Iterator<Item = T> + Clone,
    is_summarized: impl Fn(&T) -> bool,
    price: impl Fn(&T) -> f64,
) -> impl Iterator<Item = T> {
    let of =
        |form: bool| all.clone().filter(|it| is_summarized(it) == form).min_by(|a, b| price(a).total_cmp(&price(b)));
    [false, true].map(of).into_iter().flatten()
}

impl Search<'_> {
    /// The estimate of a plan of `group` as if it were neither summarized nor reduced, or a join would drop rows twice.
    fn whole(&self, graph: &Graph, group: &Group, plan: &Candidate) -> Estimate {
        match self.knowledge.held(Origin::Relations { graph: graph.id, set: group.set }) {
            Some(held) if held.reduced && group.rows > plan.rows() => plan.estimate.resized(group.rows),
            _ => Estimate { rows: group.rows, ..plan.estimate.clone() },
        }
    }

    /// The join of two plans where their rows are, if that gives the right rows.
    pub fn join(
        &self,
        join: &Arc<Join>,
        left: &Arc<Candidate>,
        right: &Arc<Candidate>,
        estimate: Estimate,
    ) -> Option<Candidate> {
        let mut partitioning = Partitioning::joined(join.kind, &join.keys, &left.partitioning, &right.partitioning)?;
        // The rows of a hot key are on every node, so a grouping above must not take them to be together.
        if matches!(&left.step, Step::Exchange(_, exceptions, _) if exceptions.hot != Hot::None) {
            partitioning.key.clear();
        }
        let nodes = partitioning.nodes().len().max(1) as f64;
        let on_each = |side: &Candidate| match side.step {
            Step::Exchange(Route::ToNode(_), ..) => side.rows() / nodes,
            _ => side.rows() / side.nodes(),
        };
        let table =
            |side: &Candidate| cost::table(on_each(side), side.estimate.row_bytes(), nodes, self.memory_bytes());
        // Where only keys matter, integers need no more than a bit each. Nothing is lost by building on a broadcast,
        // since no filter from the other side could reach its scan.
        let is_set_of_integers = matches!(join.kind, JoinKind::Semi | JoinKind::Anti | JoinKind::Mark(_))
            && join.residual == Expr::TRUE
            && matches!(right.step, Step::Exchange(Route::Broadcast, ..))
            && join
                .keys
                .iter()
                .map(|key| right.estimate.of(key.right).range_bits)
                .sum::<Option<f64>>()
                .is_some_and(|bits| bits.exp2() < MOST_BITS_PER_KEY * right.rows());
        let for_right = match is_set_of_integers {
            true => cost::bitmap(right.rows(), right.estimate.row_bytes(), nodes, self.memory_bytes()),
            false => table(right),
        };
        let probing = |side: &Candidate| cost::work(on_each(side) * nodes, nodes);
        let [on_left, on_right] = [table(left) + probing(right), for_right + probing(left)];
        // What a side lets a scan skip decides only this, and not the price, so that it is never bought with bytes.
        // So does the ease of filling an array.
        let saved = |side, build: &Candidate, probe| {
            let is_array = has_dense_key(join, side, build) && !(side == Side::Right && is_set_of_integers);
            span::saved(join, side, build, probe)
                + if is_array { cost::saved_by_array(on_each(build), nodes) } else { 0.0 }
        };
        let is_left = on_left - saved(Side::Left, left, right) < on_right - saved(Side::Right, right, left);
        let build = if is_left && join.nearest.is_none() { Side::Left } else { Side::Right };
        let tried = if join.keys.is_empty() {
            searched::tried(join, &left.estimate, &right.estimate, estimate.rows)
        } else {
            estimate.rows
        };
        let waiting = cost::crowding(tried, 1.0 / nodes, self.owners.len() as f64);
        let copying = cost::copying(estimate.rows, estimate.columns.iter(), self.owners.len() as f64);
        // A replicated table is read, and what is made of it is computed, on every node.
        let total = |side: &Candidate| match side.step {
            Step::Exchange(..) | Step::Checkpoint(_) => side.cost,
            _ => side.cost * if side.partitioning.is_replicated() { nodes } else { 1.0 },
        };
        Some(Candidate {
            step: Step::Join(join.clone(), build, None),
            inputs: vec![left.clone(), right.clone()],
            partitioning: partitioning.map(|column| estimate.has(column).then_some(column)),
            estimate,
            cost: total(left) + total(right) + on_left.min(on_right) + cost::work(tried, nodes) + copying + waiting,
            summarized: left.summarized.or(right.summarized),
            technique: None,
        })
    }
}
