//! LIKE, SIMILAR TO and regular expressions.

use std::{cell::RefCell, rc::Rc, sync::Arc};

use arrow::{
    array::{ArrayRef, AsArray, BooleanArray, Datum, Scalar, StringArray},
    compute::kernels::comparison,
};
use memchr::memmem::Finder;
use model::{Error, Expr, Result, SqlState, Type, Value};
use regex::{Captures, Regex, RegexBuilder};

use super::{Builtin, fallible, kinds::*, text::split};
use crate::run::Call;

/// The most memory for one compiled expression, and again for its cache of states. Every thread keeps one.
const MAX_REGEX_BYTES: usize = 1 << 20;

#[rustfmt::skip]
pub const ALL: &[Builtin] = &[
    Builtin::new("~~ like", &[Type::Text, Type::Text], |call| like(&call.args[0], &call.args[1]))
        .returning(|_| Type::Boolean).failing(like_can_fail),
    Builtin::new("~~*", &[Type::Text, Type::Text], like_in_any_case).returning(|_| Type::Boolean).failing(like_can_fail),
    fallible!("like_escape", (pattern: Text, escape: Text) -> Text, like_escape(pattern, escape_character(escape)?)),
    fallible!("similar_to_escape", (pattern: Text) -> Text, similar_to(pattern, Some('\\'))?),
    fallible!("similar_to_escape", (pattern: Text, escape: Text) -> Text, similar_to(pattern, escape_character(escape)?)?),
    fallible!("~ regexp_like", (text: Text, pattern: Text) -> Bool, regex(pattern, "")?.is_match(text)).failing(regex_can_fail),
    fallible!("~*", (text: Text, pattern: Text) -> Bool, regex(pattern, "i")?.is_match(text)).failing(regex_can_fail),
    fallible!("regexp_like", (text: Text, pattern: Text, flags: Text) -> Bool, regex(pattern, flags)?.is_match(text)),
    fallible!("regexp_count", (text: Text, pattern: Text) -> Int, count(text, &*regex(pattern, "")?)),
    fallible!("regexp_substr", (text: Text, pattern: Text) -> Text, regex(pattern, "")?.find(text).map(|found| found.as_str())),
    fallible!("regexp_substr", (text: Text, pattern: Text, from: Int, nth: Int) -> Text, nth_match(text, pattern, from, nth)?),
    fallible!("substring", (text: Text, pattern: Text) -> Text, first_group(text, pattern)?),
    fallible!("regexp_replace", (text: Text, pattern: Text, new: Text) -> Text, replace(text, pattern, new, "")?),
    fallible!("regexp_replace", (text: Text, pattern: Text, new: Text, flags: Text) -> Text, replace(text, pattern, new, flags)?),
];

fn ends_in_escape(pattern: &str) -> bool {
    pattern.bytes().rev().take_while(|&byte| byte == b'\\').count() % 2 == 1
}

fn like_can_fail(args: &[Expr]) -> bool {
    !matches!(&args[1], Expr::Literal(Value::Text(pattern), _) if !ends_in_escape(pattern))
}

fn like(texts: &ArrayRef, patterns: &ArrayRef) -> Result<ArrayRef> {
    if patterns.as_string::<i32>().iter().flatten().any(ends_in_escape) {
        return Err(Error::new(SqlState::INVALID_ESCAPE, "LIKE pattern must not end with escape character"));
    }
    if let (1, Some(Some(pattern))) = (patterns.len(), patterns.as_string::<i32>().iter().next())
        && !pattern.contains(['_', '\\'])
        && pattern.trim_matches('%').contains('%')
    {
        return Ok(Arc::new(like_parts(texts.as_string(), pattern)));
    }
    let operand = |array: &ArrayRef| -> Box<dyn Datum> {
        if array.len() == 1 { Box::new(Scalar::new(array.clone())) } else { Box::new(array.clone()) }
    };
    Ok(Arc::new(comparison::like(&*operand(texts), &*operand(patterns))?))
}

/// For a pattern of several plain parts with `%` between them. Arrow would compile a regular expression for each batch.
fn like_parts(texts: &StringArray, pattern: &str) -> BooleanArray {
    let parts: Vec<_> = pattern.split('%').collect();
    let [first, ref middle @ .., last] = parts[..] else { unreachable!("it has a %") };
    let finders: Vec<_> = middle.iter().map(Finder::new).collect();
    let after = |rest: usize, finder: &Finder, text: &str| {
        Some(rest + finder.find(&text.as_bytes()[rest..])? + finder.needle().len())
    };
    BooleanArray::from_unary(texts, |text| {
        let inside = text.strip_prefix(first).and_then(|text| text.strip_suffix(last));
        inside.and_then(|inside| finders.iter().try_fold(0, |rest, finder| after(rest, finder, inside))).is_some()
    })
}

