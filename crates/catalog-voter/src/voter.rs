use std::{cmp::Ordering, collections::BTreeMap, sync::Arc, time::Duration};

use catalog_copy::{
    HistoryMark, TicketLimits,
    expiry::SteadyClock,
    node::CatalogNode,
    protocol::{Answer, Pinned, Request, Writes},
    rounds::Rounds,
};
use catalog_state::{
    Limits,
    state::{
        Command, Outcome,
        feed::{Position, Update, too_old},
        objects,
        small_commits::SmallFeed,
    },
};
use health::{Evidence, Judge};
use model::{Error, NodeId, Result, SqlState, Version};
use openraft::{ReadPolicy, async_runtime::WatchReceiver};
use parking_lot::Mutex;
use tokio::{runtime::Handle, time::Instant};

use crate::{
    confirm::Confirmer,
    decisions::{Free, Survey},
    disk::Disk,
    epochs,
    leases::Leases,
    log::Log,
    machine::Machine,
    network::Message,
    queue::Queue,
    raft::{LogId, Proposal, Types, Vote},
    safeguard::{Safeguard, Stake},
    succession::Succession,
    transfers::{Transfers, index},
    vote_fence::{VoteFence, can_be_outnumbered},
};

/// Raft reads all committed entries into memory before it applies them. So a follower takes no more entries while it has
/// this much to apply.
const UNAPPLIED_BYTES: usize = 2 << 20;

/// The answer to a pin brings at most so many small commits, of this size together. The leader's one thread makes it, and
/// it shares a connection with the heartbeats. A node that lacks more pulls from its own voter.
const OFFERED_VERSIONS: u64 = 64;
const OFFERED_BYTES: usize = 16 << 10;

pub type Raft = openraft::Raft<Types, Machine>;

/// A running Raft node.
pub struct Voter {
    pub(crate) raft: Raft,
    pub(crate) machine: Machine,
    pub(crate) vote_fence: Arc<Mutex<VoteFence>>,
    pub(crate) office: Mutex<Office>,
    /// Pins that arrive together share one check with a majority that this voter still leads.
    pub(crate) confirmations: Rounds<bool>,
    pub(crate) confirmer: Confirmer,
    pub(crate) succession: Succession,
    pub(crate) limits: &'static Limits,
    /// They hold for the whole cluster while this voter leads it.
    pub(crate) tickets: TicketLimits,
    pub(crate) transfers: Arc<Transfers>,
    /// For each `Proposal`.
    pub(crate) draw: u64,
    pub(crate) steady_clock: SteadyClock,
    /// The last leader whose history this voter has compared with its own.
    pub(crate) compared: Mutex<Option<Vote>>,
    /// That of its disk, a moment ago.
    pub(crate) free_space: Mutex<Option<Free>>,
}

/// What the leader keeps in memory, and its successor finds out again.
#[derive(Default)]
pub struct Office {
    pub leases: Leases,
    pub queue: Queue,
    pub judge: Judge,
    pub balancer: health::Balancer,
    pub survey: Survey,
    pub safeguard: Safeguard,
    /// The learners that are behind: how far the log of each has come, and since when.
    pub lagging: BTreeMap<NodeId, (Option<LogId>, Instant)>,
}

/// The small commits that go to a node with its pin.
fn offer(to: NodeId, position: &Position, pinned: &Pinned, feed: Option<Arc<SmallFeed>>) -> Option<Update> {
    let is_near = pinned.mark.version.0.saturating_sub(position.version.0) <= OFFERED_VERSIONS;
    feed.filter(|_| is_near)?.update(to, position, OFFERED_BYTES).filter(Update::is_only_inlined)
}

impl Voter {
    pub fn is_leader(&self) -> bool {
        self.raft.is_leader()
    }

