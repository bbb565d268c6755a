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

/// Some of the byte offsets from the start of a span to its end, both included.
pub struct Places {
    span: Range<usize>,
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

    pub fn with(mut self, other: &Self) -> Self {
        self.bits.iter_mut().zip(&other.bits).for_each(|(own, more)| *own |= more);
        self
    }

    fn insert(&mut self, at: usize) {
        self.bits[(at - self.span.start) / 64] |= 1 << ((at - self.span.start) % 64);
    }

    fn has(&self, at: usize) -> bool {
        self.bits[(at - self.span.start) / 64] & 1 << ((at - self.span.start) % 64) != 0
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
            self.run.pending.extend(ends.has(at).then(|| nfa.start_anchored()));
            if self.run.step(nfa, text, at, at.checked_sub(1))? {
                starts.insert(at);
            }
        }
        Ok(starts)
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
                State::ByteRange { trans } => {
                    self.next.extend(byte.filter(|&it| trans.matches_byte(it)).map(|_| trans.next))
                }
                State::Sparse(all) => self.next.extend(byte.and_then(|byte| all.matches_byte(byte))),
                State::Dense(all) => self.next.extend(byte.and_then(|byte| all.matches_byte(byte))),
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
}
