//! The grammar of cursors.

use model::{Error, Result};
use sqlparser::tokenizer::Token;

use super::{Syntax, reader::Reader};
use crate::{Declaration, Motion, SessionCommand};

impl Reader<'_> {
    pub fn declare(&mut self) -> Result<Syntax> {
        let name = self.word()?;
        while self.eat_any(&["asensitive", "insensitive", "no scroll"]).is_some() {}
        self.refuse(&["binary", "scroll"], "DECLARE")?;
        self.expect("cursor")?;
        let with_hold = self.eat_any(&["with hold", "without hold"]) == Some("with hold");
        self.expect("for")?;
        Ok(Syntax::Declare { query: Box::new(Syntax::Query(self.query()?)), cursor: Declaration { name, with_hold } })
    }

    pub fn cursor_command(&mut self) -> Result<Option<SessionCommand>> {
        if self.eat("close") {
            return Ok(Some(SessionCommand::Close { name: if self.eat("all") { None } else { Some(self.word()?) } }));
        }
        let Some(verb) = self.eat_any(&["fetch", "move"]) else { return Ok(None) };
        self.refuse(&["prior", "last", "backward"], &verb.to_uppercase())?;
        let motion = match self.eat_any(&["next", "first", "absolute", "relative", "forward all", "all", "forward"]) {
            Some("next") => Motion::Forward(1),
            Some("first") => Motion::Absolute(1),
            Some("absolute") => Motion::Absolute(self.count()?.ok_or_else(|| self.unexpected())?),
            Some("relative") => Motion::Relative(self.count()?.ok_or_else(|| self.unexpected())?),
            Some("forward all" | "all") => Motion::All,
            _ => Motion::Forward(self.count()?.unwrap_or(1)),
        };
        self.eat_any(&["from", "in"]);
        Ok(Some(SessionCommand::Fetch { name: self.word()?, motion, gives_rows: verb == "fetch" }))
    }

    fn count(&mut self) -> Result<Option<u64>> {
        let count = match self.peek(0) {
            Token::Minus => return Err(Error::unsupported("moving a cursor backward")),
            Token::Number(digits, _) => digits.parse().map_err(|_| self.unexpected())?,
            _ => return Ok(None),
        };
        self.advance();
        Ok(Some(count))
    }
}
