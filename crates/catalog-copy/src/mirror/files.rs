//! What a node's upkeep asks about its files, and the two indexes of listings that answer without reading all of them.

use std::{collections::BTreeSet, io, sync::Arc};

use catalog_state::{
    Segment, SegmentId,
    records::{Key, Record},
    segment::{Listing, ManifestId},
    state::{
        Intents, history, manifests,
        readable::Readable,
        recovery::Recovery,
        rows::{FrozenRows, ReadRows, Rows, Space, successor},
    },
};
use itertools::Itertools;
use model::{NodeId, Replica, SegmentKind, ShardId, TableId, Version};
use serde::{Deserialize, Serialize};

use super::Mirror;
use crate::store::{Store, or_stop};

/// Listings that an iterator reads at a time.
const BATCH_LISTINGS: usize = 64;

/// Where a segment is listed, and until when.
#[derive(Serialize, Deserialize)]
struct File {
    shard: ShardId,
    removed: Option<Version>,
}

/// A listing, in the index by segment id.
#[derive(Serialize, Deserialize)]
struct IndexedFile {
    file: File,
    added: Version,
    /// A commit is compared with all deletions since its snapshot, also those that no snapshot sees any more.
    is_vector: bool,
}

/// Adds or replaces a listing.
pub fn put(rows: &mut Rows, me: NodeId, manifest: ManifestId, listing: &Listing) -> io::Result<()> {
    let Segment { table, id, shard, ref holders, .. } = listing.segment;
    if let Some(old) = rows.read::<IndexedFile>(&file_key(id, manifest, table))? {
        rows.erase(&unheld_key(old.file.shard, table, id))?;
    }
    let is_vector = listing.segment.kind == SegmentKind::Deletions;
    let file = File { shard, removed: listing.removed };
    rows.write(&file_key(id, manifest, table), &IndexedFile { file, added: listing.added, is_vector })?;
    match listing.removed {
        Some(removed) => manifests::touch(rows, manifest, listing, removed)?,
        None if holders.iter().any(|holder| holder.node == me) => {}
        None => rows.write(&unheld_key(shard, table, id), &(manifest, table, id))?,
    }
    manifests::put(rows, manifest, listing)
}

/// For a listing that has been erased.
pub fn unindex(rows: &mut Rows, manifest: ManifestId, listing: &Listing) -> io::Result<()> {
    let Segment { table, id, shard, .. } = listing.segment;
    rows.erase(&unheld_key(shard, table, id))?;
    rows.erase(&file_key(id, manifest, table))
}

/// Clones list one file under several tables, and each listing keeps it.
fn file_key(id: SegmentId, manifest: ManifestId, table: TableId) -> Vec<u8> {
    Space::File.key(id.numbers().into_iter().chain([manifest.number(), table.0.into()]))
}

/// All that list the file, each with its manifest and its table.
fn indexed(rows: &FrozenRows, id: SegmentId) -> impl Iterator<Item = (ManifestId, TableId, IndexedFile)> {
    let prefix = Space::File.key(id.numbers());
    or_stop(rows.scan(prefix.clone(), &prefix)).map(move |row| {
        let (key, file) = or_stop(row);
        let [manifest, table] = [0, 1].map(|at| u64::from_be_bytes(key[prefix.len()..].as_chunks::<8>().0[at]));
        let manifest = u32::try_from(manifest).map_or(ManifestId::Replicated, |it| ManifestId::Shard(ShardId(it)));
        (manifest, TableId(table as u32), file)
    })
}

fn unheld_key(shard: ShardId, table: TableId, id: SegmentId) -> Vec<u8> {
    Space::Unheld.key([shard.0.into(), table.0.into()].into_iter().chain(id.numbers()))
}

impl Mirror {
    /// The shard's segments that have not been removed, if this node follows it.
    pub fn present(&self, shard: ShardId) -> impl Iterator<Item = Segment> + use<> {
        self.present_by_manifest(shard).map(|(_, segment)| segment)
    }

    /// The same, each with the manifest that lists it.
    pub fn present_by_manifest(&self, shard: ShardId) -> impl Iterator<Item = (ManifestId, Segment)> + use<> {
        let (store, version) = (self.store.clone(), self.version());
        let followed =
            ManifestId::holding(shard).map(|manifest| self.manifests.contains(&manifest).then_some(manifest));
        let of_manifest = move |manifest: ManifestId| {
            in_batches(store.clone(), Space::Listing.key([manifest.number()]), |_, it| Ok(it))
                .filter(move |listing: &Listing| listing.added <= version && listing.segment.shard == shard)
                .map(move |listing| (manifest, listing.segment))
        };
        followed.into_iter().flatten().flat_map(of_manifest)
    }

