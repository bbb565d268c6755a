//! The statements that make, change and drop objects, with a file for each kind.

mod alter;
mod alter_column;
mod annotations;
mod bookmarks;
mod cascade;
mod consequences;
mod create_table;
mod dependencies;
mod derived;
mod drop;
mod enums;
mod foreign_keys;
mod formulas;
mod functions;
mod grants;
mod history;
mod keys;
mod materialized;
mod missing_partitions;
mod names;
mod owned_sequences;
mod partition_bounds;
mod partitions;
mod policies;
mod regclass;
mod rights;
mod sequences;
mod truncate;
mod undrop;
mod views;

pub use derived::follow_recipe;
pub use formulas::free_name;
use model::{Error, FullName, Result, SYSTEM_SCHEMAS, SqlState};
pub use policies::check_columns_kept;

use super::{fail, query::QueryBinder, refuse, resolve::Resolver, write::WriteBinder};
use crate::{
    Schema, Statement,
    parse::{Existing, Name, RelationKind, Syntax},
};

pub struct DefinitionBinder<'b, 'a> {
    schema: &'a dyn Schema,
    queries: &'b mut QueryBinder<'a>,
    /// The sequences that the statement takes out of serial columns. They keep their names.
    released_sequences: Vec<FullName>,
}

impl<'b, 'a> DefinitionBinder<'b, 'a> {
    pub fn new(queries: &'b mut QueryBinder<'a>) -> Self {
        Self { schema: queries.schema, queries, released_sequences: Vec::new() }
    }

    pub fn statement(&mut self, syntax: &Syntax) -> Result<Statement> {
        match syntax {
            Syntax::CreateTable { name, existing, contents, layout, lifetime } => {
                let name = self.resolver().new_table_name(name, *lifetime)?;
                let create =
                    self.create_table(name, *existing == Existing::Keep, contents, layout, lifetime.on_commit)?;
                if *existing == Existing::Replace { self.in_place_of_namesake(create) } else { Ok(create) }
            }
            Syntax::CreateView(definition) => self.create_view(definition),
            Syntax::CreateMaterialized(definition) => self.create_materialized(definition),
            Syntax::Refresh { name, with_data } => self.refresh(name, *with_data),
            Syntax::AlterMaterialized(syntax) => self.alter_materialized(syntax),
            Syntax::Drop { kind, names, if_exists, cascade } => self.drop(*kind, names, *if_exists, *cascade),
            Syntax::AlterTable { only_view, name, if_exists, actions } => {
                let said = if *only_view { RelationKind::View } else { RelationKind::Table };
                self.alter_table(said, name, *if_exists, actions)
            }
            Syntax::CreateSchema { name, .. } if name.starts_with("pg_") || SYSTEM_SCHEMAS.contains(&name.as_str()) => {
                fail(SqlState::RESERVED_NAME, format!("unacceptable schema name \"{name}\""))
            }
            Syntax::CreateSchema { name, if_not_exists, owner } => self.create_schema(name, *if_not_exists, owner),
            Syntax::DropSchema { names, if_exists, cascade } => self.drop_schemas(names, *if_exists, *cascade),
            Syntax::CreateIndex(definition) => self.create_index(definition),
            Syntax::DropIndex { names, if_exists, cascade } => self.drop_indexes(names, *if_exists, *cascade),
            Syntax::Sequence(command) => self.sequence_command(command),
            Syntax::Type(command) => self.type_command(command),
            Syntax::Acl { tag, command, targets } => self.acl_command(tag, command, targets),
            Syntax::Comment { on, text } => self.comment(on, text),
            Syntax::Truncate { names, restarts, referencing } => self.truncate(names, *restarts, *referencing),
            Syntax::Partition(command) => self.partition_command(command),
            Syntax::Bookmark { name, is_dropped, is_lenient } => self.set_bookmark(name, *is_dropped, *is_lenient),
            Syntax::Derived(command) => self.derived_command(command).map(Statement::Derived),
            Syntax::Policy(table, command) => self.policy_command(table, command),
            Syntax::Function(command) => self.function_command(command),
            Syntax::History(command) => self.history_command(command),
            Syntax::Analyze(names) => {
                let find = |resolver: &Resolver<'a>, name: &Name| {
                    resolver.partition_named(name).map_or_else(|| resolver.stored_relation(name), |it| Ok(it.parent))
                };
                Ok(Statement::Analyze { tables: self.resolver().named_tables(names, find)? })
            }
            _ => Err(Error::internal("the statement is no definition")),
        }
    }

    fn resolver(&self) -> &Resolver<'a> {
        &self.queries.resolver
    }

    /// For the rows of a new or rewritten table.
    fn writer(&mut self) -> WriteBinder<'_, 'a> {
        WriteBinder::new(self.queries)
    }
}
