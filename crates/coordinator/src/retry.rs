//! What is tried again when a node fails. This file reads the clocks and the failure detector for `failover`, and makes
//! the calls that it asks for.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use catalog::{Catalog, MemberState, Pin, Snapshot};
use futures::{FutureExt, StreamExt, future::join_all, stream::FuturesUnordered};
use health::{Ailment, Condition, Monitor, Resource, Verdict};
use model::{Assignment, Error, Incarnation, NodeId, QueryId, Result, SqlState, TableId, logical::Query, plan::Stage};
use planner::Goal;
use timeouts::{
    Deadline, LAST_TRY, NOTICE_LASTS, PROBE_EVERY, RETRY_PAUSE, STALL_LIMIT, SUSPECTS_READ_EVERY, VERDICTS_STALE_AFTER,
};
use tokio::time::{Instant, sleep, timeout};

pub use crate::failover::Setback;
use crate::{
    Run, Tracker, Wait,
    failover::{Crashes, Failover, Failure, Finding, News, Probe, Rank, Ranks, Running, worst_of},
    replay::Replay,
};

/// What each attempt is to do.
pub enum Work {
    /// Waits for a ticket that suits its plan. The others have theirs already.
    Query(Query, Goal),
    /// A query that reads the client's rows, or those of a write's earlier step.
    Load(Query, Goal, Replay),
    Analyze(Stage, TableId),
}

impl Work {
    pub fn writes(&self) -> bool {
        matches!(self, Self::Query(_, Goal::Write(_)) | Self::Load(_, Goal::Write(_), _))
    }

    pub fn can_start_again(&self) -> bool {
        self.loss_of_input().is_none()
    }

    /// Why its input cannot be read again.
    pub fn loss_of_input(&self) -> Option<&Error> {
        if let Self::Load(.., rows) = self { rows.loss() } else { None }
    }
}

/// A statement's `Failover`, and all that feeds it.
pub struct Retries<'a> {
    pub failover: Failover<'a>,
    catalog: Catalog,
    tracker: Tracker,
    query: QueryId,
    /// Verdicts that the snapshot may have brought before the bulletin has. They count for the first attempt.
    early_verdicts: Vec<NodeId>,
    /// Since the first attempt began, or the last milestone.
    statement: Stopwatch,
    /// Since the running attempt began, or the last milestone.
    pub attempt: Stopwatch,
    began: Instant,
    last_failure: Instant,
    last_probes: Instant,
    last_milestone: Option<Instant>,
    /// When each node last failed an attempt, or was left.
    last_used: BTreeMap<NodeId, Instant>,
    crashes: Crashes,
    /// The latest that `crashes` has heard of.
    last_death: Instant,
    /// The failure domains of the deaths since a node last came back.
    fallen: BTreeSet<NodeId>,
    /// Of those domains, how many `crashes` has not heard of.
    unproved_deaths: u32,
    /// The deaths that it last heard of were of several domains.
    have_several_died: bool,
    /// The processes that answered at the end of the last control.
    processes: Processes,
    could_regain_nodes: Arc<AtomicBool>,
}

type Processes = BTreeMap<NodeId, Option<Incarnation>>;

/// Failures that follow each other within this time may be of nodes that died together. Silence takes longer to notice.
const DIED_TOGETHER_WITHIN: Duration = Duration::from_secs(1);

/// What speaks against the nodes before a statement has tried any.
struct Verdicts {
    advice: Ranks,
    down: Vec<NodeId>,
    early: Vec<NodeId>,
}

impl Verdicts {
    fn of(pin: &Pin, snapshot: &Snapshot, catalog: &Catalog, work: &Work) -> Self {
        let latest = catalog.latest();
        let doubted = pin.slow().iter().map(|&node| (node, Rank::Doubted));
        let neighbours = catalog.suspected().into_iter().flat_map(|node| neighbours_of(snapshot, node));
        // An owner makes a shard's new segments on its own disk.
        let full = latest.members().iter().filter(|it| it.is_full && work.writes()).map(|it| (it.id, Rank::Full));
        let gone = snapshot.members().iter().filter(|it| is_gone(&latest, it.id)).map(|it| (it.id, Rank::Out));
        let advice = worst_of(doubted.chain(neighbours.map(|node| (node, Rank::Neighbour))).chain(full).chain(gone));
        let (early, down) = (pin.down().iter())
            .filter(|&node| advice.get(node) != Some(&Rank::Out))
            .partition(|&&node| matches!(pin.verdict(node), Some(Verdict::Unwell(_))));
        Self { advice, down, early }
    }
}