    /// Those of `present` that this node is not known to hold.
    pub fn unheld(&self, shard: ShardId) -> impl Iterator<Item = Segment> + use<> {
        let version = self.version();
        let find = |rows: &FrozenRows, (manifest, table, id)| manifests::find(rows, manifest, table, id);
        let listings = in_batches(self.store.clone(), Space::Unheld.key([shard.0.into()]), find).flatten();
        listings.filter(move |listing| listing.added <= version).map(|listing| listing.segment)
    }

    /// Gives the way to read those of `present` that name this file, which needs no lock. They are in the order of their tables.
    pub fn listings_of(&self, id: SegmentId, shard: ShardId) -> impl FnOnce() -> Vec<Segment> + use<> {
        let (store, version) = (self.store.clone(), self.version());
        move || {
            let rows = store.rows();
            let present = indexed(&rows, id).filter(|(.., it)| it.file.shard == shard && it.file.removed.is_none());
            let listings =
                present.filter_map(|(manifest, table, _)| or_stop(manifests::find(&*rows, manifest, table, id)));
            listings.filter(|listing| listing.added <= version).map(|listing| listing.segment).collect()
        }
    }

    /// Gives the way to ask whether the segment is a past state's, or that of an uncommitted clone of one.
    pub fn is_of_past_state(&self, &Segment { table, id, .. }: &Segment) -> impl FnOnce() -> bool + use<> {
        let store = self.store.clone();
        move || {
            let rows = store.rows();
            let listing = Vec::from_iter(indexed(&rows, id).map(|(_, table, _)| table));
            let owners = if listing.contains(&table) { vec![table] } else { [listing, vec![table]].concat() };
            owners.into_iter().any(|table| or_stop(history::has_been_past(&*rows, table)))
        }
    }

    /// The segments that only older snapshots read, each with this node's replica that should have its file. With
    /// `incoming`, they are all those of the shard that this replica is about to join.
    pub fn replaced(
        &mut self,
        incoming: Option<(ShardId, Replica)>,
    ) -> impl Iterator<Item = (Replica, Segment)> + use<> {
        let (me, store, gc_watermark) = (self.me, self.store.clone(), self.records.gc_watermark);
        let replicas: Arc<BTreeSet<_>> = Arc::new(self.replicas().collect());
        let latest = self.latest();
        let of_manifest = move |manifest: ManifestId| {
            let (replicas, latest) = (replicas.clone(), latest.clone());
            let read = move |rows: &FrozenRows, listing: Listing| {
                let is_ours =
                    |it: &&Replica| it.node == me && replicas.contains(&(listing.segment.shard, it.generation));
                // A replica that is newer than the listing inherits its file from a holder that has left the shard.
                let heir = || {
                    let shard = latest.shard(listing.segment.shard)?;
                    let is_short = listing.segment.copies_on(&shard.replicas) < listing.segment.holders.len();
                    shard.replicas.iter().find(|it| is_short && it.node == me && it.generation > listing.added.0)
                };
                let replica = match &incoming {
                    Some((shard, replica)) => Some(replica).filter(|_| listing.segment.shard == *shard),
                    None => listing.segment.holders.iter().find(is_ours).or_else(heir),
                };
                let Some(&replica) = replica.filter(|_| listing.outlives(gc_watermark)) else { return Ok(None) };
                // After a split, the same file is also listed under the new shard.
                let prefix = Space::File.key(listing.segment.id.numbers());
                let files: Vec<(_, IndexedFile)> = rows.scan(prefix.clone(), &prefix)?.try_collect()?;
                Ok(files.iter().all(|(_, it)| it.file.removed.is_some()).then_some((replica, listing.segment)))
            };
            in_batches(store.clone(), Space::RemovedListing.key([manifest.number()]), read).flatten()
        };
        let matters = move |it: &ManifestId| incoming.is_none_or(|(shard, _)| ManifestId::holding(shard).contains(it));
        self.manifests.clone().into_iter().filter(matters).flat_map(of_manifest)
    }

    /// This node's, at any version since the GC watermark, with their generations.
    fn replicas(&self) -> impl Iterator<Item = (ShardId, u64)> {
        self.records.replicas_on(self.me).chain(self.former_replicas.keys().copied())
    }

