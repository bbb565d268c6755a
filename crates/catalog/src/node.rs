use std::{
    collections::BTreeSet,
    convert::Infallible,
    net::SocketAddr,
    path::PathBuf,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::Duration,
};

use health::Monitor;
use memory::TheNode;
use model::{Error, NodeId, Result, SqlState, Version};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;
use transport::{Channel, Service, Transport};

use crate::{
    Config, HistoryMark, MemberState, Snapshot, TicketLimits, admission,
    client::Client,
    directory::Directory,
    follower::Follower,
    holdings::Holdings,
    identity::Identity,
    member::Profile,
    memo::Memos,
    mirror::Mirror,
    protocol::{Answer, Request},
    request_limiter::RequestLimiter,
    voter::Membership,
    watch::BALLAST_BYTES,
};

/// A node that should vote waits at most this long until it can, and then serves queries all the same, unless there is only one voter.
const MEMBERSHIP_TIMEOUT: Duration = Duration::from_secs(10);

/// All that the catalog is on one node. Its tasks run on the transport's thread, so none waits behind a join.
pub struct CatalogNode {
    pub id: NodeId,
    pub cluster: u128,
    pub profile: Profile,
    /// As in its `Identity`.
    pub predecessors: Vec<NodeId>,
    /// The addresses that it was told to join.
    pub seeds: Vec<SocketAddr>,
    /// Addresses at which no voter can be: those of drained nodes, and of clones that were turned away.
    pub outsiders: Mutex<BTreeSet<SocketAddr>>,
    /// Until the identity on the disk says that the cluster is founded, the next start could found it again.
    pub is_founding: watch::Sender<bool>,
    /// Another node has shown another digest, as is usual for a moment after an election.
    doubts_history: AtomicBool,
    pub memos: Memos,
    pub transport: Transport,
    pub directory: Arc<Directory>,
    pub client: Client,
    pub follower: Follower,
    pub membership: Membership,
    request_limiter: RequestLimiter,
    pub holdings: Mutex<Holdings>,
    pub tickets: TicketLimits,
    /// Tickets that came with pins and are in use, or were just asked for.
    pub loans: AtomicUsize,
    /// Those whose statements get no thread on this node, and so can neither use a ticket nor give it back.
    pub held_up_users: tokio::sync::watch::Sender<std::collections::BTreeSet<String>>,
    pub closed: CancellationToken,
}

impl CatalogNode {
    /// Runs on the transport's runtime. Everything that it starts ends when `closed` is cancelled.
    pub async fn start(config: Config, closed: CancellationToken) -> Result<Arc<Self>> {
        let Config { dir, segments_dir, transport, start, name, address, sql_address, domain, tickets } = config;
        let profile = Profile { name, address, sql_address, domain };
        let (identity, badge) = admission::identify(&dir, &transport, &start, &profile).await?;
        transport.set_lineage(badge.cluster, identity.lineage.clone());
        let directory = Arc::new(Directory::new(badge.node, transport.clone(), &identity.voters));
        directory.hear(badge.node, address);
        let node = Arc::new(Self {
            id: badge.node,
            cluster: badge.cluster,
            profile,
            predecessors: identity.predecessors.clone(),
            seeds: start.seeds().to_vec(),
            outsiders: Mutex::new(identity.drained.iter().copied().collect()),
            is_founding: watch::Sender::new(identity.founding),
            memos: Memos::new(&dir, segments_dir.as_deref(), badge),
            doubts_history: AtomicBool::new(false),
            client: Client::new(badge.node, transport.clone(), directory.clone()),
            membership: Membership::new(dir.clone(), transport.clone()),
            transport,
            directory,
            follower: Follower::new(Mirror::new(badge.node, dir.clone())),
            request_limiter: RequestLimiter::new(),
            holdings: Mutex::default(),
            tickets,
            loans: AtomicUsize::new(0),
            held_up_users: Default::default(),
            closed,
        });
        let memo = node.memos.read()?;
        node.transport.fence(node.id, memo.incarnation);
        node.client.seen.send_replace(memo.seen);
        tokio::select! {
            biased;
            reason = node.until_ended() => return Err(reason),
            entered = node.enter(identity, dir) => entered?,
        }
        Ok(node)
    }

