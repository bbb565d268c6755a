use std::{
    collections::{BTreeMap, HashMap},
    ops::Range,
    sync::Arc,
    time::Instant,
};

use exchange::{Deliveries, Sent};
use futures::{
    FutureExt, Stream, StreamExt, TryStreamExt,
    stream::{self, AbortHandle, BoxStream, SelectAll},
};
use health::Arrivals;
use memory::StopOnDrop;
use model::{
    Error, ExchangeId, NodeId, Result, SqlState,
    plan::{Exchange, Nodes},
};
use transport::{Receiver, Sender};

use crate::{
    ExecutorState,
    alarm::Polls,
    fragments,
    laps::Stopwatch,
    local_run::LocalRun,
    message::{Down, Orders, Up},
    meter::Usage,
    participant::Participant,
    report::Report,
    straggler::{Inquiry, Pace, Reports, slow_paces},
    tree::{self, Subtree, blame},
};

/// One node's place in a stage's tree. It runs the node's fragments, and speaks for them and for all nodes below.
///
/// Senders never tell receivers that they are done: 400 nodes would need 160,000 messages for that. Their row counts
/// are summed on the way up the tree, and each receiver's total comes back down.
pub struct Branch {
    participant: Arc<Participant>,
    /// This node, then each child followed by the nodes below it.
    nodes: Vec<NodeId>,
    /// Each child's channel, and its part of `nodes`.
    children: Vec<(Sender, Range<usize>)>,
    exchanges: HashMap<ExchangeId, Tally>,
    /// Each with the child that it came from, or this node.
    events: SelectAll<BoxStream<'static, (NodeId, Result<Up>)>>,
    /// None once the run is stopped.
    running: Option<Running>,
    /// This node and its children, as far as they have not yet said that they are done or, after a stop, stopped.
    unfinished: usize,
    report: Report,
    polls: Polls,
    slow: Reports,
    /// To the children.
    sent_bytes: u64,
    /// Of rows, to and from the children.
    piggybacked_bytes: BTreeMap<ExchangeId, u64>,
    /// It has reported that it is done, and that the end of the attempt is not urgent.
    keeps_little: bool,
    started: Instant,
    /// When they were done, if the stage ends on all owners.
    arrivals: Option<Arrivals>,
    stopwatch: Option<Stopwatch>,
}

/// This node's own part of a run that has not been stopped. It may have ended.
struct Running {
    run: Arc<LocalRun>,
    /// Takes the fragments out of the branch's events, which drops them.
    fragments: AbortHandle,
    /// Stops those that are in the middle of a batch.
    stop: Option<StopOnDrop>,
}

impl Running {
    fn discard(self) -> Usage {
        // The meters are read first, so that nothing counts which an operator does once its inputs are cut off.
        let usage = self.run.usage();
        self.fragments.abort();
        self.run.discard();
        usage
    }
}

struct Tally {
    receivers: Nodes,
    /// This node and its children, as far as they have senders that are not yet done.
    unfinished: usize,
    sent: Sent,
    /// When they were done, if all owners send.
    arrivals: Option<Arrivals>,
}

impl Branch {
    pub fn start(run: Arc<LocalRun>, orders: Arc<Orders>, subtree: Subtree) -> Self {
        let Subtree { nodes, children, sent_bytes, is_root } = subtree;
        let (watched, me) = (run.participant.clone(), run.participant.me());
        let ends_everywhere = orders.stage.jobs.iter().all(|job| job.nodes == Nodes::Owners);
        let failure = async move { (me, Err(own_up(me, watched.exchanges.failed().await))) };
        let mut branch = Self {
            nodes,
            participant: run.participant.clone(),
            children: Vec::new(),
            exchanges: HashMap::new(),
            events: stream::select_all([failure.into_stream().boxed()]),
            running: None,
            unfinished: 0,
            report: Report::default(),
            polls: Polls::default(),
            slow: Reports::default(),
            sent_bytes,
            piggybacked_bytes: BTreeMap::new(),
            keeps_little: false,
            started: Instant::now(),
            arrivals: ends_everywhere.then(Arrivals::default),
            stopwatch: Stopwatch::start(&run, &orders.stage),
        };
        for (sender, receiver, part) in children {
            let (child, node) = (branch.nodes[part.start], (!is_root).then(|| branch.participant.node.clone()));
            branch.children.push((sender, part));
            branch.events.push(hear(child, receiver, node).map(move |up| (child, up)).boxed());
        }
        orders.stage.exchanges().into_iter().for_each(|(exchange, _)| branch.open_tally(exchange));
        branch.start_fragments(run, orders);
        branch.unfinished = branch.children.len() + 1;
        branch
    }

