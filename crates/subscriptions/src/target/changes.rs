//! A table's folded changes, as the input of one statement.

use std::{collections::HashSet, sync::Arc};

use arrow::array::{ArrayRef, AsArray, BooleanArray, RecordBatch};
use expression::ColumnBuilder;
use futures::{StreamExt, stream};
use model::{BATCH_BYTES, BATCH_ROWS, Error, Result, SqlState, Type, hash::key_hashes, schema_of};
use sql::{Parsed, ReplicatedChanges, Statement};
use timeouts::Deadline;

use super::{Begun, Target};
use crate::{
    fold::{Fold, Row},
    identity::{Identity, Kind, hint_at_clearer_identity},
    relations,
    source::pgoutput::{Field, Relation, Tuple},
};

/// Changes that take no more are looked up by their keys, and need no stage on every node.
const FEW_BYTES: usize = 16 << 10;

/// What a value takes in a batch, beside its text.
const VALUE_BYTES: usize = 16;

/// An error quotes this much of a value.
const QUOTED_BYTES: usize = 100;

impl Target {
    pub async fn apply(&mut self, fold: Fold) -> Result<()> {
        let (relation, identity, rows) = (fold.relation.clone(), fold.identity.clone(), fold.into_rows());
        if rows.is_empty() {
            return Ok(());
        }
        let applied = Deadline::default().within(Box::pin(self.apply_rows(&relation, &identity, rows))).await;
        applied.map_err(|error| match error.state {
            SqlState::CARDINALITY_VIOLATION => names_several(&relation, &identity),
            _ => error,
        })
    }

    async fn apply_rows(&mut self, relation: &Relation, identity: &Identity, rows: Vec<Row>) -> Result<()> {
        self.start_writing().await?;
        let snapshot = self.snapshot().await?;
        let own_key = relations::own_key(&snapshot, relation, identity)?;
        let mut changes = if identity.kind == Kind::Whole {
            // Rows that are equal here are changed one at a time.
            describe(relation, identity, own_key, &rows)
        } else {
            relations::check_key(relation, &identity.places, &relations::local_columns(&snapshot, &relation.name)?)?;
            let changes = describe(relation, identity, Some(identity.places.clone()), &rows);
            ReplicatedChanges { counts_rows: own_key.is_none(), ..changes }
        };
        loop {
            let Begun { statement, mut run, mut record } =
                self.begin(&Parsed::replicating(changes.clone()), true).await?;
            let Statement::Write(write) = statement else {
                return Err(Error::internal("changes were bound as no write"));
            };
            let (scope, types) = (run.scope.clone(), coordinator::input_types(&write));
            let input = Input { relation, old_places: &identity.places, changes: &changes, types };
            let batches = scope.guard(input.batches(&rows)).await.inspect_err(|error| record.end(Some(error)))?;
            if !changes.may_repeat && input.may_repeat(&batches) {
                record.end(None);
                (changes.may_repeat, changes.are_few) = (true, false);
                continue;
            }
            drop(rows);
            self.written.insert(write.table.id);
            let batches = Some(stream::iter(batches).map(Ok).boxed());
            let work = coordinator::execute_on(&mut run, &mut self.transaction, *write, batches);
            let outcome = scope.guard(Box::pin(work)).await;
            record.end(outcome.as_ref().err());
            return outcome.map(drop);
        }
    }
}

fn names_several(relation: &Relation, identity: &Identity) -> Error {
    let columns = Vec::from_iter(identity.places.iter().map(|&at| relation.columns[at].name.as_str())).join(", ");
    let message = format!("a change of one row of the source's table \"{}\" fits several rows here", relation.name);
    Error::new(SqlState::CARDINALITY_VIOLATION, message)
        .with_detail(format!("The source names its row only by ({columns})."))
        .with_hint(format!("Delete the rows that the source does not have. {}", hint_at_clearer_identity()))
}

/// It names only what some row needs, since each part makes the statement dearer.
fn describe(
    relation: &Relation,
    Identity { places, .. }: &Identity,
    key: Option<Vec<usize>>,
    rows: &[Row],
) -> ReplicatedChanges {
    let (mut is_kept, mut is_changed) = (vec![false; relation.columns.len()], vec![false; places.len()]);
    for (old, new) in rows.iter().filter_map(|row| row.old.as_ref().zip(row.new.as_ref())) {
        new.fields().zip(&mut is_kept).for_each(|(field, is_kept)| *is_kept |= field == Field::Kept);
        let pairs = old.fields().zip(new.fields_at(places));
        pairs.zip(&mut is_changed).for_each(|((old, new), is_changed)| *is_changed |= old != new);
    }
    let any = |old, new| rows.iter().any(|row| (row.old.is_some(), row.new.is_some()) == (old, new));
    // Only in the columns that find a row is ours known to have the old values.
    let finds = |place: &usize| key.as_ref().is_none_or(|key| key.contains(place));
    let unchanged = places.iter().zip(is_changed).filter(|(place, is_changed)| !is_changed && finds(place));
    ReplicatedChanges {
        table: relation.name.clone(),
        columns: relation.columns.iter().map(|column| column.name.clone()).collect(),
        sometimes_kept: (0..is_kept.len()).filter(|&place| is_kept[place]).collect(),
        always_kept: unchanged.map(|(&place, _)| place).collect(),
        inserts: any(false, true),
        updates: any(true, true),
        deletes: any(true, false),
        are_few: key.is_some() && rows.iter().map(|row| row_bytes(row, relation, places)).sum::<usize>() <= FEW_BYTES,
        may_repeat: key.is_none(),
        counts_rows: false,
        identity: key.unwrap_or_else(|| places.clone()),
    }
}

