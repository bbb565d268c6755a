//! The nodes that have just kept a lookup waiting.
//!
//! Finding out that a node is paused or cut off takes seconds, and has consequences. A lookup needs no such verdict: it
//! takes a millisecond, changes nothing, and any replica will do. So a late one is simply sent to other replicas too.

use std::time::Duration;

use model::NodeId;
use parking_lot::Mutex;
use tokio::time::Instant;

/// It is far more than a lookup takes on a busy node, so that an overload is not made worse.
pub const LATE_AFTER: Duration = Duration::from_millis(250);

/// For this long, other lookups prefer other replicas.
const LATE_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct LateNodes(Mutex<Vec<(NodeId, Instant)>>);

impl LateNodes {
    pub fn add(&self, node: NodeId) {
        let mut late = self.0.lock();
        late.retain(|(other, _)| *other != node);
        late.push((node, Instant::now()));
    }

    pub fn all(&self) -> Vec<NodeId> {
        let mut late = self.0.lock();
        late.retain(|(_, since)| since.elapsed() < LATE_FOR);
        late.iter().map(|&(node, _)| node).collect()
    }
}
