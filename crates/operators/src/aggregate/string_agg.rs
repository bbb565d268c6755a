//! `string_agg`, made mergeable: a group's state is a list of entries in any order, which is sorted only at the end.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryArray, BinaryBuilder, RecordBatch, StringArray};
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
    // A group's text is put together, and then copied into the array.
    memory::check_room(2 * expression::values_bytes(states))?;
    let joined = |state: Option<&[u8]>| {
        let mut rest = state?;
        let mut next_part = || {
            let (length, after) = rest.split_first_chunk()?;
            let part;
            (part, rest) = after.split_at(u32::from_ne_bytes(*length) as usize);
            Some(part)
        };
        let mut entries: Vec<_> = std::iter::from_fn(|| Some([next_part()?, next_part()?, next_part()?])).collect();
        entries.sort_by_key(|[key, ..]| *key);
        let parts = entries.iter().flat_map(|&[_, separator, text]| [separator, text]);
        (!entries.is_empty()).then(|| parts.skip(1).flatten().copied().collect::<Vec<u8>>())
    };
    let texts: BinaryArray = states.as_binary::<i32>().iter().map(joined).collect();
    Ok(Arc::new(StringArray::try_from_binary(texts)?))
}
