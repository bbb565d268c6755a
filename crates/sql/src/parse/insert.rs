//! The grammar of INSERT.

use model::{Error, Result, SqlState};
use sqlparser::{ast, tokenizer::Token};

use super::{
    Assignments, Cell, Name, Overriding, Source, Syntax,
    reader::{Reader, read_all},
    tokens,
};

#[derive(Debug)]
pub struct Insert {
    pub with: Option<ast::With>,
    pub table: Name,
    pub alias: Option<String>,
    pub columns: Option<Vec<String>>,
    pub overriding: Overriding,
    pub source: Source,
    pub on_conflict: Option<OnConflict>,
    pub returning: Vec<ast::SelectItem>,
}

#[derive(Debug, PartialEq)]
pub struct OnConflict {
    pub arbiter: Arbiter,
    /// None for DO NOTHING.
    pub assignments: Option<Assignments>,
    pub condition: Option<ast::Expr>,
}

/// Names the keys whose conflicts are handled.
#[derive(Debug, PartialEq)]
pub enum Arbiter {
    AllKeys,
    /// With the condition that a partial index may have.
    Columns(Vec<String>, Option<Box<ast::Expr>>),
    Constraint(String),
}

/// A long list of values, a piece at a time. None if the pieces are of anything else.
pub fn read_in_pieces(pieces: &[&str]) -> Result<Option<Box<Insert>>> {
    let [first, rest @ ..] = pieces else { return Ok(None) };
    let start = (!rest.is_empty()).then(|| read_all(first, |reader| reader.write(None)));
    let Some(Ok(Syntax::Insert(mut insert))) = start else { return Ok(None) };
    let (Source::Rows(rows), None, []) = (&mut insert.source, &insert.on_conflict, &insert.returning[..]) else {
        return Ok(None);
    };
    for (at, piece) in rest.iter().enumerate() {
        let clauses = read_all(piece, |reader| {
            rows.extend(reader.list(Reader::row)?);
            let clauses = (!reader.at_end()).then(|| reader.rest());
            while !reader.at_end() {
                reader.advance();
            }
            Ok(clauses)
        })?;
        if let Some(clauses) = clauses {
            // The text may have been cut within them too.
            let clauses = [&[&clauses[..]], &rest[at + 1..]].concat().join(",");
            (insert.on_conflict, insert.returning) =
                read_all(&clauses, |reader| Ok((reader.on_conflict()?, reader.returning()?)))?;
            break;
        }
    }
    Ok(Some(insert))
}

impl Reader<'_> {
    /// After INSERT.
    pub fn insert(&mut self, with: Option<ast::With>) -> Result<Insert> {
        self.expect("into")?;
        let (table, alias) = (self.name()?, self.eat("as").then(|| self.word()).transpose()?);
        let (columns, overriding) = (self.column_names()?, self.overriding());
        let rows = self.attempt(|reader| {
            if reader.eat("default values") {
                return Ok(Some(vec![Vec::new()]));
            }
            let rows = reader.eat("values").then(|| reader.list(Self::row)).transpose()?;
            // Anything else makes the rows part of a larger query.
            Ok(rows.filter(|_| reader.at_end() || reader.at_any(&["on", "returning"])))
        })?;
        let source = match rows {
            Some(rows) => Source::Rows(rows),
            None => Source::Query(self.query()?),
        };
        let (on_conflict, returning) = (self.on_conflict()?, self.returning()?);
        Ok(Insert { with, table, alias, columns, overriding, source, on_conflict, returning })
    }

    pub fn overriding(&mut self) -> Overriding {
        match self.eat_any(&["overriding system value", "overriding user value"]) {
            None => Overriding::Nothing,
            Some("overriding system value") => Overriding::SystemValue,
            Some(_) => Overriding::UserValue,
        }
    }

    pub fn row(&mut self) -> Result<Vec<Cell>> {
        let mut row = self.in_parentheses(|reader| {
            let alone = matches!(reader.peek(1), Token::Comma | Token::RParen);
            let cell = match reader.peek(0) {
                Token::Number(digits, false) if alone => Cell::Number(digits.as_str().into()),
                Token::SingleQuotedString(text) if alone => Cell::Text(text.as_str().into()),
                word if alone && tokens::is_any(word, &["null"]) => Cell::Null,
                word if alone && tokens::is_any(word, &["default"]) => Cell::Default,
                _ => return Ok(Cell::Expr(Box::new(reader.expr()?))),
            };
            reader.advance();
            Ok(cell)
        })?;
        row.shrink_to_fit();
        Ok(row)
    }

    fn on_conflict(&mut self) -> Result<Option<OnConflict>> {
        if !self.eat("on conflict") {
            return Ok(None);
        }
        let arbiter = if self.eat("on constraint") {
            Arbiter::Constraint(self.word()?)
        } else if *self.peek(0) == Token::LParen {
            let column = |reader: &mut Self| match reader.peek(1) {
                Token::Comma | Token::RParen => reader.word(),
                _ => Err(Error::unsupported("anything but names of columns in ON CONFLICT (..)")),
            };
            Arbiter::Columns(self.in_parentheses(column)?, self.where_clause()?.map(Box::new))
        } else {
            Arbiter::AllKeys
        };
        if self.eat("do nothing") {
            return Ok(Some(OnConflict { arbiter, assignments: None, condition: None }));
        }
        self.expect("do update")?;
        if let Arbiter::AllKeys = arbiter {
            let message = "ON CONFLICT DO UPDATE requires inference specification or constraint name";
            return Err(
                Error::new(SqlState::SYNTAX_ERROR, message).with_hint("For example, ON CONFLICT (column_name).")
            );
        }
        Ok(Some(OnConflict { arbiter, assignments: Some(self.assignments()?), condition: self.where_clause()? }))
    }
}
