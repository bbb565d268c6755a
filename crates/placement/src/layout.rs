use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque},
};

use model::{NodeId, ShardMap};

use crate::{
    EligibleNode, LEAST_MACHINES, LEAST_NODES_TO_OUTLIVE_VOTERS, REPLICAS, SHARDS_PER_NODE, machines::Machines,
};

/// No data moves between two nodes whose disks differ by less than a tenth. Reads are evened out for free anyway.
const UNEVEN_ONE_IN: u64 = 10;

/// To keep a replica off the voters, a node takes up to a fifth more than the average. Two of seven nodes need a sixth.
const OVERLOAD_ONE_IN: u64 = 5;

/// Loads that differ by less than this part of a shard are the same but for rounding.
const ROUNDING_ONE_IN: u64 = 64;

/// Whether one node should hand the reads of so large a share to another.
type IsWorthIt<'a> = Box<dyn Fn(usize, usize, u64) -> bool + 'a>;

/// A shard map being worked on. Nodes, domains and shards are all positions here.
pub struct Layout {
    ids: Vec<NodeId>,
    domains: Vec<usize>,
    is_full: Vec<bool>,
    /// All false in a cluster that is too small to outlive its voters.
    votes: Vec<bool>,
    /// How many replicas a shard should have, and over how many domains.
    replicas: usize,
    spread: usize,
    shards: Vec<Placed>,
    /// The share of the hash space that each node stores.
    loads: Vec<u64>,
    machines: Option<Machines>,
}

struct Placed {
    share: u64,
    holders: Vec<usize>,
}

impl Layout {
    pub fn new(nodes: &[EligibleNode], full: &[NodeId]) -> Self {
        let mut names = BTreeMap::new();
        let mut domains = Vec::new();
        for node in nodes {
            let next = names.len();
            domains.push(*names.entry(node.domain).or_insert(next));
        }
        let with_room: BTreeSet<_> =
            nodes.iter().filter(|node| !full.contains(&node.id)).map(|node| node.domain).collect();
        Self {
            is_full: nodes.iter().map(|node| full.contains(&node.id)).collect(),
            votes: vec![false; nodes.len()],
            ids: nodes.iter().map(|node| node.id).collect(),
            domains,
            replicas: REPLICAS.min(nodes.len()),
            spread: REPLICAS.min(with_room.len()),
            shards: Vec::new(),
            loads: vec![0; nodes.len()],
            machines: None,
        }
    }

    /// From now on it keeps the replica groups of `map`, and evens out the machines too, if the domains are such.
    pub fn heed_machines(&mut self, map: &ShardMap) {
        let are_machines = BTreeSet::from_iter(&self.domains).len() >= LEAST_MACHINES;
        self.machines = are_machines.then(|| Machines::new(map, &self.ids, &self.domains));
    }

    /// For each node, the mean of these loads on its machine. All are zero unless machines are heeded.
    fn machine_means(&self, loads: &[u64]) -> Vec<u64> {
        self.machines.as_ref().map_or_else(|| vec![0; loads.len()], |machines| machines.means(loads))
    }

    fn groups_served(&self, holders: impl Iterator<Item = usize>) -> usize {
        self.machines.as_ref().map_or(0, |machines| machines.groups_served(holders))
    }

    pub fn set_voters(&mut self, voters: &[NodeId]) {
        if self.ids.len() >= LEAST_NODES_TO_OUTLIVE_VOTERS {
            self.votes = self.ids.iter().map(|id| voters.contains(id)).collect();
        }
    }

    pub fn push(&mut self, share: u64, holders: Vec<usize>) {
        holders.iter().for_each(|&node| self.loads[node] += share);
        self.shards.push(Placed { share, holders });
    }

    pub fn holders(&self) -> impl Iterator<Item = Vec<NodeId>> {
        self.shards.iter().map(|shard| shard.holders.iter().map(|&node| self.ids[node]).collect())
    }

