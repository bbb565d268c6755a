//! Lookahead and lookbehind in regular expressions, which the library lacks.
//!
//! One pass over the text finds all the places at which a constraint holds. In the pattern, the constraint becomes a byte that
//! UTF-8 never has, which `reach` passes over at those places. So nothing backtracks, and a search is linear in the text.

use std::ops::Range;

use model::{Error, Result};
use regex_automata::{nfa::thompson::Compiler, util::syntax};
use regex_syntax::ast::Ast;

use super::{
    groups::{Groups, Spans},
    match_length::{MatchLength, preference},
    matcher::parse,
    reach::{Automata, FIRST_MARK, Places},
};

/// How each begins after its bracket in PostgreSQL, and in the library's syntax. There it is a group whose flags change
/// nothing, so that it can be parsed and recoded along with the rest.
pub const OPENINGS: [(&str, &str); 4] = [("?=", "(?-x:"), ("?!", "(?-U:"), ("?<=", "(?-xU:"), ("?<!", "(?-Ux:")];

pub struct Lookaround {
    /// The whole pattern, with a mark for each constraint.
    source: (String, syntax::Config),
    automata: Automata,
    /// One that is inside another comes first. Each has the automaton of its own number, and the whole has the next.
    constraints: Vec<Constraint>,
    is_lazy: bool,
    /// Where matches start in the text that is being searched.
    starts: Option<Places>,
    groups: Option<Groups>,
}

#[derive(Clone, Copy)]
struct Constraint {
    is_behind: bool,
    is_negated: bool,
}

impl Lookaround {
    /// None if `pattern`, which was parsed from `source`, has no such constraint.
    pub fn of(source: &str, pattern: &Ast, syntax: syntax::Config) -> Result<Option<Self>> {
        let mut found = Vec::new();
        let marked = with_marks(source, pattern, &mut found)?;
        if found.is_empty() {
            return Ok(None);
        }
        let (syntax, mut compiler, mut automata) = (syntax.utf8(false), Compiler::new(), Automata::default());
        compiler.syntax(syntax);
        for part in found.iter().map(|(_, part)| part).chain([&marked]) {
            automata.add(&mut compiler, part)?;
        }
        let is_lazy = preference(&parse(&marked)?) == Some(MatchLength::Shortest);
        let constraints = found.into_iter().map(|(constraint, _)| constraint).collect();
        Ok(Some(Self { source: (marked, syntax), automata, constraints, is_lazy, starts: None, groups: None }))
    }

    /// Must be called before the first search in each text.
    pub fn forget_text(&mut self) {
        self.starts = None;
    }

    pub fn find(&mut self, text: &str, at: usize) -> Result<Option<Range<usize>>> {
        let Some(start) = self.starts(text)?.first_from(at) else { return Ok(None) };
        let end = self.automata.end(self.constraints.len(), text, start, start, &Places::all_of(text), self.is_lazy)?;
        Ok(Some(start..end.ok_or_else(|| Error::internal("a match of a regular expression has no end"))?))
    }

    pub fn starts(&mut self, text: &str) -> Result<&Places> {
        if let Some(starts) = self.starts.take() {
            return Ok(self.starts.insert(starts));
        }
        let (automata, anywhere) = (&mut self.automata, Places::all_of(text));
        automata.set_constraints(Vec::new());
        for (part, Constraint { is_behind, is_negated }) in self.constraints.iter().copied().enumerate() {
            let holds = if is_behind { automata.ends(part, text)? } else { automata.starts(part, text, &anywhere)? };
            automata.add_constraint(if is_negated { holds.negated() } else { holds });
        }
        if let Some(groups) = &mut self.groups {
            groups.share_constraints(automata);
        }
        Ok(self.starts.insert(automata.starts(self.constraints.len(), text, &anywhere)?))
    }

    /// Of a match that `find` gave.
    pub fn groups(&mut self, text: &str, found: Range<usize>) -> Result<Spans> {
        let (source, syntax) = &self.source;
        let groups = match &mut self.groups {
            Some(made) => made,
            none => {
                let groups = none.insert(Groups::new(source, &parse(source)?, *syntax)?);
                groups.share_constraints(&self.automata);
                groups
            }
        };
        groups.locate(text, found)
    }
}

/// The text of `pattern` with marks for its constraints, which are added to `found` with their own patterns.
fn with_marks(source: &str, pattern: &Ast, found: &mut Vec<(Constraint, String)>) -> Result<String> {
    let span = |part: &Ast| part.span().start.offset..part.span().end.offset;
    let parts = match pattern {
        Ast::Group(group) => std::slice::from_ref(&*group.ast),
        Ast::Repetition(repeated) => std::slice::from_ref(&*repeated.ast),
        Ast::Concat(parts) => &parts.asts[..],
        Ast::Alternation(branches) => &branches.asts[..],
        _ => &[],
    };
    let (mut out, mut copied) = (String::new(), span(pattern).start);
    for part in parts {
        out += &source[copied..span(part).start];
        out += &with_marks(source, part, found)?;
        copied = span(part).end;
    }
    out += &source[copied..span(pattern).end];
    let kind = OPENINGS.iter().find(|(_, opening)| matches!(pattern, Ast::Group(_)) && out.starts_with(opening));
    let Some((written, _)) = kind else { return Ok(out) };
    let mark = u8::try_from(usize::from(FIRST_MARK) + found.len()).map_err(|_| {
        Error::unsupported(format!("a regular expression with more than {} lookarounds", u8::MAX - FIRST_MARK + 1))
    })?;
    found.push((Constraint { is_behind: written.contains('<'), is_negated: written.contains('!') }, out));
    Ok(format!(r"(?-u:\x{mark:X})"))
}
