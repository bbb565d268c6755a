//! SQL's values as JSON text.

use arrow::array::ArrayRef;
use model::{Result, Type};

use super::{Node, Shape, deeper};
use crate::{ColumnWriter, TimeZone};

/// Writes a column's values as `to_json` does. One of a single value has it in every row.
pub struct JsonWriter {
    writer: ColumnWriter,
    ty: Type,
    last_row: usize,
}

impl JsonWriter {
    pub fn new(column: &ArrayRef, ty: Type, zone: TimeZone) -> Self {
        Self {
            writer: ColumnWriter::new(column, ty, zone),
            ty: ty.scalar().unmodified(),
            last_row: column.len().saturating_sub(1),
        }
    }

    pub fn is_null(&self, row: usize) -> bool {
        self.writer.is_null(row.min(self.last_row))
    }

    #[inline]
    pub fn write(&self, row: usize, out: &mut Vec<u8>) {
        self.write_with(row, [b",", b","], out);
    }

    /// An array's elements come after the first separator, or after the second if they are NULL.
    #[inline]
    pub fn write_with(&self, row: usize, separators: [&[u8]; 2], out: &mut Vec<u8>) {
        let row = row.min(self.last_row);
        let Some(arrays) = self.writer.arrays().filter(|_| !self.writer.is_null(row)) else {
            return write_scalar(&self.writer, row, self.ty, out);
        };
        out.push(b'[');
        let start = out.len();
        arrays.each(row, |elements, at| {
            if out.len() > start {
                out.extend_from_slice(separators[usize::from(elements.is_null(at))]);
            }
            write_scalar(elements, at, self.ty, out);
        });
        out.push(b']');
    }

    /// As the key of an object, which is a string whatever its type.
    pub fn write_key(&self, row: usize, out: &mut Vec<u8>) {
        let start = out.len();
        self.write(row, out);
        if out[start] != b'"' {
            out.insert(start, b'"');
            out.push(b'"');
        }
    }
}

fn write_scalar(writer: &ColumnWriter, row: usize, ty: Type, out: &mut Vec<u8>) {
    use Type::*;
    if writer.is_null(row) {
        return out.extend_from_slice(b"null");
    }
    if matches!(ty, SmallInt | Integer | BigInt | LongNumeric | Json | Jsonb) {
        return writer.write_text(row, out);
    }
    let quote = out.len();
    out.push(b'"');
    writer.write_text(row, out);
    match ty {
        Boolean => {
            let word: &[u8] = if out.ends_with(b"t") { b"true" } else { b"false" };
            out.truncate(quote);
            return out.extend_from_slice(word);
        }
        Real | Double if out.last().is_some_and(u8::is_ascii_digit) => {
            out.remove(quote);
            return;
        }
        Timestamp | TimestampTz if !out.ends_with(b"infinity") => {
            let time = quote + memchr::memchr(b' ', &out[quote..]).expect("a space follows the date");
            out[time] = b'T';
            let end = out.len() - if out.ends_with(b" BC") { 3 } else { 0 };
            if matches!(out[end - 3], b'+' | b'-') {
                out.splice(end..end, *b":00");
            }
        }
        _ if out[quote + 1..].iter().any(needs_escape) => {
            let text = out.split_off(quote + 1);
            out.pop();
            return write_string(&text, out);
        }
        _ => {}
    }
    out.push(b'"');
}

#[inline]
fn needs_escape(byte: &u8) -> bool {
    matches!(byte, b'"' | b'\\' | ..b' ')
}

pub fn write_string(mut text: &[u8], out: &mut Vec<u8>) {
    out.push(b'"');
    while let Some(at) = text.iter().position(needs_escape) {
        out.extend_from_slice(&text[..at]);
        match b"\"\\\x08\x0c\n\r\t".iter().position(|&known| known == text[at]) {
            Some(which) => out.extend([b'\\', b"\"\\bfnrt"[which]]),
            None => {
                out.extend_from_slice(b"\\u00");
                crate::formats::write_hex(&text[at..=at], out);
            }
        }
        text = &text[at + 1..];
    }
    out.extend_from_slice(text);
    out.push(b'"');
}

/// Writes a document without spaces, and without the fields that are null.
pub fn write_without_nulls<'a>(node: impl Node<'a>, depth: usize, out: &mut Vec<u8>) -> Result<()> {
    let [opener, closer] = match node.shape() {
        Shape::Array => *b"[]",
        Shape::Object => *b"{}",
        Shape::String => return node.text().map(|text| write_string(text.unwrap_or_default().as_bytes(), out)),
        _ => return node.text().map(|text| out.extend_from_slice(text.as_deref().unwrap_or("null").as_bytes())),
    };
    memory::check()?;
    out.push(opener);
    let mut children = node.children();
    while let Some(mut child) = children.next() {
        if let Some(value) = (opener == b'{').then(|| children.next()).flatten() {
            if value.shape() == Shape::Null {
                continue;
            }
            write_without_nulls(std::mem::replace(&mut child, value), depth, out)?;
            out.push(b':');
        }
        write_without_nulls(child, deeper(depth)?, out)?;
        out.push(b',');
    }
    out.pop_if(|last| *last == b',');
    out.push(closer);
    Ok(())
}
