//! PostgreSQL's text and binary formats of arrays.

use std::ops::Range;

use arrow::{
    array::{ArrayRef, AsArray},
    buffer::OffsetBuffer,
};
use model::{BATCH_BYTES, BATCH_ROWS, Error, Result, SqlState, Type};

use super::{Decoder, from_bounded_elements, items, lower_bound, to_elements};
use crate::{ColumnBuilder, ColumnWriter, TimeZone, formats::invalid_binary, oids, typing::several_dimensions};

/// Builds a column of arrays from fields.
pub struct ArrayReader {
    elements: ColumnBuilder,
    ty: Type,
    /// Counts those of failed fields too, which no row's range includes.
    count: usize,
    /// Each row's elements, and its lower bound.
    rows: Vec<Option<(Range<usize>, i32)>>,
    scratch: Vec<u8>,
}

impl ArrayReader {
    /// `ty` is the elements'.
    pub fn new(ty: Type, zone: TimeZone) -> Self {
        Self { elements: ColumnBuilder::new(ty, zone), ty, count: 0, rows: Vec::new(), scratch: Vec::new() }
    }

    pub fn append_null(&mut self) {
        self.rows.push(None);
    }

    pub fn append_text(&mut self, field: &[u8]) -> Result<()> {
        self.append_text_with(field, ColumnBuilder::append_text)
    }

    /// `append` adds each element that is not NULL. If it fails after it has added one, the column is spoiled.
    pub fn append_text_with(
        &mut self,
        field: &[u8],
        mut append: impl FnMut(&mut ColumnBuilder, &[u8]) -> Result<()>,
    ) -> Result<()> {
        let malformed = || {
            let message = format!("malformed array literal: \"{}\"", String::from_utf8_lossy(field));
            Error::new(SqlState::INVALID_TEXT, message)
        };
        let (first, mut rest) = (self.count, trimmed(field));
        let mut stated_bounds = None;
        if let Some(after) = rest.strip_prefix(b"[") {
            let (bounds, list) = after.split_at(memchr::memchr(b'=', after).ok_or_else(malformed)?);
            stated_bounds = Some(read_bounds(bounds)?.ok_or_else(malformed)?);
            rest = trimmed(&list[1..]);
        }
        rest = trimmed(rest.strip_prefix(b"{").ok_or_else(malformed)?);
        while !rest.starts_with(b"}") {
            if self.count > first {
                rest = trimmed(rest.strip_prefix(b",").ok_or_else(malformed)?);
            } else if rest.starts_with(b"{") {
                return Err(several_dimensions());
            }
            let is_plain = read_element(&mut rest, &mut self.scratch).ok_or_else(malformed)?;
            match is_plain && self.scratch.eq_ignore_ascii_case(b"null") {
                true => self.elements.append_null(),
                false => append(&mut self.elements, &self.scratch)?,
            }
            self.count_one()?;
        }
        if !trimmed(&rest[1..]).is_empty() || stated_bounds.is_some_and(|(_, length)| length != self.count - first) {
            return Err(malformed());
        }
        self.rows.push(Some((first..self.count, stated_bounds.map_or(1, |(lower, _)| lower))));
        Ok(())
    }

