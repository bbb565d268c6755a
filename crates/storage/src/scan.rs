mod ahead;
mod find;
mod forget;
mod join;
mod listing;
mod pick;
mod within;

use std::{
    ops::Range,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use arrow::{
    array::{ArrayRef, RecordBatch},
    buffer::BooleanBuffer,
};
use bytes::Bytes;
use futures::{StreamExt, future::BoxFuture};
use memory::{Account, Cache, HotCache};
use model::{BATCH_BYTES, BATCH_ROWS, Batches, Expr, Result, RowIds, SegmentKind, SqlState, Type};

use self::{find::Found, listing::ListedFile, pick::Picked};
pub use self::{forget::PathDigest, listing::Listing};
use crate::{
    Fingerprint, ScanRequest,
    chunk_reader::PageSource,
    column_cache::ColumnCache,
    group_reader::GroupReader,
    index::{Bounds, Extent, Group, Index, Summary},
    key_index::KeyIndex,
    packs::Packs,
};

/// What the cache spends on a segment's live rows beside the bits themselves.
const CACHE_ENTRY_BYTES: usize = 200;

/// So many of a segment's vectors are tried as the one that is new. Compaction leaves fewer.
const MOST_GUESSED_VECTORS: usize = 32;

/// Reading a row group at all costs about as much as this many of its rows.
const LEAST_GROUP_COST_ROWS: usize = 1024;

/// Workers take turns at row groups that need more than this part of the pool. Only very wide tables have such groups.
const LARGE_GROUP_ONE_IN: usize = 4;

/// A worker takes several row groups at once, or each of many workers would open every file. It takes fewer toward the end,
/// so that all finish together.
const MOST_CLAIMED_GROUPS: usize = 16;
const CLAIMS_PER_WORKER: usize = 3;

/// The parts of the pool that indexes of keys and decoded pages may take, while no statement wants them.
const KEY_INDEXES_ONE_IN: usize = 8;
const PAGES_ONE_IN: usize = 4;

/// Reads segments, and remembers their indexes from one scan to the next.
#[derive(Clone)]
pub struct Scanner {
    indexes: Arc<Cache<Fingerprint, (Arc<Index>, PathDigest)>>,
    /// Which rows of a segment are live.
    live: Arc<Cache<Files, Arc<BooleanBuffer>>>,
    dropped_rows: Arc<crate::id_filter::DroppedRows>,
    /// The key hash of each row in a file of any keys, by the positions of the key.
    key_hashes: Arc<Cache<within::Keyed, Arc<[u64]>>>,
    /// By the column's position.
    key_indexes: Arc<HotCache<(Fingerprint, usize), Arc<KeyIndex>>>,
    /// Decoded, by their offsets in the file and the types that they were read as.
    pages: Arc<HotCache<(Fingerprint, u64, Type), ArrayRef>>,
    columns: Arc<ColumnCache>,
    packs: Arc<Packs>,
}

/// Tells a segment and the deletion vectors that bear on it. Two segments may have equal files, but never equal ids.
type Files = Vec<(Fingerprint, RowIds)>;

/// A segment as the manifest lists it, and where its file should be.
#[derive(Clone)]
pub struct SegmentFile {
    pub path: PathBuf,
    pub fingerprint: Fingerprint,
    pub rows: u64,
    pub kind: SegmentKind,
    pub ids: RowIds,
    /// The lowest and highest key hash of its rows.
    pub hashes: (u64, u64),
    /// If the file may have rows that do not count, outside `hashes` or the request's ranges: the position and type of each
    /// column of the key.
    pub part_key: Vec<(usize, Type)>,
    pub summary: Bytes,
    /// How many columns the table has now. The rows' ids come after them, and those that the file lacks are NULL or have a
    /// missing value.
    pub table_columns: usize,
}

impl SegmentFile {
    /// To be read as a table of just the columns that it stores, with no row deleted.
    pub fn as_stored(self) -> Self {
        Self { kind: SegmentKind::Loaded, table_columns: usize::MAX, ..self }
    }

    /// How many of the `stored` columns are the table's, and not ids.
    pub(crate) fn own_columns(&self, stored: usize) -> usize {
        if self.kind == SegmentKind::Compacted { stored - 2 } else { stored }
    }
}

/// Puts a good file in the place of the segment at this position in the scan's list, which was missing or damaged.
pub type Repair = Arc<dyn Fn(usize) -> BoxFuture<'static, Result<()>> + Send + Sync>;

/// What the workers of one scan share. Each takes the next row group when it is ready for one.
struct Work {
    scanner: Scanner,
    request: Arc<ScanRequest>,
    sources: Vec<Source>,
    /// Of all sources, live or not.
    rows: u64,
    /// The live rows of each file, if the caller has read the vectors itself.
    live: Option<Vec<BooleanBuffer>>,
    /// Whether it reads the deleted rows instead of the live ones.
    deleted: bool,
    groups: Arc<Groups>,
    workers: usize,
    repair: Repair,
    /// It is held while a worker waits for its consumer, so no consumer may wait for another worker's rows first.
    large_group: tokio::sync::Mutex<()>,
}

/// The row groups of one scan, or the larger steps of one that does not know all its segments at once.
pub struct Groups {
    next: AtomicUsize,
    all: usize,
}

impl Groups {
    pub fn new(all: usize) -> Self {
        Self { next: AtomicUsize::new(0), all }
    }

    pub fn set_taken(&self, taken: usize) {
        self.next.fetch_max(taken, Relaxed);
    }

    /// Those that workers have taken, from 0 to 1.
    pub fn share_taken(&self) -> f64 {
        if self.all == 0 { 1.0 } else { self.next.load(Relaxed).min(self.all) as f64 / self.all as f64 }
    }
}

struct Source {
    position: usize,
    file: ListedFile,
    index: Extent,
    /// All workers must agree on whether it is scanned, or its rows are looked up. The one with its first group takes them.
    found: ahead::Lookup,
    /// The numbers that its row groups have among those of all sources.
    groups: Range<usize>,
}

impl Scanner {
    pub fn new(cache_bytes: usize, account: &Account) -> Self {
        let pool_bytes = account.governor().pool_bytes();
        Self {
            indexes: Arc::new(Cache::new(cache_bytes, account)),
            live: Arc::new(Cache::new(cache_bytes, account)),
            dropped_rows: Arc::new(Cache::new(cache_bytes / 8, account)),
            key_hashes: Arc::new(Cache::new(cache_bytes, account)),
            key_indexes: HotCache::new(pool_bytes / KEY_INDEXES_ONE_IN, account),
            pages: HotCache::new(pool_bytes / PAGES_ONE_IN, account),
            columns: ColumnCache::new(account.governor()),
            packs: Arc::default(),
        }
    }

    /// It also finds the segments that are in this disk's packs.
    pub fn on(self, disk: &crate::Disk) -> Self {
        Self { packs: disk.packs.clone(), ..self }
    }

    /// The rows of `files` that no deletion vector among them names and that pass the scan's filter, in at least one
    /// and at most `workers` streams.
    pub fn scan(
        &self,
        files: Vec<SegmentFile>,
        request: ScanRequest,
        workers: usize,
        account: &Account,
        repair: Repair,
    ) -> Result<(Vec<Batches>, Arc<Groups>)> {
        self.scan_live(None, &[Listing::new(files)], Arc::new(request), workers, account, repair)
    }

    /// As `scan`. If the `live` rows of each file are given, they stand in place of any vectors.
    pub fn scan_live(
        &self,
        live: Option<Vec<BooleanBuffer>>,
        listings: &[Listing],
        request: Arc<ScanRequest>,
        workers: usize,
        account: &Account,
        repair: Repair,
    ) -> Result<(Vec<Batches>, Arc<Groups>)> {
        let work = Arc::new(Work { live, workers, ..self.work(listings, request, repair)? });
        let streams =
            (0..workers.min(work.rows as usize / BATCH_ROWS).max(1)).map(|_| worker(work.clone(), account.clone()));
        Ok((streams.collect(), work.groups.clone()))
    }

    /// As `scan`, but of the rows that are deleted.
    pub fn scan_deleted(
        &self,
        files: Vec<SegmentFile>,
        request: ScanRequest,
        account: &Account,
        repair: Repair,
    ) -> Result<Batches> {
        let work = self.work(&[Listing::new(files)], Arc::new(request), repair)?;
        Ok(worker(Arc::new(Work { deleted: true, ..work }), account.clone()))
    }

    /// How many of the table's first columns it takes to hold every value in these segments. The rest are all NULL.
    pub fn used_columns(&self, files: Vec<SegmentFile>, repair: Repair) -> impl Future<Output = Result<usize>> {
        self.columns_through_last(files, repair, |chunk| chunk.bounds.has_values)
    }

    /// How many of the table's first columns the widest of these segments stores.
    pub fn stored_columns(&self, files: Vec<SegmentFile>, repair: Repair) -> impl Future<Output = Result<usize>> {
        self.columns_through_last(files, repair, |_| true)
    }

    async fn columns_through_last(
        &self,
        files: Vec<SegmentFile>,
        repair: Repair,
        counts: fn(&crate::index::Chunk) -> bool,
    ) -> Result<usize> {
        let (work, mut used) = (
            self.work(&[Listing::new(files)], ScanRequest::new(&[], &Expr::TRUE, &[], Vec::new())?.into(), repair)?,
            0,
        );
        for source in &work.sources {
            for Group { chunks, .. } in &work.open_or_repair(source).await?.1.groups {
                let own = &chunks[..source.file.own_columns(chunks.len())];
                used = used.max(own.iter().rposition(counts).map_or(0, |last| last + 1));
            }
            tokio::task::consume_budget().await;
        }
        Ok(used)
    }

    fn work(&self, listings: &[Listing], request: Arc<ScanRequest>, repair: Repair) -> Result<Work> {
        let (mut sources, mut groups) = (Vec::new(), 0);
        let files = listings.iter().flat_map(|listing| listing.0.iter().enumerate().map(move |it| (listing, it)));
        for (position, (listing, (at, listed))) in files.enumerate() {
            let file = &listed.file;
            if file.kind == SegmentKind::Deletions {
                continue;
            }
            let summary = match &listed.summary {
                Some(summary) => summary,
                None => &Summary::decode(&file.summary, &file.path)?,
            };
            let summarized = &summary.columns[..file.own_columns(summary.columns.len())];
            if request.may_match(|column| summarized.get(column).unwrap_or(&Bounds::UNKNOWN))
                && find::may_have_keys(&request, listed)
            {
                let (file, index) = (ListedFile(listing.clone(), at), summary.index);
                let (own, found) = (groups..groups + summary.groups, Default::default());
                sources.push(Source { position, file, index, found, groups: own });
                groups += summary.groups;
            }
        }
        let groups = Arc::new(Groups::new(groups));
        Ok(Work {
            scanner: self.clone(),
            request,
            rows: sources.iter().map(|source| source.file.rows).sum(),
            sources,
            live: None,
            deleted: false,
            groups,
            workers: 1,
            repair,
            large_group: Default::default(),
        })
    }
}

impl Work {
    /// `claimed` has the groups that this worker has taken ahead.
    fn take_group(&self, claimed: &mut Range<usize>) -> Option<(&Source, usize)> {
        if claimed.start == claimed.end {
            let left = self.groups.all.saturating_sub(self.groups.next.load(Relaxed));
            let count = if self.workers > 1 { left / (CLAIMS_PER_WORKER * self.workers) } else { 1 };
            let count = count.clamp(1, MOST_CLAIMED_GROUPS);
            let first = self.groups.next.fetch_add(count, Relaxed);
            *claimed = first..first + count;
        }
        let group = claimed.next()?;
        let source = self.sources.get(self.sources.partition_point(|source| source.groups.end <= group))?;
        Some((source, group - source.groups.start))
    }

    /// Says whether the source's rows are looked up instead of scanned. With its first group, it adds them to `picked`.
    async fn pick<'a>(
        &self,
        source: &'a Source,
        group: usize,
        picked: &mut Picked<'a>,
        account: &Account,
    ) -> Result<bool> {
        let Some(found) = self.found(source, account).await? else { return Ok(false) };
        self.groups.set_taken(source.groups.end);
        let found = found.lock().take_if(|found| group == 0 && !found.rows.is_empty());
        if let Some(Found { index, rows }) = found {
            let wanted = self.wanted(source, account).await?;
            let is_wanted = |row: &u32| wanted.as_ref().is_none_or(|bits| bits.value(*row as usize));
            picked.add(source, &index, rows.into_iter().filter(is_wanted));
        }
        Ok(true)
    }

    fn open(&self, source: &Source) -> Result<(PageSource, Arc<Index>)> {
        let (file, path) = (self.scanner.packs.open_for_scan(&source.file.path)?, source.file.path.clone());
        let mut pages = PageSource { file, path, stored: Vec::new(), uncompressed: Vec::new() };
        let (index, _) = self.scanner.indexes.get_or_make(source.file.fingerprint, || {
            let index: Index = model::decode(source.index.read(&pages.file, &pages.path, &mut pages.stored)?)?;
            let bytes = index.memory_bytes();
            Ok::<_, model::Error>(((Arc::new(index), PathDigest::of(&pages.path)), bytes))
        })?;
        Ok((pages, index))
    }

    /// A bit for each row of the source that says whether to read it. None means all of them.
    async fn wanted(&self, source: &Source, account: &Account) -> Result<Option<Arc<BooleanBuffer>>> {
        let by_vectors = self.wanted_by_vectors(source, account).await?;
        let Some(within) = self.within_hashes(source, account).await? else { return Ok(by_vectors) };
        Ok(Some(Arc::new(by_vectors.map(|bits| &*bits & &within).unwrap_or(within))))
    }

    async fn wanted_by_vectors(&self, source: &Source, account: &Account) -> Result<Option<Arc<BooleanBuffer>>> {
        if let Some(live) = &self.live {
            return Ok(Some(Arc::new(live[source.position].clone())));
        }
        let SegmentFile { ids, hashes, .. } = *source.file;
        let bears = |vector: &SegmentFile| {
            vector.ids.overlaps(ids) && vector.hashes.0 <= hashes.1 && hashes.0 <= vector.hashes.1
        };
        let wanted = |live: Arc<BooleanBuffer>| Some(if self.deleted { Arc::new(!&*live) } else { live });
        let known = || source.file.shortcuts().live.upgrade();
        if let Some(live) = known() {
            return Ok(wanted(live));
        }
        let ListedFile(listing, at) = &source.file;
        let files = (source.position - at..).zip(listing.0.iter().map(|listed| &listed.file));
        let vectors = files.filter(|(_, file)| file.kind == SegmentKind::Deletions && bears(file));
        let mut vectors = Vec::from_iter(vectors.map(|(position, vector)| (position, vector.clone())));
        if vectors.is_empty() {
            return Ok(self.deleted.then(|| Arc::new(BooleanBuffer::new_unset(source.file.rows as usize))));
        }
        let files = vectors.iter().map(|(_, vector)| vector).chain([&*source.file]);
        let key: Vec<_> = files.map(|file| (file.fingerprint, file.ids)).collect();
        let _turn = source.file.working_out_live().lock().await;
        let live = match known().or_else(|| self.scanner.live.get(key.clone())) {
            Some(live) => live,
            None => {
                // A flush or a DELETE adds one vector to a shard, so the rows that all others leave are usually known.
                let without = |at: usize| Some((at, self.scanner.live.get([&key[..at], &key[at + 1..]].concat())?));
                let earlier = (0..vectors.len()).rev().take(MOST_GUESSED_VECTORS).find_map(without);
                if let Some((new, _)) = earlier {
                    vectors = vec![vectors.swap_remove(new)];
                }
                let named = self.scanner.ids_within(vectors, ids, account, self.repair.clone())?;
                let segment = [(source.position, SegmentFile::clone(&source.file))];
                let live = self.scanner.live_rows(&segment, named, account, self.repair.clone()).await?.remove(0);
                let live = earlier.map(|(_, earlier)| &*earlier & &live).unwrap_or(live);
                let bytes = live.inner().capacity() + size_of_val(&key[..]) + CACHE_ENTRY_BYTES;
                self.scanner.live.get_or_make(key, || Ok::<_, model::Error>((Arc::new(live), bytes)))?
            }
        };
        source.file.shortcuts().live = Arc::downgrade(&live);
        Ok(wanted(live))
    }

    async fn open_or_repair(&self, source: &Source) -> Result<(PageSource, Arc<Index>)> {
        match self.open(source) {
            Ok(opened) => Ok(opened),
            Err(error) => self.reopen(source, error).await,
        }
    }

    /// Opens the source again once it is repaired, if `error` says that it is damaged.
    async fn reopen(&self, source: &Source, error: model::Error) -> Result<(PageSource, Arc<Index>)> {
        if error.state != SqlState::DATA_CORRUPTED {
            return Err(error);
        }
        (self.repair)(source.position).await?;
        self.open(source)
    }
}

