//! The exchanges that bring rows to where an operator needs them. No other code makes an exchange.

use std::sync::Arc;

use itertools::Itertools;
use model::{
    Column, NodeId,
    plan::{Exceptions, Hop, Hot, Operator, Route},
};

use crate::{
    Technique,
    costing::{
        cost::{self, Traffic},
        estimate::Estimate,
    },
    search::{
        Search,
        candidate::{Candidate, Step},
        partitioning::{Partitioning, Place},
    },
};

/// Fewer receivers than this, but for one, would share too little work to be worth sending the result on again.
const FEWEST_RECEIVERS: usize = 4;

/// A second hop adds to the wait, so it must leave no more than this share of the cost.
const RELAYED_SHARE: f64 = 0.9;

/// Unless it has this many groups, and more nodes in each, a grid saves too few messages to be worth its second hop.
const LEAST_GRID_SIDE: f64 = 4.0;

/// However many messages a grid saves, it may send only this many times the bytes.
const MOST_GRID_BYTES: f64 = 1.1;

type Relayed = (usize, Traffic, f64);

/// A shuffle in two hops.
struct Grid {
    width: u16,
    first: Traffic,
    second: Traffic,
}

impl Grid {
    fn cost(&self) -> f64 {
        self.first.cost + self.second.cost
    }
}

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
        if self.point.is_some() {
            let fetched = exchange(input, Route::Gather, single, Traffic::default());
            return Arc::new(self.point_priced(Arc::unwrap_or_clone(fetched)));
        }
        let traffic = Traffic::gather(&input.estimate, input.nodes(), self.owners.len() as f64);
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
        self.shuffle_except(input, key, place, Exceptions::default(), 0.0)
    }

    /// `hot_share` is that of the rows whose keys are among the hot exceptions.
    pub fn shuffle_except(
        &self,
        input: &Arc<Candidate>,
        key: &[Column],
        place: &Place,
        mut exceptions: Exceptions,
        hot_share: f64,
    ) -> Arc<Candidate> {
        let mut input = self.pinned(input);
        let (route, place) = match place {
            Place::Exactly(nodes) if nodes.len() == 1 => return self.gather(&input, nodes[0]),
            Place::Exactly(_) => (Route::Spread(key.to_vec()), place.clone()),
            // If the join above runs on fewer owners, the rows of the others are dropped.
            Place::Owners(_) | Place::Anywhere => (Route::ToShards(key.to_vec()), Place::Owners(self.owners.clone())),
        };
        let (senders, receivers) = (input.nodes(), place.nodes().len() as f64);
        let nulls = key.iter().filter(|_| exceptions.nulls_stay).map(|&it| input.estimate.of(it).null_share);
        let stay = nulls.fold(if let Hot::Stay(_) = exceptions.hot { hot_share } else { 0.0 }, f64::max);
        let rows =
            Estimate { rows: input.rows() * (1.0 - stay * (receivers / senders).min(1.0)), ..input.estimate.clone() };
        let skew = if stay > 0.0 { 0.0 } else { cost::skew(&rows, key) };
        let mut traffic = match &input.step {
            // No sender has a key twice.
            Step::Local(it) if matches!(&**it, Operator::Aggregate(partial) if partial.keys == key) => {
                spread(&rows, senders, receivers, skew)
            }
            _ => spread(&cost::with_repeats_saved(&rows, key, senders, receivers), senders, receivers, skew),
        };
        let mut technique = matches!(place, Place::Exactly(_)).then_some(Technique::FewReceivers);
        // A row that is to stay must not have moved. In a grid it stays twice.
        let may_move = !exceptions.nulls_stay && !matches!(exceptions.hot, Hot::Stay(_));
        let relayed = may_move.then(|| self.relays(&rows, senders, &place, skew, traffic)).flatten();
        let grid = self.grid(&rows, senders, receivers, skew, traffic);
        if let Some(grid) = grid.filter(|grid| relayed.is_none_or(|it| grid.cost() < it.2)) {
            let hot = if let Hot::Stay(_) = exceptions.hot { exceptions.hot.clone() } else { Hot::None };
            let first = Exceptions { hop: Hop::First { width: grid.width }, hot, ..exceptions };
            let step = Step::Exchange(route.clone(), first, grid.first.wire_bytes);
            let (partitioning, technique) = (Partitioning::hashed(place.clone(), &[]), Some(Technique::Grid));
            input = Arc::new(Candidate { partitioning, technique, ..input.wrapped(step, grid.first.cost) });
            (traffic, exceptions.hop) = (grid.second, Hop::Second { width: grid.width });
        } else if let Some((relays, last, _)) = relayed {
            input = self.direct_shuffle(&input, key, relays).using(Technique::Relays);
            traffic = last;
        }
        if let Hot::Copied(_) = exceptions.hot {
            traffic = traffic.and(Traffic::copies(&input.estimate, hot_share, input.nodes(), receivers));
        }
        let mut partitioning = Partitioning::hashed(place, key);
        if exceptions.nulls_stay {
            partitioning.key.iter_mut().for_each(|it| it.padded = true);
            technique = Some(Technique::NullKeys);
        }
        technique = if exceptions.hot == Hot::None { technique } else { Some(Technique::HotKeys) };
        let step = Step::Exchange(route, exceptions, traffic.wire_bytes);
        Arc::new(Candidate { partitioning, technique, ..input.wrapped(step, traffic.cost) })
    }

    fn direct_shuffle(&self, input: &Arc<Candidate>, key: &[Column], count: usize) -> Arc<Candidate> {
        let place = self.some_nodes(count);
        if count == 1 {
            return self.gather(input, place.nodes()[0]);
        }
        let traffic = spread(&input.estimate, input.nodes(), count as f64, cost::skew(&input.estimate, key));
        exchange(input, Route::Spread(key.to_vec()), Partitioning::hashed(place, key), traffic)
    }

    /// For an input that is partitioned by `key` already: copies the rows of hot keys, this share of all, to every node.
    pub fn copy_in_place(&self, input: &Arc<Candidate>, key: &[Column], hot: Vec<u64>, share: f64) -> Arc<Candidate> {
        let (place, nodes) = (input.partitioning.place.clone(), input.nodes());
        let route =
            if let Place::Exactly(_) = place { Route::Spread(key.to_vec()) } else { Route::ToShards(key.to_vec()) };
        let traffic = Traffic::copies(&input.estimate, share, (hot.len() as f64).min(nodes), nodes);
        // The other rows cross no wire, but they wait in the node's outbox.
        let waiting = cost::table(input.rows() / nodes, input.estimate.row_bytes(), nodes, self.memory_bytes());
        let step =
            Step::Exchange(route, Exceptions { hot: Hot::Copied(hot), ..Exceptions::default() }, traffic.wire_bytes);
        Arc::new(Candidate {
            partitioning: Partitioning::hashed(place, key),
            ..input.wrapped(step, traffic.cost + waiting)
        })
    }

    /// Each row on the node that its `stamp` names. To the rows that asked for them, they are as good as replicated.
    pub fn send_back(&self, input: &Arc<Candidate>, stamp: Column, receivers: f64) -> Arc<Candidate> {
        let traffic = spread(&input.estimate, input.nodes(), receivers, 0.0);
        exchange(input, Route::ToNode(stamp), Partitioning::REPLICATED, traffic)
    }

    /// Each row on the one of these `nodes` that its `range` names.
    pub fn to_ranges(&self, input: &Arc<Candidate>, range: Column, nodes: &[NodeId]) -> Arc<Candidate> {
        let traffic = spread(&input.estimate, input.nodes(), nodes.len() as f64, 0.0);
        let partitioning = Partitioning::hashed(Place::Owners(nodes.into()), &[]);
        exchange(input, Route::ToRange(range), partitioning, traffic).using(Technique::Ranges)
    }

    /// The places worth shuffling these inputs to: the shard map, which later joins may share, and as few nodes as
    /// the rows deserve.
    pub fn destinations(&self, inputs: &[(&Candidate, &[Column])]) -> Vec<Place> {
        let price = |count: usize| -> f64 {
            let of = |&(input, key): &(&Candidate, &[Column])| {
                let (rows, skew, receivers) = (&input.estimate, cost::skew(&input.estimate, key), count as f64);
                let keeping = cost::table(rows.rows / receivers, rows.row_bytes(), receivers, self.memory_bytes());
                let direct = spread(rows, input.nodes(), receivers, skew);
                let relayed = self.relays_to(rows, input.nodes(), receivers, receivers, skew, direct);
                relayed.map_or(direct.cost, |it| it.2) + keeping
            };
            inputs.iter().map(of).sum()
        };
        let counts = self.counts_below(self.owners.len()).filter(|_| self.uses(Technique::FewReceivers));
        let few = counts.map(|count| (count, price(count))).min_by(|a, b| a.1.total_cmp(&b.1));
        [Place::Owners(self.owners.clone())].into_iter().chain(few.map(|(count, _)| self.some_nodes(count))).collect()
    }

    /// From 400 nodes to 400, the pairs alone cost 32 MB, so a small result goes through a few relays. Each has one
    /// range of the hash space, and so rows for only a few of the shards.
    ///
    /// Gives their number, the second hop and the cost of both, if that is less than the `direct` one's.
    fn relays(&self, rows: &Estimate, senders: f64, place: &Place, skew: f64, direct: Traffic) -> Option<Relayed> {
        let receivers = place.nodes().len() as f64;
        let ranges =
            if let Place::Exactly(_) = place { receivers } else { self.context.assignment.shards().len() as f64 };
        self.relays_to(rows, senders, receivers, ranges, skew, direct)
    }

    /// The receivers have this many `ranges` of the hash space between them.
    fn relays_to(
        &self,
        rows: &Estimate,
        senders: f64,
        receivers: f64,
        ranges: f64,
        skew: f64,
        direct: Traffic,
    ) -> Option<Relayed> {
        let may_pay = pairs_matter(direct, senders, receivers) && self.uses(Technique::Relays);
        let hops = self.counts_below(senders.min(receivers) as usize).take_while(|_| may_pay).map(|count| {
            let relays = count as f64;
            let last = Traffic::shuffle(rows, relays, receivers, (relays * receivers).min(ranges + relays), skew);
            (count, last, spread(rows, senders, relays, skew).cost + last.cost)
        });
        hops.filter(|it| it.2 < direct.cost * RELAYED_SHARE).min_by(|a, b| a.2.total_cmp(&b.2))
    }

    /// Every receiver is also a relay, for a group of its neighbours. So 400 nodes need 16,000 pairs instead of 160,000, and
    /// none carries more than its share. Gives the grid if it costs less than the `direct` shuffle.
    fn grid(&self, rows: &Estimate, senders: f64, receivers: f64, skew: f64, direct: Traffic) -> Option<Grid> {
        let groups = (receivers / senders.sqrt()).round();
        let width = (receivers / groups).ceil();
        if groups < LEAST_GRID_SIDE || width <= LEAST_GRID_SIDE || !self.uses(Technique::Grid) {
            return None;
        }
        let first = Traffic::shuffle(rows, senders, receivers, senders * groups, skew / width);
        let second = Traffic::shuffle(rows, receivers, receivers, receivers * width, skew);
        let grid = Grid { width: width as u16, first, second };
        let bytes_hold = first.wire_bytes + second.wire_bytes <= direct.wire_bytes * MOST_GRID_BYTES;
        (bytes_hold && grid.cost() < direct.cost * RELAYED_SHARE).then_some(grid)
    }

    fn counts_below(&self, limit: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(1), |count| Some(FEWEST_RECEIVERS.max(count * 2)))
            .take_while(move |&count| count < limit)
    }

    /// The same nodes whenever this query asks for as many, and other nodes for other queries.
    pub fn some_nodes(&self, count: usize) -> Place {
        if count == 1 {
            return Place::Exactly([self.context.coordinator].into());
        }
        let first = (self.context.seed % self.owners.len() as u64) as usize;
        Place::Exactly(self.owners.iter().cycle().skip(first).take(count).copied().sorted().collect())
    }
}

/// A second hop sends the rows twice, and can save only what the pairs cost.
fn pairs_matter(direct: Traffic, senders: f64, receivers: f64) -> bool {
    direct.wire_bytes < 4.0 * cost::PAIR_BYTES * senders * receivers
}

fn spread(rows: &Estimate, senders: f64, receivers: f64, skew: f64) -> Traffic {
    Traffic::shuffle(rows, senders, receivers, senders * receivers, skew)
}

fn exchange(input: &Arc<Candidate>, route: Route, partitioning: Partitioning, traffic: Traffic) -> Arc<Candidate> {
    Arc::new(Candidate {
        partitioning,
        ..input.wrapped(Step::Exchange(route, Exceptions::default(), traffic.wire_bytes), traffic.cost)
    })
}
