//! The adviser's I/O, on the catalog's leader: it reads the catalog and the nodes' notes, and sends out jobs.

use std::{collections::BTreeMap, convert::Infallible, sync::Arc, time::Duration};

use catalog::{MemberState, Snapshot};
use coordinator::{Derivation, Notes, Scope};
use memory::{Tasks, TheNode};
use model::{
    ClusterVersion, Result, TableId,
    derived::{Available, Demand},
    interrupt,
};
use tokio::{
    sync::{mpsc, watch},
    time::{Instant, sleep},
};

use crate::{
    jobs::{Done, Job, Limit, is_passing},
    ledger::{Conditions, Ledger, Seen, State},
    node::Node,
    pace::Pace,
    review::{Proposed, Review, review},
    shapes::Shapes,
    writes::{SAMPLE_EVERY, Writes},
};

/// The rest between rounds while there are derived tables or jobs, and otherwise.
const BUSY_REST: Duration = Duration::from_millis(100);
const IDLE_REST: Duration = Duration::from_secs(1);

/// Jobs at a time, and the builds among them. So an urgent refresh never waits for a build.
const MOST_JOBS: usize = 10;
const MOST_BUILDS: usize = 4;

/// Builds that have been decided on, and have not ended.
const MOST_ORDERED: usize = 16;

/// The adviser's tables take at most one byte for so many of the users' tables.
const ROOM_ONE_IN: u64 = 2;

/// Adding up the sizes of all tables takes a read for each.
const MEASURE_EVERY: Duration = Duration::from_secs(10);

/// A voter reads all listings to find lost files. They hold up a drain, and otherwise only wait for their next reader.
const INSPECT_EVERY: Duration = Duration::from_secs(120);
const INSPECT_EVERY_WHILE_NODES_LEAVE: Duration = Duration::from_secs(5);

const LONGEST_REVIEW: Duration = Duration::from_secs(10);

struct Keeper {
    node: Arc<Node>,
    began: Instant,
    shapes: Shapes<Demand>,
    ledger: Ledger,
    writes: Writes,
    sampled: Instant,
    jobs: Tasks<(Job, Purpose, Result<Done>)>,
    /// By their shapes.
    ordered: BTreeMap<u64, Order>,
    /// The one job that runs there.
    background: Option<(Purpose, watch::Sender<Pace>)>,
    /// The latest that it has looked at, and the derived tables in that.
    snapshot: Arc<Snapshot>,
    seen: Vec<Seen>,
    available: Vec<Available>,
    is_paused: bool,
    base_bytes: Option<(u64, Instant)>,
    inspected: Instant,
}

/// A table that is to be built.
struct Order {
    /// None once it has been sent.
    job: Option<Job>,
    digest: u64,
    bytes: u64,
    is_copy: bool,
    /// As `Pace` takes it, and what each core-second of its shape's statements adds to that.
    loss: f64,
    loss_per_second: f64,
}

#[derive(Clone)]
enum Purpose {
    Build { shape: u64, digest: u64 },
    Upkeep(Vec<TableId>),
}

pub async fn keep_when_leading(node: Arc<Node>, mut unread: mpsc::Receiver<Notes>) -> Infallible {
    let mut keeper: Option<Keeper> = None;
    // Notes that come meanwhile would be dropped anyway.
    tokio::select! {
        biased;
        () = node.coordinator.catalog.until_voting() => {}
        () = async { while unread.recv().await.is_some() {} } => {}
    }
    loop {
        let is_busy = keeper.as_ref().is_some_and(|it| !it.seen.is_empty() || !it.jobs.is_empty());
        let mut rest = std::pin::pin!(sleep(if is_busy { BUSY_REST } else { IDLE_REST }));
        loop {
            tokio::select! {
                biased;
                () = &mut rest => break,
                // The next job must not wait for the rest to end.
                Some(()) = background_ends(keeper.as_ref()) => break,
                Some(notes) = unread.recv() => if let Some(keeper) = &mut keeper { keeper.hear(notes) },
            }
        }
        if !node.coordinator.catalog.is_leader() {
            keeper.take().inspect(|_| drop(node.savings.send_replace(Vec::new())));
        } else if let Err(error) = keeper.get_or_insert_with(|| Keeper::new(node.clone())).round().await {
            tracing::debug!(%error, "the upkeep of derived tables is put off");
        }
    }
}

