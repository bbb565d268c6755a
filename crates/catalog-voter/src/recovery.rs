//! How a starting voter finds its `vote_fence`: whom it asks, and for whom it waits.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    time::Duration,
};

use catalog_copy::{Snapshot, greetings::Presence, history::outgrown, node::CatalogNode};
use catalog_state::MemberState;
use futures::{FutureExt, StreamExt, future::join_all, stream::FuturesUnordered};
use itertools::Itertools;
use model::{Error, NodeId, Result};
use openraft::{RaftLogReader, async_runtime::WatchReceiver, raft::VoteRequest, storage::RaftLogStorage};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    disk::only_copy_lost,
    log::Log,
    membership::Membership,
    network::{Message, Network, Testified},
    raft::{PAUSE, Vote},
    vote_fence::{Standing, Testimony, VoteFence, deciding_sets, discount_forks, fencing_vote, latest_voters},
    voter::Voter,
};

/// How long a voter is given to testify. All are waited for that long, even when fewer would do: one that holds the
/// only other copy of an entry still on its way to a majority makes the vote fence safer.
const TESTIMONY_TIMEOUT: Duration = Duration::from_secs(1);

/// Of the members without a vote, those with the lowest ids. Any that has followed the catalog will do.
const MEMBERS_ASKED: usize = 32;

type Testimonies = BTreeMap<NodeId, Testimony>;

impl Membership {
    /// Waits for enough witnesses, however long that takes. `stored` is the state on this voter's disk, and the last id
    /// that it has given.
    pub(super) async fn learn_vote_fence(
        &self,
        node: &CatalogNode,
        network: &Network,
        log: &mut Log,
        stored: (&Snapshot, NodeId),
    ) -> Result<VoteFence> {
        let own = self.testify().await?;
        if own.last_log.is_none() && node.knows_no_peer() || own.voters.voter_ids().eq([node.id]) {
            sleep(timeouts::LONE_VOTER_LISTENS_FOR).await;
        }
        let (mut logged, mut has_asked_around) = (Instant::now(), false);
        loop {
            // Only witnesses that have recorded this process's incarnation give it a vote fence.
            let is_recorded = node.transport.incarnation().is_some();
            self.absence.begin();
            let (own, others) = tokio::select! {
                heard = self.hear_witnesses(node, network) => heard?,
                () = node.transport.incarnated(), if !is_recorded => continue,
            };
            if own.last_log.is_none() && others.is_empty() && node.knows_no_peer() {
                return Err(node.halt(only_copy_lost(&self.path(), "is missing or empty")));
            }
            let vote_fence = VoteFence::learn(node.id, &own, &others);
            // Only a voter with the longest log can be elected, so the others need not wait as well.
            let may_lead = vote_fence.is_some_and(|vote_fence| own.last_log >= vote_fence.last_log);
            let may_all_be_old = may_lead && others.values().all(|other| other.standing != Standing::Recovered);
            let unheard = match may_all_be_old {
                true if may_have_grown(&own, &others) => self.unheard_peers(node, stored, &others).await,
                true if !std::mem::replace(&mut has_asked_around, true) => {
                    ask_around(node, stored.0, &others).await;
                    continue;
                }
                true => later_voters(node, stored.1, &others),
                false => Vec::new(),
            };
            let vote_fence = vote_fence.filter(|_| unheard.is_empty());
            if vote_fence.is_none() && logged.elapsed() > timeouts::RELEARN_VOTE_FENCE_AFTER {
                logged = Instant::now();
                explain_wait(node, &own, &others, unheard);
            }
            match (vote_fence, fencing_vote(node.id, &own, &others)) {
                (Some(_), _) if !is_recorded => {
                    self.has_witnesses.send_replace(true);
                    node.transport.incarnated().await;
                    continue;
                }
                (Some(vote_fence), None) => {
                    self.register.save(log.0.clone()).await?;
                    raise_vote(log, vote_fence.vote).await?;
                    return Ok(vote_fence);
                }
                (Some(_), Some(vote)) if fence_witnesses(network, &others, vote).await => {
                    raise_vote(log, Some(vote)).await?
                }
                _ => {}
            }
            sleep(PAUSE).await;
        }
    }

