use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    io,
    net::SocketAddr,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use bytes::Bytes;
use catalog_copy::{
    HistoryMark, Snapshot, TicketLimits,
    history::{other_history, outgrown},
    identity::Badge,
    node::CatalogNode,
};
use model::{Error, NodeId, Result, SqlState, Version};
use openraft::{async_runtime::WatchReceiver, raft::VoteRequest};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};
use transport::{Channel, Transport, UNIDENTIFIED};

use crate::{
    absence::AbsenceDetector,
    confirm::Confirmer,
    disk::{Disk, blocking, only_copy_lost},
    file::{BeforeSync, Unreadable},
    log::Log,
    machine::Machine,
    network::{Appended, Ballot, Message, Network, Testified, receive, receive_image},
    pairing::{Foreign, STATE_FILE, has_files, set_aside},
    raft::{PAUSE, Vote, raft_config},
    register::Register,
    transfers::Transfers,
    vote_fence::{Standing, Testimony},
    voter::{Office, Raft, Voter},
};

/// A file that gives errors when it is read counts as damaged at this many tries in a row. A disk may be away for a moment.
const UNREADABLE_TRIES: usize = 3;

/// How long a new leader's first message waits for the comparison of their histories.
const VOUCH_TIMEOUT: Duration = Duration::from_millis(500);

/// The pause before a voter whose disk failed tries again.
const RECOVER_AFTER: Duration = Duration::from_secs(5);

/// This node's membership of the Raft group. Every node has one, which is idle and costs nothing until a leader calls.
pub struct Membership {
    pub dir: PathBuf,
    tickets: TicketLimits,
    sync_delay: Duration,
    disk: Mutex<Option<Disk>>,
    voter: watch::Sender<Option<Arc<Voter>>>,
    /// The voter that last called on this node, and when.
    pub(super) called: watch::Sender<Option<(NodeId, Instant)>>,
    pub(super) register: Register,
    pub(super) absence: AbsenceDetector,
    pub transfers: Arc<Transfers>,
    /// Enough voters have testified for this process to know of every earlier one that has voted.
    pub(super) has_witnesses: watch::Sender<bool>,
    /// The addresses that an operator has written off, and when.
    pub(super) gone: Mutex<BTreeMap<SocketAddr, Instant>>,
    /// Whether this process has ever tried to open the file.
    has_taken_part: AtomicBool,
    unreadable_tries: AtomicUsize,
    pub(super) standby: crate::standby::Standby,
}

impl Membership {
    /// `sync_delay` is added to each sync of the voter's files. It is zero but in tests.
    pub fn new(dir: PathBuf, transport: Transport, tickets: TicketLimits, sync_delay: Duration) -> Self {
        let (disk, voter, called, has_witnesses, gone, has_taken_part, unreadable_tries) = Default::default();
        let (register, (absence, transfers)) = (Register::new(transport), Default::default());
        Self {
            dir,
            tickets,
            sync_delay,
            disk,
            voter,
            called,
            register,
            absence,
            transfers,
            has_witnesses,
            gone,
            has_taken_part,
            unreadable_tries,
            standby: Default::default(),
        }
    }

    pub(super) fn path(&self) -> PathBuf {
        self.dir.join(STATE_FILE)
    }

    pub(super) fn network(&self, node: &CatalogNode) -> Network {
        let (register, absence, transfers) = (self.register.clone(), self.absence.clone(), self.transfers.clone());
        let (vote_fence, backoff, appender) = Default::default();
        Network { transport: node.transport.clone(), vote_fence, backoff, appender, register, absence, transfers }
    }

    pub fn has_taken_part(&self) -> bool {
        self.has_taken_part.load(SeqCst)
    }

    pub async fn await_witnesses(&self) {
        let _ = self.has_witnesses.subscribe().wait_for(|has_witnesses| *has_witnesses).await;
    }

    /// Waits until Raft runs here.
    pub async fn await_voter(&self) {
        let _ = self.voter.subscribe().wait_for(Option::is_some).await;
    }

    pub fn voter(&self) -> Option<Arc<Voter>> {
        self.voter.borrow().clone().filter(|_| self.absence.absence().is_none())
    }

