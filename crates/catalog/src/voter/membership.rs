use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::join_all, stream::FuturesUnordered};
use itertools::Itertools;
use model::{Error, NodeId, Result, SqlState, Version};
use openraft::{RaftLogReader, async_runtime::WatchReceiver, raft::VoteRequest, storage::RaftLogStorage};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};
use transport::{Channel, Transport};

use super::{
    Raft, Vote, Voter,
    disk::{Disk, blocking},
    log::Log,
    machine::Machine,
    network::{Appended, Ballot, Message, Network, receive, receive_image},
    raft_config,
    register::Register,
    vote_fence::{Testimony, VoteFence, fencing_vote, latest_voters},
};
use crate::{Snapshot, node::CatalogNode};

const FILE: &str = "voter.redb";

/// How long a voter is given to testify. All are waited for that long, even when fewer would do: one that holds the
/// only other copy of an entry still on its way to a majority makes the vote fence safer.
const TESTIMONY_TIMEOUT: Duration = Duration::from_secs(1);

/// The pause between rounds of asking, and between looks at the running Raft.
const PAUSE: Duration = Duration::from_millis(250);

/// The pause before a voter whose disk failed tries again.
const RECOVER_AFTER: Duration = Duration::from_secs(5);

/// This node's membership of the Raft group. Every node has one, which is idle and costs nothing until a leader calls.
pub struct Membership {
    dir: PathBuf,
    disk: Mutex<Option<Disk>>,
    voter: watch::Sender<Option<Arc<Voter>>>,
    /// The voter that last called on this node, and when.
    called: watch::Sender<Option<(NodeId, Instant)>>,
    register: Register,
    /// Enough voters have testified for this process to know of every earlier one that has voted.
    has_witnesses: watch::Sender<bool>,
}

impl Membership {
    pub fn new(dir: PathBuf, transport: Transport) -> Self {
        let (disk, voter, called, has_witnesses) = Default::default();
        Self { dir, disk, voter, called, register: Register::new(transport), has_witnesses }
    }

    pub async fn await_witnesses(&self) {
        let _ = self.has_witnesses.subscribe().wait_for(|has_witnesses| *has_witnesses).await;
    }

    pub fn voter(&self) -> Option<Arc<Voter>> {
        self.voter.borrow().clone()
    }

    /// Waits until Raft runs here and has applied the version.
    pub async fn await_version(&self, version: Version) {
        let mut running = self.voter.subscribe();
        loop {
            let voter = running.borrow_and_update().clone();
            match voter {
                Some(voter) if voter.reach(version).await.is_some() => return,
                Some(_) => {}
                None => drop(running.changed().await),
            }
        }
    }

    /// Runs Raft whenever this node has a part in it.
    pub async fn run(&self, node: &CatalogNode, founding: bool) -> Infallible {
        let mut wanted = founding || self.dir.join(FILE).exists();
        loop {
            let mut called = self.called.subscribe();
            while !wanted && called.borrow_and_update().is_none() {
                let _ = called.changed().await;
            }
            let result = self.take_part(node, founding).await;
            self.leave().await;
            self.called.send_replace(None);
            wanted = result.is_err();
            if let Err(error) = result {
                tracing::error!("this node's catalog voter has stopped, and will start again: {error}");
                sleep(RECOVER_AFTER).await;
            }
        }
    }

    pub async fn leave(&self) {
        if let Some(voter) = self.voter.send_replace(None) {
            let _ = voter.raft.shutdown().await;
        }
        self.disk.lock().take();
    }

