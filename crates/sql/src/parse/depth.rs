//! Bounds the depth of a syntax tree, which is copied, printed, visited and dropped by recursion.
//!
//! `sqlparser`'s own limit counts only some of the ways in which it recurses, and none of the chains that it builds in a
//! loop. These checks do not depend on the construct.

use std::ops::ControlFlow;

use model::Result;
use sqlparser::{
    ast::{Expr, Visit, Visitor},
    tokenizer::{Token, TokenWithSpan},
};

use super::tokens::is_any;
use crate::limits::{MAX_DEPTH, MAX_RUN_TOKENS, MAX_SYNTAX_DEPTH, too_complex};

/// What stands in one pair of brackets, or outside of all.
#[derive(Default)]
struct Level {
    /// The tokens since the last separator, and the longest run within any brackets among them.
    run: usize,
    inner: usize,
    /// Of the runs before that separator.
    longest: usize,
}

impl Level {
    fn longest(&self) -> usize {
        self.longest.max(self.run + self.inner)
    }
}

/// Refuses, before any parsing, the tokens that could make too deep a tree.
pub fn check_tokens(tokens: &[TokenWithSpan]) -> Result<()> {
    let (mut level, mut outer, mut links) = (Level::default(), Vec::new(), 0);
    for TokenWithSpan { token, .. } in tokens {
        let is_link = is_any(token, &["union", "intersect", "except", "join"]);
        links += usize::from(is_link);
        if is_link || *token == Token::Comma || is_any(token, &["and", "or", "when"]) {
            level = Level { longest: level.longest(), ..Level::default() };
        } else if matches!(token, Token::LParen | Token::LBracket | Token::LBrace) {
            level.run += 1;
            outer.push(std::mem::take(&mut level));
        } else if matches!(token, Token::RParen | Token::RBracket | Token::RBrace)
            && let Some(around) = outer.pop()
        {
            level = Level { inner: around.inner.max(level.longest()), ..around };
        } else {
            level.run += 1;
        }
        if outer.len() > MAX_DEPTH || level.longest() > MAX_RUN_TOKENS {
            return Err(too_complex("It is nested too deeply."));
        }
    }
    if links > MAX_SYNTAX_DEPTH {
        return Err(too_complex(format!("It has more than {MAX_SYNTAX_DEPTH} joins and set operations.")));
    }
    Ok(())
}

/// For the left side of each operator. A chain such as `a BETWEEN 1 AND 2 BETWEEN ..` is made of short runs.
pub fn is_too_deep(expr: &Expr) -> bool {
    expr.visit(&mut Depth(0)).is_break()
}

struct Depth(usize);

impl Visitor for Depth {
    type Break = ();

    fn pre_visit_expr(&mut self, _: &Expr) -> ControlFlow<()> {
        self.0 += 1;
        if self.0 > MAX_DEPTH { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }

    fn post_visit_expr(&mut self, _: &Expr) -> ControlFlow<()> {
        self.0 -= 1;
        ControlFlow::Continue(())
    }
}