    pub async fn answer(&self, node: &CatalogNode, from: NodeId, request: Request) -> Answer {
        let answer = match request {
            Request::After(seen, request) => match self.shares_history(seen, &request).await {
                Some(true) => self.try_answer(node, from, *request).await,
                Some(false) => Some(Answer::OtherHistory),
                None => None,
            },
            request => self.try_answer(node, from, request).await,
        };
        match answer {
            Some(answer) => answer,
            None => Answer::AskAnother { leader: self.raft.current_leader().await },
        }
    }

    /// Whether this voter leads so few that they may be on disks from before most nodes joined, and `caller` has an id that
    /// they never gave. Then it must not pass for the caller's leader. None if that cannot be told just now.
    pub async fn is_outgrown(&self, caller: NodeId) -> Option<bool> {
        let is_stranger = || caller > self.machine.applied().borrow().last_node;
        // A new leader may not have applied another voter's join yet, and cannot without that voter.
        let are_few =
            || can_be_outnumbered(self.raft.voter_ids().count()) && self.raft.voter_ids().all(|it| it != caller);
        if !(is_stranger() && self.is_leader() && are_few()) {
            return Some(false);
        }
        self.raft.ensure_linearizable(ReadPolicy::ReadIndex).await.ok()?;
        Some(is_stranger())
    }

    /// Whether the sender's clock counts. A node that lost its vote while it was cut off goes on calling, with a clock that
    /// may be from before all voters restarted. But a candidate or leader may have got its vote since this voter's last entry.
    pub(crate) fn heeds(&self, from: NodeId, message: &Message) -> bool {
        let is_current = |vote: &Vote| vote.leader_id >= self.raft.metrics().borrow_watched().vote.leader_id;
        self.raft.voter_ids().any(|voter| voter == from)
            || match message {
                Message::Vote(request, _) => is_current(&request.vote),
                Message::Append(request) => is_current(&request.vote),
                Message::Image(vote, _) => is_current(vote),
                _ => false,
            }
    }

    /// None if another voter should be asked. Only the leader says no, since any other may be the one that is wrong.
    async fn shares_history(&self, seen: HistoryMark, request: &Request) -> Option<bool> {
        if self.is_leader() {
            return self.leads_history_with(seen).await;
        }
        request.needed_version()?;
        if self.machine.applied().borrow().epoch.digest == seen.digest {
            return Some(true);
        }
        self.reach(seen.version).await?;
        self.machine.contains(seen).await.filter(|contains| *contains)
    }

    /// A version is missing only if it still is once a majority has confirmed the leader, and it has applied all commits.
    async fn leads_history_with(&self, mark: HistoryMark) -> Option<bool> {
        if self.machine.contains(mark).await == Some(true) {
            return Some(true);
        }
        self.raft.ensure_linearizable(ReadPolicy::ReadIndex).await.ok()?;
        if self.machine.applied().borrow().version < mark.version {
            return Some(false);
        }
        self.machine.contains(mark).await
    }

    /// For a follower that holds back its answers meanwhile, which a new leader needs before it can apply anything.
    pub(crate) async fn vouch_for(&self, mark: HistoryMark) -> Option<bool> {
        if let Some(contains) = self.machine.contains(mark).await {
            return Some(contains);
        }
        let (applied, vote) = {
            let metrics = self.raft.metrics();
            let metrics = metrics.borrow_watched();
            (metrics.last_applied, metrics.vote)
        };
        applied.filter(|applied| applied.leader_id == vote.leader_id)?;
        self.leads_history_with(mark).await
    }

    /// Raft would overwrite committed entries with those of such a leader. This tells without a call to the leader, whose
    /// address an old disk may lack. A deposed leader may differ in entries that were never committed.
    pub(crate) fn is_contradicted_by(&self, request: &openraft::raft::AppendEntriesRequest<Types>) -> bool {
        let metrics = self.raft.metrics();
        let metrics = metrics.borrow_watched();
        let Some(applied) = metrics.last_applied else { return false };
        let fit_one_log = |id: LogId| match id.index.cmp(&applied.index) {
            Ordering::Less => id.leader_id <= applied.leader_id,
            Ordering::Equal => id.leader_id == applied.leader_id,
            Ordering::Greater => id.leader_id >= applied.leader_id,
        };
        let entries = request.entries.iter().map(|entry| entry.log_id);
        request.vote.leader_id >= metrics.vote.leader_id.max(applied.leader_id)
            && !entries.chain(request.prev_log_id).chain(request.leader_commit).all(fit_one_log)
    }

