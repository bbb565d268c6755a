//! Where the groups of a regular expression lie within a match.
//!
//! The library decides that as Perl does, by the first way that it tries: in `ab`, the first group of `(a|ab)(b?)` is
//! `a`. PostgreSQL divides the match from the outside in, and from left to right. Each part takes the longest text
//! that it can, or the shortest if it is lazy, so long as the later parts still match the rest. See "Matching Rules"
//! in its manual. We do the same: a pass backwards finds where each part may end, and a pass forwards chooses.

use std::ops::Range;

use model::Result;
use regex_automata::{nfa::thompson::Compiler, util::syntax};
use regex_syntax::ast::{Ast, Repetition, RepetitionKind, RepetitionRange};

use super::{
    match_length::{MatchLength, preference},
    reach::{Automata, Places},
};

/// Only `\1` to `\9` can be asked for.
const MOST_GROUPS: usize = 9;

/// The whole match, and then each group that took part in it.
pub type Spans = [Option<Range<usize>>; MOST_GROUPS + 1];

pub struct Groups {
    root: Shape,
    automata: Automata,
}

enum Shape {
    /// It has no group that can be asked for.
    Plain,
    Group(usize, Box<Shape>),
    Sequence(Vec<Part>),
    /// The first that matches counts.
    Alternatives(Vec<Part>),
    /// A repetition that may be absent. Its groups lie in its last round.
    Rounds(Box<Part>, Rounds),
}

enum Rounds {
    AtMost(u32),
    /// With the automaton of any number of them.
    Any(usize),
}

struct Part {
    automaton: usize,
    is_lazy: bool,
    shape: Shape,
}

impl Groups {
    /// `source` is in the library's syntax, and `pattern` was parsed from it.
    pub fn new(source: &str, pattern: &Ast, syntax: syntax::Config) -> Result<Self> {
        let mut planner = Planner { source, compiler: Compiler::new(), automata: Automata::default() };
        planner.compiler.syntax(syntax);
        Ok(Self { root: planner.shape(pattern)?, automata: planner.automata })
    }

    pub fn share_constraints(&mut self, of: &Automata) {
        self.automata.set_constraints(of.constraints().to_vec());
    }

    pub fn locate(&mut self, text: &str, found: Range<usize>) -> Result<Spans> {
        let mut division = Division { text, automata: &mut self.automata, spans: Spans::default() };
        division.spans[0] = Some(found.clone());
        division.divide(&self.root, found)?;
        Ok(division.spans)
    }
}

fn has_groups(pattern: &Ast) -> bool {
    has_group_up_to(pattern, u32::MAX)
}

pub fn group_count(pattern: &Ast) -> usize {
    match pattern {
        Ast::Group(group) => usize::from(group.is_capturing()) + group_count(&group.ast),
        Ast::Concat(parts) => parts.asts.iter().map(group_count).sum(),
        Ast::Alternation(branches) => branches.asts.iter().map(group_count).sum(),
        Ast::Repetition(repeated) => group_count(&repeated.ast),
        _ => 0,
    }
}

fn has_group_up_to(pattern: &Ast, last: u32) -> bool {
    let has = |inner| has_group_up_to(inner, last);
    match pattern {
        Ast::Group(group) => group.capture_index().map_or_else(|| has(&group.ast), |number| number <= last),
        Ast::Concat(parts) => parts.asts.iter().any(has),
        Ast::Alternation(branches) => branches.asts.iter().any(has),
        Ast::Repetition(repeated) => has(&repeated.ast),
        _ => false,
    }
}

/// Neighbours in a sequence count as one part, unless they have a group, or are both greedy and lazy.
#[derive(Clone, Copy, Default)]
struct Traits {
    greedy: bool,
    lazy: bool,
    captures: bool,
}

impl Traits {
    fn of(pattern: &Ast) -> Self {
        let all = |parts: &[Ast]| parts.iter().map(Self::of).fold(Self::default(), Self::with);
        let own = |greedy: bool| Self { greedy, lazy: !greedy, captures: false };
        match pattern {
            Ast::Group(group) => Self::of(&group.ast).with(Self { captures: group.is_capturing(), ..Self::default() }),
            Ast::Concat(parts) => all(&parts.asts),
            Ast::Alternation(branches) => all(&branches.asts).with(own(true)),
            Ast::Repetition(repeated) => match repeated.op.kind {
                _ if bounds(repeated).1 == Some(0) => Self::default(),
                RepetitionKind::Range(RepetitionRange::Exactly(_)) => Self::of(&repeated.ast),
                _ => Self::of(&repeated.ast).with(own(repeated.greedy)),
            },
            _ => Self::default(),
        }
    }