    /// For a voter that no leader calls. The entry that it waits for may never have been committed, and have been lost
    /// with its only holder. The vote fence is lowered only on evidence that would do for a start.
    pub(super) async fn relearn_vote_fence(&self, node: &CatalogNode, voter: &Voter, network: &Network) -> Result<()> {
        let (own, others) = self.hear_witnesses(node, network).await?;
        if own.standing != Standing::Recovered {
            match (VoteFence::learn(node.id, &own, &others), fencing_vote(node.id, &own, &others)) {
                (Some(learned), None) => {
                    let mut vote_fence = voter.vote_fence.lock();
                    vote_fence.last_log = vote_fence.last_log.min(learned.last_log);
                }
                (Some(_), Some(vote)) => drop(fence_witnesses(network, &others, vote).await),
                (None, _) => explain_wait(node, &own, &others, Vec::new()),
            }
        }
        // Voters whose vote fence is in a later term refuse a candidate without naming that term. If this one has the
        // longest log, nobody else may stand, so it must catch up with the term by itself.
        let highest = others.values().filter_map(|other| other.vote).max_by_key(|vote| vote.leader_id);
        if let Some(vote) = (VoteFence { vote: highest, last_log: None }).raised(own.vote) {
            let last_log = voter.raft.data_metrics().borrow_watched().last_log;
            voter.raft.vote(VoteRequest::new(vote, last_log)).await.map_err(Error::internal)?;
        }
        let vote_fence = voter.vote_fence.lock().last_log.map(tracing::field::display);
        tracing::info!(%own, vote_fence, others = summary(&others), "no leader calls");
        Ok(())
    }

    /// The voter that had this address. A list of voters may be long out of date, so only the latest account counts, and
    /// only if no voter that is still silent can know of a later one.
    pub async fn voter_at(&self, node: &CatalogNode, address: SocketAddr) -> Option<NodeId> {
        let own = self.testify().await.unwrap_or_default();
        let others = self.ask_witnesses(node, &self.network(node), &own, false).await;
        let latest = latest_voters(&own, &others);
        let is_there = |voter: &NodeId| *voter != node.id && node.directory.addresses_of(*voter).contains(&address);
        let voter = deciding_sets(&own, &others).into_iter().flatten().filter(is_there).max()?;
        for voters in latest.membership().get_joint_config() {
            let testimony = |voter: NodeId| if voter == node.id { Some(&own) } else { others.get(&voter) };
            let remembering = voters.iter().filter_map(|&it| testimony(it)?.last_log).count();
            if voters.len() - remembering > voters.len() / 2 {
                for &silent in voters.iter().filter(|&&it| testimony(it).is_none()) {
                    let presence = node.presence_at(*node.directory.addresses_of(silent).first()?).await;
                    matches!(presence, Presence::Joining).then_some(())?;
                }
            }
        }
        Some(voter)
    }

    /// Takes an operator's word that whatever the disk at this address had is gone for good.
    pub fn write_off(&self, address: SocketAddr) {
        tracing::warn!("an operator says that the node at {address} is gone for good");
        self.gone.lock().insert(address, Instant::now());
    }

    fn is_gone(&self, address: &SocketAddr) -> bool {
        self.gone.lock().get(address).is_some_and(|said| said.elapsed() < timeouts::WORD_OF_LOSS_LASTS)
    }