    /// Whether this node was told of no peers, has yet to start its voter, and does not know the caller. Then its disk may
    /// be from before the others joined, and only their calls can tell it of them.
    pub fn is_starting_without(&self, node: &CatalogNode, caller: NodeId) -> bool {
        node.other_seeds().next().is_none()
            && node.follower.version() == Version(0)
            && self.voter().is_none()
            && node.directory.addresses_of(caller).is_empty()
    }

    /// Comes before every answer to another node. Otherwise a few voters on old disks would tell the sound ones to stop.
    pub async fn check_caller(&self, node: &CatalogNode, caller: NodeId) -> Result<()> {
        let Some(voter) = self.voter().filter(|_| ![node.id, UNIDENTIFIED].contains(&caller)) else { return Ok(()) };
        match voter.is_outgrown(caller).await {
            Some(false) => Ok(()),
            Some(true) => Err(node.halt(outgrown(caller))),
            None => Err(not_ready()),
        }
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
    pub async fn run(&self, node: &CatalogNode, mut founding: bool) -> Infallible {
        let is_listed = node.directory.voters().contains(&node.id);
        let mut wanted = founding || is_listed || has_files(&self.dir).unwrap_or(true);
        loop {
            let mut called = self.called.subscribe();
            while !wanted && called.borrow_and_update().is_none() {
                let _ = called.changed().await;
            }
            let result = tokio::select! {
                result = self.take_part(node, &mut founding) => result,
                never = self.absence.keep_looking() => match never {},
            };
            let absence = self.absence.absence();
            self.leave().await;
            if node.client.halted.borrow().is_some() {
                return std::future::pending().await;
            }
            self.called.send_replace(None);
            wanted = result.is_err() || absence.is_some();
            if let Some(absence) = absence {
                tracing::warn!("this node's catalog voter starts again, in case it was restored: {absence}");
                sleep(PAUSE).await;
            } else if let Err(error) = result {
                tracing::error!("this node's catalog voter has stopped, and will start again: {error}");
                sleep(RECOVER_AFTER).await;
            }
        }
    }

    pub async fn leave(&self) {
        if let Some(voter) = self.voter.send_replace(None) {
            let _ = voter.raft.shutdown().await;
            let _ = voter.machine.disk.appender.until_idle().await;
            let _ = voter.checkpoint().await;
            // The claims that it serves would keep its file open.
            *voter.office.lock() = Office::default();
        }
        self.absence.end();
        self.disk.lock().take();
    }

    /// Damaged files are set aside, unless no other voter has the catalog. To start with none is no worse than with old ones.
    async fn open(&self, node: &CatalogNode) -> Result<Disk> {
        self.has_taken_part.store(true, SeqCst);
        let (me, delay) = (Badge { cluster: node.cluster, node: node.id }, self.sync_delay);
        let before_sync: BeforeSync = Arc::new(move |_| {
            std::thread::sleep(delay);
            Ok(())
        });
        let open = |is_damaged: bool| {
            let (dir, before_sync) = (self.dir.clone(), before_sync.clone());
            blocking(move || {
                if is_damaged {
                    set_aside(&dir)?;
                }
                Disk::open_with(&dir, Some(me), before_sync)
            })
        };
        let is_damage = |error: &io::Error| match error.get_ref().is_some_and(|inner| inner.is::<Unreadable>()) {
            true => self.unreadable_tries.fetch_add(1, SeqCst) + 1 >= UNREADABLE_TRIES,
            false => error.kind() == io::ErrorKind::InvalidData,
        };
        let disk = match open(false).await {
            Err(error) if error.get_ref().is_some_and(|inner| inner.is::<Foreign>()) => {
                return Err(node.halt(
                    Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, error.to_string()).with_hint(
                        "Put the files of one node together. To add a new node, give it an empty directory.",
                    ),
                ));
            }
            Err(error) if is_damage(&error) => {
                let path = self.path();
                if node.knows_no_peer() {
                    sleep(timeouts::LONE_VOTER_LISTENS_FOR).await;
                }
                if node.knows_no_peer() {
                    return Err(node.halt(only_copy_lost(&path, format_args!("is damaged: {error}"))));
                }
                tracing::error!("{} is damaged, and will be rebuilt from the other voters: {error}", path.display());
                open(true).await?
            }
            opened => opened?,
        };
        self.unreadable_tries.store(0, SeqCst);
        Ok(disk)
    }

