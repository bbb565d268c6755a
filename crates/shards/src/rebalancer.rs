//! Says where replicas should be. It runs on the catalog's leader, and copies no file itself.
//!
//! The catalog refuses every step that, as far as it knows, would endanger data. So a plan need not be right for the data
//! to be safe, and a new leader carries on from what the catalog shows.

mod wave;

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};

use catalog::{Catalog, Member, MemberState, Replication, Snapshot, Step};
use futures::future::join_all;
use memory::{Tasks, TheNode};
use model::{Error, NodeId, Replica, Result, Shard, ShardId, ShardMap};
use placement::{EligibleNode, Move, REPLICAS};
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Policy, Shards, gate, readiness::Readiness, release::Release, stand_in, throttle::Pace, transfer::Request,
};

/// The rest between rounds while there is work. Otherwise a round follows a change of members or votes, the first write, or a long rest.
const BUSY_REST: Duration = Duration::from_millis(200);

/// A round may change the shard map, which all nodes then have to take in. So a large cluster rests longer after it.
const REST_PER_NODE: Duration = Duration::from_millis(4);

/// A round costs a pin, which is about a third of a second's idle traffic.
const IDLE_REST: Duration = Duration::from_secs(5);

/// Nodes that are added together join one after the other. Planning after each would move the same data twice.
const SETTLE: Duration = Duration::from_secs(2);

/// Time for a node that has come back to answer, and to sync a file.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);

/// Steps in one entry of the catalog's log, which keeps the state machine busy for milliseconds at most.
const STEPS_AT_ONCE: usize = 128;

/// Each is an entry of its own, which moves all of the shard's listings.
const SPLITS_AT_ONCE: usize = 128;

/// Shards whose files are being read at once, before a copy of them is dropped.
const RELEASES_AT_ONCE: usize = 256;

/// A stand-in that cannot be spared is asked about again after this long.
const RELEASE_REST: Duration = Duration::from_secs(2);

/// How old the report on all segments may be. A voter reads every listing for it.
const REPORT_LASTS: Duration = Duration::from_secs(10);

struct Rebalancer<'a> {
    shards: &'a Shards,
    catalog: &'a Catalog,
    policy: Policy,
    down_since: BTreeMap<NodeId, Instant>,
    /// The active members, and since when they have been these.
    active: (Vec<Member>, Instant),
    /// Kept until it is carried out, since planning anew halfway would change its mind and copy more.
    plan: Vec<Move>,
    /// Each ends with the steps that its shard may take.
    releases: Tasks<(ShardId, Result<Vec<Step>>)>,
    /// The shards among those, and those that rest, with the time when they ended.
    releasing: BTreeMap<ShardId, Option<Instant>>,
    report: Option<(Replication, Instant)>,
}

/// The work that a round leaves.
#[derive(PartialEq)]
enum Left {
    Nothing,
    Planning,
    Moves,
}

impl Shards {
    pub(crate) async fn move_when_leading(&self, policy: Policy) -> Infallible {
        let catalog = &self.0.catalog;
        loop {
            let active = (Vec::new(), Instant::now());
            let (down_since, plan, releases, releasing, report) = Default::default();
            let mut rebalancer =
                Rebalancer { shards: self, catalog, policy, down_since, active, plan, releases, releasing, report };
            while catalog.is_leader() {
                let before = catalog.latest();
                let left = rebalancer.round().await.unwrap_or_else(|error| {
                    tracing::debug!(%error, "moves are put off");
                    Left::Planning
                });
                let nodes = if left == Left::Moves { before.members().len() as u32 } else { 0 };
                sleep(BUSY_REST.max(REST_PER_NODE * nodes)).await;
                if left == Left::Nothing {
                    let mut changes = catalog.changes();
                    let is_as_before = |now: &Snapshot| {
                        (now.members(), now.voters(), now.has_stored_map())
                            == (before.members(), before.voters(), before.has_stored_map())
                    };
                    let members_change =
                        async { while is_as_before(&catalog.latest()) && changes.changed().await.is_ok() {} };
                    let _ = timeout(IDLE_REST.min(policy.lost_after), members_change).await;
                }
            }
            sleep(BUSY_REST).await;
            catalog.until_voting().await;
        }
    }
}

