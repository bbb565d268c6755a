use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use catalog_state::{
    records::Record,
    state::{
        builds::check_build,
        feed::{Position, Update},
    },
};
use model::{ClusterVersion, Result, Version};
use parking_lot::Mutex;
use timeouts::Deadline;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, timeout},
};

use crate::{
    HistoryMark, Snapshot, client::Client, directory::Directory, mirror::Mirror, offer::Offer, protocol::Request,
};

/// After an update of nothing but inlined commits, the next waits this long unless somebody needs it.
const STREAM_REST: Duration = Duration::from_millis(50);

/// In such a stream a follower is behind the leader by a sync of its log, which is now and then slow. So after this long
/// the leader is asked too. A large cluster waits longer, so that the leader gets at most a thousand such calls a second.
const STREAM_PATIENCE: Duration = Duration::from_millis(15);
const PATIENCE_PER_NODE: Duration = Duration::from_millis(1);

/// A flush or a compaction in between does not end a stream.
const STREAM_ENDS_AFTER: Duration = Duration::from_secs(1);

/// Brings the node's mirror of the catalog up to the latest version that the node has heard of, from whomever.
pub struct Follower {
    pub mirror: Mutex<Mirror>,
    wanted: watch::Sender<Wanted>,
    reached: watch::Sender<Version>,
    /// A piece of a large update has come, and more will follow.
    got_piece: Notify,
    /// Held while a piece is written to the mirror's store.
    writing: tokio::sync::Mutex<()>,
    was_only_inlined: AtomicBool,
    /// The version of the last update that brought more than inlined commits.
    last_weighty: Mutex<Version>,
    /// When this node last made a small commit, or was sent one.
    last_small: Mutex<Option<Instant>>,
    offered: Mutex<Option<Offer>>,
    got_offer: Notify,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Wanted {
    /// Somebody on this node waits for it.
    needed: Version,
    /// A node of another history may name a version that no voter has, so no pull waits for this one.
    heard_of: Version,
}

impl Follower {
    pub fn new(mirror: Mirror) -> Self {
        Self {
            mirror: Mutex::new(mirror),
            wanted: watch::Sender::default(),
            reached: watch::Sender::default(),
            got_piece: Notify::new(),
            writing: Default::default(),
            was_only_inlined: AtomicBool::new(false),
            last_weighty: Mutex::default(),
            last_small: Mutex::default(),
            offered: Mutex::default(),
            got_offer: Notify::new(),
        }
    }

    /// The only task that pulls, so every update answers the mirror's present position.
    pub async fn run(&self, client: &Client, directory: &Directory) -> Infallible {
        let (mut wanted, mut patience) = (self.wanted.subscribe(), STREAM_PATIENCE);
        loop {
            let Wanted { needed, heard_of } = *wanted.borrow_and_update();
            if heard_of <= self.version() {
                let _ = wanted.changed().await;
                continue;
            }
            let through = needed.max(Version(self.version().0 + 1));
            match self.pull(client, through, self.is_in_stream().then_some(patience)).await {
                Ok(()) => {
                    let latest = self.latest();
                    // No await may come between showing a version and fencing the processes that it has replaced. This
                    // thread also reads the sockets, so none of them is then heard by whoever has seen the version.
                    directory.follow(&latest);
                    self.reached.send_replace(latest.version());
                    patience = STREAM_PATIENCE.max(PATIENCE_PER_NODE * latest.members().len() as u32);
                    drop(latest);
                    if let Some(rest) = self.rest() {
                        *self.last_small.lock() = Some(Instant::now());
                        let _ = timeout(rest, wanted.wait_for(|wanted| wanted.needed > self.version())).await;
                    }
                }
                Err(error) => {
                    tracing::warn!("this node cannot catch up with catalog version {through}: {error}");
                    self.wanted.send_modify(|wanted| wanted.needed = Version(0));
                    sleep(timeouts::CATALOG_RETRY_LONGEST).await;
                }
            }
        }
    }

