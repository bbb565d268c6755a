//! The grammar of the statements that define, fill and read tables.

use model::{Error, NodeId, Result, SqlState};
use sqlparser::tokenizer::Token;

use super::{
    Contents, RelationKind, Syntax, insert,
    modify::WRITES,
    reader::{Reader, read_all, switch},
    split::{StatementText, view_text},
    view,
};
use crate::rights::RoleName;

/// The first words of PostgreSQL's other statements: these are refused, where any other word is a syntax error.
#[rustfmt::skip]
const OTHER_STATEMENTS: &[&str] = &[
    "call", "checkpoint", "cluster", "do", "import", "listen", "load", "lock",
    "notify", "reindex", "security", "vacuum",
];

/// In PostgreSQL these all mean the same.
pub const TEMPORARY: &[&str] =
    &["temp", "temporary", "local temp", "local temporary", "global temp", "global temporary"];

const BOOKMARK: &[&str] =
    &["create or replace bookmark", "drop bookmark if exists", "create bookmark", "drop bookmark"];

/// Says what to do instead, where there is something.
fn refusal(statement: String) -> Error {
    let error = Error::unsupported(&statement);
    error.with_hint(match statement.as_str() {
        "CREATE DATABASE" => "A cluster has one database. Use CREATE SCHEMA.",
        "VACUUM" => "The space of deleted rows is reclaimed in the background.",
        _ => return Error::unsupported(statement),
    })
}

pub fn read(text: &StatementText) -> Result<Syntax> {
    if let Some(parts) = view_text(text.whole) {
        return view::read(parts);
    } else if let Some(insert) = insert::read_in_pieces(&text.pieces)? {
        return Ok(Syntax::Insert(insert));
    }
    let mut syntax = read_all(text.whole, |reader| reader.statement())?;
    if let Syntax::Derived(super::DerivedSyntax::Create { text: kept, .. }) = &mut syntax {
        *kept = text.whole.into();
    }
    Ok(syntax)
}

