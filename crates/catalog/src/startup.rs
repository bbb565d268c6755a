//! A node's start: it answers calls, enters the cluster, catches up, and starts the catalog's tasks.

use std::{
    convert::Infallible,
    path::PathBuf,
    sync::{Arc, Weak},
    time::Duration,
};

use catalog_copy::{
    Snapshot,
    identity::Identity,
    memo::Memos,
    node::{CatalogNode, Setup},
};
use catalog_state::{Limits, MemberState, member::Profile};
use catalog_voter::Membership;
use memory::TheNode;
use model::{Error, Result, SqlState};
use tokio::{
    sync::{Semaphore, watch},
    time::timeout,
};
use tokio_util::sync::CancellationToken;
use transport::Service;

use crate::{
    admission,
    config::{Config, Start},
    host::Host,
    request_limiter::RequestLimiter,
};

/// A node that should vote waits at most this long until it can, and then serves queries all the same, unless there is only one voter.
const MEMBERSHIP_TIMEOUT: Duration = Duration::from_secs(10);

impl Host {
    /// Runs on the transport's runtime. Everything that it starts ends when `closed` is cancelled.
    pub async fn start(
        config: Config,
        limits: &'static Limits,
        sync_delay: Duration,
        closed: CancellationToken,
    ) -> Result<Arc<Self>> {
        let Config { dir, segments_dir, transport, start, name, address, sql_address, domain, tickets } = config;
        let profile = Profile { name, address, sql_address, domain };
        let (identity, badge) = admission::identify(&dir, &transport, &start, &profile).await?;
        transport.set_lineage(badge.cluster, identity.lineage.clone());
        let (seeds, memos) = (start.seeds().to_vec(), Memos::new(&dir, segments_dir.as_deref(), badge));
        let membership = Membership::new(dir.clone(), transport.clone(), tickets, sync_delay);
        let setup = Setup { dir: dir.clone(), badge, profile, seeds, limits, memos, transport, closed };
        let node = Arc::new(CatalogNode::new(setup, &identity));
        let host = Arc::new(Self {
            node: node.clone(),
            membership,
            request_limiter: RequestLimiter::new(),
            predecessors: identity.predecessors.clone(),
            is_founding: watch::Sender::new(identity.founding),
            is_alone: matches!(start, Start::Alone),
            found_voter_files: catalog_voter::has_files(&dir)?,
            identity_turn: Semaphore::new(1),
            witness: Default::default(),
        });
        let memo = node.memos.read()?;
        node.transport.fence(node.id, memo.incarnation);
        node.client.seen.send_replace(memo.seen);
        tokio::select! {
            biased;
            reason = host.until_ended() => return Err(reason),
            entered = host.enter(identity, dir) => entered?,
        }
        Ok(host)
    }