impl Rebalancer<'_> {
    async fn round(&mut self) -> Result<Left> {
        let pin = self.catalog.pin().await?;
        let (snapshot, down) = (pin.snapshot(), pin.down());
        let verdicts = self.judge_members(snapshot, down).await;
        if !verdicts.is_empty() {
            tracing::info!(?verdicts, "the members change");
            return self.catalog.take_steps(verdicts).await.map(|_| Left::Planning);
        }
        let active: Vec<_> = snapshot.members().iter().filter(|member| member.placeable().is_some()).cloned().collect();
        if active != self.active.0 {
            // A disk that is now full and now not must not put off all moves.
            let is_same = active.iter().map(|it| it.id).eq(self.active.0.iter().map(|it| it.id));
            (self.active, self.plan) = ((active, if is_same { self.active.1 } else { Instant::now() }), Vec::new());
        }
        if self.active.1.elapsed() < SETTLE {
            return Ok(Left::Planning);
        }
        if !snapshot.has_stored_map() {
            return Ok(Left::Nothing);
        }

        let shards = snapshot.shard_map().shards.iter();
        let splitting: Vec<_> = shards.map(|it| it.id).filter(|&it| !snapshot.cuts(it).is_empty()).collect();
        let is_splitting = !splitting.is_empty();
        let mut cuts = wanted_cuts(snapshot);
        if is_splitting || !cuts.is_empty() {
            // Moves wait for splits, so a shard that cannot be split is left whole for now.
            let is_full = |replica: &Replica| snapshot.member(replica.node).is_some_and(|member| member.is_full);
            let is_stuck = |id: ShardId| {
                snapshot.shard(id).is_some_and(|it| it.replicas.iter().chain(snapshot.incoming(id)).any(is_full))
            };
            let stuck: Vec<_> = splitting.into_iter().filter(|&shard| is_stuck(shard)).map(Step::Uncut).collect();
            if !stuck.is_empty() {
                tracing::warn!(shards = stuck.len(), "shards that are on a full disk are not split");
                self.plan.clear();
                return self.catalog.take_steps(stuck).await.map(|_| Left::Planning);
            }
            cuts.retain(|(shard, _)| !is_stuck(*shard));
        }
        if !is_splitting && !cuts.is_empty() {
            tracing::info!(shards = cuts.len(), pieces = cuts[0].1.len() + 1, "splitting");
            // All in one step, so that a new leader never finds some shards cut and others not.
            let steps = cuts.into_iter().map(|(shard, at)| Step::Cut { shard, at }).collect();
            return self.catalog.take_steps(steps).await.map(|_| Left::Planning);
        }
        if self.plan.is_empty() || self.plan.iter().any(|planned| snapshot.shard(planned.shard).is_none()) {
            self.plan = plan(snapshot.clone(), is_splitting).await?;
        }
        self.plan.retain(|planned| !is_done(snapshot, planned));
        let at_work = wave::nodes_at_work(snapshot, down);
        let ready = self.shards.ask_readiness(at_work.iter().copied(), snapshot).await;
        self.carry_out(snapshot, down, wave::completions(snapshot, down, &ready)).await?;
        self.add_stand_ins(snapshot, down).await?;
        self.release_stand_ins(snapshot, down).await;
        let splits = ready.iter().filter(|(_, it)| *it == Readiness::Cut).map(|&(shard, _)| vec![Step::Split(shard)]);
        let mut splits = Vec::from_iter(splits);
        // Those that are refused again and again must not always take the places of the rest.
        splits.shuffle(&mut rand::rng());
        join_all(splits.into_iter().take(SPLITS_AT_ONCE).map(|split| self.catalog.take_steps(split))).await;
        let is_busy = !at_work.is_empty() || is_splitting || !self.plan.is_empty() || !self.releases.is_empty();
        Ok(if is_busy { Left::Moves } else { Left::Nothing })
    }

    async fn report(&mut self) -> Result<&Replication> {
        let report = match self.report.take().filter(|(_, made)| made.elapsed() < REPORT_LASTS) {
            Some(report) => report,
            None => (self.catalog.replication(&[]).await?, Instant::now()),
        };
        Ok(&self.report.insert(report).0)
    }

    /// For segments that have too few copies, while a replica that lacks them cannot fetch them.
    async fn add_stand_ins(&mut self, snapshot: &Snapshot, down: &[NodeId]) -> Result<()> {
        let takes_files = |replica: &&Replica| {
            let takes_files = |member: &Member| member.placeable().is_some() && !member.is_full;
            !down.contains(&replica.node) && snapshot.member(replica.node).is_some_and(takes_files)
        };
        let mut wanted = Vec::new();
        for shard in &snapshot.shard_map().shards {
            let working: Vec<_> = snapshot.all_replicas(shard).filter(takes_files).copied().collect();
            if working.len() < REPLICAS {
                let node = stand_in::choose(snapshot, shard, &working, |node| down.contains(&node));
                wanted.extend(node.map(|node| (shard.id, node)));
            }
        }
        if !wanted.is_empty() {
            let short = &self.report().await?.short;
            wanted.retain(|(shard, _)| short.contains(shard));
        }
        for wanted in wanted.chunks(STEPS_AT_ONCE) {
            self.catalog
                .take_steps(wanted.iter().map(|&(shard, node)| Step::StandIn { shard, node }).collect())
                .await?;
        }
        Ok(())
    }

    async fn release_stand_ins(&mut self, snapshot: &Snapshot, down: &[NodeId]) {
        let mut drops = Vec::new();
        while let Some(ended) = self.releases.try_join_next() {
            let (shard, steps) = ended.expect("a release neither panics nor is cancelled");
            self.releasing.insert(shard, Some(Instant::now()));
            drops.extend(steps.ok().filter(|steps| !steps.is_empty()));
        }
        self.take_for_each_shard(&drops).await;
        self.releasing.retain(|_, ended| ended.is_none_or(|at| at.elapsed() < RELEASE_REST));
        let pace = Pace::BytesPerSecond(self.policy.bytes_per_second);
        let mut due: Vec<_> =
            snapshot.shard_map().shards.iter().filter(|it| !snapshot.stand_ins(it.id).is_empty()).collect();
        // Those that can never be spared must not always take the places of the rest.
        due.shuffle(&mut rand::rng());
        for shard in due {
            if self.releases.len() < RELEASES_AT_ONCE
                && !self.releasing.contains_key(&shard.id)
                && let Some(release) = Release::of(snapshot, shard, down, pace)
            {
                let (id, prepared) = (shard.id, self.shards.clone().prepare_release(release));
                self.releasing.insert(id, None);
                self.releases.spawn(TheNode, async move { (id, prepared.await) });
            }
        }
    }

    /// One shard whose steps are refused must not hold up the rest. Gives the positions of those.
    async fn take_for_each_shard(&self, shards: &[Vec<Step>]) -> Vec<usize> {
        let mut refused = Vec::new();
        for (some, first) in shards.chunks(STEPS_AT_ONCE).zip((0..).step_by(STEPS_AT_ONCE)) {
            if self.catalog.take_steps(some.concat()).await.is_err() {
                let outcomes = join_all(some.iter().map(|steps| self.catalog.take_steps(steps.clone()))).await;
                refused.extend((first..).zip(outcomes).filter(|(_, outcome)| outcome.is_err()).map(|(at, _)| at));
            }
        }
        refused
    }

    async fn judge_members(&mut self, snapshot: &Snapshot, down: &[NodeId]) -> Vec<Step> {
        self.down_since =
            down.iter().map(|node| (*node, self.down_since.get(node).copied().unwrap_or_else(Instant::now))).collect();
        let this = &*self;
        let judge = async |&Member { id, state, .. }: &Member| {
            let is_long_down = this.down_since.get(&id).is_some_and(|since| since.elapsed() >= this.policy.lost_after);
            match state {
                MemberState::Active if is_long_down && !this.works(id).await => Some(Step::GiveUp(id)),
                MemberState::Lost if this.works(id).await => Some(Step::TakeBack(id)),
                MemberState::Drained if down.contains(&id) => Some(Step::Remove(id)),
                _ => None,
            }
        };
        join_all(snapshot.members().iter().map(judge)).await.into_iter().flatten().collect()
    }

    async fn works(&self, node: NodeId) -> bool {
        timeout(ANSWER_TIMEOUT, self.shards.ask(node, &Request::Probe)).await == Ok(Ok(()))
    }

    /// `filled` are the incoming replicas that are to be completed now.
    async fn carry_out(
        &self,
        snapshot: &Snapshot,
        down: &[NodeId],
        mut filled: BTreeMap<ShardId, Vec<Replica>>,
    ) -> Result<()> {
        let (mut beginnings, mut endings) = (Vec::new(), Vec::new());
        for planned in &self.plan {
            let Some(shard) = snapshot.shard(planned.shard) else { continue };
            beginnings.extend(begin(snapshot, shard, &planned.to));
            let mut shard = shard.clone();
            if let Some(filled) = filled.get_mut(&shard.id) {
                filled.retain(|replica| planned.to.contains(&replica.node));
                shard.replicas.extend(&*filled);
            }
            endings.extend(end(snapshot, &shard, &planned.to, down).map(|steps| (planned, steps)));
        }
        for steps in beginnings.chunks(STEPS_AT_ONCE) {
            gate::pass("begin").await;
            self.catalog.take_steps(steps.to_vec()).await?;
        }
        let completing = |shard, replicas: &[Replica]| {
            Vec::from_iter(replicas.iter().map(|&replica| Step::Complete { shard, replica }))
        };
        if !endings.is_empty() {
            gate::pass("switch").await;
            // The catalog counts on the files of a node that has come back with an old disk, until it reports them lost.
            let staying: BTreeSet<_> = endings.iter().flat_map(|(planned, _)| planned.to.iter().copied()).collect();
            let probes = staying.into_iter().map(async |node| self.works(node).await.then_some(node));
            let working: BTreeSet<_> = join_all(probes).await.into_iter().flatten().collect();
            endings.retain(|(planned, _)| planned.to.iter().all(|node| working.contains(node)));
            let whole = |(Move { shard, .. }, steps): &(&Move, Vec<Step>)| {
                [completing(*shard, filled.get(shard).map_or(&[], Vec::as_slice)), steps.clone()].concat()
            };
            let refused = self.take_for_each_shard(&Vec::from_iter(endings.iter().map(whole))).await;
            for (_, (planned, _)) in endings.iter().enumerate().filter(|(at, _)| !refused.contains(at)) {
                filled.remove(&planned.shard);
            }
        }
        filled.retain(|_, replicas| !replicas.is_empty());
        self.take_for_each_shard(&Vec::from_iter(filled.iter().map(|(&shard, it)| completing(shard, it)))).await;
        Ok(())
    }
}

