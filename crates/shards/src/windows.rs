//! A scan of any number of segments. It holds the listings of a few hundred at a time, which are a *window*.

use std::sync::Arc;

use arrow::buffer::BooleanBuffer;
use async_stream::try_stream;
use catalog::{Segment, Snapshot};
use futures::{
    StreamExt, TryStreamExt,
    future::ready,
    stream::{self, BoxStream},
};
use memory::{Account, Reservation};
use model::{Batches, Error, Result, RowIds, SegmentKind, ShardId, Table};
use storage::{Groups, Listing, ScanRequest};
use tokio::sync::Mutex;

use crate::Shards;

/// With the bounds of their columns, they take 750 KB at most.
pub(crate) const WINDOW_SEGMENTS: usize = if cfg!(test) { 8 } else { 256 };

/// A window that comes with a bit for each of its rows also ends at this many rows.
const WINDOW_ROWS: u64 = 8 << 20;

/// What a scan keeps for a listing beside its summary.
pub(crate) const LISTING_BYTES: usize = 1024;

#[derive(Default)]
struct Window {
    /// Segments of rows, in the order of their rows' ids within each shard, and the vectors that bear on them.
    listed: Vec<Segment>,
    /// The live rows of each segment, in place of the vectors, if the shard has too many to be listed at once.
    live: Option<Vec<BooleanBuffer>>,
    /// How many of the scan's shards earlier windows have covered.
    shards_before: usize,
    is_last: bool,
}

/// What the workers of a scan share. The first to run out of rows opens the next window for all.
struct Windows {
    unopened: BoxStream<'static, Result<Vec<Batches>>>,
    unclaimed: Vec<Batches>,
    /// Every worker reports it, so that none takes it for the end of the rows.
    failure: Option<Error>,
}

impl Shards {
    pub(crate) async fn scan_in_windows(
        &self,
        snapshot: Arc<Snapshot>,
        table: Arc<Table>,
        shards: Vec<ShardId>,
        request: Arc<ScanRequest>,
        workers: usize,
        account: &Account,
    ) -> Result<(Vec<Batches>, Arc<Groups>)> {
        if let Some((listings, bytes, repair)) = self.hot_files(&snapshot, &table, &shards).await? {
            let mut reservation = account.reservation();
            reservation.resize(bytes);
            let (streams, groups) = self.0.scanner.scan_live(None, &listings, request, workers, account, repair)?;
            return Ok((holding(reservation, streams), groups));
        }
        let progress = Arc::new(Groups::new(shards.len()));
        let mut windows = self.clone().windows(snapshot.clone(), table.clone(), shards, account.clone());
        let (node, account) = (self.clone(), account.clone());
        let open = move |Window { listed, live, .. }| {
            let mut reservation = account.reservation();
            let listed_bytes = listed.iter().map(|segment| LISTING_BYTES + segment.summary.len());
            reservation.resize(listed_bytes.chain(live.iter().flatten().map(|bits| bits.len() / 8)).sum());
            let (files, repair) = node.files_of_rows(node.placed(&snapshot, &listed), &table);
            let (streams, groups) =
                node.0.scanner.scan_live(live, &[Listing::new(files)], request.clone(), workers, &account, repair)?;
            Ok((holding(reservation, streams), groups))
        };
        let first = windows.try_next().await?.ok_or_else(|| Error::internal("a scan has no window"))?;
        if first.is_last {
            return open(first);
        }
        let (unclaimed, shown) = (open(first)?.0, progress.clone());
        let unopened = windows.and_then(move |window| {
            shown.set_taken(window.shards_before);
            ready(open(window).map(|(streams, _)| streams))
        });
        let shared = Arc::new(Mutex::new(Windows { unopened: unopened.fuse().boxed(), unclaimed, failure: None }));
        Ok(((0..workers.max(1)).map(|_| worker(shared.clone())).collect(), progress))
    }

