//! LIKE and ILIKE. No pattern is compiled, so one of any length takes no memory, and a slow match can be stopped.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, BooleanArray, BooleanBufferBuilder, Scalar, StringArray},
    compute::kernels::comparison,
};
use memchr::memmem::Finder;
use model::{Error, Expr, Result, SqlState, Value};

use super::{
    case::lower,
    kinds::{Input, Text},
};
use crate::run::Call;

/// A constant pattern up to this length is cut into parts, each with a searcher of a few hundred bytes.
const MOST_PREPARED_BYTES: usize = 1 << 10;

/// A match goes back and tries again for this many bytes between two checks.
const BYTES_PER_CHECK: usize = 1 << 16;

fn ends_in_escape(pattern: &str) -> bool {
    pattern.bytes().rev().take_while(|&byte| byte == b'\\').count() % 2 == 1
}

pub fn can_fail(args: &[Expr]) -> bool {
    !matches!(&args[1], Expr::Literal(Value::Text(pattern), _) if !ends_in_escape(pattern))
}

pub fn like(call: &Call) -> Result<ArrayRef> {
    let (texts, patterns) = (call.args[0].as_string::<i32>(), call.args[1].as_string::<i32>());
    if patterns.iter().flatten().any(ends_in_escape) {
        return Err(Error::new(SqlState::INVALID_ESCAPE, "LIKE pattern must not end with escape character"));
    }
    if let (1, Some(Some(pattern))) = (patterns.len(), patterns.iter().next())
        && pattern.len() <= MOST_PREPARED_BYTES
        && !pattern.contains(['_', '\\'])
    {
        // Arrow has loops for a whole text, its start and its end. Others it searches row by row, or with a regex.
        let is_at_an_end = |plain: Option<&str>| plain.is_some_and(|plain| !plain.contains('%'));
        let is_simple =
            [Some(pattern), pattern.strip_prefix('%'), pattern.strip_suffix('%')].into_iter().any(is_at_an_end);
        return Ok(Arc::new(match is_simple {
            true => comparison::like(texts, &Scalar::new(patterns))?,
            false => like_parts(texts, pattern),
        }));
    }
    let (texts, patterns) = (Input::<Text>::new(&call.args[0]), Input::<Text>::new(&call.args[1]));
    let is_long = call.has_long_values();
    let row = |row| {
        if is_long {
            memory::check()?;
        }
        let is_known = !texts.is_null(row) && !patterns.is_null(row);
        is_known.then(|| matches(texts.get(row).as_bytes(), patterns.get(row).as_bytes())).transpose()
    };
    Ok(Arc::new((0..call.rows).map(row).collect::<Result<BooleanArray>>()?))
}

pub fn like_in_any_case(call: &Call) -> Result<ArrayRef> {
    like(&Call { args: &[lower(&call.args[0])?, lower(&call.args[1])?], ..*call })
}

/// For a pattern of several plain parts with `%` between them.
fn like_parts(texts: &StringArray, pattern: &str) -> BooleanArray {
    let parts: Vec<_> = pattern.split('%').collect();
    let [first, ref middle @ .., last] = parts[..] else { unreachable!("it has a %") };
    let finders: Vec<_> = middle.iter().map(Finder::new).collect();
    let after = |rest: usize, finder: &Finder, text: &str| {
        Some(rest + finder.find(&text.as_bytes()[rest..])? + finder.needle().len())
    };
    let has_all = |text: &str| {
        let inside = text.strip_prefix(first).and_then(|text| text.strip_suffix(last));
        inside.and_then(|inside| finders.iter().try_fold(0, |rest, finder| after(rest, finder, inside))).is_some()
    };
    let longest = finders.iter().max_by_key(|finder| finder.needle().len());
    // The start and the end of a text rule most rows out by themselves.
    let Some(longest) = longest.filter(|it| !it.needle().is_empty() && first.is_empty() && last.is_empty()) else {
        return BooleanArray::from_unary(texts, has_all);
    };
    let mut passed = BooleanBufferBuilder::new(texts.len());
    passed.append_n(texts.len(), false);
    rows_containing(texts, longest)
        .filter(|&row| finders.len() == 1 || has_all(texts.value(row)))
        .for_each(|row| passed.set_bit(row, true));
    BooleanArray::new(passed.finish(), texts.nulls().cloned())
}

