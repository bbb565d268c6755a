//! Listings of segments, among the rows of a voter or a follower. There are too many for memory, so nothing here holds
//! more than a page of them at a time.
//!
//! While an old snapshot is open nearly all listings may be of segments that compaction has replaced. So those are kept
//! apart, where reading a later version does not meet them.

use std::io;

use itertools::Itertools;
use model::{Replica, ShardId, TableId, Version};
use redb::ReadableTable;
use serde::{Deserialize, Serialize};

use super::rows::{ReadRows, Rows, Space, successor};
use crate::{
    Segment, SegmentId,
    segment::{Listing, ManifestId},
};

/// A change to manifests that has been checked and cannot be refused.
pub enum Edit {
    Add(ManifestId, Segment),
    Remove(ManifestId, Listing),
    /// Removes all of a table's segments in these manifests.
    Clear(Vec<ManifestId>, TableId),
    /// Lists the segments that `source` has in these manifests for its clone too.
    Share {
        manifests: Vec<ManifestId>,
        source: TableId,
        clone: TableId,
        is_replicated: bool,
    },
    /// Records new holders.
    Rewrite(ManifestId, Listing),
    /// The replica holds none of the shard's segments any more.
    Release(ShardId, Replica),
    /// Hands the shard's segments to its children, which are numbered from `first`.
    Split {
        shard: ShardId,
        cuts: Vec<u64>,
        first: ShardId,
    },
}

/// This version changed this listing.
#[derive(Serialize, Deserialize)]
pub struct Touch {
    pub manifest: ManifestId,
    pub version: Version,
    pub table: TableId,
    pub id: SegmentId,
}

/// Returns how many listings it added.
pub fn edit(rows: &mut Rows, edit: Edit, version: Version) -> io::Result<u64> {
    let removed = |listing| Listing { removed: Some(version), ..listing };
    let write = |rows: &mut Rows, manifest, listing: Listing| {
        touch(rows, manifest, &listing, version)?;
        put(rows, manifest, &listing)
    };
    let mut added = 0;
    let mut add = |rows: &mut Rows, manifest, segment| {
        added += 1;
        write(rows, manifest, Listing { segment, added: version, removed: None })
    };
    match edit {
        Edit::Add(manifest, segment) => add(rows, manifest, segment)?,
        Edit::Remove(manifest, listing) => write(rows, manifest, removed(listing))?,
        Edit::Rewrite(manifest, listing) => write(rows, manifest, listing)?,
        Edit::Clear(manifests, table) => {
            for manifest in manifests {
                visit_table(rows, manifest, table, |rows, listing| write(rows, manifest, removed(listing)))?;
            }
        }
        Edit::Share { manifests, source, clone, is_replicated } => {
            for manifest in manifests {
                visit_table(rows, manifest, source, |rows, listing| {
                    add(rows, manifest, listing.segment.shared_with(clone, is_replicated))
                })?;
            }
        }
        Edit::Release(shard, replica) => visit_shard(rows, shard, |rows, manifest, mut listing| {
            let Some(place) = listing.segment.holders.iter().position(|&holder| holder == replica) else {
                return Ok(());
            };
            listing.segment.holders.remove(place);
            write(rows, manifest, listing)
        })?,
        Edit::Split { shard, cuts, first } => visit_shard(rows, shard, |rows, manifest, listing| {
            let child = |part: &Segment| ShardId(first.0 + cuts.partition_point(|&cut| cut <= part.hashes.0) as u32);
            if manifest == ManifestId::Replicated {
                let segment = Segment { shard: child(&listing.segment), ..listing.segment };
                return write(rows, manifest, Listing { segment, ..listing });
            }
            let parts = listing.segment.parts(&cuts).into_iter();
            write(rows, manifest, removed(listing))?;
            let mut parts = parts.map(|part| Segment { shard: child(&part), ..part });
            parts.try_for_each(|part| add(rows, ManifestId::Shard(part.shard), part))
        })?,
    }
    Ok(added)
}