/// Arrow's own ILIKE also folds letters beyond ASCII, which the C collation does not.
fn like_in_any_case(call: &Call) -> Result<ArrayRef> {
    let lower = |array: &ArrayRef| -> ArrayRef {
        let (offsets, bytes, nulls) = array.as_string::<i32>().clone().into_parts();
        let (start, end) = (offsets[0], offsets[offsets.len() - 1]);
        let offsets = arrow::buffer::OffsetBuffer::new(offsets.iter().map(|offset| offset - start).collect());
        Arc::new(StringArray::new(offsets, bytes[start as usize..end as usize].to_ascii_lowercase().into(), nulls))
    };
    like(&lower(&call.args[0]), &lower(&call.args[1]))
}

fn escape_character(escape: &str) -> Result<Option<char>> {
    let mut characters = escape.chars();
    match (characters.next(), characters.next()) {
        (only, None) => Ok(only),
        _ => Err(Error::new(SqlState::INVALID_ESCAPE, "invalid escape string")),
    }
}

/// The same pattern with a backslash as its escape.
fn like_escape(pattern: &str, escape: Option<char>) -> String {
    let mut out = String::new();
    let mut characters = pattern.chars();
    while let Some(c) = characters.next() {
        match c {
            _ if Some(c) == escape => out.extend(['\\'].into_iter().chain(characters.next())),
            '\\' => out.push_str("\\\\"),
            _ => out.push(c),
        }
    }
    out
}

fn similar_to(pattern: &str, escape: Option<char>) -> Result<String> {
    let mut out = String::from("^(?:");
    let (mut characters, mut in_brackets) = (pattern.chars(), false);
    while let Some(c) = characters.next() {
        match c {
            _ if Some(c) == escape => match characters.next() {
                Some('"') => return Err(Error::unsupported("a SIMILAR TO pattern with separators")),
                next => out.extend(next.into_iter().flat_map(|next| ['\\', next])),
            },
            '\\' => out.push_str("\\\\"),
            '[' | ']' => {
                in_brackets = c == '[';
                out.push(c);
            }
            _ if in_brackets => out.push(c),
            '%' => out.push_str(".*"),
            '_' => out.push('.'),
            '(' => out.push_str("(?:"),
            '.' | '^' | '$' => out.extend(['\\', c]),
            _ => out.push(c),
        }
    }
    Ok(out + ")$")
}

fn regex_can_fail(args: &[Expr]) -> bool {
    !matches!(&args[1], Expr::Literal(Value::Text(pattern), _) if regex(pattern, "").is_ok())
}

/// A pattern is nearly always the same for a whole batch, so remembering the last one is enough.
fn regex(pattern: &str, flags: &str) -> Result<Rc<Regex>> {
    thread_local!(static LAST: RefCell<Option<(String, String, Rc<Regex>)>> = const { RefCell::new(None) });
    LAST.with_borrow_mut(|last| match last {
        Some((known, known_flags, regex)) if known == pattern && known_flags == flags => Ok(regex.clone()),
        _ => Ok(last.insert((pattern.into(), flags.into(), Rc::new(compile(pattern, flags)?))).2.clone()),
    })
}

fn compile(pattern: &str, flags: &str) -> Result<Regex> {
    let (pattern, mut any_case) = pattern.strip_prefix("(?i)").map_or((pattern, false), |rest| (rest, true));
    let mut by_line = false;
    let inline = any_case;
    for flag in flags.chars() {
        match flag {
            'i' | 'c' => any_case = inline || flag == 'i',
            'n' | 'm' | 's' => by_line = flag != 's',
            'b' | 'e' | 'p' | 'q' | 't' | 'w' | 'x' => {
                return Err(Error::unsupported(format!("the regular expression flag {flag}")));
            }
            _ => return Err(invalid(format!("invalid regular expression option: \"{flag}\""))),
        }
    }
    RegexBuilder::new(&translate(pattern, any_case, by_line)?)
        .dot_matches_new_line(!by_line)
        .multi_line(by_line)
        .size_limit(MAX_REGEX_BYTES)
        .dfa_size_limit(MAX_REGEX_BYTES)
        .build()
        .map_err(|error| {
            invalid_regex(error.to_string().lines().last().unwrap_or_default().trim_start_matches("error: "))
        })
}

