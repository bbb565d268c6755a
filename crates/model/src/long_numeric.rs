//! The bytes of a numeric that has no declared scale.
//!
//! | bytes | hold |
//! |---|---|
//! | two | 0x8000 and the number of digits before the point. A digit counts to 100, and the first is never zero |
//! | one for each digit | the digit plus one. Those after the point end with the last that is not zero |
//! | one | zero |
//! | any more | the decimal zeros that follow, up to the value's scale: each byte counts two of them, or the last one |
//!
//! All but the last part are the *key*, whose bytes are inverted if the value is negative. Equal values have equal keys,
//! keys sort as their values do, and a key is itself a value. A value takes about half the bytes of its text, as a
//! `bytea` does, so whatever bounds bytes in a batch also bounds the text and the work that can come of it.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, BinaryArray, LargeBinaryArray},
    buffer::OffsetBuffer,
};

const NOT_NEGATIVE: u16 = 0x8000;

/// The bytes that equal values share.
#[inline]
pub fn key(value: &[u8]) -> &[u8] {
    &value[..value.len() - value.iter().rev().take_while(|byte| matches!(byte, 1 | 2)).count()]
}

/// Each value's key. `array` is in the Arrow form of `Type::LongNumeric`.
pub fn keys(array: &ArrayRef) -> ArrayRef {
    let values = array.as_binary::<i64>();
    let offsets = values.value_offsets();
    let mut bytes = Vec::with_capacity((offsets[values.len()] - offsets[0]) as usize);
    let lengths = (0..values.len()).map(|row| key(values.value(row))).map(|key| {
        bytes.extend_from_slice(key);
        key.len()
    });
    let offsets = OffsetBuffer::from_lengths(lengths);
    Arc::new(LargeBinaryArray::new(offsets, bytes.into(), values.nulls().cloned()))
}

/// Where each value starts and ends, in the 32 bits that no batch outgrows.
pub fn offsets(values: &LargeBinaryArray) -> OffsetBuffer<i32> {
    let narrow = |&offset: &i64| i32::try_from(offset).expect("an array holds less than 2 GiB");
    OffsetBuffer::new(values.offsets().iter().map(narrow).collect())
}

/// The same bytes as `bytea` has them, for code that only moves them.
pub fn to_bytes(values: &LargeBinaryArray) -> BinaryArray {
    BinaryArray::new(offsets(values), values.values().clone(), values.nulls().cloned())
}

pub fn from_bytes(values: BinaryArray) -> ArrayRef {
    let (offsets, bytes, nulls) = values.into_parts();
    let offsets = OffsetBuffer::new(offsets.iter().map(|&offset| i64::from(offset)).collect());
    Arc::new(LargeBinaryArray::new(offsets, bytes, nulls))
}

/// Appends a value. `digits` count to 100, and the last `scale.div_ceil(2)` of them stand after the point.
pub fn write(is_negative: bool, digits: &[u8], scale: usize, out: &mut Vec<u8>) {
    let digits = &digits[digits.iter().take_while(|&&digit| digit == 0).count()..];
    let (whole, fraction) = digits.split_at(digits.len().saturating_sub(scale.div_ceil(2)));
    let leading_zeros = scale.div_ceil(2) - fraction.len();
    let fraction = &fraction[..fraction.iter().rposition(|&digit| digit != 0).map_or(0, |last| last + 1)];
    let (leading_zeros, places) = match fraction.last() {
        Some(last) => (leading_zeros, 2 * (leading_zeros + fraction.len()) - usize::from(last % 10 == 0)),
        None => (0, 0),
    };
    let mask = if is_negative && !digits.is_empty() { u8::MAX } else { 0 };
    out.extend((NOT_NEGATIVE | whole.len() as u16).to_be_bytes().map(|byte| byte ^ mask));
    out.extend(whole.iter().map(|digit| (digit + 1) ^ mask));
    out.resize(out.len() + leading_zeros, 1 ^ mask);
    out.extend(fraction.iter().map(|digit| (digit + 1) ^ mask));
    out.push(mask);
    let zeros = scale - places;
    out.resize(out.len() + zeros / 2, 2);
    out.extend((zeros % 2 == 1).then_some(1));
}

