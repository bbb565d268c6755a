//! QUALIFY, PIVOT, EXCLUDE and ASOF. PostgreSQL has none of them, and so any table, column or alias may be called that.
//!
//! Each is a keyword only where it could not be such a name, so that stored texts keep their meaning.

use sqlparser::{
    keywords::Keyword,
    tokenizer::{Token, TokenWithSpan},
};

use super::tokens::is_any;

/// What may follow an alias or a column, and starts no condition.
#[rustfmt::skip]
const AFTER_NAMES: &[&str] = &[
    "and", "as", "asof", "at", "between", "cluster", "collate", "cross", "distributed", "except", "fetch", "for", "from",
    "full", "group", "having", "ilike", "in", "inner", "intersect", "into", "is", "isnull", "join", "left", "like",
    "limit", "natural", "notnull", "offset", "on", "operator", "or", "order", "qualify", "returning", "right", "set",
    "similar", "tablesample", "union", "using", "when", "where", "window", "with",
];

/// The keyword that `sqlparser` is to take `token` for, if it is one of these words in its new meaning.
pub fn keyword(before: &[TokenWithSpan], token: &Token, after: &[TokenWithSpan]) -> Option<Keyword> {
    let Token::Word(word) = token else { return None };
    let is_keyword = match word.keyword {
        Keyword::QUALIFY => starts_condition(after) || *nth(after, 0) == Token::LParen && follows_clause(before),
        Keyword::EXCLUDE => before.last().is_some_and(|last| last.token == Token::Mul),
        Keyword::PIVOT => matches!([0, 1, 2].map(|at| nth(after, at)), [Token::LParen, Token::Word(_), Token::LParen]),
        // Its own ASOF has another grammar. This word is the one that may stand before any kind of join.
        Keyword::ASOF => return starts_join(after).then_some(Keyword::GLOBAL),
        _ => false,
    };
    is_keyword.then_some(word.keyword)
}

/// Whether the tokens after GROUP BY ALL start a clause that `follows_from` does not list, rather than a key.
pub fn ends_group_by(after: &[TokenWithSpan]) -> bool {
    let (first, second) = (nth(after, 0), nth(after, 1));
    is_any(first, &["with", "on", "returning"])
        || is_any(first, &["distributed", "cluster"]) && is_any(second, &["by", "replicated", "randomly"])
        || is_any(first, &["qualify"]) && starts_condition(&after[1..])
}

fn nth(tokens: &[TokenWithSpan], at: usize) -> &Token {
    tokens.get(at).map_or(&Token::EOF, |it| &it.token)
}

/// Whether these tokens end in an alias or a condition, which neither another alias nor a call can follow.
fn follows_clause(before: &[TokenWithSpan]) -> bool {
    let is_name = |token: &Token| matches!(token, Token::Word(word) if word.keyword == Keyword::NoKeyword);
    let [.., second, last] = before else { return false };
    let is_value = matches!(last.token, Token::Number(..) | Token::SingleQuotedString(_) | Token::Placeholder(_));
    let leads_to_no_table = is_name(&second.token)
        || is_any(&second.token, &["as", "where", "by", "having", "and", "or"])
        || matches!(
            second.token,
            Token::RParen | Token::Eq | Token::Neq | Token::Lt | Token::Gt | Token::LtEq | Token::GtEq
        );
    (is_value || is_name(&last.token))
        && leads_to_no_table
        && before.iter().rev().any(|it| is_any(&it.token, &["from"]))
}

fn starts_join(after: &[TokenWithSpan]) -> bool {
    let mut rest =
        after.iter().take(3).skip_while(|it| is_any(&it.token, &["inner", "left", "right", "full", "outer"]));
    rest.next().is_some_and(|it| is_any(&it.token, &["join"]))
}

fn starts_condition(after: &[TokenWithSpan]) -> bool {
    match (nth(after, 0), nth(after, 1)) {
        // An alias may have a list of columns.
        (Token::LParen, _) => {
            let is_name = |at| matches!(nth(after, at), Token::Word(_));
            let last = (1..).step_by(2).find(|&at| !is_name(at) || *nth(after, at + 1) != Token::Comma);
            !last.is_some_and(|at| is_name(at) && *nth(after, at + 1) == Token::RParen)
        }
        (word, Token::LParen) if is_any(word, &["left", "right"]) => true,
        (word, next) if is_any(word, &["not"]) => !is_any(next, &["in", "like", "ilike", "between", "similar", "null"]),
        (word @ Token::Word(_), _) => !is_any(word, AFTER_NAMES),
        (other, _) => matches!(other, Token::Number(..) | Token::SingleQuotedString(_) | Token::Placeholder(_)),
    }
}
