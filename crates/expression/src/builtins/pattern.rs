//! SIMILAR TO and regular expressions, and the list of all functions that take patterns.

use std::{cell::RefCell, ops::Range};

use model::{Error, Expr, Result, SqlState, Type, Value};
use regex_syntax::{
    ast::{Ast, ClassAsciiKind, ClassSet, ClassSetItem},
    hir::{ClassUnicode, ClassUnicodeRange},
};

use super::{
    Builtin, fallible,
    kinds::*,
    like::{self, like, like_in_any_case},
    lookaround::OPENINGS,
    matcher::{parse, too_complex},
    regex::Regex,
    text::split,
};
use crate::unicode;

#[rustfmt::skip]
pub const ALL: &[Builtin] = &[
    Builtin::new("~~ like", &[Type::Text, Type::Text], like).returning(|_| Type::Boolean).failing(like::can_fail),
    Builtin::new("~~*", &[Type::Text, Type::Text], like_in_any_case).returning(|_| Type::Boolean).failing(like::can_fail),
    fallible!("like_escape", (pattern: Text, escape: Text) -> Text, like_escape(pattern, escape_character(escape)?)),
    fallible!("similar_to_escape", (pattern: Text) -> Text, similar_to(pattern, Some('\\'))?),
    fallible!("similar_to_escape", (pattern: Text, escape: Text) -> Text, similar_to(pattern, escape_character(escape)?)?),
    fallible!("~ regexp_like", [regex] (text: Text, pattern: Text) -> Bool, regex.get(pattern, "")?.is_match(text)?)
        .failing(regex_can_fail),
    fallible!("~*", [regex] (text: Text, pattern: Text) -> Bool, regex.get(pattern, "i")?.is_match(text)?)
        .failing(regex_can_fail),
    fallible!("regexp_like", [regex] (text: Text, pattern: Text, flags: Text) -> Bool, regex.get(pattern, flags)?.is_match(text)?),
    fallible!("regexp_count", [regex] (text: Text, pattern: Text) -> Int, count(text, regex.get(pattern, "")?)?),
    fallible!("regexp_substr", [regex] (text: Text, pattern: Text) -> Text, nth_match(text, regex.get(pattern, "")?, 1, 1)?),
    fallible!("regexp_substr", [regex] (text: Text, pattern: Text, from: Int, nth: Int) -> Text,
        nth_match(text, regex.get(pattern, "")?, from, nth)?),
    fallible!("substring", [regex] (text: Text, pattern: Text) -> Text, first_group(text, regex.get(pattern, "")?)?),
    fallible!("regexp_replace", [regex] (text: Text, pattern: Text, new: Text) -> Text,
        replace(text, regex.get(pattern, "")?, new, false)?),
    fallible!("regexp_replace", [regex] (text: Text, pattern: Text, new: Text, flags: Text) -> Text,
        replace(text, regex.get(pattern, &flags.replace('g', ""))?, new, flags.contains('g'))?),
];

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
    // Brackets nest, as in `[[:alpha:]%]`, and `members` is where those of the outermost begin.
    let (mut characters, mut depth, mut members) = (pattern.chars(), 0, 0);
    while let Some(c) = characters.next() {
        match c {
            _ if Some(c) == escape => match characters.next() {
                Some('"') => return Err(Error::unsupported("a SIMILAR TO pattern with separators")),
                next => out.extend(next.into_iter().flat_map(|next| ['\\', next])),
            },
            '\\' => out.push_str("\\\\"),
            '[' if depth == 0 => {
                out.push(c);
                (depth, members) = (1, out.len());
            }
            _ if depth > 0 => {
                match c {
                    '[' => depth += 1,
                    // As the first member, it closes nothing.
                    ']' if !matches!(&out[members..], "" | "^") => depth -= 1,
                    _ => {}
                }
                out.push(c);
            }
            '%' => out.push_str(".*"),
            '_' => out.push('.'),
            '(' => out.push_str("(?:"),
            '.' | '^' | '$' => out.extend(['\\', c]),
            _ => out.push(c),
        }
    }
    Ok(out + ")$")
}