/// Appends `number` over ten to the power of `scale`.
#[inline]
pub fn write_fixed(number: i128, scale: usize, out: &mut Vec<u8>) {
    const HALF: u128 = 100_u128.pow(8);
    let (size, fraction) = (number.unsigned_abs(), scale.div_ceil(2));
    if size >= HALF * HALF / 10 || fraction >= 16 {
        return write_wide(number, scale, out);
    }
    // The sixteen digits are the bytes of one integer, so that no step loops over them.
    let size = size * if scale % 2 == 1 { 10 } else { 1 };
    let digits = match size < HALF {
        true => eight_digits(size as u64).into(),
        false => u128::from(eight_digits((size / HALF) as u64)) << 64 | u128::from(eight_digits((size % HALF) as u64)),
    };
    let whole = (16 - digits.leading_zeros() as usize / 8).saturating_sub(fraction);
    let dropped = fraction.min(digits.trailing_zeros() as usize / 8);
    let ends_in_zero = ((digits >> (8 * dropped)) as u8).is_multiple_of(10);
    let zeros = scale - (2 * (fraction - dropped)).saturating_sub(ends_in_zero.into());
    let (mask, end) = ((number >> 127) as u128, 2 + whole + fraction - dropped);
    let stored = (digits + u128::MAX / 255).unbounded_shl(8 * (16 - whole - fraction) as u32) ^ mask;

    let start = out.len();
    out.extend_from_slice(&[0; 36]);
    let bytes = &mut out[start..];
    bytes[..2].copy_from_slice(&((NOT_NEGATIVE | whole as u16) ^ mask as u16).to_be_bytes());
    bytes[2..18].copy_from_slice(&stored.to_be_bytes());
    bytes[end] = mask as u8;
    bytes[end + 1..end + 17].fill(2);
    bytes[end + 1 + zeros / 2] = 1;
    out.truncate(start + end + 1 + zeros.div_ceil(2));
}

/// The digits of a number below `100^8`, one in each byte.
#[inline(always)]
fn eight_digits(number: u64) -> u64 {
    // Both halves of a word are divided by 100 at once.
    let four = |number: u64| {
        let halves = (number / 10_000) << 32 | (number % 10_000);
        let high = (halves * 10_486) >> 20 & 0x7f_0000_007f;
        let digits = high << 8 | (halves - high * 100);
        (digits >> 16 | digits) & 0xffff_ffff
    };
    if number < 100_000_000 { four(number) } else { four(number / 100_000_000) << 32 | four(number % 100_000_000) }
}

fn write_wide(number: i128, scale: usize, out: &mut Vec<u8>) {
    let (mut digits, mut start, mut rest) = ([0; 21], 21, number.unsigned_abs());
    let mut push = |digit: u8| {
        start -= 1;
        digits[start] = digit;
    };
    if scale % 2 == 1 {
        push((rest % 10) as u8 * 10);
        rest /= 10;
    }
    // Dividing 128 bits is slow, so nine digits are split off at a time.
    while rest > u64::MAX.into() {
        const NINE_DIGITS: u128 = 100_u128.pow(9);
        let mut low = (rest % NINE_DIGITS) as u64;
        rest /= NINE_DIGITS;
        for _ in 0..9 {
            push((low % 100) as u8);
            low /= 100;
        }
    }
    let mut rest = rest as u64;
    while rest > 0 {
        push((rest % 100) as u8);
        rest /= 100;
    }
    write(number < 0, &digits[start..], scale, out);
}

/// A value, taken apart. The bytes beneath a NULL read as some number.
#[derive(Clone, Copy)]
pub struct Parts<'a> {
    mask: u8,
    stored: &'a [u8],
    /// How many of `digits` stand before the point.
    pub whole: usize,
    /// The decimal zeros that follow the `places`.
    zeros: usize,
}

impl<'a> Parts<'a> {
    #[inline]
    pub fn of(value: &'a [u8]) -> Self {
        let key = key(value);
        let &[high, low, ref stored @ .., mask] = key else { return Self { mask: 0, stored: &[], whole: 0, zeros: 0 } };
        let whole = usize::from(u16::from_be_bytes([high ^ mask, low ^ mask]) & !NOT_NEGATIVE).min(stored.len());
        Self { mask, stored, whole, zeros: value[key.len()..].iter().map(|&zeros| usize::from(zeros)).sum() }
    }

    pub fn is_negative(self) -> bool {
        self.mask != 0
    }

    /// Each counts to 100.
    #[inline]
    pub fn digits(self) -> impl DoubleEndedIterator<Item = u8> + ExactSizeIterator {
        self.stored.iter().map(move |byte| (byte ^ self.mask).wrapping_sub(1))
    }

