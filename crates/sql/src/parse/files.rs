//! The grammar of locations and their grants, and of COPY from and to files.

use model::{
    Error, Result, SqlState,
    files::{Access, DeclaredLocation, FileOptions, StoreSettings},
};
use sqlparser::tokenizer::Token;

use super::reader::Reader;
use crate::LocationCommand;

const FORM: &str =
    "Write CREATE LOCATION name URL 'text' [(setting 'text', ..)], or ALTER LOCATION name (setting 'text', ..).";

impl Reader<'_> {
    pub fn location_command(&mut self) -> Result<Option<LocationCommand>> {
        if self.eat("drop location") {
            return Ok(Some(LocationCommand::Drop { if_exists: self.eat("if exists"), name: self.word()? }));
        }
        let Some(verb) = self.eat_any(&["create location", "alter location"]) else {
            return self.attempt(Self::location_grant);
        };
        // The usual message quotes the text near the mistake, which may be a credential.
        let mistake = || Error::new(SqlState::SYNTAX_ERROR, format!("syntax error in {}", verb.to_uppercase()));
        let mut read = || {
            let name = self.word().ok().filter(|name| !name.is_empty())?;
            let url = if verb == "create location" { Some(self.eat("url").then(|| self.quoted())??) } else { None };
            let settings = StoreSettings(self.file_options().ok().filter(|it| url.is_some() || !it.is_empty())?);
            self.at_end().then_some((name, url, settings))
        };
        Ok(Some(match read().ok_or_else(|| mistake().with_hint(FORM))? {
            (name, Some(url), settings) => LocationCommand::Create(DeclaredLocation::new(name, &url, settings)?),
            (name, None, settings) => LocationCommand::Alter { name, settings },
        }))
    }

    fn location_grant(&mut self) -> Result<Option<LocationCommand>> {
        let Some(verb) = self.eat_any(&["grant", "revoke"]) else { return Ok(None) };
        let access = |reader: &mut Self| Ok(Access::ALL.into_iter().find(|access| reader.eat(access.name())));
        let accesses = match self.eat_any(&["all privileges", "all"]) {
            Some(_) => Some(Access::ALL.into()),
            None => self.list(access)?.into_iter().collect(),
        };
        let Some(accesses) = accesses.filter(|_| self.eat("on location")) else { return Ok(None) };
        let (name, revokes) = (self.word()?, verb == "revoke");
        self.expect(if revokes { "from" } else { "to" })?;
        let users = self.list(|reader| (!reader.eat("public")).then(|| reader.word()).transpose())?;
        Ok(Some(LocationCommand::Grant { name, revokes, accesses, users }))
    }

    /// The next token, if it is a string.
    pub fn quoted(&mut self) -> Option<String> {
        let is_quoted = matches!(self.peek(0), Token::SingleQuotedString(_) | Token::EscapedStringLiteral(_));
        is_quoted.then(|| self.option_value().ok())?
    }

    /// An option without a value is true.
    pub fn file_options(&mut self) -> Result<FileOptions> {
        self.eat("with");
        let given = if self.eat_token(Token::LParen) { self.options()? } else { self.old_file_options()? };
        let count = given.len();
        let options: FileOptions =
            given.into_iter().map(|(name, value)| (name, value.unwrap_or("true".into()))).collect();
        if options.len() < count {
            return Err(Error::new(SqlState::SYNTAX_ERROR, "conflicting or redundant options"));
        }
        Ok(options)
    }
}

impl LocationCommand {
    /// The statement as it may be shown to others.
    pub(super) fn without_settings(&self) -> Option<String> {
        match self {
            Self::Create(DeclaredLocation { name, url, .. }) => Some(format!("CREATE LOCATION {name} URL '{url}' ***")),
            Self::Alter { name, .. } => Some(format!("ALTER LOCATION {name} ***")),
            Self::Drop { .. } | Self::Grant { .. } => None,
        }
    }
}
