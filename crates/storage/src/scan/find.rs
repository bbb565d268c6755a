//! Finds the rows of a segment that have a scan's keys, without reading the others.

use std::sync::Arc;

use futures::TryStreamExt;
use memory::Account;
use model::{Column, ColumnId, Expr, Result, hash::key_hashes};

use super::{Source, Work, listing::Listed};
use crate::{
    ScanRequest,
    group_reader::chunk,
    index::{Group, Index},
    key_index::KeyIndex,
    keys::Keys,
};

/// A scan with keys may take all rows of so small a segment. Opening its file would cost more than taking them from the cache.
const SMALL_SEGMENT_ROWS: u64 = 1024;

/// Looking a key up costs about as much as scanning this many rows, and taking a row that was found this many.
const KEY_COST_ROWS: usize = 32;
const FOUND_COST_ROWS: usize = 16;

/// An index is built once scans for keys have passed over this many times the segment's rows.
const INDEX_COST_SCANS: u64 = 4;

/// Indexes that crowd the cache are soon pushed out, and must be built again. So each 128th of it that a scan's indexes
/// would take adds one more scan.
const CACHE_COST_SCANS: usize = 128;

/// Reading a row group at all costs about as much as this many of its rows.
const GROUP_COST_ROWS: u64 = 8192;

/// Up to this many keys are probed once more, to rule a segment out before anything else is done for it.
const EARLY_PROBES: usize = 16;

/// The rows of one segment that may pass a scan's filter, in order. Some may be deleted.
pub(super) struct Found {
    pub index: Arc<Index>,
    pub rows: Vec<u32>,
}

/// False if an index that is at hand shows that the segment has none of the scan's keys.
pub(super) fn may_have_keys(request: &ScanRequest, listed: &Listed) -> bool {
    let Some(keys) = request.keys.first().filter(|_| request.may_look_up) else { return true };
    let (hashes, position) = (request.hashes_in(keys, listed.file.hashes), request.columns[keys.column].0);
    if hashes.len() > EARLY_PROBES {
        return true;
    }
    let index = listed.shortcuts.lock().key_index(position);
    index.is_none_or(|index| index.may_have_any(hashes))
}

/// For a scan whose segments have so many rows in all. None if its last indexes would push out its first.
fn scans_before_index(rows: u64, cache_bytes: usize) -> Option<u64> {
    let bytes = KeyIndex::bytes_for(rows as usize);
    (bytes <= cache_bytes / 2).then(|| INDEX_COST_SCANS + (CACHE_COST_SCANS * bytes / cache_bytes) as u64)
}

impl Work {
    fn known_index(&self, source: &Source) -> Option<Arc<Index>> {
        let mut shortcuts = source.file.shortcuts();
        shortcuts.index.upgrade().or_else(|| {
            let (index, _) = self.scanner.indexes.get(source.file.fingerprint)?;
            shortcuts.index = Arc::downgrade(&index);
            Some(index)
        })
    }

    fn known_key_index(&self, source: &Source, position: usize) -> Option<Arc<KeyIndex>> {
        let mut shortcuts = source.file.shortcuts();
        shortcuts.key_index(position).or_else(|| {
            let index = self.scanner.key_indexes.get((source.file.fingerprint, position))?;
            shortcuts.key_indexes.retain(|(known, _)| *known != position);
            shortcuts.key_indexes.push((position, Arc::downgrade(&index)));
            Some(index)
        })
    }

