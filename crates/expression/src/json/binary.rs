//! The bytes of a `jsonb`: a zero, its values in the order of its text, and a trailer (see `spelling`).
//!
//! Each value starts with a tag, and the tags are in PostgreSQL's order of types. A string runs up to a zero. A number is
//! the key of a `long_numeric`, whose trailing zeros are in the trailer. An array or an object has its count of elements
//! or pairs, which PostgreSQL compares first. An object's keys are strings, the shortest first, and each comes once.
//!
//! Functions work on an *open* document, which has neither the first zero nor a trailer. Its numbers carry their own
//! trailing zeros, so that any part of it can be copied as it is.

use std::borrow::Cow;

use model::{Result, long_numeric::Parts};

use super::{Node, Shape, write::write_string};
use crate::{
    array::{Draft, length_through, number_length},
    spelling::{self, Trailer},
};

/// PostgreSQL sorts a document that is an empty array before all others. No open document has this tag.
const EMPTY_DOCUMENT: u8 = 3;
pub const NULL: u8 = 4;
pub const STRING: u8 = 5;
pub const NUMBER: u8 = 6;
pub const FALSE: u8 = 7;
pub const TRUE: u8 = 8;
pub const ARRAY: u8 = 9;
pub const OBJECT: u8 = 10;
/// A number with its trailing zeros, in an open document. No text has this byte, so most documents lack it altogether.
pub const SPELLED_NUMBER: u8 = 0xf8;

/// A count from here on is this byte and then four more.
const LONG_COUNT: u8 = u8::MAX;

/// Exactly one value of an open document.
#[derive(Clone, Copy)]
pub struct Binary<'a>(pub &'a [u8]);

#[inline]
pub fn open(stored: &[u8]) -> Cow<'_, [u8]> {
    match spelling::split(stored) {
        ([_, EMPTY_DOCUMENT], _) => Cow::Borrowed(&[ARRAY, 0]),
        (key, []) => Cow::Borrowed(&key[1..]),
        (key, mut trailer) => {
            let mut document = Vec::with_capacity(stored.len());
            for token in tokens(&key[1..]) {
                let zeros = if token[0] == NUMBER { spelling::next(&mut trailer) } else { &[] };
                document.push(if zeros.is_empty() { token[0] } else { SPELLED_NUMBER });
                document.extend_from_slice(&token[1..]);
                document.extend_from_slice(zeros);
            }
            Cow::Owned(document)
        }
    }
}

/// Appends an open document as it is stored.
pub fn seal(document: &[u8], out: &mut Vec<u8>) {
    out.push(0);
    if document == [ARRAY, 0] {
        return out.push(EMPTY_DOCUMENT);
    }
    if memchr::memchr(SPELLED_NUMBER, document).is_none() {
        return out.extend_from_slice(document);
    }
    let mut trailer = Trailer::default();
    for token in tokens(document) {
        if let [NUMBER | SPELLED_NUMBER, number @ ..] = token {
            let (key, zeros) = spelling::split(number);
            out.push(NUMBER);
            out.extend_from_slice(key);
            trailer.push(zeros);
        } else {
            out.extend_from_slice(token);
        }
    }
    trailer.move_to(out);
}

/// The length of the scalar or the header with which `bytes` start, and how many children follow it.
#[inline(always)]
fn token(bytes: &[u8]) -> (usize, usize) {
    let (tag, rest) = (bytes[0], &bytes[1..]);
    match tag {
        STRING => (1 + length_through(0, rest), 0),
        NUMBER => (1 + number_length(rest), 0),
        SPELLED_NUMBER => {
            let key = number_length(rest);
            (1 + key + rest[key..].iter().take_while(|byte| matches!(byte, 1 | 2)).count(), 0)
        }
        ARRAY | OBJECT => {
            let (length, count) = match *rest {
                [LONG_COUNT, a, b, c, d, ..] => (6, u32::from_be_bytes([a, b, c, d]) as usize),
                _ => (2, rest[0].into()),
            };
            (length, if tag == OBJECT { 2 * count } else { count })
        }
        _ => (1, 0),
    }
}

fn tokens(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || if bytes.is_empty() { None } else { bytes.split_off(..token(bytes).0) })
}

/// Takes the first value from `bytes`.
#[inline(always)]
fn take_value<'a>(bytes: &mut &'a [u8]) -> Option<Binary<'a>> {
    let (mut end, mut unread) = (0, 1);
    bytes.first()?;
    while unread > 0 {
        let (length, children) = token(&bytes[end..]);
        (end, unread) = (end + length, unread + children - 1);
    }
    bytes.split_off(..end).map(Binary)
}

/// Begins an array or an object whose count is not yet known, and says where it starts.
#[inline]
pub fn begin(tag: u8, out: &mut Vec<u8>) -> usize {
    out.extend([tag, 0]);
    out.len() - 2
}

