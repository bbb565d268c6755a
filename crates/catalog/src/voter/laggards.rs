use std::collections::BTreeMap;

use model::NodeId;

/// A node is slow once this many queries have waited for it, each soon after the one before.
const COMPLAINTS: usize = 3;

/// The ticks, of a second each, for which a complaint counts, and for which a slow node is first left alone.
const REST_TICKS: usize = 60;

/// Each try of a node that is still slow costs a query its time, so the rests double, up to a quarter of an hour.
const MOST_DOUBLINGS: usize = 4;

/// The share of the nodes that may rest at once. If more are late, it is not their fault.
const RESTING_ONE_IN: usize = 10;

/// Nodes that answer, but so slowly that queries are better off reading their shards from other copies.
#[derive(Default)]
pub struct Laggards(BTreeMap<NodeId, Record>);

#[derive(Default)]
struct Record {
    complaints: usize,
    resting_ticks: usize,
    /// Since the last complaint or rest.
    blameless_ticks: usize,
}

impl Laggards {
    pub fn complain(&mut self, nodes: &[NodeId], members: usize) {
        for &node in nodes {
            let has_room = self.slow().len() < members.div_ceil(RESTING_ONE_IN);
            let record = self.0.entry(node).or_default();
            // Queries that began before the rest have nothing new to say.
            if record.resting_ticks == 0 && has_room {
                (record.complaints, record.blameless_ticks) = (record.complaints + 1, 0);
                if let Some(doublings) = record.complaints.checked_sub(COMPLAINTS) {
                    record.resting_ticks = REST_TICKS << doublings.min(MOST_DOUBLINGS);
                    tracing::warn!(%node, seconds = record.resting_ticks, "queries will avoid a node that is slow");
                }
            }
        }
    }

    pub fn slow(&self) -> Vec<NodeId> {
        self.0.iter().filter(|(_, record)| record.resting_ticks > 0).map(|(&node, _)| node).collect()
    }

    pub fn tick(&mut self) {
        self.0.retain(|_, record| {
            match record.resting_ticks {
                0 => record.blameless_ticks += 1,
                _ => record.resting_ticks -= 1,
            }
            record.blameless_ticks < REST_TICKS
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rest_after(laggards: &mut Laggards, complaints: usize) -> usize {
        (0..complaints).for_each(|_| laggards.complain(&[NodeId(1)], 4));
        std::iter::from_fn(|| (!laggards.slow().is_empty()).then(|| laggards.tick())).count()
    }

    #[test]
    fn rests_grow_while_a_node_stays_slow_and_are_forgotten_when_it_recovers() {
        let mut laggards = Laggards::default();
        assert_eq!([2, 5, 1, 1].map(|complaints| rest_after(&mut laggards, complaints)), [0, 60, 120, 240]);
        (0..REST_TICKS).for_each(|_| laggards.tick());
        assert_eq!([2, 1].map(|complaints| rest_after(&mut laggards, complaints)), [0, 60]);
    }

    #[test]
    fn at_most_a_tenth_of_the_nodes_rest() {
        let (mut laggards, all) = (Laggards::default(), Vec::from_iter((0..40).map(NodeId)));
        (0..COMPLAINTS).for_each(|_| laggards.complain(&all, all.len()));
        assert_eq!(laggards.slow().len(), 4);
    }
}
