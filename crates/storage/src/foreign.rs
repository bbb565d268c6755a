//! A `ScanRequest` applied to rows that are not in segments, such as those of files outside the cluster.

use arrow::{
    array::{ArrayRef, AsArray, BooleanArray, BooleanBufferBuilder, RecordBatch},
    buffer::BooleanBuffer,
    compute::{FilterBuilder, FilterPredicate},
    datatypes::UInt32Type,
};
use model::{Result, Value, form};
use statistics::Range;

use crate::{
    ScanRequest,
    index::Bounds,
    request::{Check, Condition},
};

/// With fewer than one row in this many left, a condition runs on those alone.
const SPARSE_ONE_IN: usize = 4;

/// What is sure of a column's values in some rows.
pub struct Extremes {
    pub has_nulls: bool,
    pub has_values: bool,
    /// No value is below the first, or above the second.
    pub range: Option<(Value, Value)>,
}

impl Extremes {
    pub const UNKNOWN: Self = Self { has_nulls: true, has_values: true, range: None };
}

impl ScanRequest {
    /// Those in the source of the columns that it reads.
    pub fn positions(&self) -> Vec<usize> {
        self.columns.iter().map(|&(position, _)| position).collect()
    }

    /// Whether some rows could pass the filter, given the extremes of the column at each position.
    pub fn may_match_extremes(&self, extremes_of: impl Fn(usize) -> Extremes) -> bool {
        let known: Vec<_> = self.columns.iter().map(|_| std::cell::OnceCell::new()).collect();
        self.may_match(|position| {
            let Some(at) = self.columns.iter().position(|it| it.0 == position) else { return &Bounds::UNKNOWN };
            known[at].get_or_init(|| {
                let Extremes { has_nulls, has_values, range } = extremes_of(position);
                Bounds { has_nulls, has_values, range: range.map(|(min, max)| Range { min, max }) }
            })
        })
    }

    /// The same for rows that all have one value in some columns. `value_of` gives it as an array of one row.
    pub fn may_match_constants(&self, value_of: impl Fn(usize) -> Option<ArrayRef>) -> bool {
        let passes = |condition: &Condition| {
            let arrays = condition.inputs.iter().map(|&at| value_of(self.columns[at].0)).collect::<Option<Vec<_>>>()?;
            Some(passing(condition, &arrays, 1).ok()?.value(0))
        };
        self.conditions.iter().filter(|condition| !condition.guarded).all(|it| passes(it) != Some(false))
    }

    /// The delivered columns of those of some rows that pass, if any do. `read` gives the column at a position, for
    /// all rows or for some.
    pub fn select(
        &self,
        rows: usize,
        read: impl Fn(usize, Option<&FilterPredicate>) -> Result<ArrayRef>,
    ) -> Result<Option<RecordBatch>> {
        let mut whole: Vec<Option<ArrayRef>> = vec![None; self.columns.len()];
        let mut columns = |columns: &[usize], only: Option<&BooleanBuffer>| {
            let only = only.map(|mask| FilterBuilder::new(&BooleanArray::from(mask.clone())).optimize().build());
            let column = |&at: &usize| match (&whole[at], &only) {
                (Some(array), None) => Ok(array.clone()),
                (Some(array), Some(only)) => Ok(only.filter(array)?),
                (None, None) => Ok(whole[at].insert(read(self.columns[at].0, None)?).clone()),
                (None, only) => read(self.columns[at].0, only.as_ref()),
            };
            columns.iter().map(column).collect::<Result<Vec<_>>>()
        };
        let (mut mask, mut left) = (BooleanBuffer::new_set(rows), rows);
        for condition in &self.conditions {
            if left == 0 || matches!(&condition.check, Check::RuntimeFilter(_, backoff) if backoff.lasts(left)) {
                continue;
            }
            let only_left =
                left < rows && (condition.guarded || condition.reads_strings || left * SPARSE_ONE_IN < rows);
            let tested = columns(&condition.inputs, only_left.then_some(&mask))?;
            let passed = passing(condition, &tested, if only_left { left } else { rows })?;
            if let Check::RuntimeFilter(_, backoff) = &condition.check {
                backoff.judge(passed.len(), passed.count_set_bits());
            }
            mask = match only_left {
                true => mask_of(rows, mask.set_indices().zip(&passed).filter(|it| it.1).map(|it| it.0)),
                false => &mask & &passed,
            };
            left = mask.count_set_bits();
        }
        if left == 0 {
            return Ok(None);
        }
        let batch = form::batch(&self.schema, columns(&self.delivered, (left < rows).then_some(&mask))?, left)?;
        Ok(Some(if self.takes_any_form { batch } else { form::flatten_batch(batch) }))
    }
}

fn passing(condition: &Condition, arrays: &[ArrayRef], rows: usize) -> Result<BooleanBuffer> {
    if let [array] = arrays
        && let Some(dictionary) = array.as_dictionary_opt::<UInt32Type>()
        && !condition.guarded
        && array.null_count() == 0
        && dictionary.values().len() < rows
    {
        let (entries, codes) = (dictionary.values(), dictionary.keys().values());
        let answers = Vec::from_iter(&passing(condition, std::slice::from_ref(entries), entries.len())?);
        return Ok(BooleanBuffer::collect_bool(rows, |row| answers[codes[row] as usize]));
    }
    let batch = &form::batch(&condition.schema, arrays.into(), rows)?;
    Ok(match &condition.check {
        Check::Expr(compiled) => compiled.select(batch)?.values().clone(),
        Check::Ids(filter) => filter.passes(batch),
        Check::RuntimeFilter(filter, _) => filter(batch.columns()),
    })
}

fn mask_of(rows: usize, set: impl Iterator<Item = usize>) -> BooleanBuffer {
    let mut mask = BooleanBufferBuilder::new(rows);
    mask.append_n(rows, false);
    set.for_each(|row| mask.set_bit(row, true));
    mask.finish()
}
