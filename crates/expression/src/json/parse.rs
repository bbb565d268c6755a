//! JSON's grammar: checks a text, or makes a `jsonb` of it.

use std::ops::Range;

use model::{Error, Result, SqlState, long_numeric};

use super::{binary::*, deeper};
use crate::{formats::Written, within_limit};

/// An integer of up to so many digits fits in 64 bits.
const SHORT_NUMBER_DIGITS: usize = 18;

pub fn validate(text: &str) -> Result<()> {
    Reader::<false> { rest: text.as_bytes(), parser: &mut Parser::default() }.document()
}

/// The text of a string in quotes.
pub fn unescape(string: &str) -> Result<String> {
    let mut parser = Parser::default();
    Reader::<true> { rest: &string.as_bytes()[1..], parser: &mut parser }.string()?;
    String::from_utf8(parser.out).map_err(Error::internal)
}

/// Keeps its buffers from one document to the next.
#[derive(Default)]
pub struct Parser {
    /// The open document.
    out: Vec<u8>,
    /// Where the keys of the objects that have begun are in `out`, and where their values end.
    pairs: Vec<(Range<usize>, usize)>,
    scratch: Vec<u8>,
}

impl Parser {
    /// The `jsonb` of a text, as it is stored.
    pub fn parse(&mut self, text: &str) -> Result<&[u8]> {
        self.out.clear();
        self.pairs.clear();
        Reader::<true> { rest: text.as_bytes(), parser: self }.document()?;
        self.scratch.clear();
        seal(&self.out, &mut self.scratch);
        Ok(&self.scratch)
    }

    /// Sorts the pairs from `first` on, keeps the last of each key, and counts them.
    fn end_object(&mut self, first: usize) -> usize {
        let Self { out, pairs, scratch } = self;
        let order = |(key, _): &(Range<usize>, usize)| key_order(&out[key.clone()]);
        let mut count = pairs.len() - first;
        if !pairs[first..].is_sorted_by(|a, b| order(a) < order(b)) {
            let start = pairs[first].0.start;
            pairs[first..].sort_by_key(order);
            scratch.clear();
            let kept = pairs[first..].chunk_by(|a, b| order(a) == order(b)).filter_map(<[_]>::last);
            count = kept.inspect(|(key, end)| scratch.extend_from_slice(&out[key.start..*end])).count();
            out.truncate(start);
            out.extend_from_slice(scratch);
        }
        pairs.truncate(first);
        count
    }
}

struct Reader<'a, const WRITES: bool> {
    rest: &'a [u8],
    parser: &'a mut Parser,
}

