//! Keeps apart two clusters that have grown from copies of one directory.
//!
//! They have the same cluster id, and give the same node ids to different nodes. So each end of a connection names the
//! lineage that it knows before anything else, and nothing passes between two that contradict each other.

use model::{Lineage, NodeId};

use crate::{
    Transport, UNIDENTIFIED,
    connection::Connection,
    frame::{Frame, Kind, Violation},
    node::{TransportNode, fold},
};

/// The channel field of the `Kind::Incarnation` frame that carries a lineage.
pub const OF_LINEAGE: u64 = 2;

const CONTRADICTED: Violation = "it is of another cluster, which has grown from a copy of one of this one's nodes";

/// With the cluster's id, folded. Clusters with different ids are told apart by those.
pub type Descent = (u64, Lineage);

fn parting((cluster, lineage): &Descent, (other_cluster, other): &Descent) -> Option<NodeId> {
    lineage.parts_from(other).filter(|_| cluster == other_cluster)
}

impl Transport {
    pub fn lineage(&self) -> Lineage {
        self.0.incarnations.descent.lock().1.clone()
    }

    /// Call it before the node speaks for its cluster, and again once it has caught up.
    pub fn set_lineage(&self, cluster: u128, lineage: Lineage) {
        *self.0.incarnations.descent.lock() = (fold(cluster), lineage);
    }

    /// Takes it on, unless it is just an earlier state of the one that is known.
    pub fn learn_lineage(&self, lineage: &Lineage) {
        let descent = {
            let mut known = self.0.incarnations.descent.lock();
            if known.1.is_recovery_of(lineage)
                || !lineage.is_ahead_of(&known.1) && lineage.parts_from(&known.1).is_none()
            {
                return;
            }
            known.1 = lineage.clone();
            known.clone()
        };
        for connection in self.0.connections(|_| true) {
            if connection.state.lock().ends.descent.as_ref().is_some_and(|it| parting(it, &descent).is_some()) {
                connection.fail(CONTRADICTED);
            }
        }
    }

    /// Waits until a node of such another cluster has dialed this one as a member of its own, and gives the caller's id.
    /// This node is older than the two clusters' parting, so its directory is one of the copies.
    pub async fn claimed(&self) -> NodeId {
        let mut claimant = self.0.incarnations.claimant.subscribe();
        claimant.wait_for(Option::is_some).await.ok().and_then(|claimant| *claimant).expect("the sender is alive")
    }

    /// Waits until another node shows that this cluster's catalog has been recovered, and gives the new lineage.
    pub async fn recovered(&self) -> Lineage {
        let mut recovered = self.0.incarnations.recovered.subscribe();
        recovered.wait_for(Option::is_some).await.ok().and_then(|it| it.clone()).expect("the sender is alive")
    }
}

pub fn frame_of(descent: &Descent) -> Option<Frame> {
    descent.1.last().map(|_| Frame::new(Kind::Incarnation, OF_LINEAGE, model::encode(descent)))
}

impl Connection {
    pub(crate) fn hear_of_lineage(&self, node: &TransportNode, frame: &Frame) -> Result<(), Violation> {
        let theirs: Descent = model::decode(&frame.payload).map_err(|_| "it named no lineage")?;
        self.state.lock().ends.descent = Some(theirs.clone());
        let ours = node.incarnations.descent.lock().clone();
        let Some(first) = parting(&ours, &theirs) else { return Ok(()) };
        if theirs.1.is_recovery_of(&ours.1) {
            node.incarnations.recovered.send_replace(Some(theirs.1));
        }
        if self.peer != UNIDENTIFIED && !self.state.lock().has_dialed() && node.me() < first {
            node.incarnations.claimant.send_replace(Some(self.peer));
        }
        Err(CONTRADICTED)
    }
}
