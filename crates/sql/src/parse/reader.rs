use std::fmt;

use model::{Error, Result, SqlState};
use sqlparser::{
    ast,
    parser::{Parser, ParserError},
    tokenizer::Token,
};

use super::{dialect::Postgres, offsets::Offsets, tokens};
use crate::limits::{MAX_DEPTH, too_complex};

/// PostgreSQL cuts names to this length.
pub use model::role::MAX_NAME_BYTES;

/// A cursor over the tokens of one statement.
pub struct Reader<'a> {
    parser: Parser<'a>,
    offsets: Offsets<'a>,
}

/// Runs `read`, which must consume all of `text`.
pub fn read_all<T>(text: &str, read: impl FnOnce(&mut Reader) -> Result<T>) -> Result<T> {
    let text = &*super::escapes::with_bytes_decoded(text)?;
    let tokens = tokens::tokenize(text)?;
    let dialect = Postgres::for_tokens(&tokens);
    let parser = Parser::new(&dialect).with_recursion_limit(MAX_DEPTH).with_tokens_with_locations(tokens);
    let mut reader = Reader { parser, offsets: Offsets::new(text) };
    let result = read(&mut reader)?;
    if reader.at_end() { Ok(result) } else { Err(reader.unexpected()) }
}

impl Reader<'_> {
    pub fn peek(&self, ahead: usize) -> &Token {
        &self.parser.peek_nth_token_ref(ahead).token
    }

    pub fn advance(&mut self) {
        self.parser.advance_token();
    }

    pub fn at_end(&self) -> bool {
        *self.peek(0) == Token::EOF
    }

    pub fn at_any(&self, words: &[&str]) -> bool {
        tokens::is_any(self.peek(0), words)
    }

    /// Consumes the words of `phrase` if all of them come next.
    pub fn eat(&mut self, phrase: &str) -> bool {
        let found = phrase.split(' ').enumerate().all(|(ahead, word)| tokens::is_any(self.peek(ahead), &[word]));
        if found {
            phrase.split(' ').for_each(|_| self.advance());
        }
        found
    }

    pub fn eat_any<'p>(&mut self, phrases: &[&'p str]) -> Option<&'p str> {
        phrases.iter().copied().find(|phrase| self.eat(phrase))
    }

    pub fn eat_token(&mut self, token: Token) -> bool {
        self.parser.consume_token(&token)
    }

    pub fn expect(&mut self, phrase: &str) -> Result<()> {
        if self.eat(phrase) { Ok(()) } else { Err(self.unexpected()) }
    }

    pub fn expect_token(&mut self, token: Token) -> Result<()> {
        if self.eat_token(token) { Ok(()) } else { Err(self.unexpected()) }
    }

    /// Fails if one of `phrases`, which PostgreSQL would accept here, comes next.
    pub fn refuse(&mut self, phrases: &[&str], place: &str) -> Result<()> {
        match self.eat_any(phrases) {
            Some(phrase) => Err(Error::unsupported(format!("{} in {place}", phrase.to_uppercase()))),
            None => Ok(()),
        }
    }

    pub fn unexpected(&self) -> Error {
        let message = match self.peek(0) {
            Token::EOF => "syntax error at end of input".into(),
            Token::SemiColon => format!("syntax error at or near \"{}\"", self.peek(1)),
            token => format!("syntax error at or near \"{token}\""),
        };
        Error::new(SqlState::SYNTAX_ERROR, message)
    }

    pub fn word(&mut self) -> Result<String> {
        let Token::Word(word) = self.peek(0) else { return Err(self.unexpected()) };
        let name = fold(&word.value, word.quote_style);
        self.advance();
        Ok(name)
    }

    pub fn dotted_words(&mut self) -> Result<Vec<String>> {
        let mut parts = vec![self.word()?];
        while self.eat_token(Token::Period) {
            parts.push(self.word()?);
        }
        Ok(parts)
    }

    pub fn name(&mut self) -> Result<Name> {
        Name::from_parts(self.dotted_words()?)
    }

    /// A quoted string, a word or a number, as the value of an option.
    pub fn option_value(&mut self) -> Result<String> {
        let sign = if self.eat_token(Token::Minus) { "-" } else { "" };
        let value = match self.peek(0) {
            Token::Number(digits, _) => format!("{sign}{digits}"),
            _ if !sign.is_empty() => return Err(self.unexpected()),
            Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) => text.clone(),
            _ => return self.word(),
        };
        self.advance();
        Ok(value)
    }

    /// `name [value], ..)`, after the opening parenthesis.
    pub fn options(&mut self) -> Result<Vec<(String, Option<String>)>> {
        let options = self.list(|reader| {
            let name = reader.word()?;
            let value = match reader.peek(0) {
                Token::Comma | Token::RParen => None,
                Token::LParen | Token::Mul => return Err(Error::unsupported(format!("the option \"{name}\""))),
                _ => Some(reader.option_value()?),
            };
            Ok((name, value))
        })?;
        self.expect_token(Token::RParen)?;
        Ok(options)
    }

    pub fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.eat_token(Token::Comma) {
            items.push(item(self)?);
        }
        Ok(items)
    }

    pub fn in_parentheses<T>(&mut self, item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        self.expect_token(Token::LParen)?;
        let items = self.list(item)?;
        self.expect_token(Token::RParen)?;
        Ok(items)
    }

    pub fn at_query(&self) -> bool {
        let first = (0..).map(|ahead| self.peek(ahead)).find(|token| **token != Token::LParen);
        first.is_some_and(|token| tokens::is_any(token, &["select", "with", "values"]))
    }

    /// A list of columns, if one comes next.
    pub fn column_names(&mut self) -> Result<Option<Vec<String>>> {
        (*self.peek(0) == Token::LParen && !self.at_query()).then(|| self.in_parentheses(Self::word)).transpose()
    }

    pub fn query(&mut self) -> Result<Box<ast::Query>> {
        self.parser.parse_query().map_err(parser_error)
    }

    pub fn expr(&mut self) -> Result<ast::Expr> {
        self.parser.parse_expr().map_err(parser_error)
    }

    pub fn cte(&mut self) -> Result<ast::Cte> {
        self.parser.parse_cte().map_err(parser_error)
    }

    pub fn table_and_joins(&mut self) -> Result<ast::TableWithJoins> {
        self.parser.parse_table_and_joins().map_err(parser_error)
    }

    pub fn select_item(&mut self) -> Result<ast::SelectItem> {
        self.parser.parse_select_item().map_err(parser_error)
    }

    pub fn data_type(&mut self) -> Result<ast::DataType> {
        let written = self.parser.parse_data_type().map_err(parser_error)?;
        if !self.eat("array") {
            return Ok(written);
        }
        // As in PostgreSQL, a size means nothing.
        if self.parser.consume_token(&Token::LBracket) {
            self.whole_number::<u64>()?;
            self.expect_token(Token::RBracket)?;
        }
        Ok(ast::DataType::Array(ast::ArrayElemTypeDef::SquareBracket(Box::new(written), None)))
    }

    /// Runs `read`, and goes back to where it began if that finds nothing.
    pub fn attempt<T>(&mut self, read: impl FnOnce(&mut Self) -> Result<Option<T>>) -> Result<Option<T>> {
        let start = self.parser.index();
        let found = read(self)?;
        while found.is_none() && self.parser.index() > start {
            self.parser.prev_token();
        }
        Ok(found)
    }

    /// The text from the next token on.
    pub fn rest(&mut self) -> String {
        self.offsets.text[self.offsets.of(self.parser.peek_token_ref().span.start)..].into()
    }

    /// Reads an expression, and gives it as it was written.
    pub fn expr_text(&mut self) -> Result<String> {
        self.expr_text_before_options(false)
    }

    /// In `DEFAULT '' NOT NULL COLLATE "C"`, the parser takes the options of the column for operators. They are given back.
    pub fn expr_text_before_options(&mut self, mut may_collate: bool) -> Result<String> {
        let start = self.offsets.of(self.parser.peek_token_ref().span.start);
        self.expr()?;
        loop {
            let is = |back, word| tokens::is_any(self.peek_back(back), &[word]);
            let has_operand =
                !["is", "default", "and", "or"].iter().any(|word| is(3, word)) && *self.peek_back(3) != Token::LParen;
            let name_tokens = if *self.peek_back(2) == Token::Period { 3 } else { 1 };
            let option_tokens = if is(1, "null") && is(2, "not") && has_operand {
                2
            } else if is(name_tokens + 1, "collate") && std::mem::take(&mut may_collate) {
                name_tokens + 1
            } else {
                return Ok(self.offsets.text[start..self.offsets.of(self.parser.get_current_token().span.end)].into());
            };
            (0..option_tokens).for_each(|_| self.parser.prev_token());
        }
    }

    /// With the parentheses.
    pub fn text_in_parentheses(&mut self) -> Result<String> {
        let (start, mut depth) = (self.offsets.of(self.parser.peek_token_ref().span.start), 1);
        self.expect_token(Token::LParen)?;
        while depth > 0 {
            match self.parser.next_token().token {
                Token::LParen => depth += 1,
                Token::RParen => depth -= 1,
                Token::EOF => return Err(self.unexpected()),
                _ => {}
            }
        }
        Ok(self.offsets.text[start..self.offsets.of(self.parser.get_current_token().span.end)].into())
    }

    fn peek_back(&self, behind: usize) -> &Token {
        &self.parser.token_at(self.parser.index().saturating_sub(behind)).token
    }
}

