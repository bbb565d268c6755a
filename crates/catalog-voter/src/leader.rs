use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    time::Duration,
};

use catalog_copy::{Snapshot, claim::Word, node::CatalogNode};
use catalog_state::{Member, MemberState, Step, state::Command};
use futures::{StreamExt, future::join_all, stream};
use health::{Evidence, Verdict};
use model::{ClusterVersion, Error, Incarnation, NodeId, Result, Version};
use openraft::{
    ChangeMembers, EmptyNode, EntryPayload, Membership, Precondition, ServerState, async_runtime::WatchReceiver,
};
use timeouts::DEAF_AFTER;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use transport::Channel;

use crate::{
    leases::Leases,
    transfers::Transfers,
    voter::{Office, Voter},
};

const TICK: Duration = timeouts::LEADER_TICK;

/// After so many tries in a row, a leader that only adds voters appoints those that have caught up, and leaves out the rest.
const OVERDUE_AFTER_FAILURES: u64 = 10;

/// A learner that is behind, and has taken nothing for this long, is passed over for another node.
const LEARNER_STUCK_AFTER: Duration = Duration::from_secs(20);

/// Raising the GC watermark is a write to the log, so it waits until this many ticks have passed since the last time.
const COLLECT_EVERY_TICKS: usize = 10;

/// Commits wait while a voter collects. So one tick collects at most this many versions more than were made since the
/// last, however many a long transaction has kept.
const COLLECTED_VERSIONS: u64 = 256;

/// After telling the nodes of a version, the leader rests this long for each, so that a stream of small commits or of
/// joins reaches a large cluster in batches. A node that needs a version sooner asks for it.
const ANNOUNCE_REST: Duration = Duration::from_millis(1);

/// While a few commits have only inlined rows, it rests this much longer for each node. Only their flush and the statements
/// that read them wait for those, and a statement asks. Many commits would outgrow what the voters answer from memory.
const INLINED_REST: Duration = Duration::from_millis(5);
const FEW_COMMITS: u64 = 64;

/// With fewer nodes, announcements cost the leader little.
const MANY_LISTENERS: usize = 27;

/// Calls in flight at once when the leader turns to many nodes.
pub const CONCURRENT_CALLS: usize = 128;

/// A node that is slower than this to take an announcement holds up the next one no longer.
const ANNOUNCE_TIMEOUT: Duration = Duration::from_secs(1);

/// A voter that takes longer than this to answer is not made the leader.
const HEIR_TIMEOUT: Duration = Duration::from_millis(300);

impl Voter {
    /// Returns only when Raft has stopped.
    pub(super) async fn lead_when_elected(&self, node: &CatalogNode) -> Result<()> {
        let mut role = self.raft.server_metrics();
        let term = || {
            let role = self.raft.server_metrics().borrow_watched().clone();
            (role.state == ServerState::Leader).then_some(role.vote)
        };
        loop {
            let this_term = term();
            let term_ends = async {
                while term() == this_term {
                    role.changed().await.map_err(|_| Error::internal("Raft has stopped"))?;
                }
                Ok::<_, Error>(())
            };
            tokio::select! {
                result = term_ends => result?,
                never = self.lead(node), if this_term.is_some() => match never {},
            }
            *self.office.lock() = Office::default();
        }
    }

    async fn lead(&self, node: &CatalogNode) -> Infallible {
        tracing::info!("this node leads the catalog");
        self.office.lock().queue.open(self.tickets);
        tokio::select! {
            never = self.end_leases(node) => never,
            never = self.survey_voters(node) => never,
            never = self.tell_long_delays() => never,
            never = self.hold_bookmarks(node) => never,
            never = self.announce_versions(node) => never,
            never = self.judge_nodes(node) => never,
            never = self.balance_machines(node) => never,
            never = self.keep_voters(node) => never,
            never = self.resign_when_slow(node) => never,
        }
    }

    /// Makes the voter that has the most of the log, of those that answer, are fit and stay, the leader.
    pub async fn hand_over(&self, node: &CatalogNode) {
        let others = self.possible_heirs(node).into_iter();
        let ask = |voter| async move {
            timeouts::timeout_in_ticks(HEIR_TIMEOUT, node.compare_with(voter)).await?.then_some(voter)
        };
        let answering = join_all(others.map(ask)).await.into_iter().flatten();
        let matched = self.raft.metrics().borrow_watched().replication.clone().unwrap_or_default();
        if let Some(heir) = answering.max_by_key(|voter| matched.get(voter).copied()) {
            self.hand_over_to(heir).await;
        }
    }

