use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    time::Duration,
};

use futures::{StreamExt, future::join_all, stream};
use model::{Error, NodeId, Result};
use openraft::{ChangeMembers, EmptyNode, ServerState, async_runtime::WatchReceiver};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};
use transport::Channel;

use super::{Voter, laggards::Laggards, leases::Leases, links::Links, queue::Queue};
use crate::{
    Member, MemberState, Snapshot, Step,
    node::Node,
    protocol::{Answer, Request},
    state::Command,
};

const TICK: Duration = timeouts::LEADER_TICK;

/// A leader that no majority has answered for this long may be the one that cannot hear, and keeps its doubts to itself.
/// It is several heartbeats, and less than it takes to find a node silent.
const DEAF_AFTER: Duration = Duration::from_secs(2);

/// A node that is said to be silent gets this long to answer the leader. It adds to what a lost node costs a query.
const HEARING: Duration = Duration::from_millis(300);

/// Raising the horizon is a write to the log, so it waits until this many ticks have passed since the last time.
const COLLECT_EVERY_TICKS: usize = 10;

/// After telling the nodes of a version, the leader rests this long for each, so that a stream of small commits or of
/// joins reaches a large cluster in batches. A node that needs a version sooner asks for it.
const ANNOUNCE_REST: Duration = Duration::from_millis(1);

/// Calls in flight at once when the leader turns to many nodes.
const CONCURRENT_CALLS: usize = 128;

/// A node that is slower than this to take an announcement holds up the next one no longer.
const ANNOUNCE_TIMEOUT: Duration = Duration::from_secs(1);

const REPLACE_VOTER_AFTER: Duration = if cfg!(test) { Duration::from_secs(5) } else { timeouts::REPLACE_VOTER_AFTER };

/// A node's word that it is starting or stopping holds this long. By then it serves, or has been found down.
const NOTICE_LASTS: Duration = Duration::from_secs(10);

/// A voter that takes longer than this to answer is not made the leader.
const HEIR_TIMEOUT: Duration = Duration::from_millis(300);

/// What the leader keeps in memory, and its successor finds out again.
#[derive(Default)]
pub struct Office {
    pub leases: Leases,
    pub queue: Queue,
    pub laggards: Laggards,
    pub links: Links,
    /// To be checked on. A node that is heard from leaves this set, which voids a check that is under way.
    suspects: BTreeSet<NodeId>,
    down_since: BTreeMap<NodeId, Instant>,
    /// Suspects that somebody has waited for in vain. Every node is told of each new one.
    silent: watch::Sender<BTreeSet<NodeId>>,
    /// When each last said that it is about to stop. It may still answer, so it is not down.
    stopping: BTreeMap<NodeId, Instant>,
    /// When each came back, of those that have yet to say that they serve.
    starting: BTreeMap<NodeId, Instant>,
}

impl Office {
    pub fn down(&self) -> Vec<NodeId> {
        self.down_since.keys().copied().collect()
    }

    pub fn suspect(&mut self, nodes: Vec<NodeId>) {
        self.suspects.extend(nodes);
    }

    pub fn found_silent(&mut self, nodes: Vec<NodeId>) {
        for &node in &nodes {
            self.silent.send_if_modified(|silent| silent.insert(node));
        }
        self.suspect(nodes);
    }

    pub fn stopping(&mut self) -> Vec<NodeId> {
        self.stopping.retain(|_, said| said.elapsed() < NOTICE_LASTS);
        self.stopping.keys().copied().collect()
    }

    pub fn starting(&mut self) -> Vec<NodeId> {
        self.starting.retain(|_, said| said.elapsed() < NOTICE_LASTS);
        self.starting.keys().copied().collect()
    }

    pub fn hear_of_serving(&mut self, node: NodeId) {
        self.starting.remove(&node);
    }

    pub fn hear_of_stop(&mut self, node: NodeId) {
        self.stopping.insert(node, Instant::now());
    }

    /// For a node that has started again.
    pub fn welcome_back(&mut self, node: NodeId) {
        self.stopping.remove(&node);
        self.starting.insert(node, Instant::now());
        self.heard_from(node);
    }

    fn heard_from(&mut self, node: NodeId) {
        self.silent.send_if_modified(|silent| {
            silent.remove(&node);
            false
        });
        self.suspects.remove(&node);
        self.down_since.remove(&node);
    }
}

