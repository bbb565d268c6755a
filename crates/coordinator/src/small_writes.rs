//! An INSERT of values, or a short COPY, needs no plan and no other node: its rows are computed here and kept.

use arrow::{
    array::{Array, ArrayRef, AsArray, RecordBatch, RecordBatchOptions},
    datatypes::Int64Type,
};
use expression::Compiled;
use futures::{StreamExt, stream};
use model::{
    BATCH_ROWS, Batches, Column, Error, Result, SortKey, Table, Value,
    logical::{Logical, Names, Query},
    schema_of,
};
use planner::Goal;
use shards::Written;

use crate::{Run, retry::Work};

/// Rows that grow beyond this while their defaults and casts are computed are left to the operators, which take few at a time.
const COMPUTED_BYTES: usize = 2 << 20;

/// While the node's open transactions hold this share of its pool, statements write files however few their rows are.
const KEPT_ONE_IN: usize = 8;

impl Run {
    /// None if the write needs a plan after all. `input` then still has all of its rows.
    pub(crate) async fn write_here(
        &mut self,
        query: &Query,
        table: &Table,
        input: &mut Option<Batches>,
    ) -> Result<Option<Written>> {
        let Some(intent) = self.view.intent.filter(|_| self.may_compute_here()) else { return Ok(None) };
        let allowance = self.scope.node.shards.allowance(&self.view.snapshot, table, self.keepable_bytes(), 1);
        let mut sent = Vec::new();
        if let Some(rows) = input.take() {
            match shards::gather(rows, allowance.bytes).await? {
                Ok(batches) => (*input, sent) = (Some(stream::iter(batches.clone()).map(Ok).boxed()), batches),
                Err(rows) => {
                    *input = Some(rows);
                    return Ok(None);
                }
            }
        }
        let Some(rows) = compute(query, &sent)? else { return Ok(None) };
        let written = shards::keep(table, intent, &rows, allowance)?;
        if written.is_some() {
            (self.totals.attempts, self.totals.nodes) = (self.totals.attempts + 1, self.totals.nodes.max(1));
            self.scope.tracker.set_totals(self.totals);
        }
        Ok(written)
    }

    /// The rows of a list of values, unless they need a plan.
    pub(crate) fn values_here(&self, query: &Query) -> Result<Option<Vec<RecordBatch>>> {
        if self.may_compute_here() { compute(query, &[]) } else { Ok(None) }
    }

    fn may_compute_here(&self) -> bool {
        !self.explain && self.keepable_bytes() > 0
    }

    /// How much a write may bring to this node, for the commit's record or for a narrow segment.
    pub(crate) fn keepable_bytes(&self) -> usize {
        self.inline_bytes().max(self.narrow.write_bytes).max(self.long_write.as_ref().map_or(0, |it| it.bytes))
    }

    /// How much of its rows and deletions the statement may keep instead of writing files.
    pub(crate) fn inline_bytes(&self) -> usize {
        let node = &self.scope.node;
        let has_room = node.uncommitted.used_bytes() < node.governor.pool_bytes() / KEPT_ONE_IN;
        if has_room && self.may_inline() { node.shards.inline_limit_bytes() } else { 0 }
    }

    pub(crate) fn may_inline(&self) -> bool {
        self.scope.may_inline
            // The commit would be too late to ask: it can make files only on this node, whose disk may be the full one.
            && self.scope.node.shards.disks_have_room_to_inline()
            && !self.view.snapshot.is_staged()
            && self.view.snapshot.cluster_version() >= model::ClusterVersion::V3
    }

    /// Whether the query reads nothing that is stored, as one over `unnest` or a series, and is expected to give few rows.
    /// Its plan would take those to their owners only to have them sent back, and on a wide cluster that wakes every node.
    pub(crate) fn makes_few_rows_alone(&self, query: &Query, table: &Table) -> Result<bool> {
        let (node, snapshot) = (&self.scope.node, &self.view.snapshot);
        if !node.shards.is_wide(snapshot)
            || !self.may_compute_here()
            || query.output.len() != table.columns.len()
            || crate::run::reads_any_source(query)
        {
            return Ok(false);
        }
        let Ok(all) = node.executor.assignments(snapshot, self.view.down()) else { return Ok(false) };
        let rows = || Ok(self.planner(query.clone(), Goal::Answer, all.within(None)?)?.forecast().rows);
        Ok(self.scope.watched(rows)? <= BATCH_ROWS as f64)
    }

