//! Rows with texts are put in the order of their receivers a batch at a time, while that batch is in the processor's cache.
//!
//! A frame is then made of one *run* from each batch of the buffer. Picking its texts one by one from all over the buffer would
//! miss the cache two or three times for each (journal 3221).

use std::ops::Range;

use arrow::{
    array::{ArrayRef, RecordBatch, UInt32Array},
    datatypes::DataType,
};
use model::{Result, form};

/// Copying a shorter run takes longer than picking its rows.
const LEAST_RUN_ROWS: usize = 32;

/// A dictionary with more entries is likely to be made flat before its frames are cut.
const FEW_ENTRIES: usize = 256;

/// The rows and their `groups` in the order of those, if that pays. Rows of one group keep their order.
pub fn in_runs(batch: RecordBatch, groups: Vec<u32>, group_count: usize) -> Result<(RecordBatch, Vec<u32>)> {
    let is_wide = |ty: &DataType| matches!(ty, DataType::Utf8 | DataType::Binary | DataType::FixedSizeBinary(_));
    let stays_wide = |column: &ArrayRef| match form::as_dictionary(column) {
        Some((_, entries)) => is_wide(entries.data_type()) && entries.len() > FEW_ENTRIES,
        None => is_wide(column.data_type()),
    };
    if groups.len() < 2 * LEAST_RUN_ROWS * group_count || !batch.columns().iter().any(stays_wide) || groups.is_sorted()
    {
        return Ok((batch, groups));
    }
    // Rows that go nowhere come last.
    let (mut next, slot) = (vec![0; group_count + 1], |group: u32| group_count.min(group as usize));
    groups.iter().for_each(|&group| next[slot(group)] += 1);
    next.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
    let mut order = vec![0; groups.len()];
    for (row, &group) in (0..).zip(&groups) {
        let place = &mut next[slot(group)];
        order[*place] = row;
        *place += 1;
    }
    memory::check_room_for(&batch)?;
    let (groups, order) = (vectors::gather(&groups, &order), UInt32Array::from(order));
    let columns = batch.columns().iter().map(|column| model::take(column, &order)).collect::<Result<_>>()?;
    Ok((form::batch(batch.schema_ref(), columns, order.len())?, groups))
}

/// A buffer whose new order leaves long runs of rows together.
pub struct Runs {
    batches: Vec<RecordBatch>,
    /// In the new order.
    runs: Vec<Run>,
}

struct Run {
    place: usize,
    batch: usize,
    rows: Range<usize>,
}

impl Runs {
    /// `places` has the new position of each row. The batches are given back if their runs are short.
    pub fn new(batches: Vec<RecordBatch>, places: &[Vec<u32>]) -> Result<Self, Vec<RecordBatch>> {
        let (mut runs, most_runs) = (Vec::new(), places.iter().map(Vec::len).sum::<usize>() / LEAST_RUN_ROWS);
        for (batch, places) in places.iter().enumerate().filter(|(_, places)| !places.is_empty()) {
            let ends = vectors::bits_where(&places[1..], &places[..places.len() - 1], |next, own| next != own + 1);
            if runs.len() + vectors::count_ones(&ends) >= most_runs {
                return Err(batches);
            }
            let mut start = 0;
            for end in vectors::positions(&ends).into_iter().map(|last| last as usize + 1).chain([places.len()]) {
                runs.push(Run { place: places[start] as usize, batch, rows: start..end });
                start = end;
            }
        }
        runs.sort_unstable_by_key(|run| run.place);
        Ok(Self { batches, runs })
    }