fn invalid_regex(why: &str) -> Error {
    Error::new(SqlState::INVALID_REGULAR_EXPRESSION, format!("invalid regular expression: {why}"))
}

/// From PostgreSQL's syntax to the regex crate's. Classes and case are ASCII's, as under the C collation.
fn translate(pattern: &str, any_case: bool, by_line: bool) -> Result<String> {
    let mut out = String::from(if any_case { "(?i)" } else { "" });
    let mut rest = pattern;
    // Where the open bracket's members begin: a `]` right there is one of them.
    let mut brackets: Option<usize> = None;
    while let Some(c) = rest.chars().next() {
        rest = &rest[c.len_utf8()..];
        if brackets.is_none() {
            check_quantifier(c, rest)?;
        }
        match (c, brackets) {
            // Unlike the library, PostgreSQL takes every digit that follows.
            ('\\', _) if let Some(after) = rest.strip_prefix('x') => {
                rest = after.trim_start_matches(|next: char| next.is_ascii_hexdigit());
                out.extend(["\\x{", &after[..after.len() - rest.len()], "}"]);
            }
            ('[', None) if rest.starts_with("[:<:]]") || rest.starts_with("[:>:]]") => {
                out.push_str(&translate_escape(if rest.starts_with("[:<") { 'm' } else { 'M' })?);
                rest = &rest["[:<:]]".len()..];
            }
            ('[', Some(_)) if rest.starts_with(['.', '=']) => {
                return Err(Error::unsupported("a collating element in a regular expression"));
            }
            // The library would subtract one set from another.
            ('-', Some(_)) if rest.starts_with('-') => {
                return Err(Error::unsupported("a range from or to a hyphen in a regular expression"));
            }
            ('\\', _) => {
                let escaped = rest.chars().next().ok_or_else(|| invalid_regex("invalid escape \\ sequence"))?;
                rest = &rest[escaped.len_utf8()..];
                out.push_str(&translate_escape(escaped)?);
            }
            ('[', None) => {
                let negated = rest.starts_with('^');
                rest = &rest[usize::from(negated)..];
                out.push_str(if negated { "[^" } else { "[" });
                out.push_str(if negated && by_line { "\\n" } else { "" });
                brackets = Some(out.len());
            }
            ('[', Some(_)) if let Some(end) = rest.find(":]").filter(|_| rest.starts_with(':')) => {
                out.extend(["[", &rest[..end + 2]]);
                rest = &rest[end + 2..];
            }
            (']', Some(start)) if out.len() > start => {
                brackets = None;
                out.push(c);
            }
            ('[' | ']' | '&' | '~', Some(_)) => out.extend(['\\', c]),
            ('{', None) if !rest.starts_with(|next: char| next.is_ascii_digit()) => out.push_str("\\{"),
            ('(', None) if rest.starts_with('?') && !rest.starts_with("?:") => {
                return Err(Error::unsupported("a regular expression with lookaround or embedded options"));
            }
            (_, None) if any_case && !c.is_ascii() => out.push_str(&format!("(?-i:{c})")),
            _ => out.push(c),
        }
    }
    Ok(out)
}

/// Refuses what the library allows and PostgreSQL does not: a quantifier on a quantifier, and a count above 255.
fn check_quantifier(c: char, after: &str) -> Result<()> {
    let is_bound = |text: &str| text.starts_with(|first: char| first.is_ascii_digit());
    let after = match c {
        '*' | '+' | '?' => after,
        '{' if is_bound(after) => {
            let rest = after.trim_start_matches(|next: char| next.is_ascii_digit() || next == ',');
            if after[..after.len() - rest.len()].split_terminator(',').any(|count| count.parse::<u8>().is_err()) {
                return Err(invalid_regex("invalid repetition count(s)"));
            }
            rest.strip_prefix('}').ok_or_else(|| invalid_regex("braces {} not balanced"))?
        }
        _ => return Ok(()),
    };
    let after = after.strip_prefix('?').unwrap_or(after);
    if after.starts_with(['*', '+', '?']) || after.strip_prefix('{').is_some_and(is_bound) {
        return Err(invalid_regex("quantifier operand invalid"));
    }
    Ok(())
}

