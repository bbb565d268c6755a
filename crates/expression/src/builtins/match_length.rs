//! Which of several matches that start at one place counts.
//!
//! The library takes the first that it finds, as Perl does: `a|ab` matches only the `a` of `ab`. PostgreSQL takes the
//! longest, or the shortest if the pattern's first quantifier is lazy. See "Matching Rules" in its manual.

use regex_syntax::ast::{Ast, RepetitionKind, RepetitionRange};

#[derive(Clone, Copy, PartialEq)]
pub enum MatchLength {
    Longest,
    Shortest,
}

impl MatchLength {
    /// `None` if the library is sure to agree, as it does for a single quantifier.
    pub fn wanted_by(pattern: &Ast) -> Option<Self> {
        preference(pattern).filter(|_| choices(pattern) > 1)
    }
}

pub fn preference(pattern: &Ast) -> Option<MatchLength> {
    match pattern {
        Ast::Alternation(_) => Some(MatchLength::Longest),
        Ast::Concat(parts) => parts.asts.iter().find_map(preference),
        Ast::Group(group) => preference(&group.ast),
        Ast::Repetition(repeated) if is_never(&repeated.op.kind) => None,
        Ast::Repetition(repeated) if is_exact(&repeated.op.kind) => preference(&repeated.ast),
        Ast::Repetition(repeated) => Some(if repeated.greedy { MatchLength::Longest } else { MatchLength::Shortest }),
        _ => None,
    }
}

/// How many quantifiers and alternatives can change the length of a match.
fn choices(pattern: &Ast) -> usize {
    match pattern {
        Ast::Alternation(branches) => branches.asts.len(),
        Ast::Concat(parts) => parts.asts.iter().map(choices).sum(),
        Ast::Group(group) => choices(&group.ast),
        Ast::Repetition(repeated) if is_exact(&repeated.op.kind) => 2 * choices(&repeated.ast).min(1),
        Ast::Repetition(repeated) => 1 + choices(&repeated.ast),
        _ => 0,
    }
}

fn is_exact(quantifier: &RepetitionKind) -> bool {
    matches!(quantifier, RepetitionKind::Range(RepetitionRange::Exactly(_)))
}

/// PostgreSQL drops what is repeated no times, and its preference with it.
fn is_never(quantifier: &RepetitionKind) -> bool {
    matches!(quantifier, RepetitionKind::Range(RepetitionRange::Exactly(0) | RepetitionRange::Bounded(0, 0)))
}
