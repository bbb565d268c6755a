//! Which nodes have lately kept somebody waiting in vain.
//!
//! Finding out that a node is silent takes seconds, and nobody should have to find it out twice. A doubt is only advice
//! on whom to ask first: it ends no connection, and the first answer from the node ends the doubt, unless it is
//! the node's link that is in doubt.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    time::Duration,
};

use model::NodeId;
use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};

/// By then the catalog's leader has checked, and its pins list the node as down.
const DOUBT_LASTS: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Doubts {
    doubted: Mutex<BTreeMap<NodeId, Doubt>>,
    found: Notify,
}

struct Doubt {
    since: Instant,
    /// We found it out ourselves, and have told nobody.
    is_news: bool,
    /// No answer ends it.
    is_firm: bool,
}

impl Doubts {
    pub fn contains(&self, node: NodeId) -> bool {
        self.doubted.lock().get(&node).is_some_and(Doubt::is_current)
    }

    pub fn nodes(&self) -> Vec<NodeId> {
        self.doubted.lock().iter().filter(|(_, doubt)| doubt.is_current()).map(|(node, _)| *node).collect()
    }

    /// Takes another node's word. It `is_firm` for a node that does answer, but on a link that loses most packets.
    pub fn add(&self, node: NodeId, is_firm: bool) {
        self.doubted.lock().insert(node, Doubt { since: Instant::now(), is_news: false, is_firm });
    }

    /// Waits until this node itself has found some to be silent. It is for one caller.
    pub async fn news(&self) -> Vec<NodeId> {
        loop {
            self.found.notified().await;
            let is_news = |(node, doubt): (&NodeId, &mut Doubt)| std::mem::take(&mut doubt.is_news).then_some(*node);
            let nodes: Vec<_> = self.doubted.lock().iter_mut().filter_map(is_news).collect();
            if !nodes.is_empty() {
                return nodes;
            }
        }
    }

    pub(crate) fn found_silent(&self, node: NodeId) {
        self.doubted.lock().insert(node, Doubt { since: Instant::now(), is_news: true, is_firm: false });
        self.found.notify_one();
    }

    pub(crate) fn heard_from(&self, node: NodeId) {
        if let Entry::Occupied(doubt) = self.doubted.lock().entry(node)
            && !(doubt.get().is_firm && doubt.get().is_current())
        {
            doubt.remove();
        }
    }
}

impl Doubt {
    fn is_current(&self) -> bool {
        self.since.elapsed() < DOUBT_LASTS
    }
}