async fn background_ends(keeper: Option<&Keeper>) -> Option<()> {
    keeper?.background.as_ref()?.1.closed().await;
    Some(())
}

impl Keeper {
    fn new(node: Arc<Node>) -> Self {
        let (shapes, ledger, jobs, ordered, snapshot, seen, available, is_paused, base_bytes) = Default::default();
        let (began, inspected) = (Instant::now(), Instant::now());
        Self {
            node,
            began,
            shapes,
            ledger,
            jobs,
            ordered,
            background: None,
            writes: Writes::default(),
            sampled: began,
            snapshot,
            seen,
            available,
            is_paused,
            base_bytes,
            inspected,
        }
    }

    fn hear(&mut self, Notes { demands, uses, broken }: Notes) {
        for (demands, seconds) in demands {
            // One statement must not pay for two tables, and a rollup saves it far more than a copy would.
            let awaits_rollup =
                demands.iter().any(|it| !it.definition.is_copy() && self.shapes.is_promising(it.shape()));
            for demand in demands.into_iter().filter(|demand| !awaits_rollup || !demand.definition.is_copy()) {
                let (shape, share) = (demand.shape(), demand.share);
                demand.definition.relations.iter().for_each(|relation| self.writes.watch(relation.table));
                self.shapes.table(shape).inspect(|&table| self.ledger.wanted(table, seconds * share));
                self.ordered.entry(shape).and_modify(|order| order.loss += seconds * share * order.loss_per_second);
                self.shapes.hear(self.began.elapsed(), shape, demand, seconds, share);
            }
        }
        uses.into_iter().for_each(|used| self.ledger.used(used));
        broken.into_iter().for_each(|table| self.ledger.doom(table));
    }

    async fn round(&mut self) -> Result<()> {
        // A job ends only once this node's catalog shows its commit, so the look that follows sees what these have done.
        let ended = Vec::from_iter(std::iter::from_fn(|| self.jobs.try_join_next()).flatten());
        self.background.take_if(|(_, pace)| pace.is_closed());
        let looked = interrupt::caught(|| self.look());
        ended.into_iter().for_each(|(job, purpose, outcome)| self.ended(&job, purpose, &outcome));
        looked?;
        self.node.savings.send_replace(self.ledger.savings());
        if self.seen.is_empty() && self.ordered.is_empty() && self.shapes.due(|_| true).is_none()
            || self.snapshot.cluster_version() < ClusterVersion::V3
        {
            return Ok(());
        }
        let (is_paused, room_bytes) = (self.is_paused, interrupt::caught(|| self.room_bytes())?);
        self.hurry();
        let has_drain = self.snapshot.members().iter().any(|member| member.state == MemberState::Draining);
        while self.jobs.len() < MOST_JOBS
            && let conditions =
                (Conditions { is_paused, has_drain, room_bytes, is_background_free: self.background.is_none() })
            && let Some((job, tables, pace)) = self.ledger.next_job(self.began.elapsed(), conditions)
        {
            self.send(job, Purpose::Upkeep(tables), pace);
        }
        if is_paused || room_bytes == 0 {
            self.ordered
                .extract_if(.., |_, it| it.job.is_some())
                .for_each(|(shape, _)| self.shapes.served(shape, None));
        } else if self.ordered.len() < MOST_ORDERED {
            self.consider_building(room_bytes.saturating_sub(self.ordered.values().map(|it| it.bytes).sum())).await?;
        }
        while self.start_build().is_some() {}
        self.inspect_files().await
    }

    fn hurry(&mut self) {
        let loss = |purpose: &Purpose| match purpose {
            Purpose::Build { shape, .. } => self.ordered.get(shape).map_or(0.0, |order| order.loss),
            Purpose::Upkeep(tables) => self.ledger.loss(self.began.elapsed(), tables[0]),
        };
        if let Some((_, pace)) = self.background.take_if(|(purpose, _)| Pace::is_too_slow(loss(purpose))) {
            pace.send_replace(Pace::Urgent);
        }
    }

