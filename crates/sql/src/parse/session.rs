//! The grammar of settings and transactions.

use model::{Error, Result};
use sqlparser::tokenizer::Token;

use super::{quote_name, reader::Reader};
use crate::{Isolation, SessionCommand, TransactionModes};

impl Reader<'_> {
    pub fn session_command(&mut self) -> Result<Option<SessionCommand>> {
        Ok(Some(if self.eat("set") {
            self.set()?
        } else if self.eat("reset") {
            SessionCommand::Reset { name: self.setting_or_all()? }
        } else if self.eat("show") {
            SessionCommand::Show { name: self.setting_or_all()? }
        } else if self.eat("begin staged") {
            SessionCommand::BeginStaged
        } else if self.eat_any(&["begin work", "begin transaction", "begin", "start transaction"]).is_some() {
            SessionCommand::Begin(self.transaction_modes()?)
        } else if let Some(word) = self.eat_any(&["commit", "end", "rollback", "abort"]) {
            self.eat_any(&["work", "transaction"]);
            self.eat("and no chain");
            self.refuse(&["and chain", "prepared"], &word.to_uppercase())?;
            if word == "rollback" && self.eat("to") {
                self.eat("savepoint");
                return Ok(Some(SessionCommand::RollbackTo(self.word()?)));
            }
            if matches!(word, "commit" | "end") { SessionCommand::Commit } else { SessionCommand::Rollback }
        } else if self.eat("savepoint") {
            SessionCommand::Savepoint(self.word()?)
        } else if self.eat_any(&["release savepoint", "release"]).is_some() {
            SessionCommand::Release(self.word()?)
        } else if self.eat("deallocate") {
            self.eat("prepare");
            SessionCommand::Deallocate { name: if self.eat("all") { None } else { Some(self.word()?) } }
        } else if self.eat("unlisten") {
            if !self.eat_token(Token::Mul) {
                self.word()?;
            }
            SessionCommand::Unlisten
        } else if self.eat_any(&["discard temp", "discard temporary"]).is_some() {
            SessionCommand::DiscardTemporary
        } else if self.eat("discard") {
            self.refuse(&["plans", "sequences"], "DISCARD")?;
            self.expect("all")?;
            SessionCommand::DiscardAll
        } else {
            return Ok(None);
        }))
    }

    fn set(&mut self) -> Result<SessionCommand> {
        if self.eat("session characteristics as transaction") {
            return match self.transaction_modes()? {
                TransactionModes { isolation: Some(isolation), read_only: None } => {
                    let value = ISOLATIONS.iter().find(|(_, level)| *level == isolation).map(|(name, _)| *name);
                    let (name, value) = ("default_transaction_isolation".into(), value.unwrap_or_default().into());
                    Ok(SessionCommand::Set { name, value, local: false })
                }
                TransactionModes { isolation: None, read_only: Some(read_only) } => {
                    let value = if read_only { "on" } else { "off" }.into();
                    Ok(SessionCommand::Set { name: "default_transaction_read_only".into(), value, local: false })
                }
                _ => Err(Error::unsupported("setting several session characteristics at once")),
            };
        }
        self.refuse(&["constraints", "transaction snapshot"], "SET")?;
        if let Some(command) = self.attempt(Self::set_role)? {
            return Ok(command);
        }
        let local = self.eat_any(&["local", "session"]) == Some("local");
        if self.eat("transaction") {
            return Ok(SessionCommand::SetTransaction(self.transaction_modes()?));
        }
        let name = match self.eat_any(&["time zone", "names", "schema"]) {
            Some("time zone") if self.eat("local") => {
                return Ok(SessionCommand::Reset { name: Some("timezone".into()) });
            }
            Some("time zone") => "timezone".into(),
            Some("names") => "client_encoding".into(),
            Some(_) => "search_path".into(),
            None => {
                let name = self.setting()?;
                if !self.eat_token(Token::Eq) {
                    self.expect("to")?;
                }
                name
            }
        };
        if self.eat("default") {
            return match local {
                true => Err(Error::unsupported("SET LOCAL to DEFAULT")),
                false => Ok(SessionCommand::Reset { name: Some(name) }),
            };
        }
        self.refuse(&["interval"], "SET")?;
        let mut values = self.list(Self::option_value)?;
        if name == "search_path" {
            values.iter_mut().for_each(|schema| *schema = quote_name(schema));
        }
        Ok(SessionCommand::Set { name, value: values.join(", "), local })
    }

    fn set_role(&mut self) -> Result<Option<SessionCommand>> {
        let local = self.eat("local");
        let name =
            match self.eat_any(&["role", "session role", "session authorization", "session session authorization"]) {
                None => return Ok(None),
                Some(phrase) if phrase.ends_with("role") => "role",
                Some(_) => "session_authorization",
            };
        let _ = self.eat("to") || self.eat_token(Token::Eq);
        let value = if self.eat("default") { "none".into() } else { self.option_value()? };
        Ok(Some(SessionCommand::Set { name: name.into(), value, local }))
    }

    /// `SELECT set_config('name', 'value', false)` and nothing more, which is how many tools say SET.
    pub fn set_config(&mut self) -> Result<Option<SessionCommand>> {
        if !self.eat("select") || (self.eat("pg_catalog") && !self.eat_token(Token::Period)) || !self.eat("set_config")
        {
            return Ok(None);
        }
        let mut text_after = |token| match (self.eat_token(token), self.peek(0).clone()) {
            (true, Token::SingleQuotedString(text)) => {
                self.eat_token(Token::SingleQuotedString(text.clone())).then_some(text)
            }
            _ => None,
        };
        let (Some(name), Some(value)) = (text_after(Token::LParen), text_after(Token::Comma)) else { return Ok(None) };
        let local = self.eat_token(Token::Comma).then(|| self.eat_any(&["true", "false"])).flatten();
        let local = local.filter(|_| self.eat_token(Token::RParen) && self.at_end());
        Ok(local.map(|local| SessionCommand::SetConfig {
            name: name.to_ascii_lowercase(),
            value,
            local: local == "true",
        }))
    }

    fn setting(&mut self) -> Result<String> {
        Ok(self.dotted_words()?.join(".").to_ascii_lowercase())
    }

    fn setting_or_all(&mut self) -> Result<Option<String>> {
        Ok(match self.eat_any(&["all", "time zone", "transaction isolation level", "session authorization"]) {
            Some("all") => None,
            Some("time zone") => Some("timezone".into()),
            Some("session authorization") => Some("session_authorization".into()),
            Some(_) => Some("transaction_isolation".into()),
            None => Some(self.setting()?),
        })
    }

    fn transaction_modes(&mut self) -> Result<TransactionModes> {
        let mut modes = TransactionModes::default();
        while !self.at_end() {
            if self.eat("isolation level") {
                let level = ISOLATIONS.iter().find(|(name, _)| self.eat(name));
                modes.isolation = Some(level.ok_or_else(|| self.unexpected())?.1);
            } else if let Some(access) = self.eat_any(&["read only", "read write"]) {
                modes.read_only = Some(access == "read only");
            } else if self.eat_any(&["deferrable", "not deferrable"]).is_none() {
                return Err(self.unexpected());
            }
            self.eat_token(Token::Comma);
        }
        Ok(modes)
    }
}

const ISOLATIONS: [(&str, Isolation); 4] = [
    ("read committed", Isolation::ReadCommitted),
    ("read uncommitted", Isolation::ReadCommitted),
    ("repeatable read", Isolation::RepeatableRead),
    ("serializable", Isolation::Serializable),
];