    async fn try_answer(&self, node: &CatalogNode, from: NodeId, request: Request) -> Option<Answer> {
        Some(match request {
            Request::Pull { position, through } => {
                self.reach(through).await?;
                if let Some(piece) = self.update_from_memory(from, &position) {
                    return Some(Answer::done(&piece));
                }
                let piece = self.machine.read(move |state, rows| {
                    let update = state.update(rows, from, &position, state.limits.piece_bytes)?;
                    epochs::mark_of(rows, update.version).map(|mark| (update, mark))
                });
                Answer::done(&piece.await.ok()?)
            }
            Request::Segments { version, manifest, table, after } => {
                self.reach(version).await?;
                Answer::of(
                    self.machine
                        .read(move |state, rows| state.segments(rows, version, manifest, table, after))
                        .await
                        .ok()?,
                )
            }
            Request::Statistics { version, table } => {
                self.reach(version).await?;
                Answer::done(&self.machine.read(move |_, rows| objects::statistics(rows, table)).await.ok()?)
            }
            Request::Gauges => Answer::done(&self.gauges()),
            Request::Progress(version) => {
                self.reach(version).await?;
                Answer::done(&self.machine.scan(|inventory, rows| inventory.progress(rows)).await.ok()?)
            }
            Request::Replication { version, down } => {
                self.reach(version).await?;
                Answer::done(&self.machine.scan(move |inventory, rows| inventory.replication(rows, &down)).await.ok()?)
            }
            Request::Deletions { after, through } => {
                self.reach(through).await?;
                Answer::of(self.machine.read(move |state, rows| state.deletions_after(rows, after)).await.ok()?)
            }
            Request::Inlined(wanted) => {
                self.reach(wanted.seen_at).await?;
                Answer::of(self.machine.read(move |state, rows| state.inlined(rows, wanted)).await.ok()?)
            }
            Request::Log { table, after, through } => {
                self.reach(through).await?;
                Answer::of(self.machine.read(move |state, rows| state.log(rows, table, after, through)).await.ok()?)
            }
            _ if !self.is_leader() => return None,
            Request::Pin { statements, loans_in_use } => {
                Answer::done(&self.pin(from, statements, loans_in_use).await?.0)
            }
            Request::PinAndPull { statements, loans_in_use, position } => {
                let (pinned, feed) = self.pin(from, statements, loans_in_use).await?;
                Answer::done(&(&pinned, offer(from, &position, &pinned, feed)))
            }
            Request::PinWithLoads { statements, loans_in_use, position } => {
                let (pinned, feed) = self.pin(from, statements, loans_in_use).await?;
                let update = position.and_then(|position| offer(from, &position, &pinned, feed));
                Answer::done(&(pinned, update, self.office.lock().balancer.loads()))
            }
            Request::Began { version, table } => {
                // A voter that is behind would call a table unchanged that is not.
                self.confirmer.is_current().await.then_some(())?;
                self.reach(version).await?;
                Answer::of(self.began(table).await?)
            }
            Request::LatestIncarnation => {
                self.raft.ensure_linearizable(ReadPolicy::ReadIndex).await.ok()?;
                Answer::of(self.machine.read(move |state, _| Ok(state.incarnation_to_pass(from))).await.ok()?)
            }
            Request::Contains(mark) => Answer::done(&self.leads_history_with(mark).await?),
            Request::CheckLeases { version, intent } => {
                // A deposed leader does not know which leases its successor has ended.
                self.confirmer.is_current().await.then_some(())?;
                let applied = self.machine.applied().borrow().clone();
                let has_lapsed = version < applied.gc_watermark
                    || !applied.readable.contains(version)
                    || intent.is_some_and(|it| applied.intents.is_over(it));
                if has_lapsed { Answer::Refused(too_old(version)) } else { Answer::done(&()) }
            }
            Request::Writes => Answer::done(&self.writes()),
            Request::WritesAndReadable => {
                let readable = self.machine.applied().borrow().readable.clone();
                Answer::done(&(self.writes(), &*readable))
            }
            Request::Propose(command) => self.take_proposal(node, command).await?,
            Request::ProposeBefore(Some(expiry), command) if self.steady_clock.is_before(expiry) => {
                self.take_proposal(node, Arc::unwrap_or_clone(command)).await?
            }
            Request::ProposeBefore(..) => Answer::Clock(self.steady_clock.now()),
            Request::Renew { oldest_pin, intents } => {
                // A deposed leader must not swallow renewals that its successor is waiting for.
                self.confirmer.is_current().await.then_some(())?;
                self.office.lock().leases.renew(oldest_pin, &intents);
                Answer::done(&())
            }
            Request::RenewEach { pins, intents } => {
                self.confirmer.is_current().await.then_some(())?;
                self.office.lock().leases.renew_each(&pins, &intents);
                Answer::done(&())
            }
            // A leader whose disk hangs cannot even record that it has been deposed. Its successor must hear this.
            Request::Evidence(_) if self.may_be_cut_off() => return None,
            Request::Evidence(evidence) => {
                let mut office = self.office.lock();
                for evidence in evidence {
                    office.without_excused(evidence, node).into_iter().for_each(|it| office.judge.hear(from, it));
                }
                Answer::done(&())
            }
            Request::After(..)
            | Request::Compare(..)
            | Request::Bulletin(_)
            | Request::Returned(_)
            | Request::Leaving(_)
            | Request::Vitals
            | Request::CoreTimes
            | Request::CopyThrough(_)
            | Request::TimeLink(_)
            | Request::Ballast => {
                return None;
            }
        })
    }

