//! The exchanges that bring rows to where an operator needs them. No other code makes an exchange.

use std::sync::Arc;

use itertools::Itertools;
use model::{Column, NodeId, plan::Route};

use crate::{
    candidate::{Candidate, Step},
    cost::{self, Traffic},
    estimate::Estimate,
    partitioning::{Partitioning, Place},
    search::Search,
};

/// Few receivers are tried in steps of this factor: the cost is flat around its least.
const RECEIVERS_STEP: usize = 4;

impl Search<'_> {
    /// A replicated result that must count once, or that differs from run to run, is computed on one node.
    pub fn pinned(&self, input: &Arc<Candidate>) -> Arc<Candidate> {
        match input.partitioning.is_replicated() {
            true => input.placed(Partitioning::single(self.context.coordinator)),
            false => input.clone(),
        }
    }

    /// All rows on `node`, in a fragment that runs nowhere else.
    pub fn gather(&self, input: &Arc<Candidate>, node: NodeId) -> Arc<Candidate> {
        let single = Partitioning::single(node);
        if input.partitioning.is_replicated() || input.partitioning.only_node() == Some(node) {
            return input.placed(single);
        }
        let traffic = Traffic::shuffle(&input.estimate, input.nodes(), 1.0, input.nodes(), 0.0);
        exchange(input, Route::Gather, single, traffic)
    }

    /// All rows on the node that has them already, or else on the coordinator, where the answer is wanted.
    pub fn collect(&self, input: &Arc<Candidate>) -> Arc<Candidate> {
        self.gather(input, input.partitioning.only_node().unwrap_or(self.context.coordinator))
    }

    /// All rows on each of `receivers` nodes.
    pub fn broadcast(&self, input: &Arc<Candidate>, receivers: f64) -> Arc<Candidate> {
        let traffic = Traffic::broadcast(&input.estimate, input.nodes(), receivers);
        exchange(input, Route::Broadcast, Partitioning::REPLICATED, traffic)
    }

    /// Each row on the node of `place` that its `key` hashes to.
    pub fn shuffle(&self, input: &Arc<Candidate>, key: &[Column], place: &Place) -> Arc<Candidate> {
        let input = self.pinned(input);
        let (rows, skew) = (&input.estimate, cost::skew(&input.estimate, key));
        match place {
            Place::Exactly(nodes) if nodes.len() == 1 => self.gather(&input, nodes[0]),
            Place::Exactly(nodes) => {
                let traffic = spread(rows, input.nodes(), nodes.len() as f64, skew);
                exchange(&input, Route::Spread(key.to_vec()), Partitioning::hashed(place.clone(), key), traffic)
            }
            Place::Owners(_) | Place::Anywhere => {
                let (sender, traffic) = self.senders_to_shards(&input, key, skew);
                // If the join above runs on fewer owners, the rows of the others are dropped.
                let everywhere = Partitioning::hashed(Place::Owners(self.owners.clone()), key);
                exchange(&sender, Route::ToShards(key.to_vec()), everywhere, traffic)
            }
        }
    }

    /// The places worth shuffling these inputs to: the shard map, which later joins may share, and as few nodes as
    /// the rows deserve.
    pub fn destinations(&self, inputs: &[(&Candidate, &[Column])]) -> Vec<Place> {
        let price = |count: usize| -> f64 {
            let of = |&(input, key): &(&Candidate, &[Column])| {
                let (rows, count) = (&input.estimate, count as f64);
                let keeping = cost::table(rows.rows / count, rows.row_bytes(), count, self.memory_bytes());
                spread(rows, input.nodes(), count, cost::skew(rows, key)).cost + keeping
            };
            inputs.iter().map(of).sum()
        };
        let few =
            self.counts_below(self.owners.len()).map(|count| (count, price(count))).min_by(|a, b| a.1.total_cmp(&b.1));
        [Place::Owners(self.owners.clone())].into_iter().chain(few.map(|(count, _)| self.some_nodes(count))).collect()
    }

    /// From 400 nodes to 400, the pairs alone cost 32 MB, so a small result goes through a few relays. Each has one
    /// range of the hash space, and so rows for only a few of the shards.
    fn senders_to_shards(&self, input: &Arc<Candidate>, key: &[Column], skew: f64) -> (Arc<Candidate>, Traffic) {
        let (rows, senders) = (&input.estimate, input.nodes());
        let (owners, shards) = (self.owners.len() as f64, self.context.assignment.shards().len() as f64);
        let direct = spread(rows, senders, owners, skew);
        let (mut best, mut least) = (None, direct.cost);
        // A second hop sends the rows twice, and can save only what the pairs cost.
        let may_pay = direct.wire_bytes < 4.0 * cost::PAIR_BYTES * senders * owners;
        for count in self.counts_below(senders as usize).take_while(|_| may_pay) {
            let relays = count as f64;
            let last = Traffic::shuffle(rows, relays, owners, (relays * owners).min(shards + relays), skew);
            let cost = spread(rows, senders, relays, skew).cost + last.cost;
            if cost < least {
                (best, least) = (Some((count, last)), cost);
            }
        }
        match best {
            Some((count, last)) => (self.shuffle(input, key, &self.some_nodes(count)), last),
            None => (input.clone(), direct),
        }
    }

    fn counts_below(&self, limit: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(1), |count| Some(count * RECEIVERS_STEP)).take_while(move |&count| count < limit)
    }

    /// The same nodes whenever this query asks for as many, and other nodes for other queries.
    fn some_nodes(&self, count: usize) -> Place {
        if count == 1 {
            return Place::Exactly([self.context.coordinator].into());
        }
        let first = (self.context.seed % self.owners.len() as u64) as usize;
        Place::Exactly(self.owners.iter().cycle().skip(first).take(count).copied().sorted().collect())
    }
}

fn spread(rows: &Estimate, senders: f64, receivers: f64, skew: f64) -> Traffic {
    Traffic::shuffle(rows, senders, receivers, senders * receivers, skew)
}

fn exchange(input: &Arc<Candidate>, route: Route, partitioning: Partitioning, traffic: Traffic) -> Arc<Candidate> {
    Arc::new(Candidate { partitioning, ..input.wrapped(Step::Exchange(route, traffic.wire_bytes), traffic.cost) })
}