    /// Drops surplus replicas, and those that leave no room to reach another domain.
    pub fn trim(&mut self) {
        for shard in 0..self.shards.len() {
            loop {
                let holders = &self.shards[shard].holders;
                let missing_domains = self.spread.saturating_sub(self.domains_of(holders.iter().copied()));
                if holders.len() + missing_domains <= self.replicas {
                    break;
                }
                let dispensable = |&place: &usize| {
                    let node = holders[place];
                    let served = self.groups_served(holders.iter().copied().filter(|&other| other != node));
                    (
                        self.sharing_domain(holders, node),
                        !self.is_last_beyond_voters(holders, node),
                        served,
                        self.loads[node],
                    )
                };
                let place = (0..holders.len()).max_by_key(dispensable).expect("there are too many holders");
                let node = self.shards[shard].holders.remove(place);
                self.loads[node] -= self.shards[shard].share;
            }
        }
    }

    /// Gives each shard the replicas that it lacks: where there is room, in a new domain if there is one, and there on the emptiest node.
    pub fn fill(&mut self) {
        let count = self.ids.len();
        // With this stride, a shard has a replica among every third node, so those can answer a query by themselves.
        let stride = if count >= 2 * REPLICAS * SHARDS_PER_NODE { REPLICAS } else { 1 };
        for wanted in 1..=self.replicas {
            for shard in 0..self.shards.len() {
                let holders = &self.shards[shard].holders;
                if holders.len() >= wanted {
                    continue;
                }
                // Each of a node's shards looks from a different neighbour, so that its failure burdens several.
                let from = shard + 1 + stride * (shard / count) % (count - 1).max(1);
                let candidates = (from..from + count).map(|node| node % count).filter(|node| !holders.contains(node));
                let is_off_stride =
                    |node: usize| (node + count - shard % count) % count % stride != (wanted - 1) % stride;
                let means = self.machine_means(&self.loads);
                let node = candidates
                    .min_by_key(|&node| {
                        (
                            self.is_full[node],
                            self.sharing_domain(holders, node) > 0,
                            self.loads[node],
                            Reverse(self.groups_served(holders.iter().copied().chain([node]))),
                            means[node],
                            is_off_stride(node),
                        )
                    })
                    .expect("there are as many nodes as replicas");
                self.loads[node] += self.shards[shard].share;
                self.shards[shard].holders.push(node);
            }
        }
    }

    /// Moves replicas from the fullest nodes to the emptiest. It ends, since every move lowers the sum of squared
    /// loads.
    pub fn balance_replicas(&mut self) {
        while let Some((shard, place, to)) = self.best_move(true).or_else(|| self.best_move(false)) {
            self.move_replica(shard, place, to);
        }
    }

    fn move_replica(&mut self, shard: usize, place: usize, to: usize) {
        let Placed { share, holders } = &mut self.shards[shard];
        self.loads[holders[place]] -= *share;
        self.loads[to] += *share;
        holders[place] = to;
    }

    fn best_move(&self, keeps_groups: bool) -> Option<(usize, usize, usize)> {
        let means = self.machine_means(&self.loads);
        let mut emptiest: Vec<_> = (0..self.ids.len()).filter(|&node| !self.is_full[node]).collect();
        emptiest.sort_by_key(|&node| (self.loads[node], means[node]));
        let places = self.shards.iter().enumerate();
        let mut fullest: Vec<_> =
            places.flat_map(|(shard, placed)| (0..placed.holders.len()).map(move |place| (shard, place))).collect();
        // Among a node's replicas the later places go first, which leaves its reads where they are.
        fullest.sort_by_key(|&(shard, place)| {
            let node = self.shards[shard].holders[place];
            Reverse((self.loads[node], means[node], place))
        });
        fullest.into_iter().find_map(|(shard, place)| {
            let Placed { share, holders } = &self.shards[shard];
            let from = holders[place];
            let staying = || holders.iter().copied().filter(move |&node| node != from);
            let is_worth_it = |to: u64, from: u64| evens_out(from, to, *share) && from - to > from / UNEVEN_ONE_IN;
            let mut lighter = emptiest.iter().copied().take_while(|&to| is_worth_it(self.loads[to], self.loads[from]));
            let spread = || self.spread.max(self.domains_of(holders.iter().copied()));
            let served = if keeps_groups { self.groups_served(holders.iter().copied()) } else { 0 };
            let to = lighter.find(|&to| {
                !(holders.contains(&to) || self.votes[to] && self.is_last_beyond_voters(holders, from))
                    && self.domains_of(staying().chain([to])) >= spread()
                    && self.groups_served(staying().chain([to])) >= served
            })?;
            Some((shard, place, to))
        })
    }

