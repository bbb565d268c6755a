//! Finds where statements end without making tokens, so that a long script or INSERT is never all tokens at once.

use crate::limits::{
    BYTES_PER_INSERT_TOKEN, BYTES_PER_QUERY, BYTES_PER_RAW_TOKEN, BYTES_PER_SOURCE_TOKEN, BYTES_PER_TEXT_BYTE,
    BYTES_PER_TOKEN, MAX_PIECE_BYTES, ROWS_PIECE_BYTES,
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

/// Whether `text` is a few short statements that open or undo a transaction or a part of one, and nothing else.
///
/// Drivers send those ahead of a statement and do not wait for their outcome. If one failed, the statement would commit by
/// itself, or the driver would go back to the wrong savepoint.
pub fn controls_transaction(text: &str) -> bool {
    const MOST_BYTES: usize = 1024;
    const MOST_STATEMENTS: usize = 4;
    const WORDS: [&str; 6] = ["begin", "start", "savepoint", "release", "rollback", "abort"];
    let controls = |text: &str| {
        outer_tokens(text).next().is_some_and(|(_, first)| WORDS.iter().any(|word| first.eq_ignore_ascii_case(word)))
    };
    text.len() <= MOST_BYTES && controls(text) && {
        let statements = split(text);
        statements.len() <= MOST_STATEMENTS && statements.iter().all(|statement| controls(statement.whole))
    }
}

/// Whether a statement of `text` opens a transaction, if it is valid.
pub fn has_begin(text: &str) -> bool {
    let begins = |first: &str| ["begin", "start"].iter().any(|word| first.eq_ignore_ascii_case(word));
    let mut before = ";";
    outer_tokens(text).any(|(_, token)| std::mem::replace(&mut before, token) == ";" && begins(token))
}

/// The parts of a CREATE VIEW, which are parsed one at a time. So none is too long when a backup writes the view's
/// name in full, and lists the columns of hundreds of sources.
pub struct ViewText<'a> {
    /// From the start up to the view's name and columns.
    pub head: &'a str,
    /// What stands in the parentheses of SOURCES.
    pub sources: Option<&'a str>,
    /// What follows them, before AS.
    pub clauses: &'a str,
    /// It runs to the end of the text. The blank that a backup puts before it does not count towards its length.
    pub query: &'a str,
}

pub fn view_text(text: &str) -> Option<ViewText<'_>> {
    let mut tokens = outer_tokens(text).take_while(|(_, token)| *token != ";").peekable();
    let mut eat = |word: &str| tokens.next_if(|(_, token)| token.eq_ignore_ascii_case(word)).is_some();
    let creates = eat("create") && eat("or") == eat("replace");
    let is_temporary = creates && ["local", "global", "temp", "temporary"].map(&mut eat).contains(&true);
    if !(creates && (is_temporary || eat("prebuilt") <= eat("materialized")) && eat("view")) {
        return None;
    }
    let (mut is_name, mut head_end, mut listed) = (true, None, None);
    while let Some((at, token)) = tokens.next() {
        if std::mem::replace(&mut is_name, token == ".") {
            continue;
        } else if token.eq_ignore_ascii_case("sources") && head_end.is_none() {
            let ((open, "("), (close, ")")) = (tokens.next()?, tokens.next()?) else { return None };
            (head_end, listed) = (Some(at), Some(open + 1..close));
        } else if token.eq_ignore_ascii_case("written") {
            head_end.get_or_insert(at);
        } else if token.eq_ignore_ascii_case("as") {
            let head = &text[..head_end.unwrap_or(at)];
            let clauses = &text[listed.as_ref().map_or(head.len(), |listed| listed.end + 1)..at];
            let (sources, query) = (listed.map(|listed| &text[listed]), text[at + token.len()..].trim_ascii_start());
            return Some(ViewText { head, sources, clauses, query });
        }
    }
    None
}

/// Cuts a list at its own commas.
pub fn items(list: &str) -> impl Iterator<Item = &str> {
    let ends = outer_tokens(list).filter_map(|(at, token)| (token == ",").then_some(at)).chain([list.len()]);
    ends.scan(0, |start, end| Some(&list[std::mem::replace(start, end + 1)..end]))
}

/// The tokens that are not within parentheses, with their positions. A semicolon ends all parentheses.
fn outer_tokens(text: &str) -> impl Iterator<Item = (usize, &str)> {
    let mut depth = 0usize;
    tokens(text).filter(move |(_, token)| {
        let before = depth;
        depth = match *token {
            "(" => depth + 1,
            ")" => depth.saturating_sub(1),
            ";" => 0,
            _ => depth,
        };
        before.min(depth) == 0
    })
}

fn tokens(text: &str) -> impl Iterator<Item = (usize, &str)> {
    let mut at = 0;
    std::iter::from_fn(move || {
        while let Some(rest) = text.as_bytes().get(at..).filter(|rest| !rest.is_empty()) {
            let (start, blank) = (at, blank_length(rest));
            at += blank.unwrap_or_else(|| token_length(rest)).min(rest.len());
            if blank.is_none() {
                return Some((start, &text[start..at]));
            }
        }
        None
    })
}

/// What follows each ONLY and may be a table's name. No syntax tree has that word.
pub fn names_after_only(text: &str) -> impl Iterator<Item = String> {
    let mut tokens = tokens(text).map(|(_, token)| token).filter(|token| *token != "(").peekable();
    std::iter::from_fn(move || {
        tokens.find(|token| token.eq_ignore_ascii_case("only"))?;
        let mut name = String::from(tokens.next()?);
        while let Some(period) = tokens.next_if_eq(&".") {
            name.extend([period, tokens.next()?]);
        }
        Some(name)
    })
}

/// About the most that parsing, binding and planning `text` take, all copies included.
pub fn memory_needed(text: &str) -> usize {
    let Some(ViewText { head, sources: Some(sources), clauses, query }) = view_text(text) else {
        return memory_of_text(text);
    };
    // One source is parsed at a time, and only its names are kept.
    let longest = items(sources).map(|item| weigh(item).1).max().unwrap_or(0);
    let names = items(sources).map(|item| BYTES_PER_TOKEN + weigh(item).1 * BYTES_PER_SOURCE_TOKEN);
    let kept = sources.len() * BYTES_PER_TEXT_BYTE + names.sum::<usize>();
    kept + raw_bytes(longest) + [head, clauses, query].map(memory_of_text).iter().sum::<usize>()
}

fn memory_of_text(text: &str) -> usize {
    let (bytes, raw_tokens) = weigh(text);
    // The raw tokens are those of one piece, and are gone before its tree is made.
    text.len() * BYTES_PER_TEXT_BYTE + bytes.max(raw_bytes(raw_tokens))
}

fn raw_bytes(raw_tokens: usize) -> usize {
    raw_tokens.min(MAX_PIECE_BYTES) * BYTES_PER_RAW_TOKEN
}

/// The bytes that the tokens of `text` come to, and the number of its raw tokens.
fn weigh(text: &str) -> (usize, usize) {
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
    (bytes, raw_tokens)
}

/// The length of the white space or the comment at the start of `rest`.
pub fn blank_length(rest: &[u8]) -> Option<usize> {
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

pub fn token_length(rest: &[u8]) -> usize {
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

#[test]
fn short_names_in_the_sources_of_a_view_count_for_what_they_take() {
    let source = format!("s.t({}) AS t", ["a"; 1000].join(","));
    let text = format!("CREATE VIEW v SOURCES ({}) AS SELECT 1", vec![source; 100].join(","));
    assert!(memory_needed(&text) > 100_000 * 80);
}
