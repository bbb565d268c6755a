//! The first copy of a table: the source's COPY TO, fed into a COPY FROM.

use coordinator::CopyIn;
use formats::{Chunk, Cutter, Lines, Parser};
use model::{Error, Result};
use sql::{Statement, quote, quote_full_name};
use timeouts::Deadline;

use super::{Begun, Target, parse};
use crate::{
    relations,
    source::{Connection, Published},
};

/// For the lines of one batch, that batch, and the two that may be queued.
const BUFFER_BYTES: usize = 4 * model::BATCH_BYTES;

impl Target {
    /// `source` is in the transaction whose snapshot is to be copied.
    pub async fn copy(&mut self, source: &mut Connection, published: &Published) -> Result<()> {
        Deadline::default().within(self.copy_rows(source, published)).await
    }

    async fn copy_rows(&mut self, source: &mut Connection, published: &Published) -> Result<()> {
        self.start_writing().await?;
        let (name, columns) = (&published.table.name, &published.table.columns);
        relations::check_columns(name, columns, &relations::local_columns(&*self.snapshot().await?, name)?)?;
        let columns = Vec::from_iter(columns.iter().map(|column| quote(&column.name))).join(", ");
        let parsed = parse(&format!("COPY {} ({columns}) FROM STDIN", quote_full_name(name)))?;
        let Begun { statement, run, mut record } = self.begin(&parsed, false).await?;
        let Statement::Copy { table, columns, options, query, draws } = statement else {
            return Err(Error::internal("a COPY was bound as something else"));
        };
        let mut memory = self.node.coordinator.governor.account().reservation();
        memory.resize(BUFFER_BYTES);
        let parser = Parser {
            origin: format!("the first copy of {name}"),
            table: table.name.clone(),
            columns: columns.clone(),
            options: options.clone(),
            time_zone: Default::default(),
        };
        let mut lines = Lines::new(&options).with_most_rows(formats::chunk_rows(&columns));
        let drawer = self.transaction.counters.drawer(&self.node.coordinator, &table, draws);
        let mut copy = CopyIn::start(run, move |error| record.end(error), drawer, columns, options, query);
        let large_bytes = self.node.large_rows.least_bytes;
        source.begin_copy(published).await?;
        while let Some(line) = source.copied_row().await? {
            let is_large = line.len() > large_bytes;
            lines.push(&line);
            drop(line);
            while let Some(chunk) = lines.next_chunk()? {
                push(&mut copy, &parser, &chunk).await?;
            }
            if is_large {
                copy.drain().await;
            }
        }
        push(&mut copy, &parser, &lines.finish()?).await?;
        Box::pin(copy.finish(&mut self.transaction)).await.map(drop)
    }
}

async fn push(copy: &mut CopyIn, parser: &Parser, chunk: &Chunk) -> Result<()> {
    let mut done = 0;
    while done < chunk.lines.len() {
        let batch = parser.parse_some(chunk, done)?;
        done += batch.num_rows();
        copy.push(batch).await?;
    }
    Ok(())
}
