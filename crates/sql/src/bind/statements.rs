//! Whole statements, and the rules for defining and dropping tables and views.

use std::sync::Arc;

use itertools::Itertools;
use model::{Distribution, Error, Expr, Result, SqlState, Table, TableColumn, logical::Query};
use sqlparser::ast;

use super::{Binder, Rows, fail, scope::Field};
use crate::{
    Parameters, Statement,
    limits::MAX_COLUMNS,
    lower::tree,
    parse::{Contents, Distributed, Name, Syntax},
};

impl Binder<'_> {
    pub fn statement(&mut self, syntax: &Syntax) -> Result<Statement> {
        match syntax {
            Syntax::Query(query) => {
                let (query, names) = self.query(query).and_then(|rows| self.finish(rows))?;
                Ok(Statement::Query { query, names })
            }
            Syntax::Insert { table, columns, source } => self.insert(self.table(table)?, columns.as_deref(), source),
            Syntax::Modify(modify) => self.modify(modify),
            Syntax::Copy { table, columns, options } => {
                self.copy(self.table(table)?, columns.as_deref(), options.clone())
            }
            Syntax::CopyTo { query, .. } => self.statement(query),
            Syntax::CreateTable { name, if_not_exists, contents, distributed } => {
                let name = own_name(name)?.to_owned();
                let (columns, query) = self.table_contents(contents)?;
                let distribution = distribution(&columns, distributed)?;
                Ok(Statement::CreateTable { name, columns, distribution, if_not_exists: *if_not_exists, query })
            }
            Syntax::CreateView { name, or_replace, columns, query, text } => {
                self.create_view(own_name(name)?, *or_replace, columns, query, text)
            }
            Syntax::Drop { views, names, if_exists, cascade } => self.drop(*views, names, *if_exists, *cascade),
            Syntax::Truncate(names) => Ok(Statement::Truncate { tables: self.named_tables(names)? }),
            Syntax::DrainNode(name) => Ok(Statement::DrainNode { name: name.clone() }),
            Syntax::Analyze(names) => Ok(Statement::Analyze { tables: self.named_tables(names)? }),
            Syntax::Explain { analyze, statement } => {
                Ok(Statement::Explain { analyze: *analyze, statement: Box::new(self.statement(statement)?) })
            }
            Syntax::User(command) => Ok(Statement::User(command.clone())),
            Syntax::Session(command) => Ok(Statement::Session(command.clone())),
        }
    }

    fn finish(&mut self, Rows { mut plan, outputs, order }: Rows) -> Result<(Query, Vec<String>)> {
        let (names, exprs) = outputs.into_iter().unzip();
        let output = self.compute(&mut plan, exprs)?;
        Ok((self.builder.finish(plan, output, order)?, names))
    }

    pub fn table(&self, name: &Name) -> Result<Arc<Table>> {
        let own = own_name(name)?;
        match self.schema.table(own) {
            Some(table) => Ok(table),
            None if self.schema.view(own).is_some() => Err(Error::unsupported(format!("changing the view \"{name}\""))),
            None => fail(SqlState::UNDEFINED_TABLE, format!("relation \"{name}\" does not exist")),
        }
    }

    fn named_tables(&self, names: &[Name]) -> Result<Vec<Arc<Table>>> {
        names.iter().unique_by(|name| &name.name).map(|name| self.table(name)).collect()
    }

    fn table_contents(&mut self, contents: &Contents) -> Result<(Vec<TableColumn>, Option<Query>)> {
        let (columns, query) = match contents {
            Contents::Columns(columns) => (columns.clone(), None),
            Contents::Query { names, query, with_data } => {
                let mut rows = self.query(query)?;
                rename_outputs(&mut rows, names)?;
                rows.order.clear();
                if !with_data {
                    rows.plan = tree::filter(rows.plan, [Expr::FALSE]);
                }
                let (query, names) = self.finish(rows)?;
                let column = |(name, column): (_, &model::Column)| TableColumn { name, ty: column.ty, not_null: false };
                (names.into_iter().zip(&query.output).map(column).collect(), Some(query))
            }
        };
        check_unique(columns.iter().map(|column| &column.name))?;
        match columns.len() {
            0 => Err(Error::unsupported("a table with no columns")),
            1..=MAX_COLUMNS => Ok((columns, query)),
            _ => fail(SqlState::TOO_MANY_COLUMNS, format!("tables can have at most {MAX_COLUMNS} columns")),
        }
    }

    /// For a view's definition, which has no parameters.
    fn fresh(&self) -> Binder<'_> {
        Binder::new(self.schema, self.environment, Parameters::NONE)
    }

    fn create_view(
        &self,
        name: &str,
        or_replace: bool,
        columns: &[String],
        query: &ast::Query,
        text: &str,
    ) -> Result<Statement> {
        let mut binder = self.fresh();
        binder.open_views.push(name.into());
        let mut rows = binder.query(query)?;
        rename_outputs(&mut rows, columns)?;
        let (_, fields) = binder.fields(rows)?;
        check_unique(fields.iter().map(|field| &field.name))?;
        if or_replace && let Some(old) = self.schema.view(name) {
            let mut binder = self.fresh();
            let (_, old) = binder.view(name, &old).and_then(|rows| binder.fields(rows))?;
            let kept = |(old, new): (&Field, &Field)| old.name == new.name && old.column.ty == new.column.ty;
            if old.len() > fields.len() || !old.iter().zip(&fields).all(kept) {
                return fail(SqlState::INVALID_TABLE_DEFINITION, "cannot drop, rename or retype the columns of a view");
            }
        }
        let quote = |name: &str| format!("\"{}\"", name.replace('"', "\"\""));
        let text = match columns {
            [] => text.into(),
            _ => format!(
                "SELECT * FROM ({text}\n) {} ({})",
                quote(name),
                columns.iter().map(|name| quote(name)).join(", ")
            ),
        };
        Ok(Statement::CreateView { name: name.into(), text, or_replace })
    }

    fn drop(&self, views: bool, names: &[Name], if_exists: bool, cascade: bool) -> Result<Statement> {
        let kind = if views { "view" } else { "table" };
        let (mut dropped, mut tables) = (Vec::new(), Vec::new());
        for name in names.iter().unique_by(|name| &name.name) {
            let name = own_name(name)?;
            match (self.schema.table(name), self.schema.view(name)) {
                (None, None) if if_exists => continue,
                (None, None) => return fail(SqlState::UNDEFINED_TABLE, format!("{kind} \"{name}\" does not exist")),
                (table, _) if table.is_some() != views => tables.extend(table),
                _ => return fail(SqlState::WRONG_OBJECT_TYPE, format!("\"{name}\" is not a {kind}")),
            }
            dropped.push(name.to_owned());
        }
        let dependents = self.dependents(&dropped);
        if let (Some(view), false) = (dependents.first(), cascade) {
            let message = format!("cannot drop {kind} {} because other objects depend on it", dropped.join(", "));
            return Err(Error::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
                .with_detail(format!("The view {view} depends on it."))
                .with_hint("Use DROP ... CASCADE to drop the dependent objects too."));
        }
        Ok(match views {
            true => Statement::DropView { names: [dropped, dependents].concat() },
            false => Statement::DropTable { tables, views: dependents },
        })
    }

    /// The other views that read any of `names`, directly or not. A view is kept as text, so only binding it tells.
    fn dependents(&self, names: &[String]) -> Vec<String> {
        let reads = |view: &String| {
            let mut binder = self.fresh();
            // A view that no longer binds must not make everything else undroppable.
            let _ = self.schema.view(view).map(|text| binder.view_query(&text));
            !names.contains(view) && binder.relations_named.iter().any(|read| names.contains(read))
        };
        self.schema.view_names().into_iter().filter(reads).collect()
    }
}