    /// The decimal places of the `digits`, the last of which may be a zero.
    #[inline]
    pub fn stored_places(self) -> usize {
        2 * (self.stored.len() - self.whole)
    }

    /// The decimal places up to the last that is not zero.
    #[inline]
    pub fn places(self) -> usize {
        let ends_in_zero = self.digits().next_back().is_some_and(|last| last % 10 == 0);
        self.stored_places().saturating_sub(ends_in_zero.into())
    }

    #[inline]
    pub fn scale(self) -> usize {
        self.places() + self.zeros
    }

    /// The value times ten to the power of `places`, if that fits.
    #[inline]
    pub fn unscaled(self) -> Option<i128> {
        let (mut digits, is_odd) = (self.digits(), self.places() % 2 == 1);
        let last = if is_odd { digits.next_back() } else { None };
        let mut size = i128::from(digits.by_ref().take(9).fold(0, |size, digit| size * 100 + u64::from(digit)));
        let (more, unit) =
            digits.by_ref().take(9).fold((0, 1_u64), |(more, unit), digit| (more * 100 + u64::from(digit), unit * 100));
        size = size * i128::from(unit) + i128::from(more);
        for digit in digits {
            size = size.checked_mul(100)?.checked_add(digit.into())?;
        }
        if let Some(last) = last {
            size = size.checked_mul(10)?.checked_add((last / 10).into())?;
        }
        Some(if self.is_negative() { -size } else { size })
    }

    pub fn write_text(self, out: &mut Vec<u8>) {
        let (mut decimals, scale) = (self.digits().flat_map(|it| [b'0' + it / 10, b'0' + it % 10]), self.scale());
        out.extend(self.is_negative().then_some(b'-'));
        out.extend((self.whole == 0).then_some(b'0'));
        out.extend(decimals.by_ref().take(2 * self.whole).skip_while(|&decimal| decimal == b'0'));
        out.extend((scale > 0).then_some(b'.'));
        out.extend(decimals.chain(std::iter::repeat(b'0')).take(scale));
    }

    /// The nearest double, which may be infinite.
    pub fn to_float(self) -> f64 {
        let mut text = Vec::new();
        self.write_text(&mut text);
        str::from_utf8(&text).ok().and_then(|text| text.parse().ok()).unwrap_or(f64::NAN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn bytes(number: i128, scale: usize) -> Vec<u8> {
        let mut out = Vec::new();
        write_fixed(number, scale, &mut out);
        out
    }

    #[test]
    fn short_and_wide_numbers_are_written_alike() {
        let sizes = (0..36).flat_map(|zeros| [0, 1, 9, 10, 37, 101].map(|first| first * 10_i128.pow(zeros)));
        for number in sizes.flat_map(|size| [size, size - 1, -size, -size - 1]) {
            for scale in 0..40 {
                let mut wide = Vec::new();
                write_wide(number, scale, &mut wide);
                assert_eq!(bytes(number, scale), wide, "{number} at scale {scale}");
            }
        }
    }

    #[test]
    fn keys_compare_as_values_do_and_values_keep_their_scales() {
        let sizes = [0, 1, 2, 9, 10, 11, 99, 100, 101, 110, 200, 999, 1000, 10_001, 123_456_789, 10_i128.pow(24) + 1];
        let numbers = sizes.into_iter().flat_map(|size| [size, -size]);
        let values: Vec<_> = numbers.flat_map(|number| (0..7).map(move |scale| (number, scale))).collect();
        for &(number, scale) in &values {
            let (own, mut text) = (bytes(number, scale), Vec::new());
            Parts::of(&own).write_text(&mut text);
            let mut expected = format!("{:01$}", number.abs(), scale + 1);
            expected.insert(expected.len() - scale, '.');
            let sign = if number < 0 { "-" } else { "" };
            assert_eq!(String::from_utf8(text).unwrap(), format!("{sign}{}", expected.trim_end_matches('.')));
            let parts = Parts::of(key(&own));
            assert_eq!(parts.unscaled().unwrap() * 10_i128.pow((scale - parts.scale()) as u32), number);
            for &(other, its_scale) in &values {
                let order = (number * 10_i128.pow(its_scale as u32)).cmp(&(other * 10_i128.pow(scale as u32)));
                assert_eq!(key(&own).cmp(key(&bytes(other, its_scale))), order);
            }
        }
        for scale in [0, 1, 38, 39] {
            assert_eq!(Parts::of(&bytes(-i128::MAX, scale)).unscaled(), Some(-i128::MAX));
        }
    }
}