impl<'a> Retries<'a> {
    /// `snapshot` is that of the run's view.
    pub fn new(snapshot: &'a Snapshot, run: &Run, work: &Work) -> Self {
        let (catalog, tracker) = (run.scope.node.catalog.clone(), run.scope.tracker.clone());
        let Verdicts { advice, down, early: early_verdicts } = Verdicts::of(&run.view.pin, snapshot, &catalog, work);
        let (now, stopwatch) = (Instant::now(), Stopwatch::start(&tracker));
        Self {
            failover: Failover::new(snapshot.shard_map(), advice, &down),
            catalog,
            tracker,
            query: run.id,
            early_verdicts,
            statement: stopwatch.clone(),
            attempt: stopwatch,
            began: now,
            last_failure: now,
            last_probes: now,
            last_milestone: Deadline::current().last_milestone(),
            last_used: BTreeMap::new(),
            crashes: Crashes::default(),
            last_death: now,
            fallen: BTreeSet::new(),
            unproved_deaths: 0,
            have_several_died: false,
            processes: Processes::new(),
            could_regain_nodes: run.keeper.could_regain_nodes.clone(),
        }
    }

    /// Gives the nodes that the next attempt does without.
    pub fn begin(&mut self) -> Vec<NodeId> {
        self.look_for_milestone();
        self.could_regain_nodes.store(false, Relaxed);
        let mut news = self.news();
        for node in std::mem::take(&mut self.early_verdicts) {
            news.ranks.entry(node).or_insert(Rank::Unwell(Condition::Slow));
        }
        self.failover.begin(&news).to_vec()
    }

    /// As `begin`, once the attempt has its ticket. None unless it has waited so long that nodes may have gone or come back.
    pub async fn begin_anew(&mut self, run: &Run, work: &Work) -> Option<Vec<NodeId>> {
        if self.attempt.queued() < VERDICTS_STALE_AFTER {
            return None;
        }
        if run.totals.attempts == 0
            && let Ok(Ok(pin)) = timeout(VERDICTS_STALE_AFTER, Deadline::default().within(self.catalog.pin())).await
        {
            let Verdicts { advice, down, early } = Verdicts::of(&pin, &run.view.snapshot, &self.catalog, work);
            self.failover.reconsider(advice, &down);
            self.early_verdicts = early;
        }
        Some(self.begin())
    }

    fn news(&self) -> News {
        self.catalog.health().read(|monitor| self.news_from(monitor))
    }

    fn news_from(&self, monitor: &Monitor) -> News {
        let (me, silent, conditions) = (self.catalog.me(), monitor.silent(), monitor.conditions());
        let rank = |node| match conditions.get(&node) {
            _ if silent.contains(&node) => Rank::Out,
            Some(Condition::Stopped) => Rank::Out,
            Some(&condition) => Rank::Unwell(condition),
            None => Rank::Lossy,
        };
        let suspects = monitor.suspected().into_iter().map(|node| (node, rank(node)));
        let ranks = worst_of(suspects.chain(monitor.stopping().map(|(node, _)| (node, Rank::Stopping))));
        // No other attempt could do without this node's own CPU or link.
        let may_hold_up = |(node, ailment): &(&NodeId, &Ailment)| matches!(ailment, Ailment::Stalled(it) if **node != me || !matches!(it, Resource::Cpu | Resource::Link));
        let stalled = monitor.unwell().iter().filter(may_hold_up);
        let stalled =
            stalled.map(|(&node, ailment)| (node, ailment.clone(), monitor.has_hung_for_long(node))).collect();
        let leaving = monitor.stopping().filter(|(_, queries)| queries.contains(&self.query)).map(|(node, _)| node);
        News { ranks, silent, stalled, leaving: leaving.collect() }
    }

    fn look_for_milestone(&mut self) {
        let latest = Deadline::current().last_milestone();
        if let Some(at) = latest.filter(|_| latest != self.last_milestone) {
            self.last_milestone = latest;
            self.failover.pass_milestone();
            (self.crashes, self.processes, self.unproved_deaths) = Default::default();
            self.statement.restart_at(at);
            self.attempt.restart_at(at.max(self.attempt.started));
        }
    }