    /// Runs the query, and leaves one in its place that only passes the answer on.
    pub(crate) async fn turn_into_input(&mut self, query: &mut Query) -> Result<Batches> {
        let mut names = Names::default();
        let output = Vec::from_iter(query.output.iter().map(|&it| names.column(query.names.of(it), it.ty)));
        let (root, (shared, recursions, order)) = (Logical::Input { columns: output.clone() }, Default::default());
        let query = std::mem::replace(query, Query { shared, recursions, root, output, order, names });
        let answer = self.spool_work(Work::Query(query, Goal::Answer)).await?;
        Ok(self.read(answer))
    }
}

/// The query's rows, if it only computes columns from a few values or from the rows that the client has `sent`.
fn compute(query: &Query, sent: &[RecordBatch]) -> Result<Option<Vec<RecordBatch>>> {
    let (mut source, mut computed) = (&query.root, Vec::new());
    while let Logical::Map { input, exprs } = source {
        computed.extend(exprs.iter().rev());
        source = input;
    }
    let (given, inputs) = match source {
        Logical::Input { columns } => (columns, sent.to_vec()),
        Logical::Values { columns, rows } if rows.len() <= BATCH_ROWS && model::encoded_len(rows) <= COMPUTED_BYTES => {
            let array = |(at, column): (usize, &Column)| Value::to_array(column.ty, rows.iter().map(|row| &row[at]));
            (columns, vec![batch_of(columns, columns.iter().enumerate().map(array).collect(), rows.len())?])
        }
        _ => return Ok(None),
    };
    let (mut batches, mut bytes) = (Vec::new(), 0);
    for input in inputs {
        let (mut known, rows) = (Vec::from_iter(given.iter().copied().zip(input.columns().to_vec())), input.num_rows());
        for (column, expr) in computed.iter().rev() {
            // A long default is repeated for every row.
            if expression::can_swell(expr) || bytes + rows * model::encoded_len(expr) > COMPUTED_BYTES {
                return Ok(None);
            }
            let read = expr.columns();
            let array = Compiled::new(expr, &read)?.evaluate(&pick(&known, &read, rows)?)?;
            bytes += array.get_buffer_memory_size();
            known.push((*column, array));
        }
        match query.order[..] {
            [] => {}
            [key] if is_in_order(pick(&known, &[key.column], rows)?.column(0), key) => {}
            _ => return Ok(None),
        }
        batches.push(pick(&known, &query.output, rows)?);
    }
    Ok(Some(batches))
}

/// A list of values is ordered by the numbers of its rows, which it has already. "No" is always safe.
fn is_in_order(array: &ArrayRef, key: SortKey) -> bool {
    let numbers = array.as_primitive_opt::<Int64Type>().filter(|numbers| numbers.null_count() == 0);
    !key.descending && numbers.is_some_and(|numbers| numbers.values().is_sorted())
}

fn pick(known: &[(Column, ArrayRef)], columns: &[Column], rows: usize) -> Result<RecordBatch> {
    let array = |column: &Column| known.iter().find(|(known, _)| known.id == column.id).map(|(_, array)| array.clone());
    let arrays = columns.iter().map(array).collect::<Option<_>>();
    batch_of(columns, arrays.ok_or_else(|| Error::internal("a write reads a column that it has not computed"))?, rows)
}

fn batch_of(columns: &[Column], arrays: Vec<ArrayRef>, rows: usize) -> Result<RecordBatch> {
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    Ok(RecordBatch::try_new_with_options(schema_of(columns.iter().map(|column| column.ty)), arrays, &options)?)
}
