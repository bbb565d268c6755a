use std::{
    convert::Infallible,
    future::pending,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use catalog_copy::{
    node::CatalogNode,
    protocol::{Answer, Request},
    watch::BALLAST_BYTES,
};
use catalog_voter::Membership;
use futures::stream;
use health::{Evidence, Monitor};
use model::{ClusterVersion, NodeId, Result};
use timeouts::{NOTICE_EVERY, NOTICE_TIMEOUT, PROGRESS_SIGN_EVERY};
use tokio::{
    sync::{Semaphore, watch},
    time::{sleep, timeout},
};
use transport::Channel;

use crate::request_limiter::RequestLimiter;

/// A node's copy of the catalog together with its voter, for the work that needs both.
pub struct Host {
    pub node: Arc<CatalogNode>,
    pub membership: Membership,
    pub request_limiter: RequestLimiter,
    /// As in its `Identity`.
    pub predecessors: Vec<NodeId>,
    /// Until the identity on the disk says that the cluster is founded, the next start could found it again.
    pub is_founding: watch::Sender<bool>,
    /// It was started as a cluster of one, so that no copy of its disk can be from before others joined.
    pub is_alone: bool,
    /// When this process started.
    pub found_voter_files: bool,
    /// Has one permit, for saving the identity of a running node.
    pub identity_turn: Semaphore,
    pub witness: OnceLock<Witness>,
}

/// It is given the name of an admin whom a holder of the secret appoints. If it fails, the appointment does.
pub type Witness = Box<dyn Fn(String) -> futures::future::BoxFuture<'static, Result<()>> + Send + Sync>;

impl Host {
    pub async fn serve_call(&self, from: NodeId, channel: Channel) -> Result<()> {
        let (mut sender, mut receiver) = channel.split();
        let Some(first) = receiver.recv().await? else { return Ok(()) };
        let reach = |version| async move {
            let Some(voter) = self.membership.voter() else { return true };
            voter.reach(version).await.is_some()
        };
        let answer = |request| async move { Ok(Box::pin(self.answer(from, request)).await) };
        let signs = stream::unfold(&mut sender, |sender| {
            Box::pin(async move {
                sleep(PROGRESS_SIGN_EVERY).await;
                let is_understood = self.node.follower.latest().cluster_version() >= ClusterVersion::V5;
                let Some(voter) = self.membership.voter().filter(|_| is_understood) else { return pending().await };
                voter.until_log_advances().await;
                sender.send(Bytes::new()).await.ok().map(|()| ((), sender))
            })
        });
        let answer = self.request_limiter.serve(first, receiver.recv(), reach, answer, signs).await;
        sender.send_last(answer).await
    }

    pub async fn answer(&self, from: NodeId, request: Request) -> Answer {
        if self.membership.check_caller(&self.node, from).await.is_err() {
            return Answer::AskAnother { leader: None };
        }
        match (request, self.membership.voter()) {
            (Request::Compare(version, address), _) => {
                // A node that has gone over to a recovered catalog knows of no voter.
                if self.membership.is_starting_without(&self.node, from) || self.node.directory.voters().is_empty() {
                    Box::pin(self.node.presence_at(address)).await;
                }
                self.node.follower.announce(version);
                Answer::done(&(self.node.follower.version(), *self.node.client.seen.borrow()))
            }
            (Request::Bulletin(bulletin), _) => {
                self.node.transport.health().update(|monitor| monitor.hear_from(self.node.id, from, bulletin));
                Answer::done(&())
            }
            (Request::Returned(nodes), _) => {
                self.node.transport.welcome_back(&nodes);
                Answer::done(&())
            }
            (Request::Leaving(queries), _) => {
                self.node.transport.health().update(|monitor| monitor.peer_is_stopping(from, queries));
                Answer::done(&())
            }
            (Request::Vitals, _) => Answer::done(&self.node.transport.health().read(Monitor::vitals)),
            (Request::CoreTimes, _) => Answer::done(&self.node.core_gauge.get().and_then(|gauge| gauge())),
            (Request::TimeLink(from), _) => Answer::of(self.node.time_link(from).await),
            (Request::CopyThrough(index), _) => Answer::of(self.membership.copy_through(from, index).await),
            (Request::Ballast, _) => Answer::Done(vec![0; BALLAST_BYTES].into()),
            (request, Some(voter)) => voter.answer(&self.node, from, request).await,
            (_, None) => Answer::AskAnother { leader: self.node.client.leader() },
        }
    }

    /// Nothing's safety rests on this: if it fails, the stop costs what a crash does.
    pub async fn give_notice(&self) {
        if let Some(voter) = self.membership.voter().filter(|voter| voter.is_leader()) {
            let _ = timeout(NOTICE_TIMEOUT, voter.hand_over(&self.node)).await;
        }
        self.node.testify(vec![Evidence::Stopping], NOTICE_TIMEOUT).await;
    }

    pub async fn repeat_notice(&self) -> Infallible {
        loop {
            sleep(NOTICE_EVERY).await;
            self.give_notice().await;
        }
    }
}