fn translate_escape(c: char) -> Result<String> {
    Ok(match c {
        'd' => "[0-9]".into(),
        'D' => "[^0-9]".into(),
        's' => "[[:space:]]".into(),
        'S' => "[^[:space:]]".into(),
        'w' => "[[:word:]]".into(),
        'W' => "[^[:word:]]".into(),
        'm' => "(?-u:\\b{start})".into(),
        'M' => "(?-u:\\b{end})".into(),
        'y' => "(?-u:\\b)".into(),
        'Y' => "(?-u:\\B)".into(),
        'b' => "\\x08".into(),
        'B' => "\\\\".into(),
        'Z' => "\\z".into(),
        'A' | 'a' | 'f' | 'n' | 'r' | 't' | 'v' | 'u' | 'U' => format!("\\{c}"),
        '0'..='9' | 'c' | 'e' => return Err(Error::unsupported(format!("\\{c} in a regular expression"))),
        _ if c.is_ascii_alphabetic() => return Err(invalid_regex("invalid escape \\ sequence")),
        _ => regex::escape(&c.to_string()),
    })
}

/// The first parenthesized group if the pattern has one, and else the whole match.
fn first_group<'a>(text: &'a str, pattern: &str) -> Result<Option<&'a str>> {
    let groups = regex(pattern, "")?.captures(text);
    Ok(groups.and_then(|groups| groups.get(usize::from(groups.len() > 1))).map(|found| found.as_str()))
}

fn count(text: &str, regex: &Regex) -> i32 {
    let next = |at: usize| text.get(at..).and_then(|_| regex.find_at(text, at));
    std::iter::successors(next(0), |&found| next(after(text, found))).count() as i32
}

fn nth_match<'a>(text: &'a str, pattern: &str, from: i32, nth: i32) -> Result<Option<&'a str>> {
    if from < 1 || nth < 1 {
        return Err(invalid("the start and the number of a match must be positive"));
    }
    let regex = regex(pattern, "")?;
    let mut at = split(text, i64::from(from) - 1).0.len();
    if at == text.len() && text.chars().count() + 1 < from as usize {
        return Ok(None);
    }
    for remaining in (0..nth).rev() {
        let Some(found) = text.get(at..).and_then(|_| regex.find_at(text, at)) else { break };
        if remaining == 0 {
            return Ok(Some(found.as_str()));
        }
        at = after(text, found);
    }
    Ok(None)
}

/// Where to search next. Unlike the regex crate, PostgreSQL allows an empty match right after another match.
fn after(text: &str, found: regex::Match) -> usize {
    found.end() + if found.is_empty() { text[found.end()..].chars().next().map_or(1, char::len_utf8) } else { 0 }
}

fn replace(text: &str, pattern: &str, new: &str, flags: &str) -> Result<String> {
    let regex = regex(pattern, &flags.replace('g', ""))?;
    let (mut out, mut copied, mut at) = (String::new(), 0, 0);
    while let Some(groups) = text.get(at..).and_then(|_| regex.captures_at(text, at)) {
        let found = groups.get_match();
        out.push_str(&text[copied..found.start()]);
        expand(new, &groups, &mut out)?;
        (copied, at) = (found.end(), after(text, found));
        if !flags.contains('g') {
            break;
        }
    }
    Ok(out + &text[copied..])
}

fn expand(mut template: &str, groups: &Captures, out: &mut String) -> Result<()> {
    let group = |at: u8| groups.get(at.into()).map_or("", |found| found.as_str());
    while let Some((before, rest)) = template.split_once('\\') {
        let (piece, used) = match rest.as_bytes().first() {
            Some(digit @ b'1'..=b'9') => (group(digit - b'0'), 1),
            Some(b'&') => (group(0), 1),
            next => ("\\", usize::from(next == Some(&b'\\'))),
        };
        out.extend([before, piece]);
        within_limit(out.len())?;
        template = &rest[used..];
    }
    out.push_str(template);
    within_limit(out.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn like_by_parts_agrees_with_arrow_on_all_short_texts_and_patterns() {
        let words = |letters: [&'static str; 3], most: usize| {
            let longer = move |words: &Vec<String>| {
                Some(words.iter().flat_map(|word| letters.map(|letter| format!("{word}{letter}"))).collect())
            };
            std::iter::successors(Some(vec![String::new()]), longer).take(most + 1).flatten()
        };
        let texts: StringArray = words(["a", "é", "\n"], 4).map(Some).chain([None]).collect();
        for pattern in words(["a", "é", "%"], 5).filter(|pattern| pattern.contains('%')) {
            let expected = comparison::like(&texts, &StringArray::new_scalar(&pattern)).unwrap();
            assert_eq!(like_parts(&texts, &pattern), expected, "{pattern}");
        }
    }
}
