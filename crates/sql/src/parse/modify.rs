//! The grammar of DELETE and UPDATE.

use model::{Error, Result, SqlState};
use sqlparser::{
    ast::{self, helpers::attached_token::AttachedToken},
    tokenizer::Token,
};

use super::{Cell, Name, Syntax, reader::Reader};

#[derive(Debug)]
pub struct Modify {
    pub with: Option<ast::With>,
    pub table: Name,
    pub alias: Option<String>,
    /// None for a DELETE.
    pub assignments: Option<Vec<(String, Cell)>>,
    /// FROM, or USING.
    pub others: Vec<ast::TableWithJoins>,
    pub condition: Option<ast::Expr>,
}

impl Reader<'_> {
    /// Only what follows a WITH tells whether the statement is a query.
    pub fn query_or_modify(&mut self) -> Result<Syntax> {
        let is_query = |query: &ast::Query| !matches!(*query.body, ast::SetExpr::Update(_) | ast::SetExpr::Delete(_));
        match self.attempt(|reader| Ok(Some(reader.query()?).filter(|query| is_query(query))))? {
            Some(query) => Ok(Syntax::Query(query)),
            None => self.modify(),
        }
    }

    pub fn modify(&mut self) -> Result<Syntax> {
        let with = self.eat("with").then(|| self.with()).transpose()?;
        let deletes = self.eat("delete");
        self.expect(if deletes { "from" } else { "update" })?;
        self.eat("only");
        let table = self.name()?;
        let at_alias = matches!(self.peek(0), Token::Word(_)) && !self.at_any(&["set", "using", "where", "returning"]);
        let alias = (self.eat("as") || at_alias).then(|| self.word()).transpose()?;
        let assignments = (!deletes).then(|| self.assignments()).transpose()?;
        let has_others = self.eat(if deletes { "using" } else { "from" });
        let others = if has_others { self.list(Self::table_and_joins)? } else { Vec::new() };
        let name = if deletes { "DELETE" } else { "UPDATE" };
        self.refuse(&["where current of"], name)?;
        let condition = self.eat("where").then(|| self.expr()).transpose()?;
        self.refuse(&["returning"], name)?;
        Ok(Syntax::Modify(Box::new(Modify { with, table, alias, assignments, others, condition })))
    }

    fn with(&mut self) -> Result<ast::With> {
        let recursive = self.eat("recursive");
        Ok(ast::With { with_token: AttachedToken::empty(), recursive, cte_tables: self.list(Self::cte)? })
    }

    fn assignments(&mut self) -> Result<Vec<(String, Cell)>> {
        self.expect("set")?;
        Ok(self.list(Self::assignment)?.into_iter().flatten().collect())
    }

    fn assignment(&mut self) -> Result<Vec<(String, Cell)>> {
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
