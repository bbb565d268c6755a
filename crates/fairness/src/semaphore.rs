use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::{Index, IndexMut},
};

/// A counting semaphore whose claims each have a key, such as a user. The next permits go to the key that holds fewest for
/// its weight, and among that key's claims to the oldest. So a key gains nothing by making many claims.
///
/// Each claim carries a `T`, with which the caller wakes or stops whoever made it.
pub struct FairSemaphore<K, T> {
    pub limits: Limits,
    claims: BTreeMap<ClaimId, Claim<K, T>>,
    /// Only the keys that have claims.
    keys: BTreeMap<K, OfKey>,
    last: ClaimId,
    held: Held,
    waiting: usize,
}

/// One key may take all of the common permits while nobody else wants them, and may keep them for ever. Behind those stand
/// spare ones, of which each key gets only a few. So no key can shut the others out.
#[derive(Clone, Copy, Default)]
pub struct Limits {
    pub common: usize,
    pub spare: usize,
    pub spare_per_user: usize,
}

/// Later claims have higher ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ClaimId(u64);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Standing {
    Waiting,
    Holding,
}

pub struct Claim<K, T> {
    pub id: ClaimId,
    pub key: K,
    pub value: T,
    standing: Standing,
    weight: u16,
    permits: usize,
    /// How many of them are spare ones.
    spare: usize,
}

#[derive(Default)]
struct OfKey {
    held: Held,
    /// When it was last served. Among equals its claims count as no older than this, so that keys take turns.
    served_at: ClaimId,
    /// By `Standing`.
    claims: [BTreeSet<ClaimId>; 2],
}

#[derive(Clone, Copy, Default)]
struct Held {
    common: usize,
    spare: usize,
}

impl<K: Ord + Clone, T> FairSemaphore<K, T> {
    pub fn new(limits: Limits) -> Self {
        let (claims, keys, last, held, waiting) = Default::default();
        Self { limits, claims, keys, last, held, waiting }
    }

    /// Adds a claim that waits.
    pub fn enqueue(&mut self, key: K, weight: u16, permits: usize, value: T) -> ClaimId {
        self.last.0 += 1;
        let (id, standing) = (self.last, Standing::Waiting);
        self.keys.entry(key.clone()).or_default().claims[standing as usize].insert(id);
        self.claims.insert(id, Claim { id, key, value, standing, weight: weight.max(1), permits, spare: 0 });
        self.waiting += 1;
        id
    }

    /// Ends a claim, whether it waits or holds.
    pub fn remove(&mut self, id: ClaimId) -> Option<T> {
        match self.claims.get(&id)?.standing {
            Standing::Waiting => self.waiting -= 1,
            Standing::Holding => self.hold(id, Held::default()),
        }
        let claim = self.claims.remove(&id)?;
        let own = &mut self.keys.get_mut(&claim.key)?.claims;
        own[claim.standing as usize].remove(&id);
        if own.iter().all(BTreeSet::is_empty) {
            self.keys.remove(&claim.key);
        }
        Some(claim.value)
    }

    /// Grants one waiting claim, if the limits allow. Only the next in turn gets common permits, so that small claims cannot
    /// pass a large one for ever.
    pub fn grant_next(&mut self) -> Option<ClaimId> {
        let firsts = self.in_turn(|_| true);
        let fitting = |(at, &id): (usize, &ClaimId)| Some((id, self.grown(id, self[id].permits, at == 0)?));
        let (id, held) = firsts.iter().enumerate().find_map(fitting)?;
        self.hold(id, held);
        Some(id)
    }

    /// Grants a waiting claim whatever the limits say.
    pub fn grant(&mut self, id: ClaimId) {
        self.hold(id, Held { common: self[id].permits, spare: 0 });
    }

    /// Lets the claim hold so many permits, unless it would have to pass one that waits. Shrinking always succeeds.
    #[must_use]
    pub fn try_hold(&mut self, id: ClaimId, permits: usize) -> bool {
        let (held, is_waiting) = (self[id].held(), self[id].standing == Standing::Waiting);
        let resized = match permits.checked_sub(held.total()) {
            Some(more @ 1..) => self.grown(id, more, self.waiting == usize::from(is_waiting)),
            _ => Some(Held { common: held.common.min(permits), spare: permits.saturating_sub(held.common) }),
        };
        resized.map(|held| self.hold(id, held)).is_some()
    }

