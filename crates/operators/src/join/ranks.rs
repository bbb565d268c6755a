//! A perfect hash of codes that are a little too sparse for an array: how many of the table's codes are smaller.
//!
//! It takes two bits for each possible code, compares no keys, and keeps their order (journal 1722).

use crate::buckets::NONE;

/// For each half of a word in a bitmap of codes, the bits that are set before it. A vector holds twice as many halves.
pub struct Ranks {
    before: Vec<u32>,
    /// Of all bits that are set.
    pub count: usize,
}

impl Ranks {
    pub fn new(words: &[u64]) -> Self {
        let (mut before, mut count) = (vectors::map(halves(words), u32::count_ones), 0);
        before.iter_mut().for_each(|slot| count += std::mem::replace(slot, count));
        Self { before, count: count as usize }
    }

    pub fn held_bytes(&self) -> usize {
        size_of_val(self.before.as_slice())
    }

    /// The rank of each key's code, or `NONE` if it is absent. `words` has at most 2^32 bits, and the last is not set.
    #[inline]
    pub fn of<K: Copy>(&self, words: &[u64], keys: &[K], code: impl Fn(K) -> u64) -> Vec<u32> {
        let last = words.len() as u64 * 64 - 1;
        let bits = vectors::map(keys, move |key| code(key).min(last) as u32);
        let places = vectors::map(&bits, |bit| bit / 32);
        let (mut ranks, mut found) = (vectors::gather(&self.before, &places), vectors::gather(halves(words), &places));
        // The code's own bit comes to the top, with those before it below.
        vectors::update(&mut found, &bits, |half, bit| half << (31 - bit % 32));
        vectors::update(&mut ranks, &found, |before, half| {
            std::hint::select_unpredictable(half >> 31 == 1, before + (half << 1).count_ones(), NONE)
        });
        ranks
    }
}

fn halves(words: &[u64]) -> &[u32] {
    const { assert!(cfg!(target_endian = "little")) };
    bytemuck::cast_slice(words)
}
