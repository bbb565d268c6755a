use std::{convert::Infallible, sync::Arc, time::Duration};

use catalog_copy::{
    HistoryMark, Needed, Snapshot,
    claim::Class,
    client::no_majority,
    node::CatalogNode,
    protocol::{Pinned, Request, Writes},
};
use catalog_state::{
    Change, Deletions, IntentId, Limits, Progress, Replication, Segment, SegmentId, Step,
    segment::ManifestId,
    state::{
        Command,
        intents::leaves_intent_open,
        objects::{self, ObjectKey},
        parts,
        readable::Readable,
        rows::Rows,
    },
};
use futures::{
    StreamExt, TryFutureExt, TryStreamExt,
    stream::{self, BoxStream},
};
use health::Evidence;
use memory::TheNode;
use model::{ClusterVersion, Error, NodeId, Result, ShardId, SqlState, Table, TableId, Version};
use timeouts::Deadline;
use tokio::sync::{Semaphore, watch};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::{
    Claim, Intent, Pin,
    backlog::Backlog,
    config::Config,
    host::Host,
    spare_intents::SpareIntents,
    ticket::{CREDIT_FOR_WRITERS, Loan, Ticket, tickets_on_credit},
};

/// A node's handle on the catalog. A call that needs the voters fails when the caller's `Deadline` passes.
#[derive(Clone)]
pub struct Catalog {
    pub(crate) node: Arc<CatalogNode>,
    pub(crate) host: Arc<Host>,
    spare_intents: Arc<SpareIntents>,
    /// Each `ticket_on_credit` holds one of these.
    credits: Arc<Semaphore>,
    backlog: Arc<Backlog>,
    pub(crate) keeps_history: Arc<std::sync::atomic::AtomicBool>,
    _closes_with_the_last_handle: Arc<DropGuard>,
}

impl Catalog {
    /// Returns once the node has caught up. That waits for a majority of the voters, so start nodes side by side.
    pub async fn open(config: Config) -> Result<Self> {
        Self::open_with(config, Limits::REAL, Duration::ZERO).await
    }

    /// `sync_delay` is as for `Membership::new`.
    pub(crate) async fn open_with(config: Config, limits: &'static Limits, sync_delay: Duration) -> Result<Self> {
        let closed = CancellationToken::new();
        let guard = closed.clone().drop_guard();
        let (transport, credits) = (config.transport.clone(), tickets_on_credit(config.tickets));
        let started = memory::spawn_on(
            &transport.io_runtime(),
            TheNode,
            closed.clone().run_until_cancelled_owned(Host::start(config, limits, sync_delay, closed)),
        );
        let host = started.await.map_err(Error::internal)?.expect("only this function can cancel it")?;
        let node = host.node.clone();
        // Not on the catalog's own threads, which a disk that hangs must leave free for the feed.
        memory::spawn(TheNode, node.closed.clone().run_until_cancelled_owned(node.clone().keep_memos()));
        Ok(Self {
            node,
            host,
            spare_intents: Arc::default(),
            credits: Arc::new(Semaphore::new(credits)),
            backlog: Arc::default(),
            keeps_history: Arc::default(),
            _closes_with_the_last_handle: Arc::new(guard),
        })
    }

    /// Waits until this process must end: a later one has taken its place, or it has met another history of the catalog,
    /// or its voter's file is not one that it can go on with, or the catalog has been recovered.
    pub async fn fenced(&self) -> Error {
        self.host.until_ended().await
    }

    /// Stops answering and voting. Nothing is lost if the process ends without this.
    pub async fn close(&self) {
        self.node.closed.cancel();
        self.host.membership.leave().await;
    }

    /// Until this, or for ten seconds, pins list a node that has just opened its catalog as slow.
    pub async fn say_serving(&self) {
        self.node.say_serving().await;
    }

    /// Has pins list this node as slow for the next few seconds, since it lacks files.
    pub async fn say_behind(&self) {
        self.node.testify(vec![Evidence::Behind], timeouts::NOTICE_TIMEOUT).await;
    }

    /// Hands over the leadership, if this node has it, and has later pins list this node as slow. It gives up within
    /// two seconds.
    pub async fn give_notice(&self) {
        self.host.give_notice().await;
    }

    /// Brings the voter's state on the disk up to date, so that its next start has little to replay. Nothing is lost without it.
    pub async fn checkpoint(&self) {
        if let Some(voter) = self.host.membership.voter() {
            let _ = voter.checkpoint().await;
        }
    }

