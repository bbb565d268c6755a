//! COPY TO STDOUT. As in PostgreSQL each row is one message, which drivers rely on.

use expression::{ColumnWriter, TimeZone};
use futures::TryStreamExt;
use model::{Batches, Error, Result, SqlState, Type};
use pgwire::messages::copy::{CopyDone, CopyOutResponse, MESSAGE_TYPE_BYTE_COPY_DATA};
use sql::{CopyFormat, CopyOptions, ForceQuote};

use super::tuples::{ABSENT, SIGNATURE};
use crate::postgres::{rows::set_length, wire::Wire};

/// Sends all of `batches`, no faster than the client takes them, and gives the number of rows.
pub async fn send(
    wire: &mut Wire,
    options: &CopyOptions,
    columns: &[(String, Type)],
    mut batches: Batches,
    time_zone: TimeZone,
) -> Result<u64> {
    let mut encoder = Encoder::new(options, columns)?;
    let binary = options.format == CopyFormat::Binary;
    wire.send(CopyOutResponse::new(binary.into(), columns.len() as i16, vec![binary.into(); columns.len()]))?;
    if options.header {
        message(&mut wire.output, |out| encoder.names(columns, out));
    }
    let mut rows = 0;
    while let Some(batch) = batches.try_next().await? {
        let arrays = batch.columns().iter().zip(columns);
        let writers: Vec<_> = arrays.map(|(array, (_, ty))| ColumnWriter::new(array, *ty, time_zone)).collect();
        for row in 0..batch.num_rows() {
            message(&mut wire.output, |out| match binary {
                true => encoder.tuple(&writers, row, out),
                false => encoder.line(&writers, row, out),
            });
            if wire.is_full() {
                wire.flush().await?;
            }
        }
        rows += batch.num_rows() as u64;
    }
    if binary {
        message(&mut wire.output, |out| encoder.count(ABSENT, out));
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

struct Encoder<'a> {
    options: &'a CopyOptions,
    /// For each column.
    always_quoted: Vec<bool>,
    /// The bytes that make a value need escapes or quotes.
    special: [bool; 256],
    /// Whether the binary format's header has been written. It travels with the first row.
    signed: bool,
}

impl<'a> Encoder<'a> {
    fn new(options: &'a CopyOptions, columns: &[(String, Type)]) -> Result<Self> {
        let mut always_quoted = vec![options.force_quote == ForceQuote::All; columns.len()];
        if let ForceQuote::Columns(names) = &options.force_quote {
            for name in names {
                let missing = || Error::new(SqlState::UNDEFINED_COLUMN, format!("column \"{name}\" does not exist"));
                always_quoted[columns.iter().position(|(own, _)| own == name).ok_or_else(missing)?] = true;
            }
        }
        let others: &[u8] =
            if options.format == CopyFormat::Csv { &[options.quote, b'\n', b'\r'] } else { b"\\\x08\t\n\x0b\x0c\r" };
        let special = std::array::from_fn(|byte| byte as u8 == options.delimiter || others.contains(&(byte as u8)));
        Ok(Self { options, always_quoted, special, signed: false })
    }

    fn count(&mut self, fields: i16, out: &mut Vec<u8>) {
        if !std::mem::replace(&mut self.signed, true) {
            out.extend(SIGNATURE);
            // No flags, and no extension.
            out.extend([0; 8]);
        }
        out.extend(fields.to_be_bytes());
    }

    fn tuple(&mut self, columns: &[ColumnWriter], row: usize, out: &mut Vec<u8>) {
        self.count(columns.len() as i16, out);
        for column in columns {
            let start = out.len();
            out.extend(i32::from(ABSENT).to_be_bytes());
            if !column.is_null(row) {
                column.write_binary(row, out);
                set_length(out, start, start + 4);
            }
        }
    }

    fn names(&self, columns: &[(String, Type)], out: &mut Vec<u8>) {
        for (at, (name, _)) in columns.iter().enumerate() {
            out.extend((at > 0).then_some(self.options.delimiter));
            self.field(false, out, |out| out.extend(name.as_bytes()));
        }
        out.push(b'\n');
    }

    fn line(&self, columns: &[ColumnWriter], row: usize, out: &mut Vec<u8>) {
        for (at, column) in columns.iter().enumerate() {
            out.extend((at > 0).then_some(self.options.delimiter));
            match column.is_null(row) {
                true => out.extend(self.options.null.as_bytes()),
                false => self.field(self.always_quoted[at], out, |out| column.write_text(row, out)),
            }
        }
        out.push(b'\n');
    }

    /// Most values can stay as they are, so each is written in place, and taken back only if it cannot.
    fn field(&self, always_quoted: bool, out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
        let CopyOptions { format, quote, escape, ref null, .. } = *self.options;
        let start = out.len();
        write(out);
        let value = &out[start..];
        let has_special = value.iter().any(|&byte| self.special[usize::from(byte)]);
        if format == CopyFormat::Csv {
            let ends_the_data = self.always_quoted.len() == 1 && value == b"\\.";
            if always_quoted || has_special || ends_the_data || value == null.as_bytes() {
                let value = out.split_off(start);
                out.push(quote);
                for byte in value {
                    out.extend((byte == quote || byte == escape).then_some(escape));
                    out.push(byte);
                }
                out.push(quote);
            }
        } else if has_special {
            for byte in out.split_off(start) {
                out.extend(self.special[usize::from(byte)].then_some(b'\\'));
                out.push(if (8..=13).contains(&byte) { b"btnvfr"[usize::from(byte) - 8] } else { byte });
            }
        }
    }
}
