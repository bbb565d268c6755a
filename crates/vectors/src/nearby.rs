//! Gathers values whose positions lie close together, as after a mild filter or a join of rows in the same order.
//!
//! Two loads and a permutation then replace a load for each value.

use bytemuck::Pod;

/// None unless the positions look close enough, and the processor can permute such values. `values` is not empty.
#[inline]
#[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
pub fn gather<T: Pod>(values: &[T], positions: &[u32]) -> Option<Vec<T>> {
    #[cfg(target_arch = "x86_64")]
    if matches!(size_of::<T>(), 4 | 8) && crate::level::level() == crate::level::Level::Avx512 {
        // SAFETY: the processor has these instructions.
        #[expect(unsafe_code, reason = "instructions are chosen at run time")]
        return unsafe { x86::gather(values, positions) };
    }
    None
}

#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "loads and stores of vectors have no safe interface")]
mod x86 {
    use std::arch::x86_64::*;

    use crate::Clamped;

    /// So many steps, spread over all, tell whether the positions are close. One of them may fail.
    const SAMPLES: usize = 8;

    #[target_feature(enable = "avx512f")]
    pub fn gather<T: bytemuck::Pod>(values: &[T], positions: &[u32]) -> Option<Vec<T>> {
        let lanes = size_of::<__m512i>() / size_of::<T>();
        let (last_start, steps) =
            (u32::try_from(values.len()).ok()?.checked_sub(2 * lanes as u32)?, positions.len() / lanes);
        let is_far = |sample: &usize| {
            let step = &positions[sample * steps / SAMPLES * lanes..][..lanes];
            step.iter().any(|at| at.wrapping_sub(step[0].min(last_start)) as usize >= 2 * lanes)
        };
        if steps < 4 * SAMPLES || (0..SAMPLES).filter(is_far).nth(1).is_some() {
            return None;
        }
        let (mut gathered, clamped) = (Vec::<T>::with_capacity(positions.len()), Clamped::new(values));
        let beyond = _mm512_set1_epi32(2 * lanes as i32);
        for (slots, step) in gathered.spare_capacity_mut().chunks_exact_mut(lanes).zip(positions.chunks_exact(lanes)) {
            let start = step[0].min(last_start);
            // SAFETY: the step and its slots have `lanes` elements, and `values` has twice as many from `start` on.
            unsafe {
                let within = match lanes {
                    16 => _mm512_sub_epi32(_mm512_loadu_si512(step.as_ptr().cast()), _mm512_set1_epi32(start as i32)),
                    _ => _mm512_cvtepu32_epi64(_mm256_sub_epi32(
                        _mm256_loadu_si256(step.as_ptr().cast()),
                        _mm256_set1_epi32(start as i32),
                    )),
                };
                if _mm512_cmpge_epu32_mask(within, beyond) != 0 {
                    slots.iter_mut().zip(step).for_each(|(slot, &at)| _ = slot.write(clamped.at(at)));
                    continue;
                }
                let window = values.as_ptr().add(start as usize).cast::<__m512i>();
                let (low, high) = (_mm512_loadu_si512(window), _mm512_loadu_si512(window.add(1)));
                let picked = match lanes {
                    16 => _mm512_permutex2var_epi32(low, within, high),
                    _ => _mm512_permutex2var_epi64(low, within, high),
                };
                _mm512_storeu_si512(slots.as_mut_ptr().cast(), picked);
            }
        }
        // SAFETY: the loop has written that many.
        unsafe { gathered.set_len(steps * lanes) };
        gathered.extend(positions[steps * lanes..].iter().map(|&at| clamped.at(at)));
        Some(gathered)
    }
}

#[cfg(test)]
mod tests {
    use crate::{gather, level::at_every_level};

    #[test]
    fn close_positions_with_strays_among_them_give_their_values_at_every_level() {
        at_every_level(|| {
            for (count, tenths) in [1, 15, 16, 31, 32, 33, 700, 4000]
                .into_iter()
                .flat_map(|it| [0, 3, 10, 14, 20, 22].map(|step| (it, step)))
            {
                let position = |at: u32| match at % 401 {
                    77 => u32::MAX,
                    178 => 0,
                    _ => at * tenths / 10,
                };
                let positions = Vec::from_iter((0..2003).map(position));
                let narrow = Vec::from_iter((0..count).map(|at: u32| !at));
                let wide = Vec::from_iter(narrow.iter().map(|&it| u64::from(it) << 20));
                let rows = || positions.iter().map(|&at| at.min(count - 1) as usize);
                assert!(gather(&narrow, &positions).into_iter().eq(rows().map(|at| narrow[at])));
                assert!(gather(&wide, &positions).into_iter().eq(rows().map(|at| wide[at])));
            }
        });
    }
}
