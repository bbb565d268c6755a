//! Choosing the order of a frame's rows.
//!
//! The order of n rows is worth up to log2(n) bits a row, and sorting by one column saves them, since that column then
//! travels as small gaps. But the order that the rows came in may be saving as much in other columns already.

use arrow::{
    array::{Array, AsArray, RecordBatch, UInt32Array},
    datatypes::{Decimal64Type, Decimal128Type},
};

use super::{as_integers, integers::significant_bits};

/// Sorting fewer rows saves a byte or two at best.
const MIN_ROWS: usize = 16;

/// Pairs of neighbouring rows by which an order is judged.
const SAMPLE_PAIRS: usize = 128;

/// A sort has to save this much of a row to be worth its time.
const MIN_GAIN_BITS: f64 = 0.75;

/// For the gaps between randomly placed values: e to the power of Euler's constant.
const MEAN_OVER_GEOMETRIC_MEAN: f64 = 1.78;

/// The rows in a better order, if there is one.
pub fn best(batch: &RecordBatch) -> Option<UInt32Array> {
    let rows = batch.num_rows();
    if rows < MIN_ROWS {
        return None;
    }
    let columns: Vec<_> = batch.columns().iter().filter_map(Numbers::new).collect();
    let unsorted: Vec<_> = columns.iter().map(|column| column.bits(|row| row)).collect();
    // A sort scrambles all other columns, so the best key is the one that would lose most by being scrambled itself.
    let worth = |column: &Numbers| column.packed_bits() - column.bits_if_sorted();
    let keys = columns.iter().zip(&unsorted).filter(|(column, bits)| *bits - column.bits_if_sorted() >= MIN_GAIN_BITS);
    let order = keys.map(|(column, _)| column).max_by(|a, b| worth(a).total_cmp(&worth(b)))?.order();
    let sorted = columns.iter().map(|column| column.bits(|row| order[row] as usize));
    let saved = unsorted.iter().sum::<f64>() - sorted.sum::<f64>();
    (saved >= MIN_GAIN_BITS).then(|| order.into())
}

/// A column's values, counted from the smallest. NULLs count as the smallest.
struct Numbers {
    offsets: Vec<u64>,
    range: u64,
}

impl Numbers {
    fn new(column: &arrow::array::ArrayRef) -> Option<Self> {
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
        let mean_log = gaps.iter().map(|gap| ((gap - least) as f32 + 1.0).log2()).sum::<f32>() / gaps.len() as f32;
        gap_bits((f64::from(mean_log).exp2() - 1.0) * MEAN_OVER_GEOMETRIC_MEAN).min(self.packed_bits())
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
        const DIGIT_BITS: u32 = 11;
        /// Below this, clearing the counts takes longer than comparing.
        const RADIX_MIN_ROWS: usize = 256;
        let mut order: Vec<_> = (0..self.offsets.len() as u32).collect();
        if order.len() < RADIX_MIN_ROWS {
            order.sort_by_key(|&row| self.offsets[row as usize]);
            return order;
        }
        let mut next_order = order.clone();
        for shift in (0..significant_bits(self.range)).step_by(DIGIT_BITS as usize) {
            let digit = |offset: u64| (offset >> shift) as usize % (1 << DIGIT_BITS);
            let mut starts = [0_u32; 1 << DIGIT_BITS];
            self.offsets.iter().for_each(|&offset| starts[digit(offset)] += 1);
            starts.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
            for &row in &order {
                let start = &mut starts[digit(self.offsets[row as usize])];
                next_order[*start as usize] = row;
                *start += 1;
            }
            std::mem::swap(&mut order, &mut next_order);
        }
        order
    }
}

/// The entropy of the gaps between randomly placed values, given their mean.
fn gap_bits(mean: f64) -> f64 {
    if mean == 0.0 { 0.0 } else { (mean + 1.0).log2() + mean * mean.recip().ln_1p() / std::f64::consts::LN_2 }
}
