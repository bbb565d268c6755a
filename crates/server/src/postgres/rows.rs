//! Sends a result's rows, no faster than the client takes them.

use arrow::array::RecordBatch;
use expression::{ColumnWriter, TimeZone};
use futures::{StreamExt, TryStreamExt, stream};
use model::{Batches, Error, Result, SqlState, Type};
use pgwire::messages::{
    data::{FORMAT_CODE_BINARY, FORMAT_CODE_TEXT, MESSAGE_TYPE_BYTE_DATA_ROW},
    extendedquery::PortalSuspended,
    response::CommandComplete,
};
use session::Held;

use super::{ahead, wire::Wire};

/// A place in a result.
pub struct Cursor {
    tag: &'static str,
    batches: Batches,
    /// The rest of the batch in which the last fetch stopped.
    unsent: Option<(RecordBatch, Held)>,
    types: Vec<Type>,
    formats: Formats,
    time_zone: TimeZone,
}

impl Cursor {
    pub fn new(tag: &'static str, batches: Batches, types: Vec<Type>, formats: Formats, time_zone: TimeZone) -> Self {
        Self { tag, batches, unsent: None, types, formats, time_zone }
    }

    /// Sends up to `limit` rows, and then says whether the result is complete or suspended.
    pub async fn send(&mut self, wire: &mut Wire, limit: Option<u64>) -> Result<()> {
        let mut sent = 0;
        while limit != Some(sent) {
            let Some(batch) = self.next(wire, limit.map_or(u64::MAX, |limit| limit - sent)).await? else {
                let tag =
                    if matches!(self.tag, "SHOW" | "EXPLAIN") { self.tag.into() } else { counted_tag(self.tag, sent) };
                return wire.send(CommandComplete::new(tag));
            };
            let (rows, formats) = (batch.num_rows(), &self.formats);
            let encode = |columns: &[ColumnWriter], row, out: &mut Vec<u8>| data_row(columns, formats, row, out);
            send_batch(wire, batch, &self.types, self.time_zone, encode).await?;
            sent += rows as u64;
            if limit.is_none() && sent >= ahead::LEAST_ROWS && ahead::suits(&self.types) {
                let (types, formats, time_zone) = (self.types.clone(), self.formats.clone(), self.time_zone);
                let encode = move |batch| {
                    ahead::by_rows(&batch, &types, time_zone, |columns, row, out| data_row(columns, &formats, row, out))
                };
                sent += Box::pin(ahead::send(wire, &mut self.batches, encode)).await?;
            }
        }
        wire.send(PortalSuspended::new())
    }

    /// Passes over up to so many rows, and counts them.
    pub async fn skip(&mut self, wire: &mut Wire, rows: u64) -> Result<u64> {
        let mut skipped = 0;
        while skipped < rows
            && let Some(batch) = self.next(wire, rows - skipped).await?
        {
            skipped += batch.num_rows() as u64;
            tokio::task::consume_budget().await;
        }
        Ok(skipped)
    }

    async fn next(&mut self, wire: &mut Wire, most_rows: u64) -> Result<Option<RecordBatch>> {
        let batch = match self.unsent.take() {
            Some((batch, _)) => Some(batch),
            None => self.batches.try_next().await?,
        };
        let Some(batch) = batch else {
            self.batches = stream::empty().boxed();
            return Ok(None);
        };
        let rows = most_rows.min(batch.num_rows() as u64) as usize;
        if rows < batch.num_rows() {
            let held = wire.memory().hold(memory::held_bytes(&batch), "a portal's next rows")?;
            self.unsent = Some((batch.slice(rows, batch.num_rows() - rows), held));
        }
        Ok(Some(batch.slice(0, rows)))
    }
}

pub fn counted_tag(tag: &str, rows: u64) -> String {
    // The zero was once the id of the inserted row.
    if tag == "INSERT" { format!("INSERT 0 {rows}") } else { format!("{tag} {rows}") }
}

/// While it waits for the client, the batch is either counted or gone. If there is no room to count it, all of it is
/// encoded at once, and waits on disk.
pub async fn send_batch(
    wire: &mut Wire,
    batch: RecordBatch,
    types: &[Type],
    time_zone: TimeZone,
    mut encode: impl FnMut(&[ColumnWriter], usize, &mut Vec<u8>),
) -> Result<()> {
    let (rows, held) = (batch.num_rows(), wire.memory().hold(memory::held_bytes(&batch), "these rows").ok());
    memory::check_room_for(&batch)?;
    let columns: Vec<_> =
        batch.columns().iter().zip(types).map(|(array, &ty)| ColumnWriter::new(array, ty, time_zone)).collect();
    for row in 0..rows {
        if wire.is_full() {
            memory::check()?;
        }
        match (wire.is_full(), &held) {
            (true, Some(_)) => wire.flush_part().await?,
            (true, None) => wire.set_aside().and_then(|()| wire.output.check_quota())?,
            (false, _) => {}
        }
        encode(&columns, row, &mut wire.output.buffer);
    }
    drop((columns, batch, held));
    if wire.is_full() { wire.flush_part().await } else { Ok(()) }
}

/// Values are written straight into the output, and each length is filled in behind them.
fn data_row(columns: &[ColumnWriter], formats: &Formats, row: usize, out: &mut Vec<u8>) {
    out.push(MESSAGE_TYPE_BYTE_DATA_ROW);
    let row_start = out.len();
    out.extend([0; 4]);
    out.extend((columns.len() as u16).to_be_bytes());
    for (at, column) in columns.iter().enumerate() {
        let start = out.len();
        out.extend((-1_i32).to_be_bytes());
        if !column.is_null(row) {
            if formats.is_binary(at) {
                column.write_binary(row, out)
            } else {
                column.write_text(row, out)
            }
            set_length(out, start, start + 4);
        }
    }
    set_length(out, row_start, row_start);
}

#[inline]
pub fn set_length(out: &mut [u8], at: usize, counted_from: usize) {
    let length = (out.len() - counted_from) as u32;
    out[at..at + 4].copy_from_slice(&length.to_be_bytes());
}

/// Text or binary, for each of some values. No codes means text, and one code is for all.
#[derive(Clone)]
pub struct Formats(Vec<i16>);

impl Formats {
    pub const TEXT: Self = Self(Vec::new());

    pub fn new(codes: Vec<i16>, values: usize) -> Result<Self> {
        if codes.len() > 1 && codes.len() != values {
            let message = format!("bind message has {} formats for {values} values", codes.len());
            return Err(Error::new(SqlState::PROTOCOL_VIOLATION, message));
        }
        match codes.iter().find(|code| ![FORMAT_CODE_TEXT, FORMAT_CODE_BINARY].contains(code)) {
            Some(code) => {
                Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, format!("unsupported format code: {code}")))
            }
            None => Ok(Self(codes)),
        }
    }

    #[inline]
    pub fn is_binary(&self, at: usize) -> bool {
        self.0.get(at).or(self.0.first()) == Some(&FORMAT_CODE_BINARY)
    }
}
