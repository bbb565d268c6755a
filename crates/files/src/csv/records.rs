//! Splits text into rows and fields. One thread cuts a file into blocks of whole rows, and any thread splits a block.
//!
//! Unlike in COPY, a quote is special only at the start of a field. `csv_core` has that rule too, but it was slower, and
//! it neither tells NULL from `""` nor reports a misplaced quote (journal 1061).

use std::{io::BufRead, ops::Range};

use anyhow::{Context, Result, ensure};
use bytes::{Buf, BytesMut};
use memchr::{memchr, memchr_iter, memchr2, memchr2_iter, memchr3, memmem, memrchr2};
use model::{BATCH_BYTES, BATCH_ROWS};

use super::Reading;
use crate::own_mark::OwnMark;

pub const BACKSLASH_ADVICE: &str = "If a backslash escapes a quote in this file, say --quoting backslash";
const LITERAL_ADVICE: &str = "If quotes are ordinary characters in this file, say --quoting none";

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Quoting {
    /// It encloses the field, in which quotes are doubled
    Csv,
    /// It is a character like any other
    None,
    /// It encloses the field, in which a backslash stands before each quote and each backslash
    Backslash,
}

#[derive(Clone, Copy)]
pub struct Syntax {
    pub delimiter: u8,
    /// Spaces at the start of a field are no part of it.
    pub is_padded: bool,
    quoting: Option<Quoting>,
}

pub struct Records {
    text: BytesMut,
    fields: Vec<Span>,
    rows: RowSpans,
    /// Why the row after the last cannot be split, with its line.
    pub flaw: Option<String>,
    /// If that is only a doubt whether quotes enclose fields: the further rows if they do, and any flaw after those.
    if_quotes_enclose: Option<(RowSpans, Option<String>)>,
}

/// The line on which each begins, and its fields.
type RowSpans = Vec<(u64, Range<usize>)>;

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
    /// In a file of ours, quotes always enclose fields.
    pub fn settle_quotes(&mut self, mark: &OwnMark) -> Result<()> {
        if let Some((rows, flaw)) = self.if_quotes_enclose.take()
            && mark.is_there()?
        {
            self.rows.extend(rows);
            self.flaw = flaw;
        }
        Ok(())
    }

    /// Keeps the rows whose lines pass the test.
    pub fn retain(&mut self, test: impl Fn(u64) -> bool) {
        self.rows.retain(|(line, _)| test(*line));
    }

    pub fn rows(&self) -> impl DoubleEndedIterator<Item = Row<'_>> {
        self.rows.iter().map(|(line, fields)| Row {
            line: *line,
            text: &self.text,
            fields: &self.fields[fields.clone()],
        })
    }
}

impl<'a> Row<'a> {
    pub fn fields(self) -> impl ExactSizeIterator<Item = Field<'a>> + DoubleEndedIterator {
        (0..self.width()).map(move |at| self.field(at))
    }

    #[inline]
    pub fn field(self, at: usize) -> Field<'a> {
        let Span { ref text, is_quoted, is_padded } = self.fields[at];
        Field { text: &self.text[text.start as usize..text.end as usize], is_quoted, is_padded }
    }

    /// Without the spaces around it. None if the field is blank or missing.
    pub fn text(self, at: usize) -> Option<&'a [u8]> {
        (at < self.width()).then(|| self.field(at).text.trim_ascii()).filter(|text| !text.is_empty())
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
pub struct Block {
    /// It ends with a line end.
    text: BytesMut,
    splitter: Splitter,
    /// It follows the header.
    pub is_first: bool,
    /// No more than a few rows follow it.
    pub is_closing: bool,
}

impl Block {
    /// Each with its number, and with its line end.
    pub(super) fn lines(&self) -> impl Iterator<Item = (u64, &[u8])> {
        let lines = line_ends(&self.text).scan(0, |start, end| Some(&self.text[std::mem::replace(start, end)..end]));
        (self.splitter.line..).zip(lines)
    }

    pub fn bytes_per_line(&self) -> f64 {
        self.text.len() as f64 / count_lines(&self.text).max(1) as f64
    }

