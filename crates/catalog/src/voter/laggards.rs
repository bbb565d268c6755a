use std::{collections::BTreeMap, time::Duration};

use model::NodeId;
use tokio::time::Instant;

/// A complaint adds this much blame, and every statement takes one away. So blame grows only for a node that holds up
/// more than a quarter of all statements, which neither a busy machine's noise nor one query's hot key does.
const COMPLAINT_BLAME: usize = 4;

/// Three complaints in a row.
const SLOW_BLAME: usize = 10;

/// Statements that run at the same time all complain of the same hiccup. So a node must also have held up this many
/// that ran one after the other.
const SLOW_OCCASIONS: usize = 3;

/// The ticks, of a second each, for which a slow node is first left alone.
const REST_TICKS: usize = 60;

/// Each try of a node that is still slow costs some queries their time, so the rests double, up to 16 minutes.
const MOST_DOUBLINGS: usize = 4;

/// A node that has not needed a rest for this long starts afresh.
const FORGET_TICKS: usize = 600;

/// The share of the nodes that may rest at once. If more are late, it is not their fault.
const RESTING_ONE_IN: usize = 10;

/// Nodes that answer, but so slowly that queries are better off reading their shards from other copies.
#[derive(Default)]
pub struct Laggards {
    suspects: BTreeMap<NodeId, Suspect>,
    rests: BTreeMap<NodeId, Rest>,
    ticks: usize,
}

struct Suspect {
    blame: usize,
    occasions: usize,
    last_occasion: Instant,
}

struct Rest {
    doublings: usize,
    end_tick: usize,
}

impl Laggards {
    /// The statement that waited for them `took` so long.
    pub fn complain(&mut self, nodes: &[NodeId], took: Duration, members: usize, now: Instant) {
        for &node in nodes {
            let slow = self.slow();
            // Queries that began before the rest have nothing new to say.
            if slow.contains(&node) || slow.len() >= members.div_ceil(RESTING_ONE_IN) {
                continue;
            }
            let suspect = self.suspects.entry(node).or_insert(Suspect { blame: 0, occasions: 1, last_occasion: now });
            suspect.blame += COMPLAINT_BLAME;
            if now - suspect.last_occasion >= took {
                (suspect.occasions, suspect.last_occasion) = (suspect.occasions + 1, now);
            }
            if suspect.blame >= SLOW_BLAME && suspect.occasions >= SLOW_OCCASIONS {
                let doublings = self.rests.get(&node).map_or(0, |earlier| MOST_DOUBLINGS.min(earlier.doublings + 1));
                tracing::warn!(%node, seconds = REST_TICKS << doublings, "queries will avoid a node that is slow");
                self.rests.insert(node, Rest { doublings, end_tick: self.ticks + (REST_TICKS << doublings) });
                self.suspects.remove(&node);
            }
        }
    }

    pub fn count_statement(&mut self) {
        self.suspects.retain(|_, suspect| {
            suspect.blame -= 1;
            suspect.blame > 0
        });
    }

    pub fn tick(&mut self) {
        self.ticks += 1;
        self.rests.retain(|_, rest| self.ticks < rest.end_tick + FORGET_TICKS);
    }

    /// The nodes that a statement which starts now should avoid.
    pub fn slow(&self) -> Vec<NodeId> {
        self.rests.iter().filter(|(_, rest)| self.ticks < rest.end_tick).map(|(&node, _)| node).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each `!` is a statement that waited for the node, and each `.` one that did not.
    fn rest_after(laggards: &mut Laggards, statements: &str) -> usize {
        for statement in statements.chars() {
            laggards.count_statement();
            laggards.complain(if statement == '!' { &[NodeId(1)] } else { &[] }, Duration::ZERO, 4, Instant::now());
        }
        std::iter::from_fn(|| (!laggards.slow().is_empty()).then(|| laggards.tick())).count()
    }

    #[test]
    fn only_a_node_that_holds_up_many_statements_rests() {
        assert_eq!(rest_after(&mut Laggards::default(), &"!!......".repeat(100)), 0);
        assert_eq!(rest_after(&mut Laggards::default(), "!.!.!.!"), 60);
    }

    #[test]
    fn rests_grow_while_a_node_stays_slow_and_are_forgotten_when_it_recovers() {
        let mut laggards = Laggards::default();
        assert_eq!(["!!!!!!", "!!!", "!!!"].map(|statements| rest_after(&mut laggards, statements)), [60, 120, 240]);
        (0..FORGET_TICKS).for_each(|_| laggards.tick());
        assert_eq!(rest_after(&mut laggards, "!!!"), 60);
    }

    #[test]
    fn statements_that_ran_at_once_count_as_one_occasion() {
        let (mut laggards, took) = (Laggards::default(), Duration::from_secs(2));
        for (round, is_slow) in [(0, false), (1, false), (2, true)] {
            (0..8).for_each(|_| laggards.complain(&[NodeId(1)], took, 4, Instant::now() + took * round));
            assert_eq!(!laggards.slow().is_empty(), is_slow);
        }
    }

    #[test]
    fn at_most_a_tenth_of_the_nodes_rest() {
        let (mut laggards, all) = (Laggards::default(), Vec::from_iter((0..40).map(NodeId)));
        (0..3).for_each(|_| laggards.complain(&all, Duration::ZERO, all.len(), Instant::now()));
        assert_eq!(laggards.slow().len(), 4);
    }
}
