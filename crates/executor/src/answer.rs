//! A query's answer on its coordinator, from the last stage until the client has read it.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, BinaryArray, RecordBatch},
    buffer::OffsetBuffer,
    compute::concat_batches,
};
use exchange::Payload;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use memory::{Account, Reservation, Spool, Spooled};
use model::{Batches, Result, Type, schema_of};

/// A client that stops reading leaves one piece of its answer in memory, and there may be hundreds of such clients.
const PIECE_BYTES: usize = 16 << 10;

/// Cutting pieces costs more than decoding does. So this part of the memory for work goes to whole frames, for
/// whichever clients come first.
const WHOLE_FRAMES_DIVISOR: usize = 16;

/// Frames from other nodes stay as they came until the client wants their rows. They are about a quarter of the size.
pub struct Answer {
    pieces: Arc<Spooled>,
    /// A batch for each, of one value.
    frames: Arc<Spooled>,
    layout: Layout,
    account: Account,
    /// The node's one account for frames that are decoded and not cut.
    whole_frames: Account,
}

/// An answer's rows as they arrive. Frames come only if their order does not matter.
pub struct Arriving {
    pub payloads: BoxStream<'static, Result<Payload>>,
    pub layout: Layout,
}

#[derive(Clone)]
pub struct Layout {
    /// The columns of the payloads.
    pub types: Vec<Type>,
    /// Those of the answer, among them.
    pub positions: Vec<usize>,
}

impl Answer {
    pub(crate) async fn keep(arriving: Arriving, account: &Account, whole_frames: &Account) -> Result<Self> {
        let Arriving { mut payloads, layout } = arriving;
        let (mut pieces, mut frames) = (Spool::new(account), Spool::new(account));
        let frames_schema = schema_of([Type::Bytea]);
        while let Some(payload) = payloads.try_next().await? {
            match payload {
                Payload::Rows(batch) => push_in_pieces(&batch.project(&layout.positions)?, &mut pieces)?,
                Payload::Frame(frame) => {
                    let value = BinaryArray::try_new(OffsetBuffer::from_lengths([frame.len()]), frame.into(), None)?;
                    frames.push(RecordBatch::try_new(frames_schema.clone(), vec![Arc::new(value) as ArrayRef])?)?;
                }
            }
            tokio::task::consume_budget().await;
        }
        let (account, whole_frames) = (account.clone(), whole_frames.clone());
        Ok(Self { pieces: pieces.finish(), frames: frames.finish(), layout, account, whole_frames })
    }

    pub fn read(self) -> Batches {
        let (pieces, frames) = (self.pieces.read(), self.frames.read());
        let decode = move |frame| self.decode(frame);
        // Reading a spool never waits, and the node's other work must get its turn.
        let after_others = async |frame| {
            tokio::task::yield_now().await;
            frame
        };
        pieces.chain(frames.then(after_others).map(decode).try_flatten()).boxed()
    }

    fn decode(&self, frame: Result<RecordBatch>) -> Result<Batches> {
        let Layout { types, positions } = &self.layout;
        let batch = exchange::decode(frame?.column(0).as_binary::<i32>().value(0), types)?.project(positions)?;
        if memory::batch_bytes(&batch) <= PIECE_BYTES {
            return Ok(stream::iter([Ok(batch)]).boxed());
        }
        if let Some(room) = self.room_for(&batch) {
            // The stream lives until its reader comes back for more.
            return Ok(stream::iter([Ok(batch)]).inspect(move |_| _ = &room).boxed());
        }
        let mut pieces = Spool::new(&self.account);
        push_in_pieces(&batch, &mut pieces)?;
        Ok(pieces.finish().read())
    }

    fn room_for(&self, batch: &RecordBatch) -> Option<Reservation> {
        let (mut room, bytes) = (self.whole_frames.reservation(), memory::held_bytes(batch));
        let limit_bytes = self.whole_frames.governor().pool_bytes() / WHOLE_FRAMES_DIVISOR;
        room.resize(bytes);
        (self.whole_frames.used_bytes() <= limit_bytes).then_some(room)
    }
}

fn push_in_pieces(batch: &RecordBatch, spool: &mut Spool) -> Result<()> {
    let rows = batch.num_rows();
    let step = (PIECE_BYTES * rows / memory::batch_bytes(batch).max(1)).max(1);
    let nothing = batch.slice(0, 0);
    (0..rows).step_by(step).try_for_each(|start| {
        // A copy, because a slice would keep the whole batch alive.
        spool.push(concat_batches(batch.schema_ref(), [&batch.slice(start, step.min(rows - start)), &nothing])?)
    })
}

#[cfg(test)]
mod tests {
    use arrow::{array::Int64Array, datatypes::Int64Type};
    use memory::Governor;

    use super::*;

    const POOL_BYTES: usize = 8 << 20;
    const FRAME_ROWS: i64 = 25_000;

    /// The numbers from zero, behind a column that is not wanted. The first part stayed on this node.
    async fn numbers(parts: i64, governor: &Arc<Governor>, whole_frames: &Account) -> Batches {
        let types = vec![Type::BigInt; 2];
        let part = |part: i64| {
            let column = |sign| Int64Array::from_iter_values((0..FRAME_ROWS).map(|n| sign * (part * FRAME_ROWS + n)));
            let columns = [-1, 1].map(|sign| Arc::new(column(sign)) as ArrayRef).to_vec();
            let batch = RecordBatch::try_new(schema_of(types.clone()), columns).unwrap();
            Ok(if part == 0 { Payload::Rows(batch) } else { Payload::Frame(exchange::encode(&batch)) })
        };
        let payloads = stream::iter((0..parts).map(part).collect::<Vec<_>>()).boxed();
        let arriving = Arriving { payloads, layout: Layout { types, positions: vec![1] } };
        Answer::keep(arriving, &governor.account(), whole_frames).await.unwrap().read()
    }

    #[tokio::test]
    async fn few_of_the_clients_that_stop_reading_keep_a_whole_frame_and_all_get_their_rows() {
        let governor = Governor::new(POOL_BYTES, std::env::temp_dir()).unwrap();
        let (whole_frames, mut clients) = (governor.account(), Vec::new());
        for _ in 0..100 {
            let (mut rest, mut read) = (numbers(3, &governor, &whole_frames).await, Vec::new());
            while read.iter().map(RecordBatch::num_rows).sum::<usize>() <= FRAME_ROWS as usize {
                read.push(rest.try_next().await.unwrap().unwrap());
            }
            clients.push((read, rest));
        }
        let keep_whole = clients.iter().filter(|(read, _)| memory::held_bytes(read.last().unwrap()) > 2 * PIECE_BYTES);
        assert_eq!(keep_whole.count(), POOL_BYTES / WHOLE_FRAMES_DIVISOR / (FRAME_ROWS as usize * 8));
        assert!(governor.account().reservation().try_grow(POOL_BYTES / 2), "the others' rows can go to disk");

        for (mut read, rest) in clients {
            read.extend(rest.try_collect::<Vec<_>>().await.unwrap());
            let values = read.iter().flat_map(|batch| batch.column(0).as_primitive::<Int64Type>().values());
            assert!(values.copied().eq(0..3 * FRAME_ROWS));
        }
        assert_eq!((governor.used_bytes(), governor.spill_bytes()), (0, 0));
    }
}
