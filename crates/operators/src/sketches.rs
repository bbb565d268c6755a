//! The accumulators of the approximate aggregates.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, BinaryArray},
    datatypes::{Float64Type, Int64Type},
};
use expression::Sketch;
use model::{Result, Type};

use crate::accumulator::{ALLOCATION_BYTES, Accumulator};

/// Its argument has hashes, doubles, or the bytes of sketches.
#[derive(Clone, Default)]
pub struct Sketched<S>(S);

impl<S: Sketch> Sketched<S> {
    #[inline]
    fn add_row(&mut self, arg: &Argument, row: usize) {
        match arg {
            Argument::Words(words) => self.0.insert(words[row]),
            Argument::Sketches(sketches) => self.0.merge(&S::from_bytes(sketches.value(row))),
        }
    }
}

enum Argument<'a> {
    Words(&'a [u64]),
    Sketches(&'a BinaryArray),
}

impl<'a> Argument<'a> {
    fn new(arg: &'a ArrayRef) -> Self {
        match (arg.as_binary_opt(), arg.as_primitive_opt::<Float64Type>()) {
            (Some(sketches), _) => Self::Sketches(sketches),
            (_, Some(doubles)) => Self::Words(doubles.values().inner().typed_data()),
            _ => Self::Words(arg.as_primitive::<Int64Type>().values().inner().typed_data()),
        }
    }
}

impl<S: Sketch> Accumulator for Sketched<S> {
    const USES_HEAP: bool = true;

    fn each<B>(arg: &ArrayRef, beside: impl Iterator<Item = B>, mut visit: impl FnMut(B, Self)) {
        let values = Argument::new(arg);
        for (row, b) in (0..arg.len()).zip(beside) {
            let mut one = Self::default();
            if arg.is_valid(row) {
                one.add_row(&values, row);
            }
            visit(b, one);
        }
    }

    fn add(accumulators: &mut [Self], groups: &[u32], arg: &ArrayRef) -> isize {
        let (values, nulls, mut grown_bytes) = (Argument::new(arg), arg.nulls(), 0);
        for (row, &group) in groups.iter().enumerate().filter(|(row, _)| nulls.is_none_or(|it| it.is_valid(*row))) {
            let sketch = &mut accumulators[group as usize];
            grown_bytes -= sketch.heap_bytes() as isize;
            sketch.add_row(&values, row);
            grown_bytes += sketch.heap_bytes() as isize;
        }
        grown_bytes
    }

    fn merge(&mut self, later: &Self) {
        self.0.merge(&later.0);
    }

    fn finish(accumulators: &[Self], _: Type) -> Result<ArrayRef> {
        Ok(Arc::new(BinaryArray::from_iter_values(accumulators.iter().map(|it| it.0.to_bytes()))))
    }

    fn heap_bytes(&self) -> usize {
        match self.0.heap_bytes() {
            0 => 0,
            bytes => bytes + ALLOCATION_BYTES,
        }
    }
}
