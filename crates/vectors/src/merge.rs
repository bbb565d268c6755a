//! Finds keys in a sorted list when the keys are mostly in order too, as in a merge join.
//!
//! Sixteen keys at a time are searched for in a window of the list that two registers hold (journal 2722).

/// The position of a key that is not in the list.
const ABSENT: u32 = u32::MAX;

/// How many values of the list are looked at together. No list may be shorter.
const WINDOW: usize = 32;

/// Whether this processor has the instructions for `merge`.
pub fn can_merge() -> bool {
    crate::level::level() == crate::level::Level::Avx512
}

/// For each key, its first position in `sorted`, or `u32::MAX`. The keys may have any order.
///
/// A key that is far from those before it takes a binary search, and one from `searches`. The result is None if those
/// run out, or unless `can_merge`.
#[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
pub fn merge(sorted: &[u32], keys: &[u32], searches: &mut usize) -> Option<Vec<u32>> {
    assert!((WINDOW..ABSENT as usize).contains(&sorted.len()));
    #[cfg(target_arch = "x86_64")]
    if can_merge() {
        // SAFETY: the processor has these instructions.
        #[expect(unsafe_code, reason = "instructions are chosen at run time")]
        return unsafe { x86::merge(sorted, keys, searches) };
    }
    None
}

#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "arrays and vectors have no safe conversion")]
mod x86 {
    use std::{arch::x86_64::*, mem::transmute};

    use super::{ABSENT, WINDOW};

    const LANES: usize = 16;

    #[target_feature(enable = "avx512f,popcnt")]
    pub fn merge(sorted: &[u32], keys: &[u32], searches: &mut usize) -> Option<Vec<u32>> {
        // SAFETY: here and below, both types are 64 bytes of integers.
        let load = |values: &[u32]| unsafe { transmute::<[u32; LANES], __m512i>(values.as_chunks().0[0]) };
        let all = |value: u32| _mm512_set1_epi32(value as i32);
        let (last_start, greatest) = (sorted.len() - WINDOW, sorted[sorted.len() - 1]);
        let (steps, rest) = keys.as_chunks::<LANES>();
        let padded = std::array::from_fn(|at| *rest.get(at).or(keys.last()).unwrap_or(&0));
        let (mut positions, mut start) = (Vec::with_capacity(steps.len() + 1), 0);
        for step in steps.iter().chain((!rest.is_empty()).then_some(&padded)) {
            let (keys, mut found) = (load(step), all(ABSENT));
            let mut open = _mm512_cmple_epu32_mask(keys, all(greatest));
            while open != 0 {
                let window = &sorted[start..start + WINDOW];
                let (low, high) = (load(window), load(&window[LANES..]));
                let mut inside = _mm512_mask_cmple_epu32_mask(open, keys, all(window[WINDOW - 1]));
                if start > 0 {
                    inside = _mm512_mask_cmpgt_epu32_mask(inside, keys, all(sorted[start - 1]));
                }
                let mut at = all(0);
                for half in [16, 8, 4, 2, 1] {
                    let tried = _mm512_permutex2var_epi32(low, _mm512_add_epi32(at, all(half - 1)), high);
                    at = _mm512_mask_add_epi32(at, _mm512_cmplt_epu32_mask(tried, keys), at, all(half));
                }
                let equal = _mm512_mask_cmpeq_epu32_mask(inside, _mm512_permutex2var_epi32(low, at, high), keys);
                found = _mm512_mask_add_epi32(found, equal, at, all(start as u32));
                open &= !inside;
                if open != 0 {
                    let least = _mm512_mask_reduce_min_epu32(open, keys);
                    let next = last_start.min(start + WINDOW);
                    start = if least > window[WINDOW - 1] && least <= sorted[next + WINDOW - 1] {
                        next
                    } else {
                        *searches = searches.checked_sub(1)?;
                        last_start.min(sorted.partition_point(|&value| value < least))
                    };
                } else if step[LANES - 1] <= greatest {
                    let passed = |half| _mm512_cmplt_epu32_mask(half, all(step[LANES - 1])).count_ones() as usize;
                    start = last_start.min(start + passed(low) + passed(high));
                }
            }
            positions.push(unsafe { transmute::<__m512i, [u32; LANES]>(found) });
        }
        let mut positions = positions.into_flattened();
        positions.truncate(keys.len());
        Some(positions)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::level::at_every_level;

    #[test]
    fn keys_in_any_order_find_their_first_positions() {
        let orders: [fn(u32) -> u32; 6] = [
            |at| at / 3,
            |at| at * 41,
            |at| 3000 - at,
            |at| at.wrapping_mul(2_654_435_761) % 9001,
            |at| at % 333 * 9,
            |at| if at % 5 == 0 { u32::MAX } else { at },
        ];
        at_every_level(|| {
            for (length, repeats) in [(32, 1), (33, 1), (64, 40), (95, 2), (3000, 1), (3000, 7), (3000, 100)] {
                let sorted = Vec::from_iter((0..length).map(|at| 2 + at / repeats * 3));
                for (order, count) in orders.into_iter().flat_map(|it| [0, 1, 16, 17, 2003].map(|count| (it, count))) {
                    let keys = Vec::from_iter((0..count).map(order));
                    let first = |key| sorted.iter().position(|value| value == key).map_or(ABSENT, |at| at as u32);
                    let expected = can_merge().then(|| Vec::from_iter(keys.iter().map(first)));
                    assert_eq!(merge(&sorted, &keys, &mut { usize::MAX }), expected);
                }
            }
        });
    }

    #[test]
    fn only_keys_that_jump_take_searches() {
        let sorted = Vec::from_iter((0..5000).map(|at| at * 7));
        assert_eq!(merge(&sorted, &Vec::from_iter((0..900).map(|at| at * 50)), &mut 0).is_some(), can_merge());
        assert_eq!(merge(&sorted, &Vec::from_iter((0..900).map(|at| at * 7919 % 35_000)), &mut 100), None);
    }
}
