mod files;
mod recent;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io, mem,
    path::PathBuf,
    sync::Arc,
};

use catalog_state::{
    Limits, Segment, SegmentId,
    records::{Ended, Entry, Key, Records},
    segment::ManifestId,
    state::{
        Intents, ended,
        feed::{Cursor, Position, Update, too_old},
        manifests,
        objects::{self, ObjectEntry, Overlay},
        readable::Readable,
        rows::Rows,
    },
};
use model::{Error, NodeId, Result, ShardId, TableId, Version};

use crate::{
    Snapshot,
    store::{Store, or_stop},
};

pub use files::Needed;
/// The queries that run at one time use a few recent versions. Another is made again from the records.
const CACHED_SNAPSHOTS: usize = 8;

/// A transaction of the store costs more than all else in following a small commit, so this many of their entries share one.
const UNWRITTEN_ENTRIES: usize = 256;

/// Statements wait for the feed. So an update forgets at most this many versions more than it brings.
const COLLECTED_VERSIONS: u64 = 256;

/// The part of the catalog that one node follows, at every version from the GC watermark through the feed's.
///
/// Only the latest records of nodes, shards and users are in memory. What grows with the tables, or behind an open snapshot,
/// is in the `Store`, whose memory is fixed.
pub struct Mirror {
    me: NodeId,
    dir: PathBuf,
    limits: &'static Limits,
    records: Records,
    /// This node's replicas in ended records, with their generations, and the first version that sees none of those.
    former_replicas: BTreeMap<(ShardId, u64), Version>,
    manifests: Vec<ManifestId>,
    store: Arc<Store>,
    snapshots: VecDeque<Arc<Snapshot>>,
    arriving: Option<Arriving>,
    /// The latest entries of `ObjectKey::Unflushed`, oldest first. The store lacks them, so each snapshot is given its own.
    unwritten: Vec<ObjectEntry>,
    /// What the store still has, and loses with the next update: manifests, and versions from this one to the GC
    /// watermark.
    unfollowed: Vec<ManifestId>,
    collected: Version,
    /// As the leader last gave them. The feed does not carry them.
    pub last_intents: Intents,
    /// Likewise.
    pub readable: Readable,
    pub recent: recent::Recent,
    /// No snapshot keeps a file by the listing of a past state that this version or an earlier one has removed.
    pub let_go_through: Version,
}

/// An update that has not come whole. Its ended records, objects and listings are in the store already, where they
/// change nothing for earlier versions.
#[derive(Default)]
struct Arriving {
    /// For an update that replaces everything.
    new_store: Option<Arc<Store>>,
    entries: Vec<(Key, Entry)>,
    /// Those of the mirror's records that it ends.
    ended: BTreeSet<Key>,
    former_replicas: BTreeMap<(ShardId, u64), Version>,
    gc_watermark: Version,
    cursor: Option<Cursor>,
}

impl Mirror {
    /// A store that outgrows its memory makes a nameless file in `dir`.
    pub fn new(me: NodeId, dir: PathBuf, limits: &'static Limits) -> Self {
        let (records, former_replicas, manifests, snapshots, arriving, unfollowed, collected) = Default::default();
        Self {
            me,
            store: Store::new(dir.clone(), limits.resident_bytes),
            dir,
            limits,
            records,
            former_replicas,
            manifests,
            snapshots,
            arriving,
            unfollowed,
            collected,
            last_intents: Intents::default(),
            readable: Readable::default(),
            recent: Default::default(),
            let_go_through: Version(0),
            unwritten: Vec::new(),
        }
    }

    pub fn version(&self) -> Version {
        self.records.version
    }

    pub fn position(&self) -> Position {
        let cursor = self.arriving.as_ref().and_then(|arriving| arriving.cursor.clone());
        Position { version: self.version(), manifests: self.manifests.clone(), cursor }
    }

    /// In place of `begin`, if the update brings only a few inlined commits. Says whether it does.
    pub fn begin_without_store(&mut self, update: &mut Update) -> bool {
        let has_room = self.unwritten.len() + update.objects.len() <= UNWRITTEN_ENTRIES;
        let is_taken = has_room && self.arriving.is_none() && update.is_only_inlined();
        if is_taken {
            self.recent.note(&update.objects);
            self.unwritten.append(&mut update.objects);
        }
        is_taken
    }

