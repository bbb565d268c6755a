//! Compiled regular expressions, whose searches can be stopped.
//!
//! The library's search cannot be interrupted, and at worst takes the length of the text times the size of the pattern.
//! So it is used only where that product is small. Otherwise we walk its automaton ourselves, with checks on the way.

use std::ops::Range;

use model::{Error, Result, SqlState};
use regex_automata::{
    Anchored, Input, MatchKind,
    hybrid::{
        LazyStateID,
        dfa::{Cache, DFA},
    },
    meta,
    nfa::thompson::{self, WhichCaptures},
    util::syntax,
};
use regex_syntax::ast::{Ast, parse::Parser};

use super::{
    groups::{Groups, Spans, group_count},
    lookaround::Lookaround,
    match_length::MatchLength,
    pattern::invalid_regex,
};

/// The most memory for one automaton, and again for its cache of states.
const MOST_AUTOMATON_BYTES: usize = 1 << 20;

/// A state of the automaton takes at least this much.
const STATE_BYTES: usize = 24;

/// States times bytes of text, for one call of the library. At worst they take about a fifth of a second.
const MOST_STEPS: usize = 20_000_000;

pub struct Matcher {
    /// The pattern in the library's syntax, and how to read it.
    source: (String, syntax::Config),
    library: meta::Regex,
    cache: meta::Cache,
    group_count: usize,
    /// The library may search a text of this length.
    pub(super) short_bytes: usize,
    /// Made for the first text that is longer.
    walker: Option<Box<Walker>>,
    /// Present if PostgreSQL may end a match elsewhere than the library does.
    length: Option<MatchLength>,
    /// It sees every match from a given start. Like the next, it is made when first needed.
    all_ends: Option<Box<(DFA, Cache)>>,
    groups: Option<Box<Groups>>,
    /// If the pattern has any, this does all searches.
    lookaround: Option<Box<Lookaround>>,
}

impl Matcher {
    /// `translated` is in the library's syntax.
    pub fn new(translated: String, syntax: syntax::Config) -> Result<Self> {
        let library = meta::Builder::new().configure(limits()).syntax(syntax).build(&translated).map_err(|error| {
            let Some(why) = error.syntax_error().map(ToString::to_string) else { return too_complex() };
            invalid_regex(why.lines().last().unwrap_or_default().trim_start_matches("error: "))
        })?;
        let parsed = parse(&translated)?;
        Ok(Self {
            length: MatchLength::wanted_by(&parsed),
            lookaround: Lookaround::of(&translated, &parsed, syntax)?.map(Box::new),
            source: (translated, syntax),
            cache: library.create_cache(),
            group_count: group_count(&parsed),
            short_bytes: MOST_STEPS / (library.memory_usage() / STATE_BYTES + 1),
            library,
            walker: None,
            all_ends: None,
            groups: None,
        })
    }

    pub fn source(&self) -> (&str, syntax::Config) {
        (&self.source.0, self.source.1)
    }

    pub fn group_count(&self) -> usize {
        self.group_count
    }

    pub fn has_groups(&self) -> bool {
        self.group_count > 0
    }

    /// Must be called before the first `find` in each text.
    #[inline]
    pub fn forget_text(&mut self) {
        self.lookaround.iter_mut().for_each(|lookaround| lookaround.forget_text());
    }

    pub fn is_match(&mut self, text: &str) -> Result<bool> {
        memory::check()?;
        if let Some(lookaround) = &mut self.lookaround {
            lookaround.forget_text();
            return Ok(lookaround.starts(text)?.first_from(0).is_some());
        }
        let input = Input::new(text).earliest(true);
        match text.len() <= self.short_bytes {
            true => Ok(self.library.search_half_with(&mut self.cache, &input).is_some()),
            false => Ok(self.walker()?.end_of_match(text, input)?.is_some()),
        }
    }

    /// The first match from the byte `at` on, which may lie beyond the text.
    pub fn find(&mut self, text: &str, at: usize) -> Result<Option<Range<usize>>> {
        memory::check()?;
        if let Some(lookaround) = &mut self.lookaround {
            return lookaround.find(text, at);
        }
        let Some(rest_bytes) = text.len().checked_sub(at) else { return Ok(None) };
        let input = Input::new(text).range(at..);
        let found = match rest_bytes <= self.short_bytes {
            true => self.library.search_with(&mut self.cache, &input).map(|found| found.range()),
            false => self.walker()?.find(text, input)?,
        };
        let (Some(Range { start, .. }), Some(length)) = (found.clone(), self.length) else { return Ok(found) };
        let (dfa, cache) = &mut **match &mut self.all_ends {
            Some(made) => made,
            none => none.insert(Box::new(lazy_dfa(&self.source.0, self.source.1, false, MatchKind::All)?)),
        };
        let input = Input::new(text).range(start..).anchored(Anchored::Yes);
        let state = dfa.start_state_forward(cache, &input).map_err(Error::internal)?;
        let after = text.as_bytes()[start..].iter().copied().map(Some).chain([None]);
        let bytes = walk(dfa, cache, state, after, length == MatchLength::Shortest)?;
        Ok(Some(start..start + bytes.ok_or_else(|| Error::internal("a match of a regular expression has no end"))?))
    }