fn worker(work: Arc<Work>, account: Account) -> Batches {
    let batches = async_stream::try_stream! {
        let (mut reservation, descriptor) = (account.reservation(), account.descriptor()?);
        let mut output = Coalescer::default();
        let mut current: Option<(usize, (PageSource, Arc<Index>))> = None;
        let (mut wanted, mut cached, mut claimed, mut unyielded_rows) = (None, None, 0..0, 0);
        let mut picked = Picked::default();
        loop {
            let next = work.take_group(&mut claimed);
            let mut is_picked = false;
            if let Some((source, group)) = next {
                is_picked = work.pick(source, group, &mut picked, &account).await?;
            }
            if !is_picked || picked.rows() >= BATCH_ROWS / 4 {
                while picked.rows() > 0 {
                    reservation.resize(Picked::MEMORY_BYTES + output.bytes);
                    let batch = picked.take(&work).await?.map(|batch| output.push(batch)).transpose()?.flatten();
                    reservation.resize(output.bytes);
                    if let Some(batch) = batch {
                        yield batch;
                    }
                }
            }
            let Some((source, group)) = next else { break };
            if is_picked {
                tokio::task::consume_budget().await;
                continue;
            }
            let opened = match current.take().filter(|(position, _)| *position == source.position) {
                Some((_, opened)) => opened,
                None => {
                    let opened = work.open_or_repair(source).await?;
                    wanted = work.wanted(source, &account).await?;
                    let cache = work.request.may_look_up.then_some(&work.scanner.columns);
                    cached = cache.and_then(|cache| cache.segment(source.file.fingerprint, &opened.0.file, &opened.1));
                    opened
                }
            };
            let (_, (pages, index)) = current.insert((source.position, opened));
            let place = cached.as_deref().map(|cached| work.scanner.columns.place(cached, group));
            let group = &index.groups[group];
            let Some(mut reader) = GroupReader::new(&work.request, group, &source.file, place, &work.scanner.dropped_rows)? else { continue };
            let wanted = wanted.as_deref();
            let (group_bytes, other_bytes) = (reader.memory_bytes(), output.bytes + wanted.map_or(0, |bits| bits.len() / 8));
            let mut turn = None;
            if group_bytes > account.governor().pool_bytes() / LARGE_GROUP_ONE_IN {
                reservation.resize(other_bytes);
                turn = Some(work.large_group.lock().await);
            }
            reservation.resize(group_bytes + other_bytes);
            let step_rows = reader.step_rows();
            for start in (0..group.rows).step_by(step_rows) {
                let range = start..group.rows.min(start + step_rows);
                let batch = match reader.read(range.clone(), wanted, pages) {
                    Ok(batch) => batch,
                    // Nothing of this range has been delivered, so it can be read again.
                    Err(error) => {
                        *pages = work.reopen(source, error).await?.0;
                        reader.read(range, wanted, pages)?
                    }
                };
                if let Some(batch) = batch.map(|batch| output.push(batch)).transpose()?.flatten() {
                    yield batch;
                }
            }
            drop((reader, turn));
            // A filter that keeps nothing must not hold on to the thread.
            unyielded_rows += group.rows.max(LEAST_GROUP_COST_ROWS);
            if unyielded_rows >= BATCH_ROWS {
                unyielded_rows = 0;
                tokio::task::consume_budget().await;
                memory::yield_if_due().await;
            }
        }
        drop((current, cached, descriptor));
        if let Some(batch) = output.take()? {
            yield batch;
        }
    };
    batches.boxed()
}

