//! Cuts the bytes of a COPY, which arrive in pieces of any size, into chunks of whole lines.

use std::ops::Range;

use bytes::{Bytes, BytesMut};
use memchr::{memchr, memchr_iter, memchr2};
use model::{BATCH_BYTES, BATCH_ROWS, Error, Result, SqlState};
use sql::{CopyFormat, CopyOptions};

use crate::fields::{Fields, bad_format};

/// This is the only part of a COPY that must see the bytes in order, so it does no more than find where lines end.
pub struct Lines {
    options: CopyOptions,
    buffer: BytesMut,
    /// The lines found so far in `buffer`.
    lines: Vec<Range<usize>>,
    /// Where the unfinished line starts, how far it has been searched, and whether that is inside quotes.
    start: usize,
    searched: usize,
    quoted: bool,
    /// Newlines before `buffer`, counting those inside values, as an editor would.
    newlines: usize,
    in_header: bool,
    /// The length of the last line's end, which is one or two.
    line_end_bytes: Option<usize>,
    /// The end marker has been seen, and the rest is ignored.
    ended: bool,
    most_rows: usize,
}

/// Finds the rows in one of COPY's formats.
pub trait Cutter: Send {
    fn push(&mut self, bytes: &[u8]);

    /// A full chunk, if there is one. To be called after every `push` until there is none.
    fn next_chunk(&mut self) -> Result<Option<Chunk>>;

    /// The whole lines so far, however few. Only the unfinished one stays in memory.
    fn cut_short(&mut self) -> Chunk;

    /// What it holds after `cut_short`.
    fn unfinished_bytes(&self) -> usize;

    /// What is left when the client has sent everything.
    fn finish(&mut self) -> Result<Chunk>;
}

/// The lines of about one batch.
pub struct Chunk {
    pub bytes: Bytes,
    /// Without their line ends.
    pub lines: Vec<Range<usize>>,
    pub lines_before: usize,
}

impl Chunk {
    /// The number, within the whole COPY, of the line that holds the byte at `offset`.
    pub fn line_number(&self, offset: usize) -> usize {
        self.lines_before + newlines(&self.bytes[..offset]) + 1
    }
}

impl Lines {
    pub fn new(options: &CopyOptions) -> Self {
        Self {
            options: options.clone(),
            buffer: BytesMut::new(),
            lines: Vec::new(),
            start: 0,
            searched: 0,
            quoted: false,
            newlines: 0,
            in_header: options.header,
            line_end_bytes: None,
            ended: false,
            most_rows: BATCH_ROWS,
        }
    }

    pub fn with_most_rows(self, most_rows: usize) -> Self {
        Self { most_rows, ..self }
    }

    fn find_newline(&mut self) -> Option<usize> {
        let CopyOptions { format, quote, escape, .. } = self.options;
        if format == CopyFormat::Csv && quote == escape {
            return self.find_newline_after_even_quotes(quote);
        }
        loop {
            let rest = &self.buffer[self.searched..];
            let found = match (format, self.quoted) {
                (CopyFormat::Csv, true) => memchr2(quote, escape, rest),
                (CopyFormat::Csv, false) => memchr2(quote, b'\n', rest),
                _ => memchr2(b'\\', b'\n', rest),
            };
            let Some(found) = found else {
                self.searched = self.buffer.len();
                return None;
            };
            self.searched += found;
            match self.buffer[self.searched] {
                b'\n' => return Some(self.searched),
                byte if format == CopyFormat::Csv && byte == quote => self.quoted = !self.quoted,
                // An escape hides the next byte, which may not have come yet.
                _ if self.searched + 1 == self.buffer.len() => return None,
                _ => self.searched += 1,
            }
            self.searched += 1;
        }
    }

    /// A doubled quote closes and opens again, which comes to the same. JSON has one every few bytes, and counting them
    /// is far quicker than stopping at each.
    fn find_newline_after_even_quotes(&mut self, quote: u8) -> Option<usize> {
        loop {
            let rest = &self.buffer[self.searched..];
            let newline = memchr(b'\n', rest);
            let before = &rest[..newline.unwrap_or(rest.len())];
            self.quoted ^= memchr_iter(quote, before).count() % 2 == 1;
            self.searched += before.len();
            if newline.is_none() || !self.quoted {
                return newline.map(|_| self.searched);
            }
            self.searched += 1;
        }
    }

