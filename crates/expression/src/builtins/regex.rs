//! Regular expressions as PostgreSQL writes them, and searches with them.

use std::{
    ops::Range,
    sync::{Mutex, PoisonError},
};

use model::Result;
use regex_automata::util::syntax;

use super::{
    alphabet::Alphabet,
    groups::Spans,
    matcher::{Matcher, parse, too_complex},
    pattern::{read_flags, translate},
};
use crate::value_limit_bytes;

/// Parsing takes up to 400 bytes of memory for each byte of a pattern, and cannot be interrupted. So a pattern may be
/// this part of the longest value, and never longer than the constant.
const PATTERNS_PER_VALUE: usize = 128;
const MOST_PATTERN_BYTES: usize = 64 << 10;

/// To ignore case, each letter becomes a bracket, which takes about this many times as much to parse.
const CASELESS_FACTOR: usize = 3;

/// In the library's syntax a pattern may be this many times as long as the longest. Only brackets with many ranges of
/// letters, to which the other cases are added, can get there.
const MOST_GROWTH: usize = 8;

/// What one call in an expression has compiled: a pattern for each thread that evaluates it. They go with the statement.
#[derive(Default)]
pub struct Regexes(Mutex<Vec<Regex>>);

/// A pattern is nearly always the same for a whole batch, so remembering the last one is enough.
pub struct LastRegex<'a> {
    last: Option<Regex>,
    home: &'a Regexes,
}

impl Regexes {
    pub fn borrow(&self) -> LastRegex<'_> {
        LastRegex { last: self.0.lock().unwrap_or_else(PoisonError::into_inner).pop(), home: self }
    }
}

impl LastRegex<'_> {
    pub fn get(&mut self, pattern: &str, flags: &str) -> Result<&mut Regex> {
        self.last.take_if(|last| last.pattern != pattern || last.flags != flags);
        match &mut self.last {
            Some(last) => Ok(last),
            none => Ok(none.insert(Regex::new(pattern, flags)?)),
        }
    }
}

impl Drop for LastRegex<'_> {
    fn drop(&mut self) {
        self.home.0.lock().unwrap_or_else(PoisonError::into_inner).extend(self.last.take());
    }
}

pub struct Regex {
    pattern: String,
    flags: String,
    /// Its classes and word boundaries are ASCII's.
    plain: Matcher,
    /// Decided at the first text beyond ASCII. Then it is `Some(None)` if `plain` serves for those too.
    recoded: Option<Option<Box<Recoded>>>,
}

struct Recoded {
    alphabet: Alphabet,
    matcher: Matcher,
    /// The text that is being searched.
    text: String,
}

impl Regex {
    /// `pattern` and `flags` are as in PostgreSQL.
    pub fn new(pattern: &str, flags: &str) -> Result<Self> {
        memory::check()?;
        let (body, options) = read_flags(pattern, flags)?;
        let most_bytes = (value_limit_bytes() / PATTERNS_PER_VALUE).min(MOST_PATTERN_BYTES);
        let most_bytes = if options.any_case { most_bytes / CASELESS_FACTOR } else { most_bytes };
        if pattern.len() > most_bytes {
            return Err(too_complex().with_detail(format!("On this node, a pattern may have {most_bytes} bytes.")));
        }
        let syntax = syntax::Config::new().dot_matches_new_line(!options.by_line).multi_line(options.by_line);
        let plain = Matcher::new(translate(body, options, most_bytes * MOST_GROWTH)?, syntax)?;
        Ok(Self { pattern: pattern.into(), flags: flags.into(), plain, recoded: options.only_ascii.then_some(None) })
    }

    pub fn group_count(&self) -> usize {
        self.plain.group_count()
    }

    pub fn has_groups(&self) -> bool {
        self.plain.has_groups()
    }

    pub fn is_match(&mut self, text: &str) -> Result<bool> {
        if self.is_plain(text) {
            return self.plain.is_match(text);
        }
        let mut search = self.search(text)?;
        match search.recoding {
            Some((alphabet, _)) if alphabet.is_padded() => Ok(search.find(0)?.is_some()),
            _ => search.matcher.is_match(search.text),
        }
    }

    #[inline]
    pub fn search<'a>(&'a mut self, text: &'a str) -> Result<Search<'a>> {
        let is_plain = self.is_plain(text);
        if !is_plain && self.recoded.is_none() {
            self.recoded = Some(self.recode()?);
        }
        let search = match &mut self.recoded {
            Some(Some(recoded)) if !is_plain => {
                let Recoded { alphabet, matcher, text: recoded } = &mut **recoded;
                alphabet.text(text, recoded)?;
                Search { matcher, text: recoded, recoding: Some((alphabet, text)), place: [0, 0] }
            }
            _ => Search { matcher: &mut self.plain, text, recoding: None, place: [0, 0] },
        };
        search.matcher.forget_text();
        Ok(search)
    }

    #[inline]
    fn is_plain(&self, text: &str) -> bool {
        matches!(self.recoded, Some(None)) || text.bytes().fold(0, |all, byte| all | byte).is_ascii()
    }

    fn recode(&self) -> Result<Option<Box<Recoded>>> {
        let (source, syntax) = self.plain.source();
        let Some((alphabet, source)) = Alphabet::of(source, &parse(source)?) else { return Ok(None) };
        memory::check()?;
        // The pads put a group and a sequence around each character.
        let syntax = syntax.crlf(alphabet.is_padded()).nest_limit(syntax.get_nest_limit() + 3);
        Ok(Some(Box::new(Recoded { matcher: Matcher::new(source, syntax)?, alphabet, text: String::new() })))
    }
}

