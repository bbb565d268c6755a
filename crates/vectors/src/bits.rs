//! From values to a bit for each, and from bits to positions.

use crate::{Clamped, widest};

/// With fewer than one bit in this many set, visiting each set bit is faster than visiting each byte.
const SPARSE_ONE_IN: usize = 48;

/// For each byte, the positions of its set bits.
static POSITIONS_IN_BYTE: [[u8; 8]; 256] = {
    let (mut table, mut byte) = ([[0; 8]; 256], 0_usize);
    while byte < 256 {
        let (mut rest, mut count) = (byte, 0);
        while rest != 0 {
            table[byte][count] = rest.trailing_zeros() as u8;
            (rest, count) = (rest & (rest - 1), count + 1);
        }
        byte += 1;
    }
    table
};

static RANKS_IN_BYTE: [[u8; 8]; 256] = {
    let (mut table, mut at) = ([[0; 8]; 256], 0_usize);
    while at < 256 * 8 {
        table[at / 8][at % 8] = (at / 8 % (1 << (at % 8))).count_ones() as u8;
        at += 1;
    }
    table
};

/// A bit for each pair of values, lowest first. Those after the last pair are zero.
#[inline(always)]
pub fn bits_where<A: Copy, B: Copy>(left: &[A], right: &[B], test: impl Fn(A, B) -> bool) -> Vec<u64> {
    assert_eq!(left.len(), right.len());
    let mut words = vec![0; left.len().div_ceil(64)];
    let slots = &mut words[..];
    widest(
        #[inline(always)]
        move || {
            let (test, (left, left_rest), (right, right_rest)) =
                (test, left.as_chunks::<64>(), right.as_chunks::<64>());
            for ((word, left), right) in slots.iter_mut().zip(left).zip(right) {
                *word = word_where(left, right, &test);
            }
            if !left_rest.is_empty() {
                slots[left.len()] = word_where(left_rest, right_rest, &test);
            }
        },
    );
    words
}

/// The answers are first written as bytes, which any processor's vectors can do.
#[inline(always)]
fn word_where<A: Copy, B: Copy>(left: &[A], right: &[B], test: &impl Fn(A, B) -> bool) -> u64 {
    let mut bytes = [0_u8; 64];
    for ((byte, &a), &b) in bytes.iter_mut().zip(left).zip(right) {
        *byte = u8::from(test(a, b)).wrapping_neg();
    }
    let mut word = 0;
    for (at, &sixteen) in bytes.as_chunks().0.iter().enumerate() {
        word |= u64::from(high_bits(sixteen)) << (16 * at);
    }
    word
}

#[inline(always)]
fn high_bits(bytes: [u8; 16]) -> u16 {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 has SSE2.
    #[expect(unsafe_code, reason = "it has no safe interface")]
    return unsafe { std::arch::x86_64::_mm_movemask_epi8(bytemuck::cast(bytes)) as u16 };
    #[cfg(not(target_arch = "x86_64"))]
    {
        let pack = |eight| {
            ((u64::from_le_bytes(eight) & 0x0101_0101_0101_0101).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8
        };
        u16::from_le_bytes(bytemuck::cast::<_, [[u8; 8]; 2]>(bytes).map(pack))
    }
}

/// For each bit, how many set bits come before it.
pub fn ranks(words: &[u64]) -> Vec<u32> {
    widest(
        #[inline(always)]
        || {
            let (mut ranks, mut before) = (vec![[0; 8]; 8 * words.len()], 0);
            for (ranks, word) in ranks.as_chunks_mut::<8>().0.iter_mut().zip(words) {
                for (ranks, byte) in ranks.iter_mut().zip(word.to_le_bytes()) {
                    for (rank, within) in ranks.iter_mut().zip(RANKS_IN_BYTE[usize::from(byte)]) {
                        *rank = before + u32::from(within);
                    }
                    before += byte.count_ones();
                }
            }
            ranks.into_flattened()
        },
    )
}

pub fn count_ones(words: &[u64]) -> usize {
    crate::fold(words, 0, |count, word| count + word.count_ones() as usize)
}

/// The bit at each position. There must be a word, and a position beyond the last gives any bit.
pub fn gather_bits(words: &[u64], positions: &[u32]) -> Vec<u64> {
    if let &[only] = words {
        let (low, high) = (only as u32, (only >> 32) as u32);
        return bits_where(positions, positions, move |at, _| (if at < 32 { low } else { high }) >> (at % 32) & 1 == 1);
    }
    // A vector holds twice as many halves.
    let halves = crate::map(words, |word| [word as u32, (word >> 32) as u32]);
    let halves = Clamped::new(halves.as_flattened());
    bits_where(positions, positions, move |at, _| halves.at(at / 32) >> (at % 32) & 1 == 1)
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512f,popcnt")]
#[expect(unsafe_code, reason = "a store of a vector has no safe interface")]
fn compressed_positions(words: &[u64], count: usize) -> Vec<u32> {
    use std::arch::x86_64::*;
    let (mut positions, mut end) = (Vec::<u32>::with_capacity(count + 16), 0);
    let (slots, mut lanes) =
        (positions.spare_capacity_mut(), _mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15));
    for word in words {
        for bits in [0, 16, 32, 48].map(|shift| (word >> shift) as u16) {
            // SAFETY: the slice has room for a vector. All sixteen are written, and the next step overwrites the excess.
            unsafe {
                _mm512_storeu_si512(
                    slots[end..end + 16].as_mut_ptr().cast(),
                    _mm512_mask_compress_epi32(lanes, bits, lanes),
                )
            };
            (end, lanes) = (end + bits.count_ones() as usize, _mm512_add_epi32(lanes, _mm512_set1_epi32(16)));
        }
    }
    // SAFETY: the loop has written that many.
    unsafe { positions.set_len(end) };
    positions
}

/// The positions of the set bits, in order.
pub fn positions(words: &[u64]) -> Vec<u32> {
    let count = count_ones(words);
    // Unless most words are empty, the branches of the loop below are often guessed wrong.
    #[cfg(target_arch = "x86_64")]
    if crate::level::level() == crate::level::Level::Avx512 && count > words.len() / 4 {
        // SAFETY: the processor has these instructions.
        #[expect(unsafe_code, reason = "instructions are chosen at run time")]
        return unsafe { compressed_positions(words, count) };
    }
    widest(
        #[inline(always)]
        || {
            let (mut positions, mut end) = (vec![0; count + 8], 0);
            let is_sparse = count * SPARSE_ONE_IN < words.len() * 64;
            for (&(mut word), start) in words.iter().zip((0_u32..).step_by(64)) {
                if is_sparse {
                    while word != 0 {
                        positions[end] = start + word.trailing_zeros();
                        (word, end) = (word & (word - 1), end + 1);
                    }
                    continue;
                }
                // All eight are written, and the next byte overwrites the excess.
                for (at, byte) in word.to_le_bytes().into_iter().enumerate() {
                    let (slots, within) = (&mut positions[end..end + 8], POSITIONS_IN_BYTE[usize::from(byte)]);
                    for (slot, within) in slots.iter_mut().zip(within) {
                        *slot = start + 8 * at as u32 + u32::from(within);
                    }
                    end += byte.count_ones() as usize;
                }
            }
            positions.truncate(count);
            positions
        },
    )
}
