//! The plans of a window: with each partition on one node, in pieces on many, or for only the first rows of each.

use std::sync::Arc;

use itertools::Itertools;
use model::{
    ClusterVersion, Column, Expr,
    logical::{JoinKind, Window, WindowFunction},
    plan::{Join, JoinKey, Operator, Side, TopOfEach},
};

use crate::{
    Technique,
    costing::{cost, estimate::Estimate},
    prepare::{
        conditions::{is_movable, reads_only},
        pieces::bigint,
        tree::LogicalNode,
        windows::{KeysFirst, Windowing},
    },
    search::{
        Search,
        candidate::{Candidate, Choices},
    },
    stages::learned::Learned,
    technique::lookup_join::stamped,
};

/// A second reading of a table, a second exchange and a join do not pay for fewer rows.
const LEAST_KEYS_FIRST_ROWS: f64 = 32_768.0;

/// If all rows come back, numbering and joining them takes about as much CPU as shuffling this many bytes of text does.
const RETURNED_ROW: f64 = 4.0;

impl Search<'_> {
    pub fn windows(
        &self,
        input: &LogicalNode,
        windowing: &Windowing,
        columns: &[Column],
        learned: &Learned,
    ) -> Choices {
        let (mut inputs, passed) = self.window_input(input, windowing, learned);
        let mut readings = windowing.keys_first.as_ref();
        if let Some(pieces) = &windowing.pieces {
            match self.in_pieces(inputs.best(), windowing.id, pieces, columns) {
                Ok(plan) => return [plan].into_iter().collect(),
                Err(Some(held)) => (inputs, readings) = ([held].into_iter().collect(), None),
                Err(None) => {}
            }
        }
        let plans = |input: &Arc<Candidate>, columns: &[Column]| {
            let inputs = self.with_passed_keys(input, &passed);
            let gathered = inputs.iter().flat_map(|input| self.by_partition(input, windowing)).collect_vec();
            gathered.iter().map(|input| self.window_here(input, &windowing.window, columns)).collect_vec()
        };
        let keys_first = readings.and_then(|readings| self.keys_first(readings, columns, plans));
        let keys_first =
            keys_first.map(|it| Candidate { cost: it.cost + RETURNED_ROW * it.rows(), ..Candidate::clone(&it) });
        inputs.iter().flat_map(|input| plans(input, columns)).chain(keys_first.map(Arc::new)).collect()
    }

    /// The plans of a window together with the filter above it, which keeps only the first rows of each partition.
    pub fn first_rows(
        &self,
        (input, windowing): (&LogicalNode, &Windowing),
        condition: &Expr,
        columns: &[Column],
        learned: &Learned,
    ) -> Choices {
        let outputs = windowing.window.calls.iter().map(|call| call.output).collect_vec();
        let (of_ranks, others): (Vec<_>, Vec<_>) =
            condition.clone().conjuncts().into_iter().partition(|it| reads_only(it, &outputs));
        let wanted = columns.iter().copied().chain(others.iter().flat_map(Expr::columns)).unique().collect_vec();
        let (of_ranks, (inputs, passed)) = (Expr::all(of_ranks), self.window_input(input, windowing, learned));
        let ranked = |input: &Arc<Candidate>, columns: &[Column]| {
            let inputs = self.with_passed_keys(input, &passed);
            inputs.iter().flat_map(|input| self.ranked(input, windowing, &of_ranks, columns)).collect_vec()
        };
        let mut plans = inputs.iter().flat_map(|input| ranked(input, &wanted)).collect_vec();
        plans.extend(windowing.keys_first.as_ref().and_then(|readings| self.keys_first(readings, &wanted, ranked)));
        if others.is_empty() {
            return plans.into_iter().collect();
        }
        let filtered = |plan: Arc<Candidate>| self.filtered(&plan, &Expr::all(others.clone()), columns);
        plans.into_iter().map(filtered).collect()
    }

    /// The plans of a window's input, and the keys that are still to be passed to it.
    ///
    /// A window reads only its own partition, so whole partitions may go. Any other row counts for those beside it.
    fn window_input(&self, input: &LogicalNode, windowing: &Windowing, learned: &Learned) -> (Choices, Learned) {
        let partition = if self.uses(Technique::PassedKeys) { &windowing.window.partition[..] } else { &[] };
        let mut learned = learned.of_groups(partition);
        // Keys do most at the lowest of several windows or aggregations.
        let keys = if input.takes_keys() { vec![] } else { std::mem::take(&mut learned.keys) };
        (self.plan(input, &learned), Learned { conditions: vec![], keys })
    }

    /// Whether `first_rows` can plan this filter above this window.
    pub fn keeps_first_rows(windowing: &Windowing, condition: &Expr) -> bool {
        windowing.top.is_some() && is_movable(condition)
    }

    /// The rows that pass a `condition` on the window's ranks.
    fn ranked(
        &self,
        input: &Arc<Candidate>,
        windowing: &Windowing,
        condition: &Expr,
        columns: &[Column],
    ) -> Vec<Arc<Candidate>> {
        let (Windowing { window, .. }, Some(top)) = (windowing, &windowing.top) else { return vec![] };
        let rows = (input.estimate.groups(&top.partition) * top.count as f64).min(input.rows());
        let mut estimate = input.estimate.resized(rows).project(columns, &[]);
        // Every partition keeps a row, and so none keeps many.
        for it in Arc::make_mut(&mut estimate.columns).iter_mut().filter(|it| top.partition.contains(&it.column)) {
            it.distinct = input.estimate.of(it.column).distinct;
            (it.hot_share, it.zipf) = (it.hot_share.min(1.0 / it.distinct), 0.0);
        }
        let all = columns.iter().copied().chain(condition.columns()).unique().collect_vec();
        let is_one_row = top.count == 1
            && !top.partition.is_empty()
            && window.calls.iter().all(|call| call.function == WindowFunction::RowNumber)
            && self.context.cluster_version >= ClusterVersion::V6;
        let finish = |input: Arc<Candidate>| {
            let ranked = match is_one_row {
                true => self.first_of_each(&input, window, top, rows, &all),
                false => self.window_here(&input, window, &all),
            };
            Arc::new(ranked.then(Operator::Filter(condition.clone()), estimate.clone()))
        };
        self.by_partition(input, windowing).into_iter().map(finish).collect()
    }

    fn first_of_each(
        &self,
        input: &Arc<Candidate>,
        window: &Window,
        top: &TopOfEach,
        rows: f64,
        columns: &[Column],
    ) -> Arc<Candidate> {
        let own = columns.iter().copied().filter(|&column| input.estimate.has(column)).collect_vec();
        let estimate = Estimate { rows: rows.min(input.rows()), ..input.estimate.project(&own, &[]) };
        let firsts = self.kept(input, Operator::FirstOfEach(top.clone()), estimate);
        firsts.project(columns, window.calls.iter().map(|call| (call.output, bigint(1))).collect())
    }

    /// Only the window's keys move. The ids of the rows that pass go back to where those rows are, and pick them there.
    ///
    /// `plans` gives the ways to compute some columns of the window from an input.
    fn keys_first(
        &self,
        KeysFirst { narrow: (narrow, narrow_ids), wide: (wide, wide_ids) }: &KeysFirst,
        columns: &[Column],
        plans: impl Fn(&Arc<Candidate>, &[Column]) -> Vec<Arc<Candidate>>,
    ) -> Option<Arc<Candidate>> {
        self.point.is_none().then_some(())?;
        let [narrow, wide] = [narrow, wide].map(|node| self.plan(node, &Learned::default()).best().clone());
        let is_alike = !wide.partitioning.is_replicated() && narrow.partitioning.place == wide.partitioning.place;
        (is_alike && narrow.rows() >= LEAST_KEYS_FIRST_ROWS).then_some(())?;
        let [ours, theirs] = self.spare.stamps;
        let ranks = columns.iter().copied().filter(|&column| !wide.estimate.has(column));
        let found = narrow_ids.iter().copied().chain([theirs]).chain(ranks).collect_vec();
        let mut narrow = stamped(&narrow, theirs);
        // A table has few writes, and each numbers its rows from zero.
        for it in Arc::make_mut(&mut Arc::make_mut(&mut narrow).estimate.columns) {
            if let Some(at) = narrow_ids.iter().position(|&id| id == it.column) {
                it.range_bits = Some([1.0, it.source_rows.log2()][at]);
            }
        }
        let firsts: Choices = plans(&narrow, &found).into_iter().collect();
        let firsts = self.send_back(firsts.best(), theirs, wide.nodes());

        let pairs = wide_ids.iter().zip(narrow_ids).chain([(&ours, &theirs)]);
        let keys = pairs.map(|(&left, &right)| JoinKey { left, right, nulls_match: false }).collect();
        let join = Join { kind: JoinKind::Inner, build: Side::Right, keys, residual: Expr::TRUE, nearest: None };
        let estimate = wide.estimate.resized(firsts.rows().min(wide.rows())).project(columns, &[]);
        let joined = self.join_on(Side::Right, join, &stamped(&wide, ours), &firsts, estimate)?;
        Some(joined.using(Technique::LateColumns))
    }

    /// The ways to bring each partition's rows together.
    fn by_partition(&self, input: &Arc<Candidate>, windowing: &Windowing) -> Vec<Arc<Candidate>> {
        let (input, partition) = (trimmed(input, windowing.top.as_ref()), &windowing.window.partition);
        match input.partitioning.nodes().len() {
            _ if input.partitioning.groups_by(partition) => vec![input],
            // Ties may fall differently on each node, so a replicated input is read on one.
            0 | 1 => vec![self.collect(&input)],
            _ => self.regroup(&input, partition),
        }
    }

    /// For an input whose partitions are together.
    pub fn window_here(&self, input: &Arc<Candidate>, window: &Window, columns: &[Column]) -> Arc<Candidate> {
        self.kept(input, Operator::Window(window.clone()), input.estimate.project(columns, &[]))
    }

    /// An operator that keeps all of its input.
    fn kept(&self, input: &Arc<Candidate>, operator: Operator, estimate: Estimate) -> Arc<Candidate> {
        let (result, nodes) = (input.then(operator, estimate), input.nodes());
        let keeping = cost::table(input.rows() / nodes, input.estimate.row_bytes(), nodes, self.memory_bytes());
        Arc::new(Candidate { cost: result.cost + keeping, ..result })
    }
}

/// `input` without most of the rows that are beyond `top`, if they are expected to be many.
fn trimmed(input: &Arc<Candidate>, top: Option<&TopOfEach>) -> Arc<Candidate> {
    let top = top.filter(|top| !top.order.is_empty() && !input.partitioning.is_replicated());
    let Some(top) = top else { return input.clone() };
    let nodes = if input.partitioning.groups_by(&top.partition) { 1.0 } else { input.nodes() };
    let rows = input.estimate.partial_groups(&top.partition, nodes) * top.count as f64;
    // Where partitions are only guessed, the operator finds out, and gives up if it drops little.
    if rows > input.rows() / 2.0 && !top.partition.iter().any(|&key| input.estimate.of(key).guessed) {
        return input.clone();
    }
    let estimate = Estimate { rows: rows.min(input.rows()), ..input.estimate.clone() };
    Arc::new(input.then(Operator::TopOfEach(top.clone()), estimate))
}