    /// Keeps the notice in force.
    pub async fn repeat_notice(&self) -> Infallible {
        self.host.repeat_notice().await
    }

    /// Only the first call counts.
    pub fn witness_appointments(&self, witness: crate::host::Witness) {
        self.host.witness.get_or_init(|| witness);
    }

    pub fn me(&self) -> NodeId {
        self.node.id
    }

    /// Random, and known to the cluster's nodes alone.
    pub fn cluster(&self) -> u128 {
        self.node.cluster
    }

    /// For work that one node should do at a time. Two may believe it for a while, so nothing's safety may rest on it.
    pub fn is_leader(&self) -> bool {
        self.host.membership.voter().is_some_and(|voter| voter.is_leader() && !voter.has_lost_majority())
    }

    /// Only a voter can lead, so the other nodes need not keep asking `is_leader`.
    pub async fn until_voting(&self) {
        self.host.membership.await_voter().await
    }

    /// Since this node's voter last started. It is zero on a node that does not vote.
    pub fn longest_log_sync(&self) -> Duration {
        self.host.membership.voter().map_or(Duration::ZERO, |voter| voter.longest_log_sync())
    }

    /// One small round trip to the leader, which checks with a majority that it still leads, and writes nothing.
    pub async fn pin(&self) -> Result<Pin> {
        self.pin_at(self.node.client.ask(Request::Pin { statements: 0, loans_in_use: 0 }).await?).await
    }

    /// The same round trip also brings an admission ticket for a short statement, unless those are scarce.
    /// Statements that begin together share it.
    pub async fn pin_with_ticket(&self, user: &str) -> Result<(Pin, Option<Ticket>)> {
        let (loan, node, threads) = (Loan::new(self.node.clone()), self.node.clone(), self.node.transport.io_runtime());
        let call = move |statements| async move { node.pin_for(statements).await };
        let shared = self.node.client.wait_for(self.node.pins_of_statements.share(&threads, call)).await?;
        let (pinned, place) = shared.ok_or_else(no_majority)?;
        let pinned = pinned?;
        let ticket = (place < pinned.tickets_lent).then(|| loan.into_ticket(user));
        Ok((self.pin_at(pinned).await?, ticket))
    }

    /// Waits in the cluster's queue. Hold no other ticket meanwhile. `gives_way` promises to heed
    /// `Ticket::wanted_back`.
    pub async fn ticket(&self, claim: Claim) -> Result<Ticket> {
        let nodes = self.latest().members().len();
        let _place = self.backlog.pass(&claim, nodes).await;
        Ticket::wait_for(self.node.clone(), claim).await
    }

    /// A short ticket that the leader hears of only if it is kept for long. None while this node has its share of those.
    pub fn ticket_on_credit(&self, user: &str, is_writer: bool) -> Option<Ticket> {
        if !is_writer && self.credits.available_permits() <= CREDIT_FOR_WRITERS {
            return None;
        }
        Some(Ticket::borrowed(self.node.clone(), user, self.credits.clone().try_acquire_owned().ok()?))
    }

    /// A short ticket, even if all are taken.
    pub fn ticket_out_of_turn(&self, user: &str) -> Ticket {
        Ticket::kept(self.node.clone(), Claim::new(user, Class::Short, true), None)
    }

    /// While a user's statements get no thread on this node, their tickets and their places in the queue go to others.
    pub fn set_held_up(&self, user: &str, is_held_up: bool) {
        let change = |users: &mut std::collections::BTreeSet<_>| {
            if is_held_up { users.insert(user.into()) } else { users.remove(user) }
        };
        self.node.held_up_users.send_if_modified(change);
    }

    async fn pin_at(&self, Pinned { mark, verdicts, .. }: Pinned) -> Result<Pin> {
        Ok(Pin::new(self.node.clone(), self.at_in_history(mark.version, mark).await?, verdicts))
    }

    /// The latest version that this node has seen, for another node's `at_in_history`.
    pub fn history(&self) -> HistoryMark {
        *self.node.client.seen.borrow()
    }

