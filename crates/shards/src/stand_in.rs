//! A segment that a replica cannot take, because it is down or full, goes to another node instead.
//!
//! That node becomes one of the shard's stand-ins, and the commit lists it as a holder. It copies nothing that has its
//! three holders already. When the replica has caught up, `release` drops it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use catalog::{Member, MemberState, Segment, Snapshot, Step};
use futures::future::join_all;
use health::Monitor;
use model::{Error, NodeId, Replica, Result, Shard, SqlState, hash::remix};
use parking_lot::Mutex;
use placement::{LEAST_NODES_TO_OUTLIVE_VOTERS, REPLICAS};
use storage::StoredFile;
use timeouts::{
    Deadline, LAST_TRY, LEFT_AFTER_A_HANG, PROMISED_AVOIDANCE, PROMISED_DELAY, STALL_LIMIT, STRAGGLER_WAIT,
    SUSPECTS_READ_EVERY, timeout_in_ticks,
};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{Shards, commit::waited_in_vain, node::StorageNode, transfer::Request};

const PROBES_AT_ONCE: usize = 8;

/// For the leader's list of the nodes that are down. Without it, they are probed too.
const LEADER_ANSWER: Duration = Duration::from_millis(500);

/// It outlasts one node that finishes no copy. After it, a segment with too few copies fails its write.
const SEARCH_LIMIT: Duration = STRAGGLER_WAIT.saturating_mul(2);

/// How long a node that has let a request run out of time is not waited for again, unless it finishes a copy meanwhile.
const STALL_REMEMBERED: Duration = STRAGGLER_WAIT.saturating_mul(2);

/// A node that has stalled is still asked for a copy that no other can take. It gets this long, and as long a rest if it fails.
pub(crate) const SHORT_TRY: Duration = PROMISED_DELAY;

/// The nodes that keep their connections alive but have finished no copy in time. Without this, each of a write's segments
/// would find that out anew.
#[derive(Default)]
pub(crate) struct Stalls(Mutex<BTreeMap<NodeId, Stall>>);

/// When a write last ran out of time while it waited for each stand-in. Such a node may be sound, and have had little of
/// that time. So it is only asked last: taking it for stalled would cost later writes their third copy.
#[derive(Default)]
pub(crate) struct CutShort(Mutex<BTreeMap<NodeId, Instant>>);

struct Stall {
    first: Instant,
    last: Instant,
}

impl StorageNode {
    pub fn has_stalled(&self, node: NodeId) -> bool {
        self.stalls.0.lock().get(&node).is_some_and(|stall| stall.first.elapsed() < STALL_REMEMBERED)
    }

    fn has_just_stalled(&self, node: NodeId) -> bool {
        self.stalls.0.lock().get(&node).is_some_and(|stall| stall.last.elapsed() < SHORT_TRY)
    }

    pub fn note_stall(&self, node: NodeId) {
        let (mut stalls, now) = (self.stalls.0.lock(), Instant::now());
        // Short tries do not put off the next full one, which a large file may need.
        let first = stalls.get(&node).map(|stall| stall.first).filter(|first| first.elapsed() < STALL_REMEMBERED);
        stalls.insert(node, Stall { first: first.unwrap_or(now), last: now });
    }

    pub fn note_copy(&self, node: NodeId) {
        self.stalls.0.lock().remove(&node);
        self.cut_short.0.lock().remove(&node);
    }

    fn is_asked_last(&self, node: NodeId) -> bool {
        self.is_suspect(node) || self.cut_short.0.lock().get(&node).is_some_and(|at| at.elapsed() < STALL_REMEMBERED)
    }
}