/// The name of a table or a view of the user's, which all live in `public`.
fn own_name(name: &Name) -> Result<&str> {
    match name.schema.as_deref() {
        None | Some("public") => Ok(&name.name),
        Some(schema @ ("shardline" | "pg_catalog" | "information_schema")) => {
            fail(SqlState::INSUFFICIENT_PRIVILEGE, format!("permission denied for schema {schema}"))
        }
        Some(schema) => fail(SqlState::INVALID_SCHEMA_NAME, format!("schema \"{schema}\" does not exist")),
    }
}

fn distribution(columns: &[TableColumn], distributed: &Distributed) -> Result<Distribution> {
    let names = match distributed {
        Distributed::ByFirstColumn => return Ok(Distribution::Hashed(vec![0])),
        Distributed::Replicated => return Ok(Distribution::Replicated),
        Distributed::By(names) => names,
    };
    check_unique(names.iter())?;
    let position = |name: &String| match columns.iter().position(|column| column.name == *name) {
        Some(at) => Ok(at),
        None => fail(SqlState::UNDEFINED_COLUMN, format!("column \"{name}\" named in DISTRIBUTED BY does not exist")),
    };
    Ok(Distribution::Hashed(names.iter().map(position).collect::<Result<_>>()?))
}

fn rename_outputs(rows: &mut Rows, names: &[String]) -> Result<()> {
    if names.len() > rows.outputs.len() {
        return fail(SqlState::SYNTAX_ERROR, "too many column names were specified");
    }
    rows.outputs.iter_mut().zip(names).for_each(|((own, _), name)| own.clone_from(name));
    Ok(())
}

pub fn check_unique<'n>(names: impl Iterator<Item = &'n String>) -> Result<()> {
    match names.duplicates().next() {
        Some(name) => fail(SqlState::DUPLICATE_COLUMN, format!("column \"{name}\" specified more than once")),
        None => Ok(()),
    }
}