    /// As `records`, if the node has room for them. A long line of nothing but delimiters takes many times its size.
    pub fn checked_records(self) -> Result<Records> {
        if self.text.len() > 2 * BATCH_BYTES {
            memory::check_room(
                2 * size_of::<Span>() * memchr_iter(self.splitter.syntax.delimiter, &self.text).count(),
            )?;
        }
        Ok(self.records())
    }

    pub fn records(self) -> Records {
        let Self { mut text, mut splitter, .. } = self;
        let (mut fields, mut rows, mut at, mut flaw) = (Vec::with_capacity(text.len() / 8), Vec::new(), 0, None);
        let explain = |line, (why, advice): Flaw| format!("line {line}: {why}. {advice}");
        let mut doubted = None;
        while at < text.len() && flaw.is_none() {
            let (line, first) = (splitter.line, fields.len());
            match splitter.split_row(&mut text, &mut at, &mut fields) {
                Ok(is_in_doubt) => {
                    doubted = doubted.or(is_in_doubt.then_some((rows.len(), line)));
                    rows.push((line, first..fields.len()));
                }
                Err(why) => flaw = Some(explain(line, why)),
            }
        }
        let doubt = "quotes may enclose fields here, or be a part of them. If they enclose, say --quoting csv";
        let if_quotes_enclose =
            doubted.map(|(row, line)| (rows.split_off(row), flaw.replace(explain(line, (doubt, LITERAL_ADVICE)))));
        Records { text, fields, rows, flaw, if_quotes_enclose }
    }
}

/// What is left of a file.
pub struct Blocks {
    pub name: String,
    /// None once all is in `buffer`, which then ends with a line end.
    text: Option<Box<dyn BufRead + Send>>,
    buffer: BytesMut,
    splitter: Splitter,
    /// In one block.
    pub most_lines: usize,
    has_given_rows: bool,
}

impl Blocks {
    pub fn new(name: String, text: Box<dyn BufRead + Send>, reading: &Reading) -> Self {
        let delimiter = reading.dialect.options(&name).delimiter;
        let syntax = Syntax { delimiter, is_padded: false, quoting: reading.quoting };
        let splitter = Splitter { syntax, line: 1, saw_enclosing_quotes: false, saw_literal_quotes: false };
        Self {
            name,
            text: Some(text),
            buffer: BytesMut::new(),
            splitter,
            most_lines: BATCH_ROWS,
            has_given_rows: false,
        }
    }

    pub fn syntax(&mut self) -> &mut Syntax {
        &mut self.splitter.syntax
    }

    /// Passes over the next line, whatever quotes it has, if `accept` makes something of it.
    pub fn take_line<T>(&mut self, accept: impl FnOnce(&[u8]) -> Option<T>) -> Result<Option<T>> {
        let Some(end) = self.whole_lines(1, 0)? else { return Ok(None) };
        let line = self.buffer[..end].split(|byte| b"\r\n".contains(byte)).next().unwrap_or_default();
        Ok(accept(line).inspect(|_| {
            self.buffer.advance(end);
            self.splitter.line += 1;
        }))
    }

    /// The next rows as they would be with this delimiter, and with spaces after it passed over.
    pub fn peek(&mut self, delimiter: u8, most_lines: usize) -> Result<Records> {
        let quoting = self.splitter.syntax.quoting.or(Some(Quoting::Csv));
        let mut splitter =
            Splitter { syntax: Syntax { delimiter, is_padded: delimiter != b' ', quoting }, ..self.splitter };
        let bytes = self.whole_rows(&mut splitter, most_lines)?;
        Block { text: self.buffer[..bytes].into(), splitter, is_first: false, is_closing: false }.checked_records()
    }

    pub fn take_block(&mut self, most_lines: usize) -> Result<Option<Block>> {
        let mut after = self.splitter;
        let bytes = self.whole_rows(&mut after, most_lines)?;
        let text = self.buffer.split_to(bytes);
        after.line += count_lines(&text);
        let splitter = std::mem::replace(&mut self.splitter, after);
        Ok((bytes > 0).then_some(Block { text, splitter, is_first: false, is_closing: false }))
    }

