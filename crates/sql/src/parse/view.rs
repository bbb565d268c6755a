//! The grammar of CREATE VIEW.

use expression::Environment;
use model::{FullName, Result, Type, Value, ViewClock};
use sqlparser::{ast, tokenizer::Token};

use super::{
    MaterializedDefinition, Syntax,
    reader::{Name, Reader, read_all},
    split::{ViewText, items},
    statements::TEMPORARY,
};

#[derive(Clone, Debug)]
pub struct ViewDefinition {
    pub name: Name,
    pub or_replace: bool,
    pub is_temporary: bool,
    pub columns: Vec<String>,
    pub sources: Vec<ListedSource>,
    pub written: Option<ViewClock>,
    pub query: Box<ast::Query>,
    pub text: String,
}

/// An item of `SOURCES`: a name in the view's text, with the columns that it has there, and what it stands for.
#[derive(Clone, Debug)]
pub struct ListedSource {
    pub name: FullName,
    pub is_qualified: bool,
    pub columns: Vec<String>,
    pub meant: Name,
}

pub fn read(ViewText { head, sources, clauses, query }: ViewText) -> Result<Syntax> {
    let mut is_temporary = false;
    let (or_replace, materialized, if_not_exists, (name, columns)) = read_all(head, |reader| {
        reader.expect("create")?;
        let or_replace = reader.eat("or replace");
        is_temporary = reader.eat_any(TEMPORARY).is_some();
        let materialized = (!or_replace).then(|| reader.eat_any(&["materialized", "prebuilt materialized"])).flatten();
        reader.expect("view")?;
        if materialized.is_none() {
            return Ok((or_replace, None, false, reader.view_name()?));
        }
        let (if_not_exists, named) =
            (reader.eat("if not exists"), (reader.name()?, reader.column_names()?.unwrap_or_default()));
        reader.eat("with").then(|| reader.storage_parameters()).transpose()?;
        Ok((false, materialized, if_not_exists, named))
    })?;
    let sources = sources.into_iter().flat_map(items).map(|item| read_all(item, |reader| reader.listed_source()));
    let sources = sources.collect::<Result<_>>()?;
    let written = read_all(clauses, |reader| reader.written_at())?;
    read_all(query, |reader| {
        let (mut text, query) = (reader.rest(), reader.query()?);
        reader.refuse(&["with check option", "with local check option", "with cascaded check option"], "a view")?;
        if !reader.at_end() {
            text.truncate(text[..text.len() - reader.rest().len()].trim_ascii_end().len());
        }
        let view = ViewDefinition { name, or_replace, is_temporary, columns, sources, written, query, text };
        let Some(kind) = materialized else { return Ok(Syntax::CreateView(view)) };
        let (with_data, layout) = (reader.with_data(), (kind == "materialized").then(|| reader.layout()).transpose()?);
        Ok(Syntax::CreateMaterialized(Box::new(MaterializedDefinition { view, if_not_exists, with_data, layout })))
    })
}

impl Reader<'_> {
    /// With the names of its columns.
    pub fn view_name(&mut self) -> Result<(Name, Vec<String>)> {
        let named = (self.name()?, self.column_names()?.unwrap_or_default());
        self.refuse(&["with"], "CREATE VIEW").map(|()| named)
    }

    pub fn written_at(&mut self) -> Result<Option<ViewClock>> {
        self.eat("written at").then(|| self.view_clock()).transpose()
    }

    /// `'instant' IN 'zone'`
    fn view_clock(&mut self) -> Result<ViewClock> {
        let instant =
            expression::parse_text(self.option_value()?.as_bytes(), Type::TimestampTz, &Environment::default());
        let Value::Int(now) = instant? else { unreachable!("an instant is a number") };
        self.expect("in")?;
        Ok(ViewClock { now, time_zone: self.option_value()? })
    }

    /// `schema.name (columns) AS meant`, or `name IN schema (columns) AS meant` if the text leaves the schema out.
    pub fn listed_source(&mut self) -> Result<ListedSource> {
        let Name { schema, name, .. } = self.name()?;
        let is_qualified = schema.is_some();
        let schema = schema.map_or_else(|| self.expect("in").and_then(|()| self.word()), Ok)?;
        // All columns that the view knew may have been dropped since.
        let is_empty = *self.peek(1) == Token::RParen && self.eat_token(Token::LParen) && self.eat_token(Token::RParen);
        let columns = if is_empty { Vec::new() } else { self.in_parentheses(Self::word)? };
        self.expect("as")?;
        Ok(ListedSource { name: FullName { schema, name }, is_qualified, columns, meant: self.name()? })
    }
}
