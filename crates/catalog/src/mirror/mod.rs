mod files;
mod pages;
mod store;

use std::{collections::VecDeque, io, mem, path::PathBuf, sync::Arc};

pub use files::Needed;
use model::{Error, NodeId, Result, TableId, Version};
pub use store::{Reader, Store, or_stop};

use crate::{
    Segment, SegmentId, Snapshot,
    records::{Entry, Records},
    segment::ManifestId,
    state::{
        feed::{Cursor, Position, Update, too_old},
        manifests, objects,
        rows::Rows,
    },
};

/// The queries that run at one time use a few recent versions. Another is made again from the records.
const CACHED_SNAPSHOTS: usize = 8;

/// The part of the catalog that one node follows, at every version from the GC watermark through the feed's.
///
/// Only the records of nodes, shards and users are in memory. What grows with the tables is in the `Store`, whose memory
/// is fixed.
pub struct Mirror {
    me: NodeId,
    dir: PathBuf,
    records: Records,
    manifests: Vec<ManifestId>,
    store: Arc<Store>,
    snapshots: VecDeque<Arc<Snapshot>>,
    arriving: Option<Arriving>,
    /// What the store still has, and loses with the next update: manifests, and versions from this one to the GC
    /// watermark.
    unfollowed: Vec<ManifestId>,
    collected: Version,
}

/// An update that has not come whole. Its objects and listings are in the store already, where no earlier version sees
/// them.
#[derive(Default)]
struct Arriving {
    /// For an update that replaces everything.
    new_store: Option<Arc<Store>>,
    entries: Vec<Entry>,
    gc_watermark: Version,
    cursor: Option<Cursor>,
}

impl Mirror {
    /// A store that outgrows its memory makes a nameless file in `dir`.
    pub fn new(me: NodeId, dir: PathBuf) -> Self {
        let (records, manifests, snapshots, arriving, unfollowed, collected) = Default::default();
        Self { me, store: Store::new(dir.clone()), dir, records, manifests, snapshots, arriving, unfollowed, collected }
    }

    pub fn version(&self) -> Version {
        self.records.version
    }

    pub fn position(&self) -> Position {
        let cursor = self.arriving.as_ref().and_then(|arriving| arriving.cursor.clone());
        Position { version: self.version(), manifests: self.manifests.clone(), cursor }
    }

    /// Takes an update, or a piece of one, that answers the present `position()`. Returns what to write to which store,
    /// which may wait for the disk and so is done without the mirror's lock. After that, call `finish`.
    pub fn begin(&mut self, update: &mut Update) -> (Arc<Store>, impl FnOnce(&mut Rows) -> io::Result<()> + use<>) {
        if update.afresh {
            self.arriving = Some(Arriving { new_store: Some(Store::new(self.dir.clone())), ..Arriving::default() });
        }
        let new_store = self.arriving.as_ref().and_then(|arriving| arriving.new_store.clone());
        let (mut unfollowed, mut collect) = (Vec::new(), None);
        if new_store.is_none() {
            let unread = self.records.gc_watermark.min(self.store.oldest_reader().unwrap_or(self.records.gc_watermark));
            collect = (unread > self.collected).then_some(unread);
            (unfollowed, self.collected) = (mem::take(&mut self.unfollowed), unread.max(self.collected));
        }
        let (me, entries) = (self.me, mem::take(&mut update.objects));
        let listings: Vec<_> = update.manifests.iter_mut().map(|(id, listings)| (*id, mem::take(listings))).collect();
        let write = move |rows: &mut Rows| {
            unfollowed.into_iter().try_for_each(|manifest| manifests::forget(rows, manifest, files::unindex))?;
            if let Some(gc_watermark) = collect {
                objects::forget_below(rows, gc_watermark)?;
                manifests::forget_below(rows, gc_watermark, files::unindex)?;
            }
            entries.into_iter().try_for_each(|entry| objects::write(rows, entry))?;
            for (manifest, listings) in listings {
                listings.iter().try_for_each(|listing| files::put(rows, me, manifest, listing))?;
            }
            Ok(())
        };
        (new_store.unwrap_or_else(|| self.store.clone()), write)
    }

    pub fn finish(&mut self, update: Update) {
        let mut arriving = self.arriving.take().unwrap_or_default();
        arriving.entries.extend(update.entries);
        arriving.gc_watermark = arriving.gc_watermark.max(update.gc_watermark);
        if update.cursor.is_some() {
            self.arriving = Some(Arriving { cursor: update.cursor, ..arriving });
            return;
        }
        if let Some(store) = arriving.new_store {
            (self.records, self.manifests, self.snapshots, self.unfollowed, self.collected) = Default::default();
            self.store = store;
        }
        self.records.extend(arriving.entries);
        self.records.version = update.version;
        let followed = mem::replace(&mut self.manifests, update.manifests.into_iter().map(|(id, _)| id).collect());
        self.unfollowed.extend(followed.into_iter().filter(|manifest| !self.manifests.contains(manifest)));
        self.forget_below(arriving.gc_watermark);
    }

    pub fn forget_below(&mut self, gc_watermark: Version) {
        self.records.forget_below(gc_watermark);
        self.snapshots.retain(|snapshot| snapshot.version() >= gc_watermark);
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
        if let Some(snapshot) = self.snapshots.iter().find(|snapshot| snapshot.version() == version) {
            return Ok(snapshot.clone());
        }
        let snapshot = Snapshot::new(&self.records, version, self.snapshots.front().map(Arc::as_ref));
        let snapshot = Arc::new(snapshot.with_objects(self.store.reader(version)));
        self.snapshots.truncate(CACHED_SNAPSHOTS - 1);
        self.snapshots.push_front(snapshot.clone());
        Ok(snapshot)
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
        let (store, rows) = (self.store.clone(), self.store.rows());
        let read = move || {
            let _open = store;
            or_stop(manifests::seen_at(&*rows, manifest, table, version, after))
        };
        Ok(self.manifests.contains(&manifest).then_some(read))
    }
}
