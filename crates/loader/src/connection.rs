//! Asking a cluster about its tables.

use anyhow::{Context, Result, anyhow};
use expression::oids;
use model::{FullName, TableColumn};
use sql::{CopyFormat, CopyOptions};
use tokio_postgres::{
    Client, SimpleQueryMessage,
    error::{Severity, SqlState},
};

pub struct Connection {
    pub client: Client,
    /// Whether the cluster knows the format `columns`. An older one does not.
    pub has_blocks: bool,
}

/// A table or a view, as the cluster has it.
pub struct Relation {
    pub name: FullName,
    pub columns: Vec<TableColumn>,
    /// The positions of the columns that have a default or a sequence.
    pub defaulted: Vec<usize>,
}

impl Connection {
    /// The fastest format for a COPY of these columns, and its name.
    pub fn format_for(&self, columns: &[TableColumn]) -> (CopyFormat, &'static str) {
        let fits = formats::check_types(&CopyOptions::of(CopyFormat::Columns), columns.iter().map(|column| column.ty));
        if self.has_blocks && fits.is_ok() { (CopyFormat::Columns, "columns") } else { (CopyFormat::Binary, "binary") }
    }

    /// One statement, and never several.
    pub async fn run(&self, sql: &str) -> Result<()> {
        self.client.execute(sql, &[]).await.map(drop).map_err(refusal)
    }

    /// NULL is the empty text.
    pub async fn rows<const N: usize>(&self, sql: &str) -> Result<Vec<[String; N]>> {
        let values = |message| match message {
            SimpleQueryMessage::Row(row) => Some(std::array::from_fn(|at| row.get(at).unwrap_or_default().into())),
            _ => None,
        };
        Ok(self.client.simple_query(sql).await.map_err(refusal)?.into_iter().filter_map(values).collect())
    }

    pub async fn value(&self, sql: &str) -> Result<String> {
        let [value] = self.rows(sql).await?.pop().with_context(|| format!("no answer to {sql}"))?;
        Ok(value)
    }

    /// How long a row may be on the smallest node, and on the largest.
    pub async fn value_limits_bytes(&self) -> Result<[usize; 2]> {
        let budgets = self.rows("SELECT min(budget_bytes), max(budget_bytes) FROM shardline.memory").await?.pop();
        Ok(budgets
            .unwrap_or_default()
            .map(|it: String| it.parse().unwrap_or(usize::MAX) / expression::VALUES_PER_BUDGET))
    }

    pub async fn commit(&self) -> Result<()> {
        const UNKNOWN: &str = "all was saved or nothing was, but we did not hear which. Look before you try again";
        let outcome = crate::interruptible(async { Ok(self.client.batch_execute("COMMIT").await) }).await;
        let Err(error) = outcome.context(UNKNOWN)? else { return Ok(()) };
        let is_known = error.as_db_error().is_some_and(|error| {
            error.parsed_severity() == Some(Severity::Error)
                && *error.code() != SqlState::T_R_STATEMENT_COMPLETION_UNKNOWN
        });
        Err(refusal(error).context(match is_known {
            true => "the commit failed, and nothing was changed",
            false => UNKNOWN,
        }))
    }

    /// `name` is as it would be written in SQL.
    pub async fn relation(&self, name: &str) -> Result<Option<Relation>> {
        let sql = format!(
            "SELECT schema, relation, type, not_null FROM shardline.columns_of({}) ORDER BY position",
            literal(name)
        );
        let rows = self.rows(&sql).await?;
        let Some([schema, name, _, _]) = rows.first() else { return Ok(None) };
        let name = FullName::new(schema, name);
        let mut columns = self.columns(&format!("SELECT * FROM {}", sql::quote_full_name(&name))).await?;
        for (column, [.., not_null]) in columns.iter_mut().zip(&rows) {
            column.not_null = not_null == "t";
        }
        let defaulted = self.defaulted_columns(&name, &columns).await?;
        Ok(Some(Relation { name, columns, defaulted }))
    }

    /// Their places among `columns`. A partition has its parent's defaults, perhaps in another order.
    async fn defaulted_columns(&self, name: &FullName, columns: &[TableColumn]) -> Result<Vec<usize>> {
        let definition_of = async |name: &str| {
            let rows = self.rows(&format!("SELECT statement FROM shardline.definition_of({name})")).await;
            rows.map(|mut rows| rows.pop().map(|[definition]| definition).unwrap_or_default())
        };
        let definition = definition_of(&literal(&sql::quote_full_name(name))).await?;
        let Some(parent) = sql::partition_of(&definition).map(|(it, _)| literal(&sql::quote_full_name(&it))) else {
            return sql::defaulted_columns(&definition).map_err(crate::explained);
        };
        let defaulted = sql::defaulted_columns(&definition_of(&parent).await?).map_err(crate::explained)?;
        let names =
            self.rows::<1>(&format!("SELECT name FROM shardline.columns_of({parent}) ORDER BY position")).await?;
        let is_defaulted = |own: &String| defaulted.iter().filter_map(|&at| names.get(at)).any(|[name]| name == own);
        Ok((0..columns.len()).filter(|&at| is_defaulted(&columns[at].name)).collect())
    }

    /// Those of a query's answer. It is not run.
    pub async fn columns(&self, query: &str) -> Result<Vec<TableColumn>> {
        let statement = self.client.prepare(query).await.map_err(refusal)?;
        let column = |column: &tokio_postgres::Column| {
            let ty = oids::type_of(column.type_().oid(), column.type_modifier());
            let ty = ty.with_context(|| format!("the type {} is not supported", column.type_()))?;
            Ok(TableColumn { name: column.name().into(), ty, not_null: false })
        };
        statement.columns().iter().map(column).collect()
    }
}

pub fn literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

/// What the cluster said, with its SQLSTATE.
pub fn refusal(error: tokio_postgres::Error) -> anyhow::Error {
    let Some(said) = error.as_db_error() else { return error.into() };
    let more: String = [said.detail(), said.hint()].into_iter().flatten().map(|line| format!("\n{line}")).collect();
    anyhow!("{} ({}){more}", said.message(), said.code().code())
}