    /// A shard that lies wholly on voters trades a replica for one of an equal shard, so that no load changes. If there is no
    /// such trade, a node without a vote takes it on top of its share.
    pub fn keep_one_beyond_voters(&mut self) {
        let mut has_changed = true;
        // It ends, since no step here leaves a shard on voters alone that was not.
        while std::mem::take(&mut has_changed) {
            for shard in 0..self.shards.len() {
                if !self.shards[shard].holders.iter().all(|&node| self.votes[node]) {
                    continue;
                }
                if let Some((place, other, other_place)) = self.best_trade(shard) {
                    let (from, to) = (self.shards[shard].holders[place], self.shards[other].holders[other_place]);
                    self.move_replica(shard, place, to);
                    self.move_replica(other, other_place, from);
                    has_changed = true;
                } else if let Some((place, to)) = self.best_overload(shard) {
                    self.move_replica(shard, place, to);
                    has_changed = true;
                }
            }
            if has_changed {
                self.balance_replicas();
            }
        }
    }

    fn is_last_beyond_voters(&self, holders: &[usize], node: usize) -> bool {
        holders.iter().all(|&holder| self.votes[holder] == (holder != node))
    }

    /// Whether the node may take the place of one of the holders, and leaves one of them without a vote.
    fn may_take(&self, holders: &[usize], place: usize, node: usize) -> bool {
        let changed = (0..holders.len()).map(|at| if at == place { node } else { holders[at] });
        !self.is_full[node]
            && !holders.contains(&node)
            && self.domains_of(changed.clone()) >= self.domains_of(holders.iter().copied())
            && changed.clone().any(|node| !self.votes[node])
    }

    fn best_overload(&self, shard: usize) -> Option<(usize, usize)> {
        let Placed { share, holders } = &self.shards[shard];
        let all: u64 = self.loads.iter().sum();
        let most = (all + all / OVERLOAD_ONE_IN) / self.ids.len() as u64;
        let with_room = (0..self.ids.len()).filter(|&to| self.loads[to] + share <= most);
        let moves = with_room.flat_map(|to| (0..holders.len()).map(move |place| (place, to)));
        let rank = |&(place, to): &(usize, usize)| (self.loads[to], Reverse((self.loads[holders[place]], place)));
        moves.filter(|&(place, to)| self.may_take(holders, place, to)).min_by_key(rank)
    }

    /// It prefers two replicas that are on the same stride, as `fill` has dealt them.
    fn best_trade(&self, shard: usize) -> Option<(usize, usize, usize)> {
        let own = &self.shards[shard];
        let equals = self.shards.iter().enumerate().filter(|(_, other)| other.share.abs_diff(own.share) <= 1);
        let theirs = equals.flat_map(|(at, other)| (0..other.holders.len()).map(move |place| (at, place)));
        let trades = theirs.flat_map(|(other, at)| (0..own.holders.len()).map(move |place| (place, other, at)));
        let nodes = |&(place, other, at): &(usize, usize, usize)| (own.holders[place], self.shards[other].holders[at]);
        let is_legal = |trade @ &(place, other, at): &(usize, usize, usize)| {
            let (from, to) = nodes(trade);
            self.may_take(&own.holders, place, to) && self.may_take(&self.shards[other].holders, at, from)
        };
        let stride_of = |shard: usize, place: usize| (shard % self.ids.len() + place) % REPLICAS;
        let rank = |&(place, other, at): &(usize, usize, usize)| {
            (stride_of(shard, place) != stride_of(other, at), Reverse(place.min(at)))
        };
        trades.filter(is_legal).min_by_key(rank)
    }