    fn start_fragments(&mut self, run: Arc<LocalRun>, orders: Arc<Orders>) {
        let (me, watch) = (self.participant.me(), self.participant.account.watch());
        let stop = Some(watch.stop_on_drop());
        let fragments = fragments::run(run.clone(), orders, watch.clone()).map_err(move |error| own_up(me, error));
        let interrupted = async move { Err(watch.stopped().await) };
        let fragments = stream::select(run.alarms.clone().overruns().map(|it| Ok(Up::Overrun(it))), fragments);
        let fragments = stream::select(slow_paces(self.participant.clone()).map(|it| Ok(Up::Slow(it))), fragments);
        let (events, fragments) = stream::abortable(stream::select(fragments, interrupted.into_stream()));
        self.events.push(events.map(move |up| (me, up)).boxed());
        self.running = Some(Running { run, fragments, stop });
    }

    /// Discards the run here and on all nodes below. From now on `next` gives only `Stopped`, or an error.
    pub async fn stop(&mut self) -> Result<()> {
        let running = self.running.take().ok_or_else(|| Error::internal("a run was stopped twice"))?;
        let stopped = Up::Stopped(Box::new(running.discard()));
        self.stopwatch = None;
        self.events.push(stream::iter([(self.participant.me(), Ok(stopped))]).boxed());
        (self.report, self.unfinished) = (Report::default(), self.children.len() + 1);
        for child in 0..self.children.len() {
            self.tell(child, &Down::Stop).await?;
        }
        Ok(())
    }

    /// Reads the meters here and on all nodes below. `next` will give their sum.
    pub async fn poll(&mut self, operator: u32) -> Result<()> {
        let running = self.running.as_ref().ok_or_else(|| Error::internal("a stopped run was polled"))?;
        let readings = Up::Readings(running.run.alarms.read(operator));
        self.events.push(stream::iter([(self.participant.me(), Ok(readings))]).boxed());
        self.polls.begin(self.children.len() + 1);
        for child in 0..self.children.len() {
            self.tell(child, &Down::Poll { operator }).await?;
        }
        Ok(())
    }

    /// Asks this node and its children for their paces, which `next` will give one by one.
    pub async fn inquire(&mut self, suspect: Pace) -> Result<Inquiry> {
        let me = self.participant.me();
        self.tell_pace();
        for child in 0..self.children.len() {
            self.tell(child, &Down::Pace).await?;
        }
        Ok(Inquiry::new(suspect, self.children.iter().map(|(_, part)| self.nodes[part.start]).chain([me]).collect()))
    }

    /// `next` will give this node's pace, if it has worked enough to have one.
    pub fn tell_pace(&mut self) {
        self.events.push(stream::iter(self.participant.pace().map(|own| (own.node, Ok(Up::Pace(own))))).boxed());
    }

    /// Ends the attempt below this node and stops the fragments, which is quick. Dropping the branch frees the rest.
    /// Says whether that can wait.
    pub fn hang_up(&mut self) -> bool {
        self.children.clear();
        self.events.clear();
        self.running.iter_mut().for_each(|running| running.stop = None);
        self.keeps_little
    }

    pub fn nodes(&self) -> &[NodeId] {
        &self.nodes
    }