    /// A cluster is founded once: `founding` is cleared as soon as there is a log, which this node may later lose.
    async fn take_part(&self, node: &CatalogNode, founding: &mut bool) -> Result<()> {
        let disk = self.open(node).await?;
        self.register.load(&disk);
        let (mut log, limits) = (Log(disk.clone()), node.limits);
        let machine = blocking(move || Machine::open(disk, limits)).await?;
        *self.disk.lock() = Some(machine.disk.clone());
        let last_node = machine.applied().borrow().last_node;
        let stored = machine.read(|state, _| Ok(Snapshot::latest(&state.records))).await?;
        node.directory.remember(&stored);

        let own = self.testify().await?;
        log.0.set_voters(own.voters.membership());
        // The log has a new voter before the catalog lists it, and an old disk may be from between the two.
        node.directory.add_voters(&Vec::from_iter(own.voters.voter_ids()));
        let founds = std::mem::take(founding) && own.last_log.is_none();
        let network =
            Network { backoff: log.0.backoff.clone(), appender: log.0.appender.clone(), ..self.network(node) };
        self.absence.begin();
        if !founds {
            let vote_fence = self.learn_vote_fence(node, &network, &mut log, (&stored, last_node)).await?;
            *network.vote_fence.lock() = vote_fence;
        }

        self.absence.catch_up_with_learner(|other| own.voters.voter_ids().any(|voter| voter == other));
        self.absence.run();
        let raft = Raft::new(node.id, Arc::new(raft_config()), network.clone(), log, machine.clone())
            .await
            .map_err(Error::internal)?;
        let (office, compared, vote_fence) = (Mutex::default(), Mutex::default(), network.vote_fence.clone());
        let (tickets, transfers, draw) = (self.tickets, self.transfers.clone(), rand::random());
        let (confirmations, succession) = Default::default();
        let voter = Arc::new(Voter {
            confirmer: Confirmer::new(raft.clone(), network.clone(), machine.disk.clone()),
            raft,
            machine,
            vote_fence,
            office,
            confirmations,
            succession,
            limits,
            tickets,
            transfers,
            draw,
            steady_clock: catalog_copy::expiry::SteadyClock::start(draw),
            compared,
            free_space: Mutex::default(),
        });
        self.voter.send_replace(Some(voter.clone()));
        if founds {
            voter.raft.initialize(BTreeSet::from([node.id])).await.map_err(Error::internal)?;
        }
        tokio::select! {
            result = self.watch_over(node, &voter, &network) => result,
            result = voter.lead_when_elected(node) => result,
            result = voter.trim_log() => result,
            never = voter.succeed_dead_leaders(node) => match never {},
            never = voter.watch_free_space(&self.dir) => match never {},
            _ = self.absence.until_absent() => Ok(()),
            result = voter.machine.disk.scrub(node.limits.scrub_every) => result,
            result = voter.keep_checkpointing() => result,
            result = voter.keep_shrinking(&self.dir) => result,
            () = pass_on_versions(node, &voter) => Ok(()),
        }
    }