    /// Evens out reads by reordering each shard's replicas, which moves no data.
    pub fn balance_first_replicas(&mut self) {
        self.hand_on_reads(|_, reads| Box::new(move |from, to, share| evens_out(reads[from], reads[to], share)));
        // Two nodes only swap their loads here, so the nodes stay as even as they are.
        self.hand_on_reads(|layout, reads| {
            let means = layout.machine_means(reads);
            Box::new(move |from, to, share| {
                reads[from].abs_diff(reads[to] + share) <= share / ROUNDING_ONE_IN
                    && layout.machines.as_ref().is_some_and(|machines| machines.evens_out(&means, from, to, share))
            })
        });
    }

    fn hand_on_reads(&mut self, rule: impl for<'a> Fn(&'a Self, &'a [u64]) -> IsWorthIt<'a>) {
        while let Some(chain) = self.best_chain(&rule) {
            for (shard, place) in chain {
                self.shards[shard].holders.swap(0, place);
            }
        }
    }

    /// A busy node may share no shard with an idle one, so reads are handed along a chain of equal shards.
    fn best_chain(&self, rule: impl for<'a> Fn(&'a Self, &'a [u64]) -> IsWorthIt<'a>) -> Option<Vec<(usize, usize)>> {
        let mut read_by = vec![Vec::new(); self.ids.len()];
        let mut reads = vec![0; self.ids.len()];
        for (shard, placed) in self.shards.iter().enumerate() {
            read_by[placed.holders[0]].push(shard);
            reads[placed.holders[0]] += placed.share;
        }
        let is_worth_it = rule(self, &reads);
        let mut starts: Vec<_> = self.shards.iter().map(|placed| (placed.holders[0], placed.share)).collect();
        starts.sort_by_key(|&(node, share)| (Reverse(reads[node]), node, share));
        starts.dedup();
        let has_taker = |&(start, share): &(usize, u64)| (0..reads.len()).any(|node| is_worth_it(start, node, share));
        starts.into_iter().filter(has_taker).find_map(|(start, share)| {
            let mut reached_by = vec![None; self.ids.len()];
            let mut queue = VecDeque::from([start]);
            while let Some(node) = queue.pop_front() {
                if is_worth_it(start, node, share) {
                    let before = |&(shard, _): &(usize, usize)| reached_by[self.shards[shard].holders[0]];
                    return Some(std::iter::successors(reached_by[node], before).collect());
                }
                for &shard in read_by[node].iter().filter(|&&shard| self.shards[shard].share.abs_diff(share) <= 1) {
                    for (place, &next) in self.shards[shard].holders.iter().enumerate().skip(1) {
                        if next != start && reached_by[next].is_none() {
                            reached_by[next] = Some((shard, place));
                            queue.push_back(next);
                        }
                    }
                }
            }
            None
        })
    }

    fn sharing_domain(&self, holders: &[usize], node: usize) -> usize {
        holders.iter().filter(|&&holder| self.domains[holder] == self.domains[node]).count()
    }

    fn domains_of(&self, nodes: impl Iterator<Item = usize> + Clone) -> usize {
        let is_new = |&(place, node): &(usize, usize)| {
            nodes.clone().take(place).all(|other| self.domains[other] != self.domains[node])
        };
        nodes.clone().enumerate().filter(is_new).count()
    }
}

/// Whether handing over `share` is worth it. The margin keeps rounding in the shares from causing moves.
fn evens_out(from: u64, to: u64, share: u64) -> bool {
    from >= to + share + share / 2
}