    async fn take_part(&self, node: &CatalogNode, founding: bool) -> Result<()> {
        let path = self.dir.join(FILE);
        let disk = blocking(move || Disk::open(&path)).await?;
        self.register.load(disk.clone()).await?;
        *self.disk.lock() = Some(disk.clone());
        let mut log = Log(disk.clone());
        let machine = blocking(move || Machine::open(disk)).await?;
        let stored = machine.read(|state, _| Ok(Snapshot::new(&state.records, state.records.version, None))).await?;
        node.directory.remember(&stored);

        let own = self.testify().await?;
        let founding = founding && own.last_log.is_none();
        let network =
            Network { transport: node.transport.clone(), vote_fence: Arc::default(), register: self.register.clone() };
        if !founding {
            if own.voters.voter_ids().eq([node.id]) {
                sleep(timeouts::LONE_VOTER_LISTENS_FOR).await;
            }
            let mut logged = Instant::now();
            let vote_fence = loop {
                // Only witnesses that have recorded this process's incarnation give it a vote fence.
                let is_recorded = node.transport.incarnation().is_some();
                let (own, others) = tokio::select! {
                    heard = self.hear_witnesses(node, &network) => heard?,
                    () = node.transport.incarnated(), if !is_recorded => continue,
                };
                if logged.elapsed() > timeouts::RELEARN_VOTE_FENCE_AFTER {
                    logged = Instant::now();
                    tracing::info!(%own, others = summary(&others), "this voter waits for more witnesses");
                }
                match (VoteFence::learn(node.id, &own, &others), fencing_vote(node.id, &own, &others)) {
                    (Some(_), _) if !is_recorded => {
                        self.has_witnesses.send_replace(true);
                        node.transport.incarnated().await;
                        continue;
                    }
                    (Some(vote_fence), None) => break vote_fence,
                    (Some(_), Some(vote)) => {
                        let ask = async |&witness| network.peer(witness).call(Message::Fence(vote)).await;
                        let answers = timeout(TESTIMONY_TIMEOUT, join_all(others.keys().map(ask))).await;
                        // A leader that the others still hear is left in peace.
                        if answers.is_ok_and(|answers| !answers.contains(&Ok(false))) {
                            raise_vote(&mut log, Some(vote)).await?;
                        }
                    }
                    (None, _) => {}
                }
                sleep(PAUSE).await;
            };
            self.register.save(log.0.clone()).await?;
            raise_vote(&mut log, vote_fence.vote).await?;
            *network.vote_fence.lock() = vote_fence;
        }

        let raft = Raft::new(node.id, Arc::new(raft_config()), network.clone(), log, machine.clone())
            .await
            .map_err(Error::internal)?;
        let voter = Arc::new(Voter { raft, machine, vote_fence: network.vote_fence.clone(), office: Mutex::default() });
        self.voter.send_replace(Some(voter.clone()));
        if founding {
            voter.raft.initialize(BTreeSet::from([node.id])).await.map_err(Error::internal)?;
        }
        tokio::select! {
            result = self.watch_over(node, &voter, &network) => result,
            result = voter.lead_when_elected(node) => result,
            result = voter.trim_log() => result,
            () = pass_on_versions(node, &voter) => Ok(()),
        }
    }

    /// Returns when the node has no part in Raft any more, or Raft has failed.
    async fn watch_over(&self, node: &CatalogNode, voter: &Voter, network: &Network) -> Result<()> {
        let started = Instant::now();
        let mut learned = started;
        loop {
            let last_log = voter.raft.data_metrics().borrow_watched().last_log;
            let may_stand = last_log >= voter.vote_fence.lock().last_log;
            voter.raft.runtime_config().elect(may_stand);
            voter.raft.metrics().borrow_watched().running_state.clone().map_err(Error::internal)?;
            if may_stand && !voter.is_leader() && voter.raft.voter_ids().eq([node.id]) {
                voter.raft.trigger().elect(false).await.map_err(Error::internal)?;
            }

            let called = self.called.borrow().map_or(started, |(_, when)| when);
            let listed = node.follower.latest();
            if !listed.voters().is_empty()
                && !listed.voters().contains(&node.id)
                && called.elapsed() > timeouts::RETIRE_VOTER_AFTER
            {
                return Ok(());
            }
            if !voter.is_leader() && called.max(learned).elapsed() > timeouts::RELEARN_VOTE_FENCE_AFTER {
                // Only the word of others may lower it.
                let (own, others) = self.hear_witnesses(node, network).await?;
                if let Some(vote_fence) =
                    VoteFence::learn(node.id, &own, &others).filter(|vote_fence| vote_fence.vote.is_some())
                {
                    voter.vote_fence.lock().last_log = vote_fence.last_log;
                    // Voters whose vote fence is in a later term refuse a candidate without naming that term. If this
                    // one has the longest log, nobody else may stand, so it must catch up with the term by itself.
                    if let Some(vote) = vote_fence.raised(own.vote) {
                        voter.raft.vote(VoteRequest::new(vote, last_log)).await.map_err(Error::internal)?;
                    }
                }
                let vote_fence = voter.vote_fence.lock().last_log.map(tracing::field::display);
                tracing::info!(%own, vote_fence, others = summary(&others), "no leader calls");
                learned = Instant::now();
            }
            sleep(PAUSE).await;
        }
    }

