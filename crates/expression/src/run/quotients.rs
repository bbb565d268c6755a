//! Quotients of short numerics, where each side has one scale in all rows.
//!
//! PostgreSQL chooses a quotient's scale by the first digits of both operands, which took longer than dividing. Here that is
//! done a vector at a time, in doubles that hold the digits exactly (journal 1724).

use arrow::{
    array::{ArrayRef, AsArray},
    buffer::ScalarBuffer,
    datatypes::{Decimal256Type, i256},
};
use model::{form::narrowed, scaled};

use crate::long::{GROUP_DIGITS, SIGNIFICANT_DIGITS};

/// With up to three zeros after them, such digits are below 2^52, and have at most four groups.
const MOST_BITS: u32 = 42;

/// Such digits times ten to this power still have at most 38.
const MOST_SHIFT: usize = 25;

/// As `Decimal::over` for each row, NULL or not. None if that might not fit. A divisor of zero gives any value, unless
/// `is_valid` holds for its row, and then the result is None.
pub fn of(args: &[ArrayRef], rows: usize, is_valid: impl Fn(usize) -> bool) -> Option<Vec<i256>> {
    let ((tops, top_scale), (bottoms, bottom_scale)) = (short(&args[0], rows)?, short(&args[1], rows)?);
    let (first_of_top, first_of_bottom) = (first_group(top_scale), first_group(bottom_scale));
    let (scales, _) = vectors::zip_noting(&tops, &bottoms, move |top, bottom| {
        let ((weight, first), (its_weight, its_first)) = (first_of_top(top), first_of_bottom(bottom));
        let exponent = (weight - its_weight - i64::from(first <= its_first)) * GROUP_DIGITS;
        ((SIGNIFICANT_DIGITS - exponent).max(top_scale.max(bottom_scale)) as u8, 0)
    });
    let most_scale = vectors::fold(&scales, 0, u8::max);
    let shift = |scale: u8| (i64::from(scale) + bottom_scale - top_scale) as usize;
    if most_scale > crate::decimal::MAX_DIGITS || shift(most_scale) > MOST_SHIFT {
        return None;
    }
    let zeros = vectors::positions(&vectors::bits_where(&bottoms, &bottoms, |bottom, _| bottom == 0));
    let quotient = |((&top, &bottom), &scale): ((&i64, &i64), &u8)| {
        let divisor = u128::from(bottom.unsigned_abs().max(1));
        let size = (u128::from(top.unsigned_abs()) * scaled::POWERS[shift(scale)] as u128 + divisor / 2) / divisor;
        let sign = i128::from((top ^ bottom) >> 63);
        scaled::slot((size as i128 ^ sign) - sign, scale)
    };
    (!zeros.into_iter().any(|row| is_valid(row as usize)))
        .then(|| tops.iter().zip(&bottoms[..]).zip(&scales).map(quotient).collect())
}

/// The digits of each of at least one row, and their one scale.
fn short(array: &ArrayRef, rows: usize) -> Option<(ScalarBuffer<i64>, i64)> {
    let (digits, scale): (ScalarBuffer<i64>, i64) = match array.as_primitive_opt::<Decimal256Type>() {
        Some(slots) => {
            let scale = scaled::parts(*slots.values().first()?).1;
            let (digits, lost) = vectors::zip_noting(slots.values(), slots.values(), move |slot, _| {
                let (digits, own) = scaled::parts(slot);
                (digits as i64, ((digits >> 64) as i64 ^ (digits as i64 >> 63)) as u64 | u64::from(own ^ scale))
            });
            (lost == 0).then(|| (digits.into(), scale.into()))?
        }
        None => narrowed(array).map(|narrow| (narrow.values().clone(), narrow.scale().into()))?,
    };
    let first = *digits.first()?;
    let fits = vectors::fold(&digits, 0, |all, digits| all | digits.unsigned_abs()) >> MOST_BITS == 0;
    fits.then(|| (if digits.len() == rows { digits } else { vec![first; rows].into() }, scale))
}

/// As `Decimal::first_group`. No quotient of an integer below 2^52 is rounded up to a whole number.
#[inline(always)]
fn first_group(scale: i64) -> impl Fn(i64) -> (i64, f64) + Copy {
    let padding = -scale & (GROUP_DIGITS - 1);
    let (factor, groups_after_point) = (scaled::POWERS[padding as usize] as f64, (scale + padding) / GROUP_DIGITS);
    #[inline(always)]
    move |digits| {
        let (padded, mut unit, mut weight) = ((digits as f64).abs() * factor, 1.0, -groups_after_point);
        for power in [1e4, 1e8, 1e12] {
            unit = if padded >= power { power } else { unit };
            weight += i64::from(padded >= power);
        }
        (if digits == 0 { 0 } else { weight }, (padded / unit).floor())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::decimal::Decimal;

    #[test]
    fn it_agrees_with_single_quotients_around_every_power_of_ten() {
        let around = |power: u32| [1, 7].map(|first| [-1, 0, 1].map(|step| first * 10_i128.pow(power) + step));
        let sizes = (0..12).flat_map(around).flatten().chain([10_i128.pow(12), (1 << MOST_BITS) - 1]);
        let digits = Vec::from_iter(sizes.flat_map(|size| [size, -size]));
        let array = |digits: &[i128], scale| -> ArrayRef {
            Arc::new(scaled::array(digits.iter().map(|&it| scaled::slot(it, scale)).collect(), None))
        };
        let mut compared = 0;
        for (top_scale, bottom_scale) in
            [0, 1, 2, 3, 4, 7, 20, 38].into_iter().flat_map(|it| [0, 1, 2, 5, 38].map(|other| (it, other)))
        {
            for (tops, &bottom) in digits.chunks(37).flat_map(|tops| digits.iter().map(move |bottom| (tops, bottom))) {
                let args = [array(tops, top_scale), array(&[bottom], bottom_scale)];
                for (&top, slot) in tops.iter().zip(of(&args, tops.len(), |_| true).unwrap_or_default()) {
                    let expected = Decimal::new(top, top_scale).over(Decimal::new(bottom, bottom_scale));
                    assert_eq!(Some(scaled::parts(slot)), expected.map(|it| (it.digits, it.scale)), "{top} / {bottom}");
                    compared += 1;
                }
            }
        }
        assert!(compared > 300_000, "{compared}");
    }
}