    /// What to tell the parent next. Nothing is lost if it is cancelled.
    pub async fn next(&mut self) -> Result<Up> {
        loop {
            if let Some(overrun) = self.polls.news().filter(|_| self.running.is_some()) {
                return Ok(Up::Overrun(overrun));
            }
            let (part, up) =
                self.events.next().await.ok_or_else(|| Error::internal("a stage went on after it failed"))?;
            let took = self.started.elapsed();
            match up? {
                Up::Failed(error) => return Err(error),
                Up::Timed(..) => return Err(Error::internal("a report was not unpacked")),
                // These crossed the order to stop.
                Up::Sent(..) | Up::Done(_) | Up::Readings(_) if self.running.is_none() => {}
                Up::Slow(pace) if self.slow.passes_on(pace, self.participant.pace()) => return Ok(Up::Slow(pace)),
                Up::Slow(_) => {}
                Up::Pace(pace) => return Ok(Up::Pace(pace)),
                Up::Overrun(overrun) => self.polls.hear(overrun),
                Up::Readings(readings) => {
                    if let Some(sum) = self.polls.answer(readings)? {
                        return Ok(Up::Readings(sum));
                    }
                }
                Up::Stopped(_) if self.running.is_some() => return Err(Error::internal("a node stopped unasked")),
                Up::Stopped(usage) => {
                    self.report.usage.merge(*usage);
                    if count_down(&mut self.unfinished)? {
                        return Ok(Up::Stopped(Box::new(self.take_report().usage)));
                    }
                }
                Up::Sent(exchange, sent) => {
                    if part != self.participant.me() {
                        *self.piggybacked_bytes.entry(exchange).or_default() += sent.piggybacked_bytes() as u64;
                    } else if let Some(stopwatch) = &self.stopwatch {
                        stopwatch.sent(exchange, &mut self.report.laps);
                    }
                    let tally = self.tally(exchange)?;
                    tally.sent.merge(sent);
                    tally.arrivals.iter_mut().for_each(|arrivals| arrivals.add(part, took));
                    if count_down(&mut tally.unfinished)? {
                        return Ok(Up::Sent(exchange, std::mem::take(&mut tally.sent)));
                    }
                }
                Up::Done(report) => {
                    let child = self.children.iter().find(|(_, nodes)| self.nodes[nodes.start] == part);
                    if let Some((sender, _)) = child.filter(|_| !report.keeps_much) {
                        sender.close_without_hurry();
                    }
                    if let Some(stopwatch) = self.stopwatch.take_if(|_| part == self.participant.me()) {
                        stopwatch.done(&mut self.report.laps);
                    }
                    self.report.merge(*report);
                    self.arrivals.iter_mut().for_each(|arrivals| arrivals.add(part, took));
                    if count_down(&mut self.unfinished)? {
                        self.name_the_late();
                        self.keeps_little = !self.report.keeps_much;
                        return Ok(Up::Done(Box::new(self.take_report())));
                    }
                }
            }
        }
    }

    /// Tells the receivers among `nodes()` how many rows were sent to each.
    pub async fn expect(&mut self, exchange: ExchangeId, rows: &[u64], deliveries: &Deliveries) -> Result<()> {
        if rows.len() != self.nodes.len() {
            return Err(Error::internal("row counts came for another tree"));
        }
        let receivers = self.tally(exchange)?.receivers.clone();
        if self.participant.is_among(&receivers) {
            self.participant.exchanges.expect(exchange, rows[0], deliveries)?;
        }
        for child in 0..self.children.len() {
            let part = self.children[child].1.clone();
            if overlap(&self.nodes[part.clone()], receivers.resolve(&self.participant.assignment)) {
                let deliveries = deliveries.among(&self.nodes[part.clone()]);
                let bytes = deliveries.bytes() as u64;
                self.tell(child, &Down::Expect { exchange, rows: rows[part].to_vec(), deliveries }).await?;
                self.sent_bytes -= bytes;
                *self.piggybacked_bytes.entry(exchange).or_default() += bytes;
            }
        }
        Ok(())
    }

    /// Sends to the child at this position.
    async fn tell(&mut self, child: usize, message: &Down) -> Result<()> {
        let (message, (sender, part)) = (model::encode(message), &mut self.children[child]);
        self.sent_bytes += message.len() as u64;
        sender.send(message).await.map_err(|error| blame(self.nodes[part.start], error))
    }

    fn take_report(&mut self) -> Report {
        self.report.usage.control_bytes += self.sent_bytes;
        for (&exchange, &bytes) in self.piggybacked_bytes.iter().filter(|it| *it.1 > 0) {
            *self.report.usage.exchange_bytes.entry(exchange).or_default() += bytes;
        }
        std::mem::take(&mut self.report)
    }

