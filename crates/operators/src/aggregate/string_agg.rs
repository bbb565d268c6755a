//! `string_agg`, made mergeable: a group's state is a list of entries in any order, which is sorted only at the end.

use std::{cell::Cell, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, AsArray, BinaryArray, LargeBinaryArray, RecordBatch, StringArray},
    buffer::{NullBuffer, OffsetBuffer},
};
use model::{AggregateCall, Column, Result, Type, interrupt};

use crate::{batch::position, cells::Cells, sort::Order};

/// So many entries are read in a few milliseconds, even in no order.
const READS_PER_POLL: usize = 1 << 14;

/// The least that an entry takes.
const LENGTHS_BYTES: usize = 3 * size_of::<u32>();

/// Makes each row's entry: its sort key, its separator and its text, each behind its length.
pub struct Entries {
    text: usize,
    separator: usize,
    order: Option<Order>,
    /// The arrays that `array_agg` gathers have no separator and are never empty. Without an order, each is its own entry,
    /// and a state is the result.
    pub are_bare: bool,
}

impl Entries {
    pub fn new(call: &AggregateCall, columns: &[Column]) -> Result<Self> {
        let order = (!call.order.is_empty()).then(|| Order::new(&call.order, columns)).transpose()?;
        let are_bare = order.is_none() && call.args[0].ty.is_array();
        Ok(Self {
            text: position(columns, call.args[0])?,
            separator: position(columns, call.args[1])?,
            order,
            are_bare,
        })
    }

    pub fn encode(&self, batch: &RecordBatch) -> Result<ArrayRef> {
        memory::check_room_for(batch)?;
        if self.are_bare {
            return bare_entries(batch.column(self.text).as_binary());
        }
        let keys = self.order.as_ref().map(|order| order.keys(batch)).transpose()?;
        let (texts, separators) = (batch.column(self.text), batch.column(self.separator));
        let (text_cells, separator_cells) = (Cells::new(texts), Cells::new(separators));
        let parts_of = |row| {
            let key = keys.as_ref().map_or(&[][..], |keys| keys.row(row).data());
            [key, if separators.is_valid(row) { separator_cells.get(row) } else { &[] }, text_cells.get(row)]
        };
        let (mut entries, mut lengths) =
            (Vec::with_capacity(LENGTHS_BYTES * batch.num_rows()), Vec::with_capacity(batch.num_rows()));
        for row in 0..batch.num_rows() {
            let before = entries.len();
            if texts.is_valid(row) {
                for part in parts_of(row) {
                    entries.extend_from_slice(&(part.len() as u32).to_ne_bytes());
                    append(&mut entries, part);
                }
            }
            lengths.push(entries.len() - before);
        }
        Ok(Arc::new(BinaryArray::try_new(OffsetBuffer::from_lengths(lengths), entries.into(), texts.nulls().cloned())?))
    }
}

fn bare_entries(arrays: &LargeBinaryArray) -> Result<ArrayRef> {
    // The place of a NULL may have bytes.
    Ok(match arrays.null_count() {
        0 => arrow::compute::cast(arrays, &Type::Bytea.arrow())?,
        _ => Arc::new(BinaryArray::from_iter(arrays)),
    })
}

/// As `finish`, for bare entries.
pub fn finish_bare(states: &ArrayRef) -> ArrayRef {
    let states = states.as_binary::<i32>();
    Arc::new(BinaryArray::new(states.offsets().clone(), states.values().clone(), Some(nulls_if_empty(states))))
}

fn nulls_if_empty(states: &BinaryArray) -> NullBuffer {
    states.iter().map(|state| state.is_some_and(|state| !state.is_empty())).collect()
}

/// Keys and separators are often empty, and a call that copies nothing costs as much as a short one.
#[inline]
fn append(bytes: &mut Vec<u8>, part: &[u8]) {
    if !part.is_empty() {
        bytes.extend_from_slice(part);
    }
}

/// Each group's text or bytea. Sorting one group of millions takes many seconds, so it can be stopped on the way.
pub fn finish(states: &ArrayRef, ty: Type) -> Result<ArrayRef> {
    let bytes = interrupt::watched(memory::check, || texts_of(states))?;
    Ok(if ty == Type::Bytea { Arc::new(bytes) } else { Arc::new(StringArray::try_from_binary(bytes)?) })
}

