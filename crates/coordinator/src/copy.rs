use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::{Poll, ready},
    time::Duration,
};

use arrow::array::RecordBatch;
use futures::{FutureExt, Stream, StreamExt, future, stream};
use memory::TheNode;
use model::{Error, Result, Table, TableColumn, logical::Query};
use planner::steps::Keeping;
use scheduler::Held;
use shards::Written;
use sql::{CopyOptions, KeyUse};
use timeouts::Deadline;
use tokio::{
    sync::{Mutex, mpsc},
    time::{Instant, sleep_until},
};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use crate::{Run, Transaction, Wait, keys, listings::most_segments_bytes, sequences::Drawer};

/// Lets the next batch be parsed while this one is routed. More would only hold memory.
const QUEUED_BATCHES: usize = 2;

/// A round ends after this many bytes of rows, which bounds what is kept on disk to try again with, and what a failure wastes.
const ROUND_BYTES: usize = 4 << 30;

/// A failure repeats the round that it meets. So a round also ends once it has taken this long, and this part of the time
/// since the COPY began or last failed.
const LEAST_ROUND_TIME: Duration = Duration::from_secs(2);
const CALM_TIME_DIVISOR: u32 = 5;

/// But each round leaves a segment in every shard, which is worth its cost for this many bytes of rows. The second figure
/// holds once the COPY has met a failure.
const SHARD_BYTES_PER_ROUND: [usize; 2] = [8 << 20, 1 << 20];

/// Nor may those segments fill more than this part of the node's memory for describing them.
const MOST_FULLNESS_FOR_SHORT_ROUNDS: f64 = 0.25;

/// A client that sends nothing for this long has no use for its ticket.
const STALLED_AFTER: Duration = Duration::from_secs(2);

/// A COPY in progress: an ordinary write whose rows come from the client. Dropping it undoes the COPY.
pub struct CopyIn {
    pub table: Arc<Table>,
    /// The columns that the client sends, in order.
    pub columns: Vec<TableColumn>,
    pub options: CopyOptions,
    /// For its plan, which it keeps while it waits for the client.
    pub(crate) memory: Option<Held>,
    /// None ends the round.
    rows: mpsc::Sender<Option<RecordBatch>>,
    write: Option<AbortOnDropHandle<Result<Copied>>>,
    /// The end of `write` does not close `rows` while a thread that is stuck on the disk holds their receiver.
    ended: CancellationToken,
}

/// A COPY whose rows are written, but whose keys are not yet checked.
struct Copied {
    run: Box<Run>,
    written: Written,
    on_end: OnEnd,
}

type OnEnd = Box<dyn FnOnce(Option<&Error>) + Send>;

impl CopyIn {
    /// `on_end` hears how the write ended, unless the COPY is dropped before that.
    pub fn start(
        mut run: Run,
        on_end: impl FnOnce(Option<&Error>) + Send + 'static,
        drawer: Drawer,
        columns: Vec<TableColumn>,
        options: CopyOptions,
        query: Query,
    ) -> Self {
        let (rows, received) = mpsc::channel(QUEUED_BATCHES);
        let (table, deadline) = (drawer.table.clone(), Deadline::current());
        let ended = CancellationToken::new();
        let ends = ended.clone().drop_guard();
        // All of its work is under the watch of `guard`.
        let write = memory::spawn(TheNode, async move {
            let _ends = ends;
            let scope = run.scope.clone();
            let work = write_in_rounds(&mut run, query, Arc::new(drawer), received);
            match deadline.within(scope.guard(work)).await {
                Ok(written) => Ok(Copied { run: Box::new(run), written, on_end: Box::new(on_end) }),
                Err(error) => {
                    on_end(Some(&error));
                    Err(error)
                }
            }
        });
        Self { table, columns, options, memory: None, rows, write: Some(AbortOnDropHandle::new(write)), ended }
    }

    pub async fn push(&mut self, batch: RecordBatch) -> Result<()> {
        if let Some(Ok(())) = self.ended.run_until_cancelled(self.rows.send(Some(batch))).await {
            return Ok(());
        }
        // It stays until it has given its error, since this wait may be dropped for `finish`.
        let written = join(self.write.as_mut()).await;
        self.write = None;
        written?;
        Err(Error::internal("a COPY ended before its rows did"))
    }

    /// Waits until no pushed batch is queued. If the write has failed, the next call says so.
    pub async fn drain(&self) {
        drop(self.ended.run_until_cancelled(self.rows.reserve_many(QUEUED_BATCHES)).await);
    }

    /// For a COPY that is about to wait for others. It writes out the rows so far, and gives up its ticket.
    pub async fn end_round(&self) {
        // The second is taken only when the next round could begin.
        for _ in 0..2 {
            drop(self.ended.run_until_cancelled(self.rows.send(None)).await);
        }
        self.drain().await;
    }

    /// Ready once the write has been stopped or has failed. `finish` then says why.
    pub fn ended(&self) -> impl Future<Output = ()> + use<> {
        self.ended.clone().cancelled_owned()
    }

    /// Adds the rows to the transaction, and gives their number.
    pub async fn finish(mut self, transaction: &mut Transaction) -> Result<u64> {
        drop(self.rows);
        let Copied { mut run, written, on_end } = join(self.write.as_mut()).await?;
        let scope = run.scope.clone();
        let rows = scope.guard(keys::add_rows(&mut run, transaction, self.table, written, KeyUse::Adds)).await;
        on_end(rows.as_ref().err());
        rows
    }
}

