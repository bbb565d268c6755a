//! The plan of a UNION ALL.

use std::sync::Arc;

use itertools::Itertools;
use model::{Column, plan::Operator};

use crate::{
    costing::estimate::{ColumnEstimate, Estimate},
    prepare::tree::LogicalNode,
    search::{
        Search,
        candidate::{Candidate, Choices, Step},
        partitioning::{Partitioning, Place},
    },
    stages::learned::Learned,
};

/// Inputs with at most this share of the largest one's rows move to where that one's key puts them, so that the key survives.
const FOLLOWING_SHARE: f64 = 0.1;

impl Search<'_> {
    /// The union of the inputs' cheapest plans, and one for each key by which all inputs can be partitioned.
    pub fn unions(&self, inputs: &[(LogicalNode, Vec<Column>)], columns: &[Column], learned: &Learned) -> Choices {
        let plans = |(node, own): &(LogicalNode, Vec<Column>)| {
            let renames = columns.iter().zip(own).map(|(&column, &own)| (column, own.into())).collect_vec();
            self.plan(node, &learned.below(&renames)).iter().map(|it| it.project(own, vec![])).collect_vec()
        };
        let inputs = inputs.iter().map(plans).collect_vec();
        let keys = inputs.iter().take(1).flatten().filter_map(|it| key_of(it)).filter(|key| !key.is_empty());
        let by = |key: Vec<usize>| -> Option<Vec<_>> {
            let follows = |plan: &&Arc<Candidate>| plan.rows() <= FOLLOWING_SHARE * inputs[0][0].rows();
            let with_key = |plans: &Vec<Arc<Candidate>>| {
                plans.iter().find(|it| has_key(it, &key)).or(plans.first().filter(follows)).cloned()
            };
            inputs.iter().map(with_key).collect()
        };
        let keyed = keys.filter(|_| inputs.iter().any(|plans| plans.len() > 1)).filter_map(by);
        let cheapest = inputs.iter().map(|plans| plans[0].clone()).collect();
        [cheapest].into_iter().chain(keyed).map(|inputs| Arc::new(self.union(inputs, columns))).collect()
    }

    /// Inputs that rest on the owners stay there, and the others join them.
    pub fn union(&self, mut inputs: Vec<Arc<Candidate>>, columns: &[Column]) -> Candidate {
        let largest = inputs.iter().max_by(|a, b| a.rows().total_cmp(&b.rows())).cloned();
        let on_owners = |input: &Candidate| matches!(input.partitioning.place, Place::Owners(_));
        let at = |positions: &[usize], columns: &[Column]| positions.iter().map(|&at| columns[at]).collect_vec();
        let partitioning = if inputs.iter().all(|input| input.partitioning.is_replicated()) {
            Partitioning::REPLICATED
        } else if self.point.is_none() && inputs.iter().any(|input| on_owners(input) && input.nodes() > 1.0) {
            let few_rows = FOLLOWING_SHARE * largest.as_ref().map_or(0.0, |it| it.rows());
            let can_follow = |key: &Vec<usize>| inputs.iter().all(|it| it.rows() <= few_rows || has_key(it, key));
            let key = largest.as_deref().and_then(key_of).filter(can_follow).unwrap_or_default();
            for input in inputs.iter_mut().filter(|it| !on_owners(it) || !key.is_empty() && !has_key(it, &key)) {
                let own = input.estimate.delivered();
                let own = if key.is_empty() { own } else { at(&key, &own) };
                *input = self.shuffle(input, &own, &Place::Owners(self.owners.clone()));
            }
            let nodes = inputs.iter().flat_map(|it| it.partitioning.nodes()).copied().sorted().dedup();
            Partitioning::hashed(Place::Owners(nodes.collect()), &at(&key, columns))
        } else {
            let home = largest.as_ref().filter(|it| on_owners(it) && self.point.is_none());
            let node = home.and_then(|it| it.partitioning.only_node()).unwrap_or(self.context.coordinator);
            inputs = inputs.iter().map(|input| self.gather(input, node)).collect();
            Partitioning::single(node)
        };
        let total = |of: fn(&Candidate) -> f64| inputs.iter().map(|input| of(input)).sum::<f64>();
        let mut estimate = Estimate::guess(columns, total(Candidate::rows), total(|it| it.estimate.most_rows));
        if let Some(largest) = largest {
            let like = largest.estimate.columns.iter().zip(columns);
            estimate.columns = like.map(|(&it, &column)| ColumnEstimate { column, ..it }).collect();
        }
        let (step, cost) = (Step::Local(Arc::new(Operator::Union)), total(|it| it.cost));
        Candidate { step, inputs, estimate, partitioning, cost, summarized: None, technique: None }
    }
}

/// The positions of the columns that tell each row's shard.
fn key_of(input: &Candidate) -> Option<Vec<usize>> {
    let position = |part| (0..input.estimate.columns.len()).find(|&at| tells(input, part, at));
    (0..input.partitioning.parts()).map(position).collect()
}

fn has_key(input: &Candidate, positions: &[usize]) -> bool {
    input.partitioning.parts() == positions.len()
        && positions.iter().enumerate().all(|(part, &at)| tells(input, part, at))
}

fn tells(input: &Candidate, part: usize, position: usize) -> bool {
    let (Partitioning { place, key }, column) = (&input.partitioning, input.estimate.columns[position].column);
    matches!(place, Place::Owners(_)) && key.iter().any(|it| (it.part, it.column, it.padded) == (part, column, false))
}