    pub fn append_binary(&mut self, mut field: &[u8]) -> Result<()> {
        fn word(field: &mut &[u8]) -> Result<i32> {
            field
                .split_off(..4)
                .and_then(|word| word.try_into().ok())
                .map(i32::from_be_bytes)
                .ok_or_else(invalid_binary)
        }
        let (dimensions, flags, oid) = (word(&mut field)?, word(&mut field)?, word(&mut field)? as u32);
        if oid != oids::oid(self.ty) {
            let message = format!("binary data has array element type {oid} instead of {}", oids::oid(self.ty));
            return Err(Error::new(SqlState::DATATYPE_MISMATCH, message));
        }
        let (length, lower) = match (dimensions, flags) {
            (0, 0 | 1) => (0, 1),
            (1, 0 | 1) => match (word(&mut field)?, word(&mut field)?) {
                bounds @ ((0, _) | (1.., 0 | 1)) => bounds,
                (1.., _) => return Err(other_lower_bound()),
                _ => return Err(invalid_binary()),
            },
            (2.., 0 | 1) => return Err(several_dimensions()),
            _ => return Err(invalid_binary()),
        };
        let first = self.count;
        for _ in 0..length {
            match word(&mut field)? {
                -1 => self.elements.append_null(),
                bytes => self.elements.append_binary(field.split_off(..bytes as usize).ok_or_else(invalid_binary)?)?,
            }
            self.count_one()?;
        }
        field.is_empty().then(|| self.rows.push(Some((first..self.count, lower)))).ok_or_else(invalid_binary)
    }

    fn count_one(&mut self) -> Result<()> {
        self.count += 1;
        // A `char(n)` is padded only in `finish`, which cannot fail.
        if self.count.is_multiple_of(256) { memory::check_room(self.swollen_bytes()) } else { Ok(()) }
    }

    /// At most how much its values take beyond their fields.
    pub fn swollen_bytes(&self) -> usize {
        let padding_bytes = if let Type::Char(length) = self.ty { length as usize } else { 0 };
        self.elements.swollen_bytes() + self.count * padding_bytes
    }

    pub fn finish(&mut self) -> ArrayRef {
        self.count = 0;
        from_bounded_elements(&self.elements.finish(), self.ty, std::mem::take(&mut self.rows).into_iter())
    }
}

fn other_lower_bound() -> Error {
    Error::unsupported("an array whose lower bound is neither 0 nor 1")
}

/// The lower bound and the length that `1:3]` or `3]` states. None if it is neither.
fn read_bounds(bounds: &[u8]) -> Result<Option<(i32, usize)>> {
    let bounds = String::from_utf8_lossy(bounds);
    let Some(bounds) = bounds.trim_end().strip_suffix(']') else { return Ok(None) };
    let (lower, upper) = bounds.split_once(':').unwrap_or(("1", bounds));
    match lower.parse::<i32>() {
        _ if bounds.contains('[') => Err(several_dimensions()),
        Ok(lower @ (0 | 1)) => Ok(upper
            .parse::<i32>()
            .ok()
            .filter(|&upper| upper >= lower)
            .map(|upper| (lower, (upper - lower) as usize + 1))),
        Ok(_) => Err(other_lower_bound()),
        Err(_) => Ok(None),
    }
}

/// Reads up to the comma or brace after an element, and says whether that had neither quotes nor backslashes.
fn read_element(rest: &mut &[u8], out: &mut Vec<u8>) -> Option<bool> {
    out.clear();
    let is_quoted = rest.strip_prefix(b"\"").inspect(|inside| *rest = inside).is_some();
    let (mut is_plain, mut kept) = (true, 0);
    loop {
        match (*rest.first()?, is_quoted) {
            (b'"', true) => {
                *rest = trimmed(&rest[1..]);
                return Some(false);
            }
            (b',' | b'}', false) => {
                out.truncate(kept);
                return (kept > 0).then_some(is_plain);
            }
            (b'"' | b'{', false) => return None,
            (b'\\', _) => {
                *rest = &rest[1..];
                out.push(*rest.first()?);
                (is_plain, kept) = (false, out.len());
            }
            (byte, _) => {
                out.push(byte);
                kept = if is_space(byte) { kept } else { out.len() };
            }
        }
        *rest = &rest[1..];
    }
}

fn is_space(byte: u8) -> bool {
    matches!(byte, b' ' | b'\t'..=b'\r')
}

fn trimmed(text: &[u8]) -> &[u8] {
    &text[text.iter().take_while(|&&byte| is_space(byte)).count()..]
}