    /// The disks of a few voters may all be from before the other nodes joined. Only those can say so.
    async fn unheard_peers(
        &self,
        node: &CatalogNode,
        (stored, last_node): (&Snapshot, NodeId),
        others: &Testimonies,
    ) -> Vec<SocketAddr> {
        let address_of = |peer| node.directory.addresses_of(peer).first().copied();
        let is_unheard = |peer: &NodeId| *peer != node.id && !others.contains_key(peer);
        let members = stored.members().iter().filter(|it| it.state == MemberState::Active && is_unheard(&it.id));
        let is_stranger = |seed: &SocketAddr| {
            !node.outsiders.lock().contains(seed) && stored.members().iter().all(|member| member.address != *seed)
        };
        let peers = members.filter_map(|member| address_of(member.id)).chain(node.other_seeds().filter(is_stranger));
        let peers: BTreeSet<_> = peers.filter(|address| !self.is_gone(address)).collect();
        let is_silent = async |address| matches!(node.presence_at(address).await, Presence::Silent).then_some(address);
        let silent = join_all(peers.into_iter().map(is_silent)).await.into_iter().flatten();
        // The answers have added to the voters that are known.
        silent.chain(later_voters(node, last_node, others)).unique().collect()
    }

    async fn hear_witnesses(&self, node: &CatalogNode, network: &Network) -> Result<(Testimony, Testimonies)> {
        let is_recording = node.transport.incarnation().is_some();
        self.register.note(node.id);
        let mut own = self.testify().await?;
        if own.standing == Standing::Starting && self.is_gone(&node.profile.address) {
            own.standing = Standing::Gone;
        }
        let others = self.ask_witnesses(node, network, &own, !is_recording).await;
        if let Some((&witness, _)) = others.iter().find(|(_, other)| own.has_forked_from(other)) {
            return Err(node.halt(outgrown(witness)));
        }
        Ok((own, others))
    }

    /// Asks every voter that it knows of, and every further one that their answers name. A round that only tells of
    /// earlier incarnations `may_end_early`, without waiting for a silent voter.
    async fn ask_witnesses(
        &self,
        node: &CatalogNode,
        network: &Network,
        own: &Testimony,
        may_end_early: bool,
    ) -> Testimonies {
        let (mut others, mut asked) = (Testimonies::new(), BTreeSet::from([node.id]));
        let caller = self.called.borrow().map(|(caller, _)| caller);
        loop {
            let named: BTreeSet<_> = deciding_sets(own, &others)
                .into_iter()
                .flatten()
                .chain(node.directory.voters())
                .chain(caller)
                .collect();
            let first_voters = latest_voters(own, &others).membership().get_joint_config().first().cloned();
            let first_voters = &first_voters.unwrap_or_default();
            let still_voting = &BTreeSet::from_iter(latest_voters(own, &others).voter_ids());
            let hear = async |voter| match network.peer(voter).call(Message::Testify(self.register.all())).await {
                Ok(answer) => Some(answer),
                // A voter that was wiped and has joined anew would be waited for in vain. It testifies as the empty disk
                // that it is. But voters that have merely swapped addresses have lost nothing.
                Err(_) => {
                    let has_replaced = |new: &NodeId| !first_voters.contains(new) || !still_voting.contains(&voter);
                    node.successor_of(voter).await.filter(has_replaced).map(|_| Default::default())
                }
            };
            let ask = |voter| timeout(TESTIMONY_TIMEOUT, hear(voter)).map(move |answer| (voter, answer));
            let mut answers: FuturesUnordered<_> = named.difference(&asked).copied().map(ask).collect();
            asked.extend(named);
            if answers.is_empty() {
                return others;
            }
            while let Some((voter, answer)) = answers.next().await {
                if let Ok(Some(Testified { testimony, fresh, known, incarnations })) = answer {
                    self.register.learn(&incarnations);
                    node.directory.fill_in(fresh);
                    node.directory.remember_addresses(known);
                    others.insert(voter, testimony);
                    discount_forks(own, &mut others);
                }
                if node.directory.addresses_of(voter).iter().any(|address| self.is_gone(address)) {
                    let testimony = others.entry(voter).or_default();
                    testimony.standing = testimony.standing.max(Standing::Gone);
                }
                if may_end_early && !may_have_grown(own, &others) && VoteFence::learn(node.id, own, &others).is_some() {
                    return others;
                }
            }
        }
    }
}

