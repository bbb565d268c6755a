use std::{collections::BTreeMap, net::SocketAddr};

use model::NodeId;
use parking_lot::Mutex;
use transport::Transport;

use crate::Snapshot;

/// Who the voters are and where nodes listen. It tells the transport.
///
/// Addresses normally come from the feed. But after a restart of the whole cluster the voters must find each other
/// before there is a feed, perhaps at new addresses, so they also come from the disk and from greetings.
pub struct Directory {
    transport: Transport,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    voters: Vec<NodeId>,
    addresses: BTreeMap<NodeId, Address>,
    /// What the feed last said. Only a change in it overrides what a node has said of itself since.
    listed: BTreeMap<NodeId, SocketAddr>,
}

#[derive(Clone, Copy)]
struct Address {
    socket: SocketAddr,
    /// False for one that comes from the disk, and is not worth passing on.
    is_fresh: bool,
}

impl Directory {
    pub fn new(transport: Transport, voters: &[(NodeId, SocketAddr)]) -> Self {
        let directory = Self { transport, known: Mutex::default() };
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
        let mut known = self.known.lock();
        for member in snapshot.members() {
            if !known.addresses.contains_key(&member.id) {
                self.set(&mut known, member.id, Address { socket: member.address, is_fresh: false });
            }
        }
        drop(known);
        self.add_voters(snapshot.voters());
    }

    pub fn hear(&self, node: NodeId, socket: SocketAddr) {
        self.set(&mut self.known.lock(), node, Address { socket, is_fresh: true });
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
            if voter != self.transport.me() {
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
        for member in snapshot.members().iter().filter(|member| member.id != self.transport.me()) {
            if known.listed.insert(member.id, member.address) != Some(member.address) {
                self.set(&mut known, member.id, Address { socket: member.address, is_fresh: true });
            }
        }
        known.voters = snapshot.voters().to_vec();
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
