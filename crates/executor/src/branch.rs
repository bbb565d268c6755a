use std::{collections::HashMap, ops::Range, sync::Arc, time::Instant};

use bytes::Bytes;
use exchange::RowCounts;
use futures::{
    FutureExt, StreamExt, TryStreamExt,
    stream::{self, AbortHandle, BoxStream, SelectAll},
};
use health::Arrivals;
use memory::StopOnDrop;
use model::{
    Error, ExchangeId, NodeId, Result, SqlState,
    plan::{Exchange, Nodes},
};
use transport::{Receiver, Sender, Service};

use crate::{
    fragments,
    local_run::LocalRun,
    message::{Down, Orders, Up},
    meter::Usage,
    participant::Participant,
    report::Report,
    tree,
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
    /// To the children.
    sent_bytes: u64,
    started: Instant,
    /// When they were done, if the stage ends on all owners.
    arrivals: Option<Arrivals>,
}

/// This node's own part of a run that has not been stopped. It may have ended.
struct Running {
    run: Arc<LocalRun>,
    /// Takes the fragments out of the branch's events, which drops them.
    fragments: AbortHandle,
    /// Stops those that are in the middle of a batch.
    _stop: StopOnDrop,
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
    sent: RowCounts,
    /// When they were done, if all owners send.
    arrivals: Option<Arrivals>,
}

impl Branch {
    pub async fn start(run: Arc<LocalRun>, orders: Arc<Orders>, packed: Bytes, below: &[NodeId]) -> Result<Self> {
        let (watched, me) = (run.participant.clone(), run.participant.me());
        let ends_everywhere = orders.stage.jobs.iter().all(|job| job.nodes == Nodes::Owners);
        let failure = async move { (me, Err(own_up(me, watched.exchanges.failed().await))) };
        let mut branch = Self {
            nodes: [&[me], below].concat(),
            participant: run.participant.clone(),
            children: Vec::new(),
            exchanges: HashMap::new(),
            events: stream::select_all([failure.into_stream().boxed()]),
            running: None,
            unfinished: 0,
            report: Report::default(),
            sent_bytes: 0,
            started: Instant::now(),
            arrivals: ends_everywhere.then(Arrivals::default),
        };
        for (child, below) in tree::split(below) {
            let (sender, receiver) = branch.participant.node.transport.open(child, Service::Query).split();
            let first = branch.children.last().map_or(1, |(_, nodes)| nodes.end);
            branch.children.push((sender, first..first + 1 + below.len()));
            branch
                .tell(branch.children.len() - 1, &Down::Start { orders: packed.clone(), below: below.to_vec() })
                .await?;
            branch.events.push(hear(child, receiver).map(move |up| (child, up)).boxed());
        }
        orders.stage.exchanges().into_iter().for_each(|(exchange, _)| branch.open_tally(exchange));
        branch.start_fragments(run, orders);
        branch.unfinished = branch.children.len() + 1;
        Ok(branch)
    }

    fn start_fragments(&mut self, run: Arc<LocalRun>, orders: Arc<Orders>) {
        let (me, watch) = (self.participant.me(), self.participant.account.watch());
        let _stop = watch.stop_on_drop();
        let fragments = fragments::run(run.clone(), orders, watch.clone()).map_err(move |error| own_up(me, error));
        let interrupted = async move { Err(watch.stopped().await) };
        let (events, fragments) = stream::abortable(stream::select(fragments, interrupted.into_stream()));
        self.events.push(events.map(move |up| (me, up)).boxed());
        self.running = Some(Running { run, fragments, _stop });
    }

    /// Discards the run here and on all nodes below. From now on `next` gives only `Stopped`, or an error.
    pub async fn stop(&mut self) -> Result<()> {
        let running = self.running.take().ok_or_else(|| Error::internal("a run was stopped twice"))?;
        let stopped = Up::Stopped(Box::new(running.discard()));
        self.events.push(stream::iter([(self.participant.me(), Ok(stopped))]).boxed());
        (self.report, self.unfinished) = (Report::default(), self.children.len() + 1);
        for child in 0..self.children.len() {
            self.tell(child, &Down::Stop).await?;
        }
        Ok(())
    }

