use std::{
    collections::BTreeSet,
    convert::Infallible,
    net::SocketAddr,
    path::PathBuf,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
};

use catalog_state::{Limits, member::Profile, state::feed::Update};
use health::{CoreTimes, MachineLoad};
use memory::TheNode;
use model::{ClusterVersion, Error, NodeId, Result, SqlState};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use transport::Transport;

use crate::{
    HistoryMark,
    client::Client,
    directory::Directory,
    follower::Follower,
    identity::{Badge, Identity},
    leases::Holdings,
    memo::Memos,
    mirror::Mirror,
    offer::Offer,
    protocol::{Answer, Pinned, Request},
    rounds::Rounds,
};

/// All that the catalog is on one node, but for its voter. Its tasks run on the transport's thread, so none waits behind a join.
pub struct CatalogNode {
    pub id: NodeId,
    pub cluster: u128,
    pub profile: Profile,
    pub limits: &'static Limits,
    /// The addresses that it was told to join.
    pub seeds: Vec<SocketAddr>,
    /// Addresses at which no voter can be: those of drained nodes, and of clones that were turned away.
    pub outsiders: Mutex<BTreeSet<SocketAddr>>,
    /// Another node has shown another digest, as is usual for a moment after an election.
    doubts_history: AtomicBool,
    pub memos: Memos,
    pub transport: Transport,
    pub directory: Arc<Directory>,
    pub client: Client,
    pub follower: Follower,
    pub holdings: Mutex<Holdings>,
    /// Tickets that came with pins and are in use, or were just asked for.
    pub loans: AtomicUsize,
    pub pins_of_statements: Rounds<Result<Pinned>>,
    /// Those whose statements get no thread on this node, and so can neither use a ticket nor give it back.
    pub held_up_users: tokio::sync::watch::Sender<std::collections::BTreeSet<String>>,
    pub closed: CancellationToken,
    /// Unset where the system does not tell how busy the cores are.
    pub core_gauge: OnceLock<CoreGauge>,
    /// As of the last pin, unless no machine was too busy then.
    machine_loads: Mutex<Option<(Instant, Arc<[MachineLoad]>)>>,
}

pub type CoreGauge = Box<dyn Fn() -> Option<CoreTimes> + Send + Sync>;

/// What a `CatalogNode` is made from. The fields mean what they do there.
pub struct Setup {
    /// For the copy of the catalog, should it outgrow its memory.
    pub dir: PathBuf,
    pub badge: Badge,
    pub profile: Profile,
    pub seeds: Vec<SocketAddr>,
    pub limits: &'static Limits,
    pub memos: Memos,
    pub transport: Transport,
    pub closed: CancellationToken,
}

impl CatalogNode {
    pub fn new(setup: Setup, identity: &Identity) -> Self {
        let Setup { dir, badge, profile, seeds, limits, memos, transport, closed } = setup;
        let directory = Arc::new(Directory::new(badge.node, transport.clone(), &identity.voters));
        directory.hear(badge.node, profile.address);
        Self {
            id: badge.node,
            cluster: badge.cluster,
            profile,
            limits,
            seeds,
            outsiders: Mutex::new(identity.drained.iter().copied().collect()),
            memos,
            doubts_history: AtomicBool::new(false),
            client: Client::new(badge.node, transport.clone(), directory.clone()),
            transport,
            directory,
            follower: Follower::new(Mirror::new(badge.node, dir, limits)),
            holdings: Mutex::default(),
            pins_of_statements: Rounds::default(),
            loans: AtomicUsize::new(0),
            held_up_users: Default::default(),
            closed,
            core_gauge: OnceLock::new(),
            machine_loads: Mutex::default(),
        }
    }

    pub fn other_seeds(&self) -> impl Iterator<Item = SocketAddr> {
        self.seeds.iter().copied().filter(|&seed| seed != self.profile.address)
    }

