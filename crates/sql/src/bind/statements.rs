//! Gives each statement to its binder, and checks what holds for all of them.

use expression::{Coercion, Environment};
use model::{Error, Expr, QueryId, Result, Right, TableColumn, Type, Value, acl::Privileges, files::FileOptions};
use sqlparser::ast;

use super::{
    define::{DefinitionBinder, check_columns_kept},
    query::{Clause, QueryBinder, Scope},
    refuse,
    resolve::check_unique,
    write::WriteBinder,
};
use crate::{Parameters, Parsed, Schema, Statement, parse::Syntax};

pub struct StatementBinder<'a> {
    schema: &'a dyn Schema,
    pub queries: QueryBinder<'a>,
    /// Whether it is a write whose plan applies its table's row policies.
    heeds_policies: bool,
    is_definition: bool,
}

impl<'a> StatementBinder<'a> {
    /// `syntax` is that of `parsed`, or a part of it. `prepare` gives each new binder what that part may name.
    pub fn bind(
        (parsed, syntax): (&Parsed, &Syntax),
        schema: &'a dyn Schema,
        environment: &Environment,
        parameters: Parameters<'a>,
        prepare: &mut dyn FnMut(&mut QueryBinder) -> Result<()>,
    ) -> Result<(Statement, QueryBinder<'a>)> {
        let mut new = || {
            let mut queries = QueryBinder::new(schema, environment, parameters);
            prepare(&mut queries).map(|()| Self { schema, queries, heeds_policies: false, is_definition: false })
        };
        let mut binder = new()?;
        let mut statement = binder.statement(syntax);
        // A write that names a column must pass the policies for SELECT too. Only binding it shows whether it does.
        if statement.is_ok() && binder.heeds_policies && binder.queries.names_written_column {
            binder = new()?;
            binder.queries.names_written_column = true;
            statement = binder.statement(syntax);
        }
        let mut statement = binder.queries.unless_draws_are_left(statement)?;
        // All of a batch's statements would read one snapshot.
        let is_batch = !binder.queries.batch().is_empty();
        refuse(&[(is_batch && binder.queries.reads.calls_query, "a batch that calls a function with a query")])?;
        binder.check_own_writes(&mut statement)?;
        binder.queries.check_populated()?;
        binder.queries.check_complete()?;
        binder.refuse_only(parsed)?;
        // With IF EXISTS or IF NOT EXISTS, it may change nothing that a commit would check. To say so needlessly is safe.
        if binder.is_definition && parsed.text().to_lowercase().contains("exists") {
            binder.queries.resolver.rests_on_names.set(true);
        }
        if let (Some(_), Statement::Query { query, .. }) = (parsed.part(), &statement) {
            binder.queries.need_for_part(query);
        }
        binder.add_needs(&mut statement)?;
        let definitions = DefinitionBinder::new(&mut binder.queries);
        definitions.check_new_names(&mut statement)?;
        let statement = definitions.with_consequences(statement)?;
        Ok((statement, binder.queries))
    }

    fn statement(&mut self, syntax: &Syntax) -> Result<Statement> {
        match syntax {
            Syntax::Query(query) => self.queries.answer(query),
            Syntax::Insert(_)
            | Syntax::Merge(_)
            | Syntax::Modify(_)
            | Syntax::Replicate(_)
            | Syntax::Copy { .. }
            | Syntax::CopyFromFiles { .. } => {
                let mut writes = WriteBinder::new(&mut self.queries);
                let statement = writes.statement(syntax);
                self.heeds_policies = writes.heeds_policies();
                statement
            }
            Syntax::CopyToFiles { query, path, options } => self.copy_to_files(query, path, options),
            Syntax::CopyTo { query, .. } | Syntax::Declare { query, .. } => self.statement(query),
            Syntax::Explain { analyze, statement } => {
                Ok(Statement::Explain { analyze: *analyze, statement: Box::new(self.statement(statement)?) })
            }
            Syntax::ReadLock(names) => {
                let resolver = &mut self.queries.resolver;
                names
                    .iter()
                    .try_for_each(|name| resolver.source(name).map(|(_, named)| resolver.need_to_read(&named)))?;
                Ok(Statement::Steps { tag: "LOCK TABLE", steps: Vec::new() })
            }
            Syntax::CreateExtension => Ok(Statement::Steps { tag: "CREATE EXTENSION", steps: Vec::new() }),
            Syntax::CancelQuery(id) => self.query_id(id).map(Statement::CancelQuery),
            Syntax::DrainNode(name, id) => Ok(Statement::DrainNode { name: name.clone(), id: *id }),
            Syntax::ResourceGroup(command) => Ok(Statement::ResourceGroup(command.clone())),
            Syntax::Location(command) => Ok(Statement::Location(command.clone())),
            Syntax::Subscription(command) => Ok(Statement::Subscription(command.clone())),
            Syntax::User(command) => Ok(Statement::User(command.clone())),
            Syntax::Session(command) => Ok(Statement::Session(command.clone())),
            _ => {
                self.is_definition = true;
                DefinitionBinder::new(&mut self.queries).statement(syntax)
            }
        }
    }

