use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

use model::{Incarnation, NodeId};
use parking_lot::Mutex;
use tokio::time::Instant;
use transport::Transport;

use crate::Snapshot;

/// Who the voters are and where nodes listen. It tells the transport, also of the members' incarnations.
///
/// Addresses normally come from the feed. But after a restart of the whole cluster the voters must find each other
/// before there is a feed, perhaps at new addresses, so they also come from the disk and from greetings.
pub struct Directory {
    me: NodeId,
    transport: Transport,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    voters: Vec<NodeId>,
    addresses: BTreeMap<NodeId, Address>,
    /// What the feed last said. Only a change in it overrides what a node has said of itself since.
    listed: BTreeMap<NodeId, (SocketAddr, Incarnation)>,
    /// When each starting node last greeted.
    greeted: BTreeMap<NodeId, Instant>,
}

#[derive(Clone, Copy)]
struct Address {
    socket: SocketAddr,
    /// False for one that comes from the disk, and is not worth passing on.
    is_fresh: bool,
}

impl Directory {
    pub fn new(me: NodeId, transport: Transport, voters: &[(NodeId, SocketAddr)]) -> Self {
        let directory = Self { me, transport, known: Mutex::default() };
        let mut known = directory.known.lock();
        for &(voter, socket) in voters {
            known.voters.push(voter);
            directory.set(&mut known, voter, Address { socket, is_fresh: false });
        }
        drop(known);
        directory
    }

    pub fn voters(&self) -> Vec<NodeId> {
        self.known.lock().voters.clone()
    }

    pub fn voter_addresses(&self, only_fresh: bool) -> Vec<(NodeId, SocketAddr)> {
        let known = self.known.lock();
        let addresses = known.voters.iter().filter_map(|voter| Some((*voter, known.addresses.get(voter)?)));
        addresses
            .filter(|(_, address)| address.is_fresh || !only_fresh)
            .map(|(voter, address)| (voter, address.socket))
            .collect()
    }

    /// Fills in what is unknown from a snapshot that may be old.
    pub fn remember(&self, snapshot: &Snapshot) {
        self.remember_addresses(snapshot.members().iter().map(|member| (member.id, member.address)));
        snapshot
            .members()
            .iter()
            .for_each(|member| self.transport.fence(member.id, snapshot.started(member.id).incarnation));
        self.add_voters(snapshot.voters());
        self.transport.learn_lineage(snapshot.lineage());
    }

    /// Fills in what is unknown from addresses that may be old.
    pub fn remember_addresses(&self, addresses: impl IntoIterator<Item = (NodeId, SocketAddr)>) {
        let mut known = self.known.lock();
        for (node, socket) in addresses {
            if !known.addresses.contains_key(&node) {
                self.set(&mut known, node, Address { socket, is_fresh: false });
            }
        }
    }

    pub fn hear(&self, node: NodeId, socket: SocketAddr) {
        self.set(&mut self.known.lock(), node, Address { socket, is_fresh: true });
    }

    pub fn hear_greeting(&self, node: NodeId, socket: SocketAddr) {
        self.hear(node, socket);
        self.known.lock().greeted.insert(node, Instant::now());
    }

    /// Goes back to what the feed says of those nodes.
    pub fn forget_greetings_older_than(&self, age: Duration) {
        let mut known = self.known.lock();
        let old: Vec<_> = known.greeted.extract_if(.., |_, greeted| greeted.elapsed() > age).collect();
        for (node, _) in old {
            if let Some(&(socket, _)) = known.listed.get(&node) {
                self.set(&mut known, node, Address { socket, is_fresh: true });
            }
        }
    }

    /// Where the node was last heard of, and where the feed has it.
    pub fn addresses_of(&self, node: NodeId) -> Vec<SocketAddr> {
        let known = self.known.lock();
        let heard = known.addresses.get(&node).map(|address| address.socket);
        let listed = known.listed.get(&node).map(|(socket, _)| *socket).filter(|&listed| Some(listed) != heard);
        heard.into_iter().chain(listed).collect()
    }

    /// The nodes that were last heard of at this address.
    pub fn nodes_at(&self, socket: SocketAddr) -> Vec<NodeId> {
        let known = self.known.lock();
        known.addresses.iter().filter(|(_, address)| address.socket == socket).map(|(node, _)| *node).collect()
    }

    /// They may have been voters long ago. That costs a question, until the feed next says who is one now.
    pub fn add_voters(&self, voters: &[NodeId]) {
        let mut known = self.known.lock();
        voters.iter().for_each(|&voter| known.add_voter(voter));
    }

    pub fn hear_of_voters(&self, voters: &[(NodeId, SocketAddr)]) {
        let mut known = self.known.lock();
        for &(voter, socket) in voters {
            known.add_voter(voter);
            if voter != self.me {
                self.set(&mut known, voter, Address { socket, is_fresh: true });
            }
        }
    }

    /// Takes another voter's word where this node has only its disk's, or nothing.
    pub fn fill_in(&self, addresses: Vec<(NodeId, SocketAddr)>) {
        let mut known = self.known.lock();
        for (node, socket) in addresses {
            if known.addresses.get(&node).is_none_or(|address| !address.is_fresh) {
                self.set(&mut known, node, Address { socket, is_fresh: true });
            }
        }
    }

    pub fn follow(&self, snapshot: &Snapshot) {
        let mut known = self.known.lock();
        let mut changed = Vec::new();
        for member in snapshot.members() {
            let listed = (member.address, snapshot.started(member.id).incarnation);
            if known.listed.insert(member.id, listed) != Some(listed) {
                changed.push(member);
                if member.id != self.me {
                    self.set(&mut known, member.id, Address { socket: member.address, is_fresh: true });
                }
            }
        }
        known.voters = snapshot.voters().to_vec();
        drop(known);
        self.transport.learn_lineage(snapshot.lineage());
        changed.into_iter().for_each(|member| self.transport.fence(member.id, snapshot.started(member.id).incarnation));
    }

    /// Makes the next `follow` override all hearsay.
    pub fn distrust_hearsay(&self) {
        self.known.lock().listed.clear();
    }

    fn set(&self, known: &mut Known, node: NodeId, address: Address) {
        if known.addresses.insert(node, address).is_none_or(|old| old.socket != address.socket) {
            self.transport.set_address(node, address.socket);
        }
    }
}

impl Known {
    fn add_voter(&mut self, voter: NodeId) {
        if !self.voters.contains(&voter) {
            self.voters.push(voter);
        }
    }
}
