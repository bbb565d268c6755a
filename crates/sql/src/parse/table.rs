//! The grammar of CREATE TABLE, and of the columns and constraints that ALTER TABLE can add.

use model::{Error, Formula, Generated, Result, Sequence, SqlState, TableColumn, Type};
use sqlparser::{ast::DataType, tokenizer::Token};

use super::{
    Contents, Distributed, ForeignKeyDefinition, KeyDefinition, Layout, Name, SequenceDefinition, Syntax,
    reader::{Reader, switch},
    sql_type,
};
use crate::OnCommit;

/// An item in the parentheses of CREATE TABLE.
#[derive(Debug)]
pub enum Element {
    Column(ColumnDefinition),
    Constraint(Constraint),
    Like(Name, Including),
}

#[derive(Debug)]
pub struct ColumnDefinition {
    /// Its type is `Type::Unknown` if it is not built in. Only the binder can look that up.
    pub column: TableColumn,
    pub user_type: Option<Box<DataType>>,
    pub collation: Option<Name>,
    pub default: Option<Formula>,
    pub sequence: Option<SequenceDefinition>,
    pub constraints: Vec<Constraint>,
}

#[derive(Debug)]
pub enum Constraint {
    Check(CheckDefinition),
    Key(KeyDefinition),
    Foreign(ForeignKeyDefinition),
}

#[derive(Debug)]
pub struct CheckDefinition {
    pub name: Option<String>,
    pub condition: Formula,
}

/// What CREATE TABLE says of how long the table and its rows last. Its schema can make a table temporary too.
#[derive(Clone, Copy, Debug, Default)]
pub struct Lifetime {
    pub is_temporary: bool,
    pub says_on_commit: bool,
    pub on_commit: Option<OnCommit>,
}

/// What CREATE TABLE does if a table has its name.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Existing {
    Fail,
    Keep,
    Replace,
}

/// What LIKE copies beside the columns' names, types and NOT NULL.
#[derive(Debug, Default)]
pub struct Including {
    pub comments: bool,
    pub constraints: bool,
    pub defaults: bool,
    pub identity: bool,
    pub indexes: bool,
}

/// Greenplum's and PostgreSQL's. They say how rows are stored, and change no answer.
#[rustfmt::skip]
const STORAGE_PARAMETERS: &[&str] = &[
    "appendonly", "appendoptimized", "orientation", "compresstype", "compresslevel", "blocksize", "checksum",
    "fillfactor", "parallel_workers", "toast_tuple_target", "vacuum_index_cleanup", "vacuum_truncate",
    "log_autovacuum_min_duration", "deduplicate_items", "pages_per_range", "autosummarize",
];

const SERIAL_TYPES: [(&[&str], Type); 3] = [
    (&["smallserial", "serial2"], Type::SmallInt),
    (&["serial", "serial4"], Type::Integer),
    (&["bigserial", "serial8"], Type::BigInt),
];

