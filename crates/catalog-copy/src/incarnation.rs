//! How a starting process takes its node's place, unless another process still has it.
//!
//! Safety needs only that the latest incarnation wins: see the voter's `register`, and `Started`. But if a starting
//! process always won, a node and its clone would fence each other for as long as supervisors restart them. So a
//! process gives up before it has an incarnation, and so before it has disturbed anybody, if a node that it greets can
//! still reach the earlier one.

use std::{convert::Infallible, net::SocketAddr, sync::Arc};

use catalog_state::member::{CLONE_HINT, fenced};
use futures::future::join_all;
use model::{Error, Incarnation, NodeId, Result, SqlState};
use tokio::time::{sleep, timeout};

use crate::{
    history::claimed,
    memo::{Memo, MemoFile},
    node::CatalogNode,
};

impl CatalogNode {
    /// The next process passes every incarnation that this one knew of, whatever its clock says.
    pub async fn until_ended(&self) -> Error {
        let mut halted = self.client.halted.subscribe();
        let halted = async { halted.wait_for(Option::is_some).await.ok()?.clone() };
        let reason = tokio::select! {
            () = self.transport.fenced() => fenced(self.id),
            caller = self.transport.claimed() => claimed(caller),
            Some(reason) = halted => reason,
        };
        if self.transport.incarnation().is_some() {
            self.write_memos().await;
        }
        reason
    }

    /// It also looks at the files while nothing changes, since a write may have failed, or the copy been deleted.
    pub async fn keep_memos(self: Arc<Self>) {
        let keep = async |file| {
            let mut seen = self.client.seen.subscribe();
            loop {
                self.write_memo(file).await;
                sleep(timeouts::MEMO_EVERY).await;
                let _ = timeout(timeouts::MEMO_CHECK_AFTER, seen.changed()).await;
            }
        };
        join_all(self.memos.files().map(keep)).await;
    }

    /// One after the other, since this may run on the catalog's own threads, and a disk that hangs must not take both.
    pub async fn write_memos(&self) {
        let write = async {
            for file in self.memos.files() {
                self.write_memo(file).await;
            }
        };
        let _ = timeout(timeouts::MEMO_EVERY, write).await;
    }

    async fn write_memo(&self, file: &MemoFile) {
        let (transport, seen, me) = (self.transport.clone(), self.client.seen.clone(), self.id);
        let latest = move || Memo { incarnation: transport.latest_incarnation(me), seen: *seen.borrow() };
        if let Err(error) = file.write(latest).await {
            tracing::debug!("the memo for this node's next start could not be written: {error}");
        }
    }

    /// Takes note of where a starting process of `node` is, unless another has a better claim to be that node.
    pub async fn admit(&self, node: NodeId, address: SocketAddr, incarnation: Option<Incarnation>) -> Result<()> {
        if incarnation.is_none()
            && let Some(running) = self.running_elsewhere(node, address).await
        {
            if node != self.id {
                self.directory.hear_greeting(node, running);
            }
            self.outsiders.lock().insert(address);
            let message = format!("this directory is a copy of that of node {node}, which is running at {running}");
            return Err(Error::new(SqlState::OBJECT_IN_USE, message).with_hint(CLONE_HINT));
        }
        if node != self.id && incarnation.is_none_or(|own| own >= self.transport.latest_incarnation(node)) {
            self.directory.hear_greeting(node, address);
        }
        Ok(())
    }

    async fn running_elsewhere(&self, node: NodeId, not_at: SocketAddr) -> Option<SocketAddr> {
        let probe = async |address| {
            let other = timeout(timeouts::EARLIER_PROCESS_ANSWER, self.who_is_at(address)).await.ok()??;
            let is_latest = other.incarnation? >= self.transport.latest_incarnation(node);
            (other.badge.node == node && is_latest).then_some(address)
        };
        let addresses = self.directory.addresses_of(node).into_iter().filter(|&address| address != not_at);
        join_all(addresses.map(probe)).await.into_iter().flatten().next()
    }

    /// A clone that greeted during a partition, and then gave up, must not keep the node's traffic.
    pub async fn forget_greetings(&self) -> Infallible {
        loop {
            sleep(timeouts::GREETING_LASTS / 2).await;
            self.directory.forget_greetings_older_than(timeouts::GREETING_LASTS);
        }
    }
}
