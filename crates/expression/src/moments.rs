//! What a variance keeps of a set of rows. Each kind can be merged in any order, and travel as a `bytea`.

use arrow::datatypes::i256;
use model::{Result, scaled::POWERS};
use num_bigint::BigInt;

use crate::{
    Long,
    decimal::{Decimal, MAX_DIGITS, checked_mul, fits},
    transcendental::sqrt_at,
};

/// Of doubles. Merged by the formula of Chan, Golub and LeVeque.
///
/// The mean is kept as its distance from one of the values. So it has all its digits for the spread of the values,
/// however large they are themselves.
#[derive(Clone, Copy, Default)]
pub struct Moments {
    count: f64,
    origin: f64,
    mean_offset: f64,
    squared_deviations: f64,
}

impl Moments {
    pub fn of(value: f64) -> Self {
        let squared_deviations = if value.is_finite() { 0.0 } else { f64::NAN };
        Self { count: 1.0, origin: value, mean_offset: 0.0, squared_deviations }
    }

    #[inline]
    pub fn add(&mut self, other: &Self) {
        if self.count == 0.0 {
            *self = *other;
        } else if other.count > 0.0 {
            let distance = (other.origin - self.origin) + (other.mean_offset - self.mean_offset);
            let share = other.count / (self.count + other.count);
            self.squared_deviations += other.squared_deviations + distance * distance * self.count * share;
            self.mean_offset += distance * share;
            self.count += other.count;
        }
    }

    pub fn has_overflowed(&self) -> bool {
        self.squared_deviations.is_infinite()
    }

    /// Nothing for no rows.
    pub fn to_bytes(self) -> Option<Vec<u8>> {
        let parts = [self.count, self.origin, self.mean_offset, self.squared_deviations];
        (self.count > 0.0).then(|| parts.map(f64::to_le_bytes).concat())
    }

    pub fn from_bytes(bytes: &[u8]) -> Self {
        let part = |at: usize| bytes.as_chunks().0.get(at).map_or(0.0, |&part| f64::from_le_bytes(part));
        Self { count: part(0), origin: part(1), mean_offset: part(2), squared_deviations: part(3) }
    }

    pub fn variance(&self, of_sample: bool) -> Option<f64> {
        let degrees = self.count - f64::from(of_sample);
        (degrees > 0.0).then(|| self.squared_deviations / degrees)
    }
}

/// Of integers, or of numerics' digits: their count, their sum and the sum of their squares, all exact.
#[derive(Clone, Copy, Default)]
pub struct PowerSums {
    count: i64,
    sum: i256,
    /// A square has up to 254 bits. Its halves of 128 are summed apart, which leaves room for 2^63 of each.
    low_squares: i256,
    high_squares: i256,
}

impl PowerSums {
    #[inline]
    pub fn of(value: i128) -> Self {
        let sum = i256::from_i128(value);
        let (low, high) = match i64::try_from(value) {
            Ok(narrow) => (i128::from(narrow).pow(2) as u128, 0),
            Err(_) => sum.wrapping_mul(sum).to_parts(),
        };
        Self { count: 1, sum, low_squares: i256::from_parts(low, 0), high_squares: i256::from_i128(high) }
    }

    #[inline]
    pub fn add(&mut self, other: &Self) {
        self.count += other.count;
        self.sum = self.sum.wrapping_add(other.sum);
        self.low_squares = self.low_squares.wrapping_add(other.low_squares);
        self.high_squares = self.high_squares.wrapping_add(other.high_squares);
    }

    /// Each number is its length, and then as few little-endian bytes as keep its sign. Nothing for no rows.
    pub fn to_bytes(self) -> Option<Vec<u8>> {
        let mut bytes = Vec::with_capacity(4 * (1 + size_of::<i256>()));
        for number in [i256::from_i128(self.count.into()), self.sum, self.low_squares, self.high_squares] {
            let (low, high) = number.to_parts();
            let sign_bits = match high ^ high >> 127 {
                0 => i128::BITS + (low ^ high as u128).leading_zeros(),
                differing => differing.leading_zeros(),
            };
            let length = size_of::<i256>().min(size_of::<i256>() + 1 - sign_bits as usize / 8);
            bytes.push(length as u8);
            bytes.extend(number.to_le_bytes());
            bytes.truncate(bytes.len() + length - size_of::<i256>());
        }
        (self.count > 0).then_some(bytes)
    }

    pub fn from_bytes(mut bytes: &[u8]) -> Self {
        let mut next = || {
            let length = *bytes.split_off_first()?;
            let low = bytes.split_off(..usize::from(length))?;
            let mut all = [if *low.last()? > 0x7f { 0xff } else { 0 }; 32];
            all.get_mut(..low.len())?.copy_from_slice(low);
            Some(i256::from_le_bytes(all))
        };
        let [count, sum, low_squares, high_squares] = [(); 4].map(|()| next().unwrap_or_default());
        Self { count: count.as_i128() as i64, sum, low_squares, high_squares }
    }