    async fn enter(self: &Arc<Self>, mut identity: Identity, dir: PathBuf) -> Result<()> {
        self.serve();
        // This comes first, so that a voter whose disk is older than the present voters hears of them in time, and a
        // clone of a running node is turned away before it has made a connection in that node's name.
        self.node.greet(&self.node.seeds, self.node.seeds.len()).await?;
        self.node.transport.identify(self.node.cluster, self.node.id);

        // A disk from the time of the founding may be an old copy, of a cluster that the seeds are in.
        let (this, founding) = (self.clone(), identity.founding && self.node.other_seeds().next().is_none());
        memory::spawn(TheNode, async move {
            tokio::select! {
                () = this.node.closed.cancelled() => this.membership.leave().await,
                never = this.membership.run(&this.node, founding) => match never {},
                never = this.node.follower.run(&this.node.client, &this.node.directory) => match never {},
            }
        });
        self.report(&identity, &self.node.seeds).await?;
        self.node.directory.distrust_hearsay();
        self.node.directory.follow(&self.node.follower.latest());
        // The identity may name a join that an operator has given up since, and that id will be given again. That
        // happens as soon as no voter tells of the join, so it must first be gone from the disk.
        let lineage = self.node.follower.latest().lineage().clone();
        if identity.lineage.is_ahead_of(&lineage) {
            identity.lineage = lineage.clone();
            identity.save(&dir)?;
        }
        self.node.transport.set_lineage(self.node.cluster, lineage);
        if std::mem::take(&mut identity.founding) {
            identity.save(&dir)?;
            self.is_founding.send_replace(false);
        }

        let this = self.clone();
        memory::spawn(
            TheNode,
            self.node.closed.clone().run_until_cancelled_owned(async move {
                tokio::join!(
                    this.node.renew_leases(),
                    this.node.watch_neighbour(),
                    this.node.send_evidence(),
                    this.node.forget_greetings(),
                    this.node.look_for_voters(),
                    this.node.check_history(),
                    this.membership.stand_by(&this.node),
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
        let snapshot = self.node.follower.latest();
        matches!(snapshot.voters()[..], [voter] if voter != self.node.id)
            && snapshot.member(self.node.id).is_some_and(|me| me.state == MemberState::Active)
    }

    async fn save_voters(&self, mut identity: Identity, dir: PathBuf) -> Infallible {
        let mut changes = self.node.follower.changes();
        loop {
            let voters = self.node.directory.voter_addresses(false);
            let (latest, mut drained) = (self.node.follower.latest(), identity.drained.clone());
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
            let lineage = self.node.transport.lineage();
            if (&voters, &drained, &lineage) != (&identity.voters, &identity.drained, &identity.lineage)
                && let Ok(_turn) = self.identity_turn.acquire().await
            {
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
        let mut changes = self.node.follower.changes();
        let has_old_vote = |snapshot: &Snapshot| {
            let mut voters = snapshot.voters().iter().filter_map(|&voter| snapshot.member(voter));
            voters.any(|voter| voter.id != self.node.id && voter.address == self.node.profile.address)
        };
        while has_old_vote(&self.node.follower.latest()) {
            let _ = changes.changed().await;
        }
        loop {
            let snapshot = self.node.follower.latest();
            if snapshot.voters().contains(&self.node.id) {
                return self.membership.await_version(snapshot.version()).await;
            }
            let is_active = snapshot.member(self.node.id).is_some_and(|me| me.state == MemberState::Active);
            if !is_active || snapshot.voters().len() >= placement::MAX_VOTERS {
                return;
            }
            let _ = changes.changed().await;
        }
    }

    /// The handlers hold the host weakly, since the host holds the transport that holds them.
    fn serve(self: &Arc<Self>) {
        let host = Arc::downgrade(self);
        self.node.transport.serve_calls(Service::Heartbeat, move |from, request| {
            while_open(host.clone(), async move |host| Ok(host.answer(from, request).await))
        });
        let host = Arc::downgrade(self);
        self.node.transport.serve(Service::Catalog, move |from, channel| {
            let served = while_open(host.clone(), async move |host| host.serve_call(from, channel).await);
            async { drop(served.await) }
        });
        let host = Arc::downgrade(self);
        self.node.transport.serve(Service::Raft, move |from, channel| {
            let served =
                while_open(host.clone(), async move |host| host.membership.serve(&host.node, from, channel).await);
            async { drop(served.await) }
        });
        let host = Arc::downgrade(self);
        self.node.transport.serve(Service::Tickets, move |from, channel| {
            let served = while_open(host.clone(), async move |host| match host.membership.voter() {
                Some(voter) => {
                    host.membership.check_caller(&host.node, from).await?;
                    voter.serve_claim(&host.node, from, channel).await
                }
                None => Ok(()),
            });
            async { drop(served.await) }
        });
        let host = Arc::downgrade(self);
        self.node.transport.serve_calls(Service::Join, move |_, knock| {
            while_open(host.clone(), async move |host| host.welcome(knock).await)
        });
    }
}

async fn while_open<T, F: Future<Output = Result<T>>>(
    host: Weak<Host>,
    work: impl FnOnce(Arc<Host>) -> F,
) -> Result<T> {
    let closed = || Error::new(SqlState::NODE_UNAVAILABLE, "the node is shutting down");
    let host = host.upgrade().ok_or_else(closed)?;
    // Each layer of async around an unboxed future would hold room for it again, for every call that waits.
    host.node.closed.clone().run_until_cancelled_owned(Box::pin(work(host))).await.ok_or_else(closed)?
}
