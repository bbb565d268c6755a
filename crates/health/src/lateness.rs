//! Which nodes held a stage up. Each parent in the stage's tree compares its children and itself, so no clock is shared
//! and no time is sent.

use std::time::Duration;

use model::NodeId;
use timeouts::LATE_MARGIN;

/// Late is this many times as long as the median, and also `LATE_MARGIN` longer. Less is noise or a little skew, and
/// reading a node's shards elsewhere makes a few others a quarter slower.
const LATE_FACTOR: u32 = 3;

/// How long each of a parent's parts took for one step that all nodes have about an equal share of.
#[derive(Default)]
pub struct Arrivals(Vec<(Duration, NodeId)>);

impl Arrivals {
    /// In the order in which they come.
    pub fn add(&mut self, part: NodeId, took: Duration) {
        self.0.push((took, part));
    }

    /// Once all have arrived.
    pub fn late(&self) -> impl Iterator<Item = NodeId> {
        let median = self.0.get(self.0.len().saturating_sub(1) / 2).map_or(Duration::ZERO, |part| part.0);
        let limit = (median * LATE_FACTOR).max(median + LATE_MARGIN);
        self.0.iter().filter(move |part| part.0 > limit).map(|part| part.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn late(millis: &[u64]) -> Vec<u32> {
        let parts = millis.iter().zip(0..).map(|(&millis, node)| (Duration::from_millis(millis), NodeId(node)));
        Arrivals(parts.collect()).late().map(|node| node.0).collect()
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
