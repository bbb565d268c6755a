//! Text to tokens, adjusted where `sqlparser` would read them otherwise than PostgreSQL does.

use model::{Error, Result, SqlState};
use sqlparser::{
    keywords::Keyword,
    tokenizer::{Token, TokenWithSpan, Tokenizer},
};

use super::dialect::Postgres;
use crate::limits::{MAX_PIECE_BYTES, too_complex};

/// Words that have a meaning in other dialects, and are ordinary names in PostgreSQL.
#[rustfmt::skip]
const ORDINARY_WORDS: &[Keyword] = {
    use Keyword::*;
    &[
        ANTI, APPLY, ASOF, CEIL, CLUSTER, CONNECT, CONVERT, DISTRIBUTE, DIV, EXCLUDE, EXPLAIN, FLOOR, FORMAT, GLOBAL,
        MATCH, MATCH_CONDITION, MATCH_RECOGNIZE, MEMBER, MINUS, OPEN, OUTPUT, PIVOT, PREWHERE, QUALIFY, REGEXP, RLIKE,
        SAFE_CAST, SAMPLE, SEMI, SETTINGS, SORT, START, STRAIGHT_JOIN, SUBSTR, TOP, TRY_CAST, UNPIVOT, VALUE, VIEW, XOR,
    ]
};