    /// The other voters, but for those with a verdict that would matter in a leader.
    pub(super) fn possible_heirs(&self, node: &CatalogNode) -> Vec<NodeId> {
        let verdicts = self.office.lock().judge.verdicts();
        let is_fit = |voter: &NodeId| {
            matches!(verdicts.get(voter), None | Some(Verdict::Straggler | Verdict::Starting | Verdict::Behind))
        };
        self.raft.voter_ids().filter(|voter| *voter != node.id && is_fit(voter)).collect()
    }

    pub(super) async fn hand_over_to(&self, heir: NodeId) {
        let leads = |metrics: &openraft::RaftMetrics<crate::raft::Types>| metrics.current_leader == Some(heir);
        if self.raft.trigger().transfer_leader(heir).await.is_ok()
            && self.raft.wait(None).metrics(leads, "the heir leads").await.is_ok()
        {
            tracing::info!(%heir, "this node has handed over the catalog's leadership");
        }
    }

    /// Lasts as long as the claim does, or this node's term.
    pub async fn serve_claim(&self, node: &CatalogNode, from: NodeId, channel: Channel) -> Result<()> {
        let (mut sender, mut receiver) = channel.split();
        let Some(claim) = receiver.recv().await?.filter(|_| self.is_leader()) else { return Ok(()) };
        let mut word = self.office.lock().queue.claim(model::decode(&claim)?);
        let mut granted = word.clone();
        let tell = async move {
            let pass_on = async {
                while word.changed().await.is_ok() {
                    let message = model::encode(&*word.borrow_and_update());
                    sender.send(message).await?;
                }
                Ok(())
            };
            // The statement of a node that is unwell may never end. It may run on, but its ticket goes to the next.
            let is_forfeit = async {
                let _ = granted.wait_for(|word| *word != Word::Wait).await;
                node.transport.health().until_unwell(|unwell, _| *unwell == from).await
            };
            tokio::select! {
                biased;
                ended = pass_on => return ended,
                _ = is_forfeit => drop((word, granted)),
            }
            self.office.lock().queue.advance();
            std::future::pending().await
        };
        let ended = tokio::select! {
            ended = tell => ended,
            _ = receiver.recv() => Ok(()),
        };
        self.office.lock().queue.advance();
        ended
    }

    /// Such a leader may be the one that cannot hear, or may have a successor. It neither takes evidence nor spreads it.
    pub(super) fn may_be_cut_off(&self) -> bool {
        self.has_heard_no_majority_for(DEAF_AFTER)
    }

    pub fn has_lost_majority(&self) -> bool {
        self.has_heard_no_majority_for(timeouts::MAJORITY_LOST_AFTER)
    }

    pub(super) fn has_heard_no_majority_for(&self, time: Duration) -> bool {
        let heard = self.raft.data_metrics().borrow_watched().last_quorum_acked;
        self.raft.voter_ids().count() > 1 && heard.is_none_or(|heard| openraft::Instant::elapsed(&*heard) > time)
    }

