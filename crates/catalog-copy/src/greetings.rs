//! Calls to an address, over `Service::Join`. By these, nodes find each other before there is a feed.

use std::{convert::Infallible, net::SocketAddr, sync::atomic::Ordering};

use catalog_state::{User, member::Profile};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use model::{ClusterVersion, Incarnation, Lineage, NodeId, Result, SqlState};
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use transport::{Service, Transport};

use crate::{identity::Badge, node::CatalogNode};

/// The members that a node which has lost the voters asks at a time, beside its seeds.
const MEMBERS_ASKED: usize = 4;

#[derive(Serialize, Deserialize)]
pub enum Knock {
    /// From a node with an empty directory. Any member passes it on to the leader.
    Join { build: ClusterVersion, token: u128, profile: Profile },
    /// From a member that has started again, and may have moved.
    Greet { badge: Badge, incarnation: Option<Incarnation>, address: SocketAddr, voters: Vec<(NodeId, SocketAddr)> },
    /// Asks for the node's own badge.
    Who,
    /// From an operator who holds the cluster's secret.
    Appoint(User),
    /// Likewise: the disk of the node at this address is gone for good. The first to hear it passes it on to the voters.
    Gone { address: SocketAddr, passes_on: bool },
}

#[derive(Serialize, Deserialize)]
pub struct Welcome {
    pub badge: Badge,
    /// Of the process that answers.
    pub incarnation: Option<Incarnation>,
    pub voters: Vec<(NodeId, SocketAddr)>,
    /// With those of whose addresses it has only its disk's word.
    pub all_voters: Vec<(NodeId, SocketAddr)>,
    pub lineage: Lineage,
    /// Those of the node that `badge` names, if it has just joined or is the one that answers.
    pub predecessors: Vec<NodeId>,
}

/// Who answers at an address.
pub enum Presence {
    Silent,
    /// A node with an empty directory.
    Joining,
    Member,
}

/// How a node that has no id yet answers every knock.
pub const YET_TO_JOIN: SqlState = SqlState::UNDEFINED_OBJECT;

pub async fn knock(transport: &Transport, address: SocketAddr, knock: &Knock) -> Result<Welcome> {
    transport.call_address(address, Service::Join, knock).await
}

impl CatalogNode {
    /// Unless it `waits_for_all`, the welcome of half of them will do.
    pub async fn greet_voters(&self, except: &[SocketAddr], waits_for_all: bool) -> Result<()> {
        let voters = self.directory.voter_addresses(false).into_iter().map(|(_, address)| address);
        let voters: Vec<_> = voters.filter(|address| !except.contains(address)).collect();
        match self.greet(&voters, if waits_for_all { voters.len() } else { voters.len().div_ceil(2) }).await {
            // A voter's old address may have gone to a stranger, which is no fault of this node's.
            Err(stranger) if stranger.state == SqlState::NOT_IN_PREREQUISITE_STATE => Ok(()),
            outcome => outcome,
        }
    }

    /// Tells them where this node is now, and learns where the voters are, until `enough` have welcomed it. Fails only if
    /// one is of another cluster, or can reach another process of this node.
    pub async fn greet(&self, addresses: &[SocketAddr], enough: usize) -> Result<()> {
        let greeting = Knock::Greet {
            badge: Badge { cluster: self.cluster, node: self.id },
            incarnation: self.transport.incarnation(),
            address: self.profile.address,
            voters: self.directory.voter_addresses(false),
        };
        let others = addresses.iter().filter(|&&address| address != self.profile.address);
        let mut greetings: FuturesUnordered<_> = others
            .map(|&address| timeout(timeouts::GREETING_ANSWER, knock(&self.transport, address, &greeting)))
            .collect();
        let (mut result, mut welcomes) = (Ok(()), 0);
        while welcomes < enough
            && let Some(answer) = greetings.next().await
        {
            match answer {
                Ok(Ok(welcome)) => {
                    self.directory.hear_of_voters(&welcome.voters);
                    welcomes += 1;
                }
                Ok(Err(error)) if error.state == SqlState::OBJECT_IN_USE => return Err(error),
                Ok(Err(error)) if error.state == SqlState::NOT_IN_PREREQUISITE_STATE => result = Err(error),
                _ => {}
            }
        }
        result
    }

    /// The member that joined in a voter's place, and answers at its address. That voter's disk is taken for lost.
    /// One that has merely come by the address says nothing of that disk.
    pub async fn successor_of(&self, voter: NodeId) -> Option<NodeId> {
        let address = *self.directory.addresses_of(voter).first()?;
        self.who_is_at(address).await.filter(|other| other.predecessors.contains(&voter)).map(|other| other.badge.node)
    }

    /// None unless a node of this cluster answers.
    pub async fn who_is_at(&self, address: SocketAddr) -> Option<Welcome> {
        knock(&self.transport, address, &Knock::Who).await.ok().filter(|other| other.badge.cluster == self.cluster)
    }

    /// It also learns whom a member takes for the voters.
    pub async fn presence_at(&self, address: SocketAddr) -> Presence {
        match timeout(timeouts::GREETING_ANSWER, knock(&self.transport, address, &Knock::Who)).await {
            Ok(Ok(other)) if other.badge.cluster == self.cluster => {
                self.directory.add_voters(&Vec::from_iter(other.all_voters.iter().map(|(voter, _)| *voter)));
                self.directory.fill_in(other.voters);
                self.directory.remember_addresses(other.all_voters);
                Presence::Member
            }
            Ok(Err(error)) if error.state == YET_TO_JOIN => Presence::Joining,
            _ => Presence::Silent,
        }
    }

    /// The feed says who the voters are, but only voters give the feed. So a node that was away while all of them were
    /// replaced must ask around.
    pub async fn look_for_voters(&self) -> Infallible {
        loop {
            sleep(timeouts::LOOK_FOR_VOTERS_AFTER).await;
            if self.client.is_lost.swap(false, Ordering::Relaxed) {
                let snapshot = self.follower.latest();
                let others = snapshot.members().iter().filter(|member| member.id != self.id);
                let members = others.map(|member| member.address).choose_multiple(&mut rand::rng(), MEMBERS_ASKED);
                join_all(self.other_seeds().chain(members).map(|address| self.presence_at(address))).await;
            }
        }
    }
}