    /// Adds the needs of what the statement changes to those of what it reads.
    fn add_needs(&mut self, statement: &mut Statement) -> Result<()> {
        self.check_policies(statement)?;
        let resolver = &self.queries.resolver;
        match statement {
            // One who may read every table learns nothing from a plan, and has always been able to ask for any.
            Statement::Explain { analyze: false, .. }
                if self.schema.identity().is_some_and(|it| it.actor.role.right >= Right::Read) =>
            {
                resolver.needs.borrow_mut().retain(|need| need.terms.role.is_some());
            }
            Statement::Explain { statement, .. } | Statement::Load(statement) => self.add_needs(statement)?,
            Statement::Copy { table, .. } => self.queries.need_to_write(table, Privileges::INSERT),
            // Each clause of a MERGE or an ON CONFLICT has added its own.
            Statement::Write(write) => {
                Privileges::named(write.tag).into_iter().for_each(|it| self.queries.need_to_write(&write.table, it))
            }
            _ => DefinitionBinder::new(&mut self.queries).needs_of(statement)?,
        }
        Ok(())
    }

    fn check_own_writes(&self, statement: &mut Statement) -> Result<()> {
        match statement {
            Statement::Explain { statement, .. } => self.check_own_writes(statement),
            Statement::Write(write) => self.queries.limit_own_writes(write),
            _ => Ok(()),
        }
    }

    fn check_policies(&self, statement: &Statement) -> Result<()> {
        let resolver = &self.queries.resolver;
        match statement {
            Statement::Explain { statement, .. } => self.check_policies(statement),
            Statement::Write(write) if !self.heeds_policies => {
                resolver.check_unrestricted(&write.table, "this way of changing")
            }
            Statement::Copy { table, .. } => resolver.check_unrestricted(table, "COPY into"),
            Statement::AlterTable(Some(alteration)) => check_columns_kept(&alteration.old, &alteration.new),
            _ => Ok(()),
        }
    }

    pub fn query_id(&mut self, id: &ast::Expr) -> Result<QueryId> {
        let id = self.queries.within(Scope::default(), Clause::Plain("CANCEL QUERY"), |binder| binder.expr(id))?;
        match self.queries.cast(id, Type::BigInt, Coercion::Assignment)? {
            Expr::Literal(Value::Int(id), _) => Ok(QueryId(id as u64)),
            // A parameter that has no value yet is one of these. No query has this id.
            Expr::Literal(..) => Ok(QueryId(u64::MAX)),
            _ => Err(Error::unsupported("anything but a constant or a parameter as the id of a query")),
        }
    }

    pub fn copy_to_files(&mut self, query: &Syntax, path: &str, options: &FileOptions) -> Result<Statement> {
        let is_named_csv = || [".csv", ".tsv"].iter().any(|end| path.to_lowercase().ends_with(end));
        // Parquet has decimals only of one scale.
        self.queries.environment.decimals =
            !options.get("format").map_or_else(is_named_csv, |it| it.eq_ignore_ascii_case("csv"));
        let (statement, outputs) = match query {
            Syntax::Query(query) => {
                let rows = self.queries.query(query)?;
                let untyped = |(_, it): &(_, model::Expr)| match it {
                    model::Expr::Literal(value, model::Type::Unknown) => Some(*value != model::Value::Null),
                    _ => None,
                };
                let outputs = Vec::from_iter(rows.outputs.iter().map(untyped));
                (self.queries.answer_with(rows)?, outputs)
            }
            other => (self.statement(other)?, Vec::new()),
        };
        let Statement::Query { query, columns } = statement else {
            return Err(Error::unsupported("drawing from a sequence in a COPY to files"));
        };
        check_unique(columns.iter().map(|(name, _)| name))?;
        refuse(&[(columns.is_empty(), "COPY of no columns to a file")])?;
        let column = |(at, (name, ty))| match outputs.get(at) {
            Some(&Some(not_null)) => TableColumn { name, ty: model::Type::Unknown, not_null },
            _ => TableColumn { name, ty, not_null: false },
        };
        let columns = columns.into_iter().enumerate().map(column).collect();
        Ok(Statement::Export { query, columns, path: path.into(), options: options.clone() })
    }
}