impl Voter {
    /// Returns only when Raft has stopped.
    pub(super) async fn lead_when_elected(&self, node: &Node) -> Result<()> {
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

    async fn lead(&self, node: &Node) -> Infallible {
        tracing::info!("this node leads the catalog");
        self.office.lock().queue.open(node.slots);
        tokio::select! {
            never = self.end_leases() => never,
            never = self.announce_versions(node) => never,
            never = self.check_suspects(node) => never,
            never = self.spread_doubts(node) => never,
            never = self.judge_links(node) => never,
            never = self.end_rests(node) => never,
            never = self.keep_voters(node) => never,
        }
    }

    /// Makes the voter that has the most of the log, of those that answer and stay, the leader.
    pub async fn hand_over(&self, node: &Node) {
        let stopping = self.office.lock().stopping();
        let others = self.raft.voter_ids().filter(|voter| *voter != node.id && !stopping.contains(voter));
        let ask = |voter| async move { timeout(HEIR_TIMEOUT, node.compare_with(voter)).await.ok()?.then_some(voter) };
        let answering = join_all(others.map(ask)).await.into_iter().flatten();
        let matched = self.raft.metrics().borrow_watched().replication.clone().unwrap_or_default();
        let Some(heir) = answering.max_by_key(|voter| matched.get(voter).copied()) else { return };
        let leads = |metrics: &openraft::RaftMetrics<super::Types>| metrics.current_leader == Some(heir);
        if self.raft.trigger().transfer_leader(heir).await.is_ok()
            && self.raft.wait(None).metrics(leads, "the heir leads").await.is_ok()
        {
            tracing::info!(%heir, "this node has handed over the catalog's leadership");
        }
    }

    /// Lasts as long as the claim does, or this node's term.
    pub async fn serve_claim(&self, channel: Channel) -> Result<()> {
        let (mut sender, mut receiver) = channel.split();
        let Some(claim) = receiver.recv().await?.filter(|_| self.is_leader()) else { return Ok(()) };
        let mut word = self.office.lock().queue.claim(model::decode(&claim)?);
        let tell = async move {
            while word.changed().await.is_ok() {
                let message = model::encode(&*word.borrow_and_update());
                sender.send(message).await?;
            }
            Ok(())
        };
        let ended = tokio::select! {
            ended = tell => ended,
            _ = receiver.recv() => Ok(()),
        };
        self.office.lock().queue.advance();
        ended
    }

    fn has_heard_no_majority_for(&self, time: Duration) -> bool {
        let heard = self.raft.data_metrics().borrow_watched().last_quorum_acked;
        self.raft.voter_ids().count() > 1 && heard.is_none_or(|heard| openraft::Instant::elapsed(&*heard) > time)
    }

    async fn end_leases(&self) -> Infallible {
        let mut ticks = 0;
        loop {
            let applied = self.machine.applied().borrow().clone();
            let lapsed = self.office.lock().leases.tick(applied.version, &applied.intents.open);
            // Without a majority nobody can renew, so the leases start over.
            if self.has_heard_no_majority_for(timeouts::MAJORITY_LOST_AFTER) {
                self.office.lock().leases = Leases::default();
            } else if !lapsed.intents.is_empty() {
                self.propose(Command::Abort(lapsed.intents)).await;
            } else if lapsed.horizon > applied.horizon && ticks >= COLLECT_EVERY_TICKS {
                self.propose(Command::Collect(lapsed.horizon)).await;
                ticks = 0;
            }
            self.office.lock().queue.tick();
            self.office.lock().laggards.tick();
            ticks += 1;
            sleep(TICK).await;
        }
    }

    /// Tells every node that there is a new version, which it then pulls from one of the voters. No channel stays open
    /// for this, since an open channel costs pings.
    async fn announce_versions(&self, node: &Node) -> Infallible {
        let mut changes = node.follower.changes();
        loop {
            changes.mark_unchanged();
            let snapshot = node.follower.latest();
            let down = self.office.lock().down();
            let listens = |member: &&Member| {
                member.state != MemberState::Superseded
                    && !snapshot.voters().contains(&member.id)
                    && !down.contains(&member.id)
            };
            let listeners: Vec<_> = snapshot.members().iter().filter(listens).map(|member| member.id).collect();
            let rest = ANNOUNCE_REST * listeners.len() as u32;
            let announce = |listener| async move {
                if !timeout(ANNOUNCE_TIMEOUT, node.compare_with(listener)).await.unwrap_or(false) {
                    self.office.lock().suspects.insert(listener);
                }
            };
            stream::iter(listeners).for_each_concurrent(CONCURRENT_CALLS, announce).await;
            sleep(rest).await;
            let _ = changes.changed().await;
        }
    }

    /// The leader's own check takes seconds more, during which every node would run into the same silence. But a node
    /// with a bad link finds healthy ones silent, so the accused get a short hearing first.
    async fn spread_doubts(&self, node: &Node) -> Infallible {
        let mut silent = self.office.lock().silent.subscribe();
        loop {
            let accused = silent.borrow_and_update().clone();
            let hear = |accused| async move {
                if timeout(HEARING, node.compare_with(accused)).await == Ok(true) {
                    self.office.lock().heard_from(accused);
                }
            };
            stream::iter(accused.iter().copied()).for_each_concurrent(CONCURRENT_CALLS, hear).await;
            let nodes = Vec::from_iter(accused.intersection(&silent.borrow()).copied());
            if !nodes.is_empty() && !self.has_heard_no_majority_for(DEAF_AFTER) {
                node.spread_doubt(nodes, false).await;
            }
            let _ = silent.changed().await;
        }
    }

    /// A node is down when the leader, too, cannot reach it. It stays a suspect until it answers.
    async fn check_suspects(&self, node: &Node) -> Infallible {
        loop {
            let snapshot = node.follower.latest();
            let stopping = self.office.lock().stopping();
            self.office.lock().suspect(stopping);
            let suspects = self.office.lock().suspects.clone();
            let check = |suspect| {
                let is_member = snapshot.member(suspect).is_some();
                async move {
                    let is_down = is_member && !node.compare_with(suspect).await;
                    let mut office = self.office.lock();
                    if !is_down {
                        office.heard_from(suspect);
                    } else if office.suspects.contains(&suspect) {
                        office.down_since.entry(suspect).or_insert_with(Instant::now);
                    }
                }
            };
            stream::iter(suspects).for_each_concurrent(CONCURRENT_CALLS, check).await;
            sleep(TICK).await;
        }
    }

    async fn keep_voters(&self, node: &Node) -> Infallible {
        let mut changes = node.follower.changes();
        loop {
            changes.mark_unchanged();
            // Until the feed has come this far, the members that it lists may be long out of date.
            if node.follower.version() >= self.machine.applied().borrow().version {
                let snapshot = node.follower.latest();
                if let Ok(Err(error)) = timeout(timeouts::VOTER_CHANGE, self.appoint_voters(&snapshot)).await {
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

    async fn appoint_voters(&self, snapshot: &Snapshot) -> Result<()> {
        let membership = self.raft.server_metrics().borrow_watched().membership_config.membership().clone();
        let current: BTreeSet<_> = membership.voter_ids().collect();
        let wanted = self.wanted_voters(snapshot, &current);
        if let [_, goal] = &membership.get_joint_config()[..] {
            return self.change(ChangeMembers::ReplaceAllVoters(goal.clone())).await;
        }
        let needless: BTreeSet<_> =
            membership.non_write_voter_ids().filter(|learner| !wanted.contains(learner)).collect();
        if !needless.is_empty() {
            self.change(ChangeMembers::RemoveNodes(needless)).await?;
        }
        if wanted.is_empty() || wanted == current {
            return Ok(());
        }
        let new = wanted.iter().filter(|&node| membership.get_node(node).is_none());
        let new: BTreeMap<_, _> = new.map(|&node| (node, EmptyNode::default())).collect();
        if !new.is_empty() {
            self.change(ChangeMembers::AddNodes(new)).await?;
        }
        // A node gets its vote only once it has caught up, and so has shown that it is there.
        let goal = self.raft.data_metrics().borrow_watched().last_log;
        let caught_up = |metrics: &openraft::RaftMetrics<super::Types>| {
            let has_goal = |node| {
                metrics
                    .replication
                    .as_ref()
                    .and_then(|matched| matched.get(node))
                    .is_some_and(|matched| *matched >= goal)
            };
            wanted.difference(&current).all(has_goal)
        };
        self.raft.wait(Some(TICK)).metrics(caught_up, "new voters catch up").await.map_err(Error::internal)?;
        self.change(ChangeMembers::ReplaceAllVoters(wanted)).await
    }

    async fn change(&self, change: ChangeMembers<NodeId, EmptyNode>) -> Result<()> {
        self.raft.change_membership(change, false).await.map(drop).map_err(Error::internal)
    }

    fn wanted_voters(&self, snapshot: &Snapshot, current: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
        let office = self.office.lock();
        let active: Vec<_> = snapshot.members().iter().filter_map(Member::placeable).collect();
        let is_fit = |node: &NodeId| match office.down_since.get(node) {
            Some(since) => current.contains(node) && since.elapsed() < REPLACE_VOTER_AFTER,
            None => true,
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

    /// For upkeep, which is simply tried again on a later tick if it fails.
    async fn propose(&self, command: Command) {
        if let Err(error) = self.raft.client_write(command).await {
            tracing::debug!("the catalog's upkeep must wait: {error}");
        }
    }
}

impl Node {
    pub(super) async fn spread_doubt(&self, nodes: Vec<NodeId>, is_firm: bool) {
        let members: Vec<_> = self.follower.latest().members().iter().map(|member| member.id).collect();
        let listeners: Vec<_> = members.into_iter().filter(|member| is_firm || !nodes.contains(member)).collect();
        let request = &Request::Doubt { nodes, is_firm };
        let tell = |listener| async move {
            let told = self.transport.call::<_, Answer>(listener, request.service(), request);
            let _ = timeout(ANNOUNCE_TIMEOUT, told).await;
        };
        stream::iter(listeners).for_each_concurrent(CONCURRENT_CALLS, tell).await;
    }
}

/// A superseded member is forgotten once nothing names it.
fn removals(snapshot: &Snapshot) -> Vec<Step> {
    let has_copies = |node| {
        let shards = snapshot.shard_map().shards.iter();
        shards.flat_map(|shard| shard.copies.iter().chain(snapshot.incoming(shard.id))).any(|copy| copy.node == node)
    };
    let superseded =
        snapshot.members().iter().filter(|member| member.state == MemberState::Superseded).map(|member| member.id);
    superseded.filter(|node| !snapshot.voters().contains(node) && !has_copies(*node)).map(Step::Remove).collect()
}