    async fn end_leases(&self, node: &CatalogNode) -> Infallible {
        let (mut ticks, mut at_last_tick) = (0, self.machine.applied().borrow().version);
        let (mut readable_ticks, mut drain_ticks) = (0, 0);
        loop {
            let applied = self.machine.applied().borrow().clone();
            let lapsed = self.office.lock().leases.tick(applied.version, &applied.intents.open);
            // Without a majority nobody can renew, so the leases start over.
            if self.has_lost_majority() {
                self.office.lock().leases = Leases::default();
            } else if !lapsed.intents.is_empty() {
                self.propose(Command::Abort(lapsed.intents)).await;
            } else if lapsed.gc_watermark > applied.gc_watermark && ticks >= COLLECT_EVERY_TICKS {
                let step = COLLECTED_VERSIONS + applied.version.0.saturating_sub(at_last_tick.0);
                let gc_watermark = lapsed.gc_watermark.min(Version(applied.gc_watermark.0 + step));
                self.propose(Command::Collect(gc_watermark)).await;
                ticks = if gc_watermark == lapsed.gc_watermark { 0 } else { ticks };
            } else if !lapsed.readable.held.is_empty()
                && applied.readable.and(&lapsed.readable) != *applied.readable
                && readable_ticks >= COLLECT_EVERY_TICKS
                && applied.cluster_version >= ClusterVersion::V7
            {
                self.propose(Command::KeepReadable(lapsed.readable)).await;
                readable_ticks = 0;
            } else if lapsed.oldest_pin > lapsed.gc_watermark
                && drain_ticks >= COLLECT_EVERY_TICKS
                && applied.cluster_version >= ClusterVersion::V10
                && node.follower.latest().members().iter().any(|member| member.state == MemberState::Draining)
            {
                self.propose(Command::EndDrains(lapsed.oldest_pin)).await;
                drain_ticks = 0;
            }
            drain_ticks += 1;
            readable_ticks += 1;
            at_last_tick = applied.version;
            let nodes = node.follower.latest().members().iter().filter(|it| it.state == MemberState::Active).count();
            self.office.lock().queue.set_nodes(nodes);
            self.office.lock().queue.tick();
            ticks += 1;
            sleep(TICK).await;
        }
    }

    /// Tells every node that there is a new version, which it then pulls from one of the voters. No channel stays open
    /// for this, since an open channel costs pings.
    async fn announce_versions(&self, node: &CatalogNode) -> Infallible {
        let mut changes = node.follower.changes();
        loop {
            changes.mark_unchanged();
            let snapshot = node.follower.latest();
            let verdicts = self.office.lock().judge.verdicts();
            let listens = |member: &&Member| {
                member.state != MemberState::Superseded
                    && !snapshot.voters().contains(&member.id)
                    && verdicts.get(&member.id) != Some(&Verdict::Down)
            };
            let listeners: Vec<_> = snapshot.members().iter().filter(listens).map(|member| member.id).collect();
            let rest = ANNOUNCE_REST * listeners.len() as u32;
            let further_rest = (listeners.len() >= MANY_LISTENERS).then(|| INLINED_REST * listeners.len() as u32);
            let announce = |listener| async move {
                if !timeout(ANNOUNCE_TIMEOUT, node.compare_with(listener)).await.unwrap_or(false) {
                    self.office.lock().judge.hear(node.id, Evidence::Failed(vec![listener]));
                }
            };
            stream::iter(listeners).for_each_concurrent(CONCURRENT_CALLS, announce).await;
            let (told, told_at) = (snapshot.version(), Instant::now());
            sleep(rest.max(node.follower.rest().unwrap_or_default())).await;
            let _ = changes.changed().await;
            let is_due =
                |latest: &Version| latest.0 > told.0 + FEW_COMMITS || !node.follower.has_only_inlined_after(told);
            if let Some(further_rest) = further_rest {
                let _ = timeout_at(told_at + rest + further_rest, changes.wait_for(is_due)).await;
            }
        }
    }

    async fn keep_voters(&self, node: &CatalogNode) -> Infallible {
        let (mut changes, mut failures) = (node.follower.changes(), 0);
        loop {
            changes.mark_unchanged();
            // Until the feed has come this far, the members that it lists may be long out of date.
            if node.follower.version() >= self.machine.applied().borrow().version {
                let snapshot = node.follower.latest();
                let is_overdue = failures >= OVERDUE_AFTER_FAILURES;
                let appoint = self.appoint_voters(&snapshot, &self.transfers, is_overdue);
                let outcome = timeout(timeouts::VOTER_CHANGE, appoint).await;
                failures = if matches!(outcome, Ok(Ok(()))) { 0 } else { failures + 1 };
                if let Ok(Err(error)) = outcome {
                    tracing::debug!("the voters could not be changed just now: {error}");
                }
                let removals = removals(&snapshot);
                if !removals.is_empty() {
                    self.propose(Command::Move(removals)).await;
                }
            }
            let _ = timeout(TICK, changes.changed()).await;
        }
    }

