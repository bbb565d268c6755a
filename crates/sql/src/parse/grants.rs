//! The grammar of GRANT and REVOKE, default privileges, and changes of owners.

use model::{
    Error, Result, SqlState,
    acl::{Kind, Privileges},
};
use sqlparser::tokenizer::Token;

use super::{FunctionName, Name, Syntax, reader::Reader, tokens};
use crate::rights::{AclCommand, Granting, RoleName, UserCommand};

/// The objects of an `AclCommand`.
#[derive(Debug)]
pub enum Targets {
    Relations(Vec<Name>),
    Sequences(Vec<Name>),
    Functions(Vec<FunctionName>),
    /// Of an ALTER TABLE or one of its kin.
    Altered {
        name: Name,
        if_exists: bool,
    },
    AllIn(Kind, Vec<String>),
    Schemas(Vec<String>),
    /// Each name must be the one database's.
    Database(Vec<String>),
    /// All whose owner or grants name the command's roles.
    OfRoles,
}

const PLURALS: [(&str, Kind); 7] = [
    ("tables", Kind::Table),
    ("sequences", Kind::Sequence),
    ("functions", Kind::Function),
    ("routines", Kind::Function),
    ("procedures", Kind::Function),
    ("types", Kind::Type),
    ("schemas", Kind::Schema),
];

#[rustfmt::skip]
const OTHER_OBJECTS: &[&str] = &[
    "procedure", "routine", "type", "domain", "language", "large object", "tablespace", "foreign",
    "parameter",
];