    pub fn knows_no_peer(&self) -> bool {
        self.other_seeds().next().is_none() && self.directory.voters().iter().all(|&voter| voter == self.id)
    }

    pub fn halt(&self, reason: Error) -> Error {
        self.client.halt(reason)
    }

    pub async fn insist<T: DeserializeOwned>(&self, request: Request) -> Result<T> {
        loop {
            match self.client.ask(request.clone()).await {
                Err(error) if error.state == SqlState::NODE_UNAVAILABLE => {
                    tracing::warn!("waiting for a majority of the catalog's voters")
                }
                outcome => return outcome,
            }
        }
    }

    /// The one call for a snapshot that these statements share. It has no deadline.
    pub async fn pin_for(&self, statements: usize) -> Result<Pinned> {
        let loans_in_use = self.loans.load(Ordering::Relaxed).saturating_sub(statements);
        let position = self.follower.position_for_pin();
        let (pinned, update): (Pinned, Option<Update>) = match position.clone() {
            position if self.follower.latest().cluster_version() >= ClusterVersion::V10 => {
                let request = Request::PinWithLoads { statements, loans_in_use, position };
                let (pinned, update, loads): (_, _, Vec<_>) = self.client.keep_asking(request).await?;
                *self.machine_loads.lock() = (!loads.is_empty()).then(|| (Instant::now(), loads.into()));
                (pinned, update)
            }
            Some(position) => {
                self.client.keep_asking(Request::PinAndPull { statements, loans_in_use, position }).await?
            }
            None => (self.client.keep_asking(Request::Pin { statements, loans_in_use }).await?, None),
        };
        if let Some((position, update)) = position.zip(update) {
            self.follower.offer(Offer { position, update, mark: pinned.mark });
            // The follower runs on this thread. If it goes first, the statements are woken once and not twice.
            tokio::task::yield_now().await;
        }
        Ok(pinned)
    }

    /// None unless some machine has lately been too busy.
    pub fn machine_loads(&self) -> Option<Arc<[MachineLoad]>> {
        self.machine_loads.lock().clone().filter(|(heard, _)| heard.elapsed() < timeouts::LOADS_LAST).map(|it| it.1)
    }

    /// Sends a request whose loss does no harm.
    pub fn tell(self: &Arc<Self>, request: Request) {
        let this = self.clone();
        let told = async move { this.client.ask::<()>(request).await };
        memory::spawn_on(&self.transport.io_runtime(), TheNode, self.closed.clone().run_until_cancelled_owned(told));
    }

    /// Whether the other node answered.
    pub async fn compare_with(&self, other: NodeId) -> bool {
        let request = Request::Compare(self.follower.version(), self.profile.address);
        let answer = self.transport.call(other, request.service(), &request).await;
        let Ok(Answer::Done(answer)) = answer else { return false };
        let Ok((version, theirs)) = model::decode::<(_, HistoryMark)>(&answer) else { return false };
        self.follower.announce(version);
        if theirs.digest != self.client.seen.borrow().digest {
            self.doubts_history.store(true, Ordering::Relaxed);
        }
        true
    }

    /// An idle node asks the leader nothing, and so would never find that it has another history.
    pub async fn check_history(&self) -> Infallible {
        loop {
            sleep(timeouts::LOOK_FOR_VOTERS_AFTER).await;
            if self.doubts_history.swap(false, Ordering::Relaxed) {
                let _ = self.client.ask::<bool>(Request::Contains(HistoryMark::default())).await;
            }
        }
    }

    pub async fn renew_leases(&self) -> Infallible {
        loop {
            sleep(timeouts::RENEW_LEASE_EVERY).await;
            let version = self.follower.latest().cluster_version();
            let renewal = self.holdings.lock().renewal(version);
            if let Some(renewal) = renewal
                && let Err(error) = self.client.ask::<()>(renewal).await
            {
                tracing::warn!("the leases of running statements could not be renewed: {error}");
            }
        }
    }
}