/// A node that may yet return is no reason to rewrite all data.
fn wanted_cuts(snapshot: &Snapshot) -> Vec<(ShardId, Vec<u64>)> {
    let members = snapshot.members().iter().filter(|it| it.placeable().is_some() || it.state == MemberState::Lost);
    let nodes = Vec::from_iter(members.map(|member| EligibleNode { id: member.id, domain: &member.domain }));
    match placement::machines_need_no_split(snapshot.shard_map(), &nodes) {
        true => Vec::new(),
        false => placement::cuts(snapshot.shard_map(), nodes.len()),
    }
}

/// Counts incoming replicas as complete, unless their disk is full. During a split it only repairs, since the pieces balance better.
async fn plan(snapshot: Arc<Snapshot>, is_splitting: bool) -> Result<Vec<Move>> {
    let plan = move || {
        let nodes: Vec<_> = snapshot.members().iter().filter_map(Member::placeable).collect();
        let full: Vec<_> = snapshot.members().iter().filter(|member| member.is_full).map(|member| member.id).collect();
        let whole = |shard: &Shard| {
            let incoming = snapshot.incoming(shard.id).iter().filter(|replica| !full.contains(&replica.node));
            Shard { replicas: shard.replicas.iter().chain(incoming).copied().collect(), ..*shard }
        };
        let map = ShardMap { shards: snapshot.shard_map().shards.iter().map(whole).collect() };
        let mut moves = placement::rebalance_around(&map, &nodes, &full, snapshot.voters());
        if is_splitting {
            let is_active = |replica: &Replica| nodes.iter().any(|node| node.id == replica.node);
            let is_hurt = |shard: Shard| {
                shard.replicas.len() < REPLICAS.min(nodes.len()) || !shard.replicas.iter().all(is_active)
            };
            moves.retain(|planned| snapshot.shard(planned.shard).map(whole).is_some_and(is_hurt));
        }
        moves
    };
    memory::spawn_blocking(TheNode, plan).await.map_err(Error::internal)
}