    /// Asks every voter that it knows of, and every further one that their answers name.
    async fn hear_witnesses(
        &self,
        node: &CatalogNode,
        network: &Network,
    ) -> Result<(Testimony, BTreeMap<NodeId, Testimony>)> {
        let is_recording = node.transport.incarnation().is_some();
        self.register.note(node.id);
        let own = self.testify().await?;
        let mut others = BTreeMap::new();
        let mut asked = BTreeSet::from([node.id]);
        let caller = self.called.borrow().map(|(caller, _)| caller);
        loop {
            let named: BTreeSet<_> =
                latest_voters(&own, &others).voter_ids().chain(node.directory.voters()).chain(caller).collect();
            let first_voters = latest_voters(&own, &others).membership().get_joint_config().first().cloned();
            let first_voters = &first_voters.unwrap_or_default();
            let hear = async |voter| match network.peer(voter).call(Message::Testify(self.register.all())).await {
                Ok(answer) => Some(answer),
                // A voter that was wiped and has joined anew would be waited for in vain. It testifies as the empty disk
                // that it is. But voters that have merely swapped addresses have lost nothing.
                Err(_) => {
                    node.successor_of(voter).await.filter(|new| !first_voters.contains(new)).map(|_| Default::default())
                }
            };
            let ask = |voter| timeout(TESTIMONY_TIMEOUT, hear(voter)).map(move |answer| (voter, answer));
            let mut answers: FuturesUnordered<_> = named.difference(&asked).copied().map(ask).collect();
            asked.extend(named);
            if answers.is_empty() {
                return Ok((own, others));
            }
            while let Some((voter, answer)) = answers.next().await {
                if let Ok(Some((testimony, addresses, incarnations))) = answer {
                    self.register.learn(&incarnations);
                    node.directory.fill_in(addresses);
                    others.insert(voter, testimony);
                }
                // This round only tells of earlier incarnations, so it need not wait for a silent voter.
                if !is_recording && VoteFence::learn(node.id, &own, &others).is_some() {
                    return Ok((own, others));
                }
            }
        }
    }

    /// A node that has no voter database yet keeps its record in memory, and saves it before it votes.
    async fn testify(&self) -> Result<Testimony> {
        let disk = self.disk.lock().clone();
        match disk {
            Some(disk) => {
                self.register.save(disk.clone()).await?;
                Ok(blocking(move || Testimony::read(&disk)).await?)
            }
            None if self.dir.join(FILE).exists() => Err(not_ready()),
            None => Ok(Testimony::default()),
        }
    }

    /// Answers another voter's messages, one after the other.
    pub async fn serve(&self, node: &CatalogNode, from: NodeId, mut channel: Channel) -> Result<()> {
        loop {
            let message = receive(&mut channel).await?;
            let answer = self.answer(node, from, message, &mut channel).await;
            channel.send(answer.unwrap_or_else(|error| model::encode(&Err::<(), _>(error)))).await?;
        }
    }

