//! Whole statements.

use std::sync::Arc;

use expression::Coercion;
use itertools::Itertools;
use model::{Error, Expr, QueryId, Result, SYSTEM_SCHEMAS, SqlState, Table, Type, Value, logical::Query};
use sqlparser::ast;

use super::{
    Binder, Rows,
    decimals::decimal_types,
    fail,
    scope::{Clause, Scope},
    stored_types::declared_type,
};
use crate::{
    Statement,
    parse::{Name, Syntax},
};

impl Binder<'_> {
    pub fn statement(&mut self, syntax: &Syntax) -> Result<Statement> {
        match syntax {
            Syntax::Query(query) => {
                let mut rows = self.query(query)?;
                let scales = rows.outputs.iter().map(|(_, output)| self.scale_of(output)).collect_vec();
                let (shown, order) = (
                    rows.order.shown_keys().iter().map(|key| key.column).collect_vec(),
                    rows.order.breaking_ties_of(&[]),
                );
                self.draw(&mut rows.plan, rows.outputs.iter_mut().map(|(_, output)| output), (&shown, &order))?;
                let (query, names) = self.finish(rows)?;
                let types = match self.environment.decimals {
                    true => decimal_types(&query),
                    false => query.output.iter().zip(scales).map(|(it, scale)| declared_type(it.ty, scale)).collect(),
                };
                let columns = names.into_iter().zip(types).collect();
                Ok(match self.steps.pop() {
                    Some(step) => Statement::Drawing { step: Box::new(step), query, columns },
                    None => Statement::Query { query, columns },
                })
            }
            Syntax::Insert(insert) => self.insert(insert),
            Syntax::Sequence(command) => self.sequence_command(command),
            Syntax::Type(command) => self.type_command(command),
            Syntax::Merge(merge) => self.merge(merge),
            Syntax::Modify(modify) => self.modify(modify),
            Syntax::Copy { table, columns, options } => {
                let table = self.written_table(table)?;
                self.copy(table, columns.as_deref(), options.clone())
            }
            Syntax::CopyFromFiles { table, columns, paths, options } => {
                let table = self.written_table(table)?;
                self.copy_from_files(table, columns.as_deref(), paths, options)
            }
            Syntax::CopyToFiles { query, path, options } => self.copy_to_files(query, path, options),
            Syntax::ResourceGroup(command) => Ok(Statement::ResourceGroup(command.clone())),
            Syntax::Location(command) => Ok(Statement::Location(command.clone())),
            Syntax::CopyTo { query, .. } | Syntax::Declare { query, .. } => self.statement(query),
            Syntax::CreateTable { name, if_not_exists, contents, layout, lifetime } => {
                let name = self.new_table_name(name, *lifetime)?;
                self.create_table(name, *if_not_exists, contents, layout, lifetime.on_commit)
            }
            Syntax::CreateView(definition) => self.create_view(definition),
            Syntax::CreateMaterialized(definition) => self.create_materialized(definition),
            Syntax::Refresh { name, with_data } => self.refresh(name, *with_data),
            Syntax::AlterMaterialized(syntax) => self.alter_materialized(syntax),
            Syntax::Drop { kind, names, if_exists, cascade } => self.drop(*kind, names, *if_exists, *cascade),
            Syntax::AlterTable { only_view, name, if_exists, actions } => {
                use crate::parse::RelationKind::{Table, View};
                self.alter_table(if *only_view { View } else { Table }, name, *if_exists, actions)
            }
            Syntax::CreateSchema { name, .. } if name.starts_with("pg_") || SYSTEM_SCHEMAS.contains(&name.as_str()) => {
                fail(SqlState::RESERVED_NAME, format!("unacceptable schema name \"{name}\""))
            }
            Syntax::CreateSchema { name, if_not_exists, owner } => self.create_schema(name, *if_not_exists, owner),
            Syntax::Acl { tag, command, targets } => self.acl_command(tag, command, targets),
            Syntax::DropSchema { names, if_exists, cascade } => self.drop_schemas(names, *if_exists, *cascade),
            Syntax::CreateIndex(definition) => self.create_index(definition),
            Syntax::DropIndex { names, if_exists, cascade } => self.drop_indexes(names, *if_exists, *cascade),
            Syntax::Comment { on, text } => self.comment(on, text),
            Syntax::Truncate { names, restarts, referencing } => self.truncate(names, *restarts, *referencing),
            Syntax::Partition(command) => self.partition_command(command),
            Syntax::DrainNode(name, id) => Ok(Statement::DrainNode { name: name.clone(), id: *id }),
            Syntax::Bookmark { name, is_dropped, is_lenient } => self.set_bookmark(name, *is_dropped, *is_lenient),
            Syntax::Derived(command) => self.derived_command(command).map(Statement::Derived),
            Syntax::Policy(table, command) => self.policy_command(table, command),
            Syntax::ReadLock(names) => {
                names.iter().try_for_each(|name| self.source(name).map(|(_, named)| self.need_to_read(&named)))?;
                Ok(Statement::Steps { tag: "LOCK TABLE", steps: Vec::new() })
            }
            Syntax::CancelQuery(id) => self.query_id(id).map(Statement::CancelQuery),
            Syntax::Analyze(names) => {
                let find = |binder: &Self, name: &Name| {
                    binder.partition_named(name).map_or_else(|| binder.stored_relation(name), |it| Ok(it.parent))
                };
                Ok(Statement::Analyze { tables: self.named_tables(names, find)? })
            }
            Syntax::Explain { analyze, statement } => {
                Ok(Statement::Explain { analyze: *analyze, statement: Box::new(self.statement(statement)?) })
            }
            Syntax::User(command) => Ok(Statement::User(command.clone())),
            Syntax::Session(command) => Ok(Statement::Session(command.clone())),
        }
    }

    pub(super) fn finish(&mut self, Rows { mut plan, outputs, order }: Rows) -> Result<(Query, Vec<String>)> {
        let (names, exprs) = outputs.into_iter().unzip();
        let output = self.compute(&mut plan, exprs)?;
        Ok((self.builder.finish(plan, output, order.shown_keys())?, names))
    }

    fn query_id(&mut self, id: &ast::Expr) -> Result<QueryId> {
        let id = self.within(Scope::default(), Clause::Plain("CANCEL QUERY"), |binder| binder.expr(id))?;
        match self.cast(id, Type::BigInt, Coercion::Assignment)? {
            Expr::Literal(Value::Int(id), _) => Ok(QueryId(id as u64)),
            // A parameter that has no value yet is one of these. No query has this id.
            Expr::Literal(..) => Ok(QueryId(u64::MAX)),
            _ => Err(Error::unsupported("anything but a constant or a parameter as the id of a query")),
        }
    }

    pub fn named_tables(
        &self,
        names: &[Name],
        find: fn(&Self, &Name) -> Result<Arc<Table>>,
    ) -> Result<Vec<Arc<Table>>> {
        names.iter().map(|name| find(self, name)).process_results(|tables| tables.unique_by(|it| it.id).collect())
    }
}

pub fn rename_outputs(rows: &mut Rows, names: &[String]) -> Result<()> {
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
