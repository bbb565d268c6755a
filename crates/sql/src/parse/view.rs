//! The grammar of CREATE VIEW.

use expression::Environment;
use model::{FullName, Result, Type, Value, ViewClock};
use sqlparser::ast;

use super::reader::{Name, Reader};

#[derive(Debug)]
pub struct ViewDefinition {
    pub name: Name,
    pub or_replace: bool,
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

impl Reader<'_> {
    pub fn view_definition(&mut self, or_replace: bool) -> Result<ViewDefinition> {
        let (name, columns) = (self.name()?, self.column_names()?.unwrap_or_default());
        self.refuse(&["with"], "CREATE VIEW")?;
        let sources = if self.eat("sources") { self.in_parentheses(Self::listed_source)? } else { Vec::new() };
        let written = if self.eat("written at") { Some(self.view_clock()?) } else { None };
        self.expect("as")?;
        let (text, query) = (self.rest(), self.query()?);
        self.refuse(&["with check option", "with local check option", "with cascaded check option"], "a view")?;
        Ok(ViewDefinition { name, or_replace, columns, sources, written, query, text })
    }

    /// `'instant' IN 'zone'`
    fn view_clock(&mut self) -> Result<ViewClock> {
        let instant =
            expression::parse_text(self.option_value()?.as_bytes(), Type::TimestampTz, &Environment::default());
        let (Value::Int(now), _) = instant? else { unreachable!("an instant is a number") };
        self.expect("in")?;
        Ok(ViewClock { now, time_zone: self.option_value()? })
    }

    /// `schema.name (columns) AS meant`, or `name IN schema (columns) AS meant` if the text leaves the schema out.
    fn listed_source(&mut self) -> Result<ListedSource> {
        let Name { schema, name, .. } = self.name()?;
        let is_qualified = schema.is_some();
        let schema = schema.map_or_else(|| self.expect("in").and_then(|()| self.word()), Ok)?;
        let columns = self.in_parentheses(Self::word)?;
        self.expect("as")?;
        Ok(ListedSource { name: FullName { schema, name }, is_qualified, columns, meant: self.name()? })
    }
}