    fn start_build(&mut self) -> Option<()> {
        let running = self.ordered.values().filter(|order| order.job.is_none()).count();
        (self.jobs.len() < MOST_JOBS && running < MOST_BUILDS).then_some(())?;
        let waiting = self.ordered.iter_mut().filter(|(_, order)| order.job.is_some());
        let (&shape, order) = waiting
            .max_by(|(_, one), (_, other)| other.is_copy.cmp(&one.is_copy).then(one.loss.total_cmp(&other.loss)))?;
        let pace = Pace::to_start(order.loss, self.background.is_none())?;
        let (job, digest) = (order.job.take()?, order.digest);
        self.send(job, Purpose::Build { shape, digest }, pace);
        Some(())
    }

    fn look(&mut self) {
        let (reuse, latest) = (&self.node.coordinator.reuse, self.node.coordinator.catalog.latest());
        if latest.version() != self.snapshot.version() {
            let (mut seen, mut available) = (Vec::new(), Vec::new());
            for (table, freshness) in latest.derived_tables() {
                let usable = reuse.available(&latest, table, &freshness);
                let state = match &usable {
                    None if reuse.derivation(&latest, table).is_none() && latest.recipe(table).is_some() => {
                        State::Outdated
                    }
                    None => State::Ended,
                    Some(it) if !it.lag.changed.is_empty() => State::Stale,
                    // The commit that moves it on is itself a version.
                    Some(_) if freshness.through.0 + 1 < latest.version().0 => State::Behind,
                    Some(_) => State::Fresh,
                };
                let reason = reuse.derivation(&latest, table).and_then(|(derivation, _)| derivation.reason);
                let is_copy = usable.as_ref().is_some_and(|it| it.definition.is_copy());
                seen.push(Seen { table, reason, state, is_copy, rows: latest.rows(table), bytes: latest.bytes(table) });
                available.extend(usable);
            }
            self.is_paused = latest.is_deriving_paused();
            (self.snapshot, self.seen, self.available) = (latest, seen, available);
        }
        if self.sampled.elapsed() >= SAMPLE_EVERY {
            self.sampled = Instant::now();
            self.writes.sample(self.snapshot.version(), |table| self.snapshot.size(table).written);
        }
        for shape in self.ledger.see(self.began.elapsed(), &self.seen) {
            self.shapes.raise_price(shape);
        }
    }

    fn room_bytes(&mut self) -> u64 {
        let snapshot = &self.snapshot;
        self.base_bytes.take_if(|(_, measured)| measured.elapsed() >= MEASURE_EVERY);
        let (base_bytes, _) = *self.base_bytes.get_or_insert_with(|| {
            let bases = snapshot.loaded_tables().filter(|&id| self.seen.iter().all(|seen| seen.table != id));
            (bases.map(|table| snapshot.bytes(table)).sum(), Instant::now())
        });
        let is_full = snapshot.members().iter().any(|member| member.is_full && member.state == MemberState::Active);
        if is_full { 0 } else { base_bytes / ROOM_ONE_IN }
    }

