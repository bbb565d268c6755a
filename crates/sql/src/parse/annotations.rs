//! The grammar of COMMENT and CREATE INDEX.

use std::{convert::Infallible, ops::ControlFlow};

use model::{Error, IndexOrder, KeyKind, Result, SqlState};
use sqlparser::{ast, tokenizer::Token};

use super::{KeyDefinition, Name, RelationKind, Syntax, identifier, reader::Reader};

#[derive(Debug)]
pub enum Commented {
    Schema(String),
    Relation { name: Name, kind: RelationKind },
    Column { relation: Name, name: String },
}

#[derive(Debug)]
pub struct IndexDefinition {
    pub name: Option<String>,
    pub if_not_exists: bool,
    pub table: Name,
    pub method: String,
    pub keys: Vec<(String, IndexOrder)>,
    pub unique: Option<KeyDefinition>,
}

/// PostgreSQL's, and Greenplum's `bitmap`.
const INDEX_METHODS: [&str; 7] = ["btree", "hash", "brin", "gin", "gist", "spgist", "bitmap"];

impl Reader<'_> {
    /// After COMMENT.
    pub fn comment(&mut self) -> Result<Syntax> {
        self.expect("on")?;
        let on = match self.word()?.as_str() {
            "schema" => Commented::Schema(self.word()?),
            "table" => Commented::Relation { name: self.name()?, kind: RelationKind::Table },
            "view" => Commented::Relation { name: self.name()?, kind: RelationKind::View },
            "materialized" if self.eat("view") => {
                Commented::Relation { name: self.name()?, kind: RelationKind::Materialized }
            }
            "sequence" => Commented::Relation { name: self.name()?, kind: RelationKind::Sequence },
            "type" => Commented::Relation { name: self.name()?, kind: RelationKind::Type },
            "column" => self.column_name().map(|(relation, name)| Commented::Column { relation, name })?,
            other => return Err(Error::unsupported(format!("COMMENT ON {}", other.to_uppercase()))),
        };
        self.expect("is")?;
        let text = match self.peek(0) {
            Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) | Token::UnicodeStringLiteral(text) => {
                text.clone()
            }
            Token::DollarQuotedString(text) => text.value.clone(),
            _ if self.at_any(&["null"]) => String::new(),
            _ => return Err(self.unexpected()),
        };
        self.advance();
        Ok(Syntax::Comment { on, text: Some(text).filter(|text| !text.is_empty()) })
    }

    /// `table.column`
    pub fn column_name(&mut self) -> Result<(Name, String)> {
        match self.dotted_words()?.split_last() {
            Some((name, relation @ [_, ..])) => Ok((Name::from_parts(relation.into())?, name.clone())),
            _ => Err(Error::new(SqlState::SYNTAX_ERROR, "column name must be qualified")),
        }
    }

    /// After CREATE INDEX.
    pub fn create_index(&mut self, is_unique: bool) -> Result<Syntax> {
        self.eat("concurrently");
        let if_not_exists = self.eat("if not exists");
        let name = (if_not_exists || !self.at_any(&["on"])).then(|| self.word()).transpose()?;
        self.expect("on")?;
        self.eat("only");
        let table = self.name()?;
        let method = if self.eat("using") { self.word()? } else { INDEX_METHODS[0].into() };
        if !INDEX_METHODS.contains(&method.as_str()) {
            return Err(Error::new(SqlState::UNDEFINED_OBJECT, format!("access method \"{method}\" does not exist")));
        }
        let keys = self.in_parentheses(|reader| reader.index_key(is_unique))?.concat();
        // These columns only make an index faster to read.
        self.eat("include").then(|| self.in_parentheses(Self::word)).transpose()?;
        let nulls_distinct = !is_unique || self.nulls_distinct();
        if self.eat("with") {
            self.storage_parameters()?;
        }
        (!is_unique).then(|| self.where_clause()).transpose()?;
        self.refuse(&["nulls", "tablespace", "where"], if is_unique { "CREATE UNIQUE INDEX" } else { "CREATE INDEX" })?;
        if is_unique && method != INDEX_METHODS[0] {
            return Err(Error::unsupported(format!("a unique index with the access method \"{method}\"")));
        }
        let unique = is_unique.then(|| {
            let (name, columns) = (name.clone(), keys.iter().map(|(column, _)| column.clone()).collect());
            KeyDefinition { name, kind: KeyKind::Index, columns, nulls_distinct, is_enforced: self.is_enforced() }
        });
        Ok(Syntax::CreateIndex(IndexDefinition { name, if_not_exists, table, method, keys, unique }))
    }

    /// A hint on an expression is one on the columns that it names.
    fn index_key(&mut self, is_unique: bool) -> Result<Vec<(String, IndexOrder)>> {
        let is_expression = *self.peek(0) == Token::LParen || matches!(self.peek(1), Token::LParen | Token::Period);
        let mut names = Vec::from_iter((!is_expression).then(|| self.word()).transpose()?);
        if is_expression {
            let ControlFlow::<Infallible>::Continue(()) = ast::visit_expressions(&self.expr()?, |part| {
                names.extend(if let ast::Expr::Identifier(name) = part { Some(identifier(name)) } else { None });
                ControlFlow::Continue(())
            });
        }
        let collation = self.eat("collate").then(|| self.name()).transpose()?;
        let has_class = matches!(self.peek(0), Token::Word(_)) && !self.at_any(&["asc", "desc", "nulls"]);
        has_class.then(|| self.name()).transpose()?;
        if is_unique && (is_expression || has_class || collation.is_some()) {
            return Err(Error::unsupported("an expression, a collation or an operator class in a unique index"));
        }
        let descending = self.eat_any(&["asc", "desc"]) == Some("desc");
        let nulls_first = self.eat_any(&["nulls first", "nulls last"]).map_or(descending, |it| it == "nulls first");
        Ok(names.into_iter().map(|name| (name, IndexOrder { descending, nulls_first })).collect())
    }
}