/// Only the first replica's position matters: the order of the others is not worth a step.
fn is_done(snapshot: &Snapshot, Move { shard, to }: &Move) -> bool {
    snapshot.shard(*shard).is_none_or(|shard| {
        let is_there = |node: &NodeId| shard.replicas.iter().any(|replica| replica.node == *node);
        shard.replicas[0].node == to[0]
            && to.iter().all(is_there)
            && snapshot.incoming(shard.id).is_empty()
            && surplus(snapshot, shard, to).is_empty()
    })
}

/// Begins the replicas that are missing, and retires incoming ones that are no longer wanted.
fn begin(snapshot: &Snapshot, shard: &Shard, to: &[NodeId]) -> Vec<Step> {
    let (id, incoming): (ShardId, _) = (shard.id, snapshot.incoming(shard.id));
    let missing = to.iter().filter(|&&node| shard.replicas.iter().chain(incoming).all(|replica| replica.node != node));
    let unwanted = incoming.iter().filter(|replica| !to.contains(&replica.node));
    missing
        .map(|&node| Step::Begin { shard: id, node })
        .chain(unwanted.map(|&replica| Step::Retire { shard: id, replica }))
        .collect()
}

/// Once all wanted replicas are complete and up, directs reads to the first and retires the others.
fn end(snapshot: &Snapshot, shard: &Shard, to: &[NodeId], down: &[NodeId]) -> Option<Vec<Step>> {
    let ready =
        |node: &NodeId| shard.replicas.iter().find(|replica| replica.node == *node && !down.contains(node)).copied();
    let first = to.iter().map(ready).collect::<Option<Vec<_>>>()?[0];
    let turn = (first != shard.replicas[0]).then_some(Step::MakeFirst { shard: shard.id, replica: first });
    let retire = surplus(snapshot, shard, to).into_iter().map(|replica| Step::Retire { shard: shard.id, replica });
    Some(Vec::from_iter(turn.into_iter().chain(retire))).filter(|steps| !steps.is_empty())
}

/// With too few nodes for all replicas, none is surplus while a lost node may yet return.
fn surplus(snapshot: &Snapshot, shard: &Shard, to: &[NodeId]) -> Vec<Replica> {
    if to.len() < REPLICAS && snapshot.members().iter().any(|member| member.state == MemberState::Lost) {
        return Vec::new();
    }
    shard.replicas.iter().filter(|replica| !to.contains(&replica.node)).copied().collect()
}
