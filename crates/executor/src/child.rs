//! A node's side of a stage that another node coordinates.

use std::sync::Arc;

use bytes::Bytes;
use model::{Error, Result, SqlState};
use tracing::{Instrument, Span};
use transport::{Channel, Receiver, Sender};

use crate::{
    ExecutorState,
    branch::Branch,
    local_run::LocalRun,
    message::{Down, Orders, Up},
    participant::Participant,
};

/// Such a plan takes about a megabyte and a millisecond to decode.
const SMALL_ORDERS_BYTES: usize = 64 << 10;

pub async fn serve(node: Arc<ExecutorState>, channel: Channel) {
    let (mut to_parent, mut from_parent) = channel.split();
    // The branch outlives the report of its failure. Else our children's peers could report the loss of their
    // exchanges first, and hide the cause.
    let mut branch = None;
    let span = tracing::warn_span!("stage", query = tracing::field::Empty);
    if let Err(error) = relay(&node, &mut branch, &mut to_parent, &mut from_parent).instrument(span.clone()).await {
        // The loss of another node is the coordinator's to log, and it is also how a canceled query ends.
        if error.state != SqlState::NODE_UNAVAILABLE {
            tracing::warn!(parent: &span, %error, "a stage failed on this node, or below it");
        }
        // If the parent cannot hear this, it finds that out by itself.
        let _ = to_parent.send(model::encode(&Up::Failed(error))).await;
        while let Ok(Some(_)) = from_parent.recv().await {}
    }
}

/// A watched thread may have to wait for memory, which those that serve the trees must never do.
async fn unpack(node: &ExecutorState, packed: &Bytes) -> Result<Orders> {
    if Orders::unpacked_bytes(packed) <= SMALL_ORDERS_BYTES {
        return Orders::unpack(packed);
    }
    let (watch, packed) = (node.governor.account().watch(), packed.clone());
    let unpack = async move { memory::interruptible(|| Orders::unpack(&packed))? };
    memory::spawn_on(&node.workers.short, watch, unpack).await.map_err(Error::internal)?
}

async fn relay(
    node: &Arc<ExecutorState>,
    branch: &mut Option<Branch>,
    to_parent: &mut Sender,
    from_parent: &mut Receiver,
) -> Result<()> {
    let Some(first) = from_parent.recv().await? else { return Ok(()) };
    let Down::Start { orders: packed, below } = model::decode(&first)? else {
        return Err(Error::internal("a stage did not begin with its orders"));
    };
    let mut orders = unpack(node, &packed).await?;
    Span::current().record("query", tracing::field::display(orders.terms.id.query));
    let participant = Participant::join(node, &mut orders.terms).await?;
    let run = LocalRun::new(participant, &orders, None);
    let branch = branch.insert(Branch::start(run, Arc::new(orders), packed, &below).await?);
    loop {
        tokio::select! {
            up = branch.next() => to_parent.send(model::encode(&up?)).await?,
            down = from_parent.recv() => match down?.map(|down| model::decode(&down)).transpose()? {
                Some(Down::Expect { exchange, rows }) => branch.expect(exchange, &rows).await?,
                Some(Down::Stop) => branch.stop().await?,
                Some(Down::Poll { operator }) => branch.poll(operator).await?,
                Some(Down::Start { .. }) => return Err(Error::internal("a stage began twice")),
                None => return Ok(()),
            },
        }
    }
}