fn row_bytes(row: &Row, relation: &Relation, identity: &[usize]) -> usize {
    let values = relation.columns.len() + identity.len();
    [&row.old, &row.new].into_iter().flatten().map(Tuple::bytes).sum::<usize>() + values * VALUE_BYTES
}

/// The columns that `ReplicatedChanges` asks for.
struct Input<'a> {
    relation: &'a Relation,
    /// The places of the fields of an old tuple.
    old_places: &'a [usize],
    changes: &'a ReplicatedChanges,
    types: Vec<Type>,
}

impl Input<'_> {
    fn has_old_rows(&self) -> bool {
        self.changes.updates || self.changes.deletes
    }

    async fn batches(&self, mut rows: &[Row]) -> Result<Vec<RecordBatch>> {
        let mut batches = Vec::new();
        while !rows.is_empty() {
            let mut bytes = 0;
            let fits = |row: &&Row| {
                let before = bytes;
                bytes += row_bytes(row, self.relation, self.old_places);
                before < BATCH_BYTES
            };
            let (some, rest) = rows.split_at(rows.iter().take(BATCH_ROWS).take_while(fits).count());
            batches.push(self.batch(some)?);
            rows = rest;
            tokio::task::yield_now().await;
        }
        Ok(batches)
    }

    fn batch(&self, rows: &[Row]) -> Result<RecordBatch> {
        let ReplicatedChanges { columns, identity, sometimes_kept, .. } = self.changes;
        let (all, identity) = (Vec::from_iter(0..columns.len()), if self.has_old_rows() { &identity[..] } else { &[] });
        // An old tuple has only the source's identity, of which ours may be a part.
        let within = Vec::from_iter(identity.iter().filter_map(|it| self.old_places.binary_search(it).ok()));
        let (new_types, old_types) = self.types.split_at(all.len());
        let mut arrays = self.values(rows.iter().map(|row| row.new.as_ref()), (&all, &all), new_types)?;
        if self.has_old_rows() {
            arrays.extend(self.values(rows.iter().map(|row| row.old.as_ref()), (&within, identity), old_types)?);
            let flags =
                |holds: &dyn Fn(&Row) -> bool| Arc::new(BooleanArray::from_iter(rows.iter().map(holds))) as ArrayRef;
            arrays.extend([flags(&|row| row.old.is_some()), flags(&|row| row.new.is_some())]);
            for &place in sometimes_kept {
                arrays.push(flags(&|row| {
                    row.new.as_ref().is_some_and(|new| new.fields().nth(place) == Some(Field::Kept))
                }));
            }
        }
        Ok(RecordBatch::try_new(schema_of(self.types.iter().copied()), arrays)?)
    }

    /// The fields at `places` of the tuples, which belong to the source's `columns`.
    fn values<'t>(
        &self,
        tuples: impl Iterator<Item = Option<&'t Tuple>>,
        (places, columns): (&[usize], &[usize]),
        types: &[Type],
    ) -> Result<Vec<ArrayRef>> {
        let mut builders =
            Vec::from_iter(types[..places.len()].iter().map(|&ty| ColumnBuilder::new(ty, Default::default())));
        for tuple in tuples {
            memory::check()?;
            let Some(tuple) = tuple else {
                builders.iter_mut().for_each(ColumnBuilder::append_null);
                continue;
            };
            for ((field, builder), &column) in tuple.fields_at(places).zip(&mut builders).zip(columns) {
                match field {
                    Field::Text(text) => builder.append_text(text).map_err(|error| self.about(error, column, text))?,
                    Field::Null | Field::Kept => builder.append_null(),
                }
            }
        }
        Ok(builders.iter_mut().map(ColumnBuilder::finish).collect())
    }

    fn about(&self, error: Error, column: usize, text: &[u8]) -> Error {
        let (Relation { name, columns, .. }, text) = (self.relation, &text[..text.len().min(QUOTED_BYTES)]);
        error.with_context(format!(
            "table {name}, column {}: \"{}\"",
            columns[column].name,
            String::from_utf8_lossy(text)
        ))
    }

    /// Whether two changes may name one row, as they can if the publication leaves out inserts, or our type is coarser than
    /// the source's. "Yes" is always safe.
    fn may_repeat(&self, batches: &[RecordBatch]) -> bool {
        let (start, mut seen) = (self.changes.columns.len(), HashSet::new());
        let end = start + self.changes.identity.len();
        let repeats = |batch: &RecordBatch| {
            let (hashes, has_old) = (key_hashes(&batch.columns()[start..end], batch.num_rows()), batch.column(end));
            has_old.as_boolean().values().set_indices().any(|row| !seen.insert(hashes[row]))
        };
        self.has_old_rows() && batches.iter().any(repeats)
    }
}