/// Finds matches in one text. All of its offsets are those of that text, even where the matcher sees it recoded.
pub struct Search<'a> {
    matcher: &'a mut Matcher,
    /// As the matcher sees it.
    text: &'a str,
    /// With the text as it was.
    recoding: Option<(&'a Alphabet, &'a str)>,
    /// The offsets of one character in both texts. Searches go from left to right, so the next that is needed is near it.
    place: [usize; 2],
}

const ORIGINAL: usize = 0;
const RECODED: usize = 1;

impl Search<'_> {
    /// The first match from the byte `at` on, which may lie beyond the text.
    #[inline]
    pub fn find(&mut self, at: usize) -> Result<Option<Range<usize>>> {
        if self.recoding.is_none() {
            return self.matcher.find(self.text, at);
        }
        Ok(self.find_recoded(at)?.map(|found| self.original(found)))
    }

    /// As `find`, but also locates the groups.
    pub fn find_groups(&mut self, at: usize) -> Result<Option<Spans>> {
        let Some(found) = self.find_recoded(at)? else { return Ok(None) };
        Ok(Some(self.matcher.groups(self.text, found)?.map(|span| span.map(|span| self.original(span)))))
    }

    fn find_recoded(&mut self, at: usize) -> Result<Option<Range<usize>>> {
        match self.recoding {
            None => return self.matcher.find(self.text, at),
            Some((_, original)) if at > original.len() => return Ok(None),
            Some(_) => self.seek(ORIGINAL, at),
        };
        loop {
            match self.matcher.find(self.text, self.place[RECODED])? {
                // An empty match between a character and its pads does not count.
                Some(found) if self.seek(RECODED, found.start)[RECODED] != found.start => {}
                found => return Ok(found),
            }
        }
    }

    fn original(&mut self, span: Range<usize>) -> Range<usize> {
        self.seek(RECODED, span.start)[ORIGINAL]..self.seek(RECODED, span.end)[ORIGINAL]
    }

    /// Moves to the first character that is at or after the offset `to` of one `side`.
    fn seek(&mut self, side: usize, to: usize) -> [usize; 2] {
        let Some((alphabet, original)) = self.recoding else { return [to, to] };
        let place = &mut self.place;
        while place[side] > to
            && let Some(c) = original[..place[ORIGINAL]].chars().next_back()
        {
            *place = [place[ORIGINAL] - c.len_utf8(), place[RECODED] - alphabet.bytes(c)];
        }
        while place[side] < to
            && let Some(c) = original[place[ORIGINAL]..].chars().next()
        {
            *place = [place[ORIGINAL] + c.len_utf8(), place[RECODED] + alphabet.bytes(c)];
        }
        *place
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::builtins::like::tests::words;

    #[test]
    fn a_letter_beyond_ascii_matches_wherever_an_ascii_one_does() {
        let parts = ["z", "é", ".", "(\\w+)", "(\\W?)", "[^é]", "[<-é]", "^", "$", "\\y", "\\Y", "\\m", "\\M", "|"];
        let texts: Vec<_> = words(&["z", "é", "\n", "\r", "<"], 3).collect();
        let (ascii, characters) =
            (|text: &str| text.replace("-é", "-z").replace('é', "e"), |text: &str| text.chars().count());
        let groups = |regex: &mut Regex, text: &str| {
            let mut search = regex.search(text).unwrap();
            let counted = |span: Range<usize>| characters(&text[..span.start])..characters(&text[..span.end]);
            let from = |at| search.find_groups(at).unwrap().map(|spans| spans.map(|span| span.map(counted)));
            text.char_indices().map(|(at, _)| at).chain([text.len(), text.len() + 1]).map(from).collect::<Vec<_>>()
        };
        for (pattern, flags) in words(&parts, 3).zip(["", "n", "n"].into_iter().cycle()) {
            let [mut ours, mut theirs] = [&pattern, &ascii(&pattern)].map(|it| Regex::new(it, flags).unwrap());
            for text in &texts {
                assert_eq!(ours.is_match(text), theirs.is_match(&ascii(text)), "{pattern} in {text:?}");
                assert_eq!(groups(&mut ours, text), groups(&mut theirs, &ascii(text)), "{pattern} in {text:?}");
            }
        }
    }

    #[test]
    fn walking_finds_what_the_library_finds() {
        let parts = ["a", "é", ".", "a*", "(a|aé)", "(é?)", "a+?", "^", "$", "\\y", "\\Y", "\\M", "|"];
        let texts: Vec<_> = words(&["a", "é", "\n"], 4).collect();
        for (pattern, flags) in words(&parts, 3).zip(["", "n"].into_iter().cycle()) {
            let (mut library, mut walking) =
                (Regex::new(&pattern, flags).unwrap(), Regex::new(&pattern, flags).unwrap());
            for text in ["a", "é"] {
                walking.search(text).unwrap().matcher.short_bytes = 0;
            }
            for text in &texts {
                assert_eq!(
                    walking.is_match(text),
                    library.search(text).unwrap().find(0).map(|it| it.is_some()),
                    "{pattern} {text:?}"
                );
                for (at, _) in text.char_indices() {
                    let groups = |regex: &mut Regex| {
                        let mut search = regex.search(text).unwrap();
                        (search.find(at), search.find_groups(at).unwrap())
                    };
                    assert_eq!(groups(&mut walking), groups(&mut library), "{pattern} in {text:?} from {at}");
                }
            }
        }
    }
}
