//! Turns a stream's frames into batches of the usual size. Workers take frames in turn, and decode them side by side.

use std::{collections::VecDeque, sync::Arc};

use arrow::{array::RecordBatch, datatypes::SchemaRef};
use futures::{StreamExt, stream};
use memory::{Account, InTurns, Reservation};
use model::{BATCH_BYTES, BATCH_ROWS, Batches, Result, form};

use crate::{
    codec,
    inbox::{Reader, WAKING_BYTES},
    message::Payload,
};

/// One stream for each worker. Each row is in one of them, and the inbox closes when the last is dropped.
pub fn batches(reader: Reader, schema: &SchemaRef, workers: usize, account: &Account) -> Vec<Batches> {
    let reader = Arc::new(InTurns::new(reader));
    let worker = |_| {
        let next = async |(reader, mut batcher): (Arc<InTurns<Reader>>, Batcher)| {
            // Frames may always be ready, and the task must still let others run.
            tokio::task::coop::consume_budget().await;
            if batcher.is_empty() {
                let mut turn = reader.take().await;
                batcher.take_from(&mut turn).await?;
                reader.pass_on(turn).await;
            }
            Ok(batcher.next()?.map(|batch| (batch, (reader, batcher))))
        };
        stream::try_unfold((reader.clone(), Batcher::new([], schema.clone(), account)), next).boxed()
    };
    (0..workers.max(1)).map(worker).collect()
}

/// Joins small frames and cuts large ones. Its batches may have any form.
pub struct Batcher {
    /// They are decoded one at a time, since a few bytes may stand for a megabyte.
    taken: VecDeque<Payload>,
    schema: SchemaRef,
    /// What is left of a large frame.
    rest: Option<RecordBatch>,
    /// For all of that frame, since each worker may hold one.
    reservation: Reservation,
}

impl Batcher {
    pub fn new(payloads: impl IntoIterator<Item = Payload>, schema: SchemaRef, account: &Account) -> Self {
        Self { taken: payloads.into_iter().collect(), schema, rest: None, reservation: account.reservation() }
    }

    fn is_empty(&self) -> bool {
        self.taken.is_empty() && self.rest.is_none()
    }

    /// Waits for enough frames to make a batch, or for the last. A wide shuffle delivers hundreds of a few rows each.
    async fn take_from(&mut self, reader: &mut Reader) -> Result<()> {
        let (mut rows, mut bytes) = (0, 0);
        while rows < BATCH_ROWS / 2
            && bytes < WAKING_BYTES
            && let Some(payload) = reader.next_of(BATCH_ROWS / 2 - rows).await?
        {
            rows += payload.rows()?;
            bytes += payload.cost_bytes();
            self.taken.push_back(payload);
        }
        Ok(())
    }

    pub fn next(&mut self) -> Result<Option<RecordBatch>> {
        let Some(first) = self.next_piece()? else { return Ok(None) };
        let (mut rows, mut bytes) = (first.num_rows(), memory::batch_bytes(&first));
        memory::check_room(bytes)?;
        let most_pieces = memory::MOST_GATHERED_ARRAYS / first.num_columns().max(1);
        let mut pieces = vec![first];
        while rows < BATCH_ROWS / 2
            && bytes < BATCH_BYTES / 2
            && pieces.len() < most_pieces
            && let Some(piece) = self.next_piece()?
        {
            rows += piece.num_rows();
            bytes += memory::batch_bytes(&piece);
            pieces.push(piece);
        }
        Ok(Some(form::concat(&pieces)?))
    }

    fn next_piece(&mut self) -> Result<Option<RecordBatch>> {
        let is_rest = self.rest.is_some();
        let batch = match self.rest.take().map(Payload::Rows).or_else(|| self.taken.pop_front()) {
            Some(Payload::Frame(frame)) => codec::decode_in_any_form(&frame, &self.schema)?,
            Some(Payload::Rows(batch)) => batch,
            None => return Ok(None),
        };
        let pieces = (batch.num_rows() / BATCH_ROWS).max(memory::batch_bytes(&batch) / BATCH_BYTES);
        if pieces <= 1 && !is_rest {
            return Ok(Some(batch));
        }
        let rows = batch.num_rows().div_ceil(pieces.max(1));
        self.rest = (rows < batch.num_rows()).then(|| batch.slice(rows, batch.num_rows() - rows));
        self.reservation.resize(self.rest.as_ref().map_or(0, memory::held_bytes));
        // A copy, because whoever keeps a slice keeps, and is charged for, the whole frame.
        Ok(Some(form::concat(&[batch.slice(0, rows), batch.slice(0, 0)])?))
    }
}
