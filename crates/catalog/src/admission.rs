//! How a node gets into the cluster, the first time and after every restart, over `Service::Join`.

use std::{convert::Infallible, net::SocketAddr, path::Path, time::Duration};

use catalog_copy::{
    client::no_majority,
    greetings::{Knock, Welcome, YET_TO_JOIN, knock},
    identity::{Badge, Identity, sync_parent},
    protocol::{Pinned, Request},
};
use catalog_state::{MemberState, User, member::Profile, state::Command};
use futures::future::join_all;
use model::{ClusterVersion, Error, Incarnation, NodeId, Result, SqlState, Version};
use tokio::time::{Instant, sleep, timeout};
use transport::Transport;

use crate::{config::Start, founding, host::Host};

/// The pause between tries doubles, so that hundreds of waiting nodes do not swamp the one that they wait for.
const FIRST_PAUSE: Duration = Duration::from_millis(25);
const LONGEST_PAUSE: Duration = timeouts::GREETING_EVERY;

/// The catalog gives ids from one, and its founder is the first to ask.
const FOUNDER: NodeId = NodeId(1);

/// The identity on the disk, or a new one: founded, or given by the cluster however long that takes.
pub async fn identify(
    dir: &Path,
    transport: &Transport,
    start: &Start,
    profile: &Profile,
) -> Result<(Identity, Badge)> {
    let identity = Identity::load(dir)?;
    if identity.as_ref().is_none_or(|identity| identity.badge.is_none()) && catalog_voter::has_files(dir)? {
        let message = format!("{} has a voter's log, but no identity that says whose it is", dir.display());
        return Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message)
            .with_detail("Nothing was changed.")
            .with_hint("Put its file `identity` back. To add a new node, give it an empty directory."));
    }
    founding::check_start(start, identity.as_ref(), dir, transport, profile.address).await?;
    let mut identity = match identity {
        Some(identity) => identity.upgrade(dir).map(|()| identity)?,
        None => {
            std::fs::create_dir_all(dir)?;
            sync_parent(dir)?;
            let founding = matches!(start, Start::Init | Start::InitUnlessKnown(_));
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
    founding::answer_as_no_member(transport);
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
    let (appointment, began) = (Knock::Appoint(user), Instant::now());
    loop {
        match knock(transport, address, &appointment).await {
            // A founder first listens for a cluster that knows it.
            Err(error) if error.state == YET_TO_JOIN && began.elapsed() < 2 * timeouts::LONE_VOTER_LISTENS_FOR => {
                sleep(FIRST_PAUSE).await
            }
            answer => return answer.map(drop),
        }
    }
}

/// Tells the voters, through the node at `through`, to wait no longer for what the node at `address` had on its disk.
pub async fn write_off(transport: &Transport, through: SocketAddr, address: SocketAddr) -> Result<()> {
    knock(transport, through, &Knock::Gone { address, passes_on: true }).await.map(drop)
}

/// The addresses of those that the node at `address` takes for the voters. None unless a node of this cluster answers.
pub async fn voters_known_at(transport: &Transport, badge: Badge, address: SocketAddr) -> Option<Vec<SocketAddr>> {
    let other = timeout(timeouts::GREETING_ANSWER, knock(transport, address, &Knock::Who)).await.ok()?.ok()?;
    (other.badge.cluster == badge.cluster).then(|| other.all_voters.into_iter().map(|(_, at)| at).collect())
}

impl Host {
    /// Tells the catalog that this node is back, and waits until its feed includes every commit before that.
    ///
    /// It greets the others all that time: a first pull from a voter with an old disk may name only voters that are gone.
    pub async fn report(&self, identity: &Identity, seeds: &[SocketAddr]) -> Result<()> {
        let (build, profile) = (ClusterVersion::NEWEST, self.node.profile.clone());
        let report = async {
            let incarnation = self.incarnate().await?;
            if identity.founding {
                let join = Command::JoinWith { build, token: identity.token, profile: profile.clone() };
                self.node.insist::<u64>(Request::Propose(join)).await?;
            }
            let back = Command::ReturnWith { build, node: self.node.id, token: identity.token, incarnation, profile };
            let version = Version(self.node.insist(Request::Propose(back)).await?);
            while self.node.follower.reach(version, &self.node.client).await.is_err() {}
            Ok(())
        };
        let keep_greeting = async {
            let mut pause = FIRST_PAUSE;
            loop {
                sleep(pause).await;
                pause = LONGEST_PAUSE.min(pause * 2);
                let (of_voters, of_seeds) =
                    tokio::join!(self.node.greet_voters(seeds, true), self.node.greet(seeds, seeds.len()));
                // A process that has an incarnation by now may have fenced the other, and one of them must stay.
                let gives_up = |refusal: &Error| {
                    refusal.state != SqlState::OBJECT_IN_USE || self.node.transport.incarnation().is_none()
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

    /// Chooses an incarnation, once the leader or enough voters have told this process of the earlier ones.
    async fn incarnate(&self) -> Result<Incarnation> {
        tokio::select! {
            latest = self.node.insist(Request::LatestIncarnation) => self.node.transport.fence(self.node.id, latest?),
            () = self.membership.await_witnesses() => {}
        }
        // The wait may have ended because a partition has healed, with the earlier process on the other side.
        if self.node.transport.latest_incarnation(self.node.id) != Incarnation::default() {
            self.node.greet_voters(&[], false).await?;
        }
        let incarnation = self.node.transport.incarnate();
        self.node.write_memos().await;
        Ok(incarnation)
    }

    /// A join supersedes whoever has its address. It may be that of a process which died before this one started, and
    /// commit late. No copy on a superseded node counts, so a node that still runs must say that it is back.
    pub async fn stay_a_member(&self, token: u128) -> Infallible {
        let mut changes = self.node.follower.changes();
        loop {
            let state = self.node.follower.latest().member(self.node.id).map(|me| me.state);
            if let (Some(MemberState::Superseded), Some(incarnation)) = (state, self.node.transport.incarnation()) {
                tracing::warn!("another node has joined at this one's address, so this one reports back");
                let (build, profile) = (ClusterVersion::NEWEST, self.node.profile.clone());
                let back = Command::ReturnWith { build, node: self.node.id, token, incarnation, profile };
                if let Ok(version) = self.node.client.ask(Request::Propose(back)).await {
                    self.node.say_serving().await;
                    let _ = self.node.follower.reach(Version(version), &self.node.client).await;
                }
                sleep(LONGEST_PAUSE).await;
            } else {
                let _ = changes.changed().await;
            }
        }
    }

    /// A node with an empty disk normally becomes a new member, which takes a majority. If there is none without the voter
    /// that it used to be, as of two voters, or of three that all restart, it would wait for itself for ever. So it gets
    /// that voter's id instead: an empty disk is only the oldest possible copy, and the vote fence makes those safe.
    async fn missed_voter_at(&self, address: SocketAddr) -> Result<Option<NodeId>> {
        let renewal = Request::Renew { oldest_pin: None, intents: Vec::new() };
        if timeout(timeouts::MAJORITY_SHOWS_WITHIN, self.node.client.ask::<()>(renewal)).await.is_ok() {
            return Ok(None);
        }
        self.membership.voter_at(&self.node, address).await.map(Some).ok_or_else(no_majority)
    }

    /// A starting voter may still know of a join that an operator has given up. It votes already, and would take the next
    /// node with that id for one of another cluster. One or two voters must all answer for the join to commit anyway.
    async fn check_next_id_is_free(&self) -> Result<()> {
        let snapshot = self.node.follower.latest();
        for &voter in snapshot.voters().iter().filter(|_| snapshot.voters().len() <= placement::MAX_VOTERS / 2) {
            let lineage = match self.node.directory.addresses_of(voter).first() {
                _ if voter == self.node.id => Some(self.node.transport.lineage()),
                Some(&address) => {
                    let other =
                        timeout(timeouts::MAJORITY_SHOWS_WITHIN, self.node.who_is_at(address)).await.ok().flatten();
                    other.filter(|other| other.badge.node == voter).map(|other| other.lineage)
                }
                None => None,
            };
            if lineage.is_none_or(|lineage| lineage.is_ahead_of(self.node.follower.latest().lineage())) {
                return Err(Error::new(
                    SqlState::NODE_UNAVAILABLE,
                    format!("node {voter} is silent or still starting"),
                ));
            }
        }
        Ok(())
    }

    async fn hear_of_loss(&self, address: SocketAddr, passes_on: bool) -> Result<()> {
        if passes_on {
            if !self.node.seeds.contains(&address) && self.node.directory.nodes_at(address).is_empty() {
                let message = format!("the node at {} knows of no node at {address}", self.node.profile.address);
                return Err(Error::new(SqlState::UNDEFINED_OBJECT, message)
                    .with_hint("Tell a voter that waits, and name an address that its log names."));
            }
            let word = &Knock::Gone { address, passes_on: false };
            let voters =
                self.node.directory.voter_addresses(false).into_iter().filter(|(voter, _)| *voter != self.node.id);
            let tell = |(_, at)| timeout(timeouts::GREETING_ANSWER, knock(&self.node.transport, at, word));
            let has_told_any = join_all(voters.map(tell)).await.iter().any(|told| matches!(told, Ok(Ok(_))));
            if !has_told_any
                && !self.node.directory.voters().contains(&self.node.id)
                && !self.membership.has_taken_part()
            {
                return Err(Error::new(SqlState::NODE_UNAVAILABLE, "no voter answers, so none has been told")
                    .with_hint(
                        "Start the voters that are left. If all of their disks are lost, see `shardline recover`.",
                    ));
            }
        }
        self.membership.write_off(address);
        Ok(())
    }

    pub async fn welcome(&self, knock: Knock) -> Result<Welcome> {
        if self.is_alone && matches!(knock, Knock::Join { .. }) {
            let message = format!("the node at {} was started alone, and admits no node", self.node.profile.address);
            return Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message)
                .with_hint("Restart it with --join and the addresses of the new nodes, and then start those."));
        }
        if matches!(knock, Knock::Join { .. } | Knock::Appoint(_)) && self.node.other_seeds().next().is_none() {
            let _ = self.is_founding.subscribe().wait_for(|is_founding| !is_founding).await;
        }
        let joining_at = if let Knock::Join { profile, .. } = &knock { Some(profile.address) } else { None };
        let node = match knock {
            Knock::Join { profile, .. } if let Some(voter) = self.missed_voter_at(profile.address).await? => voter,
            // A founder must be the first to get an id, so nobody is let in before this node is in.
            Knock::Join { .. } if self.node.follower.latest().member(self.node.id).is_none() => {
                return Err(Error::new(SqlState::NODE_UNAVAILABLE, "it is still starting"));
            }
            Knock::Join { build, token, profile } => {
                self.check_next_id_is_free().await?;
                let join = Command::JoinWith { build, token, profile };
                let node = NodeId(self.node.client.ask(Request::Propose(join)).await?);
                // The welcome must tell of the cluster as this join has left it.
                let pinned: Pinned = self.node.client.ask(Request::Pin { statements: 0, loans_in_use: 0 }).await?;
                self.node.follower.reach(pinned.mark.version, &self.node.client).await.map(|()| node)?
            }
            Knock::Who => self.node.id,
            Knock::Gone { address, passes_on } => self.hear_of_loss(address, passes_on).await.map(|()| self.node.id)?,
            Knock::Appoint(user) => {
                // The first is part of setting the cluster up.
                if let Some(witness) =
                    self.witness.get().filter(|_| self.node.follower.latest().users().next().is_some())
                {
                    witness(user.name.clone()).await?;
                }
                self.node.client.ask::<u64>(Request::Propose(Command::Appoint(user))).await.map(|_| self.node.id)?
            }
            Knock::Greet { badge, .. } if badge.cluster != self.node.cluster => {
                let message =
                    format!("this directory belongs to another cluster than the node at {}", self.node.profile.address);
                return Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message).with_hint(
                    "Check the address to join. If that node was given --init on an empty directory by mistake, it has \
                         founded a second cluster: stop it, empty its directory, and start it with --join.",
                ));
            }
            Knock::Greet { badge, incarnation, address, voters } => {
                self.node.admit(badge.node, address, incarnation).await?;
                self.node.directory.add_voters(&Vec::from_iter(voters.iter().map(|(voter, _)| *voter)));
                self.node.directory.remember_addresses(voters);
                badge.node
            }
        };
        Ok(Welcome {
            badge: Badge { cluster: self.node.cluster, node },
            incarnation: self.node.transport.incarnation(),
            voters: self.node.directory.voter_addresses(true),
            all_voters: self.node.directory.voter_addresses(false),
            lineage: self.node.transport.lineage(),
            predecessors: match joining_at {
                Some(address) => self.node.directory.nodes_at(address).into_iter().filter(|&old| old < node).collect(),
                None => self.predecessors.clone(),
            },
        })
    }
}