/// Joins the small batches that a selective filter or tiny segments leave.
#[derive(Default)]
struct Coalescer {
    batches: Vec<RecordBatch>,
    rows: usize,
    bytes: usize,
}

impl Coalescer {
    /// A batch of a quarter of the full size already hides the cost of a call, so it is not worth copying.
    fn is_enough(rows: usize, bytes: usize) -> bool {
        rows >= BATCH_ROWS / 4 || bytes >= BATCH_BYTES / 4
    }

    fn push(&mut self, batch: RecordBatch) -> Result<Option<RecordBatch>> {
        // This counts what a slice keeps alive, and each array's overhead.
        let (rows, bytes) = (batch.num_rows(), batch.get_array_memory_size());
        if Self::is_enough(rows, bytes) {
            // The rows that wait go first, so that one worker keeps the order in which they were loaded.
            let Some(earlier) = self.take()? else { return Ok(Some(batch)) };
            (self.batches, self.rows, self.bytes) = (vec![batch], rows, bytes);
            return Ok(Some(earlier));
        }
        let full = if Self::is_enough(self.rows, self.bytes) { self.take()? } else { None };
        self.batches.push(batch);
        self.rows += rows;
        self.bytes += bytes;
        Ok(full)
    }

    fn take(&mut self) -> Result<Option<RecordBatch>> {
        let Self { mut batches, .. } = std::mem::take(self);
        match &batches[..] {
            [_, _, ..] => Ok(Some(model::form::concat(&batches)?)),
            _ => Ok(batches.pop()),
        }
    }
}
