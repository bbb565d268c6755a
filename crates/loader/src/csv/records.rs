//! Splits text into rows and fields, with `csv_core`.
//!
//! The library takes any bytes for CSV, and does not say which fields had quotes. So each field is compared with what it
//! was read from, which tells NULL from `""`, and shows quotes that the writer did not mean as CSV's.

use std::{io::BufRead, ops::Range};

use anyhow::{Context, Result, bail, ensure};
use bytes::{Buf, Bytes, BytesMut};
use csv_core::{ReadFieldResult, ReaderBuilder};
use memchr::{memchr, memchr_iter, memchr2_iter, memchr3};
use model::{BATCH_BYTES, BATCH_ROWS};

use super::Reading;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Quoting {
    /// It encloses the field, in which quotes are doubled
    Csv,
    /// It is a character like any other
    None,
}

#[derive(Clone, Copy)]
pub struct Syntax {
    pub delimiter: u8,
    /// Spaces at the start of a field are no part of it.
    pub is_padded: bool,
    quoting: Option<Quoting>,
}

#[derive(Default)]
pub struct Records {
    text: Bytes,
    fields: Vec<Span>,
    /// The line on which each begins, and its fields.
    rows: Vec<(u64, Range<usize>)>,
}

struct Span {
    text: Range<u32>,
    is_quoted: bool,
    is_padded: bool,
}

#[derive(Clone, Copy)]
pub struct Row<'a> {
    pub line: u64,
    text: &'a [u8],
    fields: &'a [Span],
}

#[derive(Clone, Copy)]
pub struct Field<'a> {
    pub text: &'a [u8],
    pub is_quoted: bool,
    /// Spaces before it were passed over.
    pub is_padded: bool,
}

impl Records {
    pub fn rows(&self) -> impl Iterator<Item = Row<'_>> {
        self.rows.iter().map(|(line, fields)| Row {
            line: *line,
            text: &self.text,
            fields: &self.fields[fields.clone()],
        })
    }
}

impl<'a> Row<'a> {
    pub fn fields(self) -> impl ExactSizeIterator<Item = Field<'a>> + DoubleEndedIterator {
        self.fields.iter().map(move |&Span { ref text, is_quoted, is_padded }| Field {
            text: &self.text[text.start as usize..text.end as usize],
            is_quoted,
            is_padded,
        })
    }

    pub fn width(self) -> usize {
        self.fields.len()
    }

    /// Whether it has nothing but delimiters and blanks.
    pub fn is_empty(self) -> bool {
        self.fields().all(|field| !field.is_quoted && field.is_blank())
    }

    pub fn is_blank_line(self) -> bool {
        self.width() == 1 && self.is_empty()
    }
}

impl<'a> Field<'a> {
    pub fn is_blank(self) -> bool {
        self.text.trim_ascii_start().is_empty()
    }

    #[inline]
    pub fn value(self, reading: &Reading) -> Option<&'a [u8]> {
        (self.is_quoted || self.text != reading.dialect.null.as_bytes()).then_some(self.text)
    }
}

/// The rows of about one batch.
pub enum Block {
    /// Without quotes every line is a row, so any thread can split them later.
    Lines {
        text: Bytes,
        first_line: u64,
        syntax: Syntax,
    },
    Split(Records),
}

impl Block {
    pub fn records(self) -> Records {
        match self {
            Self::Lines { text, first_line, syntax } => Splitter::new(syntax, first_line).split(&text, usize::MAX).0,
            Self::Split(records) => records,
        }
    }
}

/// What is left of a file.
pub struct Blocks {
    pub name: String,
    /// None once all is in `buffer`, which then ends with a line end.
    text: Option<Box<dyn BufRead>>,
    buffer: BytesMut,
    splitter: Splitter,
}

impl Blocks {
    pub fn new(name: String, text: Box<dyn BufRead>, reading: &Reading) -> Self {
        let delimiter = reading.dialect.options(&name).delimiter;
        let splitter = Splitter::new(Syntax { delimiter, is_padded: false, quoting: reading.quoting }, 1);
        Self { name, text: Some(text), buffer: BytesMut::new(), splitter }
    }

    pub fn syntax(&mut self) -> &mut Syntax {
        &mut self.splitter.syntax
    }

    /// Passes over the next line, whatever quotes it has, if `accept` makes something of it.
    pub fn take_line<T>(&mut self, accept: impl FnOnce(&[u8]) -> Option<T>) -> Result<Option<T>> {
        let Some((lines, end)) = self.whole_lines(1, 0)? else { return Ok(None) };
        let line = self.buffer[..end].split(|byte| b"\r\n".contains(byte)).next().unwrap_or_default();
        Ok(accept(line).inspect(|_| {
            self.buffer.advance(end);
            self.splitter.line += lines;
        }))
    }

