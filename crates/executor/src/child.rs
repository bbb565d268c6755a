//! A node's side of a stage that another node coordinates.
//!
//! It runs on the I/O thread, or on the worker that has news for it. So whatever could wait for a disk or take long is
//! first moved to other threads.

use std::sync::Arc;

use bytes::Bytes;
use catalog::Class;
use memory::TheNode;
use model::{Error, NodeId, Result, SqlState};
use tokio_util::task::AbortOnDropHandle;
use tracing::{Instrument, Span};
use transport::{Channel, Receiver, Sender};

use crate::{
    ExecutorState,
    branch::Branch,
    local_run::LocalRun,
    message::{Down, Orders, Up},
    participant::Participant,
    roaming::{move_to, roam},
    tree::{self, Subtree},
};

/// Such a plan takes about a megabyte and a millisecond to decode.
const SMALL_ORDERS_BYTES: usize = 64 << 10;

pub async fn serve(node: Arc<ExecutorState>, channel: Channel) {
    let hosts = [node.workers.short.id(), node.control.id()];
    roam(hosts, transport::writing_here(take_part(node, channel))).await
}

async fn take_part(node: Arc<ExecutorState>, channel: Channel) {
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
    if let Some(branch) = &mut branch {
        // An unhurried end mostly comes with the start of another stage, which wakes the short threads anyway.
        let host = if branch.hang_up() { &node.workers.short } else { &node.control };
        move_to(host).await;
    }
}

/// A watched thread may have to wait for memory, which those that serve the trees must never do.
async fn unpack(node: &ExecutorState, packed: Bytes) -> Result<Orders> {
    if Orders::unpacked_bytes(&packed) <= SMALL_ORDERS_BYTES {
        return Orders::unpack(&packed);
    }
    let watch = node.governor.account().watch();
    let unpack = async move { memory::interruptible(|| Orders::unpack(&packed))? };
    memory::spawn_on(&node.workers.short, watch, unpack).await.map_err(Error::internal)?
}

async fn prepare(node: Arc<ExecutorState>, packed: Bytes) -> Result<(Arc<LocalRun>, Orders)> {
    let mut orders = unpack(&node, packed).await?;
    Span::current().record("query", tracing::field::display(orders.terms.id.query));
    let participant = Participant::join(&node, &mut orders.terms).await?;
    Ok((LocalRun::new(participant, &orders, None), orders))
}

async fn relay(
    node: &Arc<ExecutorState>,
    branch: &mut Option<Branch>,
    to_parent: &mut Sender,
    from_parent: &mut Receiver,
) -> Result<()> {
    let Some(first) = from_parent.recv().await? else { return Ok(()) };
    let Down::Start { orders: packed, class, below } = tree::decode(node, &first).await? else {
        return Err(Error::internal("a stage did not begin with its orders"));
    };
    drop(first);
    // Preparing waits for the stage's version of the catalog, and only that has the address of a node that has just joined.
    let subtree = match knows_all(node, &below) {
        true => Ok(Subtree::start(node, &packed, class, &below, false).await?),
        false => Err(packed.clone()),
    };
    let threads = if class == Class::Short { &node.workers.short } else { &node.control };
    let preparing = memory::spawn_on(threads, TheNode, prepare(node.clone(), packed).in_current_span());
    let mut preparing = AbortOnDropHandle::new(preparing);
    let (run, orders) = tokio::select! {
        biased;
        () = from_parent.ended() => {
            drop(subtree);
            move_to(&node.control).await;
            return Ok(());
        }
        prepared = &mut preparing => prepared.map_err(Error::internal)??,
    };
    let subtree = match subtree {
        Ok(started) => started,
        Err(packed) => Subtree::start(node, &packed, class, &below, false).await?,
    };
    let branch = branch.insert(Branch::start(run, Arc::new(orders), subtree));
    loop {
        tokio::select! {
            up = branch.next() => to_parent.send(up?.encode()).await?,
            down = from_parent.recv() => {
                let Some(down) = down? else { return Ok(()) };
                obey(node, branch, model::decode(&down)?).await?
            }
        }
    }
}

fn knows_all(node: &ExecutorState, others: &[NodeId]) -> bool {
    others.is_empty() || {
        // The transport has a version's addresses only once `changes` shows it.
        let latest = node.catalog.latest();
        latest.version() <= *node.catalog.changes().borrow() && others.iter().all(|&it| latest.member(it).is_some())
    }
}

async fn obey(node: &ExecutorState, branch: &mut Branch, down: Down) -> Result<()> {
    match down {
        Down::Expect { exchange, rows, deliveries } => branch.expect(exchange, &rows, &deliveries).await,
        Down::Stop => {
            move_to(&node.control).await;
            branch.stop().await
        }
        Down::Poll { operator } => branch.poll(operator).await,
        Down::Pace => {
            branch.tell_pace();
            Ok(())
        }
        Down::Start { .. } => Err(Error::internal("a stage began twice")),
    }
}
