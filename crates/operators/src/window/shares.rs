//! A window's partitions are dealt by their hash into *shares*, which the workers sort and compute side by side.
//!
//! That pays for a single worker too: a share is sorted within the processor's cache, and has no runs to merge.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use async_stream::try_stream;
use futures::{StreamExt, stream};
use model::{Batches, Column, Result};
use parking_lot::Mutex;

use crate::{
    batch::{Widths, even_out, positions, schema_for},
    limits::Limits,
    partitions::{Level, Partition, Partitions},
    workers::{Ticket, spread},
};

/// Starting a share's sort and calls costs about as much as a few hundred rows do.
const LEAST_BATCHES_PER_SHARE: usize = 1;

#[derive(Clone, Copy, Default)]
pub struct Size {
    pub rows: usize,
    pub bytes: usize,
}

/// `compute` is given the streams of a share, and its size.
pub fn run(
    columns: &[Column],
    keys: &[Column],
    input: Vec<Batches>,
    limits: &Limits,
    compute: impl Fn(Vec<Batches>, Size, &Limits) -> Result<Batches> + Send + Sync + 'static,
) -> Result<Vec<Batches>> {
    let shares = Shares {
        keys: positions(columns, keys)?,
        partitions: Partitions::new(schema_for(columns), Level::FIRST, limits),
        limits: limits.clone(),
        rows: AtomicUsize::new(0),
        widest_bytes: AtomicUsize::new(0),
        untaken: Mutex::new(None),
    };
    let (shared, input) = (Arc::new((shares, compute)), spread(input, limits.workers));
    let worker = |(all_read, input): (Ticket, Batches)| -> Batches {
        let shared = shared.clone();
        Box::pin(try_stream! {
            let (shares, compute) = &*shared;
            shares.deal(input).await?;
            if !all_read.all_arrive().await {
                return;
            }
            while let Some((share, size @ Size { rows, .. })) = shares.take() {
                // A large share is sorted by as many workers as are its due.
                let all_rows = shares.rows.load(Relaxed);
                let workers = (shares.limits.workers * rows / all_rows).clamp(1, rows.div_ceil(shares.limits.batch_rows));
                let limits = Limits { workers, ..shares.limits.clone() };
                let mut output = compute(spread(vec![share], limits.workers), size, &limits)?;
                while let Some(batch) = output.next().await {
                    yield batch?;
                }
            }
        })
    };
    Ok(Ticket::for_workers(input.len()).into_iter().zip(input).map(worker).collect())
}

struct Shares {
    keys: Vec<usize>,
    partitions: Partitions,
    limits: Limits,
    rows: AtomicUsize,
    widest_bytes: AtomicUsize,
    /// Once all rows are dealt, with the largest last.
    untaken: Mutex<Option<Vec<Partition>>>,
}

impl Shares {
    async fn deal(&self, input: Batches) -> Result<()> {
        let mut input = even_out(input, &self.limits);
        while let Some(batch) = input.next().await.transpose()? {
            self.rows.fetch_add(batch.num_rows(), Relaxed);
            self.widest_bytes.fetch_max(Widths::new(batch.columns()).most_bytes, Relaxed);
            let assigned = Level::FIRST.assign(&batch, &self.keys);
            // Half of the memory is left for the sorts.
            let account = &self.limits.account;
            if account.used_bytes() > account.share_bytes() / 2 || !self.partitions.try_keep(&batch, &assigned)? {
                self.partitions.spill(&batch, &assigned, Level::FIRST.partitions)?;
            }
        }
        Ok(())
    }

    /// The largest share that no worker has taken.
    fn take(&self) -> Option<(Batches, Size)> {
        let mut untaken = self.untaken.lock();
        let untaken = untaken.get_or_insert_with(|| {
            let mut all: Vec<_> = (0..Level::FIRST.partitions).map(|at| self.partitions.take(at)).collect();
            all.sort_by_key(Partition::rows);
            all
        });
        // Each worker holds several rows whatever its budget, so very long ones all go to one.
        let least_rows = match self.widest_bytes.load(Relaxed) > self.limits.batch_bytes {
            true => usize::MAX,
            false => LEAST_BATCHES_PER_SHARE * self.limits.batch_rows,
        };
        let (mut share, mut size) = (Vec::new(), Size::default());
        while let Some(partition) = untaken.pop_if(|_| size.rows < least_rows) {
            size = Size { rows: size.rows + partition.rows(), bytes: size.bytes + partition.bytes() };
            share.push(partition);
        }
        (size.rows > 0).then(|| (stream::iter(share).flat_map(Partition::read).boxed(), size))
    }
}
