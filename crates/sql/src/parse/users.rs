//! The grammar of CREATE, ALTER and DROP USER.

use model::{Error, Result, Right, SqlState};
use sqlparser::tokenizer::Token;

use super::reader::Reader;
use crate::{Password, UserCommand};

const FORM: &str = "Write CREATE USER name PASSWORD 'text' [RIGHTS read | write | admin], or ALTER USER with either.";

impl Reader<'_> {
    pub fn user_command(&mut self) -> Result<Option<UserCommand>> {
        if self.eat("drop user") {
            let if_exists = self.eat("if exists");
            return Ok(Some(UserCommand::Drop { names: self.list(Self::word)?, if_exists }));
        }
        let Some(verb) = self.eat_any(&["create user", "alter user"]) else { return Ok(None) };
        // The usual message quotes the text near the mistake, which may be the password.
        let mistake = || Error::new(SqlState::SYNTAX_ERROR, format!("syntax error in {}", verb.to_uppercase()));
        self.user_definition(verb == "create user").map(Some).ok_or_else(|| mistake().with_hint(FORM))
    }

    fn user_definition(&mut self, is_new: bool) -> Option<UserCommand> {
        let name = match self.eat_any(&["current_user", "session_user"]) {
            Some(_) => None,
            None => Some(self.word().ok().filter(|name| !name.is_empty())?),
        };
        self.eat("with");
        let (mut password, mut right) = (None, None);
        while !self.at_end() {
            if password.is_none() && self.eat_any(&["password", "encrypted password"]).is_some() {
                let is_quoted = matches!(self.peek(0), Token::SingleQuotedString(_) | Token::EscapedStringLiteral(_));
                password = Some(Password(self.option_value().ok().filter(|_| is_quoted)?));
            } else if right.is_none() && self.eat("rights") {
                right = Some(Right::ALL.into_iter().find(|right| self.eat(right.name()))?);
            } else if !self.eat("login") {
                return None;
            }
        }
        match is_new {
            true => Some(UserCommand::Create { name: name?, password: password?, right: right.unwrap_or(Right::Read) }),
            false => (password.is_some() || right.is_some()).then_some(UserCommand::Alter { name, password, right }),
        }
    }
}

impl UserCommand {
    /// The statement as it may be shown to others.
    pub(super) fn without_password(&self) -> Option<String> {
        let (verb, name, right) = match self {
            Self::Create { name, right, .. } => ("CREATE", name.as_str(), Some(*right)),
            Self::Alter { name, password: Some(_), right } => {
                ("ALTER", name.as_deref().unwrap_or("CURRENT_USER"), *right)
            }
            Self::Alter { password: None, .. } | Self::Drop { .. } => return None,
        };
        let rights = right.map(|right| format!(" RIGHTS {right}")).unwrap_or_default();
        Some(format!("{verb} USER {name} PASSWORD ***{rights}"))
    }
}
