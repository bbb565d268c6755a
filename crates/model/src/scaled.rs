//! Numerics of no declared scale in `Form::Scaled`: each value is an integer of at most 38 digits, beside its scale.
//!
//! The two share one 256-bit slot, so that whatever picks or joins rows of a fixed width can do so for these.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, Decimal256Array, LargeBinaryArray},
    buffer::{NullBuffer, OffsetBuffer},
    datatypes::i256,
};

use crate::long_numeric::{self, Parts};

/// Of a value, and after its point.
const MOST_DIGITS: usize = 38;

/// Of ten.
pub const POWERS: [i128; MOST_DIGITS + 1] = {
    let (mut powers, mut at) = ([1; MOST_DIGITS + 1], 1);
    while at <= MOST_DIGITS {
        powers[at] = 10 * powers[at - 1];
        at += 1;
    }
    powers
};

#[inline(always)]
pub fn slot(digits: i128, scale: u8) -> i256 {
    i256::from_parts(digits as u128, scale.into())
}

/// The digits and the scale.
#[inline(always)]
pub fn parts(slot: i256) -> (i128, u8) {
    let (digits, scale) = slot.to_parts();
    (digits as i128, scale as u8)
}

pub fn array(slots: Vec<i256>, nulls: Option<NullBuffer>) -> Decimal256Array {
    Decimal256Array::new(slots.into(), nulls)
}

/// The digits and the scale of a flat value, if it is short enough.
#[inline]
pub fn read(value: &[u8]) -> Option<(i128, u8)> {
    let parts = Parts::of(value);
    let (digits, scale) = (parts.unscaled()?, parts.scale());
    if scale > MOST_DIGITS {
        return None;
    }
    let zeros = scale - parts.places();
    (digits.unsigned_abs() < POWERS[MOST_DIGITS - zeros] as u128).then(|| (digits * POWERS[zeros], scale as u8))
}

/// None if a value is too long.
pub fn from_flat(values: &LargeBinaryArray) -> Option<Decimal256Array> {
    let mut slots = Vec::with_capacity(values.len());
    for value in values {
        let (digits, scale) = value.map_or(Some((0, 0)), read)?;
        slots.push(slot(digits, scale));
    }
    Some(array(slots, values.nulls().cloned()))
}

pub(crate) fn to_flat(values: &Decimal256Array) -> ArrayRef {
    let (mut bytes, mut ends) = (Vec::new(), Vec::with_capacity(values.len() + 1));
    ends.push(0);
    for value in values {
        if let Some((digits, scale)) = value.map(parts) {
            long_numeric::write_fixed(digits, scale.into(), &mut bytes);
        }
        ends.push(bytes.len() as i64);
    }
    Arc::new(LargeBinaryArray::new(OffsetBuffer::new(ends.into()), bytes.into(), values.nulls().cloned()))
}