    /// A reason to drop the attempt that begins now, without waiting for it to fail by itself. There may never be one.
    pub async fn bad_news(&mut self, work: &Work) -> Setback {
        let (catalog, me) = (self.catalog.clone(), self.catalog.me());
        let patience = (work.writes() && self.failover.has_failed()).then(|| self.time_for_catalog(work));
        // The nodes that write may need the catalog for a stand-in, and would wait for it with a whole deadline of their
        // own. So the coordinator looks for it meanwhile, for as long as one such wait lasts.
        let lost_catalog = async { first_failure(patience.filter(|it| *it < STALL_LIMIT)?, || catalog.pin()).await };
        let rows = if let Work::Load(_, Goal::Write(_), rows) = work { Some(rows) } else { None };
        let rows = rows.filter(|_| self.failover.could_spare(me));
        tokio::select! {
            setback = self.watch(work) => setback,
            Some(error) = lost_catalog => error.into(),
            Some(error) = async { rows?.disk_failure().await } => error.blaming(me).into(),
        }
    }

    /// Ticks `failover`, and meanwhile looks for the nodes that are absent, so that the next attempt can use those that are back.
    async fn watch(&mut self, work: &Work) -> Setback {
        let (began, time_left, mut probes) = (Instant::now(), Deadline::current().left(), FuturesUnordered::new());
        sleep(SUSPECTS_READ_EVERY).await;
        let (mut verdicts, mut serving) = (FuturesUnordered::new(), Vec::new());
        loop {
            self.look_for_milestone();
            let (news, age) = (self.news(), began.elapsed());
            let running = Running {
                age,
                at_stake: age.min(self.attempt.started.elapsed()),
                share_read: news.leaving.first().and_then(|_| self.tracker.status().progress),
                time_left,
                can_start_again: work.can_start_again(),
            };
            if let Some(setback) = self.failover.tick(&news, running) {
                return setback;
            }
            if running.can_start_again && self.is_control_due() {
                return Setback::NodesAreBack;
            }
            // Only an attempt that keeps its work has a use for that.
            let regained = self.last_milestone.map(|_| self.failover.nodes_to_regain(&news)).unwrap_or_default();
            self.could_regain_nodes.store(!regained.is_empty() && regained == serving, Relaxed);
            if probes.is_empty() && self.last_probes.elapsed() >= PROBE_EVERY {
                if !regained.is_empty() && regained != serving && verdicts.is_empty() {
                    verdicts.push(if_all_serve(self.catalog.clone(), regained).boxed());
                }
                let nodes = self.failover.absent().into_iter().chain(self.failover.neighbours());
                probes.extend(nodes.map(|node| self.probe(node)));
                self.last_probes = Instant::now();
            }
            let changed = self.catalog.health().until(|monitor| (self.news_from(monitor) != news).then_some(()));
            let probed = tokio::select! {
                Some(probed) = probes.next() => probed,
                Some(nodes) = verdicts.next() => {
                    serving = nodes;
                    continue;
                }
                _ = timeout(SUSPECTS_READ_EVERY, changed) => continue,
            };
            self.failover.probed(probed.0, probed.1);
        }
    }

    fn probe(&self, node: NodeId) -> impl Future<Output = (NodeId, Probe)> + use<> {
        let (catalog, since) = (self.catalog.clone(), *self.last_used.get(&node).unwrap_or(&self.began));
        Box::pin(async move {
            let is_fit = catalog.is_fit(node).await;
            // A node may fail at its work because it has only just started.
            (node, Probe { is_fit, has_restarted: catalog.has_restarted(node, since.elapsed() + NOTICE_LASTS) })
        })
    }

    /// The attempt was dropped to go around `node`.
    pub fn moved(&mut self, node: NodeId) {
        self.look_for_milestone();
        let (news, deadline) = (self.news(), Deadline::current());
        match news.stalled.iter().find(|(stalled, ..)| *stalled == node) {
            Some((_, ailment, _)) => {
                tracing::warn!(%node, "a statement starts again without a node that is unwell: {ailment}")
            }
            None => tracing::info!(%node, "a statement goes on without a node that is stopping"),
        }
        self.last_used.insert(node, Instant::now());
        deadline.set_left(self.failover.after_move(node, &news, self.attempt.outside_queue(), deadline.left()));
    }