    /// As `at`, for a version that another node has named, whose history is `theirs`. Just after an election, it may
    /// take the leader to say that both have the same.
    pub async fn at_in_history(&self, version: Version, theirs: HistoryMark) -> Result<Arc<Snapshot>> {
        let snapshot = self.at(version).await?;
        if theirs.digest != self.history().digest && !self.node.client.ask(Request::Contains(theirs)).await? {
            let message = format!("version {} is of another history of the catalog", theirs.version);
            return Err(Error::new(SqlState::DATA_CORRUPTED, message));
        }
        Ok(snapshot)
    }

    /// Exactly this version, or `SNAPSHOT_TOO_OLD`. It uses the network only if the feed has not come that far.
    pub async fn at(&self, version: Version) -> Result<Arc<Snapshot>> {
        self.node.reach(version).await?;
        let mirror = &self.node.follower.mirror;
        let read = {
            let mut mirror = mirror.lock();
            if !mirror.needs_store_for(version) {
                return mirror.at(version);
            }
            mirror.snapshot_maker(version)?
        };
        let snapshot = read();
        Ok(mirror.lock().keep(snapshot))
    }

    /// The latest that this node has, which may be stale. Queries use `pin`.
    pub fn latest(&self) -> Arc<Snapshot> {
        self.node.follower.latest()
    }

    /// The version of `latest`.
    pub fn changes(&self) -> watch::Receiver<Version> {
        self.node.follower.changes()
    }

