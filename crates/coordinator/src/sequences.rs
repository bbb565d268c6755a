//! Gives rows their values from sequences, on their way through the coordinator.

use std::{collections::BTreeMap, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, AsArray, Int64Array, Int64Builder, RecordBatch},
    datatypes::Int64Type,
};
use catalog::Change;
use futures::{StreamExt, TryStreamExt};
use model::{
    Batches, ClusterVersion, Counter, CounterId, Error, Result, Sequence, SequenceId, SqlState, Table, TableId,
};
use parking_lot::Mutex;
use sql::Draw;

use crate::Coordinator;

/// The counters of the sequences that a transaction has made or restarted, each with its table's origin. Nobody else can
/// draw from those, so they stay here until the commit, and one that is rolled back leaves nothing in the catalog.
#[derive(Clone, Default)]
pub struct NewCounters {
    made: BTreeMap<CounterId, (TableId, Arc<Mutex<Counter>>)>,
    /// What those of its clones began with. Unless it draws from one, the commit gives that its source's newest count.
    inherited: BTreeMap<CounterId, Counter>,
    /// Those that it has passed from serial columns to named sequences, each with the table under which the catalog still has it.
    pub(crate) released: BTreeMap<CounterId, TableId>,
}

impl NewCounters {
    /// Gives a counter to each of the table's sequences that has none.
    pub async fn supply(&mut self, node: &Coordinator, table: &mut Table) -> Result<()> {
        for sequence in table.properties.sequences.values_mut().filter(|sequence| sequence.counter.is_none()) {
            // Any number will do that the catalog never gives out twice.
            let counter = CounterId(node.catalog.reserve_table_id().await?.0);
            sequence.counter = Some(counter);
            self.made.insert(counter, (table.origin, Arc::default()));
        }
        Ok(())
    }

    pub fn changes(&self) -> impl Iterator<Item = Change> {
        self.made.iter().map(|(&id, (origin, counter))| Change::of_counter(*origin, id, *counter.lock()))
    }

    pub fn start_at(&mut self, counter: CounterId, count: Counter) {
        self.made.get(&counter).into_iter().for_each(|(_, own)| *own.lock() = count);
    }

    pub fn inherit(&mut self, counter: CounterId, count: Counter) {
        self.start_at(counter, count);
        self.inherited.insert(counter, count);
    }

    fn is_as_inherited(&self, counter: &CounterId) -> bool {
        self.inherited.get(counter).zip(self.made.get(counter)).is_some_and(|(first, (_, now))| *first == *now.lock())
    }

    pub fn has_drawn_for_clone(&self) -> bool {
        !self.inherited.keys().all(|counter| self.is_as_inherited(counter))
    }

    pub fn changes_to_commit(&self) -> impl Iterator<Item = Change> {
        self.made.keys().zip(self.changes()).filter(|(id, _)| !self.is_as_inherited(id)).map(|(_, change)| change)
    }

    pub fn drawer(&self, node: &Arc<Coordinator>, table: &Arc<Table>, draws: Vec<Draw>) -> Drawer {
        let owners = draws.iter().map(|draw| draw.owner.as_ref().unwrap_or(table));
        let counters = owners.flat_map(|owner| owner.properties.counters());
        let at_hand = counters.filter_map(|id| Some((id, self.made.get(&id)?.1.clone()))).collect();
        Drawer { node: node.clone(), table: table.clone(), draws, at_hand, released: self.released.clone() }
    }
}

/// Adds a column to each batch for each of a statement's draws.
pub struct Drawer {
    node: Arc<Coordinator>,
    pub table: Arc<Table>,
    draws: Vec<Draw>,
    /// The counters whose next values are this statement's already, so that the catalog need not be asked.
    at_hand: BTreeMap<CounterId, Arc<Mutex<Counter>>>,
    released: BTreeMap<CounterId, TableId>,
}

