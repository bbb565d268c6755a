//! The order in which a new map deals shards out to nodes (journal 3240).
//!
//! Every third node of that order is in the same replica group. In the order of joining, a machine with eight nodes may
//! have seven in one group and none in another, and the first group's queries all wait for that machine.

use std::collections::BTreeMap;

use crate::{EligibleNode, LEAST_MACHINES, REPLICAS};

/// Reorders the nodes so that each domain has as many in every replica group, give or take one.
pub fn spread_groups(nodes: &mut [EligibleNode]) {
    let domains = by_domain(nodes);
    if domains.len() < LEAST_MACHINES {
        return;
    }
    // Neighbours share shards, so each domain's nodes lie as far apart as they can.
    let apart = |own: &Vec<usize>| {
        let place = |(rank, &at): (usize, &usize)| ((2 * rank + 1) * nodes.len() / own.len(), own[0], at);
        Vec::from_iter(own.iter().enumerate().map(place))
    };
    let mut places = Vec::from_iter(domains.values().flat_map(apart));
    places.sort_unstable();
    let interleaved = Vec::from_iter(places.into_iter().map(|(.., at)| nodes[at]));
    nodes.copy_from_slice(&interleaved);
    reorder_triples(nodes);
}

pub(crate) fn by_domain<'a>(nodes: &[EligibleNode<'a>]) -> BTreeMap<&'a str, Vec<usize>> {
    let mut domains = BTreeMap::<_, Vec<_>>::new();
    nodes.iter().enumerate().for_each(|(at, node)| domains.entry(node.domain).or_default().push(at));
    domains
}

/// Three nodes in a row are in three groups, in whichever order they stand.
fn reorder_triples(nodes: &mut [EligibleNode]) {
    let in_whole_triples = nodes.len() / REPLICAS * REPLICAS;
    let mut colouring =
        Colouring { ends: vec![[0; 2]; in_whole_triples], sets: vec![[None; REPLICAS]; nodes.len() / REPLICAS] };
    for siblings in by_domain(&nodes[..in_whole_triples]).values().flat_map(|own| own.chunks(REPLICAS)) {
        siblings.iter().for_each(|&node| colouring.ends[node] = [node / REPLICAS, colouring.sets.len()]);
        colouring.sets.push([None; REPLICAS]);
    }
    (0..in_whole_triples).for_each(|node| colouring.add(node));
    let order = colouring.sets[..nodes.len() / REPLICAS].iter().flatten().flatten();
    let reordered = Vec::from_iter(order.map(|&node| nodes[node]));
    nodes[..in_whole_triples].copy_from_slice(&reordered);
}

/// An edge colouring of a bipartite graph, by König's method. Each node is an edge between two sets of at most three
/// nodes: its triple, and some of its domain. A colour is a group, and no set has two nodes of one.
struct Colouring {
    ends: Vec<[usize; 2]>,
    /// For each set, its node in each group.
    sets: Vec<[Option<usize>; REPLICAS]>,
}

impl Colouring {
    fn add(&mut self, node: usize) {
        let [triple, siblings] = self.ends[node];
        let is_free = |set: usize, group: &usize| self.sets[set][*group].is_none();
        let free_in = |set: usize| (0..REPLICAS).filter(move |group| is_free(set, group));
        if let Some(group) = free_in(triple).find(|group| is_free(siblings, group)) {
            return self.set(node, group, Some(node));
        }
        let [wanted, spare] = [triple, siblings].map(|set| free_in(set).next().expect("a set has three nodes at most"));
        // Along the path that alternates between these two groups, they are swapped. It cannot reach the triple.
        let (mut path, mut set, mut groups) = (Vec::new(), siblings, [wanted, spare]);
        while let Some(other) = self.sets[set][groups[0]] {
            path.push((other, groups));
            set = self.ends[other].iter().sum::<usize>() - set;
            groups.reverse();
        }
        path.iter().for_each(|&(other, [old, _])| self.set(other, old, None));
        path.iter().for_each(|&(other, [_, new])| self.set(other, new, Some(other)));
        self.set(node, wanted, Some(node));
    }

    fn set(&mut self, node: usize, group: usize, to: Option<usize>) {
        self.ends[node].iter().for_each(|&set| self.sets[set][group] = to);
    }
}

#[cfg(test)]
mod tests {
    use model::NodeId;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn every_domain_is_shared_evenly_and_few_domains_change_nothing(domains in prop::collection::vec(0..30usize, 0..300)) {
            let names = Vec::from_iter(domains.iter().map(usize::to_string));
            let mut nodes = Vec::from_iter(names.iter().zip(0..).map(|(domain, id)| EligibleNode { id: NodeId(id), domain }));
            spread_groups(&mut nodes);
            let ids = Vec::from_iter(nodes.iter().map(|node| node.id.0 as usize));
            prop_assert!((0..domains.len()).all(|id| ids.contains(&id)));

            let mut counts = BTreeMap::<_, [usize; REPLICAS]>::new();
            for (at, node) in nodes.chunks_exact(REPLICAS).flatten().enumerate() {
                counts.entry(node.domain).or_default()[at % REPLICAS] += 1;
            }
            if by_domain(&nodes).len() < LEAST_MACHINES {
                prop_assert!(ids.is_sorted());
            } else {
                prop_assert!(counts.values().all(|own| own.iter().max().unwrap() - own.iter().min().unwrap() <= 1));
            }
        }
    }
}
