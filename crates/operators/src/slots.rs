//! The hash table under both join and aggregation: from a 64-bit code to a 32-bit number.

use std::hint::black_box;

/// No row, or no group.
pub const NONE: u32 = u32::MAX;

/// At most half of the slots are used, so most codes are in the first slot that is tried.
const SLOTS_PER_ENTRY: usize = 2;

/// In a table of fewer slots every slot is in the cache already.
const CACHED_SLOTS: usize = 1 << 15;

const LONG_RUN_SLOTS: usize = 128;

/// Open addressing with linear probing, of any size, and never resized behind its owner's back.
///
/// Before a batch is looked up in a large table, a loop with no branches touches each code's home slot, so that the
/// processor overlaps the cache misses.
pub struct Slots {
    slots: Vec<Slot>,
    pub spread: Spread,
}

/// How codes are spread over all 64-bit numbers, and so over the slots.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Spread {
    Scattered,
    /// Multiplied by this, so that they keep their order. Keys that come in order then walk through the table instead
    /// of jumping about in it. It is as good as a hash if they are spread evenly, as one shard's part of any series is.
    InOrder(u64),
}

impl Spread {
    #[inline(always)]
    pub fn of(self, code: u64) -> u64 {
        match self {
            Self::Scattered => scatter(code),
            Self::InOrder(factor) => code.wrapping_mul(factor),
        }
    }
}

#[derive(Clone, Copy)]
#[repr(C, packed(4))]
struct Slot {
    code: u64,
    value: u32,
}

/// Spreads any pattern of codes over the high bits.
#[inline(always)]
pub fn scatter(code: u64) -> u64 {
    let product = u128::from(code ^ 0x2d35_8dcc_aa6c_78a5) * 0x8bb8_4b93_962e_acc9;
    (product as u64 ^ (product >> 64) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

impl Slots {
    pub const ENTRY_BYTES: usize = SLOTS_PER_ENTRY * size_of::<Slot>();

    pub fn new(entries: usize) -> Self {
        Self { slots: vec![Slot { code: 0, value: NONE }; entries * SLOTS_PER_ENTRY + 1], spread: Spread::Scattered }
    }

    pub fn held_bytes(&self) -> usize {
        size_of_val(self.slots.as_slice())
    }

    pub fn grow(&mut self, entries: usize) {
        let mut old = std::mem::replace(self, Self::new(entries)).slots;
        // Whether a slot is used is a coin toss, so the used ones are first moved together without a branch.
        let mut used = 0;
        for at in 0..old.len() {
            let slot = old[at];
            old[used] = slot;
            used += usize::from(slot.value != NONE);
        }
        for slot in &old[..used] {
            self.replace(slot.code, slot.value);
        }
    }

    #[inline(always)]
    fn home(&self, code: u64) -> usize {
        model::hash::range_of(self.spread.of(code), self.slots.len())
    }

    /// The slot that has `code`, or else the free one where it belongs.
    #[inline(always)]
    fn seek(&self, code: u64) -> usize {
        let mut at = self.home(code);
        while self.slots[at].value != NONE && { self.slots[at].code } != code {
            at = if at + 1 == self.slots.len() { 0 } else { at + 1 };
        }
        at
    }

    /// Returns the value that `code` had before.
    #[inline(always)]
    pub fn replace(&mut self, code: u64, value: u32) -> u32 {
        let at = self.seek(code);
        std::mem::replace(&mut self.slots[at], Slot { code, value }).value
    }

    /// Like `replace`, for a table whose codes may turn out to be crowded. Each step beyond the code's home is taken
    /// from `patience`, and None says that it has run out.
    #[inline(always)]
    pub fn try_replace(&mut self, code: u64, value: u32, patience: &mut usize) -> Option<u32> {
        let (home, at) = (self.home(code), self.seek(code));
        *patience = patience.checked_sub(if at < home { at + self.slots.len() - home } else { at - home })?;
        Some(std::mem::replace(&mut self.slots[at], Slot { code, value }).value)
    }

    /// Whether looking for an absent code could take hundreds of steps. Evenly spread codes never come to that.
    pub fn has_long_runs(&self) -> bool {
        self.slots.chunks_exact(LONG_RUN_SLOTS).any(|run| run.iter().all(|slot| slot.value != NONE))
    }

    /// Brings the codes' slots into the cache, many at a time.
    pub fn warm(&self, codes: &[u64]) {
        if self.slots.len() > CACHED_SLOTS {
            black_box(codes.iter().fold(0, |all, &code| all ^ self.slots[self.home(code)].value));
        }
    }

    /// Each code's value, or `NONE`.
    pub fn find(&self, codes: &[u64]) -> Vec<u32> {
        self.warm(codes);
        codes.iter().map(|&code| self.slots[self.seek(code)].value).collect()
    }

    /// Each code's value, and the rows whose codes were new. Those are numbered in order from `next`.
    pub fn find_or_add(&mut self, codes: &[u64], next: u32) -> (Vec<u32>, Vec<u32>) {
        self.warm(codes);
        let (mut values, mut added) = (vec![0; codes.len()], Vec::new());
        for (row, (&code, value)) in codes.iter().zip(&mut values).enumerate() {
            let at = self.seek(code);
            if self.slots[at].value == NONE {
                self.slots[at] = Slot { code, value: next + added.len() as u32 };
                added.push(row as u32);
            }
            *value = self.slots[at].value;
        }
        (values, added)
    }
}
