//! From the tokenizer's lines and columns to positions in the text.

use sqlparser::tokenizer::{Location, Span};

/// It goes on from its last answer, so places that are asked for in order cost one pass over the text.
pub struct Offsets<'a> {
    pub text: &'a str,
    location: Location,
    offset: usize,
}

impl<'a> Offsets<'a> {
    pub fn new(text: &'a str) -> Self {
        Self { text, location: Location::new(1, 1), offset: 0 }
    }

    /// In bytes.
    pub fn of(&mut self, wanted: Location) -> usize {
        if wanted < self.location {
            *self = Self::new(self.text);
        }
        while let Some(letter) = self.text[self.offset..].chars().next().filter(|_| self.location < wanted) {
            let Location { line, column } = self.location;
            self.location = if letter == '\n' { Location::new(line + 1, 1) } else { Location::new(line, column + 1) };
            self.offset += letter.len_utf8();
        }
        self.offset
    }
}

/// `text` with other words at these places, which are in order and do not overlap.
pub fn respelled(text: &str, respellings: impl IntoIterator<Item = (Span, String)>) -> String {
    let (mut offsets, mut result, mut copied) = (Offsets::new(text), String::new(), 0);
    for (span, new) in respellings {
        result.extend([&text[copied..offsets.of(span.start)], &new]);
        copied = offsets.of(span.end);
    }
    result + &text[copied..]
}