    /// The table's segments in the shard, in the order of their ids. They are read a page at a time, as they are taken. For a
    /// replicated table it is all of them, whatever `shard` is. Only a shard that has no replica on this node costs calls.
    /// `table` must be one of the snapshot's. Its narrow segments are left out.
    pub fn listed(
        &self,
        snapshot: &Arc<Snapshot>,
        table: &Table,
        shard: ShardId,
    ) -> BoxStream<'static, Result<Segment>> {
        let (version, manifest) = (snapshot.version(), ManifestId::of(table, shard));
        if manifest != ManifestId::Replicated && snapshot.shard(shard).is_none() {
            return stream::iter([Err(Error::internal(format!("version {version} has no shard {shard}")))]).boxed();
        }
        self.listed_in(snapshot, table.id, manifest)
    }

    /// As `listed`, for the table's narrow segments. It costs no call.
    pub fn listed_narrow(&self, snapshot: &Arc<Snapshot>, table: &Table) -> BoxStream<'static, Result<Segment>> {
        match table.distribution {
            model::Distribution::Hashed(_) => self.listed_in(snapshot, table.id, ManifestId::Replicated),
            model::Distribution::Replicated => stream::empty().boxed(),
        }
    }

    fn listed_in(
        &self,
        snapshot: &Arc<Snapshot>,
        table: TableId,
        manifest: ManifestId,
    ) -> BoxStream<'static, Result<Segment>> {
        let (node, version, snapshot) = (self.node.clone(), snapshot.version(), snapshot.clone());
        // The state is None after the last page.
        let next_page = move |state: Option<Option<SegmentId>>| {
            let (node, snapshot) = (node.clone(), snapshot.clone());
            async move {
                let Some(after) = state else { return Result::<_>::Ok(None) };
                if after.is_some() {
                    tokio::task::yield_now().await;
                }
                let mut page = Vec::new();
                if snapshot.has_committed_segments(table) {
                    node.reach(version).await?;
                    let table = snapshot.listed_under(table);
                    let followed = node.follower.mirror.lock().segments(version, manifest, table, after)?;
                    page = match followed {
                        Some(read) => read(),
                        None => node.client.ask(Request::Segments { version, manifest, table, after }).await?,
                    };
                }
                let last = snapshot.amend(table, manifest, after, &mut page, node.limits.page_segments);
                Ok(Some((stream::iter(page).map(Ok), last.map(Some))))
            }
        };
        stream::try_unfold(Some(None), next_page).try_flatten().boxed()
    }

    /// Makes `snapshot.stats(table)` give what is published. That costs a call only on a node that has started, or fallen
    /// far behind, while the catalog had more statistics than the feed carries at once; and then only the first time.
    pub async fn fetch_statistics(&self, snapshot: &Snapshot, table: TableId) -> Result<()> {
        let Some(store) = snapshot.lacking_stats(table).cloned() else { return Ok(()) };
        let Some(published) = snapshot.stats_version(table) else { return Ok(()) };
        let Some(statistics) = self.node.client.ask(Request::Statistics { version: published, table }).await? else {
            return Ok(());
        };
        let keep = move |rows: &mut Rows| match objects::entry(rows, &ObjectKey::Statistics(table), published)? {
            // Otherwise the feed has brought later ones meanwhile.
            Some((_, made, _)) if made == published => objects::put_statistics(rows, table, &statistics),
            _ => Ok(()),
        };
        store.write_aside(keep).await;
        Ok(())
    }

    /// The deletion vectors that transactions committed after one version, at least up to another. If they are very many,
    /// the answer stops short of `through`: ask again from where it ends. Their files stay for as long as `after` is pinned.
    pub async fn deletions(&self, after: Version, through: Version) -> Result<Deletions> {
        self.node.client.ask(Request::Deletions { after, through }).await
    }

    /// Call it before `pin`: the shard map of an empty cluster holds still only while an intent is open.
    pub async fn begin_write(&self) -> Result<Intent> {
        if let Some(spare) = self.spare_intents.take() {
            return Ok(spare);
        }
        Ok(Intent::new(self.node.clone(), IntentId(self.propose(Command::BeginWrite).await?)))
    }

    /// As `begin_write` and then `pin_with_ticket`, but side by side where that gives the same.
    pub async fn begin_write_and_pin(&self, user: &str) -> Result<(Intent, Pin, Option<Ticket>)> {
        let intent = match self.spare_intents.take() {
            Some(spare) => spare,
            None if has_rows(&self.latest()) => {
                let (intent, pinned) = tokio::join!(self.begin_write(), self.pin_with_ticket(user));
                let (intent, (pin, ticket)) = (intent?, pinned?);
                // The rows that a pin keeps hold the shard map still too.
                if has_rows(pin.snapshot()) {
                    return Ok((intent, pin, ticket));
                }
                intent
            }
            None => self.begin_write().await?,
        };
        self.pin_with_ticket(user).await.map(|(pin, ticket)| (intent, pin, ticket))
    }

    /// An id that no table has had, so that a table's segments can be written before it is created.
    pub async fn reserve_table_id(&self) -> Result<TableId> {
        Ok(TableId(u32::try_from(self.propose(Command::ReserveTableId).await?).map_err(Error::internal)?))
    }

    /// All of the changes or none, and never twice: committing an intent again gives the first outcome.
    ///
    /// After a refusal that `leaves_intent_open`, such as `STALE_HOLDERS` or `UNCHECKED_DELETIONS`, `latest` is up to
    /// date: commit again or `give_up`. After `COMPLETION_UNKNOWN` the changes may or may not take effect. After any other
    /// error they never will.
    pub async fn commit(&self, intent: &Intent, changes: Vec<Change>) -> Result<Version> {
        self.commit_unless(intent, changes, std::future::pending()).await
    }

    /// As `commit`. But once the catalog has decided, `stop` ends the wait for this node's copy, which may be held up by its
    /// disk. A refusal that leaves the intent open then gives way to the error of `stop`, and only `give_up` may follow.
    pub async fn commit_unless(
        &self,
        intent: &Intent,
        changes: Vec<Change>,
        stop: impl Future<Output = Error>,
    ) -> Result<Version> {
        let is_small = matches!(changes.last(), Some(Change::Inline { .. }))
            && changes
                .iter()
                .all(|change| matches!(change, Change::Inline { .. } | Change::Require { .. } | Change::ClaimKeys(_)));
        let cluster_version = self.node.follower.latest().cluster_version();
        let changes = self.time_for(&changes, cluster_version).into_iter().chain(changes).collect();
        let commands = parts::commands(intent.id(), changes, self.node.limits);
        // Unlike a refusal by the catalog, this one leaves the intent for its holder to end.
        commands.iter().try_for_each(|command| command.check_allowed_in(cluster_version))?;
        if is_small {
            self.spare_intents.replenish(&self.node);
        }
        let commands = stream::iter(commands).map(Ok);
        let propose = |previous: Option<u64>, command| {
            // A large commit has many parts, and each that is accepted is progress.
            previous.inspect(|_| Deadline::current().progress());
            self.propose(command).map_ok(Some)
        };
        let outcome = commands.try_fold(None, propose).await.map(|last| Version(last.unwrap_or(0)));
        match &outcome {
            Err(error) if error.state == SqlState::NODE_UNAVAILABLE => return Err(unknown_outcome()),
            Err(error) if leaves_intent_open(error) => {
                tokio::select! {
                    biased;
                    pin = self.pin() => drop(pin.map_err(|_| unknown_outcome())?),
                    reason = stop => return Err(reason),
                }
            }
            Err(_) => intent.ended(),
            // Only a snapshot can see such a commit, and that waits for it then.
            Ok(version) if is_small => {
                intent.ended();
                self.node.follower.note_own_commit(*version);
            }
            Ok(version) => {
                intent.ended();
                // The write is saved whether or not this node hears of it in time.
                tokio::select! {
                    biased;
                    _ = self.node.reach(*version) => {}
                    _ = stop => {}
                }
            }
        }
        outcome
    }

    /// Ends an intent whose commit was refused for now, and gives `reason` only once that commit can never take effect.
    /// It may have been sent more than once, and a late duplicate may have been accepted: then this gives its version.
    pub async fn give_up(&self, intent: &Intent, reason: Error) -> Result<Version> {
        self.propose(Command::Abort(vec![intent.id()])).await.map_err(|_| unknown_outcome())?;
        let first_outcome = self.commit(intent, Vec::new()).await;
        first_outcome.map_err(|error| if error.state == SqlState::COMPLETION_UNKNOWN { error } else { reason })
    }

    /// Takes all of the steps or none, and returns a snapshot that shows them.
    pub async fn take_steps(&self, steps: Vec<Step>) -> Result<Arc<Snapshot>> {
        self.at(Version(self.propose(Command::Move(steps)).await?)).await
    }

    /// Has the member give away its replicas and its vote. It may be repeated, and cannot be undone.
    pub async fn drain(&self, node: NodeId) -> Result<()> {
        // The cluster version may be waiting for this very node, so a drain cannot wait for the version.
        let command = match self.latest().cluster_version() >= ClusterVersion::V2 {
            true => Command::Drain(node),
            false => Command::Move(vec![Step::Drain(node)]),
        };
        self.node.reach(Version(self.propose(command).await?)).await
    }

    /// The latest segments of a shard that has a replica on this node, of all tables. They are read as they are taken.
    pub fn kept_segments(&self, shard: ShardId) -> impl Iterator<Item = Segment> + use<> {
        self.node.follower.mirror.lock().present(shard)
    }

    /// `kept_segments`, each with whether it is a replicated table's. They are in the order of that, their table and their id.
    pub fn kept_segments_in_order(&self, shard: ShardId) -> impl Iterator<Item = (bool, Segment)> + use<> {
        let listed = self.node.follower.mirror.lock().present_by_manifest(shard);
        listed.map(|(manifest, segment)| (manifest == ManifestId::Replicated, segment))
    }

    /// Those of `kept_segments` that this node is not known to hold. The others cost no time.
    pub fn unheld_segments(&self, shard: ShardId) -> impl Iterator<Item = Segment> + use<> {
        self.node.follower.mirror.lock().unheld(shard)
    }

    /// The segments that only older snapshots read, each with this node's replica that should have its file.
    pub fn replaced_segments(&self) -> impl Iterator<Item = (model::Replica, Segment)> + use<> {
        self.node.follower.mirror.lock().replaced(None)
    }

    /// Those of a shard that this node's `replica` is about to join.
    pub fn replaced_segments_for(
        &self,
        shard: ShardId,
        replica: model::Replica,
    ) -> impl Iterator<Item = (model::Replica, Segment)> + use<> {
        self.node.follower.mirror.lock().replaced(Some((shard, replica)))
    }

    /// Those that have segments now, which may be later than `latest`.
    pub fn replicated_tables(&self) -> impl Iterator<Item = TableId> + use<> {
        self.node.follower.mirror.lock().replicated_tables()
    }

    /// Of all replicas that are new or lack segments, and all shards that are being split.
    pub async fn progress(&self) -> Result<Vec<Progress>> {
        self.node.client.ask(Request::Progress(self.node.follower.version())).await
    }

    /// What has fewer replicas than it should while these nodes are down. A voter reads all listings for it.
    pub async fn replication(&self, down: &[NodeId]) -> Result<Replication> {
        let (before, mut report) = (self.latest(), self.replication_of_all(down).await?);
        let is_base =
            |table| [&before, &self.latest()].iter().all(|it| it.freshness(table).is_none() && !it.is_past(table));
        model::interrupt::caught(|| report.tables.retain(|&table, shortfall| shortfall.lost == 0 || is_base(table)))?;
        Ok(report)
    }

    /// It also lists the derived tables and the past states that have lost a file.
    pub async fn replication_of_all(&self, down: &[NodeId]) -> Result<Replication> {
        self.node.client.ask(Request::Replication { version: self.node.follower.version(), down: down.into() }).await
    }

    /// Succeeds only if the snapshot's lease and the intent's are sure to have held until now. After any error, a file that
    /// is nowhere to be found may have been collected, and so is no sign of lost data.
    pub async fn check_leases(&self, version: Version, intent: Option<IntentId>) -> Result<()> {
        self.node.client.ask(Request::CheckLeases { version, intent }).await
    }

    /// Which of this node's files must stay.
    pub async fn needed(&self) -> Result<Needed> {
        let (Writes { version, gc_watermark, intents }, readable) =
            match self.latest().cluster_version() >= model::ClusterVersion::V7 {
                true => self.node.client.ask(Request::WritesAndReadable).await?,
                false => (self.node.client.ask(Request::Writes).await?, Readable::default()),
            };
        self.node.reach(version).await?;
        let mut mirror = self.node.follower.mirror.lock();
        mirror.forget_below(gc_watermark);
        mirror.last_intents = intents.clone();
        mirror.readable = mirror.readable.and(&readable);
        Ok(mirror.needed(intents))
    }

    /// As `needed`, without a call to the leader. It leaves out at least the files that the last `needed` did.
    pub fn needed_as_far_as_known(&self) -> Needed {
        let mirror = self.node.follower.mirror.lock();
        mirror.needed(mirror.last_intents.clone())
    }

    pub(crate) async fn propose(&self, command: Command) -> Result<u64> {
        let cluster_version = self.node.follower.latest().cluster_version();
        command.check_allowed_in(cluster_version)?;
        self.node.client.ask(Request::proposal(command, cluster_version)).await
    }
}