    pub fn nodes(&self) -> &[NodeId] {
        &self.nodes
    }

    /// What to tell the parent next. Nothing is lost if it is cancelled.
    pub async fn next(&mut self) -> Result<Up> {
        loop {
            let (part, up) =
                self.events.next().await.ok_or_else(|| Error::internal("a stage went on after it failed"))?;
            let took = self.started.elapsed();
            match up? {
                Up::Failed(error) => return Err(error),
                // These crossed the order to stop.
                Up::Sent(..) | Up::Done(_) if self.running.is_none() => {}
                Up::Stopped(_) if self.running.is_some() => return Err(Error::internal("a node stopped unasked")),
                Up::Stopped(usage) => {
                    self.report.usage.merge(*usage);
                    if count_down(&mut self.unfinished)? {
                        return Ok(Up::Stopped(Box::new(self.take_report().usage)));
                    }
                }
                Up::Sent(exchange, sent) => {
                    let tally = self.tally(exchange)?;
                    tally.sent.merge(&sent);
                    tally.arrivals.iter_mut().for_each(|arrivals| arrivals.add(part, took));
                    if count_down(&mut tally.unfinished)? {
                        return Ok(Up::Sent(exchange, std::mem::take(&mut tally.sent)));
                    }
                }
                Up::Done(report) => {
                    self.report.merge(*report);
                    self.arrivals.iter_mut().for_each(|arrivals| arrivals.add(part, took));
                    if count_down(&mut self.unfinished)? {
                        self.name_the_late();
                        return Ok(Up::Done(Box::new(self.take_report())));
                    }
                }
            }
        }
    }

    /// Tells the receivers among `nodes()` how many rows were sent to each.
    pub async fn expect(&mut self, exchange: ExchangeId, rows: &[u64]) -> Result<()> {
        if rows.len() != self.nodes.len() {
            return Err(Error::internal("row counts came for another tree"));
        }
        let receivers = self.tally(exchange)?.receivers.clone();
        if self.participant.is_among(&receivers) {
            self.participant.exchanges.expect(exchange, rows[0]);
        }
        for child in 0..self.children.len() {
            let part = self.children[child].1.clone();
            if overlap(&self.nodes[part.clone()], receivers.resolve(&self.participant.assignment)) {
                self.tell(child, &Down::Expect { exchange, rows: rows[part].to_vec() }).await?;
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
        let tally = Tally { receivers: exchange.receivers.clone(), unfinished, sent: RowCounts::default(), arrivals };
        self.exchanges.insert(exchange.id, tally);
    }

    fn tally(&mut self, exchange: ExchangeId) -> Result<&mut Tally> {
        self.exchanges
            .get_mut(&exchange)
            .ok_or_else(|| Error::internal(format!("exchange {exchange} is not in the stage")))
    }
}

/// A child's messages. Its channel stays open as long as the attempt does, so its end is a failure.
fn hear(child: NodeId, mut receiver: Receiver) -> BoxStream<'static, Result<Up>> {
    Box::pin(async_stream::try_stream! {
            let mut heard_bytes = 0;
            loop {
                let message = receiver.recv().await.map_err(|error| blame(child, error))?;
                let message = message.ok_or_else(|| Error::unreachable(child, "it left the query"))?;
                heard_bytes += message.len() as u64;
                let mut up = model::decode(&message)?;
    match &mut up {
    Up::Done(report) => report.usage.control_bytes += heard_bytes,
    Up::Stopped(usage) => usage.control_bytes += heard_bytes,
    Up::Sent(..) | Up::Failed(_) => {}
    }
                yield up;
            }
        })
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

pub fn blame(child: NodeId, error: Error) -> Error {
    if error.culprit.is_some() { error } else { error.blaming(child) }
}

fn overlap(nodes: &[NodeId], sorted: &[NodeId]) -> bool {
    nodes.iter().any(|node| sorted.binary_search(node).is_ok())
}

/// Says whether that was the last.
fn count_down(unfinished: &mut usize) -> Result<bool> {
    *unfinished = unfinished.checked_sub(1).ok_or_else(|| Error::internal("a node reported twice"))?;
    Ok(*unfinished == 0)
}
