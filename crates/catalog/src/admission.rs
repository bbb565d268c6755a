//! How a node gets into the cluster, the first time and after every restart, over `Service::Join`.

use std::{convert::Infallible, net::SocketAddr, path::Path, sync::atomic::Ordering, time::Duration};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use model::{ClusterVersion, Error, Incarnation, NodeId, Result, SqlState, Version};
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::time::{sleep, timeout};
use transport::{Lineage, Service, Transport};

use crate::{
    MemberState, Start, User,
    client::no_majority,
    identity::{Badge, Identity, sync_parent},
    member::Profile,
    node::CatalogNode,
    protocol::{Pinned, Request},
    state::Command,
    voter,
};

/// The pause between tries doubles, so that hundreds of waiting nodes do not swamp the one that they wait for.
const FIRST_PAUSE: Duration = Duration::from_millis(25);
const LONGEST_PAUSE: Duration = timeouts::GREETING_EVERY;

/// The members that a node which has lost the voters asks at a time, beside its seeds.
const MEMBERS_ASKED: usize = 4;

/// How a node that has no id yet answers every knock.
const YET_TO_JOIN: SqlState = SqlState::UNDEFINED_OBJECT;

/// The catalog gives ids from one, and its founder is the first to ask.
const FOUNDER: NodeId = NodeId(1);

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

/// Who answers at an address.
pub enum Presence {
    Silent,
    /// A node with an empty directory.
    Joining,
    Member,
}

#[derive(Serialize, Deserialize)]
pub struct Welcome {
    pub badge: Badge,
    /// Of the process that answers.
    pub incarnation: Option<Incarnation>,
    voters: Vec<(NodeId, SocketAddr)>,
    /// With those of whose addresses it has only its disk's word.
    all_voters: Vec<(NodeId, SocketAddr)>,
    lineage: Lineage,
    /// Those of the node that `badge` names, if it has just joined or is the one that answers.
    predecessors: Vec<NodeId>,
}

/// The identity on the disk, or a new one: founded, or given by the cluster however long that takes.
pub async fn identify(
    dir: &Path,
    transport: &Transport,
    start: &Start,
    profile: &Profile,
) -> Result<(Identity, Badge)> {
    let identity = Identity::load(dir)?;
    if identity.as_ref().is_none_or(|identity| identity.badge.is_none()) && voter::has_files(dir)? {
        let message = format!("{} has a voter's log, but no identity that says whose it is", dir.display());
        return Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message)
            .with_detail("Nothing was changed.")
            .with_hint("Put its file `identity` back. To add a new node, give it an empty directory."));
    }
    let mut identity = match identity {
        Some(identity) => identity.upgrade(dir).map(|()| identity)?,
        None => {
            std::fs::create_dir_all(dir)?;
            sync_parent(dir)?;
            let founding = matches!(start, Start::Init);
            let badge = founding.then(|| Badge { cluster: rand::random(), node: FOUNDER });
            let voters = badge.iter().map(|badge| (badge.node, profile.address)).collect();
            let identity = Identity { token: rand::random(), badge, founding, voters, ..Identity::default() };
            identity.save(dir)?;
            identity
        }
    };
    if let Some(badge) = identity.badge {
        return Ok((identity, badge));
    }
    if start.seeds().is_empty() {
        let message = format!("{} belongs to a node that has yet to join a cluster", dir.display());
        return Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message)
            .with_hint("Give it an address to join, or empty it to found a cluster."));
    }
    transport.serve_calls(Service::Join, |_, _: Knock| async {
        Err::<Welcome, _>(Error::new(YET_TO_JOIN, "it has yet to join a cluster itself"))
    });
    let join = Knock::Join { build: ClusterVersion::NEWEST, token: identity.token, profile: profile.clone() };
    let mut pause = FIRST_PAUSE;
    loop {
        for &seed in start.seeds() {
            match knock(transport, seed, &join).await {
                Ok(Welcome { badge, voters, lineage, predecessors, .. }) => {
                    identity = Identity { badge: Some(badge), voters, lineage, predecessors, ..identity };
                    identity.save(dir)?;
                    return Ok((identity, badge));
                }
                Err(error) if error.state == SqlState::NOT_IN_PREREQUISITE_STATE => return Err(error),
                Err(error) if pause == LONGEST_PAUSE => tracing::warn!(
                    "still trying to join through {seed}: {error}. --join takes a node's --listen address, and \
                     both need the same --secret-file"
                ),
                Err(_) => {}
            }
        }
        sleep(pause).await;
        pause = LONGEST_PAUSE.min(pause * 2);
    }
}

