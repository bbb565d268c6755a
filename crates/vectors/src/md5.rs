//! The MD5 digests of many short messages at once, one in each lane of a vector (RFC 1321).
//!
//! Each step of one digest waits for the step before it, so a single message leaves most of a core idle.

use std::sync::LazyLock;

use crate::widest;

/// Two of the widest vectors, so that one's steps fill the other's waits.
pub const MD5_LANES: usize = 32;

const BLOCK_BYTES: usize = 64;

/// The mark that ends a message, and its length.
const TRAILER_BYTES: usize = 9;

type Lanes = [u32; MD5_LANES];

/// It takes as long as `MD5_LANES` messages like the longest would. There may be fewer, and the other digests mean nothing.
pub fn md5(messages: &[&[u8]]) -> [[u8; 16]; MD5_LANES] {
    static SINES: LazyLock<[u32; 64]> =
        LazyLock::new(|| std::array::from_fn(|step| ((step as f64 + 1.0).sin().abs() * 2_f64.powi(32)) as u32));
    let blocks_of = |message: &[u8]| (message.len() + TRAILER_BYTES).div_ceil(BLOCK_BYTES);
    let mut state = [0x6745_2301, 0xefcd_ab89, 0x98ba_dcfe, 0x1032_5476].map(|word| [word; MD5_LANES]);
    let (mut digests, mut words) = ([[0; 16]; MD5_LANES], [[0; MD5_LANES]; 16]);
    for number in 0..messages.iter().map(|message| blocks_of(message)).max().unwrap_or(0) {
        for (lane, message) in (0..MD5_LANES).zip(messages) {
            let block = padded_block(message, number, number + 1 == blocks_of(message));
            words.iter_mut().zip(block.as_chunks().0).for_each(|(word, &four)| word[lane] = u32::from_le_bytes(four));
        }
        let (sines, words, state_now) = (&*SINES, &words, &mut state);
        widest(
            #[inline(always)]
            move || compress(state_now, words, sines),
        );
        for (lane, _) in (0..MD5_LANES).zip(messages).filter(|(_, message)| number + 1 == blocks_of(message)) {
            digests[lane].copy_from_slice([0, 1, 2, 3].map(|at| state[at][lane].to_le_bytes()).as_flattened());
        }
    }
    digests
}

#[inline(always)]
fn padded_block(message: &[u8], number: usize, is_last: bool) -> [u8; BLOCK_BYTES] {
    let mut block = [0; BLOCK_BYTES];
    if let Some(rest) = message.get(number * BLOCK_BYTES..) {
        if let Some(whole) = rest.first_chunk() {
            return *whole;
        }
        block[..rest.len()].copy_from_slice(rest);
        block[rest.len()] = 0x80;
    }
    if is_last {
        block[BLOCK_BYTES - 8..].copy_from_slice(&(8 * message.len() as u64).to_le_bytes());
    }
    block
}

/// The loop over the lanes is the outer one, and all else is unrolled. So the compiler makes a vector of each variable.
#[inline(always)]
fn compress(state: &mut [Lanes; 4], words: &[Lanes; 16], sines: &[u32; 64]) {
    for lane in 0..MD5_LANES {
        let [mut a, mut b, mut c, mut d] = [state[0][lane], state[1][lane], state[2][lane], state[3][lane]];
        macro_rules! round {
            ($round:expr, $mix:expr, $first:expr, $stride:expr, $shifts:expr) => {
                round!($round, $mix, $first, $stride, $shifts; 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15)
            };
            ($round:expr, $mix:expr, $first:expr, $stride:expr, $shifts:expr; $($step:literal)*) => {$(
                let (step, shifts): (usize, [u32; 4]) = ($step, $shifts);
                let added = words[($first + $stride * step) % 16][lane].wrapping_add(sines[16 * $round + step]);
                let sum = a.wrapping_add(added).wrapping_add($mix);
                (a, d, c, b) = (d, c, b, b.wrapping_add(sum.rotate_left(shifts[step % 4])));
            )*};
        }
        round!(0, b & c | !b & d, 0, 1, [7, 12, 17, 22]);
        round!(1, d & b | !d & c, 1, 5, [5, 9, 14, 20]);
        round!(2, b ^ c ^ d, 5, 3, [4, 11, 16, 23]);
        round!(3, c ^ (b | !d), 0, 7, [6, 10, 15, 21]);
        for (words, word) in state.iter_mut().zip([a, b, c, d]) {
            words[lane] = words[lane].wrapping_add(word);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::level::at_every_level;

    #[test]
    fn every_level_gives_the_known_digests() {
        at_every_level(|| {
            let digests = md5(&[b"", b"abc", "1234567890".repeat(8).as_bytes()]).map(u128::from_be_bytes);
            let known = [
                0xd41d_8cd9_8f00_b204_e980_0998_ecf8_427e,
                0x9001_5098_3cd2_4fb0_d696_3f7d_28e1_7f72,
                0x57ed_f4a2_2be3_c955_ac49_da2e_2107_b67a,
            ];
            assert_eq!(digests[..3], known);
        });
    }
}