/// It searches the bytes of all rows at once, since a short text is over before a vector loop has begun to pay.
fn rows_containing<'a>(texts: &'a StringArray, part: &'a Finder) -> impl Iterator<Item = usize> + 'a {
    let (offsets, mut next) = (texts.value_offsets(), 0);
    let bytes = &texts.value_data()[..offsets[texts.len()] as usize];
    std::iter::from_fn(move || {
        loop {
            let from = offsets[next] as usize;
            let found = from + part.find(&bytes[from..])?;
            next += offsets[next..].iter().position(|&start| start as usize > found)?;
            // A match that reaches into the next row is the last that begins in this one.
            if found + part.needle().len() <= offsets[next] as usize {
                return Some(next - 1);
            }
        }
    })
}

/// After a mismatch only the latest `%` need take more of the text: whatever an earlier one could take, it can too.
fn matches(text: &[u8], pattern: &[u8]) -> Result<bool> {
    let character_bytes = |at: usize| text[at].leading_ones().max(1) as usize;
    let (mut in_text, mut in_pattern, mut wasted_bytes) = (0, 0, 0);
    // Where the text and the pattern go on after the latest `%`.
    let mut resume = None;
    loop {
        match (pattern.get(in_pattern), text.get(in_text)) {
            (None, None) => return Ok(true),
            (Some(b'%'), _) if in_pattern + 1 == pattern.len() => return Ok(true),
            (Some(b'%'), _) => {
                in_pattern += 1;
                resume = Some((in_text, in_pattern));
            }
            (Some(_), None) => return Ok(false),
            (Some(b'_'), Some(_)) => (in_text, in_pattern) = (in_text + character_bytes(in_text), in_pattern + 1),
            (Some(b'\\'), Some(byte)) if pattern.get(in_pattern + 1) == Some(byte) => {
                (in_text, in_pattern) = (in_text + 1, in_pattern + 2);
            }
            (Some(wanted), Some(byte)) if wanted == byte && *wanted != b'\\' => {
                (in_text, in_pattern) = (in_text + 1, in_pattern + 1);
            }
            (_, Some(_)) => {
                let Some((tried, after)) = resume else { return Ok(false) };
                wasted_bytes += in_text - tried + 1;
                if wasted_bytes >= BYTES_PER_CHECK {
                    wasted_bytes = 0;
                    memory::check()?;
                }
                (in_text, in_pattern) = (tried + character_bytes(tried), after);
                if !matches!(pattern[after], b'_' | b'\\') {
                    let Some(skipped) = memchr::memchr(pattern[after], &text[in_text..]) else { return Ok(false) };
                    in_text += skipped;
                }
                resume = Some((in_text, after));
            }
        }
    }
}

#[cfg(test)]
pub mod tests {
    use super::*;

    /// All sequences of up to `most` letters.
    pub fn words(letters: &[&str], most: usize) -> impl Iterator<Item = String> {
        let longer = move |words: &Vec<String>| {
            Some(words.iter().flat_map(|word| letters.iter().map(move |letter| format!("{word}{letter}"))).collect())
        };
        std::iter::successors(Some(vec![String::new()]), longer).take(most + 1).flatten()
    }

    #[test]
    fn both_ways_of_matching_agree_with_arrow_on_all_short_texts_and_patterns() {
        let texts: StringArray = words(&["a", "é", "è", "\n", "%", "\\"], 4).map(Some).collect();
        for pattern in words(&["a", "é", "%", "_", "\\%", "\\\\"], 4).chain(words(&["a", "é", "%"], 5)) {
            let expected = comparison::like(&texts, &StringArray::new_scalar(&pattern)).unwrap();
            let found = BooleanArray::from_unary(&texts, |text| matches(text.as_bytes(), pattern.as_bytes()).unwrap());
            assert_eq!(found, expected, "{pattern}");
            if pattern.contains('%') && !pattern.contains(['_', '\\']) {
                assert_eq!(like_parts(&texts, &pattern), expected, "{pattern}");
            }
        }
    }

    #[test]
    fn a_part_is_found_only_within_one_row_of_a_slice() {
        let texts = StringArray::from(vec![
            Some("ab"),
            Some("xa"),
            Some("b"),
            None,
            Some(""),
            Some("aab"),
            Some("a"),
            Some("bab"),
        ]);
        for (start, rows) in
            (0..=texts.len()).flat_map(|start| (0..=texts.len() - start).map(move |rows| (start, rows)))
        {
            for pattern in ["%ab%", "%a%ab%", "%ba%"] {
                let (texts, wanted) = (texts.slice(start, rows), StringArray::new_scalar(pattern));
                assert_eq!(
                    like_parts(&texts, pattern),
                    comparison::like(&texts, &wanted).unwrap(),
                    "{pattern} {texts:?}"
                );
            }
        }
    }
}