    async fn consider_building(&mut self, room_bytes: u64) -> Result<()> {
        let may_start = |Demand { definition, .. }: &Demand| {
            let is_second_copy = definition.is_copy() && self.ordered.values().any(|order| order.is_copy);
            let is_too_new = |table| self.writes.is_too_new(table, self.snapshot.size(table).written);
            !is_second_copy && !definition.relations.iter().any(|it| is_too_new(it.table))
        };
        let Some((shape, samples)) = self.shapes.due(may_start) else { return Ok(()) };
        let node = &self.node.coordinator;
        node.shards.fetch_statistics(&self.snapshot, samples[0].definition.bases()).await;
        let scope = Scope::of_upkeep(node.clone(), "", Instant::now() + LONGEST_REVIEW);
        let reviewed = scope.watched_aside(|| review(node, &self.snapshot, &self.available, &self.writes, samples));
        let mut options = match reviewed.inspect_err(|_| self.shapes.put_off(shape))? {
            Review::Options(options) => options,
            Review::ServedBy(table) => {
                self.ledger.wanted(table, 0.0);
                self.shapes.served(shape, Some(table));
                return Ok(());
            }
        };
        options.retain(|option| option.bytes <= room_bytes);
        let candidates = Vec::from_iter(options.iter().map(|option| option.candidate));
        let Some((chosen, reason)) = self.shapes.choose(shape, &candidates) else { return Ok(()) };
        let Proposed { candidate, definition, bytes, most_rows } = options.swap_remove(chosen);
        if !self.ledger.make_room(room_bytes, bytes, reason.build_seconds) {
            self.shapes.put_off(shape);
            return Ok(());
        }
        self.shapes.building(shape);
        // A copy saves each reader little, so no overload waits for one.
        let is_copy = definition.is_copy();
        let loss_per_second = if is_copy { 0.0 } else { candidate.saved_share / reason.build_seconds };
        // Two leaders give one definition the same name, so only one of them builds it.
        let (digest, limit) = (candidate.digest, Limit { rows: most_rows, bytes: room_bytes });
        let name = format!("{}_{:08x}", if is_copy { "copy" } else { "rollup" }, digest >> 32);
        let derivation = Derivation { definition: Arc::new(definition), reason: Some(reason) };
        let job = Some(Job::Build { name, derivation, limit });
        self.ordered.insert(shape, Order { job, digest, bytes, is_copy, loss: 0.0, loss_per_second });
        Ok(())
    }

    fn send(&mut self, job: Job, purpose: Purpose, first_pace: Pace) {
        let (node, (pacer, pace)) = (self.node.clone(), watch::channel(first_pace));
        if first_pace == Pace::Background {
            self.background = Some((purpose.clone(), pacer));
        }
        let choice = match &purpose {
            Purpose::Build { digest, .. } => *digest as usize,
            Purpose::Upkeep(tables) => tables[0].0 as usize,
        };
        self.jobs.spawn(TheNode, async move {
            let catalog = &node.coordinator.catalog;
            let work = async {
                let worker = catalog.pin().await.map(|pin| {
                    let active = pin.snapshot().members().iter().filter(|it| it.state == MemberState::Active);
                    let is_well = |node: &_| !pin.down().contains(node) && !pin.slow().contains(node);
                    let well = Vec::from_iter(active.map(|member| member.id).filter(is_well));
                    // During an upgrade, another node might write a definition that this one cannot read.
                    if well.is_empty() || matches!(job, Job::Rebuild(_)) {
                        catalog.me()
                    } else {
                        well[choice % well.len()]
                    }
                })?;
                let done = node.run_on(worker, job.clone(), pace.clone()).await?;
                catalog.pin().await.map(|_| done)
            };
            let outcome = work.await;
            (job, purpose, outcome)
        });
    }

    fn ended(&mut self, job: &Job, purpose: Purpose, outcome: &Result<Done>) {
        if let Err(error) = outcome {
            tracing::info!(%error, "a job on a derived table failed");
        }
        match purpose {
            Purpose::Upkeep(tables) => {
                tables.into_iter().for_each(|table| self.ledger.done(self.began.elapsed(), job, table, outcome))
            }
            Purpose::Build { shape, digest } => {
                self.ordered.remove(&shape);
                self.shapes.served(shape, outcome.as_ref().ok().and_then(|done| Some(done.whole?.0)));
                match outcome {
                    Ok(Done { seconds, whole: Some((table, _)) }) => self.ledger.built(*table, shape, *seconds),
                    Err(error) if !is_passing(error) => self.shapes.refuse(shape, digest),
                    _ => {}
                }
            }
        }
    }

    async fn inspect_files(&mut self) -> Result<()> {
        let mut stand_ins = self.snapshot.shard_map().shards.iter().flat_map(|shard| self.snapshot.stand_ins(shard.id));
        let do_nodes_leave =
            stand_ins.any(|it| self.snapshot.member(it.node).is_some_and(|member| member.state != MemberState::Active));
        let every = if do_nodes_leave { INSPECT_EVERY_WHILE_NODES_LEAVE } else { INSPECT_EVERY };
        if !self.seen.is_empty() && self.inspected.elapsed() >= every {
            self.inspected = Instant::now();
            let report = self.node.coordinator.catalog.replication_of_all(&[]).await?;
            report.tables.into_keys().for_each(|table| self.ledger.doom(table));
        }
        Ok(())
    }
}