    /// The rows at these places of the new order.
    pub fn pick(&self, places: Range<usize>) -> Result<RecordBatch> {
        let first = self.runs.partition_point(|run| run.place + run.rows.len() <= places.start);
        let part = |run: &Run| {
            let (start, end) = (run.place.max(places.start), places.end.min(run.place + run.rows.len()));
            self.batches[run.batch].slice(run.rows.start + (start - run.place), end - start)
        };
        let mut runs = self.runs[first..].iter().take_while(|run| run.place < places.end).peekable();
        // The parts of a wide batch take much room beside their rows, so only some are made at a time.
        let (mut gathered, most_parts) =
            (Vec::new(), (memory::MOST_GATHERED_ARRAYS / self.batches[0].num_columns().max(1)).max(2));
        while runs.peek().is_some() {
            gathered.push(form::concat(&Vec::from_iter(runs.by_ref().take(most_parts).map(part)))?);
        }
        if gathered.is_empty() { Ok(self.batches[0].slice(0, 0)) } else { form::concat(&gathered) }
    }
}

#[cfg(test)]
mod tests {
    use memory::Governor;
    use model::{Type, Value, form::Form, hash::remix, schema_of};

    use super::*;
    use crate::{picking::Picker, route::Buffer, rule::DROPPED};

    #[test]
    fn each_group_gets_its_own_rows_in_their_order_whether_or_not_they_are_in_runs() {
        const GROUPS: usize = 5;
        let types = [Type::BigInt, Type::Text, Type::Uuid, Type::Text, Type::numeric(12, 2), Type::Boolean];
        let value = |column: usize, id: u64| match column {
            0 => Value::Int(id as i64),
            _ if remix(id, column as u64).is_multiple_of(7) => Value::Null,
            1 => Value::Text("é".repeat(id as usize % 40)),
            2 => Value::Bytes(id.to_le_bytes().repeat(2)),
            3 => Value::Text((id % 3).to_string()),
            4 => Value::Numeric(id.into()),
            _ => Value::Boolean(id.is_multiple_of(3)),
        };
        let batch_of = |ids: &[u64], forms: [Form; 6]| {
            let array = |at| Value::to_array(types[at], &Vec::from_iter(ids.iter().map(|&id| value(at, id))));
            form::batch(&schema_of(types), (0..6).map(|at| forms[at].example(&array(at))).collect(), ids.len()).unwrap()
        };
        let group_of = |id: u64| [0, 1, 1, 3, 4, DROPPED][remix(id, 9) as usize % 6];
        let account = Governor::new(1 << 30, std::env::temp_dir()).unwrap().account();
        let coded = [Form::Flat, Form::Flat, Form::Flat, Form::Dictionary, Form::Narrow, Form::Flat];
        for (sizes, are_runs) in [(&[2000, 1, 0, 700, 30, 3000][..], true), (&[100, 200], false)] {
            for forms in [[coded; 2], [coded, [Form::Flat; 6]]] {
                let (mut buffer, mut all) = (Buffer::new(&account), 0);
                for (at, rows) in sizes.iter().enumerate() {
                    let ids = Vec::from_iter(all..all + rows);
                    let groups = ids.iter().map(|&id| group_of(id)).collect();
                    let (batch, groups) = in_runs(batch_of(&ids, forms[at % 2]), groups, GROUPS).unwrap();
                    buffer.batches.push(batch);
                    buffer.groups.push(groups);
                    all += rows;
                }
                let sorted = buffer.sort(GROUPS).unwrap();
                assert_eq!(matches!(sorted.picker, Picker::Runs(_)), are_runs);
                for (group, starts) in (0..).zip(sorted.starts[..=GROUPS].windows(2)) {
                    let ids = Vec::from_iter((0..all).filter(|&id| group_of(id) == group));
                    assert_eq!(ids.len(), starts[1] - starts[0]);
                    for part in [0..ids.len(), ids.len() / 3..ids.len() / 2] {
                        let picked = sorted.picker.pick(starts[0] + part.start..starts[0] + part.end).unwrap();
                        assert_eq!(form::flatten_batch(picked), batch_of(&ids[part], [Form::Flat; 6]));
                    }
                }
            }
        }
    }
}