/// The disks of all voters may be from before a vote moved to another member. Those that answer say whom they take for the
/// voters, and the rest are not waited for.
async fn ask_around(node: &CatalogNode, stored: &Snapshot, others: &Testimonies) {
    let is_unheard = |id: &NodeId| *id != node.id && !others.contains_key(id);
    let members = stored.members().iter().filter(|it| it.state != MemberState::Drained && is_unheard(&it.id));
    let asked = members.map(|member| member.id).take(MEMBERS_ASKED).chain(others.keys().copied());
    let addresses = asked.filter_map(|id| node.directory.addresses_of(id).first().copied());
    join_all(addresses.map(|address| node.presence_at(address))).await;
}

/// Where the silent voters are that have joined since `last_node`. One whose address nobody has told yet is among them.
fn later_voters(node: &CatalogNode, last_node: NodeId, others: &Testimonies) -> Vec<SocketAddr> {
    let is_unheard = |voter: &NodeId| *voter > last_node && *voter != node.id && !others.contains_key(voter);
    let address_of = |voter| node.directory.addresses_of(voter).first().copied().unwrap_or(([0; 4], 0).into());
    node.directory.voters().into_iter().filter(is_unheard).map(address_of).collect()
}

/// Whether there is room for more voters, and no witness can be trusted to know of them.
fn may_have_grown(own: &Testimony, others: &Testimonies) -> bool {
    latest_voters(own, others).voter_ids().count() < placement::MAX_VOTERS
        && others.values().all(|other| other.standing != Standing::Recovered)
}

/// Whether none of them refused. A leader that the others still hear is left in peace.
async fn fence_witnesses(network: &Network, others: &Testimonies, vote: Vote) -> bool {
    let ask = async |&witness| network.peer(witness).call(Message::Fence(vote)).await;
    let answers = timeout(TESTIMONY_TIMEOUT, join_all(others.keys().map(ask))).await;
    answers.is_ok_and(|answers| !answers.contains(&Ok(false)))
}

/// Only while Raft is not running.
async fn raise_vote(log: &mut Log, vote: Option<Vote>) -> Result<()> {
    if let Some(vote) = (VoteFence { vote, last_log: None }).raised(log.read_vote().await?) {
        log.save_vote(&vote).await?;
        log.until_vote_saved().await?;
    }
    Ok(())
}

fn explain_wait(node: &CatalogNode, own: &Testimony, others: &Testimonies, unheard_peers: Vec<SocketAddr>) {
    let voters: BTreeSet<_> = deciding_sets(own, others).into_iter().flatten().chain(node.directory.voters()).collect();
    let addresses = |is_meant: &dyn Fn(Option<&Testimony>) -> bool| {
        let meant =
            voters.iter().filter(|&&voter| is_meant(if voter == node.id { Some(own) } else { others.get(&voter) }));
        Vec::from_iter(meant.filter_map(|&voter| node.directory.addresses_of(voter).first().copied()))
    };
    let silent = addresses(&|testimony| testimony.is_none()).into_iter().chain(unheard_peers).unique().join(", ");
    let empty = addresses(&|testimony| testimony.is_some_and(Testimony::is_blank)).iter().join(", ");
    let wait = match silent.is_empty() {
        false => format!("waits for the nodes at {silent}"),
        true => format!("waits for the catalogs that the nodes at {empty} have lost"),
    };
    tracing::warn!(
        %own,
        others = summary(others),
        "this voter {wait}. If one is gone for good, say so with `shardline gone ADDRESS`. That loses the latest commits \
         if all other voters that had them are on old or empty disks"
    );
}

fn summary(testimonies: &Testimonies) -> String {
    testimonies.iter().map(|(voter, testimony)| format!("node {voter}: {testimony}")).join("; ")
}