    /// Takes an update, or a piece of one, that answers the present `position()`. Returns what to write to which store,
    /// which may wait for the disk and so is done without the mirror's lock. After that, call `finish`.
    pub fn begin(&mut self, update: &mut Update) -> (Arc<Store>, impl FnOnce(&mut Rows) -> io::Result<()> + use<>) {
        if update.afresh {
            self.recent.start_over(update.version);
            let new_store = Some(Store::new(self.dir.clone(), self.limits.resident_bytes));
            self.arriving = Some(Arriving { new_store, ..Arriving::default() });
        }
        let complete = |(key, until, entry): (Key, Version, Option<Entry>)| {
            // Only a node of another history can lack it, and that is stopped for its digest.
            let entry = entry.or_else(|| self.records.entry(&key).cloned())?;
            Some(Ended { key, entry, until })
        };
        let mut ended: Vec<_> = mem::take(&mut update.ended).into_iter().filter_map(complete).collect();
        let arriving = self.arriving.get_or_insert_default();
        let latest = |(key, made, record)| (key, Entry { made, amended: None, record });
        arriving.entries.extend(mem::take(&mut update.entries).into_iter().map(latest));
        arriving.ended.extend(ended.iter().map(|it| &it.key).filter(|key| self.records.entry(key).is_some()).cloned());
        if update.cursor.is_none() && arriving.new_store.is_none() {
            let is_successor =
                |(key, entry): &&(Key, Entry)| entry.made > self.records.version && !arriving.ended.contains(key);
            let successors = arriving.entries.iter().filter(is_successor);
            ended.extend(successors.filter_map(|(key, entry)| complete((key.clone(), entry.made, None))));
        }
        for ended in &ended {
            self.records.note_end(ended);
            let own = ended.entry.replicas().filter(|(_, replica)| replica.node == self.me);
            arriving.former_replicas.extend(own.map(|(shard, replica)| ((shard, replica.generation), ended.until)));
        }
        let new_store = arriving.new_store.clone();
        self.recent.note(&update.objects);
        let (mut unfollowed, mut collect) = (Vec::new(), None);
        if new_store.is_none() {
            let unread = self.records.gc_watermark.min(self.store.oldest_reader().unwrap_or(self.records.gc_watermark));
            update.objects.splice(..0, self.unwritten.iter().cloned());
            let brought = update.version.0.saturating_sub(self.records.version.0) + self.unwritten.len() as u64;
            let unread = unread.min(Version(self.collected.0 + brought + COLLECTED_VERSIONS));
            collect = (unread > self.collected).then_some(unread);
            (unfollowed, self.collected) = (mem::take(&mut self.unfollowed), unread.max(self.collected));
        }
        let (me, entries) = (self.me, mem::take(&mut update.objects));
        let listings: Vec<_> = update.manifests.iter_mut().map(|(id, listings)| (*id, mem::take(listings))).collect();
        let write = move |rows: &mut Rows| {
            unfollowed.into_iter().try_for_each(|manifest| manifests::forget(rows, manifest, files::unindex))?;
            if let Some(gc_watermark) = collect {
                ended::forget_below(rows, gc_watermark)?;
                objects::forget_below(rows, gc_watermark)?;
                manifests::forget_below(rows, gc_watermark, files::unindex)?;
            }
            ended.iter().try_for_each(|it| ended::write(rows, it))?;
            entries.into_iter().try_for_each(|entry| objects::write(rows, entry))?;
            for (manifest, listings) in listings {
                listings.iter().try_for_each(|listing| files::put(rows, me, manifest, listing))?;
            }
            Ok(())
        };
        (new_store.unwrap_or_else(|| self.store.clone()), write)
    }

    pub fn finish(&mut self, update: Update) {
        if self.arriving.as_ref().is_some_and(|written| written.new_store.is_none() || update.cursor.is_none()) {
            self.unwritten.clear();
        }
        let mut arriving = self.arriving.take().unwrap_or_default();
        arriving.gc_watermark = arriving.gc_watermark.max(update.gc_watermark);
        if update.cursor.is_some() {
            self.arriving = Some(Arriving { cursor: update.cursor, ..arriving });
            return;
        }
        let since = self.version();
        if let Some(store) = arriving.new_store {
            (self.former_replicas, self.manifests, self.snapshots, self.unfollowed) = Default::default();
            self.collected = Version(arriving.gc_watermark.0.saturating_sub(1));
            self.records = Records::new(arriving.entries.into_iter().collect(), update.version, Version(0));
            self.store = store;
        } else {
            arriving.ended.iter().for_each(|key| drop(self.records.remove(key)));
            arriving.entries.into_iter().for_each(|(key, entry)| self.records.insert(key, entry));
        }
        self.former_replicas.extend(arriving.former_replicas);
        self.records.version = update.version;
        if !update.manifests.is_empty() {
            let followed = mem::replace(&mut self.manifests, update.manifests.into_iter().map(|(id, _)| id).collect());
            self.unfollowed.extend(followed.into_iter().filter(|manifest| !self.manifests.contains(manifest)));
        }
        let ranges = self.records.hashes_on(self.me, self.manifests.iter().copied());
        self.recent.extend((since, update.version), ranges, update.inlined);
        self.forget_below(arriving.gc_watermark);
    }