    /// Tells `failover` of a failure, and does what it decides. It returns when the next attempt may begin.
    pub async fn failed(&mut self, error: Error, culprit: NodeId, neighbours: Vec<NodeId>) -> Result<()> {
        self.look_for_milestone();
        let (deadline, accused) = (Deadline::current(), [&neighbours[..], &[culprit]].concat());
        let (finding, is_unreachable) =
            (Box::pin(self.look_for_crashes(&error, &accused)).await, error.is_unreachable());
        if let Finding::Guilty(deaths) = finding {
            return Err(ends_nodes(deaths, &error));
        }
        let failure = Failure {
            error,
            ran_for: self.attempt.outside_queue(),
            since_last: std::mem::replace(&mut self.last_failure, Instant::now()).elapsed(),
            neighbours,
            has_hung_for_long: self.catalog.health().read(|monitor| monitor.has_hung_for_long(culprit)),
            time_left: deadline.left(),
        };
        self.last_used.insert(culprit, Instant::now());
        let mut retry = match self.failover.after(failure, &self.news()) {
            Ok(retry) => retry,
            Err(error) => return self.recall_replicas().await.then(|| deadline.set_left(LAST_TRY)).ok_or(error),
        };
        if retry.is_news {
            self.catalog.suspect(accused);
        }
        if let Finding::Control(time) = finding {
            retry.time_left = Box::pin(self.hold_back(time, retry.time_left)).await;
        } else if !retry.pause.is_zero() {
            self.tracker.waiting(Wait::Replicas, sleep(retry.pause)).await;
        }
        deadline.set_left(retry.time_left);
        if is_unreachable {
            Box::pin(self.await_a_replica()).await?;
        }
        Ok(())
    }

    /// While no replica of some shard answers, an attempt would only put all other nodes to work in vain. Every waiting
    /// statement would do that again and again, and the cluster would be overloaded by the time the replicas are back.
    async fn await_a_replica(&mut self) -> Result<()> {
        let Some((replicas, outage)) = self.failover.awaited() else { return Ok(()) };
        let (catalog, deadline) = (&self.catalog, Deadline::current());
        let mut answers = FuturesUnordered::from_iter(replicas.into_iter().map(|node| async move {
            while catalog.process_of(node).await.is_none() {
                sleep(SUSPECTS_READ_EVERY).await;
            }
            node
        }));
        let answered = self.tracker.waiting(Wait::Replicas, deadline.wait_for(answers.next())).await.flatten();
        drop(answers);
        match answered {
            Some(node) => {
                let (node, probe) = self.probe(node).await;
                self.failover.probed(node, probe);
            }
            None if self.recall_replicas().await => {}
            None => return Err(outage),
        }
        if !self.failover.hopes_for_a_return() {
            deadline.set_left(deadline.left().max(LAST_TRY));
        }
        Ok(())
    }

    /// `domain` is the culprit's. Its nodes die together and may each fail an attempt, so they count once until one is back.
    async fn look_for_crashes(&mut self, error: &Error, domain: &[NodeId]) -> Finding {
        self.crashes.note_run(self.attempt.outside_queue());
        // In an outage, attempts use a node that has failed without waiting for a probe, and may end its next process too.
        let is_new_process =
            |node| self.last_used.get(node).is_some_and(|at| self.catalog.has_restarted(*node, at.elapsed()));
        let has_died = |node| self.failover.may_be_a_death(error) || error.is_unreachable() && is_new_process(node);
        let Some(&culprit) = error.culprit.as_ref().filter(|&node| has_died(node)) else { return Finding::GoOn };
        if self.crashes.is_clean() || !self.processes.is_empty() || self.is_a_node_back() {
            self.fallen.clear();
        } else {
            // A statement that has hardly run has only found out who was dead already.
            let has_died_too = self.crashes.has_run()
                && self.last_death.elapsed() < DIED_TOGETHER_WITHIN
                && !self.catalog.silent().contains(&culprit)
                && !self.failover.absent().contains(&culprit);
            if has_died_too && !self.fallen.contains(&culprit) {
                self.fallen.extend(domain);
                self.unproved_deaths += 1;
            }
            return Finding::GoOn;
        }
        self.fallen.extend(domain);
        let (mut domains, mut processes) = (1, std::mem::take(&mut self.processes));
        // A node that is started again at once soon answers under its old name, and another may die a little later.
        for pause in [SUSPECTS_READ_EVERY, RETRY_PAUSE] {
            if processes.is_empty() || domains > 1 {
                break;
            }
            sleep(pause).await;
            for node in deaths_among(&self.catalog, &mut processes).await {
                domains += u32::from(self.fallen.insert(node));
                self.fallen.extend(neighbours_of(&self.catalog.latest(), node));
            }
        }
        self.have_several_died = domains > 1;
        self.last_death = Instant::now();
        self.crashes.after_deaths(domains + std::mem::take(&mut self.unproved_deaths))
    }