    async fn appoint_voters(&self, snapshot: &Snapshot, transfers: &Transfers, is_overdue: bool) -> Result<()> {
        let membership = self.raft.server_metrics().borrow_watched().membership_config.membership().clone();
        let current: BTreeSet<_> = membership.voter_ids().collect();
        let stuck = self.stuck_learners(membership.non_write_voter_ids(), transfers);
        let first_choice = self.wanted_voters(snapshot, &current, &BTreeSet::new());
        let is_settled = first_choice == current;
        // To pass a node over must not cost the catalog a voter.
        let wanted = Some(self.wanted_voters(snapshot, &current, &stuck)).filter(|it| it.len() >= current.len());
        let wanted = wanted.unwrap_or(first_choice);
        if let [_, goal] = &membership.get_joint_config()[..] {
            return self.change(ChangeMembers::ReplaceAllVoters(goal.clone())).await;
        }
        // One that is passed over stays a learner while a vote is to be had, so it is wanted again once it gets further.
        let is_active = |node| snapshot.member(node).is_some_and(|member| member.state == MemberState::Active);
        let stays = |learner: &NodeId| {
            wanted.contains(learner) || !is_settled && stuck.contains(learner) && is_active(*learner)
        };
        let needless: BTreeSet<_> = membership.non_write_voter_ids().filter(|learner| !stays(learner)).collect();
        if !needless.is_empty() {
            self.change(ChangeMembers::RemoveNodes(needless)).await?;
        }
        if wanted.is_empty() || wanted == current {
            return Ok(());
        }
        let new = wanted.iter().filter(|&node| membership.get_node(node).is_none());
        let new: BTreeMap<_, _> = new.map(|&node| (node, EmptyNode::default())).collect();
        if !new.is_empty() {
            // What they were sent for an earlier vote says nothing of them now.
            new.keys().for_each(|&node| transfers.give_up(node));
            self.change(ChangeMembers::AddNodes(new)).await?;
        }
        // A node gets its vote only once it has caught up, and so has shown that it is there. So must a majority of all
        // that are wanted: a change that they cannot commit cannot be taken back either, and stops the catalog.
        let is_in_service = |node: &&NodeId| self.office.lock().judge.out_of_service_for(**node).is_none();
        let in_service: Vec<_> = wanted.iter().filter(is_in_service).collect();
        let goal = self.raft.data_metrics().borrow_watched().last_log;
        let caught_up = |metrics: &openraft::RaftMetrics<crate::raft::Types>| {
            let has_goal = |node| {
                metrics
                    .replication
                    .as_ref()
                    .and_then(|matched| matched.get(node))
                    .is_some_and(|matched| *matched >= goal)
            };
            wanted.difference(&current).all(has_goal)
                && in_service.iter().filter(|node| has_goal(node)).count() > wanted.len() / 2
        };
        // A node that is stuck in its start is never found unwell, and the sound ones must not wait for it for ever.
        let is_urgent = is_overdue && current.is_subset(&wanted);
        let patience = if is_urgent { timeouts::VOTER_CHANGE / 2 } else { TICK };
        if let Err(error) = self.raft.wait(Some(patience)).metrics(caught_up, "new voters catch up").await {
            let matched = self.raft.metrics().borrow_watched().replication.clone().unwrap_or_default();
            let has_goal = |node: &NodeId| matched.get(node).is_some_and(|matched| *matched >= goal);
            let ready: BTreeSet<_> = wanted.into_iter().filter(has_goal).collect();
            return match is_urgent && ready.len() > current.len() && current.is_subset(&ready) {
                true => self.replace_voters(ready).await,
                false => Err(Error::internal(error)),
            };
        }
        self.replace_voters(wanted).await
    }

    /// Always through a joint configuration, so that a majority of the old voters knows of the new ones before those decide
    /// alone. Raft would skip that for a change of one voter. But then a voter on an old disk could take its vote fence from
    /// witnesses that have never heard of the change.
    async fn replace_voters(&self, wanted: BTreeSet<NodeId>) -> Result<()> {
        let stored = self.raft.server_metrics().borrow_watched().membership_config.clone();
        let nodes = stored.membership().nodes().map(|(&node, _)| node);
        let joint = Membership::new_with_defaults(vec![stored.voter_ids().collect(), wanted.clone()], nodes);
        let is_unchanged = Precondition::LastMembershipLogId { last_membership_log_id: *stored.log_id() };
        self.raft.append_membership(joint, EntryPayload::Blank, [is_unchanged]).await.map_err(Error::internal)?;
        self.change(ChangeMembers::ReplaceAllVoters(wanted)).await
    }

