//! The grammar of CREATE, ALTER and DROP ROLE, which may also say USER or GROUP.

use itertools::Itertools;
use model::{Error, Result, Right, SqlState, role::Attribute};

use super::{quote_name, reader::Reader};
use crate::{
    SessionCommand,
    rights::{Password, RoleName, RoleOptions, UserCommand},
};

const FORM: &str =
    "Write CREATE USER name PASSWORD 'text' [RIGHTS none | read | write | admin], or ALTER USER with either.";

/// Each word with what it says of an attribute. With `no` before it, it says the opposite.
const SWITCHES: [(&str, Attribute, bool); 5] = [
    ("login", Attribute::NoLogin, false),
    ("inherit", Attribute::NoInherit, false),
    ("createrole", Attribute::CreateRole, true),
    ("createdb", Attribute::CreateDb, true),
    ("bypassrls", Attribute::BypassRls, true),
];

impl Reader<'_> {
    pub fn user_command(&mut self) -> Result<Option<UserCommand>> {
        if let Some(verb) = self.eat_any(&["drop user", "drop role", "drop group"]) {
            let (if_exists, says_user) = (self.eat("if exists"), verb == "drop user");
            return Ok(Some(UserCommand::Drop { names: self.list(Self::word)?, if_exists, says_user }));
        }
        let verbs = ["create user", "create role", "create group", "alter user", "alter role", "alter group"];
        let Some(verb) = self.eat_any(&verbs) else { return Ok(None) };
        self.user_definition(verb).map(Some).map_err(|error| match error.state {
            // The usual message quotes the text near the mistake, which may be the password.
            SqlState::SYNTAX_ERROR => {
                Error::new(SqlState::SYNTAX_ERROR, format!("syntax error in {}", verb.to_uppercase())).with_hint(FORM)
            }
            _ => error,
        })
    }

    pub fn role_name(&mut self) -> Result<RoleName> {
        if self.eat("created role") {
            return self.word().map(RoleName::Created);
        }
        Ok(match self.eat_any(&["current_user", "current_role", "session_user"]) {
            Some("session_user") => RoleName::Session,
            Some(_) => RoleName::Current,
            None => Some(self.word()?).filter(|name| name != "public").map_or(RoleName::Public, RoleName::Named),
        })
    }

    fn user_definition(&mut self, verb: &str) -> Result<UserCommand> {
        if verb.starts_with("create") {
            let name = Some(self.word()?).filter(|name| !name.is_empty()).ok_or_else(|| self.unexpected())?;
            let mut options = self.role_options(true)?;
            if verb == "create user" {
                options.attributes.insert(0, (Attribute::NoLogin, false));
            }
            return Ok(UserCommand::Create { name, options });
        }
        self.refuse(&["all"], "ALTER ROLE")?;
        let name = self.role_name()?;
        self.refuse(&["rename", "in database"], "ALTER ROLE")?;
        if let Some(phrase) = self.eat_any(&["add user", "drop user"]) {
            let (revokes, members) = (phrase == "drop user", self.list(Self::role_name)?);
            return Ok(UserCommand::Membership { revokes, roles: vec![name], members, admin_option: false });
        }
        match self.at_any(&["set", "reset"]).then(|| self.session_command()).transpose()?.flatten() {
            None if !self.at_end() => Ok(UserCommand::Alter { name, options: self.role_options(false)? }),
            Some(SessionCommand::Set { name: setting, value, local: false }) if setting != "password" => {
                Ok(UserCommand::Set { name, setting: Some(setting), value: Some(value) })
            }
            Some(SessionCommand::Reset { name: setting }) => Ok(UserCommand::Set { name, setting, value: None }),
            _ => Err(self.unexpected()),
        }
    }

    fn role_options(&mut self, is_new: bool) -> Result<Box<RoleOptions>> {
        self.eat("with");
        let mut options = Box::<RoleOptions>::default();
        while !self.at_end() {
            let switch = SWITCHES.into_iter().find_map(|(word, attribute, holds)| {
                Some((attribute, holds == (self.eat_any(&[word, &format!("no{word}")])? == word)))
            });
            let mut say = |attribute, holds| {
                let is_repeated = options.attributes.iter().any(|it| it.0 == attribute);
                options.attributes.push((attribute, holds));
                if is_repeated { Err(Error::new(SqlState::SYNTAX_ERROR, "redundant options")) } else { Ok(()) }
            };
            if let Some((attribute, holds)) = switch {
                say(attribute, holds)?;
            } else if self.eat("password null") {
                say(Attribute::NoPassword, true)?;
            } else if self.eat_any(&["password", "encrypted password"]).is_some() {
                say(Attribute::NoPassword, false)?;
                options.password = Some(Password(self.quoted().ok_or_else(|| self.unexpected())?));
            } else if !(self.right_option(&mut options)? || is_new && self.member_option(&mut options)?) {
                self.limit_option()?;
            }
        }
        Ok(options)
    }

    fn right_option(&mut self, options: &mut RoleOptions) -> Result<bool> {
        if options.right.is_some() || options.is_superuser.is_some() {
            return Ok(false);
        } else if self.eat("rights") {
            options.right =
                Some(Right::ALL.into_iter().find(|it| self.eat(it.name())).ok_or_else(|| self.unexpected())?);
            return Ok(true);
        }
        options.is_superuser = self.eat_any(&["superuser", "nosuperuser"]).map(|word| word == "superuser");
        Ok(options.is_superuser.is_some())
    }

    fn member_option(&mut self, options: &mut RoleOptions) -> Result<bool> {
        let list = match self.eat_any(&["in role", "in group", "role", "user", "admin"]) {
            None => return Ok(false),
            Some("admin") => &mut options.admins,
            Some("role" | "user") => &mut options.members,
            Some(_) => &mut options.member_of,
        };
        list.extend(self.list(Self::role_name)?);
        Ok(true)
    }

    /// Each is accepted only with the value that every role has here.
    fn limit_option(&mut self) -> Result<()> {
        match self.eat_any(&["noreplication", "replication", "connection limit", "valid until"]) {
            None => Err(self.unexpected()),
            Some("noreplication") => Ok(()),
            Some("connection limit") if self.option_value()? == "-1" => Ok(()),
            Some("valid until") if self.option_value()? == "infinity" => Ok(()),
            Some(option) => Err(Error::unsupported(format!("{} of a role", option.to_uppercase()))),
        }
    }
}

