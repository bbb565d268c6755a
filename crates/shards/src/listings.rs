//! The files of the shards that were read lately, ready for the next scan.
//!
//! Reading a shard's listing from the catalog and naming its files costs more than looking a key up in them.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use catalog::{Segment, Snapshot};
use futures::{StreamExt, TryStreamExt};
use memory::HotCache;
use model::{Result, ShardId, ShardMap, Table, TableId, Version};
use parking_lot::Mutex;
use storage::Repair;
use tokio::time::Instant;

use crate::{
    Shards,
    place::FileId,
    windows::{LISTING_BYTES, WINDOW_SEGMENTS},
};

/// Which segments count is exact. But their holders, from which a bad file is fetched, change without a new version of
/// the table's segments. So once the catalog has changed, a listing is used only for as long as a scan might have taken anyway.
const FRESH_FOR: Duration = Duration::from_secs(2);

/// While the catalog stays as it is. The scanner's caches drop what has been reached only through a listing for two minutes.
const UNCHANGED_FRESH_FOR: Duration = Duration::from_secs(60);

/// A scan whose listings take more than this, and more than this part of the cache, takes them a window at a time.
const SCAN_BYTES: usize = 8 * WINDOW_SEGMENTS * LISTING_BYTES;
const SCAN_ONE_IN: usize = 4;

pub(crate) struct Listings {
    cache: Arc<HotCache<Name, Arc<Listing>>>,
    period: Mutex<Period>,
    most_bytes: usize,
}

/// All listings are made anew in each period.
struct Period {
    number: u64,
    began: Instant,
    /// The latest of the catalog when it began.
    version: Version,
}

impl Period {
    /// Says whether a new one has begun.
    fn advance(&mut self, now: Instant, version: Version) -> bool {
        let has_ended = now - self.began >= if version == self.version { UNCHANGED_FRESH_FOR } else { FRESH_FOR };
        if has_ended {
            *self = Self { number: self.number + 1, began: now, version };
        }
        has_ended
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Name {
    table: TableId,
    columns: usize,
    segments_version: Version,
    /// The address of the shard map, which the listing keeps from being used again.
    map: usize,
    period: u64,
    /// None for the narrow segments.
    shard: Option<ShardId>,
}

struct Listing {
    files: storage::Listing,
    bytes: usize,
    placed: Vec<(FileId, Segment)>,
    _map: Weak<ShardMap>,
}

impl Listings {
    pub fn new(limit_bytes: usize, account: &memory::Account) -> Self {
        let most_bytes = SCAN_BYTES.max(limit_bytes / SCAN_ONE_IN);
        let period = Period { number: 0, began: Instant::now(), version: Version(0) };
        Self { cache: HotCache::new(limit_bytes, account), period: period.into(), most_bytes }
    }

    fn period_at(&self, latest: Version) -> u64 {
        let mut period = self.period.lock();
        let (is_new, number) = (period.advance(Instant::now(), latest), period.number);
        drop(period);
        if is_new {
            self.cache.forget(|name| name.period < number);
        }
        number
    }
}

impl Shards {
    /// The files of these shards, and the memory that they take. None unless they are few and committed, and
    /// either all narrow or none.
    pub(crate) async fn hot_files(
        &self,
        snapshot: &Arc<Snapshot>,
        table: &Table,
        shards: &[ShardId],
    ) -> Result<Option<(Vec<storage::Listing>, usize, Repair)>> {
        if snapshot.has_changed_segments(table.id) {
            return Ok(None);
        }
        let latest = *self.0.catalog.changes().borrow();
        let (Listings { cache, most_bytes, .. }, map) = (&self.0.listings, snapshot.shard_map());
        let of_table = Name {
            table: table.id,
            columns: table.columns.len(),
            segments_version: snapshot.segments_version(table.id),
            map: Arc::as_ptr(map).addr(),
            period: self.0.listings.period_at(latest),
            shard: None,
        };
        let (mut listings, mut bytes) = (Vec::with_capacity(shards.len()), 0);
        for name in [of_table].into_iter().chain(shards.iter().map(|&shard| Name { shard: Some(shard), ..of_table })) {
            let listing = match cache.get(name) {
                Some(listing) => listing,
                None => {
                    let listed = match name.shard {
                        Some(shard) => self.0.catalog.listed(snapshot, table, shard),
                        None => self.0.catalog.listed_narrow(snapshot, table),
                    };
                    let mut listed: Vec<_> = listed.take(WINDOW_SEGMENTS + 1).try_collect().await?;
                    if listed.len() > WINDOW_SEGMENTS {
                        return Ok(None);
                    }
                    listed.sort_by_key(|segment| segment.ids.first);
                    let placed = self.placed(snapshot, &listed);
                    let files = storage::Listing::decoded(self.files_of_rows(placed.clone(), table).0)?;
                    let bytes = listed.iter().map(|segment| LISTING_BYTES + segment.summary.len());
                    let bytes = bytes.sum::<usize>() + files.summary_bytes();
                    let listing = Arc::new(Listing { files, bytes, placed, _map: Arc::downgrade(map) });
                    cache.put(name, listing.clone(), bytes.max(size_of::<(Name, Listing)>()));
                    listing
                }
            };
            let narrow_segments = if name.shard.is_none() { listing.placed.len() as u64 } else { 0 };
            bytes += listing.bytes;
            listings.push(listing);
            if narrow_segments > 0 {
                match narrow_segments == snapshot.size(table.id).segments && !shards.is_empty() {
                    true => break,
                    false => return Ok(None),
                }
            }
            if bytes > *most_bytes {
                return Ok(None);
            }
        }
        let (files, node) = (listings.iter().map(|listing| listing.files.clone()).collect(), self.clone());
        let repair = move |position: usize| {
            let placed = listings.iter().flat_map(|listing| &listing.placed).skip(position).take(1);
            node.files(placed.cloned().collect(), 0).1(0)
        };
        Ok(Some((files, bytes, Arc::new(repair))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn listings_last_long_only_while_the_catalog_stays_as_it_is() {
        let began = Instant::now();
        let mut period = Period { number: 0, began, version: Version(5) };
        let mut ends = |(seconds, version)| period.advance(began + Duration::from_secs(seconds), Version(version));
        let steps = [(1, 5), (59, 5), (60, 5), (61, 6), (62, 6), (100, 6), (101, 7)];
        assert_eq!(steps.map(&mut ends), [false, false, true, false, true, false, true]);
    }
}
