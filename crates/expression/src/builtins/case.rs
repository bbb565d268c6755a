//! `lower`, `upper` and `initcap`. Each has a form for `COLLATE "C"`, under which only ASCII letters have a case.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, StringArray},
    buffer::OffsetBuffer,
};
use model::{Result, Type};

use super::{Builtin, kinds::*, total};
use crate::unicode;

#[rustfmt::skip]
pub const ALL: &[Builtin] = &[
    of_texts("lower", |call| lower(&call.args[0])),
    of_texts("upper", |call| recased(&call.args[0], <[u8]>::to_ascii_uppercase, unicode::upper)),
    total!("initcap", (text: Text) -> Text, initcap(text, false)),
    total!("lower_in_c", (text: Text) -> Text, text.to_ascii_lowercase()),
    total!("upper_in_c", (text: Text) -> Text, text.to_ascii_uppercase()),
    total!("initcap_in_c", (text: Text) -> Text, initcap(text, true)),
];

const fn of_texts(name: &'static str, kernel: fn(&crate::run::Call) -> Result<ArrayRef>) -> Builtin {
    Builtin::new(name, &[Type::Text], kernel).returning(|_| Type::Text)
}

pub fn lower(texts: &ArrayRef) -> Result<ArrayRef> {
    recased(texts, <[u8]>::to_ascii_lowercase, unicode::lower)
}

fn recased(texts: &ArrayRef, ascii: impl Fn(&[u8]) -> Vec<u8>, case: impl Fn(char) -> char) -> Result<ArrayRef> {
    let texts = texts.as_string::<i32>();
    let (start, end) = (texts.value_offsets()[0], texts.value_offsets()[texts.len()]);
    let mut offsets: Vec<_> = texts.value_offsets().iter().map(|offset| offset - start).collect();
    let mut bytes = ascii(&texts.value_data()[start as usize..end as usize]);
    if !bytes.is_ascii() {
        // Another case may have another length, so the values move.
        let (mut out, mut from) = (String::with_capacity(bytes.len()), 0);
        let all = str::from_utf8(&bytes).map_err(model::Error::internal)?;
        for offset in &mut offsets[1..] {
            match &all[std::mem::replace(&mut from, *offset as usize)..*offset as usize] {
                text if text.is_ascii() => out.push_str(text),
                text => out.extend(text.chars().map(&case)),
            }
            *offset = out.len() as i32;
        }
        bytes = out.into_bytes();
    }
    Ok(Arc::new(StringArray::new(OffsetBuffer::new(offsets.into()), bytes.into(), texts.nulls().cloned())))
}

#[inline]
fn initcap(text: &str, only_ascii: bool) -> String {
    let (mut out, mut in_word) = (String::with_capacity(text.len()), false);
    for c in text.chars() {
        let is_letter = (c.is_ascii() || !only_ascii) && unicode::is_alphanumeric(c);
        out.push(match (is_letter, std::mem::replace(&mut in_word, is_letter)) {
            (false, _) => c,
            (true, true) => unicode::lower(c),
            (true, false) => unicode::upper(c),
        });
    }
    out
}
