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

use super::wire::Wire;

/// A place in a result.
pub struct Cursor {
    tag: &'static str,
    batches: Batches,
    /// The rest of the batch in which the last fetch stopped.
    unsent: Option<RecordBatch>,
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
            let batch = match self.unsent.take() {
                Some(batch) => Some(batch),
                None => self.batches.try_next().await?,
            };
            let Some(batch) = batch else {
                self.batches = stream::empty().boxed();
                let tag = if matches!(self.tag, "SELECT" | "FETCH") {
                    format!("{} {sent}", self.tag)
                } else {
                    self.tag.into()
                };
                return wire.send(CommandComplete::new(tag));
            };
            let rows = limit.map_or(batch.num_rows(), |limit| batch.num_rows().min((limit - sent) as usize));
            self.send_batch(wire, &batch.slice(0, rows)).await?;
            sent += rows as u64;
            self.unsent = (rows < batch.num_rows()).then(|| batch.slice(rows, batch.num_rows() - rows));
        }
        wire.send(PortalSuspended::new())
    }

    /// Values are written straight into the output, and each length is filled in behind them.
    async fn send_batch(&mut self, wire: &mut Wire, batch: &RecordBatch) -> Result<()> {
        let columns = batch.columns().iter().zip(&self.types).enumerate();
        let columns: Vec<_> = columns
            .map(|(at, (array, &ty))| (ColumnWriter::new(array, ty, self.time_zone), self.formats.is_binary(at)))
            .collect();
        for row in 0..batch.num_rows() {
            let out = &mut wire.output;
            out.push(MESSAGE_TYPE_BYTE_DATA_ROW);
            let row_start = out.len();
            out.extend([0; 4]);
            out.extend((columns.len() as u16).to_be_bytes());
            for (column, binary) in &columns {
                let start = out.len();
                out.extend((-1_i32).to_be_bytes());
                if !column.is_null(row) {
                    if *binary {
                        column.write_binary(row, out)
                    } else {
                        column.write_text(row, out)
                    }
                    set_length(out, start, start + 4);
                }
            }
            set_length(out, row_start, row_start);
            if wire.is_full() {
                wire.flush_part().await?;
            }
        }
        Ok(())
    }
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

    pub fn is_binary(&self, at: usize) -> bool {
        self.0.get(at).or(self.0.first()) == Some(&FORMAT_CODE_BINARY)
    }
}
