//! Functions that make many values of one: splitting texts, matching patterns, and series.
//!
//! One that returns a set in SQL gives an array here, whose elements `Members` then reads. Its name ends in `_set`.

use std::cmp::Ordering;

use model::{Error, Result, Type};

use super::{Builtin, fallible, kinds::*, pattern::after, regex::Regex, seeing_nulls};
use crate::{
    Long, TimeZone,
    array::{Draft, integer_series},
    calendar::{self, add},
};

#[rustfmt::skip]
pub const SPLITTING: &[Builtin] = &[
    seeing_nulls!("string_to_array string_to_table_set", (text: Text, separator: Text) -> List,
        text.and_then(|text| filled(move |out| split(text, separator, None, out)))),
    seeing_nulls!("string_to_array string_to_table_set", (text: Text, separator: Text, null: Text) -> List,
        text.and_then(|text| filled(move |out| split(text, separator, null, out)))),
    fallible!("regexp_split_to_array regexp_split_to_table_set", [regex] (text: Text, pattern: Text) -> List,
        filled(|out| split_at_matches(text, regex.get(pattern, "")?, out))),
    fallible!("regexp_split_to_array regexp_split_to_table_set", [regex] (text: Text, pattern: Text, flags: Text) -> List,
        filled(|out| split_at_matches(text, regex.get(pattern, flags)?, out))),
    fallible!("regexp_match", [regex] (text: Text, pattern: Text) -> List, first_match(text, regex.get(pattern, "")?)?),
    fallible!("regexp_match", [regex] (text: Text, pattern: Text, flags: Text) -> List,
        first_match(text, regex.get(pattern, flags)?)?),
    fallible!("regexp_matches_set", [regex] (text: Text, pattern: Text) -> List,
        filled(|out| matches(text, regex.get(pattern, "")?, false, out))).returning(|_| OPAQUE),
    fallible!("regexp_matches_set", [regex] (text: Text, pattern: Text, flags: Text) -> List,
        filled(|out| matches(text, regex.get(pattern, &flags.replace('g', ""))?, flags.contains('g'), out))).returning(|_| OPAQUE),
];

#[rustfmt::skip]
pub const SPECIAL: &[Builtin] = &[
    fallible!("integer_series", (start: Big, stop: Big, step: Big) -> Bytea, integer_series(start, stop, step)?.as_flattened()),
    fallible!("numeric_series", (start: Numeric, stop: Numeric, step: Numeric) -> List,
        filled(|out| numeric_series([start, stop, step].map(Long::read), out))),
    fallible!("time_series", (start: Timestamp, stop: Timestamp, step: Interval, zone: Zone) -> List,
        filled(|out| time_series(start, stop, step, zone, out))),
];

/// The type of a set of arrays. No array has such elements, but a bytea is held as they are.
const OPAQUE: Type = Type::Array(model::Element::Bytea);

/// Without a separator, each character is a piece.
fn split(text: &str, separator: Option<&str>, null: Option<&str>, out: &mut Draft) -> Result<()> {
    let mut push = |piece: &str| out.push_text(Some(piece).filter(|&piece| Some(piece) != null));
    match separator.map(str::as_bytes) {
        _ if text.is_empty() => {}
        None => text.split_inclusive(|_| true).for_each(push),
        Some([]) => push(text),
        Some(&[separator]) => {
            let ends = text.bytes().enumerate().filter(|&(_, byte)| byte == separator);
            let last = ends.fold(0, |start, (end, _)| {
                push(&text[start..end]);
                end + 1
            });
            push(&text[last..]);
        }
        _ => text.split(separator.unwrap_or_default()).for_each(push),
    }
    Ok(())
}

/// An empty match splits nothing at either end of the text, or right after another match.
fn split_at_matches(text: &str, regex: &mut Regex, out: &mut Draft) -> Result<()> {
    let (mut search, mut start, mut at) = (regex.search(text)?, 0, 0);
    while let Some(found) = search.find(at)? {
        at = after(text, &found);
        if found.start < text.len() && found.end > start {
            out.push_text(Some(&text[start..found.start]));
            start = found.end;
        }
    }
    out.push_text(Some(&text[start..]));
    Ok(())
}

fn first_match<'a>(
    text: &'a str,
    regex: &mut Regex,
) -> Result<Option<impl FnOnce(&mut Draft) -> Result<()> + use<'a>>> {
    let mut first = None;
    each_match(text, regex, false, |groups| {
        first = Some(groups.to_vec());
        Ok(())
    })?;
    Ok(first.and_then(|groups| {
        filled(|out| {
            groups.into_iter().for_each(|group| out.push_text(group));
            Ok(())
        })
    }))
}

fn matches(text: &str, regex: &mut Regex, is_global: bool, out: &mut Draft) -> Result<()> {
    let mut member = Draft::default();
    each_match(text, regex, is_global, |groups| {
        groups.iter().for_each(|&group| member.push_text(group));
        member.finish(|array| out.push_nested(array));
        out.check()
    })
}

/// Gives `visit` the groups of a match, or all of the match if the pattern has none.
fn each_match<'a>(
    text: &'a str,
    regex: &mut Regex,
    is_global: bool,
    mut visit: impl FnMut(&[Option<&'a str>]) -> Result<()>,
) -> Result<()> {
    let count = regex.group_count();
    let (mut search, mut at) = (regex.search(text)?, 0);
    loop {
        let found = if count == 0 {
            let Some(found) = search.find(at)? else { return Ok(()) };
            visit(&[Some(&text[found.clone()])])?;
            found
        } else {
            let Some(spans) = search.find_groups(at)? else { return Ok(()) };
            let groups = spans.clone().map(|span| span.map(|span| &text[span]));
            let too_many = || Error::unsupported(format!("a match with more than {} groups", spans.len() - 1));
            visit(groups.get(1..=count).ok_or_else(too_many)?)?;
            spans[0].clone().unwrap_or_default()
        };
        if !is_global {
            return Ok(());
        }
        at = after(text, &found);
    }
}

/// How a member that is past the end compares with it, given how the step compares with zero.
fn beyond(step: Ordering) -> Result<Ordering> {
    if step.is_eq() { Err(invalid("step size cannot equal zero")) } else { Ok(step) }
}

fn numeric_series([mut next, stop, step]: [Long; 3], out: &mut Draft) -> Result<()> {
    let (beyond, mut bytes) = (beyond(step.signum().cmp(&0))?, Vec::new());
    while next.compare(&stop) != beyond {
        memory::check()?;
        bytes.clear();
        next.write(&mut bytes)?;
        out.push_number(&bytes);
        out.check()?;
        next.add(&step);
    }
    Ok(())
}

/// Each value comes from the one before, since a month is not always as long.
fn time_series(mut next: i64, stop: i64, step: calendar::Interval, zone: TimeZone, out: &mut Draft) -> Result<()> {
    let beyond = beyond(model::hash::interval_nanos(step.into()).cmp(&0))?;
    while next.cmp(&stop) != beyond {
        memory::check()?;
        out.push_integer(next);
        out.check()?;
        next = calendar::checked_timestamp(add(next, step, zone)?)?;
    }
    Ok(())
}
