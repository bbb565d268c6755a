//! AND, OR, CASE and COALESCE: an argument raises no error for a row that earlier arguments have decided.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, BooleanArray, BooleanBufferBuilder},
    buffer::{BooleanBuffer, NullBuffer},
};
use model::{Function, Result, form};

use super::{CompiledNode, Rows, Step, pieces::Pieces};

/// Picking out rows costs more for each than a comparison does, so it pays only when this few of them remain.
const PICK_BELOW_ONE_IN: usize = 8;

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
    pieces.finish(args[args.len() - 1].ty)
}

pub fn coalesce(args: &[CompiledNode], rows: &Rows) -> Result<ArrayRef> {
    let mut open = BooleanBuffer::new_set(rows.count);
    let mut pieces = Pieces::new(rows.count);
    for arg in args {
        open = &open ^ &pieces.add(arg, rows, &open)?;
    }
    pieces.finish(args[0].ty)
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
pub fn place(bits: BooleanBuffer, picked: bool, open: &BooleanBuffer) -> BooleanBuffer {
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
    pub(super) fn among(&self, wanted: &BooleanBuffer) -> Self {
        let mut picks = form::positions(wanted);
        if let Some(earlier) = &self.picks {
            picks = vectors::gather(earlier.values(), &picks);
        }
        Self { count: picks.len(), picks: Some(picks.into()), ..*self }
    }
}