/// A draw, with its sequence.
struct Source<'a> {
    draw: &'a Draw,
    owner: &'a Arc<Table>,
    sequence: &'a Sequence,
    counter: CounterId,
    limits: (i64, i64),
}

impl Drawer {
    /// Takes the values for all of these rows, which are about to be numbered, in one round of Raft for each sequence.
    pub async fn draw_ahead(&mut self, mut batches: Batches) -> Result<()> {
        let (sources, mut counts) = (self.sources()?, BTreeMap::new());
        let shares = |it: &Source| sources.iter().filter(|other| other.counter == it.counter).count() > 1;
        if sources.iter().any(|source| source.draw.sets.is_some() && shares(source)) {
            return Err(Error::unsupported("setval in a statement that has another call for the same sequence"));
        }
        while !sources.is_empty()
            && let Some(batch) = batches.try_next().await?
        {
            count_needed(&sources, &batch, &mut counts);
        }
        for (counter, count) in counts {
            if let (false, Ok(count)) = (self.at_hand.contains_key(&counter), u32::try_from(count)) {
                self.at_hand.insert(counter, Arc::new(self.node.catalog.draw(counter, count).await?.into()));
            }
        }
        Ok(())
    }

    fn sources<'a>(&'a self) -> Result<Vec<Source<'a>>> {
        let source = |draw: &'a Draw| {
            let owner = draw.owner.as_ref().unwrap_or(&self.table);
            let sequence = &owner.properties.sequences[&draw.position];
            let counter = sequence.counter.ok_or_else(|| Error::internal("a sequence has no counter"))?;
            Ok(Source { draw, owner, sequence, counter, limits: sequence.limits(owner.columns[draw.position].ty) })
        };
        self.draws.iter().map(source).collect()
    }

    /// A write keeps its input for a second attempt, so that one gets the same values.
    pub fn number(self: Arc<Self>, batches: Batches) -> Batches {
        if self.draws.is_empty() {
            return batches;
        }
        batches.and_then(move |batch| self.clone().with_values(batch)).boxed()
    }

    async fn with_values(self: Arc<Self>, batch: RecordBatch) -> Result<RecordBatch> {
        let (sources, mut needed, mut next) = (self.sources()?, BTreeMap::new(), BTreeMap::new());
        count_needed(&sources, &batch, &mut needed);
        for (id, count) in needed {
            let first = match self.at_hand.get(&id) {
                Some(counter) => counter.lock().draw(count),
                None => self.node.catalog.draw(id, u32::try_from(count).map_err(Error::internal)?).await?,
            };
            next.insert(id, first);
        }
        // Row by row, as two calls for one sequence take turns.
        let mut drawn = Vec::from_iter(sources.iter().map(|_| Int64Builder::with_capacity(batch.num_rows())));
        for row in 0..batch.num_rows() {
            for (source, values) in sources.iter().zip(&mut drawn) {
                let is_wanted = source.draw.only_where.is_none_or(|at| batch.column(at).as_boolean().value(row));
                match (source.draw.sets, next.get_mut(&source.counter)) {
                    (Some(columns), _) if is_wanted && batch.column(columns[0]).is_valid(row) => {
                        let [value, is_called] =
                            columns.map(|at| batch.column(at).as_primitive::<Int64Type>().value(row));
                        Box::pin(self.set(source, value, is_called == 1)).await?;
                        values.append_value(value);
                    }
                    (None, Some(counter)) if is_wanted => values.append_value(source.value(counter.draw(1))?),
                    _ => values.append_null(),
                }
            }
        }
        let drawn = Vec::from_iter(drawn.iter_mut().map(Int64Builder::finish));
        let last_draw = |(source, values): (_, &Int64Array)| {
            (0..values.len()).rfind(|&row| values.is_valid(row)).map(|row| (row, source, values.value(row)))
        };
        let mut last_draws =
            Vec::from_iter(sources.iter().zip(&drawn).filter(|it| it.0.draw.sets.is_none()).filter_map(last_draw));
        last_draws.sort_by_key(|(row, ..)| *row);
        last_draws.into_iter().for_each(|(_, source, value): (_, &Source, _)| source.note(value));
        let columns = batch.columns().iter().cloned().chain(drawn.into_iter().map(|it| Arc::new(it) as ArrayRef));
        let named = columns.enumerate().map(|(at, array)| (format!("c{at}"), array, true));
        Ok(RecordBatch::try_from_iter_with_nullable(named)?)
    }

    /// As in PostgreSQL, no rollback undoes it. It is a commit of its own, since a command that is sent twice could set the
    /// count back after others have drawn.
    async fn set(&self, source: &Source<'_>, value: i64, is_called: bool) -> Result<()> {
        let (counter, catalog) = (source.counter, &self.node.catalog);
        let mut to = source.counter_before(value)?;
        to.draw(is_called.into());
        if to.offset == 0 && catalog.latest().cluster_version() < ClusterVersion::V5 {
            // It has the same next value.
            to = Counter::plain(to.drawn);
        }
        match self.at_hand.get(&counter) {
            Some(own) => *own.lock() = to,
            None => {
                let origin = self.released.get(&counter).copied().unwrap_or(source.owner.origin);
                let change = Change::of_counter(origin, counter, to);
                catalog.commit(&catalog.begin_write().await?, vec![change]).await?;
                // The commit passes over a counter that a restart has replaced. A draw from one fails.
                catalog.draw(counter, 0).await?;
            }
        }
        if is_called {
            source.draw.session.note_set((source.id(), counter), value);
        }
        Ok(())
    }
}

