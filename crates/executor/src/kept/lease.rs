//! What keeps a statement's frames on a node from one attempt to the next: an open channel from its coordinator.
//!
//! The node drops the frames when the channel ends. So the coordinator knows which nodes still have theirs without asking,
//! and nothing outlives the statement.

use std::{collections::BTreeMap, sync::Arc};

use futures::{FutureExt, future::try_join_all};
use model::{Error, NodeId, QueryId, Result, kept::LayerId};
use serde::{Deserialize, Serialize};
use transport::{Channel, Receiver, Sender, Service};

use super::store::{self, Store};
use crate::{Executor, ExecutorState, tree::blame};

#[derive(Serialize, Deserialize)]
enum Request {
    /// The first message. An empty one answers it.
    Open(QueryId),
    /// Of the layers before `next`, only these are still needed.
    Retain { next: LayerId, live: Vec<LayerId> },
}

/// A coordinator's leases for one statement. Dropping it frees the frames on all nodes.
pub struct Leases {
    node: Arc<ExecutorState>,
    query: QueryId,
    own: Arc<Store>,
    others: BTreeMap<NodeId, (Sender, Receiver)>,
}

impl Executor {
    pub fn leases(&self, query: QueryId) -> Leases {
        Leases { node: self.0.clone(), query, own: store::lease(&self.0, query), others: BTreeMap::new() }
    }
}

impl Leases {
    /// Those nodes have lost their frames, or will soon drop them.
    pub fn forget_ended(&mut self) {
        self.others.retain(|_, (_, receiver)| receiver.ended().now_or_never().is_none());
    }

    pub fn has_one_on(&self, node: NodeId) -> bool {
        node == self.node.catalog.me() || self.others.contains_key(&node)
    }

    /// Takes a lease on each of these nodes that has none.
    pub async fn extend_to(&mut self, nodes: &[NodeId]) -> Result<()> {
        let open = async |node| {
            let (mut sender, mut receiver) = self.node.transport.open(node, Service::Kept).split();
            sender.send(model::encode(&Request::Open(self.query))).await.map_err(|error| blame(node, error))?;
            let answer = receiver.recv().await.map_err(|error| blame(node, error))?;
            answer.map(|_| (node, (sender, receiver))).ok_or_else(|| Error::unreachable(node, "it left the query"))
        };
        let opening = Vec::from_iter(nodes.iter().copied().filter(|&node| !self.has_one_on(node)).map(open));
        let opened = try_join_all(opening).await?;
        self.others.extend(opened);
        Ok(())
    }

    /// Frees the layers before `next` that are not `live`. It never waits: a node that misses this frees them next time.
    pub fn retain(&mut self, next: LayerId, live: Vec<LayerId>) {
        let request = model::encode(&Request::Retain { next, live: live.clone() });
        self.others.values_mut().for_each(|(sender, _)| drop(sender.send(request.clone()).now_or_never()));
        // Closing a file may wait for the disk, which a session's thread must not.
        let own = self.own.clone();
        memory::spawn_on(&self.node.control, memory::TheNode, async move { own.retain(next, &live) });
    }
}

impl Drop for Leases {
    fn drop(&mut self) {
        let own = self.own.clone();
        memory::spawn_on(&self.node.control, memory::TheNode, async move { drop(own) });
    }
}

pub async fn serve(node: Arc<ExecutorState>, channel: Channel) {
    let (mut sender, mut receiver) = channel.split();
    let mut store = None;
    while let Ok(Some(request)) = receiver.recv().await {
        match model::decode(&request) {
            Ok(Request::Open(query)) => {
                store = Some(store::lease(&node, query));
                // A coordinator that cannot hear this ends the channel.
                let _ = sender.send(Default::default()).await;
            }
            Ok(Request::Retain { next, live }) => store.iter().for_each(|store| store.retain(next, &live)),
            Err(_) => return,
        }
    }
}