    /// The next block, which knows its place in the file.
    fn take_rows(&mut self) -> Result<Option<Block>> {
        const CLOSING_BYTES: usize = 4 << 10;
        let Some(block) = self.take_block(self.most_lines)? else { return Ok(None) };
        self.fill(CLOSING_BYTES).with_context(|| format!("cannot read {}", self.name))?;
        let is_first = !std::mem::replace(&mut self.has_given_rows, true);
        Ok(Some(Block { is_first, is_closing: self.buffer.len() < CLOSING_BYTES, ..block }))
    }

    /// The bytes of the rows that end within so many lines, or else of the first row. Zero once the file has ended.
    fn whole_rows(&mut self, splitter: &mut Splitter, most_lines: usize) -> Result<usize> {
        let mut searched = 0;
        while let Some(end) = self.whole_lines(if searched == 0 { most_lines } else { usize::MAX }, searched)? {
            match splitter.find_row_end(&self.buffer[..end], searched > 0) {
                0 => searched = end,
                bytes => return Ok(bytes),
            }
        }
        // Any rest has a quote that is never closed, which splitting it will tell.
        Ok(searched)
    }

    /// Reads on until whole lines take more than `searched` bytes, which are all of one row. Gives their bytes, or None
    /// if the file ends first.
    fn whole_lines(&mut self, most_lines: usize, searched: usize) -> Result<Option<usize>> {
        let (mut row_bytes, limit_bytes) = (searched, expression::value_limit_bytes());
        loop {
            ensure!(
                row_bytes <= limit_bytes,
                "{}, line {} is longer than {limit_bytes} bytes. Look for an unclosed quote",
                self.name,
                self.splitter.line
            );
            memory::check_room(4 * row_bytes)?;
            // Doubling keeps the time for a long row linear, although it is searched again each time.
            self.fill((2 * row_bytes).max(BATCH_BYTES)).with_context(|| format!("cannot read {}", self.name))?;
            let may_be_half_a_line_end = self.text.is_some() && self.buffer.ends_with(b"\r");
            let known = &self.buffer[..self.buffer.len() - usize::from(may_be_half_a_line_end)];
            let found = line_ends(known).take(most_lines).last().filter(|&end| end > searched);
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
}

impl Iterator for Blocks {
    type Item = Result<Block>;

    fn next(&mut self) -> Option<Self::Item> {
        self.take_rows().transpose()
    }
}

/// The position after each LF, CRLF or lone CR.
fn line_ends(text: &[u8]) -> impl Iterator<Item = usize> {
    memchr2_iter(b'\n', b'\r', text).filter(|&at| !text[at..].starts_with(b"\r\n")).map(|at| at + 1)
}

fn count_lines(text: &[u8]) -> u64 {
    let lone_returns = memchr_iter(b'\r', text).filter(|&at| text.get(at + 1) != Some(&b'\n'));
    (memchr_iter(b'\n', text).count() + lone_returns.count()) as u64
}

/// Why a row cannot be split, and what to do about it.
type Flaw = (&'static str, &'static str);

#[derive(Clone, Copy)]
struct Splitter {
    syntax: Syntax,
    /// The one on which the next row begins.
    line: u64,
    saw_enclosing_quotes: bool,
    saw_literal_quotes: bool,
}

impl Splitter {
    /// Where the last whole row of `lines` ends, or the first, or zero if there is none. It goes from quote to quote,
    /// since this is the part of a load that only one thread can do.
    fn find_row_end(&mut self, lines: &[u8], wants_first: bool) -> usize {
        let Syntax { delimiter, is_padded, quoting } = self.syntax;
        let is_boundary = |byte: &u8| [delimiter, b'\r', b'\n'].contains(byte);
        let (mut at, mut row_end) = (0, 0);
        loop {
            let rest = &lines[at..];
            let unquoted = &rest[..find_quote(rest).filter(|_| quoting != Some(Quoting::None)).unwrap_or(rest.len())];
            let end = match unquoted {
                _ if *unquoted == [delimiter] => None,
                _ if wants_first => line_ends(unquoted).next(),
                _ => memrchr2(b'\r', b'\n', unquoted).map(|last| last + 1),
            };
            row_end = end.map_or(row_end, |end| at + end);
            at += unquoted.len();
            if at == lines.len() || wants_first && row_end > 0 {
                return row_end;
            }
            let opens = lines[..at].iter().rfind(|&&byte| !is_padded || byte != b' ').is_none_or(is_boundary);
            if opens {
                let Some((close, _)) = closing_quote(lines, at, quoting) else { return row_end };
                at = close;
            }
            at += 1;
            if opens && lines[at..].iter().find(|&&byte| byte != b' ').is_some_and(is_boundary) {
                self.saw_enclosing_quotes = true;
            } else {
                self.saw_literal_quotes = true;
            }
        }
    }

    /// Adds the fields of the row that begins at `at`, and moves that to the next row. Quotes are undoubled in place.
    /// Tells whether they may have been meant as ordinary characters.
    #[inline]
    fn split_row(&mut self, text: &mut [u8], at: &mut usize, fields: &mut Vec<Span>) -> Result<bool, Flaw> {
        let Syntax { delimiter, is_padded, quoting } = self.syntax;
        let (mut start, first_field, first_line) = (*at, fields.len(), self.line);
        loop {
            let spaces = if is_padded { text[start..].iter().take_while(|&&byte| byte == b' ').count() } else { 0 };
            start += spaces;
            let (end, value) = if text[start] == b'"' && quoting != Some(Quoting::None) {
                let unterminated = || misquoted("unterminated CSV quoted field", &text[start..], quoting);
                let (close, has_escapes) = closing_quote(text, start, quoting).ok_or_else(unterminated)?;
                let end = field_end(text, close + 1, delimiter);
                if text[close + 1..end].trim_ascii().is_empty() {
                    let inner = &mut text[start + 1..close];
                    self.line += line_ends(inner).count() as u64;
                    let length = match quoting {
                        _ if !has_escapes => inner.len(),
                        Some(Quoting::Backslash) => unescape(inner, delimiter),
                        _ => undouble_quotes(inner),
                    };
                    (end, start + 1..start + 1 + length)
                } else if quoting == Some(Quoting::Backslash) {
                    return Err((
                        "a quote within a field has no backslash",
                        "If quotes are doubled, say --quoting csv",
                    ));
                } else if text[close - 1] != b'\\' && is_literal(&text[start..end], delimiter) {
                    (end, start..end)
                } else {
                    let why = "a field begins with a quote, and has another that is not doubled";
                    return Err(misquoted(why, &text[start..end], quoting));
                }
            } else if quoting == Some(Quoting::Backslash) {
                let end = field_end(text, start, delimiter);
                let field = &mut text[start..end];
                // Spark escapes nothing outside quotes, and MySQL does.
                if field.ends_with(b"\\") || field.windows(2).any(|pair| pair == b"\\\\") {
                    return Err(("a backslash outside quotes may be an escape or not", "Write every text in quotes"));
                }
                (end, start..start + unescape(field, delimiter))
            } else {
                let end = field_end(text, start, delimiter);
                (end, start..end)
            };
            fields.push(Span {
                text: value.start as u32..value.end as u32,
                is_quoted: value.start > start,
                is_padded: spaces > 0,
            });
            start = end + 1;
            if text[end] != delimiter {
                *at = start + usize::from(text[end..].starts_with(b"\r\n"));
                break;
            }
        }
        let row = Row { line: first_line, text, fields: &fields[first_field..] };
        let is_in_doubt = delimiter == b'\t' && quoting.is_none() && self.may_have_no_quoting(row);
        self.line += 1;
        Ok(is_in_doubt)
    }

    /// Some writers of tab-separated files quote as in CSV, and others never do. A sign of the latter is a quote that was
    /// left bare, or lines that quotes would join although they have the tabs of as many rows.
    fn may_have_no_quoting(&mut self, row: Row) -> bool {
        for field in row.fields() {
            self.saw_enclosing_quotes |= field.is_quoted;
            self.saw_literal_quotes |= !field.is_quoted && field.text.contains(&b'"');
        }
        let joined_tabs = (self.line - row.line) as usize * (row.width() - 1);
        let quoted_tabs = || row.fields().map(|field| memchr_iter(b'\t', field.text).count()).sum::<usize>();
        joined_tabs > 0 && joined_tabs == quoted_tabs() || self.saw_enclosing_quotes && self.saw_literal_quotes
    }
}

/// The next delimiter or line end. Fields are too short for a vectorized search to pay, so this tests a word at a time.
#[inline]
fn field_end(text: &[u8], mut at: usize, delimiter: u8) -> usize {
    let (ends, repeated) = ([delimiter, b'\r', b'\n'], |byte| u64::from_le_bytes([byte; 8]));
    while let Some(word) = text[at..].first_chunk().copied().map(u64::from_le_bytes) {
        // Subtracting one sets the top bit of a zero byte. Its borrow can only mark later bytes falsely.
        let zero_bytes = |word: u64| word.wrapping_sub(repeated(1)) & !word & repeated(0x80);
        match ends.iter().fold(0, |found, &end| found | zero_bytes(word ^ repeated(end))) {
            0 => at += 8,
            found => return at + found.trailing_zeros() as usize / 8,
        }
    }
    at + text[at..].iter().take_while(|byte| !ends.contains(byte)).count()
}

/// Quotes are often a few bytes apart, and a plain loop starts faster than a vectorized search.
#[inline]
fn find_quote(text: &[u8]) -> Option<usize> {
    text.iter().take(8).position(|&byte| byte == b'"').or_else(|| memchr(b'"', text))
}

/// The first quote after the one at `open` that is not escaped, and whether anything before it is.
#[inline]
fn closing_quote(text: &[u8], open: usize, quoting: Option<Quoting>) -> Option<(usize, bool)> {
    let mut from = open + 1;
    loop {
        let (at, is_escape) = if quoting == Some(Quoting::Backslash) {
            let at = from + memchr2(b'"', b'\\', text.get(from..)?)?;
            (at, text[at] == b'\\')
        } else {
            let at = from + find_quote(&text[from..])?;
            (at, text.get(at + 1) == Some(&b'"'))
        };
        if !is_escape {
            return Some((at, from > open + 1));
        }
        from = at + 2;
    }
}

/// The flaw of a field whose quotes do not pair up.
#[cold]
fn misquoted(why: &'static str, field: &[u8], quoting: Option<Quoting>) -> Flaw {
    let has_escapes = quoting != Some(Quoting::Backslash) && memmem::find(field, b"\\\"").is_some();
    (why, if has_escapes { BACKSLASH_ADVICE } else { LITERAL_ADVICE })
}

/// Drops each backslash that escapes a quote, a backslash, the delimiter or a line end. Gives the length of what is left.
fn unescape(text: &mut [u8], delimiter: u8) -> usize {
    let (mut length, mut at) = (0, 0);
    while at < text.len() {
        let is_special = |next: &u8| [b'"', b'\\', delimiter, b'\r', b'\n'].contains(next);
        at += usize::from(text[at] == b'\\' && text.get(at + 1).is_some_and(is_special));
        text[length] = text[at];
        (length, at) = (length + 1, at + 1);
    }
    length
}

/// Gives the length of what is left.
fn undouble_quotes(text: &mut [u8]) -> usize {
    let (mut length, mut is_first_of_two) = (0, false);
    for at in 0..text.len() {
        text[length] = text[at];
        is_first_of_two ^= text[at] == b'"';
        length += usize::from(!is_first_of_two);
    }
    length
}

/// Of fields that go on after their closing quote, `"Big" Joe` can only be meant as it stands. `"a "b" c"` and
/// `"a, b" c` can be read in two ways.
fn is_literal(field: &[u8], delimiter: u8) -> bool {
    let has_pairs = memchr_iter(b'"', field).count().is_multiple_of(2);
    has_pairs && !field.ends_with(b"\"") && memchr3(delimiter, b'\r', b'\n', field).is_none()
}
