//! What a voter tells a node that follows the catalog.
//!
//! An update that is too large for one message comes in pieces. The voter keeps nothing between them: each piece says
//! where the next begins, and any voter can go on from there. That works although the state moves on meanwhile, because
//! everything in it carries the version that made it, and a piece leaves out what is later than the update's version.

use std::{collections::BTreeSet, io};

use model::{Error, NodeId, Result, SqlState, TableId, Version};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{
    State, ended, inlined,
    manifests::{self, Touch},
    objects::{self, Object, ObjectEntry, ObjectKey},
    rows::{ReadRows, Space},
};
use crate::{
    Inlined, KeyHash, Limits, Segment, SegmentId,
    inlined::home_hash,
    records::{Ended, Entry, Key, Record, Records},
    segment::{Listing, ManifestId},
};

/// The inlined commits in one update may take the room of this many pieces.
const INLINED_PIECES: usize = 2;

/// How far a node has come. It asks with this, so voters keep nothing for it and any of them can answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Position {
    pub version: Version,
    pub manifests: Vec<ManifestId>,
    /// If it is in the middle of an update.
    pub cursor: Option<Cursor>,
}

/// What takes a node from its position to `version`, or a piece of that.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Update {
    pub version: Version,
    pub gc_watermark: Version,
    /// The node was behind the GC watermark, so this piece and those that follow replace all that it has.
    pub afresh: bool,
    /// The latest records, each with the version that made it. All are in the first piece.
    pub entries: Vec<(Key, Version, Record)>,
    /// Each with the version that ended it, and without its entry if that is the latest which the node has.
    /// That one is left out altogether if it ended where its successor among `entries` begins.
    pub ended: Vec<(Key, Version, Option<Entry>)>,
    pub objects: Vec<ObjectEntry>,
    /// Every manifest that the node should follow, with listings that it lacks. It may be empty if that is no news.
    pub manifests: Vec<(ManifestId, Vec<Listing>)>,
    /// What the inlined commits since the position did to replicated tables, and within `Records::hashes_on` the node.
    /// None if they are left out, as from an update that is too large for one piece.
    pub inlined: Option<Vec<(Version, Inlined)>>,
    /// None in the last piece.
    pub cursor: Option<Cursor>,
}

/// Where the next piece of an update begins.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cursor {
    version: Version,
    /// The update brings the changes after this version, or with none, everything.
    since: Option<Version>,
    followed: Vec<ManifestId>,
    /// An index into `sources`, and the first row of that source that has not been sent.
    source: usize,
    row: Vec<u8>,
    statistics_bytes: usize,
    /// The version of the voter that made the last piece. One that is behind it could miss a listing that was removed
    /// in between, and so has moved from one source to another.
    pub voter_version: Version,
}

/// A range of rows that an update is read from.
#[derive(Clone, Copy)]
enum Source {
    EndedAfter(Version),
    AllObjects,
    ObjectsAfter(Version),
    /// Each has the manifest's place among those followed.
    AllListings(usize, Space),
    ListingsAfter(usize, Version),
}

impl Update {
    /// Whether it is whole, and has nothing but inlined commits. Only a statement can be waiting for those.
    pub fn is_only_inlined(&self) -> bool {
        let is_inlined = |entry: &ObjectEntry| matches!(entry, (ObjectKey::Unflushed(_), _, Some(_)));
        let has_listings = self.manifests.iter().any(|(_, listings)| !listings.is_empty());
        let has_records = !self.entries.is_empty() || !self.ended.is_empty();
        let has_more = self.afresh || self.cursor.is_some() || has_records || has_listings;
        !has_more && !self.objects.is_empty() && self.objects.iter().all(is_inlined)
    }
}

impl Cursor {
    /// The update has to start over if the GC watermark passes this.
    pub fn oldest_needed(&self) -> Version {
        self.since.unwrap_or(self.version)
    }

    fn sources(&self, position: &Position) -> Vec<Source> {
        let mut sources = vec![
            Source::EndedAfter(self.since.unwrap_or_default()),
            self.since.map_or(Source::AllObjects, Source::ObjectsAfter),
        ];
        for (place, manifest) in self.followed.iter().enumerate() {
            match self.since.filter(|_| position.manifests.contains(manifest)) {
                Some(since) => sources.push(Source::ListingsAfter(place, since)),
                // In this order, a listing that is removed between two pieces is met at least once.
                None => {
                    sources.extend([Space::Listing, Space::RemovedListing].map(|it| Source::AllListings(place, it)))
                }
            }
        }
        sources
    }
}

