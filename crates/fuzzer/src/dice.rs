//! Random choices that can be taken back one at a time.
//!
//! A roll is a hash of its address, and addresses form a tree that follows the generator's calls. So forcing one roll
//! to zero, which always means the simplest choice, changes one part of a query and leaves the rest as it was. That is
//! all the shrinker does, and whatever it makes is still a query with one right answer.

use std::{
    cell::{Cell, RefCell},
    collections::HashSet,
};

pub struct Dice {
    next: Cell<u64>,
    zeroed: HashSet<u64>,
    /// The addresses of the rolls that were not zero, outermost first.
    rolled: RefCell<Vec<u64>>,
}

/// Until it is dropped, rolls have addresses of their own, so that their number does not affect later ones.
pub struct Part<'a> {
    dice: &'a Dice,
    resume: u64,
}

impl Dice {
    pub fn new(seed: u64, stream: u64, zeroed: HashSet<u64>) -> Self {
        Self { next: Cell::new(mix(mix(seed) ^ stream)), zeroed, rolled: RefCell::default() }
    }

    pub fn into_rolled(self) -> Vec<u64> {
        self.rolled.into_inner()
    }

    /// A random number that the shrinker leaves alone.
    pub fn address(&self) -> u64 {
        mix(self.next.replace(self.next.get().wrapping_add(1)))
    }

    pub fn part(&self) -> Part<'_> {
        let start = self.address();
        Part { dice: self, resume: self.next.replace(start) }
    }

    fn roll(&self, choice: impl FnOnce(u64) -> usize) -> usize {
        let address = self.address();
        let choice = if self.zeroed.contains(&address) { 0 } else { choice(address) };
        if choice > 0 {
            self.rolled.borrow_mut().push(address);
        }
        choice
    }

    pub fn below(&self, bound: usize) -> usize {
        self.roll(|random| random as usize % bound)
    }

    pub fn chance(&self, percent: u64) -> bool {
        self.roll(|random| usize::from(random % 100 < percent)) == 1
    }

    pub fn pick<T: Clone>(&self, options: &[T]) -> T {
        options[self.below(options.len())].clone()
    }

    pub fn weighted<T: Clone>(&self, options: &[(u64, T)]) -> T {
        let at = self.roll(|random| {
            let (target, mut sum) = (random % options.iter().map(|it| it.0).sum::<u64>(), 0);
            let passed = options.iter().take_while(|it| {
                sum += it.0;
                sum <= target
            });
            passed.count()
        });
        options[at].1.clone()
    }

    /// Picks by `(identity, weight)`, such that taking other options away does not change the pick.
    pub fn stable<T>(&self, options: impl IntoIterator<Item = T>, key: impl Fn(&T) -> (u64, u64)) -> Option<T> {
        let address = self.address();
        options.into_iter().min_by_key(|option| {
            let (identity, weight) = key(option);
            mix(address ^ identity) / weight
        })
    }

    pub fn maybe<T>(&self, percent: u64, make: impl FnOnce() -> T) -> Option<T> {
        let _part = self.part();
        self.chance(percent).then(make)
    }

    /// Up to `most` things, each with this chance.
    pub fn some<T>(&self, most: usize, percent: u64, mut make: impl FnMut() -> T) -> Vec<T> {
        let _part = self.part();
        (0..most).filter_map(|_| self.maybe(percent, &mut make)).collect()
    }

    /// Like `some`, but never none.
    pub fn several<T>(&self, most: usize, percent: u64, mut make: impl FnMut() -> T) -> Vec<T> {
        let (some, _part) = (self.some(most, percent, &mut make), self.part());
        if some.is_empty() { vec![make()] } else { some }
    }
}

impl Drop for Part<'_> {
    fn drop(&mut self) {
        self.dice.next.set(self.resume);
    }
}

/// The finishing step of SplitMix64.
pub fn mix(mut bits: u64) -> u64 {
    bits = (bits ^ (bits >> 30)).wrapping_add(1).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}
