//! The bytes beyond ASCII in an escape string, as in `E'\xc3\xa9'`, which `sqlparser` does not read.

use std::borrow::Cow;

use model::{Error, Result, SqlState};

use super::split::{blank_length, token_length};

/// The same statement, with those bytes in place of their escapes.
pub fn with_bytes_decoded(text: &str) -> Result<Cow<'_, str>> {
    if !text.contains('\\') {
        return Ok(text.into());
    }
    let (bytes, mut decoded, mut copied, mut at) = (text.as_bytes(), Vec::new(), 0, 0);
    while at < bytes.len() {
        let rest = &bytes[at..];
        let end = at + blank_length(rest).unwrap_or_else(|| token_length(rest)).min(rest.len());
        while matches!(rest, [b'e' | b'E', b'\'', ..]) && at < end {
            if let Some(byte) = high_byte(&bytes[at..end]) {
                decoded.extend(&bytes[copied..at]);
                decoded.push(byte);
                copied = at + ESCAPE_BYTES;
            }
            at += if bytes[at] == b'\\' { 2 } else { 1 };
        }
        at = end;
    }
    if copied == 0 {
        return Ok(text.into());
    }
    decoded.extend(&bytes[copied..]);
    let invalid = |_| Error::new(SqlState::INVALID_ENCODING, "invalid byte sequence for encoding \"UTF8\"");
    String::from_utf8(decoded).map(Cow::Owned).map_err(invalid)
}

/// Both `\xc3` and `\303`. A shorter escape stands for ASCII.
const ESCAPE_BYTES: usize = 4;

fn high_byte(rest: &[u8]) -> Option<u8> {
    let (digits, radix) = match rest.get(..ESCAPE_BYTES)? {
        [b'\\', b'x', digits @ ..] => (digits, 16),
        [b'\\', digits @ ..] => (digits, 8),
        _ => return None,
    };
    let number =
        digits.iter().try_fold(0, |number, &digit| Some(number * radix + char::from(digit).to_digit(radix)?))?;
    // As in PostgreSQL, the ninth bit of three octal digits is dropped.
    Some(number as u8).filter(|byte| !byte.is_ascii())
}
