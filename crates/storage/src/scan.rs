use std::{
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use arrow::{array::RecordBatch, compute::concat_batches};
use bytes::Bytes;
use futures::{StreamExt, future::BoxFuture};
use memory::{Account, Cache};
use model::{BATCH_BYTES, BATCH_ROWS, Batches, Column, Result, SqlState, plan::Scan};

use crate::{
    Fingerprint,
    chunk_reader::PageSource,
    group_reader::{GroupReader, Request},
    index::{Extent, Index, Summary},
    open_file,
};

/// A position in `Scan::columns` that stands for a bigint: the row's number within its segment, from zero.
pub const ROW_NUMBER: usize = usize::MAX;

/// Reads segments, and remembers their indexes from one scan to the next.
#[derive(Clone)]
pub struct Scanner {
    indexes: Arc<Cache<Fingerprint, Arc<Index>>>,
}

/// A segment as the manifest lists it, and where its file should be.
pub struct SegmentFile {
    pub path: PathBuf,
    pub fingerprint: Fingerprint,
    pub rows: u64,
    pub summary: Bytes,
}

/// Puts a good file in the place of the segment at this position in the scan's list, which was missing or damaged.
pub type Repair = Box<dyn Fn(usize) -> BoxFuture<'static, Result<()>> + Send + Sync>;

/// What the lanes of one scan share. Each takes the next row group when it is ready for one.
struct Work {
    scanner: Scanner,
    request: Request,
    sources: Vec<Source>,
    next_group: AtomicUsize,
    repair: Repair,
}

struct Source {
    position: usize,
    path: PathBuf,
    fingerprint: Fingerprint,
    index: Extent,
    /// The numbers that its row groups have among those of all sources.
    groups: std::ops::Range<usize>,
}

impl Scanner {
    pub fn new(cache_bytes: usize, account: &Account) -> Self {
        Self { indexes: Arc::new(Cache::new(cache_bytes, account)) }
    }

    /// The rows of `files` that pass the scan's filter, in at least one and at most `lanes` lanes.
    pub fn scan(
        &self,
        files: Vec<SegmentFile>,
        scan: &Scan,
        delivered: &[Column],
        lanes: usize,
        account: &Account,
        repair: Repair,
    ) -> Result<Vec<Batches>> {
        let request = Request::new(scan, delivered)?;
        let (mut sources, mut groups, mut rows) = (Vec::new(), 0, 0);
        for (position, file) in files.into_iter().enumerate() {
            let summary: Summary = model::decode(&file.summary)?;
            if request.may_match(|column| &summary.columns[column]) {
                let SegmentFile { path, fingerprint, .. } = file;
                let index = summary.index;
                sources.push(Source { position, path, fingerprint, index, groups: groups..groups + summary.groups });
                groups += summary.groups;
                rows += file.rows as usize;
            }
        }
        let work = Arc::new(Work { scanner: self.clone(), request, sources, next_group: AtomicUsize::new(0), repair });
        Ok((0..lanes.min(rows / BATCH_ROWS).max(1)).map(|_| lane(work.clone(), account.clone())).collect())
    }
}

impl Work {
    fn take_group(&self) -> Option<(&Source, usize)> {
        let group = self.next_group.fetch_add(1, Relaxed);
        let source = self.sources.get(self.sources.partition_point(|source| source.groups.end <= group))?;
        Some((source, group - source.groups.start))
    }

    fn open(&self, source: &Source) -> Result<(PageSource, Arc<Index>)> {
        let (file, path) = (open_file(&source.path)?, source.path.clone());
        let mut pages = PageSource { file, path, stored: Vec::new(), uncompressed: Vec::new() };
        let index = self.scanner.indexes.get_or_make(source.fingerprint, || {
            let index: Index = model::decode(source.index.read(&pages.file, &pages.path, &mut pages.stored)?)?;
            let bytes = index.memory_bytes();
            Ok::<_, model::Error>((Arc::new(index), bytes))
        })?;
        Ok((pages, index))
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

fn lane(work: Arc<Work>, account: Account) -> Batches {
    let batches = async_stream::try_stream! {
        let mut reservation = account.reservation();
        let mut output = Coalescer::default();
        let mut current: Option<(usize, (PageSource, Arc<Index>))> = None;
        while let Some((source, group)) = work.take_group() {
            let opened = match current.take().filter(|(position, _)| *position == source.position) {
                Some((_, opened)) => opened,
                None => match work.open(source) {
                    Ok(opened) => opened,
                    Err(error) => work.reopen(source, error).await?,
                },
            };
            let (_, (pages, index)) = current.insert((source.position, opened));
            let group = &index.groups[group];
            let Some(mut reader) = GroupReader::new(&work.request, group) else { continue };
            reservation.resize(reader.memory_bytes() + output.bytes);
            let step_rows = reader.step_rows();
            for start in (0..group.rows).step_by(step_rows) {
                let range = start..group.rows.min(start + step_rows);
                let batch = match reader.read(range.clone(), pages) {
                    Ok(batch) => batch,
                    // Nothing of this range has been delivered, so it can be read again.
                    Err(error) => {
                        *pages = work.reopen(source, error).await?.0;
                        reader.read(range, pages)?
                    }
                };
                if let Some(batch) = batch.map(|batch| output.push(batch)).transpose()?.flatten() {
                    yield batch;
                }
            }
            // A filter that keeps nothing must not hold on to the thread.
            tokio::task::yield_now().await;
        }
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
            // The rows that wait go first, so that one lane keeps the order in which they were loaded.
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
            [first, _, ..] => Ok(Some(concat_batches(first.schema_ref(), &batches)?)),
            _ => Ok(batches.pop()),
        }
    }
}