/// The planner asks about the same pattern many times, so the last valid one is remembered.
fn regex_can_fail(args: &[Expr]) -> bool {
    thread_local!(static VALID: RefCell<String> = const { RefCell::new(String::new()) });
    let Expr::Literal(Value::Text(pattern), _) = &args[1] else { return true };
    let is_valid = VALID.with_borrow(|valid| valid == pattern) || Regex::new(pattern, "").is_ok();
    if is_valid {
        VALID.with_borrow_mut(|valid| valid.clone_from(pattern));
    }
    !is_valid
}

/// What binding puts before a pattern under `COLLATE "C"`.
pub const IN_C_LOCALE: &str = "(?C)";

#[derive(Clone, Copy)]
pub struct Options {
    pub any_case: bool,
    /// Whether a newline ends a line.
    pub by_line: bool,
    /// Whether no other character has a case or a class.
    pub only_ascii: bool,
}

impl Options {
    /// What a character of the pattern matches. As in PostgreSQL, `ǅ` matches its two other cases and not itself.
    fn cases(self, c: char) -> [char; 2] {
        if self.any_case && (c.is_ascii() || !self.only_ascii) {
            [unicode::lower(c), unicode::upper(c)]
        } else {
            [c, c]
        }
    }
}

/// Gives the pattern without the options that it starts with.
pub fn read_flags<'a>(pattern: &'a str, flags: &str) -> Result<(&'a str, Options)> {
    let (pattern, only_ascii) = pattern.strip_prefix(IN_C_LOCALE).map_or((pattern, false), |rest| (rest, true));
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
    Ok((pattern, Options { any_case, by_line, only_ascii }))
}

pub fn invalid_regex(why: &str) -> Error {
    Error::new(SqlState::INVALID_REGULAR_EXPRESSION, format!("invalid regular expression: {why}"))
}

pub fn has_lookaround(pattern: &str) -> bool {
    let options = Options { any_case: false, by_line: false, only_ascii: false };
    pattern.contains("(?")
        && translate(pattern, options, crate::value_limit_bytes())
            .is_ok_and(|translated| OPENINGS.iter().any(|(_, opening)| translated.contains(opening)))
}

/// From PostgreSQL's syntax to the regex crate's. Its classes are ASCII's, until `alphabet` extends them.
/// The library would ignore case by other rules, under which `s` matches `ſ`, so both cases of each letter are written out.
pub fn translate(pattern: &str, options: Options, most_bytes: usize) -> Result<String> {
    let Options { any_case, by_line, .. } = options;
    let (mut out, mut rest) = (String::new(), pattern);
    // Where the open bracket's members begin: a `]` right there is one of them.
    let mut brackets: Option<usize> = None;
    // For each open group, whether it is a lookaround, and whether it is one or lies inside one.
    let mut groups: Vec<(bool, bool)> = Vec::new();
    while let Some(c) = rest.chars().next() {
        rest = &rest[c.len_utf8()..];
        if brackets.is_none() {
            memory::check()?;
            check_quantifier(c, rest)?;
            // PostgreSQL 15 may forget whether that quantifier is greedy, against its own manual.
            if c == ')' && (rest.starts_with("{1,1})") || rest.starts_with("{1,1}?)")) {
                return Err(Error::unsupported("{1,1} on a group that ends another, in a regular expression,"));
            }
        }
        match (c, brackets) {
            ('\\', _) if rest.starts_with(['x', 'u', 'U']) => match character_code(&mut rest)? {
                code if brackets.is_none() && options.cases(code) != [code; 2] => {
                    push_cases(options.cases(code), &mut out)
                }
                code => out.push_str(&format!("\\x{{{:x}}}", u32::from(code))),
            },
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
                out.push_str(if negated && by_line { "[\\n]" } else { "" });
                brackets = Some(out.len());
            }
            ('[', Some(_)) if let Some(end) = rest.starts_with(':').then(|| rest.find(":]")).flatten() => {
                out.extend(["[", &rest[..end + 2]]);
                rest = &rest[end + 2..];
            }
            (']', Some(start)) if out.len() > start => {
                brackets = None;
                if any_case {
                    let members = out.split_off(start);
                    push_with_other_cases(&members, options, &mut out);
                    if out.len() > most_bytes {
                        return Err(too_complex());
                    }
                }
                out.push(c);
            }
            ('[' | ']' | '^' | ':' | '&' | '~', Some(_)) => out.extend(['\\', c]),
            ('{', None) if !rest.starts_with(|next: char| next.is_ascii_digit()) => out.push_str("\\{"),
            ('(', None) if let Some((written, opening)) = OPENINGS.iter().find(|it| rest.starts_with(it.0)) => {
                rest = &rest[written.len()..];
                out.push_str(opening);
                groups.push((true, true));
            }
            ('(', None) if rest.starts_with('?') && !rest.starts_with("?:") => {
                return Err(Error::unsupported("a regular expression with embedded options"));
            }
            ('(', None) => {
                // No group within a lookaround captures.
                let is_within = groups.last().is_some_and(|group| group.1);
                out.push_str(if is_within && !rest.starts_with('?') { "(?:" } else { "(" });
                groups.push((false, is_within));
            }
            (')', None) => {
                if groups.pop().is_some_and(|group| group.0) && starts_quantifier(rest) {
                    return Err(invalid_regex("quantifier operand invalid"));
                }
                out.push(c);
            }
            (_, None) if options.cases(c) != [c; 2] => push_cases(options.cases(c), &mut out),
            _ => out.push(c),
        }
    }
    Ok(out)
}