    fn is_a_node_back(&self) -> bool {
        self.last_used.keys().any(|&node| self.catalog.has_restarted(node, self.last_death.elapsed()))
    }

    /// Several nodes that cannot be reached may as well be behind bad links. A restart shows that they have died.
    fn is_control_due(&self) -> bool {
        self.unproved_deaths > 0 && self.crashes.would_hold_after(self.unproved_deaths) && self.is_a_node_back()
    }

    /// Before each attempt.
    pub async fn hold_back_if_due(&mut self) {
        if self.is_control_due()
            && let Finding::Control(time) = self.crashes.after_deaths(std::mem::take(&mut self.unproved_deaths))
        {
            self.have_several_died = true;
            let deadline = Deadline::current();
            deadline.set_left(Box::pin(self.hold_back(time, deadline.left())).await);
            self.attempt.restart();
        }
    }

    /// Runs nothing for about this time, or until a node dies all the same. Gives what the statement then has of `time_left`.
    async fn hold_back(&mut self, time: Duration, time_left: Duration) -> Duration {
        // Bystanders lose their attempts together with the guilty statement, and must not always go on together with it.
        let mut time = time.mul_f64(rand::random_range(1.0..1.5));
        // The error for a shard that stays without a replica must not come later for this.
        if self.failover.hopes_for_a_return() {
            time = time.min(time_left);
        }
        tracing::warn!(query = %self.query, ?time, "nodes keep dying under a statement, so it is held back");
        let began = Instant::now();
        let survivors =
            self.tracker.waiting(Wait::Replicas, outlive(&self.catalog, time, self.have_several_died)).await;
        self.crashes.after_control(time, survivors.is_none());
        self.processes = survivors.unwrap_or_default();
        self.take_back_absent_nodes().await;
        if self.failover.hopes_for_a_return() { time_left.saturating_sub(began.elapsed()) } else { time_left }
    }

    /// A statement never gives up on a node that has come back. Says whether that has ended the outage.
    async fn recall_replicas(&mut self) -> bool {
        if !self.failover.hopes_for_a_return() {
            return false;
        }
        self.take_back_absent_nodes().await;
        !self.failover.hopes_for_a_return()
    }

    async fn take_back_absent_nodes(&mut self) {
        let mut probes = FuturesUnordered::from_iter(self.failover.absent().into_iter().map(|node| self.probe(node)));
        while let Some((node, probe)) = probes.next().await {
            self.failover.probed(node, probe);
        }
    }

    /// Since the statement last advanced.
    pub fn idle(&self) -> Duration {
        Deadline::current().idle_since(self.statement.started)
    }

    pub fn time_for_catalog(&mut self, work: &Work) -> Duration {
        self.look_for_milestone();
        let age = self.statement.outside_queue();
        // A load that was still taking rows was not waiting for a fault to be noticed.
        let age = if matches!(work, Work::Load(..)) { age.min(self.idle()) } else { age };
        let waited_for_a_disk = self.catalog.health().read(|monitor| monitor.has_met_a_hang(age));
        self.failover.time_for_catalog(age, self.catalog.leaderless_for(), waited_for_a_disk)
    }
}

#[derive(Clone)]
pub struct Stopwatch {
    tracker: Tracker,
    started: Instant,
    queued_before: Duration,
}

impl Stopwatch {
    fn start(tracker: &Tracker) -> Self {
        Self { tracker: tracker.clone(), started: Instant::now(), queued_before: tracker.queued() }
    }

    pub fn restart(&mut self) {
        self.restart_at(Instant::now());
    }

    fn restart_at(&mut self, at: Instant) {
        (self.started, self.queued_before) = (at, self.tracker.queued());
    }

    /// Without the wait for a ticket. The queue itself counts that against the deadline, and only during an outage.
    fn outside_queue(&self) -> Duration {
        self.started.elapsed().saturating_sub(self.queued())
    }

    fn queued(&self) -> Duration {
        self.tracker.queued().saturating_sub(self.queued_before)
    }
}

