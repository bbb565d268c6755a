//! Choosing the order of a frame's rows.
//!
//! The order of n rows is worth up to log2(n) bits a row, and sorting by one column saves them, since that column then
//! travels as small gaps. But the order that the rows came in may be saving as much in other columns already.

use arrow::{
    array::{Array, ArrayRef, AsArray, UInt32Array},
    datatypes::{Decimal64Type, Decimal128Type},
};

use super::{as_integers, integers::significant_bits};

/// Sorting fewer rows saves a byte or two at best.
const MIN_ROWS: usize = 16;

/// Pairs of neighbouring rows by which an order is judged.
const SAMPLE_PAIRS: usize = 128;

/// The product of so many numbers of 64 bits fits in a float.
const FACTORS: usize = 15;

/// A sort has to save this much of a row to be worth its time.
const MIN_GAIN_BITS: f64 = 0.75;

/// All wide columns gain about the same from a sort. A preferred one may gain more, if its values repeat.
const PREFERRED_BITS: f64 = 2.0;

/// For the gaps between randomly placed values: e to the power of Euler's constant.
const MEAN_OVER_GEOMETRIC_MEAN: f64 = 1.78;

/// The column to sort the rows by and their new order, if that is better than the one they have.
pub fn best(all: &[ArrayRef], preferred: Option<usize>) -> Option<(usize, UInt32Array)> {
    if all.first()?.len() < MIN_ROWS {
        return None;
    }
    let (positions, columns): (Vec<_>, Vec<_>) =
        all.iter().enumerate().filter_map(|(at, column)| Some((at, Numbers::new(column)?))).unzip();
    let unsorted: Vec<_> = columns.iter().map(|column| column.bits(|row| row)).collect();
    // A sort scrambles all other columns, so the best key is the one that would lose most by being scrambled itself.
    let bonus = |at: usize| if preferred == Some(positions[at]) { PREFERRED_BITS } else { 0.0 };
    let worth = |&at: &usize| columns[at].packed_bits() - columns[at].bits_if_sorted() + bonus(at);
    let keys = (0..columns.len()).filter(|&at| unsorted[at] - columns[at].bits_if_sorted() >= MIN_GAIN_BITS);
    let key = keys.max_by(|a, b| worth(a).total_cmp(&worth(b)))?;
    let order = columns[key].order();
    let sorted = columns.iter().map(|column| column.bits(|row| order[row] as usize));
    let saved = unsorted.iter().sum::<f64>() - sorted.sum::<f64>();
    (saved >= MIN_GAIN_BITS).then(|| (positions[key], order.into()))
}

pub fn by(key: &ArrayRef) -> Option<UInt32Array> {
    Some(Numbers::new(key)?.order().into())
}

/// A column's values, counted from the smallest. NULLs count as the smallest.
struct Numbers {
    offsets: Vec<u64>,
    range: u64,
}

impl Numbers {
    fn new(column: &ArrayRef) -> Option<Self> {
        let decimals =
            || Some(column.as_primitive_opt::<Decimal128Type>()?.values().iter().map(|&v| v as i64).collect());
        let narrow = || Some(column.as_primitive_opt::<Decimal64Type>()?.values().to_vec());
        let mut values = as_integers(column).or_else(narrow).or_else(decimals)?;
        if let Some(nulls) = column.nulls() {
            let min = nulls.valid_indices().map(|row| values[row]).min()?;
            (!nulls.inner()).set_indices().for_each(|row| values[row] = min);
        }
        let (min, max) = vectors::fold(&values, (i64::MAX, i64::MIN), |(min, max), it| (min.min(it), max.max(it)));
        Some(Self { offsets: vectors::map(&values, move |it| it.wrapping_sub(min) as u64), range: max.abs_diff(min) })
    }

    /// About what a value takes when the rows are in this order: packed as it is, or as a difference.
    fn bits(&self, row_at: impl Fn(usize) -> usize) -> f64 {
        let positions = (1..self.offsets.len()).step_by((self.offsets.len() / SAMPLE_PAIRS) | 1);
        let gaps: Vec<_> =
            positions.map(|at| self.offsets[row_at(at)].abs_diff(self.offsets[row_at(at - 1)])).collect();
        let least = gaps.iter().min().unwrap_or(&0);
        // By logarithms, so that a few jumps between sorted runs do not hide the runs.
        let log_of_product = |some: &[u64]| some.iter().map(|gap| (gap - least) as f64 + 1.0).product::<f64>().log2();
        let mean_log = gaps.chunks(FACTORS).map(log_of_product).sum::<f64>() / gaps.len() as f64;
        gap_bits((mean_log.exp2() - 1.0) * MEAN_OVER_GEOMETRIC_MEAN).min(self.packed_bits())
    }

    fn packed_bits(&self) -> f64 {
        (self.range as f64 + 1.0).log2()
    }

    fn bits_if_sorted(&self) -> f64 {
        // Where there is room for them to be distinct, they are probably keys, whose gaps start at one.
        let mean_gap = self.range as f64 / (self.offsets.len() - 1) as f64;
        gap_bits(if mean_gap >= 1.0 { mean_gap - 1.0 } else { mean_gap })
    }

    /// A stable sort, so that rows with equal keys keep what order they had.
    fn order(&self) -> Vec<u32> {
        /// Its counts fit the processor's first cache, and two passes cover the usual range of keys.
        const MOST_DIGIT_BITS: u32 = 11;
        let mut order: Vec<_> = (0..self.offsets.len() as u32).collect();
        // With many more counts than rows, clearing and adding them up would take longer than another pass.
        let (all_bits, most_digit_bits) = (significant_bits(self.range), significant_bits(order.len() as u64) + 1);
        // Of evenly spread keys, such as UUIDs, few agree in their first two digits.
        let is_long = all_bits > 3 * most_digit_bits.min(MOST_DIGIT_BITS);
        let bits = if is_long { all_bits.min(most_digit_bits + 6) } else { all_bits };
        let passes = bits.div_ceil(most_digit_bits.min(MOST_DIGIT_BITS));
        let digit_bits = bits.div_ceil(passes.max(1));
        let (mut next_order, mut starts) = (order.clone(), vec![0_u32; 1 << digit_bits]);
        for shift in (0..passes).map(|pass| all_bits - bits + pass * digit_bits) {
            let digits = vectors::map(&self.offsets, move |offset| (offset >> shift) as u16 & ((1 << digit_bits) - 1));
            starts.fill(0);
            digits.iter().for_each(|&digit| starts[usize::from(digit)] += 1);
            starts.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
            for &row in &order {
                let start = &mut starts[usize::from(digits[row as usize])];
                next_order[*start as usize] = row;
                *start += 1;
            }
            std::mem::swap(&mut order, &mut next_order);
        }
        if bits < all_bits {
            let sorted = vectors::gather(&self.offsets, &order);
            let mut start = 0;
            for ties in sorted.chunk_by(|a, b| (a ^ b) >> (all_bits - bits) == 0) {
                if !ties.is_sorted() {
                    order[start..start + ties.len()].sort_by_key(|&row| self.offsets[row as usize]);
                }
                start += ties.len();
            }
        }
        order
    }
}

/// The entropy of the gaps between randomly placed values, given their mean.
fn gap_bits(mean: f64) -> f64 {
    if mean == 0.0 { 0.0 } else { (mean + 1.0).log2() + mean * mean.recip().ln_1p() / std::f64::consts::LN_2 }
}