#[inline]
pub fn set_count(start: usize, count: usize, out: &mut Vec<u8>) {
    out[start + 1] = u8::try_from(count).unwrap_or(LONG_COUNT);
    if out[start + 1] == LONG_COUNT {
        out.splice(start + 2..start + 2, (count as u32).to_be_bytes());
    }
}

/// An array of these elements, or an object of these keys and values, which must be in order.
pub fn container<'a>(tag: u8, children: impl IntoIterator<Item = Binary<'a>>) -> Vec<u8> {
    let mut out = Vec::with_capacity(128);
    begin(tag, &mut out);
    let count = children.into_iter().inspect(|child| out.extend_from_slice(child.0)).count();
    set_count(0, if tag == OBJECT { count / 2 } else { count }, &mut out);
    out
}

/// What an object's keys are sorted by.
#[inline]
pub fn key_order(key: &[u8]) -> (usize, &[u8]) {
    (key.len(), key)
}

impl<'a> Binary<'a> {
    #[inline]
    pub fn string(self) -> Option<&'a [u8]> {
        if let [STRING, string @ .., _] = self.0 { Some(string) } else { None }
    }

    /// As a `long_numeric`.
    pub fn number(self) -> Option<&'a [u8]> {
        if let [NUMBER | SPELLED_NUMBER, number @ ..] = self.0 { Some(number) } else { None }
    }

    /// What equal scalars share.
    pub fn scalar_key(self) -> (u8, &'a [u8]) {
        self.number().map_or((self.0[0], self.0), |number| (NUMBER, model::long_numeric::key(number)))
    }

    pub fn write_text(self, out: &mut Vec<u8>) {
        self.write(false, out);
    }

    /// Indented text stops short once it is beyond the limit of a value.
    pub fn write(self, is_indented: bool, out: &mut Vec<u8>) {
        let new_line = |depth: usize, out: &mut Vec<u8>| {
            if is_indented && out.len() <= crate::value_limit_bytes() {
                out.push(b'\n');
                out.resize(out.len() + 4 * depth, b' ');
            }
        };
        // The tag of the innermost open container, and its unwritten children. Those around it wait in `outer`.
        let (mut inner, mut outer, mut depth) = ((NULL, 1), Vec::new(), 0);
        let mut rest = self.0;
        while !rest.is_empty() {
            let (length, children) = token(rest);
            let next;
            (next, rest) = rest.split_at(length);
            inner.1 -= 1;
            match next[0] {
                NULL => out.extend_from_slice(b"null"),
                FALSE => out.extend_from_slice(b"false"),
                TRUE => out.extend_from_slice(b"true"),
                STRING => write_string(&next[1..length - 1], out),
                tag @ (ARRAY | OBJECT) => {
                    out.push(if tag == ARRAY { b'[' } else { b'{' });
                    outer.extend((depth > 0).then_some(inner));
                    (inner, depth) = ((tag, children), depth + 1);
                    if children > 0 {
                        new_line(depth, out);
                        continue;
                    }
                }
                _ => Parts::of(&next[1..]).write_text(out),
            }
            while inner.1 == 0 && depth > 0 {
                depth -= 1;
                new_line(depth, out);
                out.push(if inner.0 == ARRAY { b']' } else { b'}' });
                inner = outer.pop().unwrap_or((NULL, 0));
            }
            match inner {
                (NULL, _) => {}
                (OBJECT, unwritten) if unwritten % 2 == 1 => out.extend_from_slice(b": "),
                _ if is_indented => {
                    out.push(b',');
                    new_line(depth, out);
                }
                _ => out.extend_from_slice(b", "),
            }
        }
    }
}

impl<'a> Node<'a> for Binary<'a> {
    #[inline]
    fn shape(self) -> Shape {
        match self.0[0] {
            NULL => Shape::Null,
            STRING => Shape::String,
            FALSE | TRUE => Shape::Boolean,
            ARRAY => Shape::Array,
            OBJECT => Shape::Object,
            _ => Shape::Number,
        }
    }

    #[inline]
    fn children(self) -> impl Iterator<Item = Self> {
        let mut rest = &self.0[token(self.0).0..];
        std::iter::from_fn(move || take_value(&mut rest))
    }

    #[inline]
    fn text(self) -> Result<Option<Cow<'a, str>>> {
        Ok(match self.string() {
            Some(string) => str::from_utf8(string).ok().map(Cow::Borrowed),
            None if self.shape() == Shape::Null => None,
            None => {
                let mut text = Vec::with_capacity(2 * self.0.len());
                self.write_text(&mut text);
                String::from_utf8(text).ok().map(Cow::Owned)
            }
        })
    }

    #[inline]
    fn field(self, key: &str) -> Result<Option<Self>> {
        Ok(self.pairs().find(|(own, _)| own.string() == Some(key.as_bytes())).map(|(_, value)| value))
    }

    fn push_to(self, out: &mut Draft, scratch: &mut Vec<u8>) {
        scratch.clear();
        seal(self.0, scratch);
        out.push_nested(scratch);
    }

    fn length(self) -> usize {
        token(self.0).1
    }
}