    /// Each key's oldest waiting claim that `is_ready`, in the order in which they should be served.
    pub fn in_turn(&self, mut is_ready: impl FnMut(&Claim<K, T>) -> bool) -> Vec<ClaimId> {
        let keys = self.keys.values().take_while(|_| self.waiting > 0);
        let mut firsts =
            Vec::from_iter(keys.filter_map(|own| own.ids(Standing::Waiting).find(|&id| is_ready(&self[id]))));
        firsts.sort_by_cached_key(|&id| (self.rank(id), id.max(self.keys[&self[id].key].served_at)));
        firsts
    }

    /// The next in turn if among equals the newest goes first.
    pub fn newest_in_turn(&self) -> Option<ClaimId> {
        let newest = self.keys.values().filter_map(|own| own.ids(Standing::Waiting).next_back());
        newest.min_by_key(|&id| (self.rank(id), Reverse(id)))
    }

    /// The claims of the key that has most of this standing, oldest first. When one must go, it is among these.
    pub fn of_greediest(&self, standing: Standing) -> impl DoubleEndedIterator<Item = ClaimId> {
        let size = |own: &&OfKey| (own.claims[standing as usize].len(), Reverse(own.ids(standing).next()));
        self.keys.values().max_by_key(size).into_iter().flat_map(move |own| own.ids(standing))
    }

    /// Key by key, and each key's oldest first.
    pub fn claims(&self, standing: Standing) -> impl Iterator<Item = &Claim<K, T>> {
        self.keys.values().flat_map(move |own| own.ids(standing)).map(|id| &self[id])
    }

    /// Oldest first.
    pub fn values_mut(&mut self) -> impl Iterator<Item = (ClaimId, &mut T)> {
        self.claims.iter_mut().map(|(id, claim)| (*id, &mut claim.value))
    }

    pub fn held(&self) -> usize {
        self.held.total()
    }

    pub fn held_by(&self, key: &K) -> usize {
        self.keys.get(key).map_or(0, |own| own.held.total())
    }

    /// The common permits that nobody holds.
    pub fn available(&self) -> usize {
        self.limits.common.saturating_sub(self.held.common)
    }

    /// How many claims wait.
    pub fn waiting(&self) -> usize {
        self.waiting
    }

    /// The least goes first.
    fn rank(&self, id: ClaimId) -> u128 {
        ((self.held_by(&self[id].key) as u128) << u16::BITS) / u128::from(self[id].weight)
    }

    /// What the claim would hold with `more` permits, if there are so many for it.
    fn grown(&self, id: ClaimId, more: usize, is_next: bool) -> Option<Held> {
        let held = self[id].held();
        if is_next && more <= self.available() {
            return Some(Held { common: held.common + more, ..held });
        }
        let fits = self.keys[&self[id].key].held.spare + more <= self.limits.spare_per_user
            && self.held.spare + more <= self.limits.spare;
        fits.then_some(Held { spare: held.spare + more, ..held })
    }

    fn hold(&mut self, id: ClaimId, new: Held) {
        let claim = self.claims.get_mut(&id).expect("the claim has not ended");
        let (own, old) = (self.keys.get_mut(&claim.key).expect("every claim's key is listed"), claim.held());
        for sum in [&mut self.held, &mut own.held] {
            *sum = Held { common: sum.common - old.common + new.common, spare: sum.spare - old.spare + new.spare };
        }
        if own.claims[Standing::Waiting as usize].remove(&id) {
            own.claims[Standing::Holding as usize].insert(id);
            self.waiting -= 1;
            self.last.0 += 1;
            own.served_at = self.last;
        }
        (claim.standing, claim.permits, claim.spare) = (Standing::Holding, new.total(), new.spare);
    }
}

impl<K, T> Index<ClaimId> for FairSemaphore<K, T> {
    type Output = Claim<K, T>;

    fn index(&self, id: ClaimId) -> &Claim<K, T> {
        &self.claims[&id]
    }
}

impl<K, T> IndexMut<ClaimId> for FairSemaphore<K, T> {
    fn index_mut(&mut self, id: ClaimId) -> &mut Claim<K, T> {
        self.claims.get_mut(&id).expect("the claim has not ended")
    }
}

impl<K, T> Claim<K, T> {
    pub fn standing(&self) -> Standing {
        self.standing
    }

