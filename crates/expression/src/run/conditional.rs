//! AND, OR, CASE and COALESCE: an argument raises no error for a row that earlier arguments have decided.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, BooleanArray, BooleanBufferBuilder},
    buffer::{BooleanBuffer, NullBuffer},
    compute::concat,
};
use model::{Function, Result};

use super::{CompiledNode, Rows, Step, take};
use crate::{values_bytes, within_limit};

/// Picking out rows costs more for each than a comparison does, so it pays only when this few of them remain.
const PICK_BELOW_ONE_IN: usize = 8;

/// The pieces of a result are copied together, so only the first few may be columns with all of their rows.
const MOST_WHOLE_PIECES: usize = 2;

/// The rows for which a condition is true, and those for which it is false. For the rest it is NULL.
struct Truth {
    yes: BooleanBuffer,
    no: BooleanBuffer,
}

pub fn select(condition: &CompiledNode, rows: &Rows) -> Result<BooleanBuffer> {
    select_among(condition, rows, BooleanBuffer::new_set(rows.count))
}

/// Unlike the value of an AND, a selection is done with a row at its first NULL.
fn select_among(condition: &CompiledNode, rows: &Rows, open: BooleanBuffer) -> Result<BooleanBuffer> {
    match condition.step {
        Step::Call(Function::And, ..) => {
            condition.args.iter().try_fold(open, |open, arg| select_among(arg, rows, open))
        }
        _ => Ok(&open & &truth(condition, rows, &open)?.yes),
    }
}

/// AND, which one false argument decides, or OR, which one true argument decides.
pub fn connective(args: &[CompiledNode], deciding: bool, rows: &Rows) -> Result<ArrayRef> {
    let mut open = BooleanBuffer::new_set(rows.count);
    let mut all_other = open.clone();
    for arg in args {
        let Truth { yes, no } = truth(arg, rows, &open)?;
        let (decided, other) = if deciding { (yes, no) } else { (no, yes) };
        open = &open & &!&decided;
        all_other = &all_other & &other;
    }
    let decided = !&open;
    let known = Some(NullBuffer::new(&decided | &all_other)).filter(|known| known.null_count() > 0);
    Ok(Arc::new(BooleanArray::new(if deciding { decided } else { open }, known)))
}

pub fn case(args: &[CompiledNode], rows: &Rows) -> Result<ArrayRef> {
    let mut open = BooleanBuffer::new_set(rows.count);
    let mut pieces = Pieces::new(rows.count);
    for branch in args.chunks(2) {
        let (taken, result) = match branch {
            [condition, result] => (select_among(condition, rows, open.clone())?, result),
            _ => (open.clone(), &branch[0]),
        };
        open = &open ^ &taken;
        pieces.add(result, rows, &taken)?;
    }
    pieces.finish()
}

pub fn coalesce(args: &[CompiledNode], rows: &Rows) -> Result<ArrayRef> {
    let mut open = BooleanBuffer::new_set(rows.count);
    let mut pieces = Pieces::new(rows.count);
    for arg in args {
        open = &open ^ &pieces.add(arg, rows, &open)?;
    }
    pieces.finish()
}

/// It is right for the `open` rows, and says anything about the others.
fn truth(condition: &CompiledNode, rows: &Rows, open: &BooleanBuffer) -> Result<Truth> {
    let wanted = open.count_set_bits();
    let pick = wanted < rows.count && (condition.can_fail || wanted * PICK_BELOW_ONE_IN < rows.count);
    let array = if pick { condition.evaluate(&rows.among(open))? } else { condition.evaluate(rows)? };
    let values = array.as_boolean().values();
    let (yes, no) = match array.nulls() {
        Some(known) => (values & known.inner(), &!values & known.inner()),
        None => (values.clone(), !values),
    };
    Ok(Truth { yes: place(yes, pick, open), no: place(no, pick, open) })
}

/// A bit for each row, from `bits` for all rows, for the `open` ones if they were `picked`, or one for all.
fn place(bits: BooleanBuffer, picked: bool, open: &BooleanBuffer) -> BooleanBuffer {
    match bits.len() {
        1 if bits.value(0) => open.clone(),
        0 | 1 => BooleanBuffer::new_unset(open.len()),
        _ if picked => {
            let mut placed = BooleanBufferBuilder::new(open.len());
            placed.append_n(open.len(), false);
            open.set_indices().zip(&bits).filter(|&(_, bit)| bit).for_each(|(row, _)| placed.set_bit(row, true));
            placed.finish()
        }
        _ => bits,
    }
}

impl Rows<'_> {
    fn among(&self, wanted: &BooleanBuffer) -> Self {
        let picks: Vec<u32> = match &self.picks {
            None => wanted.set_indices_u32().collect(),
            Some(picks) => wanted.set_indices().map(|row| picks.value(row)).collect(),
        };
        Self { columns: self.columns, count: picks.len(), picks: Some(picks.into()), held_bytes: self.held_bytes }
    }
}

/// A result whose rows come from several arrays.
struct Pieces {
    arrays: Vec<ArrayRef>,
    /// For each row, its place in all of the arrays together.
    sources: Vec<u32>,
    /// What the constants will take once each row has its own.
    repeated_bytes: usize,
}

impl Pieces {
    fn new(rows: usize) -> Self {
        Self { arrays: Vec::new(), sources: vec![0; rows], repeated_bytes: 0 }
    }

    /// Takes the `wanted` rows from `node`, and returns those of them that are not NULL.
    fn add(&mut self, node: &CompiledNode, rows: &Rows, wanted: &BooleanBuffer) -> Result<BooleanBuffer> {
        let count = wanted.count_set_bits();
        if count == 0 {
            return Ok(wanted.clone());
        }
        let is_free = match node.step {
            Step::Column(_) => self.arrays.len() < MOST_WHOLE_PIECES,
            _ => node.args.is_empty(),
        };
        let pick = count < rows.count && !is_free;
        let array = if pick { node.evaluate(&rows.among(wanted))? } else { node.evaluate(rows)? };
        if array.len() == 1 && array.null_count() == 0 {
            self.repeated_bytes += values_bytes(&array) * count;
            within_limit(self.repeated_bytes)?;
        }
        let (first, step) = (self.arrays.iter().map(|array| array.len()).sum::<usize>(), usize::from(array.len() > 1));
        for (nth, row) in wanted.set_indices().enumerate() {
            self.sources[row] = (first + step * if pick { nth } else { row }) as u32;
        }
        let valid = array.nulls().map_or(wanted.clone(), |valid| wanted & &place(valid.inner().clone(), pick, wanted));
        self.arrays.push(array);
        Ok(valid)
    }

    fn finish(self) -> Result<ArrayRef> {
        match &self.arrays[..] {
            [only] => Ok(only.clone()),
            arrays => take(&concat(&arrays.iter().map(AsRef::as_ref).collect::<Vec<_>>())?, &self.sources.into()),
        }
    }
}