impl Source<'_> {
    fn name(&self) -> String {
        self.owner.sequence_name(self.draw.position)
    }

    fn id(&self) -> SequenceId {
        SequenceId { origin: self.owner.origin, position: self.draw.position }
    }

    fn note(&self, value: i64) {
        self.draw.session.note((self.id(), self.counter), value);
    }

    fn value(&self, counter: Counter) -> Result<i64> {
        let (min, max) = self.limits;
        let value = i64::try_from(counter.applied_to(self.sequence).value(counter.drawn))
            .ok()
            .filter(|value| (min..=max).contains(value));
        value.ok_or_else(|| {
            let (end, limit) = if self.sequence.increment > 0 { ("maximum", max) } else { ("minimum", min) };
            let message = format!("nextval: reached {end} value of sequence \"{}\" ({limit})", self.name());
            Error::new(SqlState::SEQUENCE_LIMIT_EXCEEDED, message)
        })
    }

    /// The counter whose next value this is.
    fn counter_before(&self, value: i64) -> Result<Counter> {
        let ((min, max), increment) = (self.limits, i128::from(self.sequence.increment));
        if !(min..=max).contains(&value) {
            let message =
                format!("setval: value {value} is out of bounds for sequence \"{}\" ({min}..{max})", self.name());
            return Err(Error::new(SqlState::NUMERIC_OUT_OF_RANGE, message));
        }
        let distance = i128::from(value) - self.sequence.first;
        // Over most of the range of a bigint, the steps alone would not fit.
        let steps = distance / increment / if i64::try_from(distance / increment).is_ok() { 1 } else { 2 };
        let offset = i64::try_from(distance - steps * increment)
            .map_err(|_| Error::unsupported("setval from one end of bigint to the other"))?;
        Ok(Counter { drawn: steps as u64, offset, is_called: false })
    }
}

/// Adds to each counter how many values the batch takes from it, unless that is none.
fn count_needed(sources: &[Source], batch: &RecordBatch, counts: &mut BTreeMap<CounterId, u64>) {
    for Source { draw, counter, .. } in sources.iter().filter(|source| source.draw.sets.is_none()) {
        if let count @ 1.. = draw.only_where.map_or(batch.num_rows(), |at| batch.column(at).as_boolean().true_count()) {
            *counts.entry(*counter).or_default() += count as u64;
        }
    }
}