/// Writes the arrays of a column.
pub struct ArrayWriter {
    arrays: ArrayRef,
    ty: Type,
    zone: TimeZone,
    /// The elements of all rows, unless the column is large. They can take 16 times what their items do.
    decoded: Option<(ColumnWriter, OffsetBuffer<i32>)>,
    is_vector: bool,
}

impl ArrayWriter {
    /// `ty` is the elements'.
    pub fn new(arrays: &ArrayRef, ty: Type, zone: TimeZone) -> Self {
        let decoded = (crate::values_bytes(arrays) <= BATCH_BYTES).then(|| to_elements(arrays, ty));
        let decoded = decoded.map(|(elements, ends)| (ColumnWriter::new(&elements, ty, zone), ends));
        Self { arrays: arrays.clone(), ty, zone, decoded, is_vector: false }
    }

    pub fn of(arrays: &ArrayRef, element: model::Element, zone: TimeZone) -> Self {
        Self { is_vector: element == model::Element::OfVector, ..Self::new(arrays, element.ty(), zone) }
    }

    /// Gives `visit` each element of a row in turn, as a row of some column.
    pub fn each(&self, row: usize, mut visit: impl FnMut(&ColumnWriter, usize)) {
        if let Some((writer, ends)) = &self.decoded {
            return (ends[row]..ends[row + 1]).for_each(|at| visit(writer, at as usize));
        }
        let (mut items, mut decoder) =
            (items(self.arrays.as_binary::<i64>().value(row)).peekable(), Decoder::new(self.ty));
        while items.peek().is_some() {
            items.by_ref().take(BATCH_ROWS).for_each(|item| decoder.push(item));
            let (count, writer) = (decoder.rows(), ColumnWriter::new(&decoder.finish(), self.ty, self.zone));
            (0..count).for_each(|at| visit(&writer, at));
        }
    }

    pub fn write_text(&self, row: usize, out: &mut Vec<u8>) {
        if self.is_vector {
            let start = out.len();
            return self.each(row, |elements, at| {
                out.extend((out.len() > start).then_some(b' '));
                elements.write_text(at, out);
            });
        }
        let array = self.arrays.as_binary::<i64>().value(row);
        if lower_bound(array) == 0 {
            out.extend_from_slice(format!("[0:{}]=", items(array).count() - 1).as_bytes());
        }
        out.push(b'{');
        self.each(row, |elements, at| {
            let start = out.len();
            if elements.is_null(at) {
                return out.extend_from_slice(b"NULL,");
            }
            elements.write_text(at, out);
            let is_special = |&byte: &u8| matches!(byte, b'"' | b'\\' | b'{' | b'}' | b',') || is_space(byte);
            if out.len() == start || out[start..].eq_ignore_ascii_case(b"null") || out[start..].iter().any(is_special) {
                let text = out.split_off(start);
                out.push(b'"');
                for byte in text {
                    out.extend(matches!(byte, b'"' | b'\\').then_some(b'\\'));
                    out.push(byte);
                }
                out.push(b'"');
            }
            out.push(b',');
        });
        out.pop_if(|last| *last == b',');
        out.push(b'}');
    }

    pub fn write_binary(&self, row: usize, out: &mut Vec<u8>) {
        let array = self.arrays.as_binary::<i64>().value(row);
        let (mut items, lower) = (items(array), if self.is_vector { 0 } else { lower_bound(array) });
        let (length, has_null) = (items.clone().count() as u32, items.any(|item| item.is_null()));
        let header = [length.min(1), has_null.into(), oids::oid(self.ty), length, lower as u32];
        header[..if length == 0 { 3 } else { 5 }].iter().for_each(|word| out.extend(word.to_be_bytes()));
        self.each(row, |elements, at| {
            out.extend((-1_i32).to_be_bytes());
            let start = out.len();
            if !elements.is_null(at) {
                elements.write_binary(at, out);
                let bytes = (out.len() - start) as u32;
                out[start - 4..start].copy_from_slice(&bytes.to_be_bytes());
            }
        });
    }
}