    async fn enter(self: &Arc<Self>, mut identity: Identity, dir: PathBuf) -> Result<()> {
        self.serve();
        // This comes first, so that a voter whose disk is older than the present voters hears of them in time, and a
        // clone of a running node is turned away before it has made a connection in that node's name.
        self.greet(&self.seeds, self.seeds.len()).await?;
        self.transport.identify(self.cluster, self.id);

        // A disk from the time of the founding may be an old copy, of a cluster that the seeds are in.
        let (this, founding) = (self.clone(), identity.founding && self.other_seeds().next().is_none());
        memory::spawn(TheNode, async move {
            tokio::select! {
                () = this.closed.cancelled() => this.membership.leave().await,
                never = this.membership.run(&this, founding) => match never {},
                never = this.follower.run(&this.client, &this.directory) => match never {},
            }
        });
        self.report(&identity, &self.seeds).await?;
        self.directory.distrust_hearsay();
        self.directory.follow(&self.follower.latest());
        // The identity may name a join that an operator has given up since, and that id will be given again. That
        // happens as soon as no voter tells of the join, so it must first be gone from the disk.
        let lineage = self.follower.latest().lineage().clone();
        if identity.lineage.is_ahead_of(&lineage) {
            identity.lineage = lineage.clone();
            identity.save(&dir)?;
        }
        self.transport.set_lineage(self.cluster, lineage);
        if std::mem::take(&mut identity.founding) {
            identity.save(&dir)?;
            self.is_founding.send_replace(false);
        }

        let this = self.clone();
        memory::spawn(
            TheNode,
            self.closed.clone().run_until_cancelled_owned(async move {
                tokio::join!(
                    this.renew_leases(),
                    this.watch_neighbour(),
                    this.send_evidence(),
                    this.forget_greetings(),
                    this.look_for_voters(),
                    this.check_history(),
                    this.stay_a_member(identity.token),
                    this.save_voters(identity, dir)
                )
            }),
        );
        while timeout(MEMBERSHIP_TIMEOUT, self.await_membership()).await.is_err() && self.is_due_the_second_vote() {
            tracing::warn!("this node waits for its vote, since the catalog is on one disk until then");
        }
        Ok(())
    }

    /// A lone voter confirms commits by itself, and an old copy of its disk loses them. That must end before another node is up.
    fn is_due_the_second_vote(&self) -> bool {
        let snapshot = self.follower.latest();
        matches!(snapshot.voters()[..], [voter] if voter != self.id)
            && snapshot.member(self.id).is_some_and(|me| me.state == MemberState::Active)
    }

    pub fn other_seeds(&self) -> impl Iterator<Item = SocketAddr> {
        self.seeds.iter().copied().filter(|&seed| seed != self.profile.address)
    }

    pub fn knows_no_peer(&self) -> bool {
        self.other_seeds().next().is_none() && self.directory.voters().iter().all(|&voter| voter == self.id)
    }

    /// Whether this node was told of no peers, has yet to start its voter, and does not know the caller. Then its disk may
    /// be from before the others joined, and only their calls can tell it of them.
    pub fn is_starting_without(&self, caller: NodeId) -> bool {
        self.other_seeds().next().is_none()
            && self.follower.version() == Version(0)
            && self.membership.voter().is_none()
            && self.directory.addresses_of(caller).is_empty()
    }

    pub fn halt(&self, reason: Error) -> Error {
        self.client.halt(reason)
    }

    /// The handlers hold the node weakly, since the node holds the transport that holds them.
    fn serve(self: &Arc<Self>) {
        let node = Arc::downgrade(self);
        self.transport.serve_calls(Service::Heartbeat, move |from, request| {
            while_open(node.clone(), async move |node| Ok(node.answer(from, request).await))
        });
        let node = Arc::downgrade(self);
        self.transport.serve(Service::Catalog, move |from, channel| {
            let served = while_open(node.clone(), async move |node| node.serve_call(from, channel).await);
            async { drop(served.await) }
        });
        let node = Arc::downgrade(self);
        self.transport.serve(Service::Raft, move |from, channel| {
            let served = while_open(node.clone(), async move |node| node.membership.serve(&node, from, channel).await);
            async { drop(served.await) }
        });
        let node = Arc::downgrade(self);
        self.transport.serve(Service::Tickets, move |from, channel| {
            let served = while_open(node.clone(), async move |node| match node.membership.voter() {
                Some(voter) => {
                    node.membership.check_caller(&node, from).await?;
                    voter.serve_claim(&node, from, channel).await
                }
                None => Ok(()),
            });
            async { drop(served.await) }
        });
        let node = Arc::downgrade(self);
        self.transport.serve_calls(Service::Join, move |_, knock| {
            while_open(node.clone(), async move |node| node.welcome(knock).await)
        });
    }

    async fn serve_call(&self, from: NodeId, channel: Channel) -> Result<()> {
        let (sender, mut receiver) = channel.split();
        let Some(first) = receiver.recv().await? else { return Ok(()) };
        let reach = |version| async move {
            let Some(voter) = self.membership.voter() else { return true };
            voter.reach(version).await.is_some()
        };
        let answer = |request| async move { Ok(Box::pin(self.answer(from, request)).await) };
        sender.send_last(self.request_limiter.serve(first, receiver.recv(), reach, answer).await).await
    }

