//! The result of a CASE or a COALESCE, whose rows come from several arrays.

use std::sync::Arc;

use arrow::{
    array::*,
    buffer::{BooleanBuffer, NullBuffer},
    compute::concat,
    datatypes::*,
};
use model::{Physical, Result, Type, form};

use super::{CompiledNode, Rows, Step, conditional::place, forms, take};
use crate::{values_bytes, within_limit};

/// The pieces of a result are copied together, so only the first few may be columns with all of their rows.
const MOST_WHOLE_PIECES: usize = 2;

pub struct Pieces {
    rows: usize,
    arrays: Vec<ArrayRef>,
    /// For each array: the rows that it gives. It has a value for just those, for all rows, or one for all.
    given: Vec<Vec<u32>>,
    valid: BooleanBuffer,
    /// What the constants will take once each row has its own.
    repeated_bytes: usize,
}

impl Pieces {
    pub fn new(rows: usize) -> Self {
        Self { rows, arrays: Vec::new(), given: Vec::new(), valid: BooleanBuffer::new_unset(rows), repeated_bytes: 0 }
    }

    /// Takes the `wanted` rows from `node`, and returns those of them that are not NULL. The others stay NULL, unless
    /// they are added again.
    pub fn add(&mut self, node: &CompiledNode, rows: &Rows, wanted: &BooleanBuffer) -> Result<BooleanBuffer> {
        let count = wanted.count_set_bits();
        if count == 0 {
            return Ok(wanted.clone());
        }
        let is_free = match node.step {
            Step::Column(_) => self.arrays.len() < MOST_WHOLE_PIECES,
            _ => node.args.is_empty(),
        };
        let pick = count < rows.count && !is_free;
        let array = if pick { node.in_any_form(&rows.among(wanted))? } else { node.in_any_form(rows)? };
        let nulls = array.logical_nulls().filter(|nulls| nulls.null_count() > 0);
        if array.len() == 1 && nulls.is_none() {
            self.repeated_bytes += values_bytes(&array) * count;
            within_limit(self.repeated_bytes)?;
        }
        let (array, valid) = match nulls {
            None => (array, wanted.clone()),
            Some(nulls) => {
                let valid = wanted & &place(nulls.inner().clone(), pick, wanted);
                let is_all = count == self.rows || !pick || array.len() == 1;
                (if is_all { array } else { take(&array, &form::positions(nulls.inner()).into())? }, valid)
            }
        };
        self.valid = &self.valid | &valid;
        self.arrays.push(array);
        self.given.push(form::positions(&valid));
        Ok(valid)
    }

    pub fn finish(mut self, ty: Type) -> Result<ArrayRef> {
        if let [only] = &self.arrays[..] {
            return Ok(only.clone());
        }
        if ty.physical() == Physical::Utf8 {
            return self.gathered();
        }
        self.arrays = forms::alike(std::mem::take(&mut self.arrays), ty);
        Ok(match self.arrays[0].data_type() {
            DataType::Int32 => self.overlaid::<Int32Type>(),
            DataType::Int64 => self.overlaid::<Int64Type>(),
            DataType::Float64 => self.overlaid::<Float64Type>(),
            DataType::Decimal64(..) => self.overlaid::<Decimal64Type>(),
            DataType::Decimal128(..) => self.overlaid::<Decimal128Type>(),
            DataType::Decimal256(..) => self.overlaid::<Decimal256Type>(),
            _ => self.gathered()?,
        })
    }

    /// The largest piece that has a value for every row is copied whole, and the others are written over it.
    fn overlaid<T: ArrowPrimitiveType>(&self) -> ArrayRef {
        let values = |at: usize| &self.arrays[at].as_primitive::<T>().values()[..];
        let whole = (0..self.arrays.len()).filter(|&at| [1, self.rows].contains(&values(at).len()));
        let base = whole.max_by_key(|&at| self.given[at].len());
        let mut all = match base.map(values) {
            Some(&[constant]) => vec![constant; self.rows],
            Some(values) => values.to_vec(),
            None => vec![T::Native::default(); self.rows],
        };
        for (at, given) in self.given.iter().enumerate().filter(|&(at, _)| Some(at) != base) {
            let rows = given.iter().map(|&row| row as usize);
            match values(at) {
                &[constant] => rows.for_each(|row| all[row] = constant),
                values if values.len() == self.rows => rows.for_each(|row| all[row] = values[row]),
                values => rows.zip(values).for_each(|(row, &value)| all[row] = value),
            }
        }
        Arc::new(PrimitiveArray::<T>::new(all.into(), self.nulls()).with_data_type(self.arrays[0].data_type().clone()))
    }

    fn gathered(&self) -> Result<ArrayRef> {
        let (mut sources, mut parts, mut first) = (vec![0; self.rows], Vec::new(), 0);
        for (array, given) in self.arrays.iter().zip(&self.given) {
            let (step, is_whole) = (u32::from(array.len() > 1), array.len() == self.rows);
            let coded = form::as_dictionary(array).filter(|(codes, entries)| entries.len() < codes.len());
            for (nth, &row) in (0..).zip(given) {
                let at = step * if is_whole { row } else { nth };
                sources[row as usize] = first + coded.map_or(at, |(codes, _)| codes.values()[at as usize]);
            }
            parts.push(form::flatten(coded.map_or(array, |(_, entries)| entries)));
            first += parts[parts.len() - 1].len() as u32;
        }
        let all = concat(&parts.iter().map(AsRef::as_ref).collect::<Vec<_>>())?;
        let sources = UInt32Array::new(sources.into(), self.nulls());
        match *all.data_type() == DataType::Utf8 && all.len() < self.rows && form::are_even(&all) {
            true => Ok(form::dictionary(sources, all)),
            false => take(&all, &sources),
        }
    }

    fn nulls(&self) -> Option<NullBuffer> {
        Some(self.valid.clone().into()).filter(|nulls: &NullBuffer| nulls.null_count() > 0)
    }
}
