//! Which places of a text the parts of a regular expression can reach from others, forwards or backwards.
//!
//! The library's searches give one end for one start. So we step through its automata ourselves, in all states at once.

use std::ops::Range;

use model::Result;
use regex_automata::{
    nfa::thompson::{self, NFA, State, WhichCaptures},
    util::primitives::StateID,
};

use super::matcher::too_complex;

/// For all parts of one pattern. What is nested is in the automaton of each part around it.
const MOST_BYTES: usize = 4 << 20;

/// How many states are visited between two checks of whether the statement must stop.
const STEPS_PER_CHECK: usize = 1 << 16;

/// From this byte on, which UTF-8 never has, each stands for one of `lookaround`'s constraints.
pub const FIRST_MARK: u8 = 0xf5;

/// Some of the byte offsets from the start of a span to its end, both included.
#[derive(Clone)]
pub struct Places {
    span: Range<usize>,
    /// Empty for all places.
    bits: Vec<u64>,
}

impl Places {
    fn none(span: &Range<usize>) -> Self {
        Self { span: span.clone(), bits: vec![0; span.len() / 64 + 1] }
    }

    pub fn end_of(span: &Range<usize>) -> Self {
        let mut places = Self::none(span);
        places.insert(span.end);
        places
    }

    /// It serves only as the places where something may end.
    pub fn all_of(text: &str) -> Self {
        Self { span: 0..text.len(), bits: Vec::new() }
    }

    pub fn negated(mut self) -> Self {
        self.bits.iter_mut().for_each(|word| *word = !*word);
        self
    }

    pub fn first_from(&self, at: usize) -> Option<usize> {
        (at..=self.span.end).find(|&at| self.has(at))
    }

    pub fn with(mut self, other: &Self) -> Self {
        self.bits.iter_mut().zip(&other.bits).for_each(|(own, more)| *own |= more);
        self
    }

    fn insert(&mut self, at: usize) {
        self.bits[(at - self.span.start) / 64] |= 1 << ((at - self.span.start) % 64);
    }

    fn has(&self, at: usize) -> bool {
        self.bits.is_empty() || self.bits[(at - self.span.start) / 64] & 1 << ((at - self.span.start) % 64) != 0
    }
}

#[derive(Default)]
pub struct Automata {
    /// Each part forwards and backwards.
    parts: Vec<[NFA; 2]>,
    bytes: usize,
    run: Run,
}

impl Automata {
    /// Compiles a part, and gives its number.
    pub fn add(&mut self, compiler: &mut thompson::Compiler, source: &str) -> Result<usize> {
        let mut build = |reverse| {
            memory::check()?;
            let config = thompson::Config::new().which_captures(WhichCaptures::None).reverse(reverse);
            compiler.configure(config.nfa_size_limit(Some(MOST_BYTES)));
            let nfa = compiler.build(source).map_err(|_| too_complex())?;
            self.bytes += nfa.memory_usage();
            self.run.seen.resize(self.run.seen.len().max(nfa.states().len()), 0);
            if self.bytes > MOST_BYTES { Err(too_complex()) } else { Ok(nfa) }
        };
        let both = [build(false)?, build(true)?];
        self.parts.push(both);
        Ok(self.parts.len() - 1)
    }

    /// The places from which `part` matches up to one of `ends`.
    pub fn starts(&mut self, part: usize, text: &str, ends: &Places) -> Result<Places> {
        let (nfa, mut starts) = (&self.parts[part][1], Places::none(&ends.span));
        self.run.pending.clear();
        for at in (ends.span.start..=ends.span.end).rev() {
            self.run.pending.extend((ends.has(at) && text.is_char_boundary(at)).then(|| nfa.start_anchored()));
            if self.run.step(nfa, text, at, at.checked_sub(1))? {
                starts.insert(at);
            }
        }
        Ok(starts)
    }

