//! `string_agg`, made mergeable: a group's state is a list of entries in any order, which is sorted only at the end.

use std::{cell::Cell, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, AsArray, BinaryArray, BinaryBuilder, RecordBatch, StringArray},
    buffer::OffsetBuffer,
};
use model::{AggregateCall, Column, Result, Type, interrupt};

use crate::{batch::position, cells::Cells, sort::Order};

/// So many entries are read in a few milliseconds, even in no order.
const READS_PER_POLL: usize = 1 << 14;

/// Makes each row's entry: its sort key, its separator and its text, each behind its length.
pub struct Entries {
    text: usize,
    separator: usize,
    order: Option<Order>,
}

impl Entries {
    pub fn new(call: &AggregateCall, columns: &[Column]) -> Result<Self> {
        let order = (!call.order.is_empty()).then(|| Order::new(&call.order, columns)).transpose()?;
        Ok(Self { text: position(columns, call.args[0])?, separator: position(columns, call.args[1])?, order })
    }

    pub fn encode(&self, batch: &RecordBatch) -> Result<ArrayRef> {
        memory::check_room_for(batch)?;
        let keys = self.order.as_ref().map(|order| order.keys(batch)).transpose()?;
        let (texts, separators) = (batch.column(self.text), batch.column(self.separator));
        let (text_cells, separator_cells) = (Cells::new(texts), Cells::new(separators));
        let (mut entries, mut entry) = (BinaryBuilder::new(), Vec::new());
        for row in 0..batch.num_rows() {
            let key = keys.as_ref().map_or(&[][..], |keys| keys.row(row).data());
            let separator = if separators.is_valid(row) { separator_cells.get(row) } else { &[] };
            entry.clear();
            for part in [key, separator, text_cells.get(row)] {
                entry.extend((part.len() as u32).to_ne_bytes());
                entry.extend(part);
            }
            entries.append_option(texts.is_valid(row).then_some(&entry));
        }
        Ok(Arc::new(entries.finish()))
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
    let (mut most_entries, mut text_bytes) = (0, 0);
    for state in states.iter().flatten() {
        let entries = starts_of(state).filter_map(|at| entry_at(state, at));
        let count = entries.inspect(|([_, separator, text], _)| text_bytes += separator.len() + text.len()).count();
        most_entries = most_entries.max(count);
    }
    // Entries are sorted by their starts, which take a fraction of what their three slices would. The sort has a copy.
    memory::check_room(text_bytes + 2 * most_entries * size_of::<u32>())?;
    let (mut bytes, mut starts) = (Vec::with_capacity(text_bytes), Vec::with_capacity(most_entries));
    let mut lengths = Vec::with_capacity(states.len());
    for state in states.iter().map(Option::unwrap_or_default) {
        let parts = |&at: &u32| entry_at(state, at).map_or([&[][..]; 3], |(parts, _)| parts);
        starts.clear();
        starts.extend(starts_of(state).take_while(|&at| (at as usize) < state.len()));
        starts.sort_by_key(|at| parts(at)[0]);
        let before = bytes.len();
        let pieces = starts.iter().map(parts).flat_map(|[_, separator, text]| [separator, text]);
        pieces.skip(1).for_each(|piece| bytes.extend_from_slice(piece));
        lengths.push(bytes.len() - before);
    }
    let nulls = states.iter().map(|state| state.is_some_and(|state| !state.is_empty())).collect();
    Ok(BinaryArray::try_new(OffsetBuffer::from_lengths(lengths), bytes.into(), Some(nulls))?)
}

/// The key, separator and text of the entry that starts there, and where the next one starts.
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