    /// Returns when the node has no part in Raft any more, or Raft has failed.
    async fn watch_over(&self, node: &CatalogNode, voter: &Voter, network: &Network) -> Result<()> {
        let started = Instant::now();
        let mut learned = started;
        let (mut stands_at, mut patience) = (started, PAUSE);
        loop {
            let last_log = voter.raft.data_metrics().borrow_watched().last_log;
            let may_stand = last_log >= voter.vote_fence.lock().last_log;
            let is_alone = voter.raft.voter_ids().eq([node.id]);
            voter.raft.runtime_config().elect(may_stand && !is_alone);
            if may_stand && voter.vote_fence.lock().last_log.is_some() {
                self.testify().await?;
            }
            if voter.machine.disk.has_failed() {
                return Err(Error::new(
                    SqlState::DATA_CORRUPTED,
                    "one of its files is damaged, or cannot be read or synced",
                ));
            }
            voter.raft.metrics().borrow_watched().running_state.clone().map_err(Error::internal)?;
            voter.machine.disk.appender.check_written()?;
            // A lone voter wins as soon as its vote is synced, unless it has stood again by then. So each try gets longer.
            if voter.is_leader() {
                patience = PAUSE;
            } else if may_stand && is_alone && Instant::now() >= stands_at {
                voter.raft.trigger().elect(false).await.map_err(Error::internal)?;
                patience = timeouts::STALL_LIMIT.min(2 * patience);
                stands_at = Instant::now() + patience;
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
                self.relearn_vote_fence(node, voter, network).await?;
                learned = Instant::now();
            }
            sleep(PAUSE).await;
        }
    }

    /// Only from a file that is open, and has recorded the asker's start. No file is not the same as an empty one.
    pub(super) async fn testify(&self) -> Result<Testimony> {
        let disk = self.disk.lock().clone().ok_or_else(not_ready)?;
        self.register.save(disk.clone()).await?;
        Log(disk.clone()).until_vote_saved().await?;
        let running = self.voter().map(|voter| (voter.vote_fence.lock().last_log, voter.vote_fence.clone()));
        let mut testimony = blocking(move || Testimony::read(&disk)).await?;
        if let Some((_, vote_fence)) = running.filter(|(goal, _)| testimony.last_log >= *goal) {
            // From here on it is like a voter that never stopped, whose own log tells whom it may vote for.
            vote_fence.lock().last_log = None;
            testimony.standing = Standing::Recovered;
        }
        Ok(testimony)
    }

    /// Answers another voter's messages, one after the other.
    pub async fn serve(&self, node: &CatalogNode, from: NodeId, mut channel: Channel) -> Result<()> {
        loop {
            let hung_up = |_: &Error| self.voter().iter().for_each(|voter| voter.note_hang_up(from));
            let (reading, message): (Option<_>, _) = receive(&mut channel).await.inspect_err(hung_up)?;
            let answer = async {
                self.check_caller(node, from).await?;
                self.absence.hear(reading.filter(|_| self.voter().is_none_or(|voter| voter.heeds(from, &message))))?;
                self.answer(node, from, message, &mut channel).await
            };
            let answer = answer.await.unwrap_or_else(|error| model::encode(&Err::<(), _>(error)));
            channel.send(model::encode(&(self.absence.reading(), answer))).await.inspect_err(hung_up)?;
        }
    }

