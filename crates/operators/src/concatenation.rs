//! The accumulator of `string_agg`, which is the only one that grows with its rows.

use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryBuilder};
use model::{Result, Type};

use crate::{
    accumulator::{Accumulator, add_cells},
    cells::Cells,
};

/// A longer one grows by a quarter and does not double, since the kernel does not count spare capacity until it is filled.
const DOUBLES_UNTIL_BYTES: usize = 1 << 20;

/// All values, one after another.
#[derive(Clone, Default)]
pub struct Concatenation(Vec<u8>);

impl Concatenation {
    /// If the node has no room for it, nothing is added: the statement has then been stopped, and gives no result.
    fn append(&mut self, bytes: &[u8]) {
        let length = self.0.len() + bytes.len();
        if length > self.0.capacity().max(DOUBLES_UNTIL_BYTES) {
            if memory::check_room(length).is_err() {
                return;
            }
            self.0.reserve_exact(bytes.len().max(self.0.len() / 4));
        }
        self.0.extend(bytes);
    }
}

impl Accumulator for Concatenation {
    const USES_HEAP: bool = true;

    fn each<B>(arg: &ArrayRef, beside: impl Iterator<Item = B>, mut visit: impl FnMut(B, Self)) {
        let cells = Cells::new(arg);
        beside.zip(0..arg.len()).for_each(|(b, row)| visit(b, Self(cells.get(row).into())));
    }

    fn merge(&mut self, later: &Self) {
        self.append(&later.0);
    }

    fn finish(accumulators: &[Self], _: Type) -> Result<ArrayRef> {
        let bytes = accumulators.iter().map(|accumulator| accumulator.0.len()).sum();
        memory::check_room(bytes)?;
        let mut states = BinaryBuilder::with_capacity(accumulators.len(), bytes);
        accumulators.iter().for_each(|accumulator| states.append_value(&accumulator.0));
        Ok(Arc::new(states.finish()))
    }

    fn heap_bytes(&self) -> usize {
        self.0.capacity()
    }

    fn add(accumulators: &mut [Self], groups: &[u32], arg: &ArrayRef) -> isize {
        add_cells(accumulators, groups, arg, Self::append)
    }
}