impl Reader<'_> {
    pub fn acl_command(&mut self) -> Result<Option<Syntax>> {
        let (tag, command, targets) = if self.at_any(&["grant", "revoke"]) {
            let mut ahead = (0..).map(|ahead| self.peek(ahead)).take_while(|token| **token != Token::EOF);
            if !ahead.find(|it| tokens::is_any(it, &["on", "to", "from"])).is_some_and(|it| tokens::is_any(it, &["on"]))
            {
                return self.membership().map(|command| Some(Syntax::User(command)));
            }
            let (granting, _, targets) = self.granting(Self::targets)?;
            (if granting.revokes { "REVOKE" } else { "GRANT" }, AclCommand::Grant(granting), targets)
        } else if self.eat("alter default privileges") {
            let (command, targets) = self.default_privileges()?;
            ("ALTER DEFAULT PRIVILEGES", command, targets)
        } else if self.eat("reassign owned by") {
            let (from, _, to) = (self.list(Self::role_name)?, self.expect("to")?, self.role_name()?);
            ("REASSIGN OWNED", AclCommand::ReassignOwned { from, to }, Targets::OfRoles)
        } else if self.eat("drop owned by") {
            let command = AclCommand::DropOwned { roles: self.list(Self::role_name)?, cascade: self.cascades() };
            ("DROP OWNED", command, Targets::OfRoles)
        } else {
            return self.attempt(Self::new_owner);
        };
        Ok(Some(Syntax::Acl { tag, command, targets }))
    }

    pub fn cascades(&mut self) -> bool {
        self.eat_any(&["cascade", "restrict"]) == Some("cascade")
    }

    fn new_owner(&mut self) -> Result<Option<Syntax>> {
        let tags = [
            "ALTER TABLE",
            "ALTER SEQUENCE",
            "ALTER TYPE",
            "ALTER VIEW",
            "ALTER MATERIALIZED VIEW",
            "ALTER SCHEMA",
            "ALTER FUNCTION",
        ];
        let Some(tag) = tags.into_iter().find(|tag| self.eat(tag)) else { return Ok(None) };
        let targets = if tag == "ALTER SCHEMA" {
            Targets::Schemas(vec![self.word()?])
        } else if tag == "ALTER FUNCTION" {
            Targets::Functions(vec![self.function_name()?])
        } else {
            let (if_exists, _, name) = (self.eat("if exists"), self.eat("only"), self.name()?);
            Targets::Altered { name, if_exists }
        };
        let owner = self.eat("owner to").then(|| self.role_name()).transpose()?.filter(|_| self.at_end());
        Ok(owner.map(|owner| Syntax::Acl { tag, command: AclCommand::SetOwner(owner), targets }))
    }

    fn membership(&mut self) -> Result<UserCommand> {
        let revokes = self.eat_any(&["grant", "revoke"]) == Some("revoke");
        let only_option = revokes && self.eat("admin option for");
        let roles = self.list(Self::role_name)?;
        self.expect(if revokes { "from" } else { "to" })?;
        let members = self.list(Self::role_name)?;
        let admin_option = only_option || !revokes && self.eat("with admin option");
        // As in PostgreSQL 15, nothing depends on who granted a role.
        self.granted_by()?;
        self.cascades();
        Ok(UserCommand::Membership { revokes, roles, members, admin_option })
    }

    fn granted_by(&mut self) -> Result<Option<RoleName>> {
        self.eat("granted by").then(|| self.role_name()).transpose()
    }

    /// A whole GRANT or REVOKE. `objects` reads what follows ON.
    fn granting<T>(&mut self, objects: impl FnOnce(&mut Self) -> Result<(Kind, T)>) -> Result<(Granting, Kind, T)> {
        let revokes = self.eat_any(&["grant", "revoke"]).ok_or_else(|| self.unexpected())? == "revoke";
        let only_option = revokes && self.eat("grant option for");
        let listed = match self.eat_any(&["all privileges", "all"]) {
            Some(_) => vec![(None, self.column_names()?.unwrap_or_default())],
            None => self.list(|reader| Ok((Some(reader.privilege()?), reader.column_names()?.unwrap_or_default())))?,
        };
        let (whole, columns): (Vec<_>, Vec<_>) = listed.into_iter().partition(|(_, columns)| columns.is_empty());
        let privileges = whole.into_iter().try_fold(Privileges::NONE, |all, (one, _)| Some(all | one?));
        self.expect("on")?;
        let (kind, objects) = objects(self)?;
        if let Some((name, ..)) = (privileges.unwrap_or_default() - kind.privileges()).each().next() {
            let message = format!("invalid privilege type {name} for {}", kind.name());
            return Err(Error::new(SqlState::INVALID_GRANT_OPERATION, message));
        }
        let valid = Privileges::OF_COLUMNS.only_if(kind == Kind::Table);
        if let Some((named, _)) = columns.iter().find(|it| !valid.contains(it.0.unwrap_or(Privileges::OF_COLUMNS))) {
            let name = named.and_then(|it| it.each().next()).map_or("ALL", |it| it.0);
            let message = format!("invalid privilege type {name} for a column of a {}", kind.name());
            return Err(Error::new(SqlState::INVALID_GRANT_OPERATION, message));
        }
        self.expect(if revokes { "from" } else { "to" })?;
        let grantees = self.list(|reader| {
            reader.eat("group");
            reader.role_name()
        })?;
        let grant_option = only_option || !revokes && self.eat("with grant option");
        let (grantor, cascade) = (self.granted_by()?, revokes && self.cascades());
        Ok((Granting { revokes, privileges, columns, grantees, grant_option, grantor, cascade }, kind, objects))
    }

    fn privilege(&mut self) -> Result<Privileges> {
        let name = self.word()?;
        let unknown = || Error::new(SqlState::SYNTAX_ERROR, format!("unrecognized privilege type \"{name}\""));
        Privileges::named(&name).ok_or_else(unknown)
    }

    fn plural(&mut self) -> Result<Kind> {
        PLURALS.into_iter().find(|it| self.eat(it.0)).map(|it| it.1).ok_or_else(|| self.unexpected())
    }

    fn targets(&mut self) -> Result<(Kind, Targets)> {
        // A table may be called `schema` or `type`.
        if matches!(self.peek(1), Token::Word(_)) && !tokens::is_any(self.peek(1), &["to", "from"]) {
            self.refuse(OTHER_OBJECTS, "GRANT and REVOKE")?;
            match self.eat_any(&["all", "schema", "database", "sequence", "table", "function"]) {
                Some("function") => return Ok((Kind::Function, Targets::Functions(self.list(Self::function_name)?))),
                Some("sequence") => return Ok((Kind::Sequence, Targets::Sequences(self.list(Self::name)?))),
                Some("all") => {
                    let (kind, _) = (self.plural()?, self.expect("in schema")?);
                    return Ok((kind, Targets::AllIn(kind, self.list(Self::word)?)));
                }
                Some("schema") => return Ok((Kind::Schema, Targets::Schemas(self.list(Self::word)?))),
                Some("database") => return Ok((Kind::Database, Targets::Database(self.list(Self::word)?))),
                _ => {}
            }
        }
        Ok((Kind::Table, Targets::Relations(self.list(Self::name)?)))
    }

    fn default_privileges(&mut self) -> Result<(AclCommand, Targets)> {
        let (mut creators, mut targets) = (Vec::new(), Targets::Database(Vec::new()));
        while let Some(phrase) = self.eat_any(&["for role", "for user", "in schema"]) {
            match (phrase, &targets) {
                ("in schema", Targets::Database(_)) => targets = Targets::Schemas(self.list(Self::word)?),
                ("for role" | "for user", _) if creators.is_empty() => creators = self.list(Self::role_name)?,
                _ => return Err(Error::new(SqlState::SYNTAX_ERROR, "conflicting or redundant options")),
            }
        }
        let (granting, kind, ()) = self.granting(|reader| Ok((reader.plural()?, ())))?;
        if !granting.columns.is_empty() {
            return Err(Error::new(SqlState::INVALID_GRANT_OPERATION, "default privileges cannot be set for columns"));
        }
        if let (Kind::Schema, Targets::Schemas(_)) = (kind, &targets) {
            return Err(Error::new(SqlState::INVALID_GRANT_OPERATION, "privileges ON SCHEMAS cannot be IN SCHEMA"));
        }
        Ok((AclCommand::Defaults { creators, kind, granting }, targets))
    }
}