fn texts_of(states: &ArrayRef) -> Result<BinaryArray> {
    let (states, reads) = (states.as_binary::<i32>(), &Cell::new(0_usize));
    let entry_at = move |state, start| {
        reads.set(reads.get() + 1);
        if reads.get().is_multiple_of(READS_PER_POLL) {
            interrupt::poll();
        }
        entry_at(state, start)
    };
    let starts_of = |state| std::iter::successors(Some(0), move |&at| Some(entry_at(state, at)?.1));
    let entries_of =
        |state| std::iter::successors(entry_at(state, 0), move |&(_, at)| entry_at(state, at)).map(|it| it.0);
    let (mut most_entries, mut text_bytes) = (0, 0);
    for state in states.iter().flatten() {
        let count =
            entries_of(state).inspect(|[_, separator, text]| text_bytes += separator.len() + text.len()).count();
        most_entries = most_entries.max(count);
    }
    // Entries are sorted by their starts, which take a fraction of what their three slices would. The sort has a copy.
    memory::check_room(text_bytes + 2 * most_entries * size_of::<u32>())?;
    let (mut bytes, mut starts) = (Vec::with_capacity(text_bytes), Vec::with_capacity(most_entries));
    let mut lengths = Vec::with_capacity(states.len());
    for state in states.iter().map(Option::unwrap_or_default) {
        let parts = |&at: &u32| entry_at(state, at).map_or([&[][..]; 3], |(parts, _)| parts);
        let (before, mut is_first) = (bytes.len(), true);
        let add = |[_, separator, text]: [&[u8]; 3]| {
            append(&mut bytes, if std::mem::take(&mut is_first) { &[] } else { separator });
            append(&mut bytes, text);
        };
        // Without ORDER BY, no entry has a key.
        if parts(&0)[0].is_empty() {
            entries_of(state).for_each(add);
        } else {
            starts.clear();
            starts.extend(starts_of(state).take_while(|&at| (at as usize) < state.len()));
            starts.sort_by_key(|at| parts(at)[0]);
            starts.iter().map(parts).for_each(add);
        }
        lengths.push(bytes.len() - before);
    }
    let nulls = nulls_if_empty(states);
    Ok(BinaryArray::try_new(OffsetBuffer::from_lengths(lengths), bytes.into(), Some(nulls))?)
}

/// The key, separator and text of the entry that starts there, and where the next one starts.
#[inline(always)]
fn entry_at(state: &[u8], start: u32) -> Option<([&[u8]; 3], u32)> {
    let mut rest = &state[start as usize..];
    let mut next_part = || {
        let (length, after) = rest.split_first_chunk()?;
        let part;
        (part, rest) = after.split_at(u32::from_ne_bytes(*length) as usize);
        Some(part)
    };
    let parts = [next_part()?, next_part()?, next_part()?];
    Some((parts, (state.len() - rest.len()) as u32))
}

#[cfg(test)]
mod tests {
    use memory::Governor;
    use model::{Error, SqlState};

    use super::*;

    const ENTRIES: u32 = 100_000;

    /// Whether a group with these keys gets its text, though its statement is canceled at the hundredth check.
    fn outlasts_a_cancel(keys: impl Iterator<Item = u32>) -> bool {
        let entry = |key: u32| [4_u32.to_ne_bytes(), key.to_be_bytes(), [0; 4], 4_u32.to_ne_bytes(), *b"text"];
        let state: Vec<u8> = keys.flat_map(entry).flatten().collect();
        let states: ArrayRef = Arc::new(BinaryArray::from_iter_values([state]));
        let (mut checks, mut has_ended) = (0, false);
        let watch = Governor::new(1 << 30, std::env::temp_dir()).unwrap().account().watch_with(move |_| {
            checks += 1;
            if checks >= 100 { Err(Error::new(SqlState::QUERY_CANCELED, "canceled")) } else { Ok(()) }
        });
        _ = watch.run(|| finish(&states, Type::Text).map(|_| has_ended = true));
        has_ended
    }

    #[test]
    fn the_sort_of_a_large_group_can_be_stopped() {
        // Only the sort takes longer for keys in no order.
        assert!(outlasts_a_cancel(0..ENTRIES));
        assert!(!outlasts_a_cancel((0..ENTRIES).map(|at| at.wrapping_mul(2_654_435_761))));
    }
}