    /// Gets one update, in as many pieces as it takes. After an error, the next call goes on where this one stopped.
    async fn pull(&self, client: &Client, through: Version, mut patience: Option<Duration>) -> Result<()> {
        let mut renewed = Instant::now();
        loop {
            let position = self.mirror.lock().position();
            let through = position.cursor.as_ref().map_or(through, |cursor| cursor.voter_version);
            // Without a lease, an update that takes longer than the lag of the GC watermark would start over for ever.
            if let Some(cursor) = position.cursor.as_ref().filter(|_| renewed.elapsed() >= timeouts::RENEW_LEASE_EVERY)
            {
                let renewal = Request::Renew { oldest_pin: Some(cursor.oldest_needed()), intents: Vec::new() };
                let _ = timeout(timeouts::RENEW_LEASE_EVERY, client.ask::<()>(renewal)).await;
                renewed = Instant::now();
            }
            let (request, patience) = (Request::Pull { position: position.clone(), through }, patience.take());
            let pulled = async {
                match patience {
                    Some(patience) => client.ask_in_haste(request, patience).await,
                    None => client.ask(request).await,
                }
            };
            let (mut update, mark) = tokio::select! {
                biased;
                offered = self.offered_after(&position) => offered,
                pulled = pulled => pulled?,
            };
            for (.., record) in &update.entries {
                // The version may have risen while this node was cut off and taken for lost.
                if let Record::ClusterVersion(version) = *record {
                    check_build(ClusterVersion::NEWEST, version).map_err(|error| client.halt(error))?;
                    tracing::info!("the cluster is at version {version}");
                }
            }
            if mark.version > client.seen.borrow().version {
                client.seen.send_replace(mark);
            }
            let is_last = update.cursor.is_none();
            self.was_only_inlined.store(update.is_only_inlined(), Relaxed);
            if !update.is_only_inlined() {
                *self.last_weighty.lock() = update.version;
            }
            if !self.mirror.lock().begin_without_store(&mut update) {
                let (store, write) = self.mirror.lock().begin(&mut update);
                let _writing = self.writing.lock().await;
                store.write_aside(write).await;
            }
            self.mirror.lock().finish(update);
            if is_last {
                return Ok(());
            }
            self.got_piece.notify_waiters();
        }
    }

    async fn offered_after(&self, position: &Position) -> (Update, HistoryMark) {
        loop {
            if let Some(usable) = self.offered.lock().take().and_then(|offer| offer.after(position)) {
                return usable;
            }
            self.got_offer.notified().await;
        }
    }

    /// Takes the place of the next pull, or of the one that is under way.
    pub fn offer(&self, offer: Offer) {
        let version = offer.update.version;
        *self.offered.lock() = Some(offer);
        self.got_offer.notify_one();
        self.want(version, version);
    }

    fn is_in_stream(&self) -> bool {
        self.last_small.lock().is_some_and(|at| at.elapsed() < STREAM_ENDS_AFTER)
    }

    /// What to tell the leader with a pin, if that is likely to name small commits which this node lacks.
    pub fn position_for_pin(&self) -> Option<Position> {
        let position = self.is_in_stream().then(|| self.mirror.lock().position())?;
        (position.cursor.is_none() && self.latest().cluster_version() >= ClusterVersion::V8).then_some(position)
    }

    /// After a small commit of this node. The next pin brings it, or else it is fetched while that pin is asked for.
    pub fn note_own_commit(&self, version: Version) {
        *self.last_small.lock() = Some(Instant::now());
        let comes_with_pin = self.latest().cluster_version() >= ClusterVersion::V8;
        self.want(if comes_with_pin { Version(0) } else { version }, version);
    }

    /// How long news of the next version can wait, so that a stream of small commits travels in batches.
    pub fn rest(&self) -> Option<Duration> {
        self.was_only_inlined.load(Relaxed).then_some(STREAM_REST)
    }

    /// Whether all versions after this one have only inlined rows.
    pub fn has_only_inlined_after(&self, version: Version) -> bool {
        *self.last_weighty.lock() <= version
    }

    /// Waits until the piece that is being written, if any, is in the store.
    pub async fn await_write(&self) {
        drop(self.writing.lock().await);
    }

    pub fn announce(&self, version: Version) {
        self.want(Version(0), version);
    }

    fn want(&self, needed: Version, heard_of: Version) {
        self.wanted.send_if_modified(|wanted| {
            let more = Wanted { needed: needed.max(wanted.needed), heard_of: heard_of.max(wanted.heard_of) };
            std::mem::replace(wanted, more) != more
        });
    }

    /// Waits until the feed is complete through `version`.
    pub async fn reach(&self, version: Version, client: &Client) -> Result<()> {
        if self.version() < version {
            self.want(version, version);
            let (deadline, mut changes) = (Deadline::current(), self.changes());
            let reached = async {
                loop {
                    tokio::select! {
                        biased;
                        _ = changes.wait_for(|reached| *reached >= version) => return,
                        () = self.got_piece.notified() => deadline.progress(),
                    }
                }
            };
            client.wait_for(reached).await?;
        }
        Ok(())
    }

    pub fn version(&self) -> Version {
        *self.reached.borrow()
    }

    pub fn latest(&self) -> Arc<Snapshot> {
        self.mirror.lock().latest()
    }

    pub fn changes(&self) -> watch::Receiver<Version> {
        self.reached.subscribe()
    }
}
