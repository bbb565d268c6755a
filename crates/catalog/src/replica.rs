use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use model::{Error, NodeId, Result, ShardId, TableId, Version};

use crate::{
    Segment, SegmentId, Snapshot,
    records::Records,
    segment::{Listing, ManifestId, Stub, removed_kept_whole},
    state::{
        Intents,
        feed::{Position, Update, too_old},
    },
};

/// The queries that run at one time use a few recent versions. Another is made again from the records.
const CACHED_SNAPSHOTS: usize = 8;

/// The part of the catalog that one node follows, at every version from the horizon through the feed's.
///
/// It lives in memory only. A node that starts asks for it afresh, so an old disk cannot make it wrong.
#[derive(Default)]
pub struct Replica {
    records: Records,
    manifests: BTreeMap<ManifestId, BTreeMap<TableId, Listings>>,
    snapshots: VecDeque<Arc<Snapshot>>,
}

impl Replica {
    pub fn version(&self) -> Version {
        self.records.version
    }

    pub fn position(&self) -> Position {
        Position { version: self.version(), manifests: self.manifests.keys().copied().collect() }
    }

    /// `update` answers the present `position()`.
    pub fn apply(&mut self, update: Update) {
        if update.afresh {
            *self = Self::default();
        }
        for entry in update.entries {
            self.records.add(entry);
        }
        self.records.version = update.version;
        let mut followed = std::mem::take(&mut self.manifests);
        let kept_whole = removed_kept_whole(update.manifests.len());
        for (id, listings) in update.manifests {
            let mut manifest = followed.remove(&id).unwrap_or_default();
            let removes = listings.iter().any(|listing| listing.removed.is_some());
            for listing in listings {
                manifest.entry(listing.segment.table).or_default().insert(listing);
            }
            if removes {
                cut_down(&mut manifest, kept_whole);
            }
            self.manifests.insert(id, manifest);
        }
        for (id, stubs) in update.stubs {
            let manifest = self.manifests.entry(id).or_default();
            stubs.into_iter().for_each(|stub| manifest.entry(stub.table).or_default().insert_stub(stub));
        }
        self.forget_below(update.horizon);
    }

    pub fn forget_below(&mut self, horizon: Version) {
        if horizon <= self.records.horizon {
            return;
        }
        self.records.forget_below(horizon);
        self.snapshots.retain(|snapshot| snapshot.version() >= horizon);
        for manifest in self.manifests.values_mut() {
            manifest.values_mut().for_each(|table| table.forget_below(horizon));
            manifest.retain(|_, table| table.files().next().is_some());
        }
    }

    /// Having heard nothing of a version never counts as "nothing has changed".
    fn covers(&self, version: Version) -> Result<()> {
        if version > self.version() {
            return Err(Error::internal(format!("the feed has not reached version {version}")));
        }
        if version < self.records.horizon { Err(too_old(version)) } else { Ok(()) }
    }

    pub fn at(&mut self, version: Version) -> Result<Arc<Snapshot>> {
        self.covers(version)?;
        if let Some(snapshot) = self.snapshots.iter().find(|snapshot| snapshot.version() == version) {
            return Ok(snapshot.clone());
        }
        let snapshot = Arc::new(Snapshot::new(&self.records, version, self.snapshots.front().map(Arc::as_ref)));
        self.snapshots.truncate(CACHED_SNAPSHOTS - 1);
        self.snapshots.push_front(snapshot.clone());
        Ok(snapshot)
    }

    pub fn latest(&mut self) -> Arc<Snapshot> {
        self.at(self.version()).expect("the horizon never passes the latest version")
    }

    /// None if this node does not follow the manifest, or has only stubs of some that the version may see.
    pub fn segments(&self, version: Version, manifest: ManifestId, table: TableId) -> Result<Option<Vec<Segment>>> {
        self.covers(version)?;
        let followed = self.manifests.get(&manifest);
        Ok(followed.and_then(|manifest| manifest.get(&table).map_or(Some(Vec::new()), |it| it.seen_at(version))))
    }

    /// The shard's segments at the latest version, if this node follows it.
    pub fn present(&self, shard: ShardId) -> impl Iterator<Item = &Segment> {
        let manifests = [ManifestId::Shard(shard), ManifestId::Replicated].map(|id| self.manifests.get(&id));
        let tables = manifests.into_iter().flatten().flat_map(BTreeMap::values);
        let present = tables.flat_map(|table| table.present.values()).map(|listing| &listing.segment);
        present.filter(move |segment| segment.shard == shard)
    }