    /// The last may be empty. Shards with few segments share a window, and each of the others has several.
    fn windows(
        self,
        snapshot: Arc<Snapshot>,
        table: Arc<Table>,
        shards: Vec<ShardId>,
        account: Account,
    ) -> BoxStream<'static, Result<Window>> {
        Box::pin(try_stream! {
            let mut shared = Window::default();
            let narrow = if shards.is_empty() { Vec::new() } else { self.narrow_segments(&snapshot, &table).await? };
            if !narrow.is_empty() && narrow.len() as u64 == snapshot.size(table.id).segments {
                yield Window { listed: narrow, is_last: true, ..shared };
                return;
            }
            // Until the table has spread, a vector of either sort may name rows of the other.
            let (narrow_vectors, narrow_rows): (Vec<_>, Vec<_>) =
                narrow.into_iter().partition(|segment| segment.kind == SegmentKind::Deletions);
            let narrow_vectors = || stream::iter(narrow_vectors.clone()).map(Ok);
            if !narrow_rows.is_empty() {
                let listings = Vec::from_iter(shards.iter().map(|&it| self.0.catalog.listed(&snapshot, &table, it)));
                let vectors = stream::iter(listings).flatten().try_filter(|it| ready(it.kind == SegmentKind::Deletions));
                let vectors = vectors.chain(narrow_vectors()).boxed();
                let live = self.live_in(&narrow_rows, vectors, &snapshot, &table, &account).await?;
                yield Window { listed: narrow_rows, live: Some(live), ..Window::default() };
            }
            for (shards_before, shard) in shards.into_iter().enumerate() {
                let listed = || self.0.catalog.listed(&snapshot, &table, shard).chain(narrow_vectors());
                let mut first: Vec<_> = listed().take(WINDOW_SEGMENTS + 1).try_collect().await?;
                if !shared.listed.is_empty() && shared.listed.len() + first.len() > WINDOW_SEGMENTS {
                    yield std::mem::replace(&mut shared, Window { shards_before, ..Window::default() });
                }
                if first.len() <= WINDOW_SEGMENTS {
                    first.sort_by_key(|segment| segment.ids.first);
                    shared.listed.append(&mut first);
                    continue;
                }
                drop(first);

                let vectors = || listed().try_filter(|segment| ready(segment.kind == SegmentKind::Deletions)).boxed();
                let few: Vec<_> = vectors().take(WINDOW_SEGMENTS + 1).try_collect().await?;
                let few = (few.len() <= WINDOW_SEGMENTS).then_some(few);
                let mut unread = listed().try_filter(|segment| ready(segment.kind != SegmentKind::Deletions)).fuse();
                loop {
                    let (mut window, mut rows) = (Window { shards_before, ..Window::default() }, 0);
                    while window.listed.len() < WINDOW_SEGMENTS && (few.is_some() || rows < WINDOW_ROWS) {
                        let Some(segment) = unread.try_next().await? else { break };
                        rows += segment.rows;
                        window.listed.push(segment);
                    }
                    if window.listed.is_empty() {
                        break;
                    }
                    window.listed.sort_by_key(|segment| segment.ids.first);
                    match &few {
                        Some(few) => {
                            let bearing = few.iter().filter(|vector| bears_on(vector, &window.listed));
                            window.listed.extend(Vec::from_iter(bearing.cloned()));
                        }
                        None => {
                            let live = self.live_in(&window.listed, vectors(), &snapshot, &table, &account);
                            window.live = Some(live.await?);
                        }
                    }
                    yield window;
                }
            }
            yield Window { is_last: true, ..shared };
        })
    }

    /// The rows of each segment that none of the vectors names.
    async fn live_in(
        &self,
        segments: &[Segment],
        vectors: BoxStream<'static, Result<Segment>>,
        snapshot: &Arc<Snapshot>,
        table: &Table,
        account: &Account,
    ) -> Result<Vec<BooleanBuffer>> {
        let ids = segments.iter().map(|segment| segment.ids).reduce(RowIds::with).unwrap_or_default();
        let (node, seen, listed, reader) = (self.clone(), snapshot.clone(), segments.to_vec(), account.clone());
        let bearing = vectors.try_filter(move |vector| ready(bears_on(vector, &listed)));
        let named = bearing.try_chunks(WINDOW_SEGMENTS).map(move |vectors| {
            let (files, repair) = node.files(node.placed(&seen, &vectors.map_err(|failed| failed.1)?), 0);
            node.0.scanner.ids_within(files.into_iter().enumerate().collect(), ids, &reader, repair)
        });
        let (files, repair) = self.files(self.placed(snapshot, segments), table.columns.len());
        let files = Vec::from_iter(files.into_iter().enumerate());
        self.0.scanner.live_rows(&files, named.try_flatten().boxed(), account, repair).await
    }
}

fn bears_on(vector: &Segment, segments: &[Segment]) -> bool {
    segments.iter().any(|segment| vector.overlaps(segment))
}

fn holding(reservation: Reservation, streams: Vec<Batches>) -> Vec<Batches> {
    let hold = |(rows, reservation): (Batches, Arc<Reservation>)| {
        rows.inspect(move |_| {
            let _held = &reservation;
        })
        .boxed()
    };
    streams.into_iter().zip(std::iter::repeat(Arc::new(reservation))).map(hold).collect()
}

fn worker(shared: Arc<Mutex<Windows>>) -> Batches {
    Box::pin(try_stream! {
        loop {
            let claimed = shared.lock().await.claim().await;
            let Some(mut rows) = claimed? else { break };
            while let Some(batch) = rows.try_next().await? {
                yield batch;
            }
        }
    })
}

impl Windows {
    async fn claim(&mut self) -> Result<Option<Batches>> {
        if self.unclaimed.is_empty() && self.failure.is_none() {
            match self.unopened.try_next().await {
                Ok(streams) => self.unclaimed = streams.unwrap_or_default(),
                Err(error) => self.failure = Some(error),
            }
        }
        self.failure.clone().map_or(Ok(self.unclaimed.pop()), Err)
    }
}