    async fn change(&self, change: ChangeMembers<NodeId, EmptyNode>) -> Result<()> {
        self.raft.change_membership(change, false).await.map(drop).map_err(Error::internal)
    }

    /// Such a node may pass all its probes, as when it cannot open its voter's file. One that is being sent the state is
    /// not stuck, however long that takes.
    fn stuck_learners(&self, learners: impl Iterator<Item = NodeId>, transfers: &Transfers) -> BTreeSet<NodeId> {
        let goal = self.raft.data_metrics().borrow_watched().last_log;
        let matched = self.raft.metrics().borrow_watched().replication.clone().unwrap_or_default();
        let lagging = &mut self.office.lock().lagging;
        let earlier = std::mem::take(lagging);
        for learner in learners.filter(|&learner| !transfers.is_under_way(learner)) {
            let reached = matched.get(&learner).copied().flatten();
            if reached < goal {
                let unchanged = earlier.get(&learner).copied().filter(|(before, _)| *before == reached);
                lagging.insert(learner, unchanged.unwrap_or((reached, Instant::now())));
            }
        }
        lagging.iter().filter(|(_, (_, since))| since.elapsed() >= LEARNER_STUCK_AFTER).map(|(node, _)| *node).collect()
    }

    fn wanted_voters(
        &self,
        snapshot: &Snapshot,
        current: &BTreeSet<NodeId>,
        passed_over: &BTreeSet<NodeId>,
    ) -> BTreeSet<NodeId> {
        let office = self.office.lock();
        let active: Vec<_> = snapshot.members().iter().filter_map(Member::placeable).collect();
        let is_fit = |node: &NodeId| match office.judge.out_of_service_for(*node) {
            Some(time) => current.contains(node) && time < self.limits.replace_voter_after,
            None => !passed_over.contains(node),
        };
        let fit: Vec<_> = active.iter().copied().filter(|node| is_fit(&node.id)).collect();
        let mut wanted = placement::choose_voters(&fit, current);
        // A voter that is down keeps its vote while nobody can take it: it may return, and it has the log.
        let is_away = |member: &&Member| match member.state {
            MemberState::Active => !is_fit(&member.id),
            state => state == MemberState::Lost,
        };
        let away = snapshot.members().iter().filter(is_away).map(|member| member.id);
        let waited_for: Vec<_> = away.filter(|node| current.contains(node)).collect();
        wanted.extend(waited_for.into_iter().take(placement::MAX_VOTERS - wanted.len()));
        wanted
    }

    /// For upkeep, which is simply tried again on a later tick if it fails. Says whether it was committed.
    pub(super) async fn propose(&self, command: Command) -> bool {
        let write = async {
            command.check_allowed_in(self.machine.applied().borrow().cluster_version)?;
            self.write(command).await
        };
        write.await.inspect_err(|error| tracing::debug!("the catalog's upkeep must wait: {error}")).is_ok()
    }
}

/// A superseded member is forgotten once nothing names it.
fn removals(snapshot: &Snapshot) -> Vec<Step> {
    let has_replicas = |node| {
        let shards = snapshot.shard_map().shards.iter();
        shards.flat_map(|shard| snapshot.all_replicas(shard)).any(|replica| replica.node == node)
    };
    // A node that never heard of its new id may have been given the old one since, to make a majority.
    let may_be_back = |old: &Member| {
        let has_never_run = |new: &Member| snapshot.started(new.id).incarnation == Incarnation::default();
        let mut successors = snapshot.members().iter().filter(|new| new.address == old.address);
        successors.any(|new| matches!(new.state, MemberState::Active | MemberState::Lost) && has_never_run(new))
    };
    let superseded = snapshot.members().iter().filter(|it| it.state == MemberState::Superseded && !may_be_back(it));
    let superseded = superseded.map(|member| member.id);
    superseded.filter(|node| !snapshot.voters().contains(node) && !has_replicas(*node)).map(Step::Remove).collect()
}