impl<const WRITES: bool> Reader<'_, WRITES> {
    fn document(&mut self) -> Result<()> {
        self.value(0)?;
        self.skip_space();
        if self.rest.is_empty() { Ok(()) } else { Err(self.unexpected()) }
    }

    fn value(&mut self, depth: usize) -> Result<()> {
        self.skip_space();
        let (word, tag): (&[u8], _) = match self.rest.first() {
            Some(b'"') => return self.tagged_string(),
            Some(b'[') => return self.container(ARRAY, b']', deeper(depth)?),
            Some(b'{') => return self.container(OBJECT, b'}', deeper(depth)?),
            Some(b'n') => (b"null", NULL),
            Some(b't') => (b"true", TRUE),
            Some(b'f') => (b"false", FALSE),
            _ => return self.number(),
        };
        self.rest = self.rest.strip_prefix(word).ok_or_else(|| self.unexpected())?;
        self.write(&[tag]);
        Ok(())
    }

    fn container(&mut self, tag: u8, closer: u8, depth: usize) -> Result<()> {
        let start = if WRITES { begin(tag, &mut self.parser.out) } else { 0 };
        let (first_pair, mut count) = (self.parser.pairs.len(), 0);
        self.rest = &self.rest[1..];
        self.skip_space();
        while !self.skip(closer) {
            if count > 0 {
                self.expect(b',')?;
            }
            let mut key = self.parser.out.len()..0;
            if tag == OBJECT {
                self.tagged_string()?;
                key.end = self.parser.out.len();
                self.expect(b':')?;
            }
            self.value(depth)?;
            if WRITES && tag == OBJECT {
                self.parser.pairs.push((key, self.parser.out.len()));
            }
            count += 1;
            if count % model::BATCH_ROWS == 0 {
                memory::check()?;
            }
            self.skip_space();
        }
        if WRITES {
            // A large value is moved again for each object around it.
            if self.parser.out.len() - start > model::BATCH_BYTES {
                memory::check()?;
            }
            let count = if tag == OBJECT { self.parser.end_object(first_pair) } else { count };
            set_count(start, count, &mut self.parser.out);
        }
        Ok(())
    }

    #[inline]
    fn tagged_string(&mut self) -> Result<()> {
        self.expect(b'"')?;
        self.write(&[STRING]);
        self.string()?;
        self.write(&[0]);
        Ok(())
    }

    /// From after its opening quote.
    #[inline]
    fn string(&mut self) -> Result<()> {
        loop {
            let length = self.rest.iter().take_while(|byte| !matches!(byte, b'"' | b'\\' | ..b' ')).count();
            let plain;
            (plain, self.rest) = self.rest.split_at(length);
            self.write(plain);
            if self.skip(b'"') {
                return Ok(());
            }
            self.escape()?;
        }
    }

    fn escape(&mut self) -> Result<()> {
        let byte = match *self.rest {
            [b'\\', byte @ (b'"' | b'\\' | b'/'), ..] => byte,
            [b'\\', b'b', ..] => 8,
            [b'\\', b'f', ..] => 12,
            [b'\\', b'n', ..] => b'\n',
            [b'\\', b'r', ..] => b'\r',
            [b'\\', b't', ..] => b'\t',
            // A `json` may have any four digits, until somebody asks for the text.
            _ if !WRITES => return self.code_unit().map(drop),
            _ => {
                let first = self.code_unit()?;
                let second = (0xd800..0xdc00).contains(&first).then(|| self.code_unit()).transpose()?;
                return match char::decode_utf16([first].into_iter().chain(second)).next() {
                    Some(Ok('\0')) => {
                        Err(Error::new(SqlState::UNTRANSLATABLE_CHARACTER, "unsupported Unicode escape sequence")
                            .with_detail("\\u0000 cannot be converted to text."))
                    }
                    Some(Ok(letter)) => {
                        self.write(letter.encode_utf8(&mut [0; 4]).as_bytes());
                        Ok(())
                    }
                    _ => Err(invalid().with_detail("A Unicode surrogate lacks its other half.")),
                };
            }
        };
        self.rest = &self.rest[2..];
        self.write(&[byte]);
        Ok(())
    }

    fn code_unit(&mut self) -> Result<u16> {
        let digits = self.rest.strip_prefix(b"\\u").and_then(|after| after.get(..4));
        let add = |unit: u16, &digit: &u8| Some(unit << 4 | char::from(digit).to_digit(16)? as u16);
        let unit = digits.and_then(|digits| digits.iter().try_fold(0, add)).ok_or_else(|| self.unexpected())?;
        self.rest = &self.rest[6..];
        Ok(unit)
    }

    fn number(&mut self) -> Result<()> {
        let text = self.rest;
        let is_negative = self.skip(b'-');
        let whole = if self.skip(b'0') { 1 } else { self.digits()? };
        let places = if self.skip(b'.') { self.digits()? } else { 0 };
        let has_exponent = self.skip(b'e') || self.skip(b'E');
        if has_exponent {
            _ = self.skip(b'+') || self.skip(b'-');
            self.digits()?;
        }
        if !WRITES {
            return Ok(());
        }
        let (text, out) = (&text[..text.len() - self.rest.len()], &mut self.parser.out);
        let start = out.len();
        out.push(NUMBER);
        if has_exponent || whole + places > SHORT_NUMBER_DIGITS {
            Written::parse(text)?.write_long(out)?;
            within_limit(out.len())?;
        } else {
            let digits = text.iter().filter(|byte| byte.is_ascii_digit());
            let size = digits.fold(0, |size, digit| size * 10 + i64::from(digit - b'0'));
            long_numeric::write_fixed((if is_negative { -size } else { size }).into(), places, out);
        }
        if matches!(out.last(), Some(1 | 2)) {
            out[start] = SPELLED_NUMBER;
        }
        Ok(())
    }

    /// Skips at least one, and counts them.
    #[inline]
    fn digits(&mut self) -> Result<usize> {
        let count = self.rest.iter().take_while(|byte| byte.is_ascii_digit()).count();
        self.rest = &self.rest[count..];
        if count > 0 { Ok(count) } else { Err(self.unexpected()) }
    }

    #[inline]
    fn write(&mut self, bytes: &[u8]) {
        if WRITES {
            self.parser.out.extend_from_slice(bytes);
        }
    }

    #[inline]
    fn skip_space(&mut self) {
        while let [b' ' | b'\t' | b'\n' | b'\r', rest @ ..] = self.rest {
            self.rest = rest;
        }
    }

    #[inline]
    fn skip(&mut self, byte: u8) -> bool {
        let is_next = self.rest.first() == Some(&byte);
        self.rest = &self.rest[usize::from(is_next)..];
        is_next
    }

    #[inline]
    fn expect(&mut self, byte: u8) -> Result<()> {
        self.skip_space();
        if self.skip(byte) { Ok(()) } else { Err(self.unexpected()) }
    }

    #[cold]
    fn unexpected(&self) -> Error {
        invalid().with_detail(match &self.rest[..self.rest.len().min(20)] {
            [] => "The input string ended unexpectedly.".into(),
            next => format!("Unexpected text at \"{}\".", String::from_utf8_lossy(next)),
        })
    }
}

fn invalid() -> Error {
    Error::new(SqlState::INVALID_TEXT, "invalid input syntax for type json")
}