impl State {
    /// The state must have reached the `voter_version` of the position's cursor.
    pub fn update(
        &self,
        rows: &impl ReadRows,
        node: NodeId,
        position: &Position,
        piece_bytes: usize,
    ) -> io::Result<Update> {
        let records = &self.records;
        let mut update = Update { gc_watermark: records.gc_watermark, ..Update::default() };
        let cursor = position.cursor.clone().filter(|cursor| cursor.oldest_needed() >= records.gc_watermark);
        let cursor = cursor.map(io::Result::Ok).unwrap_or_else(|| {
            // What the node has of an update that it cannot finish must go too.
            update.afresh = position.version < records.gc_watermark || position.cursor.is_some();
            let since = (!update.afresh).then_some(position.version);
            update.entries =
                records.after(since.unwrap_or_default()).map(|(key, it)| (key, it.made, it.record)).collect();
            Ok(Cursor {
                version: records.version,
                since,
                followed: self.followed(rows, node, position, since)?,
                source: 0,
                row: Vec::new(),
                statistics_bytes: 0,
                voter_version: records.version,
            })
        })?;
        update.version = cursor.version;
        update.manifests = cursor.followed.iter().map(|&manifest| (manifest, Vec::new())).collect();
        let mut piece = Piece {
            records,
            rows,
            limits: self.limits,
            update,
            cursor: Cursor { voter_version: records.version, ..cursor },
            room_bytes: piece_bytes,
        };
        for source in piece.cursor.sources(position).into_iter().skip(piece.cursor.source) {
            if !piece.read(source)? {
                return Ok(Update { cursor: Some(piece.cursor), ..piece.update });
            }
            (piece.cursor.source, piece.cursor.row) = (piece.cursor.source + 1, Vec::new());
        }
        let mut update = piece.update;
        if !update.afresh && position.cursor.is_none() {
            update.inlined = self.inlined_for(rows, node, position.version, &update, piece_bytes)?;
            let without_listings =
                update.manifests.iter().map(|(manifest, listings)| listings.is_empty().then_some(manifest));
            if without_listings.eq(position.manifests.iter().map(Some)) {
                update.manifests.clear();
            }
        }
        Ok(update)
    }

    fn inlined_for(
        &self,
        rows: &impl ReadRows,
        node: NodeId,
        since: Version,
        update: &Update,
        piece_bytes: usize,
    ) -> io::Result<Option<Vec<(Version, Inlined)>>> {
        let table = |(key, ..): &ObjectEntry| if let ObjectKey::Unflushed(table) = key { Some(*table) } else { None };
        let ranges = self.records.hashes_on(node, update.manifests.iter().map(|(manifest, _)| *manifest));
        let (mut commits, mut bytes) = (Vec::new(), 0);
        for table in BTreeSet::from_iter(update.objects.iter().filter_map(table)) {
            let wanted = ranges.iter().copied().chain([[home_hash(table); 2].into()]).collect();
            for commit in inlined::between(rows, table, (since, update.version), wanted)? {
                let (version, whole) = commit?;
                let Some(part) = part_for(&whole, &ranges) else { continue };
                if bytes / INLINED_PIECES > piece_bytes {
                    return Ok(None);
                }
                bytes += part.tally().bytes as usize;
                commits.push((version, part));
            }
        }
        Ok(Some(commits))
    }

    fn followed(
        &self,
        rows: &impl ReadRows,
        node: NodeId,
        position: &Position,
        since: Option<Version>,
    ) -> io::Result<Vec<ManifestId>> {
        let records = &self.records;
        // Every node asks after every write, so the usual answer must not take a look at every shard.
        let mut followed: BTreeSet<_> = if since.is_some_and(|since| records.cluster_is_as_at(since)) {
            let is_still_there =
                |it: &ManifestId| matches!(*it, ManifestId::Shard(shard) if records.has_replica(node, shard));
            position.manifests.iter().copied().filter(is_still_there).collect()
        } else {
            records.replicas_on(node).map(|(shard, _)| ManifestId::Shard(shard)).collect()
        };
        followed.extend(ended::former_shards(rows, node)?.into_iter().map(ManifestId::Shard));
        followed.insert(ManifestId::Replicated);
        Ok(followed.into_iter().collect())
    }

    /// For a node that does not follow the manifest. The state must have reached `version`.
    pub fn segments(
        &self,
        rows: &impl ReadRows,
        version: Version,
        manifest: ManifestId,
        table: TableId,
        after: Option<SegmentId>,
    ) -> io::Result<Result<Vec<Segment>>> {
        if version < self.records.gc_watermark {
            return Ok(Err(too_old(version)));
        }
        manifests::seen_at(rows, manifest, table, version, after, self.limits.page_segments).map(Ok)
    }
}

