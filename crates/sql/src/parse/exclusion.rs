//! EXCLUDE in a window's frame, for which `sqlparser` has no node.
//!
//! It travels at the end of the name of the window that the frame's own builds on, behind a character that no name can have.

use model::logical::Exclusion;
use sqlparser::{
    ast::Ident,
    keywords::Keyword,
    tokenizer::{Token, TokenWithSpan},
};

use super::tokens::is_any;

const MARK: char = '\0';

const SPELLINGS: [(&[&str], Exclusion); 3] =
    [(&["current", "row"], Exclusion::CurrentRow), (&["group"], Exclusion::Group), (&["ties"], Exclusion::Ties)];

/// Notes in the window that opens at `bracket` what the words `after` its EXCLUDE say. Returns how many those are.
pub fn mark(tokens: &mut Vec<TokenWithSpan>, bracket: usize, after: &[TokenWithSpan]) -> Option<usize> {
    let (words, _) = SPELLINGS.iter().find(|(words, _)| {
        after.get(words.len()).is_some_and(|end| end.token == Token::RParen)
            && words.iter().zip(after).all(|(word, next)| is_any(&next.token, &[word]))
    })?;
    let first = tokens.get(bracket + 1)?;
    if is_any(&first.token, &["partition", "order", "rows", "range", "groups"]) {
        tokens.insert(bracket + 1, TokenWithSpan::new(Token::make_word("", None), first.span));
    }
    let Token::Word(name) = &mut tokens[bracket + 1].token else { return None };
    (name.value, name.keyword) = (format!("{}{MARK}{}", name.value, words[0]), Keyword::NoKeyword);
    Some(words.len())
}

/// The name that was written, and the frame's exclusion.
pub fn split_exclusion(window_name: &Option<Ident>) -> (Option<Ident>, Exclusion) {
    let marked = window_name.as_ref().and_then(|marked| {
        let (name, word) = marked.value.split_once(MARK)?;
        let (_, exclusion) = SPELLINGS.iter().find(|(words, _)| words[0] == word)?;
        Some(((!name.is_empty()).then(|| Ident { value: name.into(), ..marked.clone() }), *exclusion))
    });
    marked.unwrap_or_else(|| (window_name.clone(), Exclusion::NoOthers))
}
