//! The aliases of a select list, as names in its later items and in QUALIFY. Any column of the same name wins.

use std::ops::ControlFlow;

use itertools::Itertools;
use model::{Error, Expr, Result, SqlState, logical::Logical};
use sqlparser::ast;

use super::{QueryBinder, asof_join::alias_of, deferred::Work, fail, refuse, scope::Clause};
use crate::parse::identifier;

pub struct Alias {
    pub name: String,
    /// Among the outputs.
    pub position: usize,
    pub value: Expr,
}

impl QueryBinder<'_> {
    /// For a name that no column has, as `error` says.
    pub fn in_place_of_column(&mut self, parts: &[String], error: Error) -> Result<Expr> {
        if let Some(argument) = self.argument_named(parts, &error) {
            return Ok(argument);
        }
        let ([name], SqlState::UNDEFINED_COLUMN) = (parts, error.state) else { return Err(error) };
        let at = match self.block().aliases.iter().positions(|alias| alias.name == *name).collect_vec()[..] {
            [] => return Err(error),
            [at] => at,
            _ => return fail(SqlState::AMBIGUOUS_COLUMN, format!("column reference \"{name}\" is ambiguous")),
        };
        self.require_version_9("an alias of the same select list")?;
        let value = self.block().aliases[at].value.clone();
        refuse(&[(self.has_series(&value), "using the alias of a set-returning function")])?;
        if let Clause::Grouped(place) | Clause::Plain(place) = self.block().clause
            && self.reads_window(&value)
        {
            return fail(SqlState::WINDOWING_ERROR, format!("window functions are not allowed in {place}"));
        }
        let value = self.typed(value).map(|value| self.once(value))?;
        self.block().aliases[at].value = value.clone();
        self.mentions.extend(self.reads(&value));
        Ok(value)
    }

    fn reads_window(&self, value: &Expr) -> bool {
        let read = self.reads(value);
        self.blocks.last().is_some_and(|block| block.windows.iter().any(|part| read.contains(&part.output)))
    }

    /// After their last use. An output then shares the value that its alias has stood for.
    pub fn end_aliases(&mut self, outputs: &mut [(String, Expr)]) -> Result<()> {
        let aliases = std::mem::take(&mut self.block().aliases);
        let of_windows = aliases.iter().any(|alias| self.reads_window(&alias.value));
        let mut aggregated = self
            .blocks
            .last()
            .into_iter()
            .flat_map(|block| &block.aggregates)
            .flat_map(|part| part.request.args.iter().chain(part.request.order.iter().map(|key| &key.expr)));
        if of_windows && aggregated.any(|arg| self.reads_window(arg)) {
            return fail(SqlState::GROUPING_ERROR, "aggregate function calls cannot contain window function calls");
        }
        aliases.into_iter().for_each(|alias| outputs[alias.position].1 = alias.value);
        Ok(())
    }

    /// In `FROM t QUALIFY (latest)`, PostgreSQL sees an alias with a list of columns, and so has the parser.
    pub fn check_qualify_is_no_alias(&self, select: &ast::Select) -> Result<()> {
        let last = select.from.last().map(|item| item.joins.last().map_or(&item.relation, |join| &join.relation));
        let is_qualify = |it: &ast::TableAlias| {
            !it.explicit && it.columns.len() == 1 && it.name.quote_style.is_none() && identifier(&it.name) == "qualify"
        };
        let find_window = |part: &ast::Expr| match part {
            ast::Expr::Function(call) if call.over.is_some() => ControlFlow::Break(()),
            _ => ControlFlow::Continue(()),
        };
        if last.and_then(alias_of).is_some_and(is_qualify)
            && ast::visit_expressions(&select.projection, find_window).is_break()
            && !self.is_in_stored_text()
        {
            let message = "QUALIFY could start the clause, or be the alias of the table before it";
            return Err(Error::new(SqlState::SYNTAX_ERROR, message)
                .with_hint("Leave out the brackets after it. For the alias, write AS qualify."));
        }
        Ok(())
    }

    /// The condition of QUALIFY, which holds for the rows that are kept once the window functions are computed.
    pub fn qualify(&mut self, condition: &ast::Expr) -> Result<Expr> {
        self.require_version_9("QUALIFY")?;
        let condition = self.condition(condition, "QUALIFY")?;
        refuse(&[(self.has_series(&condition), "a set-returning function in QUALIFY")])?;
        if self.block().windows.is_empty() {
            return fail(SqlState::WINDOWING_ERROR, "QUALIFY needs a window function, in itself or in the select list");
        }
        Ok(condition)
    }

    /// A volatile value that the condition has from an alias becomes a column first, so that the output shows the same.
    pub fn qualified(&mut self, mut plan: Logical, condition: Expr) -> Result<Logical> {
        for placeholder in self.placeholders(&condition) {
            if matches!(self.deferred[&placeholder].work, Work::Once(_)) {
                self.resolve(&mut plan, placeholder.into())?;
            }
        }
        self.filter(plan, condition)
    }
}