fn visit_table(
    rows: &mut Rows,
    manifest: ManifestId,
    table: TableId,
    visit: impl FnMut(&mut Rows, Listing) -> io::Result<()>,
) -> io::Result<()> {
    let [start, end] = [0, 1].map(|next| Space::Listing.key([manifest.number(), u64::from(table.0) + next]));
    rows.visit_mut(&start, &end, visit)
}

/// The size of the table's listings that have not been removed.
pub fn stored_bytes(rows: &Rows, manifest: ManifestId, table: TableId) -> io::Result<u64> {
    let [start, end] = [0, 1].map(|next| Space::Listing.key([manifest.number(), u64::from(table.0) + next]));
    let listings = rows.0.range(&start[..]..&end[..]).map_err(io::Error::other)?;
    listings.map(|row| Ok(row.map_err(io::Error::other)?.1.value().len() as u64)).sum()
}

fn visit_shard(
    rows: &mut Rows,
    shard: ShardId,
    mut visit: impl FnMut(&mut Rows, ManifestId, Listing) -> io::Result<()>,
) -> io::Result<()> {
    ManifestId::holding(shard).into_iter().try_for_each(|manifest| {
        let (start, end) = Space::Listing.range(manifest.number());
        rows.visit_mut(&start, &end, |rows, listing: Listing| match listing.segment.shard == shard {
            true => visit(rows, manifest, listing),
            false => Ok(()),
        })
    })
}

pub fn put(rows: &mut Rows, manifest: ManifestId, listing: &Listing) -> io::Result<()> {
    let Segment { table, id, .. } = listing.segment;
    let Some(removed) = listing.removed else { return rows.write(&key(Space::Listing, manifest, table, id), listing) };
    rows.erase(&key(Space::Listing, manifest, table, id))?;
    rows.write(&removal_key(manifest, table, removed, id), &id)?;
    rows.write(&key(Space::RemovedListing, manifest, table, id), listing)
}

/// The feed finds the listing by this, and so does `forget_below`.
pub fn touch(rows: &mut Rows, manifest: ManifestId, listing: &Listing, version: Version) -> io::Result<()> {
    let touch = Touch { manifest, version, table: listing.segment.table, id: listing.segment.id };
    rows.write(&touch.key(), &touch)
}

/// Removed or not.
pub fn find(rows: &impl ReadRows, manifest: ManifestId, table: TableId, id: SegmentId) -> io::Result<Option<Listing>> {
    match find_present(rows, manifest, table, id)? {
        None => rows.read(&key(Space::RemovedListing, manifest, table, id)),
        present => Ok(present),
    }
}

pub fn find_present(
    rows: &impl ReadRows,
    manifest: ManifestId,
    table: TableId,
    id: SegmentId,
) -> io::Result<Option<Listing>> {
    rows.read(&key(Space::Listing, manifest, table, id))
}

/// The first `page_segments` whose ids follow `after`, in the order of their ids. There are fewer only at the end.
pub fn seen_at(
    rows: &impl ReadRows,
    manifest: ManifestId,
    table: TableId,
    version: Version,
    after: Option<SegmentId>,
    page_segments: usize,
) -> io::Result<Vec<Segment>> {
    let numbers = [manifest.number(), table.0.into()];
    let page = |space: Space| -> io::Result<Vec<Segment>> {
        let start = after.map_or(space.key(numbers), |id| successor(&key(space, manifest, table, id)));
        let listings = rows.scan::<Listing>(space.key(numbers), &start)?;
        let seen = listings.filter_map_ok(|(_, listing)| listing.is_seen_at(version).then_some(listing.segment));
        seen.take(page_segments).collect()
    };
    let mut segments = page(Space::Listing)?;
    let later = Space::ListingRemoval.key(numbers.into_iter().chain([version.0 + 1]));
    let removals = rows.scan::<SegmentId>(Space::ListingRemoval.key(numbers), &later)?;
    let removed_later: Vec<_> = removals.map_ok(|(_, id)| id).take(page_segments + 1).try_collect()?;
    // Removals are in the order of their versions, so many of them cannot be read a page at a time.
    if removed_later.len() > page_segments {
        segments.extend(page(Space::RemovedListing)?);
    } else {
        for id in removed_later.into_iter().filter(|&id| Some(id) > after) {
            let listing = rows.read::<Listing>(&key(Space::RemovedListing, manifest, table, id))?;
            let listing = listing.ok_or_else(|| io::Error::other("a removed listing is missing"))?;
            segments.extend(listing.is_seen_at(version).then_some(listing.segment));
        }
    }
    segments.sort_by_key(|segment| segment.id);
    segments.truncate(page_segments);
    Ok(segments)
}

