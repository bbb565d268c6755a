use std::{collections::BTreeMap, fmt, sync::Arc};

use catalog_copy::{Snapshot, node::CatalogNode, protocol::Request};
use catalog_state::{IntentId, Member, MemberState, state::Command};
use health::Verdict;
use model::NodeId;

/// A snapshot that includes every write acknowledged before it was asked for. Its files stay until this is dropped.
pub struct Pin {
    snapshot: Arc<Snapshot>,
    down: Vec<NodeId>,
    slow: Vec<NodeId>,
    verdicts: BTreeMap<NodeId, Verdict>,
    node: Arc<CatalogNode>,
}

/// A write under way. Its files are not collected while it is open. Dropping it before its commit aborts it.
pub struct Intent {
    id: IntentId,
    node: Arc<CatalogNode>,
}

impl Pin {
    pub(crate) fn new(node: Arc<CatalogNode>, snapshot: Arc<Snapshot>, verdicts: BTreeMap<NodeId, Verdict>) -> Self {
        *node.holdings.lock().pins.entry(snapshot.version()).or_default() += 1;
        let (mut down, slow): (Vec<_>, _) = verdicts.keys().partition(|node| verdicts[node].is_out_of_service());
        let is_gone = |member: &&Member| matches!(member.state, MemberState::Lost | MemberState::Superseded);
        down.extend(snapshot.members().iter().filter(is_gone).map(|member| member.id));
        down.sort_unstable();
        down.dedup();
        Self { snapshot, down, slow, verdicts, node }
    }

    pub fn snapshot(&self) -> &Arc<Snapshot> {
        &self.snapshot
    }

    /// The members that are down, unwell or gone, in order. It is a few seconds old, so it is only advice.
    pub fn down(&self) -> &[NodeId] {
        &self.down
    }

    /// The members that are quarantined, starting or stopping. This, too, is only advice.
    pub fn slow(&self) -> &[NodeId] {
        &self.slow
    }

    /// Why the node is listed as down or slow, unless it is merely gone.
    pub fn verdict(&self, node: NodeId) -> Option<&Verdict> {
        self.verdicts.get(&node)
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        self.node.holdings.lock().pins.retain(|version, count| {
            *count -= usize::from(*version == self.snapshot.version());
            *count > 0
        });
    }
}

impl Intent {
    pub(crate) fn new(node: Arc<CatalogNode>, id: IntentId) -> Self {
        node.holdings.lock().intents.insert(id);
        Self { id, node }
    }

    pub fn id(&self) -> IntentId {
        self.id
    }

    /// The catalog has ended it, so there is nothing to renew or abort.
    pub(crate) fn ended(&self) {
        self.node.holdings.lock().intents.remove(&self.id);
    }
}

impl Drop for Intent {
    fn drop(&mut self) {
        if self.node.holdings.lock().intents.remove(&self.id) {
            // If this is lost, the lease runs out.
            self.node.tell(Request::Propose(Command::Abort(vec![self.id])));
        }
    }
}

impl fmt::Debug for Pin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Pin({})", self.snapshot.version())
    }
}

impl fmt::Debug for Intent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Intent({})", self.id)
    }
}