    fn held(&self) -> Held {
        match self.standing {
            Standing::Waiting => Held::default(),
            Standing::Holding => Held { common: self.permits - self.spare, spare: self.spare },
        }
    }
}

impl OfKey {
    fn ids(&self, standing: Standing) -> impl DoubleEndedIterator<Item = ClaimId> {
        self.claims[standing as usize].iter().copied()
    }
}

impl Held {
    fn total(self) -> usize {
        self.common + self.spare
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    type Semaphore = FairSemaphore<char, ()>;

    /// The keys of all claims that can be granted now, in order.
    fn granted(semaphore: &mut Semaphore) -> String {
        std::iter::from_fn(|| semaphore.grant_next().map(|id| semaphore[id].key)).collect()
    }

    fn enqueue(semaphore: &mut Semaphore, keys: &str, weight: u16) -> Vec<ClaimId> {
        keys.chars().map(|key| semaphore.enqueue(key, weight, 1, ())).collect()
    }

    #[test]
    fn keys_are_served_by_their_weights_however_many_claims_they_make() {
        let mut semaphore = Semaphore::new(Limits { common: 8, ..Limits::default() });
        enqueue(&mut semaphore, &"a".repeat(100), 1);
        enqueue(&mut semaphore, &"b".repeat(10), 3);
        assert_eq!(granted(&mut semaphore), "abbbabbb");
    }

    #[test]
    fn keys_take_turns_at_a_single_permit() {
        let mut semaphore = Semaphore::new(Limits { common: 1, ..Limits::default() });
        enqueue(&mut semaphore, "aaaabbc", 1);
        let serve = || {
            let id = semaphore.grant_next()?;
            let key = semaphore[id].key;
            semaphore.remove(id).map(|()| key)
        };
        assert_eq!(String::from_iter(std::iter::from_fn(serve)), "abcabaa");
    }

    #[test]
    fn a_key_that_keeps_every_common_permit_leaves_spare_ones() {
        let mut semaphore = Semaphore::new(Limits { common: 2, spare: 2, spare_per_user: 1 });
        enqueue(&mut semaphore, "aaaaa", 1);
        assert_eq!(granted(&mut semaphore), "aaa");
        let others = enqueue(&mut semaphore, "bbc", 1);
        assert_eq!(granted(&mut semaphore), "b");
        others[..2].iter().for_each(|&id| semaphore.remove(id).unwrap());
        assert_eq!(granted(&mut semaphore), "c");
    }

    #[test]
    fn small_claims_do_not_pass_a_large_one_whose_turn_it_is() {
        let mut semaphore = Semaphore::new(Limits { common: 3, ..Limits::default() });
        let first = enqueue(&mut semaphore, "a", 1)[0];
        assert_eq!(granted(&mut semaphore), "a");
        semaphore.enqueue('b', 1, 3, ());
        enqueue(&mut semaphore, "ac", 1);
        assert!(granted(&mut semaphore).is_empty() && !semaphore.try_hold(first, 2));
        semaphore.remove(first);
        assert_eq!(granted(&mut semaphore), "b");
    }

    #[test]
    fn no_order_of_steps_passes_a_limit_or_loses_a_permit() {
        let mut semaphore = Semaphore::new(Limits { common: 20, spare: 6, spare_per_user: 3 });
        let (mut ids, mut state) = (Vec::new(), 1_u64);
        let mut draw = |below: usize| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (state >> 33) as usize % below
        };
        for _ in 0..20_000 {
            match draw(4) {
                _ if ids.len() < 8 => ids.push(semaphore.enqueue(['a', 'b', 'c'][draw(3)], 1, draw(8), ())),
                0 => semaphore.remove(ids.swap_remove(draw(8))).unwrap(),
                1 => _ = semaphore.try_hold(ids[draw(8)], draw(8)),
                _ => _ = semaphore.grant_next(),
            }
            assert_eq!(semaphore.held(), semaphore.claims(Standing::Holding).map(|it| it.permits).sum::<usize>());
            assert_eq!(semaphore.waiting(), semaphore.claims(Standing::Waiting).count());
            assert!(semaphore.held.common <= 20 && semaphore.held.spare <= 6);
            assert!(semaphore.keys.values().all(|own| own.held.spare <= 3));
        }
        ids.into_iter().for_each(|id| semaphore.remove(id).unwrap());
        assert!(semaphore.held() == 0 && semaphore.keys.is_empty());
    }
}
