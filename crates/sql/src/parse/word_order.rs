//! Clauses that `sqlparser` takes only in another place than SQL allows. The tokens move, and their spans stay.

use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::tokens::is_any;

pub fn adjust(tokens: &mut [TokenWithSpan]) {
    for at in 1..tokens.len().saturating_sub(2) {
        let token = |offset: usize| &tokens[at + offset].token;
        // In `last_value(abs(x) IGNORE NULLS)`, it would give the words to `abs`.
        if tokens[at - 1].token == Token::RParen
            && is_any(token(0), &["ignore", "respect"])
            && is_any(token(1), &["nulls"])
            && *token(2) == Token::RParen
        {
            rotate(&mut tokens[at..at + 3], 2);
        } else if is_any(token(0), &["for"])
            && is_any(token(1), &["update", "share"])
            && let Some((lock, both)) = lock_before_limit(&tokens[at..])
        {
            rotate(&mut tokens[at..at + both], lock);
        }
    }
}

/// For `FOR UPDATE LIMIT 1`: the length of the first clause, and that of both.
fn lock_before_limit(tokens: &[TokenWithSpan]) -> Option<(usize, usize)> {
    let starts_limit = |token: &Token| is_any(token, &["limit", "offset", "fetch"]);
    let mut words = tokens.iter().take_while(|it| {
        model::interrupt::poll();
        matches!(it.token, Token::Word(_) | Token::Comma) && !is_any(&it.token, &["on", "returning", "select"])
    });
    let (lock, mut depth) = (words.position(|it| starts_limit(&it.token))?, 0);
    let ends = |at: &usize| {
        let (token, next) = (&tokens[*at].token, tokens.get(at + 1).map_or(&Token::EOF, |it| &it.token));
        depth += i32::from(*token == Token::LParen) - i32::from(*token == Token::RParen);
        let starts_clause = is_any(token, &["on", "returning", "with"]) && !is_any(next, &["ties"]);
        depth < 0 || depth == 0 && (starts_clause || *token == Token::SemiColon)
    };
    Some((lock, (lock..tokens.len()).find(ends).unwrap_or(tokens.len())))
}

/// Moves the first `count` behind the others.
fn rotate(tokens: &mut [TokenWithSpan], count: usize) {
    let spans = Vec::from_iter(tokens.iter().map(|it| it.span));
    tokens.rotate_left(count);
    tokens.iter_mut().zip(spans).for_each(|(token, span)| token.span = span);
}
