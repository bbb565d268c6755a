//! From the values that are not NULL to a value for each row.

use crate::level::{Level, level};

/// A value for each bit of `words`: the next of `values` where it is set, and `filler` where it is not.
#[cfg_attr(target_arch = "x86_64", expect(unsafe_code, reason = "instructions are chosen at run time"))]
pub fn expand(values: &[u32], words: &[u64], filler: u32) -> Vec<u32> {
    match level() {
        // SAFETY: the processor has these instructions.
        #[cfg(target_arch = "x86_64")]
        Level::Avx512 => unsafe { x86::sixteens(values, words, filler) },
        #[cfg(target_arch = "x86_64")]
        Level::Avx2 => unsafe { x86::eights(values, words, filler) },
        _ => in_steps::<8>(values, words, |next, bits| {
            RANKS[bits as usize].map(|rank| if rank < 0 { filler } else { next[rank as usize % 8] })
        }),
    }
}

/// For each bit of each byte: how many set bits are below it, or -1 if it is not set itself.
static RANKS: [[i8; 8]; 256] = {
    let (mut table, mut at) = ([[-1; 8]; 256], 0_usize);
    while at < 256 * 8 {
        let (byte, bit) = (at / 8, at % 8);
        if byte >> bit & 1 == 1 {
            table[byte][bit] = (byte % (1 << bit)).count_ones() as i8;
        }
        at += 1;
    }
    table
};

/// `step` gets the next values and `LANES` bits.
#[inline(always)]
fn in_steps<const LANES: usize>(
    mut values: &[u32],
    words: &[u64],
    step: impl Fn([u32; LANES], u32) -> [u32; LANES],
) -> Vec<u32> {
    let mut rows = Vec::with_capacity(words.len() * 64 / LANES);
    for word in words {
        for at in 0..64 / LANES {
            let bits = (word >> (at * LANES)) as u32 % (1 << LANES);
            match values.first_chunk() {
                Some(&next) => rows.push(step(next, bits)),
                None => rows.push(step(std::array::from_fn(|at| values.get(at).copied().unwrap_or(0)), bits)),
            }
            values = &values[bits.count_ones() as usize..];
        }
    }
    rows.into_flattened()
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use bytemuck::cast;

    use super::{RANKS, in_steps};

    #[target_feature(enable = "avx2,popcnt")]
    pub fn eights(values: &[u32], words: &[u64], filler: u32) -> Vec<u32> {
        in_steps::<8>(values, words, |next, bits| {
            let ranks = _mm256_cvtepi8_epi32(_mm_cvtsi64_si128(cast(RANKS[bits as usize])));
            cast(_mm256_blendv_epi8(_mm256_permutevar8x32_epi32(cast(next), ranks), cast([filler; 8]), ranks))
        })
    }

    #[target_feature(enable = "avx512f,popcnt")]
    pub fn sixteens(values: &[u32], words: &[u64], filler: u32) -> Vec<u32> {
        use std::mem::transmute;
        let filler = _mm512_set1_epi32(filler as i32);
        // SAFETY: any bits are valid for both types.
        #[expect(unsafe_code, reason = "bytemuck casts 512 bits only with a feature")]
        in_steps::<16>(values, words, |next, bits| unsafe {
            transmute::<__m512i, [u32; 16]>(_mm512_mask_expand_epi32(
                filler,
                bits as u16,
                transmute::<[u32; 16], __m512i>(next),
            ))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{level::at_every_level, positions};

    #[test]
    fn each_value_reaches_its_row_at_every_level() {
        at_every_level(|| {
            for words in [&[][..], &[0], &[u64::MAX; 2], &[0x9e37_79b9_7f4a_7c15, 0, !4, 1 << 63]] {
                let expected =
                    (0..64 * words.len()).map(|at| if words[at / 64] >> (at % 64) & 1 == 1 { at as u32 } else { 999 });
                assert!(expand(&positions(words), words, 999).into_iter().eq(expected));
            }
        });
    }
}
