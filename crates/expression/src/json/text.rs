//! Finding one's way in a `json`, whose text is known to be valid.

use std::borrow::Cow;

use model::Result;

use super::{Node, Shape, parse::unescape};
use crate::array::Draft;

/// Exactly one value, with no space around it.
#[derive(Clone, Copy)]
pub struct Written<'a>(pub &'a str);

impl<'a> Written<'a> {
    pub fn new(document: &'a str) -> Self {
        Self(document.trim_ascii())
    }
}

impl<'a> Node<'a> for Written<'a> {
    fn shape(self) -> Shape {
        match self.0.as_bytes().first() {
            Some(b'n') | None => Shape::Null,
            Some(b'"') => Shape::String,
            Some(b't' | b'f') => Shape::Boolean,
            Some(b'[') => Shape::Array,
            Some(b'{') => Shape::Object,
            _ => Shape::Number,
        }
    }

    fn children(self) -> impl Iterator<Item = Self> {
        let mut rest = if self.shape().is_scalar() { "" } else { &self.0[1..self.0.len() - 1] };
        std::iter::from_fn(move || {
            let child;
            rest = &rest[rest.bytes().position(|byte| !is_between_values(byte))?..];
            (child, rest) = rest.split_at(value_length(rest.as_bytes()));
            Some(Self(child))
        })
    }

    fn text(self) -> Result<Option<Cow<'a, str>>> {
        Ok(match self.shape() {
            Shape::Null => None,
            Shape::String if self.0.bytes().any(|byte| byte == b'\\') => Some(unescape(self.0)?.into()),
            Shape::String => Some(self.0[1..self.0.len() - 1].into()),
            _ => Some(self.0.into()),
        })
    }

    /// Of a key that comes twice, the last counts.
    fn field(self, key: &str) -> Result<Option<Self>> {
        self.pairs().try_fold(None, |found, (own, value)| {
            Ok(if own.text()?.is_some_and(|own| own == key) { Some(value) } else { found })
        })
    }

    /// A path may lead through any value of a key that comes twice, and the last that it reaches counts.
    fn follow(self, path: &[u8]) -> Result<Option<Self>> {
        let mut reached = vec![self];
        for step in crate::array::items(path) {
            let Some(step) = step.text() else { return Ok(None) };
            for node in std::mem::take(&mut reached) {
                reached.extend(super::index(step).and_then(|index| node.element(index)));
                for (key, value) in node.pairs() {
                    reached.extend(key.text()?.is_some_and(|key| key == step).then_some(value));
                }
            }
            memory::check()?;
        }
        Ok(reached.pop())
    }

    fn push_to(self, out: &mut Draft, _: &mut Vec<u8>) {
        out.push_text(Some(self.0));
    }
}

fn is_between_values(byte: u8) -> bool {
    matches!(byte, b',' | b':' | ..=b' ')
}

/// Of the value with which `text` starts.
fn value_length(text: &[u8]) -> usize {
    let (mut at, mut depth) = (0, 0_usize);
    while let Some(&byte) = text.get(at) {
        match byte {
            b'"' => {
                at += 1;
                while text[at] != b'"' {
                    at += 1 + usize::from(text[at] == b'\\');
                }
            }
            b'[' | b'{' => depth += 1,
            b']' | b'}' => depth -= 1,
            _ if depth == 0 && is_between_values(byte) => break,
            _ => {}
        }
        at += 1;
    }
    at
}
