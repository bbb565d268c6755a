//! `min` and `max` of values whose lengths vary, with those of many groups in one allocation.
//!
//! A statement that is stopped must free all that it holds within a second, which is too short for tens of millions of
//! allocations (journal 2206).

use std::{cmp::Ordering, ops::Range};

use arrow::array::ArrayRef;
use model::{Aggregate, Physical, Result, Type, form, long_numeric::key};

use super::accumulators::Accumulators;
use crate::{
    accumulator::ALLOCATION_BYTES,
    cells::{CellStore, Cells},
};

/// A longer value has an allocation of its own. There is room for only a million of those in each gigabyte.
const MOST_PACKED_BYTES: usize = 1 << 10;

/// So many groups share a block, which is then small enough to be copied between two checks.
const GROUPS_PER_BLOCK: usize = 128;

/// The values of more groups are not in the processor's cache, so each is asked for this many rows ahead, and its slot earlier.
const CACHED_GROUPS: usize = 4096;
const AHEAD_ROWS: usize = 8;

pub struct PackedExtremes {
    /// Whether the first value takes the place of the second.
    beats: fn(&[u8], &[u8]) -> bool,
    slots: Vec<Slot>,
    /// A value that has been replaced stays in its block until that is full.
    blocks: Vec<Vec<u8>>,
    heap_bytes: usize,
}

#[derive(Default)]
enum Slot {
    #[default]
    Null,
    Packed(Range<u32>),
    /// The second box keeps a slot at two words.
    Long(Box<Box<[u8]>>),
}

impl PackedExtremes {
    /// None for any other call.
    pub fn of(function: Aggregate, ty: Type) -> Option<Self> {
        let beats: fn(&[u8], &[u8]) -> bool = match (function, ty.physical()) {
            (Aggregate::Min, Physical::Utf8 | Physical::Bytes) => |value, best| compare(value, best).is_lt(),
            (Aggregate::Max, Physical::Utf8 | Physical::Bytes) => |value, best| compare(value, best).is_gt(),
            // Of equal values that are spelled differently, the last wins.
            (Aggregate::Min, Physical::KeyedBytes) => |value, best| value != best && key(value) <= key(best),
            (Aggregate::Max, Physical::KeyedBytes) => |value, best| value != best && key(value) >= key(best),
            _ => return None,
        };
        Some(Self { beats, slots: Vec::new(), blocks: Vec::new(), heap_bytes: 0 })
    }

    #[inline]
    fn get(&self, group: usize) -> Option<&[u8]> {
        match &self.slots[group] {
            Slot::Null => None,
            Slot::Packed(at) => Some(&self.blocks[group / GROUPS_PER_BLOCK][at.start as usize..at.end as usize]),
            Slot::Long(value) => Some(value),
        }
    }

    fn set(&mut self, group: usize, value: &[u8]) {
        let (block, old) = (group / GROUPS_PER_BLOCK, std::mem::take(&mut self.slots[group]));
        if let Slot::Long(old) = &old {
            self.heap_bytes -= old.len() + ALLOCATION_BYTES;
        }
        self.slots[group] = match old {
            _ if value.len() > MOST_PACKED_BYTES => {
                self.heap_bytes += value.len() + ALLOCATION_BYTES;
                Slot::Long(Box::new(value.into()))
            }
            Slot::Packed(at) if value.len() <= at.len() => {
                self.blocks[block][at.start as usize..][..value.len()].copy_from_slice(value);
                Slot::Packed(at.start..at.start + value.len() as u32)
            }
            _ => {
                if self.blocks[block].capacity() - self.blocks[block].len() < value.len() {
                    self.repack(block, value.len());
                }
                Slot::Packed(append(&mut self.blocks[block], value))
            }
        };
    }

    /// Moves a block's present values into one that has room for `more_bytes`, and for a quarter more than all of that.
    fn repack(&mut self, block: usize, more_bytes: usize) {
        let slots = self.slots.chunks_mut(GROUPS_PER_BLOCK).nth(block).unwrap_or_default();
        let live_bytes: usize = slots.iter().map(|slot| if let Slot::Packed(at) = slot { at.len() } else { 0 }).sum();
        let old = std::mem::replace(&mut self.blocks[block], Vec::with_capacity((live_bytes + more_bytes) * 5 / 4));
        for slot in slots {
            if let Slot::Packed(at) = slot {
                *at = append(&mut self.blocks[block], &old[at.start as usize..at.end as usize]);
            }
        }
        self.heap_bytes = self.heap_bytes + self.blocks[block].capacity() - old.capacity();
    }
}