    /// The next rows as they would be with this delimiter, and with spaces after it passed over.
    pub fn peek(&mut self, delimiter: u8, most_rows: usize) -> Result<Records> {
        let syntax =
            Syntax { delimiter, is_padded: true, quoting: self.splitter.syntax.quoting.or(Some(Quoting::Csv)) };
        Ok(self.split(&mut Splitter::new(syntax, self.splitter.line), most_rows)?.0)
    }

    pub fn take_rows(&mut self, most_rows: usize) -> Result<Records> {
        let mut splitter = self.splitter;
        let (records, bytes) = self.split(&mut splitter, most_rows)?;
        self.buffer.advance(bytes);
        self.splitter = splitter;
        Ok(records)
    }

    /// At least one row unless the file has ended, and the bytes that they took. A flaw is an error only once it is in
    /// the first row, so that the file's first bad row is the one that is named.
    fn split(&mut self, splitter: &mut Splitter, most_rows: usize) -> Result<(Records, usize)> {
        let (mut most_lines, mut searched) = (most_rows, 0);
        while let Some((_, end)) = self.whole_lines(most_lines, searched)? {
            match splitter.split(&self.buffer[..end], most_rows) {
                (_, 0, Some(flaw)) => bail!("{}, line {}: {flaw}", self.name, splitter.line),
                (_, 0, None) => (most_lines, searched) = (usize::MAX, end),
                (records, bytes, _) => return Ok((records, bytes)),
            }
        }
        ensure!(searched == 0, "{}, line {}: unterminated CSV quoted field. {NO_QUOTING}", self.name, splitter.line);
        Ok(Default::default())
    }

    /// Reads on until whole lines take more than `searched` bytes, which are all of one row. Gives their number and their
    /// bytes, or None if the file ends first.
    fn whole_lines(&mut self, most_lines: usize, searched: usize) -> Result<Option<(u64, usize)>> {
        let (mut row_bytes, limit_bytes) = (searched, expression::value_limit_bytes());
        loop {
            ensure!(
                row_bytes <= limit_bytes,
                "{}, line {} is longer than {limit_bytes} bytes. Look for an unclosed quote",
                self.name,
                self.splitter.line
            );
            // Doubling keeps the time for a long row linear, although it is searched again each time.
            self.fill((2 * row_bytes).max(BATCH_BYTES)).with_context(|| format!("cannot read {}", self.name))?;
            let may_be_half_a_line_end = self.text.is_some() && self.buffer.ends_with(b"\r");
            let known = &self.buffer[..self.buffer.len() - usize::from(may_be_half_a_line_end)];
            let found = (1..).zip(line_ends(known).take(most_lines)).last().filter(|&(_, end)| end > searched);
            if found.is_some() || self.text.is_none() {
                return Ok(found);
            }
            row_bytes = self.buffer.len();
        }
    }

    fn fill(&mut self, bytes: usize) -> std::io::Result<()> {
        while let Some(text) = self.text.as_mut().filter(|_| self.buffer.len() < bytes) {
            let more = text.fill_buf()?;
            self.buffer.extend_from_slice(more);
            match more.len() {
                0 => self.text = None,
                taken => text.consume(taken),
            }
        }
        if self.text.is_none() && self.buffer.last().is_some_and(|last| !b"\r\n".contains(last)) {
            self.buffer.extend_from_slice(b"\n");
        }
        Ok(())
    }

    fn next_block(&mut self) -> Result<Option<Block>> {
        let Some((lines, end)) = self.whole_lines(BATCH_ROWS, 0)? else { return Ok(None) };
        let Splitter { syntax, line: first_line, .. } = self.splitter;
        if syntax.quoting != Some(Quoting::None) && memchr(b'"', &self.buffer[..end]).is_some() {
            return Ok(Some(Block::Split(self.take_rows(BATCH_ROWS)?)));
        }
        self.splitter.line += lines;
        Ok(Some(Block::Lines { text: self.buffer.split_to(end).freeze(), first_line, syntax }))
    }
}

impl Iterator for Blocks {
    type Item = Result<Block>;

    fn next(&mut self) -> Option<Self::Item> {
        self.next_block().transpose()
    }
}

/// The position after each LF, CRLF or lone CR.
fn line_ends(text: &[u8]) -> impl Iterator<Item = usize> {
    memchr2_iter(b'\n', b'\r', text).filter(|&at| !text[at..].starts_with(b"\r\n")).map(|at| at + 1)
}

const NO_QUOTING: &str = "If quotes are ordinary characters in this file, say --quoting none";

