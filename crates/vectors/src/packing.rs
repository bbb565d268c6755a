//! Integers of few bits each, one after another and lowest bit first. Parquet's pages and our frames both have these.

use crate::level::{Level, level};

/// So many values are unpacked by one call.
pub const BLOCK: usize = 128;

/// A value that starts at the last bit of a byte must still end within four bytes.
#[cfg(target_arch = "x86_64")]
const MOST_VECTOR_BITS: u32 = 25;

/// Appends the low `width` bits of each value, padded to a whole byte.
pub fn pack<T: Copy + Into<u64>>(values: &[T], width: u32, out: &mut Vec<u8>) {
    let (mut pending, mut pending_bits) = (0_u64, 0);
    out.reserve((values.len() * width as usize).div_ceil(8));
    for value in values.iter().map(|&value| value.into() & mask(width)) {
        pending |= value << pending_bits;
        pending_bits += width;
        if pending_bits >= 64 {
            out.extend_from_slice(&pending.to_le_bytes());
            pending_bits -= 64;
            pending = value.unbounded_shr(width - pending_bits);
        }
    }
    out.extend_from_slice(&pending.to_le_bytes()[..pending_bits.div_ceil(8) as usize]);
}

/// Values of up to 64 bits. Here and below, bytes that `packed` lacks read as zeros.
pub fn unpack_wide(packed: &[u8], width: u32, count: usize) -> Vec<u64> {
    match width <= u32::BITS {
        true => crate::map(&unpack(packed, width, count), u64::from),
        false => (0..count)
            .map(|at| u128::from_le_bytes(bytes_at(packed, at * width as usize / 8)) >> (at * width as usize % 8))
            .map(|bits| bits as u64 & mask(width))
            .collect(),
    }
}

/// Values of up to 32 bits.
pub fn unpack(packed: &[u8], width: u32, count: usize) -> Vec<u32> {
    let mut values = Vec::with_capacity(count.next_multiple_of(BLOCK));
    while values.len() < count {
        let rest = packed.get(values.len() / 8 * width as usize..).unwrap_or_default();
        append_block::<false>(rest, width, 0, 0, &mut values);
    }
    values.truncate(count);
    values
}

/// Appends a `BLOCK` of running sums. Each is the one before it, plus `least`, plus a packed value. They may wrap.
#[inline(always)]
pub fn unpack_sums(packed: &[u8], width: u32, least: u32, sums: &mut Vec<u32>) {
    append_block::<true>(packed, width, least, sums.last().copied().unwrap_or(0), sums);
}

#[inline(always)]
#[cfg_attr(target_arch = "x86_64", expect(unsafe_code, reason = "instructions are chosen at run time"))]
fn append_block<const SUMS: bool>(packed: &[u8], width: u32, least: u32, mut last: u32, out: &mut Vec<u32>) {
    match level() {
        // SAFETY: the processor has these instructions.
        #[cfg(target_arch = "x86_64")]
        Level::Avx512 if width <= MOST_VECTOR_BITS => unsafe { x86::sixteens::<SUMS>(packed, width, least, last, out) },
        #[cfg(target_arch = "x86_64")]
        Level::Avx2 if width <= MOST_VECTOR_BITS => unsafe { x86::eights::<SUMS>(packed, width, least, last, out) },
        _ => {
            macro_rules! by_width {
                ($($width:literal)*) => { [$(block_of_width::<$width> as fn(&[u8]) -> [u32; BLOCK]),*] };
            }
            let unpackers = &const {
                by_width!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28 29 30 31 32)
            };
            out.extend(unpackers[width as usize](packed).iter().map(|&value| {
                last = if SUMS { last.wrapping_add(least.wrapping_add(value)) } else { value };
                last
            }));
        }
    }
}

/// Eight values take `WIDTH` bytes, so within them every position and shift is a constant.
fn block_of_width<const WIDTH: usize>(packed: &[u8]) -> [u32; BLOCK] {
    let mut values = [0; BLOCK];
    for (at, eight) in values.as_chunks_mut::<8>().0.iter_mut().enumerate() {
        let copy;
        let rest = packed.get(at * WIDTH..).unwrap_or_default();
        let bytes: &[u8; 40] = match rest.first_chunk() {
            Some(bytes) => bytes,
            None => {
                copy = padded(rest);
                &copy
            }
        };
        for (value, bit) in eight.iter_mut().zip([0, 1, 2, 3, 4, 5, 6, 7].map(|at| at * WIDTH)) {
            *value = (u64::from_le_bytes(bytes_at(bytes, bit / 8)) >> (bit % 8) & mask(WIDTH as u32)) as u32;
        }
    }
    values
}

#[inline(always)]
fn bytes_at<const COUNT: usize>(packed: &[u8], start: usize) -> [u8; COUNT] {
    match packed.get(start..start + COUNT) {
        Some(bytes) => bytes.try_into().expect("it has that many"),
        None => padded(packed.get(start..).unwrap_or_default()),
    }
}

#[cold]
fn padded<const COUNT: usize>(fewer: &[u8]) -> [u8; COUNT] {
    let mut bytes = [0; COUNT];
    bytes[..fewer.len()].copy_from_slice(fewer);
    bytes
}

#[inline(always)]
fn mask(width: u32) -> u64 {
    !u64::MAX.unbounded_shl(width)
}

/// Each lane gets the four bytes in which its value starts, and shifts the value down.
#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "checking each load and store would take as long as the rest")]
mod x86 {
    use std::arch::x86_64::*;

    use super::{BLOCK, MOST_VECTOR_BITS, padded};

    /// A load takes whatever follows the values that it wants.
    const OVERREAD_BYTES: usize = 64;

