//! The rows of a table or a query, as they come out of a cluster for an export or a backup.

use std::{
    collections::BTreeMap,
    pin::{Pin, pin},
    sync::Arc,
};

use anyhow::{Result, ensure};
use arrow::array::RecordBatch;
use expression::TimeZone;
use formats::{Chunk, Cutter, Parser, Tuples};
use futures::{Stream, TryStreamExt, stream};
use model::{FullName, TableColumn};
use sql::{CopyFormat, CopyOptions};
use tokio::task::spawn_blocking;
use tokio_postgres::{CopyOutStream, error::SqlState};

use crate::{
    connection::{Connection, refusal},
    explained,
};

/// Chunks that are being parsed while the one before is written.
const CHUNKS_AHEAD: usize = 8;

/// The smallest node could not list a full catalog in one statement.
const OBJECTS_AT_ONCE: usize = 2000;

pub struct Rows {
    pub columns: Vec<TableColumn>,
    /// What a COPY is to read.
    pub source: String,
    /// How many parts to ask for at first, and from how many on they are not made smaller.
    parts: (u64, u64),
    /// The catalog's count, for a table.
    pub expected: Option<u64>,
}

/// The snapshot's schemas, tables and views.
pub struct Objects {
    /// The kind and the name of each, in an order in which they can be made.
    pub names: Vec<(String, FullName)>,
    /// The rows, and the bytes unless it is replicated.
    tables: BTreeMap<FullName, (u64, Option<u64>)>,
    shards: u64,
}

impl Objects {
    pub async fn list(connection: &Connection) -> Result<Self> {
        let shards = connection.value("SELECT count(DISTINCT shard) FROM shardline.shards").await?.parse()?;
        let (mut names, mut tables) = (Vec::new(), BTreeMap::new());
        loop {
            let listed = names.len();
            let source = format!("shardline.objects({}, {OBJECTS_AT_ONCE})", listed + 1);
            let sql = format!("SELECT kind, schema, name, rows, bytes, is_replicated FROM {source} ORDER BY position");
            for [kind, schema, name, rows, bytes, is_replicated] in connection.rows(&sql).await? {
                let name = FullName { schema, name };
                if kind == "table" {
                    tables.insert(name.clone(), (rows.parse()?, (is_replicated != "t").then_some(bytes.parse()?)));
                }
                names.push((kind, name));
            }
            if names.len() < listed + OBJECTS_AT_ONCE {
                return Ok(Self { names, tables, shards });
            }
        }
    }

    pub fn all_rows(&self) -> u64 {
        self.tables.values().map(|(rows, _)| rows).sum()
    }
}

impl Rows {
    pub async fn of_query(connection: &Connection, query: &str) -> Result<Self> {
        let columns = connection.columns(query).await?;
        for (at, TableColumn { name, .. }) in columns.iter().enumerate() {
            let is_first = columns[..at].iter().all(|earlier| earlier.name != *name);
            ensure!(is_first, "the query has two columns called \"{name}\". Give one another name with AS");
        }
        Ok(Self { columns, source: format!("({query}\n)"), parts: (1, 1), expected: None })
    }

    pub async fn of_table_unless(connection: &Connection, name: &FullName, condition: &str) -> Result<Self> {
        let from = format!("FROM {} WHERE NOT ({condition})", sql::quote_full_name(name));
        let expected = Some(connection.value(&format!("SELECT count(*) {from}")).await?.parse()?);
        Ok(Self { expected, ..Self::of_query(connection, &format!("SELECT * {from}")).await? })
    }

    /// A node keeps a whole answer on its disk before it sends any, so a large table is asked for in parts.
    pub async fn of_relation(
        connection: &Connection,
        name: &FullName,
        objects: &Objects,
        part_bytes: u64,
    ) -> Result<Self> {
        let quoted = sql::quote_full_name(name);
        let mut rows = Self::of_query(connection, &format!("SELECT * FROM {quoted}")).await?;
        if let Some(&(count, bytes)) = objects.tables.get(name) {
            rows.expected = Some(count);
            if let Some(bytes) = bytes {
                let parts = bytes.div_ceil(part_bytes.max(1)).min(objects.shards).max(1);
                (rows.source, rows.parts) = (quoted, (parts, objects.shards));
            }
        }
        Ok(rows)
    }

    /// Gives all rows to `take`. The connection must be in a transaction that has its snapshot.
    ///
    /// The size of an answer, and the room for it, show only when it is refused. Then the rest is asked for in halves.
    /// Parts are equal ranges of the hash, so the first two of eight have the same rows as the first of four.
    pub async fn read(
        &self,
        connection: &Connection,
        mut take: impl AsyncFnMut(RecordBatch) -> Result<()>,
    ) -> Result<()> {
        let (mut done, (mut parts, enough_parts)) = (0, self.parts);
        let (format, name) = connection.format_for(&self.columns);
        connection.run("SAVEPOINT parts").await?;
        while done < parts {
            let part = if parts > 1 { format!(", PART '{}/{parts}'", done + 1) } else { String::new() };
            match connection.client.copy_out(&format!("COPY {} TO STDOUT (FORMAT {name}{part})", self.source)).await {
                Ok(messages) => {
                    let mut batches = pin!(self.batches(messages, format));
                    while let Some(batch) = batches.try_next().await? {
                        take(batch).await?;
                    }
                    done += 1;
                }
                Err(error) if error.code() == Some(&SqlState::DISK_FULL) && parts < enough_parts => {
                    connection.run("ROLLBACK TO parts").await?;
                    (done, parts) = (2 * done, 2 * parts);
                }
                Err(error) => return Err(refusal(error)),
            }
        }
        connection.run("RELEASE parts").await
    }

    fn batches(&self, messages: CopyOutStream, format: CopyFormat) -> impl Stream<Item = Result<RecordBatch>> + use<> {
        let parser = Arc::new(Parser {
            origin: "the answer".into(),
            table: String::new(),
            columns: self.columns.clone(),
            options: CopyOptions::of(format),
            time_zone: TimeZone::default(),
        });
        let cut = |(mut messages, tuples): (Pin<Box<CopyOutStream>>, Option<Tuples>)| async {
            let Some(mut tuples) = tuples else { return anyhow::Ok(None) };
            loop {
                // One message may complete several chunks.
                if let Some(chunk) = tuples.next_chunk()? {
                    return Ok(Some((chunk, (messages, Some(tuples)))));
                }
                let Some(message) = messages.try_next().await.map_err(refusal)? else { break };
                tuples.push(&message);
            }
            Ok(Some((tuples.finish()?, (messages, None))))
        };
        let parse = move |chunk: Chunk| {
            let parser = parser.clone();
            let parsed = spawn_blocking(move || parser.parse(&chunk));
            async { parsed.await?.map_err(explained) }
        };
        let most_tuples = if format == CopyFormat::Columns { 1 } else { model::BATCH_ROWS };
        let tuples = Tuples::new("the answer", self.columns.len()).with_most_rows(most_tuples);
        stream::try_unfold((Box::pin(messages), Some(tuples)), cut).map_ok(parse).try_buffered(CHUNKS_AHEAD)
    }
}
