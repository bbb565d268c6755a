use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StringArray};
use futures::{StreamExt, stream};
use model::{Batches, Result, Type, schema_of};
use scheduler::ClientMemory;

use crate::CopyIn;

/// An answer's spools, their files and what they keep in memory, and for each column its place in their schemas.
const ANSWER_BYTES: usize = 16 << 10;
const ANSWER_COLUMN_BYTES: usize = 384;

/// For each column of a COPY's table, its place in the statement and in the plan.
const COPY_COLUMN_BYTES: usize = 1 << 10;

/// What a statement gives its client.
pub enum Outcome {
    /// The whole answer has been computed. `batches` reads it from the spool.
    Rows { columns: Vec<(String, Type)>, batches: Batches },
    /// `tag` is PostgreSQL's name for the command, such as `INSERT` or `CREATE TABLE`.
    Done { tag: &'static str, rows: Option<u64> },
    /// The client is to send rows now. `CopyIn::finish` ends the statement.
    CopyIn(CopyIn),
}

impl Outcome {
    pub fn done(tag: &'static str) -> Self {
        Self::Done { tag, rows: None }
    }

    /// The client may take as long as it likes to read an answer, or to send the rows of a COPY.
    pub fn counted(self, memory: &ClientMemory) -> Result<Self> {
        Ok(match self {
            Self::Rows { columns, batches } => {
                let held = memory.hold(ANSWER_BYTES + columns.len() * ANSWER_COLUMN_BYTES, "another answer")?;
                let held = (held, memory.place_for_answer()?);
                Self::Rows { columns, batches: batches.inspect(move |_| _ = &held).boxed() }
            }
            Self::CopyIn(mut copy) => {
                copy.memory = Some(memory.hold(copy.table.columns.len() * COPY_COLUMN_BYTES, "another COPY")?);
                Self::CopyIn(copy)
            }
            done @ Self::Done { .. } => done,
        })
    }
}

pub fn text_columns(names: &[&str]) -> Vec<(String, Type)> {
    names.iter().map(|name| (name.to_string(), Type::Text)).collect()
}

pub fn text_rows(names: &[&str], rows: impl IntoIterator<Item = Vec<String>>) -> Result<Outcome> {
    let rows: Vec<_> = rows.into_iter().collect();
    let column = |at: usize| Arc::new(StringArray::from_iter_values(rows.iter().map(|row| &row[at]))) as ArrayRef;
    let batch = RecordBatch::try_new(schema_of(vec![Type::Text; names.len()]), (0..names.len()).map(column).collect())?;
    Ok(Outcome::Rows { columns: text_columns(names), batches: stream::iter([Ok(batch)]).boxed() })
}
