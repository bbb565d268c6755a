//! Cuts the bytes of a binary COPY, which arrive in pieces of any size, into chunks of whole rows.

use std::{mem, ops::Range};

use bytes::BytesMut;
use model::{BATCH_BYTES, BATCH_ROWS, Error, Result, SqlState};

use crate::{
    fields::bad_format,
    lines::{Chunk, Cutter},
};

/// The signature, no flags and no extension.
pub const BINARY_HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";
pub const SIGNATURE: &[u8] = BINARY_HEADER.split_at(11).0;

/// In place of a row's count of fields it ends the data, and in place of a field's length it is NULL.
pub const ABSENT: i16 = -1;

/// What a field may take beside its text or bytes: its length, and the longest value of any other type, a `numeric`.
const FIELD_BYTES: usize = 40;

/// It follows the lengths and no more. No length is believed: nothing is allocated before its bytes have come.
pub struct Tuples {
    table: String,
    columns: usize,
    buffer: BytesMut,
    /// The rows found so far in `buffer`, without their counts of fields.
    rows: Vec<Range<usize>>,
    /// Where the unfinished row starts.
    start: usize,
    rows_before: usize,
    place: Place,
    most_rows: usize,
}

#[derive(PartialEq)]
enum Place {
    Header,
    Rows,
    AfterEnd,
}

impl Tuples {
    pub fn new(table: &str, columns: usize) -> Self {
        let (buffer, rows) = Default::default();
        Self {
            table: table.into(),
            columns,
            buffer,
            rows,
            start: 0,
            rows_before: 0,
            place: Place::Header,
            most_rows: BATCH_ROWS,
        }
    }

    pub fn with_most_rows(self, most_rows: usize) -> Self {
        Self { most_rows, ..self }
    }

    /// Passes over the header, a row or the end marker, if all of it has come.
    fn advance(&mut self) -> Result<bool> {
        let rest = &self.buffer[self.start..];
        let bytes = match (&self.place, rest.first_chunk().map(|count| i16::from_be_bytes(*count))) {
            (Place::Header, _) => header_bytes(rest)?.inspect(|_| self.place = Place::Rows),
            (Place::AfterEnd, _) if !rest.is_empty() => return Err(bad_format("received copy data after EOF marker")),
            (_, None) => None,
            (_, Some(ABSENT)) => {
                self.place = Place::AfterEnd;
                Some(2)
            }
            (_, Some(count)) if count as usize != self.columns => {
                return Err(bad_format(format!("row field count is {count}, expected {}", self.columns)));
            }
            _ => row_bytes(rest, self.columns)?.inspect(|bytes| self.rows.push(self.start + 2..self.start + bytes)),
        };
        self.start += bytes.unwrap_or(0);
        Ok(bytes.is_some())
    }

    fn placed(&self, error: Error) -> Error {
        error.with_context(format!("COPY {}, line {}", self.table, self.rows_before + self.rows.len() + 1))
    }

    fn cut(&mut self) -> Chunk {
        let (bytes, lines) = (self.buffer.split_to(mem::take(&mut self.start)).freeze(), mem::take(&mut self.rows));
        let lines_before = self.rows_before;
        self.rows_before += lines.len();
        Chunk { bytes, lines, lines_before }
    }
}

impl Cutter for Tuples {
    fn push(&mut self, bytes: &[u8]) {
        self.buffer.extend_from_slice(bytes);
    }

    fn next_chunk(&mut self) -> Result<Option<Chunk>> {
        while self.advance().map_err(|error| self.placed(error))? {
            if self.rows.len() == self.most_rows || self.start >= BATCH_BYTES {
                return Ok(Some(self.cut()));
            }
        }
        Ok(None)
    }

    fn unfinished_bytes(&self) -> usize {
        self.buffer.len()
    }

    fn cut_short(&mut self) -> Chunk {
        let chunk = self.cut();
        self.buffer = BytesMut::from(&self.buffer[..]);
        chunk
    }

    /// As in PostgreSQL, the end marker may be missing.
    fn finish(&mut self) -> Result<Chunk> {
        match self.place {
            Place::Header => Err(bad_format("COPY file signature not recognized")),
            _ if self.start < self.buffer.len() => Err(self.placed(bad_format("unexpected EOF in COPY data"))),
            _ => Ok(self.cut()),
        }
    }
}

/// Takes the first field off a row that `Tuples` has found whole. None is NULL.
pub fn next_field<'a>(row: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = integer(row, 0).and_then(|length| usize::try_from(length).ok());
    let field;
    (field, *row) = row[4..].split_at(length.unwrap_or(0));
    length.map(|_| field)
}

fn header_bytes(bytes: &[u8]) -> Result<Option<usize>> {
    if bytes.iter().zip(SIGNATURE).any(|(found, expected)| found != expected) {
        return Err(bad_format("COPY file signature not recognized"));
    }
    let at = SIGNATURE.len();
    let (Some(flags), Some(extension)) = (integer(bytes, at), integer(bytes, at + 4)) else { return Ok(None) };
    // The upper half is for changes to the format that a reader may not ignore.
    if flags >> 16 != 0 {
        return Err(bad_format("unrecognized critical flags in COPY file header"));
    }
    let extension = usize::try_from(extension).map_err(|_| bad_format("invalid COPY file header (missing length)"))?;
    let end = within_limit(at + 8 + extension, 0)?;
    Ok((end <= bytes.len()).then_some(end))
}

fn row_bytes(bytes: &[u8], columns: usize) -> Result<Option<usize>> {
    let mut end = 2;
    for _ in 0..columns {
        let Some(length) = integer(bytes, end) else { return Ok(None) };
        if length < ABSENT.into() {
            return Err(bad_format("invalid field size"));
        }
        end = within_limit(end + 4 + length.max(0) as usize, columns)?;
    }
    Ok((end <= bytes.len()).then_some(end))
}

fn integer(bytes: &[u8], at: usize) -> Option<i32> {
    Some(i32::from_be_bytes(*bytes.get(at..)?.first_chunk()?))
}

/// A row must be held whole. Every row that can be stored is within this limit, so that it can be copied in again.
fn within_limit(bytes: usize, columns: usize) -> Result<usize> {
    let limit_bytes = expression::value_limit_bytes();
    if bytes <= limit_bytes + columns * FIELD_BYTES {
        return Ok(bytes);
    }
    Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, format!("a row is longer than {limit_bytes} bytes"))
        .with_hint("Check that the data is in PostgreSQL's binary format, or give the nodes more memory."))
}