    async fn answer(&self, from: NodeId, request: Request) -> Answer {
        if self.membership.check_caller(self, from).await.is_err() {
            return Answer::AskAnother { leader: None };
        }
        match (request, self.membership.voter()) {
            (Request::Compare(version, address), _) => {
                if self.is_starting_without(from) {
                    Box::pin(self.presence_at(address)).await;
                }
                self.follower.announce(version);
                Answer::done(&(self.follower.version(), *self.client.seen.borrow()))
            }
            (Request::Bulletin(bulletin), _) => {
                self.transport.health().update(|monitor| monitor.hear(self.id, bulletin));
                Answer::done(&())
            }
            (Request::Vitals, _) => Answer::done(&self.transport.health().read(Monitor::vitals)),
            (Request::TimeLink(from), _) => Answer::of(self.time_link(from).await),
            (Request::Ballast, _) => Answer::Done(vec![0; BALLAST_BYTES].into()),
            (request, Some(voter)) => voter.answer(from, request).await,
            (_, None) => Answer::AskAnother { leader: self.client.leader() },
        }
    }

    /// Waits until the feed is complete through `version`, unless this node has stopped making progress.
    pub async fn reach(&self, version: Version) -> Result<()> {
        tokio::select! {
            biased;
            reached = self.follower.reach(version) => reached,
            error = self.until_unfit(timeouts::UNWELL_GIVES_UP_AFTER, |_| true) => Err(error),
        }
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
    async fn check_history(&self) -> Infallible {
        loop {
            sleep(timeouts::LOOK_FOR_VOTERS_AFTER).await;
            if self.doubts_history.swap(false, Ordering::Relaxed) {
                let _ = self.client.ask::<bool>(Request::Contains(HistoryMark::default())).await;
            }
        }
    }

    async fn renew_leases(&self) -> Infallible {
        loop {
            sleep(timeouts::RENEW_LEASE_EVERY).await;
            let renewal = self.holdings.lock().renewal();
            if let Some(renewal) = renewal
                && let Err(error) = self.client.ask::<()>(renewal).await
            {
                tracing::warn!("the leases of running statements could not be renewed: {error}");
            }
        }
    }

    async fn save_voters(&self, mut identity: Identity, dir: PathBuf) -> Infallible {
        let mut changes = self.follower.changes();
        loop {
            let voters = self.directory.voter_addresses(false);
            let (latest, mut drained) = (self.follower.latest(), identity.drained.clone());
            for member in latest.members() {
                match member.state {
                    MemberState::Active => drained.retain(|&address| address != member.address),
                    MemberState::Draining | MemberState::Drained if !drained.contains(&member.address) => {
                        drained.push(member.address)
                    }
                    _ => {}
                }
            }
            drop(latest);
            let lineage = self.transport.lineage();
            if (&voters, &drained, &lineage) != (&identity.voters, &identity.drained, &identity.lineage) {
                let (changed, dir) = (Identity { voters, drained, lineage, ..identity.clone() }, dir.clone());
                match memory::spawn_blocking(TheNode, move || changed.save(&dir).map(|()| changed)).await {
                    Ok(Ok(saved)) => identity = saved,
                    failed => tracing::warn!("the voters' addresses could not be saved: {failed:?}"),
                }
            }
            let _ = changes.changed().await;
        }
    }

    /// Whoever sees this node up may stop the next. So it first takes its vote, if it is due one, and catches up.
    /// If its disk was emptied, the voter that it used to be must be gone too, or the next would make two empty ones.
    async fn await_membership(&self) {
        let mut changes = self.follower.changes();
        let has_old_vote = |snapshot: &Snapshot| {
            let mut voters = snapshot.voters().iter().filter_map(|&voter| snapshot.member(voter));
            voters.any(|voter| voter.id != self.id && voter.address == self.profile.address)
        };
        while has_old_vote(&self.follower.latest()) {
            let _ = changes.changed().await;
        }
        loop {
            let snapshot = self.follower.latest();
            if snapshot.voters().contains(&self.id) {
                return self.membership.await_version(snapshot.version()).await;
            }
            let is_active = snapshot.member(self.id).is_some_and(|me| me.state == MemberState::Active);
            if !is_active || snapshot.voters().len() >= placement::MAX_VOTERS {
                return;
            }
            let _ = changes.changed().await;
        }
    }
}

async fn while_open<T, F: Future<Output = Result<T>>>(
    node: Weak<CatalogNode>,
    work: impl FnOnce(Arc<CatalogNode>) -> F,
) -> Result<T> {
    let closed = || Error::new(SqlState::NODE_UNAVAILABLE, "the node is shutting down");
    let node = node.upgrade().ok_or_else(closed)?;
    // Each layer of async around an unboxed future would hold room for it again, for every call that waits.
    node.closed.clone().run_until_cancelled_owned(Box::pin(work(node))).await.ok_or_else(closed)?
}