impl UserCommand {
    /// The statement as it may be shown to others, with all of its other options. None if it has no password.
    pub(super) fn without_password(&self) -> Option<String> {
        let (verb, name, options) = match self {
            Self::Create { name, options } => ("CREATE", quote_name(name).to_string(), options),
            Self::Alter { name, options } => ("ALTER", spelled(name), options),
            Self::Set { .. } | Self::Drop { .. } | Self::Membership { .. } => return None,
        };
        let RoleOptions { password, right, is_superuser, attributes, member_of, members, admins } = &**options;
        password.as_ref()?;
        let mut words = vec![format!("{verb} USER {name} PASSWORD ***")];
        let switch = |word: &str, is_on: bool| format!("{}{}", if is_on { "" } else { "NO" }, word.to_uppercase());
        words.extend(right.map(|right| format!("RIGHTS {right}")));
        words.extend(is_superuser.map(|is_on| switch("superuser", is_on)));
        for (word, attribute, holds) in SWITCHES {
            let mut said = attributes.iter().rfind(|it| it.0 == attribute).map(|it| it.1 == holds);
            // CREATE USER implies LOGIN, and CREATE ROLE the opposite.
            if verb == "CREATE" && attribute == Attribute::NoLogin {
                said = (said != Some(true)).then_some(false);
            }
            words.extend(said.map(|is_on| switch(word, is_on)));
        }
        let lists = [("IN ROLE", member_of), ("ROLE", members), ("ADMIN", admins)].into_iter();
        let listed = |(word, names): (_, &Vec<_>)| format!("{word} {}", names.iter().map(spelled).join(", "));
        words.extend(lists.filter(|it| !it.1.is_empty()).map(listed));
        Some(words.join(" "))
    }
}

fn spelled(name: &RoleName) -> String {
    match name {
        RoleName::Named(name) | RoleName::Created(name) => quote_name(name).to_string(),
        RoleName::Current => "CURRENT_USER".into(),
        RoleName::Session => "SESSION_USER".into(),
        RoleName::Public => "PUBLIC".into(),
    }
}