    async fn answer(&self, node: &CatalogNode, from: NodeId, message: Message, channel: &mut Channel) -> Result<Bytes> {
        match message {
            Message::Testify(incarnations) => {
                self.register.learn(&incarnations);
                self.register.note(from);
                if !self.has_taken_part.load(SeqCst) {
                    self.called.send_replace(Some((from, Instant::now())));
                }
                let testimony = self.testify().await?;
                let address = |voter| Some((voter, *node.directory.addresses_of(voter).first()?));
                let known = testimony.voters.voter_ids().filter_map(address).collect();
                let (fresh, incarnations) = (node.directory.voter_addresses(true), self.register.all());
                sent(Ok::<_, Error>(Testified { testimony, fresh, known, incarnations }))
            }
            Message::Vouch(mark) => sent(Ok::<_, Error>(self.voter().ok_or_else(not_ready)?.vouch_for(mark).await)),
            Message::Follows(vote) => sent(self.voter().ok_or_else(not_ready).map(|it| it.machine.disk.follows(vote))),
            Message::Copy(after) => {
                self.voter().ok_or_else(not_ready)?.send_copy(after, channel).await?;
                sent(Ok::<_, Error>(None::<()>))
            }
            Message::Fence(vote) => match self.voter() {
                Some(voter) => {
                    let request = VoteRequest::new(vote, voter.raft.data_metrics().borrow_watched().last_log);
                    let answer = voter.raft.vote(request).await;
                    Log(voter.machine.disk.clone()).until_vote_saved().await?;
                    sent(answer.map(|answer| answer.vote.leader_id >= vote.leader_id))
                }
                None => {
                    // It takes the vote on by itself, when it hears the witnesses.
                    self.called.send_replace(Some((from, Instant::now())));
                    Err(not_ready())
                }
            },
            Message::Append(mut request) => {
                let voter = self.called_by(node, from, request.vote).await?;
                // Raft notes this even of a request that it turns away, and would pass it on as the next leader. If it is of
                // another history, every sound follower would then find itself contradicted.
                request.leader_commit.take_if(|_| voter.machine.disk.has_deposed(request.vote));
                if voter.is_contradicted_by(&request) {
                    return Err(node.halt(other_history(voter.machine.applied().borrow().mark())));
                }
                if !request.entries.is_empty() {
                    voter.until_applying_keeps_up().await?;
                }
                // Raft hears the leader even while the disk hangs, or it would stand against that leader afterwards.
                let appended = voter.raft.append_entries(request).await;
                voter.machine.disk.appender.check_not_hanging()?;
                if matches!(appended, Ok(Ok(_))) {
                    voter.machine.delays.lock().note_leader();
                }
                sent(appended.map(Appended::from))
            }
            Message::Image(vote, meta) => {
                let snapshot = receive_image(channel, &self.dir).await?;
                sent(
                    self.called_by(node, from, vote)
                        .await?
                        .raft
                        .install_full_snapshot(vote, openraft::Snapshot { meta, snapshot })
                        .await,
                )
            }
            // A pre-vote decides nothing, and teaches the candidate what it must know for the vote.
            Message::PreVote(request, incarnations) => {
                self.register.learn(&incarnations);
                let voter = Some(self.willing(from, &request)?).filter(|it| !it.succession.has_living_leader());
                let voter = voter.ok_or_else(not_ready)?;
                voter.machine.disk.appender.check_not_hanging()?;
                let response = voter.raft.pre_vote(request).await;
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

    async fn called_by(&self, node: &CatalogNode, leader: NodeId, vote: Vote) -> Result<Arc<Voter>> {
        self.called.send_replace(Some((leader, Instant::now())));
        if self.is_starting_without(node, leader) {
            node.directory.add_voters(&[leader]);
        }
        let mut voter = self.voter.subscribe();
        if voter.borrow_and_update().is_none() {
            let _ = timeout(PAUSE, voter.changed()).await;
        }
        let voter = self.voter().ok_or_else(not_ready)?;
        voter.succession.note_call(vote);
        // Raft turns a deposed leader away. If that one has another history, it is the one that must stop.
        if voter.machine.disk.has_deposed(vote) {
            return Ok(voter);
        }
        // Raft tells entries apart by term and index, which two histories may share.
        let applied = voter.machine.applied().borrow().mark();
        if *voter.compared.lock() != Some(vote) && applied != HistoryMark::default() {
            match timeout(VOUCH_TIMEOUT, self.network(node).peer(leader).call(Message::Vouch(applied))).await {
                Ok(Ok(Some(false))) => return Err(node.halt(other_history(applied))),
                Ok(Ok(None)) => return Ok(voter),
                // If there is no answer, the node's own requests make the comparison.
                _ => {}
            }
        }
        *voter.compared.lock() = Some(vote);
        Ok(voter)
    }

    fn willing(&self, candidate: NodeId, request: &VoteRequest<crate::raft::Types>) -> Result<Arc<Voter>> {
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

/// A voter follows the feed like any node, from itself.
async fn pass_on_versions(node: &CatalogNode, voter: &Voter) {
    let mut applied = voter.machine.applied();
    while applied.changed().await.is_ok() {
        node.follower.announce(applied.borrow_and_update().version);
    }
}

fn sent<T: Serialize>(answer: Result<T, impl std::fmt::Display>) -> Result<Bytes> {
    Ok(model::encode(&answer.map_err(Error::internal)))
}

fn not_ready() -> Error {
    Error::new(SqlState::NODE_UNAVAILABLE, "this voter has not started yet")
}