    /// As `LongPowerSums::spread`. `scale` is that of the values.
    pub(crate) fn spread(&self, scale: usize, of_sample: bool, root: bool) -> Result<Option<Long>> {
        match self.short_spread(scale, of_sample, root) {
            Some(spread) => Ok(Some(spread.into())),
            None => self.at_scale(scale).spread(of_sample, root),
        }
    }

    /// None unless it is above zero, and every step fits 128 bits.
    fn short_spread(&self, scale: usize, of_sample: bool, root: bool) -> Option<Decimal> {
        let (count, sum) = (i128::from(self.count), self.sum.to_i128()?);
        let squares = self.low_squares.to_i128().filter(|_| self.high_squares == i256::ZERO)?;
        let deviations = checked_mul(squares, count)?.checked_sub(checked_mul(sum, sum)?)?;
        let pairs = count * (count - i128::from(of_sample));
        if deviations <= 0
            || pairs <= 0
            || count <= 0
            || !fits(deviations, MAX_DIGITS)
            || scale > usize::from(MAX_DIGITS / 2)
        {
            return None;
        }
        let variance = Decimal::new(deviations, 2 * scale as u8).over(Decimal::new(pairs, 0))?;
        if !root {
            return Some(variance);
        }
        let square = checked_mul(variance.digits, *POWERS.get(usize::from(variance.scale))?)?;
        let below = square.isqrt();
        Some(Decimal::new(below + i128::from(square - below * below > below), variance.scale))
    }

    fn at_scale(&self, scale: usize) -> LongPowerSums {
        let [sum, low, high] =
            [self.sum, self.low_squares, self.high_squares].map(|it| BigInt::from_signed_bytes_le(&it.to_le_bytes()));
        let squares = Long::new((high << 128_u8) + low, 2 * scale);
        LongPowerSums { count: self.count, sum: Long::new(sum, scale), squares }
    }
}

/// As `PowerSums`, of numerics that each have their own scale.
#[derive(Clone, Default)]
pub struct LongPowerSums {
    count: i64,
    sum: Long,
    squares: Long,
}

impl LongPowerSums {
    /// Of the bytes of one numeric.
    pub fn of(value: &[u8]) -> Self {
        let value = Long::read(value);
        Self { count: 1, squares: value.times(&value), sum: value }
    }

    pub fn add(&mut self, other: &Self) {
        self.count += other.count;
        self.sum.add(&other.sum);
        self.squares.add(&other.squares);
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub fn digits_bytes(&self) -> usize {
        self.sum.heap_bytes() + self.squares.heap_bytes()
    }

    /// Nothing for no rows.
    pub fn to_bytes(&self) -> Option<Vec<u8>> {
        let parts = [&self.sum, &self.squares].map(|it| (it.digits.to_signed_bytes_le(), it.scale));
        (self.count > 0).then(|| model::encode(&(self.count, parts)).into())
    }

    pub fn from_bytes(bytes: &[u8]) -> Self {
        let (count, parts): (i64, [(Vec<u8>, usize); 2]) = model::decode(bytes).unwrap_or_default();
        let [sum, squares] = parts.map(|(digits, scale)| Long::new(BigInt::from_signed_bytes_le(&digits), scale));
        Self { count, sum, squares }
    }

    /// The variance, or its `root`. As in PostgreSQL, that is the root of the rounded variance, at the same scale.
    pub(crate) fn spread(&self, of_sample: bool, root: bool) -> Result<Option<Long>> {
        let (count, degrees) = (Long::new(self.count, 0), self.count - i64::from(of_sample));
        let deviations = self.squares.times(&count).minus(&self.sum.times(&self.sum));
        if degrees <= 0 || deviations.is_zero() {
            return Ok((degrees > 0).then(Long::default));
        }
        let variance = deviations.over(&count.times(&Long::new(degrees, 0)))?;
        Ok(Some(if root { sqrt_at(&variance, variance.scale) } else { variance }))
    }
}

#[cfg(test)]
mod tests {
    use model::hash::remix;

    use super::*;

    #[test]
    fn a_spread_in_128_bits_has_the_digits_of_a_long_one() {
        let mut short_ones = 0;
        for seed in 0..20_000 {
            let (mut sums, scale, shift) =
                (PowerSums::default(), [0, 0, 2, 7, 19][seed as usize % 5], remix(seed, 0) % 64);
            (0..remix(seed, 1) % 9)
                .for_each(|at| sums.add(&PowerSums::of((remix(seed, 2 + at) as i64 >> shift).into())));
            let sums = PowerSums::from_bytes(&sums.to_bytes().unwrap_or_default());
            for (of_sample, root) in [(false, false), (true, false), (false, true), (true, true)] {
                let text = |spread: Result<Option<Long>>| spread.unwrap().map(|spread| spread.to_string());
                assert_eq!(
                    text(sums.spread(scale, of_sample, root)),
                    text(sums.at_scale(scale).spread(of_sample, root))
                );
                short_ones += usize::from(sums.short_spread(scale, of_sample, root).is_some());
            }
        }
        assert!(short_ones > 30_000, "{short_ones}");
    }
}
