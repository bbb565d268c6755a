//! The grammar of declared partitions.

use model::{
    Error, FullName, Result,
    partitions::{PartitionBound, PartitionEnd, PartitionStrategy},
};
use sqlparser::{ast, tokenizer::Token};

use super::{Name, Parsed, Syntax, identifier, parse, reader::Reader, statements_in};

#[derive(Debug)]
pub enum PartitionCommand {
    Create {
        name: Name,
        if_not_exists: bool,
        parent: Name,
        /// A backup lists them if their order is not the parent's.
        columns: Vec<String>,
        bound: PartitionBound,
    },
    Attach {
        name: Name,
        parent: Name,
        bound: PartitionBound,
    },
    Detach {
        name: Name,
        parent: Name,
    },
    /// `CREATE TABLE .. INHERITS`. The binder refuses it, since a dump's parents must hear of that.
    Inherit {
        name: Name,
        parents: Vec<Name>,
    },
    /// No text says this. It records that a dump's `Attach` or `Inherit` has failed.
    Miss {
        name: Name,
        parents: Vec<Name>,
        inherits: bool,
    },
    /// A partitioned table's keys and hints cover its partitions already, so this does nothing.
    AttachIndex,
}

/// The parent and the bound, if a definition from `shardline.definitions` is that of a partition.
pub fn partition_of(definition: &str) -> Option<(FullName, PartitionBound)> {
    let create = statements_in(definition).next().filter(|first| first.starts_with("CREATE TABLE"))?;
    match parse(create).ok()?.first()?.syntax() {
        Syntax::Partition(command) if let PartitionCommand::Create { parent, bound, .. } = &**command => {
            Some((FullName::new(parent.schema.as_ref()?, &parent.name), bound.clone()))
        }
        _ => None,
    }
}

impl Parsed {
    /// What must be done if the statement fails as a part of a dump, whose later statements will run all the same.
    pub fn after_failure_in_dump(&self) -> Option<Self> {
        let Syntax::Partition(command) = self.syntax() else { return None };
        let (name, parents, inherits) = match &**command {
            PartitionCommand::Attach { name, parent, .. } => (name.clone(), vec![parent.clone()], false),
            PartitionCommand::Inherit { name, parents } => (name.clone(), parents.clone(), true),
            _ => return None,
        };
        let miss = PartitionCommand::Miss { name, parents, inherits };
        Some(Self::new(self.text(), Syntax::Partition(Box::new(miss))))
    }
}

impl Reader<'_> {
    pub fn partition_command(&mut self) -> Result<Option<PartitionCommand>> {
        let Some(phrase) = self.eat_any(&["create table if not exists", "create table", "alter table", "alter index"])
        else {
            return Ok(None);
        };
        if phrase == "alter table" {
            self.eat("only");
        }
        if !matches!(self.peek(0), Token::Word(_)) {
            return Ok(None);
        }
        let first = self.name()?;
        Ok(Some(match phrase {
            "alter index" if self.eat("attach partition") => self.name().map(|_| PartitionCommand::AttachIndex)?,
            "alter table" if self.eat("attach partition") => {
                PartitionCommand::Attach { parent: first, name: self.name()?, bound: self.partition_bound()? }
            }
            "alter table" if self.eat("detach partition") => {
                let name = self.name()?;
                self.eat("concurrently");
                PartitionCommand::Detach { parent: first, name }
            }
            _ if phrase.starts_with("create") && self.eat("partition of") => {
                let (parent, if_not_exists) = (self.name()?, phrase.ends_with("exists"));
                let (columns, bound) = (self.partition_columns()?, self.partition_bound()?);
                self.refuse(&["partition by", "tablespace"], "a partition")?;
                self.eat("with").then(|| self.storage_parameters()).transpose()?;
                PartitionCommand::Create { name: first, if_not_exists, parent, columns, bound }
            }
            _ if phrase.starts_with("create")
                && *self.peek(0) == Token::LParen
                && self.text_in_parentheses().is_ok()
                && self.eat("inherits") =>
            {
                let parents = self.in_parentheses(Self::name)?;
                while !self.at_end() {
                    self.advance();
                }
                PartitionCommand::Inherit { name: first, parents }
            }
            _ => return Ok(None),
        }))
    }

    /// `PARTITION BY ..`, if that comes next.
    pub fn partition_key(&mut self) -> Result<Option<(PartitionStrategy, Vec<String>)>> {
        if !self.eat("partition by") {
            return Ok(None);
        }
        let strategy = match self.eat_any(&["range", "list", "hash"]).ok_or_else(|| self.unexpected())? {
            "range" => PartitionStrategy::Range,
            "list" => PartitionStrategy::List,
            _ => return Err(Error::unsupported("PARTITION BY HASH").with_hint("Use DISTRIBUTED BY.")),
        };
        let column = |reader: &mut Self| match reader.expr()? {
            ast::Expr::Identifier(name) => Ok(identifier(&name)),
            _ => Err(Error::unsupported("an expression in a partition key")),
        };
        let columns = self.in_parentheses(column)?;
        if *self.peek(0) == Token::LParen || self.at_any(&["subpartition"]) {
            return Err(Error::unsupported("a list of partitions in CREATE TABLE"));
        }
        Ok(Some((strategy, columns)))
    }

    fn partition_columns(&mut self) -> Result<Vec<String>> {
        if *self.peek(0) != Token::LParen {
            return Ok(Vec::new());
        }
        self.in_parentheses(Self::word)
            .map_err(|_| Error::unsupported("a partition with constraints or defaults of its own"))
    }

    fn partition_bound(&mut self) -> Result<PartitionBound> {
        if self.eat("default") {
            return Ok(PartitionBound::Default);
        }
        self.expect("for values")?;
        if self.eat("in") {
            return self.in_parentheses(Self::expr_text).map(PartitionBound::List);
        } else if self.eat("with") {
            return Err(Error::unsupported("a hash partition"));
        }
        let end = |reader: &mut Self| match reader.eat_any(&["minvalue", "maxvalue"]) {
            Some("minvalue") => Ok(PartitionEnd::Min),
            Some(_) => Ok(PartitionEnd::Max),
            None => reader.expr_text().map(PartitionEnd::Value),
        };
        let mut ends = |word| self.expect(word).and_then(|()| self.in_parentheses(end));
        Ok(PartitionBound::Range { from: ends("from")?, to: ends("to")? })
    }
}
