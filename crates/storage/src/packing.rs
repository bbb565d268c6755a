//! Parquet's two ways to pack integers into few bits, in the one shape of each that decodes with no branches.

// A block's differences share a least value and a width. It is the smallest block that Parquet allows.
use vectors::{BLOCK, pack};

/// Appends DELTA_BINARY_PACKED, with one miniblock a block. None if a difference does not fit in 32 bits.
pub(crate) fn pack_deltas(values: &[i64], out: &mut Vec<u8>) -> Option<()> {
    let (earlier, later) = (&values[..values.len().saturating_sub(1)], values.get(1..).unwrap_or_default());
    let (deltas, misfits) = vectors::zip_noting(earlier, later, |earlier, later| {
        let delta = later.wrapping_sub(earlier);
        let has_wrapped = ((later ^ earlier) & (later ^ delta)) as u64 >> 63;
        (delta as i32, has_wrapped | (delta ^ i64::from(delta as i32)) as u64)
    });
    if misfits != 0 {
        return None;
    }
    for word in [BLOCK as u64, 1, values.len() as u64, zigzag(values.first().copied().unwrap_or(0))] {
        put_varint(word, out);
    }
    vectors::widest(
        #[inline(always)]
        || {
            for deltas in deltas.chunks(BLOCK) {
                let (least, mut above) = (deltas.iter().copied().fold(i32::MAX, i32::min), [0; BLOCK]);
                above.iter_mut().zip(deltas).for_each(|(above, delta)| *above = delta.wrapping_sub(least) as u32);
                put_varint(zigzag(least.into()), out);
                let width = width_of(&above);
                out.push(width);
                if width > 0 {
                    pack(&above, width.into(), out);
                }
            }
        },
    );
    Some(())
}

/// Reads what `pack_deltas` made, a block at a time.
struct Deltas<'a> {
    pub count: usize,
    pub first: i64,
    rest: &'a [u8],
}

impl<'a> Deltas<'a> {
    pub fn new(mut input: &'a [u8]) -> Self {
        let [_, _, count, first] = [(); 4].map(|()| take_varint(&mut input));
        Self { count: count as usize, first: unzigzag(first), rest: input }
    }

    /// The least difference, the width of what each has above it, and those bits with all that follows them.
    #[inline]
    pub fn next_block(&mut self) -> (i64, u8, &'a [u8]) {
        let least = unzigzag(take_varint(&mut self.rest));
        let (width, packed) = (self.rest[0], &self.rest[1..]);
        self.rest = &packed[BLOCK / 8 * usize::from(width)..];
        (least, width, packed)
    }
}

/// Takes what `pack_deltas` made from the front of `input`.
#[inline]
pub(crate) fn unpack_deltas<T>(input: &mut &[u8], mut convert: impl FnMut(i64) -> T) -> Vec<T> {
    let mut deltas = Deltas::new(input);
    let (count, mut value) = (deltas.count, deltas.first);
    let mut values = Vec::with_capacity(count);
    values.extend((count > 0).then(|| convert(value)));
    let mut sums = Vec::with_capacity(BLOCK + 1);
    while values.len() < count {
        let (least, width, packed) = deltas.next_block();
        sums.clear();
        sums.push(0);
        vectors::unpack_sums(packed, width.into(), 0, &mut sums);
        values.extend(sums.windows(2).take(count - values.len()).map(|pair| {
            let above = pair[1].wrapping_sub(pair[0]);
            value += least + i64::from(above);
            convert(value)
        }));
    }
    *input = deltas.rest;
    values
}

/// Takes what `pack_deltas` made from the front of `input`, as how far each value lies above `base`.
///
/// The values of a page nearly always lie within 2^32 of the least. They are then summed in 32 bits, which may wrap on the
/// way, and only those that a filter keeps are widened to their type.
pub(crate) fn unpack_offsets(input: &mut &[u8], base: i64) -> Vec<u32> {
    let deltas = Deltas::new(input);
    let mut offsets = Vec::with_capacity(deltas.count + BLOCK);
    offsets.push(deltas.first.wrapping_sub(base) as u32);
    vectors::widest(
        #[inline(always)]
        move || {
            let (mut deltas, mut offsets) = (deltas, offsets);
            while offsets.len() < deltas.count {
                let (least, width, packed) = deltas.next_block();
                vectors::unpack_sums(packed, width.into(), least as u32, &mut offsets);
            }
            offsets.truncate(deltas.count);
            *input = deltas.rest;
            offsets
        },
    )
}

/// RLE_DICTIONARY, as a single bit-packed run.
pub(crate) fn pack_keys(mut keys: Vec<u32>, out: &mut Vec<u8>) {
    let (width, eights) = (width_of(&keys).max(1), keys.len().div_ceil(8));
    out.push(width);
    put_varint((eights as u64) << 1 | 1, out);
    keys.resize(8 * eights, 0);
    pack(&keys, width.into(), out);
}

pub(crate) fn unpack_keys(input: &[u8], count: usize) -> Vec<u32> {
    let (width, mut input) = (input[0], &input[1..]);
    take_varint(&mut input);
    vectors::unpack(input, width.into(), count)
}

pub(crate) fn put_varint(mut word: u64, out: &mut Vec<u8>) {
    while word >= 0x80 {
        out.push(word as u8 | 0x80);
        word >>= 7;
    }
    out.push(word as u8);
}

#[inline]
fn take_varint(input: &mut &[u8]) -> u64 {
    let (mut word, mut shift) = (0, 0);
    loop {
        let byte = input[0];
        *input = &input[1..];
        word |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return word;
        }
        shift += 7;
    }
}

#[inline(always)]
fn width_of(values: &[u32]) -> u8 {
    (32 - values.iter().fold(0, |bits, value| bits | value).leading_zeros()) as u8
}

fn zigzag(value: i64) -> u64 {
    (value << 1 ^ value >> 63) as u64
}

fn unzigzag(word: u64) -> i64 {
    (word >> 1) as i64 ^ -((word & 1) as i64)
}

#[cfg(test)]
mod tests {
    use model::hash::remix;

    use super::*;

    #[test]
    fn a_difference_beyond_32_bits_is_refused_although_it_may_wrap_to_a_small_one() {
        let packs = |values: [i64; 2]| pack_deltas(&values, &mut Vec::new()).is_some();
        assert!(packs([0, i32::MAX.into()]) && packs([0, i32::MIN.into()]));
        assert!(!packs([0, 1 << 31]) && !packs([i64::MAX, i64::MIN]) && !packs([i64::MIN, i64::MAX]));
    }

    #[test]
    fn every_width_and_length_comes_back_as_values_and_as_offsets() {
        for (bits, count) in (0..=31).flat_map(|bits| [0, 1, 2, 128, 129, 130, 1000].map(|count| (bits, count))) {
            for base in [i64::MIN, -5, 1 << 40] {
                let offsets: Vec<_> = (0..count).map(|at| (remix(at, bits) % (1 << bits)) as u32).collect();
                let values: Vec<_> = offsets.iter().map(|&it| base + i64::from(it)).collect();
                let mut packed = Vec::new();
                pack_deltas(&values, &mut packed).unwrap();
                assert_eq!(unpack_offsets(&mut &packed[..], base), offsets, "{count} of {bits} bits");
                assert_eq!(unpack_deltas(&mut &packed[..], |value| value), values, "{count} of {bits} bits");
            }
        }
    }
}
