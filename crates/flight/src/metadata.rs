//! The answers to Flight SQL's questions about the server and its tables.

use std::{collections::HashMap, sync::Arc};

use arrow::{
    array::{AsArray, RecordBatch},
    datatypes::{Field, Schema},
};
use arrow_flight::{
    error::FlightError,
    sql::{
        Command, CommandGetTables, SqlInfo, SqlSupportedCaseSensitivity, SqlSupportedTransaction,
        metadata::{SqlInfoData, SqlInfoDataBuilder},
    },
};
use catalog::Snapshot;
use formats::columns;
use model::{Error, FullName, Result, TableColumn, Type, interrupt};
use session::DATABASE;

use crate::{
    answer::schema_bytes,
    keys::{self, Wanted},
    service::Call,
};

const TABLE: &str = "TABLE";
const VIEW: &str = "VIEW";

impl Call<'_> {
    pub async fn metadata(self, command: Command) -> Result<RecordBatch> {
        let built = match command {
            Command::CommandGetSqlInfo(request) => sql_info().and_then(|all| request.into_builder(&all).build()),
            Command::CommandGetCatalogs(request) => {
                let mut builder = request.into_builder();
                builder.append(DATABASE);
                builder.build()
            }
            Command::CommandGetTableTypes(request) => {
                let mut builder = request.into_builder();
                [TABLE, VIEW].into_iter().for_each(|kind| builder.append(kind));
                builder.build()
            }
            Command::CommandGetDbSchemas(request) => {
                let mut builder = request.into_builder();
                let snapshot = self.snapshot().await?;
                interrupt::caught(|| snapshot.schemas().for_each(|name| builder.append(DATABASE, &name)))?;
                builder.build()
            }
            Command::CommandGetTables(request) => {
                let snapshot = self.snapshot().await?;
                let names = interrupt::caught(|| table_names(&snapshot, &request))??;
                if !request.include_schema {
                    return Ok(names);
                }
                return self.tables(&snapshot, request, &names).await;
            }
            Command::CommandGetPrimaryKeys(it) => {
                let snapshot = self.snapshot().await?;
                return interrupt::caught(|| keys::primary(&snapshot, Wanted(&it.catalog, &it.db_schema, &it.table)))?;
            }
            Command::CommandGetImportedKeys(it) => {
                return self.foreign_keys(None, Some(Wanted(&it.catalog, &it.db_schema, &it.table))).await;
            }
            Command::CommandGetExportedKeys(it) => {
                return self.foreign_keys(Some(Wanted(&it.catalog, &it.db_schema, &it.table)), None).await;
            }
            Command::CommandGetCrossReference(it) => {
                let referenced = Wanted(&it.pk_catalog, &it.pk_db_schema, &it.pk_table);
                let owner = Wanted(&it.fk_catalog, &it.fk_db_schema, &it.fk_table);
                return self.foreign_keys(Some(referenced), Some(owner)).await;
            }
            other => return Err(Error::unsupported(format!("the command {}", other.type_url()))),
        };
        built.map_err(Error::internal)
    }

    async fn foreign_keys(self, referenced: Option<Wanted<'_>>, owner: Option<Wanted<'_>>) -> Result<RecordBatch> {
        let snapshot = self.snapshot().await?;
        interrupt::caught(|| keys::foreign(&snapshot, referenced, owner))?
    }

    async fn tables(self, snapshot: &Snapshot, request: CommandGetTables, names: &RecordBatch) -> Result<RecordBatch> {
        let (mut builder, mut memory) = (request.into_builder(), Vec::new());
        for row in 0..names.num_rows() {
            let [schema, name, kind] = [1, 2, 3].map(|column| names.column(column).as_string::<i32>().value(row));
            let full = FullName::new(schema, name);
            let of_view = || snapshot.view(&full).map(|view| view.columns.clone());
            let of_either = || snapshot.table(&full).map(|table| table.visible_columns()).or_else(of_view);
            let mut columns = interrupt::caught(of_either)?.unwrap_or_default();
            if kind == VIEW && columns.iter().any(|column| column.ty == Type::LongNumeric) {
                self.use_answer_types(&full, &mut columns).await?;
            }
            let fields = Schema::new(columns.into_iter().map(described).collect::<Vec<_>>());
            // The builder copies them into its batch.
            memory.push(self.client.memory.hold(2 * schema_bytes(&fields)?.len(), "the columns of so many tables")?);
            builder.append(DATABASE, schema, name, kind, &fields).map_err(Error::internal)?;
        }
        builder.build().map_err(Error::internal)
    }

    /// The catalog calls a view's computed numerics `numeric`, but a query may give them as decimals.
    async fn use_answer_types(self, view: &FullName, columns: &mut [TableColumn]) -> Result<()> {
        let mut turn = self.turn(None).await?;
        // A view that cannot be read, or has just been dropped, must not hide the others.
        let described = self.describe(&mut turn, &format!("SELECT * FROM {}", sql::quote_full_name(view))).await;
        let answer = described.ok().flatten().and_then(|it| it.columns).unwrap_or_default();
        for (column, (name, ty)) in columns.iter_mut().zip(answer) {
            if column.name == name && column.ty.is_numeric() && ty.is_numeric() {
                column.ty = ty;
            }
        }
        turn.commit().await
    }

    async fn snapshot(self) -> Result<Arc<Snapshot>> {
        let mut turn = self.turn(None).await?;
        let snapshot = turn.snapshot().await?;
        turn.commit().await.map(|()| snapshot)
    }
}

/// The builder filters only at the end. So it is given the names alone first, and then the columns of those that pass.
fn table_names(snapshot: &Snapshot, request: &CommandGetTables) -> Result<RecordBatch> {
    let tables =
        snapshot.tables().filter(|table| table.properties.is_of_table()).map(|table| (table.full_name(), TABLE));
    let mut builder = CommandGetTables { include_schema: false, ..request.clone() }.into_builder();
    for (name, kind) in tables.chain(
        snapshot.views().filter(|view| view.is_plain() && !view.is_function()).map(|view| (view.name.clone(), VIEW)),
    ) {
        builder.append(DATABASE, name.schema, name.name, kind, &Schema::empty()).map_err(Error::internal)?;
    }
    builder.build().map_err(Error::internal)
}

fn described(TableColumn { name, ty, not_null }: TableColumn) -> Field {
    let field = columns::field(name, ty).with_nullable(!not_null);
    let mut metadata = HashMap::from([("ARROW:FLIGHT:SQL:TYPE_NAME".into(), ty.to_string())]);
    metadata.extend(field.metadata().clone());
    field.with_metadata(metadata)
}

fn sql_info() -> Result<SqlInfoData, FlightError> {
    use SqlInfo::*;
    let mut info = SqlInfoDataBuilder::new();
    info.append(FlightSqlServerName, "Shardline");
    info.append(FlightSqlServerVersion, env!("CARGO_PKG_VERSION"));
    info.append(FlightSqlServerArrowVersion, arrow::ARROW_VERSION);
    info.append(FlightSqlServerTransaction, SqlSupportedTransaction::Transaction as i32);
    info.append(SqlIdentifierCase, SqlSupportedCaseSensitivity::SqlCaseSensitivityLowercase as i32);
    info.append(SqlIdentifierQuoteChar, "\"");
    for yes in [FlightSqlServerSql, FlightSqlServerBulkIngestion, FlightSqlServerIngestTransactionsSupported] {
        info.append(yes, true);
    }
    for no in [FlightSqlServerReadOnly, FlightSqlServerSubstrait, FlightSqlServerCancel, SqlDdlCatalog] {
        info.append(no, false);
    }
    info.build()
}
