//! Where a job's rows end. Each worker drains its own stream into its own part of the job's sink.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use memory::{Caller, Tasks};
use model::{Batches, Column, Error, Result, Type, files::Export};
use statistics::Collector;
use tracing::Instrument;

use crate::{participant::Participant, report::Report, workers::in_own_slices};

/// About the most that a collector's sample of rows takes.
const SAMPLE_BYTES: usize = 2 << 20;

/// The collectors of one ANALYZE together take at most this part of its share of memory, unless one alone needs more.
const COLLECTORS_SHARE_DIVISOR: usize = 8;

/// One node's end of a job. The value itself is what its workers share.
///
/// A worker's report is merged with those of the others as a node's is with other nodes'. So a sink must not depend on
/// which worker gets which rows.
pub trait Sink: Send + Sync + Sized + 'static {
    /// If the job has more streams than this, some are merged first.
    fn most_workers(&self) -> usize;

    /// Takes the rows of one worker, in a task of its own. Workers are counted from zero.
    fn drain(&self, worker: usize, rows: Batches) -> impl Future<Output = Result<Report>> + Send;

    /// Completes the workers' merged report. It is called only if all of them have succeeded.
    fn finish(self, report: Report) -> Result<Report> {
        Ok(report)
    }
}

/// Runs a job's streams into its sink. The workers' tasks die with the future.
pub async fn fill(sink: impl Sink, streams: Vec<Batches>) -> Result<Report> {
    let workers = sink.most_workers().min(streams.len()).max(1);
    let mut shares: Vec<_> = (0..workers).map(|_| Vec::new()).collect();
    streams.into_iter().enumerate().for_each(|(at, stream)| shares[at % workers].push(stream));
    let (sink, mut tasks, mut report) = (Arc::new(sink), Tasks::default(), Report::default());
    for (worker, share) in shares.into_iter().enumerate() {
        let sink = sink.clone();
        let drained = Box::pin(async move { sink.drain(worker, operators::merge(share)).await });
        tasks.spawn(Caller, in_own_slices(drained).in_current_span());
    }
    while let Some(drained) = tasks.join_next().await {
        report.merge(drained.map_err(Error::internal)??);
    }
    Arc::into_inner(sink).ok_or_else(|| Error::internal("a worker outlived its task"))?.finish(report)
}

/// Turns rows into segments of the attempt's target table.
pub struct Write {
    pub participant: Arc<Participant>,
    /// If this node's rows are no more than its share of this, they go to the coordinator in its report instead.
    pub inline_bytes: usize,
    /// How many share that.
    pub nodes: usize,
    /// A point plan has not brought its rows to their owners, which alone can make their files.
    pub must_inline: bool,
    pub origin: shards::Origin,
    /// How many the rows have, which tells what they are: see `plan::Sink::Write`.
    pub columns: usize,
}

impl Sink for Write {
    /// Any worker may get rows of any shard, so each further one would make a further segment in every shard. The
    /// write itself divides the shards among its tasks.
    fn most_workers(&self) -> usize {
        1
    }

    async fn drain(&self, _: usize, rows: Batches) -> Result<Report> {
        let Participant { node, terms, snapshot, account, .. } = &*self.participant;
        let (table, intent) = terms.write.as_ref().ok_or_else(|| Error::internal("a write has no intent"))?;
        // A load over hundreds of nodes brings each a few rows at a time, and a write pays by the batch.
        let rows = operators::even_out(rows, &operators::Context { account: account.clone(), workers: 1 });
        if self.columns == table.columns.len() + 2 && self.must_inline {
            return Err(crate::fetch::guards::too_much());
        } else if self.columns == table.columns.len() + 2 {
            let rows = model::form::flatten_stream(rows);
            let written = node.shards.write_with_ids(snapshot, table, *intent, rows, account).await?;
            return Ok(Report { written, ..Report::default() });
        }
        let allowance = node.shards.allowance(snapshot, table, self.inline_bytes, self.nodes);
        let rows = match shards::gather(rows, allowance.bytes).await? {
            Ok(few) => match shards::keep(table, *intent, &few, allowance)? {
                Some(written) => return Ok(Report { written, ..Report::default() }),
                None => stream::iter(few).map(Ok).boxed(),
            },
            Err(many) => many,
        };
        if self.must_inline {
            return Err(crate::fetch::guards::too_much());
        }
        let written = node
            .shards
            .write_side_by_side(snapshot, table, *intent, (rows, self.origin), account, node.workers_per_operator)
            .await?;
        Ok(Report { written, ..Report::default() })
    }
}

/// Turns rows into files, which the report lists.
pub async fn export(
    participant: Arc<Participant>,
    to: Arc<Export>,
    columns: Vec<Column>,
    streams: Vec<Batches>,
) -> Result<Report> {
    let Participant { terms, snapshot, account, .. } = &*participant;
    let (location, label) = (snapshot.location(&to.location)?, format!("{}-{}", terms.id.number, participant.me().0));
    let share = files::Share::new(to, location, label, columns.iter().map(|it| it.ty).collect(), account.clone())?;
    let _turn = share.turn().await;
    fill(share.clone(), streams).await?;
    Ok(Report { exported: share.close().await?, ..Report::default() })
}

impl Sink for Arc<files::Share> {
    fn most_workers(&self) -> usize {
        files::Share::most_workers(self)
    }

    async fn drain(&self, _: usize, rows: Batches) -> Result<Report> {
        self.write(rows).await.map(|()| Report::default())
    }
}

/// Sums rows up as a table's statistics.
pub struct Analyze {
    pub participant: Arc<Participant>,
    pub types: Vec<Type>,
}

impl Analyze {
    /// No two in the cluster have the same seed, or they would sample rows at the same positions.
    fn collector(&self, worker: usize) -> Collector {
        Collector::new(self.types.iter().copied(), (worker as u64) << 32 | u64::from(self.participant.me().0))
    }
}

impl Sink for Analyze {
    fn most_workers(&self) -> usize {
        let bytes_each = self.collector(0).memory_bytes() + SAMPLE_BYTES;
        self.participant.account.share_bytes() / COLLECTORS_SHARE_DIVISOR / bytes_each
    }

    async fn drain(&self, worker: usize, mut rows: Batches) -> Result<Report> {
        let (mut collector, mut reservation) = (self.collector(worker), self.participant.account.reservation());
        while let Some(batch) = rows.try_next().await? {
            collector.add(&batch)?;
            reservation.resize(collector.memory_bytes());
        }
        Ok(Report { statistics: Some(collector), ..Report::default() })
    }
}