    async fn take_proposal(&self, node: &CatalogNode, command: Command) -> Option<Answer> {
        let returning = if let Command::ReturnWith { node, .. } = command { Some(node) } else { None };
        let stake = Stake::of(&command);
        let outcome = self.write(command).await.ok()?;
        if let (Some(stake), Ok(outcome)) = (stake, &outcome) {
            Box::pin(self.safeguard(node, stake, *outcome)).await;
        }
        if let Some(node) = returning {
            self.office.lock().judge.hear(node, Evidence::Starting);
        }
        Some(Answer::of(outcome))
    }

    /// With the small commits that lead up to its version. None unless a majority confirms that this voter leads.
    async fn pin(
        &self,
        from: NodeId,
        statements: usize,
        loans_in_use: usize,
    ) -> Option<(Pinned, Option<Arc<SmallFeed>>)> {
        let confirmer = self.confirmer.clone();
        let confirm = move |_| async move { confirmer.is_current().await };
        self.confirmations.share(&Handle::current(), confirm).await.filter(|&(still_leads, _)| still_leads)?;
        self.machine.delays.lock().note_snapshot();
        let (feed, mark) = self.small_feed();
        let mut office = self.office.lock();
        let tickets_lent = (0..statements).take_while(|lent| office.queue.lend(from, loans_in_use + lent)).count();
        // Logins and health checks pin too, and strangers must not be able to clear a slow node of its blame.
        (0..statements).for_each(|_| office.judge.count_statement());
        office.balancer.count_statements(statements);
        Some((Pinned { mark, verdicts: office.judge.verdicts(), tickets_lent }, feed))
    }

    /// Any applied state will do, however stale: an intent that is over stays over.
    fn writes(&self) -> Writes {
        let applied = self.machine.applied().borrow().clone();
        Writes { version: applied.version, gc_watermark: applied.gc_watermark, intents: applied.intents }
    }

