//! Bulk ingest: the statements that make the table ready, and a COPY whose rows are Arrow's already.

use std::time::Duration;

use arrow::array::RecordBatch;
use arrow_flight::sql::{CommandStatementIngest, TableExistsOption, TableNotExistOption};
use formats::Cast;
use futures::TryStreamExt;
use memory::Watch;
use model::{Error, Result, Type, Value, schema_of};
use session::{CopyIn, Outcome, Session, TransactionStatus};
use sql::quote;
use tokio::time::timeout;

use crate::{clients::ended, grpc::violation, service::Call, upload::Upload};

/// A client that has kept us waiting for this long lets another have its place.
const SLOW_CLIENT: Duration = Duration::from_secs(1);

impl Call<'_> {
    /// All of it is one transaction, so a table that is replaced is never seen missing or half full.
    pub async fn ingest(self, command: &CommandStatementIngest, upload: &mut Upload<'_>) -> Result<i64> {
        let mut turn = self.turn(command.transaction_id.as_deref()).await?;
        // ADBC's ingest names no transaction, and must not commit by itself while its client has autocommit off.
        if self.client.state.lock().ending.may_be_unheard() && turn.transaction_status() == TransactionStatus::Idle {
            return Err(ended()
                .with_detail("The reply to its commit or rollback may have been lost.")
                .with_hint("Begin a transaction, or connect again."));
        }
        self.check_transaction(&mut turn, true)?;
        if let Some(name) = command.catalog.as_ref().filter(|name| !name.is_empty()) {
            session::check_database(name, &self.client.user)?;
        }
        let deadline = turn.times_out_at();
        turn.start_batch();
        let schema = self.schema_of(command, &mut turn).await?;
        let (statements, memory) = self.read(&mut turn, &script(command, schema, &upload.declared_columns())?).await?;
        let mut last = None;
        for statement in statements {
            last = Some(turn.execute(&statement, &[]).await?);
        }
        drop(memory);
        let Some(Outcome::CopyIn(mut copy)) = last else { return Err(Error::internal("an ingest began no COPY")) };

        let environment = turn.environment();
        let casts = upload.columns.iter().zip(&copy.columns).map(|((_, from), to)| Cast::new(*from, to, &environment));
        let casts = casts.collect::<Result<Vec<_>>>()?;
        let (limiter, mut place) = (self.frontend.engine.limiter(), None);
        let stopped = copy.ended();
        let receive = async {
            loop {
                let more = async {
                    loop {
                        match timeout(SLOW_CLIENT, upload.has_more()).await {
                            Err(_) if place.is_some() && !limiter.is_full_of_copies() => {}
                            Err(_) => {
                                copy.drain().await;
                                place = None;
                                return upload.has_more().await;
                            }
                            Ok(more) => return more,
                        }
                    }
                };
                self.canceller.guard(deadline, self.client.unless_abandoned(more)).await?;
                if place.is_none() {
                    place = Some(limiter.for_copy(&self.client.user).await?);
                }
                let next = self.canceller.guard(deadline, self.client.unless_abandoned(upload.next()));
                let Some(batch) = next.await? else { return Ok::<_, Error>(()) };
                push(&mut copy, &casts, batch, self.client.memory.watch_with(|_| Ok(()))).await?;
            }
        };
        tokio::select! {
            biased;
            received = session::in_turn(receive) => received?,
            () = stopped => {}
        }
        let rows = turn.finish_copy(copy).await?;
        turn.commit().await.map(|()| rows as i64)
    }

    /// An ingest that may create its table means the one in the current schema, and none further along the search path.
    async fn schema_of(self, command: &CommandStatementIngest, session: &mut Session) -> Result<Option<String>> {
        let (named, options) = (command.schema.clone(), command.table_definition_options.unwrap_or_default());
        let named = named.filter(|name| !name.is_empty());
        if named.is_some()
            || (options.if_not_exist(), options.if_exists()) == (TableNotExistOption::Fail, TableExistsOption::Append)
        {
            return Ok(named);
        }
        let (query, _memory) = self.read(session, "SELECT current_schema()").await?;
        let Outcome::Rows { batches, .. } = session.execute(&query[0], &[]).await? else { return Ok(None) };
        let rows: Vec<RecordBatch> = batches.try_collect().await?;
        let schema = rows.iter().find(|it| it.num_rows() > 0).map(|row| Value::from_array(row.column(0), 0));
        Ok(if let Some(Value::Text(schema)) = schema { Some(schema) } else { None })
    }
}

async fn push(copy: &mut CopyIn, casts: &[Cast], batch: RecordBatch, watch: Watch) -> Result<()> {
    let arrays = casts.iter().zip(batch.columns()).map(|(cast, array)| cast.apply(array));
    let arrays = watch.run(|| arrays.collect())?;
    copy.push(RecordBatch::try_new(schema_of(copy.columns.iter().map(|column| column.ty)), arrays)?).await
}

fn script(command: &CommandStatementIngest, schema: Option<String>, columns: &[(String, Type)]) -> Result<String> {
    if command.temporary {
        return Err(Error::unsupported("a temporary table"));
    } else if let Some(option) = command.options.keys().next() {
        return Err(Error::unsupported(format!("the ingest option {option}")));
    } else if columns.is_empty() {
        return Err(Error::unsupported("an ingest of no columns"));
    }
    let table = schema.iter().chain([&command.table]).map(|name| quote(name)).collect::<Vec<_>>().join(".");
    let list = |item: fn(&(String, Type)) -> String| columns.iter().map(item).collect::<Vec<_>>().join(", ");
    let definition = format!("{table} ({})", list(|(name, ty)| format!("{} {}", quote(name), sql::declaration(*ty))));

    use {TableExistsOption as Exists, TableNotExistOption as Missing};
    let options = command.table_definition_options.unwrap_or_default();
    let prepare = match (options.if_not_exist(), options.if_exists()) {
        (Missing::Create, Exists::Fail) => format!("CREATE TABLE {definition};"),
        (Missing::Create, Exists::Append) => format!("CREATE TABLE IF NOT EXISTS {definition};"),
        (Missing::Create, Exists::Replace) => format!("DROP TABLE IF EXISTS {table}; CREATE TABLE {definition};"),
        (Missing::Fail, Exists::Replace) => format!("DROP TABLE {table}; CREATE TABLE {definition};"),
        (Missing::Fail, Exists::Append) => String::new(),
        _ => return Err(violation("an ingest must say what to do if its table exists, and if it does not")),
    };
    Ok(format!("{prepare} COPY {table} ({}) FROM STDIN (FORMAT binary)", list(|(name, _)| quote(name))))
}