fn has_rows(snapshot: &Snapshot) -> bool {
    snapshot.all_unflushed().next().is_some() || snapshot.loaded_tables().next().is_some()
}

pub fn unknown_outcome() -> Error {
    Error::new(SqlState::COMPLETION_UNKNOWN, "the write may or may not have been committed")
        .with_detail("No majority of the catalog's voters answered.")
        .with_hint("Once the cluster is back, check whether it is there before you repeat it.")
}

#[cfg(test)]
impl Catalog {
    pub(crate) async fn segments(
        &self,
        snapshot: &Arc<Snapshot>,
        table: &Table,
        shard: ShardId,
    ) -> Result<Vec<Segment>> {
        self.listed(snapshot, table, shard).try_collect().await
    }

    /// Whether this node's own voter, and not just its mirror, has the version.
    pub(crate) async fn own_state_reaches(&self, version: Version) -> bool {
        let Some(voter) = self.host.membership.voter() else { return false };
        voter.reach(version).await.is_some()
    }

    pub(crate) async fn own_statistics(&self, table: TableId) -> Option<bytes::Bytes> {
        let request = Request::Statistics { version: Version(0), table };
        match self.host.membership.voter()?.answer(&self.node, self.me(), request).await {
            catalog_copy::protocol::Answer::Done(answer) => model::decode(&answer).unwrap(),
            _ => None,
        }
    }

    /// As after an error of the disk. The voter tries to start again a few seconds later.
    pub(crate) async fn stop_voter(&self) {
        self.host.membership.leave().await;
    }

    /// Each transfer of the whole state that waits is a receiver.
    pub(crate) fn transfers_are_held(&self) -> &tokio::sync::watch::Sender<bool> {
        &self.host.membership.transfers.are_held
    }

    /// This node's voter applies nothing until the result is dropped.
    pub(crate) fn hold_applying(&self) -> std::sync::mpsc::SyncSender<()> {
        let (voter, (hold, held)) = (self.host.membership.voter().expect("it votes"), std::sync::mpsc::sync_channel(0));
        memory::spawn_blocking(memory::TheNode, move || voter.hold_applying(|| held.iter().for_each(drop)));
        hold.send(()).unwrap();
        hold
    }

    /// The positions in Raft's log that this node's disk still has.
    pub(crate) fn kept_log(&self) -> std::ops::RangeInclusive<u64> {
        self.host.membership.voter().expect("it votes").kept_log()
    }
}
