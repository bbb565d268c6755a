//! A perfect hash of codes that are a little too sparse for an array: how many of the table's codes are smaller.
//!
//! It takes a bit and a half for each possible code, compares no keys, and keeps their order (journal 1722).

use vectors::Clamped;

use crate::buckets::NO_CODE;

/// For each word of a bitmap of codes, the bits that are set before it.
pub struct Ranks {
    before: Vec<u32>,
    /// Of all bits that are set.
    pub count: usize,
}

impl Ranks {
    pub fn new(words: &[u64]) -> Self {
        let (mut before, mut count) = (vectors::map(words, u64::count_ones), 0);
        before.iter_mut().for_each(|slot| count += std::mem::replace(slot, count));
        Self { before, count: count as usize }
    }

    pub fn held_bytes(&self) -> usize {
        size_of_val(self.before.as_slice())
    }

    /// From a code to its rank, or to `NO_CODE` if it is absent. The last bit of `words` must not be set.
    #[inline(always)]
    pub fn of<'a>(&'a self, words: &'a [u64]) -> impl Fn(u64) -> u64 + Copy + 'a {
        let last = words.len() as u64 * 64 - 1;
        let (before, words) = (Clamped::new(&self.before[..words.len()]), Clamped::new(words));
        #[inline(always)]
        move |code| {
            let bit = code.min(last);
            // The code's own bit comes to the top, with those before it below.
            let shifted = words.at_wide(bit / 64) << (63 - bit % 64);
            let rank = u64::from(before.at_wide(bit / 64) + (shifted << 1).count_ones());
            std::hint::select_unpredictable(shifted >> 63 == 1, rank, NO_CODE)
        }
    }
}