    fn with(self, other: Self) -> Self {
        Self {
            greedy: self.greedy || other.greedy,
            lazy: self.lazy || other.lazy,
            captures: self.captures || other.captures,
        }
    }

    fn is_one_part(self) -> bool {
        !(self.captures || self.greedy && self.lazy)
    }
}

fn bounds(repeated: &Repetition) -> (u32, Option<u32>) {
    match repeated.op.kind {
        RepetitionKind::ZeroOrOne => (0, Some(1)),
        RepetitionKind::ZeroOrMore => (0, None),
        RepetitionKind::OneOrMore => (1, None),
        RepetitionKind::Range(RepetitionRange::Exactly(count)) => (count, Some(count)),
        RepetitionKind::Range(RepetitionRange::AtLeast(least)) => (least, None),
        RepetitionKind::Range(RepetitionRange::Bounded(least, most)) => (least, Some(most)),
    }
}

fn is_lazy(pattern: &Ast) -> bool {
    preference(pattern) == Some(MatchLength::Shortest)
}

struct Planner<'a> {
    source: &'a str,
    compiler: Compiler,
    automata: Automata,
}

impl<'a> Planner<'a> {
    fn shape(&mut self, pattern: &Ast) -> Result<Shape> {
        memory::check()?;
        Ok(match pattern {
            _ if !has_group_up_to(pattern, MOST_GROUPS as u32) => Shape::Plain,
            Ast::Group(group) => match (group.capture_index(), self.shape(&group.ast)?) {
                (Some(number), inner) => Shape::Group(number as usize, Box::new(inner)),
                (None, inner) => inner,
            },
            Ast::Concat(parts) => self.sequence(&parts.asts)?,
            Ast::Alternation(branches) => {
                let last = branches.asts.iter().rposition(|branch| has_group_up_to(branch, MOST_GROUPS as u32));
                let mut parts = Vec::new();
                let branches = &branches.asts[..last.map_or(0, |last| last + 1)];
                for run in branches.chunk_by(|one, next| !has_groups(one) && !has_groups(next)) {
                    parts.push(if let [only] = run { self.part(only)? } else { self.plain(run)? });
                }
                Shape::Alternatives(parts)
            }
            Ast::Repetition(repeated) => self.repetition(repeated, is_lazy(pattern))?,
            _ => Shape::Plain,
        })
    }

    fn sequence(&mut self, items: &[Ast]) -> Result<Shape> {
        let wanted = items.iter().rposition(|item| has_group_up_to(item, MOST_GROUPS as u32)).map_or(0, |at| at + 1);
        let (mut parts, mut from, mut traits) = (Vec::new(), 0, Traits::default());
        for (at, item) in items[..wanted].iter().enumerate() {
            traits = traits.with(Traits::of(item));
            if !traits.is_one_part() {
                parts.extend((from < at).then(|| self.plain(&items[from..at])).transpose()?);
                parts.push(self.part(item)?);
                (from, traits) = (at + 1, Traits::default());
            }
        }
        parts.extend((from < items.len()).then(|| self.plain(&items[from..])).transpose()?);
        Ok(Shape::Sequence(parts))
    }

    fn repetition(&mut self, repeated: &Repetition, is_lazy: bool) -> Result<Shape> {
        let inner = self.text(std::slice::from_ref(&repeated.ast));
        Ok(match bounds(repeated) {
            (_, Some(0)) => Shape::Plain,
            (0, Some(most)) => Shape::Rounds(Box::new(self.part(&repeated.ast)?), Rounds::AtMost(most)),
            (0, None) => {
                let any = Rounds::Any(self.automata.add(&mut self.compiler, &format!("{inner}*"))?);
                Shape::Rounds(Box::new(self.part(&repeated.ast)?), any)
            }
            // The rounds before the last are one part, so `(a*)+` leaves its group nothing.
            (least, most) => {
                let most = most.map_or(String::new(), |most| (most - 1).to_string());
                let automaton = self.automata.add(&mut self.compiler, &format!("{inner}{{{},{most}}}", least - 1))?;
                Shape::Sequence(vec![Part { automaton, is_lazy, shape: Shape::Plain }, self.part(&repeated.ast)?])
            }
        })
    }

