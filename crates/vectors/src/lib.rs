//! Loops over slices that use the widest vector instructions which the processor has.
//!
//! Each loop is plain Rust that is compiled three times: for any processor, for AVX2 and for AVX-512. The choice is made
//! at run time, so one binary runs on any x86-64. This crate knows nothing of SQL or of Arrow.

mod bits;
mod expand;
mod level;
mod md5;
mod merge;
mod nearby;
mod packing;

pub use bits::{bits_where, count_ones, gather_bits, positions, ranks};
pub use bytemuck::Pod;
pub use expand::expand;
pub use level::widest;
pub use md5::{MD5_LANES, md5};
pub use merge::{can_merge, merge};
pub use packing::{BLOCK, pack, unpack, unpack_sums, unpack_wide};

/// `change` of each value.
#[inline(always)]
pub fn map<A: Copy, T>(values: &[A], change: impl Fn(A) -> T) -> Vec<T> {
    zip_noting(values, values, move |a, _| (change(a), 0)).0
}

/// The first result of `combine` for each pair of values, and all bits that are set in any of its second results.
///
/// A loop that left at the first overflow could not use vectors, so overflows are noted in those bits.
#[inline(always)]
pub fn zip_noting<A: Copy, B: Copy, T>(left: &[A], right: &[B], combine: impl Fn(A, B) -> (T, u64)) -> (Vec<T>, u64) {
    assert_eq!(left.len(), right.len());
    let mut results = Vec::with_capacity(left.len());
    let slots = &mut results.spare_capacity_mut()[..left.len()];
    // Not `collect`, whose loop is in a function that may be compiled only once.
    let noted = widest(
        #[inline(always)]
        move || {
            let (combine, mut noted) = (combine, 0);
            for ((slot, &a), &b) in slots.iter_mut().zip(left).zip(right) {
                let (result, note) = combine(a, b);
                slot.write(result);
                noted |= note;
            }
            noted
        },
    );
    // SAFETY: the loop has written that many.
    #[expect(unsafe_code, reason = "filling the list with zeros first would double the stores")]
    unsafe {
        results.set_len(left.len());
    }
    (results, noted)
}

/// Replaces each of `targets` by `combine` of it and the value beside it.
#[inline(always)]
pub fn update<T: Copy, A: Copy>(targets: &mut [T], values: &[A], combine: impl Fn(T, A) -> T) {
    assert_eq!(targets.len(), values.len());
    widest(
        #[inline(always)]
        move || {
            let combine = combine;
            for (target, &value) in targets.iter_mut().zip(values) {
                *target = combine(*target, value);
            }
        },
    );
}

#[inline(always)]
pub fn fold<A: Copy, T>(values: &[A], start: T, combine: impl Fn(T, A) -> T) -> T {
    widest(
        #[inline(always)]
        move || {
            let mut total = start;
            for &value in values {
                total = combine(total, value);
            }
            total
        },
    )
}

/// The value at each position. A position beyond the end gives the last value, which must exist.
pub fn gather<T: Pod>(values: &[T], positions: &[u32]) -> Vec<T> {
    if positions.is_empty() {
        return Vec::new();
    }
    if let Some(gathered) = nearby::gather(values, positions) {
        return gathered;
    }
    let values = Clamped::new(values);
    map(positions, move |at| values.at(at))
}

/// A slice whose last value answers for all positions beyond it. A loop that reads it has no branch.
#[derive(Clone, Copy)]
pub struct Clamped<'a, T>(&'a [T]);

#[expect(unsafe_code, reason = "a bounds check in a loop keeps it from using vectors")]
impl<'a, T: Copy> Clamped<'a, T> {
    #[inline(always)]
    pub fn new(values: &'a [T]) -> Self {
        assert!(!values.is_empty());
        Self(values)
    }

    #[inline(always)]
    pub fn at(self, position: u32) -> T {
        self.at_wide(position.min(u32::try_from(self.0.len() - 1).unwrap_or(u32::MAX)).into())
    }

    #[inline(always)]
    pub fn at_wide(self, position: u64) -> T {
        // SAFETY: the slice is not empty, and this is at most its last position.
        unsafe { *self.0.get_unchecked(position.min(self.0.len() as u64 - 1) as usize) }
    }
}

/// Asks for the cache line of `values[at]`, which need not exist, without waiting for it.
#[inline(always)]
pub fn prefetch<T>(values: &[T], at: usize) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 has this instruction, and it reads nothing.
    #[expect(unsafe_code, reason = "it has no safe interface")]
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(values.as_ptr().wrapping_add(at).cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = (values, at);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::level::at_every_level;

    #[test]
    fn every_level_gives_the_answers_of_a_plain_loop() {
        at_every_level(|| {
            for count in [0, 1, 7, 63, 64, 65, 1000] {
                let values: Vec<u32> = (0..count).map(|at| at * 7919 % 1013).collect();
                assert!(
                    map(&values, |value| u64::from(value) * 3)
                        .into_iter()
                        .eq(values.iter().map(|&it| u64::from(it) * 3))
                );
                assert_eq!(fold(&values, 0, u32::max), values.iter().copied().max().unwrap_or(0));
                assert!(gather(&[5, 6, 7], &values).into_iter().eq(values.iter().map(|&at| 5 + at.min(2))));
                for below in [0, 20, 500, 2000] {
                    let expected: Vec<_> = (0..count).filter(|&at| values[at as usize] < below).collect();
                    let bits = bits_where(&values, &values, |value, _| value < below);
                    assert_eq!(positions(&bits), expected);
                    assert!(
                        (0..)
                            .zip(ranks(&bits))
                            .all(|(at, rank)| expected.partition_point(|&it| it < at) == rank as usize)
                    );
                }
            }
        });
    }
}
