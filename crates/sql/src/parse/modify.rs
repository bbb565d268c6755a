//! The grammar of DELETE and UPDATE, and the clauses that INSERT and MERGE share with them.

use model::{Error, Result, SqlState};
use sqlparser::{ast, tokenizer::Token};

use super::{Cell, Name, Syntax, reader::Reader};

/// The first words of the statements that change rows.
pub const WRITES: &[&str] = &["insert", "update", "delete", "merge"];

pub type Assignments = Vec<(String, Cell)>;

#[derive(Debug)]
pub struct Modify {
    pub with: Option<ast::With>,
    pub table: Name,
    pub alias: Option<String>,
    /// None for a DELETE.
    pub assignments: Option<Assignments>,
    /// FROM, or USING.
    pub others: Vec<ast::TableWithJoins>,
    pub condition: Option<ast::Expr>,
    pub returning: Vec<ast::SelectItem>,
}

impl Modify {
    pub fn tag(&self) -> &'static str {
        if self.assignments.is_some() { "UPDATE" } else { "DELETE" }
    }
}

impl Reader<'_> {
    /// Only what follows a WITH tells whether the statement is a query.
    pub fn query_or_write(&mut self) -> Result<Syntax> {
        use ast::SetExpr::{Delete, Insert, Merge, Update};
        let is_query = |query: &ast::Query| !matches!(*query.body, Insert(_) | Update(_) | Delete(_) | Merge(_));
        let only_reads = |query: &ast::Query| {
            is_query(query) && query.with.iter().flat_map(|with| &with.cte_tables).all(|cte| is_query(&cte.query))
        };
        if let Some(query) = self.attempt(|reader| Ok(reader.query().ok().filter(|query| only_reads(query))))? {
            return Ok(Syntax::Query(query));
        }
        self.attempt(Self::with_and_writes)?.map_or_else(|| self.query().map(Syntax::Query), Ok)
    }

    pub fn write(&mut self, with: Option<ast::With>) -> Result<Syntax> {
        Ok(if self.eat("insert") {
            Syntax::Insert(Box::new(self.insert(with)?))
        } else if self.eat("merge") {
            Syntax::Merge(Box::new(self.merge(with)?))
        } else {
            Syntax::Modify(Box::new(self.modify(with)?))
        })
    }

    fn modify(&mut self, with: Option<ast::With>) -> Result<Modify> {
        let deletes = self.eat("delete");
        self.expect(if deletes { "from" } else { "update" })?;
        let (table, alias) = self.target()?;
        let assignments = (!deletes).then(|| self.assignments()).transpose()?;
        let has_others = self.eat(if deletes { "using" } else { "from" });
        let others = if has_others { self.list(Self::table_and_joins)? } else { Vec::new() };
        self.refuse(&["where current of"], if deletes { "DELETE" } else { "UPDATE" })?;
        let (condition, returning) = (self.where_clause()?, self.returning()?);
        Ok(Modify { with, table, alias, assignments, others, condition, returning })
    }

    /// The table that is changed, and its alias.
    pub fn target(&mut self) -> Result<(Name, Option<String>)> {
        self.eat("only");
        let table = self.name()?;
        let at_alias = matches!(self.peek(0), Token::Word(_)) && !self.at_any(&["set", "using", "where", "returning"]);
        Ok((table, (self.eat("as") || at_alias).then(|| self.word()).transpose()?))
    }

    pub fn where_clause(&mut self) -> Result<Option<ast::Expr>> {
        self.eat("where").then(|| self.expr()).transpose()
    }

    pub fn returning(&mut self) -> Result<Vec<ast::SelectItem>> {
        if self.eat("returning") { self.list(Self::select_item) } else { Ok(Vec::new()) }
    }

    pub fn assignments(&mut self) -> Result<Assignments> {
        self.expect("set")?;
        Ok(self.list(Self::assignment)?.into_iter().flatten().collect())
    }

    fn assignment(&mut self) -> Result<Assignments> {
        let Some(names) = self.column_names()? else {
            let name = self.word()?;
            if *self.peek(0) == Token::LBracket {
                return Err(model::Error::unsupported("setting a part of an array or a document"));
            }
            self.expect_token(Token::Eq)?;
            let value = if self.eat("default") { Cell::Default } else { Cell::Expr(Box::new(self.expr()?)) };
            return Ok(vec![(name, value)]);
        };
        self.expect_token(Token::Eq)?;
        if self.at_query() {
            return Err(Error::unsupported("setting several columns from one subquery").with_hint("Use FROM."));
        }
        self.eat("row");
        let values = self.row()?;
        if values.len() != names.len() {
            return Err(Error::new(SqlState::SYNTAX_ERROR, "number of columns does not match number of values"));
        }
        Ok(names.into_iter().zip(values).collect())
    }
}
