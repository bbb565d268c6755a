//! A query's answer on its coordinator, from the last stage until the client has read it.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, BinaryArray, RecordBatch},
    buffer::OffsetBuffer,
    compute::concat_batches,
    datatypes::SchemaRef,
};
use exchange::Payload;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use memory::{Account, Reservation, Spool, Spooled};
use model::{Batches, Error, Result, Type, schema_of};
use tokio::runtime::Handle;

/// A client that stops reading leaves one piece of its answer in memory, and there may be hundreds of such clients.
const PIECE_BYTES: usize = 16 << 10;

/// Cutting pieces costs more than decoding does. So this part of the memory for work goes to whole frames, for
/// whichever clients come first.
const WHOLE_FRAMES_DIVISOR: usize = 16;

/// A smaller frame is decoded sooner than it is handed to another thread.
const HANDED_OVER_BYTES: usize = 4 << 10;

/// A client that takes whole columns is several times as fast as one thread decodes them.
const MOST_FRAMES_AHEAD: usize = 6;
const POOL_BYTES_PER_FRAME: usize = 96 << 20;

/// Frames from other nodes stay as they came until the client wants their rows. They are about a quarter of the size.
#[derive(Clone)]
pub struct Answer {
    pieces: Arc<Spooled>,
    /// A batch for each, of one value.
    frames: Arc<Spooled>,
    decoder: Arc<Decoder>,
    workers: Handle,
}

struct Decoder {
    layout: Layout,
    account: Account,
    /// The node's one account for frames that are decoded and not cut.
    whole_frames: Account,
}

/// An answer's rows as they arrive. Frames keep their order among themselves, but are read after all other rows.
pub struct Arriving {
    pub payloads: BoxStream<'static, Result<Payload>>,
    pub layout: Layout,
}

pub struct Layout {
    /// The columns of the payloads.
    pub schema: SchemaRef,
    /// Those of the answer, among them.
    pub positions: Vec<usize>,
}

impl Answer {
    /// Frames will be decoded on the runtime on which this is called.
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
        let decoder = Arc::new(Decoder { layout, account: account.clone(), whole_frames: whole_frames.clone() });
        Ok(Self { pieces: pieces.finish(), frames: frames.finish(), decoder, workers: Handle::current() })
    }

    /// Later frames are decoded while the reader writes out the one before.
    pub fn read(self) -> Batches {
        let Self { pieces, frames, decoder, workers } = self;
        let ahead = (decoder.account.governor().pool_bytes() / POOL_BYTES_PER_FRAME).clamp(2, MOST_FRAMES_AHEAD);
        let decode = move |frame: RecordBatch| {
            let (decoder, workers) = (decoder.clone(), workers.clone());
            async move {
                // The stage has ended, and its watch with it.
                let watch = decoder.account.watch();
                if memory::batch_bytes(&frame) < HANDED_OVER_BYTES {
                    tokio::task::consume_budget().await;
                    return watch.run(|| decoder.decode(&frame));
                }
                let decoded = memory::spawn_on(&workers, watch, async move { decoder.decode(&frame) });
                // It may be ready at once, and the reader's thread has other work too.
                tokio::task::yield_now().await;
                decoded.await.map_err(Error::internal)?
            }
        };
        pieces.read().chain(frames.read().map_ok(decode).try_buffered(ahead).try_flatten()).boxed()
    }
}

impl Decoder {
    fn decode(&self, frame: &RecordBatch) -> Result<Batches> {
        let Layout { schema, positions } = &self.layout;
        let batch = exchange::decode(frame.column(0).as_binary::<i32>().value(0), schema)?.project(positions)?;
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
    memory::check_room_for(batch)?;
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
        let schema = schema_of([Type::BigInt; 2]);
        let part = |part: i64| {
            let numbers = Int64Array::from_iter_values(part * FRAME_ROWS..(part + 1) * FRAME_ROWS);
            let noise: Int64Array = numbers.unary(|number| model::hash::remix(number as u64, 0) as u8 as i64);
            let columns = [noise, numbers].map(|column| Arc::new(column) as ArrayRef).to_vec();
            let batch = RecordBatch::try_new(schema.clone(), columns).unwrap();
            Ok(if part == 0 { Payload::Rows(batch) } else { Payload::Frame(exchange::encode(&batch)) })
        };
        let payloads = stream::iter((0..parts).map(part).collect::<Vec<_>>()).boxed();
        let arriving = Arriving { payloads, layout: Layout { schema, positions: vec![1] } };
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
        assert!((1..=POOL_BYTES / WHOLE_FRAMES_DIVISOR / (FRAME_ROWS as usize * 8)).contains(&keep_whole.count()));
        assert!(governor.account().reservation().try_grow(POOL_BYTES / 2), "the others' rows can go to disk");

        for (mut read, rest) in clients {
            read.extend(rest.try_collect::<Vec<_>>().await.unwrap());
            let values = read.iter().flat_map(|batch| batch.column(0).as_primitive::<Int64Type>().values());
            assert!(values.copied().eq(0..3 * FRAME_ROWS));
        }
        assert_eq!((governor.used_bytes(), governor.spill_bytes()), (0, 0));
    }
}