impl Shards {
    /// Adds holders until the segment has three, in three failure domains if it can. `copy` makes it durable on one.
    /// It ends with fewer only if every other node has failed, or is known to be unable to take it.
    pub(crate) async fn find_stand_ins<F: Future<Output = Result<()>>>(
        &self,
        segment: &Segment,
        holders: &mut Vec<Replica>,
        copy: impl Fn(Replica) -> F,
    ) -> Result<()> {
        let (catalog, began) = (&self.0.catalog, Instant::now());
        let (mut tried, mut answering) = (BTreeSet::new(), Vec::new());
        loop {
            let mut latest = catalog.latest();
            let shard = latest.shard_at(segment.hashes.0).clone();
            let is_out = |node| tried.contains(&node) || self.0.is_asked_last(node) && !answering.contains(&node);
            let is_short = holders.len() < REPLICAS || !latest.are_enough(&shard, holders);
            let lacks = |node| !tried.contains(&node) && holders.iter().all(|holder| holder.node != node);
            let mut replicas = shard.replicas.iter().chain(latest.incoming(shard.id)).map(|replica| replica.node);
            let late = replicas.find(|&node| is_short && answering.contains(&node) && lacks(node));
            let Some(node) = late.or_else(|| choose(&latest, &shard, holders, is_out)) else {
                if !is_short {
                    return Ok(());
                }
                // A node is shunned for being slow, or beside one that is down. That must not cost a segment its third copy.
                let asked = Instant::now();
                let more = self.nodes_in_reach(&latest, |node| lacks(node) && !answering.contains(&node)).await;
                waited_in_vain(asked);
                if more.is_empty() {
                    return Ok(());
                }
                answering.extend(more);
                continue;
            };
            if began.elapsed() >= SEARCH_LIMIT {
                let message = format!("no node has taken a third copy of the new rows of shard {} in time", shard.id);
                return if is_short { Err(Error::new(SqlState::NODE_UNAVAILABLE, message)) } else { Ok(()) };
            }
            let find = |latest: &Snapshot| {
                latest.all_replicas(latest.shard_at(segment.hashes.0)).copied().find(|replica| replica.node == node)
            };
            if find(&latest).is_none() {
                // The voters may have the very disks that were just waited for in vain.
                let is_late = self.0.transport.health().read(Monitor::was_turned_away);
                let deadline = if is_late { Deadline::with_left(LEFT_AFTER_A_HANG) } else { Deadline::current() };
                latest = match deadline.within(catalog.take_steps(vec![Step::StandIn { shard: shard.id, node }])).await
                {
                    Ok(later) => later,
                    Err(error) if error.state == SqlState::NODE_UNAVAILABLE => return Err(error),
                    // The shard has been split, or the node has left.
                    Err(_) => {
                        catalog.pin().await?;
                        continue;
                    }
                };
            }
            let Some(stand_in) = find(&latest) else { continue };
            tried.insert(node);
            let limit = if self.0.has_stalled(node) { SHORT_TRY } else { STRAGGLER_WAIT };
            let (asked, copied) = (Instant::now(), timeout(limit, copy(stand_in)).await);
            if copied != Ok(Ok(())) {
                waited_in_vain(asked);
            }
            match copied {
                Ok(Ok(())) => {
                    self.0.note_copy(node);
                    holders.push(stand_in);
                }
                Ok(Err(_)) => {}
                Err(_) => self.0.note_stall(node),
            }
        }
    }

    /// For a write that has its majority and is still `waiting` for replicas, when they would have a verdict if they were
    /// unwell. It asks one stand-in beside them, and gives it once it has the segment. If that fails they lose no time.
    pub(crate) async fn overtake(
        &self,
        segment: &Segment,
        source: &StoredFile,
        holders: &[Replica],
        waiting: &[Replica],
        majority_at: Instant,
    ) -> Option<Replica> {
        sleep_until(majority_at + PROMISED_AVOIDANCE).await;
        let mut latest = self.0.catalog.latest();
        let shard = latest.shard_at(segment.hashes.0).clone();
        let node = choose(&latest, &shard, holders, |node| self.0.is_asked_last(node))?;
        let domain = |node| latest.member(node).map(|member| &member.domain);
        let adds_domain = |node| holders.iter().all(|holder| domain(holder.node) != domain(node));
        if !adds_domain(node) && waiting.iter().any(|replica| adds_domain(replica.node)) {
            return None;
        }
        if latest.stand_ins(shard.id).iter().all(|stand_in| stand_in.node != node) {
            // The write may yet do without it, so this must not use up the statement's time.
            let step = self.0.catalog.take_steps(vec![Step::StandIn { shard: shard.id, node }]);
            latest = Deadline::default().within(step).await.ok()?;
        }
        let stand_in = *latest.stand_ins(shard.id).iter().find(|stand_in| stand_in.node == node)?;
        drop(latest);
        self.store(segment, source, stand_in, || STRAGGLER_WAIT, || ()).await.ok().map(|()| stand_in)
    }

    /// `find_stand_ins` for a write that has `waited` in vain for a majority, and whose client must hear in time if no
    /// other node helps. All tries share one limit, toward which the time in which a copy moves does not count.
    pub(crate) async fn make_up_for_majority(
        &self,
        segment: &Segment,
        source: &StoredFile,
        holders: &mut Vec<Replica>,
        waited: Duration,
    ) -> Result<()> {
        let limit = time_after_majority_failed(waited);
        let (deadline, awaited) = (&Deadline::with_left(limit), &Mutex::new(None));
        let copy = |stand_in: Replica| async move {
            let left = deadline.left();
            *awaited.lock() = Some(stand_in.node);
            let copied = self.store(segment, source, stand_in, || STRAGGLER_WAIT, || deadline.set_left(left)).await;
            *awaited.lock() = None;
            copied.inspect(|()| deadline.set_left(limit))
        };
        if let Some(searched) = deadline.wait_for(self.find_stand_ins(segment, holders, copy)).await {
            return searched;
        }
        // The next write asks another node first.
        if let Some(node) = *awaited.lock() {
            self.0.cut_short.0.lock().insert(node, Instant::now());
        }
        if holders.len() >= REPLICAS {
            return Ok(());
        }
        let message = format!("too few nodes have taken the new rows of shard {} in time", segment.shard);
        Err(Error::new(SqlState::NODE_UNAVAILABLE, message).overdue())
    }

