//! Gives rows their values of identity and serial columns, on their way through the coordinator.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use catalog::Change;
use futures::{StreamExt, TryStreamExt};
use model::{Batches, CounterId, Error, Result, SqlState, Table, TableId};
use sql::Draw;

use crate::Coordinator;

/// The counters of the sequences that a transaction has made or restarted, each with its table's origin. Nobody else can
/// draw from those, so they stay here until the commit, and one that is rolled back leaves nothing in the catalog.
#[derive(Clone, Default)]
pub struct NewCounters(BTreeMap<CounterId, (TableId, Arc<AtomicU64>)>);

impl NewCounters {
    /// Gives a counter to each of the table's sequences that has none.
    pub async fn supply(&mut self, node: &Coordinator, table: &mut Table) -> Result<()> {
        for sequence in table.properties.sequences.values_mut().filter(|sequence| sequence.counter.is_none()) {
            // Any number will do that the catalog never gives out twice.
            let counter = CounterId(node.catalog.reserve_table_id().await?.0);
            sequence.counter = Some(counter);
            self.0.insert(counter, (table.origin, Arc::default()));
        }
        Ok(())
    }

    pub fn changes(&self) -> impl Iterator<Item = Change> {
        self.0.iter().map(|(&counter, (origin, drawn))| Change::CreateCounter {
            origin: *origin,
            counter,
            drawn: drawn.load(Relaxed),
        })
    }

    pub fn drawer(&self, node: &Arc<Coordinator>, table: &Arc<Table>, draws: Vec<Draw>) -> Drawer {
        let at_hand = table.properties.counters().filter_map(|id| Some((id, self.0.get(&id)?.1.clone()))).collect();
        Drawer { node: node.clone(), table: table.clone(), draws, at_hand }
    }
}

/// Adds a column to each batch for each of a statement's draws.
pub struct Drawer {
    node: Arc<Coordinator>,
    pub table: Arc<Table>,
    draws: Vec<Draw>,
    /// The counters whose next values are this statement's already, so that the catalog need not be asked.
    at_hand: BTreeMap<CounterId, Arc<AtomicU64>>,
}

impl Drawer {
    /// Takes the values for all of these rows, which are about to be numbered, in one round of Raft for each sequence.
    pub async fn draw_ahead(&mut self, mut batches: Batches) -> Result<()> {
        let mut counts = vec![0; self.draws.len()];
        while !self.draws.is_empty()
            && let Some(batch) = batches.try_next().await?
        {
            counts.iter_mut().zip(&self.draws).for_each(|(count, draw)| *count += values_needed(draw, &batch));
        }
        for (draw, count) in self.draws.iter().zip(counts) {
            let counter = self.counter(draw)?;
            if let (Entry::Vacant(place), Ok(count @ 1..)) = (self.at_hand.entry(counter), u32::try_from(count)) {
                place.insert(Arc::new(self.node.catalog.draw(counter, count).await?.into()));
            }
        }
        Ok(())
    }

    fn counter(&self, draw: &Draw) -> Result<CounterId> {
        self.table.properties.sequences[&draw.position]
            .counter
            .ok_or_else(|| Error::internal("a sequence has no counter"))
    }

    /// A write keeps its input for a second attempt, so that one gets the same values.
    pub fn number(self: Arc<Self>, batches: Batches) -> Batches {
        if self.draws.is_empty() {
            return batches;
        }
        batches.and_then(move |batch| self.clone().with_values(batch)).boxed()
    }

    async fn with_values(self: Arc<Self>, batch: RecordBatch) -> Result<RecordBatch> {
        let mut columns = batch.columns().to_vec();
        for draw in &self.draws {
            columns.push(self.values(draw, &batch).await?);
        }
        let named = columns.into_iter().enumerate().map(|(at, array)| (format!("c{at}"), array, true));
        Ok(RecordBatch::try_from_iter_with_nullable(named)?)
    }

    async fn values(&self, draw: &Draw, batch: &RecordBatch) -> Result<ArrayRef> {
        let (column, sequence) = (&self.table.columns[draw.position], &self.table.properties.sequences[&draw.position]);
        let counter = self.counter(draw)?;
        let wanted = draw.only_where.map(|at| batch.column(at).as_boolean());
        let count = values_needed(draw, batch);
        let mut drawn = match self.at_hand.get(&counter) {
            _ if count == 0 => 0,
            Some(drawn) => drawn.fetch_add(count as u64, Relaxed),
            None => self.node.catalog.draw(counter, count.try_into().map_err(Error::internal)?).await?,
        }..;
        let (min, max) = sequence.limits(column.ty);
        let value = |drawn| {
            let value = i64::try_from(sequence.value(drawn)).ok().filter(|value| (min..=max).contains(value));
            value.ok_or_else(|| {
                let (end, limit) = if sequence.increment > 0 { ("maximum", max) } else { ("minimum", min) };
                let message = format!("reached {end} value of the sequence of column \"{}\" ({limit})", column.name);
                Error::new(SqlState::SEQUENCE_LIMIT_EXCEEDED, message)
            })
        };
        let of_row = |row| wanted.is_none_or(|it| it.value(row)).then(|| drawn.next()).flatten().map(value).transpose();
        Ok(Arc::new((0..batch.num_rows()).map(of_row).collect::<Result<Int64Array>>()?))
    }
}

fn values_needed(draw: &Draw, batch: &RecordBatch) -> usize {
    draw.only_where.map_or(batch.num_rows(), |at| batch.column(at).as_boolean().true_count())
}