/// Reads a stored default or condition.
pub fn expr_in(text: &str) -> Result<ast::Expr> {
    read_all(text, |reader| reader.expr())
}

pub fn ends_in_collate(expr: &str) -> bool {
    expr.to_ascii_lowercase().contains("collate")
        && read_all(expr, |reader| reader.expr_text_before_options(true)).is_err()
}

fn parser_error(error: ParserError) -> Error {
    match error {
        ParserError::RecursionLimitExceeded => too_complex("It is nested too deeply."),
        ParserError::ParserError(message) | ParserError::TokenizerError(message) => {
            let found = message.split_once("found: ").and_then(|(_, rest)| rest.split(" at Line:").next());
            let summary = match found {
                Some("EOF") => "syntax error at end of input".into(),
                Some(token) => format!("syntax error at or near \"{token}\""),
                None => "syntax error".into(),
            };
            Error::new(SqlState::SYNTAX_ERROR, summary).with_detail(message)
        }
    }
}

/// The value of an option that is a switch. Naming it is enough to turn it on.
pub fn switch(name: &str, value: Option<&str>) -> Result<bool> {
    match value.map(str::to_ascii_lowercase).as_deref() {
        None | Some("true" | "on" | "1") => Ok(true),
        Some("false" | "off" | "0") => Ok(false),
        _ => Err(Error::new(SqlState::SYNTAX_ERROR, format!("{name} requires a Boolean value"))),
    }
}