    /// Locates the groups within a match.
    pub fn groups(&mut self, text: &str, found: Range<usize>) -> Result<Spans> {
        if found.len() > self.short_bytes {
            let most_bytes = MOST_STEPS / self.walker()?.forward.0.get_nfa().states().len();
            if found.len() > most_bytes {
                return Err(too_complex()
                    .with_detail(format!("Its groups can be located in a match of up to {most_bytes} bytes.")));
            }
        }
        if let Some(lookaround) = &mut self.lookaround {
            return lookaround.groups(text, found);
        }
        let (source, syntax) = &self.source;
        let groups = match &mut self.groups {
            Some(made) => made,
            none => none.insert(Box::new(Groups::new(source, &parse(source)?, *syntax)?)),
        };
        groups.locate(text, found)
    }

    fn walker(&mut self) -> Result<&mut Walker> {
        match &mut self.walker {
            Some(walker) => Ok(walker),
            none => Ok(none.insert(Box::new(Walker::new(&self.source.0, self.source.1)?))),
        }
    }
}

pub fn parse(source: &str) -> Result<Ast> {
    Parser::new().parse(source).map_err(|_| too_complex())
}

fn limits() -> meta::Config {
    meta::Config::new()
        .which_captures(WhichCaptures::Implicit)
        .nfa_size_limit(Some(MOST_AUTOMATON_BYTES))
        .hybrid_cache_capacity(MOST_AUTOMATON_BYTES)
        .dfa(false)
}

fn lazy_dfa(source: &str, syntax: syntax::Config, reverse: bool, kind: MatchKind) -> Result<(DFA, Cache)> {
    let config = DFA::config().cache_capacity(MOST_AUTOMATON_BYTES).skip_cache_capacity_check(true);
    let nfa = thompson::Config::new().which_captures(WhichCaptures::None).reverse(reverse);
    let dfa = DFA::builder().configure(config.match_kind(kind)).syntax(syntax).thompson(nfa).build(source);
    let dfa = dfa.map_err(|_| too_complex())?;
    let cache = dfa.create_cache();
    Ok((dfa, cache))
}

pub fn too_complex() -> Error {
    invalid_regex("regular expression is too complex")
}

/// Two lazy DFAs. One finds where the first match ends, and the other walks back from there to its start.
struct Walker {
    forward: (DFA, Cache),
    backward: (DFA, Cache),
}

impl Walker {
    fn new(source: &str, syntax: syntax::Config) -> Result<Self> {
        let build = |reverse, kind| lazy_dfa(source, syntax, reverse, kind);
        Ok(Self { forward: build(false, MatchKind::LeftmostFirst)?, backward: build(true, MatchKind::All)? })
    }

    fn find(&mut self, text: &str, input: Input) -> Result<Option<Range<usize>>> {
        let Some(end) = self.end_of_match(text, input.clone())? else { return Ok(None) };
        let (dfa, cache) = &mut self.backward;
        let (from, input) = (input.start(), input.clone().range(input.start()..end).anchored(Anchored::Yes));
        let state = dfa.start_state_reverse(cache, &input).map_err(Error::internal)?;
        let before = text.as_bytes()[..end].iter().rev().take(end - from + 1).copied().map(Some);
        let length = walk(dfa, cache, state, before.chain((from == 0).then_some(None)), false)?;
        let lost = || Error::new(SqlState::INTERNAL_ERROR, "a match of a regular expression has no start");
        Ok(Some(end - length.ok_or_else(lost)?..end))
    }

    fn end_of_match(&mut self, text: &str, mut input: Input) -> Result<Option<usize>> {
        let (dfa, cache) = &mut self.forward;
        loop {
            let state = dfa.start_state_forward(cache, &input).map_err(Error::internal)?;
            let after = text.as_bytes()[input.start()..].iter().copied().map(Some).chain([None]);
            match walk(dfa, cache, state, after, input.get_earliest())?.map(|length| input.start() + length) {
                // An empty match in the middle of a character does not count. It may have hidden one that began before it.
                Some(end) if !text.is_char_boundary(end) && input.get_earliest() => input.set_earliest(false),
                Some(end) if !text.is_char_boundary(end) => input.set_start(end + 1),
                end => return Ok(end),
            }
        }
    }
}

/// The length of the last match, or of the first. `None` among the bytes is the edge of the text. A DFA reports a match
/// one step late, when it has seen what follows.
fn walk(
    dfa: &DFA,
    cache: &mut Cache,
    mut state: LazyStateID,
    bytes: impl Iterator<Item = Option<u8>>,
    wants_first: bool,
) -> Result<Option<usize>> {
    let (mut length, check_mask) = (None, (MOST_STEPS / 16 / dfa.get_nfa().states().len()).next_power_of_two() - 1);
    for (at, byte) in bytes.enumerate() {
        if at & check_mask == 0 {
            memory::check()?;
        }
        let next = match byte {
            Some(byte) => dfa.next_state(cache, state, byte),
            None => dfa.next_eoi_state(cache, state),
        };
        state = next.map_err(Error::internal)?;
        if state.is_match() {
            length = Some(at);
        }
        if state.is_dead() || wants_first && length.is_some() {
            break;
        }
    }
    Ok(length)
}