    /// The replicated tables that have segments, and the hashed ones that have narrow segments.
    pub fn replicated_tables(&self) -> impl Iterator<Item = TableId> + use<> {
        let (store, manifest, mut least) = (self.store.clone(), ManifestId::Replicated.number(), 0);
        std::iter::from_fn(move || {
            let (rows, start) = (store.rows(), Space::Listing.key([manifest, least]));
            let (_, first) = or_stop(or_stop(rows.scan::<Listing>(Space::Listing.key([manifest]), &start)).next()?);
            least = u64::from(first.segment.table.0) + 1;
            Some(first.segment.table)
        })
    }

    /// `intents` must be as they were at this mirror's version or earlier.
    pub fn needed(&self, intents: Intents) -> Needed {
        Needed {
            version: self.version(),
            gc_watermark: self.records.gc_watermark,
            readable: self.readable.clone(),
            let_go_through: self.let_go_through,
            unfollowed: self.unfollowed.clone(),
            intents,
            replicas: self.replicas().collect(),
            last_shard: self.records.last_shard(),
            recovery: match self.records.latest(&Key::Recovery) {
                Some(Record::Recovery(recovery)) => Some(recovery.clone()),
                _ => None,
            },
            rows: self.store.rows(),
            _store: self.store.clone(),
        }
    }
}

/// Each batch is read from the rows as they are then, so the iterator may be kept for any time.
fn in_batches<Row: serde::de::DeserializeOwned, T>(
    store: Arc<Store>,
    prefix: Vec<u8>,
    read: impl Fn(&FrozenRows, Row) -> io::Result<T>,
) -> impl Iterator<Item = T> {
    let mut start = prefix.clone();
    let next_batch = move || {
        let rows = store.rows();
        let batch: Vec<(_, Row)> =
            or_stop(or_stop(rows.scan(prefix.clone(), &start)).take(BATCH_LISTINGS).try_collect());
        start = successor(&batch.last()?.0);
        Some(batch.into_iter().map(|(_, row)| or_stop(read(&rows, row))).collect_vec())
    };
    std::iter::from_fn(next_batch).flatten()
}

/// Which of a node's files some snapshot or some write can still need. A file that is not needed never will be again,
/// so deleting it may take any time: a shard that comes back does so under a new generation.
///
/// While it is kept, the store reuses no page, and so its file grows with the feed.
pub struct Needed {
    version: Version,
    gc_watermark: Version,
    readable: Readable,
    let_go_through: Version,
    /// The store has their listings until the next update, but no longer hears of their removal.
    unfollowed: Vec<ManifestId>,
    intents: Intents,
    replicas: BTreeSet<(ShardId, u64)>,
    last_shard: Option<ShardId>,
    recovery: Option<Arc<Recovery>>,
    rows: Arc<FrozenRows>,
    _store: Arc<Store>,
}

impl Needed {
    /// Whether a file that this node keeps for its replicas of this generation must stay.
    pub fn segment(&self, generation: u64, id: SegmentId) -> bool {
        // A generation is the version that made the replica, so a later one is a replica that we have yet to hear of.
        let unheard_of = generation > self.version.0;
        // A piece of an update may move a replicated table's listing to the child of a split that we have yet to hear of.
        let is_ours = |shard| self.replicas.contains(&(shard, generation)) || Some(shard) > self.last_shard;
        unheard_of || !self.intents.is_over(id.intent) || self.shards_of(id).any(is_ours)
    }

    /// Whether the file may hold rows that were acknowledged, and that a recovery of the catalog has given up.
    pub fn may_be_of_lost_commit(&self, id: SegmentId) -> bool {
        self.recovery.as_ref().is_some_and(|recovery| recovery.may_have_lost(id.intent))
    }

    /// Whether some snapshot can still see this segment of a replicated table.
    pub fn replicated_segment(&self, id: SegmentId) -> bool {
        !self.intents.is_over(id.intent) || self.shards_of(id).next().is_some()
    }

    /// After a split, older snapshots list the segment under the shard that was split.
    fn shards_of(&self, id: SegmentId) -> impl Iterator<Item = ShardId> {
        let is_seen = |table, it: &IndexedFile, removed| {
            let is_let_go = || {
                removed <= self.let_go_through
                    && or_stop(history::given_up_at(&*self.rows, table)).is_some_and(|at| at <= self.let_go_through)
            };
            removed > self.gc_watermark && (it.is_vector || self.readable.sees(it.added, removed)) && !is_let_go()
        };
        let files = indexed(&self.rows, id).filter(|(manifest, ..)| !self.unfollowed.contains(manifest));
        files
            .filter(move |(_, table, it)| it.file.removed.is_none_or(|removed| is_seen(*table, it, removed)))
            .map(|(.., it)| it.file.shard)
    }
}
