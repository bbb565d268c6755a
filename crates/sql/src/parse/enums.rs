//! The grammar of CREATE TYPE, ALTER TYPE and DROP TYPE, for enum types.

use model::{Error, Result};
use sqlparser::tokenizer::Token;

use super::{Name, Syntax, reader::Reader};

#[derive(Debug)]
pub enum TypeCommand {
    Create {
        name: Name,
        labels: Vec<String>,
    },
    /// `place` is another label, and whether the new one comes after it.
    AddLabel {
        name: Name,
        if_not_exists: bool,
        label: String,
        place: Option<(String, bool)>,
    },
    Drop {
        names: Vec<Name>,
        if_exists: bool,
        cascade: bool,
    },
}

impl Reader<'_> {
    /// None if the statement is of another kind.
    pub fn type_command(&mut self) -> Result<Option<Syntax>> {
        let command = if self.eat("create type") {
            let name = self.name()?;
            if !self.eat("as enum") {
                return Err(Error::unsupported("CREATE TYPE of anything but an enum"));
            }
            self.expect_token(Token::LParen)?;
            let labels = if *self.peek(0) == Token::RParen { Vec::new() } else { self.list(Self::label)? };
            self.expect_token(Token::RParen).map(|()| TypeCommand::Create { name, labels })?
        } else if self.eat("alter type") {
            let name = self.name()?;
            self.refuse(&["rename value", "rename", "set schema"], "ALTER TYPE")?;
            self.expect("add value")?;
            let (if_not_exists, label) = (self.eat("if not exists"), self.label()?);
            let place =
                self.eat_any(&["before", "after"]).map(|side| self.label().map(|other| (other, side == "after")));
            TypeCommand::AddLabel { name, if_not_exists, label, place: place.transpose()? }
        } else if self.eat("drop type") {
            let (if_exists, names) = (self.eat("if exists"), self.list(Self::name)?);
            TypeCommand::Drop { names, if_exists, cascade: self.eat_any(&["cascade", "restrict"]) == Some("cascade") }
        } else {
            return Ok(None);
        };
        Ok(Some(Syntax::Type(Box::new(command))))
    }

    fn label(&mut self) -> Result<String> {
        match self.peek(0) {
            Token::SingleQuotedString(_) | Token::EscapedStringLiteral(_) => self.option_value(),
            _ => Err(self.unexpected()),
        }
    }
}