/// Makes or replaces a user through the node at `address`. So the first admin is made, and a lost password replaced.
pub async fn appoint(transport: &Transport, address: SocketAddr, user: User) -> Result<()> {
    knock(transport, address, &Knock::Appoint(user)).await.map(drop)
}

/// Tells the voters, through the node at `through`, to wait no longer for what the node at `address` had on its disk.
pub async fn write_off(transport: &Transport, through: SocketAddr, address: SocketAddr) -> Result<()> {
    knock(transport, through, &Knock::Gone { address, passes_on: true }).await.map(drop)
}

async fn knock(transport: &Transport, address: SocketAddr, knock: &Knock) -> Result<Welcome> {
    transport.call_address(address, Service::Join, knock).await
}

impl CatalogNode {
    /// Tells the catalog that this node is back, and waits until its feed includes every commit before that.
    ///
    /// It greets the others all that time: a first pull from a voter with an old disk may name only voters that are gone.
    pub async fn report(&self, identity: &Identity, seeds: &[SocketAddr]) -> Result<()> {
        let (build, profile) = (ClusterVersion::NEWEST, self.profile.clone());
        let report = async {
            let incarnation = self.incarnate().await?;
            if identity.founding {
                let join = Command::JoinWith { build, token: identity.token, profile: profile.clone() };
                self.insist::<u64>(Request::Propose(join)).await?;
            }
            let back = Command::ReturnWith { build, node: self.id, token: identity.token, incarnation, profile };
            let version = Version(self.insist(Request::Propose(back)).await?);
            while self.follower.reach(version).await.is_err() {}
            Ok(())
        };
        let keep_greeting = async {
            let mut pause = FIRST_PAUSE;
            loop {
                sleep(pause).await;
                pause = LONGEST_PAUSE.min(pause * 2);
                let (of_voters, of_seeds) =
                    tokio::join!(self.greet_voters(seeds, true), self.greet(seeds, seeds.len()));
                // A process that has an incarnation by now may have fenced the other, and one of them must stay.
                let gives_up = |refusal: &Error| {
                    refusal.state != SqlState::OBJECT_IN_USE || self.transport.incarnation().is_none()
                };
                if let Some(refusal) = of_seeds.and(of_voters).err().filter(gives_up) {
                    return refusal;
                }
            }
        };
        tokio::select! {
            reported = report => reported,
            refusal = keep_greeting => Err(refusal),
        }
    }

    /// A join supersedes whoever has its address. It may be that of a process which died before this one started, and
    /// commit late. No copy on a superseded node counts, so a node that still runs must say that it is back.
    pub async fn stay_a_member(&self, token: u128) -> Infallible {
        let mut changes = self.follower.changes();
        loop {
            let state = self.follower.latest().member(self.id).map(|me| me.state);
            if let (Some(MemberState::Superseded), Some(incarnation)) = (state, self.transport.incarnation()) {
                tracing::warn!("another node has joined at this one's address, so this one reports back");
                let (build, profile) = (ClusterVersion::NEWEST, self.profile.clone());
                let back = Command::ReturnWith { build, node: self.id, token, incarnation, profile };
                if let Ok(version) = self.client.ask(Request::Propose(back)).await {
                    self.say_serving().await;
                    let _ = self.follower.reach(Version(version)).await;
                }
                sleep(LONGEST_PAUSE).await;
            } else {
                let _ = changes.changed().await;
            }
        }
    }

    pub async fn insist<T: DeserializeOwned>(&self, request: Request) -> Result<T> {
        loop {
            match self.client.ask(request.clone()).await {
                Err(error) if error.state == SqlState::NODE_UNAVAILABLE => {
                    tracing::warn!("waiting for a majority of the catalog's voters")
                }
                outcome => return outcome,
            }
        }
    }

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

    /// A node with an empty disk normally becomes a new member, which takes a majority. If there is none without the voter
    /// that it used to be, as of two voters, or of three that all restart, it would wait for itself for ever. So it gets
    /// that voter's id instead: an empty disk is only the oldest possible copy, and the vote fence makes those safe.
    async fn missed_voter_at(&self, address: SocketAddr) -> Result<Option<NodeId>> {
        let renewal = Request::Renew { oldest_pin: None, intents: Vec::new() };
        if timeout(timeouts::MAJORITY_SHOWS_WITHIN, self.client.ask::<()>(renewal)).await.is_ok() {
            return Ok(None);
        }
        self.membership.voter_at(self, address).await.map(Some).ok_or_else(no_majority)
    }

