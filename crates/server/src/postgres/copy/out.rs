//! COPY TO STDOUT. As in PostgreSQL each row is one message, which drivers rely on.

use expression::{ColumnWriter, TimeZone};
use formats::Encoder;
use futures::TryStreamExt;
use model::{Batches, Result, Type};
use pgwire::messages::copy::{CopyDone, CopyOutResponse, MESSAGE_TYPE_BYTE_COPY_DATA};
use sql::{CopyFormat, CopyOptions};

use crate::postgres::{
    rows::{send_batch, set_length},
    wire::Wire,
};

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
    while let Some(batch) = batches.try_next().await? {
        rows += batch.num_rows() as u64;
        if options.format == CopyFormat::Columns {
            for block in formats::blocks_of(&model::form::flatten_batch(batch), &types) {
                memory::check_room_for(&block)?;
                message(&mut wire.output.buffer, |out| encoder.block(&block, &types, out));
            }
            if wire.is_full() {
                wire.flush_part().await?;
            }
            continue;
        }
        let encode = |columns: &[ColumnWriter], row, out: &mut Vec<u8>| {
            message(out, |out| if binary { encoder.tuple(columns, row, out) } else { encoder.line(columns, row, out) })
        };
        send_batch(wire, batch, &types, time_zone, encode).await?;
    }
    if binary {
        message(&mut wire.output.buffer, |out| encoder.end(out));
    }
    wire.send(CopyDone::new()).map(|()| rows)
}

fn message(out: &mut Vec<u8>, body: impl FnOnce(&mut Vec<u8>)) {
    out.push(MESSAGE_TYPE_BYTE_COPY_DATA);
    let start = out.len();
    out.extend([0; 4]);
    body(out);
    set_length(out, start, start);
}
