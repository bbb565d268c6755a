//! A segment that a replica cannot take, because it is down or full, goes to another node instead.
//!
//! That node becomes one of the shard's stand-ins, and the commit lists it as a holder. It copies nothing that has its
//! three holders already. When the replica has caught up, `release` drops it.

use std::{collections::BTreeSet, time::Duration};

use catalog::{Member, MemberState, Segment, Snapshot, Step};
use futures::future::join_all;
use model::{NodeId, Replica, Result, Shard, SqlState, hash::remix};
use placement::REPLICAS;
use timeouts::{LONG_ATTEMPT, STRAGGLER_WAIT};
use tokio::time::{Instant, timeout};

use crate::{Shards, transfer::Request};

/// If so many nodes cannot take a segment, the fault is not theirs.
const MOST_TRIED: usize = 8;

/// Time for a shunned node to show that it is in reach.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(500);

impl Shards {
    /// Adds holders until the segment has three, in three failure domains if it can. `copy` makes it durable on one.
    /// The nodes in `tried` are left out.
    pub(crate) async fn find_stand_ins<F: Future<Output = Result<()>>>(
        &self,
        segment: &Segment,
        holders: &mut Vec<Replica>,
        mut tried: Vec<NodeId>,
        copy: impl Fn(Replica) -> F,
    ) -> Result<()> {
        let (catalog, mut answering, began) = (&self.0.catalog, None::<Vec<NodeId>>, Instant::now());
        while tried.len() < MOST_TRIED && began.elapsed() < LONG_ATTEMPT {
            let mut latest = catalog.latest();
            let shard = latest.shard_at(segment.hashes.0).clone();
            let has_answered = |node| answering.iter().flatten().any(|&other| other == node);
            let is_out = |node| tried.contains(&node) || self.0.is_suspect(node) && !has_answered(node);
            let is_short = holders.len() < REPLICAS || !latest.are_enough(&shard, holders);
            let lacks = |node| !tried.contains(&node) && holders.iter().all(|holder| holder.node != node);
            let mut replicas = shard.replicas.iter().map(|replica| replica.node);
            let late = replicas.find(|&node| is_short && has_answered(node) && lacks(node));
            let Some(node) = late.or_else(|| choose(&latest, &shard, holders, is_out)) else {
                if !is_short || answering.is_some() {
                    break;
                }
                // A node is shunned for being slow, or beside one that is down. That must not cost a segment its third copy.
                answering = Some(self.nodes_in_reach(&latest, lacks).await);
                continue;
            };
            let find = |latest: &Snapshot| {
                latest.all_replicas(latest.shard_at(segment.hashes.0)).copied().find(|replica| replica.node == node)
            };
            if find(&latest).is_none() {
                latest = match catalog.take_steps(vec![Step::StandIn { shard: shard.id, node }]).await {
                    Ok(later) => later,
                    Err(error) if error.state == SqlState::NODE_UNAVAILABLE => return Err(error),
                    // The shard has been split, or the node has left.
                    Err(_) => {
                        catalog.pin().await?;
                        continue;
                    }
                };
            }
            tried.push(node);
            if let Some(stand_in) = find(&latest)
                && timeout(STRAGGLER_WAIT, copy(stand_in)).await == Ok(Ok(()))
            {
                holders.push(stand_in);
            }
        }
        Ok(())
    }

    /// Some wanted nodes that have room and answer now, shunned or not. Those that are down, silent or unwell are not asked.
    pub(crate) async fn nodes_in_reach(&self, latest: &Snapshot, is_wanted: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
        let is_suspected = |node| self.0.transport.health().read(|monitor| monitor.is_suspected(node));
        let members = latest.members().iter().filter(|it| it.state == MemberState::Active && !it.is_full);
        let mut nodes: Vec<_> = members.map(|it| it.id).filter(|&it| is_wanted(it) && !is_suspected(it)).collect();
        if !nodes.is_empty()
            && let Ok(Ok(pin)) = timeout(ANSWER_TIMEOUT, self.0.catalog.pin()).await
        {
            nodes.retain(|node| !pin.down().contains(node));
        }
        nodes.sort_by_cached_key(|&node| self.0.is_suspect(node));
        nodes.truncate(MOST_TRIED);
        let probe =
            async |node| (timeout(ANSWER_TIMEOUT, self.ask(node, &Request::Probe)).await == Ok(Ok(()))).then_some(node);
        join_all(nodes.into_iter().map(probe)).await.into_iter().flatten().collect()
    }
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
    let rank = |member: &&Member| {
        let is_new = !has(snapshot.stand_ins(shard.id), member.id);
        (
            domains.contains(&member.domain),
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