fn push_cases([lower, upper]: [char; 2], out: &mut String) {
    out.extend(['[', lower, upper, ']']);
}

/// The members of a bracket, with both cases of each letter that it names or that lies in one of its ranges.
fn push_with_other_cases(members: &str, options: Options, out: &mut String) {
    let class = format!("[{members}]");
    // A bracket that is invalid is reported when the whole pattern is compiled.
    let Ok(Ast::ClassBracketed(parsed)) = &parse(&class) else { return out.push_str(&class) };
    let items = match &parsed.kind {
        ClassSet::Item(ClassSetItem::Union(all)) => &all.items[..],
        ClassSet::Item(only) => std::slice::from_ref(only),
        ClassSet::BinaryOp(_) => return out.push_str(&class),
    };
    let single = |c| ClassUnicodeRange::new(c, c);
    let (mut singles, mut ranges) = (Vec::new(), Vec::new());
    for item in items {
        match item {
            ClassSetItem::Literal(only) => singles.extend(options.cases(only.c).map(single)),
            ClassSetItem::Range(range) => ranges.push(ClassUnicodeRange::new(range.start.c, range.end.c)),
            ClassSetItem::Ascii(named) if matches!(named.kind, ClassAsciiKind::Lower | ClassAsciiKind::Upper) => {
                out.push_str("[:alpha:]");
            }
            other => out.push_str(&class[other.span().start.offset..other.span().end.offset]),
        }
    }
    let mut letters = ClassUnicode::new(ranges);
    for range in letters.iter() {
        let last = if options.only_ascii { range.end().min('z') } else { range.end() };
        singles.extend(unicode::cases_within(range.start(), last).map(single));
    }
    letters.union(&ClassUnicode::new(singles));
    let literal = |c: char| if c.is_ascii_punctuation() { format!("\\x{:x}", u32::from(c)) } else { c.into() };
    for range in letters.iter() {
        out.push_str(&literal(range.start()));
        out.extend((range.start() < range.end()).then(|| format!("-{}", literal(range.end()))));
    }
}

/// Reads `u` and four hexadecimal digits, `U` and eight, or `x` and all that follow, where the library would take two.
fn character_code(rest: &mut &str) -> Result<char> {
    let (letter, after) = rest.split_at(1);
    let digits = match letter {
        "u" => 4,
        "U" => 8,
        _ => after.bytes().take_while(u8::is_ascii_hexdigit).count(),
    };
    let invalid = || invalid_regex("invalid escape \\ sequence");
    let (code, after) =
        after.split_at_checked(digits).filter(|(code, _)| !code.starts_with('+')).ok_or_else(invalid)?;
    *rest = after;
    u32::from_str_radix(code, 16).ok().and_then(char::from_u32).ok_or_else(invalid)
}