#[derive(Clone, Copy)]
struct Splitter {
    syntax: Syntax,
    /// The one on which the next row begins.
    line: u64,
    saw_enclosing_quotes: bool,
    saw_literal_quotes: bool,
}

impl Splitter {
    fn new(syntax: Syntax, line: u64) -> Self {
        Self { syntax, line, saw_enclosing_quotes: false, saw_literal_quotes: false }
    }

    /// `lines` ends with a line end. Gives its whole rows up to any flaw, the bytes that they took, and that flaw.
    fn split(&mut self, lines: &[u8], most_rows: usize) -> (Records, usize, Option<String>) {
        let Syntax { delimiter, is_padded, quoting } = self.syntax;
        let has_quotes = quoting != Some(Quoting::None);
        let mut reader = ReaderBuilder::new().delimiter(delimiter).quoting(has_quotes).build();
        let (mut text, mut fields, mut rows) = (vec![0; lines.len() + 1], Vec::new(), Vec::new());
        // The library drops a byte order mark from the first bytes that it sees, and these may be in the middle of a file.
        reader.read_field(b"\n", &mut text);
        let (mut at, mut written, mut row_start, mut first_field, mut flaw) = (0, 0, 0, 0, None);
        while at < lines.len() && rows.len() < most_rows {
            let spaces = if is_padded { lines[at..].iter().take_while(|&&byte| byte == b' ').count() } else { 0 };
            let spaces = if delimiter == b' ' { 0 } else { spaces };
            at += spaces;
            // The library passes over blank lines, but in a file of one column they are rows.
            let (outcome, read, mut length) = match lines[at] {
                b'\r' | b'\n' if fields.len() == first_field => (ReadFieldResult::Field { record_end: true }, 1, 0),
                _ => reader.read_field(&lines[at..], &mut text[written..]),
            };
            let ReadFieldResult::Field { record_end } = outcome else { break };
            let source = &lines[at..at + read - 1];
            let mut is_quoted = has_quotes && source.first() == Some(&b'"');
            if is_quoted && !encloses(source, &text[written..written + length]) {
                // `"Big" Joe` can only be meant as it stands. `"a "b" c"` and `"a, b" c` can be read in two ways.
                let is_odd = memchr_iter(b'"', source).count() % 2 == 1;
                if is_odd || source.ends_with(b"\"") || memchr3(delimiter, b'\r', b'\n', source).is_some() {
                    flaw =
                        Some(format!("a field begins with a quote, and has another that is not doubled. {NO_QUOTING}"));
                    break;
                }
                (is_quoted, length) = (false, source.len());
                text[written..written + length].copy_from_slice(source);
            }
            fields.push(Span { text: written as u32..(written + length) as u32, is_quoted, is_padded: spaces > 0 });
            (at, written) = (at + read, written + length);
            if record_end {
                at += usize::from(lines[at - 1..].starts_with(b"\r\n"));
                let (source, row) =
                    (&lines[row_start..at], Row { line: self.line, text: &text, fields: &fields[first_field..] });
                if delimiter == b'\t' && quoting.is_none() && self.may_have_no_quoting(source, row) {
                    flaw = Some(format!(
                        "quotes may enclose fields here, or be a part of them. {NO_QUOTING}, or else --quoting csv"
                    ));
                    break;
                }
                rows.push((self.line, first_field..fields.len()));
                self.line += line_ends(source).count() as u64;
                (row_start, first_field) = (at, fields.len());
            }
        }
        (Records { text: text.into(), fields, rows }, row_start, flaw)
    }

    /// Some writers of tab-separated files quote as in CSV, and others never do. A sign of the latter is a quote that was
    /// left bare, or lines that quotes would join although each has the fields of a whole row.
    fn may_have_no_quoting(&mut self, source: &[u8], row: Row) -> bool {
        for field in row.fields() {
            self.saw_enclosing_quotes |= field.is_quoted;
            self.saw_literal_quotes |= !field.is_quoted && field.text.contains(&b'"');
        }
        let mut lines = source.split(|byte| b"\r\n".contains(byte)).filter(|line| !line.is_empty());
        let joins_rows = row.width() > 1
            && line_ends(source).count() > 1
            && lines.all(|line| memchr_iter(b'\t', line).count() + 1 == row.width());
        joins_rows || self.saw_enclosing_quotes && self.saw_literal_quotes
    }
}

/// Whether `source` is `value` in quotes, with those within it doubled. Blanks may follow.
fn encloses(source: &[u8], value: &[u8]) -> bool {
    // The library copies what follows a closing quote, so a last quote that closed nothing is in the value too.
    source.trim_ascii_end().ends_with(b"\"")
        && (!value.trim_ascii_end().ends_with(b"\"")
            || source.len() == value.len() + 2 + memchr_iter(b'"', value).count())
}