impl Reader<'_> {
    pub(super) fn statement(&mut self) -> Result<Syntax> {
        if let Some(command) = self.attempt(Self::set_config)? {
            Ok(Syntax::Session(command))
        } else if self.at_query() {
            self.query_or_write().and_then(super::select_into::as_create_table)
        } else if self.at_any(WRITES) {
            self.write(None)
        } else if let Some(command) = self.group_command()? {
            Ok(Syntax::ResourceGroup(command))
        } else if let Some(command) = self.user_command()? {
            Ok(Syntax::User(command))
        } else if let Some(command) = self.location_command()? {
            Ok(Syntax::Location(command))
        } else if let Some(command) = self.subscription_command()? {
            Ok(Syntax::Subscription(command))
        } else if let Some(command) = self.derived_command()? {
            Ok(Syntax::Derived(command))
        } else if let Some((table, command)) = self.attempt(Self::policy_command)? {
            Ok(Syntax::Policy(table, command))
        } else if let Some(command) = self.attempt(Self::partition_command)? {
            Ok(Syntax::Partition(Box::new(command)))
        } else if let Some(syntax) = self.acl_command()? {
            Ok(syntax)
        } else if let Some(syntax) = self.materialized_command()? {
            Ok(syntax)
        } else if let Some(syntax) = self.sequence_command()? {
            Ok(syntax)
        } else if let Some(syntax) = self.function_command()? {
            Ok(syntax)
        } else if let Some(syntax) = self.type_command()? {
            Ok(syntax)
        } else if let Some(syntax) = self.history_command()? {
            Ok(syntax)
        } else if let Some(names) = self.attempt(Self::read_lock)? {
            Ok(Syntax::ReadLock(names))
        } else if self.eat("copy") {
            self.copy()
        } else if let Some(phrase) = self.eat_any(BOOKMARK) {
            let (is_dropped, is_lenient) = (phrase.starts_with("drop"), BOOKMARK[..2].contains(&phrase));
            Ok(Syntax::Bookmark { name: self.word()?, is_dropped, is_lenient })
        } else if self.eat("create") {
            self.create()
        } else if self.eat("alter") {
            self.alter()
        } else if self.eat("comment") {
            self.comment()
        } else if self.eat("drop") {
            self.drop()
        } else if self.eat("truncate") {
            self.eat("table");
            let names = self.list(|reader| {
                // It matters only before a partitioned table, where the binder refuses it.
                if matches!(reader.peek(1), Token::Word(_)) {
                    reader.eat("only");
                }
                reader.name()
            })?;
            let restarts = self.eat_any(&["restart identity", "continue identity"]) == Some("restart identity");
            Ok(Syntax::Truncate { names, restarts, referencing: self.referencing() })
        } else if self.eat_any(&["analyze", "analyse"]).is_some() {
            self.refuse(&["verbose"], "ANALYZE")?;
            let names = if matches!(self.peek(0), Token::Word(_)) { self.list(Self::name)? } else { Vec::new() };
            if *self.peek(0) == Token::LParen {
                return Err(Error::unsupported("ANALYZE with options or a list of columns"));
            }
            Ok(Syntax::Analyze(names))
        } else if self.eat("drain") {
            self.expect("node")?;
            let (name, id) = (self.option_value()?, self.eat("id").then(|| self.option_value()).transpose()?);
            let no_id = |_| Error::new(SqlState::SYNTAX_ERROR, "the id of a node is a number, as in shardline.nodes");
            Ok(Syntax::DrainNode(name, id.map(|id| id.parse().map(NodeId)).transpose().map_err(no_id)?))
        } else if self.eat("cancel") {
            self.expect("query")?;
            Ok(Syntax::CancelQuery(Box::new(self.expr()?)))
        } else if self.eat("explain") {
            self.explain()
        } else if self.eat("declare") {
            self.declare()
        } else if let Some(command) = self.cursor_command()? {
            Ok(Syntax::Session(command))
        } else if let Some(command) = self.prepared_command()? {
            Ok(Syntax::Session(command))
        } else if let Some(command) = self.session_command()? {
            Ok(Syntax::Session(command))
        } else if let Some(word) = self.eat_any(OTHER_STATEMENTS) {
            Err(refusal(word.to_uppercase()))
        } else {
            Err(self.unexpected())
        }
    }

    /// The one mode of LOCK that a snapshot stands in for: the tables stay readable to the end of the transaction.
    fn read_lock(&mut self) -> Result<Option<Vec<super::Name>>> {
        let names = self.eat_any(&["lock table", "lock"]).map(|_| self.list(Self::name)).transpose()?;
        Ok(names.filter(|_| self.eat_any(&["in access share mode nowait", "in access share mode"]).is_some()))
    }

    fn explain(&mut self) -> Result<Syntax> {
        let mut analyze = self.eat_any(&["analyze", "analyse"]).is_some();
        self.refuse(&["verbose"], "EXPLAIN")?;
        if !self.at_query() && self.eat_token(Token::LParen) {
            for (name, value) in self.options()? {
                match (name.as_str(), value.as_deref()) {
                    ("analyze" | "analyse", value) => analyze = switch(&name, value)?,
                    ("format", Some("text")) => {}
                    ("costs" | "timing" | "summary", value) if switch(&name, value)? => {}
                    ("verbose" | "buffers" | "settings" | "wal", value) if !switch(&name, value)? => {}
                    (_, value) => {
                        let option = format!("{name} {}", value.unwrap_or_default()).to_uppercase();
                        return Err(Error::unsupported(format!("EXPLAIN ({})", option.trim_end())));
                    }
                }
            }
        }
        self.refuse(&["execute"], "EXPLAIN")?;
        if !self.at_query() && !self.at_any(&["insert", "create", "update", "delete", "merge"]) {
            return Err(self.unexpected());
        }
        match self.statement()? {
            Syntax::CreateTable { contents: Contents::Columns(_), .. }
            | Syntax::CreateSchema { .. }
            | Syntax::CreateIndex(_)
            | Syntax::CreateExtension
            | Syntax::History(_)
            | Syntax::Function(_)
            | Syntax::ResourceGroup(_)
            | Syntax::Sequence(_)
            | Syntax::Partition(_)
            | Syntax::Type(_)
            | Syntax::Location(_)
            | Syntax::Subscription(_)
            | Syntax::User(_) => {
                Err(Error::new(SqlState::SYNTAX_ERROR, "only a statement that runs a query can be explained"))
            }
            Syntax::Chain(_) => Err(Error::unsupported("EXPLAIN of a statement with a write in its WITH")),
            statement => Ok(Syntax::Explain { analyze, statement: Box::new(statement) }),
        }
    }

    fn create(&mut self) -> Result<Syntax> {
        let or_replace = self.eat("or replace");
        if self.eat_any(&["view", "materialized view", "temp view", "temporary view"]).is_some() {
            // One that is well formed has been read in its parts.
            self.view_name().and_then(|_| Err(self.unexpected()))
        } else if self.eat_any(&["table", "unlogged table"]).is_some() {
            // UNLOGGED allows a crash to lose the rows, and does not promise that it will.
            self.create_table(false, or_replace)
        } else if self.eat_any(TEMPORARY).is_some() {
            match self.eat("table") {
                true => self.create_table(true, or_replace),
                false => Err(refusal(format!("CREATE TEMPORARY {}", self.word()?.to_uppercase()))),
            }
        } else if !or_replace && let Some(kind) = self.eat_any(&["index", "unique index"]) {
            self.create_index(kind == "unique index")
        } else if !or_replace && self.eat("schema") {
            let if_not_exists = self.eat("if not exists");
            let (is_owners_name, name) = (self.eat("authorization"), self.role_name()?);
            let owner = self.eat("authorization").then(|| self.role_name()).transpose()?;
            let owner = owner.or(is_owners_name.then(|| name.clone()));
            self.refuse(&["create", "grant"], "CREATE SCHEMA")?;
            match name {
                RoleName::Named(name) | RoleName::Created(name) => {
                    Ok(Syntax::CreateSchema { name, if_not_exists, owner })
                }
                RoleName::Public => Ok(Syntax::CreateSchema { name: model::PUBLIC.into(), if_not_exists, owner }),
                RoleName::Current | RoleName::Session => Err(Error::unsupported("a schema with no name of its own")),
            }
        } else if !or_replace && self.eat_any(&["extension if not exists", "extension"]).is_some() {
            self.create_extension()
        } else if let Some(kind) = self.eat_any(&["materialized view"]) {
            Err(refusal(format!("CREATE {}", kind.to_uppercase())))
        } else {
            Err(refusal(format!("CREATE {}", self.word()?.to_uppercase())))
        }
    }

    /// The functions of the one that we accept are built in, so the statement does nothing.
    fn create_extension(&mut self) -> Result<Syntax> {
        if self.word()? != "fuzzystrmatch" {
            return Err(refusal("CREATE EXTENSION".into()));
        }
        self.eat("with");
        self.eat_any(&["schema public", "schema pg_catalog"]);
        self.refuse(&["schema", "version"], "CREATE EXTENSION")?;
        self.eat("cascade");
        Ok(Syntax::CreateExtension)
    }

    fn drop(&mut self) -> Result<Syntax> {
        let Some(kind) = self.eat_any(&["table", "view", "materialized view", "schema", "index concurrently", "index"])
        else {
            return Err(Error::unsupported(format!("DROP {}", self.word()?.to_uppercase())));
        };
        let if_exists = self.eat("if exists");
        let cascade = |reader: &mut Self| reader.eat_any(&["cascade", "restrict"]) == Some("cascade");
        Ok(match kind {
            "index" | "index concurrently" => {
                let names = self.list(Self::name)?;
                Syntax::DropIndex { names, if_exists, cascade: cascade(self) }
            }
            "schema" => Syntax::DropSchema { names: self.list(Self::word)?, if_exists, cascade: cascade(self) },
            _ => {
                let kind = RelationKind::ALL.into_iter().find(|it| it.name() == kind).expect("no other is left");
                let purges = |reader: &mut Self| kind == RelationKind::Table && reader.eat("purge");
                let (names, purges_first, cascade) = (self.list(Self::name)?, purges(self), cascade(self));
                match purges_first || purges(self) {
                    true => super::HistoryCommand::DropAndPurge { names, if_exists, cascade }.into(),
                    false => Syntax::Drop { kind, names, if_exists, cascade },
                }
            }
        })
    }
}
