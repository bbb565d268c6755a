//! COPY TO STDOUT. As in PostgreSQL each row is one message, which drivers rely on.

use arrow::array::RecordBatch;
use expression::{ColumnWriter, TimeZone};
use formats::{Encoder, write_tuple};
use futures::TryStreamExt;
use model::{Batches, Result, Type};
use pgwire::messages::copy::{CopyDone, CopyOutResponse, MESSAGE_TYPE_BYTE_COPY_DATA};
use sql::{CopyFormat, CopyOptions};

use crate::postgres::{
    ahead::{self, PIECE_BYTES, Pieces},
    rows::{send_batch, set_length},
    wire::Wire,
};

/// With a longer text for NULL, the lines of a batch may be far larger than the batch.
const SHORT_NULL_BYTES: usize = 4;

/// Sends all of `batches`, no faster than the client takes them, and gives the number of rows.
pub async fn send(
    wire: &mut Wire,
    options: &CopyOptions,
    columns: &[(String, Type)],
    mut batches: Batches,
    time_zone: TimeZone,
) -> Result<u64> {
    let mut encoder = Encoder::new(options, columns)?;
    formats::check_types(options, columns.iter().map(|(_, ty)| *ty))?;
    let binary = options.format.is_binary();
    wire.send(CopyOutResponse::new(binary.into(), columns.len() as i16, vec![binary.into(); columns.len()]))?;
    if options.header {
        message(&mut wire.output.buffer, |out| encoder.names(columns, out));
    }
    let (mut rows, types) = (0, columns.iter().map(|(_, ty)| *ty).collect::<Vec<_>>());
    let has_blocks = options.format == CopyFormat::Columns;
    if has_blocks {
        message(&mut wire.output.buffer, |out| encoder.sign(out));
    }
    while let Some(batch) = batches.try_next().await? {
        rows += batch.num_rows() as u64;
        if has_blocks {
            send_blocks(wire, batch, &types).await?;
        } else {
            let encode = |columns: &[ColumnWriter], row, out: &mut Vec<u8>| {
                message(
                    out,
                    |out| if binary { encoder.tuple(columns, row, out) } else { encoder.line(columns, row, out) },
                )
            };
            send_batch(wire, batch, &types, time_zone, encode).await?;
        }
        if rows >= ahead::LEAST_ROWS && (has_blocks || ahead::suits(&types) && options.null.len() <= SHORT_NULL_BYTES) {
            let (options, columns, types) = (options.clone(), columns.to_vec(), types.clone());
            let encode = move |batch| {
                let encoder = Encoder::new(&options, &columns)?;
                let encode = |columns: &[ColumnWriter], row, out: &mut Vec<u8>| {
                    message(
                        out,
                        |out| if binary { write_tuple(columns, row, out) } else { encoder.line(columns, row, out) },
                    )
                };
                if has_blocks { Ok(blocks(&batch, &types)) } else { ahead::by_rows(&batch, &types, time_zone, encode) }
            };
            rows += Box::pin(ahead::send(wire, &mut batches, encode)).await?;
        }
    }
    if binary {
        message(&mut wire.output.buffer, |out| encoder.end(out));
    }
    wire.send(CopyDone::new()).map(|()| rows)
}

/// As `send_batch`.
async fn send_blocks(wire: &mut Wire, batch: RecordBatch, types: &[Type]) -> Result<()> {
    memory::check_room_for(&batch)?;
    let pieces = blocks(&model::form::flatten_batch(batch), types);
    let held = wire.memory().hold(pieces.iter().map(Vec::len).sum(), "these rows");
    // What the socket does not take of one large piece waits on disk.
    ahead::send_pieces(wire, if held.is_ok() { pieces } else { vec![{ pieces }.concat()] }).await
}

/// A block takes several messages, since a statement can be cancelled only between two.
fn blocks(batch: &RecordBatch, types: &[Type]) -> Pieces {
    let mut tuples = Vec::with_capacity(memory::batch_bytes(batch));
    formats::blocks_of(batch, types).iter().for_each(|block| formats::write_block(block, types, &mut tuples));
    let piece = |bytes: &[u8]| {
        let mut piece = Vec::new();
        message(&mut piece, |out| out.extend_from_slice(bytes));
        piece
    };
    tuples.chunks(PIECE_BYTES).map(piece).collect()
}

fn message(out: &mut Vec<u8>, body: impl FnOnce(&mut Vec<u8>)) {
    out.push(MESSAGE_TYPE_BYTE_COPY_DATA);
    let start = out.len();
    out.extend([0; 4]);
    body(out);
    set_length(out, start, start);
}
