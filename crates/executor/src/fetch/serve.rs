//! A node's side of another node's fetch.

use std::sync::Arc;

use bytes::Bytes;
use catalog::Class;
use model::{Error, Result, schema_of};
use operators::Keys;
use tokio_util::task::AbortOnDropHandle;
use transport::Channel;

use super::{Call, Reply, read};
use crate::{ExecutorState, branch::own_up, message::Orders, participant::Participant};

/// It runs on the threads of short statements, so that a call wakes no others.
pub async fn serve(node: Arc<ExecutorState>, channel: Channel) {
    let (mut sender, mut receiver) = channel.split();
    let Ok(Some(call)) = receiver.recv().await else { return };
    let reply = tokio::select! {
        biased;
        () = sender.closed() => return,
        reply = reply(&node, call) => reply.map_err(|error| own_up(node.catalog.me(), error)),
    };
    // If the caller is gone there is nobody to tell.
    let _ = transport::writing_here(sender.send_last(model::encode(&reply))).await;
}

async fn reply(node: &Arc<ExecutorState>, call: Bytes) -> Result<Reply> {
    let watch = node.governor.account().watch();
    let Call { orders, uncommitted, limits, splits, keys } = watch.run(|| model::decode(&call))?;
    let orders: Orders = watch.run(|| model::decode(&orders))?;
    let participant = Participant::enter(node, &orders.terms, uncommitted).await?;
    let (watch, class) = (participant.account.watch(), orders.terms.class);
    let _stop = watch.stop_on_drop();
    let work = async move {
        let decode = |(column, ty, frame): (_, _, Bytes)| {
            Ok(Keys { column, ty, values: exchange::decode(&frame, &schema_of([ty]))?.column(0).clone() })
        };
        let keys = keys.into_iter().map(decode).collect::<Result<_>>()?;
        let ((batches, _held), usage) = read(&participant, &orders, splits, keys, limits).await?;
        Ok(Reply { frames: batches.iter().map(exchange::encode).collect(), usage })
    };
    let done = async {
        match class {
            Class::Short => watch.over(work).await,
            Class::Heavy => {
                let task = AbortOnDropHandle::new(memory::spawn_on(&node.workers.heavy, watch.clone(), work));
                task.await.map_err(Error::internal)?
            }
        }
    };
    tokio::select! {
        biased;
        reply = done => reply,
        reason = watch.stopped() => Err(reason),
    }
}