/// The shard's listings that have not been removed, of hashed and of replicated tables.
pub fn present(
    rows: &impl ReadRows,
    shard: ShardId,
) -> io::Result<impl Iterator<Item = io::Result<(ManifestId, Listing)>>> {
    let [hashed, replicated] = ManifestId::holding(shard).map(|manifest| {
        let prefix = Space::Listing.key([manifest.number()]);
        let listings = rows.scan::<Listing>(prefix.clone(), &prefix)?;
        io::Result::Ok(listings.map_ok(move |(_, listing)| (manifest, listing)))
    });
    Ok(hashed?.chain(replicated?).filter_ok(move |(_, listing)| listing.segment.shard == shard))
}

/// Erases the listings that only versions below `gc_watermark` saw, and tells `erased` of each.
pub fn forget_below(
    rows: &mut Rows,
    gc_watermark: Version,
    mut erased: impl FnMut(&mut Rows, ManifestId, &Listing) -> io::Result<()>,
) -> io::Result<()> {
    let mut start = Space::Touch.key([]);
    loop {
        let Some(first) = rows.scan::<Touch>(Space::Touch.key([]), &start)?.next() else { return Ok(()) };
        let manifest = first?.1.manifest;
        let end = Space::Touch.key([manifest.number(), gc_watermark.0 + 1]);
        rows.visit_mut(&Space::Touch.key([manifest.number()]), &end, |rows, touch: Touch| {
            rows.erase(&touch.key())?;
            let row = key(Space::RemovedListing, manifest, touch.table, touch.id);
            match rows.read::<Listing>(&row)? {
                Some(listing) if listing.removed == Some(touch.version) => {
                    rows.erase(&row)?;
                    rows.erase(&removal_key(manifest, touch.table, touch.version, touch.id))?;
                    erased(rows, manifest, &listing)
                }
                _ => Ok(()),
            }
        })?;
        start = Space::Touch.range(manifest.number()).1;
    }
}

/// Erases the whole manifest, and tells `erased` of each listing.
pub fn forget(
    rows: &mut Rows,
    manifest: ManifestId,
    mut erased: impl FnMut(&mut Rows, ManifestId, &Listing) -> io::Result<()>,
) -> io::Result<()> {
    for space in [Space::Listing, Space::RemovedListing] {
        let (start, end) = space.range(manifest.number());
        rows.visit_mut(&start, &end, |rows, listing| erased(rows, manifest, &listing))?;
    }
    [Space::Listing, Space::RemovedListing, Space::ListingRemoval, Space::Touch].into_iter().try_for_each(|space| {
        let (start, end) = space.range(manifest.number());
        rows.erase_between(&start, &end)
    })
}

impl Touch {
    fn key(&self) -> Vec<u8> {
        let numbers = [self.manifest.number(), self.version.0, self.table.0.into()];
        Space::Touch.key(numbers.into_iter().chain(self.id.numbers()))
    }
}

fn key(space: Space, manifest: ManifestId, table: TableId, id: SegmentId) -> Vec<u8> {
    space.key([manifest.number(), table.0.into()].into_iter().chain(id.numbers()))
}

fn removal_key(manifest: ManifestId, table: TableId, removed: Version, id: SegmentId) -> Vec<u8> {
    Space::ListingRemoval.key([manifest.number(), table.0.into(), removed.0].into_iter().chain(id.numbers()))
}