    /// `intents` must be as they were at this replica's version or earlier.
    pub fn needed(&self, node: NodeId, intents: Intents) -> Needed {
        let tables = self.manifests.values().flat_map(BTreeMap::values);
        let listed = tables.flat_map(Listings::files);
        Needed {
            version: self.version(),
            intents,
            copies: self.records.copies_on(node).collect(),
            listed: listed.collect(),
        }
    }
}

/// Turns the listings that were removed first into stubs, until no more than `kept_whole` are left.
fn cut_down(manifest: &mut BTreeMap<TableId, Listings>, kept_whole: usize) {
    let mut whole: usize = manifest.values().flat_map(|table| table.removed.values()).map(BTreeMap::len).sum();
    let first_removal = |table: &Listings| table.removed.keys().next().copied().unwrap_or(Version(u64::MAX));
    while whole > kept_whole
        && let Some(table) = manifest.values_mut().min_by_key(|table| first_removal(table))
        && let Some((_, listings)) = table.removed.pop_first()
    {
        whole -= listings.len();
        listings.values().filter_map(Listing::stub).for_each(|stub| table.insert_stub(stub));
    }
}

/// One table's part of a manifest. After many small inserts nearly all of it has been replaced by compaction, so those
/// listings are kept where a scan of a later version does not meet them.
#[derive(Default)]
struct Listings {
    present: BTreeMap<SegmentId, Listing>,
    /// By the version that removed them.
    removed: BTreeMap<Version, BTreeMap<SegmentId, Listing>>,
    /// Likewise.
    stubs: BTreeMap<Version, Vec<(SegmentId, ShardId)>>,
}

impl Listings {
    fn insert(&mut self, listing: Listing) {
        let id = listing.segment.id;
        self.present.remove(&id);
        match listing.removed {
            Some(version) => self.removed.entry(version).or_default().insert(id, listing),
            None => self.present.insert(id, listing),
        };
    }

    fn insert_stub(&mut self, stub: Stub) {
        self.present.remove(&stub.id);
        self.stubs.entry(stub.removed).or_default().push((stub.id, stub.shard));
    }

    fn forget_below(&mut self, horizon: Version) {
        self.removed.retain(|&version, _| version > horizon);
        self.stubs.retain(|&version, _| version > horizon);
    }

    /// In the order of their ids.
    fn seen_at(&self, version: Version) -> Option<Vec<Segment>> {
        if self.stubs.last_key_value().is_some_and(|(&removed, _)| removed > version) {
            return None;
        }
        let removed_later = self.removed.range(Version(version.0 + 1)..).flat_map(|(_, listings)| listings.values());
        let seen = self.present.values().chain(removed_later).filter(|listing| listing.is_seen_at(version));
        let mut segments: Vec<_> = seen.map(|listing| listing.segment.clone()).collect();
        segments.sort_by_key(|segment| segment.id);
        Some(segments)
    }

    fn files(&self) -> impl Iterator<Item = (SegmentId, ShardId)> {
        let whole = self.present.values().chain(self.removed.values().flat_map(BTreeMap::values));
        whole.map(|listing| (listing.segment.id, listing.segment.shard)).chain(self.stubs.values().flatten().copied())
    }
}

/// Which of a node's files some snapshot or some write can still need. A file that is not needed never will be again,
/// so deleting it may take any time: a shard that comes back does so under a new generation.
pub struct Needed {
    version: Version,
    intents: Intents,
    copies: BTreeSet<(ShardId, u64)>,
    listed: BTreeSet<(SegmentId, ShardId)>,
}

impl Needed {
    /// Whether a file that this node keeps for its copies of this generation must stay.
    pub fn segment(&self, generation: u64, id: SegmentId) -> bool {
        // A generation is the version that made the copy, so a later one is a copy that we have yet to hear of.
        let unheard_of = generation > self.version.0;
        unheard_of
            || !self.intents.is_over(id.intent)
            || self.shards_of(id).any(|shard| self.copies.contains(&(shard, generation)))
    }

    /// Whether some snapshot can still see this segment of a replicated table.
    pub fn replicated_segment(&self, id: SegmentId) -> bool {
        !self.intents.is_over(id.intent) || self.shards_of(id).next().is_some()
    }

    /// After a split, older snapshots list the segment under the shard that was split.
    fn shards_of(&self, id: SegmentId) -> impl Iterator<Item = ShardId> {
        self.listed.range((id, ShardId(0))..=(id, ShardId(u32::MAX))).map(|&(_, shard)| shard)
    }
}
