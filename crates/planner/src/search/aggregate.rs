//! The plans of an aggregation: in one phase where its groups are together, or else in two around an exchange.

use std::{cmp::Reverse, sync::Arc};

use itertools::Itertools;
use model::{
    Aggregate, AggregateCall, Column,
    plan::{Aggregation, Operator},
};

use crate::{
    costing::cost,
    prepare::tree::Grouping,
    search::{MAX_SINGLE_KEYS, Search, candidate::Candidate, partitioning::Place},
    stages::learned::Learned,
};

/// Below this many rows for each node, an estimate is the product of too many small shares to be relied on.
const SURE_ROWS: f64 = 4096.0;

/// A frame sends a wide key that repeats only once, so partial results that leave more of the rows save few bytes.
const FUTILE_SHARE: f64 = 0.75;

impl Search<'_> {
    pub fn aggregate(
        &self,
        input: &Arc<Candidate>,
        grouping: &Grouping,
        columns: &[Column],
        learned: &Learned,
    ) -> Vec<Arc<Candidate>> {
        let (keys, merges) = (&grouping.keys, grouping.merges());
        let rest = |(at, call): (usize, &AggregateCall)| match input.summarized {
            Some(_) if !grouping.deferred.contains(&call.output) => merges.as_ref().expect("it was split")[at].clone(),
            _ => call.clone(),
        };
        let calls = &grouping.calls.iter().enumerate().map(rest).collect_vec();
        let reads =
            calls.iter().flat_map(|call| call.args.iter().copied().chain(call.order.iter().map(|it| it.column)));
        let reads = keys.iter().copied().chain(reads).unique().collect_vec();
        let input = input.project(&reads, grouping.exprs_for(&reads));
        let inputs = self.with_passed_keys(&input, learned).into_iter();
        inputs.flat_map(|input| self.phases(input, keys, calls, merges.as_deref(), columns)).collect()
    }

    /// In one phase where each group is on one node already. Otherwise the rows move, or their partial results.
    fn phases(
        &self,
        input: Arc<Candidate>,
        keys: &[Column],
        calls: &[AggregateCall],
        merges: Option<&[AggregateCall]>,
        columns: &[Column],
    ) -> Vec<Arc<Candidate>> {
        let groups = if keys.is_empty() { 1.0 } else { input.estimate.groups(keys) };
        let finish = |input: &Arc<Candidate>, calls: &[AggregateCall]| {
            let mut result = self.grouped(input, keys, calls.to_vec(), false, columns, groups);
            result.estimate.most_rows = if keys.is_empty() { 1.0 } else { result.estimate.most_rows };
            Arc::new(Candidate { summarized: None, ..result })
        };
        if input.partitioning.groups_by(keys) || input.partitioning.is_replicated() && is_repeatable(keys, calls) {
            return vec![finish(&input, calls)];
        }
        if input.partitioning.nodes().len() <= 1 {
            return vec![finish(&self.collect(&input), calls)];
        }
        // Partial results cost little when they do not shrink, and save everything when an estimate was too low.
        // So the rows themselves move only if many were expected, and statistics say that they hardly repeat. They
        // can say so only of one key, since none tells whether several go together.
        let hardly_repeats = |&key: &Column| {
            !input.estimate.of(key).guessed && 2.0 * input.estimate.partial_groups(&[key], input.nodes()) > input.rows()
        };
        let is_founded = input.rows() > SURE_ROWS * input.nodes() && keys.iter().any(hardly_repeats);
        let mut plans = vec![];
        if merges.is_none() || is_founded {
            plans.extend(self.regroup(&input, keys).iter().map(|moved| finish(moved, calls)));
        }
        if let Some(merges) = merges {
            let partial = Arc::new(self.partially_grouped(&input, keys, calls.to_vec()));
            // Hashing and copying wide keys takes as long as shuffling them, which a few bytes less do not make up for.
            let is_wide = |&key: &Column| input.estimate.of(key).width_bytes >= cost::WIDE_KEY_BYTES;
            let bytes = |it: &Candidate| it.rows() * cost::encoded_row_bytes(&it.estimate, it.rows() / it.nodes());
            let saves_little =
                partial.rows() > FUTILE_SHARE * input.rows() && bytes(&partial) > FUTILE_SHARE * bytes(&input);
            if !(is_founded && saves_little && keys.iter().any(is_wide)) {
                plans.extend(self.regroup(&partial, keys).iter().map(|moved| finish(moved, merges)));
            }
        }
        plans
    }

    pub fn partially_grouped(&self, input: &Arc<Candidate>, keys: &[Column], calls: Vec<AggregateCall>) -> Candidate {
        let nodes = if input.partitioning.groups_by(keys) { 1.0 } else { input.nodes() };
        let columns = keys.iter().copied().chain(calls.iter().map(|call| call.output)).collect_vec();
        self.grouped(input, keys, calls, true, &columns, input.estimate.partial_groups(keys, nodes))
    }

    pub fn grouped(
        &self,
        input: &Arc<Candidate>,
        keys: &[Column],
        calls: Vec<AggregateCall>,
        partial: bool,
        columns: &[Column],
        rows: f64,
    ) -> Candidate {
        let rows = (rows * self.knowledge.corrections.of_grouping(keys, partial)).min(input.rows()).max(rows);
        let estimate = input.estimate.grouped(&calls, columns, rows);
        let keeping = cost::table(rows / input.nodes(), estimate.row_bytes(), input.nodes(), self.memory_bytes());
        let result = input.then(Operator::Aggregate(Aggregation { keys: keys.to_vec(), calls, partial }), estimate);
        let keys = keys.iter().map(|&key| input.estimate.of(key)).collect_vec();
        Candidate {
            cost: result.cost
                + keeping
                + cost::grouping(input.rows(), rows, &keys, input.nodes(), self.owners.len() as f64),
            ..result
        }
    }

    /// The ways to bring rows that agree in `keys` together.
    pub fn regroup(&self, input: &Arc<Candidate>, keys: &[Column]) -> Vec<Arc<Candidate>> {
        if keys.is_empty() || self.point.is_some() {
            return vec![self.collect(input)];
        }
        let places = self.destinations(&[(input, keys)]);
        let mut plans = places.iter().map(|place| self.shuffle(input, keys, place)).collect_vec();
        if keys.len() > 1 {
            let spreading = keys.iter().sorted_by_cached_key(|&&key| Reverse(input.estimate.of(key).distinct as u64));
            plans.extend(
                spreading
                    .take(MAX_SINGLE_KEYS)
                    .map(|&key| self.shuffle(input, &[key], &Place::Owners(self.owners.clone()))),
            );
        }
        plans
    }
}

/// Whether all nodes get the same bits from the same rows, in whatever order they meet them.
pub fn is_repeatable(keys: &[Column], calls: &[AggregateCall]) -> bool {
    let is_exact = |column: &Column| !column.ty.has_equal_spellings();
    let is_orderless = |call: &AggregateCall| {
        !matches!(call.function, Aggregate::StringAgg | Aggregate::MergeMoments | Aggregate::CoMoments)
    };
    keys.iter().all(is_exact) && calls.iter().all(|call| is_orderless(call) && call.args.iter().all(is_exact))
}