pub fn tokenize(text: &str) -> Result<Vec<TokenWithSpan>> {
    if text.len() > MAX_PIECE_BYTES {
        return Err(too_complex(format!("Its text is longer than {MAX_PIECE_BYTES} bytes.")));
    }
    let mut raw = Vec::new();
    let polling = |token| {
        model::interrupt::poll();
        token
    };
    Tokenizer::new(&Postgres::default(), text)
        .tokenize_with_location_into_buf_with_mapper(&mut raw, polling)
        .map_err(|error| Error::new(SqlState::SYNTAX_ERROR, format!("syntax error: {error}")))?;
    // `1_000` would be read as 1 with the alias `_000`.
    let is_junk = |next: &Token| matches!(next, Token::Word(word) if word.quote_style.is_none());
    if let Some([number, junk]) =
        raw.windows(2).find(|pair| matches!(pair[0].token, Token::Number(..)) && is_junk(&pair[1].token))
    {
        let message = format!("trailing junk after numeric literal at or near \"{number}{junk}\"");
        return Err(Error::new(SqlState::SYNTAX_ERROR, message));
    }
    // `U&"name"` would be read as `u & "name"`.
    let is_quoted = |next: &Token| matches!(next, Token::Word(word) if word.quote_style.is_some());
    if raw
        .windows(3)
        .any(|it| is_any(&it[0].token, &["u"]) && it[1].token == Token::Ampersand && is_quoted(&it[2].token))
    {
        return Err(Error::unsupported("a name with Unicode escapes"));
    }
    raw.retain(|token| !matches!(token.token, Token::Whitespace(_)));
    let mut tokens: Vec<TokenWithSpan> = Vec::with_capacity(raw.len());
    let mut raw = raw.into_iter();
    let mut brackets = Brackets::default();
    while let Some(mut token) = raw.next() {
        model::interrupt::poll();
        if let Some(spelling) = brackets.unreadable(&tokens, &token.token, raw.as_slice()) {
            return Err(Error::unsupported(spelling));
        }
        let before = |words: &[&str]| raw.as_slice().first().is_some_and(|next| is_any(&next.token, words));
        let last = tokens.last().map(|last| &last.token);
        let starts_query = last.is_none_or(|last| {
            *last == Token::LParen
                || *last != Token::Period && is_any(&tokens[0].token, &["insert"])
                || is_any(last, &["as", "union", "intersect", "except", "all", "distinct", "explain"])
        });
        let ends_frame = last.is_some_and(|last| is_any(last, &["row", "preceding", "following"]));
        let is = |word| is_any(&token.token, &[word]);
        if is("distributed") && before(&["by", "replicated", "randomly"]) || is("cluster") && before(&["by"]) {
            // The query of a CREATE TABLE AS must end here, and not take the word for an alias.
            tokens.push(TokenWithSpan::new(Token::SemiColon, token.span));
        } else if is("table") && starts_query && raw.as_slice().first().is_some_and(is_table_name) {
            let select_all = [Token::make_keyword("SELECT"), Token::Mul, Token::make_keyword("FROM")];
            tokens.extend(select_all.map(|word| TokenWithSpan::new(word, token.span)));
            continue;
        } else if is("exclude") && ends_frame && before(&["no"]) {
            raw.nth(1);
            continue;
        } else if is("exclude")
            && ends_frame
            && let Some(&bracket) = brackets.open.last()
        {
            let words = super::exclusion::mark(&mut tokens, bracket, raw.as_slice());
            raw.nth(
                words.ok_or_else(|| Error::new(SqlState::SYNTAX_ERROR, "syntax error at or near \"EXCLUDE\""))? - 1,
            );
            continue;
        } else if is("select")
            && !last.is_some_and(|last| *last == Token::Period || is_any(last, &["as", "for"]))
            && raw.as_slice().first().is_none_or(|next| follows_from(&next.token))
        {
            // `sqlparser` allows an empty select list only before a FROM.
            let unit = tokenize(r#"SELECT FROM (SELECT FROM (SELECT 1) one) "select""#)?;
            tokens.extend(unit.into_iter().map(|it| TokenWithSpan::new(it.token, token.span)));
            continue;
        } else if matches!(token.token, Token::Lt | Token::Gt) && last.is_some_and(|last| is_any(last, &["using"])) {
            return Err(Error::unsupported("ORDER BY .. USING"));
        } else if is("only") && last.is_some_and(|last| is_any(last, &["from", "join"])) {
            // It matters only before a partitioned table, where the binder refuses it.
            continue;
        } else if is("all") && last.is_some_and(|last| is_any(last, &["by"])) && starts_key(raw.as_slice()) {
            // This is the default of GROUP BY. `sqlparser` knows only the ALL that stands for the keys.
            if tokens.iter().nth_back(1).is_some_and(|it| is_any(&it.token, &["group"])) {
                continue;
            }
        } else if matches!(&token.token, Token::Placeholder(mark) if mark == "?") {
            // These are operators of `jsonb`, and no parameters.
            token.token =
                match raw.as_slice().first().filter(|next| next.span.start == token.span.end).map(|next| &next.token) {
                    Some(Token::Pipe) => Token::QuestionPipe,
                    Some(Token::Ampersand) => Token::QuestionAnd,
                    _ => Token::Question,
                };
            if token.token != Token::Question {
                raw.next();
            }
        } else if last == Some(&Token::RParen) && is_search_or_cycle(&token.token, raw.as_slice()) {
            return Err(Error::unsupported("SEARCH or CYCLE in a recursive query"));
        } else if is("by") && before(&["distinct"]) {
            return Err(Error::unsupported("GROUP BY DISTINCT"));
        } else if let Some(keyword) = super::new_words::keyword(&tokens, &token.token, raw.as_slice())
            && let Token::Word(word) = &mut token.token
        {
            word.keyword = keyword;
        } else if let Token::Word(word) = &mut token.token
            && ORDINARY_WORDS.contains(&word.keyword)
            && !(word.keyword == Keyword::TRY_CAST && is_at_cast(raw.as_slice()))
        {
            word.keyword = Keyword::NoKeyword;
        }
        tokens.push(token);
    }
    super::depth::check_tokens(&tokens)?;
    find_plain_substrings(&mut tokens);
    super::word_order::adjust(&mut tokens);
    Ok(tokens)
}

/// Without FROM or FOR, `substring(..)` is a call like any other, and may mean a user's function.
fn find_plain_substrings(tokens: &mut [TokenWithSpan]) {
    // For each open bracket, the place of the `substring` that it belongs to.
    let mut open = Vec::new();
    for at in 1..tokens.len() {
        match &tokens[at].token {
            Token::LParen if is_any(&tokens[at - 1].token, &["substring"]) => open.push(Some(at - 1)),
            Token::LParen => open.push(None),
            Token::RParen => {
                if let Some(Token::Word(word)) = open.pop().flatten().map(|name| &mut tokens[name].token) {
                    word.keyword = Keyword::NoKeyword;
                }
            }
            other => {
                if let Some(name @ Some(_)) = open.last_mut()
                    && is_any(other, &["from", "for"])
                    && !is_any(&tokens[at - 1].token, &["distinct"])
                {
                    *name = None;
                }
            }
        }
    }
}

/// Whether `(.. AS ..)` follows. A table that is called `try_cast` may be followed by a list of columns.
fn is_at_cast(after: &[TokenWithSpan]) -> bool {
    let mut depth = 0;
    let inside = after.iter().map_while(|it| {
        depth += i32::from(it.token == Token::LParen) - i32::from(it.token == Token::RParen);
        (depth > 0).then_some((depth, &it.token))
    });
    inside.into_iter().any(|(depth, token)| {
        model::interrupt::poll();
        depth == 1 && is_any(token, &["as"])
    })
}

/// Either word may also be an alias.
fn is_search_or_cycle(token: &Token, after: &[TokenWithSpan]) -> bool {
    let is_next = |words| after.first().is_some_and(|next| is_any(&next.token, words));
    let after_names = || after.iter().skip(1).step_by(2).find(|it| it.token != Token::Comma);
    is_any(token, &["search"]) && is_next(&["breadth", "depth"])
        || is_any(token, &["cycle"]) && after_names().is_some_and(|it| is_any(&it.token, &["set"]))
}

/// The positions of the brackets that are open, and of the one that was closed last.
#[derive(Default)]
struct Brackets {
    open: Vec<usize>,
    closed: usize,
}

impl Brackets {
    /// Names what ends at `token`, if it is valid in PostgreSQL and `sqlparser` would misread it or call it a syntax error.
    fn unreadable(&mut self, before: &[TokenWithSpan], token: &Token, after: &[TokenWithSpan]) -> Option<&'static str> {
        let follows = |at: usize, words: &[&str]| at > 0 && is_any(&before[at - 1].token, words);
        let ends_with = |first, second| follows(before.len(), second) && follows(before.len() - 1, first);
        let is_names = |list: &[TokenWithSpan]| list.iter().skip(1).step_by(2).all(|it| it.token == Token::Comma);
        match token {
            Token::LParen => self.open.push(before.len()),
            Token::RParen => self.closed = self.open.pop().unwrap_or(0),
            _ => {}
        }
        let is_computed = matches!(token, Token::LParen | Token::Minus | Token::Plus)
            || after.first().is_some_and(|next| next.token == Token::LParen);
        let lists_keys = |at: usize| {
            follows(at, &["rollup", "cube"])
                && at > 1
                && (follows(at - 1, &["by"]) || before[at - 2].token == Token::Comma)
                || follows(at, &["sets"]) && follows(at - 1, &["grouping"])
        };
        let starts_item = |at: usize| at > 0 && matches!(before[at - 1].token, Token::LParen | Token::Comma);
        let is_in_bracketed_key = match (token, before.last().map(|last| &last.token), &self.open[..]) {
            (Token::Comma | Token::RParen, ..) => false,
            (_, Some(Token::RParen), [.., list]) => lists_keys(*list) && starts_item(self.closed),
            (_, Some(Token::LParen), [.., list, key]) => {
                is_any(token, &["select"]) && lists_keys(*list) && starts_item(*key)
            }
            _ => false,
        };
        if is_in_bracketed_key {
            Some("a key of a grouping set that starts with a bracket, unless another pair encloses it,")
        } else if is_computed && ends_with(&["fetch"], &["first", "next"]) {
            Some("an expression as the count of a FETCH")
        } else if is_any(token, &["offset"])
            && (ends_with(&["row", "rows"], &["only"]) || ends_with(&["with"], &["ties"]))
        {
            Some("OFFSET after FETCH, rather than before it,")
        } else if is_any(token, &["sets"])
            && follows(before.len(), &["grouping"])
            && self.open.last().is_some_and(|&at| follows(at, &["sets"]))
        {
            Some("GROUPING SETS directly inside another")
        } else if is_any(token, &["as"])
            && before.last().is_some_and(|last| last.token == Token::RParen)
            && follows(self.closed, &["using"])
            && is_names(&before[self.closed + 1..before.len() - 1])
        {
            Some("a name for the columns of USING")
        } else if *token == Token::Comma
            && self.open.last().is_some_and(|&at| {
                follows(at, &["trim"])
                    && before.get(at + 1).is_some_and(|it| is_any(&it.token, &["leading", "trailing"]))
            })
        {
            Some("trim with LEADING or TRAILING and a comma, rather than FROM,")
        } else if follows(before.len(), &["escape"])
            && matches!(token, Token::SingleQuotedString(_) | Token::EscapedStringLiteral(_) | Token::Placeholder(_))
            && after.first().is_some_and(|next| matches!(next.token, Token::DoubleColon | Token::StringConcat))
        {
            Some("an expression after ESCAPE")
        } else {
            None
        }
    }
}

