//! The grammar of a WITH in which some queries are writes.

use model::{Error, Result};
use sqlparser::{
    ast::{self, helpers::attached_token::AttachedToken},
    tokenizer::Token,
};

use super::{Syntax, modify::WRITES, reader::Reader};

#[derive(Debug)]
pub struct Chain {
    pub links: Vec<Link>,
    /// A query, a write or a CREATE TABLE AS.
    pub last: Syntax,
}

/// An item of the WITH.
#[derive(Debug)]
pub enum Link {
    /// It has one query.
    Query(ast::With),
    Write {
        name: String,
        columns: Vec<String>,
        write: Box<Syntax>,
    },
}

impl Reader<'_> {
    /// None unless a WITH comes next that has a write, or that stands before one.
    pub fn with_and_writes(&mut self) -> Result<Option<Syntax>> {
        if !self.eat("with") {
            return Ok(None);
        }
        let recursive = self.eat("recursive");
        let with = |cte_tables| ast::With { with_token: AttachedToken::empty(), recursive, cte_tables };
        let links = self.list(|reader| match reader.attempt(Self::named_write)? {
            Some(write) => Ok(write),
            None => Ok(Link::Query(with(vec![reader.cte()?]))),
        })?;
        if links.iter().all(|link| matches!(link, Link::Query(_))) {
            let queries =
                links.into_iter().flat_map(|link| if let Link::Query(it) = link { it.cte_tables } else { Vec::new() });
            return self.at_any(WRITES).then(|| self.write(Some(with(queries.collect())))).transpose();
        } else if recursive {
            return Err(Error::unsupported("a write in a WITH RECURSIVE"));
        }
        let last = match self.at_any(WRITES) {
            true => self.write(None)?,
            false if self.at_any(&["with"]) => return Err(self.unexpected()),
            false => Syntax::Query(self.query()?),
        };
        Ok(Some(Syntax::Chain(Box::new(Chain { links, last }))))
    }

    /// A query, and the items of its WITH if one of those is a write.
    pub fn query_after_writes(&mut self) -> Result<(Box<ast::Query>, Option<Vec<Link>>)> {
        let (links, last) = match self.query_or_write()? {
            Syntax::Chain(chain) => (Some(chain.links), chain.last),
            other => (None, other),
        };
        if let Syntax::Query(query) = last {
            Ok((query, links))
        } else {
            Err(Error::unsupported("a write inside a query"))
        }
    }

    fn named_write(&mut self) -> Result<Option<Link>> {
        let (Ok(name), Ok(columns)) = (self.word(), self.column_names()) else { return Ok(None) };
        let has_as = self.eat_any(&["as materialized", "as not materialized", "as"]).is_some();
        if !(has_as && self.eat_token(Token::LParen) && self.at_any(WRITES)) {
            return Ok(None);
        }
        self.refuse(&["merge"], "a WITH")?;
        let write = Box::new(self.write(None)?);
        self.expect_token(Token::RParen)?;
        Ok(Some(Link::Write { name, columns: columns.unwrap_or_default(), write }))
    }
}
