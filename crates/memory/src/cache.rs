use std::{
    hash::Hash,
    sync::{Mutex, PoisonError},
};

use hashbrown::HashMap;

use crate::{Account, Reservation};

/// Values that can be made again, kept within a fixed number of bytes. Those used longest ago go first.
pub struct Cache<K, V> {
    limit_bytes: usize,
    state: Mutex<State<K, V>>,
}

/// Two generations: a value that is used moves to the young one, and when that is full the old one is dropped.
struct State<K, V> {
    young: HashMap<K, (V, usize)>,
    old: HashMap<K, (V, usize)>,
    young_bytes: usize,
    old_bytes: usize,
    reservation: Reservation,
}

impl<K: Eq + Hash, V: Clone> Cache<K, V> {
    pub fn new(limit_bytes: usize, account: &Account) -> Self {
        let (young, old, reservation) = (HashMap::new(), HashMap::new(), account.reservation());
        Self { limit_bytes, state: Mutex::new(State { young, old, young_bytes: 0, old_bytes: 0, reservation }) }
    }

    pub fn get(&self, key: K) -> Option<V> {
        self.get_or_make(key, || Err(())).ok()
    }

    /// Puts a value of this size in the place of the key's, if it has one.
    pub fn replace(&self, key: K, value: V, bytes: usize) {
        {
            let state = &mut *self.state.lock().unwrap_or_else(PoisonError::into_inner);
            state.young_bytes -= state.young.remove(&key).map_or(0, |(_, bytes)| bytes);
            state.old_bytes -= state.old.remove(&key).map_or(0, |(_, bytes)| bytes);
        }
        let Ok(_) = self.get_or_make(key, || Ok::<_, std::convert::Infallible>((value, bytes)));
    }

    /// On a miss, `make` gives the value and its size. It runs with no lock held.
    pub fn get_or_make<E>(&self, key: K, make: impl FnOnce() -> Result<(V, usize), E>) -> Result<V, E> {
        let lock = || self.state.lock().unwrap_or_else(PoisonError::into_inner);
        let mut state = lock();
        if let Some((value, _)) = state.young.get(&key) {
            return Ok(value.clone());
        }
        let aged = state.old.remove(&key).inspect(|(_, bytes)| state.old_bytes -= bytes);
        drop(state);
        let (value, bytes) = aged.map_or_else(make, Ok)?;

        let state = &mut *lock();
        if bytes <= self.limit_bytes / 2 && !state.young.contains_key(&key) {
            if state.young_bytes + bytes > self.limit_bytes / 2 {
                state.old = std::mem::take(&mut state.young);
                state.old_bytes = std::mem::take(&mut state.young_bytes);
            }
            state.young.insert(key, (value.clone(), bytes));
            state.young_bytes += bytes;
        }
        state.reservation.resize(state.young_bytes + state.old_bytes);
        Ok(value)
    }

    /// Drops the values that nobody will ask for again. They would otherwise stay until the cache is full.
    pub fn forget(&self, mut is_needless: impl FnMut(&K, &V) -> bool) {
        let mut guard = self.state.lock().unwrap_or_else(PoisonError::into_inner);
        let (State { young, old, young_bytes, old_bytes, reservation }, mut needless) = (&mut *guard, Vec::new());
        for (values, all_bytes) in [(young, &mut *young_bytes), (old, &mut *old_bytes)] {
            let taken = values.extract_if(|key, (value, _)| is_needless(key, value));
            needless.extend(taken.inspect(|(_, (_, bytes))| *all_bytes -= bytes));
        }
        reservation.resize(*young_bytes + *old_bytes);
        // Freeing them takes longer than finding them, and nobody need wait for that.
        drop(guard);
    }

    /// Drops the values that have not been used since the last call.
    pub(crate) fn age(&self) {
        let mut state = self.state.lock().unwrap_or_else(PoisonError::into_inner);
        let (young, bytes) = (std::mem::take(&mut state.young), std::mem::take(&mut state.young_bytes));
        let _freed_without_the_lock = std::mem::replace(&mut state.old, young);
        state.old_bytes = bytes;
        state.reservation.resize(bytes);
        drop(state);
    }

    /// Says whether it had anything.
    pub(crate) fn clear(&self) -> bool {
        let state = &mut *self.state.lock().unwrap_or_else(PoisonError::into_inner);
        let had_any = state.reservation.bytes() > 0;
        (state.young, state.old, state.young_bytes, state.old_bytes) = Default::default();
        state.reservation.resize(0);
        had_any
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Governor;

    #[test]
    fn a_value_in_use_stays_while_others_pass_through_the_limit() {
        let dir = tempfile::tempdir().unwrap();
        let governor = Governor::new(1 << 20, dir.path().into()).unwrap();
        let cache = Cache::new(1000, &governor.account());
        for key in 0..100 {
            assert_eq!(cache.get_or_make(key, || Ok::<_, ()>((key, 100))), Ok(key));
            assert_eq!(cache.get_or_make(0, || Err(())), Ok(0));
            assert!((100..=1000).contains(&governor.used_bytes()));
        }
        assert_eq!(cache.get_or_make(1, || Err(())), Err(()));

        cache.forget(|&key, _| key > 0);
        assert_eq!((cache.get(0), cache.get(99), governor.used_bytes()), (Some(0), None, 100));

        cache.replace(1, 1, 50);
        for bytes in [150, 100] {
            cache.age();
            assert_eq!((cache.get(0), governor.used_bytes()), (Some(0), bytes));
        }
    }
}