/// A client may send slowly, or not at all. So a COPY has a ticket only once it has rows, and when others wait for it
/// too long, it ends its segments and queues again. What it writes under one ticket is a round.
async fn write_in_rounds(
    run: &mut Run,
    query: Query,
    drawer: Arc<Drawer>,
    received: mpsc::Receiver<Option<RecordBatch>>,
) -> Result<Written> {
    let (received, mut written) = (Arc::new(Mutex::new(received)), Written::default());
    let (mut worked, mut memory) = (Duration::ZERO, run.scope.node.uncommitted.reservation());
    let received_bytes = Arc::new(AtomicUsize::new(0));
    let (mut calm_for, mut has_failed) = (Duration::ZERO, false);
    run.ticket.release();
    loop {
        let first = run.scope.tracker.waiting(Wait::Client, received.lock().await.recv()).await;
        let Some(first) = first else { return Ok(written) };
        let Some(first) = first else { continue };
        if !worked.is_zero() {
            run.scope.tracker.round_is_kept();
            Deadline::current().milestone();
        }
        let wanted_back = run.wait_for_ticket(0.0, true).await?.wanted_back();
        let mut rest = received.clone().lock_owned().await;
        let (bytes, earlier_bytes) = (received_bytes.clone(), received_bytes.load(Relaxed));
        let fullness = memory.account().used_bytes() as f64 / most_segments_bytes(memory.account()) as f64;
        let end_bytes = earlier_bytes + round_bytes(earlier_bytes, fullness);
        let shards = run.view.snapshot.shard_map().shards.len();
        let (least_bytes, least_time) = match run.scope.settings.keeping {
            Keeping::Always => (earlier_bytes, Duration::ZERO),
            Keeping::Auto if fullness < MOST_FULLNESS_FOR_SHORT_ROUNDS => (
                shards * SHARD_BYTES_PER_ROUND[usize::from(has_failed)],
                LEAST_ROUND_TIME.max(calm_for / CALM_TIME_DIVISOR),
            ),
            _ => (usize::MAX, Duration::ZERO),
        };
        let (started, attempts) = (Instant::now(), run.totals.attempts);
        let rest = stream::poll_fn(move |context| {
            let so_far = bytes.load(Relaxed);
            let is_worth_keeping = so_far - earlier_bytes > least_bytes && started.elapsed() >= least_time;
            let next =
                if so_far < end_bytes && !is_worth_keeping { ready!(rest.poll_recv(context)).flatten() } else { None };
            bytes.fetch_add(next.as_ref().map_or(0, memory::batch_bytes), Relaxed);
            Poll::Ready(next)
        });
        let rest = one_round(rest, wanted_back, worked);
        let deadline = Deadline::current();
        let input = stream::iter([first]).chain(rest).inspect(move |_| deadline.advance()).map(Ok).boxed();
        written.merge(run.write(query.clone(), drawer.table.clone(), Some(drawer.clone().number(input))).await?);
        run.keep_listings(&drawer.table, &mut written, &mut memory).await?;
        // What it keeps would otherwise grow with every round.
        run.scope.may_inline &= written.kept.is_empty();
        worked += started.elapsed();
        let was_repeated = run.totals.attempts > attempts + 1;
        calm_for = if was_repeated { Duration::ZERO } else { calm_for + started.elapsed() };
        has_failed |= was_repeated;
        run.ticket.end_round();
    }
}

/// `fullness` is the used part of the node's memory for describing segments. A round leaves one in every shard however few
/// its rows, so rounds of a fixed size would fill it with a COPY of some tens of gigabytes. Once it is half full, they double.
fn round_bytes(earlier_bytes: usize, fullness: f64) -> usize {
    if fullness < 0.5 { ROUND_BYTES } else { ROUND_BYTES.max(earlier_bytes) }
}

/// Every round leaves a segment in every shard. So while rows keep coming, one lasts as long as all before it together.
fn one_round(
    rows: impl Stream<Item = RecordBatch> + Send,
    wanted_back: impl Future<Output = ()> + Send,
    least: Duration,
) -> impl Stream<Item = RecordBatch> + Send {
    let (wanted_back, earliest_end) = (wanted_back.shared(), Instant::now() + least);
    stream::unfold(Box::pin(rows), move |mut rows| {
        let end = earliest_end.min(Instant::now() + STALLED_AFTER);
        let ends = future::join(wanted_back.clone(), sleep_until(end));
        async move {
            tokio::select! {
                biased;
                _ = ends => None,
                batch = rows.next() => Some((batch?, rows)),
            }
        }
    })
}

async fn join(write: Option<&mut AbortOnDropHandle<Result<Copied>>>) -> Result<Copied> {
    write.ok_or_else(|| Error::internal("the COPY has already failed"))?.await.map_err(Error::internal)?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rounds_alone_do_not_stop_a_terabyte_on_its_way_into_400_small_nodes() {
        let (shards, most_segments, mut bytes) = (1600, 22_000, 0);
        for round in 0..most_segments / shards {
            bytes += round_bytes(bytes, (round * shards) as f64 / most_segments as f64);
        }
        assert!(bytes > 1 << 40);
        assert_eq!(round_bytes(bytes, 0.1), ROUND_BYTES);
    }
}
