use std::{collections::HashMap, ops::Range, sync::Arc};

use bytes::Bytes;
use exchange::Sent;
use futures::{
    FutureExt, StreamExt, TryStreamExt,
    stream::{self, BoxStream, SelectAll},
};
use model::{
    Error, ExchangeId, NodeId, Result, SqlState,
    plan::{Exchange, Nodes},
};
use transport::{Receiver, Sender, Service, tree};

use crate::{
    fragments,
    message::{Down, Orders, Up},
    participant::Participant,
    report::Report,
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
    events: SelectAll<BoxStream<'static, Result<Up>>>,
    /// Local fragments and children that are not yet done.
    unfinished: usize,
    report: Report,
}

struct Tally {
    receivers: Nodes,
    /// This node and its children, as far as they have senders that are not yet done.
    unfinished: usize,
    sent: Sent,
}

impl Branch {
    pub async fn start(
        participant: Arc<Participant>,
        orders: &Orders,
        packed: Bytes,
        below: &[NodeId],
    ) -> Result<Self> {
        let watched = participant.clone();
        let canceled = participant.account.canceled();
        let failure = async move {
            tokio::select! {
                error = watched.exchanges.failed() => Err(error),
                error = canceled => Err(error),
            }
        };
        let mut branch = Self {
            nodes: [&[participant.me()], below].concat(),
            participant,
            children: Vec::new(),
            exchanges: HashMap::new(),
            events: stream::select_all([failure.into_stream().boxed()]),
            unfinished: 0,
            report: Report::default(),
        };
        for (child, below) in tree::split(below) {
            let (mut sender, receiver) = branch.participant.node.transport.open(child, Service::Query).split();
            let start = model::encode(&Down::Start { orders: packed.clone(), below: below.to_vec() });
            branch.report.control_bytes += start.len() as u64;
            sender.send(start).await.map_err(|error| blame(child, error))?;
            let first = branch.children.last().map_or(1, |(_, nodes)| nodes.end);
            branch.children.push((sender, first..first + 1 + below.len()));
            branch.events.push(hear(child, receiver));
        }
        orders.stage.exchanges().into_iter().for_each(|(exchange, _)| branch.open_tally(exchange));
        let me = branch.participant.me();
        branch
            .events
            .push(fragments::run(&branch.participant, orders)?.map_err(move |error| own_up(me, error)).boxed());
        branch.unfinished = branch.children.len() + 1;
        Ok(branch)
    }

    pub fn nodes(&self) -> &[NodeId] {
        &self.nodes
    }

    /// What to tell the parent next. Nothing is lost if it is cancelled.
    pub async fn next(&mut self) -> Result<Up> {
        loop {
            match self.events.next().await.ok_or_else(|| Error::internal("a stage went on after it failed"))?? {
                Up::Failed(error) => return Err(error),
                Up::Sent(exchange, sent) => {
                    let tally = self.tally(exchange)?;
                    tally.sent.merge(&sent);
                    if count_down(&mut tally.unfinished)? {
                        return Ok(Up::Sent(exchange, std::mem::take(&mut tally.sent)));
                    }
                }
                Up::Done(report) => {
                    self.report.merge(*report);
                    if count_down(&mut self.unfinished)? {
                        return Ok(Up::Done(Box::new(std::mem::take(&mut self.report))));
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
        let receivers = receivers.resolve(&self.participant.assignment);
        for (sender, part) in &mut self.children {
            if overlap(&self.nodes[part.clone()], receivers) {
                let message = model::encode(&Down::Expect { exchange, rows: rows[part.clone()].to_vec() });
                self.report.control_bytes += message.len() as u64;
                sender.send(message).await.map_err(|error| blame(self.nodes[part.start], error))?;
            }
        }
        Ok(())
    }

    fn open_tally(&mut self, exchange: &Exchange) {
        let senders = exchange.senders.resolve(&self.participant.assignment);
        let parts = self.children.iter().map(|(_, part)| part.clone()).chain(std::iter::once(0..1));
        let unfinished = parts.filter(|part| overlap(&self.nodes[part.clone()], senders)).count();
        self.exchanges
            .insert(exchange.id, Tally { receivers: exchange.receivers.clone(), unfinished, sent: Sent::default() });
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
            if let Up::Done(report) = &mut up {
                report.control_bytes += heard_bytes;
            }
            yield up;
        }
    })
}

/// Another copy may have a sound disk.
fn own_up(me: NodeId, error: Error) -> Error {
    match error.state {
        SqlState::IO_ERROR | SqlState::DATA_CORRUPTED if error.culprit.is_none() => {
            error.with_context(format!("on the disk of node {me}")).blaming(me)
        }
        _ => error,
    }
}

fn blame(child: NodeId, error: Error) -> Error {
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