    /// A starting voter may still know of a join that an operator has given up. It votes already, and would take the next
    /// node with that id for one of another cluster. One or two voters must all answer for the join to commit anyway.
    async fn check_next_id_is_free(&self) -> Result<()> {
        let snapshot = self.follower.latest();
        for &voter in snapshot.voters().iter().filter(|_| snapshot.voters().len() <= placement::MAX_VOTERS / 2) {
            let lineage = match self.directory.addresses_of(voter).first() {
                _ if voter == self.id => Some(self.transport.lineage()),
                Some(&address) => {
                    let other = timeout(timeouts::MAJORITY_SHOWS_WITHIN, self.who_is_at(address)).await.ok().flatten();
                    other.filter(|other| other.badge.node == voter).map(|other| other.lineage)
                }
                None => None,
            };
            if lineage.is_none_or(|lineage| lineage.is_ahead_of(self.follower.latest().lineage())) {
                return Err(Error::new(
                    SqlState::NODE_UNAVAILABLE,
                    format!("node {voter} is silent or still starting"),
                ));
            }
        }
        Ok(())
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

    async fn hear_of_loss(&self, address: SocketAddr, passes_on: bool) -> Result<()> {
        if passes_on {
            if !self.seeds.contains(&address) && self.directory.nodes_at(address).is_empty() {
                let message = format!("the node at {} knows of no node at {address}", self.profile.address);
                return Err(Error::new(SqlState::UNDEFINED_OBJECT, message)
                    .with_hint("Tell a voter that waits, and name an address that its log names."));
            }
            let word = &Knock::Gone { address, passes_on: false };
            let voters = self.directory.voter_addresses(false).into_iter().filter(|(voter, _)| *voter != self.id);
            join_all(voters.map(|(_, at)| timeout(timeouts::GREETING_ANSWER, knock(&self.transport, at, word)))).await;
        }
        self.membership.write_off(address);
        Ok(())
    }

    pub async fn welcome(&self, knock: Knock) -> Result<Welcome> {
        if matches!(knock, Knock::Join { .. } | Knock::Appoint(_)) && self.other_seeds().next().is_none() {
            let _ = self.is_founding.subscribe().wait_for(|is_founding| !is_founding).await;
        }
        let joining_at = if let Knock::Join { profile, .. } = &knock { Some(profile.address) } else { None };
        let node = match knock {
            Knock::Join { profile, .. } if let Some(voter) = self.missed_voter_at(profile.address).await? => voter,
            // A founder must be the first to get an id, so nobody is let in before this node is in.
            Knock::Join { .. } if self.follower.latest().member(self.id).is_none() => {
                return Err(Error::new(SqlState::NODE_UNAVAILABLE, "it is still starting"));
            }
            Knock::Join { build, token, profile } => {
                self.check_next_id_is_free().await?;
                let join = Command::JoinWith { build, token, profile };
                let node = NodeId(self.client.ask(Request::Propose(join)).await?);
                // The welcome must tell of the cluster as this join has left it.
                let pinned: Pinned = self.client.ask(Request::Pin { loans: None }).await?;
                self.follower.reach(pinned.mark.version).await.map(|()| node)?
            }
            Knock::Who => self.id,
            Knock::Gone { address, passes_on } => self.hear_of_loss(address, passes_on).await.map(|()| self.id)?,
            Knock::Appoint(user) => {
                self.client.ask::<u64>(Request::Propose(Command::Appoint(user))).await.map(|_| self.id)?
            }
            Knock::Greet { badge, .. } if badge.cluster != self.cluster => {
                let message =
                    format!("this directory belongs to another cluster than the node at {}", self.profile.address);
                return Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message).with_hint(
                    "Check the address to join. If that node was given --init on an empty directory by mistake, it has \
                         founded a second cluster: stop it, empty its directory, and start it with --join.",
                ));
            }
            Knock::Greet { badge, incarnation, address, voters } => {
                self.admit(badge.node, address, incarnation).await?;
                self.directory.add_voters(&Vec::from_iter(voters.iter().map(|(voter, _)| *voter)));
                self.directory.remember_addresses(voters);
                badge.node
            }
        };
        Ok(Welcome {
            badge: Badge { cluster: self.cluster, node },
            incarnation: self.transport.incarnation(),
            voters: self.directory.voter_addresses(true),
            all_voters: self.directory.voter_addresses(false),
            lineage: self.transport.lineage(),
            predecessors: match joining_at {
                Some(address) => self.directory.nodes_at(address).into_iter().filter(|&old| old < node).collect(),
                None => self.predecessors.clone(),
            },
        })
    }
}
