//! PREPARE and EXECUTE. As in PostgreSQL, they share their names with the protocol's prepared statements.

use expression::{Coercion, oids};
use futures::{FutureExt, TryStreamExt, future::BoxFuture};
use model::{Error, Result, SqlState, Type, Value};
use session::Outcome;

use super::{Connection, Formats, Statement};
use crate::postgres::connection::Answer;

impl Connection {
    pub(in crate::postgres) async fn prepare_by_statement(
        &mut self,
        name: &str,
        types: &[Type],
        text: &str,
    ) -> Result<()> {
        self.session.check_not_failed()?;
        self.prepare(name.into(), text.into(), types.iter().map(|&ty| oids::oid(ty)).collect()).await?;
        self.completed = Some("PREPARE".into());
        Ok(())
    }

    pub(in crate::postgres) fn execute_by_name<'a>(
        &'a mut self,
        name: &'a str,
        arguments: &'a [String],
        formats: Formats,
        ends_batch: bool,
    ) -> BoxFuture<'a, Result<Option<Answer>>> {
        let execute = async move {
            self.session.check_not_failed()?;
            let statement = self.prepared.statement(name)?.clone();
            if arguments.len() != statement.parameters.len() {
                let message = format!("wrong number of parameters for prepared statement \"{name}\"");
                return Err(Error::new(SqlState::SYNTAX_ERROR, message));
            }
            let (mut statements, _memory) = self.read(&statement.text).await?;
            // The protocol can prepare anything, even an EXECUTE of its own name.
            let parsed = statements.pop().filter(|parsed| parsed.session_command().is_none());
            let parsed = parsed.ok_or_else(|| Error::unsupported("EXECUTE of this statement"))?;
            // An upsert that has lost a race runs again from the start, since its arguments may read tables too.
            let mut retries = self.session.retries().filter(|_| parsed.may_run_again() && !arguments.is_empty());
            loop {
                let values = self.values_of(arguments, &statement).await?;
                let bytes = values.iter().map(|(value, _)| size_of_val(value) + expression::text_bytes(value)).sum();
                let _held = self.session.memory().hold(bytes, "these parameters")?;
                let outcome =
                    self.execute_prepared(&statement, parsed.clone(), &values, formats.clone(), ends_batch).await;
                match (outcome, &mut retries) {
                    (Err(error), Some(retries)) => {
                        self.wire.while_connected(self.session.before_retry(retries, error)).await?
                    }
                    (outcome, _) => return outcome,
                }
            }
        };
        execute.boxed()
    }

    /// CAST takes more than a parameter may: `true` for an integer, say.
    async fn check_assignable(&mut self, arguments: &[String], statement: &Statement) -> Result<()> {
        let typed = Vec::from_iter((0..arguments.len()).filter(|&at| !sql::is_untyped(&arguments[at])));
        if typed.is_empty() {
            return Ok(());
        }
        let list = Vec::from_iter(typed.iter().map(|&at| format!("({})", arguments[at]))).join(", ");
        let (query, _memory) = self.read(&format!("SELECT {list}")).await?;
        let described = self.wire.while_connected(self.session.describe(&query[0], &[])).await?;
        for (at, (_, from)) in typed.into_iter().zip(described.columns.unwrap_or_default()) {
            let to = oids::without_modifier(statement.parameters[at].1);
            if expression::least_coercion(from, to).is_none_or(|least| least == Coercion::Explicit) {
                let message =
                    format!("parameter ${} of type {from} cannot be coerced to the expected type {to}", at + 1);
                return Err(Error::new(SqlState::DATATYPE_MISMATCH, message).with_hint("Cast it."));
            }
        }
        Ok(())
    }

    /// A query computes them, so that each is evaluated once, and within the limits of any statement.
    async fn values_of(&mut self, arguments: &[String], statement: &Statement) -> Result<Vec<(Value, Type)>> {
        if arguments.is_empty() {
            return Ok(Vec::new());
        }
        self.check_assignable(arguments, statement).await?;
        let cast = |(argument, &(_, ty)): (&String, &(u32, Type))| {
            format!("CAST(({argument}) AS {})", sql::declaration(if ty == Type::Unknown { Type::Text } else { ty }))
        };
        let list = Vec::from_iter(arguments.iter().zip(&statement.parameters).map(cast)).join(", ");
        let (query, _memory) = self.read(&format!("SELECT {list}")).await?;
        let Outcome::Rows { columns, batches } =
            self.wire.while_connected(self.session.execute_for_arguments(&query[0])).await?
        else {
            return Err(Error::internal("a query gave no rows"));
        };
        let mut batches = batches.try_filter(|batch| std::future::ready(batch.num_rows() > 0));
        let (Some(row), None) = (batches.try_next().await?.filter(|it| it.num_rows() == 1), batches.try_next().await?)
        else {
            return Err(Error::unsupported("a function that returns a set, as a parameter of EXECUTE,"));
        };
        let value = |(at, (_, ty)): (usize, (String, Type))| {
            let ty = if statement.parameters[at].1 == Type::Unknown { Type::Unknown } else { ty };
            (Value::from_array(&model::form::flatten(row.column(at)), 0), ty)
        };
        Ok(columns.into_iter().enumerate().map(value).collect())
    }
}
