//! Measure, then move: a result is kept where it was computed, and only its measurement travels.

use std::{pin::pin, sync::Arc};

use arrow::array::RecordBatch;
use futures::{StreamExt, TryStreamExt};
use memory::{InTurns, Spool, Spooled};
use model::{
    Batches, Column, Error, HeldId, Result, Value,
    plan::{Hold, Measurement},
};
use serde::{Deserialize, Serialize};
use statistics::Sketch;
use tokio_util::sync::CancellationToken;

use crate::{local_run::LocalRun, report::Report, sink::Sink};

/// Rows that come back with a measurement go out again inside plans, so they must stay small.
const MAX_INLINE_BYTES: u64 = 32 << 10;

/// The size on the wire is judged from about this many rows, because encoding all would double the work.
const ENCODED_ROWS: u64 = 4096;

/// What some nodes hold of one result.
#[derive(Default, Serialize, Deserialize)]
pub struct HeldPart {
    complete: bool,
    rows: u64,
    memory_bytes: u64,
    wire_bytes: u64,
    busiest_node_rows: u64,
    sketches: Vec<Sketch>,
    inline: Option<Inline>,
}

#[derive(Serialize, Deserialize)]
struct Inline {
    max_rows: u32,
    rows: Vec<Vec<Value>>,
}

/// The sink that keeps and measures this node's part of a result.
///
/// Each worker sketches its own rows, which is most of the work. They share one spool, so that the result takes no more
/// memory and no more spill files for having many workers.
pub struct Holder {
    run: Arc<LocalRun>,
    hold: Hold,
    /// The positions of the sketched columns.
    sketched: Vec<usize>,
    kept: InTurns<Kept>,
    /// The cap was reached, so all workers stop.
    is_full: CancellationToken,
}

struct Kept {
    spool: Spool,
    encoded_rows: u64,
    encoded_bytes: u64,
}

impl Holder {
    pub fn new(run: Arc<LocalRun>, hold: &Hold, columns: &[Column]) -> Result<Self> {
        let position = |wanted| columns.iter().position(|column| column == wanted);
        let sketched: Option<Vec<_>> = hold.sketched.iter().map(position).collect();
        Ok(Self {
            hold: hold.clone(),
            sketched: sketched.ok_or_else(|| Error::internal("a sketched column is not held"))?,
            kept: InTurns::new(Kept { spool: Spool::new(&run.participant.account), encoded_rows: 0, encoded_bytes: 0 }),
            is_full: CancellationToken::new(),
            run,
        })
    }

    async fn keep(&self, batch: RecordBatch) -> Result<()> {
        let mut kept = self.kept.take().await;
        if kept.encoded_rows < ENCODED_ROWS {
            kept.encoded_rows += batch.num_rows() as u64;
            kept.encoded_bytes += exchange::estimate_bytes(&batch) as u64;
        }
        kept.spool.push(batch)?;
        if self.hold.cap_bytes.is_some_and(|cap| kept.spool.bytes() > cap) {
            self.is_full.cancel();
        }
        self.kept.pass_on(kept).await;
        Ok(())
    }
}

impl Sink for Holder {
    fn most_workers(&self) -> usize {
        usize::MAX
    }

    async fn drain(&self, _: usize, rows: Batches) -> Result<Report> {
        let mut sketches = vec![Sketch::default(); self.sketched.len()];
        let mut rows = pin!(rows.take_until(self.is_full.cancelled()));
        while let Some(batch) = rows.try_next().await? {
            sketches.iter_mut().zip(&self.sketched).for_each(|(sketch, &at)| sketch.add(batch.column(at)));
            self.keep(batch).await?;
        }
        Ok(Report { holds: [(self.hold.id, HeldPart { sketches, ..HeldPart::default() })].into(), ..Report::default() })
    }

    fn finish(self, mut report: Report) -> Result<Report> {
        let Hold { id, inline_rows, is_sample, .. } = self.hold;
        let kept = self.kept.into_inner();
        let held = kept.spool.finish();
        let complete = !self.is_full.is_cancelled();
        let is_small = complete && fits_inline(held.rows(), held.bytes(), inline_rows);
        let part = HeldPart {
            complete,
            rows: held.rows(),
            memory_bytes: held.bytes(),
            wire_bytes: (kept.encoded_bytes as f64 * held.rows() as f64 / kept.encoded_rows.max(1) as f64) as u64,
            busiest_node_rows: held.rows(),
            sketches: report.holds.remove(&id).unwrap_or_default().sketches,
            inline: is_small.then(|| values(&held)).transpose()?.map(|rows| Inline { max_rows: inline_rows, rows }),
        };
        report.holds.insert(id, part);
        // An incomplete result is never read, nor is a sample.
        if complete && !is_sample {
            self.run.held.lock().insert(id, held);
        }
        Ok(report)
    }
}

impl HeldPart {
    /// Of rows that are stored as so many bytes of frames.
    pub fn counted(rows: u64, wire_bytes: u64) -> Self {
        Self { complete: true, rows, wire_bytes, busiest_node_rows: rows, ..Self::default() }
    }

    pub fn merge(&mut self, other: Self) {
        self.complete &= other.complete;
        self.rows += other.rows;
        self.memory_bytes += other.memory_bytes;
        self.wire_bytes += other.wire_bytes;
        self.busiest_node_rows = self.busiest_node_rows.max(other.busiest_node_rows);
        self.sketches.iter_mut().zip(&other.sketches).for_each(|(ours, theirs)| ours.merge(theirs));
        match (&mut self.inline, other.inline) {
            (Some(ours), Some(theirs)) if fits_inline(self.rows, self.memory_bytes, ours.max_rows) => {
                ours.rows.extend(theirs.rows);
            }
            (ours, _) => *ours = None,
        }
    }

    pub fn measurement(self, id: HeldId) -> Measurement {
        Measurement {
            id,
            complete: self.complete,
            rows: self.rows,
            memory_bytes: self.memory_bytes,
            wire_bytes: self.wire_bytes,
            busiest_node_rows: self.busiest_node_rows,
            sketched: self.sketches.iter().map(Sketch::finish).collect(),
            inline: self.inline.map(|inline| inline.rows),
        }
    }
}

fn fits_inline(rows: u64, bytes: u64, max_rows: u32) -> bool {
    rows <= max_rows.into() && bytes <= MAX_INLINE_BYTES
}

fn values(held: &Arc<Spooled>) -> Result<Vec<Vec<Value>>> {
    let mut rows = Vec::new();
    for batch in held.iter() {
        let batch = batch?;
        let row = |row| batch.columns().iter().map(|column| Value::from_array(column, row)).collect();
        rows.extend((0..batch.num_rows()).map(row));
    }
    Ok(rows)
}
