//! The grammar of PREPARE and EXECUTE.

use expression::TimeZone;
use model::{Error, Result};
use sqlparser::tokenizer::Token;

use super::{
    modify::WRITES,
    reader::Reader,
    sql_type,
    tokens::{is_any, tokenize},
};
use crate::SessionCommand;

/// When a statement was prepared, and under what time zone.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PreparedAt {
    /// Microseconds since 1970, UTC.
    pub now: i64,
    pub time_zone: TimeZone,
}

impl Reader<'_> {
    pub fn prepared_command(&mut self) -> Result<Option<SessionCommand>> {
        let Some(verb) = self.eat_any(&["prepare", "execute"]) else { return Ok(None) };
        let (name, has_list) = (self.word()?, *self.peek(0) == Token::LParen);
        if verb == "execute" {
            let arguments = if has_list { self.in_parentheses(Self::expr_text)? } else { Vec::new() };
            return Ok(Some(SessionCommand::Execute { name, arguments }));
        } else if name == "transaction" && !has_list && !self.at_any(&["as"]) {
            return Err(Error::unsupported("PREPARE TRANSACTION"));
        }
        let types = if has_list { self.in_parentheses(|reader| sql_type(&reader.data_type()?))? } else { Vec::new() };
        self.expect("as")?;
        if !self.at_query() && !self.at_any(WRITES) {
            return Err(self.unexpected());
        }
        let text = self.rest();
        self.statement()?;
        Ok(Some(SessionCommand::Prepare { name, types, text }))
    }
}

/// Whether an argument of EXECUTE is a quoted literal or NULL, which takes any type.
pub fn is_untyped(argument: &str) -> bool {
    let tokens = tokenize(argument).unwrap_or_default();
    tokens.iter().all(|it| {
        use Token::{
            DollarQuotedString, EscapedStringLiteral, LParen, RParen, SingleQuotedString, UnicodeStringLiteral,
        };
        matches!(
            it.token,
            LParen
                | RParen
                | SingleQuotedString(_)
                | EscapedStringLiteral(_)
                | UnicodeStringLiteral(_)
                | DollarQuotedString(_)
        ) || is_any(&it.token, &["null"])
    })
}