    /// A child that was late is excused if a node below it was, since it had to wait for that one.
    fn name_the_late(&mut self) {
        let steps = self.exchanges.values().map(|tally| &tally.arrivals).chain([&self.arrivals]).flatten();
        let is_excused = |child: &NodeId| {
            let part = self.children.iter().map(|(_, part)| &self.nodes[part.clone()]).find(|part| part[0] == *child);
            part.is_some_and(|part| part.iter().any(|node| self.report.late.contains(node)))
        };
        let late: Vec<_> = steps.flat_map(Arrivals::late).filter(|part| !is_excused(part)).collect();
        self.report.late.extend(late);
    }

    fn open_tally(&mut self, exchange: &Exchange) {
        let senders = exchange.senders.resolve(&self.participant.assignment);
        let parts = self.children.iter().map(|(_, part)| part.clone()).chain(std::iter::once(0..1));
        let unfinished = parts.filter(|part| overlap(&self.nodes[part.clone()], senders)).count();
        let arrivals = (exchange.senders == Nodes::Owners).then(Arrivals::default);
        let tally = Tally { receivers: exchange.receivers.clone(), unfinished, sent: Sent::default(), arrivals };
        self.exchanges.insert(exchange.id, tally);
    }

    fn tally(&mut self, exchange: ExchangeId) -> Result<&mut Tally> {
        self.exchanges
            .get_mut(&exchange)
            .ok_or_else(|| Error::internal(format!("exchange {exchange} is not in the stage")))
    }
}

impl Drop for Branch {
    /// The channel of another run may close later, and keep the participant until then.
    fn drop(&mut self) {
        self.hang_up();
        self.running.iter().for_each(|running| running.run.discard());
    }
}

/// A child's messages. Its channel stays open as long as the attempt does, so its end is a failure.
/// `roaming_on` is this node, unless it is the root.
fn hear(child: NodeId, receiver: Receiver, roaming_on: Option<Arc<ExecutorState>>) -> impl Stream<Item = Result<Up>> {
    let next = move |(mut receiver, roaming_on, mut heard_bytes): (Receiver, Option<Arc<ExecutorState>>, u64)| async move {
        let message = receiver.recv().await.map_err(|error| blame(child, error))?;
        let message = message.ok_or_else(|| Error::unreachable(child, "it left the query"))?;
        heard_bytes += message.len() as u64;
        let mut up = match &roaming_on {
            Some(node) => tree::decode(node, &message).await?,
            None => model::decode(&message)?,
        };
        if let Up::Timed(report, laps) = up {
            up = Up::Done(Box::new(Report { laps, ..*report }));
        }
        match &mut up {
            Up::Done(report) => report.usage.control_bytes += heard_bytes,
            Up::Stopped(usage) => usage.control_bytes += heard_bytes,
            Up::Sent(_, sent) => heard_bytes -= sent.piggybacked_bytes() as u64,
            _ => {}
        }
        Ok(Some((up, (receiver, roaming_on, heard_bytes))))
    };
    stream::try_unfold((receiver, roaming_on, 0), next)
}

/// Another replica may have a sound disk, or one with room, or file descriptors to spare.
pub fn own_up(me: NodeId, error: Error) -> Error {
    match error.state {
        SqlState::IO_ERROR | SqlState::DATA_CORRUPTED | SqlState::DISK_FULL if error.culprit.is_none() => {
            error.with_context(format!("on the disk of node {me}")).blaming(me)
        }
        SqlState::INSUFFICIENT_RESOURCES if error.culprit.is_none() => {
            error.with_context(format!("on node {me}")).blaming(me)
        }
        _ => error,
    }
}

fn overlap(nodes: &[NodeId], sorted: &[NodeId]) -> bool {
    nodes.iter().any(|node| sorted.binary_search(node).is_ok())
}

/// Says whether that was the last.
fn count_down(unfinished: &mut usize) -> Result<bool> {
    *unfinished = unfinished.checked_sub(1).ok_or_else(|| Error::internal("a node reported twice"))?;
    Ok(*unfinished == 0)
}