/// The first bytes mostly decide, without a call.
#[inline(always)]
fn compare(a: &[u8], b: &[u8]) -> Ordering {
    let start = |bytes: &[u8]| bytes.first_chunk().copied().map(u32::from_be_bytes);
    start(a).zip(start(b)).map_or(Ordering::Equal, |(a, b)| a.cmp(&b)).then_with(|| a.cmp(b))
}

fn append(block: &mut Vec<u8>, value: &[u8]) -> Range<u32> {
    block.extend_from_slice(value);
    (block.len() - value.len()) as u32..block.len() as u32
}

impl Accumulators for PackedExtremes {
    fn group_bytes(&self) -> usize {
        size_of::<Slot>()
    }

    fn uses_heap(&self) -> bool {
        true
    }

    fn heap_bytes(&self, group: usize) -> usize {
        self.get(group).map_or(0, |value| value.len() + ALLOCATION_BYTES)
    }

    fn held_bytes(&self) -> usize {
        self.slots.capacity() * size_of::<Slot>() + self.blocks.capacity() * size_of::<Vec<u8>>() + self.heap_bytes
    }

    fn grow(&mut self, capacity: usize) {
        self.slots.reserve_exact(capacity - self.slots.len());
    }

    fn resize(&mut self, group_count: usize) {
        self.slots.resize_with(group_count, Slot::default);
        self.blocks.resize_with(group_count.div_ceil(GROUPS_PER_BLOCK), Vec::new);
    }

    fn add(&mut self, group_count: usize, groups: &[u32], _: Option<&crate::few_groups::FewGroups>, arg: &ArrayRef) {
        self.resize(group_count);
        let (codes, values) = form::as_dictionary(arg).map_or((None, arg), |(codes, all)| (Some(codes.values()), all));
        let (cells, nulls) = (Cells::new(&form::flatten(values)), arg.logical_nulls());
        let rows = nulls.map_or_else(|| (0..groups.len() as u32).collect(), |valid| form::positions(valid.inner()));
        let (groups, are_many) = (vectors::gather(groups, &rows), group_count > CACHED_GROUPS);
        for (at, (&group, cell)) in
            groups.iter().zip(codes.map_or(rows.clone(), |it| vectors::gather(it, &rows))).enumerate()
        {
            if are_many && let Some(&far) = groups.get(at + 2 * AHEAD_ROWS) {
                vectors::prefetch(&self.slots, far as usize);
                vectors::prefetch(self.get(groups[at + AHEAD_ROWS] as usize).unwrap_or_default(), 0);
            }
            let value = cells.get(cell as usize);
            if self.get(group as usize).is_none_or(|best| (self.beats)(value, best)) {
                self.set(group as usize, value);
            }
        }
    }

    fn finish(&self, groups: Range<usize>, ty: Type) -> Result<ArrayRef> {
        let mut cells = CellStore::new(ty);
        groups.clone().for_each(|group| cells.push(self.get(group)));
        cells.array(0..groups.len())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{AsArray, StringArray};

    use super::*;

    #[test]
    fn values_that_keep_being_replaced_stay_right_and_take_few_allocations_and_bounded_room() {
        const GROUPS: usize = 1000;
        let mut greatest = PackedExtremes::of(Aggregate::Max, Type::Text).unwrap();
        let groups = Vec::from_iter(0..GROUPS as u32);
        for round in 0..100 {
            let text = |group: usize| (group > 0).then(|| format!("{round:03}{}", "x".repeat(group * round % 1100)));
            let texts = StringArray::from_iter((0..GROUPS).map(text));
            greatest.add(GROUPS, &groups, None, &(Arc::new(texts.clone()) as ArrayRef));
            greatest.add(GROUPS, &[1], None, &(Arc::new(StringArray::from(vec![""])) as ArrayRef));
            assert!(*greatest.finish(0..GROUPS, Type::Text).unwrap().as_string() == texts);
            assert!(greatest.held_bytes() < GROUPS * 2 * MOST_PACKED_BYTES && greatest.blocks.len() == 8);
        }
    }
}
