//! Which nodes held a stage up. Each parent compares its children and itself, so no clock is shared and no time is sent.

use std::time::{Duration, Instant};

use model::NodeId;

/// Late is this many times as long as the median, and also this much longer. Less is noise or a little skew, and
/// reading a node's shards elsewhere makes a few others a quarter slower.
const LATE_FACTOR: u32 = 3;
const LATE_MARGIN: Duration = Duration::from_millis(400);

/// When each of a parent's parts ended one step that all nodes have about an equal share of.
pub struct Arrivals {
    started: Instant,
    parts: Vec<(Duration, NodeId)>,
}

impl Arrivals {
    pub fn since(started: Instant) -> Self {
        Self { started, parts: Vec::new() }
    }

    pub fn add(&mut self, part: NodeId) {
        self.parts.push((self.started.elapsed(), part));
    }

    /// Once all have arrived.
    pub fn late(&self) -> impl Iterator<Item = NodeId> {
        let median = self.parts.get(self.parts.len().saturating_sub(1) / 2).map_or(Duration::ZERO, |part| part.0);
        let limit = (median * LATE_FACTOR).max(median + LATE_MARGIN);
        self.parts.iter().filter(move |part| part.0 > limit).map(|part| part.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn late(millis: &[u64]) -> Vec<u32> {
        let parts = millis.iter().zip(0..).map(|(&millis, node)| (Duration::from_millis(millis), NodeId(node)));
        Arrivals { started: Instant::now(), parts: parts.collect() }.late().map(|node| node.0).collect()
    }

    #[test]
    fn only_a_minority_far_behind_is_late() {
        assert_eq!(late(&[90, 100, 110, 900, 1000]), [3, 4]);
        assert_eq!(late(&[100, 1000]), [1]);
        for nobody in [&[][..], &[5000], &[1, 1, 300], &[1000, 1000, 2900], &[100, 1000, 1000]] {
            assert!(late(nobody).is_empty());
        }
    }
}
