//! Decodes bit-packed differences eight at a time, which is most of what a scan does.
//!
//! The values of a page nearly always lie within 2^32 of the least. They are then summed in 32 bits, which may wrap on the
//! way, and only those that a filter keeps are widened to their type.

use crate::packing::{BLOCK, Deltas, unpack_block};

/// Overwrites `offsets` with how far each of the values that `pack_deltas` was given lies above `base`.
pub(crate) fn unpack_offsets(input: &[u8], base: i64, offsets: &mut Vec<u32>) {
    offsets_by(input, base, offsets, |packed, width, least, last, sums| {
        #[cfg(target_arch = "x86_64")]
        if width <= avx2::MOST_BITS && is_x86_feature_detected!("avx2") {
            // SAFETY: the processor has AVX2.
            #[expect(unsafe_code, reason = "it is faster: journal 033")]
            return unsafe { avx2::sum_block(packed, width, least, last, sums) };
        }
        sum_block(packed, width, least, last, sums);
    });
}

#[inline]
fn offsets_by(input: &[u8], base: i64, offsets: &mut Vec<u32>, sum: impl Fn(&[u8], u8, u32, u32, &mut [u32; BLOCK])) {
    let mut deltas = Deltas::new(input);
    offsets.resize(deltas.count.saturating_sub(1).next_multiple_of(BLOCK) + 1, 0);
    let mut last = deltas.first.wrapping_sub(base) as u32;
    offsets[0] = last;
    for sums in offsets[1..].as_chunks_mut().0 {
        let (least, width, packed) = deltas.next_block();
        sum(packed, width, least as u32, last, sums);
        last = sums[BLOCK - 1];
    }
    offsets.truncate(deltas.count);
}

fn sum_block(packed: &[u8], width: u8, least: u32, mut last: u32, sums: &mut [u32; BLOCK]) {
    unpack_block(packed, width, sums);
    for sum in sums {
        last = last.wrapping_add(least.wrapping_add(*sum));
        *sum = last;
    }
}

#[cfg(target_arch = "x86_64")]
mod avx2 {
    use std::arch::x86_64::*;

    use super::BLOCK;

    /// A value that starts at the last bit of a byte must still end within four bytes.
    pub const MOST_BITS: u8 = 25;

    /// Four values are loaded at once, with whatever follows them.
    const LOAD_BYTES: usize = 16;

    #[target_feature(enable = "avx2")]
    pub fn sum_block(packed: &[u8], width: u8, least: u32, last: u32, sums: &mut [u32; BLOCK]) {
        // Eight values take `width` bytes. The upper four are loaded from the byte in which they start.
        let (step, upper) = (usize::from(width), usize::from(width) / 2);
        let block_bytes = BLOCK / 8 * step;
        if packed.len() < block_bytes + LOAD_BYTES {
            let mut padded = [0; BLOCK / 8 * MOST_BITS as usize + LOAD_BYTES];
            padded[..block_bytes].copy_from_slice(&packed[..block_bytes]);
            return sum_block(&padded, width, least, last, sums);
        }
        let all = _mm256_set1_epi32;
        let (w, odd) = (i32::from(width), i32::from(width % 2) * 4);
        let bits = _mm256_setr_epi32(0, w, 2 * w, 3 * w, odd, odd + w, odd + 2 * w, odd + 3 * w);
        let bytes =
            _mm256_add_epi32(_mm256_mullo_epi32(_mm256_srli_epi32::<3>(bits), all(0x0101_0101)), all(0x0302_0100));
        let (shifts, mask) = (_mm256_and_si256(bits, all(7)), all((1 << w) - 1));
        let load = |at: usize| bytemuck::pod_read_unaligned::<__m128i>(&packed[at..at + LOAD_BYTES]);

        let (least, mut last) = (all(least as i32), all(last as i32));
        for (number, eight) in sums.as_chunks_mut::<8>().0.iter_mut().enumerate() {
            let loaded = _mm256_set_m128i(load(number * step + upper), load(number * step));
            let above = _mm256_and_si256(_mm256_srlv_epi32(_mm256_shuffle_epi8(loaded, bytes), shifts), mask);
            // Running sums within each half, and then the lower half's total is added to the upper half.
            let mut sum = _mm256_add_epi32(above, least);
            sum = _mm256_add_epi32(sum, _mm256_slli_si256::<4>(sum));
            sum = _mm256_add_epi32(sum, _mm256_slli_si256::<8>(sum));
            let totals = _mm256_shuffle_epi32::<0xff>(sum);
            sum = _mm256_add_epi32(sum, _mm256_permute2x128_si256::<0x08>(totals, totals));
            *eight = bytemuck::cast(_mm256_add_epi32(sum, last));
            last = _mm256_add_epi32(last, _mm256_permutevar8x32_epi32(sum, all(7)));
        }
    }
}

#[cfg(test)]
mod tests {
    use model::hash::remix;

    use super::*;
    use crate::packing::pack_deltas;

    #[test]
    fn every_width_and_length_comes_back_with_and_without_vector_instructions() {
        for (bits, count) in (0..=31).flat_map(|bits| [0, 1, 2, 128, 129, 130, 1000].map(|count| (bits, count))) {
            for base in [i64::MIN, -5, 1 << 40] {
                let offsets: Vec<_> = (0..count).map(|at| (remix(at, bits) % (1 << bits)) as u32).collect();
                let packed = pack_deltas(&Vec::from_iter(offsets.iter().map(|&it| base + i64::from(it)))).unwrap();
                let (mut fast, mut plain) = (vec![7; 200], Vec::new());
                unpack_offsets(&packed, base, &mut fast);
                offsets_by(&packed, base, &mut plain, sum_block);
                assert!(fast == offsets && plain == offsets, "{count} of {bits} bits");
            }
        }
    }
}