    /// After an error the command may yet be committed.
    pub(crate) async fn write(&self, mut command: Command) -> Result<Outcome> {
        // Proposals that wait here share the next sync, and are dropped if their callers give up.
        self.machine.disk.appender.after_running_write().await?;
        self.decide(&mut command).await;
        Ok(self.raft.client_write(Proposal { draw: self.draw, command }).await.map_err(Error::internal)?.data)
    }

    /// Ends once the proposals that wait at this leader have come a step further: a majority has written more of the log,
    /// or a slow write of the next entries has ended here.
    pub async fn until_log_advances(&self) {
        let mut metrics = self.raft.data_metrics();
        let committed = metrics.borrow_watched().local_committed;
        let has_committed = async {
            while metrics.borrow_watched().local_committed == committed {
                metrics.changed().await.ok()?;
            }
            Some(())
        };
        // Further writes go on while the followers hang, and bring no proposal nearer to its answer.
        let has_written_next = async {
            loop {
                let start = self.machine.disk.appender.after_write_of(timeouts::SLOW_LOG_WRITE).await.ok()?;
                if start <= Some(index(self.raft.data_metrics().borrow_watched().local_committed) + 1) {
                    return Some(());
                }
            }
        };
        let has_advanced = tokio::select! {
            committed = has_committed => committed.is_some(),
            written = has_written_next => written.is_some(),
        };
        if !(has_advanced && self.is_leader()) {
            std::future::pending().await
        }
    }

    /// It gives up before the leader does, so that the leader's tries do not pile up here.
    pub(crate) async fn until_applying_keeps_up(&self) -> Result<()> {
        let (mut applied, log_file) = (self.machine.applied(), &self.machine.disk.log_file);
        let keeps_up = applied.wait_for(|applied| {
            let committed = index(self.raft.data_metrics().borrow_watched().local_committed);
            log_file.bytes_in(applied.log_index + 1..=committed) <= UNAPPLIED_BYTES
        });
        match tokio::time::timeout(timeouts::RAFT_ANSWER / 2, keeps_up).await {
            Ok(Ok(_)) => Ok(()),
            _ => Err(Error::new(SqlState::NODE_UNAVAILABLE, "this voter is still applying earlier entries")),
        }
    }

    /// Since this voter last started.
    pub fn longest_log_sync(&self) -> Duration {
        self.machine.disk.log_file.longest_write()
    }

    fn update_from_memory(&self, node: NodeId, position: &Position) -> Option<(Update, HistoryMark)> {
        let (feed, mark) = self.small_feed();
        Some((feed?.update(node, position, self.limits.piece_bytes)?, mark))
    }

    fn small_feed(&self) -> (Option<Arc<SmallFeed>>, HistoryMark) {
        let applied = self.machine.applied();
        let applied = applied.borrow();
        (applied.small_feed.clone(), applied.mark())
    }

    pub async fn reach(&self, version: Version) -> Option<()> {
        let mut applied = self.machine.applied();
        tokio::time::timeout(timeouts::VOTER_CATCH_UP, applied.wait_for(|applied| applied.version >= version))
            .await
            .ok()?
            .ok()
            .map(drop)
    }

    /// For tests: no entry is applied while `wait` runs.
    pub fn hold_applying(&self, wait: impl FnOnce()) {
        let hold = |_: &_| {
            wait();
            Ok(())
        };
        self.machine.disk.write(hold).unwrap();
    }

    /// For tests: the positions in Raft's log that the disk still has.
    pub fn kept_log(&self) -> std::ops::RangeInclusive<u64> {
        let indexes = self.machine.disk.log_file.indexes();
        if indexes.is_empty() { 0..=0 } else { indexes.start..=indexes.end - 1 }
    }
}

/// For tests: raises the vote on a stopped voter's disk.
pub async fn skip_terms(dir: &std::path::Path, terms: u64) {
    let mut log = Log(Disk::open(dir).unwrap());
    let last = log.vote().unwrap().leader_id;
    openraft::storage::RaftLogStorage::save_vote(&mut log, &Vote::new(last.term + terms, last.node_id)).await.unwrap();
    log.0.appender.until_idle().await.unwrap();
}