    async fn answer(&self, node: &CatalogNode, from: NodeId, message: Message, channel: &mut Channel) -> Result<Bytes> {
        match message {
            Message::Testify(incarnations) => {
                self.register.learn(&incarnations);
                self.register.note(from);
                sent(self.testify().await.map(|own| (own, node.directory.voter_addresses(true), self.register.all())))
            }
            Message::Fence(vote) => match self.voter() {
                Some(voter) => {
                    let request = VoteRequest::new(vote, voter.raft.data_metrics().borrow_watched().last_log);
                    sent(voter.raft.vote(request).await.map(|answer| answer.vote.leader_id >= vote.leader_id))
                }
                None => {
                    // It takes the vote on by itself, when it hears the witnesses.
                    self.called.send_replace(Some((from, Instant::now())));
                    Err(not_ready())
                }
            },
            Message::Append(request) => {
                sent(self.called_by(from).await?.raft.append_entries(request).await.map(Appended::from))
            }
            Message::Image(vote, meta) => {
                let snapshot = receive_image(channel, &self.dir).await?;
                sent(
                    self.called_by(from)
                        .await?
                        .raft
                        .install_full_snapshot(vote, openraft::Snapshot { meta, snapshot })
                        .await,
                )
            }
            // A pre-vote decides nothing, and teaches the candidate what it must know for the vote.
            Message::PreVote(request, incarnations) => {
                self.register.learn(&incarnations);
                let response = self.willing(from, &request)?.raft.pre_vote(request).await;
                sent(response.map(|response| Ballot { response: Some(response), incarnations: self.register.all() }))
            }
            Message::Vote(request, incarnations) => {
                self.register.learn(&incarnations);
                let response = self.willing(from, &request)?.raft.vote(request).await;
                // Asked only now, since this voter may have been a witness meanwhile.
                let counts = self.register.is_known_to(&incarnations);
                sent(response.map(|it| Ballot { response: counts.then_some(it), incarnations: self.register.all() }))
            }
            Message::TransferLeader(request, incarnations) => {
                self.register.learn(&incarnations);
                sent(self.voter().ok_or_else(not_ready)?.raft.handle_transfer_leader(request).await)
            }
        }
    }

    async fn called_by(&self, leader: NodeId) -> Result<Arc<Voter>> {
        self.called.send_replace(Some((leader, Instant::now())));
        let mut voter = self.voter.subscribe();
        if voter.borrow_and_update().is_none() {
            let _ = timeout(PAUSE, voter.changed()).await;
        }
        self.voter().ok_or_else(not_ready)
    }

    fn willing(&self, candidate: NodeId, request: &VoteRequest<super::Types>) -> Result<Arc<Voter>> {
        let Some(voter) = self.voter() else {
            // With a disk from before its promotion, the node learns only from a candidate that it is needed.
            self.called.send_replace(Some((candidate, Instant::now())));
            return Err(not_ready());
        };
        let allowed = voter.vote_fence.lock().allows(&request.vote, request.last_log_id);
        if allowed {
            Ok(voter)
        } else {
            Err(Error::new(SqlState::NODE_UNAVAILABLE, "the candidate is behind this voter's vote fence"))
        }
    }
}

/// Only while Raft is not running.
async fn raise_vote(log: &mut Log, vote: Option<Vote>) -> Result<()> {
    if let Some(vote) = (VoteFence { vote, last_log: None }).raised(log.read_vote().await?) {
        log.save_vote(&vote).await?;
    }
    Ok(())
}

/// A voter follows the feed like any node, from itself.
async fn pass_on_versions(node: &CatalogNode, voter: &Voter) {
    let mut applied = voter.machine.applied();
    while applied.changed().await.is_ok() {
        node.follower.announce(applied.borrow_and_update().version);
    }
}

fn summary(testimonies: &BTreeMap<NodeId, Testimony>) -> String {
    testimonies.iter().map(|(voter, testimony)| format!("node {voter}: {testimony}")).join("; ")
}

fn sent<T: Serialize>(answer: Result<T, impl std::fmt::Display>) -> Result<Bytes> {
    Ok(model::encode(&answer.map_err(Error::internal)))
}

fn not_ready() -> Error {
    Error::new(SqlState::NODE_UNAVAILABLE, "this voter has not started yet")
}