    /// The places up to which `part` matches from anywhere.
    pub fn ends(&mut self, part: usize, text: &str) -> Result<Places> {
        let (nfa, mut ends) = (&self.parts[part][0], Places::none(&(0..text.len())));
        self.run.pending.clear();
        for at in 0..=text.len() {
            self.run.pending.extend(text.is_char_boundary(at).then(|| nfa.start_anchored()));
            if self.run.step(nfa, text, at, Some(at))? {
                ends.insert(at);
            }
        }
        Ok(ends)
    }

    /// For each mark in order, where its constraint holds in the text that is being searched.
    pub fn constraints(&self) -> &[Places] {
        &self.run.constraints
    }

    pub fn set_constraints(&mut self, constraints: Vec<Places>) {
        self.run.constraints = constraints;
    }

    pub fn add_constraint(&mut self, holds: Places) {
        self.run.constraints.push(holds);
    }

    /// The last, or the first, of the `allowed` places from `least` on up to which `part` matches from `start`.
    pub fn end(
        &mut self,
        part: usize,
        text: &str,
        start: usize,
        least: usize,
        allowed: &Places,
        wants_first: bool,
    ) -> Result<Option<usize>> {
        let (nfa, mut end) = (&self.parts[part][0], None);
        self.run.pending.clear();
        self.run.pending.push(nfa.start_anchored());
        for at in start..=allowed.span.end {
            if self.run.step(nfa, text, at, Some(at))? && at >= least && allowed.has(at) {
                end = Some(at);
            }
            if self.run.pending.is_empty() || wants_first && end.is_some() {
                break;
            }
        }
        Ok(end)
    }
}

#[derive(Default)]
struct Run {
    /// The states that the automaton is in, without those that follow from them at the same place.
    pending: Vec<StateID>,
    next: Vec<StateID>,
    /// For each state, the last step that visited it.
    seen: Vec<u64>,
    steps: u64,
    unchecked_steps: usize,
    constraints: Vec<Places>,
}

impl Run {
    /// Says whether the automaton matches at `at`, and moves it over the byte at the offset `over`.
    fn step(&mut self, nfa: &NFA, text: &str, at: usize, over: Option<usize>) -> Result<bool> {
        let (byte, mut matches) = (over.and_then(|over| text.as_bytes().get(over).copied()), false);
        self.steps += 1;
        while let Some(id) = self.pending.pop() {
            self.unchecked_steps += 1;
            if std::mem::replace(&mut self.seen[id.as_usize()], self.steps) == self.steps {
                continue;
            }
            match nfa.state(id) {
                State::ByteRange { trans } => self.follow(byte, at, |it| trans.matches_byte(it).then_some(trans.next)),
                State::Sparse(all) => self.follow(byte, at, |it| all.matches_byte(it)),
                State::Dense(all) => self.follow(byte, at, |it| all.matches_byte(it)),
                State::Look { look, next } => {
                    let look = if nfa.is_reverse() { look.reversed() } else { *look };
                    self.pending.extend(nfa.look_matcher().matches(look, text.as_bytes(), at).then_some(*next));
                }
                State::Union { alternates } => self.pending.extend(alternates.iter()),
                State::BinaryUnion { alt1, alt2 } => self.pending.extend([alt1, alt2]),
                State::Capture { next, .. } => self.pending.push(*next),
                State::Match { .. } => matches = true,
                State::Fail => {}
            }
        }
        std::mem::swap(&mut self.pending, &mut self.next);
        self.unchecked_steps += 1;
        if self.unchecked_steps >= STEPS_PER_CHECK {
            self.unchecked_steps = 0;
            memory::check()?;
        }
        Ok(matches)
    }

    /// A mark whose constraint holds is passed without moving.
    #[inline]
    fn follow(&mut self, byte: Option<u8>, at: usize, after: impl Fn(u8) -> Option<StateID>) {
        self.next.extend(byte.and_then(&after));
        for (holds, mark) in self.constraints.iter().zip(FIRST_MARK..=u8::MAX) {
            self.pending.extend(after(mark).filter(|_| holds.has(at)));
        }
    }
}
