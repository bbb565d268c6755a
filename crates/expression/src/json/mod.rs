//! `json`, which is text, and `jsonb`, which is bytes that sort as PostgreSQL's do. Both are read as `Node`s.

pub mod binary;
pub mod change;
mod parse;
pub mod text;
pub mod write;

use std::borrow::Cow;

use model::{Error, Result, SqlState};
pub use parse::{Parser, validate};

use crate::array::Draft;

/// In PostgreSQL's binary format, a `jsonb` is this byte and then its text.
pub const FORMAT_VERSION: u8 = 1;

/// What recurses over a document goes no deeper, and takes a few hundred kilobytes of stack at most.
const MAX_DEPTH: usize = 1000;

#[derive(Clone, Copy, PartialEq)]
pub enum Shape {
    Null,
    String,
    Number,
    Boolean,
    Array,
    Object,
}

impl Shape {
    pub fn name(self) -> &'static str {
        ["null", "string", "number", "boolean", "array", "object"][self as usize]
    }

    pub fn is_scalar(self) -> bool {
        !matches!(self, Self::Array | Self::Object)
    }
}

/// A document, or a value within one.
pub trait Node<'a>: Copy {
    fn shape(self) -> Shape;

    /// An array's elements, or an object's keys and values in turn. A scalar has none.
    fn children(self) -> impl Iterator<Item = Self>;

    /// A string without its quotes, nothing for a null, and any other value as it prints.
    fn text(self) -> Result<Option<Cow<'a, str>>>;

    /// The value of an object's key.
    fn field(self, key: &str) -> Result<Option<Self>>;

    /// Adds it to an array of its own type.
    fn push_to(self, out: &mut Draft, scratch: &mut Vec<u8>);

    fn length(self) -> usize {
        self.children().count()
    }

    /// None unless it is an object.
    fn pairs(self) -> impl Iterator<Item = (Self, Self)> {
        let (mut children, is_object) = (self.children(), self.shape() == Shape::Object);
        std::iter::from_fn(move || if is_object { children.next().zip(children.next()) } else { None })
    }

    /// An array's element. A negative index counts from the end.
    fn element(self, index: i32) -> Option<Self> {
        let at = if index < 0 { self.length().checked_sub(index.unsigned_abs() as usize)? } else { index as usize };
        if self.shape() == Shape::Array { self.children().nth(at) } else { None }
    }

    /// `path` is an array of texts.
    fn follow(mut self, path: &[u8]) -> Result<Option<Self>> {
        for step in crate::array::items(path) {
            let next = match step.text() {
                Some(key) if self.shape() == Shape::Object => self.field(key)?,
                step => step.and_then(index).and_then(|index| self.element(index)),
            };
            let Some(next) = next else { return Ok(None) };
            self = next;
            memory::check()?;
        }
        Ok(Some(self))
    }
}

/// A step of a path as the index of an element.
fn index(step: &str) -> Option<i32> {
    step.trim_ascii_start().parse().ok()
}

fn deeper(depth: usize) -> Result<usize> {
    if depth < MAX_DEPTH {
        return Ok(depth + 1);
    }
    Err(Error::new(SqlState::STATEMENT_TOO_COMPLEX, format!("JSON is nested more than {MAX_DEPTH} levels deep")))
}
