//! Finds where statements end without making tokens, so that a long script or INSERT is never all tokens at once.

use crate::limits::{
    BYTES_PER_INSERT_TOKEN, BYTES_PER_QUERY, BYTES_PER_RAW_TOKEN, BYTES_PER_TEXT_BYTE, BYTES_PER_TOKEN,
    MAX_PIECE_BYTES, ROWS_PIECE_BYTES,
};

pub struct StatementText<'a> {
    pub whole: &'a str,
    /// `whole`, cut at some of the commas that stand between two lists in parentheses, as between rows of VALUES.
    pub pieces: Vec<&'a str>,
}

/// Whatever is not closed runs to the end of the text, where the tokenizer reports it.
pub fn split(text: &str) -> Vec<StatementText<'_>> {
    let bytes = text.as_bytes();
    let (mut statements, mut pieces) = (Vec::new(), Vec::new());
    let (mut at, mut start, mut piece_start, mut depth) = (0, 0, 0, 0usize);
    // The first byte of the statement's latest token.
    let mut last = None;
    while at <= bytes.len() {
        let byte = bytes.get(at).copied().unwrap_or(b';');
        if let Some(length) = blank_length(&bytes[at..]) {
            at += length;
            continue;
        }
        if byte == b';' {
            if last.take().is_some() {
                pieces.push(&text[piece_start..at]);
                statements
                    .push(StatementText { whole: text[start..at].trim_end(), pieces: std::mem::take(&mut pieces) });
            }
            (at, depth) = (at + 1, 0);
            continue;
        }
        if last.is_none() {
            (start, piece_start) = (at, at);
        }
        match byte {
            b'(' => depth += 1,
            b')' => depth = depth.saturating_sub(1),
            b',' if depth == 0 && last == Some(b')') && at - piece_start > ROWS_PIECE_BYTES => {
                pieces.push(&text[piece_start..at]);
                piece_start = at + 1;
            }
            _ => {}
        }
        last = Some(byte);
        at += token_length(&bytes[at..]);
    }
    statements
}

/// About the most that parsing, binding and planning `text` take, all copies included.
pub fn memory_needed(text: &str) -> usize {
    let (mut rest, mut bytes, mut raw_tokens) = (text.as_bytes(), 0, 0);
    let (mut starts_statement, mut is_insert, mut token_bytes) = (true, false, BYTES_PER_TOKEN);
    while !rest.is_empty() {
        let blank = blank_length(rest);
        let token;
        (token, rest) = rest.split_at(blank.unwrap_or_else(|| token_length(rest)).min(rest.len()));
        raw_tokens += match token {
            [b'\'' | b'"' | b'-' | b'/', ..] => 1,
            _ => 1 + token.iter().filter(|byte| !byte.is_ascii()).count(),
        };
        if blank.is_none() {
            if starts_statement {
                (is_insert, token_bytes) = (token.eq_ignore_ascii_case(b"insert"), BYTES_PER_TOKEN);
            } else if is_insert && token.eq_ignore_ascii_case(b"values") {
                token_bytes = BYTES_PER_INSERT_TOKEN;
            }
            if token.eq_ignore_ascii_case(b"select") || token.eq_ignore_ascii_case(b"values") {
                bytes += BYTES_PER_QUERY;
            }
            (starts_statement, bytes) = (token == b";", bytes + token_bytes);
        }
    }
    // The raw tokens are those of one piece, and are gone before its tree is made.
    text.len() * BYTES_PER_TEXT_BYTE + bytes.max(raw_tokens.min(MAX_PIECE_BYTES) * BYTES_PER_RAW_TOKEN)
}

/// The length of the white space or the comment at the start of `rest`.
fn blank_length(rest: &[u8]) -> Option<usize> {
    match rest {
        [b'-', b'-', ..] => Some(rest.iter().position(|byte| b"\r\n".contains(byte)).unwrap_or(rest.len())),
        [b'/', b'*', ..] => {
            let (mut at, mut depth) = (2, 1);
            while depth > 0 {
                match rest.get(at..at + 2)? {
                    b"/*" => (at, depth) = (at + 2, depth + 1),
                    b"*/" => (at, depth) = (at + 2, depth - 1),
                    _ => at += 1,
                }
            }
            Some(at)
        }
        [byte, ..] if byte.is_ascii_whitespace() => Some(1),
        _ => None,
    }
}

fn token_length(rest: &[u8]) -> usize {
    let is_letter = |byte: &u8| byte.is_ascii_alphanumeric() || *byte == b'_' || !byte.is_ascii();
    let quoted = |mut at: usize, quote: u8, backslashes: bool| loop {
        match rest.get(at) {
            None => return rest.len(),
            Some(b'\\') if backslashes => at += 2,
            Some(&byte) if byte == quote && rest.get(at + 1) == Some(&quote) => at += 2,
            Some(&byte) if byte == quote => return at + 1,
            Some(_) => at += 1,
        }
    };
    match rest {
        [b'e' | b'E', b'\'', ..] => quoted(2, b'\'', true),
        [quote @ (b'\'' | b'"'), ..] => quoted(1, *quote, false),
        // A comment that is never closed.
        [b'/', b'*', ..] => rest.len(),
        [b'$', after @ ..] => {
            let letters = after.iter().take_while(|byte| is_letter(byte)).count();
            if after.get(letters) != Some(&b'$') {
                return 1;
            }
            let (tag, body) = rest.split_at(letters + 2);
            body.windows(tag.len()).position(|window| window == tag).map_or(rest.len(), |end| end + 2 * tag.len())
        }
        [first, ..] if is_letter(first) => rest.iter().take_while(|byte| is_letter(byte) || **byte == b'$').count(),
        _ => 1,
    }
}