    /// None if the segment is better scanned.
    pub(super) async fn find(&self, source: &Source, account: &Account) -> Result<Option<Found>> {
        let (request, file) = (&*self.request, &*source.file);
        let is_small = file.rows <= SMALL_SEGMENT_ROWS;
        if !request.may_look_up || file.is_part() || request.keys.is_empty() {
            return Ok(None);
        }
        // A segment that no scan has opened lately has nothing in the other caches either.
        let Some(index) = self.known_index(source) else { return Ok(None) };
        let stored_columns = index.groups.first().map_or(0, |group| file.own_columns(group.chunks.len()));
        if stored_columns > file.table_columns {
            return Ok(None);
        }
        let is_open = |group: &Group| {
            request.may_match(|position| {
                chunk(file, group, position).map_or_else(|| request.missing.bounds(position), |it| &it.bounds)
            })
        };
        let stored_keys = || request.keys.iter().filter(|keys| request.columns[keys.column].0 < stored_columns);

        // A rare key has fewer rows than the segment has row groups, so only the bounds of its own are worth a look.
        if let Some(keys) = stored_keys().next()
            && let Some(key_index) = self.known_key_index(source, request.columns[keys.column].0)
            && let hashes = request.hashes_in(keys, file.hashes)
            && hashes.len() <= index.groups.len()
            && let Some(mut rows) = key_index.rows_of_all(hashes, &(0..file.rows as u32), index.groups.len())
        {
            rows.retain(|&row| is_open(&index.groups[index.group_of(row)]));
            return Ok(Some(Found { index, rows }));
        }

        let Some(first) = index.groups.iter().position(is_open) else { return Ok(Some(Found { index, rows: vec![] })) };
        let later = index.groups[first + 1..].iter().rposition(is_open).map_or(0, |at| at + 1);
        let groups = &index.groups[first..=first + later];
        let span = groups[0].first_row as u32..groups[later].first_row as u32 + groups[later].rows as u32;
        let mut best = is_small.then(|| Vec::from_iter(span.clone()));
        for keys in stored_keys() {
            let hashes = request.hashes_in(keys, file.hashes);
            let most_rows = best.as_ref().map_or(span.len() / FOUND_COST_ROWS, Vec::len);
            let scanned = || groups.iter().filter(|it| is_open(it)).map(|it| it.rows as u64 + GROUP_COST_ROWS).sum();
            if hashes.len() * KEY_COST_ROWS <= most_rows * FOUND_COST_ROWS
                && let Some(key_index) = self.key_index(source, keys, scanned, account).await?
            {
                best = key_index.rows_of_all(hashes, &span, most_rows).or(best);
            }
        }
        Ok(best.map(|rows| Found { index, rows }))
    }

    /// The index of the keys' column, if there is one or it is now worth building. Without it, `scanned` rows are read.
    async fn key_index(
        &self,
        source: &Source,
        keys: &Keys,
        scanned: impl FnOnce() -> u64,
        account: &Account,
    ) -> Result<Option<Arc<KeyIndex>>> {
        let ((position, ty), file) = (self.request.columns[keys.column], &*source.file);
        let (cache, name) = (&self.scanner.key_indexes, (file.fingerprint, position));
        if let Some(index) = self.known_key_index(source, position) {
            return Ok(Some(index));
        }
        let (bytes, mut reservation) = (KeyIndex::bytes_for(file.rows as usize), account.reservation());
        let Some(scans) = scans_before_index(self.rows, cache.limit_bytes()) else { return Ok(None) };
        let price = scans * (file.rows + GROUP_COST_ROWS);
        if !cache.is_due(name, scanned(), price, bytes) || !reservation.try_grow(2 * bytes) {
            return Ok(None);
        }
        let (column, repair, listed_at) = (Column { id: ColumnId(0), ty }, self.repair.clone(), source.position);
        let request = ScanRequest::new(&[(position, column)], &Expr::TRUE, &[column], Vec::new())?;
        let repair = Arc::new(move |_| repair(listed_at));
        let mut values = self.scanner.scan(vec![file.clone()], request, 1, account, repair)?.0.remove(0);
        let mut hashes = Vec::with_capacity(file.rows as usize);
        while let Some(batch) = values.try_next().await? {
            hashes.extend(key_hashes(batch.columns(), batch.num_rows()).into_iter().map(|hash| hash as u32));
        }
        if hashes.len() as u64 != file.rows {
            return Err(model::Error::internal("an index would lack some of its segment's rows"));
        }
        let index = Arc::new(KeyIndex::new(&hashes));
        cache.put(name, index.clone(), bytes);
        Ok(Some(index))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn indexes_that_crowd_the_cache_come_late_and_those_that_overflow_it_never() {
        let scans = [5_000, 500_000, 1_000_000].map(|rows| scans_before_index(rows, 8 << 20));
        assert_eq!(scans, [Some(INDEX_COST_SCANS), Some(49), None]);
        assert_eq!(scans_before_index(0, 0), None);
    }
}
