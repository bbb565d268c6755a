//! Measure, then move: a result is kept where it was computed, and only its measurement travels.

use std::sync::Arc;

use futures::TryStreamExt;
use memory::{Account, Spool, Spooled};
use model::{
    Batches, Column, Error, Result, Value,
    plan::{Hold, Measurement},
};
use serde::{Deserialize, Serialize};
use statistics::Sketch;

/// Rows that come back with a measurement go out again inside plans, so they must stay small.
const MAX_INLINE_BYTES: u64 = 32 << 10;

/// The size on the wire is judged from about this many rows, because encoding all would double the work.
const ENCODED_ROWS: u64 = 4096;

/// What some nodes hold of one result.
#[derive(Serialize, Deserialize)]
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

pub async fn hold(
    hold: &Hold,
    columns: &[Column],
    mut input: Batches,
    account: &Account,
) -> Result<(Arc<Spooled>, HeldPart)> {
    let position = |wanted| columns.iter().position(|column| column == wanted);
    let positions: Option<Vec<_>> = hold.sketched.iter().map(position).collect();
    let positions = positions.ok_or_else(|| Error::internal("a sketched column is not held"))?;
    let mut sketches = vec![Sketch::default(); hold.sketched.len()];

    let (mut spool, mut complete) = (Spool::new(account), true);
    let (mut encoded_rows, mut encoded_bytes) = (0, 0);
    while let Some(batch) = input.try_next().await? {
        sketches.iter_mut().zip(&positions).for_each(|(sketch, &at)| sketch.add(batch.column(at)));
        if encoded_rows < ENCODED_ROWS {
            encoded_rows += batch.num_rows() as u64;
            encoded_bytes += exchange::estimate_bytes(&batch) as u64;
        }
        spool.push(batch)?;
        if hold.cap_bytes.is_some_and(|cap| spool.bytes() > cap) {
            complete = false;
            break;
        }
    }

    let held = spool.finish();
    let is_small = complete && fits_inline(held.rows(), held.bytes(), hold.inline_rows);
    let part = HeldPart {
        complete,
        rows: held.rows(),
        memory_bytes: held.bytes(),
        wire_bytes: (encoded_bytes as f64 * held.rows() as f64 / encoded_rows.max(1) as f64) as u64,
        busiest_node_rows: held.rows(),
        sketches,
        inline: is_small.then(|| values(&held)).transpose()?.map(|rows| Inline { max_rows: hold.inline_rows, rows }),
    };
    Ok((held, part))
}

impl HeldPart {
    pub fn is_complete(&self) -> bool {
        self.complete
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

    pub fn measurement(self, hold: &Hold) -> Measurement {
        Measurement {
            id: hold.id,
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
