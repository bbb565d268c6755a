//! Cuts rows into frames by group, as a shuffle does, for a caller that stores the frames instead of sending them.

use arrow::array::RecordBatch;
use bytes::Bytes;
use memory::Account;
use model::{ClusterVersion, Result, form};

use crate::{
    codec,
    route::{Buffer, FRAME_ROWS_BYTES, MIN_BUFFER_BYTES, ROW_OVERHEAD_BYTES},
};

/// Gathers rows until each group has enough for a frame that compresses well.
pub struct Dealer {
    account: Account,
    groups: usize,
    buffer: Buffer,
    limit_bytes: usize,
}

pub struct Dealt {
    pub group: usize,
    pub rows: usize,
    pub frame: Bytes,
}

impl Dealer {
    pub fn new(account: &Account, groups: usize, limit_bytes: usize) -> Self {
        let limit_bytes = limit_bytes.min(groups * FRAME_ROWS_BYTES);
        Self { account: account.clone(), groups, buffer: Buffer::new(account), limit_bytes }
    }

    /// `groups` has one for each row. Says whether it is time to `take` the frames.
    pub fn add(&mut self, batch: &RecordBatch, groups: Vec<u32>) -> bool {
        let batch = form::map_columns(batch, codec::writable);
        let bytes = memory::held_bytes(&batch).max(memory::batch_bytes(&batch)) + groups.len() * ROW_OVERHEAD_BYTES;
        let Buffer { batches, groups: all_groups, reservation } = &mut self.buffer;
        batches.push(batch);
        all_groups.push(groups);
        let total_bytes = reservation.bytes() + bytes;
        let has_room = total_bytes <= self.limit_bytes && reservation.try_grow(bytes);
        reservation.resize(total_bytes);
        !has_room && total_bytes > MIN_BUFFER_BYTES
    }

    /// The rows that have been added. Each frame is encoded when it is asked for.
    pub fn take(&mut self, version: ClusterVersion) -> Result<impl Iterator<Item = Result<Dealt>> + Send + use<>> {
        let full = std::mem::replace(&mut self.buffer, Buffer::new(&self.account));
        let sorted = (!full.batches.is_empty()).then(|| full.sort(self.groups)).transpose()?;
        let groups = self.groups;
        Ok(sorted.into_iter().flat_map(move |sorted| {
            let cut = |group: usize| {
                let rows = sorted.starts[group]..sorted.starts[group + 1];
                let step = rows.len().div_ceil((rows.len() * sorted.row_bytes / FRAME_ROWS_BYTES).max(1)).max(1);
                rows.clone().step_by(step).map(move |start| (group, start..rows.end.min(start + step)))
            };
            let (pieces, mut encoder) =
                (Vec::from_iter((0..groups).flat_map(cut)), codec::Encoder::new(version, false));
            pieces.into_iter().map(move |(group, rows)| {
                // The whole of it moves in here, so that its reservation lasts as long as its rows do.
                let sorted = &sorted;
                memory::check_room(rows.len() * sorted.row_bytes)?;
                let batch = sorted.picker.pick(rows)?;
                Ok(Dealt { group, rows: batch.num_rows(), frame: encoder.encode(&batch)? })
            })
        }))
    }
}