/// Refuses what the library allows and PostgreSQL does not: a quantifier on a quantifier, and a count above 255.
fn check_quantifier(c: char, after: &str) -> Result<()> {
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
    if starts_quantifier(after) {
        return Err(invalid_regex("quantifier operand invalid"));
    }
    Ok(())
}

fn starts_quantifier(text: &str) -> bool {
    text.starts_with(['*', '+', '?']) || text.strip_prefix('{').is_some_and(is_bound)
}

fn is_bound(after_brace: &str) -> bool {
    after_brace.starts_with(|first: char| first.is_ascii_digit())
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
        'A' | 'a' | 'f' | 'n' | 'r' | 't' | 'v' => format!("\\{c}"),
        '0'..='9' | 'c' | 'e' => return Err(Error::unsupported(format!("\\{c} in a regular expression"))),
        _ if c.is_ascii_alphabetic() => return Err(invalid_regex("invalid escape \\ sequence")),
        _ => ::regex::escape(&c.to_string()),
    })
}

/// The first parenthesized group if the pattern has one, and else the whole match.
fn first_group<'a>(text: &'a str, regex: &mut Regex) -> Result<Option<&'a str>> {
    let found = match regex.has_groups() {
        true => regex.search(text)?.find_groups(0)?.and_then(|groups| groups[1].clone()),
        false => regex.search(text)?.find(0)?,
    };
    Ok(found.map(|found| &text[found]))
}

fn count(text: &str, regex: &mut Regex) -> Result<i32> {
    let (mut search, mut count, mut at) = (regex.search(text)?, 0, 0);
    while let Some(found) = search.find(at)? {
        (count, at) = (count + 1, after(text, &found));
    }
    Ok(count)
}

fn nth_match<'a>(text: &'a str, regex: &mut Regex, from: i32, nth: i32) -> Result<Option<&'a str>> {
    if from < 1 || nth < 1 {
        return Err(invalid("the start and the number of a match must be positive"));
    }
    let mut at = split(text, i64::from(from) - 1).0.len();
    if at == text.len() && text.chars().count() + 1 < from as usize {
        return Ok(None);
    }
    let mut search = regex.search(text)?;
    for remaining in (0..nth).rev() {
        let Some(found) = search.find(at)? else { break };
        if remaining == 0 {
            return Ok(Some(&text[found]));
        }
        at = after(text, &found);
    }
    Ok(None)
}

/// Where to search next. As in PostgreSQL, an empty match may come right after another match.
pub fn after(text: &str, found: &Range<usize>) -> usize {
    found.end + if found.is_empty() { text[found.end..].chars().next().map_or(1, char::len_utf8) } else { 0 }
}

fn replace(text: &str, regex: &mut Regex, new: &str, is_global: bool) -> Result<String> {
    let needs_groups = regex.has_groups() && new.contains('\\');
    let mut search = regex.search(text)?;
    let (mut out, mut copied, mut at) = (String::new(), 0, 0);
    loop {
        let (found, groups) = match needs_groups {
            true => search.find_groups(at)?.and_then(|groups| Some((groups[0].clone()?, groups))).unzip(),
            false => (search.find(at)?, None),
        };
        let Some(found) = found else { break };
        let group = |number: u8| match number {
            0 => &text[found.clone()],
            _ => groups.as_ref().and_then(|groups| groups[usize::from(number)].clone()).map_or("", |span| &text[span]),
        };
        out.push_str(&text[copied..found.start]);
        expand(new, group, &mut out)?;
        (copied, at) = (found.end, after(text, &found));
        if !is_global {
            break;
        }
    }
    Ok(out + &text[copied..])
}

fn expand<'a>(mut template: &str, group: impl Fn(u8) -> &'a str, out: &mut String) -> Result<()> {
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
