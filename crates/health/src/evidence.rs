use std::time::Duration;

use model::NodeId;
use serde::{Deserialize, Serialize};

use crate::Reading;

/// What a node tells the judge, of others or of itself. Any of it may be lost, or come twice.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Evidence {
    /// These nodes failed a request, or share a failure domain with one that did.
    Failed(Vec<NodeId>),
    /// The sender has waited for these nodes in vain, and others need not.
    Silent(Vec<NodeId>),
    /// The sender's packets to these nodes are being lost.
    PacketLoss(Vec<NodeId>),
    /// A query that took so long waited for these nodes.
    Late { nodes: Vec<NodeId>, took: Duration },
    /// The sender's own probes. It sends them while one is stalled, and while it is taken for unwell.
    Vitals(Vec<Reading>),
    /// The sender has started again, and is catching up.
    Starting,
    /// The sender now takes part in statements.
    Serving,
    /// The sender is about to stop.
    Stopping,
    /// The sender's replicas lack files that others have, so its scans would wait for them.
    Behind,
    /// The sender has just given up the leadership, because its disk or its link is slow.
    Slow,
    /// A query has measured that this node works several times slower than most others.
    Outrun(NodeId),
}