pub fn identifier(ident: &ast::Ident) -> String {
    fold(&ident.value, ident.quote_style)
}

fn fold(name: &str, quote: Option<char>) -> String {
    let name = &name[..name.floor_char_boundary(MAX_NAME_BYTES)];
    if quote.is_some() { name.into() } else { name.to_ascii_lowercase() }
}

/// The name of a table, a view or a function.
#[derive(Clone, Debug, PartialEq)]
pub struct Name {
    pub database: Option<String>,
    pub schema: Option<String>,
    pub name: String,
}

impl Name {
    pub fn new(name: &ast::ObjectName) -> Result<Self> {
        let parts = name.0.iter().map(|part| part.as_ident().map(identifier)).collect::<Option<_>>();
        Self::from_parts(parts.ok_or_else(|| Error::unsupported(format!("the name {name}")))?)
    }

    pub fn from_parts(mut parts: Vec<String>) -> Result<Self> {
        if parts.len() > 3 {
            let message = format!("improper qualified name (too many dotted names): {}", parts.join("."));
            return Err(Error::new(SqlState::SYNTAX_ERROR, message));
        }
        Ok(Self { name: parts.pop().unwrap_or_default(), schema: parts.pop(), database: parts.pop() })
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.database.iter().chain(&self.schema).try_for_each(|part| write!(f, "{part}."))?;
        f.write_str(&self.name)
    }
}