    /// Some wanted nodes that have room and answer, shunned or not. It gives none only if there are none.
    pub(crate) async fn nodes_in_reach(&self, latest: &Snapshot, is_wanted: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
        let members = latest.members().iter().filter(|it| it.state == MemberState::Active && !it.is_full);
        let mut nodes: Vec<_> = members.map(|member| member.id).filter(|&node| is_wanted(node)).collect();
        self.retain_living(&mut nodes).await;
        nodes.sort_by_cached_key(|&node| self.0.is_suspect(node));
        for some in nodes.chunks(PROBES_AT_ONCE) {
            let probes = some.iter().map(async |&node| self.answers_probe(node).await.then_some(node));
            let answering: Vec<_> = join_all(probes).await.into_iter().flatten().collect();
            if !answering.is_empty() {
                return answering;
            }
        }
        Vec::new()
    }

    /// A slow node is waited for. Whether it is out of reach is for the failure detector to say.
    async fn answers_probe(&self, node: NodeId) -> bool {
        let answer = tokio::select! {
            biased;
            answer = timeout_in_ticks(PROMISED_DELAY, self.ask(node, &Request::Probe)) => answer,
            () = self.until_out_of_reach(vec![node]) => return false,
        };
        if answer.is_none() {
            self.0.note_stall(node);
        }
        answer == Some(Ok(()))
    }

    /// Waits until none of the nodes is left in reach.
    pub(crate) async fn until_out_of_reach(&self, mut nodes: Vec<NodeId>) {
        while !nodes.is_empty() {
            sleep(SUSPECTS_READ_EVERY).await;
            self.retain_living(&mut nodes).await;
        }
    }

    /// Takes out the nodes that are known to be down, silent or unwell, or have just stalled. One on a lossy link stays.
    async fn retain_living(&self, nodes: &mut Vec<NodeId>) {
        let is_out = |node| self.0.transport.health().read(|monitor| monitor.is_silent_or_unwell(node));
        nodes.retain(|&node| !is_out(node) && !self.0.has_just_stalled(node));
        // It is only advice, so it must not use up the time that a commit keeps for learning its outcome.
        if !nodes.is_empty()
            && let Ok(Ok(pin)) = timeout(LEADER_ANSWER, Deadline::default().within(self.0.catalog.pin())).await
        {
            nodes.retain(|node| !pin.down().contains(node));
        }
    }
}

/// For how long a write may still go without progress, once it has `waited` in vain for a majority.
pub(crate) fn time_after_majority_failed(waited: Duration) -> Duration {
    let left = (STALL_LIMIT + LAST_TRY).saturating_sub(waited);
    Duration::from_secs(left.as_secs()).clamp(LAST_TRY, STALL_LIMIT)
}

/// The node that would add most to these holders, if they need any. All who ask choose alike, so a shard gets few stand-ins.
pub(crate) fn choose(
    snapshot: &Snapshot,
    shard: &Shard,
    holders: &[Replica],
    is_out: impl Fn(NodeId) -> bool,
) -> Option<NodeId> {
    if shard.replicas.len() >= REPLICAS && shard.replicas.iter().all(|replica| holders.contains(replica)) {
        return None;
    }
    let members = holders.iter().filter_map(|holder| snapshot.member(holder.node));
    let domains: BTreeSet<_> = members.map(|member| &member.domain).collect();
    let is_short = holders.len() < REPLICAS || !snapshot.are_enough(shard, holders) && holders.len() < 2 * REPLICAS;
    let has = |some: &[Replica], node| some.iter().any(|replica| replica.node == node);
    let helps = |member: &&Member| {
        let has_one = [&shard.replicas, snapshot.incoming(shard.id), holders].iter().any(|some| has(some, member.id));
        (is_short || domains.len() < REPLICAS && !domains.contains(&member.domain))
            && member.state == MemberState::Active
            && !(has_one || member.is_full || is_out(member.id))
    };
    // A failure domain is often lost as a whole.
    let troubled: BTreeSet<_> = snapshot.members().iter().filter(|it| is_out(it.id)).map(|it| &it.domain).collect();
    let votes = |node| snapshot.voters().contains(&node);
    let is_on_voters_alone =
        snapshot.members().len() >= LEAST_NODES_TO_OUTLIVE_VOTERS && holders.iter().all(|holder| votes(holder.node));
    let rank = |member: &&Member| {
        let is_new = !has(snapshot.stand_ins(shard.id), member.id);
        (
            domains.contains(&member.domain),
            is_on_voters_alone && votes(member.id),
            is_new,
            troubled.contains(&member.domain),
            remix(member.id.0.into(), shard.start),
        )
    };
    snapshot.members().iter().filter(helps).min_by_key(rank).map(|member| member.id)
}

/// Whether the shard's stand-ins should fetch the segment. A replica that is down still counts, or each restart of a
/// node would have all of its files copied.
pub(crate) fn is_short(snapshot: &Snapshot, segment: &Segment) -> bool {
    let stays = |holder: &&Replica| {
        !snapshot.stand_ins(segment.shard).contains(holder)
            || snapshot.member(holder.node).is_some_and(|member| member.state == MemberState::Active)
    };
    segment.holders.iter().filter(stays).count() < REPLICAS
}
