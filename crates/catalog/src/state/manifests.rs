//! Listings on a voter's disk. There are too many for its memory, so nothing here reads more than one manifest at a time.

use std::io;

use model::{TableId, Version};
use serde::{Deserialize, Serialize};

use super::rows::{ReadRows, Rows, Space};
use crate::{
    Segment, SegmentId,
    segment::{Listing, ManifestId},
};

/// Collecting reads this many touches at a time, to bound its memory after a large table was dropped.
const COLLECT_BATCH_TOUCHES: usize = 4096;

/// A change to manifests that has been checked and cannot be refused.
pub enum Edit {
    Add(ManifestId, Segment),
    Remove(ManifestId, Listing),
    /// Removes all of a table's segments in these manifests.
    Clear(Vec<ManifestId>, TableId),
    /// Records new holders.
    Rewrite(ManifestId, Listing),
}

#[derive(Serialize, Deserialize)]
struct Touch {
    manifest: ManifestId,
    version: Version,
    table: TableId,
    id: SegmentId,
}

/// Returns how many listings it added.
pub fn edit(rows: &mut Rows, edit: Edit, version: Version) -> io::Result<u64> {
    let removed = |listing| Listing { removed: Some(version), ..listing };
    match edit {
        Edit::Add(manifest, segment) => {
            write(rows, manifest, &Listing { segment, added: version, removed: None }, version)?;
            return Ok(1);
        }
        Edit::Remove(manifest, listing) => write(rows, manifest, &removed(listing), version)?,
        Edit::Rewrite(manifest, listing) => write(rows, manifest, &listing, version)?,
        Edit::Clear(manifests, table) => {
            for manifest in manifests {
                for listing in of_table(rows, manifest, table)?.into_iter().filter(|listing| listing.removed.is_none())
                {
                    write(rows, manifest, &removed(listing), version)?;
                }
            }
        }
    }
    Ok(0)
}

fn write(rows: &mut Rows, manifest: ManifestId, listing: &Listing, version: Version) -> io::Result<()> {
    let touch = Touch { manifest, version, table: listing.segment.table, id: listing.segment.id };
    rows.write(&touch.key(), &touch)?;
    rows.write(&listing_key(manifest, touch.table, touch.id), listing)
}

pub fn find(rows: &impl ReadRows, manifest: ManifestId, table: TableId, id: SegmentId) -> io::Result<Option<Listing>> {
    rows.read(&listing_key(manifest, table, id))
}

pub fn of_table(rows: &impl ReadRows, manifest: ManifestId, table: TableId) -> io::Result<Vec<Listing>> {
    rows.read_all(&Space::Listing.key([number(manifest), table.0.into()]))
}

pub fn whole(rows: &impl ReadRows, manifest: ManifestId) -> io::Result<Vec<Listing>> {
    rows.read_all(&Space::Listing.key([number(manifest)]))
}

/// `version` must not be below the horizon.
pub fn changed_after(rows: &impl ReadRows, manifest: ManifestId, version: Version) -> io::Result<Vec<Listing>> {
    let (prefix, start) = (Space::Touch.key([number(manifest)]), Space::Touch.key([number(manifest), version.0 + 1]));
    let touches = rows.read_from::<Touch>(&prefix, &start, usize::MAX)?;
    touches.iter().filter_map(|touch| find(rows, manifest, touch.table, touch.id).transpose()).collect()
}

/// Returns how many listings it erased.
pub fn forget_below(rows: &mut Rows, horizon: Version) -> io::Result<u64> {
    let prefix = Space::Touch.key([]);
    let mut start = prefix.clone();
    let mut erased = 0;
    loop {
        let touches = rows.read_from::<Touch>(&prefix, &start, COLLECT_BATCH_TOUCHES)?;
        let Some(last) = touches.last() else { return Ok(erased) };
        start = [last.key(), vec![0]].concat();
        for touch in touches.iter().filter(|touch| touch.version <= horizon) {
            rows.erase(&touch.key())?;
            if find(rows, touch.manifest, touch.table, touch.id)?.is_some_and(|listing| !listing.outlives(horizon)) {
                rows.erase(&listing_key(touch.manifest, touch.table, touch.id))?;
                erased += 1;
            }
        }
    }
}

impl Touch {
    fn key(&self) -> Vec<u8> {
        Space::Touch.key([number(self.manifest), self.version.0].into_iter().chain(numbers(self.table, self.id)))
    }
}

fn listing_key(manifest: ManifestId, table: TableId, id: SegmentId) -> Vec<u8> {
    Space::Listing.key([number(manifest)].into_iter().chain(numbers(table, id)))
}

fn number(manifest: ManifestId) -> u64 {
    match manifest {
        ManifestId::Replicated => u64::MAX,
        ManifestId::Shard(shard) => shard.0.into(),
    }
}

fn numbers(table: TableId, id: SegmentId) -> [u64; 4] {
    [table.0.into(), id.intent.0, id.writer.0.into(), id.number]
}