    /// Gives `fill` a block's bytes with `OVERREAD_BYTES` after them, and room for its values, all of which it must write.
    #[inline(always)]
    unsafe fn with_block(packed: &[u8], width: u32, out: &mut Vec<u32>, fill: impl FnOnce(*const u8, *mut u32)) {
        let copy: [u8; BLOCK / 8 * MOST_VECTOR_BITS as usize + OVERREAD_BYTES];
        assert!(width <= MOST_VECTOR_BITS);
        let mut from = packed.as_ptr();
        if packed.len() < BLOCK / 8 * width as usize + OVERREAD_BYTES {
            copy = padded(packed);
            from = copy.as_ptr();
        }
        out.reserve(BLOCK);
        fill(from, out.spare_capacity_mut().as_mut_ptr().cast());
        // SAFETY: `fill` has written them.
        unsafe { out.set_len(out.len() + BLOCK) };
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn eights<const SUMS: bool>(packed: &[u8], width: u32, least: u32, last: u32, out: &mut Vec<u32>) {
        // Eight values take `width` bytes. The upper four are loaded from the byte in which they start.
        let (all, w, odd) = (_mm256_set1_epi32, width as i32, width as i32 % 2 * 4);
        let bits = _mm256_setr_epi32(0, w, 2 * w, 3 * w, odd, odd + w, odd + 2 * w, odd + 3 * w);
        let bytes =
            _mm256_add_epi32(_mm256_mullo_epi32(_mm256_srli_epi32::<3>(bits), all(0x0101_0101)), all(0x0302_0100));
        let (shifts, mask) = (_mm256_and_si256(bits, all(7)), all((1 << w) - 1));
        let (least, mut last, step) = (all(least as i32), all(last as i32), width as usize);
        // SAFETY: each load starts within the block or at its end, and the stores cover its values.
        unsafe {
            with_block(packed, width, out, |from, to| {
                for at in 0..BLOCK / 8 {
                    let loaded = _mm256_loadu2_m128i(from.add(at * step + step / 2).cast(), from.add(at * step).cast());
                    let mut values =
                        _mm256_and_si256(_mm256_srlv_epi32(_mm256_shuffle_epi8(loaded, bytes), shifts), mask);
                    if SUMS {
                        // Running sums within each half, and then the lower half's total is added to the upper half.
                        let mut sums = _mm256_add_epi32(values, least);
                        sums = _mm256_add_epi32(sums, _mm256_slli_si256::<4>(sums));
                        sums = _mm256_add_epi32(sums, _mm256_slli_si256::<8>(sums));
                        let totals = _mm256_shuffle_epi32::<0xff>(sums);
                        sums = _mm256_add_epi32(sums, _mm256_permute2x128_si256::<0x08>(totals, totals));
                        values = _mm256_add_epi32(sums, last);
                        last = _mm256_add_epi32(last, _mm256_permutevar8x32_epi32(sums, all(7)));
                    }
                    _mm256_storeu_si256(to.add(8 * at).cast(), values);
                }
            });
        }
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512bw,avx512vbmi")]
    pub fn sixteens<const SUMS: bool>(packed: &[u8], width: u32, least: u32, last: u32, out: &mut Vec<u32>) {
        let (all, zero) = (_mm512_set1_epi32, _mm512_setzero_si512());
        let lanes = _mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
        let bits = _mm512_mullo_epi16(lanes, all(width as i32));
        let bytes =
            _mm512_add_epi32(_mm512_mullo_epi32(_mm512_srli_epi32::<3>(bits), all(0x0101_0101)), all(0x0302_0100));
        let (shifts, mask) = (_mm512_and_si512(bits, all(7)), all((1 << width) - 1));
        let (least, mut last) = (all(least as i32), all(last as i32));
        // SAFETY: each load starts within the block or at its end, and the stores cover its values.
        unsafe {
            with_block(packed, width, out, |from, to| {
                for at in 0..BLOCK / 16 {
                    let loaded = _mm512_loadu_si512(from.add(2 * at * width as usize).cast());
                    let mut values =
                        _mm512_and_si512(_mm512_srlv_epi32(_mm512_permutexvar_epi8(bytes, loaded), shifts), mask);
                    if SUMS {
                        let mut sums = _mm512_add_epi32(values, least);
                        sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<15>(sums, zero));
                        sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<14>(sums, zero));
                        sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<12>(sums, zero));
                        sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<8>(sums, zero));
                        values = _mm512_add_epi32(sums, last);
                        last = _mm512_permutexvar_epi32(all(15), values);
                    }
                    _mm512_storeu_si512(to.add(16 * at).cast(), values);
                }
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::level::at_every_level;

    #[test]
    fn every_width_and_length_comes_back_at_every_level() {
        at_every_level(|| {
            for (width, count) in (0..=64).flat_map(|width| [0, 1, 9, 128, 129, 1000].map(|count| (width, count))) {
                let random = (1..=count as u64).map(|at| at.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29));
                let (values, mut packed): (Vec<_>, _) =
                    (random.clone().map(|it| it & mask(width)).collect(), Vec::new());
                pack(&random.collect::<Vec<_>>(), width, &mut packed);
                assert_eq!(packed.len(), (count * width as usize).div_ceil(8));
                assert_eq!(unpack_wide(&packed, width, count), values, "{count} of {width} bits");
                if width <= 32 && count >= BLOCK {
                    let mut sums = vec![7];
                    unpack_sums(&packed, width, u32::MAX, &mut sums);
                    let steps = sums.windows(2).map(|pair| u64::from(pair[1].wrapping_sub(pair[0]).wrapping_add(1)));
                    assert!(steps.eq(values[..BLOCK].iter().copied()), "sums of {width} bits");
                }
            }
        });
    }
}