impl Reader<'_> {
    /// After CREATE TABLE.
    pub fn create_table(&mut self, is_temporary: bool, or_replace: bool) -> Result<Syntax> {
        let mut lifetime = Lifetime { is_temporary, ..Lifetime::default() };
        let if_not_exists = !or_replace && self.eat("if not exists");
        let name = self.name()?;
        let existing = match or_replace {
            true => self.refuse(&["clone"], "CREATE OR REPLACE TABLE").map(|()| Existing::Replace)?,
            false if if_not_exists => Existing::Keep,
            false => Existing::Fail,
        };
        if self.eat("clone") {
            return self.clone_of(name, if_not_exists, lifetime);
        }
        let mut writes = None;
        let contents = match (self.peek(0), self.peek(1), self.peek(2)) {
            (Token::LParen, Token::RParen, _) => return Err(Error::unsupported("a table with no columns")),
            (Token::LParen, _, after_name) if !matches!(after_name, Token::Comma | Token::RParen) => {
                Contents::Columns(self.in_parentheses(Self::element)?.into_iter().flatten().collect())
            }
            _ => {
                let names = self.column_names()?.unwrap_or_default();
                self.table_clauses(&mut lifetime)?;
                self.expect("as")?;
                let query;
                (query, writes) = self.query_after_writes()?;
                let with_data = self.with_data();
                Contents::Query { names, query, with_data }
            }
        };
        let partition_by = self.partition_key()?;
        self.table_clauses(&mut lifetime)?;
        let mut layout = self.layout()?;
        layout.partition_by = if partition_by.is_some() { partition_by } else { self.partition_key()? };
        let may_not_run = if_not_exists || matches!(contents, Contents::Query { with_data: false, .. });
        let create = Syntax::CreateTable { name, existing, contents, layout, lifetime };
        match writes {
            None => Ok(create),
            Some(_) if may_not_run || or_replace => {
                Err(Error::unsupported("a write in a WITH, with IF NOT EXISTS, OR REPLACE or WITH NO DATA,"))
            }
            Some(links) => Ok(Syntax::Chain(Box::new(super::Chain { links, last: create }))),
        }
    }

    pub fn layout(&mut self) -> Result<Layout> {
        let (cluster_by, distributed) = (self.cluster_by()?, self.distributed()?);
        let cluster_by = if cluster_by.is_some() { cluster_by } else { self.cluster_by()? }.unwrap_or_default();
        Ok(Layout { distributed, cluster_by, partition_by: None })
    }

    fn table_clauses(&mut self, lifetime: &mut Lifetime) -> Result<()> {
        const OTHERS: &[&str] = &["inherits", "partition by", "partition of", "of", "using", "with oids", "tablespace"];
        self.refuse(OTHERS, "CREATE TABLE")?;
        if !self.eat("without oids") && self.eat("with") {
            self.storage_parameters()?;
        }
        if !lifetime.says_on_commit && self.eat("on commit") {
            lifetime.says_on_commit = true;
            lifetime.on_commit = match self.eat_any(&["preserve rows", "delete rows", "drop"]) {
                Some("preserve rows") => None,
                Some("delete rows") => Some(OnCommit::DeleteRows),
                Some(_) => Some(OnCommit::Drop),
                None => return Err(self.unexpected()),
            };
        }
        self.refuse(OTHERS, "CREATE TABLE")
    }

    /// `(name [= value], ..)`. They have no effect, since every table is stored in compressed columns.
    pub fn storage_parameters(&mut self) -> Result<()> {
        let parameter = |reader: &mut Self| {
            let name = reader.dotted_words()?.join(".");
            let value = reader.eat_token(Token::Eq).then(|| reader.option_value()).transpose()?;
            match name.trim_start_matches("toast.") {
                "oids" if switch("oids", value.as_deref())? => Err(Error::unsupported("a table with OIDS")),
                known if known == "oids" || known.starts_with("autovacuum_") || STORAGE_PARAMETERS.contains(&known) => {
                    Ok(())
                }
                _ => Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, format!("unrecognized parameter \"{name}\""))),
            }
        };
        self.in_parentheses(parameter).map(drop)
    }

    /// `CLUSTER BY (a, b)`, or `CLUSTER BY NONE`, if that comes next.
    pub fn cluster_by(&mut self) -> Result<Option<Vec<String>>> {
        // The tokenizer puts a semicolon before CLUSTER.
        let starts =
            |reader: &mut Self| Ok((reader.eat_token(Token::SemiColon) && reader.eat("cluster by")).then_some(()));
        let columns =
            |reader: &mut Self| if reader.eat("none") { Ok(Vec::new()) } else { reader.in_parentheses(Self::word) };
        self.attempt(starts)?.map(|()| columns(self)).transpose()
    }

    pub fn distributed(&mut self) -> Result<Distributed> {
        // The tokenizer puts a semicolon before DISTRIBUTED.
        if !self.eat_token(Token::SemiColon) {
            return Ok(Distributed::Unsaid);
        }
        let said = if self.eat("distributed by") {
            Distributed::By(self.in_parentheses(Self::word)?)
        } else if self.eat("distributed replicated") {
            Distributed::Replicated
        } else {
            self.expect("distributed randomly").map(|()| Distributed::Randomly)?
        };
        Ok(if self.eat("implied") { Distributed::Implied(Box::new(said)) } else { said })
    }

    /// None for Greenplum's `COLUMN name ENCODING (..)` and `DEFAULT COLUMN ENCODING (..)`.
    fn element(&mut self) -> Result<Option<Element>> {
        let is_encoding = self.attempt(|reader| {
            let has_column = reader.eat("default column") || reader.eat("column") && reader.word().is_ok();
            Ok((has_column && reader.eat("encoding")).then_some(()))
        })?;
        Ok(Some(if is_encoding.is_some() {
            return self.storage_parameters().map(|()| None);
        } else if self.eat("like") {
            Element::Like(self.name()?, self.including()?)
        } else if let Some(constraint) = self.table_constraint("CREATE TABLE")? {
            Element::Constraint(constraint)
        } else {
            Element::Column(self.column_definition("CREATE TABLE")?)
        }))
    }

    fn including(&mut self) -> Result<Including> {
        // No table here has any of the last four.
        #[rustfmt::skip]
        const PARTS: &[&str] = &[
            "all", "comments", "constraints", "defaults", "identity", "indexes",
            "compression", "generated", "statistics", "storage",
        ];
        let mut including = Including::default();
        while let Some(verb) = self.eat_any(&["including", "excluding"]) {
            let part = self.eat_any(PARTS).ok_or_else(|| self.unexpected())?;
            let Including { comments, constraints, defaults, identity, indexes } = &mut including;
            for (name, is_included) in PARTS[1..].iter().zip([comments, constraints, defaults, identity, indexes]) {
                if part == "all" || part == *name {
                    *is_included = verb == "including";
                }
            }
        }
        Ok(including)
    }

    /// None if something else comes next.
    pub fn table_constraint(&mut self, place: &str) -> Result<Option<Constraint>> {
        let is_named = self.at_any(&["constraint"]);
        match self.constraint(None, place)? {
            None if is_named => Err(self.unexpected()),
            constraint => Ok(constraint),
        }
    }

    /// `[CONSTRAINT name]`, and a CHECK or a key. It also takes the name from before a NOT NULL or a DEFAULT.
    fn constraint(&mut self, column: Option<&str>, place: &str) -> Result<Option<Constraint>> {
        let name = self.eat("constraint").then(|| self.word()).transpose()?;
        self.refuse(&["exclude using"], place)?;
        if let Some(key) = self.foreign_key(name.clone(), column)? {
            return Ok(Some(Constraint::Foreign(key)));
        } else if let Some(key) = self.key(name.clone(), column, place)? {
            return Ok(Some(Constraint::Key(key)));
        } else if !self.eat("check") {
            return Ok(None);
        }
        self.expect_token(Token::LParen)?;
        let sql = self.expr_text()?;
        self.expect_token(Token::RParen)?;
        let condition = Formula { sql, written: self.written_at()? };
        // No table inherits from another.
        self.eat("no inherit");
        self.refuse(&["not valid"], place)?;
        Ok(Some(Constraint::Check(CheckDefinition { name, condition })))
    }

    pub fn column_definition(&mut self, place: &str) -> Result<ColumnDefinition> {
        let name = self.word()?;
        let serial = SERIAL_TYPES.iter().find(|(names, _)| self.eat_any(names).is_some()).map(|(_, ty)| *ty);
        let written = serial.is_none().then(|| self.data_type()).transpose()?;
        let mut ty = match written.as_ref().map(sql_type).transpose() {
            Err(error) if error.state == SqlState::UNDEFINED_OBJECT => Type::Unknown,
            ty => ty?.or(serial).expect("it is one or the other"),
        };
        let user_type = written.filter(|_| ty == Type::Unknown).map(Box::new);
        // Older backups say this of a column that CREATE TABLE AS made from a computed numeric.
        if ty.is_numeric() && self.eat("not rounded") {
            ty = Type::LongNumeric;
        }
        let conflict = |what| Err(Error::new(SqlState::SYNTAX_ERROR, format!("{what} for column \"{name}\"")));
        let (mut default, mut sequence, mut constraints) = (
            None,
            serial.map(|_| SequenceDefinition { sequence: Sequence::new(Generated::Serial), name: None }),
            vec![],
        );
        let (mut says_null, mut says_not_null, mut collation) = (false, false, None);
        loop {
            if let Some(constraint) = self.constraint(Some(&name), place)? {
                constraints.push(constraint);
            } else if self.eat("not null") {
                says_not_null = true;
            } else if self.eat("null") {
                says_null = true;
            } else if self.at_any(&["default", "generated"]) && (default.is_some() || sequence.is_some()) {
                return conflict("multiple default values specified");
            } else if self.eat("default") {
                // An older backup may have a COLLATE that can only be the default's own.
                let sql = self.expr_text_before_options(collation.is_none() && ty.scalar().is_string())?;
                default = Some(Formula { sql, written: self.written_at()? });
            } else if self.eat("generated") {
                sequence = Some(self.identity()?);
            } else if let Some(definition) = sequence.as_mut().filter(|_| self.eat("sequence name")) {
                definition.name = Some(self.word()?);
            } else if serial.is_some() && self.eat("sequence") {
                sequence = Some(self.sequence_of_column(Generated::Serial)?);
            } else if collation.is_none() && self.eat("collate") {
                collation = Some(self.name()?);
            } else if self.eat("encoding") {
                self.storage_parameters()?;
            } else {
                break;
            }
        }
        self.refuse(&["compression"], place)?;
        let not_null = says_not_null || sequence.is_some();
        if not_null && says_null {
            return conflict("conflicting NULL/NOT NULL declarations");
        }
        Ok(ColumnDefinition {
            column: TableColumn { name, ty, not_null },
            user_type,
            collation,
            default,
            sequence,
            constraints,
        })
    }

    /// After DEFAULT.
    pub fn default_value(&mut self) -> Result<Formula> {
        Ok(Formula { sql: self.expr_text()?, written: self.written_at()? })
    }

    /// `ALWAYS` or `BY DEFAULT`.
    pub fn generated(&mut self) -> Result<Generated> {
        if self.eat("always") {
            Ok(Generated::Always)
        } else {
            self.expect("by default").map(|()| Generated::ByDefault)
        }
    }

    pub fn whole_number<T: std::str::FromStr>(&mut self) -> Result<T> {
        let text = self.option_value()?;
        let invalid = |_| Error::new(SqlState::INVALID_TEXT, format!("invalid input for type bigint: \"{text}\""));
        text.parse().map_err(invalid)
    }
}