/// A node answers probes while it is still starting, which only the leader knows.
async fn if_all_serve(catalog: Catalog, nodes: Vec<NodeId>) -> Vec<NodeId> {
    match Deadline::default().within(catalog.pin()).await {
        Ok(pin) if !nodes.iter().any(|node| pin.slow().contains(node) || pin.down().contains(node)) => nodes,
        _ => Vec::new(),
    }
}

/// The processes that answer after this time. None as soon as one that has answered has died.
///
/// A node that is starting answers before it names its new process. So while nodes `are_starting`, each may change once.
async fn outlive(catalog: &Catalog, time: Duration, are_starting: bool) -> Option<Processes> {
    // What was left of the last attempt may still end a node.
    sleep(RETRY_PAUSE).await;
    let (end, mut processes, mut named) = (Instant::now() + time, Processes::new(), BTreeSet::new());
    loop {
        let left = end.saturating_duration_since(Instant::now());
        let deaths = deaths_among(catalog, &mut processes).await;
        if !deaths.into_iter().all(|node| are_starting && processes[&node].is_some() && named.insert(node)) {
            return None;
        } else if left.is_zero() {
            return Some(processes);
        }
        sleep(left.min(PROBE_EVERY)).await;
    }
}

/// Calls all nodes, and gives those that answered last time and now fail to, or answer as another process.
async fn deaths_among(catalog: &Catalog, processes: &mut Processes) -> Vec<NodeId> {
    let latest = catalog.latest();
    let nodes = latest.members().iter().map(|it| it.id).filter(|&node| node != catalog.me());
    let answers = join_all(nodes.map(|node| catalog.process_of(node).map(move |it| (node, it)))).await;
    let has_died =
        |&(node, now): &(NodeId, _)| processes.insert(node, now).flatten().is_some_and(|then| Some(then) != now);
    answers.into_iter().filter(has_died).map(|(node, _)| node).collect()
}

fn ends_nodes(deaths: u32, last: &Error) -> Error {
    Error::new(SqlState::INSUFFICIENT_RESOURCES, "the statement was ended, because the nodes that run it keep dying")
        .with_detail(format!(
            "That happened {deaths} times, and never while it was held back. At last, {}.",
            last.message
        ))
        .with_hint("Look at the logs of those nodes, and check that their machines have the memory that --memory says.")
}

/// Whether the node has been given up, replaced or removed, which an older snapshot does not show.
pub fn is_gone(latest: &Snapshot, node: NodeId) -> bool {
    latest.member(node).is_none_or(|member| matches!(member.state, MemberState::Lost | MemberState::Superseded))
}

/// The other nodes of `node`'s failure domain, if the cluster can do without that domain. A machine takes all of its
/// nodes with it, and finding that out for each in turn would cost an attempt for each.
pub fn neighbours_of(snapshot: &Snapshot, node: NodeId) -> Vec<NodeId> {
    let domain = snapshot.member(node).map(|member| &member.domain);
    let mut nodes: Vec<_> =
        snapshot.members().iter().filter(|other| Some(&other.domain) == domain).map(|other| other.id).collect();
    let can_be_spared = Assignment::new(snapshot.shard_map(), &nodes).is_ok();
    nodes.retain(|&other| can_be_spared && other != node);
    nodes
}

/// A call has what is left of `patience`, but never too little for a sound catalog. The statement is at work meanwhile,
/// so answers that are merely slow must not add up.
async fn first_failure<T, Call: Future<Output = Result<T>>>(
    patience: Duration,
    call: impl Fn() -> Call,
) -> Option<Error> {
    let (began, least) = (Instant::now(), patience.min(LAST_TRY));
    for _ in 0..timeouts::ticks(STALL_LIMIT, RETRY_PAUSE) {
        sleep(RETRY_PAUSE).await;
        let left = patience.saturating_sub(began.elapsed()).max(least);
        if let Err(error) = Deadline::with_left(left).within(call()).await {
            return Some(error);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    #[tokio::test]
    async fn slow_answers_of_the_catalog_do_not_use_up_the_time_of_a_write_that_is_tried_again() {
        let (patience, given) = (LAST_TRY, RefCell::new(Vec::new()));
        let slow_call = || async {
            given.borrow_mut().push(Deadline::current().left());
            Deadline::current().lose(Duration::from_secs(1));
            if given.borrow().len() < 3 { Ok(()) } else { Err(Error::internal("it is gone")) }
        };
        assert!(first_failure(patience, slow_call).await.is_some());
        assert_eq!(*given.borrow(), [patience; 3]);
    }
}