    fn end_line(&mut self, end: usize, next: usize) -> Result<()> {
        let line = &self.buffer[self.start..end];
        let line = match line.strip_suffix(b"\r") {
            Some(rest) if self.options.format == CopyFormat::Csv || !ends_in_escape(rest) => rest,
            _ => line,
        };
        let line_end_bytes = next - self.start - line.len();
        let before = self.line_end_bytes.replace(line_end_bytes);
        // As in PostgreSQL, the marker needs a line end, and the same as the line before. Otherwise it may be data.
        if line == b"\\." && next > end {
            if before.is_some_and(|before| before != line_end_bytes) {
                return Err(bad_format("end-of-copy marker does not match previous newline style"));
            }
            self.ended = true;
        } else if line_end_bytes > 0 && before.is_some_and(|it| it != line_end_bytes || next == end) {
            // The odd carriage return, or the odd newline, may have been meant as data.
            let how = if self.options.format == CopyFormat::Csv { "unquoted" } else { "literal" };
            let what = if next > end && line_end_bytes == 1 { "newline" } else { "carriage return" };
            let line = self.newlines + newlines(&self.buffer[..self.start]) + 1;
            return Err(bad_format(format!("{how} {what} found in data"))
                .with_hint("All lines must end as the first one does.")
                .with_context(format!("COPY, line {line}")));
        } else if std::mem::take(&mut self.in_header) {
            // With other line ends, or a quote that is never closed, all rows would pass for a part of the header.
            let mut fields = Fields::new(&self.options);
            fields.start(line);
            while fields.take().map_err(|error| error.with_context("COPY, line 1"))?.is_some() {}
        } else {
            self.lines.push(self.start..self.start + line.len());
        }
        (self.start, self.searched) = (next, next);
        Ok(())
    }

    fn cut(&mut self) -> Chunk {
        let bytes = self.buffer.split_to(self.start).freeze();
        let lines_before = self.newlines;
        self.newlines += newlines(&bytes);
        (self.start, self.searched) = (0, 0);
        Chunk { bytes, lines: std::mem::take(&mut self.lines), lines_before }
    }
}

impl Cutter for Lines {
    fn push(&mut self, bytes: &[u8]) {
        if !self.ended {
            self.buffer.extend_from_slice(bytes);
        }
    }

    fn next_chunk(&mut self) -> Result<Option<Chunk>> {
        while !self.ended {
            let Some(newline) = self.find_newline() else { break };
            self.end_line(newline, newline + 1)?;
            if self.lines.len() == self.most_rows || self.start >= BATCH_BYTES {
                return Ok(Some(self.cut()));
            }
        }
        // A line must be held whole. The limit also catches a quote that is never closed, before it swallows the file.
        let limit_bytes = expression::value_limit_bytes();
        if !self.ended && self.buffer.len() - self.start > limit_bytes {
            let line = self.newlines + newlines(&self.buffer[..self.start]) + 1;
            let message = format!("line {line} is longer than {limit_bytes} bytes");
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
                .with_hint("Look for an unclosed quote, or give the nodes more memory."));
        }
        Ok(None)
    }

    /// The last line needs no line end.
    fn finish(&mut self) -> Result<Chunk> {
        if !self.ended && self.start < self.buffer.len() {
            self.end_line(self.buffer.len(), self.buffer.len())?;
        }
        Ok(self.cut())
    }

    fn unfinished_bytes(&self) -> usize {
        self.buffer.len()
    }

    fn cut_short(&mut self) -> Chunk {
        let chunk = self.cut();
        // It will be searched again from its start.
        (self.buffer, self.quoted) = (BytesMut::from(&self.buffer[..]), false);
        chunk
    }
}

fn newlines(bytes: &[u8]) -> usize {
    memchr_iter(b'\n', bytes).count()
}

fn ends_in_escape(bytes: &[u8]) -> bool {
    bytes.iter().rev().take_while(|&&byte| byte == b'\\').count() % 2 == 1
}