/// Whether `token` is one of these words, without quotes.
pub fn is_any(token: &Token, words: &[&str]) -> bool {
    matches!(token, Token::Word(word)
        if word.quote_style.is_none() && words.iter().any(|wanted| word.value.eq_ignore_ascii_case(wanted)))
}

/// As opposed to what may follow the keys of a GROUP BY.
fn starts_key(rest: &[TokenWithSpan]) -> bool {
    rest.first().is_some_and(|next| !follows_from(&next.token)) && !super::new_words::ends_group_by(rest)
}

/// Whether it ends a SELECT, or starts one of the clauses after its FROM.
fn follows_from(token: &Token) -> bool {
    let clauses = [
        "where",
        "group",
        "having",
        "window",
        "order",
        "limit",
        "offset",
        "fetch",
        "for",
        "union",
        "intersect",
        "except",
    ];
    *token == Token::RParen || is_any(token, &clauses)
}

/// As opposed to what follows a column that is called `table`.
fn is_table_name(token: &TokenWithSpan) -> bool {
    matches!(&token.token, Token::Word(word) if word.keyword != Keyword::FROM)
}

/// Whether a stored text asks who runs it, or what that role may do. "Yes" is always safe.
pub fn asks_for_role(text: &str) -> bool {
    let Ok(tokens) = tokenize(text) else { return true };
    let tokens = Vec::from_iter(tokens.iter().map(|it| &it.token).filter(|it| !matches!(it, Token::Whitespace(_))));
    tokens.iter().enumerate().any(|(at, token)| {
        let Token::Word(word) = token else { return false };
        let (name, is_call) = (word.value.to_lowercase(), tokens.get(at + 1) == Some(&&Token::LParen));
        let is_keyword = word.quote_style.is_none() && (at == 0 || *tokens[at - 1] != Token::Period);
        match name.as_str() {
            "current_user" | "current_role" | "session_user" | "user" => is_call || is_keyword,
            _ => is_call && (name == "pg_has_role" || name.starts_with("has_") && name.ends_with("_privilege")),
        }
    })
}