    pub fn forget_below(&mut self, gc_watermark: Version) {
        self.records.gc_watermark = gc_watermark.max(self.records.gc_watermark);
        self.former_replicas.retain(|_, until| *until > self.records.gc_watermark);
        self.snapshots.retain(|snapshot| snapshot.version() >= gc_watermark);
        self.recent.forget_below(gc_watermark);
    }

    /// Having heard nothing of a version never counts as "nothing has changed".
    fn covers(&self, version: Version) -> Result<()> {
        if version > self.version() {
            return Err(Error::internal(format!("the feed has not reached version {version}")));
        }
        if version < self.records.gc_watermark { Err(too_old(version)) } else { Ok(()) }
    }

    pub fn at(&mut self, version: Version) -> Result<Arc<Snapshot>> {
        self.covers(version)?;
        if let Some(snapshot) = self.cached(version) {
            return Ok(snapshot.clone());
        }
        let snapshot = self.snapshot_maker(version)?();
        Ok(self.keep(snapshot))
    }

    fn cached(&self, version: Version) -> Option<&Arc<Snapshot>> {
        self.snapshots.iter().find(|snapshot| snapshot.version() == version)
    }

    /// Whether `at` may wait for the disk. Then use `snapshot_maker` and `keep`.
    pub fn needs_store_for(&self, version: Version) -> bool {
        !self.records.suffice_for(version) && self.cached(version).is_none()
    }

    /// Gives the way to make the snapshot, which needs no lock.
    pub fn snapshot_maker(&self, version: Version) -> Result<impl FnOnce() -> Snapshot + use<>> {
        self.covers(version)?;
        let (records, others) = (self.records.clone(), Vec::from(self.snapshots.clone()));
        let reader = self.store.reader(version);
        let (mut keys, mut unwritten) = (Vec::new(), Overlay::default());
        for (key, _, object) in self.unwritten.iter().rev().filter(|(_, made, _)| *made <= version) {
            if let Some(object) = object.as_ref().filter(|_| !keys.contains(&key)) {
                keys.push(key);
                unwritten.put(key.clone(), object.clone());
            }
        }
        Ok(move || {
            let ended = match records.suffice_for(version) {
                true => BTreeMap::new(),
                false => or_stop(ended::seen_at(&*reader.store().rows(), version)),
            };
            Snapshot::new(&records, &ended, version, &others).with_objects(reader, unwritten)
        })
    }

    pub fn keep(&mut self, snapshot: Snapshot) -> Arc<Snapshot> {
        if let Some(made_meanwhile) = self.cached(snapshot.version()) {
            return made_meanwhile.clone();
        }
        let snapshot = Arc::new(snapshot);
        if snapshot.version() >= self.records.gc_watermark {
            self.snapshots.truncate(CACHED_SNAPSHOTS - 1);
            self.snapshots.push_front(snapshot.clone());
        }
        snapshot
    }

    pub fn latest(&mut self) -> Arc<Snapshot> {
        self.at(self.version()).expect("the GC watermark never passes the latest version")
    }

    /// Gives the way to read a page of them, which needs no lock. None if this node does not follow the manifest.
    pub fn segments(
        &self,
        version: Version,
        manifest: ManifestId,
        table: TableId,
        after: Option<SegmentId>,
    ) -> Result<Option<impl FnOnce() -> Vec<Segment> + use<>>> {
        self.covers(version)?;
        let (store, rows, limits) = (self.store.clone(), self.store.rows(), self.limits);
        let read = move || {
            let _open = store;
            or_stop(manifests::seen_at(&*rows, manifest, table, version, after, limits.page_segments))
        };
        Ok(self.manifests.contains(&manifest).then_some(read))
    }
}