/// What a node that follows these ranges of key hashes is sent of a commit.
pub(super) fn part_for(whole: &Inlined, ranges: &[(u64, u64)]) -> Option<Inlined> {
    let home = KeyHash::new(home_hash(whole.table));
    whole.part(|hash| hash == home || ranges.iter().any(|&range| hash.is_within(range)))
}

/// A piece that is being filled.
struct Piece<'a, R> {
    records: &'a Records,
    rows: &'a R,
    limits: &'a Limits,
    update: Update,
    cursor: Cursor,
    room_bytes: usize,
}

impl<R: ReadRows> Piece<'_, R> {
    /// Returns false if the piece was full before the source's end.
    fn read(&mut self, source: Source) -> io::Result<bool> {
        let (rows, through) = (self.rows, self.cursor.version);
        match source {
            Source::EndedAfter(since) => {
                let range = [since, through].map(|version| Space::Ended.key([version.0 + 1]));
                self.read_range(range.into(), |piece, Ended { key, entry, until }| {
                    if entry.made <= since && piece.records.entry(&key).is_some_and(|next| next.made == until) {
                        return Ok(());
                    }
                    let ended = (key, until, Some(entry).filter(|entry| entry.made > since));
                    piece.room_bytes = piece.room_bytes.saturating_sub(model::encoded_len(&ended));
                    piece.update.ended.push(ended);
                    Ok(())
                })
            }
            Source::AllObjects => {
                let range = (Space::Object.key([]), Space::Object.key([u64::MAX]));
                self.read_range(range, |piece, entry| piece.add_object(entry))
            }
            Source::ObjectsAfter(since) => {
                let range = [since, through].map(|version| Space::ObjectChange.key([version.0 + 1]));
                self.read_range(range.into(), |piece, (key, version): (ObjectKey, Version)| {
                    objects::entry(rows, &key, version)?.map_or(Ok(()), |entry| piece.add_object(entry))
                })
            }
            Source::AllListings(place, space) => {
                let range = space.range(self.cursor.followed[place].number());
                self.read_range(range, |piece, listing| {
                    piece.add_listing(place, Some(listing));
                    Ok(())
                })
            }
            Source::ListingsAfter(place, since) => {
                let manifest = self.cursor.followed[place];
                let range = [since, through].map(|version| Space::Touch.key([manifest.number(), version.0 + 1]));
                self.read_range(range.into(), |piece, touch: Touch| {
                    manifests::find(rows, manifest, touch.table, touch.id).map(|found| piece.add_listing(place, found))
                })
            }
        }
    }

    fn read_range<T: DeserializeOwned>(
        &mut self,
        (start, end): (Vec<u8>, Vec<u8>),
        mut add: impl FnMut(&mut Self, T) -> io::Result<()>,
    ) -> io::Result<bool> {
        let (rows, start) = (self.rows, start.max(self.cursor.row.clone()));
        for row in rows.scan_between(&start, &end)? {
            let (key, value) = row?;
            if self.room_bytes == 0 {
                self.cursor.row = key;
                return Ok(false);
            }
            add(self, value)?;
        }
        Ok(true)
    }

    fn add_object(&mut self, mut entry: ObjectEntry) -> io::Result<()> {
        if entry.1 > self.cursor.version {
            return Ok(());
        }
        if let (ObjectKey::Statistics(table), _, Some(Object::Statistics(bytes))) = &mut entry
            && self.cursor.statistics_bytes < self.limits.statistics_bytes
        {
            *bytes = objects::statistics(self.rows, *table)?.unwrap_or_default();
            self.cursor.statistics_bytes += bytes.len();
        }
        self.room_bytes = self.room_bytes.saturating_sub(model::encoded_len(&entry));
        self.update.objects.push(entry);
        Ok(())
    }

    fn add_listing(&mut self, place: usize, listing: Option<Listing>) {
        let through = self.cursor.version;
        if let Some(listing) = listing.filter(|listing| listing.added <= through) {
            self.room_bytes = self.room_bytes.saturating_sub(model::encoded_len(&listing));
            let removed = listing.removed.filter(|&removed| removed <= through);
            self.update.manifests[place].1.push(Listing { removed, ..listing });
        }
    }
}

pub fn too_old(version: Version) -> Error {
    Error::new(SqlState::SNAPSHOT_TOO_OLD, format!("snapshot {version} is too old"))
        .with_detail("Its lease ran out, because the coordinator could not reach the catalog for a long time.")
        .with_hint("Run the statement again.")
}
