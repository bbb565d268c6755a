//! Splits one line of a COPY into its fields, by PostgreSQL's rules.

use model::{Error, Result, SqlState};
use sql::{CopyFormat, CopyOptions};

pub struct Fields<'a> {
    options: &'a CopyOptions,
    /// What is left of the line, or None after its last field.
    rest: Option<&'a [u8]>,
    /// Holds a field that had to be rewritten. Most are lent straight from the line.
    scratch: Vec<u8>,
}

pub enum Field<'a> {
    Null,
    Text(&'a [u8]),
}

impl<'a> Fields<'a> {
    pub fn new(options: &'a CopyOptions) -> Self {
        Self { options, rest: None, scratch: Vec::new() }
    }

    pub fn start(&mut self, line: &'a [u8]) {
        self.rest = Some(line);
    }

    #[inline]
    pub fn take(&mut self) -> Result<Option<Field<'_>>> {
        let Some(line) = self.rest else { return Ok(None) };
        let (csv, delimiter) = (self.options.format == CopyFormat::Csv, self.options.delimiter);
        let special = if csv { self.options.quote } else { b'\\' };
        // Fields are short, and a plain loop starts faster than a vectorized search.
        let end = line.iter().position(|&byte| byte == delimiter || byte == special || byte == b'\r');
        match end.filter(|&end| line[end] != delimiter) {
            None => {
                let end = end.unwrap_or(line.len());
                self.rest = line.get(end + 1..);
                Ok(Some(if is_null(&line[..end], self.options) { Field::Null } else { Field::Text(&line[..end]) }))
            }
            Some(_) if csv => self.quoted(line).map(Some),
            Some(_) => self.escaped(line).map(Some),
        }
    }

    /// Quotes may open and close anywhere in a field, and a field with any is never NULL.
    fn quoted(&mut self, line: &'a [u8]) -> Result<Field<'_>> {
        let CopyOptions { delimiter, quote, escape, .. } = *self.options;
        if line[0] == quote
            && let Some(close) = memchr::memchr2(quote, escape, &line[1..]).map(|found| found + 1)
            && line[close] == quote
            && line.get(close + 1).is_none_or(|&next| next == delimiter)
        {
            self.rest = line.get(close + 2..);
            return Ok(Field::Text(&line[1..close]));
        }
        if line[0] == quote
            && quote == escape
            && let Some((end, length)) = self.undouble_quotes(line)
            && line.get(end).is_none_or(|&next| next == delimiter)
        {
            self.rest = line.get(end + 1..);
            return Ok(Field::Text(&self.scratch[..length]));
        }

        self.scratch.clear();
        let (mut at, mut inside) = (0, false);
        while let Some(&byte) = line.get(at).filter(|&&byte| inside || byte != delimiter) {
            at += 1;
            match line.get(at) {
                Some(&next) if inside && byte == escape && (next == quote || next == escape) => {
                    self.scratch.push(next);
                    at += 1;
                }
                _ if byte == quote => inside = !inside,
                _ if byte == b'\r' && !inside => {
                    let error = bad_format("unquoted carriage return found in data");
                    return Err(error.with_hint("Use quoted CSV field to represent carriage return."));
                }
                _ => self.scratch.push(byte),
            }
        }
        if inside {
            return Err(bad_format("unterminated CSV quoted field"));
        }
        self.rest = line.get(at + 1..);
        Ok(Field::Text(&self.scratch))
    }

    /// Copies what the quote at the start of `line` encloses to `scratch`, with no branch for a doubled quote. Gives the
    /// place after the closing quote, and the length of the copy.
    fn undouble_quotes(&mut self, line: &[u8]) -> Option<(usize, usize)> {
        self.scratch.resize(self.scratch.len().max(line.len()), 0);
        let (quote, copy) = (line[0], &mut self.scratch[..]);
        let (mut length, mut odd_quotes) = (0, 0);
        for (at, &byte) in line.iter().enumerate().skip(1) {
            let quotes = usize::from(byte == quote);
            if odd_quotes > quotes {
                return Some((at, length));
            }
            odd_quotes ^= quotes;
            copy[length] = byte;
            length += 1 - odd_quotes;
        }
        (odd_quotes == 1).then_some((line.len(), length))
    }

    /// NULL is recognised before escapes are undone, so that `\N` is NULL and `\\N` is not.
    fn escaped(&mut self, line: &'a [u8]) -> Result<Field<'_>> {
        self.scratch.clear();
        let (mut at, mut lone_backslashes) = (0, 0);
        while let Some(&byte) = line.get(at).filter(|&&byte| byte != self.options.delimiter) {
            at += 1;
            match byte {
                b'\r' => {
                    let error = bad_format("literal carriage return found in data");
                    return Err(error.with_hint("Use \"\\r\" to represent carriage return."));
                }
                // The data ends here, and the backslash is no part of the field.
                b'\\' if at == line.len() => lone_backslashes = 1,
                b'\\' => {
                    let (byte, used) = unescape(&line[at..])?;
                    self.scratch.push(byte);
                    at += used;
                }
                _ => self.scratch.push(byte),
            }
        }
        self.rest = line.get(at + 1..);
        if is_null(&line[..at - lone_backslashes], self.options) {
            Ok(Field::Null)
        } else {
            Ok(Field::Text(&self.scratch))
        }
    }
}

/// An empty string points at no memory, and `memcmp` with AVX-512 takes hundreds of cycles for that (journal 3202).
#[inline]
pub(crate) fn is_null(field: &[u8], options: &CopyOptions) -> bool {
    field.len() == options.null.len() && field.iter().zip(options.null.as_bytes()).all(|(one, other)| one == other)
}

/// The byte that the escape after a backslash stands for, and the escape's length.
fn unescape(escape: &[u8]) -> Result<(u8, usize)> {
    let number = |digits: &[u8], radix: u32, most: usize| {
        let digits = digits.iter().take(most).map_while(|&digit| char::from(digit).to_digit(radix));
        digits.fold((0, 0), |(value, used), digit| ((u32::from(value) * radix + digit) as u8, used + 1))
    };
    Ok(match escape {
        [b'0'..=b'7', ..] => number(escape, 8, 3),
        [b'x', digit, ..] if digit.is_ascii_hexdigit() => {
            let (value, used) = number(&escape[1..], 16, 2);
            (value, used + 1)
        }
        [b'.', ..] => return Err(bad_format("end-of-copy marker corrupt")),
        [b'b', ..] => (0x08, 1),
        [b'f', ..] => (0x0c, 1),
        [b'n', ..] => (b'\n', 1),
        [b'r', ..] => (b'\r', 1),
        [b't', ..] => (b'\t', 1),
        [b'v', ..] => (0x0b, 1),
        _ => (escape[0], 1),
    })
}

pub fn bad_format(message: impl Into<String>) -> Error {
    Error::new(SqlState::BAD_COPY_FORMAT, message)
}
