//! `string_agg`, made mergeable: a group's state is a list of entries in any order, which is sorted only at the end.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, BinaryBuilder, RecordBatch, StringArray},
    buffer::OffsetBuffer,
};
use model::{AggregateCall, Column, Result};

use crate::{batch::position, cells::Cells, sort::Order};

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

/// Each group's text.
pub fn finish(states: &ArrayRef) -> Result<ArrayRef> {
    let states = states.as_binary::<i32>();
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
    Ok(Arc::new(StringArray::try_new(OffsetBuffer::from_lengths(lengths), bytes.into(), Some(nulls))?))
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