    fn part(&mut self, pattern: &Ast) -> Result<Part> {
        Ok(Part { shape: self.shape(pattern)?, ..self.plain(std::slice::from_ref(pattern))? })
    }

    /// Neighbours as one part, which is not divided further.
    fn plain(&mut self, items: &[Ast]) -> Result<Part> {
        let is_lazy = items.iter().find_map(preference) == Some(MatchLength::Shortest);
        let text = self.text(items);
        Ok(Part { automaton: self.automata.add(&mut self.compiler, text)?, is_lazy, shape: Shape::Plain })
    }

    fn text(&self, items: &[Ast]) -> &'a str {
        &self.source[items[0].span().start.offset..items[items.len() - 1].span().end.offset]
    }
}

struct Division<'a> {
    text: &'a str,
    automata: &'a mut Automata,
    spans: Spans,
}

impl Division<'_> {
    /// `shape` is known to match all of `span`.
    fn divide(&mut self, shape: &Shape, span: Range<usize>) -> Result<()> {
        match shape {
            Shape::Plain => {}
            Shape::Group(number, inner) => {
                self.spans[*number] = Some(span.clone());
                self.divide(inner, span)?;
            }
            Shape::Sequence(parts) => {
                let mut ends = vec![Places::end_of(&span)];
                for part in parts[1..].iter().rev() {
                    ends.push(self.automata.starts(part.automaton, self.text, &ends[ends.len() - 1])?);
                }
                let mut start = span.start;
                for part in parts {
                    let allowed = ends.pop().expect("each part has its ends");
                    let end = if ends.is_empty() { span.end } else { self.end(part, start, start, &allowed)? };
                    self.divide(&part.shape, start..end)?;
                    start = end;
                }
            }
            Shape::Alternatives(branches) => {
                for branch in branches {
                    if self.matches(branch, &span)? {
                        return self.divide(&branch.shape, span);
                    }
                }
            }
            // A greedy round takes part in an empty match if it can. All other rounds have some text.
            Shape::Rounds(round, _) if span.is_empty() => {
                if !round.is_lazy && self.matches(round, &span)? {
                    self.divide(&round.shape, span)?;
                }
            }
            Shape::Rounds(round, rounds) => {
                let start = self.start_of_last(round, rounds, &span)?;
                self.divide(&round.shape, start..span.end)?;
            }
        }
        Ok(())
    }

    fn start_of_last(&mut self, round: &Part, rounds: &Rounds, span: &Range<usize>) -> Result<usize> {
        // Where a round may end if no more than 0, 1, 2, .. others may follow it.
        let mut ends = vec![Places::end_of(span)];
        match *rounds {
            Rounds::Any(any) => ends[0] = self.automata.starts(any, self.text, &ends[0])?,
            Rounds::AtMost(most) => {
                for _ in 1..most {
                    let fewer = &ends[ends.len() - 1];
                    ends.push(self.automata.starts(round.automaton, self.text, fewer)?.with(fewer));
                }
            }
        }
        let (mut start, mut left) = (span.start, ends.len() - 1);
        loop {
            match self.end(round, start, start + 1, &ends[left])? {
                end if end == span.end => return Ok(start),
                end => (start, left) = (end, left.saturating_sub(1)),
            }
        }
    }

    /// The end that `part` prefers among the `allowed` ones from `least` on.
    fn end(&mut self, part: &Part, start: usize, least: usize, allowed: &Places) -> Result<usize> {
        let end = self.automata.end(part.automaton, self.text, start, least, allowed, part.is_lazy)?;
        end.ok_or_else(|| model::Error::internal("a match of a regular expression cannot be divided among its parts"))
    }

    fn matches(&mut self, part: &Part, span: &Range<usize>) -> Result<bool> {
        let end = self.automata.end(part.automaton, self.text, span.start, span.end, &Places::end_of(span), true)?;
        Ok(end.is_some())
    }
}
